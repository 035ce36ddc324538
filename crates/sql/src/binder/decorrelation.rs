//! The rewrite of correlated subqueries into joins.
//!
//! DataFusion rewrites those whose correlation is one filter near the top. For any other, the
//! distinct values of the outer columns, the *domain*, are joined to the subquery's leaves and
//! carried up as extra columns through each operator. The subquery then computes the results of
//! all outer values at once, and a join on the domain returns them to the outer rows.

use std::collections::HashMap;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, NullEquality, Result};
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{
    conjunction, merge_schema, split_conjunction, split_conjunction_owned,
};
use datafusion::logical_expr::{
    BinaryExpr, Expr, Filter, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, Subquery,
    lit,
};
use itertools::Itertools;
use rumordb_types::SqlState;

use super::domain::{Domain, list_outer_columns};
use super::grouping::{refer_to_output, replace_subexpressions};
use super::inherited_order::limit_rows;
use super::lateral_filters::LateralFilterPushdown;
use super::outer_floats::append_columns;
use super::subquery_guards::guard_subqueries;
use super::tiny_floats::skip_tiny_products;
use super::{Binder, build_unsupported_error, fail};
use crate::fallibility::can_operation_fail;
use crate::functions::internal::InternalFunction;
use crate::optimizer::add_filter;
use crate::{check_planning_limits, has_volatile_expression, match_arithmetic, wrap_error};

const MAX_DECORRELATED_NODE_COUNT: usize = 5000;

