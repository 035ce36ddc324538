//! Recovery, damaged files and invalid input.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use rumordb_filesystem::{DiskFileSystem, FileSystem};
use rumordb_storage::*;
use rumordb_types::*;

use crate::faulty_file_system::FaultyFileSystem;
use crate::support::*;

fn insert_row(node: &Node, schema: &Arc<TableSchema>, id: i64) {
    commit_at(node, 1, id as u64, vec![build_inserts(schema, &[build_row(id, 1, "")])]);
}

fn list_ids(node: &Node, schema: &TableSchema) -> Vec<Value> {
    node.read_table(schema).into_iter().map(|row| row[0].clone()).collect()
}

#[test]
fn one_synchronization_covers_all_partitions_and_a_repeat_needs_none() {
    let (node, schema) =
        (Node::start(6, StorageOptions::default()), build_schema(build_definition("t")));
    let rows = (0..100).map(|id| build_row(id, 1, "")).collect_vec();
    let commit =
        build_commit((1, 1), 1, &VersionVector::default(), vec![build_inserts(&schema, &rows)]);
    node.file_system.counters.sync_count.store(0, Ordering::Relaxed);
    node.apply_commit(&commit);
    node.apply_commit(&commit);
    assert_eq!(node.file_system.counters.sync_count.load(Ordering::Relaxed), 1);
}

#[test]
fn torn_record_is_dropped_whole_and_later_writes_are_durable() {
    let schema = build_schema(build_definition("t"));
    for lost_byte_count in 1.. {
        let mut node = Node::start_default();
        insert_row(&node, &schema, 1);
        let (path, first_length) = node.list_files(".log").remove(0);
        insert_row(&node, &schema, 2);
        let file = node.file_system.open_file(&path).unwrap();
        let valid_length = file.get_length().unwrap() - lost_byte_count;
        if valid_length < first_length {
            break;
        }
        file.set_length(valid_length).unwrap();
        if lost_byte_count % 2 == 0 {
            file.write_all_at(&vec![0xa5; lost_byte_count as usize], valid_length).unwrap();
        }
        node.restart_process();
        assert_eq!(node.get_vector().get_sequence(OriginId(1)), 1);
        insert_row(&node, &schema, 3);
        node.lose_power();
        assert_eq!(list_ids(&node, &schema), [1, 3].map(Value::Integer));
    }
}

