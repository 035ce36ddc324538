//! The conflict rule, by example.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_storage::*;
use rumordb_types::*;

use crate::support::*;

/// Two nodes that both hold the row (1, 10, 'old'), and then stop exchanging commits.
struct Sides {
    left: Node,
    right: Node,
    schema: Arc<TableSchema>,
}

impl Sides {
    fn start() -> Self {
        let (left, right) = (Node::start_default(), Node::start_default());
        let schema = build_schema(build_definition("stock"));
        commit_at(&left, 1, 1, vec![build_inserts(&schema, &[build_row(1, 10, "old")])]);
        right.pull_all(&left, 1 << 20);
        Self { left, right, schema }
    }

    /// Commits `earlier` at the left node and `later` at the right one, and exchanges them.
    fn write_concurrently(
        &self,
        earlier: Operation,
        later: Operation,
    ) -> (Vec<Row>, Vec<Conflict>) {
        commit_at(&self.left, 1, 10, vec![build_mutation(&self.schema, vec![earlier])]);
        commit_at(&self.right, 2, 20, vec![build_mutation(&self.schema, vec![later])]);
        exchange_commits(&self.left, &self.right);
        (self.left.read_table(&self.schema), self.left.read_conflicts())
    }

    fn build_update(&self, column: usize, action: AssignmentAction) -> Operation {
        let assignments = vec![Assignment { column: self.schema.columns[column].id, action }];
        Operation::Update { key: vec![Value::Integer(1)], assignments }
    }

    fn build_set(&self, quantity: i64) -> Operation {
        self.build_update(QUANTITY, AssignmentAction::Set(Value::Integer(quantity)))
    }

    fn build_increment(&self, amount: i64) -> Operation {
        self.build_update(QUANTITY, AssignmentAction::Increment(Value::Integer(amount)))
    }
}

fn describe_conflicts(conflicts: &[Conflict]) -> Vec<String> {
    let describe_values = |values: &[ConflictValue]| {
        values.iter().map(|named| format!("{}={:?}", named.column_name, named.value)).join(" ")
    };
    let describe_conflict = |Conflict { kind, lost_values, winning_values, .. }: &Conflict| {
        format!(
            "{kind}: [{}] -> [{}]",
            describe_values(lost_values),
            describe_values(winning_values)
        )
    };
    conflicts.iter().map(describe_conflict).sorted().collect()
}

#[test]
fn later_update_of_a_column_wins_and_records_the_lost_value() {
    let sides = Sides::start();
    let (rows, conflicts) = sides.write_concurrently(sides.build_set(11), sides.build_set(12));
    assert_eq!(rows, [build_row(1, 12, "old")]);
    let expected = "concurrent_update: [quantity=Integer(11)] -> [quantity=Integer(12)]";
    assert_eq!(describe_conflicts(&conflicts), [expected]);
}

#[test]
fn concurrent_update_with_an_equal_value_is_a_conflict_from_version_2_on() {
    for (rule, conflict_count) in [(ConflictRule::Version1, 0), (ConflictRule::default(), 1)] {
        let sides = Sides::start();
        let mutations = vec![build_mutation(&sides.schema, vec![sides.build_set(9)])];
        commit_at(&sides.left, 1, 10, mutations.clone());
        let mut commit = build_commit((2, 1), 20, &sides.right.get_vector(), mutations);
        commit.dependencies.rule = rule;
        sides.right.apply_commit(&commit);
        exchange_commits(&sides.left, &sides.right);
        assert_eq!(sides.left.read_conflicts().len(), conflict_count);
    }
}

