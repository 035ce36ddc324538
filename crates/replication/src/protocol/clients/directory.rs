//! At which other nodes each client writes.
//!
//! Announcements keep the directory complete, except when their sender stops waiting for this node:
//!
//! - This node was stopped or paused. It then *loads* the directory: the next lookup requests the
//!   clients of all nodes, and waits for the replies.
//! - The network is partitioned. So a node that is down counts as *unknown* until it has returned and
//!   sent its clients. No lookup waits for that, but each reports the unknown nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rumordb_types::{ClientId, NodeId, VersionVector};

use super::{
    ANNOUNCEMENT_TIMEOUT, ClientMessage, OverdueNodes, REQUEST_TIMEOUT, is_stable, scale_timeout,
    send_message,
};
use crate::protocol::View;
use crate::protocol::context::Context;

/// Only a lookup removes an entry, so those of clients that never connect here accumulate. The
/// directory is loaded anew after this many additions.
const MAX_ADDITION_COUNT: usize = 50_000;

/// The summary of the directory that sessions read without a request to the state machine.
#[derive(Debug, Default)]
pub struct RemoteWriters(Mutex<Summary>);

#[derive(Debug, Default)]
struct Summary {
    clients: BTreeSet<ClientId>,
    /// `clients` is complete before this time. After a pause, a session may run before the state
    /// machine does.
    expiry_time: Duration,
}

impl RemoteWriters {
    /// Returns whether `client` may have writes at another node that are not stable at time `now`.
    pub fn may_contain(&self, client: ClientId, now: Duration) -> bool {
        let summary = self.0.lock();
        now >= summary.expiry_time || summary.clients.contains(&client)
    }
}

/// The record that one client writes at one node.
pub(super) struct Entry {
    /// When this node last learned that.
    pub update_time: Duration,
    /// The nodes to ask while the node is silent, once a lookup has asked all nodes.
    pub mirrors: Option<Vec<NodeId>>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Unloaded,
    Loading {
        deadline: Duration,
    },
    Loaded,
}

#[derive(Default)]
pub(super) struct Directory {
    pub summary: Arc<RemoteWriters>,
    entries: BTreeMap<(ClientId, NodeId), Entry>,
    addition_count: usize,
    state: State,
    /// The id of the request to each unknown node.
    unknown_nodes: BTreeMap<NodeId, u64>,
    next_request_time: Duration,
    /// The commits whose clients each node has forgotten, until they are stable here.
    unattributed_commits: BTreeMap<NodeId, VersionVector>,
    /// This node was paused if the state machine does not run again before this time.
    pause_deadline: Duration,
}

impl Directory {
    pub fn is_loading(&self) -> bool {
        self.state != State::Loaded
    }

    pub fn list_entries(&self, client: ClientId) -> impl Iterator<Item = (NodeId, &Entry)> {
        let entries = self.entries.range((client, NodeId(0))..=(client, NodeId(u16::MAX)));
        entries.map(|(&(_, node), entry)| (node, entry))
    }

    pub fn get_entry(&mut self, client: ClientId, node: NodeId) -> Option<&mut Entry> {
        self.entries.get_mut(&(client, node))
    }

