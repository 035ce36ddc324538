//! The alternative to cached dimension columns: owners remember each requester's keys.
//!
//! A request names a long list of keys by its digest. The owner keeps the list and its positions in
//! the primary key index, and answers with the columns. This saves the keys' bytes and probes, but
//! every query still ships all values. It is off because it is slower: see
//! `journal/incremental-semi-join.md`. `RUMORDB_SEMI_JOIN=remembered` selects it for that
//! comparison, and `stateless` selects neither design.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Weak};

use arrow::buffer::ScalarBuffer;
use arrow::datatypes::ToByteSlice;
use parking_lot::Mutex;
use rumordb_types::SqlResult;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::key_index::KeyIndex;
use super::keys::{EncodedKeys, Keys};

pub(super) static DESIGN: LazyLock<Option<String>> =
    LazyLock::new(|| std::env::var("RUMORDB_SEMI_JOIN").ok());

const MIN_LIST_LENGTH: usize = 256;
/// At 12 bytes each. All lists are forgotten when they exceed this.
const MAX_KEY_COUNT: usize = 16 << 20;

/// A list of integer keys: its digest, unless it is short, and its keys, unless the owner has them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct NamedList(Option<u128>, Option<EncodedKeys>);

#[derive(Clone)]
struct RememberedList {
    keys: Keys,
    index: Weak<KeyIndex>,
    positions: ScalarBuffer<u32>,
}

#[derive(Default)]
pub(super) struct RememberedLists(Mutex<HashMap<u128, RememberedList>>);

impl NamedList {
    pub fn new(keys: &Keys, may_omit_keys: bool) -> Self {
        let digest = (keys.get_count() >= MIN_LIST_LENGTH)
            .then(|| xxh3_128(keys.get_hashes().to_byte_slice()));
        let needs_keys = digest.is_none() || !may_omit_keys;
        Self(digest, needs_keys.then(|| Keys::encode_lists(std::slice::from_ref(keys))))
    }
}

impl RememberedLists {
    /// Returns the position in `index` of each key of `lists`, or `None` if a list is unknown.
    pub fn find_positions(
        &self,
        lists: &[NamedList],
        index: &Arc<KeyIndex>,
    ) -> SqlResult<Option<Vec<u32>>> {
        let mut all_positions = Vec::new();
        for NamedList(digest, keys) in lists {
            let keys = match (digest.and_then(|digest| self.0.lock().get(&digest).cloned()), keys) {
                (Some(list), _) if list.index.as_ptr() == Arc::as_ptr(index) => {
                    all_positions.extend_from_slice(&list.positions);
                    continue;
                }
                (Some(list), _) => list.keys,
                (None, Some(keys)) => keys.decode_keys()?,
                (None, None) => return Ok(None),
            };
            let positions = index.find_positions(&keys);
            all_positions.extend_from_slice(&positions);
            if let Some(digest) = digest {
                let mut lists = self.0.lock();
                if lists.values().map(|list| list.positions.len()).sum::<usize>() > MAX_KEY_COUNT {
                    lists.clear();
                }
                lists.insert(
                    *digest,
                    RememberedList {
                        keys,
                        index: Arc::downgrade(index),
                        positions: positions.into(),
                    },
                );
            }
        }
        Ok(Some(all_positions))
    }
}
