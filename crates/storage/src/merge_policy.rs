//! The choice of the segments to merge.
//!
//! Small segments are merged in tiers whose sizes differ eightfold, so a scan meets few of them and
//! a row is rewritten once per tier. The top tier waits until it fills a segment, which is then
//! final. Blocks skip the tiers: they wait in the log until they fill a segment or the load pauses.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::Value;

use crate::replica::Table;
use crate::stored_segment::{SegmentKind, StoredSegment};

const TIER_FAN_IN: usize = 8;
/// The ratios of a full segment's size to the upper bound of each tier below the top, lowest first.
const TIER_DIVISORS: [u64; 4] = [8192, 1024, 128, 16];
/// The number of lowest tiers that the writer merges itself. They cost little, and would accumulate
/// behind a long or starved background merge.
const FOREGROUND_TIER_COUNT: usize = 2;

/// The compressed size that counts as one row, so that wide rows make segments of fewer rows.
const DATA_BYTES_PER_SIZE_UNIT: u64 = 512;
/// The same for the commit index, which a merge builds in memory.
const COMMIT_BYTES_PER_SIZE_UNIT: u64 = 64;

const IDLE_MICROSECONDS: u64 = 3_000_000;
/// Scans of blocks are slow, so they are merged soon after the last one has arrived.
const BLOCK_IDLE_MICROSECONDS: u64 = 1_000_000;
const MAX_BLOCK_AGE_MICROSECONDS: u64 = 120_000_000;
const MAX_BLOCK_COUNT: usize = 2048;

/// Segments of one kind and schema, in the order of their rows in the result.
pub(crate) type MergeInputs = Vec<Arc<StoredSegment>>;

#[derive(Clone, Copy, Debug)]
pub(crate) struct MergePolicy {
    /// The row count of a full segment.
    pub full_size: u64,
}

impl MergePolicy {
    /// Returns a merge that is small enough for the writer.
    pub fn choose_foreground_merge(self, table: &Table) -> Option<MergeInputs> {
        if table.segments.len() < TIER_FAN_IN {
            return None;
        }
        list_groups(table).find_map(|group| self.choose_full_tier(&group, FOREGROUND_TIER_COUNT))
    }

    /// Returns any merge that is due. `now` is in microseconds since the Unix epoch.
    pub fn choose_background_merge(self, table: &Table, now: u64) -> Option<MergeInputs> {
        if let Some(discarded) = &table.discarded {
            let is_obsolete = |segment: &&Arc<StoredSegment>| {
                !segment.has_operations() || segment.commits.get_summary().intersects(discarded)
            };
            if let Some(segment) = table.segments.iter().find(is_obsolete) {
                return Some(vec![segment.clone()]);
            }
        }
        list_groups(table).find_map(|group| {
            (self.choose_full_tier(&group, TIER_DIVISORS.len()))
                .or_else(|| self.choose_blocks(&group, now))
                .or_else(|| self.choose_top_tier(&group))
                .or_else(|| self.choose_mostly_masked(&group))
                .or_else(|| self.choose_idle(&group, now))
        })
    }

    /// Returns whether a merge is due or running, or becomes due without a further write.
    pub fn has_pending_merge(self, table: &Table) -> bool {
        // Every delay has elapsed at the time `u64::MAX`.
        table.needs_resolution(0) || self.choose_background_merge(table, u64::MAX).is_some()
    }

    /// Returns a merge of blocks in the logs before the file `file_number`, which cannot wait for a pause of the load.
    pub fn choose_blocks_before(self, table: &Table, file_number: u64) -> Option<MergeInputs> {
        let is_selected = |segment: &Arc<StoredSegment>| {
            segment.find_log_number().is_some_and(|number| number < file_number)
        };
        if !table.segments.iter().any(is_selected) {
            return None;
        }
        list_groups(table).find_map(|mut blocks| {
            blocks.retain(is_selected);
            let inputs = self.take_full_prefix(&blocks).unwrap_or(blocks);
            (!inputs.is_empty()).then(|| restore_key_order(inputs))
        })
    }

    /// Returns whether a tier holds the inputs of two merges.
    pub fn has_backlog(self, table: &Table) -> bool {
        // Most tables are too small for either condition, and need no grouping.
        let total_size: u64 = table.segments.iter().map(|segment| measure_size(segment)).sum();
        if total_size < 2 * self.full_size && table.segments.len() < 2 * TIER_FAN_IN {
            return false;
        }
        list_groups(table).any(|group| {
            let members = group
                .iter()
                .filter_map(|segment| Some((self.find_tier(segment)?, measure_size(segment))));
            members.into_group_map().into_iter().any(|(tier, sizes)| {
                sizes.iter().sum::<u64>() >= 2 * self.full_size
                    || tier < TIER_DIVISORS.len() && sizes.len() >= 2 * TIER_FAN_IN
            })
        })
    }

    /// Returns the size from which a segment is merged with no other.
    pub fn compute_final_size(self) -> u64 {
        self.full_size * 3 / 4
    }

    /// Returns whether `segment` is large enough to be merged with no other.
    pub fn is_final(self, segment: &StoredSegment) -> bool {
        !segment.is_in_log() && self.find_tier(segment).is_none()
    }

    fn choose_full_tier(self, group: &MergeInputs, tier_count: usize) -> Option<MergeInputs> {
        (0..tier_count).find_map(|tier| {
            let members = group.iter().filter(|segment| self.find_tier(segment) == Some(tier));
            let members = members.take(4 * TIER_FAN_IN).cloned().collect_vec();
            (members.len() >= TIER_FAN_IN)
                .then(|| self.take_full_prefix(&members).unwrap_or(members))
        })
    }

