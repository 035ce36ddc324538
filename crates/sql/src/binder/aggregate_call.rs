//! Aggregate functions.
//!
//! Averages, and most exact variances, are expressions over `sum` and `count`, which every operator can
//! split into phases. Ordered-set aggregates select from the list of a group's values.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::FunctionRegistry;
use datafusion::functions_nested::expr_fn::array_to_string;
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, Operator, SortExpr, cast, lit, when};
use rumordb_types::ColumnType;
use rumordb_types::schema::MAX_NUMERIC_PRECISION;

use super::array::find_array_type;
use super::call::fail_undefined_function;
use super::catalog::OID;
use super::comparison::{build_comparison_key, build_order_key, select_by_order};
use super::display_scale::derive_extreme_scale;
use super::json::split_json_name;
use super::typed::{BIGINT, BOOLEAN, DOUBLE_PRECISION, INTEGER, INTERVAL, SqlType, TEXT, Typed};
use super::{Binder, build_unsupported_error};
use crate::functions::decimal::{MAX_EXACT_PRODUCT_SCALE, find_decimal_size};
use crate::functions::internal::InternalFunction;
use crate::functions::sorted_list::ARRAY_AGG;
use crate::functions::statistics::{REGRESSION_NAMES, VARIANCE_NAMES};
use crate::functions::window_aggregate::build_window_aggregate;
use crate::sql_type::QUOTIENT_COLUMN_TYPE;

/// The squares of 1e10 values with this many digits have a sum of at most 38 digits.
const MAX_NARROW_PRECISION: u8 = 14;
/// The same for a sum of at most 76 digits.
const MAX_SQUARED_PRECISION: u8 = 33;
const OTHER_NAMES: [&str; 26] = [
    "approx_count_distinct",
    "array_agg",
    "avg",
    "bit_and",
    "bit_or",
    "bit_xor",
    "bool_and",
    "bool_or",
    "count",
    "every",
    "grouping",
    "json_agg",
    "json_object_agg",
    "jsonb_agg",
    "jsonb_object_agg",
    "max",
    "max_by",
    "median",
    "min",
    "min_by",
    "mode",
    "percentile_cont",
    "percentile_disc",
    "regr_count",
    "string_agg",
    "sum",
];

/// Returns whether `name` is that of a supported aggregate function.
pub fn is_aggregate_name(name: &str) -> bool {
    [&VARIANCE_NAMES[..], &REGRESSION_NAMES, &OTHER_NAMES].iter().any(|names| names.contains(&name))
}

/// Replaces a `string_agg` with `ORDER BY` by the joined elements of an `array_agg`. That sorts its
/// own input, so the calls of one query can have different orders.
pub(crate) fn sort_string_aggregate(expression: Expr) -> Expr {
    match expression {
        Expr::AggregateFunction(AggregateFunction { func, mut params })
            if func.name() == "string_agg"
                && !params.order_by.is_empty()
                && params.args[1].as_literal().is_some_and(|separator| !separator.is_null()) =>
        {
            let (separator, has_value) =
                (params.args.remove(1), params.args[0].clone().is_not_null());
            params.filter =
                conjunction(params.filter.map(|filter| *filter).into_iter().chain([has_value]))
                    .map(Box::new);
            array_to_string(
                Expr::AggregateFunction(AggregateFunction { func: ARRAY_AGG.clone(), params }),
                separator,
            )
        }
        other => other,
    }
}

/// The properties of a call that its parts share.
#[derive(Clone)]
pub(super) struct AggregateOptions {
    pub(super) is_distinct: bool,
    pub(super) has_float_argument: bool,
    pub(super) filter: Option<Expr>,
    pub(super) order_by: Vec<SortExpr>,
    pub(super) window: Option<WindowFunctionParams>,
}

