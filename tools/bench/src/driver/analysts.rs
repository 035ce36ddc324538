//! The analysts, who run the reference queries or the dashboard mix, and record each answer with its cut.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use rumordb_workload::{Query, list_queries};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use super::cluster::{ClientKind, Cut, query_text, show_setting};
use super::dashboards::{Dashboard, DashboardMix};
use super::failover::{FailoverConnection, Session};
use super::model::format_cents;
use super::record::Timing;
use super::store_nodes::read_forwarded_sequences;
use super::{DriverArguments, Run, Schedule};

/// Queries are dealt to this many connections, so that a slow one delays no other.
const ANALYST_COUNT: u16 = 24;
/// With the dashboard mix, there is a connection for each query that is due within this time.
const DASHBOARD_INTERVAL_SECONDS: f64 = 0.25;
/// The same for other queries. A latency above it limits their rate.
const ANALYST_INTERVAL_SECONDS: f64 = 1.0;
const MAX_DASHBOARD_COUNT: u16 = 1400;

/// The name and the expression over `system.last_query` of each entry of [`Answer::usage`].
pub const USAGE_FIGURES: [(&str, &str); 5] = [
    ("megabytes_shipped", "sum(bytes_sent) / 1e6"),
    ("cpu_seconds", "sum(cpu_seconds)"),
    ("retry_count", "sum(retry_count)"),
    ("max_to_mean_bytes_received", "max(bytes_received) / greatest(avg(bytes_received), 1)"),
    ("max_to_mean_cpu", "max(cpu_seconds) / greatest(avg(cpu_seconds), 1e-9)"),
];

#[derive(Serialize, Deserialize)]
pub struct QueryRecord {
    pub query_name: String,
    /// The literal that the query subtracts from the revenue of each sale.
    pub fee_cents: i64,
    pub dashboard: Option<Dashboard>,
    pub timing: Timing,
    /// `None` if the query failed.
    pub answer: Option<Answer>,
}

#[derive(Serialize, Deserialize)]
pub struct Answer {
    /// For a dashboard, the result of [`digest_rows`].
    pub rows: Vec<Vec<String>>,
    pub cut: Cut,
    /// `None` for a dashboard, which costs about as much as the query of its usage.
    pub usage: Option<[f64; USAGE_FIGURES.len()]>,
}

/// The connections of all analysts.
pub struct Analysts {
    run: Arc<Run>,
    connections: Vec<FailoverConnection>,
    mix: Option<DashboardMix>,
}

impl Analysts {
    pub async fn connect(run: Arc<Run>) -> anyhow::Result<Self> {
        let columns = USAGE_FIGURES.map(|(_, sql)| format!("coalesce(({sql})::float8, 0)"));
        let usage_sql = format!("SELECT {} FROM system.last_query", columns.join(", "));
        let kinds = run.arguments.dashboards.as_deref();
        let mix = kinds.map(|kinds| DashboardMix::new(&run.dataset, kinds)).transpose()?;
        let interval_seconds =
            if mix.is_some() { DASHBOARD_INTERVAL_SECONDS } else { ANALYST_INTERVAL_SECONDS };
        let analyst_count = match run.arguments.queries_per_second {
            ..=0.0 => 0,
            rate => ((rate * interval_seconds) as u16).clamp(ANALYST_COUNT, MAX_DASHBOARD_COUNT),
        };
        let connections = (0..analyst_count).map(|index| {
            let address = run.choose_source_address(ClientKind::Analyst, index);
            let nodes = run.list_client_nodes(index);
            FailoverConnection::connect(run.cluster.clone(), address, nodes, usage_sql.clone())
        });
        let connections = try_join_all(connections).await?;
        Ok(Self { run, connections, mix })
    }

    pub async fn run_queries(self, schedule: Schedule) -> Vec<QueryRecord> {
        let arguments = &self.run.arguments;
        let queries = if arguments.all_queries { &list_queries() } else { &arguments.queries };
        let (burst_size, analyst_count) =
            (usize::from(arguments.burst_size), self.connections.len());
        let run_analyst = async |(index, mut connection): (usize, FailoverConnection)| {
            let bursts = schedule.iter_due_times(arguments.queries_per_second / burst_size as f64);
            let due_times = bursts.flat_map(|(_, time)| std::iter::repeat_n(time, burst_size));
            let mut records = Vec::new();
            for (number, due_time) in due_times.enumerate().skip(index).step_by(analyst_count) {
                sleep_until(due_time).await;
                let query = queries[number % queries.len()];
                let seed = schedule.start_microseconds + number as u64;
                let dashboard = self.mix.as_ref().map(|mix| mix.draw_query(seed));
                let (name, (sql, fee_cents)) = match dashboard {
                    Some(dashboard) => (dashboard.get_name(), (dashboard.format_sql(), 0)),
                    None => (query.name, vary_literals(query, number)),
                };
                let request = |session| run_query(session, arguments, &sql, dashboard.is_some());
                let timeout = Duration::from_secs(arguments.query_timeout_seconds);
                let (answer, end_time) = (connection
                    .send_request(timeout, schedule.deadline, request)
                    .await)
                    .inspect_err(|error| eprintln!("{name} failed at analyst {index}: {error:#}"))
                    .ok()
                    .unzip();
                let timing =
                    schedule.build_timing(connection.find_node_index(due_time), due_time, end_time);
                records.push(QueryRecord {
                    query_name: name.into(),
                    fee_cents,
                    dashboard,
                    timing,
                    answer,
                });
            }
            records
        };
        let records = join_all(self.connections.into_iter().enumerate().map(run_analyst)).await;
        records.into_iter().flatten().collect()
    }
}

/// Returns the text and the fee of request `number`. Each run of the main query subtracts another
/// fee from every sale, so that no two have the same text or answer.
fn vary_literals(query: Query, number: usize) -> (String, i64) {
    if query.name != list_queries()[0].name {
        return (query.sql.into(), 0);
    }
    let fee_cents = number as i64 + 1;
    (
        query.sql.replace("s.discount", &format!("s.discount - {}", format_cents(fee_cents))),
        fee_cents,
    )
}

async fn run_query(
    session: Arc<Session>,
    arguments: &DriverArguments,
    sql: &str,
    is_dashboard: bool,
) -> anyhow::Result<(Answer, Instant)> {
    let Session { client, statement, .. } = &*session;
    for setting in &arguments.settings {
        client.batch_execute(&format!("SET {setting}")).await?;
    }
    let has_store_nodes = arguments.store_nodes_path.is_some();
    let prefix = if has_store_nodes { "BEGIN; " } else { "" };
    let rows = query_text(client, &format!("{prefix}{sql}")).await?;
    let end_time = Instant::now();
    let cut = show_setting(client, "rumordb.last_cut").await?;
    let mut answer = if is_dashboard {
        Answer { rows: digest_rows(&rows), cut, usage: None }
    } else {
        let usage = client.query_one(statement, &[]).await?;
        Answer { rows, cut, usage: Some(std::array::from_fn(|index| usage.get(index))) }
    };
    if has_store_nodes {
        answer.cut.extend(read_forwarded_sequences(client).await?);
        client.batch_execute("COMMIT").await?;
    }
    Ok((answer, end_time))
}

/// Returns one row with the count and the hash of `rows`. All answers of a long run would not fit in memory.
pub fn digest_rows(rows: &[Vec<String>]) -> Vec<Vec<String>> {
    let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(rows);
    vec![vec![format!("{} rows with the hash {hash:x}", rows.len())]]
}
