//! The requests and results that the layers above exchange with replication.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rumordb_types::conflict_rule::{EarlierRead, ReadValue};
use rumordb_types::{
    ClientId, CommitId, Cut, HybridTimestamp, Layout, Metadata, Mutation, NodeId, PartitionId,
    TableId, VersionVector,
};
use serde::{Deserialize, Serialize};

/// The timeout of a call that waits in [`crate::Replication::catch_up_to_cut`] at another node. It can
/// be long: the replica refuses if its data is unreachable, and the network if the replica is.
pub const CATCH_UP_CALL_TIMEOUT: Duration = Duration::from_secs(3600);

/// One transaction to commit.
#[derive(Clone, Debug, Default)]
pub struct CommitRequest {
    /// The client whose last writes this commit extends, or `None` for a session with a token.
    pub client: Option<ClientId>,
    /// What the session has written or read, and the commits that created the written tables.
    /// The commit becomes visible after these.
    pub token: Cut,
    /// The commits whose writes this one may overwrite without a conflict, or `None` for `token`.
    pub read_cut: Option<ReadCut>,
    /// The writes. A commit with a [`rumordb_types::MutationBody::Blocks`] uses the bulk origin.
    pub mutations: Vec<Mutation>,
    /// The tagged fields that replicas store with the commit.
    pub metadata: Metadata,
    /// Makes it a *fenced commit*, which enters the local log only after the wait for its mirror.
    pub fence: Option<CommitFence>,
    /// When the node received the client's request, if that has waited for a pause of the process.
    pub arrival_time: Option<HybridTimestamp>,
}

/// Lets the other nodes decide that a commit never applies unless one of them already has it.
#[derive(Clone, Copy, Debug)]
pub struct CommitFence {
    /// A mirror refuses the commit unless [`crate::Replication::set_fence_admission`] has admitted this id.
    pub id: u64,
    /// Whether the commit also fails if no mirror admits it. Otherwise an isolated node acknowledges it.
    pub needs_mirror: bool,
}

/// What a transaction has seen.
#[derive(Clone, Debug, Default)]
pub struct ReadCut {
    /// The commits of its reads.
    pub vector: VersionVector,
    /// The values of which it has seen less.
    pub earlier_reads: Vec<EarlierRead>,
    /// The selected values that it increments again, in ascending order.
    pub repeated_increments: Vec<ReadValue>,
}

/// How a commit is ordered after the earlier writes of its client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WriteOrder {
    /// Its token has all of them that can be known.
    #[default]
    Known,
    /// The client has silent writers. The commit is published once they have answered, with their writes.
    Deferred,
}

/// The deferred commits of one origin in a node's log, and those that follow them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeferredCommits {
    /// The commit before the first of them.
    pub predecessor: CommitId,
    /// The tables that they may write.
    pub tables: BTreeSet<TableId>,
}

/// The acknowledgement of a durable commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitReceipt {
    /// The origin and sequence.
    pub id: CommitId,
    /// The timestamp that orders the commit. That of `token` can be later.
    pub timestamp: HybridTimestamp,
    /// The session's next token. It holds the request's token, the commit, the earlier commits of
    /// its origin and their dependencies.
    pub token: Cut,
}

/// Asks for a frontier at which the data that some commits have hidden may be destroyed (I9).
#[derive(Clone, Debug)]
pub struct ConfirmationRequest {
    /// The commits that have hidden the data.
    pub hiding_commits: VersionVector,
    /// Whether the reachable members are asked although another is down.
    pub is_forced: bool,
    /// The time until the response. Transactions that lack a hiding commit are awaited for half of it.
    pub timeout: Duration,
}

/// The response to a [`ConfirmationRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FrontierConfirmation {
    /// A stable frontier with the commits that the members have reported, or the readable one if the
    /// request has failed before that.
    pub cut: Cut,
    /// The part of the requested commits that is confirmed. `cut` holds each acknowledged commit that a
    /// member has accepted before it read these, unless that is void.
    pub hiding_commits: VersionVector,
    /// The members that have prevented the confirmation of all. If it is empty, all are confirmed.
    pub blocking_nodes: BTreeSet<NodeId>,
}

