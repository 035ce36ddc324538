//! The vectorized `date_trunc`. It replaces DataFusion's, which fails outside the years 1677 to 2262.

use std::cell::Cell;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, Field, FieldRef, TimestampMicrosecondType};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, lit,
};
use rumordb_types::SqlResult;

use super::calendar::{find_unit_length, truncate_to_unit};
use super::temporal_cast::build_time_range;
use super::{apply_to_arrays, build_preimage};
use crate::infinity::{is_infinite_timestamp, shift_finite};
use crate::text::datetime::MICROSECONDS_PER_DAY;

pub(super) static DATE_TRUNC: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(DateTrunc(Signature::any(2, Volatility::Immutable)).into()));

/// Returns `date_trunc(unit, instant)` in UTC. `unit` is in lower case and in the singular.
pub fn build_date_trunc(unit: &str, instant: Expr) -> Expr {
    DATE_TRUNC.call(vec![lit(unit), instant])
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct DateTrunc(Signature);

impl ScalarUDFImpl for DateTrunc {
    fn name(&self) -> &str {
        "date_trunc"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        Ok(argument_types[1].clone())
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Arc::new(Field::clone(&arguments.arg_fields[1]).with_name(self.name())))
    }

    /// Turns a comparison with the start of a period into a range of the operand, which prunes scans.
    fn preimage(
        &self,
        arguments: &[Expr],
        result: &Expr,
        context: &SimplifyContext,
    ) -> Result<PreimageResult> {
        let source = context.get_data_type(&arguments[1])?;
        let find_range = || {
            let unit = arguments[0].as_literal()?.try_as_str()??;
            let &ScalarValue::TimestampMicrosecond(Some(start), _) = result.as_literal()? else {
                return None;
            };
            let max_length = match unit {
                "week" => 7 * MICROSECONDS_PER_DAY,
                "month" => 31 * MICROSECONDS_PER_DAY,
                "quarter" => 92 * MICROSECONDS_PER_DAY,
                "year" => 366 * MICROSECONDS_PER_DAY,
                _ => find_unit_length(unit)?,
            };
            let end = truncate_to_unit(unit, start.checked_add(max_length)?).ok()?;
            build_time_range(&source, [start, end])
                .filter(|_| truncate_to_unit(unit, start) == Ok(start))
        };
        build_preimage(&arguments[1], find_range())
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let ColumnarValue::Scalar(unit) = &arguments.args[0] else {
            return internal_err!("the unit of date_trunc is not constant");
        };
        let unit = unit.try_as_str().flatten().unwrap_or_default();
        apply_to_arrays(&arguments.args[1..], |arrays| truncate_instants(unit, &arrays[0]))
    }
}

fn truncate_instants(unit: &str, array: &ArrayRef) -> SqlResult<ArrayRef> {
    const MAX_CACHED_DAY_COUNT: usize = 1024;
    let instants = array.as_primitive::<TimestampMicrosecondType>();
    // The length of a period, and how long before 1970 one began. 1970 began on a Thursday.
    let period = match unit {
        "week" => Some((7 * MICROSECONDS_PER_DAY, 3 * MICROSECONDS_PER_DAY)),
        _ => find_unit_length(unit).map(|length| (length, 0)),
    };
    let truncated: TimestampMicrosecondArray = match period {
        Some((length, offset)) => instants.unary(|instant| {
            shift_finite(instant, -instant.wrapping_add(offset).rem_euclid(length))
        }),
        None => {
            // All instants of a day have the same start, so each slot keeps that of one day.
            let slot_count = instants.len().next_power_of_two().min(MAX_CACHED_DAY_COUNT);
            let slots = vec![Cell::new((i64::MIN, 0)); slot_count];
            instants.try_unary(|instant| {
                let day = instant.div_euclid(MICROSECONDS_PER_DAY);
                let slot = &slots[day as usize & (slot_count - 1)];
                if is_infinite_timestamp(instant) {
                    return Ok(instant);
                } else if slot.get().0 != day {
                    slot.set((day, truncate_to_unit(unit, instant)?));
                }
                SqlResult::Ok(slot.get().1)
            })?
        }
    };
    Ok(Arc::new(truncated.with_data_type(array.data_type().clone())))
}
