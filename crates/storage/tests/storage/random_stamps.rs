//! Compares the replay of stamped operations with a model that applies each transaction of a store once.
//!
//! Gateways with different clocks and cuts commit overlapping ranges of the outboxes. Stores restart, also
//! from an old disk, and other clients write the same keys. Replicas get the commits in any causal order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use rand::prelude::{IndexedRandom, RngExt, SeedableRng, StdRng};
use rumordb_storage::*;
use rumordb_types::*;

use crate::expiry::reclaim_space;
use crate::random_histories::list_seeds;
use crate::support::*;
use crate::sweeps::plan_erasure;

const GATEWAY_COUNT: u64 = 3;
const KEY_COUNT: i64 = 3;
const ERASURE_ORIGIN: u64 = 9;

#[derive(Clone, Copy)]
struct Scenario {
    store_count: i32,
    /// Whether other clients write, tills race and disks are restored.
    has_concurrency: bool,
    /// Whether a commit can lack earlier entries of its boot, as if those were void.
    has_gaps: bool,
    has_erasures: bool,
    /// Whether the gateways reject some transactions of stores.
    has_rejections: bool,
    /// Whether the history is short and mostly overwrites one value, and stores often get a new cut. In the others,
    /// the false conflicts of a key outnumber a missing one.
    has_contention: bool,
}

struct Transaction {
    /// Absent for a client of the cluster.
    stamp: Option<Stamp>,
    operations: Vec<Operation>,
    /// The earlier transactions of its store that it has read.
    local_reads: BTreeSet<usize>,
    read_cut: VersionVector,
    /// Whether each of its copies has only a receipt.
    is_rejected: bool,
    /// Whether those copies had its writes when its store read them, and have become void since.
    is_void: bool,
}

#[derive(Clone, Default)]
struct Store {
    boot_id: i64,
    inherited_sequence: u64,
    cut: VersionVector,
    /// The indices of its transactions. The sequence of each is its position plus 1.
    outbox: Vec<usize>,
}

struct ModelCommit {
    commit: Commit,
    /// The commits that precede it in every cut.
    closure: VersionVector,
    transactions: Vec<usize>,
}

struct History {
    schema: Arc<TableSchema>,
    transactions: Vec<Transaction>,
    commits: Vec<ModelCommit>,
    /// The commits that each gateway has.
    views: Vec<VersionVector>,
}

/// The result of the model at one cut.
#[derive(Default)]
struct Outcome {
    rows: BTreeMap<i64, Row>,
    /// The key and the kind of each write that overwrites a transaction which it has not read in any
    /// copy, or whose value another one has hidden.
    required_conflicts: Vec<(i64, String)>,
}

impl History {
    fn generate(scenario: Scenario, random: &mut StdRng) -> Self {
        let views = vec![VersionVector::default(); GATEWAY_COUNT as usize];
        let schema = build_schema(build_definition("t"));
        let mut history = Self { schema, transactions: Vec::new(), commits: Vec::new(), views };
        let mut stores = vec![Store::default(); scenario.store_count as usize];
        for step in 1..if scenario.has_contention { 30 } else { 120 } {
            let (store_id, gateway) = (
                random.random_range(0..scenario.store_count),
                random.random_range(0..GATEWAY_COUNT),
            );
            let store = &mut stores[store_id as usize];
            let event = match scenario.has_contention {
                true => *[0, 0, 8, 8, 8, 15, 15, 16, 19, 19].choose(random).unwrap(),
                false => random.random_range(0..20),
            };
            match event {
                0..8 => history.add_store_transaction(store_id, store, scenario, random),
                8..15 => history.forward_entries(store, gateway, scenario, random),
                15 => store.cut.join(&history.views[gateway as usize]),
                16 => {
                    let other = history.views.choose(random).unwrap().clone();
                    history.views[gateway as usize].join(&other);
                }
                17 => {
                    // A restored disk reuses the sequences of the entries that it lacks.
                    let lost_count =
                        if scenario.has_concurrency { random.random_range(0..3) } else { 0 };
                    store.outbox.truncate(store.outbox.len().saturating_sub(lost_count));
                    (store.boot_id, store.inherited_sequence) = (step, store.outbox.len() as u64);
                }
                _ if scenario.has_concurrency => {
                    let (operations, local_reads) =
                        (history.generate_operations(scenario, random), BTreeSet::new());
                    let read_cut = history.views[gateway as usize].clone();
                    history.transactions.push(Transaction {
                        stamp: None,
                        operations,
                        local_reads,
                        read_cut,
                        is_rejected: false,
                        is_void: false,
                    });
                    history.add_commit(gateway, vec![history.transactions.len() - 1], 0, random);
                }
                _ => {}
            }
        }
        history
    }

