//! Brings partial aggregates from their labels to the cut of a task.
//!
//! A row of a segment is *affected* if only one of the two cuts has it, or if a dimension's row for
//! one of its keys differs between them. Every other row contributes the same at both. So the groups
//! at the cut are those at the label, minus the affected rows at the label, plus those at the cut.
//! Neither cut needs to precede the other.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_execution::{TaskEnvironment, TimeSlice};
use rumordb_kernels::{GroupTable, Groups};
use rumordb_sql::convert_error;
use rumordb_storage::SnapshotPart;
use rumordb_types::SqlResult;
use rumordb_types::hash::hash_integer;

use super::affected_rows::{RowFinder, RowList};
use super::aggregation::{CollectedGroups, ViewProgram, negate_groups, remove_zero_groups};
use super::changes::{ChangeReader, Differences, KeyTables};
use super::dimensions::KeyResults;
use super::slopes::{Shifts, UNCOVERED, compute_effect};
use super::view::{Label, Partial, View};
use crate::resources::reserve_memory;
use crate::scan::{EntryCodes, SegmentScan, select_codes};

/// Segments are corrected together until they have this many affected rows.
const BATCH_ROW_COUNT: usize = 1 << 18;
/// The temporary memory for each affected row, and more for each dimension.
const BYTES_PER_ROW: usize = 16;
/// Each shift reads all slope groups of later rows, so a segment with more is built again.
const MAX_SLOPE_CORRECTION_COUNT: usize = 1 << 14;

/// Corrects the partial aggregates of one view for one task.
pub(super) struct Corrector<'a> {
    pub view: &'a View,
    pub compiled: &'a ViewProgram,
    pub environment: &'a TaskEnvironment,
    /// Whether the task has waited for the lock of the view. Otherwise it makes only cheap corrections.
    pub is_locked: bool,
    pub reader: ChangeReader<'a>,
}

/// What the segments of one batch are corrected with.
struct Batch<'a> {
    /// `None` if no segment has an affected row, or if they refer to too many unknown rows.
    tables: Option<KeyTables>,
    /// For each dimension, the hash of the key with each code.
    hashes: Vec<Vec<Option<u64>>>,
    shifts: &'a Shifts,
}

