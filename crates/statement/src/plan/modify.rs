//! Plans `UPDATE` and `DELETE`.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, Expr, FromTable, SelectItem, UpdateTableFromKind};
use rumordb_catalog::CatalogTable;
use rumordb_sql::ResultColumn;
use rumordb_types::{ColumnDefinition, ColumnId, SqlResult, TableSchema, Value};

use super::check::{Condition, plan_conditions};
use super::constants::Constants;
use super::indirect_reads::list_indirect_columns;
use super::insert::EXPRESSIONS_PER_QUERY;
use super::joined_columns::{extract_joined_columns, format_joined_name};
use super::key::TableScope;
use super::query::format_input_reference;
use super::{
    AssignmentPlan, KeyPredicate, KeyQuery, MatchedRows, PlanKind, Returning, refuse_features,
};
use crate::parser::syntax;
use crate::plan::NameScope;
use crate::values::describe_columns;

/// An `UPDATE` or a `DELETE`.
pub struct ModifyPlan {
    pub table: Arc<CatalogTable>,
    pub conditions: Vec<Condition>,
    /// `None` for a `DELETE`.
    pub assignments: Option<Vec<AssignmentPlan>>,
    /// Present if the statement lists its keys, may keep them, and needs no stored value.
    pub by_key: Option<KeyedModification>,
    /// Otherwise, the keys outside which no row matches, as in `id = 1 AND version = 7`.
    pub key_filter: Option<KeyFilter>,
    /// Computes the [`super::constants`] of `by_key` and `assignments`.
    pub constant_query: Option<Arc<ast::Statement>>,
    /// Returns `read_columns`, the expressions of `assignments`, and then the columns of other tables
    /// in `returning`, for each matching row.
    pub query: Arc<ast::Statement>,
    /// The primary key and the incremented columns, or all columns if the statement needs them.
    pub read_columns: Vec<usize>,
    /// Whether the statement joins other tables, so that its query can return a row several times.
    pub has_join: bool,
    /// The assigned columns whose values it computes from the row that it reads itself.
    pub recomputed_columns: Vec<usize>,
    pub returning: Option<Returning>,
    /// Present unless the statement is by key or has `RETURNING`.
    pub matched_rows: Option<MatchedRows>,
}

/// The form of a statement that runs without a scan of its table.
pub struct KeyedModification {
    pub predicate: KeyPredicate,
    /// [`ModifyPlan::query`] over input 0, which has the `read_columns` of the listed rows.
    pub query: Arc<ast::Statement>,
    /// The same for an input in which some rows could not be read, and have only a key.
    pub unread_row_query: Arc<ast::Statement>,
}

/// The keys outside which no row matches the `WHERE` of a statement that scans its table.
pub struct KeyFilter {
    pub predicate: KeyPredicate,
    /// Computes the [`super::constants`] of `predicate`.
    pub constant_query: Option<Arc<ast::Statement>>,
}

/// The clauses that both statements have.
struct Clauses {
    /// The other tables of `UPDATE ... FROM` or `DELETE ... USING`.
    joined_tables: Vec<ast::TableWithJoins>,
    selection: Option<Expr>,
    returning: Option<Vec<SelectItem>>,
}

impl ModifyPlan {
    pub(super) fn build_update(update: ast::Update, name_scope: &NameScope) -> SqlResult<Self> {
        refuse_features(&[
            (
                update.limit.is_some() || !update.order_by.is_empty(),
                "UPDATE with ORDER BY or LIMIT",
            ),
            (update.or.is_some() || update.output.is_some(), "UPDATE with OR or OUTPUT"),
        ])?;
        let scope = TableScope::resolve_from_clause(name_scope, &[update.table])?;

        let joined_tables = match update.from {
            Some(
                UpdateTableFromKind::AfterSet(tables) | UpdateTableFromKind::BeforeSet(tables),
            ) => tables,
            None => Vec::new(),
        };
        let clauses =
            Clauses { joined_tables, selection: update.selection, returning: update.returning };
        Self::build(scope, Some(update.assignments), clauses, name_scope)
    }

