//! Tells all nodes which of them may have the only other copy of a write at this one.
//!
//! A node is reported before it gets a batch, and until its batches are stable. If the process of this
//! node exits, a lookup needs the answers of those nodes alone (`outages`). The set rarely changes.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::{CommitId, NodeId, VersionVector};
use serde::{Deserialize, Serialize};

use super::{ClientMessage, is_stable, send_message};
use crate::protocol::View;
use crate::protocol::context::Context;

/// A mirror stays in the reports for at least this long after its last batch.
const RETENTION_TIME: Duration = Duration::from_secs(30);

/// The mirrors of the sender.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MirrorReport {
    boot_id: u64,
    /// Counts the changes during the boot.
    version: u64,
    pub(super) mirrors: Vec<NodeId>,
    /// Whether the commits of earlier boots, whose mirrors are unknown, are stable.
    pub(super) is_complete: bool,
}

impl MirrorReport {
    pub(super) fn supersedes(&self, other: &Self) -> bool {
        self.boot_id == other.boot_id && self.version > other.version
    }
}

/// The source of this node's reports.
#[derive(Default)]
pub(in crate::protocol) struct MirrorReporter {
    pub report: MirrorReport,
    /// The commits that each mirror was sent, and the time of the last batch.
    mirrors: BTreeMap<NodeId, (VersionVector, Duration)>,
}

impl Context {
    /// Records that `node` is about to get the batch that ends at `end`.
    pub(in crate::protocol) fn add_mirror(&mut self, node: NodeId, end: CommitId) {
        let (commits, time) = self.mirror_reporter.mirrors.entry(node).or_default();
        commits.advance_origin(end.origin, end.sequence);
        *time = self.now;
        self.send_changed_mirror_report(false);
    }

    /// Reverses [`Self::add_mirror`] for `commit`, the last of its origin, which is never acknowledged.
    pub(in crate::protocol) fn remove_mirrored_commit(&mut self, commit: CommitId) {
        for (commits, _) in self.mirror_reporter.mirrors.values_mut() {
            let sequence = commits.remove_origin(commit.origin);
            commits.advance_origin(commit.origin, sequence.min(commit.sequence - 1));
        }
    }

    /// Stops reporting the mirrors that are no longer needed. `has_stable_boots` tells whether the
    /// commits of earlier boots are stable.
    pub(in crate::protocol) fn update_mirrors(&mut self, view: &View, has_stable_boots: bool) {
        self.mirror_reporter.mirrors.retain(|_, (commits, time)| {
            self.now < *time + RETENTION_TIME || !is_stable(view, commits)
        });
        let is_complete = &mut self.mirror_reporter.report.is_complete;
        let has_changed = std::mem::replace(is_complete, has_stable_boots) != has_stable_boots;
        self.send_changed_mirror_report(has_changed);
    }

    /// The nearest node is always reported, so that a node which writes rarely sends few reports.
    fn send_changed_mirror_report(&mut self, has_changed: bool) {
        let MirrorReporter { report, mirrors } = &mut self.mirror_reporter;
        let nearest = self.peers.neighbors.first();
        let nodes = nearest.into_iter().chain(mirrors.keys().filter(|&node| Some(node) != nearest));
        if !has_changed && nodes.clone().eq(&report.mirrors) {
            return;
        }
        report.mirrors = nodes.copied().collect();
        report.version += 1;
        if report.boot_id == 0 {
            report.boot_id = self.open_origins.first().map_or(0, |origin| origin.get_boot_id());
        }
        for node in self.peers.list_live_neighbors().collect::<Vec<_>>() {
            self.send_mirror_report(node);
        }
    }

    pub(in crate::protocol) fn send_mirror_report(&mut self, node: NodeId) {
        send_message(self, node, ClientMessage::MirrorReport(self.mirror_reporter.report.clone()));
    }
}
