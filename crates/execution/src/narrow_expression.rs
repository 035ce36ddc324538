//! An expression over only those columns of a wider schema that it reads.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::PhysicalExpr;
use itertools::Itertools;
use rumordb_sql::convert_error;
use rumordb_types::SqlResult;

use crate::batch::build_batch;

#[derive(Clone, Debug)]
pub struct NarrowExpression {
    /// The ascending indices, in the wider schema, of the fields of `schema`.
    pub columns: Vec<usize>,
    pub schema: SchemaRef,
    pub expression: Arc<dyn PhysicalExpr>,
}

impl NarrowExpression {
    /// Converts `expression`, which refers to the columns of `schema`.
    pub fn new(expression: &Arc<dyn PhysicalExpr>, schema: &Schema) -> Result<Self> {
        let columns =
            collect_columns(expression).iter().map(Column::index).sorted().dedup().collect_vec();
        let expression = expression.clone().transform_up(|node| {
            let Some(column) = node.downcast_ref::<Column>() else {
                return Ok(Transformed::no(node));
            };
            let position = columns.partition_point(|&index| index < column.index());
            Ok(Transformed::yes(Arc::new(Column::new(column.name(), position)) as _))
        })?;
        Ok(Self {
            schema: Arc::new(schema.project(&columns)?),
            columns,
            expression: expression.data,
        })
    }

    /// Returns the input for `row_count` rows, given the `values` of [`Self::columns`].
    pub fn build_input(&self, values: Vec<ArrayRef>, row_count: usize) -> SqlResult<RecordBatch> {
        build_batch(&self.schema, values, row_count)
    }

    /// Returns the result for `row_count` rows, given the `values` of [`Self::columns`].
    pub fn evaluate_rows(&self, values: Vec<ArrayRef>, row_count: usize) -> SqlResult<ArrayRef> {
        crate::evaluate_expression(&self.expression, &self.build_input(values, row_count)?)
            .map_err(convert_error)
    }
}
