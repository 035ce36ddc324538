//! The text of a session token: a version byte, a cut, the DDL in that cut which some node may lack,
//! an optional suffix and a MAC, in URL-safe Base64.
//!
//! The MAC keeps a client from presenting a cut that no node issued, which could make its commits
//! depend on commits that do not exist, or move the clocks.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ring::hmac;
use rumordb_catalog::TableChanges;
use rumordb_replication::CompactCut;
use rumordb_types::{SqlError, SqlResult, SqlState};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Version 1 has the same encoding, with fewer kinds of catalog entries.
const FORMAT_VERSION: u8 = 2;
const MAC_LENGTH: usize = 32;

/// Returns the token of `cut` and `changes`.
pub fn encode_token(key: &[u8; 32], cut: &CompactCut, changes: &TableChanges) -> SqlResult<String> {
    sign_payload(key, postcard::to_vec(&(FORMAT_VERSION, cut, changes)))
}

/// Does the same with a `suffix`, which [`decode_token`] of any release ignores.
pub fn encode_token_with_suffix(
    key: &[u8; 32],
    cut: &CompactCut,
    changes: &TableChanges,
    suffix: &impl Serialize,
) -> SqlResult<String> {
    sign_payload(key, postcard::to_vec(&(FORMAT_VERSION, cut, changes, suffix)))
}

/// Returns the suffix of the token `text`, if that is valid and has one.
pub fn decode_token_suffix<T: DeserializeOwned>(key: &[u8; 32], text: &str) -> Option<T> {
    let fields =
        postcard::from_bytes::<(u8, CompactCut, TableChanges, _)>(&verify_payload(key, text)?);
    Some(fields.ok()?.3)
}

fn verify_payload(key: &[u8; 32], text: &str) -> Option<Vec<u8>> {
    let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
    let (payload, mac) = bytes.split_last_chunk::<MAC_LENGTH>()?;
    hmac::verify(&hmac::Key::new(hmac::HMAC_SHA256, key), payload, mac).ok()?;
    Some(payload.to_vec())
}

fn sign_payload(
    key: &[u8; 32],
    payload: Result<Vec<u8>, impl std::fmt::Display>,
) -> SqlResult<String> {
    let mut bytes = payload
        .map_err(|error| SqlError::internal(format!("cannot encode the session token: {error}")))?;
    let mac = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), &bytes);
    bytes.extend_from_slice(mac.as_ref());
    Ok(URL_SAFE_NO_PAD.encode(bytes))
}

/// Returns the contents of a token that [`encode_token`] has issued with `key`, or of the empty string.
pub fn decode_token(key: &[u8; 32], text: &str) -> SqlResult<(CompactCut, TableChanges)> {
    if text.is_empty() {
        return Ok(Default::default());
    }
    let build_error = |cause: &str| {
        let message = format!("invalid value for parameter \"rumordb.session_token\": {cause}");
        SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
    };
    match verify_payload(key, text).as_deref() {
        Some([1..=FORMAT_VERSION, body @ ..]) => {
            postcard::from_bytes(body).map_err(|error| build_error(&error.to_string()))
        }
        Some([version, ..]) => Err(build_error(&format!(
            "it has format version {version}, but this node reads versions 1 to {FORMAT_VERSION}"
        ))),
        _ => Err(build_error("this cluster did not issue it")),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rumordb_types::{Cut, HybridTimestamp, OriginId};

    use super::*;

    #[test]
    fn fuzz_tokens_with_a_valid_mac() {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &[1; 32]);
        rumordb_fuzz::fuzz_messages(&[FORMAT_VERSION], |input| {
            let bytes = [input, hmac::sign(&key, input).as_ref()].concat();
            decode_token(&[1; 32], &URL_SAFE_NO_PAD.encode(bytes)).ok()
        });
    }

    #[test]
    fn fuzz_token_texts() {
        let samples = vec![
            encode_token(&[1; 32], &CompactCut::default(), &TableChanges::default())
                .unwrap()
                .into_bytes(),
        ];
        rumordb_fuzz::fuzz_decoder(samples, |input| {
            decode_token(&[1; 32], &String::from_utf8_lossy(input)).ok()
        });
    }

    proptest! {
        #[test]
        fn only_the_unchanged_token_is_accepted(entries: Vec<(u64, u64)>, at: prop::sample::Index) {
            let vector = entries.into_iter().map(|(origin, sequence)| (OriginId(origin), sequence));
            let cut = CompactCut::from(&Cut { vector: vector.collect(), timestamp: HybridTimestamp(7) });
            let mut token = encode_token(&[1; 32], &cut, &TableChanges::default()).unwrap();
            prop_assert_eq!(decode_token(&[1; 32], &token).unwrap().0, cut);
            prop_assert!(decode_token(&[2; 32], &token).is_err());
            let index = at.index(token.len());
            let replacement = if &token[index..=index] == "A" { "B" } else { "A" };
            token.replace_range(index..=index, replacement);
            prop_assert!(decode_token(&[1; 32], &token).is_err());
        }
    }
}
