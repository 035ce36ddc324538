//! Conversion between [`Value`] and Arrow arrays.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::*;

use crate::{ColumnType, SqlError, SqlResult, SqlState, Value};

/// Builds the array of `column_type` that holds `values`.
pub fn build_array<'a>(
    column_type: ColumnType,
    values: impl IntoIterator<Item = &'a Value>,
) -> SqlResult<ArrayRef> {
    macro_rules! convert_values {
        ($pattern:pat => $converted:expr) => {
            values.into_iter().map(|value| {
                let converted = match value {
                    Value::Null => return Ok(None),
                    $pattern => $converted,
                    _ => None,
                };
                converted.map(Some).ok_or_else(|| {
                    SqlError::internal(format!("{value:?} is not a value of type {column_type}"))
                })
            })
        };
    }
    macro_rules! build_primitive_array {
        ($array:ty, $pattern:pat => $converted:expr) => {{
            let array = convert_values!($pattern => $converted).collect::<SqlResult<$array>>()?;
            Arc::new(array.with_data_type(column_type.to_arrow()))
        }};
    }
    macro_rules! build_integer_array {
        ($array:ty) => {
            build_primitive_array!($array, Value::Integer(value) => (*value).try_into().ok())
        };
    }
    Ok(match column_type {
        ColumnType::SmallInt => build_integer_array!(Int16Array),
        ColumnType::Integer => build_integer_array!(Int32Array),
        ColumnType::BigInt => build_integer_array!(Int64Array),
        ColumnType::Date => build_integer_array!(Date32Array),
        ColumnType::Time => build_integer_array!(Time64MicrosecondArray),
        ColumnType::Timestamp | ColumnType::TimestampTz => {
            build_integer_array!(TimestampMicrosecondArray)
        }
        ColumnType::Real => {
            build_primitive_array!(Float32Array, Value::Float(bits) => Some(f64::from_bits(*bits) as f32))
        }
        ColumnType::DoublePrecision => {
            build_primitive_array!(Float64Array, Value::Float(bits) => Some(f64::from_bits(*bits)))
        }
        ColumnType::Numeric { .. } | ColumnType::UnconstrainedNumeric => {
            build_primitive_array!(Decimal128Array, Value::Decimal(value) => Some(*value))
        }
        ColumnType::Interval => build_primitive_array!(
            IntervalMonthDayNanoArray,
            &Value::Interval { months, days, nanoseconds } =>
                Some(IntervalMonthDayNano::new(months, days, nanoseconds))
        ),
        ColumnType::Boolean => Arc::new(
            convert_values!(Value::Boolean(value) => Some(*value))
                .collect::<SqlResult<BooleanArray>>()?,
        ),
        ColumnType::Text
        | ColumnType::Varchar { .. }
        | ColumnType::Char { .. }
        | ColumnType::Json
        | ColumnType::Jsonb
        | ColumnType::Array(_) => Arc::new(
            convert_values!(Value::Text(value) => Some(value))
                .collect::<SqlResult<StringArray>>()?,
        ),
        ColumnType::Bytea => Arc::new(
            convert_values!(Value::Bytes(value) => Some(value))
                .collect::<SqlResult<BinaryArray>>()?,
        ),
        ColumnType::Uuid => {
            let uuids = convert_values!(Value::Uuid(value) => Some(value))
                .collect::<SqlResult<Vec<_>>>()?;
            Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(uuids.into_iter(), 16)?)
        }
    })
}

