//! The keys that a task sends to one partition of a dimension, and their matches.

use arrow::buffer::ScalarBuffer;
use rumordb_kernels::{filter_values, find_slice};
use rumordb_types::{HashRange, SqlResult};

use super::check_words::compute_checksum;
use super::dimension::MatchedEntries;
use super::key_index::abbreviate_keys;
use super::keys::{Keys, is_distributed_by_key};
use super::prefixes::pack_prefixes;
use super::protocol::{PartitionReply, ReplyMatches, Selection};
use super::row_ranges::RowCollector;
use crate::scan::Encoding;
use crate::specification::Dimension;

/// One slice of each list of keys.
#[derive(Clone)]
pub(super) struct KeySlices(Vec<Keys>);

impl KeySlices {
    /// Each of `lists` has keys, and the ascending hashes that find their partitions.
    pub fn slice_lists(lists: &[(Keys, ScalarBuffer<u64>)], range: &HashRange) -> Self {
        let slice_list =
            |(keys, hashes): &(Keys, ScalarBuffer<u64>)| keys.slice_keys(find_slice(hashes, range));
        Self(lists.iter().map(slice_list).collect())
    }

    pub fn count_keys(&self) -> usize {
        self.0.iter().map(Keys::get_count).sum()
    }

    /// If `may_abbreviate`, integers are encoded as prefixes and fingerprints as abbreviations.
    pub fn encode_selection(&self, dimension: &Dimension, may_abbreviate: bool) -> Selection {
        match self.0[..] {
            [Keys::Hashes(_), ..] if may_abbreviate => {
                Selection::Prefixes(pack_prefixes(&self.list_hashes()))
            }
            _ if may_abbreviate && is_distributed_by_key(dimension) => {
                let lists = self.0.iter().map(|keys| Keys::Hashes(abbreviate_keys(keys).into()));
                Selection::Abbreviations(Keys::encode_lists(&Vec::from_iter(lists)))
            }
            _ => Selection::Keys(Keys::encode_lists(&self.0)),
        }
    }

    /// Returns the matches of each slice, or `None` if their prefixes did not identify the keys.
    pub fn decode_reply(
        &self,
        reply: &PartitionReply,
        encodings: &[Encoding],
        collector: Option<&RowCollector>,
    ) -> SqlResult<Option<Vec<MatchedEntries>>> {
        if let ReplyMatches::Ambiguous = reply.matches {
            return Ok(None);
        }
        let entries = MatchedEntries::decode_reply(reply, self.count_keys(), encodings, collector)?;
        let entries = match &reply.matches {
            ReplyMatches::ByPrefix(_, proof) => {
                proof.verify_entries(&self.list_hashes(), entries)?
            }
            ReplyMatches::ByAbbreviation(_, checksum) => {
                let words = Vec::from_iter(self.0.iter().map(Keys::get_check_words)).concat();
                let words = filter_values(&words, &entries.matches);
                (compute_checksum(&words[..]) == *checksum).then_some(entries)
            }
            _ => Some(entries),
        };
        let key_counts: Vec<_> = self.0.iter().map(Keys::get_count).collect();
        Ok(entries.map(|entries| entries.split_entries(&key_counts)))
    }

    fn list_hashes(&self) -> Vec<ScalarBuffer<u64>> {
        self.0.iter().map(|keys| keys.get_hashes().clone()).collect()
    }
}
