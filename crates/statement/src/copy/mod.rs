//! Plans `COPY`. The wire protocol supplies the decoder of its input.

mod format;

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use datafusion::sql::sqlparser::ast::{self, SelectItem};
use itertools::Itertools;
use rumordb_catalog::CatalogTable;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, TableSchema};

use crate::parser::{CopySource, CopyStatement, syntax};
use crate::plan::check::Rule;
use crate::plan::{ColumnMapping, NameScope, PlanKind};
use crate::values::describe_columns;

pub use format::{CopyFormat, Encoding, Force};

/// A `COPY table FROM STDIN`.
pub struct CopyInPlan {
    /// The table, and the columns that the data has.
    pub mapping: Arc<ColumnMapping>,
    /// The options of the statement.
    pub format: CopyFormat,
}

/// Turns the data of one `COPY FROM` into batches with the columns of its column list.
pub trait CopyDecoder: Send {
    /// Returns the rows that `chunk` completes. Chunks end anywhere, and `None` follows the last.
    fn decode_chunk(&mut self, chunk: Option<Bytes>) -> SqlResult<Vec<RecordBatch>>;

    /// Returns the size of the largest batch so far, complete or not, if the client chooses it.
    fn get_max_batch_size(&self) -> usize {
        0
    }
}

impl CopyInPlan {
    /// Returns whether the data is not lines of text.
    pub fn is_binary(&self) -> bool {
        !self.format.has_lines()
    }

    /// Returns whether a row with an existing key sets only the listed columns.
    pub(crate) fn updates_existing_rows(&self) -> bool {
        self.format.updates_existing_rows
    }

    /// Returns the number of columns in the data.
    pub fn get_column_count(&self) -> usize {
        self.mapping.targets.len()
    }

    /// Returns whether the statement has the option `RESTORE`.
    pub fn is_restore(&self) -> bool {
        self.format.is_restore
    }
}

/// Plans a `COPY` in either direction.
pub fn plan_copy(statement: CopyStatement, name_scope: &NameScope) -> SqlResult<PlanKind> {
    if !statement.uses_client_stream {
        let message = "permission denied to COPY from or to a file or program of the server";
        let error = SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message);
        return Err(error.with_hint("Use STDIN or STDOUT, as psql's \\copy does."));
    }
    let format = CopyFormat::from_options(&statement.options, statement.is_input)?;
    let query = match statement.source {
        CopySource::Table { name, columns } if statement.is_input => {
            let table =
                name_scope.get_write_target(name_scope.get_table(&syntax::get_table_name(&name)?)?);
            let targets = resolve_input_columns(&table.schema, columns, &format)?;
            format.check_forced_columns(&describe_columns(&table.schema, &targets))?;
            let has_key = table.schema.primary_key.iter().all(|column| targets.contains(column));
            if format.updates_existing_rows && !has_key {
                let message =
                    "COPY with ON_CONFLICT update requires all columns of the primary key";
                return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
            }
            let table = if format.is_restore { remove_length_limits(&table) } else { table };
            let mut mapping = ColumnMapping::build(&table, targets)?;
            mapping
                .conditions
                .retain(|condition| !format.is_restore || matches!(condition.rule, Rule::Range(_)));
            let mapping = mapping.into();
            return Ok(PlanKind::CopyIn(Arc::new(CopyInPlan { mapping, format })));
        }
        CopySource::Table { name, columns } => {
            let build_item = |name| {
                SelectItem::UnnamedExpr(ast::Expr::Identifier(ast::Ident::with_quote('"', name)))
            };
            let mut items = columns.into_iter().map(build_item).collect_vec();
            items.extend(items.is_empty().then(|| SelectItem::Wildcard(Default::default())));
            let name = syntax::normalize_object_name(&name)
                .iter()
                .map(|part| syntax::quote_name(part))
                .join(".");
            syntax::build_select(items, syntax::parse_from_clause(&name)?, None)?
        }
        CopySource::Query(query) => ast::Statement::Query(query),
    };
    Ok(PlanKind::CopyOut(query.into(), format))
}

/// Returns `table` with `VARCHAR` columns of any length. A backup can have a value that only a void
/// `ALTER TABLE` allowed.
fn remove_length_limits(table: &CatalogTable) -> Arc<CatalogTable> {
    let mut table = table.clone();
    for column in &mut Arc::make_mut(&mut table.schema).columns {
        if let ColumnType::Varchar { max_length } = &mut column.column_type {
            *max_length = None;
        }
    }
    Arc::new(table)
}

/// Returns the indices of the columns with `names`. An Arrow stream may also supply the hidden key,
/// as that of a restore does.
fn resolve_input_columns(
    schema: &TableSchema,
    mut names: Vec<String>,
    format: &CopyFormat,
) -> SqlResult<Vec<usize>> {
    let hidden_key =
        schema.primary_key.iter().copied().find(|&index| schema.columns[index].is_hidden);
    if let Some(column) = hidden_key.filter(|_| format.encoding == Encoding::Arrow)
        && let Some(position) = names.iter().position(|name| *name == schema.columns[column].name)
    {
        names.remove(position);
        let mut targets = ColumnMapping::resolve_columns(schema, &names)?;
        // An empty list resolves to all columns.
        targets.truncate(names.len());
        targets.insert(position, column);
        return Ok(targets);
    }
    ColumnMapping::resolve_columns(schema, &names)
}
