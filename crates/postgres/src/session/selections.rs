//! The cut against which the writes of a commit are judged for conflicts.
//!
//! That is usually the cut that the transaction has read. But many clients select a row in one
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
//! the selected values with the current ones, and names those that differ as its [`EarlierReads`]. If that
//! read fails it names all, and the cut gains the session's own commits that no other commit precedes in
//! their origin.

mod earlier_reads;
mod omitted_rows;
mod scan_conditions;
mod scanned_keys;

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::logical_expr::LogicalPlan;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use rumordb_storage::CatalogTable;
use rumordb_types::conflict_rule::ReadValue;
use rumordb_types::hash::hash_key;
use rumordb_types::increment::convert_to_exact;
use rumordb_types::{
    Assignment, ColumnId, CommitId, Cut, Mutation, MutationBody, Operation, OriginId, SqlResult,
    TableId, TableSchema, UpsertBranch, Value, VersionVector,
};

pub(super) use self::earlier_reads::EarlierReads;
use self::earlier_reads::MAX_ENTRY_COUNT;
pub(super) use self::scanned_keys::ScannedKeys;
use super::key_list::KEYS_PER_READ;
use super::memory::RowReservation;
use super::write_buffer::{WriteBuffer, measure_values};
use super::{BatchStream, Session};
use crate::plan::PlanKind;
use crate::plan::query::BoundQuery;
use crate::values::{Row, apply_assignments};

/// An older scan is unrelated to a write: a pool lends one connection to many requests. A query of one
/// key ages only from the next write on, because a user can take any time to edit the row.
const MAX_SELECTION_AGE: Duration = Duration::from_secs(60);
/// The number of queries that a session remembers. Each may have a cut of its own.
const MAX_SELECTION_COUNT: usize = 32;
/// The number of keyed scans that it remembers of all tables. Each table has up to `MAX_SELECTION_COUNT`.
const MAX_KEYED_SCAN_COUNT: usize = 128;
/// The number of earlier queries by key that it remembers, and of the entries in all their cuts.
const MAX_EARLIER_ROW_COUNT: usize = 1024;
const MAX_EARLIER_ENTRY_COUNT: usize = 8192;
/// The number of written rows that a session remembers. Of further rows it remembers only the commits.
const MAX_WRITTEN_KEY_COUNT: usize = 16_384;
/// The number of those commits. A row of an earlier one can conflict with the session's own write.
const MAX_UNLISTED_COMMIT_COUNT: usize = 256;
/// The number of computed assignments that it remembers for one row. Further ones count as constants.
const MAX_COMPUTED_ASSIGNMENT_COUNT: usize = 16;
/// So do those with a larger value.
const MAX_COMPUTED_VALUE_BYTES: usize = 256;

/// A table and the hash of a primary key.
pub(super) type RowId = (TableId, u64);

/// A session's latest run of queries, and the rows that it has written since.
#[derive(Default)]
pub(super) struct Selections {
    /// By table and key hash. A scan has no key, because it may have returned any row.
    selections: HashMap<(TableId, Option<u64>), Selection>,
    /// The latest scans of which it can be told whether they have returned a row, oldest first.
    keyed_scans: VecDeque<(TableId, Arc<ScannedKeys>, Selection)>,
    /// The rows that `selections` has no room for.
    earlier_rows: HashMap<RowId, Selection>,
    /// The table that each name stood for in those queries. `TRUNCATE` and a swap give it another.
    selected_tables: HashMap<String, TableId>,
    /// For each table that the open transaction writes, the one that its name stood for.
    replaced_tables: HashMap<TableId, TableId>,
    /// The queries of the open transaction that have followed its write of a selected row. They must
    /// not replace the source of that write before its commit.
    deferred_queries: VecDeque<(TableId, Access, Arc<VersionVector>)>,
    /// The tables and key hashes of those queries. They are the source of the writes that follow them.
    deferred_keys: HashSet<(TableId, Option<u64>)>,
    /// The same for those that are such scans.
    deferred_scans: Vec<(TableId, Arc<ScannedKeys>)>,
    /// The selected rows that the open transaction has written before such a query of them.
    earlier_written_rows: HashSet<RowId>,
    /// The number of mutations of each table that `earlier_written_rows` reflects.
    examined_mutation_counts: HashMap<TableId, usize>,
    /// The rows that the open transaction has selected by key since its last write.
    trailing_rows: HashSet<RowId>,
    /// The rows that the session's last commit has inserted, and that its transaction has then selected.
    reselection: Option<(Vec<RowId>, Selection)>,
    writes: OwnWrites,
    /// Whether the current statement writes, so that its queries return no rows to the client.
    is_statement_writing: bool,
    /// Whether such a statement of the open transaction has scanned a table.
    has_writing_scan: bool,
    /// For the tables that the open transaction writes, whether all its statements compute their
    /// values from rows that they read themselves.
    recomputed_tables: HashMap<TableId, bool>,
}

