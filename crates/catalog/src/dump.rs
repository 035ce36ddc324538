//! The contents of a catalog without its history, as a backup stores them.

use std::collections::{BTreeMap, HashSet};

use itertools::iproduct;
use rumordb_types::{TableSchema, Value};
use serde::{Deserialize, Serialize};

use super::{
    Catalog, CatalogTable, CatalogView, ColumnSpecification, DatabasePrivilege, DefaultPrivilege,
    FormerIdentity, IndexDefinition, PUBLIC_SCHEMA, PasswordVerifier, Permission, Privilege,
    RetentionPeriod, RoleId, STORE_SCHEMA, SchemaPrivilege, TEMPORARY_SCHEMA_PREFIX,
    TableDefinition,
};

/// The objects of a catalog. They refer to each other by name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CatalogDump {
    /// The stored tables.
    pub tables: Vec<TableDump>,
    /// The name and columns of each view, and its query.
    pub views: Vec<(TableDefinition, CatalogView)>,
    /// The roles, except the one in the configuration.
    pub roles: Vec<RoleDump>,
    /// The privileges on the tables and views.
    pub grants: Vec<GrantDump>,
    /// The retention policies of the tables.
    pub retention_policies: Vec<RetentionDump>,
    /// The names of the schemas.
    #[serde(default)]
    pub schemas: Vec<String>,
    /// The schema of each table and view, by its full name. The default is `public`.
    #[serde(default)]
    pub relation_schemas: BTreeMap<String, String>,
    /// The owners and comments of the tables and views.
    #[serde(default)]
    pub relations: Vec<RelationDump>,
    /// The privileges on the schemas.
    #[serde(default)]
    pub schema_grants: Vec<SchemaDump>,
    /// All privileges on the database, each with its role or `None` for `PUBLIC`.
    #[serde(default)]
    pub database_grants: Option<Vec<(Option<String>, DatabasePrivilege)>>,
    /// Each member with a role of which it is a direct member.
    #[serde(default)]
    pub memberships: Vec<(String, String)>,
    /// The default privileges.
    #[serde(default)]
    pub default_grants: Vec<DefaultGrantDump>,
    /// Only in a call of a restore: rows of `system.conflicts`, which a backup has in other files.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub conflicts: Vec<[String; 6]>,
}

/// One default privilege.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DefaultGrantDump {
    /// The role that creates the objects, unless that is the role of the configuration.
    pub creator_name: Option<String>,
    /// Their schema, or `None` for any.
    pub schema_name: Option<String>,
    /// The role, or `None` for `PUBLIC`.
    pub role_name: Option<String>,
    /// The granted privilege.
    pub privilege: DefaultPrivilege,
}

/// The owner and the comments of one table or view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelationDump {
    /// The full name.
    pub name: String,
    /// The owner, unless that is the role of the configuration.
    pub owner_name: Option<String>,
    /// Each comment, with its column unless it is on the relation.
    pub comments: Vec<(Option<String>, String)>,
}

/// All privileges on one schema.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SchemaDump {
    /// The schema.
    pub name: String,
    /// Each privilege, with its role or `None` for `PUBLIC`.
    pub grants: Vec<(Option<String>, SchemaPrivilege)>,
}

/// The retention policy of one table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetentionDump {
    /// The table.
    pub table_name: String,
    /// The time column.
    pub column_name: String,
    /// The age from which a row may expire.
    pub period: RetentionPeriod,
}

/// A stored table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableDump {
    /// The declaration, in which added columns are ordinary ones.
    pub definition: TableDefinition,
    /// The name of each index, and the names of its columns.
    pub indexes: Vec<(String, Vec<String>)>,
    /// What publications and stores know the table by, if the catalog has [`STORE_SCHEMA`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former_identity: Option<FormerIdentity>,
}

/// A role.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are the options of CREATE ROLE")]
pub struct RoleDump {
    pub name: String,
    pub can_log_in: bool,
    pub is_superuser: bool,
    #[serde(default)]
    pub is_noinherit: bool,
    pub password_verifier: Option<PasswordVerifier>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub connection_limit: Option<u32>,
    /// The names and the values of `ALTER ROLE ... SET`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub settings: Vec<(String, String)>,
}

