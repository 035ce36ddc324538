//! Derives from the plan of a query which stored columns its result can show.

use std::collections::HashSet;

use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Distinct, Expr, Filter, LogicalPlan, lit};
use rumordb_query::find_table_schema;
use rumordb_sql::is_fence;
use rumordb_types::{TableId, TableSchema};

use super::scan_conditions::has_only_row_conditions;

/// A column of a plan.
type PlanColumn<'a> = (&'a LogicalPlan, usize);

/// How the values of a column reach the result.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct ValuePath {
    /// Whether each row of the result has the value of one row, and no aggregate.
    pub is_direct: bool,
    /// Whether the result certainly has the value of each row. If the table is scanned once, it may lack the
    /// rows that fail its [`ScanCondition`](super::scan_conditions::ScanCondition).
    pub has_each_row: bool,
    /// Whether the result has the values unchanged, so that it shows if a join has no rows.
    is_unchanged: bool,
    /// Whether a window function can pass a value to the result row of another row.
    pub is_windowed: bool,
}

impl ValuePath {
    const INDIRECT: Self =
        Self { is_direct: false, has_each_row: false, is_unchanged: false, is_windowed: false };
}

/// Returns the indices of the columns of `table` from which `plan` computes its result, some repeatedly.
pub(super) fn list_result_sources(
    plan: &LogicalPlan,
    table: &TableSchema,
    is_scanned_once: bool,
) -> Vec<(usize, ValuePath)> {
    list_scan_sources(plan, table, is_scanned_once, None)
}

/// Does the same, but omits the scan that supplies the first column. In the query of an `UPDATE` or a `DELETE`,
/// that scan finds the rows to write.
pub(super) fn list_other_row_sources(
    plan: &LogicalPlan,
    table: &TableSchema,
) -> Vec<(usize, ValuePath)> {
    let first_column =
        list_columns(plan).next().and_then(|(plan, index)| find_scan_column(plan, index));
    list_scan_sources(plan, table, false, first_column.map(|(scan, _)| scan))
}

fn list_scan_sources(
    plan: &LogicalPlan,
    table: &TableSchema,
    is_scanned_once: bool,
    omitted_scan: Option<&LogicalPlan>,
) -> Vec<(usize, ValuePath)> {
    let path = ValuePath {
        is_direct: true,
        has_each_row: true,
        is_unchanged: is_scanned_once,
        is_windowed: false,
    };
    let mut pending = Vec::from_iter(list_columns(plan).map(|column| (column, path)));
    let (mut visited, mut sources) = (HashSet::new(), Vec::new());
    while let Some(((plan, index), mut path)) = pending.pop() {
        if !visited.insert((std::ptr::from_ref(plan), index, path)) {
            continue;
        }
        let expression = match plan {
            _ if omitted_scan.is_some_and(|scan| std::ptr::eq(scan, plan)) => continue,
            LogicalPlan::TableScan(_) => {
                let source = find_source_column(plan, index).filter(|found| found.0 == table.id);
                sources.extend(source.map(|(_, column)| (column, path)));
                continue;
            }
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                path.is_unchanged &= plan.inputs().len() == 1;
                pending.extend(plan.inputs().into_iter().map(|input| ((input, index), path)));
                continue;
            }
            LogicalPlan::Projection(projection) => projection.expr.get(index),
            LogicalPlan::Aggregate(_) => find_group_key(plan, index),
            _ => None,
        };
        if let Some(expression) = expression {
            path.is_unchanged &= find_source_column(plan, index).is_some();
            add_operands(plan, expression, path, &mut pending);
        } else if let Some(source) = find_unchanged_column(plan, index) {
            path.has_each_row &= keeps_rows(plan, table, is_scanned_once, path.is_unchanged);
            pending.push((source, path));
        } else {
            let expressions = match plan {
                LogicalPlan::Aggregate(node) => Some([&node.group_expr[..], &node.aggr_expr[..]]),
                LogicalPlan::Window(node) => Some([&node.window_expr[..], &[]]),
                LogicalPlan::Values(node) => {
                    let values = node.values.iter().map(|row| &row[index]);
                    values.for_each(|value| {
                        add_operands(plan, value, ValuePath::INDIRECT, &mut pending)
                    });
                    continue;
                }
                _ => None,
            };
            let is_windowed = path.is_windowed || matches!(plan, LogicalPlan::Window(_));
            let path = ValuePath { is_windowed, ..ValuePath::INDIRECT };
            match expressions {
                Some(lists) => lists.into_iter().flatten().for_each(|expression| {
                    add_operands(plan, expression, path, &mut pending);
                }),
                None => {
                    let columns = plan.inputs().into_iter().flat_map(list_columns);
                    pending.extend(columns.map(|column| (column, path)));
                }
            }
        }
    }
    sources
}

/// Returns the inputs of the unions at the root of `plan`, or else `plan`. The result has all their rows and columns.
pub(super) fn list_union_branches(plan: &LogicalPlan) -> Vec<&LogicalPlan> {
    let (mut pending, mut branches) = (vec![plan], Vec::new());
    while let Some(plan) = pending.pop() {
        let keeps_values = match plan {
            LogicalPlan::Projection(projection) => {
                let find_index = |item| find_input_column(plan, remove_aliases(item).try_as_col()?);
                let sources = projection.expr.iter().filter_map(find_index);
                let indices: HashSet<_> = sources.map(|(_, index)| index).collect();
                indices.len() == projection.input.schema().fields().len()
            }
            LogicalPlan::Sort(sort) => sort.fetch.is_none(),
            _ => matches!(
                plan,
                LogicalPlan::Distinct(Distinct::All(_))
                    | LogicalPlan::SubqueryAlias(_)
                    | LogicalPlan::Union(_)
            ),
        };
        match keeps_values {
            true => pending.extend(plan.inputs()),
            false => branches.push(plan),
        }
    }
    branches
}

