//! The contents of an outbox entry: the inserts of one transaction.
//!
//! Values are in their text form, so a gateway validates them as it does any client's, and converts them
//! to the current types. Each insert names its columns, so it stays meaningful after any DDL.

use std::fmt::Write;

use itertools::Itertools;
use rumordb_sql::{format_value, parse_text, quote_identifier};
use rumordb_types::error::build_corruption_error;
use rumordb_types::{ColumnId, ColumnType, SqlError, SqlResult, SqlState, Value};
use serde::{Deserialize, Serialize};

use crate::message::{PublishedTable, append_checksum, encode_value, verify_checksum};

const FORMAT_VERSION: u8 = 1;
/// The largest encoded size of a transaction.
pub const MAX_TRANSACTION_BYTES: usize = 12 << 20;
/// The rows of one statement of [`Transaction::format_statements`].
const ROWS_PER_STATEMENT: usize = 1000;

/// The inserts of one transaction, in statement order.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Transaction {
    /// Consecutive inserts differ in their targets.
    pub inserts: Vec<Insert>,
}

/// Rows for one table.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Insert {
    /// The table as the store knew it.
    pub target: InsertTarget,
    /// The encoded `Option<&str>` of each value, row by row.
    values: Vec<u8>,
}

/// The identity of a [`PublishedTable`] and of its columns.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InsertTarget {
    /// The name in the publication.
    pub table_name: String,
    /// The columns, in the order of a row's values.
    pub columns: Vec<TargetColumn>,
}

/// A column of an [`InsertTarget`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TargetColumn {
    /// The id in the cluster.
    pub id: ColumnId,
    /// The name that the store knew.
    pub name: String,
    /// Whether it is a generated primary key.
    pub is_hidden: bool,
}

/// The text forms of the values of a row. `None` is NULL.
pub type TextRow<'a> = Vec<Option<&'a str>>;

impl Transaction {
    /// Appends `rows`, which start with the columns of `table`. Fails with SQLSTATE 54000 above
    /// [`MAX_TRANSACTION_BYTES`].
    pub fn add_rows<'a>(
        &mut self,
        table: &PublishedTable,
        rows: impl IntoIterator<Item = &'a [Value]>,
    ) -> SqlResult<()> {
        let columns = table.columns.iter().map(|(id, column)| TargetColumn {
            id: *id,
            name: column.name.clone(),
            is_hidden: column.is_hidden,
        });
        let (table_name, columns) = (table.name.clone(), columns.collect());
        let target = InsertTarget { table_name, columns };
        let insert = self.inserts.pop_if(|insert| insert.target == target);
        let mut insert = insert.unwrap_or(Insert { target, values: Vec::new() });
        for (value, (_, column)) in rows.into_iter().flat_map(|row| row.iter().zip(&table.columns))
        {
            let text = (*value != Value::Null).then(|| format_value(column.column_type, value));
            insert.values.extend(encode_value(&text));
        }
        self.inserts.push(insert);
        check_size(self.inserts.iter().map(|insert| insert.values.len()).sum())
    }

    /// Returns the outbox entry.
    pub fn encode_entry(&self) -> SqlResult<Vec<u8>> {
        let entry = append_checksum(encode_value(&(FORMAT_VERSION, self)));
        check_size(entry.len()).map(|()| entry)
    }

    /// Decodes an outbox entry, or fails with SQLSTATE XX001. [`Insert::iter_rows`] of the result is complete.
    pub fn decode_entry(entry: &[u8]) -> SqlResult<Self> {
        let build_error = |cause: &str| build_corruption_error("the outbox entry", cause);
        let Some([FORMAT_VERSION, payload @ ..]) = verify_checksum(entry) else {
            return Err(build_error("its checksum or its format version does not match"));
        };
        let transaction: Self =
            postcard::from_bytes(payload).map_err(|error| build_error(&error.to_string()))?;
        match transaction.inserts.iter().all(Insert::has_valid_rows) {
            true => Ok(transaction),
            false => Err(build_error("its values do not form rows")),
        }
    }

    /// Returns SQL that repeats the transaction. `format_table` returns the quoted name of a table.
    pub fn format_statements(&self, format_table: impl Fn(&str) -> String) -> String {
        let mut text = String::new();
        for insert in &self.inserts {
            let columns = insert.target.columns.iter().enumerate();
            let columns = columns.filter(|(_, column)| !column.is_hidden).collect_vec();
            let names = columns.iter().map(|(_, column)| quote_identifier(&column.name)).join(", ");
            let format_row = |row: TextRow| {
                let values = columns.iter().map(|&(index, _)| format_literal(row[index]));
                format!("({})", values.format(", "))
            };
            let table = format_table(&insert.target.table_name);
            for rows in &insert.iter_rows().chunks(ROWS_PER_STATEMENT) {
                let rows = rows.map(format_row).format(", ");
                let _ = writeln!(text, "INSERT INTO {table} ({names}) VALUES {rows};");
            }
        }
        text
    }
}

