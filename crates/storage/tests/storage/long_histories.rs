//! The work of a write, a restart or a read does not grow with the operations before it. These tests
//! measure it as the bytes that storage reads from its files.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use rumordb_storage::*;
use rumordb_types::*;

use crate::support::*;

const PARTITION: PartitionId = PartitionId(0);
/// The operations of one commit of a counter.
const BATCH_SIZE: i64 = 100;

/// A node with the table `stock`, whose quantity has `column_type`.
struct Fixture {
    node: Node,
    schema: Arc<TableSchema>,
}

impl Fixture {
    fn start(column_type: ColumnType, rows: &[Row]) -> Self {
        let options = StorageOptions {
            segment_row_count: 2000,
            embedded_byte_count: 0,
            ..Default::default()
        };
        let mut definition = build_definition("stock");
        definition.columns[QUANTITY].column_type = column_type;
        let (node, schema) = (Node::start(1, options), build_schema(definition));
        commit_at(&node, 1, 1, vec![build_inserts(&schema, rows)]);
        Self { node, schema }
    }

    fn build_updates(
        &self,
        updates: impl Iterator<Item = (i64, AssignmentAction)>,
    ) -> Vec<Mutation> {
        let operations = updates.map(|(id, action)| Operation::Update {
            key: vec![Value::Integer(id)],
            assignments: vec![Assignment { column: self.schema.columns[QUANTITY].id, action }],
        });
        vec![build_mutation(&self.schema, operations.collect())]
    }

    /// Commits [`BATCH_SIZE`] times `action` on the row 0 to `origin`, in each of `seconds`.
    fn update_counter(
        &self,
        origin: u64,
        seconds: std::ops::Range<u64>,
        action: &AssignmentAction,
    ) {
        for second in seconds {
            let updates = self.build_updates((0..BATCH_SIZE).map(|_| (0, action.clone())));
            commit_at(&self.node, origin, second * SECOND + origin, updates);
        }
    }

    fn read_quantity(&self, cut: &VersionVector) -> Value {
        let rows =
            self.node.storage.read_rows(PARTITION, &self.schema, &[vec![Value::Integer(0)]], cut);
        rows.unwrap()[0].as_ref().unwrap()[QUANTITY].clone()
    }

    /// Moves all segments to files, empties the caches, and returns the bytes that `run` reads.
    fn measure_after_restart(&mut self, run: impl FnOnce(&Self)) -> u64 {
        self.node.finish_maintenance();
        self.node.restart_process();
        let counter = &self.node.file_system.counters.read_byte_count;
        counter.store(0, Ordering::Relaxed);
        run(self);
        counter.load(Ordering::Relaxed)
    }
}

fn build_decrement() -> AssignmentAction {
    let bounds = Arc::new((Value::Integer(0), Value::Integer(i64::MAX)));
    AssignmentAction::BoundedIncrement { amount: Value::Integer(-1), bounds }
}

#[test]
fn update_of_all_rows_and_scan_before_it_read_no_history() {
    let rows = (0..500).map(|id| build_row(id, 0, "")).collect_vec();
    let (mut fixture, mut byte_counts) = (Fixture::start(ColumnType::BigInt, &rows), Vec::new());
    for price in 1..=60 {
        let update_and_scan = |fixture: &Fixture| {
            let Fixture { node, schema } = fixture;
            let previous_cut = node.get_vector();
            let updates =
                (0..500).map(|id| (id, AssignmentAction::Set(Value::Integer(price * id))));
            commit_at(node, 1, price as u64 * SECOND, fixture.build_updates(updates));
            let snapshot = node.storage.read_snapshot(PARTITION, schema, &previous_cut).unwrap();
            let expected = (0..500).map(|id| build_row(id, (price - 1) * id, ""));
            assert_eq!(list_rows(&snapshot, schema), expected.collect_vec());
            assert_eq!(node.storage.read_conflicts(PARTITION, &previous_cut).unwrap(), []);
        };
        if [4, 60].contains(&price) {
            byte_counts.push(fixture.measure_after_restart(update_and_scan));
        } else {
            fixture.node.advance_clock(SECOND);
            update_and_scan(&fixture);
        }
    }
    assert!(0 < byte_counts[1] && byte_counts[1] <= byte_counts[0] * 3 / 2, "{byte_counts:?}");
}

