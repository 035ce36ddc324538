//! Checks cuts, and what the replicas return at them, against the history.

use std::collections::{BTreeMap, BTreeSet};

use rumordb_replication::testing::table::{SCHEMA, find_partition};
use rumordb_replication::{CommitReceipt, ReadPlan};
use rumordb_types::{Cut, NodeId, PartitionId, SqlState, TableSchema, Value};

use super::{History, Write};
use crate::cluster::Cluster;
use crate::node::Process;
use crate::tables::{REGISTER_COUNT, REGISTER_SCHEMA};

impl History {
    /// Checks that `cut` holds the valid dependencies of every acknowledged commit in it.
    pub fn check_closure(&self, cluster: &Cluster, cut: &Cut) {
        for write in &self.writes {
            if let Some(receipt) =
                write.get_receipt().filter(|receipt| cut.vector.contains_commit(receipt.id))
            {
                assert!(
                    write.is_supported_by(cluster, cut),
                    "{cut:?} lacks a dependency of {}",
                    receipt.id
                );
                assert!(cut.timestamp > write.token.timestamp);
            }
        }
    }

    /// Reads every partition at the cut of `plan`, and checks the rows. Returns false if some
    /// partition has no replica that can answer.
    pub fn check_rows(&self, cluster: &Cluster, plan: &ReadPlan) -> bool {
        let keys = self.writes.iter().flat_map(|write| write.keys.clone());
        let Some(rows) = read_rows(cluster, plan, &SCHEMA, keys) else { return false };
        let stored_keys = rows.into_keys().collect();
        self.check_keys(cluster, &plan.cut, &stored_keys);
        self.check_registers(cluster, plan, &stored_keys)
    }

    /// Returns the indices of the writes in the cut of `plan`, also of those without a receipt.
    pub fn list_visible_writes(
        &self,
        cluster: &Cluster,
        plan: &ReadPlan,
    ) -> Option<BTreeSet<usize>> {
        let first_keys = self.writes.iter().map(|write| write.keys.start);
        let rows = read_rows(cluster, plan, &SCHEMA, first_keys.clone())?;
        Some(
            first_keys
                .enumerate()
                .filter(|(_, key)| rows.contains_key(key))
                .map(|(index, _)| index)
                .collect(),
        )
    }

    /// Checks that `stored_keys` are those of whole commits, and of exactly the commits in `cut`.
    pub fn check_keys(&self, cluster: &Cluster, cut: &Cut, stored_keys: &BTreeSet<i64>) {
        for write in &self.writes {
            let row_count = stored_keys.range(write.keys.clone()).count();
            assert!(
                [0, write.keys.clone().count()].contains(&row_count),
                "a part of {:?} is visible",
                write.keys
            );
            assert!(row_count == 0 || write.is_supported_by(cluster, cut));
            if let Some(receipt) = write.get_receipt() {
                assert_eq!(
                    row_count > 0,
                    cut.vector.contains_commit(receipt.id),
                    "the rows of {}",
                    receipt.id
                );
            }
        }
    }

    /// Checks that each register counts every visible update, and that the one which wrote it last
    /// does not precede another. Returns false if the registers cannot be read.
    fn check_registers(
        &self,
        cluster: &Cluster,
        plan: &ReadPlan,
        stored_keys: &BTreeSet<i64>,
    ) -> bool {
        let Some(rows) = read_rows(cluster, plan, &REGISTER_SCHEMA, 0..REGISTER_COUNT) else {
            return false;
        };
        for key in 0..REGISTER_COUNT {
            let is_visible = |write: &&Write| {
                write.register == Some(key) && stored_keys.contains(&write.keys.start)
            };
            let updates: Vec<_> = self.writes.iter().filter(is_visible).collect();
            let Some(&[_, Value::Integer(count), Value::Integer(writer)]) =
                rows.get(&key).map(Vec::as_slice)
            else {
                assert!(updates.is_empty(), "register {key} is missing");
                continue;
            };
            assert_eq!(count, updates.len() as i64, "the count of register {key}");
            let winner = &self.writes[writer as usize];
            assert!(is_visible(&winner), "register {key} has a value from outside the cut");
            let has_seen_winner = |other: &&Write| {
                winner
                    .get_receipt()
                    .is_some_and(|receipt| other.token.vector.contains_commit(receipt.id))
            };
            assert!(
                !updates.iter().any(has_seen_winner),
                "register {key} has an overwritten value"
            );
        }
        true
    }

