//! Executes the DDL that changes an existing table. [`super::redefinition`] has the forms that copy its rows.

use itertools::Itertools;
use rumordb_catalog::{
    Alteration, CatalogTable, ColumnSpecification, IndexDefinition, RelationKind, RelationName,
};
use rumordb_transaction::TableUse;
use rumordb_types::{SqlError, SqlResult, SqlState, Value};

use super::Session;
use super::ddl::check_kind;
use super::token_catalog::DdlKind;
use crate::limits::MAX_MISSING_VALUE_BYTES;
use crate::parser::Persistence;
use crate::parser::syntax::TableName;
use crate::plan::ddl::{
    ActionPlan, AlterPlan, CreateIndexPlan, ForeignKeyPlan, Redefinition, check_column_count,
    is_wider_number,
};
use crate::plan::refuse_features;
use crate::values::{find_column_id, find_visible_column, format_value, list_visible_columns};

const VIEW_OPTIONS: [&str; 3] = ["check_option", "security_barrier", "security_invoker"];

impl Session {
    pub(super) async fn alter_relation(&mut self, plan: &AlterPlan) -> SqlResult<()> {
        let concerns_rows = |action: &ActionPlan| {
            matches!(action, ActionPlan::SetParameters(_) | ActionPlan::DropColumn { .. })
        };
        let is_rename = |action: &ActionPlan| {
            matches!(action, ActionPlan::Rename(_) | ActionPlan::SetSchema(_))
        };
        if plan.actions.iter().any(concerns_rows) {
            self.join_visible_rows(&[plan.name.to_string()]).await?;
        } else if plan.actions.iter().any(is_rename) {
            // The writes that a rename has not seen are late, and no removal loses them. So this is optional.
            match self.join_visible_rows(&[plan.name.to_string()]).await {
                Err(error) if error.state == SqlState::DATA_UNAVAILABLE => {}
                result => result?,
            }
        }
        for action in &plan.actions {
            let table = self.get_name_scope().get_relation(&plan.name);
            let Some(table) = self.skip_error(table, plan.if_exists, SqlState::UNDEFINED_TABLE)?
            else {
                break;
            };
            plan.kind.map_or(Ok(()), |kind| check_kind(&table, kind))?;
            self.require_ownership(&table)?;
            self.execute_action(&table, action).await?;
        }
        Ok(())
    }

    async fn execute_action(&mut self, table: &CatalogTable, action: &ActionPlan) -> SqlResult<()> {
        let find_id = |name: &String| find_column_id(&table.schema, name);
        let alteration = match action {
            ActionPlan::Rename(name) => {
                return self.rename_relation(table, &table.sql_name.schema, name).await;
            }
            ActionPlan::SetSchema(schema) if *schema == table.sql_name.schema => return Ok(()),
            ActionPlan::SetSchema(schema) => {
                return self.rename_relation(table, schema, &table.sql_name.name).await;
            }
            ActionPlan::SetOwner(name) => {
                Alteration::SetOwner(self.resolve_table_owner(table, name)?)
            }
            ActionPlan::SetComment(column, text) => {
                Alteration::SetComment(column.as_ref().map(find_id).transpose()?, text.clone())
            }
            ActionPlan::RenameColumn(..) | ActionPlan::SetDefault(..) if table.view.is_some() => {
                return Err(SqlError::unsupported("a change of a column of a view"));
            }
            ActionPlan::SetParameters(options)
                if table.view.is_some()
                    && options.iter().all(|(name, _)| VIEW_OPTIONS.contains(&name.as_str())) =>
            {
                return Err(SqlError::unsupported("a change of the options of a view"));
            }
            _ if table.view.is_some() => return check_kind(table, RelationKind::Table),
            ActionPlan::SetParameters(parameters) => {
                return self.set_storage_parameters(table, parameters);
            }
            ActionPlan::AddColumn { column, if_not_exists } => {
                return self.add_column(table, column, *if_not_exists).await;
            }
            ActionPlan::DropColumn { name, if_exists, is_cascading } => {
                return self.drop_column(table, name, *if_exists, *is_cascading).await;
            }
            ActionPlan::RenameColumn(name, new_name) => {
                Alteration::RenameColumn(find_id(name)?, new_name.clone())
            }
            ActionPlan::AddForeignKeys(keys) => return self.check_foreign_keys(table, keys),
            ActionPlan::Redefine(change) => {
                return Box::pin(self.redefine_table(table, change)).await;
            }
            ActionPlan::SetType(name, column_type) => {
                let column = &table.schema.columns[find_visible_column(&table.schema, name)?];
                if is_wider_number(column.column_type, *column_type) {
                    let change = Redefinition::SetType(name.clone(), *column_type);
                    return Box::pin(self.redefine_table(table, &change)).await;
                }
                Alteration::WidenColumn(find_id(name)?, *column_type)
            }
            ActionPlan::SetDefault(name, default) => {
                let column =
                    table.definition.columns[find_visible_column(&table.schema, name)?].clone();
                let column = ColumnSpecification { default: default.clone(), ..column };
                self.evaluate_default(&column).await?;
                Alteration::SetDefault(
                    find_id(name)?,
                    self.add_offsets_to_default(column).await?.default,
                )
            }
        };
        self.apply_alteration(table, alteration)
    }

