//! The statements of stores, in the cluster and at a store node.
//!
//! The cluster keeps publications, receipts and rejections in ordinary tables (`tables.sql`), so they are
//! read at a cut, replicated and backed up like any other. `administration` changes them.
//!
//! A store's role can run only `CALL rumordb.exchange($1)`. Its gateway answers through *internal sessions*,
//! which have all privileges: `forwarding` commits the store's transactions once `validation` and `edits` have
//! accepted them, and `feed` reads the rows of its `publication`. `till` has the sessions of a store node itself.

mod administration;
mod commit_groups;
mod definitions;
mod edits;
mod feed;
mod feed_queries;
mod filter;
mod forwarding;
mod publication;
mod published_names;
mod receipts;
mod reload;
mod till;
mod till_reads;
mod validation;
mod withdrawal;

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use itertools::Itertools;
use rumordb_catalog::{CatalogTable, DatabasePrivilege, Permission};
use rumordb_replication::service::{convert_join_error, get_node_name};
use rumordb_replication::{CommitRequest, ConfirmationRequest, ReadCut};
use rumordb_store::CopySnapshot;
use rumordb_store::message::{Request, Response, build_message_error};
use rumordb_types::{
    ColumnType, Cut, ExclusiveTable, OwnerColumns, ResentInserts, SqlError, SqlResult, SqlState,
    TableId, Value,
};

pub use self::feed::FeedRounds;
use self::forwarding::Forwarder;
pub(super) use self::publication::decode_listings;
use self::published_names::NameClaim;
use self::reload::Reload;
use super::changes::{decode_cut, parse_cut};
use super::{Arguments, BatchStream, Outcome, RowSource, Rows, Session, describe_backup_call};
use crate::node::Node;
use crate::parser::StoreStatement;
use crate::plan::{PlanKind, STORE_SCHEMA, find_table};
use crate::principal::Principal;
use crate::values::{Argument, Row, build_batch, read_rows};

const ROLE_PREFIX: &str = "store_";
/// A message of any size counts as this large, because it is compressed.
const MESSAGE_CONVERSION_BYTES: usize = 1 << 20;
/// The compressed size of the request of an idle store.
const SMALL_MESSAGE_BYTES: usize = 128;
/// It ends before the store's timeout for a receipt.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(8);

/// What a gateway keeps between the messages of one connection of a store. An error discards it.
#[derive(Default)]
pub(super) struct GatewayState {
    forwarder: Option<Forwarder>,
    reload: Option<Reload>,
}

/// What a transaction of a store has read.
#[derive(Default)]
pub(super) struct StoreScope {
    /// At the store: the state of the local copy, once the transaction has read that.
    snapshot: Option<CopySnapshot>,
    /// At the store: the `TimeZone` of its writes to tables with `CHECK` constraints.
    time_zone: Option<String>,
    /// At a gateway: what the store had seen, in place of what the gateway has, and the table of receipts.
    pub forwarded_read_cut: Option<(ReadCut, ExclusiveTable)>,
    /// At a gateway: those of the tables that the store edits.
    owner_columns: OwnerColumns,
    /// At a gateway: the tables of the [`ResentInserts`] of the commit.
    resent_tables: BTreeSet<TableId>,
    /// In the cluster: the names whose change could affect a publication.
    name_claims: Vec<NameClaim>,
}

impl StoreScope {
    /// At a gateway, adds what the store has seen and may update to the `request` of its commit.
    pub fn complete_request(self, request: &mut CommitRequest) {
        if let Some((read_cut, receipts)) = self.forwarded_read_cut {
            request.read_cut = Some(read_cut);
            request.metadata.insert_field(&receipts);
        }
        if !self.owner_columns.0.is_empty() {
            request.metadata.insert_field(&self.owner_columns);
        }
        if !self.resent_tables.is_empty() {
            let is_unread = |&(origin, sequence): &_| {
                request
                    .read_cut
                    .as_ref()
                    .is_some_and(|cut| cut.vector.get_sequence(origin) < sequence)
            };
            let receipt_cut = request.token.vector.iter().filter(is_unread).collect();
            request
                .metadata
                .insert_field(&ResentInserts { tables: self.resent_tables, receipt_cut });
        }
    }
}

impl Session {
    pub(super) async fn execute_store_statement(
        &mut self,
        statement: &StoreStatement,
        arguments: &Arguments,
    ) -> SqlResult<Outcome> {
        match statement {
            StoreStatement::Exchange => self.exchange_messages(arguments.clone()).await,
            _ => self.administer_stores(statement).await.map(|tag| Outcome::Completed(tag.into())),
        }
    }

    /// Fails for what a store node, or the role of a store, may not run.
    pub(super) fn authorize_store_plan(&self, plan: &PlanKind) -> SqlResult<()> {
        if self.node.store.is_some() {
            return till::check_till_plan(plan);
        }
        self.authorize_store_role(Some(plan))
    }

