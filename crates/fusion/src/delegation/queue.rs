//! Decides when a delegate starts the next execution of one scan.
//!
//! Queries that arrive during an execution wait for its end, and then share the next one. So the load
//! on the nodes does not depend on the rate of the queries, and it falls when the nodes are slow. If an
//! execution is late, the next one starts beside it. That one reads a cut that includes those of all
//! waiting queries, so it also answers the earlier ones if it ends first.

use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use rumordb_types::Cut;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::service::{DelegateResponse, ExecutionOptions};

/// The assumed duration of a scan that has not yet ended on this node.
const DEFAULT_DURATION: Duration = Duration::from_millis(250);
/// A shorter duration counts as this one.
const MIN_DURATION: Duration = Duration::from_millis(25);
/// The factor by which one slow execution can raise the typical duration.
const MAX_DURATION_GROWTH: f64 = 1.25;
/// An execution is late after this many typical durations, times [`OVERLAP_FACTOR`] for each earlier one.
const LATENESS_FACTOR: u32 = 2;
const OVERLAP_FACTOR: u32 = 4;
/// How often the queue looks for executions whose queries are all cancelled.
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(50);

/// A query that waits for the groups of the scan.
pub(super) struct Waiter {
    pub cut: Cut,
    pub options: ExecutionOptions,
    pub sender: oneshot::Sender<DelegateResponse>,
}

struct Execution {
    start_time: Instant,
    /// Those that arrived after the start of the previous execution.
    waiters: Vec<Waiter>,
    /// Dropping it cancels the execution.
    response: BoxFuture<'static, DelegateResponse>,
}

pub(super) struct ScanQueue {
    pub typical_duration: Option<Duration>,
    /// The running executions, oldest first.
    executions: Vec<Execution>,
    /// The queries that no running execution can answer.
    pending_waiters: Vec<Waiter>,
    started_count: usize,
}

impl ScanQueue {
    pub fn new(typical_duration: Option<Duration>) -> Self {
        Self {
            typical_duration,
            executions: Vec::new(),
            pending_waiters: Vec::new(),
            started_count: 0,
        }
    }

    /// Answers `arrivals` until no query waits. `start_execution` runs the scan at a cut that includes
    /// its argument.
    pub async fn serve_waiters(
        &mut self,
        arrivals: &mut mpsc::UnboundedReceiver<Waiter>,
        start_execution: &impl Fn(Cut, ExecutionOptions) -> BoxFuture<'static, DelegateResponse>,
    ) {
        loop {
            self.pending_waiters.extend(std::iter::from_fn(|| arrivals.try_recv().ok()));
            self.remove_cancelled_waiters();
            let now = Instant::now();
            if self.find_next_start_time(now).is_some_and(|time| time <= now) {
                let response = start_execution(self.join_cuts(), self.pending_waiters[0].options);
                let waiters = std::mem::take(&mut self.pending_waiters);
                self.executions.push(Execution { start_time: now, waiters, response });
                self.started_count += 1;
            }
            if self.executions.is_empty() {
                return;
            }
            let check_time = now + CANCELLATION_INTERVAL;
            let wake_time =
                self.find_next_start_time(now).map_or(check_time, |time| time.min(check_time));
            let next_response = poll_fn(|context| {
                let mut executions = self.executions.iter_mut().enumerate().rev();
                let response = executions.find_map(|(index, execution)| {
                    let Poll::Ready(response) = execution.response.poll_unpin(context) else {
                        return None;
                    };
                    Some((index, response))
                });
                response.map_or(Poll::Pending, Poll::Ready)
            });
            tokio::select! {
                biased;
                (index, response) = next_response => self.finish_execution(index, response),
                Some(waiter) = arrivals.recv() => self.pending_waiters.push(waiter),
                () = sleep_until(wake_time) => {}
            }
        }
    }

    fn remove_cancelled_waiters(&mut self) {
        self.pending_waiters.retain(|waiter| !waiter.sender.is_closed());
        self.executions.retain_mut(|execution| {
            execution.waiters.retain(|waiter| !waiter.sender.is_closed());
            !execution.waiters.is_empty()
        });
    }

