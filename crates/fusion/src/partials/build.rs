//! Computes the partial aggregates of segments, by a scan at the cut of a task.
//!
//! Final segments with similar groups share one partial aggregate, so that neither a query nor a changed
//! price costs something for each segment.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use itertools::Itertools;
use rumordb_execution::{QueryId, TaskEnvironment};
use rumordb_kernels::{Groups, IntegerVector};
use rumordb_segment::Segment;
use rumordb_sql::convert_error;
use rumordb_storage::{CacheFile, SnapshotPart};
use rumordb_types::{ColumnId, SqlError, SqlResult, SqlState};
use tokio::sync::OwnedMutexGuard;

use super::PartialAggregates;
use super::aggregation::{SlopeVisitor, ViewProgram};
use super::cache::ViewCache;
use super::covered_keys::{KeyList, list_frequent_keys};
use super::partial::{Label, MatchedPartial, Members, Partial, count_rows, list_excluded_rows};
use super::slope_collector::{PendingSlopes, SLOPE_BYTES_PER_ROW, SlopeCollector, SlopeLayout};
use super::slope_coverage::SlopeCoverage;
use super::slope_table::PageStorage;
use super::view::{Purpose, View};
use crate::lookup::{CacheReader, LookupClient};
use crate::resources::{get_memory_limit, reserve_memory, spawn_task};
use crate::scan::{Batches, ReadAhead, SegmentScan, VectorReader, split_into_segment_groups};
use crate::task::prepare_segment_group;

/// A partial aggregate is kept if its segment has at least this many rows for each group.
const MIN_ROWS_PER_GROUP: usize = 16;
const MAX_GROUP_COUNT: usize = 1 << 17;
/// A build stops once its unmerged groups are this many times the limit.
const MAX_UNMERGED_FACTOR: usize = 4;
/// When a segment expires or is rewritten, the other members of its partial aggregate are built again.
pub(super) const MAX_MEMBER_COUNT: usize = 16;
/// Once this many final segments have been built with fewer others, they are built together.
pub(super) const MIN_MERGED_COUNT: usize = MAX_MEMBER_COUNT / 2;
/// A query tests all groups of a partial aggregate, and a shift copies their sums. So segments are merged
/// while they have at most this many groups, or a quarter more than the one with the most.
const MAX_DISJOINT_GROUP_COUNT: usize = 1 << 16;
/// A key is frequent if it has at least one in this many rows of the segment.
const MAX_ROWS_PER_FREQUENT_ROW: usize = 1 << 17;
/// The row count of a frequent key under [`PartialAggregates::Always`], so that small tables have others too.
const FORCED_FREQUENT_ROW_COUNT: u32 = 2;
/// A small segment has more keys for each row, so it may fill at least this share of the capacity for slopes.
const MIN_SLOPE_SHARE: f64 = 1.0 / 64.0;
/// With a slope file, the slopes get only this part of their capacity, as a divisor. A page there costs
/// little more, and a small view survives a shortage of memory, in which its queries would scan instead.
const FILE_CAPACITY_DIVISOR: usize = 8;
/// The segments that are built at once take at most this share of the memory limit, as a divisor.
const MEMORY_LIMIT_DIVISOR: usize = 3;
/// The same for the slopes of the members of a partial aggregate, until they are merged. The rest is in a file.
const PENDING_SLOPE_DIVISOR: usize = 16;
/// The first query of a view stops its build at a segment with fewer rows for each group.
const MIN_FIRST_ROWS_PER_GROUP: usize = 1024;

/// Without slopes, each change of a price would search the segment. So a build waits for their memory.
const MAX_MEMORY_RETRY_COUNT: usize = 20;
const MEMORY_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The errors that say nothing about the segment.
pub(super) const TRANSIENT_STATES: [SqlState; 3] =
    [SqlState::OUT_OF_MEMORY, SqlState::QUERY_CANCELED, SqlState::DATA_UNAVAILABLE];

/// The partial aggregates that one task builds.
pub(super) struct Build {
    pub view: Arc<View>,
    pub parts: Vec<SnapshotPart>,
    /// The number of rows that the view serves.
    pub total_row_count: usize,
    pub purpose: Purpose,
    /// Whether it replaces partial aggregates that still serve, so that its rows count for no query.
    pub is_replacement: bool,
    pub environment: Arc<TaskEnvironment>,
}

