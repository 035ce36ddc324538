//! The repair of damaged segments with the values of a peer.

use std::path::Path;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_filesystem::FileSystem;
use rumordb_storage::*;
use rumordb_types::*;

use crate::support::*;

const PARTITION: PartitionId = PartitionId(0);

/// Returns a node whose first commit inserts `ids`, and whose second updates every third row.
fn start_with_rows(ids: impl Iterator<Item = i64>) -> (Node, Arc<TableSchema>) {
    let options = StorageOptions { embedded_byte_count: 0, ..StorageOptions::default() };
    let (node, schema) = (Node::start(1, options), build_schema(build_definition("t")));
    let rows = ids.map(|id| build_row(id, id * id % 30_011, &format!("{}", id * 7919)));
    commit_at(&node, 1, 1, vec![build_inserts(&schema, &rows.collect_vec())]);
    let action = AssignmentAction::Set(Value::Integer(1));
    let assignment = Assignment { column: schema.columns[1].id, action };
    let updates = (0..6000).step_by(3).map(|id| Operation::Update {
        key: vec![Value::Integer(id)],
        assignments: vec![assignment.clone()],
    });
    commit_at(&node, 2, 2, vec![build_mutation(&schema, updates.collect())]);
    node.finish_maintenance();
    (node, schema)
}

fn invert_byte(node: &Node, path: &Path, offset: u64) {
    let byte = node.file_system.read_file(path).unwrap()[offset as usize];
    node.file_system.open_file(path).unwrap().write_all_at(&[!byte], offset).unwrap();
}

/// Returns the last step of the repair of `node` from `peer`.
fn run_repair(node: &Node, peer: &Node) -> SqlResult<RepairStep> {
    let (mut repair, mut reply) = (node.storage.start_repair(PARTITION)?, None);
    loop {
        match node.storage.advance_repair(&mut repair, reply)? {
            RepairStep::NeedsValues(request) => {
                reply = Some(peer.storage.read_requested_values(&request)?.unwrap());
            }
            step => return Ok(step),
        }
    }
}

#[test]
fn repair_of_any_segment_restores_the_rows_and_the_export() {
    let (peer, schema) = start_with_rows(0..6000);
    let expected = (peer.read_table(&schema), peer.export_replicas());
    let files = peer.list_files(".segment");
    assert!(files.len() >= 4, "expected a file for each kind of segment, got {files:?}");
    for (path, length) in files {
        let mut repair_count = 0;
        for offset in (0..4).map(|index| length * index / 4) {
            let (mut node, _) = start_with_rows(0..6000);
            node.restart_process();
            invert_byte(&node, &path, offset);
            assert!(node.storage.verify_replica(PARTITION).is_err());
            if let Err(error) = run_repair(&node, &peer) {
                assert!(error.message.contains("commit index"), "{error}");
                continue;
            }
            node.finish_maintenance();
            node.lose_power();
            node.storage.verify_replica(PARTITION).unwrap();
            let actual = (node.read_table(&schema), node.export_replicas());
            assert!(actual == expected, "damage at offset {offset} of {path:?}");
            assert_eq!(node.read_conflicts().len(), peer.read_conflicts().len());
            repair_count += 1;
        }
        assert!(repair_count > 0, "no damage of {path:?} was repaired");
    }
}

#[test]
fn repair_rejects_a_peer_that_numbers_the_operations_differently() {
    let ((mut node, _), (peer, _)) = (start_with_rows(0..6000), start_with_rows((0..6000).rev()));
    node.restart_process();
    node.list_files(".segment").iter().for_each(|(path, _)| invert_byte(&node, path, 0));
    assert!(matches!(run_repair(&node, &peer), Ok(RepairStep::ReplyRejected)));
    assert!(node.storage.verify_replica(PARTITION).is_err());
}

#[test]
fn repair_continues_after_a_skipped_segment() {
    let (peer, schema) = start_with_rows(0..6000);
    let (mut node, _) = start_with_rows(0..6000);
    node.restart_process();
    node.list_files(".segment").iter().for_each(|(path, _)| invert_byte(&node, path, 0));
    let count_requests = |is_first_skipped: bool| {
        let (mut repair, mut reply) = (node.storage.start_repair(PARTITION).unwrap(), None);
        let mut request_count = 0;
        loop {
            match node.storage.advance_repair(&mut repair, reply.take()) {
                Ok(RepairStep::NeedsValues(_)) if is_first_skipped && request_count == 0 => {
                    repair.skip_requested_segment();
                }
                Ok(RepairStep::NeedsValues(request)) => {
                    reply = peer.storage.read_requested_values(&request).unwrap();
                }
                result => return (request_count, result.is_ok()),
            }
            request_count += 1;
        }
    };
    let (request_count, is_finished) = count_requests(true);
    assert!(request_count > 1 && !is_finished);
    assert!(node.storage.verify_replica(PARTITION).is_err());
    assert_eq!(count_requests(false), (1, true), "only the skipped segment remains");
    node.finish_maintenance();
    node.storage.verify_replica(PARTITION).unwrap();
    assert!(node.read_table(&schema) == peer.read_table(&schema));
}
