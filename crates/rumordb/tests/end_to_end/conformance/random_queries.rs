//! Random queries on random clusters, between random writes.
//!
//! A round has one seed, which decides its cluster, rows, writes and queries. These environment
//! variables select a longer run:
//!
//! | variable | meaning | default |
//! | --- | --- | --- |
//! | `RUMORDB_FIRST_SEED` | the seed of the first round | 0 |
//! | `RUMORDB_ROUND_COUNT` | the number of rounds | 2 |
//! | `RUMORDB_QUERY_COUNT` | the queries of each round | 120 |
//! | `RUMORDB_QUERY_INDEX` | the only query of a round to run: the lower 32 bits of its seed | all |
//! | `RUMORDB_ONLY_REWRITE_SHAPES` | if set, every query has the shape of one of the planner's rewrites | one in four |

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use futures::SinkExt;
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio_postgres::Client;

use super::comparison::{Difference, Outcome, fetch_outcome, find_difference};
use super::generator::{GeneratedQuery, generate_query, has_rewrite_shape};
use super::reference::ReferenceServer;
use super::tables::{Row, TABLES, Table, format_copy_data};
use super::value::pick_element;
use crate::harness::{Cluster, query_lines, try_query_lines};

/// The batches of a round. Each follows some writes, and the last also follows compaction.
const BATCH_COUNT: usize = 4;
/// Storage merges small segments once writes have paused for 3 seconds.
const COMPACTION_DELAY: Duration = Duration::from_secs(4);
/// The most failing queries of a round that are shrunk.
const MAX_SHRUNK_QUERY_COUNT: usize = 12;
/// One in this many queries is also explained, to count the operators that served them.
const EXPLAIN_INTERVAL: u64 = 10;

/// A run with this many plans must have each of [`PLAN_MARKERS`] in 5% of them.
const MIN_COVERAGE_PLAN_COUNT: usize = 5000;
/// The texts in `EXPLAIN` that name strategies and tuned operators.
const PLAN_MARKERS: [&str; 8] = [
    "FusedScanExec",
    "lookup",
    "hash shuffle",
    "broadcast",
    "semi-join",
    "heavy hitters",
    "combiner",
    "WindowAggExec",
];

#[tokio::test]
async fn random_queries_have_postgres_answers() {
    let first_seed = read_setting("RUMORDB_FIRST_SEED", 0);
    let query_count = read_setting("RUMORDB_QUERY_COUNT", 120) as usize;
    let counts = Counts::default();
    for seed in first_seed..first_seed + read_setting("RUMORDB_ROUND_COUNT", 2) {
        run_round(seed, query_count, &counts).await;
    }
    assert_eq!(counts.get_count("differences"), 0, "the differences are listed above");
    let skipped_count = counts.get_count("skipped");
    assert!(
        skipped_count * 50 <= counts.get_count("compared"),
        "{skipped_count} queries were skipped"
    );
    let plan_count = counts.get_count("plans");
    for marker in PLAN_MARKERS.iter().filter(|_| plan_count >= MIN_COVERAGE_PLAN_COUNT) {
        let count = counts.get_count(&format!("plans with {marker}"));
        assert!(count * 20 >= plan_count, "only {count} of {plan_count} plans have {marker}");
    }
}

fn read_setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().expect(name))
}

#[derive(Default)]
struct Counts(RefCell<BTreeMap<String, usize>>);

impl Counts {
    fn increment_count(&self, name: &str) {
        *self.0.borrow_mut().entry(name.into()).or_default() += 1;
    }

    fn get_count(&self, name: &str) -> usize {
        self.0.borrow().get(name).copied().unwrap_or(0)
    }
}

async fn run_round(seed: u64, query_count: usize, counts: &Counts) {
    let mut random = StdRng::seed_from_u64(seed);
    let node_count = [3, 1, 4, 7, 2][seed as usize % 5];
    // At the larger scale, a segment has several vectors of 4,096 rows.
    let (scale, segment_row_count) =
        if seed % 7 == 6 { (8, 20_000) } else { (1, *pick_element(&mut random, &[40, 300, 5000])) };
    let task_row_count = [20, 50_000, 300][seed as usize % 3];
    let settings =
        format!("segment_row_count = {segment_row_count}\ntask_row_count = {task_row_count}\n");
    eprintln!("seed {seed}: {node_count} nodes, scale {scale}, {settings:?}");
    let (cluster, reference) =
        tokio::join!(start_cluster(node_count, &settings), ReferenceServer::start());
    let session_count = std::thread::available_parallelism().unwrap().get().min(16);
    let mut sessions = Vec::new();
    for index in 0..session_count {
        sessions.push(Session::connect(&cluster, index % node_count, &reference, scale).await);
    }
    let mut writer =
        Writer { session: &sessions[0], random, next_row_indices: vec![0; TABLES.len()] };
    writer.load_tables().await;
    let (next_index, shrunk_count) = (Cell::new(0), Cell::new(0));
    for batch_index in 1..=BATCH_COUNT {
        writer.modify_tables().await;
        if batch_index == BATCH_COUNT {
            tokio::time::sleep(COMPACTION_DELAY).await;
        }
        let run_queries = async |session: &Session| {
            while next_index.get() < query_count * batch_index / BATCH_COUNT {
                let index = next_index.replace(next_index.get() + 1) as u64;
                if index == read_setting("RUMORDB_QUERY_INDEX", index) {
                    session.check_query((seed << 32) + index, counts, &shrunk_count).await;
                }
            }
        };
        join_all(sessions.iter().map(run_queries)).await;
        eprintln!("after batch {batch_index} of seed {seed}: {:?}", counts.0.borrow());
    }
}