#[test]
fn update_of_version_1_is_a_conflict_at_a_cut_without_the_increment_that_made_it_equal() {
    let sides @ Sides { left, schema, .. } = &Sides::start();
    commit_at(left, 1, 10, vec![build_mutation(schema, vec![sides.build_increment(1)])]);
    commit_at(left, 3, 15, vec![build_mutation(schema, vec![sides.build_increment(1)])]);
    let update = vec![build_mutation(schema, vec![sides.build_set(12)])];
    let mut commit = build_commit((2, 1), 20, &VersionVector::default(), update);
    commit.dependencies.rule = ConflictRule::Version1;
    left.apply_commit(&commit);
    assert_eq!(left.read_conflicts(), []);
    let mut cut = left.get_vector();
    cut.remove_origin(OriginId(3));
    let read_partition = |id| left.storage.read_conflicts(id, &cut).unwrap();
    assert_eq!(left.list_partitions().flat_map(read_partition).count(), 1);
}

#[test]
fn earlier_read_of_version_3_stays_a_conflict_after_a_restart_and_a_pull() {
    let mut sides = Sides::start();
    let (cut, schema) = (sides.left.get_vector(), sides.schema.clone());
    let row = (schema.id, hash::hash_key([&Value::Integer(1)]));
    let value =
        conflict_rule::ReadValue { row, column: schema.columns[QUANTITY].id, own_increment: None };
    let read = conflict_rule::EarlierRead { cut, values: vec![value] };
    commit_at(&sides.left, 1, 10, vec![build_mutation(&schema, vec![sides.build_set(11)])]);
    let mutations = vec![build_mutation(&schema, vec![sides.build_set(12)])];
    let mut commit = build_commit((2, 1), 20, &sides.left.get_vector(), mutations);
    commit.dependencies.rule =
        ConflictRule::Version3((RuleContext::default(), vec![read], vec![]).into());
    sides.left.apply_commit(&commit);
    let expected = ["concurrent_update: [quantity=Integer(11)] -> [quantity=Integer(12)]"];
    for has_checkpoint in [false, true] {
        if has_checkpoint {
            sides.left.finish_maintenance();
        }
        sides.left.restart_process();
        assert_eq!(describe_conflicts(&sides.left.read_conflicts()), expected);
    }
    sides.right.pull_all(&sides.left, 1 << 20);
    assert_eq!(describe_conflicts(&sides.right.read_conflicts()), expected);
}

#[test]
fn resent_upsert_of_a_new_row_is_no_conflict() {
    let sides = Sides::start();
    let Operation::Update { assignments, .. } = sides.build_set(1) else { unreachable!() };
    let upsert = Operation::Upsert {
        row: build_row(2, 1, "sale"),
        assignments,
        branch: UpsertBranch::Insert,
        defaults: Default::default(),
    };
    assert_eq!(sides.write_concurrently(upsert.clone(), upsert).1, []);
}

#[test]
fn change_of_a_key_conflicts_with_a_concurrent_change_or_deletion() {
    let key = vec![Value::Integer(1)];
    let change_key =
        |id| Operation::ChangeKey { key: key.clone(), new_key: vec![Value::Integer(id)] };
    let deletion = Operation::Delete { key: key.clone() };
    for (earlier, later, expected) in [
        (change_key(2), change_key(3), Some("[id=Integer(3)] -> [id=Integer(2)]")),
        (change_key(2), deletion.clone(), Some("[] -> [id=Integer(2)]")),
        (deletion.clone(), change_key(3), Some("[id=Integer(3)] -> []")),
        (deletion.clone(), deletion.clone(), None),
    ] {
        let (_, conflicts) = Sides::start().write_concurrently(earlier, later);
        let expected = expected.map(|values| format!("concurrent_key_change: {values}"));
        assert_eq!(describe_conflicts(&conflicts), Vec::from_iter(expected));
    }
}

