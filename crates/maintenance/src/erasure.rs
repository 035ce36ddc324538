//! Runs the erasure of a `VACUUM`, which removes deleted values from all files, and reports its progress.
//!
//! An erasure names the stable frontier, and applies to the deletions in it. Each node removes the
//! values once no transaction reads an earlier cut, as for an expiry (`expiry`). It also retires the
//! files of its commit log, which hold the same values.

pub mod preparation;

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use itertools::Itertools;
use rumordb_replication::service::convert_join_error;
use rumordb_replication::{CommitRequest, NodeState, Replication};
use rumordb_types::{CommitId, Cut, SqlError, SqlResult, SqlState, VersionVector};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use self::preparation::prepare_erasure;
use crate::Maintenance;
use crate::expiry::{compute_round_interval, list_expiry_purges, poll_condition};
use crate::purge::run_purge_jobs;
use crate::remote::{
    confirm_expiries, expedite_erasure, fetch_acknowledged_commits, fetch_erasure_needs,
    list_blocked_commits,
};
use crate::staging::list_removed_node_sweeps;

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
    /// Only the commit log may still hold values, or a replica waits for the commits of an erasure or for copies of its conflicts.
    AwaitingLog,
    /// Deferred commits keep the files of the commit log until an outage has ended.
    AwaitingHeal,
    /// Void commits stay in the log, and may hold the same values as a deleted row.
    Finished { has_void_commits: bool },
}

/// The erasures after which this process has retired its log files.
#[derive(Default)]
pub struct LogRetirement(Mutex<VersionVector>);

/// Returns how long `VACUUM` waits for one step.
fn compute_step_timeout(replication: &Replication) -> Duration {
    VACUUM_TIMEOUT + 3 * compute_round_interval(replication.list_node_states().len())
}

fn is_stable(replication: &Replication, commits: &VersionVector) -> bool {
    let view = replication.get_view();
    let valid_commits = view.get_seals().select_valid_commits(commits);
    view.is_ready() && view.get_stable_cut().vector.covers(&valid_commits)
}

/// Waits until `own_commits` and the commits that reachable nodes have acknowledged are stable. Returns
/// whether they are, and no node can have acknowledged others.
pub async fn wait_for_acknowledged_commits(
    replication: &Replication,
    own_commits: &VersionVector,
) -> bool {
    wait_for_commits(replication, own_commits, false).await
}

/// Does the same after a bounded wait for the nodes that are recovering, unless another node is down.
/// A scan that meets a damaged page makes its node recover.
pub async fn wait_for_repairs_and_commits(
    replication: &Replication,
    own_commits: &VersionVector,
) -> bool {
    wait_for_commits(replication, own_commits, true).await
}

async fn wait_for_commits(
    replication: &Replication,
    own_commits: &VersionVector,
    waits_for_repairs: bool,
) -> bool {
    let deadline = Instant::now() + compute_step_timeout(replication);
    let count_nodes = || replication.list_node_states().len();
    let mut acknowledged = fetch_acknowledged_commits(replication).await;
    while waits_for_repairs
        && acknowledged.answering_nodes.len() >= count_nodes()
        && acknowledged.current_disk_count < count_nodes()
        && Instant::now() < deadline
    {
        sleep(compute_round_interval(count_nodes()) / 4).await;
        acknowledged = fetch_acknowledged_commits(replication).await;
    }
    acknowledged.commits.join(own_commits);
    let remaining_time = deadline.saturating_duration_since(Instant::now());
    poll_condition(remaining_time, || async { is_stable(replication, &acknowledged.commits) }).await
        && acknowledged.omitted_tables.is_empty()
        && acknowledged.current_disk_count >= count_nodes()
}

