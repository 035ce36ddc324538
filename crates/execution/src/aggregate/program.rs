//! One phase of DataFusion's aggregate, in the terms of the kernels.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateInputMode, AggregateMode, AggregateOutputMode, PhysicalGroupBy,
    evaluate_group_by,
};
use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};
use itertools::Itertools;
use rumordb_kernels::{
    AggregateFunction, Groups, IntegerVector, PartialAggregator, fits_64_bits, get_type_bounds,
};
use rumordb_sql::convert_error;
use rumordb_types::SqlResult;

use crate::scan::evaluate_predicate;
use crate::{build_batch, evaluate_expression};

/// Each key that is no integer needs a hash table of its own, where DataFusion has one for all keys.
const MAX_INTERNED_KEY_COUNT: usize = 3;

#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    /// Reduces rows only as far as that is cheap, because another phase follows in the same task.
    Partial,
    /// Merges as many groups as fit in memory.
    Intermediate,
    /// Emits each group once.
    Final,
}

pub struct AggregateProgram {
    pub phase: Phase,
    /// The keys, and then one column for each of `functions`.
    pub schema: SchemaRef,
    pub functions: Vec<AggregateFunction>,
    keys: PhysicalGroupBy,
    arguments: Vec<Argument>,
}

struct Argument {
    expression: Arc<dyn PhysicalExpr>,
    filter: Option<Arc<dyn PhysicalExpr>>,
}

impl AggregateProgram {
    /// Returns `None` unless the kernels can compute `aggregate`.
    pub fn from_plan(aggregate: &AggregateExec) -> Option<Self> {
        let (schema, keys) = (aggregate.schema(), aggregate.group_expr().clone());
        let (key_fields, result_fields) = schema.fields().split_at(keys.num_group_exprs());
        let key_types = key_fields.iter().map(|field| field.data_type());
        let interned_types = key_types.filter(|data_type| !fits_64_bits(data_type)).collect_vec();
        let is_supported = aggregate.properties().output_ordering().is_none()
            && (1..=PartialAggregator::MAX_KEY_COUNT).contains(&keys.num_group_exprs())
            && interned_types.len() <= MAX_INTERNED_KEY_COUNT
            && interned_types.into_iter().all(can_intern_type)
            && result_fields.len() == aggregate.aggr_expr().len();
        is_supported.then_some(())?;
        let (mut functions, mut arguments) = (Vec::new(), Vec::new());
        let calls = aggregate.aggr_expr().iter().zip(aggregate.filter_expr());
        for ((call, filter), field) in calls.zip(result_fields) {
            let function = AggregateFunction::from_name(call.fun().name());
            functions.push(match (function.filter(|_| !call.is_distinct())?, field.data_type()) {
                // A partial phase would change the order in which a small table's floats are added.
                (AggregateFunction::Sum, DataType::Float64)
                    if *aggregate.mode() != AggregateMode::Partial =>
                {
                    AggregateFunction::FloatSum
                }
                (function, data_type) => get_type_bounds(data_type).and(Some(function))?,
            });
            let expression = call.expressions().into_iter().exactly_one().ok()?;
            arguments.push(Argument { expression, filter: filter.clone() });
        }
        let phase = match (aggregate.mode(), aggregate.mode().output_mode()) {
            (AggregateMode::Partial, _) => Phase::Partial,
            (_, AggregateOutputMode::Partial) => Phase::Intermediate,
            (_, AggregateOutputMode::Final) => Phase::Final,
        };
        let program = Self { phase, schema, functions, keys, arguments };
        Some(match aggregate.mode().input_mode() {
            AggregateInputMode::Raw => program,
            AggregateInputMode::Partial => program.build_merge_program(),
        })
    }

    /// Returns the program that merges partial outputs of this one.
    pub fn build_merge_program(&self) -> Self {
        let fields = self.schema.fields().iter().enumerate().skip(self.keys.num_group_exprs());
        let columns = fields.map(|(index, field)| Arc::new(Column::new(field.name(), index)) as _);
        Self {
            phase: self.phase,
            schema: self.schema.clone(),
            functions: self
                .functions
                .iter()
                .map(|function| function.get_merge_function())
                .collect(),
            keys: self.keys.as_final(),
            arguments: columns.map(|expression| Argument { expression, filter: None }).collect(),
        }
    }

    pub fn list_key_types(&self) -> impl ExactSizeIterator<Item = &DataType> {
        self.schema.fields()[..self.keys.num_group_exprs()].iter().map(|field| field.data_type())
    }

    /// Returns the keys of `batch` in each grouping set, and the argument of each function.
    pub fn evaluate_rows(
        &self,
        batch: &RecordBatch,
    ) -> SqlResult<(Vec<Vec<ArrayRef>>, Vec<IntegerVector>)> {
        let arguments = self.arguments.iter().zip(&self.functions);
        let arguments =
            arguments.map(|(argument, &function)| argument.evaluate_rows(function, batch));
        Ok((evaluate_group_by(&self.keys, batch).map_err(convert_error)?, arguments.try_collect()?))
    }

    /// Returns the batch of the key `columns` and the results of `groups`.
    pub fn build_output(
        &self,
        mut columns: Vec<ArrayRef>,
        groups: &Groups,
    ) -> SqlResult<RecordBatch> {
        for values in &groups.results {
            columns.push(values.to_array(self.schema.field(columns.len()).data_type())?);
        }
        build_batch(&self.schema, columns, groups.group_count)
    }
}

impl Argument {
    /// Returns the values for `function`, with NULL in the rows that the filter rejects.
    fn evaluate_rows(
        &self,
        function: AggregateFunction,
        batch: &RecordBatch,
    ) -> SqlResult<IntegerVector> {
        let selection = self.filter.as_ref().map(|filter| evaluate_predicate(filter, batch));
        let selection = selection.transpose().map_err(convert_error)?;
        let evaluate_array = || {
            let array = match selection.clone().filter(|_| !self.expression.is::<Column>()) {
                // The expression must not fail in a rejected row.
                Some(selection) => (self.expression.evaluate_selection(batch, &selection.into()))
                    .and_then(|values| values.into_array(batch.num_rows())),
                None => evaluate_expression(&self.expression, batch),
            };
            array.map_err(convert_error)
        };
        let values = match (function, self.expression.downcast_ref::<Literal>()) {
            (AggregateFunction::Count, Some(literal)) => {
                let value = (!literal.value().is_null()).then_some(1);
                IntegerVector::repeat_value(value, batch.num_rows())
            }
            (AggregateFunction::Count, None) => {
                IntegerVector::repeat_value(Some(1), batch.num_rows())
                    .with_nulls(evaluate_array()?.logical_nulls())
            }
            _ => IntegerVector::from_array(&evaluate_array()?)?,
        };
        Ok(values.with_nulls(selection.map(Into::into)))
    }
}

/// Returns whether equal values of `data_type` have equal bytes.
fn can_intern_type(data_type: &DataType) -> bool {
    use DataType::*;
    data_type.is_integer()
        || matches!(data_type, Utf8 | Binary | FixedSizeBinary(_) | Decimal128(..))
}
