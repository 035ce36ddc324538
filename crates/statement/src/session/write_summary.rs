//! Asks one replica of each partition for the recent writes to a table.

use std::time::Duration;

use futures::future::join_all;
use rumordb_replication::NodeState;
use rumordb_storage::{WriteFilter, WriteSummary};
use rumordb_types::Cut;

use super::Session;
use crate::system::fetch_write_summary;

/// How long a replica waits for the cut, while all nodes are up and otherwise.
const CUT_TIMEOUT: Duration = Duration::from_secs(3);
const OUTAGE_CUT_TIMEOUT: Duration = Duration::from_millis(250);

impl Session {
    /// Summarizes the writes in `cut` that `filter` selects. A partition that cannot read all of `cut`
    /// reports the readable part, and an unreachable one nothing.
    pub(super) async fn summarize_writes(
        &mut self,
        filter: &WriteFilter,
        cut: &Cut,
    ) -> WriteSummary {
        let replication = &self.node.replication;
        let mut readable_cut = cut.clone();
        readable_cut.vector.meet(&replication.get_view().get_readable_cut().vector);
        let [plan, readable_plan] =
            &[cut, &readable_cut].map(|cut| self.build_fixed_read_plan(cut));
        let has_outage =
            replication.list_node_states().iter().any(|(_, state)| *state == NodeState::Down);
        let timeout = if has_outage { OUTAGE_CUT_TIMEOUT } else { CUT_TIMEOUT };
        let summarize_partition = |id| async move {
            let fetch_summary = |plan| fetch_write_summary(replication, plan, id, filter, timeout);
            match fetch_summary(plan).await {
                Err(_) if plan.cut != readable_plan.cut => fetch_summary(readable_plan).await,
                result => result,
            }
        };
        let ids = Vec::from_iter(plan.layout.partitions.iter().map(|partition| partition.id));
        let summaries = join_all(ids.into_iter().map(summarize_partition)).await;
        summaries.into_iter().flatten().max().unwrap_or_default()
    }
}
