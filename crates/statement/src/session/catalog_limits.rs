//! Keeps the DDL of one role from using up what all roles share: full names, and the catalog's memory.

use rumordb_catalog::{
    Catalog, DatabasePrivilege, RelationName, SchemaPrivilege, TEMPORARY_SCHEMA_PREFIX,
};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::Session;

/// The size of a change that any role may make, such as a small temporary table.
const EXEMPT_CHANGE_BYTES: usize = 512;
/// The same for a role that can create permanent tables.
const EXEMPT_CREATOR_CHANGE_BYTES: usize = 4 << 10;
/// The same for a superuser, whose ordinary DDL thus always works.
const EXEMPT_SUPERUSER_CHANGE_BYTES: usize = 64 << 10;
/// The number of permissions that any `GRANT` may have, such as those of one more role.
const EXEMPT_PERMISSION_COUNT: usize = 256;
/// The memory of one grant or revocation of a permission, in each copy of the catalog.
const PERMISSION_CHANGE_BYTES: usize = 800;
/// The limit of those changes, as a multiple of that of the definitions.
const PERMISSION_LIMIT_FACTOR: usize = 4;

impl Session {
    /// Fails if the full name of the new relation `name` belongs to another schema, as that of
    /// `public."finance.payroll"` does.
    pub(super) fn check_full_name(&self, name: &RelationName) -> SqlResult<()> {
        let (full_name, catalog) = (name.to_string(), &self.snapshot.catalog);
        let holder =
            catalog.find_relation(&full_name).or_else(|| catalog.find_indexed_table(&full_name));
        if let Some(RelationName { schema, .. }) = holder.map(|table| &table.sql_name)
            && *schema != name.schema
        {
            let message = format!(
                "a relation in schema \"{schema}\" already has the full name \"{full_name}\""
            );
            return Err(SqlError::new(SqlState::DUPLICATE_TABLE, message));
        }
        let mut prefixes = full_name.match_indices('.').map(|(index, _)| &full_name[..index]);
        let is_other_schema = |prefix: &str| {
            prefix != name.schema
                && (prefix.starts_with(TEMPORARY_SCHEMA_PREFIX) && !prefix.contains('.')
                    || catalog.find_schema(prefix).is_some())
        };
        match prefixes.any(is_other_schema) {
            true => self.require_superuser(
                "use a name that starts with that of another schema and a period",
            ),
            false => Ok(()),
        }
    }

    /// Fails with SQLSTATE 54000 if the role may not grow the statement's catalog to `changed`. Every
    /// node keeps all entries in memory, also those of dropped tables, for reads at earlier cuts.
    pub(super) fn check_catalog_size(&self, changed: &Catalog) -> SqlResult<()> {
        let byte_count = changed.get_history_byte_count();
        let (limit, exempt_byte_count) = self.compute_catalog_limits(changed);
        if byte_count
            <= limit.max(self.snapshot.catalog.get_history_byte_count() + exempt_byte_count)
        {
            return Ok(());
        }
        let message = format!(
            "the definitions in the catalog, with all earlier ones, would exceed this role's limit of {limit} bytes"
        );
        Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            .with_hint("The limit grows with memory_limit_mib."))
    }

    /// Fails with SQLSTATE 54000 if the role may not grant `permission_count` more permissions.
    pub(super) fn check_grant_size(&self, permission_count: usize) -> SqlResult<()> {
        let catalog = &self.snapshot.catalog;
        // The node and the transaction have a copy besides those of the replicas.
        let copy_count = self.node.replication.get_storage().list_replicas().len() + 2;
        let limit = PERMISSION_LIMIT_FACTOR * self.compute_catalog_limits(catalog).0
            / (copy_count * PERMISSION_CHANGE_BYTES);
        let total_count =
            catalog.get_access_control().get_permission_change_count() + permission_count;
        if permission_count <= EXEMPT_PERMISSION_COUNT || total_count <= limit {
            return Ok(());
        }
        let message = format!(
            "the catalog would hold {total_count} grants and revocations of one privilege for one role, \
             with all earlier ones; this role's limit is {limit}"
        );
        Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            .with_hint("The limit grows with memory_limit_mib."))
    }

    /// Returns the role's limit for the definitions in `catalog`, and the size of a change that is exempt
    /// from it, in bytes.
    ///
    /// Roles with fewer privileges reach their limit first, so they cannot stop the DDL of the others.
    fn compute_catalog_limits(&self, catalog: &Catalog) -> (usize, usize) {
        let can_create = || {
            self.require_database_privilege(DatabasePrivilege::Create).is_ok()
                || catalog.list_schemas().any(|schema| {
                    !schema.0.starts_with(TEMPORARY_SCHEMA_PREFIX)
                        && self.require_schema_privilege(schema, SchemaPrivilege::Create).is_ok()
                })
        };
        let (divisor, exempt_byte_count) = match self.get_creating_role() {
            None => (4, EXEMPT_SUPERUSER_CHANGE_BYTES),
            Some(_) if can_create() => (5, EXEMPT_CREATOR_CHANGE_BYTES),
            Some(_) => (8, EXEMPT_CHANGE_BYTES),
        };
        let limit = self.node.engine.get_executor().get_resource_usage().memory_limit / divisor;
        (limit, exempt_byte_count)
    }
}
