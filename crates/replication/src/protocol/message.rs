//! The messages between nodes. Any of them may be lost, delayed, duplicated or reordered.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rumordb_storage::{ValueReply, ValueRequest};
use rumordb_types::{CommitId, HashRange, NodeId, OriginId, PartitionId, SqlResult, VersionVector};
use serde::{Deserialize, Serialize};

use super::bases::Layers;
use super::chains::PushedCommits;
use super::clients::{ClientMessage, RoutedMessage};
use super::completeness::ReportRound;
use super::confirmation::ConfirmationMessage;
use super::deferrals::HeldCommits;
use super::frontier::Frontier;
use super::layout_change::{Handover, LayoutProgress};
use super::log_import::{ImportProgress, LogRange};
use super::progress::{NodeProgress, RegionProgress};
use super::replica_import::{OfferedReplica, StoredCut};
use super::retirement::CompactGossip;
use super::sealing::Inventory;
use super::{ClockReading, Lane, ScrubRequest, ScrubResult, SetId};
use crate::LayoutState;
use crate::batch::Batch;
use crate::codec::{CompressedDeltas, decode_value, encode_value};

/// A message between the replication layers of two nodes. An `id` pairs a reply with its request.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' documentation describes the fields")]
pub enum Message {
    /// Asks the receiver to store a batch of the sender's origin, whose commits up to
    /// `confirmed_sequence` have a second copy.
    Mirror { batch: Arc<Batch>, confirmed_sequence: u64 },
    /// This commit and all earlier ones of its origin have a durable second copy.
    MirrorReply(CommitId),
    /// Asks the receiver to show that it can write its log.
    Probe,
    /// The sender has written its log.
    ProbeReply,
    /// Asks the node of origins whether it pushes these ranges itself.
    OriginRequests(Vec<LogRange>),
    /// Whether the sender pushes each origin.
    OriginReplies(Vec<(OriginId, bool)>),

    /// Asks a replica to apply deltas and to forward them to the rest of its set.
    Pushes(Vec<Push>),
    /// What the replica sets hold after those pushes.
    PushReplies(Vec<PushReply>),
    /// The pushes that a replica has received since its previous forward.
    Forward { id: u64, set: SetId, lane: Lane, ranges: Vec<PushedRange> },
    /// The sender's durable sequence of the origin of each forwarded range. It asks for no further
    /// deltas of `declined_origins`.
    ForwardReply { id: u64, sequences: Vec<u64>, declined_origins: Vec<OriginId> },
    /// Asks the holder of a log for the commits after `after`. With `is_repair` no query waits for
    /// them, and the other replicas could not supply them.
    Demand { set: SetId, origin: OriginId, after: u64, is_repair: bool },
    /// A demand of `requester` for a repair, which the origin's node passes on to a mirror.
    ForwardedDemand { requester: NodeId, set: SetId, origin: OriginId, after: u64 },
    /// The deltas that the receiver demanded.
    DemandReply { set: SetId, origin: OriginId, lane: Lane, payload: CompressedDeltas },
    /// Asks a replica for the commits that the sender lacks.
    Pull(PullRequest),
    /// The oldest of those commits, or `None` if the sender has none. With `is_pulling` the
    /// sender is itself pulling from another region. `bytes_per_second` is that of the request.
    PullReply {
        id: u64,
        partition: PartitionId,
        lane: Lane,
        payload: Option<CompressedDeltas>,
        is_pulling: bool,
        bytes_per_second: Option<u64>,
    },

    /// The sender's frontier. It is sent as [`Self::CompactGossip`].
    Gossip(Gossip),
    /// The sender's frontier, as its differences from a base.
    CompactGossip(Box<CompactGossip>),
    /// Asks for the receiver's frontier.
    GossipRequest { clock: ClockReading },
    /// Asks for the receiver's bases.
    LayersRequest,
    /// The sender's bases.
    Layers(Layers),
    /// Asks for the receiver's frontier as soon as it holds this commit.
    FrontierRequest(CommitId),
    /// Asks for the receiver's commits that wait only for their dependencies.
    ChainRequest,
    /// Those commits, and the sender's frontier.
    ChainReply { pushed: BTreeMap<OriginId, PushedCommits>, gossip: Gossip },
    /// Asks for a reply.
    Ping,
    /// The link to the sender works in both directions.
    PingReply,
    /// The sender has booted, and asks what the receiver knows. With `is_reaction` the receiver's own
    /// greeting has caused this one, so it causes no further one.
    Handshake { is_reaction: bool },
    /// `is_established` is false while the sender cannot vouch for its frontier. `mirrored` has the
    /// ends of the sender's unpublished copies of the receiver's origins, and `held` the last
    /// commits of all origins in its log.
    HandshakeReply {
        gossip: Gossip,
        is_established: bool,
        mirrored: VersionVector,
        held: VersionVector,
        /// The last void commits in each replica of the sender that has any.
        void_commits: BTreeMap<PartitionId, VersionVector>,
    },
    /// Asks for a reply once the receiver's queries include `vector`. A repeated request has no `gossip`.
    VisibilityRequest { id: u64, vector: VersionVector, gossip: Option<Gossip> },
    /// The sender's queries include the vector.
    VisibilityReply { id: u64 },
    /// A message about clients without a token.
    Client(ClientMessage),

