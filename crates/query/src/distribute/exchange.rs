//! Closing a stage, and reading its output in the next one.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::PhysicalExpr;
use itertools::Itertools;
use rumordb_execution::{ExchangeReadExec, Placement, Routing, Stage, StageIndex};

use super::Distributor;

use super::fragment::{Fragment, Location};
use super::region::StageWork;
use crate::estimate::Estimate;

impl Distributor<'_> {
    /// Returns the number of tasks at `location`.
    pub(super) fn count_tasks(&self, location: &Location) -> usize {
        match location {
            Location::Replicated | Location::Coordinator => 1,
            Location::Partitions(None) => self.environment.layout.partitions.len(),
            Location::Partitions(Some(partitions)) => partitions.len(),
            Location::Tasks(task_count) => *task_count,
        }
    }

    /// Returns whether `location` has one task, even if its partition list grows.
    pub(super) fn is_one_task(&self, location: &Location) -> bool {
        match location {
            Location::Partitions(_) => self.environment.layout.partitions.len() == 1,
            location => self.count_tasks(location) == 1,
        }
    }

    /// Returns where to process `byte_count` repartitioned bytes. A large input goes to the storage
    /// partitions, where it can meet stored tables without moving again.
    pub(super) fn choose_location(&self, byte_count: f64) -> Location {
        let environment = self.environment;
        // Fewer tasks run in one region, and so receive through only some of the links.
        let has_narrow_links = environment.compute_link_penalty(self.count_nodes()) > 1.0;
        let divisor = 2 * if has_narrow_links { environment.region_count } else { 1 };
        match (byte_count / environment.thresholds.bytes_per_task).ceil() as usize {
            0 | 1 => Location::Coordinator,
            count if count < environment.layout.partitions.len() / divisor => {
                Location::Tasks(count)
            }
            _ => Location::Partitions(None),
        }
    }

    /// Returns the number of threads for each task at `location` to process its part of
    /// `row_count`.
    pub(super) fn choose_thread_count(&self, row_count: f64, location: &Location) -> usize {
        let task_row_count = row_count / self.count_tasks(location) as f64;
        let thread_count = (task_row_count / self.environment.thresholds.rows_per_thread).ceil();
        (thread_count as usize).clamp(1, self.environment.thread_count.max(1))
    }

    /// Moves all rows to the coordinator, unless they are there.
    pub(super) fn gather_on_coordinator(&mut self, mut input: Fragment) -> Result<Fragment> {
        input.evaluate_once();
        if input.location == Location::Coordinator {
            return Ok(input);
        }
        self.forward_rows(input, Location::Coordinator)
    }

    /// Moves the output of each task to one task at `location`.
    pub(super) fn forward_rows(&mut self, input: Fragment, location: Location) -> Result<Fragment> {
        let thread_count = (self.choose_thread_count(input.estimate.row_count, &location))
            .min(self.count_tasks(&input.location));
        self.exchange_rows(input, Routing::Gather, location, thread_count)
    }

    /// Moves the sorted output of each task to an output partition of its own at `location`.
    pub(super) fn forward_sorted_rows(
        &mut self,
        input: Fragment,
        ordering: &LexOrdering,
        location: Location,
    ) -> Result<Fragment> {
        let run_count = self.count_tasks(&input.location).div_ceil(self.count_tasks(&location));
        let (schema, estimate) = (input.plan.schema(), input.estimate.clone());
        let stage = self.close_stage(input, Routing::Gather)?;
        let reader =
            ExchangeReadExec::new(stage, schema, run_count).with_ordering(ordering.clone());
        Ok(Fragment::new(Arc::new(reader), location, estimate))
    }

    /// Returns where the next level of a tree merges the small results of `input`'s tasks.
    pub(super) fn choose_merge_location(&self, input: &Fragment) -> Location {
        match self.count_tasks(&input.location) {
            count if count <= self.environment.thresholds.merge_fan_in => Location::Coordinator,
            count => Location::Tasks(count.isqrt().max(2)),
        }
    }

    /// Makes all rows of `input` available to each task of the stage that reads them.
    pub(super) fn broadcast_rows(&mut self, input: Fragment) -> Result<Fragment> {
        if input.location == Location::Replicated {
            return Ok(input);
        }
        self.exchange_rows(input, Routing::Broadcast, Location::Replicated, 1)
    }

    /// Moves rows with equal `keys` to one thread of one task at `location`.
    pub(super) fn shuffle_rows(
        &mut self,
        input: Fragment,
        keys: Vec<Arc<dyn PhysicalExpr>>,
        location: Location,
    ) -> Result<Fragment> {
        let thread_count = self.choose_thread_count(input.estimate.row_count, &location);
        self.exchange_rows(
            input,
            Routing::Hash { keys, heavy_hitters: None },
            location,
            thread_count,
        )
    }

    /// Moves the rows of each region that have equal `keys` to one thread of one task in that region.
    pub(super) fn shuffle_within_regions(
        &mut self,
        input: Fragment,
        keys: Vec<Arc<dyn PhysicalExpr>>,
    ) -> Result<Fragment> {
        let location = Location::Partitions(None);
        let thread_count = self.choose_thread_count(input.estimate.row_count, &location);
        self.exchange_rows(input, Routing::RegionalHash { keys }, location, thread_count)
    }

    /// Closes the stage of `input`, and returns the fragment that reads it at `location`.
    pub(super) fn exchange_rows(
        &mut self,
        input: Fragment,
        routing: Routing,
        location: Location,
        thread_count: usize,
    ) -> Result<Fragment> {
        let (schema, estimate) = (input.plan.schema(), input.estimate.clone());
        let stage = self.close_stage(input, routing)?;
        let reader = ExchangeReadExec::new(stage, schema, thread_count);
        Ok(Fragment::new(Arc::new(reader), location, estimate))
    }

    /// Adds `fragment` to the graph as a stage whose output follows `routing`.
    pub(super) fn close_stage(
        &mut self,
        fragment: Fragment,
        routing: Routing,
    ) -> Result<StageIndex> {
        self.stage_work.push(StageWork::new(&fragment));
        let placement = match fragment.location {
            Location::Replicated | Location::Coordinator => Placement::Coordinator,
            Location::Tasks(task_count) => Placement::Tasks(task_count),
            Location::Partitions(partitions) => Placement::Partitions {
                table_names: fragment.table_names.into_iter().unique().collect(),
                partitions,
                prefers_nearest: fragment.is_selective
                    || fragment.input_row_count < self.environment.thresholds.rows_per_thread,
                merges_partitions: fragment.is_selective,
            },
        };
        let lines = fragment.notes.into_iter().chain([describe_estimate(&fragment.estimate)]);
        let plan = self.optimize_stage(fragment.plan)?;
        self.stages.push(Stage {
            key_outputs: Vec::new(),
            combiner: None,
            plan,
            placement,
            routing,
            description: { lines }.join("\n"),
        });
        Ok(self.stages.len() - 1)
    }
}

fn describe_estimate(estimate: &Estimate) -> String {
    format!("estimated output: {:.0} rows", estimate.row_count)
}
