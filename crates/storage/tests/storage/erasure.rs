//! Directed cases of erasure. `random_expiries` has the comparison with a model.

use std::sync::atomic::Ordering;

use rumordb_storage::*;
use rumordb_types::*;

use crate::expiry::reclaim_space;
use crate::support::*;

#[test]
fn row_that_a_commit_inserts_after_deleting_its_key_survives_an_interrupted_erasure() {
    let schema = build_schema(build_definition("t"));
    let [old_row, new_row] = [build_row(1, 0, "old"), build_row(1, 0, "new")];
    for failing_operation in 1..30 {
        let options = StorageOptions { embedded_byte_count: 0, ..Default::default() };
        let mut node = Node::start(1, options);
        commit_at(&node, 1, 1, vec![build_inserts(&schema, &[build_row(1, 0, "oldest")])]);
        let operations = vec![
            Operation::Insert { row: old_row.clone() },
            Operation::Delete { key: vec![Value::Integer(1)] },
            Operation::Insert { row: new_row.clone() },
        ];
        commit_at(&node, 1, 2, vec![build_mutation(&schema, operations)]);
        assert_eq!(node.read_conflicts().len(), 1);
        commit_at(&node, 1, 3, vec![build_erasure(&node.get_vector(), &Default::default())]);
        node.finish_maintenance();

        node.storage.expedite_erasures(&node.storage.list_erasures(&node.get_vector())).unwrap();
        let countdown = &node.file_system.counters.operations_until_failure;
        countdown.store(failing_operation, Ordering::Relaxed);
        while node.storage.run_maintenance() == Ok(true) {}
        countdown.store(0, Ordering::Relaxed);
        // The next task is a checkpoint, which stores the deletions that are still pending.
        commit_at(&node, 1, 4, Vec::new());
        node.advance_clock(100 * SECOND);
        node.storage.run_maintenance().unwrap();
        node.lose_power();
        for _ in 0..2 {
            assert_eq!(node.read_table(&schema), std::slice::from_ref(&new_row));
            assert_eq!(node.read_conflicts(), []);
            reclaim_space(&node);
        }
    }
}

#[test]
fn cut_that_lacks_a_dependency_of_its_erasure_has_no_digest() {
    let node = Node::start(1, StorageOptions::default());
    let compute_digest = || node.storage.compute_cut_digest(PartitionId(0), &node.get_vector());
    commit_at(&node, 1, 1, vec![build_erasure(&node.get_vector(), &Default::default())]);
    compute_digest().unwrap();
    let frontier = VersionVector::from_iter([(OriginId(1 << 40), 1)]);
    commit_at(&node, 1, 2, vec![build_erasure(&frontier, &Default::default())]);
    assert_eq!(compute_digest().unwrap_err().state, SqlState::DATA_UNAVAILABLE);
}
