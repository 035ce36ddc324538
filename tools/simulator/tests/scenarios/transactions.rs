//! Clients that select a value in one transaction, and overwrite it in a later one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::RngExt;
use rumordb_catalog::CatalogTable;
use rumordb_simulator::cluster::Cluster;
use rumordb_simulator::tables::{build_definition, build_nullable_column};
use rumordb_simulator::transactions::Session;
use rumordb_storage::{Conflict, ConflictFilter};
use rumordb_types::{Cut, Mutation, MutationBody, NodeId, Operation, Value, VersionVector};

use crate::support::{
    FIRST, MILLISECOND, SECOND, commit_mutation, get_catalog, wait_until_visible,
};

const NODE_COUNT: u16 = 6;
const SESSION_COUNT: usize = 5;
/// The keys that all sessions write. Each session also has one of the following keys to itself.
const SHARED_KEY_COUNT: i64 = 3;
const INITIAL_VALUE: i64 = 0;
const ROLLED_BACK_VALUE: i64 = -1;

/// Returns a cluster with a table whose keys have [`INITIAL_VALUE`], and a token that holds those.
fn start_with_table(seed: u64) -> (Cluster, Arc<CatalogTable>, Cut) {
    let mut cluster = Cluster::start(NODE_COUNT, 3, seed);
    let mut definition = build_definition("stock", "id");
    definition.columns.push(build_nullable_column("value"));
    let creation = get_catalog(&cluster, FIRST).build_create_mutation(definition).unwrap();
    let token = commit_mutation(&mut cluster, FIRST, creation);
    settle_commits(&mut cluster, &token.vector);
    let table = get_catalog(&cluster, FIRST).find_table("stock").unwrap().clone();
    let build_insert =
        |key| Operation::Insert { row: [key, INITIAL_VALUE].map(Value::Integer).into() };
    let body = MutationBody::Operations(
        (0..SHARED_KEY_COUNT + SESSION_COUNT as i64).map(build_insert).collect(),
    );
    let token = commit_mutation(
        &mut cluster,
        FIRST,
        (Mutation { schema: table.stored_schema.clone(), body }, token),
    );
    settle_commits(&mut cluster, &token.vector);
    (cluster, table, token)
}

fn settle_commits(cluster: &mut Cluster, commits: &VersionVector) {
    cluster.run_until("all replicas hold the commits", 120 * SECOND, |cluster| {
        cluster.is_ready() && cluster.is_held_everywhere(commits)
    });
    wait_until_visible(cluster, &cluster.list_nodes(), commits, 120 * SECOND);
}

/// Returns the lost values of all conflicts, once all replicas hold `commits`.
fn list_lost_values(cluster: &mut Cluster, commits: &VersionVector) -> BTreeSet<Value> {
    settle_commits(cluster, commits);
    let (view, mut values) = (cluster.get_first_view(), BTreeSet::new());
    let mut add_values = |conflicts: Vec<Conflict>| {
        values.extend(
            conflicts.into_iter().flat_map(|found| found.lost_values).map(|lost| lost.value),
        );
        Ok(())
    };
    for partition in &view.get_layout_state().current.partitions {
        let storage = &cluster.get_process(partition.replicas[0]).unwrap().storage;
        storage
            .visit_conflicts(
                partition.id,
                (commits, &Default::default()),
                &ConflictFilter::default(),
                &mut add_values,
            )
            .unwrap();
    }
    values
}

#[test]
fn scan_is_the_source_of_a_write_after_any_delay() {
    for delay in [50 * SECOND, 70 * SECOND] {
        let (mut cluster, table, token) = start_with_table(1);
        let [mut editor, mut other] =
            [0, 1].map(|node| Session::new(NodeId(node), table.clone(), token.clone()));
        assert_eq!(editor.scan_table(&cluster, 0), Ok(Some(INITIAL_VALUE)));
        editor.commit_transaction(&mut cluster).unwrap();
        other.update_value(&cluster, 0, 1).unwrap();
        other.commit_transaction(&mut cluster).unwrap();
        cluster.run_for(delay);
        editor.update_value(&cluster, 0, 2).unwrap();
        let receipt = editor.commit_transaction(&mut cluster).unwrap().unwrap();
        assert_eq!(
            Vec::from_iter(list_lost_values(&mut cluster, &receipt.token.vector)),
            [Value::Integer(1)]
        );
    }
}

