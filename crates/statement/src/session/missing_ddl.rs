//! Fetches the DDL that a statement must follow, ahead of the replicas of its node.
//!
//! A commit in the session's token may have DDL. If no local replica holds that commit yet, the
//! session asks a node that knows it for its catalog entries. That takes one round trip, whatever
//! the backlog of rows is. A node that is unreachable fails no statement.

use std::time::{Duration, Instant};

use itertools::Itertools;
use rumordb_maintenance::{fetch_catalog_entries, fetch_peer_catalog};
use rumordb_replication::NodeState;
use rumordb_types::{
    CommitId, Cut, NodeId, OriginId, SqlError, SqlResult, SqlState, VersionVector,
};

use super::Session;
use super::cut::LATE_REPLY_TIME;
use super::token_catalog::DdlKind;

/// How long a statement waits for nodes that may have just become unreachable.
const UNCONFIRMED_NODE_TIMEOUT: Duration = Duration::from_millis(350);
/// How long it waits for nodes that have just reported the writes of its client.
const CONFIRMED_NODE_TIMEOUT: Duration = Duration::from_secs(3);
/// After a timeout, the writes of a session ask only confirmed nodes for this long.
const BACKOFF_TIME: Duration = Duration::from_secs(1);

/// The catalog tables whose rows depend on views, indexes or dropped tables.
const RELATION_TABLES: &[&str] = &[
    "pg_attrdef",
    "pg_attribute",
    "pg_class",
    "pg_constraint",
    "pg_depend",
    "pg_description",
    "pg_index",
    "pg_indexes",
    "pg_rewrite",
    "pg_stat_user_tables",
    "pg_tables",
    "pg_views",
    "columns",
    "key_column_usage",
    "role_table_grants",
    "table_constraints",
    "table_privileges",
    "tables",
    "views",
];
/// The catalog tables whose rows depend on roles or privileges.
const ACCESS_TABLES: &[&str] = &[
    "pg_class",
    "pg_namespace",
    "pg_roles",
    "pg_tables",
    "pg_user",
    "pg_views",
    "role_table_grants",
    "schemata",
    "table_privileges",
];

/// What a session knows of the commits that its node has not received.
#[derive(Default)]
pub(super) struct MissingDdl {
    /// The commits whose changes of tables are in the catalog of the session.
    pub known_commits: VersionVector,
    /// The nodes that did not answer, if the current statement has asked for its client's writes.
    pub unanswered_nodes: Option<Vec<NodeId>>,
    has_requested_peer_catalog: bool,
    last_timeout: Option<Instant>,
}

impl Session {
    /// Makes the catalog include the DDL that precedes a write. If the statement `reads_rows`, that
    /// is also the DDL in its cut.
    ///
    /// Only the first write of a transaction asks for the writes of its client. Later DDL is
    /// concurrent with the transaction.
    pub(super) async fn fetch_ddl_before_write(&mut self, reads_rows: bool) -> SqlResult<()> {
        let (replication, client) = (self.node.replication.clone(), self.client);
        let is_first_commit = self.read_set.get_last_commit().is_none();
        let mut fetch = std::pin::pin!(async {
            // Until it is ready, a node on an old disk may not know which commits it lacks.
            if !replication.is_ready()
                && !std::mem::replace(&mut self.missing_ddl.has_requested_peer_catalog, true)
            {
                tokio::select! {
                    result = Box::pin(fetch_peer_catalog(&replication)) => result?,
                    () = replication.wait_until_ready() => {}
                }
            }
            self.node.maintenance.wait_for_published_ddl().await;
            let chooses_cut = reads_rows && self.transaction.cut.is_none();
            if chooses_cut {
                self.fetch_client_token().await;
            } else if self.scope.checked_commits.is_none() {
                self.join_client_writes().await;
                self.scope.has_joined_client_writes = true;
            }
            let mut commits = self.list_missing_commits(chooses_cut);
            let checked = self.scope.checked_commits.get_or_insert_default();
            commits = subtract_vector(&commits, checked);
            checked.join(&commits);
            commits = subtract_vector(&commits, &self.missing_ddl.known_commits);
            let is_backing_off = self.missing_ddl.unanswered_nodes != Some(Vec::new())
                && self.missing_ddl.last_timeout.is_some_and(|time| time.elapsed() < BACKOFF_TIME);
            if commits.is_empty() || is_backing_off {
                return Ok(());
            }
            let missing = Box::pin(self.fetch_missing_ddl(commits)).await?;
            self.report_missing_ddl(&missing);
            Ok(())
        });
        // The waits of the commit overlap with a slow fetch. A first commit also announces its client.
        let delay = if is_first_commit { Duration::ZERO } else { LATE_REPLY_TIME };
        match tokio::time::timeout(delay, &mut fetch).await {
            Ok(result) => result,
            Err(_) => futures::join!(fetch, replication.anticipate_commit(client)).0,
        }
    }

