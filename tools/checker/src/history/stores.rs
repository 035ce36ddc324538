//! The record of the store nodes. Stores are indices, which are also their ids in the cluster.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Answer, Outcome};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoreHistory {
    /// In the order of completion.
    pub sales: Vec<Sale>,
    pub snapshots: Vec<Snapshot>,
    pub faults: Vec<StoreFault>,
    /// The DDL statements that the cluster has acknowledged.
    pub ddl_count: usize,
    /// The rows of `system.store_rejections` at the end.
    pub rejections: Vec<super::Row>,
    /// The time, the store and the status of each process that ended without a signal from the checker.
    pub exits: Vec<(u64, u32, String)>,
}

/// One transaction of a till. Its store, its till and its inserted rows are functions of `id`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sale {
    pub id: u32,
    /// The earlier sales of its connection, which were all acknowledged.
    pub predecessor_count: u32,
    pub start_time: u64,
    pub end_time: u64,
    pub outcome: Outcome,
}

/// The answers of one transaction that reads all tables of the stores.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub source: SnapshotSource,
    pub start_time: u64,
    pub end_time: u64,
    /// Whether all faults had ended and all stores had forwarded their outboxes.
    pub is_final: bool,
    /// The contents, or the outcome of a failed read of a local copy.
    pub contents: Result<SnapshotContents, Outcome>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum SnapshotSource {
    Node(usize),
    LocalCopy(u32),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SnapshotContents {
    /// The sales with exactly their lines, and the totals of all others.
    pub lines: Answer,
    /// The same for the payments.
    pub payments: Answer,
    /// The id and the state of each order, ascending.
    pub orders: Vec<(u64, u64)>,
    /// The key and the total of each counter that is not 0, ascending.
    pub counters: Vec<((u64, u64), u64)>,
    /// Each distinct price, with its row count.
    pub prices: Vec<(u64, u64)>,
    /// The `complete_until` of each store that has one. Only a node has them.
    pub complete_times: BTreeMap<u32, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoreFault {
    pub store: u32,
    pub kind: StoreFaultKind,
    pub start_time: u64,
    pub end_time: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum StoreFaultKind {
    /// SIGKILL and a restart.
    Kill,
    /// The loss of all packets between the store and all nodes.
    Offline,
    /// The same for some nodes, so that the store changes its gateway.
    Failover,
    /// The loss of the packets from the nodes, so that the store lacks its receipts.
    LostReceipts,
    /// A restart with the copy of the data directory from `copy_time`. At `sample_time` or later, shortly
    /// before the fault, the outbox had `pending_count` unreplicated transactions.
    OldDisk { copy_time: u64, sample_time: u64, pending_count: u64 },
    /// A restart with a damaged `outbox/released_cut`.
    DamagedCut,
}

impl StoreFaultKind {
    pub fn ends_process(self) -> bool {
        matches!(self, Self::Kill | Self::OldDisk { .. } | Self::DamagedCut)
    }
}
