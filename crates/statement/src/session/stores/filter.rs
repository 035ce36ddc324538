//! Binds the filter of a published table to its columns, functions and time zone, and classifies its conditions.
//!
//! A sale can arrive days late, so the writes of a store satisfy the filter *without the time*: each operand
//! of `AND`, `OR` and `NOT` that reads the time has the value that lets the row pass. Only the binder knows
//! whether an operand does, because a function or a literal such as `'today'` can.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Expr, Ident, SelectItem, TableFactor, UnaryOperator,
};
use itertools::Itertools;
use rumordb_catalog::{CatalogTable, PUBLIC_SCHEMA};
use rumordb_sql::{TimeZone, set_query_zone};
use rumordb_types::hash::hash_bytes;
use rumordb_types::{ColumnId, SqlError, SqlResult, SqlState, TableId};
use serde::{Deserialize, Serialize};

use crate::parser::syntax::{quote_name, quote_relation_name};
use crate::parser::{self, syntax};
use crate::plan::query::{BoundQuery, QueryContext};
use crate::plan::{NameScope, SearchPath};
use crate::values::find_visible_column;

/// The names under which the binder asks its session for the time.
const CLOCK_FUNCTIONS: [&str; 2] = ["now", "statement_timestamp"];
/// The functions with effects, besides the volatile ones.
const FORBIDDEN_FUNCTIONS: [&str; 3] = ["pg_cancel_backend", "pg_terminate_backend", "set_config"];

/// What the text of a filter has meant at its definition. That text has a schema before each SQL function.
#[derive(Serialize, Deserialize)]
pub(super) struct FilterBinding {
    /// By their names in the text.
    pub columns: BTreeMap<String, ColumnId>,
    /// The hash of the text of each SQL function at any depth, by its full name.
    functions: BTreeMap<String, u64>,
    time_zone: String,
}

/// The conditions of a filter, as SQL text with the current names of the columns. They call `current_store()`.
#[derive(Default)]
pub(super) struct Filter {
    /// The column of a condition `column = current_store()`.
    pub store_column: Option<String>,
    /// The text of that condition.
    pub store_condition: Option<String>,
    /// The other conditions that the writes of a store must satisfy. None of them reads the time.
    pub row_conditions: Vec<String>,
    /// The conditions that read the time. They limit only the local copy.
    pub time_conditions: Vec<String>,
    /// Whether any condition calls `current_store()`.
    pub depends_on_store: bool,
    /// The names of the columns in the operands that call it.
    pub owner_columns: BTreeSet<String>,
    /// The zone in which the conditions are evaluated, unless it is UTC.
    pub time_zone: Option<String>,
    /// The SQL functions at any depth, by their full names.
    pub functions: BTreeMap<String, Arc<CatalogTable>>,
    /// A text that changes whenever the filter selects other rows, for stores and error messages.
    pub description: Option<String>,
    /// The feature that keeps the filter from being enforced. Only a filter of an earlier release has one.
    pub unenforced_feature: Option<String>,
}

impl Filter {
    /// Returns the query `sql`, which evaluates conditions of the filter, in the time zone of the filter.
    pub fn build_query_in_zone(&self, sql: &str) -> SqlResult<Arc<ast::Statement>> {
        let mut from = syntax::parse_from_clause(&format!("({sql}) AS filtered"))?;
        if let TableFactor::Derived { subquery, .. } = &mut from[0].relation {
            set_query_zone(subquery, self.time_zone.as_deref().unwrap_or("UTC"));
        }
        syntax::build_select(vec![SelectItem::Wildcard(Default::default())], from, None)
            .map(Arc::new)
    }
}

/// Binds filters of `table`, on a planning thread.
pub(super) struct FilterBinder<'a> {
    context: &'a QueryContext,
    table: &'a CatalogTable,
    /// The functions that the text may name without a schema.
    name_scope: NameScope,
    filter: Filter,
}

/// Removes the search path from `context`, as [`FilterBinder`] needs, and returns the former scope.
pub(super) fn remove_search_path(context: &mut QueryContext) -> NameScope {
    let name_scope = context.name_scope.clone();
    let temporary_schema = name_scope.search_path.temporary_schema.clone();
    context.name_scope.search_path = SearchPath { temporary_schema, ..Default::default() }.into();
    name_scope
}

