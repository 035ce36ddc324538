//! Carries the protocol's messages between nodes, in bounded memory.
//!
//! A message of the live lane is sent at once, and the receiver drops it if its event loop is a
//! whole budget behind. A large message of the bulk lane is only offered. The receiver fetches it
//! once it has reserved its size, and keeps that reservation until the message is stored or passed
//! on. So any number of senders cannot exceed the receiver's memory, and a slow disk slows them.
//!
//! A dropped message is a lost message, which the protocol's deadlines cover. On a slow link those
//! expire during a transfer, so a large message is dropped while an earlier attempt is on its way.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rumordb_network::{MAX_MESSAGE_SIZE, Network, ServiceId, TrafficClass};
use rumordb_types::shared_bytes::share_input;
use rumordb_types::{NodeId, OriginId, PartitionId};
use tokio::task::spawn_blocking;

use super::budget::{Budget, Reservation};
use super::event_loop::{Input, InputSender, SharedReservations};
use super::paced_transfer::PacedTransfers;
use crate::codec::{decode_value, encode_value, measure_encoding};
use crate::protocol::{Event, Message, SetId};

const MESSAGE_SERVICE: ServiceId = ServiceId(10);
/// Carries messages as calls, which have no size limit, and whose failure the sender notices.
const CALL_SERVICE: ServiceId = ServiceId(11);
/// The request has the id and the size of an offer, and the response whether it was fetched.
const OFFER_SERVICE: ServiceId = ServiceId(18);
/// The request has the id of an offer, and the response its message.
const FETCH_SERVICE: ServiceId = ServiceId(19);

/// A smaller message is not worth the round trip of an offer.
const MIN_OFFERED_SIZE: usize = 64 << 10;
/// A smaller pull reply arrives within the timeout of its pull, also on a slow link.
const MIN_PACED_SIZE: usize = 16 << 10;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// A sequence of large messages, of which the protocol needs one at a time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stream {
    Demand(SetId, OriginId),
    Pull(PartitionId),
}

/// Each stage has its own budgets. A push waits for its forwards, so a common one would deadlock.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
enum Stage {
    Mirror,
    Push,
    Apply,
}

pub(super) struct Transport {
    network: Arc<Network>,
    inputs: InputSender,
    /// For the messages that were not offered, until the event loop has taken them.
    input_budget: Budget,
    /// By stage, for the fetched messages and for the encodings of those being sent.
    receive_budgets: [Budget; 3],
    send_budgets: [Budget; 3],
    offers: Mutex<HashMap<u64, Offer>>,
    active_streams: Mutex<BTreeSet<(NodeId, Stream)>>,
    paced_transfers: Arc<PacedTransfers>,
}

struct Offer {
    message: Message,
    stage: Stage,
    size: usize,
}

/// An encoding that holds its reservation until the network has sent it.
struct ReservedEncoding {
    encoding: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedEncoding {
    fn as_ref(&self) -> &[u8] {
        &self.encoding
    }
}

impl Transport {
    /// Makes `network` deliver replication's messages to `inputs`. Each budget has `buffer_size`.
    pub fn start(network: &Arc<Network>, inputs: InputSender, buffer_size: u64) -> Arc<Self> {
        let transport = Arc::new(Self {
            network: network.clone(),
            inputs: inputs.clone(),
            input_budget: Budget::new(4 * buffer_size),
            receive_budgets: std::array::from_fn(|_| Budget::new(buffer_size)),
            send_budgets: std::array::from_fn(|_| Budget::new(buffer_size)),
            offers: Mutex::default(),
            active_streams: Mutex::default(),
            paced_transfers: PacedTransfers::new(network.clone(), inputs),
        });
        let this = transport.clone();
        transport.paced_transfers.register_handlers(move |sender, payload| {
            this.receive_message(sender, &payload);
        });
        let this = transport.clone();
        network.register_message_handler(MESSAGE_SERVICE, move |sender, payload| {
            this.receive_message(sender, &payload);
        });
        let this = transport.clone();
        network.register_handler(CALL_SERVICE, move |sender, payload| {
            std::future::ready(encode_value(&this.receive_message(sender, &payload).is_some()))
        });
        let this = transport.clone();
        network.register_handler(OFFER_SERVICE, move |sender, request| {
            let reception = this.clone().fetch_offer(sender, request);
            async { encode_value(&reception.await.is_some()) }
        });
        let this = transport.clone();
        network.register_handler(FETCH_SERVICE, move |_, request| {
            let encoding = this.clone().encode_offer(request);
            async { encoding.await.unwrap_or_default() }
        });
        transport
    }

