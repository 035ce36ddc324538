//! Decides which keys get slopes in a build.
//!
//! The slopes of all keys cost about three times as much as the rest of a build, and those of the frequent
//! keys as much as the rest. A large view gets them all in the end, because its searches for other keys
//! would delay queries for the seconds that such a build takes. So a query waits only for what it needs.

use std::time::Duration;

use super::PartialAggregates;
use super::affine_output::AffineOutput;
use super::build::Build;
use super::slope_collector::TABLE_BYTES_PER_ROW;
use super::view::Purpose;

/// A view with the rows of this many final segments is large.
const MIN_LARGE_SEGMENT_COUNT: usize = 16;
/// A query waits for the slopes of all keys in up to this share of the rows, as a divisor.
const AWAITED_ROW_DIVISOR: usize = 8;
/// A dimension without an update for this long is unlikely to get one before the next build has ended.
const QUIET_PERIOD: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Default)]
pub(super) struct SlopeCoverage {
    pub has_slopes: bool,
    pub covers_all_keys: bool,
    /// Whether a build in the background must replace a result that does not cover all keys.
    pub is_temporary: bool,
}

impl SlopeCoverage {
    /// Returns the coverage of `output` for `row_count` rows of `build`, which may have a slope file.
    pub fn choose_coverage(
        build: &Build,
        output: AffineOutput,
        row_count: usize,
        has_file: bool,
    ) -> Self {
        let Build { view, total_row_count, purpose, is_replacement, environment, .. } = build;
        let storage = environment.get_executor().get_replication().get_storage();
        let has_space =
            has_file && storage.has_space_for_cache((TABLE_BYTES_PER_ROW * total_row_count) as u64);
        let is_large = has_space
            && *total_row_count >= MIN_LARGE_SEGMENT_COUNT * storage.get_final_row_count()
            // The tests of searches need uncovered keys.
            && view.specification.partial_aggregates != PartialAggregates::Always;
        let is_awaited = *purpose == Purpose::Query
            && !is_replacement
            && row_count > total_row_count / AWAITED_ROW_DIVISOR;
        let lookup = view.specification.list_lookups().nth(output.dimension);
        let is_changing = lookup.is_some_and(|lookup| {
            storage.may_have_recent_updates(lookup.dimension.table.id, QUIET_PERIOD)
        });
        let covers_all_keys = has_space && view.needs_all_slopes() || is_large && !is_awaited;
        Self {
            has_slopes: covers_all_keys || is_changing || !is_large,
            covers_all_keys,
            is_temporary: is_large && !covers_all_keys,
        }
    }
}
