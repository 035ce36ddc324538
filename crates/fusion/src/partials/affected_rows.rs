//! Finds the rows of a segment whose contribution to a view can differ between two cuts.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::buffer::ScalarBuffer;
use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_execution::{TaskEnvironment, TimeSlice, index_searched_column};
use rumordb_kernels::{GroupTable, IntegerVector};
use rumordb_segment::{Column, Segment, VECTOR_SIZE};
use rumordb_storage::SnapshotPart;
use rumordb_types::SqlResult;
use rumordb_types::hash::{hash_integer, invert_integer_hash};

use super::PartialAggregates;
use super::aggregation::ViewProgram;
use super::cache::ViewCache;
use super::partial::{MatchedPartial, count_rows};
use super::slopes::Shifts;
use super::view::View;
use crate::lookup::list_later_changes;

/// Correcting a row costs about as much as building the groups of this many.
const BUILT_ROWS_PER_AFFECTED_ROW: usize = 16;
/// This many rows of a partial aggregate are corrected, however small it is, and at most the second number.
const MIN_AFFECTED_ROW_LIMIT: usize = 1024;
const MAX_AFFECTED_ROW_LIMIT: usize = 1 << 18;
/// Without the lock of the view, a task corrects at most this many rows of a partial aggregate.
const MAX_UNLOCKED_AFFECTED_ROW_COUNT: usize = 4096;
/// It also searches no larger column that lacks an index.
const MAX_UNLOCKED_SEARCHED_ROW_COUNT: usize = 1 << 18;

/// A search includes up to this many keys that have changed after the task's cut.
const MAX_LATER_KEY_COUNT: usize = 512;

/// Finding a key in a stored dictionary costs as much as searching this many rows, and so does
/// correcting a row, which is read from several columns.
const SEARCHED_ROWS_PER_READ: usize = 2048;
/// Building the slopes of all keys for one row costs as much as searching this many.
const SEARCHED_ROWS_PER_BUILT_ROW: usize = 24;

/// The affected rows of one segment.
#[derive(Default)]
pub(super) struct RowList {
    /// Ascending indices.
    pub rows: ScalarBuffer<u32>,
    /// For each dimension, the index of each row's key in [`RowFinder::distinct_keys`].
    pub codes: Vec<ScalarBuffer<u32>>,
}

/// Searches several segments for the same changes.
pub(super) struct RowFinder<'a> {
    pub compiled: &'a ViewProgram,
    pub environment: &'a TaskEnvironment,
    /// For each dimension, the ascending hashes of the keys whose rows differ by more than a shift.
    pub changed_keys: &'a [Vec<u64>],
    pub shifts: &'a Shifts,
    pub view: &'a View,
    /// Whether the task has waited for the lock of the view, so that few others repeat its work.
    pub is_locked: bool,
    /// For each dimension, the keys of all rows found so far.
    pub distinct_keys: Vec<GroupTable>,
    /// The cost so far of the shifts of uncovered keys, in searched rows.
    pub search_cost: usize,
    /// Whether the replacement of the current partial aggregate will make its searches needless.
    pub is_temporary: bool,
    /// The number of rows that searches have compared since the previous segment.
    pub compared_row_count: Cell<usize>,
}

/// What a search has found: ascending rows, with the key of each.
pub(super) type FoundRows = Vec<(u32, i64)>;

