//! Sort keys that differ in all rows, and so keep the elements of one row's arrays adjacent.

use datafusion::common::Result;
use datafusion::functions_window::row_number::row_number;
use datafusion::logical_expr::{
    Expr, ExprFunctionExt, JoinType, LogicalPlan, LogicalPlanBuilder, SortExpr, Window, ident,
};
use itertools::Itertools;

use super::Binder;
use super::grouping::list_grouped_columns;

/// The start of the name of a row number of which only the order is used.
const IDENTITY_PREFIX: &str = "row identity";

/// Returns whether `window` is that of [`Binder::add_row_identity`]. A filter may move below it.
pub(crate) fn is_identity_window(window: &Window) -> bool {
    matches!(&window.window_expr[..], [Expr::Alias(call)] if call.name.starts_with(IDENTITY_PREFIX))
}

impl Binder<'_> {
    /// Returns the columns that identify a row of `plan`, or none if it is not known to have such.
    pub(super) fn list_identity_columns(&self, plan: &LogicalPlan) -> Vec<Expr> {
        match plan {
            LogicalPlan::Aggregate(aggregate) => {
                let columns = list_grouped_columns(plan.schema()).into_iter();
                columns.dropping_back(aggregate.aggr_expr.len()).collect()
            }
            LogicalPlan::TableScan(_) | LogicalPlan::SubqueryAlias(_) => {
                let primary_keys = self.primary_keys.borrow();
                let columns = primary_keys.iter().flatten().unique();
                let own_columns = columns.filter(|column| plan.schema().has_column(column));
                own_columns.cloned().map(Expr::Column).collect()
            }
            LogicalPlan::Filter(filter) => self.list_identity_columns(&filter.input),
            LogicalPlan::Join(join)
                if matches!(join.join_type, JoinType::Inner | JoinType::Left) =>
            {
                let sides = [&join.left, &join.right].map(|side| self.list_identity_columns(side));
                if sides.iter().any(Vec::is_empty) { Vec::new() } else { sides.concat() }
            }
            _ => Vec::new(),
        }
    }

    /// Returns `input` with a column that ascends in `order`, and that column.
    pub(super) fn add_row_identity(
        &self,
        input: LogicalPlan,
        order: Vec<SortExpr>,
    ) -> Result<(LogicalPlan, Expr)> {
        let name = self.create_name(IDENTITY_PREFIX);
        let number =
            if order.is_empty() { row_number() } else { row_number().order_by(order).build()? };
        Ok((LogicalPlanBuilder::new(input).window([number.alias(&name)])?.build()?, ident(name)))
    }
}
