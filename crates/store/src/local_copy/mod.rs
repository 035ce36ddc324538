//! The published rows at a store, in the tables of a one-node cluster.
//!
//! The copy equals one cut of the cluster, plus the outbox entries after the *covered sequence*. Those are
//! applied before the next query, so a till's commit waits for no further fsync. Their writes are *pending*.
//! Once a cut covers an entry, its keys get the rows of that cut, because the cluster may have rejected or
//! overwritten it. `keys` has the state that allows this.
//!
//! `changes` applies the feed and the outbox, and `reload` replaces all tables. A state file holds the cut. It
//! is removed from the file before the rows change, so a crash in between causes a reload and no wrong row.

mod changes;
mod files;
mod keys;
mod operations;
mod overwrites;
mod reload;
mod snapshot;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, TimeDelta, Utc};
use parking_lot::RwLock;
use rumordb_catalog::{CATALOG_TABLE_ID, CatalogTable};
use rumordb_filesystem::FileSystem;
use rumordb_replication::{CommitRequest, NodeState, Replication};
use rumordb_types::{CommitId, Cut, Mutation, PartitionId, SqlError, SqlResult, SqlState, TableId};
use serde::{Deserialize, Serialize};

pub(crate) use self::files::APPLIED_ENTRY_FILE;
use self::files::{DEFINITIONS_FILE, STATE_FILE, read_states};
pub(crate) use self::overwrites::PendingOverwrites;
pub use self::snapshot::CopySnapshot;
use crate::Outbox;
use crate::message::{ChangeRequest, PublishedTable, hash_tables};
use crate::outbox::PositionFile;
use crate::transaction::{MAX_EARLIER_BOOT_COUNT, ReadPosition};

/// The schema of the tables that hold the copy.
pub const LOCAL_SCHEMA: &str = "local";
/// A one-node cluster has only this partition.
const PARTITION: PartitionId = PartitionId(0);
const APPLY_TIMEOUT: Duration = Duration::from_secs(60);
/// The time in which a checkpoint can free the space for a commit that the replica has refused.
const DISK_SPACE_TIMEOUT: Duration = Duration::from_secs(3);
/// The time without progress after which the recovery from a damaged file has failed.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(3);
/// A reload removes the rows that a filter on the time no longer selects, and the history of all others.
const RELOAD_INTERVAL: TimeDelta = TimeDelta::days(1);

/// The published table of each local table that this process has had. Open transactions name earlier ones.
pub(crate) type TableRegistry = RwLock<HashMap<TableId, Arc<PublishedTable>>>;

pub(crate) struct LocalCopy {
    replication: Arc<Replication>,
    file_system: Arc<dyn FileSystem>,
    outbox: Arc<Outbox>,
    registry: Arc<TableRegistry>,
    /// All commits of the one-node cluster that this type has made or found.
    token: Cut,
    current: CopyState,
    /// The tables of an unfinished reload.
    staged: CopyState,
    /// The entries up to this sequence are in the tables of `current`.
    applied_sequence: u64,
    applied_entry_file: PositionFile,
    /// The cut that edits have seen. A gateway must be able to read it, so it is one that is not yet
    /// replicated only if that has changed a row.
    read_cut: Option<String>,
}

/// One set of local tables.
#[derive(Clone, Default, Serialize, Deserialize)]
struct CopyState {
    tables: Vec<Arc<PublishedTable>>,
    /// The id of the local table of each of `tables`.
    local_ids: Vec<TableId>,
    /// The time of the reload. Without one, the tables take inserts and answer no query.
    load_time: Option<DateTime<Utc>>,
    /// The cut of the cluster that the rows have, unless it is unknown.
    cut: Option<String>,
    /// The last value of `cut` that a gateway has reported as replicated.
    replicated_cut: Option<String>,
    covered_sequence: u64,
    /// A local commit that the state presumes. A damaged log can have lost it.
    last_commit: Option<CommitId>,
    /// Those of the applied entries that the outbox has not released.
    #[serde(skip)]
    overwrites: PendingOverwrites,
}

