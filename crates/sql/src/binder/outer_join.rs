//! Outer joins whose condition has a subquery.
//!
//! The *matches* are the distinct values of the condition's columns for which it holds, which a
//! filter over the product of the inputs computes. The left rows are joined to the matches, and
//! the right rows to the result.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, binary_expr, lit,
};
use itertools::Itertools;

use super::decorrelation::find_subquery;
use super::domain::list_outer_columns;
use super::outer_floats::build_exact_key;
use super::{Binder, build_unsupported_error};

impl Binder<'_> {
    pub(super) fn join_through_matches(
        &self,
        left: LogicalPlan,
        right: LogicalPlan,
        join_type: JoinType,
        condition: Expr,
    ) -> Result<LogicalPlan> {
        if matches!(right, LogicalPlan::Subquery(_)) {
            return build_unsupported_error("a subquery in the condition of a lateral outer join");
        }
        if condition.is_volatile() {
            return build_unsupported_error(
                "a subquery and a volatile function in the condition of one outer join",
            );
        }
        self.count_relation()?;
        let columns = list_condition_columns(&condition)?;
        let marker = Column::new_unqualified(self.create_name("match"));
        let mut outputs = vec![lit(true).alias(&marker.name)];
        let [left_keys, right_keys] = [&left, &right].map(|input| {
            let own_columns = columns.iter().filter(|column| input.schema().has_column(column));
            let equalities = own_columns.map(|column| {
                let value = build_exact_key(column, input.schema())?;
                let name = self.create_name("match");
                outputs.push(value.clone().alias(&name));
                let key = Expr::Column(Column::new_unqualified(name));
                Ok(binary_expr(value, Operator::IsNotDistinctFrom, key))
            });
            let equalities = equalities.collect::<Result<Vec<_>>>();
            equalities.map(|equalities| conjunction(equalities).unwrap_or_else(|| lit(true)))
        });
        let result_columns = [&left, &right].map(|input| input.schema().columns()).concat();
        let product = LogicalPlanBuilder::new(left.clone()).cross_join(right.clone())?;
        let matches = product.filter(condition)?.project(outputs)?.distinct()?.build()?;
        let first_type =
            if join_type == JoinType::Right { JoinType::Inner } else { JoinType::Left };
        LogicalPlanBuilder::new(left)
            .join_on(matches, first_type, [left_keys?])?
            .join_on(right, join_type, [right_keys?, Expr::Column(marker)])?
            .project(result_columns.into_iter().map(Expr::Column))?
            .build()
    }
}

/// Returns the columns that `condition` and its subqueries refer to.
fn list_condition_columns(condition: &Expr) -> Result<Vec<Column>> {
    let mut columns = Vec::new();
    condition.apply(|part| {
        columns.extend(part.try_as_col().cloned());
        if let Some(subquery) = find_subquery(part) {
            columns.extend(list_outer_columns(&subquery.subquery));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(columns.into_iter().unique().collect())
}
