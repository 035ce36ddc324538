//! Repairs a replica of which no peer has an intact copy. The caller supplies the network.
//!
//! Each damaged segment of operations is rewritten with the same rows in the same order, so its flags
//! and its commit index stay valid. The values that it cannot read come from the peers, which find them by
//! commit and ordinal. Resolved rows and summaries are computed again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use rumordb_segment::{SegmentSchema, SegmentWriter, VECTOR_SIZE};
use rumordb_types::array::build_array;
use rumordb_types::error::build_corruption_error;
use rumordb_types::{
    ColumnDefinition, CommitId, PartitionId, SqlError, SqlResult, TableId, TableSchema, Value,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::commit_index::{CommitIndexWriter, CommitSummary, Run};
use crate::digest::compute_segment_digest;
use crate::encoding::encode_value;
use crate::operation::measure_values;
use crate::replica::Table;
use crate::storage::Storage;
use crate::stored_segment::{SegmentDescriptor, StoredSegment};

/// The size at which one read of a column ends.
const MAX_READ_BYTE_COUNT: usize = 2 << 20;

/// Asks a replica for one column of some operations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ValueRequest {
    partition: PartitionId,
    schema: Arc<TableSchema>,
    column: ColumnDefinition,
    /// The commit and the ordinal of each operation.
    operations: Vec<(CommitId, u64)>,
}

/// The values of a prefix of the requested operations.
///
/// The replicas of a partition that was split can number the operations of one commit differently.
/// The hashes show that both mean the same ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ValueReply {
    values: Vec<Value>,
    /// A hash of all ordinals of the commits of that prefix.
    ordinal_hash: u128,
    /// A hash of each column of that prefix, if it is readable.
    column_hashes: Vec<Option<u128>>,
}

/// The result of [`Storage::advance_repair`].
#[derive(Debug)]
pub enum RepairStep {
    /// No segment is damaged any more.
    Finished,
    /// The repair needs the reply of a peer.
    NeedsValues(ValueRequest),
    /// The reply does not describe the requested operations. That of another peer may.
    ReplyRejected,
}

/// The progress of the repair of one replica.
pub struct ReplicaRepair {
    partition: PartitionId,
    /// The damaged segments of operations. The last one is being rewritten.
    segments: Vec<Arc<StoredSegment>>,
    writer: Option<SegmentWriter>,
    /// The next value that `writer` needs.
    column_index: usize,
    row_index: u32,
    /// The tables in which a segment of operations stays damaged.
    skipped_tables: BTreeSet<TableId>,
    /// Why the first of those segments was skipped.
    first_error: Option<SqlError>,
}

/// A segment and the index of one of its rows.
type SegmentRow = (Arc<StoredSegment>, u32);

/// All runs of some commits in one table, by commit and first ordinal.
struct CommitRuns(BTreeMap<CommitId, BTreeMap<u64, (Arc<StoredSegment>, Run)>>);

impl ReplicaRepair {
    /// Leaves the current segment damaged, because no peer has supplied the requested values.
    pub fn skip_requested_segment(&mut self) {
        self.skip_segment(build_corruption_error("a segment", "no peer has supplied its values"));
    }

    fn skip_segment(&mut self, error: SqlError) {
        let segment = self.pop_segment();
        self.skipped_tables.extend(segment.map(|segment| segment.schema.id));
        self.first_error.get_or_insert(error);
    }

    fn pop_segment(&mut self) -> Option<Arc<StoredSegment>> {
        (self.writer, self.column_index, self.row_index) = (None, 0, 0);
        self.segments.pop()
    }
}

impl Storage {
    /// Finds the damaged segments of operations of `partition`.
    pub fn start_repair(&self, partition: PartitionId) -> SqlResult<ReplicaRepair> {
        Ok(ReplicaRepair {
            partition,
            segments: self.list_damaged_segments(partition, StoredSegment::has_operations)?,
            writer: None,
            column_index: 0,
            row_index: 0,
            skipped_tables: BTreeSet::new(),
            first_error: None,
        })
    }

    /// Continues `repair`, with the `reply` to its last request if it has made one. A segment that
    /// cannot be rewritten is skipped, and its error is returned after the repair of the others.
    pub fn advance_repair(
        &self,
        repair: &mut ReplicaRepair,
        mut reply: Option<ValueReply>,
    ) -> SqlResult<RepairStep> {
        let partition = repair.partition;
        while let Some(segment) = repair.segments.last().cloned() {
            match self.advance_segment_repair(repair, &segment, reply.take()) {
                Ok(RepairStep::Finished) => {
                    repair.pop_segment();
                    // Only one repaired segment at a time is in memory.
                    self.write_checkpoint(|_| true)?;
                }
                Ok(step) => return Ok(step),
                Err(error) => repair.skip_segment(error),
            }
        }
        for segment in self.list_damaged_segments(partition, |found| !found.has_operations())? {
            // A replay needs the table's operations, and removes its readable resolved rows too.
            if repair.skipped_tables.contains(&segment.schema.id) {
                continue;
            }
            self.change_damaged_table(partition, &segment, |table, index| match table.discarded {
                Some(_) => drop(table.segments.remove(index)),
                None => table.reset_resolution(),
            });
        }
        self.write_checkpoint(|writer| writer.merge_count > 0)?;
        repair.first_error.take().map_or(Ok(RepairStep::Finished), Err)
    }

