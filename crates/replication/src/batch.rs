//! Batches of commits: the unit of group commit, of mirroring and of the commit log.
//!
//! The committing task encodes the rows. They stay opaque until a worker builds deltas from them,
//! so the protocol's cost per commit does not depend on the number of rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rumordb_storage::{CATALOG_TABLE_ID, ResendRule, is_internal_table, map_on_threads};
use rumordb_types::conflict_rule::{EarlierRead, ReadHistory, ReadValue};
use rumordb_types::error::build_corruption_error;
use rumordb_types::shared_bytes::{deserialize_bytes, share_input};
use rumordb_types::{
    ClientId, Commit, CommitId, ConflictRule, Cut, Dependencies, Distribution, ExclusiveTable,
    HybridTimestamp, Metadata, Mutation, MutationBody, Operation, OriginId, RuleContext, Seals,
    SqlError, SqlResult, SqlState, TableId, TableSchema, UpsertBranch, VersionVector,
};
use serde::{Deserialize, Serialize};

use crate::codec::{decode_value, encode_value};
use crate::protocol::Lane;
use crate::{CommitFence, CommitRequest, WriteOrder};

/// The largest encoded size of one transaction's writes, in bytes.
pub const MAX_COMMIT_SIZE: usize = 768 << 20;

/// LZ4 expands data by at most this factor.
const MAX_LZ4_RATIO: usize = 255;

/// A larger commit uses the bulk lane, also if it has no blocks.
const MAX_LIVE_COMMIT_SIZE: usize = 1 << 20;

/// Applying one row operation costs about as much as applying this many more bytes.
const OPERATION_WEIGHT: u64 = 200;

/// A replica indexes each row operation with at most about this many bytes.
const OPERATION_INDEX_SIZE: u64 = 16;

/// Smaller row operations are not worth compressing: they fill less than a disk block.
const MIN_COMPRESSED_SIZE: usize = 2 << 10;

/// A larger mutation is stored as several, so that threads can share its encoding and decoding.
const MAX_MUTATION_OPERATION_COUNT: usize = 65_536;

/// The encoding of a [`MutationBody`].
#[derive(Debug, Serialize, Deserialize)]
enum EncodedBody {
    Plain(#[serde(deserialize_with = "deserialize_bytes")] Bytes),
    Lz4 { size: usize, compressed: Bytes },
}

impl EncodedBody {
    /// Encodes `body`, in several parts if it is large. Each part comes with its uncompressed size.
    fn encode_parts(body: MutationBody, thread_count: usize) -> Vec<(Self, usize)> {
        match body {
            MutationBody::Operations(mut operations)
                if operations.len() > MAX_MUTATION_OPERATION_COUNT =>
            {
                // Freeing the operations takes as long as encoding them, so the threads do that too.
                let take_operation = |operation: &mut _| {
                    std::mem::replace(operation, Operation::Delete { key: Vec::new() })
                };
                let chunks = operations.chunks_mut(MAX_MUTATION_OPERATION_COUNT).collect();
                map_on_threads(chunks, thread_count, |chunk: &mut [_]| {
                    Self::encode_body(
                        &MutationBody::Operations(chunk.iter_mut().map(take_operation).collect()),
                        false,
                    )
                })
            }
            _ => vec![Self::encode_body(&body, matches!(body, MutationBody::Operations(_)))],
        }
    }

    fn encode_body(body: &MutationBody, may_compress: bool) -> (Self, usize) {
        let encoded = encode_value(body);
        let size = encoded.len();
        if may_compress && (MIN_COMPRESSED_SIZE..=MAX_LIVE_COMMIT_SIZE).contains(&size) {
            return (
                Self::Lz4 { size, compressed: lz4_flex::block::compress(&encoded).into() },
                size,
            );
        }
        (Self::Plain(encoded), size)
    }

