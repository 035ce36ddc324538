//! What a read must reflect: the session token, the same client's other writes, and their DDL.
//!
//! A session without a token shares its identity with all connections of the same role and source
//! address. Before it chooses a cut and before it commits, it joins that client's writes at all
//! nodes into its token. That needs a message only if the client writes at another node. If that
//! node and its mirror are silent, a read waits for them and then fails, and a commit is deferred.

use std::sync::Arc;
use std::time::{Duration, Instant};

use chrono::Utc;
use itertools::Itertools;
use rumordb_catalog::{CATALOG_TABLE_ID, CatalogTable};
use rumordb_replication::protocol::{Access, WriterLease};
use rumordb_replication::{
    CommitReceipt, CommitRequest, CutCompleteness, NodeState, ReadPlan, WriteOrder,
};
use rumordb_types::{
    ClientId, Cut, NodeId, OriginId, SqlError, SqlResult, SqlState, VersionVector,
};

use super::Session;
use super::snapshot::build_outdated_plan_error;

/// How long a read waits for the nodes at which its client writes, or for their mirrors.
pub(super) const SILENT_WRITER_TIMEOUT: Duration = Duration::from_secs(5);
pub(super) const SILENT_WRITER_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A longer attempt to reach them shows that this process was paused, which does not count.
const MAX_ATTEMPT_TIME: Duration = Duration::from_secs(1);
/// A wait before a commit that takes longer may be for an unreachable node.
pub(super) const LATE_REPLY_TIME: Duration = Duration::from_millis(150);

/// What the session has done to learn of its client's writes elsewhere.
#[derive(Default)]
pub(super) struct ClientWriteState {
    pub has_fetched_in_statement: bool,
    /// The notices with which the transaction's cut was chosen. They apply to all its reads.
    cut_notices: Vec<String>,
    /// The silent writers in the latest answer about the client's writes. In a transaction with a
    /// cut, that answer has preceded the cut.
    silent_writers: Vec<NodeId>,
    /// All nodes whose writes that answer may lack.
    pub unanswered_nodes: Vec<NodeId>,
    /// Whether the latest answer has the client's stable writes too.
    has_stable_writes: bool,
    /// The silent writers in the latest answer about the writes that precede a commit.
    pub silent_commit_writers: Vec<NodeId>,
    /// It exists from the first commit of the session on.
    writer_lease: Option<WriterLease>,
}

/// The ways to read stored rows.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ReadKind {
    Scan,
    KeyLookup,
    /// The read before a write by key, which must not wait for a cut.
    BeforeWrite,
}

impl Session {
    /// Brings the token up to date for a read of `tables`, unless the transaction has a cut.
    pub(super) async fn refresh_token(
        &mut self,
        kind: ReadKind,
        tables: &[Arc<CatalogTable>],
    ) -> SqlResult<()> {
        self.join_preceding_commits(kind, tables).await?;
        if kind != ReadKind::BeforeWrite && self.scope.listed_catalog.is_some() {
            Box::pin(self.fix_cut_of_listing()).await?;
        }
        Ok(())
    }

    async fn join_preceding_commits(
        &mut self,
        kind: ReadKind,
        tables: &[Arc<CatalogTable>],
    ) -> SqlResult<()> {
        self.prepare_till_read(kind, tables).await?;
        if kind != ReadKind::BeforeWrite {
            self.wait_for_client_writes(tables).await?;
            self.check_definitions_are_readable(tables).await?;
            // A write by key reports no void commit, also if it fixes the cut.
            self.node.replication.check_token(&mut self.token)?;
        }
        if self.transaction.cut.is_some() {
            return Ok(());
        }
        self.pin_cuts();
        self.catalog_sync.is_due |= self.fetch_client_token().await;
        self.synchronize_catalog_if_due().await?;
        let catalog = self.get_catalog();
        for table in tables {
            if catalog
                .find_relation(&table.name)
                .is_none_or(|current| current.schema.id != table.schema.id)
            {
                return Err(build_outdated_plan_error(&table.name));
            }
            self.join_token(&table.creation);
        }
        Ok(())
    }

