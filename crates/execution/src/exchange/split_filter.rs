//! Lets the scan of a [`crate::Routing::RegionSplitHash`] skip the rows that its task would drop.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, NullArray, RecordBatch};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};
use itertools::Itertools;
use rumordb_kernels::pack_bits;
use rumordb_types::SqlResult;

use super::{ShareMapping, find_split_group, hash_keys};
use crate::key_filter::evaluate_keys;
use crate::task::Fragment;
use crate::{HeavyHitterRouting, KeyFilterExec};

/// The filter tests this many upper bits of the hash of a key.
const SLOT_BITS: u32 = 15;

/// Keeps all rows that one task sends, and a few others.
#[derive(Debug)]
pub struct SplitFilter {
    keys: Vec<Arc<dyn PhysicalExpr>>,
    columns: Vec<usize>,
    is_slot_kept: Box<[bool; 1 << SLOT_BITS]>,
}

impl SplitFilter {
    /// Returns the filter of task `task_index`, if the output of `fragment` is split, and consists of the
    /// rows of one leaf.
    pub(crate) fn new(fragment: &Fragment, task_index: usize) -> Option<Self> {
        let routing = fragment.output.hash_routing.as_ref()?;
        let ShareMapping::Split(groups) = &routing.share_mapping else { return None };
        let (mut leaf, mut keys) = (&fragment.plan, fragment.keys.clone());
        while let [input] = leaf.children()[..] {
            keys = keys.iter().map(|key| find_input_key(leaf, key)).collect::<Option<_>>()?;
            leaf = input;
        }
        let heavy_hitters = routing.heavy_hitters.as_ref();
        if !leaf.children().is_empty()
            || heavy_hitters.is_some_and(|heavy| heavy.routing == HeavyHitterRouting::SelfJoin)
        {
            return None;
        }
        let mut is_slot_kept = Box::new([false; 1 << SLOT_BITS]);
        for &share in find_split_group(groups, task_index) {
            let start = routing.range_ends.get(share.wrapping_sub(1)).copied().unwrap_or(0);
            let end = routing.range_ends.get(share).copied().unwrap_or(u64::MAX);
            is_slot_kept.get_mut(locate_slot(start)..=locate_slot(end))?.fill(true);
        }
        for &hash in heavy_hitters.iter().flat_map(|heavy| &heavy.hashes) {
            is_slot_kept[locate_slot(hash)] = true;
        }
        let columns = keys.iter().flat_map(collect_columns).map(|column| column.index());
        let columns = columns.sorted().dedup().collect_vec();
        (!columns.is_empty()).then(|| Self { keys, columns, is_slot_kept })
    }

    /// Returns the ascending indices of the output columns of the leaf that the filter reads.
    pub fn get_columns(&self) -> &[usize] {
        &self.columns
    }

    /// Returns the rows to keep, given the `values` of [`Self::get_columns`].
    pub fn test_rows(&self, values: &[ArrayRef]) -> SqlResult<BooleanArray> {
        let unread_column: ArrayRef = Arc::new(NullArray::new(values[0].len()));
        let columns = (0..=self.columns[values.len() - 1]).map(|index| {
            let position = self.columns.binary_search(&index);
            ("", position.map_or(&unread_column, |position| &values[position]).clone())
        });
        let hashes = hash_keys(&evaluate_keys(&self.keys, &RecordBatch::try_from_iter(columns)?)?)?;
        let is_slot_kept = &*self.is_slot_kept;
        Ok(pack_bits(&hashes, |hash| is_slot_kept[locate_slot(hash)]).into())
    }
}

/// Returns `key` over the input of `operator`, if that handles each row by itself.
fn find_input_key(
    operator: &Arc<dyn ExecutionPlan>,
    key: &Arc<dyn PhysicalExpr>,
) -> Option<Arc<dyn PhysicalExpr>> {
    if operator.is::<CooperativeExec>() || operator.is::<KeyFilterExec>() {
        return Some(key.clone());
    }
    // Any other key may fail for a row that a filter removes.
    let column = key.downcast_ref::<Column>()?;
    if let Some(projection) = operator.downcast_ref::<ProjectionExec>() {
        return Some(projection.expr()[column.index()].expr.clone())
            .filter(|key| key.is::<Column>());
    }
    let filter = operator.downcast_ref::<FilterExec>().filter(|_| operator.fetch().is_none())?;
    let index =
        filter.projection().as_ref().map_or(column.index(), |indices| indices[column.index()]);
    Some(Arc::new(Column::new(column.name(), index)))
}

#[inline]
fn locate_slot(hash: u64) -> usize {
    (hash >> (u64::BITS - SLOT_BITS)) as usize
}
