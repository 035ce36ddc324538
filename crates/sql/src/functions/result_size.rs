//! The memory check of functions whose result can be many times larger than their arguments.
//!
//! DataFusion gives a scalar function no memory pool, and also calls it while it folds constants.
//! The check therefore uses the free memory of the process.

use std::cell::Cell;
use std::hash::{Hash, Hasher};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::kernels::length::length;
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl};
use itertools::Itertools;
use rumordb_types::provenance::measure_heap_size;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use crate::cancellation::{check_cancellation, run_cancellable_loop};
use crate::{TimeZone, parse_text_in_zone, wrap_error};

/// The bytes of variable-length values that a batch may have without a reservation or a check.
pub const MAX_UNRESERVED_SIZE: usize = 1 << 20;
/// The copies of a computed value that can exist before an operator reserves memory for it.
const COPY_COUNT: usize = 4;
/// The largest result that becomes a constant of a plan, which each rule, name and stage can copy.
const MAX_FOLDED_SIZE: usize = 4 << 20;

/// How long a computation waits for the [`PendingAllocation`]s of other threads, and how often it checks.
const PENDING_TIMEOUT: Duration = Duration::from_secs(1);
const PENDING_POLL_INTERVAL: Duration = Duration::from_millis(2);

thread_local! {
    static MAX_VALUE_SIZE: Cell<usize> = const { Cell::new(usize::MAX) };
}

static MEASURE_FREE_SIZE: OnceLock<Box<dyn Fn(usize) -> usize + Send + Sync>> = OnceLock::new();
static PENDING_SIZE: AtomicUsize = AtomicUsize::new(0);

/// Returns an upper bound of the bytes of one result. It receives the length of each text argument,
/// the value of each integer argument, and 0 for an omitted one.
type SizeBound = fn([u128; 3]) -> u128;

const SIZE_BOUNDS: [(&str, SizeBound); 4] = [
    ("repeat", |[text, count, ..]| text * count),
    ("lpad", |[text, length, fill]| text + length * fill.clamp(1, 4)),
    ("rpad", |[text, length, fill]| text + length * fill.clamp(1, 4)),
    ("replace", |[text, pattern, replacement]| text + text / pattern.max(1) * replacement),
];

/// Sets the function that returns the bytes by which the process may grow, after it has tried to
/// free as many as its argument. The first call counts.
pub fn set_free_size_source(measure_free_size: impl Fn(usize) -> usize + Send + Sync + 'static) {
    MEASURE_FREE_SIZE.get_or_init(|| Box::new(measure_free_size));
}

/// Returns the bytes by which the process may grow, after caches have made room for `required_size`.
pub(crate) fn measure_free_size(required_size: usize) -> usize {
    MEASURE_FREE_SIZE.get().map_or(usize::MAX, |measure| measure(required_size))
}

/// Runs `simplify` so that a call with a large result fails in it, and is left to the execution.
pub(crate) fn limit_folded_constants<T>(simplify: impl FnOnce() -> T) -> T {
    struct PreviousLimit(usize);
    impl Drop for PreviousLimit {
        fn drop(&mut self) {
            MAX_VALUE_SIZE.set(self.0);
        }
    }
    let _previous = PreviousLimit(MAX_VALUE_SIZE.replace(MAX_FOLDED_SIZE));
    simplify()
}

/// Memory that a thread is about to allocate. Other threads count it as used until it is dropped.
#[derive(Debug)]
pub struct PendingAllocation(usize);

/// Fails with SQLSTATE 53200 unless the process has room for computed values of `size` bytes.
pub fn check_allocation(size: usize) -> SqlResult<PendingAllocation> {
    if size <= MAX_UNRESERVED_SIZE {
        return Ok(PendingAllocation(0));
    }
    let required_size = size.saturating_mul(COPY_COUNT);
    let free_size = measure_free_size(required_size.saturating_add(PENDING_SIZE.load(Relaxed)));
    let add_size = |pending_size: usize| {
        pending_size.checked_add(required_size).filter(|&total_size| total_size <= free_size)
    };
    if size > MAX_VALUE_SIZE.get() || PENDING_SIZE.fetch_update(Relaxed, Relaxed, add_size).is_err()
    {
        let message = format!(
            "out of memory: an expression needs {} KiB on a node that has {} KiB free",
            required_size >> 10,
            free_size >> 10
        );
        return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message));
    }
    Ok(PendingAllocation(required_size))
}

