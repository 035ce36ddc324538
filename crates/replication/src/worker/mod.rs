//! The blocking work that the protocol requests: log writes, building deltas and applying them.
//!
//! [`Workers`] has no threads. The driver gives each lane and [`Role`] a thread, and a simulator
//! calls it directly.

mod delta_builder;
mod push_prefixes;

use std::path::Path;
use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use rumordb_catalog::CatalogChange;
use rumordb_filesystem::FileSystem;
use rumordb_storage::{ReplicaRepair, Storage, ValueReply, ValueRequest};
use rumordb_types::{
    ClientId, NodeId, OriginId, PartitionId, Seals, SqlError, SqlResult, SqlState, VersionVector,
};

use self::delta_builder::DeltaBuilder;
use self::push_prefixes::PushPrefixes;
use crate::batch::Batch;
use crate::checksummed_file::{UnsyncedFile, read_value, write_value};
use crate::codec::CompressedDeltas;
use crate::disk_reserve::check_mirror_space;
use crate::log::{CommitLog, LogEntry};
use crate::protocol::{
    ApplyTicket, Checkpoint, Event, JobResult, Lane, LogRange, LogTicket, PullRequest,
    RecoveredState, ScrubRequest, ScrubResult, SetId, StoredClock, Topology,
};
use crate::{CommitRequest, LayoutState, PreparedCommit};

pub use self::delta_builder::{BuiltDeltas, DeltaRequest, DeltaResults, Destination};
pub(crate) use self::push_prefixes::PrefixLink;

const CLOCK_FILE_NAME: &str = "clock";
const CHECKPOINT_FILE_NAME: &str = "checkpoint";
/// The copy of each checkpoint, which is written before queries see its frontiers.
const LAST_CHECKPOINT_FILE_NAME: &str = "last_checkpoint";
const WRITERS_FILE_NAME: &str = "writers";
/// With less free space than this multiple of the reserve, a node gives up the second copies of batches.
const LOW_SPACE_RESERVE_COUNT: u64 = 4;

/// A piece of blocking work.
#[derive(Debug)]
#[expect(missing_docs, reason = "the variants' documentation describes the fields")]
pub enum Job {
    /// Makes `entry` durable in the lane's log.
    WriteLog { ticket: LogTicket, entry: LogEntry },
    /// Writes a second copy of a batch that no mirror has to the log of the bulk lane.
    CopyBatch(Arc<Batch>),
    /// Drops the log files that `checkpoint` releases.
    TruncateLog { checkpoint: Arc<Checkpoint> },
    /// Builds the deltas of `requests` from the log. Each ends early at commits of `weight_limit`.
    BuildDeltas { requests: Vec<DeltaRequest>, weight_limit: u64 },
    /// Reads the first batches of `range` from the log, up to `weight_limit`. They are for
    /// `requester`, or else for the importer of this removed node or for a copy in another region.
    ReadBatches { requester: Option<NodeId>, range: LogRange, weight_limit: u64 },
    /// Reads what a peer's `request` asks for from the local replica.
    ReadDeltas { requester: NodeId, request: PullRequest },
    /// Applies `payloads` to the local replicas of `set`.
    ApplyDeltas { ticket: ApplyTicket, set: SetId, payloads: Vec<CompressedDeltas> },
    /// Tells storage which commits are void, and searches for the consequences of void DDL.
    ApplySeals(Seals),
    /// Tells storage the `stable` frontier, the `readable` one, and the `irrevocable` part of that.
    SetStableCut { stable: VersionVector, readable: VersionVector, irrevocable: VersionVector },
    /// Stores at which other nodes each client without a token writes.
    StoreWriters(Vec<(ClientId, NodeId)>),
    /// Finds how many further replicas the disk can take.
    MeasureDisk,
    /// Stores the cluster clock.
    StoreClock(StoredClock),
    /// Stores a second copy of a checkpoint that is durable in the log.
    StoreCheckpoint(Arc<Checkpoint>),
    /// Verifies a local replica as the `request` of `requester` says.
    ScrubReplica { requester: NodeId, request: ScrubRequest },
    /// Replaces a damaged replica by an empty one.
    QuarantineReplica(PartitionId),
    /// Starts to repair a damaged replica in place.
    StartRepair(PartitionId),
    /// Continues that repair with the reply of a peer.
    ContinueRepair(ValueReply),
    /// Continues it with the next segment, because no peer has supplied the requested values.
    SkipRequestedSegment,
    /// Frees the state of that repair.
    EndRepair,
    /// Reads the values that the repair at `requester` needs.
    ReadValues { requester: NodeId, id: u64, request: Box<ValueRequest> },
    /// Repeats the void statements whose rows all replicas of the partition have discarded.
    RepeatVoidDrops(PartitionId),
    /// Creates the replicas that `state` assigns to this node, makes `state` durable, and removes
    /// each of the `dropped` replicas unless it holds more than the vector next to it.
    StoreLayout { state: Arc<LayoutState>, dropped: Vec<(PartitionId, VersionVector)> },
}

