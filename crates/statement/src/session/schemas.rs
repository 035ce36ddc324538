//! Executes the statements about schemas, and chooses the schema of a new table or view.

use itertools::Itertools;
use rumordb_catalog::{
    AccessControl, CatalogTable, DatabasePrivilege, PUBLIC_SCHEMA, Permission, RelationName,
    RoleId, STORE_SCHEMA, SchemaId, SchemaPrivilege, TEMPORARY_SCHEMA_PREFIX,
};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::Session;
use crate::parser::syntax::TableName;
use crate::parser::{Persistence, SchemaStatement};
use crate::plan::{
    BUILTIN_SCHEMAS, TEMPORARY_SCHEMA_ALIAS, build_undefined_schema_error, refuse_features,
};
use crate::principal::Principal;

impl Session {
    pub(super) async fn change_schemas(&mut self, statement: &SchemaStatement) -> SqlResult<()> {
        match statement {
            SchemaStatement::Create { name, owner_name, if_not_exists } => {
                let owner = owner_name
                    .as_ref()
                    .map_or(Ok(self.get_creating_role()), |name| self.resolve_new_owner(name))?;
                // As in PostgreSQL, `AUTHORIZATION` selects whose default privileges apply.
                let creator =
                    if owner_name.is_some() { owner } else { self.get_principal().get_role_id() };
                let result = self
                    .create_schema(name, owner)
                    .and_then(|()| self.grant_schema_defaults(name, creator));
                self.skip_error(result, *if_not_exists, SqlState::DUPLICATE_SCHEMA).map(drop)
            }
            SchemaStatement::SetOwner { name, owner_name } => {
                let schema = self.get_schema(name, SchemaPrivilege::Ownership)?;
                let owner = self.resolve_new_owner(owner_name)?;
                if owner != self.get_principal().get_role_id()
                    || !self.is_direct_schema_owner(schema)
                {
                    self.require_database_privilege(DatabasePrivilege::Create)?;
                }
                self.set_schema_owner(schema, owner)
            }
            SchemaStatement::Drop { names, if_exists, is_cascading } => {
                self.drop_schemas(names, *if_exists, *is_cascading).await
            }
        }
    }