    fn generate_operations(&self, scenario: Scenario, random: &mut StdRng) -> Vec<Operation> {
        let note = format!("note {}", self.transactions.len());
        let assign = |index: usize, action| {
            vec![Assignment { column: self.schema.columns[index].id, action }]
        };
        let generate_operation = |_| {
            let (id, amount) = (random.random_range(0..KEY_COUNT), random.random_range(1..100));
            let id = if scenario.has_contention { 0 } else { id };
            let (key, row) = (vec![Value::Integer(id)], build_row(id, amount, &note));
            let increment = assign(QUANTITY, AssignmentAction::Increment(Value::Integer(amount)));
            let set = |index: usize| assign(index, AssignmentAction::Set(row[index].clone()));
            let kind = match scenario.has_contention {
                true => *[0, 0, 2, 4, 4, 4, 4, 5].choose(random).unwrap(),
                false => random.random_range(0..12),
            };
            match kind {
                0..2 => Operation::InsertNew { row },
                2 => Operation::Delete { key },
                3 => Operation::Update { key, assignments: set(NOTE) },
                4 => Operation::Update { key, assignments: set(QUANTITY) },
                5..7 => {
                    let (branch, defaults) = (UpsertBranch::Update, Default::default());
                    Operation::Upsert { row, assignments: increment, branch, defaults }
                }
                _ => Operation::Update { key, assignments: increment },
            }
        };
        (0..1 + self.transactions.len() % 3).map(generate_operation).collect()
    }

    fn add_store_transaction(
        &mut self,
        store_id: i32,
        store: &mut Store,
        scenario: Scenario,
        random: &mut StdRng,
    ) {
        let length = store.outbox.len() as u64;
        let has_race = scenario.has_concurrency
            && length > store.inherited_sequence
            && random.random_ratio(1, 8);
        let read_sequence = length - u64::from(has_race);
        let stamps = store.outbox[..store.inherited_sequence as usize]
            .iter()
            .flat_map(|&index| &self.transactions[index].stamp);
        let last_sequences =
            BTreeMap::from_iter(stamps.map(|stamp| (stamp.boot.boot_id, stamp.sequence)));
        let earlier_boots = last_sequences.into_iter().collect();
        let covered = store.outbox.iter().take_while(|&&index| self.has_copy(&store.cut, index));
        let is_rejected = scenario.has_rejections && random.random_ratio(1, 4);
        let stamp = Stamp {
            boot: StoreBoot { store_id, boot_id: store.boot_id },
            sequence: length + 1,
            replicated_sequence: 0,
            read_sequence,
            covered_sequence: covered.count() as u64,
            earlier_boots,
            store_column: None,
            pending_overwrites: Vec::new(),
        };
        self.transactions.push(Transaction {
            stamp: Some(stamp),
            operations: self.generate_operations(scenario, random),
            local_reads: store.outbox[..read_sequence as usize].iter().copied().collect(),
            read_cut: store.cut.clone(),
            is_rejected,
            is_void: is_rejected && random.random(),
        });
        store.outbox.push(self.transactions.len() - 1);
    }

    /// Commits some entries of `store` at `gateway`, from the first that it lacks or from an earlier one.
    fn forward_entries(
        &mut self,
        store: &Store,
        gateway: u64,
        scenario: Scenario,
        random: &mut StdRng,
    ) {
        let view = &self.views[gateway as usize];
        let held_count =
            store.outbox.iter().take_while(|&&index| self.has_copy(view, index)).count();
        let start = match random.random_range(0..6) {
            0 => held_count.saturating_sub(3),
            1 if scenario.has_gaps => held_count + 1,
            _ => held_count,
        };
        let Some(&first) = store.outbox.get(start) else { return };
        let first = &self.transactions[first];
        let fits_commit = |&index: &usize| {
            let (other, boot) = (&self.transactions[index], first.stamp.as_ref().unwrap().boot);
            let stamp = other.stamp.as_ref().unwrap();
            stamp.boot == boot
                && other.read_cut == first.read_cut
                && stamp.read_sequence + 1 == stamp.sequence
        };
        let later = store.outbox[start + 1..].iter().copied().take_while(fits_commit);
        let indices = [store.outbox[start]]
            .into_iter()
            .chain(later)
            .take(random.random_range(1..8))
            .collect();
        let valid = store.outbox.iter().take_while(|&&index| !self.transactions[index].is_void);
        let replicated_sequence =
            random.random_range(0..=start.min(held_count).min(valid.count())) as u64;
        self.add_commit(gateway, indices, replicated_sequence, random);
    }

