//! Moves rows from the tasks of one stage to those of the next.
//!
//! A producer encodes its rows into chunks. A hash exchange has one *share* of chunks per consumer
//! task, and tags each chunk with a *bucket*, the consumer thread that reads it. Other exchanges
//! have one share and one bucket. Consumers pull their share in pages.

mod buffer;
mod encoding;
mod fetch;
mod key_hash;
mod keys;
mod packing;
mod pending_column;
mod read;
mod router;
mod spill;
mod split_filter;
#[cfg(test)]
mod tests;
mod window;
mod write;

use bytes::Bytes;
use rumordb_types::NodeId;
use serde::{Deserialize, Serialize};

pub(crate) use self::encoding::{decode_batch, decompress_bytes};
pub(crate) use self::fetch::serve_fetch;
#[cfg(test)]
pub(crate) use self::fetch::{FetchRequest, FetchResponse};
pub use self::key_hash::hash_keys;
pub(crate) use self::keys::read_key_set;
pub use self::read::ExchangeReadExec;
pub(crate) use self::router::{HashRouting, ShareMapping, find_split_group};
pub(crate) use self::spill::SpilledRows;
pub use self::split_filter::SplitFilter;
pub(crate) use self::write::write_output;
use crate::scheduler::{AttemptId, OutputLocation};
use crate::{KeyOutput, SelfJoinInput, StageIndex};

/// The size at which a page ends.
const PAGE_SIZE: usize = 512 << 10;

/// One encoded batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub bucket: usize,
    /// The only input of a self-join that reads it, if it is not for all readers.
    pub input: Option<SelfJoinInput>,
    pub bytes: Bytes,
}

impl From<Bytes> for Chunk {
    fn from(bytes: Bytes) -> Self {
        Self { bucket: 0, input: None, bytes }
    }
}

/// How the tasks of a stage deliver their output.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct OutputDescriptor {
    pub hash_routing: Option<HashRouting>,
    /// An output of at most this many bytes travels with the completion message.
    pub inline_limit: usize,
    /// Whether a large output is streamed instead of stored.
    pub is_streamable: bool,
    /// With the limits of one thread.
    pub key_outputs: Vec<KeyOutput>,
}

/// What the coordinator learns of an attempt's output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OutputSummary {
    pub location: OutputLocation,
    /// The size of each share.
    pub byte_counts: Vec<u64>,
    /// The shares themselves, if the location is [`OutputLocation::Inline`].
    pub inline_shares: Vec<Vec<Chunk>>,
    /// For each key output, whether it has all keys. Their shares follow those of the rows.
    pub has_all_keys: Vec<bool>,
}

/// Where one consumer task finds its rows of one stage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StageInput {
    pub stage: StageIndex,
    pub kind: ExchangeKind,
    pub share: usize,
    /// One entry per producer task that this task reads.
    pub sources: Vec<Source>,
}

/// The variant of a [`crate::Routing`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ExchangeKind {
    Gather,
    Broadcast,
    Hash,
}

/// One share of the accepted output of one producer task.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Source {
    Inline(Vec<Chunk>),
    Stored { node: NodeId, attempt: AttemptId, byte_count: u64 },
    Streaming { node: NodeId, attempt: AttemptId },
}

impl OutputDescriptor {
    fn count_row_shares(&self) -> usize {
        self.hash_routing.as_ref().map_or(1, HashRouting::get_share_count)
    }
}

impl OutputSummary {
    /// Returns the sizes of the shares that hold rows.
    pub fn get_row_share_sizes(&self) -> &[u64] {
        &self.byte_counts[..self.byte_counts.len().saturating_sub(self.has_all_keys.len())]
    }

    /// Returns the source of `share`, given the node and attempt that produced this output.
    pub fn build_source(&self, node: NodeId, attempt: AttemptId, share: usize) -> Option<Source> {
        Some(match (self.location, *self.byte_counts.get(share)?) {
            (OutputLocation::Streaming, _) => Source::Streaming { node, attempt },
            (OutputLocation::Inline, _) => Source::Inline(self.inline_shares.get(share)?.clone()),
            (OutputLocation::Stored, 0) => Source::Inline(Vec::new()),
            (OutputLocation::Stored, byte_count) => Source::Stored { node, attempt, byte_count },
        })
    }
}
