//! One simulated node: the production state machine, commit log and storage on a memory disk.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rumordb_filesystem::{FileSystem, MemoryFileSystem};
use rumordb_network::membership::{LinkActivity, Membership};
use rumordb_replication::protocol::{Lane, Protocol, RecoveredState, Time, Topology};
use rumordb_replication::worker::{Job, Role, Workers};
use rumordb_replication::{LayoutState, MirrorPlacement, ReplicationOptions};
use rumordb_storage::{Storage, StorageOptions};
use rumordb_types::{Clock, Layout, NodeId, SqlResult};

use crate::cluster::FailureDetector;

const EPOCH_MICROSECONDS: u64 = 1_800_000_000_000_000;

/// The settings of every node.
#[derive(Clone)]
pub struct Options {
    pub replication: ReplicationOptions,
    pub storage: StorageOptions,
    pub failure_detector: FailureDetector,
}

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    InvertByte(u64),
    Truncate(u64),
    Remove,
}

/// The parts of a node that outlive its process.
pub struct Node {
    pub id: NodeId,
    pub disk: Arc<MemoryFileSystem>,
    /// Whether a file of the disk has been damaged, so that reads may fail.
    pub is_damaged: bool,
    /// The additional time that each job takes.
    pub disk_delay: Duration,
    /// A machine with power and without a process refuses connections.
    pub has_power: bool,
    /// Replaces the setting of [`Options`] from the next boot on.
    pub mirror_placement: Option<MirrorPlacement>,
    pub clock_offset: Duration,
    /// With a period, both clocks run 200 ppm fast in its first half and as slow in the second, as under NTP.
    pub drift_period: Option<Duration>,
    pub boot_count: u32,
    pub process: Option<Process>,
    /// The time until which the process is frozen.
    pub resume_time: Duration,
}

pub struct Process {
    pub protocol: Protocol,
    pub workers: Workers,
    pub storage: Arc<Storage>,
    pub clock: Arc<SimulatedClock>,
    pub job_queues: BTreeMap<(Lane, Role), Vec<Job>>,
    /// The earliest wake-up that is scheduled.
    pub wake_time: Option<Duration>,
    pub membership: Option<Membership>,
    /// Has the nodes that the failure detector watches.
    pub layout: Arc<Layout>,
    /// What has happened on each link since the last tick of `membership`.
    pub link_activities: BTreeMap<NodeId, LinkActivity>,
    /// The nodes that the failure detector reports as down.
    pub down_nodes: BTreeSet<NodeId>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            replication: ReplicationOptions { log_file_size: 16 << 10, ..Default::default() },
            storage: StorageOptions { checkpoint_byte_count: 64 << 10, ..Default::default() },
            failure_detector: FailureDetector::Oracle,
        }
    }
}

impl Options {
    /// Returns settings with which a few rows cause checkpoints, merges and segment files.
    pub fn with_small_files(scrub_interval: Duration) -> Self {
        Self {
            replication: ReplicationOptions { scrub_interval, ..Self::default().replication },
            storage: StorageOptions {
                segment_row_count: 8192,
                checkpoint_byte_count: 4 << 10,
                embedded_byte_count: 512,
                ..Default::default()
            },
            ..Self::default()
        }
    }
}

impl Node {
    pub fn new(id: NodeId, clock_offset: Duration) -> Self {
        let (disk, is_damaged, disk_delay, has_power, resume_time) = Default::default();
        Self {
            id,
            disk,
            is_damaged,
            disk_delay,
            has_power,
            mirror_placement: None,
            clock_offset,
            drift_period: None,
            boot_count: 0,
            process: None,
            resume_time,
        }
    }

    pub fn get_time(&self, now: Duration) -> Time {
        let drift = self.drift_period.map_or(Duration::ZERO, |period| {
            let phase = Duration::from_nanos((now.as_nanos() % period.as_nanos()) as u64);
            phase.min(period - phase) / 5000
        });
        let unix_microseconds = compute_true_time(now + drift + self.clock_offset);
        Time { monotonic: now + drift, unix_microseconds }
    }

