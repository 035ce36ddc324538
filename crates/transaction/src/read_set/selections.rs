//! The queries that a session remembers as the sources of its later writes.
//!
//! A commit is usually judged for conflicts against the cut that its transaction has read. But many clients select a row in one
//! transaction, compute a value from it, and write that value in the next:
//!
//! ```sql
//! SELECT quantity FROM stock WHERE id = 1;     -- 10
//! UPDATE stock SET quantity = 9 WHERE id = 1;
//! ```
//!
//! The `UPDATE` reads its row again, and so includes another connection's write in between, which
//! the client has never seen. The session therefore remembers the cuts of its latest queries, and
//! judges a write of a selected row against the cut of that query.
//!
//! For a whole commit, the earlier cut can make its other operations conflict with writes that they
//! have seen: the session's own, or those of rows that a scan has found since. Such a commit first compares
//! the selected values with the current ones, and names those that differ as its `EarlierReads`. If that
//! read fails it names all, and the cut gains the session's own commits that no other commit precedes in
//! their origin.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rumordb_types::conflict_rule::ReadValue;
use rumordb_types::{
    Assignment, CommitId, Mutation, MutationBody, Operation, TableId, TableSchema, VersionVector,
};

use super::evicted_reads::EvictedReads;
use super::operations::{
    Cell, RowId, identify_row, inserts_row, list_operations, overwrites_column, overwrites_values,
};
use super::own_writes::{MAX_WRITTEN_KEY_COUNT, OwnWrites};
use super::selected_tables::{CopySource, SelectedTable};
use super::{ScannedKeys, WriteTarget};
use crate::WriteSet;

/// An older query is compared with the current values before it is the source of a write, and counts
/// only for the rows that it may have returned.
const MAX_SELECTION_AGE: Duration = Duration::from_secs(60);
/// The number of queries that a session remembers. Each may have a cut of its own.
const MAX_SELECTION_COUNT: usize = 32;
/// The number of keyed scans that it remembers of all tables. Each table has up to `MAX_SELECTION_COUNT`.
const MAX_KEYED_SCAN_COUNT: usize = 128;
/// The number of earlier queries by key that it remembers, and of the entries in all their cuts.
const MAX_EARLIER_ROW_COUNT: usize = 1024;
const MAX_EARLIER_ENTRY_COUNT: usize = 8192;
/// One in this many of them is evicted at a time, because finding the oldest takes a pass over all.
const EVICTED_SHARE: usize = 16;

/// A session's queries, and the rows that it has written since. A *run* of queries ends at the first one after a write.
#[derive(Default)]
pub(super) struct Selections {
    /// The time of the current call. It also advances with each query, so that no two have the same.
    pub now: Duration,
    /// By table and key hash. A scan has no key, because it may have returned any row.
    pub selections: HashMap<(TableId, Option<u64>), Selection>,
    /// The latest scans of which it can be told whether they have returned a row, oldest first.
    pub keyed_scans: VecDeque<(TableId, Arc<ScannedKeys>, Selection)>,
    /// The rows that `selections` has no room for.
    pub earlier_rows: HashMap<RowId, Selection>,
    pub evicted_reads: EvictedReads,
    run_start_time: Duration,
    /// The tables of those queries, in the order of their first ones.
    pub selected_tables: Vec<SelectedTable>,
    /// For each table that the open transaction writes, the selected one that it has replaced, unless by a committed copy.
    pub replaced_tables: HashMap<TableId, TableId>,
    /// The sources of each copy that has taken over their queries, oldest first.
    pub copy_sources: HashMap<TableId, Vec<CopySource>>,
    /// The tables that the next commit fills with copies. The client does not know their values.
    pub copy_targets: Vec<TableId>,
    /// The queries of the open transaction that have followed its write of a selected row. They must
    /// not replace the source of that write before its commit.
    pub deferred_queries: VecDeque<(TableId, Access, Arc<VersionVector>)>,
    /// The rows of the lookups among those queries. They are the source of the writes that follow them.
    deferred_rows: HashSet<RowId>,
    /// The scans among them.
    pub deferred_scans: Vec<(TableId, Arc<ScannedKeys>)>,
    /// The selected rows that the open transaction has written before such a query of them.
    earlier_written_rows: HashSet<RowId>,
    /// The number of mutations of each table that `earlier_written_rows` reflects.
    examined_mutation_counts: HashMap<TableId, usize>,
    /// The keys that the running commit inserts before any other write of them.
    pub absent_rows: HashSet<RowId>,
    /// The values of the running commit that its queries have shown, and the cut of those.
    pub reselection: Option<(HashSet<Cell>, VersionVector)>,
    pub writes: OwnWrites,
    /// Whether the current statement writes, so that its queries return no rows to the client.
    pub is_statement_writing: bool,
    /// Whether such a statement of the open transaction has scanned a table.
    has_writing_scan: bool,
    /// For the tables that the open transaction writes, whether all its statements compute their
    /// values from rows that they read themselves.
    pub recomputed_tables: HashMap<TableId, bool>,
}

