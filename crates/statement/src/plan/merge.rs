//! Plans `MERGE`.
//!
//! Each `WHEN` clause becomes an `UPDATE`, a `DELETE` or an `INSERT` of the rows for which it is the first
//! that applies. All read the table as it was before the statement.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    self, Expr, MergeAction, MergeClauseKind, TableFactor, VisitMut,
};
use itertools::Itertools;
use rumordb_catalog::CatalogTable;
use rumordb_sql::ResultColumn;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::insert::check_value_count;
use super::key::TableScope;
use super::matched_rows::{MatchedRows, build_absence_test};
use super::query::format_input_reference;
use super::row_expressions::check_row_expressions;
use super::{
    ColumnMapping, InsertPlan, InsertSource, ModifyPlan, NameScope, PlanKind, refuse_features,
};
use crate::parser::syntax;

/// A `MERGE`.
pub struct MergePlan {
    pub table: Arc<CatalogTable>,
    /// A [`PlanKind::Modify`] or a [`PlanKind::Insert`] for each clause other than `DO NOTHING`.
    pub actions: Vec<PlanKind>,
    /// The rows of the table that any action updates or deletes.
    pub changed_rows: MatchedRows,
    /// Returns the rows of the source.
    pub source_query: Arc<ast::Statement>,
    /// The join of the source and the table. Binding it reports the errors in their names.
    pub join_query: Arc<ast::Statement>,
    statement: ast::Merge,
    name_scope: NameScope,
}

impl MergePlan {
    pub(super) fn build(mut statement: ast::Merge, name_scope: &NameScope) -> SqlResult<Self> {
        check_clauses(&statement)?;
        mark_repeated_subqueries(&mut statement);
        let scope = TableScope::resolve_from_clause(name_scope, &wrap_factor(&statement.table))?;
        let (source, on) = (wrap_factor(&statement.source), &*statement.on);
        let is_unmatched = build_absence_test(scope.build_from_clause()?, Some(on.clone()))?;
        let (matched, unmatched): (Vec<_>, Vec<_>) = statement
            .clauses
            .iter()
            .partition(|clause| clause.clause_kind == MergeClauseKind::Matched);
        let select_matches = |is_selected: &dyn Fn(usize) -> bool, assignments| MatchedRows {
            scope: scope.clone(),
            joined_tables: source.clone(),
            selection: Some(add_clause_test(on, &matched, is_selected)),
            assignments,
        };
        let mut actions = Vec::new();
        for (index, clause) in matched.iter().enumerate() {
            let assignments = match &clause.action {
                MergeAction::Update(ast::MergeUpdateExpr {
                    kind: ast::MergeUpdateKind::Set(assignments),
                    update_predicate: None,
                    delete_predicate: None,
                    ..
                }) => Some(assignments.clone()),
                MergeAction::Delete { .. } => None,
                MergeAction::DoNothing { .. } => continue,
                action => return Err(build_action_error(action)),
            };
            let rows = select_matches(&|other| other == index, assignments);
            actions
                .push(PlanKind::Modify(ModifyPlan::build_merge_action(rows, name_scope)?.into()));
        }
        for (index, clause) in unmatched.iter().enumerate() {
            if !is_no_action(clause) {
                let selection = add_clause_test(&is_unmatched, &unmatched, &|other| other == index);
                let insert = plan_insert(&scope.table, &clause.action, source.clone(), selection)?;
                actions.push(PlanKind::Insert(insert.into()));
            }
        }
        let all_columns = || vec![ast::SelectItem::Wildcard(Default::default())];
        let both_tables = [scope.build_from_clause()?, source.clone()].concat();
        Ok(Self {
            actions,
            changed_rows: select_matches(&|index| !is_no_action(matched[index]), None),
            source_query: syntax::build_select(all_columns(), source.clone(), None)?.into(),
            join_query: syntax::build_select(all_columns(), both_tables, Some(on.clone()))?.into(),
            table: scope.table.clone(),
            name_scope: name_scope.clone(),
            statement,
        })
    }

    /// Returns this plan with input 0 as its source, which has `columns`.
    pub fn replace_source(&self, columns: &[ResultColumn]) -> SqlResult<Self> {
        let alias = match &self.statement.source {
            TableFactor::Table { alias: Some(alias), .. }
            | TableFactor::Derived { alias: Some(alias), .. } => {
                syntax::normalize_identifier(&alias.name)
            }
            TableFactor::Table { name, .. } => syntax::get_table_name(name)?.name,
            _ => {
                let feature =
                    "MERGE with a nondeterministic source that is not one subquery or view";
                return Err(SqlError::unsupported(feature));
            }
        };
        let input = syntax::parse_from_clause(&format_input_reference(0, columns, &[], &alias))?;
        let statement = ast::Merge { source: input[0].relation.clone(), ..self.statement.clone() };
        Self::build(statement, &self.name_scope)
    }
}

fn check_clauses(statement: &ast::Merge) -> SqlResult<()> {
    let build_syntax_error = |message| Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
    if !statement.into || statement.clauses.is_empty() || statement.output.is_some() {
        return build_syntax_error(
            "syntax error: MERGE needs INTO and a WHEN clause, and has no RETURNING",
        );
    }
    for (index, clause) in statement.clauses.iter().enumerate() {
        let is_standard =
            matches!(clause.clause_kind, MergeClauseKind::Matched | MergeClauseKind::NotMatched);
        let is_volatile = syntax::contains_expression(&clause.predicate, syntax::is_volatile_call)
            || syntax::contains_expression(&statement.on, syntax::is_volatile_call);
        refuse_features(&[
            (!is_standard, "WHEN NOT MATCHED BY"),
            (is_volatile, "a volatile function in a condition of MERGE"),
        ])?;
        check_row_expressions(&clause.predicate, "MERGE WHEN conditions")?;
        let mut earlier_clauses = statement.clauses[..index].iter();
        if earlier_clauses
            .any(|other| other.clause_kind == clause.clause_kind && other.predicate.is_none())
        {
            return build_syntax_error(
                "unreachable WHEN clause specified after unconditional WHEN clause",
            );
        }
    }
    Ok(())
}

