//! The records of a history that do not come from a client: faults, layouts, replicas and expiries.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{CommitId, Cut};

pub(crate) const REPLICA_COUNT: usize = 3;

/// The replicas of each partition.
pub(crate) type Partitions = BTreeMap<u32, Vec<usize>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fault {
    pub kind: FaultKind,
    /// The affected nodes, or one side of a network partition.
    pub nodes: Vec<usize>,
    /// The nodes that reach both sides of a network partition.
    pub bridge_nodes: Vec<usize>,
    pub start_time: u64,
    pub end_time: u64,
    pub detail: String,
}

/// The faults that a run can inject.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL and a restart
    Kill,
    /// SIGSTOP and SIGCONT
    Pause,
    /// The loss of all packets between some nodes and the others
    Partition,
    /// The loss of the packets in one direction; needs a network namespace
    OneWayPartition,
    /// A partition in which some nodes reach both sides; needs a network namespace
    PartialPartition,
    /// Too little bandwidth between a region and the others; needs a network namespace
    SaturatedLink,
    /// A restart with an empty data directory
    EmptyDisk,
    /// The same for all nodes of a region at once; needs three regions
    DestroyedRegion,
    /// A restart with an earlier copy of the data directory
    OldDisk,
    /// A restart with one file altered, truncated or removed
    DamagedFile,
    /// SIGTERM and a restart of each node in turn
    RollingRestart,
    /// Nodes are added, drained or removed as dead, while the other faults continue
    LayoutChange,
    /// A node is cut off until its replicas are rebuilt, and returns while the other faults continue
    Suspension,
    /// A crash that drops unsynced writes and leaves connections open; only injected externally
    #[value(skip)]
    PowerLoss,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ProcessExit {
    pub node: usize,
    pub time: u64,
    pub status: String,
}

/// A wait without faults until every node is up and shows all earlier writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Recovery {
    pub start_time: u64,
    pub end_time: u64,
    /// What was still missing at the timeout.
    pub failure: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaState {
    pub partition: u32,
    pub node: usize,
    /// From `system.replicas`.
    pub digest: Option<String>,
    /// The hash of the output of `rumordb replica export`, or its error. Only for local nodes.
    pub export_hash: Option<Result<String, String>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LayoutChange {
    pub action: LayoutAction,
    pub nodes: Vec<usize>,
    pub start_time: u64,
    /// Absent until all nodes report a stable layout.
    pub end_time: Option<u64>,
    pub previous_partitions: Partitions,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum LayoutAction {
    Add,
    Drain,
    /// Removes a node whose disk has been destroyed.
    RemoveDead,
    /// Rebuilds the replicas of a node that is cut off, and still serves its clients.
    Suspend,
    /// Gives that node replicas again.
    Resume,
}

/// The rows of `system.stored_replicas` at one node, just before or during a layout change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaSample {
    pub node: usize,
    pub start_time: u64,
    pub end_time: u64,
    pub replicas: Vec<StoredReplica>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredReplica {
    pub node: usize,
    pub hashes: RangeInclusive<u64>,
    pub row_count: u64,
}

/// The value of `rumordb.held_commits` at one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HeldCommits {
    pub node: usize,
    pub start_time: u64,
    pub end_time: u64,
    /// Origins, each with sequences that the node has written or mirrored, and not yet released.
    pub log_ranges: Vec<(usize, RangeInclusive<u32>)>,
    /// The version vector of each partition.
    pub replicas: BTreeMap<u32, Cut>,
    /// No query at this node reads an older cut.
    pub stable_cut: Cut,
}

/// The time for which the response of a node to a probe was overdue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stall {
    pub node: usize,
    pub start_time: u64,
    pub end_time: u64,
}

impl Fault {
    /// Returns a fault that has not ended yet.
    pub fn new(kind: FaultKind, nodes: Vec<usize>, start_time: u64) -> Self {
        Self {
            kind,
            nodes,
            bridge_nodes: Vec::new(),
            start_time,
            end_time: u64::MAX,
            detail: String::new(),
        }
    }

    /// Returns whether this network fault affects the link between `nodes`.
    pub fn separates_nodes(&self, nodes: [usize; 2]) -> bool {
        self.nodes.contains(&nodes[0]) != self.nodes.contains(&nodes[1])
            && !nodes.iter().any(|node| self.bridge_nodes.contains(node))
    }
}

/// A commit that removes the events below a time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Expiry {
    pub commit: CommitId,
    /// A Unix time in seconds.
    pub bound: f64,
}

impl FaultKind {
    pub(crate) fn affects_disk(self) -> bool {
        matches!(self, Self::EmptyDisk | Self::DestroyedRegion | Self::OldDisk | Self::DamagedFile)
    }

    pub(crate) fn ends_process(self) -> bool {
        matches!(self, Self::Kill | Self::RollingRestart | Self::PowerLoss) || self.affects_disk()
    }

    pub(crate) fn affects_network(self) -> bool {
        self == Self::Partition || self.needs_namespace()
    }

    pub(crate) fn needs_namespace(self) -> bool {
        matches!(self, Self::OneWayPartition | Self::PartialPartition | Self::SaturatedLink)
    }
}