impl LocalCopy {
    /// Recovers the copy, or creates empty tables if only the state file remains of it.
    pub async fn open(
        replication: Arc<Replication>,
        file_system: Arc<dyn FileSystem>,
        outbox: Arc<Outbox>,
        registry: Arc<TableRegistry>,
    ) -> SqlResult<Self> {
        let stored_commits = keys::get_newest_vector(replication.get_storage());
        wait_unless_disk_full(&replication, wait_until_ready(&replication)).await??;
        let mut token = replication.get_view().build_newest_cut();
        for (origin, _, end) in replication.list_log_ranges().await? {
            token.vector.advance_origin(origin, end);
        }
        replication.get_view().get_seals().remove_void_commits(&mut token.vector);
        // No cut would have such a commit, but the pending writes would count as applied.
        if !token.vector.covers(&stored_commits) {
            return Err(build_damage_error("its replica has commits that its commit log lacks"));
        }
        wait_until_applied(&replication, &token).await?;
        let states = read_states(&*file_system, STATE_FILE)?;
        let definitions = read_states(&*file_system, DEFINITIONS_FILE)?.pop().unwrap_or_default();
        let (current, staged, applied_sequence) = Default::default();
        let mut copy = Self {
            read_cut: None,
            applied_entry_file: PositionFile::open(&*file_system, APPLIED_ENTRY_FILE),
            replication,
            file_system,
            outbox,
            registry,
            token,
            current,
            staged,
            applied_sequence,
        };
        match states.iter().find(|state| copy.is_intact(state)) {
            Some(state) => copy.current = state.clone(),
            None => {
                copy.current.tables.clone_from(&states.first().unwrap_or(&definitions).tables);
                copy.discard_rows().await?;
                copy.applied_entry_file.write_entry((0, 0));
            }
        }
        if definitions.tables != copy.current.tables {
            copy.write_definitions().await;
        }
        copy.applied_sequence = copy.current.covered_sequence;
        copy.current.overwrites = copy.read_covered_overwrites(&copy.current).await?;
        copy.read_cut.clone_from(&copy.current.cut);
        copy.drop_unused_tables().await?;
        copy.register_tables(&copy.current);
        Ok(copy)
    }

    pub fn is_loaded(&self) -> bool {
        self.current.load_time.is_some()
    }

    /// Makes the tables answer no query, and need no entry of the outbox, before the next reload.
    pub fn invalidate_rows(&mut self) {
        (self.current.load_time, self.current.cut) = (None, None);
    }

    /// Returns the sequence up to which the copy needs no entry of the outbox.
    pub fn get_covered_sequence(&self) -> u64 {
        self.current.covered_sequence
    }

    /// Returns the cut of the cluster that the rows have, unless it is unknown.
    pub fn get_cut(&self) -> Option<String> {
        self.current.cut.clone()
    }

    pub fn build_change_request(&self) -> ChangeRequest {
        let is_recent = |time: DateTime<Utc>| (Utc::now() - time).abs() < RELOAD_INTERVAL;
        let needs_reload =
            !self.current.load_time.is_some_and(is_recent) || self.has_damaged_table();
        let tables: Vec<_> = self.current.tables.iter().map(|table| (**table).clone()).collect();
        ChangeRequest {
            tables_hash: hash_tables(&tables),
            cut: self.current.cut.clone().filter(|_| !needs_reload),
            replicated_cut: self.current.replicated_cut.clone(),
            released_cut: self.outbox.get_released_cut(),
            boot_ids: self.outbox.list_boot_ids(),
        }
    }

