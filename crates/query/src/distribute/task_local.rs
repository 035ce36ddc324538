//! Operators that each task applies to its own rows, as if they were all rows.

use datafusion::common::{Result, TableReference};
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};

use super::Distributor;
use super::fragment::{Fragment, Location};

/// The binder's aliases have no schema, so none is equal to the marker.
fn build_marker() -> TableReference {
    TableReference::partial("distribution", "task_local")
}

/// Makes each task run `plan`, which is a chain of unary operators above an aggregate, on the input
/// rows of that aggregate that the task has.
pub(crate) fn mark_task_local(plan: LogicalPlan) -> Result<LogicalPlan> {
    LogicalPlanBuilder::new(plan).alias(build_marker())?.build()
}

pub(super) fn is_task_local(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::SubqueryAlias(alias) if alias.alias == build_marker())
}

impl Distributor<'_> {
    /// Distributes a result of [`mark_task_local`], or an operator of its chain.
    pub(super) fn distribute_task_local(&mut self, plan: &LogicalPlan) -> Result<Fragment> {
        let mut input = match plan {
            LogicalPlan::Aggregate(aggregate) => self.distribute_node(&aggregate.input, &[])?,
            _ => self.distribute_task_local(plan.inputs()[0])?,
        };
        // No operator needs an exchange for rows that are all on the coordinator.
        let location = std::mem::replace(&mut input.location, Location::Coordinator);
        Ok(Fragment { location, split: None, ..self.apply_node(plan, vec![input], &[])? })
    }
}