    fn add_commit(
        &mut self,
        gateway: u64,
        transactions: Vec<usize>,
        replicated_sequence: u64,
        random: &mut StdRng,
    ) {
        let mut operations = Vec::new();
        for index in transactions.iter().filter(|&&index| !self.transactions[index].is_rejected) {
            let transaction @ Transaction { stamp, operations: writes, .. } =
                &self.transactions[*index];
            if let Some(stamp) = stamp {
                let build_stamp = |key: Vec<Value>| {
                    let pending_overwrites = self.list_pending_overwrites(transaction, &key[0]);
                    let stamp = Stamp { replicated_sequence, pending_overwrites, ..stamp.clone() };
                    Operation::Stamp { key, stamp: stamp.into() }
                };
                let keys =
                    writes.iter().map(|write| write.iter_key(&self.schema).cloned().collect_vec());
                operations.extend(keys.unique().map(build_stamp));
            }
            operations.extend_from_slice(writes);
        }
        let (read_cut, view) =
            (&self.transactions[transactions[0]].read_cut, &mut self.views[gateway as usize]);
        view.join(read_cut);
        let held = self.commits.iter().filter(|held| view.contains_commit(held.commit.id));
        let timestamp = held.map(|held| held.commit.timestamp.0).max().unwrap_or(0)
            + random.random_range(1..3 * SECOND);
        let id = (gateway + 1, view.get_sequence(OriginId(gateway + 1)) + 1);
        let mutation = (!operations.is_empty()).then(|| build_mutation(&self.schema, operations));
        let commit = build_commit(id, timestamp, read_cut, mutation.into_iter().collect());
        let closure = view.clone();
        view.advance_origin(commit.id.origin, commit.id.sequence);
        self.commits.push(ModelCommit { commit, closure, transactions });
    }

    fn has_copy(&self, cut: &VersionVector, transaction: usize) -> bool {
        let mut copies =
            self.commits.iter().filter(|copy| copy.transactions.contains(&transaction));
        copies.any(|copy| cut.contains_commit(copy.commit.id))
    }

    fn list_commits(&self, cut: &VersionVector) -> impl Iterator<Item = &ModelCommit> {
        let commits = self.commits.iter().filter(|held| cut.contains_commit(held.commit.id));
        commits.sorted_by_key(|held| (held.commit.timestamp, held.commit.id))
    }

    /// Returns whether `transaction` deletes the row `id`, or sets its `column`.
    fn replaces_column(&self, transaction: &Transaction, id: &Value, column: usize) -> bool {
        transaction.operations.iter().any(|operation| {
            operation.iter_key(&self.schema).eq([id])
                && match operation {
                    Operation::Update { assignments, .. } => {
                        assignments[0].column == self.schema.columns[column].id
                            && !assignments[0].action.is_increment()
                    }
                    _ => matches!(operation, Operation::Delete { .. }),
                }
        })
    }

    /// Returns what the local copy that `reader` has read records for the row `id`, if it has released no entry.
    fn list_pending_overwrites(&self, reader: &Transaction, id: &Value) -> Vec<(ColumnId, u64)> {
        let pending =
            reader.local_reads.iter().map(|&index| &self.transactions[index]).collect_vec();
        let columns = self.schema.columns.iter().enumerate().filter_map(|(index, column)| {
            let last = pending.iter().rfind(|other| self.replaces_column(other, id, index))?;
            Some((column.id, last.stamp.as_ref()?.sequence))
        });
        columns.collect()
    }

