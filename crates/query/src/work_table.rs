//! Recursive terms that read their work table more than once.
//!
//! The rewrite of a correlated subquery copies the outer rows, and so the scan of the work table.
//! DataFusion gives the rows of an iteration to only one scan. So the scans are renamed to *copies*,
//! and one operator above the term takes the rows and substitutes them for each copy.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::datasource::provider_as_source;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::work_table::WorkTableExec;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties,
};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rumordb_sql::count_work_table_scans;

type Plan = Arc<dyn ExecutionPlan>;

/// By the name of each copy of one work table: the indexes of its columns.
type Projections = HashMap<String, Vec<usize>>;

/// Returns the physical plan that `create_plan` builds for `plan`, with the copies that it needs.
pub(crate) fn plan_with_work_table_copies(
    plan: &LogicalPlan,
    create_plan: impl FnOnce(&LogicalPlan) -> Result<Plan>,
) -> Result<Plan> {
    let mut copies = HashMap::<String, Projections>::new();
    let renamed = plan.clone().transform_up_with_subqueries(|node| match node {
        LogicalPlan::RecursiveQuery(mut query) if count_work_table_scans(&query) > 1 => {
            let projections = copies.entry(query.name.clone()).or_default();
            let term = Arc::unwrap_or_clone(query.recursive_term);
            query.recursive_term = rename_scans(term, &query.name, projections)?.into();
            Ok(Transformed::yes(LogicalPlan::RecursiveQuery(query)))
        }
        _ => Ok(Transformed::no(node)),
    })?;
    if copies.is_empty() {
        return create_plan(plan);
    }
    let connected = create_plan(&renamed.data)?.transform_up(|operator| {
        let Some(query) = operator.downcast_ref::<RecursiveQueryExec>() else {
            return Ok(Transformed::no(operator));
        };
        let term = query.recursive_term().clone();
        // Each reference to a recursive query is optimized by itself, and can have a single scan.
        let Some(projections) = copies.get(query.name()).filter(|projections| {
            term.exists(|part| Ok(find_projection(part, projections).is_some())).unwrap_or(true)
        }) else {
            return Ok(Transformed::no(operator));
        };
        let work_table = Arc::new(WorkTableExec::new(query.name().into(), query.schema(), None)?);
        let term = CopyWorkTableExec { work_table, term, projections: projections.clone().into() };
        let children = vec![query.static_term().clone(), Arc::new(term)];
        replace_children_if_necessary(operator, children).map(Transformed::yes)
    })?;
    Ok(connected.data)
}

/// Makes the scans of the work table `name` in `term` read copies, and adds those to `projections`.
fn rename_scans(
    term: LogicalPlan,
    name: &str,
    projections: &mut Projections,
) -> Result<LogicalPlan> {
    let renamed = term.transform_up(|node| match node {
        LogicalPlan::TableScan(mut scan) if scan.table_name.table() == name => {
            let schema = scan.source.schema();
            let all_indexes = || (0..schema.fields().len()).collect();
            let projection: Vec<_> = scan.projection.clone().unwrap_or_else(all_indexes);
            let copy_name = format!("{name} {projection:?}");
            scan.source = provider_as_source(Arc::new(CteWorkTable::new(&copy_name, schema)));
            projections.insert(copy_name, projection);
            Ok(Transformed::yes(LogicalPlan::TableScan(scan)))
        }
        _ => Ok(Transformed::no(node)),
    })?;
    Ok(renamed.data)
}

/// Returns the indexes of the columns of `operator`, if that is one of the copies in `projections`.
fn find_projection<'a>(operator: &Plan, projections: &'a Projections) -> Option<&'a [usize]> {
    Some(projections.get(operator.downcast_ref::<WorkTableExec>()?.name())?)
}

/// Returns `term` with scans of `batches` instead of the copies in `projections`.
fn substitute_rows(term: Plan, projections: &Projections, batches: &[RecordBatch]) -> Result<Plan> {
    let substituted = term.transform_up(|operator| {
        let Some(projection) = find_projection(&operator, projections) else {
            return Ok(Transformed::no(operator));
        };
        let project_batch = |batch: &RecordBatch| {
            let columns = projection.iter().map(|&index| batch.column(index).clone()).collect();
            let options = RecordBatchOptions::new()
                .with_row_count(Some(batch.num_rows()))
                .with_match_field_names(false);
            RecordBatch::try_new_with_options(operator.schema(), columns, &options)
        };
        let batches = batches.iter().map(project_batch).try_collect()?;
        let scan: Plan = MemorySourceConfig::try_new_exec(&[batches], operator.schema(), None)?;
        Ok(Transformed::yes(scan))
    })?;
    Ok(substituted.data)
}

/// Runs `term` on the rows of `work_table`.
#[derive(Debug)]
struct CopyWorkTableExec {
    work_table: Plan,
    term: Plan,
    projections: Arc<Projections>,
}

impl DisplayAs for CopyWorkTableExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl ExecutionPlan for CopyWorkTableExec {
    fn name(&self) -> &str {
        Self::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.term.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.work_table, &self.term]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        let (work_table, term) = (children.remove(0), children.remove(0));
        Ok(Arc::new(Self { work_table, term, projections: self.projections.clone() }))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let mut work_rows = self.work_table.execute(0, context.clone())?;
        let (term, projections) = (self.term.clone(), self.projections.clone());
        let rows = stream::once(async move {
            let batches: Vec<_> = work_rows.by_ref().try_collect().await?;
            let rows =
                substitute_rows(term, &projections, &batches)?.execute(partition, context)?;
            // `work_rows` holds the memory reservation of `batches`.
            Result::<_>::Ok(rows.inspect(move |_| {
                let _reservation = &work_rows;
            }))
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows.try_flatten())))
    }
}
