//! Executes `CREATE FUNCTION` and `DROP FUNCTION`.
//!
//! The catalog holds a function as a view whose name ends with `()`, and whose text is the statement
//! that has created it. So it has a view's rules for owners, schemas, concurrent DDL and backups.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{
    CatalogTable, CatalogView, FUNCTION_NAME_SUFFIX, FUNCTION_TEXT_PREFIX, NewRelation,
    RelationName, SchemaPrivilege, TEMPORARY_SCHEMA_PREFIX, TableDefinition, ViewQuery,
};
use rumordb_sql::{
    FunctionBody, ResultColumn, SqlFunction, TimeZone, parse_text_in_zone, refuse_relative_literals,
};
use rumordb_types::{ColumnType, Distribution, SqlError, SqlResult, SqlState};

use super::Session;
use super::token_catalog::DdlKind;
use super::views::list_column_names;
use crate::parser::syntax::{TableName, quote_name};
use crate::parser::{self, FunctionStatement, Persistence};
use crate::plan::ddl::build_result_columns;
use crate::plan::query::Caller;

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
                let entries =
                    entries.into_iter().unique_by(|entry| entry.name.clone()).collect_vec();
                if !*is_cascading || self.require_superuser("").is_err() {
                    Box::pin(self.check_functions_are_unpublished(&entries, "drop")).await?;
                }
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
        let definition = text.to_owned();
        let parse_with_calls = move || {
            let mut function = parser::parse_function(&definition)?.1;
            Ok((function.list_called_names(), function))
        };
        let (called_names, function) = self.node.run_planning(parse_with_calls).await?;
        let entry_name =
            TableName { name: format!("{}{FUNCTION_NAME_SUFFIX}", name.name), ..name.clone() };
        let entry_name = self.resolve_new_name(&entry_name, Persistence::Permanent)?;
        self.record_name_claim(&entry_name.to_string());
        let dependencies = self.bind_called_functions(&entry_name, called_names.into_values())?;
        let replaced = self.snapshot.catalog.find_relation_in(&entry_name.schema, &entry_name.name);
        let replaced = replaced.filter(|entry| entry.is_function()).cloned();
        if let Some(replaced) = &replaced {
            let previous = self.parse_definition(replaced.find_function_text()).await?;
            check_replacement(&previous, &function, may_replace)?;
            self.require_ownership(replaced)?;
            // A filter follows the replacement only of a function that no ordinary role can replace.
            if replaced.owner.is_some() {
                let functions = std::slice::from_ref(replaced);
                Box::pin(self.check_functions_are_unpublished(functions, "replace")).await?;
            }
            self.change_catalog(|catalog| Ok(catalog.build_drop_mutation(replaced)))?;
        } else if may_replace {
            self.check_catalog_is_complete(DdlKind::Relation)?;
        }
        let (primary_key, checks, changed_sources) = Default::default();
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
                materialized_zone: None,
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
        let function_name = name.name.clone();
        let is_temporary = entry_name.schema.starts_with(TEMPORARY_SCHEMA_PREFIX);
        let plan_call = move || {
            if !is_temporary {
                context.refuse_builtin_signature(&function_name, &function)?;
            }
            let call = parser::parse_statement_of_query(&call)?;
            let bound = context.plan_query(&call, &[], Vec::new())?;
            check_instant_literals(function, &bound.instant_literals)
        };
        self.node.run_planning(plan_call).await
    }

    /// Returns the dependencies of the new function `entry_name`: the functions that `called_names` mean now.
    fn bind_called_functions(
        &mut self,
        entry_name: &RelationName,
        called_names: impl Iterator<Item = TableName>,
    ) -> SqlResult<BTreeMap<String, Vec<String>>> {
        let (name_scope, mut dependencies) = (self.get_name_scope(), BTreeMap::new());
        for name in called_names {
            let entry = name_scope.find_function(&name);
            let is_recursive = match entry {
                Some(entry) => entry.sql_name == *entry_name,
                None => {
                    entry_name.name.strip_suffix(FUNCTION_NAME_SUFFIX) == Some(&name.name)
                        && name.schema.as_ref().is_none_or(|schema| *schema == entry_name.schema)
                }
            };
            if is_recursive {
                return Err(SqlError::unsupported(format_args!("the recursive function {name}")));
            }
            let Some(entry) = entry else { continue };
            if entry.is_temporary() && !entry_name.schema.starts_with(TEMPORARY_SCHEMA_PREFIX) {
                return Err(SqlError::unsupported(format_args!(
                    "the temporary function {name} in a permanent function"
                )));
            }
            self.require_schema_usage(entry)?;
            dependencies.insert(entry.name.clone(), list_column_names(entry));
        }
        Ok(dependencies)
    }
}

/// Fails if a default or the `RETURN` body of `function` has one of `instant_literals` without an offset,
/// or one such as `'now'`. PostgreSQL parses those at the creation, and each call would use its own zone and time.
fn check_instant_literals(
    function: SqlFunction,
    instant_literals: &HashSet<String>,
) -> SqlResult<()> {
    let defaults = function.parameters.iter().filter_map(|known| known.default.as_ref());
    let copy_literals = || Ok(instant_literals.clone());
    defaults.clone().try_for_each(|default| refuse_relative_literals(default, copy_literals))?;
    let body = match &function.body {
        _ if function.has_string_body => None,
        FunctionBody::Scalar(expression, _) => {
            refuse_relative_literals(expression, copy_literals)?;
            Some(expression.to_string())
        }
        FunctionBody::Table(query, _) => {
            refuse_relative_literals(query, copy_literals)?;
            Some(query.to_string())
        }
    };
    let text = defaults.map(ToString::to_string).chain(body).join(" ");
    let zones = [TimeZone::UTC, TimeZone::Fixed(3600)];
    let depends_on_zone = |literal: &&String| {
        let parse_instant = |zone| parse_text_in_zone(ColumnType::TimestampTz, literal, zone).ok();
        text.contains(*literal) && !zones.into_iter().map(parse_instant).all_equal()
    };
    match instant_literals.iter().find(depends_on_zone) {
        Some(literal) => Err(SqlError::unsupported(format_args!(
            "the TIMESTAMPTZ literal '{literal}' without an offset in a default or after RETURN"
        ))
        .with_hint("Add an offset, as in '2024-01-01 00:00+02'.")),
        None => Ok(()),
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
