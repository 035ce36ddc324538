//! Executes `CREATE FUNCTION` and `DROP FUNCTION`.
//!
//! The catalog holds a function as a view whose name ends with `()`, and whose text is the statement
//! that has created it. So it has a view's rules for owners, schemas, concurrent DDL and backups.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{
    CatalogTable, CatalogView, FUNCTION_NAME_SUFFIX, FUNCTION_TEXT_PREFIX, NewRelation,
    SchemaPrivilege, TableDefinition, ViewQuery,
};
use rumordb_sql::{FunctionBody, ResultColumn, SqlFunction};
use rumordb_types::{ColumnType, Distribution, SqlError, SqlResult, SqlState};

use super::Session;
use super::token_catalog::DdlKind;
use crate::parser::syntax::{TableName, quote_name};
use crate::parser::{self, FunctionStatement, Persistence};
use crate::plan::ddl::build_result_columns;

impl Session {
    pub(super) async fn change_functions(
        &mut self,
        statement: &FunctionStatement,
    ) -> SqlResult<()> {
        match statement {
            FunctionStatement::Create { name, may_replace, text } => {
                self.create_function(name, *may_replace, text).await
            }
            FunctionStatement::Drop { functions, if_exists, is_cascading } => {
                let mut entries = Vec::new();
                for (name, type_oids) in functions {
                    let entry = self.get_dropped_function(name, type_oids.as_deref()).await;
                    entries.extend(self.skip_error(
                        entry,
                        *if_exists,
                        SqlState::UNDEFINED_FUNCTION,
                    )?);
                }
                let entries = entries.into_iter().unique_by(|entry| entry.name.clone()).collect();
                self.drop_with_dependents(entries, *is_cascading)
            }
        }
    }

    async fn get_dropped_function(
        &mut self,
        name: &TableName,
        type_oids: Option<&[u32]>,
    ) -> SqlResult<Arc<CatalogTable>> {
        if let Some(entry) = self.get_name_scope().find_function(name).cloned()
            && let function = self.parse_definition(entry.find_function_text()).await?
            && type_oids.is_none_or(|expected| list_parameter_types(&function) == expected)
        {
            let schema = (entry.sql_name.schema.as_str(), entry.schema_id);
            self.require_schema_privilege(schema, SchemaPrivilege::Ownership)
                .or_else(|_| self.require_ownership(&entry))?;
            return Ok(entry);
        }
        self.check_catalog_is_complete(DdlKind::Relation)?;
        Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, format!("function {name} does not exist")))
    }

    async fn parse_definition(&mut self, text: Option<&str>) -> SqlResult<SqlFunction> {
        let text = text.unwrap_or_default().to_owned();
        self.node.run_planning(move || Ok(parser::parse_function(&text)?.1)).await
    }

    async fn create_function(
        &mut self,
        name: &TableName,
        may_replace: bool,
        text: &str,
    ) -> SqlResult<()> {
        let function = self.parse_definition(Some(text)).await?;
        let entry_name =
            TableName { name: format!("{}{FUNCTION_NAME_SUFFIX}", name.name), ..name.clone() };
        let entry_name = self.resolve_new_name(&entry_name, Persistence::Permanent)?;
        let replaced = self.snapshot.catalog.find_relation_in(&entry_name.schema, &entry_name.name);
        let replaced = replaced.filter(|entry| entry.is_function()).cloned();
        if let Some(replaced) = &replaced {
            let previous = self.parse_definition(replaced.find_function_text()).await?;
            check_replacement(&previous, &function, may_replace)?;
            self.require_ownership(replaced)?;
            self.change_catalog(|catalog| Ok(catalog.build_drop_mutation(replaced)))?;
        } else if may_replace {
            self.check_catalog_is_complete(DdlKind::Relation)?;
        }
        let (primary_key, checks, dependencies, changed_sources) = Default::default();
        let columns = build_result_columns(&[ResultColumn::new("result", ColumnType::Text)], &[])?;
        let distribution = Distribution::Replicated;
        let definition = TableDefinition {
            name: entry_name.to_string(),
            columns,
            primary_key,
            distribution,
            checks,
        };
        let owner = replaced.as_ref().map_or(self.get_creating_role(), |replaced| replaced.owner);
        self.create_relation(NewRelation {
            view: Some(CatalogView {
                query: ViewQuery { text: format!("{FUNCTION_TEXT_PREFIX}{text}"), dependencies },
                has_owner_privileges: false,
                has_dropped_owner: false,
                changed_sources,
            }),
            privilege_id: replaced.as_ref().map(|replaced| replaced.privilege_id),
            ..NewRelation::for_table(definition, &entry_name.schema, owner)
        })?;
        // An invalid body or default must fail now, and not at every call.
        let required_count =
            function.parameters.iter().filter(|known| known.default.is_none()).count();
        let call = format!(
            "SELECT {}{}.{}({})",
            if matches!(function.body, FunctionBody::Table(..)) { "* FROM " } else { "" },
            quote_name(&entry_name.schema),
            quote_name(&name.name),
            vec!["NULL"; required_count].join(", ")
        );
        let context = self.build_query_context();
        let plan_call = move || {
            context
                .plan_query(&*parser::parse_statement_of_query(&call)?, &[], Vec::new())
                .map(drop)
        };
        self.node.run_planning(plan_call).await
    }
}

fn list_parameter_types(function: &SqlFunction) -> Vec<u32> {
    function.parameters.iter().map(|parameter| parameter.type_oid).collect()
}

/// Fails unless `function` can replace `previous`, so that each call of that is a call of it.
fn check_replacement(
    previous: &SqlFunction,
    function: &SqlFunction,
    may_replace: bool,
) -> SqlResult<()> {
    if list_parameter_types(previous) != list_parameter_types(function) {
        let feature = format!("a second function \"{}\" with other parameter types", function.name);
        return Err(
            SqlError::unsupported(feature).with_hint("Drop the first, or use another name.")
        );
    }
    if !may_replace {
        let message =
            format!("function \"{}\" already exists with same argument types", function.name);
        return Err(SqlError::new(SqlState(*b"42723"), message));
    }
    let has_same_result = match (&previous.body, &function.body) {
        (FunctionBody::Scalar(_, old), FunctionBody::Scalar(_, new)) => old == new,
        (FunctionBody::Table(_, old), FunctionBody::Table(_, new)) => old == new,
        _ => false,
    };
    let keeps_parameters =
        previous.parameters.iter().zip(&function.parameters).all(|(old, new)| {
            (old.name.is_none() || old.name == new.name)
                && (old.default.is_none() || new.default.is_some())
        });
    if has_same_result && keeps_parameters {
        return Ok(());
    }
    let message = "cannot change the return type or a parameter name of an existing function, or remove a default";
    Err(SqlError::new(SqlState(*b"42P13"), message).with_hint("Use DROP FUNCTION first."))
}
