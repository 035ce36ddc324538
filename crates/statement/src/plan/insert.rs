//! Plans `INSERT`.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, Expr, OnConflictAction};
use itertools::Itertools;
use rumordb_catalog::CatalogTable;
use rumordb_sql::ResultColumn;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, TableSchema};

use super::assignment::AssignedValue;
use super::check::{Condition, plan_conditions};
use super::constants::Constants;
use super::key::TableScope;
use super::operand::get_default_expression;
use super::query::{ROW_INDEX_COLUMN, format_input_reference};
use super::row_expressions::check_row_expressions;
use super::{AssignmentPlan, Operand, Returning, refuse_features};
use crate::parser::syntax;
use crate::plan::NameScope;
use crate::values::{
    check_assigned_columns, describe_columns, find_visible_column, list_visible_columns,
};

/// The expressions of `VALUES` that one query computes. Planning time is quadratic in their number.
pub(super) const EXPRESSIONS_PER_QUERY: usize = 200;

/// An `INSERT`.
pub struct InsertPlan {
    pub table: Arc<CatalogTable>,
    pub conditions: Vec<Condition>,
    pub source: InsertSource,
    pub on_conflict: Option<ConflictAction>,
    pub returning: Option<Returning>,
    /// The columns whose defaults an upsert can discard without a conflict.
    pub discardable_columns: Vec<usize>,
}

/// The rows to insert.
pub enum InsertSource {
    /// Each row has a cell for every column of the table. The single rows of `queries`, concatenated,
    /// hold the computed cells.
    Values {
        rows: Vec<Vec<Cell>>,
        queries: Vec<Arc<ast::Statement>>,
        /// The columns for which the statement has values.
        targets: Vec<usize>,
    },
    Query {
        query: Arc<ast::Statement>,
        mapping: Arc<ColumnMapping>,
        has_column_list: bool,
    },
}

/// The origin of a column's value.
#[derive(Clone)]
pub enum Cell {
    Operand(Operand),
    /// An index into the results of a query.
    Computed(usize),
}

/// How batches with some of a table's columns become complete rows.
pub struct ColumnMapping {
    /// The table that receives the rows.
    pub table: Arc<CatalogTable>,
    pub(crate) conditions: Vec<Condition>,
    /// The table's column for each column of a batch.
    pub targets: Vec<usize>,
    /// The other columns with their defaults.
    pub defaults: Vec<(usize, Cell)>,
    /// Computes the defaults that are not operands, for `$1` rows.
    pub(crate) default_query: Option<Arc<ast::Statement>>,
}

/// An `ON CONFLICT` clause.
pub enum ConflictAction {
    DoNothing,
    DoUpdate(ConflictUpdate),
}

/// `DO UPDATE SET assignments WHERE condition`.
pub struct ConflictUpdate {
    pub assignments: Vec<AssignmentPlan>,
    /// The assigned columns whose values it computes from the existing row.
    pub recomputed_columns: Vec<usize>,
    pub has_condition: bool,
    /// Whether the condition or an assigned value may depend on the existing row.
    pub reads_existing_row: bool,
    /// Computes the [`super::constants`] of `assignments`.
    pub constant_query: Option<Arc<ast::Statement>>,
    /// Joins the existing rows, input 0, with the excluded rows, input 1. Returns the row index and
    /// the expressions of `assignments` for each pair that satisfies the condition.
    pub query: Arc<ast::Statement>,
    /// The same for the keys without a known row, for which a concurrent statement may insert one.
    /// It assigns the excluded value instead of one that reads the row.
    pub absent_row_query: Arc<ast::Statement>,
}

