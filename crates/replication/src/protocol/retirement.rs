//! Moves the entries of closed and idle origins into a base, so that messages do not grow with
//! restarts, or with the origins that a load or a failover has used.
//!
//! The node with the lowest id adds a layer (`bases`). Gossip names the newest base and the nodes that
//! have stored it, and a node that lacks it asks the sender. A base is used only once all nodes have
//! stored it, so only a new node or one with an old disk can fail to decode a message or a token.
//! The next layer waits for that too, so every parent is usable.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rumordb_types::{NodeId, OriginId};
use serde::{Deserialize, Serialize};

use super::bases::{BaseId, Bases, Layers};
use super::context::Context;
use super::frontier::Frontier;
use super::message::Gossip;
use super::node_set::NodeSet;
use super::{Action, Lane, Message};

const CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// An origin that may still be open is retired after this long without a commit.
const IDLE_TIME: Duration = Duration::from_secs(20);
/// Layers are never dropped, so each retirement of an origin multiplies its next wait by this.
const IDLE_TIME_FACTOR: u32 = 4;
const MIN_LAYER_SIZE: usize = 8;
const REQUEST_INTERVAL: Duration = Duration::from_millis(200);

/// [`Gossip`] as it travels: its frontier has only the entries that differ from `base`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactGossip {
    gossip: Gossip,
    base: BaseId,
    adoption: Adoption,
}

/// The newest base that a node has stored, and all nodes that are known to have stored it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Adoption {
    id: BaseId,
    nodes: NodeSet,
}

/// A base, and the entries that differ from it.
type CompactFrontier = (BaseId, Arc<Frontier>);

pub(super) struct Retirement {
    pub bases: Arc<Bases>,
    adoption: Adoption,
    /// Whether `adoption` has changed since the last call of [`Self::advance_adoption`].
    is_changed: bool,
    /// The sequence of each origin that differs from the base, and the first check that found it.
    candidates: BTreeMap<OriginId, (u64, Duration)>,
    /// The last frontier that was sent, and its compact form. A recovering node's peers all ask for it.
    last_compaction: Option<(Arc<Frontier>, CompactFrontier)>,
    check_time: Duration,
    request_time: Duration,
}

impl Retirement {
    pub fn new(layers: Layers) -> Self {
        let id = layers.get_parent_id(layers.get_newest_id());
        let (adoption, is_changed, candidates, check_time, request_time) = Default::default();
        let bases = Arc::new(Bases::new(layers, id));
        Self {
            bases,
            adoption,
            is_changed,
            candidates,
            last_compaction: None,
            check_time,
            request_time,
        }
    }

    /// Replaces each [`Message::Gossip`] among `actions` by its compact form.
    pub fn compact_messages(&mut self, actions: &mut [Action]) {
        for action in actions {
            if let Action::Send(_, _, message) = action
                && let Message::Gossip(gossip) = message
            {
                self.last_compaction.take_if(|(last, _)| !Arc::ptr_eq(last, &gossip.frontier));
                let compact =
                    || (gossip.frontier.clone(), self.bases.compact_frontier(&gossip.frontier));
                let (base, frontier) = self.last_compaction.get_or_insert_with(compact).1.clone();
                let (gossip, adoption) =
                    (Gossip { frontier, ..gossip.clone() }, self.adoption.clone());
                *message =
                    Message::CompactGossip(Box::new(CompactGossip { gossip, base, adoption }));
            }
        }
    }

