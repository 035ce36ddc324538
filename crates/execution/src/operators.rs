//! Turns the plan of a stage into the operators of one attempt.
//!
//! Plans are optimized and serialized with DataFusion's operators. Each attempt replaces the joins,
//! aggregates, sorts and windows that this crate can compute.

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use parking_lot::Mutex;
use rumordb_sql::{convert_error, hide_unique_keys, wrap_error};
use rumordb_types::{SqlError, SqlResult};

use crate::batch::{BatchStream, coalesce_batches, convert_stream, wrap_stream};
use crate::batch_size::{SliceExec, has_variable_size};
use crate::join::JoinExec;
use crate::scan::limit_scan;
use crate::{KeyFilterExec, TaskEnvironment, aggregate, sort, window, yield_periodically};

type Plan = Arc<dyn ExecutionPlan>;

/// Replaces the operators of `plan`, connects its joins, key filters and limits with its scans, and
/// slices the input of expressions with large values.
pub fn instantiate_plan(plan: Plan) -> Result<Plan> {
    let instantiate_operator = |mut node: Plan| {
        if let Some(filter) = node.downcast_ref::<KeyFilterExec>() {
            return Ok(Transformed::yes(Arc::new(filter.share_keys_with_scan()?) as _));
        } else if let Some(join) = JoinExec::convert_plan(&node)? {
            return Ok(Transformed::yes(Arc::new(join) as _));
        }
        let is_sort = node.is::<SortExec>();
        if let Some(sort) = node.downcast_ref::<SortExec>() {
            let limited = sort.fetch().map(|limit| limit_scan(sort.input(), sort.expr(), limit));
            let input = limited.transpose()?.flatten().unwrap_or_else(|| sort.input().clone());
            let input = hide_unique_keys(input).data;
            node = replace_children_if_necessary(node, vec![input])?;
        }
        let sliced_input = SliceExec::wrap_input(&node)?;
        let is_sliced = sliced_input.is_some();
        if let Some(input) = sliced_input {
            node = replace_children_if_necessary(node, vec![Arc::new(input)])?;
        }
        if let Some(aggregate) = aggregate::replace_text_extremes(&node)? {
            return Ok(Transformed::yes(aggregate));
        }
        let converters = [aggregate::convert_plan, sort::convert_plan, window::convert_plan];
        Ok(match converters.iter().find_map(|convert_plan| convert_plan(&node)) {
            Some(operator) => {
                let (input, properties) = (node.children()[0].clone(), node.properties().clone());
                Transformed::yes(Arc::new(OperatorExec { input, properties, operator }) as _)
            }
            None => Transformed::new_transformed(node, is_sort || is_sliced),
        })
    };
    plan.transform_down(instantiate_operator)?.data.transform_up(bound_repartition).data()
}

/// Makes a repartition of values of any size collect its batches by their bytes too. DataFusion's counts
/// only rows, and holds such a batch for each thread without a reservation.
fn bound_repartition(node: Plan) -> Result<Transformed<Plan>> {
    let repartition = node.downcast_ref::<RepartitionExec>().filter(|repartition| {
        !repartition.preserve_order()
            && node.schema().fields().iter().any(|field| has_variable_size(field.data_type()))
    });
    let Some(repartition) = repartition else { return Ok(Transformed::no(node)) };
    Ok(Transformed::yes(Arc::new(OperatorExec {
        input: Arc::new(repartition.clone().with_batch_size(1)?),
        properties: node.properties().clone(),
        operator: Arc::new(|input| Ok(coalesce_batches(input.read_batches()?))),
    })))
}

/// An operator with one input: a function that returns the output of one partition.
pub type Operator = Arc<dyn Fn(OperatorInput) -> SqlResult<BatchStream> + Send + Sync>;

/// One partition of the input of an [`Operator`].
pub struct OperatorInput {
    plan: Plan,
    partition: usize,
    pub context: Arc<TaskContext>,
}

impl OperatorInput {
    pub fn read_batches(&self) -> SqlResult<BatchStream> {
        convert_stream(self.plan.execute(self.partition, self.context.clone()))
    }

    /// Makes the operator of [`Self::run_fallback`] build batches of `row_count` rows.
    pub fn with_batch_size(self, row_count: usize) -> SqlResult<Self> {
        let environment = TaskEnvironment::from_context(&self.context).map_err(convert_error)?;
        let context = Arc::into_inner(environment.build_context()).expect("the context is new");
        let config = self.context.session_config().clone().with_batch_size(row_count);
        Ok(Self { context: context.with_session_config(config).into(), ..self })
    }

    /// Runs DataFusion's unary `operator` on `batches`, which are rows of this input in their order.
    pub fn run_fallback(&self, operator: Plan, batches: BatchStream) -> SqlResult<BatchStream> {
        let batches = Mutex::new(Some(batches));
        let take_batches = move |_| {
            batches.lock().take().ok_or_else(|| SqlError::internal("an input was read twice"))
        };
        let (input, properties) = (self.plan.clone(), self.plan.properties().clone());
        let source = Arc::new(OperatorExec { input, properties, operator: Arc::new(take_batches) });
        let operator = replace_children_if_necessary(operator, vec![source]);
        convert_stream(operator.and_then(|plan| plan.execute(self.partition, self.context.clone())))
    }
}

#[derive(Clone)]
struct OperatorExec {
    input: Plan,
    properties: Arc<PlanProperties>,
    operator: Operator,
}

impl fmt::Debug for OperatorExec {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl DisplayAs for OperatorExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

impl ExecutionPlan for OperatorExec {
    define_unary_plan_methods!(properties);

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self { input: children.remove(0), ..Self::clone(&self) }))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let input = OperatorInput { plan: self.input.clone(), partition, context };
        let batches = yield_periodically((self.operator)(input).map_err(wrap_error)?);
        Ok(wrap_stream(self.schema(), batches))
    }
}
