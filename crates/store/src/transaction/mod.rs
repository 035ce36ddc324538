//! The contents of an outbox entry: the writes of one transaction.
//!
//! Values are in their text form, so a gateway validates them as it does any client's, and converts them
//! to the current types. Each write names its columns, so it stays meaningful after any DDL.

mod edit;
mod statements;

use std::collections::BTreeSet;

use itertools::Itertools;
use rumordb_catalog::ColumnSpecification;
use rumordb_sql::{format_value, parse_text};
use rumordb_types::error::build_corruption_error;
use rumordb_types::{
    ColumnId, ColumnType, Operation, SqlError, SqlResult, SqlState, TableSchema, UpsertBranch,
    Value,
};
use serde::{Deserialize, Serialize};

pub use self::edit::{Bounds, ColumnEdit, TextAction};
use crate::local_copy::PendingOverwrites;
use crate::message::{BootId, PublishedTable, append_checksum, encode_value, verify_checksum};

/// The format of a transaction that only inserts.
const INSERT_FORMAT: u8 = 1;
/// Adds the fields that the encodings of [`Transaction`] and [`Write`] skip.
const EDIT_FORMAT: u8 = 2;
/// The boots in a [`ReadPosition`]. An edit counts as not having seen the pending entries of earlier ones.
pub(crate) const MAX_EARLIER_BOOT_COUNT: usize = 16;
/// The largest encoded size of a transaction.
pub const MAX_TRANSACTION_BYTES: usize = 12 << 20;

/// The writes of one transaction, in statement order. An *edit* is an upsert, an update or a deletion.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Transaction {
    /// Consecutive writes differ in their targets or kinds.
    pub writes: Vec<Write>,
    /// What its edits have seen.
    #[serde(skip)]
    pub read_position: ReadPosition,
    /// The `TimeZone` in which its rows have passed `CHECK` constraints, if any. In both formats it and
    /// `checked_tables` can follow all other fields, where a gateway that does not know them ignores them.
    #[serde(skip)]
    pub time_zone: Option<String>,
    /// The names of the tables in which it has found a row to be missing, and into which it inserts. See
    /// [`rumordb_types::conflict_rule::CheckedInserts`].
    #[serde(skip)]
    pub checked_tables: BTreeSet<String>,
}

/// The state of the local copy that a transaction has read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadPosition {
    /// The cut of the cluster, as a session token, unless it is unknown.
    pub cut: Option<String>,
    /// The copy had the entries of the outbox up to this sequence.
    pub sequence: u64,
    /// Those up to this sequence were in the copy's cut.
    pub covered_sequence: u64,
    /// The last boots that had entries when this one started, each with its last sequence.
    pub earlier_boots: Vec<(BootId, u64)>,
    /// An entry has only those of its edited rows, in [`WrittenRow::pending_overwrites`].
    #[serde(skip)]
    pub(crate) overwrites: PendingOverwrites,
}

/// Operations of one kind on one table.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Write {
    /// The table as the store knew it.
    pub target: WriteTarget,
    /// The encoded [`WrittenRow`]s.
    rows: Vec<u8>,
    /// What each row does.
    #[serde(skip)]
    pub kind: WriteKind,
    /// For an edit, the indices in `target` of the primary key columns.
    #[serde(skip)]
    pub key_columns: Vec<usize>,
}

/// The operations that a store forwards.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum WriteKind {
    /// An insert, which replaces no row.
    #[default]
    Insert,
    /// `INSERT ... ON CONFLICT DO UPDATE`.
    Upsert,
    /// An `UPDATE` that keeps the primary key.
    Update,
    /// A `DELETE`.
    Delete,
}

/// The identity of a [`PublishedTable`] and of its columns.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteTarget {
    /// The name in the publication.
    pub table_name: String,
    /// The columns, in the order of a row's values.
    pub columns: Vec<TargetColumn>,
}

/// A column of a [`WriteTarget`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TargetColumn {
    /// The id in the cluster.
    pub id: ColumnId,
    /// The name that the store knew.
    pub name: String,
    /// Whether it is a generated primary key.
    pub is_hidden: bool,
}

/// One operation of a [`Write`].
pub struct WrittenRow<'a> {
    /// The text form of each column's value, or `None` for NULL. An update or a deletion has only its key.
    pub values: Vec<Option<&'a str>>,
    /// One for each column of an upsert or an update.
    pub edits: Vec<ColumnEdit<&'a str>>,
    /// What an upsert has done in the local copy.
    pub branch: UpsertBranch,
    /// For an edit, the index of each column that an entry of the outbox had overwritten, and the last
    /// such entry's sequence.
    pub pending_overwrites: Vec<(usize, u64)>,
}

