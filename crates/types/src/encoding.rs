//! Serialization and hashing of stored values.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::SqlResult;
use crate::error::build_corruption_error;

/// Returns the stored form of `value`.
pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    append_encoding(Vec::new(), value)
}

/// Returns `bytes` followed by the stored form of `value`.
pub fn append_encoding(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::serialize_with_flavor(value, bytes).expect("stored types have no fallible serializer")
}

/// Decodes `bytes`. An error names them as `description`.
pub fn decode_value<T: DeserializeOwned>(bytes: &[u8], description: &str) -> SqlResult<T> {
    postcard::from_bytes(bytes).map_err(|error| build_corruption_error(description, error))
}

/// Returns a collision-resistant hash of the encoding of `value`.
pub fn hash_to_bytes<const LENGTH: usize>(value: &impl Serialize) -> [u8; LENGTH] {
    let mut hash = [0; LENGTH];
    blake3::Hasher::new().update(&encode_value(value)).finalize_xof().fill(&mut hash);
    hash
}

/// Returns the first 64 bits of [`hash_to_bytes`].
pub fn hash_to_integer(value: &impl Serialize) -> u64 {
    u64::from_le_bytes(hash_to_bytes(value))
}
