//! Detects a link that passes the heartbeats and drops TCP, as a wrong firewall rule does.
//!
//! If a peer has sent nothing for a while although this node has, this node opens further TCP
//! connections to it. The peer's kernel accepts them, however busy the process is. If none opens, the
//! peer is down until one does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use rumordb_types::NodeId;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::membership::TICK_INTERVAL;
use crate::peer::Peer;
use crate::socket;
use crate::state::NetworkState;

/// The time without data from a peer after which a check starts.
const CHECK_DELAY: Duration = Duration::from_millis(1250);
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(500);
/// A check fails after this many intervals.
const ATTEMPT_COUNT: u32 = 7;
/// The most checks that start in one tick. During a slow all-to-all exchange, every peer is due.
const MAX_START_COUNT: usize = 8;

pub async fn check_links(state: Arc<NetworkState>) {
    let mut ticks = interval(TICK_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut start_times = BTreeMap::<NodeId, Instant>::new();
    let (mut checked_nodes, mut failed_nodes) = (BTreeSet::new(), BTreeSet::new());
    let mut checks = FuturesUnordered::new();
    loop {
        tokio::select! {
            _ = ticks.tick() => {}
            Some((node, has_failed)) = checks.next() => {
                checked_nodes.remove(&node);
                match state.update_membership(|members| members.report_tcp_check(node, has_failed)) {
                    true => failed_nodes.insert(node),
                    false => failed_nodes.remove(&node),
                };
                continue;
            }
        }
        let (layout, now, mut due_peers) =
            (state.layout.read().clone(), Instant::now(), Vec::new());
        for node in layout.nodes.iter().filter(|node| !checked_nodes.contains(&node.id)) {
            let peer = state.open_peer(node.id);
            let delay = if failed_nodes.contains(&node.id) {
                Duration::ZERO
            } else if peer.take_silence() && !peer.is_down() {
                CHECK_DELAY
            } else {
                start_times.remove(&node.id);
                continue;
            };
            let start_time = *start_times.entry(node.id).or_insert(now + delay);
            due_peers.extend((start_time <= now).then_some((start_time, peer)));
        }
        due_peers.sort_by_key(|(start_time, _)| *start_time);
        for (_, peer) in due_peers.into_iter().take(MAX_START_COUNT) {
            start_times.remove(&peer.id);
            checked_nodes.insert(peer.id);
            checks.push(check_link(&state, failed_nodes.contains(&peer.id), peer));
        }
    }
}

/// Returns the id of `peer`, and whether the check has failed.
async fn check_link(
    state: &NetworkState,
    has_failed_before: bool,
    peer: Arc<Peer>,
) -> (NodeId, bool) {
    let peer = &*peer;
    let attempts = (0..ATTEMPT_COUNT).map(|index| {
        Box::pin(async move {
            sleep(index * ATTEMPT_INTERVAL).await;
            socket::probe_listener(state.source_address, peer.get_address()?).await
        })
    });
    let result = timeout(ATTEMPT_COUNT * ATTEMPT_INTERVAL, select_ok(attempts)).await;
    let has_failed = match result {
        Ok(Ok(_)) => false,
        Ok(Err(error)) if !socket::is_link_failure(&error) => has_failed_before,
        _ => has_failed_before || peer.take_silence(),
    };
    peer.forget_sent_frames();
    (peer.id, has_failed)
}
