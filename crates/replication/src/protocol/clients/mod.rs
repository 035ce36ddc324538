//! Read-your-writes across nodes for clients without a session token.
//!
//! A *client* is all connections of one role and source address. Each node knows at which other
//! nodes a client writes, so a statement asks only those. For example, a pool has connections to
//! the nodes A and B:
//!
//! 1. Before the pool's first commit at A, A announces the client to all nodes (`announcer`), and
//!    waits until they have recorded that in their `directory`.
//! 2. A records the token of the client's last write (`table`). So does its mirror (`mirrored`).
//! 3. Before a statement of the pool, B finds A in its directory and requests that token (`lookup`).
//!    If A is silent, B requests it from all other nodes, and reports A as unanswered. If one that
//!    may be A's mirror is silent too, A is a *silent writer*, and the pool cannot read at B. Its
//!    commits there are deferred (`deferrals`).
//!
//! A client that writes at one node is in no directory entry of that node, and its
//! statements there send no message. A node is *silent* if it is down, or has missed a deadline and sent
//! no message since. No lookup waits for a silent node, and a first commit only until that node's
//! lease has ended (`read_leases`). In a large cluster, `routes` merges announcements and renewals.

mod announcer;
mod directory;
mod listing;
mod lookup;
mod mirror_reports;
mod mirrored;
mod outages;
mod read_leases;
mod routes;
mod table;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rumordb_types::{ClientId, Cut, NodeId, VersionVector};
use serde::{Deserialize, Serialize};

use self::announcer::Announcer;
pub use self::announcer::WriterLease;
use self::directory::Directory;
pub use self::directory::RemoteWriters;
use self::listing::{ClientListing, DirectoryCursor};
use self::lookup::Lookup;
use self::mirror_reports::MirrorReport;
pub(super) use self::mirror_reports::MirrorReporter;
pub(super) use self::mirrored::MirroredClients;
use self::routes::send_through_router;
pub(super) use self::routes::{ClientRoutes, RoutedMessage};
pub use self::table::ClientTable;
pub(super) use self::table::EVERY_CLIENT;
use super::context::{Context, INTERNAL_REQUEST};
use super::{Bases, ClockReading, CompactCut, Message, RequestId, Response, View};
use crate::ClientToken;

/// A client is *active* at a node while it has a [`WriterLease`], and for this long after a write.
const ACTIVITY_DURATION: Duration = Duration::from_secs(30);

const REQUEST_TIMEOUT: Duration = Duration::from_millis(250);
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(500);
/// Both timeouts grow with the number of nodes, all of which may have to reply.
const TIMEOUT_PER_NODE: Duration = Duration::from_millis(1);
const IMMEDIATE_RETRY_COUNT: u32 = 1;
const MAX_BACKOFF_EXPONENT: u32 = 4;

const MAX_QUEUED_REQUEST_COUNT: usize = 4096;

/// The purpose for which a session needs the last writes of its client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// A read, which must name every node whose writes it may lack. It needs read leases.
    Read,
    /// A commit, which follows the writes at the nodes that answer.
    Commit,
}

/// A message about clients without a token. An `id` pairs a reply with its request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClientMessage {
    /// `clients` are active at the sender.
    Announcement { id: u64, clients: Vec<ClientId>, clock: ClockReading },
    /// The sender has recorded the announcement.
    AnnouncementReply { id: u64 },
    /// `clients` are active at `writer`. The receiver passes that on to `targets`, which have not
    /// confirmed the announcement.
    RelayedAnnouncement { writer: NodeId, targets: Vec<NodeId>, clients: Vec<ClientId> },
    /// With `is_forwarded` the sender has passed an announcement on to nodes that it reaches.
    RelayReply { is_forwarded: bool },
    /// Asks for the clients whose writes the receiver has taken or mirrored since `cursor`, and for a read lease.
    /// With `is_first` the receiver has not answered this boot of the sender.
    DirectoryRequest {
        id: u64,
        send_time: Duration,
        is_first: bool,
        cursor: Option<DirectoryCursor>,
    },
    /// Those clients. `unattributed` has the commits of the sender whose clients it has forgotten. The first
    /// reply has the `mirrored_tokens` of the writes at the receiver, whose disk may have lost them.
    /// `outage_ages` tell since when nodes are down.
    DirectoryReply {
        id: u64,
        listing: ClientListing,
        outage_ages: Vec<(NodeId, Duration)>,
        unattributed: VersionVector,
        mirrored_tokens: Vec<(ClientId, Cut)>,
        lease_end_time: Duration,
    },
    /// Asks for the renewal of a read lease.
    LeaseRequest { id: u64, send_time: Duration },
    /// The renewal, with the `clients` whose announcement the receiver may have missed.
    LeaseReply { id: u64, end_time: Duration, clients: Vec<ClientId> },
    /// Asks for the last writes of `client` at `writer`: the receiver, or a node that it mirrors.
    TokenRequest { id: u64, client: ClientId, writer: NodeId },
    /// Those writes.
    TokenReply { id: u64, writer: NodeId, writes: LastWrites, clock: ClockReading },
    /// The mirrors of the sender have changed, or the receiver may not know them.
    MirrorReport(MirrorReport),
}