impl Binder<'_> {
    /// Rewrites outer subqueries first, which turns the references of inner ones into simple ones.
    pub(super) fn decorrelate_plan(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        // A rewrite creates new names. The copies of a subplan share one, so that they stay equal.
        let mut replacements = HashMap::<LogicalPlan, LogicalPlan>::new();
        // A rewrite copies its outer input, so nested ones grow the plan exponentially.
        let mut node_count = 0;
        let filter_pushdown = LateralFilterPushdown::new(&plan);
        let rewritten = plan.transform_down_with_subqueries(|node| {
            check_planning_limits().map_err(wrap_error)?;
            node_count += 1;
            if node_count > MAX_DECORRELATED_NODE_COUNT {
                let message = format!("the subqueries expand to more than {MAX_DECORRELATED_NODE_COUNT} plan operators");
                return fail(SqlState::STATEMENT_TOO_COMPLEX, message);
            }
            let node = skip_tiny_products(filter_pushdown.rewrite_node(node)?)?;
            let is_lateral_join = matches!(&node, LogicalPlan::Join(join) if matches!(*join.right, LogicalPlan::Subquery(_)));
            let has_subquery = node.expressions().iter().any(has_subquery);
            if !is_lateral_join && !has_subquery && !node.contains_outer_reference() {
                return Ok(Transformed::yes(node));
            }
            if !replacements.contains_key(&node) {
                replacements.insert(node.clone(), self.decorrelate_node(node.clone())?);
            }
            Ok(Transformed::yes(replacements[&node].clone()))
        })?;
        Ok(rewritten.data)
    }

    fn decorrelate_node(&self, node: LogicalPlan) -> Result<LogicalPlan> {
        let node = guard_subqueries(node)?;
        match node {
            LogicalPlan::Join(join) if matches!(*join.right, LogicalPlan::Subquery(_)) => {
                self.rewrite_lateral_join(join)
            }
            LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)
                if node.expressions().iter().any(has_subquery) =>
            {
                self.project_subqueries(node)
            }
            _ if node.expressions().iter().any(needs_domain) => self.rewrite_operator(node),
            LogicalPlan::Filter(filter) if filter.predicate.contains_outer() => {
                self.rename_correlated_columns(filter)
            }
            _ => Ok(node),
        }
    }

    /// Gives unique names to the columns of the correlated conditions of `filter`. DataFusion drops
    /// their qualifiers, and would confuse the columns of two tables that have the same name.
    fn rename_correlated_columns(&self, filter: Filter) -> Result<LogicalPlan> {
        let schema = filter.input.schema();
        let (mut correlated, local): (Vec<_>, Vec<_>) =
            split_conjunction_owned(filter.predicate.clone())
                .into_iter()
                .partition(Expr::contains_outer);
        let is_ambiguous =
            |column: &&Column| schema.fields_with_unqualified_name(&column.name).len() > 1;
        let ambiguous =
            correlated.iter().flat_map(Expr::column_refs).filter(is_ambiguous).sorted().dedup();
        let ambiguous = ambiguous.cloned().map(Expr::Column).collect_vec();
        if ambiguous.is_empty() {
            return Ok(LogicalPlan::Filter(filter));
        }
        let aliases = ambiguous
            .iter()
            .map(|column| column.clone().alias(self.create_name("key")))
            .collect_vec();
        let replacements =
            ambiguous.into_iter().zip(aliases.iter().map(refer_to_output)).collect_vec();
        for condition in &mut correlated {
            replace_subexpressions(condition, &replacements, |_| Ok(()))?;
        }
        let columns = schema.columns().into_iter().map(Expr::Column);
        LogicalPlanBuilder::new_from_arc(filter.input.clone())
            .filter(conjunction(local).unwrap_or_else(|| lit(true)))?
            .project(columns.clone().chain(aliases))?
            .filter(conjunction(correlated).unwrap_or_else(|| lit(true)))?
            .project(columns)?
            .build()
    }

    /// Moves the subqueries of an aggregation or a window into a projection below it.
    fn project_subqueries(&self, node: LogicalPlan) -> Result<LogicalPlan> {
        let (input, name_preserver) = (node.inputs()[0].clone(), NamePreserver::new(&node));
        let mut outputs = input.schema().columns().into_iter().map(Expr::Column).collect_vec();
        let mut rewrite_expression = |expression: Expr| {
            let name = name_preserver.save(&expression);
            let rewritten = expression.transform_down(|part| {
                if find_subquery(&part).is_none()
                    && self.match_key_subquery(&input, &part).is_none()
                    && InternalFunction::GuardedSubquery.match_call(&part).is_none()
                {
                    return Ok(Transformed::no(part));
                }
                let column = Column::new_unqualified(self.create_name("subquery"));
                outputs.push(part.alias(&column.name));
                Ok(Transformed::yes(Expr::Column(column)))
            })?;
            Ok(name.restore(rewritten.data))
        };
        let expressions =
            node.expressions().into_iter().map(&mut rewrite_expression).collect::<Result<_>>()?;
        node.with_new_exprs(
            expressions,
            vec![LogicalPlanBuilder::new(input).project(outputs)?.build()?],
        )
    }

    fn rewrite_operator(&self, node: LogicalPlan) -> Result<LogicalPlan> {
        let output_columns = node.schema().columns().into_iter().map(Expr::Column).collect_vec();
        let (mut input, expressions) = match &node {
            // The other conditions join the tables of the input, and shrink the domain. Those
            // that refer to an outer query must stay on top, where DataFusion finds them.
            LogicalPlan::Filter(filter) => {
                let (late, early): (Vec<_>, Vec<_>) =
                    split_conjunction_owned(filter.predicate.clone()).into_iter().partition(
                        |condition| needs_domain(condition) || condition.contains_outer(),
                    );
                let input = LogicalPlanBuilder::new_from_arc(filter.input.clone())
                    .filter(conjunction(early).unwrap_or_else(|| lit(true)))?;
                (input.build()?, conjunction(late).into_iter().collect())
            }
            LogicalPlan::Projection(_) => (node.inputs()[0].clone(), node.expressions()),
            _ => {
                return build_unsupported_error(
                    "this kind of correlated subquery in a join condition or a sort key",
                );
            }
        };
        let is_volatile = |part: &Expr| {
            Ok(find_subquery(part)
                .is_some_and(|found| has_correlated_volatile_call(&found.subquery)))
        };
        let mut row_number = None;
        if expressions.iter().any(|expression| expression.exists(is_volatile).unwrap_or(true)) {
            (input, row_number) = self.identify_rows(input)?;
        }
        let (source, name_preserver) = (input.clone(), NamePreserver::new(&node));
        let mut values = HashMap::<_, Expr>::new();
        let mut join_part = |input: &mut LogicalPlan, part: Expr, guard: Option<&Expr>| {
            let Some(subquery) = find_complex_subquery(&part) else {
                return Ok(Transformed::no(part));
            };
            // `nullif` and `BETWEEN` repeat their operands.
            let key = (subquery.clone(), matches!(part, Expr::Exists(_)), guard.cloned());
            if !values.contains_key(&key) {
                let (plan, texts) =
                    self.encode_outer_floats(&subquery.subquery, source.schema())?;
                let mut source = add_filter(source.clone(), guard.cloned())?;
                // The guard becomes a join, below which the subquery's conditions must not move.
                if guard.is_some_and(has_subquery) {
                    source = limit_rows(source, 0, None)?;
                }
                let source = append_columns(source, &texts)?;
                let mut domain = Domain::new(self, &source, &plan);
                domain.outer_columns.extend(row_number.clone());
                let outer_rows = append_columns(std::mem::take(input), &texts)?;
                let value;
                (*input, value) = self.join_subquery(outer_rows, domain, &plan, key.1)?;
                values.insert(key.clone(), value);
            }
            let value = values[&key].clone();
            Result::<_>::Ok(Transformed::yes(match part {
                Expr::Exists(Exists { negated: true, .. }) => value.is_null(),
                Expr::Exists(_) => value.is_not_null(),
                _ => value,
            }))
        };
        let mut rewrite_expression = |expression: Expr| {
            let name = name_preserver.save(&expression);
            let expression = expression.transform_down(|part| {
                if let Some([subquery, guard]) = InternalFunction::GuardedSubquery.match_call(&part)
                {
                    return join_part(&mut input, subquery.clone(), Some(guard));
                }
                let Some((joined, value)) = self.join_key_subquery(&input, &part)? else {
                    return Ok(Transformed::no(part));
                };
                input = joined;
                Ok(Transformed::yes(value))
            })?;
            let rewritten =
                expression.data.transform_up(|part| join_part(&mut input, part, None))?;
            Ok(name.restore(rewritten.data))
        };
        let expressions =
            expressions.into_iter().map(&mut rewrite_expression).collect::<Result<_>>()?;
        LogicalPlanBuilder::new(node.with_new_exprs(expressions, vec![input])?)
            .project(output_columns)?
            .build()
    }

    /// Left-joins `input` to the one result, or the existence marker, of `subquery` for each of
    /// its rows. Returns the join and that column. `domain` is computed from the rows of `input`.
    fn join_subquery(
        &self,
        input: LogicalPlan,
        domain: Domain,
        subquery: &LogicalPlan,
        is_existence_test: bool,
    ) -> Result<(LogicalPlan, Expr)> {
        let (results, keys) = domain.push_into_plan(subquery)?;
        let output = match is_existence_test {
            true => lit(true),
            false => Expr::Column(subquery.schema().qualified_field(0).into()),
        };
        let value = Column::new_unqualified(self.create_name("subquery"));
        let outputs = keys.iter().cloned().map(Expr::Column).chain([output.alias(&value.name)]);
        let results = LogicalPlanBuilder::new(results).project(outputs)?;
        let results = if is_existence_test { results.distinct()? } else { results }.build()?;
        let joined = LogicalPlanBuilder::new(input).join_detailed(
            results,
            JoinType::Left,
            (domain.outer_columns, keys),
            None,
            NullEquality::NullEqualsNull,
        )?;
        Ok((joined.build()?, Expr::Column(value)))
    }

    /// Adds a column that differs in all rows of `input`, and returns it too. With that column in
    /// its domain, a subquery is evaluated for each row and not for each distinct value.
    fn identify_rows(&self, input: LogicalPlan) -> Result<(LogicalPlan, Option<Column>)> {
        let (numbered, number) = self.number_rows(input, Vec::new(), Vec::new())?;
        Ok((numbered, number.try_as_col().cloned()))
    }

    fn rewrite_lateral_join(&self, join: Join) -> Result<LogicalPlan> {
        let (LogicalPlan::Subquery(subquery), JoinType::Inner | JoinType::Left) =
            (&*join.right, join.join_type)
        else {
            return build_unsupported_error("LATERAL in a RIGHT or FULL join");
        };
        if join.join_type == JoinType::Inner
            && let Some(extended) = Domain::extend_rows(self, &join.left, &subquery.subquery)?
        {
            return extended.filter(join.filter.unwrap_or_else(|| lit(true)))?.build();
        }
        if let Some(joined) = self.join_lateral_by_key(&join, &subquery.subquery)? {
            return Ok(joined);
        }
        let (left, row_number) = match has_correlated_volatile_call(&subquery.subquery) {
            true => self.identify_rows(LogicalPlan::clone(&join.left))?,
            false => (LogicalPlan::clone(&join.left), None),
        };
        let (plan, texts) = self.encode_outer_floats(&subquery.subquery, left.schema())?;
        let left = append_columns(left, &texts)?;
        let mut domain = Domain::new(self, &left, &plan);
        domain.outer_columns.extend(row_number);
        let (right, keys) = domain.push_into_plan(&plan)?;
        let joined = LogicalPlanBuilder::new(left.clone()).join_detailed(
            right,
            join.join_type,
            (domain.outer_columns, keys),
            join.filter,
            NullEquality::NullEqualsNull,
        )?;
        joined.project(join.schema.columns().into_iter().map(Expr::Column))?.build()
    }
}