/// What all segments of a build share.
struct Builder {
    build: Build,
    compiled: Arc<ViewProgram>,
    cache: Arc<ViewCache>,
    label: Arc<Label>,
    /// The bytes of memory for the slopes of all rows of the view.
    slope_capacity: usize,
    slope_file: Option<Arc<CacheFile>>,
    /// That of the parts of the build.
    row_count: usize,
    /// It is chosen after the first lookups, during which updates can arrive.
    slope_coverage: OnceLock<SlopeCoverage>,
    /// Whether it is that of the first query of the view, which may never repeat.
    is_first: bool,
    /// Whether it runs on the background thread.
    is_background: bool,
    /// Whether it skips the remaining segments.
    is_stopped: AtomicBool,
}

/// The groups and the slopes of consecutive segments.
struct BuiltSegments {
    parts: Vec<SnapshotPart>,
    groups: Option<Groups>,
    /// The group count of the member with the most.
    max_group_count: usize,
    slopes: Option<PendingSlopes>,
}

/// The segment whose frequent keys get slopes in all segments that may share its partial aggregate. They
/// include the keys that are frequent in each of those.
struct KeySample {
    segment: Arc<Segment>,
    /// The result of [`list_frequent_keys`].
    keys: OnceLock<SqlResult<(KeyList, bool)>>,
}

impl Build {
    /// Returns the partial aggregates, and the CPU time of `query`. A standby replica, on which no query
    /// has used the view, builds on the background thread, and stops once a query needs the view.
    async fn run_on_threads(self, query: QueryId) -> SqlResult<(Vec<MatchedPartial>, Duration)> {
        let executor = Arc::clone(self.environment.get_executor());
        if self.purpose == Purpose::Query || self.view.has_served_query() {
            return executor.run_measured(query, build_partials(self, false)).await;
        }
        let task = executor.get_background_runtime().spawn(build_partials(self, true));
        Ok((task.await.map_err(|error| SqlError::internal(error.to_string()))??, Duration::ZERO))
    }
}

/// Builds and stores partial aggregates, and returns them. `lock` is that of the view.
///
/// Other tasks wait for the result, so the build continues if its own task is cancelled.
pub(super) async fn run_build(
    build: Build,
    lock: OwnedMutexGuard<()>,
) -> SqlResult<Vec<MatchedPartial>> {
    let (view, purpose, environment) =
        (Arc::clone(&build.view), build.purpose, Arc::clone(&build.environment));
    let query = environment.get_query_id();
    let run_to_end = async move {
        let result = build.run_on_threads(query).await;
        if let Err(error) = &result {
            tracing::debug!(%error, "cannot build partial aggregates");
            match error.state {
                SqlState::DATA_UNAVAILABLE => view.record_unavailable_build(),
                _ => view.record_failure(purpose),
            }
        }
        drop(lock);
        result
    };
    let (partials, cpu_time) =
        tokio::spawn(run_to_end).await.map_err(|error| SqlError::internal(error.to_string()))??;
    let node = environment.get_executor().get_network().get_node_id();
    environment.add_call_metrics(node, 0, 0, cpu_time);
    Ok(partials)
}

/// Returns whether the segment of `part` can share its partial aggregate of `view` with others.
pub(super) fn is_mergeable(
    part: &SnapshotPart,
    view: &View,
    environment: &TaskEnvironment,
) -> bool {
    let storage = environment.get_executor().get_replication().get_storage();
    part.segment.get_row_count() >= storage.get_final_row_count()
        && !view.specification.is_per_segment
        // A removed row discards a `min` or a `max`.
        && view.load_program().is_ok_and(|compiled| compiled.is_invertible())
}

