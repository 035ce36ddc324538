//! Semi and anti joins of a table's primary key with a column of another table, in which keys repeat.
//!
//! Each partition of that table provides the distinct keys of its qualifying rows, in hash order.
//! A task fetches the slices in its own hash range. A segment whose rows all qualify answers from its
//! stored dictionary, without reading a row.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use roaring::RoaringBitmap;
use rumordb_kernels::{
    ColumnTable, DistinctCollector, DistinctSet, DistinctSets, SortedHashes, pack_bits,
    scatter_values, take_bits,
};
use rumordb_segment::{Cacheable, encode_hashes};
use rumordb_sql::convert_error;
use rumordb_storage::TableSnapshot;
use rumordb_types::{HashRange, SqlResult};

use super::key_index::KeyIndex;
use super::keys::EncodedKeys;
use super::primary_key::PrimaryKeyIndex;
use super::protocol::{PartitionReply, ReplyMatches};
use crate::resources::{reserve_memory, run_in_parallel};
use crate::scan::{
    EntryCodes, IntegerExpression, LookupTable, Matches, Program, SegmentScan, VectorReader,
    split_into_segment_groups,
};
use crate::specification::{Dimension, Expression, LookupKind};
use crate::wire::build_protocol_error;

const PURPOSE: &str = "keys of a semi join";
/// The number of replies that are matched at once, each into a bitmap of its own.
const REPLIES_PER_BATCH: usize = 16;

/// The keys of one partition.
pub(super) struct KeySet {
    /// A key can occur in several.
    lists: Vec<SortedHashes>,
    _reservation: MemoryReservation,
}

impl KeySet {
    pub async fn scan_keys(
        dimension: &Dimension,
        key: &Expression,
        snapshot: TableSnapshot,
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<Self> {
        let (program, key) = Program::compile_program(&dimension.build_scan(), pool, |compiler| {
            Ok(Arc::new(compiler.compile_join_keys(std::slice::from_ref(key))?.remove(0)))
        })?;
        let (program, reservation, mut lists) =
            (Arc::new(program), reserve_memory(pool, PURPOSE, 0)?, Vec::new());
        for parts in split_into_segment_groups(snapshot.parts, pool) {
            let scans = SegmentScan::list_scans(&program, parts).into_iter();
            let segments =
                scans.map(|scan| collect_segment_keys(scan, Arc::clone(&key), Arc::clone(pool)));
            let mut sets = DistinctSets::new(0);
            let (segment_sets, _reservations): (Vec<_>, Vec<_>) =
                run_in_parallel(segments).await?.into_iter().unzip();
            segment_sets.into_iter().for_each(|new_sets| sets.add_sets(&[], new_sets));
            for hashes in sets.take_sets(usize::MAX).1.into_iter().map(DistinctSet::sort_hashes) {
                reservation.try_grow(hashes.get_byte_count()).map_err(convert_error)?;
                lists.push(hashes);
            }
        }
        Ok(Self { lists, _reservation: reservation })
    }

    pub fn build_reply(&self, range: &HashRange) -> SqlResult<PartitionReply> {
        let mut bytes = Vec::new();
        for hashes in &self.lists {
            encode_hashes(&hashes.list_range(range), &mut bytes);
        }
        Ok(PartitionReply {
            matches: ReplyMatches::ByKey(EncodedKeys::Hashes(bytes.into())),
            columns: Vec::new(),
        })
    }
}

async fn collect_segment_keys(
    scan: Arc<SegmentScan>,
    key: Arc<IntegerExpression>,
    pool: Arc<dyn MemoryPool>,
) -> SqlResult<(Vec<(u32, DistinctSet)>, MemoryReservation)> {
    let dictionary = key.get_column().map_or(Ok(None), |index| scan.read_dictionary(index))?;
    let entry_count = dictionary.as_ref().map_or(0, |dictionary| dictionary.get_entry_count());
    let reservation = reserve_memory(&pool, PURPOSE, 8 * entry_count)?;
    if let Some((dictionary, column)) = dictionary.zip(key.get_column())
        && scan.selects_all_rows()
    {
        let entries = find_visible_entries(&scan, column, &key, entry_count)?;
        return Ok((vec![(0, DistinctSet::from_entries(&dictionary, entries))], reservation));
    }
    let mut collector = DistinctCollector::new(0);
    scan.visit_vectors(scan.program.get_steps(), |reader| {
        collector.add_rows(&[], key.evaluate_key(reader)?);
        reservation.try_resize(8 * entry_count + collector.get_byte_count()).map_err(convert_error)
    })
    .await?;
    Ok((collector.finish_sets().1, reservation))
}

/// The entries of a stored dictionary that have a row other than `excluded_rows`.
struct VisibleEntries {
    excluded_rows: Arc<RoaringBitmap>,
    entries: BooleanBuffer,
}

impl Cacheable for VisibleEntries {
    fn get_byte_count(&self) -> usize {
        self.excluded_rows.serialized_size() + self.entries.len() / 8
    }
}

/// Returns whether each entry of the dictionary of `key`, which is `column`, has a visible row.
fn find_visible_entries(
    scan: &SegmentScan,
    column: usize,
    key: &IntegerExpression,
    entry_count: usize,
) -> SqlResult<BooleanBuffer> {
    let Some(excluded_rows) = &scan.excluded_rows else {
        return Ok(BooleanBuffer::new_set(entry_count));
    };
    let scan_codes = || {
        let (mut reader, mut flags) = (VectorReader::new(scan), vec![false; entry_count + 1]);
        for vector_index in 0..scan.segment.get_vector_count() {
            if reader.select_rows(vector_index, 0..0)? {
                let codes = key.evaluate_key(&mut reader)?.values.to_indices(0, 0);
                scatter_values(&mut flags, &codes, &codes, |_, _| true);
            }
        }
        Ok(VisibleEntries {
            excluded_rows: Arc::clone(excluded_rows),
            entries: pack_bits(&flags[..entry_count], |flag| flag),
        })
    };
    let is_current = |cached: &VisibleEntries| Ok(cached.excluded_rows == *excluded_rows);
    let column = scan.program.table.columns[column].id;
    Ok(scan.segment.load_index(column, is_current, scan_codes)?.entries.clone())
}

/// The primary keys of a segment group.
pub(super) struct OwnKeys {
    keys: PrimaryKeyIndex,
    _reservation: MemoryReservation,
}

impl OwnKeys {
    pub async fn index_keys(scan: &SegmentScan, pool: &Arc<dyn MemoryPool>) -> SqlResult<Self> {
        let keys =
            PrimaryKeyIndex::load_index(&scan.program.table, &scan.segment_group.segments, pool)?;
        Ok(Self { _reservation: keys.reserve_index(pool)?, keys })
    }

