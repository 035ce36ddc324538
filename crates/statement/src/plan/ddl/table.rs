//! Builds the definition of a table from its columns and constraints.
//!
//! Replicas accept writes without coordination, so the primary key is the only constraint across
//! rows. Any other is refused with that reason. [`super::foreign_key`] plans the foreign keys.

use std::collections::BTreeMap;
use std::iter::once;

use datafusion::sql::sqlparser::ast::{self, ColumnOption, Expr, TableConstraint};
use itertools::Itertools;
use rumordb_catalog::{ColumnSpecification, TableDefinition};
use rumordb_sql::{PgType, ResultColumn, convert_declared_type, is_default_collation};
use rumordb_types::{ColumnType, Distribution, SqlError, SqlResult, SqlState, Value};

use crate::id_generator::NEXT_ID_CALL;
use crate::limits::MAX_COLUMN_COUNT;
use crate::parser::{self, DistributionClause, syntax};
use crate::plan::check::{format_check, list_column_names};
use crate::plan::refuse_features;
use crate::plan::row_expressions::check_row_expressions;
use crate::values::{TypeFamily, get_type_family};

/// The generated primary key of a table that declares none.
pub const HIDDEN_KEY_NAME: &str = "rumordb_row_id";

/// The columns and constraints of a table, as they are collected from its statement.
#[derive(Default)]
struct TableBuilder {
    columns: Vec<ColumnSpecification>,
    primary_keys: Vec<Vec<usize>>,
    unique_keys: Vec<Vec<usize>>,
    /// Each `CHECK` with its declared name.
    checks: Vec<(Option<ast::Ident>, ast::CheckConstraint)>,
}

/// Returns the table that `statement` declares.
pub(super) fn build_declared_table(
    statement: &ast::CreateTable,
    distribution: Option<DistributionClause>,
) -> SqlResult<TableDefinition> {
    check_table_options(statement)?;
    let mut builder = TableBuilder::default();
    statement.columns.iter().try_for_each(|column| builder.add_column(column))?;
    statement.constraints.iter().try_for_each(|constraint| builder.add_constraint(constraint))?;
    builder.finish_table(syntax::get_table_name(&statement.name)?.name, distribution)
}

/// Returns the table that stores `columns`, the result of a query.
pub fn build_result_table(
    name: String,
    columns: Vec<ColumnSpecification>,
    distribution: Option<DistributionClause>,
) -> SqlResult<TableDefinition> {
    let mut builder = TableBuilder { columns, ..TableBuilder::default() };
    if let Some(DistributionClause::Columns(names)) = &distribution {
        for index in builder.resolve_names(names)? {
            builder.columns[index].is_nullable = false;
        }
    }
    builder.finish_table(name, distribution)
}

/// Returns the table with `columns`, and with the primary key of `key_names` or else the hidden one.
pub(super) fn build_keyed_table(
    name: String,
    columns: Vec<ColumnSpecification>,
    key_names: Option<Vec<String>>,
    distribution: Option<DistributionClause>,
) -> SqlResult<TableDefinition> {
    let mut builder = TableBuilder { columns, ..TableBuilder::default() };
    if let Some(names) = key_names {
        builder.primary_keys.push(builder.resolve_names(&names)?);
    }
    builder.finish_table(name, distribution)
}

/// Returns the columns of a table or a view with the query result `columns`. The first ones are
/// called `names`.
pub fn build_result_columns(
    columns: &[ResultColumn],
    names: &[String],
) -> SqlResult<Vec<ColumnSpecification>> {
    if names.len() > columns.len() {
        let message = "too many column names were specified";
        return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
    }
    refuse_features(&[(columns.is_empty(), "a table without columns")])?;
    let mut builder = TableBuilder::default();
    for (index, column) in columns.iter().enumerate() {
        let name = names.get(index).unwrap_or(&column.name);
        if let (Some(element), None) = (column.find_element_type(), column.storage_type) {
            let feature = format_args!(
                "the column \"{name}\" with these arrays of {}",
                element.format_name()
            );
            return Err(SqlError::unsupported(feature).with_hint("Cast it to text[]."));
        }
        let column_type = column.storage_type.ok_or_else(|| {
            let found =
                PgType::find_by_oid(column.type_oid).filter(|found| found.0.is_catalog_type());
            let type_name = found.map_or("character without a length", |found| found.0.name);
            SqlError::unsupported(format_args!("the column \"{name}\" of type {type_name}"))
                .with_hint("Cast it to text.")
        })?;
        builder.columns.push(builder.start_column(name.clone(), column_type)?);
    }
    Ok(builder.columns)
}

