//! The promises to clients while nodes are killed, paused and cut off.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rustix::process::Signal;
use tokio::task::JoinHandle;
use tokio_postgres::Client;

use crate::harness::{
    Cluster, query_lines, query_rows, run_successfully, wait_for_lines, wait_until,
};

const BASKET_ROW_COUNT: u64 = 10;
const SUMMARY_SQL: &str = "SELECT count(*), count(DISTINCT id), sum(id) FROM sales";

async fn start_with_table(node_count: usize) -> Cluster {
    start_in_regions(node_count, 3).await
}

async fn start_in_regions(node_count: usize, region_count: usize) -> Cluster {
    let cluster = Cluster::start(node_count, region_count).await;
    let client = cluster.connect_client(0).await;
    let sql =
        "CREATE TABLE sales (id BIGINT PRIMARY KEY, basket BIGINT NOT NULL, quantity INTEGER)";
    query_rows(&client, sql).await;
    query_rows(&client, "CALL rumordb.wait_until_visible()").await;
    cluster
}

/// Inserts one basket in one transaction. Its keys are spread over the partitions.
async fn insert_basket(client: &Client, basket: u64) -> Result<(), tokio_postgres::Error> {
    let ids = basket * BASKET_ROW_COUNT..(basket + 1) * BASKET_ROW_COUNT;
    let rows: Vec<_> = ids.map(|id| format!("({id}, {basket}, 1)")).collect();
    client.batch_execute(&format!("INSERT INTO sales VALUES {}", rows.join(", "))).await
}

async fn insert_baskets(client: &Client, baskets: Range<u64>) {
    for basket in baskets {
        insert_basket(client, basket).await.unwrap();
    }
}

/// Returns the result of [`SUMMARY_SQL`] over the baskets from 0 to `basket_count`.
fn compute_summary(basket_count: u64) -> [String; 1] {
    let row_count = basket_count * BASKET_ROW_COUNT;
    [format!("{row_count}|{row_count}|{}", row_count * (row_count - 1) / 2)]
}

/// Inserts baskets until the connection is lost, and returns the acknowledged ones.
fn spawn_writer(client: Client, next_basket: Arc<AtomicU64>) -> JoinHandle<Vec<u64>> {
    tokio::spawn(async move {
        let mut acknowledged = Vec::new();
        loop {
            let basket = next_basket.fetch_add(1, Relaxed);
            match insert_basket(&client, basket).await {
                Ok(()) => acknowledged.push(basket),
                Err(error) if error.code().is_none() => return acknowledged,
                Err(error) => panic!("the write was refused: {error:?}"),
            }
        }
    })
}

async fn wait_for_more_baskets(next_basket: &AtomicU64) {
    let target = next_basket.load(Relaxed) + 200;
    wait_until("more baskets are written", async || next_basket.load(Relaxed) >= target).await;
}