async fn build_partials(mut build: Build, is_background: bool) -> SqlResult<Vec<MatchedPartial>> {
    let (view, environment) = (Arc::clone(&build.view), Arc::clone(&build.environment));
    let row_count = count_rows(&build.parts);
    let (final_parts, other_parts): (Vec<_>, Vec<_>) = (std::mem::take(&mut build.parts)
        .into_iter())
    .partition(|part| is_mergeable(part, &view, &environment));
    let builder = Arc::new(Builder::new(build, row_count, is_background)?);
    let (specification, program) = (&view.specification, &builder.compiled.program);
    let build_client =
        |(index, lookup)| LookupClient::new(lookup, index, program, &environment).map(Arc::new);
    let clients: Vec<_> =
        specification.list_lookups().enumerate().map(build_client).try_collect()?;
    let mut blocks = CacheReader::new(specification, program, None, &environment)?;
    (blocks.is_background, blocks.reads_all_rows) = (is_background, true);
    let blocks = Arc::new(blocks);
    let max_row_count = final_parts.iter().chain(&other_parts).map(|part| count_rows([part])).max();
    let segment_size = SLOPE_BYTES_PER_ROW * max_row_count.unwrap_or(0).max(1);
    let thread_count =
        if is_background { 1 } else { environment.get_executor().get_thread_count() };
    let concurrency =
        (get_memory_limit(environment.get_memory_pool()) / MEMORY_LIMIT_DIVISOR / segment_size)
            .clamp(1, thread_count);
    let is_unmerged = final_parts.len() < MIN_MERGED_COUNT;
    // Equal shares leave no short remainder.
    let member_count =
        final_parts.len().div_ceil(final_parts.len().div_ceil(MAX_MEMBER_COUNT).max(1));
    let samples =
        (final_parts.chunks(member_count.max(1)).chain(other_parts.chunks(1))).flat_map(|parts| {
            let sample =
                KeySample { segment: Arc::clone(&parts[0].segment), keys: OnceLock::new() };
            let ids = parts.iter().map(|part| part.segment.get_id());
            ids.zip(std::iter::repeat(Arc::new(sample)))
        });
    let mut samples: HashMap<_, _> = samples.collect();
    let (mut merges, mut open) = (Vec::new(), None::<BuiltSegments>);
    let all_parts = final_parts.into_iter().chain(other_parts).collect();
    let segment_groups = split_into_segment_groups(all_parts, environment.get_memory_pool());
    let segment_groups = segment_groups
        .into_iter()
        .map(|parts| SegmentScan::list_scans(program, parts))
        .collect_vec();
    let read_ahead = ReadAhead::for_scans(&segment_groups.concat()).map(Arc::new);
    blocks.announce_scans(segment_groups.iter().flatten().map(Arc::downgrade).collect());
    let prepare_scans = |mut scans: Vec<Arc<SegmentScan>>| {
        scans.retain(|scan| builder.accepts_segment(&scan.segment));
        builder.cache.evict_views();
        spawn_task(prepare_segment_group(blocks.clone(), clients.clone(), None, scans, false))
    };
    let mut started_count = 0;
    let start_scan = |scan: Arc<SegmentScan>| {
        let sample = samples.remove(&scan.segment.get_id()).expect("each part has a sample");
        started_count += 1;
        let read_ahead = read_ahead.clone().map(|read_ahead| (read_ahead, started_count));
        spawn_task(Arc::clone(&builder).build_segment(scan, sample, read_ahead))
    };
    let scans = stream::iter(segment_groups).then(prepare_scans);
    let scans = scans.map_ok(|scans| stream::iter(scans).map(Ok)).try_flatten();
    let mut results = scans.map_ok(start_scan).try_buffered(concurrency).boxed();
    while let Some(result) = results.try_next().await? {
        view.record_progress();
        let Some(mut built) = result else { continue };
        let is_mergeable = is_mergeable(&built.parts[0], &view, &environment);
        if let Some(mut previous) = open.take() {
            if is_mergeable && previous.append_segment(&mut built, &builder.compiled)? {
                built = previous;
            } else {
                merges.push(spawn_task(builder.clone().store_partial(previous, is_unmerged)));
            }
        }
        if is_mergeable && built.parts.len() < member_count {
            open = Some(built);
        } else {
            let is_unmerged = is_unmerged && is_mergeable;
            merges.push(spawn_task(builder.clone().store_partial(built, is_unmerged)));
        }
    }
    merges.extend(open.map(|built| spawn_task(builder.clone().store_partial(built, is_unmerged))));
    let partials = futures::future::try_join_all(merges).await;
    builder.cache.evict_views();
    partials
}

