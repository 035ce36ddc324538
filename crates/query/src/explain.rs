//! The text of `EXPLAIN` and `EXPLAIN ANALYZE`.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{ExecutionPlan, displayable};
use itertools::Itertools;
use rumordb_execution::{
    HeavyHitterRouting, MetricsHandle, NodeMetrics, Placement, Routing, Stage, StageGraph,
    StageMetrics, TaskCompletion,
};
use rumordb_types::{Layout, NodeId, SqlResult};

use crate::planning::PlannedStages;

/// Operators that only schedule work, and that `EXPLAIN` leaves out.
const HIDDEN_OPERATORS: [&str; 2] = ["CooperativeExec", "CoalescePartitionsExec"];
/// The number of nodes that are named for the longest tasks of a stage.
const SLOWEST_NODE_COUNT: usize = 5;

/// Returns the description of `stages`, one row per line, with their `metrics` if they have run.
pub(crate) fn build_explanation(
    stages: &PlannedStages,
    metrics: Option<&MetricsHandle>,
    layout: &Layout,
) -> SqlResult<SendableRecordBatchStream> {
    let describe = |graph, metrics| match stages.has_barrier {
        true => outline_graph(graph, metrics, layout),
        false => describe_graph(graph, metrics, layout),
    };
    let mut lines = Vec::new();
    for (index, (graph, subquery_metrics)) in stages.subqueries.iter().enumerate() {
        lines.push(format!("Subquery {index}, evaluated during planning"));
        let subquery_lines = describe(graph, metrics.and(Some(subquery_metrics)));
        lines.extend(subquery_lines.into_iter().map(|line| format!("  {line}")));
    }
    lines.extend(describe(&stages.graph, metrics));
    if let Some(metrics) = metrics.map(MetricsHandle::get_metrics) {
        let mut nodes = metrics.sum_by_node();
        layout.nodes.iter().for_each(|node| _ = nodes.entry(node.id).or_default());
        lines.push(format!("All stages: {}", describe_load(nodes.iter(), layout)));
        lines.extend(describe_critical_path(&metrics.stages, layout));
        let remark = if stages.is_cached { ", with a cached plan" } else { "" };
        lines.push(format!("Planning time: {}{remark}", format_duration(stages.planning_time)));
        lines.push(format!("Execution time: {}", format_duration(metrics.wall_time)));
    }
    let column: ArrayRef = Arc::new(StringArray::from(lines));
    let batch = RecordBatch::try_from_iter([("QUERY PLAN", column)])?;
    Ok(Box::pin(RecordBatchStreamAdapter::new(batch.schema(), futures::stream::iter([Ok(batch)]))))
}

pub(crate) fn describe_graph(
    graph: &StageGraph,
    metrics: Option<&MetricsHandle>,
    layout: &Layout,
) -> Vec<String> {
    let metrics = metrics.map(MetricsHandle::get_metrics).unwrap_or_default();
    let mut lines = Vec::new();
    for (index, stage) in graph.stages.iter().enumerate() {
        let output = match index + 1 == graph.stages.len() {
            true => "the result".to_owned(),
            false => describe_routing(&stage.routing),
        };
        lines.push(format!(
            "Stage {index} on {}, output: {output}",
            describe_placement(stage, layout)
        ));
        lines.extend(stage.description.lines().map(|line| format!("  {line}")));
        if let Some(metrics) = metrics.stages.get(index) {
            lines.extend(describe_metrics(metrics, layout));
        }
        describe_operator(stage.plan.as_ref(), 2, true, &mut lines);
    }
    lines
}

/// Describes `graph` without expressions. The planner puts the results of subqueries and samples into
/// them, and behind a security barrier those are values that the reader may not see.
fn outline_graph(
    graph: &StageGraph,
    metrics: Option<&MetricsHandle>,
    layout: &Layout,
) -> Vec<String> {
    let metrics = metrics.map(MetricsHandle::get_metrics).unwrap_or_default();
    let mut lines = Vec::new();
    for (index, stage) in graph.stages.iter().enumerate() {
        lines.push(format!("Stage {index} on {}", describe_placement(stage, layout)));
        let estimate = stage.description.lines().last();
        lines.extend(estimate.map(|line| format!("  {line}")));
        lines.extend(
            metrics.stages.get(index).into_iter().flat_map(|stage| describe_metrics(stage, layout)),
        );
        describe_operator(stage.plan.as_ref(), 2, false, &mut lines);
    }
    lines
}

