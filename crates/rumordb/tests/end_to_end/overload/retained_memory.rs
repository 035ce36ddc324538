//! Memory that a node keeps after the work that needed it has ended.

use futures::future::join_all;

use crate::harness::{Cluster, query_lines, query_rows, wait_until};

fn read_resident_mib(cluster: &Cluster) -> usize {
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", cluster.get_node(0).pid)).unwrap();
    let kib = status.split_once("RssAnon:").unwrap().1.split_whitespace().next().unwrap();
    kib.parse::<usize>().unwrap() >> 10
}

#[tokio::test]
async fn idle_connections_release_the_buffers_of_their_results() {
    let cluster = Cluster::start_with_options(1, 1, 512, &[]).await;
    let sql = "SELECT repeat('x', 900000)";
    query_rows(&cluster.connect_client(0).await, sql).await;
    let (initial_mib, mut clients) = (read_resident_mib(&cluster), Vec::new());
    for _ in 0..100 {
        let client = cluster.connect_client(0).await;
        query_rows(&client, sql).await;
        clients.push(client);
    }
    wait_until("100 connections retain under 40 MiB", async || {
        read_resident_mib(&cluster) < initial_mib + 40
    })
    .await;
}

#[tokio::test]
async fn hundreds_of_created_and_dropped_tables_retain_little_memory() {
    let cluster = Cluster::start_with_options(3, 1, 256, &[]).await;
    let columns: String = (0..60).map(|index| format!(", field_{index} text")).collect();
    let create_table = |name: &str| format!("CREATE TABLE {name} (id bigint PRIMARY KEY{columns})");
    let reader = cluster.connect_client(0).await;
    query_lines(&reader, &create_table("events")).await;
    query_lines(&reader, "INSERT INTO events (id) VALUES (10), (20)").await;
    let sorted_query = "SELECT id FROM events ORDER BY id DESC";
    query_lines(&reader, sorted_query).await;
    let initial_mib = read_resident_mib(&cluster);

    let create_and_drop_tables = async |client_index| {
        let client = cluster.connect_client(0).await;
        for table_index in 0..20 {
            let name = format!("staging_{client_index}_{table_index}");
            query_lines(&client, &create_table(&name)).await;
            query_lines(&client, &format!("DROP TABLE {name}")).await;
        }
    };
    join_all((0..10).map(create_and_drop_tables)).await;

    wait_until("200 dropped tables retain under 30 MiB", async || {
        read_resident_mib(&cluster) < initial_mib + 30
    })
    .await;
    assert_eq!(query_lines(&reader, sorted_query).await, ["20", "10"]);
}
