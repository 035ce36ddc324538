//! One thread's view of a segment: the selected rows of a batch, and their columns.
//!
//! A column is read when an expression first needs it, and only its selected rows are returned.
//! So an expression never sees a row that is deleted or that an earlier step removed.

mod lookups;

use std::ops::Range;

use arrow::array::{ArrayRef, BooleanArray, BooleanBufferBuilder, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::compute::filter;
use itertools::Itertools;
use rumordb_execution::RowSizes;
use rumordb_kernels::{
    GroupKey, IntegerVector, count_set_bits, expand_bits, filter_bits, filter_values,
    list_set_bits, map_values,
};
use rumordb_segment::{ColumnCursor, OffsetFrame, VECTOR_SIZE};
use rumordb_sql::RowSlice;
use rumordb_types::{SqlError, SqlResult};

use self::lookups::{Expansion, LookupState};
use super::batches::{DeferredRows, MAX_SPARSE_ROW_COUNT};
use super::program::CompiledStep;
use super::{Domain, SegmentScan, ValueRange};

/// The values of a batch are decoded without a check of the free memory up to this size.
const MAX_UNCHECKED_SIZE: usize = 20 << 20;

/// The mean size of the values in the slices of a batch that does not fit into the free memory.
const SLICE_SIZE: usize = 4 << 20;

pub(crate) struct VectorReader<'a> {
    scan: &'a SegmentScan,
    /// If set, the rows outside it are not visible.
    pub value_range: Option<ValueRange>,
    /// Whether the pages that it reads from a file may enter the page cache.
    pub fills_cache: bool,
    /// The state of each input column.
    columns: Vec<ColumnState>,
    /// The state of each lookup, for the selected rows.
    lookups: Vec<LookupState>,
    expansion: Expansion,
    selection: Selection,
    selected_row_count: usize,
    /// The size in bytes of the selected values of a column, if they have not fit into the free memory.
    rejected_size: Option<usize>,
}

#[derive(Clone)]
enum Selection {
    /// The index of a vector, and one bit for each of its rows unless all are selected.
    Vector(usize, Option<BooleanBuffer>),
    /// Ascending indices in the segment.
    Rows(ScalarBuffer<u32>),
}

/// The selected rows of a [`VectorReader`], of which it can select one slice after another.
pub(crate) struct SavedSelection {
    selection: Selection,
    row_count: usize,
    match_rows: Vec<Option<ScalarBuffer<u32>>>,
    stored_columns: Vec<Option<IntegerVector>>,
}

#[derive(Default)]
struct ColumnState {
    cursor: Option<ColumnCursor>,
    /// The codes or, without a dictionary, the values of the selected rows.
    selected_stored: Option<IntegerVector>,
    selected_values: Option<IntegerVector>,
}

impl<'a> VectorReader<'a> {
    pub fn new(scan: &'a SegmentScan) -> Self {
        let column_count = scan.program.table.columns.len() + scan.program.lookup_columns.len();
        Self {
            scan,
            value_range: None,
            fills_cache: true,
            columns: (0..column_count).map(|_| ColumnState::default()).collect(),
            lookups: scan.program.lookups.iter().map(|_| LookupState::default()).collect(),
            expansion: Expansion::new(scan.program.lookups.len()),
            selection: Selection::Vector(0, None),
            selected_row_count: 0,
            rejected_size: None,
        }
    }

    /// Selects the visible rows of a vector that pass `steps`. Returns whether there are any.
    pub fn select_rows(&mut self, vector_index: usize, steps: Range<usize>) -> SqlResult<bool> {
        self.select_vector(vector_index)?;
        self.apply_steps(steps)
    }

    /// Selects the visible rows of a vector.
    pub(super) fn select_vector(&mut self, vector_index: usize) -> SqlResult<()> {
        self.select_stored_rows(vector_index);
        self.remove_excluded_rows(vector_index);
        if let Some(range) = self.value_range
            && !range.contains_vector(self.scan, vector_index)
            && self.get_row_count() > 0
        {
            let rows = range.find_rows(&self.read_vector(range.column)?);
            self.retain_rows(&rows);
        }
        Ok(())
    }

