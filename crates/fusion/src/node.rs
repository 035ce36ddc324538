//! The logical leaf.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use datafusion::common::{DFSchemaRef, Result};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};
use datafusion::physical_plan::ExecutionPlan;
use itertools::Itertools;
use rumordb_types::TableSchema;

use crate::physical::FusedScanExec;
use crate::specification::{LookupKind, LookupMethod, Reduction, ScanSpecification, Step};

/// The logical leaf that runs once per partition of its fact table.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FusedScanNode {
    pub(crate) specification: Arc<ScanSpecification>,
    pub(crate) schema: DFSchemaRef,
    pub(crate) row_estimate: u64,
    /// For the leading columns.
    pub(crate) distinct_estimates: Vec<u64>,
}

impl FusedScanNode {
    /// Returns the leaf that `plan` is, if it is one.
    pub fn from_plan(plan: &LogicalPlan) -> Option<&Self> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref()
    }

    /// Returns the fact table, which is hash-split.
    pub fn get_table(&self) -> &Arc<TableSchema> {
        &self.specification.table
    }

    /// Returns the estimated number of output rows of all partitions together.
    pub fn get_row_estimate(&self) -> f64 {
        self.row_estimate as f64
    }

    /// Returns the estimated distinct count of the output column with `index`, unless it is an aggregate.
    pub fn get_distinct_estimate(&self, index: usize) -> Option<f64> {
        self.distinct_estimates.get(index).map(|&count| count as f64)
    }

    /// Returns whether the leaf has reduced its rows so far that a further combiner in the same task
    /// would not pay.
    pub fn is_combined(&self) -> bool {
        self.specification.reduction != Reduction::None
    }

    /// Returns the index of the fact table's column that the output column with `index` repeats.
    pub fn find_table_column(&self, index: usize) -> Option<usize> {
        let column = self.specification.outputs.get(index)?.0.try_as_col()?;
        self.get_table().find_column_by_name(&column.name).filter(|_| column.relation.is_none())
    }

    /// Returns the conditions that read only the fact table, whose columns they do not qualify.
    pub fn list_table_filters(&self) -> impl Iterator<Item = &Expr> {
        let filters = self.specification.steps.iter().filter_map(|step| match step {
            Step::Filter(filter) => Some(&filter.0),
            Step::Lookup(_) => None,
        });
        filters.filter(|filter| filter.column_refs().iter().all(|column| column.relation.is_none()))
    }

    /// Returns whether a task can read few rows of several partitions.
    pub fn can_select_rows(&self) -> bool {
        self.specification.can_select_rows()
    }

    /// Returns one line for `EXPLAIN`.
    pub fn describe_scan(&self) -> String {
        self.specification.to_string()
    }

    /// Builds the physical leaf, with `thread_count` output partitions.
    pub fn build_physical_plan(&self, thread_count: usize) -> Result<Arc<dyn ExecutionPlan>> {
        let (specification, schema) =
            (Arc::clone(&self.specification), Arc::clone(self.schema.inner()));
        let mut scan = FusedScanExec::new(specification, schema, thread_count);
        let key_counts = self.distinct_estimates.iter().map(|&count| count.max(1));
        scan.group_estimate = key_counts.fold(1, u64::saturating_mul).min(self.row_estimate);
        Ok(Arc::new(scan))
    }

    pub(crate) fn into_plan(self) -> LogicalPlan {
        LogicalPlan::Extension(Extension { node: Arc::new(self) })
    }
}

impl PartialOrd for FusedScanNode {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        (self == other).then_some(Ordering::Equal)
    }
}

impl UserDefinedLogicalNodeCore for FusedScanNode {
    fn name(&self) -> &str {
        "FusedScan"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        Vec::new()
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "FusedScan: {}", self.specification)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, _: Vec<LogicalPlan>) -> Result<Self> {
        Ok(self.clone())
    }
}

impl fmt::Display for ScanSpecification {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "fused scan of {}", self.table.name)?;
        for step in &self.steps {
            let lookup = match step {
                Step::Filter(filter) => {
                    write!(formatter, ", filter {}", filter.0.schema_name())?;
                    continue;
                }
                Step::Lookup(lookup) => lookup,
            };
            let kind = match lookup.kind {
                LookupKind::Inner => "",
                LookupKind::LeftOuter => "left outer ",
                LookupKind::Anti => "anti ",
            };
            let method = match lookup.method {
                LookupMethod::SendKeys => "semi-join",
                LookupMethod::FetchRows => "broadcast join",
                LookupMethod::FetchKeySet => "semi-join by distinct keys",
            };
            let keys = lookup.keys.iter().map(|key| key.0.schema_name()).join(", ");
            write!(formatter, ", {kind}{method} with {} on ({keys})", lookup.dimension.table.name)?;
        }
        formatter.write_str(match self.reduction {
            Reduction::None => "",
            Reduction::Aggregates(_) => ", combiner",
            Reduction::DistinctSets { .. } => ", combiner of distinct values",
        })
    }
}
