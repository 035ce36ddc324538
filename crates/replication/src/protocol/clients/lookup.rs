//! Collects the last writes of one client from its *writers*: the nodes in its directory entries.
//!
//! A silent writer may still be running, and choose any node as its mirror at any time. So each lookup
//! asks all nodes in its place. It also does that if the writer replies that its disk has lost commits.
//!
//! If one of those nodes is silent too, the lookup cannot be complete. That holds for nearly every lookup during
//! a network partition or an overload. Such a lookup asks only the likely mirrors, and the nodes at which a
//! recent request to all nodes has found writes.
//!
//! No client waits for the lookups of `deferrals`, which need a complete answer. Such a lookup repeats its requests
//! until it has one, and keeps every reply of a writer, however late. So it ends in an overload too.
//!
//! A node forgets the clients of old commits, and a former mirror need not answer. The cut of a node
//! that is catching up may lack those commits. Its lookups are then incomplete.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::{ClientId, Cut, NodeId, VersionVector};

use super::directory::Directory;
use super::{
    ACTIVITY_DURATION, Access, ClientMessage, ClientTable, LastWrites, OverdueNodes,
    REQUEST_TIMEOUT, is_stable, scale_timeout, send_message,
};
use crate::ClientToken;
use crate::protocol::context::{Context, INTERNAL_REQUEST, compute_backoff};
use crate::protocol::{RequestId, View};

/// The directory has forgotten some of the writes after an older frontier.
const MAX_EARLIER_FRONTIER_AGE: Duration = Duration::from_secs(3000);

/// The pause before a retry. It doubles after each retry but the first, up to this many times.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_BACKOFF_EXPONENT: u32 = 2;
/// The time for which a [`MirrorSearch`] counts, for each node of the cluster.
const SEARCH_LIFETIME_PER_NODE: Duration = Duration::from_millis(100);

/// The result of a request to all nodes about the writes of one client at one silent writer.
#[derive(Clone)]
pub(super) struct MirrorSearch {
    /// The nodes that had some of those writes.
    holders: BTreeSet<NodeId>,
    is_writer_down: bool,
    expiry_time: Duration,
}

pub(super) struct Lookup {
    pub request: RequestId,
    client: ClientId,
    pub access: Access,
    /// Whether the read may use a frontier before the stable one, so that it needs the stable writes.
    includes_dormant: bool,
    writers: BTreeMap<NodeId, WriterRequests>,
    start_time: Duration,
    retry_count: u32,
    /// No request is sent before this time.
    pub retry_time: Duration,
}

/// The requests about one writer: to that node, or else to its mirrors.
#[derive(Clone, Default)]
struct WriterRequests {
    send_time: Duration,
    /// The join of the replies so far.
    token: Cut,
    awaited_nodes: BTreeSet<NodeId>,
    /// The possible mirrors that have not replied. It is `None` if the request went to the writer itself.
    unanswered_mirrors: Option<BTreeSet<NodeId>>,
    answered_nodes: BTreeSet<NodeId>,
    /// The result so far, if the requests went to all nodes.
    search: Option<MirrorSearch>,
    /// Whether the possible mirrors are those that the writer has reported before its exit.
    has_exit_report: bool,
    has_writes: bool,
    /// The joins of the fields of [`LastWrites`] with these names.
    unattributed: VersionVector,
    stable_commits: VersionVector,
    /// Whether a reply could not be used, or omits writes that a query at this node lacks.
    is_incomplete: bool,
    /// Whether the writer has replied that its disk lacks some of its commits.
    has_lost_writes: bool,
    /// Whether a reply shows that the client is active, or has writes that are not stable.
    has_recent_writes: bool,
    /// Whether this has the writer's own reply, which counts also if the writer falls silent.
    is_final: bool,
}

impl WriterRequests {
    /// Makes the token or the stable cut cover the commits of `writer` that may be the client's although
    /// no reply has them. If the readable cut lacks any, it sets `is_incomplete` instead.
    fn include_omitted_commits(&mut self, context: &Context, view: &View, writer: NodeId) {
        let mut omitted = std::mem::take(&mut self.unattributed);
        let is_unanswered = |node: NodeId| {
            !self.answered_nodes.contains(&node) && !context.peers.states.removed.contains(node)
        };
        if self.unanswered_mirrors.is_some()
            && context.topology.list_neighbors(writer).into_iter().any(is_unanswered)
        {
            omitted.join(&self.stable_commits);
        }
        let omitted =
            omitted.iter().filter(|&(origin, end)| self.token.vector.get_sequence(origin) < end);
        let omitted = view.get_seals().select_valid_commits(&omitted.collect());
        if !view.get_readable_cut().vector.covers(&omitted) {
            self.is_incomplete = true;
        } else if !is_stable(view, &omitted) {
            // The key lookup of a write reads the stable cut.
            self.token.join(view.get_readable_cut());
            self.has_recent_writes = true;
        }
    }
}

