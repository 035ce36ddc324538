//! Throughout a layout change, each key hash has three replicas that hold its rows.

use super::availability::{list_recent_faults, list_unreachable_nodes};
use super::{Limits, Promise, Report};
use crate::history::{History, REPLICA_COUNT, ReplicaSample, StoredReplica};

/// A replica has at least this share of its expected rows. The rest allows for the variance of the
/// key hash, and for deletions.
const MIN_ROW_SHARE: f64 = 0.8;

pub(super) fn check_copies(history: &History, limits: Limits, report: &mut Report) {
    for change in &history.layout_changes {
        let samples = &history.replica_samples;
        let earlier_sample = samples.iter().rfind(|sample| sample.end_time <= change.start_time);
        let earlier_replicas = earlier_sample.iter().flat_map(|sample| &sample.replicas);
        let total_row_count = earlier_replicas.map(estimate_total_row_count).min().unwrap_or(0);
        let times = change.start_time..=change.end_time.unwrap_or(u64::MAX);
        for sample in samples.iter().filter(|sample| times.contains(&sample.start_time)) {
            if let Some(hash) = find_hash_without_copies(history, sample, total_row_count, limits) {
                let problem = format!(
                    "the hash {hash} lacks a copy of its share of {total_row_count} rows in {sample:?}"
                );
                report.add_violation(Promise::Redundancy, sample.end_time, problem);
            }
        }
    }
}

/// Extrapolates the row count of `replica` to all hashes.
fn estimate_total_row_count(replica: &StoredReplica) -> u64 {
    let share = (replica.hashes.end() - replica.hashes.start()) as f64 / u64::MAX as f64;
    (replica.row_count as f64 / share) as u64
}

/// A node that a fault hides from the sample, or has emptied, counts as a copy of every hash.
fn find_hash_without_copies(
    history: &History,
    sample: &ReplicaSample,
    total_row_count: u64,
    limits: Limits,
) -> Option<u64> {
    let faults = list_recent_faults(history, sample.start_time..sample.end_time, limits);
    let mut excused_nodes = list_unreachable_nodes(history, &faults, sample.node);
    if excused_nodes.contains(&sample.node) {
        return None;
    }
    excused_nodes.retain(|node| {
        sample.replicas.iter().all(|replica| replica.node != *node)
            || faults.iter().any(|fault| fault.kind.affects_disk() && fault.nodes.contains(node))
    });
    let is_filled = |replica: &&StoredReplica| {
        estimate_total_row_count(replica) as f64 >= MIN_ROW_SHARE * total_row_count as f64
    };
    sample.replicas.iter().map(|replica| *replica.hashes.start()).find(|hash| {
        let copies = sample.replicas.iter().filter(|replica| replica.hashes.contains(hash));
        copies.filter(is_filled).count() + excused_nodes.len() < REPLICA_COUNT
    })
}