#[test]
fn insert_long_after_a_deletion_is_a_conflict_only_if_its_node_was_late() {
    let build_rule = |node, late_since| -> ConflictRule {
        let (late_nodes, late_since) = (vec![NodeId(node)], HybridTimestamp(late_since));
        RuleContext { read_cut: None, late_nodes, late_since }.into()
    };
    for (rule, conflict_count) in [
        (ConflictRule::default(), 0),
        (build_rule(0, 5), 1),
        (build_rule(0, 15), 0),
        (build_rule(1, 5), 0),
        (ConflictRule::Version1, 1),
    ] {
        let Sides { left, schema, .. } = Sides::start();
        let deletion = Operation::Delete { key: vec![Value::Integer(1)] };
        commit_at(&left, 1, 10, vec![build_mutation(&schema, vec![deletion])]);
        let inserts = vec![build_inserts(&schema, &[build_row(1, 10, "old")])];
        let mut commit = build_commit((2, 1), 60 * SECOND, &VersionVector::default(), inserts);
        commit.dependencies.rule = rule.clone();
        left.apply_commit(&commit);
        assert_eq!(left.read_conflicts().len(), conflict_count, "{rule:?}");
    }
}

#[test]
fn updates_of_different_columns_both_survive() {
    let sides = Sides::start();
    let set_note = sides.build_update(NOTE, AssignmentAction::Set(Value::Text("new".into())));
    let result = sides.write_concurrently(sides.build_set(11), set_note);
    assert_eq!(result, (vec![build_row(1, 11, "new")], vec![]));
}

#[test]
fn concurrent_increments_all_count() {
    let sides = Sides::start();
    let result = sides.write_concurrently(sides.build_increment(5), sides.build_increment(-2));
    assert_eq!(result, (vec![build_row(1, 13, "old")], vec![]));
}

#[test]
fn resent_increment_counts_twice() {
    let sides = Sides::start();
    let result = sides.write_concurrently(sides.build_increment(5), sides.build_increment(5));
    assert_eq!(result, (vec![build_row(1, 20, "old")], vec![]));
}

#[test]
fn concurrent_insert_if_absent_of_a_different_row_is_a_conflict() {
    let [earlier, later] =
        ["earlier", "later"].map(|note| Operation::InsertIfAbsent { row: build_row(2, 1, note) });
    let (rows, conflicts) = Sides::start().write_concurrently(earlier, later);
    assert_eq!(rows[1], build_row(2, 1, "earlier"));
    assert_eq!(
        conflicts.iter().map(|conflict| conflict.kind).collect_vec(),
        [ConflictKind::SkippedInsert]
    );
    assert_eq!(conflicts[0].lost_values[NOTE].value, Value::Text("later".into()));
}

#[test]
fn insert_without_effect_applies_once_a_late_commit_precedes_it() {
    let sides = Sides::start();
    let row = build_row(1, 10, "old");
    let (rows, conflicts) =
        sides.write_concurrently(sides.build_set(11), Operation::Insert { row: row.clone() });
    assert_eq!(rows, [row]);
    assert_eq!(conflicts[0].lost_values[QUANTITY].value, Value::Integer(11));
}

#[test]
fn increment_that_breaks_a_check_is_a_conflict() {
    let sides = Sides::start();
    let bounds = Arc::new((Value::Integer(0), Value::Integer(i64::MAX)));
    let action = AssignmentAction::BoundedIncrement { amount: Value::Integer(-7), bounds };
    let withdrawal = sides.build_update(QUANTITY, action);
    let (rows, conflicts) = sides.write_concurrently(withdrawal.clone(), withdrawal);
    assert_eq!(rows, [build_row(1, 3, "old")]);
    let expected = "failed_increment: [quantity=Integer(-7)] -> [quantity=Integer(3)]";
    assert_eq!(describe_conflicts(&conflicts), [expected]);
}

#[test]
fn update_that_has_seen_only_the_last_increment_is_a_conflict() {
    let sides = Sides::start();
    commit_at(
        &sides.right,
        2,
        15,
        vec![build_mutation(&sides.schema, vec![sides.build_increment(2)])],
    );
    let (rows, conflicts) = sides.write_concurrently(sides.build_increment(1), sides.build_set(0));
    assert_eq!(rows, [build_row(1, 0, "old")]);
    let expected = "concurrent_update: [quantity=Integer(13)] -> [quantity=Integer(0)]";
    assert_eq!(describe_conflicts(&conflicts), [expected]);
}