impl Lookup {
    pub fn new(
        request: RequestId,
        client: ClientId,
        access: Access,
        view: &View,
        start_time: Duration,
    ) -> Self {
        let includes_dormant = access == Access::Read
            && view
                .measure_earlier_frontier_age()
                .is_some_and(|age| age < MAX_EARLIER_FRONTIER_AGE);
        Self {
            request,
            client,
            access,
            includes_dormant,
            writers: BTreeMap::new(),
            start_time,
            retry_count: 0,
            retry_time: start_time,
        }
    }

    /// Returns the lookup that continues this one if its answer is incomplete, unless a client waits for that.
    pub fn prepare_retry(&self, now: Duration) -> Option<Self> {
        let final_writers = self
            .writers
            .iter()
            .filter(|(_, requests)| requests.is_final && !requests.is_incomplete);
        let exponent = self.retry_count.saturating_sub(1).min(MAX_BACKOFF_EXPONENT);
        (self.request == INTERNAL_REQUEST).then(|| Self {
            writers: final_writers.map(|(&writer, requests)| (writer, requests.clone())).collect(),
            retry_count: self.retry_count.saturating_add(1),
            retry_time: now + compute_backoff(RETRY_INTERVAL, exponent),
            ..*self
        })
    }

    /// Ends the backoff, because a node has come back.
    pub fn expedite_retry(&mut self) {
        (self.retry_count, self.retry_time) = (0, Duration::ZERO);
    }

    /// Adds the nodes that have missed their deadline to `overdue_nodes`.
    pub fn expire_requests(&self, context: &mut Context, overdue_nodes: &mut OverdueNodes) {
        let timeout = scale_timeout(context, REQUEST_TIMEOUT);
        for requests in self.writers.values() {
            if context.now >= requests.send_time + timeout {
                overdue_nodes.0.extend(&requests.awaited_nodes);
            }
        }
    }

    /// Sends the missing requests with `id`, and returns whether all replies have arrived.
    pub fn send_requests(
        &mut self,
        context: &mut Context,
        id: u64,
        directory: &Directory,
        overdue_nodes: &OverdueNodes,
    ) -> bool {
        if !context.is_due(self.retry_time) {
            return false;
        }
        let (client, mut is_finished) = (self.client, true);
        for writer in directory.list_writers(
            context,
            client,
            (self.access, self.includes_dormant),
            overdue_nodes,
        ) {
            let is_silent = overdue_nodes.is_silent(context, writer);
            // The reply of a writer that has fallen silent since may name unreachable commits.
            let has_failed = |requests: &WriterRequests| {
                (is_silent || requests.has_lost_writes)
                    && requests.unanswered_mirrors.is_none()
                    && !requests.is_final
            };
            if self.writers.get(&writer).is_none_or(has_failed) {
                let mut requests = WriterRequests { send_time: context.now, ..Default::default() };
                let mut nodes = vec![writer];
                let partial_reply = self.writers.remove(&writer).filter(|_| !is_silent);
                if is_silent || partial_reply.is_some() {
                    match partial_reply {
                        Some(reply) => {
                            (requests.token, requests.has_lost_writes) = (reply.token, true)
                        }
                        // The read that follows must not wait for the writer's replicas.
                        None => context.suspect_node(writer),
                    }
                    nodes.extend(self.choose_mirrors(
                        context,
                        (writer, &mut requests),
                        directory,
                        overdue_nodes,
                    ));
                }
                let request = ClientMessage::TokenRequest { id, client, writer };
                if self.request == INTERNAL_REQUEST && is_silent && !context.peers.is_down(writer) {
                    send_message(context, writer, request.clone());
                }
                nodes.retain(|&node| !overdue_nodes.is_silent(context, node));
                for node in nodes {
                    send_message(context, node, request.clone());
                    requests.awaited_nodes.insert(node);
                }
                self.writers.insert(writer, requests);
            }
            let Some(requests) = self.writers.get_mut(&writer) else { continue };
            requests.awaited_nodes.retain(|&node| !overdue_nodes.is_silent(context, node));
            if !requests.awaited_nodes.is_empty() {
                context.is_due(requests.send_time + scale_timeout(context, REQUEST_TIMEOUT));
                is_finished = false;
            }
        }
        is_finished
    }

