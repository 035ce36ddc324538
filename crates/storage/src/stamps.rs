//! What the replay of one key remembers of its [`Stamp`]s.
//!
//! The first copy of a store's transaction in replay order applies, and each later one is skipped. A
//! high-water mark would not do: a transaction whose commit has become void is sent again, after later ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use rumordb_types::{ColumnId, CommitId, OwnerColumns, Stamp, StoreBoot, TableSchema, Value};
use serde::{Deserialize, Serialize};

use crate::hidden_writes::HiddenWrites;
use crate::operation::{CommitHeader, Row};

/// The stamps of a key after a prefix of its operations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct KeyStamps {
    boots: BTreeMap<StoreBoot, AppliedSequences>,
    /// The stamped commits that the key's state names, each with its last applied transaction.
    commits: BTreeMap<CommitId, (StoreBoot, u64)>,
    pub hidden_writes: HiddenWrites,
    /// All operations of a commit on a key are resolved together, so this need not be stored.
    #[serde(skip)]
    current: Option<CurrentStamp>,
}

/// The transactions of one boot that the key has had, or that cannot come for the first time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct AppliedSequences {
    replicated_sequence: u64,
    /// The higher ones, in ascending order.
    later_sequences: Vec<u64>,
}

#[derive(Clone, Debug)]
struct CurrentStamp {
    commit: CommitId,
    stamp: Arc<Stamp>,
    is_repeated: bool,
}

impl AppliedSequences {
    fn contains_sequence(&self, sequence: u64) -> bool {
        sequence <= self.replicated_sequence
            || self.later_sequences.binary_search(&sequence).is_ok()
    }

    /// Adds `stamp`, and returns whether its transaction is new.
    fn add_stamp(&mut self, stamp: &Stamp) -> bool {
        let sequences = &mut self.later_sequences;
        let index = sequences.binary_search(&stamp.sequence).err();
        let index = index.filter(|_| stamp.sequence > self.replicated_sequence);
        index.inspect(|&index| sequences.insert(index, stamp.sequence));
        self.replicated_sequence = self.replicated_sequence.max(stamp.replicated_sequence);
        sequences.drain(..sequences.partition_point(|&other| other <= self.replicated_sequence));
        index.is_some()
    }
}

impl KeyStamps {
    /// Adds the next `stamp` of the key, which `commit` has written. `named_commits` are those in its state.
    pub fn add_stamp(&mut self, commit: CommitId, stamp: &Arc<Stamp>, named_commits: &[CommitId]) {
        let is_repeated = !self.boots.entry(stamp.boot).or_default().add_stamp(stamp);
        self.commits.retain(|other, _| named_commits.contains(other));
        self.commits.extend((!is_repeated).then_some((commit, (stamp.boot, stamp.sequence))));
        self.hidden_writes.add_stamp(commit, stamp, is_repeated);
        self.current = Some(CurrentStamp { commit, stamp: stamp.clone(), is_repeated });
    }

    /// Records that the next operation of `commit` writes a value. It adds to that of `previous_writers`.
    pub fn add_writer(&mut self, commit: &CommitHeader, previous_writers: &[CommitId]) {
        let current = self.current.as_ref().filter(|current| current.commit == commit.id);
        self.hidden_writes.add_writer(
            commit,
            current.map(|current| &*current.stamp),
            previous_writers,
        );
    }

    /// Returns whether a store's transaction may have hidden `writer` from the next operation of `commit`.
    pub fn is_hidden(&self, commit: &CommitHeader, writer: CommitId) -> bool {
        let stamp = self.get_current(commit.id).map(|current| &*current.stamp);
        self.hidden_writes.is_hidden(commit, stamp, writer)
    }

