//! Generated histories of one key, in which each acknowledged value must be current or listed, or must have been
//! in the row that a later writer has read.
//!
//! The oracle knows nothing of the conflict rule. It runs each statement on the rows of its cut, and tracks which
//! statements have contributed to each value. All keys of a table share one causal order, and differ in their statements.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use rand::prelude::{IndexedRandom, RngExt, SeedableRng, SliceRandom, StdRng};
use rumordb_storage::*;
use rumordb_types::conflict_rule::{CheckedInserts, UnreadValueRule};
use rumordb_types::*;

use crate::random_histories::list_seeds;
use crate::support::*;

const DELIVERY: i64 = 1000;
/// No sum with it equals the quantity of another statement.
const MERGED_AMOUNT: i64 = 3001;
const KEYS_PER_SAMPLE: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Statement {
    Insert,
    /// Inserts the same row as any other, or increments the quantity.
    Merge,
    DoNothing,
    UpsertNote,
    UpsertIncrement,
    SetNote,
    SetQuantity,
    SetNull,
    Deliver,
    /// Subtracts a delivery unless the result is negative, and sets the note.
    Reserve,
    Delete,
}

use Statement::*;

const STATEMENTS: [Statement; 11] = [
    Insert,
    Merge,
    DoNothing,
    UpsertNote,
    UpsertIncrement,
    SetNote,
    SetQuantity,
    SetNull,
    Deliver,
    Reserve,
    Delete,
];

/// The commits in timestamp order. Each has the statement with its index in each history.
#[derive(Debug)]
struct CausalOrder {
    /// The origin and the sequence of each commit.
    ids: Vec<(u64, u64)>,
    /// The indices of the commits that each has seen.
    cuts: Vec<BTreeSet<usize>>,
    void_indices: BTreeSet<usize>,
}

/// The index of a commit, and that of a column.
type Contribution = (usize, usize);

/// A row, and the contributions to its values.
#[derive(Clone, Debug)]
struct TrackedRow(Row, BTreeSet<Contribution>);

fn apply_tracked(
    schema: &TableSchema,
    row: &mut Option<TrackedRow>,
    index: usize,
    operation: &Operation,
) {
    match (operation, &mut *row) {
        (Operation::Delete { .. }, _) => *row = None,
        (Operation::Insert { row: values }, _)
        | (
            Operation::InsertIfAbsent { row: values } | Operation::Upsert { row: values, .. },
            None,
        ) => {
            *row = Some(TrackedRow(values.clone(), [(index, QUANTITY), (index, NOTE)].into()));
        }
        (
            Operation::Update { assignments, .. } | Operation::Upsert { assignments, .. },
            Some(current),
        ) => {
            let TrackedRow(mut values, mut contributions) = current.clone();
            for Assignment { column, action } in assignments {
                let column = schema.find_column_by_id(*column).unwrap();
                match (action.is_increment(), &values[column], action.get_operand()) {
                    (true, Value::Integer(old), Value::Integer(amount)) if old + amount < 0 => {
                        return;
                    }
                    (true, Value::Integer(old), Value::Integer(amount)) => {
                        values[column] = Value::Integer(old + amount)
                    }
                    (true, ..) => continue,
                    (false, _, value) => {
                        values[column] = value.clone();
                        contributions.retain(|contribution| contribution.1 != column);
                    }
                }
                contributions.insert((index, column));
            }
            *current = TrackedRow(values, contributions);
        }
        _ => {}
    }
}

