//! Derives from the plan of a query which rows of its tables it returns.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast;
use futures::{StreamExt, stream};
use rumordb_catalog::CatalogTable;
use rumordb_query::find_table_schema;
use rumordb_transaction::{Access, ScannedKeys};
use rumordb_types::{TableId, TableSchema};

use super::scan_conditions::{ScanCondition, has_only_row_conditions};
use super::{BatchStream, Session};
use crate::plan::PlanKind;
use crate::plan::query::BoundQuery;

/// Who receives the rows of the queries of a statement.
#[derive(Default)]
pub(super) enum ResultRecipient {
    /// The statement itself, which shows the client none of them.
    #[default]
    Server,
    Client,
    /// A cursor, which adds the rows to these scans when the client fetches them.
    Cursor(Vec<Arc<ScannedKeys>>),
}

impl ResultRecipient {
    pub fn classify_statement(plan: &PlanKind) -> Self {
        match plan {
            PlanKind::Query(query, _) | PlanKind::CopyOut(query, _)
                if matches!(**query, ast::Statement::Query(_)) =>
            {
                Self::Client
            }
            PlanKind::DeclareCursor(..) => Self::Cursor(Vec::new()),
            _ => Self::Server,
        }
    }

    /// Returns `batches`, the result of a query with `accesses`, for this recipient.
    pub fn attach_scans(&mut self, batches: BatchStream, accesses: Vec<Access>) -> BatchStream {
        let scans = accesses.into_iter().filter_map(|access| match access {
            Access::KeyedScan(keys) => Some(keys),
            _ => None,
        });
        match self {
            Self::Cursor(cursor_scans) => {
                *cursor_scans = scans.collect();
                batches
            }
            Self::Server | Self::Client => scans.fold(batches, collect_scanned_keys),
        }
    }
}

impl Session {
    /// Returns what `query` shows the client of each of its stored tables.
    pub(super) fn classify_accesses(&self, query: &BoundQuery) -> Vec<Access> {
        let classify_table = |table: &Arc<CatalogTable>| {
            if matches!(self.snapshot.result_recipient, ResultRecipient::Server) {
                return Access::Aggregation;
            }
            let (plan, schema) = (&query.plan, &table.schema);
            match count_scans(plan, schema.id, |_| false) {
                1.. if count_scans(plan, schema.id, is_aggregation) == 0 => Access::Aggregation,
                scan_count => {
                    let state = &self.node.session_state;
                    Access::KeyedScan(match_scanned_keys(state, plan, schema, scan_count == 1))
                }
            }
        };
        query.stored_tables.iter().map(classify_table).collect()
    }
}

/// Returns `batches`, which add their rows to `keys` as they are read, and then record their end.
pub(super) fn collect_scanned_keys(
    mut batches: BatchStream,
    keys: Arc<ScannedKeys>,
) -> BatchStream {
    let poll_batch = move |context: &mut std::task::Context| {
        let item = std::task::ready!(batches.poll_next_unpin(context));
        match &item {
            Some(Ok(batch)) => keys.add_batch(batch),
            end => keys.record_end(end.is_none()),
        }
        item.into()
    };
    stream::poll_fn(poll_batch).boxed()
}

fn is_aggregation(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Aggregate(aggregate) if !aggregate.aggr_expr.is_empty())
}

/// Returns an empty set for the rows that `plan` returns of the table of `schema`.
fn match_scanned_keys(
    state: &Arc<SessionState>,
    plan: &LogicalPlan,
    schema: &Arc<TableSchema>,
    is_scanned_once: bool,
) -> Arc<ScannedKeys> {
    let may_omit_others = !returns_each_row(plan, schema.id, is_scanned_once);
    if !is_scanned_once {
        return ScannedKeys::new(schema.clone(), Vec::new(), None, may_omit_others);
    }
    let find_column = |index| {
        let (table, column) = find_source_column(plan, index)?;
        (table == schema.id).then_some((column, index))
    };
    let sources: BTreeMap<_, _> =
        (0..plan.schema().fields().len()).filter_map(find_column).collect();
    let columns = match schema.primary_key.iter().all(|key| sources.contains_key(key)) {
        true => schema.primary_key.iter().map(|key| (*key, sources[key])).collect(),
        false if may_omit_rows(plan) => sources.into_iter().collect(),
        false => Vec::new(),
    };
    let condition = ScanCondition::match_plan(state, plan, schema.id);
    ScannedKeys::new(
        schema.clone(),
        columns,
        condition.map(|found| Box::new(found) as _),
        may_omit_others,
    )
}