/// What a session has committed since its queries.
#[derive(Default)]
struct OwnWrites {
    /// The time of the first write.
    start_time: Option<Instant>,
    /// The written columns of each row. `None` stands for all.
    rows: HashMap<RowId, Vec<Option<ColumnId>>>,
    /// The sums of the exact increments, after which the session still does not know the value.
    amounts: HashMap<(RowId, ColumnId), i128>,
    /// The last commit that has only incremented each value.
    last_increments: HashMap<(RowId, ColumnId), CommitId>,
    /// Whether the session's last commit has done so. It had no id when it was recorded.
    pending_increments: HashMap<(RowId, ColumnId), bool>,
    /// The other assignments whose results the session does not know, in order.
    computed_assignments: HashMap<RowId, Vec<Assignment>>,
    /// The tables with rows that `rows` has no room for.
    unlisted_tables: HashSet<TableId>,
    /// The commits with such rows, newest first.
    unlisted_commits: VecDeque<CommitId>,
    /// Whether the session's last commit is another one. It had no id when it was recorded.
    is_last_commit_unlisted: bool,
    /// The first run of consecutive commits in each origin.
    sequences: HashMap<OriginId, RangeInclusive<u64>>,
}

#[derive(Clone)]
struct Selection {
    time: Instant,
    cut: Arc<VersionVector>,
    is_aggregated: bool,
}

/// What the values of a commit were computed from.
#[derive(Default)]
struct ValueSources {
    /// The tables whose values it computes from their stored rows.
    recomputed_tables: HashSet<TableId>,
    /// Those of the values that another session has changed since their query.
    changed_values: HashSet<(RowId, ColumnId)>,
}

/// What a query has returned of a table.
#[derive(Clone)]
pub(super) enum Access {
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
    fn classify_plan(plan: &LogicalPlan) -> Access {
        let mut plans = vec![plan];
        while let Some(plan) = plans.pop() {
            match plan {
                LogicalPlan::Aggregate(aggregate) if !aggregate.aggr_expr.is_empty() => {}
                _ if plan.inputs().is_empty() => return Access::Scan,
                _ => plans.extend(plan.inputs()),
            }
        }
        Access::Aggregation
    }

    fn get_key_hash(&self) -> Option<u64> {
        match self {
            Access::Lookup(key_hash) => Some(*key_hash),
            Access::Scan | Access::KeyedScan(_) | Access::Aggregation => None,
        }
    }
}

/// Returns `batches`, which add their keys to the keyed scans among `accesses` as they are read.
pub(super) fn collect_scanned_keys(batches: BatchStream, accesses: Vec<Access>) -> BatchStream {
    accesses.into_iter().fold(batches, |batches, access| match access {
        Access::KeyedScan(keys) => batches.inspect_ok(move |batch| keys.add_batch(batch)).boxed(),
        _ => batches,
    })
}

impl Selections {
    /// Records the start of the statement `plan`. With `has_writes` its transaction has written before.
    pub fn start_statement(&mut self, plan: &PlanKind, has_writes: bool) {
        if !has_writes {
            self.add_deferred_queries();
            self.trailing_rows.clear();
            self.has_writing_scan = false;
            self.recomputed_tables.clear();
            self.replaced_tables.clear();
        }
        let target = match plan {
            PlanKind::Insert(insert) => Some((&insert.table, false)),
            PlanKind::Modify(modify) => Some((&modify.table, modify.recomputes_values())),
            PlanKind::CopyIn(copy) => Some((&copy.mapping.table, false)),
            _ => None,
        };
        self.is_statement_writing = target.is_some();
        if let Some((table, recomputes_values)) = target {
            self.trailing_rows.clear();
            *self.recomputed_tables.entry(table.schema.id).or_insert(true) &= recomputes_values;
            if let Some(&selected) = self.selected_tables.get(&table.name)
                && selected != table.schema.id
            {
                self.replaced_tables.insert(table.schema.id, selected);
            }
        }
    }

