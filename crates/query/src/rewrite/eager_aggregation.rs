//! Eager aggregation: a combiner below a join.
//!
//! One input of the join is grouped by the columns that the join and the aggregate above it read.
//! That aggregate then merges the partial results. A sum that reads both inputs is split by
//! distributivity, `sum(quantity * price) = sum(sum(quantity) * price)`, which is exact for
//! integers and NUMERIC.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::functions_aggregate::count::count;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Join, JoinType, LogicalPlan, Operator, cast, lit, when,
};
use itertools::Itertools;
use rumordb_sql::{
    build_arithmetic, build_sum, can_fail, has_volatile_expression, match_arithmetic,
    match_rounding, match_utc_cast, may_distinguish_zeros,
};

use super::two_level::{
    SimpleCall, UpperCall, build_upper_level, has_grouping_sets, inline_projections,
    project_upper_level, refer_to,
};
use super::{MAX_REMAINING_FRACTION, RewriteContext};
use crate::estimate::{estimate_group_count, estimate_plan};
use crate::stored_table::contains_primary_key;

/// The distinct count of a join key from which joining groups costs less than a lookup per row.
const MIN_JOIN_KEY_COUNT: f64 = 10_000.0;
/// The same holds if each group of the result has at most this many join keys.
const MAX_JOIN_KEYS_PER_GROUP: f64 = 4.0;

/// The aggregates that may move below a join.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Eagerness {
    /// Those whose groups are about as many below the join as above it.
    BeforeFusion,
    /// All that reduce the rows.
    AfterFusion,
}

/// Puts a partial aggregate below each join where it is estimated to reduce the rows.
pub(super) fn aggregate_eagerly(
    plan: LogicalPlan,
    context: &RewriteContext,
    eagerness: Eagerness,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_down(|node| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        Ok(aggregate_below_join(aggregate, context, eagerness)?
            .map_or(Transformed::no(node), Transformed::yes))
    })
}

/// Does the same for one `aggregate`, and only for the join directly below it.
pub(super) fn aggregate_below_join(
    aggregate: &Aggregate,
    context: &RewriteContext,
    eagerness: Eagerness,
) -> Result<Option<LogicalPlan>> {
    let Some((join, expressions)) = find_join_input(aggregate)? else { return Ok(None) };
    let (keys, calls) = expressions.split_at(aggregate.group_expr.len());
    let rewrite_input = |is_left| {
        LowerLevel::new(join, is_left, context)
            .rewrite(aggregate, keys, calls, eagerness)
            .transpose()
    };
    [true, false].into_iter().find_map(rewrite_input).transpose()
}

/// Returns the join below `aggregate`, and the keys and calls of `aggregate` over its columns.
fn find_join_input(aggregate: &Aggregate) -> Result<Option<(&Join, Vec<Expr>)>> {
    let (input, expressions) = inline_projections(aggregate)?;
    let is_valid = !has_grouping_sets(aggregate)
        && !has_volatile_expression(input)
        && !expressions.iter().any(Expr::is_volatile);
    Ok(match input {
        LogicalPlan::Join(join) if is_valid && (!join.on.is_empty() || join.filter.is_some()) => {
            Some((join, expressions))
        }
        _ => None,
    })
}

/// The aggregate of one input of a join, as it is being built.
struct LowerLevel<'a> {
    join: &'a Join,
    is_left: bool,
    context: &'a RewriteContext<'a>,
    /// The columns of that input.
    schema: &'a DFSchema,
    /// Whether the join emits NULLs in place of a row of that input.
    is_padded: bool,
    keys: Vec<Expr>,
    /// The aggregate functions, each with the name of its output.
    partials: Vec<(Expr, String)>,
}