    /// Returns whether `reader` has read a transaction after `writer` that replaces `column` of the row `id`
    /// without having read `writer`. `reader` has read the first copies in its cut, and then the other transactions of its store.
    fn is_hidden(&self, reader: &Transaction, writer: usize, (id, column): (i64, usize)) -> bool {
        // Only a gap puts a transaction after a later one of its store.
        let precedes_writer = |other: &Transaction| {
            let stamps = self.transactions[writer].stamp.as_ref().zip(other.stamp.as_ref());
            stamps
                .is_some_and(|(stamp, other)| stamp.follows_transaction(other.boot, other.sequence))
        };
        let copies = self.list_commits(&reader.read_cut).flat_map(|held| &held.transactions);
        let is_read = |&&index: &&usize| {
            let Transaction { is_rejected, is_void, .. } = self.transactions[index];
            !is_rejected
                || !self.has_copy(&reader.read_cut, index)
                || is_void && reader.local_reads.contains(&index)
        };
        let read_order = copies.chain(&reader.local_reads).unique().filter(is_read);
        let later = read_order.skip_while(|&&index| index != writer).skip(1);
        later
            .map(|&index| &self.transactions[index])
            .filter(|other| !other.local_reads.contains(&writer))
            .any(|other| {
                !precedes_writer(other) && self.replaces_column(other, &Value::Integer(id), column)
            })
    }

    fn replay_model(&self, cut: &VersionVector) -> Outcome {
        let (mut outcome, mut applied) = (Outcome::default(), BTreeSet::new());
        // The transactions that contributed to each key and column.
        let mut writers = BTreeMap::<(i64, usize), Vec<usize>>::new();
        for held in self.list_commits(cut) {
            for &index in &held.transactions {
                if self.transactions[index].is_rejected || !applied.insert(index) {
                    continue;
                }
                let transaction = &self.transactions[index];
                let is_unseen = |writer: usize, cell| {
                    !held.transactions.contains(&writer)
                        && (!transaction.local_reads.contains(&writer)
                            && !self.has_copy(&transaction.read_cut, writer)
                            || self.is_hidden(transaction, writer, cell))
                };
                for operation in &transaction.operations {
                    let Some(&Value::Integer(id)) = operation.iter_key(&self.schema).next() else {
                        unreachable!()
                    };
                    let mut remove_writers = |column| {
                        let removed = writers.remove(&(id, column)).unwrap_or_default();
                        removed
                            .into_iter()
                            .filter(|&writer| is_unseen(writer, (id, column)))
                            .count()
                    };
                    match (operation, outcome.rows.get_mut(&id)) {
                        (Operation::InsertNew { row } | Operation::Upsert { row, .. }, None) => {
                            outcome.rows.insert(id, row.clone());
                            writers
                                .extend([QUANTITY, NOTE].map(|column| ((id, column), vec![index])));
                        }
                        (Operation::Delete { .. }, _) => {
                            if [QUANTITY, NOTE].map(remove_writers) != [0, 0] {
                                outcome.required_conflicts.push((id, "concurrent_delete".into()));
                            }
                            outcome.rows.remove(&id);
                        }
                        (
                            Operation::Update { assignments, .. }
                            | Operation::Upsert { assignments, .. },
                            Some(row),
                        ) => {
                            let Assignment { column, action } = &assignments[0];
                            let column = self.schema.find_column_by_id(*column).unwrap();
                            if !action.is_increment() && remove_writers(column) > 0 {
                                outcome.required_conflicts.push((id, "concurrent_update".into()));
                            }
                            row[column] = action
                                .compute_value(&self.schema.columns[column], &row[column])
                                .unwrap();
                            writers.entry((id, column)).or_default().push(index);
                        }
                        (Operation::Update { .. }, None) => {
                            outcome.required_conflicts.push((id, "missing_row".into()))
                        }
                        _ => {}
                    }
                }
            }
        }
        outcome
    }
}

fn start_random_node(random: &mut StdRng) -> Node {
    let options = StorageOptions {
        segment_row_count: *[16, 100, 100_000].choose(random).unwrap(),
        checkpoint_byte_count: *[1000, 1 << 30].choose(random).unwrap(),
        ..Default::default()
    };
    Node::start(2, options)
}

fn read_rows_at(node: &Node, schema: &TableSchema, cut: &VersionVector) -> Vec<Row> {
    let snapshots =
        node.list_partitions().map(|id| node.storage.read_snapshot(id, schema, cut).unwrap());
    snapshots.flat_map(|snapshot| list_rows(&snapshot, schema)).sorted().collect()
}

