//! PostgreSQL's casts on Arrow arrays.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Decimal256Array, Float64Array, ListArray, StringArray,
    StringBuilder,
};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Decimal256Type, FieldRef, Float32Type, Float64Type, i256};
use arrow::util::display::array_value_to_string;
use bigdecimal::num_bigint::BigInt;
use datafusion::logical_expr::Expr;
use rumordb_types::array::build_array;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use crate::functions::decimal::check_significance;
use crate::functions::float_cast::cast_between_decimals_and_floats;
use crate::functions::internal::{InternalFunction, read_zone_literal};
use crate::functions::local_time::shift_timestamps;
use crate::functions::ordering::normalize_nans;
use crate::functions::temporal_cast::{cast_temporal_array, is_temporal_cast};
use crate::sql_type::{
    QUOTIENT_COLUMN_TYPE, ROUNDED_NUMERIC, ROUNDED_NUMERIC_SCALE, find_column_type,
    format_base_name, has_undeclared_scale,
};
use crate::text::array::parse_lists;
use crate::text::number::{parse_big_decimal, round_for_rerounding};
use crate::text::{ParseError, fit_text};
use crate::{ParsingGrowth, TextColumn, TimeZone};

/// Returns the operand if `expression` is a cast that does not depend on a time zone other than UTC.
pub fn match_utc_cast(expression: &Expr) -> Option<&Expr> {
    if let Expr::Cast(cast) = expression {
        return Some(&cast.expr);
    }
    let arguments = InternalFunction::Cast.match_call(expression)?;
    (read_zone_literal(arguments.get(1))? == TimeZone::UTC).then(|| &arguments[0])
}

/// Calls [`assign_array_in_zone`] with UTC.
pub fn assign_array(array: &ArrayRef, column_type: ColumnType) -> SqlResult<ArrayRef> {
    assign_array_in_zone(array, column_type, TimeZone::UTC)
}

/// Converts `array` for storage in a column of `column_type`, as PostgreSQL's assignment cast does.
///
/// Text is parsed as an untyped literal is.
pub fn assign_array_in_zone(
    array: &ArrayRef,
    column_type: ColumnType,
    zone: TimeZone,
) -> SqlResult<ArrayRef> {
    if let Some(plain) = convert_to_plain_layout(array)? {
        return assign_array_in_zone(&plain, column_type, zone);
    }
    if let (DataType::List(field), ColumnType::Array(element)) = (array.data_type(), column_type)
        && let (source, target) = (field.data_type(), element.to_column_type().to_arrow())
        && *source != target
        && !(source.is_string() || source.is_nested())
        && is_cast_defined(source, &target)
        && !is_cast_explicit_only(source, &target)
    {
        let lists = cast_array_in_zone(array, &DataType::new_list(target, true), zone)?;
        return assign_array_in_zone(&lists, column_type, zone);
    }
    let (source, target) = (array.data_type(), &column_type.to_arrow());
    if is_cast_explicit_only(source, target)
        || !is_cast_defined(source, target)
        || column_type.is_structured() && find_column_type(source) != ColumnType::Text
        || column_type.is_json() && source.is_list()
    {
        return Err(build_assignment_error(find_column_type(source), column_type));
    }
    if has_undeclared_scale(column_type)
        && let DataType::Decimal128(_, target_scale) = *target
    {
        // The parser rejects the values that a cast would round.
        let texts = match *source {
            DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale)
                if scale <= target_scale =>
            {
                None
            }
            _ if source.is_integer() => None,
            _ if *source == ROUNDED_NUMERIC && column_type == QUOTIENT_COLUMN_TYPE => {
                let rounded = round_inexact_values(array, target_scale)?;
                Some(cast_with_arrow(&rounded, &DataType::Utf8)?.as_string().clone())
            }
            _ if source.is_floating() => Some(format_guaranteed_digits(array)?),
            _ => Some(cast_with_arrow(array, &DataType::Utf8)?.as_string().clone()),
        };
        if let Some(texts) = texts {
            return parse_values(&texts, column_type, zone);
        }
    }
    let array = cast_array_in_zone(array, target, zone)?;
    match column_type {
        ColumnType::Text | ColumnType::Varchar { max_length: None }
            if !may_have_zero_byte(array.as_string()) =>
        {
            Ok(array)
        }
        ColumnType::Text | ColumnType::Varchar { .. } | ColumnType::Char { .. } => {
            let fit_cell = |text| Option::map(text, |text| fit_text(column_type, text)).transpose();
            Ok(Arc::new(
                array
                    .as_string::<i32>()
                    .iter()
                    .map(fit_cell)
                    .collect::<SqlResult<StringArray>>()?,
            ))
        }
        _ if column_type.is_structured() => parse_values(array.as_string(), column_type, zone),
        _ => Ok(normalize_nans(&array)),
    }
}

