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
use rumordb_catalog::CatalogTable;
use rumordb_types::conflict_rule::ReadValue;
use rumordb_types::{
    Assignment, CommitId, Mutation, MutationBody, Operation, TableId, TableSchema, VersionVector,
};

use super::evicted_reads::EvictedReads;
use super::operations::{
    RowId, identify_row, inserts_row, list_operations, overwrites_column, overwrites_values,
};
use super::own_writes::{MAX_WRITTEN_KEY_COUNT, OwnWrites};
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
pub(super) const MAX_EARLIER_ROW_COUNT: usize = 1024;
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
    /// The last two tables that each name stood for in those queries. `TRUNCATE`, a swap and a copy give it another.
    selected_tables: HashMap<String, Vec<Arc<TableSchema>>>,
    /// For each table that the open transaction writes, the one that its name stood for.
    pub replaced_tables: HashMap<TableId, Arc<TableSchema>>,
    /// Those of the former tables that a copy has replaced, each with whether its rows are purged.
    pub copied_tables: HashMap<TableId, bool>,
    /// The tables that the next commit fills with copies. The client does not know their values.
    pub copy_targets: Vec<TableId>,
    /// The queries of the open transaction that have followed its write of a selected row. They must
    /// not replace the source of that write before its commit.
    pub deferred_queries: VecDeque<(TableId, Access, Arc<VersionVector>)>,
    /// The tables and key hashes of those queries. They are the source of the writes that follow them.
    deferred_keys: HashSet<(TableId, Option<u64>)>,
    /// The scans in `deferred_queries` whose returned primary keys are known.
    pub deferred_scans: Vec<(TableId, Arc<ScannedKeys>)>,
    /// The selected rows that the open transaction has written before such a query of them.
    earlier_written_rows: HashSet<RowId>,
    /// The number of mutations of each table that `earlier_written_rows` reflects.
    examined_mutation_counts: HashMap<TableId, usize>,
    /// The rows that the open transaction has selected by key since its last write.
    pub trailing_rows: HashSet<RowId>,
    /// The rows that the session's last commit has inserted, and that its transaction has then selected.
    reselection: Option<(Vec<RowId>, Selection)>,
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
    /// Any rows.
    Scan,
    /// The rows with these keys. For all others it counts as an aggregation.
    KeyedScan(Arc<ScannedKeys>),
    /// Only aggregates. Such a query is the source of a write only if no other query is.
    Aggregation,
}

