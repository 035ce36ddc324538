//! Concurrent writes, a session token and a backup of each earlier release. Each commit keeps the result and
//! the conflicts that it has in that release, also where the conflict rule has changed since.

use std::fs;

use tokio_postgres::Client;

use super::{build_archive_path, create_cluster, extract_cluster, is_fixture_requested, run_tar};
use crate::backup::build_transfer_command;
use crate::harness::{Cluster, query_lines, query_rows, run_successfully, wait_for_lines};

/// The tables get the same writes. In the archive, the writes to the first are reconciled, and
/// those to the second are still on their sides of a network partition.
const TABLE_NAMES: [&str; 2] = ["reconciled", "unpublished"];

/// The statements on the two sides of a network partition. `t` is the table, and `$1` the index of
/// the pair, which is also the key of its row.
const STATEMENT_PAIRS: [[&str; 2]; 15] = [
    ["UPDATE t SET price = 6 WHERE id = $1", "UPDATE t SET price = 7 WHERE id = $1"],
    ["UPDATE t SET price = 6 WHERE id = $1", "UPDATE t SET quantity = 1 WHERE id = $1"],
    ["UPDATE t SET quantity = 9 WHERE id = $1"; 2],
    ["UPDATE t SET quantity = quantity - 3, price = price + 0.25 WHERE id = $1"; 2],
    ["UPDATE t SET quantity = quantity + 20000 WHERE id = $1"; 2],
    ["UPDATE t SET quantity = quantity - 7 WHERE id = $1"; 2],
    ["UPDATE t SET weight = weight + 3e38::real WHERE id = $1"; 2],
    ["UPDATE t SET weight = 'NaN' WHERE id = $1", "UPDATE t SET weight = weight + 1 WHERE id = $1"],
    [
        "UPDATE t SET weight = 'Infinity' WHERE id = $1",
        "UPDATE t SET weight = weight + 0.1::real WHERE id = $1",
    ],
    ["UPDATE t SET weight = weight + 0.1::real WHERE id = $1"; 2],
    ["UPDATE t SET span = span + INTERVAL '1 day' WHERE id = $1"; 2],
    ["DELETE FROM t WHERE id = $1", "UPDATE t SET price = 7 WHERE id = $1"],
    ["UPDATE t SET price = 6 WHERE id = $1", "DELETE FROM t WHERE id = $1"],
    ["DELETE FROM t WHERE id = $1"; 2],
    ["DELETE FROM t WHERE id = $1", "INSERT INTO t VALUES ($1, 1)"],
];

/// The results of version 0.1. It wrote the sum of intervals in row 10 as a constant.
const EXPECTED_ROWS: &[&str] = &[
    "0|10|7.00|1.5|01:00:00",
    "1|1|6.00|1.5|01:00:00",
    "2|9|5.00|1.5|01:00:00",
    "3|4|5.50|1.5|01:00:00",
    "4|20010|5.00|1.5|01:00:00",
    "5|3|5.00|1.5|01:00:00",
    "6|10|5.00|3e+38|01:00:00",
    "7|10|5.00|NaN|01:00:00",
    "8|10|5.00|Infinity|01:00:00",
    "9|10|5.00|1.7|01:00:00",
    "10|10|5.00|1.5|1 day 01:00:00",
    "14|1|NULL|NULL|NULL",
    "100|10|5.00|1.5|01:00:00",
    "200|10|5.00|1.5|01:00:00",
];

/// Version 0.1 has no conflicts for equal updates (rows 2 and 10) and for changes of a key (row 15).
const EXPECTED_CONFLICTS: &[&str] = &[
    r#"{"id": 0}|concurrent_update|{"price": 6.00}"#,
    r#"{"id": 4}|failed_increment|{"quantity": 20000}"#,
    r#"{"id": 5}|failed_increment|{"quantity": -7}"#,
    r#"{"id": 6}|failed_increment|{"weight": 3e+38}"#,
    r#"{"id": 11}|missing_row|{"price": 7.00}"#,
    r#"{"id": 12}|concurrent_delete|{"id": 12, "quantity": 10, "price": 6.00, "weight": 1.5, "span": "01:00:00"}"#,
    r#"{"id": 14}|insert_after_delete|{}"#,
];

