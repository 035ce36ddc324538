//! Queries: `WITH`, `VALUES`, `ORDER BY` and `LIMIT`.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, SortExpr, Union};
use datafusion::sql::sqlparser::ast::{self, LimitClause, OrderByKind, OrderBySort, SetExpr};
use itertools::Itertools;
use rumordb_types::SqlState;

use super::comparison::build_order_key;
use super::decorrelation::has_subquery;
use super::display_scale::attach_scale_columns;
use super::naming::{normalize_identifier, select_by_name};
use super::scope::{Relation, Scope};
use super::set_function::reject_set_calls;
use super::typed::{INTEGER, Typed};
use super::{Binder, build_error, build_unsupported_error, fail};
use crate::{TimeZone, wrap_error};

const ZONE_SETTING: &str = "time_zone";
const TIME_SETTING: &str = "time";

/// Makes the binder compute the subquery `query` in the time zone `zone_name`. No statement can
/// have the clause that holds it.
pub fn set_query_zone(query: &mut ast::Query, zone_name: &str) {
    set_query_setting(query, ZONE_SETTING, zone_name);
}

/// Makes the binder compute the subquery `query` as at the TIMESTAMPTZ `time_text`, in the same way.
pub fn set_query_time(query: &mut ast::Query, time_text: &str) {
    set_query_setting(query, TIME_SETTING, time_text);
}

fn set_query_setting(query: &mut ast::Query, key: &str, text: &str) {
    let value = ast::Expr::Identifier(text.into());
    query.settings = Some(vec![ast::Setting { key: key.into(), value }]);
}

