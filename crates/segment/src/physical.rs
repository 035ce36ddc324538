//! Conversion between column types and the two stored forms: 64-bit integers and byte strings.
//!
//! A float is stored as its bits. A NUMERIC above precision 18 is stored as 16 bytes whose
//! lexicographic order is the numeric order.

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::*;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState};

use crate::build_corruption_error;

const MAX_INTEGER_PRECISION: u8 = 18;

/// Returns true if `column_type` is stored as integers, and false if as byte strings.
pub fn is_stored_as_integer(column_type: ColumnType) -> bool {
    has_integer_values(column_type)
        || matches!(column_type, ColumnType::Real | ColumnType::DoublePrecision)
}

/// Returns true if the stored integers have the order and the hashes of the values.
pub fn has_integer_values(column_type: ColumnType) -> bool {
    use ColumnType::*;
    match column_type {
        Boolean | SmallInt | Integer | BigInt | Date | Time | Timestamp | TimestampTz => true,
        Numeric { precision, .. } => precision <= MAX_INTEGER_PRECISION,
        _ => false,
    }
}

/// Returns true if the stored byte strings have the hashes of the values.
pub fn has_byte_values(column_type: ColumnType) -> bool {
    use ColumnType::*;
    matches!(
        column_type,
        Text | Varchar { .. } | Char { .. } | Bytea | Uuid | Json | Jsonb | Array(_)
    )
}

/// Appends the stored form of each slot of `array`, whose type is stored as integers.
pub fn append_integers(array: &dyn Array, output: &mut Vec<i64>) -> SqlResult<()> {
    macro_rules! append_values {
        ($arrow_type:ty, $convert:expr) => {
            output
                .extend(array.as_primitive::<$arrow_type>().values().iter().copied().map($convert))
        };
    }
    match array.data_type() {
        DataType::Boolean => output.extend(array.as_boolean().values().iter().map(i64::from)),
        DataType::Int16 => append_values!(Int16Type, i64::from),
        DataType::Int32 => append_values!(Int32Type, i64::from),
        DataType::Int64 => append_values!(Int64Type, i64::from),
        DataType::Date32 => append_values!(Date32Type, i64::from),
        DataType::Time64(_) => append_values!(Time64MicrosecondType, i64::from),
        DataType::Timestamp(..) => append_values!(TimestampMicrosecondType, i64::from),
        DataType::Float32 => append_values!(Float32Type, |value| i64::from(value.to_bits())),
        DataType::Float64 => append_values!(Float64Type, |value| value.to_bits() as i64),
        DataType::Decimal128(..) => {
            check_decimals_fit(array.as_primitive())?;
            append_values!(Decimal128Type, |value| value as i64);
        }
        other => return Err(SqlError::internal(format!("{other} is not stored as integers"))),
    }
    Ok(())
}

fn check_decimals_fit(array: &Decimal128Array) -> SqlResult<()> {
    let is_too_wide = |index: &usize| i64::try_from(array.values()[*index]).is_err();
    match (0..array.len()).filter(is_too_wide).find(|&index| array.is_valid(index)) {
        None => Ok(()),
        Some(index) => Err(SqlError::new(
            SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
            format!("unscaled value {} exceeds {}", array.value(index), array.data_type()),
        )),
    }
}

