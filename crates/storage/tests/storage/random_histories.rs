//! Random histories, arrival orders, cuts, maintenance, I/O errors and restarts, against the model.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use itertools::Itertools;
use rand::prelude::{IndexedRandom, RngExt, SeedableRng, SliceRandom, StdRng};
use rumordb_catalog::TableDefinition;
use rumordb_storage::*;
use rumordb_types::hash::hash_key;
use rumordb_types::*;

use crate::model::{ModelConflict, UPSERT_BRANCHES, replay_model};
use crate::support::*;

const ORIGIN_COUNT: u64 = 4;
const COMMIT_COUNT: usize = 150;

/// Set `RUMORDB_SEED_COUNT` for a longer run.
pub fn list_seeds(default_count: u64) -> std::ops::Range<u64> {
    0..std::env::var("RUMORDB_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap())
}

struct History {
    layout: Layout,
    schemas: Vec<Arc<TableSchema>>,
    key_count: i64,
    /// The share of the operations that are small increments, which mostly commute.
    increment_share: f64,
    /// The share of those increments that are tied, and so do not commute.
    tied_share: f64,
    /// The commits of each origin.
    origins: Vec<Vec<Commit>>,
    /// The origin and index of a commit, a table's index, and an operation, in statement order.
    operations: Vec<(usize, usize, usize, Operation)>,
}

impl History {
    fn generate(random: &mut StdRng) -> Self {
        Self::create_empty(random).add_commits(random)
    }

    fn generate_counters(random: &mut StdRng) -> Self {
        let increment_share = *[0.9, 0.98, 1.0].choose(random).unwrap();
        let key_count = random.random_range(1..4);
        Self { key_count, increment_share, ..Self::create_empty(random) }.add_commits(random)
    }

    fn generate_tied_counters(random: &mut StdRng) -> Self {
        Self { key_count: 2, increment_share: 0.98, tied_share: 0.1, ..Self::create_empty(random) }
            .add_commits(random)
    }

    fn create_empty(random: &mut StdRng) -> Self {
        let composite =
            TableDefinition { primary_key: vec![NOTE, 0], ..build_definition("composite") };
        let replicated = TableDefinition {
            distribution: Distribution::Replicated,
            ..build_definition("replicated")
        };
        Self {
            layout: Layout::build_uniform(2, 1),
            schemas: [build_definition("plain"), composite, replicated].map(build_schema).into(),
            key_count: *[1, 2, 10, 100, 2000].choose(random).unwrap(),
            increment_share: 0.0,
            tied_share: 0.0,
            origins: vec![Vec::new(); ORIGIN_COUNT as usize],
            operations: Vec::new(),
        }
    }

    fn add_commits(self, random: &mut StdRng) -> Self {
        let mut history = self;
        let mut held = VersionVector::default();
        for time in 0..COMMIT_COUNT as u64 {
            let origin = random.random_range(0..ORIGIN_COUNT);
            let sequence = held.get_sequence(OriginId(origin)) + 1;
            let seen = choose_cut(&held, random);
            let seen_timestamps = seen.iter().flat_map(|(origin, sequence)| {
                history.origins[origin.0 as usize][..sequence as usize]
                    .iter()
                    .map(|seen| seen.timestamp.0 + 1)
            });
            let wall_time = (time + random.random_range(0..8)) / 2 * SECOND;
            let timestamp = seen_timestamps.fold(wall_time, u64::max);
            let mutations = (0..random.random_range(0..4))
                .map(|_| history.generate_mutation(origin as usize, random))
                .collect();
            let mut commit = build_commit((origin, sequence), timestamp, &seen, mutations);
            commit.dependencies.rule = choose_rule(&seen, random);
            history.origins[origin as usize].push(commit);
            held.advance_origin(OriginId(origin), sequence);
        }
        history
    }

    fn generate_mutation(&mut self, origin: usize, random: &mut StdRng) -> Mutation {
        let table = *[0, 0, 0, 1, 2].choose(random).unwrap();
        let schema = self.schemas[table].clone();
        let (mutation, operations) = if self.increment_share == 0.0 && random.random_ratio(1, 8) {
            let rows =
                (0..random.random_range(0..60)).map(|_| self.generate_row(random)).collect_vec();
            // A block with ascending keys stores no key index.
            let rows = match random.random_range(0..3) {
                0 => rows,
                1 => rows.into_iter().sorted().collect(),
                _ => {
                    rows.into_iter().sorted().dedup_by(|left, right| left[0] == right[0]).collect()
                }
            };
            let mutation = build_bulk_mutation(&schema, &rows, &self.layout);
            (mutation, rows.into_iter().map(|row| Operation::Insert { row }).collect_vec())
        } else {
            let count = random.random_range(1..6);
            let operations =
                (0..count).map(|_| self.generate_operation(&schema, random)).collect_vec();
            (build_mutation(&schema, operations.clone()), operations)
        };
        let index = self.origins[origin].len();
        self.operations
            .extend(operations.into_iter().map(|operation| (origin, index, table, operation)));
        mutation
    }

    fn generate_row(&self, random: &mut StdRng) -> Row {
        let note = ["", "a"].choose(random).unwrap();
        build_row(random.random_range(0..self.key_count), random.random_range(0..2), note)
    }

    fn generate_operation(&self, schema: &TableSchema, random: &mut StdRng) -> Operation {
        let row = self.generate_row(random);
        let key = schema.primary_key.iter().map(|&index| row[index].clone()).collect();
        if self.increment_share > 0.0 && random.random_bool(self.increment_share) {
            let mut assignments = generate_counter_assignments(schema, &row, random);
            for Assignment { action, .. } in &mut assignments {
                if self.tied_share > 0.0
                    && action.is_increment()
                    && random.random_bool(self.tied_share)
                {
                    *action = AssignmentAction::TiedIncrement {
                        amount: Value::Integer(2),
                        is_rounded_up: true,
                        rounds_to_even: true,
                        bounds: None,
                    };
                }
            }
            return match random.random_range(0..4) {
                0 => self.build_upsert(row, assignments),
                _ => Operation::Update { key, assignments },
            };
        }
        let amount = Value::Integer(*[1, 1, -1, 20_000].choose(random).unwrap());
        let quantity = match random.random_range(0..3) {
            0 => AssignmentAction::Set(row[QUANTITY].clone()),
            _ => AssignmentAction::Increment(amount),
        };
        let note =
            AssignmentAction::Set([Value::Null, row[NOTE].clone()].choose(random).unwrap().clone());
        let assignments = [(QUANTITY, quantity), (NOTE, note)]
            .into_iter()
            .filter(|(index, _)| !schema.primary_key.contains(index) && random.random_ratio(2, 3))
            .map(|(index, action)| Assignment { column: schema.columns[index].id, action })
            .collect();
        match random.random_range(0..12) {
            0 | 1 => Operation::Insert { row },
            2 => Operation::InsertIfAbsent { row },
            3 | 4 => self.build_upsert(row, assignments),
            5 => Operation::Delete { key },
            6 => Operation::InsertNew { row },
            7 => {
                let new_row = self.generate_row(random);
                let new_key = schema.primary_key.iter().map(|&index| new_row[index].clone());
                Operation::ChangeKey { key, new_key: new_key.collect() }
            }
            _ => Operation::Update { key, assignments },
        }
    }

    /// Cycles through the branches and the operation of earlier releases, one for each commit.
    fn build_upsert(&self, row: Row, assignments: Vec<Assignment>) -> Operation {
        let commit_count = self.origins.iter().map(Vec::len).sum::<usize>();
        match UPSERT_BRANCHES.get(commit_count % (UPSERT_BRANCHES.len() + 1)) {
            Some(&branch) => {
                Operation::Upsert { row, assignments, branch, defaults: Default::default() }
            }
            None => Operation::UpsertVersion1 { row, assignments },
        }
    }

    /// Returns deltas that usually continue what `node` holds, and sometimes overlap or leave a gap.
    fn choose_deltas(&self, node: &Node, random: &mut StdRng) -> Vec<Delta> {
        let choose_delta = |random: &mut StdRng| {
            let partition = self.layout.partitions.choose(random).unwrap().id;
            let origin = OriginId(random.random_range(0..ORIGIN_COUNT));
            let commits = &self.origins[origin.0 as usize];
            let held = node.storage.get_vector(partition).get_sequence(origin);
            let from = held.saturating_add_signed(*[0, 0, 0, -2, 1].choose(random).unwrap());
            let from = from.min(commits.len() as u64);
            let to = (from + random.random_range(0..5)).min(commits.len() as u64);
            let commits = commits[from as usize..to as usize].iter().cloned();
            let commits = commits
                .filter_map(|commit| commit.split_by_partition(&self.layout).remove(&partition));
            Delta { partition, origin, from, to, commits: commits.collect() }
        };
        (0..random.random_range(1..5)).map(|_| choose_delta(random)).collect()
    }

    fn apply_in_order(&self, node: &Node) {
        let deltas = self.origins.iter().flatten().flat_map(|commit| node.build_deltas(commit));
        node.storage.apply_deltas(deltas.collect()).unwrap();
    }

    /// Compares scans, lookups and conflicts of a random partition at a random cut with the model.
    fn check_random_cut(&self, node: &Node, random: &mut StdRng) {
        let partition = self.layout.partitions.choose(random).unwrap();
        let cut = choose_cut(&node.storage.get_vector(partition.id), random);
        let conflicts = node.storage.read_conflicts(partition.id, &cut).unwrap();
        assert!(conflicts.iter().map(|conflict| &conflict.id).all_unique());
        for (table, schema) in self.schemas.iter().enumerate() {
            let is_owned = |id: &Value| partition.hash_range.contains(&hash_key([id]));
            let operations = self.operations.iter().filter(|operation| operation.2 == table);
            let operations = operations
                .map(|(origin, index, _, operation)| (&self.origins[*origin][*index], operation));
            let (mut rows, mut expected_conflicts) = replay_model(
                schema,
                operations.filter(|(commit, _)| cut.contains_commit(commit.id)),
            );
            rows.retain(|row| schema.distribution == Distribution::Replicated || is_owned(&row[0]));
            expected_conflicts.retain(|(key, ..)| is_owned(key.last().unwrap()));

            let snapshot = node.storage.read_snapshot(partition.id, schema, &cut).unwrap();
            assert_eq!(list_rows(&snapshot, schema), rows);
            let table_conflicts =
                conflicts.iter().filter(|conflict| conflict.table_name == schema.name);
            assert_eq!(
                table_conflicts.map(convert_conflict).sorted().collect_vec(),
                expected_conflicts
            );

            let get_key = |row: &Row| {
                schema.primary_key.iter().map(|&index| row[index].clone()).collect_vec()
            };
            let keys = (0..8).map(|_| get_key(&self.generate_row(random))).collect_vec();
            let expected_rows =
                keys.iter().map(|key| rows.iter().find(|row| get_key(row) == *key).cloned());
            let found_rows = node.storage.read_rows(partition.id, schema, &keys, &cut).unwrap();
            assert_eq!(found_rows, expected_rows.collect_vec());
            check_changed_rows(&node.storage, partition.id, schema, &cut);
            check_key_histories(&node.storage, partition.id, schema, &cut);
        }
    }
}

/// Compares the changed rows since floors below `cut`, and their alternatives, with lookups at the cuts
/// that they claim to serve.
fn check_changed_rows(
    storage: &Storage,
    partition: PartitionId,
    schema: &TableSchema,
    cut: &VersionVector,
) {
    let held = storage.get_vector(partition);
    let random = &mut StdRng::seed_from_u64(cut.iter().map(|(_, sequence)| sequence).sum());
    for _ in 0..3 {
        let floor = choose_cut(cut, random);
        let changes = storage.read_changes(partition, schema, &floor, cut, 10_000).unwrap();
        let ChangedRows { range, rows, bounds, alternatives } = changes.unwrap();
        let keys = rows.iter().map(|(key, _)| key.clone()).collect_vec();
        let mut other_cuts = vec![cut.clone()];
        for (origin, step) in held.iter().map(|entry| entry.0).cartesian_product([-2, -1, 1, 2]) {
            let mut other_cut = cut.clone();
            let sequence = other_cut.remove_origin(origin).saturating_add_signed(step);
            other_cut.advance_origin(origin, sequence);
            other_cuts.push(other_cut);
        }
        other_cuts.retain(|other_cut| {
            range.contains_range(&CutRange::from_cut(other_cut)) && bounds.contains_cut(other_cut)
        });
        assert_eq!(&other_cuts[0], cut);
        for other_cut in other_cuts {
            let mut rows = rows.iter().map(|(_, row)| row.clone()).collect_vec();
            for (index, alternative) in &alternatives {
                if alternative.applies_to(cut, &other_cut) {
                    rows[*index] = alternative.row.clone();
                }
            }
            assert_eq!(rows, storage.read_rows(partition, schema, &keys, &other_cut).unwrap());
        }
    }
}

/// Merges the histories above two floors, raises their floor, and compares them with lookups at random cuts.
fn check_key_histories(
    storage: &Storage,
    partition: PartitionId,
    schema: &TableSchema,
    cut: &VersionVector,
) {
    let held = storage.get_vector(partition);
    let random = &mut StdRng::seed_from_u64(cut.iter().map(|(_, sequence)| sequence).sum());
    let floors = [choose_cut(cut, random), cut.clone()];
    let mut histories = std::collections::BTreeMap::<_, KeyHistory>::new();
    for floor in &floors {
        // A key can have too many versions.
        let Some(read) = storage.read_histories(partition, schema, floor, 10_000).unwrap() else {
            return;
        };
        for (key, history) in read.keys {
            histories.entry(key).or_default().merge_history(&floors[0], history, floor);
        }
    }
    let keys = histories.keys().cloned().collect_vec();
    for floor in &floors {
        histories.values_mut().for_each(|history| history.raise_floor(floor));
        let mut other_cut = choose_cut(&held, random);
        other_cut.join(floor);
        for cut in [floor, &other_cut] {
            let rows = storage.read_rows(partition, schema, &keys, cut).unwrap();
            for (history, expected) in histories.values().zip(rows) {
                let row = history.find_row(cut);
                assert!(row.is_some() || cut != floor, "expected the row at the floor");
                assert!(row.is_none_or(|row| *row == expected), "{row:?} is not {expected:?}");
            }
        }
    }
}

/// Returns the assignments of a stock that drifts away from its lower bound, towards the upper one.
fn generate_counter_assignments(
    schema: &TableSchema,
    row: &Row,
    random: &mut StdRng,
) -> Vec<Assignment> {
    let amount = Value::Integer(*[-3, -1, -1, -1, 1, 2, 40].choose(random).unwrap());
    let bounds = Arc::new((Value::Integer(0), Value::Integer(1000)));
    let quantity = match random.random_range(0..100) {
        0 => AssignmentAction::Set(Value::Integer(random.random_range(0..200))),
        1..20 => AssignmentAction::Increment(amount),
        _ => AssignmentAction::BoundedIncrement { amount, bounds },
    };
    let columns = [&[QUANTITY][..], &[QUANTITY], &[QUANTITY], &[QUANTITY, NOTE], &[NOTE]];
    let columns =
        if row[0] == Value::Integer(0) { columns[0] } else { columns.choose(random).unwrap() };
    [(QUANTITY, quantity), (NOTE, AssignmentAction::Set(row[NOTE].clone()))]
        .into_iter()
        .filter(|(index, _)| !schema.primary_key.contains(index) && columns.contains(index))
        .map(|(index, action)| Assignment { column: schema.columns[index].id, action })
        .collect()
}

pub fn convert_conflict(conflict: &Conflict) -> ModelConflict {
    let list_values =
        |values: &[ConflictValue]| values.iter().map(|named| named.value.clone()).collect();
    let (lost, winning) =
        (list_values(&conflict.lost_values), list_values(&conflict.winning_values));
    (list_values(&conflict.primary_key), conflict.kind.to_string(), lost, winning)
}

fn choose_rule(seen: &VersionVector, random: &mut StdRng) -> ConflictRule {
    let late_since = HybridTimestamp(random.random_range(0..60) * SECOND);
    match random.random_range(0..6) {
        0 | 1 => ConflictRule::Version1,
        2 => RuleContext { read_cut: None, late_nodes: vec![NodeId(0)], late_since }.into(),
        3 => RuleContext { read_cut: Some(choose_cut(seen, random)), ..Default::default() }.into(),
        _ => ConflictRule::default(),
    }
}

fn choose_cut(held: &VersionVector, random: &mut StdRng) -> VersionVector {
    let max_lag = *[0, 2, 2, 30].choose(random).unwrap();
    let lower_entry = |(origin, sequence): (_, u64)| {
        (origin, sequence.saturating_sub(random.random_range(0..=max_lag)))
    };
    held.iter().map(lower_entry).collect()
}

pub fn start_random_node(random: &mut StdRng) -> Node {
    let options = StorageOptions {
        segment_row_count: *[16, 100, 1000, 100_000].choose(random).unwrap(),
        checkpoint_byte_count: *[1000, 20_000, 1 << 30].choose(random).unwrap(),
        cache_byte_count: *[1000, 1 << 20].choose(random).unwrap(),
        embedded_byte_count: *[0, 500, 1 << 20].choose(random).unwrap(),
        ..Default::default()
    };
    let thread_count = if options.embedded_byte_count == 500 { 3 } else { 1 };
    Node::start(2, StorageOptions { thread_count, ..options })
}

/// Applies random deltas, and checks the outcomes against the vectors.
fn apply_random_deltas(history: &History, node: &Node, random: &mut StdRng) -> SqlResult<()> {
    let deltas = history.choose_deltas(node, random);
    let (row_deltas, encoded) = deltas.split_at(random.random_range(0..=deltas.len()));
    let encoded = encoded.iter().map(|delta| SegmentDelta::encode_delta(delta).unwrap()).collect();
    let vectors = node.list_partitions().map(|id| node.storage.get_vector(id)).collect_vec();
    let outcomes =
        node.storage.apply_mixed_deltas(row_deltas.to_vec(), encoded).inspect_err(|_| {
            assert_eq!(
                node.list_partitions().map(|id| node.storage.get_vector(id)).collect_vec(),
                vectors
            );
        })?;
    for (delta, outcome) in deltas.iter().zip(outcomes) {
        let held = node.storage.get_vector(delta.partition).get_sequence(delta.origin);
        match outcome {
            DeltaOutcome::Applied => assert!(held >= delta.to),
            DeltaOutcome::Gap { held_sequence } => {
                assert!(held_sequence == held && held < delta.from)
            }
        }
    }
    Ok(())
}

fn run_with_io_error(history: &History, node: &Node, random: &mut StdRng) {
    let countdown = &node.file_system.counters.operations_until_failure;
    countdown.store(random.random_range(1..20), Ordering::Relaxed);
    node.advance_clock(40 * SECOND);
    let applied = apply_random_deltas(history, node, random);
    let maintained = (0..3).try_for_each(|_| node.storage.run_maintenance().map(drop));
    countdown.store(0, Ordering::Relaxed);
    for error in [applied, maintained].into_iter().filter_map(Result::err) {
        assert_eq!(error.state, SqlState::DISK_FULL, "{error}");
    }
}

#[test]
fn replicas_match_the_model_and_converge() {
    check_random_histories(History::generate);
}

#[test]
fn counters_match_the_model_and_converge() {
    check_random_histories(History::generate_counters);
}

#[test]
fn counters_with_tied_increments_match_the_model_and_converge() {
    check_random_histories(History::generate_tied_counters);
}

fn check_random_histories(generate_history: fn(&mut StdRng) -> History) {
    for seed in list_seeds(6) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let history = generate_history(random);
        let mut nodes = [start_random_node(random), start_random_node(random)];
        for _ in 0..300 {
            nodes.shuffle(random);
            let [node, other] = &mut nodes;
            match random.random_range(0..20) {
                0..8 => apply_random_deltas(&history, node, random).unwrap(),
                8..10 => {
                    let partition = PartitionId(random.random_range(0..2));
                    node.pull_batch(other, partition, random.random_range(0..2000));
                }
                10..14 => {
                    node.advance_clock(random.random_range(0..3 * SECOND));
                    node.storage.run_maintenance().unwrap();
                }
                14 | 15 => run_with_io_error(&history, node, random),
                16 => {
                    let partition = PartitionId(random.random_range(0..2));
                    let summary = node.storage.summarize_replica(partition).unwrap();
                    if random.random() {
                        node.lose_power()
                    } else {
                        node.restart_process()
                    }
                    assert_eq!(node.storage.summarize_replica(partition).unwrap(), summary);
                }
                _ => history.check_random_cut(node, random),
            }
        }
        let (in_order, copy) = (Node::start_default(), start_random_node(random));
        history.apply_in_order(&in_order);
        history.apply_in_order(&nodes[0]);
        nodes[0].finish_maintenance();
        nodes[1].pull_all(&nodes[0], 3000);
        copy.pull_all(&nodes[1], 10_000);
        let expected = in_order.export_replicas();
        for node in [&nodes[0], &nodes[1], &copy] {
            assert!(node.export_replicas() == expected);
            history.check_random_cut(node, random);
        }
    }
}