    /// Records a query at `cut` of a transaction with `buffer`.
    fn add_query(
        &mut self,
        (table, access): (TableId, Access),
        cut: &VersionVector,
        buffer: &WriteBuffer,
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
        if self.deferred_queries.len() > MAX_SELECTION_COUNT + MAX_EARLIER_ROW_COUNT {
            self.deferred_queries.pop_front();
        }
    }

    /// Records that the transaction has discarded its last mutations.
    pub fn record_savepoint_rollback(&mut self) {
        self.examined_mutation_counts.clear();
    }

    /// Makes the writes of `buffer` to `table` keep their sources, whatever queries follow.
    fn record_earlier_writes(&mut self, table: TableId, buffer: &WriteBuffer) {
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
    fn has_earlier_source(&self, cut: &VersionVector, buffer: &WriteBuffer) -> bool {
        let earlier = self.earlier_rows.values();
        let mut selections = self
            .selections
            .values()
            .chain(earlier)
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

    fn record_table_name(&mut self, table: &CatalogTable) {
        if self.is_statement_writing
            || self.selected_tables.get(&table.name) == Some(&table.schema.id)
        {
            return;
        }
        if self.selected_tables.len() >= 2 * MAX_SELECTION_COUNT {
            self.selected_tables
                .retain(|_, id| self.selections.keys().any(|(table, _)| table == id));
        }
        self.selected_tables.insert(table.name.clone(), table.schema.id);
    }

    /// Records the rows that `mutations` insert, and that a query by key has returned since. `cut` is
    /// visible to the session at their commit.
    fn record_reselected_rows(&mut self, mutations: &[Mutation], cut: VersionVector) {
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
            Selection { time: Instant::now(), cut: Arc::new(cut), is_aggregated: false };
        self.reselection = Some((rows, selection));
    }

    /// Makes the queries of those rows follow `last_commit`, which had no id when they were recorded.
    fn add_reselected_rows(&mut self, last_commit: Option<CommitId>) {
        let Some(((rows, mut selection), commit)) = self.reselection.take().zip(last_commit) else {
            return;
        };
        Arc::make_mut(&mut selection.cut).advance_origin(commit.origin, commit.sequence);
        for row in rows {
            self.evict_oldest_selection();
            self.selections.insert((row.0, Some(row.1)), selection.clone());
            self.writes.rows.remove(&row);
            self.writes.amounts.retain(|(other, _), _| *other != row);
        }
    }

    /// Makes the latest keyed scan of each table count for the keys that `mutations` insert. It may have shown
    /// that their earlier rows are deleted.
    fn record_absent_keys(&self, mutations: &[Mutation]) {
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

    fn add_deferred_queries(&mut self) {
        (self.deferred_keys, self.earlier_written_rows, self.examined_mutation_counts) =
            Default::default();
        self.deferred_scans.clear();
        for (table, access, cut) in std::mem::take(&mut self.deferred_queries) {
            self.add_selection(table, access, &cut);
        }
    }

    fn add_selection(&mut self, table: TableId, access: Access, cut: &VersionVector) {
        if self.writes.start_time.is_some() {
            self.clear_selections();
        }
        let latest = self.selections.values().max_by_key(|selection| selection.time);
        let cut = match latest {
            Some(latest) if *latest.cut == *cut => latest.cut.clone(),
            _ => Arc::new(cut.clone()),
        };
        let mut selection = Selection { time: Instant::now(), cut, is_aggregated: false };
        match &access {
            Access::Scan => {
                // These must not apply again once the scan is forgotten.
                self.selections.retain(|&(selected, _), _| selected != table);
                self.earlier_rows.retain(|&(selected, _), _| selected != table);
                self.keyed_scans.retain(|&(selected, ..)| selected != table);
            }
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

    fn clear_selections(&mut self) {
        (self.selections, self.keyed_scans, self.earlier_rows, self.writes) = Default::default();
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
            self.remove_keyed_scan(index);
        }
    }

    /// Also forgets the earlier queries of the rows of the scan at `index`, which must not apply again.
    fn remove_keyed_scan(&mut self, index: usize) {
        let Some((table, keys, scan)) = self.keyed_scans.remove(index) else { return };
        let is_replaced = |selected: TableId, key_hash: Option<u64>, selection: &Selection| {
            selected == table
                && selection.time < scan.time
                && key_hash.is_none_or(|key_hash| keys.may_contain_key(key_hash))
        };
        self.selections.retain(|&(selected, key), found| !is_replaced(selected, key, found));
        self.earlier_rows
            .retain(|&(selected, key), found| !is_replaced(selected, Some(key), found));
    }

    /// Makes room for one query if `selections` is full.
    fn evict_oldest_selection(&mut self) {
        if self.selections.len() >= MAX_SELECTION_COUNT {
            let oldest_time = self.selections.values().map(|selection| selection.time).min();
            let oldest = self.selections.extract_if(|_, found| Some(found.time) == oldest_time);
            for ((table, key_hash), selection) in oldest.collect_vec() {
                if let Some(key_hash) = key_hash {
                    self.add_earlier_row((table, key_hash), selection);
                }
            }
        }
    }

    fn add_earlier_row(&mut self, row: RowId, selection: Selection) {
        let max_count = MAX_EARLIER_ENTRY_COUNT / selection.cut.iter().len().max(1);
        self.earlier_rows.insert(row, selection);
        if self.earlier_rows.len() > max_count.min(MAX_EARLIER_ROW_COUNT) {
            let oldest_time = self.earlier_rows.values().map(|selection| selection.time).min();
            self.earlier_rows.retain(|_, selection| Some(selection.time) != oldest_time);
        }
    }

    /// Forgets the queries that are too old, and returns whether any are left.
    fn remove_old_selections(&mut self) -> bool {
        let is_old = |time: Instant| time.elapsed() >= MAX_SELECTION_AGE;
        self.selections.retain(|(_, key), selection| key.is_some() || !is_old(selection.time));
        while self.keyed_scans.front().is_some_and(|(.., scan)| is_old(scan.time)) {
            self.remove_keyed_scan(0);
        }
        let is_empty = self.selections.is_empty()
            && self.keyed_scans.is_empty()
            && self.earlier_rows.is_empty();
        if is_empty || self.writes.start_time.is_some_and(is_old) {
            self.clear_selections();
            return false;
        }
        true
    }

    /// Returns the indices of the columns that `operation` overwrites, except those that the session
    /// is known to have written since its queries.
    fn list_replaced_columns(&self, schema: &TableSchema, operation: &Operation) -> Vec<usize> {
        let written =
            self.writes.rows.get(&identify_row(schema, operation)).map_or(&[][..], Vec::as_slice);
        schema
            .columns
            .iter()
            .positions(|column| {
                overwrites_column(operation, column.id)
                    && !written.contains(&None)
                    && !written.contains(&Some(column.id))
            })
            .collect()
    }

    /// Returns the latest query that has selected the row.
    fn find_latest_selection(&self, (table, key_hash): RowId) -> Option<&Selection> {
        let selections = [Some(key_hash), None].map(|key| self.selections.get(&(table, key)));
        let selections =
            selections.into_iter().flatten().chain(self.earlier_rows.get(&(table, key_hash)));
        let scan = self
            .keyed_scans
            .iter()
            .rfind(|(scanned, keys, _)| *scanned == table && keys.may_contain_key(key_hash));
        let selections = selections.chain(scan.map(|(.., selection)| selection));
        selections.max_by_key(|selection| (!selection.is_aggregated, selection.time))
    }

    /// Iterates over the selected values that `mutations` increment, each with the session's last increment.
    fn list_repeated_increments(&self, mutations: &[Mutation]) -> impl Iterator<Item = ReadValue> {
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

    /// Returns the latest query that has selected a value which `operation` overwrites.
    fn find_selection(&self, schema: &TableSchema, operation: &Operation) -> Option<&Selection> {
        let (table, key_hash) = identify_row(schema, operation);
        let find_latest = |table| self.find_latest_selection((table, key_hash));
        let latest =
            find_latest(table).or_else(|| find_latest(*self.replaced_tables.get(&table)?))?;
        let has_deferred_query =
            [Some(key_hash), None].iter().any(|&key| self.deferred_keys.contains(&(table, key)))
                || self.deferred_scans.iter().any(|(scanned, keys)| {
                    *scanned == table && (latest.is_aggregated || keys.may_contain_key(key_hash))
                });
        ((!has_deferred_query || self.earlier_written_rows.contains(&(table, key_hash)))
            && self.recomputed_tables.get(&table) != Some(&true)
            && !self.list_replaced_columns(schema, operation).is_empty())
        .then_some(latest)
    }

    /// Returns the queries that have selected values which `mutations` overwrite, one for each cut, oldest first.
    fn list_selections(&self, mutations: &[Mutation]) -> Vec<Selection> {
        list_operations(mutations)
            .filter_map(|(schema, operation)| self.find_selection(schema, operation))
            .unique_by(|selection| selection.time)
            .cloned()
            .sorted_by_key(|selection| selection.time)
            .dedup_by(|left, right| Arc::ptr_eq(&left.cut, &right.cut))
            .collect_vec()
    }

    /// Iterates over the values that were selected at `cut`, and that `mutations` overwrite.
    fn list_selected_values(
        &self,
        cut: &Arc<VersionVector>,
        mutations: &[Mutation],
    ) -> impl Iterator<Item = ReadValue> {
        let operations = list_operations(mutations)
            .filter(move |(schema, operation)| self.is_selected_at(cut, schema, operation));
        operations.flat_map(move |(schema, operation)| {
            let row = identify_row(schema, operation);
            self.list_replaced_columns(schema, operation).into_iter().map(move |index| {
                let column = schema.columns[index].id;
                let own_increment = self.writes.last_increments.get(&(row, column)).copied();
                ReadValue { row, column, own_increment }
            })
        })
    }

    fn is_selected_at(
        &self,
        cut: &Arc<VersionVector>,
        schema: &TableSchema,
        operation: &Operation,
    ) -> bool {
        self.find_selection(schema, operation).is_some_and(|found| Arc::ptr_eq(&found.cut, cut))
    }

    /// Returns whether `mutations` may conflict at the cut of a query with writes that they have seen.
    /// The conflict of a deletion would also keep a row that was inserted since from being erased.
    fn has_seen_later_writes(&self, mutations: &[Mutation]) -> bool {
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

impl OwnWrites {
    fn record_commit(&mut self, mutations: &[Mutation], sources: &ValueSources) {
        for Mutation { schema, body } in mutations {
            match body {
                MutationBody::Operations(operations)
                    if self.rows.len() + operations.len() <= MAX_WRITTEN_KEY_COUNT =>
                {
                    operations
                        .iter()
                        .for_each(|operation| self.add_row(schema, operation, sources));
                }
                _ => {
                    self.unlisted_tables.insert(schema.id);
                    self.is_last_commit_unlisted = true;
                }
            }
        }
        if !self.rows.is_empty() || !self.unlisted_tables.is_empty() {
            self.start_time.get_or_insert_with(Instant::now);
        }
    }

    fn add_row(&mut self, schema: &TableSchema, operation: &Operation, sources: &ValueSources) {
        if matches!(operation, Operation::Skip { .. }) {
            return;
        }
        let row = identify_row(schema, operation);
        let is_computed = sources.recomputed_tables.contains(&schema.id);
        let columns = self.rows.entry(row).or_default();
        match operation {
            _ if inserts_row(operation) => columns.push(None),
            Operation::Upsert { assignments, .. } | Operation::Update { assignments, .. } => {
                for assignment @ Assignment { column, action } in assignments {
                    *self.pending_increments.entry((row, *column)).or_insert(true) &=
                        action.is_increment();
                    match action.get_exact_amount() {
                        Some(amount) => {
                            let sum = self.amounts.entry((row, *column)).or_default();
                            *sum = sum.saturating_add(amount);
                        }
                        _ if action.is_increment()
                            || (is_computed
                                && !sources.changed_values.contains(&(row, *column))) =>
                        {
                            if !action.is_increment() {
                                self.amounts.remove(&(row, *column));
                            }
                            let computed = self.computed_assignments.entry(row).or_default();
                            computed.retain(|earlier| {
                                action.is_increment() || earlier.column != *column
                            });
                            let is_small =
                                measure_values(std::slice::from_ref(action.get_operand()))
                                    <= MAX_COMPUTED_VALUE_BYTES;
                            if is_small && computed.len() < MAX_COMPUTED_ASSIGNMENT_COUNT {
                                computed.push(assignment.clone());
                            } else {
                                columns.push(Some(*column));
                            }
                        }
                        _ if is_computed => {}
                        _ => columns.push(Some(*column)),
                    }
                }
            }
            _ => columns.push(None),
        }
        columns.sort_unstable();
        columns.dedup();
    }

    /// Returns `cut` with the runs of commits that directly follow it.
    fn extend_cut(&self, mut cut: VersionVector) -> VersionVector {
        for (&origin, sequences) in &self.sequences {
            if cut.get_sequence(origin) + 1 >= *sequences.start() {
                cut.advance_origin(origin, *sequences.end());
            }
        }
        cut
    }

    fn record_commit_id(&mut self, last_commit: Option<CommitId>) {
        let increments = self.pending_increments.drain().filter(|&(_, is_increment)| is_increment);
        self.last_increments
            .extend(increments.filter_map(|(value, _)| Some((value, last_commit?))));
        if let Some(CommitId { origin, sequence }) = self.start_time.and(last_commit) {
            let sequences = self.sequences.entry(origin).or_insert(sequence..=sequence);
            if sequences.end() + 1 == sequence {
                *sequences = *sequences.start()..=sequence;
            }
        }
        if let (true, Some(commit)) =
            (std::mem::take(&mut self.is_last_commit_unlisted), last_commit)
        {
            self.unlisted_commits.push_front(commit);
            self.unlisted_commits.truncate(MAX_UNLISTED_COMMIT_COUNT);
        }
    }
}

impl Session {
    /// Returns what `query` returns of each of its stored tables.
    pub(super) fn classify_accesses(&self, query: &BoundQuery) -> Vec<Access> {
        let access = Access::classify_plan(&query.plan);
        let classify_table = |table: &Arc<CatalogTable>| match access {
            Access::Scan
                if !self.selections.is_statement_writing
                    && let Some(keys) = ScannedKeys::match_plan(&query.plan, &table.schema) =>
            {
                Access::KeyedScan(keys)
            }
            _ => access.clone(),
        };
        query.stored_tables.iter().map(classify_table).collect()
    }

    /// Records that a query at the transaction's cut has read `table`.
    pub(super) fn record_selection(&mut self, table: &CatalogTable, access: Access) {
        self.returned_rows.record_query(table.schema.id, &access);
        self.selections.add_reselected_rows(self.last_commit);
        // A query of a row that its transaction has inserted reads no cut.
        if let Access::Lookup(key_hash) = access
            && self.transaction.writes.get_mutation_count() > 0
            && self.selections.trailing_rows.len() < MAX_EARLIER_ROW_COUNT
        {
            self.selections.trailing_rows.insert((table.schema.id, key_hash));
        }
        if let Some(cut) = &self.transaction.cut {
            if let Access::KeyedScan(keys) = &access
                && self.transaction.writes.list_mutations(table.schema.id).next().is_none()
            {
                keys.cut.get_or_init(|| cut.vector.clone());
            }
            self.selections.record_table_name(table);
            let query = (table.schema.id, access);
            self.selections.add_query(query, &cut.vector, &self.transaction.writes);
        }
    }

    /// Returns the commits that a transaction with `mutations` has seen, given the cut of its own
    /// reads. `None` stands for the session token. Adds the exceptions to `earlier_reads`.
    pub(super) async fn choose_conflict_cut(
        &mut self,
        transaction_cut: Option<Cut>,
        mutations: &[Mutation],
        earlier_reads: &mut EarlierReads,
    ) -> Option<VersionVector> {
        let (mut selection_cut, mut sources) = (None, ValueSources::default());
        self.selections.add_reselected_rows(self.last_commit);
        if self.selections.remove_old_selections() {
            self.selections.writes.record_commit_id(self.last_commit);
            self.selections.record_absent_keys(mutations);
            earlier_reads
                .set_repeated_increments(self.selections.list_repeated_increments(mutations));
            selection_cut = Box::pin(self.find_selection_cut(
                transaction_cut.as_ref(),
                mutations,
                earlier_reads,
            ))
            .await;
            if let Some(cut) = &transaction_cut {
                sources = Box::pin(self.find_value_sources(cut, mutations)).await;
            }
        }
        self.selections.add_deferred_queries();
        if self.selections.remove_old_selections() {
            self.selections.writes.record_commit(mutations, &sources);
        }
        if !self.selections.trailing_rows.is_empty() {
            let cut = self.follow_visible_cut();
            self.selections.record_reselected_rows(mutations, cut);
        }
        let read_cut = selection_cut.or(transaction_cut.map(|cut| cut.vector));
        if read_cut.is_some()
            || self.last_commit.is_some()
            || list_operations(mutations).any(|(_, operation)| overwrites_values(operation))
        {
            return read_cut;
        }
        // The inserts of a new connection follow every deletion that is visible at its node.
        Some(self.follow_visible_cut())
    }

    /// Returns the cut that the session could read now, and orders its next commit after that cut.
    fn follow_visible_cut(&mut self) -> VersionVector {
        let mut visible = self.node.replication.get_view().get_readable_cut().clone();
        visible.join(&self.token);
        self.token.timestamp = visible.timestamp;
        visible.vector
    }

    /// Returns the cut of the query that has selected the values which `mutations` overwrite, if it
    /// applies to the whole commit. Otherwise adds those that may have changed to `earlier_reads`.
    async fn find_selection_cut(
        &mut self,
        transaction_cut: Option<&Cut>,
        mutations: &[Mutation],
        earlier_reads: &mut EarlierReads,
    ) -> Option<VersionVector> {
        let selections = self.selections.list_selections(mutations);
        if let [selection] = &selections[..]
            && !self.selections.has_seen_later_writes(mutations)
        {
            return Some(self.selections.writes.extend_cut(VersionVector::clone(&selection.cut)));
        }
        let mut is_readable = true;
        for Selection { cut, .. } in selections {
            if earlier_reads.is_full() {
                break;
            }
            // A write that was accepted without reading has seen the token.
            let current_cut = transaction_cut.unwrap_or(&self.token).vector.clone();
            let extended_cut = self.selections.writes.extend_cut(VersionVector::clone(&cut));
            let max_count = MAX_ENTRY_COUNT + 1;
            if is_readable
                && let Ok(columns) =
                    self.list_changed_columns(&cut, &current_cut, mutations, max_count).await
            {
                let build_value = |(row, column)| ReadValue { row, column, own_increment: None };
                let values = columns.into_iter().map(build_value).collect();
                earlier_reads.add_values(&cut, &extended_cut, values);
            } else {
                is_readable = false;
                let values = self.selections.list_selected_values(&cut, mutations).take(max_count);
                earlier_reads.add_values(&extended_cut, &extended_cut, values.collect());
            }
        }
        None
    }

    /// Returns the sources of `mutations`, whose transaction has read `cut`.
    async fn find_value_sources(&mut self, cut: &Cut, mutations: &[Mutation]) -> ValueSources {
        let mut sources = ValueSources::default();
        if list_operations(mutations).nth(MAX_WRITTEN_KEY_COUNT).is_some() {
            return sources;
        }
        let tables = std::mem::take(&mut self.selections.recomputed_tables).into_iter();
        sources
            .recomputed_tables
            .extend(tables.filter_map(|(table, is_recomputed)| is_recomputed.then_some(table)));
        // A later query of the transaction replaces the earlier ones.
        if !self.selections.deferred_queries.is_empty() {
            return sources;
        }
        let is_recomputed =
            |mutation: &&Mutation| sources.recomputed_tables.contains(&mutation.schema.id);
        for mutation in
            mutations.iter().filter(is_recomputed).map(std::slice::from_ref).collect_vec()
        {
            for selection in self.selections.list_selections(mutation) {
                match self
                    .list_changed_columns(&selection.cut, &cut.vector, mutation, usize::MAX)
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
    /// selected at `selection_cut` and that `mutations` overwrite. The search ends once it has `row_count` entries.
    async fn list_changed_columns(
        &mut self,
        selection_cut: &Arc<VersionVector>,
        current_cut: &VersionVector,
        mutations: &[Mutation],
        row_count: usize,
    ) -> SqlResult<Vec<(RowId, ColumnId)>> {
        let mut rows = Vec::new();
        if selection_cut.covers(current_cut) {
            return Ok(rows);
        }
        for Mutation { schema, body } in mutations {
            let MutationBody::Operations(operations) = body else { continue };
            let is_upsert = |operation: &Operation| matches!(operation, Operation::Upsert { .. });
            // The update and the upsert of a refreshed row can be in different chunks.
            let has_upsert = operations.iter().any(is_upsert);
            for chunk in operations.chunks(KEYS_PER_READ) {
                let is_selected = |operation: &&Operation| {
                    self.selections.is_selected_at(selection_cut, schema, operation)
                };
                let list_values = |operation: &Operation| {
                    (
                        operation.iter_key(schema).cloned().collect(),
                        self.selections.list_replaced_columns(schema, operation),
                    )
                };
                let mut values = chunk.iter().filter(is_selected).map(list_values).collect_vec();
                let cuts = [VersionVector::clone(selection_cut), current_cut.clone()];
                // The query has not selected a row that was inserted later, but an upsert can rely on its absence.
                self.retain_values(
                    schema,
                    &mut values,
                    cuts,
                    true,
                    |old, new, own_amount| match old.and_then(convert_to_exact) {
                        Some(old) => old.checked_add(own_amount) != new.and_then(convert_to_exact),
                        None => (old.is_some() || has_upsert) && old != new,
                    },
                )
                .await?;
                for CommitId { origin, sequence } in self.selections.writes.unlisted_commits.clone()
                {
                    let cuts = [sequence - 1, sequence].map(|end| {
                        let mut cut = current_cut.clone();
                        cut.remove_origin(origin);
                        cut.advance_origin(origin, end);
                        cut
                    });
                    self.retain_values(schema, &mut values, cuts, false, |old, new, _| old == new)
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
        schema: &Arc<TableSchema>,
        values: &mut Vec<(Row, Vec<usize>)>,
        cuts: [VersionVector; 2],
        applies_own_writes: bool,
        predicate: impl Fn(Option<&Value>, Option<&Value>, i128) -> bool,
    ) -> SqlResult<()> {
        let keys = values.iter().map(|(key, _)| key.clone()).collect_vec();
        let ((old_rows, _old_reservation), (new_rows, _new_reservation)) = futures::try_join!(
            self.read_rows_at_cut(schema, &keys, &cuts[0]),
            self.read_rows_at_cut(schema, &keys, &cuts[1]),
        )?;
        for ((key, columns), old_row, new_row) in itertools::izip!(&mut *values, old_rows, new_rows)
        {
            let computed =
                self.selections.writes.computed_assignments.get(&(schema.id, hash_key(&*key)));
            let old_row = old_row.map(|row| match computed.filter(|_| applies_own_writes) {
                Some(computed) => apply_assignments(schema, row.clone(), computed).unwrap_or(row),
                None => row,
            });
            columns.retain(|&index| {
                let [old, new] =
                    [&old_row, &new_row].map(|row| row.as_ref().map(|row| &row[index]));
                let cell = ((schema.id, hash_key(&*key)), schema.columns[index].id);
                predicate(old, new, self.selections.writes.amounts.get(&cell).copied().unwrap_or(0))
            });
        }
        values.retain(|(_, columns)| !columns.is_empty());
        Ok(())
    }

    /// Returns the rows of `keys` at `cut` and their memory, without waiting for unreachable replicas.
    pub(super) fn read_rows_at_cut<'a>(
        &self,
        schema: &'a Arc<TableSchema>,
        keys: &'a [Row],
        cut: &VersionVector,
    ) -> impl Future<Output = SqlResult<(Vec<Option<Row>>, RowReservation)>> + use<'a> {
        let plan = self.build_fixed_read_plan(&Cut { vector: cut.clone(), ..Cut::default() });
        let node = self.node.clone();
        async move {
            let (executor, reservation) = (node.engine.get_executor(), RowReservation::default());
            let reserve_row = |_: &Row, row: &mut Row| reservation.add_row(&node, row);
            let rows = executor.read_reachable_rows(schema, keys, &plan, &reserve_row).await?;
            Ok((rows, reservation))
        }
    }
}

fn list_operations(mutations: &[Mutation]) -> impl Iterator<Item = (&TableSchema, &Operation)> {
    mutations.iter().flat_map(|Mutation { schema, body }| {
        let operations = match body {
            MutationBody::Operations(operations) => &operations[..],
            MutationBody::Blocks(_) => &[],
        };
        operations.iter().map(|operation| (&**schema, operation))
    })
}

pub(super) fn identify_row(schema: &TableSchema, operation: &Operation) -> RowId {
    (schema.id, hash_key(operation.iter_key(schema)))
}

/// Returns whether the statement of `operation` has written a whole row.
pub(super) fn inserts_row(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Insert { .. }
            | Operation::InsertIfAbsent { .. }
            | Operation::InsertMoved { .. }
            | Operation::InsertNew { .. }
            | Operation::Upsert { branch: UpsertBranch::Insert, .. }
    )
}

/// Returns whether `operation` replaces values without a conflict if it has seen them.
fn overwrites_values(operation: &Operation) -> bool {
    match operation {
        Operation::Upsert { assignments, .. } | Operation::Update { assignments, .. } => {
            assignments.iter().any(|assigned| !assigned.action.is_increment())
        }
        Operation::Delete { .. } | Operation::ChangeKey { .. } => true,
        _ => false,
    }
}

/// Returns whether `operation` does that to `column`.
pub(super) fn overwrites_column(operation: &Operation, column: ColumnId) -> bool {
    match operation {
        Operation::Upsert { assignments, .. } | Operation::Update { assignments, .. } => {
            assignments
                .iter()
                .any(|assigned| assigned.column == column && !assigned.action.is_increment())
        }
        _ => overwrites_values(operation),
    }
}
