//! Serialization and hashing of the values that storage persists.

use rumordb_types::SqlResult;
use rumordb_types::compression::{compress_frame, decompress_frame};
use rumordb_types::error::build_corruption_error;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    append_encoding(Vec::new(), value)
}

pub(crate) fn append_encoding(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::serialize_with_flavor(value, bytes).expect("stored types have no fallible serializer")
}

/// Decodes `bytes`. An error names them as `description`.
pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8], description: &str) -> SqlResult<T> {
    postcard::from_bytes(bytes).map_err(|error| build_corruption_error(description, error))
}

/// Returns a collision-resistant hash of the encoding of `value`.
pub(crate) fn hash_to_bytes<const LENGTH: usize>(value: &impl Serialize) -> [u8; LENGTH] {
    let mut hash = [0; LENGTH];
    blake3::Hasher::new().update(&encode_value(value)).finalize_xof().fill(&mut hash);
    hash
}

pub(crate) fn hash_to_integer(value: &impl Serialize) -> u64 {
    u64::from_le_bytes(hash_to_bytes(value))
}

/// Encodes and compresses `value`, with a checksum.
pub(crate) fn compress_value(value: &impl Serialize) -> SqlResult<Vec<u8>> {
    let encoded = encode_value(value);
    let mut bytes = Vec::new();
    compress_frame(&encoded, &[], &mut bytes)?;
    bytes.extend((encoded.len() as u64).to_le_bytes());
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    Ok(bytes)
}

/// Returns what [`compress_value`] wrote without its checksum, if that matches.
pub(crate) fn verify_checksum<'a>(bytes: &'a [u8], description: &str) -> SqlResult<&'a [u8]> {
    (bytes.split_last_chunk())
        .filter(|(contents, checksum)| crc32fast::hash(contents) == u32::from_le_bytes(**checksum))
        .map(|(contents, _)| contents)
        .ok_or_else(|| build_corruption_error(description, "its checksum does not match"))
}

/// Decodes what [`compress_value`] wrote. An error names `bytes` as `description`.
pub(crate) fn decompress_value<T: DeserializeOwned>(
    bytes: &[u8],
    description: &str,
) -> SqlResult<T> {
    decode_value(&decompress_bytes(bytes, description)?, description)
}

/// Decodes a pair that [`compress_value`] wrote. An older format has only the first value.
pub(crate) fn decompress_extended_value<T: DeserializeOwned, E: DeserializeOwned>(
    bytes: &[u8],
    description: &str,
) -> SqlResult<(T, Option<E>)> {
    decode_extended_value(&decompress_bytes(bytes, description)?, description)
}

/// Decodes a pair that [`encode_value`] wrote. An older format has only the first value.
pub(crate) fn decode_extended_value<T: DeserializeOwned, E: DeserializeOwned>(
    bytes: &[u8],
    description: &str,
) -> SqlResult<(T, Option<E>)> {
    let (value, extension) = postcard::take_from_bytes(bytes)
        .map_err(|error| build_corruption_error(description, error))?;
    Ok((value, (!extension.is_empty()).then(|| decode_value(extension, description)).transpose()?))
}

fn decompress_bytes(bytes: &[u8], description: &str) -> SqlResult<Vec<u8>> {
    let (compressed, length) = (verify_checksum(bytes, description)?.split_last_chunk())
        .ok_or_else(|| build_corruption_error(description, "it is too short"))?;
    decompress_frame(compressed, &[], u64::from_le_bytes(*length) as usize)
        .map_err(|cause| build_corruption_error(description, cause))
}