    /// Iterates over the nodes at which any client may have writes without an entry.
    pub fn list_incomplete_nodes<'a>(
        &'a self,
        context: &'a Context,
    ) -> impl Iterator<Item = NodeId> {
        let nodes = self.unknown_nodes.keys().chain(self.unattributed_commits.keys());
        nodes.chain(&context.topology.recently_removed_nodes).copied()
    }

    pub fn add_writers(
        &mut self,
        context: &Context,
        writers: impl IntoIterator<Item = (ClientId, NodeId)>,
    ) {
        for (client, node) in writers.into_iter().filter(|&(_, node)| node != context.node) {
            let entry = Entry { update_time: context.now, mirrors: None };
            if self.entries.insert((client, node), entry).is_none() {
                self.addition_count += 1;
                self.summary.0.lock().clients.insert(client);
            }
        }
    }

    pub fn remove_entry(&mut self, client: ClientId, node: NodeId) {
        self.entries.remove(&(client, node));
        if self.list_entries(client).next().is_none() {
            self.summary.0.lock().clients.remove(&client);
        }
    }

    pub fn handle_reply(&mut self, node: NodeId, id: u64, unattributed: VersionVector) {
        if self.unknown_nodes.get(&node) == Some(&id) {
            self.unknown_nodes.remove(&node);
            self.unattributed_commits.insert(node, unattributed);
        }
    }

    pub fn invalidate_down_nodes(&mut self, context: &mut Context) {
        if self.state != State::Unloaded {
            let (id, peers) = (context.generate_id(), &context.peers);
            let down_nodes = peers.neighbors.iter().filter(|&&node| peers.is_down(node));
            self.unknown_nodes.extend(down_nodes.map(|&node| (node, id)));
        }
    }

    pub fn expedite_requests(&mut self) {
        self.next_request_time = Duration::ZERO;
    }

    /// Requests the clients of the unknown nodes. Only with `has_lookups` does a load start.
    pub fn advance_requests(
        &mut self,
        context: &mut Context,
        view: &View,
        overdue_nodes: &mut OverdueNodes,
        has_lookups: bool,
    ) {
        self.advance_state(context, overdue_nodes, has_lookups);
        if self.state == State::Unloaded {
            return;
        }
        // A node that has missed a deadline may be cut off. Its reply also ends its silence.
        overdue_nodes.0.retain(|&node| !context.peers.is_down(node));
        for &node in &overdue_nodes.0 {
            self.unknown_nodes.entry(node).or_insert_with(|| context.generate_id());
        }
        if !self.unknown_nodes.is_empty() && context.is_due(self.next_request_time) {
            self.next_request_time = context.start_timer(scale_timeout(context, REQUEST_TIMEOUT));
            self.unknown_nodes.retain(|&node, _| !context.peers.states.removed.contains(node));
            for (&node, &id) in &self.unknown_nodes {
                if !context.peers.is_down(node) {
                    send_message(context, node, ClientMessage::DirectoryRequest { id });
                }
            }
        }
        self.unattributed_commits.retain(|_, commits| !is_stable(view, commits));

        // The rest of the sender's timeout covers the transit of its announcement.
        let pause_threshold = scale_timeout(context, ANNOUNCEMENT_TIMEOUT) * 3 / 4;
        self.pause_deadline = context.now + pause_threshold;
        context.start_timer(pause_threshold / 2);
        let is_complete = self.list_incomplete_nodes(context).next().is_none();
        self.summary.0.lock().expiry_time =
            if is_complete { self.pause_deadline } else { Duration::ZERO };
    }

    fn advance_state(
        &mut self,
        context: &mut Context,
        overdue_nodes: &mut OverdueNodes,
        has_lookups: bool,
    ) {
        if self.addition_count > MAX_ADDITION_COUNT && !has_lookups {
            *self.summary.0.lock() = Summary::default();
            *self = Self { summary: self.summary.clone(), ..Self::default() };
        }
        if context.now >= self.pause_deadline {
            self.state = State::Unloaded;
        }
        if self.state == State::Unloaded && has_lookups {
            let id = context.generate_id();
            self.unknown_nodes = context.peers.neighbors.iter().map(|&node| (node, id)).collect();
            let deadline = context.now + scale_timeout(context, REQUEST_TIMEOUT);
            self.state = State::Loading { deadline };
            self.expedite_requests();
        }
        if let State::Loading { deadline } = self.state
            && (self.unknown_nodes.keys().all(|&node| overdue_nodes.is_silent(context, node))
                || context.is_due(deadline))
        {
            overdue_nodes.0.extend(self.unknown_nodes.keys());
            (self.state, self.addition_count) = (State::Loaded, 0);
        }
    }
}
