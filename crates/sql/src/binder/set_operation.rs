//! `UNION`, `INTERSECT`, `EXCEPT` and the removal of duplicates.

use std::sync::Arc;

use datafusion::common::{Column, NullEquality, Result};
use datafusion::functions_aggregate::expr_fn::max;
use datafusion::functions_window::row_number::row_number;
use datafusion::logical_expr::{
    Expr, ExprFunctionExt, JoinType, LogicalPlan, LogicalPlanBuilder, SortExpr, Union, ident, lit,
};
use datafusion::sql::sqlparser::ast::{SetOperator, SetQuantifier};
use rumordb_types::SqlState;

use super::comparison::build_order_key;
use super::display_scale::attach_scale_columns;
use super::outer_floats::append_columns;
use super::scope::Relation;
use super::typed::{INTEGER, Typed};
use super::{Binder, build_unsupported_error, fail};

impl Binder<'_> {
    pub(super) fn combine_relations(
        &self,
        left: Relation,
        operator: SetOperator,
        quantifier: SetQuantifier,
        right: Relation,
    ) -> Result<Relation> {
        let keeps_duplicates = match quantifier {
            SetQuantifier::All => true,
            SetQuantifier::Distinct | SetQuantifier::None => false,
            _ => return build_unsupported_error(format_args!("{operator} {quantifier}")),
        };
        let (left, right) = self.align_types(left, operator, right)?;
        let combined = match operator {
            // Of equal values with different texts, PostgreSQL keeps the one of the left query.
            SetOperator::Union if !keeps_duplicates && has_inexact_equality(&left) => {
                let name = self.create_name("branch");
                let mark_rows = |plan, index: i32| append_columns(plan, &[lit(index).alias(&name)]);
                let plan = unite_plans(mark_rows(left.plan, 0)?, mark_rows(right.plan, 1)?)?;
                let order = vec![ident(&name).sort(true, false)];
                return self.keep_first_duplicates(Relation { plan, columns: left.columns }, order);
            }
            SetOperator::Union => {
                Relation { plan: unite_plans(left.plan, right.plan)?, columns: left.columns }
            }
            SetOperator::Intersect => {
                self.filter_by_matches(left, JoinType::LeftSemi, right, keeps_duplicates)?
            }
            SetOperator::Except | SetOperator::Minus => {
                self.filter_by_matches(left, JoinType::LeftAnti, right, keeps_duplicates)?
            }
        };
        if keeps_duplicates { Ok(combined) } else { self.remove_duplicates(combined) }
    }

    /// Converts each pair of columns to their common type.
    fn align_types(
        &self,
        left: Relation,
        operator: SetOperator,
        right: Relation,
    ) -> Result<(Relation, Relation)> {
        if left.columns.len() != right.columns.len() {
            return fail(
                SqlState::SYNTAX_ERROR,
                format!("each {operator} query must have the same number of columns"),
            );
        }
        let (mut left_items, mut right_items) = (Vec::new(), Vec::new());
        let (mut scale_sources, mut scale_items) = (Vec::new(), [Vec::new(), Vec::new()]);
        for (left_column, right_column) in left.columns.into_iter().zip(right.columns) {
            let values = vec![
                inline_untyped_literal(left_column.value, &left.plan),
                inline_untyped_literal(right_column.value, &right.plan),
            ];
            let (expressions, sql_type) =
                self.unify_values(values.clone(), &operator.to_string())?;
            if sql_type.has_variable_scale()
                && values.iter().any(|value| value.display_scale.is_some())
            {
                scale_sources.push((left_items.len(), !values.iter().all(Typed::has_exact_scale)));
                for (items, value) in scale_items.iter_mut().zip(&values) {
                    items.push((String::new(), Typed::new(value.estimate_scale(), INTEGER)));
                }
            }
            for (items, expression) in
                [&mut left_items, &mut right_items].into_iter().zip(expressions)
            {
                items.push((left_column.name.clone(), Typed::new(expression, sql_type)));
            }
        }
        let project_side = |plan, items: Vec<_>, scale_items| {
            let visible_count = items.len();
            let mut relation = self.project_items(plan, [items, scale_items].concat())?;
            attach_scale_columns(&mut relation.columns, visible_count, scale_sources.clone());
            Result::<_>::Ok(relation)
        };
        let [left_scales, right_scales] = scale_items;
        Ok((
            project_side(left.plan, left_items, left_scales)?,
            project_side(right.plan, right_items, right_scales)?,
        ))
    }

    /// Joins on all columns. With duplicates, the n-th copy of a row matches only an n-th copy.
    fn filter_by_matches(
        &self,
        left: Relation,
        join_type: JoinType,
        right: Relation,
        keeps_duplicates: bool,
    ) -> Result<Relation> {
        let prepare_side = |relation: &Relation| {
            let keys = list_order_keys(relation)?;
            let (plan, copy_number) = match keeps_duplicates {
                true => self
                    .number_rows(relation.plan.clone(), keys.clone(), Vec::new())
                    .map(|(plan, number)| (plan, Some(number)))?,
                false => (relation.plan.clone(), None),
            };
            let columns = keys.iter().chain(&copy_number).map(|key| key.try_as_col().cloned());
            if let Some(columns) = columns.collect::<Option<Vec<_>>>() {
                return Ok((LogicalPlanBuilder::new(plan), columns));
            }
            let aliased_keys: Vec<_> = keys
                .into_iter()
                .chain(copy_number)
                .map(|key| (key, self.create_name("key")))
                .collect();
            let key_columns: Vec<_> =
                aliased_keys.iter().map(|(_, name)| Column::new_unqualified(name)).collect();
            let outputs = relation.plan.schema().columns().into_iter().map(Expr::Column);
            let builder = LogicalPlanBuilder::new(plan).project(
                outputs.chain(aliased_keys.into_iter().map(|(key, name)| key.alias(name))),
            )?;
            Result::<_>::Ok((builder, key_columns))
        };
        let ((left_builder, left_keys), (right_builder, right_keys)) =
            (prepare_side(&left)?, prepare_side(&right)?);
        let joined = left_builder.join_detailed(
            right_builder.build()?,
            join_type,
            (left_keys, right_keys),
            None,
            NullEquality::NullEqualsNull,
        )?;
        self.project_items_with_scales(joined.build()?, left.list_items())
    }

    pub(super) fn remove_duplicates(&self, relation: Relation) -> Result<Relation> {
        self.keep_first_duplicates(relation, Vec::new())
    }

    /// Keeps one of each set of equal rows: the first in `order`, if their texts can differ.
    fn keep_first_duplicates(&self, relation: Relation, order: Vec<SortExpr>) -> Result<Relation> {
        let values = relation.columns.iter().map(|column| column.value.expression.clone());
        let scales: Vec<_> = (relation.columns.iter())
            .filter_map(|column| column.value.display_scale.as_deref().cloned())
            .collect();
        let plan = if has_inexact_equality(&relation) {
            let first_rows =
                self.keep_first_rows(relation.plan.clone(), list_order_keys(&relation)?, order)?;
            LogicalPlanBuilder::new(first_rows).project(values.chain(scales))?
        } else if !scales.is_empty()
            || relation.columns.iter().any(|column| column.value.sql_type.to_arrow().is_floating())
        {
            let select_scale = |scale: Expr| max(scale.clone()).alias(scale.qualified_name().1);
            let calls = scales.into_iter().map(select_scale).collect();
            self.aggregate_with_signed_zeros(relation.plan, values.collect(), calls)?.into()
        } else {
            LogicalPlanBuilder::new(relation.plan).distinct()?
        };
        Ok(Relation { plan: plan.build()?, columns: relation.columns })
    }

    /// Keeps, of the rows with equal `keys`, the first in `order`.
    pub(super) fn keep_first_rows(
        &self,
        input: LogicalPlan,
        keys: Vec<Expr>,
        order: Vec<SortExpr>,
    ) -> Result<LogicalPlan> {
        let (plan, number) = self.number_rows(input, keys, order)?;
        LogicalPlanBuilder::new(plan).filter(number.eq(lit(1u64)))?.build()
    }

    /// Numbers the rows with equal `keys` from 1, in `order`. Returns the plan and that column.
    pub(super) fn number_rows(
        &self,
        input: LogicalPlan,
        keys: Vec<Expr>,
        order: Vec<SortExpr>,
    ) -> Result<(LogicalPlan, Expr)> {
        let name = self.create_name("row_number");
        let builder = row_number().partition_by(keys);
        let number =
            if order.is_empty() { builder } else { builder.order_by(order) }.build()?.alias(&name);
        Ok((
            LogicalPlanBuilder::new(input).window([number])?.build()?,
            Expr::Column(Column::new_unqualified(name)),
        ))
    }
}

