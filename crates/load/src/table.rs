//! The target table, and the matching of a file's fields to its columns.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use rumordb_catalog::RelationName;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState};

use crate::cluster::quote_identifier;

#[derive(Clone, Debug)]
pub struct Table {
    /// The full name: it starts with `schema_name`, unless that is `public`.
    pub name: String,
    pub schema_name: String,
    pub columns: Vec<TableColumn>,
    /// Whether its rows come from a backup.
    pub is_restored: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableColumn {
    pub name: String,
    pub column_type: ColumnType,
    pub is_nullable: bool,
    pub has_default: bool,
    pub is_primary_key: bool,
}

/// The columns that a file supplies.
#[derive(Debug)]
pub struct FieldMapping {
    /// The index of a field in the file and its column, in the order of the fields.
    pub fields: Vec<(usize, TableColumn)>,
    /// The schema of the converted rows.
    pub schema: SchemaRef,
}

impl Table {
    /// Returns the name for a statement.
    pub fn quote_name(&self) -> String {
        let RelationName { schema, name } =
            RelationName::from_full_name(&self.schema_name, &self.name);
        format!("{}.{}", quote_identifier(&schema), quote_identifier(&name))
    }

    /// Returns the column called `name`, or else the only one that differs from it just in case,
    /// spaces and punctuation.
    pub fn find_column(&self, name: &str) -> Option<&TableColumn> {
        self.columns.iter().find(|column| column.name == name).or_else(|| {
            let name = normalize_name(name);
            let mut similar =
                self.columns.iter().filter(|column| normalize_name(&column.name) == name);
            similar.next().filter(|_| similar.next().is_none() && !name.is_empty())
        })
    }

    /// Matches the fields called `names` to columns. A field without a name is not loaded, nor one
    /// of `ignored_names`. One that no field has exactly may differ in case and word separators, or
    /// be the name of the field's column.
    pub fn map_fields(
        &self,
        names: &[String],
        ignored_names: &[String],
    ) -> SqlResult<FieldMapping> {
        let mut fields: Vec<(usize, TableColumn)> = Vec::new();
        let inexact_names = ignored_names.iter().filter(|name| !names.contains(name));
        let inexact_names: Vec<_> = inexact_names.collect();
        for (index, name) in names.iter().enumerate() {
            if name.is_empty()
                || ignored_names.contains(name)
                || inexact_names.iter().any(|ignored| self.is_name_of_field(ignored, name))
            {
                continue;
            }
            let column =
                self.find_column(name).ok_or_else(|| self.build_unknown_column_error(name))?;
            if fields.iter().any(|field| field.1 == *column) {
                let message = format!("column \"{}\" is specified more than once", column.name);
                return Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message));
            }
            fields.push((index, column.clone()));
        }
        if fields.is_empty() {
            let message = format!("the file has no column of table \"{}\"", self.name);
            return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
        }
        Ok(FieldMapping { schema: build_schema(fields.iter().map(|(_, column)| column)), fields })
    }

    /// Returns whether `name` is `field_name` apart from case and word separators, or that of its column.
    pub fn is_name_of_field(&self, name: &str, field_name: &str) -> bool {
        remove_separators(name) == remove_separators(field_name)
            || self.find_column(field_name).is_some_and(|column| column.name == name)
    }

    /// Checks that `schema` has each column without which a row cannot be inserted.
    pub fn check_required_columns(&self, schema: &Schema) -> SqlResult<()> {
        let is_missing = |column: &&TableColumn| {
            !column.is_nullable && !column.has_default && schema.index_of(&column.name).is_err()
        };
        let Some(column) = self.columns.iter().find(is_missing) else { return Ok(()) };
        let message = format!(
            "the file lacks column \"{}\", which is NOT NULL and has no default",
            column.name
        );
        Err(SqlError::new(SqlState::NOT_NULL_VIOLATION, message))
    }

    /// Returns true if `schema` has the primary key, but not all other columns.
    pub fn is_partial_row(&self, schema: &Schema) -> bool {
        self.is_key_supplied(schema) && schema.fields().len() < self.columns.len()
    }

    /// Returns true if the table has a primary key and `schema` has all its columns.
    pub fn is_key_supplied(&self, schema: &Schema) -> bool {
        let mut key_columns = self.columns.iter().filter(|column| column.is_primary_key).peekable();
        key_columns.peek().is_some()
            && key_columns.all(|column| schema.index_of(&column.name).is_ok())
    }

    pub fn list_column_names(&self) -> Vec<String> {
        self.columns.iter().map(|column| column.name.clone()).collect()
    }

    fn build_unknown_column_error(&self, name: &str) -> SqlError {
        let message = format!("column \"{name:.100}\" of table \"{}\" does not exist", self.name);
        SqlError::new(SqlState::UNDEFINED_COLUMN, message).with_hint(format!(
            "The columns are {}. To leave this one out, pass --ignore-column '{name:.100}'.",
            self.list_column_names().join(", ")
        ))
    }
}

/// Fails if one of the field `names` is empty, unless `ignored_names` has that name.
pub fn check_field_names(names: &[String], ignored_names: &[String]) -> SqlResult<()> {
    if names.contains(&String::new()) && !ignored_names.contains(&String::new()) {
        return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, "a field of the file has no name")
            .with_hint("To leave it out, pass --ignore-column ''."));
    }
    Ok(())
}

/// Returns the schema of the converted rows that have `columns`.
pub fn build_schema<'a>(columns: impl IntoIterator<Item = &'a TableColumn>) -> SchemaRef {
    let build_field =
        |column: &TableColumn| Field::new(&column.name, column.column_type.to_arrow(), true);
    Arc::new(Schema::new(columns.into_iter().map(build_field).collect::<Vec<_>>()))
}

/// Returns `name` in lower case and without word separators. Other punctuation stays, as in `Price %`.
fn remove_separators(name: &str) -> String {
    name.to_lowercase().replace([' ', '_', '-'], "")
}

fn normalize_name(name: &str) -> String {
    name.chars()
        .filter(|character| character.is_alphanumeric())
        .flat_map(char::to_lowercase)
        .collect()
}
