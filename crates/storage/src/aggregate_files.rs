//! The derived files in which queries keep aggregates of the rows of one partition.
//!
//! They can hold values of any table. So their names have the number of erasures that those values reflect,
//! and they are removed once the replica holds another.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use rumordb_filesystem::File;
use rumordb_types::{PartitionId, SqlError, SqlResult, SqlState};

use crate::derived_files::{DerivedFileId, DerivedFiles};
use crate::files::convert_read_error;
use crate::storage::Storage;

const BUFFER_LENGTH: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct AggregateFileId {
    partition: PartitionId,
    erasure_count: usize,
    number: u64,
    /// Whether the file has slopes, to which the file of a view refers.
    has_slopes: bool,
}

/// The name of such a file, which need not exist. It holds no file descriptor.
#[derive(Clone, Debug)]
pub struct AggregateFile {
    files: Arc<DerivedFiles>,
    id: AggregateFileId,
}

/// Reads or writes `remaining` of a file in order.
struct FileCursor {
    file: Arc<dyn File>,
    remaining: Range<u64>,
}

impl AggregateFileId {
    pub fn format_name(self) -> String {
        let Self { partition, erasure_count, number, has_slopes } = self;
        let extension = if has_slopes { "slopes" } else { "view" };
        format!("{}-{erasure_count}-{number:016x}.{extension}", partition.0)
    }

    pub fn parse_name(name: &str) -> Option<Self> {
        let (stem, extension) = name.split_once('.')?;
        let mut fields = stem.split('-');
        Some(Self {
            partition: PartitionId(fields.next()?.parse().ok()?),
            erasure_count: fields.next()?.parse().ok()?,
            number: u64::from_str_radix(fields.next()?, 16).ok()?,
            has_slopes: extension == "slopes",
        })
    }
}

impl AggregateFile {
    /// Returns the partition whose rows it aggregates.
    pub fn get_partition(&self) -> PartitionId {
        self.id.partition
    }

    /// Returns the number of erasures in the cuts of its contents.
    pub fn get_erasure_count(&self) -> usize {
        self.id.erasure_count
    }

    /// Returns the name in the directory.
    pub fn format_name(&self) -> String {
        self.id.format_name()
    }

    /// Returns the slope file with `number` of the same partition and erasures.
    pub fn open_slopes(&self, number: u64) -> Self {
        Self {
            files: self.files.clone(),
            id: AggregateFileId { number, has_slopes: true, ..self.id },
        }
    }

    /// Returns whether the complete file exists, without I/O.
    pub fn exists(&self) -> bool {
        self.files.has_file(DerivedFileId::Aggregate(self.id))
    }

    /// Fills `output` from `offset`, without verification.
    pub fn read_bytes(&self, output: &mut [u8], offset: u64) -> SqlResult<()> {
        let result = self.open_file()?.read_exact_at(output, offset);
        result.map_err(|error| convert_read_error("a derived file", error))
    }

    /// Starts to read `range` from the device.
    pub fn prefetch_range(&self, range: Range<u64>) {
        self.open_file().into_iter().for_each(|file| file.prefetch_range(range.clone()));
    }

    /// Returns a reader from `offset` to the end, without verification.
    pub fn open_reader(&self, offset: u64) -> SqlResult<impl Read + use<>> {
        let file = self.open_file()?;
        Ok(BufReader::new(FileCursor { remaining: offset..file.get_length()?, file }))
    }

    fn open_file(&self) -> SqlResult<Arc<dyn File>> {
        self.files.open_file(DerivedFileId::Aggregate(self.id))
    }
}

impl Storage {
    /// Returns the file of the view with `number`, whose cuts hold `erasure_count` erasures.
    pub fn open_view_file(
        &self,
        partition: PartitionId,
        erasure_count: usize,
        number: u64,
    ) -> AggregateFile {
        let id = AggregateFileId { partition, erasure_count, number, has_slopes: false };
        AggregateFile { files: self.files.derived_files.clone(), id }
    }

    /// Returns the existing files of views.
    pub fn list_view_files(&self) -> Vec<AggregateFile> {
        let files = &self.files.derived_files;
        let open_file = |id| match id {
            DerivedFileId::Aggregate(id) if !id.has_slopes => {
                Some(AggregateFile { files: files.clone(), id })
            }
            _ => None,
        };
        files.list_files().into_iter().filter_map(open_file).collect()
    }

    /// Fails unless the replica of `file` holds exactly its erasures, and has removed their values.
    pub fn check_aggregate_file(&self, file: &AggregateFile) -> SqlResult<()> {
        let replica = self.get_replica(file.id.partition)?;
        if replica.erasures.list_commits(&replica.vector).count() == file.id.erasure_count
            && replica.erasures.list_unfinished_commits(&replica.vector).next().is_none()
        {
            return Ok(());
        }
        let message = format!("partition {} has a running or later erasure", file.id.partition);
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message))
    }

    /// Creates or replaces `file` durably with the output of `write`, which has about `byte_count` bytes.
    /// Fails without space for a derived file, or if [`Self::check_aggregate_file`] does.
    pub fn write_aggregate_file(
        &self,
        file: &AggregateFile,
        byte_count: u64,
        write: impl FnOnce(&mut dyn Write) -> SqlResult<()>,
    ) -> SqlResult<()> {
        if !self.has_space_for_derived_file(byte_count) {
            let message =
                format!("the disk has no ample space for {byte_count} bytes of aggregates");
            return Err(SqlError::new(SqlState::DISK_FULL, message));
        }
        let write_buffered = |file| {
            let cursor = FileCursor { file, remaining: 0..u64::MAX };
            let mut output = BufWriter::with_capacity(BUFFER_LENGTH, cursor);
            write(&mut output)?;
            Ok(output.flush()?)
        };
        let is_due = || self.check_aggregate_file(file).is_ok();
        match file.files.write_file(DerivedFileId::Aggregate(file.id), is_due, write_buffered)? {
            true => Ok(()),
            false => Err(SqlError::internal("an erasure or another write has preceded a write")),
        }
    }

    /// Removes the files whose names fail `is_kept`.
    pub fn retain_aggregate_files(&self, is_kept: impl Fn(&str) -> bool) {
        self.files.derived_files.remove_files(
            |id| matches!(id, DerivedFileId::Aggregate(id) if !is_kept(&id.format_name())),
        );
    }

    /// Removes the files that precede an erasure of their replica, or whose partition has left this node.
    pub(crate) fn remove_erased_aggregates(&self) {
        self.files.derived_files.remove_files(|id| {
            matches!(id, DerivedFileId::Aggregate(id)
                if self.count_erasures(id.partition, None).ok() != Some(id.erasure_count))
        });
    }
}

impl Read for FileCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Range { start, end } = self.remaining;
        let length = end.saturating_sub(start).min(buffer.len() as u64) as usize;
        self.file.read_exact_at(&mut buffer[..length], start)?;
        self.remaining.start += length as u64;
        Ok(length)
    }
}

impl Write for FileCursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write_all_at(bytes, self.remaining.start)?;
        self.remaining.start += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
