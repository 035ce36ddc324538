//! Opens the data directories, tokens and backups of earlier releases, which later ones must keep reading.
//!
//! Version 0.1 is commit fdb6bb5, and version 0.2 is commit b7bc9374. Their archives must not be replaced
//! with those of a later binary. To add a release, add its tests, and run them once with its binary in
//! `RUMORDB` and with `RUMORDB_WRITE_FIXTURE=1`, which makes each test write its archive first.

mod concurrent_writes;
mod generation;
mod incompatible_peer;

use std::fs;
use std::process::Command;

use tokio_postgres::{Config, NoTls};

use crate::harness::{Cluster, get_error_code, query_rows, run_successfully, wait_for_lines};

/// A query and its lines.
type ExpectedResult = (&'static str, &'static [&'static str]);

/// The results of `objects-0.2.sql`.
const EXPECTED_RESULTS_0_2: [ExpectedResult; 5] = [
    (
        "SELECT id, remark, cents FROM shop.purchases ORDER BY 1",
        &["1|new|3", "2|upserted|2", "40|new|4"],
    ),
    ("TABLE shop.revenue", &["9"]),
    ("SELECT obj_description('shop.purchases'::regclass, 'pg_class')", &["renamed"]),
    ("TABLE shop.staging", &["2|kept"]),
    (
        "SELECT table_name, kind, lost_values FROM system.conflicts WHERE table_name LIKE 'shop.%'",
        &[r#"shop.staging|duplicate_key|{"id": 1, "note": "archived"}"#],
    ),
];

const EXPECTED_RESULTS: [ExpectedResult; 14] = [
    (
        "SELECT * FROM every_type WHERE id = 1",
        &["1|t|-32768|9223372036854775807|1.5|NaN|-12.34|12345678901234567890123|ä|tea|\\x00ff|\
           6f1c2a34-0000-4000-8000-000000000001|2026-01-05|04:05:06|0001-01-01 00:00:00|\
           2026-01-05 10:00:00+00|1 mon 3 days"],
    ),
    ("SELECT count(*), count(big), count(note) FROM every_type", &["2|1|1"]),
    (
        "SELECT count(*) FROM receipts JOIN generate_series(1, 4200) AS n ON digest = md5(n::text) \
         WHERE item = n % 10 * 1000003 % 7919 AND category = 'category ' || n % 3",
        &["4200"],
    ),
    (
        "SELECT category FROM receipts WHERE store = 1 AND digest = 'c4ca4238a0b923820dcc509a6f75849b'",
        &["category 1"],
    ),
    (
        "SELECT * FROM stock WHERE item < 8 ORDER BY 1",
        &["1|11|added", "2|2|updated", "4|40|replaced", "5|50|replaced", "6|6|added", "7|70|added"],
    ),
    ("SELECT quantity FROM stock WHERE item = 777", &["777"]),
    ("TABLE totals", &["999|500651"]),
    ("TABLE truncated", &["2", "2"]),
    ("SELECT id FROM events ORDER BY 1", &["1", "2"]),
    (
        "SELECT reloptions FROM pg_class WHERE relname IN ('events', 'stock_by_quantity', 'dropped') \
         ORDER BY relname",
        &["{retention_column=day,\"retention_period=1 year\"}", "NULL"],
    ),
    (
        "SELECT table_name, kind FROM system.conflicts WHERE table_name NOT LIKE 'shop.%' ORDER BY 1",
        &["events|expired_row", "stock|duplicate_key"],
    ),
    (
        "SELECT location, count(*), min(id), max(id) FROM sales GROUP BY 1 ORDER BY 3",
        &[
            "sealed origin|100|1|100",
            "storage log|100|101|200",
            "commit log|100|201|300",
            "bulk log|20000|301|20300",
        ],
    ),
    ("SELECT rolname FROM pg_roles ORDER BY 1", &["rumordb", "till"]),
    (
        "SELECT node, role, partition_count FROM system.layout ORDER BY 1",
        &["n0|active|5", "n1|removed|0", "n2|active|5", "n3|active|5", "n4|dead|0"],
    ),
];

#[tokio::test]
async fn data_directories_of_the_first_version_are_readable_and_writable() {
    check_data_directories("version-0.1", "", &[]).await;
}

#[tokio::test]
async fn data_directories_of_commit_629d09a_are_readable_and_writable() {
    check_data_directories("commit-629d09a", "", &[]).await;
}

#[tokio::test]
async fn data_directories_of_version_0_2_are_readable_and_writable() {
    check_data_directories("version-0.2", include_str!("objects-0.2.sql"), &EXPECTED_RESULTS_0_2)
        .await;
}

/// Checks the archive `name`, whose release has also run `added_statements`, with `added_results`.
async fn check_data_directories(
    name: &str,
    added_statements: &str,
    added_results: &[ExpectedResult],
) {
    let archive_path = build_archive_path(name);
    if is_fixture_requested() {
        generation::write_archive(&archive_path, added_statements).await;
    }
    let cluster = extract_cluster(&archive_path).await;
    cluster.run_admin_command("status --wait").await;

    let client = cluster.connect_client(0).await;
    for (sql, expected) in EXPECTED_RESULTS.iter().chain(added_results) {
        wait_for_lines(&client, sql, expected).await;
    }
    let mut config: Config = cluster.get_node(2).dsn.parse().unwrap();
    let (till, connection) =
        config.user("till").password("password-of-the-till").connect(NoTls).await.unwrap();
    tokio::spawn(connection);
    assert_eq!(get_error_code(&till, "TABLE stock").await, "42501");
    assert_eq!(get_error_code(&till, "INSERT INTO stock VALUES (0, -1)").await, "23514");
    query_rows(&till, "INSERT INTO stock (item) VALUES (0)").await;
    query_rows(&client, "UPDATE stock SET quantity = quantity + 1 WHERE item = 1").await;
    wait_for_lines(&client, "TABLE totals", &["1000|500658"]).await;
    let sql = "ALTER TABLE stock RENAME quantity TO amount; ALTER TABLE stock RENAME TO inventory; \
               CREATE TABLE stock (quantity int); GRANT SELECT ON totals TO till";
    query_rows(&client, sql).await;
    wait_for_lines(&client, "TABLE totals", &["1000|500658"]).await;
    wait_for_lines(&till, "SELECT has_table_privilege('totals', 'select')", &["t"]).await;
    // A view of version 0.1 reads with the privileges of the session, and later ones with their owner's.
    match name {
        "version-0.1" => assert_eq!(get_error_code(&till, "TABLE totals").await, "42501"),
        _ => wait_for_lines(&till, "TABLE totals", &["1000|500658"]).await,
    }

    // A node skips or sets aside what it cannot decode, and recovers it from its peers.
    for node in cluster.list_nodes() {
        let log = cluster.read_log(&node);
        for word in ["damaged", "corrupt", "checksum"] {
            assert!(!log.contains(word), "{log}");
        }
    }
    cluster.run_admin_command("remove-node n1").await;
    cluster.assert_identical_exports().await;
}

fn build_archive_path(name: &str) -> String {
    format!("{}/tests/end_to_end/stored_formats/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"))
}

fn is_fixture_requested() -> bool {
    std::env::var_os("RUMORDB_WRITE_FIXTURE").is_some()
}

/// Starts four nodes on the data directories in the archive at `archive_path`.
async fn extract_cluster(archive_path: &str) -> Cluster {
    let cluster = create_cluster(1).await;
    cluster.run_admin_command("add-node --count 3").await;
    cluster.stop_nodes().await;
    fs::remove_dir_all(cluster.get_directory().join("n0")).unwrap();
    run_tar(&cluster, &["-xzf", archive_path]).await;
    cluster.restart_nodes().await;
    cluster
}

/// Starts an empty cluster in one region. The cluster id derives from `cluster.secret`, which is
/// constant here, so that the archive needs no keys.
async fn create_cluster(node_count: usize) -> Cluster {
    let cluster = Cluster::start(node_count, 1).await;
    cluster.stop_nodes().await;
    for node in cluster.list_nodes() {
        let path = cluster.get_directory().join(format!("config/{}/cluster.secret", node.name));
        fs::write(path, "0".repeat(64)).unwrap();
        fs::remove_dir_all(node.data_directory).unwrap();
    }
    cluster.restart_nodes().await;
    cluster
}

async fn run_tar(cluster: &Cluster, arguments: &[&str]) {
    let mut command = Command::new("tar");
    command.args(arguments).current_dir(cluster.get_directory());
    run_successfully(command).await;
}
