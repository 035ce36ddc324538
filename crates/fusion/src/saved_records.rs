//! The stored form of derived state: records with checksums, and vectors without the ids of a process.

use std::io::{self, Read, Write};

use bytes::Bytes;
use rumordb_kernels::{IntegerVector, PackedVector, RankIndex, build_bitmap, list_set_bits};
use rumordb_types::SqlResult;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::scan::Encoding;
use crate::wire::{
    build_protocol_error, decode_array, decode_message, encode_array, encode_message,
};

/// Limits the memory that a damaged length can take.
const MAX_RECORD_SIZE: u64 = 128 << 20;

/// A vector of values. It has only those interned values that it uses.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedValues {
    /// For each value, its integer, or its index in `distinct_values`.
    values: PackedVector,
    distinct_values: Option<Bytes>,
}

impl SavedValues {
    /// `values` are in `encoding`.
    pub fn encode_values(values: &IntegerVector, encoding: &Encoding) -> SqlResult<Self> {
        let valid_rows = values.find_valid_rows();
        let first_id = valid_rows.set_indices().next().and_then(|row| values.get_value(row));
        let Some((id_count, first_id)) = encoding.count_values().zip(first_id) else {
            return Ok(Self { values: PackedVector::pack_vector(values), distinct_values: None });
        };
        let ids = values.to_indices(0, first_id as u32);
        let used_ids = build_bitmap(id_count, ids.iter().copied());
        let build_vector = |ids| IntegerVector::from_offsets(ids, 0, 1, id_count as u32 - 1);
        let indices = build_vector(RankIndex::new(&used_ids).find_ranks(&ids)).compact_values();
        let array = encoding.decode_vector(&build_vector(list_set_bits(&used_ids)))?;
        Ok(Self {
            values: PackedVector::pack_vector(&indices.with_nulls(Some(valid_rows.into()))),
            distinct_values: Some(encode_array(array)?),
        })
    }

    /// Returns the `length` values in `encoding`, which may be that of another process.
    pub fn decode_values(&self, length: usize, encoding: &Encoding) -> SqlResult<IntegerVector> {
        let values = self.values.unpack_vector(length)?;
        let Some(bytes) = &self.distinct_values else { return Ok(values) };
        let ids = encoding.encode_array(&decode_array(bytes)?)?;
        let nulls = Some(values.find_valid_rows().into());
        Ok(ids.take_values(&values.to_indices(0, 0)).with_nulls(nulls))
    }
}

/// Writes the length and the checksum of `record`, and then `record`.
pub(crate) fn write_record(
    output: &mut (impl Write + ?Sized),
    record: &impl Serialize,
) -> SqlResult<()> {
    let bytes = encode_message(record)?;
    output.write_all(&(bytes.len() as u64).to_le_bytes())?;
    output.write_all(blake3::hash(&bytes).as_bytes())?;
    Ok(output.write_all(&bytes)?)
}

/// Returns `None` at the end of `input`.
pub(crate) fn read_record<T: DeserializeOwned>(input: &mut impl Read) -> SqlResult<Option<T>> {
    let (mut length, mut checksum, mut bytes) = ([0; 8], [0; blake3::OUT_LEN], Vec::new());
    match input.read_exact(&mut length) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        result => result?,
    }
    input.read_exact(&mut checksum)?;
    input.take(u64::from_le_bytes(length).min(MAX_RECORD_SIZE)).read_to_end(&mut bytes)?;
    if blake3::hash(&bytes) != checksum {
        return Err(build_protocol_error("the checksum of a saved record does not match"));
    }
    decode_message(&bytes).map(Some)
}
