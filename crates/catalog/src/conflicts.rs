//! The statements that have lost to concurrent ones, as rows of `system.conflicts`.

use itertools::Itertools;
use rumordb_types::conflict::{Conflict, ConflictKind, ConflictValue, format_id};
use rumordb_types::encoding::hash_to_integer;
use rumordb_types::{ColumnId, ColumnType, HashRange, HybridTimestamp, TableId, Value};

use super::alteration::{Alteration, Change, Property};
use super::entry::Entry;
use super::names::strip_conflict_suffix;
use super::overridden_changes::find_altered_column;
use super::{
    AccessChange, Catalog, CatalogTable, ColumnSpecification, DefaultPrivilege, Permission,
    RetentionPeriod, RetentionPolicy, TEMPORARY_SCHEMA_PREFIX, TableDefinition,
};

impl Catalog {
    /// Returns the conflicts that the partition with `hash_range` reports.
    pub fn list_conflicts(&self, hash_range: &HashRange) -> Vec<Conflict> {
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
            // The rows of all first loads stay, because they may be appends.
            let alterations = self.alterations.get(&table.original_id);
            let loads =
                alterations.filter(|all| all.generation.is_none()).map(|all| &all.first_loads);
            if let Some(((_, first_time), later_loads)) =
                loads.and_then(|loads| loads.split_first())
            {
                for (commit, time) in later_loads {
                    let [lost, winning] = [time, first_time].map(|&time| describe_load(time));
                    let hash = hash_to_integer(&("load", commit, table.original_id));
                    add_conflict(hash, &table.name, ConflictKind::DuplicateTable, lost, winning);
                }
            }
            for commit in alterations.into_iter().flat_map(|all| &all.redirected_truncations) {
                add_conflict(
                    hash_to_integer(&("truncation", commit, table.original_id)),
                    &table.name,
                    ConflictKind::ConcurrentAlteration,
                    build_values([("name", table.name.clone())]),
                    build_values([("statement", "TRUNCATE".to_owned())]),
                );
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
            let policies = self.retention_policies.get(&table.original_id);
            for (commit, policy) in policies.into_iter().flat_map(|all| all.list_lost_policies()) {
                let [lost, winning] = [Some(policy), table.retention].map(|policy| {
                    policy
                        .map(|policy| self.describe_policy(table.original_id, policy))
                        .unwrap_or_default()
                });
                let (hash, kind) = (
                    hash_to_integer(&(commit, table.original_id)),
                    ConflictKind::ConcurrentAlteration,
                );
                add_conflict(hash, &table.name, kind, lost, winning);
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
            let values = || build_values([("role", name.into()), ("statement", statement.clone())]);
            let kind = ConflictKind::ConcurrentRoleChange;
            add_conflict(id.nonce, "pg_roles", kind, values(), values());
        }
        for (commit, entry) in self.list_overridden_changes() {
            let description = match &**entry {
                Entry::ChangeAccess(change) => {
                    (self.describe_access_change(change)).map(|values| {
                        ("pg_roles".to_owned(), ConflictKind::ConcurrentRoleChange, values)
                    })
                }
                entry => (self
                    .find_last_name(entry.get_table_id())
                    .zip(self.describe_table_change(entry)))
                .map(|(name, values)| (name, ConflictKind::ConcurrentAlteration, values)),
            };
            if let Some((name, kind, values)) = description {
                add_conflict(hash_to_integer(&(commit, entry)), &name, kind, values, Vec::new());
            }
        }
        for (commit, entry, statement) in self.list_undone_changes() {
            let table = entry.get_table_id();
            let mut lost = build_values([("statement", statement.to_owned())]);
            lost.extend(match *entry {
                Entry::ReplaceRetention { policy: Some(policy), .. } => {
                    self.describe_policy(table, policy)
                }
                Entry::SetIndex { ref index, .. } => build_values([("index", index.name.clone())]),
                Entry::DropColumn { column, .. } => build_values(
                    self.find_declared_column_name(table, column).map(|name| ("column", name)),
                ),
                _ => Vec::new(),
            });
            if let Some(name) = self.find_last_name(table) {
                let hash = hash_to_integer(&(commit, entry));
                add_conflict(hash, &name, ConflictKind::ConcurrentAlteration, lost, Vec::new());
            }
        }
        for (view, commit) in self.list_overridden_view_drops() {
            let privilege_id =
                self.creations[&view].entry.get_inherited_privilege_id().unwrap_or(view);
            if let Some(heir) = self.list_tables().find(|table| table.privilege_id == privilege_id)
            {
                let [lost, winning] = ["DROP VIEW", "CREATE OR REPLACE VIEW"]
                    .map(|text| build_values([("statement", text.into())]));
                add_conflict(
                    hash_to_integer(&(commit, view)),
                    &heir.name,
                    ConflictKind::ConcurrentAlteration,
                    lost,
                    winning,
                );
            }
        }
        conflicts
    }

    /// Returns the full name that `table` has, or had when it was dropped, unless it is temporary.
    fn find_last_name(&self, table: TableId) -> Option<String> {
        let new_name = self.alterations.get(&table).and_then(|all| all.find_new_name(None));
        let name = new_name.or_else(|| Some(self.find_declaration(table)?.name.clone()))?;
        (!name.starts_with(TEMPORARY_SCHEMA_PREFIX)).then_some(name)
    }

    /// Returns the name with which the column `id` of `table` was declared.
    fn find_declared_column_name(&self, table: TableId, id: ColumnId) -> Option<String> {
        let declared = self
            .find_declaration(table)?
            .columns
            .iter()
            .map(|column| (column.derive_id(table), column));
        let added = self.alterations.get(&table).into_iter().flat_map(|all| &all.added_columns);
        let mut columns = declared.chain(added.map(|(id, column)| (*id, &**column)));
        columns.find(|(known, _)| *known == id).map(|(_, column)| column.name.clone())
    }

    fn describe_table_change(&self, entry: &Entry) -> Option<Vec<ConflictValue>> {
        match entry {
            Entry::AddColumn { column, .. } | Entry::AddColumnAgain { column, .. } => {
                Some(describe_column(&column.name, column))
            }
            Entry::AlterTable { table, alteration, .. } => {
                let name = find_altered_column(entry)
                    .and_then(|id| self.find_declared_column_name(*table, id));
                let (_, key, text) = self.split_alteration(alteration)?;
                Some(build_values(
                    name.map(|name| ("column", name))
                        .into_iter()
                        .chain([(key, text.unwrap_or_default())]),
                ))
            }
            _ => None,
        }
    }

    /// Returns `None` for a privilege on a table or a schema that is dropped.
    fn describe_access_change(&self, change: &AccessChange) -> Option<Vec<ConflictValue>> {
        let (role, statement) = match change {
            AccessChange::SetPassword { role, .. } => {
                (Some(*role), "ALTER ROLE PASSWORD".to_owned())
            }
            AccessChange::SetAttribute { role, change } => {
                (Some(*role), change.attribute.format_statement())
            }
            _ => {
                let permission = change.find_permission()?;
                (permission.find_grantee(), self.format_grant(permission)?)
            }
        };
        let name = role.map_or(Some("public"), |role| self.access.find_declared_name(role))?;
        Some(build_values([("role", name.to_owned()), ("statement", statement)]))
    }

    fn format_grant(&self, permission: Permission) -> Option<String> {
        let format_keyword =
            |privilege: &dyn std::fmt::Debug| format!("{privilege:?}").to_uppercase();
        Some(match permission {
            Permission::Login(_) => "ALTER ROLE LOGIN".to_owned(),
            Permission::Superuser(_) => "ALTER ROLE SUPERUSER".to_owned(),
            Permission::Inheritance(_) => "ALTER ROLE INHERIT".to_owned(),
            Permission::Membership(_, group) => {
                format!("GRANT {}", self.access.find_declared_name(group)?)
            }
            Permission::Default(_, _, DefaultPrivilege::Table(privilege)) => {
                format!("ALTER DEFAULT PRIVILEGES GRANT {privilege} ON TABLES")
            }
            Permission::Default(_, _, DefaultPrivilege::Schema(privilege)) => {
                format!("ALTER DEFAULT PRIVILEGES GRANT {} ON SCHEMAS", format_keyword(&privilege))
            }
            Permission::Table(_, id, privilege) => {
                let table = self.list_tables().find(|table| table.privilege_id == id)?;
                format!("GRANT {privilege} ON {}", table.name)
            }
            Permission::Schema(_, id, privilege) => {
                let (name, _) = self.list_schemas().find(|schema| schema.1 == id)?;
                format!("GRANT {} ON SCHEMA {name}", format_keyword(&privilege))
            }
            Permission::Database(_, privilege) => {
                format!("GRANT {} ON DATABASE", format_keyword(&privilege))
            }
        })
    }

    fn describe_policy(&self, table: TableId, policy: RetentionPolicy) -> Vec<ConflictValue> {
        let RetentionPeriod { months, days, microseconds } = policy.period;
        let new_name =
            self.alterations.get(&table).and_then(|all| all.find_new_name(Some(policy.column)));
        let name = new_name.or_else(|| self.find_declared_column_name(table, policy.column));
        let mut values = build_values(name.map(|name| ("retention_column", name)));
        values.push(ConflictValue {
            is_missing_value: false,
            column_name: "retention_period".to_owned(),
            column_type: ColumnType::Interval,
            value: Value::Interval {
                months: months as i32,
                days: days as i32,
                nanoseconds: (microseconds as i64).saturating_mul(1000),
            },
        });
        values
    }

    pub(super) fn find_declaration(&self, table: TableId) -> Option<&TableDefinition> {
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

    /// Returns the column of `alteration`, and the name and the text of its property.
    fn split_alteration(
        &self,
        alteration: &Alteration,
    ) -> Option<(Option<ColumnId>, &'static str, Option<String>)> {
        Some(match alteration.clone() {
            Alteration::Rename(name) => (None, "name", Some(name.to_string())),
            Alteration::SetOwner(owner) => (
                None,
                "owner",
                owner.and_then(|role| self.access.find_role_name(role)).map(str::to_owned),
            ),
            Alteration::RenameColumn(column, name) => (Some(column), "name", Some(name)),
            Alteration::SetDefault(column, text) => (Some(column), "default", text),
            Alteration::SetComment(column, text) => (column, "comment", text),
            Alteration::WidenColumn(..)
            | Alteration::DropColumn(_)
            | Alteration::DropNotNull(_) => return None,
        })
    }

    /// Returns `None` if `alteration` cannot be lost, or its column is dropped.
    fn describe_alteration(
        &self,
        table: &CatalogTable,
        alteration: &Alteration,
    ) -> Option<Vec<ConflictValue>> {
        let (column, key, text) = self.split_alteration(alteration)?;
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

fn describe_load(commit_time: HybridTimestamp) -> Vec<ConflictValue> {
    let mut values = build_values([("statement", "CREATE TABLE and INSERT".to_owned())]);
    values.push(ConflictValue {
        is_missing_value: false,
        column_name: "committed_at".to_owned(),
        column_type: ColumnType::TimestampTz,
        value: Value::Integer(commit_time.0 as i64),
    });
    values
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
