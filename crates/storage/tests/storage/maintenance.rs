//! Segment counts, write amplification and space.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use rumordb_storage::*;
use rumordb_types::*;

use crate::support::*;

const PARTITION: PartitionId = PartitionId(0);

fn build_rows(ids: std::ops::Range<i64>) -> Vec<Row> {
    ids.map(|id| build_row(id, id % 7, &format!("{:x}", hash::hash_integer(id)))).collect()
}

fn list_part_sizes(node: &Node, schema: &TableSchema) -> Vec<usize> {
    let parts = node.read_snapshot(PARTITION, schema).parts;
    parts.iter().map(|part| part.segment.get_row_count()).collect()
}

fn start_bulk_node() -> Node {
    let options = StorageOptions {
        segment_row_count: 10_000,
        checkpoint_byte_count: 50_000,
        embedded_byte_count: 1000,
        ..StorageOptions::default()
    };
    // Without a peer, the node would also copy its logs.
    let mut layout = Layout::build_uniform(1, 1);
    layout.partitions[0].replicas.push(NodeId(1));
    Node::start_with_layout(layout, options)
}

fn load_rows(node: &Node, schema: &Arc<TableSchema>, timestamp: u64) {
    for start in (0..30_000).step_by(2000) {
        let mutation = build_bulk_mutation(schema, &build_rows(start..start + 2000), &node.layout);
        commit_at(node, 1, timestamp, vec![mutation]);
        node.run_due_maintenance();
    }
    node.finish_maintenance();
}

#[test]
fn bulk_rows_are_written_twice_and_end_in_full_segments() {
    let (node, schema) = (start_bulk_node(), build_schema(build_definition("t")));
    load_rows(&node, &schema, 1);
    assert_eq!(list_part_sizes(&node, &schema), [10_000; 3]);
    assert_eq!(node.list_files(".log"), []);
    let stored_size: u64 = node.list_files(".segment").iter().map(|(_, size)| size).sum();
    let written_size = node.file_system.counters.written_byte_count.load(Ordering::Relaxed);
    assert!(written_size < stored_size * 5 / 2, "wrote {written_size}, stored {stored_size}");

    let statistics = node.storage.get_statistics(PARTITION, &schema).unwrap();
    assert_eq!(statistics.row_count, 30_000);
    assert_eq!(statistics.columns[QUANTITY].estimate_distinct_count(), 7);
    let delta =
        node.storage.read_delta(PARTITION, &VersionVector::default(), &node.get_vector(), 0);
    let delta = delta.unwrap().unwrap();
    assert!(delta.build_end_vector().iter().map(|(_, sequence)| sequence).eq([1]));
    assert!(delta.get_byte_count() < stored_size as usize / 10);
}

#[test]
fn merge_restores_the_order_of_a_sorted_file() {
    let (node, schema) = (start_bulk_node(), build_schema(build_definition("t")));
    for start in [300, 0, 200, 100] {
        let mutation = build_bulk_mutation(&schema, &build_rows(start..start + 100), &node.layout);
        commit_at(&node, 1, 1, vec![mutation]);
    }
    node.finish_maintenance();
    let segment = &node.read_snapshot(PARTITION, &schema).parts[0].segment;
    let ids =
        segment.get_column(schema.columns[0].id).unwrap().open_cursor().read_array(0).unwrap();
    assert_eq!(*ids, arrow::array::Int64Array::from_iter_values(0..400));
}

#[test]
fn merged_pages_of_commit_indexes_keep_every_cut() {
    let (node, schema) =
        (Node::start(1, StorageOptions::default()), build_schema(build_definition("t")));
    let build_delta = |sequence: u64| {
        let inserts = build_inserts(&schema, &build_rows(sequence as i64 - 1..sequence as i64));
        node.build_deltas(&build_commit(
            (1, sequence),
            sequence,
            &Default::default(),
            vec![inserts],
        ))
    };
    // A merge copies the pages of the large ranges, and encodes those of the small ones again.
    for sequences in [1..=700, 701..=710, 711..=3000, 3001..=3005] {
        node.storage.apply_deltas(sequences.flat_map(build_delta).collect()).unwrap();
    }
    let expected = node.export_replicas();
    node.finish_maintenance();
    assert_eq!(list_part_sizes(&node, &schema), [3005]);
    assert!(node.export_replicas() == expected);
    for sequence in [1, 700, 705, 711, 2900, 3004] {
        let cut = [(OriginId(1), sequence)].into_iter().collect();
        let snapshot = node.storage.read_snapshot(PARTITION, &schema, &cut).unwrap();
        assert_eq!(list_rows(&snapshot, &schema), build_rows(0..sequence as i64));
    }
}

