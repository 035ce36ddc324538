//! Gathers the values of Arrow arrays by index.
//!
//! Unlike Arrow's `take`, this prefetches from large arrays, and copies a short text with one
//! instruction instead of a call.

use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, UInt32Array, make_array};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::compute::take;
use arrow::datatypes::{ArrowNativeType, DataType};
use rumordb_segment::gather_texts;
use rumordb_types::SqlResult;

use crate::loops::gather_values;
use crate::selection::take_bits;

/// Returns the value of `array` at each of `indices`, which must be below its length.
pub fn take_array(array: &dyn Array, indices: &[u32]) -> SqlResult<ArrayRef> {
    fn gather_buffer<T: ArrowNativeType>(array: &dyn Array, indices: &[u32]) -> Buffer {
        gather_values(&array.to_data().buffer::<T>(0)[..array.len()], indices, |value| value).into()
    }
    let take_nulls = || {
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0)?;
        Some(NullBuffer::new(take_bits(nulls.inner(), indices)))
    };
    let values = match (array.data_type(), array.data_type().primitive_width()) {
        (_, Some(4)) => gather_buffer::<i32>(array, indices),
        (DataType::Int64 | DataType::Timestamp(..) | DataType::Float64, _) => {
            gather_buffer::<i64>(array, indices)
        }
        (DataType::Decimal128(..), _) => gather_buffer::<i128>(array, indices),
        (DataType::Utf8, _) => {
            return Ok(Arc::new(gather_texts(array.as_string(), indices, take_nulls())?));
        }
        _ => return Ok(take(array, &UInt32Array::from(indices.to_vec()), None)?),
    };
    let builder = ArrayData::builder(array.data_type().clone()).len(indices.len());
    Ok(make_array(builder.add_buffer(values).nulls(take_nulls()).build()?))
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int32Array, StringArray};
    use arrow::compute::cast;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn slices_of_each_layout_equal_those_of_arrow(
            values in vec(prop::option::of(0..40_i32), 2..60),
            indices in vec(any::<prop::sample::Index>(), 0..90),
        ) {
            let texts = values.iter().map(|value| value.map(|count| format!("{count}ä").repeat(count as usize)));
            let (texts, integers) = (StringArray::from_iter(texts), Int32Array::from(values.clone()));
            let types = [DataType::Int16, DataType::Int32, DataType::Int64, DataType::Decimal128(20, 2)];
            let numbers = types.map(|data_type| cast(&integers, &data_type).unwrap());
            let indices = Vec::from_iter(indices.iter().map(|index| index.index(values.len() - 1) as u32));
            for array in numbers.into_iter().chain([Arc::new(texts) as _]) {
                let array = array.slice(1, values.len() - 1);
                let expected = take(&array, &UInt32Array::from(indices.clone()), None).unwrap();
                prop_assert_eq!(&take_array(&array, &indices).unwrap(), &expected);
            }
        }
    }
}
