//! Conversion of the arrays of a Parquet file.
//!
//! Arrow's cast is used where casting back restores the input. Any other array is converted value
//! by value through its text, which also finds the row and the SQLSTATE of an error.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Field, Float64Type, TimestampMicrosecondType};
use arrow::util::display::{ArrayFormatter, FormatOptions as DisplayOptions};
use bigdecimal::BigDecimal;
use rumordb_sql::{
    TimeZone, assign_array_in_zone, cast_array, find_column_type, find_invalid_value, format_value,
    parse_text,
};
use rumordb_types::array::read_value;
use rumordb_types::{ColumnType, ElementType, SqlError, SqlResult, SqlState};

use super::temporal::{find_infinite_rows, parse_time_zone, set_time_zone, standardize_year};
use super::{ColumnBuilder, build_loss_error, build_null_error, is_unlimited_text};
use crate::FormatOptions;
use crate::table::TableColumn;

/// An error and the index of the row that caused it.
pub type RowError = (usize, SqlError);

/// Returns an error if no value of type `source` belongs in `column`.
pub fn check_convertible(source: &DataType, column: &TableColumn) -> SqlResult<()> {
    use ColumnType::*;
    let target = column.column_type.to_arrow();
    let is_convertible = match (source, find_column_type(source), column.column_type) {
        (DataType::Dictionary(_, values), ..) => return check_convertible(values, column),
        (DataType::List(field) | DataType::LargeList(field), _, Array(element))
            if is_decoded_exactly(field.data_type(), element) =>
        {
            return check_convertible(field.data_type(), &describe_elements(column, element));
        }
        _ if source.is_nested() => false,
        (.., Array(_)) => source.is_null() || source.is_string(),
        (DataType::FixedSizeBinary(_), source_type, target_type) => {
            target_type == Bytea || (source_type, target_type) == (Uuid, Uuid)
        }
        (_, Date | Timestamp | TimestampTz, Date | Timestamp | TimestampTz) => true,
        (_, source_type, target_type) => {
            source.is_null()
                || source.is_string()
                || source_type == target_type
                || source.is_numeric() && target.is_numeric()
                || target.is_string()
        }
    };
    if is_convertible {
        return Ok(());
    }
    let message = format!(
        "column \"{}\" is of type {} but the file has type {source}",
        column.name, column.column_type
    );
    Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message))
}

/// Returns true if every value of type `source` is a value of `column_type`.
fn is_conversion_infallible(source: &DataType, column_type: ColumnType) -> bool {
    let target = column_type.to_arrow();
    match (source, &target) {
        (_, DataType::Utf8) => false,
        _ if target.is_temporal() => false,
        (
            DataType::Decimal128(precision, scale),
            DataType::Decimal128(target_precision, target_scale),
        ) => scale == target_scale && precision <= target_precision,
        _ if source.is_integer() && target.is_integer() && *source != target => {
            source.primitive_width() < target.primitive_width()
        }
        _ => *source == target,
    }
}

/// Converts `array`, whose type passed [`check_convertible`], to the type of `column`.
pub fn convert_array(
    array: &ArrayRef,
    column: &TableColumn,
    options: &FormatOptions,
) -> Result<ArrayRef, RowError> {
    let nulls = array.logical_nulls().filter(|nulls| !column.is_nullable && nulls.null_count() > 0);
    if let Some(row) = nulls.and_then(|nulls| nulls.iter().position(|is_valid| !is_valid)) {
        return Err((row, build_null_error()));
    }
    if options.is_backup && *array.data_type() == column.column_type.to_arrow() {
        return Ok(Arc::clone(array));
    }
    if let DataType::Dictionary(_, values) = array.data_type() {
        let array = cast(array, values).map_err(|error| (0, error.into()))?;
        return convert_array(&array, column, options);
    }
    if let (DataType::List(field) | DataType::LargeList(field), ColumnType::Array(element)) =
        (array.data_type(), column.column_type)
    {
        let lists =
            cast(array, &DataType::List(field.clone())).map_err(|error| (0, error.into()))?;
        let texts = convert_lists(lists.as_list(), &describe_elements(column, element), options)?;
        // A node parses these texts, and that of a time can be out of range.
        if element.to_column_type().to_arrow().is_temporal() {
            for (row, text) in texts.as_string::<i32>().iter().enumerate() {
                let value = text.map(|text| parse_text(column.column_type, text));
                value.transpose().map_err(|error| (row, error))?;
            }
        }
        return Ok(texts);
    }
    let is_local_time = matches!(
        column.column_type,
        ColumnType::TimestampTz | ColumnType::Array(ElementType::TimestampTz)
    ) && !matches!(array.data_type(), DataType::Timestamp(_, Some(_)));
    let zone = if is_local_time { options.get_time_zone() } else { TimeZone::UTC };
    let array = simplify_array(array, column, options)?;
    let infinite_rows = find_infinite_rows(&array)?;
    let can_cast = infinite_rows.is_empty() && zone == TimeZone::UTC;
    match can_cast.then(|| cast_losslessly(&array, column.column_type)).flatten() {
        Some(converted) => Ok(converted),
        None => {
            let options = FormatOptions { time_zone: Some(zone), ..options.clone() };
            convert_through_text(&array, &infinite_rows, column, &options)
        }
    }
}

