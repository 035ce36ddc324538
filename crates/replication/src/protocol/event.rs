//! The inputs and outputs of the state machine.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rumordb_network::TrafficClass;
use rumordb_storage::{RepairStep, ValueReply};
use rumordb_types::{
    ClientId, NodeId, OriginId, Partition, PartitionId, Seals, SqlResult, VersionVector,
};

use super::message::{Message, PullRequest};
use super::{Lane, LogRange, ScrubResult, SetId, Topology, View, WriterLease};
use crate::MirrorPlacement;
use crate::batch::{Batch, PreparedCommit};
use crate::codec::CompressedDeltas;
use crate::worker::{DeltaResults, Job};
use crate::{
    ClientToken, CommitReceipt, ConfirmationRequest, DeferredCommits, FrontierConfirmation,
    LayoutRequest,
};

/// The two clocks of a node at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Time {
    /// The time since any fixed moment. It never decreases, and all timeouts use it.
    pub monotonic: Duration,
    /// The wall clock, which may be wrong. It is read before `monotonic`, so that a delay between the two gains no time.
    pub unix_microseconds: u64,
}

/// Pairs a [`Response`] with its [`Request`]. The caller chooses it, below `u64::MAX`.
pub type RequestId = u64;

/// An input of the state machine.
#[derive(Debug)]
pub enum Event {
    /// A request of a session or a query. It gets exactly one [`Action::Respond`].
    Request(RequestId, Request),
    /// A message from a node.
    Message(NodeId, Message),
    /// The nodes that membership now reports as down.
    MembershipChanged(BTreeSet<NodeId>),
    /// The nodes whose process has ended while this node reached them, and has not started again.
    ExitedNodesChanged(BTreeSet<NodeId>),
    /// A worker of a lane has finished.
    JobFinished(Lane, JobResult),
    /// The network could not deliver the push, forward or pull with this id to this node. A loss need
    /// not be reported.
    SendFailed(NodeId, u64),
    /// A further part of the reply to the pull with this id has arrived.
    PullProgress(u64),
    /// The receiver is still fetching the push with this id.
    PushProgress(u64),
    /// A read of a stored page has failed.
    ReadFailed,
    /// Whether this node now mirrors the commit with the [`crate::CommitFence`] of this id.
    FenceAdmissionChanged(u64, bool),
}

/// An output of the state machine.
#[derive(Debug)]
pub enum Action {
    /// Sends a message to another node, with best effort.
    Send(NodeId, TrafficClass, Message),
    /// Queues a job for the worker of this lane and the job's role.
    RunJob(Lane, Job),
    /// Answers a request.
    Respond(RequestId, SqlResult<Response>),
    /// Replaces the state from which queries choose their cuts.
    PublishView(Arc<View>),
}

/// The requests behind the methods of [`crate::Replication`] with the same names.
#[derive(Debug)]
#[expect(missing_docs, reason = "those methods describe the variants and their fields")]
#[expect(clippy::large_enum_variant, reason = "the largest variant is also the most frequent")]
pub enum Request {
    ListLogRanges,
    ListDeferredCommits,
    TruncateLogs,
    DiscardVoidCommits(Seals),
    Commit(PreparedCommit),
    CatchUpToCut {
        partition: PartitionId,
        vector: VersionVector,
        timeout: Duration,
        decision_timeout: Duration,
    },
    WaitForCut {
        partition: PartitionId,
        vector: VersionVector,
        timeout: Duration,
    },
    AnnounceWriter(ClientId),
    AnticipateCommit(Option<ClientId>),
    FetchClientToken(ClientId),
    FetchPrecedingWrites(ClientId),
    ChangeLayout(LayoutRequest),
    TrustEmptyDisk,
    ConfirmFrontier(ConfirmationRequest),
    SetTransactionBound(VersionVector),
    SetFetchedDdl(VersionVector),
    SetPublicationDelay(Duration),
    WaitUntilVisible {
        vector: VersionVector,
        timeout: Duration,
    },
}