/// What the sender knows of the last writes of one client at one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LastWrites {
    token: CompactCut,
    /// Whether the client may write there again without an announcement.
    is_active: bool,
    /// Whether `token` may lack writes, because the sender's disk is old or empty.
    is_partial: bool,
    /// Commits that `token` lacks, and that may be the client's.
    unattributed: VersionVector,
    /// The commits of that node in the sender's stable frontier, unless the sender is that node.
    stable_commits: VersionVector,
    /// The mirrors in the last report that the sender has from that node, if it has exited.
    reported_mirrors: Option<Vec<NodeId>>,
}

/// The nodes that have missed a deadline and sent no [`ClientMessage`] since. They differ from the
/// suspected nodes, which may have a slow disk and still reply at once.
#[derive(Default)]
struct OverdueNodes(BTreeSet<NodeId>);

impl OverdueNodes {
    fn is_silent(&self, context: &Context, node: NodeId) -> bool {
        context.peers.is_down(node) || self.0.contains(&node)
    }
}

/// All state of one node about clients without a token.
pub(super) struct Clients {
    pub table: Arc<ClientTable>,
    pub mirrored: MirroredClients,
    announcer: Announcer,
    directory: Directory,
    overdue_nodes: OverdueNodes,
    lookups: BTreeMap<u64, Lookup>,
    /// The requests of other nodes. They wait until this node knows whether its disk is old.
    queued_requests: VecDeque<(NodeId, ClientMessage)>,
    /// The view of the last call of [`Self::advance_requests`].
    view: Option<Arc<View>>,
    /// Is generated for the first listing.
    boot_id: Option<u64>,
}

impl Clients {
    pub fn new(table: ClientTable, mirrored: MirroredClients) -> Self {
        let (announcer, directory, overdue_nodes, lookups, queued_requests) = Default::default();
        let table = Arc::new(table);
        Self {
            table,
            mirrored,
            announcer,
            directory,
            overdue_nodes,
            lookups,
            queued_requests,
            view: None,
            boot_id: None,
        }
    }

    pub fn get_remote_writers(&self) -> &Arc<RemoteWriters> {
        &self.directory.summary
    }

    /// Starts to collect the last writes of `client` at all nodes, as the response to `request`.
    /// Returns the id of the lookup.
    pub fn start_lookup(
        &mut self,
        context: &mut Context,
        view: &View,
        request: RequestId,
        client: ClientId,
        access: Access,
    ) -> u64 {
        let id = context.generate_id();
        self.lookups.insert(id, Lookup::new(request, client, access, view, context.now));
        id
    }

    /// Ends the lookup `id` without an answer.
    pub fn cancel_lookup(&mut self, id: u64) {
        self.lookups.remove(&id);
    }

    /// Makes `client` active, and answers `request` once the other nodes know that.
    pub fn announce_writer(
        &mut self,
        context: &mut Context,
        client: ClientId,
        request: Option<RequestId>,
    ) {
        self.announcer.add_writer(context, client, request);
    }

    pub fn set_exited_nodes(&mut self, nodes: BTreeSet<NodeId>) {
        self.directory.outages.exited_nodes = nodes;
    }

