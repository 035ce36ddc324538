//! The bounds of `RANGE` frames with an offset.

use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::physical_plan::WindowExpr;
use rumordb_kernels::IntegerVector;
use rumordb_sql::convert_error;
use rumordb_types::SqlResult;

use crate::evaluate_expression;

const MICROSECONDS_PER_DAY: i128 = 86_400_000_000;

/// `offset PRECEDING` or `offset FOLLOWING`, as the start or the end of a frame.
pub struct RangeBound<'a> {
    pub offset: &'a ScalarValue,
    pub is_preceding: bool,
    pub is_end: bool,
}

impl RangeBound<'_> {
    /// Returns the index of this bound for each of `rows`, which consist of `partitions`. Returns
    /// `None` unless the sort key of `function` and the offset are integers of one unit.
    pub fn list_bounds(
        &self,
        function: &dyn WindowExpr,
        rows: &RecordBatch,
        partitions: &[Range<usize>],
    ) -> SqlResult<Option<Vec<u32>>> {
        let [key] = function.order_by() else { return Ok(None) };
        let key_type = key.expr.data_type(rows.schema_ref()).map_err(convert_error)?;
        let Some(offset) = self.convert_offset(&key_type) else { return Ok(None) };
        let values = evaluate_expression(&key.expr, rows).map_err(convert_error)?;
        let values = IntegerVector::from_array(&values)?;
        // A sum with 38 digits could saturate, and then equal the ordinal of NULL.
        if values.get_bounds().get_magnitude().max(offset.unsigned_abs()) >> 125 != 0 {
            return Ok(None);
        }
        let null_ordinal = if key.options.nulls_first { i128::MIN } else { i128::MAX };
        let sign = if key.options.descending { -1 } else { 1 };
        let read_ordinal = |row| values.get_value(row).map_or(null_ordinal, |value| sign * value);
        let offset = if self.is_preceding { -offset } else { offset };
        let mut bounds = Vec::with_capacity(rows.num_rows());
        for partition in partitions {
            let mut bound = partition.start;
            for row in partition.clone() {
                // The bounds of a NULL are those of its peers.
                let limit =
                    values.get_value(row).map_or(null_ordinal, |value| sign * value + offset);
                let is_before = |ordinal| ordinal < limit || self.is_end && ordinal == limit;
                while bound < partition.end && is_before(read_ordinal(bound)) {
                    bound += 1;
                }
                bounds.push(bound as u32);
            }
        }
        Ok(Some(bounds))
    }

    /// Returns the offset in the unit of `key_type`, if it is a fixed number of those.
    fn convert_offset(&self, key_type: &DataType) -> Option<i128> {
        match (self.offset, key_type) {
            (&ScalarValue::Int64(offset), DataType::Int64) => offset.map(i128::from),
            (&ScalarValue::Decimal128(offset, _, scale), &DataType::Decimal128(_, key_scale)) => {
                offset.filter(|_| scale == key_scale)
            }
            (
                &ScalarValue::IntervalMonthDayNano(Some(interval)),
                DataType::Timestamp(TimeUnit::Microsecond, zone),
            ) => {
                let is_fixed = interval.months == 0 && (zone.is_none() || interval.days == 0);
                let microseconds = i128::from(interval.days) * MICROSECONDS_PER_DAY
                    + i128::from(interval.nanoseconds / 1000);
                (is_fixed && interval.nanoseconds % 1000 == 0).then_some(microseconds)
            }
            _ => None,
        }
    }
}
