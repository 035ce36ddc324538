//! Planted violations of the promises to clients without a token.

use super::builders::*;
use crate::checks::Promise::*;
use crate::history::*;

const FIRST_CONNECTION: Client = Client { id: 5, kind: ClientKind::AddressAtAnyNode };
const SECOND_CONNECTION: Client = Client { id: 6, kind: ClientKind::Pooled { pool_id: 5 } };
const OTHER_POOL: Client = Client { id: 7, kind: ClientKind::Pooled { pool_id: 8 } };

#[test]
fn finds_scan_and_update_that_omit_a_write_of_their_pool() {
    let get_client = |is_bad| if is_bad { SECOND_CONNECTION } else { OTHER_POOL };
    assert_planted(&[ReadYourWrites], |history, is_bad| {
        add_basket(history, FIRST_CONNECTION, 1, 1);
        add_scan(history, get_client(is_bad), [0, 0], &[]);
    });
    assert_planted(&[ReadYourWrites], |history, is_bad| {
        add_basket(history, FIRST_CONNECTION, 1, 1);
        add_register_write(history, get_client(is_bad), 0, 1, RegisterAction::Delete, [0, 0]);
    });
}

#[test]
fn finds_omitted_write_whose_mirror_is_running() {
    assert_planted(&[ReadYourWrites], |history, is_bad| {
        add_basket(history, FIRST_CONNECTION, 0, 1);
        add_fault(history, FaultKind::Kill, if is_bad { &[0] } else { &[0, 2] });
        let read = add_scan(history, FIRST_CONNECTION, [0, 0], &[]);
        (read.connection, read.node, read.notices) = (1, 1, vec![OMISSION_NOTICE.into()]);
    });
}

#[test]
fn finds_write_that_is_visible_before_an_earlier_one() {
    for client in [FIRST_CONNECTION, SECOND_CONNECTION] {
        assert_planted(&[WriteOrder], |history, is_bad| {
            add_basket(history, FIRST_CONNECTION, 0, 1);
            add_fault(history, if is_bad { FaultKind::Kill } else { FaultKind::Partition }, &[0]);
            add_basket(history, client, 1, 2).connection = 1;
            add_scan(history, OTHER_CLIENT, [0, 1], &[2]);
        });
    }
}

#[test]
fn finds_omitted_write_without_a_stall_of_the_two_nodes_at_that_time() {
    // The stalled node, the end of the stall, and the notice.
    for wrong in [(2, 1000, OMISSION_NOTICE), (0, 700, OMISSION_NOTICE), (0, 1000, "")] {
        assert_planted(&[ReadYourWrites], |history, is_bad| {
            let (node, end_time, notice) = if is_bad { wrong } else { (0, 1000, OMISSION_NOTICE) };
            history.stalls.push(Stall { node, start_time: 500, end_time });
            add_basket(history, FIRST_CONNECTION, 0, 1);
            let read = add_scan(history, FIRST_CONNECTION, [0, 0], &[]);
            (read.connection, read.node, read.notices) = (1, 1, vec![notice.into()]);
            (read.start_time, read.end_time) = (1000, 1300);
        });
    }
}
