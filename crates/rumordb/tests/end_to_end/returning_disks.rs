//! Nodes that start on an old or empty disk while they are cut off, or return after their removal.

use std::process::Command;

use futures::{StreamExt, stream};
use tokio_postgres::{AsyncMessage, Config, NoTls};

use crate::harness::{
    Cluster, query_lines, query_rows, run_successfully, wait_for_lines, wait_until,
};

const DOUBT_MESSAGE: &str = "node n0 cannot tell whether its disk is current";

async fn start_with_stock(node_count: usize) -> Cluster {
    let cluster = Cluster::start(node_count, 3).await;
    let client = cluster.connect_client(0).await;
    query_rows(&client, "CREATE TABLE stock (id int PRIMARY KEY, quantity int)").await;
    query_rows(&client, "INSERT INTO stock VALUES (1, 10)").await;
    query_rows(&client, "CALL rumordb.wait_until_visible()").await;
    cluster
}

/// Returns the SQLSTATE and the message with which node 0 refuses the role `till` with `password`.
async fn get_login_error(cluster: &Cluster, password: &str) -> Option<String> {
    let mut config: Config = cluster.get_node(0).dsn.parse().unwrap();
    let error = config.user("till").password(password).connect(NoTls).await.err()?;
    error.as_db_error().map(|error| format!("{} {}", error.code().code(), error.message()))
}

/// Runs `sql` on a new connection to node 0, and returns its notices.
async fn collect_notices(cluster: &Cluster, sql: &str) -> String {
    let (client, mut connection) =
        tokio_postgres::connect(&cluster.get_node(0).dsn, NoTls).await.unwrap();
    let messages = stream::poll_fn(move |context| connection.poll_message(context));
    let notices = messages.filter_map(async |message| match message {
        Ok(AsyncMessage::Notice(notice)) => Some(format!("{}\n", notice.message())),
        _ => None,
    });
    tokio::join!(async move { query_rows(&client, sql).await }, notices.collect()).1
}

#[tokio::test]
async fn isolated_node_with_an_old_or_empty_disk_says_that_it_cannot_tell() {
    let cluster = start_with_stock(3).await;
    let (disk, copy) = (cluster.get_node(0).data_directory, cluster.get_directory().join("copy"));
    cluster.kill_nodes(&[0]).await;
    let mut command = Command::new("cp");
    command.arg("-R").args([&disk, &copy]);
    run_successfully(command).await;
    cluster.restart_nodes().await;
    let client = cluster.connect_client(0).await;
    query_rows(&client, "INSERT INTO stock VALUES (2, 10)").await;
    query_rows(&client, "CREATE ROLE till LOGIN PASSWORD 'secret'").await;
    query_rows(&client, "CREATE TABLE orders (id int)").await;
    query_rows(&client, "CALL rumordb.wait_until_visible()").await;
    cluster.partition_network(&[0]).await;

    for is_old_disk in [true, false] {
        cluster.kill_nodes(&[0]).await;
        std::fs::remove_dir_all(&disk).unwrap();
        if is_old_disk {
            std::fs::rename(&copy, &disk).unwrap();
        }
        cluster.restart_nodes().await;
        let error = get_login_error(&cluster, "secret").await.unwrap();
        assert!(error.starts_with("57P03") && error.contains(DOUBT_MESSAGE), "{error}");
        let client = cluster.connect_client(0).await;
        let error = client.simple_query("INSERT INTO orders VALUES (1)").await.unwrap_err();
        assert!(format!("{error:?}").contains(DOUBT_MESSAGE), "{error:?}");
        if is_old_disk {
            for sql in [
                "SELECT count(*) FROM stock",
                "SELECT * FROM stock WHERE id = 2",
                "UPDATE stock SET quantity = 0 WHERE id = 2",
            ] {
                let notices = collect_notices(&cluster, sql).await;
                assert!(notices.contains(DOUBT_MESSAGE), "{sql}: {notices}");
            }
        }
    }

    cluster.heal_network().await;
    cluster.wait_until_up().await;
    wait_until("a wrong password is reported as wrong", async || {
        get_login_error(&cluster, "wrong").await.is_some_and(|error| error.starts_with("28P01"))
    })
    .await;
    assert_eq!(get_login_error(&cluster, "secret").await, None);
}

#[tokio::test]
async fn writes_of_a_dead_node_apply_once_when_it_returns() {
    let cluster = start_with_stock(4).await;
    cluster.partition_network(&[3]).await;
    let isolated_client = cluster.connect_client(3).await;
    query_rows(&isolated_client, "INSERT INTO stock VALUES (2, 20)").await;
    query_rows(&isolated_client, "UPDATE stock SET quantity = quantity - 3 WHERE id = 1").await;
    // This commit is too large for an ordinary message.
    query_rows(&isolated_client, "INSERT INTO stock SELECT generate_series(3, 50000), 1").await;
    cluster.kill_nodes(&[3]).await;
    for observer in 0..3 {
        cluster.wait_for_state(observer, &[3], "down").await;
    }
    cluster.run_admin_command("remove-node --dead --no-wait n3").await;
    cluster.run_admin_command("status --wait").await;
    cluster.heal_network().await;

    for completion_count in 1..=2 {
        cluster.stop_nodes().await;
        cluster.restart_nodes().await;
        wait_until("the dead node reports the end of the import", async || {
            let log = cluster.read_log(&cluster.get_node(3));
            log.matches("the cluster has all commits of its log").count() == completion_count
        })
        .await;
        let client = cluster.connect_client(1).await;
        wait_for_lines(&client, "SELECT * FROM stock WHERE id < 3 ORDER BY id", &["1|7", "2|20"])
            .await;
        wait_for_lines(&client, "SELECT count(*) FROM stock", &["50000"]).await;
        assert_eq!(query_lines(&client, "SELECT kind FROM system.conflicts").await, [""; 0]);
    }
}
