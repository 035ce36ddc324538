//! Commits erasures, which remove deleted values from all files: once a day, and for `VACUUM`.
//!
//! An erasure names the stable frontier, and applies to the deletions in it. Each node removes the
//! values once no transaction reads an earlier cut, as for an expiry (`expiry`). It also retires the
//! files of its commit log, which hold the same values.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use rumordb_replication::{CommitReceipt, CommitRequest, Replication};
use rumordb_storage::build_erasure;
use rumordb_types::{CommitId, Cut, SqlError, SqlResult, SqlState, VersionVector};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::expiry::{compute_round_interval, find_node_rank, poll_condition};
use crate::node::{Node, convert_join_error};
use crate::system::{
    confirm_expiries, expedite_erasure, fetch_acknowledged_commits, fetch_erasure_needs,
    list_blocked_commits,
};

/// The number of times in each interval at which the first node checks whether an erasure is due.
const CHECKS_PER_INTERVAL: u32 = 24;
/// How long `VACUUM` waits for a commit to become stable, for earlier transactions, and for the log.
const VACUUM_TIMEOUT: Duration = Duration::from_secs(10);
/// How much longer than for one of those it waits for all of them together.
const TOTAL_TIMEOUT_MARGIN: Duration = Duration::from_secs(7);
/// How long it waits for the rewrite of one segment, if all nodes answer.
const REWRITE_TIMEOUT: Duration = Duration::from_secs(30);

/// How far one node is in removing erased values from its files.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RemovalState {
    /// `step_count` grows while the replicas make progress.
    Rewriting { step_count: u64 },
    /// Only the commit log may still hold values, or a replica waits for the commits of an erasure.
    AwaitingLog,
    /// The same, and deferred commits keep its files until an outage has ended.
    AwaitingHeal,
    /// Void commits stay in the log, and may hold the same values as a deleted row.
    Finished { has_void_commits: bool },
}

/// The erasures after which this process has retired its log files.
#[derive(Default)]
pub struct LogRetirement(Mutex<VersionVector>);

/// Commits an erasure once in each interval in which rows were deleted. Runs until it is cancelled.
pub async fn run_erasure_rounds(replication: Arc<Replication>) {
    let interval = replication.get_storage().get_erasure_interval();
    let (mut postponement_count, mut due_check_count) = (0, 0);
    loop {
        sleep(interval / CHECKS_PER_INTERVAL).await;
        let cut = replication.get_stable_cut();
        let is_due = replication.get_storage().find_last_erasure(&cut.vector).is_none_or(|last| {
            Duration::from_micros(replication.get_cluster_time().0.saturating_sub(last.0))
                >= interval
        });
        due_check_count = if is_due { due_check_count + 1 } else { 0 };
        // The nodes before this one may be unable to commit, so it checks too, but less often.
        if !is_due
            || find_node_rank(&replication).is_none_or(|rank| due_check_count % (rank + 1) != 0)
        {
            continue;
        }
        let needs = fetch_erasure_needs(&replication, &cut).await;
        // A node that has missed the erased rows cannot read their table while it catches up.
        let has_absent_node = needs.len() < replication.list_node_states().len();
        if has_absent_node && postponement_count < CHECKS_PER_INTERVAL {
            postponement_count += 1;
        } else if needs.contains(&true) {
            match commit_erasure(&replication, cut).await {
                Ok(_) => postponement_count = 0,
                Err(error) => tracing::warn!(%error, "cannot commit an erasure"),
            }
        } else if !has_absent_node {
            postponement_count = 0;
        }
    }
}

