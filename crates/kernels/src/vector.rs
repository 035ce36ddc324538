//! Vectors of integers with known bounds.

use arrow::array::NullBufferBuilder;
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::ArrowNativeType;

use crate::loops::{find_extremes, gather_values, map_values, pack_bits, replace_unset_values};
use crate::selection::{build_bitmap, filter_bits, filter_values, take_bits};

/// An inclusive range of integers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    /// The lowest value.
    pub min: i128,
    /// The highest value.
    pub max: i128,
}

impl Bounds {
    /// The bounds of a condition: 0 is false and 1 is true.
    pub const BOOLEAN: Self = Self::new(0, 1);

    /// Returns the range from `min` to `max`.
    pub const fn new(min: i128, max: i128) -> Self {
        Self { min, max }
    }

    /// Returns whether every value of `other` is in this range.
    pub fn contains_bounds(self, other: Self) -> bool {
        self.min <= other.min && other.max <= self.max
    }

    /// Returns the smallest range that contains this one and `other`.
    pub fn merge_bounds(self, other: Self) -> Self {
        Self::new(self.min.min(other.min), self.max.max(other.max))
    }

    /// Returns `max - min`.
    pub fn get_span(self) -> u128 {
        self.max.abs_diff(self.min)
    }

    /// Returns the highest absolute value.
    pub fn get_magnitude(self) -> u128 {
        self.min.unsigned_abs().max(self.max.unsigned_abs())
    }
}

/// An integer type in which kernels compute.
pub(crate) trait Lane: ArrowNativeType + Ord + Into<i128> {
    const BOUNDS: Bounds;
    fn truncate_from(value: i128) -> Self;
    fn wrap_buffer(buffer: ScalarBuffer<Self>) -> Values;
    fn unwrap_buffer(values: &Values) -> Option<&ScalarBuffer<Self>>;

    /// Converts a value that `T` can hold.
    #[inline(always)]
    fn convert_to<T: Lane>(self) -> T {
        T::truncate_from(self.into())
    }
}

macro_rules! implement_lanes {
    ($($lane:ty => $variant:ident),*) => {$(
        impl Lane for $lane {
            const BOUNDS: Bounds = Bounds::new(<$lane>::MIN as i128, <$lane>::MAX as i128);
            #[inline(always)]
            fn truncate_from(value: i128) -> Self {
                value as Self
            }
            fn wrap_buffer(buffer: ScalarBuffer<Self>) -> Values {
                Values::$variant(buffer)
            }
            fn unwrap_buffer(values: &Values) -> Option<&ScalarBuffer<Self>> {
                if let Values::$variant(buffer) = values { Some(buffer) } else { None }
            }
        }
    )*};
}
implement_lanes!(u16 => U16, i32 => I32, i64 => I64, i128 => I128);

#[derive(Clone, Debug)]
pub(crate) enum Values {
    /// Every value equals the lower bound.
    Constant,
    /// The form of gather tables, whose size decides how many cache misses a scan has.
    U16(ScalarBuffer<u16>),
    I32(ScalarBuffer<i32>),
    I64(ScalarBuffer<i64>),
    I128(ScalarBuffer<i128>),
}

/// Evaluates `$body` with `$slice` bound to the stored values of `$vector`, or `$constant`.
macro_rules! match_values {
    ($vector:expr, $slice:ident => $body:expr, constant => $constant:expr) => {
        match &$vector.values {
            $crate::vector::Values::Constant => $constant,
            $crate::vector::Values::U16($slice) => $body,
            $crate::vector::Values::I32($slice) => $body,
            $crate::vector::Values::I64($slice) => $body,
            $crate::vector::Values::I128($slice) => $body,
        }
    };
}

/// Evaluates `$body` with `$lane` as the narrowest signed type that holds `$bounds`.
macro_rules! with_narrowest_lane {
    ($bounds:expr, $lane:ident => $body:expr) => {{
        let bounds: $crate::Bounds = $bounds;
        if <i32 as $crate::vector::Lane>::BOUNDS.contains_bounds(bounds) {
            type $lane = i32;
            $body
        } else if <i64 as $crate::vector::Lane>::BOUNDS.contains_bounds(bounds) {
            type $lane = i64;
            $body
        } else {
            type $lane = i128;
            $body
        }
    }};
}
pub(crate) use with_narrowest_lane;