pub(crate) fn find_subquery(expression: &Expr) -> Option<&Subquery> {
    match expression {
        Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::ScalarSubquery(subquery) => Some(subquery),
        _ => None,
    }
}

/// Returns the columns of enclosing queries that the subqueries of `expression` refer to.
pub(super) fn list_subquery_columns(expression: &Expr) -> Vec<Column> {
    let mut columns = Vec::new();
    let _ = expression.apply(|part| {
        columns.extend(
            find_subquery(part).into_iter().flat_map(|found| list_outer_columns(&found.subquery)),
        );
        Ok(TreeNodeRecursion::Continue)
    });
    columns
}

pub(super) fn has_subquery(expression: &Expr) -> bool {
    expression.exists(|part| Ok(find_subquery(part).is_some())).unwrap_or_default()
}

/// Returns whether `expression` has a subquery other than an uncorrelated scalar one.
pub(crate) fn needs_join(expression: &Expr) -> bool {
    let is_joined = |part: &Expr| match part {
        Expr::ScalarSubquery(subquery) => !is_uncorrelated(&subquery.subquery),
        _ => find_subquery(part).is_some(),
    };
    expression.exists(|part| Ok(is_joined(part))).unwrap_or_default()
}

fn needs_domain(expression: &Expr) -> bool {
    expression.exists(|part| Ok(find_complex_subquery(part).is_some())).unwrap_or_default()
}