    /// Applies the outbox, and returns a cut with no part of any later change.
    pub async fn choose_read_cut(&mut self) -> SqlResult<CopySnapshot> {
        if !self.is_loaded() {
            let message = "this store has not loaded its local copy from the cluster";
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .with_hint("system.outbox shows the state of the link. Inserts work meanwhile."));
        }
        self.apply_new_entries().await?;
        // The readable cut adds the commits of erasures and purges.
        let mut cut = self.replication.get_view().get_readable_cut().clone();
        cut.join(&self.token);
        let position = ReadPosition {
            cut: self.read_cut.clone(),
            sequence: self.applied_sequence,
            covered_sequence: self.current.covered_sequence,
            earlier_boots: self
                .outbox
                .get_earlier_boots()
                .iter()
                .rev()
                .take(MAX_EARLIER_BOOT_COUNT)
                .copied()
                .collect(),
            overwrites: self.current.overwrites.clone(),
        };
        let (catalog, replication) =
            (self.replication.get_storage().get_catalog(), self.replication.clone());
        Ok(CopySnapshot { cut, position, catalog, replication })
    }

    async fn apply_new_entries(&mut self) -> SqlResult<()> {
        if self.applied_sequence < self.outbox.get_last_sequence() {
            let (state, start_sequence) = (self.current.clone(), self.applied_sequence);
            (self.applied_sequence, self.current.overwrites) =
                self.apply_outbox(&state, start_sequence).await?;
        }
        Ok(())
    }

    /// Returns whether a current table has a damaged page. No peer can repair that.
    fn has_damaged_table(&self) -> bool {
        let (storage, local_ids) = (self.replication.get_storage(), &self.current.local_ids);
        let catalog = storage.get_catalog();
        let edit_tables = local_ids.iter().filter_map(|&id| keys::find_edit_table(&catalog, id));
        let mut ids = local_ids.iter().copied().chain(edit_tables.map(|table| table.schema.id));
        ids.any(|id| storage.is_table_damaged(id))
    }

    fn is_intact(&self, state: &CopyState) -> bool {
        let catalog = self.replication.get_storage().get_catalog();
        let is_current = |(table, id): (&Arc<PublishedTable>, &TableId)| {
            let local = catalog.find_relation_in(LOCAL_SCHEMA, &table.name);
            local.is_some_and(|local| local.schema.id == *id)
        };
        let is_loaded = state.load_time.is_some();
        let covered_sequences =
            self.outbox.get_released_sequence()..=self.outbox.get_last_sequence();
        // A restored outbox lacks entries that the tables have, and would reuse their sequences.
        let has_applied_entry = !self.outbox.has_lost_last_entries()
            && self.applied_entry_file.read_entry().is_none_or(|(boot_id, sequence)| {
                sequence <= self.outbox.get_released_sequence()
                    || self.outbox.find_boot_id(sequence) == Some(boot_id)
            });
        state.tables.iter().zip(&state.local_ids).all(is_current)
            && state.last_commit.is_none_or(|commit| self.token.vector.contains_commit(commit))
            && (!is_loaded
                || has_applied_entry && covered_sequences.contains(&state.covered_sequence))
    }

    fn get_local_table(&self, id: TableId) -> SqlResult<Arc<CatalogTable>> {
        let catalog = self.replication.get_storage().get_catalog();
        let table = catalog.find_relation_by_privilege_id(id).cloned();
        table.ok_or_else(|| SqlError::internal(format!("the local copy has no table {id}")))
    }

    /// Commits `mutations`, and waits until the replica has them. Returns the commit, unless they are empty.
    async fn commit_mutations(&mut self, mutations: Vec<Mutation>) -> SqlResult<Option<CommitId>> {
        if mutations.is_empty() {
            return Ok(None);
        }
        let has_ddl = mutations.iter().any(|mutation| mutation.schema.id == CATALOG_TABLE_ID);
        let request = CommitRequest { token: self.token.clone(), mutations, ..Default::default() };
        let receipt = self.replication.commit(request).await?;
        self.token = receipt.token;
        wait_until_applied(&self.replication, &self.token).await?;
        if has_ddl {
            self.replication.wait_until_visible(&self.token, APPLY_TIMEOUT).await?;
        }
        Ok(Some(receipt.id))
    }
}

/// Waits until the one-node cluster is ready. Fails if its recovery stalls, because it has no peer.
async fn wait_until_ready(replication: &Replication) -> SqlResult<()> {
    let mut recovered_commits = None;
    while tokio::time::timeout(RECOVERY_TIMEOUT, replication.wait_until_ready()).await.is_err() {
        let mut states = replication.list_node_states().into_iter();
        let commits = states
            .any(|(_, state)| state == NodeState::Recovering)
            .then(|| keys::get_newest_vector(replication.get_storage()));
        if commits.is_some() && commits == recovered_commits {
            return Err(build_damage_error("its replica has lost commits"));
        }
        recovered_commits = commits;
    }
    Ok(())
}

fn build_damage_error(cause: &str) -> SqlError {
    SqlError::new(SqlState::DATA_CORRUPTED, format!("the local copy is damaged: {cause}"))
}

/// Waits until the replica has the commits of `token`.
async fn wait_until_applied(replication: &Replication, token: &Cut) -> SqlResult<()> {
    let wait = replication.wait_for_cut(PARTITION, &token.vector, APPLY_TIMEOUT);
    wait_unless_disk_full(replication, wait).await?
}

/// Waits for `future`, or fails with SQLSTATE 53100 if the replica has no space for a commit of its log.
async fn wait_unless_disk_full<T>(
    replication: &Replication,
    future: impl Future<Output = T>,
) -> SqlResult<T> {
    let mut future = std::pin::pin!(future);
    loop {
        if let Ok(output) = tokio::time::timeout(DISK_SPACE_TIMEOUT, &mut future).await {
            return Ok(output);
        }
        if replication.get_storage().has_refused_deltas() {
            let message = "the disk of this store is full: the local copy cannot apply a commit";
            return Err(SqlError::new(SqlState::DISK_FULL, message));
        }
    }
}
