//! The primary keys in the result of a scan.
//!
//! `SELECT * FROM stock WHERE id > 1` does not show row 1, so an earlier query of that row remains
//! the source of its next write.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::Column;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use parking_lot::Mutex;
use rumordb_query::find_table_schema;
use rumordb_types::hash::hash_columns;
use rumordb_types::{TableId, TableSchema};

/// A scan with more rows counts for all rows of its table.
const MAX_KEY_COUNT: usize = 1024;

/// The key hashes of one table in the batches that a query has produced so far.
pub(in crate::session) struct ScannedKeys {
    /// The index in the result of each column of the primary key.
    result_columns: Vec<usize>,
    /// `None` stands for all keys.
    hashes: Mutex<Option<HashSet<u64>>>,
}

impl ScannedKeys {
    /// Returns an empty set, if `plan` scans the table of `schema` once and returns its primary key.
    pub fn match_plan(plan: &LogicalPlan, schema: &TableSchema) -> Option<Arc<Self>> {
        let columns = 0..plan.schema().fields().len();
        let sources = Vec::from_iter(columns.map(|index| find_source_column(plan, index)));
        let find_result_column = |&column: &usize| {
            sources.iter().position(|&source| source == Some((schema.id, column)))
        };
        let result_columns =
            schema.primary_key.iter().map(find_result_column).collect::<Option<_>>()?;
        (count_scans(plan, schema.id) == 1)
            .then(|| Arc::new(Self { result_columns, hashes: Mutex::new(Some(HashSet::new())) }))
    }

    pub fn add_batch(&self, batch: &RecordBatch) {
        let mut hashes = self.hashes.lock();
        *hashes = hashes.take().and_then(|mut hashes| {
            if hashes.len() + batch.num_rows() > MAX_KEY_COUNT {
                return None;
            }
            hashes.extend(hash_columns(batch.project(&self.result_columns).ok()?.columns()).ok()?);
            Some(hashes)
        });
    }

    /// Makes the scan count for `key_hash`, whose row it has not returned because there was none.
    pub fn add_absent_key(&self, key_hash: u64) {
        let mut hashes = self.hashes.lock();
        hashes.take_if(|hashes| hashes.insert(key_hash) && hashes.len() > MAX_KEY_COUNT);
    }

    pub fn may_contain_key(&self, key_hash: u64) -> bool {
        self.hashes.lock().as_ref().is_none_or(|hashes| hashes.contains(&key_hash))
    }
}

/// Returns the stored table and column whose values column `index` of `plan` has.
fn find_source_column(mut plan: &LogicalPlan, mut index: usize) -> Option<(TableId, usize)> {
    loop {
        (plan, index) = match plan {
            LogicalPlan::TableScan(scan) => {
                let column = scan.projection.as_ref().map_or(index, |columns| columns[index]);
                return Some((find_table_schema(scan)?.id, column));
            }
            LogicalPlan::SubqueryAlias(alias) => (&*alias.input, index),
            LogicalPlan::Projection(projection) => {
                let mut expression = &projection.expr[index];
                while let Expr::Alias(alias) = expression {
                    expression = &alias.expr;
                }
                find_input_column(plan, expression.try_as_col()?)?
            }
            LogicalPlan::Distinct(Distinct::All(_))
            | LogicalPlan::Filter(_)
            | LogicalPlan::Join(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Window(_) => {
                find_input_column(plan, &plan.schema().qualified_field(index).into())?
            }
            _ => return None,
        };
    }
}

/// Returns the input of `plan` that has `column`, and its index there.
fn find_input_column<'a>(
    plan: &'a LogicalPlan,
    column: &Column,
) -> Option<(&'a LogicalPlan, usize)> {
    let mut inputs = plan.inputs().into_iter();
    inputs.find_map(|input| Some((input, input.schema().maybe_index_of_column(column)?)))
}

fn count_scans(plan: &LogicalPlan, table: TableId) -> usize {
    let mut scan_count = 0;
    let _ = plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node
            && find_table_schema(scan).is_some_and(|schema| schema.id == table)
        {
            scan_count += 1;
        }
        Ok(TreeNodeRecursion::Continue)
    });
    scan_count
}
