//! The scalar functions with fixed parameter types. Each returns NULL if an argument is NULL.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use bigdecimal::BigDecimal;
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use itertools::Itertools;
use rumordb_types::array::{build_array, read_value};
use rumordb_types::schema::UNCONSTRAINED_NUMERIC_SCALE;
use rumordb_types::{ColumnType, SqlResult, Value};

use super::result_size::{ResultSize, check_allocation};
use super::{
    apply_to_arrays, calendar, formatting, interval, local_time, math, number_format, pattern,
    string, template_input,
};
use crate::wrap_error;

/// One overload of a function.
#[derive(Debug)]
pub(crate) struct Builtin {
    name: &'static str,
    pub(crate) parameters: &'static [ColumnType],
    pub(crate) result: ColumnType,
    pub(crate) implementation: Implementation,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Implementation {
    /// The DataFusion function of this name, which agrees with PostgreSQL for these types.
    DataFusion(&'static str),
    /// Computes one row.
    Rows(fn(&Arguments) -> SqlResult<Value>),
    /// Computes all rows, from arrays of equal length.
    Arrays(fn(&[ArrayRef]) -> SqlResult<ArrayRef>),
}

/// Declares overloads as `name(parameter types) -> result type = implementation;`.
macro_rules! declare_builtins {
    ($($name:ident($($parameter:ident),*) -> $result:ident = $implementation:expr;)*) => {
        pub(super) const BUILTINS: &[super::builtin::Builtin] = {
            use rumordb_types::ColumnType::*;
            use super::builtin::Implementation::*;
            &[$(super::builtin::Builtin::new(stringify!($name), &[$($parameter),*], $result, $implementation)),*]
        };
    };
}
pub(super) use declare_builtins;

impl Builtin {
    pub(super) const fn new(
        name: &'static str,
        parameters: &'static [ColumnType],
        result: ColumnType,
        implementation: Implementation,
    ) -> Self {
        Self { name, parameters, result, implementation }
    }

    /// Returns the name of this overload in plans.
    pub(crate) fn format_internal_name(&self) -> String {
        format!("{}[{}]", self.name, self.parameters.iter().join(","))
    }
}

fn list_builtins() -> impl Iterator<Item = &'static Builtin> {
    [
        calendar::BUILTINS,
        super::catalog::BUILTINS,
        super::extraction::BUILTINS,
        formatting::BUILTINS,
        super::hashing::BUILTINS,
        interval::BUILTINS,
        super::json::BUILTINS,
        super::json_update::BUILTINS,
        local_time::BUILTINS,
        super::letter_case::BUILTINS,
        math::BUILTINS,
        number_format::BUILTINS,
        super::number_input::BUILTINS,
        pattern::BUILTINS,
        super::privileges::BUILTINS,
        super::regex::BUILTINS,
        string::BUILTINS,
        template_input::BUILTINS,
    ]
    .into_iter()
    .flatten()
}

pub(crate) fn list_overloads(name: &str) -> impl Iterator<Item = &'static Builtin> {
    list_builtins().filter(move |builtin| builtin.name == name)
}

/// Returns the function of the only overload of `name`, for a caller without a session's registry.
pub(crate) fn find_row_function(name: &str) -> Option<Arc<ScalarUDF>> {
    build_row_functions(list_overloads(name)).next()
}

pub(super) fn list_row_functions() -> impl Iterator<Item = Arc<ScalarUDF>> {
    build_row_functions(list_builtins())
}

fn build_row_functions(
    builtins: impl Iterator<Item = &'static Builtin>,
) -> impl Iterator<Item = Arc<ScalarUDF>> {
    builtins.filter_map(|builtin| {
        if let Implementation::DataFusion(_) = builtin.implementation {
            return None;
        }
        // A function without arguments that returned a constant would be a literal.
        let signature = match builtin.parameters.len() {
            0 => Signature::nullary(Volatility::Volatile),
            parameter_count => Signature::any(parameter_count, Volatility::Immutable),
        };
        Some(Arc::new(
            RowFunction {
                name: builtin.format_internal_name(),
                result: builtin.result,
                implementation: builtin.implementation,
                signature,
            }
            .into(),
        ))
    })
}

/// The values of one row, which have the declared types and are not NULL.
pub(crate) struct Arguments(Vec<Value>);

