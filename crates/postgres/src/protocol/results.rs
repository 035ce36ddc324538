//! Sends the outcome of a statement: its rows, or the exchange of a `COPY`.
//!
//! A small result that is already in memory is encoded in place. Any other is encoded on the query
//! threads, a bounded number of batches ahead of the socket.

use bytes::{Buf, Bytes, BytesMut};
use futures::stream::{self, BoxStream};
use futures::{SinkExt, StreamExt, TryStreamExt};
use pgwire::messages::copy::{CopyData, CopyDone, CopyInResponse, CopyOutResponse};
use pgwire::messages::data::{FieldDescription, RowDescription};
use pgwire::messages::{Message, PgWireFrontendMessage};
use rumordb_sql::{PgType, ResultColumn, check_allocation};
use rumordb_statement::{CopyInPlan, Encoding, Node, Outcome, RowSource, Rows};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::connection::{Connection, Failure, ProtocolResult};
use super::transport::{HEADER_BYTES, Received, Transport, read_message_length};
use crate::copy::{ArrowEncoder, CopyWriter, build_decoder};
use crate::values::{EncodedRows, Format, RowEncoder, get_type_modifier};

/// The size up to which a batch is encoded on a network thread.
const INLINE_ENCODING_BYTES: usize = 64 << 10;

/// The encoded rows of a result that have not been sent yet.
pub(super) struct RowCursor {
    batches: BoxStream<'static, SqlResult<EncodedRows>>,
    /// The rest of the current batch.
    pending: EncodedRows,
    /// The command tag without the row count.
    command: &'static str,
}

impl RowCursor {
    pub(super) fn start(node: &Node, rows: Rows, encoder: RowEncoder) -> Self {
        let batches = match rows.source {
            RowSource::Batch(batch) if batch.get_array_memory_size() <= INLINE_ENCODING_BYTES => {
                stream::iter([encoder.encode_batch(&batch)]).boxed()
            }
            source => {
                node.convert_stream(source.into_stream(), move |batch| encoder.encode_batch(batch))
            }
        };
        Self { batches, pending: EncodedRows::default(), command: rows.command }
    }

    /// Removes at most `row_limit` rows from the current batch.
    fn take_rows(&mut self, row_limit: usize) -> EncodedRows {
        if row_limit >= self.pending.row_count {
            return std::mem::take(&mut self.pending);
        }
        let mut rest = &self.pending.messages[..];
        for _ in 0..row_limit {
            rest.advance(read_message_length(rest).unwrap_or_default());
        }
        let length = self.pending.messages.len() - rest.len();
        self.pending.row_count -= row_limit;
        EncodedRows { messages: self.pending.messages.split_to(length), row_count: row_limit }
    }
}

impl Connection {
    /// Performs what `outcome` leaves to the connection, and returns the command tag.
    pub(super) async fn complete_outcome(&mut self, outcome: Outcome) -> ProtocolResult<String> {
        match outcome {
            Outcome::Completed(tag) => Ok(tag),
            Outcome::Rows(rows) => self.send_described_rows(rows).await,
            Outcome::CopyOut(rows, format) if format.encoding == Encoding::Arrow => {
                self.send_arrow_stream(rows).await
            }
            Outcome::CopyOut(rows, format) => self.send_copy_data(rows, CopyWriter(format)).await,
            Outcome::CopyIn(plan) => Box::pin(self.receive_copy_data(&plan)).await,
            Outcome::Deallocate(name) => {
                self.namespace.deallocate_statements(name.as_deref())?;
                Ok(if name.is_some() { "DEALLOCATE" } else { "DEALLOCATE ALL" }.to_owned())
            }
            Outcome::ClosePortals(name) => {
                self.namespace.close_portals(name.as_deref())?;
                Ok(if name.is_some() { "CLOSE CURSOR" } else { "CLOSE CURSOR ALL" }.to_owned())
            }
            Outcome::DiscardAll => {
                self.namespace = Default::default();
                Ok("DISCARD ALL".to_owned())
            }
        }
    }

