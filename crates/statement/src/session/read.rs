//! Queries and reads by key, at the transaction's cut and with its own writes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use datafusion::sql::sqlparser::ast;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use rumordb_catalog::{CatalogTable, Privilege};
use rumordb_query::QueryRequest;
use rumordb_replication::ReadPlan;
use rumordb_sql::convert_error;
use rumordb_transaction::{Access, RowReservation, SelectedValues};
use rumordb_types::hash::hash_key;
use rumordb_types::{
    Cut, Distribution, PartitionId, SqlError, SqlResult, SqlState, TableSchema, Value,
};

use super::cut::{LATE_REPLY_TIME, ReadKind};
use super::staging::{SourceRows, WriteSource};
use super::{Arguments, Outcome, RowSource, Rows, Session};
use crate::plan::KeyLookup;
use crate::plan::query::{BoundQuery, QueryContext, SettingChange};
use crate::system::{self, SystemTable, TableSizes};
use crate::values::{Row, build_batch, read_rows};

/// The time after which a key lookup fails with SQLSTATE 58R01.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a transaction writes without reading, once such a read has waited for an unreachable node.
/// Membership reports the node as down within this time, and from then on a read does not wait for it.
const READ_BACKOFF_TIME: Duration = Duration::from_secs(5);

/// Frees the texts and byte strings in `columns` of `row`. They stay distinct from NULL.
fn clear_values(row: &mut Row, columns: &[usize]) {
    for &column in columns {
        match &mut row[column] {
            Value::Text(text) => *text = Default::default(),
            Value::Bytes(bytes) => *bytes = Default::default(),
            _ => {}
        }
    }
}

impl Session {
    pub(super) async fn execute_query(
        &mut self,
        query: &Arc<ast::Statement>,
        lookup: Option<&KeyLookup>,
        arguments: &Arguments,
    ) -> SqlResult<Outcome> {
        let bindings = self.build_bindings(arguments);
        if let Some(KeyLookup { table, key, projection }) = lookup
            && let Ok(mut keys) = key.evaluate_keys(&table.schema, &bindings, &[])
            && let Some(key) = keys.pop()
        {
            let rows = self
                .read_keys(table, std::slice::from_ref(&key), None, ReadKind::KeyLookup)
                .await?;
            if rows.iter().any(Option::is_none) {
                self.transaction.record_missing_row(table.schema.id);
            }
            let rows = Vec::from_iter(rows.into_iter().flatten());
            let batch = projection.project_rows(&rows)?;
            let values = SelectedValues::from_lookup(
                table.schema.clone(),
                &projection.indices,
                rows.first(),
            );
            let access = Access::Lookup(hash_key(&key), values.into());
            self.record_query(table, access);
            let (columns, source) = (projection.columns.clone(), RowSource::Batch(batch));
            self.last_usage = None;
            return Ok(Outcome::Rows(Rows { columns, source, command: "SELECT" }));
        }
        self.run_query(query, arguments, Vec::new())
            .await?
            .collect_small_result()
            .map(Outcome::Rows)
    }

