//! Sums the slopes of the rows with covered keys, by key and group.
//!
//! The scan of a segment only lists those rows (`slope_rows`). The rows of frequent keys are then added to a
//! matrix that the members of a partial aggregate share (`slope_matrix`), unless that would be mostly empty.
//! A counting sort turns the other rows into a table of their segment, and all tables are merged at the end.

use arrow::buffer::BooleanBuffer;
use datafusion::execution::memory_pool::MemoryReservation;
use itertools::Itertools;
use rumordb_kernels::{GroupKey, GroupTable, Groups, IntegerVector, map_values};
use rumordb_segment::VECTOR_SIZE;
use rumordb_types::SqlResult;

use super::covered_keys::{KeyFinder, KeyList};
use super::slope_matrix::{MAX_ELEMENT_COUNT, SlopeMatrix};
use super::slope_merge::merge_tables;
use super::slope_rows::SlopeRows;
use super::slope_table::{PageStorage, SlopeTable, SlopeWriter};
use crate::scan::{SegmentScan, VectorReader};

/// The usual limit of the temporary memory of a [`SlopeCollector`] with one affine result.
pub(super) const SLOPE_BYTES_PER_ROW: usize = 24;
/// An upper estimate of the size of a [`SlopeTable`].
pub(super) const TABLE_BYTES_PER_ROW: usize = 6;
/// Sorting a row costs about as much as this many elements of a matrix.
const MATRIX_ELEMENTS_PER_ROW: usize = 8;

/// What the slopes of the members of one partial aggregate have in common.
#[derive(Clone, PartialEq)]
pub(super) struct SlopeLayout {
    pub frequent_keys: KeyList,
    /// Whether the other keys get slopes too.
    pub covers_all_keys: bool,
    pub group_key_count: usize,
    /// The number of affine results.
    pub result_count: usize,
}

/// Lists the rows of one segment.
pub(super) struct SlopeCollector {
    layout: SlopeLayout,
    /// Each is `None` if it would have no key.
    frequent_rows: Option<(KeyFinder, SlopeRows)>,
    other_rows: Option<(KeyFinder, SlopeRows)>,
}

/// The slopes of some segments, before their groups are those of a partial aggregate.
pub(super) struct PendingSlopes {
    pub layout: SlopeLayout,
    /// The rows for the matrix, until it is known whether the segment is the first member.
    rows: Option<(SlopeRows, MemoryReservation)>,
    matrix: Option<SlopeMatrix>,
    matrix_reservation: MemoryReservation,
    tables: Vec<(SlopeTable, GroupTable)>,
    table_reservation: MemoryReservation,
    /// For each of `tables`.
    storage: PageStorage,
}

impl SlopeCollector {
    /// Returns a collector for the keys in the stored column of `scan` with `column_index`. Without
    /// `has_other_keys`, all of them are frequent.
    pub fn new(
        layout: SlopeLayout,
        scan: &SegmentScan,
        column_index: usize,
        has_other_keys: bool,
    ) -> SqlResult<Self> {
        let create_rows = |keys| SlopeRows::new(keys, layout.group_key_count, layout.result_count);
        let (mut frequent_rows, mut other_rows) = (None, None);
        if !layout.frequent_keys.is_empty() {
            let finder = KeyFinder::new(&layout.frequent_keys, scan, column_index)?;
            frequent_rows = Some((finder, create_rows(layout.frequent_keys.clone())));
        }
        if layout.covers_all_keys && has_other_keys {
            let (keys, finder) = KeyFinder::for_all_keys(scan, column_index)?;
            other_rows = Some((finder, create_rows(keys)));
        }
        Ok(Self { layout, frequent_rows, other_rows })
    }

    /// Returns whether [`Self::add_rows`] can have an effect.
    pub fn has_keys(&self) -> bool {
        self.frequent_rows.is_some() || self.other_rows.is_some()
    }

    /// Adds the `slopes` of the selected rows of `reader`, whose groups have `keys`. Fails if one
    /// exceeds 64 bits.
    pub fn add_rows(
        &mut self,
        reader: &mut VectorReader,
        keys: &[GroupKey],
        slopes: &[IntegerVector],
    ) -> SqlResult<()> {
        let candidates = slopes.iter().map(find_nonzero_rows).reduce(|one, other| &one | &other);
        let Some(mut candidates) = candidates else { return Ok(()) };
        for (finder, rows) in self.frequent_rows.iter_mut().chain(&mut self.other_rows) {
            let (mask, key_indices) = finder.find_keys(reader, &candidates)?;
            rows.add_rows(&mask, key_indices, keys, slopes)?;
            candidates = &candidates ^ &mask;
        }
        Ok(())
    }

    /// Returns the memory that it has, and that [`Self::finish_slopes`] may need.
    pub fn get_byte_count(&self) -> usize {
        let lists = self.frequent_rows.iter().chain(&self.other_rows);
        lists.map(|(finder, rows)| finder.get_byte_count() + rows.get_byte_count()).sum()
    }

