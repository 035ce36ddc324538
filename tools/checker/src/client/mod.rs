//! A client that sends one request at a time, reconnects, and records each outcome.

mod connection;
mod generator;
mod recorder;
mod schedule;

use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

pub use self::connection::Connection;
use self::connection::SessionState;
pub use self::generator::{IdCounters, JOIN_STRATEGIES, RequestGenerator, format_settings};
pub use self::recorder::{NamedCut, Recorder};
pub use self::schedule::RowSchedule;
use crate::Limits;
use crate::history::{Client, ClientKind, Cut, Operation, Outcome, Request, Write};
use crate::nodes::NodeList;
use crate::schema::Basket;

const FIRST_SOURCE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 200, 0, 1);
const FEED_REQUEST_DELAY: Duration = Duration::from_millis(150);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

/// A client that is bound to a removed node is replaced by one whose id is higher by this.
const SUCCESSOR_ID_OFFSET: u32 = 10_000;

/// The chance that a client opens a new connection after a request.
const RECONNECT_PROBABILITY: f64 = 0.03;
const DDL_RECONNECT_PROBABILITY: f64 = 0.3;
const STORE_RECONNECT_PROBABILITY: f64 = 0.005;

pub struct RecordingClient {
    identity: Client,
    nodes: Arc<NodeList>,
    recorder: Arc<Recorder>,
    limits: Limits,
    node: usize,
    connection: Option<Connection>,
    connection_count: u32,
    connect_time: u64,
    state: SessionState,
    /// The cut that the session has reported after a failed request, until that is recorded.
    failure_cut: Option<Cut>,
}

impl RecordingClient {
    pub fn new(
        identity: Client,
        node: usize,
        nodes: Arc<NodeList>,
        recorder: Arc<Recorder>,
        limits: Limits,
    ) -> Self {
        let (connection, connection_count, connect_time, state) = Default::default();
        Self {
            identity,
            nodes,
            recorder,
            limits,
            node,
            connection,
            connection_count,
            connect_time,
            state,
            failure_cut: None,
        }
    }

    /// Sends random requests until `stop` is cancelled. It may resend a basket without a response.
    pub async fn run_mixed_workload(
        mut self,
        mut generator: RequestGenerator,
        mean_delay: Duration,
        stop: CancellationToken,
    ) {
        let mut resend = None;
        while self.ensure_connection(&mut generator, &stop).await {
            let request = resend.take().unwrap_or_else(|| generator.generate_request());
            let reconnect_probability = match (&request, self.identity.kind) {
                (Request::Write(Write::Table { .. }), ClientKind::Token) => {
                    DDL_RECONNECT_PROBABILITY
                }
                _ => RECONNECT_PROBABILITY,
            };
            match (&request, self.send_request(request.clone()).await) {
                (&Request::Write(write), true) if self.connection.is_some() => {
                    generator.record_commit(write);
                }
                (Request::Write(Write::Basket { .. }), false) if generator.random.random() => {
                    resend = Some(request);
                }
                _ => {}
            }
            if generator.random.random_bool(reconnect_probability) {
                self.connection = None;
            } else {
                sleep(mean_delay.mul_f64(generator.random.random_range(0.0..2.0))).await;
            }
        }
    }

    /// Sends requests about `feed` until `stop` is cancelled. A write depends on DDL of other clients,
    /// which may be unreadable in a partition, so each request has its own session.
    pub async fn run_feed_workload(
        mut self,
        mut generator: RequestGenerator,
        stop: CancellationToken,
    ) {
        while self.ensure_connection(&mut generator, &stop).await {
            self.send_request(generator.generate_feed_request()).await;
            self.connection = None;
            sleep(FEED_REQUEST_DELAY).await;
        }
    }

    /// Sends baskets when they are due, and each until it is acknowledged or `stop` is cancelled.
    pub async fn run_store_workload(
        mut self,
        mut generator: RequestGenerator,
        schedule: Arc<RowSchedule>,
        stop: CancellationToken,
    ) {
        while let write @ Write::Basket { id, .. } = generator.generate_basket(true) {
            sleep_until(schedule.reserve_rows(Basket::count_lines(id))).await;
            loop {
                if !self.ensure_connection(&mut generator, &stop).await {
                    return;
                }
                if self.send_request(Request::Write(write)).await {
                    break;
                }
                self.connection = None;
                sleep(RECONNECT_DELAY).await;
            }
            if generator.random.random_bool(STORE_RECONNECT_PROBABILITY) {
                self.connection = None;
            }
        }
    }

    /// Connects to a random node if there is no connection. Returns false once `stop` is cancelled.
    async fn ensure_connection(
        &mut self,
        generator: &mut RequestGenerator,
        stop: &CancellationToken,
    ) -> bool {
        while self.connection.is_none() && !stop.is_cancelled() {
            let members = self.nodes.list_members();
            let random_node = *members.choose(&mut generator.random).unwrap_or(&self.node);
            if self.identity.kind != ClientKind::AddressAtOneNode {
                self.node = random_node;
            } else if !members.contains(&self.node) {
                (self.identity.id, self.node) =
                    (self.identity.id + SUCCESSOR_ID_OFFSET, random_node);
            }
            if self.identity.kind != ClientKind::Token {
                generator.record_new_session();
            }
            if !self.open_connection().await {
                sleep(RECONNECT_DELAY).await;
            }
        }
        !stop.is_cancelled()
    }

