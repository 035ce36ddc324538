//! Reduces a backup to one table, for `rumordb restore --table`.

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use rumordb_catalog::{CatalogDump, PUBLIC_SCHEMA, RelationDump, RelationName, RetentionDump};

use super::manifest::Manifest;
use crate::cluster::{parse_full_name, parse_name_parts};

/// Removes the files of other tables than `name` from `manifest`, and returns that table's part of
/// `catalog`. It has no owner and no privileges. With `new_name`, it is renamed and has no indexes.
pub fn select_table(
    catalog: CatalogDump,
    manifest: &mut Manifest,
    name: &str,
    new_name: Option<&str>,
) -> Result<CatalogDump> {
    let full_names = [Some(name.to_owned()), parse_full_name(name)];
    let mut matches = full_names
        .iter()
        .flatten()
        .filter_map(|name| catalog.tables.iter().find(|table| table.definition.name == *name));
    let mut table = matches.next().cloned().with_context(|| {
        let names = catalog.tables.iter().map(|table| &table.definition.name).join(", ");
        format!("the backup has no table \"{name}\"; its tables are: {names:.1000}")
    })?;
    // The table is a new one, to which no publication is redirected.
    table.former_identity = None;
    let old_name = table.definition.name.clone();
    let mut schema = catalog.get_schema_name(&old_name).to_owned();
    if let Some(new_name) = new_name {
        let mut parts = parse_name_parts(new_name).unwrap_or_default();
        ensure!(
            (1..=2).contains(&parts.len()),
            "--as {new_name} is not of the form [SCHEMA.]TABLE"
        );
        let name = parts.pop().expect("there is a part");
        schema = parts.pop().unwrap_or_else(|| PUBLIC_SCHEMA.to_owned());
        table.definition.name = RelationName::new(&schema, &name).to_string();
        table.indexes.clear();
    }
    let name = table.definition.name.clone();
    manifest.files.retain(|file| file.table.as_ref() == Some(&old_name));
    manifest.files.iter_mut().for_each(|file| file.table = Some(name.clone()));
    let policies = catalog.retention_policies.into_iter();
    let policies = policies.filter(|policy| policy.table_name == old_name);
    let relations = catalog.relations.into_iter().filter(|relation| relation.name == old_name);
    Ok(CatalogDump {
        tables: vec![table],
        retention_policies: policies
            .map(|policy| RetentionDump { table_name: name.clone(), ..policy })
            .collect(),
        relations: relations
            .map(|relation| RelationDump { name: name.clone(), owner_name: None, ..relation })
            .collect(),
        schemas: vec![schema.clone()],
        relation_schemas: [(name.clone(), schema)].into(),
        ..Default::default()
    })
}
