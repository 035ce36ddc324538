//! The lower bound 0 of the catalog's vectors, such as `pg_index.indkey`, and of arrays computed from them.
//!
//! The bound belongs to the type and not to the value, so an expression cannot mix it with the bound 1.

use datafusion::common::Result;

use super::refuse;
use super::typed::{SqlType, Typed};

/// Returns `array` for an operation that does not depend on its lower bound.
pub(super) fn erase_lower_bound(array: Typed) -> Typed {
    match array.sql_type {
        SqlType::ZeroBasedArray(oid) => Typed { sql_type: SqlType::from_oid(oid), ..array },
        _ => array,
    }
}

/// Gives all `arrays` the lower bound 1 if their bounds differ.
pub(super) fn unify_lower_bounds(arrays: &[Typed]) -> Vec<Typed> {
    match arrays.iter().any(|array| {
        array.sql_type.get_first_subscript() == 1 && array.sql_type != SqlType::Unknown
    }) {
        true => arrays.iter().cloned().map(erase_lower_bound).collect(),
        false => arrays.to_vec(),
    }
}

/// Gives `array` the lower bound of `source_type`.
pub(super) fn copy_lower_bound(array: Typed, source_type: SqlType) -> Result<Typed> {
    if source_type.get_first_subscript() == array.sql_type.get_first_subscript() {
        return Ok(array);
    }
    let sql_type = SqlType::ZeroBasedArray(array.sql_type.to_oid());
    if sql_type.to_arrow() != array.sql_type.to_arrow() {
        return refuse(format_args!("the lower bound 0 for type {}", array.sql_type));
    }
    Ok(Typed { sql_type, ..array })
}

/// Refuses a conversion of `value` to `target` whose result depends on a lower bound that it changes.
pub(super) fn check_lower_bound(value: &Typed, target: SqlType) -> Result<()> {
    let types = [value.sql_type, target];
    if types.iter().any(|sql_type| matches!(sql_type, SqlType::ZeroBasedArray(_)))
        && value.sql_type.get_first_subscript() != target.get_first_subscript()
        && !value.expression.as_literal().is_some_and(|literal| literal.is_null())
    {
        return refuse("this use of an array with the lower bound 0");
    }
    Ok(())
}
