//! Sending the rows. Each connection takes the next chunk in file order and commits it with one `COPY`,
//! or with several if its rows are much larger than their weight, or a node refuses their size.
//!
//! Large chunks become large blocks on each partition, whose rows are close in the file's order.
//! After a node fails, its chunk goes to another node unless that could store the rows twice.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use bytes::Bytes;
use futures::stream::{BoxStream, Peekable};
use futures::{SinkExt, Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_postgres::Client;

use crate::cluster::{
    COMMIT_AND_SHOW_TOKEN, Cluster, await_response, begin_transaction, is_node_failure,
    print_warning, query_value, quote_identifier,
};
use crate::copy_data::{CopyData, CopyPart, StreamLimits, encode_stream};
use crate::create_progress_bar;
use crate::large_row::split_row;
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
/// The size that a row counts for each column that its file lacks, and that the node fills.
const OMITTED_VALUE_SIZE: usize = 8;
/// Divides the row count of a `COPY` that a node has refused as too large.
const ROW_COUNT_DIVISOR: usize = 4;
/// Each commit raises that limit again by this part, because the cause may have been temporary.
const ROW_COUNT_GROWTH_DIVISOR: usize = 8;
const COPY_MESSAGE_LENGTH: usize = 256 << 10;
const MAX_ATTEMPT_COUNT: usize = 5;
/// Doubles with each attempt.
const MEMORY_RETRY_DELAY: Duration = Duration::from_millis(500);
/// How long a load that has stopped waits until its committed rows are visible.
const STOPPED_LOAD_TIMEOUT: Duration = Duration::from_secs(20);
const KEYLESS_HINT: &str = "One more chunk for each connection may have been committed. It is not sent again, \
                            because the files have no primary key that would make its rows count once.";
const DIVIDED_ROW_HINT: &str = "The first part of a large row may have been committed. It is not sent again, \
                                because a late copy would overwrite the other parts. Drop the restored tables, and repeat the restore.";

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
    /// The limit of one `COPY`.
    max_row_count: Arc<AtomicUsize>,
}

