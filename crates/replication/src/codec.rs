//! The encoding of messages and log entries: a version byte followed by postcard.

use bytes::Bytes;
use postcard::SerializerError;
use postcard::ser_flavors::Flavor;
use rumordb_storage::SegmentDelta;
use rumordb_types::compression::{compress_frame, decompress_frame};
pub(crate) use rumordb_types::error::build_corruption_error;
use rumordb_types::{Delta, SqlError, SqlResult};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::log::LogEntry;
use crate::worker::PrefixLink;

/// The ids of bases, which session tokens hold, are hashes of an encoding with this version.
const FORMAT_VERSION: u8 = 1;
/// Version 2 adds the revisions of seals, and kinds of operations, catalog entries and expiries.
/// Version 3 adds skipped writes, and version 4 the branch of an upsert and the old key of a moved row.
/// Version 5 adds a conflict rule, and version 6 tagged metadata.
const LOG_ENTRY_VERSION: u8 = 6;

/// The largest size of decompressed deltas, in bytes.
const MAX_DELTAS_SIZE: usize = 2 << 30;

/// Returns the length of the encoding of `value`.
pub fn measure_encoding(value: &impl Serialize) -> usize {
    1 + postcard::serialized_size(value).expect("replication's types have no fallible serializer")
}

/// Writes the encoding of `entry` to `output`.
pub fn write_log_entry<F: Flavor>(output: F, entry: &LogEntry) -> Result<F::Output, F::PushError> {
    write_encoding(output, LOG_ENTRY_VERSION, entry)
}

/// Decodes an entry that this or an earlier release has written.
pub fn decode_log_entry(bytes: &[u8]) -> SqlResult<LogEntry> {
    decode_versioned_value(bytes, LOG_ENTRY_VERSION, "an entry of the commit log")
}

fn write_encoding<F: Flavor>(
    output: F,
    version: u8,
    value: &impl Serialize,
) -> Result<F::Output, F::PushError> {
    postcard::serialize_with_flavor(&(version, value), output).map_err(|error| match error {
        SerializerError::PushError(error) => error,
        _ => unreachable!("replication's types have no fallible serializer"),
    })
}

/// Returns the encoding of `value`.
pub fn encode_value(value: &impl Serialize) -> Bytes {
    encode_versioned_value(FORMAT_VERSION, value)
}

/// Returns the encoding of `value` in a format that has its own `version`.
pub fn encode_versioned_value(version: u8, value: &impl Serialize) -> Bytes {
    let Ok(buffer) = write_encoding(Vec::with_capacity(measure_encoding(value)), version, value);
    buffer.into()
}

/// Decodes `bytes`. An error names them as `description`.
pub fn decode_value<T: DeserializeOwned>(bytes: &[u8], description: &str) -> SqlResult<T> {
    decode_versioned_value(bytes, FORMAT_VERSION, description)
}

/// Decodes `bytes`, whose version must be at most `max_version`.
pub fn decode_versioned_value<T: DeserializeOwned>(
    bytes: &[u8],
    max_version: u8,
    description: &str,
) -> SqlResult<T> {
    match bytes.split_first() {
        Some((version, body)) if (1..=max_version).contains(version) => {
            postcard::from_bytes(body).map_err(|error| build_corruption_error(description, error))
        }
        Some((version, _)) => Err(SqlError::unsupported(format!(
            "format version {version} of {description} (expected 1 to {max_version})"
        ))),
        None => Err(build_corruption_error(description, "it is empty")),
    }
}

/// Deltas as they travel. Only workers compress and decompress them; the protocol forwards them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CompressedDeltas {
    /// The deltas that travel as rows. Empty if there are none.
    frame: Bytes,
    pub(crate) link: Option<PrefixLink>,
    /// The deltas that travel as replicas store them.
    pub(crate) segment_deltas: Vec<SegmentDelta>,
}

impl From<SegmentDelta> for CompressedDeltas {
    fn from(delta: SegmentDelta) -> Self {
        Self { segment_deltas: vec![delta], ..Self::default() }
    }
}

impl CompressedDeltas {
    /// Compresses `encoded` as the continuation of `prefix`.
    pub(crate) fn compress_encoding(encoded: &[u8], prefix: &[u8]) -> SqlResult<Self> {
        let mut frame = Vec::new();
        compress_frame(encoded, prefix, &mut frame)?;
        Ok(Self { frame: frame.into(), ..Self::default() })
    }

    pub(crate) fn decompress(&self) -> SqlResult<Vec<Delta>> {
        if self.frame.is_empty() {
            return Ok(Vec::new());
        }
        decode_deltas(&self.decompress_encoding(&[])?)
    }

    pub(crate) fn decompress_encoding(&self, prefix: &[u8]) -> SqlResult<Vec<u8>> {
        decompress_frame(&self.frame, prefix, MAX_DELTAS_SIZE)
            .map_err(|cause| build_corruption_error("a list of deltas", cause))
    }

    pub(crate) fn get_size(&self) -> usize {
        self.frame.len()
            + self.segment_deltas.iter().map(SegmentDelta::get_byte_count).sum::<usize>()
    }
}

pub(crate) fn decode_deltas(encoded: &[u8]) -> SqlResult<Vec<Delta>> {
    decode_value(encoded, "a list of deltas")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rumordb_types::SqlState;

    use super::*;
    use crate::protocol::Message;

    #[test]
    fn another_format_version_is_refused() {
        let mut bytes = Message::Ping.encode().to_vec();
        assert!(matches!(Message::decode(&bytes), Ok(Message::Ping)));
        bytes[0] += 1;
        assert_eq!(Message::decode(&bytes).unwrap_err().state, SqlState::FEATURE_NOT_SUPPORTED);
    }

    proptest! {
        #[test]
        fn arbitrary_bytes_decode_or_are_reported_as_corrupt(
            body in prop::collection::vec(prop_oneof![0..24u8, any::<u8>()], 0..64),
        ) {
            let bytes = [&[FORMAT_VERSION], &body[..]].concat();
            let deltas = CompressedDeltas::compress_encoding(&bytes, &[]).unwrap();
            let errors = [
                Message::decode(&bytes).err(),
                decode_log_entry(&bytes).err(),
                deltas.decompress().err(),
            ];
            for error in errors.iter().flatten() {
                prop_assert_eq!(error.state, SqlState::DATA_CORRUPTED);
            }
        }
    }
}
