//! What a read must reflect: the session token, the same client's other writes, and their DDL.
//!
//! A session without a token shares its identity with all connections of the same role and source
//! address. Before it chooses a cut and before it commits, it joins that client's writes at all
//! nodes into its token. That needs a message only if the client uses another node.

use std::sync::Arc;
use std::time::Instant;

use itertools::Itertools;
use rumordb_replication::protocol::{Access, WriterLease};
use rumordb_replication::{ReadDeadline, ReadPlan};
use rumordb_storage::{Catalog, CatalogTable};
use rumordb_types::{ClientId, Cut, NodeId, SqlResult};
use tokio_util::task::AbortOnDropHandle;

use super::Session;
use super::catalog::CatalogSource;
use crate::plan::build_undefined_table_error;

/// What the session has done to learn of its client's writes elsewhere.
#[derive(Default)]
pub(super) struct Freshness {
    has_fetched_in_statement: bool,
    /// The notices with which the transaction's cut was chosen. They apply to all its reads.
    cut_notices: Vec<String>,
    /// Announces the client in the background when the session starts, and then holds its lease.
    announcement: Option<AbortOnDropHandle<Option<WriterLease>>>,
    /// It exists from the first commit of the session on.
    writer_lease: Option<WriterLease>,
    /// Whether the token has gained commits of other sessions, which may include DDL that the local
    /// catalog lacks.
    pub is_catalog_due: bool,
    /// Whether the last wait for the catalog to include the token has timed out.
    pub is_catalog_lagging: bool,
    /// The catalog at the cut, once the statement has read a name whose newest DDL that cut lacks.
    pub restricted_catalog: Option<Arc<Catalog>>,
    pub catalog_source: CatalogSource,
    /// Whether the statement has failed only because its plan is for another catalog.
    pub is_plan_outdated: bool,
    /// When the current statement stops waiting for unavailable data.
    pub deadline: ReadDeadline,
}

impl Freshness {
    pub fn start_statement(&mut self) {
        self.has_fetched_in_statement = false;
        self.deadline = ReadDeadline::new(Instant::now());
        self.reset_name_resolution();
    }

    pub fn reset_name_resolution(&mut self) {
        self.restricted_catalog = None;
        self.catalog_source = CatalogSource::default();
        self.is_plan_outdated = false;
    }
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
        if kind != ReadKind::BeforeWrite {
            self.check_definitions_are_readable(tables).await?;
        }
        if self.transaction.cut.is_some() {
            return Ok(());
        }
        self.pin_cuts();
        if kind != ReadKind::BeforeWrite {
            self.node.replication.check_token(&mut self.token)?;
        }
        self.freshness.is_catalog_due |= self.fetch_client_token().await;
        self.synchronize_catalog_if_due().await?;
        let catalog = self.get_catalog();
        for table in tables {
            if catalog
                .find_relation(&table.name)
                .is_none_or(|current| current.schema.id != table.schema.id)
            {
                return self.restart_statement(build_undefined_table_error(&table.name));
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
            None => replication.choose_cut(&self.token).await?,
        };
        Ok(ReadPlan { deadline: self.freshness.deadline, ..plan })
    }

    /// Returns the plan that reads exactly `cut`.
    pub(super) fn build_fixed_read_plan(&self, cut: &Cut) -> ReadPlan {
        let plan = self.node.replication.choose_lookup_cut(cut);
        ReadPlan { cut: cut.clone(), deadline: self.freshness.deadline, ..plan }
    }

    /// Records that the transaction has read `cut`.
    pub(super) fn record_read(&mut self, cut: Cut, mut notices: Vec<String>) {
        match self.transaction.cut {
            Some(_) => notices.extend_from_slice(&self.freshness.cut_notices),
            None => self.freshness.cut_notices.clone_from(&notices),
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

    fn pin_cuts(&mut self) {
        self.transaction.cut_pin.get_or_insert_with(|| self.node.cut_pins.pin_cuts());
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

    /// Tells the other nodes that the client may write here, or stops that if the session has a token.
    /// They can then name this node in a notice, also if a partition precedes the first write.
    pub(super) fn update_announcement(&mut self) {
        let replication = self.node.replication.clone();
        self.freshness.writer_lease = None;
        self.freshness.announcement = self.client.map(|client| {
            let announcement = async move { replication.announce_writer(client).await };
            AbortOnDropHandle::new(tokio::spawn(announcement))
        });
    }

    /// Orders the next commit after the client's other writes, and lets other nodes find it.
    pub(super) async fn prepare_client_commit(&mut self) {
        let Some(client) = self.client.filter(|_| self.freshness.writer_lease.is_none()) else {
            return self.join_client_writes().await;
        };
        let replication = self.node.replication.clone();
        let announcement = replication.announce_writer(client);
        self.freshness.writer_lease =
            Box::pin(futures::future::join(announcement, self.join_client_writes())).await.0;
    }

    /// Joins the client's writes at all nodes into the token, so that whatever depends on the token
    /// becomes visible after them. The cut of the transaction does not change.
    pub(super) async fn join_client_writes(&mut self) {
        let Some(client) = self.client else { return };
        let replication = &self.node.replication;
        if !replication.may_have_remote_writes(client, Access::Commit) {
            self.join_token(&replication.get_client_token(client));
            return;
        }
        let answer = Box::pin(replication.fetch_preceding_writes(client)).await;
        self.join_token(&answer.token);
        if !answer.unanswered_nodes.is_empty() {
            self.add_notice(format!(
                "the write may become visible before this client's writes at nodes that did not \
                 answer: {}",
                self.format_node_names(&answer.unanswered_nodes)
            ));
        }
    }

    /// Joins the client's writes at all nodes into the token before a read, with a notice if some
    /// may be missing. Returns whether another node has reported a new one.
    pub(super) async fn fetch_client_token(&mut self) -> bool {
        self.join_local_client_token();
        let replication = &self.node.replication;
        let Some(client) = self.get_joinable_client().filter(|&client| {
            !self.freshness.has_fetched_in_statement
                && replication.may_have_remote_writes(client, Access::Read)
        }) else {
            return false;
        };
        let answer = Box::pin(replication.fetch_client_token(client)).await;
        self.freshness.has_fetched_in_statement = true;
        if !answer.unanswered_nodes.is_empty() {
            self.add_notice(format!(
                "the result may lack this client's latest writes at nodes that did not answer: {}",
                self.format_node_names(&answer.unanswered_nodes)
            ));
        }
        self.join_token(&answer.token)
    }

    fn format_node_names(&self, nodes: &[NodeId]) -> String {
        let view = self.node.replication.get_view();
        let members = &view.get_layout_state().members;
        nodes.iter().filter_map(|node| Some(&members.get(node)?.descriptor.name)).join(", ")
    }
}
