//! The tables of the schema `system`, and `pg_stat_activity`.

mod activity;
mod conflicts;
mod connections;
mod history;
mod layout;
mod remote;
mod replication;
mod table_sizes;

pub use activity::{QueryRegistration, RunningQueries};
pub use conflicts::{ConflictCursors, ConflictSource, ConflictTable, stream_local_conflicts};
pub use connections::{ConnectionRegistry, ConnectionState, RoleFilter, Signal};
pub use history::{QueryHistory, StatementRecord};
use itertools::Itertools;
use rumordb_catalog::Catalog;
use rumordb_query::QueryUsage;
use rumordb_replication::service::get_node_name;
use rumordb_replication::{NodeState, Replication};
use rumordb_sql::ResultColumn;
use rumordb_types::{ColumnType, CommitId, NodeId, SqlResult, Value};

use crate::node::Node;
use crate::values::Row;

pub use layout::list_members;
pub use remote::{
    cancel_abandoned_queries, cancel_queries, fetch_catalog_version, fetch_deferred_commits,
    fetch_write_summary, list_connections, list_history, list_queries, list_resources,
    list_stored_replicas, register_service, signal_connection,
};
pub use replication::{list_region_lags, list_replication_states};
pub use table_sizes::TableSizes;

/// A table whose rows are gathered for each query that names it.
#[derive(Clone, Copy, PartialEq)]
pub enum SystemTable {
    Nodes,
    Layout,
    Replicas,
    StoredReplicas,
    Replication,
    ReplicationLag,
    Conflicts,
    LastQuery,
    Queries,
    QueryHistory,
    /// `pg_stat_activity`.
    Connections,
    Tables,
    Resources,
    Columns,
    Expiries,
    RecycleBin,
    /// This and the next one are empty. [`crate::plan::STORE_SCHEMA`] hides them once it exists.
    Stores,
    StoreRejections,
    Outbox,
}

impl SystemTable {
    /// Returns the table called `system.name`.
    pub fn find_by_name(name: &str) -> Option<Self> {
        Some(match name {
            "nodes" => Self::Nodes,
            "layout" => Self::Layout,
            "replicas" => Self::Replicas,
            "stored_replicas" => Self::StoredReplicas,
            "replication" => Self::Replication,
            "replication_lag" => Self::ReplicationLag,
            "conflicts" => Self::Conflicts,
            "last_query" => Self::LastQuery,
            "queries" => Self::Queries,
            "query_history" => Self::QueryHistory,
            "tables" => Self::Tables,
            "resources" => Self::Resources,
            "columns" => Self::Columns,
            "expiries" => Self::Expiries,
            "recycle_bin" => Self::RecycleBin,
            "stores" => Self::Stores,
            "store_rejections" => Self::StoreRejections,
            "outbox" => Self::Outbox,
            _ => return None,
        })
    }

    /// Returns whether every role may read the table. Some then show only the role's own rows.
    pub fn is_public(self) -> bool {
        use SystemTable::{
            Columns, Connections, LastQuery, Nodes, QueryHistory, RecycleBin, Stores, Tables,
        };
        matches!(
            self,
            Columns | Connections | LastQuery | Nodes | QueryHistory | RecycleBin | Stores | Tables
        )
    }

