//! A version of the catalog shares its unchanged tables with earlier ones, and equals a full replay.

use std::sync::Arc;

use itertools::Itertools;
use rand::prelude::{IndexedRandom, IteratorRandom, RngExt, SeedableRng, StdRng};
use rumordb_catalog::{
    Alteration, CatalogView, IndexDefinition, NewRelation, PUBLIC_SCHEMA, RelationName,
    TableChanges, TableDefinition, ViewQuery,
};
use rumordb_storage::*;
use rumordb_types::*;

use crate::random_histories::list_seeds;
use crate::support::*;

const NAMES: [&str; 4] = ["sales", "items", "stores", "report"];
const SCHEMA_NAMES: [&str; 2] = [PUBLIC_SCHEMA, "staging"];

fn build_view(name: &RelationName, source: &CatalogTable) -> NewRelation {
    let columns = source.schema.columns.iter().map(|column| column.name.clone()).collect();
    let dependencies = [(source.name.clone(), columns)].into();
    let view = CatalogView {
        query: ViewQuery { text: format!("TABLE {}", source.name), dependencies },
        has_owner_privileges: true,
        has_dropped_owner: false,
        materialized_zone: None,
        changed_sources: Default::default(),
    };
    let definition = TableDefinition { primary_key: vec![], ..build_definition(&name.to_string()) };
    NewRelation { view: Some(view), ..NewRelation::for_table(definition, &name.schema, None) }
}

/// Returns one DDL statement. Tables, views and indexes draw their names from the same list.
fn build_random_ddl(catalog: &Catalog, random: &mut StdRng) -> SqlResult<Vec<Mutation>> {
    let name =
        RelationName::new(*SCHEMA_NAMES.choose(random).unwrap(), *NAMES.choose(random).unwrap());
    let Some(table) = catalog.list_tables().choose(random).filter(|_| random.random_ratio(4, 5))
    else {
        let relation =
            NewRelation::for_table(build_definition(&name.to_string()), &name.schema, None);
        return Ok(vec![catalog.build_relation_mutation(relation)?.0]);
    };
    let column = table.schema.columns.choose(random).unwrap().id;
    let alter_table = |alteration| catalog.build_alteration_mutation(table, alteration);
    let (mutation, _) = match random.random_range(0..10) {
        0 => catalog.build_drop_mutation(table),
        1 => catalog.build_truncate_mutation(table),
        2 => alter_table(Alteration::Rename(name))?,
        3 => alter_table(Alteration::RenameColumn(column, name.name))?,
        4 => alter_table(Alteration::DropColumn(column))?,
        5 => catalog.build_schema_mutation(SCHEMA_NAMES[1], random.random()),
        6 => catalog.build_relation_mutation(build_view(&name, table))?,
        7 if table.view.is_some() => {
            let source = catalog.list_tables().choose(random).unwrap();
            let privilege_id = Some(table.privilege_id);
            let view = NewRelation { privilege_id, ..build_view(&table.sql_name, source) };
            let (drop, _) = catalog.build_drop_mutation(table);
            let (creation, _) = catalog.apply_uncommitted(&drop)?.build_relation_mutation(view)?;
            return Ok(vec![drop, creation]);
        }
        _ => {
            let index = IndexDefinition { name: name.to_string(), columns: vec![column] };
            catalog.build_index_mutation(table, index, random.random_ratio(3, 4))
        }
    };
    Ok(vec![mutation])
}

fn describe_catalog(catalog: &Catalog) -> String {
    format!("{:#?}", (catalog.list_tables().collect_vec(), catalog.list_schemas().collect_vec()))
}

#[test]
fn incremental_catalog_equals_a_full_replay() {
    for seed in list_seeds(30) {
        let random = &mut StdRng::seed_from_u64(seed);
        let nodes = [(); 3].map(|()| Node::start_default());
        let mut versions = Vec::new();
        for timestamp in 1..100 {
            let index = random.random_range(0..nodes.len());
            let node = &nodes[index];
            if let Ok(mutations) = build_random_ddl(&node.storage.get_catalog(), random) {
                commit_at(node, index as u64 + 1, timestamp, mutations);
            }
            if random.random_ratio(1, 3) {
                node.pull_all(&nodes[(index + 1) % nodes.len()], usize::MAX);
            }
            let (catalog, empty_node) = (node.storage.get_catalog(), Node::start_default());
            empty_node.storage.merge_catalog(&node.storage.encode_catalog()).unwrap();
            let expected = describe_catalog(&empty_node.storage.get_catalog());
            assert_eq!(describe_catalog(&catalog), expected, "seed {seed}, timestamp {timestamp}");
            versions.push((node, catalog.get_version().clone(), expected));
        }
        for (node, cut, expected) in versions {
            let restricted = node.storage.restrict_catalog(&cut, &TableChanges::default());
            assert_eq!(describe_catalog(&restricted), expected, "seed {seed}");
            assert_eq!(describe_catalog(&node.storage.read_catalog(&cut).unwrap()), expected);
        }
    }
}

#[test]
fn versions_share_unchanged_tables() {
    let nodes = [(); 2].map(|()| Node::start_default());
    let create_table = |index: usize, timestamp, name| {
        let catalog = nodes[index].storage.get_catalog();
        let (mutation, _) = catalog.build_create_mutation(build_definition(name)).unwrap();
        commit_at(&nodes[index], index as u64 + 1, timestamp, vec![mutation]);
        nodes[index].storage.get_catalog()
    };
    let first = create_table(0, 1, "sales");
    let is_shared = |catalog: &Catalog| {
        Arc::ptr_eq(catalog.find_table("sales").unwrap(), first.find_table("sales").unwrap())
    };
    assert!(is_shared(&create_table(0, 3, "items")));

    let storage = &nodes[0].storage;
    let restricted = storage.restrict_catalog(first.get_version(), &TableChanges::default());
    assert!(is_shared(&restricted) && restricted.find_table("items").is_none());

    create_table(1, 2, "stores");
    nodes[0].pull_all(&nodes[1], usize::MAX);
    let reordered = storage.get_catalog();
    assert!(is_shared(&reordered) && reordered.list_tables().count() == 3);
}
