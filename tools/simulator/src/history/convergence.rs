//! Ends the faults, and checks the state to which the cluster converges.

use std::collections::BTreeSet;
use std::time::Duration;

use rumordb_replication::ReadPlan;
use rumordb_replication::testing::table::SCHEMA;
use rumordb_types::{Cut, Partition, Value, VersionVector};

use super::{History, Write, read_rows};
use crate::cluster::Cluster;
use crate::tables::{REGISTER_COUNT, REGISTER_SCHEMA};

impl History {
    /// Returns the acknowledged commits that must survive: all, except those whose only copy was on
    /// a disk that has been replaced, or on a node that did not yet know of its removal as dead.
    fn build_durable_vector(&self, cluster: &Cluster) -> VersionVector {
        let select_durable_commit = |write: &Write| {
            let id = write.get_receipt()?.id;
            let replacement_time = cluster.replaced_nodes.get(&write.node);
            let is_before_receipt = |time: &Duration| *time < write.start_time + write.latency;
            let adoption_time = cluster.dead_nodes.get(&write.node);
            let has_own_copy = replacement_time.is_none_or(is_before_receipt)
                && adoption_time.is_none_or(|time| time.as_ref().is_some_and(is_before_receipt));
            (has_own_copy || cluster.mirrored_commits.contains_commit(id))
                .then_some((id.origin, id.sequence))
        };
        self.writes.iter().filter_map(select_durable_commit).collect()
    }

    /// Removes all faults. Then every commit must end, every durable one must become stable at
    /// every node, and all replicas must be intact and export the same bytes.
    pub fn check_convergence(&mut self, cluster: &mut Cluster) {
        const TIMEOUT: Duration = Duration::from_secs(60);
        cluster.remove_faults();
        let deadline = cluster.now + Duration::from_secs(120);
        let has_ended =
            |cluster: &Cluster| self.pending.keys().all(|id| cluster.responses.contains_key(id));
        cluster.run_until("all commits end", TIMEOUT, has_ended);
        self.collect_outcomes(cluster);
        cluster.run_until("no layout change is in progress", TIMEOUT, Cluster::is_layout_settled);
        let acknowledged = self.build_durable_vector(cluster);
        cluster.run_until(&format!("{acknowledged:?} is stable everywhere"), TIMEOUT, |cluster| {
            let mut views =
                cluster.list_nodes().into_iter().map(|node| cluster.get_view(node).unwrap());
            cluster.is_ready()
                && views.all(|view| view.get_stable_cut().vector.covers(&acknowledged))
        });
        let is_converged = |cluster: &Cluster| {
            let stable = &cluster.get_first_view().get_stable_cut().vector;
            // A replica that has discarded a table lists conflicts only at a cut with the `DROP`.
            let can_read_conflicts = |partition: &Partition| {
                let storage = &cluster.get_process(partition.replicas[0]).unwrap().storage;
                storage.read_conflicts(partition.id, stable).is_ok()
            };
            let mut partitions = cluster.layout.partitions.iter();
            cluster.is_ready()
                && partitions.all(|partition| {
                    check_exports(cluster, partition, stable) && can_read_conflicts(partition)
                })
                && !has_damaged_replica(cluster)
        };
        cluster.run_until(
            "the replicas are intact and equal, and cover the stable frontier",
            TIMEOUT,
            is_converged,
        );
        assert!(cluster.now <= deadline, "expected convergence within 2 minutes");
        let plan = cluster.get_first_view().choose_stable_cut(&Cut::default());
        self.check_closure(cluster, &plan.cut);
        assert_eq!(cluster.seals.select_valid_commits(&acknowledged), acknowledged);
        self.check_void_commits(cluster);
        let replicas =
            cluster.layout.partitions.iter().map(|partition| partition.replicas.clone()).collect();
        let plan = ReadPlan { replicas, ..plan };
        assert!(self.check_rows(cluster, &plan));
        self.check_conflicts(cluster, &plan);
    }

    /// Checks that each value that a commit in the cut has written to a register is current, is a
    /// conflict, or was seen by another update in the cut.
    fn check_conflicts(&self, cluster: &Cluster, plan: &ReadPlan) {
        let updates =
            || self.writes.iter().enumerate().filter(|(_, write)| write.register.is_some());
        let first_keys = updates().map(|(_, write)| write.keys.start);
        let visible_rows = read_rows(cluster, plan, &SCHEMA, first_keys).unwrap();
        let visible_updates =
            || updates().filter(|(_, write)| visible_rows.contains_key(&write.keys.start));
        let registers = read_rows(cluster, plan, &REGISTER_SCHEMA, 0..REGISTER_COUNT).unwrap();
        let mut kept_values: Vec<_> = registers.into_values().map(|row| row[2].clone()).collect();
        for partition in &cluster.layout.partitions {
            let storage = &cluster.get_process(partition.replicas[0]).unwrap().storage;
            let conflicts = storage.read_conflicts(partition.id, &plan.cut.vector).unwrap();
            let lost_values = conflicts.into_iter().flat_map(|conflict| conflict.lost_values);
            kept_values.extend(
                lost_values.filter(|lost| lost.column_name == "writer").map(|lost| lost.value),
            );
        }
        for (index, write) in visible_updates() {
            let Some(receipt) = write.get_receipt() else { continue };
            let may_have_seen = |other: &Write| match (other.is_ddl, other.get_receipt()) {
                (false, _) => other.token.vector.contains_commit(receipt.id),
                (true, Some(own)) => {
                    own.id != receipt.id && own.token.vector.contains_commit(receipt.id)
                }
                (true, None) => true,
            };
            let mut others = visible_updates().map(|(_, other)| other);
            assert!(
                kept_values.contains(&Value::Integer(index as i64))
                    || others.any(|other| other.register == write.register && may_have_seen(other)),
                "the update of commit {} was overwritten without a conflict",
                receipt.id
            );
        }
    }
}

/// Returns whether a replica has damage that an export does not read, as in a cached commit index.
/// Its node has yet to find that and to recover.
fn has_damaged_replica(cluster: &Cluster) -> bool {
    let nodes = cluster.list_nodes().into_iter();
    nodes.filter(|node| cluster.nodes[usize::from(node.0)].is_damaged).any(|node| {
        let storage = &cluster.get_process(node).unwrap().storage;
        let replicas = storage.list_replicas();
        replicas.iter().any(|(partition, _)| storage.verify_replica(partition.id).is_err())
    })
}

/// Returns whether all replicas of `partition` have the same vector, with `stable` in it, and can be
/// exported. The exports must then be equal (I2).
pub fn check_exports(cluster: &Cluster, partition: &Partition, stable: &VersionVector) -> bool {
    let storages =
        partition.replicas.iter().map(|&node| &cluster.get_process(node).unwrap().storage);
    let vectors: Vec<_> =
        storages.clone().map(|storage| storage.get_vector(partition.id)).collect();
    if !vectors.iter().all(|vector| *vector == vectors[0] && vector.covers(stable)) {
        return false;
    }
    let mut exports = BTreeSet::new();
    for (storage, node) in storages.zip(&partition.replicas) {
        let mut bytes = Vec::new();
        if let Err(error) = storage.export_replica(partition.id, &mut bytes) {
            assert!(cluster.nodes[usize::from(node.0)].is_damaged, "{error}");
            return false;
        }
        exports.insert(bytes);
    }
    assert_eq!(exports.len(), 1, "the replicas of partition {} differ", partition.id);
    true
}
