//! The purges of expiries (I9).
//!
//! An expiry only hides rows. Its *purge* repeats its entry, together with a confirmed frontier, which
//! holds all writes that had not seen the expiry. A key of which any of those writes a live time keeps
//! its operations. So a purge changes no row, unless it is forced.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{CatalogTable, build_entry_mutation};
use rumordb_types::{Mutation, VersionVector};

use super::{EXPIRY_SCHEMA, Expiry, ExpiryEntry, ExpiryRule};
use crate::storage::Storage;

/// Limits the size of the commit after a long outage.
const MAX_PURGE_ENTRY_COUNT: usize = 256;

/// The expiries of one table that have no purge.
pub struct UnpurgedExpiries {
    /// The table's name.
    pub table_name: String,
    /// Oldest first, and not empty.
    expiries: Vec<Arc<Expiry>>,
}

impl Storage {
    /// Returns the expiries that have no purge in `cut`, if a replica covers that.
    pub fn list_unpurged_expiries(&self, cut: &VersionVector) -> Vec<UnpurgedExpiries> {
        let (state, catalog) = (self.state.load(), self.get_catalog());
        let Some(replica) = state.replicas.values().find(|replica| replica.vector.covers(cut))
        else {
            return Vec::new();
        };
        let select_unpurged = |table: &Arc<CatalogTable>| {
            let mut expiries = replica.list_expiries(table.schema.id, cut);
            let purged_commits = expiries.iter().filter_map(|expiry| match expiry.entry.rule {
                ExpiryRule::Purge { expiry, .. } => Some(expiry),
                _ => None,
            });
            let purged_commits: HashSet<_> = purged_commits.collect();
            expiries.retain(|expiry| {
                expiry.entry.rule == ExpiryRule::Version4
                    && !purged_commits.contains(&expiry.commit)
            });
            expiries.sort_by_key(|expiry| (expiry.timestamp, expiry.commit));
            expiries.truncate(MAX_PURGE_ENTRY_COUNT);
            (!expiries.is_empty())
                .then(|| UnpurgedExpiries { table_name: table.name.clone(), expiries })
        };
        catalog.list_tables().filter_map(select_unpurged).collect()
    }
}

impl UnpurgedExpiries {
    /// Returns the commits of all these expiries.
    pub fn list_commits(&self) -> VersionVector {
        self.expiries.iter().map(|expiry| (expiry.commit.origin, expiry.commit.sequence)).collect()
    }

    /// Returns the commit of the oldest one.
    pub fn get_first_commit(&self) -> VersionVector {
        let commit = self.expiries[0].commit;
        VersionVector::from_iter([(commit.origin, commit.sequence)])
    }

    /// Returns the write that purges the expiries in `commits`, for which `frontier` is confirmed. Its
    /// commit must depend on `frontier`.
    pub fn build_purge(&self, commits: &VersionVector, frontier: &VersionVector) -> Mutation {
        let expiries = self.expiries.iter().filter(|expiry| commits.contains_commit(expiry.commit));
        let entries = expiries.map(|expiry| ExpiryEntry {
            rule: ExpiryRule::Purge { expiry: expiry.commit, frontier: frontier.clone() },
            ..expiry.entry.clone()
        });
        build_entry_mutation(&EXPIRY_SCHEMA, &entries.collect_vec())
    }
}
