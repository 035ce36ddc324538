//! Cardinality estimation: the row count and the column distributions of each plan node.
//!
//! Estimates choose among plans that all give the same rows, so a wrong one only costs time.
//! Predicates are assumed independent, and the smaller set of join keys a subset of the larger.

mod expression;
mod join;
mod selectivity;
mod statistics;

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, FetchType, LogicalPlan, TableScan, Window, lit,
};
use itertools::Itertools;
use rumordb_fusion::FusedScanNode;
use rumordb_types::{TableId, TableSchema};

use self::expression::{count_ranges, limit_distinct_count};
pub(crate) use self::join::{estimate_key_selectivity, estimate_match_fraction};
pub(crate) use self::selectivity::estimate_selectivity;
pub(crate) use self::statistics::StatisticsCache;
use crate::distribute::find_window_call;
use crate::rewrite::SimpleCall;
use crate::shared_plan::SharedPlan;
use crate::stored_table::{find_table_schema, list_projection};

/// The row count assumed for a table that is not stored, such as a system table.
const UNKNOWN_ROW_COUNT: f64 = 1000.0;
/// The size assumed for a computed value of variable size.
const UNKNOWN_VALUE_BYTES: f64 = 24.0;
/// A query groups by a computed value, such as a decile or a gap in days, because it expects few
/// groups. Their assumed number is its upper bound to this power.
const UNKNOWN_KEY_EXPONENT: f64 = 0.4;

/// The estimated output of a plan.
#[derive(Clone, Debug)]
pub(crate) struct Estimate {
    pub row_count: f64,
    /// One entry per column of the plan's schema.
    pub columns: Vec<ColumnEstimate>,
}

/// The estimated values of a column or expression.
#[derive(Clone, Debug)]
pub(crate) struct ColumnEstimate {
    pub distinct_count: f64,
    /// The distinct count within one storage partition, which a skewed column has lower than
    /// `distinct_count` suggests.
    pub partition_distinct_count: f64,
    pub null_fraction: f64,
    /// The mean size of a value.
    pub value_bytes: f64,
    /// The lowest and the highest value, as [`selectivity::convert_to_number`] returns them.
    pub range: Option<(f64, f64)>,
    /// The hashes of the most frequent values, each with its fraction of all rows.
    pub heavy_hitters: Arc<[(u64, f64)]>,
    /// The stored table of which one row determines the value, and its row count. Keys from one table
    /// have no more combinations than it has rows.
    pub source_table: Option<(TableId, f64)>,
    /// Whether no statistics describe the values, as for the results of a window function, so that
    /// `distinct_count` is only an upper bound.
    pub is_unknown: bool,
}

/// The source of the estimates of stored tables.
pub(crate) trait TableEstimates {
    /// Returns the estimate of all rows and columns of `table`.
    fn estimate_table(&self, table: &TableSchema) -> Arc<Estimate>;

    /// Returns the segments of one partition of `table` on this node, if it has one.
    fn sample_segments(&self, _table: &TableSchema) -> Vec<Arc<rumordb_segment::Segment>> {
        Vec::new()
    }

    /// Returns the result of [`estimate_scan`], which an implementation may cache.
    fn estimate_scan(&self, scan: &TableScan) -> Estimate {
        estimate_scan(scan, self)
    }
}

/// Estimates the output of `plan`.
#[recursive::recursive]
pub(crate) fn estimate_plan(plan: &LogicalPlan, tables: &dyn TableEstimates) -> Estimate {
    let inputs = plan.inputs().into_iter().map(|input| estimate_plan(input, tables)).collect_vec();
    estimate_node(plan, &inputs.iter().collect_vec(), tables)
}

