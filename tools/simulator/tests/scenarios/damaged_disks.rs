//! Damaged files, full disks and failing logs.

use std::path::{Path, PathBuf};
use std::time::Duration;

use rumordb_filesystem::FileSystem;
use rumordb_replication::protocol::Request;
use rumordb_replication::testing::table::build_insertion;
use rumordb_simulator::cluster::Cluster;
use rumordb_simulator::history::{BASKET, History, Shape};
use rumordb_simulator::node::{Damage, Options};
use rumordb_types::{Commit, CommitId, Cut, Delta, NodeId, OriginId, PartitionId, SqlState};

use crate::support::*;

const DAY: Duration = Duration::from_secs(24 * 3600);

/// Returns a converged cluster whose rows are in segment files.
fn start_with_files(node_count: u16, scrub_interval: Duration) -> (Cluster, History) {
    let options = Options::with_small_files(scrub_interval);
    let mut cluster = Cluster::start_with_options(node_count, 1, 1, options);
    let mut history = History::default();
    history.run_writes(&mut cluster, &[FIRST], Shape(4, 200), (50 * MILLISECOND, 2 * SECOND));
    history.check_convergence(&mut cluster);
    cluster.run_for(40 * SECOND);
    (cluster, history)
}

fn find_segment(cluster: &mut Cluster, node: NodeId) -> PathBuf {
    let node = cluster.get_node(node);
    let paths = node.list_files("storage").into_iter();
    let segments = paths.filter(|path| path.extension().is_some_and(|name| name == "segment"));
    segments.max_by_key(|path| node.get_file_length(path)).unwrap()
}

fn damage_page(cluster: &mut Cluster, node: NodeId) -> PathBuf {
    let path = find_segment(cluster, node);
    let offset = cluster.get_node(node).get_file_length(&path) / 2;
    cluster.get_node(node).damage_file(&path, Damage::InvertByte(offset));
    path
}

fn count_damaged_directories(cluster: &Cluster, node: NodeId) -> usize {
    cluster.nodes[usize::from(node.0)].disk.list_directory(Path::new("damaged")).unwrap().len()
}

#[test]
fn a_node_with_a_damaged_manifest_or_segment_starts_and_recovers() {
    for (is_manifest, damage) in [
        (true, Damage::InvertByte(40)),
        (true, Damage::Remove),
        (false, Damage::Truncate(100)),
        (false, Damage::Remove),
    ] {
        let (mut cluster, mut history) = start_with_files(3, DAY);
        cluster.crash_node(FIRST);
        let path =
            if is_manifest { "storage/manifest".into() } else { find_segment(&mut cluster, FIRST) };
        cluster.get_node(FIRST).damage_file(&path, damage);
        history.check_convergence(&mut cluster);
        let kept_paths = cluster.get_node(FIRST).list_files("damaged/1/storage");
        let is_kept = kept_paths.contains(&Path::new("damaged/1").join(path));
        assert!(kept_paths.len() > 1 && is_kept != matches!(damage, Damage::Remove));
    }
}

#[test]
fn a_damaged_page_is_repaired_after_a_read_while_queries_use_other_replicas() {
    let (mut cluster, mut history) = start_with_files(3, DAY);
    let path = damage_page(&mut cluster, FIRST);
    for _ in 0..50 {
        let plan = choose_cut(&mut cluster, NodeId(1));
        assert!(history.check_rows(&cluster, &plan));
        history.run_writes(&mut cluster, &[FIRST], BASKET, (100 * MILLISECOND, 100 * MILLISECOND));
    }
    assert_eq!(count_damaged_directories(&cluster, FIRST), 1);
    assert!(cluster.get_node(FIRST).disk.open_file(&Path::new("damaged/1").join(path)).is_ok());
    cluster.get_node(FIRST).is_damaged = false;
    cluster.crash_node(FIRST);
    history.check_convergence(&mut cluster);
    assert_eq!(count_damaged_directories(&cluster, FIRST), 1);
}

#[test]
fn a_scrub_finds_a_damaged_page_that_nothing_reads() {
    let (mut cluster, mut history) = start_with_files(3, 30 * SECOND);
    damage_page(&mut cluster, FIRST);
    cluster.run_for(35 * SECOND);
    let counts = [0, 1, 2].map(|index| count_damaged_directories(&cluster, NodeId(index)));
    assert_eq!(counts, [1, 0, 0]);
    history.check_convergence(&mut cluster);
}