/// Returns the scope in which earlier releases have looked up the functions of a filter, without the schema
/// of the administrator's name if an ordinary role owns anything in it.
pub(super) fn build_legacy_scope(context: &QueryContext) -> NameScope {
    let name = &*context.administrator;
    let mut relations = context.name_scope.catalog.list_tables();
    let is_trusted = relations.all(|table| table.sql_name.schema != name || table.owner.is_none());
    let schemas = is_trusted.then_some(name).into_iter().chain([PUBLIC_SCHEMA]);
    let search_path =
        SearchPath { schemas: schemas.map(Into::into).collect(), ..Default::default() };
    NameScope { search_path: search_path.into(), ..context.name_scope.clone() }
}

impl<'a> FilterBinder<'a> {
    /// `context` has no search path.
    pub fn new(context: &'a QueryContext, table: &'a CatalogTable, name_scope: NameScope) -> Self {
        Self { context, table, name_scope, filter: Filter::default() }
    }

    /// Returns the stored text and the binding of the new filter `expression`. Fails with SQLSTATE 0A000 if it
    /// cannot be enforced.
    pub fn define_filter(mut self, mut expression: Expr) -> SqlResult<(String, FilterBinding)> {
        let is_forbidden = |part: &Expr| match part {
            Expr::Function(call)
                if FORBIDDEN_FUNCTIONS.contains(&&*syntax::get_function_name(call)) =>
            {
                true
            }
            Expr::Value(literal) => matches!(literal.value, ast::Value::Placeholder(_)),
            _ => syntax::is_subquery(part) || syntax::is_volatile_call(part),
        };
        if syntax::contains_expression(&expression, is_forbidden) {
            return Err(build_feature_error("a subquery, a parameter or a volatile function"));
        }
        self.qualify_functions(&mut expression);
        self.plan_condition(&expression)?;
        self.classify_conditions(&expression)?;
        if let Some(feature) = &self.filter.unenforced_feature {
            return Err(build_feature_error(feature).with_hint(
                "Compare the time in an operand of AND or OR that reads only date and time columns.",
            ));
        }
        let schema = &self.table.schema;
        let columns = list_column_references(&expression).into_values().filter_map(|name| {
            let id = schema.columns[schema.find_column_by_name(&name)?].id;
            Some((name, id))
        });
        let functions = self.filter.functions.iter();
        let binding = FilterBinding {
            columns: columns.collect(),
            functions: functions
                .map(|(name, entry)| (name.clone(), hash_function(entry)))
                .collect(),
            time_zone: self.context.settings.get_time_zone().to_string(),
        };
        Ok((format_expression(&expression)?, binding))
    }

    /// Returns the filter with the stored `text`, which was defined on the table with the privilege id and the
    /// full name in `listed_table`. One of an earlier release has no `binding`.
    pub fn resolve_filter(
        mut self,
        text: &str,
        listed_table: (TableId, &str),
        binding: Option<&FilterBinding>,
    ) -> SqlResult<Filter> {
        let mut expression = parser::parse_expression(text)?;
        let mut names = HashMap::new();
        for (pointer, name) in list_column_references(&expression) {
            names.extend(
                self.find_column_name(&name, listed_table, binding)?.map(|name| (pointer, name)),
            );
        }
        let _ = ast::visit_expressions_mut(&mut expression, |part| {
            if let Some(name) = names.get(&std::ptr::from_ref(part))
                && syntax::match_column_reference(part) != Some((None, name.clone()))
            {
                *part = Expr::Identifier(Ident::with_quote('"', name));
            }
            ControlFlow::<()>::Continue(())
        });
        if binding.is_none() {
            self.qualify_functions(&mut expression);
        }
        self.classify_conditions(&expression)?;
        let mut filter = self.filter;
        for (name, function) in &filter.functions {
            // Only a superuser can replace a function without an owner.
            if binding
                .is_some_and(|bound| bound.functions.get(name) != Some(&hash_function(function)))
                && function.owner.is_some()
            {
                let message = format!("function {name} of an ordinary role has been replaced");
                return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
            }
        }
        let zone = binding.map(|binding| binding.time_zone.clone());
        filter.time_zone = zone.filter(|zone| *zone != TimeZone::UTC.to_string());
        let zone = filter.time_zone.iter().map(|zone| format!(" /* TimeZone {zone} */"));
        let functions = (filter.functions.iter())
            .map(|(name, function)| format!(" /* {name} {:x} */", hash_function(function)));
        filter.description =
            Some(format_expression(&expression)? + &zone.chain(functions).join(""));
        Ok(filter)
    }

