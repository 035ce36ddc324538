//! Builds the blocks of new segments from existing blocks, and from fetched rows for other keys.
//!
//! Each distinct key of all the segments is fetched once. So that this needs little memory, a large
//! assembly divides the hashes into *waves*. It unites the keys of some waves while the owners answer
//! for others.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use datafusion::common::Column;
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rumordb_kernels::{IntegerVector, RankIndex};
use rumordb_types::layout::split_hash_space;
use rumordb_types::{HashRange, SqlResult};

use super::block::{Block, CachedColumn, EntryValues, SegmentBlock};
use super::gather::RowCaller;
use super::key_source::KeySource;
use super::key_union::KeyUnion;
use super::protocol::project_schema;
use super::state::{BlockId, CachedDimension, Contents, KeyColumn};
use crate::lookup::LookupClient;
use crate::resources::{get_memory_limit, reserve_memory, spawn_task};
use crate::specification::Expression;
use crate::wire::build_protocol_error;

/// The temporary memory for each key of a running wave, and more for each column.
const BYTES_PER_KEY: usize = 24;
const BYTES_PER_VALUE: usize = 8;

/// An assembly of more keys is *large*. It runs as parallel tasks, between which other queries run.
const KEYS_PER_TASK: usize = 288_000;

const CONCURRENT_WAVE_COUNT: usize = 3;
/// The bytes of the node's memory limit for each key of a wave.
const MEMORY_LIMIT_PER_WAVE_KEY: usize = 1024;
const MAX_KEYS_PER_WAVE: usize = 2_600_000;

/// The number of blocks without their hashes in which keys are searched. The next would supply few
/// further keys, and the cost of a new segment would grow with the table.
const MAX_INDEXED_SOURCE_COUNT: usize = 8;

pub(super) struct Assembly {
    columns: Arc<[Arc<CachedColumn>]>,
    segments: Arc<Vec<KeySource>>,
    /// The existing blocks in which keys are searched.
    sources: Arc<[SegmentBlock]>,
    /// The hashes of each task, in ascending order.
    task_ranges: Vec<HashRange>,
    wave_count: usize,
    _reservation: MemoryReservation,
}

/// The keys of consecutive tasks.
pub(super) struct Wave {
    tasks: Vec<TaskKeys>,
    /// The ascending hashes of the keys that no existing block has.
    pub unknown_keys: ScalarBuffer<u64>,
}

/// The keys in the range of one task.
struct TaskKeys {
    union: KeyUnion,
    /// For each segment, the entry of its first key in the range.
    first_entries: Vec<usize>,
    /// The indices in [`Wave::unknown_keys`] of those that `union` lacks.
    unknown_indices: Range<usize>,
}

