//! Roles and privileges, as a function of the set of their changes, in any order.
//!
//! A merge of concurrent changes never gives access that one of them has removed:
//!
//! - A permission is held only through a grant that has seen all its revocations.
//! - A dropped role stays dropped. A later role of the same name has another id, and so none of its
//!   permissions.
//! - A grant that a new object has received from a default privilege is void if the default was revoked
//!   concurrently.
//! - Of the roles with one name, and of the passwords of one role, the highest id applies.

mod defaults;
mod membership;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use rumordb_types::{CommitId, TableId, VersionVector};

pub use self::defaults::{DefaultPrivilege, DefaultScope};
use super::{AttributeChange, RoleAttributes, SchemaId};

/// As in PostgreSQL, every role has these until they are revoked.
const DEFAULT_PERMISSIONS: [Permission; 2] = [
    Permission::Schema(None, SchemaId::PUBLIC, SchemaPrivilege::Usage),
    Permission::Database(None, DatabasePrivilege::Temporary),
];

/// Identifies and orders the changes of roles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangeId {
    /// Microseconds since 1970. It exceeds that of every change that this one replaces.
    pub timestamp: i64,
    /// A random number.
    pub nonce: u64,
}

/// The id of the change that created a role.
pub type RoleId = ChangeId;

/// What a role may do with a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are PostgreSQL's privileges of the same names")]
pub enum Privilege {
    Insert,
    Select,
    Update,
    Delete,
    Truncate,
}

/// What a role may do with a schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SchemaPrivilege {
    /// It may use its privileges on the tables and views.
    Usage,
    /// It may create tables and views.
    Create,
    /// It may do both, grant both, and drop the schema or any relation in it.
    Ownership,
}

/// What a role may do with the database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DatabasePrivilege {
    /// It may create schemas.
    Create,
    /// It may create temporary tables.
    Temporary,
    /// It is the role of a store, which may run no SQL. No `GRANT` or `REVOKE` names this.
    Store,
}

/// What can be granted and revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Permission {
    /// The role may connect.
    Login(RoleId),
    /// The role may run any statement.
    Superuser(RoleId),
    /// One role, or every role, has a privilege on the table with this privilege id.
    Table(Option<RoleId>, TableId, Privilege),
    /// One role, or every role, has a privilege on a schema.
    Schema(Option<RoleId>, SchemaId, SchemaPrivilege),
    /// One role, or every role, has a privilege on the database.
    Database(Option<RoleId>, DatabasePrivilege),
    /// The first role is a direct member of the second.
    Membership(RoleId, RoleId),
    /// The role has the privileges of the roles of which it is a member. That holds until it is revoked.
    Inheritance(RoleId),
    /// One role, or every role, receives a privilege on the objects that are created in a scope.
    Default(DefaultScope, Option<RoleId>, DefaultPrivilege),
}

/// A SCRAM verifier in PostgreSQL's text form. `Debug` omits it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PasswordVerifier(pub String);

/// A catalog entry about roles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the module's documentation describes the changes")]
pub enum AccessChange {
    CreateRole {
        role: RoleId,
        name: String,
    },
    DropRole(RoleId),
    SetPassword {
        role: RoleId,
        id: ChangeId,
        password: Password,
    },
    Grant {
        permission: Permission,
        seen_revocations: BTreeSet<ChangeId>,
    },
    Revoke {
        permission: Permission,
        id: ChangeId,
    },
    /// A grant that has also seen the revocations in `seen_commits`, whose entries its node lacked.
    GrantAfterCommits {
        permission: Permission,
        seen_revocations: BTreeSet<ChangeId>,
        seen_commits: VersionVector,
    },
    SetAttribute {
        role: RoleId,
        change: AttributeChange,
    },
    /// The grant of `permission` on a new object, because of the default privilege `source`.
    GrantByDefault {
        permission: Permission,
        source: Box<Permission>,
        /// Those of both permissions.
        seen_revocations: BTreeSet<ChangeId>,
    },
}

/// One password of a role.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Password {
    verifier: Option<PasswordVerifier>,
    replaced: Option<ChangeId>,
}

