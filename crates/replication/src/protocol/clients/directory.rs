//! At which other nodes each client writes.
//!
//! Announcements keep the directory complete, except when their sender stops waiting for this node:
//!
//! - This node was stopped or paused. It then *loads* the directory: the next lookup requests the
//!   clients of all nodes, and waits for the replies.
//! - The network is partitioned. So a node that is down, or whose read lease has ended, counts as
//!   *unknown* until it has sent its clients. No lookup waits for that, but each reports the unknown nodes.
//!
//! An entry is *dormant* once its node has replied that the client is no longer active, or its process has
//! ended. The next write there is announced, so lookups skip the entry, except while that node is unknown.
//! The entries are also stored, for a node that restarts behind a partition.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rumordb_types::{ClientId, NodeId, VersionVector};

use super::listing::DirectoryCursor;
use super::lookup::MirrorSearch;
use super::outages::Outages;
use super::read_leases::HeldLeases;
use super::{
    ANNOUNCEMENT_TIMEOUT, Access, ClientMessage, OverdueNodes, REQUEST_TIMEOUT,
    compute_retry_delay, is_stable, scale_timeout, send_message,
};
use crate::protocol::context::{Context, compute_repetition_interval};
use crate::protocol::node_set::NodeSet;
use crate::protocol::{Lane, View};
use crate::worker::Job;

/// Entries accumulate, so the directory is loaded anew after this many additions.
const MAX_ADDITION_COUNT: usize = 50_000;

/// A client counts as a writer at a node for this long after its entry has become dormant.
const DORMANT_RETENTION_TIME: Duration = Duration::from_secs(3600);

/// After a start or a pause, reads wait this long for the nodes that are up. Their connections may have
/// to be opened again, and this node may lack any entry.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// The time from a new entry until the entries are stored.
const STORE_DELAY: Duration = Duration::from_millis(200);

/// The read leases are renewed for this long after a read.
const LEASE_RETENTION_TIME: Duration = Duration::from_secs(60);

/// The summary of the directory that sessions read without a request to the state machine.
#[derive(Debug, Default)]
pub struct RemoteWriters(Mutex<Summary>);

#[derive(Debug, Default)]
struct Summary {
    clients: BTreeSet<ClientId>,
    /// `clients` is complete before this time. After a pause, a session may run before the state
    /// machine does.
    expiry_time: Duration,
    /// When the first read lease ends.
    lease_end_time: Duration,
    last_read_time: Option<Duration>,
}

impl RemoteWriters {
    /// Returns whether `client` may have writes at another node that are not stable at time `now`.
    pub fn may_contain(&self, client: ClientId, access: Access, now: Duration) -> bool {
        let mut summary = self.0.lock();
        let mut expiry_time = summary.expiry_time;
        if access == Access::Read {
            summary.last_read_time = Some(now);
            expiry_time = expiry_time.min(summary.lease_end_time);
        }
        now >= expiry_time || summary.clients.contains(&client)
    }
}

/// The record that one client writes at one node.
pub(super) struct Entry {
    /// When this node last learned that.
    pub update_time: Duration,
    /// When it first did, since the entry last expired.
    pub creation_time: Duration,
    /// The last request to all nodes in place of that node.
    pub mirror_search: Option<MirrorSearch>,
    /// When the entry stops counting, if it is dormant.
    expiry_time: Option<Duration>,
}

impl Entry {
    fn new(now: Duration, expiry_time: Option<Duration>) -> Self {
        Self { update_time: now, creation_time: now, mirror_search: None, expiry_time }
    }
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
    /// It is `None` if the leases have ended because no read needed them.
    pub leases: Option<HeldLeases>,
    /// The nodes that have answered this boot.
    answered_nodes: BTreeSet<NodeId>,
    entries: BTreeMap<(ClientId, NodeId), Entry>,
    addition_count: usize,
    /// The cursor of the last reply of each node. `entries` has all that it covers.
    cursors: BTreeMap<NodeId, DirectoryCursor>,
    state: State,
    /// The id of the request to each unknown node.
    unknown_nodes: BTreeMap<NodeId, u64>,
    pub outages: Outages,
    /// For each unknown node that has been asked, the number of retries and the time of the next.
    retries: BTreeMap<NodeId, (u32, Duration)>,
    next_request_time: Duration,
    /// The commits whose clients each node has forgotten, until they are stable here.
    unattributed_commits: BTreeMap<NodeId, VersionVector>,
    /// This node was paused if the state machine does not run again before this time.
    pause_deadline: Duration,
    /// The end of [`RECONNECTION_TIMEOUT`] after the start or the latest pause.
    reconnection_deadline: Duration,
    /// Whether this boot has started a load. The first one needs no lookup.
    has_started_load: bool,
    /// When the entries are stored, if some are new.
    store_time: Option<Duration>,
}

