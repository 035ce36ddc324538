//! The second copy of a log, at a node whose replicas have no peers.
//!
//! The commit log releases a commit once the storage log has it, so one damaged record would leave a gap that
//! nothing can fill. A record is therefore written to the same offset of another file once it is durable. That
//! file is not synchronized, ends with the next checkpoint, and gives way when the disk fills.

use std::ops::Range;
use std::sync::Arc;

use rumordb_filesystem::File;
use rumordb_types::SqlResult;

use super::{HEADER_LENGTH, Record, describe_log, read_record};
use crate::disk_space::is_space_ample;
use crate::files::{FileId, FileStore};

#[derive(Debug)]
pub(super) struct LogCopy {
    id: FileId,
    file: Option<Arc<dyn File>>,
}

impl LogCopy {
    pub fn new(log: FileId) -> Self {
        Self { id: FileId::LogCopy(log.get_number()), file: None }
    }

    /// Writes `record`, which the log has at `bytes`. If it cannot, it removes the copy and returns false.
    pub fn append_record(&mut self, record: &Record, bytes: Range<u64>, files: &FileStore) -> bool {
        let is_written = files.measure_space().is_none_or(|space| is_space_ample(space, bytes.end))
            && (self.write_record(record, bytes.start, files))
                .inspect_err(|error| tracing::warn!(%error, "cannot copy a record of the log"))
                .is_ok();
        if !is_written {
            files.remove_file(self.id);
        }
        is_written
    }

    fn write_record(
        &mut self,
        record: &Record,
        mut offset: u64,
        files: &FileStore,
    ) -> SqlResult<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(files.create_file(self.id)?),
        };
        for part in &record.parts {
            file.write_all_at(part, offset)?;
            offset += part.len() as u64;
        }
        Ok(())
    }
}

/// Restores the invalid or missing records of each log whose copy has them. `stored_files` lists the directory.
pub(crate) fn repair_logs(stored_files: &[FileId], files: &FileStore) {
    for &id in stored_files {
        let FileId::LogCopy(number) = id else { continue };
        let log_id = FileId::Log(number);
        let created = match stored_files.contains(&log_id) {
            true => Ok(()),
            false => files.create_file(log_id).and_then(|_| files.sync_directory()),
        };
        if let Err(error) = created.and_then(|()| repair_log(log_id, id, files)) {
            tracing::warn!(%error, "cannot compare a log with its copy");
        }
    }
}

fn repair_log(log_id: FileId, copy_id: FileId, files: &FileStore) -> SqlResult<()> {
    let (log, copy) = (files.open_file(log_id)?, files.open_file(copy_id)?);
    let (log_length, copy_length) = (log.get_length()?, copy.get_length()?);
    let description = describe_log(log_id);
    // A block that the device cannot read counts as damaged too.
    let measure_record = |file: &dyn File, offset: u64, file_length: u64| {
        let record = read_record(file, offset, file_length.max(offset), &description);
        let (deltas, segments) = record.ok()??;
        Some(HEADER_LENGTH + (deltas.len() + segments.len()) as u64)
    };
    let mut offset = 0;
    loop {
        if let Some(length) = measure_record(&*log, offset, log_length) {
            offset += length;
            continue;
        }
        let Some(length) = measure_record(&*copy, offset, copy_length) else { return Ok(()) };
        let mut record = vec![0; length as usize];
        copy.read_exact_at(&mut record, offset)?;
        log.write_all_at(&record, offset)?;
        log.sync_data()?;
        tracing::error!("restored the record at offset {offset} of {description} from its copy");
        offset += length;
    }
}
