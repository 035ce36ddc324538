//! The simulated network: its faults, its delays and its counters.
//!
//! The delay is 0.1 to 0.3 ms within a region, and 15 ms more between regions. Bulk and
//! reconciliation traffic also queues for the link between two regions. The other classes have
//! connections of their own, and do not wait behind it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rumordb_network::TrafficClass;
use rumordb_network::membership::LinkActivity;
use rumordb_replication::protocol::{Event, Message};
use rumordb_types::NodeId;

use super::{Cluster, FailureDetector, LinkLimit, LocalStep, Step};

/// The time of one byte on a link of 1 Gbit/s.
const BYTE_DURATION: Duration = Duration::from_nanos(8);
/// Probes and the replies of mirrors have at most this many bytes, and batches have more.
const MAX_PROBE_SIZE: usize = 64;

#[derive(Default)]
pub struct NetworkFaults {
    /// The probability that a message is lost, and that it is duplicated or delayed by 300 ms.
    pub loss_probability: f64,
    /// The `(sender, receiver)` pairs between which all messages are lost.
    pub broken_links: BTreeSet<(NodeId, NodeId)>,
    /// The broken links work during every second one of these periods.
    pub flapping_period: Option<Duration>,
    /// Each message is delayed by a random time up to this, which reorders them.
    pub jitter: Duration,
    /// The additional delay of each message except those of membership, as in the queues of overloaded nodes.
    pub message_delay: Duration,
    /// The additional delay of reconciliation traffic between regions, as on a saturated link.
    pub reconciliation_delay: Duration,
    /// The additional delay of batches between regions, as on a saturated link. Probes overtake them.
    pub batch_delay: Duration,
    /// The bandwidth of the link between one region and the others, which all traffic shares.
    pub link_limit: Option<LinkLimit>,
}

/// The payloads that all nodes have sent, without the headers of frames, TLS and IP.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Traffic {
    pub message_count: u64,
    pub delta_message_count: u64,
    /// The pushes of mirrors and routers, which are not the nodes of their origins.
    pub indirect_push_count: u64,
    pub confirmation_message_count: u64,
    /// The messages about clients without a token, and their bytes.
    pub client_message_count: u64,
    pub client_byte_count: u64,
    pub byte_count: u64,
    /// The bytes by [`TrafficClass`] code, and those of membership under `None`.
    pub class_byte_counts: BTreeMap<Option<u8>, u64>,
    pub max_message_size: usize,
    /// The delivered bytes of anti-entropy and of backlogs that crossed regions.
    pub reconciliation_byte_count: u64,
    /// The delivered bytes of all batches and deltas that crossed regions.
    pub remote_data_byte_count: u64,
    /// The delivered replies to pulls and demands that had deltas.
    pub fetched_delta_count: u64,
    /// The bytes that were queued for the limited link, into and out of its region.
    pub link_byte_counts: [u64; 2],
    /// The same for the traffic class of deltas.
    pub link_delta_byte_counts: [u64; 2],
    /// The most bytes that have waited for one direction of that link.
    pub max_link_queue_size: u64,
    /// A checksum of all messages and their times.
    pub checksum: u32,
}

/// What happens to a call at one moment.
#[derive(Clone, Copy, PartialEq)]
pub enum ConnectionState {
    Open,
    /// Its data waits for a retransmission, or for a paused process.
    Stalled,
    Failed,
}

impl Cluster {
    /// Returns the state of a call from `caller`, which is running, to the process that `target`
    /// had at `boot_count`.
    pub fn poll_connection(
        &mut self,
        caller: NodeId,
        (target, boot_count): (NodeId, u32),
    ) -> ConnectionState {
        let is_unreachable = caller != target
            && (self.is_link_broken((caller, target)) || self.is_link_broken((target, caller)));
        let node = &self.nodes[usize::from(target.0)];
        if self.is_reported_down(caller, target) {
            ConnectionState::Failed
        } else if is_unreachable || !node.has_power || self.is_paused(target) {
            self.record_link_activity(caller, target, LinkActivity::Waiting);
            ConnectionState::Stalled
        } else if node.process.is_none() || node.boot_count != boot_count {
            ConnectionState::Failed
        } else {
            ConnectionState::Open
        }
    }

    pub(super) fn is_link_broken(&self, link: (NodeId, NodeId)) -> bool {
        let is_broken_phase = |period: Duration| self.now.as_micros() / period.as_micros() % 2 == 1;
        self.faults.broken_links.contains(&link)
            && self.faults.flapping_period.is_none_or(is_broken_phase)
    }

    fn is_reported_down(&self, observer: NodeId, node: NodeId) -> bool {
        self.get_process(observer).is_some_and(|process| process.down_nodes.contains(&node))
    }

