//! Carries a large message between regions without filling the queues of the link.
//!
//! TCP sends until a queue overflows. A reply of 2 MiB then delays every query message behind it by
//! the time that the link needs for 2 MiB: 1.7 s if a hundred nodes share 1 Gbit/s.
//!
//! So the receiver fetches the message in chunks, and limits the bytes in flight to a *window*: what
//! its share of the link carries in one round trip plus [`QUEUE_DELAY`]. When other traffic makes the
//! round trips longer, the same window carries less, and the transfer yields to that traffic.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::stream::{FuturesOrdered, StreamExt};
use parking_lot::Mutex;
use rumordb_network::{Network, ServiceId, TrafficClass};
use rumordb_types::NodeId;
use tokio::time::Instant;

use super::event_loop::{Input, InputSender};
use crate::codec::{decode_value, encode_value};
use crate::protocol::Event;

/// The request has the id, the size and the rate of a transfer. The response follows its end.
const TRANSFER_SERVICE: ServiceId = ServiceId(16);
/// The request has the id of a transfer and a byte range, and the response those bytes.
const CHUNK_SERVICE: ServiceId = ServiceId(17);
const CLASS: TrafficClass = TrafficClass::Reconciliation;

const QUEUE_DELAY: Duration = Duration::from_millis(25);
const CHUNKS_PER_WINDOW: usize = 3;
const MIN_CHUNK_SIZE: usize = 4 << 10;
/// Each chunk postpones the timeout of the pull, so a slow link must carry one in a few seconds.
const MAX_CHUNK_SIZE: usize = 256 << 10;
/// From this age on, the window of a transfer doubles every second, so that it ends
/// even if queries saturate the link.
const MAX_YIELD_TIME: Duration = Duration::from_secs(3);

pub(super) struct PacedTransfers {
    network: Arc<Network>,
    inputs: InputSender,
    /// The messages that this node is sending, by the id of their transfer.
    payloads: Mutex<HashMap<u64, Bytes>>,
    /// The shortest time in which each node has returned a chunk.
    round_trip_times: Mutex<HashMap<NodeId, Duration>>,
}

impl PacedTransfers {
    pub fn new(network: Arc<Network>, inputs: InputSender) -> Arc<Self> {
        Arc::new(Self {
            network,
            inputs,
            payloads: Mutex::default(),
            round_trip_times: Mutex::default(),
        })
    }

    /// Makes the network pass each complete message to `receive_payload`.
    pub fn register_handlers(
        self: &Arc<Self>,
        receive_payload: impl Fn(NodeId, Bytes) + Clone + Send + Sync + 'static,
    ) {
        let (network, this) = (&self.network, self.clone());
        network.register_handler(TRANSFER_SERVICE, move |sender, request| {
            let (this, receive_payload) = (this.clone(), receive_payload.clone());
            async move {
                if let Some(payload) = this.fetch_payload(sender, &request).await {
                    receive_payload(sender, payload);
                }
                Bytes::new()
            }
        });
        let this = self.clone();
        network.register_handler(CHUNK_SERVICE, move |_, request| {
            std::future::ready(this.read_chunk(&request).unwrap_or_default())
        });
    }

    /// Returns once `node` has fetched `payload` at about `bytes_per_second`, or has failed to.
    /// It is the reply to the pull `id`.
    pub async fn send_payload(&self, node: NodeId, id: u64, payload: Bytes, bytes_per_second: u64) {
        let request = encode_value(&(id, payload.len(), bytes_per_second));
        self.payloads.lock().insert(id, payload);
        _ = self.network.call_service(node, CLASS, TRANSFER_SERVICE, request).await;
        self.payloads.lock().remove(&id);
    }

    fn read_chunk(&self, request: &[u8]) -> Option<Bytes> {
        let (id, range): (u64, Range<usize>) = decode_value(request, "a chunk request").ok()?;
        let payload = self.payloads.lock().get(&id)?.clone();
        Some(payload.slice_ref(payload.get(range)?))
    }

