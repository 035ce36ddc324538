//! The translation of a subtree of scans, filters, projections and joins to the steps of one scan.

use std::sync::Arc;

use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, TableScan};
use datafusion_proto::bytes::Serializeable;
use rumordb_kernels::PartialAggregator;

use super::Rewriter;
use super::pushdown::move_expressions_to_owners;
use crate::FusedScanNode;
use crate::specification::{Dimension, Expression, Reduction, ScanSpecification, Step};

/// A fused scan decodes whole vectors, which would take over 16 MiB of longer values.
const MAX_MEAN_VALUE_BYTES: f64 = 4096.0;

/// The highest number of nodes of an expression. Inlining nested projections can grow exponentially.
const MAX_EXPRESSION_SIZE: usize = 2000;

/// A subtree in the form of a scan.
#[derive(Clone)]
pub(super) struct Pipeline {
    /// The table and the steps.
    pub scan: ScanSpecification,
    /// The value of each column of the subtree, over the input columns of `scan`.
    pub columns: Vec<Expr>,
    /// The estimated number of rows before the first lookup.
    pub filtered_row_count: f64,
    /// The same before all filters.
    pub stored_row_count: f64,
    /// For each lookup of an inner join: its dimension's subtree, and that subtree's primary key.
    pub inner_dimensions: Vec<Option<(Arc<LogicalPlan>, Vec<Expr>)>>,
}

impl Rewriter<'_> {
    pub(super) fn extract_pipeline(&self, plan: &LogicalPlan) -> Option<Pipeline> {
        let mut pipeline = match plan {
            LogicalPlan::TableScan(scan) => self.extract_scan(scan)?,
            LogicalPlan::SubqueryAlias(alias) => return self.extract_pipeline(&alias.input),
            LogicalPlan::Join(join) => return self.extract_join(join),
            LogicalPlan::Projection(projection) => {
                let pipeline = self.extract_pipeline(&projection.input)?;
                let columns = pipeline.inline_all(&projection.expr, projection.input.schema())?;
                return Some(Pipeline { columns, ..pipeline });
            }
            LogicalPlan::Filter(filter) => {
                let mut pipeline = self.extract_pipeline(&filter.input)?;
                pipeline.add_filter(&inline_columns(
                    &filter.predicate,
                    filter.input.schema(),
                    &pipeline.columns,
                )?);
                pipeline
            }
            _ => return Pipeline::from_leaf(FusedScanNode::from_plan(plan)?),
        };
        if !pipeline.has_lookup() {
            pipeline.filtered_row_count = self.context.estimate_row_count(plan);
        }
        Some(pipeline)
    }

    fn extract_scan(&self, scan: &TableScan) -> Option<Pipeline> {
        let table =
            self.context.get_table_schema(scan).filter(|_| scan.fetch.or(scan.skip).is_none())?;
        let filter_columns = Vec::from_iter(scan.filters.iter().flat_map(Expr::column_refs));
        let reads_long_values = table.columns.iter().enumerate().any(|(index, column)| {
            (scan.projected_schema.has_column_with_unqualified_name(&column.name)
                || filter_columns.iter().any(|read| read.name == column.name))
                && self.context.estimate_stored_values(&table, index).1 > MAX_MEAN_VALUE_BYTES
                && column.column_type.to_arrow().primitive_width().is_none()
        });
        if reads_long_values {
            return None;
        }
        let list_columns = |schema: &DFSchema| -> Vec<Expr> {
            schema
                .fields()
                .iter()
                .map(|field| Column::new_unqualified(field.name()).into())
                .collect()
        };
        let table_schema =
            DFSchema::try_from_qualified_schema(scan.table_name.clone(), &table.to_arrow()).ok()?;
        let all_rows = LogicalPlan::TableScan(TableScan { filters: Vec::new(), ..scan.clone() });
        let mut pipeline = Pipeline {
            scan: ScanSpecification {
                partial_aggregates: self.options.partial_aggregates,
                ..ScanSpecification::new(table)
            },
            columns: list_columns(&scan.projected_schema),
            filtered_row_count: 0.0,
            stored_row_count: self.context.estimate_row_count(&all_rows),
            inner_dimensions: Vec::new(),
        };
        for filter in &scan.filters {
            pipeline.add_filter(&inline_columns(
                filter,
                &table_schema,
                &list_columns(&table_schema),
            )?);
        }
        Some(pipeline)
    }
}

impl Pipeline {
    /// Reopens the `leaf` of an earlier rewrite, unless it has a reduction.
    fn from_leaf(leaf: &FusedScanNode) -> Option<Self> {
        let mut scan =
            (!leaf.is_combined()).then(|| ScanSpecification::clone(&leaf.specification))?;
        Some(Self {
            columns: scan.outputs.drain(..).map(|output| output.0).collect(),
            filtered_row_count: leaf.get_row_estimate(),
            stored_row_count: leaf.get_row_estimate(),
            inner_dimensions: vec![None; scan.list_lookups().count()],
            scan,
        })
    }

