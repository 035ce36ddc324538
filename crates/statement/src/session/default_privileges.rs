//! The scopes of `ALTER DEFAULT PRIVILEGES`, and the grants that it causes on new objects.

use itertools::{Itertools, iproduct};
use rumordb_catalog::{CatalogTable, DefaultPrivilege, DefaultScope, Permission, RoleId, SchemaId};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::Session;
use crate::limits::{MAX_PERMISSION_COUNT, check_complexity};
use crate::plan::{STORE_SCHEMA, build_undefined_schema_error};

impl Session {
    /// Returns the scopes that a statement names, and checks that the role may change their `privileges`.
    pub(super) fn list_default_scopes(
        &self,
        privileges: &[DefaultPrivilege],
        creator_names: &[String],
        schema_names: &[String],
    ) -> SqlResult<Vec<DefaultScope>> {
        if matches!(privileges, [DefaultPrivilege::Schema(_), ..]) && !schema_names.is_empty() {
            let message = "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS";
            return Err(SqlError::new(SqlState(*b"0LP01"), message));
        }
        let scope_count = creator_names.len() * schema_names.len();
        check_complexity(scope_count, MAX_PERMISSION_COUNT, "combinations of a role and a schema")?;
        let names = creator_names.iter().map(String::as_str).pad_using(1, |_| "current_user");
        let creators: Vec<_> = names
            .map(|name| self.resolve_own_role(name, "change its default privileges"))
            .try_collect()?;
        let get_schema = |name: &String| {
            self.snapshot
                .catalog
                .find_schema(name)
                .map(Some)
                .ok_or_else(|| build_undefined_schema_error(name))
        };
        let schemas: Vec<_> =
            schema_names.iter().map(get_schema).pad_using(1, |_| Ok(None)).try_collect()?;
        Ok(iproduct!(creators, schemas)
            .map(|(creator, schema)| DefaultScope { creator, schema })
            .collect())
    }

    /// Grants the default privileges on `table`, which the statement has created.
    pub(super) fn grant_table_defaults(&mut self, table: &CatalogTable) -> SqlResult<()> {
        if table.is_temporary() || table.sql_name.schema == STORE_SCHEMA {
            return Ok(());
        }
        self.grant_defaults(
            Some(table.schema_id),
            self.get_principal().get_role_id(),
            |grantee, privilege| {
                let DefaultPrivilege::Table(privilege) = privilege else { return None };
                Some(Permission::Table(grantee, table.privilege_id, privilege))
            },
        )
    }

    /// Grants the default privileges of `creator` on the schema `name`, which the statement has created.
    pub(super) fn grant_schema_defaults(
        &mut self,
        name: &str,
        creator: Option<RoleId>,
    ) -> SqlResult<()> {
        let Some(schema) = self.snapshot.catalog.find_schema(name).filter(|_| name != STORE_SCHEMA)
        else {
            return Ok(());
        };
        self.grant_defaults(None, creator, |grantee, privilege| {
            let DefaultPrivilege::Schema(privilege) = privilege else { return None };
            Some(Permission::Schema(grantee, schema, privilege))
        })
    }

    fn grant_defaults(
        &mut self,
        schema: Option<SchemaId>,
        creator: Option<RoleId>,
        build_permission: impl Fn(Option<RoleId>, DefaultPrivilege) -> Option<Permission>,
    ) -> SqlResult<()> {
        let access = self.snapshot.catalog.get_access_control();
        let changes =
            access.build_default_grants(DefaultScope { creator, schema }, build_permission);
        self.check_grant_size(changes.len())?;
        self.add_access_changes(changes)
    }
}
