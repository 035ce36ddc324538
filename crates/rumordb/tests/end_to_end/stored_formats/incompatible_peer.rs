//! A node whose only peer still runs version 0.1, as during an upgrade.

use std::net::UdpSocket;

use super::create_cluster;
use crate::harness::{query_lines, query_rows, wait_for_lines, wait_until};

/// A membership packet that `n1` of version 0.1 sent to `n0` in such a cluster.
const RECORDED_PACKET: &str =
    "01010000bc87d58bd8e102b60f6193b27eb839cb818a1848834816b0e6982cde59320e3ec491276c3da554";
const PEER_PORT: u16 = 7433;

#[tokio::test]
async fn node_reports_a_peer_of_the_first_version_and_takes_writes() {
    let cluster = create_cluster(2).await;
    cluster.kill_nodes(&[1]).await;
    let (node, client) = (cluster.get_node(0), cluster.connect_client(0).await);
    let socket = UdpSocket::bind((cluster.get_node(1).address, 0)).unwrap();
    wait_until("n0 shows the version of n1", async || {
        socket
            .send_to(&hex::decode(RECORDED_PACKET).unwrap(), (&*node.address, PEER_PORT))
            .unwrap();
        let sql = "SELECT state, protocol_version FROM system.nodes WHERE node = 'n1'";
        query_lines(&client, sql).await == ["down|1"]
            && cluster.read_log(&node).contains("has protocol version 1, and this node has version")
    })
    .await;
    query_rows(&client, "CREATE TABLE t (n int); INSERT INTO t VALUES (7)").await;
    cluster.restart_nodes().await;
    wait_for_lines(&cluster.connect_client(1).await, "TABLE t", &["7"]).await;
}