/// Marks the subqueries of the conditions that [`add_clause_test`] copies into several places.
fn mark_repeated_subqueries(statement: &mut ast::Merge) {
    struct Marker;
    impl ast::VisitorMut for Marker {
        type Break = ();

        fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
            rumordb_sql::mark_as_repeated(query);
            ControlFlow::Continue(())
        }
    }
    if statement.clauses.len() > 1
        || statement.clauses.iter().any(|clause| can_fail(&clause.predicate))
    {
        let _ = statement.on.visit(&mut Marker);
    }
    for clause in statement.clauses.iter_mut().rev().skip(1) {
        let _ = clause.predicate.visit(&mut Marker);
    }
}

/// Returns whether `node` has anything but comparisons of columns and literals.
fn can_fail(node: &impl ast::Visit) -> bool {
    use ast::BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    syntax::contains_expression(node, |part| {
        !matches!(
            part,
            Expr::Identifier(_)
                | Expr::CompoundIdentifier(_)
                | Expr::Value(_)
                | Expr::Nested(_)
                | Expr::IsNull(_)
                | Expr::IsNotNull(_)
                | Expr::IsDistinctFrom(..)
                | Expr::IsNotDistinctFrom(..)
                | Expr::InList { .. }
                | Expr::Case { .. }
                | Expr::UnaryOp { op: ast::UnaryOperator::Not, .. }
                | Expr::BinaryOp { op: And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq, .. }
        )
    })
}

fn build_case(conditions: Vec<ast::CaseWhen>) -> Expr {
    let [case_token, end_token] = [(); 2].map(|()| AttachedToken::empty());
    Expr::Case { case_token, end_token, operand: None, conditions, else_result: None }
}

fn is_no_action(clause: &ast::MergeClause) -> bool {
    matches!(clause.action, MergeAction::DoNothing { .. })
}

/// Returns the conjunction of `condition` and the test that the index of the first of `clauses` that
/// applies satisfies `is_selected`.
fn add_clause_test(
    condition: &Expr,
    clauses: &[&ast::MergeClause],
    is_selected: &dyn Fn(usize) -> bool,
) -> Expr {
    let build_constant = |value| Expr::value(ast::Value::Boolean(value));
    let clause_count = (0..clauses.len()).rposition(is_selected).map_or(0, |index| index + 1);
    let cases = clauses[..clause_count].iter().enumerate().map(|(index, clause)| ast::CaseWhen {
        condition: clause.predicate.clone().unwrap_or_else(|| build_constant(true)),
        result: build_constant(is_selected(index)),
    });
    let test = match &cases.collect_vec()[..] {
        [] => build_constant(false),
        [only] => only.condition.clone(),
        conditions => build_case(conditions.to_vec()),
    };
    // The optimizer may run a conjunct on rows that fail `condition`.
    let test = match can_fail(&test) {
        true => build_case(vec![ast::CaseWhen { condition: condition.clone(), result: test }]),
        false => test,
    };
    let [left, right] =
        [condition.clone(), test].map(|operand| Expr::Nested(operand.into()).into());
    Expr::BinaryOp { left, op: ast::BinaryOperator::And, right }
}

/// Returns the insert of `action` for the rows of `source` that satisfy `selection`.
fn plan_insert(
    table: &Arc<CatalogTable>,
    action: &MergeAction,
    source: Vec<ast::TableWithJoins>,
    selection: Expr,
) -> SqlResult<InsertPlan> {
    let (columns, row) = match action {
        MergeAction::Insert(ast::MergeInsertExpr {
            columns,
            kind: ast::MergeInsertKind::Values(values),
            insert_predicate: None,
            ..
        }) if let [row] = &values.rows[..] => {
            check_row_expressions(values, "VALUES")?;
            (columns, row.as_slice())
        }
        action => return Err(build_action_error(action)),
    };
    let names =
        columns.iter().map(|name| syntax::normalize_object_name(name).join(".")).collect_vec();
    let targets = ColumnMapping::resolve_columns(&table.schema, &names)?;
    check_value_count(row.len(), targets.len(), !names.is_empty())?;
    let cells =
        targets.into_iter().zip(row).filter(|(_, value)| !syntax::is_default_keyword(value));
    let (targets, values): (Vec<_>, Vec<_>) =
        cells.map(|(column, value)| (column, value.clone())).unzip();
    refuse_features(&[(values.is_empty(), "an INSERT of only defaults in MERGE")])?;
    let query =
        syntax::build_select(syntax::build_projection(values), source, Some(selection))?.into();
    let mapping = ColumnMapping::build(table, targets)?.into();
    Ok(InsertPlan {
        table: table.clone(),
        conditions: Vec::new(),
        source: InsertSource::Query { query, mapping, has_column_list: true },
        on_conflict: None,
        returning: None,
        discardable_columns: Vec::new(),
    })
}

fn wrap_factor(factor: &TableFactor) -> Vec<ast::TableWithJoins> {
    vec![ast::TableWithJoins { relation: factor.clone(), joins: Vec::new() }]
}

fn build_action_error(action: &MergeAction) -> SqlError {
    let message = format!("syntax error: {:.100} is not an action of MERGE", action.to_string());
    SqlError::new(SqlState::SYNTAX_ERROR, message)
}