/// Estimates the output of the root of `plan` from the estimates of its `inputs`.
pub(crate) fn estimate_node(
    plan: &LogicalPlan,
    inputs: &[&Estimate],
    tables: &dyn TableEstimates,
) -> Estimate {
    match (plan, inputs) {
        (LogicalPlan::TableScan(scan), _) => tables.estimate_scan(scan),
        (LogicalPlan::Projection(projection), [input]) => Estimate {
            row_count: input.row_count,
            columns: input.estimate_expressions(&projection.expr, projection.input.schema()),
        },
        (LogicalPlan::Filter(filter), [input]) => {
            let mut conditions = split_conjunction(&filter.predicate);
            if let LogicalPlan::TableScan(scan) = filter.input.as_ref() {
                conditions.retain(|condition| !scan.filters.contains(condition));
            }
            let predicate = conjunction(conditions.into_iter().cloned()).unwrap_or(lit(true));
            selectivity::apply_predicate(input, &predicate, filter.input.schema())
        }
        (LogicalPlan::Join(join), [left, right]) => join::estimate_join(join, left, right),
        (LogicalPlan::Aggregate(aggregate), [input]) => estimate_aggregate(aggregate, input),
        (LogicalPlan::Sort(sort), [input]) => input.limit_rows(sort.fetch),
        (LogicalPlan::Limit(limit), [input]) => match limit.get_fetch_type() {
            Ok(FetchType::Literal(fetch)) => input.limit_rows(fetch),
            _ => (*input).clone(),
        },
        (LogicalPlan::SubqueryAlias(_), [input]) => (*input).clone(),
        (LogicalPlan::Window(window), [input]) => estimate_window(window, input),
        (LogicalPlan::Union(_), [first, rest @ ..]) => {
            rest.iter().fold((*first).clone(), |union, input| union.append_rows(input))
        }
        (LogicalPlan::Values(values), _) => Estimate::unknown(values.values.len() as f64, plan),
        // A `generate_series` with constant bounds.
        (LogicalPlan::Unnest(unnest), [input])
            if let LogicalPlan::Projection(projection) = &*unnest.input
                && let [Expr::Alias(list)] = &projection.expr[..]
                && let Some(datafusion::common::ScalarValue::List(list)) =
                    list.expr.as_literal() =>
        {
            Estimate::unknown(input.row_count * f64::from(list.value_length(0).max(1)), plan)
        }
        (LogicalPlan::EmptyRelation(_), _) => Estimate::unknown(1.0, plan),
        (_, [first, ..]) => Estimate::unknown(first.row_count, plan),
        (_, []) if let Some(shared) = SharedPlan::from_plan(plan) => shared.estimate.clone(),
        (_, []) => match FusedScanNode::from_plan(plan) {
            Some(scan) => estimate_fused_scan(scan, plan, tables),
            None => Estimate::unknown(UNKNOWN_ROW_COUNT, plan),
        },
    }
}

/// Estimates the output of `scan`.
pub(crate) fn estimate_scan(scan: &TableScan, tables: &(impl TableEstimates + ?Sized)) -> Estimate {
    let Some(table) = find_table_schema(scan) else {
        return Estimate { row_count: UNKNOWN_ROW_COUNT, columns: Vec::new() }
            .fill_columns(&scan.projected_schema);
    };
    let mut estimate = Estimate::clone(&tables.estimate_table(&table));
    if let Some(predicate) = conjunction(scan.filters.iter().cloned())
        && let Ok(schema) =
            DFSchema::try_from_qualified_schema(scan.table_name.clone(), &table.to_arrow())
    {
        estimate = selectivity::apply_predicate(&estimate, &predicate, &schema);
    }
    estimate.select_columns(&list_projection(scan))
}

/// Estimates the rows of the fact table of `scan` that pass the filters on its own columns.
pub(crate) fn estimate_fused_input(scan: &FusedScanNode, tables: &dyn TableEstimates) -> Estimate {
    let table = tables.estimate_table(scan.get_table());
    let schema = || DFSchema::try_from(scan.get_table().to_arrow()).ok();
    match conjunction(scan.list_table_filters().cloned()) {
        Some(predicate) if let Some(schema) = schema() => {
            selectivity::apply_predicate(&table, &predicate, &schema)
        }
        _ => Estimate::clone(&table),
    }
}