impl<'a> LowerLevel<'a> {
    fn new(join: &'a Join, is_left: bool, context: &'a RewriteContext) -> Self {
        let schema = if is_left { join.left.schema() } else { join.right.schema() };
        let is_padded = join.join_type == if is_left { JoinType::Right } else { JoinType::Left };
        Self { join, is_left, context, schema, is_padded, keys: Vec::new(), partials: Vec::new() }
    }

    /// Returns the two-level form of `aggregate`, if it has one that reduces the rows.
    fn rewrite(
        mut self,
        aggregate: &Aggregate,
        keys: &[Expr],
        calls: &[Expr],
        eagerness: Eagerness,
    ) -> Result<Option<LogicalPlan>> {
        let join = self.join;
        if !matches!(join.join_type, JoinType::Inner | JoinType::Left | JoinType::Right) {
            return Ok(None);
        }
        let conditions = join.on.iter().flat_map(|(left, right)| [left, right]).chain(&join.filter);
        let upper_expressions = keys.iter().map(|key| key.clone().unalias());
        let upper_expressions = upper_expressions.filter(|key| !self.can_evaluate_below(key));
        if upper_expressions
            .chain(conditions.clone().cloned())
            .any(|expression| may_distinguish_zeros(&expression, self.schema))
        {
            return Ok(None);
        }
        conditions.for_each(|condition| self.group_by_columns(condition));
        let upper_keys: Vec<_> =
            keys.iter().map(|key| self.split_key(key.clone().unalias())).collect();
        let Some(upper_calls) = calls.iter().map(|call| self.split_call(call)).collect() else {
            return Ok(None);
        };
        let has_whole_groups = self.has_whole_groups(&upper_keys);
        if eagerness == Eagerness::BeforeFusion
            && !self.is_cheaper_than_lookup(aggregate, has_whole_groups)
        {
            return Ok(None);
        }
        let mut inputs = [join.left.clone(), join.right.clone()];
        let input = &mut inputs[usize::from(!self.is_left)];
        let estimate = estimate_plan(input, self.context.environment.tables);
        let joined_row_count =
            estimate_plan(&aggregate.input, self.context.environment.tables).row_count;
        let key_estimates = estimate.estimate_expressions(&self.keys, self.schema);
        // If the lower level has the same groups as the whole, then it adds no shuffle, and the columns
        // of the other input are joined after the exchange.
        let has_fewer_groups = eagerness == Eagerness::BeforeFusion
            && self.context.environment.settings.combiner
            && estimate.row_count >= self.context.environment.thresholds.rows_per_thread
            && estimate_group_count(&key_estimates, estimate.row_count)
                <= MAX_REMAINING_FRACTION * joined_row_count.min(estimate.row_count);
        if self.keys.is_empty()
            || !has_fewer_groups
                && !self.context.is_combiner_useful(
                    &key_estimates,
                    estimate.row_count,
                    joined_row_count,
                )
        {
            return Ok(None);
        }
        let partials =
            self.partials.into_iter().map(|(function, name)| function.alias(name)).collect();
        *input = Arc::new(LogicalPlan::Aggregate(Aggregate::try_new(
            input.clone(),
            self.keys,
            partials,
        )?));
        let [left, right] = inputs;
        let (on, filter) = (join.on.clone(), join.filter.clone());
        let join = Join::try_new(
            left,
            right,
            on,
            filter,
            join.join_type,
            join.join_constraint,
            join.null_equality,
            false,
        )?;
        let build_upper = if has_whole_groups { project_upper_level } else { build_upper_level };
        build_upper(aggregate, LogicalPlan::Join(join), upper_keys, upper_calls).map(Some)
    }