/// Fails unless PostgreSQL assigns an expression of type `source` to a column of type `target`.
/// Unlike there, a string can be assigned to a JSON or an array type.
pub fn check_assignment(source: ColumnType, target: ColumnType) -> SqlResult<()> {
    let (source_type, target_type) = (&source.to_arrow(), &target.to_arrow());
    if source_type.is_string() && !target_type.is_string()
        || target.is_structured() && !source_type.is_string()
        || is_cast_explicit_only(source_type, target_type)
        || !is_cast_defined(source_type, target_type)
    {
        return Err(build_assignment_error(source, target));
    }
    Ok(())
}

fn build_assignment_error(source: ColumnType, target: ColumnType) -> SqlError {
    let source_name = format_base_name(source);
    if let (ColumnType::Time, ColumnType::Interval) | (ColumnType::Interval, ColumnType::Time) =
        (source, target)
    {
        return SqlError::unsupported(format_args!("the assignment of {source_name} to {target}"));
    }
    let message = format!("a value of type {source_name} cannot be assigned to type {target}");
    SqlError::new(SqlState::DATATYPE_MISMATCH, message)
}

/// Also searches the bytes in the slots of NULLs.
fn may_have_zero_byte(texts: &StringArray) -> bool {
    let offsets = texts.value_offsets();
    texts.value_data()[offsets[0] as usize..offsets[texts.len()] as usize].contains(&0)
}

/// Returns whether PostgreSQL has a cast from `source` to `target`.
pub(crate) fn is_cast_defined(source: &DataType, target: &DataType) -> bool {
    use ColumnType::*;
    match (find_column_type(source), find_column_type(target)) {
        (Text, _) | (_, Text) => true,
        (Date | Timestamp | TimestampTz, Date | Timestamp | TimestampTz) => true,
        (Timestamp | TimestampTz, Time) => true,
        (source_type, target_type) => {
            source_type == target_type
                || source.is_numeric() && target.is_numeric()
                || is_cast_explicit_only(source, target)
        }
    }
}

fn is_cast_explicit_only(source: &DataType, target: &DataType) -> bool {
    matches!(
        (source, target),
        (DataType::Int32, DataType::Boolean) | (DataType::Boolean, DataType::Int32)
    )
}

/// Returns whether Arrow's cast from `source` to `target` can differ from PostgreSQL's.
pub(crate) fn is_arrow_cast_different(source: &DataType, target: &DataType) -> bool {
    let is_scalar = |data_type: &DataType| !data_type.is_nested() && !data_type.is_null();
    source != target
        && is_scalar(source)
        && is_scalar(target)
        && (source.is_string() != target.is_string()
            || source.is_floating() && target.is_numeric() && *target != DataType::Float64
            || is_temporal_cast(source, target)
            || source.is_decimal() && target.is_integer()
            || source.is_decimal() && target.is_floating())
}

/// Returns whether the cast from `source` to `target` needs to know `zone`.
pub(crate) fn depends_on_zone(source: &DataType, target: &DataType, zone: TimeZone) -> bool {
    let is_instant = |data_type: &DataType| matches!(data_type, DataType::Timestamp(_, Some(_)));
    match source {
        // DataFusion takes the NULLs of both timestamp types as equal, so a plan tells their
        // casts from text apart by the zone.
        _ if zone == TimeZone::UTC && !source.is_string() => false,
        DataType::List(source) if let DataType::List(target) = target => {
            depends_on_zone(source.data_type(), target.data_type(), zone)
        }
        _ if let DataType::List(element) = target => is_instant(element.data_type()),
        DataType::List(element) => target.is_string() && is_instant(element.data_type()),
        _ => is_instant(source) != is_instant(target),
    }
}

