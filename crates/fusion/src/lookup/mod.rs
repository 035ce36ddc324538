//! Semi-join reduction: a scan sends distinct keys to the owners of a dimension table's partitions,
//! and receives the needed columns by position.

mod cache;
mod check_words;
mod client;
mod derived_dictionary;
mod dimension;
mod entries;
mod failover;
#[cfg(test)]
mod fuzz_tests;
mod key_index;
mod key_set;
mod keys;
mod prefixes;
mod primary_key;
mod protocol;
mod relay;
mod repartition;
mod row_ranges;
mod service;
mod slices;

pub(crate) use cache::{
    Audience, CacheReader, ChangedKeys, DimensionChanges, DimensionColumns, DimensionRow,
    DimensionRows, MISSING_LABEL_STATE, RefreshCut, RowReader, list_later_changes,
    subscribe_to_changed_keys,
};
pub use cache::{
    count_dimension_requests, count_spilled_blocks, count_uncached_segments, limit_dimension_cache,
    list_cached_values, restore_dimension_cache, save_dimension_cache, start_dimension_cache,
};
pub(crate) use client::LookupClient;
pub use service::start_lookup_service;
