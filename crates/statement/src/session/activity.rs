//! Reports a session's statements to `pg_stat_activity` and `system.query_history`, and sends its
//! signals to other connections.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{AsArray, BooleanBuilder, RecordBatch};
use arrow::datatypes::Int32Type;
use chrono::Utc;
use futures::{StreamExt, TryStreamExt};
use rumordb_execution::NodeMetrics;
use rumordb_query::QueryUsage;
use rumordb_types::{SqlResult, SqlState};

use super::{BatchStream, BlockState, PreparedStatement, Session, Settings};
use crate::node::Node;
use crate::plan::Plan;
use crate::principal::Principal;
use crate::system::{self, ConnectionState, RoleFilter, Signal, StatementRecord};

/// A statement with a direct plan, such as an `INSERT` of a few rows, enters the history only if it
/// takes this long. A node runs thousands of them in a second.
const MIN_DIRECT_STATEMENT_DURATION: Duration = Duration::from_millis(100);

/// A session's entry in the node's connection registry, which lasts until this is dropped.
pub(super) struct ActivityReporter {
    node: Arc<Node>,
    connection: Arc<ConnectionState>,
    statement: Option<RunningStatement>,
}

struct RunningStatement {
    start_time: Instant,
    plan: Arc<Plan>,
    row_count: Option<i64>,
    usages: Vec<QueryUsage>,
}

impl ActivityReporter {
    pub fn new(
        node: Arc<Node>,
        principal: &Principal,
        address: IpAddr,
        settings: Arc<Settings>,
        connection_limit: Option<u32>,
    ) -> SqlResult<Self> {
        let role = principal.get_role_id();
        let node_id = node.replication.get_network().get_node_id();
        let connection =
            node.connections.add_connection(node_id, role, address, settings, connection_limit)?;
        Ok(Self { node, connection, statement: None })
    }

    /// Adds `usage`, of a query that the running statement has started, to that statement.
    pub fn add_usage(&mut self, usage: QueryUsage) {
        if let Some(statement) = &mut self.statement {
            statement.usages.push(usage);
        }
    }

    /// Returns the plan of the running statement.
    pub fn get_plan(&self) -> Option<&Arc<Plan>> {
        self.statement.as_ref().map(|statement| &statement.plan)
    }

    fn finish_statement(&mut self, error: Option<SqlState>) {
        let Some(statement) = self.statement.take() else { return };
        let duration = statement.start_time.elapsed();
        if statement.plan.is_direct() && duration < MIN_DIRECT_STATEMENT_DURATION {
            return;
        }
        let activity = self.connection.activity.lock().clone();
        let (start_timestamp, text) = activity.statement.unwrap_or_default();
        let mut usage = None;
        for (_, metrics) in statement.usages.iter().flat_map(QueryUsage::list_nodes) {
            *usage.get_or_insert_with(NodeMetrics::default) += metrics;
        }
        let record = StatementRecord {
            role: self.connection.role,
            process_id: self.connection.process_id,
            user: activity.settings.get_user().to_owned(),
            application_name: activity.settings.get_application_name().to_owned(),
            text,
            start_timestamp,
            duration,
            row_count: statement.row_count.filter(|_| error.is_none()),
            error,
            usage,
        };
        let node_count = self.node.replication.get_network().get_layout().nodes.len();
        self.node.query_history.add_record(record, node_count);
    }
}

impl Drop for ActivityReporter {
    fn drop(&mut self) {
        let state = match self.connection.termination.is_cancelled() {
            true => SqlState::ADMIN_SHUTDOWN,
            false => SqlState::QUERY_CANCELED,
        };
        self.finish_statement(Some(state));
        self.node.connections.remove_connection(self.connection.process_id);
    }
}

impl Session {
    /// Returns the state that the session shares with the node's connection registry.
    pub fn get_connection(&self) -> &Arc<ConnectionState> {
        &self.activity.connection
    }

    /// Reports that `statement` starts, which ends the previous one.
    pub fn report_statement_start(&mut self, statement: &PreparedStatement) {
        self.activity.finish_statement(None);
        let plan = statement.get_plan();
        self.activity.statement = Some(RunningStatement {
            start_time: Instant::now(),
            plan: plan.clone(),
            row_count: None,
            usages: Vec::new(),
        });
        let mut activity = self.activity.connection.activity.lock();
        activity.state = "active";
        activity.statement = Some((Utc::now().timestamp_micros(), plan.public_text.clone()));
    }

    /// Reports the command `tag` of the running statement, such as `INSERT 0 3`.
    pub fn report_command_tag(&mut self, tag: &str) {
        if let Some(statement) = &mut self.activity.statement {
            statement.row_count = tag.rsplit_once(' ').and_then(|(_, count)| count.parse().ok());
        }
    }

    /// Reports that the running statement, with any implicit commit, has ended or failed with `error`.
    pub fn report_statement_end(&mut self, error: Option<SqlState>) {
        if let Some((plan, state)) = self.activity.get_plan().zip(error) {
            self.audit_failure(&plan.text, state);
        }
        self.activity.finish_statement(error);
    }

    /// Reports that the session waits for the client's next request.
    pub fn report_idle_state(&mut self) {
        self.activity.finish_statement(None);
        let mut activity = self.activity.connection.activity.lock();
        activity.response_time = Instant::now();
        activity.settings = self.get_settings().clone();
        activity.state = match self.get_block_state() {
            BlockState::Implicit => "idle",
            BlockState::Open => "idle in transaction",
            BlockState::Failed => "idle in transaction (aborted)",
        };
    }

    /// Returns whose connections and statements the session may see: a superuser those of all roles.
    pub(super) fn get_role_filter(&self) -> RoleFilter {
        let catalog = self.node.replication.get_storage().get_catalog();
        let (access, principal) = (catalog.get_access_control(), self.get_principal());
        let role = principal.find_role(access).or(self.login_role.get_role_id());
        role.filter(|_| !principal.is_superuser(access)).map_or(RoleFilter::All, RoleFilter::Only)
    }

    /// Sends `signal` to each process id in the column with `index` of `batches`, and replaces the
    /// id with whether it names a connection.
    pub(super) fn send_signals(
        &self,
        batches: BatchStream,
        index: usize,
        signal: Signal,
    ) -> BatchStream {
        let (replication, filter) = (self.node.replication.clone(), self.get_role_filter());
        let signal_batch = move |batch: RecordBatch| {
            let replication = replication.clone();
            async move {
                let mut results = BooleanBuilder::new();
                for process_id in batch.column(index).as_primitive::<Int32Type>() {
                    results.append_option(match process_id {
                        Some(id) => {
                            Some(system::signal_connection(&replication, id, signal, filter).await?)
                        }
                        None => None,
                    });
                }
                let (schema, mut columns, _) = batch.into_parts();
                columns[index] = Arc::new(results.finish());
                let columns = schema.fields().iter().zip(columns);
                let columns = columns.map(|(field, column)| (field.name(), column, true));
                SqlResult::Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
            }
        };
        batches.and_then(signal_batch).boxed()
    }
}