#[test]
fn torn_power_loss_at_any_step_of_a_checkpoint_loses_nothing() {
    let schema = build_schema(build_definition("t"));
    let options = StorageOptions { embedded_byte_count: 0, ..Default::default() };
    for (step_count, seed) in (1..20).cartesian_product(0..16u64) {
        let mut node = Node::start(1, options.clone());
        insert_row(&node, &schema, 1);
        node.advance_clock(60_000_000);
        node.file_system.counters.operations_until_failure.store(step_count, Ordering::Relaxed);
        _ = node.storage.run_maintenance();
        let mut decisions = (seed + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let memory = node.file_system.memory.copy_torn_state(|| {
            decisions = decisions.rotate_left(1);
            decisions & 1 == 1
        });
        node.file_system = Arc::new(FaultyFileSystem { memory, counters: Arc::default() });
        node.restart_process();
        assert_eq!(list_ids(&node, &schema), [Value::Integer(1)]);
    }
}

#[test]
fn corrupt_record_never_makes_the_vector_claim_its_commit() {
    let (mut node, schema) = (Node::start_default(), build_schema(build_definition("t")));
    for id in 1..=3 {
        insert_row(&node, &schema, id);
        node.restart_process();
    }
    let (path, length) = node.list_files(".log").remove(1);
    node.file_system.open_file(&path).unwrap().write_all_at(b"damage", length / 2).unwrap();
    node.restart_process();
    assert_eq!(node.get_vector().get_sequence(OriginId(1)), 1);
    assert_eq!(list_ids(&node, &schema), [Value::Integer(1)]);
}

#[test]
fn failed_synchronization_is_not_reported_as_durable() {
    let (mut node, schema) = (Node::start_default(), build_schema(build_definition("t")));
    insert_row(&node, &schema, 1);
    let mutations = vec![build_inserts(&schema, &[build_row(2, 1, "")])];
    let commit = build_commit((1, 2), 2, &node.get_vector(), mutations);
    node.file_system.counters.operations_until_failure.store(2, Ordering::Relaxed);
    let error = node.storage.apply_deltas(node.build_deltas(&commit)).unwrap_err();
    assert_eq!(error.state, SqlState::DISK_FULL);
    assert_eq!(node.get_vector().get_sequence(OriginId(1)), 1);
    node.apply_commit(&commit);
    node.lose_power();
    assert_eq!(list_ids(&node, &schema), [1, 2].map(Value::Integer));
}

#[test]
fn damaged_manifest_is_quarantined_if_other_replicas_exist() {
    let (node, schema) = (Node::start_default(), build_schema(build_definition("t")));
    insert_row(&node, &schema, 1);
    let (path, length) = node.list_files("manifest").remove(0);
    node.file_system.open_file(&path).unwrap().write_all_at(b"damage", length / 2).unwrap();
    let names = node.file_system.list_directory(Path::new("storage")).unwrap();
    assert!(node.open_storage().unwrap().get_vector(PartitionId(0)).is_empty());
    let disk = node.file_system.copy_durable_state();
    assert_eq!(disk.list_directory(Path::new("damaged/1/storage")).unwrap(), names);
}

#[test]
fn manifest_of_a_later_version_is_refused() {
    let node = Node::start_default();
    let (path, _) = node.list_files("manifest").remove(0);
    node.file_system.open_file(&path).unwrap().write_all_at(b"rumordb storage 6", 0).unwrap();
    assert_eq!(node.open_storage().unwrap_err().state, SqlState::FEATURE_NOT_SUPPORTED);
}

#[test]
fn damaged_or_missing_manifest_of_the_only_replica_is_an_error_without_its_parity() {
    let (node, schema) = (Node::start(1, Default::default()), build_schema(build_definition("t")));
    insert_row(&node, &schema, 1);
    node.file_system.remove_file(Path::new("storage/ecc")).unwrap();
    let (path, length) = node.list_files("manifest").remove(0);
    node.file_system.open_file(&path).unwrap().write_all_at(b"damage", length / 2).unwrap();
    assert_eq!(node.open_storage().unwrap_err().state, SqlState::DATA_CORRUPTED);
    node.file_system.remove_file(&path).unwrap();
    assert_eq!(node.open_storage().unwrap_err().state, SqlState::DATA_CORRUPTED);
}

#[test]
fn directory_of_another_layout_is_refused() {
    let mut node = Node::start_default();
    node.layout = Layout::build_uniform(3, 1);
    assert!(node.open_storage().unwrap_err().message.contains("partition 0"));
}

#[test]
fn cut_beyond_the_vector_is_refused() {
    let (node, schema) = (Node::start_default(), build_schema(build_definition("t")));
    insert_row(&node, &schema, 1);
    let (partition, cut) = (PartitionId(0), [(OriginId(1), 2)].into_iter().collect());
    let errors = [
        node.storage.read_snapshot(partition, &schema, &cut).unwrap_err(),
        node.storage.read_rows(partition, &schema, &[], &cut).unwrap_err(),
        node.storage.read_conflicts(partition, &cut).unwrap_err(),
        node.storage.read_catalog(&cut).unwrap_err(),
    ];
    assert!(errors.iter().all(|error| error.state == SqlState::DATA_UNAVAILABLE));
}

#[test]
fn invalid_delta_is_refused_and_nothing_of_it_is_stored() {
    let (mut node, schema) = (Node::start_default(), build_schema(build_definition("t")));
    let action = AssignmentAction::Set(Value::Integer(1));
    let assignments = vec![Assignment { column: schema.columns[0].id, action }];
    let keyless = Arc::new(TableSchema { primary_key: vec![9], ..TableSchema::clone(&schema) });
    let block = Block { hash_range: 0..=0, segment: vec![7; 100].into(), may_replace: true };
    let mutations = [
        build_inserts(&schema, &[vec![Value::Integer(1)]]),
        build_inserts(&schema, &[build_row(1, 40_000, "")]),
        build_inserts(&keyless, &[build_row(1, 1, "")]),
        build_mutation(&schema, vec![Operation::Delete { key: vec![] }]),
        build_mutation(
            &schema,
            vec![Operation::Update { key: vec![Value::Integer(1)], assignments }],
        ),
        Mutation { schema: schema.clone(), body: MutationBody::Blocks(vec![block]) },
    ];
    for mutation in mutations {
        let commit = build_commit((1, 1), 1, &VersionVector::default(), vec![mutation]);
        assert!(node.storage.apply_deltas(node.build_deltas(&commit)).is_err());
    }
    node.lose_power();
    assert!(node.get_vector().is_empty());
}

#[test]
fn stopped_node_exports_the_same_bytes_from_disk() {
    let (source, schema) = (Node::start_default(), build_schema(build_definition("t")));
    (1..20).for_each(|id| insert_row(&source, &schema, id));
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(DiskFileSystem::open(directory.path()).unwrap());
    let partition = PartitionId(0);
    assert!(export_stored_replica(file_system.clone(), partition, &mut Vec::new()).is_err());

    let (clock, partitions) = (Arc::new(SystemClock), &source.layout.partitions);
    let storage = Storage::open(file_system.clone(), clock, partitions, StorageOptions::default());
    let delta = source.storage.read_delta(
        partition,
        &VersionVector::default(),
        &source.get_vector(),
        1 << 20,
    );
    storage.unwrap().apply_mixed_deltas(Vec::new(), Vec::from_iter(delta.unwrap())).unwrap();
    let mut exported = Vec::new();
    export_stored_replica(file_system, partition, &mut exported).unwrap();
    assert!(exported == source.export_replicas()[0].0);
}

#[test]
fn damaged_block_is_not_supplied_to_a_peer() {
    let options = StorageOptions { embedded_byte_count: 0, ..StorageOptions::default() };
    let (mut source, schema) = (Node::start(1, options), build_schema(build_definition("t")));
    let rows = (0..10_000)
        .map(|id| build_row(id, id * id % 30_011, &format!("{}", id * 7919)))
        .collect_vec();
    commit_at(&source, 1, 1, vec![build_bulk_mutation(&schema, &rows, &source.layout)]);
    source.finish_maintenance();
    let (path, length) = source
        .list_files(".log")
        .into_iter()
        .chain(source.list_files(".segment"))
        .max_by_key(|(_, length)| *length)
        .unwrap();
    let (partition, contents) = (PartitionId(0), source.file_system.read_file(&path).unwrap());
    let mut refusal_count = 0;
    for offset in (1..20).map(|index| length * index / 20) {
        source.restart_process();
        let (file, byte) =
            (source.file_system.open_file(&path).unwrap(), contents[offset as usize]);
        file.write_all_at(&[!byte], offset).unwrap();
        let (after, up_to) = (VersionVector::default(), source.get_vector());
        match source.storage.read_delta(partition, &after, &up_to, usize::MAX) {
            Ok(delta) => {
                let peer = Node::start(1, StorageOptions::default());
                peer.storage.apply_mixed_deltas(Vec::new(), Vec::from_iter(delta)).unwrap();
                peer.storage.verify_replica(partition).unwrap();
                assert!(peer.read_table(&schema) == rows, "damage at offset {offset}");
            }
            Err(error) => {
                assert_eq!(error.state, SqlState::DATA_CORRUPTED);
                refusal_count += 1;
            }
        }
        file.write_all_at(&[byte], offset).unwrap();
    }
    assert!(refusal_count > 0);
}
