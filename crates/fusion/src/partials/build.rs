//! Computes the partial aggregates of segments, by a scan at the cut of a task.

use std::sync::Arc;

use futures::stream::{self, StreamExt};
use itertools::{Itertools, izip};
use rumordb_execution::TaskEnvironment;
use rumordb_kernels::Groups;
use rumordb_sql::convert_error;
use rumordb_storage::SnapshotPart;
use rumordb_types::{SqlResult, SqlState};
use tokio::sync::OwnedMutexGuard;

use super::PartialAggregates;
use super::aggregation::{CollectedGroups, ViewProgram};
use super::cache::ViewCache;
use super::slopes::{COUNTING_BYTES_PER_ROW, FrequentKeys, Slopes};
use super::view::{Label, Partial, Purpose, View};
use crate::lookup::{CacheReader, LookupClient};
use crate::resources::{reserve_memory, spawn_task};
use crate::scan::{Batches, SegmentScan, VectorReader, split_into_segment_groups};
use crate::task::prepare_segment_group;

/// A partial aggregate is kept if its segment has at least this many rows for each group.
const MIN_ROWS_PER_GROUP: usize = 16;
const MAX_GROUP_COUNT: usize = 1 << 17;
/// A build stops once its unmerged groups are this many times the limit.
const MAX_UNMERGED_FACTOR: usize = 4;
/// A small segment has more keys for each row, so it may fill at least this share of the capacity for slopes.
const MIN_SLOPE_SHARE: f64 = 1.0 / 64.0;

/// The errors that say nothing about the segment.
const TRANSIENT_STATES: [SqlState; 3] =
    [SqlState::OUT_OF_MEMORY, SqlState::QUERY_CANCELED, SqlState::DATA_UNAVAILABLE];

/// The partial aggregates that one task builds.
pub(super) struct Build {
    pub view: Arc<View>,
    pub parts: Vec<SnapshotPart>,
    /// The number of rows that the view serves.
    pub total_row_count: usize,
    pub purpose: Purpose,
    pub environment: Arc<TaskEnvironment>,
}

/// Builds and stores partial aggregates, and returns them. `lock` is that of the view.
///
/// Other tasks wait for the result, so the build continues if its own task is cancelled.
pub(super) async fn run_build(
    build: Build,
    lock: OwnedMutexGuard<()>,
) -> Vec<(SnapshotPart, Partial)> {
    let (view, purpose, environment) =
        (Arc::clone(&build.view), build.purpose, Arc::clone(&build.environment));
    let (executor, query) = (Arc::clone(environment.get_executor()), environment.get_query_id());
    let run_to_end = async move {
        let result = executor.run_measured(query, build_partials(build)).await;
        if let Err(error) = &result {
            tracing::debug!(%error, "cannot build partial aggregates");
            view.record_failure(purpose);
        }
        drop(lock);
        result
    };
    let Ok(Ok((partials, cpu_time))) = tokio::spawn(run_to_end).await else { return Vec::new() };
    let node = environment.get_executor().get_network().get_node_id();
    environment.add_call_metrics(node, 0, 0, cpu_time);
    partials
}