/// One privilege on one table or view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GrantDump {
    /// The role, or None for `PUBLIC`.
    pub role_name: Option<String>,
    /// The table or view.
    pub table_name: String,
    /// The granted privilege.
    pub privilege: Privilege,
}

impl CatalogDump {
    /// Removes the views, and orders them so that each follows the views that it reads, unless they form a cycle.
    pub fn take_sorted_views(&mut self) -> Vec<(TableDefinition, CatalogView)> {
        let mut views = std::mem::take(&mut self.views);
        let mut sorted = Vec::new();
        loop {
            let pending_names: HashSet<_> =
                views.iter().map(|(definition, _)| definition.name.clone()).collect();
            let sorted_count = sorted.len();
            sorted.extend(views.extract_if(.., |(_, view)| {
                !view.list_source_names().any(|name| pending_names.contains(&name))
            }));
            if sorted.len() == sorted_count {
                sorted.append(&mut views);
                return sorted;
            }
        }
    }

    /// Returns the schema of the table or view with `full_name`.
    pub fn get_schema_name(&self, full_name: &str) -> &str {
        self.relation_schemas.get(full_name).map_or(PUBLIC_SCHEMA, String::as_str)
    }
}

impl Catalog {
    /// Returns the objects that exist, except temporary ones.
    pub fn build_dump(&self) -> CatalogDump {
        let (mut dump, access) = (CatalogDump::default(), &self.access);
        let tables = || self.list_tables().filter(|table| !table.is_temporary());
        let mut former_names = self.find_schema(STORE_SCHEMA).map(|_| self.group_former_names());
        for table in tables() {
            let definition = build_restored_definition(table);
            let owner_name = table.owner.and_then(|role| access.find_role_name(role));
            dump.relation_schemas.insert(table.name.clone(), table.sql_name.schema.clone());
            if owner_name.is_some() || !table.comments.is_empty() {
                let (name, owner_name) = (table.name.clone(), owner_name.map(str::to_owned));
                dump.relations.push(RelationDump {
                    name,
                    owner_name,
                    comments: list_comments(table),
                });
            }
            if let Some((column, policy)) = table.find_retention_column().zip(table.retention) {
                dump.retention_policies.push(RetentionDump {
                    table_name: table.name.clone(),
                    column_name: column.name.clone(),
                    period: policy.period,
                });
            }
            match &table.view {
                Some(view) => {
                    // The view of a dropped role must not gain the privileges of the role that restores it.
                    let has_dropped_owner =
                        view.has_owner_privileges && table.owner.is_some() && owner_name.is_none();
                    let has_owner_privileges = view.has_owner_privileges && !has_dropped_owner;
                    let view =
                        CatalogView { has_owner_privileges, has_dropped_owner, ..view.clone() };
                    dump.views.push((definition, view));
                }
                None => dump.tables.push(TableDump {
                    definition,
                    indexes: list_indexes(table),
                    former_identity: former_names.as_mut().map(|names| {
                        let names = names.remove(&table.privilege_id).unwrap_or_default();
                        self.build_former_identity(table, names)
                    }),
                }),
            }
        }

        for (name, role) in access.list_roles() {
            let attributes = access.get_attributes(role);
            let settings = attributes.list_settings();
            let groups =
                access.list_direct_groups(role).filter_map(|group| access.find_role_name(group));
            dump.memberships.extend(groups.map(|group| (name.to_owned(), group.to_owned())));
            dump.roles.push(RoleDump {
                name: name.to_owned(),
                can_log_in: access.has_permission(Permission::Login(role)),
                is_superuser: access.has_permission(Permission::Superuser(role)),
                is_noinherit: !access.has_permission(Permission::Inheritance(role)),
                password_verifier: access.find_verifier(role).cloned(),
                connection_limit: attributes.find_connection_limit(),
                settings: settings.map(|(name, value)| (name.into(), value.into())).collect(),
            });
        }
        for table in tables() {
            let grants = self
                .list_grants(Privilege::ALL.map(|known| known.0), |role, privilege| {
                    Permission::Table(role, table.privilege_id, privilege)
                });
            dump.grants.extend(grants.into_iter().map(|(role_name, privilege)| GrantDump {
                role_name,
                table_name: table.name.clone(),
                privilege,
            }));
        }
        for (name, id) in
            self.list_schemas().filter(|(name, _)| !name.starts_with(TEMPORARY_SCHEMA_PREFIX))
        {
            let privileges =
                [SchemaPrivilege::Usage, SchemaPrivilege::Create, SchemaPrivilege::Ownership];
            let grants = self
                .list_grants(privileges, |role, privilege| Permission::Schema(role, id, privilege));
            dump.schemas.push(name.to_owned());
            dump.schema_grants.push(SchemaDump { name: name.to_owned(), grants });
        }
        let privileges =
            [DatabasePrivilege::Create, DatabasePrivilege::Temporary, DatabasePrivilege::Store];
        dump.database_grants = Some(self.list_grants(privileges, Permission::Database));
        dump.default_grants = self.list_default_grants();
        dump
    }

