//! Aggregates as window functions, without two of DataFusion's shortcuts.
//!
//! It infers from a monotonic aggregate, such as `count`, that the results are sorted, and then
//! omits sorts and groups only adjacent rows. That is false for moving frames and NULL results, so
//! no window aggregate declares its monotonicity.
//!
//! It removes the rows that leave a frame with an inverse operation. Some aggregates have none, and
//! that of floating-point addition is not exact: `1e20 + 1 - 1e20` is 0. Those compute each frame
//! from its rows, as PostgreSQL does.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::compute::concat;
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{Column, Literal};

use super::result_size::measure_scalar;
use crate::cancellation::{add_task_result_bytes, check_cancellation, run_blocking};
use crate::wrap_error;

/// Returns the window aggregate that computes `function`, with its inverse if `uses_inverse`.
pub(crate) fn build_window_aggregate(
    function: Arc<AggregateUDF>,
    uses_inverse: bool,
) -> Arc<AggregateUDF> {
    let name =
        format!("{}_{}", if uses_inverse { "sliding" } else { "recomputed" }, function.name());
    Arc::new(WindowAggregate { name, function, uses_inverse }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct WindowAggregate {
    name: String,
    function: Arc<AggregateUDF>,
    uses_inverse: bool,
}

impl AggregateUDFImpl for WindowAggregate {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        self.function.signature()
    }

    fn coerce_types(&self, argument_types: &[DataType]) -> Result<Vec<DataType>> {
        self.function.coerce_types(argument_types)
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        self.function.return_type(argument_types)
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        self.function.default_value(data_type)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let result_type = arguments.return_type().clone();
        Ok(check_results(self.function.accumulator(arguments)?, &result_type))
    }

    fn create_sliding_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn Accumulator>> {
        let result_type = arguments.return_type().clone();
        if self.uses_inverse {
            return Ok(check_results(
                self.function.create_sliding_accumulator(arguments)?,
                &result_type,
            ));
        }
        let factory = AccumulatorFactory::new(
            self.function.clone(),
            arguments.exprs,
            arguments.expr_fields,
            arguments.return_type(),
        );
        Ok(check_results(
            Box::new(FrameAccumulator { factory, frame: Vec::new(), read_row_count: 0 }),
            &result_type,
        ))
    }
}

/// Makes `inner` check the free memory, if values of `result_type` can have any size.
fn check_results(inner: Box<dyn Accumulator>, result_type: &DataType) -> Box<dyn Accumulator> {
    match result_type.is_primitive() {
        true => inner,
        false => Box::new(CheckedAccumulator { inner, added_row_count: 0 }),
    }
}

/// A result such as that of `string_agg` grows with its frame, and DataFusion holds those of all rows.
#[derive(Debug)]
struct CheckedAccumulator {
    inner: Box<dyn Accumulator>,
    /// The rows since the last result. DataFusion can copy the next result into all of them.
    added_row_count: usize,
}

impl Accumulator for CheckedAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.added_row_count += values.first().map_or(0, |column| column.len());
        self.inner.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.inner.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.inner.supports_retract_batch()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        /// Results of this size take about as much memory as their rows, which is reserved.
        const SMALL_RESULT_SIZE: usize = 128;
        let result = self.inner.evaluate()?;
        let copy_count = std::mem::take(&mut self.added_row_count).max(1);
        if let size @ SMALL_RESULT_SIZE.. = measure_scalar(&result) {
            add_task_result_bytes(size.saturating_mul(copy_count)).map_err(wrap_error)?;
        }
        Ok(result)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.inner.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.inner.merge_batch(states)
    }

    fn size(&self) -> usize {
        self.inner.size()
    }
}

/// Creates the accumulators of one call of an aggregate.
#[derive(Debug)]
pub(super) struct AccumulatorFactory {
    function: Arc<AggregateUDF>,
    return_field: FieldRef,
    /// Has a field for each argument.
    schema: Schema,
    expressions: Vec<Arc<dyn PhysicalExpr>>,
}

impl AccumulatorFactory {
    pub(super) fn new(
        function: Arc<AggregateUDF>,
        expressions: &[Arc<dyn PhysicalExpr>],
        fields: &[FieldRef],
        result_type: &DataType,
    ) -> Self {
        let refer_to_argument =
            |(index, expression): (usize, &Arc<dyn PhysicalExpr>)| match expression
                .downcast_ref::<Literal>()
            {
                Some(_) => expression.clone(),
                None => Arc::new(Column::new(fields[index].name(), index)),
            };
        Self {
            return_field: Field::new(function.name(), result_type.clone(), true).into(),
            function,
            schema: Schema::new(fields),
            expressions: expressions.iter().enumerate().map(refer_to_argument).collect(),
        }
    }

    pub(super) fn create_accumulator(&self, is_sliding: bool) -> Result<Box<dyn Accumulator>> {
        let arguments = AccumulatorArgs {
            return_field: self.return_field.clone(),
            schema: &self.schema,
            ignore_nulls: false,
            order_bys: &[],
            is_reversed: false,
            name: self.function.name(),
            is_distinct: false,
            exprs: &self.expressions,
            expr_fields: self.schema.fields(),
        };
        if is_sliding {
            self.function.create_sliding_accumulator(arguments)
        } else {
            self.function.accumulator(arguments)
        }
    }
}

#[derive(Debug)]
struct FrameAccumulator {
    factory: AccumulatorFactory,
    /// The values of each argument in the rows of the frame. Empty before the first row.
    frame: Vec<ArrayRef>,
    /// The rows of all frames that have been evaluated since the last check for a cancellation.
    read_row_count: usize,
}

impl Accumulator for FrameAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        if self.frame.is_empty() {
            self.frame = values.to_vec();
            return Ok(());
        }
        for (column, added) in self.frame.iter_mut().zip(values) {
            *column = concat(&[column, added])?;
        }
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for (column, removed) in self.frame.iter_mut().zip(values) {
            let removed_count = removed.len().min(column.len());
            *column = column.slice(removed_count, column.len() - removed_count);
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        /// An aggregate reads this many rows in tens of milliseconds.
        const ROWS_PER_CHECK: usize = 1 << 23;
        let evaluate_frame = || {
            let mut accumulator = self.factory.create_accumulator(false)?;
            if !self.frame.is_empty() {
                accumulator.update_batch(&self.frame)?;
            }
            accumulator.evaluate()
        };
        self.read_row_count += self.frame.first().map_or(0, |column| column.len());
        if self.read_row_count < ROWS_PER_CHECK {
            return evaluate_frame();
        }
        self.read_row_count = 0;
        check_cancellation().map_err(wrap_error)?;
        // DataFusion evaluates the frames of a whole batch in one poll.
        run_blocking(evaluate_frame)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a window frame has no partial state")
    }

    fn merge_batch(&mut self, _states: &[ArrayRef]) -> Result<()> {
        internal_err!("a window frame has no partial state")
    }

    fn size(&self) -> usize {
        size_of::<Self>()
            + self.frame.iter().map(|column| column.get_array_memory_size()).sum::<usize>()
    }
}