#[test]
fn convergence_includes_the_repair_of_a_commit_index_that_is_cached() {
    let (mut cluster, mut history) = start_with_files(3, 30 * SECOND);
    // This loads the commit indexes into the cache.
    history.check_convergence(&mut cluster);
    let path = find_segment(&mut cluster, FIRST);
    let offset = cluster.get_node(FIRST).get_file_length(&path) - 1;
    cluster.get_node(FIRST).damage_file(&path, Damage::InvertByte(offset));
    history.check_convergence(&mut cluster);
    assert_eq!(count_damaged_directories(&cluster, FIRST), 1);
}

#[test]
fn background_verification_finds_a_damaged_page_long_before_the_scrub() {
    for (is_restarted, timeout) in [(true, 20 * SECOND), (false, 100 * SECOND)] {
        let (mut cluster, mut history) = start_with_files(3, DAY);
        damage_page(&mut cluster, FIRST);
        if is_restarted {
            cluster.crash_node(FIRST);
            cluster.start_node(FIRST);
        }
        cluster.run_until("the replica is set aside", timeout, |cluster| {
            count_damaged_directories(cluster, FIRST) == 1
        });
        history.check_convergence(&mut cluster);
    }
}

#[test]
fn a_replica_that_was_damaged_before_a_boot_reports_no_digest() {
    let (mut cluster, _) = start_with_files(3, DAY);
    let count_digests = |cluster: &Cluster| {
        let storage = &cluster.get_process(FIRST).unwrap().storage;
        (0..3).filter(|&index| storage.summarize_replica(PartitionId(index)).is_ok()).count()
    };
    assert_eq!(count_digests(&cluster), 3);
    cluster.crash_node(FIRST);
    damage_page(&mut cluster, FIRST);
    cluster.start_node(FIRST);
    assert_eq!(count_digests(&cluster), 2);
}

#[test]
fn a_replica_that_was_just_quarantined_reports_no_digest() {
    let (cluster, _) = start_with_files(3, DAY);
    let storage = &cluster.get_process(FIRST).unwrap().storage;
    storage.quarantine_replica(PartitionId(0)).unwrap();
    let error = storage.summarize_replica(PartitionId(0)).unwrap_err();
    assert_eq!(error.state, SqlState::DATA_CORRUPTED);
}

#[test]
fn a_scrub_replaces_the_replica_whose_digest_differs_from_both_others() {
    let (mut cluster, mut history) = start_with_files(3, 30 * SECOND);
    cluster.partition_nodes(&[FIRST]);
    let CommitId { origin, sequence } =
        history.execute_write(&mut cluster, NodeId(1), &Cut::default()).unwrap().id;
    let delta = build_wrong_delta(origin, sequence);
    cluster.get_process(FIRST).unwrap().storage.apply_deltas(vec![delta]).unwrap();
    cluster.remove_faults();
    cluster.run_for(70 * SECOND);
    let counts = [0, 1, 2].map(|index| count_damaged_directories(&cluster, NodeId(index)));
    assert_eq!(counts, [1, 0, 0]);
    history.check_convergence(&mut cluster);
}

/// Returns a delta that gives commit `sequence` of `origin` a row that it does not have.
fn build_wrong_delta(origin: OriginId, sequence: u64) -> Delta {
    let commit = Commit {
        id: CommitId { origin, sequence },
        timestamp: Default::default(),
        dependencies: Default::default(),
        mutations: vec![build_insertion([-1], 10)],
    };
    Delta { partition: PartitionId(0), origin, from: 0, to: sequence, commits: vec![commit] }
}

#[test]
fn a_damaged_replica_stays_until_a_peer_shows_an_intact_copy() {
    let (mut cluster, mut history) = start_with_files(3, 30 * SECOND);
    cluster.crash_node(NodeId(2));
    for node in [FIRST, NodeId(1)] {
        for path in cluster.get_node(node).list_files("storage") {
            if path.extension().is_some_and(|name| name == "segment") {
                cluster.get_node(node).damage_file(&path, Damage::InvertByte(0));
            }
        }
    }
    cluster.run_for(90 * SECOND);
    assert_eq!([FIRST, NodeId(1)].map(|node| count_damaged_directories(&cluster, node)), [0, 0]);
    history.check_convergence(&mut cluster);
}

