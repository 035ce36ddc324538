//! Executes `CREATE VIEW`, and finds the views that depend on a dropped table or column.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use rumordb_catalog::{
    Alteration, Catalog, CatalogTable, CatalogView, ColumnSpecification, NewRelation, RelationKind,
    TableDefinition, ViewQuery,
};
use rumordb_sql::ResultColumn;
use rumordb_types::{ColumnId, ColumnType, Distribution, SqlError, SqlResult, SqlState};

use super::Session;
use super::ddl::check_kind;
use super::redefinition::find_same_column;
use super::token_catalog::DdlKind;
use crate::parser::{self, Persistence, syntax};
use crate::plan::ddl::{CreateViewPlan, build_result_columns};
use crate::plan::query::{calls_current_cut, rename_query_columns};
use crate::values::{TypeFamily, get_type_family};

impl Session {
    pub(super) async fn create_view(&mut self, plan: &CreateViewPlan) -> SqlResult<()> {
        let bound = self.bind_query(plan.query.clone(), Arc::default(), Vec::new()).await?;
        if !bound.relations.change_scans.is_empty() || calls_current_cut(&plan.query) {
            return Err(SqlError::unsupported("rumordb.changes or rumordb.current_cut in a view"));
        }
        let (context, text) = (self.build_query_context(), plan.query_text.clone());
        let format_query =
            move || context.name_scope.qualify_table_names(&context.add_offsets_to_query(text)?);
        let text = self.node.run_planning(format_query).await?;
        let sources = bound.relations.named.values();
        let is_retired =
            |name: &String| self.snapshot.catalog.find_retired_relation(name).is_some();
        if bound.relations.named.keys().any(is_retired) {
            return Err(SqlError::unsupported("a view of a table in system.recycle_bin"));
        }
        self.scope.copies.view_sources.extend(sources.clone().map(|table| table.get_original_id()));
        let mut persistence = plan.persistence;
        if persistence == Persistence::Permanent
            && sources.clone().any(|table| table.is_temporary())
        {
            self.add_notice(format!("view \"{}\" will be a temporary view", plan.name.name));
            persistence = Persistence::Session;
        }
        let name = self.resolve_new_name(&plan.name, persistence)?;
        // The catalog lacks some types. A query of the view takes the types from its text.
        let describe_column = |column: &ResultColumn| {
            ResultColumn::new(&column.name, column.storage_type.unwrap_or(ColumnType::Text))
        };
        let columns = bound.columns.iter().map(describe_column).collect_vec();
        let columns = build_result_columns(&columns, &plan.column_names)?;
        let is_renamed =
            columns.iter().zip(&*bound.columns).any(|(column, source)| column.name != source.name);
        let text = if is_renamed { rename_query_columns(&text, &columns) } else { text };
        let replaced = self.snapshot.catalog.find_relation_in(&name.schema, &name.name);
        let replaced = replaced.filter(|_| plan.may_replace).cloned();
        if let Some(replaced) = &replaced {
            check_kind(replaced, RelationKind::View)?;
            self.require_ownership(replaced)?;
            check_view_columns(&replaced.definition.columns, &columns)?;
            self.change_catalog(|catalog| Ok(catalog.build_drop_mutation(replaced)))?;
        } else if plan.may_replace && persistence == Persistence::Permanent {
            self.check_catalog_is_complete(DdlKind::Relation)?;
        }
        // The replacement keeps the grants, so it must not start to use its owner's privileges unasked.
        let replaced_view = replaced.as_ref().and_then(|replaced| replaced.view.as_ref());
        let has_owner_privileges = match plan.is_security_invoker {
            Some(is_security_invoker) => !is_security_invoker,
            None => replaced_view.is_none_or(|view| view.has_owner_privileges),
        };
        let dependencies =
            sources.map(|table| (table.name.clone(), list_column_names(table))).collect();
        let (primary_key, checks, changed_sources) = Default::default();
        let distribution = Distribution::Replicated;
        let view = self.create_relation(NewRelation {
            definition: TableDefinition {
                name: name.to_string(),
                columns,
                primary_key,
                distribution,
                checks,
            },
            schema_name: name.schema,
            owner: replaced.as_ref().map_or(self.get_creating_role(), |replaced| replaced.owner),
            view: Some(CatalogView {
                query: ViewQuery { text, dependencies },
                has_owner_privileges,
                has_dropped_owner: false,
                materialized_zone: (plan.is_materialized)
                    .then(|| self.get_settings().get_time_zone().to_string()),
                changed_sources,
            }),
            privilege_id: replaced.as_ref().map(|replaced| replaced.privilege_id),
        })?;
        if replaced.is_none() {
            self.grant_table_defaults(&view)?;
        }
        // The body of a function has more restrictions below a view. They must fail now, and not at every read.
        if !bound.relations.body_relations.is_empty() {
            let context = self.build_query_context();
            let query = format!("SELECT 1 FROM {}", syntax::quote_relation_name(&view.sql_name));
            let plan_read = move || {
                context
                    .plan_query(&*parser::parse_statement_of_query(&query)?, &[], Vec::new())
                    .map(drop)
            };
            self.node.run_planning(plan_read).await?;
        }
        replaced.map_or(Ok(()), |replaced| self.copy_comments(&replaced, &view, |_| true))
    }

