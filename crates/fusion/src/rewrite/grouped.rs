//! The translation of a large aggregate or window to the [`GroupedRows`] of a lookup.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Sort, ident};

use super::Rewriter;
use super::dimension::{JoinedInput, LookupRequest, add_lookup};
use super::pipeline::{Pipeline, can_intern_type};
use crate::grouped_rows::{GroupedRows, Operator, format_column_name};
use crate::inline_rows::InlineRows;
use crate::specification::{Dimension, DimensionSource, Expression, Lookup, LookupMethod};
use crate::wire::{decode_message, encode_message};

impl Rewriter<'_> {
    /// Adds the lookup of `plan` if it combines only rows of one table that have equal `keys`.
    pub(super) fn join_groups(
        &self,
        fact: &mut Pipeline,
        plan: &LogicalPlan,
        keys: &[Expr],
        request: &LookupRequest,
    ) -> Option<JoinedInput> {
        let rows = (!request.needs_primary_key)
            .then(|| self.extract_groups(fact, plan, keys, request))??;
        (request.may_repeat_rows || !rows.has_duplicate_keys).then_some(())?;
        let key_indices = Vec::from_iter(0..keys.len());
        let outputs = (0..plan.schema().fields().len())
            .map(|index| Expression(ident(format_column_name(index))));
        let table = Arc::clone(&rows.input.table);
        let source = DimensionSource::Grouped(rows.into());
        let lookup = Lookup {
            kind: request.kind,
            method: LookupMethod::SendKeys,
            condition: None,
            is_small: false,
            large_columns: Vec::new(),
            keys: self.choose_fact_keys(fact, request, &key_indices)?,
            dimension: Dimension { source, outputs: outputs.collect(), ..Dimension::new(table) },
        };
        Some(JoinedInput { columns: add_lookup(fact, lookup, None), key_indices })
    }

    fn extract_groups(
        &self,
        fact: &Pipeline,
        plan: &LogicalPlan,
        keys: &[Expr],
        request: &LookupRequest,
    ) -> Option<GroupedRows> {
        let mut nodes =
            Vec::from_iter(std::iter::successors(Some(plan), |node| node.inputs().pop()));
        let is_grouping = |node: &&LogicalPlan| {
            matches!(node, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_))
        };
        let input = *nodes.split_off(nodes.iter().rposition(is_grouping)? + 1).first()?;
        let key_columns: Vec<_> =
            keys.iter().map(|key| find_column(plan, key)).collect::<Option<_>>()?;
        let (mut columns, mut operators, mut is_unique) = (key_columns.clone(), Vec::new(), false);
        for node in &nodes {
            if let LogicalPlan::Aggregate(aggregate) = node {
                is_unique |= (0..aggregate.group_expr.len()).all(|index| columns.contains(&index));
            }
            operators.insert(0, translate_operator(node)?);
            columns = columns.iter().map(|&index| trace_key(node, index)).collect::<Option<_>>()?;
        }
        let table = self.extract_table(input)?;
        self.is_repartition_cheap(fact, plan, keys, table.filtered_row_count, request)
            .then_some(())?;
        let input_keys = columns.iter().map(|&index| Expression(table.columns[index].clone()));
        let source = DimensionSource::Repartitioned(input_keys.collect());
        let mut rows = GroupedRows {
            input: Dimension { source, ..table.build_dimension()? },
            operators,
            key_columns,
            empty_result: build_empty_result(plan),
            has_duplicate_keys: !is_unique,
            is_order_sensitive: nodes.iter().copied().any(is_order_sensitive),
        };
        // The owners hold the input rows of their groups.
        let outputs = Dimension { filters: Vec::new(), ..rows.input.clone() };
        self.list_large_columns(fact, &outputs).is_empty().then_some(())?;
        // The owners must be able to decode and plan every expression.
        let decoded: GroupedRows = decode_message(&encode_message(&rows).ok()?).ok()?;
        let result = decoded.build_empty_plan().ok()?;
        let list_types = |plan: &LogicalPlan| -> Vec<_> {
            plan.schema().fields().iter().map(|field| field.data_type().clone()).collect()
        };
        rows.empty_result = build_empty_result(&result);
        let is_valid = decoded.operators == rows.operators
            && list_types(&result) == list_types(plan)
            && list_types(plan).iter().all(can_intern_type);
        is_valid.then_some(rows)
    }
}