/// The damaged replica can apply no delta, so its cut stays before the `DROP`.
#[test]
fn a_damaged_replica_is_replaced_although_its_peer_has_discarded_a_dropped_table() {
    let (mut cluster, mut history) = start_with_files(2, 30 * SECOND);
    let (schema, token) = create_table(&mut cluster, NodeId(1), "dropped", "id");
    let token = insert_keys(&mut cluster, NodeId(1), (schema, token), 0..20);
    cluster.run_for(5 * SECOND);
    cluster.partition_nodes(&[FIRST]);
    cluster.crash_node(FIRST);
    let path = find_segment(&mut cluster, FIRST);
    for offset in (0..cluster.get_node(FIRST).get_file_length(&path) - 1000).step_by(16) {
        cluster.get_node(FIRST).damage_file(&path, Damage::InvertByte(offset));
    }
    cluster.start_node(FIRST);
    let mut token = commit_mutation(&mut cluster, NodeId(1), (build_insertion(0..160, 200), token));
    let catalog = get_catalog(&cluster, NodeId(1));
    let (deletion, creation) = catalog.build_drop_mutation(catalog.find_table("dropped").unwrap());
    token.join(&creation);
    commit_mutation(&mut cluster, NodeId(1), (deletion, token));
    history.execute_write(&mut cluster, NodeId(1), &Cut::default()).unwrap();
    cluster.run_for(120 * SECOND);
    assert_eq!(count_damaged_directories(&cluster, FIRST), 0);
    history.check_convergence(&mut cluster);
}

#[test]
fn a_mirror_pushes_what_a_damaged_log_cannot_supply() {
    let (mut cluster, mut history) = start_cluster(3, 1);
    history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    cluster.run_for(50 * MILLISECOND);
    history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    let path = cluster.get_node(FIRST).list_files("log/live").pop().unwrap();
    let contents = cluster.get_node(FIRST).disk.read_file(&path).unwrap();
    let offset = contents.iter().rposition(|&byte| byte != 0).unwrap();
    cluster.get_node(FIRST).damage_file(&path, Damage::InvertByte(offset as u64));
    history.check_convergence(&mut cluster);
}

#[test]
fn a_full_disk_refuses_writes_and_recovers_when_space_returns() {
    let (mut cluster, mut history) = start_with_files(3, DAY);
    cluster.get_node(FIRST).disk.set_full(true);
    let nodes = cluster.list_nodes();
    history.run_writes(&mut cluster, &nodes, Shape(4, 1000), (200 * MILLISECOND, 20 * SECOND));
    let error = history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap_err();
    assert_eq!(error.state, SqlState::DISK_FULL);
    let vector =
        history.execute_write(&mut cluster, NodeId(1), &Cut::default()).unwrap().token.vector;
    let request = Request::WaitUntilVisible { vector, timeout: 5 * SECOND };
    cluster.execute_request(NodeId(1), request).unwrap();
    for node in nodes {
        let plan = choose_cut(&mut cluster, node);
        assert!(history.check_rows(&cluster, &plan));
    }
    cluster.remove_faults();
    cluster.run_for(SECOND);
    history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
    history.check_convergence(&mut cluster);
}

#[test]
fn a_frontier_that_is_not_durable_is_not_visible() {
    let (mut cluster, mut history) = start_cluster(3, 1);
    history.check_convergence(&mut cluster);
    cluster.get_node(FIRST).disk.set_sync_failing(true);
    history.run_writes(&mut cluster, &[NodeId(1)], BASKET, (100 * MILLISECOND, 30 * SECOND));
    let plan = choose_cut(&mut cluster, FIRST);
    assert!(plan.notices.iter().any(|notice| notice.contains("n0 cannot write its disk")));
    assert!(cluster.get_node(FIRST).list_files("log/live").len() <= 2, "failures leave no files");
    cluster.crash_node(FIRST);
    cluster.start_node(FIRST);
    assert!(choose_cut(&mut cluster, FIRST).cut.vector.covers(&plan.cut.vector));
    history.check_convergence(&mut cluster);
    assert!(choose_cut(&mut cluster, FIRST).notices.is_empty());
}

/// Returns a stopped cluster in which the storage logs have the only copies of 40 commits.
fn stop_with_storage_logs(seed: u64) -> (Cluster, History) {
    let mut options = Options::default();
    options.storage.checkpoint_byte_count = 1 << 30;
    let mut cluster = Cluster::start_with_options(3, 1, seed, options);
    let mut history = History::default();
    history.run_writes(&mut cluster, &[FIRST], BASKET, (50 * MILLISECOND, 2 * SECOND));
    cluster.run_for(3 * SECOND);
    history.collect_outcomes(&mut cluster);
    cluster.list_nodes().into_iter().for_each(|node| cluster.kill_process(node));
    (cluster, history)
}