impl WriteKind {
    /// All kinds.
    pub const ALL: [Self; 4] = [Self::Insert, Self::Upsert, Self::Update, Self::Delete];

    /// Returns whether the operation can insert its row.
    pub fn has_row(self) -> bool {
        matches!(self, Self::Insert | Self::Upsert)
    }

    /// Returns the privileges that the operation needs, for an error message.
    pub fn describe_privileges(self) -> &'static str {
        match self {
            Self::Insert => "INSERT",
            Self::Upsert => "INSERT or UPDATE",
            Self::Update => "UPDATE",
            Self::Delete => "DELETE",
        }
    }

    fn has_assignments(self) -> bool {
        matches!(self, Self::Upsert | Self::Update)
    }
}

impl Transaction {
    /// Appends the inserts of `rows`, which start with the columns of `table`. Fails with SQLSTATE 54000
    /// above [`MAX_TRANSACTION_BYTES`].
    pub fn add_rows<'a>(
        &mut self,
        table: &PublishedTable,
        rows: impl IntoIterator<Item = &'a [Value]>,
    ) -> SqlResult<()> {
        let write = self.start_write(table, WriteKind::Insert);
        rows.into_iter().try_for_each(|row| write.append_values(table, row))?;
        self.check_size()
    }

    /// Does the same for `operations` on the local copy of `table`, which has `schema`. They have
    /// read `read_position`, so that must be set.
    pub fn add_operations(
        &mut self,
        table: &PublishedTable,
        schema: &TableSchema,
        operations: &[Operation],
    ) -> SqlResult<()> {
        let have_equal_variants = |left: &Operation, right: &Operation| {
            std::mem::discriminant(left) == std::mem::discriminant(right)
        };
        let overwrites = self.read_position.overwrites.clone();
        for run in operations.chunk_by(have_equal_variants) {
            let write = self.start_write(table, classify_operation(&run[0])?);
            for operation in run {
                write.append_operation(table, schema, operation)?;
                if write.kind != WriteKind::Insert {
                    write.rows.extend(encode_value(&overwrites.list_columns(schema, operation)));
                }
            }
        }
        self.check_size()
    }

    /// Records that the transaction has found a row of `table` to be missing. Call it after all writes are added.
    pub fn record_missing_row(&mut self, table: &PublishedTable) {
        let is_insert =
            |write: &Write| write.kind.has_row() && write.target.table_name == table.name;
        // Rows with a generated key are never equal.
        if table.check_is_editable().is_ok() && self.writes.iter().any(is_insert) {
            self.checked_tables.insert(table.name.clone());
        }
    }

    /// Returns whether the transaction has a write other than an insert.
    pub fn has_edits(&self) -> bool {
        self.writes.iter().any(|write| write.kind != WriteKind::Insert)
    }

    /// Returns the outbox entry.
    pub fn encode_entry(&self) -> SqlResult<Vec<u8>> {
        let kinds = self.writes.iter().map(|write| (write.kind, &write.key_columns));
        let mut payload = match self.has_edits() {
            true => encode_value(&(EDIT_FORMAT, self, kinds.collect_vec(), &self.read_position)),
            false => encode_value(&(INSERT_FORMAT, self)),
        };
        if self.time_zone.is_some() || !self.checked_tables.is_empty() {
            let time_zone = self.time_zone.as_deref().unwrap_or_default();
            payload.extend(encode_value(&(time_zone, &self.checked_tables)));
        }
        let entry = append_checksum(payload);
        check_size(entry.len()).map(|()| entry)
    }

    /// Decodes an outbox entry, or fails with SQLSTATE XX001. [`Write::iter_rows`] of the result is complete.
    pub fn decode_entry(entry: &[u8]) -> SqlResult<Self> {
        let build_error = |cause: &str| build_corruption_error("the outbox entry", cause);
        let transaction = match verify_checksum(entry) {
            Some([INSERT_FORMAT, payload @ ..]) => postcard::take_from_bytes(payload),
            Some([EDIT_FORMAT, payload @ ..]) => postcard::take_from_bytes(payload)
                .map(|(parts, rest)| (Self::from_parts(parts), rest)),
            _ => return Err(build_error("its checksum or its format version does not match")),
        };
        let (mut transaction, mut rest): (Self, _) =
            transaction.map_err(|error| build_error(&error.to_string()))?;
        transaction.time_zone = take_value(&mut rest).filter(|zone: &String| !zone.is_empty());
        transaction.checked_tables = take_value(&mut rest).unwrap_or_default();
        match transaction.writes.iter().all(Write::has_valid_rows)
            && transaction.read_position.earlier_boots.len() <= MAX_EARLIER_BOOT_COUNT
        {
            true => Ok(transaction),
            false => Err(build_error("its values do not form rows")),
        }
    }

    fn from_parts(
        (Self { mut writes, .. }, kinds, read_position): (
            Self,
            Vec<(WriteKind, Vec<usize>)>,
            ReadPosition,
        ),
    ) -> Self {
        for (write, kind) in writes.iter_mut().zip(kinds) {
            (write.kind, write.key_columns) = kind;
        }
        Self { writes, read_position, ..Self::default() }
    }

    /// Returns the last write, which is a new one unless it has `table` and `kind`.
    fn start_write(&mut self, table: &PublishedTable, kind: WriteKind) -> &mut Write {
        let columns = table.columns.iter().map(|(id, column)| TargetColumn {
            id: *id,
            name: column.name.clone(),
            is_hidden: column.is_hidden,
        });
        let target = WriteTarget { table_name: table.name.clone(), columns: columns.collect() };
        if self.writes.last().is_none_or(|last| last.target != target || last.kind != kind) {
            let key_columns =
                if kind == WriteKind::Insert { Vec::new() } else { table.primary_key.clone() };
            self.writes.push(Write { target, rows: Vec::new(), kind, key_columns });
        }
        self.writes.last_mut().expect("a write was found or added")
    }

    fn check_size(&self) -> SqlResult<()> {
        check_size(self.writes.iter().map(Write::get_byte_count).sum())
    }
}

