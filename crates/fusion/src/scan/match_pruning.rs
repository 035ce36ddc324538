//! Removes the matches of a lookup that no row of a segment can pass.
//!
//! A segment covers a few weeks of sales. Under the filter `sold_at >= valid_from AND sold_at <
//! valid_to`, most prices of an item's history are therefore too early or too late for all its rows.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use itertools::Itertools;
use rumordb_kernels::{
    ColumnTable, GatheredWords, IntegerVector, count_set_bits, expand_bits, filter_values,
    pack_bits,
};
use rumordb_segment::VECTOR_SIZE;
use rumordb_types::SqlResult;

use super::{Matches, MatchingRows, SegmentScan};
use crate::resources::reserve_memory;
use crate::specification::{
    Lookup, LookupKind, ScanSpecification, Step, fits_64_bits, parse_lookup_column,
};

/// A filter that compares a stored integer column with an output of a lookup.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OutputComparison {
    pub(super) column: usize,
    output: usize,
    /// Whether the output must be at most the column's value, and not at least.
    is_lower_bound: bool,
}

/// The comparisons of a lookup, each with the bounds of its column in one segment.
pub(crate) struct MatchPruner(Vec<(OutputComparison, (i64, i64))>);

/// Returns the comparisons that a match of `lookup` must pass. Each may also accept an output that is NULL.
pub(super) fn list_comparisons(
    scan: &ScanSpecification,
    lookup: &Lookup,
    lookup_index: usize,
) -> Vec<OutputComparison> {
    let match_filter = |filter: &Expr| {
        let (null_tests, others): (Vec<_>, Vec<_>) = (split_binary(filter, Operator::Or)
            .into_iter())
        .partition(|alternative| matches!(alternative, Expr::IsNull(_)));
        let [Expr::BinaryExpr(BinaryExpr { left, op, right })] = others[..] else { return None };
        let (lower, upper) = match op {
            Operator::Lt | Operator::LtEq => (left, right),
            Operator::Gt | Operator::GtEq => (right, left),
            _ => return None,
        };
        let is_lower_bound = lower.try_as_col()?.relation.is_some();
        let (bound, stored) = if is_lower_bound { (lower, upper) } else { (upper, lower) };
        let (source, output) = parse_lookup_column(bound.try_as_col()?)?;
        let stored = stored.try_as_col().filter(|column| column.relation.is_none())?;
        let column = scan.table.find_column_by_name(&stored.name)?;
        let is_valid = source == lookup_index
            && fits_64_bits(&scan.table.columns[column].column_type.to_arrow())
            && null_tests.iter().all(|test| **test == Expr::IsNull(bound.clone()));
        is_valid.then_some(OutputComparison { column, output, is_lower_bound })
    };
    let filters = scan.steps.iter().filter_map(|step| match step {
        Step::Filter(filter) if lookup.kind == LookupKind::Inner => Some(filter),
        _ => None,
    });
    let conjuncts = filters
        .chain(lookup.condition.as_deref())
        .flat_map(|filter| split_binary(&filter.0, Operator::And));
    conjuncts.filter_map(match_filter).collect()
}

impl MatchPruner {
    /// Returns the pruner of `lookup` in `scan`, if it has a comparison.
    pub fn new(scan: &SegmentScan, lookup: usize) -> Option<Self> {
        let comparisons = scan.program.lookups[lookup].comparisons.iter();
        let pairs = comparisons.filter_map(|&pair| Some((pair, scan.find_bounds(pair.column)?)));
        Some(Self(pairs.collect())).filter(|pruner| !pruner.0.is_empty())
    }

    /// Returns the part of `matches`, which has ranges of `rows`, that the comparisons allow.
    pub fn prune_matches(
        &self,
        matches: &Matches,
        rows: &MatchingRows,
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<(Matches, Arc<MatchingRows>)> {
        let match_count = count_set_bits(&matches.entries);
        let mut pieces = vec![Vec::new(); rows.columns.len()];
        let (mut starts, mut counts, mut kept_count) = (Vec::new(), Vec::new(), 0);
        for first in (0..match_count).step_by(VECTOR_SIZE) {
            let indices = (first as u32..match_count.min(first + VECTOR_SIZE) as u32).collect_vec();
            let mut words = GatheredWords::default();
            let [old_starts, old_counts] = [0, 1].map(|column| {
                matches.columns.take_column(column, &indices, &mut words).to_indices(0, 0)
            });
            let candidates = expand_ranges(&old_starts, &old_counts);
            let columns =
                rows.columns.iter().map(|column| column.take_values(&candidates)).collect_vec();
            let is_kept = self.test_rows(&columns, candidates.len());
            for (column_pieces, column) in pieces.iter_mut().zip(&columns) {
                column_pieces.push(column.filter_values(&is_kept));
            }
            let mut ranks = vec![kept_count];
            ranks.extend(is_kept.iter().map(|is_kept| {
                kept_count += u32::from(is_kept);
                kept_count
            }));
            let mut offset = 0;
            for &count in old_counts.iter() {
                starts.push(ranks[offset]);
                counts.push(ranks[offset + count as usize] - ranks[offset]);
                offset += count as usize;
            }
        }
        let has_row = pack_bits(&counts, |count| count > 0);
        let ranges = [starts, counts]
            .map(|values| vec![build_index_vector(filter_values(&values, &has_row))]);
        let entries = expand_bits(&has_row, &matches.entries);
        let columns = pieces.iter().map(|pieces| IntegerVector::build_table(pieces)).collect_vec();
        let byte_count = columns.iter().map(IntegerVector::get_byte_count).sum();
        let reservation = reserve_memory(pool, "matching rows of a segment", byte_count)?;
        let rows = MatchingRows { columns, _reservation: Some(reservation) };
        Ok((Matches { entries, columns: ColumnTable::build_table(&ranges) }, rows.into()))
    }

    fn test_rows(&self, columns: &[IntegerVector], row_count: usize) -> BooleanBuffer {
        let mut is_kept = BooleanBuffer::new_set(row_count);
        for &(comparison, (min, max)) in &self.0 {
            let column = &columns[comparison.output];
            let mut may_pass = match comparison.is_lower_bound {
                true => pack_bits(&column.to_integers(), move |value| value <= max),
                false => pack_bits(&column.to_integers(), move |value| value >= min),
            };
            if let Some(nulls) = column.get_nulls() {
                may_pass = &may_pass | &!nulls.inner();
            }
            is_kept = &is_kept & &may_pass;
        }
        is_kept
    }
}

/// Returns the indices of the ranges with `starts` and `counts`. No count may be zero.
pub(crate) fn expand_ranges(starts: &[u32], counts: &[u32]) -> Vec<u32> {
    // Each element is first the step from the previous index, which avoids a branch for each range.
    let mut indices = vec![1_u32; counts.iter().map(|&count| count as usize).sum()];
    let (mut offset, mut last_index) = (0, 0);
    for (&start, &count) in starts.iter().zip(counts) {
        indices[offset] = start.wrapping_sub(last_index);
        (offset, last_index) = (offset + count as usize, start + count - 1);
    }
    let mut sum = 0_u32;
    for index in &mut indices {
        sum = sum.wrapping_add(*index);
        *index = sum;
    }
    indices
}

pub(crate) fn build_index_vector(values: Vec<u32>) -> IntegerVector {
    let max_value = values.iter().copied().max().unwrap_or(0);
    IntegerVector::from_offsets(values, 0, 1, max_value)
}
