//! The DDL of a session's earlier transactions that its later ones depend on.

use std::collections::VecDeque;

use rumordb_catalog::Catalog;
use rumordb_types::{Mutation, TableId};

const MAX_DROPPED_NAME_COUNT: usize = 4096;

/// The earlier steps of a session's script, whose statements commit one by one.
#[derive(Default)]
pub struct DdlHistory {
    /// The full names in its `DROP TABLE` statements that it has not used again, oldest first.
    dropped_names: VecDeque<String>,
    /// The id and the generation of each table that it has dropped and created, and not yet written.
    unfilled_reloads: VecDeque<(TableId, TableId)>,
}

impl DdlHistory {
    /// Iterates over the full names in its `DROP TABLE` statements that it has not used again.
    pub fn list_dropped_names(&self) -> impl Iterator<Item = &String> {
        self.dropped_names.iter()
    }

    /// Returns the generation that the session has created for a reload of `table`, at its first write.
    pub(crate) fn take_unfilled_reload(&mut self, table: TableId) -> Option<TableId> {
        let index = self.unfilled_reloads.iter().position(|(reloaded, _)| *reloaded == table)?;
        self.unfilled_reloads.remove(index).map(|(_, generation)| generation)
    }

    /// Records a transaction that has dropped `names`. `catalog` is its own, if it has DDL.
    pub fn record_drops(&mut self, names: Vec<String>, catalog: Option<&Catalog>) {
        self.dropped_names.extend(names);
        if let Some(catalog) = catalog {
            self.dropped_names.retain(|name| catalog.find_relation(name).is_none());
        }
        self.dropped_names.drain(..self.dropped_names.len().saturating_sub(MAX_DROPPED_NAME_COUNT));
    }

    /// Records the tables that the `mutations` of a transaction with DDL create for a reload.
    pub fn record_reloads(&mut self, mutations: &[Mutation]) {
        let reloads = &mut self.unfilled_reloads;
        reloads.extend(Catalog::list_unfilled_reloads(mutations));
        reloads.drain(..reloads.len().saturating_sub(MAX_DROPPED_NAME_COUNT));
    }
}
