//! Keeps the definitions of a statement from being newer than the cut that it reads.
//!
//! Each statement is planned on the newest catalog, with the DDL of its own transaction on top. That
//! catalog may have DDL which the cut lacks: the transaction has fixed its cut earlier, or no cut on
//! this side of a partition can include the DDL. Then
//!
//! - a query starts again on the catalog at its cut, again with the transaction's DDL on top;
//! - a write that reads nothing keeps the newest definition of its table;
//! - a statement that would combine the rows of a replaced table with its replacement fails.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rumordb_catalog::{CATALOG_TABLE_ID, Catalog, CatalogTable};
use rumordb_transaction::{
    KEYS_PER_READ, RowReservation, Transaction, build_replacement_error, redirects_writes,
};
use rumordb_types::{
    Cut, Mutation, MutationBody, Operation, SqlError, SqlResult, SqlState, TableId, TableSchema,
    VersionVector,
};

use super::Session;
use super::snapshot::{CatalogSource, build_outdated_plan_error};
use crate::node::Node;
use crate::plan::build_undefined_table_error;
use crate::values::Row;

/// DDL that is not readable after this long depends on a node that is unreachable or lags.
const VISIBILITY_TIMEOUT: Duration = Duration::from_millis(350);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Keeps `tables` in [`Node::first_loads`].
pub(super) struct FirstLoadRegistration {
    node: Arc<Node>,
    tables: Vec<TableId>,
}

impl Drop for FirstLoadRegistration {
    fn drop(&mut self) {
        self.node.first_loads.lock().retain(|table| !self.tables.contains(table));
    }
}

impl Session {
    /// Applies the DDL of the transaction to the newest committed catalog, if that has changed.
    pub(super) fn rebase_transaction_catalog(&mut self) -> SqlResult<()> {
        let Some(previous) = &self.scope.catalog else { return Ok(()) };
        let committed = self.get_committed_catalog();
        if self.scope.catalog_base.as_ptr() == Arc::as_ptr(&committed) {
            return Ok(());
        }
        let catalog = self.transaction.validator.rebase_catalog(
            previous,
            &committed,
            &self.transaction.writes,
        )?;
        self.scope.catalog = Some(Arc::new(catalog));
        self.scope.catalog_base = Arc::downgrade(&committed);
        Ok(())
    }

    /// Fails if `mutations` may write a row that another transaction has committed in `cut` to one of the new
    /// `tables`. A private generation has hidden that row, but the commit would count as having read it.
    pub(super) async fn check_keys_are_new_at_cut(
        &mut self,
        tables: &[Arc<CatalogTable>],
        mutations: &[Mutation],
        cut: Option<&Cut>,
    ) -> SqlResult<()> {
        let newest = self.get_committed_catalog();
        let Some(cut) = cut.filter(|_| tables.iter().any(|table| newest.has_creation(table)))
        else {
            return Ok(());
        };
        let storage = self.node.replication.get_storage().clone();
        let (vector, changes) = (cut.vector.clone(), self.token_catalog.get_changes().clone());
        let catalog =
            self.node.run_planning(move || Ok(storage.restrict_catalog(&vector, &changes))).await?;
        let read_plan = self.build_fixed_read_plan(cut);
        let executor = self.node.engine.get_executor();
        let (node, reservation) = (&self.node, RowReservation::default());
        let reserve_row = |_: &Row, row: &mut Row| reservation.add_row(node, row);
        for Mutation { schema, body } in mutations {
            let table = tables.iter().find(|table| table.privilege_id == schema.id);
            let Some(table) = table.filter(|table| catalog.has_creation(table)) else { continue };
            let MutationBody::Operations(operations) = body else {
                return Err(build_replacement_error(&table.name));
            };
            for chunk in operations.chunks(KEYS_PER_READ) {
                let extract_key =
                    |operation: &Operation| operation.iter_key(schema).cloned().collect();
                let keys: Vec<Row> = chunk.iter().map(extract_key).collect();
                let rows =
                    executor.read_reachable_rows(schema, &keys, &read_plan, &reserve_row).await;
                if !rows.is_ok_and(|rows| rows.iter().all(Option::is_none)) {
                    return Err(build_replacement_error(&table.name));
                }
            }
        }
        Ok(())
    }

    /// Fails if another transaction has created one of the `tables` with a generated key, or is
    /// committing its first load at this node. The rows of two runs of one load would add up.
    pub(super) fn register_first_loads(
        &self,
        tables: &[Arc<CatalogTable>],
    ) -> SqlResult<FirstLoadRegistration> {
        let tables = tables.iter().filter(|table| table.has_generated_key());
        let mut first_loads = self.node.first_loads.lock();
        let catalog = self.node.replication.get_storage().get_catalog();
        let is_created = |table: &&Arc<CatalogTable>| {
            first_loads.contains(&table.privilege_id) || catalog.has_creation(table)
        };
        if let Some(table) = tables.clone().find(is_created) {
            return Err(build_replacement_error(&table.name));
        }
        let tables = Vec::from_iter(tables.map(|table| table.privilege_id));
        first_loads.extend(&tables);
        Ok(FirstLoadRegistration { node: self.node.clone(), tables })
    }

