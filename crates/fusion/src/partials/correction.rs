//! Brings partial aggregates from their labels to the cut of a task.
//!
//! A row of a segment is *affected* if only one of the two cuts has it, or if a dimension's row for
//! one of its keys differs between them. Every other row contributes the same at both. So the groups
//! at the cut are those at the label, minus the affected rows at the label, plus those at the cut.
//! Neither cut needs to precede the other.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use itertools::Itertools;
use rumordb_execution::{TaskEnvironment, TimeSlice};
use rumordb_kernels::{GroupKey, GroupTable, Groups, IntegerVector};
use rumordb_sql::convert_error;
use rumordb_storage::SnapshotPart;
use rumordb_types::SqlResult;
use rumordb_types::hash::hash_integer;

use super::affected_rows::{RowFinder, RowList};
use super::aggregation::{SlopeVisitor, ViewProgram, negate_groups, remove_zero_groups};
use super::cache::ViewCache;
use super::changes::{ChangeReader, Differences, KeyTables};
use super::dimensions::KeyResults;
use super::partial::{Label, MatchedPartial, Partial, count_rows, list_excluded_rows, list_parts};
use super::slopes::{Shifts, apply_shifts, compute_effect};
use super::view::View;
use crate::resources::reserve_memory;
use crate::scan::{EntryCodes, SegmentScan, VectorReader};

/// Partial aggregates are corrected together until they have this many affected rows.
const BATCH_ROW_COUNT: usize = 1 << 18;
/// The temporary memory for each affected row, and more for each dimension.
const BYTES_PER_ROW: usize = 16;
/// Each shift reads all slope groups of later rows, so a partial aggregate with more is built again.
const MAX_SLOPE_CORRECTION_COUNT: usize = 1 << 15;
/// More shifts need the lock of the view, so that concurrent tasks do not all read their pages.
const MAX_UNLOCKED_SHIFT_COUNT: usize = 1024;

/// Corrects the partial aggregates of one view for one task.
pub(super) struct Corrector<'a> {
    pub view: &'a View,
    pub compiled: &'a ViewProgram,
    pub environment: &'a TaskEnvironment,
    /// Whether the task has waited for the lock of the view. Otherwise it makes only cheap corrections.
    pub is_locked: bool,
    pub reader: ChangeReader<'a>,
}

/// What the partial aggregates of one batch are corrected with.
struct Batch<'a> {
    /// `None` if no segment has an affected row, or if they refer to too many unknown rows.
    tables: Option<KeyTables>,
    /// For each dimension, the hash of the key with each code.
    hashes: Vec<Vec<Option<u64>>>,
    shifts: &'a Shifts,
}

/// The groups of some affected rows at one cut. Some can be equal.
#[derive(Default)]
struct RowGroups {
    groups: Vec<Groups>,
    slope_groups: Vec<Groups>,
}

