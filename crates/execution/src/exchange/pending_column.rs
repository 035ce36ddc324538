//! One column of the rows that a router has collected.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::compute::concat;
use arrow::datatypes::DataType;
use itertools::Itertools;
use rumordb_kernels::{IntegerVector, ValueInterner, take_array};
use rumordb_types::SqlResult;

use super::encoding::ChunkColumn;
use crate::batch_size::list_large_value_offsets;

/// Every chunk repeats the whole dictionary.
const MAX_ENTRY_COUNT: usize = 256;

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

    /// Removes all values, and returns those with `indices`.
    pub fn take_values(&mut self, indices: &[u32]) -> SqlResult<ChunkColumn> {
        let parts = std::mem::take(&mut self.parts);
        let values = concat(&parts.iter().map(Arc::as_ref).collect_vec())?;
        drop(parts);
        let dictionary = self.interner.as_mut().map(ValueInterner::get_values).transpose()?;
        Ok(ChunkColumn { values: take_array(&values, indices)?, dictionary })
    }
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
