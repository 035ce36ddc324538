//! The state of aggregate functions, with one slot per group.

use arrow::buffer::BooleanBuffer;
use rumordb_types::{SqlError, SqlResult, SqlState};
use serde::{Deserialize, Serialize};

use crate::conversion::toggle_float_order;
use crate::loops::{find_extremes, map_values, pack_bits, scatter_values};
use crate::selection::{filter_bits, filter_values};
use crate::vector::{IntegerVector, Lane};

/// An aggregate function of one argument. Each ignores NULL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are the SQL functions of the same names")]
pub enum AggregateFunction {
    Count,
    Sum,
    Min,
    Max,
    /// The sum of floats in the form of [`IntegerVector::from_array`], in the order of their rows.
    FloatSum,
}

impl AggregateFunction {
    /// Returns the function with the SQL `name`.
    pub fn from_name(name: &str) -> Option<Self> {
        [Self::Count, Self::Sum, Self::Min, Self::Max]
            .into_iter()
            .find(|function| function.get_name() == name)
    }

    /// Returns the SQL name.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Count => "count",
            Self::Sum | Self::FloatSum => "sum",
            Self::Min => "min",
            Self::Max => "max",
        }
    }

    /// Returns the function that combines partial results of this one.
    pub fn get_merge_function(self) -> Self {
        if self == Self::Count { Self::Sum } else { self }
    }

    /// Returns the result for all of `argument` as one value, or `None` if it needs over 64 bits.
    pub(crate) fn reduce_vector(self, argument: &IntegerVector) -> Option<IntegerVector> {
        let (bounds, length) = (argument.bounds, argument.length);
        let value_count = length - argument.nulls.as_ref().map_or(0, |nulls| nulls.null_count());
        let magnitude = bounds.get_magnitude().saturating_mul(if self == Self::Sum {
            length as u128
        } else {
            1
        });
        let find_extremes =
            |replacement: i128| find_extremes(&argument.replace_nulls(replacement as i64));
        let result = match self {
            Self::Count => Some(value_count as i64),
            Self::FloatSum => return None,
            _ if magnitude > i64::MAX as u128 => return None,
            _ if value_count == 0 => None,
            Self::Sum => Some(argument.replace_nulls(0_i64).iter().sum()),
            Self::Min => Some(find_extremes(bounds.max)?.0),
            Self::Max => Some(find_extremes(bounds.min)?.1),
        };
        Some(IntegerVector::repeat_value(result.map(i128::from), 1))
    }
}

/// The accumulators of several functions over the same rows.
///
/// They share one flag per slot that says whether it has a row, and need flags of their own only
/// after a NULL argument. A sum of positive values, such as a count, replaces the shared flags.
#[derive(Debug)]
pub(crate) struct Accumulators {
    /// Unused while some accumulator is a sum of positive values.
    has_row: Vec<bool>,
    accumulators: Vec<Accumulator>,
}

#[derive(Clone, Debug)]
struct Accumulator {
    function: AggregateFunction,
    states: States,
    /// A bound on the absolute values of `states`, which decides their type.
    magnitude: u128,
    is_positive_sum: bool,
    /// Whether each slot has an argument other than NULL. `None` while all slots with a row have.
    has_value: Option<Vec<bool>>,
    /// For a count that has had no NULL argument, the index of an earlier such count. It then uses
    /// the states of that one.
    equal_count: Option<usize>,
}

#[derive(Clone, Debug)]
enum States {
    I32(Vec<i32>),
    I64(Vec<i64>),
    I128(Vec<i128>),
}

/// Evaluates `$body` with `$values` bound to the vector of `$states`.
macro_rules! match_states {
    ($states:expr, $values:ident => $body:expr) => {
        match $states {
            States::I32($values) => $body,
            States::I64($values) => $body,
            States::I128($values) => $body,
        }
    };
}

impl Accumulators {
    pub(crate) fn new(functions: impl IntoIterator<Item = AggregateFunction>) -> Self {
        let mut first_count = None;
        let build_accumulator = |(index, function): (usize, AggregateFunction)| Accumulator {
            function,
            states: match function {
                AggregateFunction::FloatSum => States::I64(Vec::new()),
                _ => States::I32(Vec::new()),
            },
            magnitude: 0,
            is_positive_sum: function.get_merge_function() == AggregateFunction::Sum,
            has_value: None,
            equal_count: (function == AggregateFunction::Count)
                .then(|| *first_count.get_or_insert(index))
                .filter(|&first_index| first_index != index),
        };
        let accumulators = functions.into_iter().enumerate().map(build_accumulator).collect();
        Self { has_row: Vec::new(), accumulators }
    }