fn check_conflicts(node: &Node, outcome: &Outcome, scenario: Scenario) {
    let describe_conflict = |conflict: Conflict| match conflict.primary_key[0].value {
        Value::Integer(id) => (id, conflict.kind.to_string()),
        _ => unreachable!(),
    };
    let actual = node.read_conflicts().into_iter().map(describe_conflict).counts();
    let required = outcome.required_conflicts.iter().cloned().counts();
    for (conflict, count) in &required {
        assert!(actual.get(conflict) >= Some(count), "{conflict:?}: {actual:?}, expected {count}");
    }
    if !scenario.has_concurrency {
        let mut kinds = actual.keys().map(|(_, kind)| kind.as_str());
        assert!(kinds.all(|kind| ["missing_row", "skipped_insert"].contains(&kind)), "{actual:?}");
    }
}

fn run_scenario(scenario: Scenario) {
    for seed in list_seeds(if scenario.has_contention { 600 } else { 120 }) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let history = History::generate(scenario, random);
        let (mut node, follower) = (start_random_node(random), start_random_node(random));
        let (mut remaining, mut cuts) = (history.commits.iter().collect_vec(), Vec::new());
        let mut last_timestamp = 0;
        while !remaining.is_empty() {
            let vector = node.get_vector();
            let ready =
                remaining.iter().positions(|next| vector.covers(&next.closure)).collect_vec();
            let commit = &remaining.remove(*ready.choose(random).unwrap()).commit;
            node.apply_commit(commit);
            last_timestamp = commit.timestamp.0.max(last_timestamp);
            let cut = node.get_vector();
            let outcome = history.replay_model(&cut);
            assert_eq!(
                node.read_table(&history.schema),
                outcome.rows.values().cloned().collect_vec()
            );
            cuts.push((cut.clone(), outcome.rows.values().cloned().collect_vec()));
            match random.random_range(0..16) {
                0 => node.finish_maintenance(),
                1 => node.restart_process(),
                2 => follower.pull_all(&node, 1000),
                3..6 if scenario.has_erasures => {
                    last_timestamp += 1;
                    commit_at(
                        &node,
                        ERASURE_ORIGIN,
                        last_timestamp,
                        plan_erasure(&node, &cut, false).1,
                    );
                    if random.random() {
                        reclaim_space(&node);
                    }
                }
                _ if scenario.has_erasures => {}
                _ if scenario.has_contention => check_conflicts(&node, &outcome, scenario),
                3..8 => check_conflicts(&node, &outcome, scenario),
                _ => {
                    let (cut, expected_rows) = cuts.choose(random).unwrap();
                    assert_eq!(read_rows_at(&node, &history.schema, cut), *expected_rows);
                }
            }
        }
        exchange_commits(&follower, &node);
        assert_eq!(follower.read_table(&history.schema), node.read_table(&history.schema));
        assert_eq!(
            follower.read_conflicts().into_iter().map(|found| found.id).sorted().collect_vec(),
            node.read_conflicts().into_iter().map(|found| found.id).sorted().collect_vec()
        );
    }
}

const CONCURRENT_STORES: Scenario = Scenario {
    store_count: 2,
    has_concurrency: true,
    has_gaps: false,
    has_erasures: false,
    has_rejections: false,
    has_contention: false,
};

#[test]
fn each_transaction_applies_once_and_lists_what_it_overwrites() {
    run_scenario(CONCURRENT_STORES);
}

#[test]
fn transaction_that_follows_later_ones_applies() {
    run_scenario(Scenario { has_gaps: true, ..CONCURRENT_STORES });
}

#[test]
fn write_that_a_later_copy_has_hidden_is_listed() {
    run_scenario(Scenario { store_count: 1, has_contention: true, ..CONCURRENT_STORES });
    run_scenario(Scenario { has_contention: true, ..CONCURRENT_STORES });
}

#[test]
fn write_that_a_rejected_or_void_transaction_has_hidden_is_listed() {
    let scenario = Scenario { store_count: 1, has_contention: true, ..CONCURRENT_STORES };
    run_scenario(Scenario { has_rejections: true, ..scenario });
    run_scenario(Scenario { has_gaps: true, ..scenario });
    run_scenario(Scenario { has_rejections: true, has_gaps: true, ..CONCURRENT_STORES });
}

#[test]
fn single_store_overwrites_nothing_unseen() {
    run_scenario(Scenario { store_count: 1, has_concurrency: false, ..CONCURRENT_STORES });
}

