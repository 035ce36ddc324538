//! Semi-join reduction: the keys of one input of a join remove rows of the other as early as possible.
//!
//! Within a task, a hash join hands the keys of its build side to the scans below its probe side.
//! Across stages, the tasks of one stage store their distinct keys next to their output, and a
//! [`KeyFilterExec`] in another stage applies them before its rows move. A filter may keep rows
//! without a match, so the join still compares the keys.

mod lineage;
mod operator;
mod set;

use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, RecordBatch};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::DataType;
use datafusion::physical_plan::PhysicalExpr;
use rumordb_kernels::map_values;
use rumordb_sql::convert_error;
use rumordb_types::SqlResult;

pub use self::lineage::rewrite_key_sources;
pub(crate) use self::lineage::{attach_to_scans, find_key_column};
pub use self::operator::KeyFilterExec;
pub(crate) use self::set::KeySet;
use crate::hash_keys;

/// The keys that a scan keeps. It keeps all rows until they are set.
pub(crate) type SharedKeySet = Arc<OnceLock<KeySet>>;

/// Returns whether the values of `data_type` are integers of at most 64 bits, also in storage.
pub(crate) fn is_integer_type(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(data_type, Int16 | Int32 | Int64 | Date32 | Time64(_) | Timestamp(..))
}

/// Returns the value of each of `keys` for the rows of `batch`.
pub(crate) fn evaluate_keys(
    keys: &[Arc<dyn PhysicalExpr>],
    batch: &RecordBatch,
) -> SqlResult<Vec<ArrayRef>> {
    let columns = keys.iter().map(|key| crate::evaluate_expression(key, batch));
    columns.collect::<Result<_, _>>().map_err(convert_error)
}

/// Returns an integer for each row of `columns` that is equal for equal keys: the value itself of
/// one integer column, and otherwise a hash. That of an integer NULL is unspecified.
pub(crate) fn compute_fingerprints(columns: &[ArrayRef]) -> SqlResult<ScalarBuffer<i64>> {
    let data = match columns {
        [column] if is_integer_type(column.data_type()) => column.to_data(),
        _ => return Ok(map_values(&hash_keys(columns)?, |hash| (hash >> 24) as i64).into()),
    };
    Ok(match data.data_type().primitive_width() {
        Some(2) => map_values(&data.buffer::<i16>(0)[..data.len()], i64::from).into(),
        Some(4) => map_values(&data.buffer::<i32>(0)[..data.len()], i64::from).into(),
        _ => ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len()),
    })
}

/// Returns a hash of `fingerprint` whose upper bits are independent of the hash that routes rows.
#[inline(always)]
pub(crate) fn mix_fingerprint(fingerprint: i64) -> u64 {
    let product = (fingerprint as u64).wrapping_mul(0xff51_afd7_ed55_8ccd);
    (product ^ product >> 32).wrapping_mul(0xc4ce_b9fe_1a85_ec53)
}
