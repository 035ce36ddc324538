//! A shutdown with open transactions, the limit on open files, and the rotation of certificates.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use tokio::net::TcpStream;
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

use crate::harness::{
    Cluster, assert_command_fails, build_command, query_lines, query_rows, run_successfully,
    wait_for_lines, wait_until,
};

#[tokio::test]
async fn shutdown_closes_idle_connections_and_lets_a_transaction_commit() {
    let cluster = Cluster::start(1, 1).await;
    let (writer, idle_client) = (cluster.connect_client(0).await, cluster.connect_client(0).await);
    query_rows(&writer, "BEGIN; CREATE TABLE t (n int); INSERT INTO t VALUES (1)").await;
    cluster.send_signal(0, Signal::TERM);
    wait_until("the idle connection is closed", async || idle_client.is_closed()).await;
    query_rows(&writer, "INSERT INTO t VALUES (2)").await;
    query_rows(&writer, "COMMIT").await;
    wait_until("the node has stopped", async || cluster.list_process_states().await == ["stopped"])
        .await;
    cluster.restart_nodes().await;
    wait_for_lines(&cluster.connect_client(0).await, "SELECT sum(n) FROM t", &["3"]).await;
}

#[tokio::test]
async fn idle_clients_leave_file_descriptors_to_storage() {
    const OPEN_FILE_LIMIT: usize = 128;
    let cluster = Cluster::start(1, 1).await;
    cluster.stop_nodes().await;
    let (start, mut shell) = (cluster.build_cluster_command("start"), Command::new("sh"));
    shell.args(["-c", &format!("ulimit -n {OPEN_FILE_LIMIT} && exec \"$0\" \"$@\"")]);
    shell.arg(start.get_program()).args(start.get_args());
    run_successfully(shell).await;

    let (node, mut clients) = (cluster.get_node(0), Vec::new());
    let error = loop {
        match tokio_postgres::connect(&node.dsn, NoTls).await {
            Ok((client, connection)) => clients.push((client, tokio::spawn(connection))),
            Err(error) => break error,
        }
    };
    assert_eq!(error.code(), Some(&SqlState::TOO_MANY_CONNECTIONS));
    let port = node.dsn.parse::<tokio_postgres::Config>().unwrap().get_ports()[0];
    let mut silent_sockets = Vec::new();
    for _ in 0..OPEN_FILE_LIMIT {
        silent_sockets.push(TcpStream::connect((&*node.address, port)).await.unwrap());
    }
    let client = &clients[0].0;
    query_rows(client, "CREATE TABLE t AS SELECT generate_series(1, 20000) AS n").await;
    assert_eq!(query_lines(client, "SELECT count(*) FROM t").await, ["20000"]);
    assert!(!cluster.read_log(&node).contains("Too many open files"));
}

#[tokio::test]
async fn nodes_stay_connected_while_their_certificates_are_rotated() {
    let cluster = Cluster::start(2, 1).await;
    let directory = cluster.get_directory().join("config");
    let read_file = |name: &str| fs::read_to_string(directory.join(name)).unwrap();
    let build_rotation_command = |step| {
        let mut command = build_command(["admin", "rotate-certificates", step, "--config-dir"]);
        command.arg(&directory);
        command
    };
    let old_files =
        ["authority.key", "n0/node.key", "n1/node.key"].map(|name| (name, read_file(name)));
    query_rows(&cluster.connect_client(0).await, "CREATE TABLE t (n int)").await;
    assert_command_fails(build_rotation_command("issue"), "the step `trust`").await;
    for step in ["trust", "issue", "revoke"] {
        run_successfully(build_rotation_command(step)).await;
        for index in 0..2 {
            cluster.kill_nodes(&[index]).await;
            cluster.restart_nodes().await;
            query_rows(&cluster.connect_client(0).await, "INSERT INTO t VALUES (1)").await;
            cluster.wait_until_converged().await;
        }
    }
    for (name, old_text) in old_files {
        assert!(read_file(name) != old_text, "{name} is unchanged");
    }
    assert_eq!(read_file("n1/authority.crt").matches("BEGIN CERTIFICATE").count(), 1);
}
