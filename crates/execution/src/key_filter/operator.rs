//! The operator that applies the keys of another stage.

use std::fmt;
use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::compute::filter_record_batch;
use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext, async_try_stream};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan};
use futures::TryStreamExt;
use itertools::Itertools;
use rumordb_sql::wrap_error;
use tokio::sync::OnceCell;

use super::{SharedKeySet, attach_to_scans, compute_fingerprints};
use crate::exchange::read_key_set;
use crate::{KeySource, TaskEnvironment};

/// Drops most rows whose key is not among the keys of another stage. It keeps or drops equal keys
/// alike in all tasks.
#[derive(Debug)]
pub struct KeyFilterExec {
    input: Arc<dyn ExecutionPlan>,
    pub(crate) columns: Vec<usize>,
    pub(crate) source: KeySource,
    keys: SharedKeySet,
    is_loaded: Arc<OnceCell<()>>,
}

impl KeyFilterExec {
    /// Returns a filter of `input`, whose key is `columns`.
    pub fn new(input: Arc<dyn ExecutionPlan>, columns: Vec<usize>, source: KeySource) -> Self {
        Self { input, columns, source, keys: Arc::default(), is_loaded: Arc::default() }
    }

    /// Returns a copy for one attempt, which also lets the scan below skip the other rows.
    pub(crate) fn share_keys_with_scan(&self) -> Result<Self> {
        let mut copy = Self::new(self.input.clone(), self.columns.clone(), self.source);
        if let [column] = self.columns[..] {
            copy.input = attach_to_scans(&self.input, column, &copy.keys)?;
        }
        Ok(copy)
    }
}

impl DisplayAs for KeyFilterExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        let schema = self.schema();
        let names = self.columns.iter().map(|&column| schema.field(column).name()).join(", ");
        write!(formatter, "KeyFilterExec: [{names}] among the keys of stage {}", self.source.stage)
    }
}

impl ExecutionPlan for KeyFilterExec {
    define_unary_plan_methods!();

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let copy = Self::new(children.remove(0), self.columns.clone(), self.source);
        Ok(Arc::new(Self { keys: self.keys.clone(), ..copy }))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let environment = TaskEnvironment::from_context(&context)?;
        let (input, columns, source) = (self.input.clone(), self.columns.clone(), self.source);
        let (keys, is_loaded) = (self.keys.clone(), self.is_loaded.clone());
        let batches = async_try_stream(move |mut emitter| async move {
            let load_keys = || async {
                let set = read_key_set(&environment, source).await.map_err(wrap_error)?;
                set.map(|set| keys.get_or_init(|| set));
                Result::<()>::Ok(())
            };
            is_loaded.get_or_try_init(load_keys).await?;
            let mut batches = input.execute(partition, context)?;
            while let Some(mut batch) = batches.try_next().await? {
                if let Some(keys) = keys.get() {
                    let fingerprints = compute_fingerprints(batch.project(&columns)?.columns());
                    let selection = keys.test_keys(&fingerprints.map_err(wrap_error)?);
                    batch = filter_record_batch(&batch, &BooleanArray::from(selection))?;
                }
                emitter.emit(batch).await;
            }
            Ok(())
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
