//! The analysts, who run the reference queries and record each answer with its cut.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use rumordb_workload::{Query, list_queries};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use super::cluster::{ClientKind, Cut, query_text, show_setting};
use super::failover::{FailoverConnection, Session};
use super::model::format_cents;
use super::record::Timing;
use super::{Run, Schedule};

/// Queries are dealt to this many connections, so that a slow one delays no other.
const ANALYST_COUNT: u16 = 24;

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
    pub timing: Timing,
    /// `None` if the query failed.
    pub answer: Option<Answer>,
}

#[derive(Serialize, Deserialize)]
pub struct Answer {
    pub rows: Vec<Vec<String>>,
    pub cut: Cut,
    pub usage: [f64; USAGE_FIGURES.len()],
}

/// The connections of all analysts.
pub struct Analysts {
    run: Arc<Run>,
    connections: Vec<FailoverConnection>,
}

impl Analysts {
    pub async fn connect(run: Arc<Run>) -> anyhow::Result<Self> {
        let columns = USAGE_FIGURES.map(|(_, sql)| format!("coalesce(({sql})::float8, 0)"));
        let usage_sql = format!("SELECT {} FROM system.last_query", columns.join(", "));
        let analyst_count = if run.arguments.queries_per_second > 0.0 { ANALYST_COUNT } else { 0 };
        let connections = (0..analyst_count).map(|index| {
            let address = run.choose_source_address(ClientKind::Analyst, index);
            let nodes = run.list_client_nodes(index);
            FailoverConnection::connect(run.cluster.clone(), address, nodes, usage_sql.clone())
        });
        let connections = try_join_all(connections).await?;
        Ok(Self { run, connections })
    }

    pub async fn run_queries(self, schedule: Schedule) -> Vec<QueryRecord> {
        let arguments = &self.run.arguments;
        let queries = if arguments.all_queries { &list_queries() } else { &arguments.queries };
        let burst_size = usize::from(arguments.burst_size);
        let run_analyst = async |(index, mut connection): (usize, FailoverConnection)| {
            let bursts = schedule.iter_due_times(arguments.queries_per_second / burst_size as f64);
            let due_times = bursts.flat_map(|(_, time)| std::iter::repeat_n(time, burst_size));
            let mut records = Vec::new();
            for (number, due_time) in
                due_times.enumerate().skip(index).step_by(ANALYST_COUNT.into())
            {
                sleep_until(due_time).await;
                let query = queries[number % queries.len()];
                let (sql, fee_cents) = vary_literals(query, number);
                let request = |session| run_query(session, &arguments.settings, &sql);
                let timeout = Duration::from_secs(arguments.query_timeout_seconds);
                let (answer, end_time) = (connection.send_request(timeout, request).await)
                    .inspect_err(|error| {
                        eprintln!("{} failed at analyst {index}: {error:#}", query.name)
                    })
                    .ok()
                    .unzip();
                let timing =
                    schedule.build_timing(connection.find_node_index(due_time), due_time, end_time);
                records.push(QueryRecord {
                    query_name: query.name.into(),
                    fee_cents,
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
    settings: &[String],
    sql: &str,
) -> anyhow::Result<(Answer, Instant)> {
    let Session { client, statement } = &*session;
    for setting in settings {
        client.batch_execute(&format!("SET {setting}")).await?;
    }
    let rows = query_text(client, sql).await?;
    let end_time = Instant::now();
    let cut = show_setting(client, "rumordb.last_cut").await?;
    let usage = client.query_one(statement, &[]).await?;
    Ok((Answer { rows, cut, usage: std::array::from_fn(|index| usage.get(index)) }, end_time))
}
