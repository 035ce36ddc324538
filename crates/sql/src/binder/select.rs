//! `SELECT`: the clauses in their order of evaluation.

use std::cell::RefCell;

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, SortExpr};
use datafusion::sql::sqlparser::ast::{
    self, Distinct, GroupByExpr, SelectItem, SelectItemQualifiedWildcardKind,
    WildcardAdditionalOptions,
};
use rumordb_types::SqlState;

use super::comparison::build_order_key;
use super::display_scale::{add_scale_items, aggregate_key_scales, attach_scale_columns};
use super::group_keys::has_grouping_sets;
use super::grouping::{contains_aggregate, reject_aggregates};
use super::inherited_order::{expose_order, order_calls};
use super::naming::{derive_column_name, normalize_identifier};
use super::qualify::plan_qualify;
use super::query::build_sort_key;
use super::row_bound::has_at_most_one_row;
use super::scope::{Relation, Scope};
use super::set_function::{list_set_calls, reject_set_calls};
use super::subquery::remove_null_tests;
use super::typed::{SqlType, Typed};
use super::volatile_keys::unify_volatile_keys;
use super::window::reject_windows;
use super::{Binder, build_unsupported_error, fail};
use crate::equal_literals::reject_equal_calls;
use crate::volatility::is_equal_without_numbers;
use crate::{check_result_width, wrap_error};