    /// Sets the table of the lookup in each of `scans`, from the key sets of all partitions.
    pub async fn match_replies(
        self,
        replies: Vec<PartitionReply>,
        scans: &[Arc<SegmentScan>],
        (lookup_index, kind): (usize, LookupKind),
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<()> {
        let mut matches = BooleanBuffer::new_unset(self.keys.index.get_key_count());
        let mut replies = replies.into_iter().peekable();
        while replies.peek().is_some() {
            let batch = replies
                .by_ref()
                .take(REPLIES_PER_BATCH)
                .map(|reply| find_matches(Arc::clone(&self.keys.index), reply));
            matches = run_in_parallel(batch).await?.iter().fold(matches, |all, more| &all | more);
        }
        for scan in scans {
            let entries = take_bits(&matches, self.keys.get_positions(&scan.segment));
            let matches = Matches { entries, columns: ColumnTable::build_table(&[]) };
            let reservation = reserve_memory(pool, PURPOSE, 0)?;
            scan.set_lookup_table(lookup_index, move || {
                LookupTable::build_table(EntryCodes::RowIndices, matches, kind, reservation)
            });
        }
        Ok(())
    }
}

/// Returns whether the hash at each position of `index` occurs in `reply`.
async fn find_matches(index: Arc<KeyIndex>, reply: PartitionReply) -> SqlResult<BooleanBuffer> {
    let ReplyMatches::ByKey(keys) = reply.matches else {
        return Err(build_protocol_error("expected keys"));
    };
    let (keys, key_count) = (keys.decode_keys()?, index.get_key_count());
    let index =
        index.get_integer_index().ok_or_else(|| build_protocol_error("expected integers"))?;
    let mut flags = vec![false; key_count + 1];
    for probes in keys.get_hashes().chunks(rumordb_segment::VECTOR_SIZE) {
        index
            .find_positions(probes)
            .into_iter()
            .for_each(|position| flags[key_count.min(position as usize)] = true);
    }
    Ok(pack_bits(&flags[..key_count], |flag| flag))
}
