//! The end of a connection that opens it, sends messages and requests, and receives responses.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use rumordb_types::NodeId;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;
use tokio_rustls::client::TlsStream;
use tokio_util::sync::CancellationToken;

use crate::connection::{Connection, HANDSHAKE_TIMEOUT, MAX_CONCURRENT_CALL_COUNT};
use crate::frame::{CallId, Frame, FrameKind, NO_CALL, build_protocol_error};
use crate::keys::build_server_name;
use crate::peer::Peer;
use crate::send_queue::SendQueue;
use crate::service::CallFailure;
use crate::state::NetworkState;
use crate::{NetworkError, ServiceId, TrafficClass, socket};

type CallResult = Result<Bytes, CallFailure>;

/// A connection to a peer. It accepts frames while it is being opened, and is never reopened.
pub struct OutgoingConnection {
    node: NodeId,
    send_queue: SendQueue,
    call_capacity: Semaphore,
    calls: Mutex<PendingCalls>,
    closed: CancellationToken,
    close_reason: OnceLock<String>,
}

#[derive(Default)]
struct PendingCalls {
    last_id: CallId,
    senders: HashMap<CallId, oneshot::Sender<CallResult>>,
}

impl OutgoingConnection {
    pub fn open(state: &Arc<NetworkState>, peer: &Arc<Peer>, class: TrafficClass) -> Arc<Self> {
        let connection = Arc::new(Self {
            node: peer.id,
            send_queue: SendQueue::new(),
            call_capacity: Semaphore::new(MAX_CONCURRENT_CALL_COUNT),
            calls: Mutex::default(),
            closed: state.shutdown.child_token(),
            close_reason: OnceLock::new(),
        });
        state.spawn_class_task(
            class,
            connection.clone().run_connection(state.clone(), peer.clone(), class),
        );
        connection
    }

    pub fn send_message(&self, service: ServiceId, payload: Bytes) -> Result<(), NetworkError> {
        let frame = Frame { kind: FrameKind::Message(service), call_id: NO_CALL, payload };
        let is_queued = self.send_queue.try_push_message(frame);
        if is_queued { Ok(()) } else { Err(NetworkError::QueueFull(self.node)) }
    }

    pub async fn call_service(
        &self,
        service: ServiceId,
        request: Bytes,
    ) -> Result<Bytes, NetworkError> {
        let call = async {
            let _permit = self.call_capacity.acquire().await;
            let (mut guard, response) = self.register_call();
            let kind = FrameKind::Request(service);
            let frame = Frame { kind, call_id: guard.call_id, payload: request };
            self.send_queue.push_frame(frame).await;
            guard.is_queued = true;
            response.await.ok()
        };
        match self.closed.run_until_cancelled(call).await.flatten() {
            Some(result) => result.map_err(|failure| failure.to_error(self.node, service)),
            None => Err(self.close_reason.get().map_or(NetworkError::ShutDown, |reason| {
                NetworkError::ConnectionLost { node: self.node, reason: reason.clone() }
            })),
        }
    }

    /// Closes the socket and fails the pending calls with `reason`.
    pub fn close_connection(&self, reason: &str) {
        self.close_reason.get_or_init(|| reason.to_owned());
        self.closed.cancel();
    }

    pub fn is_closed(&self) -> bool {
        self.closed.is_cancelled()
    }

    fn register_call(&self) -> (CallGuard<'_>, oneshot::Receiver<CallResult>) {
        let mut calls = self.calls.lock();
        let mut call_id = calls.last_id.wrapping_add(1);
        while call_id == NO_CALL || calls.senders.contains_key(&call_id) {
            call_id = call_id.wrapping_add(1);
        }
        calls.last_id = call_id;
        let (sender, receiver) = oneshot::channel();
        calls.senders.insert(call_id, sender);
        (CallGuard { connection: self, call_id, is_queued: false }, receiver)
    }

    async fn run_connection(
        self: Arc<Self>,
        state: Arc<NetworkState>,
        peer: Arc<Peer>,
        class: TrafficClass,
    ) {
        let transfer = async {
            let pending_call = peer.record_pending_call();
            // The box keeps the handshake's state out of the long-lived task.
            let handshake = Box::pin(connect_to_peer(&state, &peer, class));
            let result = timeout(HANDSHAKE_TIMEOUT, handshake).await;
            let stream = match result.map_err(io::Error::from).flatten() {
                Ok(stream) => stream,
                Err(error) => {
                    peer.has_failed_connection.store(true, Ordering::Relaxed);
                    return error;
                }
            };
            drop(pending_call);
            let connection =
                Connection { state: &state, peer: &peer, class, send_queue: &self.send_queue };
            connection.transfer_frames(stream, |frame| self.handle_frame(frame)).await
        };
        let Some(error) = self.closed.run_until_cancelled(transfer).await else { return };
        tracing::debug!(node = %peer.id, ?class, %error, "outgoing connection failed");
        let reason = error.to_string();
        // A caller that sees the error must also see the node's new state.
        self.close_reason.get_or_init(|| reason.clone());
        if socket::is_link_failure(&error) {
            state.report_link_failure(&peer, &error);
        }
        self.close_connection(&reason);
        drop(self);
        state.check_listener(&peer).await;
    }

    fn handle_frame(&self, frame: Frame) -> io::Result<()> {
        let result = match frame.kind {
            FrameKind::Response => Ok(frame.payload),
            FrameKind::Failure(failure) => Err(failure),
            FrameKind::Cancel => return Ok(()),
            kind => return Err(build_protocol_error(format!("unexpected frame {kind:?}"))),
        };
        if let Some(sender) = self.calls.lock().senders.remove(&frame.call_id) {
            sender.send(result).ok();
        }
        Ok(())
    }
}

/// Cancels a call that is dropped before its response arrives.
struct CallGuard<'a> {
    connection: &'a OutgoingConnection,
    call_id: CallId,
    is_queued: bool,
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        let is_pending = self.connection.calls.lock().senders.remove(&self.call_id).is_some();
        if is_pending && self.is_queued {
            self.connection.send_queue.push_cancel(self.call_id);
        }
    }
}

/// Opens a TLS connection, and writes the preface: this node's id (2 bytes), the class (1 byte)
/// and the digest of the layout (8 bytes).
async fn connect_to_peer(
    state: &NetworkState,
    peer: &Peer,
    class: TrafficClass,
) -> io::Result<TlsStream<TcpStream>> {
    state.wait_until_unblocked(peer.id).await;
    let stream = socket::connect_from(state.source_address, peer.get_address()?).await?;
    let mut stream = state.tls_connector.connect(build_server_name(peer.id), stream).await?;
    state.check_session_version(peer.id, stream.get_ref().1)?;
    let preface =
        [&state.node.0.to_le_bytes()[..], &[class as u8], &state.layout_digest.to_le_bytes()];
    stream.write_all(&preface.concat()).await?;
    stream.flush().await?;
    Ok(stream)
}
