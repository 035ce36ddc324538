//! The cut of each read is monotonic, includes its client's writes, and is recent.

use std::collections::{BTreeMap, HashMap, HashSet};

use itertools::Itertools;

use super::tokenless::{is_known_write, may_miss_write};
use super::{Limits, Promise, Report, describe_operation};
use crate::history::{ClientKind, Cut, History, OMISSION_PHRASE, Operation, Outcome};

/// The acknowledged writes, by origin and sequence.
pub(super) type Origins<'a> = BTreeMap<usize, BTreeMap<u32, &'a Operation>>;

pub(super) fn check_sessions(
    history: &History,
    limits: Limits,
    origins: &Origins,
    report: &mut Report,
) {
    let mut last_cuts = HashMap::new();
    // The last write of each client to each origin stands for its earlier ones.
    let mut own_writes = HashMap::<_, HashMap<_, _>>::new();
    for (operation, read_cut) in list_read_cuts(history) {
        let own_writes = own_writes.entry(operation.client.id).or_default();
        if let Some(cut) = read_cut {
            let last_cut = last_cuts.insert(operation.get_session(), cut);
            if let Some(commit) = last_cut.and_then(|last_cut| cut.find_missing_commit(last_cut)) {
                let problem = format!("the cut has lost {commit:?}");
                report.add_operation(Promise::MonotonicReads, operation, problem);
            }
            let writes = own_writes.values().copied();
            check_own_writes(history, limits, operation, cut, writes, report);
            check_staleness(history, limits, operation, cut, origins, report);
        }
        if let Some(commit) = operation.get_commit() {
            own_writes.insert(commit.origin, operation);
        }
    }
    check_cuts_of_writes(history, report);
}

/// Checks that a write without a notice has read what earlier queries at its node have shown to
/// everybody. Those are the first requests of connections that are clients of their own.
fn check_cuts_of_writes(history: &History, report: &mut Report) {
    let mut sessions = HashSet::new();
    let mut public_cuts = HashMap::<_, Vec<(u64, &Cut)>>::new();
    for (operation, cut) in list_read_cuts(history) {
        let is_first_request = sessions.insert(operation.get_session());
        let (Some(cut), cuts) = (cut, public_cuts.entry(operation.node).or_default()) else {
            continue;
        };
        if operation.get_write().is_none() {
            let is_public = is_first_request && operation.client.kind == ClientKind::Connection;
            cuts.extend(is_public.then_some((operation.end_time, cut)));
        } else if operation.notices.is_empty()
            && let Some((_, public_cut)) =
                cuts.iter().rfind(|(time, _)| *time < operation.start_time)
            && let Some(commit) = cut.find_missing_commit(public_cut)
        {
            let problem =
                format!("the cut lacks {commit:?}, which an earlier query at its node has seen");
            report.add_operation(Promise::StalenessNotices, operation, problem);
        }
    }
}

/// Returns each operation, with its cut if it is a query or a write that has certainly read rows.
///
/// A write whose read has failed has a notice, and reports the cut of its session's previous read.
/// That read may itself have failed, and then the history has its cut only if the session has reported it.
pub(super) fn list_read_cuts(
    history: &History,
) -> impl Iterator<Item = (&Operation, Option<&Cut>)> {
    let mut last_cuts = HashMap::new();
    history.operations.iter().map(move |operation| {
        if matches!(operation.outcome, Outcome::Failed { .. }) {
            last_cuts.insert(operation.get_session(), operation.failure_cut.as_ref());
        }
        let cut = operation.get_cut().filter(|&cut| {
            let last_cut = last_cuts.insert(operation.get_session(), Some(cut));
            operation.get_write().is_none_or(|write| {
                let is_new = match last_cut {
                    Some(Some(last)) => last.find_missing_commit(cut).is_some(),
                    Some(None) => {
                        !operation.notices.iter().any(|notice| notice.contains("without reading"))
                    }
                    None => true,
                };
                write.reads_rows() && (operation.notices.is_empty() || is_new)
            })
        });
        (operation, cut)
    })
}