fn find_complex_subquery(expression: &Expr) -> Option<&Subquery> {
    match expression {
        Expr::Exists(Exists { subquery, .. }) => {
            (!is_simple_row_test(&subquery.subquery)).then_some(subquery)
        }
        Expr::ScalarSubquery(subquery) => {
            (!is_simple_aggregate(&subquery.subquery)).then_some(subquery)
        }
        _ => None,
    }
}

/// Returns whether DataFusion can rewrite `IN (plan)`. It mistakes any aggregation without keys in
/// `plan` for a correlated one.
pub(super) fn is_simple_membership_test(plan: &LogicalPlan) -> bool {
    is_simple_row_test(plan) && !has_grand_total(plan) && !has_fallible_output(plan)
}

/// Also searches the subqueries that are joined to `plan` before DataFusion rewrites the `IN`.
fn has_grand_total(plan: &LogicalPlan) -> bool {
    let tests_total = |part: &Expr| {
        let subquery = find_subquery(part)
            .filter(|_| !matches!(part, Expr::ScalarSubquery(_)))
            .or_else(|| find_complex_subquery(part));
        Ok(subquery.is_some_and(|subquery| has_grand_total(&subquery.subquery)))
    };
    let is_total = |node: &LogicalPlan| {
        Ok(matches!(node, LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty())
            || node
                .expressions()
                .iter()
                .any(|expression| expression.exists(tests_total).unwrap_or(true)))
    };
    plan.exists(is_total).unwrap_or(true)
}

