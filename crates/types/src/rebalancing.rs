//! Derives the layout of another set of nodes, and moves few replicas.
//!
//! Replicas stay on their nodes. Those of removed nodes go to the least loaded ones, and then one
//! replica at a time moves from a node to one that has at least two fewer. No move reduces the number
//! of regions of a partition. A cluster with too few partitions for its nodes splits each of them into
//! the same number of parts, so every new hash range lies inside one old range.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use crate::layout::{REPLICA_COUNT, split_hash_space};
use crate::{Layout, NodeDescriptor, NodeId, Partition, PartitionId};

impl Layout {
    /// Puts `node` in place of a replica of the partition `id`, if the layout has that: one in the same
    /// region if possible, and of those the one on the most loaded node. [`Self::build_successor`] must follow.
    pub fn restore_replica(&mut self, id: PartitionId, node: &NodeDescriptor) {
        let get_rank = |&other: &NodeId| {
            // A replica that was itself restored is not in `self.nodes`, and stays.
            let is_nearby = self.get_node(other).map(|found| found.region == node.region);
            (is_nearby, self.list_node_partitions(other).count())
        };
        let Some(partition) = self.get_partition(id) else { return };
        if let Some(index) = partition.replicas.iter().map(get_rank).position_max() {
            self.partitions[id.get_index()].replicas[index] = node.id;
        }
    }

    /// Returns the next layout, for `nodes`, which must not be empty. Equal arguments give equal
    /// results. The upper half of its version counts the layouts, and the lower half is a hash.
    pub fn build_successor(&self, mut nodes: Vec<NodeDescriptor>) -> Self {
        nodes.sort_by_key(|node| node.id);
        let old_count = self.partitions.len();
        // A scan has one task for each partition, which should occupy most nodes.
        let needs_split = 4 * old_count < 3 * nodes.len();
        let min_factor = if needs_split { nodes.len().div_ceil(old_count) } else { 1 };
        let assignment = (min_factor..)
            .map(|split_factor| Assignment::compute(self, &nodes, split_factor))
            .find(|assignment| assignment.node_partitions.iter().all(|stored| !stored.is_empty()))
            .expect("with enough partitions every node stores one");

        let count = assignment.replicas.len();
        let first_id = match count == old_count {
            true => self.partitions[0].id,
            false => PartitionId::build_first(count),
        };
        let mut first_replica_counts = vec![0; nodes.len()];
        let mut partitions = Vec::new();
        for (hash_range, mut indices) in
            split_hash_space(count).into_iter().zip(assignment.replicas)
        {
            indices.sort_by_key(|&index| (first_replica_counts[index], index));
            first_replica_counts[indices[0]] += 1;
            partitions.push(Partition {
                id: PartitionId(first_id.0 + partitions.len() as u32),
                hash_range,
                replicas: indices.into_iter().map(|index| nodes[index].id).collect(),
            });
        }
        let replicas = partitions.iter().flat_map(|partition| &partition.replicas);
        let hash = xxh3_64(&replicas.flat_map(|node| node.0.to_le_bytes()).collect_vec());
        Self { version: ((self.version >> 32) + 1) << 32 | hash >> 32, nodes, partitions }
    }
}

/// A layout in which nodes, regions and partitions are indices.
struct Assignment {
    node_regions: Vec<usize>,
    node_partitions: Vec<BTreeSet<usize>>,
    /// The nodes of each partition.
    replicas: Vec<Vec<usize>>,
}

