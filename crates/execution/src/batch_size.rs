//! Bounds the bytes that expressions compute from one batch.
//!
//! A batch has thousands of rows, and an expression can copy a long constant or column into each of
//! them. Such expressions receive the batch in slices.

use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Schema};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use datafusion::physical_expr::window::StandardWindowExpr;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec, WindowUDFExpr};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan};
use futures::{TryStreamExt, stream};
use itertools::Either;
use rumordb_sql::{
    MAX_UNRESERVED_SIZE, RowSlice, check_allocation, compute_in_slices, split_by_size, wrap_error,
};

use crate::batch::BATCH_ROW_COUNT;
use crate::substring_search::evaluate_like;
use crate::yield_periodically;

/// Constants of up to this size stay within [`MAX_UNRESERVED_SIZE`] in a batch of 8,192 rows.
pub const SMALL_CONSTANT_SIZE: usize = MAX_UNRESERVED_SIZE / 8192;

/// The part of a value that a window function may copy without a check. The input is then of similar size.
const SMALL_WINDOW_VALUE_SIZE: usize = 2048;

/// An aggregate checks its memory after each batch, of which it can make a group for each row and grouping set.
const MAX_GROUPING_SETS_PER_FULL_BATCH: usize = 16;

/// Evaluates `expression` for `batch`, in slices if its intermediate values are large.
pub fn evaluate_expression(
    expression: &Arc<dyn PhysicalExpr>,
    batch: &RecordBatch,
) -> Result<ArrayRef> {
    if let Some(matches) = evaluate_like(expression.as_ref(), batch) {
        return Ok(matches);
    }
    let size = ValueSize::estimate_expression(expression, batch.schema_ref());
    let result = match size.is_growing() {
        true => compute_in_slices(&size.split_batch(batch), |slice| {
            expression.evaluate(&batch.slice(slice.offset, slice.row_count))
        }),
        false => expression.evaluate(batch),
    };
    result?.into_array(batch.num_rows())
}

/// Returns whether values of `data_type` can have any size.
pub fn has_variable_size(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Utf8 | DataType::Binary | DataType::List(_))
}

/// Returns, for each row of `array` and for its end, the variable-length bytes before it.
pub fn list_byte_offsets(array: &dyn Array) -> Option<arrow::buffer::ScalarBuffer<i32>> {
    match array.data_type() {
        DataType::Utf8 => Some(array.as_string::<i32>().offsets().inner().clone()),
        DataType::Binary => Some(array.as_binary::<i32>().offsets().inner().clone()),
        DataType::List(field) => {
            let list = array.as_list::<i32>();
            let element_offsets = list_byte_offsets(list.values());
            let width = field.data_type().primitive_width().unwrap_or(1) as i32;
            let convert_offset = |&index: &i32| match &element_offsets {
                Some(offsets) => offsets[index as usize],
                None => index.saturating_mul(width),
            };
            Some(list.offsets().iter().map(convert_offset).collect())
        }
        _ => None,
    }
}

/// Like [`list_byte_offsets`], but returns `None` if no value of `array` can make a batch large.
pub fn list_large_value_offsets(array: &dyn Array) -> Option<arrow::buffer::ScalarBuffer<i32>> {
    list_byte_offsets(array).filter(|offsets| {
        let is_large = |(end, start): (&i32, &i32)| end - start > SMALL_CONSTANT_SIZE as i32;
        offsets[1..].iter().zip(&offsets[..]).map(is_large).fold(false, |any, one| any | one)
    })
}

/// The variable-length bytes of each row of a batch that an operator is about to build.
pub struct RowSizes {
    row_count: usize,
    /// Empty while no column has been added.
    sizes: Vec<usize>,
}

impl RowSizes {
    /// Returns the sizes of `row_count` rows without columns.
    pub fn new(row_count: usize) -> Self {
        Self { row_count, sizes: Vec::new() }
    }

    /// Adds a column whose values have `value_sizes` bytes.
    pub fn add_column(&mut self, value_sizes: impl Iterator<Item = usize>) {
        self.sizes.resize(self.row_count, 0);
        self.sizes.iter_mut().zip(value_sizes).for_each(|(size, value_size)| *size += value_size);
    }