#[derive(Clone)]
pub(super) struct Selection {
    pub time: Duration,
    pub cut: Arc<VersionVector>,
    pub is_aggregated: bool,
}

/// What a query has returned of a table.
#[derive(Clone)]
pub enum Access {
    /// The row with this key hash.
    Lookup(u64),
    /// The rows with these keys. For all others it counts as an aggregation.
    KeyedScan(Arc<ScannedKeys>),
    /// Only aggregates, or nothing. Such a query is the source of a write only if no other query is.
    Aggregation,
}

impl Access {
    fn get_key_hash(&self) -> Option<u64> {
        match self {
            Access::Lookup(key_hash) => Some(*key_hash),
            Access::KeyedScan(_) | Access::Aggregation => None,
        }
    }
}

impl Selections {
    fn take_time(&mut self) -> Duration {
        self.now += Duration::from_nanos(1);
        self.now
    }

    /// Records the start of a statement that writes to `target`, if it has one. With `has_writes` its transaction has written before.
    pub fn start_statement(&mut self, target: Option<WriteTarget>, has_writes: bool) {
        if !has_writes {
            self.add_deferred_queries();
            self.has_writing_scan = false;
            self.recomputed_tables.clear();
            self.replaced_tables.clear();
        }
        self.merge_full_scans();
        self.is_statement_writing = target.is_some();
        if let Some(WriteTarget { table, recomputes_values }) = target {
            *self.recomputed_tables.entry(table.schema.id).or_insert(true) &= recomputes_values;
        }
    }

    /// Replaces the earlier queries of a table by a scan whose client has received all its rows.
    fn merge_full_scans(&mut self) {
        while let Some(index) =
            self.keyed_scans.iter().rposition(|scan| scan.1.has_returned_table())
            && let Some((table, _, scan)) = self.keyed_scans.remove(index)
        {
            self.remove_queries(table, scan.time);
            self.evict_oldest_selection();
            self.insert_selection((table, None), scan);
        }
    }

    /// Makes `selection` the query of `key`, unless that has a later one which is at least as exact.
    fn insert_selection(&mut self, key: (TableId, Option<u64>), selection: Selection) {
        let get_rank = |selection: &Selection| (!selection.is_aggregated, selection.time);
        if self.selections.get(&key).is_none_or(|other| get_rank(other) < get_rank(&selection)) {
            self.selections.insert(key, selection);
        }
    }

