//! The values `infinity` and `-infinity` of dates and timestamps.
//!
//! `infinity` is stored as the largest integer of the type and `-infinity` as its negation, so
//! comparisons, sorts and hashes need no special case. Every function of a time needs one.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::TimestampMicrosecondType;
use rumordb_types::{SqlError, SqlResult};

/// The DATE `infinity`, in days since 1970.
pub const INFINITE_DATE: i32 = i32::MAX;
/// The TIMESTAMP or TIMESTAMPTZ `infinity`, in microseconds since 1970.
pub const INFINITE_TIMESTAMP: i64 = i64::MAX;

pub(crate) fn is_infinite_date(days: i32) -> bool {
    days.saturating_abs() == INFINITE_DATE
}

pub(crate) fn is_infinite_timestamp(microseconds: i64) -> bool {
    microseconds.saturating_abs() == INFINITE_TIMESTAMP
}

/// Adds `microseconds` to `timestamp`, unless that is infinite.
pub(crate) fn shift_finite(timestamp: i64, microseconds: i64) -> i64 {
    if is_infinite_timestamp(timestamp) {
        timestamp
    } else {
        timestamp.saturating_add(microseconds)
    }
}

/// Returns the sign of `text` if it is `infinity` or `-infinity`.
pub(crate) fn parse_infinity_sign(text: &str) -> Option<i64> {
    let (sign, word) = text.strip_prefix('-').map_or((1, text), |word| (-1, word));
    word.eq_ignore_ascii_case("infinity").then_some(sign)
}

/// Returns `timestamps` as the sort keys of a `RANGE` frame. DataFusion finds wrong frames for all
/// rows once adding an offset to a key overflows, so each infinity becomes a distant finite time.
pub(crate) fn replace_infinities(timestamps: &ArrayRef) -> SqlResult<ArrayRef> {
    /// About 190,000 years from 1970.
    const MAX_FINITE_KEY: i64 = 6 * 10_i64.pow(18);
    /// Over 30,000 years from both that and the end of the calendar.
    const INFINITE_KEY: i64 = 7 * 10_i64.pow(18);
    let convert = |time: i64| match time.saturating_abs() {
        ..=MAX_FINITE_KEY => Ok(time),
        INFINITE_TIMESTAMP => Ok(time.signum() * INFINITE_KEY),
        _ => Err(SqlError::unsupported(
            "a RANGE frame over a time more than 190,000 years from 1970",
        )),
    };
    let keys: TimestampMicrosecondArray =
        timestamps.as_primitive::<TimestampMicrosecondType>().try_unary(convert)?;
    Ok(Arc::new(keys.with_data_type(timestamps.data_type().clone())))
}

/// Like [`replace_infinities`], for a frame whose offset can exclude the current key. An offset leaves
/// an infinity unchanged, so its peers are in every frame, and no finite replacement has that property.
pub(crate) fn refuse_infinities(timestamps: &ArrayRef) -> SqlResult<ArrayRef> {
    if timestamps
        .as_primitive::<TimestampMicrosecondType>()
        .iter()
        .flatten()
        .any(is_infinite_timestamp)
    {
        return Err(SqlError::unsupported(
            "an infinite sort key in a RANGE frame that starts at FOLLOWING or ends at PRECEDING",
        ));
    }
    replace_infinities(timestamps)
}
