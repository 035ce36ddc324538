//! The threads that run the workers' jobs and storage maintenance.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use rumordb_types::AbortOnPanic;

use super::ThreadPriority;
use super::event_loop::{Input, InputSender, SharedReservations};
use crate::protocol::Lane;
use crate::worker::{Job, Role, Workers};

/// The most jobs that share one fsync.
const MAX_GROUP_SIZE: usize = 256;
/// A queue of this length takes no more droppable jobs.
const MAX_QUEUE_LENGTH: usize = 4096;
const SLOW_LOG_WRITE_THRESHOLD: Duration = Duration::from_millis(200);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);

type QueuedJob = (Job, SharedReservations);

/// One thread per lane and role, each started by its first job, and the maintenance threads.
pub(super) struct Threads {
    workers: Arc<Workers>,
    inputs: InputSender,
    queues: BTreeMap<(Lane, Role), (Sender<QueuedJob>, JoinHandle<()>)>,
    maintenance: [JoinHandle<()>; 2],
    is_stopping: Arc<AtomicBool>,
}

impl Threads {
    pub fn start(workers: Arc<Workers>, inputs: InputSender) -> std::io::Result<Self> {
        let is_stopping = Arc::new(AtomicBool::new(false));
        let start_maintenance = |name: &str, is_urgent| {
            let (workers, inputs, stop_flag) =
                (workers.clone(), inputs.clone(), is_stopping.clone());
            let builder = thread::Builder::new().name(name.to_owned());
            builder.spawn(move || run_maintenance(&workers, &inputs, &stop_flag, is_urgent))
        };
        let maintenance =
            [start_maintenance("maintenance", false)?, start_maintenance("urgent-merges", true)?];
        Ok(Self { workers, inputs, queues: BTreeMap::new(), maintenance, is_stopping })
    }

    /// Queues `job`, and keeps `reservations` until it has run.
    pub fn queue_job(&mut self, lane: Lane, job: Job, reservations: SharedReservations) {
        let role = job.get_role();
        let (queue, _) = self.queues.entry((lane, role)).or_insert_with(|| {
            let (sender, jobs) = crossbeam_channel::unbounded();
            let (workers, inputs) = (self.workers.clone(), self.inputs.clone());
            let stop_flag = self.is_stopping.clone();
            let builder = thread::Builder::new().name(format!("{lane:?}-{role:?}").to_lowercase());
            let handle = builder
                .spawn(move || run_worker(&workers, (lane, role), &jobs, &inputs, &stop_flag));
            (sender, handle.expect("the operating system must allow a worker thread"))
        });
        if queue.len() < MAX_QUEUE_LENGTH || !job.is_droppable() {
            queue.send((job, reservations)).expect("a worker thread must not panic");
        }
    }

    /// Discards the queued jobs, and blocks until the running ones have ended.
    pub fn stop_threads(self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.maintenance.iter().for_each(|handle| handle.thread().unpark());
        let handles: Vec<_> = self.queues.into_values().map(|(_, handle)| handle).collect();
        for handle in handles.into_iter().chain(self.maintenance) {
            _ = handle.join();
        }
    }
}

fn run_worker(
    workers: &Workers,
    (lane, role): (Lane, Role),
    jobs: &Receiver<QueuedJob>,
    inputs: &InputSender,
    is_stopping: &AtomicBool,
) {
    let _abort_on_panic = AbortOnPanic;
    let priority = match (lane, role) {
        (Lane::Live, Role::Log) => ThreadPriority::Commit,
        (Lane::Bulk, Role::Read | Role::Scrub) => ThreadPriority::Bulk,
        (Lane::Bulk, Role::Supply) => ThreadPriority::Background,
        // Live deltas wait for the lock that an application holds, so it keeps its priority.
        _ => ThreadPriority::Normal,
    };
    priority.apply_to_current_thread();
    while let Ok(first_job) = jobs.recv()
        && !is_stopping.load(Ordering::Relaxed)
    {
        let (group, _reservations): (Vec<_>, Vec<_>) =
            [first_job].into_iter().chain(jobs.try_iter()).take(MAX_GROUP_SIZE).unzip();
        let start_time = Instant::now();
        workers.run_jobs(lane, group, |event| _ = inputs.send(Input::Event(event)));
        let duration = start_time.elapsed();
        if (lane, role) == (Lane::Live, Role::Log) && duration > SLOW_LOG_WRITE_THRESHOLD {
            tracing::warn!(?duration, "commits have waited for a slow write of the log");
        }
    }
}

/// Maintenance has the lowest priority unless merges have a backlog or a `VACUUM` waits. A thread
/// cannot raise its priority again, so a second one with `is_urgent` takes over then.
fn run_maintenance(
    workers: &Workers,
    inputs: &InputSender,
    is_stopping: &AtomicBool,
    is_urgent: bool,
) {
    let _abort_on_panic = AbortOnPanic;
    if !is_urgent {
        ThreadPriority::Background.apply_to_current_thread();
    }
    while !is_stopping.load(Ordering::Relaxed) {
        if workers.is_maintenance_urgent() != is_urgent
            || !workers.run_maintenance(|event| _ = inputs.send(Input::Event(event)))
        {
            thread::park_timeout(MAINTENANCE_INTERVAL);
        }
    }
}
