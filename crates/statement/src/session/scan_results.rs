//! Derives from the plan of a query which rows of its tables it returns.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast;
use futures::{StreamExt, stream};
use rumordb_query::find_table_schema;
use rumordb_transaction::{Access, Exposure, ScannedKeys, SelectedValues};
use rumordb_types::{TableId, TableSchema};

use super::scan_columns::{
    ValuePath, find_source_column, list_other_row_sources, list_result_sources, list_union_branches,
};
use super::scan_conditions::ScanCondition;
use super::{BatchStream, Session};
use crate::plan::query::BoundQuery;
use crate::plan::{ModifyPlan, PlanKind, Returning};

/// Who receives the rows of the queries of a statement.
#[derive(Default)]
pub(super) enum ResultRecipient {
    /// The statement itself, which shows the client none of them.
    #[default]
    Server,
    Client,
    /// A write whose `RETURNING` clause may show the values that it reads. The scan of this statement also has its own rows.
    Returning(Option<Arc<ModifyPlan>>),
    /// An `INSERT` into this table whose `RETURNING` clause shows only the key, and so no value of its other rows.
    ReturningKeys(TableId),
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
            PlanKind::Insert(plan) if plan.returning.is_some() => {
                let schema = &plan.table.schema;
                let is_key = |column| schema.primary_key.contains(&column);
                match Returning::reads_only(plan.returning.as_ref(), is_key) {
                    true => Self::ReturningKeys(schema.id),
                    false => Self::Returning(None),
                }
            }
            PlanKind::Modify(plan) if plan.returning.is_some() => {
                Self::Returning(Some(plan.clone()))
            }
            _ => Self::Server,
        }
    }

    /// Returns `batches`, the result of a query with `accesses`, for this recipient.
    pub fn attach_scans(
        &mut self,
        batches: BatchStream,
        accesses: Vec<(usize, Access)>,
    ) -> BatchStream {
        let scans = accesses.into_iter().filter_map(|(_, access)| match access {
            Access::KeyedScan(keys) => Some(keys),
            _ => None,
        });
        match self {
            Self::Cursor(cursor_scans) => {
                *cursor_scans = scans.collect();
                batches
            }
            Self::Returning(_) | Self::ReturningKeys(_) => batches,
            Self::Server | Self::Client => scans.fold(batches, collect_scanned_keys),
        }
    }
}

