//! The parts of a join condition that read only the build side.
//!
//! Once a join has tested more pairs than it has build rows, it evaluates those parts for each build
//! row instead. If that raises an error, it continues with each pair, whose errors are the query's.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::JoinSide;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::PhysicalExpr;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use itertools::Itertools;

use crate::batch::BATCH_ROW_COUNT;
use crate::narrow_expression::NarrowExpression;

/// A join condition that reads precomputed values.
pub struct HoistedFilter {
    pub filter: JoinFilter,
    /// The columns of the build side, and then the precomputed values.
    pub build_columns: Vec<ArrayRef>,
}

/// Returns `filter` with its parts precomputed for `rows`, the build side, within `reservation`.
/// Returns `None` if it has no such part, or if one fails.
pub fn hoist_filter(
    filter: &JoinFilter,
    rows: &RecordBatch,
    reservation: &MemoryReservation,
) -> Option<HoistedFilter> {
    let (mut build_columns, mut sources) =
        (rows.columns().to_vec(), filter.column_indices().to_vec());
    let mut fields = filter.schema().fields().to_vec();
    let replace_part = |part: Arc<dyn PhysicalExpr>| {
        let Some(values) = precompute_part(&part, filter, rows, reservation) else {
            return Ok(Transformed::no(part));
        };
        let column = Arc::new(Column::new("", fields.len()));
        fields.push(Field::new("", values.data_type().clone(), true).into());
        sources.push(ColumnIndex { index: build_columns.len(), side: JoinSide::Left });
        build_columns.push(values);
        Ok(Transformed::new(column as _, true, TreeNodeRecursion::Jump))
    };
    let condition = filter.expression().clone().transform_down(replace_part).ok()?;
    let condition = condition.transformed.then_some(condition.data)?;
    let NarrowExpression { columns, schema, expression } =
        NarrowExpression::new(&condition, &Schema::new(fields)).ok()?;
    let sources = columns.into_iter().map(|index| sources[index].clone()).collect();
    Some(HoistedFilter { filter: JoinFilter::new(expression, sources, schema), build_columns })
}

/// Returns the value of `part` of `filter` for each of `rows`, if it depends only on those, has a
/// fixed size and raises no error.
fn precompute_part(
    part: &Arc<dyn PhysicalExpr>,
    filter: &JoinFilter,
    rows: &RecordBatch,
    reservation: &MemoryReservation,
) -> Option<ArrayRef> {
    let (sources, columns) = (filter.column_indices(), collect_columns(part));
    let is_movable = !part.is::<Column>()
        && !columns.is_empty()
        && columns.iter().all(|column| sources[column.index()].side == JoinSide::Left)
        && !is_volatile(part);
    let width = match is_movable.then(|| part.data_type(filter.schema()).ok())?? {
        DataType::Boolean => 1,
        data_type => data_type.primitive_width()?,
    };
    let (part, row_count) = (NarrowExpression::new(part, filter.schema()).ok()?, rows.num_rows());
    reservation.try_grow(2 * width * row_count).ok()?;
    let evaluate_slice = |start: usize| {
        let rows = rows.slice(start, BATCH_ROW_COUNT.min(row_count - start));
        let values = part.columns.iter().map(|&index| rows.column(sources[index].index).clone());
        part.evaluate_rows(values.collect(), rows.num_rows()).ok()
    };
    let slices: Option<Vec<_>> =
        (0..row_count).step_by(BATCH_ROW_COUNT).map(evaluate_slice).collect();
    let values =
        slices.and_then(|slices| concat(&slices.iter().map(Arc::as_ref).collect_vec()).ok());
    reservation.shrink(width * row_count * if values.is_some() { 1 } else { 2 });
    values
}