impl Binder<'_> {
    pub(super) fn bind_select(
        &self,
        select: &ast::Select,
        order_by: &[ast::OrderByExpr],
        parent: &Scope,
    ) -> Result<Relation> {
        check_clauses(select)?;
        check_result_width(order_by.len()).map_err(wrap_error)?;
        let input = self.bind_from_clause(&select.from, parent)?;
        let scope = Scope {
            windows: &select.named_window,
            has_grouping_sets: has_grouping_sets(&select.group_by),
            ..parent.enter_relation(&input)
        };
        let selection = select
            .selection
            .as_ref()
            .map(|selection| self.bind_row_predicate(selection, "WHERE", &scope))
            .transpose()?;
        for (_, call) in self.take_outer_aggregates(&input.plan) {
            reject_aggregates(&call, "FROM or WHERE")?;
        }
        let bound_subqueries = RefCell::default();
        let has_keys = select.distinct.is_some()
            || !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
        let scope = Scope { bound_subqueries: has_keys.then_some(&bound_subqueries), ..scope };
        let mut items = self.bind_select_list(&select.projection, &scope)?;
        let mut grouping = self.bind_grouping(&select.group_by, &mut items, &scope)?;
        let visible_count = items.len();
        let scale_sources = match parent.returns_scales {
            true => add_scale_items(&mut items, &grouping)?,
            false => Vec::new(),
        };
        let mut having = select
            .having
            .as_ref()
            .map(|having| self.bind_predicate(having, "HAVING", &scope))
            .transpose()?;
        let mut qualify = (select.qualify.as_ref())
            .map(|condition| self.bind_qualify(condition, &items[..visible_count], &scope))
            .transpose()?;
        // The keys of ORDER BY and DISTINCT ON are computed with the result, as further items.
        let result_count = items.len();
        let distinct_keys =
            if let Some(Distinct::On(keys)) = &select.distinct { &keys[..] } else { &[] };
        let sort_indices = self.add_key_items(
            order_by.iter().map(|key| &key.expr),
            &mut items,
            result_count,
            &scope,
        )?;
        let distinct_indices =
            self.add_key_items(distinct_keys.iter(), &mut items, result_count, &scope)?;

        let other_items =
            items.iter().enumerate().filter(|(index, _)| !distinct_indices.contains(index));
        for (_, (_, value)) in other_items.filter(|_| !distinct_indices.is_empty()) {
            reject_set_calls(&value.expression, "a select list with DISTINCT ON")?;
        }
        let leading_indices = &sort_indices
            [..sort_indices.iter().take_while(|index| distinct_indices.contains(index)).count()];
        if leading_indices.len() < sort_indices.len()
            && !distinct_indices.iter().all(|index| leading_indices.contains(index))
        {
            return fail(
                SqlState::INVALID_COLUMN_REFERENCE,
                "SELECT DISTINCT ON expressions must match initial ORDER BY expressions",
            );
        }

        let mut expressions: Vec<_> = items
            .iter_mut()
            .map(|item| &mut item.1.expression)
            .chain(&mut having)
            .chain(&mut qualify)
            .collect();
        unify_volatile_keys(&grouping, &mut expressions)?;
        for expression in &mut expressions {
            aggregate_key_scales(expression, &grouping, false)?;
        }
        let list_expressions = || expressions.iter().map(|expression| &**expression);
        reject_equal_calls(
            grouping.iter().flatten().map(|key| &key.expression),
            list_expressions(),
        )?;
        let is_grouped = !grouping.is_empty()
            || select.having.is_some()
            || list_expressions().any(contains_aggregate)
            || self.outer_aggregates.borrow().iter().any(|call| call.reads_plan(&input.plan));
        let keeps_order = (order_by.is_empty() || !distinct_indices.is_empty())
            && !is_grouped
            && select.distinct != Some(Distinct::Distinct);
        let (mut plan, mut inherited_keys) =
            expose_order(&input.plan)?.unwrap_or_else(|| (input.plan.clone(), Vec::new()));
        for expression in expressions.iter_mut().filter(|_| !inherited_keys.is_empty()) {
            order_calls(expression, &inherited_keys, is_grouped)?;
        }
        inherited_keys.retain(|_| keeps_order);
        let is_sorted = !inherited_keys.is_empty() || !sort_indices.is_empty();
        let sort_expressions =
            sort_indices.iter().map(|&index| &items[index].1).chain(grouping.iter().flatten());
        let position_start = inherited_keys.len();
        if is_sorted
            && select.distinct.is_none()
            && list_set_calls(sort_expressions.map(|key| &key.expression)).is_empty()
        {
            inherited_keys.extend(self.list_position_keys(&items)?);
        }
        let inherited_start = items.len();
        items.extend(build_key_items(&inherited_keys, &plan)?);
        if let Some(selection) = selection {
            plan = LogicalPlanBuilder::new(plan).filter(selection)?.build()?;
        }

        // The set-returning functions of the group keys precede the aggregation.
        let key_count = grouping.iter().flatten().count();
        let values = grouping.iter_mut().flatten().chain(items.iter_mut().map(|item| &mut item.1));
        let mut expressions: Vec<_> = values.map(|value| &mut value.expression).collect();
        plan = self.plan_set_calls(plan, &mut expressions, key_count)?;
        let mut expressions: Vec<_> = items
            .iter_mut()
            .map(|item| &mut item.1.expression)
            .chain(&mut having)
            .chain(&mut qualify)
            .collect();
        plan = self.plan_grouping(plan, grouping, select.having.is_some(), &mut expressions)?;
        if let Some(having) = having {
            reject_windows(&having, "HAVING")?;
            reject_set_calls(&having, "HAVING")?;
            plan = LogicalPlanBuilder::new(plan).filter(having)?.build()?;
        }
        let mut expressions: Vec<_> =
            items.iter_mut().map(|item| &mut item.1.expression).chain(&mut qualify).collect();
        let mut identity = self.list_identity_columns(&plan);
        plan = self.plan_windows(plan, &mut expressions)?;
        if let Some(condition) = qualify {
            plan = plan_qualify(plan, condition)?;
        }
        // The positions alone would interleave the elements of rows with equal sort keys.
        if position_start < inherited_keys.len() && !has_at_most_one_row(&plan) {
            if identity.is_empty() {
                let row_number;
                (plan, row_number) = self.add_row_identity(plan, Vec::new())?;
                identity.push(row_number);
            }
            let keys: Vec<_> =
                identity.iter().map(|column| column.clone().sort(true, false)).collect();
            let index = inherited_start + position_start;
            items.splice(index..index, build_key_items(&keys, &plan)?);
            inherited_keys.splice(position_start..position_start, keys);
        }
        let mut expressions: Vec<_> = items.iter_mut().map(|item| &mut item.1.expression).collect();
        plan = self.plan_set_calls(plan, &mut expressions, usize::MAX)?;

        let mut output = self.project_items(plan, items)?;
        let sort_keys = sort_indices
            .into_iter()
            .zip(order_by)
            .map(|(index, key)| build_sort_key(output.columns[index].value.clone(), key));
        let inherited_keys = inherited_keys
            .iter()
            .zip(&output.columns[inherited_start..])
            .map(|(key, column)| Ok(key.with_expr(column.value.expression.clone())));
        let sort_keys = sort_keys.chain(inherited_keys).collect::<Result<Vec<_>>>()?;
        let distinct_keys = distinct_indices
            .into_iter()
            .map(|index| build_order_key(output.columns[index].value.clone()))
            .collect::<Result<Vec<_>>>()?;
        let has_key_items = output.columns.len() > result_count;
        attach_scale_columns(&mut output.columns, visible_count, scale_sources);
        if select.distinct == Some(Distinct::Distinct) {
            if has_key_items {
                return fail(
                    SqlState::INVALID_COLUMN_REFERENCE,
                    "for SELECT DISTINCT, ORDER BY expressions must appear in select list",
                );
            }
            output = self.remove_duplicates(output)?;
        } else if !distinct_keys.is_empty() {
            output.plan = self.keep_first_rows(output.plan, distinct_keys, sort_keys.clone())?;
        }
        Ok(Relation {
            plan: sort_and_trim(output.plan, sort_keys, result_count)?,
            columns: output.columns,
        })
    }

    /// Binds a predicate on single rows, which allows no aggregates or window functions.
    pub(super) fn bind_row_predicate(
        &self,
        predicate: &ast::Expr,
        clause: &str,
        scope: &Scope,
    ) -> Result<Expr> {
        let predicate = self.bind_predicate(predicate, clause, scope)?;
        reject_aggregates(&predicate, clause)?;
        reject_windows(&predicate, clause)?;
        reject_set_calls(&predicate, clause)?;
        Ok(remove_null_tests(predicate))
    }

    fn bind_select_list(
        &self,
        select_list: &[SelectItem],
        scope: &Scope,
    ) -> Result<Vec<(String, Typed)>> {
        let is_plain = |options: &WildcardAdditionalOptions| options.to_string().is_empty();
        let mut items = Vec::new();
        for item in select_list {
            match item {
                SelectItem::UnnamedExpr(expression) => items.push((
                    derive_column_name(expression),
                    self.bind_expression(expression, scope)?,
                )),
                SelectItem::ExprWithAlias { expr, alias } => {
                    items.push((normalize_identifier(alias), self.bind_expression(expr, scope)?))
                }
                SelectItem::Wildcard(options) if is_plain(options) => {
                    items.extend(scope.expand_wildcard(None)?)
                }
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    options,
                ) if is_plain(options) => {
                    let qualifier =
                        name.0.last().and_then(|part| part.as_ident()).map(normalize_identifier);
                    items.extend(scope.expand_wildcard(qualifier.as_deref())?);
                }
                _ => return build_unsupported_error(format_args!("the select item {item}")),
            }
            check_result_width(items.len()).map_err(wrap_error)?;
        }
        Ok(items)
    }

    /// Returns the index in `items` of each of `keys`, and appends the keys that are missing.
    fn add_key_items<'e>(
        &self,
        keys: impl Iterator<Item = &'e ast::Expr>,
        items: &mut Vec<(String, Typed)>,
        result_count: usize,
        scope: &Scope,
    ) -> Result<Vec<usize>> {
        let add_key = |key| {
            let value = self.bind_output_reference(key, &items[..result_count], scope)?;
            let is_repeated = |item: &(String, Typed)| {
                item.1.sql_type == value.sql_type
                    && is_equal_without_numbers(&item.1.expression, &value.expression)
            };
            let index = items.iter().position(|item| item.1 == value);
            Ok(index.or_else(|| items.iter().position(is_repeated)).unwrap_or_else(|| {
                items.push(("key".into(), value));
                items.len() - 1
            }))
        };
        keys.map(add_key).collect()
    }
}

