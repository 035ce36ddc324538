//! Full disks and failing syncs, injected into the nodes' calls of the C library.

use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

use super::query_outcome;
use crate::harness::{
    Cluster, query_lines, query_rows, run_successfully, wait_for_lines, wait_until,
};

const LIBRARY_NAME: &str = "disk_faults.so";

/// Returns a cluster with the library of `disk_faults.c`, and the directory for its links.
async fn start_faulty_cluster() -> (Cluster, TempDir) {
    let directory = TempDir::new().unwrap();
    let library = directory.path().join(LIBRARY_NAME);
    let source =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/end_to_end/overload/disk_faults.c");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).args([&library, &source]);
    run_successfully(compiler).await;
    let environment = [("LD_PRELOAD", &*library), ("FAULT_DIRECTORY", directory.path())];
    (Cluster::start_with_options(3, 3, 1024, &environment).await, directory)
}

/// Checks that commits at node 0 fail with `expected_state` during `fault` on its disk or on all
/// disks, that it then recovers without a restart, and that every acknowledged row is kept.
async fn check_disk_fault(fault: &str, is_on_all_nodes: bool, expected_state: &str) {
    let (cluster, directory) = start_faulty_cluster().await;
    let (client, other_client) = (cluster.connect_client(0).await, cluster.connect_client(1).await);
    query_rows(&client, "CREATE TABLE sales (id INTEGER PRIMARY KEY)").await;
    query_rows(&client, "INSERT INTO sales VALUES (1)").await;
    assert_eq!(query_lines(&client, "SELECT id FROM sales").await, ["1"]);
    // The fault starts before this commit reaches the replicas.
    query_rows(&client, "INSERT INTO sales VALUES (2)").await;

    let (link, own_directory) = (directory.path().join(fault), cluster.get_node(0).data_directory);
    let target = if is_on_all_nodes { cluster.get_directory() } else { &own_directory };
    std::os::unix::fs::symlink(target.canonicalize().unwrap(), &link).unwrap();
    for id in 100..150 {
        let sql = format!("INSERT INTO sales VALUES ({id})");
        assert_eq!(query_outcome(&client, &sql).await, expected_state);
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    let bulk_insert = "INSERT INTO sales SELECT * FROM generate_series(1000, 21000)";
    assert_eq!(query_outcome(&client, bulk_insert).await, expected_state);
    let expected = if is_on_all_nodes { expected_state } else { "" };
    assert_eq!(query_outcome(&other_client, "INSERT INTO sales VALUES (4)").await, expected);

    std::fs::remove_file(link).unwrap();
    let is_accepted =
        async || query_outcome(&client, "INSERT INTO sales VALUES (3)").await.is_empty();
    wait_until("n0 accepts writes again", is_accepted).await;
    let row_count = if is_on_all_nodes { 3 } else { 4 };
    let sql = format!("SELECT count(*) FROM sales WHERE id <= {row_count}");
    wait_for_lines(&other_client, &sql, &[row_count.to_string()]).await;
    cluster.wait_until_converged().await;
    cluster.kill_nodes(&[0, 1, 2]).await;
    cluster.restart_nodes().await;
    wait_for_lines(&cluster.connect_client(2).await, &sql, &[row_count.to_string()]).await;
    cluster.assert_identical_exports().await;
}

#[tokio::test]
async fn full_disk_refuses_writes_until_space_returns() {
    check_disk_fault("full", false, "53100").await;
}

#[tokio::test]
async fn full_disks_on_all_nodes_lose_nothing() {
    check_disk_fault("full", true, "53100").await;
}

#[tokio::test]
async fn commit_whose_sync_fails_is_not_acknowledged() {
    check_disk_fault("sync", false, "58030").await;
}

#[tokio::test]
async fn node_with_an_unreadable_file_starts_and_recovers() {
    let (cluster, directory) = start_faulty_cluster().await;
    query_rows(&cluster.connect_client(0).await, "CREATE TABLE sales (id INTEGER)").await;
    let (link, own_directory) = (directory.path().join("read"), cluster.get_node(0).data_directory);
    for (row_count, subdirectory) in (1..).zip(["storage", "log/live"]) {
        let client = cluster.connect_client(0).await;
        query_rows(&client, "INSERT INTO sales VALUES (1)").await;
        cluster.kill_nodes(&[0]).await;
        let paths =
            own_directory.join(subdirectory).read_dir().unwrap().map(|entry| entry.unwrap().path());
        let log = paths.filter(|path| path.extension().is_some_and(|name| name == "log")).max();
        _ = std::fs::remove_file(&link);
        std::os::unix::fs::symlink(log.unwrap().canonicalize().unwrap(), &link).unwrap();
        let mut restart = cluster.build_cluster_command("start");
        restart.env("LD_PRELOAD", directory.path().join(LIBRARY_NAME));
        restart.env("FAULT_DIRECTORY", directory.path());
        run_successfully(restart).await;
        let client = cluster.connect_client(0).await;
        wait_for_lines(&client, "SELECT count(*) FROM sales", &[row_count.to_string()]).await;
        cluster.wait_until_converged().await;
    }
    assert!(cluster.read_log(&cluster.get_node(0)).contains("unreadable block"));
    assert!(own_directory.join("damaged").exists());
}