/// All roles and their permissions.
#[derive(Clone, Debug, Default)]
pub struct AccessControl {
    roles: OrdMap<String, BTreeSet<RoleId>>,
    declared_names: OrdMap<RoleId, String>,
    dropped_roles: OrdSet<RoleId>,
    passwords: OrdMap<RoleId, BTreeMap<ChangeId, Password>>,
    attributes: OrdMap<RoleId, RoleAttributes>,
    permissions: OrdMap<Permission, PermissionHistory>,
    /// The commits that each committed revocation of a default privilege has seen.
    default_revocation_cuts: OrdMap<ChangeId, VersionVector>,
    permission_change_count: usize,
}

#[derive(Clone, Debug, Default)]
struct PermissionHistory {
    grants: Vec<Grant>,
    /// Each with its commit, unless it is uncommitted.
    revocations: BTreeMap<ChangeId, Option<CommitId>>,
}

#[derive(Clone, Debug, PartialEq)]
struct Grant {
    seen_revocations: BTreeSet<ChangeId>,
    seen_commits: VersionVector,
    /// The default privilege that has caused it, and its commit unless it is uncommitted.
    source: Option<Box<(Permission, Option<CommitId>)>>,
}

impl PermissionHistory {
    fn has_seen_revocations(&self, grant: &Grant) -> bool {
        self.revocations.iter().all(|(id, commit)| {
            grant.seen_revocations.contains(id)
                || commit.is_some_and(|commit| grant.seen_commits.contains_commit(commit))
        })
    }
}

impl Permission {
    /// Returns the role that has it, unless that is every role.
    pub(super) fn find_grantee(self) -> Option<RoleId> {
        match self {
            Self::Login(role)
            | Self::Superuser(role)
            | Self::Membership(role, _)
            | Self::Inheritance(role) => Some(role),
            Self::Table(role, ..)
            | Self::Schema(role, ..)
            | Self::Database(role, _)
            | Self::Default(_, role, _) => role,
        }
    }
}

impl AccessChange {
    /// Returns this change for a statement that has also seen `seen_commits`, but lacks their entries.
    pub fn add_seen_commits(self, seen_commits: &VersionVector) -> Self {
        match self {
            Self::Grant { permission, seen_revocations } if !seen_commits.is_empty() => {
                let seen_commits = seen_commits.clone();
                Self::GrantAfterCommits { permission, seen_revocations, seen_commits }
            }
            change => change,
        }
    }

    /// Returns the permission that it grants or revokes.
    pub(super) fn find_permission(&self) -> Option<Permission> {
        match *self {
            Self::Grant { permission, .. }
            | Self::GrantAfterCommits { permission, .. }
            | Self::GrantByDefault { permission, .. }
            | Self::Revoke { permission, .. } => Some(permission),
            _ => None,
        }
    }

    /// Removes the verifier of a password, which clients must not get.
    pub(super) fn remove_verifier(&mut self) {
        if let Self::SetPassword { password, .. } = self {
            password.verifier = None;
        }
    }
}

impl AccessControl {
    /// Returns the role called `name`.
    pub fn find_role(&self, name: &str) -> Option<RoleId> {
        self.roles.get(name)?.last().copied().filter(|role| !self.dropped_roles.contains(role))
    }

    /// Iterates over the roles in name order.
    pub fn list_roles(&self) -> impl Iterator<Item = (&str, RoleId)> {
        self.roles.keys().filter_map(|name| Some((name.as_str(), self.find_role(name)?)))
    }

    /// Returns the name of `role`, unless it is dropped or has lost that name.
    pub fn find_role_name(&self, role: RoleId) -> Option<&str> {
        self.find_declared_name(role).filter(|name| self.find_role(name) == Some(role))
    }

    pub(super) fn is_role_dropped(&self, role: RoleId) -> bool {
        self.dropped_roles.contains(&role)
    }

    /// Returns the name with which `role` was created.
    pub(super) fn find_declared_name(&self, role: RoleId) -> Option<&str> {
        self.declared_names.get(&role).map(String::as_str)
    }

    /// Returns the verifier of the password of `role`, if it has one.
    pub fn find_verifier(&self, role: RoleId) -> Option<&PasswordVerifier> {
        self.passwords.get(&role)?.last_key_value()?.1.verifier.as_ref()
    }

    /// Returns the connection limit and the default settings of `role`.
    pub fn get_attributes(&self, role: RoleId) -> &RoleAttributes {
        self.attributes.get(&role).unwrap_or(RoleAttributes::EMPTY)
    }

