//! The replicas of one node and their joint catalog. A writer changes a copy and publishes it.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_catalog::{Catalog, CatalogRecord};
use rumordb_types::{Partition, PartitionId, Seals, SqlError, SqlResult, SqlState, VersionVector};

use crate::replica::{Replica, Table};

/// The current [`State`]. Only the holder of the writer's lock replaces it, except to add fetched catalog
/// entries. Those need no disk, so they must not wait for a write that hangs.
#[derive(Debug)]
pub(crate) struct PublishedState {
    current: ArcSwap<State>,
    /// Is held for each replacement, and never across I/O.
    replacement_lock: Mutex<()>,
}

impl PublishedState {
    pub fn new(state: State) -> Self {
        Self { current: ArcSwap::from_pointee(state), replacement_lock: Mutex::default() }
    }

    pub fn load(&self) -> Guard<Arc<State>> {
        self.current.load()
    }

    pub fn load_full(&self) -> Arc<State> {
        self.current.load_full()
    }

    /// Publishes `state`, with the entries that were fetched since the state from which it was derived.
    pub fn store(&self, mut state: Arc<State>) {
        let lock = self.replacement_lock.lock();
        let previous = self.current.load_full();
        if state.fetch_count != previous.fetch_count {
            let state = Arc::make_mut(&mut state);
            state.add_fetched_records(previous.fetched_records.to_vec());
            state.fetch_count = previous.fetch_count;
        }
        self.current.store(state);
        drop(lock);
    }

    /// Adds those of `records` to the catalog that it lacks.
    pub fn add_fetched_records(&self, records: Vec<CatalogRecord>) {
        let _lock = self.replacement_lock.lock();
        let mut state = State::clone(&self.current.load());
        if state.add_fetched_records(records) {
            state.fetch_count += 1;
            self.current.store(Arc::new(state));
        }
    }
}

/// What readers see. All of its commits are durable.
#[derive(Clone, Debug, Default)]
pub(crate) struct State {
    pub replicas: BTreeMap<PartitionId, Arc<Replica>>,
    /// Has the entries of all replicas, except those of void commits.
    pub catalog: Arc<Catalog>,
    /// `catalog` without the provisional entries of `fetched_records`.
    pub confirmed_catalog: Arc<Catalog>,
    /// Entries that another node has supplied ahead of the replicas. They are not stored.
    pub fetched_records: Arc<Vec<CatalogRecord>>,
    /// The number of times that `fetched_records` has grown.
    pub fetch_count: u64,
    pub stable_cut: Option<Arc<VersionVector>>,
    /// The cut of new queries. Unlike the stable one, it advances while a replica refuses rows.
    pub readable_cut: Option<Arc<VersionVector>>,
    /// The part of that cut which cannot become void while this disk exists.
    pub irrevocable_commits: Option<Arc<VersionVector>>,
    /// The DDL that the cuts in use at all reachable nodes hold, if the node reports that.
    pub confirmed_ddl: Option<Arc<VersionVector>>,
    pub seals: Arc<Seals>,
}

impl State {
    pub fn list_tables(&self) -> impl Iterator<Item = (&Replica, &Table)> {
        let replicas = self.replicas.values();
        replicas.flat_map(|replica| replica.tables.values().map(|table| (&**replica, &**table)))
    }

    pub fn get_replica(&self, partition: PartitionId) -> SqlResult<&Arc<Replica>> {
        self.replicas.get(&partition).ok_or_else(|| {
            let stored = self.replicas.keys().join(", ");
            let message = format!("this node does not store partition {partition}, only {stored}");
            SqlError::new(SqlState::DATA_UNAVAILABLE, message)
        })
    }

    pub fn replace_replicas(&mut self, replicas: Vec<Replica>) {
        let (mut new_records, mut has_lost_records) = (imbl::Vector::new(), false);
        for replica in replicas {
            let records = replica.catalog_records.clone();
            let previous = self.replicas.insert(replica.partition.id, Arc::new(replica));
            let known_count = previous.map_or(0, |previous| previous.catalog_records.len());
            has_lost_records |= records.len() < known_count;
            if records.len() > known_count {
                new_records.append(records.skip(known_count));
            }
        }
        if has_lost_records {
            self.rebuild_catalog();
        } else if !new_records.is_empty() {
            self.extend_catalog(new_records.iter());
        }
    }

