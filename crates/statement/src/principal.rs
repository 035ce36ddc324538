//! The role of a session, and what it may do.

use std::sync::Arc;

use rumordb_catalog::{
    AccessControl, CatalogTable, DatabasePrivilege, Permission, Privilege, RoleId, SchemaId,
    SchemaPrivilege,
};

/// The role that a client has authenticated as.
#[derive(Clone)]
pub enum Principal {
    /// The superuser in the nodes' configuration, which no statement can change.
    Administrator,
    /// A role of the catalog. It loses all access once its name no longer refers to it.
    Role(Arc<str>, RoleId),
}

impl Principal {
    /// Returns the role of [`CatalogTable::owner`]. One that is dropped has no name and no access.
    pub(crate) fn from_owner(access: &AccessControl, owner: Option<RoleId>) -> Self {
        owner.map_or(Self::Administrator, |role| {
            Self::Role(access.find_role_name(role).unwrap_or_default().into(), role)
        })
    }

    /// Returns whether the role may run any statement.
    pub(crate) fn is_superuser(&self, access: &AccessControl) -> bool {
        matches!(self, Self::Administrator)
            || self
                .find_role(access)
                .is_some_and(|role| access.has_permission(Permission::Superuser(role)))
    }

    /// Returns whether the role has `privilege` on `table`.
    pub fn has_privilege(
        &self,
        access: &AccessControl,
        table: &CatalogTable,
        privilege: Privilege,
    ) -> bool {
        self.is_granted(access, |grantee| Permission::Table(grantee, table.privilege_id, privilege))
            || self.is_owner(access, table)
    }

    /// Returns whether the role may alter `table` and grant privileges on it.
    pub(crate) fn is_owner(&self, access: &AccessControl, table: &CatalogTable) -> bool {
        table.owner.is_some_and(|owner| self.find_role(access) == Some(owner))
            || self.is_superuser(access)
    }

    /// Returns whether the role has `privilege` on `schema`.
    pub fn has_schema_privilege(
        &self,
        access: &AccessControl,
        schema: SchemaId,
        privilege: SchemaPrivilege,
    ) -> bool {
        let is_granted = |privilege| {
            self.is_granted(access, |grantee| Permission::Schema(grantee, schema, privilege))
        };
        self.is_superuser(access) || is_granted(privilege) || is_granted(SchemaPrivilege::Ownership)
    }

    /// Returns whether the role has `privilege` on the database.
    pub(crate) fn has_database_privilege(
        &self,
        access: &AccessControl,
        privilege: DatabasePrivilege,
    ) -> bool {
        self.is_superuser(access)
            || self.is_granted(access, |grantee| Permission::Database(grantee, privilege))
    }

    /// Returns whether the role or `PUBLIC` holds the permission that `build_permission` returns for it.
    fn is_granted(
        &self,
        access: &AccessControl,
        build_permission: impl Fn(Option<RoleId>) -> Permission,
    ) -> bool {
        let has_permission = |grantee| access.has_permission(build_permission(grantee));
        self.find_role(access)
            .is_some_and(|role| has_permission(Some(role)) || has_permission(None))
    }

    fn find_role(&self, access: &AccessControl) -> Option<RoleId> {
        let Self::Role(name, role) = self else { return None };
        access.find_role(name).filter(|current| current == role)
    }
}
