//! The two lanes of the write path, and the origins that belong to each.

use std::time::Duration;

use rumordb_network::TrafficClass;
use rumordb_types::{NodeId, OriginId};
use serde::{Deserialize, Serialize};

/// Each lane has its own origins, log, connections and workers, so no sale waits behind a load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// Small commits and the pulls that a query waits for.
    Live,
    /// Bulk loads and reconciliation.
    Bulk,
}

impl Lane {
    pub(crate) const ALL: [Self; 2] = [Self::Live, Self::Bulk];

    /// Returns the lane whose log holds the commits of `origin`.
    pub fn of_origin(origin: OriginId) -> Self {
        Self::ALL[usize::from(origin.get_index() % 2)]
    }

    /// Returns origin number `slot` of this lane. Slot 0 is the main origin.
    pub(crate) fn build_origin(self, node: NodeId, boot_id: u64, slot: u8) -> OriginId {
        OriginId::new(node, boot_id, 2 * slot + self as u8)
    }

    /// Returns `live_class` for the live lane, and the bulk class for the other.
    pub(crate) fn select_class(self, live_class: TrafficClass) -> TrafficClass {
        self.select_value(live_class, TrafficClass::Bulk)
    }

    /// Returns the lane whose worker applies deltas of `size` bytes that arrived on this lane. The live
    /// worker must not spend seconds on a large commit, even if a query waits for it.
    pub(crate) fn choose_apply_lane(self, has_bulk_commits: bool, size: usize) -> Self {
        const MAX_LIVE_SIZE: usize = 64 << 10;
        if has_bulk_commits && size > MAX_LIVE_SIZE { Self::Bulk } else { self }
    }

    /// Returns the class of deltas that a replica has asked for.
    pub(crate) fn get_pull_class(self) -> TrafficClass {
        self.select_value(TrafficClass::Delta, TrafficClass::Reconciliation)
    }

    /// Returns how many nodes get a batch whose reply is late. One reply suffices, so a second mirror
    /// only hides a slow first one, which is not worth another copy of a load.
    pub(crate) fn get_mirror_count(self) -> usize {
        self.select_value(2, 1)
    }

    /// Returns the weight at which a batch, or the commits of one round of pushes, end.
    pub(crate) fn get_transfer_size(self, buffer_size: u64) -> u64 {
        self.select_value(8 << 20, 16 << 20).min(buffer_size)
    }

    /// Returns the weight of commits that reachable replicas may lack before new commits wait.
    pub(crate) fn get_window_size(self) -> u64 {
        self.select_value(12 << 20, 48 << 20)
    }

    /// Returns the bytes that may wait for one worker. Peers' further data is dropped. The driver
    /// makes the senders of large messages of the bulk lane wait long before that.
    pub(crate) fn get_queue_size(self, buffer_size: u64) -> u64 {
        self.select_value((4 * buffer_size).min(64 << 20), 32 * buffer_size)
    }

    /// Returns how long another node may take to make a batch of `weight` durable.
    pub(crate) fn get_mirror_timeout(self, weight: u64) -> Duration {
        Duration::from_millis(self.select_value(250, 2000) + weight / 20_000)
    }

    /// Returns the divisor of a remote copy's timeout after which the node searches for another mirror.
    pub(crate) fn get_remote_search_divisor(self) -> u32 {
        self.select_value(4, 2)
    }

    /// Returns how long a replica may take to apply forwarded deltas before it counts as lagging.
    pub(crate) fn get_forward_timeout(self) -> Duration {
        Duration::from_millis(self.select_value(600, 15_000))
    }

    /// Returns how much longer than usual a publication may take before answers carry a notice.
    pub(crate) fn get_publication_slack(self) -> Duration {
        Duration::from_secs(self.select_value(1, 8))
    }

    fn select_value<T>(self, live_value: T, bulk_value: T) -> T {
        match self {
            Self::Live => live_value,
            Self::Bulk => bulk_value,
        }
    }
}
