//! The catalogs of a node: the newest one, which may be ahead of its replicas, and those at cuts.

use std::sync::Arc;
use std::time::Duration;

use itertools::{Either, Itertools};
use rumordb_catalog::{Catalog, CatalogRecord, TableChanges};
use rumordb_types::{
    CommitId, Cut, Mutation, SqlError, SqlResult, SqlState, TableId, VersionVector,
};

use crate::encoding::{decode_value, encode_value};
use crate::state::State;
use crate::storage::Storage;

impl Storage {
    /// Returns the catalog with the entries of all replicas.
    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.state.load().catalog.clone()
    }

    /// Returns how long a generation stays in the recycle bin, unless space is short.
    pub fn get_recycle_bin_period(&self) -> Duration {
        self.options.recycle_bin_period
    }

    /// Returns [`Self::extend_catalog`] without the changes that `cut` lacks.
    pub fn restrict_catalog(&self, cut: &VersionVector, changes: &TableChanges) -> Catalog {
        let state = self.state.load();
        let records = state.list_catalog_records().chain(changes.list_records());
        let records = records.filter(|record| cut.contains_commit(record.provenance.commit.id));
        state.confirmed_catalog.replay_records(records, &state.seals)
    }

    /// Returns [`Self::get_catalog`] with `changes`, for a session whose token holds their commits.
    pub fn extend_catalog(&self, changes: &TableChanges) -> Arc<Catalog> {
        let state = self.state.load();
        let records = state.list_catalog_records().chain(changes.list_records());
        Arc::new(state.confirmed_catalog.replay_records(records, &state.seals))
    }

    /// Returns the changes in the catalog or in `others` whose commits satisfy `is_selected`.
    pub fn select_table_changes(
        &self,
        others: &TableChanges,
        is_selected: impl Fn(CommitId) -> bool,
    ) -> TableChanges {
        let state = self.state.load();
        let records = state.list_catalog_records().chain(others.list_records());
        TableChanges::from_records(
            records.filter(|record| is_selected(record.provenance.commit.id)),
        )
    }

    /// Returns the entries of [`Self::get_catalog`], for [`Self::merge_catalog`] at another node.
    pub fn encode_catalog(&self) -> Vec<u8> {
        let state = self.state.load();
        let records = state.list_catalog_records().filter(|record| !record.is_provisional);
        encode_value(&records.unique_by(|record| record.provenance.get_position()).collect_vec())
    }

    /// Returns the entries of `commits` that a catalog with `version` lacks, in the same encoding.
    /// They include those of this node's own commits that no replica has yet.
    pub fn encode_catalog_entries(
        &self,
        commits: &VersionVector,
        version: &VersionVector,
    ) -> Vec<u8> {
        let state = self.state.load();
        let is_missing = |record: &&CatalogRecord| {
            let commit = record.provenance.commit.id;
            commits.contains_commit(commit) && !version.contains_commit(commit)
        };
        let records = match version.covers(state.catalog.get_version()) {
            true => Either::Left(state.fetched_records.iter()),
            false => Either::Right(state.list_catalog_records()),
        };
        let records = records.filter(is_missing);
        encode_value(&records.unique_by(|record| record.provenance.get_position()).collect_vec())
    }

    /// Returns the entries of `commits` that no replica holds, so that the catalog may lack their DDL.
    pub fn list_missing_commits(&self, commits: &VersionVector) -> VersionVector {
        let state = self.state.load();
        let is_missing = |&(origin, sequence): &_| {
            state.replicas.values().all(|replica| replica.vector.get_sequence(origin) < sequence)
        };
        commits.iter().filter(is_missing).collect()
    }

    /// Adds the `encoded` entries of another node to the newest catalog, until the process ends.
    pub fn merge_catalog(&self, encoded: &[u8]) -> SqlResult<()> {
        self.merge_catalog_records(decode_value(encoded, "the catalog of a peer")?)
    }

    /// Adds the DDL in `mutations` to the newest catalog before a replica has it. They are those of this
    /// node's commit `id`, and `token` is its receipt's.
    pub fn add_committed_ddl(
        &self,
        id: CommitId,
        token: &Cut,
        mutations: &[Mutation],
    ) -> SqlResult<()> {
        self.merge_catalog_records(CatalogRecord::list_provisional(id, token, mutations)?)
    }

    fn merge_catalog_records(&self, records: Vec<CatalogRecord>) -> SqlResult<()> {
        if !records.is_empty() {
            self.state.add_fetched_records(records);
        }
        Ok(())
    }

    /// Returns the catalog at `cut`, or fails with 58R01 if no replica covers it.
    pub fn read_catalog(&self, cut: &VersionVector) -> SqlResult<Arc<Catalog>> {
        let state = self.state.load();
        let replica = state.replicas.values().find(|replica| replica.vector.covers(cut));
        replica.map(|replica| replica.build_catalog(cut)).ok_or_else(|| {
            SqlError::new(SqlState::DATA_UNAVAILABLE, "no replica of this node covers the cut")
        })
    }
}

impl State {
    /// Returns what [`Catalog::find_drop`] does for the newest catalog. A provisional entry counts only
    /// with its own cut, because its dependencies can exceed those of the stored one.
    pub fn find_committed_drop(&self, generation: TableId) -> Option<VersionVector> {
        let mut seen = self.confirmed_catalog.find_drop(generation).cloned();
        let is_purged = self.catalog.is_purged(generation);
        if is_purged
            && let Some(retired) = self.confirmed_catalog.find_retired_generation(generation)
        {
            seen = Some(retired.join_read_cuts());
        }
        for record in self.fetched_records.iter() {
            if let Some(read_cut) = record.find_discarded_commits(generation, is_purged)
                && !self.seals.is_void(record.provenance.commit.id)
            {
                seen.get_or_insert_default().join(read_cut);
            }
        }
        seen
    }
}
