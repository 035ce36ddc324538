//! The tables that a store may read and write, and their filters.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr};
use itertools::Itertools;
use rumordb_catalog::{Catalog, CatalogTable, Privilege, RelationName, SchemaPrivilege};
use rumordb_replication::ReadPlan;
use rumordb_store::message::PublishedTable;
use rumordb_store::transaction::WriteKind;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, TableId, Value};
use serde::{Deserialize, Serialize};

use super::get_store_table;
use crate::node::Node;
use crate::parser::{self, syntax};
use crate::plan::check::list_current_checks;
use crate::principal::Principal;

pub(super) const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
/// The functions that return the time. `age` does so with one argument.
const CLOCK_FUNCTIONS: [&str; 10] = [
    "age",
    "clock_timestamp",
    "current_date",
    "current_time",
    "current_timestamp",
    "localtime",
    "localtimestamp",
    "now",
    "statement_timestamp",
    "transaction_timestamp",
];
/// The functions whose values or effects do not follow from a row and the time.
const FORBIDDEN_FUNCTIONS: [&str; 6] = [
    "gen_random_uuid",
    "next_id",
    "pg_cancel_backend",
    "pg_terminate_backend",
    "random",
    "set_config",
];

/// The stored form of a table of a publication.
#[derive(Serialize, Deserialize)]
pub(super) struct PublicationEntry {
    pub name: RelationName,
    /// The privilege id, by which the table is found if no table has `name`.
    pub table_id: TableId,
    pub filter: Option<String>,
}

/// The tables of a publication that exist in one catalog.
pub(super) struct Publication {
    pub catalog: Arc<Catalog>,
    pub sources: Vec<Arc<CatalogTable>>,
    /// The description of each of `sources`.
    pub tables: Vec<PublishedTable>,
    /// The stored form from which these derive.
    text: String,
}

/// The conditions of a filter, as SQL text.
#[derive(Default)]
pub(super) struct Filter {
    /// The column of a condition `column = current_store()`.
    store_column: Option<String>,
    /// The other conditions that a store's inserts must satisfy.
    pub row_conditions: Vec<String>,
    /// Those that read the time and not the store. They limit only the local copy, because a sale can
    /// arrive days later.
    pub time_conditions: Vec<String>,
    /// The text of the condition of `store_column`.
    pub store_condition: Option<String>,
    /// Whether any condition calls `current_store()`.
    pub depends_on_store: bool,
}

impl Publication {
    /// Returns the publication of `store_id` in the node's newest catalog, which is `cached` if that is current.
    pub async fn read(
        node: &Arc<Node>,
        store_id: i32,
        cached: Option<Arc<Self>>,
    ) -> SqlResult<Arc<Self>> {
        let read_plan = node.replication.choose_cut(&Default::default()).await?;
        let name = read_text(node, &read_plan, "subscriptions", Value::Integer(store_id.into()));
        let text = read_text(node, &read_plan, "publications", Value::Text(name.await?)).await?;
        let catalog = node.replication.get_storage().get_catalog();
        match cached {
            Some(cached) if cached.text == text && Arc::ptr_eq(&cached.catalog, &catalog) => {
                Ok(cached)
            }
            _ => node.run_planning(move || Self::resolve(catalog, text).map(Arc::new)).await,
        }
    }

    /// Returns the index of the table that stores call `name`.
    pub fn find_table(&self, name: &str) -> Option<usize> {
        self.tables.iter().position(|table| table.name == name)
    }

    /// Returns a privilege that `principal` lacks for a write of `kind` to the table with `index`.
    pub fn find_missing_privilege(
        &self,
        principal: &Principal,
        index: usize,
        kind: WriteKind,
    ) -> Option<&'static str> {
        let (table, access) = (&self.sources[index], self.catalog.get_access_control());
        if !principal.has_schema_privilege(access, table.schema_id, SchemaPrivilege::Usage) {
            return Some("USAGE on its schema");
        }
        let privileges: &[_] = match kind {
            WriteKind::Insert => &[Privilege::Insert],
            WriteKind::Upsert => &[Privilege::Insert, Privilege::Update],
            WriteKind::Update => &[Privilege::Update],
            WriteKind::Delete => &[Privilege::Delete],
        };
        let has_privilege =
            |&privilege: &Privilege| principal.has_privilege(access, table, privilege);
        (!privileges.iter().all(has_privilege)).then(|| kind.describe_privileges())
    }

    /// Returns whether `principal` may update or delete rows of the table with `index`.
    pub fn is_editable(&self, principal: &Principal, index: usize) -> bool {
        self.tables[index].check_is_editable().is_ok()
            && [WriteKind::Update, WriteKind::Delete]
                .into_iter()
                .any(|kind| self.find_missing_privilege(principal, index, kind).is_none())
    }

    fn resolve(catalog: Arc<Catalog>, text: String) -> SqlResult<Self> {
        let entries: Vec<PublicationEntry> = serde_json::from_str(&text)
            .map_err(|error| SqlError::internal(format!("invalid publication: {error}")))?;
        let (mut sources, mut tables) = (Vec::new(), Vec::new());
        for entry in entries {
            if let Some(source) = catalog.follow_table_name(&entry.name.to_string()) {
                tables.push(describe_table(&catalog, source, entry)?);
                sources.push(source.clone());
            }
        }
        Ok(Self { catalog, sources, tables, text })
    }
}

