//! The comparison of a history with each promise. All checks are pure functions of the history.
//!
//! Each answer comes with its cut, and each acknowledged write with its commit id. The checks of
//! `baskets`, `totals`, `prices`, `counters` and `registers` require that an answer holds exactly the
//! writes in its cut. Those of `causality`, `sessions` and `tokenless` require that the cut is the right
//! one. A write without a response may or may not have happened, but only whole.

mod availability;
mod baskets;
mod causality;
mod convergence;
mod copies;
mod counters;
mod events;
mod feed;
mod held_commits;
mod prices;
mod registers;
mod requirements;
mod sessions;
mod stock;
mod stores;
mod tables;
#[cfg(test)]
mod tests;
mod tokenless;
mod totals;

use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

use crate::history::{Answer, ClientKind, Cut, History, Operation, Outcome, Query};

/// The promises, as `docs/guarantees.md` defines them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Promise {
    /// No acknowledged write is lost, nor any write that a query has shown.
    Durability,
    /// A running node accepts every insert and every write by key.
    WriteAvailability,
    /// A transaction is visible whole or not at all, and never after a rollback.
    Atomicity,
    /// An answer holds each row of its cut once, also of a resent basket, and no other row.
    ExactAnswers,
    /// A cut holds the dependencies of its commits, and a later write overrides what it has seen.
    CausalConsistency,
    /// The cuts of a session never decrease.
    MonotonicReads,
    /// A query reflects the acknowledged writes of the same client.
    ReadYourWrites,
    /// The writes of a client without a token become visible in the order of their acknowledgements.
    WriteOrder,
    /// All concurrent increments count.
    Increments,
    /// `system.conflicts` holds every value that a concurrent write has overwritten, and no resend.
    Conflicts,
    /// A query fails in time, with SQLSTATE 58R01 and the names of the missing data.
    NamedFailures,
    /// A query fails only if its data is unreachable.
    QueryAvailability,
    /// An answer that lacks old writes of other clients carries a notice with their region.
    StalenessNotices,
    /// Replicas become identical in time.
    Convergence,
    /// No process ends and no connection breaks without a fault.
    ProcessStability,
    /// A backup fails only if its data is unreachable, and restores to exactly its cut.
    Backups,
    /// A layout change never reduces the number of copies of a partition.
    Redundancy,
    /// A row disappears only after its retention period, and no expired or deleted row returns.
    Expiry,
    /// A cut holds a store's transactions whole, once and in order, and in the end all acknowledged ones.
    StoreDelivery,
    /// A local copy holds one cut of the store's rows, and all its acknowledged transactions.
    LocalCopies,
    /// A running store takes every transaction and answers every query, also while it is offline.
    StoreAvailability,
}

impl Promise {
    /// All promises.
    pub const ALL: [Self; 21] = [
        Self::Durability,
        Self::WriteAvailability,
        Self::Atomicity,
        Self::ExactAnswers,
        Self::CausalConsistency,
        Self::MonotonicReads,
        Self::ReadYourWrites,
        Self::WriteOrder,
        Self::Increments,
        Self::Conflicts,
        Self::NamedFailures,
        Self::QueryAvailability,
        Self::StalenessNotices,
        Self::Convergence,
        Self::ProcessStability,
        Self::Backups,
        Self::Redundancy,
        Self::Expiry,
        Self::StoreDelivery,
        Self::LocalCopies,
        Self::StoreAvailability,
    ];

    /// Returns false if `history` lacks the backup, the layout change or the stores that this promise is about.
    pub fn is_tested_by(self, history: &History) -> bool {
        match self {
            Self::Backups => history.backup_cut.is_some(),
            Self::Redundancy => !history.layout_changes.is_empty(),
            Self::StoreDelivery | Self::LocalCopies | Self::StoreAvailability => {
                !history.stores.sales.is_empty()
            }
            _ => true,
        }
    }
}

/// An event that contradicts a promise.
#[derive(Debug)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The milliseconds since the start of the run.
    pub time: u64,
    /// What was expected and what happened.
    pub description: String,
}

/// The time limits of the promises.
#[derive(Clone, Copy)]
pub struct Limits {
    /// Until the replicas are identical, after the writes and faults end.
    pub convergence_time: Duration,
    /// Until a query that cannot read its cut fails.
    pub failure_time: Duration,
    /// Until a running node accepts a connection and its token, or reports the state of a session.
    pub connect_time: Duration,
    /// Until a running node responds to any request.
    pub response_time: Duration,
    /// How long after its end a fault still justifies a failed query.
    pub fault_grace_time: Duration,
    /// The age from which a missing write needs a notice.
    pub staleness_time: Duration,
    /// Whether the delays that the probes have measured extend `failure_time` and `staleness_time`.
    pub adds_stalls: bool,
}

