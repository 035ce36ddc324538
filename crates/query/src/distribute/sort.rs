//! `ORDER BY` and `LIMIT`: each task sorts or truncates its rows, and the coordinator merges them.

use std::sync::Arc;

use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{FetchType, Limit, SkipType, Sort};
use datafusion::physical_expr::{LexOrdering, create_physical_sort_exprs};
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;

use super::Distributor;
use super::fragment::{Fragment, Location};
use super::lowering::merge_threads;

/// One sort of this many rows costs less than a sort in each task and the merge of their runs.
const MAX_GATHERED_ROW_COUNT: f64 = 1000.0;

impl Distributor<'_> {
    /// Returns the sorted rows in one partition on the coordinator.
    pub(super) fn distribute_sort(&mut self, sort: &Sort, mut input: Fragment) -> Result<Fragment> {
        let expressions = create_physical_sort_exprs(
            &sort.expr,
            sort.input.schema(),
            self.environment.session.execution_props(),
            &PhysicalPlanningContext::default(),
        )?;
        let Some(ordering) = LexOrdering::new(expressions) else { return Ok(input) };
        input.evaluate_once();
        let sort_threads = |input: Fragment| {
            input.map_plan(|plan| {
                let operator =
                    SortExec::new(ordering.clone(), plan).with_preserve_partitioning(true);
                Ok(Arc::new(operator.with_fetch(sort.fetch)))
            })
        };
        if input.is_selective && input.estimate.row_count <= MAX_GATHERED_ROW_COUNT {
            if sort.fetch.is_some() && input.location != Location::Coordinator {
                // The estimate can be wrong, and a scan below this sort reads only its first rows.
                input = sort_threads(input)?;
            }
            input = self.gather_on_coordinator(input)?;
        }
        let mut runs = sort_threads(input)?;
        loop {
            if runs.get_thread_count() > 1 {
                let merge = SortPreservingMergeExec::new(ordering.clone(), runs.plan);
                runs.plan = Arc::new(merge.with_fetch(sort.fetch));
            }
            if runs.location == Location::Coordinator {
                return Ok(runs);
            }
            let location = match sort.fetch {
                Some(fetch) => {
                    self.limit_estimate(&mut runs, fetch);
                    self.choose_merge_location(&runs)
                }
                None => Location::Coordinator,
            };
            runs = self.forward_sorted_rows(runs, &ordering, location)?;
        }
    }

    /// Applies `limit` on the coordinator, after each task has dropped its surplus rows.
    pub(super) fn distribute_limit(
        &mut self,
        limit: &Limit,
        mut input: Fragment,
    ) -> Result<Fragment> {
        let (SkipType::Literal(skip), FetchType::Literal(fetch)) =
            (limit.get_skip_type()?, limit.get_fetch_type()?)
        else {
            return not_impl_err!("a LIMIT or OFFSET that is not a constant");
        };
        input.evaluate_once();
        if let Some(fetch) = fetch.filter(|_| input.location != Location::Coordinator) {
            input = truncate_rows(input, 0, Some(skip.saturating_add(fetch)));
            self.limit_estimate(&mut input, skip.saturating_add(fetch));
        }
        Ok(truncate_rows(self.gather_on_coordinator(input)?, skip, fetch))
    }

    fn limit_estimate(&self, fragment: &mut Fragment, task_row_count: usize) {
        let limit = task_row_count as f64 * self.count_tasks(&fragment.location) as f64;
        fragment.estimate.row_count = fragment.estimate.row_count.min(limit);
    }
}

fn truncate_rows(input: Fragment, skip: usize, fetch: Option<usize>) -> Fragment {
    let plan = Arc::new(GlobalLimitExec::new(merge_threads(input.plan), skip, fetch));
    Fragment { plan, ..input }
}