/// Starts a cluster whose configuration files begin with `settings`.
pub async fn start_cluster(node_count: usize, settings: &str) -> Cluster {
    let cluster = Cluster::start(node_count, node_count.min(3)).await;
    cluster.stop_nodes().await;
    for node in cluster.list_nodes() {
        let path = cluster.get_directory().join("config").join(node.name).join("node.toml");
        std::fs::write(&path, settings.to_owned() + &std::fs::read_to_string(&path).unwrap())
            .unwrap();
    }
    cluster.restart_nodes().await;
    cluster.wait_until_up().await;
    cluster
}

/// A connection to each database.
struct Session {
    cluster: Client,
    reference: Client,
    scale: usize,
}

impl Session {
    async fn connect(
        cluster: &Cluster,
        node_index: usize,
        server: &ReferenceServer,
        scale: usize,
    ) -> Self {
        let (cluster, reference) =
            (cluster.connect_client(node_index).await, server.connect_client().await);
        query_lines(&cluster, "SET statement_timeout = '120s'").await;
        query_lines(&reference, "SET statement_timeout = '3s'").await;
        Self { cluster, reference, scale }
    }

    async fn check_query(&self, seed: u64, counts: &Counts, shrunk_count: &Cell<usize>) {
        let query = generate_query(seed, self.scale, &HashSet::new());
        let zone_setting = format!("SET TimeZone = '{}';", choose_time_zone(seed, &query.sql));
        query_lines(&self.reference, &zone_setting).await;
        let settings = format!("{} {zone_setting}", generate_settings(seed));
        query_lines(&self.cluster, &settings).await;
        let expected = fetch_outcome(&self.reference, &query.format_reference_sql()).await;
        if is_unanswered(&expected) {
            return counts.increment_count("skipped");
        }
        counts.increment_count("compared");
        counts.increment_count(&match &expected {
            Outcome::Rows { rows, .. } if rows.is_empty() => "empty results".into(),
            Outcome::Rows { .. } => "results with rows".into(),
            Outcome::Error { state, .. } => format!("errors {state}"),
        });
        let actual = fetch_outcome(&self.cluster, &query.sql).await;
        let Some(mut difference) = find_difference(expected, actual, &query.shape) else {
            if seed.is_multiple_of(EXPLAIN_INTERVAL) {
                self.count_plan_markers(&query.sql, counts).await;
            }
            return;
        };
        counts.increment_count("differences");
        let (mut sql, mut form) = (query.sql, "original");
        if shrunk_count.replace(shrunk_count.get() + 1) < MAX_SHRUNK_QUERY_COUNT {
            ((sql, difference), form) = (self.shrink_query(seed, difference).await, "shrunk");
        }
        let Difference { category, description } = difference;
        eprintln!("{form} query {seed:#x}: {category}: {description:.600}\n  {settings}\n  {sql};");
        let plan = try_query_lines(&self.cluster, &format!("EXPLAIN {sql}")).await;
        plan.iter().flatten().for_each(|line| eprintln!("    {line:.300}"));
    }

    async fn count_plan_markers(&self, sql: &str, counts: &Counts) {
        let Ok(plan) = try_query_lines(&self.cluster, &format!("EXPLAIN {sql}")).await else {
            return;
        };
        counts.increment_count("plans");
        for marker in
            PLAN_MARKERS.iter().filter(|marker| plan.iter().any(|line| line.contains(**marker)))
        {
            counts.increment_count(&format!("plans with {marker}"));
        }
    }

    /// Simplifies one draw after another, as long as the query keeps its category of difference.
    async fn shrink_query(&self, seed: u64, mut difference: Difference) -> (String, Difference) {
        let (mut simplified, mut tried) = (HashSet::new(), HashSet::new());
        let mut query = generate_query(seed, self.scale, &simplified);
        while let Some(&draw) = query.draws.iter().find(|draw| !tried.contains(*draw)) {
            tried.insert(draw);
            simplified.insert(draw);
            let candidate = generate_query(seed, self.scale, &simplified);
            if candidate.sql.len() < query.sql.len()
                && let Some(found) = self.compare_outcomes(&candidate).await
                && found.category == difference.category
            {
                (query, difference) = (candidate, found);
            } else {
                simplified.remove(&draw);
            }
        }
        (query.sql, difference)
    }

