//! The results of lookups for the selected rows of a [`VectorReader`].
//!
//! If a key can have several rows, the steps after its lookup run in *passes*. The first pass joins
//! each selected row with its first match, the second joins the rows that have a second match with
//! that, and so on. So no batch has a row twice, and any filter can choose among the matches.

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use rumordb_kernels::{
    GatheredWords, IntegerVector, NO_POSITION, count_set_bits, filter_bits, filter_values,
    map_values, pack_bits, take_bits,
};
use rumordb_segment::VECTOR_SIZE;
use rumordb_sql::check_cancellation;
use rumordb_types::SqlResult;

use super::{Selection, VectorReader};
use crate::scan::EntryCodes;
use crate::scan::listed_rows::select_codes;
use crate::scan::program::CompiledStep;

/// The columns of a lookup table whose keys can have several rows.
const FIRST_ROW_COLUMN: usize = 0;
const ROW_COUNT_COLUMN: usize = 1;

#[derive(Default)]
pub(super) struct LookupState {
    /// The index of each selected row in the columns of the lookup's table.
    indices: Option<ScalarBuffer<u32>>,
    words: GatheredWords,
}

/// The state of the passes over one batch.
pub(super) struct Expansion {
    /// For each lookup that can repeat rows, the index of each selected row's current match.
    pub match_rows: Vec<Option<ScalarBuffer<u32>>>,
    passes: Vec<PendingPass>,
}

/// The state of a reader after a lookup, and which of its rows have a further match.
struct PendingPass {
    lookup: usize,
    step: usize,
    match_rows: Vec<Option<ScalarBuffer<u32>>>,
    progress: MatchProgress,
    selection: Selection,
    stored_columns: Vec<Option<IntegerVector>>,
    remaining_rows: BooleanBuffer,
}

struct MatchProgress {
    /// The number of matches of each row, from the current one on.
    counts: ScalarBuffer<u32>,
    /// The rows for which no match has satisfied the condition of an outer join yet.
    unmatched_rows: BooleanBuffer,
}

impl Expansion {
    pub fn new(lookup_count: usize) -> Self {
        Self { match_rows: vec![None; lookup_count], passes: Vec::new() }
    }

    pub fn clear_passes(&mut self) {
        self.match_rows.fill(None);
        self.passes.clear();
    }

    /// `passing_rows` has one bit per selected row.
    pub fn retain_rows(&mut self, passing_rows: &BooleanBuffer) {
        for rows in self.match_rows.iter_mut().flatten() {
            *rows = filter_values(rows, passing_rows).into();
        }
    }
}

