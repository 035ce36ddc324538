//! Gives a total order to the order-dependent calls of a window or an aggregate that has copies.
//!
//! The added sort keys are the input columns that the result of the query depends on. Rows that are
//! equal in all of them are interchangeable, so all copies return the same values.

use std::collections::{BTreeSet, HashMap};

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, LogicalPlan, LogicalPlanBuilder, SortExpr, Window, WindowFrame,
    WindowFrameUnits, WindowFunctionDefinition, cast, ident, when,
};
use itertools::Itertools;

use crate::binder::set_function::is_series_scan;
use crate::binder::{
    build_framed_call, find_subquery, is_uncorrelated, list_grouped_columns,
    list_identifying_columns, list_outer_columns, needs_join, sort_string_aggregate,
};
use crate::functions::custom_frame::Exclusion;
use crate::functions::internal::InternalFunction;
use crate::shared_plans::{
    count_unstable_nodes, depends_on_float_order, is_positional_aggregate, must_run_once,
};
use crate::{TimeZone, is_fence};

/// The functions whose result does not depend on the element order of their first argument.
const ORDER_INDEPENDENT_FUNCTIONS: [InternalFunction; 5] = [
    InternalFunction::ContinuousPercentile,
    InternalFunction::DiscretePercentile,
    InternalFunction::DistinctIntervalSum,
    InternalFunction::Mode,
    InternalFunction::OnlyElement,
];

/// Column names without qualifiers. A name that matches several columns only adds sort keys.
type ColumnNames = BTreeSet<String>;

/// How a query uses the order-dependent calls of all copies of one operator.
#[derive(Clone, Default, PartialEq)]
struct CallUsage {
    /// The number of copies of which the query reads such a call.
    copy_count: usize,
    call_names: ColumnNames,
    key_names: ColumnNames,
}

type CallUsages = HashMap<LogicalPlan, CallUsage>;

/// Makes the order-dependent calls of `plan`, which is not yet analyzed, equal in all their copies.
pub fn break_ties(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    if count_unstable_nodes(&plan).values().all(|count| *count == 1) {
        return Ok(plan);
    }
    let mut usages = find_usages(&plan)?;
    usages.retain(|node, usage| needs_total_order(node, usage));
    Ok(rewrite_copies(plan, &usages, state)?.data)
}

/// Gives a total order to the limits and order-dependent calls of `plan` that satisfy `needs_order`.
/// `plan` is not yet decorrelated. Copies that differ in their internal names then return the same rows too.
pub(crate) fn break_correlated_ties(
    plan: LogicalPlan,
    needs_order: impl Fn(&LogicalPlan) -> bool,
    state: &SessionState,
) -> Result<LogicalPlan> {
    let sort_limit_input = |node: LogicalPlan| {
        if !matches!(node, LogicalPlan::Limit(_))
            || is_fence(&node)
            || node.schema().fields().is_empty()
            || !needs_order(&node)
        {
            return Ok(Transformed::no(node));
        }
        node.map_children(|input| {
            let columns = input.schema().columns().into_iter();
            let keys = columns.map(|column| Expr::Column(column).sort(true, false)).collect_vec();
            let (input, mut order) = match input {
                LogicalPlan::Sort(sort) => (sort.input, sort.expr),
                other => (other.into(), Vec::new()),
            };
            append_sort_keys(&mut order, &[], &keys);
            LogicalPlanBuilder::new_from_arc(input).sort(order)?.build().map(Transformed::yes)
        })
    };
    let plan = plan.transform_up_with_subqueries(sort_limit_input)?.data;
    let mut usages = find_usages(&plan)?;
    usages.retain(|node, _| needs_order(node));
    Ok(rewrite_copies(plan, &usages, state)?.data)
}

/// Returns, by name, each call that `plan` reads and whose input has no deterministic order, with
/// the number of its copies that must be equal.
pub(crate) fn count_call_copies(plan: &LogicalPlan) -> Result<HashMap<String, usize>> {
    let counts = find_usages(plan)?.into_iter().flat_map(|(node, usage)| {
        let copy_count = if needs_total_order(&node, &usage) { usage.copy_count } else { 1 };
        usage.call_names.into_iter().map(move |name| (name, copy_count))
    });
    Ok(counts.into_grouping_map().max())
}

fn needs_total_order(node: &LogicalPlan, usage: &CallUsage) -> bool {
    usage.copy_count > 1 && !(must_run_once(node) && is_uncorrelated(node))
}

