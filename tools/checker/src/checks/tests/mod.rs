//! Each test builds a correct history, and plants a violation that its check must find.

mod builders;
mod feed;
mod held_commits;
mod stores;
mod tokenless;
mod updates;

use itertools::Itertools;

use self::builders::*;
use super::Promise::{self, *};
use crate::history::*;
use crate::schema::{Basket, COUNTER_COUNT};

#[test]
fn finds_lost_acknowledged_basket() {
    assert_planted(&[Durability], |history, is_bad| {
        add_basket(history, TOKEN_CLIENT, 0, 1);
        add_scan(history, FINAL_CLIENT, [1, 0], if is_bad { &[] } else { &[1] });
    });
}

#[test]
fn finds_lost_basket_that_was_only_read() {
    assert_planted(&[Durability], |history, is_bad| {
        add_basket(history, TOKEN_CLIENT, 0, 1).outcome = Outcome::Disconnected;
        add_fault(history, FaultKind::Kill, &[0]);
        add_scan(history, OTHER_CLIENT, [0, 0], if is_bad { &[1] } else { &[] });
        add_scan(history, FINAL_CLIENT, [0, 0], &[]);
    });
}

#[test]
fn finds_refused_write_during_partition() {
    assert_planted(&[WriteAvailability], |history, is_bad| {
        add_fault(history, FaultKind::Partition, &[0]);
        let write = add_basket(history, TOKEN_CLIENT, 0, 1);
        if is_bad {
            write.outcome = build_failure("58R01", NAMED_ERROR);
        }
    });
}

#[test]
fn finds_refused_write_at_emptied_node_with_peers() {
    assert_planted(&[WriteAvailability], |history, is_bad| {
        add_fault(history, FaultKind::EmptyDisk, &[0]);
        add_fault(history, FaultKind::Partition, if is_bad { &[0, 1] } else { &[0] });
        add_basket(history, TOKEN_CLIENT, 0, 1).outcome = build_failure("58R01", NAMED_ERROR);
    });
}

#[test]
fn finds_write_without_response() {
    assert_planted(&[WriteAvailability], |history, is_bad| {
        add_fault(history, FaultKind::Pause, &[usize::from(is_bad)]);
        add_basket(history, TOKEN_CLIENT, 0, 1).outcome = Outcome::TimedOut;
    });
}

#[test]
fn finds_partial_and_doubled_baskets() {
    let [id, line_count, total] = Basket::generate(1).header;
    for (promise, rows) in [
        (Atomicity, vec![[id, line_count - 1, total - 1]]),
        (ExactAnswers, vec![[id, line_count * 2, total * 2]]),
        (ExactAnswers, vec![[id, line_count, total]; 2]),
    ] {
        assert_planted(&[promise], |history, is_bad| {
            add_basket(history, TOKEN_CLIENT, 0, 1).outcome = Outcome::Disconnected;
            add_fault(history, FaultKind::Kill, &[0]);
            let rows = if is_bad { &rows[..] } else { &[[id, line_count, total]] };
            let query = build_scan(BasketShape::ItemJoin);
            let answer =
                query.compress_rows(build_answer(rows).rows, |id| Basket::generate(id).header);
            add_read(history, OTHER_CLIENT, [1, 0], vec![(query, answer)]);
        });
    }
}

#[test]
fn finds_header_without_lines_and_rolled_back_basket() {
    assert_planted(&[Atomicity, MonotonicReads], |history, is_bad| {
        add_basket(history, TOKEN_CLIENT, 0, 1).outcome = Outcome::Disconnected;
        add_fault(history, FaultKind::Kill, &[0]);
        let headers = (build_scan(BasketShape::Headers), build_baskets(&[1]));
        let lines =
            (build_scan(BasketShape::GroupedLines), build_baskets(if is_bad { &[] } else { &[1] }));
        add_read(history, OTHER_CLIENT, [1, 0], vec![headers, lines]);
    });
    assert_planted(&[Atomicity], |history, is_bad| {
        add_write(
            history,
            TOKEN_CLIENT,
            0,
            Write::Basket { id: 1, method: BasketMethod::RolledBack },
        );
        add_scan(history, OTHER_CLIENT, [1, 0], if is_bad { &[1] } else { &[] });
    });
}

