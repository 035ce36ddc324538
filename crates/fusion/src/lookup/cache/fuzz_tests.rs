//! Wrong requests for changed rows, and wrong responses.

use super::bulk_changes::KeyRequest;
use super::history_protocol::EncodedHistories;
use super::protocol::{EncodedRequest, EncodedResponse, Role};
use crate::lookup::fuzz_tests::fuzz_type;

#[test]
fn fuzz_row_messages() {
    fuzz_type::<(Role, EncodedRequest)>();
    fuzz_type::<EncodedResponse>();
    fuzz_type::<EncodedHistories>();
    fuzz_type::<KeyRequest>();
}
