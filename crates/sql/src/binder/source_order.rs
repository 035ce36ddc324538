//! The row order of `unnest`, `generate_series`, `VALUES` and their `UNION ALL`.
//!
//! PostgreSQL reads these sources in their order. A plan loses that order in the joins and sorts of
//! a decorrelation, in a union, and in the sorts of [`crate::tie_breaking`]. An operator that would
//! then return another result gets the position of each row in its source as a sort key.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::functions::core::expr_fn::greatest;
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Join, JoinType, LogicalPlan, LogicalPlanBuilder, SortExpr,
    Subquery, Union, Unnest, Window, build_join_schema, cast, ident, lit,
};
use itertools::Itertools;

use super::domain::treats_rows_separately;
use super::inherited_order::expose_order;
use super::outer_floats::append_columns;
use super::row_bound::has_at_most_one_row;
use super::set_function::{find_series_order, is_series_scan};
use super::subquery::split_sort;
use super::temporal_call::build_zone_literal;
use super::{Binder, is_uncorrelated};
use crate::functions::internal::InternalFunction;
use crate::shared_plans::{is_nondeterministic, is_unstable_node};
use crate::tie_breaking::{count_call_copies, order_aggregate_calls, order_window_calls};
use crate::{TimeZone, is_fence};

/// Each level of nested unions adds a sort key. A union with more keys has no order.
const MAX_UNION_KEY_COUNT: usize = 32;

/// The sort keys that an operator needs from its input.
#[derive(Clone, Copy, PartialEq)]
enum KeyDemand {
    Nothing,
    /// The positions in the ordered sources, if there are any.
    Positions,
    /// Those, or else columns that identify a row, which keep the elements of its arrays adjacent.
    RowIdentity,
}

/// A plan that can have further columns after its original ones, and the keys of its row order.
type OrderedPlan = (LogicalPlan, Vec<SortExpr>);

impl Binder<'_> {
    /// Decorrelates the bound `plan`, with the sort keys that keep the order of its sources.
    pub(super) fn decorrelate_in_source_order(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if !has_ordered_source(&plan)? || !is_nondeterministic(&plan) {
            return self.decorrelate_plan(plan);
        }
        let relation_count = self.relation_count.get();
        let decorrelated = self.decorrelate_plan(plan.clone())?;
        let mut rewriter = SourceOrderRewriter {
            binder: self,
            copy_counts: count_call_copies(&decorrelated)?,
            replacements: HashMap::new(),
            has_added_keys: false,
        };
        let (ordered, _) = rewriter.rewrite_plan(&plan, KeyDemand::Nothing)?;
        if !rewriter.has_added_keys {
            return Ok(decorrelated);
        }
        self.relation_count.set(relation_count);
        self.decorrelate_plan(ordered)
    }
}

struct SourceOrderRewriter<'a> {
    binder: &'a Binder<'a>,
    /// The result of [`count_call_copies`] for the plan without the added keys.
    copy_counts: HashMap<String, usize>,
    /// The copies of an unstable operator share one rewrite, so that they stay equal.
    replacements: HashMap<LogicalPlan, OrderedPlan>,
    has_added_keys: bool,
}

