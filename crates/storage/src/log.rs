//! The log of the deltas that were applied since the last checkpoint.
//!
//! A record is a header, the deltas without the bytes of their segments, and those bytes. So a block
//! is read from the log in place until compaction merges it. A file is never appended to after a
//! failure or a restart, which confines a torn record to the end of its file. Any other invalid record is
//! damaged, and the replay continues after it.

mod copy;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use rumordb_filesystem::File;
use rumordb_types::SqlResult;
use rumordb_types::error::build_corruption_error;

use self::copy::LogCopy;
pub(crate) use self::copy::repair_logs;
use crate::encoding::{decode_value, encode_value};
use crate::files::{FileId, FileRange, FileStore};
use crate::segment_delta::SegmentDelta;

/// The format version, the lengths of the deltas and of the segments, and a checksum of all the rest.
const HEADER_LENGTH: u64 = 4 + 8 + 8 + 4;
/// Version 3 adds kinds of operations, catalog entries and expiries, and version 4 skipped writes.
/// Version 5 adds the branch of an upsert and the old key of a moved row, and version 6 a conflict rule.
/// Version 7 adds tagged metadata.
const FORMAT_VERSION: u32 = 7;
const MIN_FORMAT_VERSION: u32 = 2;
/// Up to this length, copying a record into one buffer costs less than a write for each segment.
const MAX_COPIED_LENGTH: u64 = 256 << 10;

#[derive(Debug, Default)]
pub(crate) struct LogWriter {
    open_file: Option<OpenLog>,
    /// Whether each new file gets a copy, because no other node can supply a damaged record.
    pub writes_copies: bool,
}

#[derive(Debug)]
struct OpenLog {
    id: FileId,
    file: Arc<dyn File>,
    length: u64,
    copy: Option<LogCopy>,
}

/// An encoded record, for the end of the current file.
pub(crate) struct Record {
    /// The header and the deltas, followed by each segment.
    parts: Vec<Bytes>,
    pub segment_locations: Vec<FileRange>,
}

impl LogWriter {
    /// Encodes `deltas`, which are unchanged on return.
    pub fn prepare_record(
        &mut self,
        deltas: &mut [SegmentDelta],
        files: &FileStore,
    ) -> SqlResult<Record> {
        let log = match &mut self.open_file {
            Some(log) => log,
            None => {
                let id = FileId::Log(files.allocate_number());
                let file = files.create_file(id)?;
                files.sync_directory()?;
                let copy = self.writes_copies.then(|| LogCopy::new(id));
                self.open_file.insert(OpenLog { id, file, length: 0, copy })
            }
        };
        let segments: Vec<_> = iter_segment_bytes(deltas).map(std::mem::take).collect();
        let lengths: Vec<_> = segments.iter().map(|bytes| bytes.len() as u64).collect();
        let encoded = encode_value(&(&*deltas, &lengths));
        iter_segment_bytes(deltas).zip(&segments).for_each(|(data, bytes)| *data = bytes.clone());

        let mut head = Vec::with_capacity(HEADER_LENGTH as usize + encoded.len());
        head.put_u32_le(FORMAT_VERSION);
        head.put_u64_le(encoded.len() as u64);
        head.put_u64_le(lengths.iter().sum());
        let contents =
            [&head[..], &encoded].into_iter().chain(segments.iter().map(|bytes| &**bytes));
        head.put_u32_le(compute_checksum(contents));
        head.extend(encoded);
        let segment_locations = locate_segments(log.id, log.length + head.len() as u64, &lengths);
        let mut parts: Vec<Bytes> = [head.into()].into_iter().chain(segments).collect();
        if lengths.iter().sum::<u64>() <= MAX_COPIED_LENGTH {
            parts = vec![parts.concat().into()];
        }
        Ok(Record { parts, segment_locations })
    }