    /// Asks what the receiver holds of a closed origin of the sender.
    InventoryRequest { id: u64, origin: OriginId },
    /// What the sender holds of that origin, and its frontier.
    InventoryReply { id: u64, origin: OriginId, inventory: Inventory, gossip: Gossip },

    /// Asks a replica for its digest.
    Scrub(ScrubRequest),
    /// The sender's digest, or why it has none.
    ScrubReply { id: u64, result: ScrubResult },

    /// Asks a node that was down for the ends of its origins.
    LastCommitsRequest,
    /// The ends of the sender's origins, and of those that it mirrors.
    LastCommitsReply {
        commits: VersionVector,
        /// Includes the mirrored batches after a gap, which other mirrors may or may not fill.
        log_ends: VersionVector,
    },

    /// Asks whether the receiver has booted since the transfer `id` was sent, `age` ago.
    TransferRequest { id: u64, age: Duration },
    /// The sender has, so it will not reply to that push, forward or pull.
    TransferLost { id: u64 },

    /// The sender's layout state, which differs from the receiver's.
    Layout { state: Arc<LayoutState>, gossip: Gossip },
    /// Asks whether the receiver holds all commits of a replica that the sender would drop.
    HandoverRequest(Handover),
    /// The sender does.
    HandoverReply(Handover),

    /// Asks which commits of `origins` the receiver can supply to a replica of `partition`.
    SourceRequest { partition: PartitionId, origins: Vec<OriginId> },
    /// The sender's replica or log holds `ranges`.
    SourceReply { partition: PartitionId, ranges: Vec<LogRange> },

    /// The sender was removed as dead, and its log holds these ranges.
    LogOffer(Vec<LogRange>),
    /// What the sender has of each offered range.
    LogOfferReply(Vec<ImportProgress>),
    /// The first offered batches that the receiver lacks.
    OfferedBatches(Vec<Arc<Batch>>),
    /// The sender was removed as dead, and the receiver may pull from these replicas.
    ReplicaOffer(Vec<OfferedReplica>),
    /// The vectors of the sender's replicas, and that of its frontier.
    ReplicaOfferReply { vectors: BTreeMap<PartitionId, VersionVector>, published: VersionVector },
    /// Asks a member to publish the commits that the replicas of dead nodes have supplied.
    StoredCut(StoredCut),

    /// An encoded message from `source` to `target`. Any other receiver passes it on.
    Proxied { source: NodeId, target: NodeId, encoding: Bytes },
    /// Asks a router to deliver each push to the replica next to it, and to return the replies.
    RoutedPushes(Vec<(NodeId, Push)>),

    /// Asks what the receiver holds of the commits up to `ends`.
    DeferralRequest { id: u64, ends: Vec<CommitId> },
    /// What the sender holds of them, and its frontier.
    DeferralReply { id: u64, held: BTreeMap<OriginId, HeldCommits>, gossip: Gossip },

    /// Asks a replica for values that the sender's replica cannot read.
    ValueRequest { id: u64, request: Box<ValueRequest> },
    /// The first of those values, or `None` if the sender cannot read any.
    ValueReply { id: u64, reply: Option<ValueReply> },

    /// The sender has lost its disk, and asks for the first batches of this range to mirror them.
    BatchRequest(LogRange),
    /// Those batches.
    BatchReply(Vec<Arc<Batch>>),

    /// The sender's readable frontier, which is overdue, and its newest one. No commit of `undeferred`
    /// outside the first is deferred.
    PartialFrontier { frontier: Arc<Frontier>, undeferred: VersionVector, gossip: Gossip },

    /// The sender's clock. It asks for that of the receiver.
    ClockRequest(ClockReading),
    /// The sender's clock.
    ClockReply(ClockReading),

    /// A message that confirms a frontier for a purge.
    Confirmation(ConfirmationMessage),

    /// Asks a node of another region to store a batch of the sender's origin, whose commits up to
    /// `confirmed_sequence` survive the sender's region.
    RemoteMirror { batch: Arc<Batch>, confirmed_sequence: u64 },
    /// The batch that ends at `end` is durable, and the same now holds up to `confirmed_sequence`.
    RemoteMirrorReply { end: CommitId, confirmed_sequence: u64 },

