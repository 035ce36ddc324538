//! Makes the copies of a subplan return the same rows.
//!
//! The binder copies a common table expression for each reference, and the outer input of some
//! correlated subqueries. That is wrong for an operator whose result is random or depends on the
//! order of its input. [`crate::tie_breaking`] gives a total order to window functions and to
//! positional aggregates. Any other such operator runs only once.

use std::collections::HashMap;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, RecursiveQuery,
};
use rumordb_types::SqlError;

use crate::binder::is_uncorrelated;
use crate::{has_volatile_expression, is_fence, wrap_error};

/// `materialize` runs a plan and returns a scan of its rows, or the plan if it cannot run by itself.
pub fn stabilize_shared_plans(
    plan: LogicalPlan,
    materialize: &dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    let mut counts = count_unstable_nodes(&plan);
    counts.retain(|node, count| *count > 1 && must_run_once(node));
    if counts.is_empty() {
        return Ok(plan);
    }
    plan.apply_with_subqueries(reject_unstable_copies)?;
    let replacements = counts.into_keys().map(|node| (node, None)).collect();
    let mut stabilizer = Stabilizer { materialize, replacements, row_limits: HashMap::new() };
    stabilizer.collect_row_limits(&plan, None)?;
    Ok(stabilizer.rewrite_node(plan)?.data)
}

/// Returns how many scans in the recursive term of `query` read its work table.
pub fn count_work_table_scans(query: &RecursiveQuery) -> usize {
    count_scans(&query.recursive_term, &query.name)
}

fn count_scans(plan: &LogicalPlan, table_name: &str) -> usize {
    let mut count = 0;
    let _ = plan.apply_with_subqueries(|node| {
        count += usize::from(
            matches!(node, LogicalPlan::TableScan(scan) if scan.table_name.table() == table_name),
        );
        Ok(TreeNodeRecursion::Continue)
    });
    count
}

/// Fails if the recursive term of `node` has copies of an operator that must run once in each iteration.
fn reject_unstable_copies(node: &LogicalPlan) -> Result<TreeNodeRecursion> {
    if let LogicalPlan::RecursiveQuery(query) = node
        && count_unstable_nodes(&query.recursive_term).iter().any(|(part, count)| {
            *count > 1 && must_run_once(part) && count_scans(part, &query.name) > 0
        })
    {
        return Err(wrap_error(SqlError::unsupported(
            "a second use of rows that a recursive term computes with LIMIT, a volatile function or a floating-point aggregate",
        )));
    }
    Ok(TreeNodeRecursion::Continue)
}

/// Returns the aggregate that has one group for each row of `plan`, with only projections above it.
pub fn find_root_aggregate(plan: &LogicalPlan) -> Option<&Aggregate> {
    match plan {
        LogicalPlan::Aggregate(aggregate) => Some(aggregate),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            find_root_aggregate(plan.inputs()[0])
        }
        _ if is_fence(plan) => find_root_aggregate(plan.inputs()[0]),
        _ => None,
    }
}

/// Returns whether two runs of `plan` on the same rows can return different rows.
pub fn is_nondeterministic(plan: &LogicalPlan) -> bool {
    !count_unstable_nodes(plan).is_empty()
}

/// Returns whether the root of `plan` can compute different results from the same rows.
pub(crate) fn is_unstable_node(plan: &LogicalPlan) -> bool {
    must_run_once(plan) || has_positional_call(plan)
}

/// Returns whether `plan` or one of its subqueries calls a function such as `random()`.
pub(crate) fn has_volatile_call(plan: &LogicalPlan) -> bool {
    use TreeNodeRecursion::{Continue, Stop};
    let search = plan.apply_with_subqueries(|node| {
        Ok(if has_volatile_expression(node) { Stop } else { Continue })
    });
    !matches!(search, Ok(Continue))
}

/// Counts the copies of each unstable operator.
pub(crate) fn count_unstable_nodes(plan: &LogicalPlan) -> HashMap<LogicalPlan, usize> {
    let mut counts = HashMap::new();
    let _ = plan.apply_with_subqueries(|node| {
        if is_unstable_node(node) {
            *counts.entry(node.clone()).or_default() += 1;
        }
        Ok(TreeNodeRecursion::Continue)
    });
    counts
}

struct Stabilizer<'a> {
    materialize: &'a dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
    /// Each unstable node that has copies, with its replacement once that is known.
    replacements: HashMap<LogicalPlan, Option<LogicalPlan>>,
    /// For those that read a recursion, which may be endless, the most rows that each reader fetches.
    row_limits: HashMap<LogicalPlan, Vec<Option<usize>>>,
}

