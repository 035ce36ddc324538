//! Copies the few rows that a selective scan needs into one small segment.
//!
//! A scan pays for each segment that it reads: it evaluates expressions on dictionaries, and builds a
//! lookup table as large as the dictionary of each join key. If the conditions leave few rows, this
//! module finds them first, by comparing stored codes. The scan then reads one segment in memory, whose
//! dictionaries hold only the values of those rows. It still evaluates all its filters on them.

use std::sync::Arc;

use datafusion::common::runtime::SpawnedTask;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::future::try_join_all;
use itertools::Itertools;
use rumordb_segment::{Segment, SegmentSchema, SegmentWriter, VECTOR_SIZE};
use rumordb_storage::{SnapshotPart, TableSnapshot};
use rumordb_types::hash::hash_value;
use rumordb_types::{SqlResult, TableSchema};

use super::ScanPruner;
use super::indexing::{SEARCHES_PER_BUILD, index_searched_column, record_search};
use super::pruning::list_vectors;
use crate::runtime::{TimeSlice, convert_join_error};
use crate::{Executor, TaskEnvironment};

/// Copying and joining a row costs about as much as scanning this many.
const SCANNED_ROWS_PER_COPIED_ROW: usize = 64;
/// This many rows are copied, however few the scan would read.
const MIN_ROW_LIMIT: usize = 2048;
const MAX_ROW_LIMIT: usize = 1 << 17;
/// A smaller snapshot is scanned as it is.
const MIN_STORED_ROW_COUNT: usize = 4 * VECTOR_SIZE;
/// Without an equality, the rows of at most this many vectors are tested.
const MAX_TESTED_VECTOR_COUNT: usize = 16;
/// The search of a segment with more vectors and no index is a task of its own.
const MAX_INLINE_VECTOR_COUNT: usize = 256;
/// The temporary memory for each copied value, beside the bytes of a text.
const BYTES_PER_VALUE: usize = 32;

/// The rows of a part that may match, or `None` if they are too many, and the examined row count.
type PartSelection = (Option<Vec<u32>>, usize);

/// The result of a search in a snapshot.
pub(super) struct FoundRows<'a> {
    /// Parts of the snapshot, each with ascending rows.
    pub sources: Vec<(&'a SnapshotPart, Vec<u32>)>,
    pub row_count: usize,
    pub examined_row_count: usize,
}

impl FoundRows<'_> {
    /// Returns a snapshot with `columns` of these rows, unless they do not fit in memory.
    pub async fn copy_rows(
        &self,
        table: &TableSchema,
        columns: &[usize],
        environment: &TaskEnvironment,
    ) -> SqlResult<Option<TableSnapshot>> {
        let selected = copy_rows(table, columns, &self.sources, environment).await?;
        if selected.is_some() {
            // The scan counts the copied rows.
            let row_count = self.examined_row_count.saturating_sub(self.row_count);
            environment.add_rows_scanned(row_count as u64);
        }
        Ok(selected)
    }

    /// Returns the index in the searched `snapshot` and the vector index of each vector with any of these rows.
    pub fn list_vectors(&self, snapshot: &TableSnapshot) -> Vec<(usize, usize)> {
        let mut vectors = Vec::new();
        for (part, rows) in &self.sources {
            let part_index = snapshot.parts.iter().position(|other| std::ptr::eq(other, *part));
            let part_index = part_index.expect("each source is a part of the snapshot");
            vectors.extend(list_vectors(rows).map(|index| (part_index, index)));
        }
        vectors
    }
}

impl ScanPruner {
    /// Returns a snapshot of at most one segment, with `columns` of at least the matching rows of
    /// `snapshot`. Returns `None` if those rows are too many, or too large.
    pub async fn select_few_rows(
        self: &Arc<Self>,
        table: &TableSchema,
        columns: &[usize],
        snapshot: &TableSnapshot,
        environment: &TaskEnvironment,
    ) -> SqlResult<Option<TableSnapshot>> {
        match self.find_few_rows(table, snapshot, environment).await? {
            Some(found) => found.copy_rows(table, columns, environment).await,
            None => Ok(None),
        }
    }