/// A sequence of nullable integers. Cloning shares the values.
///
/// Every stored value is inside the bounds, also the one that stands for a NULL.
#[derive(Clone, Debug)]
pub struct IntegerVector {
    pub(crate) values: Values,
    pub(crate) bounds: Bounds,
    /// `None` if no value is NULL.
    pub(crate) nulls: Option<NullBuffer>,
    pub(crate) length: usize,
}

impl IntegerVector {
    /// Returns `length` copies of `value`.
    pub fn repeat_value(value: Option<i128>, length: usize) -> Self {
        let stored = value.unwrap_or(0);
        Self { values: Values::Constant, bounds: Bounds::new(stored, stored), nulls: None, length }
            .with_nulls(value.is_none().then(|| NullBuffer::new_null(length)))
    }

    /// Returns the vector of `base + offset * step` for `offsets`, none above `max_offset`.
    pub fn from_offsets(offsets: Vec<u32>, base: i64, step: u64, max_offset: u32) -> Self {
        let (base, step) = (i128::from(base), i128::from(step));
        let bounds = Bounds::new(base, base + i128::from(max_offset) * step);
        if (base, step) == (0, 1) && i32::BOUNDS.contains_bounds(bounds) {
            return Self::from_lanes(bytemuck::cast_vec::<u32, i32>(offsets), bounds);
        }
        with_narrowest_lane!(bounds, T => {
            let (base, step) = (T::truncate_from(base), T::truncate_from(step));
            let decode = move |offset: u32| {
                T::truncate_from(offset.into()).wrapping_mul(step).wrapping_add(base)
            };
            Self::from_lanes(map_values(&offsets, decode), bounds)
        })
    }

    /// Returns the vector of `values`.
    pub fn from_integers(values: Vec<i64>) -> Self {
        Self::measure_lanes(values.into())
    }

    /// Returns the condition that is true at the set bits of `bits`.
    pub fn from_bits(bits: &BooleanBuffer) -> Self {
        let mut values = vec![1_i32; bits.len()];
        replace_unset_values(&mut values, bits, 0);
        Self::from_lanes(values, Bounds::BOOLEAN)
    }

    pub(crate) fn from_lanes<T: Lane>(values: impl Into<ScalarBuffer<T>>, bounds: Bounds) -> Self {
        let buffer = values.into();
        let length = buffer.len();
        let values =
            if bounds.min == bounds.max { Values::Constant } else { T::wrap_buffer(buffer) };
        Self { values, bounds, nulls: None, length }
    }

    /// Returns the vector of `values` with their exact bounds.
    pub(crate) fn measure_lanes<T: Lane>(values: ScalarBuffer<T>) -> Self {
        let (min, max) = find_extremes(&values).unwrap_or_default();
        Self::from_lanes(values, Bounds::new(min.into(), max.into()))
    }

    /// Concatenates `pieces` in the smallest representation, for use as a gather table.
    pub fn build_table(pieces: &[Self]) -> Self {
        fn concatenate_lanes<T: Lane>(pieces: &[IntegerVector], bounds: Bounds) -> IntegerVector {
            let mut values = Vec::with_capacity(pieces.iter().map(|piece| piece.length).sum());

            for piece in pieces {
                // A piece without a value does not count toward the bounds.
                match bounds.contains_bounds(piece.bounds) {
                    true => values.extend_from_slice(&piece.to_lanes::<T>()),
                    false => values.resize(values.len() + piece.length, bounds.min.convert_to()),
                }
            }
            IntegerVector::from_lanes(values, bounds).with_nulls(concatenate_nulls(pieces))
        }
        let bounds = merge_value_bounds(pieces);
        if u16::BOUNDS.contains_bounds(bounds) {
            return concatenate_lanes::<u16>(pieces, bounds);
        }
        with_narrowest_lane!(bounds, T => concatenate_lanes::<T>(pieces, bounds))
    }

    /// Returns this vector with NULL also wherever `nulls` has one.
    #[inline]
    pub fn with_nulls(mut self, nulls: Option<NullBuffer>) -> Self {
        if let Some(nulls) = nulls.filter(|nulls| nulls.null_count() > 0) {
            self.nulls = NullBuffer::union(self.nulls.as_ref(), Some(&nulls));
        }
        self
    }

    /// Returns the number of values.
    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Returns a range that contains all values.
    pub fn get_bounds(&self) -> Bounds {
        self.bounds
    }

    /// Returns the validity bitmap, or `None` if no value is NULL.
    pub fn get_nulls(&self) -> Option<&NullBuffer> {
        self.nulls.as_ref()
    }

    /// Returns whether some value is not NULL.
    pub fn has_value(&self) -> bool {
        self.nulls.as_ref().map_or(0, NullBuffer::null_count) < self.length
    }

