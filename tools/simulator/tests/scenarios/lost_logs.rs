//! Disks that are destroyed with the only copy of a commit.

use std::path::PathBuf;

use rumordb_filesystem::{FileSystem, MemoryFileSystem};
use rumordb_replication::protocol::Lane;
use rumordb_replication::worker::Role;
use rumordb_simulator::cluster::Cluster;
use rumordb_simulator::history::{BASKET, History, LOAD, Shape, check_exports, get_client};
use rumordb_simulator::node::Damage;
use rumordb_simulator::tables::build_definition;
use rumordb_storage::ConflictKind;
use rumordb_types::{Cut, Delta, NodeId, SqlState, Value};

use crate::support::*;

/// With 6 nodes in 3 regions, nodes 0 to 2 are one replica set and nodes 3 to 5 the other.
const FIRST_SET: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const SECOND_SET_NODE: NodeId = NodeId(4);

/// Isolates `FIRST`, runs `write` there, and lets it reach only its own replica set.
fn push_partially<T>(cluster: &mut Cluster, write: impl FnOnce(&mut Cluster) -> T) -> T {
    cluster.partition_nodes(&[FIRST]);
    let result = write(cluster);
    cluster.remove_faults();
    cluster.partition_nodes(&FIRST_SET);
    cluster.run_for(10 * SECOND);
    result
}

fn erase_disk(cluster: &mut Cluster, node: NodeId) {
    cluster.replace_disk(node, MemoryFileSystem::default());
}

fn count_lost_rows(cluster: &mut Cluster) -> usize {
    let cut = choose_cut(cluster, FIRST).cut.vector;
    let conflicts = cluster.layout.partitions.iter().flat_map(|partition| {
        let storage = &cluster.get_process(partition.replicas[0]).unwrap().storage;
        storage.read_conflicts(partition.id, &cut).unwrap()
    });
    conflicts.filter(|conflict| conflict.kind == ConflictKind::LostCommit).count()
}

#[test]
fn a_lost_log_does_not_block_its_dependents_or_show_a_part_of_a_commit() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let valid = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    history.check_convergence(&mut cluster);
    let lost = push_partially(&mut cluster, |cluster| {
        history.run_writes(cluster, &[FIRST], BASKET, (100 * MILLISECOND, SECOND));
        history.execute_write(cluster, FIRST, &valid.token).unwrap()
    });
    let dependent = history.execute_write(&mut cluster, SECOND_SET_NODE, &lost.token).unwrap();
    erase_disk(&mut cluster, FIRST);
    history.check_convergence(&mut cluster);
    assert_eq!(Vec::from_iter(cluster.seals.iter()), [(valid.id.origin, valid.id.sequence)]);
    assert!(choose_cut(&mut cluster, FIRST).cut.vector.contains_commit(dependent.id));
    assert!((1..44).contains(&count_lost_rows(&mut cluster)), "44 rows were lost, some entirely");

    // The loss is reported to the next query, also if a write comes first.
    let mut token = history.execute_write(&mut cluster, NodeId(1), &lost.token).unwrap().token;
    let view = cluster.get_view(NodeId(1)).unwrap();
    assert_eq!(view.check_token(&mut token).unwrap_err().state, SqlState::DATA_UNAVAILABLE);
    assert_eq!(view.check_token(&mut token), Ok(()));
    cluster.list_nodes().into_iter().for_each(|node| cluster.crash_node(node));
    history.check_convergence(&mut cluster);
    assert!(count_lost_rows(&mut cluster) > 0);
}