impl Binder<'_> {
    pub(super) fn bind_query(&self, query: &ast::Query, parent: &Scope) -> Result<Relation> {
        self.bind_query_with_scales(query, parent, false)
    }

    /// Binds a query in `FROM` or `WITH`, whose plan can have more columns than its result.
    pub(super) fn bind_table_query(&self, query: &ast::Query, parent: &Scope) -> Result<Relation> {
        let (outer_zone, outer_time) = (self.time_zone.get(), self.fixed_time.borrow().clone());
        if let Some([ast::Setting { key, value: ast::Expr::Identifier(text) }]) =
            query.settings.as_deref()
        {
            match key.value.as_str() {
                TIME_SETTING => *self.fixed_time.borrow_mut() = Some(text.value.clone()),
                _ => self.time_zone.set(TimeZone::parse_name(&text.value).map_err(wrap_error)?),
            }
        }
        let relation = self.bind_query_with_scales(query, parent, self.returns_scales);
        self.time_zone.set(outer_zone);
        self.fixed_time.replace(outer_time);
        relation
    }

    #[recursive::recursive]
    fn bind_query_with_scales(
        &self,
        query: &ast::Query,
        parent: &Scope,
        returns_scales: bool,
    ) -> Result<Relation> {
        self.count_relation()?;
        if !query.locks.is_empty() {
            return build_unsupported_error("FOR UPDATE or FOR SHARE");
        }
        let scope = open_query_scope(query, parent, returns_scales)?;
        if let Some(merged) = merge_outer_clauses(query) {
            let relation = self.bind_query_with_scales(&merged, &scope, returns_scales)?;
            return self.stabilize_repeated_query(query, relation);
        }
        let order_by = match query.order_by.as_ref().map(|order_by| &order_by.kind) {
            Some(OrderByKind::Expressions(expressions)) => &expressions[..],
            Some(OrderByKind::All(_)) => return build_unsupported_error("ORDER BY ALL"),
            None => &[],
        };
        let relation = match &*query.body {
            SetExpr::Select(select) => self.bind_select(select, order_by, &scope)?,
            body => self.sort_output(self.bind_query_body(body, &scope)?, order_by, &scope)?,
        };
        let plan = self.apply_limit(relation.plan, query, &scope)?;
        self.stabilize_repeated_query(query, Relation { plan, ..relation })
    }

    #[recursive::recursive]
    pub(super) fn bind_query_body(&self, body: &SetExpr, scope: &Scope) -> Result<Relation> {
        match body {
            SetExpr::Select(select) => self.bind_select(select, &[], scope),
            SetExpr::Query(query) => {
                self.bind_query_with_scales(query, scope, scope.returns_scales)
            }
            SetExpr::Values(values) => self.bind_values(values, scope),
            SetExpr::SetOperation { left, op, set_quantifier, right } => self.combine_relations(
                self.bind_query_body(left, scope)?,
                *op,
                *set_quantifier,
                self.bind_query_body(right, scope)?,
            ),
            _ => build_unsupported_error(format_args!("the query {body}")),
        }
    }

    fn bind_values(&self, values: &ast::Values, scope: &Scope) -> Result<Relation> {
        let Ok(column_count) = values.rows.iter().map(|row| row.len()).all_equal_value() else {
            return fail(SqlState::SYNTAX_ERROR, "VALUES lists must all be the same length");
        };
        let (mut rows, mut types) = (vec![Vec::new(); values.rows.len()], Vec::new());
        let (mut scale_rows, mut scale_sources) = (rows.clone(), Vec::new());
        for index in 0..column_count {
            let cells = self.bind_expressions(values.rows.iter().map(|row| &row[index]), scope)?;
            let (expressions, sql_type) = self.unify_values(cells.clone(), "VALUES")?;
            rows.iter_mut().zip(expressions).for_each(|(row, cell)| row.push(cell));
            types.push(sql_type);
            if scope.returns_scales && sql_type.has_variable_scale() {
                scale_rows
                    .iter_mut()
                    .zip(&cells)
                    .for_each(|(row, cell)| row.push(cell.estimate_scale()));
                scale_sources.push((index, !cells.iter().all(Typed::has_exact_scale)));
            }
        }
        rows.iter_mut().zip(scale_rows).for_each(|(row, scales)| row.extend(scales));
        types.resize(column_count + scale_sources.len(), INTEGER);
        rows.iter().flatten().try_for_each(|cell| reject_set_calls(cell, "VALUES"))?;
        let plan =
            match rows.iter().flatten().any(|cell| cell.contains_outer() || has_subquery(cell)) {
                true => self.unite_rows(rows)?,
                false => LogicalPlanBuilder::values(rows)?.build()?,
            };
        let columns = plan.schema().columns().into_iter().zip(types);
        let mut relation = self.project_items(
            plan,
            columns
                .zip(1..)
                .map(|((column, sql_type), position)| {
                    (format!("column{position}"), Typed::new(Expr::Column(column), sql_type))
                })
                .collect(),
        )?;
        attach_scale_columns(&mut relation.columns, column_count, scale_sources);
        Ok(relation)
    }

    /// Returns a query for each of `rows`, whose cells can then have outer columns and subqueries.
    fn unite_rows(&self, rows: Vec<Vec<Expr>>) -> Result<LogicalPlan> {
        let select_row = |row: Vec<Expr>| {
            self.count_relation()?;
            let outputs = row.into_iter().map(|cell| cell.alias(self.create_name("column")));
            LogicalPlanBuilder::empty(true).project(outputs)?.build()
        };
        let mut queries: Vec<_> = rows.into_iter().map(select_row).try_collect()?;
        if queries.len() == 1 {
            return Ok(queries.remove(0));
        }
        Union::try_new_with_loose_types(queries.into_iter().map(Arc::new).collect())
            .map(LogicalPlan::Union)
    }

    fn sort_output(
        &self,
        relation: Relation,
        order_by: &[ast::OrderByExpr],
        scope: &Scope,
    ) -> Result<Relation> {
        if order_by.is_empty() {
            return Ok(relation);
        }
        let items = relation.list_items();
        let bind_key = |key: &ast::OrderByExpr| {
            build_sort_key(
                self.bind_output_reference(&key.expr, &items, &scope.enter_relation(&relation))?,
                key,
            )
        };
        let keys = order_by.iter().map(bind_key).collect::<Result<Vec<_>>>()?;
        Ok(Relation {
            plan: LogicalPlanBuilder::new(relation.plan).sort(keys)?.build()?,
            columns: relation.columns,
        })
    }

    /// Binds a key of `ORDER BY` or `DISTINCT ON`: the position or the name of one of the result's
    /// `items`, or else an expression in `scope`.
    pub(super) fn bind_output_reference(
        &self,
        key: &ast::Expr,
        items: &[(String, Typed)],
        scope: &Scope,
    ) -> Result<Typed> {
        find_item(key, items)?.map_or_else(|| self.bind_expression(key, scope), Ok)
    }
}

