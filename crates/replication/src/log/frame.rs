//! The frames of a log file.
//!
//! | bytes | content, little-endian |
//! | --- | --- |
//! | 8 | the file's marker |
//! | 4 | the CRC-32 of the rest of the frame |
//! | 4 | the length of the payload |
//! | 8, 8 | the origin and the last sequence of a batch, or zeros |
//! | any | the payload: a versioned [`LogEntry`] |
//!
//! The marker is random and changes when a file is reused. So old contents are never taken for
//! frames, and a reader finds the frames that follow a damaged one.

use std::convert::Infallible;
use std::io::{self, Write};

use postcard::ser_flavors::Flavor;
use rumordb_filesystem::File;
use rumordb_types::{OriginId, SqlResult};

use super::LogEntry;
use crate::codec::{decode_log_entry, measure_encoding, write_log_entry};

const CHECKSUM_START: usize = 8;
const CHECKSUM_END: usize = 12;
const HEADER_SIZE: usize = 32;

/// Longer writes go to the file without a copy.
const BUFFER_SIZE: usize = 256 << 10;

/// Writes consecutive frames to a file, through a buffer of limited size.
pub(super) struct FrameWriter<'a> {
    file: &'a dyn File,
    /// The offset of `buffer` in the file.
    offset: u64,
    buffer: Vec<u8>,
    /// The checksum of the current frame, up to `hashed_length` of `buffer`.
    hasher: crc32fast::Hasher,
    hashed_length: usize,
}

impl<'a> FrameWriter<'a> {
    pub fn new(file: &'a dyn File, offset: u64) -> Self {
        Self { file, offset, buffer: Vec::new(), hasher: Default::default(), hashed_length: 0 }
    }

    /// Returns the offset after the last frame.
    pub fn get_end(&self) -> u64 {
        self.offset + self.buffer.len() as u64
    }

    /// Appends the frame of `entry`. It is in the file after [`Self::flush_buffer`].
    pub fn append_frame(&mut self, marker: u64, entry: &LogEntry) -> io::Result<()> {
        let checksum_offset = self.get_end() + CHECKSUM_START as u64;
        let (origin, end) = match entry {
            LogEntry::Batch(batch) => (batch.origin.0, batch.get_end()),
            _ => (0, 0),
        };
        let payload_length = measure_encoding(entry);
        self.buffer.reserve(HEADER_SIZE + payload_length.min(BUFFER_SIZE));
        self.hasher.reset();
        self.hashed_length = self.buffer.len() + CHECKSUM_END;
        let header = [marker, (payload_length as u64) << 32, origin, end];
        self.buffer.extend(header.into_iter().flat_map(u64::to_le_bytes));
        write_log_entry(&mut *self, entry)?;
        self.hash_buffer();
        let checksum = self.hasher.clone().finalize().to_le_bytes();
        match checksum_offset.checked_sub(self.offset) {
            Some(index) => (&mut self.buffer[index as usize..]).write_all(&checksum),
            None => self.file.write_all_at(&checksum, checksum_offset),
        }
    }

    fn hash_buffer(&mut self) {
        self.hasher.update(&self.buffer[self.hashed_length..]);
        self.hashed_length = self.buffer.len();
    }

    pub fn flush_buffer(&mut self) -> io::Result<()> {
        self.hash_buffer();
        self.file.write_all_at(&self.buffer, self.offset)?;
        (self.offset, self.hashed_length) = (self.get_end(), 0);
        self.buffer.clear();
        Ok(())
    }
}

impl Flavor for &mut FrameWriter<'_> {
    type Output = ();
    type PushError = io::Error;
    type FinalizeError = Infallible;

    fn try_push(&mut self, byte: u8) -> io::Result<()> {
        self.buffer.push(byte);
        Ok(())
    }

    fn try_extend(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.buffer.len() + bytes.len() > BUFFER_SIZE {
            self.flush_buffer()?;
        }
        if bytes.len() > BUFFER_SIZE {
            self.hasher.update(bytes);
            self.file.write_all_at(bytes, self.offset)?;
            self.offset += bytes.len() as u64;
        } else {
            self.buffer.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> Result<(), Infallible> {
        Ok(())
    }
}

/// A frame whose checksum has not been verified.
pub(super) struct Frame<'a>(&'a [u8]);

impl<'a> Frame<'a> {
    /// Returns the frame at the start of `bytes`, if it has `marker` and is not truncated.
    pub fn parse(bytes: &'a [u8], marker: u64) -> Option<Self> {
        let header = Self(bytes.get(..HEADER_SIZE)?);
        let payload_length = u32::from_le_bytes(header.get_field(CHECKSUM_END)) as usize;
        let frame = bytes.get(..HEADER_SIZE + payload_length)?;
        (u64::from_le_bytes(header.get_field(0)) == marker).then_some(Self(frame))
    }

    pub fn get_size(&self) -> usize {
        self.0.len()
    }

    /// Returns whether this is a batch of `origin` that ends after sequence `after`.
    pub fn has_commits_after(&self, origin: OriginId, after: u64) -> bool {
        u64::from_le_bytes(self.get_field(16)) == origin.0
            && u64::from_le_bytes(self.get_field(24)) > after
    }

    /// Returns the entry, or `None` if the checksum is wrong.
    pub fn decode_entry(&self) -> SqlResult<Option<LogEntry>> {
        if crc32fast::hash(&self.0[CHECKSUM_END..])
            != u32::from_le_bytes(self.get_field(CHECKSUM_START))
        {
            return Ok(None);
        }
        decode_log_entry(&self.0[HEADER_SIZE..]).map(Some)
    }

    fn get_field<const SIZE: usize>(&self, offset: usize) -> [u8; SIZE] {
        std::array::from_fn(|index| self.0[offset + index])
    }
}

/// Returns the offset of the first `marker` in `bytes` after `offset`.
pub(super) fn find_next_marker(bytes: &[u8], offset: usize, marker: u64) -> Option<usize> {
    let marker = marker.to_le_bytes();
    let distance = bytes.get(offset + 1..)?.array_windows().position(|window| *window == marker)?;
    Some(offset + 1 + distance)
}
