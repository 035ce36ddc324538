//! The rows that describe schemas.

use itertools::Itertools;
use rumordb_catalog::{PUBLIC_SCHEMA, Permission, SchemaId, SchemaPrivilege};
use rumordb_sql::quote_identifier;
use rumordb_statement::{QueryContext, SearchPath};

use super::relations::{format_array, get_system_table_oid};
use super::rows::{CatalogRows, Fields, build_fields};

const FIXED_OIDS: [(&str, u32); 3] =
    [("pg_catalog", 11), ("information_schema", 13_000), (PUBLIC_SCHEMA, 2200)];
/// Each privilege with its letter in an access control list.
pub(super) const PRIVILEGES: [(SchemaPrivilege, char); 2] =
    [(SchemaPrivilege::Usage, 'U'), (SchemaPrivilege::Create, 'C')];

impl CatalogRows {
    pub(super) fn add_schemas(&mut self, context: &QueryContext) {
        let name_scope = &context.name_scope;
        let stored = name_scope
            .catalog
            .list_schemas()
            .filter(|(name, _)| name_scope.is_schema_accessible(name));
        let builtin = FIXED_OIDS[..2].iter().map(|&(name, _)| (name, None));
        for (name, id) in builtin.chain(stored.map(|(name, id)| (name, Some(id)))) {
            let mut fields = build_fields!(
                oid = self.get_schema_oid(name),
                nspname schema_name = name,
                identifier = quote_identifier(name),
                schema_owner = context.administrator,
            );
            fields
                .extend(id.into_iter().flat_map(|id| self.describe_schema_privileges(id, context)));
            self.add_row("pg_namespace schemata", fields);
        }
        // Without this comment, pg_dump would remove it from the restored database.
        let fields = build_fields!(
            objoid = self.get_schema_oid(PUBLIC_SCHEMA),
            classoid = get_system_table_oid("pg_namespace"),
            objsubid = 0,
            description = "standard public schema"
        );
        self.add_row("pg_description", fields);
        let SearchPath { temporary_schema, temporary_index, schemas, .. } =
            &*name_scope.search_path;
        let implicit = Some("pg_catalog".to_owned()).filter(|name| !schemas.contains(name));
        let (earlier, later) = schemas.split_at(temporary_index.unwrap_or(0));
        let [listed, unlisted] = [true, false].map(|is_listed| {
            temporary_schema.as_ref().filter(|_| temporary_index.is_some() == is_listed)
        });
        let explicit = earlier.iter().chain(listed).chain(later);
        let fields = build_fields!(
            id = 0,
            explicit_schemas = format_array(explicit.clone()),
            all_schemas = format_array(unlisted.into_iter().chain(&implicit).chain(explicit)),
            temporary_schema =
                temporary_schema.as_ref().map_or(0, |name| self.get_schema_oid(name)),
        );
        self.add_row("search_path", fields);
    }

    pub(super) fn get_schema_oid(&mut self, name: &str) -> u32 {
        let fixed = FIXED_OIDS.iter().find(|known| known.0 == name);
        fixed.map_or_else(|| self.allocate_oid(&format!("schema\0{name}")), |known| known.1)
    }

    fn describe_schema_privileges(&mut self, schema: SchemaId, context: &QueryContext) -> Fields {
        let access = context.name_scope.catalog.get_access_control();
        let is_granted =
            |role, privilege| access.has_permission(Permission::Schema(role, schema, privilege));
        let mut roles = access.list_roles().map(|(_, role)| role);
        let owner = roles.find(|&role| is_granted(Some(role), SchemaPrivilege::Ownership));
        let (owner_oid, owner_name) = self.describe_owner(owner, context);
        let mut fields = build_fields!(nspowner = owner_oid, schema_owner = owner_name);
        let grantor = quote_identifier(owner_name);
        let grantees = access.list_roles().map(|(name, role)| (quote_identifier(name), Some(role)));
        let format_item = |(grantee, role)| {
            // Two roles own a schema that both have created concurrently.
            let is_other_owner = role != owner && is_granted(role, SchemaPrivilege::Ownership);
            let letters: String = PRIVILEGES
                .iter()
                .filter(|known| is_other_owner || is_granted(role, known.0))
                .map(|known| known.1)
                .collect();
            (!letters.is_empty()).then(|| format!("{grantee}={letters}/{grantor}"))
        };
        let items = grantees.chain([(String::new(), None)]).filter_map(format_item);
        let items = std::iter::once(format!("{grantor}=UC/{grantor}")).chain(items).collect_vec();
        fields.extend((items.len() > 1).then(|| ("nspacl", format_array(items))));
        fields
    }
}