impl Limits {
    /// The limits in `docs/guarantees.md`, for a release build.
    pub const DOCUMENTED: Self = Self {
        convergence_time: Duration::from_secs(120),
        failure_time: Duration::from_secs(10),
        connect_time: Duration::from_secs(5),
        response_time: Duration::from_secs(30),
        fault_grace_time: Duration::from_secs(5),
        staleness_time: Duration::from_secs(15),
        adds_stalls: false,
    };

    /// Returns whether `times` last longer than `limit`.
    fn is_exceeded(&self, limit: Duration, history: &History, times: Range<u64>) -> bool {
        let overlaps = history.stalls.iter().map(|stall| {
            stall.end_time.min(times.end).saturating_sub(stall.start_time.max(times.start))
        });
        let deadline = times.start + convert_to_milliseconds(limit);
        times.end > deadline && !(self.adds_stalls && times.end <= deadline + overlaps.sum::<u64>())
    }
}

/// Returns all violations in `history`, in the order of their times.
pub fn check_history(history: &History, limits: Limits) -> Vec<Violation> {
    let mut report = Report::default();
    baskets::check_baskets(history, &mut report);
    totals::check_totals(history, &mut report);
    counters::check_counters(history, &mut report);
    registers::check_registers(history, limits, &mut report);
    stock::check_stock(history, &mut report);
    prices::check_prices(history, &mut report);
    tables::check_tables(history, limits, &mut report);
    feed::check_feed(history, &mut report);
    events::check_events(history, &mut report);
    causality::check_causality(history, limits, &mut report);
    tokenless::check_pooled_reads(history, limits, &mut report);
    let origins = sessions::index_commits(history, &mut report);
    sessions::check_sessions(history, limits, &origins, &mut report);
    availability::check_availability(history, limits, &origins, &mut report);
    convergence::check_convergence(history, limits, &mut report);
    copies::check_copies(history, limits, &mut report);
    stores::check_stores(&history.stores, &mut report);
    report.0.sort_by_key(|violation| violation.time);
    report.0
}

#[derive(Default)]
struct Report(Vec<Violation>);

impl Report {
    fn add_violation(&mut self, promise: Promise, time: u64, description: String) {
        self.0.push(Violation { promise, time, description });
    }

    fn add_operation(&mut self, promise: Promise, operation: &Operation, problem: impl Display) {
        self.add_violation(
            if operation.client.kind == ClientKind::Backup { Promise::Backups } else { promise },
            operation.end_time,
            format!("{problem}, in {}", describe_operation(operation)),
        );
    }
}

/// One query of a successful read.
struct Observation<'a> {
    read: &'a Operation,
    query: &'a Query,
    answer: &'a Answer,
    cut: &'a Cut,
}

/// Whether an answer must show a write.
#[derive(Clone, Copy, PartialEq, PartialOrd, Eq, Ord)]
enum Visibility {
    Forbidden,
    Optional,
    Required,
}

impl Observation<'_> {
    fn is_final(&self) -> bool {
        self.read.client.kind == ClientKind::Final
    }

    fn get_visibility(&self, write: &Operation) -> Visibility {
        if !write.may_commit() || write.start_time > self.read.end_time {
            return Visibility::Forbidden;
        }
        match write.get_commit().map(|commit| self.cut.contains(commit)) {
            _ if write.is_saved() && self.is_final() => Visibility::Required,
            Some(true) if write.is_saved() => Visibility::Required,
            Some(false) => Visibility::Forbidden,
            _ => Visibility::Optional,
        }
    }
}

fn list_observations(history: &History) -> impl Iterator<Item = Observation<'_>> {
    history.operations.iter().flat_map(list_read_observations)
}

fn list_read_observations(read: &Operation) -> Vec<Observation<'_>> {
    let Outcome::Answered { answers, cut } = &read.outcome else { return Vec::new() };
    let pairs = read.get_queries().iter().zip(answers);
    pairs.map(|(query, answer)| Observation { read, query, answer, cut }).collect()
}

fn describe_operation(operation: &Operation) -> String {
    let Operation { client, connection, node, start_time, end_time, request, .. } = operation;
    let commit = operation.get_commit().map(|id| format!(" as {}:{}", id.origin, id.sequence));
    format!(
        "[{start_time} to {end_time} ms, {:?} client {}/{connection} at n{node}: {request:?}{}]",
        client.kind,
        client.id,
        commit.unwrap_or_default()
    )
}

fn convert_to_milliseconds(duration: Duration) -> u64 {
    duration.as_millis() as u64
}