    /// Records a query at `cut` of a transaction with `buffer`.
    pub fn add_query(
        &mut self,
        (table, access): (TableId, Access),
        cut: &VersionVector,
        buffer: &WriteSet,
    ) {
        if self.is_statement_writing {
            self.has_writing_scan = true;
            return;
        }
        let deferred_cut = self.deferred_queries.back().map(|(_, _, cut)| cut.clone());
        match deferred_cut
            .or_else(|| self.has_earlier_source(cut, buffer).then(|| Arc::new(cut.clone())))
        {
            Some(cut) => {
                self.record_earlier_writes(table, buffer);
                let scans = self.deferred_scans.iter().filter(|(scanned, _)| *scanned == table);
                let is_full = scans.count() >= MAX_SELECTION_COUNT
                    || self.deferred_scans.len() >= MAX_KEYED_SCAN_COUNT;
                let access = match access {
                    Access::KeyedScan(keys) if is_full => {
                        Access::KeyedScan(ScannedKeys::new(keys.schema.clone(), vec![], None, true))
                    }
                    access => access,
                };
                match &access {
                    Access::Lookup(key_hash) => drop(self.deferred_rows.insert((table, *key_hash))),
                    Access::KeyedScan(keys) if !is_full => {
                        self.deferred_scans.push((table, keys.clone()));
                    }
                    Access::KeyedScan(_) | Access::Aggregation => {}
                }
                self.deferred_queries.push_back((table, access, cut));
            }
            None => self.add_selection(table, access, cut),
        }
        if self.deferred_queries.len() > MAX_SELECTION_COUNT + MAX_EARLIER_ROW_COUNT
            && let Some((table, access, cut)) = self.deferred_queries.pop_front()
            && !matches!(access, Access::Aggregation)
        {
            let selection = Selection { time: self.take_time(), cut, is_aggregated: false };
            let key_hash = access.get_key_hash();
            self.evicted_reads.add_read(
                table,
                key_hash.as_ref().map(std::slice::from_ref),
                &selection,
            );
        }
    }

    /// Records that the transaction has discarded its last mutations.
    pub fn record_savepoint_rollback(&mut self) {
        self.examined_mutation_counts.clear();
    }

    /// Makes the writes of `buffer` to `table` keep their sources, whatever queries follow.
    fn record_earlier_writes(&mut self, table: TableId, buffer: &WriteSet) {
        let mutations = buffer.list_mutations(table).collect_vec();
        let start = self.examined_mutation_counts.insert(table, mutations.len()).unwrap_or(0);
        for mutation in mutations.into_iter().skip(start) {
            for (schema, operation) in list_operations(std::slice::from_ref(mutation)) {
                if self.find_selection(schema, operation).is_some() {
                    self.earlier_written_rows.insert(identify_row(schema, operation));
                }
            }
        }
    }

    /// Returns whether a write of `buffer` replaces a value that was selected at another cut than `cut`.
    fn has_earlier_source(&self, cut: &VersionVector, buffer: &WriteSet) -> bool {
        let mut selections = (self.list_table_selections().map(|(_, selection)| selection))
            .dedup_by(|left, right| Arc::ptr_eq(&left.cut, &right.cut));
        let mutations =
            self.recomputed_tables.keys().flat_map(|&table| buffer.list_mutations(table));
        buffer.get_mutation_count() > 0
            && selections.any(|selection| *selection.cut != *cut)
            && mutations.flat_map(|mutation| list_operations(std::slice::from_ref(mutation))).any(
                |(schema, operation)| {
                    self.find_selection(schema, operation)
                        .is_some_and(|selection| *selection.cut != *cut)
                },
            )
    }

    /// Iterates over all queries that are not deferred, each with its table.
    pub fn list_table_selections(&self) -> impl Iterator<Item = (TableId, &Selection)> {
        (self.selections.iter().map(|(key, selection)| (key.0, selection)))
            .chain(self.earlier_rows.iter().map(|(row, selection)| (row.0, selection)))
            .chain(self.evicted_reads.list_selections())
            .chain(self.keyed_scans.iter().map(|(table, _, selection)| (*table, selection)))
    }

