//! Divides the rows of one producer thread among the shares and buckets of a hash exchange.
//!
//! Splitting each batch among hundreds of destinations would yield tiny chunks. The router
//! therefore collects batches, and then orders their rows by destination with one counting sort.
//! On a large cluster it also orders them by the hash of an integer key. That hash is a bijection, so
//! the key then travels as the small differences between neighboring hashes.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::PhysicalExpr;
use hashbrown::HashSet;
use itertools::Itertools;
use rumordb_kernels::{
    IntegerVector, SortedRows, filter_values, list_set_bits, map_values, pack_bits, update_values,
    zip_values,
};
use rumordb_types::SqlResult;
use serde::{Deserialize, Serialize};

use super::encoding::encode_columns;
use super::pending_column::{PendingColumn, Permutation};
use super::{Chunk, hash_keys};
use crate::batch::{compute_batch_size, take_rows};
use crate::key_filter::evaluate_keys;
use crate::{HeavyHitterRouting, HeavyHitters, SelfJoinInput};

/// The rows per destination that are collected before encoding.
const TARGET_CHUNK_ROW_COUNT: usize = 4096;
/// The most bytes that are collected before encoding, and their largest share of the memory limit, as
/// a divisor. A node runs a router for each thread of each of its tasks.
const MAX_PENDING_SIZE: usize = 8 << 20;
const MEMORY_SHARE_DIVISOR: usize = 128;

/// From this many shares on, the bytes that the order of hashes saves cost more than sorting does.
const MIN_SORTED_SHARE_COUNT: usize = 24;

const FILTER_SLOT_COUNT: usize = 4096;

/// The routing decisions of a hash exchange. They are the same for every attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HashRouting {
    /// The highest hash of each consumer task but the last, ascending.
    pub range_ends: Vec<u64>,
    pub bucket_count: usize,
    pub heavy_hitters: Option<HeavyHitters>,
    /// Whether rows that stay local go to the share with the producer's index, or to all in turn.
    pub has_local_share: bool,
    pub share_mapping: ShareMapping,
}

/// The share that a producer sends each hash range to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShareMapping {
    Identity,
    /// Shifted by the producer's index.
    Salted,
    /// One of the listed group of shares that has the producer's index.
    Grouped(Vec<Vec<usize>>),
    /// The identity, but each partition has one producer task for each listed group of shares, and
    /// that task drops the rows of the other groups. See [`find_split_group`].
    Split(Vec<Vec<usize>>),
}

/// Returns the group of shares whose rows producer `task_index` of a [`ShareMapping::Split`] keeps.
///
/// Task `copy * share_count + partition` keeps the group that comes `copy` groups after that of its
/// partition. So copy 0 keeps its own share, and it also keeps the rows that are not routed by hash.
pub fn find_split_group(groups: &[Vec<usize>], task_index: usize) -> &[usize] {
    let share_count = groups.iter().map(Vec::len).sum::<usize>().max(1);
    let (copy, partition) = (task_index / share_count, task_index % share_count);
    let own_group = groups.iter().position(|group| group.binary_search(&partition).is_ok());
    own_group.map_or(&[], |index| &groups[(index + copy) % groups.len()])
}

impl HashRouting {
    pub fn get_share_count(&self) -> usize {
        self.range_ends.len() + 1
    }

    fn is_self_join(&self) -> bool {
        self.heavy_hitters
            .as_ref()
            .is_some_and(|heavy| heavy.routing == HeavyHitterRouting::SelfJoin)
    }

    /// Returns the share of each hash range, for the producer with `own_share`.
    fn list_range_shares(&self, own_share: usize) -> Vec<usize> {
        let count = self.get_share_count();
        let find_share = |range: usize| match &self.share_mapping {
            ShareMapping::Identity | ShareMapping::Split(_) => range,
            ShareMapping::Salted => (range + own_share) % count,
            ShareMapping::Grouped(groups) => (groups.iter())
                .find(|group| group.binary_search(&own_share).is_ok())
                .map_or(range, |group| group[range * group.len() / count]),
        };
        (0..count).map(find_share).collect()
    }

