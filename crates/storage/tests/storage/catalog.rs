//! Concurrent DDL, and the space of dropped tables.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{ColumnSpecification, TableDefinition};
use rumordb_storage::*;
use rumordb_types::*;

use crate::support::*;

fn create_table(
    node: &Node,
    origin: u64,
    timestamp: u64,
    definition: TableDefinition,
) -> Arc<TableSchema> {
    let name = definition.name.clone();
    let (mutation, _) = node.storage.get_catalog().build_create_mutation(definition).unwrap();
    commit_at(node, origin, timestamp, vec![mutation]);
    node.storage.get_catalog().find_table(&name).unwrap().schema.clone()
}

fn drop_table(node: &Node, origin: u64, timestamp: u64, name: &str) {
    let catalog = node.storage.get_catalog();
    let (mutation, _) = catalog.build_drop_mutation(catalog.find_table(name).unwrap());
    commit_at(node, origin, timestamp, vec![mutation]);
}

fn list_table_names(catalog: &Catalog) -> Vec<String> {
    catalog.list_tables().map(|table| table.name.clone()).collect()
}

#[test]
fn equal_concurrent_creates_are_one_table() {
    let (left, right) = (Node::start_default(), Node::start_default());
    let schema = create_table(&left, 1, 1, build_definition("t"));
    assert_eq!(create_table(&right, 2, 2, build_definition("t")), schema);
    exchange_commits(&left, &right);
    assert_eq!(list_table_names(&left.storage.get_catalog()), ["t"]);
    assert_eq!(left.read_conflicts(), []);
    let error =
        left.storage.get_catalog().build_create_mutation(build_definition("t")).unwrap_err();
    assert_eq!(error.state, SqlState::DUPLICATE_TABLE);
}

#[test]
fn losing_create_is_a_conflict_and_its_table_stays_readable() {
    let (left, right) = (Node::start_default(), Node::start_default());
    let loser = create_table(&left, 1, 1, build_definition("t"));
    commit_at(&left, 1, 2, vec![build_inserts(&loser, &[build_row(1, 1, "kept")])]);
    let checks = vec!["quantity > 0".to_owned()];
    let winner = create_table(&right, 2, 3, TableDefinition { checks, ..build_definition("t") });
    exchange_commits(&left, &right);

    let (catalog, generated_name) =
        (right.storage.get_catalog(), format!("t_conflict_{}", loser.id));
    assert_eq!(catalog.find_table("t").unwrap().schema, winner);
    let schema = &catalog.find_table(&generated_name).unwrap().schema;
    assert_eq!(right.read_table(schema), [build_row(1, 1, "kept")]);
    let [conflict] = &right.read_conflicts()[..] else { panic!("expected one conflict") };
    assert_eq!(conflict.kind, ConflictKind::DuplicateTable);
    assert_eq!(conflict.lost_values[0].value, Value::Text(generated_name.clone()));

    drop_table(&right, 2, 4, "t");
    assert_eq!(list_table_names(&right.storage.get_catalog()), [generated_name]);
}

#[test]
fn dropped_id_stays_dropped_and_its_successor_keeps_the_name() {
    let (mut left, right) = (Node::start_default(), Node::start_default());
    let first = create_table(&left, 1, 1, build_definition("t"));
    let cut_before_drop = left.get_vector();
    drop_table(&left, 1, 2, "t");
    let second = create_table(&left, 1, 3, build_definition("t"));
    assert_ne!(first.id, second.id);
    assert_eq!(create_table(&right, 2, 4, build_definition("t")), first);
    exchange_commits(&left, &right);
    left.finish_maintenance();
    left.lose_power();

    let catalog = left.storage.get_catalog();
    assert_eq!(catalog.list_tables().map(|table| &table.schema).collect_vec(), [&second]);
    assert_eq!(catalog.find_table("t").unwrap().creation.vector.get_sequence(OriginId(1)), 3);
    let earlier_catalog = left.storage.read_catalog(&cut_before_drop).unwrap();
    assert_eq!(earlier_catalog.find_table("t").unwrap().schema, first);
}

#[test]
fn one_commit_can_create_fill_drop_and_create_again() {
    let node = Node::start_default();
    let (create, _) = Catalog::default().build_create_mutation(build_definition("t")).unwrap();
    let catalog = Catalog::default().apply_uncommitted(&create).unwrap();
    let table = catalog.find_table("t").unwrap();
    let insert = build_inserts(&table.schema, &[build_row(1, 1, "")]);
    let (drop, _) = catalog.build_drop_mutation(table);
    let catalog = catalog.apply_uncommitted(&drop).unwrap();
    let (create_again, _) = catalog.build_create_mutation(build_definition("t")).unwrap();
    let expected = catalog.apply_uncommitted(&create_again).unwrap();
    commit_at(&node, 1, 1, vec![create, insert, drop, create_again]);
    let catalog = node.storage.get_catalog();
    assert_eq!(catalog.find_table("t").unwrap().schema, expected.find_table("t").unwrap().schema);
    assert_eq!(node.read_conflicts(), []);
}