/// Returns the scope of the body of `query`, which has its common table expressions.
pub(super) fn open_query_scope<'a>(
    query: &'a ast::Query,
    parent: &'a Scope<'a>,
    returns_scales: bool,
) -> Result<Scope<'a>> {
    let (common_tables, is_recursive) =
        query.with.as_ref().map_or((&[][..], false), |with| (&with.cte_tables[..], with.recursive));
    if common_tables.iter().any(|table| {
        matches!(
            *table.query.body,
            SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_)
        )
    }) {
        return build_unsupported_error("a data-modifying statement in WITH");
    }
    Ok(Scope {
        parent: Some(parent),
        common_tables,
        defining_query: Some(query),
        is_recursive,
        returns_scales,
        ..Scope::default()
    })
}

/// If `query` is a parenthesized query followed by `ORDER BY`, `LIMIT`, `OFFSET` or `FETCH`, returns
/// the inner query with those clauses, as PostgreSQL reads it. Returns `None` if a clause repeats.
fn merge_outer_clauses(query: &ast::Query) -> Option<ast::Query> {
    fn merge_clause<T: Clone>(inner: &Option<T>, outer: &Option<T>) -> Option<Option<T>> {
        inner.iter().chain(outer).cloned().at_most_one().ok()
    }
    fn split_limit(query: &ast::Query) -> Option<(&Option<ast::Expr>, &Option<ast::Offset>)> {
        match &query.limit_clause {
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                // The offset of a view's barrier is a name.
                let is_name =
                    |offset: &ast::Offset| matches!(offset.value, ast::Expr::Identifier(_));
                (!offset.as_ref().is_some_and(is_name)).then_some((limit, offset))
            }
            Some(_) => None,
            None => Some((&None, &None)),
        }
    }
    let SetExpr::Query(inner) = &*query.body else { return None };
    (query.order_by.is_some() || query.limit_clause.is_some() || query.fetch.is_some())
        .then_some(())?;
    let ((inner_limit, inner_offset), (limit, offset)) = (split_limit(inner)?, split_limit(query)?);
    let (limit, offset) = (merge_clause(inner_limit, limit)?, merge_clause(inner_offset, offset)?);
    Some(ast::Query {
        order_by: merge_clause(&inner.order_by, &query.order_by)?,
        fetch: merge_clause(&inner.fetch, &query.fetch)
            .filter(|fetch| fetch.is_none() || limit.is_none())?,
        limit_clause: Some(LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() }),
        ..ast::Query::clone(inner)
    })
}

/// Returns the one of `items` that `key` refers to, if `key` is a position or an item's name.
pub(super) fn find_item(key: &ast::Expr, items: &[(String, Typed)]) -> Result<Option<Typed>> {
    if let Some((text, is_negative)) = match_signed_number(key) {
        let position = text.parse::<usize>().ok().filter(|_| !is_negative);
        let Some((_, value)) = position.and_then(|position| items.get(position.checked_sub(1)?))
        else {
            return fail(
                SqlState::INVALID_COLUMN_REFERENCE,
                format!("position {key} is not in select list"),
            );
        };
        return Ok(Some(value.clone()));
    }
    match key {
        ast::Expr::Nested(inner) => find_item(inner, items),
        ast::Expr::Identifier(name) => {
            let name = normalize_identifier(name);
            let matches = select_by_name(items.iter(), &name, |item| &item.0);
            let matches = matches.into_iter().map(|item| item.1.clone()).dedup();
            matches.at_most_one().map_err(|_| {
                build_error(SqlState::AMBIGUOUS_COLUMN, format!("\"{name}\" is ambiguous"))
            })
        }
        _ => Ok(None),
    }
}

/// Returns the digits of a number and whether it is negative. Its minus signs are part of a literal.
fn match_signed_number(expression: &ast::Expr) -> Option<(&str, bool)> {
    match expression {
        ast::Expr::Nested(inner) => match_signed_number(inner),
        ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } => {
            match_signed_number(expr).map(|(text, is_negative)| (text, !is_negative))
        }
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(text, _), .. }) => {
            Some((text, false))
        }
        _ => None,
    }
}

/// Returns the sort of `value` in the direction of `key`. NULL is larger than every value.
pub(super) fn build_sort_key(value: Typed, key: &ast::OrderByExpr) -> Result<SortExpr> {
    let is_descending = match &key.options.sort {
        Some(OrderBySort::Using(_)) => return build_unsupported_error("ORDER BY ... USING"),
        direction => *direction == Some(OrderBySort::Desc),
    };
    Ok(build_order_key(value)?
        .sort(!is_descending, key.options.nulls_first.unwrap_or(is_descending)))
}
