//! The answers of the reference queries and the recent queries, maintained from the generator alone.
//!
//! Sales can be added and removed. The sums use the generated prices; an edited price is a
//! correction by the units of its item.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicI64};

use chrono::DateTime;
use itertools::Itertools;
use rayon::prelude::*;
use rumordb_workload::{
    Dataset, FORMATS, Item, REGIONS, SALES_START_MICROSECONDS, STORE_COUNT, Sale, Store, Table,
};

use super::prices::EditableItems;

pub const MICROSECONDS_PER_DAY: i64 = 86_400 * 1_000_000;
const MAIN_QUERY_NAME: &str = "revenue_by_region_week";
/// The literals of the queries: category-017, 2026-12-07 and 2026-10-05.
const SELECTED_CATEGORY: u32 = 17;
const FIRST_TOP_BRANDS_WEEK: usize = 48;
const FIRST_UNSOLD_ITEMS_WEEK: usize = 39;
/// The literals of the recent queries: the week of 2026-12-21, 2026-12-22, a store and a price.
const RECENT_WEEK: usize = 50;
const RECENT_DAY: usize = 7 * RECENT_WEEK + 1;
const SELECTED_STORE_ID: i32 = 617;
const FIXED_PRICE_CENTS: i64 = 300;

type Rows = Vec<Vec<String>>;

pub fn format_cents(cents: i64) -> String {
    format!("{}{}.{:02}", if cents < 0 { "-" } else { "" }, cents.abs() / 100, cents.abs() % 100)
}

/// The sales of one group.
#[derive(Clone, Copy, Default)]
struct Total {
    sale_count: i64,
    cents: i64,
}

/// A group of a query with few groups.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Group {
    Revenue { region_index: usize, week: usize },
    CategoryRevenue { region_index: usize, week: usize },
    Margin { category_number: u32, format_index: usize },
    RecentWeek { region_index: usize, day: usize },
    RecentDay { category_number: u32 },
    StoreRevenue { week: usize },
    FixedPriceRevenue { region_index: usize, week: usize },
}

/// The totals of the groups, and the units that each editable item has in them.
#[derive(Default)]
struct GroupTotals {
    totals: hashbrown::HashMap<Group, Total>,
    editable_units: hashbrown::HashMap<Group, hashbrown::HashMap<usize, i64>>,
}

impl GroupTotals {
    fn add_total(&mut self, group: Group, sale_count: i64, cents: i64) {
        let total = self.totals.entry(group).or_default();
        *total = Total { sale_count: total.sale_count + sale_count, cents: total.cents + cents };
    }

    fn merge_totals(mut self, other: Self) -> Self {
        other
            .totals
            .into_iter()
            .for_each(|(group, total)| self.add_total(group, total.sale_count, total.cents));
        for (group, other_units) in other.editable_units {
            let units = self.editable_units.entry(group).or_default();
            other_units
                .into_iter()
                .for_each(|(index, count)| *units.entry(index).or_default() += count);
        }
        self
    }
}

#[derive(Default)]
struct ItemUnits {
    all_weeks: AtomicI64,
    top_brands_weeks: AtomicI64,
    unsold_items_weeks: AtomicI64,
}

/// The state that the answers derive from.
pub struct Model {
    /// Whether it answers only [`MAIN_QUERY_NAME`], which takes a fraction of the time for each sale.
    is_main_query_only: bool,
    stores: Vec<Store>,
    items: Vec<Item>,
    editable_items: EditableItems,
    groups: GroupTotals,
    item_units: Vec<ItemUnits>,
    /// For each customer, the number of sales in each region.
    customer_sale_counts: Vec<[AtomicI32; REGIONS.len()]>,
}

impl Model {
    /// Returns the model of `query_names` over `dataset` without any sales.
    pub fn new(dataset: &Dataset, query_names: &[&str]) -> Self {
        let item_ranks = 0..dataset.get_row_count(Table::Items);
        let is_main_query_only = query_names == [MAIN_QUERY_NAME];
        let customer_count = if is_main_query_only { 0 } else { dataset.get_customer_count() };
        Self {
            is_main_query_only,
            stores: (0..STORE_COUNT).map(|index| dataset.generate_store(index)).collect(),
            items: item_ranks
                .clone()
                .into_par_iter()
                .map(|rank| dataset.generate_item(rank))
                .collect(),
            editable_items: EditableItems::new(dataset),
            groups: GroupTotals::default(),
            item_units: item_ranks.map(|_| ItemUnits::default()).collect(),
            customer_sale_counts: (0..customer_count).map(|_| Default::default()).collect(),
        }
    }

