//! Subqueries in expressions.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::common::{Column, Result, ScalarValue, Spans};
use datafusion::functions_aggregate::expr_fn::{bool_or, first_value, max, min};
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::utils::find_window_exprs;
use datafusion::logical_expr::{
    BinaryExpr, Case, Expr, FetchType, LogicalPlan, LogicalPlanBuilder, Operator, SkipType,
    SortExpr, Subquery, binary_expr, lit,
};
use datafusion::sql::sqlparser::ast;
use rumordb_types::SqlState;

use super::decorrelation::{has_fallible_output, is_simple_membership_test, is_uncorrelated};
use super::expression::build_case;
use super::grouping::contains_aggregate;
use super::inherited_order::limit_rows;
use super::row_bound::has_at_most_one_row;
use super::scope::{Relation, Scope};
use super::typed::{BOOLEAN, INTEGER, SqlType, Typed};
use super::{Binder, build_unsupported_error, fail};
use crate::functions::internal::InternalFunction;
use crate::functions::sorted_list::build_list_call;
use crate::shared_plans::is_nondeterministic;

pub(super) fn build_subquery(plan: LogicalPlan) -> Subquery {
    Subquery {
        // DataFusion also lists the references of a lateral join to the tables of `plan` itself.
        outer_ref_columns: if is_uncorrelated(&plan) {
            Vec::new()
        } else {
            plan.all_out_ref_exprs()
        },
        subquery: Arc::new(plan),
        spans: Spans::new(),
    }
}

/// Returns the query of `expression`, if that is a scalar subquery with a check for a second row.
pub(super) fn find_scalar_query(expression: &Expr) -> Option<&LogicalPlan> {
    let [Expr::ScalarSubquery(subquery)] = InternalFunction::OnlyElement.match_call(expression)?
    else {
        return None;
    };
    // The binder has put an `array_agg`, and a projection of that, above the query.
    subquery.subquery.inputs().first()?.inputs().first().copied()
}

pub(super) fn build_exists(plan: LogicalPlan, is_negated: bool) -> Expr {
    Expr::Exists(Exists::new(build_subquery(plan), is_negated))
}

/// Simplifies each `ANY (query)` in `predicate` for which NULL has the same effect as false, to the
/// test for a match. That can become a semi-join, where the test for NULL compares all pairs of rows.
#[recursive::recursive]
pub(super) fn remove_null_tests(predicate: Expr) -> Expr {
    let is_boolean = |result: &Expr, value| result == &lit(ScalarValue::Boolean(value));
    match predicate {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
            binary_expr(remove_null_tests(*left), op, remove_null_tests(*right))
        }
        Expr::Case(Case { expr: None, mut when_then_expr, else_expr: Some(otherwise) })
            if is_boolean(&otherwise, Some(false))
                && matches!(&when_then_expr[..], [(has_match, first), (_, second)]
                    if matches!(**has_match, Expr::Exists(_))
                        && is_boolean(first, Some(true))
                        && is_boolean(second, None)) =>
        {
            *when_then_expr.swap_remove(0).0
        }
        other => other,
    }
}