#[test]
fn finds_answers_that_differ_from_their_cut() {
    for wrong_ids in [&[][..], &[1, 2], &[1, 9]] {
        assert_planted(&[ExactAnswers], |history, is_bad| {
            add_basket(history, TOKEN_CLIENT, 0, 1);
            add_basket(history, TOKEN_CLIENT, 0, 2);
            add_scan(history, OTHER_CLIENT, [1, 0], if is_bad { wrong_ids } else { &[1] });
        });
    }
}

#[test]
fn finds_cut_without_dependency() {
    assert_planted(&[CausalConsistency], |history, is_bad| {
        add_basket(history, TOKEN_CLIENT, 0, 1);
        add_basket(history, TOKEN_CLIENT, 1, 2);
        add_scan(
            history,
            OTHER_CLIENT,
            [u32::from(!is_bad), 1],
            if is_bad { &[2] } else { &[1, 2] },
        );
    });
}

#[test]
fn finds_decreasing_cut() {
    assert_planted(&[MonotonicReads], |history, is_bad| {
        add_scan(history, TOKEN_CLIENT, [2, 0], &[]);
        add_scan(history, TOKEN_CLIENT, [if is_bad { 1 } else { 2 }, 5], &[]).connection = 1;
    });
}

#[test]
fn finds_omitted_own_write_of_each_kind_of_client() {
    use ClientKind::*;
    let notice = OMISSION_NOTICE;
    // The connection, node and notice of a read that may omit the write, and of one that may not.
    for (kind, exempt, obliged) in [
        (Connection, (1, 0, ""), (0, 0, "")),
        (AddressAtOneNode, (1, 1, notice), (1, 0, notice)),
        (AddressAtAnyNode, (1, 1, notice), (1, 1, "this client may have written at n2")),
    ] {
        assert_planted(&[ReadYourWrites], |history, is_bad| {
            let (client, (connection, node, notice)) =
                (Client { id: 0, kind }, if is_bad { obliged } else { exempt });
            add_fault(history, FaultKind::Partition, &[0]);
            add_basket(history, client, 0, 1);
            let read = add_scan(history, client, [0, 0], &[]);
            (read.connection, read.node, read.notices) = (connection, node, vec![notice.into()]);
        });
    }
    assert_planted(&[ReadYourWrites], |history, is_bad| {
        add_basket(history, if is_bad { TOKEN_CLIENT } else { OTHER_CLIENT }, 1, 1);
        add_scan(history, TOKEN_CLIENT, [0, 0], &[]).connection = 1;
    });
}

#[test]
fn finds_lost_and_doubled_lines_in_totals() {
    let [[_, first_count, first_amount], [_, count, amount]] =
        [1, 2].map(|id| Basket::generate(id).header);
    for wrong_row in [[2, count - 1, amount], [2, count * 2, amount * 2], [1, 0, 0]] {
        assert_planted(&[ExactAnswers], |history, is_bad| {
            add_basket(history, TOKEN_CLIENT, 0, 1);
            add_basket(history, TOKEN_CLIENT, 0, 2).outcome = Outcome::Disconnected;
            add_fault(history, FaultKind::Kill, &[0]);
            let rows = [
                [1, first_count, first_amount],
                if is_bad { wrong_row } else { [2, count, amount] },
            ];
            let query = Query::StoreTotals { is_joined: true };
            add_read(history, OTHER_CLIENT, [2, 0], vec![(query, build_answer(&rows))]);
        });
    }
}

#[test]
fn finds_omitted_ddl() {
    use TableStep::*;
    for is_view in [false, true] {
        let query = Query::Table { id: 7, is_view };
        assert_planted(&[ReadYourWrites], |history, is_bad| {
            add_table_steps(history, &[Create, CreateView]);
            let client = if is_bad { TOKEN_CLIENT } else { OTHER_CLIENT };
            let read = add_read(history, client, [0, 0], vec![(query.clone(), Answer::default())]);
            read.outcome = build_failure("42P01", "relation does not exist");
        });
        assert_planted(&[Durability], |history, is_bad| {
            add_table_steps(history, &[Create, CreateView, Drop][..if is_bad { 3 } else { 2 }]);
            add_read(history, FINAL_CLIENT, [3, 0], vec![(query.clone(), build_answer(&[[0]]))]);
        });
    }
}

