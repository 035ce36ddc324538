//! The decision to commit an expiry. The caller supplies the network.
//!
//! One node asks all nodes for their clocks and for the oldest time that they store. The time of the
//! cluster is the latest that a majority of the clocks has reached, so a minority cannot expire a row
//! early. An expiry is committed only if its bound passes a stored row. Concurrent ones are harmless.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{CatalogTable, build_entry_mutation};
use rumordb_types::{
    ColumnDefinition, ColumnType, CommitId, Mutation, SqlResult, TableId, VersionVector,
};
use serde::{Deserialize, Serialize};

use super::bounds::Bounds;
use super::rows::split_rows;
use super::{EXPIRY_SCHEMA, Expiry, ExpiryEntry, ExpiryRule};
use crate::storage::Storage;
use crate::stored_segment::SegmentKind;

const DAY_MICROSECONDS: i64 = 86_400_000_000;
/// A bound advances by at least the retention period divided by this, within the next two limits.
/// Each expiry is stored permanently.
const STEPS_PER_PERIOD: i64 = 16;
const MIN_STEP_MICROSECONDS: i64 = 1_000_000;
const MAX_STEP_MICROSECONDS: i64 = DAY_MICROSECONDS;

/// The tables with a retention policy at one cut.
pub struct ExpiryRound {
    cut: VersionVector,
    /// Each with its earlier open expiries by the same column.
    tables: Vec<(Arc<CatalogTable>, Vec<Arc<Expiry>>)>,
    /// The generations with an open expiry by another column.
    unclosed_tables: BTreeSet<TableId>,
    /// The argument of [`Storage::report_times`] at each node: one for each table.
    pub probes: Vec<TimeProbe>,
    /// The tables that get no expiry, because the cut lacks acknowledged writes to them.
    pub omitted_tables: BTreeSet<TableId>,
}

/// Asks for the lowest time of a column that is not below a bound.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimeProbe {
    table: TableId,
    column: ColumnDefinition,
    bound: i64,
}

/// The answer of one node to the probes of a round.
#[derive(Debug, Serialize, Deserialize)]
pub struct TimeReport {
    /// In microseconds since the Unix epoch.
    clock_time: u64,
    lowest_times: Vec<i64>,
}

impl TimeReport {
    /// Returns the wall time that the clocks of a majority of `node_count` nodes have reached by `reports`.
    pub fn find_majority_time(reports: &[Self], node_count: usize) -> Option<u64> {
        reports.iter().map(|report| report.clock_time).sorted().rev().nth(node_count / 2)
    }

    /// Returns the wall time that the clocks of such a majority have not passed.
    pub fn find_majority_upper_bound(reports: &[Self], node_count: usize) -> Option<u64> {
        reports.iter().map(|report| report.clock_time).sorted().nth(node_count / 2)
    }
}

/// A row of `system.expiries`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExpirySummary {
    /// The table's name.
    pub table_name: String,
    /// The time column's name.
    pub column_name: String,
    /// Rows with an earlier time have expired. In microseconds since the Unix epoch.
    pub bound: i64,
    /// The commit.
    pub commit: CommitId,
}

impl Storage {
    /// Starts a round at `cut`, a frontier, if a table has a policy and a replica covers it.
    pub fn start_expiry_round(&self, cut: &VersionVector) -> Option<ExpiryRound> {
        let state = self.state.load();
        let replica = state.replicas.values().find(|replica| replica.vector.covers(cut))?;
        let mut unclosed_tables = BTreeSet::new();
        let prepare_table = |table: &Arc<CatalogTable>| {
            let column = table.find_retention_column()?.clone();
            let mut expiries = replica.list_expiries(table.schema.id, cut);
            let bounds = Bounds::new(&expiries);
            unclosed_tables
                .extend(bounds.has_other_open_bound(column.id).then_some(table.schema.id));
            expiries.retain(|expiry| expiry.entry.column.id == column.id && bounds.is_open(expiry));
            let bounds = expiries.iter().map(|expiry| expiry.entry.times.end);
            let bound = bounds.fold(i64::MIN, i64::max);
            Some(((table.clone(), expiries), TimeProbe { table: table.schema.id, column, bound }))
        };
        let (tables, probes): (_, Vec<_>) =
            replica.build_catalog(cut).list_tables().filter_map(prepare_table).unzip();
        (!probes.is_empty()).then(|| ExpiryRound {
            cut: cut.clone(),
            tables,
            unclosed_tables,
            probes,
            omitted_tables: BTreeSet::new(),
        })
    }

    /// Returns this node's clock, and the answer of its replicas to each of `probes`.
    pub fn report_times(&self, probes: &[TimeProbe]) -> SqlResult<TimeReport> {
        let state = self.state.load_full();
        let find_lowest_time = |probe: &TimeProbe| -> SqlResult<i64> {
            let tables = state.list_tables().filter(|(_, table)| table.schema.id == probe.table);
            let segments = tables.flat_map(|(_, table)| &table.segments);
            segments.filter(|segment| segment.kind != SegmentKind::Summaries).try_fold(
                i64::MAX,
                |lowest, segment| {
                    Ok(lowest.min(split_rows(segment, &probe.column, probe.bound)?.next_time))
                },
            )
        };
        let lowest_times = probes.iter().map(find_lowest_time).try_collect()?;
        Ok(TimeReport { clock_time: self.clock.get_unix_microseconds(), lowest_times })
    }