    /// Returns the newest catalog with the DDL of the transaction.
    pub(super) fn get_transaction_catalog(&self) -> Arc<Catalog> {
        self.scope.catalog.clone().unwrap_or_else(|| self.get_committed_catalog())
    }

    /// Restarts the statement without the DDL on `relations` that the cut of a read lacks, if any.
    pub(super) async fn check_definitions_are_readable(
        &mut self,
        relations: &[Arc<CatalogTable>],
    ) -> SqlResult<()> {
        if self.snapshot.restricted_catalog.is_some() {
            return relations
                .iter()
                .try_for_each(|table| self.check_own_changes_are_visible(table));
        }
        let find_unreadable = |cut: &VersionVector| {
            relations.iter().find(|table| !cut.covers(&table.creation.vector))
        };
        if find_unreadable(&self.transaction.cut.as_ref().unwrap_or(&self.token).vector).is_none()
            || find_unreadable(&self.predict_cut()).is_none()
        {
            return relations.iter().try_for_each(|table| {
                self.transaction.validator.check_earlier_writes_apply(table)
            });
        }
        self.catalog_sync.is_due |= Box::pin(self.fetch_client_token()).await;
        if self.transaction.cut.is_none() {
            // The readable frontier of a node that is not ready may be outdated.
            Box::pin(self.node.replication.choose_cut(&Cut::default())).await?;
        }
        let cut = self.predict_cut();
        let Some(table) = find_unreadable(&cut) else { return Ok(()) };
        self.snapshot.unreadable_listed_ddl = self.find_unreadable_listed_ddl(relations, &cut);
        let catalog = Box::pin(self.build_catalog_at_cut(cut)).await?;
        if self.transaction.cut.is_some()
            && let Some(table) = relations.iter().find(|table| {
                catalog.find_relation(&table.name).is_none()
                    && relations.iter().all(|other| other.view.is_none())
            })
        {
            let message = format!(
                "relation \"{}\" does not exist at the cut that this transaction reads",
                table.name
            );
            self.snapshot.catalog_source = CatalogSource::Exhausted;
            return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message)
                .with_hint("It got its name after the first read. Start a new transaction."));
        }
        self.snapshot.restricted_catalog = Some(catalog);
        Err(build_outdated_plan_error(&table.name))
    }

    /// Makes the statement resolve its names at the transaction's cut, if there is one.
    pub(super) async fn restrict_catalog_to_cut(&mut self) -> SqlResult<()> {
        if let Some(cut) = &self.transaction.cut {
            let catalog = Box::pin(self.build_catalog_at_cut(cut.vector.clone())).await?;
            self.snapshot.restricted_catalog = Some(catalog);
        }
        Ok(())
    }

    /// Fails if a write to `table` would divide the transaction between a table and its replacement.
    pub(super) async fn check_write_target(&mut self, table: &CatalogTable) -> SqlResult<()> {
        self.guard_write_target(table).await?;
        self.transaction.validator.check_table_is_not_replaced(table)?;
        self.check_write_target_at_cut(table).await?;
        let committed = self.get_committed_catalog();
        let Transaction { validator, writes, .. } = &mut self.transaction;
        validator.record_write_target(table, &mut self.ddl_history, &committed)?;
        let newest = if self.scope.catalog.is_some() { &committed } else { &self.snapshot.catalog };
        validator.check_written_tables_match(table, newest, writes)?;
        validator.check_earlier_writes_apply(table)
    }

    async fn check_write_target_at_cut(&mut self, table: &CatalogTable) -> SqlResult<()> {
        let Some(cut) = &self.transaction.cut else { return Ok(()) };
        if self.snapshot.restricted_catalog.is_some() {
            let catalog = self.get_transaction_catalog();
            let newest = catalog.find_relation(&table.name);
            let newest = newest.ok_or_else(|| build_undefined_table_error(&table.name))?;
            if redirects_writes(&newest.schema, &table.schema)
                && self.wait_for_definition(newest).await
            {
                return Err(build_replacement_error(&table.name));
            }
            return self.check_own_changes_are_visible(table);
        }
        if cut.vector.covers(&table.creation.vector)
            || self.transaction.writes.get_mutation_count() == 0
            || self.has_written_table(table)
        {
            return Ok(());
        }
        let catalog = Box::pin(self.build_catalog_at_cut(cut.vector.clone())).await?;
        let former = catalog.find_relation(&table.name);
        if former.is_none_or(|former| !self.has_written_table(former)) {
            return Ok(());
        }
        if self.wait_for_definition(table).await {
            return Err(build_replacement_error(&table.name));
        }
        self.snapshot.restricted_catalog = Some(catalog);
        Err(build_outdated_plan_error(&table.name))
    }

    /// Records that an insert supplies values for the `columns` of `schema`.
    pub(super) fn record_supplied_columns(&mut self, schema: &TableSchema, columns: &[usize]) {
        if self.transaction.cut.is_some() {
            self.transaction.validator.record_supplied_columns(schema, columns);
        }
    }

    /// Fails if `mutation` of `table` gives a value to a column that was dropped after the cut.
    pub(super) fn check_written_columns_exist(
        &self,
        table: &CatalogTable,
        mutation: &Mutation,
    ) -> SqlResult<()> {
        if self.snapshot.restricted_catalog.is_none() {
            return Ok(());
        }
        let (catalog, view) = (self.get_transaction_catalog(), self.node.replication.get_view());
        let loses_values = |newest: &Arc<CatalogTable>| {
            view.get_readable_cut().vector.covers(&newest.creation.vector)
                && self.transaction.validator.has_added_values(
                    mutation,
                    &table.schema,
                    &newest.schema,
                )
        };
        match catalog.find_relation(&table.name).is_some_and(loses_values) {
            true => Err(build_replacement_error(&table.name)),
            false => Ok(()),
        }
    }

    /// Checks that the transaction's cut tells which keys `table` has. The outer error fails the
    /// statement. The inner one means that a new transaction could not read those keys either.
    pub(super) async fn check_keys_are_at_cut(
        &mut self,
        table: &CatalogTable,
    ) -> SqlResult<SqlResult<()>> {
        let cut = self.transaction.cut.as_ref();
        let Some(cut) = cut.filter(|cut| !cut.vector.covers(&table.creation.vector)) else {
            return Ok(Ok(()));
        };
        let catalog = Box::pin(self.build_catalog_at_cut(cut.vector.clone())).await?;
        if catalog.list_tables().any(|former| former.schema.id == table.schema.id) {
            return Ok(Ok(()));
        }
        let error = build_replacement_error(&table.name);
        if self.wait_for_definition(table).await { Err(error) } else { Ok(Err(error)) }
    }

    fn check_own_changes_are_visible(&self, table: &CatalogTable) -> SqlResult<()> {
        let Transaction { validator, writes, .. } = &self.transaction;
        validator.check_own_changes_are_visible(table, &self.get_transaction_catalog(), writes)
    }

    fn has_written_table(&self, table: &CatalogTable) -> bool {
        self.transaction.writes.list_mutations(table.schema.id).next().is_some()
    }

    /// Waits briefly until a new transaction could read `table`, and returns whether it could.
    pub(super) async fn wait_for_definition(&mut self, table: &CatalogTable) -> bool {
        self.wait_for_readable_cut(|cut| cut.covers(&table.creation.vector)).await
    }

    /// Waits briefly until the readable cut satisfies `predicate`, and returns whether it does.
    pub(super) async fn wait_for_readable_cut(
        &mut self,
        predicate: impl Fn(&VersionVector) -> bool,
    ) -> bool {
        let start_time = Instant::now();
        loop {
            let is_readable =
                predicate(&self.node.replication.get_view().get_readable_cut().vector);
            if is_readable || start_time.elapsed() >= VISIBILITY_TIMEOUT {
                return is_readable;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the commits that a read would include now.
    fn predict_cut(&mut self) -> VersionVector {
        if let Some(cut) = &self.transaction.cut {
            return cut.vector.clone();
        }
        self.join_local_client_token();
        let mut cut = self.token.vector.clone();
        cut.join(&self.node.replication.get_view().get_readable_cut().vector);
        cut
    }

    /// Returns the definitions at `cut` with the transaction's DDL, and the newest owners and privileges.
    async fn build_catalog_at_cut(&mut self, cut: VersionVector) -> SqlResult<Arc<Catalog>> {
        let newest = self.get_transaction_catalog();
        if newest.is_within_cut(&cut) {
            return Ok(newest);
        }
        if let Some((base, catalog)) = &self.scope.catalog_at_cut
            && Arc::ptr_eq(base, &newest)
        {
            return Ok(catalog.clone());
        }
        let (storage, base) = (self.node.replication.get_storage().clone(), newest.clone());
        let changes = self.token_catalog.get_changes().clone();
        let ddl = Vec::from_iter(self.transaction.writes.list_mutations(CATALOG_TABLE_ID).cloned());
        let build_catalog = move || {
            let catalog = storage.restrict_catalog(&cut, &changes);
            Ok(Arc::new(catalog.apply_transaction(&ddl)?.adopt_access_control(&newest)))
        };
        let catalog = self.node.run_planning(build_catalog).await?;
        if self.transaction.cut.is_some() {
            self.scope.catalog_at_cut = Some((base, catalog.clone()));
        }
        Ok(catalog)
    }
}
