//! `system.conflicts`, which can have more rows than fit in memory.
//!
//! A scan asks one replica of each partition for pages of rows (`fetch`). The replica searches for
//! them only as fast as they are requested (`cursors`), so a `LIMIT` ends the search. Conditions of
//! the form `column = constant` and `column IN (constants)` travel to the replica, where those on the
//! table, the key and the id spare the replay of other keys.

mod cursors;
mod fetch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::logical_expr::{
    BinaryExpr, Expr, Operator, TableProviderFilterPushDown, TableType,
};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::streaming::StreamingTableExec;
use parking_lot::Mutex;
use rumordb_types::SqlResult;
use serde::{Deserialize, Serialize};

pub use self::cursors::{ConflictCursors, stream_local_conflicts};
pub(super) use self::cursors::{Page, PageRequest};
use self::fetch::ConflictScan;
pub use self::fetch::ConflictSource;
use super::SystemTable;
use crate::values::build_batch;

const ID_COLUMN: usize = 0;
const TABLE_COLUMN: usize = 1;
const KEY_COLUMN: usize = 2;
const KIND_COLUMN: usize = 3;
const LOST_COLUMN: usize = 4;

/// The rows and columns that a scan needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Selection {
    columns: Vec<usize>,
    /// The values of which a selected row has one, by column.
    required_values: BTreeMap<usize, BTreeSet<String>>,
}

/// The table in the plan of one query. It needs a source before that plan runs.
#[derive(Debug)]
pub struct ConflictTable {
    schema: SchemaRef,
    source: Mutex<Option<Arc<ConflictSource>>>,
}

impl ConflictTable {
    pub fn new() -> SqlResult<Self> {
        let schema = build_batch(&SystemTable::Conflicts.list_columns(), &[])?.schema();
        Ok(Self { schema, source: Mutex::default() })
    }

    pub fn set_source(&self, source: ConflictSource) {
        *self.source.lock() = Some(source.into());
    }
}

#[async_trait]
impl TableProvider for ConflictTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>> {
        let classify_filter = |filter: &&Expr| match list_required_values(filter) {
            Some(_) => TableProviderFilterPushDown::Inexact,
            None => TableProviderFilterPushDown::Unsupported,
        };
        Ok(filters.iter().map(classify_filter).collect())
    }

    async fn scan(
        &self,
        _state: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let source = self.source.lock().clone();
        let source =
            source.ok_or_else(|| internal_datafusion_err!("system.conflicts has no cut"))?;
        let columns =
            projection.map_or_else(|| (0..self.schema.fields().len()).collect(), Vec::from);
        let mut required_values = BTreeMap::new();
        for (name, values) in filters.iter().filter_map(list_required_values) {
            required_values.insert(self.schema.index_of(name)?, values);
        }
        let schema = Arc::new(self.schema.project(&columns)?);
        let selection = Selection { columns, required_values }.into();
        let scan = ConflictScan { source, selection, schema: schema.clone() };
        Ok(Arc::new(StreamingTableExec::try_new(
            schema,
            vec![Arc::new(scan)],
            None,
            [],
            false,
            limit,
        )?))
    }
}

/// Returns a column's name and the values that it can have where `filter` is true, if `filter` lists them.
fn list_required_values(filter: &Expr) -> Option<(&str, BTreeSet<String>)> {
    let (column, constants) = match filter {
        Expr::InList(list) if !list.negated => (&*list.expr, &list.list[..]),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            (&**left, std::slice::from_ref(&**right))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            let ((name, mut values), (other_name, others)) =
                (list_required_values(left)?, list_required_values(right)?);
            values.extend(others);
            return (name == other_name).then_some((name, values));
        }
        _ => return None,
    };
    let get_text = |constant: &Expr| Some(constant.as_literal()?.try_as_str()??.to_owned());
    Some((&column.try_as_col()?.name, constants.iter().map(get_text).collect::<Option<_>>()?))
}
