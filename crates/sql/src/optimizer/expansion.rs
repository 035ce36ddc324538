//! Bounds the expressions that rules build by substituting the definitions of columns.
//!
//! In a chain of subqueries that each use a column twice, as `x + x AS x` does, the substitution has
//! an exponential size. Many rules substitute, so the chain is divided by fences that none of them passes.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::{Expr, Limit, LogicalPlan, lit};

use super::is_fence;
use crate::binder::is_uncorrelated;

/// The operations that substitution may add to one expression.
const MAX_ADDED_SIZE: usize = 5000;

/// Returns the operations of `expression` after its simplification, if each column has `measure_column`.
#[recursive::recursive]
pub(crate) fn measure_expansion(
    expression: &Expr,
    measure_column: &dyn Fn(&Column) -> usize,
) -> usize {
    let (mut size, mut operand_size) = (1usize, 0);
    let _ = expression.apply_children(|operand| {
        operand_size = measure_expansion(operand, measure_column);
        size = size.saturating_add(operand_size);
        Ok(TreeNodeRecursion::Continue)
    });
    match expression {
        Expr::Literal(..) => 0,
        Expr::Alias(_) => operand_size,
        Expr::Column(column) => measure_column(column),
        // It becomes a `CASE` that has each operand but the last twice.
        Expr::ScalarFunction(call) if call.name() == "coalesce" => {
            size.saturating_add(size - operand_size)
        }
        _ => size,
    }
}

/// Returns whether the root of `plan` is a fence of [`divide_expanding_chains`]. Only its `skip` is NULL.
pub(super) fn is_expansion_fence(plan: &LogicalPlan) -> bool {
    is_fence(plan)
        && matches!(plan, LogicalPlan::Limit(Limit { skip: Some(skip), .. })
            if skip.as_literal().is_some_and(ScalarValue::is_null))
}

/// Adds a fence below each operator whose expressions would grow by more than [`MAX_ADDED_SIZE`].
pub(crate) fn divide_expanding_chains(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(divide_chain(plan)?.0.data)
}

/// Also returns the expanded size of each column of the result.
#[recursive::recursive]
fn divide_chain(plan: LogicalPlan) -> Result<(Transformed<LogicalPlan>, Vec<usize>)> {
    let mut input_sizes = Vec::new();
    let plan = plan.map_subqueries(|subquery| Ok(divide_chain(subquery)?.0))?;
    let mut plan = plan.transform_data(|plan| {
        plan.map_children(|input| {
            let (input, sizes) = divide_chain(input)?;
            input_sizes.push(sizes);
            Ok(input)
        })
    })?;
    let is_expanding = |expression: &Expr| {
        measure_over_inputs(expression, &plan.data, &input_sizes)
            > measure_expansion(expression, &|_| 1).saturating_add(MAX_ADDED_SIZE)
    };
    if input_sizes.iter().flatten().any(|&size| size > 1)
        && plan.data.expressions().iter().any(is_expanding)
    {
        plan = Transformed::yes(plan.data.map_children(add_fence)?.data);
        input_sizes.iter_mut().for_each(|sizes| sizes.fill(1));
    }
    let sizes = derive_column_sizes(&plan.data, &input_sizes);
    Ok((plan, sizes))
}

fn add_fence(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    // Other steps expect these directly below their consumer, and pull no outer reference past a fence.
    if matches!(plan, LogicalPlan::Sort(_) | LogicalPlan::Window(_)) || !is_uncorrelated(&plan) {
        return plan.map_children(add_fence);
    }
    let skip = Some(Box::new(lit(ScalarValue::Int64(None))));
    Ok(Transformed::yes(LogicalPlan::Limit(Limit { skip, fetch: None, input: Arc::new(plan) })))
}

/// Returns the expanded size of each column of `plan`, as if it had no fences.
#[recursive::recursive]
pub(super) fn list_column_sizes(plan: &LogicalPlan) -> Vec<usize> {
    derive_column_sizes(plan, &Vec::from_iter(plan.inputs().into_iter().map(list_column_sizes)))
}

fn derive_column_sizes(plan: &LogicalPlan, input_sizes: &[Vec<usize>]) -> Vec<usize> {
    let measure_output = |output: &Expr| measure_over_inputs(output, plan, input_sizes);
    let measure_column = |index: usize| match plan {
        LogicalPlan::Projection(projection) => projection.expr.get(index).map(measure_output),
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.get(index).map(measure_output),
        LogicalPlan::Join(_) => {
            Some(measure_output(&Expr::Column(plan.schema().qualified_field(index).into())))
        }
        _ => input_sizes.iter().filter_map(|sizes| sizes.get(index).copied()).max(),
    };
    (0..plan.schema().fields().len())
        .map(|index| measure_column(index).unwrap_or(1).max(1))
        .collect()
}

/// Measures `expression` of `plan`, the columns of whose inputs have `input_sizes`.
fn measure_over_inputs(expression: &Expr, plan: &LogicalPlan, input_sizes: &[Vec<usize>]) -> usize {
    let inputs = plan.inputs();
    measure_expansion(expression, &|column| {
        let find_size = |(input, sizes): (&&LogicalPlan, &Vec<usize>)| {
            sizes.get(input.schema().maybe_index_of_column(column)?).copied()
        };
        inputs.iter().zip(input_sizes).find_map(find_size).unwrap_or(1)
    })
}