    /// Returns whether no two rows of the join have equal `upper_keys`.
    fn has_whole_groups(&self, upper_keys: &[Expr]) -> bool {
        let pairs = self
            .join
            .on
            .iter()
            .map(|(left, right)| if self.is_left { (left, right) } else { (right, left) });
        let is_preserved = self.join.join_type != JoinType::Inner && !self.is_padded;
        // Unmatched rows differ only in the columns of their own input.
        let is_determined = |key: &Expr| {
            upper_keys.contains(key)
                || !is_preserved
                    && pairs.clone().any(|(own, other)| own == key && upper_keys.contains(other))
        };
        let other_keys = pairs
            .clone()
            .map(|(_, other)| other)
            .filter(|key| !self.is_padded || upper_keys.contains(key));
        self.keys.iter().all(is_determined)
            && contains_primary_key(self.get_other_input(), other_keys.cloned().collect())
    }

    fn is_cheaper_than_lookup(&self, aggregate: &Aggregate, has_whole_groups: bool) -> bool {
        let environment = self.context.environment;
        let key_count = estimate_plan(self.get_other_input(), environment.tables).row_count;
        let has_small_groups = || {
            let input = estimate_plan(&aggregate.input, environment.tables);
            let group_count =
                estimate_group_count(&input.estimate_group_keys(aggregate), input.row_count);
            let lower = estimate_plan(
                if self.is_left { &self.join.left } else { &self.join.right },
                environment.tables,
            );
            let keys = lower.estimate_expressions(&self.keys, self.schema);
            estimate_group_count(&keys, lower.row_count) <= MAX_JOIN_KEYS_PER_GROUP * group_count
        };
        key_count >= MIN_JOIN_KEY_COUNT.min(environment.thresholds.rows_per_thread)
            && (has_whole_groups || has_small_groups())
    }

    fn get_other_input(&self) -> &LogicalPlan {
        if self.is_left { &self.join.right } else { &self.join.left }
    }

    fn group_by_columns(&mut self, expression: &Expr) {
        let columns =
            expression.column_refs().into_iter().filter(|column| self.schema.has_column(column));
        for column in columns.sorted().map(|column| Expr::Column(column.clone())) {
            if !self.keys.contains(&column) {
                self.keys.push(column);
            }
        }
    }

    /// Returns the form of the grouping expression `key` above the join.
    fn split_key(&mut self, key: Expr) -> Expr {
        if matches!(key, Expr::Column(_)) || !self.can_evaluate_below(&key) {
            self.group_by_columns(&key);
            return key;
        }
        let name = self.context.generate_name("partial");
        self.keys.push(key.alias(&name));
        refer_to(&name)
    }

    /// Returns the form of the aggregate function `call` above the join.
    fn split_call(&mut self, call: &Expr) -> Option<UpperCall> {
        let call = SimpleCall::parse(call)
            .filter(|call| !call.call.params.distinct && call.call.params.filter.is_none())?;
        let argument = call.argument;
        let partial = match call.get_name() {
            "sum" => self.split_sum(argument)?,
            _ if self.can_evaluate_below(argument) => {
                self.add_partial(call.apply_to(argument.clone()))
            }
            _ if self.reads_lower_input(argument) => return None,
            "count" => when(argument.clone().is_not_null(), self.count_rows()?).end().ok()?,
            _ => argument.clone(),
        };
        Some(call.merge_partials(partial))
    }