    /// Returns the nodes to ask in place of `writer`, and records in `requests` which must answer.
    fn choose_mirrors(
        &self,
        context: &Context,
        (writer, requests): (NodeId, &mut WriterRequests),
        directory: &Directory,
        overdue_nodes: &OverdueNodes,
    ) -> Vec<NodeId> {
        let mirrors = directory.outages.list_possible_mirrors(context, writer);
        let has_silent_mirror = mirrors.iter().any(|&node| overdue_nodes.is_silent(context, node));
        requests.has_exit_report = directory.outages.find_exit_report(writer).is_some();
        requests.unanswered_mirrors = Some(mirrors.into_iter().collect());
        let is_writer_down = context.peers.is_down(writer);
        let search = (directory.get_entry(self.client, writer))
            .and_then(|entry| entry.mirror_search.as_ref())
            .filter(|search| {
                context.now < search.expiry_time && search.is_writer_down == is_writer_down
            });
        // An incomplete answer is of no use to a round. Other nodes can still know of the exit of a writer that is down.
        if self.request == INTERNAL_REQUEST
            && has_silent_mirror
            && (search.is_some() || !is_writer_down)
        {
            return Vec::new();
        }
        match search.filter(|_| has_silent_mirror) {
            Some(search) => {
                let mut nodes = directory.outages.list_likely_mirrors(context, writer);
                nodes.extend(search.holders.iter().chain([&context.node]));
                Vec::from_iter(nodes)
            }
            None => {
                let nodes = context.topology.list_neighbors(writer);
                let expiry_time = context.now + SEARCH_LIFETIME_PER_NODE * nodes.len() as u32;
                requests.search =
                    Some(MirrorSearch { holders: BTreeSet::new(), is_writer_down, expiry_time });
                nodes
            }
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &Context,
        view: &View,
        sender: NodeId,
        writer: NodeId,
        writes: &LastWrites,
    ) {
        if self.request == INTERNAL_REQUEST && sender == writer && !writes.is_partial {
            let (send_time, awaited_nodes) = (self.start_time, BTreeSet::from([writer]));
            let requests =
                WriterRequests { send_time, awaited_nodes, is_final: true, ..Default::default() };
            self.writers.insert(writer, requests);
        }
        let Some(requests) = self.writers.get_mut(&writer) else { return };
        if !requests.awaited_nodes.remove(&sender) {
            return;
        }
        requests.answered_nodes.insert(sender);
        if let Some(mirrors) = &mut requests.unanswered_mirrors {
            if let Some(reported_mirrors) = &writes.reported_mirrors {
                // This node has not seen the exit if it has started since.
                if !std::mem::replace(&mut requests.has_exit_report, true) {
                    mirrors.clear();
                }
                mirrors.extend(reported_mirrors);
            }
            mirrors.retain(|&node| {
                !requests.answered_nodes.contains(&node)
                    && !context.peers.states.removed.contains(node)
            });
        }
        requests.has_lost_writes |= writes.is_partial;
        let Ok(token) = view.get_bases().expand_cut(&writes.token) else {
            requests.is_incomplete = true;
            return;
        };
        requests.unattributed.join(&writes.unattributed);
        requests.stable_commits.join(&writes.stable_commits);
        requests.has_writes |= !token.vector.is_empty();
        if let Some(search) = &mut requests.search
            && !(token.vector.is_empty() && writes.unattributed.is_empty())
        {
            search.holders.insert(sender);
        }
        requests.has_recent_writes |= writes.is_active || !is_stable(view, &token.vector);
        requests.token.join(&token);
    }

    /// Returns the answer, and removes the entries that later lookups do not need. `table` has the
    /// writes at this node, or with `is_table_partial` some of them.
    pub fn build_answer(
        self,
        context: &mut Context,
        view: &View,
        directory: &mut Directory,
        (table, is_table_partial): (&ClientTable, bool),
    ) -> ClientToken {
        let Self { client, writers, includes_dormant: mut has_stable_writes, .. } = self;
        let mut token = table.get_token(client);
        let mut unanswered_nodes: BTreeSet<_> = directory.list_incomplete_nodes(context).collect();
        unanswered_nodes.extend(is_table_partial.then_some(context.node));
        let mut silent_writers = Vec::new();
        for (writer, mut requests) in writers {
            requests.include_omitted_commits(context, view, writer);
            token.join(&requests.token);
            if requests.unanswered_mirrors.as_ref().is_some_and(|mirrors| !mirrors.is_empty())
                && let Some(search) = requests.search.take()
            {
                directory.record_mirror_search(client, writer, search);
            }
            let is_complete = !requests.is_incomplete
                && requests.unanswered_mirrors.as_ref().is_none_or(BTreeSet::is_empty);
            if !is_complete || requests.unanswered_mirrors.is_some() {
                unanswered_nodes.insert(writer);
            }
            if !is_complete && !context.peers.states.removed.contains(writer) {
                silent_writers.push(writer);
            }
            // A mirror forgets the stable writes.
            has_stable_writes &= requests.unanswered_mirrors.is_none();
            // The replies say nothing about an announcement that has arrived after the requests.
            let entry = directory.get_entry(client, writer);
            let Some(entry) = entry.filter(|entry| entry.update_time < requests.send_time) else {
                continue;
            };
            let is_old = entry.update_time + ACTIVITY_DURATION <= requests.send_time;
            let is_inactive = (is_old || !requests.has_writes) && !requests.has_recent_writes;
            // A mirror knows nothing of an idle connection, which writes without a further announcement.
            let has_no_connection = requests.unanswered_mirrors.is_none()
                || directory.outages.find_exit_report(writer).is_some()
                || context.peers.states.removed.contains(writer);
            if is_complete && is_inactive && has_no_connection && !requests.has_lost_writes {
                directory.make_entry_dormant(client, writer, context.now);
            }
        }
        unanswered_nodes.retain(|node| {
            !context.peers.states.removed.contains(*node)
                || context.topology.recently_removed_nodes.contains(node)
        });
        view.get_seals().remove_void_commits(&mut token.vector);
        let unanswered_nodes = Vec::from_iter(unanswered_nodes);
        ClientToken { token, unanswered_nodes, silent_writers, has_stable_writes }
    }
}
