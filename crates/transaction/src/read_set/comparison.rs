//! Finds the selected values that another session has changed before a commit overwrites them.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::conflict_rule::ReadValue;
use rumordb_types::hash::hash_key;
use rumordb_types::increment::convert_to_exact;
use rumordb_types::{
    ColumnDefinition, ColumnId, CommitId, Cut, Mutation, MutationBody, Operation, RetryReason,
    SqlError, SqlResult, SqlState, TableSchema, Value, VersionVector,
};

use super::earlier_reads::{EarlierReads, MAX_ENTRY_COUNT};
use super::operations::{RowId, list_operations};
use super::own_writes::{MAX_WRITTEN_KEY_COUNT, ValueSources};
use super::selected_tables::CopySource;
use super::selections::{Selection, Selections};
use super::{KEYS_PER_READ, RowReader};
use crate::RowReservation;
use crate::row::{Row, apply_assignments};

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
        earlier_reads.add_repeated_increments(self.list_repeated_increments(mutations));
        // A write that was accepted without reading has seen the token.
        let current_cut = &transaction_cut.unwrap_or(token).vector;
        let cut = self.find_selection_cut(reader, current_cut, mutations, earlier_reads).await;
        self.absent_rows = Default::default();
        let sources = match transaction_cut {
            Some(cut) => self.find_value_sources(reader, cut, mutations).await,
            None => ValueSources::default(),
        };
        (cut, sources)
    }

    /// Returns the cut of the query that has selected the values which `mutations` overwrite, if it
    /// applies to the whole commit. Otherwise adds those that may have changed up to
    /// `current_cut` to `earlier_reads`.
    async fn find_selection_cut(
        &mut self,
        reader: &impl RowReader,
        current_cut: &VersionVector,
        mutations: &[Mutation],
        earlier_reads: &mut EarlierReads,
    ) -> Option<VersionVector> {
        let selections = self.list_selections(mutations);
        if let [selection] = &selections[..]
            && self.is_recent(selection)
            && !self.precedes_copy(&selection.cut, mutations)
            && !self.has_seen_later_writes(mutations)
        {
            return Some(self.writes.extend_cut(VersionVector::clone(&selection.cut)));
        }
        let mut is_readable = true;
        for selection @ Selection { cut, .. } in &selections {
            if earlier_reads.is_full() {
                break;
            }
            // One of the session's own commits may be a copy, which has passed on the values of others.
            let extended_cut = match self.precedes_copy(cut, mutations) {
                false => self.writes.extend_cut(VersionVector::clone(cut)),
                true => VersionVector::clone(cut),
            };
            let max_count = MAX_ENTRY_COUNT + 1;
            if is_readable
                && let Ok(columns) = self
                    .list_changed_columns(reader, selection, current_cut, mutations, max_count)
                    .await
            {
                // The comparison of a value that the session has set ignores its later increments.
                let list_entries = |cell @ (row, column)| {
                    let increment = self.writes.last_increments.get(&cell);
                    let is_set = self.writes.find_write(row, column).is_some();
                    let own_commits = increment
                        .filter(|_| is_set)
                        .into_iter()
                        .chain(self.writes.unread_upserts.get(&row));
                    let entries = own_commits.copied().map(Some).pad_using(1, |_| None);
                    entries.map(move |own_increment| ReadValue { row, column, own_increment })
                };
                let values = columns.into_iter().flat_map(list_entries).collect();
                earlier_reads.add_values(cut, &extended_cut, values);
            } else {
                is_readable = false;
                let values = self.list_selected_values(cut, mutations).take(max_count);
                earlier_reads.add_values(&extended_cut, &extended_cut, values.collect());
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
        let tables = std::mem::take(&mut self.recomputed_tables).into_iter();
        sources
            .recomputed_tables
            .extend(tables.filter_map(|(table, is_recomputed)| is_recomputed.then_some(table)));
        // A later query of the transaction replaces the earlier ones.
        if !self.deferred_queries.is_empty() {
            return sources;
        }
        let is_recomputed =
            |mutation: &&Mutation| sources.recomputed_tables.contains(&mutation.schema.id);
        for mutation in
            mutations.iter().filter(is_recomputed).map(std::slice::from_ref).collect_vec()
        {
            for selection in self.list_selections(mutation) {
                match self
                    .list_changed_columns(reader, &selection, &cut.vector, mutation, usize::MAX)
                    .await
                {
                    Ok(columns) => sources.changed_values.extend(columns),
                    Err(_) => return ValueSources::default(),
                }
            }
        }
        sources
    }

    /// Returns the rows and columns in which another session has changed, up to `current_cut`, a value that was
    /// selected by `selection` and that `mutations` overwrite. The search ends once it has `row_count` entries.
    async fn list_changed_columns(
        &mut self,
        reader: &impl RowReader,
        selection: &Selection,
        current_cut: &VersionVector,
        mutations: &[Mutation],
        row_count: usize,
    ) -> SqlResult<Vec<(RowId, ColumnId)>> {
        let (mut rows, selection_cut) = (Vec::new(), &selection.cut);
        if selection_cut.covers(current_cut) {
            return Ok(rows);
        }
        for Mutation { schema, body } in mutations {
            let MutationBody::Operations(operations) = body else { continue };
            let is_upsert = |operation: &Operation| matches!(operation, Operation::Upsert { .. });
            // The update and the upsert of a refreshed row can be in different chunks.
            let has_upsert = operations.iter().any(is_upsert);
            for chunk in operations.chunks(KEYS_PER_READ) {
                let list_values = |operation: &Operation| {
                    let columns = self.list_selected_columns(selection_cut, schema, operation);
                    (!columns.is_empty())
                        .then(|| (operation.iter_key(schema).cloned().collect(), columns))
                };
                let mut values = chunk.iter().filter_map(list_values).collect_vec();
                let cuts = [VersionVector::clone(selection_cut), current_cut.clone()];
                // The query has not selected a row that was inserted later, but an upsert can rely on its absence.
                let comparison = self.retain_values(
                    reader,
                    schema,
                    &mut values,
                    cuts,
                    true,
                    |old, new, own_amount| match old.and_then(convert_to_exact) {
                        Some(old) => old.checked_add(own_amount) != new.and_then(convert_to_exact),
                        None => (old.is_some() || has_upsert) && old != new,
                    },
                );
                match comparison.await {
                    // That cut stays unreadable, so each later deletion would be a conflict that prevents an erasure.
                    Err(error) if is_cut_discarded(&error) && !self.is_recent(selection) => {
                        continue;
                    }
                    result => result?,
                }
                for CommitId { origin, sequence } in self.writes.unlisted_commits.clone() {
                    let cuts = [sequence - 1, sequence].map(|end| {
                        let mut cut = current_cut.clone();
                        cut.remove_origin(origin);
                        cut.advance_origin(origin, end);
                        cut
                    });
                    self.retain_values(reader, schema, &mut values, cuts, false, |old, new, _| {
                        old == new
                    })
                    .await?;
                }
                for (key, columns) in values {
                    let row = (schema.id, hash_key(&key));
                    rows.extend(columns.into_iter().map(|index| (row, schema.columns[index].id)));
                }
                if rows.len() >= row_count {
                    return Ok(rows);
                }
            }
        }
        Ok(rows)
    }

    /// Keeps those of `values`, which are keys with column indices, that satisfy `predicate` at the
    /// two `cuts`. A key without a row has no value. The third argument is the session's own amount.
    /// With `applies_own_writes`, the first value includes the session's computed assignments.
    async fn retain_values(
        &mut self,
        reader: &impl RowReader,
        schema: &Arc<TableSchema>,
        values: &mut Vec<(Row, Vec<usize>)>,
        cuts: [VersionVector; 2],
        applies_own_writes: bool,
        predicate: impl Fn(Option<&Value>, Option<&Value>, i128) -> bool,
    ) -> SqlResult<()> {
        let keys = values.iter().map(|(key, _)| key.clone()).collect_vec();
        // The cut of a query can hold the staged rows of a copy, but it has shown those of the source.
        let source = self.find_copy_source(schema.id, &cuts[0]).filter(|_| applies_own_writes);
        let read_old_rows = async {
            match source {
                Some(source) => read_copied_rows(reader, source, schema, &keys, &cuts[0]).await,
                None => reader.read_rows(schema, &keys, &cuts[0]).await,
            }
        };
        let ((old_rows, _old_reservation), (new_rows, _new_reservation)) =
            futures::try_join!(read_old_rows, reader.read_rows(schema, &keys, &cuts[1]))?;
        let has_all_rows = source.is_none_or(|source| source.has_equal_keys);
        for ((key, columns), old_row, new_row) in itertools::izip!(&mut *values, old_rows, new_rows)
        {
            let computed = self.writes.computed_assignments.get(&(schema.id, hash_key(&*key)));
            let old_row = old_row.map(|row| match computed.filter(|_| applies_own_writes) {
                Some(computed) => {
                    apply_assignments(schema, row.clone(), computed, |_, _| String::new())
                        .unwrap_or(row)
                }
                None => row,
            });
            columns.retain(|&index| {
                let [old, new] =
                    [&old_row, &new_row].map(|row| row.as_ref().map(|row| &row[index]));
                let cell = ((schema.id, hash_key(&*key)), schema.columns[index].id);
                (old.is_none() && !has_all_rows)
                    || predicate(old, new, self.writes.amounts.get(&cell).copied().unwrap_or(0))
            });
        }
        values.retain(|(_, columns)| !columns.is_empty());
        Ok(())
    }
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
        let message = format!("the source of the copy of table \"{}\" is purged", schema.name);
        Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message)
            .with_retry_reason(RetryReason::DiscardedTable))
    } else if source.has_equal_keys {
        let (rows, reservation) = reader.read_rows(schema, keys, cut).await?;
        let convert_row = |row: Option<Row>| Some(convert_copied_row(schema, target, &row?));
        Ok((rows.into_iter().map(convert_row).collect(), reservation))
    } else if source.has_foreign_writes == Some(false) {
        let mut copy_cut = cut.clone();
        copy_cut.advance_origin(commit.origin, commit.sequence);
        reader.read_rows(target, keys, &copy_cut).await
    } else {
        Ok((vec![None; keys.len()], RowReservation::default()))
    }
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
        index.map_or(&column.missing_value, |index| &row[index]).clone()
    };
    target.columns.iter().map(convert_value).collect()
}
