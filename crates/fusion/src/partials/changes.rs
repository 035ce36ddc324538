//! The rows of a view's dimensions that differ between a label and the cut of a task.

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use rumordb_execution::TaskEnvironment;
use rumordb_storage::CutRange;
use rumordb_types::{Cut, SqlError, SqlResult};

use super::aggregation::ViewProgram;
use super::dimensions::KeyResults;
use super::known_rows::KnownRows;
use super::partial::Label;
use super::slopes::Shifts;
use crate::lookup::{
    Audience, DimensionChanges, DimensionColumns, DimensionRow, DimensionRows, RowReader,
};

/// Reading more rows of a dimension by key costs more than a new build.
const MAX_FETCHED_KEY_COUNT: usize = 16_384;
/// A label keeps about this many rows of a dimension at most.
const MAX_KNOWN_ROW_COUNT: usize = 8192;

/// Reads the dimensions of one view for one task.
pub(super) struct ChangeReader<'a> {
    compiled: &'a ViewProgram,
    reader: RowReader,
    cut: &'a Cut,
    audience: Audience,
    changes: DimensionChanges,
    /// The last range whose changes could not be fetched. A second attempt would double the delay.
    failure: Option<(CutRange, SqlError)>,
    /// Some rows of each dimension at `cut`, among them those of `changes`.
    current_rows: Vec<Arc<KnownRows>>,
}

/// How the dimensions at a label differ from those at the cut.
pub(super) struct Differences {
    /// For each dimension, the rows at the label that differ.
    old_rows: Vec<HashMap<u64, DimensionRow>>,
    /// The ascending hashes of their keys, without those of shifts.
    pub changed_keys: Vec<Vec<u64>>,
    pub shifts: Shifts,
}

/// The results of some keys of each dimension, at a label and at the cut.
pub(super) struct KeyTables {
    pub old_results: Vec<KeyResults>,
    pub new_results: Vec<KeyResults>,
}

impl<'a> ChangeReader<'a> {
    pub fn new(
        compiled: &'a ViewProgram,
        environment: &'a Arc<TaskEnvironment>,
        audience: Audience,
    ) -> Self {
        let (cut, dimension_count) = (&environment.get_read_plan().cut, compiled.dimensions.len());
        let range = CutRange::from_cut(&cut.vector);
        Self {
            compiled,
            reader: RowReader::new(environment),
            cut,
            audience,
            changes: DimensionChanges { range, rows: vec![Vec::new(); dimension_count] },
            failure: None,
            current_rows: vec![Arc::default(); dimension_count],
        }
    }

    /// Fetches the changes since all of `labels`, unless those of an earlier call include them.
    pub async fn fetch_changes(&mut self, labels: &[&Arc<Label>]) -> SqlResult<()> {
        let mut range = CutRange::from_cut(&self.cut.vector);
        labels.iter().for_each(|label| range.add_cut(&label.cut.vector));
        if self.changes.range.contains_range(&range) {
            return Ok(());
        } else if let Some((failed_range, error)) = &self.failure
            && range.contains_range(failed_range)
        {
            return Err(error.clone());
        }
        let columns = self.list_columns();
        let changes = self.reader.read_changes(&columns, &range, self.cut, self.audience).await;
        self.changes = changes.inspect_err(|error| self.failure = Some((range, error.clone())))?;
        Ok(())
    }

    /// Lets the next call of [`Self::fetch_changes`] try again.
    pub fn clear_failure(&mut self) {
        self.failure = None;
    }

    /// Takes over the rows that `label` knows. Its changes must have been fetched.
    pub fn adopt_rows(&mut self, label: &Label) {
        self.current_rows.clone_from(&label.known_rows);
        for (known_rows, changes) in self.current_rows.iter_mut().zip(&self.changes.rows) {
            if known_rows.count_rows() > MAX_KNOWN_ROW_COUNT {
                *known_rows = Arc::default();
            }
            insert_rows(known_rows, changes);
        }
    }

    /// Returns the label of the task's cut.
    pub fn build_label(&self) -> Label {
        Label { cut: self.cut.clone(), known_rows: self.current_rows.clone() }
    }