fn describe_placement(stage: &Stage, layout: &Layout) -> String {
    let partition_count = layout.partitions.len();
    match &stage.placement {
        Placement::Partitions { partitions: None, .. } => {
            format!("all {partition_count} partitions")
        }
        Placement::Partitions { partitions: Some(partitions), .. } => {
            format!("{} of {partition_count} partitions", partitions.len())
        }
        Placement::Tasks(task_count) => format!("{task_count} nodes"),
        Placement::Coordinator => "the coordinator".to_owned(),
    }
}

fn describe_routing(routing: &Routing) -> String {
    let (keys, heavy_hitters) = match routing {
        Routing::Gather => return "gather".to_owned(),
        Routing::Broadcast => return "broadcast".to_owned(),
        Routing::SaltedHash { keys } => {
            return format!("salted hash shuffle by {}", keys.iter().join(", "));
        }
        Routing::RegionalHash { keys } => {
            return format!("hash shuffle within regions by {}", keys.iter().join(", "));
        }
        Routing::Hash { keys, heavy_hitters }
        | Routing::RegionSplitHash { keys, heavy_hitters } => (keys, heavy_hitters),
    };
    let scope =
        if matches!(routing, Routing::Hash { .. }) { "" } else { ", split among the regions" };
    let text = format!("hash shuffle by {}{scope}", keys.iter().join(", "));
    let Some(heavy_hitters) = heavy_hitters else { return text };
    let action = match heavy_hitters.routing {
        HeavyHitterRouting::KeepLocal | HeavyHitterRouting::SelfJoin => "kept local",
        HeavyHitterRouting::Spread => "spread",
        HeavyHitterRouting::Replicate => "replicated",
    };
    let is_self_join = heavy_hitters.routing == HeavyHitterRouting::SelfJoin;
    let readers = if is_self_join { " for both inputs of a self-join" } else { "" };
    format!("{text}{readers} (heavy hitters {action}: {})", heavy_hitters.hashes.len())
}

fn describe_operator(
    plan: &dyn ExecutionPlan,
    depth: usize,
    has_details: bool,
    lines: &mut Vec<String>,
) {
    let is_shown = !HIDDEN_OPERATORS.contains(&plan.name());
    if is_shown {
        let text = match has_details {
            true => displayable(plan).one_line().to_string(),
            false => plan.name().to_owned(),
        };
        lines.push(format!("{}{}", "  ".repeat(depth), text.trim_end()));
    }
    for child in plan.children() {
        describe_operator(child.as_ref(), depth + usize::from(is_shown), has_details, lines);
    }
}

fn describe_metrics(metrics: &StageMetrics, layout: &Layout) -> Vec<String> {
    let output = format!(
        "  actual output: {} rows, {}, in {}",
        metrics.output_row_count,
        format_bytes(metrics.output_byte_count as f64),
        format_duration(metrics.wall_time),
    );
    let mut lines = vec![output, format!("  {}", describe_load(metrics.nodes.iter(), layout))];
    if metrics.completions.len() > 1 {
        lines.push(format!("  {}", describe_completions(&metrics.completions, layout)));
    }
    lines
}

/// Describes the distributions of the end times and the run times of a stage's tasks.
fn describe_completions(completions: &[TaskCompletion], layout: &Layout) -> String {
    let format_percentiles = |get_time: fn(&TaskCompletion) -> Duration| {
        let times = completions.iter().map(get_time).sorted().collect_vec();
        let get_percentile = |percent: usize| times[(times.len() * percent).div_ceil(100) - 1];
        [50, 90, 100].map(get_percentile).map(format_duration).join(", ")
    };
    let slowest_nodes = completions
        .iter()
        .sorted_by_key(|task| Reverse(task.run_time))
        .map(|task| layout.get_node(task.node).map_or("?", |node| &node.name))
        .unique()
        .take(SLOWEST_NODE_COUNT)
        .join(", ");
    format!(
        "half, 90% and all of {} tasks: ended by {}; ran for {}; slowest on {slowest_nodes}",
        completions.len(),
        format_percentiles(|task| task.end_time),
        format_percentiles(|task| task.run_time),
    )
}

