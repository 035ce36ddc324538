//! Lets a read know, without a message, that its node has missed no announcement.
//!
//! A *read lease* is a node's promise to acknowledge no first commit of a client, until the lease ends,
//! unless the holder has confirmed that client's announcement. The holder counts from its request and
//! the grantor from its reply, so their clocks need only run at the same rate.
//!
//! A node gets a lease from each other node when it loads its directory, and renews all of them in the
//! background while clients without a token read there. A node whose lease ends becomes unknown, so
//! reads name it in a notice before it acknowledges a write that they could miss.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::NodeId;

use super::routes::{find_routing_timeout, send_routed_request};
use super::{ClientMessage, REQUEST_TIMEOUT, scale_timeout, send_message};
use crate::protocol::context::Context;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(150);
/// Limits a holder to about 80 requests a second in a cluster of any size.
const RENEWAL_INTERVAL_PER_NODE: Duration = Duration::from_millis(12);
/// A renewal may start this late without a delay for reads.
const RENEWAL_SLACK: Duration = Duration::from_millis(150);

/// The leases that this node holds.
pub(super) struct HeldLeases {
    id: u64,
    end_times: BTreeMap<NodeId, Duration>,
    /// The minimum of `end_times`.
    pub first_end_time: Duration,
    renewal_time: Duration,
    /// When the last renewal is repeated directly, if it has used routers, and the nodes that have not replied.
    repetition: Option<(Duration, BTreeSet<NodeId>)>,
    /// The deadline of a renewal that started late. Reads wait for it, and no lease is given up before.
    late_renewal_deadline: Duration,
}

impl HeldLeases {
    pub fn new(context: &mut Context) -> Self {
        Self {
            id: context.generate_id(),
            end_times: BTreeMap::new(),
            first_end_time: Duration::MAX,
            renewal_time: context.now + compute_renewal_delay(context),
            repetition: None,
            late_renewal_deadline: Duration::ZERO,
        }
    }

    /// Records a lease that came with all clients of `node`.
    pub fn add_lease(&mut self, node: NodeId, end_time: Duration) {
        let entry = self.end_times.entry(node).or_default();
        *entry = end_time.max(*entry);
        self.update_first_end_time();
    }

    pub fn extend_lease(&mut self, node: NodeId, id: u64, end_time: Duration) {
        if id == self.id && self.end_times.contains_key(&node) {
            self.add_lease(node, end_time);
            self.repetition.iter_mut().for_each(|(_, nodes)| _ = nodes.remove(&node));
        }
    }

    fn update_first_end_time(&mut self) {
        self.first_end_time = self.end_times.values().copied().min().unwrap_or(Duration::MAX);
    }

    /// Sends the renewals that are due. If nodes may have lost their leases or joined the cluster,
    /// returns all that have granted none.
    pub fn renew_leases(&mut self, context: &mut Context) -> Vec<NodeId> {
        let is_renewal_due = context.is_due(self.renewal_time);
        let request = ClientMessage::LeaseRequest { id: self.id, send_time: context.now };
        if let Some((_, nodes)) = self.repetition.take_if(|(time, _)| context.is_due(*time)) {
            nodes.into_iter().for_each(|node| send_message(context, node, request.clone()));
        }
        if is_renewal_due {
            if context.now > self.renewal_time + RENEWAL_SLACK {
                self.late_renewal_deadline = context.now + compute_renewal_timeout(context);
            }
            self.renewal_time = context.start_timer(compute_renewal_delay(context));
            let nodes = self.end_times.keys().copied();
            nodes.clone().for_each(|node| send_routed_request(context, node, request.clone()));
            self.repetition = find_routing_timeout(context)
                .map(|timeout| (context.start_timer(timeout), nodes.collect()));
        }
        if context.is_due(self.first_end_time.max(self.late_renewal_deadline)) {
            self.end_times.retain(|_, end_time| context.now < *end_time);
            self.update_first_end_time();
        } else if !is_renewal_due {
            return Vec::new();
        }
        let nodes = context.peers.neighbors.iter().copied();
        nodes.filter(|node| !self.end_times.contains_key(node)).collect()
    }
}

/// The end of the last lease that this boot has granted to each node.
#[derive(Default)]
pub(super) struct GrantedLeases(BTreeMap<NodeId, Duration>);

impl GrantedLeases {
    /// Grants a lease that `node` requested at `send_time`, and returns its end on that node's clock.
    pub fn grant_lease(
        &mut self,
        context: &Context,
        node: NodeId,
        send_time: Duration,
    ) -> Duration {
        let (duration, end_time) = (compute_duration(context), self.0.entry(node).or_default());
        *end_time = (context.now + duration).max(*end_time);
        send_time.saturating_add(duration)
    }

    pub fn has_granted_lease(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    /// Returns the leases that may be valid, including those that an earlier boot may have granted.
    pub fn list_end_times(&self, context: &Context) -> BTreeMap<NodeId, Duration> {
        let earlier_end_time = context.boot_time + compute_duration(context);
        let mut end_times: BTreeMap<_, _> =
            context.peers.neighbors.iter().map(|&node| (node, earlier_end_time)).collect();
        end_times.extend(&self.0);
        end_times.retain(|_, end_time| context.now < *end_time);
        end_times
    }
}

fn compute_renewal_interval(context: &Context) -> Duration {
    RENEWAL_INTERVAL + RENEWAL_INTERVAL_PER_NODE * context.peers.neighbors.len() as u32
}

/// Returns the time until the next renewal. Routers can merge only renewals that coincide, so those start
/// at multiples of the interval on the wall clock.
fn compute_renewal_delay(context: &Context) -> Duration {
    let interval = compute_renewal_interval(context);
    let phase = Duration::from_micros(context.unix_microseconds % interval.as_micros() as u64);
    if find_routing_timeout(context).is_some() { interval - phase } else { interval }
}

fn compute_renewal_timeout(context: &Context) -> Duration {
    find_routing_timeout(context).unwrap_or_default() + scale_timeout(context, REQUEST_TIMEOUT)
}

fn compute_duration(context: &Context) -> Duration {
    compute_renewal_interval(context) + RENEWAL_SLACK + compute_renewal_timeout(context)
}
