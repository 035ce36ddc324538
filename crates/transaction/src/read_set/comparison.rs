//! Finds the selected values that another session has changed before a commit overwrites them.

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::join_all;
use itertools::Itertools;
use rumordb_types::hash::hash_key;
use rumordb_types::increment::convert_to_exact;
use rumordb_types::{
    ColumnDefinition, ColumnId, ColumnType, CommitId, Cut, Mutation, Operation, RetryReason,
    SqlError, SqlResult, SqlState, TableSchema, Value, VersionVector,
};

use super::earlier_reads::{EarlierReads, MAX_ENTRY_COUNT};
use super::operations::{RowId, get_operations, list_operations};
use super::outbox_commits::is_till_cut;
use super::own_writes::{MAX_WRITTEN_KEY_COUNT, Step, ValueSources};
use super::selected_tables::CopySource;
use super::selections::{Selection, Selections};
use super::sources::SourceGroup;
use super::{KEYS_PER_READ, RowReader};
use crate::RowReservation;
use crate::row::Row;

/// The number of sources whose rows one commit reads at the same time.
const MAX_CONCURRENT_COMPARISON_COUNT: usize = 32;

/// The values of one row that a commit overwrites: the index of each column, and a source of it.
struct ComparedRow<'a> {
    key: Row,
    is_deleted: bool,
    columns: Vec<(usize, &'a Selection)>,
    /// The indices of the columns that have left `columns`, because their selected values are unknown.
    uncompared_columns: Vec<usize>,
}

/// The overwritten values that a comparison has not found to be unchanged.
#[derive(Default)]
struct Differences {
    changed_values: Vec<(RowId, ColumnId)>,
    /// The values of which it is unknown whether the query has preceded the insert of their row.
    uncompared_values: Vec<(RowId, ColumnId)>,
}

/// The rows that a query has returned, as far as they can be read again.
struct SelectedRows {
    rows: Vec<Option<Row>>,
    /// Whether `None` stands for a missing row, and not for an unknown one.
    is_complete: bool,
    _reservation: RowReservation,
}

impl Selections {
    /// Compares the values that `mutations` overwrite with those that queries have selected. Returns the
    /// cut of such a query if it applies to the whole commit, and what the values were computed from.
    pub(super) async fn check_selected_values(
        &mut self,
        reader: &impl RowReader,
        (transaction_cut, token): (Option<&Cut>, &Cut),
        mutations: &[Mutation],
        earlier_reads: &mut EarlierReads,
    ) -> (Option<VersionVector>, ValueSources) {
        self.absent_rows = self.list_absent_rows(mutations);
        // Each source costs two reads of its rows.
        let operation_count = list_operations(mutations).count().max(1);
        self.max_source_count = Some((KEYS_PER_READ / operation_count).max(2));
        earlier_reads.add_repeated_increments(self.list_repeated_increments(mutations));
        // A write that was accepted without reading has seen the token.
        let current_cut = &transaction_cut.unwrap_or(token).vector;
        let cut = self.find_selection_cut(reader, current_cut, mutations, earlier_reads).await;
        self.absent_rows = Default::default();
        self.recomputed_tables.clear();
        let sources = match transaction_cut {
            Some(cut) => self.find_value_sources(reader, cut, mutations).await,
            None => ValueSources::default(),
        };
        self.max_source_count = None;
        (cut, sources)
    }

