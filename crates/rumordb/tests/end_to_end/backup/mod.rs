//! The `backup` and `restore` commands.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use itertools::Itertools;
use serde_json::Value;
use tokio_postgres::{Client, NoTls};

use crate::clients::PYTHON;
use crate::harness::{
    Cluster, assert_command_fails, build_command, get_error_code, query_lines, query_rows,
    run_successfully, wait_for_lines, wait_until,
};

/// Queries whose results together describe the objects of `objects.sql`.
const DESCRIBING_QUERIES: [&str; 18] = [
    "TABLE every_type",
    "TABLE stores",
    "TABLE stock",
    "TABLE \"../Odd 'name'\"",
    "TABLE emptied",
    "TABLE z_stock",
    "TABLE a_totals",
    "TABLE marts.stores",
    "TABLE marts.names",
    "TABLE pg_namespace",
    "TABLE pg_description",
    "TABLE system.columns",
    "SELECT table_name, column_name, column_default FROM information_schema.columns",
    "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint",
    "SELECT pg_get_indexdef(indexrelid) FROM pg_index",
    "SELECT relname, relkind, relowner, relacl, reloptions FROM pg_class",
    "SELECT pg_get_viewdef('a_totals')",
    "SELECT rolname, rolsuper, rolcanlogin FROM pg_roles",
];

pub fn build_transfer_command(action: &str, dsn: &str, directory: &Path) -> Command {
    let mut command = build_command([action, "--connections", "3", "--dsn", dsn]);
    command.arg(directory);
    command
}