/// The result of a successful request.
#[derive(Debug)]
pub enum Response {
    /// The commit is durable.
    Committed(CommitReceipt),
    /// The sequences `(from, to]` of each origin that the local log holds.
    LogRanges(Vec<(OriginId, u64, u64)>),
    /// The deferred commits in the local log.
    DeferredCommits(Vec<DeferredCommits>),
    /// The awaited condition holds.
    Finished,
    /// The other nodes know that the client writes here.
    Announced(WriterLease),
    /// The client's last writes.
    ClientToken(ClientToken),
    /// The frontier for a purge.
    Confirmation(FrontierConfirmation),
}

/// The result of one or more [`Job`]s.
#[derive(Debug)]
#[expect(missing_docs, reason = "the variants' documentation describes the fields")]
pub enum JobResult {
    /// The entries with `tickets` are all durable, or none counts as written.
    LogWritten { tickets: Vec<LogTicket>, result: SqlResult<()> },
    /// The deltas of each requested origin.
    DeltasBuilt(Vec<(OriginId, DeltaResults)>),
    /// The first batches of `range`, or none if the log cannot supply them.
    BatchesRead { requester: Option<NodeId>, range: LogRange, batches: Vec<Arc<Batch>> },
    /// What the local replica has for the `request` of `requester`.
    DeltasRead { requester: NodeId, request: PullRequest, payload: Option<CompressedDeltas> },
    /// The durable vectors of the set's partitions, whether or not the deltas could be applied.
    DeltasApplied {
        ticket: ApplyTicket,
        vectors: Vec<(PartitionId, VersionVector)>,
        has_failed: bool,
    },
    /// This commit makes the catalog suit what void DDL has done to a replica.
    VoidDdlFound(PreparedCommit),
    /// A replica has discarded the rows of a void `DROP` or `TRUNCATE`.
    VoidDiscardFound,
    /// The answer to the scrub request `id` of `requester`.
    ReplicaScrubbed { requester: NodeId, id: u64, result: ScrubResult },
    /// The state of `topology` is durable, and `result` has all stored replicas, unless it is an error.
    LayoutStored { topology: Arc<Topology>, result: SqlResult<Vec<(Partition, VersionVector)>> },
    /// The disk can take `spare_replica_count` further replicas.
    DiskMeasured { spare_replica_count: usize },
    /// The write of the clock file has ended, with or without success.
    ClockStored,
    /// The repair of a replica has taken a step, or has failed.
    RepairAdvanced(Option<RepairStep>),
    /// The answer to the value request `id` of `requester`.
    ValuesRead { requester: NodeId, id: u64, reply: Option<ValueReply> },
    /// The replica of `partition` is now empty, unless `result` is an error.
    ReplicaQuarantined { partition: PartitionId, result: SqlResult<()> },
}

/// The reason for a log write.
#[derive(Debug)]
pub enum LogTicket {
    /// A batch of this node.
    Own(Arc<Batch>),
    /// A batch of another node, the sequence up to which its origin has such a copy, and the kind of copy.
    Mirrored(Arc<Batch>, u64, MirrorPlacement),
    /// A probe of this node.
    Probe(NodeId),
    /// The checkpoint of the frontier.
    Checkpoint,
}

/// The size of queued deltas, and the reason for applying them.
#[derive(Debug)]
pub struct ApplyTicket {
    pub(crate) size: u64,
    /// The number of replicas that had been set aside when the deltas were queued.
    pub(crate) reset_count: u32,
    pub(crate) reason: ApplyReason,
}

#[derive(Debug)]
pub(crate) enum ApplyReason {
    /// `ends` has the origin and the last sequence of each forwarded range, and `queued_ends` the same
    /// for those that follow no gap.
    Forward {
        sender: NodeId,
        id: u64,
        set: SetId,
        ends: Vec<(OriginId, u64)>,
        queued_ends: Vec<(OriginId, u64)>,
    },
    /// Forwarded ranges whose gaps have closed.
    Buffer {
        set: SetId,
        queued_ends: Vec<(OriginId, u64)>,
    },
    Pull {
        partition: PartitionId,
        id: u64,
    },
    Demand {
        set: SetId,
    },
}
