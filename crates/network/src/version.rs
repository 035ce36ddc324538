//! The versions of the protocol between nodes, and which of them can communicate.
//!
//! Adjacent versions do, at the lower one. `docs/internals/protocol-versions.md` has the rule for
//! changing a message.

/// The version of all packets and messages of this build.
pub const PROTOCOL_VERSION: u8 = 9;

/// Each earlier version communicates only with itself.
const FIRST_NEGOTIATED_VERSION: u8 = 8;

/// Iterates over the versions that a node with `version` offers in a handshake, highest first.
pub fn list_offered_versions(version: u8) -> impl Iterator<Item = u8> {
    let previous = (version > FIRST_NEGOTIATED_VERSION).then(|| version - 1);
    [version].into_iter().chain(previous)
}

/// Returns whether nodes with the versions `left` and `right` offer a common one.
pub fn are_compatible(left: u8, right: u8) -> bool {
    list_offered_versions(left.max(right)).any(|version| version == left.min(right))
}

const PROTOCOL_NAME_PREFIX: &str = "rumordb/";

/// Returns the name of `version` in a TLS handshake.
pub fn format_protocol_name(version: u8) -> Vec<u8> {
    format!("{PROTOCOL_NAME_PREFIX}{version}").into_bytes()
}

/// Inverts [`format_protocol_name`].
pub fn parse_protocol_name(name: &[u8]) -> Option<u8> {
    str::from_utf8(name).ok()?.strip_prefix(PROTOCOL_NAME_PREFIX)?.parse().ok()
}