impl Filter {
    /// Parses the stored `text`, with the SQL `store_value` in place of `current_store()`.
    pub fn parse(text: Option<&str>, store_value: &str) -> SqlResult<Self> {
        let mut filter = Self::default();
        let Some(expression) = text.map(parser::parse_expression).transpose()? else {
            return Ok(filter);
        };
        let is_forbidden = |part: &Expr| {
            syntax::is_subquery(part)
                || calls_function(part, &FORBIDDEN_FUNCTIONS)
                || matches!(part, Expr::Value(literal) if matches!(literal.value, ast::Value::Placeholder(_)))
        };
        if syntax::contains_expression(&expression, is_forbidden) {
            return Err(SqlError::unsupported(
                "a subquery, a parameter or a volatile function in the filter of a publication",
            ));
        }
        let store_value = parser::parse_expression(store_value)?;
        for condition in syntax::split_conjunction(&expression) {
            let (mut bound, mut calls_store) = (condition.clone(), false);
            let _ = ast::visit_expressions_mut(&mut bound, |part| {
                if is_store_call(part) {
                    (*part, calls_store) = (Expr::Nested(store_value.clone().into()), true);
                }
                ControlFlow::<()>::Continue(())
            });
            let text = format!("({})", syntax::format_node(&bound, parser::parse_expression)?);
            let reads_time = |part: &Expr| calls_function(part, &CLOCK_FUNCTIONS);
            filter.depends_on_store |= calls_store;
            if filter.store_column.is_none()
                && let Some(column) = match_store_column(condition)
            {
                (filter.store_column, filter.store_condition) = (Some(column), Some(text));
            } else if !calls_store && syntax::contains_expression(condition, reads_time) {
                filter.time_conditions.push(text);
            } else {
                filter.row_conditions.push(text);
            }
        }
        Ok(filter)
    }

    /// Returns the conjunction of all conditions.
    pub fn format_condition(&self) -> String {
        let conditions = self.store_condition.iter().chain(&self.row_conditions);
        join_conditions(conditions.chain(&self.time_conditions))
    }
}

/// Returns the conjunction of `conditions`.
pub(super) fn join_conditions<'a>(conditions: impl IntoIterator<Item = &'a String>) -> String {
    ["true"].into_iter().chain(conditions.into_iter().map(String::as_str)).join(" AND ")
}

/// Returns the indices in `table` of the columns of its [`PublishedTable`].
pub(super) fn list_published_columns(table: &CatalogTable) -> Vec<usize> {
    (0..table.schema.columns.len()).filter(|&index| !table.is_column_dropped(index)).collect()
}

/// Returns the text in the second column of the row of `key` in the table `table_name` of `tables.sql`.
async fn read_text(
    node: &Node,
    read_plan: &ReadPlan,
    table_name: &str,
    key: Value,
) -> SqlResult<String> {
    let (table, keys) = (get_store_table(node, table_name)?, [vec![key]]);
    let executor = node.engine.get_executor();
    let rows = executor.read_rows(&table.schema, &keys, read_plan, LOOKUP_TIMEOUT, &|_, _| Ok(()));
    match rows.await?.pop().flatten().and_then(|row| row.into_iter().nth(1)) {
        Some(Value::Text(text)) => Ok(text),
        _ => {
            let message = "the store or its publication does not exist at this gateway";
            Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message))
        }
    }
}

fn describe_table(
    catalog: &Catalog,
    table: &CatalogTable,
    entry: PublicationEntry,
) -> SqlResult<PublishedTable> {
    let columns = list_published_columns(table).into_iter();
    let columns = columns
        .map(|index| (table.schema.columns[index].id, table.definition.columns[index].clone()))
        .collect_vec();
    let store_column = Filter::parse(entry.filter.as_deref(), "0")?.store_column;
    let store_column = columns.iter().position(|(_, column)| {
        use ColumnType::{BigInt, Integer, SmallInt};
        Some(&column.name) == store_column.as_ref()
            && matches!(column.column_type, SmallInt | Integer | BigInt)
    });
    Ok(PublishedTable {
        name: entry.name.name,
        id: table.privilege_id,
        columns,
        copied_columns: catalog.trace_copied_columns(table),
        primary_key: table.build_schema_without_dropped_columns().primary_key,
        checks: list_current_checks(table)?,
        filter: entry.filter,
        store_column,
    })
}

fn calls_function(expression: &Expr, names: &[&str]) -> bool {
    match expression {
        Expr::Function(call) => names.contains(&syntax::get_function_name(call).as_str()),
        Expr::Identifier(word) if rumordb_sql::is_keyword_function(word) => {
            names.contains(&syntax::normalize_identifier(word).as_str())
        }
        _ => false,
    }
}

fn is_store_call(expression: &Expr) -> bool {
    matches!(expression, Expr::Function(call)
        if syntax::get_function_name(call) == "current_store"
            && matches!(&call.args, ast::FunctionArguments::List(list) if list.args.is_empty()))
}

/// Returns the name of the column if `condition` is `column = current_store()`.
fn match_store_column(condition: &Expr) -> Option<String> {
    let Expr::BinaryOp { left, op: BinaryOperator::Eq, right } =
        syntax::strip_parentheses(condition)
    else {
        return None;
    };
    let (_, column) =
        [(left, right), (right, left)].into_iter().find(|(call, _)| is_store_call(call))?;
    syntax::match_column_reference(column).map(|(_, name)| name)
}
