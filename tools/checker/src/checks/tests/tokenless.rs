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

#[test]
fn finds_omitted_write_after_a_short_stall_an_earlier_pause_or_an_unrelated_fault() {
    let add_causes: [fn(&mut History, bool); 3] = [
        |history, is_bad| {
            let start_time = if is_bad { 900 } else { 700 };
            history.stalls.push(Stall { node: 0, start_time, end_time: 1000 });
        },
        |history, is_bad| {
            add_fault(history, FaultKind::Pause, &[1]);
            history.faults[0].end_time = if is_bad { 700 } else { 1000 };
        },
        |history, is_bad| {
            add_fault(history, FaultKind::Kill, &[0, 2]);
            let (node, log_ranges) = (if is_bad { 3 } else { 2 }, vec![(0, 1..=1)]);
            history.held_commits.push(HeldCommits { node, log_ranges, ..Default::default() });
        },
    ];
    for add_cause in add_causes {
        assert_planted(&[ReadYourWrites], |history, is_bad| {
            add_cause(history, is_bad);
            add_basket(history, FIRST_CONNECTION, 0, 1);
            let read = add_scan(history, FIRST_CONNECTION, [0, 0], &[]);
            (read.connection, read.node, read.notices) = (1, 1, vec![OMISSION_NOTICE.into()]);
            (read.start_time, read.end_time) = (1000, 1010);
        });
    }
}

#[test]
fn write_without_a_read_does_not_use_the_cut_of_a_failed_query() {
    assert_planted(&[ReadYourWrites], |history, is_bad| {
        add_fault(history, FaultKind::Kill, &[0, 1, 2]);
        let message =
            "no reachable replica can read partition 0 (nodes n0, n1, n2) of table \"lines\"";
        add_scan(history, SECOND_CONNECTION, [0, 0], &[]).outcome =
            Outcome::Failed { code: "58R01".into(), message: message.into() };
        add_basket(history, FIRST_CONNECTION, 0, 1);
        add_register_write(history, SECOND_CONNECTION, 0, 1, RegisterAction::Delete, [0, 0]);
        let notice = if is_bad {
            OMISSION_NOTICE
        } else {
            "the write is accepted without reading the current row"
        };
        history.operations.last_mut().unwrap().notices = vec![notice.into()];
    });
}

#[test]
fn finds_answer_without_a_write_at_a_known_writer_beyond_a_partition() {
    assert_planted(&[ReadYourWrites], |history, is_bad| {
        add_basket(history, FIRST_CONNECTION, 0, 1);
        add_fault(history, FaultKind::Partition, if is_bad { &[0, 3] } else { &[0] });
        history.faults[0].start_time = 8;
        add_basket(history, FIRST_CONNECTION, 0, 2);
        let read = add_scan(history, SECOND_CONNECTION, [1, 0], &[1]);
        (read.node, read.notices) = (1, vec![OMISSION_NOTICE.into()]);
    });
}

#[test]
fn finds_failure_of_a_client_whose_writes_are_reachable() {
    // The client that has written at n0, and the killed nodes.
    for wrong in [(OTHER_POOL, &[0, 3][..]), (FIRST_CONNECTION, &[0])] {
        assert_planted(&[QueryAvailability], |history, is_bad| {
            let (writer, nodes) = if is_bad { wrong } else { (FIRST_CONNECTION, &[0, 3][..]) };
            history.nodes[3].region = history.nodes[0].region.clone();
            add_basket(history, writer, 0, 1);
            add_fault(history, FaultKind::Kill, nodes);
            let read = add_scan(history, SECOND_CONNECTION, [0, 0], &[]);
            read.node = 1;
            read.outcome =
                build_failure("58R01", "no answer from n0; SET rumordb.session_token = ''");
        });
    }
}

#[test]
fn finds_refused_ddl_of_a_client_without_unreachable_writes() {
    let silent_writer_error = "cannot change definitions: no answer from n0";
    let deferral_error = "cannot change definitions: the session depends on a write";
    for error in [silent_writer_error, deferral_error] {
        assert_planted(&[QueryAvailability], |history, is_bad| {
            add_basket(history, if is_bad { OTHER_POOL } else { FIRST_CONNECTION }, 0, 1);
            history.operations.last_mut().unwrap().notices =
                vec!["other clients will see the write only after those at n3".into()];
            add_fault(history, FaultKind::Partition, &[0, 3]);
            let write = Write::Table { id: 7, step: TableStep::Create };
            add_write(history, SECOND_CONNECTION, 1, write).outcome =
                build_failure("58R01", &format!("{error}; SET rumordb.session_token = ''"));
        });
    }
}

