//! `GROUP BY`, in one of three ways.
//!
//! - Local: the rows of each group are already in one task.
//! - Combined: each task reduces its rows to one state per group, and the states move. Few groups
//!   merge through a tree on the coordinator; many are repartitioned by hash.
//! - Raw: the rows move by the hash of the group key, because a combiner would not reduce them.
//!
//! The links between regions are the narrowest. If many tasks of a region have rows of one group,
//! those are combined within the region first, unless [`super::region`] splits the keys among the regions.
//!
//! Raw rows of skewed groups would overload a node. They are combined first, or, with
//! `rumordb.combiner = off`, spread evenly over the nodes and aggregated there in two phases.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::utils::powerset;
use datafusion::logical_expr::{Aggregate, Expr, GroupingSet};
use datafusion::physical_expr::aggregate::{AggregateFunctionExpr, LoweredAggregateBuilder};
use datafusion::physical_expr::expressions::{Column, lit};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};
use itertools::Itertools;
use rumordb_execution::{Routing, has_variable_size};
use rumordb_fusion::FusedScanNode;
use rumordb_sql::remove_presorted_keys;

use super::Distributor;
use super::fragment::{Fragment, HashSplit, Location};
use super::lowering::{
    PhysicalExpressions, find_key_column, merge_threads, sort_input, split_among_threads,
};
use super::preferred_split::ShuffleKey;
use crate::estimate::{ColumnEstimate, Estimate, estimate_combined_row_count};

/// A combiner runs if it is estimated to leave at most this fraction of the rows.
const MAX_COMBINED_FRACTION: f64 = 0.7;
/// The same for a regional combiner. The next stage is sized for this fraction, because a merged
/// state can be larger than each of its parts.
const MAX_REGIONAL_FRACTION: f64 = 0.5;
/// Relays merge the groups if all of them fit in this fraction of one task's bytes.
const MAX_RELAYED_FRACTION: f64 = 0.25;
/// If the threads of a fused scan have at most this many groups together, sending them costs less than
/// the operators that would merge them in their task.
const MAX_UNMERGED_GROUP_COUNT: f64 = 1024.0;

/// The physical form of one logical aggregate, from which each of its phases is built.
struct Aggregation {
    group_by: PhysicalGroupBy,
    functions: Vec<Arc<AggregateFunctionExpr>>,
    filters: Vec<Option<Arc<dyn PhysicalExpr>>>,
    input_schema: SchemaRef,
    /// For each expression in the key of every group, the input column that it repeats.
    key_columns: Vec<Option<usize>>,
    /// The one key by which the last exchange hashes, or `None` for all keys.
    shuffle_key: Option<ShuffleKey>,
}