impl Assignment {
    fn compute(old: &Layout, nodes: &[NodeDescriptor], split_factor: usize) -> Self {
        let regions = nodes.iter().map(|node| &node.region).sorted().dedup().collect_vec();
        let find_region =
            |node: &NodeDescriptor| regions.partition_point(|&name| *name < node.region);
        let partition_count = old.partitions.len() * split_factor;
        let mut assignment = Self {
            node_regions: nodes.iter().map(find_region).collect(),
            node_partitions: vec![BTreeSet::new(); nodes.len()],
            replicas: vec![Vec::new(); partition_count],
        };
        for partition in 0..partition_count {
            for id in &old.partitions[partition / split_factor].replicas {
                if let Ok(node) = nodes.binary_search_by_key(id, |node| node.id) {
                    assignment.add_replica(partition, node);
                }
            }
        }
        let old_replicas = assignment.replicas.clone();
        let replica_count = nodes.len().min(REPLICA_COUNT);
        for partition in 0..partition_count {
            assignment.complete_partition(
                partition,
                replica_count,
                regions.len().min(replica_count),
            );
        }
        let mut exhausted_nodes = BTreeSet::new();
        while assignment.move_next_replica(&old_replicas, &mut exhausted_nodes) {}
        assignment
    }

    /// Gives `partition` `replica_count` nodes in `region_count` regions.
    fn complete_partition(&mut self, partition: usize, replica_count: usize, region_count: usize) {
        loop {
            let replicas = &self.replicas[partition];
            let get_cost =
                |&node: &usize| (self.count_in_region(partition, node), self.get_load(node));
            if replicas.len() < replica_count {
                let candidates =
                    (0..self.node_regions.len()).filter(|node| !replicas.contains(node));
                let node = candidates.min_by_key(get_cost).expect("there are replica_count nodes");
                self.add_replica(partition, node);
            } else if replicas.iter().unique_by(|&&node| self.node_regions[node]).count()
                < region_count
            {
                let node =
                    replicas.iter().copied().max_by_key(get_cost).expect("replica_count > 0");
                self.remove_replica(partition, node);
            } else {
                return;
            }
        }
    }

    /// Moves a replica of the most loaded node outside `exhausted_nodes`, or adds that node to them.
    /// Returns false once all nodes are exhausted.
    fn move_next_replica(
        &mut self,
        old_replicas: &[Vec<usize>],
        exhausted_nodes: &mut BTreeSet<usize>,
    ) -> bool {
        let nodes = 0..self.node_regions.len();
        let sources = nodes.clone().filter(|node| !exhausted_nodes.contains(node));
        let Some(source) = sources.min_by_key(|&node| Reverse(self.get_load(node))) else {
            return false;
        };
        let find_move = |target: usize| {
            let is_movable = |&partition: &usize| {
                !self.replicas[partition].contains(&target)
                    && (self.node_regions[source] == self.node_regions[target]
                        || self.count_in_region(partition, target) == 0
                        || self.count_in_region(partition, source) > 1)
            };
            // A replica that is new at `source` is copied anyway.
            let partitions = self.node_partitions[source].iter().copied().filter(is_movable);
            Some((partitions.min_by_key(|&index| old_replicas[index].contains(&source))?, target))
        };
        let targets = nodes.filter(|&node| self.get_load(node) + 2 <= self.get_load(source));
        match targets.sorted_by_key(|&node| self.get_load(node)).find_map(find_move) {
            Some((partition, target)) => {
                self.remove_replica(partition, source);
                self.add_replica(partition, target);
            }
            None => _ = exhausted_nodes.insert(source),
        }
        true
    }

    /// Returns the number of replicas of `partition` in the region of `node`.
    fn count_in_region(&self, partition: usize, node: usize) -> usize {
        let regions = self.replicas[partition].iter().map(|&other| self.node_regions[other]);
        regions.filter(|&region| region == self.node_regions[node]).count()
    }

    fn get_load(&self, node: usize) -> usize {
        self.node_partitions[node].len()
    }

    fn add_replica(&mut self, partition: usize, node: usize) {
        self.replicas[partition].push(node);
        self.node_partitions[node].insert(partition);
    }

