//! Memory that a node keeps after the work that needed it has ended.

use crate::harness::{Cluster, query_rows, wait_until};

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