impl SourceOrderRewriter<'_> {
    /// The result has further columns only if it has keys.
    #[recursive::recursive]
    fn rewrite_plan(&mut self, plan: &LogicalPlan, demand: KeyDemand) -> Result<OrderedPlan> {
        let (mut rewritten, mut keys) = if is_unstable_node(plan) {
            if !self.replacements.contains_key(plan) {
                let replacement = self.rewrite_operator(plan, KeyDemand::Positions)?;
                self.replacements.insert(plan.clone(), replacement);
            }
            self.replacements[plan].clone()
        } else {
            self.rewrite_operator(plan, demand)?
        };
        match demand {
            KeyDemand::Nothing => keys.clear(),
            KeyDemand::RowIdentity if keys.is_empty() => {
                keys.extend(self.binder.list_identity_columns(plan).into_iter().map(sort_ascending))
            }
            _ => {}
        }
        // Without an identity, the positions alone would interleave the elements of different rows.
        if demand == KeyDemand::RowIdentity
            && keys.is_empty()
            && !matches!(plan, LogicalPlan::Subquery(_))
            && !has_at_most_one_row(plan)
        {
            let (input, order) = expose_order(&rewritten)?.unwrap_or((rewritten, Vec::new()));
            let (numbered, row_number) = self.binder.add_row_identity(input, order)?;
            (rewritten, keys) = (numbered, vec![sort_ascending(row_number)]);
        }
        if keys.is_empty() && rewritten.schema().fields().len() > plan.schema().fields().len() {
            let columns = plan.schema().columns().into_iter().map(Expr::Column);
            return Ok((LogicalPlanBuilder::new(rewritten).project(columns)?.build()?, keys));
        }
        Ok((rewritten, keys))
    }

    fn rewrite_operator(&mut self, plan: &LogicalPlan, demand: KeyDemand) -> Result<OrderedPlan> {
        let plan = plan.clone().map_subqueries(|subquery| self.rewrite_unordered(subquery))?.data;
        match &plan {
            LogicalPlan::Aggregate(aggregate) => self.rewrite_aggregate(aggregate, &plan),
            LogicalPlan::Window(window) => self.rewrite_window(window, &plan),
            _ if demand == KeyDemand::Nothing => self.rewrite_inputs(plan),
            LogicalPlan::Filter(_) | LogicalPlan::Limit(_) | LogicalPlan::Sort(_) => {
                let (mut input, mut keys) = self.rewrite_plan(plan.inputs()[0], demand)?;
                if let (LogicalPlan::Sort(sort), false) = (&plan, keys.is_empty()) {
                    keys.splice(
                        ..0,
                        sort.expr.iter().filter(|key| !key.expr.is_volatile()).cloned(),
                    );
                } else if !keys.is_empty() && is_unsorted_correlated_limit(&plan) {
                    self.has_added_keys = true;
                    input = LogicalPlanBuilder::new(input).sort(keys.clone())?.build()?;
                }
                Ok((plan.with_new_exprs(plan.expressions(), vec![input])?, keys))
            }
            LogicalPlan::Projection(projection) => {
                let (input, keys) = self.rewrite_plan(&projection.input, demand)?;
                self.project_with_keys(input, projection.expr.clone(), keys)
            }
            LogicalPlan::Subquery(lateral) => {
                let (input, keys) = self.rewrite_plan(&lateral.subquery, demand)?;
                let lateral = Subquery { subquery: Arc::new(input), ..lateral.clone() };
                Ok((LogicalPlan::Subquery(lateral), keys))
            }
            LogicalPlan::Join(join)
                if matches!(join.join_type, JoinType::Inner | JoinType::Left) =>
            {
                self.rewrite_join(join, demand)
            }
            LogicalPlan::Union(union) if !reads_table(&plan)? => self.rewrite_union(union),
            LogicalPlan::Unnest(unnest) => self.rewrite_unnest(unnest),
            LogicalPlan::Values(values) if values.values.len() > 1 => {
                let rows = values.values.iter().zip(0i64..);
                let rows = rows.map(|(row, index)| [&row[..], &[lit(index)]].concat());
                let numbered = LogicalPlanBuilder::values(rows.collect())?.build()?;
                let position =
                    Column::from(numbered.schema().qualified_field(plan.schema().fields().len()));
                Ok((numbered, vec![sort_ascending(position.into())]))
            }
            LogicalPlan::TableScan(_) if let Some(key) = find_series_order(&plan) => {
                Ok((plan, vec![key]))
            }
            _ => self.rewrite_inputs(plan),
        }
    }

    fn rewrite_unordered(&mut self, plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        Ok(Transformed::yes(self.rewrite_plan(&plan, KeyDemand::Nothing)?.0))
    }

    fn rewrite_inputs(&mut self, plan: LogicalPlan) -> Result<OrderedPlan> {
        Ok((plan.map_children(|input| self.rewrite_unordered(input))?.data, Vec::new()))
    }

    /// Computes `outputs` and `keys` from `input`. The keys get new names, so that two references to
    /// one `WITH` query can be joined.
    fn project_with_keys(
        &self,
        input: LogicalPlan,
        mut outputs: Vec<Expr>,
        mut keys: Vec<SortExpr>,
    ) -> Result<OrderedPlan> {
        for key in &mut keys {
            let name = self.binder.create_name("position");
            outputs.push(std::mem::replace(&mut key.expr, ident(&name)).alias(name));
        }
        Ok((LogicalPlanBuilder::new(input).project(outputs)?.build()?, keys))
    }

    /// Returns the names of those of `calls`, the last outputs of `operator`, that need the positions.
    /// Above a table, an operator without copies needs them only if it is correlated, or for a
    /// lateral join or a product.
    fn list_affected_calls(
        &self,
        operator: &LogicalPlan,
        calls: &[Expr],
    ) -> Result<BTreeSet<String>> {
        let fields = operator.schema().fields().iter().rev();
        let counts = calls.iter().rev().zip(fields).filter_map(|(call, field)| {
            let count = self.copy_counts.get(field.name()).filter(|_| has_no_sort_keys(call))?;
            Some((field.name().clone(), *count))
        });
        let (names, counts): (BTreeSet<_>, Vec<_>) = counts.unzip();
        let is_affected = counts.iter().any(|count| *count > 1)
            || !names.is_empty() && operator.exists(is_reordering_lateral_join)?
            || !names.is_empty() && !is_uncorrelated(operator)
            || !names.is_empty()
                && matches!(operator, LogicalPlan::Aggregate(_))
                && operator.exists(is_product_with_table)?
            || !names.is_empty()
                && !reads_table(operator)?
                && (operator.exists(|node| Ok(matches!(node, LogicalPlan::Union(_))))?
                    || matches!(operator, LogicalPlan::Aggregate(_))
                        && !operator.exists(|node| Ok(matches!(node, LogicalPlan::Join(_))))?);
        Ok(if is_affected { names } else { BTreeSet::new() })
    }

    fn rewrite_aggregate(
        &mut self,
        aggregate: &Aggregate,
        plan: &LogicalPlan,
    ) -> Result<OrderedPlan> {
        let call_names = self.list_affected_calls(plan, &aggregate.aggr_expr)?;
        if call_names.is_empty() {
            return self.rewrite_inputs(plan.clone());
        }
        let (input, keys) = self.rewrite_plan(&aggregate.input, KeyDemand::Positions)?;
        let Aggregate { group_expr, aggr_expr, .. } = aggregate.clone();
        let aggregate = Aggregate::try_new(Arc::new(input), group_expr, aggr_expr)?;
        if keys.is_empty() {
            return Ok((LogicalPlan::Aggregate(aggregate), keys));
        }
        self.has_added_keys = true;
        Ok((order_aggregate_calls(&aggregate, &call_names, &keys)?, Vec::new()))
    }

    fn rewrite_window(&mut self, window: &Window, plan: &LogicalPlan) -> Result<OrderedPlan> {
        let call_names = self.list_affected_calls(plan, &window.window_expr)?;
        let (input, mut keys) = self.rewrite_plan(&window.input, KeyDemand::Positions)?;
        let rebuilt = Window::try_new(window.window_expr.clone(), Arc::new(input))?;
        let ordered = if keys.is_empty() || call_names.is_empty() {
            LogicalPlan::Window(rebuilt)
        } else {
            self.has_added_keys = true;
            order_window_calls(&rebuilt, &call_names, &keys, self.binder.state)?
        };
        // PostgreSQL returns the rows of a window with keys in the order of those.
        let keeps_order = window.window_expr.iter().all(|call| {
            matches!(call.clone().unalias(), Expr::WindowFunction(call)
                if call.params.partition_by.is_empty() && call.params.order_by.is_empty())
        });
        keys.retain(|_| keeps_order);
        Ok((ordered, keys))
    }

    fn rewrite_join(&mut self, join: &Join, demand: KeyDemand) -> Result<OrderedPlan> {
        let (right, right_keys) = self.rewrite_plan(&join.right, demand)?;
        let left_demand = if right_keys.is_empty() { demand } else { KeyDemand::RowIdentity };
        let (left, left_keys) = self.rewrite_plan(&join.left, left_demand)?;
        let schema = Arc::new(build_join_schema(left.schema(), right.schema(), &join.join_type)?);
        let join = Join { left: Arc::new(left), right: Arc::new(right), schema, ..join.clone() };
        Ok((LogicalPlan::Join(join), [left_keys, right_keys].concat()))
    }

    /// The keys are the index of the branch, and those of each branch, which are NULL in the others.
    fn rewrite_union(&mut self, union: &Union) -> Result<OrderedPlan> {
        let (mut branches, mut null_keys) = (Vec::new(), Vec::new());
        for input in &union.inputs {
            let (branch, mut keys) = self.rewrite_plan(input, KeyDemand::Positions)?;
            keys.retain(|_| null_keys.len() < MAX_UNION_KEY_COUNT);
            keys.truncate(MAX_UNION_KEY_COUNT);
            let key_range = null_keys.len()..null_keys.len() + keys.len();
            for key in &keys {
                let null = ScalarValue::try_from(key.expr.get_type(branch.schema())?)?;
                null_keys.push(key.with_expr(lit(null)));
            }
            branches.push((input.schema().columns(), branch, key_range, keys));
        }
        let (mut inputs, mut first_keys) = (Vec::new(), None);
        for ((columns, branch, key_range, own_keys), index) in branches.into_iter().zip(0i64..) {
            let mut keys = null_keys.clone();
            keys.splice(key_range, own_keys);
            keys.insert(0, sort_ascending(lit(index)));
            let columns = columns.into_iter().map(Expr::Column).collect();
            let (input, keys) = self.project_with_keys(branch, columns, keys)?;
            inputs.push(Arc::new(input));
            first_keys.get_or_insert(keys);
        }
        let union = Union::try_new_with_loose_types(inputs)?;
        Ok((LogicalPlan::Union(union), first_keys.unwrap_or_default()))
    }

    /// Unnests the list of the positions together with the other lists.
    fn rewrite_unnest(&mut self, unnest: &Unnest) -> Result<OrderedPlan> {
        let (input, mut keys) = self.rewrite_plan(&unnest.input, KeyDemand::RowIdentity)?;
        let lengths = unnest.exec_columns.iter().map(|list| {
            let length = self.binder.call_datafusion("array_length", vec![list.clone().into()]);
            length.map(|length| cast(length, DataType::Int32))
        });
        let length = greatest(lengths.try_collect()?);
        let arguments = vec![lit(1), length, lit(1), build_zone_literal(TimeZone::UTC).expression];
        let positions = InternalFunction::Series
            .build_call(arguments, &DataType::new_list(DataType::Int32, true))?;
        let position = Column::new_unqualified(self.binder.create_name("position"));
        let input = append_columns(input, &[positions.alias(&position.name)])?;
        keys.push(sort_ascending(position.clone().into()));
        let lists = unnest.exec_columns.iter().cloned().chain([position]).collect();
        Ok((unnest_with_options(input, lists, unnest.options.clone())?, keys))
    }
}

