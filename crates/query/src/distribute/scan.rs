//! Scans of stored tables.

use std::sync::Arc;

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::TableScan;
use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};
use itertools::Itertools;
use rumordb_execution::{ScanPruner, TableScanExec};
use rumordb_fusion::FusedScanNode;
use rumordb_segment::VECTOR_SIZE;
use rumordb_types::{Distribution, TableSchema};

use super::fragment::{Fragment, HashSplit, Location};
use super::{Distributor, PlanningEnvironment};
use crate::estimate::{Estimate, estimate_fused_input};
use crate::stored_table::list_projection;

/// A scan counts as selective only if all rows of a partition would justify this many threads.
const MIN_THREADS_PER_PARTITION: f64 = 2.0;
/// Finding, copying and joining a row costs about as much as scanning this many.
const SCANNED_ROWS_PER_COPIED_ROW: f64 = 8.0;

impl Distributor<'_> {
    /// Scans the partitions of `table` that can hold rows that satisfy the filters of `scan`.
    pub(super) fn scan_table(
        &self,
        table: Arc<TableSchema>,
        scan: &TableScan,
        estimate: &Estimate,
    ) -> Result<Fragment> {
        let schema =
            DFSchema::try_from_qualified_schema(scan.table_name.clone(), &table.to_arrow())?;
        let filters = self.lower_expressions(&scan.filters, &schema)?;
        let projection = list_projection(scan);
        let split = find_stored_split(&table, &projection.iter().copied().map(Some).collect_vec());
        let overlay = self.environment.uncommitted.get(&table.id);
        let selected_row_count = overlay.is_none().then_some(estimate.row_count);
        let work = self.estimate_scan_work(&table, &filters, selected_row_count);
        let mut plan =
            TableScanExec::try_new(table.clone(), projection, filters, work.thread_count)?;
        if let Some(overlay) = overlay {
            plan = plan.with_overlay(overlay.clone());
        }
        Ok(Fragment { split, ..work.build_fragment(&table, Arc::new(plan), estimate) })
    }

    /// Runs the fused `scan` on the partitions of its fact table that can hold a matching row.
    pub(super) fn scan_fused(&self, scan: &FusedScanNode, estimate: &Estimate) -> Result<Fragment> {
        let (table, tables) = (scan.get_table(), self.environment.tables);
        let filters = scan.list_table_filters().cloned().collect_vec();
        let filters = self.lower_expressions(&filters, &DFSchema::try_from(table.to_arrow())?)?;
        let selected_row_count = (scan.can_select_rows() && !filters.is_empty())
            .then(|| estimate_fused_input(scan, tables).row_count);
        let work = self.estimate_scan_work(table, &filters, selected_row_count);
        let plan = scan.build_physical_plan(work.thread_count)?;
        let columns = (0..estimate.columns.len()).map(|index| scan.find_table_column(index));
        let split = find_stored_split(table, &columns.collect_vec());
        let mut fragment = Fragment { split, ..work.build_fragment(table, plan, estimate) };
        fragment.notes.insert(0, scan.describe_scan());
        Ok(fragment)
    }

    /// `selected_row_count` estimates the rows that pass `filters`. It is `None` if each task must
    /// read one partition.
    fn estimate_scan_work(
        &self,
        table: &TableSchema,
        filters: &[Arc<dyn PhysicalExpr>],
        selected_row_count: Option<f64>,
    ) -> ScanWork {
        let (layout, pruner) = (self.environment.layout, ScanPruner::new(table, filters));
        let stored_row_count = self.environment.tables.estimate_table(table).row_count;
        let mut work = ScanWork {
            location: Location::Replicated,
            input_row_count: stored_row_count,
            thread_count: 1,
            is_selective: false,
        };
        match &table.distribution {
            Distribution::Replicated if self.environment.has_backlog => {
                work.location = Location::Tasks(1)
            }
            Distribution::Replicated => {}
            Distribution::Hash(_) => {
                let mut partitions = pruner.find_partitions(table, layout);
                if let Some(partitions) = &mut partitions {
                    if partitions.is_empty() {
                        partitions.push(layout.partitions[0].id);
                    }
                    work.input_row_count *=
                        partitions.len() as f64 / layout.partitions.len() as f64;
                }
                work.location = Location::Partitions(partitions);
                let partition_row_count = stored_row_count / layout.partitions.len() as f64;
                let rows_per_thread = self.environment.thresholds.rows_per_thread;
                work.is_selective = !filters.is_empty()
                    && partition_row_count > MIN_THREADS_PER_PARTITION * rows_per_thread
                    && selected_row_count
                        .is_some_and(|count| self.is_selective(table, &pruner, count));
            }
        }
        if !work.is_selective {
            work.thread_count = self.choose_thread_count(work.input_row_count, &work.location);
        }
        work
    }

    /// Returns whether `pruner` finds the `selected_row_count` rows of `table` at a small cost: because
    /// they are in few vectors of a local partition, or because it can search for their values.
    fn is_selective(
        &self,
        table: &TableSchema,
        pruner: &ScanPruner,
        selected_row_count: f64,
    ) -> bool {
        let PlanningEnvironment { tables, layout, thresholds, .. } = self.environment;
        let segments = tables.sample_segments(table);
        let (mut searched_row_count, mut scanned_row_count) = (0.0, 0.0);
        for segment in &segments {
            let row_count = pruner.select_vectors(segment).len() * VECTOR_SIZE;
            let row_count = row_count.min(segment.get_row_count()) as f64;
            match pruner.find_searchable_column(segment) {
                Some(_) => searched_row_count += row_count,
                None => scanned_row_count += row_count,
            }
        }
        let copied_row_count = selected_row_count / layout.partitions.len() as f64;
        let search_cost = searched_row_count.min(copied_row_count * SCANNED_ROWS_PER_COPIED_ROW);
        !segments.is_empty() && scanned_row_count + search_cost <= thresholds.rows_per_thread
    }
}

/// Where a scan runs, and how much it reads.
struct ScanWork {
    location: Location,
    input_row_count: f64,
    thread_count: usize,
    is_selective: bool,
}

impl ScanWork {
    fn build_fragment(
        self,
        table: &TableSchema,
        plan: Arc<dyn ExecutionPlan>,
        estimate: &Estimate,
    ) -> Fragment {
        let Self { location, input_row_count, is_selective, .. } = self;
        let table_names = match location {
            Location::Replicated => Vec::new(),
            _ => vec![table.name.clone()],
        };
        let notes = Vec::from_iter(is_selective.then(|| "selective scan".to_owned()));
        let fragment = Fragment::new(plan, location, estimate.clone());
        Fragment { table_names, input_row_count, is_selective, notes, ..fragment }
    }
}

/// Returns the split of a scan whose output column `i` repeats the column `sources[i]` of `table`.
fn find_stored_split(table: &TableSchema, sources: &[Option<usize>]) -> Option<HashSplit> {
    let Distribution::Hash(key) = &table.distribution else { return None };
    HashSplit::from_columns(&key.iter().copied().map(Some).collect_vec(), false)?
        .map_columns(sources)
}