    /// Makes the catalog include the DDL of the client, and that which a query would see.
    pub(super) async fn refresh_catalog(&mut self) -> SqlResult<()> {
        self.fetch_client_token().await;
        let commits = self.list_missing_commits(true);
        let missing = Box::pin(self.fetch_missing_ddl(commits)).await?;
        if !missing.is_empty() || !self.node.replication.is_ready() || self.lacks_catalog() {
            // A mirror may have the commits of a node that has not answered.
            self.synchronize_catalog().await;
            Box::pin(self.wait_for_first_catalog()).await;
            let missing = self.node.replication.get_storage().list_missing_commits(&missing);
            self.report_missing_ddl(&subtract_vector(&missing, &self.missing_ddl.known_commits));
        }
        self.update_token_catalog().await
    }

    /// Fails if one of the catalog tables `table_names` depends on DDL that the token has omitted.
    pub(super) fn check_catalog_tables(&mut self, table_names: &[String]) -> SqlResult<()> {
        let uses_table = |name: &&str| table_names.iter().any(|used| used == name);
        for (kind, names) in
            [(DdlKind::Access, ACCESS_TABLES), (DdlKind::Relation, RELATION_TABLES)]
        {
            match self
                .check_catalog_is_received()
                .and_then(|()| self.check_catalog_is_complete(kind))
            {
                _ if !names.iter().any(uses_table) => {}
                // Drivers describe types before they write, and no DDL creates a type.
                Err(error) if uses_table(&"pg_range") => {
                    self.add_notice(format!("the result may be outdated: {error}"))
                }
                result => result?,
            }
        }
        if RELATION_TABLES.iter().any(uses_table) && !uses_table(&"pg_range") {
            self.record_listed_relations();
        }
        Ok(())
    }

