//! Moves the conditions on the left input of a lateral join below that join.
//!
//! The domain of the join is a copy of that input, which the optimizer's filters do not reach. Without
//! the conditions, it would evaluate the subquery for excluded rows, and have comma joins as products.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Expr, Join, JoinType, Limit, LogicalPlan, Projection};

use super::decorrelation::needs_join;
use super::domain::{find_domain_source, list_outer_columns, treats_rows_separately};
use crate::optimizer::{add_filter, partition_at_fence};
use crate::shared_plans::count_unstable_nodes;
use crate::{is_barrier, is_fence};

/// The rewrite of one statement.
pub(super) struct LateralFilterPushdown {
    /// The unstable operators that have copies. Those must stay equal, and so get no outer condition.
    shared_nodes: HashMap<LogicalPlan, usize>,
}

impl LateralFilterPushdown {
    pub(super) fn new(statement: &LogicalPlan) -> Self {
        let mut shared_nodes = count_unstable_nodes(statement);
        shared_nodes.retain(|_, count| *count > 1);
        Self { shared_nodes }
    }

    /// Moves the conditions of `plan`, if it is a filter or a join, below the lateral joins in it.
    pub(super) fn rewrite_node(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        match plan {
            LogicalPlan::Filter(_) | LogicalPlan::Join(_) if plan.exists(is_domain_join)? => {
                self.push_conditions(plan, Vec::new())
            }
            _ => Ok(plan),
        }
    }

    /// Returns `plan` filtered by `conditions`. They follow its own conditions, which can guard them.
    #[recursive::recursive]
    fn push_conditions(&self, plan: LogicalPlan, mut conditions: Vec<Expr>) -> Result<LogicalPlan> {
        let pushed = match plan {
            LogicalPlan::Filter(filter) => {
                conditions.splice(..0, split_conjunction_owned(filter.predicate));
                let movable = take_movable(&mut conditions, filter.input.schema());
                self.push_conditions(Arc::unwrap_or_clone(filter.input), movable)?
            }
            LogicalPlan::Join(join)
                if matches!(join.join_type, JoinType::Inner | JoinType::Left) =>
            {
                self.push_into_join(join, &mut conditions)?
            }
            _ if conditions.is_empty() || !self.accepts_outer_conditions(&plan)? => plan,
            LogicalPlan::Projection(projection) => {
                self.push_into_projection(projection, &mut conditions)?
            }
            LogicalPlan::Limit(ref limit) if is_fence(&plan) && !is_barrier(&plan) => {
                let (stopped, others) = partition_at_fence(conjunction(conditions), &plan);
                conditions = split_conditions(stopped);
                let input = self
                    .push_conditions(LogicalPlan::clone(&limit.input), split_conditions(others))?;
                LogicalPlan::Limit(Limit { input: input.into(), ..limit.clone() })
            }
            _ => plan,
        };
        add_filter(pushed, conjunction(conditions))
    }

    /// Returns whether the subquery `plan` needs the conditions of the query above it, and may get them.
    fn accepts_outer_conditions(&self, plan: &LogicalPlan) -> Result<bool> {
        Ok(plan.exists(is_domain_join)?
            && !plan.expressions().iter().any(needs_join)
            && count_unstable_nodes(plan).keys().all(|node| !self.shared_nodes.contains_key(node)))
    }

    /// Leaves in `conditions` those that must stay above `join`.
    fn push_into_join(&self, mut join: Join, conditions: &mut Vec<Expr>) -> Result<LogicalPlan> {
        let (left_schema, is_lateral) = match &*join.right {
            LogicalPlan::Subquery(lateral) => {
                let mut columns = list_outer_columns(&lateral.subquery);
                columns.retain(|column| join.left.schema().has_column(column));
                (find_domain_source(&join.left, &columns).schema().clone(), true)
            }
            _ => (join.left.schema().clone(), false),
        };
        let mut left_conditions = Vec::new();
        if join.join_type == JoinType::Inner {
            let mut own = split_conditions(join.filter);
            left_conditions = take_movable(&mut own, &left_schema);
            if !is_lateral {
                let right_conditions = [&mut own, &mut *conditions]
                    .map(|conditions| take_movable(conditions, join.right.schema()));
                let right = Arc::unwrap_or_clone(join.right);
                join.right = self.push_conditions(right, right_conditions.concat())?.into();
            }
            join.filter = conjunction(own);
        }
        left_conditions.extend(take_movable(conditions, &left_schema));
        join.left = self.push_conditions(Arc::unwrap_or_clone(join.left), left_conditions)?.into();
        Ok(LogicalPlan::Join(join))
    }

    /// Leaves in `conditions` those that read a column that `projection` computes.
    fn push_into_projection(
        &self,
        mut projection: Projection,
        conditions: &mut Vec<Expr>,
    ) -> Result<LogicalPlan> {
        let find_source = |column: &_| {
            let output = &projection.expr[projection.schema.maybe_index_of_column(column)?];
            output.clone().unalias().try_as_col().cloned()
        };
        let replace_column = |part: Expr| match part.try_as_col().and_then(find_source) {
            Some(source) => Ok(Transformed::yes(Expr::Column(source))),
            None => Ok(Transformed::no(part)),
        };
        let movable = conditions.extract_if(.., |condition| {
            condition.column_refs().into_iter().all(|column| find_source(column).is_some())
        });
        let movable = movable.map(|condition| Ok(condition.transform_up(replace_column)?.data));
        let movable = movable.collect::<Result<_>>()?;
        projection.input =
            self.push_conditions(Arc::unwrap_or_clone(projection.input), movable)?.into();
        Ok(LogicalPlan::Projection(projection))
    }
}

fn split_conditions(predicate: Option<Expr>) -> Vec<Expr> {
    predicate.into_iter().flat_map(split_conjunction_owned).collect()
}

fn is_domain_join(plan: &LogicalPlan) -> Result<bool> {
    let LogicalPlan::Join(join) = plan else { return Ok(false) };
    let LogicalPlan::Subquery(lateral) = &*join.right else { return Ok(false) };
    Ok(join.join_type != JoinType::Inner || !treats_rows_separately(&lateral.subquery)?)
}

/// Removes and returns those of `conditions` that depend on nothing but columns of `schema`.
fn take_movable(conditions: &mut Vec<Expr>, schema: &DFSchema) -> Vec<Expr> {
    let is_movable = |condition: &mut Expr| {
        condition.any_column_refs()
            && condition.column_refs().iter().all(|column| schema.has_column(column))
            && !(condition.is_volatile() || condition.contains_outer() || needs_join(condition))
    };
    conditions.extract_if(.., is_movable).collect()
}
