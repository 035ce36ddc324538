//! A link of limited bandwidth between one region and all others.
//!
//! Each direction has its own bandwidth. As with TCP, the connections that have data share it equally,
//! and each delivers its messages in order. While the link is busy, its queue also delays every message
//! and every membership packet.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rumordb_network::TrafficClass;
use rumordb_replication::protocol::{Event, Message};
use rumordb_types::NodeId;

use super::{Cluster, LocalStep, Step};

const TICK_INTERVAL: Duration = Duration::from_millis(5);
const PROPAGATION_DELAY: Duration = Duration::from_millis(15);
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// The driver reports the progress of a large message at about this interval.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// The driver reports no progress for a smaller message.
const MIN_REPORTED_SIZE: usize = 16 << 10;

/// The limit of the link of one region.
#[derive(Clone, Copy, Debug)]
pub struct LinkLimit {
    pub region_index: u16,
    pub bytes_per_second: u64,
}

/// The messages that wait for the link, in the incoming and in the outgoing direction.
#[derive(Default)]
pub(super) struct LimitedLink {
    directions: [Direction; 2],
    is_tick_scheduled: bool,
    progress_time: Duration,
}

#[derive(Default)]
struct Direction {
    /// By sender, receiver and the code of the traffic class. A large pull reply has no code: its receiver
    /// fetches it over another connection.
    connections: BTreeMap<(NodeId, NodeId, Option<u8>), VecDeque<QueuedMessage>>,
    queued_byte_count: u64,
    queue_delay: Duration,
}

struct QueuedMessage {
    bytes: Bytes,
    unsent_byte_count: u64,
    /// The id of a large pull reply or push, whose progress the driver reports.
    pull_id: Option<u64>,
    push_id: Option<u64>,
}

impl Cluster {
    /// Returns the index of the direction in which a message crosses the limited link, if it does.
    fn find_link_direction(&self, (sender, receiver): (NodeId, NodeId)) -> Option<usize> {
        let region_index = self.faults.link_limit?.region_index;
        let [is_outgoing, is_incoming] =
            [sender, receiver].map(|node| node.0 % self.region_count == region_index);
        (is_outgoing != is_incoming).then_some(usize::from(is_outgoing))
    }

    /// Returns the time that a membership packet spends in the queue of the limited link.
    pub(super) fn get_link_queue_delay(&self, link: (NodeId, NodeId)) -> Duration {
        let direction = self.find_link_direction(link);
        direction.map_or(Duration::ZERO, |index| self.limited_link.directions[index].queue_delay)
    }

    /// Queues a message for the limited link, and returns whether it crosses that link.
    pub(super) fn queue_link_message(
        &mut self,
        (sender, receiver): (NodeId, NodeId),
        class: TrafficClass,
        bytes: &Bytes,
    ) -> bool {
        let Some(index) = self.find_link_direction((sender, receiver)) else { return false };
        let is_reported = bytes.len() >= MIN_REPORTED_SIZE && super::network::is_call(class);
        let (pull_id, push_id) = match is_reported.then(|| Message::decode(bytes).unwrap()) {
            Some(Message::PullReply { id, bytes_per_second: Some(_), .. }) => (Some(id), None),
            Some(message @ Message::Pushes(_)) => (None, message.get_transfer_id()),
            _ => (None, None),
        };
        let (direction, byte_count) =
            (&mut self.limited_link.directions[index], bytes.len() as u64);
        let message =
            QueuedMessage { bytes: bytes.clone(), unsent_byte_count: byte_count, pull_id, push_id };
        direction
            .connections
            .entry((sender, receiver, pull_id.is_none().then_some(class as u8)))
            .or_default()
            .push_back(message);
        direction.queued_byte_count += byte_count;
        self.traffic.link_byte_counts[index] += byte_count;
        self.traffic.link_delta_byte_counts[index] +=
            byte_count * u64::from(class == TrafficClass::Delta);
        self.traffic.max_link_queue_size =
            self.traffic.max_link_queue_size.max(direction.queued_byte_count);
        if !std::mem::replace(&mut self.limited_link.is_tick_scheduled, true) {
            self.schedule_step(TICK_INTERVAL, sender, Step::LinkTick);
        }
        true
    }

    /// Transmits the bytes of one tick. Without a limit it transmits all.
    pub(super) fn advance_link(&mut self) {
        let rate =
            self.faults.link_limit.map_or(u64::from(u32::MAX), |limit| limit.bytes_per_second);
        for index in 0..2 {
            let direction = &mut self.limited_link.directions[index];
            let messages = direction.transmit_bytes(rate * TICK_INTERVAL.as_millis() as u64 / 1000);
            // A queue drains no faster than time passes, so no message overtakes an earlier one.
            let backlog = Duration::from_secs_f64(direction.queued_byte_count as f64 / rate as f64);
            direction.queue_delay = (backlog.min(MAX_QUEUE_DELAY))
                .min(direction.queue_delay + TICK_INTERVAL)
                .max(direction.queue_delay.saturating_sub(TICK_INTERVAL));
            let delay = PROPAGATION_DELAY + direction.queue_delay;
            for (sender, receiver, bytes) in messages {
                if !self.is_link_broken((sender, receiver)) {
                    self.schedule_step(
                        delay,
                        receiver,
                        Step::Deliver { sender, is_packet: false, bytes },
                    );
                }
            }
        }
        self.report_link_progress();
        let is_busy = |direction: &Direction| {
            !direction.connections.is_empty() || !direction.queue_delay.is_zero()
        };
        self.limited_link.is_tick_scheduled = self.limited_link.directions.iter().any(is_busy);
        if self.limited_link.is_tick_scheduled {
            self.schedule_step(TICK_INTERVAL, NodeId(0), Step::LinkTick);
        }
    }

    fn report_link_progress(&mut self) {
        if self.now < self.limited_link.progress_time {
            return;
        }
        self.limited_link.progress_time = self.now + PROGRESS_INTERVAL;
        let mut events = Vec::new();
        let directions = self.limited_link.directions.iter();
        for (&(sender, receiver, _), queue) in directions.flat_map(|found| &found.connections) {
            for message in queue.iter().filter(|_| !self.is_link_broken((sender, receiver))) {
                events.extend(message.pull_id.map(|id| (receiver, Event::PullProgress(id))));
                events.extend(message.push_id.map(|id| (sender, Event::PushProgress(id))));
            }
        }
        for (node, event) in events {
            self.schedule_local_step(Duration::ZERO, node, LocalStep::Handle(vec![event]));
        }
    }
}

impl Direction {
    /// Divides `byte_count` equally among the connections, and returns the messages that it completes.
    fn transmit_bytes(&mut self, mut byte_count: u64) -> Vec<(NodeId, NodeId, Bytes)> {
        let mut messages = Vec::new();
        while byte_count > 0 && !self.connections.is_empty() {
            let share = byte_count.div_ceil(self.connections.len() as u64);
            self.connections.retain(|&(sender, receiver, _), queue| {
                let mut remaining_share = share.min(byte_count);
                while let Some(message) = queue.front_mut().filter(|_| remaining_share > 0) {
                    let sent_count = remaining_share.min(message.unsent_byte_count);
                    message.unsent_byte_count -= sent_count;
                    remaining_share -= sent_count;
                    byte_count -= sent_count;
                    self.queued_byte_count -= sent_count;
                    let sent = queue.pop_front_if(|message| message.unsent_byte_count == 0);
                    messages.extend(sent.map(|message| (sender, receiver, message.bytes)));
                }
                !queue.is_empty()
            });
        }
        messages
    }
}
