//! Passes the rows of a query to a *sink* on the nodes that compute them, instead of to the coordinator.
//!
//! A sink has side effects, so each of its tasks runs at most once: it is neither hedged, preempted nor
//! retried. If one fails, the query fails with [`RetryReason::InterruptedWrite`].

use std::fmt;
use std::sync::{Arc, OnceLock};

use arrow::array::{BinaryArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema};
use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning,
    PlanProperties,
};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use rumordb_types::{RetryReason, SqlError, SqlResult, SqlState};

use crate::batch::{convert_stream, wrap_stream};
use crate::{ExchangeReadExec, Executor, Placement, Routing, StageGraph, TaskEnvironment};

/// Consumes the rows of one thread of a task as the request describes, and returns a response.
pub type Sink = fn(
    Bytes,
    BoxStream<'static, SqlResult<RecordBatch>>,
    Arc<TaskEnvironment>,
) -> BoxFuture<'static, SqlResult<Bytes>>;

#[derive(Default)]
struct RegisteredSink(OnceLock<Sink>);

impl Executor {
    /// Sets the sink of this node, which must be the same on all nodes.
    pub fn register_sink(&self, sink: Sink) {
        self.get_node_state::<RegisteredSink>().0.get_or_init(|| sink);
    }
}

impl StageGraph {
    /// Returns whether the coordinator only gathers the rows of the other nodes, in any order.
    pub fn accepts_sink(&self) -> bool {
        let [.., producer, last] = &self.stages[..] else { return false };
        let leaf =
            last.plan.downcast_ref::<CooperativeExec>().map_or(&last.plan, |plan| plan.input());
        leaf.downcast_ref::<ExchangeReadExec>()
            .is_some_and(|reader| reader.get_stage() == self.stages.len() - 2)
            && leaf.output_ordering().is_none()
            && matches!(producer.routing, Routing::Gather)
            && producer.placement != Placement::Coordinator
            && producer.combiner.is_none()
            && producer.key_outputs.is_empty()
    }

    /// Passes the rows to the sink with `request`. The result then has one binary column, with the
    /// response of each thread. [`Self::accepts_sink`] must hold.
    pub fn attach_sink(&mut self, request: Bytes) {
        let index = self.stages.len() - 2;
        let sink = Arc::new(SinkExec::new(self.stages[index].plan.clone(), request));
        self.stages[index + 1].plan = Arc::new(ExchangeReadExec::new(index, sink.schema(), 1));
        self.stages[index].plan = sink;
    }
}

/// Returns the error of a query whose sink has lost a task, because of `cause`.
pub(crate) fn build_interruption_error(cause: Option<&SqlError>) -> SqlError {
    let error = cause.cloned().unwrap_or_else(|| {
        SqlError::new(SqlState::DATA_UNAVAILABLE, "a node that writes its rows is unreachable")
    });
    let message = format!("the statement was interrupted, and has changed nothing: {error}");
    SqlError { message, ..error }.with_retry_reason(RetryReason::InterruptedWrite)
}

/// The root of a stage with a sink.
#[derive(Debug)]
pub(crate) struct SinkExec {
    input: Arc<dyn ExecutionPlan>,
    pub request: Bytes,
    properties: Arc<PlanProperties>,
}

impl SinkExec {
    pub fn new(input: Arc<dyn ExecutionPlan>, request: Bytes) -> Self {
        let schema = Schema::new(vec![Field::new("response", DataType::Binary, false)]);
        let properties = PlanProperties::new(
            EquivalenceProperties::new(schema.into()),
            Partitioning::UnknownPartitioning(input.output_partitioning().partition_count()),
            EmissionType::Final,
            Boundedness::Bounded,
        );
        Self { input, request, properties: properties.into() }
    }
}

impl DisplayAs for SinkExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl ExecutionPlan for SinkExec {
    define_unary_plan_methods!(properties);

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self::new(children.remove(0), self.request.clone())))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let environment = TaskEnvironment::from_context(&context)?;
        let sink = environment.get_executor().get_node_state::<RegisteredSink>().0.get().copied();
        let sink = sink.ok_or_else(|| internal_datafusion_err!("the node has no sink"))?;
        let (input, request, schema) = (self.input.clone(), self.request.clone(), self.schema());
        let response = async move {
            let batches = convert_stream(input.execute(partition, context))?;
            let response = sink(request, batches, environment).await?;
            let column = Arc::new(BinaryArray::from_iter_values([response]));
            Ok(RecordBatch::try_new(schema, vec![column])?)
        };
        Ok(wrap_stream(self.schema(), stream::once(response)))
    }
}
