//! Joins of few rows with a large table, whose keys become a condition of that table's scan.
//!
//! In `customers JOIN sales USING (customer_id) WHERE email = 'a'`, the scan of `customers` runs first,
//! at the cut of the query. The scan of `sales` then has the filter `customer_id IN (...)`, by which
//! it prunes partitions and searches an index. It can in turn supply the keys of a further table.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator,
    TableScan, lit,
};
use itertools::Itertools;
use rumordb_sql::{convert_error, has_volatile_expression, wrap_error};
use rumordb_types::{Distribution, TableSchema};

use super::scans::narrow_scans;
use crate::QuerySettings;
use crate::distribute::PlanningEnvironment;
use crate::stored_table::{find_table_schema, list_projection};

/// The rows of a scan that supplies keys: at most so many are expected, and so many accepted.
const MAX_ESTIMATED_KEY_COUNT: f64 = 512.0;
const MAX_KEY_COUNT: usize = 1024;
/// The longest key in a list, in bytes.
const MAX_KEY_SIZE: usize = 256;
/// The keys must leave at most one row in this many. A table that is so much smaller may be scanned twice.
const MIN_REDUCTION: f64 = 16.0;
/// The most round trips that one query adds.
const MAX_PROPAGATION_COUNT: usize = 4;
/// A fused scan reads the rows of its integer keys itself, if its table has this many rows and the
/// other has no column with more distinct texts.
const MIN_FUSED_ROW_COUNT: f64 = 1e6;
const MAX_FUSED_TEXT_COUNT: f64 = 2e5;
const DATA_EXCEPTION_CLASS: &[u8] = b"22";

/// A column of a stored table that an input of a join returns unchanged.
struct ScanColumn<'a> {
    scan: &'a TableScan,
    table: Arc<TableSchema>,
    /// The index in the output of `scan`, and that in `table`.
    output_index: usize,
    table_index: usize,
    /// The index of the input to follow at each operator above `scan`, from the lowest.
    path: Vec<usize>,
}

/// Adds the keys of the small inputs of the joins in `plan` to the scans of their large inputs.
pub(super) fn propagate_keys(
    mut plan: LogicalPlan,
    environment: &PlanningEnvironment,
) -> Result<LogicalPlan> {
    // A setting that forces a strategy asks for that strategy alone.
    if environment.settings.join_strategy != QuerySettings::default().join_strategy {
        return Ok(plan);
    }
    let mut remaining_count = MAX_PROPAGATION_COUNT;
    loop {
        let result = plan.transform_up(|node| match &node {
            LogicalPlan::Join(join) if remaining_count > 0 => {
                let Some((source, target, side)) = choose_columns(join, environment) else {
                    return Ok(Transformed::no(node));
                };
                let Some(filter) = build_key_filter(&source, &target, environment)? else {
                    remaining_count = 0;
                    return Ok(Transformed::no(node));
                };
                remaining_count -= 1;
                let mut path = target.path;
                path.push(side);
                add_scan_filter(node, &path, &filter).map(Transformed::yes)
            }
            _ => Ok(Transformed::no(node)),
        })?;
        plan = result.data;
        if !result.transformed {
            return Ok(plan);
        }
    }
}

/// Returns a column with few keys, the column of the other input that they restrict, and that input's index.
fn choose_columns<'a>(
    join: &'a Join,
    environment: &PlanningEnvironment,
) -> Option<(ScanColumn<'a>, ScanColumn<'a>, usize)> {
    use JoinType::*;
    let target_sides: &[usize] = match join.join_type {
        _ if join.null_aware || join.null_equality != NullEquality::NullEqualsNothing => &[],
        Inner | LeftSemi | RightSemi => &[0, 1],
        Left | LeftAnti => &[1],
        Right | RightAnti => &[0],
        Full | LeftMark | RightMark => &[],
    };
    join.on.iter().cartesian_product(target_sides).find_map(|((left, right), &side)| {
        let inputs = [(&join.left, left), (&join.right, right)];
        let trace_key = |index: usize| {
            let (input, key) = inputs[index];
            trace_column(
                input,
                input.schema().maybe_index_of_column(find_key_column(key, input.schema())?)?,
            )
        };
        let (source, target) = (trace_key(1 - side)?, trace_key(side)?);
        is_worthwhile(&source, &target, environment).then_some((source, target, side))
    })
}

