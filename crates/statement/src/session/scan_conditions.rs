//! The conditions of a scan that depend only on one row of its table.

use std::sync::{Arc, OnceLock};

use arrow::array::AsArray;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::execution::SessionState;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, LogicalPlan, Operator};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::physical_expr::PhysicalExpr;
use itertools::Itertools;
use rumordb_sql::ResultColumn;
use rumordb_transaction::RowCondition;
use rumordb_types::{TableId, TableSchema};

use super::scan_columns::find_source_column;
use crate::values::{Row, build_projected_batch};

/// The size of the conjuncts that a session keeps of one scan. Further ones exclude no row.
const MAX_CONDITION_BYTE_COUNT: usize = 32 << 10;

/// A condition that each row in the result of a scan has satisfied.
pub(super) struct ScanCondition {
    /// Names each column by its index in the table.
    predicate: Expr,
    byte_count: usize,
    state: Arc<SessionState>,
    compiled_predicate: OnceLock<Option<Arc<dyn PhysicalExpr>>>,
}

impl ScanCondition {
    /// Returns the conjuncts of `plan` that depend only on a row of `table`, which it scans once.
    pub fn match_plan(
        state: &Arc<SessionState>,
        plan: &LogicalPlan,
        table: TableId,
    ) -> Option<Self> {
        let (mut conjuncts, mut free_byte_count) = (Vec::new(), MAX_CONDITION_BYTE_COUNT);
        let _ = plan.apply_with_subqueries(|node| {
            if let LogicalPlan::Filter(filter) = node {
                for conjunct in split_conjunction(&filter.predicate) {
                    if let Some(byte_count) = measure_row_expression(conjunct, free_byte_count)
                        && let Some(conjunct) = resolve_columns(conjunct, &filter.input, table)
                    {
                        free_byte_count -= byte_count;
                        conjuncts.push(conjunct);
                    }
                }
            }
            Ok(TreeNodeRecursion::Continue)
        });
        Some(Self {
            predicate: conjunction(conjuncts)?,
            byte_count: MAX_CONDITION_BYTE_COUNT - free_byte_count,
            state: state.clone(),
            compiled_predicate: OnceLock::new(),
        })
    }

    /// Returns the condition that holds if `self` or `other` does, unless that is too large.
    pub fn build_disjunction(self, other: Self) -> Option<Self> {
        let byte_count = self.byte_count + other.byte_count;
        let predicate = self.predicate.or(other.predicate);
        (byte_count <= MAX_CONDITION_BYTE_COUNT).then_some(Self { predicate, byte_count, ..self })
    }
}

impl RowCondition for ScanCondition {
    fn measure_size(&self) -> usize {
        self.byte_count * (1 + usize::from(self.compiled_predicate.get().is_some()))
    }

    fn has_single_key(&self, schema: &TableSchema) -> bool {
        let conjuncts = split_conjunction(&self.predicate);
        let has_equality = |&index: &usize| {
            conjuncts.iter().any(|conjunct| is_constant_equality(conjunct, &index.to_string()))
        };
        schema.primary_key.iter().all(has_equality)
    }

    fn evaluate_rows(&self, schema: &TableSchema, rows: &[Row]) -> Option<Vec<bool>> {
        let names = self.predicate.column_refs().into_iter().map(|column| &column.name);
        let indices: Vec<usize> = names.sorted().map(|name| name.parse()).try_collect().ok()?;
        let describe_column = |&index: &usize| {
            ResultColumn::new(index.to_string(), schema.columns[index].column_type)
        };
        let columns = indices.iter().map(describe_column).collect_vec();
        let batch = build_projected_batch(&columns, indices, rows).ok()?;
        let predicate = self.compiled_predicate.get_or_init(|| {
            let schema = Arc::new(DFSchema::try_from(batch.schema()).ok()?);
            let simplifier =
                ExprSimplifier::new(SimplifyContext::builder().with_schema(schema.clone()).build());
            let predicate = simplifier.coerce(self.predicate.clone(), &schema).ok()?;
            self.state.create_physical_expr(simplifier.simplify(predicate).ok()?, &schema).ok()
        });
        let values = predicate.as_ref()?.evaluate(&batch).ok()?.into_array(rows.len()).ok()?;
        Some(values.as_boolean_opt()?.iter().map(|value| value == Some(true)).collect())
    }
}

/// Returns whether `conjunct` equates the column `name` with an expression without columns.
fn is_constant_equality(conjunct: &Expr, name: &str) -> bool {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = conjunct else {
        return false;
    };
    [(left, right), (right, left)].into_iter().any(|(operand, constant)| {
        operand.try_as_col().is_some_and(|column| column.name == name)
            && !constant.any_column_refs()
    })
}

/// Returns whether a [`ScanCondition`] of `table` has the whole predicate of `filter`.
pub(super) fn has_only_row_conditions(filter: &Filter, table: TableId) -> bool {
    let is_resolved = |conjunct| resolve_columns(conjunct, &filter.input, table).is_some();
    let mut byte_count = measure_row_expression(&filter.predicate, MAX_CONDITION_BYTE_COUNT);
    // The filters below share `MAX_CONDITION_BYTE_COUNT` with this one.
    let _ = filter.input.apply_with_subqueries(|node| {
        if let LogicalPlan::Filter(lower) = node
            && resolve_columns(&lower.predicate, &lower.input, table).is_some()
        {
            byte_count = byte_count.and_then(|sum| {
                Some(
                    sum + measure_row_expression(&lower.predicate, MAX_CONDITION_BYTE_COUNT - sum)?,
                )
            });
        }
        Ok(TreeNodeRecursion::Continue)
    });
    byte_count.is_some() && split_conjunction(&filter.predicate).into_iter().all(is_resolved)
}

/// Returns the size of `expression`, unless that exceeds `max_byte_count` or it reads more than one row.
fn measure_row_expression(expression: &Expr, max_byte_count: usize) -> Option<usize> {
    let mut byte_count = 0;
    let is_rejected = expression.exists(|part| {
        byte_count += size_of::<Expr>();
        if let Expr::Literal(value, _) = part {
            byte_count += value.size();
        }
        Ok(byte_count > max_byte_count
            || part.is_volatile_node()
            || matches!(
                part,
                Expr::Exists(_)
                    | Expr::InSubquery(_)
                    | Expr::OuterReferenceColumn(..)
                    | Expr::ScalarSubquery(_)
                    | Expr::SetComparison(_)
            ))
    });
    (!is_rejected.ok()?).then_some(byte_count)
}

/// Returns `expression` with the indices in `table` of its columns, if it has some and `input` takes all from there.
fn resolve_columns(expression: &Expr, input: &LogicalPlan, table: TableId) -> Option<Expr> {
    let find_index = |column: &Column| {
        let source = find_source_column(input, input.schema().maybe_index_of_column(column)?)?;
        (source.0 == table).then_some(source.1)
    };
    let mut is_resolved = true;
    let resolved = expression.clone().transform_up(|part| {
        let Some(index) = part.try_as_col().map(find_index) else {
            return Ok(Transformed::no(part));
        };
        is_resolved &= index.is_some();
        Ok(Transformed::yes(Column::from_name(index.unwrap_or(0).to_string()).into()))
    });
    let resolved = resolved.ok()?;
    (is_resolved && resolved.transformed).then_some(resolved.data)
}
