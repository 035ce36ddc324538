//! The changes of a table that resolve a batch of keys. They are computed from an immutable table,
//! so batches of different keys can be computed in parallel.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_segment::KeyMatch;
use rumordb_types::error::build_corruption_error;
use rumordb_types::{SqlResult, TableSchema};

use crate::commit_index::CommitIndexWriter;
use crate::files::FileStore;
use crate::keys::{KeyBatch, RowAddress};
use crate::operation::{Key, Row};
use crate::replica::Table;
use crate::stored_segment::{SegmentDescriptor, SegmentKind, StoredSegment, encode_rows};
use crate::summary::{KeyRebuild, StoredKey, build_summary_schema};

#[derive(Default)]
pub(super) struct Changes {
    /// By segment index.
    flags: BTreeMap<usize, FlagChanges>,
    deferred_keys: Vec<Key>,
    pub new_segments: Vec<StoredSegment>,
}

/// The rows of one segment that gain each flag.
#[derive(Default)]
struct FlagChanges {
    masked: Vec<u32>,
    /// These are no longer pending.
    replayed: Vec<u32>,
    conflicting: Vec<u32>,
    deferred: Vec<u32>,
}

/// What becomes of the stored operations of a key that is resolved.
#[derive(Clone, Copy)]
struct Outcome {
    current_row: Option<RowAddress>,
    needs_conflict_flag: bool,
}

impl Changes {
    /// Returns the changes that replace `stored_keys` by `results`, and defer the keys without a result.
    pub fn new(
        table: &Table,
        batch: &KeyBatch,
        stored_keys: &[StoredKey],
        results: impl Iterator<Item = Option<KeyRebuild>>,
        files: &FileStore,
    ) -> SqlResult<Self> {
        let (mut changes, mut outcomes) = (Self::default(), vec![None; stored_keys.len()]);
        let (mut rows, mut summary_rows) = (Vec::new(), Vec::with_capacity(stored_keys.len()));
        for (index, (result, stored)) in results.zip(stored_keys).enumerate() {
            let Some(KeyRebuild { mut summary, prefix, conflicting_rows, .. }) = result else {
                changes.deferred_keys.push(batch.keys[index].clone());
                continue;
            };
            // A summary needs its row, which is not stored if it has expired.
            if !summary.hide_expired_row(table) {
                summary_rows.push(summary.encode_row(&batch.keys[index], prefix.as_deref()));
            }
            let is_current = |address: &RowAddress| {
                let masked = &table.segments[address.segment_index].flags.masked;
                summary.state.row.is_some() && !masked.contains(address.row_index)
            };
            // An expiry or a deletion may erase the operation that has the flag.
            let keeps_flag = stored.has_conflict_flag
                && table.expiries.is_empty()
                && table.erasure_scope.is_none();
            let outcome = Outcome {
                current_row: summary.stored_row.filter(is_current),
                needs_conflict_flag: summary.may_have_conflict && !keeps_flag,
            };
            rows.extend(summary.state.row.filter(|_| outcome.current_row.is_none()));
            for address in stored.row_address.into_iter().chain(stored.summary_address) {
                changes.resolve_row(table, address, outcome);
            }
            for RowAddress { segment_index, row_index } in conflicting_rows {
                changes.flags.entry(segment_index).or_default().conflicting.push(row_index);
            }
            outcomes[index] = Some(outcome);
        }
        changes.resolve_pending_rows(table, batch, &outcomes)?;
        let (schema, summary_schema) = (table.schema.clone(), build_summary_schema(&table.schema));
        changes.add_segment(SegmentKind::Resolved, schema, &rows, files)?;
        changes.add_segment(SegmentKind::Summaries, summary_schema, &summary_rows, files)?;
        Ok(changes)
    }

