//! Replaces the segments of a task by their partial aggregates.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use rumordb_execution::TaskEnvironment;
use rumordb_replication::ReadPlan;
use rumordb_storage::SnapshotPart;
use rumordb_types::{Cut, SqlError, SqlResult};

use super::PartialAggregates;
use super::build::build_partials;
use super::cache::ViewCache;
use super::changes::ChangeReader;
use super::correction::{Corrector, list_labels};
use super::definition::{Definition, Lifting, is_supported};
use super::view::{Partial, Purpose, View};
use crate::lookup::Audience;
use crate::scan::Program;
use crate::specification::{Reduction, ScanSpecification};

/// A smaller segment is soon merged with others, and its scan costs about as much as a correction.
const MIN_SEGMENT_ROW_COUNT: usize = 1 << 14;
/// The scan of fewer rows costs about as much as asking for the changes of the dimensions.
const MIN_SCANNED_ROW_COUNT: usize = 1 << 17;

/// Removes the segments that partial aggregates serve from `parts`, and returns their output rows.
/// `program` is that of `scan`, and `schema` that of its output. Returns `None` if it removes none.
pub(crate) async fn read_partial_aggregates(
    scan: &ScanSpecification,
    program: &Program,
    schema: &SchemaRef,
    parts: &mut Vec<SnapshotPart>,
    environment: &Arc<TaskEnvironment>,
) -> Option<Vec<RecordBatch>> {
    let (definition, view, candidates) = choose_view(scan, program, parts, environment)?;
    let mut partials = load_partials(&view, parts, &candidates, Purpose::Query, environment).await;
    let candidate_ids: HashSet<_> = candidates.iter().map(|part| part.segment.get_id()).collect();
    partials.retain(|(part, _)| candidate_ids.contains(&part.segment.get_id()));
    if partials.is_empty() {
        return None;
    }
    let groups = partials.iter().flat_map(|(_, partial)| partial.list_groups()).cloned().collect();
    let batches = view
        .load_program()
        .and_then(|compiled| compiled.convert_groups(groups, &definition, schema));
    let batches =
        batches.inspect_err(|error| tracing::debug!(%error, "cannot merge partial aggregates"));
    let batches = batches.ok()?;
    let served_ids: HashSet<_> = partials.iter().map(|(part, _)| part.segment.get_id()).collect();
    parts.retain(|part| !served_ids.contains(&part.segment.get_id()));
    Some(batches)
}

/// Brings the view of `specification` to the cut of `environment`, and builds what it lacks.
pub(crate) async fn maintain_view(
    specification: &ScanSpecification,
    environment: &Arc<TaskEnvironment>,
) -> SqlResult<()> {
    let view = open_view(specification, environment).filter(|_| is_supported(specification));
    let view = view.ok_or_else(|| SqlError::internal("this node cannot keep the view"))?;
    let parts = environment.read_snapshot(&specification.table).await?.parts;
    let compiled = view.load_program()?;
    let is_candidate = |part: &&SnapshotPart| {
        is_large(specification, part)
            && view.accepts_segment(&part.segment)
            && compiled.program.count_scanned_rows(&part.segment) > 0
    };
    let candidates = parts.iter().filter(is_candidate).cloned().collect_vec();
    load_partials(&view, &parts, &candidates, Purpose::Maintenance, environment).await;
    Ok(())
}

/// Returns the most general view of `scan` whose groups are few enough, and the parts that it can serve.
fn choose_view(
    scan: &ScanSpecification,
    program: &Program,
    parts: &[SnapshotPart],
    environment: &TaskEnvironment,
) -> Option<(Definition, Arc<View>, Vec<SnapshotPart>)> {
    let min_row_count = match (scan.partial_aggregates, &scan.reduction) {
        (PartialAggregates::On, Reduction::Aggregates(_)) => MIN_SCANNED_ROW_COUNT,
        (PartialAggregates::Always, Reduction::Aggregates(_)) => 1,
        _ => return None,
    };
    // Partial aggregates are identified by their segments.
    parts.iter().map(|part| part.segment.get_id()).all_unique().then_some(())?;
    let parts = parts.iter().filter(|part| is_large(scan, part));
    let parts = parts.map(|part| (part, program.count_scanned_rows(&part.segment)));
    let parts = parts.filter(|&(_, row_count)| row_count > 0).collect_vec();
    let count_rows = |parts: &[(_, usize)]| parts.iter().map(|(_, count)| count).sum::<usize>();
    if count_rows(&parts) < min_row_count
        || environment.get_split_filter().is_some()
        || !is_supported(scan)
    {
        return None;
    }
    Lifting::ALL.into_iter().find_map(|lifting| {
        let definition = Definition::derive_view(scan, lifting)?;
        let mut parts = parts.clone();
        parts.retain(|(part, _)| definition.covers_segment(&part.segment));
        let covered_row_count = Some(count_rows(&parts)).filter(|&count| count >= min_row_count)?;
        let view = open_view(&definition.view, environment)?;
        parts.retain(|(part, _)| view.accepts_segment(&part.segment));
        (2 * count_rows(&parts) > covered_row_count)
            .then(|| (definition, view, parts.into_iter().map(|(part, _)| part.clone()).collect()))
    })
}