    /// Returns the transaction's cut, or chooses one. [`Self::record_read`] fixes it.
    pub(super) async fn choose_read_plan(&mut self, kind: ReadKind) -> SqlResult<ReadPlan> {
        let replication = &self.node.replication;
        let plan = match &self.transaction.cut {
            Some(cut) => self.build_fixed_read_plan(cut),
            None if kind == ReadKind::BeforeWrite => replication.choose_lookup_cut(&self.token),
            None => {
                let plan =
                    replication.choose_cut_by_deadline(&self.token, self.snapshot.deadline).await?;
                self.choose_earlier_cut().unwrap_or(plan)
            }
        };
        Ok(ReadPlan { deadline: self.snapshot.deadline, ..plan })
    }

    /// Returns a plan for a frontier before the stable one, if reachable replicas hold only that and the
    /// token has all writes of the client. The transaction must not have a cut yet.
    pub(super) fn choose_earlier_cut(&self) -> Option<ReadPlan> {
        let has_client_writes = self.client.is_none() || self.client_writes.has_stable_writes;
        if self.transaction.cut.is_some() || !has_client_writes {
            return None;
        }
        let time = Utc::now().timestamp_micros() as u64;
        self.node.replication.get_view().choose_earlier_cut(&self.token, time)
    }

    /// Returns the plan that reads exactly `cut`.
    pub(super) fn build_fixed_read_plan(&self, cut: &Cut) -> ReadPlan {
        let plan = self.node.replication.choose_lookup_cut(cut);
        ReadPlan { cut: cut.clone(), deadline: self.snapshot.deadline, ..plan }
    }

    /// Records that the transaction has read `cut`.
    pub(super) fn record_read(
        &mut self,
        cut: Cut,
        notices: Vec<String>,
        completeness: CutCompleteness,
    ) {
        self.scoped_client.record_token_use();
        self.fix_cut(cut, notices, completeness);
    }

    /// Fixes the cut of `plan` before any read. If the node may be unable to read it, the token stays unused.
    pub(super) fn fix_unread_cut(&mut self, plan: ReadPlan) {
        if self.node.replication.get_view().get_readable_cut().vector.covers(&plan.cut.vector) {
            self.scoped_client.record_token_use();
        }
        self.fix_cut(plan.cut, plan.notices, plan.completeness);
    }

    fn fix_cut(&mut self, cut: Cut, mut notices: Vec<String>, completeness: CutCompleteness) {
        self.record_completeness(completeness);
        match self.transaction.cut {
            Some(_) => notices.extend_from_slice(&self.client_writes.cut_notices),
            None => {
                self.client_writes.cut_notices.clone_from(&notices);
                self.client_writes.cut_notices.extend(self.build_client_writes_notice());
            }
        }
        for message in notices {
            if self.notices.iter().all(|notice| notice.message != message) {
                self.add_notice(message);
            }
        }
        self.join_token(&cut);
        self.last_cut = Some(cut.vector.clone());
        self.transaction.cut = Some(cut);
        self.pin_cuts();
    }

    /// Keeps the data that later commits hide from being destroyed, until the transaction has ended.
    pub(super) fn pin_cuts(&mut self) {
        self.scope.cut_pin.get_or_insert_with(|| self.node.maintenance.pin_cuts());
    }

    /// Adds `cut` to the token, and returns whether that has changed it.
    pub(super) fn join_token(&mut self, cut: &Cut) -> bool {
        let is_new = cut.timestamp > self.token.timestamp || !self.token.vector.covers(&cut.vector);
        if is_new {
            self.token.join(cut);
        }
        is_new
    }

    /// Returns the identity whose other connections' writes the token may gain.
    /// There is none once the transaction has a cut, because its reads cannot see later writes.
    fn get_joinable_client(&self) -> Option<ClientId> {
        self.client.filter(|_| self.transaction.cut.is_none())
    }

    pub(super) fn join_local_client_token(&mut self) {
        if let Some(client) = self.get_joinable_client() {
            self.join_token(&self.node.replication.get_client_token(client));
        }
    }

    /// Makes the session a client of its own, whose writes other nodes need not find.
    pub(super) fn leave_shared_client(&mut self) {
        (self.client, self.client_writes.writer_lease) = (None, None);
    }