#[test]
fn replicas_combine_the_intact_records_of_their_damaged_logs() {
    for seed in 0..12 {
        let (mut cluster, mut history) = stop_with_storage_logs(seed);
        for (node, percentage) in cluster.list_nodes().into_iter().zip([20, 45, 70]) {
            let mut paths = cluster.get_node(node).list_files("storage").into_iter();
            let path = paths.rfind(|path| path.extension() == Some("log".as_ref())).unwrap();
            let offset = cluster.get_node(node).get_file_length(&path) * percentage / 100;
            // The longer runs of bytes include headers.
            for offset in offset..=offset + seed * seed * 4 {
                cluster.get_node(node).damage_file(&path, Damage::InvertByte(offset));
            }
        }
        if seed % 2 == 1 {
            cluster.remove_faults();
            cluster.list_nodes().into_iter().for_each(|node| cluster.crash_node(node));
        }
        history.check_convergence(&mut cluster);
        assert!(cluster.seals.is_empty());
        assert_eq!(count_damaged_directories(&cluster, FIRST), 1);
    }
}

#[test]
fn the_loss_of_all_commit_logs_voids_no_replicated_commit() {
    let (mut cluster, mut history) = stop_with_storage_logs(1);
    for node in cluster.list_nodes() {
        for path in cluster.get_node(node).list_files("log/live") {
            cluster.get_node(node).damage_file(&path, Damage::Remove);
        }
    }
    history.check_convergence(&mut cluster);
    cluster.run_for(60 * SECOND);
    assert!(cluster.seals.is_empty());
}

/// The nodes stop 300 ms after the last commit, which is within the interval of the durable copies of checkpoints.
#[test]
fn the_loss_of_all_commit_logs_voids_no_commit_that_was_just_published() {
    for seed in 0..4 {
        let (mut cluster, mut history) = (Cluster::start(3, 1, seed), History::default());
        cluster.run_for(3 * SECOND);
        for _ in 0..3 {
            history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
            cluster.run_for(300 * MILLISECOND);
        }
        for node in cluster.list_nodes() {
            cluster.kill_process(node);
            for path in cluster.get_node(node).list_files("log/live") {
                cluster.get_node(node).damage_file(&path, Damage::Remove);
            }
        }
        history.check_convergence(&mut cluster);
        cluster.run_for(60 * SECOND);
        assert!(cluster.seals.is_empty());
    }
}

/// Each node has its damage at another offset. A segment here has one page for each column, so one copy stays intact.
#[test]
fn damage_to_each_kind_of_file_on_each_subset_of_the_replicas_loses_no_commit() {
    let kinds = [
        ("storage", "manifest"),
        ("storage", "ecc"),
        ("storage", ".log"),
        ("storage", ".segment"),
        ("log/live", ".log"),
        ("", "checkpoint"),
        ("", "last_checkpoint"),
        ("", "clock"),
    ];
    for (directory, suffix) in kinds {
        for subset in 1..8 - u64::from(suffix == ".segment") {
            let (mut cluster, mut history) = start_with_files(3, 20 * SECOND);
            for _ in 0..3 {
                history.execute_write(&mut cluster, FIRST, &Cut::default()).unwrap();
                cluster.run_for(400 * MILLISECOND);
            }
            cluster.run_for(2 * SECOND);
            cluster.list_nodes().into_iter().for_each(|node| cluster.kill_process(node));
            for index in (0..3).filter(|index| subset >> index & 1 == 1) {
                let node = cluster.get_node(NodeId(index));
                let names = node.disk.list_directory(Path::new(directory)).unwrap().into_iter();
                let names = names.filter(|name| {
                    name == suffix || (suffix.starts_with('.') && name.ends_with(suffix))
                });
                let paths = names.map(|name| Path::new(directory).join(name));
                let path = paths.max_by_key(|path| node.get_file_length(path)).expect(suffix);
                let offset = node.get_file_length(&path) * (1 + 2 * u64::from(index)) / 8;
                node.damage_file(&path, Damage::InvertByte(offset));
            }
            println!("damaging {directory}/*{suffix} of the nodes {subset:03b}");
            history.check_convergence(&mut cluster);
            assert!(cluster.seals.is_empty());
        }
    }
}