/// Returns the operation of `statement` in the commit with `index`, which has read `row`, unless it writes nothing.
fn run_statement(
    schema: &TableSchema,
    (id, index): (i64, usize),
    statement: Statement,
    row: Option<&Row>,
) -> Option<Operation> {
    let (key, number) = (vec![Value::Integer(id)], 1 << index);
    let new_row = build_row(id, DELIVERY + number, &format!("note {index}"));
    let assign = |column: usize, action| Assignment { column: schema.columns[column].id, action };
    let set = |column: usize| assign(column, AssignmentAction::Set(new_row[column].clone()));
    let add = |amount| assign(QUANTITY, AssignmentAction::Increment(Value::Integer(amount)));
    let update = |assignments| row.map(|_| Operation::Update { key: key.clone(), assignments });
    let upsert = |assignments| {
        let branch = if row.is_some() { UpsertBranch::Update } else { UpsertBranch::Insert };
        Some(Operation::Upsert {
            row: new_row.clone(),
            assignments,
            branch,
            defaults: Default::default(),
        })
    };
    match statement {
        Insert => Some(Operation::Insert { row: new_row.clone() }),
        Merge => update(vec![add(MERGED_AMOUNT)])
            .or(Some(Operation::Insert { row: build_row(id, MERGED_AMOUNT, "merged") })),
        DoNothing => row.is_none().then(|| Operation::InsertIfAbsent { row: new_row.clone() }),
        UpsertNote => upsert(vec![set(NOTE)]),
        UpsertIncrement => upsert(vec![add(DELIVERY + number)]),
        SetNote => update(vec![set(NOTE)]),
        SetQuantity => update(vec![set(QUANTITY)]),
        SetNull => update(vec![assign(QUANTITY, AssignmentAction::Set(Value::Null))]),
        Deliver => update(vec![add(DELIVERY + number)]),
        Reserve if matches!(row?[QUANTITY], Value::Integer(..DELIVERY)) => None,
        Reserve => {
            let bounds = Arc::new((Value::Integer(0), Value::Integer(i64::MAX)));
            let amount = Value::Integer(-DELIVERY);
            update(vec![
                assign(QUANTITY, AssignmentAction::BoundedIncrement { amount, bounds }),
                set(NOTE),
            ])
        }
        Delete => row.map(|_| Operation::Delete { key: key.clone() }),
    }
}

/// The operations of one key, and what must be listed.
struct Expectation {
    operations: Vec<Option<Operation>>,
    row: Option<Row>,
    /// Each lost contribution, with the values that a conflict can list for it.
    lost_values: BTreeMap<Contribution, BTreeSet<Value>>,
}