    /// Fails if the role is that of a store, unless `plan` exchanges a message. `None` is an invalid statement.
    pub(super) fn authorize_store_role(&self, plan: Option<&PlanKind>) -> SqlResult<()> {
        if matches!(plan, Some(PlanKind::Store(StoreStatement::Exchange))) || !self.is_store_role()
        {
            return Ok(());
        }
        let message = "permission denied: the role of a store can only be used by `rumordb store`";
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    fn is_store_role(&self) -> bool {
        let Principal::Role(name, role, _) = &self.login_role else { return false };
        let permission = Permission::Database(Some(*role), DatabasePrivilege::Store);
        let get_catalog = || self.node.replication.get_storage().get_catalog();
        name.starts_with(ROLE_PREFIX)
            && get_catalog().get_access_control().has_permission(permission)
    }

    /// Returns the id of the session's store. A store that may no longer log in has none.
    fn authenticate_store(&self) -> SqlResult<i32> {
        let catalog = self.node.replication.get_storage().get_catalog();
        let access = catalog.get_access_control();
        if let Principal::Role(name, role, _) = &self.login_role
            && self.is_store_role()
            && access.find_role(name) == Some(*role)
            && access.has_permission(Permission::Login(*role))
            && let Ok(id) = name[ROLE_PREFIX.len()..].parse()
        {
            return Ok(id);
        }
        let user = self.get_settings().get_user();
        let message = format!("permission denied: role \"{user}\" is not a store, or is revoked");
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    async fn exchange_messages(&mut self, arguments: Arguments) -> SqlResult<Outcome> {
        let (store_id, node) = (self.authenticate_store()?, self.node.clone());
        let is_small = get_message(&arguments)?.len() <= SMALL_MESSAGE_BYTES;
        let decode = move || Request::decode_message(get_message(&arguments)?);
        let request = node
            .run_conversion(if is_small { 0 } else { MESSAGE_CONVERSION_BYTES }, decode)
            .await?;
        let GatewayState { forwarder, reload } = *self.gateway_state.take().unwrap_or_default();
        let (response, state) = match request {
            Request::Forward(batch) => {
                let mut forwarder = match forwarder {
                    Some(forwarder) => forwarder,
                    None => Forwarder::new(node.clone(), self.login_role.clone(), store_id)?,
                };
                // A closed connection must not interrupt the commit.
                let task = tokio::spawn(async move {
                    forwarder.forward_batch(batch).await.map(|receipt| (receipt, forwarder))
                });
                let (receipt, forwarder) = task.await.map_err(convert_join_error)??;
                (Response::Receipt(receipt), GatewayState { forwarder: Some(forwarder), reload })
            }
            Request::ReadChanges(request) => {
                drop(reload);
                let (response, reload) = feed::read_changes(&node, store_id, request).await?;
                (response, GatewayState { forwarder, reload })
            }
            Request::ReadPage => {
                let reload = reload.ok_or_else(|| build_message_error("no reload is open"))?;
                let page = reload.read_page().await?;
                let reload = page.is_some().then_some(reload);
                (Response::Page(page), GatewayState { forwarder, reload })
            }
        };
        self.gateway_state = Some(state.into());
        let is_small = matches!(response, Response::Receipt(_));
        let encode = move || response.encode_message();
        let message = node
            .run_conversion(if is_small { 0 } else { MESSAGE_CONVERSION_BYTES }, encode)
            .await?;
        let columns = describe_backup_call();
        let source = RowSource::Batch(build_batch(&columns, &[vec![Value::Bytes(message)]])?);
        Ok(Outcome::Rows(Rows { columns, source, command: "SELECT" }))
    }

    /// Starts a session that has all privileges, and is a client of its own.
    fn start_internal(node: Arc<Node>) -> SqlResult<Self> {
        let parameters = [
            ("user", &*node.administrator),
            ("application_name", "rumordb gateway"),
            ("rumordb.session_token", ""),
        ];
        let parameters = parameters.map(|(name, value)| (name.to_owned(), value.to_owned())).into();
        let mut session =
            Self::start(node, Principal::Administrator, Ipv4Addr::LOCALHOST.into(), parameters)?;
        session.record_message_time();
        Ok(session)
    }

    /// Runs the statements `sql` in the open transaction, and returns the result of the last.
    async fn run_sql(&mut self, sql: &str, arguments: &[Argument]) -> SqlResult<Outcome> {
        let (sql, statements) = self.split_query(sql.to_owned()).await?;
        let mut outcome = Outcome::Completed(String::new());
        for statement in statements {
            let statement = self.prepare_statement(&sql, statement).await?;
            let arguments =
                if statement.literals.is_empty() { arguments } else { &statement.literals };
            outcome = self.execute_nested_statement(&statement, arguments.to_vec()).await?;
        }
        Ok(outcome)
    }

    fn execute_nested_statement<'a>(
        &'a mut self,
        statement: &'a super::PreparedStatement,
        arguments: Vec<Argument>,
    ) -> futures::future::BoxFuture<'a, SqlResult<Outcome>> {
        Box::pin(self.execute_statement(statement, arguments))
    }

