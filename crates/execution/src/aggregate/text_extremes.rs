//! The grouped `min` and `max` of text.
//!
//! DataFusion's accumulator takes time for every group in every batch, and has one allocation for each
//! group. This one compares the first bytes of a text as one integer, which is all of a short text.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder, BooleanArray, StringArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature,
};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use itertools::Itertools;
use rumordb_kernels::gather_values;

/// A *prefix* holds up to this many bytes of a text, and then its length plus one. NULL has the prefix 0.
const PREFIX_LENGTH: usize = 15;
/// The last byte of the prefix of any longer text.
const LONG_MARKER: u8 = PREFIX_LENGTH as u8 + 2;

/// Returns the equivalent of `plan`, if it is a grouped aggregate with a `min` or `max` of text.
pub fn replace_text_extremes(
    plan: &Arc<dyn ExecutionPlan>,
) -> Result<Option<Arc<dyn ExecutionPlan>>> {
    let is_text_extreme = |call: &Arc<AggregateFunctionExpr>| {
        matches!(call.fun().name(), "min" | "max")
            && *call.field().data_type() == DataType::Utf8
            && call.order_bys().is_empty()
    };
    let Some(aggregate) = plan.downcast_ref::<AggregateExec>().filter(|aggregate| {
        !aggregate.group_expr().is_true_no_grouping()
            && aggregate.aggr_expr().iter().any(is_text_extreme)
    }) else {
        return Ok(None);
    };
    let replace_call = |call: &Arc<AggregateFunctionExpr>| -> Result<_> {
        if !is_text_extreme(call) {
            return Ok(call.clone());
        }
        let function = Arc::new(TextExtreme(call.fun().clone()).into());
        let builder = AggregateExprBuilder::new(function, call.expressions());
        Ok(Arc::new(builder.schema(aggregate.input_schema()).alias(call.name()).build()?))
    };
    Ok(Some(Arc::new(AggregateExec::try_new(
        *aggregate.mode(),
        aggregate.group_expr().clone(),
        aggregate.aggr_expr().iter().map(replace_call).try_collect()?,
        aggregate.filter_expr().to_vec(),
        aggregate.input().clone(),
        aggregate.input_schema(),
    )?)))
}

/// DataFusion's `min` or `max`, with another accumulator for groups.
#[derive(Debug, PartialEq, Eq, Hash)]
struct TextExtreme(AggregateUDF);

impl AggregateUDFImpl for TextExtreme {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Utf8)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(arguments)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(arguments)
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Extremes { is_min: self.name() == "min", ..Extremes::default() }))
    }
}

#[derive(Default)]
struct Extremes {
    is_min: bool,
    prefixes: Vec<u128>,
    /// The whole text of each group whose prefix ends with [`LONG_MARKER`]. Later groups may be missing.
    long_texts: Vec<Box<[u8]>>,
    long_text_size: usize,
}

impl Extremes {
    fn replace_long_text(&mut self, group: usize, text: &[u8]) {
        self.long_texts.resize(self.long_texts.len().max(group + 1), Box::default());
        let previous_text = std::mem::replace(&mut self.long_texts[group], text.into());
        self.long_text_size = self.long_text_size + text.len() - previous_text.len();
    }
}

