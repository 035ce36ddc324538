//! Erasures that sweep ended generations, markers and deleted conflicts, checked in the stored files.

use std::sync::Arc;

use rumordb_catalog::build_generation_purge;
use rumordb_filesystem::FileSystem;
use rumordb_storage::*;
use rumordb_types::*;

use crate::expiry::reclaim_space;
use crate::support::*;

/// The first column of a marker and of a deleted conflict's id has the value of this key.
const SECRET_KEY: i64 = 0x1d2c_3b4a_5968_7786;
const SECRET_NOTE: &str = "q7Zx-secret-9fKw";

fn start_node() -> Node {
    Node::start(1, StorageOptions { embedded_byte_count: 0, ..Default::default() })
}

/// Commits `mutations` at `node`. They have seen `seen`, and follow all its commits in replay order.
fn commit_after(node: &Node, origin: u64, seen: &VersionVector, mutations: Vec<Mutation>) {
    node.advance_clock(SECOND);
    let held = node.get_vector();
    let timestamp = origin + 10 * held.iter().map(|(_, sequence)| sequence).sum::<u64>();
    let sequence = held.get_sequence(OriginId(origin)) + 1;
    node.apply_commit(&build_commit((origin, sequence), timestamp, seen, mutations));
}

fn commit_writes(node: &Node, origin: u64, mutations: Vec<Mutation>) {
    commit_after(node, origin, &node.get_vector(), mutations);
}

fn create_table(node: &Node, name: &str) -> Arc<TableSchema> {
    let catalog = node.storage.get_catalog();
    commit_writes(node, 1, vec![catalog.build_create_mutation(build_definition(name)).unwrap().0]);
    node.storage.get_catalog().find_table(name).unwrap().schema.clone()
}

/// Drops the table of `schema` with a statement that has seen `seen`, and purges it.
fn drop_and_purge(node: &Node, origin: u64, schema: &TableSchema, seen: &VersionVector) {
    let catalog = node.storage.get_catalog();
    let mut removal = [catalog.build_drop_mutation(catalog.find_table(&schema.name).unwrap()).0];
    catalog.retire_removed_generations(&mut removal, 0).unwrap();
    commit_after(node, origin, seen, removal.into());
    let retired = node.storage.get_catalog().find_retired_generation(schema.id).unwrap().clone();
    commit_writes(node, origin, vec![build_generation_purge(&[retired])]);
}

/// Returns the writes of an erasure at the stable frontier `cut` of `node`, with those of its preparation.
pub fn plan_erasure(
    node: &Node,
    cut: &VersionVector,
    is_full: bool,
) -> (ErasureReport, Vec<Mutation>) {
    let mut mutations = Vec::new();
    let mut add_mutation = |mutation| {
        mutations.push(mutation);
        Ok(())
    };
    let reports = (node.list_partitions())
        .map(|partition| node.storage.prepare_erasure(partition, cut, &mut add_mutation).unwrap());
    let mut report = reports.reduce(ErasureReport::merge_report).unwrap();
    if is_full {
        report.sweep_deleted_conflicts();
    }
    for partition in node.list_partitions() {
        let generations = &report.swept_generations;
        node.storage.prepare_sweep(partition, cut, generations, &mut add_mutation).unwrap();
    }
    mutations.extend(report.build_mutations(cut));
    (report, mutations)
}

/// Commits an erasure, and lets `node` rewrite its files.
fn run_erasure(node: &Node, is_full: bool) -> ErasureReport {
    let (report, mutations) = plan_erasure(node, &node.get_vector(), is_full);
    commit_writes(node, 1, mutations);
    reclaim_space(node);
    report
}

fn delete_conflict(node: &Node, conflict: &Conflict) {
    let deletion = build_conflict_deletion(&[parse_conflict_id(&conflict.id).unwrap()]);
    commit_writes(node, 1, vec![deletion]);
}

fn contains_bytes(node: &Node, pattern: &[u8]) -> bool {
    node.list_files("").into_iter().any(|(path, size)| {
        let mut bytes = vec![0; size as usize];
        node.file_system.open_file(&path).unwrap().read_exact_at(&mut bytes, 0).unwrap();
        bytes.windows(pattern.len()).any(|window| window == pattern)
    })
}

fn stores_note(node: &Node) -> bool {
    contains_bytes(node, SECRET_NOTE.as_bytes())
}

fn stores_key(node: &Node) -> bool {
    contains_bytes(node, &SECRET_KEY.to_le_bytes())
        || contains_bytes(node, &postcard::to_vec(&SECRET_KEY).unwrap())
}

fn build_secret_insert(schema: &Arc<TableSchema>) -> Mutation {
    build_inserts(schema, &[build_row(SECRET_KEY, 0, SECRET_NOTE)])
}

fn build_secret_deletion(schema: &Arc<TableSchema>) -> Mutation {
    build_mutation(schema, vec![Operation::Delete { key: vec![Value::Integer(SECRET_KEY)] }])
}

/// Returns a node with `dropped_table` conflicts for the secret row and for another one, in this order.
fn start_with_dropped_table() -> (Node, [Conflict; 2]) {
    let node = start_node();
    let (schema, seen) = (create_table(&node, "t"), node.get_vector());
    let other_insert = build_inserts(&schema, &[build_row(1, 0, "other")]);
    commit_writes(&node, 2, vec![build_secret_insert(&schema), other_insert]);
    drop_and_purge(&node, 1, &schema, &seen);
    let mut conflicts = node.read_conflicts();
    conflicts.sort_by_key(|conflict| conflict.primary_key[0].value != Value::Integer(SECRET_KEY));
    assert!(conflicts.iter().all(|conflict| conflict.kind == ConflictKind::DroppedTable));
    (node, conflicts.try_into().unwrap())
}

