//! Writes the archive: the data directories of a cluster that was killed during a layout change and
//! a network partition.

use std::time::Duration;

use tokio_postgres::Client;

use super::{create_cluster, run_tar};
use crate::harness::{commit_lines, query_rows, wait_for_lines};

/// Exceeds the minute after which replicas discard expired rows and dropped tables, plus the
/// interval of storage's checkpoints.
const RECLAMATION_DELAY: Duration = Duration::from_secs(100);

pub async fn write_archive(archive_path: &str, added_statements: &str) {
    let cluster = create_cluster(1).await;
    cluster.run_admin_command("add-node --count 4").await;
    cluster.restart_nodes().await;
    cluster.run_admin_command("status --wait").await;
    let client = cluster.connect_client(4).await;
    for statement in [include_str!("objects.sql"), added_statements].concat().split(";\n") {
        query_rows(&client, statement).await;
    }
    copy_sales(&client, 1..=100, "sealed origin").await;
    query_rows(&client, "CALL rumordb.wait_until_visible()").await;
    cluster.kill_nodes(&[4]).await;
    cluster.wait_for_state(0, &[4], "down").await;
    cluster.run_admin_command("remove-node --dead n4").await;

    // Each restart closes origins, which the checkpoints of the commit log record.
    for _ in 0..3 {
        cluster.stop_nodes().await;
        cluster.restart_nodes().await;
    }
    let client = cluster.connect_client(0).await;
    wait_for_lines(&client, "SELECT count(*) FROM events", &["2"]).await;
    query_rows(&client, "INSERT INTO events VALUES (0, '2001-01-01')").await;
    tokio::time::sleep(RECLAMATION_DELAY).await;
    // The first write after a pause makes a checkpoint due, and the second stays in storage's log.
    for ids in [101..=150, 151..=200] {
        copy_sales(&client, ids, "storage log").await;
        query_rows(&client, "CALL rumordb.wait_until_visible()").await;
        tokio::time::sleep(Duration::from_secs(3)).await;
    }

    // n3 stores no replica of some partitions, so their rows are only in its commit logs.
    cluster.partition_network(&[3]).await;
    cluster.run_admin_command("remove-node --no-wait n1").await;
    wait_for_lines(&client, "SELECT DISTINCT phase FROM system.layout", &["copying"]).await;
    copy_sales(&cluster.connect_client(3).await, 201..=300, "commit log").await;
    copy_sales(&cluster.connect_client(3).await, 301..=20_300, "bulk log").await;
    cluster.kill_nodes(&[0, 1, 2, 3]).await;
    run_tar(&cluster, &["-czf", archive_path, "n0", "n1", "n2", "n3"]).await;
}

async fn copy_sales(client: &Client, ids: impl Iterator<Item = u32>, location: &str) {
    commit_lines(client, "sales", ids.map(|id| format!("{id}\t{location}\n"))).await;
}