/// Erases what the deletions in `token` and all other acknowledged ones have seen, and waits until that
/// has left the files of all nodes. If it has not, the result is the text of a warning.
pub async fn erase_deleted_values(node: &Node, token: &Cut) -> SqlResult<Option<String>> {
    let replication = &node.replication;
    // Nodes can be added meanwhile, and their answers must not count as those of others.
    let count_nodes = || replication.list_node_states().len();
    let timeout = VACUUM_TIMEOUT + 3 * compute_round_interval(count_nodes());
    let start_time = Instant::now();
    let deadline = start_time + timeout + TOTAL_TIMEOUT_MARGIN;
    let mut acknowledged = fetch_acknowledged_commits(replication).await;
    acknowledged.commits.join(&token.vector);
    let is_stable = |commits: &VersionVector| {
        let view = replication.get_view();
        let valid_commits = view.get_seals().select_valid_commits(commits);
        view.is_ready() && view.get_stable_cut().vector.covers(&valid_commits)
    };
    let remaining_time = timeout.saturating_sub(start_time.elapsed());
    let has_all_deletions =
        poll_condition(remaining_time, || async { is_stable(&acknowledged.commits) }).await;
    if !is_stable(&token.vector) {
        let message =
            "nothing was erased, because this session's writes have not reached all replicas";
        return Ok(Some(message.into()));
    }
    let omission_warning = (!has_all_deletions
        || !acknowledged.omitted_tables.is_empty()
        || acknowledged.current_disk_count < count_nodes())
    .then(|| "deletions that have not reached all replicas were not erased".to_owned());
    let cut = replication.get_stable_cut();
    let mut commits = replication.get_storage().list_erasures(&cut.vector);
    let needs = fetch_erasure_needs(replication, &cut).await;
    // A node that does not answer may hold a deletion, and a needless erasure is harmless.
    if needs.contains(&true) || needs.len() < count_nodes() {
        let CommitId { origin, sequence } = commit_erasure(replication, cut).await?.id;
        commits.advance_origin(origin, sequence);
    } else if commits.is_empty() {
        return Ok(omission_warning);
    }
    let is_released = || async {
        let confirmations = confirm_expiries(replication, commits.clone()).await;
        confirmations.len() > count_nodes() / 2
            && confirmations.iter().all(|(_, held)| *held == commits)
    };
    if timeout_at(deadline, poll_condition(timeout, is_released)).await != Ok(true) {
        let message = "the deleted values stay on disk until earlier transactions and backups have \
                       ended, and more than half of the nodes and two replicas of each partition are reachable";
        return Ok(Some(message.into()));
    }
    Ok(wait_for_removal(replication, commits, timeout, deadline).await?.or(omission_warning))
}

/// Waits until the values of the erasures in `commits` have left the files of all nodes, or returns
/// the text of a warning once no node has made progress for `timeout`, or at `deadline`. That is
/// extended while all nodes answer, and one rewrites its files.
async fn wait_for_removal(
    replication: &Replication,
    commits: VersionVector,
    timeout: Duration,
    mut deadline: Instant,
) -> SqlResult<Option<String>> {
    let (mut known_states, mut progress_time) = (HashSet::new(), Instant::now());
    loop {
        let answers = expedite_erasure(replication, commits.clone()).await;
        let (members, layout) =
            (replication.list_node_states(), replication.get_network().get_layout());
        let is_silent = |(member, _): &&(_, _)| answers.iter().all(|(node, _)| node != member);
        let (node_count, silent_count) = (members.len(), members.iter().filter(is_silent).count());
        let (mut blocked_count, mut unfinished_count) = (silent_count, 0);
        let (mut progress_timeout, mut void_log_nodes) = (timeout, Vec::new());
        for (node, state) in answers {
            let state = state?;
            if known_states.insert((node, state)) {
                progress_time = Instant::now();
            }
            if state == RemovalState::AwaitingHeal {
                blocked_count += 1;
                continue;
            }
            if silent_count == 0 && matches!(state, RemovalState::Rewriting { .. }) {
                deadline = deadline.max(Instant::now() + timeout);
                progress_timeout = timeout.max(REWRITE_TIMEOUT);
            }
            unfinished_count += usize::from(!matches!(state, RemovalState::Finished { .. }));
            if state == (RemovalState::Finished { has_void_commits: true }) {
                void_log_nodes.extend(layout.get_node(node).map(|found| found.name.as_str()));
            }
        }
        if unfinished_count + blocked_count == 0 {
            return Ok((!void_log_nodes.is_empty()).then(|| {
                let names = void_log_nodes.join(", ");
                format!(
                    "the values of void commits stay in the commit logs of nodes {names}, until \
                         `rumordb admin discard-void-commits` removes them"
                )
            }));
        } else if unfinished_count == 0 {
            let has_deferrals =
                known_states.iter().any(|(_, state)| *state == RemovalState::AwaitingHeal);
            let subject = if has_deferrals { "all nodes" } else { "they" };
            return Ok(Some(format!(
                "{blocked_count} of {node_count} nodes keep the deleted values until {subject} are reachable"
            )));
        } else if progress_time.elapsed() >= progress_timeout || Instant::now() >= deadline {
            return Ok(Some(format!(
                "{} of {node_count} nodes keep the deleted values until they have rewritten their \
                 files, and each partition has two reachable replicas",
                blocked_count + unfinished_count
            )));
        }
        sleep(compute_round_interval(node_count) / 4).await;
    }
}