    /// Returns whether it has succeeded, and otherwise records the failure.
    pub async fn open_connection(&mut self) -> bool {
        self.connect_time = self.recorder.get_time();
        let address_offset = self.identity.get_tokenless_id().unwrap_or(self.identity.id);
        let source_address = Ipv4Addr::from_bits(FIRST_SOURCE_ADDRESS.to_bits() + address_offset);
        let opening = async {
            let connection =
                Connection::open(&self.nodes.get_node(self.node), source_address).await?;
            match self.identity.kind {
                ClientKind::Token => connection.set_token(&self.state.token).await?,
                ClientKind::Connection | ClientKind::Final | ClientKind::Backup => {
                    connection.set_token("").await?
                }
                ClientKind::AddressAtOneNode
                | ClientKind::AddressAtAnyNode
                | ClientKind::Pooled { .. } => {}
            }
            anyhow::Ok(connection)
        };
        let outcome = match timeout(self.limits.connect_time, opening).await {
            Ok(Ok(connection)) => {
                self.connection = Some(connection);
                self.connection_count += 1;
                self.state.last_commit = None;
                return true;
            }
            Ok(Err(error)) => error.downcast().map_or(Outcome::Disconnected, convert_error),
            Err(_) => Outcome::TimedOut,
        };
        let times = self.connect_time..self.recorder.get_time();
        self.record_operation(Request::Connect, outcome, times, Vec::new(), Vec::new());
        false
    }

    /// Sends and records `request`, and returns whether it has succeeded.
    pub async fn send_request(&mut self, request: Request) -> bool {
        let start_time = self.recorder.get_time();
        let (mut outcome, mut notices, mut is_usable) = (Outcome::Disconnected, Vec::new(), false);
        let (mut end_time, mut interruption) = (start_time, Outcome::Disconnected);
        let mut query_start_times = Vec::new();
        if let Some(connection) = self.connection.take() {
            let response = timeout(
                self.limits.response_time,
                self.await_response(&connection, &request, &mut query_start_times),
            );
            outcome = response.await.unwrap_or(Outcome::TimedOut);
            end_time = self.recorder.get_time();
            notices = connection.take_notices();
            let time_limit = self.limits.connect_time;
            let completion = self.complete_outcome(&connection, &mut outcome);
            match timeout(time_limit, completion).await {
                Ok(result) => is_usable = result.unwrap_or(false),
                Err(_) => interruption = Outcome::TimedOut,
            }
            self.connection = is_usable.then_some(connection);
        }
        if !is_usable && matches!(outcome, Outcome::Answered { .. }) {
            // An answer cannot be checked without its cut.
            (outcome, end_time) = (interruption, self.recorder.get_time());
        }
        let has_succeeded =
            matches!(outcome, Outcome::Acknowledged { .. } | Outcome::Answered { .. });
        self.record_operation(request, outcome, start_time..end_time, query_start_times, notices);
        has_succeeded
    }

    fn record_operation(
        &mut self,
        request: Request,
        outcome: Outcome,
        times: Range<u64>,
        query_start_times: Vec<u64>,
        notices: Vec<String>,
    ) {
        self.recorder.add_operation(Operation {
            client: self.identity,
            connection: self.connection_count.saturating_sub(1),
            connect_time: self.connect_time,
            node: self.node,
            start_time: times.start,
            end_time: times.end,
            query_start_times,
            failure_cut: self.failure_cut.take(),
            request,
            outcome,
            notices,
        });
    }

    async fn await_response(
        &self,
        connection: &Connection,
        request: &Request,
        query_start_times: &mut Vec<u64>,
    ) -> Outcome {
        let result = match request {
            Request::Connect | Request::Backup => unreachable!("{request:?} is not SQL"),
            Request::Write(write) => (connection.send_write(*write).await)
                .map(|row_count| Outcome::Acknowledged { row_count, commit: None, cut: None }),
            Request::Read { queries, settings } => {
                let record_query_start = || query_start_times.push(self.recorder.get_time());
                connection.send_queries(queries, settings, record_query_start).await.map(
                    |results| {
                        let results = queries.iter().zip(results);
                        let answers =
                            results.map(|(query, rows)| self.recorder.compress_rows(query, rows));
                        Outcome::Answered { answers: answers.collect(), cut: Default::default() }
                    },
                )
            }
        };
        result.unwrap_or_else(convert_error)
    }

    /// Adds the commit id and the cut to `outcome`. Returns whether the connection is still usable.
    async fn complete_outcome(
        &mut self,
        connection: &Connection,
        outcome: &mut Outcome,
    ) -> Result<bool> {
        match outcome {
            Outcome::Acknowledged { commit, cut, .. } => {
                let state = connection.fetch_session_state(&self.recorder).await?;
                *commit = state
                    .last_commit
                    .clone()
                    .filter(|id| self.state.last_commit.as_ref() != Some(id));
                *cut = state.last_cut.clone();
                self.state = state;
            }
            Outcome::Answered { cut, .. } => {
                self.state = connection.fetch_session_state(&self.recorder).await?;
                *cut = self.state.last_cut.clone().unwrap_or_default();
            }
            Outcome::Failed { .. } => {
                connection.execute_batch("ROLLBACK").await?;
                let state = connection.fetch_session_state(&self.recorder).await;
                self.failure_cut = state.ok().and_then(|state| state.last_cut);
                connection.take_notices();
            }
            Outcome::Disconnected | Outcome::TimedOut => return Ok(false),
        }
        Ok(true)
    }
}

pub fn convert_error(error: tokio_postgres::Error) -> Outcome {
    error.as_db_error().map_or(Outcome::Disconnected, |error| Outcome::Failed {
        code: error.code().code().into(),
        message: error.message().into(),
    })
}