#[test]
fn split_replicas_equal_those_that_the_log_supplies() {
    for seed in list_seeds(4) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let mut history = History::generate(random);
        let (mut node, mut from_log) = (start_random_node(random), Node::start_default());
        history.apply_in_order(&node);
        node.finish_maintenance();
        let parents = node.storage.list_replicas().into_iter();
        let parents = parents.map(|(partition, vector)| (partition.id, vector)).collect_vec();
        history.layout = history.layout.build_successor(Layout::build_uniform(6, 1).nodes);
        for node in [&mut node, &mut from_log] {
            node.layout = history.layout.clone();
            node.storage.add_replicas(&node.layout.partitions).unwrap();
        }
        for Partition { id, hash_range, .. } in &history.layout.partitions {
            let (storage, up_to) = (&node.storage, &parents[0].1);
            let read_delta = || {
                storage.read_range_delta((*id, hash_range), &storage.get_vector(*id), up_to, 2000)
            };
            while let Some(delta) = read_delta().unwrap() {
                storage.apply_mixed_deltas(Vec::new(), vec![delta]).unwrap();
            }
        }
        for mutation in
            history.origins.iter_mut().flatten().flat_map(|commit| &mut commit.mutations)
        {
            split_blocks(mutation, &history.layout).unwrap();
        }
        history.apply_in_order(&from_log);

        node.storage
            .remove_replicas(&[(parents[0].0, VersionVector::default()), parents[1].clone()])
            .unwrap();
        node.lose_power();
        assert_eq!(node.storage.get_vector(parents[0].0), parents[0].1);
        assert_eq!(node.storage.list_replicas().len(), 7);
        assert!(node.export_replicas() == from_log.export_replicas());
        (0..20).for_each(|_| history.check_random_cut(&node, random));
    }
}

#[test]
fn reads_are_exact_while_other_threads_write_and_merge() {
    for seed in list_seeds(4) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let history = History::generate(random);
        let mut node = start_random_node(random);
        let is_writing = AtomicBool::new(true);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while is_writing.load(Ordering::Relaxed) {
                    node.advance_clock(SECOND);
                    node.storage.run_maintenance().unwrap();
                    std::thread::yield_now();
                }
            });
            scope.spawn(|| {
                let random = &mut StdRng::seed_from_u64(seed);
                while is_writing.load(Ordering::Relaxed) {
                    history.check_random_cut(&node, random);
                }
            });
            let writer = scope
                .spawn(|| (0..300).try_for_each(|_| apply_random_deltas(&history, &node, random)));
            let result = writer.join();
            is_writing.store(false, Ordering::Relaxed);
            result.unwrap().unwrap();
        });
        let expected = node.export_replicas();
        node.lose_power();
        assert!(node.export_replicas() == expected);
    }
}
