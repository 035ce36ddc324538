//! `ASOF JOIN`, as in Snowflake: each left row with the nearest right row, or with NULLs.
//!
//! A window gives each right row the time of the next one with its keys. The two bound a range, and the
//! ranges of one key are disjoint. So a left join on the keys and on that range finds at most one row.

use datafusion::common::Result;
use datafusion::logical_expr::expr::WindowFunctionParams;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, WindowFrame, binary_expr};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, JoinConstraint};
use rumordb_types::SqlState;

use super::comparison::convert_comparison_operator;
use super::decorrelation::has_subquery;
use super::grouping::reject_aggregates;
use super::scope::{Relation, Scope};
use super::set_function::reject_set_calls;
use super::typed::{SqlType, Typed};
use super::window::reject_windows;
use super::{Binder, build_unsupported_error, fail};

const CLAUSE_NAME: &str = "the conditions of ASOF JOIN";

/// The scopes of the left and the right table.
type Sides<'a> = [Scope<'a>; 2];

/// Returns the operands of each `=` of `condition`, unless it is more than their `AND`.
#[recursive::recursive]
fn list_equalities(condition: &ast::Expr) -> Option<Vec<[ast::Expr; 2]>> {
    match condition {
        ast::Expr::Nested(inner) => list_equalities(inner),
        ast::Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
            let mut equalities = list_equalities(left)?;
            equalities.extend(list_equalities(right)?);
            Some(equalities)
        }
        ast::Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => {
            Some(vec![[(**left).clone(), (**right).clone()]])
        }
        _ => None,
    }
}

impl Binder<'_> {
    /// Returns `right` with the end of each range, and the condition that a row of `left` is in the range.
    pub(super) fn bind_match_condition(
        &self,
        left: &Relation,
        right: Relation,
        (condition, constraint): (&ast::Expr, &JoinConstraint),
        scope: &Scope,
    ) -> Result<(Relation, Expr)> {
        let sides = [scope.enter_relation(left), scope.enter_relation(&right)];
        let (left_time, operator, right_time) = match condition {
            ast::Expr::BinaryOp { left, op, right }
                if let Some(operator) = convert_comparison_operator(op)
                    && !matches!(operator, Operator::Eq | Operator::NotEq) =>
            {
                self.bind_side_keys([left, right], operator, &sides)?
            }
            _ => {
                return fail(
                    SqlState::SYNTAX_ERROR,
                    "MATCH_CONDITION needs one of >=, >, <= and <",
                );
            }
        };
        let equalities = match constraint {
            JoinConstraint::On(condition) => list_equalities(condition),
            JoinConstraint::Using(names) => {
                let to_operands = |name: &ast::ObjectName| {
                    let column = ast::Expr::Identifier(name.0.last()?.as_ident()?.clone());
                    Some([column.clone(), column])
                };
                names.iter().map(to_operands).collect()
            }
            JoinConstraint::None => Some(Vec::new()),
            JoinConstraint::Natural => None,
        };
        let Some(equalities) = equalities else {
            return fail(SqlState::SYNTAX_ERROR, "the ON of ASOF JOIN can have only = and AND");
        };
        let bind_key = |[first, second]: &[ast::Expr; 2]| {
            Ok(self.bind_side_keys([first, second], Operator::Eq, &sides)?.2)
        };
        let is_ascending = matches!(operator, Operator::Gt | Operator::GtEq);
        let window = WindowFunctionParams {
            args: Vec::new(),
            partition_by: equalities.iter().map(bind_key).collect::<Result<_>>()?,
            order_by: vec![right_time.clone().sort(is_ascending, false)],
            window_frame: WindowFrame::new(Some(false)),
            filter: None,
            null_treatment: None,
            distinct: false,
        };
        let time_type = SqlType::from_arrow(&right_time.get_type(right.plan.schema())?);
        let times = vec![Typed::new(right_time.clone(), time_type)];
        let mut next_time = self.call_window_function("lead", times, window)?.expression;
        let plan = self.plan_windows(right.plan, &mut [&mut next_time])?;
        let has_reached = |time| binary_expr(left_time.clone(), operator, time);
        let is_in_range = has_reached(right_time).and(has_reached(next_time).is_not_true());
        Ok((Relation { plan, ..right }, is_in_range))
    }

    /// Returns the comparison of `operands` with the key of the left table first.
    fn bind_side_keys(
        &self,
        operands: [&ast::Expr; 2],
        operator: Operator,
        [left_scope, right_scope]: &Sides,
    ) -> Result<(Expr, Operator, Expr)> {
        let bind_operands = |[first, second]: [&ast::Expr; 2], operator| {
            let (left, right) = (
                self.bind_expression(first, left_scope)?,
                self.bind_expression(second, right_scope)?,
            );
            if [&left, &right].iter().any(|value| value.expression.contains_outer()) {
                return build_unsupported_error(format_args!(
                    "a column of an outer query in {CLAUSE_NAME}"
                ));
            }
            Ok((left, operator, right))
        };
        let (left, operator, right) = bind_operands(operands, operator).or_else(|error| {
            bind_operands([operands[1], operands[0]], operator.swap().unwrap_or(operator))
                .map_err(|_| error)
        })?;
        for Typed { expression, sql_type, .. } in [&left, &right] {
            reject_aggregates(expression, CLAUSE_NAME)?;
            reject_windows(expression, CLAUSE_NAME)?;
            reject_set_calls(expression, CLAUSE_NAME)?;
            // A window orders these types by other keys than a comparison.
            if sql_type.to_arrow().is_floating() || sql_type.to_arrow().is_list() {
                return build_unsupported_error(format_args!("type {sql_type} in {CLAUSE_NAME}"));
            }
            if expression.is_volatile() || has_subquery(expression) {
                return build_unsupported_error(format_args!(
                    "a subquery or a volatile function in {CLAUSE_NAME}"
                ));
            }
        }
        let (left, mut right) = self.build_comparable_keys(left, operator, vec![right])?;
        Ok((left, operator, right.remove(0)))
    }
}
