//! The functions that only the binder calls.
//!
//! The binder has already chosen the result type. A call carries it as a typed NULL after the
//! arguments, because a serialized plan names a function and nothing else about it.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, lit,
};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::{
    apply_to_arrays, build_preimage, decimal, long_list, numeric, ordered_set, ordering, ranges,
    regex, row_encoding, series, string, temporal_cast,
};
use crate::TimeZone;
use crate::cast::{cast_array_in_zone, cast_valid_texts};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum InternalFunction {
    /// `(function name, argument, ...)`: a function of arrays.
    ArrayFunction,
    /// `(value[, time zone])`: a cast that parses, formats or rounds.
    Cast,
    /// `(interval or float)`: a value that Arrow orders as PostgreSQL orders the argument.
    OrderKey,
    /// `(interval)`: a number in the order of intervals, from which it can be restored.
    PackInterval,
    /// `(number)`: the inverse of `PackInterval`.
    UnpackInterval,
    /// `(template, text, ...)`: the function `format`.
    Format,
    /// `(field, ...)`: bytes that are equal for two rows if they are not distinct.
    EncodeRow,
    /// `(predicate, ...)`: their `OR`.
    Disjunction,
    /// `(field, ..., list, ...)`: whether a row is in a list of constant rows.
    RowInList,
    /// `(value, list)`: whether a value is in a constant list that `sort_candidates` has ordered.
    InSortedList,
    /// `(value, function name, digits)`: `round`, `trunc`, `ceil`, `floor` or `sign` of a NUMERIC.
    RoundNumeric,
    /// `(function name, value, ..., scale, ...)`: a root, power, logarithm or variance of NUMERIC values.
    NumericFunction,
    /// The scale of `NumericFunction` with the same arguments.
    NumericFunctionScale,
    /// `(list)`: the value of a scalar subquery. A second element is an error.
    OnlyElement,
    /// `(list, is ascending)`.
    Mode,
    /// `(list, is ascending, fraction or list of fractions)`.
    DiscretePercentile,
    /// `(list, is ascending, fraction or list of fractions)`.
    ContinuousPercentile,
    /// `(start, stop, step, time zone)`: the list of the values of `generate_series`.
    Series,
    /// `(function name, text, translated pattern[, replacement, is global])`: a function that finds matches.
    RegexFunction,
    /// `(value, scale)`: the text of a NUMERIC with `scale` fractional digits.
    FormatNumeric,
    /// `(value)`: the function `min_scale`.
    MinScale,
    /// `(dividend, divisor, scale, scale)`: the quotient of values that have those scales in PostgreSQL.
    Quotient,
    /// The scale of `Quotient` with the same arguments.
    QuotientScale,
    /// `(value)`: the exact square of a NUMERIC, in 256 bits.
    Square,
    /// `(instant or local time, time zone)`: a number that grows at each transition of the zone.
    ZonePeriod,
    /// `(SQLSTATE, message)`: raises that error.
    Raise,
    /// `(value, is ascending, has NULLs first, ...)`: the leading bytes of a sort key.
    KeyPrefix,
    /// `(list of key prefixes, range count)`: those that divide the list into equal ranges.
    RangeBounds,
    /// `(range bounds, value, is ascending, has NULLs first, ...)`: the index of a sort key's range.
    RangeIndex,
    /// `(number, precision)`: an integer that never decreases with the number.
    LogarithmicBucket,
    /// `(list of intervals)`: the sum of one interval of each length.
    DistinctIntervalSum,
    /// `(value, operand, ...)`: `value`.
    FirstArgument,
    /// `(is greatest, value, ...)`: the first of the greatest or the least values. Texts are of type CHAR.
    FirstExtreme,
    /// `(subquery, guard)`: a subquery whose value is unused unless `guard` holds. Decorrelation removes it.
    GuardedSubquery,
    /// `(field, ...)`: a uniform BIGINT that is the same on all nodes, or NULL if the first field is.
    HashRow,
    /// `(key, value)`: bytes in the order of such pairs, or NULL if `key` is.
    PackPair,
    /// `(bytes)`: the value of `PackPair`.
    UnpackValue,
    /// `(text, time zone)`: the cast of the text, or NULL where that fails.
    TryCast,
}

