//! The expiry of rows: late writes, replicas that were away, wrong clocks, and the reclaimed space.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use rumordb_catalog::{RetentionPeriod, RetentionPolicy};
use rumordb_storage::*;
use rumordb_types::*;

use crate::support::*;

const DAY: u64 = 86_400 * SECOND;
/// The index of the time column.
pub const TIME: usize = 1;

/// Creates `t (id, time TIMESTAMP, note)` with the retention `period`, as commit 1 of origin 1.
pub fn create_expiring_table(node: &Node, period: RetentionPeriod) -> Arc<TableSchema> {
    let mut definition = build_definition("t");
    definition.columns[TIME].name = "time".to_owned();
    definition.columns[TIME].column_type = ColumnType::Timestamp;
    let (creation, _) = Catalog::default().build_create_mutation(definition).unwrap();
    let catalog = Catalog::default().apply_uncommitted(&creation).unwrap();
    let table = catalog.find_table("t").unwrap();
    let policy = RetentionPolicy { column: table.schema.columns[TIME].id, period };
    let (retention, _) = catalog.build_retention_mutation(table, Some(policy)).unwrap();
    commit_at(node, 1, 0, vec![creation, retention]);
    table.schema.clone()
}

/// Returns the expiry at `cut` that the first of `nodes` derives from the reports of all of them.
pub fn plan_expiry(nodes: &[&Node], cut: &VersionVector, node_count: usize) -> Option<Mutation> {
    let round = nodes[0].storage.start_expiry_round(cut)?;
    let reports = nodes.iter().map(|node| node.storage.report_times(&round.probes).unwrap());
    nodes[0].storage.finish_expiry_round(&round, &reports.collect_vec(), node_count)
}

/// Returns the purge of the `confirmed` expiries at `frontier`, if any of them has none there.
pub fn plan_purge(
    node: &Node,
    confirmed: &VersionVector,
    frontier: &VersionVector,
) -> Option<Mutation> {
    let expiries = node.storage.list_unpurged_expiries(frontier).pop()?;
    confirmed
        .covers(&expiries.get_first_commit())
        .then(|| expiries.build_purge(confirmed, frontier))
}

/// Two nodes with the table, whose period is 30 days. `left` writes origin 1 and `right` origin 2.
struct Pair {
    left: Node,
    right: Node,
    schema: Arc<TableSchema>,
}

impl Pair {
    fn start() -> Self {
        let (left, right) = (Node::start_default(), Node::start_default());
        let schema =
            create_expiring_table(&left, RetentionPeriod { days: 30, ..Default::default() });
        exchange_commits(&left, &right);
        Self { left, right, schema }
    }

    fn write_left(&self, timestamp: u64, operations: Vec<Operation>) {
        commit_at(&self.left, 1, timestamp, vec![build_mutation(&self.schema, operations)]);
    }

    fn write_right(&self, timestamp: u64, operations: Vec<Operation>) {
        commit_at(&self.right, 2, timestamp, vec![build_mutation(&self.schema, operations)]);
    }

    /// Advances the clock of `left` by `day_count`, and commits an expiry there.
    fn hide_rows(&self, timestamp: u64, day_count: u64) {
        self.left.advance_clock(day_count * DAY);
        let expiry = plan_expiry(&[&self.left], &self.left.get_vector(), 1).unwrap();
        commit_at(&self.left, 1, timestamp, vec![expiry]);
    }

    /// Purges all expiries at the commits that `left` has.
    fn purge_rows(&self, timestamp: u64) {
        let cut = self.left.get_vector();
        commit_at(&self.left, 1, timestamp, vec![plan_purge(&self.left, &cut, &cut).unwrap()]);
    }

    /// Commits an expiry, and forces its purge without the commits of `right`.
    fn expire_rows(&self, timestamp: u64, day_count: u64) {
        self.hide_rows(timestamp, day_count);
        self.purge_rows(timestamp);
    }

    fn build_update(&self, id: i64, column: usize, value: Value) -> Operation {
        let assignment = Assignment {
            column: self.schema.columns[column].id,
            action: AssignmentAction::Set(value),
        };
        Operation::Update { key: vec![Value::Integer(id)], assignments: vec![assignment] }
    }

