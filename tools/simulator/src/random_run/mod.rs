//! Sessions that write, read and move between nodes while random faults come and go.
//!
//! At the end the faults stop, the cluster must converge, and every session must get an answer.
//!
//! | invariant | check |
//! | --- | --- |
//! | I1, I8 | the durable copies on all disks, after faults; no commit waits or fails for a peer |
//! | I2 | equal exports after convergence |
//! | I3 | the rows of a replica against its vector, after each fault |
//! | I4, I6 | lookups at every replica, and scans, against the commits of the cut |
//! | I5 | each cut against the token, and against the writes of a client without a token |
//! | I7 | the attempts from which a scan's result derives, and its rows |
//! | I9 | each confirmed frontier against the writes that had not seen its hiding commits |
//! | the cluster clock | its bounds after each step of a node (`cluster::clocks`); equal clocks at the end |

mod confirmations;
mod erasure;
mod expiry;
mod faults;
mod layout_changes;
mod member_roles;
mod region_loss;
mod sessions;
mod suspensions;

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rand::RngExt;
use rumordb_filesystem::MemoryFileSystem;
use rumordb_replication::WriteOrder;
use rumordb_types::{CommitId, Cut, NodeId, SqlState};

use self::confirmations::Confirmations;
pub use self::confirmations::FIRST_CONFIRMATION_SEED;
use self::erasure::CustomerWrite;
use self::expiry::ExpiringTable;
pub use self::faults::FIRST_SLOW_LINK_SEED;
pub use self::layout_changes::{FIRST_LAYOUT_CHANGE_SEED, FIRST_RETURNING_NODE_SEED};
pub use self::member_roles::FIRST_MEMBER_ROLE_SEED;
use self::member_roles::MEMBER_ROLE_SIZES;
pub use self::region_loss::FIRST_REGION_LOSS_SEED;
use self::region_loss::REGION_LOSS_SIZES;
use self::sessions::Session;
pub use self::suspensions::FIRST_SUSPENSION_SEED;
use self::suspensions::{SUSPENSION_SIZES, SUSPENSION_TIMEOUT};
use crate::cached_rows::CachedTables;
use crate::cluster::{Cluster, FailureDetector, Traffic};
use crate::history::History;
use crate::node::Options;
use crate::query::{self, Query};

/// Node and region counts.
const SMALL_SIZES: [(u16, u16); 9] =
    [(3, 3), (6, 3), (4, 2), (7, 6), (1, 1), (2, 1), (6, 1), (9, 3), (6, 6)];
/// Every 32nd seed has one of these.
const LARGE_SIZES: [(u16, u16); 8] =
    [(12, 6), (12, 3), (18, 6), (12, 6), (30, 6), (12, 3), (14, 3), (30, 3)];
const SESSION_COUNT: usize = 5;
const STEP_COUNT: u32 = 300;
const STEP_DURATION: Duration = Duration::from_millis(140);
/// Short enough that the end of a run finds all damage.
const SCRUB_INTERVAL: Duration = Duration::from_secs(20);

/// A fault justifies a failed query for this long after its end, while membership catches up.
const FAULT_GRACE_PERIOD: Duration = Duration::from_secs(5);

/// The cluster clocks of connected nodes differ by about the delay of a message.
pub const MAX_CLOCK_SPREAD: Duration = Duration::from_millis(100);

/// How often each kind of event has occurred, by description.
pub type Coverage = BTreeMap<&'static str, u64>;

struct Run {
    cluster: Cluster,
    history: History,
    cached_tables: CachedTables,
    sessions: Vec<Session>,
    /// The running scans, each with the index of its session.
    queries: Vec<(usize, Query)>,
    next_tick_time: Duration,
    /// One in this many commits drops a table, and the other DDL is similarly frequent.
    ddl_period: u32,
    has_layout_changes: bool,
    has_returning_nodes: bool,
    has_region_loss: bool,
    /// The writes of the history that nodes took in isolation, just before their removal as dead.
    isolated_write_indices: Vec<usize>,
    /// A lower bound of the stable frontier of each node, while it answers queries.
    stable_cuts: BTreeMap<NodeId, Cut>,
    /// A node and an earlier state of its disk.
    old_disk: Option<(NodeId, MemoryFileSystem)>,
    /// When the cluster last converged, so that it can lose another disk.
    convergence_time: Duration,
    expiring_table: Option<ExpiringTable>,
    /// It is `None` in a run without erasures.
    customer_writes: Option<Vec<CustomerWrite>>,
    /// It is `None` in a run without confirmations.
    confirmations: Option<Confirmations>,
    coverage: Coverage,
}

