//! Typed requests from one node to others, for the layers above replication.
//!
//! A request is a version byte and the postcard encoding of a request enum. A response is the same of
//! a [`SqlResult`].

use std::any::Any;
use std::collections::VecDeque;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use rumordb_network::{NetworkError, ServiceId, TrafficClass};
use rumordb_storage::Storage;
use rumordb_types::{Layout, NodeId, PartitionId, SqlError, SqlResult, SqlState};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::JoinError;
use tokio::time::{Instant, timeout_at};

use crate::{NodeState, Replication};

/// The first byte of each message.
pub const FORMAT_VERSION: u8 = 1;
/// How long a request to all nodes waits for each.
pub const NODE_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest wait for one replica before the next is asked too.
const FAILOVER_DELAY: Duration = Duration::from_millis(100);

/// A timer that is later than this shows that the process was paused.
pub const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);

/// A service of every node, whose requests have the type `R`.
pub struct Service<R>(ServiceId, PhantomData<fn(R)>);

impl<R: Serialize + DeserializeOwned + Send + 'static> Service<R> {
    /// Returns the service with `id`.
    pub const fn new(id: ServiceId) -> Self {
        Self(id, PhantomData)
    }

    /// Lets `answer_request` encode this node's responses, until `state` is dropped.
    pub fn register_handler<S: Send + Sync + 'static, F>(
        &self,
        replication: &Replication,
        state: &Arc<S>,
        answer_request: fn(Arc<S>, R) -> F,
    ) where
        F: Future<Output = SqlResult<Bytes>> + Send + 'static,
    {
        let state = Arc::downgrade(state);
        replication.get_network().register_handler(self.0, move |_, request| {
            let state = state.clone();
            let response = async move {
                let state = (state.upgrade()).ok_or_else(|| {
                    SqlError::new(SqlState::ADMIN_SHUTDOWN, "the node is stopping")
                })?;
                let request = decode_message(&request)?;
                answer_request(state, request).await
            };
            async {
                response.await.unwrap_or_else(|error| encode_message(&SqlResult::<()>::Err(error)))
            }
        });
    }

    /// Returns the response of `node`. A node that is stopping counts as down.
    pub async fn call_node<T: DeserializeOwned>(
        &self,
        replication: &Replication,
        node: NodeId,
        request: &R,
    ) -> Result<SqlResult<T>, NetworkError> {
        let (network, message) = (replication.get_network(), encode_message(request));
        let response = network.call_service(node, TrafficClass::Query, self.0, message).await?;
        match decode_message::<SqlResult<T>>(&response).flatten() {
            Err(error) if error.state == SqlState::ADMIN_SHUTDOWN => {
                Err(NetworkError::NodeDown(node))
            }
            result => Ok(result),
        }
    }

    /// Returns the response of `node`, or any error of it or of the network.
    pub async fn call_replica<T: DeserializeOwned>(
        &self,
        replication: &Replication,
        node: NodeId,
        request: &R,
    ) -> SqlResult<T> {
        let response = self.call_node(replication, node, request).await;
        response.map_err(|error| SqlError::new(SqlState::DATA_UNAVAILABLE, error.to_string()))?
    }

    /// Returns the response of each node that is not down and answers within [`NODE_TIMEOUT`].
    pub async fn call_all_nodes<T: DeserializeOwned>(
        &self,
        replication: &Replication,
        request: R,
    ) -> Vec<(NodeId, T)> {
        let (deadline, request) = (Instant::now() + NODE_TIMEOUT, &request);
        let mut nodes = replication.list_node_states();
        nodes.retain(|(_, state)| *state != NodeState::Down);
        let calls = nodes.into_iter().map(|(node, _)| async move {
            let response =
                timeout_at(deadline, self.call_replica(replication, node, request)).await;
            Some((node, response.ok()?.ok()?))
        });
        futures::future::join_all(calls).await.into_iter().flatten().collect()
    }

    /// Calls `nodes` in turn. Returns the first response, or the last error.
    pub async fn call_any_node<T: DeserializeOwned>(
        &self,
        replication: &Replication,
        nodes: &[NodeId],
        request: &R,
        timeout: Duration,
    ) -> SqlResult<T> {
        let (network, message) = (replication.get_network(), encode_message(request));
        let call_node =
            |node| network.call_service(node, TrafficClass::Query, self.0, message.clone());
        let mut cause = SqlError::new(SqlState::DATA_UNAVAILABLE, "no replica has answered");
        let accept_response = |response: Bytes| {
            let result = decode_message::<SqlResult<T>>(&response).flatten();
            result.map_err(|error| cause = error).ok()
        };
        ask_replicas(nodes.to_vec(), timeout, call_node, accept_response, drop).await.ok_or(cause)
    }
}

