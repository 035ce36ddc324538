//! The HTTP endpoints `/ready` and `/metrics` of a node. They reveal no table name or row.

use std::collections::VecDeque;
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::{MetricType, TypedMetric};
use prometheus_client::registry::Registry;
use rumordb_execution::Executor;
use rumordb_network::{TrafficClass, TrafficCounts};
use rumordb_postgres::PostgresServer;
use rumordb_replication::NodeState;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

use crate::config::describe_bind_failure;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// The port needs no login, and each connection takes a file descriptor of the node.
const MAX_CONNECTION_COUNT: usize = 64;
const MAX_REQUEST_BYTES: usize = 64 << 10;
/// How long a connection may take to send its next request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(75);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves both endpoints on `address` until the runtime stops.
pub async fn start_monitoring(
    address: SocketAddr,
    executor: Arc<Executor>,
    server: &PostgresServer,
) -> Result<()> {
    let replication = executor.get_replication().clone();
    let is_listening = server.build_listening_check();
    let report_readiness = async move || match replication.get_view().has_restored_redundancy()
        && !replication.get_view().is_disk_hung
        && replication.check_serving().is_ok()
        && is_listening()
    {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    };
    let mut registry = Registry::with_prefix("rumordb");
    server.register_metrics(&mut registry);
    registry.register_collector(Box::new(NodeCollector(executor)));
    let registry = Arc::new(registry);
    let report_metrics = async move || {
        let mut body = String::new();
        text::encode(&mut body, &registry).expect("writing to a String cannot fail");
        ([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], body)
    };
    let router =
        Router::new().route("/ready", get(report_readiness)).route("/metrics", get(report_metrics));
    let listener = (TcpListener::bind(address).await)
        .with_context(|| describe_bind_failure(address, "http_port"))?;
    tokio::spawn(accept_connections(listener, router));
    Ok(())
}

/// At the limit a new connection replaces the oldest, so idle ones cannot lock out a readiness probe.
async fn accept_connections(listener: TcpListener, router: Router) {
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .max_buf_size(MAX_REQUEST_BYTES);
    let mut connections = VecDeque::<JoinHandle<_>>::new();
    loop {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        connections.retain(|connection| !connection.is_finished());
        if connections.len() >= MAX_CONNECTION_COUNT
            && let Some(oldest) = connections.pop_front()
        {
            oldest.abort();
            let _ = oldest.await;
        }
        let service = TowerToHyperService::new(router.clone());
        connections
            .push_back(tokio::spawn(builder.serve_connection(TokioIo::new(socket), service)));
    }
}

/// Reads the state of the node at each scrape.
struct NodeCollector(Arc<Executor>);

impl fmt::Debug for NodeCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("NodeCollector")
    }
}

impl Collector for NodeCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let replication = self.0.get_replication();
        let health = replication.measure_health();
        for (name, help, value) in [
            ("stored_bytes", "Size of this node's replicas", health.stored_byte_count),
            (
                "under_replicated_bytes",
                "Stored bytes that lack a current copy",
                health.under_replicated_byte_count,
            ),
            (
                "missing_commits",
                "Commits that this node has yet to fetch",
                health.missing_commit_count,
            ),
            (
                "unreplicated_commits",
                "Commits of this node that are on fewer than two replicas, or only in its region",
                health.unreplicated_commit_count,
            ),
            (
                "remote_mirror_suspended",
                "1 while commits are acknowledged without a copy in another region",
                u64::from(replication.get_view().lacks_remote_mirror),
            ),
            (
                "pending_merges",
                "Tables of each replica whose compaction has not finished",
                replication.get_storage().count_pending_merges() as u64,
            ),
            ("running_queries", "Queries with state on this node", self.0.count_queries() as u64),
            (
                "partial_aggregates",
                "Partial aggregates of segments that this node keeps",
                rumordb_query::count_partial_aggregates(&self.0) as u64,
            ),
            (
                "saved_aggregates",
                "Partial aggregates of segments that this process has written to a file",
                rumordb_query::count_saved_aggregates(&self.0) as u64,
            ),
            (
                "query_memory_bytes",
                "Memory reserved by queries",
                self.0.get_memory_pool().reserved() as u64,
            ),
        ] {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        let discards = rumordb_query::count_discarded_aggregates(&self.0).into_iter();
        encode_family(
            &mut encoder,
            [
                "discarded_aggregates",
                "Partial aggregates of segments that were discarded",
                "reason",
            ],
            discards.map(|(reason, count)| (reason.to_owned(), ConstCounter::new(count))),
        )?;
        let requests = rumordb_query::count_dimension_requests(&self.0).into_iter();
        encode_family(
            &mut encoder,
            ["dimension_requests", "Requests of tasks for changed or new dimension rows", "source"],
            requests.map(|(source, count)| (source.to_owned(), ConstCounter::new(count))),
        )?;
        let help = "Panics after which a background task of queries was restarted";
        ConstCounter::new(self.0.count_background_panics()).encode(encoder.encode_descriptor(
            "background_panics",
            help,
            None,
            MetricType::Counter,
        )?)?;
        let lags = health
            .region_lags
            .into_iter()
            .map(|(region, lag)| (region, ConstGauge::new(lag.as_secs_f64())));
        encode_family(
            &mut encoder,
            ["replication_lag_seconds", "Age of the oldest write that queries may lack", "region"],
            lags,
        )?;
        let states = replication.list_node_states();
        let node_counts = [NodeState::Up, NodeState::Recovering, NodeState::Down].map(|state| {
            let count = states.iter().filter(|(_, node_state)| *node_state == state).count();
            (state.to_string(), ConstGauge::new(count as u64))
        });
        encode_family(
            &mut encoder,
            ["nodes", "Nodes as this node sees them", "state"],
            node_counts,
        )?;
        let view = replication.get_view();
        let blockers =
            view.get_layout().nodes.iter().filter(|node| view.purge_blockers.contains(&node.id));
        encode_family(
            &mut encoder,
            ["purge_blocked", "Members that keep hidden data from being destroyed", "node"],
            blockers.map(|node| (node.name.clone(), ConstGauge::new(1_u64))),
        )?;
        let mut encode_traffic = |name, select_count: fn(TrafficCounts) -> u64| {
            let counts = TrafficClass::ALL.map(|class| {
                let count = select_count(replication.get_network().get_traffic_counts(class));
                (format!("{class:?}").to_lowercase(), ConstCounter::new(count))
            });
            encode_family(
                &mut encoder,
                [name, "Traffic between nodes, without TLS overhead", "class"],
                counts,
            )
        };
        encode_traffic("peer_sent_bytes", |counts| counts.bytes_sent)?;
        encode_traffic("peer_received_bytes", |counts| counts.bytes_received)?;
        encode_traffic("peer_sent_messages", |counts| counts.messages_sent)
    }
}

/// Writes a metric that has one label.
fn encode_family<M: EncodeMetric + TypedMetric>(
    encoder: &mut DescriptorEncoder,
    [name, help, label_name]: [&str; 3],
    metrics: impl IntoIterator<Item = (String, M)>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, M::TYPE)?;
    metrics.into_iter().try_for_each(|(label, metric)| {
        metric.encode(family.encode_family(&[(label_name, label)])?)
    })
}
