//! Keeps an ordinary role from replacing the tables and the functions of a publication.
//!
//! A statement is checked against its catalog. Another session can create and publish a relation of the same name
//! before the commit, so that repeats the checks against the committed catalog.

use std::sync::Arc;

use rumordb_catalog::{Catalog, CatalogTable, RelationName, TEMPORARY_SCHEMA_PREFIX};
use rumordb_types::{SqlError, SqlResult, SqlState, VersionVector};

use super::publication::{Publication, PublicationEntry};
use crate::principal::Principal;
use crate::session::Session;

/// A name that a statement of an ordinary role has given to a relation, or has taken from a function.
pub(super) struct NameClaim {
    full_name: String,
    principal: Principal,
    /// The commits that had concerned the name.
    version: VersionVector,
}

impl Session {
    /// Fails if the filter of a publication calls one of `functions`, which the statement would `verb`.
    pub(in crate::session) async fn check_functions_are_unpublished(
        &mut self,
        functions: &[Arc<CatalogTable>],
        verb: &str,
    ) -> SqlResult<()> {
        functions.iter().for_each(|function| self.record_name_claim(&function.name));
        self.check_filter_functions(self.snapshot.catalog.clone(), functions, verb).await
    }

    /// Fails if a publication lists `name`, and the session's role does not own the renamed or dropped table that
    /// has had it. A table that takes `name` replaces that one at the stores.
    pub(in crate::session) async fn check_published_name(
        &mut self,
        name: &RelationName,
    ) -> SqlResult<()> {
        self.record_name_claim(&name.to_string());
        if !self.has_store_tables()
            || name.schema.starts_with(TEMPORARY_SCHEMA_PREFIX)
            || self.require_superuser("").is_ok()
        {
            return Ok(());
        }
        let (catalog, principal) = (self.snapshot.catalog.clone(), self.get_principal().clone());
        for (publication, text) in self.list_publications_for_check().await? {
            for entry in PublicationEntry::decode_list(&text)? {
                if entry.name == *name
                    && entry.find_source(&catalog).is_none_or(|table| table.sql_name != *name)
                {
                    self.require_published_table(&principal, &catalog, (&publication, &entry))?;
                }
            }
        }
        Ok(())
    }

    /// Records that the statement changes the relation with `full_name`, for [`Self::check_name_claims`].
    pub(in crate::session) fn record_name_claim(&mut self, full_name: &str) {
        if self.require_superuser("").is_err() {
            let (full_name, principal) = (full_name.to_owned(), self.get_principal().clone());
            let version = self.snapshot.catalog.get_table_version(std::slice::from_ref(&full_name));
            self.scope.store.name_claims.push(NameClaim { full_name, principal, version });
        }
    }

    /// Repeats the checks of this module for the commit. The transaction's catalog must include the committed one.
    pub(in crate::session) async fn check_name_claims(&mut self) -> SqlResult<()> {
        let claims = std::mem::take(&mut self.scope.store.name_claims);
        if claims.is_empty() || !self.has_store_tables() {
            return Ok(());
        }
        Box::pin(self.check_committed_names(claims)).await
    }

    async fn check_committed_names(&mut self, mut claims: Vec<NameClaim>) -> SqlResult<()> {
        let (catalog, committed) = (self.get_transaction_catalog(), self.get_committed_catalog());
        // A savepoint can have discarded the statement.
        claims.retain(|NameClaim { full_name, .. }| {
            let find_id = |catalog: &Catalog| Some(catalog.find_relation(full_name)?.schema.id);
            find_id(&catalog) != find_id(&committed)
        });
        let relations = claims.iter().filter_map(|claim| committed.find_relation(&claim.full_name));
        let functions = Vec::from_iter(relations.filter(|found| found.is_function()).cloned());
        self.check_filter_functions(committed.clone(), &functions, "replace").await?;
        claims.retain(|NameClaim { full_name, version, .. }| {
            !version.covers(&committed.get_table_version(std::slice::from_ref(full_name)))
        });
        if claims.is_empty() {
            return Ok(());
        }
        for (publication, text) in self.list_publications_for_check().await? {
            for entry in PublicationEntry::decode_list(&text)? {
                let name = entry.name.to_string();
                for NameClaim { principal, .. } in
                    claims.iter().filter(|claim| claim.full_name == name)
                {
                    self.require_published_table(principal, &committed, (&publication, &entry))?;
                }
            }
        }
        Ok(())
    }

    async fn check_filter_functions(
        &mut self,
        catalog: Arc<Catalog>,
        functions: &[Arc<CatalogTable>],
        verb: &str,
    ) -> SqlResult<()> {
        if functions.iter().all(|function| function.is_temporary()) {
            return Ok(());
        }
        for (name, text) in self.list_publications_for_check().await? {
            let publication = Publication::resolve(&self.node, catalog.clone(), text, None).await?;
            let is_changed = |called: &&Arc<CatalogTable>| {
                functions.iter().any(|entry| entry.name == called.name)
            };
            if let Some(function) = publication.list_functions().find(is_changed) {
                let message = format!(
                    "cannot {verb} function {} because publication \"{name}\" depends on it",
                    function.name
                );
                return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                    .with_hint(
                        "A superuser must first change the filter with ALTER PUBLICATION.",
                    ));
            }
        }
        Ok(())
    }

    /// Fails unless `principal` owns the table of `entry` in `catalog`, or else the last one that had its name.
    fn require_published_table(
        &self,
        principal: &Principal,
        catalog: &Catalog,
        (publication, entry): (&str, &PublicationEntry),
    ) -> SqlResult<()> {
        let (name, source) = (&entry.name, entry.find_source(catalog));
        let last_holder =
            source.is_none().then(|| catalog.find_last_name_holder(&name.to_string()));
        let table = source.map(Arc::as_ref).or(last_holder.as_ref().and_then(Option::as_ref));
        let description =
            source.map_or("the dropped table".into(), |table| format!("table {}", table.name));
        let result = self.require_permission(
            principal,
            |access| table.is_some_and(|table| principal.is_owner(access, table)),
            |_| format!("must be owner of {description} to replace it under the name {name} in publication \"{publication}\""),
        );
        result.map_err(|error| {
            error.with_hint("A superuser frees the name with an ALTER PUBLICATION that omits it.")
        })
    }
}