impl Directory {
    /// Returns whether each node is either unknown or has all its clients in the directory.
    pub fn is_usable(&self, context: &mut Context, access: Access) -> bool {
        self.state == State::Loaded
            && (access == Access::Commit
                || context.now < self.get_lease_end_time() && self.has_reconnected(context))
    }

    fn has_reconnected(&self, context: &mut Context) -> bool {
        // The mirror of a single unknown node has reported its clients.
        self.unknown_nodes.len() <= 1
            || self.unknown_nodes.keys().all(|&node| context.peers.is_down(node))
            || context.is_due(self.reconnection_deadline)
    }

    fn get_lease_end_time(&self) -> Duration {
        self.leases.as_ref().map_or(Duration::ZERO, |leases| leases.first_end_time)
    }

    /// Returns whether all nodes have sent the writes at this node that they mirror.
    pub fn has_all_mirrored_tokens(&self) -> bool {
        self.unknown_nodes.keys().all(|node| self.answered_nodes.contains(node))
    }

    fn list_entries(&self, client: ClientId) -> impl Iterator<Item = (NodeId, &Entry)> {
        let entries = self.entries.range((client, NodeId(0))..=(client, NodeId(u16::MAX)));
        entries.map(|(&(_, node), entry)| (node, entry))
    }

    /// Returns the nodes that a lookup for `access` asks about `client`. A commit skips the dormant
    /// entry of a node that is down while all its possible mirrors answer: they relay its announcements.
    pub fn list_writers(
        &self,
        context: &Context,
        client: ClientId,
        (access, includes_dormant): (Access, bool),
        overdue_nodes: &OverdueNodes,
    ) -> Vec<NodeId> {
        let has_silent_mirror = |node| {
            let mirrors = self.outages.list_possible_mirrors(context, node);
            mirrors.into_iter().any(|mirror| overdue_nodes.is_silent(context, mirror))
        };
        let may_have_missed_announcement = |node| {
            self.unknown_nodes.contains_key(&node)
                && (access == Access::Read
                    || !context.peers.is_down(node)
                    || has_silent_mirror(node))
        };
        let is_asked = |node| includes_dormant || may_have_missed_announcement(node);
        let entries = self.list_entries(client).filter(|&(node, entry)| {
            entry.expiry_time.is_none_or(|time| context.now < time && is_asked(node))
        });
        entries.map(|(node, _)| node).collect()
    }

    pub fn get_entry(&self, client: ClientId, node: NodeId) -> Option<&Entry> {
        self.entries.get(&(client, node))
    }

    /// Returns the nodes whose entries the directory of `receiver` gets. It gets all from its nearest nodes,
    /// which may not have noticed an outage yet, and from the others those of unknown nodes.
    pub fn select_listed_nodes(&self, context: &Context, receiver: NodeId) -> NodeSet {
        let is_nearest = context.list_usual_mirrors(receiver).contains(&context.node);
        let is_listed = |&node: &NodeId| {
            is_nearest || context.peers.is_down(node) || self.unknown_nodes.contains_key(&node)
        };
        context.topology.state.members.keys().copied().filter(is_listed).collect()
    }