impl Builder {
    /// `row_count` is that of the parts of `build`.
    fn new(build: Build, row_count: usize, is_background: bool) -> SqlResult<Self> {
        let (view, executor) = (&build.view, build.environment.get_executor());
        let (compiled, cache) = (view.load_program()?, executor.get_node_state::<ViewCache>());
        let cut = build.environment.get_read_plan().cut.clone();
        let known_rows = vec![Arc::default(); compiled.dimensions.len()];
        let storage = executor.get_replication().get_storage();
        let slope_file = compiled.affine_output.and_then(|_| view.open_slope_file(storage));
        let capacity_divisor = if slope_file.is_some() { FILE_CAPACITY_DIVISOR } else { 1 };
        Ok(Self {
            label: Arc::new(Label { cut, known_rows }),
            slope_capacity: cache.compute_slope_capacity(view) / capacity_divisor,
            row_count,
            slope_coverage: OnceLock::new(),
            is_first: view.take_first_build(),
            is_background,
            is_stopped: AtomicBool::new(false),
            slope_file,
            compiled,
            cache,
            build,
        })
    }

    fn load_coverage(&self) -> SlopeCoverage {
        let choose_coverage = |output| {
            SlopeCoverage::choose_coverage(
                &self.build,
                output,
                self.row_count,
                self.slope_file.is_some(),
            )
        };
        *self
            .slope_coverage
            .get_or_init(|| self.compiled.affine_output.map(choose_coverage).unwrap_or_default())
    }

    fn accepts_segment(&self, segment: &Segment) -> bool {
        let Build { view, purpose, .. } = &self.build;
        let is_stopped = self.is_stopped.load(Relaxed)
            || self.is_background && !self.build.is_replacement && view.has_waiting_build();
        !is_stopped && view.accepts_segment(segment) && self.cache.has_room(view, *purpose)
    }

    fn is_forced(&self) -> bool {
        self.build.view.specification.partial_aggregates == PartialAggregates::Always
    }

    /// Returns the storage for the slopes of `row_count` rows. Most keys rarely change, so the slopes of
    /// all keys get no memory unless they are few.
    fn choose_storage(&self, row_count: usize) -> PageStorage {
        let row_share = row_count as f64 / self.build.total_row_count as f64;
        let is_large = row_count > MAX_ROWS_PER_FREQUENT_ROW || self.is_forced();
        let max_memory_size = match self.load_coverage().covers_all_keys && is_large {
            true => 0,
            false => (self.slope_capacity as f64 * row_share.max(MIN_SLOPE_SHARE)) as usize,
        };
        PageStorage { max_memory_size, file: self.slope_file.clone() }
    }

    /// Returns the collector for the column of `scan` with the id `key_column`.
    fn create_slope_collector(
        &self,
        scan: &SegmentScan,
        key_column: ColumnId,
        sample: &KeySample,
    ) -> SqlResult<SlopeCollector> {
        let column_index = scan.program.table.columns.iter().position(|one| one.id == key_column);
        let column_index = column_index.expect("a key is a column of the table");
        let list_keys = || {
            let min_row_count = match self.is_forced() {
                true => FORCED_FREQUENT_ROW_COUNT,
                false => sample.segment.get_row_count().div_ceil(MAX_ROWS_PER_FREQUENT_ROW) as u32,
            };
            match sample.segment.get_column(key_column) {
                Some(column) => list_frequent_keys(column, min_row_count),
                None => Ok((Vec::new().into(), false)),
            }
        };
        let (frequent_keys, is_complete) = sample.keys.get_or_init(list_keys).clone()?;
        let layout = SlopeLayout {
            frequent_keys,
            // The other members then have few other keys.
            covers_all_keys: self.load_coverage().covers_all_keys || is_complete,
            group_key_count: self.compiled.count_keys(),
            result_count: self.compiled.affine_results.len(),
        };
        let has_other_keys = !(is_complete && Arc::ptr_eq(&scan.segment, &sample.segment));
        SlopeCollector::new(layout, scan, column_index, has_other_keys)
    }

