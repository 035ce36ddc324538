//! The rows of all tables, and those that describe types, settings and roles.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use rumordb_catalog::{Permission, RoleAttributes, RoleId};
use rumordb_sql::{
    ARRAY_FUNCTION_PREFIX, IO_FUNCTION_SUFFIXES, PG_TYPES, PgType, list_io_functions,
    list_keywords, quote_identifier,
};
use rumordb_statement::QueryContext;
use rumordb_types::SqlResult;
use rumordb_types::hash::hash_bytes;

/// The OIDs of the objects that users create. Some clients hold an OID in a signed 32-bit integer.
const USER_OIDS: std::ops::Range<u64> = 16_384..1 << 31;
pub(super) const ADMINISTRATOR_OID: u32 = 10;
pub(super) const TABLE_METHOD_OID: u32 = 2;
pub(super) const INDEX_METHOD_OID: u32 = 403;

/// Text by column name.
pub(super) type Fields = HashMap<&'static str, String>;

/// Builds [`Fields`] from `name other_name = value, ...`.
macro_rules! build_fields {
    ($($($name:ident)+ = $value:expr),* $(,)?) => {{
        let groups = [$(([$(stringify!($name)),+].as_slice(), $value.to_string())),*];
        let fields = groups.iter().flat_map(|(names, text)| names.iter().map(|&name| (name, text.clone())));
        fields.collect::<super::rows::Fields>()
    }};
}
pub(super) use build_fields;

/// The description of one catalog.
#[derive(Default)]
pub struct CatalogRows {
    tables: HashMap<&'static str, Vec<Rc<Fields>>>,
    used_oids: HashSet<u32>,
    /// The OIDs of the schemas, roles and relations, by the names that [`Self::allocate_oid`] has got.
    oids: HashMap<String, u32>,
}

impl CatalogRows {
    /// Describes the catalog and the settings of `context`.
    pub fn build(context: &QueryContext) -> SqlResult<Self> {
        let mut rows = Self::default();
        rows.add_row("pg_collation pg_database", Fields::new());
        // Clients treat any other access method as an option that they must preserve.
        rows.add_row("pg_am", build_fields!(oid = TABLE_METHOD_OID, amname = "heap", amtype = "t"));
        rows.add_row(
            "pg_am",
            build_fields!(oid = INDEX_METHOD_OID, amname = "btree", amtype = "i"),
        );
        rows.add_schemas(context);
        for (word, category) in list_keywords() {
            rows.add_row("pg_get_keywords", build_fields!(word = word, catcode = category));
        }
        for (name, value) in context.settings.list_values() {
            rows.add_row(
                "pg_settings",
                build_fields!(name = name, identifier = name.to_lowercase(), setting = value),
            );
        }
        let function_oids: HashMap<_, _> = list_io_functions().collect();
        for (name, oid) in list_io_functions() {
            rows.add_row("pg_proc", build_fields!(oid = oid, proname prosrc = name));
        }
        PG_TYPES.iter().for_each(|pg_type| rows.add_type(pg_type, &function_oids));
        rows.add_roles(context);
        rows.add_relations(context).map(|()| rows)
    }

    pub(super) fn get_table(&self, name: &str) -> &[Rc<Fields>] {
        self.tables.get(name).map_or(&[], Vec::as_slice)
    }

    /// Adds a row to each of the space-separated `tables`.
    pub(super) fn add_row(&mut self, tables: &'static str, fields: Fields) {
        let row = Rc::new(fields);
        tables.split(' ').for_each(|table| self.tables.entry(table).or_default().push(row.clone()));
    }

    /// Returns the first free OID from the hash of `name` on, so that all nodes agree on it.
    pub(super) fn allocate_oid(&mut self, name: &str) -> u32 {
        if let Some(&oid) = self.oids.get(name) {
            return oid;
        }
        let (hash, oid_count) = (hash_bytes(name.as_bytes()) >> 1, USER_OIDS.end - USER_OIDS.start);
        let mut candidates = (hash..).map(|number| (USER_OIDS.start + number % oid_count) as u32);
        let oid = candidates.find(|&oid| self.used_oids.insert(oid)).unwrap_or_default();
        self.oids.insert(name.to_owned(), oid);
        oid
    }

