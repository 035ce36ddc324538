//! The selected rows of consecutive vectors, in batches.
//!
//! A kernel call costs about as much as a hundred rows. So the rows of vectors of which a step keeps
//! few are deferred, and pass the remaining steps together.

use std::ops::Range;

use rumordb_kernels::IntegerVector;
use rumordb_types::SqlResult;

use super::VectorReader;

/// Up to this many selected rows are decoded one by one, and not with their whole vector.
pub(super) const MAX_SPARSE_ROW_COUNT: usize = 160;

/// Selects each row of some vectors that passes some steps, in no particular order.
pub(crate) struct Batches<'a> {
    vector_indices: std::slice::Iter<'a, usize>,
    steps: Range<usize>,
    /// By the index of their next step.
    deferred: Vec<DeferredRows>,
}

#[derive(Clone, Default)]
pub(super) struct DeferredRows {
    /// Ascending indices in the segment.
    pub rows: Vec<u32>,
    /// For each column, its stored form in those vectors that have read it.
    pub columns: Vec<Vec<IntegerVector>>,
}

impl<'a> Batches<'a> {
    /// `vector_indices` must be ascending.
    pub fn new(vector_indices: &'a [usize], steps: Range<usize>) -> Self {
        let deferred = vec![DeferredRows::default(); steps.end + 1];
        Self { vector_indices: vector_indices.iter(), steps, deferred }
    }

    /// Makes `reader` select the next batch, which has a row. Returns whether there is one.
    pub fn select_batch(&mut self, reader: &mut VectorReader) -> SqlResult<bool> {
        let end_step = self.steps.end;
        if reader.select_next_pass(end_step)? {
            return Ok(true);
        }
        for &vector_index in self.vector_indices.by_ref() {
            reader.select_vector(vector_index)?;
            let mut steps = self.steps.clone();
            while reader.get_row_count() > MAX_SPARSE_ROW_COUNT {
                let Some(step) = steps.next() else { return Ok(true) };
                // Deferred rows do not record which of their matches they are joined with.
                if !reader.is_expanding_step(step)? {
                    reader.apply_steps(step..step + 1)?;
                } else if reader.apply_steps(step..end_step)?
                    || reader.select_next_pass(end_step)?
                {
                    return Ok(true);
                }
            }
            if reader.get_row_count() > 0 {
                reader.defer_rows(&mut self.deferred[steps.start]);
            }
        }
        while let Some(deferred) = self.deferred.pop() {
            reader.select_deferred_rows(deferred);
            if reader.apply_steps(self.deferred.len()..end_step)?
                || reader.select_next_pass(end_step)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