    /// Returns the action of a `MERGE` that updates or deletes `rows`. Its query returns every match.
    pub(super) fn build_merge_action(rows: MatchedRows, name_scope: &NameScope) -> SqlResult<Self> {
        let (joined_tables, selection) = (rows.joined_tables.clone(), rows.selection.clone());
        let clauses = Clauses { joined_tables, selection, returning: None };
        let plan = Self::build(rows.scope.clone(), rows.assignments.clone(), clauses, name_scope)?;
        Ok(Self { by_key: None, has_join: false, matched_rows: Some(rows), ..plan })
    }

    /// Returns the assignments, of which a `DELETE` has none.
    pub fn get_assignments(&self) -> &[AssignmentPlan] {
        self.assignments.as_deref().unwrap_or_default()
    }

    /// Returns whether it is an `UPDATE` that computes each value from the row that it reads itself.
    pub fn recomputes_values(&self) -> bool {
        self.assignments.as_ref().is_some_and(|plans| plans.len() == self.recomputed_columns.len())
    }

    /// Returns the columns of a returned row, given those of the result of `query`.
    pub fn build_returned_schema(
        &self,
        query_columns: &[ResultColumn],
    ) -> SqlResult<Arc<TableSchema>> {
        let mut schema = self.table.schema.clone();
        let computed_count = AssignmentPlan::list_computed_columns(self.get_assignments()).len();
        for (index, column) in
            query_columns.iter().skip(self.read_columns.len() + computed_count).enumerate()
        {
            refuse_features(&[(
                column.find_element_type().is_some(),
                "RETURNING of an array column of a joined table",
            )])?;
            Arc::make_mut(&mut schema).columns.push(ColumnDefinition {
                id: ColumnId(index as u64),
                name: format_joined_name(index),
                column_type: column.column_type,
                is_nullable: true,
                is_hidden: false,
                missing_value: Value::Null,
            });
        }
        Ok(schema)
    }

    pub(super) fn is_direct(&self) -> bool {
        self.by_key.as_ref().is_some_and(|by_key| by_key.predicate.is_direct())
            && self.constant_query.is_none()
            && self.get_assignments().iter().all(|plan| plan.get_operand().is_some())
            && Returning::lists_only(self.returning.as_ref(), |_| true)
    }

