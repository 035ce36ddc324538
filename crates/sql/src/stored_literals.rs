//! The untyped operands of `+` in stored definitions, which keep the meaning that earlier releases gave them.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, VisitMut};
use datafusion::sql::sqlparser::tokenizer::{Location, Span};

/// No SQL text has this span.
const STORED_SPAN: Span = Span {
    start: Location { line: u64::MAX, column: 1 },
    end: Location { line: u64::MAX, column: 1 },
};

/// Returns `node` with a mark on each literal that is an operand of `+`. Formatting it loses the marks.
pub fn mark_stored_addends<T: VisitMut>(mut node: T) -> T {
    let _ = ast::visit_expressions_mut(&mut node, |expression| {
        if let Expr::BinaryOp { left, op, right } = expression
            && is_addition(op)
        {
            mark_literal(left);
            mark_literal(right);
        }
        ControlFlow::<()>::Continue(())
    });
    node
}

/// Returns whether `operator` is `+` or `OPERATOR(pg_catalog.+)`.
pub(crate) fn is_addition(operator: &BinaryOperator) -> bool {
    match operator {
        BinaryOperator::PGCustomBinaryOperator(name) => name[..] == ["pg_catalog", "+"],
        _ => *operator == BinaryOperator::Plus,
    }
}

fn mark_literal(expression: &mut Expr) {
    match expression {
        Expr::Nested(inner) => mark_literal(inner),
        Expr::Value(literal) => literal.span = STORED_SPAN,
        _ => {}
    }
}

/// Returns whether [`mark_stored_addends`] has marked `expression`.
pub(crate) fn is_stored_addend(expression: &Expr) -> bool {
    match expression {
        Expr::Nested(inner) => is_stored_addend(inner),
        Expr::Value(literal) => literal.span == STORED_SPAN,
        _ => false,
    }
}