    /// Starts to send `message`. It keeps `reservations` until `node` has it.
    pub fn send_message(
        self: &Arc<Self>,
        (node, class): (NodeId, TrafficClass),
        message: Message,
        reservations: SharedReservations,
    ) {
        if !matches!(class, TrafficClass::Bulk | TrafficClass::Reconciliation) {
            let payload = message.encode();
            if payload.len() <= MAX_MESSAGE_SIZE {
                _ = self.network.send_message(node, class, MESSAGE_SERVICE, payload);
                return;
            }
        }
        let stream = match message {
            Message::DemandReply { set, origin, .. } => Some(Stream::Demand(set, origin)),
            Message::PullReply { partition, payload: Some(_), .. } => Some(Stream::Pull(partition)),
            _ => None,
        };
        let stream = stream.filter(|_| measure_encoding(&message) >= MIN_OFFERED_SIZE);
        if stream.is_some_and(|stream| !self.active_streams.lock().insert((node, stream))) {
            return;
        }
        let (this, transfer_id) = (self.clone(), message.get_transfer_id());
        tokio::spawn(async move {
            if this.call_node(node, class, message).await != Some(true)
                && let Some(id) = transfer_id
            {
                _ = this.inputs.send(Input::Event(Event::SendFailed(node, id)));
            }
            stream.inspect(|&stream| _ = this.active_streams.lock().remove(&(node, stream)));
            drop(reservations);
        });
    }

    /// Returns whether `node` has accepted `message`, if it has answered.
    async fn call_node(&self, node: NodeId, class: TrafficClass, message: Message) -> Option<bool> {
        let size = measure_encoding(&message);
        let stage = match message {
            Message::PullReply { id, bytes_per_second: Some(bytes_per_second), .. }
                if size >= MIN_PACED_SIZE =>
            {
                let payload = spawn_blocking(move || message.encode()).await.ok()?;
                self.paced_transfers.send_payload(node, id, payload, bytes_per_second).await;
                return None;
            }
            _ if size < MIN_OFFERED_SIZE => None,
            // The receiver has asked for it, and has one pull in flight for each partition.
            Message::PullReply { .. } => None,
            // The receiver cannot fetch from a removed node, which has one of these in flight.
            Message::OfferedBatches(_) => None,
            Message::Mirror { .. }
            | Message::FencedMirror { .. }
            | Message::RemoteMirror { .. } => Some(Stage::Mirror),
            Message::Pushes(_) => Some(Stage::Push),
            _ => Some(Stage::Apply),
        };
        let response = if let Some(stage) = stage {
            let id: u64 = rand::random();
            let push_ids = match &message {
                Message::Pushes(pushes) => pushes.iter().map(|push| push.id).collect(),
                _ => Vec::new(),
            };
            self.offers.lock().insert(id, Offer { message, stage, size });
            let request = encode_value(&(id, size, stage, class as usize));
            let mut call =
                std::pin::pin!(self.network.call_service(node, class, OFFER_SERVICE, request));
            let response = loop {
                if let Ok(response) = tokio::time::timeout(PROGRESS_INTERVAL, &mut call).await {
                    break response;
                }
                let is_being_fetched = !self.offers.lock().contains_key(&id);
                for &push_id in push_ids.iter().filter(|_| is_being_fetched) {
                    _ = self.inputs.send(Input::Event(Event::PushProgress(push_id)));
                }
            };
            self.offers.lock().remove(&id);
            response
        } else {
            let payload = spawn_blocking(move || message.encode()).await.ok()?;
            self.network.call_service(node, class, CALL_SERVICE, payload).await
        };
        decode_value(&response.ok()?, "a response").ok()
    }