fn estimate_fused_scan(
    scan: &FusedScanNode,
    plan: &LogicalPlan,
    tables: &dyn TableEstimates,
) -> Estimate {
    let table = estimate_fused_input(scan, tables);
    let mut estimate = Estimate::unknown(scan.get_row_estimate(), plan);
    for (index, column) in estimate.columns.iter_mut().enumerate() {
        if let Some(stored) = scan.find_table_column(index).map(|index| &table.columns[index]) {
            *column = match scan.is_combined() {
                true => ColumnEstimate {
                    heavy_hitters: Arc::default(),
                    null_fraction: 0.0,
                    ..stored.clone()
                },
                false => stored.clone(),
            };
        }
        let distinct_count = scan.get_distinct_estimate(index);
        column.distinct_count = distinct_count.unwrap_or(scan.get_row_estimate());
        column.is_unknown = distinct_count.is_none();
    }
    estimate.set_row_count(scan.get_row_estimate())
}

fn estimate_window(window: &Window, input: &Estimate) -> Estimate {
    let mut output = input.clone().fill_columns(&window.schema);
    for (call, column) in window.window_expr.iter().zip(&mut output.columns[input.columns.len()..])
    {
        let Some(call) = find_window_call(call) else { continue };
        let keys = input.estimate_expressions(&call.params.partition_by, window.input.schema());
        let highest_value = match (call.fun.name(), &call.params.args[..]) {
            ("dense_rank" | "rank" | "row_number", _) => {
                input.row_count / estimate_group_count(&keys, input.row_count)
            }
            ("ntile", [Expr::Literal(ScalarValue::Int64(Some(count @ 1..)), _)]) => *count as f64,
            _ => continue,
        };
        (column.distinct_count, column.range) = (highest_value, Some((0.0, highest_value)));
    }
    output
}

fn estimate_aggregate(aggregate: &Aggregate, input: &Estimate) -> Estimate {
    let groups = input.estimate_group_keys(aggregate);
    let row_count = estimate_group_count(&groups, input.row_count);
    let columns = groups.into_iter().map(|group| ColumnEstimate {
        partition_distinct_count: group.distinct_count,
        null_fraction: group.null_fraction.min(1.0 / group.distinct_count),
        heavy_hitters: Arc::default(),
        ..group
    });
    let mut output =
        Estimate { row_count, columns: columns.collect() }.fill_columns(&aggregate.schema);
    for (call, column) in aggregate.aggr_expr.iter().rev().zip(output.columns.iter_mut().rev()) {
        let Some(call) = SimpleCall::parse(call) else { continue };
        match call.get_name() {
            // Counts are close to the mean size of a group, so `count(*) = 1` can select many groups.
            "count" => {
                (column.distinct_count, column.is_unknown) =
                    (2.0 * input.row_count / row_count, false)
            }
            "min" | "max" => {
                let argument = input.estimate_expression(call.argument, aggregate.input.schema());
                *column = ColumnEstimate {
                    heavy_hitters: Arc::default(),
                    source_table: None,
                    ..argument
                };
            }
            _ => {}
        }
    }
    output.set_row_count(row_count)
}

/// Estimates the number of distinct combinations of `keys` in `row_count` rows.
pub(crate) fn estimate_group_count(keys: &[ColumnEstimate], row_count: f64) -> f64 {
    let mut factors: Vec<(Option<(TableId, f64)>, f64)> = Vec::new();
    for key in keys {
        match factors.iter_mut().find(|factor| factor.0 == key.source_table) {
            Some((Some((_, table_row_count)), count)) => {
                *count = table_row_count.min(*count * key.distinct_count)
            }
            _ => factors.push((key.source_table, key.distinct_count)),
        }
    }
    count_combinations(factors.into_iter().map(|factor| factor.1), row_count)
}

/// Estimates the rows that remain of `row_count` if each of `task_count` tasks groups by `keys`.
pub(crate) fn estimate_combined_row_count(
    keys: &[ColumnEstimate],
    row_count: f64,
    task_count: usize,
) -> f64 {
    let task_row_count = row_count / task_count as f64;
    let counts = keys.iter().map(|key| {
        key.partition_distinct_count
            .min(key.count_sampled_values(row_count, 1.0 / task_count as f64))
    });
    count_combinations(counts, task_row_count) * task_count as f64
}

