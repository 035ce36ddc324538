//! The role of a session, and what it may do.

use std::sync::Arc;

use rumordb_catalog::{
    AccessControl, CatalogTable, DatabasePrivilege, Permission, Privilege, RoleId, SchemaId,
    SchemaPrivilege,
};

/// The role that a client has authenticated as, or has chosen with `SET ROLE`.
#[derive(Clone)]
pub enum Principal {
    /// The superuser in the nodes' configuration, which no statement can change.
    Administrator,
    /// A role of the catalog. It loses all access once its name no longer refers to it, or once the
    /// role that has assumed it, if there is one, may no longer do so.
    Role(Arc<str>, RoleId, Option<Arc<Principal>>),
}

impl Principal {
    /// Returns the role of [`CatalogTable::owner`]. One that is dropped has no name and no access.
    pub(crate) fn from_owner(access: &AccessControl, owner: Option<RoleId>) -> Self {
        owner.map_or(Self::Administrator, |role| {
            Self::Role(access.find_role_name(role).unwrap_or_default().into(), role, None)
        })
    }

    /// Returns the role, unless it is that of the configuration.
    pub(crate) fn get_role_id(&self) -> Option<RoleId> {
        if let Self::Role(_, role, _) = self { Some(*role) } else { None }
    }

    /// Returns whether the role may act as `group`, which is `None` for the role of the configuration.
    pub(crate) fn is_member(&self, access: &AccessControl, group: Option<RoleId>) -> bool {
        self.is_superuser(access)
            || (self.find_role(access).zip(group))
                .is_some_and(|(role, group)| access.list_groups(role).contains(&group))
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
        table.owner.is_some_and(|owner| self.has_inherited_role(access, |role| role == owner))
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

    /// Returns whether the role, one that it inherits from or `PUBLIC` holds the permission that `build_permission` returns for it.
    fn is_granted(
        &self,
        access: &AccessControl,
        build_permission: impl Fn(Option<RoleId>) -> Permission,
    ) -> bool {
        let has_permission = |grantee| access.has_permission(build_permission(grantee));
        self.has_inherited_role(access, |role| has_permission(Some(role)) || has_permission(None))
    }

    /// Returns whether the role, or one whose privileges it inherits, satisfies `predicate`.
    fn has_inherited_role(
        &self,
        access: &AccessControl,
        predicate: impl Fn(RoleId) -> bool,
    ) -> bool {
        self.find_role(access).is_some_and(|role| {
            predicate(role) || access.list_inherited_roles(role).into_iter().any(predicate)
        })
    }

    /// Returns the role of the catalog, unless it has lost all access.
    pub(crate) fn find_role(&self, access: &AccessControl) -> Option<RoleId> {
        let Self::Role(name, role, login) = self else { return None };
        let is_permitted = login.as_ref().is_none_or(|login| login.is_member(access, Some(*role)));
        access.find_role(name).filter(|current| current == role && is_permitted)
    }
}
