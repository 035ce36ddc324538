//! Finds the replicas that lack commits which must survive the removal of dead nodes.
//!
//! The last commits of a dead node may never have been replicated, and are given up with it. A frontier
//! lists a node as lagging whether it lacks only those or also earlier ones, which the logs have dropped.
//! So all reachable nodes report, for one origin after another, what they hold and know to be replicated.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::{NodeId, OriginId};

use super::LayoutChange;
use crate::LayoutRequest;
use crate::protocol::context::Context;
use crate::protocol::frontier::Entry;
use crate::protocol::node_set::NodeSet;
use crate::protocol::release::Release;
use crate::protocol::sealing::Inventory;
use crate::protocol::{Message, Protocol, RequestId};

const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// If a node that is not down has not answered after this long, no commit is given up.
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct RemovalCheck {
    request: (RequestId, LayoutRequest),
    /// The nodes that lack commits which must survive.
    incomplete_nodes: NodeSet,
    /// The remaining entries whose last commits may be given up. `round` concerns the last.
    entries: Vec<(OriginId, Entry)>,
    round: Option<InventoryRound>,
}

struct InventoryRound {
    id: u64,
    inventories: BTreeMap<NodeId, Inventory>,
    send_time: Duration,
    deadline: Duration,
}

impl LayoutChange {
    pub fn record_inventory(&mut self, node: NodeId, id: u64, inventory: &Inventory) {
        let rounds = self.removal_checks.iter_mut().filter_map(|check| check.round.as_mut());
        for round in rounds.filter(|round| round.id == id) {
            round.inventories.insert(node, inventory.clone());
        }
    }
}

impl Protocol {
    /// Decides on `request`, which is refused if each lagging node counts as incomplete.
    pub(super) fn start_removal_check(&mut self, id: RequestId, request: LayoutRequest) {
        let (mut incomplete_nodes, mut entries) = (NodeSet::default(), Vec::new());
        for (origin, entry) in self.gossiper.get_frontier().iter() {
            if !self.context.peers.is_down(origin.get_node())
                || self.checkpointer.release.get_replicated_sequence(origin) >= entry.sequence
            {
                incomplete_nodes.unite(&entry.lagging);
            } else if !entry.lagging.is_empty() {
                entries.push((origin, entry.clone()));
            }
        }
        if let result @ Err(_) =
            self.apply_layout_request(request.clone(), incomplete_nodes.clone())
        {
            return self.finish_layout_request(id, result);
        }
        let check = RemovalCheck { request: (id, request), incomplete_nodes, entries, round: None };
        self.layout_change.removal_checks.push(check);
    }

    pub(super) fn advance_removal_checks(&mut self) {
        for mut check in std::mem::take(&mut self.layout_change.removal_checks) {
            if check.advance_rounds(&mut self.context, &self.checkpointer.release) {
                let (id, request) = check.request;
                let result = self.apply_layout_request(request, check.incomplete_nodes);
                self.finish_layout_request(id, result);
            } else {
                self.layout_change.removal_checks.push(check);
            }
        }
    }
}

impl RemovalCheck {
    /// Asks for the missing inventories, and returns whether `incomplete_nodes` is final.
    fn advance_rounds(&mut self, context: &mut Context, release: &Release) -> bool {
        while let Some((origin, entry)) = self.entries.last() {
            let round = self.round.get_or_insert_with(|| InventoryRound {
                id: context.generate_id(),
                inventories: BTreeMap::new(),
                send_time: Duration::ZERO,
                deadline: context.now + REPLY_TIMEOUT,
            });
            let mut nodes: Vec<_> = context.peers.list_live_neighbors().collect();
            nodes.push(context.node);
            nodes.retain(|node| !round.inventories.contains_key(node));
            if nodes.is_empty() {
                let replicated_sequence = release.get_replicated_sequence(*origin);
                let nodes = round.collect_incomplete_nodes(context, entry, replicated_sequence);
                self.incomplete_nodes.unite(&nodes);
                self.entries.pop();
                self.round = None;
            } else if context.is_due(round.deadline) {
                self.entries
                    .drain(..)
                    .for_each(|(_, entry)| self.incomplete_nodes.unite(&entry.lagging));
            } else {
                if context.is_due(round.send_time) {
                    round.send_time = context.start_timer(RESEND_INTERVAL);
                    let message = Message::InventoryRequest { id: round.id, origin: *origin };
                    nodes
                        .into_iter()
                        .for_each(|node| context.send_control_message(node, message.clone()));
                }
                return false;
            }
        }
        true
    }
}

impl InventoryRound {
    /// Returns the lagging nodes of `entry` that are not known to hold its replicated commits. This node
    /// knows those up to `known_sequence` to be replicated.
    fn collect_incomplete_nodes(
        &self,
        context: &Context,
        entry: &Entry,
        known_sequence: u64,
    ) -> NodeSet {
        let reported = self.inventories.values().map(|inventory| inventory.replicated_sequence);
        let required_sequence = reported.fold(known_sequence, u64::max).min(entry.sequence);
        let is_complete = |node: NodeId| {
            self.inventories.get(&node).map_or(required_sequence == 0, |inventory| {
                let mut partitions = context.topology.layout.list_node_partitions(node);
                partitions.all(|partition| {
                    let mut sequences = inventory.replica_sequences.iter();
                    sequences
                        .any(|&(id, sequence)| id == partition.id && sequence >= required_sequence)
                })
            })
        };
        let nodes = context.topology.list_nodes();
        nodes.filter(|&node| entry.lagging.contains(node) && !is_complete(node)).collect()
    }
}