    /// Returns whether all rows of a vector, visible or not, pass `steps` without an error.
    pub(super) fn passes_stored_rows(&mut self, vector_index: usize, steps: Range<usize>) -> bool {
        self.select_stored_rows(vector_index);
        self.apply_steps(steps).is_ok()
            && self.get_row_count() == self.scan.count_vector_rows(vector_index)
    }

    fn select_stored_rows(&mut self, vector_index: usize) {
        self.expansion.clear_passes();
        self.selection = Selection::Vector(vector_index, None);
        self.selected_row_count = self.scan.count_vector_rows(vector_index);
        self.columns.iter_mut().for_each(|column| column.selected_stored = None);
        self.clear_selected_values();
    }

    /// Appends the selected rows to `deferred`.
    pub(super) fn defer_rows(&mut self, deferred: &mut DeferredRows) {
        deferred.rows.extend_from_slice(&self.list_rows());
        deferred.columns.resize(self.scan.program.table.columns.len(), Vec::new());
        for (pieces, column) in deferred.columns.iter_mut().zip(&mut self.columns) {
            pieces.extend(column.selected_stored.take());
        }
    }

    pub(super) fn select_deferred_rows(&mut self, DeferredRows { rows, columns }: DeferredRows) {
        for (column, pieces) in self.columns.iter_mut().zip(columns) {
            let is_complete =
                pieces.iter().map(IntegerVector::get_length).sum::<usize>() == rows.len();
            column.selected_stored = is_complete.then(|| IntegerVector::build_table(&pieces));
        }
        (self.selected_row_count, self.selection) = (rows.len(), Selection::Rows(rows.into()));
        self.expansion.clear_passes();
        self.clear_selected_values();
    }

    /// Keeps the selected rows that pass `steps`. Returns whether there are any.
    pub(super) fn apply_steps(&mut self, steps: Range<usize>) -> SqlResult<bool> {
        for step in steps {
            if self.get_row_count() == 0 {
                break;
            }
            match &self.scan.program.steps[step] {
                CompiledStep::Filter(filter) => {
                    let mut passing_rows = None;
                    self.visit_slices(&mut |reader| {
                        let slice_rows = filter.evaluate_vector(reader)?.find_true_rows();
                        passing_rows = Some(match passing_rows.take() {
                            None => slice_rows,
                            Some(rows) => BooleanBuffer::iter(&rows).chain(&slice_rows).collect(),
                        });
                        Ok(())
                    })?;
                    passing_rows.inspect(|rows| self.retain_rows(rows));
                }
                &CompiledStep::Lookup(lookup) => self.apply_lookup(lookup, step)?,
            }
        }
        Ok(self.get_row_count() > 0)
    }

    /// Calls `visit` with the selected rows, or with consecutive slices of them if their values do not fit
    /// into the free memory. `visit` must keep the selection, and read all columns before it has an effect.
    pub fn visit_slices(
        &mut self,
        visit: &mut impl FnMut(&mut Self) -> SqlResult<()>,
    ) -> SqlResult<()> {
        self.rejected_size = None;
        let (result, row_count) = (visit(self), self.get_row_count());
        let Some(size) = self.rejected_size.take().filter(|_| result.is_err() && row_count > 1)
        else {
            return result;
        };
        let slice_length = row_count.div_ceil(size.div_ceil(SLICE_SIZE));
        let saved = self.save_selection();
        for start in (0..row_count).step_by(slice_length) {
            rumordb_sql::check_cancellation()?;
            self.select_slice(&saved, start..start + slice_length);
            self.visit_slices(visit)?;
        }
        self.select_slice(&saved, 0..row_count);
        Ok(())
    }

    /// Divides the selected rows, which have passed all steps, by the size of the values that their
    /// lookups return. Returns `None` if those are small.
    pub fn split_joined_rows(&mut self) -> SqlResult<Option<(SavedSelection, Vec<RowSlice>)>> {
        let (program, row_count) = (&self.scan.program, self.get_row_count());
        let mut sizes = None;
        for (index, (.., encoding)) in program.lookup_columns.iter().enumerate() {
            if encoding.may_decode_large_array(row_count) {
                let ids = self.read_vector(program.table.columns.len() + index)?;
                encoding.add_value_sizes(&ids, sizes.get_or_insert(RowSizes::new(row_count)));
            }
        }
        let slices = sizes.map(RowSizes::split_rows).filter(|slices| slices.len() > 1);
        Ok(slices.map(|slices| (self.save_selection(), slices)))
    }