#[test]
fn a_commit_that_reached_no_other_node_does_not_block_its_dependents() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    cluster.partition_nodes(&[FIRST]);
    let lost = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    history.execute_write(&mut cluster, NodeId(1), &lost.token).unwrap();
    let old_disk = cluster.get_node(FIRST).disk.copy_durable_state();
    erase_disk(&mut cluster, FIRST);
    history.check_convergence(&mut cluster);
    assert!(cluster.seals.is_void(lost.id));

    // The commit applies when its disk returns after all.
    cluster.replace_disk(FIRST, old_disk);
    cluster.start_node(FIRST);
    cluster.run_for(10 * SECOND);
    history.check_convergence(&mut cluster);
    assert!(choose_cut(&mut cluster, FIRST).cut.vector.contains_commit(lost.id));
    assert_eq!(count_lost_rows(&mut cluster), 0);
}

/// Nothing depends on the commit and no replica has it, so only its own node waits for it.
#[test]
fn a_notice_ends_if_a_mirror_reports_an_unacknowledged_commit_and_then_loses_it() {
    let (mut cluster, mut history) = start_with_near_mirrors(6);
    let mirror = NodeId(3);
    let valid = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().id;
    history.check_convergence(&mut cluster);
    cluster.get_node(FIRST).disk_delay = SECOND;
    history.start_write(&mut cluster, FIRST, &Cut::default(), BASKET);
    cluster.run_for(5 * MILLISECOND);
    cluster.get_node(mirror).disk_delay = SECOND;
    cluster.crash_node(FIRST);
    cluster.start_node(FIRST);
    cluster.run_for(200 * MILLISECOND);
    erase_disk(&mut cluster, mirror);
    // The survey that the mirror has caused ends without a result while a node is down.
    cluster.run_for(15 * SECOND);
    history.check_convergence(&mut cluster);
    cluster.run_for(60 * SECOND);
    for node in cluster.list_nodes() {
        assert_eq!(choose_cut(&mut cluster, node).notices, [""; 0]);
    }
    assert_eq!(Vec::from_iter(cluster.seals.iter()), [(valid.origin, valid.sequence)]);
}

/// No other node knows of the commit after the gap, so only its own node waits for its publication.
#[test]
fn a_notice_ends_if_a_damaged_frame_leaves_a_gap_in_an_unmirrored_log() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let valid = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().id;
    history.check_convergence(&mut cluster);
    cluster.partition_nodes(&[FIRST]);
    cluster.run_for(10 * SECOND);
    // The delay keeps both commits out of the replicas of `FIRST`.
    cluster.worker_delays.insert((Lane::Live, Role::Read), 60 * SECOND);
    history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    let path = cluster.get_node(FIRST).list_files("log/live").pop().unwrap();
    let contents = cluster.get_node(FIRST).disk.read_file(&path).unwrap();
    let offset = contents.iter().rposition(|&byte| byte != 0).unwrap();
    let after_gap = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().id;
    assert_eq!((after_gap.origin, after_gap.sequence), (valid.origin, valid.sequence + 2));
    let disk = cluster.get_node(FIRST).disk.copy_durable_state();
    cluster.replace_disk(FIRST, disk);
    cluster.get_node(FIRST).damage_file(&path, Damage::InvertByte(offset as u64));
    for copy in cluster.get_node(FIRST).list_files("log/bulk") {
        cluster.get_node(FIRST).disk.remove_file(&copy).unwrap();
    }
    cluster.worker_delays.clear();
    cluster.remove_faults();
    cluster.run_for(60 * SECOND);
    for node in cluster.list_nodes() {
        assert_eq!(choose_cut(&mut cluster, node).notices, [""; 0]);
    }
    history.check_convergence(&mut cluster);
    assert_eq!(Vec::from_iter(cluster.seals.iter()), [(valid.origin, valid.sequence)]);
}

