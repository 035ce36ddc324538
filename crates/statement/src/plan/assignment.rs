//! The `SET` list of `UPDATE` and of `ON CONFLICT DO UPDATE`.

use arrow::array::ArrayRef;
use datafusion::sql::sqlparser::ast::{self, AssignmentTarget, Expr};
use itertools::Itertools;
use rumordb_sql::TimeZone;
use rumordb_types::provenance::measure_heap_size;
use rumordb_types::{
    Assignment, AssignmentAction, ColumnType, SqlError, SqlResult, SqlState, TableSchema, Value,
};

use super::check::constrain_assignments;
use super::constants::Constants;
use super::increment::{Increment, build_tied_increment, get_amount_type, narrow_integer};
use super::key::TableScope;
use super::operand::get_default_expression;
use super::row_expressions::check_row_expressions;
use super::{Bindings, Operand};
use crate::parser::syntax;
use crate::values::{
    check_column_value, check_range, convert_computed_columns, find_visible_column,
};

/// The assignment of one column.
pub struct AssignmentPlan {
    pub column: usize,
    pub value: AssignedValue,
}

/// How an assignment gets its value. A query computes each `Expr`.
pub enum AssignedValue {
    Constant(Operand),
    Increment(Box<Increment>),
    Computed(Box<Expr>),
}

impl AssignmentPlan {
    /// Plans a `SET` list that may refer to `other_tables`. One of them is `EXCLUDED` if
    /// `has_excluded_row`.
    pub fn build_list(
        scope: &TableScope,
        assignments: Vec<ast::Assignment>,
        other_tables: &[ast::TableWithJoins],
        has_excluded_row: bool,
        constants: &mut Constants,
    ) -> SqlResult<Vec<Self>> {
        check_row_expressions(&assignments, "UPDATE")?;
        let (mut plans, mut unchanged_columns) = (Vec::<Self>::new(), Vec::new());
        for assignment in assignments {
            for (name, mut expression) in split_assignment(assignment)? {
                let name = syntax::normalize_object_name(&name).join(".");
                let column = find_visible_column(&scope.table.schema, &name)?;
                if plans.iter().any(|plan| plan.column == column) {
                    let message = format!("multiple assignments to same column \"{name}\"");
                    return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
                }
                if syntax::is_default_keyword(&expression) {
                    expression = get_default_expression(&scope.table, column)?;
                }
                // An unqualified name is also a column of `EXCLUDED`. The query of an `UPDATE`
                // checks that it is none of `other_tables`.
                let is_unambiguous = !has_excluded_row
                    || matches!(syntax::match_column_reference(&expression), Some((Some(_), _)));
                if is_unambiguous && scope.match_column(&expression) == Some(column) {
                    unchanged_columns.push(column);
                }
                let value = classify_value(
                    scope,
                    column,
                    expression,
                    other_tables,
                    has_excluded_row,
                    constants,
                )?;
                plans.push(Self { column, value });
            }
        }
        // `SET id = id` changes no key, so it needs no stored row.
        plans.retain(|plan| {
            !scope.table.schema.primary_key.contains(&plan.column)
                || !unchanged_columns.contains(&plan.column)
        });
        constrain_assignments(scope, &mut plans)?;
        Ok(plans)
    }

    /// Returns the operand of the assignment, if it has one.
    pub fn get_operand(&self) -> Option<&Operand> {
        match &self.value {
            AssignedValue::Constant(operand) => Some(operand),
            AssignedValue::Increment(increment) => increment.operand.as_ref().map(|pair| &pair.0),
            AssignedValue::Computed(_) => None,
        }
    }

    /// Returns the expression that a query may have to compute.
    pub fn get_expression(&self) -> Option<&Expr> {
        match &self.value {
            AssignedValue::Constant(_) => None,
            AssignedValue::Increment(increment) => Some(&increment.sum),
            AssignedValue::Computed(expression) => Some(expression),
        }
    }