impl Insert {
    /// Returns the encoded size of the rows.
    pub fn get_byte_count(&self) -> usize {
        self.values.len()
    }

    /// Iterates over the rows.
    pub fn iter_rows(&self) -> impl Iterator<Item = TextRow<'_>> {
        let mut rest = &self.values[..];
        std::iter::from_fn(move || self.take_row(&mut rest))
    }

    fn take_row<'a>(&self, rest: &mut &'a [u8]) -> Option<TextRow<'a>> {
        let mut take_value = |_| {
            let (value, tail) = postcard::take_from_bytes::<Option<&str>>(rest).ok()?;
            *rest = tail;
            value.is_none_or(|text| !text.contains('\0')).then_some(value)
        };
        (0..self.target.columns.len().max(1)).map(&mut take_value).collect()
    }

    fn has_valid_rows(&self) -> bool {
        let mut rest = &self.values[..];
        while !rest.is_empty() {
            if self.take_row(&mut rest).is_none() {
                return false;
            }
        }
        !self.target.columns.is_empty()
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
    pub fn is_copy_of(&self, target: &InsertTarget) -> bool {
        let is_copied =
            |column: &TargetColumn| self.copied_columns.iter().any(|(id, _)| *id == column.id);
        target.columns.iter().any(is_copied)
    }

    /// Returns the index of the column that `column` of `target` now means. It is found by name only if
    /// an unrelated table has taken the name, because a dropped column's name can be in use again.
    pub fn find_column(&self, target: &InsertTarget, column: &TargetColumn) -> Option<usize> {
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

/// Returns the value of `text`, a value of a [`TextRow`], in a column of `column_type`.
pub fn parse_value(column_type: ColumnType, text: Option<&str>) -> SqlResult<Value> {
    text.map_or(Ok(Value::Null), |text| parse_text(column_type, text))
}

fn format_literal(text: Option<&str>) -> String {
    text.map_or("NULL".into(), |text| format!("'{}'", text.replace('\'', "''")))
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
    use rumordb_catalog::ColumnSpecification;

    use rumordb_types::TableId;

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
        transaction
    }

    #[test]
    fn statements_quote_names_and_values() {
        let entry = build_transaction().encode_entry().unwrap();
        assert_eq!(
            Transaction::decode_entry(&entry).unwrap().format_statements(str::to_owned),
            "INSERT INTO sales (id, \"Note\") VALUES ('1', 'it''s'), ('2', NULL);\n"
        );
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
        let samples = vec![encode_value(&(FORMAT_VERSION, build_transaction()))];
        rumordb_fuzz::fuzz_decoder(samples, |input| {
            let transaction = Transaction::decode_entry(&append_checksum(input.to_vec())).ok()?;
            Some(transaction.format_statements(str::to_owned))
        });
    }
}
