//! The open connections of a node: the rows of `pg_stat_activity`, and the signals that end their work.
//!
//! PostgreSQL identifies a connection by the id of its process. Here a *process id* is the node's id
//! followed by [`SERIAL_BIT_COUNT`] bits of a serial number. So it is unique in the cluster, and any
//! node can forward a signal to the node that has the connection.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use chrono::Utc;
use parking_lot::Mutex;
use rumordb_catalog::RoleId;
use rumordb_types::{NodeId, SqlError, SqlResult, SqlState, Value};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::DATABASE_NAME;
use crate::session::Settings;
use crate::values::Row;

/// Gives more serial numbers than a node has connections.
const SERIAL_BIT_COUNT: u32 = 15;

/// The connections and statements that a role may see and signal.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum RoleFilter {
    All,
    Only(RoleId),
}

impl RoleFilter {
    /// Returns whether `role` passes the filter. `None` is the role of the configuration.
    pub(super) fn includes_role(self, role: Option<RoleId>) -> bool {
        match self {
            Self::All => true,
            Self::Only(included) => role == Some(included),
        }
    }
}

/// The effect of `pg_cancel_backend` or `pg_terminate_backend`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Signal {
    Cancel,
    Terminate,
}

/// The open connections of a node.
#[derive(Default)]
pub struct ConnectionRegistry(Mutex<Connections>);

#[derive(Default)]
struct Connections {
    by_process_id: HashMap<i32, Arc<ConnectionState>>,
    last_serial: Option<u16>,
    is_draining: bool,
}

/// The part of a connection that other connections can see.
pub struct ConnectionState {
    /// The value of `pg_backend_pid()`, which is unique in the cluster.
    pub process_id: i32,
    /// The secret that a cancel request must present.
    pub cancel_key: i32,
    /// Changes with each request to cancel the running statement.
    pub cancel_requests: watch::Sender<()>,
    /// Tells the connection to end now, unless it is committing.
    pub termination: CancellationToken,
    /// Tells the connection to end once it is outside a transaction.
    pub drain: CancellationToken,
    pub(crate) activity: Mutex<Activity>,
    pub(crate) role: Option<RoleId>,
    pub(crate) address: IpAddr,
    start_timestamp: i64,
}

/// What a connection is doing.
#[derive(Clone)]
pub struct Activity {
    pub settings: Arc<Settings>,
    /// The value of `pg_stat_activity.state`.
    pub state: &'static str,
    /// The end of the response to its last request.
    pub response_time: Instant,
    /// The start timestamp and the text of the running or the last statement.
    pub statement: Option<(i64, Arc<str>)>,
}

/// Returns the node that has the connection with `process_id`.
pub(super) fn get_connection_node(process_id: i32) -> NodeId {
    NodeId((process_id >> SERIAL_BIT_COUNT) as u16)
}

impl ConnectionRegistry {
    /// Adds a connection of `role` from `address` to `node`, which is this node. Fails with SQLSTATE
    /// 53300 if the role already has `connection_limit` connections here.
    pub(crate) fn add_connection(
        &self,
        node: NodeId,
        role: Option<RoleId>,
        address: IpAddr,
        settings: Arc<Settings>,
        connection_limit: Option<u32>,
    ) -> SqlResult<Arc<ConnectionState>> {
        let mut connections = self.0.lock();
        let role_connections =
            connections.by_process_id.values().filter(|other| other.role == role);
        if let Some(limit) = connection_limit
            && role_connections.count() >= limit as usize
        {
            let message = format!(
                "too many connections for role \"{}\": its CONNECTION LIMIT is {limit} for each node",
                settings.get_user()
            );
            return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message));
        }
        let process_id = loop {
            // After a restart, a stored process id is unlikely to name another connection.
            let serial = connections.last_serial.unwrap_or_else(rand::random).wrapping_add(1);
            connections.last_serial = Some(serial);
            let serial = i32::from(serial) % (1 << SERIAL_BIT_COUNT);
            let process_id = i32::from(node.0) << SERIAL_BIT_COUNT | serial;
            if process_id > 0 && !connections.by_process_id.contains_key(&process_id) {
                break process_id;
            }
        };
        let termination = CancellationToken::new();
        let connection = Arc::new(ConnectionState {
            process_id,
            cancel_key: rand::random(),
            cancel_requests: watch::Sender::default(),
            drain: termination.child_token(),
            termination,
            activity: Mutex::new(Activity {
                settings,
                state: "idle",
                response_time: Instant::now(),
                statement: None,
            }),
            role,
            address,
            start_timestamp: Utc::now().timestamp_micros(),
        });
        if connections.is_draining {
            connection.drain.cancel();
        }
        connections.by_process_id.insert(process_id, connection.clone());
        Ok(connection)
    }

    pub(crate) fn remove_connection(&self, process_id: i32) {
        self.0.lock().by_process_id.remove(&process_id);
    }

    /// Returns the number of open connections.
    pub fn count_connections(&self) -> usize {
        self.0.lock().by_process_id.len()
    }

    /// Makes each present and future connection end once it is outside a transaction.
    pub fn drain_connections(&self) {
        let mut connections = self.0.lock();
        connections.is_draining = true;
        connections.by_process_id.values().for_each(|connection| connection.drain.cancel());
    }

    /// Cancels the running statement of the connection with `process_id`, if it has `cancel_key`.
    pub(super) fn cancel_statement(&self, process_id: i32, cancel_key: i32) {
        if let Some(connection) = self.0.lock().by_process_id.get(&process_id)
            && connection.cancel_key == cancel_key
        {
            connection.cancel_requests.send_replace(());
        }
    }

    /// Sends `signal` to the connection with `process_id`, and returns whether there is one.
    pub(super) fn signal_connection(
        &self,
        process_id: i32,
        signal: Signal,
        filter: RoleFilter,
    ) -> SqlResult<bool> {
        let connections = self.0.lock();
        let Some(connection) = connections.by_process_id.get(&process_id) else { return Ok(false) };
        if !filter.includes_role(connection.role) {
            let message =
                "permission denied: only a superuser can signal another role's connection";
            return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
        }
        match signal {
            Signal::Cancel => connection.cancel_requests.send_replace(()),
            Signal::Terminate => connection.termination.cancel(),
        }
        Ok(true)
    }

    /// Returns the rows of `pg_stat_activity` that pass `filter`, without the node.
    pub(super) fn list_rows(&self, filter: RoleFilter) -> Vec<Row> {
        let connections: Vec<_> = self.0.lock().by_process_id.values().cloned().collect();
        let build_row = |connection: &Arc<ConnectionState>| {
            let Activity { settings, state, statement, .. } = connection.activity.lock().clone();
            let (start_timestamp, text) = statement.unzip();
            vec![
                Value::Text(DATABASE_NAME.to_owned()),
                Value::Integer(connection.process_id.into()),
                Value::Text(settings.get_user().to_owned()),
                Value::Text(settings.get_application_name().to_owned()),
                Value::Text(connection.address.to_canonical().to_string()),
                Value::Integer(connection.start_timestamp),
                start_timestamp.map_or(Value::Null, Value::Integer),
                Value::Text(state.to_owned()),
                Value::Text(text.unwrap_or_default().to_string()),
            ]
        };
        connections
            .iter()
            .filter(|connection| filter.includes_role(connection.role))
            .map(build_row)
            .collect()
    }
}
