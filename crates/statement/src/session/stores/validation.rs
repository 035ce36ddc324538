//! Checks the transactions of a store, which is not trusted, against the cluster's current definitions.
//!
//! All transactions of a batch are checked together. If that fails, each half is checked, until the invalid
//! transactions are isolated. Only an error that a transaction causes rejects it. Any other fails the batch,
//! which the store then sends again. The caller divides the transactions if they are too large together.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::RecordBatch;
use itertools::Itertools;
use rumordb_sql::quote_identifier;
use rumordb_store::message::BootId;
use rumordb_store::transaction::{
    Transaction, Write, WriteKind, WriteTarget, WrittenRow, parse_value,
};
use rumordb_transaction::Reservation;
use rumordb_types::{Operation, SqlError, SqlResult, SqlState, Stamp, StoreBoot, Value};

use super::commit_groups::Entry;
use super::edits::{TargetConverter, build_operations};
use super::filter::join_conditions;
use super::publication::{Publication, build_invalid_filter_error, list_published_columns};
use crate::parser::syntax::quote_relation_name;
use crate::plan::ColumnMapping;
use crate::plan::check::plan_conditions;
use crate::plan::query::format_input_reference;
use crate::principal::Principal;
use crate::session::Session;
use crate::session::bulk::measure_batch;
use crate::session::table_copy::measure_encoding;
use crate::values::{
    Row, build_batch, check_column_value, describe_columns, list_visible_columns, read_rows,
};

/// The values that are parsed at once.
const VALUES_PER_BATCH: usize = 64 << 10;
/// The memory of an operation and its stamp apart from the row, in the size of a value.
const VALUES_PER_STAMP: usize = 8;

/// The writes of some transactions.
#[derive(Default)]
pub(super) struct ValidWrites {
    /// By the index of their table in the publication.
    pub tables: BTreeMap<usize, TableWrites>,
    pub rejections: Vec<Rejection>,
}

/// The writes to one table. One of the fields is empty.
#[derive(Default)]
pub(super) struct TableWrites {
    /// The inserted rows of a table that the store may not edit.
    pub batches: Vec<RecordBatch>,
    /// The stamped operations on any other.
    pub operations: Vec<Operation>,
}

/// A row of `system.store_rejections`.
#[derive(Clone)]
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
    pub boot_id: BootId,
    pub earlier_boots: Vec<(BootId, u64)>,
    /// The commit will depend on the replicated entries of the boot up to this sequence.
    pub replicated_sequence: u64,
    /// The `TimeZone` of the tills, for constraints and defaults.
    pub time_zone: Option<String>,
}

/// How the columns of an [`WriteTarget`] map to those of a table.
pub(super) struct Resolution {
    /// The index in the publication.
    pub table_index: usize,
    /// The index in the target and the index in the table of each column that exists.
    pub columns: Vec<(usize, usize)>,
    /// The indices in the target of the dropped columns.
    dropped_columns: Vec<usize>,
}

impl Validator {
    /// Returns the writes of the valid `entries`, and the others' rejections.
    pub async fn validate_entries(
        &self,
        session: &mut Session,
        entries: &[Entry],
    ) -> SqlResult<ValidWrites> {
        let (mut writes, mut groups) = (ValidWrites::default(), vec![entries]);
        let (mut reservation, mut byte_count) = (Reservation::default(), 0);
        while let Some(group) = groups.pop() {
            match (self.validate_group(session, group, &writes).await, group) {
                (Ok(ValidWrites { tables, rejections }), _) => {
                    writes.rejections.extend(rejections);
                    for (index, TableWrites { batches, operations }) in tables {
                        let table = writes.tables.entry(index).or_default();
                        byte_count += batches.iter().map(measure_batch).sum::<usize>();
                        table.batches.extend(batches);
                        table.operations.extend(operations);
                    }
                    if !groups.is_empty() {
                        reservation.resize_buffer(&*session.node, byte_count)?;
                    }
                }
                (Err(error), _) if entries.len() > 1 && is_size_error(&error) => return Err(error),
                (Err(error), _) if !is_caused_by_transaction(&error) => return Err(error),
                (Err(error), [(sequence, transaction)]) => writes
                    .rejections
                    .push(self.build_rejection(*sequence, transaction, error, false)),
                (Err(_), _) => groups.extend(group.chunks(group.len().div_ceil(2)).rev()),
            }
            tokio::task::yield_now().await;
        }
        Ok(writes)
    }

