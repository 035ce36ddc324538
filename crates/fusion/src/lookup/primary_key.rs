//! The index of a primary key over several segments, which the page cache keeps.
//!
//! It holds the keys of all stored rows, whether visible or not, so it serves every cut. A later
//! segment that only updates or deletes rows adds no key, and leaves the index valid.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::{Arc, Weak};

use arrow::buffer::ScalarBuffer;
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_kernels::NO_POSITION;
use rumordb_segment::{Cacheable, Segment, VECTOR_SIZE};
use rumordb_types::{SqlResult, TableSchema};

use super::key_index::KeyIndex;
use super::keys::Keys;
use crate::resources::reserve_memory;
use crate::specification::Dimension;

const PURPOSE: &str = "index of a primary key";
const ROWS_PER_READ: usize = 16 * VECTOR_SIZE;

/// The memory that building the index needs for each hash and each check word.
const BUILD_BYTES_PER_WORD: usize = 40;
/// A cached index is used until this fraction of the rows, as a divisor, is in later segments.
const MAX_LATER_ROW_DIVISOR: usize = 8;

/// The position in `index` of the key of each row of some segments.
#[derive(Clone)]
pub(super) struct PrimaryKeyIndex {
    pub index: Arc<KeyIndex>,
    /// By segment id.
    positions: HashMap<u64, ScalarBuffer<u32>>,
    /// The result of [`Self::share_reservation`], while it is in use.
    reservation: Arc<Mutex<Weak<MemoryReservation>>>,
}

impl Cacheable for PrimaryKeyIndex {
    fn get_byte_count(&self) -> usize {
        self.index.get_byte_count()
            + self.positions.values().map(|positions| 4 * positions.len()).sum::<usize>()
    }
}

impl PrimaryKeyIndex {
    /// Returns an index that covers `segments` of `table`, of which there must be at least one.
    pub fn load_index(
        table: &TableSchema,
        segments: &[Arc<Segment>],
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<Self> {
        let column = table.columns[table.primary_key[0]].id;
        let dimension = Dimension::new(Arc::new(table.clone()));
        let row_count: usize = segments.iter().map(|segment| segment.get_row_count()).sum();
        let later_positions = RefCell::new(Vec::new());
        let is_current = |cached: &Self| {
            let positions = cached.find_later_positions(
                segments,
                &dimension,
                row_count / MAX_LATER_ROW_DIVISOR,
            )?;
            Ok(positions.map(|positions| later_positions.replace(positions)).is_some())
        };
        let build_index = || {
            let word_count = row_count * if dimension.has_integer_key() { 1 } else { 2 };
            let _reservation = reserve_memory(pool, PURPOSE, BUILD_BYTES_PER_WORD * word_count)?;
            Self::build_index(segments, &dimension)
        };
        let mut index =
            Arc::unwrap_or_clone(segments[0].load_index(column, is_current, build_index)?);
        index.positions.extend(later_positions.into_inner());
        Ok(index)
    }

    /// Reserves the memory of the index for one user, because the page cache may evict it during its use.
    pub fn reserve_index(&self, pool: &Arc<dyn MemoryPool>) -> SqlResult<MemoryReservation> {
        reserve_memory(pool, PURPOSE, self.get_byte_count())
    }

    /// Does the same once for all concurrent users, in the `node_pool` that they share.
    pub fn share_reservation(
        &self,
        node_pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<Arc<MemoryReservation>> {
        let mut shared = self.reservation.lock();
        let reservation =
            shared.upgrade().map_or_else(|| self.reserve_index(node_pool).map(Arc::new), Ok)?;
        *shared = Arc::downgrade(&reservation);
        Ok(reservation)
    }

    pub fn get_positions(&self, segment: &Segment) -> &[u32] {
        &self.positions[&segment.get_id()]
    }

    fn build_index(segments: &[Arc<Segment>], dimension: &Dimension) -> SqlResult<Self> {
        let (index, positions) = KeyIndex::index_repeated_keys(&read_keys(segments, dimension)?);
        let (positions, mut end) = (ScalarBuffer::from(positions), 0);
        let slice_positions = |segment: &Arc<Segment>| {
            let row_count = segment.get_row_count();
            end += row_count;
            (segment.get_id(), positions.slice(end - row_count, row_count))
        };
        let positions = segments.iter().map(slice_positions).collect();
        Ok(Self { index: index.into(), positions, reservation: Arc::default() })
    }

    /// Returns the positions for those of `segments` that this index lacks. Returns `None` if they
    /// have a new key, or more than `max_row_count` rows.
    fn find_later_positions(
        &self,
        segments: &[Arc<Segment>],
        dimension: &Dimension,
        max_row_count: usize,
    ) -> SqlResult<Option<Vec<SegmentPositions>>> {
        let (mut later_positions, mut row_count) = (Vec::new(), 0);
        for segment in
            segments.iter().filter(|segment| !self.positions.contains_key(&segment.get_id()))
        {
            row_count += segment.get_row_count();
            if row_count > max_row_count {
                return Ok(None);
            }
            let keys = read_keys(std::slice::from_ref(segment), dimension)?;
            let positions = self.index.find_positions(&keys);
            if positions.contains(&NO_POSITION) {
                return Ok(None);
            }
            later_positions.push((segment.get_id(), positions.into()));
        }
        Ok(Some(later_positions))
    }
}

type SegmentPositions = (u64, ScalarBuffer<u32>);

/// Returns the key of each row of `segments`.
fn read_keys(segments: &[Arc<Segment>], dimension: &Dimension) -> SqlResult<Keys> {
    let table = &dimension.table;
    let columns = table.primary_key.iter().map(|&index| &table.columns[index]);
    let columns = columns.map(|column| (column.id, column.column_type)).collect_vec();
    let total_count = segments.iter().map(|segment| segment.get_row_count()).sum();
    let mut hashes = Vec::with_capacity(total_count);
    let mut check_words =
        Vec::with_capacity(if dimension.has_integer_key() { 0 } else { total_count });
    for segment in segments {
        let row_count = segment.get_row_count();
        for start in (0..row_count).step_by(ROWS_PER_READ) {
            let rows = start..row_count.min(start + ROWS_PER_READ);
            let keys = Keys::from_columns(dimension, &segment.read_rows(&columns, rows)?)?;
            hashes.extend_from_slice(keys.get_hashes());
            check_words.extend_from_slice(keys.get_check_words());
        }
    }
    Ok(Keys::from_parts(dimension, hashes, check_words))
}
