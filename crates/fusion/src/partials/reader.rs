//! Replaces the segments of a task by their partial aggregates.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use rumordb_execution::TaskEnvironment;
use rumordb_storage::SnapshotPart;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::PartialAggregates;
use super::build::{
    Build, MAX_MEMBER_COUNT, MIN_MERGED_COUNT, TRANSIENT_STATES, is_mergeable, run_build,
};
use super::cache::{ViewCache, ViewKey};
use super::changes::ChangeReader;
use super::correction::{Corrector, list_labels};
use super::definition::{Definition, Lifting, is_supported};
use super::maintenance::start_steps;
use super::partial::{MatchedPartial, count_rows, list_parts};
use super::replacement::replace_next_partial;
use super::saved_views::SavedViews;
use super::standby::delay_cold_hedge;
use super::view::{Purpose, View};
use crate::lookup::{Audience, CacheReader, MISSING_LABEL_STATE};
use crate::scan::Program;
use crate::specification::{Reduction, ScanSpecification};

/// A smaller segment is soon merged with others, and its scan costs about as much as a correction.
const MIN_SEGMENT_ROW_COUNT: usize = 1 << 14;
/// The scan of fewer rows costs about as much as asking for the changes of the dimensions.
const MIN_SCANNED_ROW_COUNT: usize = 1 << 17;
/// A query scans up to this many rows instead of waiting for the task that builds their partial aggregates.
const MAX_UNAWAITED_ROW_COUNT: usize = 1 << 18;
/// One run of the maintenance builds one merged partial aggregate, or other segments with about this many
/// rows. So a query that needs the same locks or owners waits only briefly.
const STEP_ROW_COUNT: usize = 1 << 22;
/// The first query of a view builds if it has to fetch this many keys, and one for each so many rows. It
/// then costs several scans anyway.
const MIN_FIRST_KEY_COUNT: usize = 1 << 18;
const MAX_FIRST_ROWS_PER_KEY: usize = 4;
/// If the owners of a dimension do not answer, a task asks again once for each so many rows of the view.
/// A scan of those would load the owners far more.
const ROWS_PER_RETRY: usize = 1 << 24;
const MAX_RETRY_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Removes the segments that partial aggregates serve from `parts`, and returns their output rows.
/// `program` and `blocks` are those of `scan`, and `schema` that of its output. Returns `None` if it removes none.
pub(crate) async fn read_partial_aggregates(
    scan: &ScanSpecification,
    program: &Program,
    blocks: &CacheReader,
    schema: &SchemaRef,
    parts: &mut Vec<SnapshotPart>,
    environment: &Arc<TaskEnvironment>,
) -> Option<Vec<RecordBatch>> {
    let (definition, view, candidates) = choose_view(scan, program, parts, environment)?;
    view.permit_first_build(|| {
        let key_count = blocks.estimate_uncached_keys(&scan.table, &candidates);
        definition.group_filters.is_empty()
            && !definition.view.is_per_segment
            && key_count >= MIN_FIRST_KEY_COUNT.max(count_rows(&candidates) / MAX_FIRST_ROWS_PER_KEY)
            // Only one thread builds a segment.
            && candidates.len() >= 2 * environment.get_executor().get_thread_count()
    });
    let mut partials =
        load_partials(&view, parts, &candidates, Purpose::Query, environment).await?;
    // The query that has built the partial aggregates may never repeat.
    if view.has_served_query() && view.needs_replacement() {
        start_steps(&view, environment.get_executor());
    }
    let candidate_ids: HashSet<_> = candidates.iter().map(|part| part.segment.get_id()).collect();
    // No row of another member passes the filters of the scan, which the definition applies to the groups.
    partials
        .retain(|matched| matched.partial.members.list_ids().any(|id| candidate_ids.contains(&id)));
    if partials.is_empty() {
        return None;
    }
    let groups =
        partials.iter().flat_map(|matched| matched.partial.list_groups()).cloned().collect();
    let batches = view
        .load_program()
        .and_then(|compiled| compiled.convert_groups(groups, &definition, schema));
    let batches =
        batches.inspect_err(|error| tracing::debug!(%error, "cannot merge partial aggregates"));
    let batches = batches.ok()?;
    let served_ids: HashSet<_> = list_parts(&partials).map(|part| part.segment.get_id()).collect();
    parts.retain(|part| !served_ids.contains(&part.segment.get_id()));
    Some(batches)
}

