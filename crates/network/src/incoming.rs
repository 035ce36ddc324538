//! The end of a connection that accepts it, runs handlers and sends responses.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rumordb_types::NodeId;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_rustls::server::TlsStream;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::connection::{Connection, HANDSHAKE_TIMEOUT, MAX_CONCURRENT_CALL_COUNT};
use crate::frame::{CallId, Frame, FrameKind, build_protocol_error};
use crate::keys::verify_node_certificate;
use crate::peer::Peer;
use crate::send_queue::SendQueue;
use crate::state::NetworkState;
use crate::{ServiceId, TrafficClass, socket};

/// Bounds the memory and file descriptors of connections that are not yet authenticated.
const MAX_CONCURRENT_HANDSHAKE_COUNT: usize = 1024;

/// The delay after `accept` fails, which it does while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub async fn accept_connections(state: Arc<NetworkState>, listener: TcpListener) {
    let handshake_capacity = Arc::new(Semaphore::new(MAX_CONCURRENT_HANDSHAKE_COUNT));
    while let Ok(permit) = handshake_capacity.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((stream, _)) => {
                state.spawn_task(serve_connection(state.clone(), stream, permit));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(
    state: Arc<NetworkState>,
    stream: TcpStream,
    permit: OwnedSemaphorePermit,
) {
    let address = stream.peer_addr().ok();
    let handshake = timeout(HANDSHAKE_TIMEOUT, Box::pin(authenticate_peer(&state, stream)));
    let (stream, peer, class) = match handshake.await.unwrap_or_else(|elapsed| Err(elapsed.into()))
    {
        Ok(accepted) => accepted,
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            return tracing::warn!(?address, %error, "rejected a peer connection");
        }
        Err(error) => return tracing::debug!(?address, %error, "peer handshake did not finish"),
    };
    drop(permit);
    state.update_membership(|membership| membership.report_round_trip(peer.id));
    let closed = peer.register_incoming_connection(class);
    state.spawn_class_task(class, serve_frames(state.clone(), stream, peer, class, closed));
}

async fn serve_frames(
    state: Arc<NetworkState>,
    mut stream: TlsStream<TcpStream>,
    peer: Arc<Peer>,
    class: TrafficClass,
    closed: CancellationToken,
) {
    if let Err(error) = socket::move_to_current_runtime(stream.get_mut().0) {
        return tracing::warn!(node = %peer.id, %error, "cannot serve a peer connection");
    }
    let calls = Arc::new(RunningCalls { send_queue: SendQueue::new(), tasks: Mutex::default() });
    let abort_guard = AbortGuard(calls.clone());
    let connection =
        Connection { state: &state, peer: &peer, class, send_queue: &calls.send_queue };
    let transfer =
        connection.transfer_frames(stream, |frame| calls.handle_frame(&state, peer.id, frame));
    let Some(error) = closed.run_until_cancelled(transfer).await else { return };
    drop(abort_guard);
    tracing::debug!(node = %peer.id, ?class, %error, "incoming connection failed");
    state.check_listener(&peer).await;
}

/// Accepts the TLS session, and checks the node id of the preface against the certificate.
async fn authenticate_peer(
    state: &NetworkState,
    stream: TcpStream,
) -> io::Result<(TlsStream<TcpStream>, Arc<Peer>, TrafficClass)> {
    socket::configure_stream(&stream)?;
    let mut stream = state.tls_acceptor.accept(stream).await?;
    let node = NodeId(stream.read_u16_le().await?);
    let class_code = stream.read_u8().await?;
    let layout_digest = stream.read_u64_le().await?;
    let session = stream.get_ref().1;
    state.check_session_version(node, session)?;
    let Some([certificate, ..]) = session.peer_certificates() else {
        return Err(build_protocol_error("missing certificate".to_owned()));
    };
    verify_node_certificate(certificate, node)
        .map_err(|error| build_protocol_error(error.to_string()))?;
    if layout_digest != state.layout_digest {
        return Err(build_protocol_error(format!(
            "node {node} has a different list of first nodes"
        )));
    }
    let peer = state.get_peer(node).map_err(|error| build_protocol_error(error.to_string()))?;
    let Some(&class) = TrafficClass::ALL.get(usize::from(class_code)) else {
        return Err(build_protocol_error(format!("unknown traffic class {class_code}")));
    };
    state.wait_until_unblocked(node).await;
    Ok((stream, peer, class))
}

/// The handlers that run for one connection.
struct RunningCalls {
    send_queue: SendQueue,
    tasks: Mutex<HashMap<CallId, AbortOnDropHandle<()>>>,
}

impl RunningCalls {
    fn handle_frame(
        self: &Arc<Self>,
        state: &NetworkState,
        peer: NodeId,
        frame: Frame,
    ) -> io::Result<()> {
        match frame.kind {
            FrameKind::Message(service) => {
                state.services.run_message_handler(peer, service, frame.payload);
            }
            FrameKind::Request(service) => self.start_call(state, peer, service, frame)?,
            FrameKind::Cancel => {
                self.tasks.lock().remove(&frame.call_id);
                self.send_queue.cancel_large_frame(frame.call_id);
            }
            kind => return Err(build_protocol_error(format!("unexpected frame {kind:?}"))),
        }
        Ok(())
    }

    fn start_call(
        self: &Arc<Self>,
        state: &NetworkState,
        peer: NodeId,
        service: ServiceId,
        request: Frame,
    ) -> io::Result<()> {
        let (calls, call_id) = (self.clone(), request.call_id);
        let response = state.services.run_call_handler(peer, service, request.payload);
        // The lock keeps the task from removing its entry before that is inserted.
        let mut tasks = self.tasks.lock();
        // The caller enforces the limit. The margin covers tasks that have just responded.
        if tasks.len() >= 2 * MAX_CONCURRENT_CALL_COUNT {
            return Err(build_protocol_error("too many concurrent calls".to_owned()));
        }
        let task = tokio::spawn(state.tasks.track_future(async move {
            let (kind, payload) = match response.await {
                Ok(payload) => (FrameKind::Response, payload),
                Err(failure) => (FrameKind::Failure(failure), Bytes::new()),
            };
            calls.send_queue.push_frame(Frame { kind, call_id, payload }).await;
            calls.tasks.lock().remove(&call_id);
        }));
        tasks.insert(call_id, AbortOnDropHandle::new(task));
        Ok(())
    }
}

/// Aborts the handlers of a connection when it ends.
struct AbortGuard(Arc<RunningCalls>);

impl Drop for AbortGuard {
    fn drop(&mut self) {
        let _tasks = std::mem::take(&mut *self.0.tasks.lock());
    }
}
