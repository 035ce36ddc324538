//! Windows of which the query keeps only the first rows, as in `WHERE row_number <= 3`.
//!
//! A [`RankFilterExec`] drops most other rows before the sort, and before the shuffle if that reduces
//! the rows. A rank depends only on the rows before it, so the ranks of the first rows stay the same.

use std::num::NonZeroU16;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, SortExpr, Window};
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::WindowExpr;
use itertools::Itertools;
use rumordb_execution::RankFilterExec;

use super::Distributor;
use super::fragment::Fragment;
use super::window::find_window_call;
use crate::estimate::estimate_group_count;

/// Inserting a key takes time in proportion to the limit.
const MAX_LIMIT: u16 = 2000;
/// The filter runs if it is estimated to keep at most this fraction of the rows.
const MAX_KEPT_FRACTION: f64 = 0.6;

/// If `plan` is a filter or a limited sort that needs only the first rows of each partition of the
/// window operator below it, returns that operator and the highest rank of those rows.
pub(crate) fn find_rank_limit(plan: &LogicalPlan) -> Option<(&Window, NonZeroU16)> {
    let (LogicalPlan::Filter(_) | LogicalPlan::Sort(_)) = plan else { return None };
    let input = plan.inputs()[0];
    let mut window_plan = input;
    while let LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) = window_plan {
        window_plan = window_plan.inputs()[0];
    }
    let LogicalPlan::Window(window) = window_plan else { return None };
    let calls = window.window_expr.iter().map(find_window_call).collect::<Option<Vec<_>>>()?;
    let (partition_keys, sort_keys) = calls
        .iter()
        .map(|call| (&call.params.partition_by, &call.params.order_by))
        .all_equal_value()
        .ok()?;
    if sort_keys.is_empty()
        || !calls.iter().all(|call| ["dense_rank", "rank", "row_number"].contains(&call.fun.name()))
    {
        return None;
    }
    let is_rank = |expression: &Expr| {
        let source = trace_column(expression, input)
            .and_then(|column| window.schema.maybe_index_of_column(column.try_as_col()?));
        source.is_some_and(|index| index >= window.input.schema().fields().len())
    };
    let find_bound = |condition: &Expr| {
        let Expr::BinaryExpr(BinaryExpr {
            left,
            op: Operator::Eq | Operator::Lt | Operator::LtEq,
            right,
        }) = condition
        else {
            return None;
        };
        let bound =
            right.as_literal().filter(|bound| bound.data_type().is_integer() && is_rank(left))?;
        if let ScalarValue::UInt16(bound) = bound.cast_to(&DataType::UInt16).ok()? {
            bound
        } else {
            None
        }
    };
    let limit = match plan {
        LogicalPlan::Filter(filter) => {
            split_conjunction(&filter.predicate).into_iter().find_map(find_bound)?
        }
        LogicalPlan::Sort(sort) => {
            let trace_key = |key: &SortExpr| Some(key.with_expr(trace_column(&key.expr, input)?));
            let leading_keys = sort.expr.iter().map_while(trace_key).collect_vec();
            let is_in_rank_order = sort.expr[0].asc && is_rank(&sort.expr[0].expr)
                || partition_keys.is_empty() && leading_keys.starts_with(sort_keys);
            sort.fetch.filter(|_| is_in_rank_order)?.try_into().ok()?
        }
        _ => return None,
    };
    Some((window, NonZeroU16::new(limit).filter(|_| limit <= MAX_LIMIT)?))
}

/// Returns the column below the projections of `plan` that `expression` repeats.
fn trace_column(expression: &Expr, plan: &LogicalPlan) -> Option<Expr> {
    match (expression, plan) {
        (Expr::Alias(alias), _) => trace_column(&alias.expr, plan),
        // Only a rank is unsigned.
        (Expr::Cast(cast), _) if *cast.field.data_type() == DataType::Int64 => {
            let (_, field) =
                plan.schema().qualified_field_from_column(cast.expr.try_as_col()?).ok()?;
            trace_column(&cast.expr, plan).filter(|_| *field.data_type() == DataType::UInt64)
        }
        (Expr::Column(column), LogicalPlan::Projection(projection)) => trace_column(
            &projection.expr[projection.schema.maybe_index_of_column(column)?],
            &projection.input,
        ),
        (Expr::Column(_), LogicalPlan::Window(_)) => Some(expression.clone()),
        _ => None,
    }
}

impl Distributor<'_> {
    /// Filters `input` if `window`, whose first function is `function`, has a rank limit. The rows of
    /// one window partition are in `thread_count` threads of all tasks together.
    pub(super) fn apply_rank_limit(
        &self,
        window: &Window,
        function: &dyn WindowExpr,
        mut input: Fragment,
        thread_count: usize,
    ) -> Result<Fragment> {
        let ordering = LexOrdering::new(function.order_by().to_vec());
        let Some((&limit, ordering)) =
            self.rank_limits.get(&std::ptr::from_ref(window)).zip(ordering)
        else {
            return Ok(input);
        };
        let calls = window.window_expr.iter().filter_map(find_window_call).collect_vec();
        let keys = input
            .estimate
            .estimate_expressions(&calls[0].params.partition_by, window.input.schema());
        let thread_row_count = input.estimate.row_count / thread_count as f64;
        let kept_fraction = estimate_group_count(&keys, thread_row_count) * f64::from(limit.get())
            / thread_row_count;
        if kept_fraction > MAX_KEPT_FRACTION || input.plan.is::<RankFilterExec>() {
            return Ok(input);
        }
        input.estimate = input.estimate.sample_rows(kept_fraction);
        let (partition_keys, is_dense) = (
            function.partition_by().to_vec(),
            calls.iter().any(|call| call.fun.name() == "dense_rank"),
        );
        input.map_plan(|input| {
            Ok(Arc::new(RankFilterExec { input, partition_keys, ordering, limit, is_dense }))
        })
    }
}