    /// Returns the default privileges of existing roles and schemas, ordered by scope and role.
    pub fn list_default_grants(&self) -> Vec<DefaultGrantDump> {
        let schema_names: BTreeMap<_, _> =
            self.list_schemas().map(|(name, id)| (id, name)).collect();
        let find_name = |role: Option<RoleId>| Some(self.access.find_role_name(role?)?.to_owned());
        let grants =
            self.access.list_default_privileges().filter_map(|(scope, grantee, privilege)| {
                let schema_name = match scope.schema {
                    Some(schema) => Some((*schema_names.get(&schema)?).to_owned()),
                    None => None,
                };
                let (creator_name, role_name) = (find_name(scope.creator), find_name(grantee));
                Some(DefaultGrantDump { creator_name, schema_name, role_name, privilege })
            });
        grants.collect()
    }

    /// Returns which of `privileges` are granted to each role, or with `None` to `PUBLIC`.
    pub fn list_grants<T: Copy, const N: usize>(
        &self,
        privileges: [T; N],
        build_permission: impl Fn(Option<RoleId>, T) -> Permission,
    ) -> Vec<(Option<String>, T)> {
        let grantees = self.access.list_roles().map(Some).chain([None]).map(Option::unzip);
        iproduct!(grantees, privileges)
            .filter(|&((_, role), privilege)| {
                self.access.has_permission(build_permission(role, privilege))
            })
            .map(|((name, _), privilege)| (name.map(str::to_owned), privilege))
            .collect()
    }
}

/// Returns the definition of `table` without dropped columns and missing values.
fn build_restored_definition(table: &CatalogTable) -> TableDefinition {
    let TableSchema { primary_key, distribution, .. } =
        table.build_schema_without_dropped_columns();
    let columns = table
        .definition
        .columns
        .iter()
        .enumerate()
        .filter(|(index, _)| !table.is_column_dropped(*index));
    let columns = columns
        .map(|(_, column)| ColumnSpecification { missing_value: Value::Null, ..column.clone() })
        .collect();
    TableDefinition { columns, primary_key, distribution, ..table.definition.clone() }
}

fn list_comments(table: &CatalogTable) -> Vec<(Option<String>, String)> {
    let find_name =
        |id| Some(table.schema.columns[table.schema.find_column_by_id(id)?].name.clone());
    table.comments.iter().map(|(id, text)| (id.and_then(find_name), text.clone())).collect()
}

fn list_indexes(table: &CatalogTable) -> Vec<(String, Vec<String>)> {
    let describe_index = |index: &IndexDefinition| {
        let columns = index.columns.iter().filter_map(|&id| table.schema.find_column_by_id(id));
        let names = columns.map(|column| table.schema.columns[column].name.clone());
        (index.name.clone(), names.collect())
    };
    table.indexes.iter().map(describe_index).collect()
}
