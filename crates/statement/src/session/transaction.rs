//! Transactions and savepoints.
//!
//! A transaction's writes stay in the session's memory until it commits, and then are one commit.
//! Its first read fixes the cut of all its reads.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use chrono::{DateTime, SubsecRound, Utc};
use rumordb_catalog::{CATALOG_TABLE_ID, Catalog, CatalogTable, Privilege};
use rumordb_replication::service::convert_join_error;
use rumordb_transaction::{Reservation, Savepoint};
use rumordb_types::{
    Clock, CommitId, Mutation, MutationBody, SqlError, SqlResult, SqlState, SystemClock, TableId,
    VersionVector,
};

use super::copy_races::CopyScope;
use super::read_tracking::ReplicaReader;
use super::staging::StagedGeneration;
use super::stores::StoreScope;
use super::{Session, Settings};
use crate::audit_log::AuditRecord;
use crate::parser::TransactionStatement;

/// How long a commit with DDL waits until all reachable nodes see it.
const DDL_VISIBILITY_TIMEOUT: Duration = Duration::from_secs(3);

/// The state of a session that ends with its open transaction. Outside `BEGIN` that is the implicit one.
#[derive(Default)]
pub(super) struct TransactionScope {
    block: BlockState,
    start_time: Option<DateTime<Utc>>,
    /// Whether a statement other than `SET`, `SHOW` and the like has run.
    pub has_query: bool,
    /// Whether it has set a session token with `SET LOCAL`.
    pub has_local_token: bool,
    /// Keeps its cut readable after an expiry.
    pub cut_pin: Option<Arc<VersionVector>>,
    /// The catalog with the transaction's own DDL, if it has any.
    pub catalog: Option<Arc<Catalog>>,
    /// The committed catalog to which `catalog` adds that DDL.
    pub catalog_base: Weak<Catalog>,
    /// A newest catalog of the transaction, and its restriction to its cut.
    pub catalog_at_cut: Option<(Arc<Catalog>, Arc<Catalog>)>,
    /// The commits whose DDL its writes have tried to fetch. `None` before the first write.
    pub checked_commits: Option<VersionVector>,
    /// For some origins, the last sequence that its DDL has seen. The token has inherited later ones.
    pub last_seen_commits: Vec<CommitId>,
    /// Whether the token has the writes that the client had made when it sent its latest input.
    pub has_joined_client_writes: bool,
    /// The catalog whose relations it has listed without a cut, until a read has compared the two.
    pub listed_catalog: Option<Arc<Catalog>>,
    /// The full names in its `DROP TABLE` statements, also those without a table.
    pub dropped_names: Vec<String>,
    /// The schemas that it has created.
    pub created_schemas: Vec<String>,
    /// The ids deleted from `system.conflicts`, each with the index of its mutation.
    pub deleted_conflicts: HashMap<u128, usize>,
    /// The error and the end time of the last read before a write, if that read has timed out.
    pub read_failure: Option<(SqlError, Instant)>,
    /// The privilege ids of the tables with `ON COMMIT DROP`.
    pub tables_to_drop: Vec<TableId>,
    pub copies: CopyScope,
    /// The generation and the size in the commit of each of its first mutations.
    pub encoded_sizes: Vec<(TableId, usize)>,
    pub store: StoreScope,
    /// The generations that its large writes have filled, also those of discarded statements.
    pub staged_generations: Vec<StagedGeneration>,
    /// The records of its DDL, each with the index of its first mutation.
    pub audit_records: Vec<(usize, AuditRecord)>,
    /// Each with its name, and with the bytes of it and all earlier ones.
    savepoints: Vec<(String, Arc<SessionSavepoint>, usize)>,
    savepoint_reservation: Reservation,
}

/// Whether a session is in a transaction block.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum BlockState {
    /// Outside `BEGIN`.
    #[default]
    Implicit,
    /// After `BEGIN`.
    Open,
    /// After `BEGIN` and an error.
    Failed,
}

/// A state of the open transaction to which the session can return.
pub(super) struct SessionSavepoint {
    state: Savepoint,
    catalog: Option<Arc<Catalog>>,
    tables_to_drop: Vec<TableId>,
    dropped_names: Vec<String>,
    created_schemas: Vec<String>,
    settings: ScopedSettings,
}

