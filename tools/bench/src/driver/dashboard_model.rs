//! The answers of the dashboard queries of a run, maintained from the generator alone.
//!
//! As in [`super::model`], the sums use the generated prices, and an edited price is a correction by
//! the units of its item.

use std::collections::{BTreeMap, BTreeSet};

use chrono::DateTime;
use hashbrown::{HashMap, HashSet};
use itertools::Itertools;
use parking_lot::Mutex;
use rayon::prelude::*;
use rumordb_workload::{Dataset, Item, REGIONS, SALES_START_MICROSECONDS, Sale, Table};

use super::dashboards::{BASKET_KEY_RANGE, CATEGORY_LIMIT, Dashboard, PURCHASE_LIMIT};
use super::model::{MICROSECONDS_PER_DAY, format_cents, format_day};
use super::prices::EditableItems;

/// A row of an answer. Its order is that of the query, except for categories.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Group {
    Category(u32),
    Day(usize),
    RegionDay(&'static str, usize),
    Purchase { negated_time: i64, sale_id: i64, item_rank: u64 },
    BasketRow { sale_id: i64, item_rank: u64 },
}

#[derive(Clone, Copy, Default)]
struct Total {
    sale_count: i64,
    unit_count: i64,
    cents: i64,
}

/// The totals of each group, separately for the rank of each editable item.
type Totals = HashMap<(Group, Option<usize>), Total>;

/// The state that the answers derive from.
pub struct DashboardModel {
    dataset: Dataset,
    items: Vec<Item>,
    editable_items: EditableItems,
    totals: HashMap<Dashboard, Mutex<Totals>>,
    first_sale_ids: BTreeSet<i64>,
}

impl DashboardModel {
    /// Returns the model of `queries` without any sales.
    pub fn new(dataset: &Dataset, queries: HashSet<Dashboard>) -> Self {
        let first_sale_ids = queries.iter().filter_map(|query| match query {
            Dashboard::Basket { first_sale_id } => Some(*first_sale_id),
            _ => None,
        });
        let item_ranks = (0..dataset.get_row_count(Table::Items)).into_par_iter();
        Self {
            dataset: *dataset,
            items: item_ranks.map(|rank| dataset.generate_item(rank)).collect(),
            editable_items: EditableItems::new(dataset),
            first_sale_ids: first_sale_ids.collect(),
            totals: queries.into_iter().map(|query| (query, Mutex::default())).collect(),
        }
    }

    /// Adds `sales` if `sign` is 1, and removes them if it is -1.
    pub fn apply_sales(&self, sales: impl ParallelIterator<Item = Sale>, sign: i64) {
        sales.for_each(|sale| self.apply_sale(sale, sign));
    }

    fn apply_sale(&self, sale: Sale, sign: i64) {
        let Sale { sale_id, store_id, item_rank, item_id, .. } = sale;
        let Item { category_number, price_cents, .. } = self.items[item_rank as usize];
        let day = ((sale.sold_at_microseconds - SALES_START_MICROSECONDS) / MICROSECONDS_PER_DAY)
            as usize;
        let region = REGIONS[self.dataset.generate_store(store_id as u64 - 1).region_index];
        let editable_rank =
            Some(item_rank as usize).filter(|&rank| self.editable_items.find_index(rank).is_some());
        let add_to_group = |query, group| {
            let Some(totals) = self.totals.get::<Dashboard>(&query) else { return };
            let mut totals = totals.lock();
            let total = totals.entry((group, editable_rank)).or_default();
            total.sale_count += sign;
            total.unit_count += sign * i64::from(sale.quantity);
            total.cents += sign * (i64::from(sale.quantity) * price_cents - sale.discount_cents);
        };
        add_to_group(Dashboard::StoreDay { store_id, day }, Group::Category(category_number));
        add_to_group(Dashboard::StoreWeek { store_id, week: day / 7 }, Group::Day(day));
        add_to_group(
            Dashboard::Category { category_number },
            Group::RegionDay(region, day / 7 * 7),
        );
        add_to_group(Dashboard::ItemHistory { item_id }, Group::Day(day / 7 * 7));
        if let Some(customer_id) = sale.customer_id {
            let negated_time = -sale.sold_at_microseconds;
            let group = Group::Purchase { negated_time, sale_id, item_rank };
            add_to_group(Dashboard::Customer { customer_id }, group);
        }
        for &first_sale_id in self.first_sale_ids.range(sale_id - BASKET_KEY_RANGE + 1..=sale_id) {
            add_to_group(
                Dashboard::Basket { first_sale_id },
                Group::BasketRow { sale_id, item_rank },
            );
        }
    }

    /// Returns the rows of `query`, given the prices of the editable items.
    pub fn compute_answer(&self, query: Dashboard, edited_prices: &[i64]) -> Vec<Vec<String>> {
        let get_price = |rank: usize| {
            self.editable_items
                .find_price(rank, edited_prices)
                .unwrap_or(self.items[rank].price_cents)
        };
        let mut groups = BTreeMap::<Group, Total>::new();
        for (&(group, rank), part) in self.totals[&query].lock().iter() {
            let increase = rank.map_or(0, |rank| get_price(rank) - self.items[rank].price_cents);
            let total = groups.entry(group).or_default();
            total.sale_count += part.sale_count;
            total.unit_count += part.unit_count;
            total.cents += part.cents + part.unit_count * increase;
        }
        let mut groups = groups.into_iter().filter(|(_, total)| total.sale_count > 0).collect_vec();
        match query {
            Dashboard::StoreDay { .. } => {
                groups.sort_by_key(|(_, total)| -total.cents);
                groups.truncate(CATEGORY_LIMIT);
            }
            Dashboard::Customer { .. } => groups.truncate(PURCHASE_LIMIT),
            _ => {}
        }
        let format_row = |(group, Total { unit_count, cents, .. })| {
            let format_item = |rank: u64| {
                let brand = Item::format_brand(self.items[rank as usize].brand_number);
                [brand, i64::to_string(&unit_count), format_cents(get_price(rank as usize))]
            };
            match group {
                Group::Category(number) => vec![Item::format_category(number), format_cents(cents)],
                Group::Day(day) if matches!(query, Dashboard::ItemHistory { .. }) => {
                    vec![format_day(day), unit_count.to_string(), format_cents(cents)]
                }
                Group::Day(day) => vec![format_day(day), format_cents(cents)],
                Group::RegionDay(region, day) => {
                    vec![region.to_owned(), format_day(day), format_cents(cents)]
                }
                Group::Purchase { negated_time, sale_id, item_rank } => {
                    let time = DateTime::from_timestamp_micros(-negated_time).unwrap_or_default();
                    let keys = [sale_id.to_string(), time.naive_utc().to_string()];
                    keys.into_iter().chain(format_item(item_rank)).collect()
                }
                Group::BasketRow { sale_id, item_rank } => {
                    [sale_id.to_string()].into_iter().chain(format_item(item_rank)).collect()
                }
            }
        };
        groups.into_iter().map(format_row).collect()
    }
}
