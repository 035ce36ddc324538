//! The lower bound 0 of the catalog's vectors, such as `pg_index.indkey`, and of arrays computed from them.
//!
//! The bound belongs to the type and not to the value, so an expression that mixes it with the bound 1 has no subscripts.

use datafusion::common::Result;

use super::build_unsupported_error;
use super::typed::{SqlType, Typed};

/// Returns `array` for an operation that does not depend on its lower bound.
pub(super) fn erase_lower_bound(array: Typed) -> Typed {
    match array.sql_type {
        SqlType::ZeroBasedArray(oid) | SqlType::MixedBoundArray(oid) => {
            Typed { sql_type: SqlType::from_oid(oid), ..array }
        }
        _ => array,
    }
}

/// Returns whether `arrays` have different lower bounds, or one that depends on the value.
pub(super) fn has_mixed_lower_bounds(arrays: &[Typed]) -> bool {
    let types =
        arrays.iter().map(|array| array.sql_type).filter(|&known| known != SqlType::Unknown);
    let bounds = Vec::from_iter(types.map(SqlType::get_first_subscript));
    bounds.iter().any(|bound| bound.is_none() || *bound != bounds[0])
}

/// Returns the lower bound of `array`, and refuses one that depends on the value.
pub(super) fn require_first_subscript(array: &Typed) -> Result<i32> {
    match array.sql_type.get_first_subscript() {
        Some(first_subscript) => Ok(first_subscript),
        None => build_unsupported_error("a subscript of an array whose lower bound can be 0 or 1"),
    }
}

/// Gives `array` the lower bound of `source_type`.
pub(super) fn copy_lower_bound(array: Typed, source_type: SqlType) -> Result<Typed> {
    if source_type.get_first_subscript() == array.sql_type.get_first_subscript() {
        return Ok(array);
    }
    let sql_type = match source_type {
        SqlType::MixedBoundArray(_) => SqlType::MixedBoundArray(array.sql_type.to_oid()),
        _ => SqlType::ZeroBasedArray(array.sql_type.to_oid()),
    };
    if sql_type.to_arrow() != array.sql_type.to_arrow() {
        return build_unsupported_error(format_args!(
            "the lower bound 0 for type {}",
            array.sql_type
        ));
    }
    Ok(Typed { sql_type, ..array })
}

/// Refuses a conversion of `value` to `target` whose result depends on a lower bound that it changes.
pub(super) fn check_lower_bound(value: &Typed, target: SqlType) -> Result<()> {
    let types = [value.sql_type, target];
    if types.iter().any(|sql_type| {
        matches!(sql_type, SqlType::ZeroBasedArray(_) | SqlType::MixedBoundArray(_))
    }) && value.sql_type.get_first_subscript() != target.get_first_subscript()
        && !value.expression.as_literal().is_some_and(|literal| literal.is_null())
    {
        return build_unsupported_error("this use of an array with the lower bound 0");
    }
    Ok(())
}
