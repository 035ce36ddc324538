//! Finds the queries from which a client may have computed the values that it overwrites.
//!
//! The *sources* of a value are all queries that may have shown it, back to the latest one that certainly has,
//! or to the session's own last write of it. A commit is checked against each of them. So a query of which
//! less is known adds a source, and removes none.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::conflict_rule::ReadValue;
use rumordb_types::{
    Assignment, ColumnDefinition, ColumnId, Mutation, MutationBody, Operation, TableSchema,
    VersionVector,
};

use super::operations::{
    RowId, get_assignments, get_operations, identify_row, inserts_row, list_operations,
    overwrites_column, overwrites_values,
};
use super::own_writes::MAX_WRITTEN_KEY_COUNT;
use super::selections::{Selection, Selections};
use super::{Exposure, SelectedValues};

/// A query that may have returned a row.
#[derive(Clone, Copy)]
struct Candidate<'a> {
    values: &'a SelectedValues,
    /// `None` for a deferred query, whose cut is that of the commit.
    selection: Option<&'a Selection>,
    /// Whether it has certainly returned the row.
    is_certain: bool,
    /// Whether [`record_omitted_rows`](super::ReadSet::record_omitted_rows) can still refute that.
    is_provisional: bool,
    /// Whether only equal values in its result show that, which can be those of another row.
    is_matched_by_values: bool,
}

/// The sources with the cut and the table of `selection`.
pub(super) struct SourceGroup {
    pub selection: Selection,
    /// The operations with such a source: the index of a mutation, and ascending indices in that.
    pub operations: Vec<(usize, Vec<u32>)>,
}

impl SourceGroup {
    pub fn count_operations(&self) -> usize {
        self.operations.iter().map(|(_, indices)| indices.len()).sum()
    }
}

impl<'a> Candidate<'a> {
    fn new(selection: &'a Selection, is_certain: bool) -> Self {
        Self {
            values: &selection.values,
            selection: Some(selection),
            is_certain,
            is_provisional: false,
            is_matched_by_values: false,
        }
    }
}