impl SessionSavepoint {
    /// Returns the approximate size in memory, without what it shares with `previous`.
    fn measure_size(&self, previous: Option<&Self>) -> usize {
        let names = self.dropped_names.iter().chain(&self.created_schemas);
        let measure_settings = |get_settings: fn(&ScopedSettings) -> &Arc<Settings>| {
            let settings = get_settings(&self.settings);
            let is_shared =
                previous.is_some_and(|other| Arc::ptr_eq(get_settings(&other.settings), settings));
            if is_shared { 0 } else { settings.measure_size() }
        };
        size_of::<Self>()
            + self.state.measure_heap_size()
            + size_of_val(&self.tables_to_drop[..])
            + names.map(|name| size_of::<String>() + name.len()).sum::<usize>()
            + measure_settings(|settings| &settings.current)
            + measure_settings(|settings| &settings.on_commit)
    }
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

impl TransactionScope {
    pub fn get_savepoint_count(&self) -> usize {
        self.savepoints.len()
    }
}

impl Session {
    /// Records the arrival of a message from the client, as the value of `statement_timestamp()`.
    pub fn record_message_time(&mut self) {
        self.message_time = Utc::now().trunc_subsecs(6);
    }

    /// Records that the client may have sent further input after another of its writes was acknowledged.
    pub fn record_new_input(&mut self) {
        self.scope.has_joined_client_writes = false;
    }

    /// Returns the value of `now()`, which its first use in a transaction fixes.
    pub(super) fn get_transaction_time(&mut self) -> DateTime<Utc> {
        *self.scope.start_time.get_or_insert(self.message_time)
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
                self.scope.block = BlockState::Open;
                self.get_transaction_time();
                Ok("BEGIN")
            }
            TransactionStatement::Commit if self.scope.block != BlockState::Failed => {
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
                let was_read_only = self.scope.savepoints[index].1.settings.current.is_read_only();
                if self.get_settings().is_read_only() != was_read_only {
                    Arc::make_mut(&mut self.settings.current).keep_access_mode(was_read_only);
                }
                self.truncate_savepoints(index);
                self.cursors.release_savepoint(index);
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
            self.scope.block = BlockState::Failed;
            // Only `ROLLBACK TO` lets a failed transaction read again.
            if self.scope.savepoints.is_empty() {
                self.scope.cut_pin = None;
                self.cursors.end_transaction();
            }
        } else {
            self.roll_back_transaction();
        }
    }

    /// Returns whether the session is between `BEGIN` and the end of that transaction.
    pub fn is_in_transaction_block(&self) -> bool {
        self.scope.block != BlockState::Implicit
    }

    /// Returns the state of the transaction block.
    pub fn get_block_state(&self) -> BlockState {
        self.scope.block
    }

