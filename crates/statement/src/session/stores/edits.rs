//! The operations on a table that a store may edit.
//!
//! An edit must not apply twice, and neither must an insert that an edit can follow. So each transaction's
//! operations on a key of such a table follow a [`Stamp`]. A table that the store can only insert into has
//! none, because equal inserts count once anyway.

use std::collections::HashMap;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::CatalogTable;
use rumordb_store::transaction::{Write, WriteKind, WriteTarget, WrittenRow, parse_value};
use rumordb_transaction::{RowReservation, apply_operation};
use rumordb_types::{
    Assignment, ColumnId, Operation, OwnerColumns, SqlError, SqlResult, SqlState, Stamp,
    TableSchema, Value,
};

use super::commit_groups::Entry;
use super::filter::Filter;
use super::publication::{LOOKUP_TIMEOUT, list_published_columns};
use super::validation::{Resolution, Validator};
use crate::plan::check::{Condition, compute_increment_bounds};
use crate::session::Session;
use crate::values::{Row, build_batch, check_column_value, describe_columns, format_value};

/// The rows whose filter is evaluated at once.
const ROWS_PER_CHECK: usize = 8192;

/// Converts the writes to one [`WriteTarget`].
pub(super) struct TargetConverter {
    pub table: Arc<CatalogTable>,
    pub conditions: Arc<Vec<Condition>>,
    pub resolution: Resolution,
    /// The complete rows of the inserts and upserts, in their order.
    pub rows: std::vec::IntoIter<Row>,
    /// The stamp of all operations, without what depends on their transaction.
    pub stamp: Stamp,
}

/// Returns the operations of `entries` on the targets of `converters`, by the index of their table.
pub(super) fn build_operations(
    entries: &[Entry],
    mut converters: HashMap<WriteTarget, TargetConverter>,
) -> SqlResult<HashMap<usize, Vec<Operation>>> {
    let mut tables = HashMap::<_, Vec<_>>::new();
    for (sequence, transaction) in entries {
        // By table and key: the index of the key's stamp among the operations of its table.
        let mut stamp_indices = HashMap::new();
        for write in &transaction.writes {
            let Some(converter) = converters.get_mut(&write.target) else { continue };
            let key_sources = converter.find_key_sources(write)?;
            let stamp = Arc::new(Stamp {
                sequence: *sequence,
                read_sequence: transaction.read_position.sequence,
                covered_sequence: transaction.read_position.covered_sequence,
                ..converter.stamp.clone()
            });
            let (table_index, mut operations) = (converter.resolution.table_index, Vec::new());
            let output = tables.entry(table_index).or_default();
            for row in write.iter_rows() {
                let operation = converter.convert_row(write.kind, &key_sources, &row)?;
                let key = extract_key(&converter.table, &operation);
                let index = *stamp_indices.entry((table_index, key.clone())).or_insert_with(|| {
                    output.push(Operation::Stamp { key, stamp: stamp.clone() });
                    output.len() - 1
                });
                // All edits of a key in one transaction have read the same state of the local copy.
                if !row.pending_overwrites.is_empty()
                    && let Operation::Stamp { stamp, .. } = &mut output[index]
                {
                    Arc::make_mut(stamp).pending_overwrites = converter.convert_overwrites(&row);
                }
                operations.push(operation);
            }
            output.extend(operations);
        }
    }
    Ok(tables)
}

impl TargetConverter {
    /// Returns the pending overwrites of `written` without those of dropped columns.
    fn convert_overwrites(&self, written: &WrittenRow) -> Vec<(ColumnId, u64)> {
        let overwrites = self.resolution.columns.iter().filter_map(|&(source, index)| {
            let found = written.pending_overwrites.iter().find(|(other, _)| *other == source);
            found.map(|&(_, sequence)| (self.table.schema.columns[index].id, sequence))
        });
        overwrites.collect()
    }