fn count_combinations(distinct_counts: impl Iterator<Item = f64>, row_count: f64) -> f64 {
    let (product, highest) = distinct_counts
        .fold((1.0, 1.0_f64), |(product, highest), count| (product * count, highest.max(count)));
    count_drawn_values(product, row_count).max(highest).min(row_count).max(1.0)
}

/// Returns the expected number of distinct values in `draw_count` draws from `value_count` values.
fn count_drawn_values(value_count: f64, draw_count: f64) -> f64 {
    let value_count = value_count.clamp(1.0, 1e30);
    -value_count * (-draw_count / value_count).exp_m1()
}

impl Estimate {
    /// Returns the estimate of `row_count` rows of `plan` whose values are all distinct.
    pub fn unknown(row_count: f64, plan: &LogicalPlan) -> Self {
        let fields = plan.schema().fields().iter();
        let columns = fields.map(|field| ColumnEstimate::unknown(row_count, field.data_type()));
        Self { row_count: row_count.max(1.0), columns: columns.collect() }
    }

    /// Returns the size of all rows.
    pub fn get_byte_count(&self) -> f64 {
        self.row_count * self.columns.iter().map(|column| column.value_bytes).sum::<f64>().max(1.0)
    }

    /// Returns the estimate of the columns with `indices`.
    pub fn select_columns(&self, indices: &[usize]) -> Self {
        let columns = indices.iter().map(|&index| self.columns[index].clone()).collect();
        Self { row_count: self.row_count, columns }
    }

    /// Returns the estimate of a random `fraction` of the rows.
    pub fn sample_rows(&self, fraction: f64) -> Self {
        let mut sample = self.clone();
        for column in &mut sample.columns {
            column.distinct_count = column.count_sampled_values(self.row_count, fraction);
        }
        sample.set_row_count(self.row_count * fraction)
    }

    /// Estimates the distinct grouping expressions of `aggregate`, whose input these rows are.
    pub fn estimate_group_keys(&self, aggregate: &Aggregate) -> Vec<ColumnEstimate> {
        let expressions = aggregate.group_expr.iter().flat_map(|expression| match expression {
            Expr::GroupingSet(set) => set.distinct_expr(),
            _ => vec![expression],
        });
        let mut keys = self.estimate_expressions(expressions, aggregate.input.schema());
        for key in keys.iter_mut().filter(|key| key.is_unknown) {
            key.distinct_count = key.distinct_count.powf(UNKNOWN_KEY_EXPONENT);
            key.is_unknown = false;
        }
        keys
    }