/// Returns the value at `index` of `array`, whose type must come from [`ColumnType::to_arrow`].
pub fn read_value(array: &dyn Array, index: usize) -> SqlResult<Value> {
    if array.is_null(index) {
        return Ok(Value::Null);
    }
    macro_rules! read_primitive {
        ($arrow_type:ty) => {
            array.as_primitive::<$arrow_type>().value(index)
        };
    }
    Ok(match array.data_type() {
        DataType::Boolean => Value::Boolean(array.as_boolean().value(index)),
        DataType::Int16 => Value::Integer(read_primitive!(Int16Type).into()),
        DataType::Int32 => Value::Integer(read_primitive!(Int32Type).into()),
        DataType::Int64 => Value::Integer(read_primitive!(Int64Type)),
        DataType::Date32 => Value::Integer(read_primitive!(Date32Type).into()),
        DataType::Time64(TimeUnit::Microsecond) => {
            Value::Integer(read_primitive!(Time64MicrosecondType))
        }
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            Value::Integer(read_primitive!(TimestampMicrosecondType))
        }
        DataType::Float32 => f64::from(read_primitive!(Float32Type)).into(),
        DataType::Float64 => read_primitive!(Float64Type).into(),
        DataType::Decimal128(..) => Value::Decimal(read_primitive!(Decimal128Type)),
        DataType::Utf8 => Value::Text(array.as_string::<i32>().value(index).to_owned()),
        DataType::Binary => Value::Bytes(array.as_binary::<i32>().value(index).to_vec()),
        DataType::FixedSizeBinary(16) => {
            let mut uuid = [0; 16];
            uuid.copy_from_slice(array.as_fixed_size_binary().value(index));
            Value::Uuid(uuid)
        }
        DataType::Interval(IntervalUnit::MonthDayNano) => {
            let IntervalMonthDayNano { months, days, nanoseconds } =
                read_primitive!(IntervalMonthDayNanoType);
            Value::Interval { months, days, nanoseconds }
        }
        other => return Err(build_unsupported_type_error(other)),
    })
}

/// Returns the bytes that the rows of `batch` take, without the rest of the buffers that it slices.
pub fn compute_batch_size(batch: &RecordBatch) -> usize {
    let compute_size = |column: &ArrayRef| {
        column.to_data().get_slice_memory_size().unwrap_or_else(|_| column.get_buffer_memory_size())
    };
    batch.columns().iter().map(compute_size).sum()
}

pub(crate) fn build_unsupported_type_error(data_type: &DataType) -> SqlError {
    let message = format!("Arrow type {data_type} is not the type of a column");
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) fn list_sample_values() -> Vec<(ColumnType, Value)> {
        vec![
            (ColumnType::Boolean, Value::Boolean(true)),
            (ColumnType::SmallInt, Value::Integer(-7)),
            (ColumnType::Integer, Value::Integer(-7)),
            (ColumnType::BigInt, Value::Integer(i64::MIN)),
            (ColumnType::Real, 1.5.into()),
            (ColumnType::DoublePrecision, 0.1.into()),
            (ColumnType::Numeric { precision: 10, scale: 2 }, Value::Decimal(-150)),
            (ColumnType::UnconstrainedNumeric, Value::Decimal(1 << 100)),
            (ColumnType::Text, Value::Text("é".into())),
            (ColumnType::Bytea, Value::Bytes(vec![0, 255])),
            (ColumnType::Uuid, Value::Uuid([9; 16])),
            (ColumnType::Date, Value::Integer(20_000)),
            (ColumnType::Time, Value::Integer(5)),
            (ColumnType::Timestamp, Value::Integer(1 << 50)),
            (ColumnType::TimestampTz, Value::Integer(1 << 50)),
            (ColumnType::Interval, Value::Interval { months: 1, days: -2, nanoseconds: 3000 }),
        ]
    }

    #[test]
    fn values_round_trip_through_arrays() {
        for (column_type, value) in list_sample_values() {
            let array = build_array(column_type, [&value, &Value::Null]).unwrap();
            assert_eq!(*array.data_type(), column_type.to_arrow());
            assert_eq!(read_value(&array, 0).unwrap(), value);
            assert_eq!(read_value(&array, 1).unwrap(), Value::Null);
        }
    }

    #[test]
    fn value_outside_the_column_type_is_an_error() {
        assert!(build_array(ColumnType::SmallInt, [&Value::Integer(40_000)]).is_err());
        assert!(build_array(ColumnType::Text, [&Value::Integer(1)]).is_err());
    }
}