#[test]
fn erasures_neither_remove_later_writes_nor_admit_second_copies() {
    run_scenario(Scenario { has_erasures: true, ..CONCURRENT_STORES });
}

#[test]
fn deletion_erases_each_copy_of_the_writes_of_its_store() {
    let (schema, key) = (build_schema(build_definition("t")), vec![Value::Integer(1)]);
    let insert = Operation::InsertNew { row: build_row(1, 0, "secret") };
    let forward_entry = |node: &Node, origin, sequence, timestamp, operation: &Operation| {
        let stamp = Arc::new(Stamp {
            boot: StoreBoot { store_id: 17, boot_id: 1 },
            sequence,
            replicated_sequence: 0,
            read_sequence: sequence - 1,
            covered_sequence: 0,
            earlier_boots: Vec::new(),
            store_column: None,
            pending_overwrites: Vec::new(),
        });
        let operations = vec![Operation::Stamp { key: key.clone(), stamp }, operation.clone()];
        let mutations = vec![build_mutation(&schema, operations)];
        node.apply_commit(&build_commit(
            (origin, sequence),
            timestamp,
            &VersionVector::default(),
            mutations,
        ));
    };
    let run_erasure = |node: &Node, timestamp| {
        let has_secret = || {
            let mut exports = node.export_replicas().into_iter();
            exports.any(|(bytes, _)| bytes.windows(6).any(|window| window == b"secret"))
        };
        assert!(has_secret());
        commit_at(node, ERASURE_ORIGIN, timestamp, plan_erasure(node, &node.get_vector(), false).1);
        reclaim_space(node);
        assert!(!has_secret());
        assert_eq!((node.read_table(&schema), node.read_conflicts()), (vec![], vec![]));
    };
    for is_copy_after_erasure in [false, true] {
        let node = Node::start_default();
        forward_entry(&node, 1, 1, 1, &insert);
        forward_entry(&node, 1, 2, 2, &Operation::Delete { key: key.clone() });
        if is_copy_after_erasure {
            run_erasure(&node, 3);
        }
        forward_entry(&node, 2, 1, 4, &insert);
        run_erasure(&node, 5);
    }
}

#[test]
fn hidden_write_that_an_increment_has_displaced_is_listed() {
    let (schema, key) = (build_schema(build_definition("t")), vec![Value::Integer(1)]);
    let build_update = |action| Operation::Update {
        key: key.clone(),
        assignments: vec![Assignment { column: schema.columns[QUANTITY].id, action }],
    };
    let build_set = |value| build_update(AssignmentAction::Set(Value::Integer(value)));
    let increment = build_update(AssignmentAction::Increment(Value::Integer(1)));
    let build_stamp = |sequence| Operation::Stamp {
        key: key.clone(),
        stamp: Arc::new(Stamp {
            boot: StoreBoot { store_id: 17, boot_id: 1 },
            sequence,
            replicated_sequence: 0,
            read_sequence: sequence - 1,
            covered_sequence: 0,
            earlier_boots: Vec::new(),
            store_column: None,
            pending_overwrites: Vec::new(),
        }),
    };
    // Each has its id, the last commit of origin 1 that it has read, and its operations.
    let commits = [
        ((1, 1), 0, vec![Operation::Insert { row: build_row(1, 0, "note") }]),
        ((2, 1), 1, vec![build_stamp(1), build_set(10)]),
        ((1, 2), 1, vec![build_set(20)]),
        ((1, 3), 2, vec![build_stamp(1), build_set(10)]),
        ((1, 4), 3, vec![build_stamp(2), increment.clone()]),
        ((1, 5), 4, vec![increment, build_set(30)]),
    ];
    let node = Node::start_default();
    for (timestamp, (id, read_sequence, operations)) in (1..).zip(commits) {
        let mut read_cut = VersionVector::default();
        read_cut.advance_origin(OriginId(1), read_sequence);
        let mutations = vec![build_mutation(&schema, operations)];
        node.apply_commit(&build_commit(id, timestamp, &read_cut, mutations));
    }
    let lost_values = node.read_conflicts().into_iter().flat_map(|conflict| conflict.lost_values);
    let lost_values = lost_values.map(|lost| lost.value).sorted().collect_vec();
    assert_eq!(lost_values, [10, 22].map(Value::Integer));
}
