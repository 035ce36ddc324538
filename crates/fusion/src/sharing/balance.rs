//! Computes how many rows a task gives to each other replica, so that all finish together.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The time to start a subtask and return its result, during which its node scans none of its rows.
/// It assumes replicas in different regions.
const SUBTASK_DELAY_SECONDS: f64 = 0.05;
/// A node that is still busy hides half of that: the transit of the request.
const RESULT_DELAY_SECONDS: f64 = SUBTASK_DELAY_SECONDS / 2.0;
/// Rows move only if that shortens the task by this time, and by this part of its remaining time.
const MIN_GAIN_SECONDS: f64 = 0.03;
const MIN_GAIN_RATIO: f64 = 0.22;

/// The remaining work of one task, and its speed so far.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Load {
    pub row_count: f64,
    pub rows_per_second: f64,
}

/// The outcome of [`balance_loads`].
#[derive(Debug)]
pub(super) struct Shares {
    /// The rows to give to each peer.
    pub row_counts: Vec<usize>,
    /// The time after which all results are expected.
    pub duration: Duration,
}

impl Load {
    pub fn extrapolate_by(self, duration: Duration) -> Self {
        let row_count = self.row_count - self.rows_per_second * duration.as_secs_f64();
        Self { row_count: row_count.max(0.0), ..self }
    }

    fn compute_seconds(self) -> f64 {
        self.row_count / self.rows_per_second
    }
}

/// Returns the shares of `peers` in the rows of `own`, unless sharing gains too little.
///
/// A slow peer makes the same computation, so the capacity that it will take is left to it.
pub(super) fn balance_loads(own: Load, peers: &[Load]) -> Option<Shares> {
    let compute_delay =
        |peer: &Load| (peer.compute_seconds() + RESULT_DELAY_SECONDS).max(SUBTASK_DELAY_SECONDS);
    let peer_rows: f64 = peers.iter().map(|peer| peer.rows_per_second * compute_delay(peer)).sum();
    let peer_speed: f64 = peers.iter().map(|peer| peer.rows_per_second).sum();
    let seconds = (own.row_count + peer_rows) / (own.rows_per_second + peer_speed);
    let gain = own.compute_seconds() - seconds;
    let capacities =
        peers.iter().map(|peer| peer.rows_per_second * (seconds - compute_delay(peer)).max(0.0));
    let ratio = gain * own.rows_per_second / capacities.clone().sum::<f64>();
    let shares = Shares {
        row_counts: capacities.map(|capacity| (capacity * ratio).round() as usize).collect(),
        duration: Duration::try_from_secs_f64(seconds).ok()?,
    };
    (gain >= MIN_GAIN_SECONDS.max(own.compute_seconds() * MIN_GAIN_RATIO)).then_some(shares)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the percentage of its rows that the first of three tasks of equal size gives to each other.
    fn compute_percentages(speeds: [f64; 3]) -> Option<Vec<usize>> {
        let loads = speeds.map(|rows_per_second| Load { row_count: 100.0, rows_per_second });
        balance_loads(loads[0], &loads[1..]).map(|shares| shares.row_counts)
    }

    #[test]
    fn tasks_get_rows_in_proportion_to_their_speed() {
        assert_eq!(compute_percentages([1.0, 2.0, 2.0]), Some(vec![20, 20]));
        assert_eq!(compute_percentages([1.0, 4.0, 5.0]), Some(vec![20, 50]));
        assert_eq!(compute_percentages([1.0, 1.0, 2.0]), Some(vec![0, 25]));
    }

    #[test]
    fn task_keeps_its_rows_unless_it_is_clearly_slower() {
        assert_eq!(compute_percentages([2.0, 1.0, 1.0]), None);
        assert_eq!(compute_percentages([1.0, 1.1, 1.1]), None);
        assert_eq!(compute_percentages([1.0, 0.0, f64::NAN]), None);
        let own = Load { row_count: 5e5, rows_per_second: 1e7 };
        assert!(balance_loads(own, &[Load { row_count: 0.0, rows_per_second: 1e9 }]).is_none());
    }
}
