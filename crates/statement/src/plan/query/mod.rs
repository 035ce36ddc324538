//! Plans the queries that DataFusion runs, with the tables and the state of one session.
//!
//! Besides the stored and the system tables, a query that this crate composes can name *inputs*,
//! which are batches of the statement.

mod added_columns;
mod changes;
mod definitions;
mod depth;
mod functions;
mod rewrite;
mod set_config;
mod signal_call;
mod table_references;
mod view_text;
mod views;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, SchemaBuilder};
use datafusion::catalog::TableProvider;
use datafusion::common::TableReference;
use datafusion::datasource::MemTable;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use rumordb_catalog::{Catalog, CatalogTable};
use rumordb_query::StoredTable;
use rumordb_replication::CutCompleteness;
use rumordb_sql::{Parameter, ResultColumn, TableResolver, TimeZone, convert_error};
use rumordb_types::{ColumnType, SqlError, SqlResult, TableSchema, Value};

pub use self::changes::{ChangeScan, bind_current_cut, calls_current_cut};
pub(crate) use self::functions::Caller;
use self::functions::{FunctionScope, retry_with_functions};
use self::set_config::{
    extract_setting_changes, extract_setting_query, is_set_config_call,
    replace_calls_with_arguments,
};
use self::signal_call::{extract_signal_call, is_signal_call};
use self::views::{Relations, expand_views};
use super::{Bindings, NameScope, build_undefined_table_error};
use crate::parser::syntax::{contains_expression, quote_name};
use crate::principal::Principal;
use crate::session::Settings;
use crate::system::{ConflictTable, Signal, SystemTable, TableSizes};
use crate::values::{
    Argument, ParameterType, Row, build_batch, build_projected_batch, describe_columns,
    format_value, list_visible_columns,
};
use crate::{BuiltinRows, DATABASE_NAME};

pub use self::set_config::SettingChange;
pub use self::view_text::rename_query_columns;

/// The column of an indexed input that identifies each row.
pub const ROW_INDEX_COLUMN: &str = "rumordb row index";
const INPUT_SCHEMA: &str = "statement input";

/// What the meaning of a query depends on.
pub struct QueryContext {
    pub(crate) state: Arc<SessionState>,
    /// What the names of the query mean.
    pub name_scope: NameScope,
    /// The node's newest catalog, which has the privileges in effect.
    pub(crate) newest_catalog: Arc<Catalog>,
    /// The settings of the session.
    pub settings: Arc<Settings>,
    /// The name of the role in the configuration.
    pub administrator: Arc<str>,
    /// The role of the session.
    pub principal: Principal,
    pub(crate) process_id: i32,
    /// The value of `current_store()`, at a store node.
    pub(crate) store_id: Option<i32>,
    /// Without them, `pg_table_size` returns NULL.
    pub table_sizes: Option<TableSizes>,
    /// The start of the transaction, in microseconds since 1970.
    pub(crate) transaction_timestamp: i64,
    /// The arrival of the latest message from the client, in the same unit.
    pub(crate) statement_timestamp: i64,
    /// The completeness of the transaction's cut, once it has one.
    pub completeness: Option<CutCompleteness>,
    /// Whether the statement is being described, and will not run.
    pub(crate) is_describing: bool,
}

/// A logical plan with the tables that it reads.
pub struct BoundQuery {
    pub plan: LogicalPlan,
    pub columns: Arc<[ResultColumn]>,
    pub stored_tables: Vec<Arc<CatalogTable>>,
    pub relations: Relations,
    pub instant_literals: HashSet<String>,
    /// The providers are empty, and must be filled before the plan runs.
    pub system_tables: Vec<(SystemTable, Arc<MemTable>)>,
    /// The plan scans this in place of the provider of `system.conflicts` in `system_tables`.
    pub conflict_table: Option<Arc<ConflictTable>>,
    /// Whether the plan holds rows of `pg_catalog` or `information_schema`.
    pub describes_catalog: bool,
    /// The tables of `pg_catalog` and `information_schema` that it names, or that its functions read.
    pub catalog_table_names: Vec<String>,
    /// Whether the plan depends on [`QueryContext::table_sizes`].
    pub uses_table_sizes: bool,
    /// Whether the plan depends on [`QueryContext::completeness`].
    pub uses_completeness: bool,
    /// The name of the first function in it that depends on the session or the time.
    pub session_function: Option<String>,
    /// The index of the column in which the plan returns process ids, and the signal for them.
    pub signal_call: Option<(usize, Signal)>,
    /// The calls of `set_config`, which the session must apply.
    pub setting_changes: Vec<SettingChange>,
    /// The query of the arguments of any other call of `set_config`. The session must apply its
    /// row, and then bind this query again.
    pub setting_query: Option<Arc<ast::Statement>>,
}