    fn look_up_row(&self, id: i64, cut: &VersionVector) -> Option<Row> {
        let key = vec![Value::Integer(id)];
        let partition = self.left.layout.find_partition(hash::hash_key(&key));
        self.left.storage.read_rows(partition, &self.schema, &[key], cut).unwrap().remove(0)
    }

    /// Lets only `left` discard rows, exchanges all commits, and checks the ids and the conflicts at
    /// both nodes. Does that again after both have discarded rows.
    fn check_state(&self, expected_ids: &[i64], expected_conflicts: &[(i64, ConflictKind)]) {
        for discarding_node in [&self.left, &self.right] {
            reclaim_space(discarding_node);
            exchange_commits(&self.left, &self.right);
            for node in [&self.left, &self.right] {
                let ids = node.read_table(&self.schema).into_iter().map(|row| get_integer(&row[0]));
                assert_eq!(ids.collect_vec(), expected_ids);
                let conflicts = node.read_conflicts().into_iter();
                let conflicts =
                    conflicts.map(|found| (get_integer(&found.primary_key[0].value), found.kind));
                assert_eq!(
                    conflicts.sorted_by_key(|(id, _)| *id).collect_vec(),
                    expected_conflicts
                );
            }
        }
    }
}

pub fn get_integer(value: &Value) -> i64 {
    let Value::Integer(integer) = value else { panic!("expected an integer, found {value:?}") };
    *integer
}

pub fn reclaim_space(node: &Node) {
    let unreleased = node.storage.list_unreleased_expiries(&node.get_vector());
    node.storage.release_expiries(&[unreleased], 1);
    node.finish_maintenance();
}

fn build_insert(id: i64, day: u64) -> Operation {
    Operation::Insert { row: build_row(id, (day * DAY) as i64, "") }
}

fn build_delete(id: i64) -> Operation {
    Operation::Delete { key: vec![Value::Integer(id)] }
}

fn measure_directory(node: &Node) -> u64 {
    node.list_files("").iter().map(|(_, size)| size).sum()
}

#[test]
fn disk_use_levels_off_under_continuous_inserts_and_updates() {
    let (early_peak, late_peak) = measure_disk_peaks(false);
    assert!(late_peak < early_peak * 11 / 10, "{early_peak} bytes became {late_peak}");
}

#[test]
fn each_deletion_keeps_a_few_bytes_after_its_row_has_expired() {
    let (early_peak, late_peak) = measure_disk_peaks(true);
    let deletion_count = 20 * 1000 / 11;
    assert!(late_peak < early_peak * 11 / 10 + 12 * deletion_count, "{early_peak}, {late_peak}");
}

/// Writes for ten retention periods, and returns the peak disk use of the first and the last third.
fn measure_disk_peaks(has_deletions: bool) -> (u64, u64) {
    let (pair, mut sizes) = (Pair::start(), Vec::new());
    for step in 0..30 {
        let (ids, time) = (step * 1000..(step + 1) * 1000, step * 10 * DAY as i64);
        let build_note = |id| format!("{:x}", hash::hash_integer(id));
        let inserts =
            ids.clone().map(|id| Operation::Insert { row: build_row(id, time, &build_note(id)) });
        let updates = ids
            .clone()
            .step_by(7)
            .map(|id| pair.build_update(id, NOTE, Value::Text(build_note(-id))));
        let operations = inserts
            .chain(updates)
            .chain(ids.step_by(11).filter(|_| has_deletions).map(build_delete));
        pair.write_left(2 * step as u64 + 1, operations.collect());
        if step >= 3 {
            pair.expire_rows(2 * step as u64 + 2, if step == 3 { 35 } else { 10 });
        }
        reclaim_space(&pair.left);
        sizes.push(measure_directory(&pair.left));
    }
    let get_peak = |sizes: &[u64]| sizes.iter().copied().max().unwrap();
    assert_eq!(pair.left.read_conflicts(), []);
    (get_peak(&sizes[..10]), get_peak(&sizes[20..]))
}

#[test]
fn replica_that_was_away_for_weeks_brings_back_no_expired_or_deleted_row() {
    let pair = Pair::start();
    pair.write_left(
        1,
        vec![
            build_insert(1, 0),
            build_insert(2, 0),
            build_insert(3, 90),
            build_insert(4, 90),
            build_insert(5, 90),
        ],
    );
    exchange_commits(&pair.left, &pair.right);
    pair.write_left(2, vec![build_delete(2), build_delete(3), build_delete(4), build_insert(4, 0)]);
    for (timestamp, day) in [(3, 0), (5, 35), (7, 70)] {
        pair.write_left(timestamp, vec![build_insert(6, day)]);
        pair.expire_rows(timestamp + 1, 35);
        reclaim_space(&pair.left);
    }
    pair.check_state(&[5], &[]);
}