impl Distributor<'_> {
    pub(super) fn distribute_aggregate(
        &mut self,
        aggregate: &Aggregate,
        mut input: Fragment,
        output: &mut Estimate,
        preferred_columns: &[usize],
    ) -> Result<Fragment> {
        let mut aggregation = self.lower_aggregate(aggregate, input.plan.schema())?;
        input.evaluate_once();
        let keys = input.estimate.estimate_group_keys(aggregate);
        let row_count = input.estimate.row_count;
        let combined_row_count =
            estimate_combined_row_count(&keys, row_count, self.count_tasks(&input.location));
        let is_reducing =
            is_reduced_by_combiner(&keys, row_count, self.count_tasks(&input.location));
        if self.is_one_task(&input.location)
            || input.find_split_within(&aggregation.key_columns).is_some()
        {
            return aggregation.aggregate_within_tasks(input, is_reducing);
        }
        let has_key = !aggregation.key_columns.is_empty();
        if aggregation.is_order_sensitive() && !has_key {
            return aggregation.aggregate_within_tasks(self.gather_on_coordinator(input)?, false);
        }
        let location = self.choose_location(input.estimate.get_byte_count());
        aggregation.shuffle_key = self.choose_shuffle_key(aggregate, &input, preferred_columns);
        if let Some(key) = &aggregation.shuffle_key {
            let column = &mut output.columns[key.index];
            column.partition_distinct_count =
                column.distinct_count / self.count_tasks(&location) as f64;
        }
        // The groups of a fused scan are already combined. Only few of them gain from a merge tree.
        let is_combined =
            FusedScanNode::from_plan(&aggregate.input).is_some_and(FusedScanNode::is_combined);
        let is_skewed = !is_combined
            && self.environment.is_skewed(&keys, row_count, self.count_tasks(&location));
        let uses_combiner = match is_combined {
            true => self.fits_merge_tree(&input, output),
            false => self.environment.settings.combiner && is_reducing,
        };
        if is_combined
            && !uses_combiner
            && has_key
            && !aggregation.is_order_sensitive()
            && self.is_reduced_within_regions(&input, output)
        {
            let rows = self.shuffle_within_regions(input, aggregation.group_by.input_exprs())?;
            let states =
                rows.map_plan(|plan| aggregation.build_phase(AggregateMode::Partial, plan))?;
            return self.merge_regional_states(&aggregation, states);
        }
        if aggregation.is_order_sensitive() || (has_key && !uses_combiner && !is_skewed) {
            return self.aggregate_raw_rows(&aggregation, input, location);
        }
        let mut note = "combiner";
        if has_key && !self.environment.settings.combiner {
            let routing = Routing::SaltedHash { keys: aggregation.group_by.input_exprs() };
            let thread_count = self.choose_thread_count(row_count, &location);
            input = self.exchange_rows(input, routing, location, thread_count)?;
            note = "partial aggregate of raw rows, which were spread evenly because the groups are skewed";
        }
        let task_row_count = row_count / self.count_tasks(&input.location) as f64;
        let has_few_groups = is_combined
            && task_row_count * input.get_thread_count() as f64 <= MAX_UNMERGED_GROUP_COUNT
            && self.environment.settings.combiner;
        let states = match has_few_groups && aggregation.has_state_rows()? {
            true => Fragment { split: None, ..input },
            false => aggregation.combine_rows(input)?,
        };
        let mut states = states.add_note(note);
        states.estimate = Estimate { row_count: combined_row_count, ..output.clone() };
        self.merge_states(&aggregation, states, output)
    }

    fn aggregate_raw_rows(
        &mut self,
        aggregation: &Aggregation,
        input: Fragment,
        location: Location,
    ) -> Result<Fragment> {
        let rows = self.shuffle_rows(
            input,
            aggregation.select_shuffle_keys(
                aggregation.group_by.input_exprs(),
                &aggregation.input_schema,
            )?,
            location,
        )?;
        let rows =
            rows.map_plan(|plan| aggregation.build_phase(AggregateMode::SinglePartitioned, plan))?;
        Ok(Fragment { split: aggregation.get_shuffled_split(), ..rows }
            .add_note("aggregate of raw rows"))
    }

    /// Merges the `states` of all tasks into the `output` rows.
    fn merge_states(
        &mut self,
        aggregation: &Aggregation,
        mut states: Fragment,
        output: &Estimate,
    ) -> Result<Fragment> {
        let keys = aggregation.list_state_keys();
        if !keys.is_empty() && !self.fits_merge_tree(&states, output) {
            if self.is_reduced_within_regions(&states, output) {
                let states = self.shuffle_within_regions(states, keys)?;
                return self.merge_regional_states(aggregation, states);
            }
            return self.merge_by_hash(aggregation, states);
        }
        if self.fits_relays(&states, output) {
            let states = states.add_note("merged by relays in each region");
            let states = self.exchange_rows(states, Routing::Gather, Location::Coordinator, 1)?;
            let combiner =
                aggregation.build_phase(AggregateMode::PartialReduce, states.plan.clone())?;
            self.stages.last_mut().expect("the exchange has closed a stage").combiner =
                Some(combiner);
            return states.map_plan(|plan| aggregation.build_phase(AggregateMode::Final, plan));
        }
        loop {
            let location = self.choose_merge_location(&states);
            let is_last_level = location == Location::Coordinator;
            let mode =
                if is_last_level { AggregateMode::Final } else { AggregateMode::PartialReduce };
            let row_limit = output.row_count * self.count_tasks(&location) as f64;
            states = self.forward_rows(states, location)?;
            states = states.map_plan(|plan| aggregation.build_phase(mode, merge_threads(plan)))?;
            states.estimate.row_count = states.estimate.row_count.min(row_limit);
            if is_last_level {
                return Ok(states);
            }
        }
    }

    /// Reduces `states`, which were shuffled within regions, and merges them into the final rows.
    fn merge_regional_states(
        &mut self,
        aggregation: &Aggregation,
        states: Fragment,
    ) -> Result<Fragment> {
        let mut states =
            states.map_plan(|plan| aggregation.build_phase(AggregateMode::PartialReduce, plan))?;
        states.estimate.row_count *= MAX_REGIONAL_FRACTION;
        self.merge_by_hash(aggregation, states.add_note("regional combiner"))
    }

    fn merge_by_hash(&mut self, aggregation: &Aggregation, states: Fragment) -> Result<Fragment> {
        let location = self.choose_location(states.estimate.get_byte_count());
        let keys = aggregation
            .select_shuffle_keys(aggregation.list_state_keys(), &states.plan.schema())?;
        let states = self.shuffle_rows(states, keys, location)?;
        let rows = states
            .map_plan(|plan| aggregation.build_phase(AggregateMode::FinalPartitioned, plan))?;
        Ok(Fragment { split: aggregation.get_shuffled_split(), ..rows })
    }

    /// Returns whether a regional combiner saves more traffic between regions than its stage costs.
    fn is_reduced_within_regions(&self, input: &Fragment, output: &Estimate) -> bool {
        let (layout, thresholds) = (&self.environment.layout, self.environment.thresholds);
        let region_count = self.environment.region_count;
        input.location == Location::Partitions(None)
            && region_count > 1
            && layout.partitions.len() > thresholds.merge_fan_in
            && input.estimate.get_byte_count()
                > thresholds.bytes_per_task * layout.partitions.len() as f64
            && output.row_count * region_count as f64
                <= MAX_REGIONAL_FRACTION * input.estimate.row_count
            && !self.is_split_expected(input)
    }

    /// Returns whether one task can merge what its producers in a tree have of the `output` groups.
    fn fits_merge_tree(&self, states: &Fragment, output: &Estimate) -> bool {
        let thresholds = self.environment.thresholds;
        let producer_count = self.count_tasks(&states.location).min(thresholds.merge_fan_in);
        let byte_count =
            states.estimate.get_byte_count().min(output.get_byte_count() * producer_count as f64);
        byte_count <= thresholds.bytes_per_task || self.fits_relays(states, output)
    }

    /// Returns whether the relays that start the many tasks of `states` should also merge them, which
    /// needs no further stage.
    fn fits_relays(&self, states: &Fragment, output: &Estimate) -> bool {
        let thresholds = self.environment.thresholds;
        self.count_tasks(&states.location) > thresholds.merge_fan_in
            && output.get_byte_count() <= MAX_RELAYED_FRACTION * thresholds.bytes_per_task
    }

    fn lower_aggregate(
        &self,
        aggregate: &Aggregate,
        input_schema: SchemaRef,
    ) -> Result<Aggregation> {
        let schema = aggregate.input.schema();
        let properties = self.environment.session.execution_props();
        let context = PhysicalPlanningContext::default();
        let (mut functions, mut filters) = (Vec::new(), Vec::new());
        for call in &aggregate.aggr_expr {
            let lowered =
                LoweredAggregateBuilder::new(call, schema, &input_schema, properties, &context)
                    .build()?;
            functions.push(lowered.aggregate);
            filters.push(lowered.filter);
        }
        let names = || aggregate.schema.fields().iter().map(|field| field.name().clone());
        let (group_by, key_columns) = if let [Expr::GroupingSet(grouping)] =
            &aggregate.group_expr[..]
        {
            let keys = grouping.distinct_expr();
            let expressions = self.lower_expressions(keys.iter().copied(), schema)?;
            let build_null = |key: &Arc<dyn PhysicalExpr>| -> Result<_> {
                Ok(lit(ScalarValue::try_from(key.data_type(&input_schema)?)?))
            };
            let nulls: PhysicalExpressions = expressions.iter().map(build_null).try_collect()?;
            let build_mask = |set: Vec<&Expr>| keys.iter().map(|key| !set.contains(key)).collect();
            let group_by = PhysicalGroupBy::new(
                expressions.into_iter().zip(names()).collect(),
                nulls.into_iter().zip(names()).collect(),
                list_grouping_sets(grouping)?.into_iter().map(build_mask).collect(),
                true,
            );
            (group_by, Vec::new())
        } else {
            let expressions = self.lower_expressions(&aggregate.group_expr, schema)?;
            let group_by = match expressions.len() {
                0 => PhysicalGroupBy::new(Vec::new(), Vec::new(), Vec::new(), false),
                _ => PhysicalGroupBy::new_single(expressions.into_iter().zip(names()).collect()),
            };
            (
                group_by,
                aggregate.group_expr.iter().map(|key| find_key_column(key, schema)).collect(),
            )
        };
        Ok(Aggregation {
            group_by,
            functions,
            filters,
            input_schema,
            key_columns,
            shuffle_key: None,
        })
    }
}

