//! Planted failures of queries whose commits had a reachable copy.

use std::ops::RangeInclusive;

use super::builders::*;
use crate::checks::Promise::*;
use crate::history::*;

/// Adds that the replica of `node` holds `sequence` commits of node 1, and its log `log_range`.
fn add_sample(
    history: &mut History,
    node: usize,
    sequence: u32,
    log_range: Option<RangeInclusive<u32>>,
) -> &mut HeldCommits {
    history.held_commits.push(HeldCommits {
        node,
        start_time: 80,
        end_time: 81,
        log_ranges: log_range.into_iter().map(|range| (1, range)).collect(),
        replicas: (node < 3).then(|| (0, build_cut([0, sequence]))).into_iter().collect(),
        stable_cut: Cut::default(),
    });
    history.held_commits.last_mut().unwrap()
}

/// Adds two writes of `client` at node 1, and then its failed query at node 0.
fn add_failure(history: &mut History, client: Client) -> &mut Operation {
    add_basket(history, client, 1, 1);
    add_basket(history, client, 1, 2);
    let read = add_scan(history, client, [0, 0], &[]);
    (read.end_time, read.outcome) = (90, build_failure("58R01", NAMED_ERROR));
    read
}

#[test]
fn finds_failure_although_a_reachable_replica_or_mirror_holds_the_writes() {
    for kind in [ClientKind::Token, ClientKind::AddressAtAnyNode] {
        // The sequence of the replica at node 2, and the log of node 3.
        for (justifying, wrong) in [
            ((1, None), (2, None)),
            ((0, Some(1..=1)), (0, Some(1..=2))),
            ((0, Some(2..=2)), (1, Some(2..=2))),
        ] {
            assert_planted(&[QueryAvailability], |history, is_bad| {
                let (sequence, log_range) = if is_bad { wrong.clone() } else { justifying.clone() };
                add_fault(history, FaultKind::Partition, &[1]);
                add_sample(history, 0, 0, None);
                add_sample(history, 1, 2, Some(1..=2));
                add_sample(history, 2, sequence, None);
                add_sample(history, 3, 0, log_range);
                add_failure(history, Client { id: 0, kind });
            });
        }
    }
}

#[test]
fn finds_failure_of_a_client_whose_writes_are_newer_than_the_sample_of_a_reachable_log() {
    assert_planted(&[QueryAvailability], |history, is_bad| {
        add_fault(history, FaultKind::Partition, if is_bad { &[0, 1] } else { &[0, 3] });
        add_sample(history, 0, 0, None);
        add_sample(history, 1, 0, None).start_time = 0;
        add_failure(history, TOKEN_CLIENT);
    });
}

#[test]
fn finds_failure_without_a_sample_that_shows_a_lag() {
    assert_planted(&[QueryAvailability], |history, is_bad| {
        add_fault(history, FaultKind::Partition, &[0]);
        add_sample(history, if is_bad { 2 } else { 0 }, 0, None);
        add_failure(history, TOKEN_CLIENT);
    });
}

#[test]
fn finds_failure_at_a_replica_that_lacks_only_commits_above_the_stable_frontier() {
    assert_planted(&[QueryAvailability], |history, is_bad| {
        add_fault(history, FaultKind::Partition, &[0]);
        add_sample(history, 0, 1, None).stable_cut = build_cut([0, if is_bad { 1 } else { 2 }]);
        add_failure(history, TOKEN_CLIENT).client = OTHER_CLIENT;
    });
}
