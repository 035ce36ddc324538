//! `GROUP BY`: the aggregation operator, and the rewrite of the expressions above it.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::Field;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::execution::FunctionRegistry;
use datafusion::functions_aggregate::expr_fn::{first_value, max};
use datafusion::logical_expr::utils::{find_aggregate_exprs, grouping_set_to_exprlist};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, GroupingSet, LogicalPlan, LogicalPlanBuilder, ident, lit, when,
};
use itertools::Itertools;
use rumordb_types::{ColumnType, SqlState};

use super::coercion::is_prepared_cast;
use super::comparison::build_order_key;
use super::decorrelation::{find_subquery, has_subquery, list_subquery_columns};
use super::domain::list_outer_columns;
use super::group_keys::Grouping;
use super::typed::{INTERVAL, SqlType, TEXT, Typed};
use super::{Binder, build_unsupported_error, fail};
use crate::functions::internal::InternalFunction;
use crate::functions::ordering::INTERVAL_LENGTH;

/// An aggregate in a subquery that an enclosing query has yet to compute.
pub(super) struct OuterAggregate {
    /// The column of its result.
    column: Column,
    call: Expr,
    /// The columns that identify that query.
    inputs: Vec<Column>,
}

impl OuterAggregate {
    pub(super) fn reads_plan(&self, plan: &LogicalPlan) -> bool {
        self.inputs.iter().all(|column| plan.schema().has_column(column))
    }
}

/// Returns the columns of an aggregation without the internal one of grouping sets, which the
/// analyzer removes.
pub(crate) fn list_grouped_columns(schema: &DFSchema) -> Vec<Expr> {
    let columns = schema.columns().into_iter();
    columns
        .filter(|column| column.name != Aggregate::INTERNAL_GROUPING_ID)
        .map(Expr::Column)
        .collect()
}

pub(super) fn contains_aggregate(expression: &Expr) -> bool {
    !find_aggregate_exprs([expression]).is_empty()
}

pub(super) fn reject_aggregates(expression: &Expr, clause: &str) -> Result<()> {
    if contains_aggregate(expression) {
        return fail(
            SqlState::GROUPING_ERROR,
            format!("aggregate functions are not allowed in {clause}"),
        );
    }
    Ok(())
}