    /// Returns, for each destination of a [`Router`], whether producer `task_index` sends its rows.
    fn list_kept_destinations(&self, task_index: usize) -> Vec<bool> {
        let share_count = self.get_share_count();
        let ShareMapping::Split(groups) = &self.share_mapping else {
            return vec![true; share_count * self.bucket_count + 2];
        };
        let group = find_split_group(groups, task_index);
        let destinations = 0..share_count * self.bucket_count;
        let is_kept =
            destinations.map(|index| group.binary_search(&(index / self.bucket_count)).is_ok());
        is_kept.chain([task_index < share_count; 2]).collect()
    }

    fn find_share(&self, hash: u64) -> usize {
        self.range_ends.partition_point(|&end| end < hash)
    }

    /// Returns the largest distance of a range's end from that of equal ranges, in 2^-32 of a range.
    fn measure_unevenness(&self) -> u64 {
        let share_count = self.get_share_count() as u64;
        let distances = self
            .range_ends
            .iter()
            .zip(1u64..)
            .map(|(end, index)| ((end >> 32) * share_count).abs_diff(index << 32));
        distances.max().unwrap_or(0)
    }

    /// Returns the share of each of `hashes`. That of equal ranges is right, except near their ends.
    fn find_shares(&self, hashes: &[u64], unevenness: u64) -> Vec<u32> {
        let share_count = self.get_share_count() as u64;
        let mut shares = map_values(hashes, move |hash| {
            let position = (hash >> 32) * share_count;
            let [low, high] = [position.saturating_sub(unevenness + 1), position + unevenness + 1]
                .map(|bound| (bound >> 32) as u32);
            if low == high { low } else { u32::MAX }
        });
        for row in list_set_bits(&pack_bits(&shares, |share| share == u32::MAX)) {
            shares[row as usize] = self.find_share(hashes[row as usize]) as u32;
        }
        shares
    }

    /// The multiplication makes the bucket independent of the share.
    #[inline]
    fn find_bucket(&self, hash: u64) -> usize {
        scale_to_count(((hash >> 32) as u32).wrapping_mul(0x9e37_79b1), self.bucket_count)
    }
}

#[inline]
fn locate_filter_slot(hash: u64) -> usize {
    (hash >> 40) as usize % FILTER_SLOT_COUNT
}

#[inline]
fn scale_to_count(fraction: u32, count: usize) -> usize {
    ((u64::from(fraction) * count as u64) >> 32) as usize
}

/// A range of sorted rows, the destinations that receive it, and its [`Chunk::input`].
type Delivery = (Range<usize>, Range<usize>, Option<SelfJoinInput>);

/// A *destination* is `share * bucket_count + bucket`. The one past the last collects the rows of
/// heavy hitters, and the next those of a self-join that have a NULL in their key.
pub struct Router {
    routing: HashRouting,
    keys: Vec<Arc<dyn PhysicalExpr>>,
    unevenness: u64,
    heavy_hashes: HashSet<u64>,
    /// Whether a slot has one of `heavy_hashes`, which saves most rows the lookup.
    heavy_filter: Box<[bool; FILTER_SLOT_COUNT]>,
    /// The producer task's index modulo the share count.
    own_share: usize,
    range_shares: Vec<usize>,
    is_destination_kept: Vec<bool>,
    /// Rotates the destinations of heavy hitters, so that remainders do not favor one.
    flush_count: usize,
    /// Empty before the first batch.
    pending_columns: Vec<PendingColumn>,
    pending_destinations: Vec<u32>,
    /// The upper half of the hash of each pending row. Empty unless rows are sorted by it.
    pending_hashes: Vec<u32>,
    reservation: MemoryReservation,
    max_pending_size: usize,
}

