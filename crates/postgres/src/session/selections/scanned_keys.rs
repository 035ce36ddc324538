//! The primary keys in the result of a scan.
//!
//! `SELECT * FROM stock WHERE id > 1` does not show row 1, so an earlier query of that row remains
//! the source of its next write.
//!
//! A result without the key does not name its rows, and a large one has too many to remember. So before the
//! session overwrites a row that an earlier query may have selected, it reads that row at the cut of the scan
//! (`omitted_rows`). The scan has omitted it if it fails the condition, or has other values than each result row.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use parking_lot::Mutex;
use rumordb_query::find_table_schema;
use rumordb_types::hash::{hash_columns, hash_key};
use rumordb_types::{TableId, TableSchema, VersionVector};

use super::scan_conditions::ScanCondition;
use crate::values::Row;

/// A scan with more rows counts for all rows that satisfy its condition.
pub(super) const MAX_KEY_COUNT: usize = 1024;

/// The rows of one table in the batches that a query has produced so far.
pub(in crate::session) struct ScannedKeys {
    pub(super) schema: Arc<TableSchema>,
    /// The primary key, or if the result lacks that, the columns of the table that it has.
    table_columns: Vec<usize>,
    /// The index of each in the result.
    result_columns: Vec<usize>,
    /// The hashes of those columns. `None` stands for all.
    hashes: Mutex<Option<HashSet<u64>>>,
    condition: Option<ScanCondition>,
    /// The cut of the scan, once it has started. Unset if its transaction has written the table before,
    /// because the scanned rows can then differ from the stored ones.
    pub(super) cut: OnceLock<VersionVector>,
    /// The key hashes that [`Self::exclude_rows`] has found to be absent from the result.
    excluded_keys: Mutex<HashSet<u64>>,
}

impl ScannedKeys {
    /// Returns an empty set, if `plan` scans the table of `schema` once and its result or its condition
    /// can show that it omits a row.
    pub fn match_plan(plan: &LogicalPlan, schema: &Arc<TableSchema>) -> Option<Arc<Self>> {
        if count_scans(plan, schema.id) != 1 {
            return None;
        }
        let find_column = |index| {
            let (table, column) = find_source_column(plan, index)?;
            (table == schema.id).then_some((column, index))
        };
        let sources: BTreeMap<_, _> =
            (0..plan.schema().fields().len()).filter_map(find_column).collect();
        let table_columns = match schema.primary_key.iter().all(|key| sources.contains_key(key)) {
            true => schema.primary_key.clone(),
            false if may_omit_rows(plan) => sources.keys().copied().collect(),
            false => Vec::new(),
        };
        let condition = ScanCondition::match_plan(plan, schema.id);
        (!table_columns.is_empty() || condition.is_some()).then(|| {
            Arc::new(Self {
                schema: schema.clone(),
                result_columns: table_columns.iter().map(|column| sources[column]).collect(),
                hashes: Mutex::new((!table_columns.is_empty()).then(HashSet::new)),
                table_columns,
                condition,
                cut: OnceLock::new(),
                excluded_keys: Mutex::default(),
            })
        })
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
        if self.has_keys() {
            let mut hashes = self.hashes.lock();
            hashes.take_if(|hashes| hashes.insert(key_hash) && hashes.len() > MAX_KEY_COUNT);
        }
        self.excluded_keys.lock().remove(&key_hash);
    }

    pub fn may_contain_key(&self, key_hash: u64) -> bool {
        match &*self.hashes.lock() {
            Some(hashes) if self.table_columns == self.schema.primary_key => {
                hashes.contains(&key_hash)
            }
            _ => !self.excluded_keys.lock().contains(&key_hash),
        }
    }

    /// Returns whether only the values of a row can show that the result omits it.
    pub(super) fn needs_rows(&self) -> bool {
        !self.has_keys() && (self.condition.is_some() || self.hashes.lock().is_some())
    }

    /// Records those of `rows`, which are at the cut of the scan, that its result cannot have.
    pub(super) fn exclude_rows(&self, state: &SessionState, rows: &[Row]) {
        let conditions = (self.condition.as_ref())
            .and_then(|condition| condition.evaluate_rows(state, &self.schema, rows));
        let (hashes, mut excluded_keys) = (self.hashes.lock(), self.excluded_keys.lock());
        for (index, row) in rows.iter().enumerate() {
            let hash_row = |columns: &[usize]| hash_key(columns.iter().map(|&column| &row[column]));
            let is_omitted = conditions.as_ref().is_some_and(|values| !values[index])
                || hashes.as_ref().is_some_and(|all| !all.contains(&hash_row(&self.table_columns)));
            if is_omitted && excluded_keys.len() < MAX_KEY_COUNT {
                excluded_keys.insert(hash_row(&self.schema.primary_key));
            }
        }
    }

    fn has_keys(&self) -> bool {
        self.table_columns == self.schema.primary_key && self.hashes.lock().is_some()
    }
}

fn may_omit_rows(plan: &LogicalPlan) -> bool {
    let is_selective = |node: &LogicalPlan| {
        Ok(matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_) | LogicalPlan::Limit(_)))
    };
    plan.exists(is_selective).unwrap_or(false)
}

/// Returns the stored table and column whose values column `index` of `plan` has.
pub(super) fn find_source_column(
    mut plan: &LogicalPlan,
    mut index: usize,
) -> Option<(TableId, usize)> {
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
