//! Framing and buffering of one client connection.
//!
//! Output accumulates until [`Transport::flush`], so the replies to a pipeline cost one system
//! call. All reading methods are cancellation safe.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use pgwire::messages::copy::CopyData;
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage};
use rumordb_statement::limits::MAX_MESSAGE_BYTES;
use rumordb_statement::{MessageMemory, MessageShare, Notice};
use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::values::{CHANGED_RESULT_TYPE_MESSAGE, build_encoding_error};

/// The type byte and the length of a message.
pub const HEADER_BYTES: usize = 5;
/// The type byte of `FunctionCall`, with which libpq accesses large objects.
pub const FUNCTION_CALL_TYPE: u8 = b'F';
/// The type byte of `CopyData`.
pub const COPY_DATA_TYPE: u8 = b'd';
/// The free capacity of the input buffer before each read.
const READ_BYTES: usize = 8 << 10;
/// The buffered bytes above which output is flushed, and input is not read ahead.
const BUFFER_BYTES: usize = 64 << 10;
/// A buffer that has held more is freed after use, so that an idle connection needs little memory.
const MAX_RETAINED_BYTES: usize = 8 << 10;
/// A longer `CopyData` is read as several messages, so that it needs no share of memory.
const COPY_PART_BYTES: usize = 256 << 10;
/// The time in which a large message must grow by [`BUFFER_BYTES`] to keep its whole share.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// A plain or encrypted socket.
pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send + Sync {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send + Sync> Stream for T {}

/// The result of reading one message.
pub enum Received {
    Message(PgWireFrontendMessage),
    /// A message that was skipped. The next message is still readable.
    Rejected {
        message_type: u8,
        error: SqlError,
    },
}

/// A socket with its input and output buffers.
pub struct Transport {
    stream: Box<dyn Stream>,
    input: BytesMut,
    output: BytesMut,
    /// The bytes of an oversized message that are still to be skipped.
    skipped_byte_count: usize,
    message_memory: Option<Arc<MessageMemory>>,
    /// The memory of the last large message, until its request ends.
    message_share: Option<MessageShare>,
    /// Whether `message_share` is that of the message at the start of `input`.
    is_next_message_admitted: bool,
    /// Whether input has arrived since the caller has last cleared this.
    pub has_new_input: bool,
    /// The phase of the protocol, which determines the framing.
    pub context: DecodeContext,
}

impl Transport {
    /// Returns a transport that expects the first message of a connection.
    pub fn new(stream: Box<dyn Stream>) -> Self {
        let mut context = DecodeContext::default();
        context.protocol_version = pgwire::messages::ProtocolVersion::PROTOCOL3_0;
        let (input, output) = (BytesMut::new(), BytesMut::new());
        Self {
            stream,
            input,
            output,
            skipped_byte_count: 0,
            message_memory: None,
            message_share: None,
            is_next_message_admitted: false,
            has_new_input: false,
            context,
        }
    }

    /// Returns the socket for a TLS handshake. Buffered input would bypass TLS, so it is an error.
    pub fn into_stream(self) -> io::Result<Box<dyn Stream>> {
        if !self.input.is_empty() {
            return Err(io::Error::other("received unencrypted data after the SSL request"));
        }
        Ok(self.stream)
    }

    /// Reads a message before the end of authentication, where pgwire limits its size.
    pub async fn read_startup_message(&mut self) -> io::Result<PgWireFrontendMessage> {
        loop {
            if let Some(message) = PgWireFrontendMessage::decode(&mut self.input, &self.context)? {
                return Ok(message);
            }
            self.fill_input().await?;
        }
    }

    /// Reads a message of an authenticated client.
    pub async fn read_message(&mut self) -> io::Result<Received> {
        loop {
            if let Some(received) = self.decode_message()? {
                return Ok(received);
            }
            match read_message_length(&self.input) {
                None => self.fill_input().await?,
                Some(total_length) if self.input[0] == COPY_DATA_TYPE => {
                    self.fill_input_to(total_length.min(HEADER_BYTES + COPY_PART_BYTES)).await?
                }
                Some(total_length) if total_length <= MessageMemory::MAX_EXEMPT_BYTES => {
                    self.fill_input_to(total_length).await?
                }
                Some(total_length) => {
                    if let Err(error) = self.buffer_large_message(total_length).await? {
                        return Ok(self.reject_next_message(total_length, error));
                    }
                }
            }
        }
    }

    /// Reads the rest of the message at the start of `input`, unless it gets no share of memory.
    async fn buffer_large_message(&mut self, total_length: usize) -> io::Result<SqlResult<()>> {
        loop {
            let admission = self.admit_next_message(total_length).await;
            if admission.is_err() || self.input.len() >= total_length {
                return Ok(admission);
            }
            self.input.reserve(total_length - self.input.len());
            let length = total_length.min(self.input.len() + BUFFER_BYTES);
            if let Ok(result) =
                tokio::time::timeout(STALL_TIMEOUT, self.fill_input_to(length)).await
            {
                result?;
                continue;
            }
            // The unwritten part of the buffer is not resident.
            self.is_next_message_admitted = false;
            if let Some(share) = &mut self.message_share {
                share.shrink_to_buffer(self.input.len());
            }
            self.fill_input_to(length).await?;
        }
    }

    /// Makes each later large message wait for its share of `memory`.
    pub fn set_message_memory(&mut self, memory: Arc<MessageMemory>) {
        self.message_memory = Some(memory);
    }

    /// Records that the request of the last large message has ended.
    pub fn release_message_memory(&mut self) {
        self.message_share = None;
    }

    async fn admit_next_message(&mut self, total_length: usize) -> SqlResult<()> {
        if let Some(memory) = &self.message_memory
            && !self.is_next_message_admitted
        {
            self.message_share = None;
            self.message_share = Some(memory.wait_for_share(total_length).await?);
            self.is_next_message_admitted = true;
        }
        Ok(())
    }

    fn reject_next_message(&mut self, total_length: usize, error: SqlError) -> Received {
        self.skipped_byte_count = total_length;
        Received::Rejected { message_type: self.input[0], error }
    }

    /// Returns when the client has closed the connection. Meanwhile it reads a bounded amount ahead.
    pub async fn wait_for_disconnect(&mut self) {
        while self.input.len() < BUFFER_BYTES {
            if self.fill_input().await.is_err() {
                return;
            }
        }
        std::future::pending().await
    }

    /// Appends `message` to the output.
    pub fn write_message(&mut self, message: impl Message) -> io::Result<()> {
        Ok(message.encode(&mut self.output)?)
    }

    /// Appends encoded messages to the output.
    pub fn write_bytes(&mut self, bytes: &[u8]) {
        self.output.extend_from_slice(bytes);
    }

    /// Appends an `ErrorResponse` with `severity` `ERROR` or `FATAL`.
    pub fn write_error(&mut self, severity: &str, error: SqlError) -> io::Result<()> {
        self.write_message(ErrorResponse::new(build_fields(severity, error)))
    }

    /// Appends a `NoticeResponse`.
    pub fn write_notice(&mut self, notice: Notice) -> io::Result<()> {
        let severity = if notice.is_warning() { "WARNING" } else { "NOTICE" };
        let fields = build_fields(severity, SqlError::new(notice.state, notice.message));
        self.write_message(NoticeResponse::new(fields))
    }

    /// Returns whether the output should be sent before more is appended.
    pub fn is_output_full(&self) -> bool {
        self.output.len() >= BUFFER_BYTES
    }

    /// Sends the output if the buffer is full.
    pub async fn flush_if_full(&mut self) -> io::Result<()> {
        if self.is_output_full() { self.flush().await } else { Ok(()) }
    }

    /// Sends the output.
    pub async fn flush(&mut self) -> io::Result<()> {
        let is_oversized = self.output.len() > MAX_RETAINED_BYTES;
        self.stream.write_all_buf(&mut self.output).await?;
        if is_oversized {
            self.output = BytesMut::new();
        }
        self.stream.flush().await
    }

    /// Closes the connection. A TLS client reports an error unless it is notified of that.
    pub async fn close_stream(mut self) -> io::Result<()> {
        self.stream.shutdown().await
    }

    async fn fill_input(&mut self) -> io::Result<()> {
        self.input.reserve(READ_BYTES);
        let byte_count = self.stream.read_buf(&mut self.input).await?;
        self.has_new_input = true;
        match byte_count {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }

    /// Reads at least once, and until `input` has `length` bytes.
    async fn fill_input_to(&mut self, length: usize) -> io::Result<()> {
        self.input.reserve(length.saturating_sub(self.input.len()));
        loop {
            self.fill_input().await?;
            if self.input.len() >= length {
                return Ok(());
            }
        }
    }

    /// Removes the first [`COPY_PART_BYTES`] of the next `CopyData`, and gives its rest a header.
    fn split_copy_data(&mut self, total_length: usize) -> Option<Received> {
        let part = self.input.get(HEADER_BYTES..HEADER_BYTES + COPY_PART_BYTES)?;
        let message = CopyData::new(Bytes::copy_from_slice(part));
        self.input.advance(COPY_PART_BYTES);
        let mut header = &mut self.input[..HEADER_BYTES];
        header.put_u8(COPY_DATA_TYPE);
        header.put_u32((total_length - COPY_PART_BYTES - 1) as u32);
        Some(Received::Message(PgWireFrontendMessage::CopyData(message)))
    }

    fn decode_message(&mut self) -> io::Result<Option<Received>> {
        let skipped_now = self.skipped_byte_count.min(self.input.len());
        self.input.advance(skipped_now);
        self.skipped_byte_count -= skipped_now;
        let Some(total_length) = read_message_length(&self.input) else { return Ok(None) };
        let message_type = self.input[0];
        let rejection = if total_length > MAX_MESSAGE_BYTES {
            let message = format!(
                "message of {total_length} bytes exceeds the limit of {MAX_MESSAGE_BYTES} bytes"
            );
            Some(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
        } else if message_type == FUNCTION_CALL_TYPE {
            Some(SqlError::unsupported("the protocol message FunctionCall"))
        } else if message_type == COPY_DATA_TYPE && total_length > HEADER_BYTES + COPY_PART_BYTES {
            return Ok(self.split_copy_data(total_length));
        } else if let Some(frame) = self.input.get(..total_length) {
            find_encoding_error(frame)
        } else {
            return Ok(None);
        };
        self.is_next_message_admitted = false;
        if let Some(error) = rejection {
            return Ok(Some(self.reject_next_message(total_length, error)));
        }
        let message = PgWireFrontendMessage::decode(&mut self.input, &self.context)?;
        if total_length > MAX_RETAINED_BYTES.max(self.input.len()) {
            // The rest of the input would keep the large allocation alive.
            self.input = BytesMut::from(&self.input[..]);
        }
        Ok(message.map(Received::Message))
    }
}

/// Returns the length, with its header, of the message at the start of `bytes`.
pub fn read_message_length(bytes: &[u8]) -> Option<usize> {
    Some(bytes.get(1..HEADER_BYTES)?.get_u32() as usize + 1)
}

/// Checks the SQL text of a `Query` or `Parse`, in which pgwire would replace invalid UTF-8.
fn find_encoding_error(frame: &[u8]) -> Option<SqlError> {
    let string_count = match frame[0] {
        b'Q' => 1,
        b'P' => 2,
        _ => return None,
    };
    let body = frame.get(HEADER_BYTES..)?;
    let valid_length = std::str::from_utf8(body).err()?.valid_up_to();
    let terminator_count = body[..valid_length].iter().filter(|&&byte| byte == 0).count();
    (terminator_count < string_count).then(|| build_encoding_error(body[valid_length]))
}

fn build_fields(severity: &str, error: SqlError) -> Vec<(u8, String)> {
    /// A message can quote a value of any size.
    const MAX_FIELD_BYTES: usize = 8 << 10;
    let sanitize = |text: String| {
        let (head, tail) = text.split_at(text.floor_char_boundary(MAX_FIELD_BYTES));
        head.replace('\0', "\\0") + if tail.is_empty() { "" } else { "..." }
    };
    // asyncpg and JDBC prepare a statement again if its error names this routine of PostgreSQL.
    let routine = (error.message == CHANGED_RESULT_TYPE_MESSAGE).then_some("RevalidateCachedQuery");
    let mut fields = vec![
        (b'S', severity.to_owned()),
        (b'V', severity.to_owned()),
        (b'C', error.state.to_string()),
        (b'M', sanitize(error.message)),
    ];
    fields.extend(error.hint.map(|hint| (b'H', sanitize(hint))));
    fields.extend(routine.map(|name| (b'R', name.to_owned())));
    fields
}
