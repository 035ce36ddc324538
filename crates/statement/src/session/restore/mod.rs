//! Executes `CALL rumordb.restore_catalog(json)`, which creates the objects of a backup.

mod conflicts;

use itertools::Itertools;
use rumordb_catalog::{
    Alteration, CatalogChange, CatalogDump, DatabasePrivilege, DefaultScope, GrantDump,
    IndexDefinition, NewRelation, Permission, RelationDump, RetentionDump, RetentionPolicy,
    RoleDump, RoleId, SchemaDump, SchemaPrivilege, TableDump,
};
use rumordb_types::{MutationBody, SqlError, SqlResult, SqlState};

use self::conflicts::build_conflict_restoration;
use super::Session;
use super::roles::generate_id;
use crate::parser::{AccessStatement, RoleOptions};
use crate::plan::find_table;
use crate::values::find_column_id;

impl Session {
    /// Creates the objects of `json`, a [`CatalogDump`]. Fails if one of their names is in use.
    pub(super) async fn restore_catalog(&mut self, json: String) -> SqlResult<()> {
        self.require_superuser("restore a backup")?;
        let parse_dump = move || {
            serde_json::from_str::<CatalogDump>(&json).map_err(|error| {
                SqlError::new(
                    SqlState::INVALID_PARAMETER_VALUE,
                    format!("invalid catalog: {error}"),
                )
            })
        };
        let mut dump = self.node.run_planning(parse_dump).await?;
        let rows = std::mem::take(&mut dump.conflicts);
        if let Some(mutation) = self.node.run_planning(|| build_conflict_restoration(rows)).await? {
            self.transaction.writes.add_mutation(&self.node, mutation)?;
        }
        for name in &dump.schemas {
            if self.snapshot.catalog.find_schema(name).is_none() {
                self.create_schema(name, None)?;
            }
        }

        for table in std::mem::take(&mut dump.tables) {
            self.restore_table(dump.get_schema_name(&table.definition.name), table)?;
            tokio::task::yield_now().await;
        }
        for RetentionDump { table_name, column_name, period } in
            std::mem::take(&mut dump.retention_policies)
        {
            let table = find_table(&self.snapshot.catalog, &table_name)?;
            let column = find_column_id(&table.schema, &column_name)?;
            let policy = Some(RetentionPolicy { column, period });
            self.change_catalog(|catalog| catalog.build_retention_mutation(&table, policy))?;
        }
        for (definition, mut view) in dump.take_sorted_views() {
            self.check_name_is_free(&definition.name, false)?;
            let schema_name = dump.get_schema_name(&definition.name);
            // No role has this id, so the view has the privileges of a dropped role.
            let owner = std::mem::take(&mut view.has_dropped_owner).then(generate_id);
            view.has_owner_privileges |= owner.is_some();
            self.create_relation(NewRelation {
                view: Some(view),
                ..NewRelation::for_table(definition, schema_name, owner)
            })?;
            tokio::task::yield_now().await;
        }
        for RoleDump {
            name,
            can_log_in,
            is_superuser,
            is_noinherit,
            password_verifier,
            connection_limit,
            settings,
        } in dump.roles
        {
            let options = RoleOptions {
                can_log_in: Some(can_log_in),
                is_superuser: Some(is_superuser),
                inherits: is_noinherit.then_some(false),
                password: password_verifier.map(|verifier| verifier.0),
                connection_limit: connection_limit.map(i64::from),
                settings: settings.into_iter().map(|(name, value)| (name, Some(value))).collect(),
                ..RoleOptions::default()
            };
            self.change_access(&AccessStatement::CreateRole(name, options)).await?;
            tokio::task::yield_now().await;
        }
        self.restore_owners_and_comments(dump.relations)?;
        let mut states: Vec<_> =
            dump.grants.into_iter().map(|grant| self.build_grant(grant)).try_collect()?;
        // Concurrent grants may have left a cycle, which `GRANT` would refuse.
        for (member, group) in dump.memberships {
            let get_role = |name| self.get_role(self.snapshot.catalog.get_access_control(), name);
            states.push((Permission::Membership(get_role(&member)?, get_role(&group)?), true));
        }
        for grant in dump.default_grants {
            let schema =
                grant.schema_name.map(|name| self.get_schema(&name, SchemaPrivilege::Usage));
            let scope = DefaultScope {
                creator: self.find_grantee(grant.creator_name)?,
                schema: schema.transpose()?,
            };
            states.push((
                Permission::Default(scope, self.find_grantee(grant.role_name)?, grant.privilege),
                true,
            ));
        }
        for SchemaDump { name, grants } in dump.schema_grants {
            let schema = self.get_schema(&name, SchemaPrivilege::Ownership)?;
            states.extend(self.build_grants(
                grants,
                SchemaPrivilege::Usage,
                |role, privilege| Permission::Schema(role, schema, privilege),
            )?);
        }
        if let Some(grants) = dump.database_grants {
            states.extend(self.build_grants(
                grants,
                DatabasePrivilege::Temporary,
                Permission::Database,
            )?);
        }
        self.set_permissions(states)
    }