    /// Adds the values with `indices` of a column, given the `offsets` of [`list_byte_offsets`].
    pub fn add_values(&mut self, offsets: &[i32], indices: &[u32]) {
        let compute_size = |index: usize| (offsets[index + 1] - offsets[index]) as usize;
        self.add_column(indices.iter().map(|&index| compute_size(index as usize)));
    }

    /// Divides the rows into slices of at most [`MAX_UNRESERVED_SIZE`] bytes, or of one row.
    pub fn split_rows(self) -> Vec<RowSlice> {
        match self.sizes.iter().sum() {
            size @ ..=MAX_UNRESERVED_SIZE => {
                vec![RowSlice { offset: 0, row_count: self.row_count, size }]
            }
            _ => split_by_size(self.sizes),
        }
    }
}

/// An estimate of the largest value that an expression computes for one row.
#[derive(Clone, Copy, Debug, Default)]
struct ValueSize {
    constant_size: usize,
    /// The number of copies of the row's largest value.
    copy_count: usize,
}

impl ValueSize {
    #[recursive::recursive]
    fn estimate_expression(expression: &Arc<dyn PhysicalExpr>, schema: &Schema) -> Self {
        if let Some(literal) = expression.downcast_ref::<Literal>() {
            let constant_size = literal.value().size() - size_of::<ScalarValue>();
            return Self { constant_size, copy_count: 0 };
        } else if let Some(column) = expression.downcast_ref::<Column>() {
            let field = schema.fields().get(column.index());
            let is_variable = field.is_some_and(|field| has_variable_size(field.data_type()));
            // A number may be cast to text.
            return Self { constant_size: 8, copy_count: is_variable.into() };
        }
        let children = expression.children();
        let sizes = children.iter().map(|child| Self::estimate_expression(child, schema));
        let function = expression.downcast_ref::<ScalarFunctionExpr>();
        let operator = expression.downcast_ref::<BinaryExpr>().map(BinaryExpr::op);
        let joins_values = operator == Some(&Operator::StringConcat)
            || function.is_some_and(|function| has_variable_size(function.return_type()));
        let combine = if joins_values { usize::saturating_add } else { usize::max };
        let size = sizes.fold(Self::default(), |total, size| total.combine_sizes(size, combine));
        let count = children.get(1).and_then(|child| child.downcast_ref::<Literal>());
        let Some(&ScalarValue::Int64(Some(count @ 1..))) = count.map(Literal::value) else {
            return size;
        };
        let count = count as usize;
        match function.map(ScalarFunctionExpr::name) {
            Some("repeat") => size.combine_sizes(
                Self { constant_size: count, copy_count: count },
                usize::saturating_mul,
            ),
            Some("lpad" | "rpad") => Self { constant_size: size.constant_size.max(count), ..size },
            _ => size,
        }
    }

    fn combine_sizes(self, other: Self, combine: fn(usize, usize) -> usize) -> Self {
        Self {
            constant_size: combine(self.constant_size, other.constant_size),
            copy_count: combine(self.copy_count, other.copy_count),
        }
    }

    /// Returns whether the values can be much larger than the batch that they are computed from.
    fn is_growing(self) -> bool {
        self.constant_size > SMALL_CONSTANT_SIZE || self.copy_count > 1
    }

    fn split_batch(self, batch: &RecordBatch) -> Vec<RowSlice> {
        let columns =
            Vec::from_iter(batch.columns().iter().filter_map(|column| list_byte_offsets(column)));
        let compute_size = |start: usize, end: usize| {
            let sizes = columns.iter().map(|offsets| (offsets[end] - offsets[start]) as usize);
            (self.constant_size.saturating_mul(end - start))
                .saturating_add(self.copy_count.saturating_mul(sizes.max().unwrap_or(0)))
        };
        let row_count = batch.num_rows();
        match compute_size(0, row_count) {
            size @ ..=MAX_UNRESERVED_SIZE => vec![RowSlice { offset: 0, row_count, size }],
            _ => split_by_size((0..row_count).map(|row| compute_size(row, row + 1))),
        }
    }
}

/// Slices the batches of its input for the expressions of the operator above it.
#[derive(Debug)]
pub struct SliceExec {
    input: Arc<dyn ExecutionPlan>,
    growth: Growth,
}

