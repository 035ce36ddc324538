//! A node that cannot start says what to change.

use std::fs;
use std::net::{TcpListener, UdpSocket};

use crate::commands::build_node_command;
use crate::harness::{Cluster, assert_command_fails, query_lines, wait_until};

#[tokio::test]
async fn mistake_in_the_configuration_file_is_reported_with_its_fix() {
    let cluster = Cluster::start(2, 1).await;
    cluster.stop_nodes().await;
    let directory = cluster.get_directory().join("config/n0");
    let path = directory.join("node.toml");
    let config = fs::read_to_string(&path).unwrap();
    for (valid, invalid, expected) in [
        ("thread_count", "threads", "unknown field `threads`, expected one of"),
        ("key_directory = \".\"", "", "missing field `key_directory`"),
        ("key_directory = \".\"", "key_directory = \"keys\"", "set key_directory to the directory"),
        ("name = \"n0\"", "name = n0", "with text in double quotes"),
        ("name = \"n0\"", "name = \"n7\"", "set it to the name of this machine's entry"),
        ("id = 1", "id = 0", "give each [[nodes]] entry its own id"),
        ("http_port = 9433", "http_port = 5433", "set its http_port to another port"),
        ("memory_limit_mib = 1024", "memory_limit_mib = 1", "must be at least 128"),
    ] {
        assert!(config.contains(valid), "{valid}");
        fs::write(&path, config.replacen(valid, invalid, 1)).unwrap();
        assert_command_fails(build_node_command(&directory), expected).await;
    }
    fs::remove_file(path).unwrap();
    assert_command_fails(build_node_command(&directory), "`rumordb init` writes").await;
}

#[tokio::test]
async fn port_in_use_is_reported_with_its_setting() {
    let cluster = Cluster::start(1, 1).await;
    cluster.stop_nodes().await;
    let host = cluster.get_node(0).address;
    let assert_refusal = async |port: u16, setting: &str| {
        let command = build_node_command(&cluster.get_directory().join("config/n0"));
        let expected = format!("{host}:{port}; stop the process that uses it, or change {setting}");
        assert_command_fails(command, &expected).await;
    };
    for (port, setting) in [(5433, "sql_port"), (7433, "peer_port"), (9433, "http_port")] {
        let _listener = TcpListener::bind((host.as_str(), port)).unwrap();
        assert_refusal(port, setting).await;
    }
    let _socket = UdpSocket::bind((host.as_str(), 7433)).unwrap();
    assert_refusal(7433, "peer_port").await;
}

#[tokio::test]
async fn node_starts_although_the_host_of_a_peer_does_not_resolve() {
    let cluster = Cluster::start(2, 1).await;
    cluster.kill_nodes(&[1]).await;
    let path = cluster.get_directory().join("config/n1/node.toml");
    let peer_host = format!("\"{}\"", cluster.get_node(0).address);
    // The resolver rejects an empty label without a DNS query.
    let config = fs::read_to_string(&path).unwrap().replace(&peer_host, "\"empty..invalid\"");
    fs::write(&path, config).unwrap();
    cluster.restart_nodes().await;
    cluster.wait_until_up().await;
    assert!(cluster.read_log(&cluster.get_node(1)).contains("cannot resolve a host"));
}

#[tokio::test]
async fn node_whose_own_host_does_not_resolve_takes_writes_at_its_last_address() {
    let cluster = Cluster::start(1, 1).await;
    cluster.stop_nodes().await;
    let (directory, node) = (cluster.get_directory().join("config/n0"), cluster.get_node(0));
    let config = fs::read_to_string(directory.join("node.toml")).unwrap();
    assert!(!config.contains("listen_address"));
    fs::write(directory.join("node.toml"), config.replace(&node.address, "empty..invalid"))
        .unwrap();
    let mut command = tokio::process::Command::from(build_node_command(&directory));
    let _process = command.kill_on_drop(true).spawn().unwrap();
    wait_until("the node accepts connections", async || {
        tokio_postgres::connect(&node.dsn, tokio_postgres::NoTls).await.is_ok()
    })
    .await;
    let sql = "CREATE TABLE t (n int); INSERT INTO t VALUES (1) RETURNING n";
    assert_eq!(query_lines(&cluster.connect_client(0).await, sql).await, ["1"]);
}

#[tokio::test]
async fn node_keeps_running_after_sighup() {
    let cluster = Cluster::start(1, 1).await;
    cluster.send_signal(0, rustix::process::Signal::HUP);
    assert_eq!(query_lines(&cluster.connect_client(0).await, "SELECT 1").await, ["1"]);
}

#[tokio::test]
async fn first_node_with_an_empty_disk_refuses_a_configuration_without_the_added_nodes() {
    let cluster = Cluster::start(1, 1).await;
    let directory = cluster.get_directory().join("config/n0");
    let first_config = fs::read(directory.join("node.toml")).unwrap();
    cluster.run_admin_command("add-node").await;
    cluster.restart_nodes().await;
    cluster.stop_nodes().await;
    fs::remove_dir_all(cluster.get_node(0).data_directory).unwrap();
    fs::write(directory.join("node.toml"), first_config).unwrap();
    assert_command_fails(build_node_command(&directory), "copy the current node.toml").await;
}