    async fn compare_outcomes(&self, query: &GeneratedQuery) -> Option<Difference> {
        let expected = Some(fetch_outcome(&self.reference, &query.format_reference_sql()).await)
            .filter(|expected| !is_unanswered(expected))?;
        find_difference(expected, fetch_outcome(&self.cluster, &query.sql).await, &query.shape)
    }
}

/// Returns whether PostgreSQL timed out, or has no plan for a valid query.
fn is_unanswered(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Error { state, .. } if state == "57014" || state == "0A000")
}

fn choose_time_zone(seed: u64, sql: &str) -> &'static str {
    match seed % 13 {
        2.. => "UTC",
        // A frame of days over instants is refused in a zone that has transitions.
        _ if sql.contains("days' PRECEDING") => "UTC-05:45",
        0 => "Europe/Helsinki",
        _ => "America/St_Johns",
    }
}

fn generate_settings(seed: u64) -> String {
    let random = &mut StdRng::seed_from_u64(!seed);
    // Some rewrites apply only under the default settings, which are the first of each list.
    let has_defaults = has_rewrite_shape(seed) && random.random_bool(0.6);
    let mut pick_value = |values: &[&'static str]| {
        if has_defaults { values[0] } else { *pick_element(random, values) }
    };
    let strategy = pick_value(&["auto", "shuffle", "broadcast", "semi_join", "semi_join"]);
    let [combiner, skew_handling] = [0, 1].map(|_| pick_value(&["on", "on", "off"]));
    let scope = pick_element(random, &["auto", "auto", "each_region"]);
    let partial_aggregates = pick_element(random, &["on", "always"]);
    format!(
        "SET rumordb.join_strategy = {strategy}; SET rumordb.combiner = {combiner}; SET rumordb.skew_handling = {skew_handling}; SET rumordb.shuffle_scope = {scope}; SET rumordb.partial_aggregates = {partial_aggregates};"
    )
}

/// Applies the same writes to both databases.
struct Writer<'a> {
    session: &'a Session,
    random: StdRng,
    /// For each of [`TABLES`], the index of its next new row.
    next_row_indices: Vec<usize>,
}

impl Writer<'_> {
    async fn load_tables(&mut self) {
        for (table_index, table) in TABLES.iter().enumerate() {
            let (definition, placement) = table.build_definition();
            query_lines(&self.session.reference, &definition).await;
            query_lines(&self.session.cluster, &format!("{definition} {placement}")).await;
            for _ in 0..3 {
                self.add_rows(table_index, table.count_rows(self.session.scale) / 3).await;
            }
        }
        query_lines(&self.session.reference, "ANALYZE").await;
    }

    async fn modify_tables(&mut self) {
        for (table_index, table) in TABLES.iter().enumerate() {
            self.add_rows(table_index, table.row_count / 100).await;
            for _ in 0..self.random.random_range(0..3) {
                let sql = table.generate_modification(&mut self.random);
                self.execute_write(&sql).await;
            }
        }
        query_lines(&self.session.cluster, "CALL rumordb.wait_until_visible()").await;
    }

    async fn add_rows(&mut self, table_index: usize, row_count: usize) {
        let (table, first_index) = (&TABLES[table_index], self.next_row_indices[table_index]);
        self.next_row_indices[table_index] += row_count;
        let rows: Vec<_> = (first_index..first_index + row_count)
            .map(|index| table.generate_row(&mut self.random, index))
            .collect();
        if self.random.random_bool(0.6) {
            copy_rows(&self.session.reference, table, &rows).await;
            return copy_rows(&self.session.cluster, table, &rows).await;
        }
        for chunk in rows.chunks(100) {
            self.execute_write(&table.build_insert(chunk)).await;
        }
    }

    async fn execute_write(&self, sql: &str) {
        let count_rows = async |client: &Client| {
            client.execute(sql, &[]).await.unwrap_or_else(|error| panic!("{error:?} in {sql}"))
        };
        let expected = count_rows(&self.session.reference).await;
        assert_eq!(count_rows(&self.session.cluster).await, expected, "{sql}");
    }
}

async fn copy_rows(client: &Client, table: &Table, rows: &[Row]) {
    let sink = client.copy_in(&format!("COPY {} FROM STDIN", table.name)).await.unwrap();
    let mut sink = std::pin::pin!(sink);
    sink.send(Bytes::from(format_copy_data(rows))).await.unwrap();
    assert_eq!(sink.finish().await.unwrap(), rows.len() as u64);
}
