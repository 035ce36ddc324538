//! The arguments of the aggregates of a scan, as vectors that integer accumulators can reduce.
//!
//! Sums of floats and quotients add multiples of a unit (see [`Summands`]). Each such sum has a
//! hidden grouping key after the query's own: the id of its unit. That key is constant in a vector,
//! and so costs nothing for a row.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_kernels::{
    AggregateFunction, GroupKey, Groups, IntegerVector, SummandUnit, Summands, convert_sums,
    get_type_bounds, split_decimals, split_floats, split_wide_decimals,
};
use rumordb_types::SqlResult;

use crate::scan::{Encoding, IntegerExpression, OutputCompiler, Values, VectorReader};
use crate::specification::Aggregate;

#[derive(Default)]
pub(super) struct AggregateArguments {
    distinct_arguments: Vec<IntegerExpression>,
    /// The index in `distinct_arguments` of each aggregate's argument.
    argument_indices: Vec<usize>,
    /// For each hidden key, the index of its aggregate and the unit of each id.
    unit_keys: Vec<(usize, Mutex<Vec<SummandUnit>>)>,
}

impl AggregateArguments {
    pub fn compile_arguments(
        aggregates: &[Aggregate],
        compiler: &mut OutputCompiler,
    ) -> Result<Self> {
        let mut arguments = Self::default();
        let mut expressions = Vec::new();
        for (index, Aggregate { function, argument }) in aggregates.iter().enumerate() {
            let argument_index = find_or_append(&mut expressions, argument);
            if argument_index == arguments.distinct_arguments.len() {
                arguments.distinct_arguments.push(compiler.compile_number(argument)?);
            }
            arguments.argument_indices.push(argument_index);
            if let (AggregateFunction::Sum, Encoding::Integer(data_type)) =
                (function, &arguments.distinct_arguments[argument_index].encoding)
                && get_type_bounds(data_type).is_none()
            {
                arguments.unit_keys.push((index, Mutex::default()));
            }
        }
        Ok(arguments)
    }

    pub fn count_hidden_keys(&self) -> usize {
        self.unit_keys.len()
    }

    /// Calls `add_rows` with the hidden keys and the arguments for the selected rows of `reader`.
    /// It is called again for each further unit of a sum, with NULL for the other arguments.
    pub fn evaluate_arguments(
        &self,
        reader: &mut VectorReader,
        mut add_rows: impl FnMut(&[GroupKey], &[IntegerVector]) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let values: Vec<_> = self
            .distinct_arguments
            .iter()
            .map(|argument| evaluate_argument(argument, reader))
            .try_collect()?;
        let repeat_value = |value| IntegerVector::repeat_value(value, reader.get_row_count());
        let get_vector = |&index: &usize| match &values[index] {
            Values::Vector(vector) => vector.unscaled.clone(),
            // Only `count` reads these.
            Values::Array(array) => repeat_value(Some(1)).with_nulls(array.logical_nulls()),
        };
        let mut arguments = self.argument_indices.iter().map(get_vector).collect_vec();
        let split_argument =
            |index: usize| match (&values[index], &self.distinct_arguments[index].encoding) {
                (Values::Vector(floats), Encoding::Integer(DataType::Float64)) => {
                    split_floats(&floats.unscaled)
                }
                (Values::Vector(decimals), _) => split_decimals(decimals.clone()),
                (Values::Array(decimals), _) => split_wide_decimals(decimals.as_primitive()),
            };
        let mut remaining = self
            .unit_keys
            .iter()
            .map(|&(index, _)| split_argument(self.argument_indices[index]))
            .collect_vec();
        let mut keys = vec![GroupKey::from(repeat_value(Some(0))); self.unit_keys.len()];
        loop {
            for (((index, units), key), remaining) in
                self.unit_keys.iter().zip(&mut keys).zip(&mut remaining)
            {
                if let Some(Summands { multiples, unit }) = remaining.pop() {
                    *key =
                        repeat_value(Some(find_or_append(&mut units.lock(), unit) as i128)).into();
                    arguments[*index] = multiples;
                }
            }
            add_rows(&keys, &arguments)?;
            if remaining.iter().all(Vec::is_empty) {
                return Ok(());
            }
            arguments.fill(repeat_value(None));
        }
    }

    /// Returns the partial result of each aggregate for `groups`, in the types of `fields`.
    pub fn convert_results(
        &self,
        groups: &Groups,
        fields: &[FieldRef],
    ) -> SqlResult<Vec<ArrayRef>> {
        let hidden_keys = &groups.keys[groups.keys.len() - self.unit_keys.len()..];
        let convert_result = |(index, results): (usize, &IntegerVector)| {
            let data_type = fields[index].data_type();
            let Some(((_, units), ids)) =
                self.unit_keys.iter().zip(hidden_keys).find(|(key, _)| key.0 == index)
            else {
                return results.to_array(data_type);
            };
            let (units, ids) = (units.lock().clone(), ids.values.to_indices(0, 0));
            let read_sum =
                |(group, &id): (usize, &u32)| Some((results.get_value(group)?, units[id as usize]));
            convert_sums(ids.iter().enumerate().map(read_sum), data_type)
        };
        groups.results.iter().enumerate().map(convert_result).collect()
    }
}

/// Returns an array only for values that need more than 128 bits.
fn evaluate_argument(argument: &IntegerExpression, reader: &mut VectorReader) -> SqlResult<Values> {
    let values = argument.evaluate_values(reader)?;
    Ok(values.try_to_vector(&argument.encoding).map_or(values, Values::Vector))
}

/// Returns the index of `element` in `elements`, to which it is appended if it is new.
pub(crate) fn find_or_append<T: PartialEq>(elements: &mut Vec<T>, element: T) -> usize {
    elements.iter().position(|other| *other == element).unwrap_or_else(|| {
        elements.push(element);
        elements.len() - 1
    })
}