/// Returns false for the elements that need a repair which only a top-level field gets: intervals, and
/// the time zone of an instant.
fn is_decoded_exactly(source: &DataType, target: ElementType) -> bool {
    match source {
        DataType::Interval(_) => false,
        DataType::Timestamp(_, Some(_)) => target == ElementType::TimestampTz,
        _ => true,
    }
}

fn describe_elements(column: &TableColumn, element: ElementType) -> TableColumn {
    TableColumn { column_type: element.to_column_type(), is_nullable: true, ..column.clone() }
}

/// Returns the texts of `lists`, with their elements converted to the type of `elements`.
fn convert_lists(
    lists: &ListArray,
    elements: &TableColumn,
    options: &FormatOptions,
) -> Result<ArrayRef, RowError> {
    let (_, offsets, values, nulls) = lists.clone().into_parts();
    let find_row =
        |index| offsets.partition_point(|&offset| offset as usize <= index).saturating_sub(1);
    let values = convert_array(&values, elements, options)
        .map_err(|(index, error)| (find_row(index), error))?;
    let field = Field::new_list_field(values.data_type().clone(), true);
    let lists: ArrayRef = Arc::new(ListArray::new(field.into(), offsets, values, nulls));
    cast_array(&lists, &DataType::Utf8).map_err(|error| (0, error))
}

/// Decodes binary text, and applies or removes the time zone of timestamps.
fn simplify_array(
    array: &ArrayRef,
    column: &TableColumn,
    options: &FormatOptions,
) -> Result<ArrayRef, RowError> {
    let (column_type, describe_error) = (column.column_type, |error| (0, SqlError::from(error)));
    let convert_to =
        |column_type| convert_array(array, &TableColumn { column_type, ..column.clone() }, options);
    match array.data_type() {
        DataType::Timestamp(_, Some(_)) if column_type == ColumnType::TimestampTz => {
            set_time_zone(array, None)
        }
        source @ (DataType::Timestamp(_, Some(_)) | DataType::Interval(_))
            if column_type.to_arrow().is_string() =>
        {
            cast_array(&convert_to(find_column_type(source))?, &DataType::Utf8)
                .map_err(|error| (0, error))
        }
        DataType::Timestamp(_, Some(zone_name)) => {
            let may_drop_offset = options.allow_lossy || column_type == ColumnType::Date;
            convert_to_local_time(&convert_to(ColumnType::TimestampTz)?, zone_name, may_drop_offset)
        }
        source
            if find_column_type(source) == ColumnType::Bytea
                && column_type.to_arrow().is_string() =>
        {
            let texts = cast(array, &DataType::Utf8).map_err(describe_error)?;
            let message = "invalid byte sequence for encoding \"UTF8\"";
            match (0..array.len()).find(|&row| texts.is_null(row) && array.is_valid(row)) {
                Some(row) => {
                    Err((row, SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message)))
                }
                None => Ok(texts),
            }
        }
        _ => Ok(Arc::clone(array)),
    }
}