/// Describes the chain of stages that determined the execution time: each is the input that its
/// successor waited for longest.
fn describe_critical_path(stages: &[StageMetrics], layout: &Layout) -> Vec<String> {
    let get_end_time = |index: &usize| stages[*index].start_time + stages[*index].wall_time;
    let find_last_input =
        |&index: &usize| stages[index].inputs.iter().copied().max_by_key(get_end_time);
    let path = std::iter::successors(stages.len().checked_sub(1), find_last_input).collect_vec();
    let describe_stage = |index: usize| {
        let [start, end] = [stages[index].start_time, get_end_time(&index)].map(format_duration);
        let steps = describe_last_task(&stages[index], layout);
        format!(
            "  stage {index}, {start} to {end}: {}",
            steps.as_deref().unwrap_or("on the coordinator")
        )
    };
    ["Critical path:".to_owned()]
        .into_iter()
        .chain(path.into_iter().rev().map(describe_stage))
        .collect()
}

/// Divides the wall time of `stage` among the steps of the task that ended last.
fn describe_last_task(stage: &StageMetrics, layout: &Layout) -> Option<String> {
    let task = stage.completions.last()?;
    let get_name = |node| layout.get_node(node).map_or("?", |node| &node.name);
    let median = stage
        .completions
        .iter()
        .map(|task| task.run_time)
        .sorted()
        .nth(stage.completions.len() / 2)?;
    let mut steps =
        Vec::from_iter(task.retry_delay.map(|delay| (delay, "before a retry".to_owned())));
    steps.push((
        task.run_time,
        format!("in the last task on {} (median {})", get_name(task.node), format_duration(median)),
    ));
    steps.extend(
        task.relay.map(|(node, time)| (time, format!("merging on relay {}", get_name(node)))),
    );
    let other_time = stage.wall_time.saturating_sub(steps.iter().map(|step| step.0).sum());
    steps.push((other_time, "in messages and queues".to_owned()));
    Some(
        steps
            .into_iter()
            .map(|(time, step)| format!("{} {step}", format_duration(time)))
            .join(", "),
    )
}

/// Describes the bytes that `nodes` received and their CPU time, each with its busiest node.
fn describe_load<'a>(
    nodes: impl Iterator<Item = (&'a NodeId, &'a NodeMetrics)> + Clone,
    layout: &Layout,
) -> String {
    let summarize = |measure: fn(&NodeMetrics) -> f64| {
        let total: f64 = nodes.clone().map(|(_, metrics)| measure(metrics)).sum();
        let busiest =
            nodes.clone().max_by(|left, right| measure(left.1).total_cmp(&measure(right.1)));
        let comparison = busiest.filter(|_| total > 0.0).map(|(&node, metrics)| {
            let name = layout.get_node(node).map_or("?", |node| &node.name);
            let ratio = measure(metrics) * nodes.clone().count() as f64 / total;
            format!(" (busiest node {name}: {ratio:.2} times the mean)")
        });
        (total.max(0.0), comparison.unwrap_or_default())
    };
    let (byte_count, byte_comparison) = summarize(|metrics| metrics.bytes_received as f64);
    let (cpu_seconds, cpu_comparison) = summarize(|metrics| metrics.cpu_time.as_secs_f64());
    let cpu_time = format_duration(Duration::from_secs_f64(cpu_seconds));
    format!("shipped {}{byte_comparison}, CPU {cpu_time}{cpu_comparison}", format_bytes(byte_count))
}

fn format_bytes(byte_count: f64) -> String {
    let units = [(1e9, "GB"), (1e6, "MB"), (1e3, "kB")];
    match units.into_iter().find(|unit| byte_count >= unit.0) {
        Some((size, name)) => format!("{:.1} {name}", byte_count / size),
        None => format!("{byte_count:.0} B"),
    }
}

fn format_duration(duration: Duration) -> String {
    format!("{:.1} ms", duration.as_secs_f64() * 1e3)
}
