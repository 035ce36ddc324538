//! Executes `GRANT role TO role` and its `REVOKE`.

use itertools::Itertools;
use rumordb_catalog::{Permission, RoleId};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::Session;
use super::roles::{combine_permissions, generate_id};

impl Session {
    /// Makes each of `member_names` a member of each of `group_names`, or ends that.
    pub(super) fn change_memberships(
        &mut self,
        is_grant: bool,
        group_names: &[String],
        member_names: &[String],
    ) -> SqlResult<()> {
        let catalog = self.snapshot.catalog.clone();
        let access = catalog.get_access_control();
        let groups: Vec<_> =
            group_names.iter().unique().map(|name| self.get_role(access, name)).try_collect()?;
        // The role of the configuration can act as any role in any case.
        let member_names = member_names.iter().map(|name| self.resolve_role_name(name));
        let member_names = member_names.filter(|name| *name != &*self.node.administrator).unique();
        let members: Vec<_> =
            member_names.map(|name| self.get_role(access, name).map(Some)).try_collect()?;
        let permissions = combine_permissions(&members, &groups, &[()], |member, group, ()| {
            Permission::Membership(member.expect("PUBLIC is no member"), group)
        })?;
        if is_grant {
            self.check_grant_size(permissions.len())?;
            // Each member joins each group, so a cycle through several new memberships implies one through a single one.
            for &group in &groups {
                let ancestors = access.list_groups(group);
                if let Some(&member) =
                    members.iter().flatten().find(|member| ancestors.contains(member))
                {
                    let [group, member] =
                        [group, member].map(|role| access.find_role_name(role).unwrap_or_default());
                    let message = format!("role \"{group}\" is a member of role \"{member}\"");
                    return Err(SqlError::new(SqlState(*b"0LP01"), message));
                }
            }
        }
        let build_change =
            |permission| access.build_permission_change(permission, is_grant, generate_id());
        self.add_access_changes(permissions.into_iter().map(build_change).collect())
    }

    /// Returns the role `name`, which is `None` for that of the configuration. The session must be a member of it.
    pub(super) fn resolve_own_role(&self, name: &str, action: &str) -> SqlResult<Option<RoleId>> {
        let (name, access) =
            (self.resolve_role_name(name), self.snapshot.catalog.get_access_control());
        let role =
            (name != &*self.node.administrator).then(|| self.get_role(access, name)).transpose()?;
        self.require_permission(
            self.get_principal(),
            |access| self.get_principal().is_member(access, role),
            |_| format!("permission denied: only a superuser or a member of role \"{name}\" can {action}"),
        )?;
        Ok(role)
    }

    /// Replaces `CURRENT_USER` and its relatives.
    pub(super) fn resolve_role_name<'a>(&'a self, name: &'a str) -> &'a str {
        match name {
            "current_role" | "current_user" => self.get_settings().get_current_user(),
            "session_user" => self.get_settings().get_user(),
            _ => name,
        }
    }
}