    fn remove_replica(&mut self, partition: usize, node: usize) {
        self.replicas[partition].retain(|&other| other != node);
        self.node_partitions[node].remove(&partition);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Returns the fraction of all replicas of `new` that their nodes do not store in `old`.
    fn measure_moved_fraction(old: &Layout, new: &Layout) -> f64 {
        let count_moves = |partition: &Partition| {
            let parent = old.find_containing_partition(&partition.hash_range).unwrap();
            partition.replicas.iter().filter(|node| !parent.replicas.contains(node)).count()
        };
        let move_count: usize = new.partitions.iter().map(count_moves).sum();
        move_count as f64 / (REPLICA_COUNT * new.partitions.len()) as f64
    }

    fn list_loads(layout: &Layout) -> Vec<usize> {
        layout.nodes.iter().map(|node| layout.list_node_partitions(node.id).count()).collect()
    }

    #[test]
    fn resizing_balances_the_nodes_and_moves_the_minimum() {
        for (counts, region_count) in [&[3, 12, 6][..], &[3, 300, 150], &[3, 6, 30, 300]]
            .into_iter()
            .cartesian_product([1, 3])
        {
            let mut old = Layout::build_uniform(counts[0], region_count);
            for (&old_count, &count) in counts.iter().tuple_windows() {
                let new = old.build_successor(Layout::build_uniform(count, region_count).nodes);
                let minimum =
                    f64::from(count.abs_diff(old_count)) / f64::from(count.max(old_count));
                assert!(measure_moved_fraction(&old, &new) <= minimum + 1e-9, "{count} nodes");
                assert!(list_loads(&new).iter().all_equal(), "{count} nodes");
                old = new;
            }
        }
    }

    #[test]
    fn growth_to_300_nodes_keeps_disjoint_replica_sets() {
        let layout =
            Layout::build_uniform(3, 3).build_successor(Layout::build_uniform(300, 3).nodes);
        let sets =
            layout.partitions.iter().map(|partition| BTreeSet::from_iter(&partition.replicas));
        assert_eq!(sets.unique().count(), 100);
        assert!(layout.partitions.iter().map(|partition| partition.replicas[0]).all_unique());
    }

    #[test]
    fn growth_in_small_steps_stays_balanced() {
        let (mut old, mut moved, mut minimum) = (Layout::build_uniform(3, 3), 0.0, 0.0);
        for count in (6..=300).step_by(3) {
            let new = old.build_successor(Layout::build_uniform(count, 3).nodes);
            let (min_load, max_load) = list_loads(&new).into_iter().minmax().into_option().unwrap();
            assert!(min_load >= 2 && max_load <= min_load + 1, "{count} nodes");
            moved += measure_moved_fraction(&old, &new);
            minimum += 3.0 / f64::from(count);
            old = new;
        }
        assert!(moved < 1.15 * minimum, "{moved} of the replicas moved; the minimum is {minimum}");
    }

    proptest! {
        #[test]
        fn every_node_stores_a_partition_and_replicas_span_regions(
            regions in prop::collection::vec(prop_oneof![0..1u8, 0..5u8], 24),
            node_sets in prop::collection::vec(prop::collection::btree_set(0..24u16, 1..20), 2..5),
        ) {
            let describe_node = |&id: &u16| NodeDescriptor {
                id: NodeId(id),
                name: id.to_string(),
                region: regions[usize::from(id)].to_string(),
            };
            let mut layout = Layout::build_initial(node_sets[0].iter().map(describe_node).collect());
            for ids in &node_sets[1..] {
                let new = layout.build_successor(ids.iter().map(describe_node).collect());
                let region_count = new.nodes.iter().unique_by(|node| &node.region).count();
                for Partition { id, hash_range, replicas } in &new.partitions {
                    prop_assert!(layout.find_containing_partition(hash_range).is_some());
                    prop_assert_eq!(new.find_partition(*hash_range.end()), *id);
                    prop_assert_eq!(replicas.iter().unique().count(), ids.len().min(3));
                    let replica_regions = replicas.iter().map(|node| regions[usize::from(node.0)]);
                    prop_assert_eq!(replica_regions.unique().count(), region_count.min(3));
                }
                prop_assert!(!list_loads(&new).contains(&0) && new.version > layout.version);
                layout = new;
            }
        }
    }
}
