//! Collects the last writes of one client from its *writers*: the nodes in its directory entries.
//!
//! A silent writer may still be running, and choose any node as its mirror at any time. So each lookup
//! asks all nodes in its place. It also does that if the writer replies that its disk has lost commits.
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
use crate::protocol::context::Context;
use crate::protocol::{RequestId, View};

/// The directory has forgotten some of the writes after an older frontier.
const MAX_EARLIER_FRONTIER_AGE: Duration = Duration::from_secs(3000);

pub(super) struct Lookup {
    pub request: RequestId,
    client: ClientId,
    pub access: Access,
    /// Whether the read may use a frontier before the stable one, so that it needs the stable writes.
    includes_dormant: bool,
    writers: BTreeMap<NodeId, WriterRequests>,
}

/// The requests about one writer: to that node, or else to its mirrors.
#[derive(Default)]
struct WriterRequests {
    send_time: Duration,
    /// The join of the replies so far.
    token: Cut,
    awaited_nodes: BTreeSet<NodeId>,
    /// The possible mirrors that have not replied. It is `None` if the request went to the writer itself.
    unanswered_mirrors: Option<BTreeSet<NodeId>>,
    answered_nodes: BTreeSet<NodeId>,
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
    pub fn new(request: RequestId, client: ClientId, access: Access, view: &View) -> Self {
        let includes_dormant = access == Access::Read
            && view
                .measure_earlier_frontier_age()
                .is_some_and(|age| age < MAX_EARLIER_FRONTIER_AGE);
        Self { request, client, access, includes_dormant, writers: BTreeMap::new() }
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
                (is_silent || requests.has_lost_writes) && requests.unanswered_mirrors.is_none()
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
                    let mirrors = directory.outages.list_possible_mirrors(context, writer);
                    requests.has_exit_report = directory.outages.find_exit_report(writer).is_some();
                    requests.unanswered_mirrors = Some(mirrors.into_iter().collect());
                    nodes.extend(context.topology.list_neighbors(writer));
                }
                nodes.retain(|&node| !overdue_nodes.is_silent(context, node));
                for node in nodes {
                    send_message(context, node, ClientMessage::TokenRequest { id, client, writer });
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

    pub fn handle_reply(
        &mut self,
        context: &Context,
        view: &View,
        sender: NodeId,
        writer: NodeId,
        writes: &LastWrites,
    ) {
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
