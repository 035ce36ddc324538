//! The grouped `min` and `max` of text and of bytes, such as the pairs of `max_by`.
//!
//! DataFusion's accumulator takes time for every group in every batch, and has one allocation for each
//! group. This one has a single buffer, and compares the first bytes of a text as one integer, which is all of a short text.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder, BooleanArray, StringArray};
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator,
};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use itertools::Itertools;
use rumordb_segment::prefetch_address;

/// A *prefix* holds up to this many bytes of a text, and then its length plus one. NULL has the prefix 0.
const PREFIX_LENGTH: usize = 15;
/// The last byte of the prefix of any longer text.
const LONG_MARKER: u8 = PREFIX_LENGTH as u8 + 2;
const PREFETCH_ROW_COUNT: usize = 16;

/// Returns the equivalent of `plan`, if it is a grouped aggregate with a `min` or `max` of text.
pub fn replace_text_extremes(
    plan: &Arc<dyn ExecutionPlan>,
) -> Result<Option<Arc<dyn ExecutionPlan>>> {
    let is_text_extreme = |call: &Arc<AggregateFunctionExpr>| {
        matches!(call.fun().name(), "min" | "max")
            && matches!(call.field().data_type(), DataType::Utf8 | DataType::Binary)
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
    rumordb_sql::delegate_function_declaration!(0);

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(arguments)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(arguments)
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        let (is_min, is_binary) =
            (self.name() == "min", *arguments.return_type() == DataType::Binary);
        Ok(Box::new(Extremes { is_min, is_binary, ..Extremes::default() }))
    }
}

#[derive(Default)]
struct Extremes {
    is_min: bool,
    is_binary: bool,
    groups: Vec<Extreme>,
    /// The long texts of `groups`, among those that have been replaced.
    bytes: Vec<u8>,
    /// The size of the former.
    used_size: usize,
}

#[derive(Clone, Copy, Default)]
struct Extreme {
    prefix: u128,
    /// The range of a long text in [`Extremes::bytes`]. It is empty for any other value.
    start: usize,
    length: usize,
}

impl Extremes {
    fn get_long_text(&self, extreme: Extreme) -> &[u8] {
        &self.bytes[extreme.start..][..extreme.length]
    }

    /// Frees the replaced texts, if they outweigh the work of copying the others.
    fn compact_bytes(&mut self) {
        if self.bytes.len() <= 2 * self.used_size + size_of_val(&self.groups[..]) {
            return;
        }
        let previous_bytes = std::mem::replace(&mut self.bytes, Vec::with_capacity(self.used_size));
        for Extreme { start, length, .. } in &mut self.groups {
            let text = &previous_bytes[*start..][..*length];
            *start = self.bytes.len();
            self.bytes.extend_from_slice(text);
        }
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
        self.groups.resize(group_count, Extreme::default());
        let texts = cast(&apply_filter(&values[0], filter)?, &DataType::Binary)?;
        let texts = texts.as_binary::<i32>();
        for (row, &group) in groups.iter().enumerate().filter(|&(row, _)| texts.is_valid(row)) {
            if let Some(&later) = groups.get(row + PREFETCH_ROW_COUNT) {
                prefetch_address(&self.groups[later]);
            }
            let (text, current) = (texts.value(row), self.groups[group]);
            let prefix = compute_prefix(text);
            let is_better = match prefix == current.prefix {
                true if prefix as u8 != LONG_MARKER => false,
                true if self.is_min => text < self.get_long_text(current),
                true => text > self.get_long_text(current),
                false => current.prefix == 0 || (prefix < current.prefix) == self.is_min,
            };
            if is_better {
                let long_text = if prefix as u8 == LONG_MARKER { text } else { &[] };
                let (start, length) = (self.bytes.len(), long_text.len());
                self.bytes.extend_from_slice(long_text);
                self.used_size = self.used_size + length - current.length;
                self.groups[group] = Extreme { prefix, start, length };
            }
        }
        self.compact_bytes();
        Ok(())
    }

    fn merge_batch(&mut self, values: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.update_batch(values, groups, None, count)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let groups = emit_to.take_needed(&mut self.groups);
        let mut texts = BinaryBuilder::with_capacity(groups.len(), 0);
        for extreme in groups {
            match extreme.prefix as u8 {
                0 => texts.append_null(),
                LONG_MARKER => texts.append_value(self.get_long_text(extreme)),
                marker => {
                    texts.append_value(&extreme.prefix.to_be_bytes()[..usize::from(marker) - 1])
                }
            }
            self.used_size -= extreme.length;
        }
        self.compact_bytes();
        Ok(match self.is_binary {
            true => Arc::new(texts.finish()),
            false => Arc::new(StringArray::try_from_binary(texts.finish())?),
        })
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
        size_of::<Extreme>() * self.groups.capacity() + self.bytes.capacity()
    }
}

/// Returns `texts` with NULL in the rows that `filter` rejects.
fn apply_filter(texts: &ArrayRef, filter: Option<&BooleanArray>) -> Result<ArrayRef> {
    let Some(filter) = filter else { return Ok(texts.clone()) };
    let selected =
        filter.nulls().map_or(filter.values().clone(), |nulls| nulls.inner() & filter.values());
    Ok(nullif(texts, &(!&selected).into())?)
}

/// Returns an integer with the order of `text`, except among long texts that start alike.
fn compute_prefix(text: &[u8]) -> u128 {
    if let Some(&bytes) = text.first_chunk() {
        return u128::from_be_bytes(bytes) & !0xff | u128::from(LONG_MARKER);
    }
    let mut bytes = [0; PREFIX_LENGTH + 1];
    bytes[..text.len()].copy_from_slice(text);
    u128::from_be_bytes(bytes) | (text.len() as u128 + 1)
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
            extremes.groups.resize(4, Extreme::default());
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
            prop_assert_eq!((extremes.used_size, extremes.bytes.len()), (0, 0));
        }
    }
}
