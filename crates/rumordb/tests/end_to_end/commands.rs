//! The command line: `cluster`, `init`, `node`, `replica` and `demo`.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio_postgres::NoTls;

use crate::harness::{
    Cluster, assert_command_fails, build_command, query_lines, query_rows, run_successfully,
    wait_for_lines, wait_until,
};

pub fn build_node_command(config_directory: &Path) -> Command {
    let mut command = build_command(["node", "--config"]);
    command.arg(config_directory.join("node.toml"));
    command
}

fn build_export_command(data_directory: &Path, partition: &str) -> Command {
    let mut command = build_command(["replica", "export", "--partition", partition, "--data-dir"]);
    command.arg(data_directory);
    command
}

fn send_child_signal(child: &tokio::process::Child, signal: Signal) {
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), signal).unwrap();
}

#[tokio::test]
async fn start_restarts_only_the_nodes_that_are_not_running() {
    let cluster = Cluster::start(3, 3).await;
    let metadata = fs::metadata(cluster.get_directory().join("cluster.json")).unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    let before = cluster.list_nodes();
    assert_eq!((before[1].name.as_str(), before[1].region.as_str()), ("n1", "r1"));
    assert!(before[1].dsn.contains(&before[1].address) && before[1].data_directory.is_absolute());

    cluster.kill_nodes(&[1]).await;
    assert_eq!(cluster.list_process_states().await, ["running", "stopped", "running"]);
    cluster.restart_nodes().await;
    let after = cluster.list_nodes();
    let has_same_pid = before.iter().zip(&after).map(|(before, after)| before.pid == after.pid);
    assert_eq!(has_same_pid.collect::<Vec<_>>(), [true, false, true]);

    let mut command = cluster.build_cluster_command("start");
    command.args(["--nodes", "4"]);
    assert_command_fails(command, "was created with --nodes 3").await;
    cluster.send_signal(2, Signal::STOP);
    cluster.stop_nodes().await;
    assert_eq!(cluster.list_process_states().await, ["stopped"; 3]);
}

#[tokio::test]
async fn stopped_cluster_keeps_its_data_and_moves_if_its_address_is_taken() {
    let cluster = Cluster::start(1, 1).await;
    let client = cluster.connect_client(0).await;
    query_rows(&client, "CREATE TABLE items (id INTEGER PRIMARY KEY, name TEXT)").await;
    query_rows(&client, "INSERT INTO items VALUES (1, 'a'), (2, 'b')").await;
    cluster.stop_nodes().await;
    let previous_address = cluster.get_node(0).address;
    let _listener = TcpListener::bind((previous_address.as_str(), 5433)).unwrap();
    cluster.restart_nodes().await;
    assert_ne!(cluster.get_node(0).address, previous_address);
    let client = cluster.connect_client(0).await;
    assert_eq!(query_lines(&client, "SELECT * FROM items ORDER BY id").await, ["1|a", "2|b"]);
}

#[tokio::test]
async fn node_with_an_emptied_data_directory_recovers_its_replicas() {
    let cluster = Cluster::start(3, 3).await;
    let client = cluster.connect_client(1).await;
    query_rows(&client, "CREATE TABLE items (id INTEGER PRIMARY KEY)").await;
    query_rows(&client, "INSERT INTO items VALUES (1), (2), (3), (4)").await;
    cluster.kill_nodes(&[1]).await;
    fs::remove_dir_all(cluster.get_node(1).data_directory).unwrap();
    cluster.restart_nodes().await;
    wait_for_lines(&cluster.connect_client(1).await, "SELECT sum(id) FROM items", &["10"]).await;
    cluster.assert_identical_exports().await;
}

#[tokio::test]
async fn stop_ignores_a_reused_process_id() {
    let cluster = Cluster::start(1, 1).await;
    cluster.kill_nodes(&[0]).await;
    let mut other_process =
        tokio::process::Command::new("sleep").arg("600").kill_on_drop(true).spawn().unwrap();
    let path = cluster.get_directory().join("cluster.json");
    let mut manifest: serde_json::Value =
        serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest["nodes"][0]["pid"] = other_process.id().into();
    fs::write(&path, manifest.to_string()).unwrap();
    assert_eq!(cluster.list_process_states().await, ["stopped"]);
    cluster.stop_nodes().await;
    assert_eq!(other_process.try_wait().unwrap(), None);
}