fn build_empty_result(plan: &LogicalPlan) -> InlineRows {
    let batch = RecordBatch::new_empty(Arc::clone(plan.schema().inner()));
    InlineRows { batch, key_count: 0, distinct_key_count: 0, top_key_row_count: 0 }
}

/// Returns the index of the column of `plan` that `expression` consists of.
fn find_column(plan: &LogicalPlan, expression: &Expr) -> Option<usize> {
    plan.schema().maybe_index_of_column(expression.clone().unalias().try_as_col()?)
}

/// Returns the input column that the column of `node` with `index` repeats, if `node` never combines
/// rows that differ in it.
fn trace_key(node: &LogicalPlan, index: usize) -> Option<usize> {
    let input = node.inputs()[0];
    match node {
        LogicalPlan::Projection(projection) => find_column(input, &projection.expr[index]),
        LogicalPlan::Aggregate(aggregate) => find_column(input, aggregate.group_expr.get(index)?),
        LogicalPlan::Window(window) => {
            let is_partitioned = |call: &Expr| {
                matches!(call.clone().unalias_nested().data, Expr::WindowFunction(call)
                    if call.params.partition_by.iter().any(|key| find_column(input, key) == Some(index)))
            };
            window.window_expr.iter().all(is_partitioned).then_some(index)
        }
        _ => Some(index),
    }
}

fn translate_operator(node: &LogicalPlan) -> Option<Operator> {
    let schema = node.inputs()[0].schema();
    let rename_column = |part| {
        Ok(match part {
            Expr::Column(column) => {
                Transformed::yes(ident(format_column_name(schema.index_of_column(&column)?)))
            }
            Expr::Alias(alias) => Transformed::yes(*alias.expr),
            other => Transformed::no(other),
        })
    };
    let translate = |expression: &Expr| {
        let renamed = expression.clone().transform_up(rename_column).data().ok()?;
        (!renamed.is_volatile()).then_some(Expression(renamed))
    };
    let translate_all =
        |expressions: &[Expr]| expressions.iter().map(translate).collect::<Option<_>>();
    Some(match node {
        LogicalPlan::Projection(projection) => {
            Operator::Projection(translate_all(&projection.expr)?)
        }
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Sort(Sort { fetch: None, .. }) => {
            Operator::Projection(translate_all(&Vec::from_iter(
                schema.columns().into_iter().map(Expr::from),
            ))?)
        }
        LogicalPlan::Filter(filter) => Operator::Filter(translate(&filter.predicate)?),
        LogicalPlan::Aggregate(aggregate) => Operator::Aggregate {
            keys: translate_all(&aggregate.group_expr)?,
            calls: translate_all(&aggregate.aggr_expr)?,
        },
        LogicalPlan::Window(window) => Operator::Window(translate_all(&window.window_expr)?),
        _ => return None,
    })
}

fn is_order_sensitive(node: &LogicalPlan) -> bool {
    let LogicalPlan::Aggregate(aggregate) = node else {
        let is_numbering = |operator: Operator| operator.match_row_number().is_some();
        return matches!(node, LogicalPlan::Window(_))
            && !translate_operator(node).is_some_and(is_numbering);
    };
    let has_exact_type = |value: &Expr| {
        let data_type = value.get_type(aggregate.input.schema());
        data_type.is_ok_and(|found| super::dimension::is_key_type(&found))
    };
    let is_commutative = |call: &Expr| {
        matches!(call.clone().unalias_nested().data, Expr::AggregateFunction(call)
            if rumordb_kernels::AggregateFunction::from_name(call.func.name()).is_some()
                && call.params.args.iter().all(has_exact_type))
    };
    !aggregate.group_expr.iter().all(has_exact_type)
        || !aggregate.aggr_expr.iter().all(is_commutative)
}
