//! The sessions of a store node. Their commits go to its outbox, and their queries read its local copy.

use std::sync::Arc;

use rumordb_catalog::CatalogTable;
use rumordb_store::message::PublishedTable;
use rumordb_store::transaction::{MAX_TRANSACTION_BYTES, Transaction};
use rumordb_store::{CopySnapshot, LOCAL_SCHEMA, Store};
use rumordb_transaction::{PendingCommit, measure_operations, visit_block};
use rumordb_types::provenance::Action;
use rumordb_types::{
    Assignment, Mutation, MutationBody, Operation, SqlError, SqlResult, TableSchema, Value,
};

use super::StoreScope;
use crate::parser::ControlStatement;
use crate::plan::query::BoundQuery;
use crate::plan::{ConflictAction, PlanKind};
use crate::session::cut::ReadKind;
use crate::session::snapshot::build_outdated_plan_error;
use crate::session::{Session, find_write_target};
use crate::system::SystemTable;
use crate::values::Row;

/// Fails with SQLSTATE 0A000 unless a store node can run `plan`.
pub(super) fn check_till_plan(plan: &PlanKind) -> SqlResult<()> {
    use ControlStatement as Control;
    let is_cluster_setting = |name: &str| {
        ["session_token", "last_commit", "last_cut", "held_commits"]
            .contains(&name.trim_start_matches("rumordb."))
    };
    let feature = match plan {
        PlanKind::Merge(_) => "MERGE",
        PlanKind::Ddl(_) => "DDL",
        PlanKind::Control(Control::Show(name)) if is_cluster_setting(name) => name,
        PlanKind::Empty
        | PlanKind::Transaction(_)
        | PlanKind::Query(..)
        | PlanKind::Insert(_)
        | PlanKind::Modify(_)
        | PlanKind::CopyIn(_)
        | PlanKind::CopyOut(..)
        | PlanKind::DeclareCursor(..)
        | PlanKind::Fetch(_)
        | PlanKind::Control(
            Control::Set { .. }
            | Control::ResetAll
            | Control::Show(_)
            | Control::ShowAll
            | Control::DiscardAll
            | Control::DiscardTemporary
            | Control::Deallocate(_)
            | Control::Close(_)
            | Control::NoOperation(_),
        ) => return Ok(()),
        _ => "this statement",
    };
    Err(build_store_error(feature))
}

impl Session {
    /// Fails with SQLSTATE 0A000 at a store node.
    pub(in crate::session) fn refuse_at_store(&self, feature: &str) -> SqlResult<()> {
        self.node.store.as_ref().map_or(Ok(()), |_| Err(build_store_error(feature)))
    }

    /// At a store node, fails if `query` reads a system table that would describe the cluster.
    pub(in crate::session) fn check_till_query(&self, query: &BoundQuery) -> SqlResult<()> {
        use SystemTable::{
            Columns, Connections, LastQuery, Outbox, Queries, QueryHistory, Resources,
        };
        let is_local = |table| {
            matches!(
                table,
                Columns | Connections | LastQuery | Outbox | Queries | QueryHistory | Resources
            )
        };
        match query.system_tables.iter().all(|(table, _)| is_local(*table)) {
            true => Ok(()),
            false => self.refuse_at_store("a system table of the cluster"),
        }
    }