    fn build(
        mut scope: TableScope,
        assignments: Option<Vec<ast::Assignment>>,
        Clauses { joined_tables, selection, mut returning }: Clauses,
        name_scope: &NameScope,
    ) -> SqlResult<Self> {
        scope.table = name_scope.get_write_target(scope.table);
        let schema = &scope.table.schema;
        let mut constants = Constants::default();
        let is_self_contained = !reads_table(&joined_tables, name_scope)
            && !reads_table(&selection, name_scope)
            && !syntax::contains_expression(&joined_tables, syntax::is_volatile_call)
            && !syntax::contains_expression(&selection, syntax::is_volatile_call);
        let key = selection
            .as_ref()
            .filter(|selection| is_self_contained && !scope.may_read_row(selection))
            .and_then(|selection| {
                KeyPredicate::match_selection(&scope, selection, &joined_tables, |value, target| {
                    constants.add_operand(value, target)
                })
            })
            .filter(|_| constants.get_expression_count() <= EXPRESSIONS_PER_QUERY);
        match &key {
            Some(key) => constants.is_single_row = key.is_single_key(),
            None => constants = Constants::default(),
        }
        let values = assignments.iter().flatten().flat_map(|found| syntax::split_row(&found.value));
        let unqualified_names: Vec<_> = values
            .filter_map(syntax::match_column_reference)
            .filter_map(|(qualifier, name)| qualifier.is_none().then_some(name))
            .collect();
        let plan_assignments =
            |list| AssignmentPlan::build_list(&scope, list, &joined_tables, false, &mut constants);
        let set_list = assignments;
        let assignments = set_list.clone().map(plan_assignments).transpose()?;
        let plans = assignments.as_deref().unwrap_or_default();
        let assigns_key = plans.iter().any(|plan| schema.primary_key.contains(&plan.column));
        let reads_stored_rows = |plan: &AssignmentPlan| {
            plan.may_read_row(&scope)
                || plan.get_expression().is_some_and(|value| reads_table(value, name_scope))
        };
        let computes_key = |plan: &AssignmentPlan| {
            schema.primary_key.contains(&plan.column) && plan.get_expression().is_some()
        };
        let key =
            key.filter(|_| !plans.iter().any(|plan| computes_key(plan) || reads_stored_rows(plan)));
        let read_columns: Vec<_> = if assigns_key || returning.is_some() {
            (0..schema.columns.len()).collect()
        } else {
            let increments = plans.iter().filter(|plan| plan.get_increment().is_some());
            schema.primary_key.iter().copied().chain(increments.map(|plan| plan.column)).collect()
        };
        // `SET id = id` has no plan, but must fail if a joined table has that column too.
        let references = read_columns.iter().map(|&column| match &schema.columns[column].name {
            name if unqualified_names.contains(name) && !schema.columns[column].is_hidden => {
                Expr::Identifier(ast::Ident::with_quote('"', name))
            }
            name => syntax::build_column_reference(&scope.alias, name),
        });
        let joined_columns = match returning.as_mut().filter(|_| !joined_tables.is_empty()) {
            Some(items) => extract_joined_columns(items, &scope, &joined_tables, name_scope)?,
            None => Vec::new(),
        };
        let indirect_columns =
            list_joined_reads(&scope, &joined_columns, &joined_tables, name_scope)?;
        let build_query =
            |mut from: Vec<_>, get_expression: fn(&AssignmentPlan) -> Option<&Expr>, selection| {
                let expressions = plans.iter().filter_map(get_expression).chain(&joined_columns);
                let projection =
                    syntax::build_projection(references.clone().chain(expressions.cloned()));
                from.extend_from_slice(&joined_tables);
                syntax::build_select(projection, from, selection).map(Arc::new)
            };
        let add_queries = |predicate: KeyPredicate| -> SqlResult<_> {
            let columns = describe_columns(schema, &read_columns);
            let input =
                syntax::parse_from_clause(&format_input_reference(0, &columns, &[], &scope.alias))?;
            let selection = selection.as_ref().filter(|_| !predicate.is_exact);
            let query =
                build_query(input.clone(), AssignmentPlan::get_expression, selection.cloned())?;
            let unread_row_query = match plans.iter().any(|plan| plan.get_increment().is_some()) {
                true => {
                    build_query(input, AssignmentPlan::get_wide_expression, selection.cloned())?
                }
                false => query.clone(),
            };
            Ok(KeyedModification { predicate, query, unread_row_query })
        };
        let by_key = key.map(add_queries).transpose()?;
        let key_filter = match selection.as_ref().filter(|_| by_key.is_none()) {
            Some(selection) => KeyFilter::build(&scope, selection, &joined_tables, name_scope)?,
            None => None,
        };
        let query = build_query(
            scope.build_from_clause()?,
            AssignmentPlan::get_expression,
            selection.clone(),
        )?;
        let matched_rows = (by_key.is_none() && returning.is_none()).then(|| MatchedRows {
            scope: scope.clone(),
            joined_tables: joined_tables.clone(),
            selection,
            assignments: set_list,
        });
        let returning = Returning::build(&scope, returning, indirect_columns, name_scope)?;
        let conditions = plan_conditions(&scope.table)?;
        Ok(Self {
            recomputed_columns: AssignmentPlan::list_recomputed_columns(plans, &scope),
            has_join: !joined_tables.is_empty(),
            table: scope.table,
            conditions,
            assignments,
            by_key,
            key_filter,
            constant_query: constants.build_query()?,
            query,
            read_columns,
            returning,
            matched_rows,
        })
    }
}

