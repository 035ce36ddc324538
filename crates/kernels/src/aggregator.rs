//! The partial phase of a grouped aggregate, in two levels.
//!
//! Rows whose keys lie in small ranges update a dense window, whose slots are computed from the key
//! values. When a vector does not fit the window, its groups move to a hash table and a new window
//! opens. Rows whose keys have large ranges update the hash table directly. The table stays small
//! enough for a core's cache: larger numbers of groups are passed on, to be merged in shards.

use rumordb_types::SqlResult;

use crate::accumulator::{Accumulators, AggregateFunction};
use crate::dictionary::GroupKey;
use crate::group_table::GroupTable;
use crate::vector::IntegerVector;
use crate::window::{DenseWindow, KeyRange, count_slots, merge_ranges};

/// With few groups, consecutive rows update different copies of a slot, so that an update does not
/// wait for the previous one.
const COPY_COUNT: u32 = 8;
const MAX_COPIED_SLOT_COUNT: u128 = 384;
/// The slot count up to which a window is extended instead of replaced.
const MAX_MERGED_SLOT_COUNT: u128 = 1 << 18;
/// The slot count that the first window may have, however few the rows.
const INITIAL_SLOT_BUDGET: u128 = 1 << 12;
/// The group count from which a window is passed on without hashing.
const MAX_HASHED_WINDOW_GROUP_COUNT: usize = 1 << 10;
const DEFAULT_TABLE_GROUP_COUNT: usize = 1 << 16;

/// Partial results. A group can occur several times.
#[derive(Clone, Debug)]
pub struct Groups {
    /// The length of each vector.
    pub group_count: usize,
    /// The values of each key.
    pub keys: Vec<GroupKey>,
    /// The results of each function.
    pub results: Vec<IntegerVector>,
}

impl Groups {
    /// Returns one group for each of `row_count` rows, which have one argument per function.
    pub fn from_rows(
        row_count: usize,
        keys: Vec<GroupKey>,
        functions: &[AggregateFunction],
        arguments: &[IntegerVector],
    ) -> Self {
        let build_partial_result =
            |(function, argument): (&AggregateFunction, &IntegerVector)| match function {
                AggregateFunction::Count if argument.nulls.is_none() => {
                    IntegerVector::repeat_value(Some(1), row_count)
                }
                AggregateFunction::Count => IntegerVector::from_bits(&argument.find_valid_rows()),
                _ => argument.clone(),
            };
        let results = functions.iter().zip(arguments).map(build_partial_result).collect();
        Self { group_count: row_count, keys, results }
    }

    /// Applies `function` to the keys and then the results. It must return `group_count` values.
    pub fn map_vectors(
        &self,
        group_count: usize,
        mut function: impl FnMut(&IntegerVector) -> IntegerVector,
    ) -> Self {
        let keys = self.keys.iter().map(|key| key.replace_values(function(&key.values))).collect();
        Self { group_count, keys, results: self.results.iter().map(function).collect() }
    }

    /// Iterates over consecutive pieces of at most `max_group_count` groups.
    pub fn split_groups(&self, max_group_count: usize) -> impl Iterator<Item = Self> {
        (0..self.group_count).step_by(max_group_count).map(move |start| {
            self.slice_groups(start, max_group_count.min(self.group_count - start))
        })
    }

    /// Returns `length` groups from the index `start` on.
    pub fn slice_groups(&self, start: usize, length: usize) -> Self {
        self.map_vectors(length, |values| values.slice_values(start, length))
    }

    /// Returns the size of the buffers, without the dictionaries.
    pub fn get_byte_count(&self) -> usize {
        self.list_vectors().map(IntegerVector::get_byte_count).sum()
    }

    pub(crate) fn list_vectors(&self) -> impl Iterator<Item = &IntegerVector> {
        self.keys.iter().map(|key| &key.values).chain(&self.results)
    }
}

/// A hash table that merges partial results.
#[derive(Debug)]
pub(crate) struct HashedGroups {
    pub table: GroupTable,
    accumulators: Accumulators,
    added_group_count: usize,
}

impl HashedGroups {
    pub(crate) fn new(key_count: usize, functions: &[AggregateFunction]) -> Self {
        let accumulators =
            Accumulators::new(functions.iter().map(|function| function.get_merge_function()));
        Self { table: GroupTable::new(key_count), accumulators, added_group_count: 0 }
    }

    pub(crate) fn add_groups(&mut self, groups: &Groups) -> SqlResult<()> {
        let keys: Vec<_> = groups.keys.iter().map(GroupKey::decode_values).collect();
        let ids = self.table.assign_ids(groups.group_count, &keys);
        self.added_group_count += groups.group_count;
        self.accumulators.add_rows(self.table.get_group_count(), &ids, &groups.results)
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.table.get_byte_count() + self.accumulators.get_byte_count()
    }

    /// Returns `None` if there is no group.
    pub(crate) fn read_groups(&self) -> Option<Groups> {
        let group_count = Some(self.table.get_group_count()).filter(|&count| count > 0)?;
        let keys = self.table.read_keys().into_iter().map(GroupKey::from).collect();
        let results = self.accumulators.read_results(&self.accumulators.find_used_slots());
        Some(Groups { group_count, keys, results })
    }
}

/// Reduces rows to [`Groups`].
#[derive(Debug)]
pub struct PartialAggregator {
    key_count: usize,
    functions: Vec<AggregateFunction>,
    max_slot_count: u128,
    /// The group count at which the hash table is passed on.
    pub(crate) max_table_group_count: usize,
    /// Whether the only key is an id, and all lower ids have rows. A window then grows without a limit.
    pub(crate) has_dense_ids: bool,
    window: Option<DenseWindow>,
    /// Opening a window costs time per slot, so the slots of all windows are limited by the rows.
    slot_budget: u128,
    hashed_groups: HashedGroups,
    is_hashing_enabled: bool,
    finished_groups: Vec<Groups>,
}

