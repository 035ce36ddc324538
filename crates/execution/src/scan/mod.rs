//! The scan of a stored table.
//!
//! The threads of a task share one snapshot. The vectors that min/max bounds and the key index
//! cannot rule out are divided among them.

mod difference;
mod filter;
mod indexing;
mod overlay;
mod pruning;
mod reader;
mod selection;
mod top_rows;
mod work;

use std::fmt;
use std::sync::{Arc, OnceLock};

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext, async_try_stream};
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::execution_plan::{
    Boundedness, EmissionType, SchedulingType, apply_expression_roots,
};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PhysicalExpr, PlanProperties,
};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use itertools::Itertools;
use rumordb_types::{SqlResult, TableSchema};

pub use self::difference::CutDifference;
use self::filter::Filter;
pub(crate) use self::filter::evaluate_predicate;
pub use self::indexing::index_searched_column;
pub(crate) use self::indexing::maintain_indexes;
pub use self::overlay::{EncodedWrites, TableOverlay};
pub use self::pruning::ScanPruner;
use self::pruning::split_vectors;
use self::reader::ScanProgram;
use self::top_rows::TopRows;
pub(crate) use self::top_rows::limit_scan;
use self::work::ScanWork;
use crate::TaskEnvironment;
use crate::batch::wrap_stream;
use crate::key_filter::SharedKeySet;

/// Reads a stored table at the query's cut: the task's partition, or all of a replicated table.
#[derive(Debug)]
pub struct TableScanExec {
    program: Arc<ScanProgram>,
    filters: Vec<Arc<dyn PhysicalExpr>>,
    overlay: Option<Arc<TableOverlay>>,
    top_rows: Option<Arc<TopRows>>,
    properties: Arc<PlanProperties>,
    /// Whichever partition runs first starts it, and any that waits for it drives it.
    work: OnceLock<Shared<BoxFuture<'static, SqlResult<Arc<ScanWork>>>>>,
}

