//! Executes the statements that create and remove publications and stores.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::Expr;
use itertools::Itertools;
use rumordb_catalog::{CatalogTable, DatabasePrivilege, Permission, RoleId, SchemaPrivilege};
use rumordb_types::{SqlError, SqlResult, SqlState, Value};

use super::filter::{FilterBinder, FilterBinding, join_conditions, remove_search_path};
use super::publication::PublicationEntry;
use super::{ROLE_PREFIX, build_text_argument};
use crate::parser::syntax::{self, quote_name, quote_relation_name};
use crate::parser::{PublicationItem, StoreStatement};
use crate::plan::STORE_SCHEMA;
use crate::session::Session;
use crate::values::add_location;

impl Session {
    /// Executes `statement`, and returns its command tag.
    pub(super) async fn administer_stores(
        &mut self,
        statement: &StoreStatement,
    ) -> SqlResult<&'static str> {
        self.require_superuser("change publications or stores")?;
        self.check_transaction_is_writable("a change of publications or stores")?;
        self.refresh_catalog().await?;
        self.check_store_schema_owners()?;
        match statement {
            StoreStatement::CreatePublication { name, items } => {
                if self.find_publication(name).await?.is_some() {
                    let message = format!("publication \"{name}\" already exists");
                    return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
                }
                let tables = self.encode_items(items, Vec::new()).await?;
                if !self.has_store_tables() {
                    self.run_sql(include_str!("tables.sql"), &[]).await?;
                }
                let sql = "INSERT INTO rumordb_stores.publications VALUES ($1, $2)";
                self.run_sql(sql, &[name, &tables].map(|text| build_text_argument(text))).await?;
                Ok("CREATE PUBLICATION")
            }
            StoreStatement::AlterPublication { name, items } => {
                let entries = PublicationEntry::decode_list(&self.get_publication(name).await?)?;
                let tables = self.encode_items(items, entries).await?;
                let sql = "UPDATE rumordb_stores.publications SET tables = $2 WHERE name = $1";
                self.run_sql(sql, &[name, &tables].map(|text| build_text_argument(text))).await?;
                Ok("ALTER PUBLICATION")
            }
            StoreStatement::DropPublication { name, if_exists } => {
                match self.get_publication(name).await {
                    Err(error) if *if_exists && error.state == SqlState::UNDEFINED_OBJECT => {
                        self.add_notice(format!("{error}, skipping"))
                    }
                    Err(error) => return Err(error),
                    Ok(_) => self.drop_publication(name).await?,
                }
                Ok("DROP PUBLICATION")
            }
            StoreStatement::AddStore { id, publication } => {
                self.add_store(*id, publication).await.map(|()| "CALL")
            }
            StoreStatement::RemoveStore(id) => self.remove_store(*id).await.map(|()| "CALL"),
            StoreStatement::Exchange => Err(SqlError::internal("a message is no administration")),
        }
    }

    /// Fails if an ordinary role owns the schema of the stores or one of its tables, as earlier releases allowed.
    fn check_store_schema_owners(&self) -> SqlResult<()> {
        let catalog = self.get_transaction_catalog();
        let (access, Some(schema)) =
            (catalog.get_access_control(), catalog.find_schema(STORE_SCHEMA))
        else {
            return Ok(());
        };
        let tables = catalog.list_tables().filter(|table| table.schema_id == schema);
        let table_owners = tables.filter_map(|table| table.owner).collect_vec();
        let is_ordinary_owner = |&(_, role): &(&str, RoleId)| {
            let ownership = Permission::Schema(Some(role), schema, SchemaPrivilege::Ownership);
            (table_owners.contains(&role) || access.has_permission(ownership))
                && !access.has_permission(Permission::Superuser(role))
        };
        let Some((name, _)) = access.list_roles().find(is_ordinary_owner) else { return Ok(()) };
        let message = format!(
            "role \"{name}\" is no superuser, but owns the reserved schema {STORE_SCHEMA} or one of its tables"
        );
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_hint("Drop the schema, or check its rows and make a superuser the owner."))
    }

    pub(super) fn has_store_tables(&self) -> bool {
        self.get_transaction_catalog().find_schema(STORE_SCHEMA).is_some()
    }

    /// Returns the name and the stored tables of each publication.
    async fn list_publications(&mut self) -> SqlResult<Vec<(String, String)>> {
        if self.get_transaction_catalog().find_relation_in(STORE_SCHEMA, "publications").is_none() {
            return Ok(Vec::new());
        }
        let rows = self.query_rows("SELECT name, tables FROM rumordb_stores.publications", &[]);
        let convert_row = |row: Vec<Value>| match row.into_iter().collect_tuple() {
            Some((Value::Text(name), Value::Text(tables))) => Ok((name, tables)),
            _ => Err(SqlError::internal("a publication has other columns")),
        };
        rows.await?.into_iter().map(convert_row).collect()
    }

    /// Returns the stored tables of the publication `name`, if it exists.
    async fn find_publication(&mut self, name: &str) -> SqlResult<Option<String>> {
        let mut publications = self.list_publications().await?.into_iter();
        Ok(publications.find(|(other, _)| other == name).map(|(_, tables)| tables))
    }

    async fn get_publication(&mut self, name: &str) -> SqlResult<String> {
        let message = format!("publication \"{name}\" does not exist");
        let tables = self.find_publication(name).await?;
        tables.ok_or_else(|| SqlError::new(SqlState::UNDEFINED_OBJECT, message))
    }

    /// Returns [`Self::list_publications`] for the check of a DDL statement of any role.
    pub(super) async fn list_publications_for_check(&mut self) -> SqlResult<Vec<(String, String)>> {
        // Only a superuser can read the publications, or have changed one in the open transaction.
        if self.require_superuser("").is_ok() && self.has_written_publications() {
            let catalog = self.snapshot.catalog.clone();
            let publications = self.list_publications().await;
            self.snapshot.catalog = catalog;
            return publications;
        }
        let mut session = Self::start_internal(self.node.clone())?;
        // Commits that a network partition hides must not refuse the statement.
        if self.list_unreachable_commits().is_empty() {
            session.join_token(&self.token);
        }
        session.list_publications().await
    }

    fn has_written_publications(&self) -> bool {
        let table = self.snapshot.catalog.find_relation_in(STORE_SCHEMA, "publications");
        table.is_some_and(|table| {
            self.transaction.writes.list_mutations(table.schema.id).next().is_some()
        })
    }

    async fn drop_publication(&mut self, name: &str) -> SqlResult<()> {
        let arguments = [build_text_argument(name)];
        let sql = "SELECT store_id FROM rumordb_stores.subscriptions WHERE publication = $1";
        let store_count = self.query_rows(sql, &arguments).await?.len();
        if store_count > 0 {
            let message =
                format!("cannot drop publication \"{name}\": {store_count} stores use it");
            return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_hint("Remove them, or give them another with CALL rumordb.add_store."));
        }
        let sql = "DELETE FROM rumordb_stores.publications WHERE name = $1";
        self.run_sql(sql, &arguments).await.map(drop)
    }

    /// Makes the existing role `store_<id>` that of a store, or changes its publication.
    async fn add_store(&mut self, id: i32, publication: &str) -> SqlResult<()> {
        self.get_publication(publication).await?;
        let sql = format!(
            "INSERT INTO rumordb_stores.subscriptions VALUES ({id}, $1) \
             ON CONFLICT (store_id) DO UPDATE SET publication = $1"
        );
        self.run_sql(&sql, &[build_text_argument(publication)]).await?;
        self.snapshot.catalog = self.get_transaction_catalog();
        let access = self.snapshot.catalog.get_access_control();
        let role = self.get_role(access, &format!("{ROLE_PREFIX}{id}"))?;
        self.set_permissions(vec![(
            Permission::Database(Some(role), DatabasePrivilege::Store),
            true,
        )])
    }

    /// Drops the role too. The receipts stay, for a later store with that id and the same disk.
    async fn remove_store(&mut self, id: i32) -> SqlResult<()> {
        let sql = format!(
            "DELETE FROM rumordb_stores.subscriptions WHERE store_id = {id} RETURNING store_id"
        );
        if !self.has_store_tables() || self.query_rows(&sql, &[]).await?.is_empty() {
            let message = format!("store {id} does not exist");
            return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
        }
        let sql = format!("DROP ROLE IF EXISTS {}", quote_name(&format!("{ROLE_PREFIX}{id}")));
        self.run_sql(&sql, &[]).await.map(drop)
    }

    /// Binds the tables and filters of `items`, and returns their stored form. A table of `previous_entries`
    /// keeps its name at the stores.
    async fn encode_items(
        &mut self,
        items: &[PublicationItem],
        previous_entries: Vec<PublicationEntry>,
    ) -> SqlResult<String> {
        let mut entries = Vec::new();
        for (name, filter) in items {
            self.snapshot.catalog = self.get_catalog();
            let table = self.find_target_table(&syntax::get_table_name(name)?)?;
            if table.is_temporary() || table.sql_name.schema == STORE_SCHEMA {
                let message = format!("cannot publish the temporary or internal table \"{name}\"");
                return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
            }
            let is_same_table = |entry: &&PublicationEntry| {
                entry
                    .find_source(&self.snapshot.catalog)
                    .is_some_and(|source| source.name == table.name)
            };
            let names = previous_entries.iter().filter(is_same_table);
            let published_name = names.map(PublicationEntry::get_published_name).exactly_one().ok();
            let published_name = published_name.filter(|known| *known != table.sql_name.name);
            let published_name = published_name.map(str::to_owned);
            // A gateway of an earlier release would use the new name, and reject the stores' writes.
            if published_name.is_some() && !self.node.replication.get_network().is_version_common(9)
            {
                return Err(SqlError::unsupported(format_args!(
                    "listing the renamed table \"{name}\" again before all nodes are upgraded"
                )));
            }
            let (filter, binding) = match filter {
                Some(filter) => Some(self.define_filter(table.clone(), filter.clone()).await),
                None => None,
            }
            .transpose()
            .map_err(|error| add_location(error, format_args!("filter of table {name}")))?
            .unzip();
            let (name, table_id) = (table.sql_name.clone(), table.privilege_id);
            entries.push(PublicationEntry { name, table_id, filter, binding, published_name });
        }
        let names = entries
            .iter()
            .flat_map(|entry| [&*entry.name.name, entry.get_published_name()].into_iter().dedup());
        if let Some(name) = names.duplicates().next() {
            let message = format!("a publication cannot have two tables called \"{name}\"");
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
        }
        for PublicationEntry { name, published_name, .. } in &entries {
            if let Some(published_name) = published_name {
                self.add_notice(format!(
                    "table {name} keeps the name {published_name} at the stores"
                ));
            }
        }
        serde_json::to_string(&entries).map_err(|error| SqlError::internal(error.to_string()))
    }

    /// Returns the stored text and the binding of the filter `expression` of `table`.
    async fn define_filter(
        &mut self,
        table: Arc<CatalogTable>,
        expression: Expr,
    ) -> SqlResult<(String, FilterBinding)> {
        let mut context = self.build_query_context();
        let bind_filter = move || {
            let name_scope = remove_search_path(&mut context);
            let filter =
                FilterBinder::new(&context, &table, name_scope).define_filter(expression)?;
            let (relation, alias) =
                (quote_relation_name(&table.sql_name), quote_name(&table.sql_name.name));
            let condition = join_conditions([&filter.0], "0")?;
            Ok((filter, format!("EXPLAIN SELECT 1 FROM {relation} AS {alias} WHERE {condition}")))
        };
        let (filter, sql) = self.node.run_planning(bind_filter).await?;
        // The optimizer evaluates the constants.
        self.run_sql(&sql, &[]).await.map(|_| filter)
    }
}