    /// Returns the write of the expiries that are due, if `reports` are from a majority of
    /// `node_count`. Its commit must depend on the cut of `round`, which must hold the writes that
    /// were acknowledged before the reports: any other write is late.
    pub fn finish_expiry_round(
        &self,
        round: &ExpiryRound,
        reports: &[TimeReport],
        node_count: usize,
    ) -> Option<Mutation> {
        let issue_time =
            i64::try_from(TimeReport::find_majority_time(reports, node_count)?).ok()?;
        let catalog = self.get_catalog();
        let entries = round.tables.iter().enumerate().filter_map(|(index, (table, _))| {
            // The policy or the generation may have changed while the round waited for a node.
            let newest = catalog.find_table(&table.name)?;
            if newest.retention != table.retention || newest.schema.id != table.schema.id {
                return None;
            } else if round.unclosed_tables.contains(&table.schema.id) {
                let TimeProbe { table, column, .. } = &round.probes[index];
                return Some(ExpiryEntry::build_column_change(
                    *table, column, &round.cut, issue_time,
                ));
            }
            let lowest_times = reports.iter().filter_map(|report| report.lowest_times.get(index));
            round.build_entry(index, issue_time, *lowest_times.min()?)
        });
        let entries =
            entries.filter(|entry| !round.omitted_tables.contains(&entry.table)).collect_vec();
        (!entries.is_empty()).then(|| build_entry_mutation(&EXPIRY_SCHEMA, &entries))
    }

    /// Returns the commits of the expiries of `table` and of their purges that each replica holds.
    pub fn list_held_expiry_commits(&self, table: TableId) -> Vec<CommitId> {
        let state = self.state.load();
        let replicas = state.replicas.values();
        let expiries = replicas.flat_map(|replica| replica.list_expiries(table, &replica.vector));
        expiries.map(|expiry| expiry.commit).collect()
    }

    /// Returns the valid expiries of the existing tables that any replica holds.
    pub fn list_expiries(&self) -> Vec<ExpirySummary> {
        let (state, catalog, mut summaries) = (self.state.load(), self.get_catalog(), Vec::new());
        for replica in state.replicas.values() {
            let valid = state.seals.select_valid_commits(&replica.vector);
            for table in catalog.list_tables() {
                let expiries = replica.list_expiries(table.schema.id, &valid).into_iter();
                let expiries = expiries.filter(|expiry| {
                    !matches!(
                        expiry.entry.rule,
                        ExpiryRule::ColumnChange | ExpiryRule::Purge { .. }
                    )
                });
                summaries.extend(expiries.map(|expiry| ExpirySummary {
                    table_name: table.name.clone(),
                    column_name: expiry.entry.column.name.clone(),
                    bound: expiry.entry.times.end.saturating_mul(get_unit(&expiry.entry.column)),
                    commit: expiry.commit,
                }));
            }
        }
        summaries.into_iter().sorted().dedup().collect()
    }
}

impl ExpiryRound {
    /// Iterates over the generations of its tables.
    pub fn list_generations(&self) -> impl Iterator<Item = TableId> {
        self.probes.iter().map(|probe| probe.table)
    }

    /// Returns the expiry of the table with `index`, if one is due.
    fn build_entry(&self, index: usize, issue_time: i64, lowest_time: i64) -> Option<ExpiryEntry> {
        let ((table, expiries), probe) = (&self.tables[index], &self.probes[index]);
        let bound_time = table.retention.as_ref()?.period.subtract_from(issue_time)?;
        let step = ((issue_time - bound_time) / STEPS_PER_PERIOD)
            .clamp(MIN_STEP_MICROSECONDS, MAX_STEP_MICROSECONDS);
        let unit = get_unit(&probe.column);
        let times = probe.bound..bound_time.div_euclid(unit);
        if lowest_time >= times.end || times.start.saturating_add(step / unit) > times.end {
            return None;
        }
        let entries = expiries.iter().map(|expiry| &expiry.entry);
        let old_entries = entries.filter(|entry| entry.issue_time <= bound_time);
        let last_old_entry = old_entries.max_by_key(|entry| entry.issue_time);
        let mut aged = last_old_entry.map(|entry| entry.seen.clone()).unwrap_or_default();
        aged.meet(&self.cut);
        let (column, seen) = (probe.column.clone(), self.cut.clone());
        Some(ExpiryEntry {
            table: probe.table,
            column,
            times,
            issue_time,
            seen,
            aged,
            rule: ExpiryRule::Version4,
        })
    }
}

/// Returns the microseconds in one unit of `column`.
fn get_unit(column: &ColumnDefinition) -> i64 {
    if column.column_type == ColumnType::Date { DAY_MICROSECONDS } else { 1 }
}
