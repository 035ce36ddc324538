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
//! judges a write of a selected value against the cuts of its [sources](super::sources).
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
use rumordb_types::{ColumnId, CommitId, Operation, TableId, TableSchema, VersionVector};

use super::evicted_reads::EvictedReads;
use super::merged_tables::MergedTables;
use super::operations::{Cell, RowId, get_assignments, identify_row, list_operations};
use super::own_writes::{MAX_WRITTEN_KEY_COUNT, OwnWrites};
use super::selected_tables::{CopySource, ReplacedTable, SelectedTable};
use super::{Exposure, ScannedKeys, SelectedValues, WriteTarget};
use crate::WriteSet;

/// An older query is compared with the current values before it is the source of a write, and counts
/// only for the rows that it may have returned.
const MAX_SELECTION_AGE: Duration = Duration::from_secs(60);
/// The number of lookups that a session remembers whatever their size, and that of the scans of one table.
const MAX_SELECTION_COUNT: usize = 32;
/// The number of keyed scans that it remembers of all tables.
const MAX_KEYED_SCAN_COUNT: usize = 128;
/// The number of further lookups that it remembers, of the entries in all their cuts, and of their columns.
const MAX_EARLIER_ROW_COUNT: usize = 1024;
const MAX_EARLIER_ENTRY_COUNT: usize = 8192;
const MAX_EARLIER_COLUMN_COUNT: usize = 65_536;
/// One in this many of them is evicted at a time, because finding the oldest takes a pass over all.
const EVICTED_SHARE: usize = 16;

/// A session's queries, and the rows that it has written since. A *run* of queries ends at the first one after a write.
#[derive(Default)]
pub(super) struct Selections {
    /// The time of the current call. It also advances with each query, so that no two have the same.
    pub now: Duration,
    /// The queries of single rows. Each has shown a column that the later ones have not.
    pub lookups: HashMap<RowId, Vec<Selection>>,
    /// The number of the queries in `lookups`, and their size.
    lookup_count: usize,
    pub lookup_byte_count: usize,
    /// The latest scans of which it can be told whether they have returned a row, oldest first.
    pub keyed_scans: VecDeque<KeyedScan>,
    /// The latest scan of each table in the current run. It is the source of a value that has no other.
    pub latest_scans: HashMap<TableId, Selection>,
    /// The cut of the latest query, which the next one shares if it is equal.
    latest_cut: Arc<VersionVector>,
    pub evicted_reads: EvictedReads,
    pub merged_tables: Option<MergedTables>,
    run_start_time: Duration,
    /// The tables of those queries, in the order of their first ones.
    pub selected_tables: Vec<SelectedTable>,
    /// For each table that the session has written, the selected ones that it has replaced, unless by a committed copy.
    pub replaced_tables: HashMap<TableId, Vec<ReplacedTable>>,
    /// The sources of each copy that has taken over their queries, oldest first.
    pub copy_sources: HashMap<TableId, Vec<CopySource>>,
    /// The tables that the next commit fills with copies. The client does not know their values.
    pub copy_targets: Vec<TableId>,
    /// The queries of the open transaction that have followed its write of a selected row. They must
    /// not replace the source of that write before its commit.
    pub deferred_queries: VecDeque<(TableId, Access, Arc<VersionVector>)>,
    /// The lookups among those queries. They are the source of the writes that follow them.
    pub deferred_lookups: HashMap<RowId, Vec<Arc<SelectedValues>>>,
    /// The scans among them.
    pub deferred_scans: Vec<(TableId, Arc<ScannedKeys>)>,
    /// The rows that its `RETURNING` clauses have shown, each with the index of its mutation and its cut. A rollback makes them lookups.
    pub uncommitted_rows: Vec<(usize, RowId, Arc<SelectedValues>, Arc<VersionVector>)>,
    /// The selected rows that the open transaction has written before such a query of them.
    pub earlier_written_rows: HashSet<RowId>,
    /// The number of mutations of each table that `earlier_written_rows` reflects.
    examined_mutation_counts: HashMap<TableId, usize>,
    /// The keys that the running commit inserts before any other write of them.
    pub absent_rows: HashSet<RowId>,
    /// The number of sources with which the running commit compares a value: the oldest, and the latest ones.
    pub max_source_count: Option<usize>,
    /// The values of the running commit that its queries have shown, and the cut of those.
    pub reselection: Option<(HashSet<Cell>, VersionVector)>,
    pub writes: OwnWrites,
    /// Whether the current statement writes, so that only its `RETURNING` clause can show what its queries read.
    pub is_statement_writing: bool,
    /// Whether such a statement of the open transaction has scanned a table.
    pub has_writing_scan: bool,
    /// For the tables that the open transaction writes, whether all its statements compute their
    /// values from rows that they read themselves.
    pub recomputed_tables: HashMap<TableId, bool>,
    /// The values that a statement of the open transaction computes so, other than by an increment.
    pub computed_values: HashSet<(RowId, ColumnId)>,
}