/// Adds the columns from which `plan` computes `expression` to `pending`.
fn add_operands<'a>(
    plan: &'a LogicalPlan,
    expression: &'a Expr,
    path: ValuePath,
    pending: &mut Vec<(PlanColumn<'a>, ValuePath)>,
) {
    let has_one_row =
        matches!(plan.inputs()[..], [LogicalPlan::EmptyRelation(input)] if input.produce_one_row);
    let _ = expression.apply(|part| {
        match part {
            Expr::Column(column) => {
                pending.extend(find_input_column(plan, column).map(|source| (source, path)));
            }
            Expr::ScalarSubquery(query) => {
                let path = ValuePath { has_each_row: path.has_each_row && has_one_row, ..path };
                pending.push(((&query.subquery, 0), path));
                let outer_columns =
                    query.outer_ref_columns.iter().filter_map(|outer| match outer {
                        Expr::OuterReferenceColumn(_, column) => find_input_column(plan, column),
                        _ => None,
                    });
                pending.extend(outer_columns.map(|source| (source, ValuePath::INDIRECT)));
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    });
}

/// Returns whether `plan` keeps a row for each row of `table` in its input.
fn keeps_rows(
    plan: &LogicalPlan,
    table: &TableSchema,
    is_scanned_once: bool,
    is_unchanged: bool,
) -> bool {
    match plan {
        LogicalPlan::Filter(filter) => {
            is_scanned_once
                && (has_only_row_conditions(filter, table.id) || is_distinct_on_key(filter, table))
        }
        LogicalPlan::Join(join) => is_unchanged && join.on.is_empty() && join.filter.is_none(),
        LogicalPlan::Sort(sort) => sort.fetch.is_none(),
        LogicalPlan::Limit(_) => is_fence(plan),
        _ => matches!(plan, LogicalPlan::Distinct(Distinct::All(_)) | LogicalPlan::Window(_)),
    }
}

/// Returns whether `filter` keeps the first row of each group, and its keys include the primary key of `table`.
fn is_distinct_on_key(filter: &Filter, table: &TableSchema) -> bool {
    let LogicalPlan::Window(window) = &*filter.input else { return false };
    let [number] = &window.window_expr[..] else { return false };
    let Expr::WindowFunction(call) = remove_aliases(number) else { return false };
    let find_source = |key: &Expr| {
        let (input, index) = find_input_column(&filter.input, key.try_as_col()?)?;
        find_source_column(input, index)
    };
    let keys = Vec::from_iter(call.params.partition_by.iter().filter_map(find_source));
    call.fun.name() == "row_number"
        && filter.predicate == Expr::Column(number.qualified_name().1.into()).eq(lit(1u64))
        && table.primary_key.iter().all(|&column| keys.contains(&(table.id, column)))
}

/// Returns the stored table and column whose values column `index` of `plan` has.
pub(super) fn find_source_column(plan: &LogicalPlan, index: usize) -> Option<(TableId, usize)> {
    let (LogicalPlan::TableScan(scan), index) = find_scan_column(plan, index)? else { return None };
    let column = scan.projection.as_ref().map_or(index, |columns| columns[index]);
    Some((find_table_schema(scan)?.id, column))
}

/// Returns the column of a scan whose values column `index` of `plan` has.
fn find_scan_column(mut plan: &LogicalPlan, mut index: usize) -> Option<PlanColumn<'_>> {
    loop {
        let expression = match plan {
            LogicalPlan::TableScan(_) => return Some((plan, index)),
            LogicalPlan::SubqueryAlias(alias) => {
                plan = &alias.input;
                continue;
            }
            LogicalPlan::Projection(projection) => Some(&projection.expr[index]),
            LogicalPlan::Aggregate(_) => Some(find_group_key(plan, index)?),
            _ => None,
        };
        (plan, index) = match expression {
            Some(expression) => find_input_column(plan, remove_aliases(expression).try_as_col()?)?,
            None => find_unchanged_column(plan, index)?,
        };
    }
}

/// Returns the expression of column `index` of an aggregation, if that is a key of each of its groups.
fn find_group_key(plan: &LogicalPlan, index: usize) -> Option<&Expr> {
    let LogicalPlan::Aggregate(aggregate) = plan else { return None };
    let has_sets = aggregate.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_)));
    aggregate.group_expr.get(index).filter(|_| !has_sets)
}

/// Returns the column of an input that `plan` passes on as its column `index`.
fn find_unchanged_column(plan: &LogicalPlan, index: usize) -> Option<PlanColumn<'_>> {
    match plan {
        LogicalPlan::Distinct(Distinct::All(_))
        | LogicalPlan::Filter(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Window(_) => {
            find_input_column(plan, &plan.schema().qualified_field(index).into())
        }
        _ => None,
    }
}

/// Returns the input of `plan` that has `column`, and its index there.
fn find_input_column<'a>(plan: &'a LogicalPlan, column: &Column) -> Option<PlanColumn<'a>> {
    let mut inputs = plan.inputs().into_iter();
    inputs.find_map(|input| Some((input, input.schema().maybe_index_of_column(column)?)))
}

fn list_columns(plan: &LogicalPlan) -> impl Iterator<Item = PlanColumn<'_>> {
    (0..plan.schema().fields().len()).map(move |index| (plan, index))
}

fn remove_aliases(mut expression: &Expr) -> &Expr {
    while let Expr::Alias(alias) = expression {
        expression = &alias.expr;
    }
    expression
}