    /// Returns the name that `CREATE` gives a relation, and checks that the role may create it.
    pub(super) fn resolve_new_name(
        &mut self,
        name: &TableName,
        persistence: Persistence,
    ) -> SqlResult<RelationName> {
        let is_temporary = match name.schema.as_deref() {
            None => {
                persistence != Persistence::Permanent
                    || self.get_name_scope().search_path.temporary_index == Some(0)
            }
            Some(schema) => {
                schema == TEMPORARY_SCHEMA_ALIAS || name.schema == self.temporary_schema
            }
        };
        if is_temporary {
            self.require_database_privilege(DatabasePrivilege::Temporary)?;
            return Ok(RelationName::new(self.open_temporary_schema(), &name.name));
        }
        if persistence != Persistence::Permanent {
            let message = "cannot create temporary relation in non-temporary schema";
            return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        let schema = name
            .schema
            .clone()
            .or_else(|| self.get_name_scope().search_path.schemas.first().cloned());
        let schema = schema.ok_or_else(|| {
            SqlError::new(SqlState::INVALID_SCHEMA_NAME, "no schema has been selected to create in")
        })?;
        self.get_schema(&schema, SchemaPrivilege::Create)?;
        let name = RelationName::new(schema, &name.name);
        self.check_full_name(&name).map(|()| name)
    }

    /// Returns the schema called `name`, on which the role must have `privilege`.
    pub(super) fn get_schema(&self, name: &str, privilege: SchemaPrivilege) -> SqlResult<SchemaId> {
        if BUILTIN_SCHEMAS.contains(&name) || name.starts_with(TEMPORARY_SCHEMA_PREFIX) {
            return Err(SqlError::new(
                SqlState::INSUFFICIENT_PRIVILEGE,
                format!("permission denied for schema {name}"),
            ));
        }
        let schema = self
            .snapshot
            .catalog
            .find_schema(name)
            .ok_or_else(|| build_undefined_schema_error(name))?;
        self.require_schema_privilege((name, schema), privilege).map(|()| schema)
    }

    pub(super) fn create_schema(&mut self, name: &str, owner: Option<RoleId>) -> SqlResult<()> {
        if name.starts_with("pg_") {
            let message =
                format!("unacceptable schema name \"{name}\": the prefix \"pg_\" is reserved");
            return Err(SqlError::new(SqlState::RESERVED_NAME, message));
        }
        if BUILTIN_SCHEMAS.contains(&name) || self.snapshot.catalog.find_schema(name).is_some() {
            return Err(build_duplicate_schema_error(name));
        }
        if name == STORE_SCHEMA {
            self.require_superuser("create the schema of publications and stores")?;
        }
        self.require_database_privilege(DatabasePrivilege::Create)?;
        self.change_catalog(|catalog| Ok(catalog.build_schema_mutation(name, true)))?;
        let schema = self.snapshot.catalog.find_schema(name);
        let schema = schema.ok_or_else(|| build_undefined_schema_error(name))?;
        self.scope.created_schemas.push(name.to_owned());
        self.set_schema_owner(schema, owner)
    }

    /// Fails if another role has committed one of the schemas `names` since the transaction created
    /// it. The commit would make this role one of its owners.
    pub(super) fn check_schemas_are_new(&self, names: &[String]) -> SqlResult<()> {
        names.iter().try_for_each(|name| match self.get_committed_catalog().find_schema(name) {
            Some(schema) => self
                .require_schema_privilege((name, schema), SchemaPrivilege::Ownership)
                .map_err(|_| build_duplicate_schema_error(name)),
            None => Ok(()),
        })
    }

    fn is_direct_schema_owner(&self, schema: SchemaId) -> bool {
        let permission = Permission::Schema(
            self.get_principal().get_role_id(),
            schema,
            SchemaPrivilege::Ownership,
        );
        self.snapshot.catalog.get_access_control().has_permission(permission)
    }

    /// Returns the role `name` as the owner of `table`. It must be able to create the table, unless a superuser names it.
    pub(super) fn resolve_table_owner(
        &self,
        table: &CatalogTable,
        name: &str,
    ) -> SqlResult<Option<RoleId>> {
        let owner = self.resolve_new_owner(name)?;
        let is_permitted = |access: &AccessControl| {
            owner == table.owner
                || table.is_temporary()
                || self.get_principal().is_superuser(access)
                || Principal::from_owner(access, owner).has_schema_privilege(
                    access,
                    table.schema_id,
                    SchemaPrivilege::Create,
                )
        };
        self.require_permission(self.get_principal(), is_permitted, |_| {
            format!(
                "permission denied for schema {}: the new owner lacks CREATE",
                table.sql_name.schema
            )
        })?;
        Ok(owner)
    }

    fn set_schema_owner(&mut self, schema: SchemaId, owner: Option<RoleId>) -> SqlResult<()> {
        let roles = self.snapshot.catalog.get_access_control().list_roles();
        let states = roles.map(|(_, role)| {
            (
                Permission::Schema(Some(role), schema, SchemaPrivilege::Ownership),
                Some(role) == owner,
            )
        });
        self.set_permissions(states.collect())
    }

    async fn drop_schemas(
        &mut self,
        names: &[String],
        if_exists: bool,
        is_cascading: bool,
    ) -> SqlResult<()> {
        refuse_features(&[(names.iter().any(|name| name == PUBLIC_SCHEMA), "DROP SCHEMA public")])?;
        let mut existing_names = Vec::new();
        for name in names.iter().unique() {
            let schema = self.get_schema(name, SchemaPrivilege::Ownership);
            existing_names.extend(
                self.skip_error(schema, if_exists, SqlState::INVALID_SCHEMA_NAME)?.map(|_| name),
            );
        }
        let relations = self
            .snapshot
            .catalog
            .list_tables()
            .filter(|table| names.contains(&table.sql_name.schema));
        let relations = relations.cloned().collect_vec();
        if let Some(table) = relations.first().filter(|_| !is_cascading) {
            let message = format!(
                "cannot drop schema {} because it contains \"{}\"",
                table.sql_name.schema, table.sql_name.name
            );
            return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_hint("Use DROP SCHEMA ... CASCADE to drop its tables and views too."));
        }
        self.join_visible_rows(&relations.iter().map(|table| table.name.clone()).collect_vec())
            .await?;
        self.drop_with_dependents(relations, true)?;
        existing_names.into_iter().try_for_each(|name| {
            self.change_catalog(|catalog| Ok(catalog.build_schema_mutation(name, false)))
        })
    }
}

fn build_duplicate_schema_error(name: &str) -> SqlError {
    SqlError::new(SqlState::DUPLICATE_SCHEMA, format!("schema \"{name}\" already exists"))
}