impl Binder<'_> {
    /// Leaves `call`, which has aggregates, to the query that has its columns and `anchor`. Returns
    /// the reference to its result.
    pub(super) fn defer_to_outer_query(
        &self,
        call: Typed,
        anchor: Option<Column>,
    ) -> Result<Typed> {
        let expression = call.expression.transform(|part| match part {
            Expr::OuterReferenceColumn(_, column) => Ok(Transformed::yes(Expr::Column(column))),
            _ => Ok(Transformed::no(part)),
        })?;
        let column = Column::new_unqualified(self.create_name("aggregate"));
        let inputs = expression.data.column_refs().into_iter().cloned().chain(anchor).collect();
        self.outer_aggregates.borrow_mut().push(OuterAggregate {
            column: column.clone(),
            call: expression.data,
            inputs,
        });
        let field = Field::new(&column.name, call.sql_type.to_arrow(), true);
        Ok(Typed::new(Expr::OuterReferenceColumn(field.into(), column), call.sql_type))
    }

    /// Removes and returns the deferred aggregates of the columns of `input`.
    pub(super) fn take_outer_aggregates(&self, input: &LogicalPlan) -> Vec<(Column, Expr)> {
        let mut aggregates = self.outer_aggregates.borrow_mut();
        aggregates
            .extract_if(.., |aggregate| aggregate.reads_plan(input))
            .map(|aggregate| (aggregate.column, aggregate.call))
            .collect()
    }

    /// Aggregates `input` if the query groups, and rewrites `expressions` to read the result.
    pub(super) fn plan_grouping(
        &self,
        input: LogicalPlan,
        grouping: Grouping,
        has_having: bool,
        expressions: &mut [&mut Expr],
    ) -> Result<LogicalPlan> {
        // The operator groups by a comparison key, but a subquery refers to its column.
        let has_subquery = expressions.iter().any(|expression| has_subquery(expression));
        let keys =
            grouping.iter().flatten().filter(|key| has_subquery && key.sql_type.needs_group_key());
        let mut columns =
            keys.filter_map(|key| key.expression.try_as_col()).unique().cloned().collect_vec();
        let mut values = columns.iter().cloned().map(Expr::Column).collect_vec();
        let scales = grouping.iter().flatten().filter_map(|key| key.display_scale.as_deref());
        for scale in scales.filter(|_| has_subquery).filter_map(Expr::try_as_col).unique() {
            columns.push(scale.clone());
            values.push(max(Expr::Column(scale.clone())));
        }
        for (column, call) in self.take_outer_aggregates(&input) {
            columns.push(column);
            values.push(call);
        }
        let mut expressions = expressions
            .iter_mut()
            .map(|expression| &mut **expression)
            .chain(&mut values)
            .collect_vec();
        let input_schema = input.schema().clone();
        let plan = self.build_aggregation(input, grouping, has_having, &mut expressions)?;
        let is_ungrouped = |column: &Column| {
            input_schema.has_column(column)
                && !plan.schema().has_column(column)
                && !columns.contains(column)
        };
        if let Some(column) = expressions
            .iter()
            .flat_map(|expression| list_subquery_columns(expression))
            .find(is_ungrouped)
        {
            let message = format!(
                "subquery uses ungrouped column \"{}\" from outer query",
                column.flat_name()
            );
            return fail(SqlState::GROUPING_ERROR, message);
        }
        if columns.is_empty()
            && !plan.schema().has_column_with_unqualified_name(Aggregate::INTERNAL_GROUPING_ID)
        {
            return Ok(plan);
        }
        let mut outputs = list_grouped_columns(plan.schema());
        for (value, column) in values.into_iter().zip(columns) {
            // The operator already returns a column that depends on a grouped primary key.
            if !outputs.iter().any(|output| output.try_as_col() == Some(&column)) {
                outputs.push(value.alias_qualified(column.relation, column.name));
            }
        }
        LogicalPlanBuilder::new(plan).project(outputs)?.build()
    }

    fn build_aggregation(
        &self,
        input: LogicalPlan,
        mut grouping: Grouping,
        has_having: bool,
        expressions: &mut [&mut Expr],
    ) -> Result<LogicalPlan> {
        // DataFusion returns one row for an aggregation without keys, however many sets it has.
        if grouping.len() > 1 && grouping.iter().all(Vec::is_empty) {
            let total = self.build_aggregation(input, vec![Vec::new()], has_having, expressions)?;
            let sets = LogicalPlanBuilder::values(vec![vec![lit(true)]; grouping.len()])?
                .project([lit(true).alias(self.create_name("set"))])?;
            return LogicalPlanBuilder::new(total).cross_join(sets.build()?)?.build();
        }
        replace_comparison_keys(&mut grouping, expressions)?;
        let calls = find_aggregate_exprs(expressions.iter().map(|expression| &**expression));
        if grouping.is_empty() && calls.is_empty() && !has_having {
            return Ok(input);
        }
        let is_grouping_call = |call: &Expr| matches!(call, Expr::AggregateFunction(call) if call.func.name() == "grouping");
        let (input, grouping, calls) = match grouping.len() {
            0 | 1 if !calls.iter().any(is_grouping_call) => (input, grouping, calls),
            _ => self.materialize_keys(input, grouping, expressions)?,
        };
        let keys = grouping.iter().flatten().unique_by(|key| &key.expression).collect_vec();
        // Each pair is an expression of the query and the output of the operator that replaces it.
        let mut key_pairs =
            keys.iter().map(|key| (key.expression.clone(), key.expression.clone())).collect_vec();
        let mut call_pairs = calls.into_iter().map(|call| (call.clone(), call)).collect_vec();
        if grouping.len() == 1 {
            let dependents = self.list_dependent_columns(&input, &keys, expressions)?;
            key_pairs.extend(dependents.into_iter().map(|column| (column.clone(), column)));
        }
        if key_pairs.is_empty() && call_pairs.is_empty() {
            call_pairs.push((
                Expr::default(),
                datafusion::functions_aggregate::count::count_all().unalias(),
            ));
        }
        let key_count = key_pairs.len();
        let (originals, outputs): (Vec<_>, Vec<_>) =
            key_pairs.into_iter().chain(call_pairs).unzip();
        let mut outputs = self.name_outputs(outputs, HashSet::new());
        let replacements =
            originals.into_iter().zip(outputs.iter().map(refer_to_output)).collect_vec();
        let calls = outputs.split_off(key_count);
        let keys = match grouping.len() {
            0 | 1 => outputs,
            _ => {
                let sets = grouping
                    .into_iter()
                    .map(|set| set.into_iter().map(|key| key.expression).unique().collect());
                vec![Expr::GroupingSet(GroupingSet::GroupingSets(sets.collect()))]
            }
        };
        for expression in expressions {
            // The scale of a group key reads the operands of that key.
            let reads_scale = expression
                .exists(|part| Ok(InternalFunction::FormatNumeric.match_call(part).is_some()))?;
            replace_subexpressions(expression, &replacements, |column| {
                if reads_scale {
                    return build_unsupported_error(
                        "the text of a numeric group key whose scale varies by row",
                    );
                }
                let message = format!(
                    "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                    column.flat_name()
                );
                fail(SqlState::GROUPING_ERROR, message)
            })?;
        }
        self.aggregate_with_signed_zeros(input, keys, calls)
    }

    /// Groups `input` by `keys`. The operator returns a floating-point key of -0 as 0, so a zero key
    /// is replaced by one of the zeros of its group.
    pub(super) fn aggregate_with_signed_zeros(
        &self,
        input: LogicalPlan,
        keys: Vec<Expr>,
        mut calls: Vec<Expr>,
    ) -> Result<LogicalPlan> {
        let (mut restored_keys, mut zero_columns) = (HashMap::new(), HashSet::new());
        for key in grouping_set_to_exprlist(&keys)? {
            let data_type = key.get_type(input.schema())?;
            // A second evaluation of a volatile key would have another value.
            if data_type.is_floating() && !key.is_volatile() {
                let (column, name) = (refer_to_output(key), self.create_name("zero"));
                let is_zero = column.clone().eq(lit(ScalarValue::new_zero(&data_type)?));
                let (qualifier, key_name) = key.qualified_name();
                let restored = when(is_zero, ident(&name)).otherwise(column.clone())?;
                restored_keys.insert(column, restored.alias_qualified(qualifier, key_name));
                zero_columns.insert(ident(&name));
                calls.push(self.state.udaf("max")?.call(vec![key.clone().unalias()]).alias(name));
            }
        }
        let builder = LogicalPlanBuilder::new(input).aggregate(keys, calls)?;
        if restored_keys.is_empty() {
            return builder.build();
        }
        let outputs = list_grouped_columns(builder.schema())
            .into_iter()
            .filter(|column| !zero_columns.contains(column))
            .map(|column| restored_keys.remove(&column).unwrap_or(column));
        builder.project(outputs)?.build()
    }

    /// Computes the keys below the operator. Grouping sets and `grouping()` need them as columns.
    fn materialize_keys(
        &self,
        input: LogicalPlan,
        mut grouping: Grouping,
        expressions: &mut [&mut Expr],
    ) -> Result<(LogicalPlan, Grouping, Vec<Expr>)> {
        let computed_keys = grouping
            .iter()
            .flatten()
            .map(|key| key.expression.clone())
            .filter(|key| key.try_as_col().is_none())
            .unique()
            .collect_vec();
        let outputs = computed_keys
            .iter()
            .map(|key| key.clone().alias(self.create_name("key")))
            .collect_vec();
        let replacements =
            computed_keys.into_iter().zip(outputs.iter().map(refer_to_output)).collect_vec();
        let keys = grouping.iter_mut().flatten().map(|key| &mut key.expression);
        for expression in keys.chain(expressions.iter_mut().map(|expression| &mut **expression)) {
            replace_subexpressions(expression, &replacements, |_| Ok(()))?;
        }
        let columns = input.schema().columns().into_iter().map(Expr::Column).chain(outputs);
        let calls = find_aggregate_exprs(expressions.iter().map(|expression| &**expression));
        Ok((LogicalPlanBuilder::new(input).project(columns)?.build()?, grouping, calls))
    }

    /// Returns the ungrouped columns in `expressions` of the tables whose primary key is in `keys`.
    fn list_dependent_columns(
        &self,
        input: &LogicalPlan,
        keys: &[&Typed],
        expressions: &[&mut Expr],
    ) -> Result<Vec<Expr>> {
        let is_key =
            |column: &Column| keys.iter().any(|key| key.expression.try_as_col() == Some(column));
        let primary_keys = self.primary_keys.borrow();
        let is_dependent = |column: &Column| {
            primary_keys
                .iter()
                .any(|key| key[0].relation == column.relation && key.iter().all(is_key))
                && input.schema().has_column(column)
        };
        let mut dependents = Vec::new();
        for expression in expressions {
            expression.apply(|part| {
                if matches!(part, Expr::AggregateFunction(_))
                    || keys.iter().any(|key| key.expression == *part)
                {
                    return Ok(TreeNodeRecursion::Jump);
                }
                let outer_columns =
                    find_subquery(part).map(|subquery| list_outer_columns(&subquery.subquery));
                let columns = outer_columns.into_iter().flatten().chain(part.try_as_col().cloned());
                dependents.extend(columns.filter(is_dependent).map(Expr::Column));
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        Ok(dependents.into_iter().unique().collect())
    }

    /// Gives an alias to each of an operator's `outputs` whose own name is taken or misleading.
    /// The others stay as they are, because DataFusion's optimizer does not look through aliases.
    pub(super) fn name_outputs(
        &self,
        outputs: Vec<Expr>,
        mut used_names: HashSet<String>,
    ) -> Vec<Expr> {
        used_names.extend(outputs.iter().filter_map(Expr::try_as_col).map(Column::flat_name));
        let name_output = |output: Expr| match output {
            Expr::Column(_) => output,
            Expr::Cast(_) | Expr::Literal(..) => output.alias(self.create_name("key")),
            _ if used_names.insert(output.schema_name().to_string()) => output,
            _ => output.alias(self.create_name("value")),
        };
        outputs.into_iter().map(name_output).collect()
    }
}

/// Groups by comparison keys, such as the length of an interval, and makes `expressions` show one
/// value of each group.
fn replace_comparison_keys(grouping: &mut Grouping, expressions: &mut [&mut Expr]) -> Result<()> {
    let mut key_pairs = Vec::new();
    for key in grouping.iter_mut().flatten().filter(|key| key.sql_type.needs_group_key()) {
        let comparable = build_order_key(key.clone())?;
        let key_type = match key.sql_type {
            INTERVAL => SqlType::from_arrow(&INTERVAL_LENGTH),
            SqlType::Array(_)
            | SqlType::Catalog(_)
            | SqlType::Scalar(ColumnType::Json | ColumnType::Jsonb) => {
                SqlType::Scalar(ColumnType::Bytea)
            }
            _ => TEXT,
        };
        let typed_key = Typed::new(comparable.clone(), key_type);
        key_pairs.push((std::mem::replace(key, typed_key).expression, comparable));
    }
    let keys = grouping.iter().flatten().map(|key| &key.expression).collect_vec();
    let replace_part = |mut part: Expr| {
        if let Expr::AggregateFunction(call) = &mut part {
            if call.func.name() == "grouping" {
                for argument in &mut call.params.args {
                    if let Some((_, comparable)) = key_pairs.iter().find(|pair| pair.0 == *argument)
                    {
                        *argument = comparable.clone();
                    }
                }
            }
        } else if let Some((_, comparable)) = key_pairs.iter().find(|pair| pair.0 == part) {
            part = when(comparable.clone().is_not_null(), first_value(part, Vec::new())).end()?;
        } else if !keys.contains(&&part) {
            return Ok(Transformed::no(part));
        }
        Ok(Transformed::new(part, true, TreeNodeRecursion::Jump))
    };
    for expression in expressions.iter_mut().filter(|_| !key_pairs.is_empty()) {
        **expression = std::mem::take(*expression).transform_down(replace_part)?.data;
    }
    Ok(())
}

/// Returns the column in which an operator returns `output`.
pub(super) fn refer_to_output(output: &Expr) -> Expr {
    let (qualifier, name) = output.qualified_name();
    Expr::Column(Column::new(qualifier, name))
}

/// Replaces the largest parts of `expression` that `replacements` lists, and calls `check_column`
/// for each column outside them. A literal stays, as its value does not depend on the group.
pub(super) fn replace_subexpressions(
    expression: &mut Expr,
    replacements: &[(Expr, Expr)],
    check_column: impl Fn(&Column) -> Result<()>,
) -> Result<()> {
    let rewritten = std::mem::take(expression).transform_down(|part| {
        let is_replaced = |original: &Expr| *original == part || is_prepared_cast(&part, original);
        if let Some((_, output)) =
            replacements.iter().find(|pair| is_replaced(&pair.0) && part.as_literal().is_none())
        {
            return Ok(Transformed::new(output.clone(), true, TreeNodeRecursion::Jump));
        }
        part.try_as_col().map_or(Ok(()), &check_column)?;
        Ok(Transformed::no(part))
    })?;
    *expression = rewritten.data;
    Ok(())
}