fn unite_plans(left: LogicalPlan, right: LogicalPlan) -> Result<LogicalPlan> {
    Union::try_new_with_loose_types(vec![Arc::new(left), Arc::new(right)]).map(LogicalPlan::Union)
}

/// Returns whether equal values of `relation` can have different texts, as `'1 day'` and `'24:00'` do.
fn has_inexact_equality(relation: &Relation) -> bool {
    relation.columns.iter().any(|column| column.value.sql_type.needs_group_key())
}

fn list_order_keys(relation: &Relation) -> Result<Vec<Expr>> {
    relation.columns.iter().map(|column| build_order_key(column.value.clone())).collect()
}

/// Returns the literal or parameter behind an untyped result column, which can then take any type.
fn inline_untyped_literal(value: Typed, plan: &LogicalPlan) -> Typed {
    let (super::typed::SqlType::Unknown, Expr::Column(column), LogicalPlan::Projection(projection)) =
        (value.sql_type, &value.expression, plan)
    else {
        return value;
    };
    match projection
        .schema
        .maybe_index_of_column(column)
        .map(|index| projection.expr[index].clone().unalias())
    {
        Some(literal @ (Expr::Literal(..) | Expr::Placeholder(_))) => {
            Typed::new(literal, value.sql_type)
        }
        _ => value,
    }
}