/// Converts `array` to `target` as PostgreSQL's explicit cast does in `zone`.
pub(crate) fn cast_array_in_zone(
    array: &ArrayRef,
    target: &DataType,
    zone: TimeZone,
) -> SqlResult<ArrayRef> {
    use ColumnType::{Text, Timestamp, TimestampTz};
    if !depends_on_zone(array.data_type(), target, zone) {
        return cast_array(array, target);
    }
    if let DataType::List(element) = target {
        return cast_to_lists(array, element, zone);
    }
    let convert_to = |column_type: ColumnType| cast_array(array, &column_type.to_arrow());
    let intermediate = match (find_column_type(array.data_type()), find_column_type(target)) {
        (_, Text) => Arc::new(format_array(array, zone)?),
        (Text, _) => parse_values(convert_to(Text)?.as_string(), TimestampTz, zone)?,
        (TimestampTz, _) => shift_timestamps(&convert_to(TimestampTz)?, zone, Timestamp),
        _ => shift_timestamps(&convert_to(Timestamp)?, zone, TimestampTz),
    };
    cast_array(&intermediate, target)
}

/// Converts `array` to `target` as PostgreSQL's explicit cast does in UTC.
pub fn cast_array(array: &ArrayRef, target: &DataType) -> SqlResult<ArrayRef> {
    let source = array.data_type();
    if let Some(plain) = convert_to_plain_layout(array)? {
        return cast_array(&plain, target);
    }
    if let DataType::List(element) = target
        && source != target
        && !source.is_null()
    {
        return cast_to_lists(array, element, TimeZone::UTC);
    }
    if source.is_list() && target.is_string() {
        return Ok(Arc::new(format_array(array, TimeZone::UTC)?));
    }
    if !is_arrow_cast_different(source, target)
        || *source == DataType::Boolean
        || source.is_integer() && target.is_string()
    {
        return cast_with_arrow(array, target);
    }
    if let Some(converted) = cast_between_decimals_and_floats(array, target) {
        return Ok(converted);
    }
    if (source, target) == (&DataType::Float64, &DataType::Float32) {
        return narrow_floats(array.as_primitive());
    }
    if is_temporal_cast(source, target) {
        return cast_temporal_array(array, target);
    }
    let intermediate: ArrayRef = if source.is_string() {
        parse_array(cast_with_arrow(array, &DataType::Utf8)?.as_string(), target)?
    } else if target.is_integer() && source.is_decimal() {
        cast_with_arrow(array, &DataType::Decimal128(38, 0))?
    } else if target.is_integer() {
        let floats = cast_with_arrow(array, &DataType::Float64)?;
        Arc::new(floats.as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even))
    } else if target.is_string() {
        Arc::new(format_array(array, TimeZone::UTC)?)
    } else if source.is_floating() && target.is_decimal() {
        parse_array(&format_guaranteed_digits(array)?, target)?
    } else if source.is_decimal() {
        parse_array(cast_with_arrow(array, &DataType::Utf8)?.as_string(), target)?
    } else {
        parse_array(&format_array(array, TimeZone::UTC)?, target)?
    };
    cast_with_arrow(&intermediate, target)
}

/// Returns the values of `array` in a layout that the casts handle, or `None` if they have one.
fn convert_to_plain_layout(array: &ArrayRef) -> SqlResult<Option<ArrayRef>> {
    use DataType::*;
    let plain_type = match array.data_type() {
        Dictionary(_, value_type) => (**value_type).clone(),
        RunEndEncoded(_, values) => values.data_type().clone(),
        LargeList(element)
        | FixedSizeList(element, _)
        | ListView(element)
        | LargeListView(element) => List(element.clone()),
        FixedSizeBinary(length) if *length != 16 => Binary,
        Float16 => Float32,
        &Decimal32(precision, scale) | &Decimal64(precision, scale) => Decimal128(precision, scale),
        _ => return Ok(None),
    };
    cast_with_arrow(array, &plain_type).map(Some)
}

