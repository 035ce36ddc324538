//! The fused scan of one partition, which several workers share.
//!
//! Segments go through their lookups in segment groups, which bounds memory and batches messages. The next
//! segment group is prepared while the workers scan this one. A worker takes a whole segment, so that its
//! lookup tables stay in one core's cache, and shares another worker's only when none is left.

use std::sync::{Arc, Weak};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::future::{try_join, try_join_all};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rumordb_execution::TaskEnvironment;
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::lookup::{CacheReader, LookupClient};
use crate::partials::read_partial_aggregates;
use crate::resources::spawn_task;
use crate::scan::{
    Program, ReadAhead, SegmentScan, ValueRange, VectorReader, split_into_segment_groups,
};
use crate::sharing::ScanSharing;
use crate::sink::SinkProgram;
use crate::specification::ScanSpecification;
use crate::split_filter::add_split_filter;

const CONCURRENT_SEGMENT_GROUP_COUNT: usize = 2;

pub(crate) struct ScanTask {
    pub environment: Arc<TaskEnvironment>,
    pub sink_program: SinkProgram,
    pub sharing: Option<Arc<ScanSharing>>,
    /// Each worker holds a shared lock while it scans, so an exclusive lock waits for all of them.
    pub scanning_workers: tokio::sync::RwLock<()>,
    /// The output of the segments that have partial aggregates, until a worker takes it.
    kept_batches: Mutex<Vec<RecordBatch>>,
    value_range: Option<ValueRange>,
    read_ahead: Option<ReadAhead>,
    ready_segments: tokio::sync::Mutex<BoxStream<'static, SqlResult<Arc<SegmentScan>>>>,
    started_segments: Mutex<Vec<Weak<SegmentScan>>>,
}

impl ScanTask {
    pub async fn start_task(
        specification: &ScanSpecification,
        schema: SchemaRef,
        environment: Arc<TaskEnvironment>,
    ) -> SqlResult<Self> {
        let pool = environment.get_memory_pool();
        let filtered = (environment.get_split_filter())
            .and_then(|filter| add_split_filter(specification, filter));
        let filtered = filtered.as_ref().unwrap_or(specification);
        let (program, sink_program) = Program::compile_program(filtered, pool, |compiler| {
            SinkProgram::compile_sink(specification, compiler, pool)
        })?;
        let build_client = |(index, lookup)| {
            LookupClient::new(lookup, index, &program, &environment).map(Arc::new)
        };
        let clients: Vec<_> =
            specification.list_lookups().enumerate().map(build_client).collect::<SqlResult<_>>()?;
        let snapshot = environment.read_snapshot(&specification.table).await?;
        let selected = program.select_few_rows(specification, &snapshot, &environment).await?;
        let mut cache = CacheReader::new(specification, &program, selected.as_ref(), &environment)?;
        // The consumer of single rows may stop after the first ones, and a subtask reads few segments.
        let reads_all_rows = !matches!(sink_program, SinkProgram::Projection(_))
            && specification.value_range.is_none();
        cache.reads_all_rows = reads_all_rows;
        let (cache, is_selective) = (Arc::new(cache), selected.is_some());
        let mut snapshot = selected.unwrap_or(snapshot);
        let kept_batches = match is_selective {
            true => None,
            false => {
                read_partial_aggregates(
                    specification,
                    &program,
                    &cache,
                    &schema,
                    &mut snapshot.parts,
                    &environment,
                )
                .await
            }
        };
        let program = Arc::new(program);
        let (segment_groups, range) =
            (split_into_segment_groups(snapshot.parts, pool), specification.value_range);
        // A subtask would also scan the rows that the partial aggregates hold.
        let sharing = ScanSharing::new(specification, schema, &environment);
        let sharing = sharing.filter(|_| kept_batches.is_none() && !is_selective).map(Arc::new);
        let segment_groups =
            segment_groups.into_iter().map(move |parts| SegmentScan::list_scans(&program, parts));
        let segment_groups = segment_groups.collect::<Vec<_>>();
        sharing.iter().for_each(|sharing| sharing.register_scans(segment_groups.iter().flatten()));
        let range_sharing = sharing.clone();
        let select_scans = move |mut scans: Vec<Arc<SegmentScan>>| {
            let range = range_sharing.as_ref().map_or(range, |sharing| sharing.get_own_range());
            scans.retain(|scan| !scan.select_vectors(&scan.vector_indices, range).is_empty());
            scans
        };
        let all_scans = if reads_all_rows { segment_groups.concat() } else { Vec::new() };
        if segment_groups.len() > 1 {
            cache.announce_scans(all_scans.iter().map(Arc::downgrade).collect());
        }
        let read_ahead = ReadAhead::for_scans(&all_scans);
        let (segment_group_sharing, is_remote_subtask) =
            (sharing.clone(), environment.is_remote_subtask());
        let ready_segments = stream::iter(segment_groups)
            .map(select_scans)
            .filter(|segment_group| std::future::ready(!segment_group.is_empty()))
            .map(move |segment_group| {
                let (cache, clients, sharing) =
                    (cache.clone(), clients.clone(), segment_group_sharing.clone());
                spawn_task(prepare_segment_group(
                    cache,
                    clients,
                    sharing,
                    segment_group,
                    is_remote_subtask,
                ))
            })
            .buffered(CONCURRENT_SEGMENT_GROUP_COUNT)
            .map_ok(|segment_group| stream::iter(segment_group).map(Ok))
            .try_flatten();
        Ok(Self {
            environment,
            sink_program,
            sharing,
            kept_batches: kept_batches.unwrap_or_default().into(),
            value_range: range,
            read_ahead,
            scanning_workers: Default::default(),
            ready_segments: ready_segments.fuse().boxed().into(),
            started_segments: Mutex::default(),
        })
    }