    /// Starts `query`, which may name `inputs`.
    pub(super) fn run_query<'a>(
        &'a mut self,
        query: &Arc<ast::Statement>,
        arguments: &Arguments,
        inputs: Vec<RecordBatch>,
    ) -> BoxFuture<'a, SqlResult<Rows>> {
        let command =
            if matches!(**query, ast::Statement::Query(_)) { "SELECT" } else { "EXPLAIN" };
        let convert_source = move |WriteSource { columns, rows }| match rows {
            SourceRows::Stream(batches) => {
                Ok(Rows { columns, source: RowSource::Stream(batches), command })
            }
            SourceRows::Deferred(..) => {
                Err(SqlError::internal("a query was deferred without a limit"))
            }
        };
        self.start_query(query, arguments, inputs, None)
            .map(move |source| convert_source(source?))
            .boxed()
    }

    /// Does the same, unless [`QueryRequest::min_deferred_bytes`] defers the query.
    pub(super) fn start_query<'a>(
        &'a mut self,
        query: &Arc<ast::Statement>,
        arguments: &Arguments,
        inputs: Vec<RecordBatch>,
        min_deferred_bytes: Option<usize>,
    ) -> BoxFuture<'a, SqlResult<WriteSource>> {
        let (query, arguments) = (query.clone(), arguments.clone());
        async move {
            let connection = self.get_connection().clone();
            let registration = self.node.running_queries.register_query(query.clone(), connection);
            let query = self.resolve_current_cut(query).await?;
            let mut bound =
                self.bind_query(query.clone(), arguments.clone(), inputs.clone()).await?;
            if let Some(setting_query) = &bound.setting_query {
                let batches = self.collect_query(setting_query, &arguments, inputs.clone()).await?;
                let rows: Vec<_> = batches
                    .iter()
                    .map(|batch| read_rows(batch.columns()))
                    .collect::<SqlResult<_>>()?;
                if let Some(change) = SettingChange::from_rows(&rows.concat())? {
                    self.apply_setting(&change.name, change.value.as_deref(), change.is_local)?;
                    bound =
                        self.bind_query(query.clone(), arguments.clone(), inputs.clone()).await?;
                }
            }
            if bound.uses_completeness && self.transaction.cut.is_none() {
                self.fix_query_cut(&bound).await?;
                bound = self.bind_query(query.clone(), arguments.clone(), inputs.clone()).await?;
            }
            if bound.describes_catalog {
                self.select_described_catalog().await?;
                self.check_catalog_tables(&bound.catalog_table_names)?;
                if bound.uses_table_sizes
                    || !Arc::ptr_eq(&self.snapshot.catalog, &self.get_catalog())
                {
                    self.snapshot.catalog = self.get_catalog();
                    let mut context = self.build_query_context();
                    if bound.uses_table_sizes {
                        // Tools list tables with their sizes, and must work while data is missing.
                        context.table_sizes =
                            TableSizes::fetch_sizes(&self.node.replication).await.ok();
                    }
                    bound = self.bind_query_in_context(context, query, arguments, inputs).await?;
                }
            }
            for change in &bound.setting_changes {
                self.apply_setting(&change.name, change.value.as_deref(), change.is_local)?;
            }
            // A write or an operator's query of a system table must run at any count.
            if !bound.stored_tables.is_empty() || registration.has_many_open_queries() {
                self.node.running_queries.check_query_count().await?;
            }
            let min_deferred_bytes = min_deferred_bytes.filter(|_| bound.signal_call.is_none());
            let request =
                QueryRequest { min_deferred_bytes, ..self.build_query_request(&bound).await? };
            let names = bound.list_relation_names();
            let accesses = self.classify_accesses(&bound);
            let output =
                registration.run_step(self.node.engine.execute_plan(bound.plan, request)).await?;
            if output.cut.is_some() || bound.conflict_table.is_some() {
                self.check_staleness(output.completeness, &output.notices)?;
            }
            self.check_query_names(&names, output.cut.as_ref()).await?;
            let mut batches = Box::pin(output.stream.map_err(convert_error).peekable());
            if output.cut.is_some() || bound.conflict_table.is_some() {
                // A cut that cannot be read must not enter the token, or later queries fail too.
                // A statement that lacks memory or meets damage may start again if the client has no row yet.
                let first_batch =
                    registration.run_step(async { Ok(batches.as_mut().peek().await) }).await?;
                if let Some(Err(error)) = first_batch
                    && [
                        SqlState::DATA_UNAVAILABLE,
                        SqlState::OUT_OF_MEMORY,
                        SqlState::DATA_CORRUPTED,
                        SqlState::IO_ERROR,
                    ]
                    .contains(&error.state)
                {
                    return Err(error.clone());
                }
                self.scoped_client.record_token_use();
            }
            if let Some(cut) = output.cut {
                self.record_read(cut, output.notices, output.completeness);
                for (index, access) in &accesses {
                    let table = &bound.stored_tables[*index];
                    self.record_query(table, access.clone());
                    self.transaction.record_scan(table.schema.id);
                }
                self.activity.add_usage(output.usage.clone());
                self.last_usage = Some(output.usage);
            }
            if let Some(query) = output.deferred {
                let rows = SourceRows::Deferred(query.into(), registration);
                return Ok(WriteSource { columns: bound.columns, rows });
            }
            let mut batches = registration.attach_rows(batches);
            if let Some((index, signal)) = bound.signal_call {
                batches = self.send_signals(batches, index, signal);
            }
            let rows =
                SourceRows::Stream(self.snapshot.result_recipient.attach_scans(batches, accesses));
            Ok(WriteSource { columns: bound.columns, rows })
        }
        .boxed()
    }

    /// Resolves the names and types of `query`, and checks that the role may read its tables.
    pub(super) async fn bind_query(
        &mut self,
        query: Arc<ast::Statement>,
        arguments: Arguments,
        inputs: Vec<RecordBatch>,
    ) -> SqlResult<BoundQuery> {
        let context = self.build_query_context();
        self.bind_query_in_context(context, query, arguments, inputs).await
    }

    async fn bind_query_in_context(
        &mut self,
        context: QueryContext,
        query: Arc<ast::Statement>,
        arguments: Arguments,
        inputs: Vec<RecordBatch>,
    ) -> SqlResult<BoundQuery> {
        let plan_query = move || {
            let bound = context.plan_query(&query, &arguments, inputs)?;
            super::materialized_views::check_read_views(&context, &bound).map(|()| bound)
        };
        let bound = self.node.run_planning(plan_query).await?;
        self.authorize_query(&bound).map(|()| bound)
    }

    /// Runs `query` to its end.
    pub(super) async fn collect_query(
        &mut self,
        query: &Arc<ast::Statement>,
        arguments: &Arguments,
        inputs: Vec<RecordBatch>,
    ) -> SqlResult<Vec<RecordBatch>> {
        let rows = self.run_query(query, arguments, inputs).await?;
        self.node.run_stream(rows.source.into_stream()).try_collect().await
    }

    /// Returns the row of each of `keys`, as the transaction sees it.
    async fn read_keys(
        &mut self,
        table: &Arc<CatalogTable>,
        keys: &[Row],
        used_columns: Option<&[usize]>,
        kind: ReadKind,
    ) -> SqlResult<Vec<Option<Row>>> {
        let schema = &table.schema;
        let is_unused = |column: &usize| {
            used_columns.is_some_and(|used| !used.contains(column))
                && !schema.primary_key.contains(column)
                // An empty text is no valid document or array.
                && !schema.columns[*column].column_type.is_structured()
        };
        let unused_columns: Vec<_> = (0..schema.columns.len()).filter(is_unused).collect();
        let shrink_row = |_: &Row, row: &mut Row| clear_values(row, &unused_columns);
        if self.transaction.writes.get_mutation_count() == 0 {
            return self.read_stored_rows(table, keys, kind, shrink_row).await;
        }
        let mut index = self.take_index_of_keys(schema, keys).await?;
        let stored_keys: Vec<_> =
            keys.iter().filter(|key| index.needs_stored_row(key)).cloned().collect();
        // The index keeps the rows of written keys for later statements.
        let shrink_unwritten_row = |key: &Row, row: &mut Row| {
            if !index.contains_key(key) {
                shrink_row(key, row);
            }
        };
        let stored_rows =
            self.read_stored_rows(table, &stored_keys, kind, shrink_unwritten_row).await;
        let rows = stored_rows.and_then(|rows| {
            index.reserve_rows(&self.node, stored_keys.iter().zip(&rows))?;
            let stored_rows: HashMap<_, _> = stored_keys.iter().zip(rows).collect();
            let resolve_key =
                |key| index.resolve_row(schema, key, stored_rows.get(key).cloned().flatten());
            keys.iter().map(resolve_key).collect()
        });
        self.transaction.writes.store_index(schema.id, index);
        rows
    }

    /// Returns the rows of `keys` before a write to them, or `None`, with a notice, if they cannot
    /// be read at once. With `is_required` the read waits and fails as a `SELECT` does.
    pub(super) async fn read_keys_before_write(
        &mut self,
        table: &Arc<CatalogTable>,
        keys: &[Row],
        is_required: bool,
    ) -> SqlResult<Option<Vec<Option<Row>>>> {
        self.read_columns_before_write(table, keys, None, is_required).await
    }

    /// Does the same. With `used_columns`, the texts and byte strings outside them and the key may be empty.
    pub(super) async fn read_columns_before_write(
        &mut self,
        table: &Arc<CatalogTable>,
        keys: &[Row],
        used_columns: Option<&[usize]>,
        is_required: bool,
    ) -> SqlResult<Option<Vec<Option<Row>>>> {
        if is_required {
            return self.read_keys(table, keys, used_columns, ReadKind::KeyLookup).await.map(Some);
        }
        let rows = match &self.scope.read_failure {
            Some((error, time)) if time.elapsed() < READ_BACKOFF_TIME => Err(error.clone()),
            _ => {
                let (replication, client) = (self.node.replication.clone(), self.client);
                let mut read =
                    std::pin::pin!(self.read_keys_if_reachable(table, keys, used_columns));
                match tokio::time::timeout(LATE_REPLY_TIME, &mut read).await {
                    Ok(rows) => rows?,
                    Err(_) => futures::join!(read, replication.anticipate_commit(client)).0?,
                }
            }
        };
        if let Err(error) = &rows {
            self.transaction.record_unread_write(table.schema.id);
            self.add_notice(format!(
                "the write is accepted without reading the current row, so the reported row count \
                 may be too high: {error}"
            ));
        }
        Ok(rows.ok())
    }

    /// The outer error fails the statement. The inner one only means that the rows are unknown.
    async fn read_keys_if_reachable(
        &mut self,
        table: &Arc<CatalogTable>,
        keys: &[Row],
        used_columns: Option<&[usize]>,
    ) -> SqlResult<SqlResult<Vec<Option<Row>>>> {
        self.refresh_token(ReadKind::BeforeWrite, std::slice::from_ref(table)).await?;
        if let Err(error) = self.check_keys_are_at_cut(table).await? {
            return Ok(Err(error));
        }
        let start_time = Instant::now();
        let rows = match self.read_keys(table, keys, used_columns, ReadKind::BeforeWrite).await {
            Err(error) if error.state != SqlState::DATA_UNAVAILABLE => return Err(error),
            rows => rows,
        };
        let error = rows.as_ref().err().filter(|_| start_time.elapsed() > LATE_REPLY_TIME);
        self.scope.read_failure = error.map(|error| (error.clone(), Instant::now()));
        Ok(rows)
    }

    pub(super) async fn read_stored_rows(
        &mut self,
        table: &Arc<CatalogTable>,
        keys: &[Row],
        kind: ReadKind,
        shrink_row: impl Fn(&Row, &mut Row) + Sync,
    ) -> SqlResult<Vec<Option<Row>>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        if kind != ReadKind::BeforeWrite {
            self.refresh_token(kind, std::slice::from_ref(table)).await?;
        }
        self.check_client_writes_are_known()?;
        let read_plan = self.choose_read_plan(kind).await?;
        if kind != ReadKind::BeforeWrite {
            self.check_staleness(read_plan.completeness, &read_plan.notices)?;
        }
        let executor = self.node.engine.get_executor();
        let (node, reservation) = (self.node.clone(), RowReservation::default());
        let visit_row = |key: &Row, row: &mut Row| {
            shrink_row(key, row);
            reservation.add_row(&node, row)
        };
        let rows = if let Some(cut) = self.find_staging_cut(table.schema.id) {
            let staging_plan = self.build_fixed_read_plan(cut);
            executor
                .read_rows(&table.schema, keys, &staging_plan, LOOKUP_TIMEOUT, &visit_row)
                .await?
        } else if kind == ReadKind::BeforeWrite {
            executor.read_reachable_rows(&table.schema, keys, &read_plan, &visit_row).await?
        } else {
            let lookup =
                executor.read_rows(&table.schema, keys, &read_plan, LOOKUP_TIMEOUT, &visit_row);
            let (replication, names) = (&self.node.replication, std::slice::from_ref(&table.name));
            let partition = self.find_key_partition(&read_plan, &table.schema, &keys[0]);
            let version = system::fetch_catalog_version(replication, &read_plan, partition, names);
            match futures::join!(lookup, version) {
                (rows, Ok(version)) => {
                    self.check_catalog_version(&version, names).await.and(rows)?
                }
                (Err(error), _) | (_, Err(error)) => return Err(error),
            }
        };
        self.record_read(read_plan.cut, read_plan.notices, read_plan.completeness);
        Ok(rows)
    }

    /// Returns a partition that stores the row of `key`.
    fn find_key_partition(
        &self,
        read_plan: &ReadPlan,
        schema: &TableSchema,
        key: &Row,
    ) -> PartitionId {
        let Distribution::Hash(columns) = &schema.distribution else {
            return read_plan
                .choose_local_partition(self.node.replication.get_network().get_node_id());
        };
        let find_position = |column| schema.primary_key.iter().position(|index| index == column);
        let values = columns.iter().filter_map(find_position).map(|position| &key[position]);
        read_plan.layout.find_partition(hash_key(values))
    }

    /// Checks that `names` mean at `cut`, if the query has one, what they meant to the planner.
    pub(super) async fn check_query_names(
        &mut self,
        names: &[String],
        cut: Option<&Cut>,
    ) -> SqlResult<()> {
        let read_plan = match cut {
            _ if names.is_empty() => return Ok(()),
            Some(cut) => self.build_fixed_read_plan(cut),
            None => self.choose_read_plan(ReadKind::Scan).await?,
        };
        let replication = &self.node.replication;
        let partition = read_plan.choose_local_partition(replication.get_network().get_node_id());
        let version =
            system::fetch_catalog_version(replication, &read_plan, partition, names).await?;
        self.check_catalog_version(&version, names).await
    }

    /// Gathers what the engine needs from the session, and fills the system tables of `query`.
    pub(super) async fn build_query_request(
        &mut self,
        query: &BoundQuery,
    ) -> SqlResult<QueryRequest> {
        let relations = [&query.stored_tables[..], &query.relations.views].concat();
        if query.conflict_table.is_some() || !relations.is_empty() {
            self.refresh_token(ReadKind::Scan, &relations).await?;
            if let Some(plan) = self.choose_earlier_cut() {
                self.record_read(plan.cut, plan.notices, plan.completeness);
            }
        }
        if let Some(table) = &query.conflict_table {
            let read_plan = self.choose_read_plan(ReadKind::Scan).await?;
            self.fix_unread_cut(read_plan.clone());
            table.set_source(system::ConflictSource {
                replication: self.node.replication.clone(),
                read_plan,
                deleted_ids: self.scope.deleted_conflicts.keys().copied().collect(),
                memory_limit: self.node.engine.get_executor().get_resource_usage().memory_limit,
            });
        }
        for (table, provider) in &query.system_tables {
            let rows = self.list_system_rows(*table).await?;
            *provider.batches[0].write().await = vec![build_batch(&table.list_columns(), &rows)?];
        }
        let mut uncommitted = self.build_overlays(query).await?;
        uncommitted.extend(self.build_change_overlays(&query.relations.change_scans).await?);
        Ok(QueryRequest {
            token: self.transaction.cut.as_ref().unwrap_or(&self.token).clone(),
            is_cut_fixed: self.transaction.cut.is_some(),
            settings: self.get_settings().get_query_settings(),
            start_time: Some(self.get_transaction_time()),
            uncommitted,
            share: self.get_settings().get_resource_share(),
            deadline: self.snapshot.deadline,
            avoids_own_node: self.snapshot.avoids_own_node,
            min_deferred_bytes: None,
        })
    }

    async fn list_system_rows(&mut self, table: SystemTable) -> SqlResult<Vec<Row>> {
        Ok(match table {
            SystemTable::Nodes => system::list_nodes(&self.node),
            SystemTable::Layout => system::list_members(&self.node.replication).await,
            SystemTable::StoredReplicas => {
                system::list_stored_replicas(&self.node.replication).await
            }
            SystemTable::Replicas => system::list_replicas(&self.node.replication).await?,
            SystemTable::Replication => {
                system::list_replication_states(&self.node.replication).await
            }
            SystemTable::ReplicationLag => system::list_region_lags(&self.node.replication).await,
            SystemTable::LastQuery => system::list_usage(&self.node, self.last_usage.as_ref()),
            SystemTable::Queries => system::list_queries(&self.node.replication).await,
            SystemTable::QueryHistory => {
                system::list_history(&self.node.replication, self.get_role_filter()).await
            }
            SystemTable::Connections => {
                system::list_connections(&self.node.replication, self.get_role_filter()).await
            }
            SystemTable::Tables => {
                self.select_described_catalog().await?;
                self.check_catalog_is_received()?;
                let sizes = TableSizes::fetch_sizes(&self.node.replication).await?;
                self.record_listed_relations();
                let catalog = self.get_catalog();
                let tables = catalog.list_tables().filter(|table| {
                    table.view.is_none() && self.has_privilege(table, Privilege::Select)
                });
                tables.map(|table| sizes.build_row(table)).collect()
            }
            SystemTable::Resources => system::list_resources(&self.node.replication).await,
            SystemTable::Columns => {
                self.select_described_catalog().await?;
                self.check_catalog_is_received()?;
                self.record_listed_relations();
                self.token_catalog.has_listed_definitions = true;
                system::list_columns(&self.get_catalog())
            }
            SystemTable::Expiries => {
                self.refresh_catalog().await?;
                self.check_catalog_is_received()?;
                system::list_expiries(&self.node.replication)
            }
            SystemTable::RecycleBin => self.list_recycle_bin().await?,
            SystemTable::Outbox => self.list_outbox_rows(),
            SystemTable::Conflicts | SystemTable::Stores | SystemTable::StoreRejections => {
                Vec::new()
            }
        })
    }
}
