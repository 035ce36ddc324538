//! The representation of a column's or an expression's values as integers.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use rumordb_kernels::{IntegerVector, ValueInterner, get_type_bounds, get_type_scale};
use rumordb_sql::convert_error;
use rumordb_types::SqlResult;

use crate::resources::reserve_memory;

/// Clones share their ids, so all threads of a task agree on them.
#[derive(Clone, Debug)]
pub(crate) enum Encoding {
    /// The values are integers themselves.
    Integer(DataType),
    /// Each distinct value has an id.
    Interned(Arc<Mutex<(ValueInterner, MemoryReservation)>>),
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
        Ok(Self::Interned(Arc::new(Mutex::new((ValueInterner::new(data_type)?, reservation)))))
    }

    pub fn encode_array(&self, array: &ArrayRef) -> SqlResult<IntegerVector> {
        let Self::Interned(shared) = self else { return IntegerVector::from_array(array) };
        let (interner, reservation) = &mut *shared.lock();
        let ids = interner.intern_values(array)?;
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
        Some(shared.lock().0.get_value_count())
    }

    /// Returns the value of each id, or `None` if the values are integers themselves.
    pub fn list_values(&self) -> SqlResult<Option<ArrayRef>> {
        let Self::Interned(shared) = self else { return Ok(None) };
        shared.lock().0.get_values().map(Some)
    }

    pub fn decode_vector(&self, vector: &IntegerVector) -> SqlResult<ArrayRef> {
        match self {
            Self::Integer(data_type) => vector.to_array(data_type),
            Self::Interned(shared) => {
                let values = shared.lock().0.get_values()?;
                vector.resolve_ids(&values)
            }
        }
    }
}
