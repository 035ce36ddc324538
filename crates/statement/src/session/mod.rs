//! The state of one connection, and the execution of its statements.

mod activity;
mod alteration;
mod audit;
mod authorization;
mod backup;
mod bulk;
mod catalog;
mod catalog_limits;
mod changes;
mod check;
mod conflict_deletion;
mod control;
mod copy_races;
mod copy_reads;
mod copy_update;
mod current_role;
mod cursor;
mod cut;
mod ddl;
mod ddl_order;
mod default_privileges;
mod defaults;
mod first_catalog;
pub(crate) mod functions;
mod identity;
mod indexes;
mod insert;
mod key_list;
mod late_input;
mod listed_catalog;
mod materialized_views;
mod memberships;
mod memory;
mod merge;
mod missing_ddl;
mod modify;
mod outcome;
mod own_writes;
mod parquet_export;
mod preparation;
mod read;
mod read_tracking;
mod recycle_bin;
mod redefinition;
mod regressed_rows;
mod replaced_tables;
mod restore;
mod retention;
mod retry;
mod rewrite;
mod role_settings;
mod roles;
mod row_size;
mod row_writer;
mod scan_columns;
mod scan_conditions;
mod scan_results;
mod schemas;
mod search_path;
mod settings;
mod skipped_writes;
mod snapshot;
mod staging;
mod staleness;
mod statement_memory;
mod stores;
mod table_copy;
mod temporary;
mod token_catalog;
mod transaction;
mod transaction_catalog;
mod vacuum;
mod views;
mod write_summary;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use chrono::{DateTime, Utc};
use rumordb_catalog::CatalogTable;
use rumordb_query::QueryUsage;
use rumordb_transaction::{DdlHistory, ReadSet, Transaction};
use rumordb_types::hash::hash_bytes;
use rumordb_types::{ClientId, CommitId, Cut, Layout, SqlResult, SqlState, VersionVector};

use self::activity::ActivityReporter;
use self::catalog::CatalogSyncState;
use self::cut::ClientWriteState;
use self::identity::ScopedClient;
use self::missing_ddl::MissingDdl;
use self::read_tracking::SessionClock;
use self::search_path::CachedSearchPath;
use self::snapshot::Snapshot;
pub use self::stores::FeedRounds;
use self::token_catalog::TokenCatalog;
use self::transaction::{ScopedSettings, TransactionScope};
use crate::node::Node;
use crate::parser::syntax::build_undefined_parameter_error;
use crate::parser::{BackupCall, ControlStatement};
use crate::plan::{Bindings, InsertSource, Plan, PlanKind};
use crate::principal::Principal;
use crate::values::Argument;

pub use authorization::QueryReads;
pub use backup::describe_backup_call;
pub use control::describe_show;
pub use memory::poll_for_memory;
pub use outcome::{BatchStream, Notice, Outcome, RowSource, Rows};
pub use parquet_export::encode_parquet;
pub use preparation::{PreparedStatement, UnparsedStatement};
pub use row_writer::write_task_rows;
pub use settings::Settings;
pub use statement_memory::{MemoryShare, StatementMemory};
pub use temporary::{TemporarySchemas, run_temporary_table_cleanup};
pub use transaction::BlockState;

/// The values of a statement's parameters, which its work on other threads shares.
type Arguments = Arc<Vec<Argument>>;