    pub fn update_membership(&mut self, context: &mut Context, returned_nodes: &[NodeId]) {
        for &node in returned_nodes {
            self.directory.outages.mirror_reports.remove(&node);
            context.send_mirror_report(node);
        }
        self.overdue_nodes.0.retain(|node| !returned_nodes.contains(node));
        self.directory.invalidate_down_nodes(context);
        if !returned_nodes.is_empty() {
            self.directory.expedite_requests(returned_nodes);
            self.announcer.expedite_retry();
            self.lookups.values_mut().for_each(Lookup::expedite_retry);
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        view: &View,
        sender: NodeId,
        message: ClientMessage,
    ) {
        self.overdue_nodes.0.remove(&sender);
        self.directory.outages.record_contact(sender);
        self.process_message(context, view, (sender, None), message);
    }

    /// Handles the `messages` for this node, and passes the others on. They say nothing about the direct
    /// links to their sources.
    pub fn handle_routed_messages(
        &mut self,
        context: &mut Context,
        view: &View,
        router: NodeId,
        messages: Vec<RoutedMessage>,
    ) {
        for routed in messages {
            if routed.target != context.node {
                routes::collect_message(context, routed);
            } else if !context.peers.states.removed.contains(routed.source) {
                self.process_message(context, view, (routed.source, Some(router)), routed.message);
            }
        }
    }

    /// Replies to a routed message through its `router`.
    fn process_message(
        &mut self,
        context: &mut Context,
        view: &View,
        (sender, router): (NodeId, Option<NodeId>),
        message: ClientMessage,
    ) {
        match message {
            ClientMessage::Announcement { id, clients, clock } => {
                context.record_clock_reading(sender, clock);
                let writers = clients.into_iter().map(|client| (client, sender));
                self.directory.add_writers(context, writers);
                send_through_router(
                    context,
                    router,
                    sender,
                    ClientMessage::AnnouncementReply { id },
                );
            }
            ClientMessage::RelayedAnnouncement { writer, mut targets, clients } => {
                targets.retain(|&target| !context.peers.is_down(target));
                if sender == writer {
                    let is_forwarded = !targets.is_empty();
                    send_message(context, sender, ClientMessage::RelayReply { is_forwarded });
                }
                for target in targets {
                    let (targets, clients) = (Vec::new(), clients.clone());
                    send_message(
                        context,
                        target,
                        ClientMessage::RelayedAnnouncement { writer, targets, clients },
                    );
                }
                self.directory
                    .add_writers(context, clients.into_iter().map(|client| (client, writer)));
            }
            ClientMessage::RelayReply { is_forwarded } => {
                self.announcer.handle_relay_reply(context, sender, is_forwarded)
            }
            ClientMessage::AnnouncementReply { id } => self.announcer.handle_reply(sender, id),
            ClientMessage::DirectoryReply {
                id,
                listing: ClientListing { writers, known_writers, cursor },
                outage_ages,
                unattributed,
                mirrored_tokens,
                lease_end_time,
            } => {
                for (client, token) in mirrored_tokens {
                    self.table.add_token(client, &token, context.now);
                }
                self.directory.add_writers(context, writers);
                self.directory.add_dormant_writers(context, known_writers);
                self.directory.outages.add_reported_ages(context, outage_ages);
                self.directory.handle_reply(sender, id, (unattributed, cursor), lease_end_time);
            }
            ClientMessage::LeaseRequest { id, send_time } => {
                if let Some(reply) = self.announcer.renew_lease(context, sender, id, send_time) {
                    send_through_router(context, router, sender, reply);
                }
            }
            ClientMessage::LeaseReply { id, end_time, clients } => {
                self.directory
                    .add_writers(context, clients.into_iter().map(|client| (client, sender)));
                if let Some(leases) = &mut self.directory.leases {
                    leases.extend_lease(sender, id, end_time);
                }
            }
            ClientMessage::TokenReply { id, writer, writes, clock } => {
                context.record_clock_reading(sender, clock);
                if let Some(lookup) = self.lookups.get_mut(&id) {
                    lookup.handle_reply(context, view, sender, writer, &writes);
                }
            }
            ClientMessage::MirrorReport(report) => {
                self.directory.outages.add_mirror_report(sender, report)
            }
            ClientMessage::DirectoryRequest { .. } | ClientMessage::TokenRequest { .. } => {
                if self.queued_requests.len() == MAX_QUEUED_REQUEST_COUNT {
                    self.queued_requests.pop_front();
                }
                self.queued_requests.push_back((sender, message));
            }
        }
    }

    /// Answers the queued requests. `forgotten` has the commits of this node that its disk lacks.
    pub fn answer_requests(
        &mut self,
        context: &mut Context,
        bases: &Bases,
        forgotten: &VersionVector,
    ) {
        while let Some((sender, request)) = self.queued_requests.pop_front() {
            let reply = match request {
                ClientMessage::DirectoryRequest { id, send_time, is_first, cursor } => {
                    context.send_mirror_report(sender);
                    let mut unattributed = self.table.get_unattributed_commits();
                    unattributed.join(forgotten);
                    let mirrored_tokens =
                        if is_first { self.mirrored.list_tokens(sender) } else { Vec::new() };
                    let lease_end_time =
                        self.announcer.leases.grant_lease(context, sender, send_time);
                    ClientMessage::DirectoryReply {
                        id,
                        listing: self.build_listing(context, sender, cursor),
                        outage_ages: self.directory.outages.list_ages(context),
                        unattributed,
                        mirrored_tokens,
                        lease_end_time,
                    }
                }
                ClientMessage::TokenRequest { id, client, writer } => {
                    let writes = LastWrites {
                        is_partial: writer == context.node && !forgotten.is_empty(),
                        ..self.find_last_writes(context, bases, client, writer)
                    };
                    if writer == context.node && writes.is_active {
                        context.add_follower(sender);
                    }
                    ClientMessage::TokenReply { id, writer, writes, clock: context.read_clock() }
                }
                _ => continue,
            };
            send_message(context, sender, reply);
        }
    }

    fn find_last_writes(
        &self,
        context: &Context,
        bases: &Bases,
        client: ClientId,
        writer: NodeId,
    ) -> LastWrites {
        let (token, is_active) = match writer == context.node {
            true => (self.table.get_token(client), self.announcer.is_active(client, context.now)),
            false => self.mirrored.get_last_write(client, writer, context.now),
        };
        let mut writes =
            LastWrites { token: bases.compact_cut(&token), is_active, ..LastWrites::default() };
        if writer == context.node {
            writes.unattributed = self.table.get_unattributed_commits();
            return writes;
        }
        let select_writer_commits = |commits: &VersionVector| {
            commits.iter().filter(|(origin, _)| origin.get_node() == writer).collect()
        };
        writes.unattributed = select_writer_commits(&self.mirrored.unattributed_commits);
        if let Some(view) = &self.view {
            writes.stable_commits = select_writer_commits(&view.get_stable_cut().vector);
        }
        writes.reported_mirrors =
            self.directory.outages.find_exit_report(writer).map(|report| report.mirrors.clone());
        writes
    }

    /// Sends the announcements and requests that are due, and the responses that are complete.
    /// With `may_have_lost_writes` the disk of this node is old or empty. Returns the answers to the
    /// lookups of the state machine itself, by id. Those have no silent writer.
    pub fn advance_requests(
        &mut self,
        context: &mut Context,
        view: &Arc<View>,
        may_have_lost_writes: bool,
    ) -> Vec<(u64, ClientToken)> {
        self.view = Some(view.clone());
        self.mirrored.record_earlier_boots(view, may_have_lost_writes && !view.is_recovered());
        let Self { directory, overdue_nodes, .. } = self;
        directory.add_dormant_writers(context, std::mem::take(&mut self.mirrored.stored_writers));
        self.announcer.advance_rounds(context, overdue_nodes);
        self.mirrored.remove_expired_writes(context.now, view);
        let has_access =
            |access: &Access| self.lookups.values().any(|lookup| lookup.access == *access);
        let access = [Access::Read, Access::Commit].into_iter().find(has_access);
        let is_awaited = self.lookups.values().any(|lookup| lookup.request != INTERNAL_REQUEST);
        directory.advance_requests(context, view, overdue_nodes, (access, is_awaited));
        self.lookups.values().for_each(|lookup| lookup.expire_requests(context, overdue_nodes));
        let is_finished = |&id: &u64, lookup: &mut Lookup| {
            lookup.send_requests(context, id, directory, overdue_nodes)
                && directory.is_usable(context, lookup.access)
        };
        let mut answers = Vec::new();
        for (id, lookup) in self.lookups.extract_if(.., is_finished).collect::<Vec<_>>() {
            // A node that has not answered this boot may mirror the only copy of a lost write.
            let is_table_partial = may_have_lost_writes && !directory.has_all_mirrored_tokens();
            let (request, retry) = (lookup.request, lookup.prepare_retry(context.now));
            let answer =
                lookup.build_answer(context, view, directory, (&self.table, is_table_partial));
            match retry {
                Some(retry) if !answer.silent_writers.is_empty() => {
                    context.is_due(retry.retry_time);
                    self.lookups.insert(id, retry);
                }
                Some(_) => answers.push((id, answer)),
                None => context.send_response(request, Ok(Response::ClientToken(answer))),
            }
        }
        routes::send_batches(context);
        answers
    }
}

fn send_message(context: &mut Context, node: NodeId, message: ClientMessage) {
    context.send_control_message(node, Message::Client(message));
}

/// Returns `timeout` with the addition for the size of the cluster.
fn scale_timeout(context: &Context, timeout: Duration) -> Duration {
    timeout + TIMEOUT_PER_NODE * context.peers.neighbors.len() as u32
}

/// Returns the delay of the next request to nodes that have not answered `retry_count` retries. The first
/// retries repair lost messages. If those fail too, the nodes or their links may be overloaded.
fn compute_retry_delay(context: &Context, retry_count: u32) -> Duration {
    let exponent = retry_count.saturating_sub(IMMEDIATE_RETRY_COUNT).min(MAX_BACKOFF_EXPONENT);
    scale_timeout(context, REQUEST_TIMEOUT) * (1 << exponent)
}

/// Returns whether every read at this node includes `commits`, except the void ones.
fn is_stable(view: &View, commits: &VersionVector) -> bool {
    view.get_stable_cut().vector.covers(&view.get_seals().select_valid_commits(commits))
}
