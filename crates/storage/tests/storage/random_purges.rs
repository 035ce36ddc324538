//! Random writes, renames, removals and purges of one table at three nodes, against the model.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use rand::prelude::{IteratorRandom, RngExt, SeedableRng, StdRng};
use rumordb_catalog::{
    Alteration, CatalogChange, PUBLIC_SCHEMA, RelationName, bind_ddl_to_statement,
    build_generation_purge,
};
use rumordb_storage::*;
use rumordb_types::*;

use crate::model::{ModelConflict, replay_model};
use crate::random_histories::{convert_conflict, list_seeds, start_random_node};
use crate::support::*;

const STEP_COUNT: usize = 120;
const KEY_COUNT: i64 = 8;

/// What the statements have done to one generation.
struct Generation {
    schema: Arc<TableSchema>,
    /// The id of its table.
    table: TableId,
    writes: Vec<(Commit, Operation)>,
    removals: Vec<Commit>,
}

/// Each statement reads all commits of its node.
struct Cluster {
    nodes: [Node; 3],
    generations: BTreeMap<TableId, Generation>,
    /// Each with the id of its table.
    renames: Vec<(TableId, Commit)>,
    last_timestamp: u64,
}

impl Cluster {
    fn start(random: &mut StdRng) -> Self {
        let nodes = [(); 3].map(|()| start_random_node(random));
        Self { nodes, generations: BTreeMap::new(), renames: Vec::new(), last_timestamp: 0 }
    }

    fn commit_mutation(&mut self, index: usize, mutation: Mutation, names: NameUse) -> Commit {
        let (seen, origin) = (self.nodes[index].get_vector(), index as u64 + 1);
        let sequence = seen.get_sequence(OriginId(origin)) + 1;
        self.last_timestamp += 1;
        let mut commit =
            build_commit((origin, sequence), self.last_timestamp, &seen, vec![mutation]);
        commit.dependencies.rule = ConflictRule::default().add_metadata(names.build_metadata());
        self.nodes[index].apply_commit(&commit);
        commit
    }

    fn commit_ddl(&mut self, index: usize, (mut mutation, _): CatalogChange) -> Commit {
        let node = &self.nodes[index];
        bind_ddl_to_statement(&mut mutation, &node.get_vector(), self.last_timestamp).unwrap();
        let catalog = node.storage.get_catalog().apply_uncommitted(&mutation).unwrap();
        let (mut mutations, time) = (vec![mutation], HybridTimestamp(self.last_timestamp));
        catalog.finish_transaction(&mut mutations, &[], 0, time).unwrap();
        catalog.retire_removed_generations(&mut mutations, 0).unwrap();
        self.commit_mutation(index, mutations.remove(0), NameUse::default())
    }

    fn run_statement(&mut self, index: usize, random: &mut StdRng) {
        let (catalog, name) =
            (self.nodes[index].storage.get_catalog(), format!("t{}", self.last_timestamp));
        let Some(table) = catalog.list_tables().choose(random) else {
            self.commit_ddl(index, catalog.build_create_mutation(build_definition(&name)).unwrap());
            return;
        };
        let (id, schema) = (table.schema.id, table.stored_schema.clone());
        self.generations.entry(id).or_insert_with(|| Generation {
            schema: schema.clone(),
            table: table.privilege_id,
            writes: Vec::new(),
            removals: Vec::new(),
        });
        let mut names =
            NameUse { renames: Vec::from_iter(table.last_rename), ..NameUse::default() };
        let key = random.random_range(0..KEY_COUNT);
        let operation = match random.random_range(0..30) {
            choice @ 0..4 => {
                let change = match choice {
                    0 => catalog.build_drop_mutation(table),
                    _ => catalog.build_truncate_mutation(table),
                };
                let commit = self.commit_ddl(index, change);
                return self.generations.get_mut(&id).unwrap().removals.push(commit);
            }
            4..7 => {
                let rename = Alteration::Rename(RelationName::new(PUBLIC_SCHEMA, name));
                let change = catalog.build_alteration_mutation(table, rename).unwrap();
                let commit = self.commit_ddl(index, change);
                return self.renames.push((table.privilege_id, commit));
            }
            choice @ 7..14 => {
                names.cleaned_generations.extend((choice > 8).then_some(id));
                Operation::Delete { key: vec![Value::Integer(key)] }
            }
            _ => Operation::Insert { row: build_row(key, 0, &name) },
        };
        let mutation = build_mutation(&schema, vec![operation.clone()]);
        let mut commit = self.commit_mutation(index, mutation, names);
        commit.mutations.clear();
        self.generations.get_mut(&id).unwrap().writes.push((commit, operation));
    }