    /// Returns the columns, in the order of the values of a row.
    pub fn list_columns(self) -> Vec<ResultColumn> {
        use ColumnType::{BigInt, Boolean, DoublePrecision, Integer, Text};
        let columns: &[_] = match self {
            Self::Nodes => &[
                ("node", Text),
                ("region", Text),
                ("state", Text),
                ("host", Text),
                ("port", Integer),
                ("protocol_version", Integer),
                ("blocks_purge", Boolean),
            ],
            Self::Layout => &[
                ("node", Text),
                ("region", Text),
                ("role", Text),
                ("phase", Text),
                ("is_awaited", Boolean),
                ("partition_count", Integer),
                ("target_partition_count", Integer),
                ("copied_percent", Integer),
            ],
            Self::StoredReplicas => &[
                ("node", Text),
                ("partition_id", Integer),
                ("first_hash", Text),
                ("last_hash", Text),
                ("state", Text),
                ("row_count", BigInt),
                ("stored_bytes", BigInt),
            ],
            Self::Replicas => &[
                ("partition_id", Integer),
                ("node", Text),
                ("row_count", BigInt),
                ("digest", Text),
            ],
            Self::Replication => &[
                ("node", Text),
                ("stored_bytes", BigInt),
                ("under_replicated_bytes", BigInt),
                ("missing_commits", BigInt),
                ("reconciled_bytes", BigInt),
                ("unreplicated_commits", BigInt),
            ],
            Self::ReplicationLag => {
                &[("node", Text), ("region", Text), ("lag_seconds", DoublePrecision)]
            }
            Self::Conflicts => &[
                ("conflict_id", Text),
                ("table_name", Text),
                ("primary_key", Text),
                ("kind", Text),
                ("lost_values", Text),
                ("winning_values", Text),
            ],
            Self::LastQuery => &[
                ("node", Text),
                ("rows_scanned", BigInt),
                ("bytes_sent", BigInt),
                ("bytes_received", BigInt),
                ("cpu_seconds", DoublePrecision),
                ("retry_count", BigInt),
            ],
            Self::Queries => &[
                ("node", Text),
                ("query_id", Text),
                ("user_name", Text),
                ("started_at", ColumnType::TimestampTz),
                ("query", Text),
            ],
            Self::QueryHistory => &[
                ("node", Text),
                ("pid", Integer),
                ("user_name", Text),
                ("application_name", Text),
                ("started_at", ColumnType::TimestampTz),
                ("duration_seconds", DoublePrecision),
                ("row_count", BigInt),
                ("error_code", Text),
                ("cpu_seconds", DoublePrecision),
                ("rows_scanned", BigInt),
                ("bytes_sent", BigInt),
                ("query", Text),
            ],
            Self::Connections => &[
                ("node", Text),
                ("datname", Text),
                ("pid", Integer),
                ("usename", Text),
                ("application_name", Text),
                ("client_addr", Text),
                ("backend_start", ColumnType::TimestampTz),
                ("query_start", ColumnType::TimestampTz),
                ("state", Text),
                ("query", Text),
            ],
            Self::Tables => &[
                ("table_name", Text),
                ("row_count", BigInt),
                ("stored_bytes", BigInt),
                ("replicated_bytes", BigInt),
            ],
            Self::Resources => &[
                ("node", Text),
                ("query_count", BigInt),
                ("paused_query_count", BigInt),
                ("reserved_bytes", BigInt),
                ("reservable_bytes", BigInt),
                ("spilled_bytes", BigInt),
            ],
            Self::Expiries => &[
                ("table_name", Text),
                ("column_name", Text),
                ("bound", ColumnType::TimestampTz),
                ("commit_id", Text),
            ],
            Self::RecycleBin => &[
                ("recycled_name", Text),
                ("table_name", Text),
                ("statement", Text),
                ("removed_at", ColumnType::TimestampTz),
                ("row_count", BigInt),
                ("stored_bytes", BigInt),
            ],
            Self::Stores => &[
                ("store_id", Integer),
                ("complete_until", ColumnType::TimestampTz),
                ("publication", Text),
            ],
            Self::StoreRejections => &[
                ("store_id", Integer),
                ("boot_id", BigInt),
                ("sequence", BigInt),
                ("rejected_at", ColumnType::TimestampTz),
                ("error_code", Text),
                ("reason", Text),
                ("is_applied", Boolean),
                ("statements", Text),
            ],
            Self::Outbox => &[
                ("store_id", Integer),
                ("pending_count", BigInt),
                ("gateway", Text),
                ("copy_updated_at", ColumnType::TimestampTz),
                ("error", Text),
            ],
            Self::Columns => &[
                ("table_name", Text),
                ("column_name", Text),
                ("ordinal", Integer),
                ("data_type", Text),
                ("is_nullable", Boolean),
                ("has_default", Boolean),
                ("is_primary_key", Boolean),
                ("schema_name", Text),
            ],
        };
        columns.iter().map(|&(name, column_type)| ResultColumn::new(name, column_type)).collect()
    }
}