/// One client's token, settings and open transaction.
pub struct Session {
    node: Arc<Node>,
    /// Checks of privileges use [`Self::get_principal`] instead.
    login_role: Principal,
    activity: ActivityReporter,
    /// The identity by role and source address, unless the session has set a token.
    client: Option<ClientId>,
    scoped_client: ScopedClient,
    /// What the session has written or read.
    token: Cut,
    token_catalog: TokenCatalog,
    missing_ddl: MissingDdl,
    ddl_history: DdlHistory,
    known_writes: copy_reads::KnownWrites,
    client_writes: ClientWriteState,
    catalog_sync: CatalogSyncState,
    snapshot: Snapshot,
    cached_search_path: CachedSearchPath,
    /// The name of the schema of its temporary tables, once it has created one.
    temporary_schema: Option<String>,
    settings: ScopedSettings,
    /// The settings after the start-up message, to which `RESET` returns.
    initial_settings: Arc<Settings>,
    transaction: Transaction,
    scope: TransactionScope,
    cursors: cursor::Cursors,
    /// Whether the running statement is one of several in a query string.
    pub is_in_implicit_block: bool,
    query_reads: Option<Arc<QueryReads>>,
    read_set: ReadSet,
    read_set_memory: MemoryShare,
    /// The arrival of the latest message from the client.
    message_time: DateTime<Utc>,
    late_input: Option<Box<late_input::LateInput>>,
    notices: Vec<Notice>,
    staleness: staleness::StalenessState,
    last_cut: Option<VersionVector>,
    last_usage: Option<QueryUsage>,
    /// The layout of the session's last backup. The reference keeps its replicas.
    backup_layout: Option<Arc<Layout>>,
    gateway_state: Option<Box<stores::GatewayState>>,
}

impl Session {
    /// Starts the session of the client at `address`, with the `parameters` of its start-up message.
    pub fn start(
        node: Arc<Node>,
        principal: Principal,
        address: IpAddr,
        parameters: BTreeMap<String, String>,
    ) -> SqlResult<Self> {
        let user = parameters.get("user").cloned().unwrap_or_default();
        let identity = format!("{user}\0{}", address.to_canonical());
        let client = Some(ClientId(hash_bytes(identity.as_bytes())));
        let catalog = node.replication.get_storage().get_catalog();
        let access = catalog.get_access_control();
        let settings = Arc::new(role_settings::build_role_settings(access, &principal, user)?);
        let limit = role_settings::find_connection_limit(access, &principal);
        let mut session = Self {
            activity: ActivityReporter::new(
                node.clone(),
                &principal,
                address,
                settings.clone(),
                limit,
            )?,
            node,
            login_role: principal,
            client,
            scoped_client: ScopedClient::new(client),
            token: Cut::default(),
            token_catalog: TokenCatalog::default(),
            missing_ddl: MissingDdl::default(),
            ddl_history: DdlHistory::default(),
            known_writes: Default::default(),
            client_writes: ClientWriteState::default(),
            catalog_sync: CatalogSyncState::default(),
            snapshot: Snapshot::default(),
            cached_search_path: CachedSearchPath::default(),
            temporary_schema: None,
            settings: ScopedSettings::new(settings.clone()),
            initial_settings: settings,
            transaction: Transaction::default(),
            scope: TransactionScope::default(),
            cursors: cursor::Cursors::default(),
            is_in_implicit_block: false,
            query_reads: None,
            read_set: ReadSet::new(Arc::new(SessionClock(Instant::now()))),
            read_set_memory: None,
            message_time: DateTime::UNIX_EPOCH,
            late_input: None,
            notices: Vec::new(),
            staleness: Default::default(),
            last_cut: None,
            last_usage: None,
            backup_layout: None,
            gateway_state: None,
        };
        session.assume_default_role();
        session.apply_startup_parameters(parameters)?;
        session.scoped_client = ScopedClient::new(session.client);
        Ok(session)
    }

