//! The operators `+`, `-`, `*`, `/` and `%` as functions with PostgreSQL's result types. An
//! overflow is an error.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use arrow::buffer::NullBuffer;
use arrow::compute::kernels::numeric;
use arrow::compute::try_binary;
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use arrow::error::ArrowError;
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility,
};
use rumordb_kernels::{pack_bits, zip_values};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::ordering::normalize_nan;
use super::{apply_to_arrays, decimal, temporal};
use crate::cast::cast_array;
use crate::sql_type::{find_column_type, format_base_name};
use crate::wrap_error;

const OPERATOR_NAMES: [(Operator, &str); 5] = [
    (Operator::Plus, "checked_add"),
    (Operator::Minus, "checked_subtract"),
    (Operator::Multiply, "checked_multiply"),
    (Operator::Divide, "checked_divide"),
    (Operator::Modulo, "checked_remainder"),
];

/// One function for each of [`OPERATOR_NAMES`].
pub(crate) static ARITHMETIC_FUNCTIONS: LazyLock<[Arc<ScalarUDF>; 5]> = LazyLock::new(|| {
    OPERATOR_NAMES.map(|(operator, name)| {
        let signature = Signature::any(2, Volatility::Immutable);
        Arc::new(Arithmetic { operator, name, signature }.into())
    })
});

/// Returns `left operator right`, with checked arithmetic if `operator` is arithmetic.
pub fn build_arithmetic(left: Expr, operator: Operator, right: Expr) -> Expr {
    match OPERATOR_NAMES.iter().position(|entry| entry.0 == operator) {
        Some(index) => ARITHMETIC_FUNCTIONS[index].call(vec![left, right]),
        None => datafusion::logical_expr::binary_expr(left, operator, right),
    }
}

