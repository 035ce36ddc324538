//! A dimension that is an aggregate or a window over a table, with the join key among its grouping keys.
//!
//! An example is the latest price of each item. All rows of a join key are repartitioned to one owner,
//! so each owner computes its part of the dimension alone, with DataFusion's operators.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array, UInt64Array, new_empty_array};
use arrow::compute::{SortColumn, SortOptions, concat_batches, lexsort, partition, take_arrays};
use arrow::row::{RowConverter, SortField};
use datafusion::common::{DFSchema, Result};
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::expr::WindowFunctionParams;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use datafusion::physical_plan::collect;
use itertools::Itertools;
use rumordb_execution::evaluate_expression;
use serde::{Deserialize, Serialize};

use crate::inline_rows::InlineRows;
use crate::scan::plan_expression;
use crate::specification::{Dimension, Expression};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct GroupedRows {
    /// The repartitioned rows whose outputs the first operator reads.
    pub input: Dimension,
    pub operators: Vec<Operator>,
    /// The indices of the join key among the columns of the last operator.
    pub key_columns: Vec<usize>,
    /// Has the columns of the last operator.
    pub empty_result: InlineRows,
    pub has_duplicate_keys: bool,
    /// Whether the result can depend on the order of the input, as `lag` does for ties. All
    /// replicas must compute the same dimension, so they then sort the input by all its columns.
    pub is_order_sensitive: bool,
}

/// Expressions name the columns of the previous operator by [`format_column_name`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Operator {
    Projection(Vec<Expression>),
    Filter(Expression),
    Aggregate { keys: Vec<Expression>, calls: Vec<Expression> },
    Window(Vec<Expression>),
}

impl Operator {
    /// Returns the window if this operator computes only `row_number`.
    pub fn match_row_number(&self) -> Option<&WindowFunctionParams> {
        let Self::Window(calls) = self else { return None };
        let [Expression(Expr::WindowFunction(call))] = &calls[..] else { return None };
        (call.fun.name() == "row_number").then_some(&call.params)
    }
}

pub(crate) fn format_column_name(index: usize) -> String {
    format!("column{index}")
}

impl GroupedRows {
    /// Returns the plan over no rows, which has the types of the result.
    pub fn build_empty_plan(&self) -> Result<LogicalPlan> {
        build_plan(
            self.input.list_output_types()?.iter().map(new_empty_array).collect(),
            &self.operators,
        )
    }

    /// Applies the operators to `columns`, the outputs of the input.
    pub async fn compute_rows(
        &self,
        mut columns: Vec<ArrayRef>,
        context: Arc<TaskContext>,
    ) -> Result<RecordBatch> {
        if self.is_order_sensitive {
            let keys = columns.into_iter().map(|values| SortColumn { values, options: None });
            columns = lexsort(&Vec::from_iter(keys), None)?;
        }
        let mut session = rumordb_sql::build_session_state();
        session.config_mut().options_mut().execution.target_partitions = 1;
        let mut batch = name_columns(columns)?;
        for operators in self.operators.split_inclusive(|last| last.match_row_number().is_some()) {
            let window = operators.last().and_then(Operator::match_row_number);
            let operators = &operators[..operators.len() - usize::from(window.is_some())];
            let plan = build_plan(batch.columns().to_vec(), operators)?;
            let plan = session.query_planner().create_physical_plan(&plan, &session).await?;
            batch = concat_batches(&plan.schema(), &collect(plan, Arc::clone(&context)).await?)?;
            if let Some(window) = window {
                batch = number_rows(&batch, window)?;
            }
        }
        Ok(batch)
    }
}

fn name_columns(columns: Vec<ArrayRef>) -> Result<RecordBatch> {
    let columns = columns.into_iter().enumerate();
    let columns = columns.map(|(index, array)| (format_column_name(index), array, true));
    Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
}

/// Appends `row_number` over `window` to `batch`, and orders ties by all columns. DataFusion's operator
/// takes microseconds for each window partition, of which a dimension has one for each key.
fn number_rows(batch: &RecordBatch, window: &WindowFunctionParams) -> Result<RecordBatch> {
    let schema = DFSchema::try_from(batch.schema())?;
    let partition_keys = window.partition_by.iter().map(|key| key.clone().sort(true, true));
    let (mut keys, mut fields) = (Vec::new(), Vec::new());
    let all_columns =
        schema.columns().into_iter().map(|column| Expr::from(column).sort(true, true));
    let order_keys = window.order_by.iter().cloned().chain(all_columns);
    let order_keys = order_keys.filter(|key| !window.partition_by.contains(&key.expr));
    for key in partition_keys.chain(order_keys.unique_by(|key| key.expr.clone())) {
        let values = evaluate_expression(&plan_expression(&key.expr, &schema)?, batch)?;
        let order = SortOptions::new(!key.asc, key.nulls_first);
        fields.push(SortField::new_with_options(values.data_type().clone(), order));
        keys.push(values);
    }
    let rows = RowConverter::new(fields)?.convert_columns(&keys)?;
    let order = rows.iter().zip(0..).sorted_unstable().map(|(_, index)| index);
    let order = UInt32Array::from_iter_values(order);
    let partitions = partition(&take_arrays(&keys[..window.partition_by.len()], &order, None)?)?;
    let numbers = partitions.ranges().into_iter().flat_map(|rows| 1..=rows.len() as u64);
    let mut columns = take_arrays(batch.columns(), &order, None)?;
    columns.push(Arc::new(UInt64Array::from_iter_values(numbers)));
    name_columns(columns)
}

fn build_plan(columns: Vec<ArrayRef>, operators: &[Operator]) -> Result<LogicalPlan> {
    let batch = name_columns(columns)?;
    let table = MemTable::try_new(batch.schema(), vec![vec![batch]])?;
    let mut plan = LogicalPlanBuilder::scan("input", provider_as_source(Arc::new(table)), None)?;
    let name_expressions = |expressions: &[Expression]| -> Vec<Expr> {
        let expressions = expressions.iter().enumerate();
        expressions.map(|(index, value)| value.0.clone().alias(format!("result{index}"))).collect()
    };
    for operator in operators {
        plan = match operator {
            Operator::Projection(values) => plan.project(name_expressions(values)),
            Operator::Filter(predicate) => plan.filter(predicate.0.clone()),
            Operator::Aggregate { keys, calls } => {
                plan.aggregate(keys.iter().map(|key| key.0.clone()), name_expressions(calls))
            }
            Operator::Window(calls) => plan.window(name_expressions(calls)),
        }?;
        let columns = plan.schema().columns().into_iter().map(Expr::from).enumerate();
        plan =
            plan.project(columns.map(|(index, column)| column.alias(format_column_name(index))))?;
    }
    plan.build()
}
