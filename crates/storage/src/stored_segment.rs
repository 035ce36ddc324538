//! A column segment together with its commits and its row flags.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, new_null_array};
use bytes::Bytes;
use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_segment::{Segment, SegmentSchema, SegmentWriter};
use rumordb_types::array::{build_array, read_value};
use rumordb_types::error::build_corruption_error;
use rumordb_types::{
    ColumnDefinition, ColumnId, ColumnType, SqlError, SqlResult, TableSchema, Value,
};
use serde::{Deserialize, Serialize};

use crate::commit_index::{CommitIndex, CommitIndexDescriptor};
use crate::derived_files::SegmentIndexFiles;
use crate::files::{Blob, FileId, FileRange, FileStore};
use crate::operation::{Key, Provenance, Row, measure_heap_size};

/// The size of byte strings at which rows continue in another array, which holds at most 2 GiB.
const MAX_ARRAY_BYTE_COUNT: usize = 16 << 20;
/// The size of the values that [`StoredSegment::read_first_rows`] returns.
const MAX_READ_BYTE_COUNT: usize = 8 << 20;

/// What the rows of a segment are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum SegmentKind {
    /// Operations that have a row. Unless it is masked, that is the current row of its key.
    Inserted,
    /// Rows that replay computed. They are not operations, and have no commits.
    Resolved,
    /// Operations that scans never read: updates, deletions, and inserts that were masked.
    History,
    /// The summaries of keys (`summary`), with a schema of their own. They have no commits.
    Summaries,
}

/// Sets of rows of a segment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RowFlags {
    /// Rows that are not the current row of their key.
    pub masked: Arc<RoaringBitmap>,
    /// Resolved operations whose key has several operations, or one without a row.
    pub replayed: Arc<RoaringBitmap>,
    /// Includes an operation of each key that has a conflict.
    pub conflicting: Arc<RoaringBitmap>,
    /// Operations that the stored row and summary of their key do not yet reflect. The manifest
    /// holds them apart from the flags of its first version.
    #[serde(skip)]
    pub pending: Arc<RoaringBitmap>,
    /// The pending operations of deferred keys.
    #[serde(skip)]
    pub deferred: Arc<RoaringBitmap>,
}

/// What the manifest holds of a segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SegmentDescriptor {
    pub kind: SegmentKind,
    pub schema: Arc<TableSchema>,
    pub data: Blob,
    pub commits: CommitIndexDescriptor,
    pub flags: RowFlags,
    pub digest: Option<u128>,
}

#[derive(Clone, Debug)]
pub(crate) struct StoredSegment {
    /// Unique in this process. It stays the same when the flags or the location change.
    pub id: u64,
    pub kind: SegmentKind,
    /// The table as the writers of these rows knew it.
    pub schema: Arc<TableSchema>,
    pub data: Arc<Segment>,
    pub commits: Arc<CommitIndex>,
    pub flags: RowFlags,
    /// The sum of the hashes of all operations, once it is computed.
    pub digest: Arc<OnceLock<u128>>,
    pub location: Blob,
    /// Where the log holds the bytes of a block that is still in memory.
    pub log_copy: Option<FileRange>,
    /// When the newest row arrived, in microseconds since the Unix epoch; 0 if before this process.
    pub arrival_time: u64,
}

impl SegmentKind {
    /// Returns whether scans read the unmasked rows of such a segment.
    pub fn has_rows(self) -> bool {
        matches!(self, Self::Inserted | Self::Resolved)
    }
}

impl SegmentDescriptor {
    /// Describes a new segment in memory, none of whose rows has been replayed.
    pub fn new(
        kind: SegmentKind,
        schema: Arc<TableSchema>,
        data: Bytes,
        commits: CommitIndexDescriptor,
    ) -> Self {
        let (data, flags) = (Blob::Memory(data), RowFlags::default());
        Self { kind, schema, data, commits, flags, digest: None }
    }

    /// Moves the commit index to `file`, behind the data, and synchronizes the file.
    pub fn finish_file(
        &mut self,
        id: FileId,
        file: &dyn rumordb_filesystem::File,
    ) -> SqlResult<()> {
        let data_length = file.get_length()?;
        self.data = Blob::File(FileRange { file: id, bytes: 0..data_length });
        if let Blob::Memory(commits) = &self.commits.blob {
            file.write_all_at(commits, data_length)?;
            let bytes = data_length..data_length + commits.len() as u64;
            self.commits.blob = Blob::File(FileRange { file: id, bytes });
        }
        Ok(file.sync_data()?)
    }
}

