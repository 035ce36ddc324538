//! Estimates of the wall clocks of the nodes at which clients write.
//!
//! A commit cannot learn the timestamps of its client's writes at a node that does not answer. If the
//! clock of that node is ahead, the commit takes its time, and so still follows them in the replay.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::{HybridTimestamp, NodeId};

use crate::protocol::context::Context;

/// The last wall-clock time that each node has reported, and the monotonic time of its arrival.
#[derive(Default)]
pub(super) struct WriterClocks(BTreeMap<NodeId, (u64, Duration)>);

impl WriterClocks {
    pub fn record_time(&mut self, context: &Context, node: NodeId, unix_microseconds: u64) {
        self.0.insert(node, (unix_microseconds, context.now));
    }

    /// Returns the highest current time of `nodes`, if that is ahead of this node's. It is too low by the
    /// delay of the report.
    pub fn estimate_later_time(
        &self,
        context: &Context,
        nodes: &[NodeId],
    ) -> Option<HybridTimestamp> {
        let reports = nodes.iter().filter_map(|node| self.0.get(node));
        let times = reports.map(|&(time, arrival_time)| {
            time.saturating_add(context.now.saturating_sub(arrival_time).as_micros() as u64)
        });
        times.max().filter(|&time| time > context.unix_microseconds).map(HybridTimestamp)
    }
}