    fn decode_body(&self) -> SqlResult<MutationBody> {
        const DESCRIPTION: &str = "a mutation in the commit log";
        match self {
            Self::Plain(encoded) => share_input(encoded, || decode_value(encoded, DESCRIPTION)),
            Self::Lz4 { size, compressed } => {
                let size = MAX_COMMIT_SIZE.min(*size).min(compressed.len() * MAX_LZ4_RATIO);
                let encoded = lz4_flex::block::decompress(compressed, size)
                    .map_err(|error| build_corruption_error(DESCRIPTION, error))?;
                decode_value(&encoded, DESCRIPTION)
            }
        }
    }
}

/// A commit request whose rows are encoded.
#[derive(Debug)]
pub struct PreparedCommit {
    pub(crate) lane: Lane,
    pub(crate) token: Cut,
    pub(crate) weight: u64,
    /// The bytes of the writes in the log.
    log_size: u64,
    /// Estimates of their bytes in replicas: of all, and of those that each further replica repeats.
    replica_sizes: [u64; 2],
    pub(crate) rule: ConflictRule,
    pub(crate) metadata: Metadata,
    read_cut: Option<VersionVector>,
    earlier_reads: Vec<EarlierRead>,
    repeated_increments: Vec<ReadValue>,
    /// Present if an upsert could not read its key and may discard values. The writer fills it.
    pub(crate) readable_commits: Option<VersionVector>,
    pub(crate) client: Option<ClientId>,
    /// How the commit follows the earlier writes of `client`.
    pub order: WriteOrder,
    pub(crate) fence: Option<CommitFence>,
    pub(crate) arrival_time: Option<HybridTimestamp>,
    mutations: Vec<(Arc<TableSchema>, EncodedBody)>,
}

impl PreparedCommit {
    /// Encodes the rows of `request`. Fails if they exceed [`MAX_COMMIT_SIZE`].
    pub fn new(request: CommitRequest) -> SqlResult<Self> {
        Self::with_size_limit(request, MAX_COMMIT_SIZE, 1, || 1)
    }

    /// `count_copies` returns how often one message repeats the writes to replicated tables.
    pub(crate) fn with_size_limit(
        request: CommitRequest,
        size_limit: usize,
        thread_count: usize,
        count_copies: impl FnOnce() -> usize,
    ) -> SqlResult<Self> {
        let (mut has_blocks, mut operation_count, mut size, mut replicated_size) = (false, 0, 0, 0);
        let mut mutations = Vec::with_capacity(request.mutations.len());
        let (mut has_unread_upsert, mut metadata) = (false, request.metadata);
        for Mutation { schema, body } in request.mutations {
            match &body {
                MutationBody::Operations(operations) => {
                    operation_count += operations.len() as u64;
                    has_unread_upsert |=
                        operations.iter().any(|operation| may_discard_values(&schema, operation));
                    if operations.iter().any(|operation| {
                        matches!(operation, Operation::Delete { .. } | Operation::ChangeKey { .. })
                    }) {
                        metadata.insert_field(&ResendRule);
                    }
                }
                _ => has_blocks = true,
            }
            for (body, part_size) in EncodedBody::encode_parts(body, thread_count) {
                size += part_size;
                if schema.distribution == Distribution::Replicated {
                    replicated_size += part_size;
                }
                mutations.push((schema.clone(), body));
            }
        }
        check_commit_size(size, size_limit)?;
        if replicated_size > 0 {
            check_push_size(size, replicated_size, count_copies())?;
        }
        let (read_cut, earlier_reads, repeated_increments) = (request.read_cut)
            .map(|cut| (Some(cut.vector), cut.earlier_reads, cut.repeated_increments))
            .unwrap_or_default();
        Ok(Self {
            lane: if has_blocks || size > MAX_LIVE_COMMIT_SIZE { Lane::Bulk } else { Lane::Live },
            token: request.token,
            rule: ConflictRule::default(),
            metadata,
            read_cut,
            earlier_reads,
            repeated_increments,
            readable_commits: has_unread_upsert.then(VersionVector::default),
            weight: size as u64 + operation_count * OPERATION_WEIGHT,
            log_size: size as u64,
            replica_sizes: [
                size as u64 + operation_count * OPERATION_INDEX_SIZE,
                replicated_size as u64,
            ],
            client: request.client,
            order: WriteOrder::Known,
            fence: request.fence,
            arrival_time: request.arrival_time,
            mutations,
        })
    }

    /// Returns the bytes that the commit may take in the log, and in the node's replicas. Returns
    /// None if it writes only internal tables.
    pub(crate) fn estimate_disk_sizes(
        &self,
        count_replicas: impl FnOnce() -> usize,
    ) -> Option<[u64; 2]> {
        let [size, repeated_size] = self.replica_sizes;
        let repeat_count = if repeated_size > 0 { count_replicas().saturating_sub(1) } else { 0 };
        let replica_size = size + repeated_size * repeat_count as u64;
        let has_user_table = self.mutations.iter().any(|(schema, _)| !is_internal_table(schema.id));
        has_user_table.then_some([self.log_size, replica_size])
    }

    /// Returns whether the commit exceeds the window of its lane.
    pub(crate) fn is_large(&self) -> bool {
        self.weight > self.lane.get_window_size()
    }

