//! Vectors whose buffers are stored outside of memory, unchanged, so that loading one is only a read.

use arrow::buffer::BooleanBuffer;
use bytemuck::Pod;
use rumordb_types::SqlResult;

use crate::vector::{Bounds, IntegerVector, Lane, Values};

/// An [`IntegerVector`] that has a `Handle` instead of each buffer.
pub struct ExternalVector<Handle> {
    /// The size of one value in bytes, and the values. `None` for a constant.
    values: Option<(usize, Handle)>,
    validity: Option<Handle>,
    bounds: Bounds,
    length: usize,
}

impl<Handle> ExternalVector<Handle> {
    /// Passes each buffer of `vector` to `write_bytes`.
    pub fn store_vector(
        vector: &IntegerVector,
        write_bytes: impl Fn(&[u8]) -> SqlResult<Handle>,
    ) -> SqlResult<Self> {
        let values = match &vector.values {
            Values::Constant => None,
            Values::U16(values) => Some((2, write_bytes(values.inner())?)),
            Values::I32(values) => Some((4, write_bytes(values.inner())?)),
            Values::I64(values) => Some((8, write_bytes(values.inner())?)),
            Values::I128(values) => Some((16, write_bytes(values.inner())?)),
        };
        let validity = (vector.nulls.as_ref())
            .map(|nulls| write_bytes(&nulls.inner().sliced()[..vector.length.div_ceil(8)]));
        let (bounds, length) = (vector.bounds, vector.length);
        Ok(Self { values, validity: validity.transpose()?, bounds, length })
    }

    /// Returns the vector. `read_bytes` must fill its argument with exactly the bytes that were written.
    pub fn load_vector(
        &self,
        read_bytes: impl Fn(&Handle, &mut [u8]) -> SqlResult<()>,
    ) -> SqlResult<IntegerVector> {
        let vector = match &self.values {
            None => IntegerVector::repeat_value(Some(self.bounds.min), self.length),
            Some((2, handle)) => self.load_lanes::<u16>(handle, &read_bytes)?,
            Some((4, handle)) => self.load_lanes::<i32>(handle, &read_bytes)?,
            Some((8, handle)) => self.load_lanes::<i64>(handle, &read_bytes)?,
            Some((_, handle)) => self.load_lanes::<i128>(handle, &read_bytes)?,
        };
        let Some(handle) = &self.validity else { return Ok(vector) };
        let mut bytes = vec![0; self.length.div_ceil(8)];
        read_bytes(handle, &mut bytes)?;
        Ok(vector.with_nulls(Some(BooleanBuffer::new(bytes.into(), 0, self.length).into())))
    }

    fn load_lanes<T: Lane + Pod>(
        &self,
        handle: &Handle,
        read_bytes: impl Fn(&Handle, &mut [u8]) -> SqlResult<()>,
    ) -> SqlResult<IntegerVector> {
        let mut lanes = vec![T::default(); self.length];
        read_bytes(handle, bytemuck::cast_slice_mut(&mut lanes))?;
        Ok(IntegerVector::from_lanes(lanes, self.bounds))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn sliced_vectors_round_trip_at_every_width(
            values in prop::collection::vec(prop::option::of(any::<u128>()), 3..100),
            shift in 1_u32..=128,
        ) {
            let build_piece = |value: &Option<u128>| {
                IntegerVector::repeat_value(value.map(|value| value.unbounded_shr(shift) as i128), 1)
            };
            let vector = IntegerVector::build_table(&Vec::from_iter(values.iter().map(build_piece)));
            let vector = vector.slice_values(3, values.len() - 3);
            let external = ExternalVector::store_vector(&vector, |bytes| Ok(bytes.to_vec())).unwrap();
            let loaded = external.load_vector(|bytes, output| {
                output.copy_from_slice(bytes);
                Ok(())
            });
            let list_values = |vector: &IntegerVector| {
                Vec::from_iter((0..vector.get_length()).map(|index| vector.get_value(index)))
            };
            prop_assert_eq!(list_values(&loaded.unwrap()), list_values(&vector));
        }
    }
}
