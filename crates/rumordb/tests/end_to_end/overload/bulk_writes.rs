//! Bulk writes of more data than the nodes have memory.

use std::fs::File;
use std::io::{BufWriter, Write};

use super::memory::assert_peak_memory_within_limit;
use super::query_outcome;
use crate::harness::{Cluster, build_command, query_rows, run_successfully};

const MEMORY_LIMIT_MIB: usize = 128;

/// Loads `row_count` rows of 1 KB of random digits through 32 connections.
async fn load_random_rows(node_count: usize, placement: &str, row_count: usize) {
    let cluster = Cluster::start_with_options(node_count, 3, MEMORY_LIMIT_MIB, &[]).await;
    let client = cluster.connect_client(0).await;
    let columns = "id BIGINT, tenant INTEGER, note TEXT, PRIMARY KEY (id, tenant)";
    query_rows(&client, &format!("CREATE TABLE notes ({columns}) {placement}")).await;
    let path = cluster.get_directory().join("notes.csv");
    let mut file = BufWriter::new(File::create(&path).unwrap());
    write!(file, "id,tenant,note").unwrap();
    for id in 0..row_count {
        write!(file, "\n{id},1,").unwrap();
        (0..64).for_each(|_| write!(file, "{:016x}", rand::random::<u64>()).unwrap());
    }
    file.flush().unwrap();
    let dsn = cluster.get_node(0).dsn;
    let mut command = build_command(["load", "--connections=32", "--table=notes", "--dsn", &dsn]);
    command.arg(path);
    run_successfully(command).await;
    assert_peak_memory_within_limit(&cluster, MEMORY_LIMIT_MIB);
    assert_eq!(query_outcome(&client, "SELECT count(*) FROM notes").await, row_count.to_string());
}

#[tokio::test]
async fn load_from_all_nodes_into_one_partition_stays_within_the_memory_limit() {
    load_random_rows(12, "DISTRIBUTED BY (tenant)", 300_000).await;
}

#[tokio::test]
async fn load_of_a_replicated_table_stays_within_the_memory_limit() {
    load_random_rows(6, "DISTRIBUTED REPLICATED", 60_000).await;
}

#[tokio::test]
async fn insert_too_large_for_one_commit_stays_within_the_memory_limit() {
    let cluster = Cluster::start_with_options(3, 3, MEMORY_LIMIT_MIB, &[]).await;
    let client = cluster.connect_client(0).await;
    query_rows(&client, "CREATE TABLE notes (id BIGINT PRIMARY KEY, note TEXT)").await;
    // The first statement is one commit, and the second copies the table.
    for range in ["1, 600000", "600001, 2100000"] {
        let sql = format!(
            "INSERT INTO notes SELECT id, md5(id::text) FROM generate_series({range}) AS id"
        );
        assert_eq!(query_outcome(&client, &sql).await, "");
    }
    assert_eq!(query_outcome(&client, "SELECT count(*) FROM notes").await, "2100000");
    assert_peak_memory_within_limit(&cluster, MEMORY_LIMIT_MIB);
}
