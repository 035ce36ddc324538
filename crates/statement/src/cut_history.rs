//! The cuts that a node could read in the last seconds in which its process ran.
//!
//! A paused process takes no samples, so just after a pause the history still has a cut from before it.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use itertools::Itertools;
use parking_lot::RwLock;
use rumordb_types::VersionVector;

use crate::node::Node;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_SAMPLE_COUNT: usize = 16;
/// A longer gap between two samples is a pause of the process. Input that has waited this long is late.
pub(crate) const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);

/// The samples of the readable cut, oldest first.
#[derive(Default)]
pub(crate) struct CutHistory(RwLock<VecDeque<(Instant, Arc<VersionVector>)>>);

impl CutHistory {
    /// Samples the readable cut of `node`, until that is dropped.
    pub async fn record_samples(node: Weak<Node>) {
        while let Some(node) = node.upgrade() {
            // The time follows the read, so that a pause in between cannot make the cut seem older.
            let cut = Arc::new(node.replication.get_view().get_readable_cut().vector.clone());
            node.cut_history.add_sample(Instant::now(), cut);
            drop(node);
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    fn add_sample(&self, time: Instant, cut: Arc<VersionVector>) {
        let mut samples = self.0.write();
        if samples.len() == MAX_SAMPLE_COUNT {
            samples.pop_front();
        }
        samples.push_back((time, cut));
    }

    /// Returns whether the process was paused between the oldest sample and `now`.
    pub fn has_pause(&self, now: Instant) -> bool {
        let samples = self.0.read();
        let times = samples.iter().map(|(time, _)| *time).chain([now]);
        times.tuple_windows().any(|(start, end)| end.duration_since(start) >= PAUSE_THRESHOLD)
    }

    /// Returns the last cut that was sampled before `time`, or else the oldest.
    pub fn find_cut(&self, time: Instant) -> Option<Arc<VersionVector>> {
        let samples = self.0.read();
        let index = samples.partition_point(|(sample_time, _)| *sample_time <= time);
        samples.get(index.saturating_sub(1)).map(|(_, cut)| cut.clone())
    }
}
