//! Recognizes subplans that compute the same rows under different names.
//!
//! This is value numbering. Each distinct relation and each distinct column gets a number, and an
//! expression is compared after its columns have been replaced by their numbers.

use std::collections::HashMap;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, ident};
use itertools::Itertools;
use rumordb_sql::has_volatile_expression;

use super::two_level::has_grouping_sets;
use crate::stored_table::find_table_schema;

#[derive(Clone)]
pub(super) struct Fingerprint {
    /// Equal for two plans that have the same rows, whichever columns they return.
    pub relation: usize,
    /// For each column. Among plans with equal `relation`, equal numbers mean equal values.
    pub columns: Vec<usize>,
}

#[derive(PartialEq, Eq, Hash)]
enum Definition {
    Expression(Expr),
    /// A description, and the numbers of the operands.
    Operator(String, Vec<usize>),
}

#[derive(Default)]
pub(super) struct ValueNumbering(HashMap<Definition, usize>);

impl ValueNumbering {
    /// Returns `None` if `plan` has an operator that is not compared, or a volatile call.
    #[recursive::recursive]
    pub fn compute_fingerprint(&mut self, plan: &LogicalPlan) -> Option<Fingerprint> {
        let inputs = plan.inputs().into_iter().map(|input| self.compute_fingerprint(input));
        let inputs: Vec<_> =
            inputs.collect::<Option<_>>().filter(|_| !has_volatile_expression(plan))?;
        let (description, operands, columns) = match (plan, &inputs[..]) {
            (LogicalPlan::SubqueryAlias(_), [input]) => return Some(input.clone()),
            (LogicalPlan::Projection(projection), [input]) => {
                let columns = self.number_expressions(
                    &projection.expr,
                    projection.input.schema(),
                    &input.columns,
                )?;
                return Some(Fingerprint { relation: input.relation, columns });
            }
            (LogicalPlan::TableScan(scan), []) if scan.fetch.is_none() => {
                let table = find_table_schema(scan)?;
                let schema =
                    DFSchema::try_from_qualified_schema(scan.table_name.clone(), &table.to_arrow())
                        .ok()?;
                let stored = (0..table.columns.len())
                    .map(|index| self.number_operator("column", vec![index]))
                    .collect_vec();
                let outputs =
                    scan.projected_schema.columns().into_iter().map(Expr::Column).collect_vec();
                let mut conditions = self.number_expressions(&scan.filters, &schema, &stored)?;
                conditions.sort_unstable();
                (
                    format!("{:?}", table.id),
                    conditions,
                    self.number_expressions(&outputs, &schema, &stored)?,
                )
            }
            (LogicalPlan::Filter(filter), [input]) => {
                let conditions = self.number_expressions(
                    split_conjunction(&filter.predicate),
                    filter.input.schema(),
                    &input.columns,
                )?;
                ("filter".into(), conditions.into_iter().sorted().collect(), input.columns.clone())
            }
            (LogicalPlan::Aggregate(aggregate), [input]) if !has_grouping_sets(aggregate) => {
                let outputs = aggregate.group_expr.iter().chain(&aggregate.aggr_expr);
                let mut columns =
                    self.number_expressions(outputs, aggregate.input.schema(), &input.columns)?;
                let (keys, calls) = columns.split_at_mut(aggregate.group_expr.len());
                // Equal calls over different inputs, such as `count(*)` at two levels, differ.
                for call in calls {
                    *call = self.number_operator("call", vec![input.relation, *call]);
                }
                let keys = keys.iter().copied().sorted().collect();
                ("aggregate".into(), keys, columns)
            }
            (LogicalPlan::Union(_), [first, ..]) => {
                let number_column = |index| {
                    self.number_operator(
                        "union",
                        inputs.iter().map(|input| input.columns[index]).collect(),
                    )
                };
                ("union".into(), Vec::new(), (0..first.columns.len()).map(number_column).collect())
            }
            (LogicalPlan::Join(join), [left, right]) => {
                let sides = [("left", left), ("right", right)].into_iter();
                let sides = sides.flat_map(|(side, input)| {
                    input.columns.iter().map(move |&column| (side, column))
                });
                let mut columns = sides
                    .map(|(side, column)| self.number_operator(side, vec![column]))
                    .collect_vec();
                let conditions =
                    join.on.iter().flat_map(|(left, right)| [left, right]).chain(&join.filter);
                let schema = join.left.schema().join(join.right.schema()).ok()?;
                let conditions = self.number_expressions(conditions, &schema, &columns)?;
                match join.join_type {
                    JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full => {}
                    JoinType::LeftSemi | JoinType::LeftAnti => columns.truncate(left.columns.len()),
                    _ => return None,
                }
                (
                    format!("{} {:?} {}", join.join_type, join.null_equality, join.null_aware),
                    conditions,
                    columns,
                )
            }
            _ => return None,
        };
        let operands = inputs.iter().map(|input| input.relation).chain(operands).collect();
        Some(Fingerprint { relation: self.number_operator(description, operands), columns })
    }

    /// `columns` has the number of each column of `schema`.
    fn number_expressions<'a>(
        &mut self,
        expressions: impl IntoIterator<Item = &'a Expr>,
        schema: &DFSchema,
        columns: &[usize],
    ) -> Option<Vec<usize>> {
        let number_column = |column: &Column| {
            schema.index_of_column(column).map(|index| ident(columns[index].to_string()))
        };
        let replace_part = |part| match part {
            Expr::Column(column) => number_column(&column).map(Transformed::yes),
            Expr::Alias(alias) => Ok(Transformed::yes(*alias.expr)),
            other => Ok(Transformed::no(other)),
        };
        let number_expression = |expression: &Expr| {
            let numbered = expression.clone().transform_up(replace_part).ok()?.data;
            Some(self.number_definition(Definition::Expression(numbered)))
        };
        expressions.into_iter().map(number_expression).collect()
    }

    fn number_operator(&mut self, description: impl Into<String>, operands: Vec<usize>) -> usize {
        self.number_definition(Definition::Operator(description.into(), operands))
    }

    fn number_definition(&mut self, definition: Definition) -> usize {
        let next_number = self.0.len();
        *self.0.entry(definition).or_insert(next_number)
    }
}