impl InsertPlan {
    pub(super) fn build(insert: ast::Insert, name_scope: &NameScope) -> SqlResult<Self> {
        let ast::TableObject::TableName(name) = &insert.table else {
            return Err(SqlError::unsupported("INSERT into anything but a table"));
        };
        refuse_features(&[
            (insert.or.is_some() || insert.replace_into || insert.ignore, "INSERT with a modifier"),
            (insert.overwrite || insert.partitioned.is_some(), "INSERT OVERWRITE or PARTITION"),
            (
                !insert.assignments.is_empty() || insert.output.is_some(),
                "INSERT with SET or OUTPUT",
            ),
        ])?;
        let alias = insert.table_alias.as_ref().map(|alias| &alias.alias);
        let mut scope = TableScope::resolve_name(name_scope, name, alias)?;
        scope.table = name_scope.get_write_target(scope.table);
        let names = insert.columns.iter().map(|name| syntax::normalize_object_name(name).join("."));
        let source = plan_source(&scope.table, &names.collect_vec(), insert.source)?;
        let conditions = plan_conditions(&scope.table)?;
        let on_conflict =
            insert.on.map(|clause| plan_conflict_action(&scope, &source, clause)).transpose()?;
        let returning = Returning::build(&scope, insert.returning, Vec::new(), name_scope)?;
        let upsert_returning = returning.as_ref().filter(|_| on_conflict.is_some());
        Ok(Self {
            conditions,
            discardable_columns: list_discardable_columns(&scope.table, upsert_returning),
            on_conflict,
            returning,
            source,
            table: scope.table,
        })
    }

    pub(super) fn is_direct(&self) -> bool {
        let has_direct_action = match &self.on_conflict {
            Some(ConflictAction::DoUpdate(update)) => update.is_direct(),
            _ => true,
        };
        matches!(&self.source, InsertSource::Values { queries, .. } if queries.is_empty())
            && has_direct_action
            && Returning::lists_only(self.returning.as_ref(), |_| true)
    }
}

impl ConflictUpdate {
    /// Returns whether `column` has its excluded value after the statement, whatever the row held.
    pub fn determines_column(&self, schema: &TableSchema, column: usize) -> bool {
        let copies_column =
            |plan: &AssignmentPlan| plan.column == column && copies_excluded_value(plan);
        schema.primary_key.contains(&column) || self.assignments.iter().any(copies_column)
    }

    pub(super) fn is_direct(&self) -> bool {
        !self.has_condition
            && self.constant_query.is_none()
            && self.assignments.iter().all(|plan| plan.get_operand().is_some())
    }
}

impl ColumnMapping {
    /// Returns the mapping of batches with the columns `targets` of `table`.
    pub fn build(table: &Arc<CatalogTable>, targets: Vec<usize>) -> SqlResult<Self> {
        let mut expressions = Vec::new();
        let mut defaults = Vec::new();
        for column in (0..table.schema.columns.len()).filter(|column| !targets.contains(column)) {
            defaults.push((
                column,
                plan_cell(
                    &get_default_expression(table, column)?,
                    table.schema.columns[column].column_type,
                    &mut expressions,
                ),
            ));
        }
        let default_query = (!expressions.is_empty()).then(|| {
            let from = syntax::parse_from_clause("generate_series(1, $1)")?;
            syntax::build_select(syntax::build_projection(expressions), from, None).map(Arc::new)
        });
        Ok(Self {
            table: table.clone(),
            conditions: plan_conditions(table)?,
            targets,
            defaults,
            default_query: default_query.transpose()?,
        })
    }