    /// Continues with `segment`, the current one of `repair`. Returns `Finished` once it is replaced.
    fn advance_segment_repair(
        &self,
        repair: &mut ReplicaRepair,
        segment: &Arc<StoredSegment>,
        mut reply: Option<ValueReply>,
    ) -> SqlResult<RepairStep> {
        let (partition, schema) = (repair.partition, &segment.schema);
        if repair.writer.is_none() {
            // No peer can replace a damaged commit index.
            segment.commits.visit_runs(|_| Ok(()))?;
        }
        let create_writer = || SegmentWriter::for_memory(SegmentSchema::from(&**schema));
        while let Some(column) = schema.columns.get(repair.column_index) {
            let indices = (repair.row_index..segment.get_row_count()).take(VECTOR_SIZE);
            let rows = indices.map(|index| (segment.clone(), index)).collect_vec();
            let values = match reply.take() {
                Some(reply) if self.is_reply_valid(partition, &rows, &reply)? => reply.values,
                Some(_) => return Ok(RepairStep::ReplyRejected),
                None => read_value_prefix(&rows, column),
            };
            if values.is_empty() {
                let (schema, column) = (schema.clone(), column.clone());
                let operations = list_operations(&rows)?;
                let request = ValueRequest { partition, schema, column, operations };
                return Ok(RepairStep::NeedsValues(request));
            }
            let writer = repair.writer.get_or_insert_with(create_writer);
            writer.append_array(&build_array(column.column_type, values.iter())?)?;
            repair.row_index += values.len() as u32;
            if repair.row_index == segment.get_row_count() {
                writer.finish_column()?;
                (repair.column_index, repair.row_index) = (repair.column_index + 1, 0);
            }
        }
        let writer = repair.writer.take().unwrap_or_else(create_writer);
        self.replace_damaged_segment(partition, segment, writer)?;
        Ok(RepairStep::Finished)
    }

    /// Answers the `request` of a peer, unless the first value is absent or unreadable here too.
    pub fn read_requested_values(&self, request: &ValueRequest) -> SqlResult<Option<ValueReply>> {
        let ValueRequest { partition, schema, column, operations } = request;
        let runs = self.find_commit_runs(*partition, schema, operations)?;
        let rows = operations.iter().map_while(|&operation| runs.find_row(operation)).collect_vec();
        let values = read_value_prefix(&rows, column);
        Ok((!values.is_empty()).then(|| ValueReply {
            ordinal_hash: runs.hash_ordinals(&operations[..values.len()]),
            column_hashes: hash_columns(&rows[..values.len()], schema),
            values,
        }))
    }

    /// Returns whether `reply` describes a prefix of `rows`, which are consecutive in one segment.
    fn is_reply_valid(
        &self,
        partition: PartitionId,
        rows: &[SegmentRow],
        reply: &ValueReply,
    ) -> SqlResult<bool> {
        let Some(rows @ [(segment, _), ..]) = rows.get(..reply.values.len()) else {
            return Ok(false);
        };
        let operations = list_operations(rows)?;
        let runs = self.find_commit_runs(partition, &segment.schema, &operations)?;
        let hashes = hash_columns(rows, &segment.schema).into_iter().zip(&reply.column_hashes);
        Ok(runs.hash_ordinals(&operations) == reply.ordinal_hash
            && hashes.filter_map(|(own, &other)| own.zip(other)).all(|(own, other)| own == other))
    }

    fn find_commit_runs(
        &self,
        partition: PartitionId,
        schema: &TableSchema,
        operations: &[(CommitId, u64)],
    ) -> SqlResult<CommitRuns> {
        let mut runs: BTreeMap<_, _> =
            operations.iter().map(|&(commit, _)| (commit, BTreeMap::new())).collect();
        let commits = runs.keys().copied().collect_vec();
        let may_have_commit = |summary: &CommitSummary| {
            summary.sequences.iter().any(|(origin, sequences)| {
                commits.iter().any(|id| id.origin == *origin && sequences.contains(&id.sequence))
            })
        };
        let replica = self.get_replica(partition)?;
        let segments = replica.tables.get(&schema.id).into_iter().flat_map(|table| &table.segments);
        for segment in segments.filter(|found| may_have_commit(found.commits.get_summary())) {
            // The runs of a damaged page are absent, which matters only if they have one of `commits`.
            let directory = segment.commits.read_directory().unwrap_or_default();
            for page in directory.iter().filter(|page| may_have_commit(&page.summary)) {
                for run in segment.commits.read_page(page).unwrap_or_default().iter() {
                    if let Some(commit_runs) = runs.get_mut(&run.first.commit.id) {
                        commit_runs.insert(run.first.ordinal, (segment.clone(), run.clone()));
                    }
                }
            }
        }
        Ok(CommitRuns(runs))
    }

