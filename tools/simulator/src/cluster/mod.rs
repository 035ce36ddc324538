//! A seeded, single-threaded cluster on virtual time, with a faulty network.

mod clocks;
mod layout;
mod lifecycle;
mod limited_link;
mod membership;
mod network;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rumordb_replication::LayoutState;
use rumordb_replication::protocol::{
    Action, Event, Lane, RecoveredState, Request, RequestId, Response, View,
};
use rumordb_replication::worker::{Job, Role};
use rumordb_types::{Layout, NodeId, OriginId, Seals, SqlResult, VersionVector};

use self::clocks::ClockHistory;
pub use self::layout::list_names;
use self::limited_link::LimitedLink;
pub use self::limited_link::LinkLimit;
pub use self::membership::FailureDetector;
pub use self::network::{ConnectionState, NetworkFaults, Traffic};
use crate::node::{Node, Options, Process};

/// The interval of idle storage maintenance, and of [`FailureDetector::Oracle`].
const PERIODIC_STEP_INTERVAL: Duration = Duration::from_secs(2);

pub struct Cluster {
    /// The last layout to which all members have switched.
    pub layout: Arc<Layout>,
    /// By id, including the removed ones.
    pub nodes: Vec<Node>,
    pub removed_nodes: BTreeSet<NodeId>,
    pub now: Duration,
    pub random: Xoshiro256PlusPlus,
    options: Options,
    pub faults: NetworkFaults,
    /// The additional time that the jobs of a worker take, on every node.
    pub worker_delays: BTreeMap<(Lane, Role), Duration>,
    pub traffic: Traffic,
    /// The commits whose node has heard from a mirror that they have a second copy.
    pub mirrored_commits: VersionVector,
    /// The commits that were stable and replicated at a majority, and at all nodes that one node
    /// has reached. No other expiry or erasure may make a replica refuse a cut.
    pub confirmed_commits: RefCell<VersionVector>,
    /// The seals that any node has made visible.
    pub seals: Seals,
    /// When the disk of each node was last erased or restored from an old copy.
    pub replaced_nodes: BTreeMap<NodeId, Duration>,
    /// The nodes that were removed as dead, each with the time at which it adopted that role, if any.
    pub dead_nodes: BTreeMap<NodeId, Option<Duration>>,
    /// The responses that nobody has taken, with their times.
    pub responses: BTreeMap<RequestId, (SqlResult<Response>, Duration)>,
    /// The number of power losses inside a job.
    pub interrupted_job_count: u64,
    /// What the configuration files say about the members.
    configured_state: LayoutState,
    clock_history: ClockHistory,
    steps: BTreeMap<(Duration, u64), (NodeId, Step)>,
    next_id: u64,
    open_requests: BTreeMap<RequestId, NodeId>,
    region_count: u16,
    /// The boot count of the process that has acknowledged commits of each origin.
    origin_boot_counts: BTreeMap<OriginId, u32>,
    /// When the link from one region to another has sent all that is queued.
    link_idle_times: BTreeMap<(u16, u16), Duration>,
    limited_link: LimitedLink,
}

enum Step {
    Deliver {
        sender: NodeId,
        is_packet: bool,
        bytes: Bytes,
    },
    Periodic,
    /// A step of the limited link, which belongs to no node.
    LinkTick,
    /// A step of the process with this boot count.
    Local(u32, LocalStep),
}

enum LocalStep {
    Wake,
    MembershipTick,
    RefuseConnection(NodeId),
    RunWorker(Lane, Role),
    Handle(Vec<Event>),
}

impl Cluster {
    /// Starts the nodes, with clocks that differ by up to an hour, and runs until they are ready.
    pub fn start(node_count: u16, region_count: u16, seed: u64) -> Self {
        Self::start_with_options(node_count, region_count, seed, Options::default())
    }