    /// Returns when the pending queries get their execution, if there are any.
    fn find_next_start_time(&self, now: Instant) -> Option<Instant> {
        self.pending_waiters.first()?;
        // At a low rate two queries meet only by chance, and the second should not wait.
        let Some(newest) = self.executions.last().filter(|_| self.started_count > 1) else {
            return Some(now);
        };
        let duration = self.typical_duration.unwrap_or(DEFAULT_DURATION).max(MIN_DURATION);
        let overlap_factor = OVERLAP_FACTOR.saturating_pow(self.executions.len() as u32 - 1);
        Some(newest.start_time + duration * LATENESS_FACTOR * overlap_factor)
    }

    fn join_cuts(&self) -> Cut {
        let earlier_waiters = self.executions.iter().flat_map(|execution| &execution.waiters);
        let mut cut = Cut::default();
        earlier_waiters.chain(&self.pending_waiters).for_each(|waiter| cut.join(&waiter.cut));
        cut
    }

    /// Sends the `response` of the execution with `index` to its queries and to those of the earlier ones.
    /// A failure goes to all queries, which would otherwise wait for its timeouts again.
    fn finish_execution(&mut self, index: usize, mut response: DelegateResponse) {
        let (mut end, mut waiters) = (index + 1, Vec::new());
        if matches!(response, DelegateResponse::Groups { .. }) {
            let duration = self.executions[index].start_time.elapsed();
            let limit = self.typical_duration.map(|typical| typical.mul_f64(MAX_DURATION_GROWTH));
            self.typical_duration = Some(limit.map_or(duration, |limit| duration.min(limit)));
        } else {
            (end, waiters) = (self.executions.len(), std::mem::take(&mut self.pending_waiters));
        }
        let served_waiters = self.executions.drain(..end).flat_map(|execution| execution.waiters);
        for waiter in served_waiters.chain(waiters) {
            if waiter.sender.send(response.clone()).is_ok()
                && let DelegateResponse::Groups { nodes, .. } = &mut response
            {
                nodes.clear();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::future::join_all;
    use rumordb_types::OriginId;
    use tokio::time::sleep;

    use super::*;

    const DURATION: Duration = Duration::from_millis(50);

    /// Sends `query_count` queries, one in each millisecond and each with a later cut. Asserts that each
    /// gets a cut that includes its own, and returns the number of executions and the highest latency.
    async fn run_queries(query_count: u64, stalled_index: Option<usize>) -> (usize, Duration) {
        let ((sender, mut arrivals), execution_count) =
            (mpsc::unbounded_channel(), AtomicUsize::new(0));
        let start_execution = |cut: Cut, _| {
            let is_stalled = Some(execution_count.fetch_add(1, Relaxed)) == stalled_index;
            let sequence = cut.vector.get_sequence(OriginId(1));
            let groups = sequence.to_le_bytes().to_vec().into();
            let response =
                DelegateResponse::Groups { cut: (&cut).into(), groups, nodes: Default::default() };
            sleep(DURATION * if is_stalled { 1000 } else { 1 }).map(|()| response).boxed()
        };
        let run_query = async |sequence: u64| {
            sleep(Duration::from_millis(sequence - 1)).await;
            let (mut cut, start_time) = (Cut::default(), Instant::now());
            cut.vector.advance_origin(OriginId(1), sequence);
            let options = ExecutionOptions {
                worker_count: 1,
                has_combiner: false,
                share: Default::default(),
            };
            let (response_sender, response) = oneshot::channel();
            assert!(sender.send(Waiter { cut, options, sender: response_sender }).is_ok());
            let Ok(DelegateResponse::Groups { groups, .. }) = response.await else {
                panic!("query {sequence} got no groups");
            };
            assert!(u64::from_le_bytes(groups[..].try_into().unwrap()) >= sequence);
            start_time.elapsed()
        };
        let serve_queries = async {
            let mut queue = ScanQueue::new(Some(DURATION));
            queue.pending_waiters.extend(arrivals.recv().await);
            queue.serve_waiters(&mut arrivals, &start_execution).await;
        };
        let (latencies, ()) =
            tokio::join!(join_all((1..=query_count).map(run_query)), serve_queries);
        (execution_count.into_inner(), latencies.into_iter().max().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn thousand_queries_in_a_second_share_about_twenty_executions() {
        let (execution_count, latency) = run_queries(1000, None).await;
        assert!(execution_count <= 23, "{execution_count} executions");
        assert!(latency <= DURATION * 21 / 10, "{latency:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn later_execution_answers_the_queries_of_a_stalled_one() {
        let (_, latency) = run_queries(1000, Some(5)).await;
        assert!(latency <= DURATION * 5, "{latency:?}");
    }
}