    /// Returns the same for a row that is unknown. It has [`Increment::wide_sum`] in place of a sum.
    pub fn get_wide_expression(&self) -> Option<&Expr> {
        self.get_increment().map(|increment| &increment.wide_sum).or(self.get_expression())
    }

    /// Returns the increment that the assignment is, unless its amount turns out to read the row.
    pub fn get_increment(&self) -> Option<&Increment> {
        match &self.value {
            AssignedValue::Increment(increment) => Some(increment),
            _ => None,
        }
    }

    /// Returns whether the written value, or the amount of an increment, may depend on a column
    /// outside the primary key.
    pub(super) fn may_read_row(&self, scope: &TableScope) -> bool {
        match &self.value {
            AssignedValue::Constant(_) => false,
            AssignedValue::Increment(increment) => increment.independence_query.is_some(),
            AssignedValue::Computed(expression) => scope.may_read_row(expression),
        }
    }

    /// Returns the columns of those of `plans` that compute their values from the row.
    pub(super) fn list_recomputed_columns(plans: &[Self], scope: &TableScope) -> Vec<usize> {
        let list_columns = |computed_columns: &[usize]| {
            let plans = plans.iter().filter(|plan| plan.is_recomputed(scope, computed_columns));
            plans.map(|plan| plan.column).collect_vec()
        };
        list_columns(&list_columns(&[]))
    }