fn has_ordered_source(plan: &LogicalPlan) -> Result<bool> {
    use TreeNodeRecursion::{Continue, Stop};
    let search = plan
        .apply_with_subqueries(|node| Ok(if is_ordered_source(node)? { Stop } else { Continue }))?;
    Ok(search == Stop)
}

fn is_ordered_source(node: &LogicalPlan) -> Result<bool> {
    Ok(match node {
        LogicalPlan::Unnest(_) | LogicalPlan::Values(_) => true,
        LogicalPlan::Union(_) => !reads_table(node)?,
        _ => is_series_scan(node),
    })
}

/// Returns whether `operator`, a limit, window or aggregate, reads an ordered source without sort keys.
pub(super) fn depends_on_source_order(operator: &LogicalPlan) -> Result<bool> {
    Ok(is_unsorted(operator) && operator.exists(is_ordered_source)?)
}

/// Returns whether `operator` reads a recursion, which returns its rows by iteration, without sort keys.
pub(super) fn depends_on_iteration_order(operator: &LogicalPlan) -> bool {
    let is_recursion = |node: &LogicalPlan| Ok(matches!(node, LogicalPlan::RecursiveQuery(_)));
    is_unsorted(operator) && operator.exists(is_recursion).unwrap_or_default()
}

fn is_unsorted(operator: &LogicalPlan) -> bool {
    match operator {
        LogicalPlan::Limit(limit) => split_sort(&limit.input).1.is_empty(),
        _ => operator.expressions().iter().any(has_no_sort_keys),
    }
}