#[test]
fn a_damaged_frame_of_an_unmirrored_log_loses_no_commit() {
    for (shape, directory) in [(BASKET, "log/live"), (LOAD, "log/bulk")] {
        for is_restarted in [false, true] {
            let (mut cluster, mut history) = start_cluster(6, 3);
            cluster.partition_nodes(&[FIRST]);
            cluster.run_for(10 * SECOND);
            history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
            history.run_writes(&mut cluster, &[FIRST], shape, (SECOND, 3 * SECOND));
            cluster.run_for(SECOND);
            // The origin and the last sequence follow the first 16 bytes of the header of a frame.
            let first = history.list_receipts().nth(1).unwrap().id;
            let header = [first.origin.0, first.sequence].map(u64::to_le_bytes).concat();
            let node = cluster.get_node(FIRST);
            let find_frame = |path: PathBuf| {
                let contents = node.disk.read_file(&path).unwrap();
                Some((path, contents.windows(header.len()).position(|bytes| bytes == header)?))
            };
            let (path, offset) =
                node.list_files(directory).into_iter().find_map(find_frame).unwrap();
            node.damage_file(&path, Damage::InvertByte((offset + header.len()) as u64));
            if is_restarted {
                cluster.crash_node(FIRST);
            }
            history.check_convergence(&mut cluster);
            assert!(cluster.seals.is_empty());
        }
    }
}

#[test]
fn an_origin_is_not_sealed_while_a_node_is_down() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let mirror = NodeId(3);
    cluster.partition_nodes(&[FIRST, mirror]);
    cluster.run_for(3 * SECOND);
    let receipt = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    erase_disk(&mut cluster, FIRST);
    cluster.remove_faults();
    cluster.crash_node(mirror);
    history.execute_write(&mut cluster, NodeId(1), &receipt.token).unwrap();
    cluster.run_for(60 * SECOND);
    history.check_convergence(&mut cluster);
    assert!(cluster.seals.is_empty());
}

#[test]
fn an_origin_is_not_sealed_while_a_slow_mirror_has_its_next_commit() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    cluster.worker_delays.insert((Lane::Live, Role::Read), 8 * SECOND);
    let receipt = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    erase_disk(&mut cluster, FIRST);
    history.execute_write(&mut cluster, NodeId(1), &receipt.token).unwrap();
    history.check_convergence(&mut cluster);
    assert!(cluster.seals.is_empty());
}

#[test]
fn a_mirrored_commit_survives_the_loss_of_earlier_unmirrored_ones() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let lost = push_partially(&mut cluster, |cluster| {
        // This backlog is too large to be sent to a mirror.
        history.run_writes(cluster, &[FIRST], Shape(4, 250_000), (100 * MILLISECOND, SECOND));
        history.execute_write(cluster, FIRST, &Cut::default()).unwrap()
    });
    let mirrored = history.execute_write(&mut cluster, FIRST, &lost.token).unwrap();
    erase_disk(&mut cluster, FIRST);
    history.check_convergence(&mut cluster);
    assert!(cluster.seals.is_void(lost.id));
    assert!(choose_cut(&mut cluster, FIRST).cut.vector.contains_commit(mirrored.id));
}

#[test]
fn a_mirrored_commit_survives_after_any_number_of_isolations_without_a_release() {
    let (mut cluster, mut history) = start_cluster(9, 3);
    let (region, mut mirrored) = (cluster.list_region_nodes("r0"), Vec::new());
    for _ in 0..12 {
        cluster.partition_nodes(&[FIRST]);
        history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
        cluster.remove_faults();
        cluster.partition_nodes(&region[..2]);
        cluster.run_for(3 * SECOND);
        mirrored.push(history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().id);
    }
    erase_disk(&mut cluster, FIRST);
    history.check_convergence(&mut cluster);
    let cut = choose_cut(&mut cluster, FIRST).cut.vector;
    assert!(mirrored.iter().all(|&commit| cut.contains_commit(commit)));
}

