//! The dashboard mix: six kinds of query in equal shares, with Zipf-distributed literals.

use clap::ValueEnum;
use itertools::Itertools;
use rand::SeedableRng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rumordb_workload::{Dataset, Item, STORE_COUNT, Sale, Table};
use serde::{Deserialize, Serialize};

use super::model::format_day;

/// The items, customers and baskets are those of this many sales.
const SAMPLE_ROW_COUNT: u64 = 5000;
const CATEGORY_COUNT: u32 = 200;
const WEEK_COUNT: usize = 52;
/// A `sale_id` is 2,048 times the index of its row plus its store, and a basket has 10 rows.
pub const BASKET_KEY_RANGE: i64 = 10 * 2048;
/// The limits of the queries `store_day` and `customer`.
pub const CATEGORY_LIMIT: usize = 20;
pub const PURCHASE_LIMIT: usize = 100;

const REVENUE: &str = "sum(s.quantity * i.price - s.discount) AS revenue";
const SALES_WITH_ITEMS: &str = "sales s JOIN items i ON i.item_id = s.item_id";
const WEEK: &str = "date_trunc('week', s.sold_at) AS week";

/// A kind of dashboard query.
#[derive(Clone, Copy, ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum DashboardKind {
    StoreDay,
    StoreWeek,
    Category,
    ItemHistory,
    Customer,
    Basket,
}

/// A query with its literals. Days and weeks count from the start of the sales.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Dashboard {
    StoreDay { store_id: i32, day: usize },
    StoreWeek { store_id: i32, week: usize },
    Category { category_number: u32 },
    ItemHistory { item_id: i64 },
    Customer { customer_id: i64 },
    Basket { first_sale_id: i64 },
}

impl Dashboard {
    /// Returns the name in reports.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::StoreDay { .. } => "store_day",
            Self::StoreWeek { .. } => "store_week",
            Self::Category { .. } => "category",
            Self::ItemHistory { .. } => "item_history",
            Self::Customer { .. } => "customer",
            Self::Basket { .. } => "basket",
        }
    }

    pub fn format_sql(self) -> String {
        let format_period = |store_id, first_day, day_count| {
            format!(
                "s.store_id = {store_id} AND s.sold_at >= TIMESTAMP '{}' AND s.sold_at < TIMESTAMP '{}'",
                format_day(first_day),
                format_day(first_day + day_count)
            )
        };
        match self {
            Self::StoreDay { store_id, day } => format!(
                "SELECT i.category, {REVENUE} FROM {SALES_WITH_ITEMS} WHERE {} \
                 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {CATEGORY_LIMIT}",
                format_period(store_id, day, 1)
            ),
            Self::StoreWeek { store_id, week } => format!(
                "SELECT date_trunc('day', s.sold_at) AS sale_date, {REVENUE} FROM {SALES_WITH_ITEMS} \
                 WHERE {} GROUP BY 1 ORDER BY 1",
                format_period(store_id, 7 * week, 7)
            ),
            Self::Category { category_number } => format!(
                "SELECT st.region, {WEEK}, {REVENUE} FROM {SALES_WITH_ITEMS} \
                 JOIN stores st ON st.store_id = s.store_id WHERE i.category = '{}' \
                 GROUP BY 1, 2 ORDER BY 1, 2",
                Item::format_category(category_number)
            ),
            Self::ItemHistory { item_id } => format!(
                "SELECT {WEEK}, sum(s.quantity) AS unit_count, {REVENUE} FROM {SALES_WITH_ITEMS} \
                 WHERE s.item_id = {item_id} GROUP BY 1 ORDER BY 1"
            ),
            Self::Customer { customer_id } => format!(
                "SELECT s.sale_id, s.sold_at, i.brand, s.quantity, i.price FROM {SALES_WITH_ITEMS} \
                 WHERE s.customer_id = {customer_id} ORDER BY 2 DESC, 1 LIMIT {PURCHASE_LIMIT}"
            ),
            Self::Basket { first_sale_id } => format!(
                "SELECT s.sale_id, i.brand, s.quantity, i.price FROM {SALES_WITH_ITEMS} \
                 WHERE s.sale_id >= {first_sale_id} AND s.sale_id < {} ORDER BY 1",
                first_sale_id + BASKET_KEY_RANGE
            ),
        }
    }
}

