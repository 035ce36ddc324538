//! A dimension that is an aggregate or a window over a table, with the join key among its grouping keys.
//!
//! An example is the latest price of each item. All rows of a join key are repartitioned to one owner,
//! so each owner computes its part of the dimension alone, with DataFusion's operators.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, new_empty_array};
use arrow::compute::{SortColumn, concat_batches, lexsort};
use datafusion::common::Result;
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use datafusion::physical_plan::collect;
use serde::{Deserialize, Serialize};

use crate::inline_rows::InlineRows;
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
    /// Whether the result can depend on the order of the input, as `row_number` does for ties. All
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

pub(crate) fn format_column_name(index: usize) -> String {
    format!("column{index}")
}

impl GroupedRows {
    /// Returns the plan over no rows, which has the types of the result.
    pub fn build_empty_plan(&self) -> Result<LogicalPlan> {
        self.build_plan(self.input.list_output_types()?.iter().map(new_empty_array).collect())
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
        let plan = self.build_plan(columns)?;
        let plan = session.query_planner().create_physical_plan(&plan, &session).await?;
        Ok(concat_batches(&plan.schema(), &collect(plan, context).await?)?)
    }

    fn build_plan(&self, columns: Vec<ArrayRef>) -> Result<LogicalPlan> {
        let columns = columns.into_iter().enumerate();
        let batch = RecordBatch::try_from_iter_with_nullable(
            columns.map(|(index, array)| (format_column_name(index), array, true)),
        )?;
        let table = MemTable::try_new(batch.schema(), vec![vec![batch]])?;
        let mut plan =
            LogicalPlanBuilder::scan("input", provider_as_source(Arc::new(table)), None)?;
        let name_expressions = |expressions: &[Expression]| -> Vec<Expr> {
            let expressions = expressions.iter().enumerate();
            expressions
                .map(|(index, value)| value.0.clone().alias(format!("result{index}")))
                .collect()
        };
        for operator in &self.operators {
            plan = match operator {
                Operator::Projection(values) => plan.project(name_expressions(values)),
                Operator::Filter(predicate) => plan.filter(predicate.0.clone()),
                Operator::Aggregate { keys, calls } => {
                    plan.aggregate(keys.iter().map(|key| key.0.clone()), name_expressions(calls))
                }
                Operator::Window(calls) => plan.window(name_expressions(calls)),
            }?;
            let columns = plan.schema().columns().into_iter().map(Expr::from).enumerate();
            plan = plan
                .project(columns.map(|(index, column)| column.alias(format_column_name(index))))?;
        }
        plan.build()
    }
}
