//! Finds the writes that a commit has in its cut, but whose values it may not have read.
//!
//! A store's transaction applies at its first copy. A reader whose cut lacks that copy can have the
//! transaction at a later position: as a second copy, or at its store on top of the local copy. There it
//! can hide each write that follows the first copy, so that reader has not seen such a write.
//!
//! A transaction that is rejected or void has no first copy. [`Stamp::pending_overwrites`] covers that case.

use rumordb_types::{CommitId, Stamp, StoreBoot};
use serde::{Deserialize, Serialize};

use crate::operation::CommitHeader;

/// The first copies on one key, and the writers that follow them without having seen them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HiddenWrites {
    /// The last one of each boot and origin. A cut that has it has the earlier ones.
    first_copies: Vec<FirstCopy>,
    concurrent_writers: Vec<ConcurrentWriter>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct FirstCopy {
    commit: CommitId,
    boot: StoreBoot,
    /// The highest of `boot` that `commit` or an earlier commit of its origin has applied.
    sequence: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ConcurrentWriter {
    writer: CommitId,
    first_copy: FirstCopy,
    /// Whether a second copy of a transaction of that boot follows `writer`, or a write that it has incremented.
    precedes_second_copy: bool,
}

impl HiddenWrites {
    /// Adds the next `stamp` of the key, which `commit` has written.
    pub fn add_stamp(&mut self, commit: CommitId, stamp: &Stamp, is_repeated: bool) {
        let &Stamp { boot, sequence, .. } = stamp;
        if is_repeated {
            for entry in &mut self.concurrent_writers {
                entry.precedes_second_copy |= entry.first_copy.boot == boot;
            }
            return;
        }
        let mut copies = self.first_copies.iter_mut();
        match copies.find(|copy| copy.boot == boot && copy.commit.origin == commit.origin) {
            Some(copy) => (copy.commit, copy.sequence) = (commit, copy.sequence.max(sequence)),
            None => self.first_copies.push(FirstCopy { commit, boot, sequence }),
        }
    }

    /// Adds the next write, of `commit` with `stamp`. An increment can displace its `previous_writers`.
    pub fn add_writer(
        &mut self,
        commit: &CommitHeader,
        stamp: Option<&Stamp>,
        previous_writers: &[CommitId],
    ) {
        for &first_copy in &self.first_copies {
            let FirstCopy { boot, sequence, .. } = first_copy;
            if commit.has_seen(first_copy.commit)
                || stamp.is_some_and(|stamp| stamp.follows_transaction(boot, sequence))
            {
                continue;
            }
            let entries = &mut self.concurrent_writers;
            let precedes_second_copy = entries.iter().any(|entry| {
                entry.precedes_second_copy
                    && entry.first_copy.boot == boot
                    && previous_writers.contains(&entry.writer)
            });
            let own_entry = entries.iter_mut().find(|entry| {
                entry.writer == commit.id && entry.first_copy.commit == first_copy.commit
            });
            match own_entry {
                Some(entry) => entry.precedes_second_copy |= precedes_second_copy,
                None => {
                    let writer = commit.id;
                    entries.push(ConcurrentWriter { writer, first_copy, precedes_second_copy })
                }
            }
        }
    }

    /// Discards the entries of each writer that `is_writer` rejects.
    pub fn retain_writers(&mut self, is_writer: impl Fn(CommitId) -> bool) {
        self.concurrent_writers.retain(|entry| is_writer(entry.writer));
    }

    /// Returns whether a store's transaction may have hidden `writer` from `commit`, which has `stamp`.
    pub fn is_hidden(
        &self,
        commit: &CommitHeader,
        stamp: Option<&Stamp>,
        writer: CommitId,
    ) -> bool {
        let is_own_store =
            |boot: StoreBoot| stamp.is_some_and(|stamp| stamp.boot.store_id == boot.store_id);
        // The commit's own increment can have displaced a hidden writer, whose mark it then has.
        self.concurrent_writers.iter().any(|entry| {
            entry.writer == writer
                && !commit.has_seen(entry.first_copy.commit)
                && (entry.precedes_second_copy
                    || writer != commit.id && is_own_store(entry.first_copy.boot))
        })
    }
}