    /// Returns the writes of all transactions of `group`, which follow `earlier`, and a record of those with
    /// values for dropped columns.
    async fn validate_group(
        &self,
        session: &mut Session,
        group: &[Entry],
        earlier: &ValidWrites,
    ) -> SqlResult<ValidWrites> {
        let writes = group.iter().flat_map(|(_, transaction)| &transaction.writes);
        let (mut valid, mut converters) = (ValidWrites::default(), HashMap::new());
        let mut reservation = Reservation::default();
        let mut byte_count = 0;
        for target in writes.clone().map(|write| &write.target).unique().collect_vec() {
            let kinds =
                writes.clone().filter(|write| write.target == *target).map(|write| write.kind);
            let kinds = kinds.unique().collect_vec();
            let resolution = self.resolve_target(target, &kinds)?;
            valid.rejections.extend(self.list_omissions(group, target, &resolution));
            let index = resolution.table_index;
            let batches = match kinds.iter().any(|kind| kind.has_row()) {
                true => self.convert_rows(session, group, target, &resolution).await?,
                false => Vec::new(),
            };
            if !self.publication.is_editable(&self.principal, index) {
                valid.tables.entry(index).or_default().batches.extend(batches);
                continue;
            }
            let row_counts = batches
                .iter()
                .map(|batch| batch.num_rows() * (batch.num_columns() + VALUES_PER_STAMP));
            byte_count += row_counts.sum::<usize>() * size_of::<Value>();
            reservation.resize_buffer(&*session.node, byte_count)?;
            converters
                .insert(target.clone(), self.build_converter(session, resolution, batches).await?);
        }
        valid.rejections =
            valid.rejections.into_iter().unique_by(|omission| omission.sequence).collect();
        let conditions: HashMap<_, _> = (converters.values())
            .map(|converter| (converter.resolution.table_index, converter.conditions.clone()))
            .collect();
        let byte_count =
            if converters.is_empty() { 0 } else { writes.map(Write::get_byte_count).sum() };
        let entries = group.to_vec();
        let convert = move || {
            let tables = build_operations(&entries, converters)?;
            Ok((tables.values().map(|operations| measure_encoding(operations)).sum(), tables))
        };
        let (size, tables): (usize, _) = session.node.run_conversion(byte_count, convert).await?;
        // Stamps enlarge a transaction. One that no commit can hold must not block the later ones.
        session.check_statement_fits_commit(size + size / 8)?;
        for (index, mut operations) in tables {
            let table = &self.publication.sources[index];
            let check = async |session: &mut Session| {
                session.check_operations(&table.schema, &conditions[&index], &operations).await
            };
            self.run_in_time_zone(session, check).await?;
            session.check_row_growth(table, &operations).await?;
            let earlier = earlier.tables.get(&index).map_or(&[][..], |table| &table.operations);
            self.check_edited_rows(session, index, earlier, &mut operations).await?;
            valid.tables.entry(index).or_default().operations = operations;
        }
        Ok(valid)
    }

    /// Returns a record of each transaction of `group` that has a value for a dropped column of `target`.
    fn list_omissions(
        &self,
        group: &[Entry],
        target: &WriteTarget,
        resolution: &Resolution,
    ) -> Vec<Rejection> {
        let entries = group.iter().filter(|_| !resolution.dropped_columns.is_empty());
        let omissions = entries.filter_map(|(sequence, transaction)| {
            let name = find_dropped_value(transaction, target, resolution)?;
            let message = format!("column \"{name}\" of table {} was dropped", target.table_name);
            let error = SqlError::new(SqlState::UNDEFINED_COLUMN, message);
            Some(self.build_rejection(*sequence, transaction, error, true))
        });
        omissions.collect()
    }