    /// At a store node, checks that `tables` are copies, and fixes a cut with all acknowledged writes.
    ///
    /// Without a local copy, a read of the catalog or before an insert fixes a cut of empty tables. That has
    /// no snapshot, so no other read uses it.
    pub(in crate::session) async fn prepare_till_read(
        &mut self,
        kind: ReadKind,
        tables: &[Arc<CatalogTable>],
    ) -> SqlResult<()> {
        let Some(store) = self.node.store.clone() else { return Ok(()) };
        if let Some(table) = tables.iter().find(|table| table.sql_name.schema != LOCAL_SCHEMA) {
            let name = rumordb_sql::quote_identifier(&table.sql_name.name);
            let error = build_store_error(&format!("a query of the whole chain's table {name}"));
            return Err(error.with_hint(format!(
                "{LOCAL_SCHEMA}.{name} has the rows of this store. Ask the cluster about all others."
            )));
        }
        if self.transaction.cut.is_none() || self.scope.store.snapshot.is_none() {
            self.pin_cuts();
            match store.choose_read_cut().await {
                Ok(snapshot) => {
                    // A reload can have replaced the tables while the statement has waited for the copy.
                    if let Some(table) = tables.iter().find(|table| !snapshot.has_table(table)) {
                        return Err(build_outdated_plan_error(&table.name));
                    }
                    (self.transaction.cut, self.scope.catalog_at_cut) = (None, None);
                    self.record_read(snapshot.cut.clone(), Vec::new(), Default::default());
                    self.scope.store.snapshot = Some(snapshot);
                }
                Err(_) if kind == ReadKind::BeforeWrite => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// At a store node, fails if `plan` edits a table without a primary key, or if the transaction cannot read
    /// the local copy for that. The edit would otherwise take each row for absent.
    pub(in crate::session) async fn prepare_till_statement(
        &mut self,
        plan: &PlanKind,
    ) -> SqlResult<()> {
        find_write_target(plan).inspect(|(table, _)| self.read_set.follow_reload(table));
        let table = match plan {
            PlanKind::Insert(insert)
                if matches!(insert.on_conflict, Some(ConflictAction::DoUpdate(_))) =>
            {
                &insert.table
            }
            PlanKind::CopyIn(copy) if copy.updates_existing_rows() => &copy.mapping.table,
            PlanKind::Modify(modify) => &modify.table,
            _ => return Ok(()),
        };
        let published =
            self.node.store.as_ref().and_then(|store| store.find_published_table(table.schema.id));
        published.map_or(Ok(()), |published| published.check_is_editable())?;
        Box::pin(self.refresh_token(ReadKind::KeyLookup, std::slice::from_ref(table))).await
    }

    /// At a store node, fails with SQLSTATE 0A000 if `body` changes a primary key of `table`, or if the gateway
    /// could not repeat the checks of the transaction in one time zone.
    pub(in crate::session) fn check_till_writes(
        &mut self,
        table: &CatalogTable,
        body: &MutationBody,
    ) -> SqlResult<()> {
        if self.node.store.is_some() && !table.definition.checks.is_empty() {
            let zone = self.get_settings().get_time_zone().to_string();
            if *self.scope.store.time_zone.get_or_insert_with(|| zone.clone()) != zone {
                let feature =
                    "a change of TimeZone between writes to tables with CHECK constraints";
                return Err(
                    build_store_error(feature).with_hint("Use one transaction for each time zone.")
                );
            }
        }
        let is_key_change =
            |operation: &Operation| matches!(operation, Operation::ChangeKey { .. });
        match body {
            MutationBody::Operations(operations)
                if self.node.store.is_some() && operations.iter().any(is_key_change) =>
            {
                Err(build_store_error("an UPDATE of a primary key")
                    .with_hint("Delete the row, and insert it with its new key."))
            }
            _ => Ok(()),
        }
    }

    /// Appends the mutations of `commit` to the outbox of `store`, and returns once they are durable.
    pub(in crate::session) async fn commit_at_store(
        &mut self,
        store: Arc<Store>,
        mut commit: PendingCommit,
        StoreScope { mut snapshot, time_zone, .. }: StoreScope,
    ) -> SqlResult<()> {
        let mutations = self.take_till_mutations(&mut commit, snapshot.as_mut()).await;
        let result = self.append_mutations(&store, (mutations, &commit), snapshot, time_zone).await;
        if result.is_err() {
            commit.record_result(&mut self.read_set, None);
            return result;
        }
        let applied_cut = match self.read_set.has_reselected_values() {
            true => store.choose_read_cut().await.ok().map(|snapshot| snapshot.cut.vector),
            false => None,
        };
        self.read_set.record_outbox_commit(commit, applied_cut);
        Ok(())
    }

    async fn append_mutations(
        &mut self,
        store: &Arc<Store>,
        (mutations, commit): (Vec<Mutation>, &PendingCommit),
        snapshot: Option<CopySnapshot>,
        time_zone: Option<String>,
    ) -> SqlResult<()> {
        let (read_position, mutations) = match snapshot {
            Some(snapshot) => snapshot.resolve_read_position(mutations).await?,
            None => (Default::default(), mutations),
        };
        let transaction = Transaction { read_position, time_zone, ..Transaction::default() };
        let measure_mutation = |mutation: &Mutation| match &mutation.body {
            MutationBody::Operations(operations) => measure_operations(operations),
            MutationBody::Blocks(_) => MAX_TRANSACTION_BYTES,
        };
        let (shared_store, byte_count) =
            (store.clone(), mutations.iter().map(measure_mutation).sum());
        let convert = move || add_mutations(&shared_store, transaction, mutations);
        let mut transaction = self.node.run_conversion(byte_count, convert).await?;
        for id in commit.list_checked_tables() {
            store.find_published_table(id).inspect(|table| transaction.record_missing_row(table));
        }
        store.commit_transaction(transaction).await
    }

    /// Returns the row of `system.outbox`, which only a store node has.
    pub(in crate::session) fn list_outbox_rows(&self) -> Vec<Row> {
        let build_row = |store: &Arc<Store>| {
            let status = store.get_status();
            vec![
                Value::Integer(store.get_id().into()),
                Value::Integer(status.pending_count as i64),
                status.gateway.map_or(Value::Null, Value::Text),
                status
                    .copy_update_time
                    .map_or(Value::Null, |time| Value::Integer(time.timestamp_micros())),
                status.error.map_or(Value::Null, Value::Text),
            ]
        };
        self.node.store.iter().map(build_row).collect()
    }
}

fn add_mutations(
    store: &Store,
    mut transaction: Transaction,
    mutations: Vec<Mutation>,
) -> SqlResult<Transaction> {
    for Mutation { schema, body } in mutations {
        let table = store.find_published_table(schema.id);
        let table =
            table.ok_or_else(|| SqlError::internal(format!("{} is not published", schema.name)))?;
        let mut add_operations = |operations: Vec<Operation>| {
            check_store_column(store, &table, &schema, &operations)?;
            transaction.add_operations(&table, &schema, &operations)
        };
        match body {
            MutationBody::Operations(operations) => add_operations(operations)?,
            MutationBody::Blocks(blocks) => blocks
                .into_iter()
                .try_for_each(|block| visit_block(&schema, block, &mut add_operations))?,
        }
    }
    Ok(transaction)
}

/// Fails if one of `operations` on the copy of `table`, which has `schema`, gives a row to another store.
fn check_store_column(
    store: &Store,
    table: &PublishedTable,
    schema: &TableSchema,
    operations: &[Operation],
) -> SqlResult<()> {
    let Some(column) = table.store_column else { return Ok(()) };
    let id = Value::Integer(store.get_id().into());
    for operation in operations {
        let (action, values) = Action::split_operation(operation, schema)?;
        let is_foreign = |assignment: &Assignment| {
            assignment.column == schema.columns[column].id
                && assignment.action.get_set_value() != Some(&id)
        };
        if action.has_row() && values[column] != id
            || action.get_assignments().unwrap_or_default().iter().any(is_foreign)
        {
            return Err(table.build_filter_error(store.get_id()));
        }
    }
    Ok(())
}

fn build_store_error(feature: &str) -> SqlError {
    SqlError::unsupported(format_args!("at a store, {feature}")).with_hint(
        "A store takes INSERT, COPY, UPDATE, DELETE, and queries of the schema local. Connect to the cluster.",
    )
}