/// Asks `replicas` in order, each as soon as the previous one has failed or is late, and returns the
/// first accepted response.
///
/// A pause of this process does not count towards `timeout`. The replicas close their connections
/// during it, so a call on a lost connection is repeated once.
pub async fn ask_replicas<T, F: Future<Output = Result<Bytes, NetworkError>>>(
    replicas: Vec<NodeId>,
    timeout: Duration,
    call_node: impl Fn(NodeId) -> F,
    mut accept_response: impl FnMut(Bytes) -> Option<T>,
    suspect_node: impl Fn(NodeId),
) -> Option<T> {
    let mut deadline = Instant::now() + timeout;
    let delay = FAILOVER_DELAY.min(timeout / (replicas.len().min(3) as u32 + 1));
    let mut queue: VecDeque<_> = replicas.into_iter().map(|node| (node, false)).collect();
    let mut calls = FuturesUnordered::new();
    while Instant::now() < deadline {
        let next_call = queue.pop_front();
        if let Some((node, is_repeated)) = next_call {
            calls.push(call_node(node).map(move |result| (node, is_repeated, result)));
        }
        let wait_time = if next_call.is_some() { delay } else { PAUSE_THRESHOLD };
        let wake_time = deadline.min(Instant::now() + wait_time);
        match timeout_at(wake_time, calls.next()).await {
            Ok(Some((_, _, Ok(response)))) => {
                if let Some(result) = accept_response(response) {
                    return Some(result);
                }
            }
            Ok(Some((node, false, Err(NetworkError::ConnectionLost { .. })))) => {
                queue.push_back((node, true))
            }
            Ok(Some((_, _, Err(_)))) => {}
            Ok(None) => break,
            Err(_) => next_call.into_iter().for_each(|(node, _)| suspect_node(node)),
        }
        if wake_time.elapsed() > PAUSE_THRESHOLD {
            deadline += wake_time.elapsed();
        }
    }
    None
}

/// Runs `read` on a blocking thread, and encodes its result as a response.
pub async fn read_storage<T: Serialize>(
    replication: &Replication,
    read: impl FnOnce(&Storage) -> SqlResult<T> + Send + 'static,
) -> SqlResult<Bytes> {
    let storage = replication.get_storage().clone();
    tokio::task::spawn_blocking(move || encode_message(&read(&storage)))
        .await
        .map_err(convert_join_error)
}

/// Encodes a request, or the [`SqlResult`] of a response.
pub fn encode_message(message: &impl Serialize) -> Bytes {
    // Encoding fails for none of these types, and the receiver rejects an empty message.
    postcard::to_vec(&(FORMAT_VERSION, message)).unwrap_or_default().into()
}

/// Decodes what [`encode_message`] has returned.
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> SqlResult<T> {
    let message = bytes
        .strip_prefix(&[FORMAT_VERSION])
        .and_then(|payload| postcard::from_bytes(payload).ok());
    message.ok_or_else(|| {
        SqlError::internal(format!("expected a service message of version {FORMAT_VERSION}"))
    })
}

/// Returns the error for a read of `table_name` that no replica of `partition` has answered.
pub fn build_unavailable_error(
    layout: &Layout,
    table_name: &str,
    partition: PartitionId,
    cause: &SqlError,
) -> SqlError {
    let nodes = layout.get_partition(partition).into_iter().flat_map(|found| &found.replicas);
    let names = nodes.map(|&node| get_node_name(layout, node)).join(", ");
    let message = format!(
        "cannot read table \"{table_name}\": partition {partition} on nodes {names}: {cause}"
    );
    SqlError::new(SqlState::DATA_UNAVAILABLE, message).with_retry_reason(cause.retry_reason)
}

/// Returns the cause for a partition whose replicas were not asked.
pub fn build_unreachable_error() -> SqlError {
    SqlError::new(SqlState::DATA_UNAVAILABLE, "no replica is reachable")
}

/// Returns the name of `node`, or its id if `layout` lacks it.
pub fn get_node_name(layout: &Layout, node: NodeId) -> String {
    layout.get_node(node).map_or_else(|| node.to_string(), |descriptor| descriptor.name.clone())
}

/// Returns the error of a statement that panicked with `payload`.
pub fn convert_panic(payload: Box<dyn Any + Send>) -> SqlError {
    let message = payload.downcast_ref::<String>().map(String::as_str);
    let message = message.or(payload.downcast_ref::<&str>().copied()).unwrap_or("no message");
    SqlError::internal(format!("the statement panicked: {message}"))
}

/// Returns the error of a statement whose task did not finish.
pub fn convert_join_error(error: JoinError) -> SqlError {
    error.try_into_panic().map_or_else(|error| SqlError::internal(error.to_string()), convert_panic)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::{advance, sleep};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(8);

    /// Returns whether a lookup succeeds if its process is paused, and its first calls are lost.
    async fn run_lookup(pause_time: Duration, lost_call_count: usize) -> bool {
        let call_count = Cell::new(0);
        let call_node = |node| {
            let is_lost = call_count.replace(call_count.get() + 1) < lost_call_count;
            async move {
                sleep(Duration::from_secs(1)).await;
                let error = NetworkError::ConnectionLost { node, reason: "closed".into() };
                if is_lost { Err(error) } else { Ok(Bytes::new()) }
            }
        };
        let lookup = ask_replicas((0..3).map(NodeId).collect(), TIMEOUT, call_node, Some, drop);
        let pause = async {
            sleep(Duration::from_millis(500)).await;
            advance(pause_time).await;
        };
        tokio::join!(lookup, pause).0.is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn lookup_survives_a_pause_of_its_own_node() {
        assert!(run_lookup(Duration::from_secs(3), 3).await);
        assert!(run_lookup(4 * TIMEOUT, 3).await);
        assert!(!run_lookup(Duration::ZERO, 6).await);
    }
}