impl BoundQuery {
    /// Returns the names that the query has resolved in the catalog.
    pub fn list_relation_names(&self) -> Vec<String> {
        let relations = self.stored_tables.iter().chain(&self.relations.views);
        relations.map(|table| table.name.clone()).unique().collect()
    }
}

impl QueryContext {
    /// Plans `query` with `arguments` in place of its parameters.
    pub(crate) fn plan_query(
        &self,
        query: &ast::Statement,
        arguments: &[Argument],
        inputs: Vec<RecordBatch>,
    ) -> SqlResult<BoundQuery> {
        retry_with_functions(|functions| {
            self.plan_query_once(query, arguments, inputs.clone(), functions)
        })
    }

    fn plan_query_once(
        &self,
        query: &ast::Statement,
        arguments: &[Argument],
        inputs: Vec<RecordBatch>,
        functions: FunctionScope,
    ) -> SqlResult<BoundQuery> {
        let mut query = query.clone();
        rewrite::substitute_arguments(&mut query, arguments)?;
        let bindings = Bindings {
            arguments,
            transaction_timestamp: self.transaction_timestamp,
            excluded_row: &[],
            id_generator: None,
            time_zone: self.settings.get_time_zone(),
        };
        let setting_changes = extract_setting_changes(&mut query, &bindings, &self.settings)?;
        let signal_call = extract_signal_call(&mut query);
        let setting_query = extract_setting_query(&mut query)?;
        let relations = expand_views(&mut query, self, functions)?;

        let resolver = Resolver::new(self, &relations, inputs);
        let mut planned = rumordb_sql::plan_query(&self.state, query, &resolver)?;
        depth::check_plan_depth(&planned.plan)?;
        rumordb_sql::check_result_width(planned.columns.len())?;
        if let Some((index, _)) = signal_call {
            let column = &mut planned.columns[index];
            *column = ResultColumn::new(&column.name, ColumnType::Boolean);
        }
        Ok(BoundQuery {
            plan: planned.plan,
            columns: planned.columns.into(),
            stored_tables: relations.tables.iter().map(|(table, _)| table.clone()).collect(),
            instant_literals: planned.instant_literals,
            system_tables: resolver.system_tables.into_inner(),
            conflict_table: resolver.conflict_table.into_inner(),
            describes_catalog: resolver.catalog_rows.get().is_some(),
            catalog_table_names: resolver.catalog_table_names.into_inner(),
            uses_table_sizes: resolver.uses_table_sizes.get(),
            uses_completeness: resolver.uses_completeness.get(),
            session_function: resolver.session_function.into_inner(),
            signal_call,
            setting_changes,
            setting_query,
            relations,
        })
    }

    /// Fills the entries of `parameters` that `query` refers to and whose type is still unknown.
    pub(crate) fn infer_parameters(
        &self,
        query: &ast::Statement,
        inputs: Vec<RecordBatch>,
        parameters: &mut [Option<ParameterType>],
    ) -> SqlResult<()> {
        let mut query = query.clone();
        let mut indices = rewrite::list_parameters(&query);
        indices.retain(|&index| parameters[index].is_none());
        if indices.is_empty() {
            return Ok(());
        }
        let known_types: Vec<_> =
            parameters.iter().map(|known| known.as_ref().map(|known| known.oid)).collect();
        replace_calls_with_arguments(&mut query);
        extract_signal_call(&mut query);
        let types = retry_with_functions(|functions| {
            let mut query = query.clone();
            let relations = expand_views(&mut query, self, functions)?;
            let resolver = Resolver::new(self, &relations, inputs.clone());
            rumordb_sql::infer_parameter_types(&self.state, query, &resolver, &known_types)
        })?;
        for index in indices {
            if let Some(oid) = types[index] {
                parameters[index] = ParameterType::from_oid(oid, false)?;
            }
        }
        Ok(())
    }
}

/// Returns whether `query` changes a setting or signals a connection.
pub fn has_side_effects(query: &ast::Statement) -> bool {
    contains_expression(query, |part| is_set_config_call(part) || is_signal_call(part))
}

/// Returns the `FROM` item that reads `columns` and `other_names` from the input with `index`.
pub fn format_input_reference(
    index: usize,
    columns: &[ResultColumn],
    other_names: &[String],
    alias: &str,
) -> String {
    // An input has Arrow types only, which do not tell the types apart that are stored as text.
    let items = columns.iter().map(|column| match (quote_name(&column.name), column.column_type) {
        (
            name,
            target @ (ColumnType::Char { .. }
            | ColumnType::Varchar { .. }
            | ColumnType::Json
            | ColumnType::Jsonb
            | ColumnType::Array(_)),
        ) => {
            format!("CAST({name} AS {target}) AS {name}")
        }
        (name, _) => name,
    });
    let items = items.chain(other_names.iter().map(|name| quote_name(name))).join(", ");
    format!("(SELECT {items} FROM \"{INPUT_SCHEMA}\".\"{index}\") AS {}", quote_name(alias))
}