impl StoredSegment {
    pub fn open(descriptor: SegmentDescriptor, files: &FileStore) -> SqlResult<Self> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let SegmentDescriptor { kind, schema, data: location, commits, flags, digest } = descriptor;
        let data = match &location {
            Blob::Memory(bytes) => Segment::open_bytes(bytes.clone())?,
            Blob::File(FileRange { file, bytes }) => {
                Segment::open_file_range(files.open_file(*file)?, bytes.clone(), &files.page_cache)?
            }
        };
        if let Some(FileId::Segment(segment_number)) = location.get_file() {
            let files = files.derived_files.clone();
            data.set_index_files(SegmentIndexFiles { files, segment_number });
        }
        let flagged_rows = [&flags.masked, &flags.replayed, &flags.conflicting, &flags.pending];
        if flagged_rows.iter().any(|rows| rows.max() >= Some(data.get_row_count() as u32))
            || commits.get_byte_count() > u32::MAX.into()
        {
            return Err(build_corruption_error("a segment", "its flags or commits are outside it"));
        }
        Ok(Self {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            kind,
            schema,
            data: Arc::new(data),
            commits: Arc::new(CommitIndex::open(commits, files)?),
            flags,
            digest: Arc::new(digest.map(OnceLock::from).unwrap_or_default()),
            location,
            log_copy: None,
            arrival_time: 0,
        })
    }

    pub fn build_descriptor(&self) -> SegmentDescriptor {
        SegmentDescriptor {
            kind: self.kind,
            schema: self.schema.clone(),
            data: self.location.clone(),
            commits: self.commits.descriptor.clone(),
            flags: self.flags.clone(),
            digest: self.digest.get().copied(),
        }
    }

    pub fn get_row_count(&self) -> u32 {
        self.data.get_row_count() as u32
    }

    /// Returns the size of the rows and of the commit index.
    pub fn get_byte_count(&self) -> u64 {
        self.data.get_byte_count() + self.commits.get_byte_count()
    }

    pub fn count_current_rows(&self) -> u64 {
        if self.kind.has_rows() {
            u64::from(self.get_row_count()) - self.flags.masked.len()
        } else {
            0
        }
    }

    pub fn is_fully_masked(&self) -> bool {
        self.flags.masked.len() == u64::from(self.get_row_count())
    }

    /// Returns whether the segment has pending operations that are not deferred.
    pub fn needs_resolution(&self) -> bool {
        self.flags.pending.len() > self.flags.deferred.len()
    }

    pub fn list_all_rows(&self) -> RoaringBitmap {
        let mut rows = RoaringBitmap::new();
        rows.insert_range(0..self.get_row_count());
        rows
    }

    pub fn has_operations(&self) -> bool {
        matches!(self.kind, SegmentKind::Inserted | SegmentKind::History)
    }

    /// Returns whether this is a block whose only durable copy is in the log.
    pub fn is_in_log(&self) -> bool {
        self.find_log_number().is_some()
    }

    /// Returns the number of that log.
    pub fn find_log_number(&self) -> Option<u64> {
        match self.log_copy.as_ref().map(|copy| copy.file).or(self.location.get_file())? {
            FileId::Log(number) => Some(number),
            FileId::Segment(_) | FileId::LogCopy(_) => None,
        }
    }

    /// Returns the rows at the strictly ascending `row_indices`, with the columns of `schema`.
    pub fn read_rows(&self, schema: &TableSchema, row_indices: &[u32]) -> SqlResult<Vec<Row>> {
        self.read_columns(schema.columns.iter(), row_indices, usize::MAX)
    }

    /// Does the same for a prefix of `row_indices` whose rows take a few megabytes, at least one.
    pub fn read_first_rows(
        &self,
        schema: &TableSchema,
        row_indices: &[u32],
    ) -> SqlResult<Vec<Row>> {
        let max_count = MAX_READ_BYTE_COUNT.div_ceil(size_of::<Value>() * schema.columns.len());
        let row_indices = &row_indices[..row_indices.len().min(max_count)];
        self.read_columns(schema.columns.iter(), row_indices, MAX_READ_BYTE_COUNT)
    }

    /// Returns the provenance of each of the ascending `row_indices`; none for resolved rows.
    pub fn read_provenances(&self, row_indices: &[u32]) -> SqlResult<Vec<Provenance>> {
        if self.has_operations() {
            self.commits.read_provenances(row_indices)
        } else {
            Ok(Vec::new())
        }
    }

    /// Returns the keys of the rows at the strictly ascending `row_indices`.
    pub fn read_keys(&self, row_indices: &[u32]) -> SqlResult<Vec<Key>> {
        let columns = self.schema.primary_key.iter().map(|&index| &self.schema.columns[index]);
        self.read_columns(columns, row_indices, usize::MAX)
    }

    /// Returns fewer rows once the texts and byte strings of those that it has read exceed `byte_limit`.
    pub fn read_columns<'a>(
        &self,
        columns: impl ExactSizeIterator<Item = &'a ColumnDefinition>,
        row_indices: &[u32],
        byte_limit: usize,
    ) -> SqlResult<Vec<Vec<Value>>> {
        let mut rows = row_indices.iter().map(|_| Vec::with_capacity(columns.len())).collect_vec();
        let mut byte_count = 0;
        for definition in columns {
            let Some(column) = self.data.get_column(definition.id) else {
                rows.iter_mut().for_each(|row| row.push(definition.missing_value.clone()));
                continue;
            };
            let mut read_count = 0;
            let result = column.visit_rows(&row_indices[..rows.len()], |array| {
                for (index, row) in (0..array.len()).zip(rows.iter_mut().skip(read_count)) {
                    let value = read_value(&array, index)?;
                    byte_count += measure_heap_size(&value);
                    row.push(value);
                }
                read_count += array.len();
                while byte_count > byte_limit && rows.len() > 1 {
                    byte_count -= rows.pop().iter().flatten().map(measure_heap_size).sum::<usize>();
                }
                // Only an error ends the visit early.
                if read_count > rows.len() {
                    Err(SqlError::internal("all rows are read"))
                } else {
                    Ok(())
                }
            });
            if read_count < rows.len() {
                result?;
            }
        }
        Ok(rows)
    }
}