    /// Takes the memory of the result from `reservation`, which must cover [`Self::get_byte_count`].
    /// `storage` is for each table that lasts until [`PendingSlopes::finish_table`].
    pub fn finish_slopes(
        self,
        reservation: &MemoryReservation,
        storage: PageStorage,
    ) -> SqlResult<PendingSlopes> {
        let split_memory = |size: usize| reservation.split(size.min(reservation.size()));
        let is_dense = |rows: &mut SlopeRows| {
            let element_count = rows.groups.get_group_count() * rows.keys.len() * rows.result_count;
            element_count <= MAX_ELEMENT_COUNT.min(MATRIX_ELEMENTS_PER_ROW * rows.row_count)
        };
        let [mut frequent_rows, other_rows] =
            [self.frequent_rows, self.other_rows].map(|list| list.map(|(_, rows)| rows));
        let dense_rows = frequent_rows.take_if(is_dense);
        let lists = frequent_rows.into_iter().chain(other_rows);
        let tables: Vec<_> = lists.map(|rows| rows.sort_rows(storage.clone())).try_collect()?;
        let rows_reservation = dense_rows.as_ref().map(|rows| split_memory(rows.get_byte_count()));
        Ok(PendingSlopes {
            layout: self.layout,
            rows: dense_rows.zip(rows_reservation),
            matrix: None,
            matrix_reservation: reservation.new_empty(),
            table_reservation: split_memory(tables.iter().map(measure_table).sum()),
            tables,
            storage,
        })
    }
}

impl PendingSlopes {
    /// Adds `other`, which has one segment and the same layout.
    pub fn append_slopes(&mut self, other: Self) -> SqlResult<()> {
        self.table_reservation.grow(other.table_reservation.free());
        self.tables.extend(other.tables);
        self.rows.take().into_iter().chain(other.rows).try_for_each(|rows| self.add_rows(rows))
    }

    /// Adds `rows` to the matrix, or to `tables` if the matrix would become too large.
    fn add_rows(&mut self, (rows, reservation): (SlopeRows, MemoryReservation)) -> SqlResult<()> {
        let SlopeLayout { frequent_keys, group_key_count, result_count, .. } = &self.layout;
        let matrix = (self.matrix).get_or_insert_with(|| {
            SlopeMatrix::new(frequent_keys.clone(), *group_key_count, *result_count)
        });
        let ids =
            assign_ids(&mut matrix.groups, &rows.groups.read_keys(), rows.groups.get_group_count());
        // The capacity of its vector doubles.
        let byte_count = 2 * matrix.count_elements() * size_of::<i64>();
        if matrix.count_elements() <= MAX_ELEMENT_COUNT
            && self.matrix_reservation.try_resize(byte_count).is_ok()
        {
            return matrix.add_rows(rows, &ids);
        }
        let table = rows.sort_rows(self.storage.clone())?;
        self.table_reservation.grow(measure_table(&table).min(reservation.free()));
        self.tables.push(table);
        Ok(())
    }

    /// Returns the table by the indices of `base`, which has the groups of the same rows once each.
    pub async fn finish_table(
        mut self,
        base: &Groups,
        storage: PageStorage,
    ) -> SqlResult<SlopeTable> {
        self.rows.take().into_iter().try_for_each(|rows| self.add_rows(rows))?;
        let mut base_groups = GroupTable::new(base.keys.len());
        let base_keys = base.keys.iter().map(|key| key.values.clone()).collect_vec();
        let mut base_indices = vec![0; base.group_count];
        for (id, index) in
            assign_ids(&mut base_groups, &base_keys, base.group_count).into_iter().zip(0..)
        {
            base_indices[id as usize] = index;
        }
        let mut find_base_indices = |groups: &GroupTable| {
            let ids = assign_ids(&mut base_groups, &groups.read_keys(), groups.get_group_count());
            // A group that `base` lacks has no row, and so no entry.
            map_values(&ids, |id| base_indices.get(id as usize).copied().unwrap_or(u32::MAX))
        };
        let SlopeLayout { frequent_keys, covers_all_keys, result_count, .. } = &self.layout;
        let create_writer = |storage| {
            let covered_hashes = (!covers_all_keys).then(|| frequent_keys.to_vec());
            SlopeWriter::new(covered_hashes, *result_count, base.group_count, storage)
        };
        let tables = self.tables.iter().map(|(table, groups)| (table, find_base_indices(groups)));
        let mut tables = tables.collect_vec();
        let matrix_table;
        if let Some(matrix) = self.matrix.take() {
            let indices = find_base_indices(&matrix.groups);
            if tables.is_empty() {
                return matrix.write_table(&indices, create_writer(storage)).await;
            }
            matrix_table =
                matrix.write_table(&indices, create_writer(self.storage.clone())).await?;
            tables.push((&matrix_table, (0..base.group_count as u32).collect()));
        }
        merge_tables(&tables, create_writer(storage)).await
    }
}

fn measure_table((table, groups): &(SlopeTable, GroupTable)) -> usize {
    table.get_byte_count() + groups.get_byte_count()
}

fn find_nonzero_rows(values: &IntegerVector) -> BooleanBuffer {
    match values.get_bounds().min > 0 && values.get_nulls().is_none() {
        true => BooleanBuffer::new_set(values.get_length()),
        false => values.find_true_rows(),
    }
}

/// Returns the id in `table` of each of `group_count` groups with `keys`.
fn assign_ids(table: &mut GroupTable, keys: &[IntegerVector], group_count: usize) -> Vec<u32> {
    let assign_slice = |start| {
        let length = VECTOR_SIZE.min(group_count - start);
        let slices = keys.iter().map(|key| key.slice_values(start, length)).collect_vec();
        table.assign_ids(length, &slices)
    };
    (0..group_count).step_by(VECTOR_SIZE).flat_map(assign_slice).collect()
}
