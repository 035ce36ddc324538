//! The in-memory index of the commit log.
//!
//! It has one entry per origin and stretch of a file, not one per batch, so that a long backlog
//! stays on disk: about 1 byte of memory for every 2,000 bytes of log.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use rumordb_types::{OriginId, VersionVector};

use crate::batch::Batch;

/// An extent grows up to this size in bytes, including the frames of other origins inside it.
const MAX_EXTENT_SIZE: u64 = 256 << 10;

/// The name of a log file. Files are written in the order of their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FileName {
    pub number: u64,
    pub marker: u64,
}

impl FileName {
    pub fn parse(name: &str) -> Option<Self> {
        let (number, marker) = name.strip_suffix(".log")?.split_once('-')?;
        Some(Self { number: number.parse().ok()?, marker: u64::from_str_radix(marker, 16).ok()? })
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:012}-{:016x}.log", self.number, self.marker)
    }
}

/// Whole frames of a file, among them batches of one origin within sequences `(from, to]`.
#[derive(Clone, Debug)]
pub(super) struct Extent {
    pub offsets: Range<u64>,
    pub from: u64,
    to: u64,
}

#[derive(Debug, Default)]
pub(super) struct Index {
    files: BTreeMap<FileName, BTreeMap<OriginId, Vec<Extent>>>,
}

impl Index {
    pub fn add_file(&mut self, name: FileName) {
        self.files.entry(name).or_default();
    }

    pub fn remove_file(&mut self, name: FileName) {
        self.files.remove(&name);
    }

    /// Records that `batch` occupies `offsets` of the file `name`.
    pub fn add_batch(&mut self, name: FileName, offsets: Range<u64>, batch: &Batch) {
        let extents = self.files.entry(name).or_default().entry(batch.origin).or_default();
        match extents.last_mut() {
            Some(last) if offsets.end - last.offsets.start <= MAX_EXTENT_SIZE => {
                last.offsets.end = offsets.end;
                last.from = last.from.min(batch.from);
                last.to = last.to.max(batch.get_end());
            }
            _ => extents.push(Extent { offsets, from: batch.from, to: batch.get_end() }),
        }
    }

    /// Returns the extents that may hold commits of `origin` in `(after, up_to]`, by sequence.
    pub fn find_extents(
        &self,
        origin: OriginId,
        after: u64,
        up_to: u64,
    ) -> Vec<(FileName, Extent)> {
        let mut found = Vec::new();
        for (&name, origins) in &self.files {
            let extents = origins.get(&origin).into_iter().flatten();
            let extents = extents.filter(|extent| extent.to > after && extent.from < up_to);
            found.extend(extents.map(|extent| (name, extent.clone())));
        }
        found.sort_by_key(|(_, extent)| extent.from);
        found
    }

    pub fn list_origins(&self) -> impl Iterator<Item = OriginId> {
        self.files.values().flat_map(|origins| origins.keys().copied())
    }

    pub fn list_file_origins(&self, name: FileName) -> impl Iterator<Item = OriginId> {
        self.files.get(&name).into_iter().flat_map(|origins| origins.keys().copied())
    }

    /// Returns the files all of whose commits are in `released`.
    pub fn list_released_files(&self, released: &VersionVector) -> Vec<FileName> {
        let is_released = |(&origin, extents): (&OriginId, &Vec<Extent>)| {
            let sequence = released.get_sequence(origin);
            extents.iter().all(|extent| extent.to <= sequence)
        };
        let files = self.files.iter().filter(|(_, origins)| origins.iter().all(is_released));
        files.map(|(&name, _)| name).collect()
    }
}
