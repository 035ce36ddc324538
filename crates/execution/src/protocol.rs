//! The network services of this crate, and the encoding of their messages.

use bytes::Bytes;
use rumordb_network::ServiceId;
use rumordb_types::{SqlError, SqlResult, SqlState};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Runs one attempt. The response is its completion, and dropping the call cancels it.
pub const TASK_SERVICE: ServiceId = ServiceId(30);
/// Reads a page of an attempt's output.
pub const FETCH_SERVICE: ServiceId = ServiceId(31);
/// Answers at once, and renews the lease of the query that the request names, if any.
pub const PROBE_SERVICE: ServiceId = ServiceId(32);
/// One-way: frees the state of a query.
pub const RELEASE_SERVICE: ServiceId = ServiceId(33);
/// Reads rows by primary key.
pub const LOOKUP_SERVICE: ServiceId = ServiceId(34);
/// Calls a service of another node. The response is empty if that fails.
pub const FORWARD_SERVICE: ServiceId = ServiceId(35);
/// Runs a batch of attempts through a relay.
pub const BATCH_SERVICE: ServiceId = ServiceId(40);
/// Returns the end of one attempt of a batch. Dropping the call cancels it.
pub const AWAIT_SERVICE: ServiceId = ServiceId(41);
/// One-way: names a node whose scans are persistently slow.
pub const SLOW_NODE_SERVICE: ServiceId = ServiceId(42);

/// The first byte of each message. It also covers the batches and plans inside.
const PROTOCOL_VERSION: u8 = 3;

pub fn encode_message(message: &impl Serialize) -> Bytes {
    let message = (PROTOCOL_VERSION, message);
    let mut bytes = Vec::with_capacity(postcard::serialized_size(&message).unwrap_or(0));
    postcard::to_extend(&message, &mut bytes)
        .expect("messages have known lengths and infallible serializers");
    bytes.into()
}

pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> SqlResult<T> {
    let build_error = |reason: String| {
        SqlError::new(SqlState::PROTOCOL_VIOLATION, format!("invalid query message: {reason}"))
    };
    match bytes.split_first() {
        Some((&PROTOCOL_VERSION, body)) => {
            postcard::from_bytes(body).map_err(|error| build_error(error.to_string()))
        }
        Some((version, _)) => {
            Err(build_error(format!("version {version}, expected {PROTOCOL_VERSION}")))
        }
        None => Err(build_error("no bytes".into())),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::exchange::{FetchRequest, FetchResponse};
    use crate::task::{TaskReply, TaskRequest};

    #[test]
    fn other_version_is_refused() {
        let error = decode_message::<u8>(&[PROTOCOL_VERSION + 1, 0]).unwrap_err();
        assert_eq!(error.state, SqlState::PROTOCOL_VIOLATION);
    }

    proptest! {
        #[test]
        fn arbitrary_bytes_decode_or_are_a_protocol_violation(body: Vec<u8>) {
            let bytes = [&[PROTOCOL_VERSION], &body[..]].concat();
            let errors = [
                decode_message::<TaskRequest>(&bytes).err(),
                decode_message::<TaskReply>(&bytes).err(),
                decode_message::<FetchRequest>(&bytes).err(),
                decode_message::<FetchResponse>(&bytes).err(),
            ];
            prop_assert!(errors.iter().flatten().all(|error| error.state == SqlState::PROTOCOL_VIOLATION));
        }
    }
}
