//! The results of a function without a kernel, by the values of its operands.
//!
//! DataFusion evaluates a combination of operands when a selected row first has it, and later rows
//! read the stored result. So `upper(region)` runs once for each region, and an error arises only
//! for a value that the query uses. Each thread has a table of its own, for all its segments.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Instant;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_kernels::{
    Bounds, DecimalVector, GroupTable, IntegerVector, find_extremes, gather_values,
};
use rumordb_types::SqlResult;

use super::Encoding;
use super::expression::Values;
use crate::resources::reserve_memory;

/// About twice the nanoseconds that reading a stored result takes: for operands with few
/// combinations, for others, and for a result that must be decoded.
const DENSE_COST: u64 = 4;
const HASHED_COST: u64 = 20;
const DECODED_COST: u64 = 300;
/// The memory of a result with its entry in the table, and of each of its operands.
const BYTES_PER_RESULT: usize = 48;
const BYTES_PER_OPERAND: usize = 16;
const MAX_RESULT_COUNT: usize = 120_000;
const DIRECT_BOUNDS: Bounds = Bounds::new(0, MAX_RESULT_COUNT as i128);
/// Longer texts are not kept.
const MAX_BYTES_PER_RESULT: usize = 256;
const MAX_OPERAND_COUNT: usize = 16;
/// The result index of a combination that no row has had.
const UNEVALUATED: u32 = u32::MAX;

#[derive(Debug)]
pub(super) struct Memoization {
    /// The encoding of the stored results.
    encoding: Encoding,
    /// Whether that differs from the encoding of the function.
    needs_decoding: bool,
    /// False once the combinations have turned out to be too many.
    is_enabled: AtomicBool,
    /// The lowest nanoseconds for a row that evaluating a whole vector has taken.
    row_cost: AtomicU64,
    timed_vector_count: AtomicU64,
    idle_tables: Mutex<Vec<ResultTable>>,
    pool: Arc<dyn MemoryPool>,
}

#[derive(Debug)]
struct ResultTable {
    combinations: GroupTable,
    /// The index in `results` for each combination.
    result_indices: Vec<u32>,
    /// The same for an only operand that is a small integer, such as an id. NULL has the index 0.
    direct_indices: Vec<u32>,
    /// The scale of the operands in `direct_indices`.
    direct_scale: Option<i128>,
    results: IntegerVector,
    reservation: MemoryReservation,
}

