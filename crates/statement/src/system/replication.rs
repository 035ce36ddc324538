//! The rows of `system.replication` and `system.replication_lag`, from each node that answers.

use rumordb_replication::{Replication, ReplicationHealth};
use rumordb_types::Value;

use super::remote::fetch_health;
use crate::values::Row;

/// Returns one row for each node.
pub async fn list_replication_states(replication: &Replication) -> Vec<Row> {
    let build_row = |(name, health): (String, ReplicationHealth)| {
        let counts = [
            health.stored_byte_count,
            health.under_replicated_byte_count,
            health.missing_commit_count,
            health.reconciled_byte_count,
            health.unreplicated_commit_count,
        ];
        [Value::Text(name)]
            .into_iter()
            .chain(counts.map(|count| Value::Integer(count as i64)))
            .collect()
    };
    fetch_health(replication).await.into_iter().map(build_row).collect()
}

/// Returns one row for each node and region.
pub async fn list_region_lags(replication: &Replication) -> Vec<Row> {
    let rows = fetch_health(replication).await.into_iter().flat_map(|(name, health)| {
        health.region_lags.into_iter().map(move |(region, lag)| {
            vec![Value::Text(name.clone()), Value::Text(region), lag.as_secs_f64().into()]
        })
    });
    rows.collect()
}
