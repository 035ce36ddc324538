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

use super::affected_rows::{AffectedRows, RowFinder, RowList};
use super::aggregation::{ViewProgram, negate_groups, remove_empty_groups};
use super::cache::ViewCache;
use super::changes::{ChangeReader, Differences, KeyTables};
use super::dimensions::KeyResults;
use super::slopes::{ShiftedKey, Shifts, Slopes};
use super::view::{Label, Partial, Purpose, View};
use crate::resources::reserve_memory;
use crate::scan::{EntryCodes, SegmentScan, select_codes};

/// Segments are corrected together until they have this many affected rows.
const BATCH_ROW_COUNT: usize = 1 << 18;
/// The temporary memory for each affected row, and more for each dimension.
const BYTES_PER_ROW: usize = 16;
/// If up to this many shifted keys have many rows, a query derives their slopes and does not build anew.
const MAX_HEAVY_KEY_COUNT: usize = 256;
/// The corrections are merged into the base once they have this share of its groups, as a divisor.
const MAX_CORRECTION_DIVISOR: usize = 4;

/// Corrects the partial aggregates of one view for one task.
pub(super) struct Corrector<'a> {
    pub view: &'a View,
    pub compiled: &'a ViewProgram,
    pub environment: &'a TaskEnvironment,
    pub purpose: Purpose,
    pub reader: ChangeReader<'a>,
}

/// What the segments of one batch are corrected with.
struct Batch<'a> {
    /// `None` if no segment has an affected row, or if they refer to too many unknown rows.
    tables: Option<KeyTables>,
    /// For each dimension, the hash of the key with each code.
    hashes: Vec<Vec<Option<u64>>>,
    shifts: &'a Shifts,
    learns_slopes: bool,
}