/// Waits until `client` sees all `acknowledged` baskets, and asserts that every basket is whole.
async fn wait_for_baskets(client: &Client, acknowledged: &[u64]) {
    wait_until("all acknowledged baskets are visible", async || {
        let rows = query_rows(client, "SELECT basket, count(*) FROM sales GROUP BY basket").await;
        let row_counts: BTreeMap<u64, u64> =
            rows.iter().map(|row| (row[0].parse().unwrap(), row[1].parse().unwrap())).collect();
        let partial = row_counts.iter().find(|&(_, &row_count)| row_count != BASKET_ROW_COUNT);
        assert_eq!(partial, None, "a basket is not whole");
        acknowledged.iter().all(|basket| row_counts.contains_key(basket))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sigkill_under_load_loses_no_acknowledged_write() {
    let cluster = start_with_table(3).await;
    let next_basket = Arc::new(AtomicU64::new(0));
    let mut writers = Vec::new();
    let mut restarted_nodes: &[usize] = &[0, 1, 2];
    for killed_nodes in [&[0][..], &[1, 2], &[0, 1, 2]] {
        for &index in restarted_nodes.iter().cycle().take(4 * restarted_nodes.len()) {
            writers.push(spawn_writer(cluster.connect_client(index).await, next_basket.clone()));
        }
        wait_for_more_baskets(&next_basket).await;
        cluster.kill_nodes(killed_nodes).await;
        if killed_nodes.len() < 3 {
            wait_for_more_baskets(&next_basket).await;
        }
        cluster.restart_nodes().await;
        restarted_nodes = killed_nodes;
    }
    let acknowledged: Vec<_> =
        join_all(writers).await.into_iter().flat_map(Result::unwrap).collect();
    assert!(acknowledged.len() > 900);
    cluster.wait_until_up().await;
    for index in 0..3 {
        wait_for_baskets(&cluster.connect_client(index).await, &acknowledged).await;
    }
    cluster.assert_identical_exports().await;
}

#[tokio::test]
async fn isolated_node_takes_writes_for_every_key_also_after_a_restart() {
    // Node 0 stores only half of the partitions.
    let cluster = start_with_table(6).await;
    cluster.partition_network(&[0]).await;
    insert_baskets(&cluster.connect_client(0).await, 0..20).await;
    cluster.kill_nodes(&[0]).await;
    cluster.restart_nodes().await;
    let client = cluster.connect_client(0).await;
    insert_baskets(&client, 20..40).await;
    for id in 0..20 {
        let sql = format!("UPDATE sales SET quantity = quantity + 1 WHERE id = {id}");
        assert_eq!(client.execute(&sql, &[]).await.unwrap(), 1);
        // Expressions without columns need no replica either. These two cancel each other.
        let sql = format!("UPDATE sales SET quantity = quantity + 2 * $1 WHERE id = abs(-{id})");
        assert_eq!(client.execute(&sql, &[&3]).await.unwrap(), 1);
        let sql = format!(
            "INSERT INTO sales VALUES ({id}, 0, 0) ON CONFLICT (id) \
             DO UPDATE SET quantity = sales.quantity - length($1)"
        );
        assert_eq!(client.execute(&sql, &[&"abcdef"]).await.unwrap(), 1);
    }
    cluster.kill_nodes(&[0]).await;
    cluster.heal_network().await;
    cluster.restart_nodes().await;

    let client = cluster.connect_client(1).await;
    wait_for_lines(&client, SUMMARY_SQL, &compute_summary(40)).await;
    wait_for_lines(&client, "SELECT sum(quantity) FROM sales", &["420"]).await;
    cluster.assert_identical_exports().await;
}

#[tokio::test]
async fn replicas_export_identical_bytes_after_a_heal() {
    let cluster = start_with_table(6).await;
    let clients = [cluster.connect_client(0).await, cluster.connect_client(2).await];
    insert_baskets(&clients[0], 0..10).await;
    query_rows(&clients[0], "CALL rumordb.wait_until_visible()").await;

    cluster.partition_network(&[2, 5]).await;
    for (side, client) in (0..).zip(&clients) {
        query_rows(client, "SET rumordb.session_token = ''").await;
        insert_baskets(client, 10 + 20 * side..30 + 20 * side).await;
        let sql = format!("UPDATE sales SET quantity = {} WHERE id = 1", 100 + side);
        query_rows(client, &sql).await;
        query_rows(client, "UPDATE sales SET quantity = quantity + 5 WHERE id = 2").await;
        assert_eq!(query_lines(client, "SELECT count(*) FROM sales").await, ["300"]);
    }

    cluster.heal_network().await;
    for client in &clients {
        wait_for_lines(client, SUMMARY_SQL, &compute_summary(50)).await;
        let sql = "SELECT quantity FROM sales WHERE id IN (1, 2) ORDER BY id";
        wait_for_lines(client, sql, &["101", "11"]).await;
        let sql = "SELECT table_name, lost_values LIKE '%100%' FROM system.conflicts";
        wait_for_lines(client, sql, &["sales|t"]).await;
    }
    cluster.assert_identical_exports().await;
}

#[tokio::test]
async fn query_survives_a_paused_and_a_dead_node() {
    let cluster = start_with_table(6).await;
    let client = cluster.connect_client(0).await;
    insert_baskets(&client, 0..30).await;
    assert_eq!(query_lines(&client, SUMMARY_SQL).await, compute_summary(30));

    // The queries start before any node has noticed the fault.
    cluster.send_signal(3, Signal::STOP);
    assert_eq!(query_lines(&client, SUMMARY_SQL).await, compute_summary(30));
    cluster.send_signal(3, Signal::CONT);
    cluster.wait_until_up().await;
    cluster.send_signal(4, Signal::KILL);
    assert_eq!(query_lines(&client, SUMMARY_SQL).await, compute_summary(30));

    insert_baskets(&client, 30..40).await;
    assert_eq!(query_lines(&client, SUMMARY_SQL).await, compute_summary(40));
}

#[tokio::test]
async fn query_names_the_data_whose_replicas_are_all_dead() {
    let cluster = start_with_table(6).await;
    let client = cluster.connect_client(0).await;
    insert_baskets(&client, 0..30).await;
    assert_eq!(query_lines(&client, SUMMARY_SQL).await, compute_summary(30));
    let partitions = cluster.wait_until_converged().await;
    let (partition, replicas) = partitions.iter().find(|(_, nodes)| !nodes.contains(&0)).unwrap();

    cluster.kill_nodes(replicas).await;
    let start_time = Instant::now();
    let error = client.simple_query(SUMMARY_SQL).await.unwrap_err();
    // This limit is part of the documented behavior.
    assert!(start_time.elapsed() < Duration::from_secs(10));
    let error = error.as_db_error().unwrap();
    assert_eq!(error.code().code(), "58R01");
    let words: Vec<_> =
        error.message().split(|character: char| !character.is_alphanumeric()).collect();
    let node_names = replicas.iter().map(|index| format!("n{index}"));
    for expected in node_names.chain(["sales".to_owned(), partition.to_string()]) {
        assert!(words.contains(&expected.as_str()), "{expected} is missing in: {error}");
    }

    insert_baskets(&client, 30..40).await;
    cluster.restart_nodes().await;
    wait_for_lines(&client, SUMMARY_SQL, &compute_summary(40)).await;
}

/// Starts a cluster whose node 0 has an empty disk, and cannot recover until the network heals.
async fn start_with_recovering_node() -> Cluster {
    let cluster = start_with_table(6).await;
    // With the other replicas of its partitions dead, node 0 cannot get the catalog from them.
    cluster.kill_nodes(&[0, 1, 2]).await;
    std::fs::remove_dir_all(cluster.get_node(0).data_directory).unwrap();
    run_successfully({
        let mut command = cluster.build_cluster_command("partition");
        command.args(["n1", "n2"]);
        command
    })
    .await;
    cluster.restart_nodes().await;
    cluster
}

#[tokio::test]
async fn unknown_name_fails_at_a_recovering_node_during_continual_ddl() {
    let cluster = start_with_recovering_node().await;
    let reader = cluster.connect_client(0).await;
    let writers = join_all((0..48).map(|_| cluster.connect_client(3))).await;
    let mut interval = tokio::time::interval(Duration::from_millis(20));
    interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let interval = &tokio::sync::Mutex::new(interval);
    let view_count = &AtomicU64::new(0);
    let create_views = |writer| async move {
        loop {
            interval.lock().await.tick().await;
            let index = view_count.fetch_add(1, Relaxed);
            query_rows(writer, &format!("CREATE VIEW view_{index} AS SELECT 1")).await;
        }
    };
    // Parsing takes longer than the interval, so the catalog changes during every attempt.
    let sql = format!("SELECT * FROM unknown_table WHERE id IN (0{})", ", 1 + 1".repeat(20_000));
    let query = tokio::time::timeout(Duration::from_secs(10), reader.simple_query(&sql));
    let result = tokio::select! {
        result = query => result.expect("expected a response within 10 s"),
        _ = join_all(writers.iter().map(create_views)) => unreachable!(),
    };
    assert_eq!(result.unwrap_err().code().unwrap().code(), "58R01");
}

#[tokio::test]
async fn node_with_an_empty_disk_takes_writes_before_its_replicas_are_back() {
    let cluster = start_with_recovering_node().await;
    insert_baskets(&cluster.connect_client(0).await, 0..10).await;

    cluster.heal_network().await;
    wait_for_lines(&cluster.connect_client(3).await, SUMMARY_SQL, &compute_summary(10)).await;
    cluster.assert_identical_exports().await;
}

#[tokio::test]
async fn side_of_six_regions_that_lacks_partitions_names_them_and_takes_writes() {
    let cluster = start_in_regions(6, 6).await;
    let clients = [cluster.connect_client(0).await, cluster.connect_client(5).await];
    insert_baskets(&clients[0], 0..10).await;
    // The digests are also equal between two pushes.
    query_rows(&clients[0], "CALL rumordb.wait_until_visible()").await;
    let partitions = cluster.wait_until_converged().await;

    cluster.partition_network(&[0, 1]).await;
    insert_baskets(&clients[0], 10..20).await;
    let error = clients[0].simple_query(SUMMARY_SQL).await.unwrap_err();
    let error = error.as_db_error().unwrap();
    let missing = partitions.iter().filter(|(_, nodes)| nodes.iter().all(|&index| index > 1));
    assert_eq!(Vec::from_iter(missing.map(|(partition, _)| *partition)), [3, 4, 5]);
    assert_eq!(error.code().code(), "58R01");
    let expected = "partitions 3, 4, 5 (nodes n3, n4, n5) of table \"sales\"";
    assert!(error.message().contains(expected), "{error}");
    query_rows(&clients[1], "SET rumordb.session_token = ''").await;
    wait_for_lines(&clients[1], SUMMARY_SQL, &compute_summary(10)).await;

    cluster.heal_network().await;
    for client in &clients {
        wait_for_lines(client, SUMMARY_SQL, &compute_summary(20)).await;
    }
    cluster.assert_identical_exports().await;
}

#[tokio::test]
async fn join_succeeds_at_a_node_that_reaches_both_sides_of_a_partition() {
    let cluster = start_with_table(9).await;
    let client = cluster.connect_client(8).await;
    insert_baskets(&client, 0..20).await;
    query_rows(&client, "CALL rumordb.wait_until_visible()").await;
    // Each side has all replicas of a third of the partitions.
    for (side, blocked_names) in [(0..3, "n3 n4 n5"), (3..6, "n0 n1 n2")] {
        for index in side {
            let path = cluster.get_directory().join(format!("config/n{index}/blocked_nodes"));
            std::fs::write(path, blocked_names).unwrap();
            cluster.send_signal(index, Signal::USR1);
        }
    }
    let sql = "SELECT count(*), sum(b.quantity) FROM sales a JOIN sales b ON b.id = a.basket";
    for strategy in ["semi_join", "shuffle", "broadcast"] {
        query_rows(&client, &format!("SET rumordb.join_strategy = {strategy}")).await;
        assert_eq!(query_lines(&client, sql).await, ["200|200"], "{strategy}");
    }
}
