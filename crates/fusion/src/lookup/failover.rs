//! The delivery of partition requests to replicas, in one message per node.
//!
//! Each request goes to the nearest replica. If that fails, stops answering pings or is much slower
//! than the other nodes of the round, the request also goes to the next, and the first reply counts:
//! all replicas answer at the same cut. If none replies, the unreachable ones are asked through the
//! coordinator.
//!
//! A busy cluster causes no extra load. Only the last few nodes of a round count as slow, and pings
//! become rarer as more nodes are awaited.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either, FutureExt, TryFutureExt, select, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_execution::{Executor, QueryId, TaskEnvironment};
use rumordb_network::TrafficClass;
use rumordb_replication::ReadPlan;
use rumordb_types::{NodeId, PartitionId, SqlError, SqlResult, SqlState};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::protocol::{
    LOOKUP_SERVICE, LookupRequest, LookupResponse, PartitionReply, PartitionRequest,
};
use crate::wire::{build_protocol_error, decode_message, encode_message};

const PING_INTERVAL: Duration = Duration::from_millis(200);
/// The time without a ping's reply after which the next replica is asked as well.
const PING_TIMEOUT: Duration = Duration::from_millis(400);
/// Both of these grow by this much for each node that a round awaits.
const DELAY_PER_NODE: Duration = Duration::from_millis(10);
/// A node is slow if it takes twice as long as this fraction of a round's nodes...
const PROMPT_FRACTION: f64 = 0.95;
/// ...and at least this much longer.
const STRAGGLER_MARGIN: Duration = Duration::from_millis(100);
/// A replica that lacks the cut refuses after 3 s. The third is asked at this time of the round,
/// without waiting for the refusal of the second.
const LAST_REPLICA_DELAY: Duration = Duration::from_millis(3300);
const REPLICA_FAILURES: [SqlState; 4] = [
    SqlState::DATA_UNAVAILABLE,
    SqlState::IO_ERROR,
    SqlState::DATA_CORRUPTED,
    SqlState::ADMIN_SHUTDOWN,
];

/// A partition has no reply if none of its replicas gave one.
type Replies = Vec<(PartitionId, Option<PartitionReply>)>;

/// Calls the owners of one dimension for one task or relay.
pub(super) struct OwnerCaller {
    pub executor: Arc<Executor>,
    pub query: QueryId,
    pub read_plan: ReadPlan,
    /// The task that the calls are charged to. A relay has none.
    pub environment: Option<Arc<TaskEnvironment>>,
    /// Whether the calls are part of no query.
    pub is_background: bool,
    pub table_name: String,
    pub encoded_dimension: Bytes,
}

/// The progress of one [`OwnerCaller::call_owners`].
struct Round {
    start_time: Instant,
    /// The number of nodes that were asked first.
    node_count: usize,
    /// The number of those whose requests have no reply yet.
    awaited_count: watch::Sender<usize>,
    /// The nodes whose calls have failed in the network.
    unreachable_nodes: Mutex<Vec<NodeId>>,
}

impl Round {
    fn new(node_count: usize) -> Self {
        Self {
            start_time: Instant::now(),
            node_count,
            awaited_count: watch::Sender::new(node_count),
            unreachable_nodes: Mutex::default(),
        }
    }

    /// Returns once the nodes that are still awaited count as slow. That takes two prompt ones.
    async fn wait_until_overdue(&self) {
        let prompt_count = ((self.node_count as f64 * PROMPT_FRACTION) as usize).max(2);
        let mut awaited_count = self.awaited_count.subscribe();
        _ = awaited_count.wait_for(|count| self.node_count - count >= prompt_count).await;
        sleep(self.start_time.elapsed().max(STRAGGLER_MARGIN)).await;
    }

    fn extend_duration(&self, duration: Duration) -> Duration {
        duration + DELAY_PER_NODE * *self.awaited_count.borrow() as u32
    }
}

impl OwnerCaller {
    /// Returns the reply to each of `requests`, which must be sorted by partition.
    pub async fn call_owners(
        &self,
        requests: Vec<PartitionRequest>,
    ) -> SqlResult<Vec<PartitionReply>> {
        let groups = self.group_requests(requests.clone(), &[]);
        let round = &Round::new(groups.len());
        let calls = groups.into_iter().map(|(node, requests)| {
            let replies = self.call_with_failover(round, node, requests, Vec::new());
            replies.inspect(|_| round.awaited_count.send_modify(|count| *count -= 1))
        });
        let mut replies = try_join_all(calls).await?.into_iter().concat();
        replies.sort_by_key(|(partition, _)| *partition);
        let missing_replies =
            replies.iter_mut().zip(requests).filter(|(entry, _)| entry.1.is_none());
        let forwarded_calls = missing_replies.map(|((_, reply), request)| {
            self.forward_request(round, request).map_ok(|forwarded| *reply = forwarded)
        });
        try_join_all(forwarded_calls.collect_vec()).await?;
        match &list_missing_partitions(&replies)[..] {
            [] => Ok(replies.into_iter().filter_map(|(_, reply)| reply).collect()),
            missing_partitions => Err(self.build_unavailable_error(missing_partitions)),
        }
    }