impl Corrector<'_> {
    /// Returns each of `partials` at the task's cut, or `None` where that costs too much.
    pub async fn correct_partials(
        &mut self,
        partials: &[MatchedPartial],
    ) -> SqlResult<Vec<Option<Partial>>> {
        let labels = list_labels(partials);
        self.reader.fetch_changes(&labels).await?;
        let all_labels = partials.iter().map(|matched| &matched.partial.label);
        all_labels
            .max_by_key(|label| {
                label.known_rows.iter().map(|rows| rows.count_rows()).sum::<usize>()
            })
            .inspect(|label| self.reader.adopt_rows(label));
        let (mut results, mut search_cost) = (vec![None; partials.len()], 0);
        for label in labels {
            let has_label = |matched: &MatchedPartial| matched.partial.label.has_same_cut(label);
            let selected = partials.iter().filter(|matched| has_label(matched)).collect_vec();
            let differences = self.reader.find_differences(label).await?;
            let corrected =
                self.apply_differences(&selected, &differences, &mut search_cost).await?;
            let indices = partials.iter().positions(has_label);
            indices.zip(corrected).for_each(|(index, partial)| results[index] = partial);
        }
        if search_cost > 0 {
            let storage = self.environment.get_executor().get_replication().get_storage();
            self.view.record_search_cost(search_cost, count_rows(list_parts(partials)), storage);
        }
        let label = Arc::new(self.reader.build_label());
        for (result, matched) in results.iter_mut().zip(partials) {
            if let Some(partial) = result {
                partial.label = Arc::clone(&label);
                partial.excluded_rows = list_excluded_rows(&matched.parts);
            }
        }
        Ok(results)
    }

    /// Corrects the groups of `partials`, which have one label, and adds to `search_cost`.
    async fn apply_differences(
        &mut self,
        partials: &[&MatchedPartial],
        differences: &Differences,
        search_cost: &mut usize,
    ) -> SqlResult<Vec<Option<Partial>>> {
        let (Differences { changed_keys, shifts, .. }, environment) =
            (differences, self.environment);
        if !self.is_locked && shifts.len() > MAX_UNLOCKED_SHIFT_COUNT {
            return Ok(vec![None; partials.len()]);
        }
        let (mut results, mut time_slice) = (Vec::new(), TimeSlice::start());
        while results.len() < partials.len() {
            let mut finder = RowFinder {
                compiled: self.compiled,
                environment,
                changed_keys,
                shifts,
                view: self.view,
                is_locked: self.is_locked,
                distinct_keys: changed_keys.iter().map(|_| GroupTable::new(1)).collect(),
                search_cost: 0,
                is_temporary: false,
                compared_row_count: 0.into(),
            };
            let reservation = reserve_memory(environment.get_memory_pool(), "corrected rows", 0)?;
            let (mut affected, mut row_count) = (Vec::new(), 0);
            while let Some(matched) = partials.get(results.len() + affected.len())
                && row_count < BATCH_ROW_COUNT
            {
                let lists = finder.find_affected_rows(matched, &mut time_slice).await?;
                row_count += lists.iter().flatten().map(|list| list.rows.len()).sum::<usize>();
                reservation
                    .try_resize(row_count * BYTES_PER_ROW * (1 + changed_keys.len()))
                    .map_err(convert_error)?;
                affected.push(lists);
            }
            *search_cost += finder.search_cost;
            let hashes = finder.distinct_keys.iter().map(list_hashes).collect_vec();
            let tables = match row_count {
                0 => None,
                _ => self.reader.evaluate_keys(&hashes, differences).await?,
            };
            let batch = Batch { tables, hashes, shifts };
            environment.add_rows_scanned(row_count as u64);
            for lists in affected {
                let matched = partials[results.len()];
                let result = lists.map(|lists| self.correct_groups(matched, &lists, &batch));
                results.push(result.transpose()?.flatten());
                if self.is_locked {
                    self.view.record_progress();
                }
                time_slice.yield_if_expired().await;
            }
        }
        Ok(results)
    }

    /// Returns the partial aggregate with the groups at the cut, or `None` if it cannot compute those.
    /// `lists` has the affected rows of each member.
    fn correct_groups(
        &self,
        MatchedPartial { partial, parts }: &MatchedPartial,
        lists: &[RowList],
        batch: &Batch,
    ) -> SqlResult<Option<Partial>> {
        let (mut removed, mut added) = (RowGroups::default(), RowGroups::default());
        for (index, list) in lists.iter().enumerate().filter(|(_, list)| !list.rows.is_empty()) {
            let Some(KeyTables { old_results, new_results }) = &batch.tables else {
                return Ok(None);
            };
            let (hashes, part) = (self.list_covered_hashes(partial, list, batch), &parts[index]);
            let old_part = SnapshotPart {
                excluded_rows: partial.excluded_rows[index].clone(),
                ..part.clone()
            };
            self.aggregate_rows(&old_part, list, old_results, hashes.as_ref(), &mut removed)?;
            self.aggregate_rows(part, list, new_results, hashes.as_ref(), &mut added)?;
        }
        let RowGroups { groups, slope_groups } = removed;
        if !groups.is_empty() && !self.compiled.is_invertible() {
            return Ok(None);
        }
        let mut effects: Vec<_> = groups.into_iter().map(negate_groups).try_collect()?;
        let mut result = partial.clone();
        // The shifts apply to the rows that are not affected otherwise.
        let slope_groups = slope_groups.into_iter().map(negate_groups).try_collect()?;
        self.add_slope_groups(&mut result, slope_groups)?;
        effects.extend(self.apply_covered_shifts(&mut result, batch.shifts)?);
        self.add_slope_groups(&mut result, added.slope_groups)?;
        effects.extend(added.groups);
        if !effects.is_empty() {
            effects.extend(result.corrections.as_deref().cloned());
            result.corrections =
                self.compiled.merge_groups(effects)?.and_then(remove_zero_groups).map(Arc::new);
        }
        let is_small = |groups: &Groups| groups.group_count <= MAX_SLOPE_CORRECTION_COUNT;
        Ok(result.slope_corrections.as_deref().is_none_or(is_small).then_some(result))
    }

    /// Returns the hash of the key of each row of `list`, or `None` for one that is not covered. Returns
    /// `None` if `partial` has no slopes.
    fn list_covered_hashes(
        &self,
        partial: &Partial,
        list: &RowList,
        batch: &Batch,
    ) -> Option<Vec<Option<u64>>> {
        let (slopes, dimension) =
            (partial.slopes.as_ref()?, self.compiled.affine_output?.dimension);
        let find_hash = |&code: &u32| {
            batch.hashes[dimension][code as usize].filter(|&hash| slopes.covers_key(hash))
        };
        Some(list.codes[dimension].iter().map(find_hash).collect())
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
    fn apply_covered_shifts(
        &self,
        partial: &mut Partial,
        shifts: &Shifts,
    ) -> SqlResult<Option<Groups>> {
        let shifts = shifts.iter().copied().filter(|&(hash, _)| partial.covers_key(hash));
        let (shifts, result_indices) = (shifts.collect_vec(), &self.compiled.affine_results);
        if shifts.is_empty() {
            return Ok(None);
        }
        if let Some((slopes, base)) = partial.slopes.as_ref().zip(partial.base.as_mut()) {
            let cache = self.environment.get_executor().get_node_state::<ViewCache>();
            apply_shifts(&shifts, (slopes, &cache.slopes), Arc::make_mut(base), result_indices)?;
        }
        let Some(slope_groups) = &partial.slope_corrections else { return Ok(None) };
        compute_effect(&shifts, slope_groups, result_indices, self.compiled.count_results())
    }

    /// Adds the groups of those rows of `list` that `part` has, joined with `results`, to `output`.
    /// `hashes` is the result of [`Self::list_covered_hashes`].
    fn aggregate_rows(
        &self,
        part: &SnapshotPart,
        list: &RowList,
        results: &[KeyResults],
        hashes: Option<&Vec<Option<u64>>>,
        output: &mut RowGroups,
    ) -> SqlResult<()> {
        let mut rows = list.rows.to_vec();
        if let Some(excluded_rows) = &part.excluded_rows {
            rows.retain(|&row| !excluded_rows.contains(row));
        }
        let Some(scan) = SegmentScan::for_rows(&self.compiled.program, &part.segment, &rows) else {
            return Ok(());
        };
        for (index, (results, codes)) in results.iter().zip(&list.codes).enumerate() {
            let codes = EntryCodes::Listed { rows: list.rows.clone(), codes: codes.clone() };
            let table = results.build_table(codes, self.environment.get_memory_pool())?;
            scan.set_lookup_table(index, || Ok(table));
        }
        let mut add_slopes = hashes.map(|hashes| {
            |reader: &mut VectorReader, keys: &[GroupKey], slopes: &[IntegerVector]| {
                let find_hash = |row: &u32| hashes[list.rows.partition_point(|other| other < row)];
                let hashes = reader.list_rows().iter().map(find_hash).collect_vec();
                output.slope_groups.extend(build_slope_groups(&hashes, keys, slopes));
            }
        });
        let mut collector = self.compiled.create_collector(rows.len());
        scan.visit_rows(&rows, |reader| {
            collector.add_rows(reader, add_slopes.as_mut().map(|visit| visit as SlopeVisitor))
        })?;
        output.groups.extend(collector.finish_groups()?);
        Ok(())
    }
}

/// Returns one slope group for each row that has one of `hashes`.
fn build_slope_groups(
    hashes: &[Option<u64>],
    keys: &[GroupKey],
    slopes: &[IntegerVector],
) -> Option<Groups> {
    let mask: BooleanBuffer = hashes.iter().map(Option::is_some).collect();
    let hashes = hashes.iter().flatten().map(|&hash| hash as i64).collect_vec();
    let group_count = Some(hashes.len()).filter(|&count| count > 0)?;
    let keys = keys.iter().map(|key| key.decode_values().filter_values(&mask));
    Some(Groups {
        group_count,
        keys: keys.chain([IntegerVector::from_integers(hashes)]).map(GroupKey::from).collect(),
        results: slopes.iter().map(|values| values.filter_values(&mask)).collect(),
    })
}

/// Returns one label for each cut of `partials`.
pub(super) fn list_labels(partials: &[MatchedPartial]) -> Vec<&Arc<Label>> {
    let mut labels: Vec<&Arc<Label>> = Vec::new();
    for MatchedPartial { partial, .. } in partials {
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