#[test]
fn drop_frees_space_and_keeps_concurrent_rows_as_conflicts() {
    let (mut left, right) = (Node::start_default(), Node::start_default());
    let schema = create_table(&left, 1, 1, build_definition("t"));
    let rows = (0..20_000).map(|id| build_row(id, 1, &format!("{:x}", hash::hash_integer(id))));
    commit_at(&left, 1, 2, vec![build_bulk_mutation(&schema, &rows.collect_vec(), &left.layout)]);
    right.pull_all(&left, 1 << 20);
    commit_at(&right, 2, 3, vec![build_inserts(&schema, &[build_row(5, 2, "concurrent")])]);
    let cut_before_drop = left.get_vector();
    drop_table(&left, 1, 4, "t");
    exchange_commits(&left, &right);
    let conflicts = left.read_conflicts();
    let [conflict] = &conflicts[..] else { panic!("expected one conflict") };
    assert_eq!(conflict.kind, ConflictKind::DroppedTable);
    assert_eq!(conflict.lost_values[NOTE].value, Value::Text("concurrent".into()));

    left.run_due_maintenance();
    assert!(left.storage.read_snapshot(PartitionId(0), &schema, &cut_before_drop).is_ok());
    left.finish_maintenance();
    left.lose_power();
    let files = left.list_files("");
    assert!(files.iter().map(|(_, size)| size).sum::<u64>() < 4096, "{files:?}");
    assert_eq!(left.read_conflicts(), conflicts);
    assert!(left.export_replicas() == right.export_replicas());

    // A replica that receives the emptied commits before the DROP must not answer without the rows.
    let empty = Node::start_default();
    let (partition, nothing) = (PartitionId(0), VersionVector::default());
    let delta = left.storage.read_delta(partition, &nothing, &cut_before_drop, 1 << 20).unwrap();
    empty.storage.apply_mixed_deltas(Vec::new(), vec![delta.unwrap()]).unwrap();
    for node in [&left, &empty] {
        let error = node.storage.read_snapshot(partition, &schema, &cut_before_drop).unwrap_err();
        assert_eq!(error.state, SqlState::DATA_UNAVAILABLE);
    }
    exchange_commits(&empty, &left);
}

fn add_column(node: &Node, origin: u64, timestamp: u64, name: &str, column_type: ColumnType) {
    let catalog = node.storage.get_catalog();
    let column = ColumnSpecification {
        name: name.to_owned(),
        column_type,
        is_nullable: true,
        is_hidden: false,
        missing_value: Value::Null,
        default: None,
    };
    let change = catalog.build_add_column_mutation(catalog.find_table("t").unwrap(), column);
    commit_at(node, origin, timestamp, vec![change.unwrap().0]);
}

fn truncate_table(node: &Node, origin: u64, timestamp: u64) {
    let catalog = node.storage.get_catalog();
    let (mutation, _) = catalog.build_truncate_mutation(catalog.find_table("t").unwrap());
    commit_at(node, origin, timestamp, vec![mutation]);
}

fn get_schema(node: &Node) -> Arc<TableSchema> {
    node.storage.get_catalog().find_table("t").unwrap().schema.clone()
}

/// Returns the row with key `id` whose added columns hold `values`.
fn build_extended_row(id: i64, values: &[Value]) -> Vec<Value> {
    [&build_row(id, 1, ""), values].concat()
}

#[test]
fn concurrently_added_columns_converge_and_keep_their_values() {
    let (left, right) = (Node::start_default(), Node::start_default());
    let original = create_table(&left, 1, 1, build_definition("t"));
    exchange_commits(&left, &right);
    let [one, two, text] = [Value::Integer(1), Value::Integer(2), Value::Text("a".into())];
    add_column(&left, 1, 2, "same", ColumnType::Integer);
    add_column(&left, 1, 3, "color", ColumnType::Integer);
    let row = build_extended_row(1, &[one.clone(), two.clone()]);
    commit_at(&left, 1, 4, vec![build_inserts(&get_schema(&left), &[row])]);
    add_column(&right, 2, 5, "color", ColumnType::Text);
    add_column(&right, 2, 6, "same", ColumnType::Integer);
    let row = build_extended_row(2, &[text.clone(), two.clone()]);
    commit_at(&right, 2, 7, vec![build_inserts(&get_schema(&right), &[row])]);
    commit_at(&right, 2, 8, vec![build_inserts(&original, &[build_row(3, 1, "")])]);
    exchange_commits(&left, &right);
    left.finish_maintenance();

    let schema = get_schema(&left);
    assert_eq!(schema, get_schema(&right));
    let added_columns = &schema.columns[original.columns.len()..];
    let losing_name = format!("color_conflict_{}", added_columns[1].id);
    let names = added_columns.iter().map(|column| column.name.as_str()).collect_vec();
    assert_eq!(names, ["same", &losing_name, "color"]);
    let expected = [
        build_extended_row(1, &[one, two.clone(), Value::Null]),
        build_extended_row(2, &[two, Value::Null, text]),
        build_extended_row(3, &[Value::Null, Value::Null, Value::Null]),
    ];
    assert_eq!(left.read_table(&schema), expected);
    assert_eq!(right.read_table(&schema), expected);
    assert!(left.export_replicas() == right.export_replicas());
}

