//! Functions that add events to a history.

use itertools::Itertools;

use crate::checks::{Limits, Promise, check_history};
use crate::history::*;

pub const NAMED_ERROR: &str =
    "no replica can read partition 0 (nodes n0, n1, n2) of table \"lines\"";
pub const OMISSION_NOTICE: &str = "this client may have written at n0";
pub const TOKEN_CLIENT: Client = Client { id: 0, kind: ClientKind::Token };
pub const OTHER_CLIENT: Client = Client { id: 1, kind: ClientKind::Connection };
pub const FINAL_CLIENT: Client = Client { id: 2, kind: ClientKind::Final };

/// Asserts that the history of `add_events` violates nothing, and with `is_bad` exactly `expected`.
#[track_caller]
pub fn assert_planted(expected: &[Promise], add_events: impl Fn(&mut History, bool)) {
    for (is_bad, expected) in [(false, &[][..]), (true, expected)] {
        let mut history = build_history();
        add_events(&mut history, is_bad);
        let stored = serde_json::from_str(&serde_json::to_string(&history).unwrap()).unwrap();
        let violations = check_history(&stored, Limits::DOCUMENTED);
        let promises = violations.iter().map(|violation| violation.promise).sorted().dedup();
        assert_eq!(promises.collect_vec(), expected, "{violations:#?}");
    }
}

/// Returns four nodes in their own regions, of which three hold the only partition.
pub fn build_history() -> History {
    let build_node = |index| NodeName { name: format!("n{index}"), region: format!("r{index}") };
    let build_replica = |node| ReplicaState {
        partition: 0,
        node,
        digest: Some("digest".into()),
        export_hash: Some(Ok("hash".into())),
    };
    History {
        nodes: (0..4).map(build_node).collect(),
        partitions: [(0, vec![0, 1, 2])].into(),
        replicas: (0..3).map(build_replica).collect(),
        ..History::default()
    }
}

pub fn add_fault(history: &mut History, kind: FaultKind, nodes: &[usize]) {
    history.faults.push(Fault { end_time: 100, ..Fault::new(kind, nodes.into(), 0) });
}

pub fn add_layout_change(history: &mut History, action: LayoutAction, node: usize) {
    let (nodes, previous_partitions) = (vec![node], history.partitions.clone());
    let change =
        LayoutChange { action, nodes, start_time: 1, end_time: Some(100), previous_partitions };
    history.layout_changes.push(change);
}

/// Adds the first commit of node 1, in a run that starts at the Unix time 100.
pub fn add_expiry(history: &mut History, bound: f64) {
    history.start_unix_milliseconds = 100_000;
    let commit = CommitId { origin: 1, sequence: 1 };
    history.expiries.push(Expiry { commit, bound });
}

pub fn add_event(history: &mut History, id: u32, action: EventAction) {
    add_write(history, TOKEN_CLIENT, 0, Write::Event { id, action });
}

pub fn add_event_scan(history: &mut History, cut: [u32; 2], rows: &[[i64; 2]]) {
    add_read(history, OTHER_CLIENT, cut, vec![(Query::Events { ids: 0..=9 }, build_answer(rows))]);
}

pub fn add_basket(history: &mut History, client: Client, node: usize, id: u32) -> &mut Operation {
    add_write(history, client, node, Write::Basket { id, method: BasketMethod::SimpleQuery })
}

pub fn add_table_steps(history: &mut History, steps: &[TableStep]) {
    for &step in steps {
        add_write(history, TOKEN_CLIENT, 0, Write::Table { id: 7, step });
    }
}

pub fn add_register_write(
    history: &mut History,
    client: Client,
    node: usize,
    value: u32,
    action: RegisterAction,
    seen: [u32; 2],
) {
    set_read_cut(add_write(history, client, node, Write::Register { key: 0, value, action }), seen);
}

pub fn set_read_cut(write: &mut Operation, seen: [u32; 2]) {
    if let Outcome::Acknowledged { cut, .. } = &mut write.outcome {
        *cut = Some(build_cut(seen));
    }
}

/// Adds an acknowledged write with the next sequence of the one origin of `node`.
pub fn add_write(
    history: &mut History,
    client: Client,
    node: usize,
    write: Write,
) -> &mut Operation {
    let commits = history.operations.iter().filter_map(Operation::get_commit);
    let sequence = commits.filter(|commit| commit.origin == node).count() as u32 + 1;
    let outcome = Outcome::Acknowledged {
        row_count: 1,
        commit: Some(CommitId { origin: node, sequence }),
        cut: None,
    };
    add_operation(history, client, node, Request::Write(write), outcome)
}

pub fn add_final_registers(history: &mut History, rows: &[[i64; 3]], conflict: Option<[&str; 4]>) {
    let conflicts =
        conflict.iter().map(|row| row.map(|cell| Some(cell.to_owned())).into()).collect();
    let registers = (Query::Registers { keys: 0..=9 }, build_answer(rows));
    add_read(
        history,
        FINAL_CLIENT,
        [9, 9],
        vec![registers, (Query::Conflicts, Answer { rows: conflicts, ..Answer::default() })],
    );
}

pub fn add_scan<'a>(
    history: &'a mut History,
    client: Client,
    cut: [u32; 2],
    ids: &[u32],
) -> &'a mut Operation {
    add_read(history, client, cut, vec![(build_scan(BasketShape::Headers), build_baskets(ids))])
}

pub fn add_read(
    history: &mut History,
    client: Client,
    cut: [u32; 2],
    results: Vec<(Query, Answer)>,
) -> &mut Operation {
    let (queries, answers) = results.into_iter().unzip();
    let request = Request::Read { queries, settings: String::new() };
    add_operation(history, client, 0, request, Outcome::Answered { answers, cut: build_cut(cut) })
}

pub fn add_operation(
    history: &mut History,
    client: Client,
    node: usize,
    request: Request,
    outcome: Outcome,
) -> &mut Operation {
    let start_time = 10 * history.operations.len() as u64;
    let (connection, end_time, notices) = (0, start_time + 5, Vec::new());
    history.operations.push(Operation {
        query_start_times: Vec::new(),
        failure_cut: None,
        client,
        connection,
        connect_time: start_time,
        node,
        start_time,
        end_time,
        request,
        outcome,
        notices,
    });
    history.operations.last_mut().unwrap()
}

pub fn build_scan(shape: BasketShape) -> Query {
    Query::Baskets { shape, ids: 0..=9 }
}

pub fn build_baskets(ids: &[u32]) -> Answer {
    Answer { baskets: ids.iter().collect(), rows: Vec::new() }
}

pub fn build_answer<const N: usize>(rows: &[[i64; N]]) -> Answer {
    let rows = rows.iter().map(|row| row.map(|cell| Some(cell.to_string())).into());
    Answer { rows: rows.collect(), ..Answer::default() }
}

/// Returns the cut with the given sequences of nodes 0 and 1.
pub fn build_cut(sequences: [u32; 2]) -> Cut {
    Cut(sequences.into())
}

pub fn build_failure(code: &str, message: &str) -> Outcome {
    Outcome::Failed { code: code.into(), message: message.into() }
}
