//! Sorts each input whose required order DataFusion can no longer prove after its own rules.
//!
//! For example, DataFusion pushes a sort into the inputs of a union, and then derives a shorter
//! order for the union if those inputs have different constant or equal columns.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::sorts::sort::SortExec;

#[derive(Debug)]
pub(super) struct RestoreRequiredOrder;

impl PhysicalOptimizerRule for RestoreRequiredOrder {
    fn name(&self) -> &str {
        "restore_required_order"
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(plan.transform_up(sort_unordered_inputs)?.data)
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn sort_unordered_inputs(
    operator: Arc<dyn ExecutionPlan>,
) -> Result<Transformed<Arc<dyn ExecutionPlan>>> {
    let mut inputs: Vec<_> = operator.children().into_iter().cloned().collect();
    let mut is_changed = false;
    for (input, requirements) in inputs.iter_mut().zip(operator.required_input_ordering()) {
        if let Some(required) = requirements.map(|alternatives| alternatives.into_single())
            && !input.properties().eq_properties.ordering_satisfy_requirement(required.clone())?
        {
            let sort = SortExec::new(required.into(), input.clone());
            *input = Arc::new(sort.with_preserve_partitioning(true));
            is_changed = true;
        }
    }
    Ok(Transformed::new_transformed(replace_children_if_necessary(operator, inputs)?, is_changed))
}