    /// Executes `statement`, which does not start or end a transaction, up to its first row.
    ///
    /// DML buffers its writes as its last step. DDL that fails can have some, until the rollback.
    pub async fn execute_statement(
        &mut self,
        statement: &PreparedStatement,
        arguments: Vec<Argument>,
    ) -> SqlResult<Outcome> {
        self.check_transaction_is_usable()?;
        if !statement.observes_commits() {
            self.end_local_client();
        }
        self.start_snapshot();
        self.missing_ddl.unanswered_nodes = None;
        self.query_reads = None;
        if let Some((_, reads_rows)) = find_write_target(&statement.get_plan().kind) {
            self.node.replication.check_serving()?;
            self.pin_cuts();
            self.fetch_ddl_before_write(reads_rows).await?;
        }
        let arguments = Arc::new(arguments);
        let mut retry = self.start_cut_retry();
        loop {
            let plan = self.get_current_plan(statement).await?;
            if needs_serving_node(&plan.kind) {
                self.node.replication.check_serving()?;
            }
            let mutation_count = self.transaction.writes.get_mutation_count();
            let savepoint = matches!(plan.kind, PlanKind::Ddl(_)).then(|| self.create_savepoint());
            let result = self.execute_plan(&plan, &arguments).await;
            if let Ok(Outcome::Rows(_)) = result
                && let Some((table, _)) = find_write_target(&plan.kind)
            {
                self.record_returned_table(table);
            }
            if result.is_ok() && audit::is_audited(&plan.kind) {
                Box::pin(self.audit_statement(plan.clone(), mutation_count)).await?;
            }
            match result {
                Err(error) if retry.allows_write_restart(&error) => {
                    savepoint.inspect(|savepoint| self.restore_savepoint(savepoint));
                    Box::pin(self.prepare_write_restart(&error)).await;
                }
                // DDL that has changed the catalog would conflict with itself in a second attempt.
                result if self.transaction.writes.get_mutation_count() > mutation_count => {
                    return result;
                }
                Err(error) if Box::pin(self.prepare_retry(&error, &plan, &mut retry)).await? => {}
                Err(error) => return Err(self.finish_cut_retry(error, retry)),
                result => return result,
            }
        }
    }

    /// Returns the node that the session runs on.
    pub fn get_node(&self) -> &Node {
        &self.node
    }

    /// Returns the id of the session's last commit.
    pub fn get_last_commit(&self) -> Option<CommitId> {
        self.read_set.get_last_commit()
    }

    /// Returns the settings in effect.
    pub fn get_settings(&self) -> &Arc<Settings> {
        &self.settings.current
    }

    /// Removes and returns the notices that the client has not received.
    pub fn take_notices(&mut self) -> Vec<Notice> {
        self.notices.retain(|notice| self.settings.current.allows_message(notice.is_warning()));
        std::mem::take(&mut self.notices)
    }

