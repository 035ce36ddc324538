//! The sessions of a store node. Their commits go to its outbox, and their queries read its local copy.

use std::sync::Arc;

use rumordb_catalog::CatalogTable;
use rumordb_store::message::PublishedTable;
use rumordb_store::transaction::{MAX_TRANSACTION_BYTES, Transaction};
use rumordb_store::{LOCAL_SCHEMA, Store};
use rumordb_transaction::{measure_operations, visit_block};
use rumordb_types::{Mutation, MutationBody, Operation, SqlError, SqlResult, Value};

use crate::parser::ControlStatement;
use crate::plan::query::BoundQuery;
use crate::plan::{ConflictAction, PlanKind};
use crate::session::Session;
use crate::session::cut::ReadKind;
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
        PlanKind::Insert(insert)
            if matches!(insert.on_conflict, Some(ConflictAction::DoUpdate(_))) =>
        {
            "ON CONFLICT DO UPDATE"
        }
        PlanKind::CopyIn(copy) if copy.updates_existing_rows() => "a COPY that updates rows",
        PlanKind::Modify(modify) if modify.assignments.is_some() => "UPDATE",
        PlanKind::Modify(_) => "DELETE",
        PlanKind::Merge(_) => "MERGE",
        PlanKind::Ddl(_) => "DDL",
        PlanKind::Control(Control::Show(name)) if is_cluster_setting(name) => name,
        PlanKind::Empty
        | PlanKind::Transaction(_)
        | PlanKind::Query(..)
        | PlanKind::Insert(_)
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

    /// At a store node, checks that `tables` are copies, and fixes a cut with all acknowledged inserts.
    pub(in crate::session) async fn prepare_till_read(
        &mut self,
        kind: ReadKind,
        tables: &[Arc<CatalogTable>],
    ) -> SqlResult<()> {
        let Some(store) = self.node.store.clone().filter(|_| !tables.is_empty()) else {
            return Ok(());
        };
        if let Some(table) = tables.iter().find(|table| table.sql_name.schema != LOCAL_SCHEMA) {
            let name = rumordb_sql::quote_identifier(&table.sql_name.name);
            let error = build_store_error(&format!("a query of the whole chain's table {name}"));
            return Err(error.with_hint(format!(
                "{LOCAL_SCHEMA}.{name} has the rows of this store. Ask the cluster about all others."
            )));
        }
        if self.transaction.cut.is_none() {
            self.pin_cuts();
            match store.choose_read_cut().await {
                Ok(cut) => self.record_read(cut, Vec::new(), Default::default()),
                Err(_) if kind == ReadKind::BeforeWrite => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Appends `mutations` to the outbox of `store`, and returns once they are durable.
    pub(in crate::session) async fn commit_at_store(
        &mut self,
        store: Arc<Store>,
        mutations: Vec<Mutation>,
    ) -> SqlResult<()> {
        let measure_mutation = |mutation: &Mutation| match &mutation.body {
            MutationBody::Operations(operations) => measure_operations(operations),
            MutationBody::Blocks(_) => MAX_TRANSACTION_BYTES,
        };
        let (shared_store, byte_count) =
            (store.clone(), mutations.iter().map(measure_mutation).sum());
        let convert = move || build_transaction(&shared_store, mutations);
        let transaction = self.node.run_conversion(byte_count, convert).await?;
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

fn build_transaction(store: &Store, mutations: Vec<Mutation>) -> SqlResult<Transaction> {
    let mut transaction = Transaction::default();
    for Mutation { schema, body } in mutations {
        let table = store.find_published_table(schema.id);
        let table =
            table.ok_or_else(|| SqlError::internal(format!("{} is not published", schema.name)))?;
        let mut add_inserts = |operations| add_inserts(store, &table, &mut transaction, operations);
        match body {
            MutationBody::Operations(operations) => add_inserts(operations)?,
            MutationBody::Blocks(blocks) => blocks
                .into_iter()
                .try_for_each(|block| visit_block(&schema, block, &mut add_inserts))?,
        }
    }
    Ok(transaction)
}

fn add_inserts(
    store: &Store,
    table: &PublishedTable,
    transaction: &mut Transaction,
    operations: Vec<Operation>,
) -> SqlResult<()> {
    let mut rows = Vec::new();
    for operation in &operations {
        let (Operation::Insert { row }
        | Operation::InsertNew { row }
        | Operation::InsertIfAbsent { row }) = operation
        else {
            return Err(build_store_error("a write other than INSERT"));
        };
        if table
            .store_column
            .is_some_and(|column| row[column] != Value::Integer(store.get_id().into()))
        {
            return Err(table.build_filter_error(store.get_id()));
        }
        rows.push(&row[..]);
    }
    transaction.add_rows(table, rows)
}

fn build_store_error(feature: &str) -> SqlError {
    SqlError::unsupported(format_args!("at a store, {feature}")).with_hint(
        "A store takes INSERT, COPY, and queries of the schema local. Connect to the cluster.",
    )
}
