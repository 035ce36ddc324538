//! Builds the blocks of new segments from existing blocks, and from fetched rows for other keys.

use std::cmp::Reverse;
use std::sync::Arc;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use datafusion::common::Column;
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rumordb_kernels::{
    IntegerVector, RankIndex, build_bitmap, filter_values, find_slice, list_set_bits,
};
use rumordb_types::layout::split_hash_space;
use rumordb_types::{HashRange, SqlResult};

use super::block::{Block, CachedColumn, EntryValues, SegmentBlock};
use super::gather::RowCaller;
use super::protocol::project_schema;
use super::segment_keys::{StoredKeys, deduplicate_hashes};
use super::state::{BlockId, CachedDimension, Contents, KeyColumn};
use crate::lookup::LookupClient;
use crate::resources::{reserve_memory, spawn_task};
use crate::specification::Expression;
use crate::wire::build_protocol_error;

/// The temporary memory for each key of a segment, and more for each column.
const BYTES_PER_KEY: usize = 24;
const BYTES_PER_VALUE: usize = 8;

/// The number of keys that are sorted or searched together, within a core's cache. Fresh memory for
/// whole lists would cost more in page faults than the computation does.
const KEYS_PER_RANGE: usize = 24_000;

/// An assembly of more keys is *large*. It runs as parallel tasks, between which other queries run.
const KEYS_PER_TASK: usize = 12 * KEYS_PER_RANGE;

/// The number of blocks without their hashes in which keys are searched. The next would supply few
/// further keys, and the cost of a new segment would grow with the table.
const MAX_INDEXED_SOURCE_COUNT: usize = 8;

pub(super) struct Assembly {
    columns: Vec<Arc<CachedColumn>>,
    segments: Vec<(BlockId, Arc<StoredKeys>)>,
    /// For each of `segments`, which keys of the union of all their keys it has.
    members: Vec<BooleanBuffer>,
    /// The parts of that union, in hash order.
    ranges: Vec<KeyRange>,
    /// The ascending hashes of the keys that no existing block has.
    pub unknown_keys: ScalarBuffer<u64>,
    _reservation: MemoryReservation,
}

/// Consecutive keys of the union.
#[derive(Default)]
struct KeyRange {
    /// The values that existing blocks have supplied.
    pieces: Vec<EntryValues>,
    /// The index of each key among the entries of `pieces` followed by the unknown keys. It is empty
    /// if there are no pieces.
    entries: Vec<u32>,
    unknown_count: usize,
}

impl KeyRange {
    /// Finds the ascending `keys` in `sources`, and appends the others to `unknown_keys`.
    fn find_keys(keys: &[u64], sources: &[SegmentBlock], unknown_keys: &mut Vec<u64>) -> Self {
        let (mut range, mut remaining, mut next_entry) = (Self::default(), keys.to_vec(), 0..);
        let mut indices = (0..keys.len() as u32).collect_vec();
        for source in sources {
            // A source fails if compaction has removed its segment. The owners have its keys too.
            let (entries, found) = source.keys.find_entries(&remaining).unwrap_or_default();
            if found.is_empty() {
                continue;
            }
            range.pieces.push(source.values.take_entries(&entries));
            range.entries.resize(keys.len(), 0);
            for (&position, entry) in found.iter().zip(&mut next_entry) {
                range.entries[indices[position as usize] as usize] = entry;
            }
            let is_unknown = !&build_bitmap(remaining.len(), found);
            (remaining, indices) =
                (filter_values(&remaining, &is_unknown), filter_values(&indices, &is_unknown));
        }
        if !range.pieces.is_empty() {
            indices
                .iter()
                .zip(next_entry)
                .for_each(|(&index, entry)| range.entries[index as usize] = entry);
        }
        range.unknown_count = remaining.len();
        unknown_keys.extend(remaining);
        range
    }
}

/// What [`Assembly`] has for some consecutive ranges of hashes.
struct UnionPart {
    members: Vec<BooleanBufferBuilder>,
    ranges: Vec<KeyRange>,
    unknown_keys: Vec<u64>,
}

impl UnionPart {
    /// Unites the keys that `hash_lists` have in `hash_ranges`, and finds them in `sources`.
    fn unite_keys(
        hash_lists: &[ScalarBuffer<u64>],
        sources: &[SegmentBlock],
        hash_ranges: &[HashRange],
    ) -> Self {
        let mut members = hash_lists.iter().map(|_| BooleanBufferBuilder::new(0)).collect_vec();
        let (mut ranges, mut unknown_keys) = (Vec::new(), Vec::new());
        for range in hash_ranges {
            let slices =
                hash_lists.iter().map(|hashes| &hashes[find_slice(hashes, range)]).collect_vec();
            if let [keys] = slices[..] {
                members[0].append_n(keys.len(), true);
                ranges.push(KeyRange::find_keys(keys, sources, &mut unknown_keys));
                continue;
            }
            let (keys, indices) = deduplicate_hashes(&slices.concat());
            let mut indices = indices.into_iter();
            for (members, slice) in members.iter_mut().zip(slices) {
                members
                    .append_buffer(&build_bitmap(keys.len(), indices.by_ref().take(slice.len())));
            }
            ranges.push(KeyRange::find_keys(&keys, sources, &mut unknown_keys));
        }
        Self { members, ranges, unknown_keys }
    }
}