    /// Returns the indices of the columns with `names`, or of all visible columns if it is empty.
    pub(crate) fn resolve_columns(schema: &TableSchema, names: &[String]) -> SqlResult<Vec<usize>> {
        if let Some(name) = names.iter().duplicates().next() {
            let message = format!("column \"{name}\" specified more than once");
            return Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message));
        }
        if names.is_empty() {
            return Ok(list_visible_columns(schema));
        }
        names.iter().map(|name| find_visible_column(schema, name)).collect()
    }

    /// Returns `query`, whose result has `columns`, with the casts to text that its targets need.
    pub(crate) fn cast_source(
        &self,
        query: &Arc<ast::Statement>,
        columns: &[ResultColumn],
    ) -> SqlResult<Arc<ast::Statement>> {
        check_assigned_columns(&self.table.schema, &self.targets, columns)?;
        let types =
            self.targets.iter().map(|&target| self.table.schema.columns[target].column_type);
        let needs_cast = |(column, target): (&ResultColumn, ColumnType)| {
            target.to_arrow().is_string()
                && column.storage_type.is_none_or(|source| {
                    source.to_arrow().is_decimal()
                        || matches!(source, ColumnType::Array(_)) && source != target
                })
        };
        let (ast::Statement::Query(source), true) =
            (&**query, columns.iter().zip(types.clone()).any(needs_cast))
        else {
            return Ok(query.clone());
        };
        let names = (0..columns.len()).map(|index| format!("column{index}")).collect_vec();
        let mut from =
            syntax::parse_from_clause(&format!("(SELECT 1) AS source ({})", names.join(", ")))?;
        if let ast::TableFactor::Derived { subquery, .. } = &mut from[0].relation {
            subquery.clone_from(source);
        }
        let values = names.iter().zip(types).map(|(name, target)| {
            syntax::build_assigned_value(syntax::build_column_reference("source", name), target)
        });
        syntax::build_select(syntax::build_projection(values), from, None).map(Arc::new)
    }

    /// Returns this mapping for a source with `value_count` columns. Without a column list, the
    /// source may omit the last columns of the table.
    pub(crate) fn fit_source(
        self: &Arc<Self>,
        value_count: usize,
        has_column_list: bool,
    ) -> SqlResult<Arc<Self>> {
        if value_count == self.targets.len() {
            return Ok(self.clone());
        }
        check_value_count(value_count, self.targets.len(), has_column_list)?;
        Self::build(&self.table, self.targets[..value_count].to_vec()).map(Arc::new)
    }
}

/// Returns the columns of `table`, except those whose generated default `returning` shows:
/// the client may rely on that value.
pub fn list_discardable_columns(table: &CatalogTable, returning: Option<&Returning>) -> Vec<usize> {
    let has_constant_default = |column| {
        let default = get_default_expression(table, column).ok();
        let mut operand = default.as_ref().and_then(Operand::match_expression);
        while let Some(Operand::Cast(inner, _)) = operand {
            operand = Some(*inner);
        }
        matches!(operand, Some(Operand::Constant(_)))
    };
    let is_returned = |column| returning.is_some_and(|clause| clause.may_return_column(column));
    let columns = &table.definition.columns;
    let is_discardable = |&column: &usize| {
        columns[column].default.is_none() || !is_returned(column) || has_constant_default(column)
    };
    (0..columns.len()).filter(is_discardable).collect()
}

fn plan_source(
    table: &Arc<CatalogTable>,
    names: &[String],
    query: Option<Box<ast::Query>>,
) -> SqlResult<InsertSource> {
    let targets = ColumnMapping::resolve_columns(&table.schema, names)?;
    let has_column_list = !names.is_empty();
    let Some(query) = query else { return plan_values(table, &[], &[&[]]) };
    let Some(values) = syntax::match_values(&query) else {
        let mapping = ColumnMapping::build(table, targets)?.into();
        return Ok(InsertSource::Query {
            query: ast::Statement::Query(query).into(),
            mapping,
            has_column_list,
        });
    };
    check_row_expressions(values, "VALUES")?;
    let rows = values.rows.iter().map(|row| row.as_slice()).collect_vec();
    let Ok(value_count) = rows.iter().map(|row| row.len()).all_equal_value() else {
        return Err(SqlError::new(
            SqlState::SYNTAX_ERROR,
            "VALUES lists must all be the same length",
        ));
    };
    check_value_count(value_count, targets.len(), has_column_list)?;
    plan_values(table, &targets[..value_count], &rows)
}

pub(super) fn check_value_count(
    value_count: usize,
    target_count: usize,
    has_column_list: bool,
) -> SqlResult<()> {
    let message = if value_count > target_count {
        format!("INSERT has more expressions ({value_count}) than target columns ({target_count})")
    } else if value_count < target_count && has_column_list {
        format!("INSERT has more target columns ({target_count}) than expressions ({value_count})")
    } else {
        return Ok(());
    };
    Err(SqlError::new(SqlState::SYNTAX_ERROR, message))
}

