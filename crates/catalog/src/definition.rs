//! What DDL statements declare, and the schemas with stable ids that follow from it.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::encoding::hash_to_integer;
use rumordb_types::{
    ColumnDefinition, ColumnId, ColumnType, Distribution, SqlError, SqlResult, SqlState, TableId,
    TableSchema, Value,
};
use serde::{Deserialize, Serialize};

/// What `CREATE TABLE` declares.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableDefinition {
    /// The full name: see [`super::RelationName`].
    pub name: String,
    /// The columns, followed by a generated primary key if the statement declares none, and then
    /// by the added columns.
    pub columns: Vec<ColumnSpecification>,
    /// The indices of the primary key columns, in key order. It must not be empty.
    pub primary_key: Vec<usize>,
    /// The placement of the rows.
    pub distribution: Distribution,
    /// The `CHECK` constraints, as SQL text.
    pub checks: Vec<String>,
}

/// What `CREATE TABLE` declares of one column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnSpecification {
    /// The name in SQL.
    pub name: String,
    /// The SQL type.
    pub column_type: ColumnType,
    /// False for a `NOT NULL` or primary key column.
    pub is_nullable: bool,
    /// True for a generated primary key.
    pub is_hidden: bool,
    /// The `DEFAULT` expression, as SQL text.
    pub default: Option<String>,
    /// For an added column, the value of `default` when it was added. Otherwise NULL.
    pub missing_value: Value,
}

/// What `CREATE VIEW` declares besides the name and the columns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewQuery {
    /// The query, as SQL text.
    pub text: String,
    /// The full name of each table or view in the query, with the columns that it had at the time.
    pub dependencies: BTreeMap<String, Vec<String>>,
}

/// What `CREATE INDEX` declares. No stored data depends on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexDefinition {
    /// The full name, in the schema of its table.
    pub name: String,
    /// The indexed columns.
    pub columns: Vec<ColumnId>,
}

impl TableDefinition {
    pub(super) fn build_schema(&self, id: TableId) -> TableSchema {
        TableSchema {
            id,
            name: self.name.clone(),
            columns: self
                .columns
                .iter()
                .map(|column| column.build_definition(column.derive_id(id)))
                .collect(),
            primary_key: self.primary_key.clone(),
            distribution: self.distribution.clone(),
        }
    }
}

impl ColumnSpecification {
    /// Returns the id of this column in the table that was created with the id `table`.
    pub(super) fn derive_id(&self, table: TableId) -> ColumnId {
        ColumnId(hash_to_integer(&(table, self)))
    }

    pub(super) fn build_definition(&self, id: ColumnId) -> ColumnDefinition {
        ColumnDefinition {
            id,
            name: self.name.clone(),
            column_type: self.column_type,
            is_nullable: self.is_nullable,
            is_hidden: self.is_hidden,
            missing_value: self.missing_value.clone(),
        }
    }
}

/// Checks that the key and the distribution of `schema` name distinct columns of it.
pub fn validate_schema(schema: &TableSchema) -> SqlResult<()> {
    let key = &schema.primary_key;
    let problem = if !schema.columns.iter().map(|column| column.id).all_unique() {
        "has a duplicate column"
    } else if key.is_empty()
        || !key.iter().all_unique()
        || key.iter().any(|&index| index >= schema.columns.len())
    {
        "has no valid primary key"
    } else if let Distribution::Hash(columns) = &schema.distribution
        && (columns.is_empty() || columns.iter().any(|column| !key.contains(column)))
    {
        "is distributed by columns that are not part of its primary key"
    } else {
        return Ok(());
    };
    let message = format!("table \"{}\" {problem}", schema.name);
    Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message))
}

/// Builds the schema of a table that exists without a catalog entry.
pub fn build_internal_schema(
    id: TableId,
    name: &str,
    columns: &[(&str, ColumnType)],
    primary_key: Vec<usize>,
    distribution: Distribution,
) -> Arc<TableSchema> {
    let columns = columns.iter().zip(1..).map(|(&(name, column_type), id)| ColumnDefinition {
        id: ColumnId(id),
        name: name.to_owned(),
        column_type,
        is_nullable: false,
        is_hidden: false,
        missing_value: Value::Null,
    });
    let (name, columns) = (name.to_owned(), columns.collect());
    Arc::new(TableSchema { id, name, columns, primary_key, distribution })
}