/// Runs `seeds` on all cores. Returns the seeds that failed, and the coverage of the others.
pub fn run_seeds(seeds: Range<u64>) -> (Vec<u64>, Coverage) {
    let seeds = Mutex::new(seeds);
    let results = Mutex::new((Vec::new(), Coverage::new()));
    let take_seed = || seeds.lock().next();
    let run_remaining_seeds = || {
        while let Some(seed) = take_seed() {
            let builder = thread::Builder::new().name(format!("seed {seed}"));
            let result = builder.spawn(move || run_seed(seed).1).unwrap().join();
            let (failed_seeds, total) = &mut *results.lock();
            match result {
                Ok(coverage) => coverage
                    .into_iter()
                    .for_each(|(name, count)| *total.entry(name).or_default() += count),
                Err(_) => failed_seeds.push(seed),
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(run_remaining_seeds);
        }
    });
    results.into_inner()
}

/// Runs one seed, and panics at the first violation.
pub fn run_seed(seed: u64) -> (Traffic, Coverage) {
    let mut run = Run::start(seed);
    if run.has_region_loss {
        match seed >= FIRST_MEMBER_ROLE_SEED {
            true => run.run_member_roles(),
            false => run.run_region_loss(),
        }
        return (run.cluster.traffic, run.coverage);
    }
    if has_retention(seed) {
        run.create_expiring_table();
    }
    let has_second_disk_fault = run.cluster.random.random_bool(0.25);
    // Rare faults last long enough for the slow timeouts of the protocol.
    let (fault_probability, step_duration) =
        if run.cluster.random.random_bool(0.2) || has_suspensions(seed) {
            (0.04, 3 * STEP_DURATION)
        } else {
            (0.08, STEP_DURATION)
        };
    for step in 0..STEP_COUNT {
        if has_second_disk_fault && step == STEP_COUNT / 2 {
            run.check_convergence();
        }
        if run.cluster.random.random_bool(fault_probability) {
            let node = run.inject_fault();
            run.history.check_vectors(&run.cluster, node);
        }
        if seed >= FIRST_SLOW_LINK_SEED {
            run.limit_random_link();
        }
        if run.has_layout_changes {
            run.advance_operator();
        }
        if has_suspensions(seed) {
            run.advance_suspensions();
        }
        run.advance_session(step as usize % SESSION_COUNT);
        // Short steps put faults inside commits and pushes.
        let limit =
            if run.cluster.random.random() { 2 * step_duration } else { step_duration / 50 };
        let duration = run.cluster.random.random_range(Duration::ZERO..limit);
        run.run_for(duration);
        run.run_expiry_rounds();
        run.run_erasure_round();
        run.advance_confirmations();
        run.check_stable_cuts();
        run.check_notices();
        if run.cluster.random.random_bool(0.02) {
            run.history.check_durable_copies(&run.cluster, &run.list_lost_nodes());
            run.count_event("inspections of all disks", 1);
        }
    }
    run.check_convergence();
    if run.has_returning_nodes {
        run.check_returning_nodes();
    }
    if has_suspensions(seed) {
        run.check_rebuild();
    }
    run.check_confirmations();
    run.check_last_erasure();
    run.check_catalogs();
    run.check_query_availability();
    run.check_notices_end();
    run.check_clocks_agree();
    for write in &run.history.writes {
        let state = write.outcome.as_ref().unwrap().as_ref().err().map(|error| error.state);
        let is_refused = matches!(
            state,
            Some(SqlState::CANNOT_CONNECT_NOW | SqlState::STATEMENT_COMPLETION_UNKNOWN)
        ) && run.has_layout_changes;
        assert!(
            is_refused
                || matches!(state, None | Some(SqlState::ADMIN_SHUTDOWN | SqlState::DISK_FULL))
        );
    }
    run.count_event("acknowledged commits", run.history.list_receipts().count() as u64);
    run.count_event("power losses inside a job", run.cluster.interrupted_job_count);
    run.count_event("finished layout changes", run.cluster.layout.version >> 32);
    run.count_event("sealed origins", run.cluster.seals.iter().count() as u64);
    (run.cluster.traffic, run.coverage)
}