    /// Adds one row per element of `slots`, each below `slot_count`, which must never decrease.
    pub(crate) fn add_rows(
        &mut self,
        slot_count: usize,
        slots: &[u32],
        arguments: &[IntegerVector],
    ) -> SqlResult<()> {
        self.separate_counts(arguments);
        for (index, argument) in arguments.iter().enumerate() {
            self.prepare_flags(index, argument);
        }
        for (accumulator, argument) in self.accumulators.iter_mut().zip(arguments) {
            if accumulator.equal_count.is_some() {
                continue;
            }
            accumulator.add_values(slot_count, slots, argument)?;
            match (&mut accumulator.has_value, &argument.nulls) {
                (Some(flags), Some(nulls)) => {
                    set_flags(flags, slot_count, &filter_values(slots, nulls.inner()))
                }
                (Some(flags), None) => set_flags(flags, slot_count, slots),
                (None, _) => {}
            }
        }
        if self.list_positive_sums().next().is_none() {
            set_flags(&mut self.has_row, slot_count, slots);
        }
        Ok(())
    }

    /// Returns whether each slot has a row.
    pub(crate) fn find_used_slots(&self) -> BooleanBuffer {
        match self.list_positive_sums().next() {
            Some(sum) => match_states!(&sum.states, values => pack_bits(values, |value| value > 0)),
            None => pack_bits(&self.has_row, |has_row| has_row),
        }
    }

    /// Returns the result of each function for the set bits of `slots`.
    pub(crate) fn read_results(&self, slots: &BooleanBuffer) -> Vec<IntegerVector> {
        let read_result = |accumulator: &Accumulator| {
            let accumulator =
                accumulator.equal_count.map_or(accumulator, |index| &self.accumulators[index]);
            let result = match_states!(&accumulator.states,
                values => IntegerVector::measure_lanes(filter_values(values, slots).into())
            );
            let find_valid_rows =
                |flags: &Vec<bool>| filter_bits(&pack_bits(flags, |flag| flag), slots).into();
            result.with_nulls(accumulator.has_value.as_ref().map(find_valid_rows))
        };
        self.accumulators.iter().map(read_result).collect()
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        let count_bytes = |accumulator: &Accumulator| {
            accumulator.has_value.as_ref().map_or(0, Vec::capacity)
                + match_states!(&accumulator.states, values => values.capacity() * values.first().map_or(0, size_of_val))
        };
        self.has_row.capacity() + self.accumulators.iter().map(count_bytes).sum::<usize>()
    }

    fn list_positive_sums(&self) -> impl Iterator<Item = &Accumulator> {
        self.accumulators.iter().filter(|one| one.is_positive_sum && one.equal_count.is_none())
    }

    /// Gives each count states of its own if `arguments` can make it differ from its equal one.
    fn separate_counts(&mut self, arguments: &[IntegerVector]) {
        for (index, argument) in arguments.iter().enumerate() {
            if let Some(other_index) = self.accumulators[index].equal_count
                && (argument.nulls.is_some() || arguments[other_index].nulls.is_some())
            {
                self.accumulators[index] = self.accumulators[other_index].clone();
            }
        }
    }

    /// Creates the flags that become necessary when the accumulator with `index` gets `argument`.
    fn prepare_flags(&mut self, index: usize, argument: &IntegerVector) {
        let Accumulator { function, is_positive_sum, ref has_value, .. } = self.accumulators[index];
        let is_count = function == AggregateFunction::Count;
        if !is_count && argument.nulls.is_some() && has_value.is_none() {
            self.accumulators[index].has_value = Some(self.find_used_slots().iter().collect());
        }
        if is_positive_sum && (argument.nulls.is_some() || !is_count && argument.bounds.min <= 0) {
            if self.list_positive_sums().count() == 1 {
                self.has_row = self.find_used_slots().iter().collect();
            }
            self.accumulators[index].is_positive_sum = false;
        }
    }
}

