//! Derives the definition of a table from that of another.

use rumordb_catalog::{CatalogTable, ColumnSpecification, TableDefinition};
use rumordb_types::schema::{MAX_NUMERIC_PRECISION, UNCONSTRAINED_NUMERIC_SCALE};
use rumordb_types::{ColumnType, Distribution, SqlError, SqlResult, SqlState, Value};

use super::table::build_keyed_table;
use crate::parser::syntax::TableName;
use crate::parser::{DistributionClause, TableOptions};
use crate::plan::check::list_current_checks;
use crate::values::{find_visible_column, list_visible_columns};

/// An action of `ALTER TABLE` that needs a copy of the rows.
pub enum Redefinition {
    AddPrimaryKey(Vec<String>),
    /// `SET NOT NULL` or `DROP NOT NULL`, with whether the column then allows NULL.
    SetNullability(String, bool),
    /// `TYPE`, with a type for which [`is_wider_number`] holds.
    SetType(String, ColumnType),
}

/// A `CREATE TABLE name (LIKE source_name INCLUDING ...)`.
pub struct CreateTableLikePlan {
    pub name: TableName,
    pub if_not_exists: bool,
    pub source_name: TableName,
    pub has_comments: bool,
    pub has_constraints: bool,
    pub has_defaults: bool,
    /// The primary key counts as an index.
    pub has_indexes: bool,
    pub options: TableOptions,
}

impl Redefinition {
    /// Returns the definition of `table` after this change, unless that changes nothing.
    pub fn build_definition(&self, table: &CatalogTable) -> SqlResult<Option<TableDefinition>> {
        let (mut columns, mut key) = (list_columns(table), find_declared_key(table));
        let find_position = |name: &str| {
            let index = find_visible_column(&table.schema, name)?;
            SqlResult::Ok(
                list_visible_columns(&table.schema).partition_point(|&other| other < index),
            )
        };
        let fail = |message| Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        match self {
            Self::AddPrimaryKey(_) if key.is_some() => {
                return fail(format!(
                    "multiple primary keys for table \"{}\" are not allowed",
                    table.name
                ));
            }
            Self::AddPrimaryKey(names) => key = Some(names.clone()),
            Self::SetNullability(name, true) if key.iter().flatten().any(|other| other == name) => {
                return fail(format!("column \"{name}\" is in a primary key"));
            }
            Self::SetNullability(name, is_nullable) => {
                let column = &mut columns[find_position(name)?];
                if std::mem::replace(&mut column.is_nullable, *is_nullable) == *is_nullable {
                    return Ok(None);
                }
            }
            Self::SetType(name, column_type) => {
                columns[find_position(name)?].column_type = *column_type
            }
        }
        let definition =
            build_keyed_table(table.name.clone(), columns, key, find_distribution(table))?;
        Ok(Some(TableDefinition { checks: list_current_checks(table)?, ..definition }))
    }
}

/// Returns the table that `plan` declares. With the key of `source`, it also gets its distribution.
pub fn build_similar_table(
    plan: &CreateTableLikePlan,
    source: &CatalogTable,
) -> SqlResult<TableDefinition> {
    let mut columns = list_columns(source);
    for column in columns.iter_mut().filter(|_| !plan.has_defaults) {
        column.default = None;
    }
    let key = find_declared_key(source).filter(|_| plan.has_indexes);
    let distribution = find_distribution(source).filter(|_| plan.has_indexes);
    let distribution = plan.options.distribution.clone().or(distribution);
    let checks = if plan.has_constraints { list_current_checks(source)? } else { Vec::new() };
    Ok(TableDefinition {
        checks,
        ..build_keyed_table(plan.name.name.clone(), columns, key, distribution)?
    })
}

/// Returns whether `new_type` is another number type that holds every value of `old_type` exactly.
pub fn is_wider_number(old_type: ColumnType, new_type: ColumnType) -> bool {
    use ColumnType::*;
    // The digits before and after the decimal point.
    let count_digits = |column_type| match column_type {
        SmallInt => Some((5, 0)),
        Integer => Some((10, 0)),
        BigInt => Some((19, 0)),
        Numeric { precision, scale } => Some((precision as i8 - scale, scale)),
        UnconstrainedNumeric => Some((
            MAX_NUMERIC_PRECISION as i8 - UNCONSTRAINED_NUMERIC_SCALE,
            UNCONSTRAINED_NUMERIC_SCALE,
        )),
        _ => None,
    };
    match (old_type, new_type) {
        (SmallInt, Integer) | (SmallInt | Integer, BigInt) | (Real, DoublePrecision) => true,
        (_, Numeric { .. } | UnconstrainedNumeric) if old_type != new_type => {
            count_digits(old_type)
                .zip(count_digits(new_type))
                .is_some_and(|(old, new)| old.0 <= new.0 && old.1 <= new.1)
        }
        _ => false,
    }
}

/// Returns the visible columns of `table`, as `CREATE TABLE` would declare them.
fn list_columns(table: &CatalogTable) -> Vec<ColumnSpecification> {
    let columns = table.definition.columns.iter().filter(|column| !column.is_hidden);
    columns
        .map(|column| ColumnSpecification { missing_value: Value::Null, ..column.clone() })
        .collect()
}

/// Returns the names of the columns of `table` with `indices`, unless one is hidden.
fn list_visible_names(table: &CatalogTable, indices: &[usize]) -> Option<Vec<String>> {
    let columns = indices.iter().map(|&index| &table.schema.columns[index]);
    columns.map(|column| (!column.is_hidden).then(|| column.name.clone())).collect()
}

fn find_declared_key(table: &CatalogTable) -> Option<Vec<String>> {
    list_visible_names(table, &table.schema.primary_key)
}

/// Returns the distribution of `table`, unless it is by the hidden key.
fn find_distribution(table: &CatalogTable) -> Option<DistributionClause> {
    match &table.schema.distribution {
        Distribution::Replicated => Some(DistributionClause::Replicated),
        Distribution::Hash(columns) => {
            list_visible_names(table, columns).map(DistributionClause::Columns)
        }
    }
}
