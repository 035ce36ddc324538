//! Checks the transactions of a store, which is not trusted, against the cluster's current definitions.
//!
//! All transactions of a batch are checked together. If that fails, each half is checked, until the invalid
//! transactions are isolated. Only an error that a transaction causes rejects it. Any other fails the batch,
//! which the store then sends again.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use itertools::Itertools;
use rumordb_catalog::{CatalogTable, Privilege, SchemaPrivilege};
use rumordb_sql::{format_value, quote_identifier};
use rumordb_store::transaction::{Insert, InsertTarget, TextRow, Transaction, parse_value};
use rumordb_transaction::Reservation;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use super::publication::{Filter, Publication, join_conditions, list_published_columns};
use crate::parser;
use crate::parser::syntax::quote_relation_name;
use crate::plan::ColumnMapping;
use crate::plan::query::format_input_reference;
use crate::principal::Principal;
use crate::session::Session;
use crate::session::bulk::measure_batch;
use crate::values::{
    Row, build_batch, check_column_value, describe_columns, list_visible_columns, read_rows,
};

/// The values that are parsed at once.
const VALUES_PER_BATCH: usize = 64 << 10;

/// Complete and valid rows of one table.
pub(super) struct TableRows {
    pub table: Arc<CatalogTable>,
    pub batches: Vec<RecordBatch>,
}

/// A row of `system.store_rejections`.
pub(super) struct Rejection {
    pub sequence: u64,
    pub error: SqlError,
    /// Whether only the values of dropped columns are refused.
    pub is_applied: bool,
    pub statements: String,
}

/// What one store may write.
pub(super) struct Validator {
    pub principal: Principal,
    pub store_id: i32,
    pub publication: Arc<Publication>,
}

/// How the columns of an [`InsertTarget`] map to those of a table.
struct Resolution {
    /// The index in the publication.
    table_index: usize,
    /// The index in the target and the index in the table of each column that exists.
    columns: Vec<(usize, usize)>,
    /// The indices in the target of the dropped columns.
    dropped_columns: Vec<usize>,
}

impl Validator {
    /// Returns the rows of the valid `entries`, and the others' rejections.
    pub async fn validate_entries(
        &self,
        session: &mut Session,
        entries: Vec<(u64, Bytes)>,
    ) -> SqlResult<(Vec<TableRows>, Vec<Rejection>)> {
        let (mut transactions, mut rejections) = (Vec::new(), Vec::new());
        for (sequence, entry) in entries {
            let (node, shared_entry) = (&session.node, entry.clone());
            let decode = move || Ok(Transaction::decode_entry(&shared_entry));
            match node.run_conversion(entry.len(), decode).await? {
                Ok(transaction) => transactions.push((sequence, Arc::new(transaction))),
                Err(error) => {
                    let bytes = format_value(ColumnType::Bytea, &Value::Bytes(entry.into()));
                    let statements = format!("-- {bytes}\n");
                    rejections.push(Rejection { sequence, error, is_applied: false, statements });
                }
            }
            tokio::task::coop::consume_budget().await;
        }
        let (mut tables, mut groups) = (Vec::<TableRows>::new(), vec![&transactions[..]]);
        while let Some(group) = groups.pop() {
            match (self.validate_group(session, group).await, group) {
                (Ok((group_tables, omissions)), _) => {
                    rejections.extend(omissions);
                    for rows in group_tables {
                        match tables.iter_mut().find(|known| Arc::ptr_eq(&known.table, &rows.table))
                        {
                            Some(known) => known.batches.extend(rows.batches),
                            None => tables.push(rows),
                        }
                    }
                }
                (Err(error), _) if !is_caused_by_transaction(&error) => return Err(error),
                (Err(error), [(sequence, transaction)]) => {
                    rejections.push(self.build_rejection(*sequence, transaction, error, false))
                }
                (Err(_), _) => groups.extend(group.chunks(group.len().div_ceil(2)).rev()),
            }
            tokio::task::yield_now().await;
        }
        Ok((tables, rejections))
    }