fn sort_ascending(key: Expr) -> SortExpr {
    key.sort(true, false)
}

fn has_no_sort_keys(call: &Expr) -> bool {
    match call.clone().unalias() {
        Expr::AggregateFunction(call) => call.params.order_by.is_empty(),
        Expr::WindowFunction(call) => call.params.order_by.is_empty(),
        _ => false,
    }
}

/// Returns whether `plan` scans anything but a series, outside the subqueries of its expressions.
pub(super) fn reads_table(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|node| Ok(matches!(node, LogicalPlan::TableScan(_)) && !is_series_scan(node)))
}

/// Returns whether `plan` is a lateral join with a source other than a table, which needs a join operator.
fn is_reordering_lateral_join(plan: &LogicalPlan) -> Result<bool> {
    let LogicalPlan::Join(join) = plan else { return Ok(false) };
    let LogicalPlan::Subquery(Subquery { subquery, .. }) = &*join.right else { return Ok(false) };
    Ok(!reads_table(subquery)?
        && (join.join_type != JoinType::Inner || !treats_rows_separately(subquery)?))
}

/// Returns whether `plan` is the cross join of a table and an ordered source.
fn is_product_with_table(plan: &LogicalPlan) -> Result<bool> {
    let LogicalPlan::Join(join) = plan else { return Ok(false) };
    let has_condition = join.filter.as_ref().is_some_and(|filter| *filter != lit(true));
    if has_condition || !join.on.is_empty() || matches!(*join.right, LogicalPlan::Subquery(_)) {
        return Ok(false);
    }
    let source = match (reads_table(&join.left)?, reads_table(&join.right)?) {
        (true, false) => &join.right,
        (false, true) => &join.left,
        _ => return Ok(false),
    };
    Ok(!has_at_most_one_row(source) && source.exists(is_ordered_source)?)
}

/// Returns whether `plan` is a limit that the decorrelation turns into a window without sort keys.
fn is_unsorted_correlated_limit(plan: &LogicalPlan) -> bool {
    let LogicalPlan::Limit(limit) = plan else { return false };
    !is_fence(plan) && split_sort(&limit.input).1.is_empty() && !is_uncorrelated(plan)
}