#[test]
fn truncate_keeps_concurrent_columns_and_rows_and_yields_to_a_concurrent_drop() {
    let (left, right) = (Node::start_default(), Node::start_default());
    let original = create_table(&left, 1, 1, build_definition("t"));
    commit_at(&left, 1, 2, vec![build_inserts(&original, &[build_row(1, 1, "seen")])]);
    exchange_commits(&left, &right);
    truncate_table(&left, 1, 3);
    commit_at(&left, 1, 4, vec![build_inserts(&get_schema(&left), &[build_row(2, 1, "")])]);
    commit_at(&right, 2, 5, vec![build_inserts(&original, &[build_row(3, 1, "unseen")])]);
    add_column(&right, 2, 6, "color", ColumnType::Text);
    exchange_commits(&left, &right);
    assert_eq!(right.read_table(&get_schema(&right)), [build_extended_row(2, &[Value::Null])]);
    let list_lost_notes = |node: &Node| {
        let conflicts = node.read_conflicts().into_iter();
        conflicts.map(|conflict| conflict.lost_values[NOTE].value.clone()).sorted().collect_vec()
    };
    assert_eq!(list_lost_notes(&left), [Value::Text("unseen".into())]);

    truncate_table(&left, 1, 7);
    let row = [build_row(4, 1, "after"), vec![Value::Null]].concat();
    commit_at(&left, 1, 8, vec![build_inserts(&get_schema(&left), &[row])]);
    drop_table(&right, 2, 9, "t");
    exchange_commits(&left, &right);
    left.finish_maintenance();
    assert!(left.storage.get_catalog().find_table("t").is_none());
    assert_eq!(list_lost_notes(&left), ["after", "unseen"].map(|note| Value::Text(note.into())));
    assert!(left.export_replicas() == right.export_replicas());
}

#[test]
fn committed_ddl_applies_before_a_replica_has_it_and_claims_no_version() {
    let node = Node::start_default();
    let original = create_table(&node, 1, 1, build_definition("t"));
    let catalog = node.storage.get_catalog();
    let (mutation, mut token) = catalog.build_truncate_mutation(catalog.find_table("t").unwrap());
    let id = CommitId { origin: OriginId(1), sequence: 2 };
    token.vector.advance_origin(id.origin, id.sequence);
    node.storage.add_committed_ddl(id, &token, std::slice::from_ref(&mutation)).unwrap();
    let (truncated, provisional) = (get_schema(&node), node.storage.get_catalog());
    assert_ne!(truncated.id, original.id);
    assert_eq!(provisional.get_version(), catalog.get_version());
    assert_eq!(provisional.find_table("t").unwrap().creation, token);

    commit_at(&node, 1, 2, vec![mutation]);
    assert_eq!(get_schema(&node), truncated);
    assert!(node.storage.get_catalog().get_version().contains_commit(id));
}

#[test]
fn export_tells_a_null_from_the_missing_value_of_an_added_column() {
    let exports = [Value::Null, Value::Integer(5)].map(|value| {
        let (left, right) = (Node::start_default(), Node::start_default());
        let original = build_schema(build_definition("t"));
        let mut schema = original.clone();
        let (id, missing_value) = (ColumnId(7), Value::Integer(5));
        let column = ColumnDefinition { id, missing_value, ..original.columns[QUANTITY].clone() };
        Arc::make_mut(&mut schema).columns.push(column);
        let rows = [build_extended_row(1, &[Value::Integer(5)]), build_extended_row(2, &[value])];
        commit_at(&left, 1, 1, vec![build_inserts(&original, &[build_row(1, 1, "")])]);
        assert_eq!(left.read_table(&schema), rows[..1]);
        commit_at(&right, 2, 2, vec![build_inserts(&schema, &rows[1..])]);
        exchange_commits(&left, &right);
        left.finish_maintenance();
        assert_eq!(left.read_table(&schema), rows);
        assert_eq!(left.export_replicas(), right.export_replicas());
        left.export_replicas().into_iter().map(|(bytes, _)| bytes).concat()
    });
    assert_ne!(exports[0], exports[1]);
}