    pub fn has_lookup(&self) -> bool {
        !self.inner_dimensions.is_empty()
    }

    pub fn add_filter(&mut self, predicate: &Expr) {
        for conjunct in split_conjunction(predicate) {
            let step = Step::Filter(Expression(conjunct.clone()));
            if !self.scan.steps.contains(&step) {
                self.scan.steps.push(step);
            }
        }
    }

    /// Translates `expressions` over `schema`, which is that of the subtree.
    pub fn inline_all<'a>(
        &self,
        expressions: impl IntoIterator<Item = &'a Expr>,
        schema: &DFSchema,
    ) -> Option<Vec<Expr>> {
        expressions
            .into_iter()
            .map(|expression| inline_columns(expression, schema, &self.columns))
            .collect()
    }

    pub fn find_type(&self, expression: &Expr) -> Option<DataType> {
        expression.get_type(&self.scan.build_input_schema().ok()?).ok()
    }

    pub fn can_group_by(&self, keys: &[Expr]) -> bool {
        keys.len() <= PartialAggregator::MAX_KEY_COUNT
            && keys.iter().all(|key| self.can_intern(key))
    }

    pub fn can_intern(&self, expression: &Expr) -> bool {
        self.find_type(expression).is_some_and(|data_type| can_intern_type(&data_type))
    }

    /// Returns the rows of this pipeline, which must have no lookup, by their primary key.
    pub fn build_dimension(self) -> Option<Dimension> {
        self.columns.iter().all(|column| self.can_intern(column)).then_some(())?;
        let filters = self.scan.steps.into_iter().filter_map(|step| match step {
            Step::Filter(filter) => Some(filter),
            Step::Lookup(_) => None,
        });
        let outputs = self.columns.into_iter().map(Expression).collect();
        Some(Dimension { filters: filters.collect(), outputs, ..Dimension::new(self.scan.table) })
    }

    pub fn finish_scan(
        self,
        outputs: Vec<Expr>,
        reduction: Reduction,
    ) -> Result<Arc<ScanSpecification>> {
        let outputs = outputs.into_iter().map(Expression).collect();
        move_expressions_to_owners(ScanSpecification { outputs, reduction, ..self.scan })
            .map(Arc::new)
    }
}

/// Replaces each column of `schema` in `expression` by its element of `columns`. Returns `None` if
/// the result cannot be sent to other nodes, or evaluated there any number of times.
pub(super) fn inline_columns(
    expression: &Expr,
    schema: &DFSchema,
    columns: &[Expr],
) -> Option<Expr> {
    let replace_part = |part| match part {
        Expr::Column(column) => {
            Ok(Transformed::yes(columns[schema.index_of_column(&column)?].clone()))
        }
        Expr::Alias(alias) => Ok(Transformed::yes(*alias.expr)),
        other => Ok(Transformed::no(other)),
    };
    let inlined = expression.clone().transform_up(replace_part).data().ok()?;
    let mut size = 0;
    let is_unsupported = |part: &Expr| {
        size += 1;
        Ok(size > MAX_EXPRESSION_SIZE || part.is_volatile_node() || !is_row_expression(part))
    };
    let is_supported = !inlined.exists(is_unsupported).ok()?;
    (is_supported && inlined.to_bytes().is_ok()).then_some(inlined)
}

pub(super) fn can_intern_type(data_type: &DataType) -> bool {
    let is_flat = !data_type.is_nested() && !matches!(data_type, DataType::Dictionary(..));
    is_flat && RowConverter::supports_fields(&[SortField::new(data_type.clone())])
}

fn is_row_expression(part: &Expr) -> bool {
    matches!(
        part,
        Expr::Column(_)
            | Expr::Literal(..)
            | Expr::BinaryExpr(_)
            | Expr::Like(_)
            | Expr::SimilarTo(_)
            | Expr::Not(_)
            | Expr::IsNotNull(_)
            | Expr::IsNull(_)
            | Expr::IsTrue(_)
            | Expr::IsFalse(_)
            | Expr::IsUnknown(_)
            | Expr::IsNotTrue(_)
            | Expr::IsNotFalse(_)
            | Expr::IsNotUnknown(_)
            | Expr::Negative(_)
            | Expr::Between(_)
            | Expr::Case(_)
            | Expr::Cast(_)
            | Expr::TryCast(_)
            | Expr::ScalarFunction(_)
            | Expr::InList(_)
    )
}