impl Memoization {
    pub fn new(
        encoding: &Encoding,
        operand_count: usize,
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<Self> {
        let (encoding, needs_decoding) = match encoding {
            // Results of this type have no common scale that fits 128 bits.
            Encoding::Integer(data_type @ DataType::Decimal256(..)) => {
                (Encoding::create_interned(data_type, pool)?, true)
            }
            _ => (encoding.clone(), false),
        };
        Ok(Self {
            encoding,
            needs_decoding,
            is_enabled: (operand_count <= MAX_OPERAND_COUNT).into(),
            row_cost: u64::MAX.into(),
            timed_vector_count: 0.into(),
            idle_tables: Mutex::default(),
            pool: Arc::clone(pool),
        })
    }

    pub fn is_enabled(&self) -> bool {
        self.is_enabled.load(Ordering::Relaxed)
    }

    /// Returns the results for `operands`. `apply_function` takes operands and their row count.
    pub fn find_results(
        &self,
        operands: Vec<DecimalVector>,
        row_count: usize,
        apply_function: impl FnOnce(Vec<DecimalVector>, usize) -> SqlResult<ArrayRef>,
    ) -> SqlResult<Values> {
        let keys = list_keys(&operands, row_count).filter(|keys| self.is_cheaper(keys, row_count));
        let Some(keys) = keys else {
            let start_time = Instant::now();
            let results = apply_function(operands, row_count)?;
            let cost = start_time.elapsed().as_nanos() as u64 / row_count.max(1) as u64 + 1;
            self.row_cost.fetch_min(cost, Ordering::Relaxed);
            self.timed_vector_count.fetch_add(1, Ordering::Relaxed);
            return Ok(Values::Array(results));
        };
        let idle_table = self.idle_tables.lock().pop();
        let mut table = idle_table.map_or_else(|| ResultTable::new(keys.len(), &self.pool), Ok)?;
        let mut has_large_results = false;
        let results = table.find_results(&keys, row_count, |new_rows| {
            let take_rows = |operand: DecimalVector| DecimalVector {
                unscaled: operand.unscaled.take_values(new_rows),
                ..operand
            };
            let results =
                apply_function(operands.into_iter().map(take_rows).collect(), new_rows.len())?;
            has_large_results =
                results.get_buffer_memory_size() > MAX_BYTES_PER_RESULT * (new_rows.len() + 64);
            self.encoding.encode_array(&results)
        });
        // After an error the caller evaluates the expression anew, and would do so for each vector.
        let results = results.inspect_err(|_| self.is_enabled.store(false, Ordering::Relaxed))?;
        let result_count = table.result_indices.len();
        let byte_count = result_count * (BYTES_PER_RESULT + BYTES_PER_OPERAND * keys.len())
            + 4 * table.direct_indices.len()
            + table.results.get_byte_count();
        match !has_large_results
            && result_count <= MAX_RESULT_COUNT
            && table.reservation.try_resize(byte_count).is_ok()
        {
            true => self.idle_tables.lock().push(table),
            false => {
                self.is_enabled.store(false, Ordering::Relaxed);
                self.idle_tables.lock().clear();
            }
        }
        match self.needs_decoding {
            true => self.encoding.decode_vector(&results).map(Values::Array),
            false => Ok(Values::from_vector(results, &self.encoding)),
        }
    }

    fn is_cheaper(&self, keys: &[IntegerVector], row_count: usize) -> bool {
        let cost = match GroupTable::has_dense_keys(row_count, keys) {
            _ if self.needs_decoding => DECODED_COST,
            // Interning the result of each row already costs more than reading a stored one.
            _ if matches!(self.encoding, Encoding::Interned(_)) => return true,
            true => DENSE_COST,
            false => HASHED_COST,
        };
        // The time of the first vector includes the planning of the function.
        self.timed_vector_count.load(Ordering::Relaxed) > 1
            && cost < self.row_cost.load(Ordering::Relaxed)
    }
}

/// Returns 64-bit integers that identify the values of `operands`, if there are such.
fn list_keys(operands: &[DecimalVector], row_count: usize) -> Option<Vec<IntegerVector>> {
    // The scale of a quotient differs from vector to vector.
    let scales = operands.iter().fold(0, |scales, operand| scales << 7 | i128::from(operand.scale));
    let keys = operands.iter().map(|operand| operand.unscaled.clone());
    let keys = keys.chain([IntegerVector::repeat_value(Some(scales), row_count)]).collect_vec();
    keys.iter().all(|key| key.get_bounds().get_magnitude() <= i64::MAX as u128).then_some(keys)
}

impl ResultTable {
    fn new(key_count: usize, pool: &Arc<dyn MemoryPool>) -> SqlResult<Self> {
        Ok(Self {
            combinations: GroupTable::new(key_count),
            result_indices: Vec::new(),
            direct_indices: Vec::new(),
            direct_scale: None,
            results: IntegerVector::repeat_value(None, 0),
            reservation: reserve_memory(pool, "results of an expression", 0)?,
        })
    }

    /// `evaluate_rows` gets one row of each combination that has no result yet.
    fn find_results(
        &mut self,
        keys: &[IntegerVector],
        row_count: usize,
        evaluate_rows: impl FnOnce(&[u32]) -> SqlResult<IntegerVector>,
    ) -> SqlResult<IntegerVector> {
        let (ids, result_indices, id_count) = match keys {
            [values, scale]
                if DIRECT_BOUNDS.contains_bounds(values.get_bounds())
                    && *self.direct_scale.get_or_insert(scale.get_bounds().min)
                        == scale.get_bounds().min =>
            {
                (
                    values.to_indices(-1, 0),
                    &mut self.direct_indices,
                    values.get_bounds().max as usize + 2,
                )
            }
            _ => {
                let ids = self.combinations.assign_dense_ids(row_count, keys);
                (ids.into(), &mut self.result_indices, self.combinations.get_group_count())
            }
        };
        result_indices.resize(id_count.max(result_indices.len()), UNEVALUATED);
        let mut indices = gather_values(result_indices, &ids, |index| index);
        if find_extremes(&indices).is_some_and(|(_, highest)| highest == UNEVALUATED) {
            let mut new_rows = Vec::new();
            for (row, &id) in ids.iter().enumerate() {
                let index = &mut result_indices[id as usize];
                if *index == UNEVALUATED {
                    *index = (self.results.get_length() + new_rows.len()) as u32;
                    new_rows.push(row as u32);
                }
                indices[row] = *index;
            }
            self.results =
                IntegerVector::build_table(&[self.results.clone(), evaluate_rows(&new_rows)?]);
        }
        Ok(self.results.take_values(&indices))
    }
}