fn find_usages(plan: &LogicalPlan) -> Result<CallUsages> {
    // A key of one window can be a call of a lower one, which then is read in further copies.
    let mut usages = CallUsages::new();
    loop {
        let previous_usages = usages.clone();
        usages.values_mut().for_each(|usage| usage.copy_count = 0);
        collect_usages(plan, list_column_names(plan), &mut usages)?;
        if usages == previous_usages {
            return Ok(usages);
        }
    }
}

fn list_column_names(plan: &LogicalPlan) -> ColumnNames {
    plan.schema().fields().iter().map(|field| field.name().clone()).collect()
}

/// Pairs `expressions`, which compute the last columns of `schema`, with the names of those columns.
fn zip_output_names<'a>(
    expressions: &'a [Expr],
    schema: &'a DFSchema,
) -> impl Iterator<Item = (&'a Expr, &'a String)> {
    let fields = schema.fields().iter().skip(schema.fields().len() - expressions.len());
    expressions.iter().zip(fields.map(|field| field.name()))
}

/// Records in `usages` the calls in `node` and below it that its columns `used_names` depend on.
#[recursive::recursive]
fn collect_usages(
    node: &LogicalPlan,
    used_names: ColumnNames,
    usages: &mut CallUsages,
) -> Result<()> {
    let outputs = match node {
        LogicalPlan::Projection(projection) => &projection.expr[..],
        LogicalPlan::Window(window) => &window.window_expr[..],
        LogicalPlan::Aggregate(aggregate) => &aggregate.aggr_expr[..],
        _ => &[],
    };
    let used_outputs = zip_output_names(outputs, node.schema())
        .filter(|(_, name)| used_names.contains(*name))
        .collect_vec();
    let mut input_names = match node {
        LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) => ColumnNames::new(),
        LogicalPlan::Filter(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Window(_) => used_names.clone(),
        LogicalPlan::Unnest(unnest) => {
            let list_names = unnest.exec_columns.iter().map(|column| column.name.clone());
            used_names.iter().cloned().chain(list_names).collect()
        }
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            let fields = node.inputs().into_iter().flat_map(|input| {
                input.schema().fields().iter().zip(node.schema().fields().iter())
            });
            let used_fields = fields.filter(|(_, output)| used_names.contains(output.name()));
            used_fields.map(|(input, _)| input.name().clone()).collect()
        }
        _ => node.inputs().into_iter().flat_map(list_column_names).collect(),
    };
    let used_expressions = match node {
        LogicalPlan::Projection(_) | LogicalPlan::Window(_) => {
            used_outputs.iter().map(|(output, _)| (*output).clone()).collect()
        }
        _ => node.expressions(),
    };
    for expression in &used_expressions {
        collect_references(expression, &mut input_names, usages)?;
    }
    for (call, name) in used_outputs {
        let key_names = match call.clone().unalias() {
            Expr::WindowFunction(call) if depends_on_peer_order(&call, node) => input_names.clone(),
            Expr::AggregateFunction(call)
                if call.params.order_by.is_empty() && has_ordered_groups(node) =>
            {
                continue;
            }
            // All calls get the same keys, so that the elements of their arrays correspond.
            Expr::AggregateFunction(call) if is_positional_aggregate(&call) => {
                let mut argument_names = ColumnNames::new();
                collect_references(&call.params.args[0], &mut argument_names, usages)?;
                argument_names
            }
            _ => continue,
        };
        let usage = usages.entry(node.clone()).or_default();
        usage.call_names.insert(name.clone());
        usage.key_names.extend(key_names);
    }
    if matches!(node, LogicalPlan::Window(_) | LogicalPlan::Aggregate(_))
        && let Some(usage) = usages.get_mut(node)
        && !usage.call_names.is_disjoint(&used_names)
    {
        usage.copy_count += 1;
        input_names.extend(usage.key_names.iter().cloned());
    }
    node.inputs()
        .into_iter()
        .try_for_each(|input| collect_usages(input, input_names.clone(), usages))
}