impl Corrector<'_> {
    /// Returns each of `partials` at the task's cut, or `None` where that costs too much.
    pub async fn correct_partials(
        &mut self,
        partials: &[(SnapshotPart, Partial)],
    ) -> SqlResult<Vec<Option<Partial>>> {
        let labels = list_labels(partials);
        self.reader.fetch_changes(&labels).await?;
        let all_labels = partials.iter().map(|(_, partial)| &partial.label);
        all_labels
            .max_by_key(|label| {
                label.known_rows.iter().map(|rows| rows.count_rows()).sum::<usize>()
            })
            .inspect(|label| self.reader.adopt_rows(label));
        let mut results = vec![None; partials.len()];
        for label in labels {
            let has_label = |(_, partial): &(_, Partial)| partial.label.has_same_cut(label);
            let members = partials.iter().filter(|member| has_label(member)).collect_vec();
            let differences = self.reader.find_differences(label).await?;
            let corrected = self.correct_members(&members, &differences).await?;
            let indices = partials.iter().positions(has_label);
            indices.zip(corrected).for_each(|(index, partial)| results[index] = partial);
        }
        let label = Arc::new(self.reader.build_label());
        for (result, (part, _)) in results.iter_mut().zip(partials) {
            if let Some(partial) = result {
                partial.label = Arc::clone(&label);
                partial.excluded_rows.clone_from(&part.excluded_rows);
            }
        }
        Ok(results)
    }

    /// Corrects the groups of `members`, which have one label.
    async fn correct_members(
        &mut self,
        members: &[&(SnapshotPart, Partial)],
        differences: &Differences,
    ) -> SqlResult<Vec<Option<Partial>>> {
        let (Differences { changed_keys, shifts, .. }, environment) =
            (differences, self.environment);
        let (mut results, mut time_slice) = (Vec::new(), TimeSlice::start());
        while results.len() < members.len() {
            let mut finder = RowFinder {
                compiled: self.compiled,
                environment,
                changed_keys,
                shifts,
                view: self.view,
                is_locked: self.is_locked,
                distinct_keys: changed_keys.iter().map(|_| GroupTable::new(1)).collect(),
            };
            let reservation = reserve_memory(environment.get_memory_pool(), "corrected rows", 0)?;
            let (mut affected, mut row_count) = (Vec::new(), 0);
            while let Some((part, partial)) = members.get(results.len() + affected.len())
                && row_count < BATCH_ROW_COUNT
            {
                let rows = finder.find_affected_rows(part, partial)?;
                row_count += rows.as_ref().map_or(0, |list| list.rows.len());
                reservation
                    .try_resize(row_count * BYTES_PER_ROW * (1 + changed_keys.len()))
                    .map_err(convert_error)?;
                affected.push(rows);
                self.record_progress();
                time_slice.yield_if_expired().await;
            }
            let hashes = finder.distinct_keys.iter().map(list_hashes).collect_vec();
            let tables = match row_count {
                0 => None,
                _ => self.reader.evaluate_keys(&hashes, differences).await?,
            };
            let batch = Batch { tables, hashes, shifts };
            environment.add_rows_scanned(row_count as u64);
            for rows in affected {
                let (part, partial) = members[results.len()];
                let result = rows.map(|rows| self.correct_groups(part, partial, &rows, &batch));
                results.push(result.transpose()?.flatten());
                self.record_progress();
                time_slice.yield_if_expired().await;
            }
        }
        Ok(results)
    }

    fn record_progress(&self) {
        if self.is_locked {
            self.view.record_progress();
        }
    }

    /// Returns `partial` with the groups at the cut, or `None` if it cannot compute those.
    fn correct_groups(
        &self,
        part: &SnapshotPart,
        partial: &Partial,
        rows: &RowList,
        batch: &Batch,
    ) -> SqlResult<Option<Partial>> {
        let (mut removed, mut added) = Default::default();
        if !rows.rows.is_empty() {
            let Some(tables) = &batch.tables else { return Ok(None) };
            let key_indices = self.list_key_indices(partial, rows, batch);
            let old_part =
                SnapshotPart { excluded_rows: partial.excluded_rows.clone(), ..part.clone() };
            removed = self.aggregate_rows(&old_part, rows, &tables.old_results, &key_indices)?;
            added = self.aggregate_rows(part, rows, &tables.new_results, &key_indices)?;
        }
        let CollectedGroups { groups, slope_groups } = removed;
        if !groups.is_empty() && !self.compiled.is_invertible() {
            return Ok(None);
        }
        let mut effects: Vec<_> = groups.into_iter().map(negate_groups).try_collect()?;
        let mut result = partial.clone();
        // The shifts apply to the rows that are not affected otherwise.
        let slope_groups = slope_groups.into_iter().map(negate_groups).try_collect()?;
        self.add_slope_groups(&mut result, slope_groups)?;
        effects.extend(self.apply_shifts(&mut result, batch.shifts)?);
        let CollectedGroups { groups, slope_groups } = added;
        self.add_slope_groups(&mut result, slope_groups)?;
        effects.extend(groups);
        if !effects.is_empty() {
            effects.extend(result.corrections.as_deref().cloned());
            result.corrections =
                self.compiled.merge_groups(effects)?.and_then(remove_zero_groups).map(Arc::new);
        }
        let is_small = |groups: &Groups| groups.group_count <= MAX_SLOPE_CORRECTION_COUNT;
        Ok(result.slope_corrections.as_deref().is_none_or(is_small).then_some(result))
    }

    /// Returns the key index of each of `rows`, if `partial` has slopes.
    fn list_key_indices(
        &self,
        partial: &Partial,
        rows: &RowList,
        batch: &Batch,
    ) -> Option<Vec<u32>> {
        let (slopes, dimension) =
            (partial.slopes.as_ref()?, self.compiled.affine_output?.dimension);
        let find_key = |&code: &u32| slopes.find_key(batch.hashes[dimension][code as usize]?);
        let key_indices = rows.codes[dimension].iter().map(find_key);
        Some(key_indices.map(|key_index| key_index.unwrap_or(UNCOVERED).into()).collect())
    }

    fn add_slope_groups(&self, partial: &mut Partial, mut batches: Vec<Groups>) -> SqlResult<()> {
        if !batches.is_empty() {
            batches.extend(partial.slope_corrections.as_deref().cloned());
            let merged = self.compiled.merge_slope_groups(batches)?;
            partial.slope_corrections = merged.and_then(remove_zero_groups).map(Arc::new);
        }
        Ok(())
    }

    /// Applies those of `shifts` whose keys are covered to the base of `partial`, and returns their
    /// effect on its corrections.
    fn apply_shifts(&self, partial: &mut Partial, shifts: &Shifts) -> SqlResult<Option<Groups>> {
        let Some((slopes, base)) = partial.slopes.as_ref().zip(partial.base.as_mut()) else {
            return Ok(None);
        };
        let (shifts, result_indices) =
            (slopes.select_shifts(shifts), &self.compiled.affine_results);
        if shifts.is_empty() {
            return Ok(None);
        }
        slopes.apply_shifts(&shifts, Arc::make_mut(base), result_indices)?;
        let Some(slope_groups) = &partial.slope_corrections else { return Ok(None) };
        compute_effect(&shifts, slope_groups, result_indices, self.compiled.count_results())
    }

    /// Returns the groups of those rows of `list` that `part` has, joined with `results`.
    fn aggregate_rows(
        &self,
        part: &SnapshotPart,
        list: &RowList,
        results: &[KeyResults],
        key_indices: &Option<Vec<u32>>,
    ) -> SqlResult<CollectedGroups> {
        let mut rows = list.rows.to_vec();
        if let Some(excluded_rows) = &part.excluded_rows {
            rows.retain(|&row| !excluded_rows.contains(row));
        }
        let Some(scan) = SegmentScan::for_rows(&self.compiled.program, &part.segment, &rows) else {
            return Ok(CollectedGroups::default());
        };
        for (index, (results, codes)) in results.iter().zip(&list.codes).enumerate() {
            let codes = EntryCodes::Listed { rows: list.rows.clone(), codes: codes.clone() };
            let table = results.build_table(codes, self.environment.get_memory_pool())?;
            scan.set_lookup_table(index, || Ok(table));
        }
        let mut collector = self.compiled.create_collector(rows.len());
        scan.visit_rows(&rows, |reader| {
            collector.add_rows(reader, |reader| {
                let selected = select_codes(&list.rows, key_indices.as_ref()?, &reader.list_rows());
                Some(selected.into_iter().map(|key_index| key_index as u16).collect())
            })
        })?;
        collector.finish_groups()
    }
}

/// Returns one label for each cut of `partials`.
pub(super) fn list_labels(partials: &[(SnapshotPart, Partial)]) -> Vec<&Arc<Label>> {
    let mut labels: Vec<&Arc<Label>> = Vec::new();
    for (_, partial) in partials {
        if !labels.iter().any(|label| label.has_same_cut(&partial.label)) {
            labels.push(&partial.label);
        }
    }
    labels
}

/// Returns the hash of each key of `table`, and `None` for NULL.
fn list_hashes(table: &GroupTable) -> Vec<Option<u64>> {
    let keys = table.read_keys().remove(0);
    let hash_key = |index| keys.get_value(index).map(|key| hash_integer(key as i64));
    (0..table.get_group_count()).map(hash_key).collect()
}
