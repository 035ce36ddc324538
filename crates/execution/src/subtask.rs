//! Runs a part of a task on another replica of its partition.
//!
//! The rows return to the task, which emits them as its own. So the scheduler still sees one attempt
//! with one output (I7).

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::physical_plan::ExecutionPlan;
use rumordb_types::{NodeId, SqlError, SqlResult, SqlState};
use tokio_util::task::AbortOnDropHandle;

use crate::TaskEnvironment;
use crate::exchange::decode_batch;
use crate::runtime::convert_join_error;
use crate::scheduler::AttemptFailure;
use crate::task::{
    Fragment, StageRequest, TaskAssignment, TaskKind, TaskRequest, call_task_service,
    encode_read_plan, run_request,
};

impl TaskEnvironment {
    /// Returns whether the planner expects so few output rows that relays merge them.
    pub fn has_combiner(&self) -> bool {
        self.assignment.kind == TaskKind::Combined
    }

    /// Returns whether this is a subtask whose task, on another node, can also do the work itself.
    pub fn is_remote_subtask(&self) -> bool {
        self.assignment.kind == TaskKind::RemoteSubtask
    }

    /// Runs `plan`, which reads no exchange, on the task's partition at `node`, and returns its rows.
    /// If it hedges the same subtask on `hedged_node`, it waits until `node` is idle or that node is
    /// silent. Dropping the future cancels it.
    pub async fn run_subtask(
        &self,
        node: NodeId,
        hedged_node: Option<NodeId>,
        plan: Arc<dyn ExecutionPlan>,
    ) -> SqlResult<Vec<RecordBatch>> {
        let (executor, schema) = (self.get_executor().clone(), plan.schema());
        let stage = StageRequest {
            read_plan: encode_read_plan(&executor, self.get_read_plan()),
            deadline: self.get_read_plan().deadline,
            fragment: executor.codec.encode_fragment(&Fragment::with_inline_output(plan))?,
        };
        let (inputs, key_inputs) = Default::default();
        let is_local = node == executor.get_node_id();
        let kind = if is_local { TaskKind::Ordinary } else { TaskKind::RemoteSubtask };
        let partitions = self.assignment.partitions.clone();
        let assignment = TaskAssignment {
            partitions,
            kind,
            hedged_node,
            short_straggler: None,
            inputs,
            key_inputs,
            ..self.assignment
        };
        let request = TaskRequest { assignment, stage };
        let reply = match is_local {
            // A hedge that waited on the query threads would keep its own query from being idle.
            true => {
                let run = executor.network_runtime.clone().spawn(run_request(executor, request));
                AbortOnDropHandle::new(run).await.map_err(convert_join_error)?
            }
            false => call_task_service(executor, node, request).await,
        };
        self.add_node_metrics(reply.report.nodes);
        let output = reply.outcome.map_err(|failure| match failure {
            AttemptFailure::Fatal(error) | AttemptFailure::Refused(error) => error,
            AttemptFailure::Unreachable | AttemptFailure::InputLost(_) => {
                SqlError::new(SqlState::DATA_UNAVAILABLE, format!("node {node} did not answer"))
            }
        })?;
        let chunks = output.inline_shares.iter().flatten();
        chunks.map(|chunk| decode_batch(&chunk.bytes, &schema)).collect()
    }
}