    /// Iterates over the queries with rows of `table`.
    fn list_row_selections(&self, table: TableId) -> impl Iterator<Item = &Selection> {
        let selections = self.list_table_selections();
        selections
            .filter_map(move |(id, found)| (id == table && !found.is_aggregated).then_some(found))
    }

    /// Returns the commits that all queries with rows of `table` have read.
    pub fn find_oldest_cut(&self, table: TableId) -> Option<VersionVector> {
        let mut selections = self.list_row_selections(table);
        let mut cut = VersionVector::clone(&selections.next()?.cut);
        selections.for_each(|selection| cut.meet(&selection.cut));
        Some(cut)
    }

    /// Makes the queries of `source` count for the same keys of `target`.
    pub fn move_queries(&mut self, source: TableId, target: TableId) {
        for (key, selection) in self.selections.extract_if(|key, _| key.0 == source).collect_vec() {
            self.insert_selection((target, key.1), selection);
        }
        for (row, selection) in self.earlier_rows.extract_if(|row, _| row.0 == source).collect_vec()
        {
            self.add_earlier_row((target, row.1), selection);
        }
        self.keyed_scans
            .iter_mut()
            .filter(|scan| scan.0 == source)
            .for_each(|scan| scan.0 = target);
        self.evicted_reads.move_table(source, target);
    }

    /// Merges the queries of `source` into one that may have returned any row of `target`.
    pub fn merge_queries(&mut self, source: TableId, target: TableId) {
        for selection in self.list_row_selections(source).cloned().collect_vec() {
            self.evicted_reads.add_read(target, None, &selection);
        }
        self.remove_queries(source, Duration::MAX);
    }

    /// Makes the queries of `reselection` follow `commit`, which has written their values.
    pub fn add_reselection(&mut self, commit: CommitId) {
        let Some((values, mut cut)) = self.reselection.take() else { return };
        cut.advance_origin(commit.origin, commit.sequence);
        let selection =
            Selection { time: self.take_time(), cut: Arc::new(cut), is_aggregated: false };
        values.into_iter().for_each(|value| self.writes.record_reselection(value, &selection));
    }

    /// Returns the keys of scanned tables whose first operation in `mutations` inserts a row.
    pub fn list_absent_rows(&self, mutations: &[Mutation]) -> HashSet<RowId> {
        let is_scanned = |mutation: &&Mutation| {
            self.keyed_scans.iter().any(|scan| scan.0 == mutation.schema.id)
                || self.deferred_scans.iter().any(|scan| scan.0 == mutation.schema.id)
        };
        (mutations.iter().filter(is_scanned).map(std::slice::from_ref).flat_map(list_operations))
            .take(MAX_WRITTEN_KEY_COUNT)
            .map(|(schema, operation)| (identify_row(schema, operation), inserts_row(operation)))
            .unique_by(|(row, _)| *row)
            .filter_map(|(row, is_insert)| is_insert.then_some(row))
            .collect()
    }

    pub fn add_deferred_queries(&mut self) {
        (self.deferred_rows, self.earlier_written_rows, self.examined_mutation_counts) =
            Default::default();
        self.deferred_scans.clear();
        for (table, access, cut) in std::mem::take(&mut self.deferred_queries) {
            self.add_selection(table, access, &cut);
        }
    }

    pub fn add_selection(&mut self, table: TableId, access: Access, cut: &VersionVector) {
        if self.writes.start_time.is_some() {
            self.end_run();
        }
        let latest = self.selections.values().max_by_key(|selection| selection.time);
        let cut = match latest {
            Some(latest) if *latest.cut == *cut => latest.cut.clone(),
            _ => Arc::new(cut.clone()),
        };
        let mut selection = Selection { time: self.take_time(), cut, is_aggregated: false };
        if let Access::KeyedScan(keys) = &access {
            self.keyed_scans.push_back((table, keys.clone(), selection.clone()));
            self.evict_keyed_scan();
        }
        selection.is_aggregated = matches!(access, Access::KeyedScan(_) | Access::Aggregation);
        if selection.is_aggregated
            && self.selections.get(&(table, None)).is_some_and(|scan| !scan.is_aggregated)
        {
            return;
        }
        self.evict_oldest_selection();
        self.selections.insert((table, access.get_key_hash()), selection);
    }