#[test]
fn finds_partial_and_omitted_truncation() {
    use TableStep::*;
    // The last sequence of the cut, and the rows.
    for (promise, wrong) in [
        (Atomicity, (4, Some(Vec::new()))),
        (Atomicity, (3, Truncate.list_rows(false))),
        (ExactAnswers, (4, AddColumn.list_rows(false))),
    ] {
        assert_planted(&[promise], |history, is_bad| {
            add_table_steps(history, &[Create, CreateView, AddColumn, Truncate]);
            let (sequence, rows) =
                if is_bad { wrong.clone() } else { (4, Truncate.list_rows(false)) };
            let answer = Answer { rows: rows.unwrap(), ..Answer::default() };
            let query = Query::Table { id: 7, is_view: false };
            add_read(history, OTHER_CLIENT, [sequence, 0], vec![(query, answer)]);
        });
    }
}

#[test]
fn finds_lost_and_doubled_increments() {
    for wrong_total in [10, 210] {
        assert_planted(&[Increments], |history, is_bad| {
            let build_increment =
                |amount| Write::Increment { counter: 0, amount, method: IncrementMethod::Update };
            add_write(history, TOKEN_CLIENT, 0, build_increment(10));
            add_write(history, OTHER_CLIENT, 1, build_increment(100));
            add_write(history, TOKEN_CLIENT, 0, build_increment(1000)).outcome =
                Outcome::Disconnected;
            add_fault(history, FaultKind::Kill, &[0]);
            let mut rows = (0..COUNTER_COUNT).map(|id| [id.into(), 0]).collect_vec();
            rows[0][1] = if is_bad { wrong_total } else { 1110 };
            add_read(history, FINAL_CLIENT, [1, 1], vec![(Query::Counters, build_answer(&rows))]);
        });
    }
}

