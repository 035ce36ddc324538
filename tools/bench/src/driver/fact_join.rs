//! The answer of `repeat_purchases_by_region`, computed by sorting the sales.

use itertools::Itertools;
use rayon::prelude::*;
use rumordb_workload::{Dataset, REGIONS, SALES_START_MICROSECONDS, Sale};

const SECONDS_PER_WEEK: u32 = 7 * 86_400;
/// The query's literal, 2026-10-05.
const FIRST_SECOND: u32 = 39 * SECONDS_PER_WEEK;
const NO_CUSTOMER: u32 = u32::MAX;

/// A sale in the period of the query. The order of the fields is the sort order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Purchase {
    customer_index: u32,
    item_rank: u32,
    second: u32,
    region_index: u8,
}

/// Returns the rows of the query over `sales`.
pub fn count_repeat_purchases(
    dataset: &Dataset,
    sales: impl ParallelIterator<Item = Sale>,
) -> Vec<Vec<String>> {
    let purchases = sales.map(|sale| Purchase {
        customer_index: sale.customer_index.map_or(NO_CUSTOMER, |index| index as u32),
        item_rank: sale.item_rank as u32,
        second: ((sale.sold_at_microseconds - SALES_START_MICROSECONDS) / 1_000_000) as u32,
        region_index: dataset.generate_store(sale.store_id as u64 - 1).region_index as u8,
    });
    let mut purchases: Vec<_> =
        purchases.filter(|purchase| purchase.second >= FIRST_SECOND).collect();
    purchases.par_sort_unstable();
    let mut counts = [(0, 0); REGIONS.len()];
    let get_key = |purchase: &Purchase| (purchase.customer_index, purchase.item_rank);
    for group in purchases.chunk_by(|left, right| get_key(left) == get_key(right)) {
        let candidates = if group[0].customer_index == NO_CUSTOMER { &[] } else { group };
        let count_before = |second| candidates.partition_point(|other| other.second < second);
        for Purchase { second, region_index, .. } in group {
            let match_count = count_before(second + SECONDS_PER_WEEK) - count_before(second + 1);
            let (row_count, repeat_count) = &mut counts[usize::from(*region_index)];
            *row_count += match_count.max(1);
            *repeat_count += match_count;
        }
    }
    let regions = REGIONS.iter().zip(counts).filter(|(_, (row_count, _))| *row_count > 0);
    let format_row = |(region, (row_count, repeat_count)): (&&str, (usize, usize))| {
        vec![region.to_string(), row_count.to_string(), repeat_count.to_string()]
    };
    regions.map(format_row).sorted().collect()
}