    pub(super) fn apply_alteration(
        &mut self,
        table: &CatalogTable,
        alteration: Alteration,
    ) -> SqlResult<()> {
        self.change_catalog(|catalog| catalog.build_alteration_mutation(table, alteration))
    }

    /// If the statement `may_skip`, as with `IF EXISTS`, turns an error with `state` into a notice.
    pub(super) fn skip_error<T>(
        &mut self,
        result: SqlResult<T>,
        may_skip: bool,
        state: SqlState,
    ) -> SqlResult<Option<T>> {
        match result {
            Err(error) if may_skip && error.state == state => {
                self.add_notice(format!("{error}, skipping"));
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Calls `table` `schema.name`. Its indexes move to that schema too.
    async fn rename_relation(
        &mut self,
        table: &CatalogTable,
        schema: &str,
        name: &str,
    ) -> SqlResult<()> {
        let name = TableName { schema: Some(schema.to_owned()), name: name.to_owned() };
        let name = self.resolve_new_name(&name, Persistence::Permanent)?;
        let is_temporary = self.temporary_schema.as_ref() == Some(&name.schema);
        refuse_features(&[(
            is_temporary != table.is_temporary(),
            "a move into or out of a temporary schema",
        )])?;
        self.check_name_is_free(&name.to_string(), false)?;
        if table.view.is_none() {
            Box::pin(self.check_published_name(&name)).await?;
        }
        for index in table.indexes.iter().filter(|_| name.schema != table.sql_name.schema) {
            let index_name = RelationName::from_full_name(&table.sql_name.schema, &index.name).name;
            self.check_full_name(&RelationName::new(schema, &index_name))?;
            let moved = IndexDefinition {
                name: RelationName::new(schema, index_name).to_string(),
                ..index.clone()
            };
            self.check_name_is_free(&moved.name, false)?;
            self.set_index(table, index.clone(), false)?;
            let moved_name = moved.name.clone();
            self.set_index(table, moved, true)?;
            if self.snapshot.catalog.is_index_built(&index.name) {
                self.build_index(table, &moved_name)?;
            }
        }
        let is_replacement = self.get_committed_catalog().find_table(&name.to_string()).is_some()
            || self.ddl_history.list_dropped_names().contains(&name.to_string());
        self.record_ddl_target(
            table,
            if is_replacement { TableUse::Replacement } else { TableUse::Rename },
        );
        self.apply_alteration(table, Alteration::Rename(name))
    }

    async fn add_column(
        &mut self,
        table: &CatalogTable,
        column: &ColumnSpecification,
        if_not_exists: bool,
    ) -> SqlResult<()> {
        let missing_value = self.evaluate_missing_value(column).await?;
        let column = self
            .add_offsets_to_default(ColumnSpecification { missing_value, ..column.clone() })
            .await?;
        let result = self.change_catalog(|catalog| {
            let change = catalog.build_add_column_mutation(table, column)?;
            check_column_count(list_visible_columns(&table.schema).len()).map(|()| change)
        });
        self.skip_error(result, if_not_exists, SqlState::DUPLICATE_COLUMN)?;
        self.join_token(&table.creation);
        Ok(())
    }

    async fn drop_column(
        &mut self,
        table: &CatalogTable,
        name: &str,
        if_exists: bool,
        is_cascading: bool,
    ) -> SqlResult<()> {
        let column = find_column_id(&table.schema, name);
        let Some(column) = self.skip_error(column, if_exists, SqlState::UNDEFINED_COLUMN)? else {
            return Ok(());
        };
        self.apply_alteration(table, Alteration::DropColumn(column))?;
        let views = self.list_views_with_dropped_column(&table.name).await?;
        let object = format!("column \"{name}\" of table \"{}\"", table.name);
        views.iter().try_for_each(|view| self.cascade_to_view(&object, view, is_cascading))?;
        self.drop_with_dependents(views, true)
    }

    /// Checks that the `keys` of `table`, which are not enforced, refer to primary keys.
    pub(super) fn check_foreign_keys(
        &mut self,
        table: &CatalogTable,
        keys: &[ForeignKeyPlan],
    ) -> SqlResult<()> {
        for key in keys {
            let referenced = self.find_target_table(&key.referenced_table)?;
            self.require_schema_usage(&referenced)?;
            let list_indices = |table: &CatalogTable, names: &[String]| {
                names
                    .iter()
                    .map(|name| find_visible_column(&table.schema, name))
                    .collect::<SqlResult<Vec<_>>>()
            };
            let (columns, primary_key) =
                (list_indices(table, &key.column_names)?, &referenced.schema.primary_key);
            let referenced_columns = list_indices(&referenced, &key.referenced_names)?;
            let names_key = referenced_columns.is_empty()
                || referenced_columns.iter().sorted().eq(primary_key.iter().sorted());
            if !names_key
                || columns.len() != primary_key.len()
                || primary_key.iter().any(|&index| referenced.schema.columns[index].is_hidden)
            {
                let message = format!(
                    "the foreign key does not match a primary key of table \"{}\"",
                    referenced.name
                );
                return Err(SqlError::new(SqlState(*b"42830"), message));
            }
            self.add_notice(format!(
                "the foreign key to table \"{}\" is neither enforced nor recorded in the catalog",
                referenced.name
            ));
        }
        Ok(())
    }

    /// Records the index, which each node then builds in the background. No result depends on it.
    pub(super) fn create_index(&mut self, plan: &CreateIndexPlan) -> SqlResult<()> {
        let kind = self.get_name_scope().get_relation(&plan.table_name)?.get_kind();
        refuse_features(&[(
            kind == RelationKind::MaterializedView,
            "an index on a materialized view",
        )])?;
        let table = self.find_target_table(&plan.table_name)?;
        self.require_ownership(&table)?;
        let name = match &plan.name {
            Some(name) => RelationName::new(&table.sql_name.schema, name),
            None => self.choose_index_name(&table, &plan.column_names.join("_")),
        };
        let name = self.check_full_name(&name).map(|()| name.to_string())?;
        let find_id = |name: &String| find_column_id(&table.schema, name);
        let columns = plan.column_names.iter().map(find_id).collect::<SqlResult<_>>()?;
        if !self.check_name_is_free(&name, plan.if_not_exists)? {
            return Ok(());
        }
        self.set_index(&table, IndexDefinition { name: name.clone(), columns }, true)?;
        self.build_index(&table, &name)
    }

    /// Makes the nodes build the index with the full name `name`, unless they do.
    pub(super) fn build_index(&mut self, table: &CatalogTable, name: &str) -> SqlResult<()> {
        if self.snapshot.catalog.is_index_built(name) {
            return Ok(());
        }
        self.change_catalog(|catalog| Ok(catalog.build_reindex_mutation(table, name)))
    }

    /// Creates `index`, or else drops it.
    pub(super) fn set_index(
        &mut self,
        table: &CatalogTable,
        index: IndexDefinition,
        exists: bool,
    ) -> SqlResult<()> {
        // The timestamp of the token exceeds the versions in the entries that it omits.
        let min_version = match self.check_catalog_is_complete(DdlKind::Relation) {
            Ok(()) => 0,
            Err(_) => self.token.timestamp.0,
        };
        self.change_catalog(|catalog| {
            Ok(catalog.build_index_mutation_with_min_version(table, index, exists, min_version))
        })
    }

    pub(super) fn drop_indexes(&mut self, names: &[TableName], if_exists: bool) -> SqlResult<()> {
        for name in names {
            let message = format!("index \"{name}\" does not exist");
            match self.find_index(name) {
                Some((table, name)) => {
                    self.require_ownership(&table)?;
                    let index = IndexDefinition { name, columns: Vec::new() };
                    self.set_index(&table, index, false)?;
                }
                None if let Err(error) = self.check_catalog_is_complete(DdlKind::Relation) => {
                    return Err(error);
                }
                None if if_exists => self.add_notice(format!("{message}, skipping")),
                None => return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message)),
            }
        }
        Ok(())
    }

    /// Returns the value of the added `column` in existing rows, and in those from nodes that do not
    /// know it yet.
    async fn evaluate_missing_value(&mut self, column: &ColumnSpecification) -> SqlResult<Value> {
        let (state, problem) = match self.evaluate_default(column).await? {
            None => (
                SqlState::FEATURE_NOT_SUPPORTED,
                "a volatile default is not supported: it would rewrite every row".to_owned(),
            ),
            Some(Value::Null) if !column.is_nullable => (
                SqlState::FEATURE_NOT_SUPPORTED,
                "NOT NULL and no default is not supported: nodes that do not know the column yet \
                 write rows without it"
                    .to_owned(),
            ),
            Some(value)
                if format_value(column.column_type, &value).len() > MAX_MISSING_VALUE_BYTES =>
            {
                (
                    SqlState::PROGRAM_LIMIT_EXCEEDED,
                    format!("a default exceeds the limit of {MAX_MISSING_VALUE_BYTES} bytes"),
                )
            }
            Some(value) => return Ok(value),
        };
        Err(SqlError::new(state, format!("ADD COLUMN \"{}\" with {problem}", column.name)))
    }
}
