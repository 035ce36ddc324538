//! The reports in which the tasks of one replica set tell each other how fast they scan.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_execution::{Executor, QueryId};
use rumordb_network::{ServiceId, TrafficClass};
use rumordb_types::{NodeId, PartitionId};
use serde::{Deserialize, Serialize};

use super::SharingPolicy;
use super::balance::Load;
use crate::wire::{decode_message, encode_message};

/// One-way: takes a [`ProgressReport`].
const PROGRESS_SERVICE: ServiceId = ServiceId(59);
/// The number of reports that a node keeps, for all queries together.
const MAX_REPORT_COUNT: usize = 512;

/// A query, and the hash of one of its scans.
pub(super) type ScanId = (QueryId, u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ProgressReport {
    pub scan: ScanId,
    pub partition: PartitionId,
    pub node: NodeId,
    pub load: Load,
}

/// The reports that one node has received.
#[derive(Default)]
pub(super) struct ProgressReports {
    /// It is unset if the node shares no scan.
    pub policy: OnceLock<SharingPolicy>,
    /// Each with its arrival time, newest first.
    reports: Mutex<VecDeque<(ProgressReport, Instant)>>,
}

impl ProgressReports {
    /// Returns the latest report on each partition of `scan`, extrapolated to the present.
    pub fn list_reports(&self, scan: ScanId) -> Vec<ProgressReport> {
        let reports = self.reports.lock();
        (reports.iter().filter(|(report, _)| report.scan == scan))
            .unique_by(|(report, _)| report.partition)
            .map(|&(report, time)| ProgressReport {
                load: report.load.extrapolate_by(time.elapsed()),
                ..report
            })
            .collect()
    }
}

/// Lets the tasks on the node of `executor` share their scans with other replicas.
pub fn start_scan_sharing(executor: &Arc<Executor>, policy: SharingPolicy) {
    let state = executor.get_node_state::<ProgressReports>();
    state.policy.get_or_init(|| policy);
    executor.get_network().register_message_handler(PROGRESS_SERVICE, move |_, message| {
        if let Ok(report) = decode_message(&message) {
            let mut reports = state.reports.lock();
            reports.truncate(MAX_REPORT_COUNT - 1);
            reports.push_front((report, Instant::now()));
        }
    });
}

/// A lost report only prevents sharing.
pub(super) fn send_report(executor: &Executor, nodes: &[NodeId], report: &ProgressReport) {
    let Ok(message) = encode_message(report) else { return };
    for &node in nodes {
        let network = executor.get_network();
        _ = network.send_message(node, TrafficClass::Query, PROGRESS_SERVICE, message.clone());
    }
}