/// Adds the columns that `expression` depends on to `names`, and the calls of its subqueries to `usages`.
fn collect_references(
    expression: &Expr,
    names: &mut ColumnNames,
    usages: &mut CallUsages,
) -> Result<()> {
    // `apply` visits the first argument of a call directly after the call.
    let mut ignores_next_order = false;
    expression.apply(|part| {
        let ignores_order = std::mem::replace(
            &mut ignores_next_order,
            ORDER_INDEPENDENT_FUNCTIONS.iter().any(|function| function.match_call(part).is_some()),
        );
        if let Some(subquery) = find_subquery(part) {
            let plan = &subquery.subquery;
            names.extend(list_outer_columns(plan).into_iter().map(|column| column.name));
            let used_names =
                if ignores_order { ColumnNames::new() } else { list_column_names(plan) };
            collect_usages(plan, used_names, usages)?;
        } else if let (Expr::Column(column), false) = (part, ignores_order) {
            names.insert(column.name.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(())
}

/// Returns whether `node` is an aggregate that reads the rows of each group in a deterministic order.
/// One thread produces them from `VALUES`, a series, or the arrays of a single row.
fn has_ordered_groups(node: &LogicalPlan) -> bool {
    let LogicalPlan::Aggregate(aggregate) = node else { return false };
    // A sorted list reorders the input of all calls, but only in the copies that read it.
    let sorts_input = |output: &Expr| {
        matches!(output.clone().unalias(), Expr::AggregateFunction(call)
            if !call.params.order_by.is_empty()
                || call.params.distinct && matches!(call.func.name(), "array_agg" | "string_agg"))
    };
    if aggregate.aggr_expr.iter().any(sorts_input) {
        return false;
    }
    let mut keys = aggregate.group_expr.iter().filter_map(Expr::try_as_col).cloned().collect_vec();
    let mut plan = &*aggregate.input;
    while !plan.expressions().iter().any(needs_join) {
        match plan {
            LogicalPlan::Filter(_) | LogicalPlan::Limit(_) => {}
            LogicalPlan::Projection(projection) => {
                let find_source = |key| {
                    let output = &projection.expr[projection.schema.maybe_index_of_column(key)?];
                    output.clone().unalias().try_as_col().cloned()
                };
                keys = keys.iter().filter_map(find_source).collect();
            }
            LogicalPlan::Unnest(unnest) => keys.retain(|key| !unnest.exec_columns.contains(key)),
            LogicalPlan::EmptyRelation(_) | LogicalPlan::Values(_) => return true,
            LogicalPlan::Aggregate(source) => return source.group_expr.is_empty(),
            // The domain of a correlated subquery has one row for each group.
            LogicalPlan::Distinct(Distinct::All(input)) => {
                return list_identifying_columns(input).iter().all(|column| keys.contains(column));
            }
            _ => return is_series_scan(plan),
        }
        plan = plan.inputs()[0];
    }
    false
}

fn covers_partition(frame: &WindowFrame) -> bool {
    frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded()
}

/// Returns whether the result of `call` in `window` depends on the order of rows with equal sort keys.
fn depends_on_peer_order(call: &WindowFunction, window: &LogicalPlan) -> bool {
    let (name, frame) = (call.fun.name(), &call.params.window_frame);
    if matches!(call.fun, WindowFunctionDefinition::WindowUDF(_)) {
        return !matches!(name, "rank" | "dense_rank" | "percent_rank" | "cume_dist");
    }
    // The name of a window aggregate is that of the aggregate, after a prefix.
    let name = name.split_once('_').map_or(name, |(_, aggregate_name)| aggregate_name);
    frame.units == WindowFrameUnits::Rows && !covers_partition(frame)
        || matches!(name, "array_agg" | "string_agg")
        || depends_on_float_order(name, &call.params.args, window)
}

#[recursive::recursive]
fn rewrite_copies(
    node: LogicalPlan,
    usages: &CallUsages,
    state: &SessionState,
) -> Result<Transformed<LogicalPlan>> {
    let usage = usages.get(&node);
    let rewritten = node
        .map_subqueries(|subquery| rewrite_copies(subquery, usages, state))?
        .transform_data(|node| node.map_children(|input| rewrite_copies(input, usages, state)))?;
    match (&rewritten.data, usage) {
        (LogicalPlan::Window(window), Some(usage)) => {
            let keys = list_value_keys(&window.input, usage);
            order_window_calls(window, &usage.call_names, &keys, state).map(Transformed::yes)
        }
        (LogicalPlan::Aggregate(aggregate), Some(usage)) => {
            let keys = list_value_keys(&aggregate.input, usage);
            order_aggregate_calls(aggregate, &usage.call_names, &keys).map(Transformed::yes)
        }
        _ => Ok(rewritten),
    }
}

fn list_value_keys(input: &LogicalPlan, usage: &CallUsage) -> Vec<SortExpr> {
    let columns = input.schema().columns().into_iter();
    let key_columns = columns.filter(|column| usage.key_names.contains(&column.name));
    key_columns.map(|column| Expr::Column(column).sort(true, false)).collect()
}

/// Appends to `order` those of `keys` that are neither in it nor in `partition_keys`.
fn append_sort_keys(order: &mut Vec<SortExpr>, partition_keys: &[Expr], keys: &[SortExpr]) {
    for key in keys {
        if !partition_keys.contains(&key.expr) && order.iter().all(|other| other.expr != key.expr) {
            order.push(key.clone());
        }
    }
}

/// Returns an equivalent of `window` whose calls with `call_names` are also sorted by `keys`.
pub(crate) fn order_window_calls(
    window: &Window,
    call_names: &ColumnNames,
    keys: &[SortExpr],
    state: &SessionState,
) -> Result<LogicalPlan> {
    let order_call = |(output, name): (&Expr, &String)| match output.clone().unalias() {
        Expr::WindowFunction(call) if call_names.contains(name) => {
            let mut call = detach_frame(*call, state)?;
            let parameters = &mut call.params;
            append_sort_keys(&mut parameters.order_by, &parameters.partition_by, keys);
            Ok(Expr::from(call).alias(name))
        }
        _ => Ok(output.clone()),
    };
    let calls = zip_output_names(&window.window_expr, &window.schema).map(order_call);
    let calls = calls.collect::<Result<Vec<_>>>()?;
    let ordered = LogicalPlanBuilder::window_plan(LogicalPlan::clone(&window.input), calls)?;
    LogicalPlanBuilder::new(ordered)
        .project(window.schema.columns().into_iter().map(Expr::Column))?
        .build()
}

/// Returns an equivalent of `call` whose result remains valid with further sort keys. Those would
/// split the peer groups that bound a `RANGE` or `GROUPS` frame, and `RANGE` rejects an array key.
fn detach_frame(mut call: WindowFunction, state: &SessionState) -> Result<WindowFunction> {
    let frame = &call.params.window_frame;
    match call.fun.name() {
        _ if frame.units == WindowFrameUnits::Rows => {}
        _ if covers_partition(frame) => call.params.window_frame = WindowFrame::new(None),
        "first_value" if frame.start_bound.is_unbounded() && frame.free_range() => {
            call.params.window_frame = WindowFrame::new(Some(true));
        }
        "row_number" | "ntile" | "lag" | "lead" => {
            call.params.window_frame = WindowFrame::new(Some(true));
        }
        // The binder has already replaced each call whose frame depends on the time zone.
        _ => return build_framed_call(call, Exclusion::NoOthers, TimeZone::UTC, state),
    }
    Ok(call)
}

/// Returns an equivalent of `aggregate` whose calls with `call_names` are also sorted by `keys`.
pub(crate) fn order_aggregate_calls(
    aggregate: &Aggregate,
    call_names: &ColumnNames,
    keys: &[SortExpr],
) -> Result<LogicalPlan> {
    let mut calls = aggregate.aggr_expr.clone();
    let mut outputs = list_grouped_columns(&aggregate.schema);
    let fields = aggregate.schema.fields().iter().rev();
    for ((target, output), field) in
        calls.iter_mut().rev().zip(outputs.iter_mut().rev()).zip(fields)
    {
        let name = field.name();
        let Expr::AggregateFunction(mut call) = target.clone().unalias() else { continue };
        if !call_names.contains(name) {
            continue;
        }
        let parameters = &mut call.params;
        // DataFusion evaluates the argument of a sorted call before `FILTER`.
        if let (Some(filter), []) = (&parameters.filter, &parameters.order_by[..]) {
            parameters.args[0] = when(Expr::clone(filter), parameters.args[0].clone()).end()?;
        }
        append_sort_keys(&mut parameters.order_by, &aggregate.group_expr, keys);
        *target = match sort_string_aggregate(Expr::AggregateFunction(call)) {
            Expr::ScalarFunction(mut concatenation) => {
                let array_name = format!("{name}_elements");
                let array = std::mem::replace(&mut concatenation.args[0], ident(&array_name));
                *output = cast(Expr::ScalarFunction(concatenation), field.data_type().clone())
                    .alias(name);
                array.alias(array_name)
            }
            call => call.alias(name),
        };
    }
    let ordered = Aggregate::try_new(aggregate.input.clone(), aggregate.group_expr.clone(), calls)?;
    LogicalPlanBuilder::new(LogicalPlan::Aggregate(ordered)).project(outputs)?.build()
}