impl Router {
    pub fn new(
        routing: HashRouting,
        keys: Vec<Arc<dyn PhysicalExpr>>,
        task_index: usize,
        reservation: MemoryReservation,
        memory_limit: usize,
    ) -> Self {
        let heavy_hashes = routing.heavy_hitters.iter().flat_map(|heavy| &heavy.hashes);
        let own_share = task_index % routing.get_share_count();
        let mut heavy_filter = Box::new([false; FILTER_SLOT_COUNT]);
        heavy_hashes.clone().for_each(|&hash| heavy_filter[locate_filter_slot(hash)] = true);
        Self {
            heavy_filter,
            heavy_hashes: heavy_hashes.copied().collect(),
            own_share,
            range_shares: routing.list_range_shares(own_share),
            is_destination_kept: routing.list_kept_destinations(task_index),
            flush_count: 0,
            unevenness: routing.measure_unevenness(),
            routing,
            keys,
            pending_columns: Vec::new(),
            pending_destinations: Vec::new(),
            pending_hashes: Vec::new(),
            reservation,
            max_pending_size: MAX_PENDING_SIZE.min(memory_limit / MEMORY_SHARE_DIVISOR),
        }
    }

    /// Adds the rows of `batch`, and returns the chunks that are ready, each with its share.
    pub fn route_batch(&mut self, batch: RecordBatch) -> SqlResult<Vec<(usize, Chunk)>> {
        let batch = self.append_destinations(batch)?;
        let is_full = self.reservation.try_grow(compute_batch_size(&batch)).is_err()
            || self.reservation.size() >= self.max_pending_size
            || self.pending_destinations.len()
                >= self.count_destinations() * TARGET_CHUNK_ROW_COUNT;
        for (index, values) in batch.columns().iter().enumerate() {
            if index == self.pending_columns.len() {
                self.pending_columns.push(PendingColumn::new(values.data_type())?);
            }
            self.pending_columns[index].append_values(values)?;
        }
        if is_full { self.flush_rows() } else { Ok(Vec::new()) }
    }

    /// Returns the chunks of all collected rows, each with its share.
    pub fn flush_rows(&mut self) -> SqlResult<Vec<(usize, Chunk)>> {
        if self.pending_destinations.is_empty() {
            return Ok(Vec::new());
        }
        let (permutation, ends) = self.sort_pending_rows();
        let columns =
            self.pending_columns.iter_mut().map(|column| column.take_values(&permutation));
        let columns: Vec<_> = columns.try_collect()?;
        let (mut chunks, bucket_count) = (Vec::new(), self.routing.bucket_count);
        for (row_range, destinations, input) in self.list_deliveries(&ends) {
            for bytes in encode_columns(&columns, row_range)? {
                chunks.extend(destinations.clone().map(|destination| {
                    let chunk =
                        Chunk { bucket: destination % bucket_count, input, bytes: bytes.clone() };
                    (destination / bucket_count, chunk)
                }));
            }
        }
        self.flush_count += 1;
        self.reservation.free();
        Ok(chunks)
    }

    /// Returns the rows of `batch` that this task sends, and records their destinations.
    fn append_destinations(&mut self, mut batch: RecordBatch) -> SqlResult<RecordBatch> {
        let keys = evaluate_keys(&self.keys, &batch)?;
        let (routing, mut hashes) = (&self.routing, hash_keys(&keys)?);
        let ranges = routing.find_shares(&hashes, self.unevenness);
        let buckets = map_values(&hashes, |hash| routing.find_bucket(hash) as u32);
        let (range_shares, bucket_count) = (&self.range_shares[..], routing.bucket_count);
        let mut destinations = zip_values(&ranges, &buckets, move |range, bucket| {
            (range_shares[range as usize] * bucket_count) as u32 + bucket
        });
        let heavy_destination = self.count_destinations() as u32;
        if !self.heavy_hashes.is_empty() {
            let filter = &*self.heavy_filter;
            let candidates = pack_bits(&hashes, |hash| filter[locate_filter_slot(hash)]);
            for row in list_set_bits(&candidates).into_iter().map(|row| row as usize) {
                if self.heavy_hashes.contains(&hashes[row]) {
                    destinations[row] = heavy_destination;
                }
            }
        }
        for nulls in
            keys.iter().filter(|_| routing.is_self_join()).filter_map(|key| key.logical_nulls())
        {
            for row in list_set_bits(&!nulls.inner()) {
                destinations[row as usize] = heavy_destination + 1;
            }
        }
        if self.is_destination_kept.contains(&false) {
            let is_destination_kept = &self.is_destination_kept[..];
            let is_kept =
                pack_bits(&destinations, move |index| is_destination_kept[index as usize]);
            (destinations, hashes) =
                (filter_values(&destinations, &is_kept), filter_values(&hashes, &is_kept));
            batch = take_rows(&batch, &list_set_bits(&is_kept))?;
        }
        if matches!(&self.keys[..], [key] if key.is::<Column>())
            && *keys[0].data_type() == DataType::Int64
            && routing.get_share_count() >= MIN_SORTED_SHARE_COUNT
        {
            self.pending_hashes.extend(hashes.iter().map(|hash| (hash >> 32) as u32));
        }
        self.pending_destinations.extend(destinations);
        Ok(batch)
    }