impl Arguments {
    pub(super) fn get_value(&self, index: usize) -> &Value {
        &self.0[index]
    }

    pub(super) fn get_integer(&self, index: usize) -> i64 {
        let Value::Integer(value) = self.0[index] else {
            unreachable!("parameter {index} is an integer")
        };
        value
    }

    pub(super) fn get_float(&self, index: usize) -> f64 {
        let Value::Float(bits) = self.0[index] else {
            unreachable!("parameter {index} is a float")
        };
        f64::from_bits(bits)
    }

    pub(super) fn get_numeric(&self, index: usize) -> BigDecimal {
        let Value::Decimal(unscaled) = self.0[index] else {
            unreachable!("parameter {index} is a numeric")
        };
        BigDecimal::new(unscaled.into(), UNCONSTRAINED_NUMERIC_SCALE.into())
    }

    pub(super) fn get_interval(&self, index: usize) -> IntervalMonthDayNano {
        let Value::Interval { months, days, nanoseconds } = self.0[index] else {
            unreachable!("parameter {index} is an interval")
        };
        IntervalMonthDayNano { months, days, nanoseconds }
    }

    pub(super) fn get_text(&self, index: usize) -> &str {
        let Value::Text(text) = &self.0[index] else { unreachable!("parameter {index} is a text") };
        text
    }

    pub(super) fn get_bytes(&self, index: usize) -> &[u8] {
        let Value::Bytes(bytes) = &self.0[index] else {
            unreachable!("parameter {index} is a bytea")
        };
        bytes
    }
}

#[derive(Debug)]
struct RowFunction {
    name: String,
    result: ColumnType,
    implementation: Implementation,
    signature: Signature,
}

impl RowFunction {
    /// An array with one value stands for a constant.
    fn compute_rows(&self, arrays: &[ArrayRef], row_count: usize) -> SqlResult<ArrayRef> {
        let compute = match self.implementation {
            Implementation::Rows(compute) => compute,
            Implementation::Arrays(compute) => return compute(arrays),
            Implementation::DataFusion(name) => unreachable!("DataFusion computes {name}"),
        };
        let mut arguments = Arguments(vec![Value::Null; arrays.len()]);
        let measure_value = |value: &Value| match value {
            Value::Text(text) => text.len(),
            Value::Bytes(bytes) => bytes.len(),
            _ => 0,
        };
        let result_factor = if self.result == ColumnType::Text { 4 } else { 0 };
        let total_size = ResultSize::default();
        let compute_row = |row| {
            for (value, array) in
                arguments.0.iter_mut().zip(arrays).filter(|(_, array)| row < array.len())
            {
                *value = read_value(array, row)?;
            }
            let has_null = arguments.0.iter().any(|value| matches!(value, Value::Null));
            if has_null {
                return Ok(Value::Null);
            }
            // A result can be twice as large as its argument, as that of `encode` is, and both
            // are copied between values and arrays.
            let _allocation =
                check_allocation(result_factor * arguments.0.first().map_or(0, measure_value))?;
            let result = compute(&arguments)?;
            total_size.add_bytes(measure_value(&result)).map(|()| result)
        };
        build_array(self.result, &(0..row_count).map(compute_row).collect::<SqlResult<Vec<_>>>()?)
    }
}

impl PartialEq for RowFunction {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for RowFunction {}

impl Hash for RowFunction {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl ScalarUDFImpl for RowFunction {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _argument_types: &[DataType]) -> Result<DataType> {
        Ok(self.result.to_arrow())
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let is_constant = |argument: &ColumnarValue| matches!(argument, ColumnarValue::Scalar(_));
        let is_untyped = |argument: &ColumnarValue| argument.data_type().is_null();
        let ScalarFunctionArgs { args, number_rows, .. } = arguments;
        if !args.is_empty() && args.iter().all(is_constant)
            || args.iter().any(is_untyped)
            || matches!(self.implementation, Implementation::Arrays(_))
        {
            return apply_to_arrays(&args, |arrays| self.compute_rows(arrays, 1));
        }
        let arrays: Vec<_> = args.iter().map(|argument| argument.to_array(1)).try_collect()?;
        self.compute_rows(&arrays, number_rows).map(ColumnarValue::Array).map_err(wrap_error)
    }
}
