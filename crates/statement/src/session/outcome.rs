//! What a session returns to its connection.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::{Field, Schema};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use rumordb_sql::ResultColumn;
use rumordb_types::{SqlResult, SqlState};

use crate::copy::{CopyFormat, CopyInPlan};
use crate::node::INLINE_DATA_BYTES;

/// The result of a statement, or the part of its work that needs the connection.
pub enum Outcome {
    /// The command tag, which is empty for an empty statement.
    Completed(String),
    /// The result of a query or of `RETURNING`.
    Rows(Rows),
    /// The rows that the connection must send as `COPY` data.
    CopyOut(Rows, CopyFormat),
    /// The connection must pass the client's `COPY` data to the session.
    CopyIn(Arc<CopyInPlan>),
    /// Removes one prepared statement, or all.
    Deallocate(Option<String>),
    /// Removes one portal, or all.
    ClosePortals(Option<String>),
    /// Removes all prepared statements and portals.
    DiscardAll,
}

/// A result set.
pub struct Rows {
    /// The names and types of the columns.
    pub columns: Arc<[ResultColumn]>,
    /// The rows.
    pub source: RowSource,
    /// The command tag without the row count.
    pub command: &'static str,
}

/// The batches of a result set.
pub enum RowSource {
    /// All rows, already computed.
    Batch(RecordBatch),
    /// A running query. Dropping the stream cancels it.
    Stream(BatchStream),
}

/// A stream of rows.
pub type BatchStream = BoxStream<'static, SqlResult<RecordBatch>>;

impl Rows {
    /// Takes the rows of a small result that is already complete, so that no other thread has to pass them on.
    pub(super) fn collect_small_result(self) -> SqlResult<Self> {
        let RowSource::Stream(mut rest) = self.source else { return Ok(self) };
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        let source = loop {
            match (byte_count <= INLINE_DATA_BYTES).then(|| rest.next().now_or_never()).flatten() {
                Some(Some(Ok(batch))) => {
                    byte_count += batch.get_array_memory_size();
                    batches.push(batch);
                }
                Some(None) => {
                    break RowSource::Batch(match batches.first() {
                        Some(first) => concat_batches(first.schema_ref(), &batches)?,
                        None => build_empty_batch(&self.columns),
                    });
                }
                item => {
                    let items = batches.into_iter().map(Ok).chain(item.flatten());
                    break RowSource::Stream(stream::iter(items).chain(rest).boxed());
                }
            }
        };
        Ok(Self { source, ..self })
    }
}

fn build_empty_batch(columns: &[ResultColumn]) -> RecordBatch {
    let fields = columns.iter().map(|column| Field::new(&column.name, column.to_arrow(), true));
    RecordBatch::new_empty(Schema::new(fields.collect::<Vec<_>>()).into())
}

impl RowSource {
    /// Returns the batches as a stream.
    pub fn into_stream(self) -> BatchStream {
        match self {
            Self::Batch(batch) => stream::iter([Ok(batch)]).boxed(),
            Self::Stream(stream) => stream,
        }
    }

    /// Divides the batches for a conversion that adds `added_row_size` bytes to each row.
    pub fn slice_batches(self, added_row_size: usize) -> Self {
        Self::Stream(super::bulk::slice_batches(self.into_stream(), added_row_size))
    }
}

/// A `NOTICE`, or a `WARNING` if its state is not `00000`.
pub struct Notice {
    /// The SQLSTATE.
    pub state: SqlState,
    /// The text for the client.
    pub message: String,
}

impl Notice {
    /// Returns whether the severity is `WARNING`.
    pub fn is_warning(&self) -> bool {
        self.state != SqlState::SUCCESSFUL_COMPLETION
    }
}
