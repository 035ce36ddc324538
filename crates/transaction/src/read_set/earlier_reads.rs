//! The values of a commit that are judged for conflicts against an earlier cut than its other writes.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_replication::ReadCut;
use rumordb_types::conflict_rule::{EarlierRead, ReadValue};
use rumordb_types::{Mutation, VersionVector};

use super::operations::list_operations;
use super::outbox_commits::is_till_cut;

/// The number of values and of entries of their cuts. Each partition of the commit stores all of them.
pub(super) const MAX_ENTRY_COUNT: usize = 4096;
/// Its product with the number of operations. The digest of each operation covers all of them.
const MAX_DIGESTED_ENTRY_COUNT: usize = 1 << 22;
/// The number of repeated increments that one commit names.
const MAX_INCREMENT_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct EarlierReads {
    reads: Vec<EarlierRead>,
    entry_count: usize,
    /// Applies to the whole commit if `reads` are too large.
    fallback_cut: Option<VersionVector>,
    repeated_increments: Vec<ReadValue>,
    /// The entries of each value whose row may be newer than the cut of its read.
    uncompared_values: Vec<(Arc<VersionVector>, Vec<ReadValue>)>,
}

impl EarlierReads {
    /// Adds `values`, which the client has read at `cut`. `fallback_cut` may add the session's own commits.
    pub fn add_values(
        &mut self,
        cut: &VersionVector,
        fallback_cut: &VersionVector,
        values: Vec<ReadValue>,
    ) {
        if values.is_empty() {
            return;
        }
        self.fallback_cut.get_or_insert_with(|| fallback_cut.clone()).meet(fallback_cut);
        self.entry_count += values.len();
        match self.reads.iter_mut().find(|read| read.cut == *cut) {
            Some(read) => read.values.extend(values),
            None if self.entry_count > MAX_ENTRY_COUNT => {}
            None => {
                self.entry_count += cut.iter().len();
                self.reads.push(EarlierRead { cut: cut.clone(), values });
            }
        }
    }

    /// Adds the `entries` of a value that the client has read at `cut`, unless its row was inserted later.
    pub fn add_uncompared_value(&mut self, cut: &Arc<VersionVector>, mut entries: Vec<ReadValue>) {
        if let Some(&entry) = entries.first()
            && self.uncompared_values.len() < MAX_ENTRY_COUNT
        {
            entries.retain(|entry| entry.own_increment.is_some());
            entries.push(ReadValue { own_increment: Some(ReadValue::ROW_INSERTER), ..entry });
            self.uncompared_values.push((cut.clone(), entries));
        }
    }

    /// Adds selected or unread values that the commit increments, and that the session has incremented before.
    pub fn add_repeated_increments(&mut self, values: impl Iterator<Item = ReadValue>) {
        let values = std::mem::take(&mut self.repeated_increments).into_iter().chain(values);
        let values = values.unique_by(|value| (value.row, value.column));
        self.repeated_increments = values.take(MAX_INCREMENT_COUNT).sorted().collect();
    }

    pub fn is_full(&self) -> bool {
        self.entry_count > MAX_ENTRY_COUNT
    }

    /// Returns what a commit of `mutations` has seen, if its other values were read at `read_cut`.
    /// `None` stands for `token`.
    pub fn build_read_cut(
        mut self,
        mutations: &[Mutation],
        read_cut: Option<VersionVector>,
        token: &VersionVector,
    ) -> Option<ReadCut> {
        let operation_count = || list_operations(mutations).count().max(1);
        if !self.uncompared_values.is_empty() {
            // The fallback cut cannot exempt inserts, so it would list each row that is newer than a query.
            let max_count = MAX_ENTRY_COUNT.min(MAX_DIGESTED_ENTRY_COUNT / operation_count());
            for (cut, entries) in std::mem::take(&mut self.uncompared_values) {
                if self.entry_count + entries.len() + cut.iter().len() <= max_count {
                    self.add_values(&cut, &cut, entries);
                }
            }
        }
        if self.fallback_cut.is_none() && self.repeated_increments.is_empty() {
            return read_cut.map(|vector| ReadCut { vector, ..ReadCut::default() });
        }
        let mut vector = read_cut.unwrap_or_else(|| token.clone());
        if let Some(fallback_cut) = &self.fallback_cut
            && (self.is_full()
                || !is_till_cut(token)
                    && self.entry_count * operation_count() > MAX_DIGESTED_ENTRY_COUNT)
        {
            vector.meet(fallback_cut);
            self.reads.clear();
        }
        self.reads.iter_mut().for_each(|read| read.values.sort_unstable());
        Some(ReadCut {
            vector,
            earlier_reads: self.reads,
            repeated_increments: self.repeated_increments,
        })
    }
}
