//! The aggregate `sum`, for which an overflow is an error.

use std::collections::HashSet;
use std::sync::{Arc, LazyLock};

use arrow::array::{
    Array, ArrayRef, ArrowNativeTypeOp, AsArray, BooleanArray, IntervalMonthDayNanoArray,
    ListArray, PrimitiveArray,
};
use arrow::compute::{cast, nullif};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Decimal256Type, FieldRef, Float64Type, Int64Type,
    IntervalMonthDayNanoType,
};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{DataFusionError, Result, ScalarValue};
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, Expr, GroupsAccumulator, ReversedUDAF,
    Signature, Volatility,
};
use datafusion::physical_expr::NullState;
use datafusion::physical_expr::aggregate::utils::Hashable;
use itertools::Itertools;
use rumordb_types::schema::MAX_NUMERIC_PRECISION;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::arithmetic::describe_overflow;
use super::decimal::build_overflow_error;
use super::ordering::compute_length;
use crate::sql_type::{find_column_type, format_base_name};
use crate::wrap_error;

/// A sum of the results of this function has the same type, so a plan can split it into phases.
pub(crate) static SUM: LazyLock<Arc<AggregateUDF>> =
    LazyLock::new(|| Arc::new(Sum(Signature::any(1, Volatility::Immutable)).into()));

/// Returns the checked sum of `argument`. Integers give an Int64, and decimals keep their scale.
pub fn build_sum(argument: Expr) -> Expr {
    SUM.call(vec![argument])
}

/// Returns the sum of the distinct intervals of each of `lists`. '1 day' equals '24 hours'.
pub(super) fn sum_distinct_intervals(lists: &ListArray) -> SqlResult<ArrayRef> {
    let sum_list = |list: Option<ArrayRef>| {
        let Some(list) = list else { return Ok(None) };
        let intervals = list.as_primitive::<IntervalMonthDayNanoType>().iter().flatten();
        // The sort makes the choice among equal intervals independent of the order of the rows.
        let mut intervals =
            intervals.sorted().rev().unique_by(|&interval| compute_length(interval));
        let Some(first) = intervals.next() else { return Ok(None) };
        let sum = intervals.try_fold(first, IntervalMonthDayNanoType::add_values).map(Some);
        sum.ok_or_else(|| SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "interval out of range"))
    };
    Ok(Arc::new(lists.iter().map(sum_list).collect::<SqlResult<IntervalMonthDayNanoArray>>()?))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Sum(Signature);

/// A type that [`SUM`] adds.
trait Summand: ArrowPrimitiveType + std::fmt::Debug + Send {
    /// Returns the zero that changes no value when it is added: -0 for floating-point numbers.
    fn get_identity() -> Self::Native {
        Self::Native::ZERO.neg_wrapping()
    }

    /// Returns `None` if the sum overflows.
    fn add_values(left: Self::Native, right: Self::Native) -> Option<Self::Native>;
}

macro_rules! implement_exact_summands {
    ($($summand:ty),*) => {
        $(impl Summand for $summand {
            fn add_values(left: Self::Native, right: Self::Native) -> Option<Self::Native> {
                left.checked_add(right)
            }
        })*
    };
}

implement_exact_summands!(Int64Type, Decimal128Type, Decimal256Type, IntervalMonthDayNanoType);

impl Summand for Float64Type {
    fn add_values(left: f64, right: f64) -> Option<f64> {
        Some(left + right).filter(|sum| sum.is_finite() || !left.is_finite() || !right.is_finite())
    }
}

/// Builds `$accumulator` for the result type of `$arguments`.
macro_rules! build_accumulator {
    ($accumulator:ident, $arguments:expr) => {{
        let result_type = $arguments.return_type().clone();
        Ok(match result_type {
            DataType::Int64 => Box::new($accumulator::<Int64Type>::new(result_type)),
            DataType::Decimal128(..) => Box::new($accumulator::<Decimal128Type>::new(result_type)),
            DataType::Decimal256(..) => Box::new($accumulator::<Decimal256Type>::new(result_type)),
            DataType::Interval(_) => {
                Box::new($accumulator::<IntervalMonthDayNanoType>::new(result_type))
            }
            _ => Box::new($accumulator::<Float64Type>::new(result_type)),
        })
    }};
}

impl AggregateUDFImpl for Sum {
    fn name(&self) -> &str {
        "sum"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        match argument_types {
            [DataType::Int16 | DataType::Int32 | DataType::Int64] => Ok(DataType::Int64),
            [DataType::Decimal128(_, scale)] => {
                Ok(DataType::Decimal128(MAX_NUMERIC_PRECISION, *scale))
            }
            [DataType::Decimal256(_, scale)] => Ok(DataType::Decimal256(76, *scale)),
            [same @ (DataType::Float64 | DataType::Interval(_))] => Ok(same.clone()),
            _ => {
                let names: Vec<_> = argument_types
                    .iter()
                    .map(|argument| format_base_name(find_column_type(argument)))
                    .collect();
                let message = format!("function sum({}) does not exist", names.join(", "));
                Err(wrap_error(SqlError::new(SqlState::UNDEFINED_FUNCTION, message)))
            }
        }
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        sum_udaf().state_fields(arguments)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if arguments.is_distinct {
            return build_accumulator!(DistinctSum, arguments);
        }
        build_accumulator!(SingleSum, arguments)
    }

    fn create_sliding_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn Accumulator>> {
        if arguments.is_distinct {
            return Err(wrap_error(SqlError::unsupported("DISTINCT in a window function")));
        }
        build_accumulator!(SingleSum, arguments)
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        !arguments.is_distinct
    }