async fn build_partials(
    Build { view, parts, total_row_count, purpose, environment }: Build,
) -> SqlResult<Vec<(SnapshotPart, Partial)>> {
    let (view, environment, mut partials) = (&*view, &environment, Vec::new());
    let (compiled, specification) = (view.load_program()?, &view.specification);
    let (program, executor) = (&compiled.program, environment.get_executor());
    let build_client =
        |(index, lookup)| LookupClient::new(lookup, index, program, environment).map(Arc::new);
    let clients: Vec<_> =
        specification.list_lookups().enumerate().map(build_client).try_collect()?;
    let blocks = Arc::new(CacheReader::new(specification, program, None, environment)?);
    let (cache, cut) = (executor.get_node_state::<ViewCache>(), &environment.get_read_plan().cut);
    let label =
        Arc::new(Label { cut: cut.clone(), known_rows: vec![Arc::default(); clients.len()] });
    let is_forced = specification.partial_aggregates == PartialAggregates::Always;
    let slope_capacity = cache.compute_slope_capacity(view);
    for mut segment_group in split_into_segment_groups(parts, environment.get_memory_pool()) {
        segment_group
            .retain(|part| view.accepts_segment(&part.segment) && cache.has_room(view, purpose));
        let scans = SegmentScan::list_scans(program, segment_group);
        let scans =
            prepare_segment_group(blocks.clone(), clients.clone(), None, scans, false).await?;
        let start_build = |scan: Arc<SegmentScan>| {
            let is_accepted = view.accepts_segment(&scan.segment) && cache.has_room(view, purpose);
            let (compiled, environment) = (Arc::clone(&compiled), Arc::clone(environment));
            let (segment, excluded_rows) = (scan.segment.clone(), scan.excluded_rows.clone());
            let max_group_count = match is_forced {
                true => MAX_GROUP_COUNT,
                false => MAX_GROUP_COUNT.min(segment.get_row_count() / MIN_ROWS_PER_GROUP),
            };
            let row_share = segment.get_row_count() as f64 / total_row_count as f64;
            let max_slope_size = (slope_capacity as f64 * row_share.max(MIN_SLOPE_SHARE)) as usize;
            let limits = Limits { max_group_count, max_slope_size };
            let build = is_accepted.then(|| {
                spawn_task(async move {
                    aggregate_segment(&compiled, &scan, limits, &environment).await
                })
            });
            async move { Some((SnapshotPart { segment, excluded_rows }, build?.await)) }
        };
        let builds = stream::iter(scans).map(start_build);
        let mut builds = builds.buffer_unordered(executor.get_thread_count()).boxed();
        while let Some(outcome) = builds.next().await {
            view.record_progress();
            match outcome {
                None => {}
                Some((part, Ok(Outcome::Groups(groups, slopes)))) => {
                    let partial = Partial {
                        segment: Arc::downgrade(&part.segment),
                        excluded_rows: part.excluded_rows.clone(),
                        label: Arc::clone(&label),
                        base: groups.map(Arc::new),
                        corrections: None,
                        slopes,
                        slope_corrections: None,
                    };
                    view.store_partials([(part.segment.get_id(), partial.clone())]);
                    partials.push((part, partial));
                }
                Some((_, Err(error))) if TRANSIENT_STATES.contains(&error.state) => {
                    return Err(error);
                }
                // An expression can fail on a row that only a lifted filter removes.
                Some((part, Ok(Outcome::TooManyGroups) | Err(_))) => {
                    view.reject_segment(&part.segment)
                }
            }
        }
        cache.evict_views();
    }
    Ok(partials)
}

struct Limits {
    max_group_count: usize,
    /// In bytes.
    max_slope_size: usize,
}

enum Outcome {
    Groups(Option<Groups>, Option<Arc<Slopes>>),
    TooManyGroups,
}

async fn aggregate_segment(
    compiled: &ViewProgram,
    scan: &SegmentScan,
    Limits { max_group_count, max_slope_size }: Limits,
    environment: &TaskEnvironment,
) -> SqlResult<Outcome> {
    let reservation = reserve_memory(environment.get_memory_pool(), "groups of a fused scan", 0)?;
    let key_column = (compiled.affine_output).and_then(|output| {
        scan.segment.get_column(compiled.dimensions[output.dimension].key_column)
    });
    let key_column = key_column.filter(|column| {
        reservation.try_resize(COUNTING_BYTES_PER_ROW * column.get_row_count()).is_ok()
    });
    let mut keys = key_column.map(FrequentKeys::count_keys).transpose()?;
    let mut collector = compiled.create_collector(scan.count_rows());
    let mut reader = VectorReader::new(scan);
    while let vector_indices @ [_, ..] = scan.claim_vectors() {
        environment.add_rows_scanned(scan.count_rows_of(vector_indices) as u64);
        let mut batches = Batches::new(vector_indices, scan.program.get_steps());
        while batches.select_batch(&mut reader)? {
            collector.add_rows(&mut reader, |reader| {
                Some(keys.as_ref()?.list_key_indices(&reader.list_rows()))
            })?;
        }
        if collector.count_finished_groups() > MAX_UNMERGED_FACTOR * max_group_count {
            return Ok(Outcome::TooManyGroups);
        }
        let key_size = keys.as_ref().map_or(0, FrequentKeys::get_byte_count);
        if reservation.try_resize(2 * collector.get_byte_count() + key_size).is_err() {
            keys = None;
            collector.discard_slopes();
            reservation.try_resize(2 * collector.get_byte_count()).map_err(convert_error)?;
        }
        tokio::task::yield_now().await;
    }
    let CollectedGroups { groups, slope_groups } = collector.finish_groups()?;
    let groups = compiled.merge_groups(groups)?;
    if groups.as_ref().is_some_and(|groups| groups.group_count > max_group_count) {
        return Ok(Outcome::TooManyGroups);
    }
    let slope_groups = compiled.merge_slope_groups(slope_groups)?;
    let slopes = izip!(&keys, &groups, &slope_groups).next().map(|(keys, groups, slope_groups)| {
        Arc::new(Slopes::new(keys, groups, slope_groups, max_slope_size))
    });
    Ok(Outcome::Groups(groups, slopes))
}