    /// Adds `sales` if `sign` is 1, and removes them if it is -1.
    pub fn apply_sales(&mut self, sales: impl ParallelIterator<Item = Sale>, sign: i64) {
        let partial_totals = sales.fold(GroupTotals::default, |mut groups, sale| {
            self.apply_sale(&mut groups, sale, sign);
            groups
        });
        let changes = partial_totals.reduce(GroupTotals::default, GroupTotals::merge_totals);
        self.groups = std::mem::take(&mut self.groups).merge_totals(changes);
    }

    fn apply_sale(&self, groups: &mut GroupTotals, sale: Sale, sign: i64) {
        let rank = sale.item_rank as usize;
        let (item, item_units) = (&self.items[rank], &self.item_units[rank]);
        let Store { region_index, format_index, .. } = self.stores[sale.store_id as usize - 1];
        let day = ((sale.sold_at_microseconds - SALES_START_MICROSECONDS) / MICROSECONDS_PER_DAY)
            as usize;
        let week = day / 7;
        let (units, discount) = (sign * i64::from(sale.quantity), sign * sale.discount_cents);
        let editable_index = self.editable_items.find_index(rank);
        let mut add_to_group = |group, deduction: i64| {
            groups.add_total(group, sign, units * item.price_cents - deduction);
            if let Some(index) = editable_index {
                *groups.editable_units.entry(group).or_default().entry(index).or_default() += units;
            }
        };
        add_to_group(Group::Revenue { region_index, week }, discount);
        if self.is_main_query_only {
            return;
        }
        add_to_group(
            Group::Margin { category_number: item.category_number, format_index },
            units * item.unit_cost_cents + discount,
        );
        if item.category_number == SELECTED_CATEGORY {
            add_to_group(Group::CategoryRevenue { region_index, week }, 0);
        }
        if week == RECENT_WEEK {
            add_to_group(Group::RecentWeek { region_index, day }, discount);
        }
        if day == RECENT_DAY {
            add_to_group(Group::RecentDay { category_number: item.category_number }, discount);
        }
        if sale.store_id == SELECTED_STORE_ID {
            add_to_group(Group::StoreRevenue { week }, discount);
        }
        groups.add_total(
            Group::FixedPriceRevenue { region_index, week },
            sign,
            units * FIXED_PRICE_CENTS - discount,
        );
        item_units.all_weeks.fetch_add(units, Relaxed);
        if week >= FIRST_TOP_BRANDS_WEEK {
            item_units.top_brands_weeks.fetch_add(units, Relaxed);
        }
        if week >= FIRST_UNSOLD_ITEMS_WEEK {
            item_units.unsold_items_weeks.fetch_add(units, Relaxed);
        }
        if let Some(customer_index) = sale.customer_index {
            self.customer_sale_counts[customer_index as usize][region_index]
                .fetch_add(sign as i32, Relaxed);
        }
    }

    /// Returns the rows of the query `query_name`, given the prices of the editable items and the
    /// fee that the query subtracts from each sale.
    pub fn compute_answer(&self, query_name: &str, edited_prices: &[i64], fee_cents: i64) -> Rows {
        match query_name {
            "top_items" => self.compute_top_items(edited_prices),
            "top_brands_last_four_weeks" => self.compute_top_brands(edited_prices),
            "distinct_customers_by_region" => self.count_distinct_customers(),
            "unsold_items_by_category" => self.count_unsold_items(),
            _ => self.list_groups(query_name, edited_prices, fee_cents),
        }
    }