    async fn stream_rows(&mut self, query: &str, arguments: &[Argument]) -> SqlResult<BatchStream> {
        match self.run_sql(query, arguments).await? {
            Outcome::Rows(rows) => Ok(self.node.run_stream(rows.source.into_stream())),
            _ => Err(SqlError::internal(format!("{query} returns no rows"))),
        }
    }

    async fn query_rows(&mut self, query: &str, arguments: &[Argument]) -> SqlResult<Vec<Row>> {
        let batches = self.stream_rows(query, arguments).await?;
        batches.and_then(async |batch| read_rows(batch.columns())).try_concat().await
    }
}

/// Returns whether `text` is a cut whose commits are all replicated.
fn is_replicated_cut(node: &Node, text: &str) -> bool {
    let is_replicated =
        |cut: Cut| node.replication.get_view().replicated_commits.covers(&cut.vector);
    decode_cut(node, text).is_ok_and(is_replicated)
}

/// Returns the cut `text` of a store's local copy, unless it is of another cluster or has void commits.
fn parse_comparable_cut(node: &Node, text: Option<&str>) -> SqlResult<Option<Cut>> {
    match text.map(|text| parse_cut(node, text)).transpose() {
        Err(error) if error.state == SqlState::DATA_UNAVAILABLE => Err(error),
        cut => Ok(cut.ok().flatten()),
    }
}

fn get_message(arguments: &Arguments) -> SqlResult<&[u8]> {
    match &arguments[..] {
        [Argument::Typed(_, Value::Bytes(message))] => Ok(message),
        _ => Err(build_message_error("expected one parameter of type bytea")),
    }
}

/// Returns a cut without void commits that holds a store's replicated entries, whose cut is `text`. If this
/// cluster has not issued `text`, any commit can have such an entry, so all members are asked for theirs.
async fn resolve_replicated_cut(node: &Node, text: Option<&str>) -> SqlResult<Cut> {
    let mut cut = match text.map(|text| decode_cut(node, text)).transpose() {
        Ok(cut) => cut.unwrap_or_default(),
        Err(error) if error.state == SqlState::DATA_UNAVAILABLE => return Err(error),
        Err(_) => {
            let reason =
                "the file outbox/released_cut of the store is damaged or of another cluster";
            collect_commits(node, |missing_count| missing_count == 0, reason).await?
        }
    };
    cut.join(&get_restore_cut(node));
    node.replication.get_view().get_seals().remove_void_commits(&mut cut.vector);
    Ok(cut)
}

/// Returns the cut of the last restore of the receipts, or else of their creation.
fn get_restore_cut(node: &Node) -> Cut {
    // The last commit of a restore creates this view, and depends on the receipts of the former cluster.
    let catalog = node.replication.get_storage().get_catalog();
    let view = catalog.find_relation_in(STORE_SCHEMA, "stores");
    view.map(|view| view.creation.clone()).unwrap_or_default()
}

/// Returns whether a restore, into another cluster or into this one, may have followed a store's cut `text`.
fn may_precede_restore(node: &Node, text: &str) -> SqlResult<bool> {
    let cut = parse_comparable_cut(node, Some(text))?;
    Ok(cut.is_none_or(|cut| !cut.vector.covers(&get_restore_cut(node).vector)))
}

/// Returns a cut with every commit that a node has acknowledged before the call, except for the nodes that
/// do not answer. Fails with `reason` unless `is_tolerated` accepts the number of those.
async fn collect_commits(
    node: &Node,
    is_tolerated: impl FnOnce(usize) -> bool,
    reason: &str,
) -> SqlResult<Cut> {
    // The failure of a forced request is not announced as a blocked purge.
    let request = ConfirmationRequest {
        hiding_commits: Default::default(),
        is_forced: true,
        timeout: CONFIRMATION_TIMEOUT,
    };
    let confirmation = node.replication.confirm_frontier(request).await?;
    if is_tolerated(confirmation.blocking_nodes.len()) {
        return Ok(confirmation.cut);
    }
    let layout = node.replication.get_network().get_layout();
    let names = confirmation.blocking_nodes.iter().map(|&id| get_node_name(&layout, id)).join(", ");
    let message = format!("cannot read the commits of {names}, which are needed because {reason}");
    Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message))
}

fn build_text_argument(text: &str) -> Argument {
    Argument::Typed(ColumnType::Text, Value::Text(text.into()))
}

/// Returns the table `name` of `tables.sql`.
fn get_store_table(node: &Node, name: &str) -> SqlResult<Arc<CatalogTable>> {
    find_table(&node.replication.get_storage().get_catalog(), &format!("{STORE_SCHEMA}.{name}"))
}