/// Erases what precedes the deletions in `token` and all other acknowledged ones, and waits until that
/// has left the files of all nodes. Returns the warnings about values that stay.
///
/// With `is_full`, it also erases the ids of deleted conflicts, and the staged rows of removed nodes.
pub async fn erase_deleted_values(
    maintenance: &Maintenance,
    token: &Cut,
    is_full: bool,
) -> SqlResult<Vec<String>> {
    let replication = &maintenance.replication;
    let compute_deadline =
        || Instant::now() + compute_step_timeout(replication) + TOTAL_TIMEOUT_MARGIN;
    let mut deadline = compute_deadline();
    // An erasure copies the expired rows whose purge it precedes, and the disk may have no room for them.
    let mut jobs = list_expiry_purges(replication);
    // A removed node can still return with the acknowledged commit that adopts its staged rows.
    let sweeps = list_removed_node_sweeps(replication, Duration::ZERO);
    let staging_warning = (!is_full && !sweeps.is_empty()).then(|| {
        "the rows that a removed node has staged for a large write stay for a day, in case it returns, \
         and may hold deleted values; VACUUM FULL of any table discards them"
            .to_owned()
    });
    jobs.extend(sweeps.into_iter().filter(|_| is_full));
    if let Err(error) = run_purge_jobs(maintenance, jobs, VACUUM_TIMEOUT).await {
        tracing::warn!(%error, "cannot purge expired or staged rows before an erasure");
    }
    let has_all_deletions = wait_for_acknowledged_commits(replication, &token.vector).await;
    if !is_stable(replication, &token.vector) {
        let message =
            "nothing was erased, because this session's writes have not reached all replicas";
        return Ok(vec![message.into()]);
    }
    let (cut_pin, cut) = (maintenance.cut_pins.pin_cuts(), replication.get_stable_cut());
    let (needs, preparation) = tokio::join!(
        fetch_erasure_needs(replication, &cut),
        prepare_erasure(replication, &cut, is_full)
    );
    drop(cut_pin);
    let (report, token) = match preparation {
        Ok(preparation) => preparation,
        Err(error) => return Ok(vec![format!("nothing was erased: {}", error.message)]),
    };
    let mut commits = replication.get_storage().list_erasures(&cut.vector);
    // A node that does not answer may hold a deletion, and a needless erasure is harmless.
    if report.has_unseen_writes
        || !report.swept_generations.is_empty()
        || needs.contains(&true)
        || needs.len() < replication.list_node_states().len()
    {
        let mutations = report.build_mutations(&cut.vector);
        let request = CommitRequest { token, mutations, ..Default::default() };
        let CommitId { origin, sequence } = replication.commit(request).await?.id;
        commits.advance_origin(origin, sequence);
    }
    // The deadline bounds the waits for failed nodes. If there are none, the steps so far were only slow.
    let is_up = |(_, state): &(_, NodeState)| *state == NodeState::Up;
    if has_all_deletions && replication.list_node_states().iter().all(is_up) {
        deadline = compute_deadline();
    }
    let removal_warning = match commits.is_empty() {
        true => None,
        false => release_and_remove(replication, commits, deadline).await?,
    };
    let omission_warning = (!has_all_deletions)
        .then(|| "deletions that have not reached all replicas were not erased".to_owned());
    let conflict_warning = (!report.table_names.is_empty()).then(|| {
        let names = report.table_names.iter().map(|name| format!("\"{name}\"")).join(", ");
        format!(
            "values of removed rows stay in the conflicts of {names}; delete those from \
             system.conflicts and repeat VACUUM, with FULL and the table if this warning remains"
        )
    });
    let warnings = [removal_warning.or(omission_warning), conflict_warning, staging_warning];
    Ok(warnings.into_iter().flatten().collect())
}

/// Waits until no transaction reads a cut without the erasures in `commits`, and then for
/// [`wait_for_removal`]. Returns the text of a warning if values stay.
async fn release_and_remove(
    replication: &Replication,
    commits: VersionVector,
    deadline: Instant,
) -> SqlResult<Option<String>> {
    // Nodes can be added meanwhile, and their answers must not count as those of others.
    let count_nodes = || replication.list_node_states().len();
    let timeout = compute_step_timeout(replication);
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
    wait_for_removal(replication, commits, timeout, deadline).await
}