impl VectorReader<'_> {
    /// Returns whether `step` is a lookup that can repeat a row.
    pub(in crate::scan) fn is_expanding_step(&self, step: usize) -> SqlResult<bool> {
        Ok(match self.scan.program.steps[step] {
            CompiledStep::Lookup(lookup) => self.scan.get_lookup_table(lookup)?.rows.is_some(),
            CompiledStep::Filter(_) => false,
        })
    }

    /// Runs pending passes up to `end_step` until one selects a row. Returns whether one has.
    pub(in crate::scan) fn select_next_pass(&mut self, end_step: usize) -> SqlResult<bool> {
        while let Some(pass) = self.expansion.passes.pop() {
            check_cancellation()?;
            for (column, stored) in self.columns.iter_mut().zip(pass.stored_columns) {
                column.selected_stored = stored;
            }
            (self.selection, self.expansion.match_rows) = (pass.selection, pass.match_rows);
            self.clear_selected_values();
            self.retain_rows(&pass.remaining_rows);
            let rows = map_values(self.get_match_rows(pass.lookup), |row| row + 1);
            let counts = filter_values(&pass.progress.counts, &pass.remaining_rows);
            let progress = MatchProgress {
                counts: map_values(&counts, |count| count - 1).into(),
                unmatched_rows: filter_bits(&pass.progress.unmatched_rows, &pass.remaining_rows),
            };
            self.start_pass(pass.lookup, pass.step, rows.into(), progress)?;
            if self.apply_steps(pass.step + 1..end_step)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Keeps the selected rows that pass `lookup`, which is the step with the index `step`.
    pub(super) fn apply_lookup(&mut self, lookup: usize, step: usize) -> SqlResult<()> {
        let table = self.scan.get_lookup_table(lookup)?;
        if let Some(entries) = &table.passing_entries {
            let passing_rows = take_bits(entries, &self.read_entry_codes(lookup)?);
            self.retain_rows(&passing_rows);
        }
        if table.rows.is_none() || self.get_row_count() == 0 {
            return Ok(());
        }
        // Every pass needs these columns.
        for comparison in &self.scan.program.lookups[lookup].comparisons {
            self.read_selected(comparison.column)?;
        }
        let nulls = self.find_matched_rows(lookup)?.map(Into::into);
        let rows = self.read_table_column(lookup, FIRST_ROW_COLUMN)?;
        let counts = self.read_table_column(lookup, ROW_COUNT_COLUMN)?.with_nulls(nulls);
        let progress = MatchProgress {
            counts: counts.to_indices(0, 0),
            unmatched_rows: BooleanBuffer::new_set(self.get_row_count()),
        };
        self.start_pass(lookup, step, rows.to_indices(0, 0), progress)
    }

    pub(super) fn read_lookup_output(
        &mut self,
        lookup: usize,
        output: usize,
    ) -> SqlResult<IntegerVector> {
        let table = self.scan.get_lookup_table(lookup)?;
        let values = match &table.rows {
            Some(rows) => rows.columns[output].take_values(self.get_match_rows(lookup)),
            None => self.read_table_column(lookup, output)?,
        };
        let matched_rows = match self.scan.program.lookups[lookup].condition {
            Some(_) => Some(pack_bits(self.get_match_rows(lookup), |row| row != NO_POSITION)),
            None => self.find_matched_rows(lookup)?,
        };
        Ok(values.with_nulls(matched_rows.map(Into::into)))
    }

    /// Joins the selected rows with the matches `rows`, and schedules the next pass if one is needed.
    fn start_pass(
        &mut self,
        lookup: usize,
        step: usize,
        rows: ScalarBuffer<u32>,
        mut progress: MatchProgress,
    ) -> SqlResult<()> {
        self.expansion.match_rows[lookup] = Some(rows);
        let mut remaining_rows = pack_bits(&progress.counts, |count| count > 1);
        let passing_rows = self.test_condition(lookup, &progress.counts)?;
        if let Some(passing_rows) = &passing_rows {
            progress.unmatched_rows = &progress.unmatched_rows & &!passing_rows;
            remaining_rows = &remaining_rows | &progress.unmatched_rows;
        }
        if count_set_bits(&remaining_rows) > 0 {
            self.expansion.passes.push(PendingPass {
                lookup,
                step,
                match_rows: self.expansion.match_rows.clone(),
                progress,
                selection: self.selection.clone(),
                stored_columns: self
                    .columns
                    .iter()
                    .map(|column| column.selected_stored.clone())
                    .collect(),
                remaining_rows,
            });
        }
        passing_rows.inspect(|passing_rows| self.retain_rows(passing_rows));
        Ok(())
    }

    /// If `lookup` has a condition, returns which selected rows this pass emits. Those whose element of
    /// `match_counts` is zero have failed with all their matches, and are joined with NULLs.
    fn test_condition(
        &mut self,
        lookup: usize,
        match_counts: &[u32],
    ) -> SqlResult<Option<BooleanBuffer>> {
        let Some(condition) = &self.scan.program.lookups[lookup].condition else { return Ok(None) };
        let rows = self.get_match_rows(lookup).iter().zip(match_counts);
        let rows = rows.map(|(&row, &count)| if count == 0 { NO_POSITION } else { row });
        self.expansion.match_rows[lookup] = Some(rows.collect());
        let true_rows = condition.evaluate_vector(self)?.find_true_rows();
        Ok(Some(&true_rows | &pack_bits(match_counts, |count| count == 0)))
    }

    /// Returns which selected rows have a match in an outer join, unless all have.
    fn find_matched_rows(&mut self, lookup: usize) -> SqlResult<Option<BooleanBuffer>> {
        let Some(entries) = &self.scan.get_lookup_table(lookup)?.valid_entries else {
            return Ok(None);
        };
        Ok(Some(take_bits(entries, &self.read_entry_codes(lookup)?)))
    }

    fn get_match_rows(&self, lookup: usize) -> &[u32] {
        self.expansion.match_rows[lookup].as_deref().unwrap_or_default()
    }

    fn read_table_column(&mut self, lookup: usize, column: usize) -> SqlResult<IntegerVector> {
        let table = self.scan.get_lookup_table(lookup)?;
        let indices = match (self.lookups[lookup].indices.take(), &table.ranks) {
            (Some(indices), _) => indices,
            (None, Some(ranks)) => ranks.find_ranks(&self.read_entry_codes(lookup)?).into(),
            (None, None) => self.read_entry_codes(lookup)?,
        };
        let state = &mut self.lookups[lookup];
        Ok(table.columns.take_column(column, state.indices.insert(indices), &mut state.words))
    }

    fn read_entry_codes(&mut self, lookup: usize) -> SqlResult<ScalarBuffer<u32>> {
        match (&self.scan.get_lookup_table(lookup)?.codes, &self.selection) {
            (EntryCodes::Stored(index, domain), _) => self.read_codes(*index, domain),
            (EntryCodes::Listed { rows, codes } | EntryCodes::Sparse { rows, codes }, _) => {
                Ok(select_codes(rows, codes, &self.list_rows()).into())
            }
            (EntryCodes::RowIndices, _) => Ok(self.list_rows()),
            (EntryCodes::Computed(codes), Selection::Vector(index, None)) => {
                Ok(codes.slice(index * VECTOR_SIZE, self.get_row_count()))
            }
            (EntryCodes::Computed(codes), _) => {
                Ok(map_values(&self.list_rows(), |row| codes[row as usize]).into())
            }
            (EntryCodes::Chained(parent, codes), _) => {
                Ok(codes.take_values(&self.read_entry_codes(*parent)?).to_indices(0, 0))
            }
        }
    }
}