#[test]
fn update_of_the_time_keeps_a_row_unless_it_is_late_and_then_is_a_conflict() {
    let pair = Pair::start();
    let later_time = Value::Integer(20 * DAY as i64);
    pair.write_left(1, vec![build_insert(1, 0), build_insert(2, 0)]);
    pair.write_left(2, vec![pair.build_update(1, TIME, later_time.clone())]);
    exchange_commits(&pair.left, &pair.right);
    pair.write_right(3, vec![pair.build_update(2, TIME, later_time)]);
    pair.expire_rows(4, 35);
    pair.check_state(&[1], &[(2, ConflictKind::MissingRow)]);
    pair.expire_rows(5, 20);
    pair.check_state(&[], &[]);
}

#[test]
fn concurrent_update_of_the_time_returns_no_late_row_unless_its_own_commit_wrote_that() {
    let pair = Pair::start();
    let build_update = |id| pair.build_update(id, TIME, Value::Integer(20 * DAY as i64));
    pair.write_left(1, vec![build_insert(0, 0)]);
    pair.expire_rows(2, 35);
    pair.write_right(3, vec![build_insert(1, 0), build_insert(2, 0), build_update(2)]);
    pair.write_right(4, vec![build_update(1)]);
    pair.check_state(&[2], &[(1, ConflictKind::ExpiredRow), (1, ConflictKind::MissingRow)]);
}

#[test]
fn late_update_keeps_a_row_whose_time_a_later_update_has_raised_before_the_expiry() {
    let pair = Pair::start();
    pair.write_left(1, vec![build_insert(0, 0), build_insert(1, 0)]);
    exchange_commits(&pair.left, &pair.right);
    pair.write_right(2, vec![pair.build_update(1, NOTE, Value::Text("late".into()))]);
    pair.write_left(3, vec![pair.build_update(1, TIME, Value::Integer(20 * DAY as i64))]);
    pair.expire_rows(4, 35);
    pair.check_state(&[1], &[]);
}

#[test]
fn late_rows_below_the_bound_are_conflicts_for_one_more_period() {
    let pair = Pair::start();
    pair.write_left(
        100,
        vec![build_insert(1, 0), build_insert(4, 10), build_insert(5, 30), build_insert(6, 45)],
    );
    pair.expire_rows(101, 35);
    // A slow clock puts this commit before all that the expiry has erased.
    pair.write_right(1, vec![build_insert(2, 1), build_insert(3, 200)]);
    pair.write_left(102, vec![build_insert(1, 0)]);
    let conflicts = [(1, ConflictKind::ExpiredRow), (2, ConflictKind::ExpiredRow)];
    pair.check_state(&[3, 4, 5, 6], &conflicts);
    pair.expire_rows(103, 10);
    pair.expire_rows(104, 25);
    pair.check_state(&[3, 6], &conflicts);
    pair.expire_rows(105, 10);
    pair.check_state(&[3], &[]);
}

#[test]
fn expiry_frees_no_space_before_its_purge() {
    let pair = Pair::start();
    let rows = (0..20_000).map(|id| build_row(id, 0, &format!("{:x}", hash::hash_integer(id))));
    commit_at(&pair.left, 1, 1, vec![build_inserts(&pair.schema, &rows.collect_vec())]);
    pair.hide_rows(2, 35);
    pair.check_state(&[], &[]);
    assert!(measure_directory(&pair.left) > 100_000);
    pair.purge_rows(3);
    assert!(pair.left.storage.list_unpurged_expiries(&pair.left.get_vector()).is_empty());
    pair.check_state(&[], &[]);
    assert!(measure_directory(&pair.left) < 8192);
    assert_eq!(pair.left.storage.list_expiries().len(), 1);
}

