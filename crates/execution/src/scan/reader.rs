//! Reads some vectors of one segment. Each filter shortens a list of row indices, so a column is
//! decoded only for the rows that are still selected.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use rumordb_kernels::{filter_values, take_bits};
use rumordb_segment::{ColumnCursor, VECTOR_SIZE};
use rumordb_storage::SnapshotPart;
use rumordb_types::{SqlResult, TableSchema};

use super::filter::{Filter, SegmentFilters};
use crate::batch::build_batch;

/// An optional filter that keeps more of the rows costs more than it saves.
const MAX_USEFUL_FRACTION: f64 = 0.7;
/// The calls for which an optional filter is skipped after it kept most rows.
const FILTER_SKIP_COUNT: usize = 15;
const MAX_BATCH_SIZE: usize = 4 << 20;
/// A batch of values that are longer than their column's mean is divided if it exceeds this size.
const MAX_MEASURED_BATCH_SIZE: usize = 2 * MAX_BATCH_SIZE;

/// What a scan does with each row.
#[derive(Clone, Debug)]
pub struct ScanProgram {
    pub table: Arc<TableSchema>,
    pub projection: Vec<usize>,
    pub output_schema: SchemaRef,
    pub filters: Vec<Filter>,
}

pub struct SegmentReader<'a> {
    program: &'a ScanProgram,
    part: &'a SnapshotPart,
    filters: &'a SegmentFilters,
    /// The number of vectors that all threads of the scan read from the segment.
    vector_count: usize,
    /// By table column; opened on first use.
    cursors: Vec<Option<ColumnCursor>>,
    /// In the order of evaluation. The filters that cannot fail lead, the most selective first.
    steps: Vec<FilterStep>,
}

#[derive(Default)]
struct FilterStep {
    filter_index: usize,
    /// Of the rows that it last tested.
    kept_fraction: f64,
    skip_count: usize,
}

impl<'a> SegmentReader<'a> {
    pub fn new(
        program: &'a ScanProgram,
        part: &'a SnapshotPart,
        filters: &'a SegmentFilters,
        vector_count: usize,
    ) -> Self {
        let cursors = program.table.columns.iter().map(|_| None).collect();
        let steps = (0..filters.0.len())
            .map(|filter_index| FilterStep { filter_index, ..FilterStep::default() });
        Self { program, part, filters, vector_count, cursors, steps: steps.collect() }
    }

    /// Returns the rows of the vectors with the ascending `vector_indices` that the snapshot includes.
    pub fn list_rows(&self, vector_indices: &[usize]) -> Vec<u32> {
        let mut rows = Vec::with_capacity(vector_indices.len() * VECTOR_SIZE);
        for start in vector_indices.iter().map(|index| index * VECTOR_SIZE) {
            let mut range =
                start as u32..self.part.segment.get_row_count().min(start + VECTOR_SIZE) as u32;
            if let Some(excluded_rows) = &self.part.excluded_rows {
                for row in excluded_rows.range(range.clone()) {
                    rows.extend(std::mem::replace(&mut range.start, row + 1)..row);
                }
            }
            rows.extend(range);
        }
        rows
    }

    /// Returns those of the ascending `rows` that pass the filters.
    pub fn filter_rows(&mut self, mut rows: Vec<u32>) -> SqlResult<Vec<u32>> {
        let filters = self.filters;
        for position in 0..self.steps.len() {
            let (step, row_count) = (&mut self.steps[position], rows.len());
            if step.skip_count > 0 || rows.is_empty() {
                step.skip_count = step.skip_count.saturating_sub(1);
                continue;
            }
            let (filter, codes) = &filters.0[step.filter_index];
            let columns = if codes.is_some() { &[] } else { &filter.columns[..] };
            let batch_row_count = self.choose_batch_row_count(columns, 2 * VECTOR_SIZE)?;
            let batches = self.split_into_batches(columns, &rows, batch_row_count)?;
            rows = select_rows(&batches, |rows| match codes {
                Some(codes) => {
                    let cursor = self.open_cursor(filter.columns[0]).expect("it has a dictionary");
                    Ok(take_bits(codes, &cursor.take_codes(rows)?))
                }
                None => filter.test_rows(self.read_columns(&filter.columns, rows)?, rows.len()),
            })?;
            let step = &mut self.steps[position];
            step.kept_fraction = rows.len() as f64 / row_count as f64;
            if filter.is_optional() && step.kept_fraction > MAX_USEFUL_FRACTION {
                step.skip_count = FILTER_SKIP_COUNT;
            }
        }
        self.steps[..filters.count_infallible()]
            .sort_by(|left, right| left.kept_fraction.total_cmp(&right.kept_fraction));
        Ok(rows)
    }