impl Write {
    /// Returns the encoded size of the rows.
    pub fn get_byte_count(&self) -> usize {
        self.rows.len()
    }

    /// Iterates over the rows.
    pub fn iter_rows(&self) -> impl Iterator<Item = WrittenRow<'_>> {
        let mut rest = &self.rows[..];
        std::iter::from_fn(move || self.take_row(&mut rest))
    }

    fn append_values(&mut self, table: &PublishedTable, row: &[Value]) -> SqlResult<()> {
        for (value, (_, column)) in row.iter().zip(&table.columns) {
            let text = (*value != Value::Null).then(|| format_value(column.column_type, value));
            check_text_form(column, text.as_deref())?;
            self.rows.extend(encode_value(&text));
        }
        Ok(())
    }

    fn append_operation(
        &mut self,
        table: &PublishedTable,
        schema: &TableSchema,
        operation: &Operation,
    ) -> SqlResult<()> {
        if let Operation::Insert { row }
        | Operation::InsertNew { row }
        | Operation::InsertIfAbsent { row }
        | Operation::Upsert { row, .. } = operation
        {
            self.append_values(table, row)?;
        } else {
            let mut row = vec![Value::Null; table.columns.len()];
            for (&column, value) in table.primary_key.iter().zip(operation.iter_key(schema)) {
                row[column] = value.clone();
            }
            self.append_values(table, &row)?;
        }
        let (assignments, branch, defaults) = match operation {
            Operation::Upsert { assignments, branch, defaults, .. } => {
                (assignments, *branch, Some(defaults))
            }
            Operation::Update { assignments, .. } => (assignments, UpsertBranch::Update, None),
            _ => return Ok(()),
        };
        for (column, (_, specification)) in schema.columns.iter().zip(&table.columns) {
            let assignment = assignments.iter().find(|assignment| assignment.column == column.id);
            let action = assignment.map(|found| TextAction::new(column.column_type, &found.action));
            if assignment.is_some_and(|found| !found.action.is_increment()) {
                check_text_form(
                    specification,
                    action.as_ref().and_then(|action| action.operand.as_deref()),
                )?;
            }
            let is_default = defaults.is_some_and(|defaults| defaults.contains_column(column.id));
            self.rows.extend(encode_value(&ColumnEdit { action, is_default }));
        }
        self.rows.extend(encode_value(&branch));
        Ok(())
    }

    fn take_row<'a>(&self, rest: &mut &'a [u8]) -> Option<WrittenRow<'a>> {
        let columns = 0..self.target.columns.len().max(1);
        let values = columns.clone().map(|_| take_value(rest)).collect::<Option<_>>()?;
        let mut row = WrittenRow {
            values,
            edits: Vec::new(),
            branch: UpsertBranch::Insert,
            pending_overwrites: Vec::new(),
        };
        if self.kind.has_assignments() {
            row.edits = columns.map(|_| take_value(rest)).collect::<Option<_>>()?;
            row.branch = take_value(rest)?;
        }
        if self.kind != WriteKind::Insert {
            row.pending_overwrites = take_value(rest)?;
        }
        Some(row)
    }

    fn has_valid_rows(&self) -> bool {
        let (mut rest, column_count) = (&self.rows[..], self.target.columns.len());
        while !rest.is_empty() {
            let Some(row) = self.take_row(&mut rest) else { return false };
            let operands = row.iter_actions().map(|(_, action)| &action.operand);
            if row.values.iter().chain(operands).flatten().any(|text| text.contains('\0')) {
                return false;
            }
        }
        column_count > 0
            && self.key_columns.is_empty() == (self.kind == WriteKind::Insert)
            && self.key_columns.iter().all(|&index| index < column_count)
            && self.key_columns.iter().all_unique()
    }
}

