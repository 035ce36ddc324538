//! The DDL of a session's earlier transactions that its later ones depend on.

use std::collections::VecDeque;
use std::sync::Arc;

use rumordb_catalog::{Catalog, CatalogTable};
use rumordb_types::{Mutation, TableId};

const MAX_DROPPED_NAME_COUNT: usize = 4096;

/// The earlier steps of a session's script, whose statements commit one by one.
#[derive(Default)]
pub struct DdlHistory {
    /// The full names in its `DROP TABLE` statements that nobody has used again, oldest first, each
    /// with its last claim.
    dropped_names: VecDeque<(String, Option<u64>)>,
    /// The id and the generation of each table that it has dropped and created, and not yet written.
    unfilled_reloads: VecDeque<(TableId, TableId)>,
}

impl DdlHistory {
    /// Iterates over the full names in its `DROP TABLE` statements that nobody has used again.
    pub fn list_dropped_names(&self) -> impl Iterator<Item = &String> {
        self.dropped_names.iter().map(|(name, _)| name)
    }

    /// Returns those names under which the `mutations` of the transaction with `catalog` start a reload.
    ///
    /// Behind a pool, the `DROP TABLE` may be that of another client. So it matters only where two runs of a
    /// script would otherwise add up: for a table with a generated key, created without `IF NOT EXISTS`. It
    /// never replaces a `committed` table that is no reload.
    pub fn list_reloaded_names<'a>(
        &'a self,
        [catalog, committed]: [&Catalog; 2],
        mutations: &[Mutation],
    ) -> Vec<&'a str> {
        let is_reload = |table: &Arc<CatalogTable>| {
            let equal_table = committed.find_relation_by_privilege_id(table.privilege_id);
            table.has_generated_key()
                && mutations.iter().any(|mutation| table.gets_private_generation(mutation))
                && equal_table.is_none_or(|equal| equal.schema.id != equal.privilege_id)
        };
        let names = self.list_dropped_names().map(String::as_str);
        names.filter(|name| catalog.find_table(name).is_some_and(is_reload)).collect()
    }

    /// Returns the generation that the session has created for a reload of `table`, at its first write.
    pub(crate) fn take_unfilled_reload(&mut self, table: TableId) -> Option<TableId> {
        let index = self.unfilled_reloads.iter().position(|(reloaded, _)| *reloaded == table)?;
        self.unfilled_reloads.remove(index).map(|(_, generation)| generation)
    }

    /// Records a transaction that has dropped `names`, and has ended with `catalog`.
    pub fn record_drops(&mut self, names: Vec<String>, catalog: &Catalog) {
        let add_claim = |name: String| {
            let claim = catalog.find_last_claim(&name);
            (name, claim)
        };
        self.dropped_names.extend(names.into_iter().map(add_claim));
        self.dropped_names.retain(|(name, claim)| {
            catalog.find_relation(name).is_none() && catalog.find_last_claim(name) == *claim
        });
        self.dropped_names.drain(..self.dropped_names.len().saturating_sub(MAX_DROPPED_NAME_COUNT));
    }

    /// Records the tables that the `mutations` of a transaction with DDL create for a reload.
    pub fn record_reloads(&mut self, mutations: &[Mutation]) {
        let reloads = &mut self.unfilled_reloads;
        reloads.extend(Catalog::list_unfilled_reloads(mutations));
        reloads.drain(..reloads.len().saturating_sub(MAX_DROPPED_NAME_COUNT));
    }
}