#[test]
fn losing_all_replicas_of_a_partition_voids_nothing() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    history.run_writes(&mut cluster, &[FIRST], BASKET, (100 * MILLISECOND, SECOND));
    history.check_convergence(&mut cluster);
    cluster.run_for(SECOND);
    FIRST_SET.into_iter().for_each(|node| erase_disk(&mut cluster, node));
    cluster.remove_faults();
    cluster.run_for(90 * SECOND);
    assert!(cluster.seals.is_empty());
    assert!(!cluster.get_view(FIRST).unwrap().is_ready());
}

#[test]
fn void_ddl_that_a_replica_holds_does_not_apply() {
    let (mut cluster, mut history) = start_cluster(6, 3);

    let creation =
        get_catalog(&cluster, FIRST).build_create_mutation(build_definition("old", "id"));
    let token = commit_mutation(&mut cluster, FIRST, creation.unwrap());
    let nodes = cluster.list_nodes();
    wait_until_visible(&mut cluster, &nodes, &token.vector, SECOND);
    push_partially(&mut cluster, |cluster| {
        let catalog = get_catalog(cluster, FIRST);
        commit_mutation(
            cluster,
            FIRST,
            catalog.build_drop_mutation(catalog.find_table("old").unwrap()),
        );
        let creation = catalog.build_create_mutation(build_definition("new", "id"));
        commit_mutation(cluster, FIRST, creation.unwrap());
    });
    erase_disk(&mut cluster, FIRST);
    history.check_convergence(&mut cluster);
    cluster.run_for(2 * SECOND);
    assert!(!cluster.seals.is_empty());
    for node in nodes {
        let cut = choose_cut(&mut cluster, node).cut.vector;
        let at_cut = cluster.get_process(node).unwrap().storage.read_catalog(&cut).unwrap();
        for catalog in [at_cut, get_catalog(&cluster, node)] {
            assert!(catalog.find_table("new").is_none());
            assert!(cut.covers(&catalog.find_table("old").unwrap().creation.vector));
        }
    }
}

#[test]
fn replicas_keep_the_rows_of_a_void_truncation() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let table = create_table(&mut cluster, SECOND_SET_NODE, "t", "id");
    let token = insert_keys(&mut cluster, NodeId(1), table.clone(), 0..20);
    cluster.run_for(SECOND);
    let catalog = get_catalog(&cluster, FIRST);
    let (truncation, _) = catalog.build_truncate_mutation(catalog.find_table("t").unwrap());
    push_partially(&mut cluster, |cluster| commit_mutation(cluster, FIRST, (truncation, token)));
    erase_disk(&mut cluster, FIRST);
    history.check_convergence(&mut cluster);
    cluster.run_for(150 * SECOND);
    assert_eq!(get_catalog(&cluster, FIRST).find_table("t").unwrap().schema.id, table.0.id);
    let cut = choose_cut(&mut cluster, FIRST).cut.vector;
    let keys: Vec<_> = (0..20).map(|key| vec![Value::Integer(key)]).collect();
    let mut row_count = 0;
    for partition in &cluster.layout.partitions {
        for &node in &partition.replicas {
            let storage = &cluster.get_process(node).unwrap().storage;
            let rows = storage.read_rows(partition.id, &table.0, &keys, &cut).unwrap();
            row_count += rows.into_iter().flatten().count();
        }
    }
    assert_eq!(row_count, 3 * 20);
}

/// Void commits are in no frontier, so only the comparison of idle replicas spreads them.
#[test]
fn a_void_commit_on_one_replica_reaches_the_others_in_two_comparisons() {
    let (mut cluster, mut history) = start_cluster(9, 3);
    cluster.partition_nodes(&[FIRST]);
    let lost = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    history.execute_write(&mut cluster, NodeId(1), &lost.token).unwrap();
    erase_disk(&mut cluster, FIRST);
    history.check_convergence(&mut cluster);
    let layout = cluster.layout.clone();
    for partition in &layout.partitions {
        let delta = Delta {
            partition: partition.id,
            origin: lost.id.origin,
            from: 0,
            to: 1,
            commits: Vec::new(),
        };
        cluster
            .get_process(partition.replicas[0])
            .unwrap()
            .storage
            .apply_deltas(vec![delta])
            .unwrap();
    }
    cluster.run_for(31 * SECOND);
    assert!(layout.partitions.iter().all(|partition| check_exports(
        &cluster,
        partition,
        &lost.token.vector
    )));
}

