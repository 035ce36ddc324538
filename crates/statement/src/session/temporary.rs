//! Temporary tables and views.
//!
//! They are stored and replicated like all others, so they can be of any size and join at full
//! speed. Their schema, `pg_temp_<node>_<random number>`, is accessible to one session. Each node
//! drops the schemas of its sessions that have ended, also by a crash.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_catalog::{CatalogTable, TEMPORARY_SCHEMA_PREFIX};
use rumordb_maintenance::is_first_node;
use rumordb_replication::CommitRequest;
use rumordb_types::{Cut, NodeId, SqlResult};

use super::Session;
use crate::node::Node;

const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);
/// After this many intervals on a ready node, the last writes of a session that has crashed are in
/// the stable cut. A `DROP` that has not seen them would list them as conflicts.
const ORPHAN_INTERVAL_COUNT: u32 = 10;

/// The temporary schemas of this process, each with the token of its session if that has ended.
#[derive(Default)]
pub struct TemporarySchemas(Mutex<HashMap<String, Option<Cut>>>);

impl Session {
    /// Returns the name of the schema for the session's temporary tables.
    pub(super) fn open_temporary_schema(&mut self) -> String {
        let register_schema = || {
            let prefix = format_schema_prefix(self.node.replication.get_network().get_node_id());
            let name = format!("{prefix}{}", rand::random::<u64>());
            self.node.temporary_schemas.0.lock().insert(name.clone(), None);
            name
        };
        self.temporary_schema.get_or_insert_with(register_schema).clone()
    }

    /// Drops the temporary tables and views for which `is_dropped` holds, and the views on them.
    pub(super) fn drop_temporary_relations(
        &mut self,
        is_dropped: impl Fn(&CatalogTable) -> bool,
    ) -> SqlResult<()> {
        let Some(schema) = &self.temporary_schema else { return Ok(()) };
        self.snapshot.catalog = self.get_transaction_catalog();
        let relations = self
            .snapshot
            .catalog
            .list_tables()
            .filter(|table| table.sql_name.schema == *schema && is_dropped(table));
        self.drop_with_dependents(relations.cloned().collect(), true)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if let Some(name) = self.temporary_schema.take() {
            self.node
                .temporary_schemas
                .0
                .lock()
                .insert(name, Some(std::mem::take(&mut self.token)));
        }
    }
}

/// Drops the temporary relations of sessions that have ended, until it is cancelled.
pub async fn run_temporary_table_cleanup(node: Arc<Node>) {
    let mut orphan_ages = HashMap::new();
    loop {
        tokio::time::sleep(CLEANUP_INTERVAL).await;
        let count_interval = |name| (orphan_ages.get(&name).unwrap_or(&0) + 1, name);
        orphan_ages = list_orphaned_schemas(&node)
            .into_iter()
            .map(count_interval)
            .map(|(age, name)| (name, age))
            .collect();
        let orphans = orphan_ages.iter().filter(|(_, age)| **age >= ORPHAN_INTERVAL_COUNT);
        let mut schemas: HashMap<String, Cut> =
            orphans.map(|(name, _)| (name.clone(), node.replication.get_stable_cut())).collect();
        let ended =
            node.temporary_schemas.0.lock().extract_if(|_, token| token.is_some()).collect_vec();
        schemas.extend(ended.into_iter().filter_map(|(name, token)| Some((name, token?))));
        // After a failure, the schemas are orphans.
        if let Err(error) = drop_schemas(&node, &schemas).await {
            tracing::warn!(%error, "cannot drop the temporary tables of ended sessions");
        }
    }
}

/// Returns the temporary schemas of earlier processes of this node. The first node also returns those
/// of removed nodes.
fn list_orphaned_schemas(node: &Node) -> BTreeSet<String> {
    let (replication, catalog) = (&node.replication, node.replication.get_storage().get_catalog());
    let is_orphaned = |name: &&str| {
        let is_of_node = |node| name.starts_with(&format_schema_prefix(node));
        if is_of_node(replication.get_network().get_node_id()) {
            return !node.temporary_schemas.0.lock().contains_key(*name);
        }
        is_first_node(replication)
            && !replication.list_node_states().into_iter().any(|(node, _)| is_of_node(node))
    };
    let names = catalog.list_schemas().map(|(name, _)| name);
    let names =
        names.filter(|name| name.starts_with(TEMPORARY_SCHEMA_PREFIX) && replication.is_ready());
    names.filter(is_orphaned).map(str::to_owned).collect()
}

/// Drops the relations of `schemas`, each of which has a cut with all writes of its session.
async fn drop_schemas(node: &Node, schemas: &HashMap<String, Cut>) -> SqlResult<()> {
    let storage = node.replication.get_storage().clone();
    let (catalog, mut token, mut mutations) = (storage.get_catalog(), Cut::default(), Vec::new());
    for table in catalog.list_tables() {
        if let Some(writes) = schemas.get(&table.sql_name.schema) {
            let (mutation, dependencies) = catalog.build_drop_mutation(table);
            token.join(writes);
            token.join(&dependencies);
            mutations.push(mutation);
        }
    }
    if mutations.is_empty() {
        return Ok(());
    }
    let request = CommitRequest { token, mutations: mutations.clone(), ..Default::default() };
    let receipt = node.replication.commit(request).await?;
    node.run_planning(move || storage.add_committed_ddl(receipt.id, &receipt.token, &mutations))
        .await
}

fn format_schema_prefix(node: NodeId) -> String {
    format!("{TEMPORARY_SCHEMA_PREFIX}{}_", node.0)
}
