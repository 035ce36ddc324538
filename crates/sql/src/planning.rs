//! From a parsed query to a logical plan.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::catalog::TableProvider;
use datafusion::common::TableReference;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast::{Statement, UtilityOption};
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, TableSchema};

use crate::PgType;
use crate::binder::Binder;
use crate::{Parameter, TimeZone, convert_error};

/// The columns of a select list. An `UPDATE` selects a table's columns and their new values.
const MAX_RESULT_COLUMN_COUNT: usize = 3200;

/// Fails with SQLSTATE 54011 if a select list cannot have `column_count` columns.
pub fn check_result_width(column_count: usize) -> SqlResult<()> {
    if column_count <= MAX_RESULT_COLUMN_COUNT {
        return Ok(());
    }
    let message = format!("a result can have at most {MAX_RESULT_COLUMN_COUNT} columns");
    Err(SqlError::new(SqlState::TOO_MANY_COLUMNS, message))
}

/// What a query can name besides the built-in functions.
pub trait TableResolver {
    /// Returns the table called `name`, or an error with SQLSTATE 42P01.
    fn resolve_table(&self, name: &TableReference) -> SqlResult<Arc<dyn TableProvider>>;

    /// Returns the definition of the table called `name`, if it is a stored table.
    fn find_schema(&self, _name: &TableReference) -> Option<Arc<TableSchema>> {
        None
    }

    /// Returns the columns of the stored table `name` as the enclosing view knows them, if they have
    /// changed since: each name with its index in the table, or with `None` if it is dropped.
    fn find_view_columns(&self, _name: &TableReference) -> Option<&[(String, Option<usize>)]> {
        None
    }

    /// Returns the function in the language SQL that a call of `name` can mean.
    fn find_function(
        &self,
        _name: &datafusion::sql::sqlparser::ast::ObjectName,
    ) -> Option<&crate::SqlFunction> {
        None
    }

    /// Returns whether only the result columns are needed, and each parameter is a typed NULL.
    fn is_describing(&self) -> bool {
        false
    }

    /// Returns the time zone of the session.
    fn get_time_zone(&self) -> TimeZone {
        TimeZone::UTC
    }

    /// Returns the columns of the table called `name`, if they can have catalog types.
    fn find_catalog_columns(&self, _name: &TableReference) -> Option<&[ResultColumn]> {
        None
    }

    /// Returns, for each row of the table `pg_catalog.table`, the text of its `key_columns` and of
    /// its `value_column`. Spaces separate the names of the key columns, and their values.
    fn list_catalog_pairs(
        &self,
        _table: &str,
        _key_columns: &str,
        _value_column: &str,
    ) -> SqlResult<Vec<(String, String)>> {
        Ok(Vec::new())
    }

    /// Returns the value of a call whose `arguments` are string literals, if the function `name`
    /// depends on the session, as `current_user` and `current_setting` do.
    fn evaluate_session_function(
        &self,
        _name: &str,
        _arguments: &[String],
    ) -> Option<SqlResult<Parameter>> {
        None
    }
}

/// A query that is ready for the optimizer.
#[derive(Clone, Debug)]
pub struct PlannedQuery {
    /// The plan. Its field names are internal.
    pub plan: LogicalPlan,
    /// The result as the client sees it.
    pub columns: Vec<ResultColumn>,
    /// The string literals that were read as a TIMESTAMPTZ.
    pub instant_literals: HashSet<String>,
}

/// One column of a result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultColumn {
    /// The name that PostgreSQL gives it. Names can repeat.
    pub name: String,
    /// The type that holds the values, or the elements of a list. With [`ColumnType::Array`], the
    /// values are the stored texts.
    pub column_type: ColumnType,
    /// The OID of the SQL type.
    pub type_oid: u32,
    /// The type of a table column that stores the values, if there is one.
    pub storage_type: Option<ColumnType>,
    /// Whether the value is a string literal or NULL, which an assignment converts to any type.
    pub is_untyped: bool,
    /// Whether the values are arrays with the lower bound 0.
    pub is_zero_based: bool,
}