    /// Finds at least the matching rows of `snapshot`, unless they are too many.
    pub(super) async fn find_few_rows<'a>(
        self: &Arc<Self>,
        table: &TableSchema,
        snapshot: &'a TableSnapshot,
        environment: &TaskEnvironment,
    ) -> SqlResult<Option<FoundRows<'a>>> {
        let parts = &snapshot.parts;
        let stored_row_count: usize = parts.iter().map(|part| part.segment.get_row_count()).sum();
        if !self.has_constraints() || stored_row_count < MIN_STORED_ROW_COUNT {
            return Ok(None);
        }
        let mut searches =
            parts.iter().map(|part| (part, self.select_vectors(&part.segment))).collect_vec();
        searches.retain(|(_, vector_indices)| !vector_indices.is_empty());
        let count_vectors = |is_counted: &dyn Fn(&Segment) -> bool| -> usize {
            let counted = searches.iter().filter(|(part, _)| is_counted(&part.segment));
            counted.map(|(_, vector_indices)| vector_indices.len()).sum()
        };
        let key_hashes = self.list_key_hashes(table, &table.primary_key).map(Arc::from);
        let is_tested = |segment: &Segment| self.find_searchable_column(segment).is_none();
        if key_hashes.is_none() && count_vectors(&is_tested) > MAX_TESTED_VECTOR_COUNT {
            return Ok(None);
        }
        let row_limit = (count_vectors(&|_| true) * VECTOR_SIZE / SCANNED_ROWS_PER_COPIED_ROW)
            .clamp(MIN_ROW_LIMIT, MAX_ROW_LIMIT);
        let selections = self.search_parts(&searches, key_hashes.clone(), row_limit).await?;
        if key_hashes.is_none() {
            self.record_searches(table, &searches, &selections, environment.get_executor());
        }
        let examined_row_count: usize = selections.iter().map(|(_, count)| count).sum();
        let rows = selections.into_iter().map(|(rows, _)| rows).collect::<Option<Vec<_>>>();
        let count_rows = |rows: &Vec<Vec<u32>>| rows.iter().map(Vec::len).sum::<usize>();
        let Some(rows) = rows.filter(|rows| count_rows(rows) <= row_limit) else { return Ok(None) };
        let row_count = count_rows(&rows);
        let sources = searches.iter().map(|(part, _)| *part).zip(rows);
        let sources = sources.filter(|(_, rows)| !rows.is_empty()).collect();
        Ok(Some(FoundRows { sources, row_count, examined_row_count }))
    }

    /// Starts to build the indexes that `searches`, which had `selections` as results, have paid for.
    fn record_searches(
        &self,
        table: &TableSchema,
        searches: &[(&SnapshotPart, Vec<usize>)],
        selections: &[PartSelection],
        executor: &Arc<Executor>,
    ) {
        let costs =
            searches.iter().zip(selections).filter_map(|(search, (rows, examined_count))| {
                let (id, column, _) = self.choose_searched_column(&search.0.segment)?;
                index_searched_column(executor, column, SEARCHES_PER_BUILD);
                // A segment whose dictionary lacks the values, or in which too many rows match, needs no index.
                let is_paid = rows.is_some() && (*examined_count > 0 || column.has_index());
                Some((id, usize::from(is_paid) * search.1.len() * VECTOR_SIZE))
            });
        for (id, row_count) in costs.into_grouping_map().sum() {
            record_search(executor, (table.id, id), row_count);
        }
    }

    async fn search_parts(
        self: &Arc<Self>,
        searches: &[(&SnapshotPart, Vec<usize>)],
        key_hashes: Option<Arc<[u64]>>,
        row_limit: usize,
    ) -> SqlResult<Vec<PartSelection>> {
        let search_part = |(part, vector_indices): &(&SnapshotPart, Vec<usize>)| {
            let is_inline = vector_indices.len() <= MAX_INLINE_VECTOR_COUNT
                || key_hashes.is_some()
                || self
                    .find_searchable_column(&part.segment)
                    .is_some_and(|(column, _)| column.has_index());
            let (pruner, part, vector_indices) =
                (self.clone(), SnapshotPart::clone(part), vector_indices.clone());
            let key_hashes = key_hashes.clone();
            let search = move || {
                pruner.search_part(&part, &vector_indices, key_hashes.as_deref(), row_limit)
            };
            async move {
                match is_inline {
                    true => search(),
                    false => SpawnedTask::spawn(async move { search() })
                        .await
                        .map_err(convert_join_error)?,
                }
            }
        };
        try_join_all(searches.iter().map(search_part).collect_vec()).await
    }

    fn search_part(
        &self,
        SnapshotPart { segment, excluded_rows }: &SnapshotPart,
        vector_indices: &[usize],
        key_hashes: Option<&[u64]>,
        row_limit: usize,
    ) -> SqlResult<PartSelection> {
        let (mut rows, examined_row_count) = match self.find_searchable_column(segment) {
            _ if let Some(hashes) = key_hashes => {
                let candidates = segment.find_key_candidates(hashes)?.into_iter();
                (candidates.map(|found| found.row_index).sorted_unstable().dedup().collect(), 0)
            }
            Some((column, values)) => {
                let hashes = values.iter().map(hash_value).sorted_unstable().dedup().collect_vec();
                let is_too_many = |found_count, examined_count| {
                    found_count
                        > row_limit
                            .min(MIN_ROW_LIMIT + 2 * examined_count / SCANNED_ROWS_PER_COPIED_ROW)
                };
                let result = column.search_rows(&hashes, vector_indices, is_too_many)?;
                let Some(rows) = result.rows else { return Ok((None, 0)) };
                (rows, result.examined_row_count)
            }
            None => {
                let list_rows = |index: &usize| {
                    let start = index * VECTOR_SIZE;
                    start as u32..segment.get_row_count().min(start + VECTOR_SIZE) as u32
                };
                let rows = vector_indices.iter().flat_map(list_rows).collect_vec();
                let row_count = rows.len();
                (rows, row_count)
            }
        };
        self.retain_rows_in_ranges(segment, &mut rows)?;
        if let Some(excluded_rows) = excluded_rows {
            rows.retain(|&row| !excluded_rows.contains(row));
        }
        Ok((Some(rows), examined_row_count))
    }
}