    /// Assigns each of `requests` to its best replica outside `asked_nodes`, if it has one.
    fn group_requests(
        &self,
        requests: Vec<PartitionRequest>,
        asked_nodes: &[NodeId],
    ) -> BTreeMap<Option<NodeId>, Vec<PartitionRequest>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for request in requests {
            let mut replicas =
                self.executor.rank_replicas(&self.read_plan, request.partition).into_iter();
            let node = replicas.find(|node| !asked_nodes.contains(node));
            groups.entry(node).or_default().push(request);
        }
        groups
    }

    fn call_remaining_replicas<'a>(
        &'a self,
        round: &'a Round,
        requests: Vec<PartitionRequest>,
        asked_nodes: Vec<NodeId>,
    ) -> BoxFuture<'a, SqlResult<Replies>> {
        let calls =
            (self.group_requests(requests, &asked_nodes).into_iter()).map(|(node, requests)| {
                self.call_with_failover(round, node, requests, asked_nodes.clone())
            });
        try_join_all(calls).map(|replies| Ok(replies?.into_iter().concat())).boxed()
    }

    async fn call_with_failover(
        &self,
        round: &Round,
        node: Option<NodeId>,
        requests: Vec<PartitionRequest>,
        mut asked_nodes: Vec<NodeId>,
    ) -> SqlResult<Replies> {
        let Some(node) = node else {
            return Ok(requests.iter().map(|request| (request.partition, None)).collect());
        };
        let is_first = asked_nodes.is_empty();
        let mut call = pin!(self.call_node(round, node, requests.clone()));
        asked_nodes.push(node);
        // A replica with a backlog would pull it at once, past the limits of reconciliation.
        let read_plan = &self.read_plan;
        let has_alternative = requests.iter().all(|request| {
            let mut replicas = read_plan.get_replicas(request.partition).iter();
            replicas.any(|other| *other != node && !read_plan.avoided_nodes.contains(other))
        });
        let call_next_replicas = || self.call_remaining_replicas(round, requests, asked_nodes);
        tokio::select! {
            biased;
            result = &mut call => return match result? {
                Some(replies) => Ok(replies),
                None => call_next_replicas().await,
            },
            () = self.wait_until_silent(round, node) => self.executor.suspect_node(node),
            () = round.wait_until_overdue(), if is_first && has_alternative => {}
            () = sleep_until(round.start_time + LAST_REPLICA_DELAY), if !is_first => {}
        }
        match select(call, call_next_replicas()).await {
            Either::Left((result, hedge)) => match result? {
                Some(replies) => Ok(replies),
                None => hedge.await,
            },
            Either::Right((Ok(replies), call)) if !list_missing_partitions(&replies).is_empty() => {
                Ok(call.await?.unwrap_or(replies))
            }
            Either::Right((result, _)) => result,
        }
    }

    pub fn build_request(&self, partitions: Vec<PartitionRequest>) -> LookupRequest {
        LookupRequest {
            query: self.query,
            is_background: self.is_background,
            cut: self.executor.get_replication().compact_cut(&self.read_plan.cut),
            deadline: self.read_plan.deadline,
            dimension: self.encoded_dimension.clone(),
            partition_count: self.read_plan.layout.partitions.len() as u16,
            partitions,
        }
    }

    async fn call_node(
        &self,
        round: &Round,
        node: NodeId,
        partitions: Vec<PartitionRequest>,
    ) -> SqlResult<Option<Replies>> {
        let network = self.executor.get_network();
        let send_request = |request| {
            let call = network.call_service(node, TrafficClass::Query, LOOKUP_SERVICE, request);
            call.map(|result| {
                result.inspect_err(|_| round.unreachable_nodes.lock().push(node)).ok()
            })
        };
        self.fetch_replies(node, partitions, send_request).await
    }

    /// Asks the replicas that were unreachable in `round` through the coordinator.
    async fn forward_request(
        &self,
        round: &Round,
        request: PartitionRequest,
    ) -> SqlResult<Option<PartitionReply>> {
        let Some(environment) = &self.environment else { return Ok(None) };
        let mut nodes = self.read_plan.get_replicas(request.partition).to_vec();
        nodes.retain(|node| round.unreachable_nodes.lock().contains(node));
        for node in nodes {
            let send_request = |request| environment.forward_call(node, LOOKUP_SERVICE, request);
            if let Some(replies) =
                self.fetch_replies(node, vec![request.clone()], send_request).await?
            {
                return Ok(replies.into_iter().find_map(|(_, reply)| reply));
            }
        }
        Ok(None)
    }

    /// Returns `None` if `node` fails where another replica could succeed.
    async fn fetch_replies<F: Future<Output = Option<Bytes>>>(
        &self,
        node: NodeId,
        partitions: Vec<PartitionRequest>,
        send_request: impl FnOnce(Bytes) -> F,
    ) -> SqlResult<Option<Replies>> {
        let request = self.build_request(partitions);
        let request_bytes = encode_message(&request)?;
        let request_size = request_bytes.len();
        let Some(response) = send_request(request_bytes).await else { return Ok(None) };
        let (replies, cpu_time) = match decode_message::<LookupResponse>(&response)? {
            Err(error) if REPLICA_FAILURES.contains(&error.state) => {
                tracing::info!(%node, %error, "a replica cannot answer a lookup");
                return Ok(None);
            }
            result => result.map(|(reply, cpu_time)| (reply.split_replies(), cpu_time))?,
        };
        if let Some(environment) = &self.environment {
            environment.add_call_metrics(node, request_size, response.len(), cpu_time);
        }
        if replies.len() != request.partitions.len() {
            return Err(build_protocol_error(format!(
                "expected {} replies",
                request.partitions.len()
            )));
        }
        let partitions = request.partitions.iter().map(|request| request.partition);
        Ok(Some(partitions.zip(replies.into_iter().map(Some)).collect()))
    }

    /// Returns once `node` has not answered a ping in time.
    async fn wait_until_silent(&self, round: &Round, node: NodeId) {
        let network = self.executor.get_network();
        loop {
            sleep(round.extend_duration(PING_INTERVAL)).await;
            // The lookup has opened this connection. Another would need a handshake within the timeout.
            let ping =
                network.call_service(node, TrafficClass::Query, LOOKUP_SERVICE, Bytes::new());
            if node != network.get_node_id()
                && !matches!(timeout(round.extend_duration(PING_TIMEOUT), ping).await, Ok(Ok(_)))
            {
                return;
            }
        }
    }

    fn build_unavailable_error(&self, partitions: &[PartitionId]) -> SqlError {
        let layout = &self.read_plan.layout;
        let stored = partitions.iter().filter_map(|&partition| layout.get_partition(partition));
        let nodes = stored.flat_map(|partition| &partition.replicas).sorted().dedup();
        let message = format!(
            "no reachable replica can read partitions {} (nodes {}) of table \"{}\"",
            partitions.iter().join(", "),
            nodes.filter_map(|&node| layout.get_node(node)).map(|node| &node.name).join(", "),
            self.table_name,
        );
        SqlError::new(SqlState::DATA_UNAVAILABLE, message)
    }
}

fn list_missing_partitions(replies: &Replies) -> Vec<PartitionId> {
    replies.iter().filter(|(_, reply)| reply.is_none()).map(|(partition, _)| *partition).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when a round whose nodes reply at `reply_times` is overdue, in milliseconds.
    async fn find_overdue_time(reply_times: &[u64]) -> Option<u128> {
        let round = Round::new(reply_times.len());
        let receive_replies = async {
            for &time in reply_times {
                sleep_until(round.start_time + Duration::from_millis(time)).await;
                round.awaited_count.send_modify(|count| *count -= 1);
            }
        };
        tokio::select! {
            () = receive_replies => None,
            () = round.wait_until_overdue() => Some(round.start_time.elapsed().as_millis()),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_few_nodes_that_are_much_slower_than_the_others_are_overdue() {
        assert_eq!(find_overdue_time(&[10, 20, 30, 5000]).await, Some(130));
        assert_eq!(find_overdue_time(&[[400; 99].as_slice(), &[4000]].concat()).await, Some(800));
        assert_eq!(find_overdue_time(&[10, 5000]).await, None);
        assert_eq!(find_overdue_time(&(1..=100).map(|index| 50 * index).collect_vec()).await, None);
    }
}