/// A dependent of the lost commit makes the writer take an inventory, in which one partition is empty.
#[test]
fn a_lost_log_and_a_lost_partition_void_no_replicated_commit() {
    let (mut cluster, mut history) = start_cluster(9, 3);
    let replicated = history.execute_write(&mut cluster, SECOND_SET_NODE, &Cut::default()).unwrap();
    history.check_convergence(&mut cluster);
    cluster.partition_nodes(&[SECOND_SET_NODE]);
    let lost = history.execute_write(&mut cluster, SECOND_SET_NODE, &replicated.token).unwrap();
    history.execute_write(&mut cluster, NodeId(6), &lost.token).unwrap();
    FIRST_SET.into_iter().chain([SECOND_SET_NODE]).for_each(|node| erase_disk(&mut cluster, node));
    cluster.remove_faults();
    cluster.run_for(90 * SECOND);
    assert!(!cluster.seals.is_void(replicated.id));
}

#[test]
fn replicas_converge_if_a_valid_drop_has_seen_fewer_rows_than_a_void_one() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    let table = create_table(&mut cluster, SECOND_SET_NODE, "t", "id");
    let token = insert_keys(&mut cluster, NodeId(1), table, 0..20);
    cluster.run_for(SECOND);
    let catalog = get_catalog(&cluster, FIRST);
    let (deletion, creation) = catalog.build_drop_mutation(catalog.find_table("t").unwrap());
    push_partially(&mut cluster, |cluster| {
        commit_mutation(cluster, FIRST, (deletion.clone(), token))
    });
    commit_mutation(&mut cluster, SECOND_SET_NODE, (deletion, creation));
    erase_disk(&mut cluster, FIRST);
    cluster.remove_faults();
    cluster.run_for(90 * SECOND);
    history.check_convergence(&mut cluster);
    assert!(!cluster.seals.is_empty());
}

/// At some moments of the heal, the earlier commit is replicated before any mirror answers.
#[test]
fn a_mirrored_commit_follows_no_commit_with_one_copy_in_its_origin() {
    let (mut cluster, mut history) = start_cluster(2, 1);
    for step in 0..60 {
        cluster.partition_nodes(&[FIRST]);
        let unmirrored = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().id;
        cluster.run_for(step * 50 * MILLISECOND);
        cluster.remove_faults();
        cluster.run_for(5 * SECOND);
        let mirrored = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap().id;
        assert!(
            [unmirrored, mirrored].iter().all(|&id| cluster.mirrored_commits.contains_commit(id))
        );
        history.check_durable_copies(&cluster, &[]);
    }
}

/// Starts a commit at `FIRST`, which is isolated, and connects a mirror while the commit is being
/// written. Erases the disk at the acknowledgement, and expects the commit to survive.
fn check_commit_at_end_of_isolation(cluster: &mut Cluster, history: &mut History) {
    cluster.get_node(FIRST).disk_delay = 5 * SECOND;
    let index = history.start_write(cluster, FIRST, &Cut::default(), BASKET);
    cluster.run_for(SECOND);
    cluster.faults.broken_links.clear();
    cluster.partition_nodes(&[FIRST, NodeId(1)]);
    let receipt = history.wait_for_outcome(cluster, index).unwrap();
    erase_disk(cluster, FIRST);
    history.execute_write(cluster, SECOND_SET_NODE, &receipt.token).unwrap();
    history.check_convergence(cluster);
    assert!(choose_cut(cluster, FIRST).cut.vector.contains_commit(receipt.id));
}