#[test]
fn resent_insert_counts_once() {
    let sides = Sides::start();
    let insert = Operation::Insert { row: build_row(2, 1, "sale") };
    let result = sides.write_concurrently(insert.clone(), insert);
    assert_eq!(result, (vec![build_row(1, 10, "old"), build_row(2, 1, "sale")], vec![]));
}

#[test]
fn resent_insert_over_an_unseen_deletion_is_a_conflict() {
    let (deletion, row) =
        (Operation::Delete { key: vec![Value::Integer(1)] }, build_row(1, 10, "old"));
    let (rows, conflicts) =
        Sides::start().write_concurrently(deletion, Operation::Insert { row: row.clone() });
    assert_eq!(rows, [row]);
    assert_eq!(
        conflicts.iter().map(|found| found.kind).collect_vec(),
        [ConflictKind::InsertAfterDelete]
    );
}

#[test]
fn deletion_has_seen_an_insert_whose_resend_it_has_seen_unless_an_earlier_release_wrote_it() {
    let schema = build_schema(build_definition("t"));
    let resend_rule = ConflictRule::default().add_metadata(Metadata::from_field(&ResendRule));
    for (rule, has_seen_resend, conflict_count) in [
        (resend_rule.clone(), true, 0),
        (resend_rule, false, 1),
        (ConflictRule::default(), true, 1),
    ] {
        let node = Node::start_default();
        let insert = vec![build_inserts(&schema, &[build_row(1, 10, "resent")])];
        for origin in [1, 2] {
            node.apply_commit(&build_commit(
                (origin, 1),
                origin,
                &Default::default(),
                insert.clone(),
            ));
        }
        let seen = has_seen_resend.then_some((OriginId(2), 1)).into_iter().collect();
        let deletion =
            build_mutation(&schema, vec![Operation::Delete { key: vec![Value::Integer(1)] }]);
        let mut commit = build_commit((3, 1), 3, &seen, vec![deletion]);
        commit.dependencies.rule = rule;
        node.apply_commit(&commit);
        assert_eq!(node.read_conflicts().len(), conflict_count);
    }
}

#[test]
fn resent_insert_yields_only_to_a_deletion_outside_the_cut_of_its_receipts() {
    let schema = build_schema(build_definition("t"));
    let row = build_row(1, 10, "resent");
    for (table, has_read_deletion, expected_kind) in [
        (schema.id, false, ConflictKind::SkippedInsert),
        (schema.id, true, ConflictKind::InsertAfterDelete),
        (TableId(1), false, ConflictKind::InsertAfterDelete),
    ] {
        let node = Node::start_default();
        let insert = vec![build_mutation(&schema, vec![Operation::InsertNew { row: row.clone() }])];
        commit_at(&node, 1, 1, insert.clone());
        let deletion = vec![Operation::Delete { key: vec![Value::Integer(1)] }];
        commit_at(&node, 1, 2, vec![build_mutation(&schema, deletion)]);
        let receipt_cut = if has_read_deletion { node.get_vector() } else { Default::default() };
        let mut commit = build_commit((2, 1), 3, &Default::default(), insert);
        let metadata = Metadata::from_field(&ResentInserts { tables: [table].into(), receipt_cut });
        commit.dependencies.rule = ConflictRule::default().add_metadata(metadata);
        node.apply_commit(&commit);
        let kinds = node.read_conflicts().iter().map(|found| found.kind).collect_vec();
        assert_eq!(kinds, [expected_kind]);
        assert_eq!(
            node.read_table(&schema).is_empty(),
            expected_kind == ConflictKind::SkippedInsert
        );
    }
}

