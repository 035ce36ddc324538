//! An open segment.

use std::any::TypeId;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, new_null_array};
use bytes::Bytes;
use parking_lot::Mutex;
use rumordb_filesystem::File;
use rumordb_types::hash::hash_bytes;
use rumordb_types::{ColumnId, ColumnType, SqlError, SqlResult, TableSchema};
use serde::{Deserialize, Serialize};

use crate::cache::{CacheKey, Cacheable};
use crate::footer::Footer;
use crate::key_index::KeyIndex;
use crate::page::PageSource;
use crate::{
    Column, ColumnCursor, IndexFiles, KeyEntries, KeyMatch, KeyProbe, PageCache, VECTOR_SIZE,
};

/// The columns and the key of a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentSchema {
    /// The columns, in the order in which they are written.
    pub columns: Vec<(ColumnId, ColumnType)>,
    /// The indexed columns, in key order. Empty for no index. Several rows may have the same key.
    pub key_columns: Vec<ColumnId>,
}

impl SegmentSchema {
    /// Returns the index of the column with `id`.
    pub fn find_column(&self, id: ColumnId) -> Option<usize> {
        self.columns.iter().position(|column| column.0 == id)
    }
}

impl From<&TableSchema> for SegmentSchema {
    fn from(table: &TableSchema) -> Self {
        Self {
            columns: table.columns.iter().map(|column| (column.id, column.column_type)).collect(),
            key_columns: table.primary_key.iter().map(|&index| table.columns[index].id).collect(),
        }
    }
}

/// An immutable list of rows, in a file or in memory.
#[derive(Debug)]
pub struct Segment {
    source: Arc<PageSource>,
    schema: SegmentSchema,
    row_count: usize,
    columns: Vec<Column>,
    key_index: Arc<KeyIndex>,
    has_repeated_key_hashes: bool,
    metadata: Bytes,
    /// The latest result of [`Self::add_missing_columns`].
    pub(crate) extension: Mutex<Option<Arc<Segment>>>,
}

impl Segment {
    /// Opens the segment that fills `file`. This reads only the footer.
    pub fn open_file(file: Arc<dyn File>, cache: &Arc<PageCache>) -> SqlResult<Self> {
        let length = file.get_length()?;
        Self::open_file_range(file, 0..length, cache)
    }

    /// Opens a segment that occupies `byte_range` of a larger file.
    pub fn open_file_range(
        file: Arc<dyn File>,
        byte_range: Range<u64>,
        cache: &Arc<PageCache>,
    ) -> SqlResult<Self> {
        Self::open_source(PageSource::for_file(file, byte_range, Some(Arc::clone(cache))))
    }

    /// Lets the columns have indexes, which are in `files`. Only the first call has an effect.
    pub fn set_index_files(&self, files: impl IndexFiles + 'static) {
        self.source.index_files.get_or_init(|| Box::new(files));
    }

    /// Opens a segment in memory.
    pub fn open_bytes(bytes: Bytes) -> SqlResult<Self> {
        Self::open_source(PageSource::for_bytes(bytes))
    }

    fn open_source(source: PageSource) -> SqlResult<Self> {
        let source = Arc::new(source);
        let footer = Footer::read_footer(&source)?;
        Ok(Self::new(source, footer))
    }

    pub(crate) fn new(source: Arc<PageSource>, footer: Footer) -> Self {
        let Footer { schema, row_count, columns, key_index, has_repeated_key_hashes, metadata } =
            footer;
        let columns: Vec<Column> = (columns.into_iter().zip(&schema.columns).enumerate())
            .map(|(index, (descriptor, &(_, column_type)))| {
                Column::new(&source, index, column_type, row_count, descriptor)
            })
            .collect();
        let key_columns = schema.key_columns.iter().filter_map(|&id| schema.find_column(id));
        let key_columns = key_columns.map(|index| columns[index].clone()).collect();
        let key_index = KeyIndex::new(Arc::clone(&source), row_count, key_columns, key_index);
        Self {
            source,
            schema,
            row_count,
            columns,
            key_index: Arc::new(key_index),
            has_repeated_key_hashes,
            metadata,
            extension: Mutex::default(),
        }
    }

    /// Returns a segment for scans that also has the columns of `other`, with as many rows.
    pub(crate) fn concatenate_columns(&self, other: &Self) -> Self {
        let mut schema = self.schema.clone();
        schema.columns.extend(&other.schema.columns);
        Self {
            source: self.source.clone(),
            schema,
            columns: [&self.columns[..], &other.columns].concat(),
            key_index: self.key_index.clone(),
            metadata: self.metadata.clone(),
            extension: Mutex::default(),
            ..*self
        }
    }

    /// Reads the footer and all pages again, without the cache, and fails if any is damaged.
    pub fn verify_pages(&self) -> SqlResult<()> {
        let copy = Self::open_source(self.source.bypass_cache());
        let result = copy.and_then(|copy| copy.read_all_pages());
        result.inspect_err(|_| self.source.record_read_failure())
    }

    fn read_all_pages(&self) -> SqlResult<()> {
        for column in &self.columns {
            column.read_statistics()?;
            if let Some(dictionary) = column.get_dictionary() {
                dictionary.encode_hash_slice(0..=u64::MAX, &mut Vec::new())?;
            }
            column.visit_all_rows(|_| Ok(()))?;
        }
        if !self.schema.key_columns.is_empty() {
            self.key_index.verify_pages()?;
        }
        Ok(())
    }

    /// Returns an id that is unique within this process, for use as a cache key.
    pub fn get_id(&self) -> u64 {
        self.source.id
    }