    fn save_selection(&self) -> SavedSelection {
        SavedSelection {
            selection: self.selection.clone(),
            row_count: self.get_row_count(),
            match_rows: self.expansion.match_rows.clone(),
            stored_columns: self
                .columns
                .iter()
                .map(|column| column.selected_stored.clone())
                .collect(),
        }
    }

    /// Selects those rows of `saved` whose indices are in `range`.
    pub fn select_slice(&mut self, saved: &SavedSelection, range: Range<usize>) {
        for (column, stored) in self.columns.iter_mut().zip(&saved.stored_columns) {
            column.selected_stored.clone_from(stored);
        }
        self.selection = saved.selection.clone();
        self.expansion.match_rows.clone_from(&saved.match_rows);
        self.clear_selected_values();
        self.retain_rows(&BooleanBuffer::collect_bool(saved.row_count, |row| range.contains(&row)));
    }

    pub fn get_scan(&self) -> &'a SegmentScan {
        self.scan
    }

    /// Returns the index and the number of selected rows of each vector that has some.
    pub(super) fn list_vectors(&self) -> Vec<(usize, usize)> {
        match &self.selection {
            Selection::Vector(index, _) => vec![(*index, self.get_row_count())],
            Selection::Rows(rows) => {
                let indices = rows.iter().map(|&row| row as usize / VECTOR_SIZE);
                indices.dedup_with_count().map(|(row_count, index)| (index, row_count)).collect()
            }
        }
    }

    /// Returns the indices of the stored columns of which it has read a page.
    pub(super) fn list_read_columns(&self) -> Vec<usize> {
        self.columns.iter().positions(|column| column.cursor.is_some()).collect()
    }

    /// Returns the number of selected rows.
    pub fn get_row_count(&self) -> usize {
        self.selected_row_count
    }

    /// Returns the index in the segment of each selected row.
    pub fn list_rows(&self) -> ScalarBuffer<u32> {
        let (first_row, bits) = match &self.selection {
            Selection::Vector(index, bits) => ((index * VECTOR_SIZE) as u32, bits),
            Selection::Rows(rows) => return rows.clone(),
        };
        match bits {
            Some(bits) => map_values(&list_set_bits(bits), move |row| first_row + row).into(),
            None => (first_row..first_row + self.get_row_count() as u32).collect(),
        }
    }

    /// Reads the stored integer column `index` for a `range` of the selected rows.
    pub(super) fn read_slice(
        &mut self,
        index: usize,
        range: Range<usize>,
    ) -> SqlResult<IntegerVector> {
        if let (Selection::Rows(rows), None) =
            (self.selection.clone(), &self.columns[index].selected_stored)
            && let Some(cursor) = self.open_cursor(index)
        {
            return IntegerVector::from_array(&cursor.take_distinct_rows(&rows[range])?);
        }
        Ok(self.read_vector(index)?.slice_values(range.start, range.len()))
    }

    /// Reads a stored column of an integer type, or a column of a lookup in its encoding.
    pub fn read_vector(&mut self, index: usize) -> SqlResult<IntegerVector> {
        if let Some(values) = &self.columns[index].selected_values {
            return Ok(values.clone());
        }
        let values = match index.checked_sub(self.scan.program.table.columns.len()) {
            Some(lookup_column) => {
                let (lookup, output, _) = self.scan.program.lookup_columns[lookup_column];
                self.read_lookup_output(lookup, output)?
            }
            None => self.read_key(index)?.decode_values(),
        };
        Ok(self.columns[index].selected_values.insert(values).clone())
    }

    /// Like [`Self::read_vector`], but returns the codes of a stored dictionary with their table.
    pub(super) fn read_key(&mut self, index: usize) -> SqlResult<GroupKey> {
        if index >= self.scan.program.table.columns.len() {
            return Ok(self.read_vector(index)?.into());
        }
        let dictionary = self.scan.read_dictionary(index)?;
        Ok(GroupKey { values: self.read_selected(index)?, dictionary })
    }

    /// Reads the codes of the stored column `index` in `domain`.
    pub fn read_codes(&mut self, index: usize, domain: &Domain) -> SqlResult<ScalarBuffer<u32>> {
        let first_value = domain.range_start.unwrap_or(0).into();
        Ok(self.read_selected(index)?.to_indices(first_value, domain.entry_count as u32))
    }

    /// Returns the frame of the stored column `index`, if the selected rows are many of one vector
    /// that is stored as offsets.
    pub(super) fn find_frame(&self, index: usize) -> Option<OffsetFrame> {
        let Selection::Vector(vector_index, _) = self.selection else { return None };
        self.scan.get_column(index)?.get_vector_frame(vector_index)
    }

    /// Reads the offsets in [`Self::find_frame`], or the codes, of the selected rows of one vector.
    pub(super) fn read_offsets(&mut self, index: usize) -> SqlResult<Vec<u32>> {
        let (Selection::Vector(vector_index, rows), Some(cursor)) =
            (self.selection.clone(), self.open_cursor(index))
        else {
            return Err(SqlError::internal(format!("column {index} has no selected vector")));
        };
        let offsets = cursor.unpack_vector(vector_index)?;
        Ok(rows.map(|rows| filter_values(&offsets, &rows)).unwrap_or(offsets))
    }

    pub(super) fn read_array(&mut self, index: usize) -> SqlResult<ArrayRef> {
        let program = &self.scan.program;
        if let Some(encoding) = program.find_lookup_encoding(index) {
            return encoding.decode_vector(&self.read_vector(index)?);
        }
        let definition = &program.table.columns[index];
        let (data_type, selection) = (definition.column_type.to_arrow(), self.selection.clone());
        match (self.scan.get_column(index), self.open_cursor(index)) {
            (Some(column), _) if column.has_integer_values() => {
                self.read_vector(index)?.to_array(&data_type)
            }
            (Some(column), Some(_)) if column.may_have_long_values() => {
                self.read_long_values(index)
            }
            (_, Some(cursor)) => match selection {
                Selection::Vector(vector_index, None) => cursor.read_array(vector_index),
                Selection::Vector(vector_index, Some(bits)) => {
                    Ok(filter(&cursor.read_array(vector_index)?, &BooleanArray::new(bits, None))?)
                }
                Selection::Rows(rows) => cursor.take_distinct_rows(&rows),
            },
            (_, None) => Ok(new_null_array(&data_type, self.get_row_count())),
        }
    }

    /// Reads the stored column `index`, or fails with SQLSTATE 53200 if its selected values do not fit.
    fn read_long_values(&mut self, index: usize) -> SqlResult<ArrayRef> {
        let rows = self.list_rows();
        let cursor = self.open_cursor(index).expect("the segment has the column");
        let size = cursor.measure_long_values(&rows)?;
        // The check allows for four copies, and a scan makes two: the pages and their concatenation.
        let allocation =
            (size > MAX_UNCHECKED_SIZE).then(|| rumordb_sql::check_allocation(size / 2));
        match allocation.transpose() {
            Ok(_allocation) => cursor.take_distinct_rows(&rows),
            Err(error) => {
                self.rejected_size = Some(size);
                Err(error)
            }
        }
    }

    fn remove_excluded_rows(&mut self, vector_index: usize) {
        let Some(excluded_rows) = &self.scan.excluded_rows else { return };
        let (first_row, row_count) = ((vector_index * VECTOR_SIZE) as u32, self.get_row_count());
        let mut visible_rows = BooleanBufferBuilder::new(row_count);
        visible_rows.append_n(row_count, true);
        for row in excluded_rows.range(first_row..first_row + row_count as u32) {
            visible_rows.set_bit((row - first_row) as usize, false);
        }
        self.retain_rows(&visible_rows.finish());
    }

    /// `passing_rows` has one bit per selected row.
    fn retain_rows(&mut self, passing_rows: &BooleanBuffer) {
        self.selected_row_count = count_set_bits(passing_rows);
        if self.selected_row_count == passing_rows.len() {
            return;
        }
        self.expansion.retain_rows(passing_rows);
        let indices =
            (self.selected_row_count <= MAX_SPARSE_ROW_COUNT).then(|| list_set_bits(passing_rows));
        for stored in self.columns.iter_mut().flat_map(|column| &mut column.selected_stored) {
            *stored = match &indices {
                Some(indices) => stored.take_values(indices),
                None => stored.filter_values(passing_rows),
            };
        }
        self.selection = match (&self.selection, indices) {
            (&Selection::Vector(index, None), Some(indices)) => Selection::Rows(
                map_values(&indices, move |row| (index * VECTOR_SIZE) as u32 + row).into(),
            ),
            (&Selection::Vector(index, None), None) => {
                Selection::Vector(index, Some(passing_rows.clone()))
            }
            (Selection::Vector(index, Some(bits)), _) => {
                Selection::Vector(*index, Some(expand_bits(passing_rows, bits)))
            }
            (Selection::Rows(rows), _) => Selection::Rows(filter_values(rows, passing_rows).into()),
        };
        self.clear_selected_values();
    }

    fn clear_selected_values(&mut self) {
        self.lookups.fill_with(LookupState::default);
        self.columns.iter_mut().for_each(|column| column.selected_values = None);
    }

    /// Reads the selected rows of a stored column: its codes if it has a dictionary.
    fn read_selected(&mut self, index: usize) -> SqlResult<IntegerVector> {
        if let Some(selected) = &self.columns[index].selected_stored {
            return Ok(selected.clone());
        }
        let selected = self.read_stored(index)?;
        Ok(self.columns[index].selected_stored.insert(selected).clone())
    }

    fn read_stored(&mut self, index: usize) -> SqlResult<IntegerVector> {
        let (selection, selected_count) = (self.selection.clone(), self.get_row_count());
        let (Some(column), Some(cursor)) = (self.scan.get_column(index), self.open_cursor(index))
        else {
            return Ok(IntegerVector::repeat_value(None, selected_count));
        };
        let max_code = column.get_dictionary().map(|dictionary| {
            (dictionary.get_entry_count() + usize::from(column.get_null_count() > 0))
                .saturating_sub(1) as u32
        });
        let (vector_index, selection) = match (selection, max_code) {
            (Selection::Vector(index, bits), _) => (index, bits),
            (Selection::Rows(rows), Some(max_code)) => {
                return Ok(IntegerVector::from_offsets(cursor.take_codes(&rows)?, 0, 1, max_code));
            }
            (Selection::Rows(rows), None) => {
                return IntegerVector::from_array(&cursor.take_distinct_rows(&rows)?);
            }
        };
        if let Some(max_code) = max_code {
            return Ok(IntegerVector::from_offsets(self.read_offsets(index)?, 0, 1, max_code));
        }
        let Some(OffsetFrame { base, step, max_offset }) = column.get_vector_frame(vector_index)
        else {
            let values = IntegerVector::from_array(&cursor.read_array(vector_index)?)?;
            return Ok(selection.map(|rows| values.filter_values(&rows)).unwrap_or(values));
        };
        let select_nulls = |nulls: NullBuffer| {
            selection.map(|rows| filter_bits(nulls.inner(), &rows).into()).unwrap_or(nulls)
        };
        let nulls = cursor.read_validity(vector_index)?.map(select_nulls);
        Ok(IntegerVector::from_offsets(self.read_offsets(index)?, base, step, max_offset)
            .with_nulls(nulls))
    }

    /// Returns `None` for a column that the segment lacks.
    fn open_cursor(&mut self, index: usize) -> Option<&mut ColumnCursor> {
        let column = self.scan.get_column(index)?;
        let open_cursor = || match self.fills_cache {
            true => column.open_scan_cursor(self.scan.vector_indices.len()),
            false => column.open_single_pass_cursor(self.scan.vector_indices.len()),
        };
        Some(self.columns[index].cursor.get_or_insert_with(open_cursor))
    }
}
