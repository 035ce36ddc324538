//! The floating-point outer columns of a correlated subquery.
//!
//! A domain has one value for 0 and -0. If the subquery can tell them apart, the domain holds the
//! text of the column instead.

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ExprSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};

use super::Binder;
use crate::functions::internal::InternalFunction;
use crate::signed_zero::is_direct_comparison;

impl Binder<'_> {
    /// Makes `subquery` read the floats of `source` through their texts. Returns it, and the named
    /// texts that [`append_columns`] must add to the outer rows.
    pub(super) fn encode_outer_floats(
        &self,
        subquery: &LogicalPlan,
        source: &DFSchema,
    ) -> Result<(LogicalPlan, Vec<Expr>)> {
        let mut texts = Vec::new();
        let mut replace_reference = |part: Expr| match &part {
            Expr::OuterReferenceColumn(field, column)
                if holds_floats(field.data_type()) && source.has_column(column) =>
            {
                let name = self.create_name("text");
                texts.push(build_exact_key(column, source)?.alias(&name));
                let text_field = Field::new(&name, DataType::Utf8, true).into();
                let reference =
                    Expr::OuterReferenceColumn(text_field, Column::new_unqualified(name));
                InternalFunction::Cast
                    .build_call(vec![reference], field.data_type())
                    .map(Transformed::yes)
            }
            _ if is_direct_comparison(&part) => {
                Ok(Transformed::new(part, false, TreeNodeRecursion::Jump))
            }
            _ => Ok(Transformed::no(part)),
        };
        let rewritten = subquery.clone().transform_up_with_subqueries(|node| {
            let name_preserver = NamePreserver::new(&node);
            node.map_expressions(|expression| {
                let name = name_preserver.save(&expression);
                let replaced = expression.transform_down(&mut replace_reference)?;
                Ok(replaced.update_data(|expression| name.restore(expression)))
            })
        })?;
        Ok((rewritten.data, texts))
    }
}

/// Returns a key that is equal only for identical values of `column`: for floats, that is their text.
pub(super) fn build_exact_key(column: &Column, schema: &DFSchema) -> Result<Expr> {
    let value = Expr::Column(column.clone());
    if !holds_floats(schema.data_type(column)?) {
        return Ok(value);
    }
    InternalFunction::Cast.build_call(vec![value], &DataType::Utf8)
}

pub(super) fn holds_floats(data_type: &DataType) -> bool {
    data_type.is_floating()
        || matches!(data_type, DataType::List(element) if element.data_type().is_floating())
}

/// Returns `plan` with `outputs` after its own columns.
pub(super) fn append_columns(plan: LogicalPlan, outputs: &[Expr]) -> Result<LogicalPlan> {
    if outputs.is_empty() {
        return Ok(plan);
    }
    let columns = plan.schema().columns().into_iter().map(Expr::Column);
    LogicalPlanBuilder::new(plan).project(columns.chain(outputs.iter().cloned()))?.build()
}
