//! The plans that a node's connections share, by statement text or template.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::RwLock;
use rumordb_catalog::Catalog;

use super::ddl::DdlPlan;
use super::{NameScope, Plan, PlanKind, SearchPath};

/// The total weight of the entries. A plan takes up to 100 times the bytes of its text.
const CAPACITY: usize = 256 << 10;
/// The weight of an entry, in addition to the length of its text.
const ENTRY_WEIGHT: usize = 256;
/// The weight of each catalog that the entries refer to.
const CATALOG_WEIGHT: usize = CAPACITY / 4;

/// A bounded cache. It is emptied when it is full, which costs each statement in use one planning.
///
/// A plan keeps its catalog in memory, so each version of the catalog counts as [`CATALOG_WEIGHT`].
#[derive(Default)]
pub struct PlanCache(RwLock<Entries>);

#[derive(Default)]
struct Entries {
    plans: HashMap<Arc<SearchPath>, HashMap<String, Arc<Plan>>>,
    total_weight: usize,
    /// The catalogs of the plans.
    catalogs: Vec<Arc<Catalog>>,
}

impl PlanCache {
    /// Returns the plan of `text` in `name_scope`.
    pub fn find_plan(&self, text: &str, name_scope: &NameScope) -> Option<Arc<Plan>> {
        let entries = self.0.read();
        entries
            .plans
            .get(&name_scope.search_path)?
            .get(text)
            .filter(|plan| plan.name_scope == *name_scope)
            .cloned()
    }

    /// Adds `plan`, unless its text can hold a password or would take a quarter of the capacity.
    pub fn insert_plan(&self, plan: &Arc<Plan>) {
        let weight = plan.text.len() + ENTRY_WEIGHT;
        if weight > CAPACITY / 4 || matches!(plan.kind, PlanKind::Ddl(DdlPlan::Access(_))) {
            return;
        }
        let mut entries = self.0.write();
        let evicted =
            (entries.total_weight + weight > CAPACITY).then(|| std::mem::take(&mut *entries));
        if !entries.catalogs.iter().any(|catalog| Arc::ptr_eq(catalog, &plan.name_scope.catalog)) {
            entries.catalogs.push(plan.name_scope.catalog.clone());
            entries.total_weight += CATALOG_WEIGHT;
        }
        let plans = entries.plans.entry(plan.name_scope.search_path.clone()).or_default();
        if plans.insert(plan.text.clone(), plan.clone()).is_none() {
            entries.total_weight += weight;
        }
        drop(entries);
        drop(evicted);
    }
}

#[cfg(test)]
mod tests {
    use rumordb_sql::ResultColumn;
    use rumordb_types::{SqlError, SqlResult};

    use super::*;
    use crate::{BuiltinCatalog, BuiltinRows, QueryContext};

    struct EmptyCatalog;

    impl BuiltinCatalog for EmptyCatalog {
        fn find_columns(&self, _: &str, _: &str) -> Option<&[ResultColumn]> {
            None
        }

        fn build_rows(&self, _: &QueryContext) -> SqlResult<Box<dyn BuiltinRows>> {
            Err(SqlError::unsupported("pg_catalog"))
        }
    }

    fn build_name_scope() -> NameScope {
        let (catalog, search_path) = Default::default();
        NameScope { builtin_catalog: &EmptyCatalog, catalog, search_path }
    }

    #[test]
    fn cache_retains_few_outdated_catalogs() {
        let cache = PlanCache::default();
        let insert_plan = |index| {
            let plan = Arc::new(
                Plan::build(format!("SELECT {index}"), false, build_name_scope()).unwrap(),
            );
            cache.insert_plan(&plan);
            assert!(cache.find_plan(&plan.text, &plan.name_scope).is_some());
            Arc::downgrade(&plan.name_scope.catalog)
        };
        let catalogs: Vec<_> = (0..100).map(insert_plan).collect();
        assert!(catalogs.iter().filter(|catalog| catalog.strong_count() > 0).count() <= 4);
    }
}
