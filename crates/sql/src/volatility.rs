//! The identity of each call of a volatile function, such as `random()`.
//!
//! Plans are compared by structure, so two calls in a query would count as one, and the two copies
//! that a rewrite makes of one call would return different values. The binder therefore gives each
//! call in the query text a number. Calls with different numbers are never equal, and
//! [`crate::optimizer`] evaluates the calls with one number once for each row.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::FieldRef;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
};

/// Returns a function that behaves as `function`, and is equal only to those with `call_number`.
pub(crate) fn number_call(function: Arc<ScalarUDF>, call_number: usize) -> ScalarUDF {
    NumberedCall { function, call_number }.into()
}

/// Returns whether `left` and `right` are equal apart from the numbers of their volatile calls.
/// That is how `ORDER BY random()` refers to the select item `random()`.
pub(crate) fn is_equal_without_numbers(left: &Expr, right: &Expr) -> bool {
    left == right
        || left.is_volatile()
            && right.is_volatile()
            && remove_numbers(left).ok() == remove_numbers(right).ok()
}

/// Returns whether `expression` has several copies of one volatile call, as the expansion of
/// `random() > ALL (ARRAY[a, b])` has.
pub(crate) fn has_repeated_call(expression: &Expr) -> bool {
    let mut calls = HashSet::new();
    let is_repeated = |part: &Expr| Ok(part.is_volatile_node() && !calls.insert(part.clone()));
    expression.exists(is_repeated).unwrap_or(true)
}

fn remove_numbers(expression: &Expr) -> Result<Expr> {
    let rewritten = expression.clone().transform_up(|mut part| {
        if let Expr::ScalarFunction(call) = &mut part
            && let Some(numbered) = call.func.inner().downcast_ref::<NumberedCall>()
        {
            call.func = numbered.function.clone();
        }
        Ok(Transformed::yes(part))
    })?;
    Ok(rewritten.data)
}

/// It has the name of `function`, so a node that decodes a plan gets `function` itself.
#[derive(Debug, PartialEq, Eq, Hash)]
struct NumberedCall {
    function: Arc<ScalarUDF>,
    call_number: usize,
}

impl ScalarUDFImpl for NumberedCall {
    crate::delegate_function_declaration!(function);

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.function.return_field_from_args(arguments)
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.function.invoke_with_args(arguments)
    }
}