impl TableScanExec {
    /// Returns a scan of the columns with the indices in `projection`, of exactly the rows that
    /// satisfy all `filters`. These refer to the columns of [`TableSchema::to_arrow`]. A filter
    /// raises no error for a row that an earlier one rejects.
    pub fn try_new(
        table: Arc<TableSchema>,
        projection: Vec<usize>,
        filters: Vec<Arc<dyn PhysicalExpr>>,
        partition_count: usize,
    ) -> Result<Self> {
        let schema = table.to_arrow();
        let program = Arc::new(ScanProgram {
            filters: filters
                .iter()
                .map(|filter| Filter::from_predicate(filter, &schema))
                .try_collect()?,
            output_schema: Arc::new(schema.project(&projection)?),
            table,
            projection,
        });
        let properties = PlanProperties::new(
            EquivalenceProperties::new(program.output_schema.clone()),
            Partitioning::UnknownPartitioning(partition_count.max(1)),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        let properties = Arc::new(properties.with_scheduling_type(SchedulingType::Cooperative));
        Ok(Self {
            program,
            filters,
            overlay: None,
            top_rows: None,
            properties,
            work: OnceLock::new(),
        })
    }

    /// Returns this scan with a transaction's own writes applied.
    pub fn with_overlay(self, overlay: Arc<TableOverlay>) -> Self {
        Self { overlay: Some(overlay), ..self }
    }

    /// Returns a copy of this scan that may skip the rows whose output `column` is not among `keys`.
    pub(crate) fn with_key_set(&self, column: usize, keys: SharedKeySet) -> Self {
        let mut program = ScanProgram::clone(&self.program);
        program.filters.insert(0, Filter::from_key_set(program.projection[column], keys));
        self.with_program(Arc::new(program))
    }

    fn with_top_rows(&self, top_rows: TopRows) -> Self {
        Self { top_rows: Some(top_rows.into()), ..self.with_program(self.program.clone()) }
    }

    fn with_program(&self, program: Arc<ScanProgram>) -> Self {
        Self {
            program,
            filters: self.filters.clone(),
            overlay: self.overlay.clone(),
            top_rows: self.top_rows.clone(),
            properties: self.properties.clone(),
            work: OnceLock::new(),
        }
    }

    /// Returns the table.
    pub fn get_table(&self) -> &Arc<TableSchema> {
        &self.program.table
    }

    /// Returns a scan of the same rows with the table columns in `projection`.
    pub fn with_projection(&self, projection: Vec<usize>) -> Result<Self> {
        let partition_count = self.properties.partitioning.partition_count();
        let scan = Self::try_new(
            self.get_table().clone(),
            projection,
            self.filters.clone(),
            partition_count,
        )?;
        Ok(Self { overlay: self.overlay.clone(), ..scan })
    }

    /// Returns the table column of each output column.
    pub fn get_projection(&self) -> &[usize] {
        &self.program.projection
    }

    /// Returns the conditions on the rows.
    pub fn get_filters(&self) -> &[Arc<dyn PhysicalExpr>] {
        &self.filters
    }

    pub(crate) fn get_overlay(&self) -> Option<&Arc<TableOverlay>> {
        self.overlay.as_ref()
    }

    fn divide_work(
        &self,
        environment: Arc<TaskEnvironment>,
    ) -> BoxFuture<'static, SqlResult<Arc<ScanWork>>> {
        let (table, overlay) = (self.get_table().clone(), self.overlay.clone());
        let pruner = Arc::new(ScanPruner::new(&table, &self.filters));
        let filter_columns = self.program.filters.iter().flat_map(|filter| &filter.columns);
        let columns = filter_columns.chain(self.get_projection()).copied().unique().collect_vec();
        let partition_count = self.properties.partitioning.partition_count();
        let top_rows = self.top_rows.clone();
        Box::pin(async move {
            let mut snapshot = match overlay.as_deref() {
                Some(TableOverlay { difference: Some(difference), .. }) => {
                    difference.read_snapshot(&environment, &table).await?
                }
                Some(TableOverlay { staging_cut: Some(cut), .. }) => {
                    environment.read_snapshot_at_cut(&table, cut).await?
                }
                _ => environment.read_snapshot(&table).await?,
            };
            if let Some(overlay) = overlay {
                let layout = &environment.get_read_plan().layout;
                let partition = environment.get_partition().and_then(|id| layout.get_partition(id));
                overlay.apply_writes(&table, partition, &mut snapshot)?;
            }
            if !pruner.exclude_other_keys(&table, &mut snapshot)?
                && let Some(found) = pruner.find_few_rows(&table, &snapshot, &environment).await?
            {
                if top_rows.is_some_and(|top_rows| top_rows.skips_most_rows(&found)) {
                    environment.add_rows_scanned(found.examined_row_count as u64);
                    let ranges = split_vectors(&found.list_vectors(&snapshot), partition_count);
                    return Ok(Arc::new(ScanWork::new(snapshot, ranges)));
                }
                snapshot =
                    found.copy_rows(&table, &columns, &environment).await?.unwrap_or(snapshot);
            }
            let ranges = pruner.split_snapshot(&snapshot, partition_count);
            Ok(Arc::new(ScanWork::new(snapshot, ranges)))
        })
    }
}

impl DisplayAs for TableScanExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        let columns =
            self.program.output_schema.fields().iter().map(|field| field.name()).join(", ");
        write!(formatter, "TableScanExec: table={}, columns=[{columns}]", self.get_table().name)?;
        if !self.filters.is_empty() {
            write!(formatter, ", filters=[{}]", self.filters.iter().join(", "))?;
        }
        Ok(())
    }
}

impl ExecutionPlan for TableScanExec {
    fn name(&self) -> &str {
        Self::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        apply_expression_roots(&self.filters, visit)
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn reset_state(self: Arc<Self>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(self.with_program(self.program.clone())))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let (environment, mut program) =
            (TaskEnvironment::from_context(&context)?, self.program.clone());
        if let Some(filter) = environment.get_split_filter() {
            let filter = Filter::from_split_filter(filter, &program.projection);
            Arc::make_mut(&mut program).filters.push(filter);
        }
        let work = self.work.get_or_init(|| self.divide_work(environment.clone()).shared()).clone();
        let top_rows = self.top_rows.clone();
        let batches = async_try_stream(move |emitter| async move {
            let work = work.await?;
            match top_rows {
                Some(top) => top.run_thread(&work, partition, &program, environment, emitter).await,
                None => work.run_thread(partition, &program, environment, emitter).await,
            }
        });
        Ok(wrap_stream(self.schema(), batches))
    }
}