    fn replace_damaged_segment(
        &self,
        partition: PartitionId,
        damaged: &StoredSegment,
        writer: SegmentWriter,
    ) -> SqlResult<()> {
        let mut commits = CommitIndexWriter::default();
        commits.append_index(&damaged.commits)?;
        let (data, commits) = (writer.finish_block()?, commits.finish_index()?);
        let descriptor =
            SegmentDescriptor::new(damaged.kind, damaged.schema.clone(), data, commits);
        let segment = StoredSegment::open(descriptor, &self.files)?;
        let digest = compute_segment_digest(&segment)?;
        if damaged.digest.get().is_some_and(|&stored_digest| stored_digest != digest) {
            return Err(build_corruption_error("a repaired segment", "its digest has changed"));
        }
        self.change_damaged_table(partition, damaged, |table, index| {
            let flags = table.segments[index].flags.clone();
            table.segments[index] = Arc::new(StoredSegment { flags, ..segment });
        });
        Ok(())
    }

    /// Passes the table of `damaged` and that segment's index to `change`, if it still exists.
    fn change_damaged_table(
        &self,
        partition: PartitionId,
        damaged: &StoredSegment,
        change: impl FnOnce(&mut Table, usize),
    ) {
        let _maintenance = self.maintenance.lock();
        let mut writer = self.writer.lock();
        self.change_table(&mut writer, partition, damaged.schema.id, |table| {
            if let Some(index) = table.segments.iter().position(|found| found.id == damaged.id) {
                tracing::warn!(%partition, table = table.schema.name, "repaired a damaged segment");
                change(table, index);
                table.versions = Arc::default();
            }
        });
        writer.merge_count += 1;
    }
}

impl CommitRuns {
    fn find_row(&self, (commit, ordinal): (CommitId, u64)) -> Option<SegmentRow> {
        let (first_ordinal, (segment, run)) = self.0[&commit].range(..=ordinal).next_back()?;
        let row_index = run.rows.clone().nth(usize::try_from(ordinal - first_ordinal).ok()?)?;
        Some((segment.clone(), row_index))
    }

    /// Hashes the ordinals of the commits of `operations`, however they are divided into runs.
    fn hash_ordinals(&self, operations: &[(CommitId, u64)]) -> u128 {
        let mut hasher = Xxh3::new();
        for commit in operations.iter().map(|(commit, _)| commit).unique() {
            let ranges = (self.0[commit].iter())
                .map(|(&start, (_, run))| (start, start.wrapping_add(run.rows.len() as u64)))
                .coalesce(|left, right| {
                    if left.1 == right.0 { Ok((left.0, right.1)) } else { Err((left, right)) }
                });
            hasher.update(&encode_value(&ranges.collect_vec()));
        }
        hasher.digest128()
    }
}

/// Returns the commit and the ordinal of each of `rows`, which ascend in one segment.
fn list_operations(rows: &[SegmentRow]) -> SqlResult<Vec<(CommitId, u64)>> {
    let [(segment, _), ..] = rows else { return Ok(Vec::new()) };
    let provenances = segment.read_provenances(&rows.iter().map(|row| row.1).collect_vec())?;
    Ok(provenances.into_iter().map(|found| (found.commit.id, found.ordinal)).collect())
}

/// Returns the values of `column` for a prefix of `rows`. It is empty only if the first is unreadable.
fn read_value_prefix(rows: &[SegmentRow], column: &ColumnDefinition) -> Vec<Value> {
    let (mut values, mut byte_count) = (Vec::new(), 0);
    for group in rows.chunk_by(|left, right| left.0.id == right.0.id && left.1 < right.1) {
        let (segment, indices) = (&group[0].0, group.iter().map(|row| row.1).collect_vec());
        let read_prefix = |shift| {
            let indices = &indices[..indices.len() >> shift];
            segment.read_columns([column].into_iter(), indices, MAX_READ_BYTE_COUNT).ok()
        };
        let prefix = (0..=indices.len().ilog2()).find_map(read_prefix).unwrap_or_default().concat();
        let is_complete = prefix.len() == group.len();
        byte_count += measure_values(&prefix);
        values.extend(prefix);
        if !is_complete || byte_count >= MAX_READ_BYTE_COUNT {
            break;
        }
    }
    values
}

fn hash_columns(rows: &[SegmentRow], schema: &TableSchema) -> Vec<Option<u128>> {
    let hash_column = |column| {
        let (mut hasher, mut remaining) = (Xxh3::new(), rows);
        while !remaining.is_empty() {
            let values =
                Some(read_value_prefix(remaining, column)).filter(|read| !read.is_empty())?;
            values.iter().for_each(|value| hasher.update(&encode_value(value)));
            remaining = &remaining[values.len()..];
        }
        Some(hasher.digest128())
    };
    schema.columns.iter().map(hash_column).collect()
}
