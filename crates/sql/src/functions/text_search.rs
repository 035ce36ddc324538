//! `strpos` and the trimming functions in linear time.
//!
//! DataFusion's take the product of the lengths of their arguments, and cannot be cancelled. They
//! are faster for a short second argument, so they keep those calls.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int32Array, StringArray};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
};

use super::apply_to_arrays;

/// The bytes of the longest second argument that DataFusion's function gets.
const MAX_SHORT_LENGTH: usize = 64;

/// Replaces DataFusion's functions in `state`. They keep their names, which the plans of other nodes use.
pub(crate) fn register_search_functions(state: &mut SessionState) -> Result<()> {
    for name in ["btrim", "ltrim", "rtrim", "strpos"] {
        let function = SearchFunction(state.udf(name)?);
        state.register_udf(Arc::new(function.into()))?;
    }
    Ok(())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct SearchFunction(Arc<ScalarUDF>);

impl ScalarUDFImpl for SearchFunction {
    crate::delegate_function_declaration!(0);

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(arguments)
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let is_text = |argument: &ColumnarValue| argument.data_type() == DataType::Utf8;
        match &arguments.args[..] {
            [text, other] if is_text(text) && is_text(other) && has_long_text(other) => {
                apply_to_arrays(&arguments.args, |arrays| Ok(compute_rows(self.name(), arrays)))
            }
            _ => self.0.invoke_with_args(arguments),
        }
    }
}

fn has_long_text(argument: &ColumnarValue) -> bool {
    let max_length = match argument {
        ColumnarValue::Scalar(value) => value.try_as_str().flatten().map(str::len),
        ColumnarValue::Array(array) => array.as_string::<i32>().offsets().lengths().max(),
    };
    max_length.is_some_and(|length| length > MAX_SHORT_LENGTH)
}

fn compute_rows(name: &str, arrays: &[ArrayRef]) -> ArrayRef {
    let rows = arrays[0].as_string::<i32>().iter().zip(arrays[1].as_string::<i32>());
    let rows = rows.map(|(text, other)| text.zip(other));
    match name {
        "strpos" => Arc::new(Int32Array::from_iter(rows.map(|row| row.map(find_position)))),
        _ => Arc::new(StringArray::from_iter(rows.map(|row| Some(trim_text(name, row?))))),
    }
}

fn find_position((text, substring): (&str, &str)) -> i32 {
    text.find(substring).map_or(0, |offset| text[..offset].chars().count() as i32 + 1)
}

fn trim_text<'a>(name: &str, (text, characters): (&'a str, &str)) -> &'a str {
    let mut trimmed_characters = HashSet::new();
    // `collect` would reserve an entry for each repetition of a character.
    characters.chars().for_each(|character| _ = trimmed_characters.insert(character));
    let is_trimmed = |character| trimmed_characters.contains(&character);
    match name {
        "ltrim" => text.trim_start_matches(is_trimmed),
        "rtrim" => text.trim_end_matches(is_trimmed),
        _ => text.trim_matches(is_trimmed),
    }
}
