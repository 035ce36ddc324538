//! Queries that need more memory than the nodes have, alone or together.

use std::io::Cursor;
use std::time::Duration;

use futures::SinkExt;
use futures::future::join_all;
use tokio_postgres::Client;

use super::{ROW_COUNT, create_numbers, query_outcome, wait_until_released};
use crate::harness::{Cluster, query_lines, query_rows};

const MEMORY_LIMIT_MIB: usize = 256;

async fn start_small_cluster() -> (Cluster, Client) {
    let cluster = Cluster::start_with_options(3, 3, MEMORY_LIMIT_MIB, &[]).await;
    let client = create_numbers(&cluster).await;
    (cluster, client)
}

/// Returns `query` over the table `wide`: `ROW_COUNT * factor` distinct texts of 1 KB.
fn build_wide_query(factor: u64, query: &str) -> String {
    format!(
        "WITH wide AS NOT MATERIALIZED (SELECT a.id || ' ' || b.id || repeat(' ', 1000) AS note \
         FROM numbers a, numbers b WHERE b.id <= {factor}) {query}"
    )
}

/// Each of these queries returns the row count of `wide`.
const AGGREGATION: &str =
    "SELECT sum(copies) FROM (SELECT count(*) AS copies FROM wide GROUP BY note) AS groups";
const SORT: &str =
    "SELECT max(rank) FROM (SELECT row_number() OVER (ORDER BY note) AS rank FROM wide) AS ranks";
const JOIN: &str = "SELECT count(*) FROM wide x JOIN wide y ON x.note = y.note";
const WINDOW: &str = "SELECT count(*) FROM (SELECT note, max(note) OVER () AS last FROM wide) AS notes WHERE note <= last";

/// Runs `work` while a client commits rows, all of which must be accepted and kept.
async fn run_during_writes<T>(cluster: &Cluster, work: impl Future<Output = T>) -> T {
    let client = cluster.connect_client(1).await;
    query_rows(&client, "CREATE TABLE sales (id INTEGER PRIMARY KEY)").await;
    let mut row_count = 0;
    let write_rows = async {
        loop {
            query_rows(&client, &format!("INSERT INTO sales VALUES ({row_count})")).await;
            row_count += 1;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let output = tokio::select! { output = work => output, output = write_rows => output };
    assert!(row_count > 0);
    let sql = format!("SELECT count(*) FROM sales WHERE id < {row_count}");
    assert_eq!(query_lines(&client, &sql).await, [row_count.to_string()]);
    output
}

/// Asserts that no node has exceeded its limit, without counting the pages of the executable.
pub(super) fn assert_peak_memory_within_limit(cluster: &Cluster, limit_mib: usize) {
    for node in cluster.list_nodes() {
        let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid)).unwrap();
        let read_kib = |name| -> usize {
            status.split_once(name).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
        };
        let peak_mib = (read_kib("VmHWM:") - read_kib("RssFile:")) >> 10;
        println!("peak of {}: {peak_mib} MiB", node.name);
        assert!(peak_mib <= limit_mib);
    }
}

#[tokio::test]
async fn operators_spill_or_fail_within_the_memory_limit() {
    const FACTOR: u64 = 600;
    let (cluster, client) = start_small_cluster().await;
    let row_count = &(ROW_COUNT * FACTOR).to_string()[..];
    let cases = [(AGGREGATION, row_count), (SORT, row_count), (JOIN, row_count), (WINDOW, "53200")];
    run_during_writes(&cluster, async {
        for (query, expected) in cases {
            let outcome = query_outcome(&client, &build_wide_query(FACTOR, query)).await;
            assert_eq!(outcome, expected, "{query}");
            wait_until_released(&client).await;
            assert_peak_memory_within_limit(&cluster, MEMORY_LIMIT_MIB);
        }
    })
    .await;
}

#[tokio::test]
async fn text_keys_window_partitions_and_offsets_stay_within_the_memory_limit() {
    let cluster = Cluster::start_with_options(1, 1, MEMORY_LIMIT_MIB, &[]).await;
    let client = cluster.connect_client(0).await;
    query_rows(&client, "CREATE TABLE ids (id BIGINT PRIMARY KEY)").await;
    query_rows(&client, "INSERT INTO ids SELECT * FROM generate_series(0, 149999)").await;
    // The notes take 300 MB.
    let notes =
        "(SELECT id, lpad(id::text, 6, '0') || repeat('x', 2000) AS note FROM ids) AS notes";
    for (query, expected) in [
        (
            "SELECT count(*), max(n) FROM (SELECT count(*) AS n FROM $ GROUP BY note) AS g",
            "150000|1",
        ),
        (
            "SELECT sum(octet_length(note) * n) FROM (SELECT note, count(*) OVER (PARTITION BY id / 10) AS n FROM $) AS w",
            "3009000000",
        ),
        ("SELECT id FROM $ ORDER BY note OFFSET 140000 LIMIT 1", "140000"),
    ] {
        assert_eq!(query_outcome(&client, &query.replace('$', notes)).await, expected, "{query}");
        assert_peak_memory_within_limit(&cluster, MEMORY_LIMIT_MIB);
    }
}

