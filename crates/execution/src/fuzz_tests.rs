//! Wrong messages of each service. `exchange::tests` has the batches inside them.

use rumordb_fuzz::fuzz_messages;
use rumordb_types::SqlResult;
use serde::de::DeserializeOwned;

use crate::codec::{EncodedFragment, EncodedOperator};
use crate::exchange::{FetchRequest, FetchResponse};
use crate::lookup::{LookupRequest, Rows};
use crate::protocol::{decode_message, encode_message};
use crate::relay::{BatchReply, BatchRequest};
use crate::task::{TaskReply, TaskRequest};

#[test]
fn fuzz_query_messages() {
    fuzz_type::<TaskRequest>();
    fuzz_type::<TaskReply>();
    fuzz_type::<BatchRequest>();
    fuzz_type::<BatchReply>();
    fuzz_type::<EncodedFragment>();
    fuzz_type::<EncodedOperator>();
    fuzz_type::<FetchRequest>();
    fuzz_type::<FetchResponse>();
    fuzz_type::<LookupRequest>();
    fuzz_type::<SqlResult<Rows>>();
}

fn fuzz_type<T: DeserializeOwned>() {
    fuzz_messages(&encode_message(&()), |input| decode_message::<T>(input).ok());
}