#[tokio::test]
async fn locked_or_foreign_data_directory_is_refused() {
    let (cluster, other_cluster) = tokio::join!(Cluster::start(2, 1), Cluster::start(1, 1));
    let [node, second_node] = [0, 1].map(|index| cluster.get_node(index));
    let config_directory = cluster.get_directory().join("config/n0");
    let in_use = format!("in use by process {}", node.pid);
    assert_command_fails(build_node_command(&config_directory), &in_use).await;
    assert_command_fails(build_export_command(&node.data_directory, "0"), &in_use).await;

    tokio::join!(cluster.stop_nodes(), other_cluster.stop_nodes());
    assert_command_fails(build_export_command(&node.data_directory, "7"), "are [0, 1]").await;
    assert_command_fails(build_export_command(&config_directory, "0"), "not the data directory")
        .await;
    let config_path = config_directory.join("node.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    let other_directory = other_cluster.get_node(0).data_directory;
    for (valid, invalid, expected) in [
        ("../../n0", second_node.data_directory.to_str().unwrap(), "node with id 1"),
        ("../../n0", other_directory.to_str().unwrap(), "belongs to cluster"),
        ("../../n0", other_directory.to_str().unwrap(), "set data_directory to this node's own"),
        ("\"r0\"", "\"r9\"", "partitioned for other nodes"),
    ] {
        fs::write(&config_path, config.replace(valid, invalid)).unwrap();
        assert_command_fails(build_node_command(&config_directory), expected).await;
    }
    assert_command_fails(cluster.build_cluster_command("start"), "partitioned for other nodes")
        .await;
    assert_eq!(cluster.list_process_states().await, ["stopped"; 2]);
}

#[tokio::test]
async fn node_runs_from_the_files_of_init_and_stops_on_sigterm() {
    let directory = TempDir::new().unwrap();
    let peer_address = rumordb_network::testing::bind_sockets().get_local_address().unwrap();
    let host = peer_address.ip();
    let listener = TcpListener::bind((host, 0)).unwrap();
    let sql_port = listener.local_addr().unwrap().port();
    let build_init_command = || {
        let peer_port = peer_address.port();
        let arguments = format!(
            "init --data-dir data --sql-port {sql_port} --peer-port {peer_port} {host}=north --output-dir"
        );
        let mut command = build_command(arguments.split(' '));
        command.arg(directory.path());
        command
    };
    run_successfully(build_init_command()).await;
    assert_command_fails(build_init_command(), "existing keys are never replaced").await;
    let config_directory = directory.path().join("n0");
    assert_command_fails(build_node_command(&config_directory), "change sql_port").await;

    drop(listener);
    let mut command = tokio::process::Command::from(build_node_command(&config_directory));
    let mut process = command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let password = fs::read_to_string(config_directory.join("password")).unwrap();
    let format_dsn =
        |password: &str| format!("postgresql://rumordb:{password}@{host}:{sql_port}/rumordb");
    let dsn = format_dsn(password.trim());
    wait_until("the node serves SQL", async || tokio_postgres::connect(&dsn, NoTls).await.is_ok())
        .await;
    let error = tokio_postgres::connect(&format_dsn("wrong"), NoTls).await.err().unwrap();
    assert_eq!(error.code().unwrap().code(), "28P01");
    send_child_signal(&process, Signal::TERM);
    assert!(process.wait().await.unwrap().success());
}

#[tokio::test]
async fn demo_converges_and_removes_its_files() {
    let directory = TempDir::new().unwrap();
    let mut command = build_command(["demo", "--scale", "0.00001"]);
    command.env("TMPDIR", directory.path());
    let output = String::from_utf8(run_successfully(command).await.stdout).unwrap();
    for expected in ["sales: 30000 rows", "identical replicas", "outlet", "all 100 offline sales"] {
        assert!(output.contains(expected), "{expected} is missing in:\n{output}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn interrupted_demo_stops_its_nodes_and_removes_its_files() {
    let directory = TempDir::new().unwrap();
    let mut command = tokio::process::Command::from(build_command(["demo", "--scale", "0.00001"]));
    command.env("TMPDIR", directory.path()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut process = command.spawn().unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().expect("the demo reaches step 2").starts_with("2.") {}
    let cluster_directory = directory.path().read_dir().unwrap().next().unwrap().unwrap().path();
    let manifest = fs::read(cluster_directory.join("cluster.json")).unwrap();
    let manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();

    send_child_signal(&process, Signal::INT);
    assert!(!process.wait().await.unwrap().success());
    assert!(!cluster_directory.exists());
    for node in manifest["nodes"].as_array().unwrap() {
        assert!(tokio_postgres::connect(node["dsn"].as_str().unwrap(), NoTls).await.is_err());
    }
}