/// Draws the value at index `k` with a probability proportional to `1 / (k + 1)`.
struct ZipfDistribution<T> {
    values: Vec<T>,
    indices: WeightedIndex<f64>,
}

impl<T: Copy + Ord> ZipfDistribution<T> {
    fn new(values: Vec<T>) -> anyhow::Result<Self> {
        let weights = (1..=values.len()).map(|rank| 1.0 / rank as f64);
        Ok(Self { indices: WeightedIndex::new(weights)?, values })
    }

    /// Ranks the distinct `values` in a random order.
    fn with_random_ranks(values: impl Iterator<Item = T>, seed: u64) -> anyhow::Result<Self> {
        let mut values = values.sorted().dedup().collect_vec();
        values.shuffle(&mut StdRng::seed_from_u64(seed));
        Self::new(values)
    }

    fn draw_value(&self, generator: &mut StdRng) -> T {
        self.values[self.indices.sample(generator)]
    }
}

/// The distribution of each literal. Recent days and weeks are the most probable.
pub struct DashboardMix {
    kinds: Vec<DashboardKind>,
    store_ids: ZipfDistribution<i32>,
    category_numbers: ZipfDistribution<u32>,
    item_ids: ZipfDistribution<i64>,
    customer_ids: ZipfDistribution<i64>,
    sale_ids: ZipfDistribution<i64>,
    days: ZipfDistribution<usize>,
    weeks: ZipfDistribution<usize>,
}

impl DashboardMix {
    /// Returns the mix of `kinds`, or of all kinds if there are none.
    pub fn new(dataset: &Dataset, kinds: &[DashboardKind]) -> anyhow::Result<Self> {
        let (row_count, seed) = (dataset.get_row_count(Table::Sales), dataset.seed);
        let indices = (0..row_count).step_by(row_count.div_ceil(SAMPLE_ROW_COUNT) as usize);
        let sales: Vec<Sale> = indices.map(|index| dataset.generate_sale(index)).collect();
        let rank_values = |read_value: fn(&Sale) -> Option<i64>| {
            ZipfDistribution::with_random_ranks(sales.iter().filter_map(read_value), seed)
        };
        Ok(Self {
            kinds: if kinds.is_empty() { DashboardKind::value_variants() } else { kinds }.to_vec(),
            store_ids: ZipfDistribution::with_random_ranks(1..=STORE_COUNT as i32, seed)?,
            category_numbers: ZipfDistribution::with_random_ranks(0..CATEGORY_COUNT, seed)?,
            item_ids: rank_values(|sale| Some(sale.item_id))?,
            customer_ids: rank_values(|sale| sale.customer_id)?,
            sale_ids: rank_values(|sale| Some(sale.sale_id))?,
            days: ZipfDistribution::new((0..7 * WEEK_COUNT).rev().collect())?,
            weeks: ZipfDistribution::new((0..WEEK_COUNT).rev().collect())?,
        })
    }

    /// Returns the query that `seed` selects.
    pub fn draw_query(&self, seed: u64) -> Dashboard {
        let generator = &mut StdRng::seed_from_u64(seed);
        let store_id = self.store_ids.draw_value(generator);
        match self.kinds.choose(generator).expect("the mix has a kind") {
            DashboardKind::StoreDay => {
                Dashboard::StoreDay { store_id, day: self.days.draw_value(generator) }
            }
            DashboardKind::StoreWeek => {
                Dashboard::StoreWeek { store_id, week: self.weeks.draw_value(generator) }
            }
            DashboardKind::Category => {
                Dashboard::Category { category_number: self.category_numbers.draw_value(generator) }
            }
            DashboardKind::ItemHistory => {
                Dashboard::ItemHistory { item_id: self.item_ids.draw_value(generator) }
            }
            DashboardKind::Customer => {
                Dashboard::Customer { customer_id: self.customer_ids.draw_value(generator) }
            }
            DashboardKind::Basket => {
                Dashboard::Basket { first_sale_id: self.sale_ids.draw_value(generator) }
            }
        }
    }
}