    /// Returns the current name of the column that the text calls `name`, or `None` if that is no column.
    fn find_column_name(
        &self,
        name: &str,
        listed_table: (TableId, &str),
        binding: Option<&FilterBinding>,
    ) -> SqlResult<Option<String>> {
        let (catalog, table) = (&self.context.name_scope.catalog, self.table);
        let get_name = |index: usize| table.schema.columns[index].name.clone();
        let match_name = |name: &str| catalog.match_column_name(table, &[listed_table.1], name);
        let Some(binding) = binding else {
            let index = table.schema.find_column_by_name(name);
            return Ok(index.or_else(|| match_name(name)).map(get_name));
        };
        let Some(&id) = binding.columns.get(name) else { return Ok(None) };
        let index = match catalog.trace_column(table, id) {
            _ if catalog.is_former_column_dropped(table, id) => None,
            Some(id) => table.schema.find_column_by_id(id),
            // A copy of the table has lost track of the column, whose name may mean another by now.
            None if catalog.trace_copied_columns(table).contains(&(id, None)) => None,
            None => (catalog
                .find_last_column_name(listed_table, id)
                .as_deref()
                .into_iter()
                .chain([name]))
            .find_map(match_name),
        };
        index.map(|index| Some(get_name(index))).ok_or_else(|| {
            let message = format!("column \"{name}\" is dropped, or has no certain match");
            SqlError::new(SqlState::UNDEFINED_COLUMN, message)
        })
    }

    /// Adds the schema to each call in `expression` that no built-in function takes.
    fn qualify_functions(&self, expression: &mut Expr) {
        // The arguments of a call are visited before it.
        let _ = ast::visit_expressions_mut(expression, |part| {
            if let Expr::Function(call) = &*part
                && let Ok(name) = syntax::get_table_name(&call.name)
                && let Some(function) = self.name_scope.find_function(&name)
                && self.plan_condition(&Expr::IsNull(part.clone().into())).is_err()
                && let Expr::Function(call) = part
            {
                let parts = [&function.sql_name.schema, &name.name];
                call.name = Vec::from(parts.map(|part| Ident::with_quote('"', part))).into();
            }
            ControlFlow::<()>::Continue(())
        });
    }

    fn classify_conditions(&mut self, expression: &Expr) -> SqlResult<()> {
        self.filter.depends_on_store = syntax::contains_expression(expression, is_store_call);
        for condition in syntax::split_conjunction(expression) {
            let text = format!("({})", format_expression(condition)?);
            if self.filter.store_column.is_none()
                && let Some(column) = match_store_column(condition)
            {
                find_visible_column(&self.table.schema, &column)?;
                self.filter.owner_columns.insert(column.clone());
                (self.filter.store_column, self.filter.store_condition) =
                    (Some(column), Some(text));
                continue;
            }
            match self.remove_time(condition, true)? {
                None => self.filter.row_conditions.push(text),
                Some(row_condition) => {
                    self.filter.time_conditions.extend(format_time_conditions(condition)?);
                    self.filter
                        .row_conditions
                        .extend(Some(row_condition).filter(|text| text != "true"));
                }
            }
        }
        Ok(())
    }

