//! Random DDL and writes at three nodes that exchange their commits at random times.

use itertools::Itertools;
use rand::prelude::{IndexedRandom, IteratorRandom, RngExt, SeedableRng, StdRng};
use rumordb_catalog::{
    Alteration, ColumnSpecification, PUBLIC_SCHEMA, RelationName, TableDefinition,
};
use rumordb_storage::*;
use rumordb_types::*;

use crate::random_histories::list_seeds;
use crate::support::*;

const NAMES: [&str; 3] = ["note", "quantity", "other"];

fn build_random_mutation(catalog: &Catalog, random: &mut StdRng) -> SqlResult<Mutation> {
    let name = *NAMES.choose(random).unwrap();
    let Some(table) = catalog.list_tables().choose(random).filter(|_| random.random_ratio(9, 10))
    else {
        return Ok(catalog.build_create_mutation(build_definition(name))?.0);
    };
    let column =
        table.schema.columns.iter().filter(|column| !column.is_hidden).choose(random).unwrap().id;
    let alteration = match random.random_range(0..20) {
        0 => return Ok(catalog.build_drop_mutation(table).0),
        1 => return Ok(catalog.build_truncate_mutation(table).0),
        2..5 => {
            let column = ColumnSpecification {
                name: name.into(),
                ..build_definition(name).columns.remove(1)
            };
            return Ok(catalog.build_add_column_mutation(table, column)?.0);
        }
        5..8 => Alteration::Rename(RelationName::new(PUBLIC_SCHEMA, name)),
        8..11 => Alteration::RenameColumn(column, name.into()),
        11..13 => Alteration::DropColumn(column),
        13 => Alteration::SetDefault(column, Some(name.into())),
        _ => {
            let build_value = |column: &ColumnDefinition| match column.column_type {
                _ if column.is_hidden => Value::Null,
                ColumnType::Text => Value::Text(name.into()),
                known if known.to_arrow().is_integer() => Value::Integer(random.random_range(0..4)),
                _ => Value::Null,
            };
            return Ok(build_inserts(
                &table.stored_schema,
                &[table.schema.columns.iter().map(build_value).collect()],
            ));
        }
    };
    Ok(catalog.build_alteration_mutation(table, alteration)?.0)
}

fn list_definitions(node: &Node) -> Vec<(TableId, TableDefinition)> {
    node.storage
        .get_catalog()
        .list_tables()
        .map(|table| (table.schema.id, table.definition.clone()))
        .collect()
}

#[test]
fn concurrent_migrations_converge_and_survive_a_restart() {
    let mut kinds = Vec::new();
    for seed in list_seeds(40) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut nodes = [(); 3].map(|()| Node::start_default());
        for timestamp in 1..80 {
            let index = random.random_range(0..nodes.len());
            if let Ok(mutation) = build_random_mutation(&nodes[index].storage.get_catalog(), random)
            {
                commit_at(&nodes[index], index as u64 + 1, timestamp, vec![mutation]);
            }
            if random.random_ratio(1, 4) {
                nodes[index].pull_all(&nodes[(index + 1) % nodes.len()], usize::MAX);
            }
        }
        [(0, 1), (1, 2), (0, 1)]
            .into_iter()
            .for_each(|(left, right)| exchange_commits(&nodes[left], &nodes[right]));
        nodes[0].finish_maintenance();
        nodes[0].restart_process();

        assert!(nodes.iter().map(list_definitions).all_equal(), "seed {seed}");
        assert!(nodes.iter().map(Node::export_replicas).all_equal(), "seed {seed}");
        for (_, definition) in list_definitions(&nodes[0]) {
            assert!(
                definition.columns.iter().map(|column| &column.name).all_unique(),
                "seed {seed}"
            );
        }
        kinds.extend(nodes[0].read_conflicts().into_iter().map(|conflict| conflict.kind));
    }
    use ConflictKind::*;
    for kind in [ConcurrentAlteration, DroppedColumn, DuplicateColumn, DuplicateTable] {
        assert!(kinds.contains(&kind), "no seed has a conflict of the kind {kind}");
    }
}

#[test]
fn sequential_migrations_have_no_conflicts() {
    for seed in list_seeds(20) {
        let (random, node) = (&mut StdRng::seed_from_u64(seed), Node::start_default());
        for timestamp in 1..150 {
            if let Ok(mutation) = build_random_mutation(&node.storage.get_catalog(), random) {
                commit_at(&node, 1, timestamp, vec![mutation]);
            }
        }
        let mut conflicts = node.read_conflicts();
        conflicts.retain(|conflict| conflict.kind != ConflictKind::DuplicateKey);
        assert_eq!(conflicts, [], "seed {seed}");
    }
}