fn plan_values(
    table: &CatalogTable,
    targets: &[usize],
    rows: &[&[Expr]],
) -> SqlResult<InsertSource> {
    let column_count = table.schema.columns.len();
    if rows.len() * column_count > crate::limits::MAX_TOKEN_COUNT {
        let message =
            format!("VALUES with {} rows of {column_count} columns is too large", rows.len());
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    let defaults: Vec<_> =
        (0..column_count).map(|column| get_default_expression(table, column)).try_collect()?;
    let measure_default = |column: usize| {
        let definition = table.definition.columns.get(column);
        definition.and_then(|definition| definition.default.as_ref()).map_or(0, String::len)
    };
    let all_defaults_size: usize = (0..column_count).map(measure_default).sum();
    let measure_row_defaults = |row: &&[Expr]| {
        let supplied =
            targets.iter().zip(*row).filter(|(_, value)| !syntax::is_default_keyword(value));
        all_defaults_size - supplied.map(|(&column, _)| measure_default(column)).sum::<usize>()
    };
    let _allocation = rumordb_sql::check_allocation(rows.iter().map(measure_row_defaults).sum())?;
    let mut expressions = Vec::new();
    let plan_row = |row: &&[Expr]| {
        let mut values = defaults.iter().collect_vec();
        for (&column, value) in targets.iter().zip(*row) {
            if !syntax::is_default_keyword(value) {
                values[column] = value;
            }
        }
        values
            .into_iter()
            .zip(&table.schema.columns)
            .map(|(value, column)| plan_cell(value, column.column_type, &mut expressions))
            .collect()
    };
    let rows = rows.iter().map(plan_row).collect();
    let chunks = expressions.into_iter().chunks(EXPRESSIONS_PER_QUERY);
    let build_query =
        |chunk| syntax::build_select(syntax::build_projection(chunk), vec![], None).map(Arc::new);
    Ok(InsertSource::Values {
        rows,
        queries: chunks.into_iter().map(build_query).try_collect()?,
        targets: targets.to_vec(),
    })
}

/// Returns the cell of `expression`, and adds it to `computed` unless it is an operand.
fn plan_cell(expression: &Expr, target: ColumnType, computed: &mut Vec<Expr>) -> Cell {
    Operand::match_expression(expression).map(Cell::Operand).unwrap_or_else(|| {
        computed.push(syntax::build_assigned_value(expression.clone(), target));
        Cell::Computed(computed.len() - 1)
    })
}

fn plan_conflict_action(
    scope: &TableScope,
    source: &InsertSource,
    clause: ast::OnInsert,
) -> SqlResult<ConflictAction> {
    let ast::OnInsert::OnConflict(ast::OnConflict { conflict_target, action }) = clause else {
        return Err(SqlError::unsupported("ON DUPLICATE KEY UPDATE"));
    };
    let schema = &scope.table.schema;
    conflict_target
        .as_ref()
        .map_or(Ok(()), |target| check_conflict_target(&scope.table, target))?;
    let OnConflictAction::DoUpdate(update) = action else { return Ok(ConflictAction::DoNothing) };
    if conflict_target.is_none() {
        let message = "ON CONFLICT DO UPDATE requires inference specification or constraint name";
        return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
    }
    let mut constants = Constants::default();
    constants.is_single_row =
        matches!(source, InsertSource::Values { rows, .. } if rows.len() == 1);
    let excluded = format!("{} AS excluded", syntax::quote_relation_name(&scope.table.sql_name));
    let excluded = syntax::parse_from_clause(&excluded)?;
    let mut assignments =
        AssignmentPlan::build_list(scope, update.assignments, &excluded, true, &mut constants)?;
    let is_key_column = |plan: &AssignmentPlan| schema.primary_key.contains(&plan.column);
    assignments.retain(|plan| !is_key_column(plan) || !copies_excluded_value(plan));
    if assignments.iter().any(is_key_column) {
        return Err(SqlError::unsupported("a change of the primary key in ON CONFLICT DO UPDATE"));
    }
    let columns = describe_columns(schema, &Vec::from_iter(0..schema.columns.len()));
    let from = syntax::parse_from_clause(&format!(
        "{} JOIN {} USING ({})",
        format_input_reference(0, &columns, &[ROW_INDEX_COLUMN.into()], &scope.alias),
        format_input_reference(1, &columns, &[ROW_INDEX_COLUMN.into()], "excluded"),
        syntax::quote_name(ROW_INDEX_COLUMN),
    ))?;
    let build_query = |expressions: Vec<Expr>, selection| {
        let row_index = syntax::build_column_reference("excluded", ROW_INDEX_COLUMN);
        let projection = syntax::build_projection([row_index].into_iter().chain(expressions));
        syntax::build_select(projection, from.clone(), selection).map(Arc::new)
    };
    // A subquery may read the row under another name.
    let needs_row = |plan: &AssignmentPlan| {
        matches!(&plan.value, AssignedValue::Computed(value)
            if plan.may_read_row(scope) || syntax::contains_expression(value, syntax::is_subquery))
    };
    let build_absent_row_value = |plan: &AssignmentPlan| match needs_row(plan) {
        true => Some(syntax::build_column_reference("excluded", &schema.columns[plan.column].name)),
        false => plan.get_wide_expression().cloned(),
    };
    let has_increment = assignments.iter().any(|plan| plan.get_increment().is_some());
    let condition = update.selection.as_ref();
    let absent_row_condition =
        condition.and_then(|condition| build_absent_row_condition(scope, condition, has_increment));
    let expressions = assignments.iter().filter_map(AssignmentPlan::get_expression).cloned();
    Ok(ConflictAction::DoUpdate(ConflictUpdate {
        recomputed_columns: AssignmentPlan::list_recomputed_columns(&assignments, scope),
        has_condition: update.selection.is_some(),
        reads_existing_row: condition.is_some_and(|condition| scope.may_read_row(condition))
            || assignments.iter().any(|plan| plan.may_read_row(scope) || needs_row(plan)),
        constant_query: constants.build_query()?,
        absent_row_query: build_query(
            assignments.iter().filter_map(build_absent_row_value).collect(),
            absent_row_condition,
        )?,
        query: build_query(expressions.collect(), update.selection)?,
        assignments,
    }))
}

/// Returns `condition` for a row that a concurrent statement inserts. With `has_increment` that row
/// counts as equal to the excluded one, so `t.event < EXCLUDED.event` keeps a resend from counting twice.
/// Otherwise the parts that read it count as true.
fn build_absent_row_condition(
    scope: &TableScope,
    condition: &Expr,
    has_increment: bool,
) -> Option<Expr> {
    let operands = syntax::split_conjunction(condition).into_iter();
    let mut condition = operands
        .filter(|operand| has_increment || !scope.may_read_row(operand))
        .map(|operand| Expr::Nested(operand.clone().into()))
        .tree_reduce(|left, right| Expr::BinaryOp {
            left: left.into(),
            op: ast::BinaryOperator::And,
            right: right.into(),
        })?;
    let _ = ast::visit_expressions_mut(&mut condition, |part| {
        // A name without a table is ambiguous, or belongs to a subquery.
        if let (Expr::CompoundIdentifier(_), Some(column)) = (&*part, scope.match_column(part)) {
            *part = syntax::build_column_reference(
                "excluded",
                &scope.table.schema.columns[column].name,
            );
        }
        std::ops::ControlFlow::<()>::Continue(())
    });
    Some(condition)
}

/// Returns whether `plan` is `c = EXCLUDED.c`.
fn copies_excluded_value(plan: &AssignmentPlan) -> bool {
    matches!(plan.value, AssignedValue::Constant(Operand::Excluded(source, _)) if source == plan.column)
}

/// Checks that `target` names the primary key, which is the only unique constraint.
fn check_conflict_target(table: &CatalogTable, target: &ast::ConflictTarget) -> SqlResult<()> {
    let schema = &table.schema;
    let is_primary_key = match target {
        ast::ConflictTarget::Columns(names) => {
            let names = names.iter().map(syntax::normalize_identifier);
            let columns: Vec<_> =
                names.map(|name| find_visible_column(schema, &name)).try_collect()?;
            columns.iter().sorted().dedup().eq(schema.primary_key.iter().sorted())
        }
        ast::ConflictTarget::OnConstraint(name) => {
            syntax::normalize_object_name(name) == [format!("{}_pkey", table.sql_name.name)]
        }
    };
    if is_primary_key {
        return Ok(());
    }
    let message =
        "there is no unique or exclusion constraint matching the ON CONFLICT specification";
    Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message))
}
