//! The last step of a scan that each region runs for its own part of the keys. It drops the rows of the
//! other regions before their outputs are computed or aggregated.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array};
use arrow::datatypes::DataType;
use datafusion::logical_expr::{ColumnarValue, Expr, ExprSchemable, Volatility, create_udf};
use rumordb_execution::SplitFilter;
use rumordb_kernels::{IntegerVector, list_set_bits, map_values};
use rumordb_sql::wrap_error;
use rumordb_types::SqlResult;
use rumordb_types::hash::hash_integer;

use crate::specification::{Buckets, Expression, Reduction, ScanSpecification, Step};

/// Returns `scan` with `filter` as its last step, unless that reads the result of an aggregate.
pub(crate) fn add_split_filter(
    scan: &ScanSpecification,
    filter: Arc<SplitFilter>,
) -> Option<ScanSpecification> {
    let mut last_buckets = None;
    let find_operand = |&index: &usize| match &scan.reduction {
        Reduction::DistinctSets { argument, buckets } if index == scan.outputs.len() => {
            last_buckets = Some(*buckets);
            Some(argument.0.clone())
        }
        _ => Some(scan.outputs.get(index)?.0.clone()),
    };
    let operands: Vec<Expr> =
        filter.get_columns().iter().map(find_operand).collect::<Option<_>>()?;
    let schema = scan.build_input_schema().ok()?;
    let types = operands.iter().map(|operand| operand.get_type(&schema).ok());
    let test_rows = move |values: &[ColumnarValue]| {
        let mut values = ColumnarValue::values_to_arrays(values)?;
        if let Some((buckets, last)) = last_buckets.zip(values.last_mut()) {
            *last = compute_buckets(last, buckets).map_err(wrap_error)?;
        }
        Ok(ColumnarValue::Array(Arc::new(filter.test_rows(&values).map_err(wrap_error)?)))
    };
    let function = create_udf(
        "is_key_of_region",
        types.collect::<Option<_>>()?,
        DataType::Boolean,
        Volatility::Immutable,
        Arc::new(test_rows),
    );
    let mut scan = scan.clone();
    scan.steps.push(Step::Filter(Expression(function.call(operands))));
    Some(scan)
}

/// A NULL is in bucket 0, which has the empty list of a group without other values.
fn compute_buckets(values: &ArrayRef, buckets: Buckets) -> SqlResult<ArrayRef> {
    let integers = IntegerVector::from_array(values)?.to_integers();
    let mut indices = map_values(&integers, move |value| buckets.find_bucket(hash_integer(value)));
    for row in values.nulls().iter().flat_map(|nulls| list_set_bits(&!nulls.inner())) {
        indices[row as usize] = 0;
    }
    Ok(Arc::new(Int32Array::from(indices)))
}
