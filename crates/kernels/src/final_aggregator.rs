//! The final phase of a grouped aggregate, in which each group occurs once.
//!
//! One hash table merges the groups while it is small. From then on, groups are only divided among
//! shards, and each shard is merged at the end, within a core's cache.

use rumordb_types::SqlResult;

use crate::accumulator::AggregateFunction;
use crate::aggregator::{Groups, HashedGroups};
use crate::shards::{
    SPLIT_GROUP_COUNT, ShardedGroups, concatenate_groups, count_groups, divide_groups,
    merge_sparse_groups,
};

/// The group count from which dividing groups costs less than the cache misses of one table.
const MAX_TABLE_GROUP_COUNT: usize = 120_000;

/// Merges [`Groups`] whose keys have no dictionary.
#[derive(Debug)]
pub struct FinalAggregator {
    functions: Vec<AggregateFunction>,
    table: Option<HashedGroups>,
    undivided_groups: Vec<Groups>,
    shards: ShardedGroups,
}

impl FinalAggregator {
    /// Returns an empty aggregator.
    pub fn new(key_count: usize, functions: Vec<AggregateFunction>) -> Self {
        Self {
            table: Some(HashedGroups::new(key_count, &functions)),
            functions,
            undivided_groups: Vec::new(),
            shards: ShardedGroups::default(),
        }
    }

    /// Adds the partial results of `groups`.
    pub fn add_groups(&mut self, groups: Groups) -> SqlResult<()> {
        match &mut self.table {
            Some(table) => table.add_groups(&groups)?,
            None => self.undivided_groups.push(groups),
        }
        let full_table =
            self.table.take_if(|groups| groups.table.get_group_count() > MAX_TABLE_GROUP_COUNT);
        self.undivided_groups.extend(full_table.and_then(|table| table.read_groups()));
        self.fill_shards(SPLIT_GROUP_COUNT);
        Ok(())
    }

    /// Removes some of the groups, and returns their final results. Returns `None` if none is left.
    pub fn take_groups(&mut self) -> SqlResult<Option<Groups>> {
        if let Some(table) = self.table.take() {
            return Ok(table.read_groups());
        }
        self.fill_shards(1);
        merge_sparse_groups(&self.functions, self.shards.take_shard().unwrap_or_default())
    }

    /// Returns the size of the buffers.
    pub fn get_byte_count(&self) -> usize {
        self.table.as_ref().map_or(0, HashedGroups::get_byte_count)
            + self.undivided_groups.iter().map(Groups::get_byte_count).sum::<usize>()
            + self.shards.get_byte_count()
    }

    fn fill_shards(&mut self, min_group_count: usize) {
        if count_groups(&self.undivided_groups) >= min_group_count {
            let groups = concatenate_groups(std::mem::take(&mut self.undivided_groups));
            self.shards.add_pieces(divide_groups(groups));
        }
    }
}
