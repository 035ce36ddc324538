//! Compression and checksums of the values that storage persists.

use rumordb_types::SqlResult;
use rumordb_types::compression::{compress_frame, decompress_frame};
pub(crate) use rumordb_types::encoding::{
    append_encoding, decode_value, encode_value, hash_to_bytes, hash_to_integer,
};
use rumordb_types::error::build_corruption_error;
use serde::Serialize;
use serde::de::DeserializeOwned;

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