impl Selections {
    /// Returns the queries that may have returned `row`, newest first. The evicted ones are last.
    fn list_candidates(&self, (table, key_hash): RowId) -> Vec<Candidate<'_>> {
        let predecessors = self.replaced_tables.get(&table).into_iter().flatten();
        let (mut candidates, mut evicted) = (Vec::new(), Vec::new());
        for table in predecessors.map(|replaced| replaced.schema.id).chain([table]) {
            let lookups = self.lookups.get(&(table, key_hash)).into_iter().flatten();
            candidates.extend(lookups.map(|lookup| Candidate::new(lookup, true)));
            let scans = self.keyed_scans.iter().filter(|scan| scan.selection.table == table);
            candidates.extend(scans.filter(|scan| scan.keys.may_contain_key(key_hash)).map(
                |scan| Candidate {
                    is_provisional: scan.keys.needs_rows(),
                    is_matched_by_values: scan.keys.is_matched_by_values(),
                    ..Candidate::new(&scan.selection, scan.keys.has_returned_key(key_hash))
                },
            ));
            let merged = self.evicted_reads.find_selection((table, key_hash));
            evicted.extend(merged.map(|merged| Candidate::new(merged, false)));
        }
        candidates.sort_unstable_by_key(|found| Reverse(found.selection.map(|query| query.time)));
        candidates.append(&mut evicted);
        candidates
    }

    /// Returns the deferred queries that have certainly returned `row`, and that its writes follow.
    fn list_deferred_candidates(&self, row: RowId) -> Vec<Candidate<'_>> {
        if self.earlier_written_rows.contains(&row) {
            return Vec::new();
        }
        let lookups = self.deferred_lookups.get(&row).into_iter().flatten();
        let scans = self.deferred_scans.iter();
        let scans = scans.filter(|(table, keys)| *table == row.0 && keys.has_returned_key(row.1));
        let scans = scans.map(|(_, keys)| (&keys.values, keys.is_matched_by_values()));
        (lookups.map(|values| (values, false)).chain(scans))
            .map(|(values, is_matched_by_values)| Candidate {
                values,
                selection: None,
                is_certain: true,
                is_provisional: false,
                is_matched_by_values,
            })
            .collect()
    }

    /// Returns the sources of `column` in `row` among `candidates`, newest first.
    fn list_sources<'a>(
        &'a self,
        candidates: &[Candidate<'a>],
        row: RowId,
        column: &ColumnDefinition,
    ) -> Vec<&'a Selection> {
        let set_value =
            self.writes.rows.get(&row).and_then(|found| found.find_set_value(column.id));
        let follows_write = |found: &Selection| set_value.is_none_or(|set| found.time > set.time);
        let (mut sources, mut has_row_query, mut has_equal_value) = (Vec::new(), false, false);
        for &Candidate { values, selection, is_certain, is_matched_by_values, .. } in candidates {
            // An equal value in a later result replaces only the queries whose rows are not known either.
            let is_replaced = has_equal_value && (!is_certain || is_matched_by_values);
            if is_replaced || !selection.is_none_or(follows_write) {
                continue;
            }
            // A query that has only shown other columns counts until the next query of the row.
            let exposure = values.get_exposure(column);
            if exposure >= Exposure::Possible || (exposure == Exposure::Row && !has_row_query) {
                sources.extend(selection);
            }
            if is_certain && exposure == Exposure::Certain {
                if !is_matched_by_values {
                    return sources;
                }
                has_equal_value = true;
            }
            has_row_query |= is_certain && values.has_rows();
        }
        if has_equal_value {
            return sources;
        }
        let reselection = set_value.and_then(|set| set.reselection.as_ref());
        sources.extend(reselection.filter(|_| !candidates.is_empty()));
        if sources.is_empty() && !has_row_query && !self.has_deferred_scan(row) {
            let predecessors = self.replaced_tables.get(&row.0).into_iter().flatten();
            let mut tables = [row.0].into_iter().chain(predecessors.map(|old| old.schema.id));
            let latest_scan = tables.find_map(|table| self.latest_scans.get(&table));
            sources.extend(latest_scan.filter(|scan| follows_write(scan)));
        }
        sources
    }

    /// Returns whether a deferred scan of its table precedes the writes of `row`.
    fn has_deferred_scan(&self, row: RowId) -> bool {
        !self.earlier_written_rows.contains(&row)
            && self.deferred_scans.iter().any(|(table, _)| *table == row.0)
    }

    /// Returns the sources of the values that `operation` overwrites, each with the index of its column.
    fn list_column_sources(
        &self,
        schema: &TableSchema,
        operation: &Operation,
    ) -> Vec<(usize, &Selection)> {
        if !overwrites_values(operation) || self.recomputed_tables.get(&schema.id) == Some(&true) {
            return Vec::new();
        }
        let row = identify_row(schema, operation);
        // The latest scan may have shown that the earlier row of an inserted key is deleted.
        let is_absent = self.absent_rows.contains(&row);
        if is_absent && self.has_deferred_scan(row) {
            return Vec::new();
        }
        let mut scans = self.keyed_scans.iter().map(|scan| &scan.selection);
        let absence_scan =
            scans.rfind(|scan| is_absent && scan.table == row.0 && scan.values.has_rows());
        let candidates = [self.list_deferred_candidates(row), self.list_candidates(row)].concat();
        let columns = schema.columns.iter().enumerate();
        let columns = columns.filter(|(_, column)| overwrites_column(operation, column.id));
        let list_sources = |(index, column)| {
            let mut sources = self.list_sources(&candidates, row, column);
            if let Some(max_count) = self.max_source_count.filter(|&count| count < sources.len()) {
                sources.drain(max_count - 1..sources.len() - 1);
            }
            sources.into_iter().map(move |source| {
                (index, absence_scan.filter(|scan| scan.time > source.time).unwrap_or(source))
            })
        };
        columns.flat_map(list_sources).collect()
    }

    /// Returns whether `operation` overwrites a value with a source that satisfies `predicate`.
    pub fn has_source(
        &self,
        schema: &TableSchema,
        operation: &Operation,
        predicate: impl Fn(&Selection) -> bool,
    ) -> bool {
        self.list_column_sources(schema, operation).into_iter().any(|(_, source)| predicate(source))
    }

    /// Returns whether the running commit may omit some of the sources of `row`.
    pub fn may_omit_sources(&self, row: RowId) -> bool {
        self.max_source_count.is_some_and(|count| count < self.list_candidates(row).len())
    }

    /// Returns whether a query can be a source of `row`.
    pub fn is_row_selected(&self, row: RowId) -> bool {
        self.latest_scans.contains_key(&row.0) || !self.list_candidates(row).is_empty()
    }

    /// Returns whether the session has written `row`, and no query has certainly returned it since.
    fn has_later_write(&self, row: RowId) -> bool {
        self.writes.rows.get(&row).is_some_and(|written| {
            !self.list_candidates(row).iter().any(|candidate| {
                candidate.is_certain
                    && !candidate.is_matched_by_values
                    && candidate.selection.is_some_and(|selection| selection.time > written.time)
            })
        })
    }

    /// Forgets the session's writes to the rows of `mutations` that all their sources have read.
    pub fn remove_outdated_writes(&mut self, mutations: &[Mutation]) {
        let mutations = if self.writes.rows.is_empty() { &[] } else { mutations };
        for (schema, operation) in list_operations(mutations) {
            let row = identify_row(schema, operation);
            let Some(written) = self.writes.rows.get(&row) else { continue };
            if written.derived_values.is_empty() {
                continue;
            }
            let mut candidates = self.list_candidates(row);
            candidates.iter_mut().for_each(|found| found.is_certain &= !found.is_provisional);
            let outdated_values = written.derived_values.iter().filter(|value| {
                let Some(index) = schema.find_column_by_id(value.column) else { return true };
                let sources = self.list_sources(&candidates, row, &schema.columns[index]);
                !sources.is_empty()
                    && sources
                        .iter()
                        .all(|source| value.list_later_steps(&source.cut).next().is_none())
            });
            let columns = outdated_values.map(|value| value.column).collect_vec();
            if let Some(written) = self.writes.rows.get_mut(&row) {
                written.derived_values.retain(|value| !columns.contains(&value.column));
            }
        }
    }

    /// Returns the keys of scanned tables whose first operation in `mutations` inserts a row.
    pub fn list_absent_rows(&self, mutations: &[Mutation]) -> HashSet<RowId> {
        let is_scanned = |mutation: &&Mutation| {
            self.keyed_scans.iter().any(|scan| scan.selection.table == mutation.schema.id)
                || self.deferred_scans.iter().any(|scan| scan.0 == mutation.schema.id)
        };
        (mutations.iter().filter(is_scanned).map(std::slice::from_ref).flat_map(list_operations))
            .take(MAX_WRITTEN_KEY_COUNT)
            .map(|(schema, operation)| (identify_row(schema, operation), inserts_row(operation)))
            .unique_by(|(row, _)| *row)
            .filter_map(|(row, is_insert)| is_insert.then_some(row))
            .collect()
    }

    /// Iterates over the selected values that `mutations` increment, each with the session's last increment.
    pub fn list_repeated_increments(
        &self,
        mutations: &[Mutation],
    ) -> impl Iterator<Item = ReadValue> {
        let mutations = if self.writes.rows.is_empty() { &[] } else { mutations };
        list_operations(mutations).flat_map(move |(schema, operation)| {
            let row = identify_row(schema, operation);
            let written = self.writes.rows.get(&row).filter(|_| self.is_row_selected(row));
            let increments =
                get_assignments(operation).iter().filter(|found| found.action.is_increment());
            increments.filter_map(move |&Assignment { column, .. }| {
                let own_increment = Some(written?.find_derived_value(column)?.last_increment?);
                Some(ReadValue { row, column, own_increment })
            })
        })
    }

    /// Returns the sources of the values that `mutations` overwrite, oldest first.
    pub fn group_sources(&self, mutations: &[Mutation]) -> Vec<SourceGroup> {
        let mut groups = HashMap::new();
        for (mutation_index, mutation) in mutations.iter().enumerate() {
            for (index, (schema, operation)) in
                (0..).zip(list_operations(std::slice::from_ref(mutation)))
            {
                for (_, source) in self.list_column_sources(schema, operation) {
                    let key = (Arc::as_ptr(&source.cut).addr(), source.table);
                    let build_group =
                        || SourceGroup { selection: source.clone(), operations: Vec::new() };
                    let group = groups.entry(key).or_insert_with(build_group);
                    if source.time < group.selection.time {
                        group.selection = source.clone();
                    }
                    match group.operations.last_mut().filter(|last| last.0 == mutation_index) {
                        Some((_, indices)) if indices.last() == Some(&index) => {}
                        Some((_, indices)) => indices.push(index),
                        None => group.operations.push((mutation_index, vec![index])),
                    }
                }
            }
        }
        groups.into_values().sorted_by_key(|group| group.selection.time).collect()
    }

    /// Returns the columns that `operation` overwrites, each with a source that has the cut and the table of `selection`.
    pub fn list_selected_columns(
        &self,
        selection: &Selection,
        schema: &TableSchema,
        operation: &Operation,
    ) -> Vec<(usize, &Selection)> {
        let mut sources = self.list_column_sources(schema, operation);
        sources.retain(|(_, source)| {
            Arc::ptr_eq(&source.cut, &selection.cut) && source.table == selection.table
        });
        sources.dedup_by_key(|(index, _)| *index);
        sources
    }

    /// Iterates over the values that `mutations` overwrite, and that have a source in `group`.
    pub fn list_selected_values(
        &self,
        group: &SourceGroup,
        mutations: &[Mutation],
    ) -> impl Iterator<Item = (RowId, ColumnId)> {
        group.operations.iter().flat_map(move |(mutation_index, indices)| {
            let Mutation { schema, body } = &mutations[*mutation_index];
            indices.iter().flat_map(move |&index| {
                let operation = &get_operations(body)[index as usize];
                let row = identify_row(schema, operation);
                let columns = self.list_selected_columns(&group.selection, schema, operation);
                columns.into_iter().map(move |(index, _)| (row, schema.columns[index].id))
            })
        })
    }

    /// Iterates over the entries of a value that was read at `cut`: one for each of the session's later commits.
    pub fn list_read_entries(
        &self,
        (row, column): (RowId, ColumnId),
        cut: &VersionVector,
    ) -> impl Iterator<Item = ReadValue> {
        let written = self.writes.rows.get(&row).into_iter();
        let commits = written.flat_map(move |written| written.list_commits(column));
        let commits = commits.filter(|&commit| !cut.contains_commit(commit)).dedup();
        let entries = commits.map(Some).pad_using(1, |_| None);
        entries.map(move |own_increment| ReadValue { row, column, own_increment })
    }

    /// Returns whether `mutations` may conflict at the cut of a query with writes that they have seen.
    /// The conflict of a deletion would also keep a row that was inserted since from being erased.
    pub fn has_seen_later_writes(&self, mutations: &[Mutation]) -> bool {
        self.has_writing_scan
            || !self.deferred_queries.is_empty()
            || mutations.iter().any(|mutation| matches!(mutation.body, MutationBody::Blocks(_)))
            || list_operations(mutations).any(|(schema, operation)| {
                self.writes.unlisted_tables.contains(&schema.id)
                    || self.has_later_write(identify_row(schema, operation))
                    || (overwrites_values(operation)
                        && !self.has_source(schema, operation, |_| true))
                    || matches!(
                        operation,
                        Operation::InsertIfAbsent { .. } | Operation::Delete { .. }
                    )
            })
    }
}
