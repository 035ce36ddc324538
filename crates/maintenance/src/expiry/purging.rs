//! Lists the expiries whose rows await their purge.

use std::sync::Arc;
use std::time::Duration;

use rumordb_replication::Replication;
use rumordb_storage::UnpurgedExpiries;
use rumordb_types::{Cut, SqlResult};

use super::poll_condition;
use crate::purge::{PurgeFrontier, PurgeJob, Urgency};

/// The expiries are listed again until their purge is readable.
const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns one job for each table. An expiry that a transaction lacks does not delay the earlier ones.
pub fn list_expiry_purges(replication: &Arc<Replication>) -> Vec<PurgeJob> {
    let build_job = |expiries: UnpurgedExpiries| {
        let (commits, first_commit) = (expiries.list_commits(), expiries.get_first_commit());
        let (table_names, replication) = (vec![expiries.table_name.clone()], replication.clone());
        let run = async move |frontier| purge_expiries(&replication, &expiries, frontier).await;
        let mut job = PurgeJob::new(commits, table_names, Urgency::Due, run);
        job.required_commits = first_commit;
        job
    };
    let (storage, view) = (replication.get_storage(), replication.get_view());
    let tables = storage.list_unpurged_expiries(&view.get_readable_cut().vector);
    tables.into_iter().map(build_job).collect()
}

async fn purge_expiries(
    replication: &Replication,
    expiries: &UnpurgedExpiries,
    frontier: PurgeFrontier,
) -> SqlResult<()> {
    let purge = expiries.build_purge(&frontier.hiding_commits, &frontier.cut.vector);
    let commit = frontier.commit_purge(replication, &Cut::default(), vec![purge]).await?.id;
    let is_readable =
        || async { replication.get_view().get_readable_cut().vector.contains_commit(commit) };
    poll_condition(VISIBILITY_TIMEOUT, is_readable).await;
    Ok(())
}