    fn list_groups(&self, query_name: &str, edited_prices: &[i64], fee_cents: i64) -> Rows {
        let compute_increase = |(index, cents): (usize, &i64)| {
            cents - self.items[self.editable_items.get_rank(index)].price_cents
        };
        let increases = edited_prices.iter().enumerate().map(compute_increase).collect_vec();
        let sum_increases = |group| -> i64 {
            let units = self.groups.editable_units.get(&group).into_iter().flatten();
            units.map(|(&index, count)| count * increases.get(index).unwrap_or(&0)).sum()
        };
        let format_row = |(&group, &Total { sale_count, cents })| {
            let mut row = match (query_name, group) {
                (MAIN_QUERY_NAME, Group::Revenue { region_index, week })
                | ("floor_without_items", Group::FixedPriceRevenue { region_index, week }) => {
                    vec![REGIONS[region_index].into(), format_day(7 * week)]
                }
                ("one_category_by_region_week", Group::CategoryRevenue { region_index, week }) => {
                    vec![
                        REGIONS[region_index].into(),
                        format_day(7 * week),
                        i64::to_string(&sale_count),
                    ]
                }
                ("margin_by_category_format", Group::Margin { category_number, format_index }) => {
                    vec![Item::format_category(category_number), FORMATS[format_index].into()]
                }
                ("recent_last_week", Group::RecentWeek { region_index, day }) => {
                    vec![REGIONS[region_index].into(), format_day(day)]
                }
                ("recent_one_day_by_category", Group::RecentDay { category_number }) => {
                    vec![Item::format_category(category_number)]
                }
                ("recent_one_store_by_week", Group::StoreRevenue { week }) => {
                    vec![format_day(7 * week)]
                }
                _ => return None,
            };
            row.push(format_cents(cents + sum_increases(group) - sale_count * fee_cents));
            (sale_count > 0).then_some(row)
        };
        let mut rows: Rows = self.groups.totals.iter().filter_map(format_row).collect();
        rows.sort();
        rows
    }

    /// Iterates over the items that have units, with their revenue.
    fn iter_item_revenues(
        &self,
        edited_prices: &[i64],
        select_units: fn(&ItemUnits) -> &AtomicI64,
    ) -> impl Iterator<Item = (&Item, i64)> {
        self.items.iter().zip(&self.item_units).enumerate().filter_map(
            move |(rank, (item, units))| {
                let units = select_units(units).load(Relaxed);
                let cents = self.editable_items.find_price(rank, edited_prices);
                (units > 0).then(|| (item, units * cents.unwrap_or(item.price_cents)))
            },
        )
    }

    fn compute_top_items(&self, edited_prices: &[i64]) -> Rows {
        let revenues = self.iter_item_revenues(edited_prices, |units| &units.all_weeks);
        let ranking =
            revenues.map(|(item, cents)| (-cents, item.item_id, item.brand_number)).k_smallest(100);
        ranking
            .map(|(negated, item_id, brand)| {
                vec![item_id.to_string(), Item::format_brand(brand), format_cents(-negated)]
            })
            .collect()
    }

    fn compute_top_brands(&self, edited_prices: &[i64]) -> Rows {
        let mut revenues = HashMap::<u32, i64>::new();
        for (item, cents) in self.iter_item_revenues(edited_prices, |units| &units.top_brands_weeks)
        {
            *revenues.entry(item.brand_number).or_default() += cents;
        }
        let ranking = revenues.into_iter().map(|(brand, cents)| (-cents, brand)).k_smallest(50);
        ranking
            .map(|(negated, brand)| vec![Item::format_brand(brand), format_cents(-negated)])
            .collect()
    }

    fn count_distinct_customers(&self) -> Rows {
        let count_region = |(region_index, region): (usize, &&str)| {
            let customers = self
                .customer_sale_counts
                .par_iter()
                .filter(|counts| counts[region_index].load(Relaxed) > 0);
            vec![region.to_string(), customers.count().to_string()]
        };
        REGIONS.iter().enumerate().map(count_region).sorted().collect()
    }

    fn count_unsold_items(&self) -> Rows {
        let mut counts = BTreeMap::<u32, u64>::new();
        for (item, units) in self.items.iter().zip(&self.item_units) {
            if units.unsold_items_weeks.load(Relaxed) == 0 {
                *counts.entry(item.category_number).or_default() += 1;
            }
        }
        counts
            .into_iter()
            .map(|(category, count)| vec![Item::format_category(category), count.to_string()])
            .collect()
    }
}

pub fn format_day(day: usize) -> String {
    let start = DateTime::from_timestamp_micros(
        SALES_START_MICROSECONDS + day as i64 * MICROSECONDS_PER_DAY,
    );
    start.unwrap_or_default().naive_utc().to_string()
}