    /// Makes one change for all `relations`, because each change resolves the whole catalog.
    fn restore_owners_and_comments(&mut self, relations: Vec<RelationDump>) -> SqlResult<()> {
        let mut changes = Vec::new();
        for relation in relations {
            let table = self.get_relation(&relation.name)?;
            let build_change =
                |alteration| self.snapshot.catalog.build_alteration_mutation(&table, alteration);
            if let Some(name) = relation.owner_name {
                changes.push(build_change(Alteration::SetOwner(self.resolve_new_owner(&name)?))?);
            }
            for (column_name, text) in relation.comments {
                let column =
                    column_name.map(|name| find_column_id(&table.schema, &name)).transpose()?;
                changes.push(build_change(Alteration::SetComment(column, Some(text)))?);
            }
        }
        let change = changes.into_iter().reduce(concatenate_changes);
        change.map_or(Ok(()), |change| self.change_catalog(|_| Ok(change)))
    }

    fn restore_table(
        &mut self,
        schema_name: &str,
        TableDump { definition, indexes, former_identity }: TableDump,
    ) -> SqlResult<()> {
        self.check_name_is_free(&definition.name, false)?;
        let name = definition.name.clone();
        let relation = NewRelation::for_table(definition, schema_name, None);
        // An equal definition would otherwise give a column a former id, which may have meant another.
        let nonce = former_identity.as_ref().map(|_| rand::random());
        let nonce = nonce.or_else(|| self.choose_relation_nonce());
        self.change_catalog(|catalog| catalog.build_relation_mutation_with_nonce(relation, nonce))?;
        let table = self.get_relation(&name)?;
        if let Some(identity) = former_identity {
            self.change_catalog(|catalog| Ok(catalog.build_identity_mutation(&table, &identity)))?;
        }
        let find_id = |name: &String| find_column_id(&table.schema, name);
        indexes.into_iter().try_for_each(|(name, column_names)| {
            self.check_name_is_free(&name, false)?;
            let columns = column_names.iter().map(find_id).collect::<SqlResult<_>>()?;
            let index = IndexDefinition { name: name.clone(), columns };
            self.change_catalog(|catalog| Ok(catalog.build_index_mutation(&table, index, true)))?;
            self.build_index(&table, &name)
        })
    }

    fn build_grant(&self, grant: GrantDump) -> SqlResult<(Permission, bool)> {
        let table = self.get_relation(&grant.table_name)?;
        Ok((
            Permission::Table(
                self.find_grantee(grant.role_name)?,
                table.privilege_id,
                grant.privilege,
            ),
            true,
        ))
    }

    /// Returns the permissions of `grants`. `PUBLIC` may have `default_privilege` without a grant, so
    /// that is revoked unless `grants` has it.
    fn build_grants<T: Copy + PartialEq>(
        &self,
        grants: Vec<(Option<String>, T)>,
        default_privilege: T,
        build_permission: impl Fn(Option<RoleId>, T) -> Permission,
    ) -> SqlResult<Vec<(Permission, bool)>> {
        let is_revoked = !grants.contains(&(None, default_privilege));
        let revocation = is_revoked.then(|| Ok((build_permission(None, default_privilege), false)));
        let grants = grants.into_iter().map(|(name, privilege)| {
            Ok((build_permission(self.find_grantee(name)?, privilege), true))
        });
        grants.chain(revocation).collect()
    }

    fn find_grantee(&self, role_name: Option<String>) -> SqlResult<Option<RoleId>> {
        role_name
            .map(|name| self.get_role(self.snapshot.catalog.get_access_control(), &name))
            .transpose()
    }
}

fn concatenate_changes(mut first: CatalogChange, second: CatalogChange) -> CatalogChange {
    match (&mut first.0.body, second.0.body) {
        (MutationBody::Operations(first), MutationBody::Operations(second)) => first.extend(second),
        _ => unreachable!("a catalog change consists of operations"),
    }
    first.1.join(&second.1);
    first
}