    /// Starts a new run of queries. The earlier ones remain the sources of the rows that they may have returned.
    fn end_run(&mut self) {
        self.run_start_time = self.now;
        self.selections.retain(|_, selection| !selection.is_aggregated);
        // Without its own writes, each write of a scanned row would conflict with the session's previous one.
        let mut overflowing_tables = self.writes.unlisted_tables.clone();
        let mut rows = self.writes.end_run();
        if self.writes.last_writes.len() > MAX_WRITTEN_KEY_COUNT / 2 {
            rows = self.writes.last_writes.keys().copied().collect();
            rows.retain(|&row| self.remove_unselected_write(row));
            if rows.len() > MAX_WRITTEN_KEY_COUNT / 4 {
                let (table, _) = rows
                    .iter()
                    .counts_by(|row| row.0)
                    .into_iter()
                    .max_by_key(|entry| entry.1)
                    .unzip();
                overflowing_tables.extend(table);
            }
        }
        overflowing_tables.into_iter().for_each(|table| self.remove_queries(table, Duration::MAX));
        rows.into_iter().for_each(|row| _ = self.remove_unselected_write(row));
    }

    /// Forgets the session's writes of `row` unless a query may have selected it, and returns whether one has.
    fn remove_unselected_write(&mut self, row: RowId) -> bool {
        let is_selected = self.find_latest_selection(row).is_some();
        if !is_selected {
            self.writes.remove_values(row);
            self.writes.last_writes.remove(&row);
        }
        is_selected
    }

    /// Forgets the session's writes of the rows of `mutations` that it has selected again since.
    pub fn remove_outdated_writes(&mut self, mutations: &[Mutation]) {
        if self.writes.rows.is_empty() {
            return;
        }
        for (schema, operation) in list_operations(mutations) {
            let row = identify_row(schema, operation);
            if self.is_reselected(row) {
                self.writes.remove_values(row);
            }
        }
    }

    fn is_reselected(&self, row: RowId) -> bool {
        self.writes.last_writes.get(&row).is_some_and(|write| {
            self.find_latest_selection(row).is_some_and(|found| found.time > write.time)
        })
    }

    /// Forgets the queries of `table` up to `end_time`.
    fn remove_queries(&mut self, table: TableId, end_time: Duration) {
        let is_removed = |id, selection: &Selection| id == table && selection.time <= end_time;
        self.selections.retain(|key, selection| !is_removed(key.0, selection));
        self.earlier_rows.retain(|row, selection| !is_removed(row.0, selection));
        self.keyed_scans.retain(|(id, _, selection)| !is_removed(*id, selection));
        self.evicted_reads.remove_table(table, |selection| is_removed(table, selection));
    }

    /// Returns whether `selection` belongs to the latest run of queries.
    pub fn is_recent(&self, selection: &Selection) -> bool {
        selection.time > self.run_start_time
            && self.now.saturating_sub(selection.time) < MAX_SELECTION_AGE
    }

    /// Removes the oldest scan of the table with the most scans, if `keyed_scans` exceeds a limit.
    /// The last `MAX_SELECTION_COUNT` scans stay.
    fn evict_keyed_scan(&mut self) {
        if self.keyed_scans.len() <= MAX_SELECTION_COUNT {
            return;
        }
        let counts = self.keyed_scans.iter().counts_by(|(table, ..)| *table);
        let older_scans = self.keyed_scans.iter().rev().skip(MAX_SELECTION_COUNT);
        let max_count = older_scans.map(|(table, ..)| counts[table]).max().unwrap_or(0);
        if (max_count > MAX_SELECTION_COUNT || self.keyed_scans.len() > MAX_KEYED_SCAN_COUNT)
            && let Some(index) =
                self.keyed_scans.iter().position(|(table, ..)| counts[table] == max_count)
        {
            self.evict_scan(index);
        }
    }