    pub(super) fn send_message(
        &mut self,
        (sender, receiver): (NodeId, NodeId),
        class: TrafficClass,
        message: &Message,
    ) {
        // The production network refuses to send to a node that its membership reports as down.
        let is_refused = self.options.failure_detector == FailureDetector::Production
            && self.is_reported_down(sender, receiver);
        if is_call(class)
            && let Some(id) = message.get_transfer_id()
            && (is_refused || self.get_process(receiver).is_none())
        {
            let step = LocalStep::Handle(vec![Event::SendFailed(receiver, id)]);
            self.schedule_local_step(Duration::from_millis(1), sender, step);
        }
        if !is_refused {
            self.traffic.confirmation_message_count +=
                u64::from(matches!(message, Message::Confirmation(_)));
            if let Message::Pushes(pushes) = message {
                let indirect = pushes.iter().filter(|push| push.get_origin().get_node() != sender);
                self.traffic.indirect_push_count += indirect.count() as u64;
            }
            let bytes = message.encode();
            if matches!(message, Message::Client(_) | Message::RoutedClientMessages(_)) {
                self.traffic.client_message_count += 1;
                self.traffic.client_byte_count += bytes.len() as u64;
            }
            self.transmit_bytes((sender, receiver), Some(class), bytes);
        }
    }

    /// Sends a message of `class`, or a membership packet if that is `None`.
    pub(super) fn transmit_bytes(
        &mut self,
        (sender, receiver): (NodeId, NodeId),
        class: Option<TrafficClass>,
        bytes: Bytes,
    ) {
        self.traffic.add_message(self.now, class, &bytes);
        let probability = self.faults.loss_probability;
        if self.is_link_broken((sender, receiver)) || self.random.random_bool(probability) {
            return;
        }
        if class.is_some_and(|class| self.queue_link_message((sender, receiver), class, &bytes)) {
            return;
        }
        let delay = self.cross_regions((sender, receiver), class, bytes.len())
            + self.get_link_queue_delay((sender, receiver))
            + class.map_or(Duration::ZERO, |_| self.faults.message_delay);
        for _ in 0..1 + u8::from(self.random.random_bool(probability)) {
            let is_delayed = self.random.random_bool(probability);
            let jitter = self.random.random_range(Duration::ZERO..=self.faults.jitter);
            let microseconds = self.random.random_range(100..300) + 300_000 * u64::from(is_delayed);
            let step = Step::Deliver { sender, is_packet: class.is_none(), bytes: bytes.clone() };
            self.schedule_step(
                delay + jitter + Duration::from_micros(microseconds),
                receiver,
                step,
            );
        }
    }

    /// Counts `size` bytes on the link between the regions of two nodes, and returns their delay.
    fn cross_regions(
        &mut self,
        (sender, receiver): (NodeId, NodeId),
        class: Option<TrafficClass>,
        size: usize,
    ) -> Duration {
        let regions = (sender.0 % self.region_count, receiver.0 % self.region_count);
        if regions.0 == regions.1 {
            return Duration::ZERO;
        }
        let mut delay = Duration::from_millis(15);
        let Some(class) = class.filter(|&class| class != TrafficClass::Control) else {
            return delay;
        };
        self.traffic.remote_data_byte_count += size as u64;
        if is_call(class) {
            let idle_time = self.link_idle_times.entry(regions).or_default();
            *idle_time = self.now.max(*idle_time) + BYTE_DURATION * size as u32;
            delay += *idle_time - self.now;
        }
        if class == TrafficClass::Commit && size > MAX_PROBE_SIZE {
            delay += self.faults.batch_delay;
        }
        if class == TrafficClass::Reconciliation {
            delay += self.faults.reconciliation_delay;
            self.traffic.reconciliation_byte_count += size as u64;
        }
        delay
    }

    pub(super) fn deliver_message(&mut self, (sender, receiver): (NodeId, NodeId), bytes: &[u8]) {
        let message = Message::decode(bytes).unwrap();
        if self.get_process(receiver).is_none() {
            if self.get_node(receiver).has_power && !self.is_link_broken((receiver, sender)) {
                self.schedule_local_step(
                    Duration::ZERO,
                    sender,
                    LocalStep::RefuseConnection(receiver),
                );
            }
            return;
        }
        let boot_count = self.get_node(receiver).boot_count;
        // A reply that arrives after a restart is to a batch that was acknowledged without it.
        if let Message::MirrorReply(end) = message
            && self.origin_boot_counts.get(&end.origin).is_none_or(|&count| count == boot_count)
        {
            self.mirrored_commits.advance_origin(end.origin, end.sequence);
        }
        if let Message::PullReply { payload: Some(_), .. } | Message::DemandReply { .. } = message {
            self.traffic.fetched_delta_count += 1;
        }
        // Without acknowledgements, a real connection soon delivers nothing.
        if !self.is_link_broken((receiver, sender)) {
            self.record_link_activity(receiver, sender, LinkActivity::Received);
            if self.is_reported_down(receiver, sender) {
                self.report_handshake(receiver, sender, true);
            }
        }
        self.handle_events(receiver, vec![Event::Message(sender, message)]);
    }
}

/// Returns whether the driver sends the messages of `class` as calls.
pub(super) fn is_call(class: TrafficClass) -> bool {
    matches!(class, TrafficClass::Bulk | TrafficClass::Reconciliation)
}

impl Traffic {
    fn add_message(&mut self, now: Duration, class: Option<TrafficClass>, bytes: &[u8]) {
        self.message_count += 1;
        self.delta_message_count += u64::from(class == Some(TrafficClass::Delta));
        self.max_message_size = self.max_message_size.max(bytes.len());
        self.byte_count += bytes.len() as u64;
        *self.class_byte_counts.entry(class.map(|class| class as u8)).or_default() +=
            bytes.len() as u64;
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum ^ now.subsec_nanos());
        hasher.update(bytes);
        self.checksum = hasher.finalize();
    }
}
