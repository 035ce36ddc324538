//! Executes the statements that change roles and privileges.

use itertools::{Itertools, iproduct};
use rumordb_catalog::{AccessChange, AccessControl, ChangeId, Permission, RoleId, SchemaPrivilege};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::Session;
use super::role_settings::build_attribute_changes;
use super::token_catalog::DdlKind;
use crate::DATABASE_NAME;
use crate::limits::{MAX_PERMISSION_COUNT, check_complexity};
use crate::parser::{AccessStatement, PrivilegeChange, PrivilegeTarget, RoleOptions, syntax};

/// The name that stands for every role.
const PUBLIC: &str = "public";
const CURRENT_ROLE_NAMES: [&str; 3] = ["current_role", "current_user", "session_user"];

impl Session {
    pub(super) async fn change_access(&mut self, statement: &AccessStatement) -> SqlResult<()> {
        if !matches!(statement, AccessStatement::ChangePrivileges(_)) {
            self.require_superuser("change roles")?;
        }
        let catalog = self.snapshot.catalog.clone();
        let (access, mut changes) = (catalog.get_access_control(), Vec::new());
        match statement {
            AccessStatement::CreateRole(name, options) => {
                if self.find_role(access, name)?.is_some() {
                    let message = format!("role \"{name}\" already exists");
                    return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
                }
                let role = access.allocate_role_id(name, generate_id());
                changes.push(AccessChange::CreateRole { role, name: name.clone() });
                changes.extend(self.build_option_changes(access, role, options).await?);
                self.add_access_changes(std::mem::take(&mut changes))?;
                let names = std::slice::from_ref(name);
                for (groups, members) in
                    [(&*options.group_names, names), (names, &options.member_names)]
                {
                    if !groups.is_empty() && !members.is_empty() {
                        self.change_memberships(true, groups, members)?;
                    }
                }
            }
            AccessStatement::ChangeMemberships { is_grant, group_names, member_names } => {
                self.change_memberships(*is_grant, group_names, member_names)?;
            }
            AccessStatement::AlterRole(name, options) => {
                changes = self
                    .build_option_changes(access, self.get_role(access, name)?, options)
                    .await?;
            }
            AccessStatement::DropRoles { names, if_exists } => {
                for name in names.iter().unique() {
                    match self.get_role(access, name) {
                        Err(error) if *if_exists && error.state == SqlState::UNDEFINED_OBJECT => {
                            self.add_notice(format!("{error}, skipping"));
                        }
                        role => changes.push(AccessChange::DropRole(role?)),
                    }
                }
            }
            AccessStatement::ChangePrivileges(change) => {
                changes = self.build_privilege_changes(access, change)?
            }
        }
        self.add_access_changes(changes)
    }

