//! An aggregate that the leaf cannot split, such as `corr`. The leaf still computes its keys and
//! arguments, because it evaluates expressions faster than the aggregate does.

use std::sync::Arc;

use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, LogicalPlanBuilder, Projection};
use itertools::Itertools;

use super::Rewriter;
use super::aggregate::restore_names;

impl Rewriter<'_> {
    pub(super) fn fuse_aggregate_inputs(
        &self,
        aggregate: &Aggregate,
    ) -> Result<Option<LogicalPlan>> {
        let unalias_all =
            |expressions: &[Expr]| expressions.iter().cloned().map(Expr::unalias).collect_vec();
        let (mut keys, mut calls) =
            (unalias_all(&aggregate.group_expr), unalias_all(&aggregate.aggr_expr));
        // An argument must not be evaluated for the rows that a `FILTER` excludes.
        let arguments = calls.iter_mut().flat_map(|call| match call {
            Expr::AggregateFunction(call)
                if call.params.filter.is_none() && call.params.order_by.is_empty() =>
            {
                &mut call.params.args[..]
            }
            _ => &mut [],
        });
        let mut outputs = Vec::new();
        for value in keys.iter_mut().chain(arguments) {
            if value.any_column_refs() && value.try_as_col().is_none() {
                let column = Column::new_unqualified(format!("aggregate input {}", outputs.len()));
                outputs.push(std::mem::replace(value, column.clone().into()).alias(column.name));
            }
        }
        let has_grouping_sets =
            aggregate.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_)));
        if outputs.is_empty() || has_grouping_sets {
            return Ok(None);
        }
        let columns = keys.iter().chain(&calls).flat_map(Expr::column_refs).sorted().dedup();
        outputs.extend(
            columns
                .filter(|column| aggregate.input.schema().has_column(column))
                .cloned()
                .map(Expr::Column),
        );
        let projection =
            LogicalPlan::Projection(Projection::try_new(outputs, Arc::clone(&aggregate.input))?);
        let Some(pipeline) = self.extract_fact_pipeline(&projection) else { return Ok(None) };
        let mut keys = keys
            .into_iter()
            .chain(calls)
            .enumerate()
            .map(|(index, output)| output.alias(format!("aggregate output {index}")))
            .collect_vec();
        let calls = keys.split_off(aggregate.group_expr.len());
        let fused =
            Aggregate::try_new(self.build_leaf(&projection, pipeline, false)?.into(), keys, calls)?;
        let columns = fused.schema.columns().into_iter().map(Expr::Column).collect();
        restore_names(LogicalPlanBuilder::new(LogicalPlan::Aggregate(fused)), columns, aggregate)
            .map(Some)
    }
}