impl<'a> WrittenRow<'a> {
    /// Iterates over the assignments, each with the index of its column.
    pub fn iter_actions(&self) -> impl Iterator<Item = (usize, &TextAction<&'a str>)> {
        self.edits
            .iter()
            .enumerate()
            .filter_map(|(index, edit)| Some((index, edit.action.as_ref()?)))
    }
}

fn take_value<'a, T: Deserialize<'a>>(rest: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *rest) = postcard::take_from_bytes(rest).ok()?;
    Some(value)
}

fn classify_operation(operation: &Operation) -> SqlResult<WriteKind> {
    match operation {
        Operation::Insert { .. }
        | Operation::InsertNew { .. }
        | Operation::InsertIfAbsent { .. } => Ok(WriteKind::Insert),
        Operation::Upsert { .. } => Ok(WriteKind::Upsert),
        Operation::Update { .. } => Ok(WriteKind::Update),
        Operation::Delete { .. } => Ok(WriteKind::Delete),
        _ => Err(SqlError::internal("a store cannot forward an operation of this kind")),
    }
}

impl PublishedTable {
    /// Returns the error for a row that the filter does not select for `store_id`.
    pub fn build_filter_error(&self, store_id: i32) -> SqlError {
        let (name, filter) = (&self.name, self.filter.as_deref().unwrap_or_default());
        let message = format!(
            "new row for table \"{name}\" violates the publication of store {store_id}: WHERE ({filter})"
        );
        SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
    }

    /// Returns whether `ALTER TABLE` has copied this table from the one that `target` describes.
    pub fn is_copy_of(&self, target: &WriteTarget) -> bool {
        let is_copied =
            |column: &TargetColumn| self.copied_columns.iter().any(|(id, _)| *id == column.id);
        target.columns.iter().any(is_copied)
    }

    /// Returns the index of the column that `column` of `target` now means. It is found by name only if
    /// an unrelated table has taken the name, because a dropped column's name can be in use again.
    pub fn find_column(&self, target: &WriteTarget, column: &TargetColumn) -> Option<usize> {
        if self.is_copy_of(target) {
            let (_, copy) = self.copied_columns.iter().find(|(id, _)| *id == column.id)?;
            return self.columns.iter().position(|(id, _)| Some(*id) == *copy);
        }
        let has_column = |known: &TargetColumn| self.columns.iter().any(|(id, _)| *id == known.id);
        let is_same_table = target.columns.iter().any(has_column);
        self.columns.iter().position(|(id, current)| match is_same_table {
            true => *id == column.id,
            false => current.name == column.name,
        })
    }
}

/// Returns the value of `text`, a value of a [`WrittenRow`], in a column of `column_type`.
pub fn parse_value(column_type: ColumnType, text: Option<&str>) -> SqlResult<Value> {
    text.map_or(Ok(Value::Null), |text| parse_text(column_type, text))
}

/// Fails unless the local copy and the gateway can parse `text`, the text form of a computed value of `column`.
fn check_text_form(column: &ColumnSpecification, text: Option<&str>) -> SqlResult<()> {
    let result = match text {
        Some(text) if text.contains('\0') => Err(SqlError::unsupported("a zero byte in a text")),
        _ => parse_value(column.column_type, text).map(drop),
    };
    result.map_err(|error| {
        let message = format!(
            "a store cannot forward the value of column \"{}\": {}",
            column.name, error.message
        );
        SqlError::new(error.state, message)
    })
}

fn check_size(byte_count: usize) -> SqlResult<()> {
    if byte_count <= MAX_TRANSACTION_BYTES {
        return Ok(());
    }
    let limit = MAX_TRANSACTION_BYTES >> 20;
    let message = format!("the rows of a transaction at a store exceed the limit of {limit} MiB");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        .with_hint("Use several transactions."))
}