/// Returns the column that `ALTER TABLE ADD COLUMN` declares.
pub(super) fn build_added_column(definition: &ast::ColumnDef) -> SqlResult<ColumnSpecification> {
    let mut builder = TableBuilder::default();
    builder.add_column(definition)?;
    let has_key = !builder.primary_keys.is_empty() || !builder.unique_keys.is_empty();
    if has_key || !builder.checks.is_empty() {
        let message = "ADD COLUMN with PRIMARY KEY, UNIQUE or CHECK is not supported: nodes that do \
                       not know the constraint yet accept writes without checking it";
        return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
    }
    Ok(builder.columns.remove(0))
}

/// Fails if a table with `column_count` columns has room for no other.
pub fn check_column_count(column_count: usize) -> SqlResult<()> {
    if column_count < MAX_COLUMN_COUNT {
        return Ok(());
    }
    let message = format!("tables can have at most {MAX_COLUMN_COUNT} columns");
    Err(SqlError::new(SqlState::TOO_MANY_COLUMNS, message))
}

impl TableBuilder {
    /// Returns the next column, without constraints.
    fn start_column(
        &self,
        name: String,
        column_type: ColumnType,
    ) -> SqlResult<ColumnSpecification> {
        check_column_count(self.columns.len())?;
        if name == HIDDEN_KEY_NAME || self.find_column(&name).is_ok() {
            let message = format!("column \"{name}\" specified more than once, or reserved");
            return Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message));
        }
        Ok(ColumnSpecification {
            name,
            column_type,
            is_nullable: true,
            is_hidden: false,
            missing_value: Value::Null,
            default: None,
        })
    }

    fn add_column(&mut self, definition: &ast::ColumnDef) -> SqlResult<()> {
        let (index, name) = (self.columns.len(), syntax::normalize_identifier(&definition.name));
        let mut column = match definition.data_type.to_string().to_ascii_lowercase().as_str() {
            "bigserial" | "serial8" => ColumnSpecification {
                is_nullable: false,
                default: Some(NEXT_ID_CALL.to_owned()),
                ..self.start_column(name, ColumnType::BigInt)?
            },
            "serial" | "serial2" | "serial4" | "smallserial" => {
                return Err(build_narrow_identity_error());
            }
            _ => self.start_column(name, convert_declared_type(&definition.data_type)?)?,
        };
        for option in &definition.options {
            match &option.option {
                ColumnOption::Null | ColumnOption::ForeignKey(_) => {}
                ColumnOption::Collation(name) if is_default_collation(name) => {}
                ColumnOption::NotNull => column.is_nullable = false,
                ColumnOption::Default(expression) => {
                    column.default = Some(format_default(expression)?)
                }
                ColumnOption::PrimaryKey(_) => self.primary_keys.push(vec![index]),
                ColumnOption::Unique(_) => self.unique_keys.push(vec![index]),
                ColumnOption::Check(check) => {
                    self.checks.push((option.name.clone(), check.clone()))
                }
                ColumnOption::Generated { generation_expr: None, .. } => {
                    return Err(SqlError::unsupported("GENERATED ALWAYS AS IDENTITY")
                        .with_hint("Use GENERATED BY DEFAULT AS IDENTITY."));
                }
                other => return Err(SqlError::unsupported(format_args!("column option {other}"))),
            }
        }
        self.columns.push(column);
        Ok(())
    }

    fn add_constraint(&mut self, constraint: &TableConstraint) -> SqlResult<()> {
        match constraint {
            TableConstraint::PrimaryKey(key) => {
                self.primary_keys.push(self.resolve_key(&key.columns)?)
            }
            TableConstraint::Unique(key) => self.unique_keys.push(self.resolve_key(&key.columns)?),
            TableConstraint::Check(check) => self.checks.push((check.name.clone(), check.clone())),
            TableConstraint::ForeignKey(_) => {}
            other => return Err(SqlError::unsupported(format_args!("constraint {other}"))),
        }
        Ok(())
    }

    fn finish_table(
        mut self,
        name: String,
        distribution: Option<DistributionClause>,
    ) -> SqlResult<TableDefinition> {
        let distribution = distribution.map(|clause| match clause {
            DistributionClause::Replicated => Ok(Distribution::Replicated),
            DistributionClause::Columns(names) => {
                self.resolve_names(&names).map(Distribution::Hash)
            }
        });
        let distribution = distribution.transpose()?;
        let hash_columns = match &distribution {
            Some(Distribution::Hash(columns)) => columns.clone(),
            _ => Vec::new(),
        };
        let primary_key = match self.choose_declared_key(&name)? {
            Some(key) => key,
            None => self.add_hidden_key(&hash_columns)?,
        };
        if let Some(&column) = hash_columns.iter().find(|column| !primary_key.contains(column)) {
            let name = &self.columns[column].name;
            let message =
                format!("DISTRIBUTED BY column \"{name}\" is not part of the primary key");
            return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        for &index in &primary_key {
            let ColumnSpecification { name, column_type, is_nullable, .. } =
                &mut self.columns[index];
            *is_nullable = false;
            if *column_type == ColumnType::Interval
                || column_type.is_structured()
                || get_type_family(*column_type) == TypeFamily::Float
            {
                let message = format!(
                    "key column \"{name}\" of type {column_type} is not supported: equal values of \
                     that type can differ in their representation, which determines the partition"
                );
                return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
            }
        }
        let distribution = distribution.unwrap_or_else(|| Distribution::Hash(primary_key.clone()));
        let checks = self.format_checks(&name)?;
        Ok(TableDefinition { name, columns: self.columns, primary_key, distribution, checks })
    }

    /// Returns the `CHECK` constraints in the order of their names, in which they are evaluated.
    fn format_checks(&self, table_name: &str) -> SqlResult<Vec<String>> {
        let mut checks = BTreeMap::new();
        for (name, check) in self.checks.iter().sorted_by_key(|(name, _)| name.is_none()) {
            refuse_features(&[
                (check.enforced.is_some(), "CHECK with ENFORCED"),
                (
                    syntax::contains_expression(&check.expr, is_parameter_or_subquery),
                    "a parameter or subquery in a CHECK constraint",
                ),
            ])?;
            let name = name.as_ref().map(syntax::normalize_identifier).unwrap_or_else(|| {
                let prefix = match &list_column_names(&check.expr)[..] {
                    [column] => format!("{table_name}_{column}_check"),
                    _ => format!("{table_name}_check"),
                };
                let mut names = once(prefix.clone()).chain((1..).map(|n| format!("{prefix}{n}")));
                names.find(|name| !checks.contains_key(name)).unwrap_or_default()
            });
            let text = format_check(&name, &check.expr)?;
            if checks.insert(name.clone(), text).is_some() {
                let message = format!("check constraint \"{name}\" already exists");
                return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
            }
        }
        Ok(checks.into_values().collect())
    }

    /// Returns the `PRIMARY KEY`, or else the only `UNIQUE` constraint.
    fn choose_declared_key(&self, table_name: &str) -> SqlResult<Option<Vec<usize>>> {
        if self.primary_keys.len() > 1 {
            let message =
                format!("multiple primary keys for table \"{table_name}\" are not allowed");
            return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        let keys = self.primary_keys.iter().chain(&self.unique_keys);
        let Ok(key) = keys.unique_by(|key| key.iter().sorted().collect_vec()).at_most_one() else {
            let message = "a second UNIQUE constraint is not supported: replicas accept writes without \
                           coordination, and resolve duplicates of the primary key only";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        };
        if let Some(key) = key.filter(|_| self.primary_keys.is_empty()) {
            self.check_not_null(key, "UNIQUE")?;
        }
        Ok(key.cloned())
    }

    /// Appends the hidden column, and returns the key that consists of `hash_columns` and it.
    fn add_hidden_key(&mut self, hash_columns: &[usize]) -> SqlResult<Vec<usize>> {
        self.check_not_null(hash_columns, "DISTRIBUTED BY")?;
        self.columns.push(ColumnSpecification {
            name: HIDDEN_KEY_NAME.to_owned(),
            column_type: ColumnType::Uuid,
            is_nullable: false,
            is_hidden: true,
            missing_value: Value::Null,
            default: Some("gen_random_uuid()".to_owned()),
        });
        Ok(hash_columns.iter().copied().chain([self.columns.len() - 1]).collect())
    }

    fn check_not_null(&self, columns: &[usize], clause: &str) -> SqlResult<()> {
        match columns.iter().map(|&index| &self.columns[index]).find(|column| column.is_nullable) {
            None => Ok(()),
            Some(column) => Err(SqlError::unsupported(format_args!(
                "{clause} on nullable column \"{}\"",
                column.name
            ))
            .with_hint("The column becomes part of the primary key: declare it NOT NULL.")),
        }
    }

    fn resolve_key(&self, columns: &[ast::IndexColumn]) -> SqlResult<Vec<usize>> {
        self.resolve_names(&list_key_names(columns)?)
    }

    fn resolve_names(&self, names: &[String]) -> SqlResult<Vec<usize>> {
        if let Some(name) = names.iter().duplicates().next() {
            let message = format!("column \"{name}\" appears twice in a key");
            return Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message));
        }
        names.iter().map(|name| self.find_column(name)).collect()
    }

    fn find_column(&self, name: &str) -> SqlResult<usize> {
        self.columns.iter().position(|column| column.name == name).ok_or_else(|| {
            let message = format!("column \"{name}\" named in key does not exist");
            SqlError::new(SqlState::UNDEFINED_COLUMN, message)
        })
    }
}

