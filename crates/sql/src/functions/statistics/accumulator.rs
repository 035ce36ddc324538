//! DataFusion's accumulators for any kind of [`Moments`].

use std::collections::HashSet;
use std::fmt::Debug;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder, BooleanArray, new_empty_array};
use arrow::buffer::NullBuffer;
use arrow::compute::sort;
use arrow::datatypes::DataType;
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use rumordb_types::SqlResult;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::wrap_error;

/// The state of one group. The default is that of no rows.
pub(super) trait Moments:
    Clone + Debug + Default + Serialize + DeserializeOwned + Send + Sync + 'static
{
    /// Adds each of `rows`, a row index of `arguments` with its group index, to `groups`.
    fn add_rows(
        groups: &mut [Self],
        arguments: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> SqlResult<()>;

    fn merge_moments(&mut self, other: Self) -> SqlResult<()>;

    /// Returns the statistic `name` of each of `groups`, whose values have `value_type`.
    fn compute_statistics(
        groups: &[Self],
        name: &str,
        value_type: &DataType,
    ) -> SqlResult<ArrayRef>;
}

#[derive(Clone, Debug)]
pub(super) struct GroupedMoments<M> {
    name: &'static str,
    value_type: DataType,
    groups: Vec<M>,
}

impl<M: Moments> GroupedMoments<M> {
    pub(super) fn new(name: &'static str, value_type: &DataType) -> Self {
        Self { name, value_type: value_type.clone(), groups: Vec::new() }
    }
}

impl<M: Moments> GroupsAccumulator for GroupedMoments<M> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        group_indices: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.groups.resize(group_count, M::default());
        let filter_masks = filter
            .into_iter()
            .flat_map(|filter| [Some(filter.values().clone().into()), filter.nulls().cloned()]);
        let masks = values.iter().map(|array| array.logical_nulls()).chain(filter_masks);
        let selection = masks
            .fold(None, |selection, mask| NullBuffer::union(selection.as_ref(), mask.as_ref()));
        let rows = group_indices.iter().copied().enumerate();
        let rows =
            rows.filter(|&(row, _)| selection.as_ref().is_none_or(|mask| mask.is_valid(row)));
        M::add_rows(&mut self.groups, values, rows).map_err(wrap_error)
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        group_indices: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.groups.resize(group_count, M::default());
        for (state, &group) in states[0].as_binary::<i32>().iter().zip(group_indices) {
            let moments = postcard::from_bytes(state.unwrap_or_default()).map_err(|error| {
                internal_datafusion_err!("invalid state of {}: {error}", self.name)
            })?;
            self.groups[group].merge_moments(moments).map_err(wrap_error)?;
        }
        Ok(())
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        M::compute_statistics(&emit_to.take_needed(&mut self.groups), self.name, &self.value_type)
            .map_err(wrap_error)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let mut states = BinaryBuilder::new();
        for moments in emit_to.take_needed(&mut self.groups) {
            states.append_value(postcard::to_vec(&moments).expect("moments are plain numbers"));
        }
        Ok(vec![Arc::new(states.finish())])
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let (mut rows, row_count) = (Self::new(self.name, &self.value_type), values[0].len());
        rows.update_batch(values, &Vec::from_iter(0..row_count), filter, row_count)?;
        rows.state(EmitTo::All)
    }

    fn size(&self) -> usize {
        self.groups.capacity() * size_of::<M>()
    }
}

/// An aggregate without `GROUP BY`, or the frame of a window.
#[derive(Debug)]
pub(super) struct SingleGroup<M>(GroupedMoments<M>);

impl<M: Moments> SingleGroup<M> {
    pub(super) fn new(name: &'static str, value_type: &DataType) -> Self {
        Self(GroupedMoments { groups: vec![M::default()], ..GroupedMoments::new(name, value_type) })
    }
}

impl<M: Moments> Accumulator for SingleGroup<M> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.update_batch(values, &vec![0; values[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(states, &vec![0; states[0].len()], 1)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.0.clone().evaluate(EmitTo::All)?, 0)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::try_from_array(&self.0.clone().state(EmitTo::All)?[0], 0)?])
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.0.size()
    }
}

/// An aggregate with `DISTINCT`, whose state is the set of its values.
#[derive(Debug)]
pub(super) struct DistinctValues<M> {
    /// Stays empty. Each evaluation adds the values to a copy.
    template: GroupedMoments<M>,
    values: HashSet<ScalarValue>,
}

impl<M: Moments> DistinctValues<M> {
    pub(super) fn new(name: &'static str, value_type: &DataType) -> Self {
        Self { template: GroupedMoments::new(name, value_type), values: HashSet::new() }
    }

    /// PostgreSQL adds the values in ascending order, on which floating-point results depend.
    fn sort_values(&self) -> Result<ArrayRef> {
        if self.values.is_empty() {
            return Ok(new_empty_array(&self.template.value_type));
        }
        Ok(sort(&ScalarValue::iter_to_array(self.values.iter().cloned())?, None)?)
    }
}

impl<M: Moments> Accumulator for DistinctValues<M> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for row in (0..values[0].len()).filter(|&row| values[0].is_valid(row)) {
            self.values.insert(ScalarValue::try_from_array(&values[0], row)?);
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0]
            .as_list::<i32>()
            .iter()
            .flatten()
            .try_for_each(|values| self.update_batch(&[values]))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut group = SingleGroup(self.template.clone());
        group.update_batch(&[self.sort_values()?])?;
        group.evaluate()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![SingleRowListArrayBuilder::new(self.sort_values()?).build_list_scalar()])
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<ScalarValue>()
    }
}