    /// Orders the next commit after the client's other writes, and lets other nodes find it. With
    /// `has_remote_writes`, the token already has those at other nodes.
    pub(super) async fn prepare_client_commit(&mut self, has_remote_writes: bool) {
        let Some(client) = self.client else { return };
        let (replication, lease) =
            (self.node.replication.clone(), self.client_writes.writer_lease.take());
        let announcement = async {
            if lease.is_some() { lease } else { replication.announce_writer(client).await }
        };
        let join_writes = async {
            match has_remote_writes {
                true => _ = self.join_token(&replication.get_client_token(client)),
                false => self.join_client_writes().await,
            }
        };
        let mut preparation = Box::pin(futures::future::join(announcement, join_writes));
        let (lease, ()) = match tokio::time::timeout(LATE_REPLY_TIME, &mut preparation).await {
            Ok(result) => result,
            Err(_) => futures::join!(&mut preparation, replication.anticipate_commit(None)).0,
        };
        drop(preparation);
        self.client_writes.writer_lease = lease;
    }

    /// Joins the client's writes at all nodes into the token, so that whatever depends on the token
    /// becomes visible after them. The cut of the transaction does not change.
    pub(super) async fn join_client_writes(&mut self) {
        self.client_writes.silent_commit_writers.clear();
        let Some(client) = self.client else { return };
        let replication = &self.node.replication;
        if !replication.may_have_remote_writes(client, Access::Commit) {
            self.join_token(&replication.get_client_token(client));
            return;
        }
        let mut answer = Box::pin(replication.fetch_preceding_writes(client)).await;
        self.join_token(&answer.token);
        self.missing_ddl.unanswered_nodes = Some(answer.unanswered_nodes.clone());
        answer.unanswered_nodes.retain(|node| !answer.silent_writers.contains(node));
        self.report_unordered_writes(&answer.unanswered_nodes);
        self.client_writes.silent_commit_writers = answer.silent_writers;
    }

    fn report_unordered_writes(&mut self, nodes: &[NodeId]) {
        if self.record_unordered_nodes(nodes) {
            self.add_notice(format!(
                "the write may become visible before this client's writes at nodes that did not \
                 answer: {}",
                self.format_node_names(nodes)
            ));
        }
    }

    /// Commits `request` after [`Self::prepare_client_commit`]. If the client has silent writers, other
    /// clients see the commit only with its writes there. DDL fails instead (`ddl_order`).
    pub(super) async fn commit_after_client_writes(
        &mut self,
        mut request: CommitRequest,
    ) -> SqlResult<CommitReceipt> {
        self.check_writes_become_readable()?;
        if request.mutations.iter().any(|mutation| mutation.schema.id == CATALOG_TABLE_ID) {
            Box::pin(self.wait_for_ddl_order(&mut request)).await?;
        }
        let mut writers = std::mem::take(&mut self.client_writes.silent_commit_writers);
        writers.retain(|_| request.client.is_some());
        let order = if writers.is_empty() {
            WriteOrder::Known
        } else {
            self.add_notice(format!(
                "other clients will see the write only after this client's writes at nodes that did \
                 not answer: {}",
                self.format_node_names(&writers)
            ));
            WriteOrder::Deferred
        };
        self.node.replication.commit_in_order(request, order).await
    }

