//! Sending the rows. Each connection takes the next chunk in file order and commits it with one `COPY`,
//! or with several if its rows are much larger than their weight.
//!
//! Large chunks become large blocks on each partition, whose rows are close in the file's order.
//! After a node fails, its chunk goes to another node unless that could store the rows twice.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use arrow::datatypes::Schema;
use futures::stream::{BoxStream, Peekable};
use futures::{SinkExt, StreamExt, TryFutureExt};
use indicatif::ProgressBar;
use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_postgres::Client;

use crate::cluster::{
    Cluster, await_response, is_node_failure, print_warning, query_value, quote_identifier,
};
use crate::copy_data::{CopyData, CopyPart};
use crate::create_progress_bar;
use crate::source::Piece;
use crate::table::Table;

/// About six million narrow rows, and three quarters of the size limit of a transaction.
const MAX_CHUNK_WEIGHT: u64 = 384 << 20;
const MIN_CHUNK_WEIGHT: u64 = 16 << 20;
/// A chunk is divided among the partitions, and a node holds each chunk that it receives in memory.
/// So chunks grow with the cluster, and give each partition about 65,000 narrow rows.
const CHUNK_WEIGHT_PER_NODE: u64 = 4 << 20;
/// The chunks that a node is receiving take at most this part of its reservable memory.
const CHUNK_MEMORY_DIVISOR: u64 = 4;
/// A weight is an estimate. The data of one `COPY` exceeds it by at most this factor.
const MAX_SIZE_PER_WEIGHT: u64 = 2;
const COPY_MESSAGE_LENGTH: usize = 256 << 10;
const MAX_ATTEMPT_COUNT: usize = 5;
/// Doubles with each attempt.
const MEMORY_RETRY_DELAY: Duration = Duration::from_millis(500);
/// How long a load that has stopped waits until its committed rows are visible.
const STOPPED_LOAD_TIMEOUT: Duration = Duration::from_secs(20);

/// The state that the connections of a load share.
struct Upload<'a> {
    cluster: &'a Cluster,
    table: &'a Table,
    pieces: Mutex<Peekable<BoxStream<'static, SqlResult<Piece>>>>,
    chunk_weight: u64,
    progress: ProgressBar,
    committed_row_count: AtomicU64,
    has_failed: AtomicBool,
}

/// One of the parallel senders. It outlives the failure of its connection.
struct Session {
    node_index: usize,
    client: Option<Client>,
    /// Covers the session's commits, and the client's writes before the load.
    token: String,
    /// True from a `COMMIT` until its result.
    may_have_committed: bool,
}

/// Sends the rows of `pieces`, waits until they are visible, and returns their number and a session
/// token that covers them. The rows follow the commits of `initial_token`.
pub async fn upload_pieces(
    cluster: &Cluster,
    initial_token: &str,
    table: &Table,
    pieces: BoxStream<'static, SqlResult<Piece>>,
    file_byte_count: u64,
    total_weight: u64,
    connection_count: usize,
) -> SqlResult<(u64, String)> {
    let upload = Upload {
        cluster,
        table,
        pieces: Mutex::new(pieces.peekable()),
        chunk_weight: (total_weight / connection_count as u64)
            .min(CHUNK_WEIGHT_PER_NODE * cluster.get_node_count() as u64)
            .clamp(MIN_CHUNK_WEIGHT, MAX_CHUNK_WEIGHT)
            .min(cluster.compute_max_chunk_weight()),
        progress: create_progress_bar("loading", file_byte_count),
        committed_row_count: AtomicU64::new(0),
        has_failed: AtomicBool::new(false),
    };
    let memory_size = cluster.reservable_byte_count * cluster.get_node_count() as u64;
    let max_connection_count = (memory_size / CHUNK_MEMORY_DIVISOR / upload.chunk_weight).max(1);
    let create_session = |node_index| Session {
        node_index,
        client: None,
        token: initial_token.to_owned(),
        may_have_committed: false,
    };
    let mut sessions: Vec<_> =
        (0..connection_count.min(max_connection_count as usize)).map(create_session).collect();
    let tasks = sessions.iter_mut().map(|session| {
        upload
            .run_session(session)
            .inspect_err(|_| upload.has_failed.store(true, Ordering::Relaxed))
    });
    let result: SqlResult<()> = futures::future::join_all(tasks).await.into_iter().collect();
    let tokens: Vec<_> = sessions.into_iter().map(|session| session.token).collect();
    let row_count = upload.committed_row_count.load(Ordering::Relaxed);
    let result = match result {
        Ok(()) => cluster.wait_until_visible(&tokens, initial_token, table.is_restored).await,
        Err(error) => {
            // The user's next statement, such as a `DELETE`, must find the committed rows.
            let wait = timeout(
                STOPPED_LOAD_TIMEOUT,
                cluster.wait_until_visible(&tokens, initial_token, false),
            );
            if row_count > 0 && !matches!(wait.await, Ok(Ok(_))) {
                print_warning("some of the committed rows are not yet visible at every node");
            }
            Err(error)
        }
    };
    result.map(|token| (row_count, token)).map_err(|error| match row_count {
        0 => error,
        _ => SqlError {
            message: format!(
                "the load stopped after it had committed {row_count} rows: {}",
                error.message
            ),
            ..error
        },
    })
}