impl Accumulator {
    fn add_values(
        &mut self,
        slot_count: usize,
        slots: &[u32],
        argument: &IntegerVector,
    ) -> SqlResult<()> {
        if let (AggregateFunction::FloatSum, States::I64(sums)) = (self.function, &mut self.states)
        {
            return add_floats(sums, slot_count, slots, argument);
        }
        let ones =
            IntegerVector::repeat_value(Some(1), slots.len()).with_nulls(argument.nulls.clone());
        let argument = if self.function == AggregateFunction::Count { &ones } else { argument };
        let (function, magnitude) =
            (self.function.get_merge_function(), argument.bounds.get_magnitude());
        self.magnitude = match function {
            AggregateFunction::Sum => {
                self.magnitude.saturating_add(magnitude.saturating_mul(slots.len() as u128))
            }
            _ => self.magnitude.max(magnitude),
        };
        // The limits of a type stay reserved for the slots of `min` and `max` that have no value.
        if let States::I32(values) = &self.states
            && self.magnitude >= i32::MAX as u128
        {
            self.states = States::I64(widen_states(function, values));
        }
        if let States::I64(values) = &self.states
            && self.magnitude >= i64::MAX as u128
        {
            self.states = States::I128(widen_states(function, values));
        }
        if let (AggregateFunction::Sum, States::I64(sums)) = (function, &mut self.states)
            && i32::BOUNDS.contains_bounds(argument.bounds)
        {
            sums.resize(slot_count, 0);
            scatter_values(sums, slots, &argument.replace_nulls(0_i32), |sum, value| {
                sum + i64::from(value)
            });
            return Ok(());
        }
        if self.function == AggregateFunction::Count && argument.nulls.is_none() {
            match_states!(&mut self.states, counts => {
                counts.resize(slot_count, 0);
                scatter_values(counts, slots, slots, |count, _| count + 1);
            });
            return Ok(());
        }
        let mut has_overflow = false;
        match_states!(&mut self.states, states => {
            let identity = get_identity(function);
            states.resize(slot_count, identity);
            let values = argument.replace_nulls(identity);
            match function {
                AggregateFunction::Min => scatter_values(states, slots, &values, Ord::min),
                AggregateFunction::Max => scatter_values(states, slots, &values, Ord::max),
                _ if self.magnitude <= i128::MAX as u128 => scatter_values(states, slots, &values, |sum, value| sum + value),
                _ => scatter_values(states, slots, &values, |sum, value| {
                    let (sum, is_overflow) = sum.overflowing_add(value);
                    has_overflow |= is_overflow;
                    sum
                }),
            }
        });
        match has_overflow {
            true => Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "sum out of range")),
            false => Ok(()),
        }
    }
}

fn add_floats(
    sums: &mut Vec<i64>,
    slot_count: usize,
    slots: &[u32],
    argument: &IntegerVector,
) -> SqlResult<()> {
    let (identity, mut has_overflow) = (get_identity(AggregateFunction::FloatSum), false);
    sums.resize(slot_count, identity);
    scatter_values(sums, slots, &argument.replace_nulls(identity), |sum, value| {
        let [sum, value] = [sum, value].map(|bits| f64::from_bits(toggle_float_order(bits) as u64));
        has_overflow |= (sum + value).is_infinite() & sum.is_finite() & value.is_finite();
        toggle_float_order((sum + value).to_bits() as i64)
    });
    match has_overflow {
        true => Err(SqlError::new(
            SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
            "double precision out of range",
        )),
        false => Ok(()),
    }
}

/// Returns the value that does not change the result of `function`.
fn get_identity<T: Lane>(function: AggregateFunction) -> T {
    T::truncate_from(match function {
        AggregateFunction::Count | AggregateFunction::Sum => 0,
        AggregateFunction::FloatSum => toggle_float_order((-0.0_f64).to_bits() as i64).into(),
        AggregateFunction::Min => T::BOUNDS.max,
        AggregateFunction::Max => T::BOUNDS.min,
    })
}

fn widen_states<T: Lane, W: Lane>(function: AggregateFunction, states: &[T]) -> Vec<W> {
    let (narrow_identity, identity) = (get_identity(function), get_identity(function));
    map_values(
        states,
        move |state| if state == narrow_identity { identity } else { state.convert_to() },
    )
}

fn set_flags(flags: &mut Vec<bool>, slot_count: usize, slots: &[u32]) {
    flags.resize(slot_count, false);
    // With few groups, every slot soon has a row.
    if slot_count > slots.len() || flags.contains(&false) {
        scatter_values(flags, slots, slots, |_, _| true);
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn counts_that_share_states_differ_after_their_first_null(
            batches in vec(vec((0_u32..4, prop::array::uniform3(prop::bool::weighted(0.9))), 1..4), 1..6),
        ) {
            let mut accumulators = Accumulators::new([AggregateFunction::Count; 3]);
            let mut expected = std::collections::BTreeMap::<u32, [i64; 3]>::new();
            for rows in &batches {
                let build_argument = |index: usize| {
                    let nulls = rows.iter().map(|(_, is_valid)| is_valid[index]).collect();
                    IntegerVector::repeat_value(Some(7), rows.len()).with_nulls(Some(nulls))
                };
                let slots = Vec::from_iter(rows.iter().map(|(slot, _)| *slot));
                accumulators.add_rows(4, &slots, &[0, 1, 2].map(build_argument)).unwrap();
                for (slot, is_valid) in rows {
                    let counts = expected.entry(*slot).or_default().iter_mut();
                    counts.zip(is_valid).for_each(|(count, &is_valid)| *count += i64::from(is_valid));
                }
            }
            let results = accumulators.read_results(&accumulators.find_used_slots());
            for (index, counts) in results.iter().enumerate() {
                let expected = Vec::from_iter(expected.values().map(|counts| counts[index]));
                prop_assert_eq!(counts.to_integers().to_vec(), expected);
            }
        }
    }
}
