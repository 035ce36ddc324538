//! Conversion between [`IntegerVector`] and Arrow arrays.

use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, BooleanArray, Float64Array, make_array};
use arrow::buffer::{Buffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::loops::map_values;
use crate::vector::{Bounds, IntegerVector, Lane};

/// Returns the range of the integers that represent the values of `data_type`, or `None` if
/// integers do not represent them.
pub fn get_type_bounds(data_type: &DataType) -> Option<Bounds> {
    Some(match data_type {
        DataType::Boolean => Bounds::BOOLEAN,
        DataType::Int16 => Bounds::new(i16::MIN.into(), i16::MAX.into()),
        DataType::Int32 | DataType::Date32 => i32::BOUNDS,
        DataType::Int64 | DataType::Time64(_) | DataType::Timestamp(..) => i64::BOUNDS,
        DataType::Decimal128(precision, _) => {
            let max = 10_i128.checked_pow((*precision).into())? - 1;
            Bounds::new(-max, max)
        }
        _ => return None,
    })
}

/// Returns whether integers of 64 bits represent the values of `data_type`.
pub fn fits_64_bits(data_type: &DataType) -> bool {
    get_type_bounds(data_type).is_some_and(|bounds| i64::BOUNDS.contains_bounds(bounds))
}

impl IntegerVector {
    /// Converts `array`, whose type must have [`get_type_bounds`] or be Float64. A float becomes an
    /// integer with the same order.
    pub fn from_array(array: &dyn Array) -> SqlResult<Self> {
        fn get_buffer<T: ArrowNativeType>(array: &dyn Array) -> ScalarBuffer<T> {
            let data = array.to_data();
            ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
        }
        fn convert_lanes<T: Lane>(values: ScalarBuffer<T>, array: &dyn Array) -> IntegerVector {
            // The value that stands for a NULL must not widen the bounds.
            let first_valid_row = array.nulls().and_then(|nulls| nulls.valid_indices().next());
            let replacement = first_valid_row.map_or_else(T::default, |row| values[row]);
            let unbounded = IntegerVector::from_lanes(values, T::BOUNDS);
            let values = unbounded.with_nulls(array.nulls().cloned()).replace_nulls(replacement);
            IntegerVector::measure_lanes(values)
        }
        let vector = match array.data_type() {
            DataType::Boolean => Self::from_bits(array.as_boolean().values()),
            DataType::Int16 => {
                convert_lanes(map_values(&get_buffer::<i16>(array), i32::from).into(), array)
            }
            DataType::Int32 | DataType::Date32 => convert_lanes(get_buffer::<i32>(array), array),
            DataType::Int64 | DataType::Time64(_) | DataType::Timestamp(..) => {
                convert_lanes(get_buffer::<i64>(array), array)
            }
            DataType::Decimal128(..) => convert_lanes(get_buffer::<i128>(array), array),
            DataType::Float64 => convert_lanes(
                map_values(&get_buffer::<i64>(array), toggle_float_order).into(),
                array,
            ),
            other => return Err(build_type_error(other)),
        };
        Ok(vector.with_nulls(array.nulls().cloned()))
    }

    /// Converts this vector to `data_type`. Fails with 22003 if a value does not fit.
    pub fn to_array(&self, data_type: &DataType) -> SqlResult<ArrayRef> {
        if *data_type == DataType::Float64 {
            let floats = map_values(&self.to_integers(), |value| {
                f64::from_bits(toggle_float_order(value) as u64)
            });
            return Ok(Arc::new(Float64Array::new(floats.into(), self.nulls.clone())));
        }
        let type_bounds = get_type_bounds(data_type).ok_or_else(|| build_type_error(data_type))?;
        if !type_bounds.contains_bounds(self.bounds) {
            let mut values = (0..self.length).filter_map(|index| self.get_value(index));
            if values.any(|value| !type_bounds.contains_bounds(Bounds::new(value, value))) {
                let message = format!("value out of range for type {data_type}");
                return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
            }
        }
        let buffer = match data_type.primitive_width() {
            None => {
                return Ok(Arc::new(BooleanArray::new(self.find_true_rows(), self.nulls.clone())));
            }
            Some(2) => Buffer::from_vec(map_values(&self.to_lanes::<i32>(), |value| value as i16)),
            Some(4) => self.to_lanes::<i32>().into_inner(),
            Some(8) => self.to_lanes::<i64>().into_inner(),
            Some(_) => self.to_lanes::<i128>().into_inner(),
        };
        let builder = ArrayData::builder(data_type.clone()).len(self.length).add_buffer(buffer);
        Ok(make_array(builder.nulls(self.nulls.clone()).build()?))
    }
}

/// Converts the bits of a float to an integer with its order, and back.
#[inline(always)]
pub(crate) fn toggle_float_order(bits: i64) -> i64 {
    bits ^ (bits >> 63 & i64::MAX)
}

fn build_type_error(data_type: &DataType) -> SqlError {
    SqlError::internal(format!("values of type {data_type} have no integer representation"))
}
