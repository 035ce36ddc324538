//! The merge of segments into one, by concatenation.
//!
//! Masked inserts move to a history segment; masked resolved rows and the rows of a dropped table
//! are left out. A merge runs without a lock. A masked row stays masked, so it suffices to
//! translate the latest flags to the new row indices when the result is installed.

use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_segment::{SegmentSchema, SegmentWriter};
use rumordb_types::{SqlResult, VersionVector};

use crate::commit_index::{CommitIndexDescriptor, CommitIndexWriter};
use crate::files::{FileId, FileStore};
use crate::merge_policy::MergeInputs;
use crate::replica::Table;
use crate::stored_segment::{RowFlags, SegmentDescriptor, SegmentKind, StoredSegment};

/// Where the outputs of a merge are written.
pub(crate) enum Destination<'a> {
    Memory,
    /// Files, unless they are small. Each file is added to the list before it is created.
    Files(&'a mut Vec<FileId>),
}

/// The rows that a merge leaves out.
#[derive(Clone, Copy)]
pub(crate) enum Omission<'a> {
    /// Those of the commits that a dropped table has discarded, if it has.
    Commits(Option<&'a VersionVector>),
    /// These rows of its only input.
    Rows(&'a RoaringBitmap),
}

/// A finished merge that is not yet installed.
pub(crate) struct Merge {
    inputs: MergeInputs,
    outputs: Vec<Output>,
}

struct Output {
    segment: StoredSegment,
    /// The rows of each input that it lacks.
    excluded_rows: Vec<RoaringBitmap>,
}

impl Merge {
    /// Merges `inputs` without the rows of `omission`.
    pub fn write_outputs(
        inputs: MergeInputs,
        omission: Omission,
        mut destination: Destination,
        files: &FileStore,
    ) -> SqlResult<Self> {
        let (mut not_current, mut not_history) = (Vec::new(), Vec::new());
        for input in &inputs {
            let kept = match omission {
                Omission::Commits(Some(discarded)) => input.commits.find_rows_outside(discarded)?,
                Omission::Commits(None) => input.list_all_rows(),
                Omission::Rows(rows) => input.list_all_rows() - rows,
            };
            not_current.push(input.list_all_rows() - (&kept - &*input.flags.masked));
            let history = if input.has_operations() {
                kept & &*input.flags.masked
            } else {
                RoaringBitmap::new()
            };
            not_history.push(input.list_all_rows() - history);
        }
        let mut outputs = Vec::new();
        for (kind, excluded_rows) in
            [(inputs[0].kind, not_current), (SegmentKind::History, not_history)]
        {
            let sources = inputs.iter().map(Arc::as_ref).zip(&excluded_rows);
            let sources = sources
                .filter(|(input, rows)| rows.len() < input.get_row_count().into())
                .collect_vec();
            if !sources.is_empty() {
                let segment = write_segment(kind, &sources, &mut destination, files)?;
                outputs.push(Output { segment, excluded_rows });
            }
        }
        Ok(Self { inputs, outputs })
    }

    /// Replaces the inputs in `table`, unless another merge has taken one of them.
    pub fn install_outputs(self, table: &mut Table) {
        let find_input = |input: &Arc<StoredSegment>| {
            table.segments.iter().position(|segment| segment.id == input.id)
        };
        let Some(indices) = self.inputs.iter().map(find_input).collect::<Option<Vec<_>>>() else {
            return;
        };
        let inputs = indices.iter().map(|&index| table.segments[index].clone()).collect_vec();
        let outputs = self.outputs.into_iter().map(|Output { segment, excluded_rows }| {
            let translate = |select_rows| translate_rows(&inputs, &excluded_rows, select_rows);
            let flags = RowFlags {
                masked: translate(|flags| &flags.masked),
                replayed: translate(|flags| &flags.replayed),
                conflicting: translate(|flags| &flags.conflicting),
                pending: translate(|flags| &flags.pending),
                deferred: translate(|flags| &flags.deferred),
            };
            Arc::new(StoredSegment { flags, ..segment })
        });
        table.segments.retain(|segment| inputs.iter().all(|input| input.id != segment.id));
        let first_index = indices.into_iter().min().unwrap_or_default();
        table.segments.splice(first_index..first_index, outputs);
    }
}

/// Concatenates `sources`, each without its excluded rows.
pub(crate) fn write_segment(
    kind: SegmentKind,
    sources: &[(&StoredSegment, &RoaringBitmap)],
    destination: &mut Destination,
    files: &FileStore,
) -> SqlResult<StoredSegment> {
    let schema = sources[0].0.schema.clone();
    let estimate_size = |(source, excluded): &(&StoredSegment, &RoaringBitmap)| {
        let byte_count = source.get_byte_count();
        byte_count - byte_count / u64::from(source.get_row_count()) * excluded.len()
    };
    let file = match destination {
        Destination::Files(created_files)
            if files.needs_file(sources.iter().map(estimate_size).sum()) =>
        {
            let id = FileId::Segment(files.allocate_number());
            created_files.push(id);
            Some((id, files.create_file(id)?))
        }
        _ => None,
    };
    let mut writer = match &file {
        Some((_, file)) => SegmentWriter::for_file(SegmentSchema::from(&*schema), file.clone()),
        None => SegmentWriter::for_memory(SegmentSchema::from(&*schema)),
    };
    let segments =
        sources.iter().map(|&(source, rows)| (&*source.data, (!rows.is_empty()).then_some(rows)));
    writer.append_segments(&segments.collect_vec())?;
    let data = writer.finish_segment(&[], &files.page_cache)?;
    let bytes = if file.is_some() { Default::default() } else { data.read_bytes()? };
    let mut descriptor =
        SegmentDescriptor::new(kind, schema, bytes, merge_commit_indexes(sources)?);
    if let Some((id, file)) = file {
        descriptor.finish_file(id, &*file)?;
    }
    descriptor.digest = sources.iter().try_fold(0u128, |sum, (source, excluded)| {
        Some(sum.wrapping_add(*source.digest.get().filter(|_| excluded.is_empty())?))
    });
    let arrival_time =
        sources.iter().map(|(source, _)| source.arrival_time).max().unwrap_or_default();
    Ok(StoredSegment { arrival_time, ..StoredSegment::open(descriptor, files)? })
}

fn merge_commit_indexes(
    sources: &[(&StoredSegment, &RoaringBitmap)],
) -> SqlResult<CommitIndexDescriptor> {
    let mut writer = CommitIndexWriter::default();
    for (source, excluded) in sources {
        if excluded.is_empty() {
            writer.append_index(&source.commits)?;
            continue;
        }
        let mut excluded = excluded.iter().peekable();
        source.commits.visit_runs(|run| {
            let mut start = run.rows.start;
            while start < run.rows.end {
                let end = excluded.next_if(|&row| row < run.rows.end).unwrap_or(run.rows.end);
                if end > start {
                    writer.append_rows(run.get_provenance(start), end - start)?;
                }
                start = end + 1;
            }
            Ok(())
        })?;
    }
    writer.finish_index()
}

/// Returns the indices in the output of one set of rows of each input.
fn translate_rows(
    inputs: &[Arc<StoredSegment>],
    excluded_rows: &[RoaringBitmap],
    select_rows: fn(&RowFlags) -> &RoaringBitmap,
) -> Arc<RoaringBitmap> {
    let mut translated = RoaringBitmap::new();
    let mut first_row = 0;
    for (input, excluded) in inputs.iter().zip(excluded_rows) {
        let rows = select_rows(&input.flags) - excluded;
        let row_count = input.get_row_count() - excluded.len() as u32;
        // The writer waits for this, and most flags are set for all rows of a history or for none.
        if rows.len() == u64::from(row_count) {
            translated.insert_range(first_row..first_row + row_count);
        } else {
            let (mut earlier_excluded, mut earlier_count) = (excluded.iter().peekable(), 0);
            translated.extend(rows.into_iter().map(|row| {
                earlier_count += earlier_excluded.peeking_take_while(|&other| other < row).count();
                first_row + row - earlier_count as u32
            }));
        }
        first_row += row_count;
    }
    translated.optimize();
    Arc::new(translated)
}