/// Checks that `cut`, which `read` has used, holds those of `writes` that it is promised to reflect.
pub(super) fn check_own_writes<'a>(
    history: &History,
    limits: Limits,
    read: &Operation,
    cut: &Cut,
    mut writes: impl Iterator<Item = &'a Operation>,
    report: &mut Report,
) {
    let is_omitted = |write: &&Operation| {
        write.get_commit().is_some_and(|commit| !cut.contains(commit))
            && must_reflect_write(history, limits, read, write)
    };
    if let Some(write) = writes.find(is_omitted) {
        let problem = format!(
            "the cut lacks {}, with the notices {:?}",
            describe_operation(write),
            read.notices
        );
        report.add_operation(Promise::ReadYourWrites, read, problem);
    }
}

/// Returns whether `read` is promised to reflect the acknowledged `write` as its own client's.
pub(super) fn must_reflect_write(
    history: &History,
    limits: Limits,
    read: &Operation,
    write: &Operation,
) -> bool {
    // Equal times prove an order only if one task has sent both requests.
    let is_earlier_own_write = match read.client.get_tokenless_id() {
        _ if write.client == read.client => write.end_time <= read.start_time,
        Some(id) => write.client.get_tokenless_id() == Some(id) && write.end_time < read.start_time,
        None => false,
    };
    if !is_earlier_own_write {
        return false;
    }
    match read.client.kind {
        ClientKind::Connection | ClientKind::Final | ClientKind::Backup => {
            write.connection == read.connection
        }
        // The client holds a token with the write only if it has also received the commit id.
        ClientKind::Token => write.get_commit().is_some(),
        ClientKind::AddressAtOneNode | ClientKind::AddressAtAnyNode | ClientKind::Pooled { .. } => {
            !(has_omission_notice(history, read, write)
                && may_miss_write(history, limits, read, write))
                || is_known_write(history, limits, read, write)
        }
    }
}

/// Returns whether a notice says that `operation` may lack its client's writes at the node of `write`.
pub(super) fn has_omission_notice(
    history: &History,
    operation: &Operation,
    write: &Operation,
) -> bool {
    has_notice(operation, OMISSION_PHRASE, &history.nodes[write.node].name)
}

pub(super) fn index_commits<'a>(history: &'a History, report: &mut Report) -> Origins<'a> {
    let mut origins = Origins::new();
    for operation in &history.operations {
        let Some(commit) = operation.get_commit() else { continue };
        if let Some(other) =
            origins.entry(commit.origin).or_default().insert(commit.sequence, operation)
        {
            let problem = format!("the commit id repeats {}", describe_operation(other));
            report.add_operation(Promise::Durability, operation, problem);
        }
    }
    origins
}

fn check_staleness(
    history: &History,
    limits: Limits,
    read: &Operation,
    cut: &Cut,
    origins: &Origins,
    report: &mut Report,
) {
    for (&origin, commits) in origins {
        let first_missing = cut.get_sequence(origin) + 1;
        let Some((_, write)) = commits.range(first_missing..).next() else { continue };
        let age = read.start_time.saturating_sub(write.end_time);
        if limits.is_exceeded(limits.staleness_time, history, write.end_time..read.start_time)
            && !has_notice(read, "", &history.nodes[write.node].region)
        {
            let problem = format!(
                "{} is missing after {age} ms, with the notices {:?}",
                describe_operation(write),
                read.notices
            );
            return report.add_operation(Promise::StalenessNotices, read, problem);
        }
    }
}

/// Returns whether a notice of `read` contains `phrase` and the word `name`.
fn has_notice(read: &Operation, phrase: &str, name: &str) -> bool {
    read.notices.iter().any(|notice| notice.contains(phrase) && contains_word(notice, name))
}

pub(super) fn contains_word(text: &str, word: &str) -> bool {
    text.split(|character: char| !character.is_alphanumeric()).contains(word)
}