    /// Fails if this is the only node of its cluster and is recovering, because no peer can refill it.
    /// A store forwards its writes, so it keeps taking them.
    fn check_writes_become_readable(&self) -> SqlResult<()> {
        let replication = &self.node.replication;
        if replication.is_ready()
            || self.node.store.is_some()
            || !matches!(replication.list_node_states()[..], [(_, NodeState::Recovering)])
        {
            return Ok(());
        }
        let message = "the only node of the cluster is recovering from a damaged or old disk, so no \
                       query could read this write";
        Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message)
            .with_hint("If the node stays in this state, restore a backup to a new cluster."))
    }

    /// Returns the commits of the token that this node lacks, and whose nodes are down.
    pub(super) fn list_unreachable_commits(&self) -> VersionVector {
        let view = self.node.replication.get_view();
        let is_down = |&(origin, _): &(OriginId, u64)| {
            view.get_node_state(origin.get_node()) == NodeState::Down
        };
        self.list_missing_commits(false).iter().filter(is_down).collect()
    }

    /// Joins the client's writes at all nodes into the token before a read, with a notice if some
    /// may be missing. Returns whether another node has reported a new one.
    pub(super) async fn fetch_client_token(&mut self) -> bool {
        self.join_local_client_token();
        let replication = &self.node.replication;
        let client =
            self.get_joinable_client().filter(|_| !self.client_writes.has_fetched_in_statement);
        let Some(client) = client else { return false };
        self.client_writes.silent_writers.clear();
        self.client_writes.unanswered_nodes.clear();
        self.client_writes.has_stable_writes = false;
        if !replication.may_have_remote_writes(client, Access::Read) {
            return false;
        }
        let answer = Box::pin(replication.fetch_client_token(client)).await;
        self.client_writes.has_fetched_in_statement = true;
        self.missing_ddl.unanswered_nodes = Some(answer.unanswered_nodes.clone());
        self.client_writes.silent_writers = answer.silent_writers;
        self.client_writes.unanswered_nodes = answer.unanswered_nodes;
        self.client_writes.has_stable_writes = answer.has_stable_writes;
        if let Some(notice) = self.build_client_writes_notice() {
            self.add_notice(notice);
        }
        self.join_token(&answer.token)
    }

    /// Returns the notice for a read after the latest answer about the client's writes, if that may lack some.
    fn build_client_writes_notice(&self) -> Option<String> {
        let nodes = &self.client_writes.unanswered_nodes;
        (self.client.is_some() && !nodes.is_empty()).then(|| {
            format!(
                "the result may lack this client's latest writes at nodes that did not answer: {}",
                self.format_node_names(nodes)
            )
        })
    }

    /// Repeats [`Self::fetch_client_token`] until each node at which the client writes, or its mirror, has
    /// answered. Fails with SQLSTATE 58R01 after [`SILENT_WRITER_TIMEOUT`].
    pub(super) async fn wait_for_client_writes(
        &mut self,
        tables: &[Arc<CatalogTable>],
    ) -> SqlResult<()> {
        let mut remaining_time = self.snapshot.deadline.limit_timeout(SILENT_WRITER_TIMEOUT);
        loop {
            let (start_time, notice_count) = (Instant::now(), self.notices.len());
            self.catalog_sync.is_due |= self.fetch_client_token().await;
            let Err(error) = self.check_client_writes_are_known() else { return Ok(()) };
            self.notices.truncate(notice_count);
            if remaining_time.is_zero() {
                return Err(self.add_missing_partitions(error, tables));
            }
            tokio::time::sleep(SILENT_WRITER_RETRY_INTERVAL).await;
            self.client_writes.has_fetched_in_statement = false;
            remaining_time =
                remaining_time.saturating_sub(start_time.elapsed().min(MAX_ATTEMPT_TIME));
        }
    }

    /// Makes `error` also name the partitions of `tables` that have no reachable replica, if any.
    fn add_missing_partitions(&self, error: SqlError, tables: &[Arc<CatalogTable>]) -> SqlError {
        let plan = self.node.replication.choose_lookup_cut(&self.token);
        let partitions = plan.layout.partitions.iter().map(|partition| partition.id);
        let missing = partitions.filter(|&id| plan.get_replicas(id).is_empty()).collect_vec();
        if missing.is_empty() {
            return error;
        }
        let names = tables.iter().map(|table| table.name.clone()).unique().collect_vec();
        self.node.engine.get_executor().build_unavailable_error(
            &plan.layout,
            &names,
            &missing,
            Some(error),
        )
    }

    /// Lets the statement read without the writes at silent nodes, which a notice names.
    pub(super) async fn omit_silent_writers(&mut self) {
        self.catalog_sync.is_due |= self.fetch_client_token().await;
        self.client_writes.silent_writers.clear();
    }

    /// Fails with SQLSTATE 58R01 if a read may lack writes of its client that have two copies.
    pub(super) fn check_client_writes_are_known(&self) -> SqlResult<()> {
        if self.client_writes.silent_writers.is_empty() || self.client.is_none() {
            return Ok(());
        }
        let message = format!(
            "cannot read this client's latest writes: no answer from the nodes that took them ({}) \
             or from their mirrors; SET rumordb.session_token = '' to read without those writes",
            self.format_node_names(&self.client_writes.silent_writers)
        );
        Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message))
    }

    pub(super) fn format_node_names(&self, nodes: &[NodeId]) -> String {
        let view = self.node.replication.get_view();
        let members = &view.get_layout_state().members;
        nodes.iter().filter_map(|node| Some(&members.get(node)?.descriptor.name)).join(", ")
    }
}