    /// Returns the index in the target of each column of the primary key. Fails if an edit has another key.
    fn find_key_sources(&self, write: &Write) -> SqlResult<Vec<usize>> {
        let (columns, primary_key) = (&self.resolution.columns, &self.table.schema.primary_key);
        let sources = primary_key.iter().filter_map(|&index| {
            let (source, _) = columns.iter().find(|(_, other)| *other == index)?;
            write.key_columns.contains(source).then_some(*source)
        });
        let sources = sources.collect_vec();
        if write.kind == WriteKind::Insert
            || sources.len() == primary_key.len() && sources.len() == write.key_columns.len()
        {
            return Ok(sources);
        }
        let message = format!("the primary key of relation \"{}\" has changed", self.table.name);
        Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message))
    }

    fn convert_row(
        &mut self,
        kind: WriteKind,
        key_sources: &[usize],
        written: &WrittenRow,
    ) -> SqlResult<Operation> {
        let schema = &self.table.schema;
        let parse_key_value = |(&source, &index): (&usize, &usize)| {
            let value = parse_value(schema.columns[index].column_type, written.values[source]);
            check_column_value(schema, index, value)
        };
        let values = match kind.has_row() {
            true => self
                .rows
                .next()
                .ok_or_else(|| SqlError::internal("a write has no converted row"))?,
            false => {
                key_sources.iter().zip(&schema.primary_key).map(parse_key_value).try_collect()?
            }
        };
        let assignments = self.convert_assignments(written)?;
        Ok(match kind {
            WriteKind::Insert => Operation::InsertNew { row: values },
            WriteKind::Upsert => {
                let columns = &self.resolution.columns;
                let is_supplied = |index| {
                    columns
                        .iter()
                        .any(|&(source, other)| other == index && !written.edits[source].is_default)
                };
                let defaults = (0..schema.columns.len()).filter(|&index| !is_supplied(index));
                let defaults = defaults.map(|index| schema.columns[index].id).collect();
                Operation::Upsert { row: values, assignments, branch: written.branch, defaults }
            }
            WriteKind::Update => Operation::Update { key: values, assignments },
            WriteKind::Delete => Operation::Delete { key: values },
        })
    }

    /// Returns the assignments of `written` without those of dropped columns.
    fn convert_assignments(&self, written: &WrittenRow) -> SqlResult<Vec<Assignment>> {
        let (schema, mut assignments, mut indices) = (&self.table.schema, Vec::new(), Vec::new());
        for (source, action) in written.iter_actions() {
            let found = self.resolution.columns.iter().find(|(other, _)| *other == source);
            let Some(&(_, index)) = found else { continue };
            let column = &schema.columns[index];
            if schema.primary_key.contains(&index) {
                return Err(SqlError::unsupported("at a store, an UPDATE of a primary key"));
            }
            let bounds = match action.is_increment() {
                true => compute_increment_bounds(&self.conditions, index, &column.name)?,
                false => None,
            };
            let action = action.parse_action(column.column_type, bounds.map(Arc::new));
            check_column_value(
                schema,
                index,
                action.clone().map(|action| action.get_operand().clone()),
            )?;
            let (action, store_id) = (action?, self.stamp.boot.store_id);
            // The check of the filter covers only a row that the gateway can see.
            if self.stamp.store_column == Some(column.id)
                && action.get_set_value() != Some(&Value::Integer(store_id.into()))
            {
                let message = format!(
                    "store {store_id} cannot give a row of relation \"{}\" to another store",
                    schema.name
                );
                return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
            }
            assignments.push(Assignment { column: column.id, action });
            indices.push(index);
        }
        // See `plan::check`. The store has written all these columns, unless the constraint is newer.
        let is_partly_assigned = |condition: &&Condition| {
            let columns =
                condition.columns.iter().filter(|index| !schema.primary_key.contains(index));
            !columns.map(|index| indices.contains(index)).all_equal()
        };
        let Some(condition) = self.conditions.iter().find(is_partly_assigned) else {
            return Ok(assignments);
        };
        let message = format!(
            "the update of relation \"{}\" assigns only some columns of check constraint \"{}\"",
            schema.name, condition.constraint_name
        );
        Err(SqlError::new(SqlState::CHECK_VIOLATION, message))
    }
}