#[derive(Clone)]
pub(super) struct Selection {
    /// The table that the query has read, or a copy of that.
    pub table: TableId,
    pub time: Duration,
    pub cut: Arc<VersionVector>,
    pub values: Arc<SelectedValues>,
}

pub(super) struct KeyedScan {
    pub keys: Arc<ScannedKeys>,
    pub selection: Selection,
    /// Whether it has returned all rows, and the earlier queries that it covers are removed.
    is_merged: bool,
}

/// What a query has returned of a table.
#[derive(Clone)]
pub enum Access {
    /// These values of the row with this key hash.
    Lookup(u64, Arc<SelectedValues>),
    /// The rows with these keys. For all others it counts as an aggregation.
    KeyedScan(Arc<ScannedKeys>),
    /// No value of the table with this schema. Such a query is the source of a write only if no other query is.
    Aggregation(Arc<TableSchema>),
}

impl Access {
    fn get_values(&self) -> Arc<SelectedValues> {
        match self {
            Access::Lookup(_, values) => values.clone(),
            Access::KeyedScan(keys) => keys.values.clone(),
            Access::Aggregation(schema) => {
                SelectedValues::new(schema.clone(), Exposure::None, []).into()
            }
        }
    }
}

impl Selections {
    pub fn take_time(&mut self) -> Duration {
        self.now += Duration::from_nanos(1);
        self.now
    }

    /// Records the start of a statement that writes to `target`, if it has one. With `has_writes` its transaction has written before.
    pub fn start_statement(&mut self, target: Option<WriteTarget>, has_writes: bool) {
        if !has_writes {
            self.end_transaction();
        }
        self.merge_full_scans();
        self.is_statement_writing = target.is_some();
        if let Some(WriteTarget { table, recomputes_values }) = target {
            *self.recomputed_tables.entry(table.schema.id).or_insert(true) &= recomputes_values;
        }
    }

    /// Discards what belongs to the last transaction. It was rolled back if it has left deferred queries.
    pub fn end_transaction(&mut self) {
        self.record_savepoint_rollback(0);
        self.add_deferred_queries();
        self.merge_excess_tables();
        self.has_writing_scan = false;
        self.recomputed_tables.clear();
        self.computed_values = HashSet::new();
    }