impl Upload<'_> {
    /// Commits chunks until none is left.
    async fn run_session(&self, session: &mut Session) -> SqlResult<()> {
        while let Some(chunk) = self.take_chunk().await? {
            let (mut attempt_count, mut row_count) = (1, 0);
            while let Err(error) = self.copy_chunk(session, &chunk, &mut row_count).await {
                self.prepare_retry(session, chunk[0].get_schema(), error, &mut attempt_count)
                    .await?;
            }
            self.progress.inc(chunk.iter().map(|piece| piece.file_byte_count).sum());
        }
        Ok(())
    }

    /// Returns the next pieces, which have the same columns. None at the end, or after a failure.
    async fn take_chunk(&self) -> SqlResult<Option<Arc<[Piece]>>> {
        let mut pieces = self.pieces.lock().await;
        if self.has_failed.load(Ordering::Relaxed) {
            return Ok(None);
        }
        let Some(first) = pieces.next().await.transpose()? else { return Ok(None) };
        let (schema, mut weight) = (Arc::clone(first.get_schema()), first.weight);
        let max_weight = self.chunk_weight.min(first.get_max_chunk_weight());
        let mut chunk = vec![first];
        loop {
            let fits = |piece: &Piece| {
                *piece.get_schema() == schema && weight + piece.weight <= max_weight
            };
            let next = Pin::new(&mut *pieces).next_if(|piece| piece.as_ref().is_ok_and(fits)).await;
            let Some(piece) = next.transpose()? else { return Ok(Some(chunk.into())) };
            weight += piece.weight;
            chunk.push(piece);
        }
    }

    /// Commits the rows of `chunk` after the first `committed_row_count`, and advances that count.
    async fn copy_chunk(
        &self,
        session: &mut Session,
        chunk: &Arc<[Piece]>,
        committed_row_count: &mut u64,
    ) -> SqlResult<()> {
        let client = self.take_client(session).await?;
        let fields = chunk[0].get_schema().fields().iter();
        let columns =
            fields.map(|field| quote_identifier(field.name())).collect::<Vec<_>>().join(", ");
        let option = if chunk[0].updates_existing_rows() {
            ", ON_CONFLICT update"
        } else if self.table.is_restored {
            ", RESTORE"
        } else {
            ""
        };
        let statement = format!(
            "COPY {} ({columns}) FROM STDIN (FORMAT arrow{option})",
            self.table.quote_name()
        );
        let weight = (chunk.iter().map(|piece| piece.weight).sum::<u64>())
            .max(self.chunk_weight.min(chunk[0].get_max_chunk_weight()));
        let max_size = (MAX_SIZE_PER_WEIGHT * weight)
            .min(MAX_CHUNK_WEIGHT)
            .min(self.cluster.compute_max_chunk_weight());
        let mut data = CopyData::start_encoding(
            Arc::clone(chunk),
            *committed_row_count as usize,
            max_size as usize,
        );
        loop {
            // `finish` returns before an implicit commit, and would discard that commit's error.
            await_response(client.batch_execute("BEGIN")).await?;
            let mut sink = pin!(await_response(client.copy_in(&statement)).await?);
            let is_last = loop {
                let mut buffer = match data.receive_part().await? {
                    CopyPart::Data(buffer) => buffer,
                    CopyPart::End { is_last } => break is_last,
                };
                while !buffer.is_empty() {
                    let message = buffer.split_to(buffer.len().min(COPY_MESSAGE_LENGTH));
                    await_response(sink.send(message)).await?;
                }
            };
            let row_count = await_response(sink.finish()).await?;
            session.may_have_committed = true;
            session.token = query_value(&client, "COMMIT; SHOW rumordb.session_token").await?;
            session.may_have_committed = false;
            *committed_row_count += row_count;
            self.committed_row_count.fetch_add(row_count, Ordering::Relaxed);
            if is_last {
                session.client = Some(client);
                return Ok(());
            }
        }
    }

    /// Returns the session's connection, or a new one that continues from the session's token.
    async fn take_client(&self, session: &mut Session) -> SqlResult<Client> {
        if let Some(client) = session.client.take() {
            return Ok(client);
        }
        self.cluster.connect_session(session.node_index, std::slice::from_ref(&session.token)).await
    }

    /// Moves the session to the next node, or returns `error` if another attempt is useless or unsafe.
    async fn prepare_retry(
        &self,
        session: &mut Session,
        schema: &Schema,
        error: SqlError,
        attempt_count: &mut usize,
    ) -> SqlResult<()> {
        let is_out_of_memory = error.state == SqlState::OUT_OF_MEMORY;
        // Any number of nodes can leave the cluster together. None of them has taken the chunk.
        let has_left = error.state == SqlState::CANNOT_CONNECT_NOW;
        let attempt_limit =
            MAX_ATTEMPT_COUNT + usize::from(has_left) * self.cluster.get_node_count();
        if !(is_out_of_memory || is_node_failure(&error)) || *attempt_count >= attempt_limit {
            return Err(error);
        }
        session.may_have_committed &=
            !has_left && error.state != SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT;
        if is_out_of_memory {
            // The node refused the chunk. Queries or other chunks hold its memory for a while.
            session.may_have_committed = false;
            tokio::time::sleep(MEMORY_RETRY_DELAY * (1 << *attempt_count)).await;
        }
        if std::mem::take(&mut session.may_have_committed) && !self.table.is_key_supplied(schema) {
            return Err(SqlError { state: SqlState::STATEMENT_COMPLETION_UNKNOWN, ..error }.with_hint(
                "One more chunk for each connection may have been committed. It is not sent again, \
                 because the files have no primary key that would make its rows count once.",
            ));
        }
        *attempt_count += 1;
        session.node_index += 1;
        Ok(())
    }
}
