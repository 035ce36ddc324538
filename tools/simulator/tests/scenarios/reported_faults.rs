//! Faults that other systems have reported, or that a model found in a draft of this protocol.

use std::time::Duration;

use rumordb_filesystem::MemoryFileSystem;
use rumordb_replication::protocol::{Lane, Request, Response};
use rumordb_replication::testing::table::SCHEMA;
use rumordb_replication::worker::Role;
use rumordb_simulator::cluster::Cluster;
use rumordb_simulator::history::{BASKET, History, Shape, get_client, read_rows};
use rumordb_simulator::query::{Query, QueryOutcome, TICK_INTERVAL};
use rumordb_simulator::tables::{REGISTER_SCHEMA, build_nullable_column, read_keys};
use rumordb_storage::ConflictKind;
use rumordb_types::{Cut, Mutation, MutationBody, NodeId, Operation, Value};

use crate::support::*;

const HOUR: Duration = Duration::from_secs(3600);

/// Updates register 0 at `node`, and returns the index of the write and the new token.
fn update_register(
    cluster: &mut Cluster,
    history: &mut History,
    node: NodeId,
    token: &Cut,
) -> (usize, Cut) {
    let index = history.start_transaction(cluster, node, token, BASKET, (Some(0), Vec::new()));
    (index, history.wait_for_outcome(cluster, index).unwrap().token)
}

fn read_register_writer(cluster: &mut Cluster) -> Value {
    let plan = choose_cut(cluster, FIRST);
    read_rows(cluster, &plan, &REGISTER_SCHEMA, 0..1).unwrap()[&0][2].clone()
}

fn list_conflict_kinds(cluster: &mut Cluster) -> Vec<ConflictKind> {
    let cut = choose_cut(cluster, FIRST).cut.vector;
    let conflicts = cluster.layout.partitions.iter().flat_map(|partition| {
        let storage = &cluster.get_process(partition.replicas[0]).unwrap().storage;
        storage.read_conflicts(partition.id, &cut).unwrap()
    });
    conflicts.map(|conflict| conflict.kind).collect()
}

#[test]
fn frontiers_converge_when_writes_stop_at_the_heal() {
    let (mut cluster, mut history) = start_cluster(9, 3);
    let (nodes, side) = (cluster.list_nodes(), cluster.list_region_nodes("r2"));
    cluster.partition_nodes(&side);
    history.run_writes(&mut cluster, &nodes, BASKET, (SECOND, 8 * SECOND));
    history.check_convergence(&mut cluster);
}

#[test]
fn frontiers_merge_although_each_replica_of_a_partition_lags_for_some_origin() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    let nodes = cluster.list_nodes();
    nodes.iter().for_each(|&node| cluster.partition_nodes(&[node]));
    history.run_writes(&mut cluster, &nodes, BASKET, (SECOND, 8 * SECOND));
    history.check_convergence(&mut cluster);
}

#[test]
fn a_token_includes_the_dependencies_of_earlier_commits_of_its_origin() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    let remote = history.execute_write(&mut cluster, NodeId(1), &Cut::default()).unwrap();
    history.check_convergence(&mut cluster);
    let earlier = history.execute_write(&mut cluster, FIRST, &remote.token).unwrap();
    let token = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().token;
    assert!(token.vector.contains_commit(earlier.id) && token.vector.contains_commit(remote.id));
}

#[test]
fn an_old_disk_with_a_slow_clock_writes_below_old_history_and_changes_no_old_cut() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    cluster.get_node(NodeId(1)).clock_offset = 5 * HOUR;
    let old_disk = cluster.get_node(FIRST).disk.copy_durable_state();
    let mut token = Cut::default();
    for _ in 0..80 {
        token = update_register(&mut cluster, &mut history, NodeId(1), &token).1;
        cluster.run_for(SECOND / 4);
    }
    let (old_plan, writer) = (choose_cut(&mut cluster, FIRST), read_register_writer(&mut cluster));
    cluster.replace_disk(FIRST, old_disk);
    cluster.start_node(FIRST);
    update_register(&mut cluster, &mut history, FIRST, &Cut::default());
    history.check_convergence(&mut cluster);
    assert!(history.check_rows(&cluster, &old_plan));
    assert_eq!(read_register_writer(&mut cluster), writer);
}

#[test]
fn an_old_disk_does_not_end_an_origin_before_its_mirrors_copy() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    history.run_writes(&mut cluster, &[FIRST], BASKET, (20 * MILLISECOND, SECOND));
    let old_disk = cluster.get_node(FIRST).disk.copy_durable_state();
    history.run_writes(&mut cluster, &[FIRST], BASKET, (20 * MILLISECOND, SECOND));
    cluster.replace_disk(FIRST, old_disk);
    history.check_convergence(&mut cluster);
    assert!(
        choose_cut(&mut cluster, FIRST).cut.vector.covers(&history.build_acknowledged_vector())
    );
}