    /// Copies the conflicts of a random retired generation, and purges it unless `is_interrupted`.
    fn purge_generation(&mut self, index: usize, is_interrupted: bool, random: &mut StdRng) {
        let (storage, cut) = (self.nodes[index].storage.clone(), self.nodes[index].get_vector());
        let catalog = storage.get_catalog();
        let Some(retired) = catalog.list_retired_generations().choose(random) else { return };
        let filter =
            ConflictFilter { purged_generations: Some(&[retired.id]), ..Default::default() };
        for partition in self.nodes[index].list_partitions().skip(usize::from(is_interrupted)) {
            let commit_copies = |copies| {
                self.commit_mutation(index, copies, NameUse::default());
                Ok(())
            };
            storage.copy_conflicts(partition, &cut, &filter, commit_copies).unwrap();
        }
        if !is_interrupted {
            let purge = build_generation_purge(std::slice::from_ref(retired));
            self.commit_mutation(index, purge, NameUse::default());
        }
    }

    fn exchange_all_commits(&self) {
        for (left, right) in [(0, 1), (1, 2), (0, 1)] {
            exchange_commits(&self.nodes[left], &self.nodes[right]);
        }
    }

    fn is_late(&self, generation: &Generation, commit: &Commit) -> bool {
        self.renames.iter().any(|(table, rename)| {
            *table == generation.table && !rename.has_seen(commit.id) && !commit.has_seen(rename.id)
        })
    }

    fn list_expected_conflicts(&self, id: TableId, is_current: bool) -> Vec<ModelConflict> {
        let generation @ Generation { schema, writes, removals, .. } = &self.generations[&id];
        let (seen, unseen): (Vec<_>, Vec<_>) = writes.iter().partition(|(commit, _)| {
            is_current || removals.iter().any(|removal| removal.has_seen(commit.id))
        });
        let (_, mut conflicts) =
            replay_model(schema, seen.iter().map(|write| (&write.0, &write.1)));
        let mut add_conflict = |key: &Row, kind: ConflictKind, row: Option<Row>| {
            conflicts.push((key.clone(), kind.to_string(), row.unwrap_or_default(), Vec::new()))
        };
        for (_, operation) in unseen {
            let row =
                if let Operation::Insert { row } = operation { Some(row.clone()) } else { None };
            add_conflict(
                &operation.iter_key(schema).cloned().collect(),
                ConflictKind::DroppedTable,
                row,
            );
        }
        // For each key: its row with the commit of that, and whether its last write is late.
        let mut states = BTreeMap::<Row, (Option<(Row, CommitId)>, bool)>::new();
        for (commit, operation) in seen {
            let (key, is_late) =
                (operation.iter_key(schema).cloned().collect(), self.is_late(generation, commit));
            let (row, was_late) = states.remove(&key).unwrap_or_default();
            let names: NameUse = commit.dependencies.rule.get_field().unwrap_or_default();
            if let Operation::Insert { row } = operation {
                states.insert(key, (Some((row.clone(), commit.id)), is_late));
            } else if names.cleaned_generations.is_empty() {
                states.insert(key, (None, is_late));
            } else if let Some((row, inserter)) = row
                && commit.has_seen(inserter)
                && (was_late || is_late)
            {
                add_conflict(&key, ConflictKind::LateWrite, Some(row));
            }
        }
        let has_late_removal = removals.iter().any(|removal| self.is_late(generation, removal));
        for (key, (row, is_late)) in states.into_iter().filter(|_| !is_current) {
            if is_late || has_late_removal && row.is_some() {
                add_conflict(&key, ConflictKind::LateWrite, row.map(|(row, _)| row));
            }
        }
        conflicts
    }

