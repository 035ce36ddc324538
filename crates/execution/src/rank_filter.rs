//! Drops the rows that cannot be among the first of their window partition, before they are sorted.
//!
//! The operator buffers its input, and records the `limit` lowest sort keys of each window partition.
//! It then emits the rows whose key is at most the last of those. It may keep further rows, so it
//! compares only a prefix of each key, and starts anew when it lacks memory.

use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Schema;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext, async_try_stream};
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupClustering;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties,
};
use futures::TryStreamExt;
use itertools::Itertools;
use rumordb_sql::{KeyPrefix, encode_key_prefixes, wrap_error};

use crate::runtime::yield_periodically;

/// The most bytes that one thread buffers.
const MAX_BUFFER_SIZE: usize = 256 << 20;

/// Keeps at least the rows whose `rank`, or `dense_rank` if `is_dense`, is at most `limit`.
#[derive(Clone, Debug)]
pub struct RankFilterExec {
    /// Each of its partitions is filtered by itself.
    pub input: Arc<dyn ExecutionPlan>,
    /// The keys of `PARTITION BY`.
    pub partition_keys: Vec<Arc<dyn PhysicalExpr>>,
    /// The keys of `ORDER BY`.
    pub ordering: LexOrdering,
    /// The highest rank.
    pub limit: std::num::NonZeroU16,
    /// Whether equal sort keys count once.
    pub is_dense: bool,
}

impl DisplayAs for RankFilterExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        let keys = self.partition_keys.iter().join(", ");
        write!(
            formatter,
            "RankFilterExec: first {} of each [{keys}] by [{}]",
            self.limit, self.ordering
        )
    }
}

impl ExecutionPlan for RankFilterExec {
    fn name(&self) -> &str {
        Self::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self { input: children.remove(0), ..Self::clone(&self) }))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let operator = self.clone();
        let reservation = MemoryConsumer::new("rank filter").register(context.memory_pool());
        let mut input = self.input.execute(partition, context)?;
        let batches = async_try_stream(move |mut emitter| async move {
            let mut is_exhausted = false;
            while !is_exhausted {
                let mut buffer = RankBuffer::new(&operator)?;
                loop {
                    let batch = input.try_next().await?;
                    is_exhausted = batch.is_none();
                    let Some(batch) = batch else { break };
                    let size = buffer.add_batch(&operator, batch)?;
                    // The reservation leaves as much again for the operators that get the rows.
                    if size > MAX_BUFFER_SIZE || reservation.try_resize(2 * size).is_err() {
                        break;
                    }
                }
                reservation.resize(reservation.size() / 2);
                for batch in buffer.into_batches(&operator) {
                    emitter.emit(batch?).await;
                }
                reservation.free();
            }
            Ok(())
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), yield_periodically(batches))))
    }
}

struct RankBuffer {
    /// Numbers the window partitions. `None` if there is only one.
    partitions: Option<Box<dyn GroupValues>>,
    /// For each window partition, its `limit` lowest keys in ascending order.
    lowest_keys: Vec<KeyPrefix>,
    /// The rows that qualified on arrival, each with its window partition and its key.
    batches: Vec<(RecordBatch, Vec<(usize, KeyPrefix)>)>,
    batch_byte_count: usize,
}

impl RankBuffer {
    fn new(operator: &RankFilterExec) -> Result<Self> {
        let schema = operator.schema();
        let fields: Vec<_> =
            operator.partition_keys.iter().map(|key| key.return_field(&schema)).try_collect()?;
        let partitions = (!fields.is_empty())
            .then(|| new_group_values(Schema::new(fields).into(), &GroupClustering::None))
            .transpose()?;
        Ok(Self { partitions, lowest_keys: Vec::new(), batches: Vec::new(), batch_byte_count: 0 })
    }

    /// Returns the new size of the buffer.
    fn add_batch(&mut self, operator: &RankFilterExec, batch: RecordBatch) -> Result<usize> {
        let (limit, mut ids) = (usize::from(operator.limit.get()), vec![0; batch.num_rows()]);
        if let Some(partitions) = &mut self.partitions {
            let keys = operator
                .partition_keys
                .iter()
                .map(|key| key.evaluate(&batch)?.into_array(batch.num_rows()));
            partitions.intern(&keys.collect::<Result<Vec<ArrayRef>>>()?, &mut ids)?;
        }
        let partition_count = self.partitions.as_ref().map_or(1, |partitions| partitions.len());
        self.lowest_keys.resize(partition_count * limit, [u64::MAX; _]);
        let columns: Vec<_> = operator
            .ordering
            .iter()
            .map(|key| key.evaluate_to_sort_column(&batch))
            .try_collect()?;
        let mut rows = Vec::new();
        let add_row = |(id, key): (usize, KeyPrefix)| {
            let lowest = &mut self.lowest_keys[id * limit..][..limit];
            if key > lowest[limit - 1] {
                return false;
            }
            let index = lowest.partition_point(|other| *other < key);
            if !operator.is_dense || lowest[index] != key {
                lowest.copy_within(index..limit - 1, index + 1);
                lowest[index] = key;
            }
            rows.push((id, key));
            true
        };
        let selection = ids
            .into_iter()
            .zip(encode_key_prefixes(&columns).map_err(wrap_error)?)
            .map(add_row)
            .collect_vec();
        let batch = filter_record_batch(&batch, &selection.into())?;
        self.batch_byte_count += batch.get_array_memory_size() + size_of_val(&rows[..]);
        self.batches.push((batch, rows));
        let partition_size = self.partitions.as_ref().map_or(0, |partitions| partitions.size());
        Ok(self.batch_byte_count + size_of_val(&self.lowest_keys[..]) + partition_size)
    }

    fn into_batches(
        self,
        operator: &RankFilterExec,
    ) -> impl Iterator<Item = Result<RecordBatch>> + use<> {
        let (limit, lowest_keys) = (usize::from(operator.limit.get()), self.lowest_keys);
        let filter_batch = move |(batch, rows): (RecordBatch, Vec<(usize, KeyPrefix)>)| {
            let selection = rows.iter().map(|(id, key)| *key <= lowest_keys[(id + 1) * limit - 1]);
            Ok(filter_record_batch(&batch, &BooleanArray::from(selection.collect_vec()))?)
        };
        self.batches.into_iter().map(filter_batch).filter_ok(|batch| batch.num_rows() > 0)
    }
}
