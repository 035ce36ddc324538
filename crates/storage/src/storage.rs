//! The replicas of one node: the write path, and the entry points of reads.

use std::borrow::Cow;
use std::io::Write;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_segment::TARGET_ROW_COUNT;
use rumordb_types::{
    Clock, Delta, HashRange, MutationBody, PartitionId, Seals, SqlResult, TableSchema, Value,
    VersionVector,
};

use crate::conflicts::{Conflict, ConflictFilter, visit_conflicts};
use crate::damage::Verification;
use crate::delta_selection::select_new_deltas;
use crate::digest::{self, ReplicaSummary};
use crate::disk_space::fit_deltas_to_space;
use crate::erasure::ErasureProgress;
use crate::expiry::ReleaseTimes;
use crate::files::{FileRange, FileStore};
use crate::ingest::Ingestion;
use crate::log::LogWriter;
use crate::lookup::look_up_rows;
use crate::maintenance::Maintenance;
use crate::parallel::map_on_threads;
use crate::recovery::SalvagedReplica;
use crate::replica::Replica;
use crate::segment_delta::SegmentDelta;
use crate::snapshot::{TableSnapshot, build_snapshot};
use crate::state::{PublishedState, State};
use crate::statistics::{TableStatistics, merge_statistics};
use crate::summary::MAX_SMALL_REPLAY_BYTE_COUNT;
use crate::{export, supply};

/// With fewer rows, the footer and the padding of a segment outweigh its values.
const MIN_SEGMENT_DELTA_ROW_COUNT: usize = 48;

/// Sizes that depend on the machine, or that tests reduce.
#[derive(Clone, Debug)]
pub struct StorageOptions {
    /// The row count of a full segment.
    pub segment_row_count: usize,
    /// The log size at which recent rows leave memory. Writes wait for that at twice the size.
    pub checkpoint_byte_count: u64,
    /// The capacity of the caches of indexes and dictionaries. An export uses as much again.
    pub cache_byte_count: usize,
    /// The size up to which a segment has no file: it stays in memory, and is part of the manifest.
    pub embedded_byte_count: u64,
    /// How long queries at earlier cuts can still read a purged table, or expired rows.
    pub discard_delay_microseconds: u64,
    /// The shortest time between two erasures that no `VACUUM` has requested.
    pub erasure_interval: Duration,
    /// How long a dropped or truncated table stays in the recycle bin.
    pub recycle_bin_period: Duration,
    /// The number of threads that encode or resolve one large delta, including the caller.
    pub thread_count: usize,
}

/// What [`Storage::apply_deltas`] did with one delta.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeltaOutcome {
    /// The replica durably holds the origin up to the delta's end, or beyond.
    Applied,
    /// The delta starts after `held_sequence`, the end of what the replica holds, and was ignored.
    Gap {
        /// The replica's entry for the origin.
        held_sequence: u64,
    },
}

/// The replicas of one node. Methods may be called from any thread. They block on I/O, but reads
/// never wait for a write or for maintenance.
#[derive(Debug)]
pub struct Storage {
    pub(crate) state: PublishedState,
    pub(crate) files: FileStore,
    pub(crate) clock: Arc<dyn Clock>,
    pub(crate) options: StorageOptions,
    // The locks, in the order in which they are taken.
    pub(crate) maintenance: Mutex<Maintenance>,
    pub(crate) checkpoint_lock: Mutex<()>,
    pub(crate) writer: Mutex<Writer>,
    pub(crate) verification: Mutex<Verification>,
    pub(crate) salvaged_replicas: Mutex<Vec<Arc<SalvagedReplica>>>,
    pub(crate) release_times: Mutex<ReleaseTimes>,
    pub(crate) row_cache: Mutex<crate::row_cache::RowCache>,
    /// Whether the last checkpoint has failed because the disk was full.
    pub(crate) lacks_checkpoint_space: AtomicBool,
    pub(crate) erasure_progress: ErasureProgress,
    /// Whether a `VACUUM` waits for the discard of removed generations.
    pub(crate) is_discard_awaited: AtomicBool,
}