    fn receive_message(&self, sender: NodeId, payload: &Bytes) -> Option<()> {
        let reservation = self.input_budget.try_reserve_bytes(payload.len())?;
        let event = Event::Message(sender, decode_message(sender, payload)?);
        self.inputs.send(Input::Received(event, reservation)).ok()
    }

    async fn fetch_offer(self: Arc<Self>, sender: NodeId, request: Bytes) -> Option<()> {
        let (id, size, stage, class_index): (u64, usize, Stage, usize) =
            decode_value(&request, "an offer").ok()?;
        let class = *TrafficClass::ALL.get(class_index)?;
        let reservation = self.receive_budgets[stage as usize].reserve_bytes(size).await?;
        let fetch = self.network.call_service(sender, class, FETCH_SERVICE, encode_value(&id));
        let payload = fetch.await.ok().filter(|payload| !payload.is_empty())?;
        let message = spawn_blocking(move || decode_message(sender, &payload)).await.ok()??;
        self.inputs.send(Input::Fetched(Event::Message(sender, message), reservation)).ok()
    }

    async fn encode_offer(self: Arc<Self>, request: Bytes) -> Option<Bytes> {
        let id: u64 = decode_value(&request, "the id of an offer").ok()?;
        let Offer { message, stage, size } = self.offers.lock().remove(&id)?;
        let reservation = self.send_budgets[stage as usize].reserve_bytes(size).await?;
        let encoding = spawn_blocking(move || message.encode()).await.ok()?;
        Some(Bytes::from_owner(ReservedEncoding { encoding, _reservation: reservation }))
    }
}

fn decode_message(sender: NodeId, payload: &Bytes) -> Option<Message> {
    let result = share_input(payload, || Message::decode(payload));
    result.inspect_err(|error| tracing::warn!(%sender, %error, "dropping a message")).ok()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rumordb_network::testing::TestNetworks;
    use rumordb_types::{Cut, HybridTimestamp, Layout, OriginId};
    use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

    use super::*;
    use crate::batch::Batch;
    use crate::testing::table::build_insertion;
    use crate::{CommitRequest, PreparedCommit};

    const BUFFER_SIZE: usize = 4 * MIN_OFFERED_SIZE;

    /// Returns the transport of node 0 and the inputs of node 1.
    fn start_transports(networks: &TestNetworks) -> (Arc<Transport>, UnboundedReceiver<Input>) {
        let [(sender, _), (_, inputs)] = [0, 1].map(|index| {
            let (network, (sender, inputs)) =
                (networks.get_network(NodeId(index)), unbounded_channel());
            (Transport::start(&network, sender, BUFFER_SIZE as u64), inputs)
        });
        (sender, inputs)
    }

    #[tokio::test]
    async fn stalled_event_loop_receives_a_bounded_number_of_messages() {
        let networks = TestNetworks::start(Layout::build_uniform(2, 1));
        let (sender, mut inputs) = start_transports(&networks);
        let send_probe = || sender.call_node(NodeId(1), TrafficClass::Bulk, Message::Probe);
        while send_probe().await.unwrap() {
            assert!(inputs.len() < BUFFER_SIZE / 32);
        }
        inputs.recv().await;
        assert_eq!(send_probe().await, Some(true));
    }

    #[tokio::test]
    async fn large_messages_wait_until_the_receiver_has_released_the_previous_one() {
        let networks = TestNetworks::start(Layout::build_uniform(2, 1));
        let (sender, mut inputs) = start_transports(&networks);
        let mutations = vec![build_insertion(0..2, 4 * BUFFER_SIZE)];
        let request = CommitRequest { token: Cut::default(), mutations, ..Default::default() };
        let commits = vec![(HybridTimestamp::default(), PreparedCommit::new(request).unwrap())];
        let batch = Batch::new(OriginId(1), 0, Arc::default(), commits).into();
        let message = Message::Mirror { batch, confirmed_sequence: 0 };
        for _ in 0..4 {
            sender.send_message((NodeId(1), TrafficClass::Bulk), message.clone(), Vec::new());
        }
        for _ in 0..4 {
            let input = inputs.recv().await;
            assert!(matches!(input, Some(Input::Fetched(..))));
            tokio::time::sleep(Duration::from_millis(100)).await;
            assert!(inputs.is_empty());
        }
    }
}