/// Returns `columns` of the ascending rows of each of `sources`, unless they do not fit in memory.
async fn copy_rows(
    table: &TableSchema,
    columns: &[usize],
    sources: &[(&SnapshotPart, Vec<u32>)],
    environment: &TaskEnvironment,
) -> SqlResult<Option<TableSnapshot>> {
    /// The largest copy, which is not reserved while the scan reads it.
    const MAX_LONG_VALUE_SIZE: usize = 1 << 20;
    if sources.is_empty() {
        return Ok(Some(TableSnapshot::default()));
    }
    let columns = columns.iter().map(|&index| &table.columns[index]);
    let columns = columns.map(|column| (column.id, column.column_type)).collect_vec();
    let (mut value_count, mut long_value_size) = (0, 0);
    for ((id, _), (SnapshotPart { segment, .. }, rows)) in columns.iter().cartesian_product(sources)
    {
        value_count += rows.len();
        if let Some(column) = segment.get_column(*id).filter(|column| column.may_have_long_values())
        {
            long_value_size += column.open_cursor().measure_long_values(rows)?;
        }
    }
    let reservation = MemoryConsumer::new("selected rows").register(environment.get_memory_pool());
    if long_value_size > MAX_LONG_VALUE_SIZE
        || reservation.try_grow(value_count * BYTES_PER_VALUE + long_value_size).is_err()
    {
        return Ok(None);
    }
    let schema = SegmentSchema { columns: columns.clone(), key_columns: Vec::new() };
    let (mut writer, mut time_slice) = (SegmentWriter::for_block(schema), TimeSlice::start());
    for (id, column_type) in columns {
        for (SnapshotPart { segment, .. }, rows) in sources {
            let vector_count = list_vectors(rows).count();
            writer.append_array(&match segment.get_column(id) {
                Some(column) => column.open_scan_cursor(vector_count).take_distinct_rows(rows)?,
                None => arrow::array::new_null_array(&column_type.to_arrow(), rows.len()),
            })?;
            time_slice.yield_if_expired().await;
        }
        writer.finish_column()?;
    }
    let segment = Arc::new(writer.finish_in_memory()?);
    Ok(Some(TableSnapshot { parts: vec![SnapshotPart { segment, excluded_rows: None }] }))
}