fn is_large(scan: &ScanSpecification, part: &SnapshotPart) -> bool {
    scan.partial_aggregates == PartialAggregates::Always
        || part.segment.get_row_count() >= MIN_SEGMENT_ROW_COUNT
}

fn open_view(
    specification: &ScanSpecification,
    environment: &TaskEnvironment,
) -> Option<Arc<View>> {
    let (executor, partition) = (environment.get_executor(), environment.get_partition()?);
    let cache =
        Some(executor.get_node_state::<ViewCache>()).filter(|cache| cache.get_capacity() > 0)?;
    let (storage, cut) =
        (executor.get_replication().get_storage(), &environment.get_read_plan().cut);
    let erasure_count = storage.count_erasures(partition, Some(&cut.vector)).ok()?;
    Some(cache.open_view(specification, partition, erasure_count))
}

/// Returns partial aggregates of `parts` at the task's cut. It may build those of `candidates`.
///
/// It also corrects those that the task does not need, so that a view has few different labels.
async fn load_partials(
    view: &View,
    parts: &[SnapshotPart],
    candidates: &[SnapshotPart],
    purpose: Purpose,
    environment: &Arc<TaskEnvironment>,
) -> Vec<(SnapshotPart, Partial)> {
    if view.count_partials() == 0 && view.skip_build(purpose) {
        return Vec::new();
    }
    let Ok(compiled) = view.load_program() else { return Vec::new() };
    let ReadPlan { cut, deadline, .. } = environment.get_read_plan();
    let audience = if purpose == Purpose::Query { Audience::Query } else { Audience::Cut };
    let mut reader = ChangeReader::new(&compiled, environment, audience);
    // These changes usually also serve the labels that the tasks before this one leave.
    let fetched = reader.fetch_changes(&list_labels(&view.find_partials(parts, cut))).await;
    let lock = view.acquire_lock(*deadline).await;
    let stored = view.find_partials(parts, cut);
    let mut corrector = Corrector { view, compiled: &compiled, environment, purpose, reader };
    let results = match fetched {
        Ok(()) => corrector.correct_partials(&stored).await,
        Err(error) => Err(error),
    };
    let results = results.unwrap_or_else(|error| {
        tracing::debug!(%error, "cannot correct partial aggregates");
        vec![None; stored.len()]
    });
    let mut partials = store_results(view, stored, results, purpose, cut);
    let ids: HashSet<_> = partials.iter().map(|(part, _)| part.segment.get_id()).collect();
    let missing = candidates.iter().filter(|part| !ids.contains(&part.segment.get_id()));
    let missing = missing.cloned().collect_vec();
    if !missing.is_empty()
        && lock.is_some()
        && view.claim_build(purpose)
        && let Err(error) = build_partials(view, missing, environment, &mut partials).await
    {
        tracing::debug!(%error, "cannot build partial aggregates");
        view.record_failure(purpose);
    }
    partials
}

/// Replaces `stored` by the `results` of their correction to `cut`, and returns those that exist.
fn store_results(
    view: &View,
    stored: Vec<(SnapshotPart, Partial)>,
    results: Vec<Option<Partial>>,
    purpose: Purpose,
    cut: &Cut,
) -> Vec<(SnapshotPart, Partial)> {
    let (partials, failed): (Vec<_>, Vec<_>) = (stored.into_iter().zip(results))
        .map(|((part, _), result)| match result {
            Some(partial) => Ok((part, partial)),
            None => Err(part),
        })
        .partition_result();
    let has_removed = view.remove_partials(failed.iter().map(|part| part.segment.get_id()), cut);
    view.store_partials(
        partials.iter().map(|(part, partial)| (part.segment.get_id(), partial.clone())),
    );
    if count_rows(partials.iter().map(|(part, _)| part)) > count_rows(&failed) {
        view.record_hit(purpose);
    } else if has_removed {
        view.record_failure(purpose);
    }
    partials
}

fn count_rows<'a>(parts: impl IntoIterator<Item = &'a SnapshotPart>) -> usize {
    parts.into_iter().map(|part| part.segment.get_row_count()).sum()
}
