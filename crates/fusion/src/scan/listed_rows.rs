//! The scan of a list of rows of a segment, which costs nothing for the other rows.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_segment::{Segment, VECTOR_SIZE};
use rumordb_storage::SnapshotPart;
use rumordb_types::SqlResult;

use super::batches::DeferredRows;
use super::{Program, SegmentScan, VectorReader};

impl Program {
    /// Returns about how many rows of `segment` remain after pruning.
    pub fn count_scanned_rows(&self, segment: &Segment) -> usize {
        segment.get_row_count().min(self.pruner.select_vectors(segment).len() * VECTOR_SIZE)
    }
}

impl SegmentScan {
    /// Returns the scan of the vectors that have one of the ascending `rows`, unless all are pruned.
    pub fn for_rows(program: &Arc<Program>, segment: &Arc<Segment>, rows: &[u32]) -> Option<Self> {
        let part = SnapshotPart { segment: Arc::clone(segment), excluded_rows: None };
        let mut scan = Self::list_scans(program, vec![part]).pop().and_then(Arc::into_inner)?;
        let mut indices = rows.iter().map(|&row| row as usize / VECTOR_SIZE).dedup().collect_vec();
        if scan.vector_indices.len() < segment.get_vector_count() {
            indices.retain(|index| scan.vector_indices.binary_search(index).is_ok());
        }
        scan.vector_indices = indices;
        Some(scan).filter(|scan| !scan.vector_indices.is_empty())
    }

    /// Calls `visit` for each batch of those of the ascending `rows` that pass all steps. No lookup
    /// may repeat a row.
    pub fn visit_rows(
        &self,
        rows: &[u32],
        mut visit: impl FnMut(&mut VectorReader) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let (mut reader, mut indices) =
            (VectorReader::new(self), self.vector_indices.iter().peekable());
        let is_scanned = |row: &u32| {
            let index = *row as usize / VECTOR_SIZE;
            while indices.next_if(|&&other| other < index).is_some() {}
            indices.peek() == Some(&&index)
        };
        for rows in rows.iter().copied().filter(is_scanned).collect_vec().chunks(VECTOR_SIZE) {
            let columns = vec![Vec::new(); self.program.table.columns.len()];
            reader.select_deferred_rows(DeferredRows { rows: rows.to_vec(), columns });
            if reader.apply_steps(self.program.get_steps())? {
                visit(&mut reader)?;
            }
        }
        Ok(())
    }
}

/// Returns the element of `codes` for each of `selected_rows`, a subsequence of the ascending `rows`.
pub(super) fn select_codes(rows: &[u32], codes: &[u32], selected_rows: &[u32]) -> Vec<u32> {
    let mut index =
        selected_rows.first().map_or(0, |first| rows.partition_point(|row| row < first));
    let find_code = |&selected_row: &u32| {
        while rows[index] < selected_row {
            index += 1;
        }
        codes[index]
    };
    selected_rows.iter().map(find_code).collect()
}
