//! DataFusion's `concat` and `concat_ws`, without their simplification.
//!
//! That removes each NULL or empty literal from the arguments, and fails if none remains.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl};

/// Replaces `concat` and `concat_ws` in `state` by functions that keep all of their arguments.
pub(crate) fn register_concatenations(state: &mut SessionState) -> Result<()> {
    for name in ["concat", "concat_ws"] {
        let function = UnsimplifiedFunction(state.udf(name)?);
        state.register_udf(Arc::new(function.into()))?;
    }
    Ok(())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct UnsimplifiedFunction(Arc<ScalarUDF>);

impl ScalarUDFImpl for UnsimplifiedFunction {
    crate::delegate_function_declaration!(0);

    fn coerce_types(&self, argument_types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(argument_types)
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.0.invoke_with_args(arguments)
    }
}