    /// Returns the sum of `term` over the rows of one group that join with one other row.
    fn split_sum(&mut self, term: &Expr) -> Option<Expr> {
        let data_type = term.get_type(&self.join.schema).ok()?;
        // Quotients add up exactly, but their products are rounded, and so cannot be split.
        if matches!(data_type, DataType::Decimal256(..)) && self.can_evaluate_below(term) {
            return Some(self.add_partial(build_sum(term.clone())));
        }
        if !data_type.is_signed_integer() && !matches!(data_type, DataType::Decimal128(..)) {
            let is_movable = data_type.is_decimal() && self.can_evaluate_below(term);
            return is_movable.then(|| self.add_partial(build_sum(term.clone())));
        }
        // A sum of BIGINT values can overflow where a NUMERIC sum that it is part of does not.
        let widened = if data_type == DataType::Int64 {
            cast(term.clone(), DataType::Decimal128(20, 0))
        } else {
            term.clone()
        };
        if self.can_evaluate_below(term) {
            return Some(self.add_partial(build_sum(widened)));
        }
        if !self.reads_lower_input(term) {
            return Some(build_arithmetic(self.count_rows()?, Operator::Multiply, widened));
        }
        // Integer arithmetic must fail for each row that overflows, which its factors would hide.
        let (left, operator, right) = match_arithmetic(term).filter(|_| data_type.is_decimal())?;
        let (left, right) = match operator {
            Operator::Multiply if !self.reads_lower_input(right) => {
                (self.split_sum(left)?, right.clone())
            }
            Operator::Multiply if !self.reads_lower_input(left) => {
                (left.clone(), self.split_sum(right)?)
            }
            // A row with one NULL operand adds nothing, so its other operand must not be summed.
            Operator::Plus | Operator::Minus if self.is_never_null(term) => {
                (self.split_sum(left)?, self.split_sum(right)?)
            }
            _ => return None,
        };
        Some(build_arithmetic(left, operator, right))
    }

    /// Returns the number of rows of the join that one row above the lower level stands for.
    fn count_rows(&mut self) -> Option<Expr> {
        let row_count = self.add_partial(count(lit(1_i64)));
        if !self.is_padded {
            return Some(row_count);
        }
        when(row_count.clone().is_not_null(), row_count).otherwise(lit(1_i64)).ok()
    }

    fn add_partial(&mut self, function: Expr) -> Expr {
        let index =
            self.partials.iter().position(|partial| partial.0 == function).unwrap_or_else(|| {
                self.partials.push((function, self.context.generate_name("partial")));
                self.partials.len() - 1
            });
        refer_to(&self.partials[index].1)
    }

    fn reads_lower_input(&self, expression: &Expr) -> bool {
        expression.column_refs().iter().any(|column| self.schema.has_column(column))
    }

    /// Returns whether `expression` reads only the lower input, is NULL where that is padded, and
    /// is safe to evaluate for rows that the join drops.
    fn can_evaluate_below(&self, expression: &Expr) -> bool {
        let is_operand =
            |operand: &Expr| operand.as_literal().is_some() || self.can_evaluate_below(operand);
        let is_safe = match (expression, match_arithmetic(expression)) {
            (Expr::Column(_), _) => true,
            (Expr::Cast(cast), _) => !can_fail(expression, self.schema) && is_operand(&cast.expr),
            (_, Some((left, _, right))) => {
                !can_fail(expression, self.schema) && is_operand(left) && is_operand(right)
            }
            _ if let Some((operand, ..)) = match_rounding(expression) => is_operand(operand),
            _ if let Some(operand) = match_utc_cast(expression) => {
                let has_date = |part: &&Expr| {
                    matches!(
                        part.get_type(self.schema),
                        Ok(DataType::Date32 | DataType::Timestamp(..))
                    )
                };
                [operand, expression].iter().all(has_date) && is_operand(operand)
            }
            (Expr::ScalarFunction(call), _) => {
                ["date_trunc", "date_part", "date_part[double precision]"].contains(&call.name())
                    && call.args.iter().all(is_operand)
            }
            _ => false,
        };
        let is_total = || {
            !self.is_padded
                && expression.column_refs().iter().all(|column| self.schema.has_column(column))
                && !can_fail(expression, self.schema)
        };
        (is_safe || is_total()) && self.reads_lower_input(expression)
    }

    /// Returns whether the operands of `term` from the lower input are never NULL. An operand from the
    /// other input is the same for a whole group, so if it is NULL, the group's sum is rightly NULL.
    fn is_never_null(&self, term: &Expr) -> bool {
        match match_arithmetic(term) {
            Some((left, _, right)) => self.is_never_null(left) && self.is_never_null(right),
            None => {
                !self.reads_lower_input(term) || matches!(term.nullable(self.schema), Ok(false))
            }
        }
    }
}