    /// Returns a hash of the stored columns, which is equal in each process.
    pub fn compute_digest(&self) -> u64 {
        *self.source.digest.get_or_init(|| {
            let columns = self.schema.columns.iter().zip(&self.columns);
            let stored = columns.filter(|(_, column)| column.get_source().id == self.source.id);
            let words = stored.flat_map(|((id, _), column)| [id.0, column.compute_digest()]);
            hash_bytes(&Vec::from_iter(words.flat_map(u64::to_le_bytes)))
        })
    }

    /// Returns an index of `column` that a reader derives from this segment and possibly others.
    /// The page cache keeps one of each type until this segment is dropped. If it has none, or one
    /// that fails `is_current`, the result is that of `build`.
    pub fn load_index<T: Cacheable>(
        &self,
        column: ColumnId,
        is_current: impl Fn(&T) -> SqlResult<bool>,
        build: impl Fn() -> SqlResult<T>,
    ) -> SqlResult<Arc<T>> {
        let key = CacheKey::Index { column, kind: TypeId::of::<T>() };
        loop {
            let mut is_new = false;
            let index = self.source.get_or_load(key, || build().inspect(|_| is_new = true))?;
            if is_new || is_current(&index)? {
                return Ok(index);
            }
            self.source.cache.iter().for_each(|cache| cache.remove_entry(self.source.id, key));
        }
    }

    /// Returns the columns and the key.
    pub fn get_schema(&self) -> &SegmentSchema {
        &self.schema
    }

    /// Returns the number of rows.
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the number of vectors in each column.
    pub fn get_vector_count(&self) -> usize {
        self.row_count.div_ceil(VECTOR_SIZE)
    }

    /// Returns the length of the encoded segment.
    pub fn get_byte_count(&self) -> u64 {
        self.source.length
    }

    /// Returns the approximate size of all values in Arrow arrays.
    pub fn get_value_byte_count(&self) -> u64 {
        self.columns.iter().map(Column::get_value_byte_count).fold(0, u64::saturating_add)
    }

    /// Returns the bytes that the writer attached.
    pub fn get_metadata(&self) -> &Bytes {
        &self.metadata
    }

    /// Returns the encoded segment. Its pages are verified only when they are decoded.
    pub fn read_bytes(&self) -> SqlResult<Bytes> {
        self.source.read_bytes(0, self.source.length as usize)
    }

    /// Returns the column with `id`.
    pub fn get_column(&self, id: ColumnId) -> Option<&Column> {
        self.schema.find_column(id).map(|index| &self.columns[index])
    }

    /// Returns `rows` of `columns`. A column that the segment lacks reads as NULL.
    pub fn read_rows(
        &self,
        columns: &[(ColumnId, ColumnType)],
        rows: Range<usize>,
    ) -> SqlResult<Vec<ArrayRef>> {
        self.read_columns(columns, rows.len(), |cursor| cursor.read_rows(rows.clone()))
    }

    /// Returns the rows at `row_indices`, which may be in any order and may repeat. A column that
    /// the segment lacks reads as NULL.
    pub fn take_rows(
        &self,
        columns: &[(ColumnId, ColumnType)],
        row_indices: &[u32],
    ) -> SqlResult<Vec<ArrayRef>> {
        self.read_columns(columns, row_indices.len(), |cursor| cursor.take_rows(row_indices))
    }

    /// Returns the rows whose key equals a key of `probe`, in no particular order. Keys are compared
    /// by representation, as `Value`s are.
    pub fn find_keys(&self, probe: &KeyProbe) -> SqlResult<Vec<KeyMatch>> {
        self.get_key_index()?.find_keys(probe)
    }

    /// Returns the rows whose `hash_key` is in `hashes`, in any order. For a key of one integer
    /// column these are exactly the rows with those keys.
    pub fn find_key_candidates(&self, hashes: &[u64]) -> SqlResult<Vec<KeyMatch>> {
        self.get_key_index()?.find_candidates(hashes)
    }

    /// Returns the whole key index, through the page cache.
    pub fn read_key_index(&self) -> SqlResult<Arc<KeyEntries>> {
        self.get_key_index()?.read_entries()
    }

    /// Returns false if all rows have different key hashes, and therefore different keys.
    pub fn has_repeated_key_hashes(&self) -> bool {
        self.has_repeated_key_hashes
    }

    pub(crate) fn get_key_index(&self) -> SqlResult<&Arc<KeyIndex>> {
        if self.schema.key_columns.is_empty() {
            return Err(SqlError::internal("the segment has no key index"));
        }
        Ok(&self.key_index)
    }

    fn read_columns(
        &self,
        columns: &[(ColumnId, ColumnType)],
        row_count: usize,
        read: impl Fn(&mut ColumnCursor) -> SqlResult<ArrayRef>,
    ) -> SqlResult<Vec<ArrayRef>> {
        let read_column = |&(id, expected_type): &(ColumnId, ColumnType)| match self.get_column(id)
        {
            None => Ok(new_null_array(&expected_type.to_arrow(), row_count)),
            Some(column) => {
                check_data_type(id, &column.get_type().to_arrow(), expected_type)?;
                read(&mut column.open_cursor())
            }
        };
        columns.iter().map(read_column).collect()
    }
}

/// Returns an error unless `actual` is the Arrow type of `expected`.
pub fn check_data_type(
    id: ColumnId,
    actual: &arrow::datatypes::DataType,
    expected: ColumnType,
) -> SqlResult<()> {
    if *actual == expected.to_arrow() {
        return Ok(());
    }
    Err(SqlError::internal(format!("column {id} has Arrow type {actual}, expected {expected}")))
}