#[test]
fn losing_an_origin_and_both_mirrors_does_not_block_later_writes() {
    let (mut cluster, mut history) = start_with_near_mirrors(9);
    let region = cluster.list_region_nodes("r0");
    let unreached = [3, 4, 5].map(NodeId);
    cluster.faults.broken_links.extend(unreached.map(|node| (FIRST, node)));
    let lost = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    cluster.run_for(200 * MILLISECOND);
    region.iter().for_each(|&node| cluster.replace_disk(node, MemoryFileSystem::default()));
    // The first commit has lost all its copies, so the history cannot require it.
    cluster.mirrored_commits.remove_origin(lost.id.origin);
    history.execute_write(&mut cluster, NodeId(1), &lost.token).unwrap();
    history.check_convergence(&mut cluster);
    assert!(cluster.seals.is_void(lost.id));
}

#[test]
fn a_token_from_the_other_side_does_not_stall_a_nodes_queries_after_a_heal() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let side = cluster.list_region_nodes("r2");
    cluster.partition_nodes(&side);
    history.run_writes(&mut cluster, &side, Shape(4, 2000), (200 * MILLISECOND, 6 * SECOND));
    let token = history.execute_write(&mut cluster, side[0], &Cut::default()).unwrap().token;
    cluster.remove_faults();
    cluster.faults.reconciliation_delay = 8 * SECOND;
    cluster.run_for(3 * SECOND);
    history.execute_write(&mut cluster, FIRST, &token).unwrap();
    let mut own_token = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().token;
    cluster.run_for(SECOND);
    let mut plan = choose_cut(&mut cluster, FIRST);
    own_token.join(&plan.cut);
    plan.cut = own_token;
    assert!(history.check_rows(&cluster, &plan));
    history.check_convergence(&mut cluster);
}

#[test]
fn a_recovering_nearest_replica_does_not_starve_the_other_two() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    history.run_writes(&mut cluster, &[FIRST], BASKET, (100 * MILLISECOND, SECOND));
    history.check_convergence(&mut cluster);
    cluster.replace_disk(NodeId(3), MemoryFileSystem::default());
    cluster.faults.reconciliation_delay = 60 * SECOND;
    cluster.start_node(NodeId(3));
    for _ in 0..10 {
        let token = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().token;
        wait_until_visible(&mut cluster, &[NodeId(1)], &token.vector, SECOND);
    }
    assert!(!cluster.get_view(NodeId(3)).unwrap().is_ready());
    history.check_convergence(&mut cluster);
}

#[test]
fn a_node_with_an_empty_disk_does_not_omit_a_clients_write_silently() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let receipt = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    cluster.replace_disk(FIRST, MemoryFileSystem::default());
    cluster.start_node(FIRST);
    let mut is_answered = false;
    for _ in 0..200 {
        let request = Request::FetchClientToken(get_client(FIRST));
        let Ok(Response::ClientToken(answer)) = cluster.execute_request(NodeId(1), request) else {
            panic!("expected a token")
        };
        is_answered = !answer.unanswered_nodes.contains(&FIRST);
        assert!(!is_answered || answer.token.vector.contains_commit(receipt.id));
        cluster.run_for(20 * MILLISECOND);
    }
    assert!(is_answered);
}

/// <https://github.com/apache/spark/pull/22211>
#[test]
fn a_worker_that_is_paused_and_resumed_at_any_moment_changes_no_scan() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    history.run_writes(&mut cluster, &[FIRST], BASKET, (100 * MILLISECOND, 2 * SECOND));
    history.check_convergence(&mut cluster);
    let (plan, mut retry_count) = (choose_cut(&mut cluster, FIRST), 0);
    for (start_tick, pause_tick_count) in
        (0..20).flat_map(|tick| (20..50).map(move |count| (tick, count)))
    {
        let mut query = Query::start(&mut cluster, FIRST, &plan, (SCHEMA.clone(), read_keys));
        let outcome = (0..).find_map(|tick| {
            if tick == start_tick {
                cluster.pause_node(NodeId(1), pause_tick_count * TICK_INTERVAL);
            }
            cluster.run_for(TICK_INTERVAL);
            query.advance_tick(&mut cluster)
        });
        let Some(QueryOutcome::Values(mut keys)) = outcome else { panic!("expected a result") };
        keys.sort_unstable();
        assert_eq!(keys, Vec::from_iter(0..80));
        retry_count += query.retry_count;
        cluster.pause_node(NodeId(1), Duration::ZERO);
    }
    assert!(retry_count > 100);
}