impl RowFinder<'_> {
    /// Returns, for each member of `matched`, the rows that differ by more than the shift of a covered
    /// key. Returns `None` if that would cost too much.
    ///
    /// Searches for uncovered keys delay a replacement that is due. So they take turns with it at the lock
    /// of the view, start no index, and together cost no more than that build.
    pub async fn find_affected_rows(
        &mut self,
        MatchedPartial { partial, parts }: &MatchedPartial,
        time_slice: &mut TimeSlice,
    ) -> SqlResult<Option<Vec<RowList>>> {
        let mut max_row_count = (count_rows(parts) / BUILT_ROWS_PER_AFFECTED_ROW)
            .clamp(MIN_AFFECTED_ROW_LIMIT, MAX_AFFECTED_ROW_LIMIT);
        if !self.is_locked {
            max_row_count = max_row_count.min(MAX_UNLOCKED_AFFECTED_ROW_COUNT);
        }
        let shifted_keys = self.shifts.iter().map(|&(hash, _)| hash);
        let uncovered_keys = shifted_keys.filter(|&hash| !partial.covers_key(hash)).collect_vec();
        self.is_temporary = !uncovered_keys.is_empty()
            && partial.needs_replacement()
            && count_rows(parts) > MAX_UNLOCKED_SEARCHED_ROW_COUNT;
        if self.is_temporary {
            let budget = (SEARCHED_ROWS_PER_BUILT_ROW * count_rows(parts))
                .saturating_sub(partial.members.search_cost.load(Relaxed));
            let read_count = budget / SEARCHED_ROWS_PER_READ;
            let key_count = uncovered_keys.len() * parts.len();
            if !self.is_locked || read_count <= key_count {
                return Ok(None);
            }
            max_row_count = max_row_count.min(read_count - key_count);
        }
        let (mut hashes, mut lists) = (self.changed_keys.to_vec(), Vec::new());
        let mut later_hashes = vec![Vec::new(); hashes.len()];
        if let Some(output) = self.compiled.affine_output.filter(|_| !uncovered_keys.is_empty()) {
            if self.is_locked {
                let later_hashes = &mut later_hashes[output.dimension];
                *later_hashes = self.list_later_changes(output.dimension);
                later_hashes.retain(|&hash| !partial.covers_key(hash));
                later_hashes.truncate(MAX_LATER_KEY_COUNT);
            }
            hashes[output.dimension].extend(&uncovered_keys);
            hashes[output.dimension].sort_unstable();
        }
        for (part, old_excluded_rows) in parts.iter().zip(&partial.excluded_rows) {
            let list = self.search_segment(
                part,
                old_excluded_rows,
                [&hashes, &later_hashes],
                max_row_count,
            )?;
            let row_count = list.as_ref().map_or(max_row_count, |list| list.rows.len());
            let read_cost = SEARCHED_ROWS_PER_READ * (uncovered_keys.len() + row_count);
            if !uncovered_keys.is_empty() && (list.is_some() || self.is_locked) {
                self.search_cost +=
                    read_cost + usize::from(row_count > 0) * part.segment.get_row_count();
            }
            let cost = read_cost + self.compared_row_count.take();
            if self.is_temporary {
                partial.members.search_cost.fetch_add(cost, Relaxed);
            }
            let Some(list) = list else { return Ok(None) };
            max_row_count = max_row_count.saturating_sub(row_count);
            lists.push(list);
            if self.is_locked {
                self.view.record_progress();
            }
            time_slice.yield_if_expired().await;
        }
        Ok(Some(lists))
    }

    /// Returns the hashes of the keys of `dimension` that are known to change after the task's cut.
    fn list_later_changes(&self, dimension: usize) -> Vec<u64> {
        let lookup = self.view.specification.list_lookups().nth(dimension);
        let (executor, plan) = (self.environment.get_executor(), self.environment.get_read_plan());
        lookup.map_or_else(Vec::new, |lookup| {
            list_later_changes(executor, lookup.dimension.table.id, &plan.cut.vector)
        })
    }

    /// Returns the rows of `part` with one of the `hashes` of a dimension, and those that only one of
    /// `part` and `old_excluded_rows` excludes. Later tasks will need the rows of `later_hashes`.
    fn search_segment(
        &mut self,
        part: &SnapshotPart,
        old_excluded_rows: &Option<Arc<RoaringBitmap>>,
        [hashes, later_hashes]: [&[Vec<u64>]; 2],
        max_row_count: usize,
    ) -> SqlResult<Option<RowList>> {
        let different_rows = match (old_excluded_rows, &part.excluded_rows) {
            (Some(old), Some(new)) if !Arc::ptr_eq(old, new) => Some(Arc::new(&**old ^ &**new)),
            (Some(rows), None) | (None, Some(rows)) => Some(Arc::clone(rows)),
            _ => None,
        };
        if different_rows.as_ref().is_some_and(|rows| rows.len() > max_row_count as u64) {
            return Ok(None);
        }
        let mut rows = different_rows.iter().flat_map(|rows| rows.iter()).collect_vec();
        if rows.is_empty() && hashes.iter().all(Vec::is_empty) {
            return Ok(Some(RowList::default()));
        }
        let columns = self.compiled.dimensions.iter();
        let columns = columns.map(|one| part.segment.get_column(one.key_column)).collect_vec();
        let mut found_rows = Vec::new();
        for (index, hashes) in hashes.iter().enumerate() {
            let hashes = [&hashes[..], &later_hashes[index]];
            let Some(found) = self.find_keys(index, &part.segment, hashes, max_row_count)? else {
                return Ok(None);
            };
            rows = rows.into_iter().merge(found.iter().map(|&(row, _)| row)).dedup().collect();
            found_rows.push(found);
        }
        self.list_rows(rows, &columns, &found_rows).map(Some)
    }

    /// `found_rows` has the keys of some of `rows` in each of `columns`.
    fn list_rows(
        &mut self,
        rows: Vec<u32>,
        columns: &[Option<&Column>],
        found_rows: &[FoundRows],
    ) -> SqlResult<RowList> {
        if rows.is_empty() {
            return Ok(RowList::default());
        }
        let keys =
            columns.iter().zip(found_rows).map(|(column, found)| read_keys(*column, &rows, found));
        let keys: Vec<_> = keys.try_collect()?;
        let assign_ids = |(keys, table): (&IntegerVector, &mut GroupTable)| {
            let slices = (0..rows.len())
                .step_by(VECTOR_SIZE)
                .map(|start| keys.slice_values(start, VECTOR_SIZE.min(rows.len() - start)));
            slices.flat_map(|slice| table.assign_ids(slice.get_length(), &[slice])).collect()
        };
        let codes = keys.iter().zip(&mut self.distinct_keys).map(assign_ids).collect();
        Ok(RowList { rows: rows.into(), codes })
    }

    /// Does what [`Self::search_keys`] does, and shares the searches of a large `segment` with other tasks.
    fn find_keys(
        &self,
        dimension: usize,
        segment: &Segment,
        [hashes, later_hashes]: [&[u64]; 2],
        max_row_count: usize,
    ) -> SqlResult<Option<FoundRows>> {
        let column_id = self.compiled.dimensions[dimension].key_column;
        let search_keys = |hashes: &[u64]| {
            self.search_keys(dimension, segment.get_column(column_id), hashes, max_row_count)
        };
        let is_forced = self.view.specification.partial_aggregates == PartialAggregates::Always;
        if hashes.is_empty()
            || segment.get_row_count() <= MAX_UNLOCKED_SEARCHED_ROW_COUNT && !is_forced
        {
            return search_keys(hashes);
        }
        let cache = &self.environment.get_executor().get_node_state::<ViewCache>().searches;
        let column = (segment.get_id(), column_id);
        let (mut found, unknown_hashes) = cache.find_rows(column, hashes);
        if !unknown_hashes.is_empty() {
            let later_hashes = cache.find_rows(column, later_hashes).1;
            let all_hashes = unknown_hashes.iter().merge(&later_hashes).dedup().copied().collect();
            // The later keys can have too many rows.
            let mut attempts = [&all_hashes, &unknown_hashes].into_iter().dedup();
            let search_all = |hashes: &'_ Vec<u64>| {
                let rows = search_keys(hashes).transpose()?;
                Some(rows.inspect(|rows| cache.insert_rows(column, hashes, rows)))
            };
            let Some(rows) = attempts.find_map(search_all).transpose()? else { return Ok(None) };
            let is_needed =
                |&(_, key): &(_, i64)| unknown_hashes.binary_search(&hash_integer(key)).is_ok();
            found.extend(rows.into_iter().filter(is_needed));
        }
        radsort::sort_by_key(&mut found, |&(row, _)| row);
        Ok(Some(found).filter(|found| found.len() <= max_row_count))
    }

    /// Finds the rows of `column` with one of the ascending `hashes`, unless that costs too much.
    fn search_keys(
        &self,
        dimension: usize,
        column: Option<&Column>,
        hashes: &[u64],
        max_row_count: usize,
    ) -> SqlResult<Option<FoundRows>> {
        let Some(column) = column.filter(|_| !hashes.is_empty()) else {
            return Ok(Some(Vec::new()));
        };
        if column.get_row_count() > MAX_UNLOCKED_SEARCHED_ROW_COUNT
            && !column.has_index()
            && !self.is_locked
        {
            let codes = column.get_dictionary().map(|stored| stored.find_codes(hashes));
            return Ok(codes.transpose()?.filter(Vec::is_empty).map(|_| Vec::new()));
        } else if column.get_row_count() > MAX_UNLOCKED_SEARCHED_ROW_COUNT
            && !self.is_temporary
            && self.view.record_search(dimension, &self.environment.get_read_plan().cut)
        {
            index_searched_column(self.environment.get_executor(), column, 1);
        }
        let vector_indices = Vec::from_iter(0..column.get_row_count().div_ceil(VECTOR_SIZE));
        let search_rows = |hashes: &[u64]| {
            column.search_rows(hashes, &vector_indices, |row_count, _| row_count > max_row_count)
        };
        if !column.has_index() || column.get_dictionary().is_none() {
            self.compared_row_count.update(|count| count + column.get_row_count());
            let Some(rows) = search_rows(hashes)?.rows else { return Ok(None) };
            if rows.is_empty() {
                return Ok(Some(Vec::new()));
            }
            let keys = read_keys(Some(column), &rows, &[])?;
            let found = rows
                .into_iter()
                .enumerate()
                .filter_map(|(index, row)| Some((row, keys.get_value(index)? as i64)));
            return Ok(Some(
                found
                    .filter(|&(_, key)| hashes.binary_search(&hash_integer(key)).is_ok())
                    .collect(),
            ));
        }
        // The search of one code is exact, so its rows need not be read to get their key.
        let mut found = Vec::new();
        for &hash in hashes {
            // After the removal of the index, each key would cost a search of all rows.
            if !column.has_index() {
                return self.search_keys(dimension, Some(column), hashes, max_row_count);
            }
            let rows = search_rows(&[hash])?.rows;
            let Some(rows) = rows.filter(|rows| found.len() + rows.len() <= max_row_count) else {
                return Ok(None);
            };
            found.extend(rows.into_iter().map(|row| (row, invert_integer_hash(hash))));
        }
        if hashes.len() > 1 {
            radsort::sort_by_key(&mut found, |&(row, _)| row);
        }
        Ok(Some(found))
    }
}