impl Aggregation {
    /// Computes the final rows of `input`, in which each group is within one task.
    fn aggregate_within_tasks(&self, mut input: Fragment, is_reducing: bool) -> Result<Fragment> {
        let thread_count = input.get_thread_count();
        let split = input.split.take().and_then(|split| split.map_columns(&self.key_columns));
        let is_split = split.as_ref().is_some_and(|split| split.is_split_among_threads);
        input.split = split;
        input.map_plan(|plan| {
            if thread_count == 1 || is_split {
                self.build_phase(AggregateMode::SinglePartitioned, plan)
            } else if self.is_order_sensitive()
                || !(is_reducing
                    || self.key_columns.is_empty()
                    || self.drops_variable_values(&plan)?)
            {
                let mut keys = self.group_by.input_exprs();
                keys.truncate(self.key_columns.len());
                let rows = split_among_threads(plan, keys, thread_count)?;
                self.build_phase(AggregateMode::SinglePartitioned, rows)
            } else {
                let states = self.build_phase(AggregateMode::Partial, plan)?;
                let states = split_among_threads(states, self.list_state_keys(), thread_count)?;
                self.build_phase(AggregateMode::FinalPartitioned, states)
            }
        })
    }

    /// Returns whether `input` has values of any size, and its states have none. A repartition collects
    /// thousands of rows in a batch, whatever their size.
    fn drops_variable_values(&self, input: &Arc<dyn ExecutionPlan>) -> Result<bool> {
        let has_variable_values = |plan: &Arc<dyn ExecutionPlan>| {
            plan.schema().fields().iter().any(|field| has_variable_size(field.data_type()))
        };
        Ok(has_variable_values(input)
            && !has_variable_values(&self.build_phase(AggregateMode::Partial, input.clone())?))
    }