/// Returns the input that has the visible columns of `rows`, and their indices as [`ROW_INDEX_COLUMN`].
pub fn build_row_input(schema: &TableSchema, rows: &[Row]) -> SqlResult<RecordBatch> {
    let indices = list_visible_columns(schema);
    let batch =
        build_projected_batch(&describe_columns(schema, &indices), indices.iter().copied(), rows)?;
    let (input_schema, mut arrays, _) = batch.into_parts();
    let mut fields = SchemaBuilder::from(input_schema.fields());
    fields.push(Field::new(ROW_INDEX_COLUMN, DataType::Int64, false));
    arrays.push(Arc::new(Int64Array::from_iter_values(0..rows.len() as i64)));
    Ok(RecordBatch::try_new(fields.finish().into(), arrays)?)
}

/// Returns the input that has all columns of `rows`, and `row_indices` as [`ROW_INDEX_COLUMN`].
pub fn build_indexed_input(
    schema: &TableSchema,
    rows: &[&Row],
    row_indices: &[usize],
) -> SqlResult<RecordBatch> {
    let mut columns = describe_columns(schema, &Vec::from_iter(0..schema.columns.len()));
    columns.push(ResultColumn::new(ROW_INDEX_COLUMN, ColumnType::BigInt));
    let append_index = |(row, &index): (&&Row, &usize)| {
        row.iter().cloned().chain([Value::Integer(index as i64)]).collect()
    };
    build_batch(&columns, &rows.iter().zip(row_indices).map(append_index).collect::<Vec<Row>>())
}

/// Resolves the names of one query, and records the tables that it reads.
struct Resolver<'a> {
    context: &'a QueryContext,
    inputs: Vec<RecordBatch>,
    relations: &'a Relations,
    system_tables: RefCell<Vec<(SystemTable, Arc<MemTable>)>>,
    conflict_table: OnceCell<Arc<ConflictTable>>,
    catalog_rows: OnceCell<SqlResult<Box<dyn BuiltinRows>>>,
    catalog_table_names: RefCell<Vec<String>>,
    uses_table_sizes: Cell<bool>,
    uses_completeness: Cell<bool>,
    session_function: OnceCell<String>,
}

impl<'a> Resolver<'a> {
    fn new(context: &'a QueryContext, relations: &'a Relations, inputs: Vec<RecordBatch>) -> Self {
        Self {
            context,
            inputs,
            relations,
            system_tables: RefCell::default(),
            conflict_table: OnceCell::new(),
            catalog_rows: OnceCell::new(),
            catalog_table_names: RefCell::default(),
            uses_table_sizes: Cell::new(false),
            uses_completeness: Cell::new(false),
            session_function: OnceCell::new(),
        }
    }

    fn get_catalog_rows(&self) -> SqlResult<&dyn BuiltinRows> {
        let build_rows = || self.context.name_scope.builtin_catalog.build_rows(self.context);
        self.catalog_rows.get_or_init(build_rows).as_deref().map_err(Clone::clone)
    }

    fn resolve_system_table(&self, table: SystemTable) -> SqlResult<Arc<dyn TableProvider>> {
        let mut tables = self.system_tables.borrow_mut();
        let provider = match tables.iter().find(|(known, _)| *known == table) {
            Some((_, provider)) => provider.clone(),
            None => {
                let provider = build_memory_table(build_batch(&table.list_columns(), &[])?)?;
                tables.push((table, provider.clone()));
                provider
            }
        };
        if table == SystemTable::Conflicts {
            let conflicts = ConflictTable::new()?;
            return Ok(self.conflict_table.get_or_init(|| conflicts.into()).clone());
        }
        Ok(provider)
    }
}