/// <https://github.com/ClickHouse/ClickHouse/issues/8488>
#[test]
fn a_delayed_replica_does_not_change_an_answer() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster
        .faults
        .broken_links
        .extend(cluster.list_nodes().into_iter().map(|node| (node, NodeId(4))));
    let mut token = Cut::default();
    for index in 0..20 {
        token = history.execute_write(&mut cluster, NodeId(index % 2), &token).unwrap().token;
        cluster.run_for(150 * MILLISECOND);
        for node in cluster.list_nodes() {
            let plan = choose_cut(&mut cluster, node);
            history.check_closure(&cluster, &plan.cut);
            assert!(history.check_rows(&cluster, &plan));
        }
    }
    history.check_convergence(&mut cluster);
}

#[test]
fn a_scan_at_any_node_returns_the_sessions_writes_although_a_replica_is_delayed() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.get_node(NodeId(4)).disk_delay = 47 * SECOND;
    let mut token = Cut::default();
    for node in cluster.list_nodes() {
        for writer in [FIRST, NodeId(2)] {
            token = history.execute_write(&mut cluster, writer, &token).unwrap().token;
        }
        let plan = cluster.get_view(node).unwrap().choose_cut(&token, 0);
        let mut query = Query::start(&mut cluster, node, &plan, (SCHEMA.clone(), read_keys));
        let outcome = (0..).find_map(|_| {
            cluster.run_for(TICK_INTERVAL);
            query.advance_tick(&mut cluster)
        });
        let Some(QueryOutcome::Values(mut keys)) = outcome else { panic!("expected a result") };
        keys.sort_unstable();
        assert_eq!(keys, Vec::from_iter(0..BASKET.0 * history.writes.len() as i64));
    }
    history.check_convergence(&mut cluster);
}

/// <https://github.com/scylladb/scylladb/issues/7976>
#[test]
fn a_backlog_does_not_delay_commits() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let (nodes, side) = (cluster.list_nodes(), cluster.list_region_nodes("r2"));
    cluster.partition_nodes(&side);
    history.run_writes(&mut cluster, &nodes, Shape(4, 2000), (SECOND / 2, 10 * SECOND));
    cluster.remove_faults();
    cluster.worker_delays.insert((Lane::Bulk, Role::Apply), SECOND);
    let first_index = history.writes.len();
    history.run_writes(&mut cluster, &nodes, BASKET, (100 * MILLISECOND, 5 * SECOND));
    history.check_convergence(&mut cluster);
    assert!(history.writes[first_index..].iter().all(|write| write.latency < 50 * MILLISECOND));
}

#[test]
fn a_conflict_is_exported_identically_after_columns_were_added_concurrently() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    create_table(&mut cluster, FIRST, "t", "id");
    cluster.partition_nodes(&[FIRST]);
    for (node, name) in [(FIRST, "a"), (NodeId(1), "b")] {
        let token = add_column(&mut cluster, node, name);
        cluster.run_for(5 * SECOND);
        let schema = get_catalog(&cluster, node).find_table("t").unwrap().schema.clone();
        let body =
            MutationBody::Operations(vec![Operation::Insert { row: vec![Value::Integer(7); 2] }]);
        commit_mutation(&mut cluster, node, (Mutation { schema, body }, token));
    }
    cluster.remove_faults();
    cluster.run_for(10 * SECOND);
    history.check_convergence(&mut cluster);
    assert_eq!(list_conflict_kinds(&mut cluster), [ConflictKind::DuplicateKey]);
}

/// Adds the column `name` to the table `t`, and returns the new token.
fn add_column(cluster: &mut Cluster, node: NodeId, name: &str) -> Cut {
    let catalog = get_catalog(cluster, node);
    let change = catalog
        .build_add_column_mutation(catalog.find_table("t").unwrap(), build_nullable_column(name));
    commit_mutation(cluster, node, change.unwrap())
}

#[test]
fn adding_a_column_costs_the_same_traffic_for_any_number_of_rows() {
    let [small_size, large_size] = [1000, 1_000_000].map(|row_count| {
        let (mut cluster, _) = start_cluster(3, 3);
        let nodes = cluster.list_nodes();
        let table = create_table(&mut cluster, FIRST, "t", "id");
        let token = insert_keys(&mut cluster, FIRST, table, 0..row_count);
        wait_until_visible(&mut cluster, &nodes, &token.vector, 10 * SECOND);
        cluster.run_for(5 * SECOND);
        cluster.traffic = Default::default();
        add_column(&mut cluster, FIRST, "added");
        cluster.run_for(60 * SECOND);
        let schema = get_catalog(&cluster, NodeId(2)).find_table("t").unwrap().schema.clone();
        let plan = choose_cut(&mut cluster, NodeId(2));
        assert_eq!(
            read_rows(&cluster, &plan, &schema, 7..8).unwrap()[&7],
            [Value::Integer(7), Value::Null]
        );
        cluster.traffic.byte_count
    });
    // The large table was loaded on the bulk origin, which is one more entry in every vector.
    assert!(
        large_size < 2 * small_size && large_size < 20_000,
        "{small_size} and {large_size} bytes"
    );
}