    /// Returns whether each input row is already the state of a group: its keys, and then one operand for
    /// each function, whose state is that of a single value. Without a key, a relay that merges no row would
    /// return NULL in a column that cannot be NULL.
    fn has_state_rows(&self) -> Result<bool> {
        let (keys, fields) = (self.group_by.expr(), self.input_schema.fields());
        let is_column = |operand: &Arc<dyn PhysicalExpr>, index| {
            operand.downcast_ref::<Column>().is_some_and(|column| column.index() == index)
        };
        let mut has_states =
            self.group_by.is_single()
                && !keys.is_empty()
                && fields.len() == keys.len() + self.functions.len()
                && self.filters.iter().all(Option::is_none)
                && keys.iter().zip(fields).enumerate().all(|(index, ((key, name), field))| {
                    is_column(key, index) && name == field.name()
                });
        for (function, index) in self.functions.iter().zip(keys.len()..) {
            has_states = has_states
                && ["sum", "min", "max"].contains(&function.fun().name())
                && !function.is_distinct()
                // Without keys, a relay that has no rows returns a state of NULLs.
                && (!keys.is_empty() || fields[index].is_nullable())
                && matches!(&function.expressions()[..], [operand] if is_column(operand, index))
                && matches!(&function.state_fields()?[..],
                    [state] if state.data_type() == fields[index].data_type());
        }
        Ok(has_states)
    }