/// How the output of an operator can exceed its input.
#[derive(Clone, Debug)]
enum Growth {
    Expressions(ValueSize),
    /// A row is repeated for each grouping set, so a slice has at most `max_row_count`.
    GroupingSets {
        size: ValueSize,
        max_row_count: usize,
    },
    /// A row is repeated for each element of the longest of the lists with `list_indices`.
    Unnest {
        list_indices: Arc<[usize]>,
    },
    /// A function can copy any value into all rows: those of a batch, or else `row_count` at once.
    Window {
        largest_size: usize,
        row_count: Option<usize>,
    },
}

impl Growth {
    fn split_batch(&mut self, batch: &RecordBatch) -> Vec<RowSlice> {
        let is_unnested = |index: usize| matches!(&*self, Self::Unnest { list_indices } if list_indices.contains(&index));
        let texts = (0..batch.num_columns()).filter(|&index| !is_unnested(index));
        let texts =
            Vec::from_iter(texts.filter_map(|index| list_byte_offsets(batch.column(index))));
        let get_length = |offsets: &[i32], row: usize| (offsets[row + 1] - offsets[row]) as usize;
        let sum_texts = |row| texts.iter().map(|offsets| get_length(offsets, row)).sum::<usize>();
        let rows = 0..batch.num_rows();
        match self {
            Self::Expressions(size) => size.split_batch(batch),
            &mut Self::GroupingSets { size, max_row_count } => {
                let divide_slice = |slice: RowSlice| {
                    (0..slice.row_count).step_by(max_row_count).map(move |start| RowSlice {
                        offset: slice.offset + start,
                        row_count: max_row_count.min(slice.row_count - start),
                        ..slice
                    })
                };
                size.split_batch(batch).into_iter().flat_map(divide_slice).collect()
            }
            Self::Unnest { list_indices } => split_by_size(
                rows.map(|row| sum_texts(row) * count_elements(batch, list_indices, row)),
            ),
            Self::Window { largest_size, row_count } => {
                *largest_size = rows.clone().map(sum_texts).fold(*largest_size, usize::max);
                let copied_size = largest_size.saturating_sub(SMALL_WINDOW_VALUE_SIZE);
                let Some(row_count) = row_count else {
                    return split_by_size(rows.map(|_| copied_size));
                };
                *row_count += rows.len();
                vec![RowSlice { offset: 0, row_count: rows.len(), size: copied_size * *row_count }]
            }
        }
    }

    /// Returns the rows of `slice` with their size. If that is one row that is too large to unnest at
    /// once, returns copies of it that have consecutive parts of its lists.
    fn extract_rows(
        &self,
        batch: &RecordBatch,
        slice: RowSlice,
    ) -> impl Iterator<Item = Result<(RecordBatch, usize)>> + use<> {
        let rows = batch.slice(slice.offset, slice.row_count);
        let (Self::Unnest { list_indices }, true) =
            (self.clone(), slice.size > MAX_UNRESERVED_SIZE)
        else {
            return Either::Left(std::iter::once(Ok((rows, slice.size))));
        };
        let element_count = count_elements(&rows, &list_indices, 0);
        let row_size = slice.size / element_count;
        let part_length = (MAX_UNRESERVED_SIZE / row_size).max(1);
        Either::Right((0..element_count).step_by(part_length).map(move |start| {
            let mut columns = rows.columns().to_vec();
            for &index in list_indices.iter() {
                columns[index] = slice_list(rows.column(index), start, part_length);
            }
            Ok((RecordBatch::try_new(rows.schema(), columns)?, row_size * part_length))
        }))
    }
}

/// Returns the length of the longest of the lists with `list_indices` in `row`, and at least 1.
fn count_elements(batch: &RecordBatch, list_indices: &[usize], row: usize) -> usize {
    let lists = list_indices.iter().filter_map(|&index| batch.column(index).as_list_opt::<i32>());
    lists.map(|list| list.value_length(row) as usize).fold(1, usize::max)
}