    /// Fails unless the store may insert into the table with `index` in the publication.
    pub fn check_privileges(&self, index: usize) -> SqlResult<()> {
        let (table, principal) = (&self.publication.sources[index], &self.principal);
        let access = self.publication.catalog.get_access_control();
        let privilege =
            if !principal.has_schema_privilege(access, table.schema_id, SchemaPrivilege::Usage) {
                "USAGE on its schema"
            } else if !principal.has_privilege(access, table, Privilege::Insert) {
                "INSERT"
            } else {
                return Ok(());
            };
        let (name, id) = (&table.name, self.store_id);
        let message =
            format!("permission denied for table {name}: role \"store_{id}\" lacks {privilege}");
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    /// Returns the rows of all transactions of `group`, and a record of those with values for dropped columns.
    async fn validate_group(
        &self,
        session: &mut Session,
        group: &[(u64, Arc<Transaction>)],
    ) -> SqlResult<(Vec<TableRows>, Vec<Rejection>)> {
        let inserts = group.iter().flat_map(|(_, transaction)| &transaction.inserts);
        let targets = inserts.map(|insert| &insert.target).unique().collect_vec();
        let (mut tables, mut omissions) = (Vec::new(), Vec::new());
        for target in targets {
            let resolution = self.resolve_target(target)?;
            for (sequence, transaction) in
                group.iter().filter(|_| !resolution.dropped_columns.is_empty())
            {
                let Some(name) = find_dropped_value(transaction, target, &resolution) else {
                    continue;
                };
                let message =
                    format!("column \"{name}\" of table {} was dropped", target.table_name);
                let error = SqlError::new(SqlState::UNDEFINED_COLUMN, message);
                omissions.push(self.build_rejection(*sequence, transaction, error, true));
            }
            tables.push(self.convert_inserts(session, group, target, resolution).await?);
        }
        Ok((tables, omissions.into_iter().unique_by(|omission| omission.sequence).collect()))
    }

    fn resolve_target(&self, target: &InsertTarget) -> SqlResult<Resolution> {
        let name = &target.table_name;
        let table_index = self.publication.find_table(name).ok_or_else(|| {
            let message =
                format!("table \"{name}\" is dropped, or is not in the store's publication");
            SqlError::new(SqlState::UNDEFINED_TABLE, message)
        })?;
        self.check_privileges(table_index)?;
        let (published, table) =
            (&self.publication.tables[table_index], &self.publication.sources[table_index]);
        let indices = list_published_columns(table);
        let (mut columns, mut dropped_columns) = (Vec::new(), Vec::new());
        for (source, column) in target.columns.iter().enumerate() {
            match published.find_column(target, column).map(|index| indices[index]) {
                Some(index) if columns.iter().all(|&(_, known)| known != index) => {
                    columns.push((source, index))
                }
                None if table.has_dropped_column(column.id) => dropped_columns.push(source),
                None if published.is_copy_of(target) => {
                    let message = format!(
                        "column \"{}\" of relation \"{name}\" has no certain match, because ALTER \
                         TABLE has copied the table and the column was dropped or renamed",
                        column.name
                    );
                    return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
                }
                _ => {
                    let message =
                        format!("column \"{}\" of relation \"{name}\" does not exist", column.name);
                    return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
                }
            }
        }
        if columns.is_empty() {
            let message = format!("the rows have no column of relation \"{name}\"");
            return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
        }
        Ok(Resolution { table_index, columns, dropped_columns })
    }

    /// Parses, completes and checks the rows of `group` for `target`.
    async fn convert_inserts(
        &self,
        session: &mut Session,
        group: &[(u64, Arc<Transaction>)],
        target: &InsertTarget,
        Resolution { table_index, columns, .. }: Resolution,
    ) -> SqlResult<TableRows> {
        let table = self.publication.sources[table_index].clone();
        let (shared_table, targets) =
            (table.clone(), columns.iter().map(|column| column.1).collect());
        let build_mapping = move || ColumnMapping::build(&shared_table, targets).map(Arc::new);
        let mapping = session.node.run_planning(build_mapping).await?;
        let transactions = group.iter().map(|(_, transaction)| transaction.clone()).collect_vec();
        let byte_count = iter_inserts(&transactions, target).map(Insert::get_byte_count).sum();
        let (shared_mapping, target) = (mapping.clone(), target.clone());
        let parse_batches = move || {
            let schema = &shared_mapping.table.schema;
            let parse_row = |texts: TextRow| -> SqlResult<Row> {
                let values = columns.iter().map(|&(source, column)| {
                    let value = parse_value(schema.columns[column].column_type, texts[source]);
                    check_column_value(schema, column, value)
                });
                values.collect()
            };
            let result_columns = describe_columns(schema, &shared_mapping.targets);
            let rows =
                iter_inserts(&transactions, &target).flat_map(Insert::iter_rows).map(parse_row);
            let chunks = rows.chunks(VALUES_PER_BATCH.div_ceil(schema.columns.len()));
            let build_chunk =
                |rows| build_batch(&result_columns, &Itertools::try_collect::<_, Vec<_>, _>(rows)?);
            chunks.into_iter().map(build_chunk).collect::<SqlResult<Vec<_>>>()
        };
        // A NULL is one byte of an entry, and up to 16 bytes of an array.
        let mut reservation = Reservation::default();
        reservation.resize_buffer(&*session.node, 4 * byte_count)?;
        let (mut batches, mut batch_bytes) = (Vec::new(), 0);
        for batch in session.node.run_conversion(byte_count, parse_batches).await? {
            let batch = session.complete_batch(&mapping, batch, 0).await?;
            batch_bytes += measure_batch(&batch);
            reservation.resize_buffer(&*session.node, batch_bytes.max(4 * byte_count))?;
            self.check_filter(session, table_index, &batch).await?;
            batches.push(batch);
        }
        Ok(TableRows { table, batches })
    }

    /// Checks that all rows of `batch`, which has the columns of the table with `index`, are the store's.
    async fn check_filter(
        &self,
        session: &mut Session,
        index: usize,
        batch: &RecordBatch,
    ) -> SqlResult<()> {
        let (published, table) =
            (&self.publication.tables[index], &self.publication.sources[index]);
        let (text, store_value) = (published.filter.clone(), self.store_id.to_string());
        let parse_filter = move || Filter::parse(text.as_deref(), &store_value);
        let mut filter = session.node.run_planning(parse_filter).await?;
        if let Some(column) = published.store_column {
            let array = batch.column(list_published_columns(table)[column]).clone();
            if read_rows(&[array])?.iter().any(|row| row[0] != Value::Integer(self.store_id.into()))
            {
                return Err(published.build_filter_error(self.store_id));
            }
            filter.store_condition = None;
        }
        let conditions = filter.store_condition.iter().chain(&filter.row_conditions).collect_vec();
        if conditions.is_empty() {
            return Ok(());
        }
        let columns = describe_columns(&table.schema, &list_visible_columns(&table.schema));
        let sql = format!(
            "SELECT 1 FROM {} WHERE ({}) IS NOT TRUE LIMIT 1",
            format_input_reference(0, &columns, &[], &published.name),
            join_conditions(conditions),
        );
        let query =
            session.node.run_planning(move || parser::parse_statement_of_query(&sql)).await?;
        match session.collect_query(&query, &Arc::default(), vec![batch.clone()]).await {
            Ok(batches) if batches.iter().all(|batch| batch.num_rows() == 0) => Ok(()),
            Ok(_) => Err(published.build_filter_error(self.store_id)),
            // DDL has broken the filter. The store keeps its transactions until that is repaired.
            Err(error) if error.state.0.starts_with(b"42") => {
                let message = format!(
                    "the publication has an invalid filter of table {}: {error}",
                    table.name
                );
                Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message))
            }
            Err(error) => Err(error),
        }
    }

    fn build_rejection(
        &self,
        sequence: u64,
        transaction: &Transaction,
        error: SqlError,
        is_applied: bool,
    ) -> Rejection {
        let statements =
            transaction.format_statements(|name| match self.publication.find_table(name) {
                Some(index) => quote_relation_name(&self.publication.sources[index].sql_name),
                None => quote_identifier(name),
            });
        Rejection { sequence, error, is_applied, statements }
    }
}

fn iter_inserts<'a>(
    transactions: &'a [Arc<Transaction>],
    target: &'a InsertTarget,
) -> impl Iterator<Item = &'a Insert> {
    let inserts = transactions.iter().flat_map(|transaction| &transaction.inserts);
    inserts.filter(move |insert| insert.target == *target)
}

/// Returns the name of a dropped column of `target` for which `transaction` has a value.
fn find_dropped_value<'a>(
    transaction: &Arc<Transaction>,
    target: &'a InsertTarget,
    resolution: &Resolution,
) -> Option<&'a str> {
    let mut rows =
        iter_inserts(std::slice::from_ref(transaction), target).flat_map(Insert::iter_rows);
    let column = rows
        .find_map(|row| resolution.dropped_columns.iter().find(|&&column| row[column].is_some()))?;
    Some(&target.columns[*column].name)
}

/// Returns whether `error` is about a feature, a value, a constraint, a name, a privilege or a limit.
fn is_caused_by_transaction(error: &SqlError) -> bool {
    matches!(&error.state.0[..2], b"0A" | b"21" | b"22" | b"23" | b"42" | b"54")
}