impl ResultColumn {
    /// Returns a column of `column_type`.
    pub fn new(name: impl Into<String>, column_type: ColumnType) -> Self {
        Self {
            name: name.into(),
            column_type,
            type_oid: PgType::get_column_oid(column_type),
            storage_type: Some(column_type),
            is_untyped: false,
            is_zero_based: false,
        }
    }

    /// Returns the Arrow type of the values, for a column that is no quotient.
    pub fn to_arrow(&self) -> DataType {
        match (self.column_type, self.find_element_type()) {
            (ColumnType::Array(_), _) | (_, None) => self.column_type.to_arrow(),
            (element_type, Some(_)) => DataType::new_list(element_type.to_arrow(), true),
        }
    }

    /// Returns the element type if the values are arrays.
    pub fn find_element_type(&self) -> Option<&'static PgType> {
        PgType::find_by_oid(self.type_oid).filter(|found| found.1).map(|found| found.0)
    }
}

/// Plans `statement`, a query or an `EXPLAIN` of one, whose parameters have been substituted.
pub fn plan_query(
    state: &SessionState,
    statement: Statement,
    resolver: &dyn TableResolver,
) -> SqlResult<PlannedQuery> {
    plan_statement(&Binder::new(state, resolver, None), &statement)
}

/// Returns the type OID of each parameter of `statement`: the declared one, else the one that its
/// context implies, if any.
pub fn infer_parameter_types(
    state: &SessionState,
    statement: Statement,
    resolver: &dyn TableResolver,
    declared_types: &[Option<u32>],
) -> SqlResult<Vec<Option<u32>>> {
    let mut known_types = declared_types.to_vec();
    loop {
        let binder = Binder::new(state, resolver, Some(known_types.clone()));
        let result = plan_statement(&binder, &statement);
        let types = binder.into_parameter_types();
        match result {
            // The use that gives a parameter its type is bound to another expression than later uses,
            // so `price * $1` equals the same group key only once that type is known.
            Err(error)
                if [SqlState::GROUPING_ERROR, SqlState::INVALID_COLUMN_REFERENCE]
                    .contains(&error.state)
                    && types != known_types =>
            {
                known_types = types
            }
            _ => return result.map(|_| types),
        }
    }
}

fn plan_statement(binder: &Binder, statement: &Statement) -> SqlResult<PlannedQuery> {
    match statement {
        Statement::Query(query) => binder.bind_statement(query).map_err(convert_error),
        Statement::Explain { analyze, verbose, statement, format: None, options, .. } => {
            let options = options.as_deref().unwrap_or_default();
            let is_analyze = *analyze || read_explain_option(options, "analyze")?;
            let is_verbose = *verbose || read_explain_option(options, "verbose")?;
            let builder = LogicalPlanBuilder::new(plan_statement(binder, statement)?.plan);
            let plan = builder
                .explain(is_verbose, is_analyze)
                .and_then(LogicalPlanBuilder::build)
                .map_err(convert_error)?;
            Ok(PlannedQuery {
                plan,
                instant_literals: HashSet::new(),
                columns: vec![ResultColumn::new("QUERY PLAN", ColumnType::Text)],
            })
        }
        _ => Err(SqlError::unsupported("this form of EXPLAIN")),
    }
}

fn read_explain_option(options: &[UtilityOption], name: &str) -> SqlResult<bool> {
    let mut is_enabled = false;
    for option in options {
        let option_name = option.name.value.to_ascii_lowercase();
        if !["analyze", "verbose", "costs", "buffers", "timing", "summary"]
            .contains(&option_name.as_str())
        {
            return Err(SqlError::unsupported(format_args!("EXPLAIN option {option}")));
        }
        if option_name == name {
            let text = option.arg.as_ref().map_or("true".into(), ToString::to_string);
            is_enabled = crate::parse_text(ColumnType::Boolean, &text)?
                == rumordb_types::Value::Boolean(true);
        }
    }
    Ok(is_enabled)
}
