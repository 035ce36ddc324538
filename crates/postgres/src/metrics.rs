//! The Prometheus metrics of the SQL endpoint.

use std::time::Duration;

use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use rumordb_types::SqlState;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct ErrorLabels {
    sqlstate: String,
}

/// A request lasts from its first message until `ReadyForQuery`.
pub struct RequestMetrics {
    write_seconds: Histogram,
    read_seconds: Histogram,
    errors: Family<ErrorLabels, Counter>,
}

impl RequestMetrics {
    pub fn new() -> Self {
        let build_histogram = || Histogram::new(exponential_buckets(0.001, 2.0, 17));
        Self {
            write_seconds: build_histogram(),
            read_seconds: build_histogram(),
            errors: Family::default(),
        }
    }

    pub fn record_request(&self, duration: Duration, has_committed: bool) {
        let histogram = if has_committed { &self.write_seconds } else { &self.read_seconds };
        histogram.observe(duration.as_secs_f64());
    }

    pub fn record_error(&self, state: SqlState) {
        self.errors.get_or_create(&ErrorLabels { sqlstate: state.to_string() }).inc();
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register(
            "write_request_seconds",
            "Latency of SQL requests that committed",
            self.write_seconds.clone(),
        );
        registry.register(
            "read_request_seconds",
            "Latency of all other SQL requests",
            self.read_seconds.clone(),
        );
        registry.register("sql_errors", "Errors returned to clients", self.errors.clone());
    }
}
