//! Default privileges. As in PostgreSQL, the statement that creates an object turns them into grants on it.

use serde::{Deserialize, Serialize};

use super::{
    AccessChange, AccessControl, Grant, Permission, Privilege, RoleId, SchemaId, SchemaPrivilege,
};

/// The new objects to which a default privilege applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DefaultScope {
    /// The role that creates them, or `None` for the role of the configuration.
    pub creator: Option<RoleId>,
    /// Their schema, or `None` for any.
    pub schema: Option<SchemaId>,
}

/// A privilege on the new objects of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DefaultPrivilege {
    /// On tables and views.
    Table(Privilege),
    /// On schemas.
    Schema(SchemaPrivilege),
}

impl AccessControl {
    /// Iterates over the default privileges of existing roles, ordered by scope and grantee.
    pub fn list_default_privileges(
        &self,
    ) -> impl Iterator<Item = (DefaultScope, Option<RoleId>, DefaultPrivilege)> {
        let first_scope = DefaultScope { creator: None, schema: None };
        let first =
            Permission::Default(first_scope, None, DefaultPrivilege::Table(Privilege::ALL[0].0));
        self.permissions.range(first..).filter_map(|(&permission, _)| {
            let Permission::Default(scope, grantee, privilege) = permission else { return None };
            let mut roles = scope.creator.into_iter().chain(grantee);
            (self.has_permission(permission)
                && roles.all(|role| self.find_role_name(role).is_some()))
            .then_some((scope, grantee, privilege))
        })
    }

    /// Returns the grants on an object that is created in `scope`. `build_permission` returns the
    /// permission on it, unless a default privilege is for another kind of object.
    pub fn build_default_grants(
        &self,
        scope: DefaultScope,
        build_permission: impl Fn(Option<RoleId>, DefaultPrivilege) -> Option<Permission>,
    ) -> Vec<AccessChange> {
        let scopes = [scope, DefaultScope { schema: None, ..scope }];
        let defaults = self.list_default_privileges().filter(|default| scopes.contains(&default.0));
        let build_grant = |(scope, grantee, privilege)| {
            let permission = build_permission(grantee, privilege)?;
            let source = Permission::Default(scope, grantee, privilege);
            let seen_revocations =
                self.list_revocations(permission).chain(self.list_revocations(source)).collect();
            Some(AccessChange::GrantByDefault {
                permission,
                source: source.into(),
                seen_revocations,
            })
        };
        defaults.filter_map(build_grant).collect()
    }

    /// Returns whether `grant` is caused by a default privilege with a concurrent revocation. A later one
    /// leaves existing objects unchanged, and an uncommitted one is later.
    pub(super) fn is_source_revoked(&self, grant: &Grant) -> bool {
        let Some(&(source, commit)) = grant.source.as_deref() else { return false };
        let mut revocations =
            self.permissions.get(&source).into_iter().flat_map(|history| &history.revocations);
        revocations.any(|(id, &revocation_commit)| {
            !grant.seen_revocations.contains(id)
                && revocation_commit != commit
                && (self.default_revocation_cuts.get(id))
                    .is_some_and(|seen| commit.is_none_or(|commit| !seen.contains_commit(commit)))
        })
    }
}