    /// Moves the scan at `index` to `earlier_rows` if it has few keys, and else to `evicted_reads`.
    fn evict_scan(&mut self, index: usize) {
        let Some((table, keys, scan)) = self.keyed_scans.remove(index) else { return };
        match keys.list_key_hashes() {
            Some(key_hashes) if key_hashes.len() <= MAX_EARLIER_ROW_COUNT / EVICTED_SHARE => {
                key_hashes
                    .into_iter()
                    .for_each(|key_hash| self.add_earlier_row((table, key_hash), scan.clone()));
            }
            key_hashes => self.evicted_reads.add_read(table, key_hashes.as_deref(), &scan),
        }
    }

    /// Makes room for one query if `selections` is full.
    fn evict_oldest_selection(&mut self) {
        if self.selections.len() >= MAX_SELECTION_COUNT {
            let oldest_time = self.selections.values().map(|selection| selection.time).min();
            let oldest = self.selections.extract_if(|_, found| Some(found.time) == oldest_time);
            for ((table, key_hash), selection) in oldest.collect_vec() {
                match key_hash {
                    Some(key_hash) => self.add_earlier_row((table, key_hash), selection),
                    None if selection.is_aggregated => {}
                    None => self.evicted_reads.add_read(table, None, &selection),
                }
            }
        }
    }

    fn add_earlier_row(&mut self, row: RowId, selection: Selection) {
        let max_count = MAX_EARLIER_ENTRY_COUNT / selection.cut.iter().len().max(1);
        if self.earlier_rows.get(&row).is_none_or(|other| other.time < selection.time) {
            self.earlier_rows.insert(row, selection);
        }
        if self.earlier_rows.len() > max_count.min(MAX_EARLIER_ROW_COUNT) {
            let mut times = self.earlier_rows.values().map(|found| found.time).collect_vec();
            let evicted_count = times.len() / EVICTED_SHARE;
            let last_time = *times.select_nth_unstable(evicted_count).1;
            for ((table, key_hash), selection) in
                self.earlier_rows.extract_if(|_, found| found.time <= last_time)
            {
                self.evicted_reads.add_read(table, Some(&[key_hash]), &selection);
            }
        }
    }

    /// Forgets the aggregations that are too old, and returns whether any queries are left.
    pub fn remove_old_selections(&mut self) -> bool {
        let now = self.now;
        let is_old = |time: Duration| now.saturating_sub(time) >= MAX_SELECTION_AGE;
        self.selections.retain(|_, selection| !selection.is_aggregated || !is_old(selection.time));
        if self.writes.start_time.is_some_and(is_old) {
            self.end_run();
        }
        let is_empty = self.selections.is_empty()
            && self.keyed_scans.is_empty()
            && self.earlier_rows.is_empty()
            && self.evicted_reads.is_empty();
        if is_empty {
            self.writes = OwnWrites::default();
        }
        !is_empty
    }

    /// Returns the query from which the client may last have learned the values of `row` that it has not set since.
    fn find_latest_selection(&self, row: RowId) -> Option<&Selection> {
        self.list_candidate_selections(row).next()
    }