/// Returns the names of `columns`, which are those of a key or an index.
pub(super) fn list_key_names(columns: &[ast::IndexColumn]) -> SqlResult<Vec<String>> {
    let get_name = |column: &ast::IndexColumn| match &column.column.expr {
        Expr::Identifier(name) => Ok(syntax::normalize_identifier(name)),
        other => Err(SqlError::unsupported(format_args!("key expression {other}"))),
    };
    columns.iter().map(get_name).collect()
}

fn check_table_options(statement: &ast::CreateTable) -> SqlResult<()> {
    let plain_statement =
        ast::helpers::stmt_create_table::CreateTableBuilder::new(statement.name.clone())
            .if_not_exists(statement.if_not_exists)
            .columns(statement.columns.clone())
            .constraints(statement.constraints.clone())
            .build();
    refuse_features(&[
        (statement.query.is_some(), "CREATE TABLE AS with column types or options"),
        (statement.partition_by.is_some(), "PARTITION BY"),
        (plain_statement.to_string() != statement.to_string(), "CREATE TABLE with table options"),
        (statement.columns.is_empty(), "a table without columns"),
    ])
}

fn is_parameter_or_subquery(expression: &Expr) -> bool {
    match expression {
        Expr::Value(literal) => matches!(literal.value, ast::Value::Placeholder(_)),
        Expr::Function(function) => matches!(function.args, ast::FunctionArguments::Subquery(_)),
        other => matches!(other, Expr::Subquery(_) | Expr::InSubquery { .. } | Expr::Exists { .. }),
    }
}

pub(super) fn format_default(expression: &Expr) -> SqlResult<String> {
    // pg_dump writes this for a BIGSERIAL.
    if matches!(expression, Expr::Function(call) if syntax::get_function_name(call) == "nextval") {
        return Ok(NEXT_ID_CALL.to_owned());
    }
    check_row_expressions(expression, "DEFAULT")?;
    let is_variable = |inner: &Expr| {
        is_parameter_or_subquery(inner) || syntax::match_column_reference(inner).is_some()
    };
    if syntax::contains_expression(expression, is_variable) {
        return Err(SqlError::unsupported(
            "a column, parameter or subquery in a DEFAULT expression",
        ));
    }
    syntax::format_node(expression, parser::parse_expression)
}

/// Returns the error for a generated column whose type is not BIGINT.
pub fn build_narrow_identity_error() -> SqlError {
    let message = "a SERIAL or IDENTITY column is not supported unless it is a BIGINT: replicas accept \
                   writes without coordination, so they cannot share a sequence";
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_hint(
        "Use BIGSERIAL, a key that the client generates, or UUID DEFAULT gen_random_uuid().",
    )
}