/// The kinds of jobs that must not wait for each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Writes the commit log.
    Log,
    /// Reads the commit log, and compresses deltas.
    Read,
    /// Reads a replica for a peer that pulls.
    Supply,
    /// Writes replicas.
    Apply,
    /// Verifies whole replicas.
    Scrub,
    /// Adds and removes replicas, and replaces the node's small files.
    Layout,
}

impl Job {
    /// Returns whether a peer has asked for this job, and asks again if it is dropped. The protocol
    /// itself limits the number of the other jobs.
    pub fn is_droppable(&self) -> bool {
        matches!(
            self,
            Self::WriteLog { ticket: LogTicket::Probe(_), .. }
                | Self::ReadDeltas { .. }
                | Self::ReadBatches { requester: Some(_), .. }
        )
    }

    /// Returns the role of the worker that runs this job. One worker runs its jobs in order.
    pub fn get_role(&self) -> Role {
        match self {
            Self::WriteLog { .. } | Self::CopyBatch(_) | Self::TruncateLog { .. } => Role::Log,
            Self::BuildDeltas { .. } | Self::ReadBatches { .. } => Role::Read,
            Self::ReadDeltas { .. } => Role::Supply,
            Self::ApplyDeltas { .. } | Self::ApplySeals(_) | Self::SetStableCut { .. } => {
                Role::Apply
            }
            Self::ScrubReplica { .. }
            | Self::QuarantineReplica(_)
            | Self::RepeatVoidDrops(_)
            | Self::StartRepair(_)
            | Self::ContinueRepair(_)
            | Self::SkipRequestedSegment
            | Self::EndRepair
            | Self::ReadValues { .. } => Role::Scrub,
            Self::StoreLayout { .. }
            | Self::StoreWriters(_)
            | Self::StoreClock(_)
            | Self::StoreCheckpoint(_)
            | Self::MeasureDisk => Role::Layout,
        }
    }
}

/// The commit logs and the replicas of one node.
pub struct Workers {
    node: NodeId,
    file_system: Arc<dyn FileSystem>,
    topology: ArcSwap<Topology>,
    storage: Arc<Storage>,
    live_log: CommitLog,
    bulk_log: CommitLog,
    sent_prefixes: PushPrefixes,
    received_prefixes: PushPrefixes,
    repair: Mutex<Option<ReplicaRepair>>,
    last_checkpoint_file: Mutex<UnsyncedFile>,
}