    /// Fails if an earlier statement of the transaction block has failed.
    pub fn check_transaction_is_usable(&self) -> SqlResult<()> {
        if self.scope.block != BlockState::Failed {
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
        self.check_till_writes(table, &body)?;
        if self.node.store.is_some() || !self.has_privilege(table, Privilege::Update) {
            body.forbid_replacement();
        }
        self.join_local_client_token();
        self.join_token(&table.creation);
        self.transaction.validator.record_written_schema(table);
        let mutation = Mutation { schema: table.stored_schema.clone(), body };
        self.check_written_columns_exist(table, &mutation)?;
        self.transaction.writes.add_mutation(&self.node, mutation)
    }

    /// Drops the tables with `ON COMMIT DROP`, so that the commit has neither them nor their rows.
    fn drop_transaction_tables(&mut self) -> SqlResult<()> {
        let tables = std::mem::take(&mut self.scope.tables_to_drop);
        match tables.is_empty() {
            true => Ok(()),
            false => self.drop_temporary_relations(|table| tables.contains(&table.privilege_id)),
        }
    }

    async fn commit_transaction(&mut self) -> SqlResult<()> {
        let cleanup_validity = self.check_cleanup_targets().await;
        let mut rewrite_validity = self.guard_changed_tables().await;
        let mut copies = std::mem::take(&mut self.scope.copies);
        // A copy of a busy table fails here, before its fence delays the writers.
        if rewrite_validity.is_ok() && !copies.rewritten_tables.is_empty() {
            rewrite_validity =
                Box::pin(self.check_rewritten_tables(&copies.rewritten_tables)).await;
        }
        let catalog_validity = match self.rebase_transaction_catalog() {
            Ok(()) => self.check_name_claims().await,
            error => error,
        };
        let validity = catalog_validity
            .and(cleanup_validity)
            .and(rewrite_validity)
            .and(self.transaction.validator.check_new_tables_are_unchanged())
            .and(self.transaction.validator.check_ddl_targets(&self.get_committed_catalog()))
            .and_then(|()| self.drop_transaction_tables());
        // `commit` keeps its memory reserved, and `cut_pin` delays purges, until the commit has ended.
        let TransactionScope {
            catalog,
            has_joined_client_writes,
            dropped_names,
            created_schemas,
            cut_pin: _cut_pin,
            mut staged_generations,
            block,
            audit_records,
            store: store_scope,
            ..
        } = std::mem::take(&mut self.scope);
        let holdable_cursors = self.cursors.end_transaction();
        let transaction = std::mem::take(&mut self.transaction);
        validity.and(self.check_schemas_are_new(&created_schemas))?;
        let mut commit = transaction.start_commit();
        let (mutations, mut ddl, mut _registration) = (&mut commit.mutations, None, None);
        let mut fence = None;
        if let Some(catalog) = &catalog {
            // A large write may have committed since the statements.
            mutations
                .iter_mut()
                .try_for_each(|ddl| catalog.exclude_staged_rows_from_removals(ddl))?;
            let committed = self.get_committed_catalog();
            let mut names = self.ddl_history.list_reloaded_names([catalog, &committed], mutations);
            names.extend(dropped_names.iter().map(String::as_str));
            let time =
                self.token.timestamp.compute_successor(self.node.replication.get_cluster_time().0);
            let first_loads =
                catalog.finish_transaction(mutations, &names, rand::random(), time)?;
            Box::pin(self.check_keys_are_new_at_cut(&first_loads, mutations, commit.cut.as_ref()))
                .await?;
            _registration = Some(self.register_first_loads(&first_loads)?);
            self.check_new_tables_keep_rows(catalog, mutations)?;
            self.ddl_history.record_reloads(mutations);
            Box::pin(self.prepare_adoptions(&mut staged_generations, mutations)).await?;
            fence = Box::pin(self.fence_copies(&mut copies, &first_loads, mutations)).await?;
            Box::pin(self.add_retention_bounds([catalog, &committed], &copies, mutations)).await?;
            self.read_set.record_own_ddl(&committed, catalog);
            self.record_copied_rows(&committed, &copies, mutations);
            catalog.retire_removed_generations(mutations, SystemClock.get_unix_microseconds())?;
            let entries =
                mutations.iter().filter(|mutation| mutation.schema.id == CATALOG_TABLE_ID);
            ddl = Some(Vec::from_iter(entries.cloned())).filter(|entries| !entries.is_empty());
        }
        if let Some(store) = self.node.store.clone().filter(|_| !mutations.is_empty()) {
            Box::pin(self.commit_at_store(store, commit, store_scope)).await?;
        } else if !mutations.is_empty() {
            let has_client_writes = has_joined_client_writes && block == BlockState::Implicit;
            let is_audited = !audit_records.is_empty();
            if is_audited {
                Box::pin(self.audit_commit(audit_records)).await;
            }
            self.prepare_client_commit(has_client_writes).await;
            let reader = ReplicaReader { node: &self.node, deadline: self.snapshot.deadline };
            let mut request = commit
                .build_request(&reader, &mut self.read_set, self.client, &mut self.token)
                .await;
            store_scope.complete_request(&mut request);
            if ddl.is_none() {
                self.exclude_later_commits(&mut request);
            }
            if self.node.replication.get_network().is_version_common(9) {
                commit.add_rule_fields(&mut request);
            }
            if let Some(read_cut) = &mut request.read_cut {
                self.exclude_staged_rows(read_cut, &request.mutations);
            }
            let receipt = match &mut fence {
                Some(fence) => {
                    Box::pin(self.commit_behind_fence(&mut copies, fence, request)).await
                }
                None => self.commit_after_client_writes(request).await,
            };
            receipt.iter().for_each(|receipt| self.known_writes.add_own_commit(receipt.id));
            commit.record_result(&mut self.read_set, receipt.as_ref().ok());
            if is_audited && let Err(error) = &receipt {
                Box::pin(self.audit_commit_failure(error)).await;
            }
            self.token = receipt?.token;
            self.scoped_client.record_token_use();
        }
        if catalog.is_some() || !dropped_names.is_empty() {
            let catalog = catalog.unwrap_or_else(|| self.get_committed_catalog());
            self.ddl_history.record_drops(dropped_names, &catalog);
        }
        self.cursors.hold_cursors(holdable_cursors);
        self.limit_read_set();
        self.settings = ScopedSettings::new(self.settings.on_commit.clone());
        if let Some(mutations) = ddl {
            Box::pin(self.publish_ddl(mutations)).await;
            Box::pin(self.finish_copies(&copies, fence)).await;
        }
        Ok(())
    }

    /// Makes the last commit's DDL, `mutations`, apply at this node at once, also if its replicas lag,
    /// and waits for the other nodes.
    async fn publish_ddl(&mut self, mutations: Vec<Mutation>) {
        let replication = &self.node.replication;
        if let Some(id) = self.read_set.get_last_commit() {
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
        self.cursors.end_transaction();
        (self.transaction, self.scope) = Default::default();
        self.limit_read_set();
        self.settings = ScopedSettings::new(self.settings.on_rollback.clone());
    }

    fn add_savepoint(&mut self, name: String) -> SqlResult<()> {
        self.check_transaction_is_usable()?;
        self.check_transaction_block_is_open("savepoints")?;
        /// The entry in a list that can be half empty, and the overhead of the allocations.
        const ENTRY_BYTES: usize = 128;
        let (savepoint, previous) = (self.create_savepoint(), self.scope.savepoints.last());
        let byte_count = previous.map_or(0, |(.., byte_count)| *byte_count)
            + ENTRY_BYTES
            + name.len()
            + savepoint.measure_size(previous.map(|(_, previous, _)| &**previous));
        let result = self.scope.savepoint_reservation.resize_buffer(&self.node, byte_count);
        result
            .map_err(|error| error.with_hint("Release savepoints, or raise memory_limit_mib."))?;
        self.scope.savepoints.push((name, savepoint.into(), byte_count));
        Ok(())
    }

    fn truncate_savepoints(&mut self, savepoint_count: usize) {
        let TransactionScope { savepoints, savepoint_reservation, .. } = &mut self.scope;
        savepoints.truncate(savepoint_count);
        if savepoints.capacity() > 4 * savepoint_count {
            savepoints.shrink_to(2 * savepoint_count);
        }
        let byte_count = savepoints.last().map_or(0, |(.., byte_count)| *byte_count);
        // A smaller size cannot fail.
        let _ = savepoint_reservation.resize_buffer(&self.node, byte_count);
    }

    pub(super) fn create_savepoint(&self) -> SessionSavepoint {
        SessionSavepoint {
            state: self.transaction.create_savepoint(),
            catalog: self.scope.catalog.clone(),
            tables_to_drop: self.scope.tables_to_drop.clone(),
            dropped_names: self.scope.dropped_names.clone(),
            created_schemas: self.scope.created_schemas.clone(),
            settings: self.settings.clone(),
        }
    }

    fn roll_back_to_savepoint(&mut self, name: &str) -> SqlResult<()> {
        let index = self.find_savepoint(name)?;
        self.truncate_savepoints(index + 1);
        self.cursors.roll_back_to_savepoint(index);
        self.restore_savepoint(&self.scope.savepoints[index].1.clone());
        self.scope.block = BlockState::Open;
        Ok(())
    }

    pub(super) fn restore_savepoint(&mut self, savepoint: &SessionSavepoint) {
        let scope = &mut self.scope;
        self.transaction.roll_back_to_savepoint(&savepoint.state, &mut self.read_set);
        let mutation_count = self.transaction.writes.get_mutation_count();
        scope.deleted_conflicts.retain(|_, index| *index < mutation_count);
        scope.audit_records.retain(|(index, _)| *index < mutation_count);
        scope.copies.truncate_mutations(mutation_count);
        scope.encoded_sizes.truncate(mutation_count);
        scope.catalog = savepoint.catalog.clone();
        scope.catalog_base = Weak::new();
        scope.tables_to_drop.clone_from(&savepoint.tables_to_drop);
        scope.dropped_names.clone_from(&savepoint.dropped_names);
        scope.created_schemas.clone_from(&savepoint.created_schemas);
        self.settings = savepoint.settings.clone();
    }

    fn find_savepoint(&self, name: &str) -> SqlResult<usize> {
        self.check_transaction_block_is_open("savepoints")?;
        self.scope.savepoints.iter().rposition(|(other, ..)| other == name).ok_or_else(|| {
            let message = format!("savepoint \"{name}\" does not exist");
            SqlError::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, message)
        })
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