    /// Compares the cut with `label`, whose changes must have been fetched.
    pub async fn find_differences(&self, label: &Label) -> SqlResult<Differences> {
        let old_rows = self.read_old_rows(label).await?;
        let mut changed_keys = old_rows
            .iter()
            .map(|rows| rows.keys().copied().sorted_unstable().collect_vec())
            .collect_vec();
        let mut shifts = Shifts::new();
        if let Some(affine) = self.compiled.affine_output
            && let (index, hashes) = (affine.dimension, &mut changed_keys[affine.dimension])
            && !hashes.is_empty()
        {
            let dimension = &self.compiled.dimensions[index];
            let old = hashes.iter().map(|hash| &old_rows[index][hash]).collect_vec();
            let new = hashes.iter().map(|hash| &self.current_rows[index][hash]).collect_vec();
            let (old, new) = (dimension.evaluate_rows(&old)?, dimension.evaluate_rows(&new)?);
            let mut found_shifts = old.compute_shifts(&new, affine.output).into_iter();
            hashes.retain(|&hash| {
                let shift = found_shifts.next().flatten();
                shifts.extend(shift.filter(|&shift| shift != 0).map(|shift| (hash, shift)));
                shift.is_none()
            });
        }
        Ok(Differences { old_rows, changed_keys, shifts })
    }

    /// Evaluates the keys with `hashes` of each dimension, where `None` is NULL. Returns `None` if too many
    /// of their rows are unknown.
    pub async fn evaluate_keys(
        &mut self,
        hashes: &[Vec<Option<u64>>],
        Differences { old_rows, .. }: &Differences,
    ) -> SqlResult<Option<KeyTables>> {
        let (dimensions, mut fetches) = (&self.compiled.dimensions, Vec::new());
        for ((dimension, hashes), known_rows) in
            dimensions.iter().zip(hashes).zip(&self.current_rows)
        {
            let unknown = hashes.iter().flatten().filter(|hash| !known_rows.contains_key(hash));
            let unknown = unknown.copied().sorted_unstable().collect_vec();
            if unknown.len() > MAX_FETCHED_KEY_COUNT {
                return Ok(None);
            }
            fetches.push(self.reader.read_keys(&dimension.columns, unknown));
        }
        let (mut old_results, mut new_results) = (Vec::new(), Vec::new());
        for (index, fetched) in try_join_all(fetches).await?.into_iter().enumerate() {
            insert_rows(&mut self.current_rows[index], &fetched);
            let get_row =
                |hash: &Option<u64>| hash.map_or(&None, |hash| &self.current_rows[index][&hash]);
            let mut rows = hashes[index].iter().map(get_row).collect_vec();
            let results = dimensions[index].evaluate_rows(&rows)?;
            new_results.push(results.clone());
            if old_rows[index].is_empty() {
                old_results.push(results);
                continue;
            }
            for (row, hash) in rows.iter_mut().zip(&hashes[index]) {
                *row = hash.and_then(|hash| old_rows[index].get(&hash)).unwrap_or(row);
            }
            old_results.push(dimensions[index].evaluate_rows(&rows)?);
        }
        Ok(Some(KeyTables { old_results, new_results }))
    }

    /// Returns, for each dimension, the rows at `label` that differ from those at the cut.
    async fn read_old_rows(&self, label: &Label) -> SqlResult<Vec<HashMap<u64, DimensionRow>>> {
        let changes = &self.changes.rows;
        if label.cut.vector == self.cut.vector {
            return Ok(vec![HashMap::new(); changes.len()]);
        }
        let is_known = |(known_rows, changes): (&Arc<KnownRows>, &DimensionRows)| {
            changes.iter().all(|(hash, _)| known_rows.contains_key(hash))
        };
        let mut known_rows = label.known_rows.clone();
        if !known_rows.iter().zip(changes).all(is_known) {
            let (columns, range) = (self.list_columns(), CutRange::from_cut(&self.cut.vector));
            let fetched =
                self.reader.read_changes(&columns, &range, &label.cut, Audience::Cut).await?;
            known_rows.fill_with(Arc::default);
            known_rows
                .iter_mut()
                .zip(&fetched.rows)
                .for_each(|(known, rows)| insert_rows(known, rows));
        }
        // A key that the owners have not listed has the same row at both cuts.
        let select_differences = |(known_rows, changes): (&Arc<KnownRows>, &DimensionRows)| {
            let old_rows = changes.iter().filter_map(|(hash, row)| {
                Some((*hash, known_rows.find_row(hash).filter(|&old_row| old_row != row)?.clone()))
            });
            old_rows.collect()
        };
        Ok(known_rows.iter().zip(changes).map(select_differences).collect())
    }

    fn list_columns(&self) -> Vec<&'a DimensionColumns> {
        self.compiled.dimensions.iter().map(|dimension| &dimension.columns).collect()
    }
}

/// Adds `rows` to `known_rows`, which it copies only if that changes them.
fn insert_rows(known_rows: &mut Arc<KnownRows>, rows: &DimensionRows) {
    for (hash, row) in rows {
        if known_rows.find_row(hash) != Some(row) {
            Arc::make_mut(known_rows).insert_row(*hash, row.clone());
        }
    }
}
