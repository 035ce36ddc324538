//! Derives the schemas that a session searches from its setting `search_path`.

use std::sync::{Arc, Weak};

use itertools::Itertools;
use rumordb_catalog::{
    Catalog, PUBLIC_SCHEMA, Permission, SchemaPrivilege, TEMPORARY_SCHEMA_PREFIX,
};

use super::Session;
use crate::parser::parse_search_path;
use crate::plan::{BUILTIN_SCHEMAS, NameScope, SearchPath, TEMPORARY_SCHEMA_ALIAS};

/// The last search path, with the catalog, the setting and the role that it was derived from.
#[derive(Default)]
pub(super) struct CachedSearchPath {
    catalog: Weak<Catalog>,
    setting: Option<String>,
    user: String,
    search_path: Arc<SearchPath>,
}

impl Session {
    /// Returns what names mean to the current statement.
    pub(super) fn get_name_scope(&mut self) -> NameScope {
        self.build_name_scope(self.snapshot.catalog.clone())
    }

    /// Returns what names mean to the session in `catalog`.
    pub(super) fn build_name_scope(&mut self, catalog: Arc<Catalog>) -> NameScope {
        let (cached, setting) = (&self.cached_search_path, self.get_settings().get_search_path());
        let user = self.get_settings().get_current_user();
        if cached.catalog.as_ptr() != Arc::as_ptr(&catalog)
            || cached.setting.as_deref() != setting
            || cached.user != user
        {
            self.cached_search_path = CachedSearchPath {
                catalog: Arc::downgrade(&catalog),
                user: user.to_owned(),
                setting: setting.map(str::to_owned),
                search_path: self.derive_search_path(&catalog, setting).into(),
            };
        }
        let search_path = self.cached_search_path.search_path.clone();
        NameScope { builtin_catalog: self.node.builtin_catalog, catalog, search_path }
    }

    fn derive_search_path(&self, catalog: &Catalog, setting: Option<&str>) -> SearchPath {
        let names = setting
            .and_then(parse_search_path)
            .unwrap_or_else(|| vec!["$user".into(), PUBLIC_SCHEMA.into()]);
        let user = self.get_settings().get_current_user();
        let names =
            names.into_iter().map(|name| if name == "$user" { user.to_owned() } else { name });
        let access = catalog.get_access_control();
        // A dropped role still finds the public schemas, so that its errors name the missing privilege.
        let has_usage = |schema| {
            access.has_permission(Permission::Schema(None, schema, SchemaPrivilege::Usage))
                || self.get_principal().has_schema_privilege(access, schema, SchemaPrivilege::Usage)
        };
        let is_usable = |name: &String| {
            BUILTIN_SCHEMAS.contains(&name.as_str())
                || !name.starts_with(TEMPORARY_SCHEMA_PREFIX)
                    && catalog.find_schema(name).is_some_and(has_usage)
        };
        let is_alias = |name: &String| name == TEMPORARY_SCHEMA_ALIAS;
        let mut schemas =
            names.filter(|name| is_alias(name) || is_usable(name)).unique().collect_vec();
        let temporary_index = schemas.iter().position(is_alias);
        schemas.retain(|name| !is_alias(name));
        SearchPath {
            temporary_schema: self
                .temporary_schema
                .clone()
                .filter(|name| catalog.find_schema(name).is_some()),
            temporary_index,
            is_at_store: self.node.store.is_some(),
            schemas,
        }
    }
}
