//! The representation of a column's or an expression's values as integers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use rumordb_execution::RowSizes;
use rumordb_kernels::{IntegerVector, ValueInterner, get_type_bounds, get_type_scale};
use rumordb_sql::{MAX_UNRESERVED_SIZE, check_allocation, convert_error};
use rumordb_types::SqlResult;

use crate::resources::reserve_memory;

/// Clones share their ids, so all threads of a task agree on them.
#[derive(Clone, Debug)]
pub(crate) enum Encoding {
    /// The values are integers themselves.
    Integer(DataType),
    /// Each distinct value has an id.
    Interned(Arc<InternedValues>),
}

#[derive(Debug)]
pub(crate) struct InternedValues {
    pub interner: Mutex<(ValueInterner, MemoryReservation)>,
    /// [`ValueInterner::get_max_long_size`], which a scan of short values reads without the lock.
    max_long_size: AtomicUsize,
}

impl Encoding {
    /// Returns the encoding that interns values only if they are not integers.
    pub fn for_type(data_type: &DataType, pool: &Arc<dyn MemoryPool>) -> SqlResult<Self> {
        match get_type_bounds(data_type) {
            Some(_) => Ok(Self::Integer(data_type.clone())),
            None => Self::create_interned(data_type, pool),
        }
    }

    pub fn create_interned(data_type: &DataType, pool: &Arc<dyn MemoryPool>) -> SqlResult<Self> {
        let reservation = reserve_memory(pool, "distinct values of a fused scan", 0)?;
        let interner = Mutex::new((ValueInterner::new(data_type)?, reservation));
        Ok(Self::Interned(Arc::new(InternedValues { interner, max_long_size: 0.into() })))
    }

    pub fn encode_array(&self, array: &ArrayRef) -> SqlResult<IntegerVector> {
        let Self::Interned(shared) = self else { return IntegerVector::from_array(array) };
        let (interner, reservation) = &mut *shared.interner.lock();
        let ids = interner.intern_values(array)?;
        shared.max_long_size.store(interner.get_max_long_size(), Relaxed);
        reservation.try_resize(interner.get_byte_count()).map_err(convert_error)?;
        Ok(ids)
    }

    /// Returns the number of fractional digits that the integers have.
    pub fn get_scale(&self) -> u32 {
        let Self::Integer(data_type) = self else { return 0 };
        get_type_scale(data_type).unwrap_or(0)
    }

    /// Returns the number of ids, or `None` if the values are integers themselves.
    pub fn count_values(&self) -> Option<usize> {
        let Self::Interned(shared) = self else { return None };
        Some(shared.interner.lock().0.get_value_count())
    }

    /// Returns the value of each id, or `None` if the values are integers themselves.
    pub fn list_values(&self) -> SqlResult<Option<ArrayRef>> {
        let Self::Interned(shared) = self else { return Ok(None) };
        shared.interner.lock().0.get_values().map(Some)
    }

    /// Returns whether `row_count` decoded values can exceed [`MAX_UNRESERVED_SIZE`].
    pub fn may_decode_large_array(&self, row_count: usize) -> bool {
        matches!(self, Self::Interned(shared)
            if shared.max_long_size.load(Relaxed) * row_count > MAX_UNRESERVED_SIZE)
    }

    /// Adds the bytes of the decoded values of `ids` to `sizes`, unless their array is certainly small.
    pub fn add_value_sizes(&self, ids: &IntegerVector, sizes: &mut RowSizes) {
        if let Some(value_sizes) = self.list_value_sizes(ids) {
            sizes.add_column(value_sizes.into_iter());
        }
    }

    fn list_value_sizes(&self, ids: &IntegerVector) -> Option<Vec<usize>> {
        let Self::Interned(shared) = self else { return None };
        self.may_decode_large_array(ids.get_length()).then(|| {
            let ids = ids.to_indices(0, u32::MAX);
            let interner = &shared.interner.lock().0;
            let measure_value = |&id: &u32| match (id as usize) < interner.get_value_count() {
                true => interner.get_value_size(id),
                false => 0,
            };
            ids.iter().map(measure_value).collect()
        })
    }

    /// Fails with SQLSTATE 53200 if the node has no room for the repetitions of long values.
    pub fn decode_vector(&self, vector: &IntegerVector) -> SqlResult<ArrayRef> {
        match self {
            Self::Integer(data_type) => vector.to_array(data_type),
            Self::Interned(shared) => {
                let values = shared.interner.lock().0.get_values()?;
                let size = self.list_value_sizes(vector).into_iter().flatten().sum::<usize>();
                let _allocation =
                    check_allocation(size.saturating_sub(values.get_buffer_memory_size()))?;
                vector.resolve_ids(&values)
            }
        }
    }
}