/// The right to change the state.
#[derive(Debug, Default)]
pub(crate) struct Writer {
    pub log: LogWriter,
    /// The size of the records, resolved rows and summaries that the manifest does not include.
    pub log_byte_count: u64,
    /// The size of the largest refusal of deltas for lack of space, until the disk has room for it.
    pub refused_byte_count: u64,
    /// The number of background merges that the manifest does not include.
    pub merge_count: u64,
    /// A lower bound of the numbers of the files that a running merge creates.
    pub merge_file_number: Option<u64>,
    /// The file number of the last checkpoint of this process.
    pub manifest_file_number: u64,
    /// The manifests and logs below this file number may hold the operations of a finished erasure.
    pub erasure_file_number: u64,
    /// In microseconds since the Unix epoch.
    pub checkpoint_time: u64,
    /// When a checkpoint for a nearly full disk has last failed, in the same unit.
    pub checkpoint_failure_time: u64,
}

impl Default for StorageOptions {
    fn default() -> Self {
        Self {
            segment_row_count: TARGET_ROW_COUNT,
            checkpoint_byte_count: 32 << 20,
            cache_byte_count: 256 << 20,
            embedded_byte_count: 64 << 10,
            discard_delay_microseconds: 60_000_000,
            erasure_interval: Duration::from_secs(24 * 3600),
            recycle_bin_period: Duration::from_secs(24 * 3600),
            thread_count: 1,
        }
    }
}

impl Storage {
    /// Applies `deltas`, in any order, and returns the outcome of each. They are durable on return,
    /// by one synchronization. After an error none is applied, except those that fit in a nearly full
    /// disk. Other calls proceed while one resolves the keys of a large delta.
    pub fn apply_deltas(&self, deltas: Vec<Delta>) -> SqlResult<Vec<DeltaOutcome>> {
        self.apply_mixed_deltas(deltas, Vec::new())
    }

    /// Returns whether `delta` is large enough to travel as a [`SegmentDelta`].
    pub fn prefers_segments(&self, delta: &Delta) -> bool {
        let threshold =
            MIN_SEGMENT_DELTA_ROW_COUNT.min(self.options.segment_row_count.div_ceil(2048));
        let mutations = delta.commits.iter().flat_map(|commit| &commit.mutations);
        let row_counts = mutations.map(|mutation| match &mutation.body {
            MutationBody::Operations(operations) => operations.len(),
            _ => threshold,
        });
        row_counts.sum::<usize>() >= threshold
    }

    /// Does what [`SegmentDelta::encode_delta`] does, on several threads if `delta` is large.
    pub fn encode_delta(&self, delta: &Delta) -> SqlResult<SegmentDelta> {
        SegmentDelta::encode_deltas(
            delta.partition,
            [(delta, delta.from)],
            self.options.thread_count,
        )
    }

    /// Does the same for each of `deltas`. Several are encoded and freed at the same time.
    pub fn encode_deltas(&self, deltas: Vec<Delta>) -> SqlResult<Vec<SegmentDelta>> {
        let threads_per_delta = (self.options.thread_count / deltas.len().max(1)).max(1);
        let encoded = map_on_threads(deltas, self.options.thread_count, |delta| {
            SegmentDelta::encode_deltas(delta.partition, [(&delta, delta.from)], threads_per_delta)
        });
        encoded.into_iter().collect()
    }

    /// Returns the number of threads that may work on one large commit.
    pub fn get_thread_count(&self) -> usize {
        self.options.thread_count
    }

    /// Returns the row count from which compaction merges a segment with no other.
    pub fn get_final_row_count(&self) -> usize {
        self.build_merge_policy().compute_final_size() as usize
    }

