//! Records the keys for which an `UPDATE` or a `DELETE` finds no row, while the client may have inserted
//! one at a node that does not answer. Such a write is a conflict once that row arrives.
//!
//! A statement records every such key that its `WHERE` names, or else it fails. Only the assigned
//! values are optional.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_transaction::measure_operations;
use rumordb_types::{Operation, SkippedWrite, SqlError, SqlResult, SqlState};

use super::insert::is_caused_by_values;
use super::modify::{build_keyed_input, expand_row};
use super::{Arguments, Session};
use crate::limits::MAX_LISTED_KEY_COUNT;
use crate::plan::{Bindings, KeyListError, KeyedModification, ModifyPlan};
use crate::values::{Row, extract_key};

/// The number of skipped keys up to which a query runs again to compute their values.
const MAX_COMPUTED_KEY_COUNT: usize = 16_384;
/// The size of the skipped writes of a statement with a query, above which they omit their values.
const MAX_SKIPPED_BYTE_COUNT: usize = 4 << 20;

impl Session {
    /// Returns the skipped writes of `plan`, whose scan has resulted in `operations`.
    pub(super) async fn list_keys_skipped_by_scan(
        &mut self,
        plan: &ModifyPlan,
        arguments: &Arguments,
        operations: &[Operation],
    ) -> SqlResult<Vec<Operation>> {
        let (schema, nodes) = (&plan.table.schema, self.list_nodes_with_unseen_rows());
        if nodes.is_empty() || plan.table.is_temporary() {
            return Ok(Vec::new());
        }
        let keys = match (&plan.by_key, &plan.key_filter) {
            (Some(by_key), _) => self.list_keys(schema, &by_key.predicate, arguments).await,
            (None, Some(filter)) => {
                match self.append_constants(filter.constant_query.as_ref(), arguments).await {
                    Err(error) if is_caused_by_values(&error) => Err(KeyListError::NeedsQuery),
                    arguments => self.list_keys(schema, &filter.predicate, &arguments?).await,
                }
            }
            (None, None) => Err(KeyListError::NeedsQuery),
        };
        let keys = match keys {
            Ok(keys) => keys,
            Err(KeyListError::NeedsQuery) => return Ok(Vec::new()),
            Err(KeyListError::TooManyKeys) => {
                let message = format!(
                    "the statement names more than {MAX_LISTED_KEY_COUNT} keys, and can miss their \
                     rows at nodes that did not answer: {}",
                    self.format_node_names(&nodes)
                );
                return Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message).with_hint(
                    "Name fewer keys in each statement, or SET rumordb.session_token = '' to ignore those rows.",
                ));
            }
        };
        let (mut rows, has_unread_rows) = self.read_listed_rows(plan, &keys, false).await?;
        if has_unread_rows {
            rows = operations.iter().map(|operation| build_key_row(plan, operation)).collect();
        }
        let bindings = self.build_bindings(arguments);
        let mut skipped_keys = self.list_skipped_keys(plan, &bindings, &keys, &rows);
        if measure_operations(&skipped_keys) > MAX_SKIPPED_BYTE_COUNT {
            remove_skipped_values(&mut skipped_keys);
        }
        Ok(skipped_keys)
    }

    /// Gives `skipped_keys` the values that the query of `by_key` computes for them, and removes those that its condition
    /// excludes. Invalid or too large values change nothing, because the statement has no row for them.
    pub(super) async fn compute_skipped_writes(
        &mut self,
        plan: &Arc<ModifyPlan>,
        by_key: &KeyedModification,
        arguments: &Arguments,
        skipped_keys: &mut Vec<Operation>,
    ) -> SqlResult<()> {
        let Some(Operation::Skip { write, .. }) = skipped_keys.first() else { return Ok(()) };
        if skipped_keys.len() > MAX_COMPUTED_KEY_COUNT {
            return Ok(());
        }
        let (schema, nodes) = (&plan.table.schema, write.unanswered_nodes.clone());
        let rows = skipped_keys.iter().map(|skip| build_key_row(plan, skip)).collect_vec();
        let (query, input) = (&by_key.unread_row_query, build_keyed_input(plan, &rows)?);
        let operations = match self.modify_by_query(plan, query, arguments, vec![input]).await {
            Err(error) if is_caused_by_values(&error) => return Ok(()),
            Err(error)
                if [SqlState::OUT_OF_MEMORY, SqlState::PROGRAM_LIMIT_EXCEEDED]
                    .contains(&error.state) =>
            {
                return Ok(());
            }
            result => result?.0.writes.operations,
        };
        if measure_operations(&operations) > MAX_SKIPPED_BYTE_COUNT {
            return Ok(());
        }
        let convert_operation = |operation: Operation| {
            let key = operation.iter_key(schema).cloned().collect();
            let assignments = match operation {
                Operation::Update { assignments, .. } => Some(assignments),
                _ => None,
            };
            let write = Arc::new(SkippedWrite { assignments, unanswered_nodes: nodes.clone() });
            Operation::Skip { key, write }
        };
        *skipped_keys = operations.into_iter().map(convert_operation).collect();
        Ok(())
    }

    /// Returns an [`Operation::Skip`] for each of `keys` that `rows` lacks, if the client may have
    /// inserted it at a node that did not answer, or selected it before the readable frontier fell back.
    pub(super) fn list_skipped_keys(
        &self,
        plan: &ModifyPlan,
        bindings: &Bindings,
        keys: &[Row],
        rows: &[Row],
    ) -> Vec<Operation> {
        let (schema, nodes) = (&plan.table.schema, self.list_nodes_with_unseen_rows());
        if nodes.is_empty() || plan.table.is_temporary() {
            return Vec::new();
        }
        let assignments = plan.assignments.as_ref().map(|plans| {
            let plans = plans.iter().filter(|plan| !schema.primary_key.contains(&plan.column));
            plans.filter_map(|plan| plan.bind_directly(schema, bindings).ok()?).collect()
        });
        let write = Arc::new(SkippedWrite { assignments, unanswered_nodes: nodes });
        let found_keys: HashSet<_> = rows.iter().map(|row| extract_key(schema, row)).collect();
        let missing_keys = keys.iter().filter(|key| !found_keys.contains(*key));
        missing_keys.map(|key| Operation::Skip { key: key.clone(), write: write.clone() }).collect()
    }
}

/// Returns the row that has only the key of `operation`.
fn build_key_row(plan: &ModifyPlan, operation: &Operation) -> Row {
    let schema = &plan.table.schema;
    expand_row(schema, &schema.primary_key, operation.iter_key(schema).cloned())
}

/// Removes the assignments of the updates in `skipped_keys`, whose conflicts then name only their keys.
fn remove_skipped_values(skipped_keys: &mut [Operation]) {
    for operation in skipped_keys {
        if let Operation::Skip { write, .. } = operation {
            let assignments = write.assignments.as_ref().map(|_| Vec::new());
            let unanswered_nodes = write.unanswered_nodes.clone();
            *write = Arc::new(SkippedWrite { assignments, unanswered_nodes });
        }
    }
}