    /// Returns whether the written value is computed from the row in every case. That of
    /// `coalesce($1, c)` may come from the client, and so may a constant that only other columns select,
    /// unless one is among the `computed_columns` of the same statement.
    fn is_recomputed(&self, scope: &TableScope, computed_columns: &[usize]) -> bool {
        let reads_column = |expression: &Expr| {
            syntax::contains_expression(expression, |part| {
                (scope.match_column(part)).is_some_and(|column| {
                    column == self.column || computed_columns.contains(&column)
                })
            }) || scope.has_row_wildcard(expression)
        };
        let is_constant = |argument: &ast::FunctionArg| matches!(argument, ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(value)) if !scope.may_read_row(value));
        let may_omit_row = |part: &Expr| match part {
            Expr::Case { conditions, else_result, .. } => {
                let mut results =
                    conditions.iter().map(|case| &case.result).chain(else_result.as_deref());
                results.any(|result| !scope.may_read_row(result))
                    && !conditions.iter().any(|case| reads_column(&case.condition))
            }
            Expr::Function(
                call @ ast::Function { args: ast::FunctionArguments::List(list), .. },
            ) => match &*syntax::get_function_name(call) {
                "coalesce" => list.args.first().is_some_and(is_constant),
                "least" | "greatest" => list.args.iter().any(is_constant) && !reads_column(part),
                _ => false,
            },
            _ => syntax::is_subquery(part),
        };
        match &self.value {
            AssignedValue::Constant(_) => false,
            AssignedValue::Increment(_) => true,
            AssignedValue::Computed(value) => {
                scope.may_read_row(value) && !syntax::contains_expression(value, may_omit_row)
            }
        }
    }

    /// Returns the assignment if it can be written without knowing the row.
    pub fn bind_directly(
        &self,
        schema: &TableSchema,
        bindings: &Bindings,
    ) -> SqlResult<Option<Assignment>> {
        let column = &schema.columns[self.column];
        let action = match &self.value {
            AssignedValue::Constant(operand) => Some(AssignmentAction::Set(
                operand.evaluate_for_column(bindings, schema, self.column)?,
            )),
            AssignedValue::Increment(increment) => {
                increment.bind_operand(column.column_type, bindings)
            }
            AssignedValue::Computed(_) => None,
        };
        Ok(action.map(|action| Assignment { column: column.id, action }))
    }

    /// Returns all of `plans` if all can be written without knowing the row.
    pub fn bind_list_directly(
        plans: &[Self],
        schema: &TableSchema,
        bindings: &Bindings,
    ) -> SqlResult<Option<Vec<Assignment>>> {
        plans.iter().map(|plan| plan.bind_directly(schema, bindings)).collect()
    }

    /// Returns the bytes of the assignments of `plans` to one row, without the texts that depend on that row.
    pub fn measure_list(plans: &[Self], schema: &TableSchema, bindings: &Bindings) -> usize {
        let measure_constant = |plan: &Self| match &plan.value {
            AssignedValue::Constant(Operand::Excluded(..) | Operand::NextId) => None,
            AssignedValue::Constant(operand) => {
                let value = operand.evaluate_for_column(bindings, schema, plan.column);
                value.ok().as_ref().map(measure_heap_size)
            }
            _ => None,
        };
        let constant_size: usize = plans.iter().filter_map(measure_constant).sum();
        plans.len() * size_of::<Assignment>() + constant_size
    }

    /// Returns the bytes of the texts that `plans` copy from `excluded_row`.
    pub fn measure_excluded_texts(plans: &[Self], excluded_row: &[Value]) -> usize {
        let measure_text = |operand: &Operand| match *operand {
            Operand::Excluded(column, _) => measure_heap_size(&excluded_row[column]),
            _ => 0,
        };
        plans.iter().filter_map(Self::get_operand).map(measure_text).sum()
    }

    /// Returns the assignments to `old_row`, given the `computed` value of each expression of `plans`.
    /// The sums for `dependent_columns` are not increments, because their amounts read the row.
    pub fn bind_list(
        plans: &[Self],
        schema: &TableSchema,
        bindings: &Bindings,
        old_row: &[Value],
        computed: impl IntoIterator<Item = Value>,
        dependent_columns: &[usize],
    ) -> SqlResult<Vec<Assignment>> {
        let mut computed = computed.into_iter();
        let bind_plan = |plan: &Self| -> SqlResult<_> {
            let value = plan.get_expression().and_then(|_| computed.next()).unwrap_or(Value::Null);
            if let Some(assignment) = plan.bind_directly(schema, bindings)? {
                return Ok(assignment);
            }
            let (column, old_value) = (&schema.columns[plan.column], &old_row[plan.column]);
            let action = match plan.get_increment() {
                Some(increment)
                    if !dependent_columns.contains(&plan.column)
                        && let Some(action) =
                            increment.bind_sum(column.column_type, old_value, &value) =>
                {
                    action
                }
                Some(_) if *old_value == Value::Null => AssignmentAction::Set(Value::Null),
                Some(_) => {
                    let sum =
                        check_range(column.column_type, narrow_integer(column.column_type, value));
                    AssignmentAction::Set(check_column_value(schema, plan.column, sum)?)
                }
                None => AssignmentAction::Set(value),
            };
            Ok(Assignment { column: column.id, action })
        };
        // `collect` would allocate four assignments for each of millions of rows.
        let mut assignments = Vec::with_capacity(plans.len());
        for assignment in plans.iter().map(bind_plan) {
            assignments.push(assignment?);
        }
        Ok(assignments)
    }

    /// Leaves the rounding of ties to the replicas, in the increments among `assignments` whose
    /// column `is_unknown`. Row `row` of `arrays`, the computed values, has their exact amounts.
    pub fn defer_rounding(
        plans: &[Self],
        schema: &TableSchema,
        assignments: &mut [Assignment],
        (arrays, row): (&[ArrayRef], usize),
        is_unknown: impl Fn(usize) -> bool,
    ) {
        let pairs = plans.iter().zip(assignments);
        let computed_pairs = pairs.filter(|(plan, _)| plan.get_expression().is_some());
        for ((plan, Assignment { action, .. }), amounts) in computed_pairs.zip(arrays) {
            let column_type = schema.columns[plan.column].column_type;
            if is_unknown(plan.column)
                && let Some(tied) = build_tied_increment(action, column_type, amounts, row)
            {
                *action = tied;
            }
        }
    }

    /// Converts `arrays`, the computed values of `columns`, for [`Self::bind_list`]. The sum of an
    /// increment in `plans` may exceed its column's type: without an old value, it is only the amount.
    pub fn convert_computed_arrays(
        plans: &[Self],
        schema: &TableSchema,
        columns: &[usize],
        arrays: &[ArrayRef],
        zone: TimeZone,
    ) -> SqlResult<Vec<ArrayRef>> {
        let convert_array = |(&column, array): (&usize, &ArrayRef)| {
            let convert_for = |schema: &TableSchema| {
                convert_computed_columns(schema, &[column], std::slice::from_ref(array), zone)
            };
            convert_for(schema).or_else(|error| {
                let mut schema = schema.clone();
                if plans.iter().any(|plan| plan.column == column && plan.get_increment().is_some())
                {
                    let column_type = &mut schema.columns[column].column_type;
                    *column_type = get_amount_type(*column_type);
                }
                // The first error names the declared type.
                convert_for(&schema).or(Err(error))
            })
        };
        columns.iter().zip(arrays).map(convert_array).flatten_ok().collect()
    }

    /// Returns the column of each expression of `plans`.
    pub fn list_computed_columns(plans: &[Self]) -> Vec<usize> {
        plans
            .iter()
            .filter(|plan| plan.get_expression().is_some())
            .map(|plan| plan.column)
            .collect()
    }

    /// Returns whether `column` has a known value after `plans`, whose values do not read the row.
    pub fn determines_column(plans: &[Self], schema: &TableSchema, column: usize) -> bool {
        schema.primary_key.contains(&column)
            || plans.iter().any(|plan| plan.column == column && plan.get_increment().is_none())
    }
}