/// Returns at most `max_length` elements, from the index `start` on, of the only list in `column`.
fn slice_list(column: &ArrayRef, start: usize, max_length: usize) -> ArrayRef {
    let (field, offsets, values, nulls) = column.as_list::<i32>().clone().into_parts();
    let clamp_offset = |index: usize| (offsets[0] as usize + index).min(offsets[1] as usize);
    let (start, end) = (clamp_offset(start), clamp_offset(start + max_length));
    let offsets = OffsetBuffer::from_lengths([end - start]);
    Arc::new(ListArray::new(field, offsets, values.slice(start, end - start), nulls))
}

impl SliceExec {
    /// Returns a replacement for the only input of `plan`, if the expressions of `plan` need one.
    pub fn wrap_input(plan: &Arc<dyn ExecutionPlan>) -> Result<Option<Self>> {
        let [input] = plan.children()[..] else { return Ok(None) };
        let (schema, mut size) = (input.schema(), ValueSize::default());
        plan.apply_expressions(&mut |expression| {
            if !expression.is::<Column>() {
                let own_size = ValueSize::estimate_expression(expression, &schema);
                size = size.combine_sizes(own_size, usize::saturating_add);
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        let adds_text = plan
            .schema()
            .fields()
            .iter()
            .skip(schema.fields().len())
            .any(|field| has_variable_size(field.data_type()));
        let growth = if let Some(unnest) = plan.downcast_ref::<UnnestExec>() {
            let lists = unnest.list_column_indices().iter();
            Some(Growth::Unnest {
                list_indices: lists.map(|list| list.index_in_input_schema).collect(),
            })
        } else if adds_text && (plan.is::<WindowAggExec>() || plan.is::<BoundedWindowAggExec>()) {
            // `lead` can return its default for all rows at the end of its input.
            let largest_size = size.constant_size.max(measure_window_arguments(plan, &schema));
            let copies_into_all_rows =
                plan.is::<WindowAggExec>() || largest_size > SMALL_WINDOW_VALUE_SIZE;
            Some(Growth::Window { largest_size, row_count: copies_into_all_rows.then_some(0) })
        } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>()
            && let set_count = aggregate.group_expr().groups().len()
            && set_count > MAX_GROUPING_SETS_PER_FULL_BATCH
        {
            let max_row_count =
                (MAX_GROUPING_SETS_PER_FULL_BATCH * BATCH_ROW_COUNT).div_ceil(set_count);
            Some(Growth::GroupingSets { size, max_row_count })
        } else {
            size.is_growing().then_some(Growth::Expressions(size))
        };
        Ok(growth.map(|growth| Self { input: input.clone(), growth }))
    }
}

/// Returns the largest constant among the arguments of the window functions of `plan`. Its own list of
/// expressions lacks the default of `lag` and `lead`.
fn measure_window_arguments(plan: &Arc<dyn ExecutionPlan>, schema: &Schema) -> usize {
    let functions = (plan.downcast_ref().map(BoundedWindowAggExec::window_expr))
        .or(plan.downcast_ref().map(WindowAggExec::window_expr));
    let calls = functions.into_iter().flatten().filter_map(|function| {
        let window = function.as_any().downcast_ref::<StandardWindowExpr>()?;
        window.get_standard_func_expr().as_any().downcast_ref::<WindowUDFExpr>()
    });
    let sizes = calls
        .flat_map(WindowUDFExpr::args)
        .map(|argument| ValueSize::estimate_expression(argument, schema));
    sizes.map(|size| size.constant_size).max().unwrap_or(0)
}

impl DisplayAs for SliceExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl ExecutionPlan for SliceExec {
    define_unary_plan_methods!();

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self { input: children.remove(0), growth: self.growth.clone() }))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let mut growth = self.growth.clone();
        let slice_batch = move |batch: RecordBatch| {
            let (slices, growth) = (growth.split_batch(&batch), growth.clone());
            stream::iter(
                slices.into_iter().flat_map(move |slice| growth.extract_rows(&batch, slice)),
            )
        };
        let slices = self.input.execute(partition, context)?.map_ok(slice_batch).try_flatten();
        // The operator above has computed its values when it asks for the next slice.
        let mut allocation = None;
        let batches = slices.and_then(move |(batch, size)| {
            allocation.take();
            let result = check_allocation(size).map(|pending| allocation.replace(pending));
            std::future::ready(result.map(|_| batch).map_err(wrap_error))
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), yield_periodically(batches))))
    }
}
