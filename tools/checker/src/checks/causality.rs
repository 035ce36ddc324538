//! The cut of each read holds everything that the sessions of its commits had written or read.
//! For a commit of a client without a token, it also holds that client's earlier writes.

use std::collections::{BTreeMap, HashMap};

use super::tokenless::visit_earlier_writes;
use super::{Limits, Promise, Report};
use crate::history::{CommitId, Cut, History, Operation, Outcome};

/// For each origin and each of its sequences in a cut, the dependencies of all commits up to it.
type Dependencies = Vec<BTreeMap<u32, Cut>>;

pub(super) fn check_causality(history: &History, limits: Limits, report: &mut Report) {
    let dependencies = accumulate_dependencies(history, |add| visit_dependencies(history, add));
    check_cuts_are_closed(history, &dependencies, Promise::CausalConsistency, report);
    let earlier_writes =
        accumulate_dependencies(history, |add| visit_earlier_writes(history, limits, add));
    check_cuts_are_closed(history, &earlier_writes, Promise::WriteOrder, report);
}

fn check_cuts_are_closed(
    history: &History,
    dependencies: &Dependencies,
    promise: Promise,
    report: &mut Report,
) {
    let mut closed_cuts = HashMap::<_, &Cut>::new();
    for (read, cut) in list_cuts(history) {
        // The commits of a smaller cut that has passed need no second check.
        let closed_cut = closed_cuts.get(&read.client);
        let closed_cut = closed_cut.filter(|closed| cut.find_missing_commit(closed).is_none());
        let is_new = |commit: &CommitId| closed_cut.is_none_or(|closed| !closed.contains(commit));
        let describe_gap = |commit: CommitId| {
            let missing =
                cut.find_missing_commit(&dependencies[commit.origin][&commit.sequence])?;
            Some(format!("the cut lacks {missing:?}, a dependency of the commits up to {commit:?}"))
        };
        match cut.list_last_commits().filter(is_new).find_map(describe_gap) {
            Some(problem) => report.add_operation(promise, read, problem),
            None => drop(closed_cuts.insert(read.client, cut)),
        }
    }
}

/// Calls `visit` with each operation and the commits that its session has written or read so far.
pub(super) fn visit_dependencies<'a>(
    history: &'a History,
    mut visit: impl FnMut(&'a Operation, &Cut),
) {
    let mut sessions = HashMap::<_, Cut>::new();
    for operation in &history.operations {
        let dependencies = sessions.entry(operation.get_session()).or_default();
        operation.get_cut().inspect(|cut| dependencies.join(cut));
        visit(operation, dependencies);
        operation.get_commit().inspect(|commit| dependencies.add_commit(commit));
    }
}

/// `visit_writes` calls its argument with each write and the commits that it depends on.
fn accumulate_dependencies(
    history: &History,
    visit_writes: impl FnOnce(&mut dyn FnMut(&Operation, &Cut)),
) -> Dependencies {
    let mut origins = Dependencies::new();
    for commit in list_cuts(history).flat_map(|(_, cut)| cut.list_last_commits()) {
        origins.resize_with(origins.len().max(commit.origin + 1), BTreeMap::new);
        origins[commit.origin].entry(commit.sequence).or_default();
    }
    visit_writes(&mut |operation, dependencies| {
        if let Some(commit) = operation.get_commit()
            && let Some(sequences) = origins.get_mut(commit.origin)
            && let Some((_, accumulated)) = sequences.range_mut(commit.sequence..).next()
        {
            accumulated.join(dependencies);
        }
    });
    for sequences in &mut origins {
        let mut previous = &Cut::default();
        for accumulated in sequences.values_mut() {
            accumulated.join(previous);
            previous = accumulated;
        }
    }
    origins
}

fn list_cuts(history: &History) -> impl Iterator<Item = (&Operation, &Cut)> {
    history.operations.iter().filter_map(|read| match &read.outcome {
        Outcome::Answered { cut, .. } => Some((read, cut)),
        _ => None,
    })
}