#[test]
fn a_commit_that_is_in_progress_at_the_end_of_an_isolation_survives_its_disk() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.partition_nodes(&[FIRST]);
    history.run_writes(&mut cluster, &[FIRST], BASKET, (100 * MILLISECOND, 5 * SECOND));
    check_commit_at_end_of_isolation(&mut cluster, &mut history);
}

#[test]
fn a_commit_that_follows_a_failed_write_of_the_log_survives_its_disk() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.partition_nodes(&[FIRST]);
    cluster.get_node(FIRST).disk.set_sync_failing(true);
    history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap_err();
    cluster.get_node(FIRST).remove_disk_faults();
    cluster.run_for(5 * SECOND);
    check_commit_at_end_of_isolation(&mut cluster, &mut history);
}

#[test]
fn a_mirror_does_not_confirm_a_batch_whose_predecessor_has_no_second_copy() {
    let (mut cluster, mut history) = start_cluster(6, 3);
    cluster.partition_nodes(&[FIRST]);
    history.start_write(&mut cluster, FIRST, &Cut::default(), BASKET);
    cluster.run_for(100 * MILLISECOND);
    cluster.remove_faults();
    let index = history.start_write(&mut cluster, FIRST, &Cut::default(), BASKET);
    cluster.run_for(50 * MILLISECOND);
    cluster.partition_nodes(&[FIRST]);
    let receipt = history.wait_for_outcome(&mut cluster, index).unwrap();
    erase_disk(&mut cluster, FIRST);
    history.execute_write(&mut cluster, SECOND_SET_NODE, &receipt.token).unwrap();
    history.check_convergence(&mut cluster);
    assert!(!cluster.mirrored_commits.contains_commit(receipt.id));
}

#[test]
fn a_token_keeps_a_commit_that_becomes_void_during_a_write() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    let writer = NodeId(1);
    cluster.partition_nodes(&[FIRST]);
    let lost = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    erase_disk(&mut cluster, FIRST);
    cluster.remove_faults();
    cluster.start_node(FIRST);
    // Slow mirrors keep a write in progress at all times.
    for mirror in [FIRST, NodeId(2)] {
        cluster.get_node(mirror).disk_delay = 80 * MILLISECOND;
    }
    let mut token = lost.token;
    while !cluster.get_view(writer).unwrap().get_seals().is_void(lost.id) {
        assert!(cluster.now < 60 * SECOND, "the origin is not sealed");
        token = history.execute_write(&mut cluster, writer, &token).unwrap().token;
    }
    let view = cluster.get_view(writer).unwrap();
    assert_eq!(view.check_token(&mut token).unwrap_err().state, SqlState::DATA_UNAVAILABLE);
    history.check_convergence(&mut cluster);
}

/// Queries use the durable frontier, in which the dependency is not yet void.
#[test]
fn a_clients_token_keeps_a_void_commit_until_the_seal_is_durable() {
    let (mut cluster, mut history) = start_cluster(3, 3);
    let writer = NodeId(1);
    cluster.partition_nodes(&[FIRST]);
    let lost = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    history.execute_write(&mut cluster, writer, &lost.token).unwrap();
    erase_disk(&mut cluster, FIRST);
    cluster.remove_faults();
    cluster.get_node(writer).disk_delay = 700 * MILLISECOND;
    cluster.start_node(FIRST);
    while !cluster.get_view(writer).unwrap().get_seals().is_void(lost.id) {
        let clients = cluster.get_process(writer).unwrap().protocol.get_client_table();
        assert!(clients.get_token(get_client(writer)).vector.contains_commit(lost.id));
        assert!(cluster.now < 60 * SECOND, "the origin is not sealed");
        // These commits make the writer store checkpoints and truncate its log.
        history.start_write(&mut cluster, NodeId(2), &Cut::default(), BASKET);
        cluster.run_for(20 * MILLISECOND);
    }
    history.check_convergence(&mut cluster);
}