#[test]
fn erasure_removes_a_deleted_dropped_table_conflict_and_keeps_the_others() {
    let (node, [secret, other]) = start_with_dropped_table();
    let report = run_erasure(&node, false);
    assert!(report.swept_generations.is_empty() && report.table_names.contains("t"));
    assert!(stores_note(&node) && !node.storage.needs_erasure(&node.get_vector()).unwrap());

    delete_conflict(&node, &secret);
    assert!(node.storage.needs_erasure(&node.get_vector()).unwrap());
    run_erasure(&node, false);
    assert_eq!(node.read_conflicts(), std::slice::from_ref(&other));
    assert!(!stores_note(&node) && !node.storage.needs_erasure(&node.get_vector()).unwrap());

    delete_conflict(&node, &other);
    assert!(contains_bytes(&node, b"other"));
    assert!(run_erasure(&node, false).table_names.is_empty());
    assert!(node.read_conflicts().is_empty() && !contains_bytes(&node, b"other"));
}

#[test]
fn replica_on_an_old_disk_brings_no_swept_operation_back() {
    let ((node, [secret, other]), old_node) = (start_with_dropped_table(), start_node());
    delete_conflict(&node, &secret);
    old_node.pull_all(&node, 1 << 20);
    run_erasure(&node, true);
    exchange_commits(&node, &old_node);
    reclaim_space(&old_node);
    assert_eq!(old_node.read_conflicts(), [other]);
    assert!(!stores_note(&old_node) && !stores_key(&old_node));
}

#[test]
fn full_erasure_removes_the_id_of_a_deleted_conflict_unless_a_replay_finds_it() {
    let (node, [secret, other]) = start_with_dropped_table();
    let schema = create_table(&node, "live");
    let seen = node.get_vector();
    for (origin, note) in [(1, "first"), (2, "second")] {
        commit_after(&node, origin, &seen, vec![build_inserts(&schema, &[build_row(2, 0, note)])]);
    }
    let duplicate = node.read_conflicts().into_iter().find(|found| found.table_name == "live");
    delete_conflict(&node, &duplicate.unwrap());
    delete_conflict(&node, &secret);
    run_erasure(&node, false);
    assert!(stores_key(&node));
    for _ in 0..2 {
        run_erasure(&node, true);
        assert_eq!(node.read_conflicts(), std::slice::from_ref(&other));
        assert!(!stores_key(&node));
    }
}

/// Origin 2 inserts the secret row into the table of `schema`. Origin 1 has inserted an equal row, and
/// deletes it without having seen that. Returns a cut with the deletion, and without the insert of origin 2.
fn write_unseen_insert(node: &Node, schema: &Arc<TableSchema>) -> VersionVector {
    let before_inserts = node.get_vector();
    commit_writes(node, 1, vec![build_secret_insert(schema)]);
    let mut seen = node.get_vector();
    commit_after(node, 2, &before_inserts, vec![build_secret_insert(schema)]);
    commit_after(node, 1, &seen, vec![build_secret_deletion(schema)]);
    seen.advance_origin(OriginId(1), node.get_vector().get_sequence(OriginId(1)));
    node.read_conflicts().iter().for_each(|conflict| delete_conflict(node, conflict));
    seen
}

#[test]
fn replica_that_purges_before_a_concurrent_erasure_removes_the_marked_write() {
    let [eraser, remover] = [start_node(), start_node()];
    let schema = create_table(&eraser, "t");
    let seen = write_unseen_insert(&eraser, &schema);
    remover.pull_all(&eraser, 1 << 20);
    run_erasure(&eraser, false);
    drop_and_purge(&remover, 3, &schema, &seen);
    remover.finish_maintenance();
    assert!(!stores_note(&eraser) && stores_note(&remover));

    exchange_commits(&eraser, &remover);
    reclaim_space(&remover);
    let erasures = remover.storage.list_erasures(&remover.get_vector());
    assert!(remover.storage.expedite_erasures(&erasures).unwrap());
    assert!(!stores_note(&remover));
    exchange_commits(&eraser, &remover);
}

#[test]
fn erasure_removes_the_markers_of_a_purged_generation() {
    let node = start_node();
    let schema = create_table(&node, "t");
    write_unseen_insert(&node, &schema);
    run_erasure(&node, false);
    drop_and_purge(&node, 1, &schema, &node.get_vector());
    node.finish_maintenance();
    assert!(stores_key(&node));
    assert!(run_erasure(&node, true).swept_generations.contains(&schema.id));
    assert!(!stores_key(&node) && !node.storage.needs_erasure(&node.get_vector()).unwrap());
}

#[test]
fn sweep_keeps_the_markers_that_a_concurrent_drop_needs() {
    let [eraser, remover] = [start_node(), start_node()];
    let [dropped, kept] = ["dropped", "kept"].map(|name| create_table(&eraser, name));
    write_unseen_insert(&eraser, &dropped);
    let seen = write_unseen_insert(&eraser, &kept);
    remover.pull_all(&eraser, 1 << 20);
    run_erasure(&eraser, false);
    drop_and_purge(&eraser, 1, &dropped, &eraser.get_vector());
    assert!(run_erasure(&eraser, false).swept_generations.contains(&dropped.id));
    drop_and_purge(&remover, 3, &kept, &seen);
    remover.finish_maintenance();

    exchange_commits(&eraser, &remover);
    reclaim_space(&remover);
    assert!(remover.read_conflicts().is_empty() && !stores_note(&remover));
}
