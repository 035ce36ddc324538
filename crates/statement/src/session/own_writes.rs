//! Shows the uncommitted writes of a transaction to its own key lookups and scans.
//!
//! Few writes get an index by key, which later statements reuse. An index of many would not fit beside them.
//! A lookup then indexes only its own keys, and a scan indexes and encodes one slice of the keys at a time,
//! without the texts that its query does not read.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use itertools::Itertools;
use rumordb_catalog::CatalogTable;
use rumordb_execution::{EncodedWrites, TableOverlay};
use rumordb_query::find_table_schema;
use rumordb_sql::remove_unused_columns;
use rumordb_transaction::{KeySelection, TableIndex};
use rumordb_types::hash::hash_key;
use rumordb_types::provenance::measure_values;
use rumordb_types::{Distribution, SqlResult, TableId, TableSchema, Value};

use super::Session;
use super::cut::ReadKind;
use crate::plan::query::BoundQuery;
use crate::values::{Row, format_value};

/// The share of the memory pool, as a divisor, by which a key lookup may grow a stored index. Beyond it
/// each lookup passes over all writes.
const LOOKUP_INDEX_DIVISOR: usize = 3;
/// The same for a scan, whose operators need most of the pool. It is also the share of one slice.
const SCAN_INDEX_DIVISOR: usize = 16;

impl Session {
    /// Returns an index of the transaction's writes that has `keys`. The caller stores it again.
    pub(super) async fn take_index_of_keys(
        &mut self,
        schema: &Arc<TableSchema>,
        keys: &[Row],
    ) -> SqlResult<TableIndex> {
        let is_large = self.transaction.writes.estimate_index_size(schema, false)?
            > self.get_pool_size() / LOOKUP_INDEX_DIVISOR;
        let selection = is_large.then(|| KeySelection::Hashes(keys.iter().map(hash_key).collect()));
        self.take_write_index(schema, selection).await
    }

    /// Returns what the scans of `query` must apply to the stored rows.
    pub(super) async fn build_overlays(
        &mut self,
        query: &BoundQuery,
    ) -> SqlResult<HashMap<TableId, Arc<TableOverlay>>> {
        let mut overlays = HashMap::new();
        if self.transaction.writes.get_mutation_count() == 0 {
            return Ok(overlays);
        }
        for table in query.stored_tables.iter().unique_by(|table| table.schema.id) {
            let mut overlay = TableOverlay {
                staging_cut: self.find_staging_cut(table.schema.id).cloned(),
                ..TableOverlay::default()
            };
            let slices = self.list_key_slices(&table.schema)?;
            let mut unread_columns = Vec::new();
            if slices.iter().any(Option::is_some) {
                let (plan, state, schema) =
                    (query.plan.clone(), self.node.session_state.clone(), table.schema.clone());
                let list_columns =
                    move || Ok(list_unread_columns(plan, &state, &schema).unwrap_or_default());
                unread_columns = self.node.run_planning(list_columns).await?;
            }
            for selection in slices {
                overlay
                    .writes
                    .extend(self.encode_writes(table, selection, unread_columns.clone()).await?);
                // The plan, its encoding and each task that decodes it have a copy.
                let byte_count = overlay.writes.iter().map(EncodedWrites::get_byte_count).sum();
                rumordb_sql::check_allocation(byte_count)?;
            }
            if overlay != TableOverlay::default() {
                overlays.insert(table.schema.id, Arc::new(overlay));
            }
        }
        Ok(overlays)
    }

    fn get_pool_size(&self) -> usize {
        self.node.engine.get_executor().get_resource_usage().memory_limit
    }

    /// Divides the written keys of a table for a scan. `None` stands for all.
    fn list_key_slices(&self, schema: &Arc<TableSchema>) -> SqlResult<Vec<Option<KeySelection>>> {
        let (writes, max_size) =
            (&self.transaction.writes, self.get_pool_size() / SCAN_INDEX_DIVISOR);
        if writes.estimate_index_size(schema, false)? <= max_size {
            return Ok(vec![None]);
        }
        let count = writes.estimate_index_size(schema, true)?.div_ceil(max_size) as u64;
        Ok((0..count).map(|index| Some(KeySelection::Slice { index, count })).collect())
    }