    pub fn start_with_options(
        node_count: u16,
        region_count: u16,
        seed: u64,
        options: Options,
    ) -> Self {
        let layout = Arc::new(Layout::build_uniform(node_count, region_count));
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let build_node =
            |index| Node::new(NodeId(index), Duration::from_secs(random.random_range(0..3600)));
        let mut cluster = Self {
            nodes: (0..node_count).map(build_node).collect(),
            removed_nodes: BTreeSet::new(),
            configured_state: LayoutState::new(layout.clone()),
            layout,
            now: Duration::ZERO,
            random,
            options,
            faults: NetworkFaults::default(),
            worker_delays: BTreeMap::new(),
            traffic: Traffic::default(),
            mirrored_commits: VersionVector::default(),
            confirmed_commits: RefCell::default(),
            seals: Seals::default(),
            replaced_nodes: BTreeMap::new(),
            dead_nodes: BTreeMap::new(),
            responses: BTreeMap::new(),
            clock_history: ClockHistory::default(),
            steps: BTreeMap::new(),
            next_id: 0,
            open_requests: BTreeMap::new(),
            interrupted_job_count: 0,
            origin_boot_counts: BTreeMap::new(),
            region_count,
            link_idle_times: BTreeMap::new(),
            limited_link: LimitedLink::default(),
        };
        for node in cluster.list_nodes() {
            cluster.start_node(node);
            let delay = cluster.random.random_range(Duration::ZERO..PERIODIC_STEP_INTERVAL);
            cluster.schedule_step(delay, node, Step::Periodic);
        }
        cluster.run_until("all nodes are ready", Duration::from_secs(5), Self::is_ready);
        cluster
    }