    /// Compares the conflicts of `node` and its recycle bin with the model. It must hold all commits.
    fn check_node(&self, node: &Node) -> Vec<Conflict> {
        let (catalog, mut expected) = (node.storage.get_catalog(), Vec::new());
        for (&id, Generation { schema, writes, removals, .. }) in &self.generations {
            let is_current = catalog.list_tables().any(|table| table.schema.id == id);
            expected.extend(self.list_expected_conflicts(id, is_current));
            let retired = catalog.find_retired_generation(id);
            assert_eq!(retired.is_some(), !removals.is_empty() && !catalog.is_purged(id));
            if let Some(retired) = retired {
                let (rows, _) =
                    replay_model(schema, writes.iter().map(|write| (&write.0, &write.1)));
                assert_eq!(node.read_table(&retired.get_relation().schema), rows);
            }
        }
        let mut conflicts = node.read_conflicts();
        assert!(conflicts.iter().map(|conflict| &conflict.id).all_unique());
        conflicts.retain(|conflict| !conflict.primary_key.is_empty());
        expected.sort();
        assert_eq!(conflicts.iter().map(convert_conflict).sorted().collect_vec(), expected);
        conflicts
    }

    /// Runs a statement, a pull, maintenance or a restart at the node with `index`.
    fn run_random_step(&mut self, index: usize, random: &mut StdRng) {
        match random.random_range(0..20) {
            0..14 => self.run_statement(index, random),
            14..17 => self.nodes[index].pull_all(&self.nodes[(index + 1) % 3], 500),
            17 | 18 => self.nodes[index].finish_maintenance(),
            _ => self.nodes[index].lose_power(),
        }
    }
}

fn collect_ids(conflicts: &[Conflict]) -> BTreeSet<&String> {
    conflicts.iter().map(|conflict| &conflict.id).collect()
}

#[test]
fn confirmed_purges_keep_the_conflicts_of_the_model() {
    let (mut kinds, mut purge_count) = (Vec::new(), 0);
    for seed in list_seeds(20) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let mut cluster = Cluster::start(random);
        for _ in 0..STEP_COUNT {
            let index = random.random_range(0..3);
            cluster.run_random_step(index, random);
            if random.random_ratio(1, 12) {
                cluster.exchange_all_commits();
                let before = cluster.check_node(&cluster.nodes[index]);
                cluster.purge_generation(index, random.random_ratio(1, 3), random);
                cluster.nodes[index].finish_maintenance();
                let after = cluster.check_node(&cluster.nodes[index]);
                assert_eq!(collect_ids(&before), collect_ids(&after));
            }
        }
        cluster.exchange_all_commits();
        let copy = start_random_node(random);
        copy.pull_all(&cluster.nodes[0], 3000);
        assert!(copy.export_replicas() == cluster.nodes[1].export_replicas());
        kinds.extend(cluster.check_node(&copy).into_iter().map(|conflict| conflict.kind));
        let catalog = copy.storage.get_catalog();
        purge_count += cluster.generations.keys().filter(|&&id| catalog.is_purged(id)).count();
    }
    assert!(purge_count > 0);
    for kind in [ConflictKind::LateWrite, ConflictKind::DroppedTable, ConflictKind::DuplicateKey] {
        assert!(kinds.contains(&kind), "no seed has a conflict of the kind {kind}");
    }
}

#[test]
fn forced_purges_converge_and_discard_their_rows() {
    for seed in list_seeds(20) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let mut cluster = Cluster::start(random);
        for _ in 0..STEP_COUNT {
            let index = random.random_range(0..3);
            cluster.run_random_step(index, random);
            if random.random_ratio(1, 12) {
                cluster.purge_generation(index, false, random);
            }
        }
        cluster.exchange_all_commits();
        cluster.nodes[0].finish_maintenance();
        cluster.nodes[0].lose_power();
        assert!(cluster.nodes.iter().map(Node::export_replicas).all_equal());
        let (node, cut) = (&cluster.nodes[0], cluster.nodes[0].get_vector());
        for (&id, Generation { schema, writes, removals, .. }) in &cluster.generations {
            let is_seen =
                |(commit, _): &(Commit, _)| removals.iter().any(|all| all.has_seen(commit.id));
            if node.storage.get_catalog().is_purged(id) && writes.iter().any(is_seen) {
                let read_partition =
                    |partition| node.storage.read_snapshot(partition, schema, &cut);
                let mut errors = node.list_partitions().filter_map(|id| read_partition(id).err());
                assert!(
                    errors.any(|error| error.retry_reason
                        == Some(rumordb_types::RetryReason::DiscardedTable))
                );
            }
        }
    }
}