fn format_till_dsn(cluster: &Cluster) -> String {
    format!("postgresql://till:till-secret@{}", cluster.get_node(0).dsn.split_once('@').unwrap().1)
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

async fn create_objects(client: &Client) {
    for statement in include_str!("objects.sql").split(";\n") {
        query_rows(client, statement).await;
    }
}

#[tokio::test]
async fn every_type_and_object_is_restored_and_readable_by_duckdb() {
    let (source, target) = tokio::join!(Cluster::start(2, 2), Cluster::start(4, 2));
    let (source_client, client) = (source.connect_client(0).await, target.connect_client(3).await);
    let [directory, second_directory] =
        ["backup", "second"].map(|name| source.get_directory().join(name));
    create_objects(&source_client).await;
    run_successfully(build_transfer_command("backup", &source.get_node(0).dsn, &directory)).await;
    run_successfully(build_transfer_command("restore", &target.get_node(0).dsn, &directory)).await;

    for sql in DESCRIBING_QUERIES {
        let expected = query_lines(&source_client, sql).await.into_iter().sorted().collect_vec();
        let actual = query_lines(&client, sql).await.into_iter().sorted().collect_vec();
        assert_eq!(actual, expected, "{sql}");
    }
    run_successfully(build_transfer_command("backup", &target.get_node(0).dsn, &second_directory))
        .await;
    let read_catalog = |directory: &Path| read_json(&directory.join("catalog.json"));
    assert_eq!(read_catalog(&second_directory), read_catalog(&directory));

    let (till, connection) =
        tokio_postgres::connect(&format_till_dsn(&target), NoTls).await.unwrap();
    tokio::spawn(connection);
    query_rows(&till, "INSERT INTO stock (store, item) VALUES (1, 2)").await;
    assert_eq!(get_error_code(&till, "INSERT INTO stock VALUES (1, 3, -1)").await, "23514");
    assert_eq!(get_error_code(&till, "TABLE stock").await, "42501");
    assert_eq!(get_error_code(&till, "CREATE TEMP TABLE scratch (id int)").await, "42501");
    assert_eq!(get_error_code(&till, "INSERT INTO marts.stores VALUES (4, '')").await, "23514");
    wait_for_lines(&client, "SELECT quantity FROM stock WHERE item = 2", &["6"]).await;

    let mut duckdb = Command::new(PYTHON);
    duckdb.current_dir(&directory).args([
        "-c",
        "import duckdb, sys\nfor sql in sys.argv[1:]: print(*duckdb.sql(sql).fetchall()[0], sep='|')",
        "SELECT columns(*)::text FROM (SELECT * REPLACE (epoch(instant) AS instant) \
         FROM 'tables/every_type/*.parquet') WHERE id = 1",
        "SELECT count(*) FROM 'tables/stores/*.parquet'",
        "SELECT count(*), count(DISTINCT conflict_id) FROM 'conflicts/*.parquet'",
"SELECT * FROM 'conflicts/*.parquet' WHERE table_name = 'stores'",
    ]);
    let output = String::from_utf8(run_successfully(duckdb).await.stdout).unwrap();
    let row = "1|true|-32768|9223372036854775807|1.5|nan|-12.34|\
               99999999999999999999999999999999999999|0.0000000000000001|it's \"ä\"| a |b|\\x00\\xFF|\
               6f1c2a34-0000-4000-8000-000000000001|2026-01-05|04:05:06.000001|0001-01-01 00:00:00|\
               1767607200.0|-1 years -2 mons +3 days -04:05:06.000007";
    let conflict =
        query_lines(&source_client, "SELECT * FROM system.conflicts WHERE table_name = 'stores'")
            .await
            .concat();
    assert_eq!(output.lines().collect_vec(), [row, "2", "3001|3001", &conflict]);
}

/// Commits one transaction after another until `is_done`, and returns the id of each.
async fn write_baskets(client: Client, writer: usize, is_done: &AtomicBool) -> Vec<Value> {
    let mut commits = Vec::new();
    while !is_done.load(Ordering::Relaxed) {
        let number = commits.len();
        let sql = format!(
            "INSERT INTO baskets VALUES ({writer}, {number}); \
             INSERT INTO lines VALUES ({writer}, {number}), ({writer}, {number}); \
             UPDATE counter SET total = total + 1 WHERE id = 1"
        );
        query_rows(&client, &sql).await;
        let commit = query_lines(&client, "SHOW rumordb.last_commit").await.concat();
        commits.push(serde_json::from_str(&commit).unwrap());
    }
    commits
}

#[tokio::test]
async fn backup_during_writes_and_a_node_failure_restores_to_exactly_its_cut() {
    // Each partition has more than one row group, so its file is sent in several parts.
    const ROW_COUNT: u64 = 1_200_000;
    let (source, target) = tokio::join!(Cluster::start(3, 3), Cluster::start(2, 1));
    let (client, directory) =
        (source.connect_client(0).await, source.get_directory().join("backup"));
    let sql = format!(
        "CREATE TABLE archive (id BIGINT PRIMARY KEY); \
         INSERT INTO archive SELECT * FROM generate_series(1, {ROW_COUNT}); \
         CREATE TABLE baskets (writer INTEGER, number INTEGER, PRIMARY KEY (writer, number)); \
         CREATE TABLE lines (writer INTEGER, number INTEGER); \
         CREATE TABLE counter (id INTEGER PRIMARY KEY, total INTEGER) DISTRIBUTED REPLICATED; \
         INSERT INTO counter VALUES (1, 0); CALL rumordb.wait_until_visible()"
    );
    for statement in sql.split(';') {
        query_rows(&client, statement).await;
    }
    let is_done = AtomicBool::new(false);
    let take_backup = async {
        wait_for_lines(&client, "SELECT count(*) FROM baskets WHERE number = 5", &["2"]).await;
        let command = build_transfer_command("backup", &source.get_node(0).dsn, &directory);
        let kill_node = async {
            // n2 is the first replica of partition 2.
            let path = directory.join("tables/archive/2.parquet");
            let has_data = async || path.metadata().is_ok_and(|metadata| metadata.len() > 0);
            wait_until("n2 has sent a row group", has_data).await;
            source.kill_nodes(&[2]).await;
        };
        tokio::join!(run_successfully(command), kill_node);
        is_done.store(true, Ordering::Relaxed);
    };
    let run_writer =
        async |index| write_baskets(source.connect_client(index).await, index, &is_done).await;
    let (first_commits, second_commits, ()) =
        tokio::join!(run_writer(0), run_writer(1), take_backup);
    run_successfully(build_transfer_command("restore", &target.get_node(0).dsn, &directory)).await;

    let cut = &read_json(&directory.join("manifest.json"))["backup"]["cut"];
    let is_in_cut = |commit: &Value| {
        cut[commit["origin"].as_str().unwrap()].as_u64() >= commit["sequence"].as_u64()
    };
    let mut expected = Vec::new();
    for (writer, commits) in [first_commits, second_commits].iter().enumerate() {
        assert!(is_in_cut(&commits[0]) && !is_in_cut(commits.last().unwrap()));
        expected
            .extend(commits.iter().positions(is_in_cut).map(|number| format!("{writer}|{number}")));
    }
    let client = target.connect_client(1).await;
    assert_eq!(query_lines(&client, "TABLE baskets ORDER BY 1, 2").await, expected);
    let expected_lines = expected.iter().flat_map(|line| [line, line]).cloned().collect_vec();
    assert_eq!(query_lines(&client, "TABLE lines ORDER BY 1, 2").await, expected_lines);
    assert_eq!(query_lines(&client, "TABLE counter").await, [format!("1|{}", expected.len())]);
    let totals = query_lines(&client, "SELECT count(*), sum(id) FROM archive").await;
    assert_eq!(totals, [format!("{ROW_COUNT}|{}", ROW_COUNT * (ROW_COUNT + 1) / 2)]);
}

#[tokio::test]
async fn exported_catalog_lacks_the_changes_after_its_cut() {
    let cluster = Cluster::start(1, 1).await;
    let client = cluster.connect_client(0).await;
    create_objects(&client).await;
    let call_procedure = async |call: &str| -> Value {
        let row = client.query_one(&format!("CALL rumordb.{call}"), &[]).await.unwrap();
        serde_json::from_slice(row.get(0)).unwrap()
    };
    let export_catalog = async |plan: &Value| {
        call_procedure(&format!("export_catalog('{}', 0)", plan["token"].as_str().unwrap())).await
    };
    let plan = call_procedure("start_backup()").await;
    let expected = export_catalog(&plan).await;
    query_rows(&client, "DROP TABLE stores; DROP ROLE till; ALTER TABLE stock ADD late INTEGER")
        .await;
    assert_ne!(export_catalog(&call_procedure("start_backup()").await).await, expected);
    assert_eq!(export_catalog(&plan).await, expected);
}

#[tokio::test]
async fn backup_without_a_replica_of_a_partition_fails_and_cannot_be_restored() {
    let cluster = Cluster::start(4, 1).await;
    let (dsn, directory) = (cluster.get_node(0).dsn, cluster.get_directory().join("backup"));
    cluster.kill_nodes(&[1, 2, 3]).await;
    let command = build_transfer_command("backup", &dsn, &directory);
    assert_command_fails(command, "no replica of partition").await;
    let command = build_transfer_command("restore", &dsn, &directory);
    assert_command_fails(command, "is not a complete backup").await;
}

#[tokio::test]
async fn damaged_backup_existing_object_and_ordinary_role_are_refused() {
    let (source, target) = tokio::join!(Cluster::start(1, 1), Cluster::start(1, 1));
    let directory = source.get_directory().join("backup");
    let assert_refusal = async |action, dsn: &str, expected: &str| {
        assert_command_fails(build_transfer_command(action, dsn, &directory), expected).await;
    };
    let (source_dsn, dsn) = (source.get_node(0).dsn, target.get_node(0).dsn);
    create_objects(&source.connect_client(0).await).await;
    assert_refusal("backup", &format_till_dsn(&source), "only a superuser").await;
    let (till, connection) =
        tokio_postgres::connect(&format_till_dsn(&source), NoTls).await.unwrap();
    tokio::spawn(connection);
    for call in ["catalog('', 0)", "conflicts('', 0)", "table('', 0, 'stock')"] {
        assert_eq!(get_error_code(&till, &format!("CALL rumordb.export_{call}")).await, "42501");
    }
    run_successfully(build_transfer_command("backup", &source_dsn, &directory)).await;
    assert_refusal("backup", &source_dsn, "is not empty").await;
    assert_refusal("restore", &format_till_dsn(&source), "only a superuser").await;

    for name in ["manifest.json", "catalog.json", "tables/stock/0.parquet", "conflicts/0.parquet"] {
        let path = directory.join(name);
        for path in [&path, path.parent().unwrap()] {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        }
        let intact = fs::read(&path).unwrap();
        let mut altered = intact.clone();
        altered[intact.iter().rposition(u8::is_ascii_digit).unwrap()] ^= 1;
        for damaged in [&altered, &intact[..intact.len() - 1]] {
            fs::write(&path, damaged).unwrap();
            assert_refusal("restore", &dsn, "is damaged").await;
        }
        fs::remove_file(&path).unwrap();
        assert_refusal("restore", &dsn, name).await;
        fs::write(&path, intact).unwrap();
    }

    let client = target.connect_client(0).await;
    query_rows(&client, "CREATE TABLE stores (kept INTEGER); CREATE ROLE till").await;
    assert_refusal("restore", &dsn, "nothing was restored: relation \"stores\" already exists")
        .await;
    assert_eq!(query_lines(&client, "SELECT column_name FROM system.columns").await, ["kept"]);
    query_rows(&client, "DROP TABLE stores").await;
    assert_refusal("restore", &dsn, "nothing was restored: role \"till\" already exists").await;
    query_rows(&client, "DROP ROLE till").await;
    run_successfully(build_transfer_command("restore", &dsn, &directory)).await;
    assert_eq!(query_lines(&client, "TABLE stores ORDER BY 1").await, ["1|north", "2|south"]);
}