#[test]
fn late_decrements_of_a_restocked_counter_read_no_history() {
    let byte_counts = [10, 200].map(|second_count| {
        let mut fixture = Fixture::start(ColumnType::BigInt, &[build_row(0, BATCH_SIZE, "")]);
        fixture.update_counter(1, 1..2, &build_decrement());
        fixture.update_counter(1, 2..3, &AssignmentAction::Set(Value::Integer(1_000_000)));
        fixture.update_counter(1, 3..3 + second_count, &build_decrement());
        fixture.measure_after_restart(|fixture| {
            let mut own_side = fixture.node.get_vector();
            fixture.update_counter(2, 3..8, &build_decrement());
            fixture.update_counter(1, 300..301, &build_decrement());
            own_side
                .advance_origin(OriginId(1), fixture.node.get_vector().get_sequence(OriginId(1)));
            for (cut, batch_count) in [(own_side, 1), (fixture.node.get_vector(), 6)] {
                let expected = 1_000_000 - (second_count as i64 + batch_count) * BATCH_SIZE;
                assert_eq!(fixture.read_quantity(&cut), Value::Integer(expected));
            }
        })
    });
    assert!(0 < byte_counts[1] && byte_counts[1] <= byte_counts[0] * 3 / 2, "{byte_counts:?}");
}

#[test]
fn backlog_that_sells_a_stock_out_is_exact_before_and_after_its_deferred_replay() {
    let mut fixture = Fixture::start(ColumnType::BigInt, &[build_row(0, 90_000, "")]);
    fixture.update_counter(1, 1..801, &build_decrement());
    fixture.update_counter(2, 1..103, &build_decrement());
    let check_result = |fixture: &Fixture| {
        assert_eq!(fixture.node.read_table(&fixture.schema), [build_row(0, 0, "")]);
        assert_eq!(fixture.node.read_conflicts().len(), 2 * BATCH_SIZE as usize);
    };
    check_result(&fixture);
    let byte_count = fixture.measure_after_restart(|fixture| {
        assert_eq!(fixture.read_quantity(&fixture.node.get_vector()), Value::Integer(0));
    });
    assert!(byte_count < 1000, "a lookup has read {byte_count} bytes");
    check_result(&fixture);
}

#[test]
fn late_increment_of_a_float_replays_only_the_last_seconds() {
    let byte_counts = [100, 400].map(|end| {
        let row = vec![Value::Integer(0), 0.0.into(), Value::Null];
        let mut fixture = Fixture::start(ColumnType::DoublePrecision, &[row]);
        let increment = AssignmentAction::Increment(0.1.into());
        fixture.update_counter(1, 1..end, &increment);
        fixture.update_counter(2, end - 3..end - 2, &increment);
        fixture.measure_after_restart(|fixture| {
            fixture.update_counter(2, end - 2..end - 1, &increment);
            let expected: f64 = (0..(end as i64 + 1) * BATCH_SIZE).map(|_| 0.1).sum();
            assert_eq!(fixture.read_quantity(&fixture.node.get_vector()), expected.into());
        })
    });
    assert!(0 < byte_counts[1] && byte_counts[1] <= byte_counts[0] * 3 / 2, "{byte_counts:?}");
}

#[test]
fn update_beside_large_texts_keeps_them() {
    let build_text = |id: i64| id.to_string().repeat(if id % 10 == 0 { 400_000 } else { 1 });
    let list_rows =
        |quantity| (0..300).map(|id| build_row(id, quantity, &build_text(id))).collect_vec();
    let fixture = Fixture::start(ColumnType::BigInt, &list_rows(0));
    let updates = (0..300).map(|id| (id, AssignmentAction::Set(Value::Integer(1))));
    commit_at(&fixture.node, 1, SECOND, fixture.build_updates(updates));
    assert!(fixture.node.read_table(&fixture.schema) == list_rows(1));
    let parts = fixture.node.read_snapshot(PARTITION, &fixture.schema).parts;
    assert!(parts.iter().all(|part| part.segment.get_value_byte_count() <= 16 << 20));
}

#[test]
fn large_commit_keeps_the_order_of_each_key_while_small_ones_apply() {
    const ROW_COUNT: i64 = 5000;
    let rows = (0..ROW_COUNT).map(|id| build_row(id, 0, "")).collect_vec();
    let fixture @ Fixture { node, schema } = &Fixture::start(ColumnType::BigInt, &rows);
    let [set, increment] =
        [AssignmentAction::Set, AssignmentAction::Increment].map(|build| build(Value::Integer(1)));
    let updates = (0..ROW_COUNT).rev().flat_map(|id| [(id, set.clone()), (id, increment.clone())]);
    let mutations = fixture.build_updates(updates);
    let mut small_commits = node.get_vector();
    std::thread::scope(|scope| {
        scope.spawn(|| commit_at(node, 1, SECOND, mutations));
        for sequence in 1..=20 {
            commit_at(
                node,
                2,
                SECOND + sequence,
                fixture.build_updates([(0, increment.clone())].into_iter()),
            );
            small_commits.advance_origin(OriginId(2), sequence);
            assert_eq!(fixture.read_quantity(&small_commits), Value::Integer(sequence as i64));
        }
    });
    let expected = (0..ROW_COUNT).map(|id| build_row(id, if id == 0 { 22 } else { 2 }, ""));
    assert!(node.read_table(schema) == expected.collect_vec());
}