/// Returns whether the run has a table whose rows expire, and discards rows after a short delay.
fn has_retention(seed: u64) -> bool {
    seed % 5 == 2
}

fn has_suspensions(seed: u64) -> bool {
    (FIRST_SUSPENSION_SEED..FIRST_REGION_LOSS_SEED).contains(&seed)
}

/// Returns whether the run erases deleted values. Half of these runs also have retention.
fn has_erasures(seed: u64) -> bool {
    matches!(seed % 10, 3 | 7)
}

impl Run {
    fn start(seed: u64) -> Self {
        let has_region_loss = seed >= FIRST_REGION_LOSS_SEED;
        let (node_count, region_count) = match seed % 32 {
            _ if seed >= FIRST_MEMBER_ROLE_SEED => {
                MEMBER_ROLE_SIZES[seed as usize % MEMBER_ROLE_SIZES.len()]
            }
            _ if has_region_loss => REGION_LOSS_SIZES[seed as usize % REGION_LOSS_SIZES.len()],
            _ if has_suspensions(seed) => SUSPENSION_SIZES[seed as usize % SUSPENSION_SIZES.len()],
            31 => LARGE_SIZES[(seed / 32) as usize % LARGE_SIZES.len()],
            _ => SMALL_SIZES[seed as usize % SMALL_SIZES.len()],
        };
        tracing::info!(node_count, region_count, "starting a cluster");
        let failure_detector = FailureDetector::Production;
        let mut options = Options { failure_detector, ..Options::with_small_files(SCRUB_INTERVAL) };
        if has_retention(seed) || has_erasures(seed) {
            options.storage.discard_delay_microseconds = 2_000_000;
        }
        options.replication.suspension_timeout =
            if has_suspensions(seed) { SUSPENSION_TIMEOUT } else { Duration::MAX };
        if seed >= FIRST_SUSPENSION_SEED && seed.is_multiple_of(2) {
            options.replication.min_routed_node_count = 0;
        }
        let build_session = |index| Session::new(NodeId(index as u16 % node_count));
        Self {
            cluster: Cluster::start_with_options(node_count, region_count, seed, options),
            history: History::with_orders(choose_write_order),
            cached_tables: CachedTables::default(),
            sessions: (0..SESSION_COUNT).map(build_session).collect(),
            queries: Vec::new(),
            next_tick_time: Duration::ZERO,
            ddl_period: if seed.is_multiple_of(4) { 10 } else { 40 },
            has_layout_changes: seed >= FIRST_LAYOUT_CHANGE_SEED && !has_region_loss,
            has_returning_nodes: seed >= FIRST_RETURNING_NODE_SEED && !has_region_loss,
            has_region_loss,
            isolated_write_indices: Vec::new(),
            stable_cuts: BTreeMap::new(),
            old_disk: None,
            convergence_time: Duration::ZERO,
            expiring_table: None,
            customer_writes: (has_erasures(seed) && !has_region_loss).then(Vec::new),
            confirmations: (seed % FIRST_LAYOUT_CHANGE_SEED >= FIRST_CONFIRMATION_SEED)
                .then(Confirmations::default),
            coverage: Coverage::new(),
        }
    }

    fn count_event(&mut self, description: &'static str, count: u64) {
        *self.coverage.entry(description).or_default() += count;
    }

    /// Runs the cluster and the queries.
    fn run_for(&mut self, duration: Duration) {
        let end = self.cluster.now + duration;
        while query::run_until_tick(&mut self.cluster, end, &mut self.next_tick_time) {
            self.history.collect_outcomes(&mut self.cluster);
            self.advance_queries();
        }
        self.history.collect_outcomes(&mut self.cluster);
    }

