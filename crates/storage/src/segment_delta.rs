//! Deltas in their stored form: every operation is a row of a segment, next to a commit index.
//!
//! The holder of a log encodes a large delta once, and each replica logs and keeps those bytes. A
//! replica encodes small deltas itself, those of all origins together.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rumordb_catalog::validate_schema;
use rumordb_segment::Segment;
use rumordb_types::array::build_array;
use rumordb_types::{
    Assignment, Block, Commit, CommitId, Delta, Mutation, MutationBody, Operation, OriginId,
    PartitionId, SqlError, SqlResult, TableSchema, Value, VersionVector,
};
use serde::{Deserialize, Serialize};

use crate::commit_index::{CommitIndexDescriptor, CommitIndexWriter};
use crate::expiry::Reclamation;
use crate::operation::{Action, CommitHeader, Provenance, find_assignable_column};
use crate::parallel::map_on_threads;
use crate::stored_segment::{SegmentKind, encode_keys, encode_rows};

/// The highest row count of a segment that is built from row operations.
const MAX_PENDING_ROW_COUNT: usize = 65_536;
/// The number of operations from which on a mutation of existing rows is stored in key order.
const MIN_SORTED_OPERATION_COUNT: usize = 4096;

/// The commits of one partition in one range of each of some origins, as segments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentDelta {
    pub(crate) partition: PartitionId,
    pub(crate) ranges: Vec<SequenceRange>,
    pub(crate) segments: Vec<NewSegment>,
    /// Dropped tables, each with a commit up to which the sender has discarded its origin's writes.
    pub(crate) discard_markers: Vec<(Arc<TableSchema>, CommitId)>,
    /// The tables of which the ranges may lack expired operations.
    pub(crate) reclamations: Vec<(Arc<TableSchema>, Reclamation)>,
}

/// The sequences `(from, to]` of an origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SequenceRange {
    pub origin: OriginId,
    pub from: u64,
    pub to: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NewSegment {
    pub kind: SegmentKind,
    pub schema: Arc<TableSchema>,
    #[serde(deserialize_with = "rumordb_types::shared_bytes::deserialize_bytes")]
    pub data: Bytes,
    pub commits: CommitIndexDescriptor,
    pub is_block: bool,
}

/// Collects the segments of one table.
struct TableEncoder<'a> {
    segments: Vec<NewSegment>,
    /// The schema of the pending rows.
    schema: &'a Arc<TableSchema>,
    inserted: PendingRows<'a>,
    history: PendingRows<'a>,
    /// The values that the pending operations assign, by column index. Their types are checked together.
    assigned_values: BTreeMap<usize, Vec<&'a Value>>,
    /// The commit of the previous operation, with the ordinal of its next one.
    next_ordinal: Option<(CommitId, u64)>,
}

#[derive(Default)]
struct PendingRows<'a> {
    /// Whole rows, or for a history only keys.
    rows: Vec<&'a [Value]>,
    commits: CommitIndexWriter,
}

impl SegmentDelta {
    /// Encodes `delta`.
    pub fn encode_delta(delta: &Delta) -> SqlResult<Self> {
        Self::encode_deltas(delta.partition, [(delta, delta.from)], 1)
    }

    /// Returns the last sequence of each range.
    pub fn build_end_vector(&self) -> VersionVector {
        self.ranges.iter().map(|range| (range.origin, range.to)).collect()
    }

    /// Returns the size of the segments and their commit indexes.
    pub fn get_byte_count(&self) -> usize {
        let segments = self.segments.iter();
        segments.map(|new| new.data.len() + new.commits.get_byte_count() as usize).sum()
    }