/// Starts to remove the values of the erasures in `commits` from this node's files, and returns how
/// far that is. All cuts in use must hold `commits`.
pub async fn remove_erased_values(node: &Node, commits: VersionVector) -> SqlResult<RemovalState> {
    let is_stable = node.replication.get_stable_cut().vector.covers(&commits);
    let has_log_files = retire_log_files(node).await?;
    let (ranges, view) = (node.replication.list_log_ranges().await?, node.replication.get_view());
    let has_void_commits = (ranges.into_iter())
        .any(|(origin, _, sequence)| view.get_seals().is_void(CommitId { origin, sequence }));
    let has_deferrals = !list_blocked_commits(&node.replication).await?.is_empty();
    let storage = node.replication.get_storage().clone();
    let state = tokio::task::spawn_blocking(move || {
        Ok(match storage.expedite_erasures(&commits)? {
            false if !storage.holds_erased_commits(&commits) => RemovalState::AwaitingLog,
            false => RemovalState::Rewriting { step_count: storage.count_erasure_steps() },
            true if is_stable && has_log_files && has_deferrals => RemovalState::AwaitingHeal,
            true if !is_stable || has_log_files => RemovalState::AwaitingLog,
            true => RemovalState::Finished { has_void_commits },
        })
    });
    state.await.map_err(convert_join_error)?
}

/// Retires the files of the commit log if a further erasure has become stable. Returns whether a
/// retired file still exists.
pub async fn retire_log_files(node: &Node) -> SqlResult<bool> {
    let (replication, mut handled) = (node.replication.clone(), node.log_retirement.0.lock().await);
    let erasures = replication.get_storage().list_erasures(&replication.get_stable_cut().vector);
    if !handled.covers(&erasures) {
        let retirement = tokio::task::spawn_blocking(move || replication.retire_log_files());
        retirement.await.map_err(convert_join_error)?;
        handled.join(&erasures);
    }
    Ok(!handled.is_empty() && node.replication.truncate_retired_log_files().await?)
}

/// Removes the void commits from this node's commit log, and waits until its files are gone.
pub async fn discard_void_commits(replication: &Replication) -> SqlResult<()> {
    let deadline = Instant::now() + VACUUM_TIMEOUT;
    while !replication.discard_void_commits().await? {
        if Instant::now() >= deadline {
            let message = "its log files also hold commits that have not reached two replicas of each \
                           partition; repeat the command when all nodes are up";
            return Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message));
        }
        sleep(compute_round_interval(1) / 4).await;
    }
    Ok(())
}

async fn commit_erasure(replication: &Replication, cut: Cut) -> SqlResult<CommitReceipt> {
    let mutations = vec![build_erasure(&cut.vector)];
    replication.commit(CommitRequest { token: cut, mutations, ..Default::default() }).await
}