/// The rows and the conflicts of each table.
type Results = [Vec<&'static str>; 2];

#[tokio::test]
async fn commits_token_and_backup_of_the_first_version_keep_their_results() {
    check_release("version-0.1", [EXPECTED_ROWS.into(), EXPECTED_CONFLICTS.into()]).await;
}

#[tokio::test]
async fn commits_token_and_backup_of_commit_629d09a_keep_their_results() {
    check_release("commit-629d09a", build_later_results()).await;
}

#[tokio::test]
async fn commits_token_and_backup_of_version_0_2_keep_their_results() {
    check_release("version-0.2", build_later_results()).await;
}

/// Later releases add up the intervals of row 10, and list the conflicts of rows 2 and 15.
fn build_later_results() -> Results {
    let [mut rows, mut conflicts] = [EXPECTED_ROWS, EXPECTED_CONFLICTS].map(Vec::from);
    rows[10] = "10|10|5.00|1.5|2 days 01:00:00";
    conflicts.insert(1, r#"{"id": 2}|concurrent_update|{"quantity": 9}"#);
    conflicts.push(r#"{"id": 15}|concurrent_key_change|{"id": 200}"#);
    [rows, conflicts]
}

async fn check_release(name: &str, expected: Results) {
    let archive_path = build_archive_path(&format!("{name}-concurrent-writes"));
    if is_fixture_requested() {
        write_archive(&archive_path).await;
    }
    let cluster = extract_cluster(&archive_path).await;
    let client = cluster.connect_client(0).await;
    let token = fs::read_to_string(cluster.get_directory().join("token")).unwrap();
    cluster.wait_until_up().await;
    query_rows(&client, &format!("SET rumordb.session_token = '{token}'")).await;
    assert_eq!(query_lines(&client, "TABLE created_in_token").await, ["1"]);
    wait_for_results(&client, &expected).await;

    // A node with an empty disk replays all commits with the current code.
    cluster.wait_until_converged().await;
    cluster.kill_nodes(&[1]).await;
    fs::remove_dir_all(cluster.get_node(1).data_directory).unwrap();
    cluster.restart_nodes().await;
    cluster.wait_until_converged().await;
    // So does each replica for a key that gets a new write.
    for table in TABLE_NAMES {
        query_rows(&client, &format!("UPDATE {table} SET quantity = quantity + 0")).await;
    }
    wait_for_results(&client, &expected).await;
    cluster.assert_identical_exports().await;

    let restored = Cluster::start(1, 1).await;
    let backup_directory = cluster.get_directory().join("backup");
    let dsn = restored.get_node(0).dsn;
    run_successfully(build_transfer_command("restore", &dsn, &backup_directory)).await;
    let client = restored.connect_client(0).await;
    assert_eq!(query_lines(&client, "SELECT * FROM reconciled ORDER BY id").await, expected[0]);
}

async fn wait_for_results(client: &Client, [rows, conflicts]: &Results) {
    for table in TABLE_NAMES {
        let sql = format!(
            "SELECT primary_key, kind, lost_values FROM system.conflicts \
             WHERE table_name = '{table}' ORDER BY length(primary_key), 1, 2"
        );
        wait_for_lines(client, &format!("SELECT * FROM {table} ORDER BY id"), rows).await;
        wait_for_lines(client, &sql, conflicts).await;
    }
}

async fn write_archive(archive_path: &str) {
    let cluster = create_cluster(1).await;
    cluster.run_admin_command("add-node --count 3").await;
    cluster.restart_nodes().await;
    cluster.run_admin_command("status --wait").await;
    // n3 stores no replica of some partitions, so their rows are only in its commit log.
    let clients = [cluster.connect_client(3).await, cluster.connect_client(0).await];
    for client in &clients {
        query_rows(client, "SET rumordb.session_token = ''").await;
    }
    for table in TABLE_NAMES {
        create_table(&clients, table).await;
    }
    write_during_partition(&cluster, &clients, TABLE_NAMES[0]).await;
    cluster.heal_network().await;
    cluster.wait_until_converged().await;
    wait_until_visible(&clients).await;
    let (dsn, directory) = (cluster.get_node(0).dsn, cluster.get_directory());
    run_successfully(build_transfer_command("backup", &dsn, &directory.join("backup"))).await;

    write_during_partition(&cluster, &clients, TABLE_NAMES[1]).await;
    let sql = "CREATE TABLE created_in_token (id INTEGER); INSERT INTO created_in_token VALUES (1)";
    query_rows(&clients[0], sql).await;
    let token = query_lines(&clients[0], "SHOW rumordb.session_token").await.concat();
    fs::write(directory.join("token"), token).unwrap();
    cluster.kill_nodes(&[0, 1, 2, 3]).await;
    run_tar(&cluster, &["-czf", archive_path, "n0", "n1", "n2", "n3", "backup", "token"]).await;
}

/// Creates the rows for [`STATEMENT_PAIRS`], and one more whose key both `clients` change at once.
async fn create_table(clients: &[Client; 2], table: &str) {
    let last_id = STATEMENT_PAIRS.len();
    let sql = format!(
        "CREATE TABLE {table} (id INTEGER PRIMARY KEY, quantity SMALLINT CHECK (quantity >= 0),
             price NUMERIC(10, 2), weight REAL, span INTERVAL);
         INSERT INTO {table} SELECT n, 10, 5, 1.5, '1 hour' FROM generate_series(0, {last_id}) AS n"
    );
    query_rows(&clients[0], &sql).await;
    wait_until_visible(clients).await;
    for (client, new_id) in clients.iter().zip([100, 200]) {
        query_rows(
            client,
            &format!("BEGIN; UPDATE {table} SET id = {new_id} WHERE id = {last_id}"),
        )
        .await;
    }
    for client in clients {
        query_rows(client, "COMMIT").await;
    }
    wait_until_visible(clients).await;
}

async fn write_during_partition(cluster: &Cluster, clients: &[Client; 2], table: &str) {
    cluster.partition_network(&[3]).await;
    for (id, statements) in STATEMENT_PAIRS.iter().enumerate() {
        for (client, statement) in clients.iter().zip(statements) {
            let sql =
                statement.replace(" t ", &format!(" {table} ")).replace("$1", &id.to_string());
            query_rows(client, &sql).await;
        }
    }
}

async fn wait_until_visible(clients: &[Client]) {
    for client in clients {
        query_rows(client, "CALL rumordb.wait_until_visible()").await;
    }
}