    /// Encodes the commits of each of `deltas` that follow the sequence next to it. The deltas of
    /// one origin must be adjacent, and each must continue the previous one.
    pub(crate) fn encode_deltas<'a>(
        partition: PartitionId,
        deltas: impl IntoIterator<Item = (&'a Delta, u64)>,
        thread_count: usize,
    ) -> SqlResult<Self> {
        let mut ranges = Vec::<SequenceRange>::new();
        let mut tables = BTreeMap::new();
        for (delta, from) in deltas {
            validate_delta(delta)?;
            match ranges.last_mut().filter(|range| range.origin == delta.origin) {
                Some(range) => range.to = delta.to,
                None => ranges.push(SequenceRange { origin: delta.origin, from, to: delta.to }),
            }
            for commit in delta.commits.iter().filter(|commit| commit.id.sequence > from) {
                for mutation @ Mutation { schema, .. } in &commit.mutations {
                    let table =
                        tables.entry(schema.id).or_insert_with(|| TableEncoder::new(schema));
                    table.add_mutation(commit, mutation, thread_count)?;
                }
            }
        }
        let mut segments = Vec::new();
        for mut table in tables.into_values() {
            table.flush_pending_rows()?;
            segments.append(&mut table.segments);
        }
        Ok(Self {
            partition,
            ranges,
            segments,
            discard_markers: Vec::new(),
            reclamations: Vec::new(),
        })
    }
}

impl<'a> TableEncoder<'a> {
    fn new(schema: &'a Arc<TableSchema>) -> Self {
        let (segments, inserted, history, assigned_values) = Default::default();
        Self { segments, schema, inserted, history, assigned_values, next_ordinal: None }
    }

    fn add_mutation(
        &mut self,
        commit: &Commit,
        mutation: &'a Mutation,
        thread_count: usize,
    ) -> SqlResult<()> {
        if self.next_ordinal.is_none() || *self.schema != mutation.schema {
            validate_schema(&mutation.schema)?;
            self.flush_pending_rows()?;
        }
        self.schema = &mutation.schema;
        let is_insert = |operation: &Operation| {
            use Operation::*;
            matches!(
                operation,
                Insert { .. }
                    | InsertMoved { .. }
                    | InsertMovedVersion1 { .. }
                    | InsertNew { .. }
                    | InsertIfAbsent { .. }
            )
        };
        match &mutation.body {
            MutationBody::Operations(operations)
                if operations.len() >= MIN_SORTED_OPERATION_COUNT
                    && !operations.iter().any(is_insert) =>
            {
                self.add_in_key_order(commit, operations, thread_count)
            }
            MutationBody::Operations(operations) => {
                operations.iter().try_for_each(|operation| self.add_operation(commit, operation))
            }
            MutationBody::Blocks(blocks) => {
                blocks.iter().try_for_each(|block| self.add_block(commit, block))
            }
        }
    }