    /// Returns the value at `index`.
    #[inline]
    pub fn get_value(&self, index: usize) -> Option<i128> {
        let value =
            match_values!(self, values => values[index].convert_to(), constant => self.bounds.min);
        self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(index)).then_some(value)
    }

    /// Returns the size of the buffers.
    pub fn get_byte_count(&self) -> usize {
        let value_byte_count = match_values!(self, values => values.inner().len(), constant => 0);
        value_byte_count + self.nulls.as_ref().map_or(0, |nulls| nulls.buffer().len())
    }

    /// Returns the value at each of `indices`. It is unspecified for an index beyond the last.
    pub fn take_values(&self, indices: &[u32]) -> Self {
        let (bounds, length) = (self.bounds, indices.len());
        let taken = match_values!(self,
            table => with_narrowest_lane!(bounds, T => {
                Self::from_lanes(gather_values(table, indices, Lane::convert_to::<T>), bounds)
            }),
            constant => Self::repeat_value(Some(bounds.min), length)
        );
        taken.with_nulls(self.nulls.as_ref().map(|nulls| take_bits(nulls.inner(), indices).into()))
    }

    /// Like [`Self::take_values`], but keeps the representation, which may be narrower.
    pub fn take_stored_values(&self, indices: &[u32]) -> Self {
        let taken = match_values!(self,
            table => Self::from_lanes(gather_values(table, indices, |value| value), self.bounds),
            constant => Self::repeat_value(Some(self.bounds.min), indices.len())
        );
        taken.with_nulls(self.nulls.as_ref().map(|nulls| take_bits(nulls.inner(), indices).into()))
    }

    /// Returns the values at the set bits of `mask`, which must have the same length.
    pub fn filter_values(&self, mask: &BooleanBuffer) -> Self {
        let selected = match_values!(self,
            values => Self::from_lanes(filter_values(values, mask), self.bounds),
            constant => Self::repeat_value(Some(self.bounds.min), mask.count_set_bits())
        );
        selected
            .with_nulls(self.nulls.as_ref().map(|nulls| filter_bits(nulls.inner(), mask).into()))
    }

    /// Sets the value at each of `indices` to that of `replacements`, in the smallest representation.
    /// The values are copied only if they are shared or need a wider type.
    pub fn replace_values(&mut self, indices: &[u32], replacements: &Self) {
        fn replace_lanes<T: Lane>(
            old: IntegerVector,
            indices: &[u32],
            new: &IntegerVector,
            bounds: Bounds,
        ) -> IntegerVector {
            let lanes = old.to_lanes::<T>();
            drop(old);
            let mut lanes = Vec::from(lanes);
            for (position, &index) in indices.iter().enumerate() {
                lanes[index as usize] = new.get_value(position).unwrap_or(bounds.min).convert_to();
            }
            IntegerVector::from_lanes(lanes, bounds)
        }
        if indices.is_empty() {
            return;
        }
        let old = std::mem::replace(self, Self::repeat_value(None, 0));
        let changes_validity = |&(position, &index): &(usize, &u32)| {
            old.get_value(index as usize).is_some() != replacements.get_value(position).is_some()
        };
        let flipped: Vec<_> =
            indices.iter().enumerate().filter(changes_validity).map(|(_, &index)| index).collect();
        let mut nulls = old.nulls.clone();
        if !flipped.is_empty() {
            let validity =
                nulls.map_or_else(|| BooleanBuffer::new_set(old.length), NullBuffer::into_inner);
            nulls = Some((&validity ^ &build_bitmap(old.length, flipped)).into());
        }
        let bounds = if replacements.has_value() {
            old.bounds.merge_bounds(replacements.bounds)
        } else {
            old.bounds
        };
        let replaced = match u16::BOUNDS.contains_bounds(bounds) {
            true => replace_lanes::<u16>(old, indices, replacements, bounds),
            false => {
                with_narrowest_lane!(bounds, T => replace_lanes::<T>(old, indices, replacements, bounds))
            }
        };
        *self = replaced.with_nulls(nulls);
    }

    /// Makes the bounds those of the stored values.
    pub(crate) fn narrow_bounds(&mut self) {
        let measured =
            match_values!(self, values => Self::measure_lanes(values.clone()), constant => return);
        (self.values, self.bounds) = (measured.values, measured.bounds);
    }

    /// Returns a copy with exact bounds, in the smallest representation.
    pub fn compact_values(&self) -> Self {
        let measured = match_values!(self,
            values => Self::measure_lanes(values.clone()),
            constant => return self.clone()
        );
        Self::build_table(&[measured.with_nulls(self.nulls.clone())])
    }

    /// Returns the `length` values from index `start` on, which share this vector's buffers.
    pub fn slice_values(&self, start: usize, length: usize) -> Self {
        let sliced = match_values!(self,
            values => Self::from_lanes(values.slice(start, length), self.bounds),
            constant => Self::repeat_value(Some(self.bounds.min), length)
        );
        sliced.with_nulls(self.nulls.as_ref().map(|nulls| nulls.slice(start, length)))
    }

    /// Returns one bit per value, which is set where the value is neither NULL nor 0.
    pub fn find_true_rows(&self) -> BooleanBuffer {
        let bits = match_values!(self,
            values => pack_bits(values, |value| value != 0),
            constant => match self.bounds.min {
                0 => BooleanBuffer::new_unset(self.length),
                _ => BooleanBuffer::new_set(self.length),
            }
        );
        self.nulls.as_ref().map_or_else(|| bits.clone(), |nulls| &bits & nulls.inner())
    }

    /// Returns the lower 32 bits of each `value - base`, and `null_index` for each NULL.
    pub fn to_indices(&self, base: i128, null_index: u32) -> ScalarBuffer<u32> {
        if let (Values::I32(values), 0, None) = (&self.values, base, &self.nulls) {
            return values.inner().clone().into();
        }
        let base = base as u32;
        let mut indices = match_values!(self,
            values => map_values(values, move |value| {
                (value.convert_to::<i32>() as u32).wrapping_sub(base)
            }),
            constant => vec![(self.bounds.min as u32).wrapping_sub(base); self.length]
        );
        if let Some(nulls) = &self.nulls {
            replace_unset_values(&mut indices, nulls.inner(), null_index);
        }
        indices.into()
    }

    /// Returns the lower 64 bits of each stored value.
    pub fn to_integers(&self) -> ScalarBuffer<i64> {
        self.to_lanes()
    }

    /// Does what [`Self::to_integers`] does, with `replacement` for each NULL.
    pub fn to_integers_or(&self, replacement: i64) -> ScalarBuffer<i64> {
        self.replace_nulls(replacement)
    }

    /// Returns the stored values as `T`, which must hold them.
    pub(crate) fn to_lanes<T: Lane>(&self) -> ScalarBuffer<T> {
        T::unwrap_buffer(&self.values).cloned().unwrap_or_else(|| {
            match_values!(self,
                values => map_values(values, Lane::convert_to::<T>).into(),
                constant => vec![self.bounds.min.convert_to::<T>(); self.length].into()
            )
        })
    }

    /// Returns the stored values as `T`, with `replacement` for each NULL.
    pub(crate) fn replace_nulls<T: Lane>(&self, replacement: T) -> ScalarBuffer<T> {
        let Some(nulls) = &self.nulls else { return self.to_lanes() };
        let mut values = Vec::from(self.to_lanes::<T>());
        replace_unset_values(&mut values, nulls.inner(), replacement);
        values.into()
    }

    pub(crate) fn visit_null_rows(&self, visit: impl FnMut(usize)) {
        if let Some(nulls) = &self.nulls {
            (!nulls.inner()).set_indices().for_each(visit);
        }
    }

    /// Returns the value of all rows, if they are known to be equal and not NULL.
    pub(crate) fn get_constant(&self) -> Option<i128> {
        (self.is_constant() && self.nulls.is_none()).then_some(self.bounds.min)
    }

    pub(crate) fn is_constant(&self) -> bool {
        matches!(self.values, Values::Constant)
    }
}

/// Returns the bounds of those of `pieces` that have a value.
pub(crate) fn merge_value_bounds(pieces: &[IntegerVector]) -> Bounds {
    let bounds = pieces.iter().filter(|piece| piece.has_value()).map(|piece| piece.bounds);
    bounds.reduce(Bounds::merge_bounds).unwrap_or(Bounds::new(0, 0))
}

pub(crate) fn concatenate_nulls(pieces: &[IntegerVector]) -> Option<NullBuffer> {
    let mut nulls = NullBufferBuilder::new(pieces.iter().map(|piece| piece.length).sum());
    for piece in pieces {
        match &piece.nulls {
            Some(piece_nulls) => nulls.append_buffer(piece_nulls),
            None => nulls.append_n_non_nulls(piece.length),
        }
    }
    nulls.finish()
}