impl Workers {
    /// Recovers the commit logs of `state.node` in the directory `log` of `file_system`, and adds
    /// their contents and the vectors of `storage` to `state`. Each boot needs a new `seed`.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        storage: Arc<Storage>,
        topology: Arc<Topology>,
        log_file_size: u64,
        seed: u64,
        state: &mut RecoveredState,
    ) -> SqlResult<Self> {
        let mut open_log = |lane, name| {
            let directory = Path::new("log").join(name);
            let recover_entry = |entry: &LogEntry| state.recover_entry(lane, entry);
            CommitLog::open(file_system.clone(), directory, log_file_size, seed, recover_entry)
        };
        let (live_log, bulk_log) = (open_log(Lane::Live, "live")?, open_log(Lane::Bulk, "bulk")?);
        for name in [CHECKPOINT_FILE_NAME, LAST_CHECKPOINT_FILE_NAME] {
            let copy = read_value(&*file_system, name);
            if let Some(copy) = report_failure("reading a checkpoint file", copy).flatten() {
                state.recover_checkpoint_copy(copy);
            }
        }
        state.replicas = storage.list_replicas();
        let writers = report_failure(
            "reading the writers file",
            read_value(&*file_system, WRITERS_FILE_NAME),
        );
        state.recover_writers(writers.flatten().unwrap_or_default());
        let clock =
            report_failure("reading the clock file", read_value(&*file_system, CLOCK_FILE_NAME));
        state.clock = clock.flatten().unwrap_or_default();
        let (sent_prefixes, received_prefixes) = Default::default();
        Ok(Self {
            node: state.node,
            file_system,
            topology: ArcSwap::new(topology),
            storage,
            live_log,
            bulk_log,
            sent_prefixes,
            received_prefixes,
            repair: Mutex::default(),
            last_checkpoint_file: Mutex::new(UnsyncedFile::new(LAST_CHECKPOINT_FILE_NAME)),
        })
    }

    /// Runs `jobs` of `lane` and passes their results to `emit_event`. All log writes among them
    /// share one fsync, and so do all applications.
    pub fn run_jobs(&self, lane: Lane, jobs: Vec<Job>, mut emit_event: impl FnMut(Event)) {
        let mut emit_result = |result| emit_event(Event::JobFinished(lane, result));
        let (mut writes, mut applications, mut truncation) = (Vec::new(), Vec::new(), None);
        let (mut copies, mut checkpoint_copy) = (Vec::new(), None);
        for job in jobs {
            match job {
                Job::CopyBatch(batch) => copies.push(LogEntry::Batch(batch)),
                Job::WriteLog { ticket, entry } => writes.push((ticket, entry)),
                Job::TruncateLog { checkpoint } => truncation = Some((checkpoint, writes.len())),
                Job::BuildDeltas { requests, weight_limit } => {
                    let build_request = |request: DeltaRequest| {
                        (request.origin, self.build_deltas(request, weight_limit))
                    };
                    emit_result(JobResult::DeltasBuilt(
                        requests.into_iter().map(build_request).collect(),
                    ));
                }
                Job::ReadBatches { requester, range, weight_limit } => {
                    let result =
                        self.read_batches(range.origin, range.from, range.to, weight_limit);
                    let batches =
                        report_failure("reading the commit log", result).unwrap_or_default();
                    emit_result(JobResult::BatchesRead { requester, range, batches });
                }
                Job::ReadDeltas { requester, request } => {
                    let result = self.read_deltas(&request);
                    let payload = report_failure("reading deltas", result).flatten();
                    emit_result(JobResult::DeltasRead { requester, request, payload });
                }
                Job::ApplyDeltas { ticket, set, payloads } => {
                    applications.push((ticket, set, payloads));
                }
                Job::ScrubReplica { requester, request } => {
                    let result = self.scrub_replica(&request);
                    emit_result(JobResult::ReplicaScrubbed { requester, id: request.id, result });
                }
                Job::StartRepair(partition) => {
                    let repair = self.storage.start_repair(partition);
                    *self.repair.lock() = report_failure("starting a repair", repair);
                    emit_result(self.advance_repair(None));
                }
                Job::ContinueRepair(reply) => emit_result(self.advance_repair(Some(reply))),
                Job::SkipRequestedSegment => {
                    self.repair.lock().iter_mut().for_each(ReplicaRepair::skip_requested_segment);
                    emit_result(self.advance_repair(None));
                }
                Job::EndRepair => *self.repair.lock() = None,
                Job::ReadValues { requester, id, request } => {
                    let result = self.storage.read_requested_values(&request);
                    let reply = report_failure("reading values for a repair", result).flatten();
                    emit_result(JobResult::ValuesRead { requester, id, reply });
                }
                Job::RepeatVoidDrops(partition) => {
                    emit_repairs(self.storage.list_irreversible_drops(partition), &mut emit_result)
                }
                Job::QuarantineReplica(partition) => {
                    let result = self.storage.quarantine_replica(partition);
                    report_failure("setting a replica aside", result.clone());
                    emit_result(JobResult::ReplicaQuarantined { partition, result });
                }
                Job::SetStableCut { stable, readable, irrevocable } => {
                    self.storage.set_stable_cut(stable);
                    self.storage.set_readable_cut(readable, irrevocable);
                }
                Job::StoreWriters(writers) => {
                    let result = write_value(&*self.file_system, WRITERS_FILE_NAME, &writers);
                    report_failure("writing the writers file", result);
                }
                Job::StoreClock(clock) => {
                    let result = write_value(&*self.file_system, CLOCK_FILE_NAME, &clock);
                    report_failure("writing the clock file", result);
                    emit_result(JobResult::ClockStored);
                }
                Job::StoreCheckpoint(checkpoint) => checkpoint_copy = Some(checkpoint),
                Job::MeasureDisk => emit_result(JobResult::DiskMeasured {
                    spare_replica_count: self.count_spare_replicas(),
                }),
                Job::StoreLayout { state, dropped } => {
                    emit_result(self.store_layout(state, &dropped))
                }
                Job::ApplySeals(seals) => self.apply_seals(seals, &mut emit_result),
            }
        }
        if let Some(checkpoint) = checkpoint_copy {
            let result = write_value(&*self.file_system, CHECKPOINT_FILE_NAME, &checkpoint);
            report_failure("writing the checkpoint file", result);
        }
        // A truncation writes a checkpoint, which must keep its position among the others.
        if let Some((checkpoint, earlier_write_count)) = truncation {
            let later_writes = writes.split_off(earlier_write_count);
            self.write_log(lane, std::mem::replace(&mut writes, later_writes), &mut emit_result);
            let result = match lane == Lane::Bulk && self.is_disk_space_low() {
                true => {
                    let is_copy = |origin| Lane::of_origin(origin) != lane;
                    let result = self.bulk_log.truncate_files_and_copies(checkpoint, is_copy);
                    result.map(|()| self.bulk_log.drop_spare_files())
                }
                false => self.get_log(lane).truncate_files(checkpoint),
            };
            report_failure("truncating the commit log", result.map_err(SqlError::from));
        }
        self.write_log(lane, writes, &mut emit_result);
        if !copies.is_empty() && !self.is_disk_space_low() {
            let result = self.bulk_log.append_entries(&copies).map_err(SqlError::from);
            report_failure("copying unmirrored commits", result);
        }
        self.apply_deltas(applications, &mut emit_result);
    }

    /// Runs one step of maintenance and reports failed reads. Returns whether there was work.
    pub fn run_maintenance(&self, emit_event: impl FnOnce(Event)) -> bool {
        for log in [&self.live_log, &self.bulk_log] {
            report_failure(
                "removing log files",
                log.remove_dropped_files().map_err(SqlError::from),
            );
        }
        let has_worked = report_failure("storage maintenance", self.storage.run_maintenance());
        self.storage.verify_due_segment();
        if self.storage.take_read_failure() {
            emit_event(Event::ReadFailed);
        }
        has_worked == Some(true)
    }

    /// Makes the existing files of both logs disappear once their commits are released.
    pub fn retire_log_files(&self) {
        self.live_log.retire_files();
        self.bulk_log.retire_files();
    }

    /// Returns whether one of those files still exists.
    pub fn has_retired_log_files(&self) -> SqlResult<bool> {
        Ok(self.live_log.has_retired_files()? || self.bulk_log.has_retired_files()?)
    }

    /// Retires the log files if they hold commits that `seals` make void, so that truncation removes
    /// those. Returns whether they hold any.
    pub fn discard_void_batches(&self, seals: &Seals) -> bool {
        self.live_log.discard_void_batches(seals) | self.bulk_log.discard_void_batches(seals)
    }

    /// Returns whether a `VACUUM` waits for maintenance, or merges have fallen behind the writes.
    pub fn is_maintenance_urgent(&self) -> bool {
        self.storage.is_erasure_awaited() || self.storage.has_merge_backlog()
    }

    fn build_deltas(&self, request: DeltaRequest, weight_limit: u64) -> DeltaResults {
        let DeltaRequest { origin, up_to, mut destinations } = request;
        let (topology, mut results) = (self.topology.load_full(), Vec::new());
        for layout in topology.state.list_layouts() {
            let builder = DeltaBuilder {
                workers: self,
                topology: &topology,
                layout,
                storage: &self.storage,
                prefixes: &self.sent_prefixes,
                origin,
                up_to,
            };
            let selected = destinations
                .extract_if(.., |destination| destination.set.layout_version == layout.version);
            results.extend(builder.build_deltas(selected.collect(), weight_limit));
        }
        results
    }

    fn store_layout(
        &self,
        state: Arc<LayoutState>,
        dropped: &[(PartitionId, VersionVector)],
    ) -> JobResult {
        let topology = Arc::new(Topology::new(state.clone()));
        let store = || {
            self.storage.add_replicas(&state.list_node_partitions(self.node))?;
            state.store_state(&*self.file_system)?;
            self.storage.remove_replicas(dropped)?;
            self.topology.store(topology.clone());
            Ok(self.storage.list_replicas())
        };
        let result =
            store().inspect_err(|error| tracing::error!(%error, "storing the layout failed"));
        JobResult::LayoutStored { topology, result }
    }

    fn scrub_replica(&self, request: &ScrubRequest) -> ScrubResult {
        let ScrubRequest { partition, ref cut, is_thorough, .. } = *request;
        if self.storage.has_void_discard(partition) {
            tracing::error!(%partition, "a replica has discarded the rows of a void DROP or TRUNCATE");
            return ScrubResult::Discarded;
        }
        let verified = if is_thorough { self.storage.verify_replica(partition) } else { Ok(()) };
        match verified.and_then(|()| self.storage.compute_cut_digest(partition, cut)) {
            Ok(digest) => ScrubResult::Digest(digest),
            Err(error) if matches!(error.state, SqlState::DATA_CORRUPTED | SqlState::IO_ERROR) => {
                tracing::error!(%error, %partition, "a replica is damaged");
                ScrubResult::Damaged
            }
            Err(_) if is_thorough && self.storage.get_vector(partition).covers(cut) => {
                ScrubResult::Intact
            }
            Err(_) => ScrubResult::Unavailable,
        }
    }

    fn advance_repair(&self, reply: Option<ValueReply>) -> JobResult {
        JobResult::RepairAdvanced(self.repair.lock().as_mut().and_then(|repair| {
            report_failure("repairing a replica", self.storage.advance_repair(repair, reply))
        }))
    }

    fn write_log(
        &self,
        lane: Lane,
        mut writes: Vec<(LogTicket, LogEntry)>,
        emit_result: &mut impl FnMut(JobResult),
    ) {
        let measure_peer_write = |ticket: &LogTicket| match ticket {
            LogTicket::Mirrored(batch, ..) => Some(batch.measure_writes()),
            LogTicket::Probe(_) => Some(0),
            LogTicket::Own(_) | LogTicket::Checkpoint => None,
        };
        let peer_sizes = writes.iter().filter_map(|(ticket, _)| measure_peer_write(ticket));
        if let Some(byte_count) = peer_sizes.reduce(u64::saturating_add)
            && let Some(space) = self.file_system.measure_space()
            && let result @ Err(_) = check_mirror_space(space, byte_count)
        {
            let refused = writes.extract_if(.., |(ticket, _)| measure_peer_write(ticket).is_some());
            let tickets = refused.map(|(ticket, _)| ticket).collect();
            emit_result(JobResult::LogWritten { tickets, result });
        }
        if writes.is_empty() {
            return;
        }
        let (tickets, entries): (Vec<_>, Vec<_>) = writes.into_iter().unzip();
        let result = self.get_log(lane).append_entries(&entries).map_err(SqlError::from);
        report_failure("writing the commit log", result.clone());
        for entry in entries.iter().filter(|_| result.is_ok()) {
            if let LogEntry::Checkpoint(checkpoint) = entry {
                let result =
                    self.last_checkpoint_file.lock().write_value(&*self.file_system, checkpoint);
                report_failure("writing the last_checkpoint file", result);
            }
        }
        emit_result(JobResult::LogWritten { tickets, result });
    }

    fn read_deltas(&self, request: &PullRequest) -> SqlResult<Option<CompressedDeltas>> {
        let PullRequest { partition, hash_range, after, up_to, .. } = request;
        let up_to = up_to.clone().unwrap_or_else(|| self.storage.get_vector(*partition));
        let delta = self.storage.read_range_delta(
            (*partition, hash_range),
            after,
            &up_to,
            request.byte_limit as usize,
        )?;
        Ok(delta.map(CompressedDeltas::from))
    }

    fn apply_deltas(
        &self,
        applications: Vec<(ApplyTicket, SetId, Vec<CompressedDeltas>)>,
        emit_result: &mut impl FnMut(JobResult),
    ) {
        let payloads = applications.iter().flat_map(|(_, _, payloads)| payloads);
        let decode = |payload: &CompressedDeltas| {
            report_failure("decoding deltas", self.received_prefixes.decompress_payload(payload))
        };
        let row_deltas: Vec<_> = payloads.clone().filter_map(decode).flatten().collect();
        let segment_deltas: Vec<_> =
            payloads.flat_map(|payload| payload.segment_deltas.clone()).collect();
        let has_deltas = !(row_deltas.is_empty() && segment_deltas.is_empty());
        let has_failed = has_deltas && {
            let result = self.storage.apply_mixed_deltas(row_deltas, segment_deltas);
            report_failure("applying deltas", result).is_none()
        };
        for (ticket, set, _) in applications {
            emit_result(JobResult::DeltasApplied {
                ticket,
                vectors: self.list_vectors(set),
                has_failed,
            });
        }
    }

    fn apply_seals(&self, seals: Seals, emit_result: &mut impl FnMut(JobResult)) {
        self.storage.set_seals(seals);
        let relaxations =
            report_failure("searching for NULLs", self.storage.list_null_relaxations());
        emit_repairs(relaxations.unwrap_or_default(), emit_result);
        let partitions = self.topology.load().state.list_node_partitions(self.node);
        if partitions.iter().any(|partition| self.storage.has_void_discard(partition.id)) {
            emit_result(JobResult::VoidDiscardFound);
        }
    }

    fn list_vectors(&self, set: SetId) -> Vec<(PartitionId, VersionVector)> {
        let topology = self.topology.load();
        let partitions = topology.get_set(set).partitions.iter();
        partitions.map(|&partition| (partition, self.storage.get_vector(partition))).collect()
    }

    /// Does what [`CommitLog::read_batches`] does, from the second copy if the first is damaged.
    fn read_batches(
        &self,
        origin: OriginId,
        after: u64,
        up_to: u64,
        weight_limit: u64,
    ) -> SqlResult<Vec<Arc<Batch>>> {
        let read_log = |log: &CommitLog| log.read_batches(origin, after, up_to, weight_limit);
        let (lane, has_batches) = (Lane::of_origin(origin), |batches: &Vec<_>| !batches.is_empty());
        let result = read_log(self.get_log(lane));
        if lane == Lane::Bulk || result.as_ref().is_ok_and(has_batches) {
            return result;
        }
        read_log(&self.bulk_log).ok().filter(has_batches).map_or(result, Ok)
    }

    fn is_disk_space_low(&self) -> bool {
        let space = self.file_system.measure_space();
        space.is_some_and(|space| {
            space.free_byte_count < LOW_SPACE_RESERVE_COUNT * space.compute_reserve()
        })
    }

    /// Returns how many copies of the largest local replica fit before the disk space is low.
    fn count_spare_replicas(&self) -> usize {
        let Some(space) = self.storage.measure_usable_space() else { return usize::MAX };
        let spare_size = (space.free_byte_count)
            .saturating_sub(LOW_SPACE_RESERVE_COUNT * space.compute_reserve());
        let replicas = self.storage.list_replicas().into_iter();
        let sizes = replicas.map(|(partition, _)| self.storage.count_stored_bytes(partition.id));
        let replica_size = sizes.max().unwrap_or(0).max(1);
        // A replica needs further room while its pulled segments are merged.
        (spare_size / (replica_size + replica_size / 4)) as usize
    }

    fn get_log(&self, lane: Lane) -> &CommitLog {
        match lane {
            Lane::Live => &self.live_log,
            Lane::Bulk => &self.bulk_log,
        }
    }
}

/// Has each of `changes` of the catalog committed.
fn emit_repairs(changes: Vec<CatalogChange>, emit_result: &mut impl FnMut(JobResult)) {
    for (mutation, token) in changes {
        let request = CommitRequest { token, mutations: vec![mutation], ..Default::default() };
        if let Some(commit) = report_failure("repairing the catalog", PreparedCommit::new(request))
        {
            emit_result(JobResult::VoidDdlFound(commit));
        }
    }
}

/// Logs the error of `activity`. The protocol notices the lack of progress and retries.
fn report_failure<T>(activity: &str, result: SqlResult<T>) -> Option<T> {
    result.inspect_err(|error| tracing::error!(%error, "{activity} failed")).ok()
}