    pub(crate) fn get_deferred_client(&self) -> Option<ClientId> {
        self.client.filter(|_| self.order == WriteOrder::Deferred)
    }

    /// Makes the commit depend on `end` and its `closure`, without having seen them.
    pub(crate) fn follow_origin(&mut self, end: CommitId, closure: &VersionVector) {
        self.read_cut.get_or_insert_with(|| self.token.vector.clone());
        self.token.vector.join(closure);
        self.token.vector.advance_origin(end.origin, end.sequence);
    }

    /// Removes the void commits from the token, and returns them. The commit still counts as having
    /// seen them, because they can have hidden the values that it overwrites. A store names its own read cut.
    pub(crate) fn remove_void_dependencies(&mut self, seals: &Seals) -> Vec<CommitId> {
        let token = &mut self.token.vector;
        let get_last_commit =
            |(origin, _)| CommitId { origin, sequence: token.get_sequence(origin) };
        let mut void_commits = Vec::from_iter(seals.iter().map(get_last_commit));
        void_commits.retain(|&commit| seals.is_void(commit));
        for commit in &void_commits {
            if !self.metadata.contains_field::<ExclusiveTable>() {
                let read_cut = self.read_cut.get_or_insert_with(|| token.clone());
                read_cut.advance_origin(commit.origin, commit.sequence);
            }
        }
        seals.remove_void_commits(token);
        void_commits
    }

    pub(crate) fn is_catalog_change(&self) -> bool {
        self.mutations.iter().any(|(schema, _)| schema.id == CATALOG_TABLE_ID)
    }
}

/// Returns whether `operation` is an upsert that could not read its key, and inserts a value that its
/// assignments neither set nor increment. No other upsert has a conflict that depends on the readable commits.
fn may_discard_values(schema: &TableSchema, operation: &Operation) -> bool {
    let Operation::Upsert { row, assignments, branch: UpsertBranch::Unknown, .. } = operation
    else {
        return false;
    };
    schema.columns.iter().zip(row).enumerate().any(|(index, (column, value))| {
        let assignment = assignments.iter().find(|found| found.column == column.id);
        !schema.primary_key.contains(&index)
            && assignment
                .is_none_or(|found| found.action.get_set_value().is_some_and(|set| set != value))
    })
}

/// Returns whether encoding `request` would delay the other tasks of its thread.
pub(crate) fn has_large_mutation(request: &CommitRequest) -> bool {
    request.mutations.iter().any(|mutation| {
        matches!(&mutation.body, MutationBody::Operations(all) if all.len() > MAX_MUTATION_OPERATION_COUNT)
    })
}

/// Fails with SQLSTATE 54000 if encoded writes of `size` bytes exceed `size_limit`.
pub(crate) fn check_commit_size(size: usize, size_limit: usize) -> SqlResult<()> {
    if size <= size_limit {
        return Ok(());
    }
    let message =
        format!("the transaction's writes take {size} bytes; the limit is {size_limit} bytes");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint(
        "Split the transaction, or use rumordb load. The limit is an eighth of memory_limit_mib.",
    ))
}

/// Fails with SQLSTATE 54000 if the commit would not fit in a push, and so reach no replica set. Of
/// its `size` bytes, a push has `copy_count` copies of `replicated_size`.
fn check_push_size(size: usize, replicated_size: usize, copy_count: usize) -> SqlResult<()> {
    if size - replicated_size + replicated_size * copy_count <= MAX_COMMIT_SIZE {
        return Ok(());
    }
    let message = format!(
        "the transaction's writes take {size} bytes, of which {replicated_size} are to replicated \
         tables and count {copy_count} times; the limit is {MAX_COMMIT_SIZE} bytes"
    );
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        .with_hint("Split the transaction, or use rumordb load."))
}