/// Splits `(a, b) = (1, 2)` into one assignment for each column.
pub(super) fn split_assignment(
    assignment: ast::Assignment,
) -> SqlResult<Vec<(ast::ObjectName, Expr)>> {
    match (assignment.target, assignment.value) {
        (AssignmentTarget::ColumnName(name), value) => Ok(vec![(name, value)]),
        (AssignmentTarget::Tuple(names), Expr::Tuple(values)) if names.len() == values.len() => {
            Ok(names.into_iter().zip(values).collect())
        }
        (_, Expr::Tuple(_)) => Err(SqlError::new(
            SqlState::SYNTAX_ERROR,
            "number of columns does not match number of values",
        )),
        _ => Err(SqlError::unsupported("assignment of a subquery to several columns")),
    }
}

fn classify_value(
    scope: &TableScope,
    column: usize,
    expression: Expr,
    other_tables: &[ast::TableWithJoins],
    has_excluded_row: bool,
    constants: &mut Constants,
) -> SqlResult<AssignedValue> {
    let schema = &scope.table.schema;
    let mut match_operand = |expression: &Expr| match syntax::match_column_reference(expression) {
        Some((Some(qualifier), name)) if has_excluded_row && qualifier == "excluded" => {
            let index = find_visible_column(schema, &name).ok()?;
            let (source, target) =
                (schema.columns[index].column_type, schema.columns[column].column_type);
            // Only the binder knows whether a NUMERIC has a text, and converts the elements of an array.
            let is_other_array = matches!(source, ColumnType::Array(_)) && source != target;
            let is_formatted =
                (source.to_arrow().is_decimal() || is_other_array) && target.to_arrow().is_string();
            (!is_formatted).then_some(Operand::Excluded(index, source))
        }
        _ => constants.add_operand(expression, schema.columns[column].column_type),
    };
    if let Some(operand) = match_operand(&expression) {
        return Ok(AssignedValue::Constant(operand));
    }
    let increment =
        Increment::match_expression(scope, column, &expression, other_tables, match_operand)?;
    Ok(match increment {
        Some(increment) => AssignedValue::Increment(increment.into()),
        None => AssignedValue::Computed(
            syntax::build_assigned_value(expression, schema.columns[column].column_type).into(),
        ),
    })
}