    /// Returns a batch of the partial aggregates that no other worker has taken.
    pub fn take_kept_batch(&self) -> Option<RecordBatch> {
        self.kept_batches.lock().pop()
    }

    /// Returns the next vectors of `scan` that no worker has claimed, and the rows to read from them.
    pub fn claim_vectors<'a>(&self, scan: &'a SegmentScan) -> (&'a [usize], Option<ValueRange>) {
        match &self.sharing {
            Some(sharing) => sharing.claim_vectors(scan),
            None => (scan.claim_vectors(), self.value_range),
        }
    }

    /// Starts to read the next segments from the device, in the columns that `reader` has read.
    pub fn read_segments_ahead(&self, reader: &VectorReader) {
        if let Some(read_ahead) = &self.read_ahead {
            let started_count = self.started_segments.lock().len();
            read_ahead.start_reads(reader, started_count);
        }
    }

    /// Returns a segment that has unclaimed vectors, or `None` if no segment has.
    pub async fn find_segment(&self) -> SqlResult<Option<Arc<SegmentScan>>> {
        let mut ready_segments = self.ready_segments.lock().await;
        if let Some(scan) = ready_segments.try_next().await? {
            self.started_segments.lock().push(Arc::downgrade(&scan));
            return Ok(Some(scan));
        }
        let started_segments = self.started_segments.lock();
        let scans = started_segments.iter().filter_map(Weak::upgrade);
        Ok(scans
            .max_by_key(|scan| scan.count_unclaimed_vectors())
            .filter(|scan| scan.count_unclaimed_vectors() > 0))
    }
}

/// Sets the lookup tables of the segments of `segment_group`.
pub(crate) async fn prepare_segment_group(
    cache: Arc<CacheReader>,
    clients: Vec<Arc<LookupClient>>,
    sharing: Option<Arc<ScanSharing>>,
    mut segment_group: Vec<Arc<SegmentScan>>,
    is_remote_subtask: bool,
) -> SqlResult<Vec<Arc<SegmentScan>>> {
    if is_remote_subtask && cache.needs_large_build(&segment_group)? {
        let message = "the replica has not cached the dimensions of the subtask";
        return Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message));
    }
    cache.resolve_segments(&segment_group).await;
    let list_unresolved_scans = |(index, client)| {
        let scans = segment_group.iter().filter(|scan| !scan.has_lookup_table(index)).cloned();
        Some((client, scans.collect::<Vec<_>>())).filter(|(_, scans)| !scans.is_empty())
    };
    let lookups: Vec<_> = clients.iter().enumerate().filter_map(list_unresolved_scans).collect();
    // The keys of a lookup can depend on the results of those before it.
    let resolve_lookups = async {
        for (client, scans) in &lookups {
            client.resolve_segments(scans).await?;
        }
        Ok(())
    };
    let prefetches: Vec<_> = lookups.iter().map(|(client, _)| client.prefetch_rows()).collect();
    try_join(try_join_all(prefetches), resolve_lookups).await?;
    let has_sent_keys = lookups.iter().any(|(client, _)| !client.has_small_dimension());
    sharing.inspect(|sharing| sharing.share_segment_group(&mut segment_group, has_sent_keys));
    Ok(segment_group)
}