    /// Returns `None` if the view does not keep the groups of `scan`. `read_ahead` comes with the number
    /// of segments up to this one.
    async fn build_segment(
        self: Arc<Self>,
        scan: Arc<SegmentScan>,
        sample: Arc<KeySample>,
        read_ahead: Option<(Arc<ReadAhead>, usize)>,
    ) -> SqlResult<Option<BuiltSegments>> {
        if !self.accepts_segment(&scan.segment) {
            return Ok(None);
        }
        match self.aggregate_segment(&scan, &sample, read_ahead).await {
            Ok(Some(built)) => Ok(Some(built)),
            Err(error) if TRANSIENT_STATES.contains(&error.state) => Err(error),
            Ok(None) if self.is_first => {
                self.is_stopped.store(true, Relaxed);
                Ok(None)
            }
            // An expression can fail on a row that only a lifted filter removes.
            Ok(None) | Err(_) => {
                self.build.view.reject_segment(&scan.segment);
                Ok(None)
            }
        }
    }

    /// Returns `None` if the segment has too many groups.
    async fn aggregate_segment(
        &self,
        scan: &SegmentScan,
        sample: &KeySample,
        read_ahead: Option<(Arc<ReadAhead>, usize)>,
    ) -> SqlResult<Option<BuiltSegments>> {
        let (compiled, environment) = (&*self.compiled, &self.build.environment);
        let row_count = scan.segment.get_row_count();
        let max_group_count = match self.is_forced() {
            true => MAX_GROUP_COUNT,
            false if self.is_first => row_count / MIN_FIRST_ROWS_PER_GROUP,
            false => MAX_GROUP_COUNT.min(row_count / MIN_ROWS_PER_GROUP),
        };
        let reservation =
            reserve_memory(environment.get_memory_pool(), "groups of a fused scan", 0)?;
        let mut key_column = (compiled.affine_output.filter(|_| self.load_coverage().has_slopes))
            .map(|output| compiled.dimensions[output.dimension].key_column)
            .filter(|&id| scan.segment.get_column(id).is_some());
        let (slope_size, mut retry_count) = (SLOPE_BYTES_PER_ROW * row_count, 0);
        while key_column.is_some() && reservation.try_resize(slope_size).is_err() {
            if retry_count == MAX_MEMORY_RETRY_COUNT
                || slope_size > get_memory_limit(environment.get_memory_pool()) / 2
            {
                key_column = None;
            } else {
                retry_count += 1;
                tokio::time::sleep(MEMORY_RETRY_DELAY).await;
            }
        }
        let mut slopes =
            key_column.map(|id| self.create_slope_collector(scan, id, sample)).transpose()?;
        let mut collector = compiled.create_collector(scan.count_rows());
        let mut reader = VectorReader::new(scan);
        // No later query of the view reads these pages, and new memory costs more than their scan.
        reader.fills_cache = false;
        while let vector_indices @ [_, ..] = scan.claim_vectors() {
            if !self.build.is_replacement {
                environment.add_rows_scanned(scan.count_rows_of(vector_indices) as u64);
            }
            let mut batches = Batches::new(vector_indices, scan.program.get_steps());
            while batches.select_batch(&mut reader)? {
                let has_slopes = slopes.as_ref().is_some_and(SlopeCollector::has_keys);
                let mut add_slopes =
                    |reader: &mut VectorReader, keys: &[_], values: &[IntegerVector]| {
                        slopes.take_if(|slopes| slopes.add_rows(reader, keys, values).is_err());
                    };
                collector
                    .add_rows(&mut reader, has_slopes.then_some(&mut add_slopes as SlopeVisitor))?;
            }
            if let Some((read_ahead, started_count)) = &read_ahead {
                read_ahead.start_reads(&reader, *started_count);
            }
            if collector.count_finished_groups() > MAX_UNMERGED_FACTOR * max_group_count {
                return Ok(None);
            }
            let slope_size = slopes.as_ref().map_or(0, SlopeCollector::get_byte_count);
            if reservation.try_resize(2 * collector.get_byte_count() + slope_size).is_err() {
                slopes = None;
                reservation.try_resize(2 * collector.get_byte_count()).map_err(convert_error)?;
            }
            tokio::task::yield_now().await;
        }
        let groups = compiled.merge_groups(collector.finish_groups()?)?;
        let group_count = groups.as_ref().map_or(0, |groups| groups.group_count);
        if group_count > max_group_count {
            return Ok(None);
        }
        let memory_limit = get_memory_limit(environment.get_memory_pool());
        let max_memory_size = memory_limit / PENDING_SLOPE_DIVISOR / MAX_MEMBER_COUNT;
        let storage = PageStorage { max_memory_size, file: self.slope_file.clone() };
        let slopes = slopes.and_then(|slopes| slopes.finish_slopes(&reservation, storage).ok());
        let part = SnapshotPart {
            segment: scan.segment.clone(),
            excluded_rows: scan.excluded_rows.clone(),
        };
        Ok(Some(BuiltSegments { parts: vec![part], groups, max_group_count: group_count, slopes }))
    }

