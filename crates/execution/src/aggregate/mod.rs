//! The operator for every phase of a grouped `count`, `sum`, `min` or `max` of exact values, and for
//! the later phases of a sum of floats.
//!
//! If the groups exceed their memory, a phase that is not the final one emits them and starts anew.
//! The final phase spills them in parts by the hash of their keys, and later merges one part after
//! another in the same way.

mod groups;
mod program;
mod text_extremes;

use std::future::ready;
use std::sync::Arc;

use datafusion::execution::async_try_stream;
use datafusion::physical_plan::ExecutionPlan;
use futures::{StreamExt, TryStreamExt, stream};
use rumordb_kernels::map_values;
use rumordb_sql::convert_error;
use rumordb_types::SqlResult;

use self::groups::GroupState;
use self::program::{AggregateProgram, Phase};
pub use self::text_extremes::replace_text_extremes;
use crate::batch::{BatchEmitter, BatchStream, emit_stream};
use crate::exchange::SpilledRows;
use crate::operators::{Operator, OperatorInput};
use crate::runtime::TimeSlice;
use crate::{TaskEnvironment, hash_keys};

/// Returns the equivalent of `plan`, if it is an aggregate that the kernels can compute.
pub fn convert_plan(plan: &Arc<dyn ExecutionPlan>) -> Option<Operator> {
    let program = Arc::new(AggregateProgram::from_plan(plan.downcast_ref()?)?);
    let plan = plan.clone();
    Some(Arc::new(move |input| {
        let environment = TaskEnvironment::from_context(&input.context).map_err(convert_error)?;
        let aggregation = Aggregation { program: program.clone(), environment, spill_depth: 0 };
        Ok(stream::once(aggregation.read_input(plan.clone(), input)).try_flatten().boxed())
    }))
}

/// An aggregate, or the merge of one spilled part.
struct Aggregation {
    program: Arc<AggregateProgram>,
    environment: Arc<TaskEnvironment>,
    spill_depth: u32,
}

impl Aggregation {
    /// Returns the output for `input`. Without any row, DataFusion's `plan` computes that, which is one
    /// group for each empty grouping set.
    async fn read_input(
        self,
        plan: Arc<dyn ExecutionPlan>,
        input: OperatorInput,
    ) -> SqlResult<BatchStream> {
        let mut batches = input.read_batches()?.try_filter(|batch| ready(batch.num_rows() > 0));
        match batches.try_next().await? {
            Some(batch) => {
                Ok(self.aggregate_stream(stream::iter([Ok(batch)]).chain(batches).boxed()))
            }
            None => input.run_fallback(plan, stream::empty().boxed()),
        }
    }

    fn aggregate_stream(self, input: BatchStream) -> BatchStream {
        async_try_stream(
            move |mut emitter| async move { self.emit_output(input, &mut emitter).await },
        )
        .boxed()
    }

    async fn emit_output(
        &self,
        mut input: BatchStream,
        emitter: &mut BatchEmitter,
    ) -> SqlResult<()> {
        let Self { program, environment, spill_depth } = self;
        let create_state = || GroupState::new(program.clone(), environment);
        let (mut state, mut spilled_rows) = (create_state()?, None);
        while let Some(batch) = input.try_next().await? {
            let (key_sets, arguments) = program.evaluate_rows(&batch)?;
            for keys in key_sets {
                state.add_rows(keys, &arguments, emitter).await?;
            }
            let is_nearly_full = environment.get_executor().admission.is_process_nearly_full();
            if state.reserve_memory(is_nearly_full) || *spill_depth == SpilledRows::MAX_DEPTH {
                continue;
            }
            let full_state = std::mem::replace(&mut state, create_state()?);
            if program.phase == Phase::Final && spilled_rows.is_none() {
                spilled_rows =
                    Some(SpilledRows::new(environment, program.schema.clone(), *spill_depth));
            }
            self.write_groups(full_state, spilled_rows.as_mut(), emitter).await?;
        }
        drop(input);
        self.write_groups(state, spilled_rows.as_mut(), emitter).await?;
        let Some(spilled_rows) = spilled_rows.map(Arc::new) else { return Ok(()) };
        for part in 0..SpilledRows::PART_COUNT {
            let (program, environment) =
                (program.build_merge_program().into(), environment.clone());
            let merge = Self { program, environment, spill_depth: spill_depth + 1 };
            emit_stream(merge.aggregate_stream(spilled_rows.clone().read_part(part)), emitter)
                .await?;
        }
        Ok(())
    }

    /// Moves the groups of `state` to `spilled_rows` if given, and otherwise to `emitter`.
    async fn write_groups(
        &self,
        state: GroupState,
        mut spilled_rows: Option<&mut SpilledRows>,
        emitter: &mut BatchEmitter,
    ) -> SqlResult<()> {
        let (key_count, mut time_slice) = (self.program.list_key_types().len(), TimeSlice::start());
        for batch in state.into_batches()? {
            let batch = batch?;
            let Some(spilled_rows) = &mut spilled_rows else {
                emitter.emit(batch).await;
                continue;
            };
            let hashes = hash_keys(&batch.columns()[..key_count])?;
            spilled_rows.append_rows(&batch, &map_values(&hashes, |hash| hash as i64))?;
            time_slice.yield_if_expired().await;
        }
        Ok(())
    }
}