#[test]
fn deleted_conflict_stays_deleted_but_a_further_lost_write_is_reported() {
    let sides = Sides::start();
    let (_, conflicts) = sides.write_concurrently(sides.build_increment(1), sides.build_set(0));
    let cut_before_deletion = sides.left.get_vector();
    let deletion = build_conflict_deletion(&[parse_conflict_id(&conflicts[0].id).unwrap()]);
    commit_at(&sides.left, 1, 30, vec![deletion]);
    exchange_commits(&sides.left, &sides.right);
    sides.right.finish_maintenance();
    assert_eq!(sides.right.read_conflicts(), []);
    let read_earlier = |id| sides.right.storage.read_conflicts(id, &cut_before_deletion).unwrap();
    assert_eq!(sides.right.list_partitions().flat_map(read_earlier).collect_vec(), conflicts);

    let late_increment = vec![build_mutation(&sides.schema, vec![sides.build_increment(5)])];
    sides.right.apply_commit(&build_commit((3, 1), 5, &VersionVector::default(), late_increment));
    let expected = "concurrent_update: [quantity=Integer(16)] -> [quantity=Integer(0)]";
    assert_eq!(describe_conflicts(&sides.right.read_conflicts()), [expected]);
}

#[test]
fn values_of_every_type_survive_replay_supply_and_digests() {
    let interval = Value::Interval { months: 1, days: -2, nanoseconds: 3000 };
    let samples = [
        (ColumnType::Boolean, Value::Boolean(true), Value::Boolean(false)),
        (ColumnType::Real, 0.0.into(), (-0.0).into()),
        (ColumnType::DoublePrecision, f64::NAN.into(), 0.1.into()),
        (ColumnType::Numeric { precision: 10, scale: 2 }, Value::Decimal(-150), Value::Null),
        (ColumnType::UnconstrainedNumeric, Value::Decimal(1 << 100), Value::Decimal(1 << 101)),
        (ColumnType::Text, Value::Text(String::new()), Value::Null),
        (ColumnType::Bytea, Value::Bytes(vec![0]), Value::Bytes(vec![0, 0])),
        (ColumnType::Uuid, Value::Uuid([9; 16]), Value::Uuid([8; 16])),
        (ColumnType::Date, Value::Integer(0), Value::Null),
        (ColumnType::TimestampTz, Value::Integer(1 << 50), Value::Integer(-1)),
        (ColumnType::Interval, interval, Value::Null),
    ];
    for (column_type, first, second) in samples {
        let mut definition = build_definition("typed");
        definition.columns[NOTE].column_type = column_type;
        let schema = build_schema(definition);
        let exports = [first, second].map(|value| {
            let (source, copy) = (Node::start_default(), Node::start_default());
            let rows = (0..4).map(|id| vec![Value::Integer(id), Value::Integer(0), value.clone()]);
            let rows = rows.collect_vec();
            commit_at(&source, 1, 1, vec![build_inserts(&schema, &rows)]);
            commit_at(&source, 1, 2, vec![build_bulk_mutation(&schema, &rows, &source.layout)]);
            source.finish_maintenance();
            exchange_commits(&copy, &source);
            assert_eq!((copy.read_table(&schema), copy.read_conflicts()), (rows, vec![]));
            copy.export_replicas().into_iter().find(|(_, summary)| summary.row_count > 0).unwrap()
        });
        assert!(exports[0].0 != exports[1].0, "{column_type}");
        assert_ne!(exports[0].1.digest, exports[1].1.digest, "{column_type}");
    }
}

#[test]
fn rows_from_before_a_column_was_added_have_null_in_it() {
    let sides = Sides::start();
    let mut wider = TableSchema::clone(&sides.schema);
    let added =
        ColumnDefinition { id: ColumnId(7), name: "added".into(), ..wider.columns[NOTE].clone() };
    wider.columns.push(added);
    let wider = Arc::new(wider);
    let extend_row = |row: Row, value: Value| row.into_iter().chain([value]).collect_vec();
    let new_row = extend_row(build_row(2, 1, "new"), Value::Text("added".into()));
    commit_at(&sides.right, 2, 5, vec![build_inserts(&wider, std::slice::from_ref(&new_row))]);
    sides.write_concurrently(sides.build_increment(1), sides.build_increment(1));
    let expected = [extend_row(build_row(1, 12, "old"), Value::Null), new_row];
    assert_eq!(sides.left.read_table(&wider), expected);
}