impl KeyFilter {
    /// Returns the filter if `selection` names all key columns by values that need no stored table.
    fn build(
        scope: &TableScope,
        selection: &Expr,
        joined_tables: &[ast::TableWithJoins],
        name_scope: &NameScope,
    ) -> SqlResult<Option<Self>> {
        let mut constants = Constants::default();
        let match_operand = |value: &Expr, target| constants.add_operand(value, target);
        let is_repeatable = |query: &KeyQuery| {
            !reads_table(&*query.statement, name_scope)
                && !syntax::contains_expression(&*query.statement, syntax::is_volatile_call)
        };
        let predicate =
            KeyPredicate::match_selection(scope, selection, joined_tables, match_operand)
                .filter(|predicate| predicate.queries.iter().all(is_repeatable))
                .filter(|_| constants.get_expression_count() <= EXPRESSIONS_PER_QUERY);
        let Some(predicate) = predicate else { return Ok(None) };
        Ok(Some(Self { predicate, constant_query: constants.build_query()? }))
    }
}

/// Returns the columns of the table of `scope` that `joined_columns` may read through `joined_tables`.
fn list_joined_reads(
    scope: &TableScope,
    joined_columns: &[Expr],
    joined_tables: &[ast::TableWithJoins],
    name_scope: &NameScope,
) -> SqlResult<Vec<usize>> {
    let columns = joined_columns.iter().filter(|column| scope.match_column(column).is_none());
    let projection = syntax::build_projection(columns.cloned());
    if projection.is_empty() {
        return Ok(Vec::new());
    }
    let query = syntax::build_select(projection, joined_tables.to_vec(), None)?;
    Ok(list_indirect_columns(scope, &query, name_scope))
}

/// Returns whether `node` may read a stored table, a view or a system table.
fn reads_table(node: &impl ast::Visit, name_scope: &NameScope) -> bool {
    let search = ast::visit_relations(node, |name| match syntax::get_table_name(name) {
        Ok(name) if name.schema.is_none() && name_scope.find_relation(&name).is_none() => {
            ControlFlow::Continue(())
        }
        _ => ControlFlow::Break(()),
    });
    search.is_break() || name_scope.calls_table_function(node)
}

/// Plans a `DELETE` from a stored table, `system.conflicts` or `system.queries`.
pub(super) fn plan_delete(delete: ast::Delete, name_scope: &NameScope) -> SqlResult<PlanKind> {
    refuse_features(&[
        (delete.limit.is_some() || !delete.order_by.is_empty(), "DELETE with ORDER BY or LIMIT"),
        (
            !delete.tables.is_empty() || delete.output.is_some(),
            "DELETE with a table list or OUTPUT",
        ),
    ])?;
    let (FromTable::WithFromKeyword(from) | FromTable::WithoutKeyword(from)) = delete.from;
    if let [ast::TableWithJoins { relation: ast::TableFactor::Table { name, .. }, .. }] = &from[..]
        && let [schema, table] = &syntax::normalize_object_name(name)[..]
        && schema == "system"
        && (table == "conflicts" || table == "queries")
    {
        let has_other_clause = delete.using.is_some() || delete.returning.is_some();
        refuse_features(&[(has_other_clause, "USING or RETURNING on a system table")])?;
        let (id_column, build_plan): (_, fn(_) -> _) = match table.as_str() {
            "queries" => ("query_id", PlanKind::CancelQueries),
            _ => ("conflict_id", PlanKind::DeleteConflicts),
        };
        let projection = syntax::build_projection([Expr::Identifier(id_column.into())]);
        return Ok(build_plan(syntax::build_select(projection, from, delete.selection)?.into()));
    }
    let scope = TableScope::resolve_from_clause(name_scope, &from)?;
    let joined_tables = delete.using.unwrap_or_default();
    let clauses =
        Clauses { joined_tables, selection: delete.selection, returning: delete.returning };
    Ok(PlanKind::Modify(ModifyPlan::build(scope, None, clauses, name_scope)?.into()))
}