    /// Returns the number of rows, at most `limit`, whose `columns` have at most [`MAX_BATCH_SIZE`] bytes on average.
    pub fn choose_batch_row_count(&self, columns: &[usize], limit: usize) -> SqlResult<usize> {
        let mut row_size = 1;
        for &column in columns {
            let column = self.part.segment.get_column(self.program.table.columns[column].id);
            if let Some(column) = column.filter(|column| !column.has_integer_values()) {
                row_size +=
                    column.read_statistics()?.byte_count as usize / column.get_row_count().max(1);
            }
        }
        Ok((MAX_BATCH_SIZE / row_size).clamp(1, limit))
    }

    /// Divides the ascending `rows` into batches of about `row_count`, and of fewer where `columns`
    /// have long values.
    pub fn split_into_batches<'r>(
        &mut self,
        columns: &[usize],
        rows: &'r [u32],
        row_count: usize,
    ) -> SqlResult<Vec<&'r [u32]>> {
        let mut batches = Vec::new();
        for rows in split_rows(rows, row_count) {
            let mut size = 0;
            for &column in columns.iter().filter(|_| rows.len() > 1) {
                size += self
                    .open_cursor(column)
                    .map_or(Ok(0), |cursor| cursor.measure_long_values(rows))?;
            }
            if size <= MAX_MEASURED_BATCH_SIZE {
                batches.push(rows);
                continue;
            }
            let row_count = (rows.len() * MAX_BATCH_SIZE / size).clamp(1, VECTOR_SIZE - 1);
            batches.extend(self.split_into_batches(columns, rows, row_count)?);
        }
        Ok(batches)
    }

    /// Returns the output for the ascending `rows`.
    pub fn read_batch(&mut self, rows: &[u32]) -> SqlResult<RecordBatch> {
        build_batch(
            &self.program.output_schema,
            self.read_columns(&self.program.projection, rows)?,
            rows.len(),
        )
    }

    /// A column that the segment predates is NULL.
    pub fn read_columns(&mut self, columns: &[usize], rows: &[u32]) -> SqlResult<Vec<ArrayRef>> {
        let table = &self.program.table;
        let read_column = |&column: &usize| match self.open_cursor(column) {
            Some(cursor) => cursor.take_distinct_rows(rows),
            None => Ok(new_null_array(&table.columns[column].column_type.to_arrow(), rows.len())),
        };
        columns.iter().map(read_column).try_collect()
    }

    fn open_cursor(&mut self, column: usize) -> Option<&mut ColumnCursor> {
        if self.cursors[column].is_none() {
            let stored_column =
                self.part.segment.get_column(self.program.table.columns[column].id)?;
            self.cursors[column] = Some(stored_column.open_scan_cursor(self.vector_count));
        }
        self.cursors[column].as_mut()
    }
}

/// Divides the ascending `rows` into batches of about `row_count`. Large ones end with a vector.
fn split_rows(mut rows: &[u32], row_count: usize) -> impl Iterator<Item = &[u32]> {
    std::iter::from_fn(move || {
        if row_count < VECTOR_SIZE && row_count < rows.len() {
            return rows.split_off(..row_count);
        }
        let last_vector = *rows.get(row_count - 1).or(rows.last())? as usize / VECTOR_SIZE;
        rows.split_off(..rows.partition_point(|&row| row as usize / VECTOR_SIZE <= last_vector))
    })
}

fn select_rows(
    batches: &[&[u32]],
    mut test_rows: impl FnMut(&[u32]) -> SqlResult<BooleanBuffer>,
) -> SqlResult<Vec<u32>> {
    let mut selected_rows = Vec::with_capacity(batches.iter().map(|rows| rows.len()).sum());
    for rows in batches {
        selected_rows.extend_from_slice(&filter_values(rows, &test_rows(rows)?));
    }
    Ok(selected_rows)
}