    /// A large reply to the pull `id` is on its way.
    PullNotice { id: u64 },
    /// What the sender, which has a backlog, holds.
    NodeProgress(NodeProgress),
    /// What the nodes with a backlog in the sender's region hold.
    RegionProgress(RegionProgress),

    /// Messages about clients without a token, on their way to or from a router.
    RoutedClientMessages(Vec<RoutedMessage>),

    /// A [`Self::Mirror`] that the receiver stores only while it admits `fence_id`.
    FencedMirror { batch: Arc<Batch>, confirmed_sequence: u64, fence_id: u64 },
    /// The sender does not admit the fence of this commit.
    MirrorRefusal(CommitId),
    /// The sender admits the fence of this commit, and has started to write it to its log.
    MirrorAdmission(CommitId),
}

impl Message {
    /// Returns the versioned encoding.
    pub fn encode(&self) -> Bytes {
        encode_value(self)
    }

    /// Returns the id of a push, forward or pull, for [`super::Event::SendFailed`].
    pub fn get_transfer_id(&self) -> Option<u64> {
        match self {
            Self::Pushes(pushes) => pushes.first().map(|push| push.id),
            Self::Forward { id, .. } | Self::Pull(PullRequest { id, .. }) => Some(*id),
            _ => None,
        }
    }

    /// Returns whether the message may pass between a removed node and a member.
    pub(super) fn is_allowed_after_removal(&self) -> bool {
        matches!(
            self,
            Self::Layout { .. }
                | Self::LogOffer(_)
                | Self::LogOfferReply(_)
                | Self::OfferedBatches(_)
                | Self::ReplicaOffer(_)
                | Self::ReplicaOfferReply { .. }
                | Self::StoredCut(_)
                | Self::Pull(_)
                | Self::PullReply { .. }
        )
    }

    /// Returns the sender's gossip, if the message has it and no layout state.
    pub(super) fn get_gossip(&self) -> Option<&Gossip> {
        match self {
            Self::Gossip(gossip)
            | Self::HandshakeReply { gossip, .. }
            | Self::PartialFrontier { gossip, .. }
            | Self::ChainReply { gossip, .. }
            | Self::DeferralReply { gossip, .. }
            | Self::InventoryReply { gossip, .. } => Some(gossip),
            Self::VisibilityRequest { gossip, .. } => gossip.as_ref(),
            _ => None,
        }
    }

    /// Decodes what [`Self::encode`] returned.
    pub fn decode(bytes: &[u8]) -> SqlResult<Self> {
        decode_value(bytes, "a replication message")
    }
}

/// The deltas of one origin for a replica set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Push {
    pub(crate) id: u64,
    pub(crate) set: SetId,
    pub(crate) lane: Lane,
    pub(crate) range: PushedRange,
}

impl Push {
    /// Returns the origin of its deltas.
    pub fn get_origin(&self) -> OriginId {
        self.range.origin
    }

    /// Returns the bytes of its deltas.
    pub(super) fn get_size(&self) -> usize {
        self.range.payload.as_ref().map_or(0, CompressedDeltas::get_size)
    }
}

/// The durable sequence of `origin` at each replica that has answered the push `id` in time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushReply {
    pub(crate) id: u64,
    pub(crate) set: SetId,
    pub(crate) origin: OriginId,
    pub(crate) sequences: Vec<(NodeId, u64)>,
}

/// The commits of `origin` in `(from, to]`. Without a payload it only asks for the sequences.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushedRange {
    pub(crate) origin: OriginId,
    pub(crate) from: u64,
    pub(crate) to: u64,
    pub(crate) payload: Option<CompressedDeltas>,
}

/// Asks for the commits of `partition` that are not in `after`, within `up_to` if it is given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PullRequest {
    pub(crate) id: u64,
    pub(crate) partition: PartitionId,
    pub(crate) lane: Lane,
    /// The receiver may store a partition that contains this one.
    pub(crate) hash_range: HashRange,
    pub(crate) after: VersionVector,
    pub(crate) up_to: Option<VersionVector>,
    /// For a pull that no query waits for, the sender's share of the link between the two regions.
    pub(crate) bytes_per_second: Option<u64>,
    /// The stored bytes at which the reply ends.
    pub(crate) byte_limit: u32,
}

/// The state that spreads by gossip.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gossip {
    pub(crate) frontier: Arc<Frontier>,
    pub(crate) layout: LayoutProgress,
    /// How often each node has entered or left recovery: odd while it is recovering.
    pub(crate) recovery_counters: BTreeMap<NodeId, u32>,
    /// For each node, a version and the cluster time since which its publication is overdue.
    pub(crate) stalls: BTreeMap<NodeId, (u32, Option<u64>)>,
    pub(crate) reports: ReportRound,
}