/// Builds the array of `column_type` from its stored integers.
pub fn build_integer_array(
    column_type: ColumnType,
    values: Vec<i64>,
    nulls: Option<NullBuffer>,
) -> ArrayRef {
    let data_type = column_type.to_arrow();
    macro_rules! build_array {
        ($array:ty) => {
            Arc::new(<$array>::new(values.into(), nulls).with_data_type(data_type))
        };
        ($array:ty, $convert:expr) => {{
            let converted = values.iter().copied().map($convert).collect::<Vec<_>>();
            Arc::new(<$array>::new(converted.into(), nulls).with_data_type(data_type))
        }};
    }
    match data_type {
        DataType::Boolean => {
            let bits = BooleanBuffer::collect_bool(values.len(), |index| values[index] != 0);
            Arc::new(BooleanArray::new(bits, nulls))
        }
        DataType::Int16 => build_array!(Int16Array, |value| value as i16),
        DataType::Int32 => build_array!(Int32Array, |value| value as i32),
        DataType::Date32 => build_array!(Date32Array, |value| value as i32),
        DataType::Float32 => build_array!(Float32Array, |value| f32::from_bits(value as u32)),
        DataType::Float64 => build_array!(Float64Array, |value| f64::from_bits(value as u64)),
        DataType::Decimal128(..) => build_array!(Decimal128Array, i128::from),
        DataType::Time64(_) => build_array!(Time64MicrosecondArray),
        DataType::Timestamp(..) => build_array!(TimestampMicrosecondArray),
        _ => build_array!(Int64Array),
    }
}

/// Returns the stored form of `array`, whose type is stored as byte strings.
pub fn convert_to_bytes(array: &dyn Array) -> SqlResult<BinaryArray> {
    Ok(match array.data_type() {
        DataType::Utf8 => array.as_string::<i32>().clone().into(),
        DataType::Binary => array.as_binary().clone(),
        DataType::FixedSizeBinary(_) => array.as_fixed_size_binary().iter().collect(),
        DataType::Decimal128(..) => {
            let encode = |value: i128| (value ^ i128::MIN).to_be_bytes();
            array.as_primitive::<Decimal128Type>().iter().map(|value| value.map(encode)).collect()
        }
        DataType::Interval(_) => {
            let encode = |IntervalMonthDayNano { months, days, nanoseconds }| {
                bytemuck::cast::<_, [u8; 16]>([bytemuck::cast([months, days]), nanoseconds])
            };
            let intervals = array.as_primitive::<IntervalMonthDayNanoType>();
            intervals.iter().map(|value| value.map(encode)).collect()
        }
        other => return Err(SqlError::internal(format!("{other} is not stored as byte strings"))),
    })
}

/// Builds the array of `column_type` from its stored byte strings.
pub fn build_byte_array(column_type: ColumnType, values: BinaryArray) -> SqlResult<ArrayRef> {
    let nulls = values.nulls().cloned();
    Ok(match column_type.to_arrow() {
        DataType::Binary => Arc::new(values),
        DataType::Utf8 if values.value_data().is_ascii() => {
            let (offsets, bytes, nulls) = values.into_parts();
            // SAFETY: any range of ASCII is valid UTF-8.
            Arc::new(unsafe { StringArray::new_unchecked(offsets, bytes, nulls) })
        }
        DataType::Utf8 => {
            Arc::new(StringArray::try_from_binary(values).map_err(build_corruption_error)?)
        }
        data_type @ DataType::Decimal128(..) => {
            let decimals = decode_slots(&values, |slot| i128::from_be_bytes(slot) ^ i128::MIN)?;
            Arc::new(Decimal128Array::new(decimals.into(), nulls).with_data_type(data_type))
        }
        DataType::Interval(_) => {
            let intervals = decode_slots(&values, |slot| {
                let [calendar_part, nanoseconds]: [i64; 2] = bytemuck::cast(slot);
                let [months, days] = bytemuck::cast(calendar_part);
                IntervalMonthDayNano::new(months, days, nanoseconds)
            })?;
            Arc::new(IntervalMonthDayNanoArray::new(intervals.into(), nulls))
        }
        _ => {
            let uuids = decode_slots(&values, |slot| slot)?.into_flattened();
            Arc::new(FixedSizeBinaryArray::try_new(16, uuids.into(), nulls)?)
        }
    })
}

fn decode_slots<T>(values: &BinaryArray, decode: impl Fn([u8; 16]) -> T) -> SqlResult<Vec<T>> {
    let slots = values.iter().map(|value| value.map_or(Ok([0; 16]), <[u8; 16]>::try_from));
    slots.map(|slot| slot.map(&decode).map_err(build_corruption_error)).collect()
}