    /// Returns the unexpired entries for which `is_selected` holds, given their node.
    pub fn list_known_writers(
        &self,
        now: Duration,
        is_selected: impl Fn(NodeId, &Entry) -> bool,
    ) -> Vec<(ClientId, NodeId)> {
        let entries = self.entries.iter().filter(|&(&(_, node), entry)| {
            entry.expiry_time.is_none_or(|time| now < time) && is_selected(node, entry)
        });
        entries.map(|(&writer, _)| writer).take(MAX_ADDITION_COUNT).collect()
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
            let entry = self.entries.entry((client, node)).or_insert_with(|| {
                self.addition_count += 1;
                Entry::new(context.now, Some(context.now))
            });
            if entry.expiry_time.take().is_some_and(|time| time <= context.now) {
                entry.creation_time = context.now;
                self.store_time.get_or_insert(context.now + STORE_DELAY);
            }
            entry.update_time = context.now;
            self.summary.0.lock().clients.insert(client);
        }
    }

    /// Adds the entries of another node's directory. Their own nodes report the active ones.
    pub fn add_dormant_writers(&mut self, context: &Context, writers: Vec<(ClientId, NodeId)>) {
        let expiry_time = Some(context.now + DORMANT_RETENTION_TIME);
        for writer in writers.into_iter().filter(|&(_, node)| node != context.node) {
            self.entries.entry(writer).or_insert_with(|| {
                self.store_time.get_or_insert(context.now + STORE_DELAY);
                Entry::new(context.now, expiry_time)
            });
        }
    }

    pub fn record_mirror_search(&mut self, client: ClientId, node: NodeId, search: MirrorSearch) {
        self.entries.entry((client, node)).and_modify(|entry| entry.mirror_search = Some(search));
    }

    pub fn make_entry_dormant(&mut self, client: ClientId, node: NodeId, now: Duration) {
        if let Some(entry) = self.entries.get_mut(&(client, node)) {
            entry.expiry_time.get_or_insert(now + DORMANT_RETENTION_TIME);
        }
        if self.list_entries(client).all(|(_, entry)| entry.expiry_time.is_some()) {
            self.summary.0.lock().clients.remove(&client);
        }
    }

    pub fn handle_reply(
        &mut self,
        node: NodeId,
        id: u64,
        (unattributed, cursor): (VersionVector, DirectoryCursor),
        lease_end_time: Duration,
    ) {
        self.answered_nodes.insert(node);
        if self.unknown_nodes.get(&node) == Some(&id) {
            self.unknown_nodes.remove(&node);
            self.retries.remove(&node);
            self.cursors.insert(node, cursor);
            self.unattributed_commits.insert(node, unattributed);
            self.leases.iter_mut().for_each(|leases| leases.add_lease(node, lease_end_time));
        } else if self.unknown_nodes.contains_key(&node)
            && let Some(known) =
                self.cursors.get_mut(&node).filter(|known| cursor.follows_cursor(known))
        {
            // A later request has replaced this one. Without this cursor, each further reply would repeat the entries.
            *known = cursor;
        }
    }

    pub fn invalidate_down_nodes(&mut self, context: &mut Context) {
        self.outages.update_membership(context);
        if self.state != State::Unloaded {
            let (id, peers) = (context.generate_id(), &context.peers);
            let down_nodes = peers.neighbors.iter().filter(|&&node| peers.is_down(node));
            self.unknown_nodes.extend(down_nodes.map(|&node| (node, id)));
        }
    }

    /// Ends the backoff of the requests to `nodes`.
    pub fn expedite_requests(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|node| _ = self.retries.remove(node));
        self.next_request_time = Duration::ZERO;
    }

    /// Requests the clients of the unknown nodes. A load starts only for the `access` of a lookup. Unless
    /// `is_awaited` says that a client waits for one, it also keeps the rate limit of the requests.
    pub fn advance_requests(
        &mut self,
        context: &mut Context,
        view: &View,
        overdue_nodes: &mut OverdueNodes,
        (access, is_awaited): (Option<Access>, bool),
    ) {
        self.detect_pause(context);
        let is_limited = self.state == State::Unloaded
            && access.is_some()
            && !is_awaited
            && !context.is_due(self.next_request_time);
        self.advance_state(context, overdue_nodes, access.filter(|_| !is_limited));
        if self.store_time.take_if(|time| context.is_due(*time)).is_some() {
            let writers = self.list_known_writers(context.now, |_, _| true);
            context.run_job(Lane::Live, Job::StoreWriters(writers));
        }
        if self.state == State::Unloaded {
            return;
        }
        let expired_nodes = self.advance_leases(context, access);
        // A node that has missed a deadline may be cut off. Its reply also ends its silence.
        overdue_nodes.0.retain(|&node| !context.peers.is_down(node));
        for &node in overdue_nodes.0.iter().chain(&expired_nodes) {
            if !context.peers.states.removed.contains(node) {
                self.unknown_nodes.entry(node).or_insert_with(|| context.generate_id());
            }
        }
        if !self.unknown_nodes.is_empty() && context.is_due(self.next_request_time) {
            let mut request_count = 0;
            self.unknown_nodes.retain(|&node, _| !context.peers.states.removed.contains(node));
            for (&node, &id) in &self.unknown_nodes {
                let (retry_count, retry_time) = self.retries.entry(node).or_default();
                if !context.peers.is_down(node) && *retry_time <= context.now {
                    *retry_time = context.now + compute_retry_delay(context, *retry_count);
                    *retry_count += 1;
                    request_count += 1;
                    let (send_time, is_first) = (context.now, !self.answered_nodes.contains(&node));
                    let cursor = self.cursors.get(&node).cloned();
                    send_message(
                        context,
                        node,
                        ClientMessage::DirectoryRequest { id, send_time, is_first, cursor },
                    );
                }
            }
            let timeout = scale_timeout(context, REQUEST_TIMEOUT);
            self.next_request_time =
                context.start_timer(compute_repetition_interval(timeout, request_count));
        }
        self.unattributed_commits.retain(|_, commits| !is_stable(view, commits));

        let is_complete = self.list_incomplete_nodes(context).next().is_none();
        let mut summary = self.summary.0.lock();
        summary.expiry_time = if is_complete { self.pause_deadline } else { Duration::ZERO };
        summary.lease_end_time = self.get_lease_end_time();
    }

    fn detect_pause(&mut self, context: &mut Context) {
        if context.now >= self.pause_deadline {
            self.state = State::Unloaded;
            self.reconnection_deadline = context.now + RECONNECTION_TIMEOUT;
        }
        // The rest of the sender's timeout covers the transit of its announcement.
        let pause_threshold = scale_timeout(context, ANNOUNCEMENT_TIMEOUT) * 3 / 4;
        self.pause_deadline = context.now + pause_threshold;
        context.start_timer(pause_threshold / 2);
    }

    /// Renews the read leases if reads need them, and returns nodes that have granted none.
    fn advance_leases(&mut self, context: &mut Context, access: Option<Access>) -> Vec<NodeId> {
        let mut summary = self.summary.0.lock();
        if access == Some(Access::Read) {
            summary.last_read_time = Some(context.now);
        }
        if summary.last_read_time.is_none_or(|time| time + LEASE_RETENTION_TIME <= context.now) {
            self.leases = None;
        }
        drop(summary);
        self.leases.as_mut().map(|leases| leases.renew_leases(context)).unwrap_or_default()
    }

    fn advance_state(
        &mut self,
        context: &mut Context,
        overdue_nodes: &mut OverdueNodes,
        access: Option<Access>,
    ) {
        let has_lookups = access.is_some();
        if self.addition_count > MAX_ADDITION_COUNT && !has_lookups {
            *self.summary.0.lock() = Summary::default();
            (self.entries, self.addition_count, self.state, self.has_started_load) =
                Default::default();
        }
        let lacks_leases = access == Some(Access::Read) && self.leases.is_none();
        if lacks_leases {
            self.state = State::Unloaded;
        }
        let is_first_load_due =
            !self.has_started_load && context.is_due(self.reconnection_deadline);
        if self.state == State::Unloaded && (has_lookups || is_first_load_due) {
            if !std::mem::replace(&mut self.has_started_load, true) {
                self.cursors.clear();
            }
            let id = context.generate_id();
            self.unknown_nodes = context.peers.neighbors.iter().map(|&node| (node, id)).collect();
            let deadline = context.now + scale_timeout(context, REQUEST_TIMEOUT);
            self.state = State::Loading { deadline };
            self.leases = Some(HeldLeases::new(context));
            self.expedite_requests(&context.peers.neighbors);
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
