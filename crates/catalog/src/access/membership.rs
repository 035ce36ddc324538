//! The graph of role memberships.
//!
//! Concurrent grants can close a cycle. All its memberships then apply, because each was granted on purpose,
//! and they are conflicts until one is revoked.

use std::collections::BTreeSet;

use rumordb_types::encoding::hash_to_integer;

use super::{AccessControl, ChangeId, Permission, RoleId};

const MIN_ROLE: RoleId = ChangeId { timestamp: i64::MIN, nonce: 0 };
const MAX_ROLE: RoleId = ChangeId { timestamp: i64::MAX, nonce: u64::MAX };

impl AccessControl {
    /// Iterates over the existing roles of which `member` is a direct member.
    pub fn list_direct_groups(&self, member: RoleId) -> impl Iterator<Item = RoleId> {
        let [first, last] = [MIN_ROLE, MAX_ROLE].map(|group| Permission::Membership(member, group));
        self.permissions.range(first..=last).filter_map(|(&permission, _)| {
            let Permission::Membership(_, group) = permission else { return None };
            (self.has_permission(permission) && self.find_role_name(group).is_some())
                .then_some(group)
        })
    }

    /// Returns `role` and the roles of which it is a direct or indirect member.
    pub fn list_groups(&self, role: RoleId) -> BTreeSet<RoleId> {
        self.traverse_memberships(role, |_| true)
    }

    /// Returns `role` and the roles whose privileges it inherits.
    pub fn list_inherited_roles(&self, role: RoleId) -> BTreeSet<RoleId> {
        self.traverse_memberships(role, |member| {
            self.has_permission(Permission::Inheritance(member))
        })
    }

    /// Iterates over the memberships on a cycle, each with an id, the member and the statement that has granted it.
    pub(super) fn list_cyclic_memberships(&self) -> impl Iterator<Item = (ChangeId, &str, String)> {
        self.list_roles().flat_map(move |(name, member)| {
            let groups = self.list_direct_groups(member);
            groups.filter(move |&group| self.list_groups(group).contains(&member)).map(
                move |group| {
                    let id = ChangeId { timestamp: 0, nonce: hash_to_integer(&(member, group)) };
                    let group_name = self.find_role_name(group).unwrap_or_default();
                    (id, name, format!("GRANT {group_name}, which is part of a cycle"))
                },
            )
        })
    }

    /// Returns the roles that `role` reaches through the memberships of the roles that satisfy `is_followed`.
    fn traverse_memberships(
        &self,
        role: RoleId,
        is_followed: impl Fn(RoleId) -> bool,
    ) -> BTreeSet<RoleId> {
        let (mut visited, mut pending) = (BTreeSet::new(), vec![role]);
        while let Some(member) = pending.pop() {
            if visited.insert(member) && is_followed(member) {
                pending.extend(self.list_direct_groups(member));
            }
        }
        visited
    }
}
