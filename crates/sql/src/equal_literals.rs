//! DataFusion takes a TIMESTAMP literal and a TIMESTAMPTZ literal of one value as equal, and so
//! computes only one of two expressions that differ in nothing else.

use std::collections::{HashMap, HashSet};

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan};
use rumordb_types::SqlError;

use crate::optimizer::Rewrite;
use crate::wrap_error;

/// Runs `eliminate_common_parts` on `plan`, unless an operator has equal literals of both types.
pub(crate) fn keep_distinct_parts(
    plan: LogicalPlan,
    eliminate_common_parts: &Rewrite,
) -> Result<Transformed<LogicalPlan>> {
    let outcome = plan.apply_with_subqueries(|node| {
        let mut literals = Vec::new();
        node.apply_expressions(|expression| {
            literals.extend(list_parts(expression, is_timestamp_literal)?.into_iter().cloned());
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(match has_equal_parts_of_other_types(&literals)? {
            true => TreeNodeRecursion::Stop,
            false => TreeNodeRecursion::Continue,
        })
    })?;
    match outcome {
        TreeNodeRecursion::Stop => Ok(Transformed::no(plan)),
        _ => eliminate_common_parts(plan),
    }
}

/// Fails if two aggregate, window or set-returning calls in `expressions` differ only in the type of a literal, or if one of
/// `group_keys` differs only in that from another or from a part of `expressions`.
pub(crate) fn reject_equal_calls<'a>(
    group_keys: impl Iterator<Item = &'a Expr>,
    expressions: impl Iterator<Item = &'a Expr>,
) -> Result<()> {
    let is_call = |part: &Expr| {
        matches!(part, Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::Unnest(_))
    };
    let mut parts: Vec<_> = group_keys.filter(|key| !is_timestamp_literal(key)).collect();
    let mut timestamp_keys = HashSet::new();
    for key in &parts {
        timestamp_keys.extend(key.exists(|part| Ok(is_timestamp_literal(part)))?.then_some(*key));
    }
    for expression in expressions {
        parts
            .extend(list_parts(expression, |part| is_call(part) || timestamp_keys.contains(part))?);
    }
    if has_equal_parts_of_other_types(parts)? {
        let feature = "a query with group keys, aggregates, window or set-returning functions that \
            differ only in a TIMESTAMP and an equal TIMESTAMPTZ literal";
        return Err(wrap_error(SqlError::unsupported(feature).with_hint("Use one of the types.")));
    }
    Ok(())
}

fn has_equal_parts_of_other_types<'a>(parts: impl IntoIterator<Item = &'a Expr>) -> Result<bool> {
    let mut literal_types = HashMap::<&Expr, Vec<DataType>>::new();
    for part in parts {
        let literals = list_parts(part, is_timestamp_literal)?.into_iter();
        let types: Vec<_> =
            literals.filter_map(Expr::as_literal).map(ScalarValue::data_type).collect();
        if !types.is_empty() && *literal_types.entry(part).or_insert(types.clone()) != types {
            return Ok(true);
        }
    }
    Ok(false)
}

fn is_timestamp_literal(expression: &Expr) -> bool {
    matches!(expression.as_literal(), Some(ScalarValue::TimestampMicrosecond(Some(_), _)))
}

fn list_parts(expression: &Expr, is_selected: impl Fn(&Expr) -> bool) -> Result<Vec<&Expr>> {
    let mut parts = Vec::new();
    expression.apply(|part| {
        parts.extend(is_selected(part).then_some(part));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(parts)
}