/// Returns the values of `column` at the ascending `rows`, which include those of `found`.
fn read_keys(
    column: Option<&Column>,
    rows: &[u32],
    found: &[(u32, i64)],
) -> SqlResult<IntegerVector> {
    let Some(column) = column else { return Ok(IntegerVector::repeat_value(None, rows.len())) };
    let read_rows = |rows: &[u32]| {
        let vector_count = rows.len().min(column.get_row_count().div_ceil(VECTOR_SIZE));
        IntegerVector::from_array(&column.open_scan_cursor(vector_count).take_distinct_rows(rows)?)
    };
    if found.is_empty() {
        return read_rows(rows);
    }
    let keys = IntegerVector::from_integers(found.iter().map(|&(_, key)| key).collect());
    if found.len() == rows.len() {
        return Ok(keys);
    }
    let (mut indices, mut other_rows, mut found_count) = (Vec::new(), Vec::new(), 0);
    for &row in rows {
        if found.get(found_count).is_some_and(|&(found_row, _)| found_row == row) {
            indices.push(found_count as u32);
            found_count += 1;
        } else {
            indices.push((found.len() + other_rows.len()) as u32);
            other_rows.push(row);
        }
    }
    Ok(IntegerVector::build_table(&[keys, read_rows(&other_rows)?]).take_values(&indices))
}