/// Waits until the values of the erasures in `commits` have left the files of all nodes, or returns
/// the text of a warning once no node has made progress for `timeout`, or at `deadline`. That is
/// extended while all nodes answer, and one rewrites its files.
///
/// A node that meets a damaged page repairs its replica, so that is an error only if it lasts.
async fn wait_for_removal(
    replication: &Replication,
    commits: VersionVector,
    timeout: Duration,
    mut deadline: Instant,
) -> SqlResult<Option<String>> {
    let (mut known_states, mut progress_time) = (HashSet::new(), Instant::now());
    let mut damage_times = HashMap::new();
    loop {
        let answers = expedite_erasure(replication, commits.clone()).await;
        let (members, layout) =
            (replication.list_node_states(), replication.get_network().get_layout());
        let is_silent = |(member, _): &&(_, _)| answers.iter().all(|(node, _)| node != member);
        let (node_count, silent_count) = (members.len(), members.iter().filter(is_silent).count());
        let (mut blocked_count, mut unfinished_count) = (silent_count, 0);
        let (mut progress_timeout, mut void_log_nodes) = (timeout, Vec::new());
        let mut damage_error = None;
        for (node, state) in answers {
            let state = match state {
                Err(error)
                    if error.state == SqlState::DATA_CORRUPTED
                        && damage_times.entry(node).or_insert_with(Instant::now).elapsed()
                            < REWRITE_TIMEOUT =>
                {
                    damage_error = Some(error);
                    RemovalState::Rewriting { step_count: 0 }
                }
                state => state?,
            };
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
            damage_error.map_or(Ok(()), Err)?;
            return Ok(Some(format!(
                "{} of {node_count} nodes keep the deleted values until they have rewritten their \
                 files, and each partition has two reachable replicas, in different regions if there \
                 are several",
                blocked_count + unfinished_count
            )));
        }
        sleep(compute_round_interval(node_count) / 4).await;
    }
}

/// Starts to remove the values of the erasures in `commits` from this node's files, and returns how
/// far that is. All cuts in use must hold `commits`.
pub async fn remove_erased_values(
    maintenance: &Maintenance,
    commits: VersionVector,
) -> SqlResult<RemovalState> {
    if !maintenance.list_pending_renames().await.is_empty() {
        return Ok(RemovalState::AwaitingLog);
    }
    let is_stable = maintenance.replication.get_stable_cut().vector.covers(&commits);
    let has_log_files = retire_log_files(maintenance).await?;
    let (ranges, view) =
        (maintenance.replication.list_log_ranges().await?, maintenance.replication.get_view());
    let has_void_commits = (ranges.into_iter())
        .any(|(origin, _, sequence)| view.get_seals().is_void(CommitId { origin, sequence }));
    let has_deferrals = !list_blocked_commits(&maintenance.replication).await?.is_empty();
    let (storage, is_disk_hung) =
        (maintenance.replication.get_storage().clone(), view.is_disk_hung);
    let state = tokio::task::spawn_blocking(move || {
        Ok(match storage.expedite_erasures(&commits)? {
            false if !storage.holds_erased_commits(&commits) => RemovalState::AwaitingLog,
            false => {
                RemovalState::Rewriting { step_count: storage.count_erasure_steps(is_disk_hung) }
            }
            true if is_stable && has_log_files && has_deferrals => RemovalState::AwaitingHeal,
            true if !is_stable || has_log_files => RemovalState::AwaitingLog,
            true => RemovalState::Finished { has_void_commits },
        })
    });
    state.await.map_err(convert_join_error)?
}

/// Retires the files of the commit log if a further erasure has become stable. Returns whether a
/// retired file still exists.
pub async fn retire_log_files(maintenance: &Maintenance) -> SqlResult<bool> {
    let (replication, mut handled) =
        (maintenance.replication.clone(), maintenance.log_retirement.0.lock().await);
    let erasures = replication.get_storage().list_erasures(&replication.get_stable_cut().vector);
    if !handled.covers(&erasures) {
        let retirement = tokio::task::spawn_blocking(move || replication.retire_log_files());
        retirement.await.map_err(convert_join_error)?;
        handled.join(&erasures);
    }
    Ok(!handled.is_empty() && maintenance.replication.truncate_retired_log_files().await?)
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