#[cfg(test)]
mod tests {
    use rumordb_types::{Assignment, AssignmentAction, ColumnDefinition, Distribution, TableId};

    use super::*;

    fn build_transaction() -> Transaction {
        let build_column = |id, name: &str, column_type| {
            let column = ColumnSpecification {
                name: name.into(),
                column_type,
                is_nullable: true,
                is_hidden: false,
                default: None,
                missing_value: Value::Null,
            };
            (ColumnId(id), column)
        };
        let table = PublishedTable {
            copied_columns: Vec::new(),
            name: "sales".into(),
            id: TableId(7),
            columns: vec![
                build_column(1, "id", ColumnType::Integer),
                build_column(2, "Note", ColumnType::Text),
            ],
            primary_key: vec![0],
            checks: Vec::new(),
            filter: None,
            store_column: None,
        };
        let mut transaction = Transaction::default();
        for (id, note) in [(1, Value::Text("it's".into())), (2, Value::Null)] {
            transaction.add_rows(&table, [&[Value::Integer(id), note][..]]).unwrap();
        }
        let schema = TableSchema {
            id: TableId(7),
            name: "sales".into(),
            columns: Vec::from_iter(table.columns.iter().map(|(id, column)| ColumnDefinition {
                id: *id,
                name: column.name.clone(),
                column_type: column.column_type,
                is_nullable: true,
                is_hidden: false,
                missing_value: Value::Null,
            })),
            primary_key: vec![0],
            distribution: Distribution::Replicated,
        };
        let (key, action) = (vec![Value::Integer(1)], AssignmentAction::Set(Value::Null));
        let assignments = vec![Assignment { column: ColumnId(2), action }];
        let edits = [
            Operation::Update { key: key.clone(), assignments: assignments.clone() },
            Operation::Upsert {
                row: vec![Value::Integer(3), Value::Null],
                assignments,
                branch: UpsertBranch::Insert,
                defaults: Default::default(),
            },
            Operation::Delete { key },
        ];
        transaction.add_operations(&table, &schema, &edits).unwrap();
        transaction
    }

    #[test]
    fn statements_quote_names_and_values() {
        let entry = build_transaction().encode_entry().unwrap();
        assert_eq!(
            Transaction::decode_entry(&entry).unwrap().format_statements(str::to_owned),
            "INSERT INTO sales (id, \"Note\") VALUES ('1', 'it''s'), ('2', NULL) ON CONFLICT DO NOTHING;\n\
             UPDATE sales SET \"Note\" = NULL WHERE id = '1';\n\
             INSERT INTO sales AS existing (id, \"Note\") VALUES ('3', NULL) \
             ON CONFLICT (id) DO UPDATE SET \"Note\" = NULL;\n\
             DELETE FROM sales WHERE id = '1';\n"
        );
    }

    #[test]
    fn checked_tables_need_no_time_zone() {
        let mut transaction = build_transaction();
        let plain_entry = transaction.encode_entry().unwrap();
        transaction.checked_tables.insert("sales".into());
        let entry = transaction.encode_entry().unwrap();
        assert!(entry.starts_with(verify_checksum(&plain_entry).unwrap()));
        assert_eq!(Transaction::decode_entry(&entry).unwrap(), transaction);
    }

    #[test]
    fn time_zone_is_an_optional_last_field() {
        let mut transaction = build_transaction();
        let plain_entry = transaction.encode_entry().unwrap();
        assert_eq!(Transaction::decode_entry(&plain_entry).unwrap().time_zone, None);
        transaction.time_zone = Some("Asia/Tokyo".into());
        let entry = transaction.encode_entry().unwrap();
        assert!(entry.starts_with(verify_checksum(&plain_entry).unwrap()));
        assert_eq!(Transaction::decode_entry(&entry).unwrap(), transaction);
    }

    #[test]
    fn each_flipped_bit_is_detected() {
        let entry = build_transaction().encode_entry().unwrap();
        for bit in 0..8 * entry.len() {
            let mut damaged = entry.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            let error = Transaction::decode_entry(&damaged).unwrap_err();
            assert_eq!(error.state, SqlState::DATA_CORRUPTED);
        }
    }

    #[test]
    fn fuzz_entries_with_a_valid_checksum() {
        let entry = build_transaction().encode_entry().unwrap();
        let samples = vec![verify_checksum(&entry).unwrap().to_vec()];
        rumordb_fuzz::fuzz_decoder(samples, |input| {
            let transaction = Transaction::decode_entry(&append_checksum(input.to_vec())).ok()?;
            Some(transaction.format_statements(str::to_owned))
        });
    }
}