    /// Returns the OID and the name of `owner`. The objects of a dropped role show the administrator.
    pub(super) fn describe_owner<'a>(
        &mut self,
        owner: Option<RoleId>,
        context: &'a QueryContext,
    ) -> (u32, &'a str) {
        match owner
            .and_then(|role| context.name_scope.catalog.get_access_control().find_role_name(role))
        {
            Some(name) => (self.allocate_oid(&format!("role\0{name}")), name),
            None => (ADMINISTRATOR_OID, &context.administrator),
        }
    }

    fn add_type(&mut self, pg_type: &PgType, function_oids: &HashMap<String, u32>) {
        let PgType { name, oid, array_oid, size, category, .. } = pg_type;
        let build_function_fields = |prefix: &str| {
            let [input, output, receive, send] = IO_FUNCTION_SUFFIXES
                .map(|suffix| *function_oids.get(&format!("{prefix}{suffix}")).unwrap_or(&0));
            build_fields!(
                typinput = input,
                typoutput = output,
                typreceive = receive,
                typsend = send
            )
        };
        let mut fields = build_fields!(
            oid = oid,
            typname = name,
            typlen = size,
            typtype = if *category == 'P' { "p" } else { "b" },
            typcategory = category,
            typarray = array_oid,
            typelem = pg_type.find_vector_element().map_or(0, |element| element.oid),
            typstorage = get_storage_code(pg_type),
            typcollation = get_collation_oid(pg_type),
        );
        fields.extend(build_function_fields(&pg_type.format_function_prefix()));
        self.add_row("pg_type", fields);
        if *array_oid != 0 {
            let mut fields = build_fields!(
                oid = array_oid,
                typname = format!("_{name}"),
                typelem = oid,
                typcollation = get_collation_oid(pg_type)
            );
            fields.extend(build_function_fields(ARRAY_FUNCTION_PREFIX));
            self.add_row("pg_type", fields);
        }
    }

    fn add_roles(&mut self, context: &QueryContext) {
        self.add_role(
            ADMINISTRATOR_OID,
            &context.administrator,
            [true; 3],
            &RoleAttributes::default(),
        );
        let access = context.name_scope.catalog.get_access_control();
        for (name, role) in access.list_roles() {
            let permissions = [
                Permission::Login(role),
                Permission::Superuser(role),
                Permission::Inheritance(role),
            ];
            let (oid, _) = self.describe_owner(Some(role), context);
            self.add_role(
                oid,
                name,
                permissions.map(|permission| access.has_permission(permission)),
                access.get_attributes(role),
            );
        }
        access.list_roles().for_each(|(_, role)| self.add_memberships(role, context));
        self.add_default_privileges(context);
    }

    fn add_role(
        &mut self,
        oid: u32,
        name: &str,
        [can_log_in, is_superuser, inherits]: [bool; 3],
        attributes: &RoleAttributes,
    ) {
        let mut fields = build_fields!(
            oid usesysid = oid,
            rolname usename = name,
            identifier = quote_identifier(name),
            rolsuper usesuper = is_superuser,
            rolinherit = inherits,
            rolcanlogin = can_log_in,
            rolconnlimit = attributes.find_connection_limit().map_or(-1, i64::from),
        );
        let format_element = |(name, value): (&str, &str)| {
            format!("\"{name}={}\"", value.replace('\\', "\\\\").replace('"', "\\\""))
        };
        let elements = Vec::from_iter(attributes.list_settings().map(format_element));
        if !elements.is_empty() {
            fields
                .extend(build_fields!(rolconfig useconfig = format!("{{{}}}", elements.join(","))));
        }
        self.add_row(if can_log_in { "pg_roles pg_user" } else { "pg_roles" }, fields);
    }
}

/// Returns PostgreSQL's `typstorage` of `pg_type`.
pub(super) fn get_storage_code(pg_type: &PgType) -> char {
    match (pg_type.name, pg_type.size) {
        ("numeric", _) => 'm',
        (_, -1) => 'x',
        _ => 'p',
    }
}

pub(super) fn get_collation_oid(pg_type: &PgType) -> u32 {
    const DEFAULT_COLLATION_OID: u32 = 100;
    if pg_type.category == 'S' { DEFAULT_COLLATION_OID } else { 0 }
}