/// Consecutive commits of one origin. Each distinct schema is stored once, and so is a dependency
/// vector that consecutive commits share.
#[derive(Debug, Serialize, Deserialize)]
pub struct Batch {
    pub(crate) origin: OriginId,
    /// The sequence before the first commit.
    pub(crate) from: u64,
    /// The dependencies on other origins of all commits of the origin up to the end of the batch.
    pub(crate) closure: Arc<VersionVector>,
    schemas: Vec<Arc<TableSchema>>,
    #[serde(with = "rumordb_types::vector_list")]
    vectors: Vec<Arc<VersionVector>>,
    records: Vec<Record>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Record {
    timestamp: HybridTimestamp,
    client: Option<ClientId>,
    own_sequence: u64,
    dependencies: RecordDependencies,
    weight: u64,
    /// The index in [`Batch::schemas`] and the encoded [`MutationBody`].
    mutations: Vec<(usize, EncodedBody)>,
}

/// The conflict rule of a commit, and its dependencies on other origins: an index in
/// [`Batch::vectors`], or else the closure. The first two variants have the encoding of the
/// `Option<usize>` that release 0.1 wrote.
#[derive(Debug, Serialize, Deserialize)]
enum RecordDependencies {
    Version1Closure,
    Version1 { vector_index: usize },
    WithRule { vector_index: Option<usize>, rule: ConflictRule },
    WithOrder { vector_index: Option<usize>, rule: ConflictRule, order: u8 },
}

/// The `order` of a deferred commit. Release 0.2.0 also stored 2, for DDL during an outage. Such a commit
/// is published after its dependencies, as any other.
const DEFERRED_ORDER: u8 = 1;

impl Batch {
    /// Returns the batch of `commits`, which follow sequence `from` of `origin`.
    pub(crate) fn new(
        origin: OriginId,
        from: u64,
        closure: Arc<VersionVector>,
        commits: Vec<(HybridTimestamp, PreparedCommit)>,
    ) -> Self {
        let (schemas, vectors, records) = Default::default();
        let mut batch = Self { origin, from, closure, schemas, vectors, records };
        commits.into_iter().for_each(|(timestamp, commit)| batch.add_record(timestamp, commit));
        batch
    }

    fn add_record(&mut self, timestamp: HybridTimestamp, commit: PreparedCommit) {
        let is_catalog_change = commit.is_catalog_change();
        let PreparedCommit { token, read_cut, rule, weight, client, order, mutations, .. } = commit;
        // The closure orders the commit, so its record needs only what it has seen. But the catalog
        // derives a table's creating cut from the dependencies of its commit.
        let (mut vector, rule) = match read_cut {
            Some(_)
                if is_catalog_change
                    && mutations.iter().any(|(schema, _)| schema.id != CATALOG_TABLE_ID) =>
            {
                let context = rule.get_context().cloned().unwrap_or_default();
                (token.vector, RuleContext { read_cut, ..context }.into())
            }
            Some(read_cut) if !is_catalog_change => (read_cut, rule),
            _ => (token.vector, rule),
        };
        let rule = rule.add_history(ReadHistory {
            earlier_reads: commit.earlier_reads,
            repeated_increments: commit.repeated_increments,
            readable_commits: commit.readable_commits.unwrap_or_default(),
        });
        let rule = rule.add_metadata(commit.metadata);
        let own_sequence = vector.remove_origin(self.origin);
        let vector_index = (vector != *self.closure).then(|| {
            if self.vectors.last().is_none_or(|last| **last != vector) {
                self.vectors.push(Arc::new(vector));
            }
            self.vectors.len() - 1
        });
        let intern_schema = |(schema, body)| {
            let index = self.schemas.iter().position(|known| *known == schema);
            let index = index.unwrap_or_else(|| {
                self.schemas.push(schema);
                self.schemas.len() - 1
            });
            (index, body)
        };
        let mutations = mutations.into_iter().map(intern_schema).collect();
        self.records.push(Record {
            timestamp,
            client,
            own_sequence,
            dependencies: match order {
                WriteOrder::Known => RecordDependencies::WithRule { vector_index, rule },
                WriteOrder::Deferred => {
                    RecordDependencies::WithOrder { vector_index, rule, order: DEFERRED_ORDER }
                }
            },
            weight,
            mutations,
        });
    }

    /// Returns the sequence of the last commit.
    pub(crate) fn get_end(&self) -> u64 {
        self.from.saturating_add(self.records.len() as u64)
    }

    /// Returns the timestamp of the last commit, which is the highest of the origin so far.
    pub(crate) fn get_timestamp(&self) -> HybridTimestamp {
        self.records.last().map(|record| record.timestamp).unwrap_or_default()
    }

    /// Returns the timestamp of the commit with `sequence`, which the batch must hold.
    pub(crate) fn get_commit_timestamp(&self, sequence: u64) -> HybridTimestamp {
        self.records[(sequence - self.from - 1) as usize].timestamp
    }

    /// Returns the cost of applying the commits, in bytes or their equivalent.
    pub(crate) fn get_weight(&self) -> u64 {
        self.records.iter().fold(0, |sum, record| sum.saturating_add(record.weight))
    }