    async fn execute_plan(&mut self, plan: &Plan, arguments: &Arguments) -> SqlResult<Outcome> {
        self.authorize_plan(&plan.kind)?;
        // The constants of a write follow its arguments, so a missing one must not be looked up.
        if matches!(plan.kind, PlanKind::Insert(_) | PlanKind::Modify(_) | PlanKind::Merge(_))
            && plan.parameter_count > arguments.len()
        {
            return Err(build_undefined_parameter_error(&format!("${}", plan.parameter_count)));
        }
        // The writes of a store name their tables, so a reload of its copy does not affect them.
        if self.node.store.is_some() {
            self.prepare_till_statement(&plan.kind).await?;
        } else if let Some((table, _)) = find_write_target(&plan.kind) {
            self.check_write_target(table).await?;
            if !self.scope.copies.rewritten_tables.is_empty() {
                Box::pin(self.check_write_to_copy(&plan.kind)).await?;
            }
        }
        self.scope.has_query |=
            !matches!(plan.kind, PlanKind::Empty | PlanKind::Transaction(_) | PlanKind::Control(_));
        let mutation_count = self.transaction.writes.get_mutation_count();
        if let Some(table) = self.record_statement_start(&plan.kind) {
            Box::pin(self.check_copy_sources(table)).await;
        }
        match &plan.kind {
            PlanKind::Empty | PlanKind::Transaction(_) => Ok(Outcome::Completed(String::new())),
            PlanKind::Control(statement) => Box::pin(self.execute_control(statement)).await,
            PlanKind::Ddl(plan) => Box::pin(self.execute_ddl(plan, arguments)).await,
            PlanKind::Store(statement) => {
                Box::pin(self.execute_store_statement(statement, arguments)).await
            }
            PlanKind::Query(query, lookup) => {
                Box::pin(self.execute_query(query, lookup.as_ref(), arguments)).await
            }
            PlanKind::Insert(insert) => {
                let outcome = self.execute_insert(insert, arguments).await?;
                self.record_statement_write(&plan.kind, mutation_count);
                Ok(outcome)
            }
            PlanKind::Modify(modify) => {
                let outcome = Box::pin(self.execute_modify(modify, arguments)).await?;
                self.record_statement_write(&plan.kind, mutation_count);
                self.record_cleanup(modify, mutation_count);
                Ok(outcome)
            }
            PlanKind::Merge(merge) => {
                let outcome = Box::pin(self.execute_merge(merge, arguments)).await?;
                self.record_statement_write(&plan.kind, mutation_count);
                Ok(outcome)
            }
            PlanKind::DeleteConflicts(query) => {
                Box::pin(self.delete_conflicts(query, arguments)).await
            }
            PlanKind::CancelQueries(query) => Box::pin(self.cancel_queries(query, arguments)).await,
            PlanKind::DeclareCursor(declaration, query) => {
                Box::pin(self.declare_cursor(declaration, query, arguments)).await
            }
            PlanKind::Fetch(statement) => Box::pin(self.fetch_rows(statement)).await,
            PlanKind::LockTables(names) => Box::pin(self.lock_tables(names)).await,
            PlanKind::CopyIn(plan) => {
                self.check_transaction_is_writable("COPY FROM")?;
                self.record_new_input();
                Ok(Outcome::CopyIn(plan.clone()))
            }
            PlanKind::CopyOut(query, format) => {
                let rows = self.run_query(query, arguments, Vec::new()).await?;
                Ok(Outcome::CopyOut(Rows { command: "COPY", ..rows }, format.clone()))
            }
        }
    }

    fn build_bindings<'a>(&mut self, arguments: &'a [Argument]) -> Bindings<'a> {
        let transaction_timestamp = self.get_transaction_time().timestamp_micros();
        let time_zone = self.get_settings().get_time_zone();
        // A store has no node id in the cluster, so its values would not be unique.
        let id_generator = self.node.store.is_none().then(|| self.node.id_generator.clone());
        Bindings { arguments, transaction_timestamp, time_zone, id_generator, excluded_row: &[] }
    }

    fn add_notice(&mut self, message: impl Into<String>) {
        self.notices
            .push(Notice { state: SqlState::SUCCESSFUL_COMPLETION, message: message.into() });
    }

    fn add_warning(&mut self, state: SqlState, message: impl Into<String>) {
        self.notices.push(Notice { state, message: message.into() });
    }
}

/// Returns the table that `plan` writes, and whether the statement reads stored rows first.
fn find_write_target(plan: &PlanKind) -> Option<(&Arc<CatalogTable>, bool)> {
    match plan {
        PlanKind::Insert(insert) => {
            let has_query = matches!(insert.source, InsertSource::Query { .. });
            Some((&insert.table, has_query || insert.on_conflict.is_some()))
        }
        PlanKind::Modify(modify) => Some((&modify.table, true)),
        PlanKind::Merge(merge) => Some((&merge.table, true)),
        PlanKind::CopyIn(copy) => Some((&copy.mapping.table, copy.updates_existing_rows())),
        _ => None,
    }
}

/// Returns whether a node that leaves the cluster refuses `plan`. Its clients can still fetch their
/// tokens and end their transactions, and a running backup can read its replicas.
fn needs_serving_node(plan: &PlanKind) -> bool {
    match plan {
        PlanKind::Control(statement) => matches!(
            statement,
            ControlStatement::WaitUntilVisible
                | ControlStatement::Backup(BackupCall::Start)
                | ControlStatement::Bootstrap
                | ControlStatement::ChangeLayout(_)
        ),
        PlanKind::Transaction(_) | PlanKind::Fetch(_) => false,
        _ => true,
    }
}