    /// Adds `changes` to the transaction. Its grants follow the revocations that the session token omits.
    pub(super) fn add_access_changes(&mut self, changes: Vec<AccessChange>) -> SqlResult<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let omitted_commits = self.list_omitted_commits(DdlKind::Access);
        let changes = changes.into_iter().map(|change| change.add_seen_commits(&omitted_commits));
        self.change_catalog(|catalog| Ok(catalog.build_access_mutation(changes.collect())))
    }

    async fn build_option_changes(
        &mut self,
        access: &AccessControl,
        role: RoleId,
        options: &RoleOptions,
    ) -> SqlResult<Vec<AccessChange>> {
        let mut changes = build_attribute_changes(access, role, options)?;
        // A new role inherits without a grant, and scripts name that option for each role.
        for (permission, option) in [
            (Permission::Login(role), options.can_log_in),
            (Permission::Superuser(role), options.is_superuser),
            (
                Permission::Inheritance(role),
                options
                    .inherits
                    .filter(|&inherits| !inherits || access.find_role_name(role).is_some()),
            ),
        ] {
            changes.extend(option.map(|is_granted| {
                access.build_permission_change(permission, is_granted, generate_id())
            }));
        }
        if let Some(password) = options.password.clone() {
            let build_verifier = self.node.build_verifier;
            let verifier = self.node.run_planning(move || build_verifier(&password)).await?;
            changes.push(access.build_password_change(role, verifier, generate_id()));
        }
        Ok(changes)
    }

    /// A revocation is stored even if nothing is granted here, because a grant may be on its way.
    fn build_privilege_changes(
        &mut self,
        access: &AccessControl,
        change: &PrivilegeChange,
    ) -> SqlResult<Vec<AccessChange>> {
        let find_grantee =
            |name: &String| (name != PUBLIC).then(|| self.get_role(access, name)).transpose();
        // The role of the configuration has all privileges in any case.
        let names = change
            .role_names
            .iter()
            .filter(|name| !change.is_grant || **name != *self.node.administrator);
        let grantees: Vec<_> = names.map(find_grantee).try_collect()?;
        let permissions = self.list_permissions(&change.target, &grantees)?.into_iter();
        let mut permissions = permissions.sorted().dedup().collect_vec();
        if change.is_grant && self.check_grant_size(permissions.len()).is_err() {
            // To refuse the `GRANT` that follows a script's `REVOKE` would lock its roles out. So each revoked
            // permission exempts itself and one more, such as that of a table which the `REVOKE` has omitted.
            let exempt_count =
                2 * permissions.iter().filter(|&&permission| access.is_revoked(permission)).count();
            // A script that repeats its grants still works at the limit.
            if exempt_count < permissions.len()
                && self.check_catalog_is_complete(DdlKind::Access).is_ok()
            {
                permissions.retain(|&permission| !access.has_permission(permission));
            }
            self.check_grant_size(permissions.len().saturating_sub(exempt_count))?;
        }
        let build_change =
            |permission| access.build_permission_change(permission, change.is_grant, generate_id());
        Ok(permissions.into_iter().map(build_change).collect())
    }

    /// Returns the permissions of `grantees` on `target`, and checks that the role may change them.
    fn list_permissions(
        &mut self,
        target: &PrivilegeTarget,
        grantees: &[Option<RoleId>],
    ) -> SqlResult<Vec<Permission>> {
        let name_scope = self.get_name_scope();
        let (privileges, tables): (_, Vec<_>) = match target {
            PrivilegeTarget::Database(_, name) if name != DATABASE_NAME => {
                return Err(SqlError::new(
                    SqlState::INVALID_CATALOG_NAME,
                    format!("database \"{name}\" does not exist"),
                ));
            }
            PrivilegeTarget::Database(privileges, _) => {
                self.require_superuser("change privileges on the database")?;
                return combine_permissions(
                    grantees,
                    &[()],
                    privileges,
                    |grantee, (), privilege| Permission::Database(grantee, privilege),
                );
            }
            PrivilegeTarget::Defaults { privileges, creator_names, schema_names } => {
                let scopes = self.list_default_scopes(privileges, creator_names, schema_names)?;
                return combine_permissions(
                    grantees,
                    &scopes,
                    privileges,
                    |grantee, scope, privilege| Permission::Default(scope, grantee, privilege),
                );
            }
            PrivilegeTarget::Schemas(privileges, names) => {
                let schemas: Vec<_> = names
                    .iter()
                    .map(|name| self.get_schema(name, SchemaPrivilege::Ownership))
                    .try_collect()?;
                return combine_permissions(grantees, &schemas, privileges, Permission::Schema);
            }
            PrivilegeTarget::AllTables(privileges, names) => {
                names
                    .iter()
                    .try_for_each(|name| self.get_schema(name, SchemaPrivilege::Usage).map(drop))?;
                self.check_catalog_is_complete(DdlKind::Relation)?;
                let tables = name_scope.catalog.list_tables();
                (
                    privileges,
                    tables
                        .filter(|table| names.contains(&table.sql_name.schema))
                        .cloned()
                        .collect(),
                )
            }
            PrivilegeTarget::Tables(privileges, names) => {
                let get_table = |name| name_scope.get_relation(&syntax::get_table_name(name)?);
                (privileges, names.iter().map(get_table).try_collect()?)
            }
        };
        let ids: Vec<_> = tables
            .iter()
            .map(|table| self.require_ownership(table).map(|()| table.privilege_id))
            .try_collect()?;
        combine_permissions(grantees, &ids, privileges, Permission::Table)
    }

    /// Grants or revokes each permission of `states` that is not yet in its state.
    pub(super) fn set_permissions(&mut self, mut states: Vec<(Permission, bool)>) -> SqlResult<()> {
        let access = self.snapshot.catalog.get_access_control();
        if self.check_catalog_is_complete(DdlKind::Access).is_ok() {
            states.retain(|&(permission, is_granted)| {
                access.has_permission(permission) != is_granted
            });
        }
        let changes = states
            .into_iter()
            .map(|(permission, is_granted)| {
                access.build_permission_change(permission, is_granted, generate_id())
            })
            .collect_vec();
        self.add_access_changes(changes)
    }

    /// Returns the role `name` as an owner.
    pub(super) fn resolve_new_owner(&self, name: &str) -> SqlResult<Option<RoleId>> {
        self.resolve_own_role(name, "make it an owner")
    }

    pub(super) fn get_role(&self, access: &AccessControl, name: &str) -> SqlResult<RoleId> {
        self.find_role(access, name)?.ok_or_else(|| {
            SqlError::new(SqlState::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist"))
        })
    }

    /// Fails for a name that no statement can create or change, and if DDL that the session token omits
    /// may have replaced the role or its password.
    fn find_role(&self, access: &AccessControl, name: &str) -> SqlResult<Option<RoleId>> {
        if [&self.node.administrator, PUBLIC, ""].contains(&name)
            || CURRENT_ROLE_NAMES.contains(&name)
        {
            return Err(SqlError::new(
                SqlState::RESERVED_NAME,
                format!("role name \"{name}\" is reserved"),
            ));
        }
        self.check_catalog_is_complete(DdlKind::Role)?;
        Ok(access.find_role(name))
    }
}

pub(super) fn combine_permissions<O: Copy, P: Copy>(
    grantees: &[Option<RoleId>],
    objects: &[O],
    privileges: &[P],
    build_permission: impl Fn(Option<RoleId>, O, P) -> Permission,
) -> SqlResult<Vec<Permission>> {
    let count = grantees.len() * objects.len() * privileges.len();
    check_complexity(
        count,
        MAX_PERMISSION_COUNT,
        "combinations of a role, a table and a privilege",
    )?;
    Ok(iproduct!(grantees, objects, privileges)
        .map(|(&grantee, &object, &privilege)| build_permission(grantee, object, privilege))
        .collect())
}

pub(super) fn generate_id() -> ChangeId {
    ChangeId { timestamp: chrono::Utc::now().timestamp_micros(), nonce: rand::random() }
}