impl Session {
    /// Returns what `query` shows the client of each of its stored tables, with the index of that table.
    pub(super) fn classify_accesses(&self, query: &BoundQuery) -> Vec<(usize, Access)> {
        let (state, plan, mut accesses) = (&self.node.session_state, &query.plan, Vec::new());
        for (index, table) in query.stored_tables.iter().enumerate() {
            let schema = &table.schema;
            let keys = match &self.snapshot.result_recipient {
                ResultRecipient::Server => None,
                ResultRecipient::ReturningKeys(target) if *target == schema.id => None,
                ResultRecipient::ReturningKeys(_) => {
                    match_returned_values(state, plan, schema, None)
                }
                ResultRecipient::Returning(modify) => {
                    let modify = modify.as_ref().filter(|found| found.table.schema.id == schema.id);
                    let clause = modify.and_then(|found| found.returning.as_ref());
                    match_returned_values(state, plan, schema, clause)
                }
                ResultRecipient::Client | ResultRecipient::Cursor(_) => {
                    let inputs = match_window_inputs(plan, schema);
                    accesses.extend(inputs.map(|keys| (index, Access::KeyedScan(keys))));
                    match_scanned_keys(state, plan, schema)
                }
            };
            let access =
                keys.map_or_else(|| Access::Aggregation(schema.clone()), Access::KeyedScan);
            accesses.push((index, access));
        }
        accesses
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

/// Returns an empty set for the rows that `plan` returns of the table of `schema`, unless it only counts them.
fn match_scanned_keys(
    state: &Arc<SessionState>,
    plan: &LogicalPlan,
    schema: &Arc<TableSchema>,
) -> Option<Arc<ScannedKeys>> {
    let scan_count = count_scans(plan, schema.id, |_| false);
    let has_rows = scan_count == 0 || count_scans(plan, schema.id, is_aggregation) > 0;
    let sources = list_result_sources(plan, schema, scan_count == 1);
    if !has_rows && sources.is_empty() {
        return None;
    }
    if scan_count > 1
        && !sources.iter().any(|(_, path)| path.has_each_row)
        && let Some((columns, condition)) = match_union(state, plan, schema)
    {
        let possible = sources.iter().map(|&(column, _)| (column, Exposure::Possible));
        let certain = columns.into_iter().map(|column| (column, Exposure::Certain));
        let values = SelectedValues::new(schema.clone(), Exposure::Row, possible.chain(certain));
        return Some(ScannedKeys::new(values, Vec::new(), Some(Box::new(condition)), false));
    }
    let find_column = |index| {
        let (table, column) = find_source_column(plan, index).filter(|_| scan_count == 1)?;
        (table == schema.id).then_some((column, index))
    };
    let copies: BTreeMap<_, _> =
        (0..plan.schema().fields().len()).filter_map(find_column).collect();
    let has_key = schema.primary_key.iter().all(|key| copies.contains_key(key));
    let may_omit_others = !sources.iter().any(|(_, path)| path.has_each_row);
    // Without its key, a row counts as returned if a row of the result has equal copies of its values.
    let classify_column = |&(column, path): &(usize, ValuePath)| {
        let is_certain = path.has_each_row
            || (has_key && path.is_direct)
            || (may_omit_others && copies.contains_key(&column));
        (column, if is_certain { Exposure::Certain } else { Exposure::Possible })
    };
    let default_exposure = match (scan_count, has_rows || has_key) {
        (0, _) => Exposure::Possible,
        (_, true) => Exposure::Row,
        (_, false) => Exposure::None,
    };
    let values =
        SelectedValues::new(schema.clone(), default_exposure, sources.iter().map(classify_column));
    let columns = match has_key {
        true => schema.primary_key.iter().map(|key| (*key, copies[key])).collect(),
        false if may_omit_rows(plan) => copies.into_iter().collect(),
        false => Vec::new(),
    };
    let condition = (scan_count == 1).then(|| ScanCondition::match_plan(state, plan, schema.id));
    let condition = condition.flatten().map(|found| Box::new(found) as _);
    Some(ScannedKeys::new(values, columns, condition, may_omit_others))
}

/// Returns the values of the table of `schema` that window functions can pass from the rows which `plan` omits
/// to those of its result.
fn match_window_inputs(plan: &LogicalPlan, schema: &Arc<TableSchema>) -> Option<Arc<ScannedKeys>> {
    if !may_omit_window_rows(plan) {
        return None;
    }
    let mut sources = list_result_sources(plan, schema, false);
    sources.retain(|(_, path)| path.is_windowed);
    sources.first()?;
    let columns = sources.into_iter().map(|(column, _)| (column, Exposure::Possible));
    let values = SelectedValues::new(schema.clone(), Exposure::None, columns);
    Some(ScannedKeys::new(values, Vec::new(), None, true))
}

/// Returns the values of the table of `schema` that `plan` passes to a write, whose result may show any of them.
/// If that write modifies the table, it has `clause`, and one scan finds its own rows.
fn match_returned_values(
    state: &Arc<SessionState>,
    plan: &LogicalPlan,
    schema: &Arc<TableSchema>,
    clause: Option<&Returning>,
) -> Option<Arc<ScannedKeys>> {
    let is_scanned_once = count_scans(plan, schema.id, |_| false) == 1;
    let sources = match clause {
        None => list_result_sources(plan, schema, false),
        Some(_) if is_scanned_once => return None,
        Some(clause) => {
            let mut sources = list_other_row_sources(plan, schema);
            sources.retain(|(column, _)| {
                clause.may_return_column(*column) && !schema.primary_key.contains(column)
            });
            sources
        }
    };
    sources.first()?;
    let values =
        SelectedValues::from_write(schema.clone(), sources.into_iter().map(|(column, _)| column));
    let condition = is_scanned_once.then(|| ScanCondition::match_plan(state, plan, schema.id));
    Some(ScannedKeys::new(
        values,
        Vec::new(),
        condition.flatten().map(|found| Box::new(found) as _),
        true,
    ))
}

/// Returns a condition, and the columns that `plan` returns of exactly the rows which satisfy it, if `plan` is a
/// union whose inputs scan the table of `schema` at most once.
fn match_union(
    state: &Arc<SessionState>,
    plan: &LogicalPlan,
    schema: &TableSchema,
) -> Option<(Vec<usize>, ScanCondition)> {
    let (mut columns, mut condition) = (Vec::from_iter(0..schema.columns.len()), None);
    let branches = list_union_branches(plan).into_iter();
    let branches = branches.map(|branch| (branch, count_scans(branch, schema.id, |_| false)));
    let branches = Vec::from_iter(branches.filter(|&(_, scan_count)| scan_count > 0));
    // The scans of a subquery in a projection above the union belong to no input.
    if branches.len() != count_scans(plan, schema.id, |_| false) {
        return None;
    }
    for (branch, _) in branches {
        // The rows of the other inputs conceal that a cross join has returned none.
        if branch.exists(|node| Ok(matches!(node, LogicalPlan::Join(_)))).ok()? {
            return None;
        }
        let sources = list_result_sources(branch, schema, true);
        columns.retain(|&column| {
            sources.iter().any(|found| found.0 == column && found.1.has_each_row)
        });
        let next = ScanCondition::match_plan(state, branch, schema.id)?;
        condition = Some(match condition {
            Some(earlier) => next.build_disjunction(earlier)?,
            None => next,
        });
    }
    (!columns.is_empty()).then_some((columns, condition?))
}

fn may_omit_rows(plan: &LogicalPlan) -> bool {
    plan.exists(|node| Ok(is_selective(node))).unwrap_or(false)
}

/// Returns whether `plan` can omit rows of the output of a window function.
fn may_omit_window_rows(plan: &LogicalPlan) -> bool {
    let is_window = |node: &LogicalPlan| Ok(matches!(node, LogicalPlan::Window(_)));
    plan.exists(|node| Ok(is_selective(node) && node.exists(is_window)?)).unwrap_or(true)
}

fn is_selective(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Join(_) | LogicalPlan::Limit(_))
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