/// Each write has a unique value. In the order of the commits, a value is lost exactly if the client of
/// the next write of its key has selected another.
#[test]
fn conflicts_are_exactly_the_lost_updates_under_faults() {
    let (mut write_count, mut lost_count) = (0, 0);
    for seed in 1..=8 {
        let (mut cluster, table, token) = start_with_table(seed);
        let connect_session =
            |index| (Session::new(NodeId(index as u16), table.clone(), token.clone()), None);
        let mut sessions = Vec::from_iter((0..SESSION_COUNT).map(connect_session));
        let (mut writes, mut commits) = (BTreeMap::new(), token.vector.clone());
        for value in 1..=200 {
            inject_random_fault(&mut cluster);
            let index = cluster.random.random_range(0..SESSION_COUNT);
            let (session, selection) = &mut sessions[index];
            if !cluster.get_view(session.node).is_some_and(|view| view.is_ready()) {
                continue;
            }
            let Some((key, selected_value)) = selection.take() else {
                let key = cluster.random.random_range(0..SHARED_KEY_COUNT);
                *selection =
                    session.select_value(&cluster, key).ok().map(|found| (key, found.unwrap()));
                session.commit_transaction(&mut cluster).unwrap();
                continue;
            };
            session.update_value(&cluster, key, value).unwrap();
            // Beside a write of an unselected row, the commit compares the selected value with the stored one.
            if cluster.random.random() {
                session.update_value(&cluster, SHARED_KEY_COUNT + index as i64, -value).unwrap();
            }
            let savepoint = session.create_savepoint();
            session.update_value(&cluster, key, ROLLED_BACK_VALUE).unwrap();
            session.roll_back_to_savepoint(&savepoint);
            let receipt = session.commit_transaction(&mut cluster).unwrap().unwrap();
            commits.join(&receipt.token.vector);
            writes.insert((receipt.timestamp, receipt.id), (key, selected_value, value));
        }
        let (mut values, mut expected_values) =
            ([INITIAL_VALUE; SHARED_KEY_COUNT as usize], BTreeSet::new());
        for &(key, selected_value, value) in writes.values() {
            let replaced_value = std::mem::replace(&mut values[key as usize], value);
            expected_values.extend(
                (replaced_value != selected_value).then_some(Value::Integer(replaced_value)),
            );
        }
        cluster.remove_faults();
        assert_eq!(list_lost_values(&mut cluster, &commits), expected_values, "seed {seed}");
        let mut reader = Session::new(FIRST, table, token);
        for (key, value) in (0..).zip(values) {
            assert_eq!(reader.select_value(&cluster, key), Ok(Some(value)), "seed {seed}");
        }
        (write_count, lost_count) =
            (write_count + writes.len(), lost_count + expected_values.len());
    }
    assert!(
        lost_count >= 50 && write_count - lost_count >= 50,
        "{lost_count} of {write_count} writes are lost"
    );
}

/// Sometimes cuts off a region, kills a node or ends all faults, and then lets time pass.
fn inject_random_fault(cluster: &mut Cluster) {
    let node = NodeId(cluster.random.random_range(0..NODE_COUNT));
    match cluster.random.random_range(0..60) {
        0 => cluster.partition_nodes(&cluster.list_region_nodes(cluster.get_region(node))),
        1 => cluster.kill_process(node),
        2..6 => cluster.remove_faults(),
        _ => {}
    }
    let delay = cluster.random.random_range(0..300) * MILLISECOND;
    cluster.run_for(delay);
}