    /// Applies deltas of both forms as [`Self::apply_deltas`] does. The outcomes of `row_deltas`
    /// come first.
    pub fn apply_mixed_deltas(
        &self,
        row_deltas: Vec<Delta>,
        segment_deltas: Vec<SegmentDelta>,
    ) -> SqlResult<Vec<DeltaOutcome>> {
        self.write_checkpoint_if_full()?;
        let space = self.prepare_disk_space();
        let row_origins = row_deltas.iter().map(|delta| (delta.partition, delta.origin));
        let origins = segment_deltas
            .iter()
            .flat_map(|delta| delta.ranges.iter().map(|range| (delta.partition, range.origin)));
        let origins = origins.chain(row_origins).collect_vec();
        let mut writer = self.writer.lock();
        let (mut deltas, outcomes) =
            select_new_deltas(&self.state.load(), row_deltas, segment_deltas)?;
        let refusal = space.and_then(|space| {
            fit_deltas_to_space(&mut deltas, space, &self.state.load(), &mut writer)
        });
        if !deltas.is_empty() {
            let record = writer.log.prepare_record(&mut deltas, &self.files)?;
            let (state, resolved_byte_count) =
                self.compute_next_state(&deltas, &record.segment_locations)?;
            writer.log_byte_count +=
                writer.log.append_record(&record, &self.files)? + resolved_byte_count;
            self.publish_state(&mut writer, state, &deltas);
        }
        drop((writer, deltas));
        let is_unreported = |(partition, origin)| {
            self.state
                .load()
                .replicas
                .get(&partition)
                .is_some_and(|replica| replica.unreported.contains_key(&origin))
        };
        if origins.into_iter().any(is_unreported) {
            self.finish_resolution();
        }
        refusal.map_or(Ok(outcomes), Err)
    }

    /// Returns the commits that the replica holds durably: none if this node does not store it.
    pub fn get_vector(&self, partition: PartitionId) -> VersionVector {
        let state = self.state.load();
        state
            .replicas
            .get(&partition)
            .map(|replica| replica.build_reported_vector())
            .unwrap_or_default()
    }

    /// Returns the commits from `after` to at most `up_to`, if the replica holds any. They end early
    /// at about `byte_limit` stored bytes, but include at least one commit.
    pub fn read_delta(
        &self,
        partition: PartitionId,
        after: &VersionVector,
        up_to: &VersionVector,
        byte_limit: usize,
    ) -> SqlResult<Option<SegmentDelta>> {
        let replica = self.get_replica(partition)?;
        self.read_range_delta((partition, &replica.partition.hash_range), after, up_to, byte_limit)
    }

    /// Does what [`Self::read_delta`] does, from any replica that contains `hash_range`. So a replica
    /// supplies the partitions into which it is split.
    pub fn read_range_delta(
        &self,
        (partition, hash_range): (PartitionId, &HashRange),
        after: &VersionVector,
        up_to: &VersionVector,
        byte_limit: usize,
    ) -> SqlResult<Option<SegmentDelta>> {
        let state = self.state.load_full();
        let replicas = state.replicas.values();
        let sources = replicas.filter(|replica| replica.partition.contains_range(hash_range));
        let mut deltas =
            sources.sorted_by_key(|replica| replica.partition.id != partition).map(|replica| {
                supply::read_delta(
                    replica,
                    (partition, hash_range),
                    after,
                    up_to,
                    byte_limit as u64,
                )
            });
        match deltas.find_map(Result::transpose) {
            Some(result) => result.map(Some),
            None => {
                self.read_salvaged_delta((partition, hash_range), after, up_to, byte_limit as u64)
            }
        }
    }

    /// Returns the cache of the pages and indexes of all segments.
    pub fn get_page_cache(&self) -> Weak<dyn rumordb_types::ReclaimableCache> {
        Arc::<rumordb_segment::PageCache>::downgrade(&self.files.page_cache)
    }

    /// Returns the rows of a table at `cut`, or fails with 58R01 if the replica cannot reproduce it.
    pub fn read_snapshot(
        &self,
        partition: PartitionId,
        schema: &TableSchema,
        cut: &VersionVector,
    ) -> SqlResult<TableSnapshot> {
        let replica = self.get_replica(partition)?;
        let table = replica.find_readable_table(schema.id, cut)?;
        table.map_or_else(
            || Ok(TableSnapshot::default()),
            |table| build_snapshot(&table, cut, Some(self))?.add_missing_columns(schema),
        )
    }

