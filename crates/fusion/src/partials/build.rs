//! Computes the partial aggregates of segments, by a scan at the cut of a task.

use std::sync::Arc;

use futures::stream::{self, StreamExt};
use itertools::Itertools;
use rumordb_execution::TaskEnvironment;
use rumordb_kernels::Groups;
use rumordb_sql::convert_error;
use rumordb_storage::SnapshotPart;
use rumordb_types::{SqlResult, SqlState};

use super::PartialAggregates;
use super::aggregation::ViewProgram;
use super::cache::ViewCache;
use super::view::{Label, Partial, View};
use crate::lookup::{CacheReader, LookupClient};
use crate::resources::{reserve_memory, spawn_task};
use crate::scan::{Batches, SegmentScan, VectorReader, split_into_segment_groups};
use crate::task::prepare_segment_group;

/// A partial aggregate is kept if its segment has at least this many rows for each group.
const MIN_ROWS_PER_GROUP: usize = 16;
const MAX_GROUP_COUNT: usize = 1 << 17;
/// A build stops once its unmerged groups are this many times the limit.
const MAX_UNMERGED_FACTOR: usize = 4;

/// The errors that say nothing about the segment.
const TRANSIENT_STATES: [SqlState; 3] =
    [SqlState::OUT_OF_MEMORY, SqlState::QUERY_CANCELED, SqlState::DATA_UNAVAILABLE];

/// Appends those of `parts` whose partial aggregates it builds and stores to `partials`.
pub(super) async fn build_partials(
    view: &View,
    parts: Vec<SnapshotPart>,
    environment: &Arc<TaskEnvironment>,
    partials: &mut Vec<(SnapshotPart, Partial)>,
) -> SqlResult<()> {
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
    for mut segment_group in split_into_segment_groups(parts, environment.get_memory_pool()) {
        segment_group.retain(|part| view.accepts_segment(&part.segment) && cache.has_room(view));
        let scans = SegmentScan::list_scans(program, segment_group);
        let scans =
            prepare_segment_group(blocks.clone(), clients.clone(), None, scans, false).await?;
        let start_build = |scan: Arc<SegmentScan>| {
            let is_accepted = view.accepts_segment(&scan.segment) && cache.has_room(view);
            let (compiled, environment) = (Arc::clone(&compiled), Arc::clone(environment));
            let (segment, excluded_rows) = (scan.segment.clone(), scan.excluded_rows.clone());
            let max_group_count = match is_forced {
                true => MAX_GROUP_COUNT,
                false => MAX_GROUP_COUNT.min(segment.get_row_count() / MIN_ROWS_PER_GROUP),
            };
            let build = is_accepted.then(|| {
                spawn_task(async move {
                    aggregate_segment(&compiled, &scan, max_group_count, &environment).await
                })
            });
            async move { Some((SnapshotPart { segment, excluded_rows }, build?.await)) }
        };
        let builds = stream::iter(scans).map(start_build);
        let mut builds = builds.buffer_unordered(executor.get_thread_count()).boxed();
        while let Some(outcome) = builds.next().await {
            match outcome {
                None => {}
                Some((part, Ok(Outcome::Groups(groups)))) => {
                    let partial = Partial {
                        segment: Arc::downgrade(&part.segment),
                        excluded_rows: part.excluded_rows.clone(),
                        label: Arc::clone(&label),
                        base: groups.map(Arc::new),
                        corrections: None,
                        slopes: Arc::default(),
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
    Ok(())
}

enum Outcome {
    Groups(Option<Groups>),
    TooManyGroups,
}

async fn aggregate_segment(
    compiled: &ViewProgram,
    scan: &SegmentScan,
    max_group_count: usize,
    environment: &TaskEnvironment,
) -> SqlResult<Outcome> {
    let reservation = reserve_memory(environment.get_memory_pool(), "groups of a fused scan", 0)?;
    let mut collector = compiled.create_collector(scan.count_rows(), false);
    let mut reader = VectorReader::new(scan);
    while let vector_indices @ [_, ..] = scan.claim_vectors() {
        environment.add_rows_scanned(scan.count_rows_of(vector_indices) as u64);
        let mut batches = Batches::new(vector_indices, scan.program.get_steps());
        while batches.select_batch(&mut reader)? {
            collector.add_rows(&mut reader, |_| None)?;
        }
        if collector.count_finished_groups() > MAX_UNMERGED_FACTOR * max_group_count {
            return Ok(Outcome::TooManyGroups);
        }
        reservation.try_resize(2 * collector.get_byte_count()).map_err(convert_error)?;
        tokio::task::yield_now().await;
    }
    Ok(match compiled.merge_groups(collector.finish_groups()?)? {
        Some(groups) if groups.group_count > max_group_count => Outcome::TooManyGroups,
        groups => Outcome::Groups(groups),
    })
}