/// The cut of one query, and the replicas that can read it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReadPlan {
    /// The cut that every scan, lookup and retry of the query reads (I4).
    pub cut: Cut,
    /// The partitions that the query reads. Their replicas are kept while it holds this reference.
    pub layout: Arc<Layout>,
    /// For each partition, by index, the replicas to try, best first. It is empty for a partition
    /// without a reachable replica. This is a hint: the replica itself checks the cut (I6).
    pub replicas: Vec<Vec<NodeId>>,
    /// The `NOTICE` messages that name the regions whose recent writes the cut lacks.
    pub notices: Vec<String>,
    /// How far the cut has the writes of all nodes.
    pub completeness: CutCompleteness,
    /// The nodes that have missed a deadline, or would have to fetch a backlog to read the cut.
    pub avoided_nodes: BTreeSet<NodeId>,
    /// When the statement stops waiting for unavailable data.
    pub deadline: ReadDeadline,
}

/// The time up to which a cut has every acknowledged write. Both times are those of the wall clock of the
/// node that has chosen the cut, in microseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CutCompleteness {
    /// The cut has the writes before this time. It is `None` if the node knows no such time.
    pub complete_until: Option<u64>,
    /// When the cut was chosen.
    pub choice_time: u64,
}

impl CutCompleteness {
    /// A node notices a missing write within this time, so no cut is known to be more recent.
    pub const MIN_STALENESS: Duration = Duration::from_secs(15);

    /// Returns the age of the oldest write that the cut may have lacked when it was chosen.
    pub fn compute_staleness(self) -> Option<Duration> {
        Some(Duration::from_micros(self.choice_time.saturating_sub(self.complete_until?)))
    }
}

/// One limit for all waits of a statement, so that missing data is reported within 10 seconds
/// however many waits precede the one that fails. The default has no limit.
///
/// It holds the statement's start time, and travels to other nodes as the statement's age.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Option<Duration>", into = "Option<Duration>")]
pub struct ReadDeadline(Option<Instant>);

impl ReadDeadline {
    /// The time from the start of a statement to its deadline.
    pub const TIMEOUT: Duration = Duration::from_millis(8500);
    /// A statement that is older than this was not waiting, but working or paused.
    const MAX_LIMITED_AGE: Duration = Duration::from_secs(10);
    /// A wait that starts near the deadline still has the time for a round trip.
    const MIN_TIMEOUT: Duration = Duration::from_millis(300);

    /// Returns the deadline of a statement that started at `start_time`.
    pub fn new(start_time: Instant) -> Self {
        Self(Some(start_time))
    }

    /// Shortens `timeout` to the deadline. The later waits of a long statement keep their timeouts.
    pub fn limit_timeout(self, timeout: Duration) -> Duration {
        match Option::<Duration>::from(self).filter(|&age| age < Self::MAX_LIMITED_AGE) {
            Some(age) => timeout.min(Self::TIMEOUT.saturating_sub(age).max(Self::MIN_TIMEOUT)),
            None => timeout,
        }
    }
}

impl From<ReadDeadline> for Option<Duration> {
    fn from(deadline: ReadDeadline) -> Self {
        deadline.0.map(|start_time| start_time.elapsed())
    }
}

impl From<Option<Duration>> for ReadDeadline {
    fn from(age: Option<Duration>) -> Self {
        Self(age.and_then(|age| Instant::now().checked_sub(age)))
    }
}

impl ReadPlan {
    /// Returns the replicas to try for `partition`, best first.
    pub fn get_replicas(&self, partition: PartitionId) -> &[NodeId] {
        let replicas =
            self.layout.get_partition(partition).and(self.replicas.get(partition.get_index()));
        replicas.map_or(&[], Vec::as_slice)
    }