#[test]
fn reloading_a_file_changes_no_row_and_no_scan() {
    let (node, schema) = (start_bulk_node(), build_schema(build_definition("t")));
    load_rows(&node, &schema, 1);
    load_rows(&node, &schema, 2);
    assert_eq!(node.read_table(&schema), build_rows(0..30_000));
    assert_eq!(node.read_conflicts(), []);
    let parts = node.read_snapshot(PARTITION, &schema).parts;
    assert_eq!(parts.iter().map(|part| part.excluded_rows.is_none()).collect_vec(), [true; 3]);
}

#[test]
fn small_commits_leave_few_segments_and_a_short_log() {
    let options = StorageOptions {
        segment_row_count: 100_000,
        checkpoint_byte_count: 20_000,
        ..Default::default()
    };
    let (node, schema) = (Node::start(1, options), build_schema(build_definition("t")));
    for start in (0..5000).step_by(10) {
        commit_at(
            &node,
            1,
            start as u64,
            vec![build_inserts(&schema, &build_rows(start..start + 10))],
        );
        // The writer alone must bound both while the background thread is starved.
        assert!(list_part_sizes(&node, &schema).len() < 32);
        assert!(node.list_files(".log").iter().map(|(_, size)| size).sum::<u64>() < 41_000);
    }
    let earlier_snapshot = node.read_snapshot(PARTITION, &schema);
    node.finish_maintenance();
    assert_eq!(list_part_sizes(&node, &schema), [5000]);
    assert_eq!(list_rows(&earlier_snapshot, &schema), build_rows(0..5000));
}

#[test]
fn backlog_lasts_from_sixteen_unmerged_segments_until_their_merge() {
    let (node, schema) = (start_bulk_node(), build_schema(build_definition("t")));
    for start in (0..1600).step_by(100) {
        assert!(!node.storage.has_merge_backlog());
        commit_at(&node, 1, 1, vec![build_inserts(&schema, &build_rows(start..start + 100))]);
    }
    assert!(node.storage.has_merge_backlog());
    node.run_due_maintenance();
    assert!(!node.storage.has_merge_backlog());
}

#[test]
fn deleted_rows_leave_the_segments_that_scans_read() {
    let (node, schema) = (start_bulk_node(), build_schema(build_definition("t")));
    load_rows(&node, &schema, 1);
    let cut_before_deletion = node.get_vector();
    let deletions = (0..5000).map(|id| Operation::Delete { key: vec![Value::Integer(id)] });
    commit_at(&node, 1, 2, vec![build_mutation(&schema, deletions.collect())]);
    node.finish_maintenance();
    assert_eq!(list_part_sizes(&node, &schema), [5000, 10_000, 10_000]);
    let earlier = node.storage.read_snapshot(PARTITION, &schema, &cut_before_deletion).unwrap();
    assert_eq!(list_rows(&earlier, &schema), build_rows(0..30_000));
}

#[test]
fn node_without_peers_copies_its_log_until_the_checkpoint() {
    let node = Node::start(1, StorageOptions::default());
    let schema = build_schema(build_definition("t"));
    commit_at(&node, 1, 1, vec![build_bulk_mutation(&schema, &build_rows(0..100), &node.layout)]);
    let list_sizes =
        |suffix| node.list_files(suffix).into_iter().map(|(_, size)| size).collect_vec();
    assert!(list_sizes(".copy").len() == 1 && list_sizes(".copy") == list_sizes(".log"));
    node.finish_maintenance();
    assert_eq!(node.list_files(".copy"), []);
}