    /// Estimates each of `expressions` over these rows, whose columns `schema` names.
    pub fn estimate_expressions<'a>(
        &self,
        expressions: impl IntoIterator<Item = &'a Expr>,
        schema: &DFSchema,
    ) -> Vec<ColumnEstimate> {
        let estimate = |expression| self.estimate_expression(expression, schema);
        expressions.into_iter().map(estimate).collect()
    }

    /// Estimates `expression` over these rows, whose columns `schema` names.
    pub fn estimate_expression(&self, expression: &Expr, schema: &DFSchema) -> ColumnEstimate {
        if let Some(index) = find_source_column(expression, schema) {
            return self.columns[index].clone();
        }
        let indices = expression.column_refs().into_iter();
        let indices = indices.filter_map(|column| schema.maybe_index_of_column(column));
        let arguments = self.select_columns(&indices.collect_vec()).columns;
        let only_argument = arguments.iter().exactly_one().ok();
        let limit = only_argument
            .and_then(|column| limit_distinct_count(expression, column, schema))
            .or_else(|| count_ranges(expression))
            .or_else(|| {
                (arguments.len() > 1)
                    .then(|| self.count_operand_combinations(expression, schema))?
            });
        let distinct_count =
            estimate_group_count(&arguments, self.row_count).min(limit.unwrap_or(f64::INFINITY));
        let data_type = expression.get_type(schema).unwrap_or(DataType::Null);
        let mut unknown = ColumnEstimate::unknown(distinct_count, &data_type);
        if data_type.is_string() {
            let text_bytes = expression::estimate_text_bytes(expression, &self.columns, schema);
            unknown.value_bytes = unknown.value_bytes.max(text_bytes);
        }
        ColumnEstimate {
            is_unknown: limit.is_none() && arguments.iter().any(|column| column.is_unknown),
            null_fraction: arguments.iter().map(|column| column.null_fraction).fold(0.0, f64::max),
            range: only_argument
                .filter(|_| data_type.is_temporal())
                .and_then(|column| column.range),
            ..unknown
        }
    }

    /// Bounds a text such as `region || to_char(sold_at, 'IW')` by the values of its operands.
    fn count_operand_combinations(&self, expression: &Expr, schema: &DFSchema) -> Option<f64> {
        (expression.get_type(schema).ok()?.is_string()
            && expression::reads_time(expression, schema))
        .then_some(())?;
        let mut count = 1.0;
        let multiply_count = |operand| {
            count *= self.estimate_expression(operand, schema).distinct_count;
            Ok(TreeNodeRecursion::Continue)
        };
        expression.apply_children(multiply_count).ok().map(|_| count)
    }

    fn set_row_count(mut self, row_count: f64) -> Self {
        self.row_count = row_count.clamp(1.0, 1e30);
        for column in &mut self.columns {
            column.distinct_count = column.distinct_count.clamp(1.0, self.row_count);
        }
        self
    }

    fn limit_rows(&self, fetch: Option<usize>) -> Self {
        let row_count = fetch.map_or(self.row_count, |fetch| self.row_count.min(fetch as f64));
        self.clone().set_row_count(row_count)
    }

    fn append_rows(mut self, other: &Self) -> Self {
        let is_other_larger = other.row_count > self.row_count;
        for (column, other_column) in self.columns.iter_mut().zip(&other.columns) {
            let distinct_count = column.distinct_count + other_column.distinct_count;
            let larger = if is_other_larger { other_column } else { &*column };
            *column = ColumnEstimate { distinct_count, range: None, ..larger.clone() };
        }
        self.row_count += other.row_count;
        self
    }

    /// Appends an unknown column for each trailing field of `schema` that has no estimate.
    fn fill_columns(mut self, schema: &DFSchema) -> Self {
        for field in schema.fields().iter().skip(self.columns.len()) {
            let column = ColumnEstimate::unknown(self.row_count, field.data_type());
            self.columns.push(ColumnEstimate { is_unknown: true, ..column });
        }
        self
    }
}

impl ColumnEstimate {
    /// Returns the expected distinct count in a random `fraction` of this column's `row_count`
    /// rows.
    fn count_sampled_values(&self, row_count: f64, fraction: f64) -> f64 {
        let rows_per_value = (row_count / self.distinct_count).max(1.0);
        self.distinct_count * (1.0 - (1.0 - fraction.min(1.0)).powf(rows_per_value))
    }

    /// Returns the fraction of the rows that have the most frequent value, which may be NULL.
    pub fn get_top_fraction(&self) -> f64 {
        self.heavy_hitters.first().map_or(0.0, |top| top.1).max(self.null_fraction)
    }

    /// Returns the estimate of a column of which only `distinct_count` and `data_type` are known.
    pub fn unknown(distinct_count: f64, data_type: &DataType) -> Self {
        let (distinct_count, value_bytes) = match data_type {
            DataType::Boolean => (distinct_count.min(2.0), 1.0),
            _ => (
                distinct_count,
                data_type.primitive_width().map_or(UNKNOWN_VALUE_BYTES, |width| width as f64),
            ),
        };
        Self {
            distinct_count: distinct_count.max(1.0),
            partition_distinct_count: f64::INFINITY,
            null_fraction: 0.0,
            value_bytes,
            range: None,
            heavy_hitters: Arc::default(),
            source_table: None,
            is_unknown: false,
        }
    }
}

/// Returns the index of the column that `expression` renames or converts to another type.
fn find_source_column(expression: &Expr, schema: &DFSchema) -> Option<usize> {
    match expression {
        Expr::Column(column) => schema.maybe_index_of_column(column),
        Expr::Alias(alias) => find_source_column(&alias.expr, schema),
        Expr::Cast(cast) if *cast.field.data_type() != DataType::Date32 => {
            find_source_column(&cast.expr, schema)
        }
        _ => None,
    }
}