/// Returns whether a column of `plan` certainly has a value of each row of `table`. With `is_scanned_once`, it
/// may lack the rows that fail its [`ScanCondition`].
fn returns_each_row(plan: &LogicalPlan, table: TableId, is_scanned_once: bool) -> bool {
    // The flag tells whether the result has the values unchanged, so that it shows if a join has no rows.
    let indices = 0..plan.schema().fields().len();
    let mut columns = Vec::from_iter(indices.map(|index| ((plan, index), is_scanned_once)));
    let mut visited = HashSet::new();
    while let Some(((plan, index), is_unchanged)) = columns.pop() {
        if !visited.insert((std::ptr::from_ref(plan), index, is_unchanged)) {
            continue;
        }
        let keeps_rows = match plan {
            LogicalPlan::TableScan(scan) => {
                if find_table_schema(scan).is_some_and(|schema| schema.id == table) {
                    return true;
                }
                continue;
            }
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                let is_unchanged = is_unchanged && plan.inputs().len() == 1;
                columns
                    .extend(plan.inputs().into_iter().map(|input| ((input, index), is_unchanged)));
                continue;
            }
            LogicalPlan::Projection(projection) => {
                let is_unchanged = is_unchanged && find_source_column(plan, index).is_some();
                let has_one_row = matches!(&*projection.input, LogicalPlan::EmptyRelation(input) if input.produce_one_row);
                let _ = projection.expr[index].apply(|part| {
                    let source = match part {
                        Expr::Column(column) => find_input_column(plan, column),
                        Expr::ScalarSubquery(query) if has_one_row => Some((&*query.subquery, 0)),
                        _ => None,
                    };
                    columns.extend(source.map(|source| (source, is_unchanged)));
                    Ok(TreeNodeRecursion::Continue)
                });
                continue;
            }
            LogicalPlan::Filter(filter) => {
                is_scanned_once && has_only_row_conditions(filter, table)
            }
            LogicalPlan::Join(join) => is_unchanged && join.on.is_empty() && join.filter.is_none(),
            LogicalPlan::Sort(sort) => sort.fetch.is_none(),
            _ => matches!(plan, LogicalPlan::Distinct(Distinct::All(_)) | LogicalPlan::Window(_)),
        };
        if keeps_rows {
            let source = find_input_column(plan, &plan.schema().qualified_field(index).into());
            columns.extend(source.map(|source| (source, is_unchanged)));
        }
    }
    false
}

fn may_omit_rows(plan: &LogicalPlan) -> bool {
    let is_selective = |node: &LogicalPlan| {
        Ok(matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_) | LogicalPlan::Limit(_)))
    };
    plan.exists(is_selective).unwrap_or(false)
}

/// Returns the stored table and column whose values column `index` of `plan` has.
pub(super) fn find_source_column(
    mut plan: &LogicalPlan,
    mut index: usize,
) -> Option<(TableId, usize)> {
    loop {
        (plan, index) = match plan {
            LogicalPlan::TableScan(scan) => {
                let column = scan.projection.as_ref().map_or(index, |columns| columns[index]);
                return Some((find_table_schema(scan)?.id, column));
            }
            LogicalPlan::SubqueryAlias(alias) => (&*alias.input, index),
            LogicalPlan::Projection(projection) => {
                let mut expression = &projection.expr[index];
                while let Expr::Alias(alias) = expression {
                    expression = &alias.expr;
                }
                find_input_column(plan, expression.try_as_col()?)?
            }
            LogicalPlan::Distinct(Distinct::All(_))
            | LogicalPlan::Filter(_)
            | LogicalPlan::Join(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Window(_) => {
                find_input_column(plan, &plan.schema().qualified_field(index).into())?
            }
            _ => return None,
        };
    }
}

/// Returns the input of `plan` that has `column`, and its index there.
fn find_input_column<'a>(
    plan: &'a LogicalPlan,
    column: &Column,
) -> Option<(&'a LogicalPlan, usize)> {
    let mut inputs = plan.inputs().into_iter();
    inputs.find_map(|input| Some((input, input.schema().maybe_index_of_column(column)?)))
}

/// Returns the number of the scans of `table` in `plan` that are not below a node that `is_skipped`.
fn count_scans(
    plan: &LogicalPlan,
    table: TableId,
    is_skipped: impl Fn(&LogicalPlan) -> bool,
) -> usize {
    let mut scan_count = 0;
    let _ = plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node
            && find_table_schema(scan).is_some_and(|schema| schema.id == table)
        {
            scan_count += 1;
        }
        Ok(if is_skipped(node) { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    });
    scan_count
}