    fn choose_blocks(self, group: &MergeInputs, now: u64) -> Option<MergeInputs> {
        let blocks = group.iter().filter(|segment| segment.is_in_log()).cloned().collect_vec();
        let is_due = now.abs_diff(blocks.last()?.arrival_time) >= BLOCK_IDLE_MICROSECONDS
            || now.abs_diff(blocks[0].arrival_time) >= MAX_BLOCK_AGE_MICROSECONDS
            || blocks.len() >= MAX_BLOCK_COUNT;
        self.take_full_prefix(&blocks).or(is_due.then_some(blocks)).map(restore_key_order)
    }

    fn choose_top_tier(self, group: &MergeInputs) -> Option<MergeInputs> {
        let is_member =
            |segment: &&Arc<StoredSegment>| self.find_tier(segment) == Some(TIER_DIVISORS.len());
        self.take_full_prefix(&group.iter().filter(is_member).cloned().collect_vec())
    }

    /// Returns a segment of which scans skip a quarter or more.
    fn choose_mostly_masked(self, group: &MergeInputs) -> Option<MergeInputs> {
        let is_mostly_masked = |segment: &&Arc<StoredSegment>| {
            let threshold = (u64::from(segment.get_row_count()) / 4).max(self.full_size / 128);
            segment.kind != SegmentKind::History
                && !segment.is_in_log()
                && segment.flags.masked.len() > threshold
        };
        group.iter().find(is_mostly_masked).map(|segment| vec![segment.clone()])
    }

    /// Once writes pause, returns the segments below the top tier, except those that are much
    /// larger than all smaller ones together.
    fn choose_idle(self, group: &MergeInputs, now: u64) -> Option<MergeInputs> {
        if group.iter().any(|segment| now.abs_diff(segment.arrival_time) < IDLE_MICROSECONDS) {
            return None;
        }
        let is_small = |segment: &&Arc<StoredSegment>| {
            self.find_tier(segment).is_some_and(|tier| tier < TIER_DIVISORS.len())
        };
        let small = group.iter().filter(is_small);
        let (mut total_size, mut size_limit) = (0, None);
        for size in small.clone().map(|segment| measure_size(segment)).sorted() {
            let threshold = (total_size * TIER_FAN_IN as u64).max(self.full_size / 1024);
            if total_size > 0 && size <= threshold {
                size_limit = Some(size);
            }
            total_size += size;
        }
        let size_limit = size_limit?;
        Some(small.filter(|segment| measure_size(segment) <= size_limit).cloned().collect())
    }

    /// Returns None for a block in the log, and for a segment that is full enough.
    fn find_tier(self, segment: &StoredSegment) -> Option<usize> {
        let size = measure_size(segment);
        (!segment.is_in_log() && size < self.compute_final_size())
            .then(|| TIER_DIVISORS.partition_point(|divisor| size >= self.full_size / divisor))
    }

    /// Returns the shortest prefix of `segments` that fills a segment.
    fn take_full_prefix(self, segments: &[Arc<StoredSegment>]) -> Option<MergeInputs> {
        let mut total_size = 0;
        let last = segments.iter().position(|segment| {
            total_size += measure_size(segment);
            total_size >= self.full_size
        })?;
        Some(segments[..=last].to_vec())
    }
}

/// Parallel connections deliver the blocks of a sorted file in any order. If most of `blocks` overlap
/// only a third of the others in their keys, this sorts them, so that vectors get narrow bounds.
fn restore_key_order(blocks: MergeInputs) -> MergeInputs {
    fn get_key_bounds(block: &StoredSegment) -> Option<&(Value, Value)> {
        block.data.get_column(*block.data.get_schema().key_columns.first()?)?.get_bounds()
    }
    let sorted = blocks.iter().sorted_by_key(|block| get_key_bounds(block)).cloned().collect_vec();
    let pairs = sorted.iter().zip(sorted.iter().skip(sorted.len().div_ceil(3)));
    let are_disjoint = |(block, later): &(&Arc<_>, &Arc<_>)| {
        get_key_bounds(block)
            .zip(get_key_bounds(later))
            .is_some_and(|(one, other)| one.1 <= other.0)
    };
    if 2 * pairs.clone().filter(are_disjoint).count() > pairs.len() { sorted } else { blocks }
}

pub(crate) fn count_input_bytes(inputs: &MergeInputs) -> u64 {
    inputs.iter().map(|segment| segment.get_byte_count()).sum()
}

fn measure_size(segment: &StoredSegment) -> u64 {
    u64::from(segment.get_row_count())
        .max(segment.data.get_byte_count() / DATA_BYTES_PER_SIZE_UNIT)
        .max(segment.commits.get_byte_count() / COMMIT_BYTES_PER_SIZE_UNIT)
}

/// Groups the segments that can be merged with each other. One that is being resolved waits: in a
/// larger segment, each slice would also find the older operations of its keys.
fn list_groups(table: &Table) -> impl Iterator<Item = MergeInputs> {
    let mut groups: Vec<MergeInputs> = Vec::new();
    for segment in table.segments.iter().filter(|segment| !segment.needs_resolution()) {
        let is_match = |group: &&mut MergeInputs| {
            group[0].kind == segment.kind && group[0].schema == segment.schema
        };
        match groups.iter_mut().find(is_match) {
            Some(group) => group.push(segment.clone()),
            None => groups.push(vec![segment.clone()]),
        }
    }
    groups.into_iter()
}