impl Assembly {
    /// Reads the keys of `key_columns`, and finds their values of `columns` in `contents`.
    pub async fn start_assembly(
        key_columns: &[KeyColumn],
        columns: &[Arc<CachedColumn>],
        contents: &Contents,
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<Self> {
        let key_count: usize = key_columns.iter().map(KeyColumn::estimate_key_count).sum();
        let byte_count = key_count * (BYTES_PER_KEY + BYTES_PER_VALUE * columns.len());
        let reservation = reserve_memory(pool, "keys of new segments", byte_count)?;
        let read_keys = |source: &KeyColumn| {
            let keys = contents.blocks.get(&source.get_block_id()).map(|block| block.keys.clone());
            let source = source.clone();
            move || {
                if let Some((keys, hashes)) =
                    keys.and_then(|keys| keys.get_hashes().cloned().map(|hashes| (keys, hashes)))
                {
                    return Ok(((source.get_block_id(), keys), hashes));
                }
                let (keys, hashes) = StoredKeys::read_keys(&source.segment, &source.column)?;
                Ok(((source.get_block_id(), Arc::new(keys)), hashes))
            }
        };
        let is_large = key_count > KEYS_PER_TASK;
        let key_lists = run_jobs(key_columns.iter().map(read_keys).collect(), is_large).await?;
        let (segments, hash_lists): (Vec<_>, Vec<_>) = key_lists.into_iter().unzip();
        let inputs = Arc::new((hash_lists, choose_sources(contents, columns, is_large)));
        let hash_ranges = Vec::from_iter(split_hash_space(1 + key_count / KEYS_PER_RANGE));
        let unite_ranges = |hash_ranges: &[HashRange]| {
            let (inputs, hash_ranges) = (Arc::clone(&inputs), hash_ranges.to_vec());
            move || Ok(UnionPart::unite_keys(&inputs.0, &inputs.1, &hash_ranges))
        };
        let jobs = hash_ranges.chunks(KEYS_PER_TASK / KEYS_PER_RANGE).map(unite_ranges).collect();
        let parts = run_jobs(jobs, is_large).await?;
        let mut members = segments.iter().map(|_| BooleanBufferBuilder::new(0)).collect_vec();
        let unknown_count = parts.iter().map(|part| part.unknown_keys.len()).sum();
        let (mut ranges, mut unknown_keys) = (Vec::new(), Vec::with_capacity(unknown_count));
        for mut part in parts {
            for (members, part_members) in members.iter_mut().zip(&mut part.members) {
                members.append_buffer(&part_members.finish());
            }
            ranges.extend(part.ranges);
            unknown_keys.extend(part.unknown_keys);
        }
        Ok(Self {
            columns: columns.to_vec(),
            segments,
            members: members.iter_mut().map(BooleanBufferBuilder::finish).collect(),
            ranges,
            unknown_keys: unknown_keys.into(),
            _reservation: reservation,
        })
    }

    /// Returns the block of the unknown keys.
    pub async fn fetch_by_scan(
        &self,
        dimension: &CachedDimension,
        caller: &RowCaller,
    ) -> SqlResult<Block> {
        fetch_by_scan(dimension, &self.columns, self.unknown_keys.clone(), caller).await
    }

    /// Returns the block of each segment, given the `fetched` block of the unknown keys.
    pub fn finish_blocks(self, fetched: Block) -> SqlResult<Vec<(BlockId, SegmentBlock)>> {
        if fetched.hashes != self.unknown_keys
            || fetched.values.matches.len() != fetched.hashes.len()
        {
            return Err(build_protocol_error("expected a reply for each requested key"));
        }
        let mut unknown_entries = 0..;
        let complete_range = |KeyRange { mut pieces, entries, unknown_count }| {
            pieces.push(
                fetched
                    .values
                    .take_entries(&unknown_entries.by_ref().take(unknown_count).collect_vec()),
            );
            if !entries.is_empty() {
                pieces = vec![
                    EntryValues::concatenate_pieces(&pieces, &self.columns).take_entries(&entries),
                ];
            }
            EntryValues::concatenate_pieces(&pieces, &self.columns)
        };
        let values = match self.ranges.iter().all(|range| range.pieces.is_empty()) {
            true => fetched.values.clone(),
            false => EntryValues::concatenate_pieces(
                &self.ranges.into_iter().map(complete_range).collect_vec(),
                &self.columns,
            ),
        };
        let build_block = |((id, keys), members): ((BlockId, Arc<StoredKeys>), BooleanBuffer)| {
            let values = match keys.get_count() < KEYS_PER_RANGE {
                true => EntryValues::concatenate_pieces(
                    &[values.take_entries(&list_set_bits(&members))],
                    &self.columns,
                ),
                false => values.filter_entries(&members),
            };
            (id, SegmentBlock { keys, values })
        };
        Ok(self.segments.into_iter().zip(self.members).map(build_block).collect())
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