    /// Returns the final state of the written keys in `selection`, unless there is none. The texts and byte
    /// strings in its `unread_columns` are empty.
    async fn encode_writes(
        &mut self,
        table: &Arc<CatalogTable>,
        selection: Option<KeySelection>,
        unread_columns: Vec<usize>,
    ) -> SqlResult<Option<EncodedWrites>> {
        let mut index = self.take_write_index(&table.schema, selection).await?;
        let keys = index.list_relative_keys();
        let stored_rows =
            self.read_stored_rows(table, &keys, ReadKind::KeyLookup, |_, _| {}).await?;
        index.reserve_rows(&self.node, keys.iter().zip(&stored_rows))?;
        let byte_count = index.get_key_count() * table.schema.columns.len() * size_of::<Value>();
        let schema = table.schema.clone();
        let encode = move || {
            for (key, stored_row) in keys.iter().zip(stored_rows) {
                index.resolve_row(&schema, key, stored_row)?;
            }
            let writes =
                (index.get_key_count() > 0).then(|| encode_index(&schema, &index, &unread_columns));
            Ok((writes.transpose()?, index))
        };
        let (writes, index) = self.node.run_conversion(byte_count, encode).await?;
        self.transaction.writes.store_index(table.schema.id, index);
        Ok(writes)
    }

    /// Returns the index of the transaction's writes to the keys in `selection`, or to all.
    async fn take_write_index(
        &mut self,
        schema: &Arc<TableSchema>,
        selection: Option<KeySelection>,
    ) -> SqlResult<TableIndex> {
        let writes = &mut self.transaction.writes;
        let (mut index, mutations, byte_count) = match selection {
            Some(selection) => writes.take_partial_index(schema, format_value, selection),
            None => writes.take_index(schema, format_value),
        };
        let (node, schema) = (self.node.clone(), schema.clone());
        let add_writes = move || {
            for mutation in mutations {
                index.add_writes(&node, &schema, mutation)?;
            }
            Ok(index)
        };
        self.node.run_conversion(byte_count, add_writes).await
    }
}

/// Returns the columns of `schema` that neither locate a row nor affect the result of `plan`.
fn list_unread_columns(
    plan: LogicalPlan,
    state: &SessionState,
    schema: &TableSchema,
) -> datafusion::error::Result<Vec<usize>> {
    let mut columns = Vec::from_iter(0..schema.columns.len());
    columns.retain(|index| !schema.primary_key.contains(index));
    if let Distribution::Hash(hashed) = &schema.distribution {
        columns.retain(|index| !hashed.contains(index));
    }
    let mut has_scan = false;
    remove_unused_columns(plan, state)?.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node
            && let Some(scanned) = find_table_schema(scan).filter(|found| found.id == schema.id)
        {
            let projection =
                scan.projection.as_ref().filter(|_| scan.filters.is_empty() && *scanned == *schema);
            columns.retain(|index| projection.is_some_and(|read| !read.contains(index)));
            has_scan = true;
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(if has_scan { columns } else { Vec::new() })
}

/// Encodes the rows that replace stored ones in a scan. All relative keys of `index` must be resolved.
///
/// Fails with SQLSTATE 53200 unless the process has room for the copies of their texts and byte
/// strings: in the arrays, in the segment, and in each scan that decodes it.
fn encode_index(
    schema: &TableSchema,
    index: &TableIndex,
    unread_columns: &[usize],
) -> SqlResult<EncodedWrites> {
    /// The check itself allows for four copies.
    const COPY_FACTOR: usize = 2;
    let (rows, deleted_keys): (Vec<_>, Vec<_>) =
        index.list_rows().map(|(key, row)| row.ok_or(key)).partition_result();
    let shorten_row = |row: &&Row| {
        let shorten_value = |(column, value): (usize, &Value)| match value {
            Value::Text(_) if unread_columns.contains(&column) => Value::Text(Default::default()),
            Value::Bytes(_) if unread_columns.contains(&column) => Value::Bytes(Default::default()),
            value => value.clone(),
        };
        Row::from_iter(row.iter().enumerate().map(shorten_value))
    };
    let short_rows =
        (!unread_columns.is_empty()).then(|| rows.iter().map(shorten_row).collect_vec());
    let rows = short_rows.as_ref().map_or(rows, |short_rows| short_rows.iter().collect());
    let byte_count: usize =
        rows.iter().map(|row| measure_values(row) - size_of_val(&row[..])).sum();
    rumordb_sql::check_allocation(COPY_FACTOR * byte_count)?;
    EncodedWrites::encode(schema, &rows, &deleted_keys)
}