    /// Reduces the rows of each task of `input` to one state per group.
    ///
    /// The partial phase passes rows through once it finds that it does not reduce them.
    fn combine_rows(&self, mut input: Fragment) -> Result<Fragment> {
        let thread_count = input.get_thread_count();
        let is_reduced = input.is_selective && thread_count == 1;
        input.split = None;
        input.map_plan(|plan| {
            let states = self.build_phase(AggregateMode::Partial, plan)?;
            if is_reduced || self.group_by.is_true_no_grouping() {
                return Ok(states);
            }
            let states = split_among_threads(states, self.list_state_keys(), thread_count)?;
            self.build_phase(AggregateMode::PartialReduce, states)
        })
    }

    fn build_phase(
        &self,
        mode: AggregateMode,
        input: Arc<dyn ExecutionPlan>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let reads_rows = matches!(mode, AggregateMode::Partial | AggregateMode::SinglePartitioned);
        let mode = match mode {
            AggregateMode::SinglePartitioned if self.key_columns.is_empty() => {
                AggregateMode::Single
            }
            AggregateMode::FinalPartitioned if self.group_by.is_true_no_grouping() => {
                AggregateMode::Final
            }
            _ => mode,
        };
        let (group_by, filters) = match reads_rows {
            true => (self.group_by.clone(), self.filters.clone()),
            false => (self.group_by.as_final(), vec![None; self.filters.len()]),
        };
        let (functions, schema) = (self.functions.clone(), self.input_schema.clone());
        let phase =
            Arc::new(AggregateExec::try_new(mode, group_by, functions, filters, input, schema)?);
        match self.is_order_sensitive() {
            true => Ok(remove_presorted_keys(sort_input(phase)?)?.data),
            false => Ok(phase),
        }
    }

    /// Returns whether a function has an `ORDER BY` that requires its rows in that order.
    fn is_order_sensitive(&self) -> bool {
        self.functions.iter().any(|function| !function.order_bys().is_empty())
    }

    /// Returns the columns of a state row that identify its group.
    fn list_state_keys(&self) -> PhysicalExpressions {
        self.group_by.output_exprs()
    }

    /// Returns the values by which the last exchange hashes, given all `keys` over `schema`.
    fn select_shuffle_keys(
        &self,
        keys: PhysicalExpressions,
        schema: &SchemaRef,
    ) -> Result<PhysicalExpressions> {
        match &self.shuffle_key {
            Some(key) => Ok(vec![key.build_expression(&keys, schema)?]),
            None => Ok(keys),
        }
    }

    /// Returns the split of the final rows after the last exchange.
    fn get_shuffled_split(&self) -> Option<HashSplit> {
        let columns = match &self.shuffle_key {
            Some(key) => vec![key.get_split_column()],
            None => (0..self.group_by.num_group_exprs()).map(Some).collect(),
        };
        HashSplit::from_columns(&columns, true)
    }
}

/// Returns whether a combiner by `keys` pays for `row_count` rows in `task_count` tasks.
pub(crate) fn is_reduced_by_combiner(
    keys: &[ColumnEstimate],
    row_count: f64,
    task_count: usize,
) -> bool {
    estimate_combined_row_count(keys, row_count, task_count) <= MAX_COMBINED_FRACTION * row_count
}

/// Returns the expressions of each set that `grouping` stands for.
pub(crate) fn list_grouping_sets(grouping: &GroupingSet) -> Result<Vec<Vec<&Expr>>> {
    Ok(match grouping {
        GroupingSet::GroupingSets(sets) => sets.iter().map(|set| set.iter().collect()).collect(),
        GroupingSet::Rollup(keys) => {
            (0..=keys.len()).map(|length| keys[..length].iter().collect()).collect()
        }
        GroupingSet::Cube(keys) => powerset(keys)?,
    })
}