    /// Returns whether `permission` is granted.
    pub fn has_permission(&self, permission: Permission) -> bool {
        let Some(history) = self.permissions.get(&permission) else {
            return DEFAULT_PERMISSIONS.contains(&permission)
                || matches!(permission, Permission::Inheritance(_));
        };
        (history.grants.iter())
            .any(|grant| history.has_seen_revocations(grant) && !self.is_source_revoked(grant))
    }

    /// Returns whether `permission` has a revocation that no grant has followed.
    pub fn is_revoked(&self, permission: Permission) -> bool {
        self.permissions.get(&permission).is_some_and(|history| !history.revocations.is_empty())
            && !self.has_permission(permission)
    }

    /// Returns the number of all grants and revocations of a permission, repeated ones included.
    pub fn get_permission_change_count(&self) -> usize {
        self.permission_change_count
    }

    /// Returns the id of a new role called `name`, given a new `id`.
    pub fn allocate_role_id(&self, name: &str, id: ChangeId) -> RoleId {
        id.order_after(self.roles.get(name).and_then(|roles| roles.last().copied()))
    }

    /// Returns the change with the new `id` that sets or removes the password of `role`.
    pub fn build_password_change(
        &self,
        role: RoleId,
        verifier: Option<PasswordVerifier>,
        id: ChangeId,
    ) -> AccessChange {
        let replaced = self.passwords.get(&role).and_then(|known| known.keys().last().copied());
        let password = Password { verifier, replaced };
        AccessChange::SetPassword { role, id: id.order_after(replaced), password }
    }

    /// Returns the change with the new `id` that grants or revokes `permission`.
    pub fn build_permission_change(
        &self,
        permission: Permission,
        is_granted: bool,
        id: ChangeId,
    ) -> AccessChange {
        if !is_granted {
            return AccessChange::Revoke { permission, id };
        }
        AccessChange::Grant {
            permission,
            seen_revocations: self.list_revocations(permission).collect(),
        }
    }

    /// Returns the grants that give the table `target` the privileges of `source`. Both are privilege ids.
    pub fn build_copied_grants(&self, source: TableId, target: TableId) -> Vec<AccessChange> {
        let build_grant = |&permission: &Permission| match permission {
            Permission::Table(grantee, table, privilege)
                if table == source && self.has_permission(permission) =>
            {
                let permission = Permission::Table(grantee, target, privilege);
                Some(AccessChange::Grant { permission, seen_revocations: BTreeSet::new() })
            }
            _ => None,
        };
        self.permissions.keys().filter_map(build_grant).collect()
    }

    fn list_revocations(&self, permission: Permission) -> impl Iterator<Item = ChangeId> {
        let history = self.permissions.get(&permission).into_iter();
        history.flat_map(|history| history.revocations.keys().copied())
    }

    /// Iterates over the changes that a concurrent one has replaced, each with the name of its role
    /// and of its statement.
    pub(crate) fn list_lost_changes(&self) -> impl Iterator<Item = (ChangeId, &str, String)> {
        let roles = self.roles.iter().flat_map(|(name, roles)| {
            let losers = roles.iter().rev().skip(1);
            let losers = losers.filter(|role| !self.dropped_roles.contains(*role));
            losers.map(|&role| (role, name.as_str(), "CREATE ROLE".to_owned()))
        });
        let histories =
            self.list_roles().filter_map(|(name, role)| Some((name, self.passwords.get(&role)?)));
        let attributes = self.list_roles().flat_map(|(name, role)| {
            let losers = self.get_attributes(role).list_lost_changes();
            losers.map(move |(id, attribute)| (id, name, attribute.format_statement()))
        });
        roles.chain(attributes).chain(self.list_cyclic_memberships()).chain(histories.flat_map(
            |(name, passwords)| {
                let is_seen = |id| passwords.values().any(|other| other.replaced == Some(id));
                let losers = passwords.keys().rev().skip(1).filter(move |&&id| !is_seen(id));
                losers.map(move |&id| (id, name, "ALTER ROLE PASSWORD".to_owned()))
            },
        ))
    }