impl TableResolver for Resolver<'_> {
    fn resolve_table(&self, name: &TableReference) -> SqlResult<Arc<dyn TableProvider>> {
        let table_name = name.table();
        let input = table_name.parse().ok().and_then(|index: usize| self.inputs.get(index));
        match name.schema().unwrap_or("pg_catalog") {
            _ if let Some(schema) = self.find_schema(name) => {
                Ok(Arc::new(StoredTable::new(schema)))
            }
            INPUT_SCHEMA if let Some(batch) = input => Ok(build_memory_table(batch.clone())?),
            "system" if let Some(table) = SystemTable::find_by_name(table_name) => {
                self.resolve_system_table(table)
            }
            "pg_catalog" if table_name == "pg_stat_activity" => {
                self.resolve_system_table(SystemTable::Connections)
            }
            schema if self.find_catalog_columns(name).is_some() => {
                self.catalog_table_names.borrow_mut().push(name.table().to_owned());
                self.uses_table_sizes
                    .update(|is_used| is_used || table_name == "pg_stat_user_tables");
                Ok(build_memory_table(self.get_catalog_rows()?.build_batch(schema, table_name)?)?)
            }
            "pg_catalog" | "information_schema" => Err(SqlError::unsupported(name)),
            _ => Err(build_undefined_table_error(&name.to_string())),
        }
    }

    fn find_schema(&self, name: &TableReference) -> Option<Arc<TableSchema>> {
        let index = name.schema()?.strip_prefix(changes::CHANGE_SCHEMA_PREFIX);
        if let Some(index) = index.and_then(|index| index.parse::<usize>().ok()) {
            return Some(self.relations.change_scans.get(index)?.scanned_schema.clone());
        }
        Some(self.relations.find_table(name.schema())?.0.schema.clone())
    }

    fn find_view_columns(&self, name: &TableReference) -> Option<&[(String, Option<usize>)]> {
        self.relations.find_table(name.schema())?.1.as_deref()
    }

    fn find_function(&self, name: &ast::ObjectName) -> Option<&rumordb_sql::SqlFunction> {
        self.relations.find_function(name)
    }

    fn is_describing(&self) -> bool {
        self.context.is_describing
    }

    fn get_time_zone(&self) -> TimeZone {
        self.context.settings.get_time_zone()
    }

    fn find_catalog_columns(&self, name: &TableReference) -> Option<&[ResultColumn]> {
        let schema = name.schema().unwrap_or("pg_catalog");
        self.context.name_scope.builtin_catalog.find_columns(schema, name.table())
    }

    fn list_catalog_pairs(
        &self,
        table: &str,
        key_columns: &str,
        value_column: &str,
    ) -> SqlResult<Vec<(String, String)>> {
        self.catalog_table_names.borrow_mut().push(table.to_owned());
        self.uses_table_sizes.update(|is_used| is_used || value_column == "stored_bytes");
        Ok(self.get_catalog_rows()?.list_pairs(table, key_columns, value_column))
    }

    fn evaluate_session_function(
        &self,
        name: &str,
        arguments: &[String],
    ) -> Option<SqlResult<Parameter>> {
        let QueryContext { settings, transaction_timestamp, statement_timestamp, .. } =
            self.context;
        let column_type = match name {
            "now" | "statement_timestamp" | "rumordb.complete_until" => ColumnType::TimestampTz,
            "pg_backend_pid" | "current_store" => ColumnType::Integer,
            _ => ColumnType::Text,
        };
        let text = match (name, arguments) {
            ("now", []) => Ok(format_value(column_type, &Value::Integer(*transaction_timestamp))),
            ("statement_timestamp", []) => {
                Ok(format_value(column_type, &Value::Integer(*statement_timestamp)))
            }
            ("rumordb.complete_until", []) => {
                self.uses_completeness.set(true);
                let time = self.context.completeness.and_then(|known| known.complete_until);
                let format_time = |time| format_value(column_type, &Value::Integer(time as i64));
                Ok(time.map_or_else(|| "-infinity".to_owned(), format_time))
            }
            ("current_setting", [setting]) => settings.get_value(setting),
            ("current_user" | "current_role" | "user", []) => {
                Ok(settings.get_current_user().to_owned())
            }
            ("session_user", []) => Ok(settings.get_user().to_owned()),
            ("pg_backend_pid", []) => Ok(self.context.process_id.to_string()),
            (changes::CURRENT_CUT_FUNCTION, [cut]) => Ok(cut.clone()),
            ("current_store", []) => {
                self.context.store_id.map(|id| id.to_string()).ok_or_else(|| {
                    SqlError::unsupported(
                        "current_store() outside a store or the filter of a publication",
                    )
                })
            }
            ("version", []) => {
                settings.get_value("server_version").map(|version| format!("PostgreSQL {version}"))
            }
            ("current_database" | "current_catalog", []) => Ok(DATABASE_NAME.to_owned()),
            ("current_schema", []) => {
                self.session_function.get_or_init(|| name.to_owned());
                let text = self.context.name_scope.search_path.schemas.first().cloned();
                return Some(Ok(Parameter { column_type, text }));
            }
            // Connection pools call this. No session can hold an advisory lock.
            ("pg_advisory_unlock_all", []) => Ok(String::new()),
            _ => return None,
        };
        self.session_function.get_or_init(|| name.to_owned());
        Some(text.map(|text| Parameter { column_type, text: Some(text) }))
    }
}

fn build_memory_table(batch: RecordBatch) -> SqlResult<Arc<MemTable>> {
    MemTable::try_new(batch.schema(), vec![vec![batch]]).map(Arc::new).map_err(convert_error)
}
