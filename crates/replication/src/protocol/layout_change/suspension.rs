//! Suspends a member that has been down for long, so that its replicas are rebuilt without an operator.
//!
//! Each node *approves* the candidates (`layout_state::suspension`) whose replicas its disk could take.
//! A report round (`completeness`) carries the intersection of the approvals of its nodes. A node
//! suspends a member that has been its candidate for the timeout, once a round of all reachable members
//! approves it. So neither a single failed link nor a suspension that would fill a disk moves any data.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::NodeId;

use crate::protocol::{Lane, Protocol};
use crate::worker::Job;

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);

pub(in crate::protocol) struct Suspender {
    timeout: Duration,
    /// The time since which each member has been a candidate.
    candidate_times: BTreeMap<NodeId, Duration>,
    /// When the disk is next measured. It is `None` while that job runs.
    measurement_time: Option<Duration>,
}

impl Suspender {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, candidate_times: BTreeMap::new(), measurement_time: Some(Duration::ZERO) }
    }
}

impl Protocol {
    /// Must follow each change of the nodes that are down, and of the layout state.
    pub(in crate::protocol) fn update_suspension_candidates(&mut self) {
        let Self { context, suspender, .. } = self;
        let is_down = |node| context.peers.is_down(node);
        let candidates = context.topology.state.list_suspension_candidates(is_down);
        suspender.candidate_times.retain(|node, _| candidates.contains(node));
        for node in candidates {
            suspender.candidate_times.entry(node).or_insert(context.now);
        }
        self.gossiper.approved_suspensions = Default::default();
    }

    /// Approves the candidates whose suspension gives this node at most `spare_replica_count` replicas.
    pub(in crate::protocol) fn handle_disk_measurement(&mut self, spare_replica_count: usize) {
        let Self { context, suspender, .. } = self;
        let state = &context.topology.state;
        let has_space = |&node: &NodeId| {
            state.current.partitions.len() <= spare_replica_count
                || state.count_rebuilt_replicas(node, context.node) <= spare_replica_count
        };
        let candidates = suspender.candidate_times.keys().copied();
        self.gossiper.approved_suspensions = candidates.filter(has_space).collect();
        suspender.measurement_time = Some(context.now + MEASUREMENT_INTERVAL);
    }

    pub(super) fn advance_suspensions(&mut self) {
        let Self { context, suspender, .. } = self;
        if suspender.candidate_times.is_empty() || self.layout_change.pending.is_some() {
            return;
        }
        if suspender.measurement_time.take_if(|time| context.is_due(*time)).is_some() {
            context.run_job(Lane::Live, Job::MeasureDisk);
        }
        let round = &self.gossiper.get_state().reports;
        let is_due = |&(&node, time): &(&NodeId, &Duration)| {
            round.approved_suspensions.contains(node)
                && time.saturating_add(suspender.timeout) <= context.now
        };
        if let Some((&node, _)) = suspender.candidate_times.iter().find(is_due)
            && context.peers.list_live_neighbors().all(|other| round.nodes.contains(other))
            && self.gossiper.approved_suspensions.contains(node)
        {
            let name = context.topology.get_node_name(node);
            tracing::warn!(node = name, "suspending a node that is down, to rebuild its replicas");
            self.update_state(|state| state.suspend_node(node));
        }
    }
}