/// Does the same for the tokens, the syntax tree or the automaton of a text of `length` bytes.
pub fn check_parsing_allocation(length: usize) -> SqlResult<PendingAllocation> {
    /// With [`COPY_COUNT`], the size of the nodes that one byte of a pattern or a name can become.
    const PARSED_SIZE_PER_BYTE: usize = 64;
    check_allocation(length.saturating_mul(PARSED_SIZE_PER_BYTE))
}

/// Like [`check_allocation`], but waits up to [`PENDING_TIMEOUT`] if `size` can fit once the pending allocations end.
fn wait_for_allocation(size: usize) -> SqlResult<PendingAllocation> {
    let mut start_time = None;
    loop {
        let result = check_allocation(size);
        if result.is_ok()
            || size > MAX_VALUE_SIZE.get()
            || size.saturating_mul(COPY_COUNT)
                > measure_free_size(0).saturating_add(PENDING_SIZE.load(Relaxed))
            || start_time.get_or_insert_with(Instant::now).elapsed() > PENDING_TIMEOUT
        {
            return result;
        }
        check_cancellation()?;
        std::thread::sleep(PENDING_POLL_INTERVAL);
    }
}

impl Drop for PendingAllocation {
    fn drop(&mut self) {
        if self.0 > 0 {
            PENDING_SIZE.fetch_sub(self.0, Relaxed);
        }
    }
}

/// The bytes of a result that a function builds piece by piece.
#[derive(Default)]
pub(crate) struct ResultSize(Cell<usize>);

impl ResultSize {
    /// Counts `size` further bytes, and fails with SQLSTATE 53200 if the process has no room for them.
    pub(crate) fn add_bytes(&self, size: usize) -> SqlResult<()> {
        let previous_size = self.0.replace(self.0.get() + size);
        if previous_size / MAX_UNRESERVED_SIZE != self.0.get() / MAX_UNRESERVED_SIZE {
            check_allocation(self.0.get())?;
        }
        Ok(())
    }
}

/// The bytes by which parsed values exceed their input, as a `jsonb` with the number `1e999` does.
#[derive(Default)]
pub struct ParsingGrowth(ResultSize);

impl ParsingGrowth {
    /// Counts `values`, whose input had `input_size` bytes. Fails with SQLSTATE 53200 if the process has no room.
    pub fn add_values(&self, values: &[Value], input_size: usize) -> SqlResult<()> {
        let size: usize = values.iter().map(measure_heap_size).sum();
        self.0.add_bytes(size.saturating_sub(input_size))
    }

    /// Calls [`parse_text_in_zone`], and counts the result.
    pub(crate) fn parse_text(
        &self,
        column_type: ColumnType,
        text: &str,
        zone: TimeZone,
    ) -> SqlResult<Value> {
        let value = parse_text_in_zone(column_type, text, zone)?;
        self.add_values(std::slice::from_ref(&value), text.len()).map(|()| value)
    }
}

/// Returns the variable-length bytes of `value`, without those that it shares with other rows.
pub(crate) fn measure_scalar(value: &ScalarValue) -> usize {
    match value {
        ScalarValue::List(list) => list.value(0).to_data().get_slice_memory_size().unwrap_or(0),
        _ => value.size() - size_of::<ScalarValue>(),
    }
}

/// Consecutive rows of a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowSlice {
    /// The index of the first row.
    pub offset: usize,
    /// The number of rows.
    pub row_count: usize,
    /// The bytes that the rows need.
    pub size: usize,
}

/// Divides rows of `sizes` bytes into slices of at most [`MAX_UNRESERVED_SIZE`], or of one row.
/// There is at least one slice.
pub fn split_by_size(sizes: impl IntoIterator<Item = usize>) -> Vec<RowSlice> {
    let (mut slices, mut last) = (Vec::new(), RowSlice::default());
    for (offset, size) in sizes.into_iter().enumerate() {
        if offset > 0 && last.size.saturating_add(size) > MAX_UNRESERVED_SIZE {
            slices.push(std::mem::replace(&mut last, RowSlice { offset, row_count: 0, size: 0 }));
        }
        last.row_count += 1;
        last.size = last.size.saturating_add(size);
    }
    slices.push(last);
    slices
}

