//! Large grouping sets as a `UNION ALL` of one plain aggregate for each set.
//!
//! One operator for all sets repeats each input row for every set, and collects the values of a
//! `DISTINCT` call on one node. Instead, a set merges the groups of a finer set where its functions
//! allow that, and otherwise reads the input again.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::count::count;
use datafusion::logical_expr::{
    Aggregate, Expr, LogicalPlan, LogicalPlanBuilder, Union, ident, lit,
};
use itertools::Itertools;

use super::two_level::{SimpleCall, restore_columns};
use super::{RewriteContext, separate_distinct_counts};
use crate::distribute::list_grouping_sets;
use crate::estimate::{estimate_group_count, estimate_plan};

const MAX_SET_COUNT: usize = 16;
/// The groups or distinct values must fill this many threads.
const MIN_THREAD_LOAD: f64 = 4.0;

pub(super) fn separate_grouping_sets(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|node| match &node {
        LogicalPlan::Aggregate(aggregate)
            if let Some(union) = rewrite_aggregate(aggregate, context)? =>
        {
            Ok(Transformed::yes(union))
        }
        _ => Ok(Transformed::no(node)),
    })
}

fn rewrite_aggregate(
    aggregate: &Aggregate,
    context: &RewriteContext,
) -> Result<Option<LogicalPlan>> {
    let [Expr::GroupingSet(grouping)] = &aggregate.group_expr[..] else { return Ok(None) };
    let keys = grouping.distinct_expr();
    // As in DataFusion's grouping id, a mask has a bit for each key that its set lacks.
    let build_mask = |set: &Vec<&Expr>| {
        keys.iter().fold(0_u64, |mask, key| mask << 1 | u64::from(!set.contains(key)))
    };
    let masks = list_grouping_sets(grouping)?.iter().map(build_mask).sorted().collect_vec();
    let calls = aggregate.aggr_expr.iter().filter_map(SimpleCall::parse).collect_vec();
    let distinct_calls = calls.iter().filter(|call| call.call.params.distinct).collect_vec();
    let is_mergeable = calls.len() == aggregate.aggr_expr.len() && distinct_calls.is_empty();
    let input = estimate_plan(&aggregate.input, context.environment.tables);
    let values = match is_mergeable {
        true => input.estimate_group_keys(aggregate),
        false => {
            let arguments = distinct_calls.iter().map(|call| call.argument);
            input.estimate_expressions(arguments, aggregate.input.schema())
        }
    };
    let min_value_count = MIN_THREAD_LOAD * context.environment.thresholds.rows_per_thread;
    if !(2..=MAX_SET_COUNT).contains(&masks.len())
        || !masks.iter().all_unique()
        || keys.len() > u64::BITS as usize
        || estimate_group_count(&values, input.row_count) < min_value_count
    {
        return Ok(None);
    }
    let outputs = keys.iter().copied().chain(&aggregate.aggr_expr).cloned().collect_vec();
    let names = outputs.iter().map(|_| context.generate_name("set")).collect_vec();
    let (key_names, call_names) = names.split_at(keys.len());
    let merges =
        calls.iter().zip(call_names).map(|(call, name)| call.merge_partials(ident(name)).function);
    let merged_outputs = key_names.iter().map(ident).chain(merges).collect_vec();
    let has_output =
        |mask: u64, index: usize| index >= keys.len() || mask >> (keys.len() - 1 - index) & 1 == 0;
    let aggregate_set = |mask: u64, input: &LogicalPlan, outputs: &[Expr]| {
        let indices = (0..outputs.len()).filter(|&index| has_output(mask, index));
        let mut keys = indices
            .map(|index| outputs[index].clone().unalias().alias(&names[index]))
            .collect_vec();
        let calls = keys.split_off(keys.len() - call_names.len());
        // An aggregate needs an output.
        let calls =
            calls.into_iter().pad_using(usize::from(keys.is_empty()), |_| count(lit(1_i64)));
        Aggregate::try_new(Arc::new(input.clone()), keys, calls.collect())
            .map(LogicalPlan::Aggregate)
    };
    let mut sources = vec![match is_mergeable {
        true => (0, context.share_plan(aggregate_set(0, &aggregate.input, &outputs)?)?),
        false => (0, context.prepare_for_rereading(LogicalPlan::clone(&aggregate.input))?),
    }];
    let mut branches = Vec::new();
    for &mask in &masks {
        let (_, source) =
            sources.iter().rfind(|source| source.0 & !mask == 0).unwrap_or(&sources[0]);
        let mut groups = match (is_mergeable, mask) {
            (true, 0) => source.clone(),
            (true, _) => aggregate_set(mask, source, &merged_outputs)?,
            (false, _) => separate_distinct_counts(
                aggregate_set(mask, source, &outputs)?,
                context.environment,
            )?,
        };
        if is_mergeable
            && mask != 0
            && masks.iter().any(|&other| other > mask && mask & !other == 0)
        {
            groups = context.share_plan(groups)?;
            sources.push((mask, groups.clone()));
        }
        let key_values =
            key_names.iter().enumerate().map(|(index, name)| match has_output(mask, index) {
                true => ident(name),
                false => lit(ScalarValue::Null),
            });
        let is_count = |index: usize| is_mergeable && calls[index].get_name() == "count";
        let results =
            call_names.iter().enumerate().map(|(index, name)| (ident(name), is_count(index)));
        let values = key_values.chain([lit(mask)]).map(|value| (value, false)).chain(results);
        let branch = LogicalPlanBuilder::new(restore_columns(aggregate, groups, values)?);
        let columns = aggregate.schema.columns().into_iter().enumerate();
        let columns =
            columns.map(|(index, column)| Expr::Column(column).alias(format!("output_{index}")));
        branches.push(Arc::new(branch.project(columns)?.build()?));
    }
    let union = Union::try_new_with_loose_types(branches)?;
    let values = union.schema.columns().into_iter().map(|column| (Expr::Column(column), false));
    restore_columns(aggregate, LogicalPlan::Union(union), values).map(Some)
}