/// Returns the column of `key`, if that is one or a cast between integers.
fn find_key_column<'a>(key: &'a Expr, schema: &DFSchema) -> Option<&'a Column> {
    let is_integer = |part: &Expr| part.get_type(schema).is_ok_and(|found| found.is_integer());
    match key {
        Expr::Cast(cast) if is_integer(key) && is_integer(&cast.expr) => cast.expr.try_as_col(),
        key => key.try_as_col(),
    }
}

/// Returns the stored column that the output column `index` of `plan` repeats. Each row of `plan` has a value
/// of that column, and does not depend on the rows of the scan with other values.
fn trace_column(plan: &LogicalPlan, index: usize) -> Option<ScanColumn<'_>> {
    use JoinType::*;
    let (input_index, column_index) = match plan {
        LogicalPlan::TableScan(scan) if scan.fetch.or(scan.skip).is_none() => {
            let (table, table_index) = (find_table_schema(scan)?, list_projection(scan)[index]);
            return Some(ScanColumn {
                scan,
                table,
                output_index: index,
                table_index,
                path: Vec::new(),
            });
        }
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) => (0, index),
        LogicalPlan::Projection(projection) => {
            let (output, schema) =
                (projection.expr[index].clone().unalias(), projection.input.schema());
            (0, schema.maybe_index_of_column(find_key_column(&output, schema)?)?)
        }
        LogicalPlan::Aggregate(aggregate) => {
            // Grouping sets can have groups that span all values.
            let key = aggregate.group_expr.get(index)?.try_as_col()?;
            let has_sets =
                aggregate.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_)));
            (0, aggregate.input.schema().maybe_index_of_column(key).filter(|_| !has_sets)?)
        }
        LogicalPlan::Join(join) => {
            let left_count = join.left.schema().fields().len();
            match (join.join_type, index.checked_sub(left_count)) {
                (RightSemi | RightAnti, _) => (1, index),
                (Inner | Left | LeftSemi | LeftAnti, None) => (0, index),
                (Inner | Right, Some(index)) => (1, index),
                _ => return None,
            }
        }
        _ => return None,
    };
    let mut column = trace_column(plan.inputs()[input_index], column_index)?;
    column.path.push(input_index);
    Some(column)
}

fn is_worthwhile(
    source: &ScanColumn,
    target: &ScanColumn,
    environment: &PlanningEnvironment,
) -> bool {
    let PlanningEnvironment { tables, layout, thresholds, .. } = environment;
    let (source_type, target_type) = (source.get_type(), target.get_type());
    let has_comparable_types = source_type.is_integer() && target_type.is_integer()
        || source_type == target_type
            && matches!(
                target_type,
                DataType::Utf8 | DataType::Binary | DataType::FixedSizeBinary(_) | DataType::Date32
            )
            && source.table.columns[source.table_index].column_type
                == target.table.columns[target.table_index].column_type;
    if !has_comparable_types
        || source.scan.filters.is_empty()
        || target.table.distribution == Distribution::Replicated
        || target.scan.filters.iter().any(|filter| target.is_listed_by(filter))
    {
        return false;
    }
    let (key_count, target_rows) =
        (tables.estimate_scan(source.scan).row_count, tables.estimate_scan(target.scan));
    let [source_table, target_table] =
        [source, target].map(|column| tables.estimate_table(&column.table));
    let matched_row_count =
        target_rows.row_count * key_count / target_table.columns[target.table_index].distinct_count;
    let has_many_texts = |index: usize| {
        let column = &target_table.columns[index];
        target.table.columns[index].column_type.to_arrow().primitive_width().is_none()
            && column.distinct_count > MAX_FUSED_TEXT_COUNT
    };
    let is_read_by_fused_scan = target.table.primary_key == [target.table_index]
        && target_type.is_integer()
        && source_table.row_count >= MIN_FUSED_ROW_COUNT
        && !list_projection(target.scan).into_iter().any(has_many_texts);
    let partition_count = layout.partitions.len() as f64;
    key_count <= MAX_ESTIMATED_KEY_COUNT
        && !is_read_by_fused_scan
        && target_table.row_count / partition_count > thresholds.rows_per_thread
        && target_rows.row_count / partition_count > thresholds.rows_per_thread / MIN_REDUCTION
        && matched_row_count / partition_count <= thresholds.rows_per_thread / MIN_REDUCTION
        && matched_row_count * MIN_REDUCTION <= target_rows.row_count
        && (source_table.row_count * MIN_REDUCTION <= target_table.row_count
            || source.is_searched())
        && !has_volatile_expression(&LogicalPlan::TableScan(source.scan.clone()))
}