    async fn fetch_payload(&self, sender: NodeId, request: &[u8]) -> Option<Bytes> {
        let (id, size, bytes_per_second): (u64, usize, u64) =
            decode_value(request, "a transfer").ok()?;
        let fetch_chunk = |range: Range<usize>| async move {
            let (start_time, request) = (Instant::now(), encode_value(&(id, range)));
            let chunk =
                self.network.call_service(sender, CLASS, CHUNK_SERVICE, request).await.ok()?;
            _ = self.inputs.send(Input::Event(Event::PullProgress(id)));
            let mut round_trip_times = self.round_trip_times.lock();
            let shortest = round_trip_times.entry(sender).or_insert(Duration::MAX);
            *shortest = start_time.elapsed().min(*shortest);
            Some(chunk)
        };
        let compute_window_size = || {
            let round_trip_time =
                self.round_trip_times.lock().get(&sender).copied().unwrap_or_default();
            bytes_per_second as f64 * (round_trip_time + QUEUE_DELAY).as_secs_f64()
        };
        fetch_chunks(size, compute_window_size, fetch_chunk).await
    }
}

/// Fetches the bytes `0..size` in order, with one window of them in flight.
async fn fetch_chunks<F: Future<Output = Option<Bytes>>>(
    size: usize,
    compute_window_size: impl Fn() -> f64,
    fetch_chunk: impl Fn(Range<usize>) -> F,
) -> Option<Bytes> {
    let (start_time, mut requested_size) = (Instant::now(), 0);
    let (mut payload, mut chunks) = (BytesMut::new(), FuturesOrdered::new());
    loop {
        while chunks.len() < CHUNKS_PER_WINDOW && requested_size < size {
            let growth = start_time.elapsed().saturating_sub(MAX_YIELD_TIME).as_secs_f64().exp2();
            let chunk_size = (compute_window_size() * growth) as usize / CHUNKS_PER_WINDOW;
            let end = requested_size
                + chunk_size.clamp(MIN_CHUNK_SIZE, MAX_CHUNK_SIZE).min(size - requested_size);
            chunks.push_back(fetch_chunk(requested_size..end));
            requested_size = end;
        }
        match chunks.next().await {
            Some(chunk) => payload.extend_from_slice(&chunk?),
            None => return (payload.len() == size).then(|| payload.freeze()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const ROUND_TRIP_TIME: Duration = Duration::from_millis(30);
    const BYTES_PER_SECOND: usize = 800_000;

    /// Transfers the bytes of one second over a link that carries `link_rate` bytes a second. Returns
    /// the duration, and the longest time for which the link was occupied in advance.
    async fn simulate_transfer(link_rate: f64, extra_delay: Duration) -> (Duration, Duration) {
        let expected = Bytes::from_iter((0..BYTES_PER_SECOND).map(|index| (index % 251) as u8));
        let start_time = Instant::now();
        let (idle_time, max_queue_delay) = (Cell::new(start_time), Cell::new(Duration::ZERO));
        let fetch_chunk = async |range: Range<usize>| {
            let send_time = Duration::from_secs_f64(range.len() as f64 / link_rate);
            idle_time.update(|time| time.max(Instant::now()) + send_time);
            max_queue_delay.update(|delay| delay.max(idle_time.get() - Instant::now()));
            tokio::time::sleep_until(idle_time.get() + ROUND_TRIP_TIME + extra_delay).await;
            Some(expected.slice(range))
        };
        let window_size = BYTES_PER_SECOND as f64 * (ROUND_TRIP_TIME + QUEUE_DELAY).as_secs_f64();
        let payload = fetch_chunks(expected.len(), || window_size, &fetch_chunk).await;
        assert!(payload.as_ref() == Some(&expected));
        (start_time.elapsed(), max_queue_delay.get())
    }

    #[tokio::test(start_paused = true)]
    async fn transfer_reaches_its_rate_with_a_short_queue() {
        let (duration, queue_delay) = simulate_transfer(1.25e6, Duration::ZERO).await;
        assert!(duration < Duration::from_secs(1), "{duration:?}");
        assert!(queue_delay < Duration::from_millis(40), "{queue_delay:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn transfer_yields_to_other_traffic_and_still_ends_in_time() {
        let (duration, _) = simulate_transfer(1.25e6, Duration::from_secs(1)).await;
        assert!((MAX_YIELD_TIME..Duration::from_secs(10)).contains(&duration), "{duration:?}");
    }
}