fn run_history(
    schema: &TableSchema,
    order: &CausalOrder,
    id: i64,
    statements: &[Statement],
) -> Expectation {
    let (mut operations, mut lost_values) =
        (Vec::<Option<Operation>>::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for (index, &statement) in statements.iter().enumerate() {
        let mut row = None;
        for &seen in &order.cuts[index] {
            operations[seen]
                .iter()
                .for_each(|operation| apply_tracked(schema, &mut row, seen, operation));
        }
        let operation =
            run_statement(schema, (id, index), statement, row.as_ref().map(|row| &row.0));
        if let Some(operation) = &operation {
            // A plain insert reads nothing.
            if let (Some(TrackedRow(_, read)), false) = (&row, statement == Insert) {
                lost_values.retain(|contribution, _| !read.contains(contribution));
            }
            apply_tracked(schema, &mut row, index, operation);
            let written = row.iter().flat_map(|row| &row.1).filter(|written| written.0 == index);
            for &(_, column) in written.filter(|_| !order.void_indices.contains(&index)) {
                let mut values = BTreeSet::from([row.as_ref().unwrap().0[column].clone()]);
                if let Operation::Update { assignments, .. }
                | Operation::Upsert { assignments, .. } = operation
                {
                    let assigned = assignments
                        .iter()
                        .filter(|found| found.column == schema.columns[column].id);
                    values.extend(assigned.map(|found| found.action.get_operand().clone()));
                }
                lost_values.insert((index, column), values);
            }
        }
        operations.push(operation);
    }
    let mut row = None;
    for (index, operation) in operations.iter().enumerate() {
        let Some(operation) = operation.as_ref().filter(|_| !order.void_indices.contains(&index))
        else {
            continue;
        };
        apply_tracked(schema, &mut row, index, operation);
        for contribution in row.iter().flat_map(|row| &row.1) {
            let value = row.as_ref().unwrap().0[contribution.1].clone();
            lost_values.entry(*contribution).and_modify(|values| _ = values.insert(value));
        }
    }
    lost_values
        .retain(|contribution, _| row.as_ref().is_none_or(|row| !row.1.contains(contribution)));
    Expectation { operations, row: row.map(|row| row.0), lost_values }
}

fn build_commits(
    schema: &Arc<TableSchema>,
    order: &CausalOrder,
    expectations: &[Expectation],
) -> Vec<Commit> {
    let mut metadata = Metadata::from_field(&UnreadValueRule);
    metadata.insert_field(&CheckedInserts([schema.id].into()));
    let build = |(index, &id): (usize, &(u64, u64))| {
        let mut seen = VersionVector::default();
        for &other in &order.cuts[index] {
            seen.advance_origin(OriginId(order.ids[other].0), order.ids[other].1);
        }
        let operations = expectations
            .iter()
            .filter_map(|history| history.operations[index].clone())
            .collect_vec();
        let mutations =
            Vec::from_iter((!operations.is_empty()).then(|| build_mutation(schema, operations)));
        let mut commit = build_commit(id, index as u64 + 1, &seen, mutations);
        commit.dependencies.rule = ConflictRule::default().add_metadata(metadata.clone());
        commit
    };
    order.ids.iter().enumerate().map(build).collect()
}

/// Returns the conflicts at the valid commits of a node that receives them from `origins` in turn.
fn replay_commits(
    order: &CausalOrder,
    commits: &[Commit],
    origins: &[u64],
) -> (Node, Vec<Conflict>) {
    let node = Node::start(1, StorageOptions::default());
    let void_ids = order.void_indices.iter().map(|&index| order.ids[index]);
    let seals: Seals =
        void_ids.map(|(origin, sequence)| (OriginId(origin), sequence - 1)).collect();
    for &origin in origins {
        let id = CommitId {
            origin: OriginId(origin),
            sequence: node.get_vector().get_sequence(OriginId(origin)) + 1,
        };
        commits
            .iter()
            .filter(|commit| commit.id == id && !seals.is_void(id))
            .for_each(|commit| node.apply_commit(commit));
    }
    node.storage.set_seals(seals);
    let conflicts =
        node.read_conflicts().into_iter().sorted_by_key(|conflict| conflict.id.clone()).collect();
    (node, conflicts)
}

fn check_histories(order: &CausalOrder, histories: &[Vec<Statement>], random: &mut StdRng) {
    let mut definition = build_definition("stock");
    definition.columns[QUANTITY].is_nullable = true;
    let schema = build_schema(definition);
    let run =
        |(id, statements): (usize, &Vec<_>)| run_history(&schema, order, id as i64, statements);
    let expectations = histories.iter().enumerate().map(run).collect_vec();
    let commits = build_commits(&schema, order, &expectations);
    let mut origins = order.ids.iter().map(|id| id.0).collect_vec();
    let (node, conflicts) = replay_commits(order, &commits, &origins);
    assert_eq!(
        node.read_table(&schema),
        Vec::from_iter(expectations.iter().filter_map(|history| history.row.clone()))
    );
    let conflicts_by_key =
        conflicts.iter().into_group_map_by(|conflict| conflict.primary_key[0].value.clone());
    for (id, (statements, expectation)) in histories.iter().zip(&expectations).enumerate() {
        let conflicts =
            conflicts_by_key.get(&Value::Integer(id as i64)).map_or(&[][..], Vec::as_slice);
        for (&(index, column), values) in &expectation.lost_values {
            let is_value = |lost: &ConflictValue| {
                lost.column_name == schema.columns[column].name && values.contains(&lost.value)
            };
            assert!(
                conflicts.iter().flat_map(|conflict| &conflict.lost_values).any(is_value),
                "column {column} of commit {index} is lost without a conflict: {statements:?} in {order:?}"
            );
        }
    }
    // Late operations take the shortcuts of summaries.
    origins.shuffle(random);
    let (_, shuffled_conflicts) = replay_commits(order, &commits, &origins);
    let differing = conflicts
        .iter()
        .zip_longest(&shuffled_conflicts)
        .find(|pair| pair.as_ref().both().is_none_or(|(left, right)| left != right));
    assert!(
        differing.is_none(),
        "the arrival order {origins:?} changes the conflicts of {order:?}: {differing:?}"
    );
}

/// Returns all causal orders of `commit_count` commits in separate origins.
fn list_causal_orders(commit_count: usize) -> Vec<Vec<BTreeSet<usize>>> {
    let extend_order = |cuts: Vec<BTreeSet<usize>>| {
        let subsets = (0..cuts.len()).powerset().map(BTreeSet::from_iter);
        let closed = subsets.filter(|cut| cut.iter().all(|&seen| cuts[seen].is_subset(cut)));
        closed.map(|cut| cuts.iter().cloned().chain([cut]).collect()).collect_vec()
    };
    (0..commit_count)
        .fold(vec![Vec::new()], |orders, _| orders.into_iter().flat_map(extend_order).collect())
}

/// Set `RUMORDB_HISTORY_LENGTH` to 4 or 5 for a longer run.
#[test]
fn each_short_history_keeps_or_lists_its_values() {
    let length: usize =
        std::env::var("RUMORDB_HISTORY_LENGTH").map_or(3, |text| text.parse().unwrap());
    // All commits have seen the first, which inserts a row or does nothing.
    let statements = (0..length).map(|_| STATEMENTS.to_vec());
    let histories = [vec![Insert, Delete]]
        .into_iter()
        .chain(statements)
        .multi_cartesian_product()
        .collect_vec();
    let mut random = StdRng::seed_from_u64(0);
    for cuts in list_causal_orders(length) {
        let shift_cut =
            |cut: &BTreeSet<usize>| cut.iter().map(|index| index + 1).chain([0]).collect();
        let cuts = [BTreeSet::new()].into_iter().chain(cuts.iter().map(shift_cut)).collect_vec();
        let is_seen = |index: &usize| cuts.iter().any(|cut| cut.contains(index));
        for void_indices in (1..=length).filter(is_seen).powerset() {
            let ids = (0..=length as u64).map(|index| (index + 1, 1)).collect();
            let order = CausalOrder {
                ids,
                cuts: cuts.clone(),
                void_indices: BTreeSet::from_iter(void_indices),
            };
            check_histories(&order, &histories, &mut random);
        }
    }
}

fn generate_causal_order(random: &mut StdRng) -> CausalOrder {
    let (origin_count, visibility) = (random.random_range(2..6), random.random_range(0.05..0.5));
    let (mut ids, mut cuts) = (vec![(100, 1)], vec![BTreeSet::new()]);
    for index in 1..random.random_range(6..11) {
        let origin = random.random_range(1..=origin_count);
        let mut cut = BTreeSet::from([0]);
        for seen in
            (1..index).filter(|&seen| ids[seen].0 == origin || random.random_bool(visibility))
        {
            cut.extend(cuts[seen].iter().copied().chain([seen]));
        }
        ids.push((origin, ids.iter().filter(|id| id.0 == origin).count() as u64 + 1));
        cuts.push(cut);
    }
    let mut void_indices = BTreeSet::new();
    while random.random_bool(0.35) {
        let first = random.random_range(1..ids.len());
        void_indices.extend((first..ids.len()).filter(|&index| ids[index].0 == ids[first].0));
    }
    CausalOrder { ids, cuts, void_indices }
}

#[test]
fn random_histories_keep_or_list_their_values() {
    for seed in list_seeds(100) {
        let random = &mut StdRng::seed_from_u64(seed);
        let order = generate_causal_order(random);
        let generate_history = |_| {
            let statements = STATEMENTS.sample(random, 4).copied().collect_vec();
            let later = (1..order.ids.len()).map(|_| *statements.choose(random).unwrap());
            let later = later.collect_vec();
            [if random.random_bool(0.8) { Insert } else { Delete }]
                .into_iter()
                .chain(later)
                .collect()
        };
        let histories = (0..KEYS_PER_SAMPLE).map(generate_history).collect_vec();
        check_histories(&order, &histories, random);
    }
}