#[test]
fn finds_concurrent_update_without_conflict() {
    assert_planted(&[Conflicts], |history, is_bad| {
        add_register_write(history, TOKEN_CLIENT, 0, 1, RegisterAction::Insert, [0, 0]);
        add_register_write(
            history,
            TOKEN_CLIENT,
            0,
            2,
            RegisterAction::Update { column: 0 },
            [1, 0],
        );
        add_register_write(
            history,
            OTHER_CLIENT,
            1,
            3,
            RegisterAction::Update { column: 0 },
            [1, 0],
        );
        let conflict = ["registers", r#"{"id": 0}"#, "concurrent_update", r#"{"first_value": 2}"#];
        add_final_registers(history, &[[0, 3, 1]], if is_bad { None } else { Some(conflict) });
    });
}

#[test]
fn finds_conflict_of_resent_basket() {
    assert_planted(&[Conflicts], |history, is_bad| {
        add_final_registers(
            history,
            &[],
            is_bad.then_some(["lines", r#"{"id": 0}"#, "duplicate_key", "{}"]),
        );
    });
}

#[test]
fn finds_earlier_write_that_wins() {
    for (action, expected_rows) in
        [(RegisterAction::Update { column: 0 }, &[[0, 2, 1]][..]), (RegisterAction::Delete, &[])]
    {
        assert_planted(&[CausalConsistency], |history, is_bad| {
            add_register_write(history, TOKEN_CLIENT, 0, 1, RegisterAction::Insert, [0, 0]);
            add_register_write(history, OTHER_CLIENT, 1, 2, action, [1, 0]);
            let answer = build_answer(if is_bad { &[[0, 1, 1]] } else { expected_rows });
            add_read(
                history,
                OTHER_CLIENT,
                [1, 1],
                vec![(Query::Registers { keys: 0..=0 }, answer)],
            );
        });
    }
}

#[test]
fn finds_lost_register() {
    assert_planted(&[Durability, Conflicts], |history, is_bad| {
        add_register_write(history, TOKEN_CLIENT, 0, 1, RegisterAction::Insert, [0, 0]);
        add_final_registers(history, if is_bad { &[] } else { &[[0, 1, 1]] }, None);
    });
}

#[test]
fn finds_unnamed_late_and_unjustified_failures() {
    let expected = ("58R01", NAMED_ERROR, 0, &[0, 1, 2][..]);
    for (promise, wrong) in [
        (NamedFailures, ("XX000", NAMED_ERROR, 0, &[0, 1, 2][..])),
        (NamedFailures, ("58R01", "some data is missing", 0, &[0, 1, 2])),
        (NamedFailures, ("58R01", "cannot read partition 0 (nodes n0) of tables ", 0, &[0, 1, 2])),
        (NamedFailures, ("58R01", NAMED_ERROR, 11_000, &[0, 1, 2])),
        (QueryAvailability, ("58R01", NAMED_ERROR, 0, &[0, 1])),
    ] {
        assert_planted(&[promise], |history, is_bad| {
            let (code, message, duration, killed_nodes) = if is_bad { wrong } else { expected };
            add_fault(history, FaultKind::Kill, killed_nodes);
            let read = add_scan(history, OTHER_CLIENT, [0, 0], &[]);
            (read.node, read.outcome) = (3, build_failure(code, message));
            read.end_time += duration;
        });
    }
}

#[test]
fn finds_stale_answer_without_notice() {
    assert_planted(&[StalenessNotices], |history, is_bad| {
        add_basket(history, TOKEN_CLIENT, 1, 1);
        let read = add_scan(history, OTHER_CLIENT, [0, 0], &[]);
        (read.start_time, read.end_time) = (20_000, 20_001);
        read.notices = vec![format!("region r{} is unreachable", if is_bad { 2 } else { 1 })];
    });
}

#[test]
fn finds_divergent_replicas_and_late_convergence() {
    let defects: [fn(&mut History); 4] = [
        |history| history.replicas[1].export_hash = Some(Ok("other".into())),
        |history| history.replicas[1].digest = Some("other".into()),
        |history| history.replicas.truncate(2),
        |history| {
            history.recoveries.push(Recovery { start_time: 0, end_time: 120_001, failure: None })
        },
    ];
    for plant_defect in defects {
        assert_planted(&[Convergence], |history, is_bad| {
            if is_bad {
                plant_defect(history);
            }
        });
    }
}

#[test]
fn finds_broken_connection_and_exit() {
    assert_planted(&[ProcessStability], |history, is_bad| {
        add_fault(history, FaultKind::Kill, &[usize::from(is_bad)]);
        add_basket(history, TOKEN_CLIENT, 0, 1).outcome = Outcome::Disconnected;
    });
    assert_planted(&[ProcessStability], |history, is_bad| {
        history.exits.extend(is_bad.then(|| ProcessExit {
            node: 0,
            time: 0,
            status: "SIGABRT".into(),
        }));
    });
}

#[test]
fn finds_refused_connection_during_partition() {
    assert_planted(&[WriteAvailability], |history, is_bad| {
        add_fault(history, if is_bad { FaultKind::Partition } else { FaultKind::Pause }, &[0]);
        add_operation(history, TOKEN_CLIENT, 0, Request::Connect, Outcome::TimedOut);
    });
}

#[test]
fn finds_failed_query_during_rolling_restart() {
    assert_planted(&[QueryAvailability], |history, is_bad| {
        let kind = if is_bad { FaultKind::RollingRestart } else { FaultKind::Kill };
        (0..3).for_each(|node| add_fault(history, kind, &[node]));
        let read = add_scan(history, TOKEN_CLIENT, [0, 0], &[]);
        (read.node, read.outcome) = (3, build_failure("58R01", NAMED_ERROR));
    });
}

#[test]
fn finds_backup_that_differs_from_its_cut() {
    let client = Client { id: 3, kind: ClientKind::Backup };
    for wrong_ids in [&[][..], &[1, 2]] {
        assert_planted(&[Backups], |history, is_bad| {
            add_basket(history, TOKEN_CLIENT, 0, 1);
            add_basket(history, TOKEN_CLIENT, 0, 2);
            add_scan(history, client, [1, 0], if is_bad { wrong_ids } else { &[1] });
        });
    }
    assert_planted(&[Backups], |history, is_bad| {
        add_event(history, 1, EventAction::Insert { time: 0 });
        add_event(history, 2, EventAction::Insert { time: 1 << 30 });
        let answer = build_answer(&[if is_bad { [1, 0] } else { [2, 1 << 30] }]);
        add_read(history, client, [2, 0], vec![(Query::Events { ids: 0..=9 }, answer)]);
    });
    assert_planted(&[Backups], |history, is_bad| {
        add_table_steps(history, &[TableStep::Create, TableStep::Drop]);
        history.backup_cut = Some(build_cut([if is_bad { 1 } else { 2 }, 0]));
        let results = vec![(Query::Table { id: 7, is_view: false }, Answer::default())];
        add_read(history, client, [0, 0], results).outcome = build_failure("42P01", "undefined");
    });
}

#[test]
fn finds_missing_and_empty_copies_during_layout_change() {
    for wrong_replicas in [&[(1, 50), (2, 50)][..], &[(1, 50), (2, 50), (3, 30)]] {
        assert_planted(&[Redundancy], |history, is_bad| {
            add_layout_change(history, LayoutAction::Add, 3);
            let build_sample = |time, last_hash, replicas: &[_]| {
                let build_replica =
                    |&(node, row_count)| StoredReplica { node, hashes: 0..=last_hash, row_count };
                let replicas = replicas.iter().map(build_replica).collect();
                ReplicaSample { node: 0, start_time: time, end_time: time, replicas }
            };
            let replicas = if is_bad { wrong_replicas } else { &[(1, 50), (2, 50), (3, 50)] };
            history.replica_samples = vec![
                build_sample(0, u64::MAX, &[(0, 100), (1, 100), (2, 100)]),
                build_sample(50, u64::MAX / 2, replicas),
            ];
        });
    }
}

#[test]
fn finds_write_refused_by_node_that_stays_in_layout() {
    assert_planted(&[WriteAvailability], |history, is_bad| {
        add_layout_change(history, LayoutAction::Drain, is_bad.into());
        add_basket(history, TOKEN_CLIENT, 0, 1).outcome = build_failure("57P03", "draining");
    });
}

#[test]
fn finds_write_refused_by_node_that_returns_from_a_suspension() {
    for code in ["57P03", "58R01"] {
        assert_planted(&[WriteAvailability], |history, is_bad| {
            add_layout_change(history, LayoutAction::Resume, 0);
            let operation = add_basket(history, TOKEN_CLIENT, 0, 1);
            if is_bad {
                operation.outcome = build_failure(code, "joining");
            }
        });
    }
}

#[test]
fn finds_events_that_differ_from_the_bound_of_their_cut() {
    // The sequence of the origin of the expiry in the cut, and the rows.
    for wrong in [(1, &[[1, 10], [2, 20]][..]), (0, &[[2, 20]]), (1, &[]), (1, &[[2, 20], [3, 30]])]
    {
        assert_planted(&[Promise::Expiry], |history, is_bad| {
            add_expiry(history, 15.0);
            for id in 1..=3 {
                add_event(history, id, EventAction::Insert { time: 10 * u64::from(id) });
            }
            add_event(history, 3, EventAction::Delete);
            let (sequence, rows) = if is_bad { wrong } else { (1, &[[2, 20]][..]) };
            add_event_scan(history, [4, sequence], rows);
        });
    }
}

#[test]
fn finds_early_expiry_and_returning_event() {
    assert_planted(&[Promise::Expiry], |history, is_bad| {
        add_expiry(history, if is_bad { 95.0 } else { 90.0 });
        add_event_scan(history, [0, 1], &[]);
    });
    assert_planted(&[Promise::Expiry], |history, is_bad| {
        add_expiry(history, 15.0);
        add_event(history, 1, EventAction::Insert { time: 10 });
        add_event_scan(history, [1, is_bad.into()], if is_bad { &[] } else { &[[1, 10]] });
        add_event(history, 1, EventAction::Update { time: 20 });
        add_event_scan(history, [2, 1], &[[1, 20]]);
        history.operations.last_mut().unwrap().connection = 1;
    });
}

#[test]
fn finds_expiry_of_an_event_that_was_refreshed_in_time() {
    assert_planted(&[Promise::Expiry], |history, is_bad| {
        add_expiry(history, 101.0);
        add_fault(history, FaultKind::Pause, &[is_bad.into()]);
        add_event(history, 1, EventAction::Insert { time: 100 });
        add_event(history, 1, EventAction::Update { time: 200 });
        add_event_scan(history, [2, 1], &[]);
        let scan = history.operations.last_mut().unwrap();
        (scan.start_time, scan.end_time) = (12_000, 12_005);
    });
}
