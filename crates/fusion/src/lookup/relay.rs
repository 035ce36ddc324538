//! Fetching the rows of a small dimension through a relay.
//!
//! If every task asks every owner, the messages grow with the square of the node count, and cost
//! more than the rows. In a large region, one node of each group therefore fetches the rows once
//! per query. If it fails or is slow, the group asks a second relay too, and only then the owners:
//! in a busy cluster every relay is slow.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_execution::Executor;
use rumordb_network::{ServiceId, TrafficClass};
use rumordb_replication::ReadPlan;
use rumordb_types::{NodeId, SqlResult};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::failover::OwnerCaller;
use super::protocol::{LookupRequest, PartitionReply, PartitionRequest};
use crate::wire::{decode_message, encode_message};

/// Takes a [`LookupRequest`] for all rows. The response is empty if the relay lacks any.
const RELAY_SERVICE: ServiceId = ServiceId(51);
/// The nodes that share a relay. A smaller region has none, since it adds a round trip.
const GROUP_SIZE: usize = 12;
const SECOND_RELAY_DELAY: Duration = Duration::from_millis(800);
const RELAY_TIMEOUT: Duration = Duration::from_secs(3);

/// The encoded replies that one node relays for one query, by encoded dimension.
#[derive(Default)]
struct RelayedReplies(Mutex<HashMap<Bytes, Arc<OnceCell<Bytes>>>>);

pub(super) fn start_relay_service(executor: &Arc<Executor>) {
    let weak_executor = Arc::downgrade(executor);
    executor.get_network().register_handler(RELAY_SERVICE, move |_, request: Bytes| {
        let executor = weak_executor.upgrade();
        async move {
            let Some(executor) = executor else { return Bytes::new() };
            answer_request(executor, request).await.unwrap_or_default()
        }
    });
}

async fn answer_request(executor: Arc<Executor>, request: Bytes) -> SqlResult<Bytes> {
    let request: LookupRequest = decode_message(&request)?;
    let state = executor.get_query_state::<RelayedReplies>(request.query);
    let cell = Arc::clone(state.0.lock().entry(request.dimension.clone()).or_default());
    let fetch_replies = async || {
        let Ok(caller) = OwnerCaller::from_request(executor, &request) else { return Bytes::new() };
        let replies = caller.call_owners(request.partitions).await;
        replies.and_then(|replies| encode_message(&replies)).unwrap_or_default()
    };
    Ok(cell.get_or_init(fetch_replies).await.clone())
}

impl OwnerCaller {
    /// Returns the caller with which this node asks other nodes, in order to answer `request`.
    pub fn from_request(executor: Arc<Executor>, request: &LookupRequest) -> SqlResult<Self> {
        let cut = executor.get_replication().expand_cut(&request.cut)?;
        let nearest_replicas = executor.get_replication().choose_stable_cut(&cut);
        Ok(Self {
            executor,
            query: request.query,
            read_plan: ReadPlan { cut, deadline: request.deadline, ..nearest_replicas },
            environment: None,
            is_background: request.is_background,
            table_name: String::new(),
            encoded_dimension: request.dimension.clone(),
        })
    }

    /// Returns the replies to `requests`, which select all rows of all partitions, if a relay has them.
    pub async fn call_relay(&self, requests: &[PartitionRequest]) -> Option<Vec<PartitionReply>> {
        let [first, second] = self.choose_relays().filter(|_| requests.len() >= GROUP_SIZE)?;
        let race_relays = async {
            let mut calls = FuturesUnordered::from_iter([self.ask_relay(first, requests)]);
            if let Ok(Some(Some(replies))) = timeout(SECOND_RELAY_DELAY, calls.next()).await {
                return Some(replies);
            }
            calls.push(self.ask_relay(second, requests));
            calls.filter_map(std::future::ready).next().await
        };
        timeout(RELAY_TIMEOUT, race_relays).await.ok()?
    }

    async fn ask_relay(
        &self,
        relay: NodeId,
        requests: &[PartitionRequest],
    ) -> Option<Vec<PartitionReply>> {
        let request = encode_message(&self.build_request(requests.to_vec())).ok()?;
        let (network, request_size) = (self.executor.get_network(), request.len());
        let call = network.call_service(relay, TrafficClass::Query, RELAY_SERVICE, request);
        let response = call.await.ok()?;
        self.environment.as_ref()?.add_call_metrics(
            relay,
            request_size,
            response.len(),
            Duration::ZERO,
        );
        decode_message(&response).ok().filter(|replies: &Vec<_>| replies.len() == requests.len())
    }

    /// Different queries choose different nodes of the group.
    fn choose_relays(&self) -> Option<[NodeId; 2]> {
        let network = self.executor.get_network();
        let (layout, own_id) = (&self.read_plan.layout, network.get_node_id());
        let region = &layout.get_node(own_id)?.region;
        let nodes = layout
            .nodes
            .iter()
            .filter(|node| node.region == *region)
            .map(|node| node.id)
            .collect_vec();
        let group_count = nodes.len() / GROUP_SIZE;
        let group_index = nodes.binary_search(&own_id).ok()?.checked_rem(group_count)?;
        let group = nodes.into_iter().skip(group_index).step_by(group_count);
        let candidates =
            group.filter(|node| !self.read_plan.avoided_nodes.contains(node)).collect_vec();
        let index = (self.query.random_bits as usize).checked_rem(candidates.len())?;
        Some([candidates[index], candidates[(index + 1) % candidates.len()]])
    }
}