    /// Iterates over the latest query that has returned `row`, then those that may have, and then an aggregation.
    fn list_candidate_selections(
        &self,
        row @ (table, key_hash): RowId,
    ) -> impl Iterator<Item = &Selection> {
        let last_write = self.writes.last_writes.get(&row);
        let list_scans = |is_exact: bool| {
            let scans = self.keyed_scans.iter().filter(move |(scanned, keys, _)| {
                *scanned == table
                    && keys.may_contain_key(key_hash)
                    && keys.has_returned_key(key_hash) == is_exact
            });
            scans.map(|(.., selection)| selection)
        };
        let table_scan = self.selections.get(&(table, None));
        let exact = [
            self.selections.get(&(table, Some(key_hash))),
            self.earlier_rows.get(&row),
            table_scan.filter(|scan| !scan.is_aggregated),
            list_scans(true).next_back(),
        ];
        let exact = exact.into_iter().flatten().max_by_key(|selection| selection.time);
        // The cut of the evicted queries can precede the session's own write.
        let evicted = self.evicted_reads.find_selection(row);
        let (early_evicted, late_evicted) = match last_write {
            Some(write) if write.has_overwrite => (None, evicted),
            _ => (evicted, None),
        };
        let candidates = exact.into_iter().chain(early_evicted).chain(list_scans(false));
        candidates.chain(late_evicted).chain(table_scan)
    }

    /// Iterates over the selected values that `mutations` increment, each with the session's last increment.
    pub fn list_repeated_increments(
        &self,
        mutations: &[Mutation],
    ) -> impl Iterator<Item = ReadValue> {
        let mutations = if self.writes.last_increments.is_empty() { &[] } else { mutations };
        list_operations(mutations).flat_map(move |(schema, operation)| {
            let row = identify_row(schema, operation);
            let assignments = match operation {
                Operation::Update { assignments, .. } | Operation::Upsert { assignments, .. }
                    if self.find_latest_selection(row).is_some() =>
                {
                    &assignments[..]
                }
                _ => &[],
            };
            let increments = assignments.iter().filter(|found| found.action.is_increment());
            increments.filter_map(move |&Assignment { column, .. }| {
                let own_increment = Some(*self.writes.last_increments.get(&(row, column))?);
                Some(ReadValue { row, column, own_increment })
            })
        })
    }

    /// Returns the first query of [`Self::list_column_sources`].
    fn find_selection(&self, schema: &TableSchema, operation: &Operation) -> Option<&Selection> {
        self.list_column_sources(schema, operation).next().map(|(selection, _)| selection)
    }

    /// Iterates over the queries that have selected values which `operation` overwrites, each with the indices
    /// of those columns. For a column that the session has set, only a query after its last write counts.
    fn list_column_sources(
        &self,
        schema: &TableSchema,
        operation: &Operation,
    ) -> impl Iterator<Item = (&Selection, Vec<usize>)> {
        let mut sources: Vec<(&Selection, Vec<usize>)> = Vec::new();
        let Some(row_source) = self.find_row_source(schema, operation) else {
            return sources.into_iter();
        };
        let row = identify_row(schema, operation);
        let (is_reselected, mut later_queries) = (self.is_reselected(row), HashMap::new());
        // The latest scan may have shown that the earlier row of an inserted key is deleted.
        let absence_scan = (self.absent_rows.contains(&row))
            .then(|| self.keyed_scans.iter().rfind(|scan| scan.0 == row.0).map(|scan| &scan.2))
            .flatten();
        let columns = schema.columns.iter().map(|column| column.id).enumerate();
        for (index, column) in columns.filter(|&(_, column)| overwrites_column(operation, column)) {
            let source = match self.writes.find_write(row, column).filter(|_| !is_reselected) {
                None => Some(row_source),
                Some((_, Some(reselection))) => Some(reselection),
                Some((time, None)) => *later_queries.entry(time).or_insert_with(|| {
                    self.list_candidate_selections(row).find(|selection| selection.time > time)
                }),
            };
            let Some(source) = source else { continue };
            let source = absence_scan.filter(|scan| scan.time > source.time).unwrap_or(source);
            match sources.iter_mut().find(|(other, _)| std::ptr::eq(*other, source)) {
                Some((_, indices)) => indices.push(index),
                None => sources.push((source, vec![index])),
            }
        }
        sources.into_iter()
    }