    /// Returns whether every new query includes the valid commits of `vector`. Without a stable cut,
    /// all queries do.
    pub fn is_stable(&self, vector: &VersionVector) -> bool {
        let cut = self.stable_cut.as_ref();
        cut.is_none_or(|cut| cut.covers(&self.seals.select_valid_commits(vector)))
    }

    pub fn rebuild_catalog(&mut self) {
        let confirmed = self.list_catalog_records().filter(|record| !record.is_provisional);
        self.set_confirmed_catalog(Catalog::from_valid_records(confirmed, &self.seals));
    }

    /// Updates the catalog after `new_records` were added to a replica or to `fetched_records`.
    pub fn extend_catalog<'a>(&mut self, new_records: impl Iterator<Item = &'a CatalogRecord>) {
        let confirmed = new_records.filter(|record| !record.is_provisional);
        let appended = self.confirmed_catalog.append_records(confirmed, &self.seals);
        let replay = || {
            let confirmed = self.list_catalog_records().filter(|record| !record.is_provisional);
            self.confirmed_catalog.replay_records(confirmed, &self.seals)
        };
        self.set_confirmed_catalog(appended.unwrap_or_else(replay));
    }

    /// Adds those of `records` that the catalog lacks, and returns whether there were any.
    fn add_fetched_records(&mut self, mut records: Vec<CatalogRecord>) -> bool {
        let version = self.catalog.get_version();
        records.retain(|record| !version.contains_commit(record.provenance.commit.id));
        records.retain(|record| !record.is_provisional || !self.catalog.contains_record(record));
        if records.is_empty() {
            return false;
        }
        Arc::make_mut(&mut self.fetched_records).extend_from_slice(&records);
        self.extend_catalog(records.iter());
        true
    }

    fn set_confirmed_catalog(&mut self, confirmed: Catalog) {
        Arc::make_mut(&mut self.fetched_records).retain(|record| {
            !record.is_provisional
                || !confirmed.get_version().contains_commit(record.provenance.commit.id)
        });
        self.confirmed_catalog = Arc::new(confirmed);
        self.catalog = self.confirmed_catalog.clone();
        let provisional = self.fetched_records.iter().filter(|record| record.is_provisional);
        if provisional.clone().next().is_some() {
            let appended = self.catalog.append_records(provisional, &self.seals);
            let replay = || self.catalog.replay_records(self.list_catalog_records(), &self.seals);
            self.catalog = Arc::new(appended.unwrap_or_else(replay));
        }
    }

    pub fn list_catalog_records(&self) -> impl Iterator<Item = &CatalogRecord> {
        let stored = self.replicas.values().flat_map(|replica| replica.catalog_records.iter());
        stored.chain(self.fetched_records.iter())
    }

    /// Adds an empty replica of each of `partitions` that has none, and returns whether any had none.
    pub fn adopt_partitions(&mut self, partitions: &[Partition]) -> SqlResult<bool> {
        for Replica { partition: stored, .. } in self.replicas.values().map(Arc::as_ref) {
            if partitions
                .iter()
                .any(|other| other.id == stored.id && other.hash_range != stored.hash_range)
            {
                return Err(SqlError::new(
                    SqlState::INVALID_PARAMETER_VALUE,
                    format!(
                        "the data directory holds partition {} with hashes {:x?}, but the layout \
                         gives it other hashes",
                        stored.id, stored.hash_range
                    ),
                ));
            }
        }
        let stored_count = self.replicas.len();
        for partition in partitions {
            self.replicas
                .entry(partition.id)
                .or_insert_with(|| Arc::new(Replica::new(partition.clone())));
        }
        Ok(self.replicas.len() > stored_count)
    }
}