#[test]
fn search_for_expired_rows_is_suspended_only_while_an_erasure_is_awaited() {
    let pair = Pair::start();
    let (node, storage) = (&pair.left, &pair.left.storage);
    let rows = (0..20_000).map(|id| build_row(id, 0, &format!("{:x}", hash::hash_integer(id))));
    commit_at(node, 1, 1, vec![build_inserts(&pair.schema, &rows.collect_vec())]);
    node.finish_maintenance();
    pair.expire_rows(2, 35);
    storage.release_expiries(&[storage.list_unreleased_expiries(&node.get_vector())], 1);
    let missing_erasure = VersionVector::from_iter([(OriginId(9), 1)]);
    for _ in 0..4 {
        node.advance_clock(100 * SECOND);
        assert!(!storage.expedite_erasures(&missing_erasure).unwrap());
        node.run_due_maintenance();
    }
    assert!(storage.is_erasure_awaited() && measure_directory(node) > 100_000);
    node.finish_maintenance();
    assert!(!storage.is_erasure_awaited() && measure_directory(node) < 8192);
}

#[test]
fn concurrent_writes_meet_the_hidden_row_before_and_after_a_confirmed_purge() {
    use ConflictKind::{MissingRow, SkippedInsert};
    let pair = Pair::start();
    let build_live_row = |id| build_row(id, 90 * DAY as i64, "");
    let build_upsert = |id| {
        let (column, action) =
            (pair.schema.columns[NOTE].id, AssignmentAction::Set(Value::Text("new".into())));
        let (assignments, branch) = (vec![Assignment { column, action }], UpsertBranch::Unknown);
        Operation::Upsert {
            row: build_live_row(id),
            assignments,
            branch,
            defaults: Default::default(),
        }
    };
    pair.write_left(1, (1..=6).map(|id| build_insert(id, 0)).collect());
    exchange_commits(&pair.left, &pair.right);
    let update = pair.build_update(3, NOTE, Value::Text("late".into()));
    let skipped_insert = Operation::InsertNew { row: build_live_row(1) };
    pair.write_right(
        2,
        vec![skipped_insert, build_upsert(2), update, build_upsert(3), build_upsert(7)],
    );
    pair.hide_rows(3, 35);
    // These follow the expiry by their timestamps, and the last one has also seen it.
    pair.write_right(4, vec![Operation::InsertNew { row: build_live_row(4) }, build_insert(5, 90)]);
    pair.write_left(5, vec![build_upsert(6)]);
    let conflicts = [(1, SkippedInsert), (2, MissingRow), (3, MissingRow), (3, MissingRow)];
    pair.check_state(&[2, 3, 4, 5, 6, 7], &conflicts);
    pair.purge_rows(6);
    pair.check_state(&[2, 3, 4, 5, 6, 7], &conflicts);
}

#[test]
fn key_of_an_expired_row_can_be_inserted_again() {
    let pair = Pair::start();
    pair.write_left(1, vec![build_insert(1, 0), build_insert(2, 90)]);
    pair.write_left(2, vec![pair.build_update(2, TIME, Value::Integer(0))]);
    pair.expire_rows(3, 35);
    let inserts =
        [1, 2].map(|id| Operation::InsertIfAbsent { row: build_row(id, 40 * DAY as i64, "") });
    pair.write_left(4, inserts.into());
    pair.check_state(&[1, 2], &[]);
}

#[test]
fn reused_key_has_one_row_although_its_expired_row_outlasts_its_operations() {
    let pair = Pair::start();
    let build_upsert = |id, day: u64, note: &str| {
        let (column, value) = (pair.schema.columns[NOTE].id, Value::Text(note.into()));
        let assignments = vec![Assignment { column, action: AssignmentAction::Set(value) }];
        let row = build_row(id, (day * DAY) as i64, "");
        Operation::Upsert {
            row,
            assignments,
            branch: UpsertBranch::Unknown,
            defaults: Default::default(),
        }
    };
    let expiring = (0..1000).map(|_| build_upsert(0, 0, "expired"));
    let live = (2..82).map(|index| build_upsert(index / 2, 90, "live"));
    pair.write_left(1, expiring.chain(live).collect());
    pair.expire_rows(2, 35);
    reclaim_space(&pair.left);
    for (timestamp, operation, expected_note) in [
        (3, build_upsert(0, 90, "unused"), Some("")),
        (4, build_upsert(0, 90, "updated"), Some("updated")),
        (5, build_delete(0), None),
    ] {
        pair.write_left(timestamp, vec![operation, build_upsert(1, 90, "live")]);
        let expected = expected_note.map(|note| build_row(0, 90 * DAY as i64, note));
        let mut rows = pair.left.read_table(&pair.schema);
        rows.retain(|row| row[0] == Value::Integer(0));
        assert_eq!(rows, expected.as_slice());
        assert_eq!(pair.look_up_row(0, &pair.left.get_vector()), expected);
    }
}