    /// Returns the row of each of `keys` at `cut`.
    pub fn read_rows(
        &self,
        partition: PartitionId,
        schema: &TableSchema,
        keys: &[Vec<Value>],
        cut: &VersionVector,
    ) -> SqlResult<Vec<Option<Vec<Value>>>> {
        self.read_rows_with_limit(partition, schema, keys, cut, usize::MAX)
    }

    /// Does the same, but fails with SQLSTATE 53200 instead of performing or awaiting a large replay.
    pub fn read_rows_without_large_replay(
        &self,
        partition: PartitionId,
        schema: &TableSchema,
        keys: &[Vec<Value>],
        cut: &VersionVector,
    ) -> SqlResult<Vec<Option<Vec<Value>>>> {
        self.read_rows_with_limit(partition, schema, keys, cut, MAX_SMALL_REPLAY_BYTE_COUNT)
    }

    fn read_rows_with_limit(
        &self,
        partition: PartitionId,
        schema: &TableSchema,
        keys: &[Vec<Value>],
        cut: &VersionVector,
        replay_byte_limit: usize,
    ) -> SqlResult<Vec<Option<Vec<Value>>>> {
        let replica = self.get_replica(partition)?;
        let table = replica.find_readable_table(schema.id, cut)?;
        table.map_or_else(
            || Ok(vec![None; keys.len()]),
            |table| look_up_rows(&table, schema, keys, cut, replay_byte_limit),
        )
    }

    /// Returns all conflicts at `cut`, which take about 1 KiB each.
    pub fn read_conflicts(
        &self,
        partition: PartitionId,
        cut: &VersionVector,
    ) -> SqlResult<Vec<Conflict>> {
        let mut conflicts = Vec::new();
        self.visit_conflicts(
            partition,
            (cut, &Seals::default()),
            &ConflictFilter::default(),
            |batch| {
                conflicts.extend(batch);
                Ok(())
            },
        )?;
        Ok(conflicts)
    }

    /// Passes at least the conflicts at `cut` that `filter` selects to `visit_batch`, in bounded
    /// memory. A batch may be empty. Each conflict is reported by exactly one partition. `seals` are those
    /// with which the cut was chosen. This node may not have stored them yet.
    pub fn visit_conflicts(
        &self,
        partition: PartitionId,
        (cut, seals): (&VersionVector, &Seals),
        filter: &ConflictFilter,
        visit_batch: impl FnMut(Vec<Conflict>) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let (replica, seals) =
            (self.get_replica(partition)?, self.get_seals().merge_at_cut(seals, cut));
        visit_conflicts(&replica, cut, &seals, filter, visit_batch)
    }

    /// Returns estimates of the newest rows.
    pub fn get_statistics(
        &self,
        partition: PartitionId,
        schema: &TableSchema,
    ) -> SqlResult<TableStatistics> {
        merge_statistics(
            self.get_replica(partition)?.tables.get(&schema.id).map(Arc::as_ref),
            schema,
        )
    }

    /// Returns the size of the replica's segments: zero if this node does not store it.
    pub fn count_stored_bytes(&self, partition: PartitionId) -> u64 {
        let Ok(replica) = self.get_replica(partition) else { return 0 };
        let segments = replica.tables.values().flat_map(|table| &table.segments);
        segments.map(|segment| segment.get_byte_count()).sum()
    }

    /// Returns the row count and the digest.
    pub fn summarize_replica(&self, partition: PartitionId) -> SqlResult<ReplicaSummary> {
        let replica = self.get_replica(partition)?;
        self.verify_unverified_segments(&replica)?;
        let _exclusion = replica.summary_lock.lock();
        digest::summarize_replica(&replica)
    }

