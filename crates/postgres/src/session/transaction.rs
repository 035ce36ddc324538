//! Transactions and savepoints.
//!
//! A transaction's writes stay in the session's memory until it commits, and then are one commit.
//! Its first read fixes the cut of all its reads.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use chrono::{DateTime, SubsecRound, Utc};
use pgwire::messages::response::TransactionStatus;
use rumordb_replication::CommitRequest;
use rumordb_storage::{CATALOG_TABLE_ID, Catalog, CatalogTable, Privilege};
use rumordb_types::{
    Clock, ColumnId, CommitId, Cut, Mutation, MutationBody, SqlError, SqlResult, SqlState,
    SystemClock, TableId, TableSchema, VersionVector,
};

use super::cursor::Cursors;
use super::replaced_tables::NameAssumptions;
use super::returned_rows::ReturnedRowUses;
use super::selections::EarlierReads;
use super::write_buffer::WriteBuffer;
use super::{Session, Settings};
use crate::node::convert_join_error;
use crate::parser::TransactionStatement;

/// How long a commit with DDL waits until all reachable nodes see it.
const DDL_VISIBILITY_TIMEOUT: Duration = Duration::from_secs(3);

/// The open transaction. Outside `BEGIN` it is the implicit one.
#[derive(Default)]
pub(super) struct Transaction {
    block: BlockState,
    start_time: Option<DateTime<Utc>>,
    /// Whether a statement other than `SET`, `SHOW` and the like has run.
    pub has_query: bool,
    /// Whether it has set a session token with `SET LOCAL`.
    pub has_local_token: bool,
    pub cut: Option<Cut>,
    /// Keeps `cut` readable after an expiry.
    pub cut_pin: Option<Arc<VersionVector>>,
    pub writes: WriteBuffer,
    /// The catalog with the transaction's own DDL, if it has any.
    pub catalog: Option<Arc<Catalog>>,
    /// The committed catalog to which `catalog` adds that DDL.
    pub catalog_base: Weak<Catalog>,
    /// A newest catalog of the transaction, and its restriction to `cut`.
    pub catalog_at_cut: Option<(Arc<Catalog>, Arc<Catalog>)>,
    /// The commits whose DDL its writes have tried to fetch. `None` before the first write.
    pub checked_commits: Option<VersionVector>,
    /// For some origins, the last sequence that its DDL has seen. The token has inherited later ones.
    pub last_seen_commits: Vec<CommitId>,
    /// Whether its first write has joined the writes of the client into the token.
    pub has_joined_client_writes: bool,
    /// A table that it has created, and that another has created too and then dropped or renamed.
    pub lost_creation: Option<String>,
    /// The tables that it has written and not changed since, as they were then.
    pub written_schemas: Vec<Arc<TableSchema>>,
    /// The names of the tables that it has truncated or altered, and that another has then replaced.
    pub replaced_names: Vec<String>,
    /// The columns for which its inserts have supplied values.
    pub supplied_columns: HashSet<ColumnId>,
    pub assumptions: NameAssumptions,
    pub returned_row_uses: ReturnedRowUses,
    /// The full names in its `DROP TABLE` statements, also those without a table.
    pub dropped_names: Vec<String>,
    /// The schemas that it has created.
    pub created_schemas: Vec<String>,
    /// The ids deleted from `system.conflicts`, each with the index of its mutation.
    pub deleted_conflicts: HashMap<u128, usize>,
    /// The error and the end time of the last read before a write, if that read has timed out.
    pub read_failure: Option<(SqlError, Instant)>,
    pub cursors: Cursors,
    /// The privilege ids of the tables with `ON COMMIT DROP`.
    pub tables_to_drop: Vec<TableId>,
    savepoints: Vec<Savepoint>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum BlockState {
    #[default]
    Implicit,
    Open,
    Failed,
}

struct Savepoint {
    written_schemas: Vec<Arc<TableSchema>>,
    name: String,
    mutation_count: usize,
    catalog: Option<Arc<Catalog>>,
    tables_to_drop: Vec<TableId>,
    dropped_names: Vec<String>,
    created_schemas: Vec<String>,
    settings: ScopedSettings,
}

/// The settings now, and after either end of the transaction.
#[derive(Clone)]
pub(super) struct ScopedSettings {
    pub current: Arc<Settings>,
    /// `current` without the effects of `SET LOCAL`.
    pub on_commit: Arc<Settings>,
    on_rollback: Arc<Settings>,
}

impl ScopedSettings {
    pub fn new(settings: Arc<Settings>) -> Self {
        Self { current: settings.clone(), on_commit: settings.clone(), on_rollback: settings }
    }
}

impl Transaction {
    pub fn get_savepoint_count(&self) -> usize {
        self.savepoints.len()
    }
}

impl Session {
    /// Records the arrival of a message from the client, as the value of `statement_timestamp()`.
    pub fn record_message_time(&mut self) {
        self.message_time = Utc::now().trunc_subsecs(6);
    }