/// The progress of one chunk.
#[derive(Default)]
struct ChunkProgress {
    committed_row_count: usize,
    /// The number of further rows that the current `COPY` has sent, and its last batch.
    sent_rows: Option<(usize, RecordBatch)>,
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
        max_row_count: Arc::new(AtomicUsize::new(usize::MAX)),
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
            let (mut attempt_count, mut progress) = (1, ChunkProgress::default());
            while let Err(error) = self.copy_chunk(session, &chunk, &mut progress).await {
                if !self.divide_refused_rows(session, &error, &mut progress).await? {
                    let hint = (!self.table.is_key_supplied(chunk[0].get_schema()))
                        .then_some(KEYLESS_HINT);
                    self.prepare_retry(session, hint, error, &mut attempt_count).await?;
                }
            }
            self.progress.inc(chunk.iter().map(|piece| piece.file_byte_count).sum());
        }
        // Behind a pool, another session may be waiting for this connection.
        session.client = None;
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

    /// Commits the rows of `chunk` that `progress` has not committed.
    async fn copy_chunk(
        &self,
        session: &mut Session,
        chunk: &Arc<[Piece]>,
        progress: &mut ChunkProgress,
    ) -> SqlResult<()> {
        let schema = chunk[0].get_schema();
        let statement = self.format_copy_statement(schema, chunk[0].updates_existing_rows());
        let weight = (chunk.iter().map(|piece| piece.weight).sum::<u64>())
            .max(self.chunk_weight.min(chunk[0].get_max_chunk_weight()));
        let max_size = (MAX_SIZE_PER_WEIGHT * weight)
            .min(MAX_CHUNK_WEIGHT)
            .min(self.cluster.compute_max_chunk_weight());
        let omitted_column_count = self.table.columns.len().saturating_sub(schema.fields().len());
        let limits = StreamLimits {
            max_size: max_size as usize,
            omitted_row_size: OMITTED_VALUE_SIZE * omitted_column_count,
            max_row_count: Arc::clone(&session.max_row_count),
        };
        let mut data =
            CopyData::start_encoding(Arc::clone(chunk), progress.committed_row_count, limits);
        let mut is_complete = false;
        while !is_complete {
            let state = Some((&mut data, &mut progress.sent_rows, &mut is_complete));
            let buffers = stream::try_unfold(state, |state| async move {
                let Some((data, sent_rows, is_complete)) = state else { return Ok(None) };
                Ok(Some(match data.receive_part().await? {
                    CopyPart::Data(batch, buffer) => {
                        let row_count = sent_rows.as_ref().map_or(0, |(row_count, _)| *row_count);
                        *sent_rows = Some((row_count + batch.num_rows(), batch));
                        (buffer, Some((data, sent_rows, is_complete)))
                    }
                    CopyPart::End { buffer, is_last } => {
                        *is_complete = is_last;
                        (buffer, None)
                    }
                }))
            });
            let row_count = self.commit_stream(session, &statement, buffers).await?;
            self.record_committed_rows(progress, row_count);
            let limit = session.max_row_count.load(Ordering::Relaxed);
            let limit = limit.saturating_add(limit.div_ceil(ROW_COUNT_GROWTH_DIVISOR));
            session.max_row_count.store(limit, Ordering::Relaxed);
        }
        Ok(())
    }

    fn record_committed_rows(&self, progress: &mut ChunkProgress, row_count: u64) {
        progress.committed_row_count += row_count as usize;
        progress.sent_rows = None;
        self.committed_row_count.fetch_add(row_count, Ordering::Relaxed);
    }

    fn format_copy_statement(&self, schema: &Schema, updates_existing_rows: bool) -> String {
        let columns = schema.fields().iter().map(|field| quote_identifier(field.name()));
        format!(
            "COPY {} ({}) FROM STDIN (FORMAT arrow{}{})",
            self.table.quote_name(),
            columns.collect::<Vec<_>>().join(", "),
            if updates_existing_rows { ", ON_CONFLICT update" } else { "" },
            if self.table.is_restored { ", RESTORE" } else { "" }
        )
    }

    /// Commits the `COPY` `statement` with the data in `buffers`, and returns its row count.
    async fn commit_stream(
        &self,
        session: &mut Session,
        statement: &str,
        buffers: impl Stream<Item = SqlResult<Bytes>>,
    ) -> SqlResult<u64> {
        let client = self.take_client(session).await?;
        // `finish` returns before an implicit commit, and would discard that commit's error.
        begin_transaction(&client, std::slice::from_ref(&session.token)).await?;
        let mut sink = pin!(await_response(client.copy_in(statement)).await?);
        let mut buffers = pin!(buffers);
        while let Some(mut buffer) = buffers.try_next().await? {
            while !buffer.is_empty() {
                let message = buffer.split_to(buffer.len().min(COPY_MESSAGE_LENGTH));
                await_response(sink.send(message)).await?;
            }
        }
        let row_count = await_response(sink.finish()).await?;
        session.may_have_committed = true;
        session.token = query_value(&client, COMMIT_AND_SHOW_TOKEN).await?;
        session.may_have_committed = false;
        session.client = Some(client);
        Ok(row_count)
    }

    /// If `error` has refused the size of the sent rows, lowers the session's row limit, or commits a single
    /// row of a backup in parts. Returns whether it has done either.
    async fn divide_refused_rows(
        &self,
        session: &mut Session,
        error: &SqlError,
        progress: &mut ChunkProgress,
    ) -> SqlResult<bool> {
        let is_size_error =
            [SqlState::OUT_OF_MEMORY, SqlState::PROGRAM_LIMIT_EXCEEDED].contains(&error.state);
        let Some((row_count, batch)) = progress.sent_rows.take().filter(|_| is_size_error) else {
            return Ok(false);
        };
        session.may_have_committed = false;
        if row_count > 1 {
            session.max_row_count.store(row_count.div_ceil(ROW_COUNT_DIVISOR), Ordering::Relaxed);
            if error.state == SqlState::OUT_OF_MEMORY {
                session.node_index += 1;
                tokio::time::sleep(MEMORY_RETRY_DELAY).await;
            }
            return Ok(true);
        }
        if !self.table.is_restored {
            return Ok(false);
        }
        let (insert, updates) = split_row(self.table, &batch)?;
        if updates.is_empty() {
            return Ok(false);
        }
        for (index, part) in std::iter::once(insert).chain(updates).enumerate() {
            let statement = self.format_copy_statement(part.schema_ref(), index > 0);
            let (buffer, mut attempt_count) = (encode_stream(&part)?, 1);
            while let Err(error) =
                self.commit_stream(session, &statement, stream::iter([Ok(buffer.clone())])).await
            {
                let hint = (index == 0).then_some(DIVIDED_ROW_HINT);
                self.prepare_retry(session, hint, error, &mut attempt_count).await?;
            }
        }
        self.record_committed_rows(progress, 1);
        Ok(true)
    }

    /// Returns the session's connection, or a new one.
    async fn take_client(&self, session: &mut Session) -> SqlResult<Client> {
        if let Some(client) = session.client.take() {
            return Ok(client);
        }
        self.cluster.connect_client(session.node_index).await
    }

    /// Moves the session to the next node, or returns `error` if another attempt is useless or unsafe.
    /// `resend_hint` says why the rows must not commit twice, if that is so.
    async fn prepare_retry(
        &self,
        session: &mut Session,
        resend_hint: Option<&'static str>,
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
        if std::mem::take(&mut session.may_have_committed)
            && let Some(hint) = resend_hint
        {
            return Err(
                SqlError { state: SqlState::STATEMENT_COMPLETION_UNKNOWN, ..error }.with_hint(hint)
            );
        }
        *attempt_count += 1;
        session.node_index += 1;
        Ok(())
    }
}