impl PartialAggregator {
    /// The highest number of grouping keys.
    pub const MAX_KEY_COUNT: usize = 64;

    /// Returns an empty aggregator whose dense window has at most `max_slot_count` slots.
    pub fn new(key_count: usize, functions: Vec<AggregateFunction>, max_slot_count: u32) -> Self {
        Self {
            key_count,
            max_slot_count: max_slot_count.into(),
            max_table_group_count: DEFAULT_TABLE_GROUP_COUNT,
            has_dense_ids: false,
            window: None,
            slot_budget: INITIAL_SLOT_BUDGET,
            hashed_groups: HashedGroups::new(key_count, &functions),
            functions,
            is_hashing_enabled: true,
            finished_groups: Vec::new(),
        }
    }

    /// Announces up to `row_count` further rows, which justify a window with as many slots.
    pub fn announce_rows(&mut self, row_count: usize) {
        self.slot_budget += row_count as u128;
    }

    /// Adds `row_count` rows, at least one, with one argument per function.
    pub fn add_rows(
        &mut self,
        row_count: usize,
        keys: &[GroupKey],
        arguments: &[IntegerVector],
    ) -> SqlResult<()> {
        if keys.iter().all(|key| {
            key.values.is_constant() && key.values.nulls.is_none() && key.dictionary.is_none()
        }) && let Some(results) = self
            .functions
            .iter()
            .zip(arguments)
            .map(|(function, argument)| function.reduce_vector(argument))
            .collect()
        {
            let keys = keys.iter().map(|key| key.values.slice_values(0, 1).into()).collect();
            return self.merge_groups(Groups { group_count: 1, keys, results });
        }
        if let Some(window) = self.prepare_window(keys)? {
            return window.add_rows(row_count, keys, arguments);
        }
        self.merge_groups(Groups::from_rows(row_count, keys.to_vec(), &self.functions, arguments))
    }

    fn merge_groups(&mut self, groups: Groups) -> SqlResult<()> {
        if !self.is_hashing_enabled {
            self.pass_groups_on(groups);
            return Ok(());
        }
        self.hashed_groups.add_groups(&groups)?;
        let group_count = self.hashed_groups.table.get_group_count();
        if group_count >= self.max_table_group_count {
            self.is_hashing_enabled = self.hashed_groups.added_group_count >= 3 * group_count;
            self.finish_table();
        }
        Ok(())
    }

    /// Moves all groups to those that [`Self::take_finished_groups`] returns, and frees the memory.
    pub fn finish_groups(&mut self) -> SqlResult<()> {
        self.close_window()?;
        self.finish_table();
        Ok(())
    }

    /// Returns the groups that no further row updates.
    pub fn take_finished_groups(&mut self) -> Vec<Groups> {
        std::mem::take(&mut self.finished_groups)
    }

    /// Returns whether hashing has reduced the rows enough to be continued.
    pub fn is_hashing_enabled(&self) -> bool {
        self.is_hashing_enabled
    }

    /// Returns the size of the window and the hash table.
    pub fn get_byte_count(&self) -> usize {
        let window_byte_count = self.window.as_ref().map_or(0, DenseWindow::get_byte_count);
        window_byte_count + self.hashed_groups.get_byte_count()
    }

    /// Returns a window that covers `keys`, if one is affordable.
    fn prepare_window(&mut self, keys: &[GroupKey]) -> SqlResult<Option<&mut DenseWindow>> {
        let ranges: Vec<KeyRange> = keys.iter().map(KeyRange::from_key).collect();
        if self.window.as_mut().is_some_and(|window| {
            window.covers_ranges(&ranges) || self.has_dense_ids && window.try_extend_range(&ranges)
        }) {
            return Ok(self.window.as_mut());
        }
        let slot_limit = self.slot_budget.min(self.max_slot_count);
        let merged_ranges =
            self.window.as_ref().map(|window| merge_ranges(window.get_ranges(), &ranges));
        let (copy_count, max_merged_slot_count) =
            match count_slots(&ranges) <= MAX_COPIED_SLOT_COUNT {
                true => (COPY_COUNT, 2 * MAX_COPIED_SLOT_COUNT),
                false => (1, MAX_MERGED_SLOT_COUNT),
            };
        let ranges = merged_ranges
            .filter(|merged| count_slots(merged) <= slot_limit.min(max_merged_slot_count))
            .unwrap_or(ranges);
        if count_slots(&ranges) > slot_limit {
            return Ok(None);
        }
        self.slot_budget -= count_slots(&ranges);
        self.close_window()?;
        Ok(Some(self.window.insert(DenseWindow::new(ranges, &self.functions, copy_count))))
    }

    fn close_window(&mut self) -> SqlResult<()> {
        let Some(window) = self.window.take() else { return Ok(()) };
        let groups = window.read_groups();
        if window.has_copies() || groups.group_count < MAX_HASHED_WINDOW_GROUP_COUNT {
            return self.merge_groups(groups);
        }
        self.pass_groups_on(groups);
        Ok(())
    }

    fn pass_groups_on(&mut self, mut groups: Groups) {
        groups.keys.iter_mut().for_each(|key| *key = key.convert_to_root());
        self.finished_groups.push(groups);
    }

    fn finish_table(&mut self) {
        self.finished_groups.extend(self.hashed_groups.read_groups());
        self.hashed_groups = HashedGroups::new(self.key_count, &self.functions);
    }
}