/// Rounds `doubles` to the nearest REAL. An overflow or an underflow is an error.
fn narrow_floats(doubles: &Float64Array) -> SqlResult<ArrayRef> {
    let narrow_value = |double: f64| {
        let real = double as f32;
        let is_in_range =
            real.is_finite() == double.is_finite() && (real == 0.0) == (double == 0.0);
        let build_error =
            || ParseError::Range.describe_error(ColumnType::Real, &format!("{double:e}"));
        is_in_range.then_some(real).ok_or_else(build_error)
    };
    Ok(Arc::new(doubles.try_unary::<_, Float32Type, _>(narrow_value)?))
}

/// Rounds those inexact NUMERIC `values` to `scale` that then keep 16 significant digits.
fn round_inexact_values(values: &ArrayRef, scale: i8) -> SqlResult<ArrayRef> {
    let exponent = (ROUNDED_NUMERIC_SCALE - scale + 15) as u32;
    let threshold = rumordb_kernels::get_power_of_ten(exponent);
    let is_large = BooleanArray::from_unary(values.as_primitive::<Decimal256Type>(), |value| {
        value.checked_abs() >= threshold
    });
    let rounded = cast_with_arrow(values, &DataType::Decimal256(76, scale))?;
    Ok(zip(&is_large, &cast_with_arrow(&rounded, &ROUNDED_NUMERIC)?, values)?)
}

/// Returns the digits that the floating-point type of `array` guarantees, which a NUMERIC keeps.
fn format_guaranteed_digits(array: &ArrayRef) -> SqlResult<StringArray> {
    let fraction_length = if *array.data_type() == DataType::Float64 { 14 } else { 5 };
    let floats = cast_with_arrow(array, &DataType::Float64)?;
    let format_float =
        |value| Option::map(value, |value: f64| format!("{value:.fraction_length$e}"));
    Ok(floats.as_primitive::<Float64Type>().iter().map(format_float).collect())
}

/// Returns `unscaled` as a value of a Decimal256 with `precision`, if it fits.
pub(crate) fn fit_big_integer(unscaled: &BigInt, precision: u8) -> Option<i256> {
    let bytes = unscaled.to_signed_bytes_le();
    let mut extended = [if bytes.last() >= Some(&0x80) { 0xff } else { 0 }; 32];
    extended.get_mut(..bytes.len())?.copy_from_slice(&bytes);
    let value = i256::from_le_bytes(extended);
    (value.checked_abs()? < rumordb_kernels::get_power_of_ten(precision.into())?).then_some(value)
}

/// Converts `array`, which has lists or their text forms, to lists of `element`.
fn cast_to_lists(array: &ArrayRef, element: &FieldRef, zone: TimeZone) -> SqlResult<ArrayRef> {
    let (_, offsets, values, nulls) = match array.as_list_opt::<i32>() {
        Some(lists) => lists.clone().into_parts(),
        None => parse_lists(cast_with_arrow(array, &DataType::Utf8)?.as_string())?.into_parts(),
    };
    let values = cast_elements(&values, element.data_type(), zone)?;
    Ok(Arc::new(ListArray::try_new(element.clone(), offsets, values, nulls)?))
}

/// Converts the elements of lists. A NUMERIC without a declared scale fails where it would lose digits.
pub(crate) fn cast_elements(
    values: &ArrayRef,
    target: &DataType,
    zone: TimeZone,
) -> SqlResult<ArrayRef> {
    match find_column_type(target) {
        element_type if target.is_decimal() && has_undeclared_scale(element_type) => {
            assign_array_in_zone(values, element_type, zone)
        }
        _ => cast_array_in_zone(values, target, zone),
    }
}

