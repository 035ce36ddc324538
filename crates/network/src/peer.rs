//! The connections with one other node, and their recent activity.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use parking_lot::Mutex;
use rumordb_types::NodeId;
use tokio_util::sync::CancellationToken;

use crate::membership::LinkActivity;
use crate::outgoing::OutgoingConnection;
use crate::state::NetworkState;
use crate::{NetworkError, TrafficClass};

const CLASS_COUNT: usize = TrafficClass::ALL.len();

pub struct Peer {
    pub id: NodeId,
    /// It is `None` until the host of a new node is resolved, or that node sends a packet.
    pub address: Mutex<Option<SocketAddr>>,
    /// The version in its latest membership packet.
    pub protocol_version: Mutex<Option<u8>>,
    /// Whether it has reported that all nodes of its layout have this node's protocol version.
    pub has_layout_version: AtomicBool,
    /// Whether an attempt to connect has failed since the last check of `address`.
    pub has_failed_connection: AtomicBool,
    is_down: AtomicBool,
    outgoing_connections: Mutex<[Option<Arc<OutgoingConnection>>; CLASS_COUNT]>,
    incoming_connections: Mutex<[Option<CancellationToken>; CLASS_COUNT]>,
    pending_call_count: AtomicUsize,
    has_started_call: AtomicBool,
    has_received_chunk: AtomicBool,
    /// Whether a frame was queued after the last received chunk.
    has_sent_frame: AtomicBool,
    /// Whether a chunk has arrived since the last call of [`Self::take_silence`].
    has_recent_chunk: AtomicBool,
}

impl Peer {
    pub fn new(id: NodeId) -> Self {
        Self {
            id,
            address: Mutex::default(),
            protocol_version: Mutex::default(),
            has_layout_version: false.into(),
            has_failed_connection: AtomicBool::new(false),
            is_down: AtomicBool::new(false),
            outgoing_connections: Mutex::default(),
            incoming_connections: Mutex::default(),
            pending_call_count: AtomicUsize::new(0),
            has_started_call: AtomicBool::new(false),
            has_received_chunk: AtomicBool::new(false),
            has_sent_frame: AtomicBool::new(false),
            has_recent_chunk: AtomicBool::new(false),
        }
    }

    /// Returns the connection for `class`, and opens it if there is none.
    pub fn get_connection(
        self: &Arc<Self>,
        state: &Arc<NetworkState>,
        class: TrafficClass,
    ) -> Result<Arc<OutgoingConnection>, NetworkError> {
        // `set_down` takes the same lock, so it closes every connection that passes this check.
        let mut connections = self.outgoing_connections.lock();
        if self.is_down() {
            return Err(NetworkError::NodeDown(self.id));
        }
        self.has_sent_frame.store(true, Relaxed);
        let slot = &mut connections[class as usize];
        slot.take_if(|connection| connection.is_closed());
        Ok(slot.get_or_insert_with(|| OutgoingConnection::open(state, self, class)).clone())
    }

    /// Returns the token that closes a newly accepted connection. The previous connection of
    /// `class` is closed, so that its delayed messages do not follow newer ones.
    pub fn register_incoming_connection(&self, class: TrafficClass) -> CancellationToken {
        let token = CancellationToken::new();
        let previous = self.incoming_connections.lock()[class as usize].replace(token.clone());
        previous.inspect(CancellationToken::cancel);
        token
    }

    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.address.lock().ok_or_else(|| io::ErrorKind::HostUnreachable.into())
    }

    pub fn is_down(&self) -> bool {
        self.is_down.load(Relaxed)
    }

    /// Records the node's state. Marking it down closes all connections with it.
    pub fn set_down(&self, is_down: bool) {
        self.is_down.store(is_down, Relaxed);
        if is_down {
            let outgoing = std::mem::take(&mut *self.outgoing_connections.lock());
            for connection in outgoing.into_iter().flatten() {
                connection.close_connection("the node does not respond");
            }
            let incoming = std::mem::take(&mut *self.incoming_connections.lock());
            incoming.iter().flatten().for_each(CancellationToken::cancel);
        }
    }

    /// Records that this node expects a response, until the guard is dropped.
    pub fn record_pending_call(&self) -> PendingCallGuard<'_> {
        self.pending_call_count.fetch_add(1, Relaxed);
        self.has_started_call.store(true, Relaxed);
        PendingCallGuard(self)
    }

    pub fn record_received_chunk(&self) {
        self.has_received_chunk.store(true, Relaxed);
        self.has_recent_chunk.store(true, Relaxed);
        self.forget_sent_frames();
    }

    pub fn forget_sent_frames(&self) {
        self.has_sent_frame.store(false, Relaxed);
    }

    /// Returns whether this node uses the link, and nothing has arrived since the previous call.
    pub fn take_silence(&self) -> bool {
        !self.has_recent_chunk.swap(false, Relaxed)
            && (self.has_sent_frame.load(Relaxed) || self.pending_call_count.load(Relaxed) > 0)
    }

    /// Returns the activity since the previous call.
    pub fn take_activity(&self) -> LinkActivity {
        let has_started_call = self.has_started_call.swap(false, Relaxed);
        if self.has_received_chunk.swap(false, Relaxed) {
            LinkActivity::Received
        } else if has_started_call || self.pending_call_count.load(Relaxed) > 0 {
            LinkActivity::Waiting
        } else {
            LinkActivity::Idle
        }
    }
}

pub struct PendingCallGuard<'a>(&'a Peer);

impl Drop for PendingCallGuard<'_> {
    fn drop(&mut self) {
        self.0.pending_call_count.fetch_sub(1, Relaxed);
    }
}