impl ScanColumn<'_> {
    fn get_type(&self) -> DataType {
        self.table.columns[self.table_index].column_type.to_arrow()
    }

    fn get_name(&self) -> &str {
        &self.table.columns[self.table_index].name
    }

    /// Returns whether `filter` lists the values of this column.
    fn is_listed_by(&self, filter: &Expr) -> bool {
        find_listed_column(filter).is_some_and(|column| column.name == self.get_name())
    }

    /// Returns whether a filter of the scan lists values, or bounds the first column of the primary key.
    fn is_searched(&self) -> bool {
        let key_name = &self.table.columns[self.table.primary_key[0]].name;
        self.scan.filters.iter().any(|filter| {
            find_listed_column(filter).is_some()
                || matches!(filter, Expr::BinaryExpr(BinaryExpr { left, right, .. })
                    if right.as_literal().is_some() && left.try_as_col().is_some_and(|column| column.name == *key_name))
        })
    }
}

/// Returns the column that `filter` compares with constants by `=` or `IN`.
fn find_listed_column(filter: &Expr) -> Option<&Column> {
    match filter {
        Expr::InList(list) if !list.negated => list.expr.try_as_col(),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            right.as_literal().and(left.try_as_col())
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            find_listed_column(left).filter(|&column| find_listed_column(right) == Some(column))
        }
        _ => None,
    }
}

/// Reads the keys of `source`, and returns the condition that `target` is among them, unless they are too many.
fn build_key_filter(
    source: &ScanColumn,
    target: &ScanColumn,
    environment: &PlanningEnvironment,
) -> Result<Option<Expr>> {
    let key = Expr::from(source.scan.projected_schema.qualified_field(source.output_index));
    let plan =
        LogicalPlanBuilder::new(LogicalPlan::TableScan(source.scan.clone())).project([key])?;
    let plan = plan.limit(0, Some(MAX_KEY_COUNT + 1))?.build()?;
    let batches = match environment.coordinator.run_plan(narrow_scans(plan)?).map_err(convert_error)
    {
        // The whole query may never evaluate the failing filter on that row.
        Err(error) if error.state.0.starts_with(DATA_EXCEPTION_CLASS) => return Ok(None),
        result => result.map_err(wrap_error)?,
    };
    let rows = batches.iter().flat_map(|batch| (0..batch.num_rows()).map(move |row| (batch, row)));
    let keys: Vec<_> =
        rows.map(|(batch, row)| ScalarValue::try_from_array(batch.column(0), row)).try_collect()?;
    if keys.len() > MAX_KEY_COUNT || keys.iter().any(|key| key.size() > MAX_KEY_SIZE) {
        return Ok(None);
    }
    // Neither NULL nor an integer outside the range of `target` has a match.
    let data_type = target.get_type();
    let keys = keys
        .into_iter()
        .filter(|key| !key.is_null())
        .filter_map(|key| key.cast_to(&data_type).ok());
    let mut keys = keys.unique().map(lit).collect_vec();
    if keys.is_empty() {
        // The filter may keep rows without a match, and one value lets the scan search for it.
        keys.push(lit(ScalarValue::new_default(&data_type)?));
    }
    let column = Column::new(Some(target.scan.table_name.clone()), target.get_name());
    Ok(Some(Expr::from(column).in_list(keys, false)))
}

/// Adds `filter` to the scan that the reversed `path` of input indices leads to.
fn add_scan_filter(plan: LogicalPlan, path: &[usize], filter: &Expr) -> Result<LogicalPlan> {
    match (plan, path.split_last()) {
        (LogicalPlan::TableScan(mut scan), _) => {
            scan.filters.insert(0, filter.clone());
            Ok(LogicalPlan::TableScan(scan))
        }
        (plan, Some((&input_index, path))) => {
            let mut indices = 0..;
            let result = plan.map_children(|input| match indices.next() == Some(input_index) {
                true => add_scan_filter(input, path, filter).map(Transformed::yes),
                false => Ok(Transformed::no(input)),
            });
            Ok(result?.data)
        }
        (plan, None) => Ok(plan),
    }
}
