//! Replaces the segments of a task by their partial aggregates.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use rumordb_execution::TaskEnvironment;
use rumordb_storage::SnapshotPart;
use rumordb_types::{SqlError, SqlResult};

use super::PartialAggregates;
use super::build::{Build, run_build};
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
/// A query scans up to this many rows instead of waiting for the task that builds their partial aggregates.
const MAX_UNAWAITED_ROW_COUNT: usize = 1 << 18;
/// One run of the maintenance builds about this share of the rows, as a divisor, or at least this many. So
/// its lookups take little memory, and a query that needs the same locks or owners waits only briefly.
const STEP_DIVISOR: usize = 16;
const MIN_STEP_ROW_COUNT: usize = 1 << 21;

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

/// Brings the view of `specification` to the cut of `environment`, and builds some of what it lacks.
/// Returns whether a further call would build more.
pub(crate) async fn maintain_view(
    specification: &ScanSpecification,
    environment: &Arc<TaskEnvironment>,
) -> SqlResult<bool> {
    let view = open_view(specification, environment).filter(|_| is_supported(specification));
    let view = view.ok_or_else(|| SqlError::internal("this node cannot keep the view"))?;
    let parts = environment.read_snapshot(&specification.table).await?.parts;
    let compiled = view.load_program()?;
    let is_candidate = |part: &&SnapshotPart| {
        is_large(specification, part)
            && view.accepts_segment(&part.segment)
            && compiled.program.count_scanned_rows(&part.segment) > 0
    };
    let stored = view.find_partials(&parts, &environment.get_read_plan().cut);
    let missing = list_missing_parts(parts.iter().filter(is_candidate), &stored);
    let step_row_count = MIN_STEP_ROW_COUNT.max(count_rows(&parts) / STEP_DIVISOR);
    let mut row_count = 0;
    let step = missing.iter().take_while_inclusive(|part| {
        row_count += part.segment.get_row_count();
        row_count < step_row_count
    });
    let step = step.cloned().collect_vec();
    let partials = load_partials(&view, &parts, &step, Purpose::Maintenance, environment).await;
    Ok(step.len() < missing.len() && partials.len() > stored.len())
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
    view: &Arc<View>,
    parts: &[SnapshotPart],
    candidates: &[SnapshotPart],
    purpose: Purpose,
    environment: &Arc<TaskEnvironment>,
) -> Vec<(SnapshotPart, Partial)> {
    if view.count_partials() == 0 && view.skip_build(purpose) {
        return Vec::new();
    }
    let Ok(compiled) = view.load_program() else { return Vec::new() };
    let cut = &environment.get_read_plan().cut;
    let audience = if purpose == Purpose::Query { Audience::Query } else { Audience::Cut };
    let reader = ChangeReader::new(&compiled, environment, audience);
    let mut corrector =
        Corrector { view, compiled: &compiled, environment, is_locked: false, reader };
    let (mut partials, mut failed) = correct_stored_partials(&mut corrector, parts).await;
    let mut missing = list_missing_parts(candidates.iter().chain(&failed), &partials);
    let lock = match count_rows(&missing) {
        0 => None,
        1..=MAX_UNAWAITED_ROW_COUNT => view.try_acquire_lock(),
        _ => view.acquire_lock().await,
    };
    if lock.is_some() || count_rows(&missing) > MAX_UNAWAITED_ROW_COUNT {
        corrector.is_locked = true;
        let corrected;
        (corrected, failed) = correct_stored_partials(&mut corrector, &missing).await;
        partials.extend(corrected);
        missing = list_missing_parts(candidates, &partials);
    }
    let has_removed = corrector.is_locked
        && view.remove_partials(failed.iter().map(|part| part.segment.get_id()), cut);
    if count_rows(partials.iter().map(|(part, _)| part)) > count_rows(&failed) {
        view.record_hit(purpose);
    } else if has_removed {
        view.record_failure(purpose);
    }
    if let Some(lock) = lock.filter(|_| !missing.is_empty() && view.claim_build(purpose)) {
        let (view, environment) = (Arc::clone(view), Arc::clone(environment));
        let build = Build {
            view,
            parts: missing,
            total_row_count: count_rows(parts),
            purpose,
            environment,
        };
        partials.extend(run_build(build, lock).await);
    }
    partials
}

/// Corrects the stored partial aggregates of `parts` to the task's cut, and stores the results. Returns
/// those, and the parts whose correction has failed or would cost too much.
async fn correct_stored_partials(
    corrector: &mut Corrector<'_>,
    parts: &[SnapshotPart],
) -> (Vec<(SnapshotPart, Partial)>, Vec<SnapshotPart>) {
    let (view, cut) = (corrector.view, &corrector.environment.get_read_plan().cut);
    let mut stored = view.find_partials(parts, cut);
    if stored.is_empty() {
        return Default::default();
    }
    let correct_all = async {
        corrector.reader.fetch_changes(&list_labels(&stored)).await?;
        // Other tasks have left nearer labels meanwhile, which the same changes usually serve.
        stored = view.find_partials(parts, cut);
        corrector.correct_partials(&stored).await
    };
    let results = correct_all.await.unwrap_or_else(|error| {
        tracing::debug!(%error, "cannot correct partial aggregates");
        vec![None; stored.len()]
    });
    let (partials, failed): (Vec<_>, Vec<_>) = (stored.into_iter().zip(results))
        .map(|((part, _), result)| match result {
            Some(partial) => Ok((part, partial)),
            None => Err(part),
        })
        .partition_result();
    view.store_partials(
        partials.iter().map(|(part, partial)| (part.segment.get_id(), partial.clone())),
    );
    (partials, failed)
}

/// Returns the distinct `parts` that have none of `partials`.
fn list_missing_parts<'a>(
    parts: impl IntoIterator<Item = &'a SnapshotPart>,
    partials: &[(SnapshotPart, Partial)],
) -> Vec<SnapshotPart> {
    let mut ids: HashSet<_> = partials.iter().map(|(part, _)| part.segment.get_id()).collect();
    parts.into_iter().filter(|part| ids.insert(part.segment.get_id())).cloned().collect()
}

fn count_rows<'a>(parts: impl IntoIterator<Item = &'a SnapshotPart>) -> usize {
    parts.into_iter().map(|part| part.segment.get_row_count()).sum()
}