    pub fn start_process(
        &mut self,
        configured_state: &LayoutState,
        options: &Options,
        seed: u64,
        now: Duration,
    ) -> SqlResult<()> {
        let time = self.get_time(now);
        let clock = Arc::new(SimulatedClock(time.unix_microseconds.into()));
        let (storage, workers, recovered, topology) =
            self.open_disk(configured_state, options, seed, clock.clone())?;
        let mirror_placement =
            self.mirror_placement.unwrap_or(options.replication.mirror_placement);
        let replication = ReplicationOptions { mirror_placement, ..options.replication.clone() };
        let protocol = Protocol::new(recovered, topology, &replication, seed, time);
        let layout = protocol.get_view().get_layout().clone();
        let has_membership = options.failure_detector == FailureDetector::Production;
        self.process = Some(Process {
            protocol,
            workers,
            storage,
            clock,
            job_queues: BTreeMap::new(),
            wake_time: None,
            membership: has_membership.then(|| Membership::new(self.id, &layout, seed)),
            layout,
            link_activities: BTreeMap::new(),
            down_nodes: BTreeSet::new(),
        });
        self.boot_count += 1;
        self.has_power = true;
        Ok(())
    }

    /// Recovers the replicas and the commit logs.
    pub fn open_disk(
        &self,
        configured_state: &LayoutState,
        options: &Options,
        seed: u64,
        clock: Arc<SimulatedClock>,
    ) -> SqlResult<(Arc<Storage>, Workers, RecoveredState, Arc<Topology>)> {
        let mut state = configured_state.clone();
        state.merge_stored_state(&*self.disk)?;
        let partitions = state.list_node_partitions(self.id);
        let topology = Arc::new(Topology::new(Arc::new(state)));
        let storage =
            Storage::open(self.disk.clone(), clock, &partitions, options.storage.clone())?;
        let mut recovered = RecoveredState::new(self.id);
        let workers = Workers::open(
            self.disk.clone(),
            storage.clone(),
            topology.clone(),
            options.replication.log_file_size,
            seed,
            &mut recovered,
        )?;
        Ok((storage, workers, recovered, topology))
    }

    pub fn remove_disk_faults(&mut self) {
        self.disk.set_sync_failing(false);
        self.disk.set_full(false);
        self.disk.schedule_power_loss(None);
        self.disk_delay = Duration::ZERO;
    }

    /// Returns the files in `directory` that are not empty.
    pub fn list_files(&self, directory: &str) -> Vec<PathBuf> {
        let names = self.disk.list_directory(Path::new(directory)).unwrap();
        let paths = names.into_iter().map(|name| Path::new(directory).join(name));
        paths.filter(|path| self.get_file_length(path) > 0).collect()
    }

    pub fn get_file_length(&self, path: &Path) -> u64 {
        self.disk.open_file(path).unwrap().get_length().unwrap()
    }

    /// Damages the file at `path`, durably.
    pub fn damage_file(&mut self, path: &Path, damage: Damage) {
        self.is_damaged = true;
        self.remove_disk_faults();
        let file = self.disk.open_file(path).unwrap();
        match damage {
            Damage::InvertByte(offset) => {
                let mut byte = [0];
                file.read_exact_at(&mut byte, offset).unwrap();
                file.write_all_at(&[!byte[0]], offset).unwrap();
            }
            Damage::Truncate(length) => file.set_length(length).unwrap(),
            Damage::Remove => self.disk.remove_file(path).unwrap(),
        }
        file.sync_data().unwrap();
        self.disk.sync_directory(path.parent().unwrap()).unwrap();
    }

    pub fn compute_log_size(&self) -> u64 {
        let paths = ["log/live", "log/bulk"].into_iter().flat_map(|name| self.list_files(name));
        paths.map(|path| self.get_file_length(&path)).sum()
    }
}

/// Returns the microseconds since the Unix epoch that a correct clock shows at `now`.
pub fn compute_true_time(now: Duration) -> u64 {
    EPOCH_MICROSECONDS + now.as_micros() as u64
}

#[derive(Debug, Default)]
pub struct SimulatedClock(pub AtomicU64);

impl Clock for SimulatedClock {
    fn get_unix_microseconds(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}