    /// Merges the slopes of `built`, and stores the result in the view.
    async fn store_partial(
        self: Arc<Self>,
        BuiltSegments { parts, groups, slopes, .. }: BuiltSegments,
        is_unmerged: bool,
    ) -> SqlResult<MatchedPartial> {
        let no_rows = IntegerVector::repeat_value(None, 0);
        let no_groups = Groups {
            group_count: 0,
            keys: vec![no_rows.into(); self.compiled.count_keys()],
            results: Vec::new(),
        };
        let (base, storage) =
            (groups.as_ref().unwrap_or(&no_groups), self.choose_storage(count_rows(&parts)));
        let slopes = match slopes {
            Some(slopes) => slopes.finish_table(base, storage).await.ok().map(Arc::new),
            None => None,
        };
        let needs_replacement = self.load_coverage().is_temporary
            && slopes.as_ref().is_none_or(|slopes| !slopes.covers_all_keys());
        tracing::debug!(
            partition = %self.build.view.partition,
            segment_count = parts.len(),
            covers_all_keys = slopes.as_ref().map(|slopes| slopes.covers_all_keys()),
            is_replacement = self.build.is_replacement,
            is_background = self.is_background,
            "built a partial aggregate"
        );
        let segments =
            parts.iter().map(|part| (part.segment.get_id(), Arc::downgrade(&part.segment)));
        let partial = Partial {
            members: Arc::new(Members {
                segments: segments.collect(),
                is_unmerged,
                needs_replacement: needs_replacement.into(),
                search_cost: 0.into(),
            }),
            excluded_rows: list_excluded_rows(&parts),
            label: Arc::clone(&self.label),
            base: groups.map(Arc::new),
            corrections: None,
            slopes,
            slope_corrections: None,
        };
        self.build.view.insert_partial(partial.clone());
        Ok(MatchedPartial { partial, parts })
    }
}

impl BuiltSegments {
    /// Moves the contents of `other` here, unless their groups differ too much or their slopes cover other keys.
    /// Returns whether it has.
    fn append_segment(&mut self, other: &mut Self, compiled: &ViewProgram) -> SqlResult<bool> {
        let max_group_count = self.max_group_count.max(other.max_group_count);
        let groups =
            compiled.merge_groups(self.groups.iter().chain(&other.groups).cloned().collect())?;
        let group_limit = MAX_DISJOINT_GROUP_COUNT.max(max_group_count + max_group_count / 4);
        let has_compatible_slopes = match (&self.slopes, &other.slopes) {
            (Some(own), Some(other)) => own.layout == other.layout,
            (own, other) => own.is_none() && other.is_none(),
        };
        if groups.as_ref().is_some_and(|groups| groups.group_count > group_limit)
            || !has_compatible_slopes
        {
            return Ok(false);
        }
        (self.groups, self.max_group_count) = (groups, max_group_count);
        self.parts.append(&mut other.parts);
        if let Some(slopes) = other.slopes.take() {
            self.slopes.take_if(|own| own.append_slopes(slopes).is_err());
        }
        Ok(true)
    }
}