    /// Sends rows until `cursor` ends, and returns the command tag, or until `row_limit`.
    pub(super) async fn send_rows(
        &mut self,
        cursor: &mut RowCursor,
        row_limit: Option<usize>,
    ) -> ProtocolResult<Option<String>> {
        self.write_notices()?;
        let row_limit = row_limit.unwrap_or(usize::MAX);
        let mut row_count = 0;
        while row_count < row_limit {
            if !self.fill_cursor(cursor).await? {
                return Ok(Some(match cursor.command {
                    "SHOW" | "EXPLAIN" => cursor.command.to_owned(),
                    command => format!("{command} {row_count}"),
                }));
            }
            let rows = cursor.take_rows(row_limit - row_count);
            row_count += rows.row_count;
            self.transport.write_bytes(&rows.messages);
            // A client that does not read must not keep its query past a timeout or a cancellation.
            let flush = async { Ok(self.transport.flush_if_full().await) };
            let result = self.interruptions.run_until_failure(flush, std::future::pending()).await;
            result.inspect_err(|_| cursor.batches = stream::empty().boxed())??;
        }
        Ok(None)
    }

    /// Discards at most `row_limit` rows of `cursor`, and returns their number.
    pub(super) async fn skip_rows(
        &mut self,
        cursor: &mut RowCursor,
        row_limit: Option<usize>,
    ) -> ProtocolResult<usize> {
        let (row_limit, mut row_count) = (row_limit.unwrap_or(usize::MAX), 0);
        while row_count < row_limit && self.fill_cursor(cursor).await? {
            row_count += cursor.take_rows(row_limit - row_count).row_count;
        }
        Ok(row_count)
    }