/// Returns the time of each of `instants` in the zone `zone_name`, as `COPY` of its text would.
fn convert_to_local_time(
    instants: &ArrayRef,
    zone_name: &str,
    may_drop_offset: bool,
) -> Result<ArrayRef, RowError> {
    let local_times = parse_time_zone(zone_name)
        .and_then(|zone| assign_array_in_zone(instants, ColumnType::Timestamp, zone))
        .map_err(|error| (0, error))?;
    let [utc, local] =
        [instants, &local_times].map(|array| array.as_primitive::<TimestampMicrosecondType>());
    let shifted_row = utc.iter().zip(local).position(|(utc, local)| utc != local);
    let Some(row) = shifted_row.filter(|_| !may_drop_offset) else { return Ok(local_times) };
    let value = read_value(&local_times, row).map_err(|error| (row, error))?;
    let text = format!("{} {zone_name}", format_value(ColumnType::Timestamp, &value));
    Err((row, build_loss_error(ColumnType::Timestamp, &text, &value)))
}

fn cast_losslessly(array: &ArrayRef, column_type: ColumnType) -> Option<ArrayRef> {
    let (source, target) = (array.data_type(), &column_type.to_arrow());
    // Arrow parses text, and scales floats, differently from PostgreSQL.
    let needs_text = source.is_string() != target.is_string()
        || source.is_floating() && target.is_decimal()
        || source.is_decimal() && target.is_floating();
    if needs_text || target.is_string() && !is_unlimited_text(column_type) {
        return None;
    }
    let converted = cast(array, target).ok()?;
    let is_exact = source == target
        || is_conversion_infallible(source, column_type)
        || source.is_null()
        || cast(&converted, source).is_ok_and(|restored| restored == Arc::clone(array));
    let is_in_range = match *target {
        DataType::Decimal128(precision, _) => {
            converted.as_primitive::<Decimal128Type>().validate_decimal_precision(precision).is_ok()
        }
        _ => find_invalid_value(&converted).is_none(),
    };
    (is_exact && is_in_range).then_some(converted)
}

/// Returns `shortest_text`, or the exact digits of `float` if that text has rounded a tie. The REAL
/// 2097152.25 prints as 2097152.2, but is also the REAL of 2097152.3.
fn restore_tied_digit(float: f64, shortest_text: String) -> String {
    match shortest_text.parse().map(|number: BigDecimal| number.fractional_digit_count()) {
        // A fraction has as many decimal digits as binary digits, and the last one is a 5.
        Ok(scale @ 0..) if (float * 2f64.powi(scale as i32)).fract().abs() == 0.5 => {
            format!("{float:.*}", scale as usize + 1)
        }
        _ => shortest_text,
    }
}

fn convert_through_text(
    array: &ArrayRef,
    infinite_rows: &HashMap<usize, &str>,
    column: &TableColumn,
    options: &FormatOptions,
) -> Result<ArrayRef, RowError> {
    let is_text = array.data_type().is_string();
    // The text of a typed value is in the standard notation, whatever the options say.
    let standard_options = FormatOptions {
        allow_lossy: options.allow_lossy,
        time_zone: options.time_zone,
        ..FormatOptions::default()
    };
    let mut builder = ColumnBuilder::new(column, if is_text { options } else { &standard_options });
    let display_options = DisplayOptions::new().with_timestamp_format(Some("%Y-%m-%d %H:%M:%S%.f"));
    let formatter =
        ArrayFormatter::try_new(array, &display_options).map_err(|error| (0, error.into()))?;
    let (source, target) = (array.data_type(), column.column_type.to_arrow());
    let floats = source.is_floating() && (target.is_integer() || target.is_decimal());
    let floats = floats.then(|| cast(array, &DataType::Float64)).transpose();
    let floats = floats.map_err(|error| (0, error.into()))?;
    let has_years = matches!(source, DataType::Date32 | DataType::Date64 | DataType::Timestamp(..));
    let nulls = array.logical_nulls();
    let mut convert_row = |row| {
        if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            return builder.append_text(None);
        }
        if let Some(text) = infinite_rows.get(&row) {
            return builder.append_text(Some(text));
        }
        let text =
            match floats.as_ref().map(|floats| floats.as_primitive::<Float64Type>().value(row)) {
                // The shortest text of a large float ends in zeros that are not its digits.
                Some(float) if float.fract() == 0.0 => format!("{float:.0}"),
                Some(float) => restore_tied_digit(float, formatter.value(row).try_to_string()?),
                None => formatter.value(row).try_to_string()?,
            };
        builder.append_text(Some(&if has_years { standardize_year(text) } else { text }))
    };
    (0..array.len()).try_for_each(|row| convert_row(row).map_err(|error| (row, error)))?;
    builder.finish_array().map_err(|error| (0, error))
}
