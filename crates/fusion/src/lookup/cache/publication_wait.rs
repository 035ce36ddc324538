//! Delays background work while a large cluster publishes a backlog of commits.
//!
//! Each background request has a whole cut, and can reach all owners of a dimension. After a heal, the cuts of
//! the nodes are large and differ, so those requests can use the CPU time that the publication needs.

use std::time::Duration;

use rumordb_execution::Executor;
use rumordb_replication::{CutCompleteness, NodeState};
use rumordb_types::Cut;

use super::gather::uses_relays;

/// The staleness of a cut above which the commits that it lacks count as a backlog.
const MIN_BACKLOG_STALENESS: Duration =
    CutCompleteness::MIN_STALENESS.saturating_add(Duration::from_secs(5));
/// A backlog can have a lasting cause, such as a saturated link, so background work is only slowed.
const MAX_WAIT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns once this node's cuts are recent or a node is not up, and at the latest after [`MAX_WAIT`].
pub(crate) async fn wait_for_publication(executor: &Executor) {
    let wait = async {
        while has_backlog(executor).await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    _ = tokio::time::timeout(MAX_WAIT, wait).await;
}

async fn has_backlog(executor: &Executor) -> bool {
    let replication = executor.get_replication();
    if !uses_relays(&executor.get_network().get_layout()) {
        return false;
    }
    let Ok(read_plan) = replication.choose_cut(&Cut::default()).await else { return false };
    let states = replication.list_node_states().into_iter().map(|(_, state)| state);
    is_backlog(read_plan.completeness.compute_staleness(), states)
}

/// A cut also stays stale throughout an outage, which takes no CPU time.
fn is_backlog(staleness: Option<Duration>, mut states: impl Iterator<Item = NodeState>) -> bool {
    staleness.is_none_or(|staleness| staleness > MIN_BACKLOG_STALENESS)
        && states.all(|state| state == NodeState::Up)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_stale_cut_without_an_outage_is_a_backlog() {
        let check_state =
            |staleness, state| is_backlog(staleness, [NodeState::Up, state].into_iter());
        let recent = Some(CutCompleteness::MIN_STALENESS + Duration::from_secs(1));
        assert!(!check_state(recent, NodeState::Up));
        for stale in [Some(Duration::from_secs(45)), None] {
            assert!(check_state(stale, NodeState::Up));
            assert!(!check_state(stale, NodeState::Down));
            assert!(!check_state(stale, NodeState::Recovering));
        }
    }
}