#[test]
fn finds_refused_ddl_after_a_deferred_write_of_an_earlier_outage() {
    assert_planted(&[QueryAvailability], |history, is_bad| {
        add_basket(history, FIRST_CONNECTION, 0, 1);
        history.operations.last_mut().unwrap().notices =
            vec!["other clients will see the write only after those at n3".into()];
        add_fault(history, FaultKind::Partition, &[0, 3]);
        add_fault(history, FaultKind::Partition, &[0, 3]);
        let fault = history.faults.last_mut().unwrap();
        (fault.start_time, fault.end_time) = (if is_bad { 100_000 } else { 200 }, 100_100);
        let write = Write::Table { id: 7, step: TableStep::Create };
        let ddl = add_write(history, SECOND_CONNECTION, 1, write);
        (ddl.start_time, ddl.end_time) = (100_010, 100_015);
        let message = "cannot change definitions: the session depends on a write; \
                       SET rumordb.session_token = ''";
        ddl.outcome = build_failure("58R01", message);
    });
}

#[test]
fn finds_failure_after_the_kill_of_a_writer_and_of_a_node_that_is_not_its_mirror() {
    assert_planted(&[QueryAvailability], |history, is_bad| {
        add_basket(history, FIRST_CONNECTION, 0, 1);
        add_fault(history, FaultKind::Kill, &[0, 3]);
        let (node, log_ranges) = (if is_bad { 2 } else { 3 }, vec![(0, 1..=1)]);
        history.held_commits.push(HeldCommits { node, log_ranges, ..Default::default() });
        let read = add_scan(history, SECOND_CONNECTION, [0, 0], &[]);
        read.node = 1;
        read.outcome = build_failure("58R01", "no answer from n0; SET rumordb.session_token = ''");
    });
}

#[test]
fn finds_write_that_is_visible_before_one_at_a_known_writer_beyond_a_partition() {
    assert_planted(&[WriteOrder], |history, is_bad| {
        add_basket(history, FIRST_CONNECTION, 0, 1);
        add_fault(history, FaultKind::Partition, if is_bad { &[0, 3] } else { &[0] });
        history.faults[0].start_time = 8;
        add_basket(history, FIRST_CONNECTION, 0, 2);
        add_basket(history, SECOND_CONNECTION, 1, 3);
        add_scan(history, OTHER_CLIENT, [1, 1], &[1, 3]);
    });
}

#[test]
fn finds_write_whose_read_follows_a_failed_query_and_omits_a_write_of_its_pool() {
    assert_planted(&[ReadYourWrites], |history, is_bad| {
        add_fault(history, FaultKind::Kill, &[0, 1, 2]);
        add_basket(history, OTHER_CLIENT, 1, 2);
        let read = add_scan(history, SECOND_CONNECTION, [0, 0], &[]);
        read.outcome = build_failure("58R01", NAMED_ERROR);
        read.failure_cut = Some(build_cut([0, u32::from(!is_bad)]));
        add_basket(history, FIRST_CONNECTION, 0, 1);
        add_register_write(history, SECOND_CONNECTION, 0, 1, RegisterAction::Delete, [0, 1]);
        history.operations.last_mut().unwrap().notices =
            vec!["the write is accepted without reading the current row".into()];
    });
}

#[test]
fn finds_late_failure_of_one_statement_of_a_transaction() {
    assert_planted(&[NamedFailures], |history, is_bad| {
        add_fault(history, FaultKind::Kill, &[0, 1, 2]);
        let read = add_scan(history, OTHER_CLIENT, [0, 0], &[]);
        (read.node, read.end_time) = (3, 12_000);
        read.query_start_times = vec![0, if is_bad { 1000 } else { 3000 }];
        read.outcome = build_failure("58R01", NAMED_ERROR);
    });
}
