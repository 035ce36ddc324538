//! Reads the build side, and runs the probe side against it.
//!
//! If the build side does not fit in memory, both sides are spilled in parts by the hash of their
//! keys, and the parts are joined one after another in the same way.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use datafusion::execution::async_try_stream;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rumordb_types::SqlResult;

use super::probe::IndexedRows;
use super::table::BYTES_PER_ROW;
use super::{BUILD, JoinProgram, PROBE};
use crate::TaskEnvironment;
use crate::batch::{BatchBuffer, BatchEmitter, BatchStream, emit_stream};
use crate::exchange::SpilledRows;

/// A join, or the join of one spilled part.
#[derive(Clone)]
pub struct JoinContext {
    pub program: Arc<JoinProgram>,
    pub environment: Arc<TaskEnvironment>,
    pub spill_depth: u32,
}

/// The build side, which one or more streams of the probe side share.
pub struct BuildSide {
    context: JoinContext,
    pub rows: BuildRows,
    unfinished_probe_count: AtomicUsize,
}

pub enum BuildRows {
    Indexed(Box<IndexedRows>),
    Spilled { build_rows: Arc<SpilledRows>, probe_rows: Mutex<Vec<Arc<SpilledRows>>> },
}

impl JoinContext {
    /// Reads `batches` as the build side for `probe_count` streams.
    pub async fn read_build_side(
        self,
        batches: BatchStream,
        probe_count: usize,
    ) -> SqlResult<Arc<BuildSide>> {
        let rows = self.collect_rows(batches).await?;
        Ok(Arc::new(BuildSide { context: self, rows, unfinished_probe_count: probe_count.into() }))
    }

    async fn collect_rows(&self, mut input: BatchStream) -> SqlResult<BuildRows> {
        let can_spill =
            self.spill_depth < SpilledRows::MAX_DEPTH && !self.program.keys[BUILD].is_empty();
        let consumer = MemoryConsumer::new("hash join").with_can_spill(can_spill);
        let mut buffer = BatchBuffer::new(consumer.register(self.environment.get_memory_pool()));
        while let Some(batch) = input.try_next().await? {
            let growth = buffer.push_batch(batch, BYTES_PER_ROW);
            if can_spill && growth.is_err() {
                let build_rows = self.spill_rows(BUILD, buffer.into_stream().chain(input).boxed());
                return Ok(BuildRows::Spilled {
                    build_rows: build_rows.await?,
                    probe_rows: Mutex::default(),
                });
            }
            growth?;
        }
        let rows = buffer.concatenate_batches(&self.program.input_schemas[BUILD])?;
        IndexedRows::build(&self.program, rows, buffer.reservation)
            .map(Box::new)
            .map(BuildRows::Indexed)
    }

    async fn spill_rows(
        &self,
        side: usize,
        mut batches: BatchStream,
    ) -> SqlResult<Arc<SpilledRows>> {
        let schema = self.program.input_schemas[side].clone();
        let mut spilled_rows = SpilledRows::new(&self.environment, schema, self.spill_depth);
        while let Some(batch) = batches.try_next().await? {
            spilled_rows.append_rows(&batch, &self.program.compute_fingerprints(side, &batch)?)?;
        }
        Ok(spilled_rows.into())
    }
}

impl BuildSide {
    /// Returns the output for `batches`, one stream of the probe side. The stream that ends last also
    /// has the output that depends on all of them.
    pub fn join_stream(self: Arc<Self>, batches: BatchStream) -> BatchStream {
        async_try_stream(
            move |mut emitter| async move { self.emit_output(batches, &mut emitter).await },
        )
        .boxed()
    }

    async fn emit_output(
        &self,
        mut batches: BatchStream,
        emitter: &mut BatchEmitter,
    ) -> SqlResult<()> {
        let (context, program) = (&self.context, &*self.context.program);
        let finish_probe = || self.unfinished_probe_count.fetch_sub(1, Ordering::AcqRel) == 1;
        match &self.rows {
            BuildRows::Indexed(rows) => {
                if rows.get_row_count() == 0 && program.needs_probe_match() {
                    return Ok(());
                }
                while let Some(batch) = batches.try_next().await? {
                    rows.join_batch(program, &batch, emitter).await?;
                }
                if finish_probe() {
                    rows.emit_build_rows(program, emitter).await?;
                }
            }
            BuildRows::Spilled { build_rows, probe_rows } => {
                let spilled_rows = context.spill_rows(PROBE, batches).await?;
                probe_rows.lock().push(spilled_rows);
                // Rows that all fell into one part have one key, which no further division separates.
                let spill_depth = if build_rows.count_used_parts() > 1 {
                    context.spill_depth + 1
                } else {
                    SpilledRows::MAX_DEPTH
                };
                for part in 0..if finish_probe() { SpilledRows::PART_COUNT } else { 0 } {
                    let context = JoinContext { spill_depth, ..context.clone() };
                    let build_side =
                        context.read_build_side(build_rows.clone().read_part(part), 1).await?;
                    let streams = Vec::from_iter(
                        probe_rows.lock().iter().map(|rows| rows.clone().read_part(part)),
                    );
                    let output = build_side.join_stream(stream::select_all(streams).boxed());
                    emit_stream(output, emitter).await?;
                }
            }
        }
        Ok(())
    }
}