impl Stabilizer<'_> {
    /// Fills `row_limits` for `node`, of which at most `row_limit` rows are fetched, and its inputs.
    #[recursive::recursive]
    fn collect_row_limits(&mut self, node: &LogicalPlan, row_limit: Option<usize>) -> Result<()> {
        if self.replacements.contains_key(node)
            && node.exists(|part| Ok(matches!(part, LogicalPlan::RecursiveQuery(_))))?
            && is_uncorrelated(node)
        {
            let row_limits = self.row_limits.entry(node.clone()).or_default();
            row_limits.push(row_limit);
            // All copies of `node` together are one reader of its inputs.
            if row_limits.len() > 1 {
                return Ok(());
            }
        }
        let input_limit = match node {
            LogicalPlan::Limit(_) if !is_fence(node) => {
                let skip_count = node.skip()?.unwrap_or(0);
                node.fetch()?.map(|fetch_count| fetch_count.saturating_add(skip_count))
            }
            // A later copy can fetch more rows.
            _ if self.replacements.contains_key(node) => None,
            LogicalPlan::Limit(_) | LogicalPlan::Projection(_) => row_limit,
            _ => None,
        };
        node.apply_subqueries(|subquery| {
            self.collect_row_limits(subquery, None).map(|()| TreeNodeRecursion::Continue)
        })?;
        node.inputs().into_iter().try_for_each(|input| self.collect_row_limits(input, input_limit))
    }

    #[recursive::recursive]
    fn rewrite_node(&mut self, node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        let original = match self.replacements.get(&node) {
            Some(Some(replacement)) => return Ok(Transformed::yes(replacement.clone())),
            entry => entry.map(|_| node.clone()),
        };
        let rewritten = node
            .map_subqueries(|subquery| self.rewrite_node(subquery))?
            .transform_data(|node| node.map_children(|input| self.rewrite_node(input)))?;
        let Some(original) = original else { return Ok(rewritten) };
        let row_limits = self.row_limits.get(&original).map_or(&[None, None][..], Vec::as_slice);
        let row_limit =
            row_limits.iter().try_fold(0, |highest, limit| Some(highest.max((*limit)?)));
        let replacement = match rewritten.data {
            node if !is_uncorrelated(&node) || row_limits.len() == 1 => node,
            node if row_limit.is_some() => {
                (self.materialize)(LogicalPlanBuilder::new(node).limit(0, row_limit)?.build()?)?
            }
            node if is_unbounded(&node) => {
                return Err(wrap_error(SqlError::unsupported(
                    "a second reference to an endless and volatile recursion without a LIMIT directly above each",
                )));
            }
            node => (self.materialize)(node)?,
        };
        self.replacements.insert(original, Some(replacement.clone()));
        Ok(Transformed::yes(replacement))
    }
}

/// Returns whether `plan` reads a recursion without a termination condition, and has no limit above it.
#[recursive::recursive]
fn is_unbounded(plan: &LogicalPlan) -> bool {
    let can_remove_rows = |node: &LogicalPlan| {
        use LogicalPlan::{Projection, SubqueryAlias, TableScan};
        Ok(!matches!(node, Projection(_) | SubqueryAlias(_) | TableScan(_)))
    };
    match plan {
        LogicalPlan::Limit(limit) if limit.fetch.is_some() && !is_fence(plan) => false,
        LogicalPlan::RecursiveQuery(query) => {
            !query.is_distinct && !query.recursive_term.exists(can_remove_rows).unwrap_or(true)
        }
        _ => plan.inputs().into_iter().any(is_unbounded),
    }
}

/// Returns whether the aggregate function `name` in `node` rounds floats in the order of its input.
pub(crate) fn depends_on_float_order(name: &str, arguments: &[Expr], node: &LogicalPlan) -> bool {
    let is_float = |argument: &Expr| {
        argument.get_type(node.inputs()[0].schema()).is_ok_and(|found| found.is_floating())
    };
    !matches!(name, "array_agg" | "count" | "grouping" | "max" | "min")
        && arguments.iter().any(is_float)
}

pub(crate) fn must_run_once(node: &LogicalPlan) -> bool {
    let is_unstable = |expression: &Expr| match expression {
        Expr::AggregateFunction(call) => {
            depends_on_float_order(call.func.name(), &call.params.args, node)
        }
        _ => expression.is_volatile_node(),
    };
    matches!(node, LogicalPlan::Limit(_)) && !is_fence(node)
        // An operator in the recursive term cannot run by itself.
        || matches!(node, LogicalPlan::RecursiveQuery(query) if has_volatile_call(&query.recursive_term))
        || node
            .expressions()
            .iter()
            .any(|expression| expression.exists(|part| Ok(is_unstable(part))).unwrap_or_default())
}

/// Returns whether `call` lists its input values, or selects one, by their positions. The binder
/// sorts the values of a `DISTINCT` call.
pub(crate) fn is_positional_aggregate(call: &AggregateFunction) -> bool {
    matches!(call.func.name(), "array_agg" | "first_value" | "string_agg") && !call.params.distinct
}

fn has_positional_call(node: &LogicalPlan) -> bool {
    let is_positional = |part: &Expr| {
        Ok(matches!(part, Expr::AggregateFunction(call) if is_positional_aggregate(call)))
    };
    match node {
        LogicalPlan::Aggregate(aggregate) => {
            aggregate.aggr_expr.iter().any(|call| call.exists(is_positional).unwrap_or(true))
        }
        _ => matches!(node, LogicalPlan::Window(_)),
    }
}