impl Validator {
    /// Checks that the filter of the table with `index` selects each row that `operations` edit, before and
    /// after the edit. They follow `earlier_operations` of the same commit. Adds the checked owners to their stamps.
    pub(super) async fn check_edited_rows(
        &self,
        session: &mut Session,
        index: usize,
        earlier_operations: &[Operation],
        operations: &mut [Operation],
    ) -> SqlResult<()> {
        let (published, table) =
            (&self.publication.tables[index], &self.publication.sources[index]);
        let (schema, filter) = (&table.schema, self.publication.get_filter(index)?);
        let edits = operations.iter().filter(|operation| is_edit(operation));
        let keys = edits.map(|operation| extract_key(table, operation)).unique().collect_vec();
        if keys.is_empty() || published.filter.is_none() {
            return Ok(());
        }
        let store_column =
            published.store_column.map(|column| list_published_columns(table)[column]);
        let key_position =
            schema.primary_key.iter().position(|&column| Some(column) == store_column);
        if let Some(position) = key_position
            && keys.iter().any(|key| key[position] != Value::Integer(self.store_id.into()))
        {
            return Err(published.build_filter_error(self.store_id));
        }
        if filter.row_conditions.is_empty()
            && (key_position.is_some() || filter.store_condition.is_none())
        {
            return Ok(());
        }
        let (node, reservation) = (session.node.clone(), RowReservation::default());
        session.join_token(&table.creation);
        let read_plan = node.replication.choose_cut(&session.token).await?;
        let reserve_row = |_: &Row, row: &mut Row| reservation.add_row(&*node, row);
        let executor = node.engine.get_executor();
        let rows =
            executor.read_rows(schema, &keys, &read_plan, LOOKUP_TIMEOUT, &reserve_row).await?;
        let mut rows: HashMap<_, _> = keys.into_iter().zip(rows).collect();
        let mut apply_to_row = |operation: &Operation| {
            let row = rows.get_mut(&extract_key(table, operation))?;
            let new_row = apply_operation(schema, row.clone(), operation, format_value);
            // A failed increment changes nothing, and is a conflict.
            let old_row = std::mem::replace(row, new_row.unwrap_or_else(|_| row.clone()));
            Some([old_row, row.clone()])
        };
        earlier_operations.iter().for_each(|operation| drop(apply_to_row(operation)));
        // Each checked row has the index in `operations` of its edit's stamp.
        let (mut checked_rows, mut row_stamps, mut stamp_indices) =
            (vec![], vec![], HashMap::new());
        for (index, operation) in operations.iter().enumerate() {
            if let Operation::Stamp { key, .. } = operation {
                stamp_indices.insert(key, index);
            } else if let Some(versions) = apply_to_row(operation).filter(|_| is_edit(operation)) {
                checked_rows.extend(versions.into_iter().flatten());
                row_stamps
                    .resize(checked_rows.len(), stamp_indices[&extract_key(table, operation)]);
            }
        }
        let columns = describe_columns(schema, &Vec::from_iter(0..schema.columns.len()));
        for rows in checked_rows.chunks(ROWS_PER_CHECK) {
            self.check_filter(session, index, &build_batch(&columns, rows)?).await?;
        }
        if store_column.is_none()
            && node.replication.get_network().is_version_common(9)
            && let Some(columns) = find_owner_columns(schema, filter)
        {
            // A concurrent insert can give their keys to another store.
            let hashes =
                checked_rows.iter().map(|row| OwnerColumns::hash_owner(&columns, schema, row));
            for (index, hash) in row_stamps.into_iter().zip(hashes).unique() {
                if let (Operation::Stamp { stamp, .. }, Some(hash)) = (&mut operations[index], hash)
                {
                    Arc::make_mut(stamp).add_owner(hash);
                }
            }
            session.scope.store.owner_columns.0.insert(columns);
        }
        Ok(())
    }
}

/// Returns the columns that `filter` compares with the store, unless the primary key has all of them.
fn find_owner_columns(schema: &TableSchema, filter: &Filter) -> Option<Vec<ColumnId>> {
    let indices = filter.owner_columns.iter().filter_map(|name| schema.find_column_by_name(name));
    (indices.clone().any(|index| !schema.primary_key.contains(&index)))
        .then(|| indices.map(|index| schema.columns[index].id).collect())
}

fn is_edit(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Upsert { .. } | Operation::Update { .. } | Operation::Delete { .. }
    )
}

fn extract_key(table: &CatalogTable, operation: &Operation) -> Row {
    operation.iter_key(&table.schema).cloned().collect()
}
