//! The requests of a store and the responses of its gateway.
//!
//! A message is a version byte and a compressed `postcard` value. It travels as the parameter and the
//! result of `CALL rumordb.exchange($1)`, so the link has the TLS and the logins of any SQL client.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rumordb_catalog::ColumnSpecification;
use rumordb_types::compression::{compress_frame, decompress_frame};
use rumordb_types::hash::hash_bytes;
use rumordb_types::{ColumnId, SqlError, SqlResult, SqlState, TableId, Value};
use serde::{Deserialize, Serialize};

use crate::transaction::WriteKind;

const PROTOCOL_VERSION: u8 = 1;
/// Holds a batch that ends with the largest transaction.
const MAX_REQUEST_BYTES: usize = crate::transaction::MAX_TRANSACTION_BYTES + (2 << 20);
/// Holds the largest row of a table.
const MAX_RESPONSE_BYTES: usize = 64 << 20;
/// The encoded size of the changes that a store applies in one commit. Larger ones cause a reload.
pub const MAX_CHANGE_BYTES: usize = 2 << 20;

/// Stands for the cut of a store's replicated entries if the store has lost it. It is no valid session token.
pub const UNKNOWN_CUT: &str = "unknown";

/// A random number that a store process chooses when it starts.
pub type BootId = i64;

/// A message from a store.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Gets a [`Response::Receipt`].
    Forward(Batch),
    /// Gets a [`Response::Changes`] or a [`Response::Reload`], at the gateway's next round.
    ReadChanges(ChangeRequest),
    /// Gets the next [`Response::Page`] of a reload.
    ReadPage,
}

/// A message from a gateway.
#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
    /// The batch is durable in the cluster.
    Receipt(Receipt),
    /// The changes up to a position. Each published table has parts of encoded [`RowChange`]s.
    Changes(FeedPosition, Vec<Vec<Bytes>>),
    /// The store must replace its tables by these, whose rows at the position follow as pages.
    Reload(FeedPosition, Vec<PublishedTable>),
    /// The index of a table with encoded [`RowChange::Added`], or `None` after the last page.
    Page(Option<(usize, Bytes)>),
}

/// Consecutive entries of an outbox, all of one boot.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    /// The boot of the entries.
    pub boot_id: BootId,
    /// The sequence of each entry, ascending, with its encoded [`crate::transaction::Transaction`].
    pub entries: Vec<(u64, Bytes)>,
    /// The last sequence that this batch covers, with the omitted entries that the cluster already has.
    pub end_sequence: u64,
    /// Whether the outbox had no later entry when the previous receipt of the connection had arrived.
    pub is_last: bool,
    /// In the first batch of a connection, the [`Receipt::replicated_cut`] of the entries that the
    /// connection does not send. All its commits depend on this cut.
    pub predecessor_cut: Option<String>,
    /// In the first batch of a connection, the cut of the local copy. It has the definitions that the store
    /// knows, so a gateway that lacks it rejects no entry.
    pub copy_cut: Option<String>,
    /// With `predecessor_cut`, the boot of the last of those entries, if that is known. It follows the
    /// [`Request`], where a gateway that does not know it ignores it.
    #[serde(skip)]
    pub predecessor_boot_id: Option<BootId>,
}

/// The response to a [`Batch`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// The cluster has applied or rejected the entries of the batch's boot up to this sequence. A
    /// batch that needs many commits can end before its last entry.
    pub applied_sequence: u64,
    /// The batches of this connection cannot become void up to this `end_sequence`.
    pub replicated_sequence: u64,
    /// A cut that holds the entries up to `replicated_sequence`, if that has advanced.
    pub replicated_cut: Option<String>,
    /// What the privileges of the store allow.
    pub writable_tables: WritableTables,
    /// Whether the gateway reaches no majority of the nodes, so that `writable_tables` revokes nothing.
    pub may_lack_grants: bool,
}

/// The names of published tables, each with a kind of write that the store may forward to it.
pub type WritableTables = BTreeSet<(String, WriteKind)>;

/// What a local copy holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct ChangeRequest {
    /// The [`hash_tables`] of its tables.
    pub tables_hash: u64,
    /// Its cut, or `None` to request a reload.
    pub cut: Option<String>,
    /// Its last cut that is known to be replicated. A gateway that is cut off from `cut` starts a reload
    /// that includes this one.
    pub replicated_cut: Option<String>,
    /// A cut that holds the entries that have left the outbox. The cut of a reload includes it.
    pub released_cut: Option<String>,
    /// The boots that can have entries in the outbox.
    pub boot_ids: Vec<BootId>,
}

/// A cut of the cluster, and the part of an outbox that it holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct FeedPosition {
    /// The cut, as a session token.
    pub cut: String,
    /// The last sequence in the cut of each requested boot that has one.
    pub sequences: BTreeMap<BootId, u64>,
    /// Whether the cut of the [`ChangeRequest`] is replicated, so that it does not depend on this gateway.
    pub is_start_replicated: bool,
}

/// A difference between two cuts of a table. An updated row is both removed and added.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum RowChange {
    /// A row with the columns of its [`PublishedTable`].
    Added(Vec<Value>),
    /// A primary key.
    Removed(Vec<Value>),
}

