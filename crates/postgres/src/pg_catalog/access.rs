//! The rows that describe role memberships and default privileges.

use itertools::Itertools;
use rumordb_catalog::{DefaultGrantDump, DefaultPrivilege, Privilege, RoleId};
use rumordb_sql::quote_identifier;
use rumordb_statement::QueryContext;

use super::relations::format_array;
use super::rows::{ADMINISTRATOR_OID, CatalogRows, build_fields};
use super::schemas::PRIVILEGES as SCHEMA_PRIVILEGES;

impl CatalogRows {
    /// Adds the direct memberships of `member`, and for `pg_has_role` also the indirect ones.
    pub(super) fn add_memberships(&mut self, member: RoleId, context: &QueryContext) {
        let access = context.name_scope.catalog.get_access_control();
        let (member_oid, _) = self.describe_owner(Some(member), context);
        let (direct_groups, inherited_roles) =
            (access.list_direct_groups(member).collect_vec(), access.list_inherited_roles(member));
        for group in access.list_groups(member).into_iter().filter(|&group| group != member) {
            let fields = build_fields!(
                roleid = self.describe_owner(Some(group), context).0,
                member = member_oid,
                grantor = ADMINISTRATOR_OID,
                is_inherited = inherited_roles.contains(&group),
            );
            let is_direct = direct_groups.contains(&group);
            self.add_row(
                if is_direct { "pg_auth_members memberships" } else { "memberships" },
                fields,
            );
        }
        if inherited_roles.len() > 1 {
            let names = inherited_roles.iter().filter_map(|&role| access.find_role_name(role));
            let fields = build_fields!(
                name = access.find_role_name(member).unwrap_or_default(),
                role_names = format_array(names),
            );
            self.add_row("inherited_roles", fields);
        }
    }

    pub(super) fn add_default_privileges(&mut self, context: &QueryContext) {
        let catalog = &context.name_scope.catalog;
        let get_key = |grant: &DefaultGrantDump| {
            let kind =
                if matches!(grant.privilege, DefaultPrivilege::Table(_)) { 'r' } else { 'n' };
            (grant.creator_name.clone(), grant.schema_name.clone(), kind)
        };
        let groups = catalog.list_default_grants().into_iter().into_group_map_by(get_key);
        for (key, grants) in groups.iter().sorted_by_key(|group| group.0) {
            let (creator_name, schema_name, kind) = key;
            let creator =
                creator_name.as_ref().and_then(|name| catalog.get_access_control().find_role(name));
            let (creator_oid, creator_name) = self.describe_owner(creator, context);
            let grantor = quote_identifier(creator_name);
            let mut items = Vec::new();
            // The list for all schemas replaces the built-in one, and that for one schema adds to it.
            if schema_name.is_none() {
                items.push(format!(
                    "{grantor}={}/{grantor}",
                    if *kind == 'r' { "arwdDxt" } else { "UC" }
                ));
            }
            for grants in grants.chunk_by(|left, right| left.role_name == right.role_name) {
                let grantee =
                    grants[0].role_name.as_deref().map(quote_identifier).unwrap_or_default();
                let letters = grants.iter().map(|grant| get_letter(grant.privilege)).join("");
                if schema_name.is_some() || grantee != grantor {
                    items.push(format!("{grantee}={letters}/{grantor}"));
                }
            }
            let fields = build_fields!(
                oid = self.allocate_oid(&format!("default privileges\0{key:?}")),
                defaclrole = creator_oid,
                defaclnamespace = schema_name.as_ref().map_or(0, |name| self.get_schema_oid(name)),
                defaclobjtype = kind,
                defaclacl = format_array(items),
            );
            self.add_row("pg_default_acl", fields);
        }
    }
}

/// Returns the letter of `privilege` in an access control list.
fn get_letter(privilege: DefaultPrivilege) -> char {
    match privilege {
        DefaultPrivilege::Table(privilege) => Privilege::ALL[privilege as usize].2,
        DefaultPrivilege::Schema(privilege) => SCHEMA_PRIVILEGES[privilege as usize].1,
    }
}
