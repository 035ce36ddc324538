//! Short runs of the history checker, with each kind of fault that needs no privileges.

use std::path::Path;
use std::time::SystemTime;

use rumordb_checker::{
    AttachOptions, FaultKind, Limits, LoadOptions, Promise, RunOptions, Summary,
    add_external_faults, check_history, record_attached_history, record_history,
};
use tempfile::TempDir;

use crate::harness::{Cluster, WAIT_TIMEOUT, try_query_lines, wait_until};

/// A debug build on shared cores responds slowly. The promised times of a failure and of a notice
/// are asserted, extended by the stalls that the probes have measured meanwhile.
const LIMITS: Limits = Limits {
    connect_time: WAIT_TIMEOUT,
    response_time: WAIT_TIMEOUT,
    adds_stalls: true,
    ..Limits::DOCUMENTED
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_under_faults() {
    use FaultKind::*;
    let faults = vec![Kill, Pause, Partition, EmptyDisk, OldDisk, DamagedFile, RollingRestart];
    check_run(4, faults, Vec::new(), 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_while_deleted_values_are_erased() {
    use FaultKind::*;
    check_run(3, vec![Kill, Pause, Partition], Vec::new(), 3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_while_the_cluster_grows_and_shrinks() {
    use FaultKind::*;
    let summary = check_run(3, vec![Kill, Pause, Partition], vec![5, 3], 0).await;
    for (action, node_count) in [("Add", 2), ("Drain", 1), ("RemoveDead", 1)] {
        assert_eq!(summary.counts[&format!("nodes in layout change {action}")], node_count);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_while_a_node_is_suspended_and_returns() {
    let summary = check_run(4, vec![FaultKind::Kill, FaultKind::Suspension], Vec::new(), 0).await;
    assert!(summary.counts["nodes in layout change Resume"] > 0);
}

/// Asserts that a run has all kinds of events, and no violation.
async fn check_run(
    node_count: u16,
    faults: Vec<FaultKind>,
    resize: Vec<u16>,
    vacuum_interval_seconds: u64,
) -> Summary {
    // The directory has the history and the logs, so it is removed only after a success.
    let directory = TempDir::with_prefix("rumordb-history-").unwrap().keep();
    let options = RunOptions {
        binary: env!("CARGO_BIN_EXE_rumordb").into(),
        node_count,
        region_count: 3,
        node_memory_mib: 1024,
        load: LoadOptions { vacuum_interval_seconds, ..build_load_options(&directory, 20) },
        phase_seconds: 3,
        store_node_count: 1,
        resize,
        faults,
    };
    let history = record_history(&options, LIMITS, None).await.unwrap();
    let (summary, violations) = (Summary::new(&history), check_history(&history, LIMITS));
    assert!(violations.is_empty(), "see {}\n{summary}\n{violations:#?}", directory.display());
    for event in [
        "basket acknowledged",
        "write by key acknowledged",
        "read-modify-write acknowledged",
        "price change acknowledged",
        "join with changing prices answered",
        "lookup answered",
        "scan answered",
        "scan of the restored backup answered",
        "store nodes: sale acknowledged",
        "store nodes: fault OldDisk",
    ] {
        assert!(summary.counts.contains_key(event), "the run has no {event}:\n{summary}");
    }
    std::fs::remove_dir_all(directory).unwrap();
    summary
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn external_fault_is_a_violation_unless_it_is_reported() {
    let (cluster, directory) = (Cluster::start(3, 3).await, TempDir::new().unwrap());
    let options = AttachOptions {
        cluster_file: cluster.get_directory().join("cluster.json"),
        load: build_load_options(directory.path(), 15),
    };
    let get_unix_seconds = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let inject_fault = async {
        let client = cluster.connect_client(0).await;
        let has_rows = async || {
            let lines = try_query_lines(&client, "SELECT id FROM baskets LIMIT 1").await;
            lines.is_ok_and(|lines| !lines.is_empty())
        };
        wait_until("the load has started", has_rows).await;
        let start = get_unix_seconds();
        cluster.kill_nodes(&[0, 1, 2]).await;
        cluster.restart_nodes().await;
        let end = get_unix_seconds();
        format!(
            r#"[{{"kind": "kill", "nodes": ["n0", "n1", "n2"], "start": {start}, "end": {end}}}]"#
        )
    };
    let (history, faults) = tokio::join!(record_attached_history(&options, LIMITS), inject_fault);
    let (mut history, fault_file) = (history.unwrap(), directory.path().join("faults.json"));
    let violations = check_history(&history, LIMITS);
    assert!(violations.iter().any(|violation| violation.promise == Promise::ProcessStability));

    std::fs::write(&fault_file, faults).unwrap();
    add_external_faults(&mut history, &fault_file).unwrap();
    let violations = check_history(&history, LIMITS);
    assert!(violations.is_empty(), "{violations:#?}");
}

fn build_load_options(directory: &Path, duration_seconds: u64) -> LoadOptions {
    LoadOptions {
        output_directory: directory.into(),
        seed: 1,
        client_count: 8,
        delay_milliseconds: 100,
        store_count: 4,
        rows_per_second: 300,
        duration_seconds,
        vacuum_interval_seconds: 0,
    }
}