    /// Checks that the replicas of `node` have the rows of exactly the commits in their vectors (I3).
    pub fn check_vectors(&self, cluster: &Cluster, node: NodeId) {
        let Some(process) = cluster.get_process(node) else { return };
        let state = process.protocol.get_view().get_layout_state();
        let layouts = state.target.iter().chain([&state.current]);
        let replicas = layouts.flat_map(|layout| {
            layout.list_node_partitions(node).map(move |partition| (layout, partition.id))
        });
        for (layout, partition) in replicas {
            let cut = Cut { vector: process.storage.get_vector(partition), ..Cut::default() };
            let replicas = vec![vec![node]; layout.partitions.len()];
            let plan = ReadPlan { cut, layout: layout.clone(), replicas, ..ReadPlan::default() };
            let list_keys = |write: &Write| {
                write.keys.clone().filter(|&key| find_partition(layout, key) == partition)
            };
            let keys = self.writes.iter().flat_map(list_keys);
            let Some(rows) = read_rows(cluster, &plan, &SCHEMA, keys) else { continue };
            for write in &self.writes {
                let Some(CommitReceipt { id, .. }) = write.get_receipt() else { continue };
                let is_claimed = plan.cut.vector.contains_commit(*id);
                assert!(
                    list_keys(write).all(|key| rows.contains_key(&key) == is_claimed),
                    "{id} at {node}"
                );
            }
        }
    }
}

/// Returns the rows of `keys` at the cut of `plan`, unless a partition has no replica that answers.
/// All replicas that answer must agree (I4), and only those that cover the cut may (I6).
pub fn read_rows(
    cluster: &Cluster,
    plan: &ReadPlan,
    schema: &TableSchema,
    keys: impl Iterator<Item = i64>,
) -> Option<BTreeMap<i64, Vec<Value>>> {
    let mut partition_keys = BTreeMap::<PartitionId, Vec<i64>>::new();
    for key in keys {
        partition_keys.entry(find_partition(&plan.layout, key)).or_default().push(key);
    }
    // A replica also lacks the rows that its source had discarded, before it has that expiry itself.
    let names_later_expiry = |message: &str| {
        let processes = cluster.nodes.iter().filter_map(|node| node.process.as_ref());
        let mut commits = processes.flat_map(|Process { storage, .. }| {
            [storage.list_held_expiry_commits(schema.id), storage.list_held_erasures()].concat()
        });
        commits.any(|commit| {
            !plan.cut.vector.contains_commit(commit)
                && cluster.confirmed_commits.borrow().contains_commit(commit)
                && message.contains(&format!("expired in commit {commit} "))
        })
    };
    let mut found = BTreeMap::new();
    for (partition, keys) in partition_keys {
        let values: Vec<_> = keys.iter().map(|&key| vec![Value::Integer(key)]).collect();
        let read_replica = |&node: &NodeId| {
            let storage = &cluster.get_process(node)?.storage;
            let result = storage.read_rows(partition, schema, &values, &plan.cut.vector);
            match &result {
                Err(error) if error.state == SqlState::DATA_CORRUPTED => {
                    assert!(cluster.nodes[usize::from(node.0)].is_damaged, "{error}");
                }
                Err(error) if names_later_expiry(&error.message) => {}
                _ => assert_eq!(
                    result.is_ok(),
                    storage.get_vector(partition).covers(&plan.cut.vector),
                    "node {node}, partition {partition}: {:?} at {:?}",
                    result.as_ref().err(),
                    plan.cut
                ),
            }
            result.ok()
        };
        let mut answers: Vec<_> =
            plan.get_replicas(partition).iter().filter_map(read_replica).collect();
        answers.dedup();
        assert!(
            answers.len() <= 1,
            "the replicas of partition {partition} differ at {:?}",
            plan.cut
        );
        found.extend(
            keys.into_iter().zip(answers.pop()?).filter_map(|(key, row)| Some((key, row?))),
        );
    }
    Some(found)
}
