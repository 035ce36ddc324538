//! Sending the rows. Each connection takes the next chunk in file order and commits it with one `COPY`.
//!
//! Large chunks become large blocks on each partition, whose rows are close in the file's order.
//! After a node fails, its chunk goes to another node unless that could store the rows twice.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use arrow::datatypes::Schema;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use futures::stream::{BoxStream, Peekable};
use futures::{SinkExt, StreamExt, TryFutureExt};
use indicatif::ProgressBar;
use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::sync::{Mutex, mpsc};
use tokio_postgres::{Client, CopyInSink};

use crate::cluster::{
    CONNECTION_FAILURE, Cluster, await_response, query_rows, quote_identifier, quote_literal,
};
use crate::source::Piece;
use crate::table::Table;
use crate::{create_progress_bar, run_blocking};

/// About six million narrow rows, and three quarters of the size limit of a transaction.
const MAX_CHUNK_WEIGHT: u64 = 384 << 20;
const MIN_CHUNK_WEIGHT: u64 = 16 << 20;
/// A chunk is divided among the partitions, and a node holds each chunk that it receives in memory.
/// So chunks grow with the cluster, and give each partition about 65,000 narrow rows.
const CHUNK_WEIGHT_PER_NODE: u64 = 4 << 20;
/// The chunks that a node is receiving take at most this part of its reservable memory.
const CHUNK_MEMORY_DIVISOR: u64 = 4;
const COPY_MESSAGE_LENGTH: usize = 256 << 10;
const MAX_ATTEMPT_COUNT: usize = 5;
/// Doubles with each attempt.
const MEMORY_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The state that the connections of a load share.
struct Upload<'a> {
    cluster: &'a Cluster,
    table: &'a Table,
    pieces: Mutex<Peekable<BoxStream<'static, SqlResult<Piece>>>>,
    chunk_weight: u64,
    initial_token: String,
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
    /// True from the end of a `COPY`'s data until its result.
    may_have_committed: bool,
}