#[test]
fn history_larger_than_one_pass_is_classified_like_a_short_one() {
    let pair = Pair::start();
    let build_note = |id| pair.build_update(id, NOTE, Value::Text("x".repeat(1 << 20)));
    pair.write_left(1, vec![build_insert(0, 0), build_insert(1, 0)]);
    exchange_commits(&pair.left, &pair.right);
    pair.write_right(2, vec![pair.build_update(1, TIME, Value::Integer(1))]);
    pair.write_left(3, [0, 1].repeat(18).into_iter().map(build_note).collect());
    pair.write_left(4, vec![pair.build_update(1, TIME, Value::Integer(20 * DAY as i64))]);
    pair.expire_rows(5, 35);
    pair.left.pull_all(&pair.right, 1 << 20);
    let cut = pair.left.get_vector();
    assert_eq!([0, 1].map(|id| pair.look_up_row(id, &cut).is_some()), [false, true]);
    let kinds = pair.left.read_conflicts().into_iter().map(|conflict| conflict.kind);
    assert_eq!(kinds.collect_vec(), [ConflictKind::ConcurrentUpdate]);
}

#[test]
fn further_expiries_make_no_read_or_write_replay_a_refreshed_row() {
    let options = StorageOptions {
        segment_row_count: 2000,
        embedded_byte_count: 0,
        cache_byte_count: 1000,
        ..Default::default()
    };
    let pair = Pair { left: Node::start(2, options), ..Pair::start() };
    pair.left.pull_all(&pair.right, 1 << 20);
    let build_note = |index: i64| {
        let hashes = (0..50).map(|part| format!("{:x}", hash::hash_integer(50 * index + part)));
        pair.build_update(0, NOTE, Value::Text(hashes.collect()))
    };
    pair.write_left(
        1,
        [build_insert(0, 90)].into_iter().chain((0..2000).map(build_note)).collect(),
    );
    pair.left.finish_maintenance();
    pair.left.advance_clock(30 * DAY);
    let counter = &pair.left.file_system.counters.read_byte_count;
    let byte_counts = [2, 4, 6].map(|day| {
        let time = Value::Integer(((day + 5) * DAY) as i64);
        let refresh = pair.build_update(0, TIME, time.clone());
        counter.store(0, Ordering::Relaxed);
        pair.write_left(day * DAY, vec![build_insert(day as i64, day - 1), refresh.clone()]);
        pair.expire_rows(day * DAY + 1, 2);
        pair.write_left(day * DAY + 2, vec![refresh]);
        assert_eq!(pair.look_up_row(0, &pair.left.get_vector()).unwrap()[TIME], time);
        reclaim_space(&pair.left);
        counter.load(Ordering::Relaxed)
    });
    assert!(byte_counts[1..].iter().all(|count| 5 * count < byte_counts[0]), "{byte_counts:?}");
}

#[test]
fn cut_before_an_expiry_is_exact_until_its_release_and_then_is_refused() {
    let mut pair = Pair::start();
    pair.write_left(1, (0..100).map(|id| build_insert(id, 0)).collect());
    let (partition, old_cut, schema) =
        (PartitionId(0), pair.left.get_vector(), pair.schema.clone());
    let read_old_cut = |node: &Node| {
        let snapshot = node.storage.read_snapshot(partition, &schema, &old_cut);
        snapshot.map(|snapshot| list_rows(&snapshot, &schema)).map_err(|error| error.state)
    };
    let expected = read_old_cut(&pair.left);
    pair.expire_rows(2, 35);
    let new_cut = pair.left.get_vector();
    pair.left.storage.release_expiries(&[new_cut.clone(), new_cut.clone(), old_cut.clone()], 3);
    pair.left.storage.release_expiries(&[new_cut], 3);
    pair.left.finish_maintenance();
    assert_eq!(read_old_cut(&pair.left), expected);

    reclaim_space(&pair.left);
    pair.left.lose_power();
    // A replica that receives the emptied commits before the expiry must not answer without the rows.
    let third = Node::start_default();
    for (source, target) in [(&pair.left, &pair.right), (&pair.right, &third)] {
        let delta = source.storage.read_delta(partition, &target.get_vector(), &old_cut, 1 << 20);
        target.storage.apply_mixed_deltas(Vec::new(), vec![delta.unwrap().unwrap()]).unwrap();
    }
    for node in [&pair.left, &pair.right, &third] {
        assert!(node.get_vector().covers(&old_cut));
        assert_eq!(read_old_cut(node), Err(SqlState::DATA_UNAVAILABLE));
    }
}