    /// Returns the cut of the query that has selected the values which `mutations` overwrite, if it
    /// applies to the whole commit. Otherwise adds those that may have changed up to
    /// `current_cut` to `earlier_reads`.
    async fn find_selection_cut(
        &self,
        reader: &impl RowReader,
        current_cut: &VersionVector,
        mutations: &[Mutation],
        earlier_reads: &mut EarlierReads,
    ) -> Option<VersionVector> {
        let groups = self.group_sources(mutations);
        if let [SourceGroup { selection, .. }] = &groups[..]
            && !is_till_cut(current_cut)
            && self.is_recent(selection)
            && !self.precedes_copy(&selection.cut, mutations)
            && !mutations
                .iter()
                .any(|found| self.find_reloaded_table(found.schema.id, selection).is_some())
            && !self.has_seen_later_writes(mutations)
        {
            return Some(self.writes.extend_cut(VersionVector::clone(&selection.cut)));
        }
        let (mut is_readable, max_count) = (true, MAX_ENTRY_COUNT + 1);
        let can_exempt_inserts = can_exempt_inserts(reader, current_cut);
        let mut named_cuts = HashMap::<_, &VersionVector>::new();
        let mut remaining_groups = &groups[..];
        while !remaining_groups.is_empty() {
            let mut row_count = 0;
            let fitting_groups =
                remaining_groups.iter().take(MAX_CONCURRENT_COMPARISON_COUNT).take_while(|group| {
                    row_count += group.count_operations();
                    row_count <= KEYS_PER_READ
                });
            let batch;
            (batch, remaining_groups) = remaining_groups.split_at(fitting_groups.count().max(1));
            if earlier_reads.is_full() {
                break;
            }
            let mut comparisons = Vec::new();
            for group in batch.iter().filter(|_| is_readable) {
                let cuts = (group, current_cut);
                comparisons.push(self.list_changed_values(reader, cuts, mutations, max_count));
            }
            let mut results = join_all(comparisons).await.into_iter();
            for group @ SourceGroup { selection, .. } in batch {
                // One of the session's own commits may be a copy, which has passed on the values of others.
                let extended_cut = match self.precedes_copy(&selection.cut, mutations) {
                    false => self.writes.extend_cut(VersionVector::clone(&selection.cut)),
                    true => VersionVector::clone(&selection.cut),
                };
                let (cut, mut values) = match results.next() {
                    Some(Ok(Differences { changed_values, uncompared_values })) => {
                        for value in uncompared_values.into_iter().filter(|_| can_exempt_inserts) {
                            let entries = self.list_read_entries(value, &selection.cut).collect();
                            earlier_reads.add_uncompared_value(&selection.cut, entries);
                        }
                        (&*selection.cut, changed_values)
                    }
                    result => {
                        is_readable &=
                            matches!(result, Some(Err(error)) if is_cut_discarded(&error));
                        let values = self.list_selected_values(group, mutations);
                        (&extended_cut, values.take(max_count).collect())
                    }
                };
                // The entry of an earlier source already lists each write that this one has not read.
                values.retain(|value| {
                    named_cuts.get(value).is_none_or(|named| !selection.cut.covers(named))
                });
                named_cuts.extend(values.iter().map(|&value| (value, &*selection.cut)));
                let entries =
                    values.into_iter().flat_map(|value| self.list_read_entries(value, cut));
                earlier_reads.add_values(cut, &extended_cut, entries.collect());
            }
        }
        None
    }

    /// Returns whether a query at `cut` has read the source of a copy that `mutations` write.
    fn precedes_copy(&self, cut: &VersionVector, mutations: &[Mutation]) -> bool {
        mutations.iter().any(|mutation| self.find_copy_source(mutation.schema.id, cut).is_some())
    }

    /// Returns the sources of `mutations`, whose transaction has read `cut`.
    async fn find_value_sources(
        &mut self,
        reader: &impl RowReader,
        cut: &Cut,
        mutations: &[Mutation],
    ) -> ValueSources {
        let mut sources = ValueSources::default();
        if list_operations(mutations).nth(MAX_WRITTEN_KEY_COUNT).is_some() {
            return sources;
        }
        sources.computed_values = std::mem::take(&mut self.computed_values);
        let tables = sources.computed_values.iter().map(|(row, _)| row.0).unique().collect_vec();
        let mutations = mutations.iter().filter(|mutation| tables.contains(&mutation.schema.id));
        for mutation in mutations.map(std::slice::from_ref).collect_vec() {
            for group in self.group_sources(mutation) {
                let cuts = (&group, &cut.vector);
                match self.list_changed_values(reader, cuts, mutation, usize::MAX).await {
                    Ok(found) => sources.changed_values.extend(found.changed_values),
                    Err(error) if is_cut_discarded(&error) => {}
                    Err(_) => return sources,
                }
            }
        }
        sources
    }