/// Returns whether DataFusion can rewrite `EXISTS (plan)`.
fn is_simple_row_test(plan: &LogicalPlan) -> bool {
    match skip_projections(plan) {
        _ if has_correlated_volatile_call(plan) => false,
        LogicalPlan::Filter(filter) if is_uncorrelated(&filter.input) => {
            split_conjunction(&filter.predicate).into_iter().all(|condition| {
                !(has_correlated_subquery(condition, filter.input.schema())
                    || condition.contains_outer() && has_subquery(condition))
            })
        }
        other => is_uncorrelated(other),
    }
}

/// Returns whether DataFusion can rewrite the scalar subquery `plan`: an aggregate of the rows
/// that are equal to outer columns.
fn is_simple_aggregate(plan: &LogicalPlan) -> bool {
    let is_outer_equality = |condition: &Expr| match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            matches!(
                (&**left, &**right),
                (Expr::Column(_), Expr::OuterReferenceColumn(..))
                    | (Expr::OuterReferenceColumn(..), Expr::Column(_))
            )
        }
        _ => false,
    };
    match skip_projections(plan) {
        _ if has_correlated_volatile_call(plan) || has_fallible_output(plan) => false,
        LogicalPlan::Aggregate(aggregate)
            if aggregate.group_expr.is_empty()
                && !aggregate
                    .aggr_expr
                    .iter()
                    .any(|call| call.contains_outer() || needs_join(call))
                && let LogicalPlan::Filter(filter) = &*aggregate.input
                && is_simple_row_test(&aggregate.input) =>
        {
            split_conjunction(&filter.predicate)
                .into_iter()
                .all(|condition| !condition.contains_outer() || is_outer_equality(condition))
        }
        other => is_uncorrelated(other),
    }
}

/// Returns whether the subquery `plan` has a volatile call that must run anew for each outer row.
fn has_correlated_volatile_call(plan: &LogicalPlan) -> bool {
    use TreeNodeRecursion::{Continue, Stop};
    let search = plan.apply_with_subqueries(|node| {
        Ok(if has_volatile_expression(node) && !is_uncorrelated(node) { Stop } else { Continue })
    });
    matches!(search, Ok(Stop)) && !is_uncorrelated(plan)
}

/// Returns whether an expression above the correlated filter of the subquery `plan` can fail.
/// DataFusion's rewrite would also evaluate it for the rows that match no outer row.
pub(super) fn has_fallible_output(plan: &LogicalPlan) -> bool {
    let (LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_)) = plan else { return false };
    let input = plan.inputs()[0];
    has_fallible_output(input)
        || !list_fallible_operations(plan).is_empty() && !is_uncorrelated(input)
}