    /// Returns the value of `now()`, which its first use in a transaction fixes.
    pub(super) fn get_transaction_time(&mut self) -> DateTime<Utc> {
        *self.transaction.start_time.get_or_insert(self.message_time)
    }

    /// Executes `statement` and returns its command tag. The future must not be dropped early.
    pub async fn execute_transaction_statement(
        &mut self,
        statement: TransactionStatement,
    ) -> SqlResult<&'static str> {
        match statement {
            TransactionStatement::Begin(modes) => {
                self.check_transaction_is_usable()?;
                if self.is_in_transaction_block() {
                    let message = "there is already a transaction in progress";
                    self.add_warning(SqlState::ACTIVE_SQL_TRANSACTION, message);
                }
                self.apply_settings(&modes, true)?;
                self.transaction.block = BlockState::Open;
                self.get_transaction_time();
                Ok("BEGIN")
            }
            TransactionStatement::Commit if self.transaction.block != BlockState::Failed => {
                self.warn_outside_transaction_block();
                self.commit_transaction().await.map(|()| "COMMIT")
            }
            TransactionStatement::Commit | TransactionStatement::Rollback => {
                self.warn_outside_transaction_block();
                self.roll_back_transaction();
                Ok("ROLLBACK")
            }
            TransactionStatement::Savepoint(name) => self.add_savepoint(name).map(|()| "SAVEPOINT"),
            TransactionStatement::Release(name) => {
                self.check_transaction_is_usable()?;
                let index = self.find_savepoint(&name)?;
                // As in PostgreSQL, the access mode that a savepoint has set ends with it.
                let was_read_only =
                    self.transaction.savepoints[index].settings.current.is_read_only();
                if self.get_settings().is_read_only() != was_read_only {
                    Arc::make_mut(&mut self.settings.current).keep_access_mode(was_read_only);
                }
                self.transaction.savepoints.truncate(index);
                self.transaction.cursors.release_savepoint(index);
                Ok("RELEASE")
            }
            TransactionStatement::RollbackTo(name) => {
                self.roll_back_to_savepoint(&name).map(|()| "ROLLBACK")
            }
        }
    }

    /// Commits unless a transaction block is open. The future must not be dropped early.
    pub async fn commit_implicit_transaction(&mut self) -> SqlResult<()> {
        if self.is_in_transaction_block() { Ok(()) } else { self.commit_transaction().await }
    }

    /// Discards an implicit transaction after an error, or marks the transaction block as failed.
    pub fn fail_transaction(&mut self) {
        if self.is_in_transaction_block() {
            self.transaction.block = BlockState::Failed;
            // Only `ROLLBACK TO` lets a failed transaction read again.
            if self.transaction.savepoints.is_empty() {
                (self.transaction.cut_pin, self.transaction.cursors) = Default::default();
            }
        } else {
            self.roll_back_transaction();
        }
    }

    /// Returns whether the session is between `BEGIN` and the end of that transaction.
    pub fn is_in_transaction_block(&self) -> bool {
        self.transaction.block != BlockState::Implicit
    }

    /// Returns the status that `ReadyForQuery` reports.
    pub fn get_transaction_status(&self) -> TransactionStatus {
        match self.transaction.block {
            BlockState::Implicit => TransactionStatus::Idle,
            BlockState::Open => TransactionStatus::Transaction,
            BlockState::Failed => TransactionStatus::Error,
        }
    }

    /// Fails if an earlier statement of the transaction block has failed.
    pub fn check_transaction_is_usable(&self) -> SqlResult<()> {
        if self.transaction.block != BlockState::Failed {
            return Ok(());
        }
        let message =
            "current transaction is aborted, commands ignored until end of transaction block";
        Err(SqlError::new(SqlState::IN_FAILED_SQL_TRANSACTION, message))
    }