    /// Returns the values that `mutations` overwrite, that have a source in `group`, and that another session
    /// may have changed up to `current_cut`. The search ends once it has `max_count` of them.
    async fn list_changed_values(
        &self,
        reader: &impl RowReader,
        (group, current_cut): (&SourceGroup, &VersionVector),
        mutations: &[Mutation],
        max_count: usize,
    ) -> SqlResult<Differences> {
        let (mut values, selection) = (Differences::default(), &group.selection);
        if selection.cut.covers(current_cut) {
            return Ok(values);
        }
        for (mutation_index, indices) in &group.operations {
            let Mutation { schema, body } = &mutations[*mutation_index];
            let operations = get_operations(body);
            let is_upsert = |operation: &Operation| matches!(operation, Operation::Upsert { .. });
            // The update and the upsert of a refreshed row can be in different chunks.
            let has_upsert = operations.iter().any(is_upsert);
            for chunk in indices.chunks(KEYS_PER_READ) {
                let build_row = |&index: &u32| {
                    let operation = &operations[index as usize];
                    let columns = self.list_selected_columns(selection, schema, operation);
                    let build_key = || operation.iter_key(schema).cloned().collect();
                    (!columns.is_empty()).then(|| ComparedRow {
                        key: build_key(),
                        is_deleted: matches!(operation, Operation::Delete { .. }),
                        columns,
                        uncompared_columns: Vec::new(),
                    })
                };
                let mut rows = chunk.iter().filter_map(build_row).collect_vec();
                let cuts = (selection, current_cut);
                self.retain_changed_values(reader, schema, &mut rows, cuts, has_upsert).await?;
                self.remove_unlisted_writes(reader, schema, &mut rows, current_cut).await?;
                for ComparedRow { key, columns, uncompared_columns, .. } in rows {
                    let row = (schema.id, hash_key(&key));
                    let identify_value = |index: usize| (row, schema.columns[index].id);
                    values
                        .changed_values
                        .extend(columns.iter().map(|found| identify_value(found.0)));
                    if values.uncompared_values.len() < MAX_ENTRY_COUNT {
                        values
                            .uncompared_values
                            .extend(uncompared_columns.into_iter().map(identify_value));
                    }
                }
                if values.changed_values.len() >= max_count {
                    return Ok(values);
                }
            }
        }
        Ok(values)
    }

    /// Keeps the values of `rows` that another session may have changed between `selection` and `current_cut`.
    /// A query has not selected a row that was inserted later, but an upsert can rely on its absence.
    async fn retain_changed_values(
        &self,
        reader: &impl RowReader,
        schema: &Arc<TableSchema>,
        rows: &mut [ComparedRow<'_>],
        (selection, current_cut): (&Selection, &VersionVector),
        has_upsert: bool,
    ) -> SqlResult<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let keys = rows.iter().map(|row| row.key.clone()).collect_vec();
        let read_selected_rows = async {
            match self.read_selected_rows(reader, selection, schema, &keys).await {
                Err(error) if !is_cut_discarded(&error) => Err(error),
                result => Ok(result),
            }
        };
        let (selected, (current_rows, _reservation)) =
            futures::try_join!(read_selected_rows, reader.read_rows(schema, &keys, current_cut))?;
        for (row_index, (row, current_row)) in rows.iter_mut().zip(&current_rows).enumerate() {
            let row_id = (schema.id, hash_key(&row.key));
            let written = self.writes.rows.get(&row_id);
            let old_row = selected.as_ref().ok().and_then(|found| found.rows[row_index].as_ref());
            row.columns.retain(|&(index, source)| {
                let column = &schema.columns[index];
                let current = current_row.as_ref().map(|row| &row[index]);
                let derived = written.and_then(|found| found.find_derived_value(column.id));
                let mut steps =
                    derived.into_iter().flat_map(|value| value.list_later_steps(&source.cut));
                // A merged query can follow the write, and have an earlier cut.
                let set_value = written.and_then(|found| found.find_set_value(column.id));
                if set_value.is_some_and(|value| !source.cut.contains_commit(value.commit)) {
                    return true;
                }
                // The budget must not remove a conflict, so a value that cannot be compared counts as changed.
                let is_compacted = self.evicted_reads.is_compacted(source);
                match (&selected, old_row, source.values.has_found_row()) {
                    (Ok(_), Some(old_row), _) => {
                        let expected = steps.try_fold(old_row[index].clone(), |value, step| {
                            apply_step(column, value, step)
                        });
                        expected.is_none_or(|expected| Some(&expected) != current)
                    }
                    (Ok(SelectedRows { is_complete: false, .. }), None, _) => true,
                    (Err(_), ..) if is_compacted => true,
                    (Ok(_), None, _)
                        if is_compacted && !can_exempt_inserts(reader, current_cut) =>
                    {
                        current.is_some()
                    }
                    (Ok(_), None, _) | (Err(_), _, Some(false)) => {
                        // The row can be newer than the cut of a merged query, and older than one of its parts.
                        // The oldest source likewise stands for the omitted ones.
                        let is_merged = self.evicted_reads.contains_selection(source)
                            || self.may_omit_sources(row_id);
                        row.uncompared_columns.extend(is_merged.then_some(index));
                        has_upsert && current.is_some()
                    }
                    (Err(_), _, Some(true)) => {
                        steps.next().is_some()
                            || !current.is_some_and(|value| source.values.has_value(column, value))
                    }
                    // The insert of a copy can have an update that has followed an evicted lookup. The conflict
                    // of a deletion would keep the row from being erased.
                    (Err(_), _, None)
                        if !row.is_deleted
                            && self.evicted_reads.has_returned_row(source, row_id)
                            && self.find_copy_source(schema.id, &source.cut).is_some() =>
                    {
                        true
                    }
                    (Err(_), _, None) => {
                        row.uncompared_columns.push(index);
                        false
                    }
                }
            });
        }
        let has_unknown_value = rows.iter().any(|row| !row.uncompared_columns.is_empty());
        match selected {
            // An insert after a recent query can replace a row that it has selected.
            Err(error) if has_unknown_value && self.is_recent(selection) => Err(error),
            _ => Ok(()),
        }
    }

