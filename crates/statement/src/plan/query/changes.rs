//! Rewrites the calls of `rumordb.changes(table, since)` and `rumordb.current_cut()`.
//!
//! The changes are the union of two scans, of the added and of the removed rows. Each scans a table id of
//! its own, for which the session supplies the difference of the two cuts.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, TableFactor, VisitMut, VisitorMut,
};
use itertools::Itertools;
use rumordb_catalog::CatalogTable;
use rumordb_types::hash::hash_bytes;
use rumordb_types::{SqlError, SqlResult, SqlState, TableId};

use super::QueryContext;
use super::views::{Relations, build_alias, build_derived_table};
use crate::parser;
use crate::parser::syntax::{self, quote_name};
use crate::plan::build_undefined_table_error;

/// The binder's name of the function. Its argument, which only a session supplies, is its value.
pub const CURRENT_CUT_FUNCTION: &str = "rumordb.current_cut";
/// Followed by an index into [`Relations::change_scans`], the schema of one of them.
pub(super) const CHANGE_SCHEMA_PREFIX: &str = "pg_resolved_changes_";

/// One side of a call of `rumordb.changes`.
pub struct ChangeScan {
    pub table: Arc<CatalogTable>,
    /// The table that the plan scans.
    pub scanned_schema: Arc<rumordb_types::TableSchema>,
    /// The text of the earlier cut.
    pub since: String,
    pub returns_added_rows: bool,
}

/// Returns whether `query` calls `rumordb.current_cut()`.
pub fn calls_current_cut(query: &ast::Statement) -> bool {
    syntax::contains_expression(
        query,
        |expression| matches!(expression, Expr::Function(call) if is_current_cut_call(call)),
    )
}

/// Gives each call of `rumordb.current_cut()` in `query` the value `cut`.
pub fn bind_current_cut(query: &mut ast::Statement, cut: &str) {
    let _ = ast::visit_expressions_mut(query, |expression| {
        if let Expr::Function(call) = expression
            && is_current_cut_call(call)
            && let FunctionArguments::List(list) = &mut call.args
        {
            let value = Expr::value(ast::Value::SingleQuotedString(cut.into()));
            list.args.push(FunctionArg::Unnamed(FunctionArgExpr::Expr(value)));
        }
        ControlFlow::<()>::Continue(())
    });
}

fn is_current_cut_call(call: &ast::Function) -> bool {
    matches!(&call.args, FunctionArguments::List(list) if list.args.is_empty())
        && syntax::normalize_object_name(&call.name) == ["rumordb", "current_cut"]
}

/// Replaces each call of `rumordb.changes` in `query` by a subquery, and adds its tables to `relations`.
pub(super) fn expand_changes(
    query: &mut ast::Statement,
    context: &QueryContext,
    relations: &mut Relations,
) -> SqlResult<()> {
    // A statement that runs has its value already.
    bind_current_cut(query, "");
    query.visit(&mut ChangeExpander { context, relations }).break_value().map_or(Ok(()), Err)
}

struct ChangeExpander<'a> {
    context: &'a QueryContext,
    relations: &'a mut Relations,
}

impl VisitorMut for ChangeExpander<'_> {
    type Break = SqlError;

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<SqlError> {
        if let TableFactor::Table {
            name, args: Some(arguments), alias, with_ordinality: false, ..
        } = factor
            && syntax::normalize_object_name(name) == ["rumordb", "changes"]
        {
            let alias = alias.take().unwrap_or_else(|| build_alias("changes", &[]));
            match self.build_subquery(&arguments.args) {
                Ok(subquery) => *factor = build_derived_table(subquery, alias),
                Err(error) => return ControlFlow::Break(error),
            }
        }
        ControlFlow::Continue(())
    }
}

impl ChangeExpander<'_> {
    fn build_subquery(&mut self, arguments: &[FunctionArg]) -> SqlResult<Box<ast::Query>> {
        let arguments: Vec<_> = arguments.iter().map(read_constant).try_collect()?;
        let (name, since, has_hidden_key) = match &arguments[..] {
            [Some(name), since] => (name, since, false),
            [Some(name), since, Some(flag)] if flag == "true" || flag == "false" => {
                (name, since, flag == "true")
            }
            _ => {
                let message = "rumordb.changes takes the name of a table as a literal, and a cut";
                return Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, message));
            }
        };
        let table = self.resolve_table(name)?;
        let since = since.clone().unwrap_or_default();
        let columns = table.schema.columns.iter().enumerate().filter(|&(index, column)| {
            !column.is_hidden || has_hidden_key && !table.is_column_dropped(index)
        });
        let names = columns.map(|(_, column)| quote_name(&column.name) + ", ").join("");
        let mut format_side = |sign: i32| {
            let mut schema = rumordb_types::TableSchema::clone(&table.schema);
            schema.id = TableId(hash_bytes(format!("{} {since} {sign}", schema.id).as_bytes()));
            schema.columns.iter_mut().for_each(|column| column.is_hidden = false);
            let scans = &mut self.relations.change_scans;
            let source = format!("{CHANGE_SCHEMA_PREFIX}{}.changes", scans.len());
            let (table, since) = (table.clone(), since.clone());
            scans.push(ChangeScan {
                table,
                scanned_schema: schema.into(),
                since,
                returns_added_rows: sign > 0,
            });
            format!("SELECT {names}{sign} AS rumordb_sign FROM {source}")
        };
        let signs: &[i32] = if since.is_empty() { &[1] } else { &[1, -1] };
        let query = signs.iter().map(|&sign| format_side(sign)).join(" UNION ALL ");
        // The session checks the privileges and the name as for any other read of the table.
        self.relations.named.insert(table.name.clone(), table.clone());
        self.relations.reads.push((table.clone(), self.context.principal.clone()));
        self.relations.tables.push((table, None));
        let mut query = parser::parse_query(&query)?;
        let _ = ast::visit_relations_mut(&mut query, |name| {
            rumordb_sql::mark_as_resolved(name);
            ControlFlow::<()>::Continue(())
        });
        Ok(query)
    }

    fn resolve_table(&self, text: &str) -> SqlResult<Arc<CatalogTable>> {
        let name = syntax::get_table_name(&parser::parse_object_name(text)?)?;
        match self.context.name_scope.find_relation(&name) {
            Some(table) if table.view.is_none() => Ok(table.clone()),
            Some(_) => {
                Err(SqlError::unsupported(format_args!("rumordb.changes of view \"{name}\"")))
            }
            None => Err(build_undefined_table_error(&name.to_string())),
        }
    }
}

/// Returns the text of `argument`, or `None` for NULL and for a parameter without a value.
fn read_constant(argument: &FunctionArg) -> SqlResult<Option<String>> {
    let build_error = || {
        SqlError::unsupported("an argument of rumordb.changes other than a literal or a parameter")
    };
    let FunctionArg::Unnamed(FunctionArgExpr::Expr(expression)) = argument else {
        return Err(build_error());
    };
    let mut expression = expression;
    while let Expr::Cast { expr: inner, .. } | Expr::Nested(inner) = expression {
        expression = inner;
    }
    let Expr::Value(literal) = expression else { return Err(build_error()) };
    match &literal.value {
        ast::Value::Null | ast::Value::Placeholder(_) => Ok(None),
        ast::Value::Boolean(flag) => Ok(Some(flag.to_string())),
        value => value.clone().into_string().map(Some).ok_or_else(build_error),
    }
}