    /// Waits until `cursor` has a pending row. Returns false if it has ended.
    async fn fill_cursor(&mut self, cursor: &mut RowCursor) -> ProtocolResult<bool> {
        while cursor.pending.row_count == 0 {
            let next_batch = cursor.batches.try_next();
            match self.interruptions.run_step(&mut self.transport, next_batch).await? {
                Some(rows) => cursor.pending = rows,
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    async fn send_described_rows(&mut self, rows: Rows) -> ProtocolResult<String> {
        self.write_notices()?;
        self.transport.write_message(build_row_description(&rows.columns, &[]))?;
        let encoder =
            RowEncoder::for_text(&rows.columns, self.session.get_settings().get_time_zone());
        let mut cursor = RowCursor::start(self.session.get_node(), rows, encoder);
        Ok(self.send_rows(&mut cursor, None).await?.unwrap_or_default())
    }

    async fn send_copy_data(
        &mut self,
        mut rows: Rows,
        format: CopyWriter,
    ) -> ProtocolResult<String> {
        self.write_notices()?;
        format.0.check_forced_columns(&rows.columns)?;
        let null_row_size = rows.columns.len() * format.0.null_text.len();
        check_allocation(null_row_size)?;
        rows.source = rows.source.slice_batches(null_row_size);
        let (code, column_count) = (i8::from(!format.0.has_lines()), rows.columns.len());
        let response =
            CopyOutResponse::new(code, column_count as i16, vec![code.into(); column_count]);
        self.transport.write_message(response)?;
        let mut header = format.build_header(&rows.columns);
        if format.0.has_lines() {
            self.write_copy_data(std::mem::take(&mut header).into())?;
        }
        let trailer = format.get_trailer();
        let zone = self.session.get_settings().get_time_zone();
        let encoder = RowEncoder::for_copy(&rows.columns, format, zone);
        let mut cursor = RowCursor::start(self.session.get_node(), rows, encoder);
        // Clients expect the binary format's header in one message with what follows it.
        if !header.is_empty() && self.fill_cursor(&mut cursor).await? {
            header.extend_from_slice(&cursor.take_rows(1).messages[HEADER_BYTES..]);
            let mut messages = BytesMut::new();
            CopyData::new(std::mem::take(&mut header).into())
                .encode(&mut messages)
                .map_err(std::io::Error::from)?;
            messages.extend_from_slice(&cursor.pending.messages);
            cursor.pending = EncodedRows {
                messages: messages.freeze(),
                row_count: cursor.pending.row_count + 1,
            };
        }
        let tag = self.send_rows(&mut cursor, None).await?.unwrap_or_default();
        self.write_copy_data([&header, trailer].concat().into())?;
        self.transport.write_message(CopyDone::new())?;
        Ok(tag)
    }

    async fn send_arrow_stream(&mut self, rows: Rows) -> ProtocolResult<String> {
        self.write_notices()?;
        let (encoder, column_count) = (ArrowEncoder::new(&rows.columns)?, rows.columns.len());
        let (header, trailer) = encoder.build_header_and_trailer()?;
        let response = CopyOutResponse::new(1, column_count as i16, vec![1; column_count]);
        self.transport.write_message(response)?;
        self.write_copy_data(header.into())?;
        let batches = (self.session.get_node())
            .convert_stream(rows.source.into_stream(), move |batch| encoder.encode_batch(batch));
        let mut cursor =
            RowCursor { batches, pending: EncodedRows::default(), command: rows.command };
        let tag = self.send_rows(&mut cursor, None).await?.unwrap_or_default();
        self.write_copy_data(trailer.into())?;
        self.transport.write_message(CopyDone::new())?;
        Ok(tag)
    }

    fn write_copy_data(&mut self, data: Bytes) -> std::io::Result<()> {
        if data.is_empty() { Ok(()) } else { self.transport.write_message(CopyData::new(data)) }
    }

    async fn receive_copy_data(&mut self, plan: &CopyInPlan) -> ProtocolResult<String> {
        let (code, column_count) = (i8::from(plan.is_binary()), plan.get_column_count());
        let column_codes = vec![code.into(); column_count];
        self.has_unrequested_copy_data = false;
        self.transport.write_message(CopyInResponse::new(
            code,
            column_count as i16,
            column_codes,
        ))?;
        self.flush_output().await?;
        let (sender, receiver) = futures::channel::mpsc::channel(2);
        let decoder = build_decoder(plan, self.session.get_settings().get_time_zone());
        let insertion = self.session.execute_copy_in(plan, decoder, receiver.boxed());
        let reception = async {
            // The input of `insertion` ends only after `CopyDone`, when the sender is dropped.
            let mut sender = sender;
            if let Err(failure) = forward_copy_data(&mut self.transport, &mut sender).await {
                return failure;
            }
            drop(sender);
            std::future::pending().await
        };
        let row_count = self.interruptions.run_until_failure(insertion, reception).await?;
        Ok(format!("COPY {row_count}"))
    }
}

/// Forwards the client's `CopyData`, in chunks, until `CopyDone`.
async fn forward_copy_data(
    transport: &mut Transport,
    sender: &mut futures::channel::mpsc::Sender<Bytes>,
) -> ProtocolResult<()> {
    /// Clients may send one message per row, and each chunk costs a switch of threads.
    const CHUNK_BYTES: usize = 256 << 10;
    let mut chunk = Vec::new();
    loop {
        let is_done = match transport.read_message().await? {
            Received::Rejected { error, .. } => return Err(error.into()),
            Received::Message(PgWireFrontendMessage::CopyData(message)) => {
                chunk.extend_from_slice(&message.data);
                false
            }
            Received::Message(PgWireFrontendMessage::CopyDone(_)) => true,
            Received::Message(PgWireFrontendMessage::CopyFail(failure)) => {
                let message = format!("COPY from stdin failed: {}", failure.message);
                return Err(SqlError::new(SqlState::QUERY_CANCELED, message).into());
            }
            Received::Message(PgWireFrontendMessage::Flush(_) | PgWireFrontendMessage::Sync(_)) => {
                continue;
            }
            Received::Message(_) => {
                let message = "unexpected message type during COPY from stdin";
                return Err(Failure::from(SqlError::new(SqlState::PROTOCOL_VIOLATION, message)));
            }
        };
        if is_done || chunk.len() >= CHUNK_BYTES {
            // The rows of a chunk take up to 100 times its size before they are reserved.
            let data = Bytes::from(std::mem::take(&mut chunk));
            for part in data.chunks(2 * CHUNK_BYTES) {
                // The receiver is gone only if the insertion has failed, and its error is reported.
                let _ = sender.send(data.slice_ref(part)).await;
            }
        }
        if is_done {
            return Ok(());
        }
    }
}

/// Describes `columns`. Those without an entry in `formats` are sent as text.
pub(super) fn build_row_description(
    columns: &[ResultColumn],
    formats: &[Format],
) -> RowDescription {
    let describe_column = |(index, column): (usize, &ResultColumn)| {
        let (oid, size, modifier) = match PgType::find_by_oid(column.type_oid) {
            Some((found, false)) => (found.oid, found.size, get_type_modifier(column.column_type)),
            _ => (column.type_oid, -1, -1),
        };
        let format_code = i16::from(formats.get(index) == Some(&Format::Binary));
        FieldDescription::new(column.name.clone(), 0, 0, oid, size, modifier, format_code)
    };
    RowDescription::new(columns.iter().enumerate().map(describe_column).collect())
}