    /// Removes the values of `rows` that one of the session's unlisted commits has changed.
    async fn remove_unlisted_writes(
        &self,
        reader: &impl RowReader,
        schema: &Arc<TableSchema>,
        rows: &mut [ComparedRow<'_>],
        current_cut: &VersionVector,
    ) -> SqlResult<()> {
        for &CommitId { origin, sequence } in &self.writes.unlisted_commits {
            let mut rows = rows
                .iter_mut()
                .filter(|row| !row.columns.is_empty() || !row.uncompared_columns.is_empty())
                .collect_vec();
            if rows.is_empty() {
                break;
            }
            let [old_cut, new_cut] = [sequence - 1, sequence].map(|end| {
                let mut cut = current_cut.clone();
                cut.remove_origin(origin);
                cut.advance_origin(origin, end);
                cut
            });
            let keys = rows.iter().map(|row| row.key.clone()).collect_vec();
            let ((old_rows, _old_reservation), (new_rows, _new_reservation)) = futures::try_join!(
                reader.read_rows(schema, &keys, &old_cut),
                reader.read_rows(schema, &keys, &new_cut)
            )?;
            for (row, old_row, new_row) in itertools::izip!(&mut rows, old_rows, new_rows) {
                let is_unchanged = |index: usize| {
                    old_row.as_ref().map(|row| &row[index])
                        == new_row.as_ref().map(|row| &row[index])
                };
                row.columns.retain(|&(index, _)| is_unchanged(index));
                row.uncompared_columns.retain(|&index| is_unchanged(index));
            }
        }
        Ok(())
    }

    /// Returns the rows of `keys` as `selection` has read them, with the columns of `schema`.
    async fn read_selected_rows(
        &self,
        reader: &impl RowReader,
        selection: &Selection,
        schema: &Arc<TableSchema>,
        keys: &[Row],
    ) -> SqlResult<SelectedRows> {
        let (cut, replaced) = (&selection.cut, self.find_reloaded_table(schema.id, selection));
        // The cut of a query can hold the staged rows of a copy, but it has shown those of the source.
        let (rows, is_complete) = match (self.find_copy_source(schema.id, cut), replaced) {
            (_, Some(replaced)) if replaced.has_equal_keys => {
                // If `replaced` is a copy that has taken over the query, `cut` has the rows in its source.
                let source = self.find_copy_source(replaced.schema.id, cut);
                let source = source.filter(|source| source.has_equal_keys && !source.is_purged);
                let selected_schema = source.map_or(&replaced.schema, |source| &source.schema);
                (read_converted_rows(reader, [selected_schema, schema], keys, cut).await?, true)
            }
            (_, Some(_)) => return Err(build_discarded_table_error(schema)),
            (Some(source), None) => {
                (read_copied_rows(reader, source, schema, keys, cut).await?, source.has_equal_keys)
            }
            (None, None) => (reader.read_rows(schema, keys, cut).await?, true),
        };
        Ok(SelectedRows { rows: rows.0, is_complete, _reservation: rows.1 })
    }
}

/// Returns whether a commit at `cut` can name a value that only the updates since its row's insert have changed.
fn can_exempt_inserts(reader: &impl RowReader, cut: &VersionVector) -> bool {
    reader.is_version_common(9) && !is_till_cut(cut)
}

/// Returns what `step` makes of `value` in `column`, if that is known.
fn apply_step(column: &ColumnDefinition, value: Value, step: &Step) -> Option<Value> {
    match (step, &value) {
        (Step::Amount(amount), Value::Integer(number)) => {
            amount.checked_add((*number).into())?.try_into().ok().map(Value::Integer)
        }
        (Step::Amount(amount), Value::Decimal(number)) => {
            amount.checked_add(*number).map(Value::Decimal)
        }
        (Step::Amount(_), _) => Some(value),
        (Step::Assignment(assignment), _) => assignment.action.compute_value(column, &value).ok(),
        (Step::Unknown, _) => None,
    }
}

/// Returns the rows of `keys` in `source` at `cut`, with the columns of `target`.
async fn read_converted_rows(
    reader: &impl RowReader,
    [source, target]: [&Arc<TableSchema>; 2],
    keys: &[Row],
    cut: &VersionVector,
) -> SqlResult<(Vec<Option<Row>>, RowReservation)> {
    let (rows, reservation) = reader.read_rows(source, keys, cut).await?;
    let convert_row = |row: Option<Row>| Some(convert_copied_row(source, target, &row?));
    Ok((rows.into_iter().map(convert_row).collect(), reservation))
}

/// Returns the rows of `keys` in the copy `target` as a query of its `source` at `cut` has shown them. Unless the
/// keys of both are equal, `None` stands for an unknown row.
async fn read_copied_rows(
    reader: &impl RowReader,
    source: &CopySource,
    target: &Arc<TableSchema>,
    keys: &[Row],
    cut: &VersionVector,
) -> SqlResult<(Vec<Option<Row>>, RowReservation)> {
    let CopySource { schema, commit, .. } = source;
    if source.is_purged {
        Err(build_discarded_table_error(schema))
    } else if source.has_equal_keys {
        read_converted_rows(reader, [schema, target], keys, cut).await
    } else if source.has_foreign_writes == Some(false) {
        let mut copy_cut = cut.clone();
        copy_cut.advance_origin(commit.origin, commit.sequence);
        reader.read_rows(target, keys, &copy_cut).await
    } else {
        Ok((vec![None; keys.len()], RowReservation::default()))
    }
}

fn build_discarded_table_error(schema: &TableSchema) -> SqlError {
    let message = format!("the selected rows of table \"{}\" cannot be read again", schema.name);
    SqlError::new(SqlState::DATA_UNAVAILABLE, message)
        .with_retry_reason(RetryReason::DiscardedTable)
}

/// Returns whether a read has failed with `error` because replicas have discarded the rows of its cut.
fn is_cut_discarded(error: &SqlError) -> bool {
    matches!(error.retry_reason, Some(RetryReason::DiscardedRows | RetryReason::DiscardedTable))
}

/// Returns `row` of `source` with the columns of its copy `target`.
fn convert_copied_row(source: &TableSchema, target: &TableSchema, row: &Row) -> Row {
    let convert_value = |column: &ColumnDefinition| {
        let index =
            source.find_column_by_id(column.id).or(source.find_column_by_name(&column.name));
        let Some(index) = index else { return column.missing_value.clone() };
        let types = [source.columns[index].column_type, column.column_type];
        rescale_value(&row[index], types).unwrap_or_else(|| row[index].clone())
    };
    target.columns.iter().map(convert_value).collect()
}

/// Converts `value` from the first of `types` to the second, if that is a `NUMERIC` with at least its scale.
fn rescale_value(value: &Value, types: [ColumnType; 2]) -> Option<Value> {
    let added_digit_count = match types {
        [ColumnType::Numeric { scale: old, .. }, ColumnType::Numeric { scale, .. }] => {
            scale.checked_sub(old)?
        }
        [_, ColumnType::Numeric { scale, .. }] => scale,
        _ => return None,
    };
    let factor = 10_i128.checked_pow(added_digit_count.try_into().ok()?)?;
    Some(Value::Decimal(convert_to_exact(value)?.checked_mul(factor)?))
}