/// Returns the operands and the operator if `expression` is checked arithmetic.
pub fn match_arithmetic(expression: &Expr) -> Option<(&Expr, Operator, &Expr)> {
    let Expr::ScalarFunction(call) = expression else { return None };
    let (operator, _) = OPERATOR_NAMES.iter().find(|entry| entry.1 == call.name())?;
    let [left, right] = call.args.as_slice() else { return None };
    Some((left, *operator, right))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Arithmetic {
    operator: Operator,
    name: &'static str,
    signature: Signature,
}

impl Arithmetic {
    fn find_result_type(&self, left: &DataType, right: &DataType) -> Option<DataType> {
        if !left.is_numeric() || !right.is_numeric() {
            temporal::find_result_type(left, self.operator, right)
        } else if left.is_floating() || right.is_floating() {
            let result_type = if left == right { left.clone() } else { DataType::Float64 };
            (self.operator != Operator::Modulo).then_some(result_type)
        } else if left.is_integer() && right.is_integer() {
            [left, right].into_iter().max_by_key(|operand| operand.primitive_width()).cloned()
        } else {
            Some(decimal::find_result_type(left, self.operator, right))
        }
    }

    fn compute_result(
        &self,
        left: &ArrayRef,
        right: &ArrayRef,
        result_type: &DataType,
    ) -> SqlResult<ArrayRef> {
        if !left.data_type().is_numeric() || !right.data_type().is_numeric() {
            return temporal::compute_result(left, self.operator, right, result_type);
        }
        let result = if result_type.is_decimal() {
            decimal::compute_result(left, self.operator, right, result_type)
        } else if result_type.is_floating() {
            let (left, right) =
                (cast_array(left, &DataType::Float64)?, cast_array(right, &DataType::Float64)?);
            let result: ArrayRef = Arc::new(compute_floats(&left, self.operator, &right)?);
            return cast_array(&result, result_type);
        } else {
            let kernel = match self.operator {
                Operator::Plus => numeric::add,
                Operator::Minus => numeric::sub,
                Operator::Multiply => numeric::mul,
                Operator::Divide => numeric::div,
                _ => numeric::rem,
            };
            kernel(&cast_array(left, result_type)?, &cast_array(right, result_type)?)
        };
        result.map_err(|error| describe_overflow(error, result_type))
    }
}

impl ScalarUDFImpl for Arithmetic {
    fn name(&self) -> &str {
        self.name
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        let operands: Vec<_> =
            arguments.iter().map(|argument| argument.schema_name().to_string()).collect();
        Ok(format!("({})", operands.join(&format!(" {} ", self.operator))))
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        let result_type = match argument_types {
            [left, right] => self.find_result_type(left, right),
            _ => None,
        };
        result_type.ok_or_else(|| {
            let names: Vec<_> = argument_types
                .iter()
                .map(|operand| format_base_name(find_column_type(operand)))
                .collect();
            let message =
                format!("operator does not exist: {}", names.join(&format!(" {} ", self.operator)));
            wrap_error(SqlError::new(SqlState::UNDEFINED_FUNCTION, message))
        })
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        let argument_types: Vec<_> =
            arguments.arg_fields.iter().map(|field| field.data_type().clone()).collect();
        let is_nullable = arguments.arg_fields.iter().any(|field| field.is_nullable());
        Ok(Arc::new(Field::new(self.name, self.return_type(&argument_types)?, is_nullable)))
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        apply_to_arrays(&arguments.args, |arrays| {
            self.compute_result(&arrays[0], &arrays[1], arguments.return_type())
        })
    }
}

/// Replaces Arrow's overflow error by PostgreSQL's for a result of `result_type`.
pub(super) fn describe_overflow(error: ArrowError, result_type: &DataType) -> SqlError {
    if let ArrowError::ExternalError(source) = &error
        && let Some(error) = source.downcast_ref::<SqlError>()
    {
        return error.clone();
    }
    let ArrowError::ArithmeticOverflow(_) = error else { return error.into() };
    let message = format!("{} out of range", format_base_name(find_column_type(result_type)));
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
}

/// Computes all rows with vector instructions. Returns `None` if a result that is not NULL is not
/// finite or has underflowed.
fn compute_ordinary_floats(
    left: &Float64Array,
    operator: Operator,
    right: &Float64Array,
) -> Option<Float64Array> {
    let mark_underflow = |result: f64, left: f64, right: f64| {
        if (result == 0.0) & (left != 0.0) & (right != 0.0) { f64::NAN } else { result }
    };
    let nulls = NullBuffer::union(left.nulls(), right.nulls());
    let (left, right) = (left.values(), right.values());
    let results = match operator {
        Operator::Plus => zip_values(left, right, |left, right| left + right),
        Operator::Minus => zip_values(left, right, |left, right| left - right),
        Operator::Multiply => {
            zip_values(left, right, move |left, right| mark_underflow(left * right, left, right))
        }
        _ => zip_values(left, right, move |left, right| mark_underflow(left / right, left, right)),
    };
    let unusual_rows = pack_bits(&results, |result| !result.is_finite());
    let is_null = |row| nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
    unusual_rows.set_indices().all(is_null).then(|| Float64Array::new(results.into(), nulls))
}

fn compute_floats(
    left: &dyn Array,
    operator: Operator,
    right: &dyn Array,
) -> Result<Float64Array, ArrowError> {
    if let Some(results) =
        compute_ordinary_floats(left.as_primitive(), operator, right.as_primitive())
    {
        return Ok(results);
    }
    try_binary(
        left.as_primitive::<Float64Type>(),
        right.as_primitive::<Float64Type>(),
        |left, right| {
            let result = match operator {
                Operator::Plus => left + right,
                Operator::Minus => left - right,
                Operator::Multiply => left * right,
                _ if right == 0.0 && !left.is_nan() => return Err(ArrowError::DivideByZero),
                _ => left / right,
            };
            let has_underflowed = result == 0.0
                && left != 0.0
                && right != 0.0
                && matches!(operator, Operator::Multiply | Operator::Divide);
            if (result.is_infinite() || has_underflowed) && left.is_finite() && right.is_finite() {
                return Err(ArrowError::ArithmeticOverflow(format!(
                    "{left:e} {operator} {right:e}"
                )));
            }
            Ok(normalize_nan(result))
        },
    )
}
