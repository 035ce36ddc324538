//! `array_agg` with `ORDER BY` for many groups.
//!
//! DataFusion creates an accumulator with its own row converter for each group. Here two unsorted lists
//! collect the values and the sort keys of all groups. The partial state has DataFusion's format.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, ListArray, StructArray, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{SortOptions, cast, filter, take};
use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::functions_aggregate::array_agg::array_agg_udaf;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, Expr, GroupsAccumulator, ReversedUDAF,
    Signature,
};
use datafusion::physical_expr::aggregate::utils::ordering_fields;
use itertools::Itertools;

/// Replaces DataFusion's `array_agg`.
pub(crate) static ARRAY_AGG: LazyLock<Arc<AggregateUDF>> =
    LazyLock::new(|| Arc::new(ListAggregate(array_agg_udaf()).into()));

/// Returns the call `array_agg(value)`.
pub(crate) fn build_list_call(value: Expr) -> Expr {
    ARRAY_AGG.call(vec![value])
}

/// Delegates to DataFusion's function, except for sorted calls with groups.
#[derive(Debug, PartialEq, Eq, Hash)]
struct ListAggregate(Arc<AggregateUDF>);

fn is_sorted_call(arguments: &AccumulatorArgs) -> bool {
    !(arguments.order_bys.is_empty()
        || arguments.is_distinct
        || arguments.is_reversed
        || arguments.ignore_nulls)
}

impl AggregateUDFImpl for ListAggregate {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        self.0.inner().return_type(argument_types)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(arguments)
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.0.order_sensitivity()
    }

    fn with_beneficial_ordering(
        self: Arc<Self>,
        is_input_sorted: bool,
    ) -> Result<Option<Arc<dyn AggregateUDFImpl>>> {
        let function = AggregateUDF::clone(&self.0).with_beneficial_ordering(is_input_sorted)?;
        Ok(function.map(|function| Arc::new(Self(function.into())) as _))
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Reversed(ARRAY_AGG.clone())
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(arguments)
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        is_sorted_call(&arguments) || self.0.groups_accumulator_supported(arguments)
    }

    fn create_groups_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        if !is_sorted_call(&arguments) {
            return self.0.create_groups_accumulator(arguments);
        }
        let order = arguments.order_bys;
        let key_types: Vec<_> =
            order.iter().map(|key| key.expr.data_type(arguments.schema)).try_collect()?;
        let key_fields = Fields::from(ordering_fields(order, &key_types));
        let expr_fields = &[Field::new_struct("keys", key_fields.clone(), true).into()];
        let unsorted = AccumulatorArgs { order_bys: &[], ..arguments };
        Ok(Box::new(SortedLists {
            value_type: unsorted.expr_fields[0].data_type().clone(),
            values: self.0.create_groups_accumulator(unsorted.clone())?,
            keys: self.0.create_groups_accumulator(AccumulatorArgs { expr_fields, ..unsorted })?,
            key_fields,
            sort_options: order.iter().map(|key| key.options).collect(),
        }))
    }
}

/// The elements of `values` and `keys` correspond, and are in the order of the input.
struct SortedLists {
    values: Box<dyn GroupsAccumulator>,
    keys: Box<dyn GroupsAccumulator>,
    value_type: DataType,
    key_fields: Fields,
    sort_options: Vec<SortOptions>,
}

impl SortedLists {
    /// Returns the values, and the struct of `key_columns`, in their declared types.
    fn convert_input(&self, values: &ArrayRef, key_columns: &[ArrayRef]) -> Result<[ArrayRef; 2]> {
        let pairs = key_columns.iter().zip(&self.key_fields);
        let columns = pairs.map(|(column, field)| cast(column, field.data_type())).try_collect()?;
        let keys = StructArray::try_new(self.key_fields.clone(), columns, None)?;
        Ok([cast(values, &self.value_type)?, Arc::new(keys)])
    }
}

/// Returns lists of `elements` that are never NULL.
fn build_lists(elements: ArrayRef, offsets: &OffsetBuffer<i32>) -> Result<ArrayRef> {
    let field = Field::new_list_field(elements.data_type().clone(), true);
    Ok(Arc::new(ListArray::try_new(field.into(), offsets.clone(), elements, None)?))
}

impl GroupsAccumulator for SortedLists {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        group_indices: &[usize],
        selection: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        let [values, keys] = self.convert_input(&arguments[0], &arguments[1..])?;
        self.values.update_batch(&[values], group_indices, selection, group_count)?;
        self.keys.update_batch(&[keys], group_indices, selection, group_count)
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        group_indices: &[usize],
        group_count: usize,
    ) -> Result<()> {
        let key_lists = states[1].as_list::<i32>();
        // The names of the key fields contain the column indices of the sender's plan.
        let [_, keys] = self.convert_input(
            states[0].as_list::<i32>().values(),
            key_lists.values().as_struct().columns(),
        )?;
        self.values.merge_batch(&states[..1], group_indices, group_count)?;
        let key_lists = build_lists(keys, key_lists.offsets())?;
        self.keys.merge_batch(&[key_lists], group_indices, group_count)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let (lists, key_lists) = (self.values.evaluate(emit_to)?, self.keys.evaluate(emit_to)?);
        let (field, offsets, values, nulls) = lists.as_list::<i32>().clone().into_parts();
        let sort_fields = (self.key_fields.iter().zip(&self.sort_options))
            .map(|(key, &options)| SortField::new_with_options(key.data_type().clone(), options));
        let keys = RowConverter::new(sort_fields.collect())?
            .convert_columns(key_lists.as_list::<i32>().values().as_struct().columns())?;
        let mut indices = Vec::from_iter(0..values.len() as u32);
        for (&start, &end) in offsets.iter().tuple_windows() {
            indices[start as usize..end as usize].sort_by_key(|&index| keys.row(index as usize));
        }
        let sorted_values = take(&values, &UInt32Array::from(indices), None)?;
        Ok(Arc::new(ListArray::try_new(field, offsets, sorted_values, nulls)?))
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let key_lists = self.keys.evaluate(emit_to)?;
        let key_lists = key_lists.as_list::<i32>();
        let key_lists = build_lists(key_lists.values().clone(), key_lists.offsets())?;
        Ok(vec![self.values.evaluate(emit_to)?, key_lists])
    }

    fn convert_to_state(
        &self,
        arguments: &[ArrayRef],
        selection: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let all_rows = BooleanArray::from(vec![true; arguments[0].len()]);
        let selection = selection.unwrap_or(&all_rows);
        let lengths = selection.iter().map(|is_selected| usize::from(is_selected == Some(true)));
        let offsets = OffsetBuffer::from_lengths(lengths);
        let columns = self.convert_input(&arguments[0], &arguments[1..])?;
        columns.iter().map(|column| build_lists(filter(column, selection)?, &offsets)).collect()
    }

    fn size(&self) -> usize {
        self.values.size() + self.keys.size()
    }
}
