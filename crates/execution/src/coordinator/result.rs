//! Runs the last stage, and hands its rows to the client.
//!
//! Rows that the client has received cannot be taken back, so the last stage holds back the start
//! of its result. Until then it can run again like any task. A larger result streams from there on,
//! and after the loss of an input the next attempt omits the [`SentRows`].

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rumordb_sql::convert_error;
use rumordb_types::{SqlError, SqlResult};
use tokio::sync::{Mutex, mpsc};
use tokio_util::task::AbortOnDropHandle;

use super::sent_rows::SentRows;
use crate::batch::compute_batch_size;
use crate::operators::instantiate_plan;
use crate::{MetricsHandle, TaskEnvironment};

/// The bytes of a result that are held back, as far as memory allows.
const HOLDBACK_SIZE: usize = 16 << 20;

/// The rows of a query. It ends without an error only if the result is complete.
pub struct ResultStream {
    schema: SchemaRef,
    metrics: MetricsHandle,
    receiver: mpsc::Receiver<SqlResult<ResultPart>>,
    part: ResultPart,
    _coordination: AbortOnDropHandle<()>,
}

/// Consecutive batches of a result.
#[derive(Default)]
pub(super) struct ResultPart {
    pub batches: VecDeque<RecordBatch>,
    pub is_last: bool,
    pub reservation: Option<MemoryReservation>,
}

impl ResultStream {
    pub(super) fn new(
        schema: SchemaRef,
        metrics: MetricsHandle,
        receiver: mpsc::Receiver<SqlResult<ResultPart>>,
        coordination: AbortOnDropHandle<()>,
    ) -> Self {
        Self { schema, metrics, receiver, part: ResultPart::default(), _coordination: coordination }
    }

    /// Returns the schema of the rows.
    pub fn get_schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    /// Returns a handle to the query's metrics, which outlives the stream.
    pub fn get_metrics_handle(&self) -> MetricsHandle {
        self.metrics.clone()
    }
}

impl Stream for ResultStream {
    type Item = SqlResult<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        while self.part.batches.is_empty() {
            self.part.reservation = None;
            if self.part.is_last {
                return Poll::Ready(None);
            }
            let part = ready!(self.receiver.poll_recv(context));
            match part
                .unwrap_or_else(|| Err(SqlError::internal("the query's coordination stopped")))
            {
                Ok(part) => self.part = part,
                Err(error) => {
                    self.part.is_last = true;
                    return Poll::Ready(Some(Err(error)));
                }
            }
        }
        Poll::Ready(self.part.batches.pop_front().map(Ok))
    }
}

/// The rows that all attempts of a query have sent. It is `None` until a result starts to stream.
pub(super) type SharedSentRows = Arc<Mutex<Option<SentRows>>>;

/// The result of an attempt of the last stage.
pub(super) struct HeldResult {
    schema: SchemaRef,
    first_part: ResultPart,
    /// The batches after `first_part`, unless that is the last.
    remainder: Option<SendableRecordBatchStream>,
}

impl HeldResult {
    /// Runs `plan` until it ends or has produced [`HOLDBACK_SIZE`] bytes.
    pub async fn collect_start(
        environment: Arc<TaskEnvironment>,
        plan: Arc<dyn ExecutionPlan>,
    ) -> SqlResult<Self> {
        let (context, schema) = (environment.build_context(), plan.schema());
        let reservation = MemoryConsumer::new("result").register(context.memory_pool());
        let stream = reset_plan_states(plan)
            .and_then(instantiate_plan)
            .and_then(|plan| execute_stream(plan, context));
        let (mut stream, mut batches) = (stream.map_err(convert_error)?, VecDeque::new());
        let remainder = loop {
            let Some(batch) = stream.try_next().await.map_err(convert_error)? else { break None };
            let size = compute_batch_size(&batch);
            environment.add_output(batch.num_rows(), 0);
            batches.push_back(batch);
            if reservation.size() + size > HOLDBACK_SIZE || reservation.try_grow(size).is_err() {
                break Some(stream);
            }
        };
        Ok(Self {
            schema,
            first_part: ResultPart { batches, is_last: true, reservation: Some(reservation) },
            remainder,
        })
    }

    /// Sends all parts but the last, as fast as the client takes them, and returns the last.
    pub async fn send_parts(
        self,
        environment: Arc<TaskEnvironment>,
        sender: mpsc::Sender<SqlResult<ResultPart>>,
        sent_rows: SharedSentRows,
    ) -> SqlResult<ResultPart> {
        let mut sent_rows = sent_rows.lock_owned().await;
        if self.remainder.is_none() && sent_rows.is_none() {
            return Ok(self.first_part);
        }
        let task_environment = environment.clone();
        let send_parts = async move {
            let output_environment = task_environment.clone();
            let remainder = stream::iter(self.remainder).flatten().map_err(convert_error);
            let mut remainder = remainder
                .inspect_ok(move |batch| output_environment.add_output(batch.num_rows(), 0))
                .boxed();
            let mut part = self.first_part;
            if let Some(sent_rows) = &mut *sent_rows {
                let first_batches = stream::iter(std::mem::take(&mut part.batches)).map(Ok);
                let batches = first_batches.chain(remainder).boxed();
                remainder =
                    sent_rows.select_unsent_rows(batches, self.schema, &task_environment).await?;
            }
            let sent_rows =
                sent_rows.get_or_insert_with(|| SentRows::new(task_environment.get_executor()));
            loop {
                part.batches.iter().try_for_each(|batch| sent_rows.record_rows(batch))?;
                // The receiver is dropped only together with this task.
                let _ = sender.send(Ok(ResultPart { is_last: false, ..part })).await;
                part = ResultPart { is_last: true, ..ResultPart::default() };
                let Some(batch) = remainder.try_next().await? else { return Ok(part) };
                part.batches.push_back(batch);
            }
        };
        environment.run_metered(send_parts).await
    }
}