fn cast_with_arrow(array: &ArrayRef, target: &DataType) -> SqlResult<ArrayRef> {
    cast_with_options(array, target, &CastOptions { safe: false, ..CastOptions::default() })
        .map_err(|error| {
            let target_type = find_column_type(target);
            if !target.is_numeric() || !array.data_type().is_numeric() {
                return SqlError::new(
                    SqlState::DATA_EXCEPTION,
                    format!("cannot cast to {target_type}: {error}"),
                );
            }
            // The lenient cast yields NULL for exactly the values that do not fit.
            let find_value = || {
                let lenient = arrow::compute::cast(array, target).ok()?;
                let row =
                    (0..array.len()).find(|&row| lenient.is_null(row) && array.is_valid(row))?;
                // The text form of such an integer would need the cast that has just failed.
                if array.data_type().is_integer() {
                    return array_value_to_string(array, row).ok();
                }
                Some(format_array(&array.slice(row, 1), TimeZone::UTC).ok()?.value(0).to_owned())
            };
            ParseError::Range
                .describe_error(target_type, &find_value().unwrap_or_else(|| error.to_string()))
        })
}

fn parse_array(texts: &StringArray, target: &DataType) -> SqlResult<ArrayRef> {
    let column_type = find_column_type(target);
    if let DataType::Decimal256(precision, scale) = *target {
        let parse_cell = |text: &str| {
            let describe_error = |error: ParseError| error.describe_error(column_type, text);
            let value = parse_big_decimal(text.trim_ascii()).map_err(describe_error)?;
            let unscaled = round_for_rerounding(&value, scale);
            if *target == ROUNDED_NUMERIC
                && value.fractional_digit_count() > scale.into()
                && value.normalized().fractional_digit_count() > scale.into()
            {
                check_significance(&unscaled)?;
            }
            fit_big_integer(&unscaled, precision).ok_or_else(|| describe_error(ParseError::Range))
        };
        let values = texts.iter().map(|text| text.map(parse_cell).transpose());
        return Ok(Arc::new(
            values.collect::<SqlResult<Decimal256Array>>()?.with_data_type(target.clone()),
        ));
    }
    match *target {
        // A cast rounds, also to the scale of a NUMERIC that declares none.
        DataType::Decimal128(precision, scale) => {
            parse_values(texts, ColumnType::Numeric { precision, scale }, TimeZone::UTC)
        }
        _ => parse_values(texts, column_type, TimeZone::UTC),
    }
}

fn parse_values(
    texts: &StringArray,
    column_type: ColumnType,
    zone: TimeZone,
) -> SqlResult<ArrayRef> {
    let growth = ParsingGrowth::default();
    let values = texts.iter().map(|text| {
        text.map_or(Ok(Value::Null), |text| growth.parse_text(column_type, text, zone))
    });
    build_array(column_type, &values.collect::<SqlResult<Vec<_>>>()?)
}

/// Returns the text form of each value of `array`.
pub(crate) fn format_array(array: &ArrayRef, zone: TimeZone) -> SqlResult<StringArray> {
    let column = TextColumn::new(array, find_column_type(array.data_type()), zone)?;
    let (mut texts, mut text) = (StringBuilder::new(), String::new());
    for row in 0..array.len() {
        text.clear();
        let written = (!column.is_null(row)).then(|| column.write_text(row, &mut text));
        texts.append_option(written.map(|()| &text));
    }
    Ok(texts.finish())
}

/// Casts `texts` to `target`, with NULL for each that is no value of that type.
pub(crate) fn cast_valid_texts(
    texts: &ArrayRef,
    target: &DataType,
    zone: TimeZone,
) -> SqlResult<ArrayRef> {
    /// The class of SQLSTATEs that a value causes.
    const DATA_EXCEPTION: &[u8] = b"22";
    match cast_array_in_zone(texts, target, zone) {
        Err(error) if error.state.0.starts_with(DATA_EXCEPTION) && texts.len() > 1 => {
            let values =
                (0..texts.len()).map(|row| cast_valid_texts(&texts.slice(row, 1), target, zone));
            let values = values.collect::<SqlResult<Vec<_>>>()?;
            Ok(arrow::compute::concat(&Vec::from_iter(values.iter().map(AsRef::as_ref)))?)
        }
        Err(error) if error.state.0.starts_with(DATA_EXCEPTION) => {
            Ok(arrow::array::new_null_array(target, texts.len()))
        }
        result => result,
    }
}