/// The functions with their names, in the order of their declaration.
const FUNCTION_NAMES: [(InternalFunction, &str); 38] = [
    (InternalFunction::ArrayFunction, "array_function"),
    (InternalFunction::Cast, "cast_value"),
    (InternalFunction::OrderKey, "order_key"),
    (InternalFunction::PackInterval, "pack_interval"),
    (InternalFunction::UnpackInterval, "unpack_interval"),
    (InternalFunction::Format, "format_texts"),
    (InternalFunction::EncodeRow, "encode_row"),
    (InternalFunction::Disjunction, "disjunction"),
    (InternalFunction::RowInList, "row_in_list"),
    (InternalFunction::InSortedList, "in_sorted_list"),
    (InternalFunction::RoundNumeric, "round_numeric"),
    (InternalFunction::NumericFunction, "numeric_function"),
    (InternalFunction::NumericFunctionScale, "numeric_function_scale"),
    (InternalFunction::OnlyElement, "only_element"),
    (InternalFunction::Mode, "list_mode"),
    (InternalFunction::DiscretePercentile, "list_percentile_disc"),
    (InternalFunction::ContinuousPercentile, "list_percentile_cont"),
    (InternalFunction::Series, "list_series"),
    (InternalFunction::RegexFunction, "regex_function"),
    (InternalFunction::FormatNumeric, "format_numeric"),
    (InternalFunction::MinScale, "min_scale"),
    (InternalFunction::Quotient, "quotient"),
    (InternalFunction::QuotientScale, "quotient_scale"),
    (InternalFunction::Square, "square"),
    (InternalFunction::ZonePeriod, "zone_period"),
    (InternalFunction::Raise, "raise_error"),
    (InternalFunction::KeyPrefix, "key_prefix"),
    (InternalFunction::RangeBounds, "range_bounds"),
    (InternalFunction::RangeIndex, "range_index"),
    (InternalFunction::LogarithmicBucket, "logarithmic_bucket"),
    (InternalFunction::DistinctIntervalSum, "list_distinct_sum"),
    (InternalFunction::FirstArgument, "first_argument"),
    (InternalFunction::FirstExtreme, "first_extreme"),
    (InternalFunction::GuardedSubquery, "guarded_subquery"),
    (InternalFunction::HashRow, "hash_row"),
    (InternalFunction::PackPair, "pack_pair"),
    (InternalFunction::UnpackValue, "unpack_value"),
    (InternalFunction::TryCast, "try_cast_text"),
];

pub(super) static INTERNAL_FUNCTIONS: LazyLock<[Arc<ScalarUDF>; FUNCTION_NAMES.len()]> =
    LazyLock::new(|| {
        FUNCTION_NAMES.map(|(function, name)| {
            Arc::new(
                Definition {
                    function,
                    name,
                    signature: Signature::variadic_any(Volatility::Immutable),
                }
                .into(),
            )
        })
    });

impl InternalFunction {
    pub(crate) fn build_call(
        self,
        mut arguments: Vec<Expr>,
        result_type: &DataType,
    ) -> Result<Expr> {
        arguments.push(lit(ScalarValue::try_from(result_type)?));
        Ok(INTERNAL_FUNCTIONS[self as usize].call(arguments))
    }

    /// Returns the arguments of `expression` if it is a call of this function.
    pub(crate) fn match_call(self, expression: &Expr) -> Option<&[Expr]> {
        let Expr::ScalarFunction(call) = expression else { return None };
        (call.name() == FUNCTION_NAMES[self as usize].1).then(|| &call.args[..call.args.len() - 1])
    }

