//! `QUALIFY`, which filters the rows of a query after its window functions.

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::find_window_exprs;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast;

use super::expression::is_volatile_part;
use super::scope::{Scope, ScopeColumn};
use super::set_function::reject_set_calls;
use super::typed::Typed;
use super::window::WINDOWING_ERROR;
use super::{Binder, build_unsupported_error, fail};

impl Binder<'_> {
    /// Binds `condition`, in which a name that no input column has refers to one of the select `items`.
    pub(super) fn bind_qualify(
        &self,
        condition: &ast::Expr,
        items: &[(String, Typed)],
        scope: &Scope,
    ) -> Result<Expr> {
        let aliases = items
            .iter()
            .filter(|(name, _)| scope.columns.iter().all(|column| column.name != *name))
            .map(|(name, value)| ScopeColumn::new(name.clone(), value.clone()));
        let columns: Vec<_> = scope.columns.iter().cloned().chain(aliases).collect();
        let scope = Scope { columns: &columns, ..*scope };
        let condition = self.bind_predicate(condition, "QUALIFY", &scope)?;
        reject_set_calls(&condition, "QUALIFY")?;
        // The condition has a copy of each item that it names, which would get another value.
        for item in items
            .iter()
            .map(|item| &item.1.expression)
            .filter(|item| is_volatile_outside_windows(item))
        {
            if condition.exists(|part| Ok(part == item))? {
                return build_unsupported_error("a volatile select item in QUALIFY");
            }
        }
        let expressions = items.iter().map(|item| &item.1.expression).chain([&condition]);
        if find_window_exprs(expressions).is_empty() {
            let message = "QUALIFY needs a window function in its condition or in the select list";
            return fail(WINDOWING_ERROR, message);
        }
        Ok(condition)
    }
}

fn is_volatile_outside_windows(expression: &Expr) -> bool {
    let search = expression.apply(|part| {
        Ok(match part {
            Expr::WindowFunction(_) | Expr::AggregateFunction(_) => TreeNodeRecursion::Jump,
            _ if is_volatile_part(part) => TreeNodeRecursion::Stop,
            _ => TreeNodeRecursion::Continue,
        })
    });
    matches!(search, Ok(TreeNodeRecursion::Stop))
}

/// Filters `input`, which has computed the window functions of `condition`.
pub(super) fn plan_qualify(input: LogicalPlan, condition: Expr) -> Result<LogicalPlan> {
    // A select item that the condition names would get another value.
    if condition.is_volatile() {
        return build_unsupported_error(
            "a volatile function outside the window functions of QUALIFY",
        );
    }
    LogicalPlanBuilder::new(input).filter(condition)?.build()
}