#[test]
fn minority_of_wrong_clocks_expires_no_live_row_and_delays_no_expiry() {
    for clock_error in [DAY / 4, 3650 * DAY] {
        let (pair, third) = (Pair::start(), Node::start_default());
        pair.write_left(1, vec![build_insert(1, 0)]);
        let (nodes, cut) = ([&pair.left, &pair.right, &third], pair.left.get_vector());
        nodes.iter().for_each(|node| node.advance_clock(30 * DAY - SECOND));
        pair.left.advance_clock(clock_error);
        for (report_count, node_count) in [(1, 2), (2, 2), (1, 3), (2, 3), (3, 3)] {
            assert_eq!(plan_expiry(&nodes[..report_count], &cut, node_count), None);
        }
        third.advance_clock(2 * SECOND);
        commit_at(&pair.left, 1, 2, vec![plan_expiry(&nodes, &cut, 3).unwrap()]);
        assert_eq!(pair.left.storage.list_expiries()[0].bound, SECOND as i64);
    }
}

#[test]
fn no_expiry_is_committed_without_a_row_to_expire_or_before_the_next_step() {
    let pair = Pair::start();
    let is_due = |elapsed_time| {
        pair.left.advance_clock(elapsed_time);
        plan_expiry(&[&pair.left], &pair.left.get_vector(), 1).is_some()
    };
    assert!(!is_due(35 * DAY));
    pair.write_left(1, vec![build_insert(1, 0), build_insert(2, 5)]);
    pair.expire_rows(2, 0);
    assert!(!is_due(DAY - SECOND));
    pair.expire_rows(3, 1);
    assert!(!is_due(1000 * DAY));
}

#[test]
fn longer_of_two_concurrent_periods_applies() {
    let pair = Pair::start();
    let set_period = |node: &Node, origin, days| {
        let catalog = node.storage.get_catalog();
        let table = catalog.find_table("t").unwrap();
        let period = RetentionPeriod { days, ..Default::default() };
        let policy = table.retention.map(|policy| RetentionPolicy { period, ..policy });
        commit_at(
            node,
            origin,
            origin,
            vec![catalog.build_retention_mutation(table, policy).unwrap().0],
        );
    };
    let get_days =
        || pair.right.storage.get_catalog().build_dump().retention_policies[0].period.days;
    set_period(&pair.left, 1, 60);
    set_period(&pair.right, 2, 10);
    exchange_commits(&pair.left, &pair.right);
    assert_eq!(get_days(), 60);
    set_period(&pair.right, 3, 10);
    assert_eq!(get_days(), 10);

    // The first change of the right side equals that of the left, which its later ones have not seen.
    exchange_commits(&pair.left, &pair.right);
    set_period(&pair.left, 4, 3650);
    for (origin, days) in [(7, 3650), (6, 60), (5, 90)] {
        set_period(&pair.right, origin, days);
        assert_eq!(get_days(), days);
    }
    exchange_commits(&pair.left, &pair.right);
    assert_eq!(get_days(), 3650);
}

#[test]
fn truncate_frees_space() {
    let pair = Pair::start();
    let rows = (0..20_000).map(|id| build_row(id, 1, &format!("{:x}", hash::hash_integer(id))));
    commit_at(&pair.left, 1, 1, vec![build_inserts(&pair.schema, &rows.collect_vec())]);
    pair.left.finish_maintenance();
    assert!(measure_directory(&pair.left) > 100_000);
    let catalog = pair.left.storage.get_catalog();
    commit_at(
        &pair.left,
        1,
        2,
        vec![catalog.build_truncate_mutation(catalog.find_table("t").unwrap()).0],
    );
    pair.left.finish_maintenance();
    assert!(measure_directory(&pair.left) < 4096);
}
