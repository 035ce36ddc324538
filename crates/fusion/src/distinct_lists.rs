//! Compressed lists of distinct integers, and the aggregate that counts the values of their union.
//!
//! A list is empty, or has a tag and then hashes or a dense set. The hash of an integer is a
//! bijection, so the count is exact.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Accumulator, AggregateUDF, Volatility, create_udaf};
use itertools::Itertools;
use rumordb_kernels::{DistinctSet, PackedSet, UnitedSet, unite_sets};
use rumordb_segment::{decode_hashes, encode_hashes, sort_hashes};
use rumordb_sql::wrap_error;
use rumordb_types::SqlResult;
use rumordb_types::hash::invert_integer_hash;

use crate::specification::Buckets;
use crate::wire::{build_protocol_error, decode_message, encode_message};

const HASHES_TAG: u8 = 0;
const DENSE_SET_TAG: u8 = 1;

pub(crate) static COUNT_DISTINCT_VALUES: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| {
    Arc::new(create_udaf(
        "count_distinct_values",
        vec![DataType::LargeBinary],
        Arc::new(DataType::Int64),
        Volatility::Immutable,
        Arc::new(|_| Ok(Box::new(DistinctLists::default()))),
        Arc::new(vec![DataType::LargeBinary]),
    ))
});

impl Buckets {
    /// Returns the bucket of the value with `hash`.
    #[inline]
    pub fn find_bucket(self, hash: u64) -> i32 {
        match self {
            Self::ByHash(count) => (((hash >> 32) * u64::from(count)) >> 32) as i32,
            Self::ByValue(shift) => (invert_integer_hash(hash) >> shift.min(i64::BITS - 1)) as i32,
        }
    }
}

/// Returns each of `buckets` that has a value of `set`, with the list of those values.
pub(crate) fn encode_lists(set: DistinctSet, buckets: Buckets) -> SqlResult<Vec<(i32, Vec<u8>)>> {
    let shift = match buckets {
        Buckets::ByValue(shift) => shift.min(i64::BITS - 1),
        Buckets::ByHash(_) => {
            let hashes = set.sort_hashes();
            let lists = hashes.list_buckets(|hash| buckets.find_bucket(hash));
            return Ok(lists.map(|(bucket, list)| (bucket, encode_hash_list(&list))).collect());
        }
    };
    // Ranges whose numbers are equal in 32 bits share a bucket.
    if let Some(set) = set.build_dense_set() {
        let sets = set.pack_buckets(shift);
        return sets.map(|(bucket, set)| Ok((bucket as i32, encode_dense_list(&set)?))).collect();
    }
    let find_bucket = |&hash: &u64| buckets.find_bucket(hash);
    let mut hashes = set.sort_hashes().list_range(&(0..=u64::MAX));
    radsort::sort_by_key(&mut hashes, find_bucket);
    let lists = hashes.chunk_by(|one, next| find_bucket(one) == find_bucket(next));
    Ok(lists.map(|list| (find_bucket(&list[0]), encode_hash_list(list))).collect_vec())
}

/// `hashes` must be ascending.
fn encode_hash_list(hashes: &[u64]) -> Vec<u8> {
    let mut list = vec![HASHES_TAG];
    list.reserve(4 * hashes.len());
    encode_hashes(hashes, &mut list);
    list
}

fn encode_dense_list(set: &PackedSet) -> SqlResult<Vec<u8>> {
    Ok([&[DENSE_SET_TAG], &encode_message(set)?[..]].concat())
}

/// The lists stay compressed until the result is needed.
#[derive(Debug, Default)]
struct DistinctLists {
    lists: Vec<Box<[u8]>>,
    byte_count: usize,
}

impl DistinctLists {
    fn unite_lists(&self) -> SqlResult<UnitedSet> {
        let (mut sets, mut hashes) = (Vec::new(), Vec::new());
        for (&tag, body) in self.lists.iter().filter_map(|list| list.split_first()) {
            match tag {
                HASHES_TAG => decode_hashes(body, &mut hashes)?,
                DENSE_SET_TAG => sets.push(decode_message(body)?),
                _ => return Err(build_protocol_error(format!("a list has the unknown tag {tag}"))),
            }
        }
        unite_sets(&sets, hashes)
    }
}

impl Accumulator for DistinctLists {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        for list in arguments[0].as_binary::<i64>().iter().flatten() {
            self.byte_count += list.len();
            self.lists.push(list.into());
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let list = match self.unite_lists().map_err(wrap_error)? {
            UnitedSet::Dense(set) => encode_dense_list(&set.pack_set()).map_err(wrap_error)?,
            UnitedSet::Hashes(hashes) => encode_hash_list(&sort_hashes(&hashes).hashes),
        };
        Ok(vec![ScalarValue::LargeBinary(Some(list))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let value_count = match self.unite_lists().map_err(wrap_error)? {
            UnitedSet::Dense(set) => set.count_values(),
            UnitedSet::Hashes(hashes) => hashes.len(),
        };
        Ok(ScalarValue::Int64(Some(value_count as i64)))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + size_of_val(self.lists.as_slice()) + self.byte_count
    }
}
