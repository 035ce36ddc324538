//! What a coordinator keeps between queries about the hedges of short stages.
//!
//! A node whose attempts keep needing a hedge gets no task of that stage for a while. The record is for one
//! fragment, because only a short task costs the standby replica less than the wait for the late node. A
//! standby without that fragment's caches lets a hedge on the late node overtake it.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_types::NodeId;

/// This many tasks pay for one hedge, which keeps the extra load under a tenth.
const TASKS_PER_HEDGE: usize = 11;
/// The hedges that a node may start in a burst. They cover the batches of three relays of 300 nodes.
const MAX_HEDGE_CREDIT: usize = 64;
const MAX_FRAGMENT_COUNT: usize = 256;
/// A hedged attempt adds 1 to the score of its node, and any other attempt subtracts this.
const SCORE_DECREMENT: f64 = 0.25;
/// From this score on, a node is avoided for 2 to the power of its score, in seconds.
const MIN_LATE_SCORE: f64 = 1.5;
const MAX_SCORE: f64 = 5.0;
/// At most this part of the tasks moves to standby replicas, as a divisor.
const LATE_NODE_DIVISOR: usize = 6;

/// The hedges of all queries that one node coordinates.
#[derive(Default)]
pub(crate) struct HedgeHistory {
    /// The number of future tasks that must pay for earlier hedges.
    unpaid_task_count: AtomicUsize,
    /// By the checksum of the encoded fragment. A collision affects only the choice of replicas.
    fragments: Mutex<HashMap<u32, NodeScores>>,
}

/// The nodes that were hedged in one fragment, each with its score and the time of the last case.
#[derive(Default)]
struct NodeScores(HashMap<NodeId, (f64, Instant)>);

impl HedgeHistory {
    /// Returns the number of hedges that short stages and stalled tasks may start.
    pub fn get_credit(&self) -> usize {
        let unpaid_hedge_count = self.unpaid_task_count.load(Relaxed).div_ceil(TASKS_PER_HEDGE);
        MAX_HEDGE_CREDIT.saturating_sub(unpaid_hedge_count)
    }

    pub fn charge_hedges(&self, hedge_count: usize) {
        self.unpaid_task_count.fetch_add(hedge_count * TASKS_PER_HEDGE, Relaxed);
    }

    /// Records that `task_count` tasks have completed.
    pub fn add_credit(&self, task_count: usize) {
        self.unpaid_task_count.update(Relaxed, Relaxed, |count| count.saturating_sub(task_count));
    }

    /// Returns the nodes that should run none of the `task_count` tasks of `fragment`.
    pub fn list_late_nodes(&self, fragment: &Bytes, task_count: usize) -> BTreeSet<NodeId> {
        let (key, max_count) = (crc32fast::hash(fragment), task_count / LATE_NODE_DIVISOR);
        let list_nodes = |scores: &NodeScores| scores.list_late_nodes(Instant::now(), max_count);
        self.fragments.lock().get(&key).map(list_nodes).unwrap_or_default()
    }

    /// Records an execution of `fragment`. `has_task` returns whether a node took part in it.
    pub fn record_execution(
        &self,
        fragment: &Bytes,
        delaying_nodes: &BTreeSet<NodeId>,
        has_task: impl Fn(NodeId) -> bool,
    ) {
        let (key, mut fragments) = (crc32fast::hash(fragment), self.fragments.lock());
        let mut scores = fragments.remove(&key).unwrap_or_default();
        scores.record_execution(Instant::now(), delaying_nodes, has_task);
        if fragments.len() >= MAX_FRAGMENT_COUNT {
            fragments.clear();
        }
        if !scores.0.is_empty() {
            fragments.insert(key, scores);
        }
    }
}

impl NodeScores {
    fn list_late_nodes(&self, now: Instant, max_count: usize) -> BTreeSet<NodeId> {
        let late_nodes = self.0.iter().filter(|(_, (score, time))| {
            *score >= MIN_LATE_SCORE && now < *time + Duration::from_secs_f64(score.exp2())
        });
        let late_nodes = late_nodes.sorted_by(|left, right| right.1.0.total_cmp(&left.1.0));
        late_nodes.take(max_count).map(|(&node, _)| node).collect()
    }

    fn record_execution(
        &mut self,
        now: Instant,
        delaying_nodes: &BTreeSet<NodeId>,
        has_task: impl Fn(NodeId) -> bool,
    ) {
        self.0.retain(|node, (score, _)| {
            if has_task(*node) && !delaying_nodes.contains(node) {
                *score -= SCORE_DECREMENT;
            }
            *score > 0.0
        });
        for &node in delaying_nodes {
            let score = self.0.get(&node).map_or(0.0, |(score, _)| *score);
            self.0.insert(node, (MAX_SCORE.min(score + 1.0), now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedges_add_under_a_tenth_to_the_tasks() {
        let (history, mut total_count) = (HedgeHistory::default(), 0);
        for _ in 0..1000 {
            let hedge_count = history.get_credit().min(60);
            history.charge_hedges(hedge_count);
            history.add_credit(300);
            total_count += hedge_count;
        }
        assert!((25_000..30_000).contains(&total_count), "{total_count} hedges");
    }

    #[test]
    fn node_is_avoided_for_longer_while_it_stays_late() {
        let (mut scores, now, nodes) = (NodeScores::default(), Instant::now(), [NodeId(4)].into());
        let count_avoided_seconds = |scores: &NodeScores| {
            let times = (0..100).map(|seconds| now + Duration::from_secs(seconds));
            times.filter(|&time| scores.list_late_nodes(time, 1) == nodes).count()
        };
        for expected in [0, 4, 8, 16, 32, 32] {
            scores.record_execution(now, &nodes, |_| true);
            assert_eq!(count_avoided_seconds(&scores), expected);
        }
        (0..20).for_each(|_| scores.record_execution(now, &BTreeSet::new(), |_| true));
        scores.record_execution(now, &nodes, |_| true);
        assert_eq!(count_avoided_seconds(&scores), 0);
    }
}
