//! Wrong requests and replies of the lookup service.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringArray};
use arrow::buffer::BooleanBuffer;
use datafusion::execution::memory_pool::{MemoryPool, UnboundedMemoryPool};
use rumordb_fuzz::{ARROW_ALLOCATION_LIMIT, fuzz_decoder_with_limit, fuzz_messages};
use rumordb_kernels::PackedBits;
use serde::de::DeserializeOwned;

use super::dimension::{MatchedEntries, decode_rows};
use super::keys::EncodedKeys;
use super::protocol::{LookupRequest, LookupResponse, PartitionReply, ReplyColumn, ReplyMatches};
use crate::scan::Encoding;
use crate::specification::Dimension;
use crate::wire::{decode_message, encode_message};

pub(super) fn fuzz_type<T: DeserializeOwned>() {
    fuzz_messages(&encode_message(&()).unwrap(), |input| decode_message::<T>(input).ok());
}

#[test]
fn fuzz_lookup_messages() {
    fuzz_type::<LookupRequest>();
    fuzz_type::<Dimension>();
    fuzz_type::<LookupResponse>();
}

#[test]
fn fuzz_reply_columns() {
    let pool: Arc<dyn MemoryPool> = Arc::new(UnboundedMemoryPool::default());
    let arrays: [ArrayRef; 2] = [
        Arc::new(Int64Array::from(vec![Some(1), None, Some(1 << 40)])),
        Arc::new(StringArray::from(vec![Some("a"), Some("b"), None])),
    ];
    let create_encodings =
        || arrays.each_ref().map(|array| Encoding::for_type(array.data_type(), &pool).unwrap());
    let encode_reply = |matches| {
        let encode_column = |(array, encoding): (_, Encoding)| {
            ReplyColumn::encode_column(&encoding.encode_array(array).unwrap(), &encoding).unwrap()
        };
        let columns = arrays.iter().zip(create_encodings()).map(encode_column).collect();
        encode_message(&PartitionReply { matches, columns }).unwrap().to_vec()
    };
    let keys = vec![7; 3 * 24].into();
    let bits = PackedBits::pack_bits(&BooleanBuffer::from(vec![true, false, true, true]));
    let matches =
        [ReplyMatches::ByPosition(bits), ReplyMatches::ByKey(EncodedKeys::Fingerprints(keys))];
    fuzz_decoder_with_limit(matches.map(encode_reply).into(), ARROW_ALLOCATION_LIMIT, |input| {
        let (reply, encodings) = (decode_message(input).ok()?, create_encodings());
        let entries = MatchedEntries::decode_reply(&reply, 4, &encodings, None);
        entries.map(drop).or_else(|_| decode_rows(&reply, &encodings).map(drop)).ok()
    });
}