impl Assembly {
    /// Prepares the blocks of `key_columns` with `columns`. It takes known values from `contents`.
    pub async fn start_assembly(
        key_columns: &[KeyColumn],
        columns: &[Arc<CachedColumn>],
        contents: &Contents,
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<Self> {
        let key_count: usize = key_columns.iter().map(KeyColumn::estimate_key_count).sum();
        let keys_per_wave =
            MAX_KEYS_PER_WAVE.min(get_memory_limit(pool) / MEMORY_LIMIT_PER_WAVE_KEY + 1);
        let max_running_key_count = CONCURRENT_WAVE_COUNT * keys_per_wave;
        let (mut byte_count, mut preceding_key_count, mut jobs) = (0, 0, Vec::new());
        // The smallest segments keep their hashes, which supply the blocks of their merges.
        for column in key_columns.iter().sorted_by_key(|column| column.estimate_key_count()) {
            preceding_key_count += column.estimate_key_count();
            let is_streamed =
                preceding_key_count > max_running_key_count && KeySource::can_stream(column);
            byte_count += match is_streamed {
                true => column.estimate_block_size(columns.len()),
                false => column.estimate_key_count() * size_of::<u64>(),
            };
            let keys = contents.blocks.get(&column.get_block_id()).map(|block| block.keys.clone());
            let (column, column_count) = (column.clone(), columns.len());
            jobs.push(move || KeySource::open_source(column, keys, is_streamed, column_count));
        }
        byte_count += key_count.min(max_running_key_count)
            * (BYTES_PER_KEY - size_of::<u64>() + BYTES_PER_VALUE * columns.len());
        let reservation = reserve_memory(pool, "keys of new segments", byte_count)?;
        let is_large = key_count > KEYS_PER_TASK;
        let mut sources = choose_sources(contents, columns, is_large);
        let (mut wave_count, mut task_count) = (1, key_count.div_ceil(KEYS_PER_TASK).max(1));
        if key_count > max_running_key_count {
            wave_count = key_count.div_ceil(keys_per_wave);
            task_count = task_count.next_multiple_of(wave_count);
            // The search of each source would cost more than the fetch of the few keys that it has.
            if key_count > sources.iter().map(|source| source.keys.get_count()).sum() {
                sources.clear();
            }
        }
        Ok(Self {
            columns: columns.into(),
            segments: Arc::new(run_jobs(jobs, is_large).await?),
            sources: sources.into(),
            task_ranges: Vec::from_iter(split_hash_space(task_count)),
            wave_count,
            _reservation: reservation,
        })
    }

    pub fn get_wave_count(&self) -> usize {
        self.wave_count
    }

    /// Returns the block of each segment. `fetch_block` returns that of some ascending hashes.
    pub async fn build_blocks<F: Future<Output = SqlResult<Block>> + Send>(
        mut self,
        fetch_block: impl Fn(ScalarBuffer<u64>) -> F + Sync,
    ) -> SqlResult<Vec<(BlockId, SegmentBlock)>> {
        if self.wave_count == 1 {
            let wave = self.unite_all_keys().await?;
            let fetched = fetch_block(wave.unknown_keys.clone()).await?;
            return self.finish_blocks(wave, fetched).await;
        }
        // The nodes start at different hashes, so that they call different owners at each time.
        let first_wave = rand::random_range(0..self.wave_count);
        let tasks_per_wave = self.task_ranges.len() / self.wave_count;
        let (assembly, fetch_block) = (&self, &fetch_block);
        let run_wave = |number: usize| async move {
            let index = (first_wave + number) % assembly.wave_count;
            let ranges = &assembly.task_ranges[index * tasks_per_wave..][..tasks_per_wave];
            let wave = assembly.unite_keys(ranges).await?;
            let fetched = fetch_block(wave.unknown_keys.clone()).await?;
            assembly.distribute_values(wave, fetched).await
        };
        let waves = stream::iter(0..self.wave_count).map(run_wave);
        waves.buffer_unordered(CONCURRENT_WAVE_COUNT).boxed().try_collect::<()>().await?;
        self.list_blocks().await
    }

    /// Returns all keys as one wave, for [`Self::finish_blocks`].
    pub async fn unite_all_keys(&mut self) -> SqlResult<Wave> {
        let wave = self.unite_keys(&self.task_ranges).await;
        // A refresh would have to copy the buffers that they share.
        self.sources = Arc::default();
        wave
    }

    /// Returns the block of each segment, given the `fetched` block of the unknown keys of `wave`.
    pub async fn finish_blocks(
        self,
        wave: Wave,
        fetched: Block,
    ) -> SqlResult<Vec<(BlockId, SegmentBlock)>> {
        self.distribute_values(wave, fetched).await?;
        self.list_blocks().await
    }

    fn is_parallel(&self) -> bool {
        self.task_ranges.len() > 1
    }

    async fn unite_keys(&self, task_ranges: &[HashRange]) -> SqlResult<Wave> {
        let wave_range = *task_ranges[0].start()..=*task_ranges[task_ranges.len() - 1].end();
        self.segments.iter().for_each(|segment| segment.prefetch_range(&wave_range));
        let unite_range = |range: HashRange| {
            let (segments, sources) = (Arc::clone(&self.segments), Arc::clone(&self.sources));
            move || {
                let lists = segments.iter().map(|segment| segment.read_range(&range));
                let (first_entries, lists): (Vec<_>, Vec<_>) = lists.collect::<SqlResult<_>>()?;
                let (union, unknown_keys) = KeyUnion::unite_keys(&lists, &sources);
                Ok((TaskKeys { union, first_entries, unknown_indices: 0..0 }, unknown_keys))
            }
        };
        let jobs = task_ranges.iter().cloned().map(unite_range).collect();
        let results = run_jobs(jobs, self.is_parallel()).await?;
        let mut unknown_keys = Vec::with_capacity(results.iter().map(|(_, keys)| keys.len()).sum());
        let append_keys = |(task, keys): (TaskKeys, Vec<u64>)| {
            let start = unknown_keys.len();
            unknown_keys.extend(keys);
            TaskKeys { unknown_indices: start..unknown_keys.len(), ..task }
        };
        let tasks = results.into_iter().map(append_keys).collect();
        Ok(Wave { tasks, unknown_keys: unknown_keys.into() })
    }

    /// Writes the values of the keys of `wave` to their segments.
    async fn distribute_values(&self, wave: Wave, fetched: Block) -> SqlResult<()> {
        if !fetched.hashes.ptr_eq(&wave.unknown_keys) && fetched.hashes != wave.unknown_keys
            || fetched.values.matches.len() != fetched.hashes.len()
        {
            return Err(build_protocol_error("expected a reply for each requested key"));
        }
        let distribute = |TaskKeys { union, first_entries, unknown_indices }| {
            let (values, columns) = (fetched.values.clone(), Arc::clone(&self.columns));
            let segments = Arc::clone(&self.segments);
            move || {
                union.distribute_values(&values, unknown_indices, &columns, |index, values| {
                    segments[index].write_values(first_entries[index], values);
                });
                Ok(())
            }
        };
        run_jobs(wave.tasks.into_iter().map(distribute).collect(), self.is_parallel()).await?;
        Ok(())
    }

    async fn list_blocks(self) -> SqlResult<Vec<(BlockId, SegmentBlock)>> {
        let finish_block = |index: usize| {
            let (segments, columns) = (Arc::clone(&self.segments), Arc::clone(&self.columns));
            move || segments[index].finish_block(&columns)
        };
        run_jobs((0..self.segments.len()).map(finish_block).collect(), self.is_parallel()).await
    }
}

/// Fetches the keys with the ascending `hashes` as the ordinary lookup does: each owner scans its rows.
pub(super) async fn fetch_by_scan(
    dimension: &CachedDimension,
    columns: &[Arc<CachedColumn>],
    hashes: ScalarBuffer<u64>,
    caller: &RowCaller,
) -> SqlResult<Block> {
    let table = project_schema(&dimension.schema, columns.iter().map(|column| &column.definition));
    let build_output = |column: &Arc<CachedColumn>| {
        Expression(Column::new_unqualified(column.definition.id.to_string()).into())
    };
    let outputs = columns.iter().map(|column| (build_output(column), column.encoding.clone()));
    let RowCaller { executor, query, read_plan, environment } = caller;
    let client = LookupClient::for_columns(
        table,
        outputs.collect(),
        executor,
        *query,
        read_plan,
        environment.as_ref(),
    )?;
    let pieces = Arc::new(client).fetch_hashes(hashes.clone()).await?;
    let pieces = pieces.into_iter().map(|piece| {
        let values = spread_values(&piece.matches, piece.columns);
        EntryValues {
            columns: columns.iter().cloned().zip(values).collect(),
            matches: piece.matches,
        }
    });
    let values = EntryValues::concatenate_pieces(&pieces.collect_vec(), columns);
    match values.matches.len() == hashes.len() {
        true => Ok(Block { hashes, values }),
        false => Err(build_protocol_error("expected a reply for each requested key")),
    }
}

/// Returns the results of `jobs`, which run as parallel tasks if `is_parallel`.
async fn run_jobs<T: Send + 'static>(
    jobs: Vec<impl FnOnce() -> SqlResult<T> + Send + 'static>,
    is_parallel: bool,
) -> SqlResult<Vec<T>> {
    if !is_parallel {
        return jobs.into_iter().map(|job| job()).collect();
    }
    let tasks = stream::iter(jobs).map(|job| spawn_task(async move { job() }));
    let thread_count = tokio::runtime::Handle::current().metrics().num_workers();
    tasks.buffered(thread_count).boxed().try_collect().await
}

