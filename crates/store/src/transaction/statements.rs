//! The SQL that repeats a transaction, for `system.store_rejections`.

use std::fmt::Write as _;

use itertools::Itertools;
use rumordb_sql::quote_identifier;

use super::{Transaction, Write, WriteKind, WrittenRow};

/// The rows of one `INSERT`.
const ROWS_PER_STATEMENT: usize = 1000;

impl Transaction {
    /// Returns SQL that repeats the transaction. `format_table` returns the quoted name of a table.
    pub fn format_statements(&self, format_table: impl Fn(&str) -> String) -> String {
        let mut text = String::new();
        for write in &self.writes {
            let table = format_table(&write.target.table_name);
            let row_count = if write.kind == WriteKind::Insert { ROWS_PER_STATEMENT } else { 1 };
            for rows in &write.iter_rows().chunks(row_count) {
                let _ = writeln!(text, "{};", write.format_statement(&table, &rows.collect_vec()));
            }
        }
        text
    }
}

impl Write {
    /// Returns the statement that writes `rows` to `table`. Only an insert can have several.
    fn format_statement(&self, table: &str, rows: &[WrittenRow]) -> String {
        let format_condition = |&index: &usize| {
            format!("{} = {}", self.quote_column(index), format_literal(rows[0].values[index]))
        };
        let condition = self.key_columns.iter().map(format_condition).join(" AND ");
        match self.kind {
            // The insert of a store replaces no row, but a plain one of a superuser does.
            WriteKind::Insert => {
                format!("INSERT INTO {table} {} ON CONFLICT DO NOTHING", self.format_values(rows))
            }
            WriteKind::Upsert => format!(
                "INSERT INTO {table} AS existing {} ON CONFLICT ({}) DO UPDATE SET {}",
                self.format_values(rows),
                self.key_columns.iter().map(|&index| self.quote_column(index)).format(", "),
                self.format_assignments(&rows[0], "existing."),
            ),
            WriteKind::Update => {
                format!(
                    "UPDATE {table} SET {} WHERE {condition}",
                    self.format_assignments(&rows[0], "")
                )
            }
            WriteKind::Delete => format!("DELETE FROM {table} WHERE {condition}"),
        }
    }

    fn format_values(&self, rows: &[WrittenRow]) -> String {
        let columns =
            self.target.columns.iter().positions(|column| !column.is_hidden).collect_vec();
        let format_row = |row: &WrittenRow| {
            format!(
                "({})",
                columns.iter().map(|&index| format_literal(row.values[index])).format(", ")
            )
        };
        let names = columns.iter().map(|&index| self.quote_column(index)).format(", ");
        format!("({names}) VALUES {}", rows.iter().map(format_row).format(", "))
    }

    /// Returns the `SET` list of `row`, in which `qualifier` precedes the names of its old values.
    fn format_assignments(&self, row: &WrittenRow, qualifier: &str) -> String {
        let assignments = row.iter_actions().map(|(index, action)| {
            let (name, operand) = (self.quote_column(index), format_literal(action.operand));
            match action.is_increment() {
                true => format!("{name} = {qualifier}{name} + {operand}"),
                false => format!("{name} = {operand}"),
            }
        });
        let key = self.quote_column(self.key_columns[0]);
        Some(assignments.collect_vec().join(", "))
            .filter(|list| !list.is_empty())
            .unwrap_or_else(|| format!("{key} = {qualifier}{key}"))
    }

    fn quote_column(&self, index: usize) -> String {
        quote_identifier(&self.target.columns[index].name)
    }
}

fn format_literal(text: Option<&str>) -> String {
    text.map_or("NULL".into(), |text| format!("'{}'", text.replace('\'', "''")))
}