/// The current definition of a table in a publication.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublishedTable {
    /// The name at the stores, without a schema.
    pub name: String,
    /// The id in the cluster that `TRUNCATE` and `RENAME` preserve.
    pub id: TableId,
    /// The columns without the dropped ones, each with its id in the cluster.
    pub columns: Vec<(ColumnId, ColumnSpecification)>,
    /// The column ids of the tables from which `ALTER TABLE` has copied this one, each with its id in
    /// `columns` if that is certain.
    pub copied_columns: Vec<(ColumnId, Option<ColumnId>)>,
    /// The indices of the primary key columns, in key order.
    pub primary_key: Vec<usize>,
    /// The `CHECK` constraints, as SQL text.
    pub checks: Vec<String>,
    /// The filter of the publication, as SQL text.
    pub filter: Option<String>,
    /// The index of an integer column that the filter requires to equal `current_store()`.
    pub store_column: Option<usize>,
}

/// Returns a hash that changes with any definition or filter of `tables`.
pub fn hash_tables(tables: &[PublishedTable]) -> u64 {
    hash_bytes(&encode_value(&tables))
}

impl PublishedTable {
    /// Fails with SQLSTATE 0A000 if the table has a generated key, which changes whenever its rows are copied.
    pub fn check_is_editable(&self) -> SqlResult<()> {
        if self.columns.iter().all(|(_, column)| !column.is_hidden) {
            return Ok(());
        }
        let feature = format!(
            "at a store, an UPDATE or a DELETE of table \"{}\" without a primary key",
            self.name
        );
        Err(SqlError::unsupported(feature).with_hint("Add a primary key in the cluster."))
    }
}

impl RowChange {
    /// Appends the encoding of the change to `output`.
    pub fn append_encoding(&self, output: &mut Vec<u8>) {
        output.extend(encode_value(self));
    }

    /// Decodes consecutive changes.
    pub fn decode_list(mut bytes: &[u8]) -> SqlResult<Vec<Self>> {
        let mut changes = Vec::new();
        while !bytes.is_empty() {
            let (change, rest) = postcard::take_from_bytes(bytes).map_err(build_message_error)?;
            changes.push(change);
            bytes = rest;
        }
        Ok(changes)
    }
}

impl Request {
    /// Returns the message.
    pub fn encode_message(&self) -> SqlResult<Vec<u8>> {
        match self {
            Self::Forward(Batch { predecessor_boot_id: Some(id), .. }) => {
                encode_message(&(self, id))
            }
            _ => encode_message(self),
        }
    }

    /// Decodes the message of a store, which is not trusted.
    pub fn decode_message(message: &[u8]) -> SqlResult<Self> {
        let bytes = decompress_message(message, MAX_REQUEST_BYTES)?;
        let (mut request, rest) = postcard::take_from_bytes(&bytes).map_err(build_message_error)?;
        if let Self::Forward(batch) = &mut request {
            batch.predecessor_boot_id = postcard::from_bytes(rest).ok();
        }
        Ok(request)
    }
}

impl Response {
    /// Returns the message.
    pub fn encode_message(&self) -> SqlResult<Vec<u8>> {
        encode_message(self)
    }

    pub(crate) fn decode_message(message: &[u8]) -> SqlResult<Self> {
        let bytes = decompress_message(message, MAX_RESPONSE_BYTES)?;
        postcard::from_bytes(&bytes).map_err(build_message_error)
    }
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("the types of this crate have no fallible serializer")
}

/// Returns `payload` followed by its CRC-32.
pub(crate) fn append_checksum(mut payload: Vec<u8>) -> Vec<u8> {
    payload.extend(crc32fast::hash(&payload).to_le_bytes());
    payload
}

/// Reverses [`append_checksum`], or returns `None` if the checksum does not match.
pub(crate) fn verify_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (payload, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(payload).to_le_bytes() == *checksum).then_some(payload)
}

/// Returns the error for a message that is invalid because of `cause`.
pub fn build_message_error(cause: impl std::fmt::Display) -> SqlError {
    let message = format!("invalid message between a store and its gateway: {cause}");
    SqlError::new(SqlState::PROTOCOL_VIOLATION, message)
}

fn encode_message(value: &impl Serialize) -> SqlResult<Vec<u8>> {
    let mut frame = Vec::new();
    compress_frame(&encode_value(value), &[], &mut frame)?;
    Ok([&[PROTOCOL_VERSION], &frame[..]].concat())
}

fn decompress_message(message: &[u8], max_length: usize) -> SqlResult<Vec<u8>> {
    let [PROTOCOL_VERSION, frame @ ..] = message else {
        return Err(build_message_error(format!("expected protocol version {PROTOCOL_VERSION}")));
    };
    decompress_frame(frame, &[], max_length).map_err(build_message_error)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_requests() {
        let batch = Batch { entries: vec![(1, "entry".into())], ..Batch::default() };
        rumordb_fuzz::fuzz_decoder(vec![encode_value(&Request::Forward(batch))], |input| {
            let mut frame = Vec::new();
            compress_frame(input, &[], &mut frame).unwrap();
            Request::decode_message(&[&[PROTOCOL_VERSION], &frame[..]].concat()).ok()
        });
    }

    #[test]
    fn oversized_request_is_refused() {
        let entries = vec![(1, vec![0; MAX_REQUEST_BYTES].into())];
        let message = Request::Forward(Batch { entries, ..Batch::default() }).encode_message();
        let error = Request::decode_message(&message.unwrap()).unwrap_err();
        assert_eq!(error.state, SqlState::PROTOCOL_VIOLATION);
    }
}