    pub(super) fn check_transaction_is_writable(&self, command: &str) -> SqlResult<()> {
        if !self.get_settings().is_read_only() {
            return Ok(());
        }
        let message = format!("cannot execute {command} in a read-only transaction");
        Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message))
    }

    /// Adds `body` to the transaction, whose commit then depends on the creation of `table`.
    pub(super) fn buffer_writes(
        &mut self,
        table: &CatalogTable,
        mut body: MutationBody,
    ) -> SqlResult<()> {
        if matches!(&body, MutationBody::Operations(operations) if operations.is_empty()) {
            return Ok(());
        }
        if !self.has_privilege(table, Privilege::Update) {
            body.forbid_replacement();
        }
        self.join_local_client_token();
        self.join_token(&table.creation);
        let schemas = &mut self.transaction.written_schemas;
        if schemas.iter().all(|schema| schema.name != table.name) {
            schemas.push(table.schema.clone());
        }
        let mutation = Mutation { schema: table.stored_schema.clone(), body };
        self.check_written_columns_exist(table, &mutation)?;
        self.transaction.writes.add_mutation(&self.node, mutation)
    }

    /// Drops the tables with `ON COMMIT DROP`, so that the commit has neither them nor their rows.
    fn drop_transaction_tables(&mut self) -> SqlResult<()> {
        let tables = std::mem::take(&mut self.transaction.tables_to_drop);
        match tables.is_empty() {
            true => Ok(()),
            false => self.drop_temporary_relations(|table| tables.contains(&table.privilege_id)),
        }
    }

    async fn commit_transaction(&mut self) -> SqlResult<()> {
        let cleanup_validity = self.check_cleanup_targets().await;
        let validity = (self.rebase_transaction_catalog())
            .and(cleanup_validity)
            .and(self.check_new_tables_are_unchanged())
            .and(self.check_ddl_targets())
            .and_then(|()| self.drop_transaction_tables());
        // `writes` keeps its memory reserved, and `cut_pin` delays purges, until the commit has ended.
        let Transaction {
            mut writes,
            catalog,
            cut,
            has_joined_client_writes,
            dropped_names,
            created_schemas,
            cut_pin: _cut_pin,
            assumptions,
            mut returned_row_uses,
            block,
            ..
        } = std::mem::take(&mut self.transaction);
        validity.and(self.check_schemas_are_new(&created_schemas))?;
        let returned_values = returned_row_uses.take_results(&writes);
        let (mut mutations, mut ddl) = (writes.take_mutations(), None);
        let mut _registration = None;
        if let Some(catalog) = &catalog {
            let names = self.script_steps.dropped_names.iter().chain(&dropped_names);
            let dropped_names = Vec::from_iter(names.map(String::as_str));
            let time =
                self.token.timestamp.compute_successor(self.node.replication.get_cluster_time().0);
            let first_loads =
                catalog.finish_transaction(&mut mutations, &dropped_names, rand::random(), time)?;
            Box::pin(self.check_keys_are_new_at_cut(&first_loads, &mutations, cut.as_ref()))
                .await?;
            _registration = Some(self.register_first_loads(&first_loads)?);
            self.script_steps.record_reloads(&mutations);
            catalog
                .retire_removed_generations(&mut mutations, SystemClock.get_unix_microseconds())?;
            let entries =
                mutations.iter().filter(|mutation| mutation.schema.id == CATALOG_TABLE_ID);
            ddl = Some(Vec::from_iter(entries.cloned())).filter(|entries| !entries.is_empty());
        }
        if !mutations.is_empty() {
            let has_client_writes = has_joined_client_writes && block == BlockState::Implicit;
            self.prepare_client_commit(has_client_writes).await;
            let mut earlier_reads = EarlierReads::default();
            if returned_row_uses.has_overwrites() {
                let (uses, cut) = (&returned_row_uses, cut.as_ref());
                Box::pin(self.compare_returned_values(uses, cut, &mut earlier_reads)).await;
            }
            let returned_cut =
                cut.as_ref().filter(|_| !returned_values.is_empty()).map(|cut| cut.vector.clone());
            let read_cut = self.choose_conflict_cut(cut, &mutations, &mut earlier_reads).await;
            let read_cut = earlier_reads.build_read_cut(&mutations, read_cut, &self.token.vector);
            self.returned_rows.apply_mutations(&mutations);
            let request = CommitRequest {
                client: self.client,
                token: self.token.clone(),
                read_cut,
                mutations,
                metadata: assumptions.describe_name_use().build_metadata(),
            };
            let receipt = self.commit_after_client_writes(request).await;
            let receipt = receipt.inspect_err(|_| self.returned_rows.clear_values())?;
            self.token = receipt.token;
            self.last_commit = Some(receipt.id);
            let token = &self.token.vector;
            self.returned_rows.record_commit(receipt.id, returned_values, returned_cut, token);
        }
        drop(writes);
        self.script_steps.record_drops(dropped_names, catalog.as_deref());
        self.settings = ScopedSettings::new(self.settings.on_commit.clone());
        if let Some(mutations) = ddl {
            Box::pin(self.publish_ddl(mutations)).await;
        }
        Ok(())
    }

    /// Makes the last commit's DDL, `mutations`, apply at this node at once, also if its replicas lag,
    /// and waits for the other nodes.
    async fn publish_ddl(&mut self, mutations: Vec<Mutation>) {
        let replication = &self.node.replication;
        if let Some(id) = self.last_commit {
            let (storage, token) = (replication.get_storage().clone(), self.token.clone());
            let addition = tokio::task::spawn_blocking(move || {
                storage.add_committed_ddl(id, &token, &mutations)
            });
            if let Err(error) = addition.await.map_err(convert_join_error).flatten() {
                tracing::warn!(%error, "cannot add committed DDL to the catalog");
            }
        }
        self.wait_for_ddl_visibility().await;
    }

    /// Waits until all reachable nodes have the DDL in the token.
    pub(super) async fn wait_for_ddl_visibility(&mut self) {
        let replication = &self.node.replication;
        let visibility = replication.wait_until_visible(&self.token, DDL_VISIBILITY_TIMEOUT).await;
        if let Err(error) = visibility {
            self.add_notice(format!(
                "the change is committed, but not yet visible at every node: {error}"
            ));
        }
        self.synchronize_catalog().await;
    }

    fn roll_back_transaction(&mut self) {
        self.transaction = Transaction::default();
        self.settings = ScopedSettings::new(self.settings.on_rollback.clone());
    }

    fn add_savepoint(&mut self, name: String) -> SqlResult<()> {
        self.check_transaction_is_usable()?;
        self.check_transaction_block_is_open("savepoints")?;
        let Transaction { writes, catalog, .. } = &self.transaction;
        let (mutation_count, catalog) = (writes.get_mutation_count(), catalog.clone());
        self.transaction.savepoints.push(Savepoint {
            written_schemas: self.transaction.written_schemas.clone(),
            name,
            mutation_count,
            catalog,
            tables_to_drop: self.transaction.tables_to_drop.clone(),
            dropped_names: self.transaction.dropped_names.clone(),
            created_schemas: self.transaction.created_schemas.clone(),
            settings: self.settings.clone(),
        });
        Ok(())
    }

    fn roll_back_to_savepoint(&mut self, name: &str) -> SqlResult<()> {
        let index = self.find_savepoint(name)?;
        let transaction = &mut self.transaction;
        transaction.savepoints.truncate(index + 1);
        transaction.cursors.roll_back_to_savepoint(index);
        let savepoint = &transaction.savepoints[index];
        transaction.writes.truncate_mutations(savepoint.mutation_count);
        transaction.assumptions.truncate_mutations(savepoint.mutation_count);
        transaction.returned_row_uses.truncate_mutations(savepoint.mutation_count);
        self.selections.record_savepoint_rollback();
        transaction.deleted_conflicts.retain(|_, index| *index < savepoint.mutation_count);
        transaction.catalog = savepoint.catalog.clone();
        transaction.catalog_base = Weak::new();
        transaction.lost_creation = None;
        transaction.written_schemas.clone_from(&savepoint.written_schemas);
        transaction.tables_to_drop.clone_from(&savepoint.tables_to_drop);
        transaction.dropped_names.clone_from(&savepoint.dropped_names);
        transaction.created_schemas.clone_from(&savepoint.created_schemas);
        transaction.block = BlockState::Open;
        self.settings = savepoint.settings.clone();
        Ok(())
    }

    fn find_savepoint(&self, name: &str) -> SqlResult<usize> {
        self.check_transaction_block_is_open("savepoints")?;
        self.transaction.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(
            || {
                let message = format!("savepoint \"{name}\" does not exist");
                SqlError::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, message)
            },
        )
    }

    pub(super) fn check_transaction_block_is_open(&self, feature: &str) -> SqlResult<()> {
        if self.is_in_transaction_block() {
            return Ok(());
        }
        let message = format!("{feature} can only be used in transaction blocks");
        Err(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message))
    }

    fn warn_outside_transaction_block(&mut self) {
        if !self.is_in_transaction_block() {
            self.add_warning(
                SqlState::NO_ACTIVE_SQL_TRANSACTION,
                "there is no transaction in progress",
            );
        }
    }
}