/// Sends the rows of `pieces`, waits until they are visible, and returns their number. The rows
/// follow the writes that `client` has seen.
pub async fn upload_pieces(
    cluster: &Cluster,
    client: &Client,
    table: &Table,
    pieces: BoxStream<'static, SqlResult<Piece>>,
    file_byte_count: u64,
    total_weight: u64,
    connection_count: usize,
) -> SqlResult<u64> {
    let upload = Upload {
        cluster,
        table,
        initial_token: fetch_token(client).await?,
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
    let sessions = (0..connection_count.min(max_connection_count as usize)).map(|node_index| {
        upload
            .run_session(node_index)
            .inspect_err(|_| upload.has_failed.store(true, Ordering::Relaxed))
    });
    let result: SqlResult<()> = futures::future::join_all(sessions).await.into_iter().collect();
    let row_count = upload.committed_row_count.load(Ordering::Relaxed);
    result.map(|()| row_count).map_err(|error| match row_count {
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
    async fn run_session(&self, node_index: usize) -> SqlResult<()> {
        let mut session = Session {
            node_index,
            client: None,
            token: self.initial_token.clone(),
            may_have_committed: false,
        };
        while let Some(chunk) = self.take_chunk().await? {
            let mut attempt_count = 1;
            let row_count = loop {
                match self.copy_chunk(&mut session, &chunk).await {
                    Ok(row_count) => break row_count,
                    Err(error) => {
                        self.prepare_retry(
                            &mut session,
                            chunk[0].get_schema(),
                            error,
                            &mut attempt_count,
                        )
                        .await?
                    }
                }
            };
            self.committed_row_count.fetch_add(row_count, Ordering::Relaxed);
            self.progress.inc(chunk.iter().map(|piece| piece.file_byte_count).sum());
        }
        let mut attempt_count = 1;
        while session.token != self.initial_token {
            match self.wait_until_visible(&mut session).await {
                Ok(()) => break,
                Err(error) => {
                    self.prepare_retry(&mut session, &Schema::empty(), error, &mut attempt_count)
                        .await?
                }
            }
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

    async fn copy_chunk(&self, session: &mut Session, chunk: &Arc<[Piece]>) -> SqlResult<u64> {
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
        let mut sink = pin!(await_response(client.copy_in(&statement)).await?);
        send_chunk(sink.as_mut(), Arc::clone(chunk)).await?;
        session.may_have_committed = true;
        let row_count = await_response(sink.finish()).await?;
        session.token = fetch_token(&client).await?;
        (session.client, session.may_have_committed) = (Some(client), false);
        Ok(row_count)
    }

    async fn wait_until_visible(&self, session: &mut Session) -> SqlResult<()> {
        let client = self.take_client(session).await?;
        await_response(client.batch_execute("CALL rumordb.wait_until_visible()")).await
    }

    /// Returns the session's connection, or a new one that continues from the session's token.
    async fn take_client(&self, session: &mut Session) -> SqlResult<Client> {
        if let Some(client) = session.client.take() {
            return Ok(client);
        }
        let client = self.cluster.connect_client(session.node_index).await?;
        // A token makes the connection a client of its own, whose commits wait for no other's.
        let statement = format!("SET rumordb.session_token = {}", quote_literal(&session.token));
        await_response(client.batch_execute(&statement)).await?;
        Ok(client)
    }

    /// Moves the session to the next node, or returns `error` if another attempt is useless or unsafe.
    async fn prepare_retry(
        &self,
        session: &mut Session,
        schema: &Schema,
        error: SqlError,
        attempt_count: &mut usize,
    ) -> SqlResult<()> {
        let node_failures =
            [CONNECTION_FAILURE, SqlState::ADMIN_SHUTDOWN, SqlState::STATEMENT_COMPLETION_UNKNOWN];
        let is_out_of_memory = error.state == SqlState::OUT_OF_MEMORY;
        // Any number of nodes can leave the cluster together. None of them has taken the chunk.
        let has_left = error.state == SqlState::CANNOT_CONNECT_NOW;
        let attempt_limit =
            MAX_ATTEMPT_COUNT + usize::from(has_left) * self.cluster.get_node_count();
        if !(is_out_of_memory || has_left || node_failures.contains(&error.state))
            || *attempt_count >= attempt_limit
        {
            return Err(error);
        }
        session.may_have_committed &= !has_left;
        if is_out_of_memory {
            // The node refused the chunk. Queries or other chunks hold its memory for a while.
            session.may_have_committed = false;
            tokio::time::sleep(MEMORY_RETRY_DELAY * (1 << *attempt_count)).await;
        }
        if std::mem::take(&mut session.may_have_committed) && !self.table.is_key_supplied(schema) {
            return Err(SqlError { state: SqlState::STATEMENT_COMPLETION_UNKNOWN, ..error }.with_hint(
                "One more chunk may have been committed. It is not sent again, because the files \
                 have no primary key that would make its rows count once.",
            ));
        }
        *attempt_count += 1;
        session.node_index += 1;
        Ok(())
    }
}

async fn fetch_token(client: &Client) -> SqlResult<String> {
    let tokens = query_rows(client, "SHOW rumordb.session_token").await?;
    Ok(tokens.into_iter().next().map(|[token]| token).unwrap_or_default())
}

/// Converts `chunk` on another thread and sends it as an Arrow stream.
async fn send_chunk(mut sink: Pin<&mut CopyInSink<Bytes>>, chunk: Arc<[Piece]>) -> SqlResult<()> {
    let (sender, mut receiver) = mpsc::channel(1);
    let encoder = run_blocking(move || {
        let send_buffer = |writer: &mut StreamWriter<Vec<u8>>| {
            let capacity = writer.get_ref().len();
            let buffer = std::mem::replace(writer.get_mut(), Vec::with_capacity(capacity));
            sender
                .blocking_send(Bytes::from(buffer))
                .map_err(|_| SqlError::internal("the COPY has ended"))
        };
        let mut writer = StreamWriter::try_new(Vec::new(), chunk[0].get_schema())?;
        for piece in chunk.iter() {
            piece.read_batches(|batch| {
                writer.write(&batch)?;
                send_buffer(&mut writer)
            })?;
        }
        writer.finish()?;
        send_buffer(&mut writer)
    });
    while let Some(mut buffer) = receiver.recv().await {
        while !buffer.is_empty() {
            await_response(sink.send(buffer.split_to(buffer.len().min(COPY_MESSAGE_LENGTH))))
                .await?;
        }
    }
    encoder.await
}