    /// Returns whether the next operation of `commit` has read `column` from an overwrite of its store that has
    /// hidden `writer`. That overwrite was on top of the read cut, or was in that cut and has become void.
    pub fn is_hidden_at_store(&self, commit: CommitId, column: ColumnId, writer: CommitId) -> bool {
        let Some(CurrentStamp { stamp, .. }) = self.get_current(commit) else { return false };
        let overwrite = stamp.pending_overwrites.iter().find(|(other, _)| *other == column);
        overwrite.is_some_and(|&(_, start_sequence)| {
            let is_seen = |&(boot, sequence): &(StoreBoot, u64)| {
                sequence >= start_sequence && stamp.has_seen_transaction(boot, sequence)
            };
            let applied = self.boots.get(&stamp.find_boot(start_sequence));
            let is_in_cut = start_sequence <= stamp.covered_sequence
                && applied.is_some_and(|applied| applied.contains_sequence(start_sequence));
            !is_in_cut && writer != commit && !self.commits.get(&writer).is_some_and(is_seen)
        })
    }

    /// Returns whether the next operation of `commit` follows a query of a row that `deleter` may have deleted since.
    pub fn is_deletion_unread(&self, commit: &CommitHeader, deleter: CommitId) -> bool {
        deleter != commit.id
            && self.get_current(commit.id).is_some_and(|current| current.stamp.has_unread_value())
            && commit.lists_unread_values()
    }

    /// Returns whether the next operation of `commit` belongs to a second copy of its transaction.
    pub fn is_repeated(&self, commit: CommitId) -> bool {
        self.get_current(commit).is_some_and(|current| current.is_repeated)
    }

    /// Returns whether the next operation of `commit` has seen `other` at its store, before the cluster had it.
    pub fn has_seen_at_store(&self, commit: CommitId, other: CommitId) -> bool {
        self.compare_transactions(commit, other, Stamp::has_seen_transaction)
    }

    /// Returns whether each transaction that has seen the next operation of `commit` has seen `other` too.
    pub fn follows_at_store(&self, commit: CommitId, other: CommitId) -> bool {
        self.compare_transactions(commit, other, Stamp::follows_transaction)
    }

    /// Replaces the store's earlier commits of the same origin among the `writers` of `column` by `commit`, whose next operation
    /// increments it. Otherwise they would displace a write that the store has not seen. The last one stays if
    /// that operation has not seen it.
    pub fn merge_writers(&self, commit: CommitId, column: ColumnId, writers: &mut Vec<CommitId>) {
        let is_own = |writer: CommitId| {
            writer != commit
                && writer.origin == commit.origin
                && self.follows_at_store(commit, writer)
                && !self.is_hidden_at_store(commit, column, writer)
        };
        let own_writers = writers.iter().copied().filter(|&writer| is_own(writer));
        let last = own_writers.max_by_key(|writer| self.commits[writer].1);
        let unseen = last.filter(|&writer| !self.has_seen_at_store(commit, writer));
        writers.retain(|&writer| !is_own(writer) || Some(writer) == unseen);
        // A second commit of the store must not displace another writer either.
        let is_same_store =
            |stamp: &Stamp, boot: StoreBoot, _| stamp.boot.store_id == boot.store_id;
        let has_own_writer =
            writers.iter().any(|&writer| self.compare_transactions(commit, writer, is_same_store));
        if has_own_writer && !writers.contains(&commit) {
            writers.push(commit);
        }
    }

    /// Returns whether `row` belongs to another store than the next operation of `commit`.
    pub fn is_foreign_row(&self, commit: &CommitHeader, schema: &TableSchema, row: &Row) -> bool {
        self.get_current(commit.id).is_some_and(|CurrentStamp { stamp, .. }| {
            let Some(column) = stamp.store_column else {
                let owners = commit.dependencies.rule.get_field::<OwnerColumns>();
                return owners.is_some_and(|owners| owners.excludes_row(stamp, schema, row));
            };
            let index = schema.find_column_by_id(column);
            index.is_some_and(|index| row[index] != Value::Integer(stamp.boot.store_id.into()))
        })
    }

    fn get_current(&self, commit: CommitId) -> Option<&CurrentStamp> {
        self.current.as_ref().filter(|current| current.commit == commit)
    }

    /// Applies `predicate` to the stamp of the next operation of `commit`, and the last transaction of `other`.
    fn compare_transactions(
        &self,
        commit: CommitId,
        other: CommitId,
        predicate: fn(&Stamp, StoreBoot, u64) -> bool,
    ) -> bool {
        let pair = self.get_current(commit).zip(self.commits.get(&other));
        pair.is_some_and(|(current, &(boot, sequence))| predicate(&current.stamp, boot, sequence))
    }
}
