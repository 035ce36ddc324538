//! Executes the statements that create and remove publications and stores.

use itertools::Itertools;
use rumordb_catalog::{DatabasePrivilege, Permission, RoleId, SchemaPrivilege};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::publication::{Filter, PublicationEntry};
use super::{ROLE_PREFIX, build_text_argument};
use crate::parser::syntax::{self, quote_name, quote_relation_name};
use crate::parser::{self, PublicationItem, StoreStatement};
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
                if self.has_publication(name).await? {
                    let message = format!("publication \"{name}\" already exists");
                    return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
                }
                let tables = self.encode_items(items).await?;
                if !self.has_store_tables() {
                    self.run_sql(include_str!("tables.sql"), &[]).await?;
                }
                let sql = "INSERT INTO rumordb_stores.publications VALUES ($1, $2)";
                self.run_sql(sql, &[name, &tables].map(|text| build_text_argument(text))).await?;
                Ok("CREATE PUBLICATION")
            }
            StoreStatement::AlterPublication { name, items } => {
                self.require_publication(name).await?;
                let tables = self.encode_items(items).await?;
                let sql = "UPDATE rumordb_stores.publications SET tables = $2 WHERE name = $1";
                self.run_sql(sql, &[name, &tables].map(|text| build_text_argument(text))).await?;
                Ok("ALTER PUBLICATION")
            }
            StoreStatement::DropPublication { name, if_exists } => {
                match self.require_publication(name).await {
                    Err(error) if *if_exists && error.state == SqlState::UNDEFINED_OBJECT => {
                        self.add_notice(format!("{error}, skipping"))
                    }
                    Err(error) => return Err(error),
                    Ok(()) => self.drop_publication(name).await?,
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

    fn has_store_tables(&self) -> bool {
        self.get_transaction_catalog().find_schema(STORE_SCHEMA).is_some()
    }

    async fn has_publication(&mut self, name: &str) -> SqlResult<bool> {
        let sql = "SELECT name FROM rumordb_stores.publications WHERE name = $1";
        Ok(self.has_store_tables()
            && !self.query_rows(sql, &[build_text_argument(name)]).await?.is_empty())
    }

    async fn require_publication(&mut self, name: &str) -> SqlResult<()> {
        let message = format!("publication \"{name}\" does not exist");
        self.has_publication(name)
            .await?
            .then_some(())
            .ok_or_else(|| SqlError::new(SqlState::UNDEFINED_OBJECT, message))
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
        self.require_publication(publication).await?;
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

    /// Checks the tables and filters of `items`, and returns their stored form.
    async fn encode_items(&mut self, items: &[PublicationItem]) -> SqlResult<String> {
        let mut entries = Vec::new();
        for (name, filter) in items {
            self.snapshot.catalog = self.get_catalog();
            let table = self.find_target_table(&syntax::get_table_name(name)?)?;
            if table.is_temporary() || table.sql_name.schema == STORE_SCHEMA {
                let message = format!("cannot publish the temporary or internal table \"{name}\"");
                return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
            }
            let format_filter = |filter| syntax::format_node(filter, parser::parse_expression);
            let filter = filter.as_ref().map(format_filter).transpose()?;
            let (relation, alias) =
                (quote_relation_name(&table.sql_name), quote_name(&table.sql_name.name));
            let condition = Filter::parse(filter.as_deref(), "0")?.format_condition();
            let sql = format!("EXPLAIN SELECT 1 FROM {relation} AS {alias} WHERE {condition}");
            let plan = self.run_sql(&sql, &[]).await;
            plan.map_err(|error| add_location(error, format_args!("filter of table {name}")))?;
            entries.push(PublicationEntry {
                name: table.sql_name.clone(),
                table_id: table.privilege_id,
                filter,
            });
        }
        if let Some(name) = entries.iter().map(|entry| &entry.name.name).duplicates().next() {
            let message = format!("a publication cannot have two tables called \"{name}\"");
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
        }
        serde_json::to_string(&entries).map_err(|error| SqlError::internal(error.to_string()))
    }
}
