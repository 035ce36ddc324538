//! One column of the rows that a router has collected.

use std::cell::OnceCell;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array};
use arrow::buffer::NullBuffer;
use arrow::compute::concat;
use arrow::datatypes::{ArrowNativeType, DataType};
use itertools::Itertools;
use rumordb_kernels::{
    IntegerVector, ValueInterner, list_set_bits, pack_bits, scatter_values, take_array,
};
use rumordb_types::SqlResult;

use super::encoding::{ChunkColumn, are_narrow, is_packable};
use crate::batch_size::list_large_value_offsets;

/// Every chunk repeats the whole dictionary.
const MAX_ENTRY_COUNT: usize = 256;

/// The new order of some rows.
pub struct Permutation {
    /// The new index of each row.
    positions: Vec<u32>,
    /// The row at each new index.
    indices: OnceCell<Vec<u32>>,
}

impl Permutation {
    pub fn from_positions(positions: Vec<u32>) -> Self {
        Self { positions, indices: OnceCell::new() }
    }

    pub fn from_indices(indices: Vec<u32>) -> Self {
        Self { positions: invert_permutation(&indices), indices: indices.into() }
    }

    fn get_indices(&self) -> &[u32] {
        self.indices.get_or_init(|| invert_permutation(&self.positions))
    }
}

fn invert_permutation(values: &[u32]) -> Vec<u32> {
    let mut inverse = vec![0; values.len()];
    values.iter().zip(0..).for_each(|(&value, index)| inverse[value as usize] = index);
    inverse
}

/// A text column with few short values is held as their codes, which are cheaper to reorder and encode.
pub struct PendingColumn {
    parts: Vec<ArrayRef>,
    /// `None` unless `parts` are codes.
    interner: Option<ValueInterner>,
}

impl PendingColumn {
    pub fn new(data_type: &DataType) -> SqlResult<Self> {
        let interner = (*data_type == DataType::Utf8).then(|| ValueInterner::new(data_type));
        Ok(Self { parts: Vec::new(), interner: interner.transpose()? })
    }

    pub fn append_values(&mut self, values: &ArrayRef) -> SqlResult<()> {
        if let Some(mut interner) = self.interner.take() {
            if let Some(codes) = encode_values(&mut interner, values)? {
                self.parts.push(codes.to_array(&DataType::Int32)?);
                self.interner = Some(interner);
                return Ok(());
            }
            for part in &mut self.parts {
                *part = interner.decode_ids(&IntegerVector::from_array(part)?)?;
            }
        }
        self.parts.push(values.clone());
        Ok(())
    }

    /// Removes all values, and returns them in the order of `permutation`.
    pub fn take_values(&mut self, permutation: &Permutation) -> SqlResult<ChunkColumn> {
        let parts = std::mem::take(&mut self.parts);
        let dictionary = self.interner.as_mut().map(ValueInterner::get_values).transpose()?;
        if let Some(values) = scatter_integers(&parts, &permutation.positions) {
            return Ok(ChunkColumn { values: Arc::new(values), dictionary });
        }
        let values = concat(&parts.iter().map(Arc::as_ref).collect_vec())?;
        drop(parts);
        Ok(ChunkColumn { values: take_array(&values, permutation.get_indices())?, dictionary })
    }
}

/// Moves the values of `parts` to `positions` in one pass, as the integers that the encoding packs.
/// Returns `None` unless they are such integers.
fn scatter_integers(parts: &[ArrayRef], mut positions: &[u32]) -> Option<Int64Array> {
    fn scatter_part<T: ArrowNativeType>(
        output: &mut [i64],
        positions: &[u32],
        values: &[T],
        convert: impl Fn(T) -> i64,
    ) {
        scatter_values(output, positions, values, |_, value| convert(value));
    }
    let data_type = parts.first()?.data_type();
    let width =
        data_type.primitive_width().filter(|&width| width >= 4 && is_packable(data_type))?;
    let (mut output, mut validity) = (vec![0; positions.len()], Vec::new());
    for part in parts {
        let (data, positions) = (part.to_data(), positions.split_off(..part.len())?);
        match width {
            4 => scatter_part(&mut output, positions, data.buffer::<i32>(0), i64::from),
            8 => scatter_part(&mut output, positions, data.buffer::<i64>(0), |value| value),
            _ => {
                let values = Some(&data.buffer(0)[..part.len()]).filter(|all| are_narrow(all))?;
                scatter_part(&mut output, positions, values, |value| value as i64);
            }
        }
        if let Some(nulls) = part.nulls().filter(|nulls| nulls.null_count() > 0) {
            validity.resize(output.len(), true);
            for row in list_set_bits(&!nulls.inner()) {
                validity[positions[row as usize] as usize] = false;
            }
        }
    }
    let nulls = (!validity.is_empty()).then(|| NullBuffer::new(pack_bits(&validity, |flag| flag)));
    Some(Int64Array::new(output.into(), nulls))
}

/// Returns the codes of `values`, unless those are too large or too many for a dictionary.
fn encode_values(
    interner: &mut ValueInterner,
    values: &ArrayRef,
) -> SqlResult<Option<IntegerVector>> {
    let are_short = list_large_value_offsets(values).is_none();
    let codes = are_short.then(|| interner.intern_values(values)).transpose()?;
    Ok(codes.filter(|_| interner.get_value_count() <= MAX_ENTRY_COUNT))
}