    /// Fails if the catalog lacks DDL of `kind` that is in the session's token, which does not carry it.
    pub(super) fn check_catalog_is_complete(&self, kind: DdlKind) -> SqlResult<()> {
        let commits = self.list_omitted_commits(kind);
        let Some((origin, sequence)) = commits.iter().next() else { return Ok(()) };
        let message = format!(
            "the session token has DDL in commit {} of node {}, which this node has not received",
            CommitId { origin, sequence },
            self.format_node_names(&[origin.get_node()])
        );
        Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message))
    }

    /// Returns whether the session's catalog has the changes of tables in all commits of its token.
    pub(super) fn has_ddl_of_token(&self) -> bool {
        self.missing_ddl.known_commits.covers(&self.list_missing_commits(false))
    }

    /// Makes the catalog include the DDL that the text of the session's token must carry.
    pub(super) async fn fetch_ddl_of_token(&mut self) -> SqlResult<()> {
        let commits = self.list_missing_commits(false);
        let commits = subtract_vector(&commits, &self.missing_ddl.known_commits);
        let missing = Box::pin(self.fetch_missing_ddl(commits)).await?;
        self.report_missing_ddl(&missing);
        Ok(())
    }

    /// Returns the commits of the token, and `with_readable_cut` of that cut, whose DDL the node's
    /// catalog may lack. It has the DDL of its own commits before they are acknowledged.
    pub(super) fn list_missing_commits(&self, with_readable_cut: bool) -> VersionVector {
        let replication = &self.node.replication;
        let (storage, view) = (replication.get_storage(), replication.get_view());
        let mut commits = storage.list_missing_commits(&self.token.vector);
        if with_readable_cut {
            commits.join(&storage.list_missing_commits(&view.get_readable_cut().vector));
        }
        view.get_seals().remove_void_commits(&mut commits);
        let own_node = replication.get_network().get_node_id();
        // A published one can be from before the loss of its disk.
        let is_missing = |&(origin, sequence): &(OriginId, u64)| {
            origin.get_node() != own_node
                || view.get_readable_cut().vector.get_sequence(origin) >= sequence
        };
        commits.iter().filter(is_missing).collect()
    }

    /// Adds the DDL of `commits` to the node's catalog. Returns those that no node has reported on.
    async fn fetch_missing_ddl(&mut self, commits: VersionVector) -> SqlResult<VersionVector> {
        if commits.is_empty() {
            return Ok(commits);
        }
        let replication = &self.node.replication;
        let (view, own_node) = (replication.get_view(), replication.get_network().get_node_id());
        let unpublished = subtract_vector(&commits, &view.get_readable_cut().vector);
        let read_plan = self.build_fixed_read_plan(&Cut::default());
        let partition = read_plan.choose_local_partition(own_node);
        let replicas = read_plan.get_replicas(partition);
        let unanswered_nodes = self.missing_ddl.unanswered_nodes.as_deref();
        let is_reachable = |node: &NodeId| {
            *node != own_node
                && view.get_node_state(*node) != NodeState::Down
                && !unanswered_nodes.unwrap_or_default().contains(node)
        };
        let mut nodes = unpublished.iter().map(|(origin, _)| origin.get_node()).collect_vec();
        if unpublished != commits || !nodes.iter().all(is_reachable) {
            nodes.extend(replicas);
        }
        if replicas.is_empty() {
            // The read plan of a node that is not ready has no replicas.
            let layout = &read_plan.layout;
            let partitions =
                layout.list_node_partitions(own_node).chain(layout.get_partition(partition));
            nodes.extend(partitions.flat_map(|partition| &partition.replicas));
        }
        let nodes = nodes.into_iter().unique().filter(is_reachable).collect_vec();
        let timeout = match unanswered_nodes {
            Some([]) => CONFIRMED_NODE_TIMEOUT,
            _ => UNCONFIRMED_NODE_TIMEOUT,
        };
        let (start_time, known) = (Instant::now(), &mut self.missing_ddl.known_commits);
        let missing = fetch_catalog_entries(replication, nodes, commits, known, timeout).await?;
        self.missing_ddl.last_timeout = (start_time.elapsed() >= timeout).then(Instant::now);
        Ok(missing)
    }

    /// Adds a notice if the token has any of the `missing` commits.
    fn report_missing_ddl(&mut self, missing: &VersionVector) {
        let is_in_token =
            |&(origin, sequence): &_| self.token.vector.get_sequence(origin) >= sequence;
        let nodes = missing.iter().filter(is_in_token).map(|(origin, _)| origin.get_node());
        let nodes = nodes.unique().collect_vec();
        if !nodes.is_empty() {
            self.add_notice(format!(
                "the statement may miss this client's latest DDL at nodes that did not answer: {}",
                self.format_node_names(&nodes)
            ));
        }
    }
}

/// Returns the entries of `vector` that `known` does not cover.
pub(super) fn subtract_vector(vector: &VersionVector, known: &VersionVector) -> VersionVector {
    vector.iter().filter(|&(origin, sequence)| known.get_sequence(origin) < sequence).collect()
}