impl Binder<'_> {
    pub(super) fn bind_exists(
        &self,
        query: &ast::Query,
        is_negated: bool,
        scope: &Scope,
    ) -> Result<Expr> {
        let mut query = Cow::Borrowed(query);
        if query.body.as_select().is_some_and(|select| select.projection.is_empty())
            && let ast::SetExpr::Select(select) = &mut *query.to_mut().body
        {
            let constant = ast::Expr::value(ast::Value::Boolean(true));
            select.projection.push(ast::SelectItem::UnnamedExpr(constant));
        }
        Ok(build_exists(self.bind_query(&query, scope)?.plan, is_negated))
    }

    pub(super) fn bind_scalar_subquery(&self, query: &ast::Query, scope: &Scope) -> Result<Typed> {
        let Relation { plan, columns } = self.bind_query(query, scope)?.apply_alias(None)?;
        let [column] = &columns[..] else {
            return fail(SqlState::SYNTAX_ERROR, "subquery must return only one column");
        };
        let result = self.select_scalar(plan, column.value.clone())?;
        if !self.returns_scales || result.sql_type != SqlType::RoundedNumeric {
            return Ok(result);
        }
        // A subquery has one column, so a second one returns the scale.
        let Relation { plan, columns } = self.bind_table_query(query, scope)?;
        Ok(result.select_scale(&columns[0].value, |scale| {
            // A second run could select another row. After an error, the scale stays unknown.
            if is_nondeterministic(&plan) {
                return build_unsupported_error("the scale of a nondeterministic subquery");
            }
            let Relation { plan, columns } =
                self.project_items(plan, vec![("scale".into(), Typed::new(scale, INTEGER))])?;
            Ok(self.select_scalar(plan, columns[0].value.clone())?.expression)
        }))
    }

    /// Returns the subquery of `column`, the only one of `plan`.
    fn select_scalar(&self, plan: LogicalPlan, column: Typed) -> Result<Typed> {
        let Typed { expression: value, sql_type, .. } = column;
        let is_correlated = !is_uncorrelated(&plan);
        // DataFusion turns a correlated subquery into a join only if it ends in an aggregate.
        let expression = match split_first_row(&plan)? {
            Some((input, order)) if is_correlated => {
                self.aggregate_subquery(input, first_value(value, order))?
            }
            // DataFusion checks the row count by its own bound too.
            _ if is_correlated && !(has_at_most_one_row(&plan) && plan.max_rows() == Some(1)) => {
                let rows = self.aggregate_subquery(plan, build_list_call(value))?;
                InternalFunction::OnlyElement.build_call(vec![rows], &sql_type.to_arrow())?
            }
            _ => Expr::ScalarSubquery(build_subquery(plan)),
        };
        Ok(Typed::new(expression, sql_type))
    }

    pub(super) fn aggregate_subquery(&self, input: LogicalPlan, aggregate: Expr) -> Result<Expr> {
        let builder = LogicalPlanBuilder::new(input).aggregate(Vec::<Expr>::new(), [aggregate])?;
        let result = Expr::Column(Column::from(builder.schema().qualified_field(0)))
            .alias(self.create_name("subquery"));
        Ok(Expr::ScalarSubquery(build_subquery(builder.project([result])?.build()?)))
    }

    pub(super) fn bind_in_subquery(
        &self,
        operand: &ast::Expr,
        query: &ast::Query,
        is_negated: bool,
        scope: &Scope,
    ) -> Result<Expr> {
        let Relation { plan, columns } = self.bind_query(query, scope)?.apply_alias(None)?;
        if matches!(operand, ast::Expr::Tuple(_)) || !is_simple_membership_test(&plan) {
            let is_member =
                self.bind_quantified_subquery(operand, Operator::Eq, query, false, scope)?;
            return Ok(if is_negated { !is_member } else { is_member });
        }
        let [column] = &columns[..] else {
            return fail(SqlState::SYNTAX_ERROR, "subquery has too many columns");
        };
        let (operand, keys) = self.build_comparable_keys(
            self.bind_expression(operand, scope)?,
            Operator::Eq,
            vec![column.value.clone()],
        )?;
        let plan = LogicalPlanBuilder::new(plan)
            .project(keys.into_iter().map(|key| key.alias(self.create_name("key"))))?
            .build()?;
        Ok(Expr::InSubquery(InSubquery::new(Box::new(operand), build_subquery(plan), is_negated)))
    }

    /// Binds `left operator ANY (query)`, or `ALL` if `is_all`, as two tests: whether a row
    /// decides the result, and whether the comparison with a row is NULL.
    pub(super) fn bind_quantified_subquery(
        &self,
        left: &ast::Expr,
        operator: Operator,
        query: &ast::Query,
        is_all: bool,
        scope: &Scope,
    ) -> Result<Expr> {
        let outer_scope = Scope { parent: Some(scope), ..Scope::default() };
        let fields = self.bind_row(left, scope)?;
        // An aggregate or a window function cannot move into the subquery.
        let has_window = |field: &Typed| !find_window_exprs([&field.expression]).is_empty();
        let has_call = |field: &Typed| contains_aggregate(&field.expression) || has_window(field);
        // ALL is the negation of an ANY.
        if let ([operand], Some(operator)) =
            (&fields[..], if is_all { operator.negate() } else { Some(operator) })
            && (has_call(operand) || operand.expression.is_volatile())
            && operator != Operator::Eq
        {
            let has_match = self.compare_with_extremes(operand, operator, query, scope)?;
            return Ok(if is_all { !has_match } else { has_match });
        }
        if fields.iter().any(|field| !has_call(field) && field.expression.is_volatile()) {
            return build_unsupported_error("a volatile function before IN with this subquery");
        }
        let anchor = scope.schema.and_then(|schema| schema.columns().into_iter().next());
        let mut window_operands = Vec::new();
        let bind_field = |(field, syntax): (Typed, &ast::Expr)| match has_call(&field) {
            false => self.bind_expression(syntax, &outer_scope),
            true if has_window(&field) => {
                let (definition, reference) = self.export_window_operand(field);
                window_operands.push(definition);
                Ok(reference)
            }
            true if field.expression.contains_outer() || anchor.is_none() => {
                build_unsupported_error("a correlated aggregate before IN with this subquery")
            }
            true => self.defer_to_outer_query(field, anchor.clone()),
        };
        let syntax =
            if let ast::Expr::Tuple(syntax) = left { syntax } else { std::slice::from_ref(left) };
        let left = fields.into_iter().zip(syntax).map(bind_field).collect::<Result<Vec<_>>>()?;
        let test_rows = |select_rows: fn(Expr) -> Expr| {
            let Relation { plan, columns } = self.bind_query(query, scope)?.apply_alias(None)?;
            let comparison = self.compare_rows(
                left.clone(),
                operator,
                columns.into_iter().map(|column| column.value).collect(),
            )?;
            // The fence keeps the comparison above the correlated conditions that guard its operands.
            let plan = if has_fallible_output(&plan) { limit_rows(plan, 0, None)? } else { plan };
            Result::<_>::Ok(build_exists(
                LogicalPlanBuilder::new(plan).filter(select_rows(comparison))?.build()?,
                false,
            ))
        };
        let is_decided = if is_all {
            test_rows(|comparison| !comparison)?
        } else {
            test_rows(|comparison| comparison)?
        };
        let results = vec![lit(!is_all), lit(ScalarValue::Boolean(None)), lit(is_all)];
        let result = build_case(vec![is_decided, test_rows(Expr::is_null)?], results, BOOLEAN);
        Ok(window_operands.into_iter().fold(result.expression, Expr::or))
    }

    /// Binds `operand operator ANY (query)`, for an inequality, as comparisons with the least and
    /// the greatest value of `query`.
    fn compare_with_extremes(
        &self,
        operand: &Typed,
        operator: Operator,
        query: &ast::Query,
        scope: &Scope,
    ) -> Result<Expr> {
        let summarize_query = |aggregate: fn(Expr) -> Expr| {
            let Relation { plan, columns } = self.bind_query(query, scope)?.apply_alias(None)?;
            let [column] = &columns[..] else {
                return fail(SqlState::SYNTAX_ERROR, "subquery has too many columns");
            };
            let (key, mut values) =
                self.build_comparable_keys(operand.clone(), operator, vec![column.value.clone()])?;
            Ok((key, self.aggregate_subquery(plan, aggregate(values.remove(0)))?))
        };
        let compare_with = |aggregate: fn(Expr) -> Expr| {
            summarize_query(aggregate).map(|(key, extreme)| binary_expr(key, operator, extreme))
        };
        let has_match = match operator {
            Operator::Lt | Operator::LtEq => compare_with(max)?,
            Operator::Gt | Operator::GtEq => compare_with(min)?,
            _ => compare_with(min)?.or(compare_with(max)?),
        };
        // `has_null` is NULL if `query` has no rows.
        let (key, has_null) = summarize_query(|value| bool_or(value.is_null()))?;
        let conditions = vec![has_match, has_null.clone().is_null(), has_null.or(key.is_null())];
        let results = [Some(true), Some(false), None, Some(false)]
            .map(|result| lit(ScalarValue::Boolean(result)));
        Ok(build_case(conditions, results.into(), BOOLEAN).expression)
    }
}

/// Returns the input and the order of a plan that ends in `[ORDER BY ...] LIMIT 1`.
fn split_first_row(plan: &LogicalPlan) -> Result<Option<(LogicalPlan, Vec<SortExpr>)>> {
    let LogicalPlan::Limit(limit) = skip_trimming(plan) else { return Ok(None) };
    if !matches!(
        (limit.get_skip_type()?, limit.get_fetch_type()?),
        (SkipType::Literal(0), FetchType::Literal(Some(1)))
    ) {
        return Ok(None);
    }
    Ok(Some(split_sort(&limit.input)))
}

/// Returns the input and the keys of the `ORDER BY` that `plan` ends in, or else `plan` itself.
pub(super) fn split_sort(plan: &LogicalPlan) -> (LogicalPlan, Vec<SortExpr>) {
    match skip_trimming(plan) {
        LogicalPlan::Sort(sort) => ((*sort.input).clone(), sort.expr.clone()),
        _ => (plan.clone(), Vec::new()),
    }
}

/// Skips the projection that removes the sort keys from the result of `plan`.
fn skip_trimming(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::Projection(projection)
            if projection.expr.iter().all(|output| output.try_as_col().is_some()) =>
        {
            &projection.input
        }
        _ => plan,
    }
}