/// Returns the select items that compute `keys` from the rows of `input`.
fn build_key_items(keys: &[SortExpr], input: &LogicalPlan) -> Result<Vec<(String, Typed)>> {
    let build_item = |key: &SortExpr| {
        let key_type = SqlType::from_arrow(&key.expr.get_type(input.schema())?);
        Ok(("key".into(), Typed::new(key.expr.clone(), key_type)))
    };
    keys.iter().map(build_item).collect()
}

fn check_clauses(select: &ast::Select) -> Result<()> {
    let foreign_clauses = [
        (select.into.is_some(), "SELECT INTO"),
        (select.top.is_some(), "TOP"),
        (!select.lateral_views.is_empty(), "LATERAL VIEW"),
        (!select.connect_by.is_empty(), "CONNECT BY"),
        (
            !select.cluster_by.is_empty()
                || !select.distribute_by.is_empty()
                || !select.sort_by.is_empty(),
            "CLUSTER BY, DISTRIBUTE BY or SORT BY",
        ),
        (select.projection.is_empty(), "an empty select list"),
    ];
    foreign_clauses
        .iter()
        .find(|clause| clause.0)
        .map_or(Ok(()), |clause| build_unsupported_error(clause.1))
}

/// Sorts by `keys`, and keeps the first `column_count` columns.
fn sort_and_trim(
    plan: LogicalPlan,
    keys: Vec<SortExpr>,
    column_count: usize,
) -> Result<LogicalPlan> {
    let mut builder = LogicalPlanBuilder::new(plan);
    if !keys.is_empty() {
        builder = builder.sort(keys)?;
    }
    if builder.schema().fields().len() > column_count {
        builder = builder.select(0..column_count)?;
    }
    builder.build()
}