    /// Handles a message about bases, or returns it. Compact gossip is returned in its full form.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: Message,
    ) -> Option<Message> {
        match message {
            Message::CompactGossip(compact) => {
                return self.expand_gossip(context, sender, *compact);
            }
            Message::LayersRequest => self.send_layers(context, sender),
            Message::Layers(layers) => Arc::make_mut(&mut self.bases).layers.merge(&layers),
            other => return Some(other),
        }
        None
    }

    pub fn send_layers(&self, context: &mut Context, receiver: NodeId) {
        if self.bases.layers.get_newest_id() != BaseId::default() {
            context.send_control_message(receiver, Message::Layers(self.bases.layers.clone()));
        }
    }

    fn expand_gossip(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        CompactGossip { gossip, base, adoption }: CompactGossip,
    ) -> Option<Message> {
        if adoption.id == self.adoption.id {
            let previous = self.adoption.nodes.clone();
            self.adoption.nodes.unite(&adoption.nodes);
            self.is_changed |= self.adoption.nodes != previous;
        }
        let is_known = [base, adoption.id].iter().all(|&id| self.bases.layers.contains(id));
        if !is_known && context.now >= self.request_time {
            self.request_time = context.now + REQUEST_INTERVAL;
            context.send_control_message(sender, Message::LayersRequest);
        }
        let frontier = self.bases.expand_frontier(base, gossip.frontier)?;
        Some(Message::Gossip(Gossip { frontier, ..gossip }))
    }

    /// Records that the base `stored_id` is durable here, and uses it once it is everywhere. Returns
    /// whether there is a change to gossip.
    pub fn advance_adoption(&mut self, context: &Context, stored_id: BaseId) -> bool {
        if stored_id > self.adoption.id {
            self.adoption = Adoption { id: stored_id, nodes: [context.node].into_iter().collect() };
            self.is_changed = true;
        }
        let Adoption { id, nodes } = &self.adoption;
        if self.bases.id != *id {
            let is_complete = context.topology.list_nodes().all(|node| nodes.contains(node));
            let usable_id = if is_complete { *id } else { self.bases.layers.get_parent_id(*id) };
            if usable_id > self.bases.id {
                self.bases = Arc::new(Bases::new(self.bases.layers.clone(), usable_id));
                self.last_compaction = None;
            }
        }
        std::mem::take(&mut self.is_changed)
    }

    /// Adds a layer of the origins that have not changed in `frontier` for long enough.
    pub fn retire_idle_origins(&mut self, context: &mut Context, frontier: &Frontier) {
        if context.topology.list_nodes().next() != Some(context.node)
            || self.bases.id != self.bases.layers.get_newest_id()
            || !context.is_due(self.check_time)
        {
            return;
        }
        self.check_time = context.start_timer(CHECK_INTERVAL);
        let layer = self.select_idle_origins(context.now, frontier);
        if layer.iter().count() >= MIN_LAYER_SIZE {
            Arc::make_mut(&mut self.bases).layers.add_layer(layer);
        }
    }

    /// Returns the entries to retire. An origin counts as closed once its node has written in the same
    /// lane with another boot id. A wrong choice costs one entry in each message.
    fn select_idle_origins(&mut self, now: Duration, frontier: &Frontier) -> Frontier {
        let get_writer = |origin: OriginId| (origin.get_node(), Lane::of_origin(origin));
        let mut last_writes = BTreeMap::new();
        for (origin, entry) in frontier.iter() {
            let last_write = last_writes.entry(get_writer(origin)).or_default();
            *last_write = (entry.timestamp, origin.get_boot_id()).max(*last_write);
        }
        let previous = std::mem::take(&mut self.candidates);
        // Without any writes, frontiers hardly travel, and a new layer would cost more than it saves.
        let has_recent_writes = previous.values().any(|&(_, time)| now - time < IDLE_TIME / 2);
        let idle = frontier.iter().filter(|&(origin, entry)| {
            let retired = self.bases.frontier.get_entry(origin);
            if !entry.lagging.is_empty()
                || retired.is_some_and(|old| old.sequence == entry.sequence)
            {
                return false;
            }
            let unchanged =
                previous.get(&origin).filter(|(sequence, _)| *sequence == entry.sequence);
            let change_time = unchanged.map_or(now, |&(_, time)| time);
            self.candidates.insert(origin, (entry.sequence, change_time));
            let is_closed = origin.get_boot_id() != last_writes[&get_writer(origin)].1;
            let factor = IDLE_TIME_FACTOR.saturating_pow(self.bases.layers.count_entries(origin));
            let idle_time = factor * if is_closed { CHECK_INTERVAL } else { IDLE_TIME };
            (is_closed || has_recent_writes) && now - change_time >= idle_time
        });
        idle.collect()
    }
}