    /// Returns ranges of the sorted rows, each with the destinations that receive it. `ends` holds
    /// where the rows of each destination end.
    fn list_deliveries(&self, ends: &[usize]) -> Vec<Delivery> {
        let (destination_count, bucket_count) =
            (self.count_destinations(), self.routing.bucket_count);
        let get_rows =
            |index: usize| index.checked_sub(1).map_or(0, |previous| ends[previous])..ends[index];
        let mut deliveries: Vec<_> =
            (0..destination_count).map(|index| (get_rows(index), index..index + 1, None)).collect();
        let (mut heavy_rows, mut input) = (get_rows(destination_count), None);
        let routing = self.routing.heavy_hitters.as_ref().map(|heavy| heavy.routing);
        if routing == Some(HeavyHitterRouting::Replicate) {
            deliveries.push((heavy_rows, 0..destination_count, None));
            return deliveries;
        } else if self.routing.is_self_join() {
            deliveries.push((
                heavy_rows.clone(),
                0..destination_count,
                Some(SelfJoinInput::Replicated),
            ));
            (heavy_rows.end, input) = (ends[destination_count + 1], Some(SelfJoinInput::Preserved));
        }
        let destinations =
            match self.routing.has_local_share && routing != Some(HeavyHitterRouting::Spread) {
                true => self.own_share * bucket_count..(self.own_share + 1) * bucket_count,
                false => 0..destination_count,
            };
        let part_count = destinations.len();
        let compute_start = |part: usize| heavy_rows.start + heavy_rows.len() * part / part_count;
        deliveries.extend((0..part_count).map(|part| {
            let destination =
                destinations.start + (part + self.own_share + self.flush_count) % part_count;
            (compute_start(part)..compute_start(part + 1), destination..destination + 1, input)
        }));
        deliveries
    }

    /// Returns the order of the collected rows by destination, and where each destination ends.
    fn sort_pending_rows(&mut self) -> (Permutation, Vec<usize>) {
        let mut destinations = std::mem::take(&mut self.pending_destinations);
        let (mut ends, mut row_count) = (vec![0; self.count_destinations() + 2], 0);
        // The index of each row among those of its destination.
        let ranks = Vec::from_iter(destinations.iter().map(|&destination| {
            let count = &mut ends[destination as usize];
            *count += 1;
            *count as u32 - 1
        }));
        let mut positions = ends.clone();
        for (position, end) in positions.iter_mut().zip(&mut ends) {
            row_count += std::mem::replace(position, row_count);
            *end = row_count;
        }
        if !self.pending_hashes.is_empty() {
            let keys = [
                (destinations, ends.len() as u32),
                (std::mem::take(&mut self.pending_hashes), u32::MAX),
            ];
            let keys = keys.map(|(values, max)| {
                (IntegerVector::from_offsets(values, 0, 1, max), Default::default())
            });
            return (Permutation::from_indices(SortedRows::new(row_count, &keys).concat()), ends);
        }
        update_values(&mut destinations, &ranks, |destination, rank| {
            positions[destination as usize] as u32 + rank
        });
        (Permutation::from_positions(destinations), ends)
    }

    fn count_destinations(&self) -> usize {
        self.routing.get_share_count() * self.routing.bucket_count
    }
}
