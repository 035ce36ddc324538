//! The task that owns the state machine: it passes it events and time, and performs its actions.

use std::collections::HashMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use rumordb_network::{MembershipView, Network};
use rumordb_types::{Clock, SqlResult};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use super::budget::Reservation;
use super::threads::Threads;
use super::transport::Transport;
use crate::LayoutState;
use crate::protocol::{Action, Event, Message, Protocol, Request, RequestId, Response, Time, View};
use crate::worker::Role;

const MAX_INPUT_COUNT: usize = 1024;

/// The channel of inputs has no capacity of its own, because each kind is limited at its source.
pub(super) enum Input {
    /// The result of a job or of a send. Each has one.
    Event(Event),
    /// A peer's message, whose size is reserved while it is in the channel.
    Received(Event, Reservation),
    /// A peer's message, whose size is reserved until it is stored and forwarded.
    Fetched(Event, Reservation),
    /// Each caller waits for the response, and the number of sessions and tasks is limited.
    Request(Request, oneshot::Sender<SqlResult<Response>>),
    Stop,
}

pub(super) type InputSender = mpsc::UnboundedSender<Input>;

pub(super) type SharedReservations = Vec<Arc<Reservation>>;

/// The reservations of the fetched messages among some events, which the resulting actions keep.
#[derive(Default)]
struct FetchReservations {
    all: SharedReservations,
    pushes: SharedReservations,
}

pub(super) struct EventLoop {
    pub protocol: Protocol,
    pub network: Arc<Network>,
    pub clock: Arc<dyn Clock>,
    /// The zero of the state machine's monotonic time.
    pub start_time: Instant,
    pub threads: Threads,
    pub transport: Arc<Transport>,
    pub view: Arc<ArcSwap<View>>,
    pub layout_state: watch::Sender<Arc<LayoutState>>,
    pub readiness: watch::Sender<bool>,
}

impl EventLoop {
    /// Runs until [`Input::Stop`], and then until the threads have ended.
    pub async fn run_until_stopped(mut self, mut receiver: mpsc::UnboundedReceiver<Input>) {
        let mut membership = self.network.subscribe_membership();
        let mut events = Vec::from(read_membership(&mut membership));
        let mut responders = HashMap::new();
        let (mut inputs, mut next_request_id) = (Vec::new(), 0);
        let mut timer = std::pin::pin!(tokio::time::sleep_until(self.start_time));
        let mut reservations = FetchReservations::default();
        'running: loop {
            let time = Time {
                unix_microseconds: self.clock.get_unix_microseconds(),
                monotonic: self.start_time.elapsed(),
            };
            for action in self.protocol.handle_events(time, events.drain(..)) {
                self.perform_action(action, &mut responders, &reservations);
            }
            reservations = FetchReservations::default();
            // An early wake-up is harmless and cheaper than moving the timer after every event.
            let wake_time =
                self.protocol.get_wake_time().and_then(|time| self.start_time.checked_add(time));
            if let Some(wake_time) =
                wake_time.filter(|&time| timer.is_elapsed() || time < timer.deadline())
            {
                timer.as_mut().reset(wake_time);
            }
            tokio::select! {
                _ = receiver.recv_many(&mut inputs, MAX_INPUT_COUNT) => {}
                Ok(()) = membership.changed() => events.extend(read_membership(&mut membership)),
                () = &mut timer, if wake_time.is_some() => {}
            }
            for input in inputs.drain(..) {
                match input {
                    Input::Event(event) => events.push(event),
                    Input::Received(event, _reservation) => events.push(event),
                    Input::Fetched(event, reservation) => {
                        let reservation = Arc::new(reservation);
                        if matches!(event, Event::Message(_, Message::Pushes(_))) {
                            reservations.pushes.push(reservation.clone());
                        }
                        reservations.all.push(reservation);
                        events.push(event);
                    }
                    Input::Request(request, responder) => {
                        next_request_id += 1;
                        responders.insert(next_request_id, responder);
                        events.push(Event::Request(next_request_id, request));
                    }
                    Input::Stop => break 'running,
                }
            }
        }
        drop((receiver, responders));
        let threads = self.threads;
        _ = tokio::task::spawn_blocking(move || threads.stop_threads()).await;
    }

    fn perform_action(
        &mut self,
        action: Action,
        responders: &mut HashMap<RequestId, oneshot::Sender<SqlResult<Response>>>,
        reservations: &FetchReservations,
    ) {
        match action {
            Action::Send(node, class, message) => {
                let is_forward = matches!(message, Message::Forward { .. });
                let kept = if is_forward { reservations.pushes.clone() } else { Vec::new() };
                self.transport.send_message((node, class), message, kept);
            }
            Action::RunJob(lane, job) => {
                let is_write = matches!(job.get_role(), Role::Log | Role::Apply);
                let kept = if is_write { reservations.all.clone() } else { Vec::new() };
                self.threads.queue_job(lane, job, kept);
            }
            Action::Respond(id, result) => {
                _ = responders.remove(&id).map(|responder| responder.send(result))
            }
            Action::PublishView(view) => {
                let (is_ready, state) = (view.is_ready(), view.get_layout_state().clone());
                let is_layout_changed = !Arc::ptr_eq(&state, &self.layout_state.borrow());
                if is_layout_changed {
                    self.network.set_layout(view.get_layout().clone());
                    self.network.add_removed_nodes(state.list_removed_nodes());
                }
                if view.is_disk_verified() {
                    self.network.mark_layout_verified();
                }
                self.view.store(view);
                if is_layout_changed {
                    self.layout_state.send_replace(state);
                }
                self.readiness.send_if_modified(|was_ready| {
                    std::mem::replace(was_ready, is_ready) != is_ready
                });
            }
        }
    }
}

fn read_membership(membership: &mut watch::Receiver<MembershipView>) -> [Event; 2] {
    let MembershipView { down_nodes, exited_nodes } = membership.borrow_and_update().clone();
    [Event::ExitedNodesChanged(exited_nodes), Event::MembershipChanged(down_nodes)]
}