    fn finish_queries(&mut self) {
        while !self.queries.is_empty() {
            self.run_for(query::TICK_INTERVAL);
        }
    }

    fn check_convergence(&mut self) {
        tracing::info!(time = ?self.cluster.now, "waiting for convergence");
        self.finish_queries();
        if self.has_layout_changes {
            self.replace_missing_nodes();
        }
        let end = self.cluster.now + FAULT_GRACE_PERIOD;
        self.history.check_convergence(&mut self.cluster);
        self.run_for(end.saturating_sub(self.cluster.now));
        self.convergence_time = self.cluster.now;
        self.check_seals();
    }

    /// Checks that no node keeps a notice once the faults have ended.
    fn check_notices_end(&mut self) {
        let has_no_notice = |cluster: &Cluster| {
            cluster.list_nodes().into_iter().all(|node| {
                let time = cluster.nodes[usize::from(node.0)].get_time(cluster.now);
                let view = cluster.get_view(node).unwrap();
                view.choose_cut(&Cut::default(), time.unix_microseconds).notices.is_empty()
            })
        };
        self.cluster.run_until("no node has a notice", Duration::from_secs(120), has_no_notice);
    }

    fn check_clocks_agree(&mut self) {
        let has_equal_clocks =
            |cluster: &Cluster| cluster.measure_clock_spread() < MAX_CLOCK_SPREAD;
        self.cluster.run_until("the clocks agree", Duration::from_secs(10), has_equal_clocks);
    }

    /// Checks that no seal voids a commit that a mirror has confirmed and still holds.
    fn check_seals(&self) {
        let cluster = &self.cluster;
        for (origin, end) in cluster.seals.iter() {
            let commit = CommitId { origin, sequence: end + 1 };
            let is_holder = |node| {
                !cluster.replaced_nodes.contains_key(&node)
                    && cluster.recover_durable_state(node).is_in_log(commit)
            };
            let is_held = cluster.mirrored_commits.contains_commit(commit)
                && cluster.list_nodes().into_iter().any(is_holder);
            assert!(!is_held, "the void commit {commit} is in a log");
        }
    }

    /// Checks that all nodes find the same tables at one cut.
    fn check_catalogs(&self) {
        let cut = &self.cluster.get_first_view().get_stable_cut().vector;
        let mut catalogs = Vec::new();
        let members =
            self.cluster.nodes.iter().filter(|node| !self.cluster.removed_nodes.contains(&node.id));
        for node in members.filter(|node| !node.is_damaged) {
            let storage = &node.process.as_ref().unwrap().storage;
            let catalog = storage.read_catalog(cut).unwrap();
            let tables = catalog.list_tables().map(|table| (table.name.clone(), table.schema.id));
            catalogs.push(tables.collect::<Vec<_>>());
        }
        catalogs.dedup();
        assert_eq!(catalogs.len(), 1);
    }

    fn check_notices(&mut self) {
        let nodes = self.cluster.list_nodes().into_iter();
        let count = nodes.filter(|&node| self.history.check_notices(&self.cluster, node)).count();
        self.count_event("cuts that needed a notice", count as u64);
    }

    fn check_stable_cuts(&mut self) {
        for node in self.cluster.list_nodes() {
            let Some(view) = self.cluster.get_view(node).filter(|view| view.is_ready()) else {
                continue;
            };
            let (previous, current) =
                (self.stable_cuts.entry(node).or_default(), view.get_stable_cut());
            if previous != current {
                assert!(
                    current.vector.covers(&view.get_seals().select_valid_commits(&previous.vector)),
                    "the stable frontier of {node:?} decreased"
                );
                self.history.check_closure(&self.cluster, current);
                previous.clone_from(current);
            }
        }
    }
}

/// Defers some commits, so that their rounds meet every fault. Sessions carry them from node to node.
fn choose_write_order(index: usize) -> WriteOrder {
    match index % 101 {
        10..13 => WriteOrder::Deferred,
        _ => WriteOrder::Known,
    }
}
