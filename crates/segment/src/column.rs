//! One column of an open segment.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock, Weak};

use arrow::array::Array;
use rumordb_types::{ColumnType, SqlResult, Value};

use crate::footer::{ColumnDescriptor, Encoding, read_serialized_page};
use crate::page::PageSource;
use crate::physical::has_integer_values;
use crate::statistics::StatisticsBuilder;
use crate::vector_pages::{VectorPages, prefetch_uncached_groups};
use crate::{
    ColumnCursor, ColumnStatistics, Dictionary, DictionaryCodes, OffsetFrame, VECTOR_SIZE,
};

/// A column of a segment. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Column(Arc<ColumnState>);

/// A reference to a column that does not keep its segment open.
#[derive(Debug)]
pub(crate) struct WeakColumn(Weak<ColumnState>);

impl WeakColumn {
    pub fn upgrade_column(&self) -> Option<Column> {
        self.0.upgrade().map(Column)
    }
}

#[derive(Debug)]
struct ColumnState {
    source: Arc<PageSource>,
    column_index: usize,
    column_type: ColumnType,
    row_count: usize,
    descriptor: ColumnDescriptor,
    dictionary: Option<Dictionary>,
    statistics: OnceLock<ColumnStatistics>,
    /// The rows that searches have examined for lack of an index.
    searched_row_count: AtomicUsize,
}

impl Column {
    pub(crate) fn new(
        source: &Arc<PageSource>,
        column_index: usize,
        column_type: ColumnType,
        row_count: usize,
        descriptor: ColumnDescriptor,
    ) -> Self {
        let dictionary = match &descriptor.encoding {
            Encoding::Codes { entry_count, entries, .. } => Some(Dictionary {
                source: Arc::clone(source),
                column_index,
                column_type,
                entry_count: *entry_count,
                pages: entries.clone(),
            }),
            _ => None,
        };
        let (source, statistics) = (Arc::clone(source), OnceLock::new());
        Self(Arc::new(ColumnState {
            source,
            column_index,
            column_type,
            row_count,
            descriptor,
            dictionary,
            statistics,
            searched_row_count: AtomicUsize::new(0),
        }))
    }

    /// Returns the SQL type.
    pub fn get_type(&self) -> ColumnType {
        self.0.column_type
    }

    /// Returns the number of rows, NULLs included.
    pub fn get_row_count(&self) -> usize {
        self.0.row_count
    }

    /// Returns the number of NULLs.
    pub fn get_null_count(&self) -> usize {
        self.0.descriptor.null_count
    }

    /// Returns a lower and an upper bound of the values. None if all are NULL, and for floats,
    /// intervals and long text.
    pub fn get_bounds(&self) -> Option<&(Value, Value)> {
        self.0.descriptor.bounds.as_ref()
    }

    /// Returns true for booleans, integers, dates, times, timestamps and NUMERIC up to precision 18.
    pub fn has_integer_values(&self) -> bool {
        has_integer_values(self.0.column_type)
    }

    /// Returns the lowest and the highest value of one vector. None if all are NULL, or without
    /// [`Self::has_integer_values`].
    pub fn get_vector_bounds(&self, vector_index: usize) -> Option<(i64, i64)> {
        let vector = self.get_encoding().get_vectors().get(vector_index)?;
        let has_values = usize::from(vector.null_count) < self.get_vector_rows(vector_index).len();
        (has_values && self.has_integer_values()).then(|| (vector.minimum, vector.get_maximum()))
    }

    /// Keeps those of `vector_indices` whose [`Self::get_vector_bounds`] overlap `low..=high`.
    pub fn retain_vectors_in_range(&self, vector_indices: &mut Vec<usize>, low: i64, high: i64) {
        let (vectors, row_count) = (self.get_encoding().get_vectors(), self.get_row_count());
        vector_indices.retain(|&index| {
            vectors.get(index).is_some_and(|vector| {
                vector.minimum <= high
                    && vector.get_maximum() >= low
                    && usize::from(vector.null_count)
                        < VECTOR_SIZE.min(row_count - index * VECTOR_SIZE)
            })
        });
    }

    /// Returns the meaning of the offsets of one vector. None for a dictionary column, for offsets
    /// over 32 bits, and without [`Self::has_integer_values`].
    pub fn get_vector_frame(&self, vector_index: usize) -> Option<OffsetFrame> {
        (self.has_integer_values() && self.get_dictionary().is_none()).then_some(())?;
        let vector = self.get_encoding().get_vectors().get(vector_index)?;
        let max_offset = vector.max_offset.try_into().ok()?;
        Some(OffsetFrame { base: vector.minimum, step: vector.step, max_offset })
    }

