//! The floating-point values 0 and -0 are equal, so a grouping keeps one of them for both. Functions
//! such as `atan2` and the cast to text tell them apart.

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator};

/// Returns whether `expression` can have unequal results if a column of `schema` is 0 or -0.
pub fn may_distinguish_zeros(expression: &Expr, schema: &DFSchema) -> bool {
    let search = expression.apply(|part| {
        Ok(match part {
            Expr::Column(_) if part.get_type(schema).is_ok_and(|found| found.is_floating()) => {
                TreeNodeRecursion::Stop
            }
            _ if is_direct_comparison(part) => TreeNodeRecursion::Jump,
            _ => TreeNodeRecursion::Continue,
        })
    });
    expression.try_as_col().is_none() && matches!(search, Ok(TreeNodeRecursion::Stop))
}

/// Returns whether `expression` compares columns or literals, for which the two zeros are equal.
pub(crate) fn is_direct_comparison(expression: &Expr) -> bool {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let is_leaf = |operand: &Expr| {
        matches!(operand, Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::Literal(..))
    };
    matches!(expression, Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right })
        if is_leaf(left) && is_leaf(right))
}
