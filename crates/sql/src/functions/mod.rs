//! The functions that DataFusion lacks, or computes differently from PostgreSQL.

pub(crate) mod arithmetic;
mod array;
pub(crate) mod builtin;
pub(crate) mod calendar;
pub(crate) mod catalog;
pub(crate) mod concatenation;
pub(crate) mod custom_frame;
pub(crate) mod decimal;
pub(crate) mod extraction;
pub(crate) mod float_cast;
pub(crate) mod formatting;
mod hashing;
pub(crate) mod internal;
pub(crate) mod interval;
pub(crate) mod json;
mod json_update;
mod letter_case;
pub(crate) mod local_time;
pub(crate) mod long_list;
mod math;
mod number_format;
mod number_input;
pub(crate) mod numeric;
pub(crate) mod ordered_set;
pub(crate) mod ordering;
mod pattern;
mod privileges;
pub(crate) mod ranges;
pub(crate) mod regex;
mod result_scale;
pub(crate) mod result_size;
mod row_encoding;
mod series;
pub(crate) mod sorted_list;
pub(crate) mod statistics;
mod string;
pub(crate) mod sum;
mod template_input;
mod temporal;
pub(crate) mod temporal_cast;
pub(crate) mod text_search;
pub(crate) mod truncation;
pub(crate) mod window_aggregate;

use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::interval_arithmetic::Interval;
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::{ColumnarValue, Expr, ScalarUDF};
use rumordb_types::SqlResult;

use crate::wrap_error;

/// Implements `name`, `signature` and `return_type` of a wrapper as those of the DataFusion function in `$field`.
#[macro_export]
macro_rules! delegate_function_declaration {
    ($field:tt) => {
        fn name(&self) -> &str {
            self.$field.name()
        }

        fn signature(&self) -> &datafusion::logical_expr::Signature {
            self.$field.signature()
        }

        fn return_type(
            &self,
            argument_types: &[arrow::datatypes::DataType],
        ) -> datafusion::common::Result<arrow::datatypes::DataType> {
            self.$field.return_type(argument_types)
        }
    };
}

/// Returns every scalar function of this module, for a session's registry.
pub(crate) fn list_scalar_functions() -> impl Iterator<Item = Arc<ScalarUDF>> {
    let shared = arithmetic::ARITHMETIC_FUNCTIONS.iter().chain(&*internal::INTERNAL_FUNCTIONS);
    shared
        .chain([&*truncation::DATE_TRUNC, &*catalog::LOOK_UP])
        .chain(&*extraction::DATE_PART_FUNCTIONS)
        .cloned()
        .chain(builtin::list_row_functions())
}

/// Applies `compute` to `arguments` as arrays of equal length. Scalars give a scalar.
fn apply_to_arrays(
    arguments: &[ColumnarValue],
    compute: impl FnOnce(&[ArrayRef]) -> SqlResult<ArrayRef>,
) -> Result<ColumnarValue> {
    // The optimizer probes predicates with untyped NULLs, and takes an error as "unknown".
    if arguments.iter().any(|argument| argument.data_type().is_null()) {
        return exec_err!("an argument has no type");
    }
    let result = compute(&ColumnarValue::values_to_arrays(arguments)?).map_err(wrap_error)?;
    if arguments.iter().all(|argument| matches!(argument, ColumnarValue::Scalar(_))) {
        return Ok(ColumnarValue::Scalar(ScalarValue::try_from_array(&result, 0)?));
    }
    Ok(ColumnarValue::Array(result))
}

/// Tells the optimizer that a monotonic function has some result exactly where `operand` is in the
/// half-open `range`.
fn build_preimage(operand: &Expr, range: Option<[ScalarValue; 2]>) -> Result<PreimageResult> {
    let Some([start, end]) = range else { return Ok(PreimageResult::None) };
    Ok(PreimageResult::Range {
        expr: operand.clone(),
        interval: Interval::try_new(start, end)?.into(),
    })
}
