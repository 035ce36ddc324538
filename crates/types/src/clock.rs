//! Wall clocks and hybrid logical timestamps.

use std::fmt::Debug;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// A source of wall-clock time. It may be wrong, and may move backwards.
pub trait Clock: Debug + Send + Sync {
    /// Returns the microseconds since the Unix epoch.
    fn get_unix_microseconds(&self) -> u64;
}

/// The operating system's clock.
#[derive(Debug, Default)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn get_unix_microseconds(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_micros() as u64)
    }
}

/// A time of the cluster clock in microseconds, raised above the timestamp of every causal predecessor. That
/// clock follows the fastest wall clock that any node has had, so a timestamp is no wall-clock time.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct HybridTimestamp(pub u64);

impl HybridTimestamp {
    /// Returns the least timestamp that exceeds `self` and is at least `cluster_time`.
    pub fn compute_successor(self, cluster_time: u64) -> Self {
        Self(cluster_time.max(self.0.saturating_add(1)))
    }
}
