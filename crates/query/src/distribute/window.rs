//! Window functions: the rows of each `PARTITION BY` value meet in one thread of one task.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{Expr, Window};
use datafusion::physical_expr::{LexOrdering, PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{
    BoundedWindowAggExec, WindowAggExec, get_ordered_partition_by_indices,
};
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode};
use datafusion::physical_planner::create_window_expr;
use itertools::Itertools;

use super::Distributor;
use super::fragment::{Fragment, HashSplit, Location};
use super::lowering::{find_key_column, split_among_threads};

impl Distributor<'_> {
    pub(super) fn distribute_window(
        &mut self,
        window: &Window,
        input: Fragment,
    ) -> Result<Fragment> {
        let properties = self.environment.session.execution_props();
        let context = PhysicalPlanningContext::default();
        let functions: Vec<_> = (window.window_expr.iter())
            .map(|function| create_window_expr(function, &window.schema, properties, &context))
            .try_collect()?;
        let partition_keys = functions[0].partition_by().to_vec();
        let thread_count = self.count_tasks(&input.location) * input.get_thread_count();
        let input = match self.environment.settings.combiner && thread_count > 1 {
            true => self.apply_rank_limit(window, functions[0].as_ref(), input, thread_count)?,
            false => input,
        };
        let input = self.colocate_window_partitions(window, input)?;
        self.apply_rank_limit(window, functions[0].as_ref(), input, 1)?.map_plan(|plan| {
            let operator: Arc<dyn ExecutionPlan> =
                if functions.iter().all(|function| function.uses_bounded_memory()) {
                    let mode = InputOrderMode::Sorted;
                    Arc::new(BoundedWindowAggExec::try_new(functions, plan, mode, true)?)
                } else {
                    Arc::new(WindowAggExec::try_new(functions, plan, true)?)
                };
            sort_window_input(operator, &partition_keys)
        })
    }

    fn colocate_window_partitions(
        &mut self,
        window: &Window,
        mut input: Fragment,
    ) -> Result<Fragment> {
        let schema = window.input.schema();
        let keys = list_common_partition_keys(&window.window_expr);
        let key_columns = keys.iter().map(|key| find_key_column(key, schema)).collect_vec();
        let keys = self.lower_expressions(keys, schema)?;
        input.evaluate_once();
        match input.find_split_within(&key_columns) {
            Some(split) if split.is_split_among_threads => return Ok(input),
            None if !self.is_one_task(&input.location) => {
                let location = self.choose_location(input.estimate.get_byte_count());
                if !keys.is_empty() && location != Location::Coordinator {
                    let shuffled = self.shuffle_rows(input, keys, location)?;
                    return Ok(Fragment {
                        split: HashSplit::from_columns(&key_columns, true),
                        ..shuffled
                    });
                }
                input = self.gather_on_coordinator(input)?;
            }
            _ => {}
        }
        if let Some(split) = &mut input.split {
            split.is_split_among_threads = false;
        }
        let thread_count = input.get_thread_count();
        input.map_plan(|plan| split_among_threads(plan, keys, thread_count))
    }
}

/// Sorts the input of the window `operator`, so that it is known to be ordered by `partition_keys`.
fn sort_window_input(
    operator: Arc<dyn ExecutionPlan>,
    partition_keys: &[Arc<dyn PhysicalExpr>],
) -> Result<Arc<dyn ExecutionPlan>> {
    let Some(requirements) = operator.required_input_ordering().pop().flatten() else {
        return Ok(operator);
    };
    let build_sort = |ordering| -> Arc<dyn ExecutionPlan> {
        Arc::new(
            SortExec::new(ordering, operator.children()[0].clone())
                .with_preserve_partitioning(true),
        )
    };
    let ordering = LexOrdering::from(requirements.into_single());
    let mut sort = build_sort(ordering.clone());
    if get_ordered_partition_by_indices(partition_keys, &sort)?.len() < partition_keys.len() {
        // An input that is ordered by a unique first key satisfies the sort, which then declares no
        // order of the other keys. The opposite direction is a real sort, and groups rows as well.
        let reverse_key = |key: PhysicalSortExpr| match partition_keys.contains(&key.expr) {
            true => PhysicalSortExpr::new(key.expr, !key.options),
            false => key,
        };
        sort = LexOrdering::new(ordering.into_iter().map(reverse_key)).map_or(sort, build_sort);
    }
    replace_children_if_necessary(operator, vec![sort])
}

/// Returns the `PARTITION BY` expressions that all `functions` share.
pub(super) fn list_common_partition_keys(functions: &[Expr]) -> Vec<&Expr> {
    let mut keys = functions.first().map_or(&[][..], get_partition_keys).iter().collect_vec();
    keys.retain(|key| functions.iter().all(|function| get_partition_keys(function).contains(key)));
    keys
}

fn get_partition_keys(function: &Expr) -> &[Expr] {
    find_window_call(function).map_or(&[], |call| &call.params.partition_by)
}

/// Returns the call that `expression` is, or is an alias of.
pub(crate) fn find_window_call(expression: &Expr) -> Option<&WindowFunction> {
    match expression {
        Expr::Alias(alias) => find_window_call(&alias.expr),
        Expr::WindowFunction(call) => Some(call),
        _ => None,
    }
}
