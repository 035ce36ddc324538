//! Collects the last writes of one client from its *writers*: the nodes in its directory entries.
//!
//! Any node can be the mirror of a silent writer, so the first lookup asks all nodes in its place.
//! Later ones ask the writer's usual mirrors, and the nodes that had some of the client's writes.
//! The mirrors are also asked if the writer replies that its disk has lost commits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::{ClientId, Cut, NodeId};

use super::directory::Directory;
use super::{
    ACTIVITY_DURATION, Access, ClientMessage, ClientTable, LastWrites, OverdueNodes,
    REQUEST_TIMEOUT, is_stable, scale_timeout, send_message,
};
use crate::ClientToken;
use crate::protocol::context::Context;
use crate::protocol::{RequestId, Response, View};

pub(super) struct Lookup {
    request: RequestId,
    client: ClientId,
    pub access: Access,
    writers: BTreeMap<NodeId, WriterRequests>,
}

/// The requests about one writer: to that node, or else to its mirrors.
#[derive(Default)]
struct WriterRequests {
    send_time: Duration,
    /// The join of the replies so far.
    token: Cut,
    awaited_nodes: BTreeSet<NodeId>,
    /// The nodes that later lookups ask. It is `None` if the request went to the writer itself.
    mirrors: Option<BTreeSet<NodeId>>,
    has_reply: bool,
    has_writes: bool,
    /// Whether a reply may lack writes, or could not be used.
    is_incomplete: bool,
    /// Whether the writer has replied that its disk lacks some of its commits.
    has_lost_writes: bool,
    /// Whether a reply shows that the client is active, or has writes that are not stable.
    has_recent_writes: bool,
}

impl Lookup {
    pub fn new(request: RequestId, client: ClientId, access: Access) -> Self {
        Self { request, client, access, writers: BTreeMap::new() }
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
        for (writer, entry) in directory.list_entries(client) {
            let is_silent = overdue_nodes.is_silent(context, writer);
            // The reply of a writer that has fallen silent since may name unreachable commits.
            let has_failed = |requests: &WriterRequests| {
                (is_silent || requests.has_lost_writes) && requests.mirrors.is_none()
            };
            if self.writers.get(&writer).is_none_or(has_failed) {
                let mut requests = WriterRequests { send_time: context.now, ..Default::default() };
                let mut nodes = vec![writer];
                let partial_reply = self.writers.remove(&writer).filter(|_| !is_silent);
                if is_silent || partial_reply.is_some() {
                    match partial_reply {
                        Some(reply) => {
                            (requests.token, requests.is_incomplete) = (reply.token, true)
                        }
                        // The read that follows must not wait for the writer's replicas.
                        None => context.suspect_node(writer),
                    }
                    requests.mirrors =
                        Some(context.list_usual_mirrors(writer).into_iter().collect());
                    let list_all_nodes = || context.topology.list_nodes().collect();
                    nodes = entry.mirrors.clone().unwrap_or_else(list_all_nodes);
                }
                nodes.retain(|&node| !overdue_nodes.is_silent(context, node));
                for node in nodes {
                    send_message(context, node, ClientMessage::TokenRequest { id, client, writer });
                    requests.awaited_nodes.insert(node);
                }
                self.writers.insert(writer, requests);
            }
            let Some(requests) = self.writers.get_mut(&writer) else { continue };
            let is_silent = |&node: &NodeId| overdue_nodes.is_silent(context, node);
            requests.is_incomplete |= requests.awaited_nodes.extract_if(.., is_silent).count() > 0;
            if !requests.awaited_nodes.is_empty() {
                context.is_due(requests.send_time + scale_timeout(context, REQUEST_TIMEOUT));
                is_finished = false;
            }
        }
        is_finished
    }

    pub fn handle_reply(
        &mut self,
        view: &View,
        sender: NodeId,
        writer: NodeId,
        writes: &LastWrites,
    ) {
        let Some(requests) = self.writers.get_mut(&writer) else { return };
        if !requests.awaited_nodes.remove(&sender) {
            return;
        }
        requests.has_reply = true;
        requests.has_lost_writes |= writes.is_partial;
        let Ok(token) = view.get_bases().expand_cut(&writes.token) else {
            requests.is_incomplete = true;
            return;
        };
        let omitted = writes.unattributed.iter();
        let omitted = omitted.filter(|&(origin, end)| token.vector.get_sequence(origin) < end);
        requests.is_incomplete |= writes.is_partial || !is_stable(view, &omitted.collect());
        requests.has_writes |= !token.vector.is_empty();
        requests.has_recent_writes |= writes.is_active || !is_stable(view, &token.vector);
        if let Some(mirrors) = requests.mirrors.as_mut().filter(|_| !token.vector.is_empty()) {
            mirrors.insert(sender);
        }
        requests.token.join(&token);
    }

    /// Answers the request, and removes the entries that later lookups do not need. `table` has the
    /// writes at this node, or with `is_table_partial` some of them.
    pub fn send_response(
        self,
        context: &mut Context,
        view: &View,
        directory: &mut Directory,
        (table, is_table_partial): (&ClientTable, bool),
    ) {
        let Self { request, client, writers, .. } = self;
        let mut token = table.get_token(client);
        let mut unanswered_nodes: BTreeSet<_> = directory.list_incomplete_nodes(context).collect();
        unanswered_nodes.extend(is_table_partial.then_some(context.node));
        for (writer, requests) in writers {
            token.join(&requests.token);
            if requests.is_incomplete || requests.mirrors.is_some() {
                unanswered_nodes.insert(writer);
            }
            // The replies say nothing about an announcement that has arrived after the requests.
            let entry = directory.get_entry(client, writer);
            let Some(entry) = entry.filter(|entry| entry.update_time < requests.send_time) else {
                continue;
            };
            let is_complete = requests.has_reply && !requests.is_incomplete;
            entry.mirrors = requests.mirrors.filter(|_| is_complete).map(Vec::from_iter);
            let is_old = entry.update_time + ACTIVITY_DURATION <= requests.send_time;
            if is_complete && (is_old || !requests.has_writes) && !requests.has_recent_writes {
                directory.remove_entry(client, writer);
            }
        }
        unanswered_nodes.retain(|node| {
            !context.peers.states.removed.contains(*node)
                || context.topology.recently_removed_nodes.contains(node)
        });
        view.get_seals().remove_void_commits(&mut token.vector);
        let answer = ClientToken { token, unanswered_nodes: Vec::from_iter(unanswered_nodes) };
        context.send_response(request, Ok(Response::ClientToken(answer)));
    }
}