    /// Returns the partition from which `node` reads a replicated table or the catalog.
    pub fn choose_local_partition(&self, node: NodeId) -> PartitionId {
        let partitions = self.layout.list_node_partitions(node).map(|partition| partition.id);
        let partition = partitions.min_by_key(|&id| !self.get_replicas(id).contains(&node));
        partition.unwrap_or_else(|| self.layout.partitions[0].id)
    }
}

/// The last writes of a client at all nodes that answered.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClientToken {
    /// The join of the answers, this node's included.
    pub token: Cut,
    /// The nodes that are down, did not answer before the deadline, or may have an old disk.
    pub unanswered_nodes: Vec<NodeId>,
    /// Those of them at which the client is known to write, and whose mirror may not have answered
    /// either. `token` may then lack a write with two copies, so no read may use it.
    pub silent_writers: Vec<NodeId>,
    /// Whether `token` also has the writes that are in the stable frontier, and that some node lacks.
    pub has_stable_writes: bool,
}

/// The state of a node, as this node knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    /// The node is reachable and answers queries.
    Up,
    /// The node started with an old or empty disk. It takes writes, and answers no query until it
    /// has caught up. A node that joins or leaves the cluster also has this state, and takes neither.
    Recovering,
    /// The node is unreachable.
    Down,
}

/// Writes the value of `system.nodes.state`.
impl fmt::Display for NodeState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Up => "up",
            Self::Recovering => "recovering",
            Self::Down => "down",
        })
    }
}

/// Where a commit must have a copy before it is acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MirrorPlacement {
    /// At the nearest node and in another region, while one answers in time.
    #[default]
    Remote,
    /// At the nearest node only. That saves each commit a round trip between regions, and their link
    /// one of three copies. It is not the default, because a destroyed region then loses its last
    /// acknowledged commits. Choose it if commit latency matters more than those, or if they can be
    /// sent again. `journal/design/remote-mirror.md` has the measurements.
    Near,
}

/// The settings of a node's replication. The defaults suit production.
#[derive(Clone, Debug)]
pub struct ReplicationOptions {
    /// The compressed bytes per second at which this node copies whole replicas. It pulls a backlog
    /// at half that rate.
    pub reconciliation_bytes_per_second: u64,
    /// The capacity of the link between two regions, in each direction.
    pub region_link_bytes_per_second: u64,
    /// The size in bytes at which a file of the commit log ends.
    pub log_file_size: u64,
    /// The time between verifications of all checksums and comparisons of the replicas' digests.
    pub scrub_interval: Duration,
    /// The memory limit of the node in bytes, from which the sizes of commits and queues follow.
    pub memory_limit: u64,
    /// Where this node's commits get their copies.
    pub mirror_placement: MirrorPlacement,
    /// The time for which a member must be down before this node suspends it.
    pub suspension_timeout: Duration,
    /// The number of nodes from which announcements and lease renewals travel through routers.
    pub min_routed_node_count: usize,
}

impl ReplicationOptions {
    /// Returns the bytes that each queue of batches or deltas may hold.
    pub(crate) fn compute_buffer_size(&self) -> u64 {
        (self.memory_limit / 64).min(128 << 20)
    }

    /// Returns the largest encoded size of a commit, of which a node may hold several copies.
    pub(crate) fn compute_max_commit_size(&self) -> usize {
        crate::batch::MAX_COMMIT_SIZE.min((self.memory_limit / 8) as usize)
    }
}

impl Default for ReplicationOptions {
    fn default() -> Self {
        Self {
            reconciliation_bytes_per_second: 32 << 20,
            region_link_bytes_per_second: 125_000_000,
            log_file_size: 4 << 20,
            scrub_interval: Duration::from_secs(24 * 3600),
            memory_limit: 8 << 30,
            mirror_placement: MirrorPlacement::default(),
            suspension_timeout: Duration::from_secs(15 * 60),
            min_routed_node_count: 48,
        }
    }
}