    /// Applies `change`, whose `commit` has seen the commits `seen`.
    pub(super) fn apply_change(
        &mut self,
        change: AccessChange,
        commit: Option<CommitId>,
        seen: &VersionVector,
    ) {
        self.permission_change_count += usize::from(change.find_permission().is_some());
        match change {
            AccessChange::CreateRole { role, name } => {
                self.declared_names.insert(role, name.clone());
                self.roles.entry(name).or_default().insert(role);
            }
            AccessChange::DropRole(role) => {
                self.dropped_roles.insert(role);
            }
            AccessChange::SetPassword { role, id, password } => {
                self.passwords.entry(role).or_default().insert(id, password);
            }
            AccessChange::SetAttribute { role, change } => {
                self.attributes.entry(role).or_default().apply_change(change);
            }
            AccessChange::Grant { permission, seen_revocations } => self.add_grant(
                permission,
                Grant { seen_revocations, seen_commits: VersionVector::default(), source: None },
            ),
            AccessChange::GrantAfterCommits { permission, seen_revocations, seen_commits } => {
                self.add_grant(permission, Grant { seen_revocations, seen_commits, source: None })
            }
            AccessChange::GrantByDefault { permission, source, seen_revocations } => {
                let (seen_commits, source) =
                    (VersionVector::default(), Some(Box::new((*source, commit))));
                self.add_grant(permission, Grant { seen_revocations, seen_commits, source })
            }
            AccessChange::Revoke { permission, id } => {
                if matches!(permission, Permission::Default(..)) && commit.is_some() {
                    self.default_revocation_cuts.entry(id).or_insert_with(|| seen.clone());
                }
                self.permissions
                    .entry(permission)
                    .or_default()
                    .revocations
                    .entry(id)
                    .or_insert(commit);
            }
        }
    }

    fn add_grant(&mut self, permission: Permission, grant: Grant) {
        let grants = &mut self.permissions.entry(permission).or_default().grants;
        if !grants.contains(&grant) {
            // Most permissions have one grant.
            grants.reserve_exact(1);
            grants.push(grant);
        }
    }
}

impl ChangeId {
    pub(super) fn order_after(self, replaced: Option<Self>) -> Self {
        let earliest = replaced.map_or(i64::MIN, |id| id.timestamp.saturating_add(1));
        Self { timestamp: self.timestamp.max(earliest), ..self }
    }
}

impl Privilege {
    /// All privileges, each with its keyword and its letter in PostgreSQL's access control lists.
    pub const ALL: [(Self, &str, char); 5] = [
        (Self::Insert, "INSERT", 'a'),
        (Self::Select, "SELECT", 'r'),
        (Self::Update, "UPDATE", 'w'),
        (Self::Delete, "DELETE", 'd'),
        (Self::Truncate, "TRUNCATE", 'D'),
    ];
}

impl fmt::Display for Privilege {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::ALL[*self as usize].1)
    }
}

impl fmt::Debug for PasswordVerifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PasswordVerifier")
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    const ROLE: RoleId = build_id(1);

    const fn build_id(timestamp: i64) -> ChangeId {
        ChangeId { timestamp, nonce: 0 }
    }

    fn merge_changes<'a>(changes: impl IntoIterator<Item = &'a AccessChange>) -> AccessControl {
        let mut access = AccessControl::default();
        changes
            .into_iter()
            .for_each(|change| access.apply_change(change.clone(), None, &Default::default()));
        access
    }

    #[test]
    fn revocation_overrides_each_grant_that_has_not_seen_it_in_any_order() {
        let permission = Permission::Login(ROLE);
        let build_change = |seen: &[&AccessChange], is_granted, timestamp| {
            let access = merge_changes(seen.iter().copied());
            access.build_permission_change(permission, is_granted, build_id(timestamp))
        };
        let [first, second] = [2, 3].map(|timestamp| build_change(&[], false, timestamp));
        for (seen, expected) in [(&[][..], false), (&[&second], false), (&[&first, &second], true)]
        {
            let grant = build_change(seen, true, 4);
            for changes in [&first, &second, &grant].into_iter().permutations(3) {
                assert_eq!(merge_changes(changes).has_permission(permission), expected);
            }
        }
    }

    #[test]
    fn password_replaces_the_one_that_it_has_seen_despite_an_earlier_clock() {
        let [old, new] = ["old", "new"].map(|text| Some(PasswordVerifier(text.into())));
        let first = merge_changes([]).build_password_change(ROLE, old, build_id(9));
        let second = merge_changes([&first]).build_password_change(ROLE, new.clone(), build_id(2));
        assert_eq!(merge_changes([&second, &first]).find_verifier(ROLE), new.as_ref());
    }
}