impl Binder<'_> {
    /// The keys of `WITHIN GROUP` are the last of `arguments`.
    pub(super) fn call_aggregate(
        &self,
        name: &str,
        arguments: Vec<Typed>,
        options: &AggregateOptions,
    ) -> Result<Typed> {
        let types: Vec<_> = arguments.iter().map(|argument| argument.sql_type).collect();
        let is_number = |sql_type: &SqlType| sql_type.to_arrow().is_numeric();
        let convert_arguments = |target| {
            arguments
                .iter()
                .map(|argument| self.require_type(argument.clone(), target, name))
                .collect::<Result<Vec<_>>>()
        };
        let unordered = AggregateOptions { order_by: Vec::new(), ..options.clone() };
        let (expression, sql_type) = match (name, &arguments[..]) {
            ("count", [value]) if types[0].is_json() && !options.is_distinct => {
                (self.build_aggregate(name, vec![value.expression.clone()], &unordered)?, BIGINT)
            }
            (_, [value]) if let Some((json_type, "agg")) = split_json_name(name) => {
                return self.build_json_aggregate(json_type, None, value, options);
            }
            (_, [key, value]) if let Some((json_type, "object_agg")) = split_json_name(name) => {
                return self.build_json_aggregate(json_type, Some(key), value, options);
            }
            // Arrow distinguishes the elements 0 and -0, which the order key makes equal.
            ("count", [value]) if options.is_distinct && types[0].is_float_array() => (
                self.build_aggregate(name, vec![build_order_key(value.clone())?], &unordered)?,
                BIGINT,
            ),
            ("count", [value]) => (
                self.build_aggregate(
                    "count",
                    vec![build_comparison_key(value.clone())?],
                    &unordered,
                )?,
                BIGINT,
            ),
            ("sum" | "avg", [value]) if is_number(&types[0]) || types[0] == INTERVAL => {
                return if name == "sum" {
                    self.build_sum(value.clone(), &unordered)
                } else {
                    self.build_average(value.clone(), &unordered)
                };
            }
            ("sum" | "avg", [value]) if types[0] == SqlType::Scalar(ColumnType::Time) => {
                return self.call_aggregate(
                    name,
                    vec![self.cast_value(value.clone(), ColumnType::Interval)?],
                    options,
                );
            }
            ("min" | "max", [value]) if types[0] != BOOLEAN && !types[0].is_json() => {
                // These types have no aggregates of their own.
                let value = match value.sql_type {
                    known if known.is_character() && !known.is_blank_padded() => {
                        self.convert_value(value.clone(), TEXT)?
                    }
                    known @ SqlType::Catalog(_) if known.to_base_type() == BIGINT => {
                        Typed::new(value.expression.clone(), OID)
                    }
                    _ => value.clone(),
                };
                let aggregate = |values| self.build_aggregate(name, values, &unordered);
                let extreme =
                    select_by_order(vec![value.expression.clone()], value.sql_type, aggregate)?;
                if value.sql_type == SqlType::RoundedNumeric {
                    return Ok(Typed::new(extreme, value.sql_type).select_scale(&value, |scale| {
                        derive_extreme_scale(&value.expression, scale, aggregate)
                    }));
                }
                (extreme, value.sql_type)
            }
            ("approx_count_distinct", [value]) => {
                let key = match value.sql_type.to_arrow().is_integer() {
                    true => cast(value.expression.clone(), DataType::Int64),
                    false => InternalFunction::HashRow
                        .build_call(vec![build_order_key(value.clone())?], &DataType::Int64)?,
                };
                let options = AggregateOptions { is_distinct: false, ..unordered };
                let count = self.build_aggregate("approx_distinct", vec![key], &options)?;
                // A decorrelated subquery without rows has NULL for every aggregate but `count`.
                let counts = vec![cast(count, DataType::Int64), lit(0_i64)];
                (self.call_datafusion("coalesce", counts)?, BIGINT)
            }
            // The extreme pair needs constant memory, and does not depend on the order of the rows.
            ("max_by" | "min_by", [value, key]) => {
                let value = self.resolve_unknown(value.clone(), TEXT)?;
                let pack_pair = |key, value| {
                    InternalFunction::PackPair.build_call(vec![key, value], &DataType::Binary)
                };
                let mut key = build_order_key(key.clone())?;
                // The value breaks ties, but the order of a document is not that of its text.
                if value.sql_type == SqlType::Scalar(ColumnType::Jsonb) {
                    key = pack_pair(key, build_order_key(value.clone())?)?;
                }
                let pair = pack_pair(key, value.expression)?;
                let options = AggregateOptions { is_distinct: false, ..unordered };
                let extreme = self.build_aggregate(&name[..3], vec![pair], &options)?;
                let data_type = value.sql_type.to_arrow();
                (
                    InternalFunction::UnpackValue.build_call(vec![extreme], &data_type)?,
                    value.sql_type,
                )
            }
            ("median", [value]) if is_number(&types[0]) || types[0] == INTERVAL => {
                let order_by = vec![value.expression.clone().sort(true, false)];
                return self.build_ordered_set_aggregate(
                    "percentile_cont",
                    vec![Typed::from_scalar(0.5), value.clone()],
                    &AggregateOptions { order_by, ..unordered },
                );
            }
            ("bool_and" | "bool_or" | "every", [_]) if types[0] == BOOLEAN => (
                self.build_aggregate(
                    if name == "every" { "bool_and" } else { name },
                    convert_arguments(BOOLEAN)?,
                    &unordered,
                )?,
                BOOLEAN,
            ),
            ("bit_and" | "bit_or" | "bit_xor", [_]) if types[0].to_arrow().is_integer() => {
                (self.build_aggregate(name, convert_arguments(types[0])?, &unordered)?, types[0])
            }
            ("string_agg", [_, _]) if types.iter().all(|sql_type| sql_type.is_character()) => (
                cast(
                    sort_string_aggregate(self.build_aggregate(
                        name,
                        convert_arguments(TEXT)?,
                        options,
                    )?),
                    TEXT.to_arrow(),
                ),
                TEXT,
            ),
            ("array_agg", [value])
                if options.is_distinct && value.sql_type.needs_comparison_key() =>
            {
                return build_unsupported_error(format_args!(
                    "array_agg with DISTINCT of type {}",
                    value.sql_type
                ));
            }
            ("array_agg", [Typed { expression, sql_type, .. }]) => (
                self.build_aggregate(name, vec![expression.clone()], options)?,
                find_array_type(*sql_type)?,
            ),
            ("grouping", [_, ..]) => (
                self.build_aggregate(
                    name,
                    arguments.into_iter().map(|argument| argument.expression).collect(),
                    &unordered,
                )?,
                INTEGER,
            ),
            ("mode", [_]) | ("percentile_cont" | "percentile_disc", [_, _])
                if options.order_by.len() == 1 =>
            {
                return self.build_ordered_set_aggregate(name, arguments, options);
            }
            (_, [value]) if VARIANCE_NAMES.contains(&name) && types[0].is_exact_number() => {
                return self.build_exact_variance(name, value.clone(), &unordered);
            }
            (_, [_]) if VARIANCE_NAMES.contains(&name) && is_number(&types[0]) => (
                self.build_aggregate(name, convert_arguments(DOUBLE_PRECISION)?, &unordered)?,
                DOUBLE_PRECISION,
            ),
            (_, [_, _])
                if (name == "regr_count" || REGRESSION_NAMES.contains(&name))
                    && types.iter().all(is_number) =>
            {
                return self.build_regression(
                    name,
                    convert_arguments(DOUBLE_PRECISION)?,
                    &unordered,
                );
            }
            _ => return fail_undefined_function(name, &types),
        };
        Ok(Typed::new(expression, sql_type))
    }

    /// Gives a zero in `result` the sign that it has in the floating-point `value`. The aggregate `name`
    /// reads that as 0 when it groups equal values.
    pub(super) fn restore_signed_zero(
        &self,
        name: &str,
        result: Typed,
        value: Typed,
        options: &AggregateOptions,
    ) -> Result<Expr> {
        let zero = lit(ScalarValue::new_zero(&value.sql_type.to_arrow())?);
        let is_zero = value.expression.clone().eq(zero.clone());
        let options =
            AggregateOptions { is_distinct: false, order_by: Vec::new(), ..options.clone() };
        let zeros = when(is_zero.clone(), value.expression).end()?;
        let signed_zero = self.build_aggregate("max", vec![zeros], &options)?;
        let has_zero_result = match name {
            _ if result.sql_type.to_arrow().is_list() => {
                return self.call_datafusion(
                    "array_replace_all",
                    vec![result.expression, zero, signed_zero],
                );
            }
            "mode" | "percentile_disc" => result.expression.clone().eq(zero),
            "sum" => self.build_aggregate("bool_and", vec![is_zero], &options)?,
            _ => return Ok(result.expression),
        };
        when(has_zero_result, signed_zero).otherwise(result.expression)
    }

    fn build_aggregate(
        &self,
        name: &str,
        args: Vec<Expr>,
        options: &AggregateOptions,
    ) -> Result<Expr> {
        let AggregateOptions { is_distinct, filter, order_by, window, .. } = options.clone();
        let (mut function, filter) = (self.state.udaf(name)?, filter.map(Box::new));
        let has_exact_inverse =
            matches!(name, "count" | "min" | "max") || name == "sum" && !options.has_float_argument;
        if window.is_some() {
            function = build_window_aggregate(function, has_exact_inverse);
        }
        Ok(match window {
            Some(window) => WindowFunction {
                fun: function.into(),
                params: WindowFunctionParams { args, filter, ..window },
            }
            .into(),
            None => Expr::AggregateFunction(AggregateFunction::new_udf(
                function,
                args,
                is_distinct,
                filter,
                order_by,
                None,
            )),
        })
    }

    fn build_sum(&self, value: Typed, options: &AggregateOptions) -> Result<Typed> {
        let (value, sql_type) = match value.sql_type.to_base_type().to_computed_type() {
            SqlType::Scalar(ColumnType::SmallInt | ColumnType::Integer) => (value, BIGINT),
            BIGINT => return self.build_sum(self.convert_to_numeric(value)?, options),
            SqlType::Numeric { scale, is_uniform, .. } => {
                (value, SqlType::Numeric { precision: MAX_NUMERIC_PRECISION, scale, is_uniform })
            }
            SqlType::Scalar(ColumnType::Real) => {
                let sql_type = value.sql_type;
                return self.convert_value(
                    self.build_sum(self.convert_value(value, DOUBLE_PRECISION)?, options)?,
                    sql_type,
                );
            }
            INTERVAL if options.is_distinct => {
                let values = self.build_aggregate("array_agg", vec![value.expression], options)?;
                let sum = InternalFunction::DistinctIntervalSum
                    .build_call(vec![values], &INTERVAL.to_arrow())?;
                return Ok(Typed::new(sum, INTERVAL));
            }
            _ => (value.clone(), value.sql_type),
        };
        let sum = self.build_aggregate("sum", vec![value.expression.clone()], options)?;
        let all_rows = AggregateOptions { is_distinct: false, ..options.clone() };
        let mut sum = Typed::new(sum, sql_type)
            .select_scale(&value, |scale| self.build_aggregate("max", vec![scale], &all_rows));
        // `DISTINCT` keeps any one of the equal values, whose scales can differ.
        sum.is_scale_estimated |= options.is_distinct;
        Ok(sum)
    }

    /// Returns the count as a NUMERIC, so that a quotient of integers keeps its fraction.
    fn build_divisor(&self, value: &Typed, options: &AggregateOptions) -> Result<Typed> {
        let counted = match options.is_distinct {
            true => build_comparison_key(value.clone())?,
            false => value.expression.clone(),
        };
        self.convert_to_numeric(Typed::new(
            self.build_aggregate("count", vec![counted], options)?,
            BIGINT,
        ))
    }

    fn build_average(&self, mut value: Typed, options: &AggregateOptions) -> Result<Typed> {
        if value.sql_type.to_arrow().is_floating() {
            value = self.convert_value(value, DOUBLE_PRECISION)?;
        }
        let count = self.build_divisor(&value, options)?;
        self.compute_arithmetic(self.build_sum(value, options)?, Operator::Divide, count)
    }

    /// Uses `count`, `sum(x)` and `sum(x * x)` where those are exact and see the same values.
    fn build_exact_variance(
        &self,
        name: &str,
        value: Typed,
        options: &AggregateOptions,
    ) -> Result<Typed> {
        let number = self.convert_to_numeric(value.clone())?;
        let size = find_decimal_size(&number.sql_type.to_arrow())
            .filter(|size| size.0 <= MAX_SQUARED_PRECISION);
        let is_volatile = options.filter.iter().chain([&value.expression]).any(Expr::is_volatile);
        let Some((precision, scale)) = size.filter(|_| !is_volatile && !options.is_distinct) else {
            let aggregate = self.build_aggregate(name, vec![number.expression.clone()], options)?;
            let all_rows = AggregateOptions { is_distinct: false, ..options.clone() };
            let variance = Typed::new(aggregate, SqlType::RoundedNumeric)
                .select_scale(&number, |scale| self.build_aggregate("max", vec![scale], &all_rows));
            // It has at least the scale of the squares.
            let display_scale = variance.display_scale.map(|scale| Box::new(*scale * lit(2)));
            return Ok(Typed { display_scale, is_scale_estimated: true, ..variance });
        };
        let square_sum = if precision <= MAX_NARROW_PRECISION
            && 2 * scale <= MAX_EXACT_PRODUCT_SCALE
        {
            let square =
                self.compute_arithmetic(number.clone(), Operator::Multiply, number.clone())?;
            self.build_sum(square, options)?
        } else {
            let square = InternalFunction::Square.build_call(
                vec![number.expression.clone()],
                &DataType::Decimal256(76, 2 * scale),
            )?;
            Typed::new(self.build_aggregate("sum", vec![square], options)?, SqlType::RoundedNumeric)
        };
        let moments = vec![
            self.build_divisor(&value, options)?,
            self.build_sum(number, options)?,
            square_sum,
        ];
        self.call_numeric_function(name, moments)
    }

    fn build_regression(
        &self,
        name: &str,
        arguments: Vec<Expr>,
        options: &AggregateOptions,
    ) -> Result<Typed> {
        if options.is_distinct {
            return build_unsupported_error(format_args!("{name} with DISTINCT"));
        }
        if name == "regr_count" {
            let pair = when(arguments[0].clone().is_not_null(), arguments[1].clone()).end()?;
            return Ok(Typed::new(self.build_aggregate("count", vec![pair], options)?, BIGINT));
        }
        Ok(Typed::new(self.build_aggregate(name, arguments, options)?, DOUBLE_PRECISION))
    }

    fn build_ordered_set_aggregate(
        &self,
        name: &str,
        mut arguments: Vec<Typed>,
        options: &AggregateOptions,
    ) -> Result<Typed> {
        let mut value = self.resolve_unknown(arguments.remove(arguments.len() - 1), TEXT)?;
        let function = match name {
            // The list has no comparison keys, so documents would be ordered as text.
            "mode" | "percentile_disc" if value.sql_type.is_json() => {
                return build_unsupported_error(format_args!("{name} of {}", value.sql_type));
            }
            // Equal values with different padding would be counted separately.
            "mode" if value.sql_type == SqlType::PaddedText => {
                return build_unsupported_error("mode of a CHAR without a length");
            }
            "mode" => InternalFunction::Mode,
            "percentile_disc" => InternalFunction::DiscretePercentile,
            _ if matches!(value.sql_type, INTERVAL | SqlType::Scalar(ColumnType::Time)) => {
                value = self.cast_value(value, ColumnType::Interval)?;
                InternalFunction::ContinuousPercentile
            }
            _ => {
                value =
                    Typed::new(self.require_type(value, DOUBLE_PRECISION, name)?, DOUBLE_PRECISION);
                InternalFunction::ContinuousPercentile
            }
        };
        let mut call_arguments = vec![lit(options.order_by[0].asc)];
        let mut sql_type = value.sql_type;
        for fraction in arguments {
            call_arguments.push(match fraction.sql_type {
                SqlType::Array(_) => {
                    sql_type = match sql_type {
                        SqlType::RoundedNumeric => SqlType::Array(QUOTIENT_COLUMN_TYPE),
                        _ => find_array_type(sql_type)?,
                    };
                    cast(
                        fraction.expression,
                        SqlType::Array(ColumnType::DoublePrecision).to_arrow(),
                    )
                }
                _ => self.require_type(fraction, DOUBLE_PRECISION, name)?,
            });
        }
        let select_value = |values| {
            let unordered = AggregateOptions { order_by: Vec::new(), ..options.clone() };
            call_arguments.insert(0, self.build_aggregate("array_agg", values, &unordered)?);
            function.build_call(call_arguments, &sql_type.to_arrow())
        };
        let values = vec![value.expression];
        let selected = match sql_type {
            SqlType::PaddedText => select_by_order(values, sql_type, select_value),
            _ => select_value(values),
        };
        Ok(Typed::new(selected?, sql_type))
    }
}