pub(crate) fn list_key_columns(schema: &TableSchema) -> Vec<(ColumnId, ColumnType)> {
    let columns = schema.primary_key.iter().map(|&index| &schema.columns[index]);
    columns.map(|column| (column.id, column.column_type)).collect()
}

/// Builds one array for each of `columns` from `rows`, which have one value for each.
pub(crate) fn convert_to_arrays(
    columns: &[(ColumnId, ColumnType)],
    rows: &[impl AsRef<[Value]>],
) -> SqlResult<Vec<ArrayRef>> {
    let build_column = |(index, &(_, column_type))| {
        build_array(column_type, rows.iter().map(|row| -> &Value { &row.as_ref()[index] }))
    };
    columns.iter().enumerate().map(build_column).collect()
}

/// Returns the bytes of a segment with `rows`, which have the columns of `schema`.
pub(crate) fn encode_rows(schema: &TableSchema, rows: &[impl AsRef<[Value]>]) -> SqlResult<Bytes> {
    let schema = SegmentSchema::from(schema);
    encode_in_parts(schema.clone(), rows, |rows| convert_to_arrays(&schema.columns, rows))
}

/// Does the same for rows that have `keys`, and NULL in all other columns.
pub(crate) fn encode_keys(schema: &TableSchema, keys: &[&[Value]]) -> SqlResult<Bytes> {
    encode_in_parts(SegmentSchema::from(schema), keys, |keys| {
        let key_arrays = convert_to_arrays(&list_key_columns(schema), keys)?;
        let build_column = |(index, column): (usize, &ColumnDefinition)| match schema
            .primary_key
            .iter()
            .position(|&key_index| key_index == index)
        {
            Some(position) => key_arrays[position].clone(),
            None => new_null_array(&column.column_type.to_arrow(), keys.len()),
        };
        Ok(schema.columns.iter().enumerate().map(build_column).collect())
    })
}

fn encode_in_parts<T: AsRef<[Value]>>(
    schema: SegmentSchema,
    rows: &[T],
    build_arrays: impl Fn(&[T]) -> SqlResult<Vec<ArrayRef>>,
) -> SqlResult<Bytes> {
    let mut writer = SegmentWriter::for_memory(schema);
    let (mut start, mut byte_count) = (0, 0);
    for (index, row) in rows.iter().enumerate() {
        byte_count += row.as_ref().iter().map(measure_heap_size).sum::<usize>();
        if byte_count >= MAX_ARRAY_BYTE_COUNT || index + 1 == rows.len() {
            writer.append_rows(&build_arrays(&rows[start..=index])?)?;
            (start, byte_count) = (index + 1, 0);
        }
    }
    writer.finish_block()
}
