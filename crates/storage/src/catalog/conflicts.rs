//! The statements that have lost to concurrent ones, as rows of `system.conflicts`.

use itertools::Itertools;
use rumordb_types::{ColumnType, HashRange, TableId, Value};

use super::alteration::{Alteration, Change, Property};
use super::names::strip_conflict_suffix;
use super::{Catalog, CatalogTable, ColumnSpecification, TableDefinition};
use crate::conflicts::{Conflict, ConflictValue, format_id};
use crate::encoding::hash_to_integer;
use crate::replay::ConflictKind;

impl Catalog {
    /// Returns the conflicts that the partition with `hash_range` reports.
    pub(crate) fn list_conflicts(&self, hash_range: &HashRange) -> Vec<Conflict> {
        let mut conflicts = Vec::new();
        let mut add_conflict = |hash, table_name: &str, kind, lost_values, winning_values| {
            conflicts.extend(hash_range.contains(&hash).then(|| Conflict {
                id: format_id(hash, 0),
                table_name: table_name.to_owned(),
                primary_key: Vec::new(),
                kind,
                lost_values,
                winning_values,
            }));
        };
        for table in self.list_tables() {
            if let Some(successor) = table.successor {
                let current = self.list_tables().find(|other| other.original_id == successor);
                let winner = match current.filter(|current| current.successor.is_none()) {
                    Some(current) if current.name != current.stored_schema.name => {
                        Some(&current.definition)
                    }
                    _ => self.find_declaration(successor),
                };
                let lost = describe_table(
                    &table.name,
                    self.find_declaration(table.original_id).unwrap_or(&table.definition),
                );
                let winning = winner.map(|winner| describe_table(&winner.name, winner));
                let (name, kind) =
                    (strip_conflict_suffix(&table.name), ConflictKind::DuplicateTable);
                add_conflict(table.original_id.0, name, kind, lost, winning.unwrap_or_default());
            }
            for &(index, successor) in &table.losing_columns {
                let (columns, id) = (&table.definition.columns, table.schema.columns[index].id);
                let name = &columns[index].name;
                let winner = table.schema.find_column_by_id(successor).map(|index| &columns[index]);
                let winning =
                    winner.map(|winner| describe_column(strip_conflict_suffix(name), winner));
                let (lost, kind) =
                    (describe_column(name, &columns[index]), ConflictKind::DuplicateColumn);
                add_conflict(id.0, &table.name, kind, lost, winning.unwrap_or_default());
            }
            for index in &table.indexes {
                let name = table.find_lost_index_name(&index.name);
                if let Some(winner) = name.and_then(|name| self.find_relation(name)) {
                    add_conflict(
                        hash_to_integer(&index.name),
                        &winner.name,
                        ConflictKind::DuplicateTable,
                        build_values([("index", index.name.clone())]),
                        describe_table(&winner.name, &winner.definition),
                    );
                }
            }
            for changes in self.list_lost_alterations(table) {
                let [lost, winning] =
                    changes.map(|change| self.describe_alteration(table, &change.alteration));
                if let Some((lost, winning)) =
                    lost.zip(winning).filter(|(lost, winning)| lost != winning)
                {
                    add_conflict(
                        changes[0].id,
                        &table.name,
                        ConflictKind::ConcurrentAlteration,
                        lost,
                        winning,
                    );
                }
            }
        }
        for (id, name, statement) in self.access.list_lost_changes() {
            let values = || build_values([("role", name.into()), ("statement", statement.into())]);
            let kind = ConflictKind::ConcurrentRoleChange;
            add_conflict(id.nonce, "pg_roles", kind, values(), values());
        }
        conflicts
    }

    fn find_declaration(&self, table: TableId) -> Option<&TableDefinition> {
        Some(self.creations.get(&table)?.entry.get_definition()?.0)
    }

    /// Returns each change of `table` that a concurrent one overrides, with that one.
    fn list_lost_alterations(&self, table: &CatalogTable) -> Vec<[&Change; 2]> {
        let Some(alterations) = self.alterations.get(&table.original_id) else { return Vec::new() };
        let list_pairs = |&property: &Property| {
            let winner = alterations.find_change(property)?;
            let losers = alterations
                .list_unreplaced_changes(property)
                .filter(|change| change.id != winner.id);
            Some(losers.map(move |loser| [loser, winner]))
        };
        alterations.changes.keys().filter_map(list_pairs).flatten().collect()
    }

    /// Returns `None` if `alteration` cannot be lost, or its column is dropped.
    fn describe_alteration(
        &self,
        table: &CatalogTable,
        alteration: &Alteration,
    ) -> Option<Vec<ConflictValue>> {
        let (column, key, text) = match alteration.clone() {
            Alteration::Rename(name) => (None, "name", Some(name.to_string())),
            Alteration::SetOwner(owner) => (
                None,
                "owner",
                owner.and_then(|role| self.access.find_role_name(role)).map(str::to_owned),
            ),
            Alteration::RenameColumn(column, name) => (Some(column), "name", Some(name)),
            Alteration::SetDefault(column, text) => (Some(column), "default", text),
            Alteration::SetComment(column, text) => (column, "comment", text),
            Alteration::WidenColumn(..) | Alteration::DropColumn(_) => return None,
        };
        let mut texts = Vec::new();
        if let Some(id) = column {
            texts.push((
                "column",
                table.schema.columns[table.schema.find_column_by_id(id)?].name.clone(),
            ));
        }
        texts.extend(text.map(|text| (key, text)));
        Some(build_values(texts))
    }
}

fn describe_table(name: &str, definition: &TableDefinition) -> Vec<ConflictValue> {
    let columns = definition.columns.iter().filter(|column| !column.is_hidden);
    let mut columns = columns.map(|column| format!("{} {}", column.name, column.column_type));
    build_values([("name", name.to_owned()), ("columns", columns.join(", "))])
}

fn describe_column(name: &str, column: &ColumnSpecification) -> Vec<ConflictValue> {
    let default = column.default.clone().map(|text| ("default", text));
    build_values(
        [("name", name.to_owned()), ("type", column.column_type.to_string())]
            .into_iter()
            .chain(default),
    )
}

fn build_values(texts: impl IntoIterator<Item = (&'static str, String)>) -> Vec<ConflictValue> {
    let build_value = |(name, text): (&str, String)| ConflictValue {
        is_missing_value: false,
        column_name: name.to_owned(),
        column_type: ColumnType::Text,
        value: Value::Text(text),
    };
    texts.into_iter().map(build_value).collect()
}