/// Returns the blocks that are searched for the keys of new segments, in that order. A large assembly
/// skips those without hashes: it calls the owners anyway, which find a key sooner.
fn choose_sources(
    contents: &Contents,
    columns: &[Arc<CachedColumn>],
    is_large: bool,
) -> Vec<SegmentBlock> {
    let blocks = contents.blocks.values().filter_map(|stored| stored.select_columns(columns));
    let (mut sources, indexed_blocks): (Vec<_>, Vec<_>) = blocks
        .sorted_by_key(|block| Reverse(block.keys.get_count()))
        .partition(|block| block.keys.get_hashes().is_some());
    sources.extend(indexed_blocks.into_iter().take(if is_large {
        0
    } else {
        MAX_INDEXED_SOURCE_COUNT
    }));
    sources
}

/// Converts `columns` from one value for each set bit of `matches` to one for each bit.
pub(super) fn spread_values(
    matches: &BooleanBuffer,
    columns: Vec<IntegerVector>,
) -> Vec<IntegerVector> {
    if columns.iter().all(|column| column.get_length() == matches.len()) {
        return columns;
    }
    let last_rank = columns[0].get_length().saturating_sub(1) as u32;
    let mut ranks = RankIndex::new(matches).find_ranks(&Vec::from_iter(0..matches.len() as u32));
    ranks.iter_mut().for_each(|rank| *rank = last_rank.min(*rank));
    columns.iter().map(|column| column.take_values(&ranks)).collect()
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::datatypes::DataType;
    use datafusion::execution::memory_pool::GreedyMemoryPool;
    use parking_lot::Mutex;
    use rumordb_kernels::{map_values, pack_bits};
    use rumordb_segment::{Segment, SegmentSchema, SegmentWriter};
    use rumordb_types::hash::{hash_integer, invert_integer_hash};
    use rumordb_types::{ColumnDefinition, ColumnId, ColumnType, Value};

    use super::*;
    use crate::scan::Encoding;

    /// Returns a column with the first `key_count` multiples of `step`, each in `copy_count` rows.
    fn build_key_column((key_count, step, copy_count): (i64, i64, i64)) -> KeyColumn {
        let columns = vec![(ColumnId(1), ColumnType::BigInt)];
        let mut writer = SegmentWriter::for_memory(SegmentSchema { columns, key_columns: vec![] });
        let keys = (0..copy_count * key_count).map(|row| row * 7919 % key_count * step);
        writer.append_rows(&[Arc::new(Int64Array::from_iter_values(keys))]).unwrap();
        let segment = Segment::open_bytes(writer.finish_block().unwrap()).unwrap();
        KeyColumn::find_column(&Arc::new(segment), ColumnId(1)).unwrap()
    }

    /// The value of a key is the key itself, and the multiples of 7 have no row.
    fn build_values(hashes: &[u64], columns: &[Arc<CachedColumn>]) -> EntryValues {
        let keys = map_values(hashes, invert_integer_hash);
        let matches = pack_bits(&keys, |key| key % 7 != 0);
        let build_column =
            |column| (Arc::clone(column), IntegerVector::from_integers(keys.clone()));
        EntryValues { matches, columns: columns.iter().map(build_column).collect() }
    }

    #[tokio::test]
    async fn waves_fetch_each_key_once_and_give_each_segment_its_values() {
        let shapes = [(30_000, 1000, 4), (40_000, 3000, 4), (5000, 7000, 4), (45_000, 2000, 1)];
        let key_columns = shapes.map(build_key_column);
        assert_eq!(key_columns.each_ref().map(KeySource::can_stream), [true, true, true, false]);
        let pool: Arc<dyn MemoryPool> = Arc::new(GreedyMemoryPool::new(8 << 20));
        let mut contents = Contents::default();
        // The second column finds the keys of the blocks in `contents`.
        for id in [1, 2] {
            let definition = ColumnDefinition {
                id: ColumnId(id),
                name: "price".into(),
                column_type: ColumnType::BigInt,
                is_nullable: true,
                is_hidden: false,
                missing_value: Value::Null,
            };
            let encoding = Encoding::Integer(DataType::Int64);
            let columns = [Arc::new(CachedColumn { definition, encoding, erasures: None })];
            let assembly = Assembly::start_assembly(&key_columns, &columns, &contents, &pool);
            let (assembly, fetched_hashes) = (assembly.await.unwrap(), Mutex::new(Vec::new()));
            assert!(assembly.get_wave_count() > CONCURRENT_WAVE_COUNT);
            let fetch_block = |hashes: ScalarBuffer<u64>| {
                fetched_hashes.lock().extend_from_slice(&hashes);
                std::future::ready(Ok(Block { values: build_values(&hashes, &columns), hashes }))
            };
            contents.blocks =
                assembly.build_blocks(fetch_block).await.unwrap().into_iter().collect();
            assert!(fetched_hashes.lock().iter().all_unique());
            for (column, (key_count, step, _)) in key_columns.iter().zip(shapes) {
                let hashes =
                    (0..key_count).map(|key| hash_integer(key * step)).sorted().collect_vec();
                let SegmentBlock { keys, values } = &contents.blocks[&column.get_block_id()];
                let expected = build_values(&hashes, &columns);
                assert_eq!(values.matches, expected.matches);
                assert_eq!(values.columns[0].1.to_integers(), expected.columns[0].1.to_integers());
                let sample = hashes.iter().copied().step_by(5).collect_vec();
                let entries = (0..key_count as u32).step_by(5).collect_vec();
                assert_eq!(keys.find_entries(&sample).unwrap().0, entries);
            }
        }
    }
}