    /// Returns the text of `condition` with `value` in place of the operands that read the time, if it has any.
    fn remove_time(&mut self, condition: &Expr, value: bool) -> SqlResult<Option<String>> {
        match syntax::strip_parentheses(condition) {
            Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
                let (mut texts, mut reads_time) = (Vec::new(), false);
                for operand in syntax::split_operands(condition, op) {
                    let text = self.remove_time(operand, value)?;
                    reads_time |= text.is_some();
                    texts.push(format!(
                        "({})",
                        text.map_or_else(|| format_expression(operand), Ok)?
                    ));
                }
                Ok(reads_time.then(|| format!("({})", texts.join(&format!(" {op} ")))))
            }
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => {
                Ok(self.remove_time(expr, !value)?.map(|text| format!("(NOT {text})")))
            }
            operand => Ok(self.is_time_operand(operand)?.then(|| value.to_string())),
        }
    }

    /// Records the functions of `operand`, and returns whether it is a condition on the time.
    fn is_time_operand(&mut self, operand: &Expr) -> SqlResult<bool> {
        let bound = self.plan_condition(operand)?;
        let (functions, filter) = (&bound.relations.views, &mut self.filter);
        filter.functions.extend(functions.iter().map(|entry| (entry.name.clone(), entry.clone())));
        let schema = &self.table.schema;
        let names = BTreeSet::from_iter(list_column_references(operand).into_values());
        let columns = names.iter().filter_map(|name| schema.find_column_by_name(name));
        let types = columns.map(|index| schema.columns[index].column_type.to_arrow()).collect_vec();
        // A write would escape the part of such an operand that is not about the time.
        let reads_store = syntax::contains_expression(operand, is_store_call);
        let is_mixed = !types.iter().all(|data_type| data_type.is_temporal())
            && (reads_store || !functions.is_empty() && types.len() > 1);
        let session_function = bound.session_function.as_deref();
        let reads_time = session_function.is_some_and(|name| CLOCK_FUNCTIONS.contains(&name));
        filter.owner_columns.extend(names.into_iter().filter(|_| reads_store));
        let feature = match session_function {
            _ if functions.iter().any(|entry| entry.is_temporary()) => {
                "a temporary function".into()
            }
            _ if bound.describes_catalog => "a function that reads the catalog".into(),
            None => return Ok(false),
            Some(name) if !reads_time => format!("the function {name}"),
            Some(_) if !is_mixed => return Ok(true),
            Some(_) => {
                format!("the condition {operand}, which reads both the time and other values,")
            }
        };
        filter.unenforced_feature = Some(feature);
        Ok(reads_time && !reads_store)
    }

    fn plan_condition(&self, condition: &Expr) -> SqlResult<BoundQuery> {
        let name = &self.table.sql_name;
        let from = format!("{} AS {}", quote_relation_name(name), quote_name(&name.name));
        let mut condition = condition.clone();
        replace_store_calls(&mut condition, "0")?;
        let projection = syntax::build_projection([Expr::value(ast::Value::Null)]);
        let query =
            syntax::build_select(projection, syntax::parse_from_clause(&from)?, Some(condition))?;
        self.context.plan_query(&query, &[], Vec::new())
    }
}

/// Returns the text of `condition`, or of both comparisons if it is a `BETWEEN`. A feed evaluates each at two
/// times, and would miss a range that starts and ends between them.
fn format_time_conditions(condition: &Expr) -> SqlResult<Vec<String>> {
    let format_operand = |operand| format_expression(operand).map(|text| format!("({text})"));
    let Expr::Between { expr, negated: false, low, high } = syntax::strip_parentheses(condition)
    else {
        return Ok(vec![format_operand(condition)?]);
    };
    let (value, low, high) = (format_operand(expr)?, format_operand(low)?, format_operand(high)?);
    Ok(vec![format!("({value} >= {low})"), format!("({value} <= {high})")])
}

/// Returns the conjunction of `conditions`, with the SQL `store_value` in place of `current_store()`.
pub(super) fn join_conditions<'a>(
    conditions: impl IntoIterator<Item = &'a String>,
    store_value: &str,
) -> SqlResult<String> {
    let text = conditions.into_iter().join(" AND ");
    let mut expression = parser::parse_expression(if text.is_empty() { "true" } else { &text })?;
    replace_store_calls(&mut expression, store_value)?;
    format_expression(&expression)
}

fn replace_store_calls(expression: &mut Expr, store_value: &str) -> SqlResult<()> {
    let value = Expr::Nested(parser::parse_expression(store_value)?.into());
    let _ = ast::visit_expressions_mut(expression, |part| {
        if is_store_call(part) {
            *part = value.clone();
        }
        ControlFlow::<()>::Continue(())
    });
    Ok(())
}

/// Returns the name in each identifier of `expression` that can be a column, by its address.
fn list_column_references(expression: &Expr) -> HashMap<*const Expr, String> {
    let mut names = HashMap::new();
    syntax::contains_expression(expression, |part| {
        let reference = syntax::match_column_reference(part);
        let reference = reference.filter(|_| !matches!(part, Expr::Nested(_)));
        names.extend(reference.map(|(_, name)| (std::ptr::from_ref(part), name)));
        false
    });
    names
}

fn hash_function(entry: &CatalogTable) -> u64 {
    hash_bytes(entry.find_function_text().unwrap_or_default().as_bytes())
}

fn format_expression(expression: &Expr) -> SqlResult<String> {
    syntax::format_node(expression, parser::parse_expression)
}

fn build_feature_error(feature: &str) -> SqlError {
    SqlError::unsupported(format_args!("{feature} in the filter of a publication"))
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
    let (_, column) = ([(left, right), (right, left)].into_iter())
        .find(|(call, _)| is_store_call(syntax::strip_parentheses(call)))?;
    syntax::match_column_reference(column).map(|(_, name)| name)
}
