//! A short share of the seeds that `rumordb-simulator faults` runs.

use rumordb_simulator::random_run::{
    FIRST_CONFIRMATION_SEED, FIRST_LAYOUT_CHANGE_SEED, FIRST_MEMBER_ROLE_SEED,
    FIRST_REGION_LOSS_SEED, FIRST_RETURNING_NODE_SEED, FIRST_SLOW_LINK_SEED, FIRST_SUSPENSION_SEED,
    run_seed, run_seeds,
};

#[test]
fn promises_hold_under_random_faults() {
    let (failed_seeds, coverage) = run_seeds(0..32);
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
    for event in [
        "checked lookups of all keys",
        "checked joins with cached rows",
        "checked lookups after an expiry",
        "purges of expiries",
        "checked customers",
        "erased values",
        "retried tasks of checked scans",
        "power losses inside a job",
    ] {
        assert!(coverage[event] > 0, "expected some {event}");
    }
    assert_eq!(coverage["finished layout changes"], 0, "a fault has moved replicas");
}

#[test]
fn promises_hold_under_random_faults_and_layout_changes() {
    let (failed_seeds, coverage) =
        run_seeds(FIRST_LAYOUT_CHANGE_SEED..FIRST_LAYOUT_CHANGE_SEED + 16);
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
    for event in ["added nodes", "removed nodes", "finished layout changes"] {
        assert!(coverage[event] > 0, "expected some {event}");
    }
}

#[test]
fn promises_hold_when_dead_nodes_return() {
    let (failed_seeds, coverage) =
        run_seeds(FIRST_RETURNING_NODE_SEED..FIRST_RETURNING_NODE_SEED + 12);
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
    assert!(coverage["commits of dead nodes that were imported"] > 0);
}

#[test]
fn promises_hold_on_saturated_links() {
    let (failed_seeds, coverage) = run_seeds(FIRST_SLOW_LINK_SEED..FIRST_SLOW_LINK_SEED + 8);
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
    assert!(coverage["limited links"] > 0);
}

#[test]
fn promises_hold_when_nodes_are_suspended() {
    let first_seed = FIRST_SUSPENSION_SEED + FIRST_CONFIRMATION_SEED;
    let (failed_seeds, coverage) = run_seeds(first_seed - 4..first_seed + 4);
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
    for event in ["unattended rebuilds", "returns during a layout change"] {
        assert!(coverage[event] > 0, "expected some {event}");
    }
}

#[test]
fn confirmed_frontiers_hold_all_concurrent_commits() {
    for first_seed in [0, FIRST_RETURNING_NODE_SEED].map(|seed| seed + FIRST_CONFIRMATION_SEED) {
        let (failed_seeds, coverage) = run_seeds(first_seed..first_seed + 8);
        assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
        for event in ["blocked confirmations", "checked commits of confirmed frontiers"] {
            assert!(coverage[event] > 0, "expected some {event}");
        }
    }
}

#[test]
fn a_destroyed_region_loses_no_commit_of_a_connected_node() {
    let (failed_seeds, coverage) = run_seeds(FIRST_REGION_LOSS_SEED..FIRST_REGION_LOSS_SEED + 14);
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
    for event in ["commits that survived their region", "removed regions"] {
        assert!(coverage[event] > 0, "expected some {event}");
    }
}

#[test]
fn commits_survive_their_region_beside_members_of_every_role() {
    let (failed_seeds, coverage) = run_seeds(FIRST_MEMBER_ROLE_SEED..FIRST_MEMBER_ROLE_SEED + 42);
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
    for role in ["unstarted", "joining", "draining", "returning"] {
        assert!(coverage[&*format!("{role} nodes")] > 0, "expected some {role} nodes");
    }
    assert!(coverage["backlogs that must survive"] > 0);
}

#[test]
fn a_seed_determines_all_messages() {
    assert_eq!(run_seed(1), run_seed(1));
}
