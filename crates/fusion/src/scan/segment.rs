//! The state of a scan that belongs to one segment. The threads that scan it share it.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};

use arrow::array::{ArrayRef, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::concat;
use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_kernels::{IntegerVector, KeyDictionary};
use rumordb_segment::{Column, Segment, VECTOR_SIZE};
use rumordb_storage::SnapshotPart;
use rumordb_types::{SqlError, SqlResult};

use super::lookup_table::{LazyLookupTable, LookupTable};
use super::segment_group::SegmentGroup;
use super::single_column::PrecomputedValues;
use super::{Batches, Program, ValueRange, VectorReader};
use crate::resources::VECTORS_PER_YIELD;

/// The number of vectors on which the selectivity of steps is measured.
const SAMPLE_VECTOR_COUNT: usize = 4;
/// The highest number of integers in a range that serves as a domain.
const MAX_RANGE_SIZE: u64 = 1 << 16;

#[derive(Debug)]
pub(crate) struct SegmentScan {
    pub program: Arc<Program>,
    pub segment: Arc<Segment>,
    pub segment_group: Arc<SegmentGroup>,
    /// The vectors that the filters' bounds do not exclude.
    pub vector_indices: Vec<usize>,
    /// The result of each lookup, which is set before any step reads it.
    lookup_tables: Vec<OnceLock<LazyLookupTable>>,
    pub excluded_rows: Option<Arc<RoaringBitmap>>,
    pub(super) precomputed: Vec<PrecomputedValues>,
    /// Each stored dictionary of integers, by column.
    dictionaries: Vec<OnceLock<SqlResult<Arc<KeyDictionary>>>>,
    claimed_vector_count: AtomicUsize,
}

/// The values that a column of a segment can have, numbered by codes.
#[derive(Clone, Debug)]
pub(crate) struct Domain {
    pub column: Column,
    /// The number of values other than NULL, and also the code of NULL.
    pub entry_count: usize,
    /// The value of code 0 if the entries are a range of integers, and not the stored dictionary.
    pub range_start: Option<i64>,
}

impl SegmentScan {
    /// Returns the scans of those of `parts` that can hold a matching row. They form one segment group.
    pub fn list_scans(program: &Arc<Program>, parts: Vec<SnapshotPart>) -> Vec<Arc<Self>> {
        fn repeat_default<T: Default>(count: usize) -> Vec<T> {
            std::iter::repeat_with(T::default).take(count).collect()
        }
        let segments = parts.iter().map(|part| Arc::clone(&part.segment)).collect();
        let parts =
            parts.into_iter().map(|part| (program.pruner.select_vectors(&part.segment), part));
        let parts = parts.filter(|(vector_indices, _)| !vector_indices.is_empty()).collect_vec();
        let segment_group = Arc::new(SegmentGroup::new(&program.table, segments, parts.len()));
        let scans = parts.into_iter().map(|(vector_indices, part)| Self {
            segment_group: Arc::clone(&segment_group),
            program: Arc::clone(program),
            vector_indices,
            segment: part.segment,
            lookup_tables: repeat_default(program.lookups.len()),
            excluded_rows: part.excluded_rows,
            precomputed: repeat_default(program.single_column_expression_count),
            dictionaries: repeat_default(program.table.columns.len()),
            claimed_vector_count: AtomicUsize::new(0),
        });
        scans.map(Arc::new).collect()
    }

    /// Returns the scan of the vectors with the first `row_count` rows of `segment`. No step of
    /// `program` may filter a stored column.
    pub fn for_first_rows(program: &Arc<Program>, segment: Arc<Segment>, row_count: usize) -> Self {
        let scan =
            Self::list_scans(program, vec![SnapshotPart { segment, excluded_rows: None }]).pop();
        let mut scan = scan.and_then(Arc::into_inner).expect("a scan without filters has vectors");
        scan.vector_indices.truncate(row_count.div_ceil(VECTOR_SIZE));
        scan
    }

    /// Returns a scan of the same vectors that shares neither claims nor memory with this one.
    pub fn copy_without_state(&self) -> Self {
        Self {
            program: Arc::clone(&self.program),
            segment: Arc::clone(&self.segment),
            segment_group: Arc::new(SegmentGroup::new(&self.program.table, Vec::new(), 0)),
            vector_indices: self.vector_indices.clone(),
            lookup_tables: Vec::new(),
            excluded_rows: None,
            precomputed: Vec::new(),
            dictionaries: Vec::new(),
            claimed_vector_count: AtomicUsize::new(0),
        }
    }

    /// Returns the number of rows of the vectors to scan.
    pub fn count_rows(&self) -> usize {
        self.count_rows_of(&self.vector_indices)
    }

    pub fn count_rows_of(&self, vector_indices: &[usize]) -> usize {
        vector_indices.iter().map(|&index| self.count_vector_rows(index)).sum()
    }

    /// Calls `visit` for each batch of the rows that pass `steps`.
    pub async fn visit_vectors(
        &self,
        steps: Range<usize>,
        mut visit: impl FnMut(&mut VectorReader) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let mut reader = VectorReader::new(self);
        for vector_indices in self.vector_indices.chunks(VECTORS_PER_YIELD) {
            let mut batches = Batches::new(vector_indices, steps.clone());
            while batches.select_batch(&mut reader)? {
                visit(&mut reader)?;
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Returns whether every stored row of the segment passes all steps.
    pub fn selects_all_rows(&self) -> bool {
        let mut reader = VectorReader::new(self);
        self.vector_indices.len() == self.segment.get_vector_count()
            && (self.vector_indices.iter())
                .all(|&index| reader.passes_stored_rows(index, self.program.get_steps()))
    }

    /// Estimates from a sample how many rows pass `steps`.
    pub fn estimate_selected_rows(&self, steps: Range<usize>) -> SqlResult<usize> {
        let stride = self.vector_indices.len().div_ceil(SAMPLE_VECTOR_COUNT);
        let (mut reader, mut row_count) = (VectorReader::new(self), 0);
        for &vector_index in self.vector_indices.iter().step_by(stride) {
            reader.select_rows(vector_index, steps.clone())?;
            row_count += reader.get_row_count() * stride;
        }
        Ok(row_count)
    }

    pub fn count_vector_rows(&self, vector_index: usize) -> usize {
        VECTOR_SIZE.min(self.segment.get_row_count() - vector_index * VECTOR_SIZE)
    }

    /// Returns the next vectors that no thread has claimed, or none if all are claimed.
    pub fn claim_vectors(&self) -> &[usize] {
        let start = self.claimed_vector_count.fetch_add(VECTORS_PER_YIELD, Ordering::Relaxed);
        let unclaimed = self.vector_indices.get(start..).unwrap_or_default();
        &unclaimed[..unclaimed.len().min(VECTORS_PER_YIELD)]
    }

    /// Returns those of `vector_indices` that may have a row of `range`.
    pub fn select_vectors(
        &self,
        vector_indices: &[usize],
        range: Option<ValueRange>,
    ) -> Vec<usize> {
        let has_rows =
            |&index: &usize| range.is_none_or(|range| range.may_intersect_vector(self, index));
        vector_indices.iter().copied().filter(has_rows).collect()
    }

    pub fn count_unclaimed_vectors(&self) -> usize {
        self.vector_indices.len().saturating_sub(self.claimed_vector_count.load(Ordering::Relaxed))
    }

    /// Returns the stored column with `index`, or `None` for another column and for one that this
    /// segment lacks.
    pub fn get_column(&self, index: usize) -> Option<&Column> {
        self.segment.get_column(self.program.table.columns.get(index)?.id)
    }

    /// Returns the domain of a column that has a dictionary or a small range.
    pub fn find_domain(&self, index: usize) -> Option<Domain> {
        let column = self.get_column(index)?.clone();
        if let Some(entry_count) = column.get_dictionary().map(|stored| stored.get_entry_count()) {
            return Some(Domain { column, entry_count, range_start: None });
        }
        let (min, max) = self.find_bounds(index)?;
        let entry_count =
            Some(max.abs_diff(min)).filter(|&span| span < MAX_RANGE_SIZE)? as usize + 1;
        Some(Domain { column, entry_count, range_start: Some(min) })
    }

    /// Returns the lowest and highest integer of a column in the vectors to scan.
    pub(super) fn find_bounds(&self, index: usize) -> Option<(i64, i64)> {
        let column = self.get_column(index)?;
        let bounds =
            self.vector_indices.iter().filter_map(|&index| column.get_vector_bounds(index));
        bounds.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)))
    }

    /// Returns the stored dictionary of the integer column `index`, if it has one.
    pub fn read_dictionary(&self, index: usize) -> SqlResult<Option<Arc<KeyDictionary>>> {
        let Some(stored) = self.get_column(index).and_then(Column::get_dictionary) else {
            return Ok(None);
        };
        let read_dictionary = || {
            Ok(match self.find_merged_dictionary(index)? {
                Some((root, members)) => root.build_subset(members),
                None => KeyDictionary::from_hashes(stored.read_hashes()?),
            })
        };
        self.dictionaries[index].get_or_init(read_dictionary).clone().map(Some)
    }

    /// Returns the segment group's dictionary of the integer column `index`, and the entries of it that this
    /// segment has, unless the segment is not part of it.
    pub fn find_merged_dictionary(
        &self,
        index: usize,
    ) -> SqlResult<Option<(Arc<KeyDictionary>, BooleanBuffer)>> {
        let merged = self.segment_group.load_dictionary(self.program.table.columns[index].id)?;
        Ok(merged.and_then(|merged| {
            Some((Arc::clone(&merged.root), merged.members.get(&self.segment.get_id())?.clone()))
        }))
    }

    /// Sets the result of the lookup with `index`, which `build_table` computes on first use.
    pub fn set_lookup_table(
        &self,
        index: usize,
        build_table: impl FnOnce() -> SqlResult<LookupTable> + Send + 'static,
    ) {
        self.lookup_tables[index].get_or_init(|| LazyLock::new(Box::new(build_table)));
    }

    pub fn has_lookup_table(&self, index: usize) -> bool {
        self.lookup_tables[index].get().is_some()
    }

    pub fn get_lookup_table(&self, index: usize) -> SqlResult<&LookupTable> {
        let table = self.lookup_tables[index].get();
        let table = table.ok_or_else(|| {
            SqlError::internal(format!("lookup {index} is read before its reply"))
        })?;
        table.as_ref().map_err(SqlError::clone)
    }
}

impl Domain {
    pub fn has_null(&self) -> bool {
        self.column.get_null_count() > 0
    }

    /// Returns the value of each code.
    pub fn read_entries(&self) -> SqlResult<ArrayRef> {
        let values = match self.column.get_dictionary() {
            Some(dictionary) => dictionary.read_values()?,
            None => IntegerVector::from_integers(self.list_range())
                .to_array(&self.column.get_type().to_arrow())?,
        };
        match self.has_null() {
            true => Ok(concat(&[&values, &new_null_array(values.data_type(), 1)])?),
            false => Ok(values),
        }
    }

    /// Returns the entries of a range, and none for a dictionary.
    pub fn list_range(&self) -> Vec<i64> {
        let offsets = 0..self.entry_count as i64;
        self.range_start
            .map_or_else(Vec::new, |start| offsets.map(|offset| start + offset).collect())
    }
}