impl Access {
    fn get_key_hash(&self) -> Option<u64> {
        match self {
            Access::Lookup(key_hash) => Some(*key_hash),
            Access::Scan | Access::KeyedScan(_) | Access::Aggregation => None,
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
            self.trailing_rows.clear();
            self.has_writing_scan = false;
            self.recomputed_tables.clear();
            self.replaced_tables.clear();
            self.copied_tables.clear();
        }
        self.is_statement_writing = target.is_some();
        if let Some(WriteTarget { table, recomputes_values }) = target {
            self.trailing_rows.clear();
            *self.recomputed_tables.entry(table.schema.id).or_insert(true) &= recomputes_values;
            let mut schemas = self.selected_tables.get(&table.name).into_iter().flatten();
            if let Some(selected) = schemas.rfind(|schema| schema.id != table.schema.id) {
                self.replaced_tables.insert(table.schema.id, selected.clone());
            }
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
                    Access::KeyedScan(_) if is_full => Access::Scan,
                    access => access,
                };
                match &access {
                    Access::Aggregation => {}
                    Access::KeyedScan(keys) => self.deferred_scans.push((table, keys.clone())),
                    _ => drop(self.deferred_keys.insert((table, access.get_key_hash()))),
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
        let earlier = self.earlier_rows.values();
        let mut selections = self
            .selections
            .values()
            .chain(earlier)
            .chain(self.evicted_reads.list_selections())
            .chain(self.keyed_scans.iter().map(|(.., selection)| selection))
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

    pub fn record_table_name(&mut self, table: &CatalogTable) {
        let last = self.selected_tables.get(&table.name).and_then(|schemas| schemas.last());
        if self.is_statement_writing || last.is_some_and(|last| last.id == table.schema.id) {
            return;
        }
        if self.selected_tables.len() >= 2 * MAX_SELECTION_COUNT {
            let is_selected =
                |schema: &Arc<TableSchema>| self.selections.keys().any(|(id, _)| *id == schema.id);
            self.selected_tables.retain(|_, schemas| schemas.iter().any(is_selected));
        }
        let schemas = self.selected_tables.entry(table.name.clone()).or_default();
        schemas.push(table.schema.clone());
        schemas.drain(..schemas.len().saturating_sub(2));
    }

    /// Returns the commits that all queries with rows of `table` have read.
    pub fn find_oldest_cut(&self, table: TableId) -> Option<VersionVector> {
        let latest =
            self.selections.iter().filter(|(key, found)| key.0 == table && !found.is_aggregated);
        let earlier = self.earlier_rows.iter().filter(|(row, _)| row.0 == table);
        let scans = self.keyed_scans.iter().filter(|scan| scan.0 == table);
        let mut selections = (latest.map(|entry| entry.1).chain(earlier.map(|entry| entry.1)))
            .chain(scans.map(|scan| &scan.2))
            .chain(self.evicted_reads.find_table_selection(table));
        let mut cut = VersionVector::clone(&selections.next()?.cut);
        selections.for_each(|selection| cut.meet(&selection.cut));
        Some(cut)
    }

    /// Iterates over the last tables that queries have read under `name`.
    pub fn list_selected_tables(&self, name: &str) -> impl Iterator<Item = TableId> {
        self.selected_tables.get(name).into_iter().flatten().map(|schema| schema.id)
    }

    /// Returns the table in which the session has selected the row of `schema` with `key_hash`, if
    /// `schema` is a copy of that.
    pub fn find_copied_table(
        &self,
        schema: &TableSchema,
        key_hash: u64,
    ) -> Option<&Arc<TableSchema>> {
        let source = self.replaced_tables.get(&schema.id)?;
        let list_key_names = |schema: &TableSchema| {
            schema.primary_key.iter().map(|&index| schema.columns[index].name.clone()).collect_vec()
        };
        (self.copied_tables.contains_key(&source.id)
            && self.find_latest_selection((schema.id, key_hash)).is_none()
            && list_key_names(source) == list_key_names(schema))
        .then_some(source)
    }

    /// Records the rows that `mutations` insert, and that a query by key has returned since. `cut` is
    /// visible to the session at their commit.
    pub fn record_reselected_rows(&mut self, mutations: &[Mutation], cut: VersionVector) {
        let trailing_rows = std::mem::take(&mut self.trailing_rows);
        let inserts = list_operations(mutations).filter(|(_, operation)| {
            matches!(
                operation,
                Operation::Insert { .. }
                    | Operation::InsertMoved { .. }
                    | Operation::InsertNew { .. }
            )
        });
        let rows = inserts.map(|(schema, operation)| identify_row(schema, operation));
        let rows = rows.filter(|row| trailing_rows.contains(row)).collect_vec();
        let selection =
            Selection { time: self.take_time(), cut: Arc::new(cut), is_aggregated: false };
        self.reselection = Some((rows, selection));
    }

    /// Makes the queries of those rows follow `last_commit`, which had no id when they were recorded.
    pub fn add_reselected_rows(&mut self, last_commit: Option<CommitId>) {
        let Some(((rows, mut selection), commit)) = self.reselection.take().zip(last_commit) else {
            return;
        };
        Arc::make_mut(&mut selection.cut).advance_origin(commit.origin, commit.sequence);
        for row in rows {
            self.evict_oldest_selection();
            self.selections.insert((row.0, Some(row.1)), selection.clone());
        }
    }

    /// Makes the latest keyed scan of each table count for the keys that `mutations` insert. It may have shown
    /// that their earlier rows are deleted.
    pub fn record_absent_keys(&self, mutations: &[Mutation]) {
        for mutation in mutations {
            let scans = self.keyed_scans.iter().map(|(table, keys, _)| (table, keys));
            let mut scans =
                scans.chain(self.deferred_scans.iter().map(|(table, keys)| (table, keys)));
            let Some((_, keys)) = scans.rfind(|(table, _)| **table == mutation.schema.id) else {
                continue;
            };
            for (schema, operation) in list_operations(std::slice::from_ref(mutation)) {
                if inserts_row(operation) {
                    keys.add_absent_key(identify_row(schema, operation).1);
                }
            }
        }
    }

    pub fn add_deferred_queries(&mut self) {
        (self.deferred_keys, self.earlier_written_rows, self.examined_mutation_counts) =
            Default::default();
        self.deferred_scans.clear();
        for (table, access, cut) in std::mem::take(&mut self.deferred_queries) {
            self.add_selection(table, access, &cut);
        }
    }

    fn add_selection(&mut self, table: TableId, access: Access, cut: &VersionVector) {
        if self.writes.start_time.is_some() {
            self.end_run();
        }
        let latest = self.selections.values().max_by_key(|selection| selection.time);
        let cut = match latest {
            Some(latest) if *latest.cut == *cut => latest.cut.clone(),
            _ => Arc::new(cut.clone()),
        };
        let mut selection = Selection { time: self.take_time(), cut, is_aggregated: false };
        match &access {
            Access::Scan => self.remove_table(table),
            Access::KeyedScan(keys) => {
                self.keyed_scans.push_back((table, keys.clone(), selection.clone()));
                self.evict_keyed_scan();
            }
            Access::Lookup(_) | Access::Aggregation => {}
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
        overflowing_tables.into_iter().for_each(|table| self.remove_table(table));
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

    fn remove_table(&mut self, table: TableId) {
        self.selections.retain(|&(selected, _), _| selected != table);
        self.earlier_rows.retain(|&(selected, _), _| selected != table);
        self.keyed_scans.retain(|&(selected, ..)| selected != table);
        self.evicted_reads.remove_table(table);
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

    /// Iterates over the indices of the columns that `operation` overwrites, each with the time of the
    /// session's last write if it has set that column since the query of [`Self::find_latest_selection`].
    fn list_overwritten_columns(
        &self,
        schema: &TableSchema,
        operation: &Operation,
    ) -> impl Iterator<Item = (usize, Option<Duration>)> {
        let row = identify_row(schema, operation);
        let is_reselected = self.is_reselected(row);
        let columns = schema.columns.iter().enumerate();
        columns.filter(|(_, column)| overwrites_column(operation, column.id)).map(
            move |(index, column)| {
                (index, self.writes.find_write_time(row, column.id).filter(|_| !is_reselected))
            },
        )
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
                *scanned == table && keys.is_exact() == is_exact && keys.may_contain_key(key_hash)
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
        let sources = self.find_row_source(schema, operation).map(|row_source| {
            let columns = self.list_overwritten_columns(schema, operation).collect_vec();
            let first_time = columns.iter().filter_map(|(_, time)| *time).min();
            let later_source = first_time.and_then(|first_time| {
                let mut candidates =
                    self.list_candidate_selections(identify_row(schema, operation));
                let source = candidates.find(|selection| selection.time > first_time)?;
                let earlier =
                    columns.iter().filter(|(_, time)| time.is_some_and(|time| time < source.time));
                Some((source, earlier.map(|(index, _)| *index).collect_vec()))
            });
            let unwritten = columns.iter().filter(|(_, time)| time.is_none());
            [Some((row_source, unwritten.map(|(index, _)| *index).collect_vec())), later_source]
        });
        sources.into_iter().flatten().flatten().filter(|(_, columns)| !columns.is_empty())
    }

    /// Returns the latest query of the row of `operation`, unless the transaction has read that row itself.
    fn find_row_source(&self, schema: &TableSchema, operation: &Operation) -> Option<&Selection> {
        let (table, key_hash) = identify_row(schema, operation);
        let find_latest = |table| self.find_latest_selection((table, key_hash));
        let latest =
            find_latest(table).or_else(|| find_latest(self.replaced_tables.get(&table)?.id))?;
        let has_deferred_query = [Some(key_hash), None]
            .iter()
            .any(|&key| self.deferred_keys.contains(&(table, key)))
            || self.deferred_scans.iter().any(|(scanned, keys)| {
                *scanned == table
                    && (latest.is_aggregated || keys.is_exact() && keys.may_contain_key(key_hash))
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
                    .filter_map(move |commits| commits.get(&(row, column)).copied());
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
            || !self.copied_tables.is_empty()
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