impl GroupsAccumulator for Extremes {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.prefixes.resize(group_count, 0);
        let texts = apply_filter(&values[0], filter)?;
        let texts = texts.as_string::<i32>();
        // Loading all prefixes first overlaps their cache misses.
        let indices = Vec::from_iter(groups.iter().map(|&group| group as u32));
        std::hint::black_box(gather_values(&self.prefixes, &indices, |prefix| prefix as u8));
        for (row, &group) in groups.iter().enumerate().filter(|&(row, _)| texts.is_valid(row)) {
            let text = texts.value(row).as_bytes();
            let (prefix, current) = (compute_prefix(text), self.prefixes[group]);
            let is_better = match prefix == current {
                true if prefix as u8 != LONG_MARKER => false,
                true if self.is_min => *text < *self.long_texts[group],
                true => *text > *self.long_texts[group],
                false => current == 0 || (prefix < current) == self.is_min,
            };
            if is_better {
                self.prefixes[group] = prefix;
                if prefix as u8 == LONG_MARKER {
                    self.replace_long_text(group, text);
                }
            }
        }
        Ok(())
    }

    fn merge_batch(&mut self, values: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.update_batch(values, groups, None, count)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let prefixes = emit_to.take_needed(&mut self.prefixes);
        let long_count = self.long_texts.len().min(prefixes.len());
        let long_texts = Vec::from_iter(self.long_texts.drain(..long_count));
        self.long_text_size -= long_texts.iter().map(|text| text.len()).sum::<usize>();
        if self.long_texts.is_empty() {
            self.long_texts = Vec::new();
        }
        let mut texts = BinaryBuilder::with_capacity(prefixes.len(), 0);
        for (group, prefix) in prefixes.into_iter().enumerate() {
            match prefix as u8 {
                0 => texts.append_null(),
                LONG_MARKER => texts.append_value(&long_texts[group]),
                marker => texts.append_value(&prefix.to_be_bytes()[..usize::from(marker) - 1]),
            }
        }
        Ok(Arc::new(StringArray::try_from_binary(texts.finish())?))
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit_to)?])
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        Ok(vec![apply_filter(&values[0], filter)?])
    }

    fn size(&self) -> usize {
        16 * (self.prefixes.capacity() + self.long_texts.capacity()) + self.long_text_size
    }
}

/// Returns `texts` with NULL in the rows that `filter` rejects.
fn apply_filter(texts: &ArrayRef, filter: Option<&BooleanArray>) -> Result<ArrayRef> {
    let Some(filter) = filter else { return Ok(texts.clone()) };
    let selected = NullBuffer::union(Some(&filter.values().clone().into()), filter.nulls());
    let (offsets, bytes, nulls) = texts.as_string::<i32>().clone().into_parts();
    let nulls = NullBuffer::union(nulls.as_ref(), selected.as_ref());
    Ok(Arc::new(StringArray::try_new(offsets, bytes, nulls)?))
}

/// Returns an integer with the order of `text`, except among long texts that start alike.
fn compute_prefix(text: &[u8]) -> u128 {
    let (mut bytes, length) = ([0; PREFIX_LENGTH + 1], text.len().min(PREFIX_LENGTH));
    bytes[..length].copy_from_slice(&text[..length]);
    u128::from_be_bytes(bytes) | (text.len() as u128 + 1).min(LONG_MARKER.into())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn results_are_the_extremes_of_the_selected_texts(
            rows in vec((0..4_usize, prop::option::of("(x{13})?[aä\\x00]{0,4}"), any::<Option<bool>>()), 0..60),
            is_min: bool,
        ) {
            let mut extremes = Extremes { is_min, ..Extremes::default() };
            extremes.prefixes.resize(4, 0);
            for rows in rows.chunks(9) {
                let (groups, texts, flags): (Vec<_>, Vec<_>, Vec<_>) = rows.iter().cloned().multiunzip();
                let texts: ArrayRef = Arc::new(StringArray::from(texts));
                extremes.update_batch(&[texts], &groups, Some(&flags.into()), 4).unwrap();
            }
            let results = [EmitTo::First(1), EmitTo::All].map(|part| extremes.evaluate(part).unwrap());
            for (group, actual) in results.iter().flat_map(|texts| texts.as_string::<i32>()).enumerate() {
                let selected = rows.iter().filter(|row| row.0 == group && row.2 == Some(true));
                let texts = selected.filter_map(|row| row.1.as_deref());
                prop_assert_eq!(actual, if is_min { texts.min() } else { texts.max() });
            }
            prop_assert_eq!(extremes.long_text_size, 0);
        }
    }
}
