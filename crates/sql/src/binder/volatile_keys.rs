//! Volatile keys of `GROUP BY` and of windows.
//!
//! Each `random()` in a query is a separate call, except that a repetition of a key is a reference
//! to that key: `SELECT random() < 0.5 ... GROUP BY random() < 0.5` has one call.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;

use super::group_keys::Grouping;
use crate::volatility::is_equal_without_numbers;

/// Makes the parts of `expressions` that repeat a key of `grouping` or of a window equal to it.
pub(super) fn unify_volatile_keys(
    grouping: &Grouping,
    expressions: &mut [&mut Expr],
) -> Result<()> {
    let group_keys = grouping.iter().flatten().map(|key| &key.expression);
    let group_keys: Vec<_> = group_keys.filter(|key| key.is_volatile()).cloned().collect();
    // A key of a window can also repeat a select item.
    let mut window_keys: Vec<_> =
        expressions.iter().filter(|item| item.is_volatile()).map(|item| (**item).clone()).collect();
    let mut unify_part = |mut part: Expr| {
        if let Some(key) = find_key(&group_keys, &part) {
            return Ok(Transformed::new(key.clone(), true, TreeNodeRecursion::Jump));
        }
        match &mut part {
            Expr::AggregateFunction(call) if call.func.name() != "grouping" => {
                return Ok(Transformed::new(part, false, TreeNodeRecursion::Jump));
            }
            Expr::WindowFunction(call) => {
                let sort_keys = call.params.order_by.iter_mut().map(|key| &mut key.expr);
                for key in call.params.partition_by.iter_mut().chain(sort_keys) {
                    match find_key(&window_keys, key) {
                        Some(known) => *key = known.clone(),
                        None => window_keys.push(key.clone()),
                    }
                }
            }
            _ => {}
        }
        Ok(Transformed::yes(part))
    };
    for expression in expressions.iter_mut().filter(|expression| expression.is_volatile()) {
        **expression = std::mem::take(*expression).transform_down(&mut unify_part)?.data;
    }
    Ok(())
}

/// Returns the one of `keys` that `expression` is, or else the first that it repeats.
pub(super) fn find_key<'a>(keys: &'a [Expr], expression: &Expr) -> Option<&'a Expr> {
    (keys.iter().find(|key| *key == expression))
        .or_else(|| keys.iter().find(|key| is_equal_without_numbers(key, expression)))
}