    /// Drops `relations`, and with `is_cascading` the views that depend on them.
    pub(super) fn drop_with_dependents(
        &mut self,
        mut relations: Vec<Arc<CatalogTable>>,
        is_cascading: bool,
    ) -> SqlResult<()> {
        let mut index = 0;
        while let Some(name) = relations.get(index).map(|relation| relation.name.clone()) {
            for view in list_dependent_views(&self.snapshot.catalog, &name) {
                if relations.iter().all(|known| known.name != view.name) {
                    self.cascade_to_view(&format!("\"{name}\""), &view, is_cascading)?;
                    relations.push(view);
                }
            }
            index += 1;
        }
        relations.iter().try_for_each(|table| {
            self.change_catalog(|catalog| Ok(catalog.build_drop_mutation(table)))
        })
    }

    /// Returns the views on the table `table_name` that read a dropped column.
    pub(super) async fn list_views_with_dropped_column(
        &mut self,
        table_name: &str,
    ) -> SqlResult<Vec<Arc<CatalogTable>>> {
        let (context, mut views) =
            (self.build_query_context(), list_dependent_views(&self.snapshot.catalog, table_name));
        let reads_dropped_column = move |view: &Arc<CatalogTable>| {
            let query = parser::parse_query(&format!(
                "SELECT 1 FROM {}",
                syntax::quote_relation_name(&view.sql_name)
            ));
            let bound = query.and_then(|query| {
                context.plan_query(&ast::Statement::Query(query), &[], Vec::new())
            });
            bound.is_err_and(|error| error.state == SqlState::UNDEFINED_COLUMN)
        };
        self.node
            .run_planning(move || {
                views.retain(reads_dropped_column);
                Ok(views)
            })
            .await
    }

    /// Reports that `view` is dropped with `object`. Fails unless the statement `is_cascading`.
    pub(super) fn cascade_to_view(
        &mut self,
        object: &str,
        view: &CatalogTable,
        is_cascading: bool,
    ) -> SqlResult<()> {
        let kind = view.get_kind();
        if !is_cascading {
            let message =
                format!("cannot drop {object} because {kind} \"{}\" depends on it", view.name);
            return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        self.add_notice(format!("drop cascades to {kind} {}", view.name));
        Ok(())
    }

    /// Gives `target` those comments of `source` whose column, or `None` for the relation, `is_copied`.
    pub(super) fn copy_comments(
        &mut self,
        source: &CatalogTable,
        target: &CatalogTable,
        is_copied: impl Fn(Option<ColumnId>) -> bool,
    ) -> SqlResult<()> {
        source.comments.iter().filter(|(column, _)| is_copied(**column)).try_for_each(
            |(column, text)| {
                let column = column.map(|id| find_same_column(source, id, target)).transpose()?;
                self.apply_alteration(target, Alteration::SetComment(column, Some(text.clone())))
            },
        )
    }
}

/// Returns the views of `catalog` that name the relation `full_name`.
pub(super) fn list_dependent_views(catalog: &Catalog, full_name: &str) -> Vec<Arc<CatalogTable>> {
    let is_dependent = |view: &CatalogView| view.list_source_names().any(|name| name == full_name);
    let relations = catalog.list_tables();
    relations.filter(|relation| relation.view.as_ref().is_some_and(is_dependent)).cloned().collect()
}

pub(super) fn list_column_names(table: &CatalogTable) -> Vec<String> {
    table
        .build_schema_without_dropped_columns()
        .columns
        .into_iter()
        .map(|column| column.name)
        .collect()
}

/// Checks that a view with `old_columns` can be replaced by one with `new_columns`.
fn check_view_columns(
    old_columns: &[ColumnSpecification],
    new_columns: &[ColumnSpecification],
) -> SqlResult<()> {
    let is_changed = |(old, new): &(&ColumnSpecification, &ColumnSpecification)| {
        let are_numeric = [old, new]
            .iter()
            .all(|column| get_type_family(column.column_type) == TypeFamily::Numeric);
        // Earlier releases have recorded a column of arrays as a text.
        let was_array =
            matches!((old.column_type, new.column_type), (ColumnType::Text, ColumnType::Array(_)));
        old.name != new.name || (old.column_type != new.column_type && !are_numeric && !was_array)
    };
    let message = match old_columns.iter().zip(new_columns).find(is_changed) {
        _ if new_columns.len() < old_columns.len() => "cannot drop columns from view".to_owned(),
        Some((old, new)) => format!(
            "cannot change view column \"{}\" {} to \"{}\" {}",
            old.name, old.column_type, new.name, new.column_type
        ),
        None => return Ok(()),
    };
    Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message))
}