    /// Returns about the size of the writes in a log.
    pub(crate) fn measure_writes(&self) -> u64 {
        let mutations = self.records.iter().flat_map(|record| &record.mutations);
        let sizes = mutations.map(|(_, body)| match body {
            EncodedBody::Plain(bytes) | EncodedBody::Lz4 { compressed: bytes, .. } => bytes.len(),
        });
        sizes.sum::<usize>() as u64
    }

    /// Returns the session token after the commit with `sequence`.
    pub(crate) fn build_token(&self, sequence: u64) -> Cut {
        let mut vector = VersionVector::clone(&self.closure);
        vector.advance_origin(self.origin, sequence);
        Cut { vector, timestamp: self.get_timestamp() }
    }

    /// Iterates over the clients that the commits name, each with the token after its last commit.
    pub(crate) fn list_client_tokens(&self) -> impl Iterator<Item = (ClientId, Cut)> {
        let last_sequences: BTreeMap<_, _> = (self.list_records())
            .filter_map(|(sequence, record)| Some((record.client?, sequence)))
            .collect();
        last_sequences.into_iter().map(|(client, sequence)| (client, self.build_token(sequence)))
    }

    /// Iterates over the tables that the commits write.
    pub(crate) fn list_tables(&self) -> impl Iterator<Item = TableId> {
        self.schemas.iter().map(|schema| schema.id)
    }

    /// Iterates over the sequences of the deferred commits with their clients.
    pub(crate) fn list_deferrals(&self) -> impl Iterator<Item = (u64, ClientId)> {
        self.list_records().filter_map(|(sequence, record)| match record.dependencies {
            RecordDependencies::WithOrder { order: DEFERRED_ORDER, .. } => {
                Some((sequence, record.client?))
            }
            _ => None,
        })
    }

    /// Decodes the commits in `(after, up_to]`, and returns each one's weight and the results of
    /// `convert`. That gets a whole commit, or on `thread_count` threads the parts of a large one.
    pub(crate) fn decode_commits<R: Send>(
        &self,
        (after, up_to): (u64, u64),
        thread_count: usize,
        convert: impl Fn(Commit) -> SqlResult<R> + Sync,
    ) -> impl Iterator<Item = SqlResult<(u64, Vec<R>)>> {
        let records =
            self.list_records().filter(move |&(sequence, _)| after < sequence && sequence <= up_to);
        records.map(move |(sequence, record)| {
            let part_count =
                record.weight / (MAX_MUTATION_OPERATION_COUNT as u64 * OPERATION_WEIGHT);
            let part_length = record.mutations.len().div_ceil(part_count.max(1) as usize);
            let parts = record.mutations.chunks(part_length.max(1)).collect();
            let results = map_on_threads(parts, thread_count, |mutations| {
                convert(self.decode_commit(sequence, record, mutations)?)
            });
            Ok((record.weight, results.into_iter().collect::<SqlResult<_>>()?))
        })
    }

    fn list_records(&self) -> impl Iterator<Item = (u64, &Record)> {
        (self.from.saturating_add(1)..=u64::MAX).zip(&self.records)
    }

    fn decode_commit(
        &self,
        sequence: u64,
        record: &Record,
        mutations: &[(usize, EncodedBody)],
    ) -> SqlResult<Commit> {
        let id = CommitId { origin: self.origin, sequence };
        let build_index_error =
            || build_corruption_error(&format!("commit {id}"), "an index is out of range");
        let (vector_index, rule) = match &record.dependencies {
            RecordDependencies::Version1Closure => (None, ConflictRule::Version1),
            RecordDependencies::Version1 { vector_index } => {
                (Some(*vector_index), ConflictRule::Version1)
            }
            RecordDependencies::WithRule { vector_index, rule }
            | RecordDependencies::WithOrder { vector_index, rule, .. } => {
                (*vector_index, rule.clone())
            }
        };
        let vector = match vector_index {
            Some(index) => self.vectors.get(index).ok_or_else(build_index_error)?,
            None => &self.closure,
        };
        let decode_mutation = |(schema_index, body): &(usize, EncodedBody)| {
            let schema = self.schemas.get(*schema_index).ok_or_else(build_index_error)?.clone();
            Ok(Mutation { schema, body: body.decode_body()? })
        };
        Ok(Commit {
            id,
            timestamp: record.timestamp,
            dependencies: Dependencies {
                own_sequence: record.own_sequence,
                other_origins: vector.clone(),
                rule,
            },
            mutations: mutations.iter().map(decode_mutation).collect::<SqlResult<_>>()?,
        })
    }
}