    /// Returns the number of NULLs in one vector. None for byte strings without a dictionary.
    pub fn get_vector_null_count(&self, vector_index: usize) -> Option<usize> {
        Some(self.get_encoding().get_vectors().get(vector_index)?.null_count.into())
    }

    /// Returns the statistics, which stay in memory after their first use.
    pub fn read_statistics(&self) -> SqlResult<&ColumnStatistics> {
        if let Some(statistics) = self.0.statistics.get() {
            return Ok(statistics);
        }
        let statistics = match self.0.descriptor.statistics {
            Some(location) => read_serialized_page(&self.0.source, location)?,
            None => self.compute_statistics()?,
        };
        Ok(self.0.statistics.get_or_init(|| statistics))
    }

    /// Returns the stored dictionary. Repeated texts, byte strings and UUIDs have one, and so do
    /// repeated integers that are neither clustered nor within a range of 256.
    pub fn get_dictionary(&self) -> Option<&Dictionary> {
        self.0.dictionary.as_ref()
    }

    /// Returns a dictionary and the codes of all rows, whatever the encoding.
    pub fn build_dictionary(&self) -> SqlResult<DictionaryCodes> {
        let mut cursor = self.open_cursor();
        let Some(dictionary) = self.get_dictionary() else {
            return DictionaryCodes::from_array(&cursor.read_rows(0..self.0.row_count)?);
        };
        let mut codes = vec![0; self.0.row_count];
        for (vector_index, vector_codes) in codes.chunks_mut(VECTOR_SIZE).enumerate() {
            cursor.read_codes(vector_index, vector_codes)?;
        }
        Ok(DictionaryCodes {
            hashes: dictionary.read_hashes()?,
            values: dictionary.read_values()?,
            codes,
        })
    }

    /// Returns a reader of this column. This reads nothing.
    pub fn open_cursor(&self) -> ColumnCursor {
        ColumnCursor::new(self.clone(), VectorPages::Uncached)
    }

    /// Like [`Self::open_cursor`], for a query that reads `vector_count` vectors. Unless they are
    /// few, their pages stay in the page cache.
    pub fn open_scan_cursor(&self, vector_count: usize) -> ColumnCursor {
        ColumnCursor::new(self.clone(), VectorPages::for_scan(self, vector_count, true))
    }

    /// Like [`Self::open_scan_cursor`], but adds no page to the page cache.
    pub fn open_single_pass_cursor(&self, vector_count: usize) -> ColumnCursor {
        ColumnCursor::new(self.clone(), VectorPages::for_scan(self, vector_count, false))
    }

    /// Starts to read the packed pages of `vector_indices` from the device, except the cached ones.
    pub fn prefetch_vectors(&self, vector_indices: Range<usize>) {
        prefetch_uncached_groups(self, vector_indices);
    }

    /// Returns a hash of the locations and the checksums of all pages, which is equal in each process.
    pub fn compute_digest(&self) -> u64 {
        let description = (self.0.column_type, self.0.row_count, self.get_encoding());
        let mut bytes = Vec::new();
        postcard::to_extend(&description, &mut bytes).expect("a footer is stored in this encoding");
        rumordb_types::hash::hash_bytes(&bytes)
    }

    pub(crate) fn downgrade_column(&self) -> WeakColumn {
        WeakColumn(Arc::downgrade(&self.0))
    }

    pub(crate) fn get_index(&self) -> usize {
        self.0.column_index
    }

    pub(crate) fn get_searched_row_count(&self) -> &AtomicUsize {
        &self.0.searched_row_count
    }

    pub(crate) fn get_source(&self) -> &Arc<PageSource> {
        &self.0.source
    }

    pub(crate) fn get_encoding(&self) -> &Encoding {
        &self.0.descriptor.encoding
    }

    /// Returns the size of the values in Arrow arrays.
    pub(crate) fn get_value_byte_count(&self) -> u64 {
        self.0.descriptor.value_byte_count
    }

    /// Returns the rows of a vector, which are none after the last vector.
    pub(crate) fn get_vector_rows(&self, vector_index: usize) -> Range<usize> {
        let start = vector_index.saturating_mul(VECTOR_SIZE).min(self.0.row_count);
        start..(start + VECTOR_SIZE).min(self.0.row_count)
    }

    fn compute_statistics(&self) -> SqlResult<ColumnStatistics> {
        let dictionary = self.build_dictionary()?;
        let mut builder = StatisticsBuilder::default();
        builder.add_codes(&dictionary.hashes, &dictionary.codes);
        let bounds = self.get_bounds().cloned();
        builder.add_extent(dictionary.values.len(), self.get_value_byte_count(), bounds);
        Ok(builder.finish_statistics(self.0.row_count, self.get_null_count()))
    }
}