    /// Returns the converter of a target whose inserts and upserts have the rows of `batches`.
    async fn build_converter(
        &self,
        session: &mut Session,
        resolution: Resolution,
        batches: Vec<RecordBatch>,
    ) -> SqlResult<TargetConverter> {
        let index = resolution.table_index;
        let (published, table) =
            (&self.publication.tables[index], self.publication.sources[index].clone());
        let stamp = Stamp {
            boot: StoreBoot { store_id: self.store_id, boot_id: self.boot_id },
            sequence: 0,
            replicated_sequence: self.replicated_sequence,
            read_sequence: 0,
            covered_sequence: 0,
            earlier_boots: self.earlier_boots.clone(),
            store_column: published.store_column.map(|column| published.columns[column].0),
            pending_overwrites: Vec::new(),
        };
        let build_converter = move || {
            let rows = batches.iter().map(|batch| read_rows(batch.columns())).flatten_ok();
            let rows = rows.collect::<SqlResult<Vec<_>>>()?.into_iter();
            let conditions = plan_conditions(&table)?.into();
            Ok(TargetConverter { table, conditions, resolution, rows, stamp })
        };
        session.node.run_planning(build_converter).await
    }

    /// Fails unless the store may do all `kinds` of writes to `target`.
    fn resolve_target(&self, target: &WriteTarget, kinds: &[WriteKind]) -> SqlResult<Resolution> {
        let name = &target.table_name;
        let table_index = self.publication.find_table(name).ok_or_else(|| {
            let message =
                format!("table \"{name}\" is dropped, or is not in the store's publication");
            SqlError::new(SqlState::UNDEFINED_TABLE, message)
        })?;
        for &kind in kinds {
            if kind != WriteKind::Insert {
                self.publication.tables[table_index].check_is_editable()?;
            }
            if let Some(privilege) =
                self.publication.find_missing_privilege(&self.principal, table_index, kind)
            {
                let (name, id) = (&self.publication.sources[table_index].name, self.store_id);
                let message = format!(
                    "permission denied for table {name}: role \"store_{id}\" lacks {privilege}"
                );
                return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
            }
        }
        let (published, table) =
            (&self.publication.tables[table_index], &self.publication.sources[table_index]);
        let (mut columns, mut dropped_columns) = (Vec::new(), Vec::new());
        for (source, column) in target.columns.iter().enumerate() {
            match self.publication.find_column(table_index, target, column) {
                Some(index) if columns.iter().all(|&(_, known)| known != index) => {
                    columns.push((source, index))
                }
                // `ADD PRIMARY KEY` has replaced the generated key, which is no value of the client.
                None if column.is_hidden
                    && published.columns.iter().all(|(_, other)| !other.is_hidden) => {}
                None if self.publication.catalog.is_former_column_dropped(table, column.id) => {
                    dropped_columns.push(source)
                }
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

    /// Parses, completes and checks the rows that `group` inserts or upserts into `target`.
    async fn convert_rows(
        &self,
        session: &mut Session,
        group: &[Entry],
        target: &WriteTarget,
        resolution: &Resolution,
    ) -> SqlResult<Vec<RecordBatch>> {
        let (table_index, columns) = (resolution.table_index, resolution.columns.clone());
        let table = self.publication.sources[table_index].clone();
        let targets = columns.iter().map(|column| column.1).collect();
        let build_mapping = move || ColumnMapping::build(&table, targets).map(Arc::new);
        let mapping = session.node.run_planning(build_mapping).await?;
        let transactions = group.iter().map(|(_, transaction)| transaction.clone()).collect_vec();
        let byte_count = iter_writes(&transactions, target).map(Write::get_byte_count).sum();
        let (shared_mapping, target) = (mapping.clone(), target.clone());
        let parse_batches = move || {
            let schema = &shared_mapping.table.schema;
            let parse_row = |row: WrittenRow| -> SqlResult<Row> {
                let values = columns.iter().map(|&(source, column)| {
                    let value = parse_value(schema.columns[column].column_type, row.values[source]);
                    check_column_value(schema, column, value)
                });
                values.collect()
            };
            let result_columns = describe_columns(schema, &shared_mapping.targets);
            let writes = iter_writes(&transactions, &target).filter(|write| write.kind.has_row());
            let rows = writes.flat_map(Write::iter_rows).map(parse_row);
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
            let complete =
                async |session: &mut Session| session.complete_batch(&mapping, batch, 0).await;
            let batch = self.run_in_time_zone(session, complete).await;
            batch_bytes += batch.as_ref().map_or(0, measure_batch);
            let size = batch_bytes.max(4 * byte_count);
            let batch = batch
                .and_then(|batch| reservation.resize_buffer(&*session.node, size).map(|()| batch));
            // The defaults of added columns can enlarge the rows so that no later attempt would have the memory.
            if batch.as_ref().is_err_and(is_size_error) {
                session.check_statement_fits_commit(batch_bytes)?;
            }
            let batch = batch?;
            self.check_filter(session, table_index, &batch).await?;
            batches.push(batch);
        }
        Ok(batches)
    }

    /// Runs `task` in the time zone of the tills. A store is not trusted, so that must not apply to its filter.
    async fn run_in_time_zone<T>(
        &self,
        session: &mut Session,
        task: impl AsyncFnOnce(&mut Session) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let Some(zone) = &self.time_zone else { return task(session).await };
        let settings = session.settings.clone();
        session.apply_setting("TimeZone", Some(zone), true)?;
        let result = task(session).await;
        session.settings = settings;
        result
    }

    /// Checks that all rows of `batch`, which has the columns of the table with `index`, are the store's.
    pub(super) async fn check_filter(
        &self,
        session: &mut Session,
        index: usize,
        batch: &RecordBatch,
    ) -> SqlResult<()> {
        let (published, table) =
            (&self.publication.tables[index], &self.publication.sources[index]);
        let filter = self.publication.get_filter(index)?.clone();
        if let Some(column) = published.store_column {
            let array = batch.column(list_published_columns(table)[column]).clone();
            if read_rows(&[array])?.iter().any(|row| row[0] != Value::Integer(self.store_id.into()))
            {
                return Err(published.build_filter_error(self.store_id));
            }
        }
        let store_condition =
            filter.store_condition.clone().filter(|_| published.store_column.is_none());
        if store_condition.is_none() && filter.row_conditions.is_empty() {
            return Ok(());
        }
        let columns = describe_columns(&table.schema, &list_visible_columns(&table.schema));
        let input = format_input_reference(0, &columns, &[], &published.name);
        let store_value = self.store_id.to_string();
        let build_query = move || {
            let conditions = store_condition.iter().chain(&filter.row_conditions);
            let condition = join_conditions(conditions, &store_value)?;
            let sql = format!("SELECT 1 FROM {input} WHERE ({condition}) IS NOT TRUE LIMIT 1");
            filter.build_query_in_zone(&sql)
        };
        let query = session.node.run_planning(build_query).await?;
        match session.collect_query(&query, &Arc::default(), vec![batch.clone()]).await {
            Ok(batches) if batches.iter().all(|batch| batch.num_rows() == 0) => Ok(()),
            Ok(_) => Err(published.build_filter_error(self.store_id)),
            Err(error) if error.state.0.starts_with(b"42") => {
                Err(build_invalid_filter_error(table, &error))
            }
            Err(error) => Err(error),
        }
    }

    pub fn build_rejection(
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

fn iter_writes<'a>(
    transactions: &'a [Arc<Transaction>],
    target: &'a WriteTarget,
) -> impl Iterator<Item = &'a Write> {
    let writes = transactions.iter().flat_map(|transaction| &transaction.writes);
    writes.filter(move |write| write.target == *target)
}

/// Returns the name of a dropped column of `target` for which `transaction` has a value.
fn find_dropped_value<'a>(
    transaction: &Arc<Transaction>,
    target: &'a WriteTarget,
    resolution: &Resolution,
) -> Option<&'a str> {
    let mut rows =
        iter_writes(std::slice::from_ref(transaction), target).flat_map(Write::iter_rows);
    let column = rows.find_map(|row| {
        resolution.dropped_columns.iter().find(|&&column| {
            row.values[column].is_some() || row.iter_actions().any(|(other, _)| other == column)
        })
    })?;
    Some(&target.columns[*column].name)
}

/// Returns whether fewer transactions may avoid `error`.
pub(super) fn is_size_error(error: &SqlError) -> bool {
    [SqlState::OUT_OF_MEMORY, SqlState::PROGRAM_LIMIT_EXCEEDED].contains(&error.state)
}

/// Returns whether `error` is about a feature, a value, a constraint, a name, a privilege or a limit.
fn is_caused_by_transaction(error: &SqlError) -> bool {
    matches!(&error.state.0[..2], b"0A" | b"21" | b"22" | b"23" | b"42" | b"54")
}