/// Brings the view of `specification` to the cut of `environment`, and builds some of what it lacks.
/// Returns whether a further call would build more. The call of another node only starts those builds.
pub(crate) async fn maintain_view(
    specification: &ScanSpecification,
    environment: &Arc<TaskEnvironment>,
) -> SqlResult<bool> {
    let view = open_view(specification, environment).filter(|_| is_supported(specification));
    let view = view.ok_or_else(|| SqlError::internal("this node cannot keep the view"))?;
    view.record_maintenance();
    let parts = environment.read_snapshot(&specification.table).await?.parts;
    let compiled = view.load_program()?;
    let is_candidate = |part: &&SnapshotPart| {
        is_large(specification, part)
            && view.accepts_segment(&part.segment)
            && compiled.program.count_scanned_rows(&part.segment) > 0
    };
    let stored = view.find_partials(&parts, &environment.get_read_plan().cut);
    let missing = list_missing_parts(parts.iter().filter(is_candidate), &stored);
    if !environment.is_coordinated_locally() {
        if !missing.is_empty() || view.needs_replacement() {
            start_steps(&view, environment.get_executor());
        }
        // The steps can be waiting for those of other views.
        load_partials(&view, &parts, &[], Purpose::Maintenance, environment).await;
        return Ok(false);
    }
    let mut step =
        missing.iter().filter(|part| is_mergeable(part, &view, environment)).cloned().collect_vec();
    step.truncate(step.len().div_ceil(step.len().div_ceil(MAX_MEMBER_COUNT).max(1)));
    if step.is_empty() {
        let mut row_count = 0;
        let other_parts = missing.iter().take_while_inclusive(|part| {
            row_count += part.segment.get_row_count();
            row_count < STEP_ROW_COUNT
        });
        step.extend(other_parts.cloned());
    }
    let build_count = view.get_build_count();
    let partials = load_partials(&view, &parts, &step, Purpose::Maintenance, environment).await;
    let has_built = !step.is_empty() && view.get_build_count() > build_count;
    Ok(has_built && step.len() < missing.len()
        || partials.is_some() && replace_next_partial(&view, &parts, environment).await)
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

/// The outcome of correcting the stored partial aggregates.
#[derive(Default)]
struct Corrected {
    partials: Vec<MatchedPartial>,
    /// Those whose correction is impossible or would cost too much.
    failed: Vec<MatchedPartial>,
}

/// Returns partial aggregates of `parts` at the task's cut, with distinct members. It may build those
/// of `candidates`. Returns `None`, and discards nothing, if it can use none now.
///
/// It also corrects those that the task does not need, so that a view has few different labels.
async fn load_partials(
    view: &Arc<View>,
    parts: &[SnapshotPart],
    candidates: &[SnapshotPart],
    purpose: Purpose,
    environment: &Arc<TaskEnvironment>,
) -> Option<Vec<MatchedPartial>> {
    if !view.is_restored() {
        restore_view(view, parts, purpose, environment).await?;
    }
    let cut = &environment.get_read_plan().cut;
    let count_unbuilt_rows = || {
        let row_count =
            count_rows(&list_missing_parts(candidates, &view.find_partials(parts, cut)));
        (row_count > MAX_UNAWAITED_ROW_COUNT).then_some(row_count)
    };
    delay_cold_hedge(view, count_unbuilt_rows, environment).await;
    if !view.has_partials() && view.skip_build(purpose) {
        return None;
    }
    let compiled = view.load_program().ok()?;
    let audience = if purpose == Purpose::Query { Audience::Query } else { Audience::Cut };
    let reader = ChangeReader::new(&compiled, environment, audience);
    let mut corrector =
        Corrector { view, compiled: &compiled, environment, is_locked: false, reader };
    let (mut has_waited, mut retry_count) = (false, 0);
    let (Corrected { mut partials, failed }, lock) = loop {
        let build_count = view.get_build_count();
        let corrected = correct_stored_partials(&mut corrector, parts, purpose).await?;
        let unavailable_build_count = view.get_unavailable_build_count();
        let needed_parts = candidates.iter().chain(list_parts(&corrected.failed));
        let missing_row_count = count_rows(&list_missing_parts(needed_parts, &corrected.partials));
        let lock = match missing_row_count {
            0 => None,
            1..=MAX_UNAWAITED_ROW_COUNT => view.try_acquire_lock(),
            _ => {
                let unbuilt = list_missing_parts(
                    candidates,
                    corrected.partials.iter().chain(&corrected.failed),
                );
                let needs_build = count_rows(&unbuilt) > MAX_UNAWAITED_ROW_COUNT;
                environment.wait_for_shared_lock(view.acquire_lock(needs_build)).await
            }
        };
        if lock.is_none() && missing_row_count <= MAX_UNAWAITED_ROW_COUNT {
            break (corrected, lock);
        }
        // After a timeout of the owners, large corrections start again, instead of each becoming a scan.
        let mut may_retry = || {
            retry_count += 1;
            retry_count <= count_retries(&corrected.failed)
        };
        // The tasks that have waited for such a build would otherwise repeat its timeout in turn.
        if view.get_unavailable_build_count() != unavailable_build_count {
            if may_retry() {
                continue;
            }
            break (corrected, None);
        }
        // The tasks that have waited for one build correct its result at once, and not in turn. One that
        // still needs the lock for a search keeps its turn.
        let is_built = view.get_build_count() != build_count;
        let needs_search = !corrected.failed.is_empty() && view.needs_replacement();
        if is_built && !needs_search && !std::mem::replace(&mut has_waited, true) {
            continue;
        }
        corrector.is_locked = true;
        if !is_built && corrected.failed.is_empty() {
            break (corrected, lock);
        }
        let Some(corrected) = correct_stored_partials(&mut corrector, parts, purpose).await else {
            view.record_unavailable_build();
            may_retry().then_some(())?;
            corrector.is_locked = false;
            corrector.reader.clear_failure();
            continue;
        };
        break (corrected, lock);
    };
    // A partial aggregate with a later label serves other tasks, so no build may replace it.
    let (removed, kept): (Vec<_>, Vec<_>) = (failed.into_iter())
        .partition(|matched| corrector.is_locked && view.remove_partial(&matched.partial, cut));
    if count_rows(list_parts(&partials)) > count_rows(list_parts(removed.iter().chain(&kept))) {
        view.record_hit(purpose);
    } else if removed.iter().any(|matched| !matched.partial.needs_replacement()) {
        view.record_failure(purpose);
    }
    let mut missing = list_missing_parts(candidates, partials.iter().chain(&kept));
    if let Some(lock) = lock.filter(|_| !missing.is_empty() && !view.skip_build(purpose)) {
        let unmerged = partials.iter().filter(|matched| matched.partial.members.is_unmerged);
        let unmerged = list_parts(unmerged).cloned().collect_vec();
        let final_count =
            missing.iter().filter(|part| is_mergeable(part, view, environment)).count();
        if final_count > 0 && final_count + unmerged.len() >= MIN_MERGED_COUNT {
            missing.splice(0..0, unmerged);
        }
        let (view, environment) = (Arc::clone(view), Arc::clone(environment));
        let total_row_count = count_rows(parts);
        let build = Build {
            view,
            parts: missing,
            total_row_count,
            purpose,
            is_replacement: false,
            environment,
        };
        for built in run_build(build, lock).await.unwrap_or_default() {
            partials.retain(|other| !other.partial.members.overlaps_with(&built.partial.members));
            partials.push(built);
        }
    }
    Some(partials)
}

/// Gives `view` the partial aggregates of its file, at the task's cut. Returns `None` if that is impossible now.
///
/// Their labels can be old, and one with too many changes would fail all requests of its relay's batch.
/// So no other task uses them before this one has corrected them by a call of its own.
async fn restore_view(
    view: &View,
    parts: &[SnapshotPart],
    purpose: Purpose,
    environment: &Arc<TaskEnvironment>,
) -> Option<()> {
    let (executor, cut) = (environment.get_executor(), &environment.get_read_plan().cut);
    let storage = executor.get_replication().get_storage();
    let erasure_count = storage.count_erasures(view.partition, Some(&cut.vector)).ok()?;
    let key = ViewKey::new(&view.specification, view.partition, erasure_count);
    let saved = executor.get_node_state::<SavedViews>().find_view(&key, executor).await;
    if saved.is_none() && !view.has_partials() {
        view.mark_restored();
        return Some(());
    }
    let unavailable_build_count = view.get_unavailable_build_count();
    let _lock = environment.wait_for_shared_lock(view.acquire_lock(true)).await?;
    if view.is_restored() {
        return Some(());
    } else if view.get_unavailable_build_count() != unavailable_build_count {
        // The waiting tasks would otherwise repeat the timeouts of that attempt in turn.
        return None;
    } else if let Some(saved) = saved.filter(|_| !view.has_partials()) {
        executor.get_node_state::<ViewCache>().has_room(view, purpose).then_some(())?;
        saved.load_partials(view, parts, executor).ok()?;
    }
    let compiled = view.load_program().ok()?;
    let correct_all = async {
        let reader = ChangeReader::new(&compiled, environment, Audience::Task);
        let mut corrector =
            Corrector { view, compiled: &compiled, environment, is_locked: true, reader };
        correct_stored_partials(&mut corrector, parts, purpose).await
    };
    let Some(corrected) = environment.run_shared_build(correct_all).await else {
        view.record_unavailable_build();
        return None;
    };
    for matched in corrected.failed {
        view.remove_partial(&matched.partial, cut);
    }
    view.mark_restored();
    Some(())
}

/// Corrects the stored partial aggregates of `parts` to the task's cut, and stores the results.
/// Returns `None` after an error that says nothing about them, such as the timeout of an owner.
async fn correct_stored_partials(
    corrector: &mut Corrector<'_>,
    parts: &[SnapshotPart],
    purpose: Purpose,
) -> Option<Corrected> {
    let (view, cut) = (corrector.view, &corrector.environment.get_read_plan().cut);
    // The maintenance replaces a partial aggregate that needs it, instead of searching for its rows.
    let skips_replaced = purpose == Purpose::Maintenance && view.is_restored();
    let find_partials = || {
        let mut partials = view.find_partials(parts, cut);
        partials.retain(|matched| !(skips_replaced && matched.partial.needs_replacement()));
        partials
    };
    let mut stored = find_partials();
    if stored.is_empty() {
        return Some(Corrected::default());
    }
    // A task with the lock has already made its attempts.
    let retry_count = count_retries(&stored);
    let mut retry_count = if corrector.is_locked && view.is_restored() { 0 } else { retry_count };
    let results = loop {
        let correct_all = async {
            corrector.reader.fetch_changes(&list_labels(&stored)).await?;
            // Other tasks have left nearer labels meanwhile, which the same changes usually serve.
            stored = find_partials();
            corrector.correct_partials(&stored).await
        };
        let error = match correct_all.await {
            Ok(results) => break results,
            Err(error) => error,
        };
        tracing::debug!(%error, "cannot correct partial aggregates");
        let lacks_label = error.state == MISSING_LABEL_STATE;
        if retry_count == 0 || !(lacks_label || error.state == SqlState::DATA_UNAVAILABLE) {
            // A label with a void commit stays unusable. A query cannot wait, and builds instead of scanning.
            if TRANSIENT_STATES.contains(&error.state)
                || lacks_label && purpose == Purpose::Maintenance
            {
                return None;
            }
            break vec![None; stored.len()];
        }
        retry_count -= 1;
        corrector.reader.clear_failure();
        tokio::time::sleep(RETRY_DELAY).await;
        stored = find_partials();
    };
    let (partials, failed): (Vec<_>, Vec<_>) = (stored.into_iter().zip(results))
        .map(|(matched, result)| match result {
            Some(partial) => Ok(MatchedPartial { partial, ..matched }),
            None => Err(matched),
        })
        .partition_result();
    view.store_versions(partials.iter().map(|matched| &matched.partial));
    Some(Corrected { partials, failed })
}

/// Returns how often a task asks the owners again before it scans the members of `partials`.
fn count_retries(partials: &[MatchedPartial]) -> usize {
    MAX_RETRY_COUNT.min(count_rows(list_parts(partials)) / ROWS_PER_RETRY)
}

/// Returns the distinct `parts` that are no member of `partials`.
fn list_missing_parts<'a>(
    parts: impl IntoIterator<Item = &'a SnapshotPart>,
    partials: impl IntoIterator<Item = &'a MatchedPartial>,
) -> Vec<SnapshotPart> {
    let mut ids: HashSet<_> = list_parts(partials).map(|part| part.segment.get_id()).collect();
    parts.into_iter().filter(|part| ids.insert(part.segment.get_id())).cloned().collect()
}