    /// Adds `operations` in the order of their first key column; those of one key keep theirs. The
    /// slices that resolve them then have disjoint key ranges, so each probes few of the new segments.
    fn add_in_key_order(
        &mut self,
        commit: &Commit,
        operations: &'a [Operation],
        thread_count: usize,
    ) -> SqlResult<()> {
        self.flush_pending_rows()?;
        let (schema, mut sorted) = (self.schema, Vec::from_iter(operations));
        sorted.sort_by_cached_key(|operation| operation.iter_key(schema).next().cloned());
        let first_ordinal = self.allocate_ordinals(commit, sorted.len() as u64);
        let ordinals = (first_ordinal..).step_by(MAX_PENDING_ROW_COUNT);
        let chunks: Vec<_> = sorted.chunks(MAX_PENDING_ROW_COUNT).zip(ordinals).collect();
        let encode_chunk = |(operations, ordinal): (&[&'a Operation], u64)| -> SqlResult<_> {
            // Each operation clones this vector, so threads must not share its reference count.
            let mut dependencies = commit.dependencies.clone();
            Arc::make_mut(&mut dependencies.other_origins);
            let commit = &Commit { dependencies, mutations: Vec::new(), ..*commit };
            let mut encoder =
                Self { next_ordinal: Some((commit.id, ordinal)), ..Self::new(schema) };
            operations.iter().try_for_each(|operation| encoder.add_operation(commit, operation))?;
            encoder.flush_pending_rows().map(|()| encoder.segments)
        };
        for segments in map_on_threads(chunks, thread_count, encode_chunk) {
            self.segments.extend(segments?);
        }
        Ok(())
    }

    fn add_operation(&mut self, commit: &Commit, operation: &'a Operation) -> SqlResult<()> {
        let (action, values) = Action::split_operation(operation, self.schema)?;
        let provenance = self.allocate_provenance(commit, action, 1);
        if let Operation::Upsert { assignments, .. }
        | Operation::UpsertVersion1 { assignments, .. }
        | Operation::Update { assignments, .. } = operation
        {
            for Assignment { column, action } in assignments {
                let index = find_assignable_column(self.schema, *column)?;
                if let Some(value) = action.get_set_value() {
                    self.assigned_values.entry(index).or_default().push(value);
                }
            }
        }
        let pending =
            if provenance.action.has_row() { &mut self.inserted } else { &mut self.history };
        pending.rows.push(values);
        pending.commits.append_rows(provenance, 1)?;
        if pending.rows.len() == MAX_PENDING_ROW_COUNT {
            self.flush_pending_rows()?;
        }
        Ok(())
    }

    fn add_block(&mut self, commit: &Commit, block: &Block) -> SqlResult<()> {
        let row_count = Segment::open_bytes(block.segment.clone())?.get_row_count() as u32;
        if row_count > 0 {
            let mut commits = CommitIndexWriter::default();
            let action = if block.may_replace { Action::BulkInsert } else { Action::InsertNew };
            let provenance = self.allocate_provenance(commit, action, row_count);
            commits.append_rows(provenance, row_count)?;
            self.segments.push(NewSegment {
                kind: SegmentKind::Inserted,
                schema: self.schema.clone(),
                data: block.segment.clone(),
                commits: commits.finish_index()?,
                is_block: true,
            });
        }
        Ok(())
    }

    /// Returns the provenance of the first of the next `row_count` operations of `commit`.
    fn allocate_provenance(
        &mut self,
        commit: &Commit,
        action: Action,
        row_count: u32,
    ) -> Provenance {
        let ordinal = self.allocate_ordinals(commit, row_count.into());
        Provenance { commit: CommitHeader::from_commit(commit), ordinal, action }
    }

    /// Returns the first of the next `count` ordinals of `commit`.
    fn allocate_ordinals(&mut self, commit: &Commit, count: u64) -> u64 {
        let next_ordinal = self.next_ordinal.filter(|(id, _)| *id == commit.id);
        let ordinal = next_ordinal.map_or(0, |(_, ordinal)| ordinal);
        self.next_ordinal = Some((commit.id, ordinal + count));
        ordinal
    }

    fn flush_pending_rows(&mut self) -> SqlResult<()> {
        for (index, values) in std::mem::take(&mut self.assigned_values) {
            build_array(self.schema.columns[index].column_type, values)?;
        }
        for (kind, pending) in
            [(SegmentKind::Inserted, &mut self.inserted), (SegmentKind::History, &mut self.history)]
        {
            let PendingRows { rows, commits } = std::mem::take(pending);
            if !rows.is_empty() {
                let data = match kind {
                    SegmentKind::History => encode_keys(self.schema, &rows)?,
                    _ => encode_rows(self.schema, &rows)?,
                };
                let (schema, commits) = (self.schema.clone(), commits.finish_index()?);
                self.segments.push(NewSegment { kind, schema, data, commits, is_block: false });
            }
        }
        Ok(())
    }
}

fn validate_delta(delta: &Delta) -> SqlResult<()> {
    let mut previous_sequence = delta.from;
    for Commit { id, .. } in &delta.commits {
        if id.origin != delta.origin || id.sequence <= previous_sequence || id.sequence > delta.to {
            return Err(SqlError::internal(format!(
                "commit {id} is out of order in the delta ({}, {}] of origin {}",
                delta.from, delta.to, delta.origin
            )));
        }
        previous_sequence = id.sequence;
    }
    Ok(())
}