#[tokio::test]
async fn join_on_one_key_with_ten_times_the_memory_fails_while_writes_continue() {
    let (cluster, client) = start_small_cluster().await;
    let join = "SELECT count(*) FROM wide x JOIN wide y ON right(x.note, 1) = right(y.note, 1) AND x.note < y.note";
    let sql = build_wide_query(ROW_COUNT, join).replace("1000", "1200");
    assert_eq!(run_during_writes(&cluster, query_outcome(&client, &sql)).await, "53200");
    wait_until_released(&client).await;
    assert_peak_memory_within_limit(&cluster, MEMORY_LIMIT_MIB);
}

#[tokio::test]
async fn burst_of_50_queries_that_do_not_fit_together_succeeds() {
    const FACTOR: u64 = 30;
    let (cluster, client) = start_small_cluster().await;
    let run_query = async |index: usize| {
        let factor = if index.is_multiple_of(5) { 1 } else { FACTOR };
        let sql = build_wide_query(factor, [JOIN, AGGREGATION, JOIN, SORT][index % 4]);
        let outcome = query_outcome(&cluster.connect_client(index % 3).await, &sql).await;
        assert_eq!(outcome, (ROW_COUNT * factor).to_string(), "{sql}");
    };
    run_during_writes(&cluster, join_all((0..50).map(run_query))).await;
    wait_until_released(&client).await;
    assert_peak_memory_within_limit(&cluster, MEMORY_LIMIT_MIB);
}

#[tokio::test]
async fn large_computed_values_are_sliced_or_fail_within_the_memory_limit() {
    let (cluster, client) = start_small_cluster().await;
    query_rows(&client, "CREATE TABLE notes (id BIGINT PRIMARY KEY, note TEXT)").await;
    query_rows(&client, "INSERT INTO notes VALUES (1, repeat('x', 500000))").await;
    let cases = [
        (
            "copy",
            "(SELECT first_value(note) OVER (ORDER BY id) AS copy FROM numbers LEFT JOIN notes USING (id)) AS copies",
            "750000000",
        ),
        (
            "copy",
            "(SELECT max(note) OVER (PARTITION BY id > 0) AS copy FROM numbers LEFT JOIN notes USING (id)) AS copies",
            "53200",
        ),
        (
            "note",
            "(SELECT note, unnest((SELECT array_agg(id) FROM numbers)) FROM notes) AS copies",
            "750000000",
        ),
        ("id % 10 || repeat('x', 999999)", "numbers", "1500000000"),
        ("repeat((id % 10 + 1000000000)::text, 100000)", "numbers", "1500000000"),
        ("'x'", "numbers WHERE id || repeat('x', 999999) LIKE '7x%'", "1"),
        (
            "note",
            "numbers, (SELECT repeat('x', max(id)::int * 1000) AS note FROM numbers) AS notes",
            "2250000000",
        ),
        ("repeat('x', 1000000000)", "numbers", "53200"),
        ("repeat('x', id::int * 1000)", "numbers", "53200"),
        ("rpad('x', id::int * 1000)", "numbers", "53200"),
        ("replace(repeat('x', 99999), 'x', id || repeat('y', 9999))", "numbers", "53200"),
        (
            "regexp_replace(id || repeat('x', 99999), 'x', repeat('y', 9999), 'g')",
            "numbers",
            "53200",
        ),
        ("format(repeat('%1$60000s', 10000), id)", "numbers", "53200"),
    ];
    for (value, source, expected) in cases {
        let sql = format!("SELECT sum(octet_length({value})) FROM {source}");
        assert_eq!(query_outcome(&client, &sql).await, expected, "{sql}");
        wait_until_released(&client).await;
        assert_peak_memory_within_limit(&cluster, MEMORY_LIMIT_MIB);
    }
}

#[tokio::test]
async fn arrays_padding_and_large_copy_message_stay_within_the_memory_limit() {
    let cluster = Cluster::start_with_options(1, 1, MEMORY_LIMIT_MIB, &[]).await;
    let client = create_numbers(&cluster).await;
    for sql in [
        "SELECT string_to_array(repeat('x', 8000000), NULL)",
        "SELECT array_to_string(array_agg(id), repeat('x', 1000000)) FROM numbers",
        "SELECT 'x'::char(1000000) FROM numbers",
    ] {
        assert_eq!(query_outcome(&client, sql).await, "53200", "{sql}");
    }

    // The last line is invalid, so that the test does not wait for the commit of 4 million rows.
    query_rows(&client, "CREATE TABLE flags (is_set BOOLEAN)").await;
    let data = Cursor::new("\n".repeat(4 << 20) + "x\n");
    let mut sink = std::pin::pin!(client.copy_in("COPY flags FROM STDIN CSV").await.unwrap());
    sink.send(data).await.unwrap();
    assert!(sink.finish().await.unwrap_err().as_db_error().is_some());
    assert_peak_memory_within_limit(&cluster, MEMORY_LIMIT_MIB);
}

#[tokio::test]
async fn number_of_open_queries_is_bounded() {
    let cluster = Cluster::start_with_options(1, 1, MEMORY_LIMIT_MIB, &[]).await;
    let client = create_numbers(&cluster).await;
    let declare_cursor = |index| {
        format!("DECLARE c{index} CURSOR FOR SELECT 1 FROM numbers, generate_series(1, 20);")
    };
    let sql = format!("BEGIN; {}", (0..100).map(declare_cursor).collect::<String>());
    assert_eq!(query_outcome(&client, &sql).await, "");
    let sql: String = (100..200).map(declare_cursor).collect();
    assert_eq!(query_outcome(&client, &sql).await, "53200");
    assert_eq!(query_outcome(&client, "ROLLBACK; SELECT min(id) FROM numbers").await, "1");
}