    /// Writes the canonical bytes.
    pub fn export_replica(&self, partition: PartitionId, output: &mut dyn Write) -> SqlResult<()> {
        let stored = self.get_replica(partition)?;
        let mut replica = Replica::clone(&stored);
        for table in replica.tables.values_mut() {
            let erased = stored.add_erasures(Cow::Borrowed(table), &stored.vector);
            let mut resolved = stored.apply_expiries(&erased, &stored.vector)?;
            self.create_resolver().resolve_table(&mut resolved)?;
            *table = Arc::new(resolved);
        }
        export::export_replica(&replica, &self.files, self.options.cache_byte_count, output)
    }

    /// Sets which commits are void, until the process ends. Their rows are listed as conflicts, and
    /// the newest catalog omits them. The stored state, and so the export, does not change.
    pub fn set_seals(&self, seals: Seals) {
        let _writer = self.writer.lock();
        let mut state = State::clone(&self.state.load());
        if *state.seals != seals {
            state.seals = Arc::new(seals);
            state.rebuild_catalog();
            self.state.store(Arc::new(state));
        }
    }

    /// Returns the argument of the last call of [`Self::set_seals`].
    pub fn get_seals(&self) -> Arc<Seals> {
        self.state.load().seals.clone()
    }

    /// Sets the cut below which no new query reads. Rows expire or are erased only for commits in it.
    pub fn set_stable_cut(&self, cut: VersionVector) {
        let _writer = self.writer.lock();
        let stable_cut = Some(Arc::new(cut));
        self.state.store(Arc::new(State { stable_cut, ..State::clone(&self.state.load()) }));
    }

    /// Sets the published cut of new queries, which covers the stable one. The tables that its
    /// `irrevocable_commits` drop are discarded.
    pub fn set_readable_cut(&self, cut: VersionVector, irrevocable_commits: VersionVector) {
        let _writer = self.writer.lock();
        let readable_cut = Some(Arc::new(cut));
        let irrevocable_commits = Some(Arc::new(irrevocable_commits));
        self.state.store(Arc::new(State {
            readable_cut,
            irrevocable_commits,
            ..State::clone(&self.state.load())
        }));
    }

    pub(crate) fn get_replica(&self, partition: PartitionId) -> SqlResult<Arc<Replica>> {
        self.state.load().get_replica(partition).cloned()
    }

    /// Makes the caller wait for a checkpoint if maintenance has fallen behind.
    pub(crate) fn write_checkpoint_if_full(&self) -> SqlResult<()> {
        let is_log_full =
            |writer: &Writer| writer.log_byte_count >= 2 * self.options.checkpoint_byte_count;
        if is_log_full(&self.writer.lock()) {
            self.write_checkpoint(is_log_full)?;
        }
        Ok(())
    }

    /// Returns the state after `deltas`, which are sorted by partition, and the size of the rows and
    /// summaries that resolution has added to it.
    pub(crate) fn compute_next_state(
        &self,
        deltas: &[SegmentDelta],
        segment_locations: &[FileRange],
    ) -> SqlResult<(State, u64)> {
        let mut state = State::clone(&self.state.load());
        let mut segment_locations = segment_locations.iter().cloned();
        let (mut replicas, mut resolver) = (Vec::new(), self.create_resolver());
        for deltas in deltas.chunk_by(|left, right| left.partition == right.partition) {
            let mut ingestion =
                Ingestion::new(state.get_replica(deltas[0].partition)?, &self.files);
            deltas
                .iter()
                .try_for_each(|delta| ingestion.add_delta(delta, &mut segment_locations))?;
            replicas.push(ingestion.finish_replica(&mut resolver)?);
        }
        state.replace_replicas(replicas);
        Ok((state, resolver.byte_count))
    }

    pub(crate) fn publish_state(&self, writer: &mut Writer, state: State, deltas: &[SegmentDelta]) {
        self.state.store(Arc::new(state));
        let deltas = deltas.iter().filter(|delta| !delta.segments.is_empty());
        for partition in deltas.map(|delta| delta.partition).dedup() {
            if let Err(error) = self.run_foreground_merges(writer, partition) {
                tracing::warn!(%error, %partition, "cannot merge recent segments");
            }
        }
    }
}