    fn create_groups_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        build_accumulator!(GroupedSum, arguments)
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

/// Returns `values` in the sum's native type.
fn widen_values<T: ArrowPrimitiveType>(values: &ArrayRef) -> Result<PrimitiveArray<T>> {
    match values.as_primitive_opt::<T>() {
        Some(values) => Ok(values.clone()),
        None => Ok(cast(values, &T::DATA_TYPE)?.as_primitive().clone()),
    }
}

fn build_sum_overflow_error(result_type: &DataType) -> DataFusionError {
    wrap_error(describe_overflow(build_overflow_error(), result_type))
}

/// Returns `sums` as an array of `result_type`, if each is within the type's precision.
fn finish_sums<T: ArrowPrimitiveType>(
    sums: PrimitiveArray<T>,
    result_type: &DataType,
) -> Result<ArrayRef> {
    let sums: ArrayRef = Arc::new(sums.with_data_type(result_type.clone()));
    let validation = match *result_type {
        DataType::Decimal128(precision, _) => {
            sums.as_primitive::<Decimal128Type>().validate_decimal_precision(precision)
        }
        DataType::Decimal256(precision, _) => {
            sums.as_primitive::<Decimal256Type>().validate_decimal_precision(precision)
        }
        _ => Ok(()),
    };
    validation.map(|()| sums).map_err(|_| build_sum_overflow_error(result_type))
}

#[derive(Debug)]
struct SingleSum<T: ArrowPrimitiveType> {
    result_type: DataType,
    sum: T::Native,
    value_count: usize,
}

impl<T: Summand> SingleSum<T> {
    fn new(result_type: DataType) -> Self {
        Self { result_type, sum: T::get_identity(), value_count: 0 }
    }

    fn sum_values(&self, initial: T::Native, values: &ArrayRef) -> Result<T::Native> {
        let sum = widen_values::<T>(values)?.iter().flatten().try_fold(initial, T::add_values);
        sum.ok_or_else(|| build_sum_overflow_error(&self.result_type))
    }
}

impl<T: Summand> Accumulator for SingleSum<T> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.sum = self.sum_values(self.sum, &values[0])?;
        self.value_count += values[0].len() - values[0].null_count();
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let sum = self.sum.sub_checked(self.sum_values(T::Native::ZERO, &values[0])?);
        self.sum = sum.map_err(|_| build_sum_overflow_error(&self.result_type))?;
        self.value_count -= values[0].len() - values[0].null_count();
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let sums = PrimitiveArray::<T>::from_iter([(self.value_count > 0).then_some(self.sum)]);
        ScalarValue::try_from_array(&finish_sums(sums, &self.result_type)?, 0)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}

#[derive(Debug)]
struct DistinctSum<T: ArrowPrimitiveType> {
    result_type: DataType,
    values: HashSet<Hashable<T::Native>>,
}

impl<T: Summand> DistinctSum<T> {
    fn new(result_type: DataType) -> Self {
        Self { result_type, values: HashSet::new() }
    }

    fn build_value_array(&self) -> ArrayRef {
        Arc::new(
            PrimitiveArray::<T>::from_iter_values(self.values.iter().map(|value| value.0))
                .with_data_type(self.result_type.clone()),
        )
    }
}

impl<T: Summand> Accumulator for DistinctSum<T> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.values.extend(widen_values::<T>(&values[0])?.iter().flatten().map(Hashable));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0]
            .as_list::<i32>()
            .iter()
            .flatten()
            .try_for_each(|values| self.update_batch(&[values]))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut sum = SingleSum::<T>::new(self.result_type.clone());
        sum.update_batch(&[self.build_value_array()])?;
        sum.evaluate()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![SingleRowListArrayBuilder::new(self.build_value_array()).build_list_scalar()])
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<T::Native>()
    }
}

struct GroupedSum<T: ArrowPrimitiveType> {
    result_type: DataType,
    sums: Vec<T::Native>,
    null_state: NullState,
}

impl<T: Summand> GroupedSum<T> {
    fn new(result_type: DataType) -> Self {
        Self { result_type, sums: Vec::new(), null_state: NullState::new() }
    }
}

impl<T: Summand> GroupsAccumulator for GroupedSum<T> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        group_indices: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.sums.resize(group_count, T::get_identity());
        let mut has_overflowed = false;
        let values = widen_values::<T>(&values[0])?;
        self.null_state.accumulate(group_indices, &values, filter, group_count, |group, value| {
            match T::add_values(self.sums[group], value) {
                Some(sum) => self.sums[group] = sum,
                None => has_overflowed = true,
            }
        });
        if has_overflowed { Err(build_sum_overflow_error(&self.result_type)) } else { Ok(()) }
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        group_indices: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.update_batch(states, group_indices, None, group_count)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let sums = PrimitiveArray::<T>::new(
            emit_to.take_needed(&mut self.sums).into(),
            self.null_state.build(emit_to),
        );
        finish_sums(sums, &self.result_type)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit_to)?])
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let states: ArrayRef =
            Arc::new(widen_values::<T>(&values[0])?.with_data_type(self.result_type.clone()));
        let Some(filter) = filter else { return Ok(vec![states]) };
        let is_rejected: BooleanArray =
            filter.iter().map(|is_selected| is_selected != Some(true)).collect();
        Ok(vec![nullif(&states, &is_rejected)?])
    }

    fn size(&self) -> usize {
        self.sums.capacity() * size_of::<T::Native>() + self.null_state.size()
    }
}
