//! The counts that show how much a run has exercised.

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;

use crate::history::{
    ClientKind, History, Operation, Outcome, Query, Request, SnapshotSource, StoreFaultKind,
    StoreHistory, Write,
};
use crate::schema::Basket;

/// The number of operations by request and outcome, and of the final conflicts by kind.
pub struct Summary {
    /// The counts by description, such as `basket acknowledged` or `conflict duplicate_key`.
    pub counts: BTreeMap<String, usize>,
    line_count: u64,
    load_milliseconds: u64,
    convergence_milliseconds: u64,
}

impl Summary {
    /// Counts the events of `history`.
    pub fn new(history: &History) -> Self {
        let mut counts = BTreeMap::<_, usize>::new();
        let mut conflicts = &Vec::new();
        for operation in &history.operations {
            let outcome = match &operation.outcome {
                Outcome::Acknowledged { .. } => "acknowledged",
                Outcome::Answered { answers, .. } => {
                    if let Some(index) =
                        operation.get_queries().iter().position(|query| *query == Query::Conflicts)
                    {
                        conflicts = &answers[index].rows;
                    }
                    "answered"
                }
                Outcome::Failed { code, .. } => code,
                Outcome::Disconnected => "disconnected",
                Outcome::TimedOut => "timed out",
            };
            *counts.entry(format!("{} {outcome}", get_request_name(operation))).or_default() += 1;
        }
        for kind in conflicts.iter().filter_map(|row| row.get(2)?.as_ref()) {
            *counts.entry(format!("conflict {kind}")).or_default() += 1;
        }
        counts.insert("expiries".into(), history.expiries.len());
        counts.insert("origins".into(), history.origins.len());
        for fault in &history.faults {
            *counts.entry(format!("fault {:?}", fault.kind)).or_default() += 1;
        }
        count_store_events(&history.stores, &mut counts);
        for change in history.layout_changes.iter().filter(|change| change.end_time.is_some()) {
            *counts.entry(format!("nodes in layout change {:?}", change.action)).or_default() +=
                change.nodes.len();
        }
        counts.insert("samples of system.stored_replicas".into(), history.replica_samples.len());
        counts.insert("late responses to probes".into(), history.stalls.len());
        let saved_writes = history.operations.iter().filter(|operation| operation.is_saved());
        let saved_baskets = saved_writes.filter_map(|operation| match operation.get_write() {
            Some(Write::Basket { id, .. }) => Some(id),
            _ => None,
        });
        let convergence =
            history.recoveries.iter().find(|wait| wait.start_time >= history.load_times.end);
        Self {
            counts,
            line_count: saved_baskets.unique().map(Basket::count_lines).sum(),
            load_milliseconds: history.load_times.end - history.load_times.start,
            convergence_milliseconds: convergence.map_or(0, |wait| wait.end_time - wait.start_time),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (description, count) in &self.counts {
            writeln!(formatter, "{count:>8} {description}")?;
        }
        let Self { line_count, load_milliseconds, .. } = *self;
        writeln!(
            formatter,
            "{:>8} rows/s: {line_count} distinct lines acknowledged in {load_milliseconds} ms",
            line_count * 1000 / load_milliseconds.max(1)
        )?;
        write!(formatter, "{:>8} ms until convergence", self.convergence_milliseconds)
    }
}

fn count_store_events(history: &StoreHistory, counts: &mut BTreeMap<String, usize>) {
    let sales = history.sales.iter().map(|sale| match sale.outcome {
        Outcome::Acknowledged { .. } => "sale acknowledged".into(),
        _ => "sale interrupted".into(),
    });
    let snapshots = history.snapshots.iter().filter(|snapshot| snapshot.contents.is_ok());
    let snapshots = snapshots.map(|snapshot| match snapshot.source {
        SnapshotSource::Node(_) => "snapshot of the cluster".into(),
        SnapshotSource::LocalCopy(_) => "snapshot of a local copy".into(),
    });
    let faults = history.faults.iter().map(|fault| match fault.kind {
        StoreFaultKind::OldDisk { .. } => "fault OldDisk".into(),
        kind => format!("fault {kind:?}"),
    });
    let ddl = std::iter::repeat_n("DDL acknowledged".to_owned(), history.ddl_count);
    for event in sales.chain(snapshots).chain(faults).chain(ddl) {
        *counts.entry(format!("store nodes: {event}")).or_default() += 1;
    }
}

fn get_request_name(operation: &Operation) -> &'static str {
    match &operation.request {
        Request::Connect => "connection",
        Request::Backup => "backup",
        Request::Write(Write::Basket { .. }) => "basket",
        Request::Write(Write::Increment { .. }) => "increment",
        Request::Write(Write::Register { .. }) => "write by key",
        Request::Write(Write::Stock { new_key: None, .. }) => "read-modify-write",
        Request::Write(Write::Stock { .. }) => "key change",
        Request::Write(Write::Price { .. }) => "price change",
        Request::Write(Write::Event { .. }) => "event",
        Request::Write(Write::Feed { .. }) => "append, reload or swap",
        Request::Write(Write::Table { .. }) => "DDL",
        _ if operation.client.kind == ClientKind::Backup => "scan of the restored backup",
        Request::Read { queries, .. } if queries.iter().all(Query::is_key_lookup) => "lookup",
        Request::Read { queries, .. } => match queries[..] {
            [Query::StoreTotals { .. }] => "scan of all lines",
            [Query::PricedLines { .. }, ..] => "join with changing prices",
            [Query::Table { .. }] => "scan of a temporary table",
            [Query::Events { .. }] => "scan of the events",
            _ => "scan",
        },
    }
}