    fn compute_result(self, arguments: &[ArrayRef], result_type: &DataType) -> SqlResult<ArrayRef> {
        let read_zone = |index: usize| {
            let name =
                arguments.get(index).and_then(|names| names.as_string::<i32>().iter().next()?);
            name.map_or(Ok(TimeZone::UTC), TimeZone::parse_name)
        };
        match self {
            Self::ArrayFunction => super::array::apply_function(arguments, result_type),
            Self::Cast => cast_array_in_zone(&arguments[0], result_type, read_zone(1)?),
            Self::TryCast => cast_valid_texts(&arguments[0], result_type, read_zone(1)?),
            Self::Series => series::build_series(arguments, read_zone(3)?),
            Self::RegexFunction => regex::apply_function(arguments, result_type),
            Self::FormatNumeric => numeric::format_values(arguments),
            Self::Raise => {
                let [state, message] =
                    [0, 1].map(|index| arguments[index].as_string::<i32>().value(0));
                Err(SqlError::new(
                    state.as_bytes().try_into().map_or(SqlState::INTERNAL_ERROR, SqlState),
                    message,
                ))
            }
            Self::Square => decimal::compute_squares(&arguments[0], result_type),
            Self::ZonePeriod => {
                super::local_time::compute_zone_periods(&arguments[0], read_zone(1)?)
            }
            Self::MinScale => numeric::compute_min_scales(&arguments[0]),
            Self::Quotient => decimal::compute_quotients(arguments),
            Self::QuotientScale => decimal::compute_quotient_scales(arguments),
            Self::OrderKey => ordering::compute_order_keys(&arguments[0]),
            Self::PackInterval => Ok(ordering::pack_intervals(&arguments[0])),
            Self::UnpackInterval => Ok(ordering::unpack_intervals(&arguments[0])),
            Self::Format => string::format_rows(arguments),
            Self::EncodeRow => Ok(Arc::new(long_list::encode_rows(arguments)?.try_into_binary()?)),
            Self::Disjunction => long_list::compute_disjunction(arguments),
            Self::RowInList | Self::InSortedList => {
                Err(SqlError::internal(format!("{self:?} needs its lists as scalars")))
            }
            Self::RoundNumeric => numeric::round_values(arguments, result_type),
            Self::NumericFunction => numeric::apply_function(arguments),
            Self::NumericFunctionScale => numeric::compute_function_scales(arguments),
            Self::OnlyElement => ordered_set::take_only_elements(arguments[0].as_list()),
            Self::KeyPrefix => ranges::compute_key_prefixes(arguments),
            Self::RangeBounds => Ok(ranges::compute_range_bounds(arguments)),
            Self::RangeIndex => ranges::compute_range_indices(arguments),
            Self::LogarithmicBucket => ranges::compute_logarithmic_buckets(arguments),
            Self::DistinctIntervalSum => super::sum::sum_distinct_intervals(arguments[0].as_list()),
            Self::FirstArgument | Self::GuardedSubquery => Ok(arguments[0].clone()),
            Self::FirstExtreme => ordering::select_first_extremes(arguments),
            Self::HashRow => row_encoding::hash_rows(arguments),
            Self::PackPair => row_encoding::pack_pairs(&arguments[0], &arguments[1]),
            Self::UnpackValue => row_encoding::unpack_values(&arguments[0], result_type),
            Self::Mode => ordered_set::compute_modes(arguments),
            Self::DiscretePercentile => {
                ordered_set::compute_percentiles(arguments, false, result_type)
            }
            Self::ContinuousPercentile => {
                ordered_set::compute_percentiles(arguments, true, result_type)
            }
        }
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Definition {
    function: InternalFunction,
    name: &'static str,
    signature: Signature,
}

impl ScalarUDFImpl for Definition {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        argument_types
            .last()
            .cloned()
            .ok_or_else(|| internal_datafusion_err!("{} has no result type", self.name))
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        let argument_types: Vec<_> =
            arguments.arg_fields.iter().map(|field| field.data_type().clone()).collect();
        // The TIME of an infinite timestamp is NULL.
        let is_nullable = self.function != InternalFunction::Cast
            || arguments.arg_fields[0].is_nullable()
            || matches!(argument_types.last(), Some(DataType::Time64(_)));
        Ok(Arc::new(Field::new(self.name, self.return_type(&argument_types)?, is_nullable)))
    }

    fn preimage(
        &self,
        arguments: &[Expr],
        result: &Expr,
        context: &SimplifyContext,
    ) -> Result<PreimageResult> {
        let (InternalFunction::Cast, [operand, options @ .., _]) = (self.function, arguments)
        else {
            return Ok(PreimageResult::None);
        };
        let source = context.get_data_type(operand)?;
        let result = result
            .as_literal()
            .filter(|_| read_zone_literal(options.first()) == Some(TimeZone::UTC));
        build_preimage(
            operand,
            result.and_then(|result| temporal_cast::find_cast_preimage(&source, result)),
        )
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = &arguments.args[..arguments.args.len() - 1];
        match self.function {
            InternalFunction::RowInList => long_list::test_row_membership(values),
            InternalFunction::InSortedList => long_list::search_sorted_list(values),
            function => apply_to_arrays(values, |arrays| {
                function.compute_result(arrays, arguments.return_type())
            }),
        }
    }
}

/// Returns the zone that the optional `argument` of a call names, if it is constant.
pub(crate) fn read_zone_literal(argument: Option<&Expr>) -> Option<TimeZone> {
    let Some(argument) = argument else { return Some(TimeZone::UTC) };
    TimeZone::parse_name(argument.as_literal()?.try_as_str()??).ok()
}