/// <https://github.com/scylladb/scylladb/issues/10966>
#[test]
fn an_update_through_a_slow_clock_wins_and_a_concurrent_one_is_a_conflict() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    for (node, hour_count) in [(0, 2), (1, 0), (2, 1)] {
        cluster.get_node(NodeId(node)).clock_offset = hour_count * HOUR;
    }
    let (_, token) = update_register(&mut cluster, &mut history, FIRST, &Cut::default());
    let (index, _) = update_register(&mut cluster, &mut history, NodeId(1), &token);
    history.check_convergence(&mut cluster);
    assert_eq!(read_register_writer(&mut cluster), Value::Integer(index as i64));
    assert_eq!(list_conflict_kinds(&mut cluster), []);
    update_register(&mut cluster, &mut history, NodeId(2), &token);
    history.check_convergence(&mut cluster);
    assert_eq!(list_conflict_kinds(&mut cluster), [ConflictKind::ConcurrentUpdate]);
}

/// <https://github.com/basho/riak_kv/issues/679>
#[test]
fn a_node_that_lost_its_disk_reuses_no_commit_id() {
    for is_empty in [true, false] {
        let (mut cluster, mut history) = start_cluster(3, 3);
        let old_disk = cluster.get_node(FIRST).disk.copy_durable_state();
        history.run_writes(&mut cluster, &[FIRST], BASKET, (100 * MILLISECOND, SECOND));
        cluster.replace_disk(FIRST, if is_empty { MemoryFileSystem::default() } else { old_disk });
        cluster.partition_nodes(&[FIRST]);
        cluster.start_node(FIRST);
        history.run_writes(&mut cluster, &[FIRST], BASKET, (100 * MILLISECOND, SECOND));
        history.check_convergence(&mut cluster);
        let cut = choose_cut(&mut cluster, FIRST).cut.vector;
        assert!(
            history.writes.iter().all(|write| cut.contains_commit(write.get_receipt().unwrap().id))
        );
    }
}

/// <https://github.com/basho/riak_kv/issues/1864>, <https://github.com/quickwit-oss/quickwit/pull/6653>
#[test]
fn a_hundred_restarts_leave_small_messages_and_nothing_to_reconcile() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    let mut token = Cut::default();
    for index in 0..100 {
        let node = NodeId(index % 3);
        match index % 25 {
            24 => cluster.replace_disk(node, MemoryFileSystem::default()),
            _ => cluster.crash_node(node),
        }
        cluster.start_node(node);
        token = update_register(&mut cluster, &mut history, node, &token).1;
        cluster.run_until("the node is ready", 10 * SECOND, Cluster::is_ready);
        cluster.run_for(SECOND / 2);
    }
    history.check_convergence(&mut cluster);
    cluster.run_for(30 * SECOND);
    assert!(std::mem::take(&mut cluster.traffic).fetched_delta_count > 0);
    cluster.run_for(60 * SECOND);
    assert!(cluster.traffic.max_message_size < 100 * 32, "expected under 32 bytes per boot");
    assert_eq!(cluster.traffic.fetched_delta_count, 0);
    let storage = &cluster.get_process(FIRST).unwrap().storage;
    for partition in &cluster.layout.partitions {
        let byte_count = storage.count_stored_bytes(partition.id);
        assert!(
            byte_count < 100 * 120,
            "expected under 120 bytes per commit, found {byte_count} in all"
        );
    }
}

/// <https://github.com/scylladb/scylladb/issues/11396>
#[test]
fn concurrent_creates_leave_one_name_a_conflict_and_all_rows() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    cluster.partition_nodes(&[FIRST]);

    for (node, key_name) in [(FIRST, "id"), (NodeId(1), "key")] {
        let table = create_table(&mut cluster, node, "t", key_name);
        insert_keys(&mut cluster, node, table, 7..8);
    }
    cluster.remove_faults();
    cluster.run_for(10 * SECOND);
    history.check_convergence(&mut cluster);
    assert_eq!(list_conflict_kinds(&mut cluster), [ConflictKind::DuplicateTable]);
    let (plan, catalog) = (choose_cut(&mut cluster, FIRST), get_catalog(&cluster, FIRST));
    let count_rows = |table: &std::sync::Arc<rumordb_storage::CatalogTable>| {
        read_rows(&cluster, &plan, &table.schema, 7..8).unwrap().len()
    };
    assert_eq!(catalog.list_tables().map(count_rows).collect::<Vec<_>>(), [1, 1]);
}