/// Returns the rows of `system.nodes`.
pub fn list_nodes(node: &Node) -> Vec<Row> {
    let (layout, view) = (node.replication.get_network().get_layout(), node.replication.get_view());
    let build_row = |(id, state): (NodeId, NodeState)| {
        let (descriptor, address) = (layout.get_node(id)?, node.find_client_address(id));
        let (host, port) = address.unzip();
        let version = node.replication.get_network().get_protocol_version(id);
        Some(vec![
            Value::Text(descriptor.name.clone()),
            Value::Text(descriptor.region.clone()),
            Value::Text(state.to_string()),
            host.map_or(Value::Null, Value::Text),
            port.map_or(Value::Null, |port| Value::Integer(port.into())),
            version.map_or(Value::Null, |version| Value::Integer(version.into())),
            Value::Boolean(view.purge_blockers.contains(&id)),
        ])
    };
    node.replication.list_node_states().into_iter().filter_map(build_row).collect()
}

/// Returns the rows of `system.replicas`: one for each replica whose node answers.
pub async fn list_replicas(replication: &Replication) -> SqlResult<Vec<Row>> {
    let layout = replication.get_network().get_layout();
    let summaries = remote::fetch_summaries(replication).await?.into_iter();
    let rows = summaries.map(|(partition, node, summary)| {
        vec![
            Value::Integer(partition.0.into()),
            Value::Text(get_node_name(&layout, node)),
            Value::Integer(summary.row_count as i64),
            Value::Text(summary.digest),
        ]
    });
    Ok(rows.sorted().collect())
}

/// Returns the rows of `system.last_query`. There are none without a `usage`.
pub fn list_usage(node: &Node, usage: Option<&QueryUsage>) -> Vec<Row> {
    let layout = node.replication.get_network().get_layout();
    let rows = usage.into_iter().flat_map(QueryUsage::list_nodes).map(|(id, metrics)| {
        vec![
            Value::Text(get_node_name(&layout, id)),
            Value::Integer(metrics.rows_scanned as i64),
            Value::Integer(metrics.bytes_sent as i64),
            Value::Integer(metrics.bytes_received as i64),
            metrics.cpu_time.as_secs_f64().into(),
            Value::Integer(metrics.retry_count as i64),
        ]
    });
    rows.collect()
}

/// Returns the rows of `system.columns`.
pub fn list_columns(catalog: &Catalog) -> Vec<Row> {
    let rows = catalog.list_tables().filter(|table| !table.is_function()).flat_map(|table| {
        let columns =
            table.definition.columns.iter().enumerate().filter(|(_, column)| !column.is_hidden);
        // The columns of `DISTRIBUTED BY` can be in a hidden key, and then identify no row.
        let has_primary_key =
            table.schema.primary_key.iter().all(|&index| !table.schema.columns[index].is_hidden);
        columns.zip(1..).map(move |((index, column), ordinal)| {
            vec![
                Value::Text(table.name.clone()),
                Value::Text(column.name.clone()),
                Value::Integer(ordinal),
                Value::Text(column.column_type.to_string()),
                Value::Boolean(column.is_nullable),
                Value::Boolean(column.default.is_some()),
                Value::Boolean(has_primary_key && table.schema.primary_key.contains(&index)),
                Value::Text(table.sql_name.schema.clone()),
            ]
        })
    });
    rows.collect()
}

/// Returns the rows of `system.expiries`.
pub fn list_expiries(replication: &Replication) -> Vec<Row> {
    let rows = replication.get_storage().list_expiries().into_iter().map(|expiry| {
        vec![
            Value::Text(expiry.table_name),
            Value::Text(expiry.column_name),
            Value::Integer(expiry.bound),
            Value::Text(format_commit_id(expiry.commit)),
        ]
    });
    rows.collect()
}

/// Returns `id` as a JSON object.
pub fn format_commit_id(id: CommitId) -> String {
    format!(r#"{{"origin": "{}", "sequence": {}}}"#, id.origin, id.sequence)
}