    /// Returns the latest query of the row of `operation`, unless the transaction has read that row itself.
    fn find_row_source(&self, schema: &TableSchema, operation: &Operation) -> Option<&Selection> {
        let (table, key_hash) = identify_row(schema, operation);
        let find_latest = |table| self.find_latest_selection((table, key_hash));
        let latest =
            find_latest(table).or_else(|| find_latest(*self.replaced_tables.get(&table)?))?;
        let is_any_scan_later =
            latest.is_aggregated || self.absent_rows.contains(&(table, key_hash));
        let has_deferred_query = self.deferred_rows.contains(&(table, key_hash))
            || self.deferred_scans.iter().any(|(scanned, keys)| {
                *scanned == table && (is_any_scan_later || keys.has_returned_key(key_hash))
            });
        ((!has_deferred_query || self.earlier_written_rows.contains(&(table, key_hash)))
            && self.recomputed_tables.get(&table) != Some(&true))
        .then_some(latest)
    }

    /// Returns the queries that have selected values which `mutations` overwrite, one for each cut, oldest first.
    pub fn list_selections(&self, mutations: &[Mutation]) -> Vec<Selection> {
        list_operations(mutations)
            .flat_map(|(schema, operation)| self.list_column_sources(schema, operation))
            .map(|(selection, _)| selection)
            .unique_by(|selection| selection.time)
            .cloned()
            .sorted_by_key(|selection| selection.time)
            .dedup_by(|left, right| Arc::ptr_eq(&left.cut, &right.cut))
            .collect_vec()
    }

    /// Iterates over the values that were selected at `cut`, and that `mutations` overwrite.
    pub fn list_selected_values(
        &self,
        cut: &Arc<VersionVector>,
        mutations: &[Mutation],
    ) -> impl Iterator<Item = ReadValue> {
        list_operations(mutations).flat_map(move |(schema, operation)| {
            let row = identify_row(schema, operation);
            self.list_selected_columns(cut, schema, operation).into_iter().flat_map(move |index| {
                let column = schema.columns[index].id;
                let own_commits = [&self.writes.last_increments, &self.writes.last_computations]
                    .into_iter()
                    .filter_map(move |commits| commits.get(&(row, column)).copied())
                    .chain(self.writes.unread_upserts.get(&row).copied());
                let entries = own_commits.map(Some).pad_using(1, |_| None);
                entries.map(move |own_increment| ReadValue { row, column, own_increment })
            })
        })
    }

    /// Returns the indices of the columns that were selected at `cut`, and that `operation` overwrites.
    pub fn list_selected_columns(
        &self,
        cut: &Arc<VersionVector>,
        schema: &TableSchema,
        operation: &Operation,
    ) -> Vec<usize> {
        let sources = self.list_column_sources(schema, operation);
        let sources = sources.filter(|(selection, _)| Arc::ptr_eq(&selection.cut, cut));
        sources.flat_map(|(_, columns)| columns).collect()
    }

    /// Returns whether `mutations` may conflict at the cut of a query with writes that they have seen.
    /// The conflict of a deletion would also keep a row that was inserted since from being erased.
    pub fn has_seen_later_writes(&self, mutations: &[Mutation]) -> bool {
        self.has_writing_scan
            || !self.deferred_queries.is_empty()
            || mutations.iter().any(|mutation| matches!(mutation.body, MutationBody::Blocks(_)))
            || list_operations(mutations).any(|(schema, operation)| {
                self.writes.unlisted_tables.contains(&schema.id)
                    || self.writes.rows.contains_key(&identify_row(schema, operation))
                    || (overwrites_values(operation)
                        && self.find_selection(schema, operation).is_none())
                    || matches!(
                        operation,
                        Operation::InsertIfAbsent { .. } | Operation::Delete { .. }
                    )
            })
    }
}