    /// Returns the nodes that are not removed.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.nodes
            .iter()
            .map(|node| node.id)
            .filter(|id| !self.removed_nodes.contains(id))
            .collect()
    }

    pub fn list_region_nodes(&self, region: &str) -> Vec<NodeId> {
        self.list_nodes().into_iter().filter(|&node| self.get_region(node) == region).collect()
    }

    pub fn get_region(&self, node: NodeId) -> &str {
        &self.configured_state.members[&node].descriptor.region
    }

    pub fn get_node(&mut self, node: NodeId) -> &mut Node {
        &mut self.nodes[usize::from(node.0)]
    }

    pub fn get_process(&self, node: NodeId) -> Option<&Process> {
        self.nodes[usize::from(node.0)].process.as_ref()
    }

    pub fn get_view(&self, node: NodeId) -> Option<&Arc<View>> {
        self.get_process(node).map(|process| process.protocol.get_view())
    }

    pub fn is_ready(&self) -> bool {
        self.list_nodes()
            .into_iter()
            .all(|node| self.get_view(node).is_some_and(|view| view.is_ready()))
    }

    /// Returns whether all replicas hold `commits`. Their nodes must be running.
    pub fn is_held_everywhere(&self, commits: &VersionVector) -> bool {
        self.layout.partitions.iter().all(|partition| {
            let mut processes =
                partition.replicas.iter().map(|&node| self.get_process(node).unwrap());
            processes.all(|process| process.storage.get_vector(partition.id).covers(commits))
        })
    }

    /// Returns what `node` would find on its disk after a power loss at this moment.
    pub fn recover_durable_state(&self, node: NodeId) -> RecoveredState {
        let mut copy = Node::new(node, Duration::ZERO);
        copy.disk = Arc::new(self.nodes[usize::from(node.0)].disk.copy_durable_state());
        let result = copy.open_disk(&self.configured_state, &self.options, 0, Arc::default());
        result.unwrap_or_else(|error| panic!("node {node} would not start: {error}")).2
    }

    /// Sends `request` to `node`, which must be running. The response appears in `responses`.
    pub fn send_request(&mut self, node: NodeId, request: Request) -> RequestId {
        let id = self.generate_id();
        self.open_requests.insert(id, node);
        self.schedule_local_step(
            Duration::ZERO,
            node,
            LocalStep::Handle(vec![Event::Request(id, request)]),
        );
        id
    }

    /// Lets all nodes, which must be running, mirror the commit with the fence `fence_id`.
    pub fn admit_fence(&mut self, fence_id: u64) {
        for node in self.list_nodes() {
            let step = LocalStep::Handle(vec![Event::FenceAdmissionChanged(fence_id, true)]);
            self.schedule_local_step(Duration::ZERO, node, step);
        }
    }

    /// Runs until `node` has answered `request`.
    pub fn execute_request(&mut self, node: NodeId, request: Request) -> SqlResult<Response> {
        let id = self.send_request(node, request);
        while !self.responses.contains_key(&id) {
            self.run_for(Duration::from_micros(200));
        }
        self.responses.remove(&id).unwrap().0
    }

    /// Runs until `is_reached` holds, and panics with `description` after `timeout`.
    pub fn run_until(
        &mut self,
        description: &str,
        timeout: Duration,
        is_reached: impl Fn(&Self) -> bool,
    ) {
        let deadline = self.now + timeout;
        while !is_reached(self) {
            assert!(
                self.now < deadline,
                "expected within {timeout:?}: {description}\n{}",
                self.describe_nodes()
            );
            self.run_for(Duration::from_millis(20));
        }
    }

    fn describe_nodes(&self) -> String {
        let describe_node = |node: &Node| {
            let process = node.process.as_ref()?;
            let view = process.protocol.get_view();
            let replicas = process.storage.list_replicas().into_iter();
            let vectors: Vec<_> =
                replicas.map(|(partition, vector)| (partition.id.0, vector)).collect();
            let layout_state = view.get_layout_state();
            let progress = (
                layout_state.members[&node.id].role,
                layout_state.phase,
                view.has_confirmed_layout(node.id),
            );
            let (state, stable) = (view.get_node_state(node.id), &view.get_stable_cut().vector);
            let notices = view
                .choose_cut(&Default::default(), node.get_time(self.now).unix_microseconds)
                .notices;
            Some(format!(
                "node {}: {state}, {progress:?}, {notices:?}, stable {stable:?}, ready {}, replicas {vectors:?}\n",
                node.id,
                view.is_ready()
            ))
        };
        let nodes: String = self.nodes.iter().filter_map(describe_node).collect();
        let Self { removed_nodes, replaced_nodes, seals, .. } = self;
        format!(
            "{nodes}removed nodes {removed_nodes:?}, replaced disks {replaced_nodes:?}, {seals:?}"
        )
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(entry) = self.steps.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((time, _), (node, step)) = entry.remove_entry();
            self.now = time;
            match self.get_node(node).resume_time.checked_sub(time).filter(|delay| !delay.is_zero())
            {
                Some(delay) if !matches!(step, Step::LinkTick) => {
                    self.schedule_step(delay, node, step)
                }
                _ => self.run_step(node, step),
            }
        }
        self.now = end;
    }

    fn run_step(&mut self, node: NodeId, step: Step) {
        match step {
            Step::Deliver { is_packet: true, bytes, .. } => self.deliver_packet(node, &bytes),
            Step::Deliver { sender, bytes, .. } => self.deliver_message((sender, node), &bytes),
            Step::LinkTick => self.advance_link(),
            Step::Periodic => {
                self.schedule_step(PERIODIC_STEP_INTERVAL, node, Step::Periodic);
                if self.options.failure_detector == FailureDetector::Oracle {
                    self.consult_oracle(node);
                }
                self.run_jobs(node, (Lane::Bulk, Role::Apply), Vec::new());
            }
            Step::Local(boot_count, _) if boot_count != self.get_node(node).boot_count => {}
            Step::Local(_, LocalStep::Handle(events)) => self.handle_events(node, events),
            Step::Local(_, LocalStep::RunWorker(lane, role)) => {
                let process = self.get_node(node).process.as_mut();
                let jobs = process.and_then(|process| process.job_queues.remove(&(lane, role)));
                self.run_jobs(node, (lane, role), jobs.unwrap_or_default());
            }
            Step::Local(_, LocalStep::MembershipTick) => self.advance_membership_tick(node),
            Step::Local(_, LocalStep::RefuseConnection(target)) => {
                self.report_handshake(node, target, false)
            }
            Step::Local(_, LocalStep::Wake) => {
                let now = self.now;
                let process = self.get_node(node).process.as_mut();
                if process
                    .and_then(|process| process.wake_time.take_if(|time| *time <= now))
                    .is_some()
                {
                    self.handle_events(node, Vec::new());
                }
            }
        }
    }

    /// Runs `jobs`. Their results arrive later, so a crash can fall between the two.
    fn run_jobs(&mut self, node: NodeId, (lane, role): (Lane, Role), jobs: Vec<Job>) {
        let state = &self.nodes[usize::from(node.0)];
        let Some(process) = &state.process else { return };
        let mut events = Vec::new();
        process.clock.0.store(state.get_time(self.now).unix_microseconds, Ordering::Relaxed);
        process.workers.run_jobs(lane, jobs, |event| events.push(event));
        while role == Role::Apply && process.workers.run_maintenance(|event| events.push(event)) {}
        if state.disk.has_lost_power() {
            self.interrupted_job_count += 1;
            self.crash_node(node);
        } else if !events.is_empty() {
            self.schedule_local_step(Duration::from_micros(100), node, LocalStep::Handle(events));
        }
    }

    fn handle_events(&mut self, node: NodeId, events: Vec<Event>) {
        let now = self.now;
        let time = self.get_node(node).get_time(now);
        let Some(process) = &mut self.get_node(node).process else { return };
        process.clock.0.store(time.unix_microseconds, Ordering::Relaxed);
        let actions = process.protocol.handle_events(time, events);
        let wake_time = (process.protocol.get_wake_time())
            .map(|wake| now + wake.saturating_sub(time.monotonic));
        if let Some(wake_time) =
            wake_time.filter(|&time| process.wake_time.is_none_or(|other| time < other))
        {
            process.wake_time = Some(wake_time);
            self.schedule_local_step(wake_time - now, node, LocalStep::Wake);
        }
        self.check_cluster_clock(node);
        actions.into_iter().for_each(|action| self.perform_action(node, action));
    }

    fn perform_action(&mut self, node: NodeId, action: Action) {
        match action {
            Action::Send(receiver, class, message) => {
                self.send_message((node, receiver), class, &message)
            }
            Action::RunJob(lane, job) => {
                let role = job.get_role();
                let process = self.get_node(node).process.as_mut().unwrap();
                let queue = process.job_queues.entry((lane, role)).or_default();
                queue.push(job);
                if queue.len() == 1 {
                    let delay = Duration::from_micros(self.random.random_range(200..2000))
                        + self.get_node(node).disk_delay
                        + self.worker_delays.get(&(lane, role)).copied().unwrap_or_default();
                    self.schedule_local_step(delay, node, LocalStep::RunWorker(lane, role));
                }
            }
            Action::Respond(id, result) => {
                if let Ok(Response::Committed(receipt)) = &result {
                    let boot_count = self.get_node(node).boot_count;
                    self.origin_boot_counts.insert(receipt.id.origin, boot_count);
                }
                assert_eq!(
                    self.open_requests.remove(&id),
                    Some(node),
                    "a request got two responses"
                );
                self.responses.insert(id, (result, self.now));
            }
            Action::PublishView(view) => {
                self.observe_layout(node, &view);
                self.seals = self.seals.iter().chain(view.get_seals().iter()).collect();
            }
        }
    }

    fn schedule_local_step(&mut self, delay: Duration, node: NodeId, step: LocalStep) {
        let boot_count = self.get_node(node).boot_count;
        self.schedule_step(delay, node, Step::Local(boot_count, step));
    }

    fn schedule_step(&mut self, delay: Duration, node: NodeId, step: Step) {
        let key = (self.now + delay, self.generate_id());
        self.steps.insert(key, (node, step));
    }

    fn generate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }
}