    /// Appends the record that was prepared last, durably, and returns its size.
    pub fn append_record(&mut self, record: &Record, files: &FileStore) -> SqlResult<u64> {
        let mut log = self.open_file.take().expect("prepare_record opens a file");
        let start = log.length;
        let written = record.parts.iter().try_for_each(|part| {
            log.file.write_all_at(part, log.length)?;
            log.length += part.len() as u64;
            Ok(())
        });
        if let Err(error) = written.and_then(|()| log.file.sync_data()) {
            // After a failed synchronization the page cache can hold bytes that the disk lacks.
            if let Err(error) = log.file.set_length(start) {
                tracing::warn!(%error, "cannot remove a failed record from the log");
            }
            if start == 0 {
                files.remove_file(log.id);
            }
            return Err(error.into());
        }
        log.copy.take_if(|copy| !copy.append_record(record, start..log.length, files));
        Ok(self.open_file.insert(log).length - start)
    }

    /// Makes the next record start a new file.
    pub fn close_file(&mut self) {
        self.open_file = None;
    }
}

/// What a replay has found in one log.
pub(crate) struct ReplayedLog {
    /// The end of the last record that it has passed on.
    pub length: u64,
    /// Whether the log has bytes that belong to no such record.
    pub has_invalid_bytes: bool,
    /// The offset of an invalid record before a valid one. A crash can tear only the last record.
    pub damage_offset: Option<u64>,
}

/// Passes the deltas and segment locations of each intact record of `id` to `apply_record`.
pub(crate) fn replay_log(
    id: FileId,
    files: &FileStore,
    mut apply_record: impl FnMut(&[SegmentDelta], &[FileRange]) -> SqlResult<()>,
) -> SqlResult<ReplayedLog> {
    let file = files.open_file(id)?;
    // The previous process may have ended between a write and its synchronization.
    file.sync_data()?;
    let description = describe_log(id);
    let (mut offset, length) = (0, file.get_length()?);
    let mut damage_offset = None;
    while offset < length {
        let Some((encoded, mut segments)) = read_record(&*file, offset, length, &description)?
        else {
            let offsets = list_later_records(&*file, offset, length, &description)?;
            damage_offset = damage_offset.or(offsets.first().map(|_| offset));
            let Some(next_offset) = choose_next_record(&*file, offset, length, offsets)? else {
                break;
            };
            tracing::error!(
                "skipping the damaged bytes {offset} to {next_offset} of {description}"
            );
            offset = next_offset;
            continue;
        };
        let (mut deltas, lengths): (Vec<SegmentDelta>, Vec<u64>) =
            decode_value(&encoded, &description)?;
        offset += HEADER_LENGTH + encoded.len() as u64;
        let segment_locations = locate_segments(id, offset, &lengths);
        offset += segments.len() as u64;
        for (data, &length) in iter_segment_bytes(&mut deltas).zip(&lengths) {
            // A copy, so that a small segment does not keep the whole record in memory.
            *data = Bytes::copy_from_slice(&segments.split_to(segments.len().min(length as usize)));
        }
        apply_record(&deltas, &segment_locations)?;
    }
    if offset < length {
        tracing::warn!(
            "ignoring {} torn or corrupt bytes at the end of {description}",
            length - offset
        );
    }
    let has_invalid_bytes = offset < length || damage_offset.is_some();
    Ok(ReplayedLog { length: offset, has_invalid_bytes, damage_offset })
}

/// Fails if a valid record of `id` follows an invalid one.
pub(crate) fn verify_log(id: FileId, files: &FileStore) -> SqlResult<()> {
    let Some(offset) = replay_log(id, files, |_, _| Ok(()))?.damage_offset else { return Ok(()) };
    let reason = format!("the record at offset {offset} is damaged");
    Err(build_corruption_error(&describe_log(id), reason))
}