    /// Forgets the queries that a later scan replaces, whose client has received all rows of its table.
    fn merge_full_scans(&mut self) {
        while let Some(scan) = (self.keyed_scans.iter_mut())
            .rfind(|scan| !scan.is_merged && scan.keys.has_returned_table())
        {
            scan.is_merged = true;
            let Selection { table, time, values, .. } = scan.selection.clone();
            self.remove_queries(table, |earlier| {
                earlier.time < time && values.covers_columns(&earlier.values)
            });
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
            if matches!(access, Access::Aggregation(_)) {
                return;
            }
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
                    Access::KeyedScan(keys) if is_full => Access::KeyedScan(keys.omit_keys()),
                    access => access,
                };
                match &access {
                    Access::Lookup(key_hash, values) => {
                        let lookups = self.deferred_lookups.entry((table, *key_hash)).or_default();
                        lookups.retain(|earlier| !values.covers_columns(earlier));
                        lookups.push(values.clone());
                    }
                    Access::KeyedScan(keys) if !is_full => {
                        self.deferred_scans.push((table, keys.clone()));
                    }
                    Access::KeyedScan(_) | Access::Aggregation(_) => {}
                }
                self.deferred_queries.push_back((table, access, cut));
            }
            None => self.add_selection(table, access, cut),
        }
        if self.deferred_queries.len() > MAX_SELECTION_COUNT + MAX_EARLIER_ROW_COUNT
            && let Some((table, access, cut)) = self.deferred_queries.pop_front()
            && !matches!(access, Access::Aggregation(_))
        {
            let selection =
                Selection { table, time: self.take_time(), cut, values: access.get_values() };
            let key_hashes = match &access {
                Access::Lookup(key_hash, _) => Some(std::slice::from_ref(key_hash)),
                _ => None,
            };
            self.evicted_reads.add_read(table, key_hashes, &selection);
        }
    }

    /// Records that a statement computes the columns with `indices` of its `operations` from their rows.
    pub fn record_computed_values(
        &mut self,
        schema: &TableSchema,
        operations: &[Operation],
        indices: &[usize],
    ) {
        if indices.is_empty() || !self.has_queries() {
            return;
        }
        let columns = indices.iter().map(|&index| schema.columns[index].id).collect_vec();
        for operation in operations.iter().take(MAX_WRITTEN_KEY_COUNT) {
            let assignments = get_assignments(operation).iter();
            let computed = assignments
                .filter(|found| !found.action.is_increment() && columns.contains(&found.column));
            if self.computed_values.len() < MAX_WRITTEN_KEY_COUNT * columns.len() {
                self.computed_values
                    .extend(computed.map(|found| (identify_row(schema, operation), found.column)));
            }
        }
    }

    /// Records that the transaction has discarded all but `mutation_count` mutations. A query that has followed the write of a row may
    /// have shown a discarded value instead of the stored one, and so replaces no earlier query of that row.
    pub fn record_savepoint_rollback(&mut self, mutation_count: usize) {
        self.examined_mutation_counts.clear();
        for (table, access, _) in &mut self.deferred_queries {
            match access {
                Access::Lookup(key_hash, values)
                    if self.earlier_written_rows.contains(&(*table, *key_hash)) =>
                {
                    *values = values.remove_certainty().into();
                }
                Access::KeyedScan(keys) => keys.record_rollback(),
                _ => {}
            }
        }
        let kept_count =
            self.uncommitted_rows.partition_point(|(index, ..)| *index < mutation_count);
        for (_, (table, key_hash), values, cut) in self.uncommitted_rows.split_off(kept_count) {
            self.add_selection(table, Access::Lookup(key_hash, values), &cut);
        }
    }

    /// Forgets the lookups of `row` that rollbacks have left, if a `RETURNING` clause shows their columns again in
    /// `values`. They stay if the open transaction may have written a value of the client to the table.
    pub fn remove_rolled_back_lookups(&mut self, row: RowId, values: &SelectedValues) {
        let is_replaced = |lookup: &Selection| {
            lookup.values.is_input_of_write && values.includes_columns(&lookup.values)
        };
        if self.recomputed_tables.get(&row.0) == Some(&true)
            && let Some(lookups) = self.lookups.get_mut(&row)
        {
            for lookup in lookups.extract_if(.., |lookup| is_replaced(lookup)) {
                self.lookup_count -= 1;
                self.lookup_byte_count -= lookup.measure_size();
            }
            if lookups.is_empty() {
                self.lookups.remove(&row);
            }
        }
    }

    /// Makes the writes of `buffer` to `table` keep their sources, whatever queries follow.
    fn record_earlier_writes(&mut self, table: TableId, buffer: &WriteSet) {
        let mutations = buffer.list_mutations(table).collect_vec();
        let start = self.examined_mutation_counts.insert(table, mutations.len()).unwrap_or(0);
        for mutation in mutations.into_iter().skip(start) {
            for (schema, operation) in list_operations(std::slice::from_ref(mutation)) {
                if self.has_source(schema, operation, |_| true) {
                    self.earlier_written_rows.insert(identify_row(schema, operation));
                }
            }
        }
    }

    /// Returns whether a write of `buffer` replaces a value that was selected at another cut than `cut`.
    fn has_earlier_source(&self, cut: &VersionVector, buffer: &WriteSet) -> bool {
        let mut selections = (self.list_row_selections().chain(self.latest_scans.values()))
            .dedup_by(|left, right| Arc::ptr_eq(&left.cut, &right.cut));
        let mutations =
            self.recomputed_tables.keys().flat_map(|&table| buffer.list_mutations(table));
        buffer.get_mutation_count() > 0
            && selections.any(|selection| *selection.cut != *cut)
            && mutations.flat_map(|mutation| list_operations(std::slice::from_ref(mutation))).any(
                |(schema, operation)| {
                    self.has_source(schema, operation, |found| *found.cut != *cut)
                },
            )
    }

    /// Iterates over the queries that may have returned values, and that are not deferred.
    pub fn list_row_selections(&self) -> impl Iterator<Item = &Selection> {
        (self.lookups.values().flatten())
            .chain(self.evicted_reads.list_selections())
            .chain(self.keyed_scans.iter().map(|scan| &scan.selection))
    }

    /// Returns the commits that all queries with values of `table` have read.
    pub fn find_oldest_cut(&self, table: TableId) -> Option<VersionVector> {
        let mut selections = self.list_row_selections().filter(|found| found.table == table);
        let mut cut = VersionVector::clone(&selections.next()?.cut);
        selections.for_each(|selection| cut.meet(&selection.cut));
        Some(cut)
    }

    /// Makes the queries of `source` count for the same keys of `target`.
    pub fn move_queries(&mut self, source: TableId, target: TableId) {
        for (row, mut lookups) in self.lookups.extract_if(|row, _| row.0 == source).collect_vec() {
            lookups.iter_mut().for_each(|selection| selection.table = target);
            self.lookups.entry((target, row.1)).or_default().splice(..0, lookups);
        }
        let scans = self.keyed_scans.iter_mut().map(|scan| &mut scan.selection);
        scans.filter(|scan| scan.table == source).for_each(|scan| scan.table = target);
        if let Some(scan) = self.latest_scans.remove(&source) {
            self.latest_scans.entry(target).or_insert(Selection { table: target, ..scan });
        }
        self.evicted_reads.move_table(source, target);
    }

    /// Merges the queries of `source` into one that may have returned any row of `target`.
    pub fn merge_queries(&mut self, source: TableId, target: TableId) {
        let selections = self.list_row_selections().filter(|found| found.table == source);
        for selection in selections.cloned().collect_vec() {
            self.evicted_reads.add_read(target, None, &selection);
        }
        self.remove_queries(source, |_| true);
    }

    /// Makes the queries of `reselection` follow `commit`, which has written their values.
    pub fn add_reselection(&mut self, commit: CommitId) {
        let Some((cells, mut cut)) = self.reselection.take() else { return };
        cut.advance_origin(commit.origin, commit.sequence);
        let (time, cut) = (self.take_time(), Arc::new(cut));
        for (table, cells) in cells.into_iter().into_group_map_by(|(row, _)| row.0) {
            let Some(schema) = self.find_selected_schema(table) else { continue };
            let values = SelectedValues::new(schema.clone(), Exposure::Possible, []).into();
            let selection = Selection { table, time, cut: cut.clone(), values };
            cells.into_iter().for_each(|cell| self.writes.record_reselection(cell, &selection));
        }
    }

    pub fn add_deferred_queries(&mut self) {
        (self.deferred_lookups, self.earlier_written_rows, self.examined_mutation_counts) =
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
        if *self.latest_cut != *cut {
            self.latest_cut = Arc::new(cut.clone());
        }
        let (time, cut) = (self.take_time(), self.latest_cut.clone());
        let selection = Selection { table, time, cut, values: access.get_values() };
        match access {
            Access::Lookup(key_hash, _) => return self.add_lookup(key_hash, selection),
            Access::KeyedScan(keys) => {
                let selection = selection.clone();
                self.keyed_scans.push_back(KeyedScan { keys, selection, is_merged: false });
                self.evict_keyed_scan();
            }
            Access::Aggregation(_) => {}
        }
        if !selection.values.is_input_of_write {
            self.latest_scans.insert(table, selection);
        }
        if self.latest_scans.len() > MAX_SELECTION_COUNT {
            let oldest_time = self.latest_scans.values().map(|scan| scan.time).min();
            self.latest_scans.retain(|_, scan| Some(scan.time) != oldest_time);
        }
    }

    /// Starts a new run of queries. The earlier ones remain the sources of the rows that they may have returned.
    pub fn end_run(&mut self) {
        self.run_start_time = self.now;
        self.latest_scans.clear();
        // Without its own writes, each write of a scanned row would conflict with the session's previous one.
        let mut overflowing_tables = self.writes.unlisted_tables.clone();
        let mut rows = self.writes.end_run();
        if self.writes.rows.len() > MAX_WRITTEN_KEY_COUNT / 2 {
            rows = self.writes.rows.keys().copied().collect();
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
        for table in overflowing_tables {
            for table in self.list_predecessor_ids(table).into_iter().chain([table]) {
                self.remove_queries(table, |_| true);
            }
        }
        rows.into_iter().for_each(|row| _ = self.remove_unselected_write(row));
    }

    /// Forgets the session's writes of `row` unless a query may have selected it, and returns whether one has.
    fn remove_unselected_write(&mut self, row: RowId) -> bool {
        let is_selected = self.is_row_selected(row);
        if !is_selected {
            self.writes.rows.remove(&row);
        }
        is_selected
    }

    /// Forgets the queries of `table` that satisfy `predicate`.
    pub fn remove_queries(&mut self, table: TableId, predicate: impl Fn(&Selection) -> bool) {
        let is_removed = |selection: &Selection| selection.table == table && predicate(selection);
        self.remove_lookups(|_, selection| is_removed(selection));
        self.keyed_scans.retain(|scan| !is_removed(&scan.selection));
        self.latest_scans.retain(|_, scan| !is_removed(scan));
        self.evicted_reads.remove_table(table, is_removed);
    }

    /// Forgets the lookups that satisfy `predicate`, whose first argument is the key hash.
    fn remove_lookups(&mut self, mut predicate: impl FnMut(u64, &Selection) -> bool) {
        self.lookups.retain(|row, lookups| {
            lookups.retain(|selection| !predicate(row.1, selection));
            !lookups.is_empty()
        });
        self.lookup_count = self.lookups.values().map(Vec::len).sum();
        self.lookup_byte_count = self.lookups.values().flatten().map(Selection::measure_size).sum();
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
        let tables = self.keyed_scans.iter().map(|scan| scan.selection.table);
        let counts = tables.clone().counts();
        let older_tables = tables.clone().rev().skip(MAX_SELECTION_COUNT);
        let max_count = older_tables.map(|table| counts[&table]).max().unwrap_or(0);
        if (max_count > MAX_SELECTION_COUNT || self.keyed_scans.len() > MAX_KEYED_SCAN_COUNT)
            && let Some(index) = tables.clone().position(|table| counts[&table] == max_count)
        {
            self.evict_scan(index);
        }
    }

    /// Moves the scan at `index` to `lookups` if it has certainly returned few keys, and else to `evicted_reads`.
    pub fn evict_scan(&mut self, index: usize) {
        let Some(KeyedScan { keys, selection, .. }) = self.keyed_scans.remove(index) else {
            return;
        };
        match keys.list_key_hashes() {
            Some(key_hashes)
                if key_hashes.len() <= MAX_EARLIER_ROW_COUNT / EVICTED_SHARE
                    && key_hashes.iter().all(|&key_hash| keys.has_returned_key(key_hash)) =>
            {
                for key_hash in key_hashes {
                    self.add_lookup(key_hash, selection.clone());
                }
            }
            key_hashes => {
                self.evicted_reads.add_read(selection.table, key_hashes.as_deref(), &selection);
            }
        }
    }

    /// Adds `selection`, which has certainly returned the row with `key_hash`.
    pub fn add_lookup(&mut self, key_hash: u64, selection: Selection) {
        let max_count = MAX_EARLIER_ROW_COUNT
            .min(MAX_EARLIER_ENTRY_COUNT / selection.cut.iter().len().max(1))
            .min(MAX_EARLIER_COLUMN_COUNT / selection.values.schema.columns.len().max(1));
        let replaces_query = |later: &Selection, earlier: &Selection| {
            later.time > earlier.time && later.values.covers_columns(&earlier.values)
        };
        let lookups = self.lookups.entry((selection.table, key_hash)).or_default();
        let measure_size =
            |all: &[Selection]| all.iter().map(Selection::measure_size).sum::<usize>();
        self.lookup_count -= lookups.len();
        self.lookup_byte_count -= measure_size(lookups);
        lookups.retain(|earlier| !replaces_query(&selection, earlier));
        if !lookups.iter().any(|later| replaces_query(later, &selection)) {
            lookups.reserve_exact(1);
            lookups.push(selection);
        }
        self.lookup_count += lookups.len();
        self.lookup_byte_count += measure_size(lookups);
        if self.lookup_count > MAX_SELECTION_COUNT + max_count {
            self.evict_lookups(MAX_SELECTION_COUNT + max_count - max_count / EVICTED_SHARE);
        }
    }

    /// Moves all but the latest `kept_count` lookups to `evicted_reads`.
    pub fn evict_lookups(&mut self, kept_count: usize) {
        let Some(last_index) = self.lookup_count.checked_sub(kept_count + 1) else { return };
        let mut times = self.lookups.values().flatten().map(|found| found.time).collect_vec();
        let last_time = *times.select_nth_unstable(last_index).1;
        let mut evicted_reads = std::mem::take(&mut self.evicted_reads);
        self.remove_lookups(|key_hash, selection| {
            let is_evicted = selection.time <= last_time;
            if is_evicted {
                evicted_reads.add_read(selection.table, Some(&[key_hash]), selection);
            }
            is_evicted
        });
        self.evicted_reads = evicted_reads;
    }

    /// Forgets the latest scans that are too old, and returns whether any queries are left.
    pub fn remove_old_selections(&mut self) -> bool {
        let now = self.now;
        let is_old = |time: Duration| now.saturating_sub(time) >= MAX_SELECTION_AGE;
        self.latest_scans.retain(|_, scan| !is_old(scan.time));
        if self.writes.start_time.is_some_and(is_old) {
            self.end_run();
        }
        let has_queries = self.has_queries();
        if !has_queries {
            self.writes = OwnWrites::default();
        }
        has_queries
    }

    /// Returns whether the session remembers a query.
    pub fn has_queries(&self) -> bool {
        !self.latest_scans.is_empty() || self.list_row_selections().next().is_some()
    }
}