/// Concatenates the results of `compute_slice` for `slices`, or fails once memory is short.
pub fn compute_in_slices(
    slices: &[RowSlice],
    compute_slice: impl Fn(RowSlice) -> Result<ColumnarValue>,
) -> Result<ColumnarValue> {
    let compute_checked = |slice: RowSlice, total_size: usize| {
        let _allocation = wait_for_allocation(slice.size.max(total_size)).map_err(wrap_error)?;
        compute_slice(slice)
    };
    if let [slice] = slices {
        return compute_checked(*slice, 0);
    }
    let (mut parts, mut total_size) = (Vec::<ArrayRef>::new(), 0);
    run_cancellable_loop(slices.iter(), |&slice| {
        let part = compute_checked(slice, total_size)?.into_array(slice.row_count)?;
        total_size += part.to_data().get_slice_memory_size()?;
        parts.push(part);
        Ok(())
    })?;
    let _allocation = wait_for_allocation(total_size).map_err(wrap_error)?;
    Ok(concat(&parts.iter().map(Arc::as_ref).collect_vec())?.into())
}

/// Replaces the functions of [`SIZE_BOUNDS`] in `state` by ones that check the free memory first.
pub(crate) fn register_checked_functions(state: &mut SessionState) -> Result<()> {
    for (name, compute_bound) in SIZE_BOUNDS {
        let function = CheckedFunction { inner: state.udf(name)?, compute_bound };
        state.register_udf(Arc::new(function.into()))?;
    }
    Ok(())
}

#[derive(Debug)]
struct CheckedFunction {
    inner: Arc<ScalarUDF>,
    compute_bound: SizeBound,
}

/// Returns what a [`SizeBound`] receives for each row of `argument`, or once for a constant.
fn measure_argument(argument: &ColumnarValue) -> Result<Vec<u128>> {
    let array = argument.to_array(1)?;
    let integers = if array.data_type().is_string() { length(&array)? } else { array };
    let integers = cast(&integers, &DataType::Int64)?;
    let values = integers.as_primitive::<Int64Type>().iter();
    Ok(values.map(|value| value.unwrap_or(0).max(0) as u128).collect())
}

impl ScalarUDFImpl for CheckedFunction {
    crate::delegate_function_declaration!(inner);

    fn coerce_types(&self, argument_types: &[DataType]) -> Result<Vec<DataType>> {
        self.inner.coerce_types(argument_types)
    }

    fn invoke_with_args(&self, mut arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        // DataFusion reserves the sum of the lengths of `lpad` and `rpad` as an unsigned number.
        match arguments.args.get_mut(1) {
            Some(ColumnarValue::Scalar(ScalarValue::Int64(Some(length)))) => {
                *length = 0.max(*length)
            }
            Some(ColumnarValue::Array(array)) => {
                if let Some(lengths) = array.as_primitive_opt::<Int64Type>() {
                    *array = Arc::new(lengths.unary::<_, Int64Type>(|length| length.max(0)));
                }
            }
            _ => {}
        }
        let columns: Vec<_> = arguments.args.iter().map(measure_argument).try_collect()?;
        let compute_size = |row: usize| {
            let get_value = |index: usize| columns.get(index)?.get(row).or(columns[index].first());
            let values = std::array::from_fn(|index| get_value(index).map_or(0, |value| *value));
            usize::try_from((self.compute_bound)(values)).unwrap_or(usize::MAX)
        };
        let row_count = columns.iter().map(Vec::len).max().unwrap_or(0);
        let slices = split_by_size((0..row_count).map(compute_size));
        compute_in_slices(&slices, |RowSlice { offset, row_count, .. }| {
            let mut arguments = arguments.clone();
            if slices.len() > 1 {
                arguments.number_rows = row_count;
                for argument in &mut arguments.args {
                    if let ColumnarValue::Array(array) = argument {
                        *array = array.slice(offset, row_count);
                    }
                }
            }
            self.inner.invoke_with_args(arguments)
        })
    }
}

impl PartialEq for CheckedFunction {
    fn eq(&self, other: &Self) -> bool {
        self.inner == other.inner
    }
}

impl Eq for CheckedFunction {}

impl Hash for CheckedFunction {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.inner.hash(state);
    }
}