/// Returns the offsets after `start` at which the bytes have the version and the checksum of a record.
fn list_later_records(
    file: &dyn File,
    start: u64,
    file_length: u64,
    description: &str,
) -> SqlResult<Vec<u64>> {
    let mut rest = vec![0; (file_length - start) as usize];
    file.read_exact_at(&mut rest, start)?;
    let mut offsets = Vec::new();
    for (offset, bytes) in (start..).zip(rest.array_windows()) {
        if is_known_version(u32::from_le_bytes(*bytes))
            && read_record(file, offset, file_length, description)?.is_some()
        {
            offsets.push(offset);
        }
    }
    Ok(offsets)
}

/// Returns the first of `offsets` that is known to start a record, after the invalid one at `start`. A value
/// inside a record can look like one. So the lengths in the headers must lead from `start` to that offset, or
/// from it to the end of the file.
fn choose_next_record(
    file: &dyn File,
    start: u64,
    file_length: u64,
    offsets: Vec<u64>,
) -> SqlResult<Option<u64>> {
    let list_boundaries = |mut offset: u64| {
        let mut boundaries = BTreeSet::new();
        while offset.saturating_add(HEADER_LENGTH) <= file_length {
            let mut header = [0; HEADER_LENGTH as usize];
            file.read_exact_at(&mut header, offset)?;
            let (version, _, length) = parse_header(&header);
            if !is_known_version(version) {
                break;
            }
            offset = (offset + HEADER_LENGTH).saturating_add(length);
            boundaries.insert(offset);
        }
        SqlResult::Ok(boundaries)
    };
    let boundaries = list_boundaries(start)?;
    for offset in offsets {
        if boundaries.contains(&offset) || list_boundaries(offset)?.contains(&file_length) {
            return Ok(Some(offset));
        }
    }
    Ok(None)
}

fn is_known_version(version: u32) -> bool {
    (MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&version)
}

/// Returns the format version, the length of the deltas, and that of the deltas and the segments.
fn parse_header(mut header: &[u8]) -> (u32, u64, u64) {
    let (version, deltas_length) = (header.get_u32_le(), header.get_u64_le());
    (version, deltas_length, deltas_length.saturating_add(header.get_u64_le()))
}

fn describe_log(id: FileId) -> String {
    format!("the log {}", id.build_path().display())
}

/// Returns the deltas and the segments of the record at `offset`, or None if there is no valid one.
fn read_record(
    file: &dyn File,
    offset: u64,
    file_length: u64,
    description: &str,
) -> SqlResult<Option<(Bytes, Bytes)>> {
    let Some(available) = (file_length - offset).checked_sub(HEADER_LENGTH) else {
        return Ok(None);
    };
    let mut header = [0; HEADER_LENGTH as usize];
    file.read_exact_at(&mut header, offset)?;
    let (version, deltas_length, length) = parse_header(&header);
    if length > available {
        return Ok(None);
    }
    let mut contents = vec![0; length as usize];
    file.read_exact_at(&mut contents, offset + HEADER_LENGTH)?;
    let (checked_header, mut checksum) = header.split_at(header.len() - size_of::<u32>());
    if compute_checksum([checked_header, &contents].into_iter()) != checksum.get_u32_le() {
        return Ok(None);
    }
    if !is_known_version(version) {
        return Err(build_corruption_error(
            description,
            format!("unknown format version {version}"),
        ));
    }
    let mut contents = Bytes::from(contents);
    Ok(Some((contents.split_to(deltas_length as usize), contents)))
}

fn compute_checksum<'a>(parts: impl Iterator<Item = &'a [u8]>) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    parts.for_each(|part| hasher.update(part));
    hasher.finalize()
}

fn locate_segments(file: FileId, mut offset: u64, lengths: &[u64]) -> Vec<FileRange> {
    let locate_segment = |length: &u64| {
        let start = offset;
        offset = offset.saturating_add(*length);
        FileRange { file, bytes: start..offset }
    };
    lengths.iter().map(locate_segment).collect()
}

fn iter_segment_bytes(deltas: &mut [SegmentDelta]) -> impl Iterator<Item = &mut Bytes> {
    deltas.iter_mut().flat_map(|delta| &mut delta.segments).map(|segment| &mut segment.data)
}