impl Corrector<'_> {
    /// Returns each of `partials` at the task's cut, or `None` where a new build costs less.
    pub async fn correct_partials(
        &mut self,
        partials: &[(SnapshotPart, Partial)],
    ) -> SqlResult<Vec<Option<Partial>>> {
        let labels = list_labels(partials);
        self.reader.fetch_changes(&labels).await?;
        let count_known_rows =
            |label: &Label| label.known_rows.iter().map(|rows| rows.len()).sum::<usize>();
        labels
            .iter()
            .max_by_key(|label| count_known_rows(label))
            .inspect(|label| self.reader.adopt_rows(label));
        let mut results = vec![None; partials.len()];
        for label in labels {
            let has_label = |(_, partial): &(_, Partial)| Arc::ptr_eq(&partial.label, label);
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
        let learns_slopes =
            environment.get_executor().get_node_state::<ViewCache>().has_room(self.view);
        let record_search = |(index, hashes): (usize, &Vec<u64>)| {
            let is_affine =
                self.compiled.affine_output.is_some_and(|output| output.dimension == index);
            (!hashes.is_empty() || is_affine && !shifts.is_empty())
                && self.view.record_search(index)
        };
        let builds_indexes = changed_keys.iter().enumerate().map(record_search).collect_vec();
        let (mut results, mut time_slice) = (Vec::new(), TimeSlice::start());
        while results.len() < members.len() {
            let mut finder = RowFinder {
                compiled: self.compiled,
                environment,
                changed_keys,
                shifts,
                invests_in_slopes: learns_slopes
                    && (self.purpose == Purpose::Maintenance
                        || shifts.len() <= MAX_HEAVY_KEY_COUNT),
                builds_indexes: &builds_indexes,
                distinct_keys: changed_keys.iter().map(|_| GroupTable::new(1)).collect(),
            };
            let reservation = reserve_memory(environment.get_memory_pool(), "corrected rows", 0)?;
            let (mut affected, mut row_count) = (Vec::new(), 0);
            while let Some((part, partial)) = members.get(results.len() + affected.len())
                && row_count < BATCH_ROW_COUNT
            {
                let rows = finder.find_affected_rows(part, partial)?;
                row_count += rows
                    .as_ref()
                    .map_or(0, |rows| rows.changed.rows.len() + rows.shifted.rows.len());
                reservation
                    .try_resize(row_count * BYTES_PER_ROW * (1 + changed_keys.len()))
                    .map_err(convert_error)?;
                affected.push(rows);
                self.view.record_progress();
                time_slice.yield_if_expired().await;
            }
            let hashes = finder.distinct_keys.iter().map(list_hashes).collect_vec();
            let tables = match row_count {
                0 => None,
                _ => self.reader.evaluate_keys(&hashes, differences).await?,
            };
            let batch = Batch { tables, hashes, shifts, learns_slopes };
            environment.add_rows_scanned(row_count as u64);
            for rows in affected {
                let (part, partial) = members[results.len()];
                let result = rows.map(|rows| self.correct_groups(part, partial, &rows, &batch));
                results.push(result.transpose()?.flatten());
                self.view.record_progress();
                time_slice.yield_if_expired().await;
            }
        }
        Ok(results)
    }

    /// Returns `partial` with the groups at the cut, or `None` if it cannot compute those.
    fn correct_groups(
        &self,
        part: &SnapshotPart,
        partial: &Partial,
        AffectedRows { changed, changed_keys, shifted }: &AffectedRows,
        batch: &Batch,
    ) -> SqlResult<Option<Partial>> {
        let (mut result, mut effects) = (partial.clone(), Vec::new());
        for &hash in changed_keys.iter().filter(|&&hash| partial.slopes.contains_key(hash)) {
            Arc::make_mut(&mut result.slopes).remove_key(hash);
        }
        for (&hash, &shift) in batch.shifts {
            effects.extend(result.slopes.apply_shift(hash, shift)?);
        }
        let affine_dimension = self.compiled.affine_output.map(|output| output.dimension);
        for (rows, keyed_dimension) in [(changed, None), (shifted, affine_dimension)] {
            if rows.rows.is_empty() {
                continue;
            }
            let Some(tables) = &batch.tables else { return Ok(None) };
            let keyed_dimension = keyed_dimension.filter(|_| batch.learns_slopes);
            let old_part =
                SnapshotPart { excluded_rows: partial.excluded_rows.clone(), ..part.clone() };
            let removed =
                self.aggregate_rows(&old_part, rows, &tables.old_results, keyed_dimension)?;
            if !removed.is_empty() && !self.compiled.is_invertible() {
                return Ok(None);
            }
            let mut batches: Vec<_> = removed.into_iter().map(negate_groups).try_collect()?;
            batches.extend(self.aggregate_rows(
                part,
                rows,
                &tables.new_results,
                keyed_dimension,
            )?);
            let Some(dimension) = keyed_dimension else {
                effects.extend(batches);
                continue;
            };
            let Some(mut merged) = self.compiled.merge_groups(batches)? else { continue };
            let codes =
                merged.keys.pop().expect("the last key is the code").values.to_indices(0, 0);
            let mut row_counts = vec![0; batch.hashes[dimension].len()];
            rows.codes[dimension].iter().for_each(|&code| row_counts[code as usize] += 1);
            Slopes::learn_slopes(&mut result.slopes, &merged, |group| {
                let code = codes[group] as usize;
                let hash =
                    batch.hashes[dimension][code].filter(|hash| !changed_keys.contains(hash))?;
                Some(ShiftedKey {
                    hash,
                    shift: *batch.shifts.get(&hash)?,
                    row_count: row_counts[code],
                })
            })?;
            effects.push(merged);
        }
        if !effects.is_empty() {
            self.add_effects(&mut result, effects)?;
        }
        Ok(Some(result))
    }

    fn add_effects(&self, partial: &mut Partial, mut effects: Vec<Groups>) -> SqlResult<()> {
        effects.extend(partial.corrections.take().as_deref().cloned());
        let Some(corrections) = self.compiled.merge_groups(effects)? else { return Ok(()) };
        let base_group_count = partial.base.as_ref().map_or(0, |groups| groups.group_count);
        if corrections.group_count * MAX_CORRECTION_DIVISOR <= base_group_count {
            partial.corrections = Some(corrections.into());
        } else {
            let batches =
                partial.base.as_deref().cloned().into_iter().chain([corrections]).collect();
            partial.base =
                self.compiled.merge_groups(batches)?.and_then(remove_empty_groups).map(Arc::new);
        }
        Ok(())
    }

    /// Returns the groups of those rows of `list` that `part` has, joined with `results`. The code of
    /// their key in `keyed_dimension` is a further grouping key.
    fn aggregate_rows(
        &self,
        part: &SnapshotPart,
        list: &RowList,
        results: &[KeyResults],
        keyed_dimension: Option<usize>,
    ) -> SqlResult<Vec<Groups>> {
        let mut rows = list.rows.to_vec();
        if let Some(excluded_rows) = &part.excluded_rows {
            rows.retain(|&row| !excluded_rows.contains(row));
        }
        let Some(scan) = SegmentScan::for_rows(&self.compiled.program, &part.segment, &rows) else {
            return Ok(Vec::new());
        };
        for (index, (results, codes)) in results.iter().zip(&list.codes).enumerate() {
            let codes = EntryCodes::Listed { rows: list.rows.clone(), codes: codes.clone() };
            let table = results.build_table(codes, self.environment.get_memory_pool())?;
            scan.set_lookup_table(index, || Ok(table));
        }
        let mut collector = self.compiled.create_collector(rows.len(), keyed_dimension.is_some());
        scan.visit_rows(&rows, |reader| {
            collector.add_rows(reader, |reader| {
                Some(select_codes(&list.rows, &list.codes[keyed_dimension?], &reader.list_rows()))
            })
        })?;
        collector.finish_groups()
    }
}

/// Returns the distinct labels of `partials`.
pub(super) fn list_labels(partials: &[(SnapshotPart, Partial)]) -> Vec<&Arc<Label>> {
    partials
        .iter()
        .map(|(_, partial)| &partial.label)
        .unique_by(|label| Arc::as_ptr(label))
        .collect()
}

/// Returns the hash of each key of `table`, and `None` for NULL.
fn list_hashes(table: &GroupTable) -> Vec<Option<u64>> {
    let keys = table.read_keys().remove(0);
    let hash_key = |index| keys.get_value(index).map(|key| hash_integer(key as i64));
    (0..table.get_group_count()).map(hash_key).collect()
}
