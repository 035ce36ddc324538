//! The `load` command.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use rumordb_workload::{Dataset, SCHEMA_SQL, Shard, Table};
use tempfile::TempDir;

use crate::harness::{
    Cluster, assert_command_fails, build_command, query_lines, query_rows, run_successfully,
    wait_until,
};

const CREATE_TABLE: &str = "CREATE TABLE stock (id BIGINT PRIMARY KEY, quantity INTEGER NOT NULL, \
                            unit TEXT DEFAULT 'piece')";
const FILE_ROW_COUNT: u64 = 500;

fn build_load_command(dsn: &str, table: &str, files: &[PathBuf]) -> Command {
    let mut command = build_command(["load", "--connections", "3", "--dsn", dsn, "--table", table]);
    command.args(files);
    command
}

/// Writes files of `stock` whose column order alternates, so that each is a commit of its own.
fn write_stock_files(directory: &TempDir, file_count: u64) -> Vec<PathBuf> {
    let write_file = |index: u64| {
        let format_line = |id: &str, quantity| match index % 2 {
            0 => format!("{id},{quantity}\n"),
            _ => format!("{quantity};{id}\r\n"),
        };
        let ids = index * FILE_ROW_COUNT..(index + 1) * FILE_ROW_COUNT;
        let lines: String = ids.map(|id| format_line(&id.to_string(), "2")).collect();
        let path = directory.path().join(format!("stock-{index}.csv"));
        fs::write(&path, format_line("ID", "Quantity") + &lines).unwrap();
        path
    };
    (0..file_count).map(write_file).collect()
}

#[tokio::test]
async fn parquet_rows_are_visible_at_every_node_on_return() {
    let (cluster, directory) = (Cluster::start(3, 3).await, TempDir::new().unwrap());
    query_rows(&cluster.connect_client(0).await, SCHEMA_SQL).await;
    let dataset = Dataset { scale: 0.000_005, seed: 1, is_wide: true };
    let file = dataset.write_parquet(Table::Sales, Shard::WHOLE, directory.path()).unwrap();
    let dsn = cluster.get_node(0).dsn + "?sslmode=require";
    run_successfully(build_load_command(&dsn, "sales", &[file])).await;

    let row_count = dataset.get_row_count(Table::Sales);
    let quantity: i32 = (0..row_count).map(|row| dataset.generate_sale(row).quantity).sum();
    for node_index in 0..3 {
        let client = cluster.connect_client(node_index).await;
        query_rows(&client, "SET rumordb.session_token = ''").await;
        let lines = query_lines(&client, "SELECT count(receipt), sum(quantity) FROM sales").await;
        assert_eq!(lines, [format!("{row_count}|{quantity}")]);
    }
}

#[tokio::test]
async fn bad_line_in_the_last_file_stores_nothing() {
    let (cluster, directory) = (Cluster::start(1, 1).await, TempDir::new().unwrap());
    let (client, dsn) = (cluster.connect_client(0).await, cluster.get_node(0).dsn);
    let files = write_stock_files(&directory, 5);
    assert_command_fails(build_load_command(&dsn, "stock", &files), "42P01").await;

    query_rows(&client, CREATE_TABLE).await;
    fs::write(&files[4], "id,quantity\n9000,1\n9001,many\n").unwrap();
    let expected = "stock-4.csv: line 3, column \"quantity\": \
                    invalid input syntax for type integer: \"many\" (SQLSTATE 22P02)";
    assert_command_fails(build_load_command(&dsn, "stock", &files), expected).await;
    assert_eq!(query_lines(&client, "SELECT count(*) FROM stock").await, ["0"]);

    run_successfully(build_load_command(&dsn, "STOCK", &files[..4])).await;
    let lines = query_lines(&client, "SELECT unit, count(*) FROM stock GROUP BY 1").await;
    assert_eq!(lines, ["piece|2000"]);
}

#[tokio::test]
async fn each_row_counts_once_after_a_node_dies_during_the_load() {
    const FILE_COUNT: u64 = 150;
    let (cluster, directory) = (Cluster::start(3, 3).await, TempDir::new().unwrap());
    let client = cluster.connect_client(2).await;
    query_rows(&client, CREATE_TABLE).await;
    let files = write_stock_files(&directory, FILE_COUNT);
    let mut command = tokio::process::Command::from(build_load_command(
        &cluster.get_node(0).dsn,
        "stock",
        &files,
    ));
    let mut load = command.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let has_rows = async || query_lines(&client, "SELECT count(*) > 0 FROM stock").await == ["t"];
    wait_until("the first commit of the load", has_rows).await;
    cluster.kill_nodes(&[0]).await;
    assert!(load.wait().await.unwrap().success());

    let row_count = FILE_COUNT * FILE_ROW_COUNT;
    let lines = query_lines(&client, "SELECT count(*), sum(quantity) FROM stock").await;
    assert_eq!(lines, [format!("{row_count}|{}", 2 * row_count)]);
    assert_eq!(query_lines(&client, "SELECT count(*) FROM system.conflicts").await, ["0"]);
}

#[tokio::test]
async fn file_with_some_columns_keeps_the_other_columns_of_existing_rows() {
    let (cluster, directory) = (Cluster::start(1, 1).await, TempDir::new().unwrap());
    let (client, dsn) = (cluster.connect_client(0).await, cluster.get_node(0).dsn);
    let setup = "CREATE TABLE items (id INT PRIMARY KEY, label TEXT NOT NULL, price INT, \
                 cost INT DEFAULT 5, CHECK (price >= cost)); \
                 INSERT INTO items VALUES (1, 'tea', 200, 100), (2, 'rye', 300, 150)";
    query_rows(&client, setup).await;
    let build_load = |contents: &str| {
        let path = directory.path().join("items.csv");
        fs::write(&path, contents).unwrap();
        build_load_command(&dsn, "items", &[path])
    };
    run_successfully(build_load("price,id\n250,1\n")).await;
    run_successfully(build_load("id,label\n2,oat\n3,jam\n")).await;
    run_successfully(build_load("id\n2\n")).await;
    assert_command_fails(build_load("id,price\n1,260\n4,10\n"), "no row has the key (id)=(4)")
        .await;
    assert_command_fails(build_load("id,price\n1,99\n"), "23514").await;
    assert_command_fails(build_load("id,price\n1,260\n1,270\n"), "(id)=(1) occurs twice").await;
    let lines =
        query_lines(&client, "SELECT id, label, coalesce(price, 0), cost FROM items ORDER BY 1")
            .await;
    assert_eq!(lines, ["1|tea|250|100", "2|oat|300|150", "3|jam|0|5"]);
    assert_eq!(query_lines(&client, "SELECT count(*) FROM system.conflicts").await, ["0"]);
}