/// Returns whether `expression` is a subquery with a domain, for some values of which it can fail.
pub(super) fn has_fallible_domain(expression: &Expr) -> bool {
    find_complex_subquery(expression).is_some_and(|found| can_subquery_fail(&found.subquery))
}

/// Returns whether the subquery `plan` can fail for some outer rows and succeed for others.
pub(super) fn can_subquery_fail(plan: &LogicalPlan) -> bool {
    use TreeNodeRecursion::{Continue, Stop};
    let search = plan.apply_with_subqueries(|node| {
        let is_correlated = |operation: &Expr| {
            operation.contains_outer()
                || needs_join(operation)
                || !node.inputs().into_iter().all(is_uncorrelated)
        };
        Ok(if list_fallible_operations(node).iter().any(is_correlated) { Stop } else { Continue })
    });
    !matches!(search, Ok(Continue)) && !is_uncorrelated(plan)
}

/// Returns the outermost operations that can fail in the expressions of the root of `plan`.
pub(super) fn list_fallible_operations(plan: &LogicalPlan) -> Vec<Expr> {
    let (inputs, mut operations) = (plan.inputs(), Vec::new());
    let schema = merge_schema(&inputs);
    let _ = plan.apply_expressions(|expression| {
        expression.apply(|part| {
            if !can_operation_fail(part, &schema)
                || inputs.first().is_some_and(|input| is_average(part, input))
            {
                return Ok(TreeNodeRecursion::Continue);
            }
            operations.push(part.clone());
            Ok(TreeNodeRecursion::Jump)
        })
    });
    operations
}

/// Returns whether `expression` divides a sum of the aggregate `input` by the count of the same values.
/// That cannot fail, because the sum is NULL if the count is 0.
fn is_average(expression: &Expr, input: &LogicalPlan) -> bool {
    let LogicalPlan::Aggregate(aggregate) = input else { return false };
    let ((Some((dividend, Operator::Divide, divisor)), _) | (_, Some([dividend, divisor, ..]))) =
        (match_arithmetic(expression), InternalFunction::Quotient.match_call(expression))
    else {
        return false;
    };
    let find_call = |operand: &Expr, name: &str| {
        let index = input.schema().maybe_index_of_column(remove_casts(operand).try_as_col()?)?;
        match aggregate
            .aggr_expr
            .get(index.checked_sub(aggregate.group_expr_len().ok()?)?)?
            .clone()
            .unalias()
        {
            Expr::AggregateFunction(call) if call.func.name() == name => {
                Some((remove_casts(&call.params.args[0]).clone(), call.params.filter))
            }
            _ => None,
        }
    };
    find_call(dividend, "sum").is_some_and(|summed| Some(summed) == find_call(divisor, "count"))
}

fn remove_casts(expression: &Expr) -> &Expr {
    match (expression, InternalFunction::Cast.match_call(expression)) {
        (Expr::Cast(cast), _) => remove_casts(&cast.expr),
        (_, Some([operand, ..])) => remove_casts(operand),
        _ => expression,
    }
}

/// Skips the projections that refer to no outer column.
fn skip_projections(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::Projection(projection)
            if !projection.expr.iter().any(|output| {
                output.contains_outer()
                    || has_correlated_subquery(output, &merge_schema(&plan.inputs()))
            }) =>
        {
            skip_projections(&projection.input)
        }
        _ => plan,
    }
}

/// Returns whether `expression` has a subquery that refers to a column beyond `schema`.
fn has_correlated_subquery(expression: &Expr, schema: &DFSchema) -> bool {
    let is_correlated = |subquery: &Subquery| {
        !list_outer_columns(&subquery.subquery).iter().all(|column| schema.has_column(column))
    };
    expression.exists(|part| Ok(find_subquery(part).is_some_and(is_correlated))).unwrap_or_default()
}

pub(crate) fn is_uncorrelated(plan: &LogicalPlan) -> bool {
    list_outer_columns(plan).is_empty()
}
