//! Which columns of its rows a query has shown to its client.

use std::sync::Arc;

use rumordb_types::hash::hash_value;
use rumordb_types::{ColumnDefinition, ColumnId, TableSchema, Value};

use crate::Row;

/// What the client has learned of one column of the rows that a query has returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exposure {
    /// The result has only aggregates of other columns.
    None,
    /// The result has other columns of the row.
    Row,
    /// The result may have the value.
    Possible,
    /// The result has the value.
    Certain,
}

/// The columns of one table in the result of a query.
pub struct SelectedValues {
    pub(super) schema: Arc<TableSchema>,
    /// In the order of the columns of `schema`.
    exposures: Box<[Exposure]>,
    /// The exposure of a column that is added later.
    default_exposure: Exposure,
    /// The hash of each value in the row of a lookup. Empty if the lookup has found no row.
    value_hashes: Option<Box<[u32]>>,
    /// Whether a write has read them, so that they are no source of any other value.
    pub(super) is_input_of_write: bool,
}

impl SelectedValues {
    /// Returns the values of a scan. `columns` has indices in `schema`, and all other columns have `default_exposure`.
    pub fn new(
        schema: Arc<TableSchema>,
        default_exposure: Exposure,
        columns: impl IntoIterator<Item = (usize, Exposure)>,
    ) -> Self {
        let mut exposures: Box<[_]> = vec![default_exposure; schema.columns.len()].into();
        for (index, exposure) in columns {
            exposures[index] = exposures[index].max(exposure);
        }
        Self { schema, exposures, default_exposure, value_hashes: None, is_input_of_write: false }
    }

    /// Returns the values of a write whose `RETURNING` clause may show the columns with `indices`.
    pub fn from_write(schema: Arc<TableSchema>, indices: impl Iterator<Item = usize>) -> Self {
        let columns = indices.map(|index| (index, Exposure::Possible));
        Self { is_input_of_write: true, ..Self::new(schema, Exposure::None, columns) }
    }

    /// Returns the values of a lookup that has found `row`, and has returned the columns with `indices`.
    pub fn from_lookup(schema: Arc<TableSchema>, indices: &[usize], row: Option<&Row>) -> Self {
        // The absence of a row is the value of all its columns.
        let default_exposure = if row.is_some() { Exposure::Row } else { Exposure::Certain };
        let columns = indices.iter().chain(&schema.primary_key);
        let columns = columns.map(|&index| (index, Exposure::Certain));
        let value_hashes = Some(row.into_iter().flatten().map(compute_hash).collect());
        Self { value_hashes, ..Self::new(schema.clone(), default_exposure, columns) }
    }

    /// Returns the exposure of `column`, which may belong to a later definition or a copy of the table.
    pub(super) fn get_exposure(&self, column: &ColumnDefinition) -> Exposure {
        match (self.find_index(column), self.default_exposure) {
            (Some(index), _) => self.exposures[index],
            // A rename and a copy together change both the name and the id of a selected column.
            (None, Exposure::None | Exposure::Row)
                if self.exposures.iter().any(|&found| found >= Exposure::Possible) =>
            {
                Exposure::Possible
            }
            (None, exposure) => exposure,
        }
    }

    /// Returns whether the query has certainly shown the column `id` of the rows that it has returned.
    pub(super) fn has_shown_column(&self, id: ColumnId) -> bool {
        self.schema
            .find_column_by_id(id)
            .is_none_or(|index| self.exposures[index] == Exposure::Certain)
    }

    /// Returns whether the query has returned rows, and not only aggregates.
    pub(super) fn has_rows(&self) -> bool {
        self.default_exposure >= Exposure::Row
    }

    /// Returns whether the query has certainly shown each column that `earlier` may have shown.
    pub(super) fn covers_columns(&self, earlier: &Self) -> bool {
        self.has_rows()
            && (self.pair_exposures(earlier))
                .all(|(own, other)| own == Exposure::Certain || other < Exposure::Possible)
    }

    /// Returns whether the query may have shown each column that `other` may have.
    pub(super) fn includes_columns(&self, other: &Self) -> bool {
        self.pair_exposures(other).all(|(own, other)| own >= other.min(Exposure::Possible))
    }

    /// Returns values that may have shown each column which `self` or `other` may have.
    pub(super) fn merge_columns(&self, other: &Self) -> Self {
        let is_known = |column| self.find_index(column).is_some();
        let default_exposure = match other.schema.columns.iter().all(is_known) {
            true => self.default_exposure.max(other.default_exposure).min(Exposure::Possible),
            false => Exposure::Possible,
        };
        let exposures = other.pair_exposures(self);
        let exposures = exposures.map(|(left, right)| left.max(right).min(Exposure::Possible));
        Self::new(self.schema.clone(), default_exposure, exposures.enumerate())
    }

    /// Returns values that may have shown the same columns, and certainly none.
    pub(super) fn remove_certainty(&self) -> Self {
        self.merge_columns(self)
    }

    /// Iterates over the columns of `other`, each with its exposure in `self` and that in `other`.
    fn pair_exposures(&self, other: &Self) -> impl Iterator<Item = (Exposure, Exposure)> {
        let is_same_schema = Arc::ptr_eq(&self.schema, &other.schema);
        let columns = other.schema.columns.iter().zip(&other.exposures).enumerate();
        columns.map(move |(index, (column, &exposure))| {
            let own =
                if is_same_schema { self.exposures[index] } else { self.get_exposure(column) };
            (own, exposure)
        })
    }

    /// Returns whether a lookup has found a row, or `None` for a scan.
    pub(super) fn has_found_row(&self) -> Option<bool> {
        Some(!self.value_hashes.as_ref()?.is_empty())
    }

    /// Returns whether the row of a lookup had `value` in `column`.
    pub(super) fn has_value(&self, column: &ColumnDefinition, value: &Value) -> bool {
        match self.value_hashes.as_ref().zip(self.find_index(column)) {
            Some((hashes, index)) => hashes.get(index) == Some(&compute_hash(value)),
            None => *value == column.missing_value,
        }
    }

    /// Returns the size in memory, with the headers of three allocations.
    pub(super) fn measure_size(&self) -> usize {
        let hash_size = self.value_hashes.as_deref().map_or(0, size_of_val);
        size_of::<Self>() + self.exposures.len() + hash_size + 48
    }

    fn find_index(&self, column: &ColumnDefinition) -> Option<usize> {
        (self.schema.find_column_by_id(column.id))
            .or_else(|| self.schema.find_column_by_name(&column.name))
    }
}

/// Only the upper half of the hash of an integer depends on all its bits.
fn compute_hash(value: &Value) -> u32 {
    (hash_value(value) >> 32) as u32
}
