//! The fused scan of one partition, which several workers share.
//!
//! Segments go through their lookups in waves, which bounds memory and batches messages. The next
//! wave is prepared while the workers scan this one. A worker takes a whole segment, so that its
//! lookup tables stay in one core's cache, and shares another worker's only when none is left.

use std::sync::{Arc, Weak};

use futures::future::{try_join, try_join_all};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rumordb_execution::TaskEnvironment;
use rumordb_types::SqlResult;

use crate::lookup::{CacheReader, LookupClient};
use crate::resources::spawn_task;
use crate::scan::{Program, SegmentScan, split_into_waves};
use crate::sink::SinkProgram;
use crate::specification::ScanSpecification;
use crate::split_filter::add_split_filter;

const CONCURRENT_WAVE_COUNT: usize = 2;

pub(crate) struct ScanTask {
    pub environment: Arc<TaskEnvironment>,
    pub sink_program: SinkProgram,
    /// Each worker holds a shared lock while it scans, so an exclusive lock waits for all of them.
    pub scanning_workers: tokio::sync::RwLock<()>,
    ready_segments: tokio::sync::Mutex<BoxStream<'static, SqlResult<Arc<SegmentScan>>>>,
    started_segments: Mutex<Vec<Weak<SegmentScan>>>,
}

impl ScanTask {
    pub async fn start_task(
        specification: &ScanSpecification,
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
        let cache = Arc::new(CacheReader::new(specification, &program, &environment)?);
        let snapshot = environment.read_snapshot(&specification.table).await?;
        let program = Arc::new(program);
        let ready_segments = stream::iter(split_into_waves(snapshot.parts, pool))
            .map(move |parts| SegmentScan::list_scans(&program, parts))
            .filter(|wave| std::future::ready(!wave.is_empty()))
            .map(move |wave| spawn_task(prepare_wave(cache.clone(), clients.clone(), wave)))
            .buffered(CONCURRENT_WAVE_COUNT)
            .map_ok(|wave| stream::iter(wave).map(Ok))
            .try_flatten();
        Ok(Self {
            environment,
            sink_program,
            scanning_workers: Default::default(),
            ready_segments: ready_segments.fuse().boxed().into(),
            started_segments: Mutex::default(),
        })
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

async fn prepare_wave(
    cache: Arc<CacheReader>,
    clients: Vec<Arc<LookupClient>>,
    wave: Vec<Arc<SegmentScan>>,
) -> SqlResult<Vec<Arc<SegmentScan>>> {
    cache.resolve_segments(&wave).await;
    let list_unresolved_scans = |(index, client)| {
        let scans = wave.iter().filter(|scan| !scan.has_lookup_table(index)).cloned();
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
    Ok(wave)
}