    /// Changes `table`, whose segments must have kept their indices. `now` is the arrival time.
    pub fn apply_to(self, table: &mut Table, now: u64) {
        for (segment_index, FlagChanges { masked, replayed, conflicting, deferred }) in self.flags {
            let flags = &mut Arc::make_mut(&mut table.segments[segment_index]).flags;
            let replayed = build_bitmap(replayed);
            for rows in [&mut flags.pending, &mut flags.deferred] {
                if !rows.is_disjoint(&replayed) {
                    *Arc::make_mut(rows) -= &replayed;
                }
            }
            for (rows, added) in [
                (&mut flags.masked, build_bitmap(masked)),
                (&mut flags.replayed, replayed),
                (&mut flags.conflicting, build_bitmap(conflicting)),
                (&mut flags.deferred, build_bitmap(deferred)),
            ] {
                if !added.is_subset(rows) {
                    *Arc::make_mut(rows) |= added;
                }
            }
        }
        for key in self.deferred_keys {
            Arc::make_mut(&mut table.deferred_keys).insert(key);
        }
        let segments = self.new_segments.into_iter();
        table
            .segments
            .extend(segments.map(|new| Arc::new(StoredSegment { arrival_time: now, ..new })));
    }

    /// Flags a row or a summary of a key with `outcome`.
    fn resolve_row(&mut self, table: &Table, address: RowAddress, outcome: Outcome) {
        let (flags, row_index) =
            (self.flags.entry(address.segment_index).or_default(), address.row_index);
        flags.masked.extend((outcome.current_row != Some(address)).then_some(row_index));
        if table.segments[address.segment_index].has_operations() {
            flags.replayed.push(row_index);
            flags.conflicting.extend(outcome.needs_conflict_flag.then_some(row_index));
        }
    }

    /// Flags the pending operations of the keys of `batch`. A key without an outcome is deferred.
    fn resolve_pending_rows(
        &mut self,
        table: &Table,
        batch: &KeyBatch,
        outcomes: &[Option<Outcome>],
    ) -> SqlResult<()> {
        let mut has_progress = false;
        let mut keys = batch.keys.iter().zip(outcomes);
        let ends_deferral =
            keys.any(|(key, outcome)| outcome.is_some() && table.deferred_keys.contains(key));
        let segments = table.segments.iter().enumerate();
        for (segment_index, segment) in
            segments.filter(|(_, found)| ends_deferral || found.needs_resolution())
        {
            let pending = &segment.flags.pending;
            let Some((first_row, last_row)) = pending.min().zip(pending.max()) else { continue };
            let key_rows = batch.find_rows(segment)?;
            let matches = key_rows.iter_range(first_row..last_row + 1);
            for KeyMatch { key_index, row_index } in
                matches.filter(|found| pending.contains(found.row_index))
            {
                match outcomes[key_index as usize] {
                    Some(outcome) => {
                        self.resolve_row(table, RowAddress { segment_index, row_index }, outcome)
                    }
                    None if segment.flags.deferred.contains(row_index) => continue,
                    None => self.flags.entry(segment_index).or_default().deferred.push(row_index),
                }
                has_progress = true;
            }
        }
        let cause = "its key index lacks a pending operation";
        if has_progress { Ok(()) } else { Err(build_corruption_error("a segment", cause)) }
    }

    fn add_segment(
        &mut self,
        kind: SegmentKind,
        schema: Arc<TableSchema>,
        rows: &[Row],
        files: &FileStore,
    ) -> SqlResult<()> {
        if !rows.is_empty() {
            let (data, commits) =
                (encode_rows(&schema, rows)?, CommitIndexWriter::default().finish_index()?);
            let descriptor = SegmentDescriptor::new(kind, schema, data, commits);
            self.new_segments.push(StoredSegment::open(descriptor, files)?);
        }
        Ok(())
    }
}

fn build_bitmap(mut rows: Vec<u32>) -> RoaringBitmap {
    rows.sort_unstable();
    RoaringBitmap::from_sorted_iter(rows.into_iter().dedup()).expect("the rows are sorted")
}
