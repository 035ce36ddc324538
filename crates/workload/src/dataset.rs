//! The distributions of the retail data. Each row is a pure function of the seed and its index,
//! so that any process can generate or verify any range.

use std::fmt::Write;

/// The number of stores at every scale. Their ids are `1..=STORE_COUNT`.
pub const STORE_COUNT: u64 = 1400;
/// The values of `stores.region`.
pub const REGIONS: [&str; 6] = ["north", "south", "east", "west", "central", "coast"];
/// The values of `stores.format`.
pub const FORMATS: [&str; 4] = ["express", "market", "hyper", "outlet"];
/// Monday 2026-01-05 00:00, the start of the 52 weeks of sales.
pub const SALES_START_MICROSECONDS: i64 = 1_767_571_200_000_000;

const SALES_PERIOD_SECONDS: f64 = 52.0 * 7.0 * 86_400.0;
const ARRIVAL_JITTER_SECONDS: f64 = 3600.0;
const PROMOTED_SHARE: f64 = 0.09;
const PROMOTED_RANK: u64 = 12_345;
/// An item's popularity is proportional to `1 / (rank + RANK_OFFSET)`.
const RANK_OFFSET: f64 = 100.0;
const RECEIPT_LINE_COUNT: u64 = 8;

/// One of the three tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants are the table names")]
pub enum Table {
    Stores,
    Items,
    Sales,
}

impl Table {
    /// All tables, smallest first.
    pub const ALL: [Self; 3] = [Self::Stores, Self::Items, Self::Sales];

    /// Returns the name in SQL.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Stores => "stores",
            Self::Items => "items",
            Self::Sales => "sales",
        }
    }
}

/// A row of `stores`.
#[derive(Clone, Copy, Debug)]
pub struct Store {
    /// The primary key.
    pub store_id: i32,
    /// An index into [`REGIONS`].
    pub region_index: usize,
    /// An index into [`FORMATS`].
    pub format_index: usize,
}

/// A row of `items`.
#[derive(Clone, Copy, Debug)]
pub struct Item {
    /// The primary key: a sparse 13-digit number.
    pub item_id: i64,
    /// The number in the category's name, below 200.
    pub category_number: u32,
    /// The number in the brand's name, below 50,000.
    pub brand_number: u32,
    /// The price.
    pub price_cents: i64,
    /// The cost.
    pub unit_cost_cents: i64,
}

impl Item {
    /// Returns the value of `category` for `category_number`.
    pub fn format_category(category_number: u32) -> String {
        format!("category-{category_number:03}")
    }

    /// Returns the value of `brand` for `brand_number`.
    pub fn format_brand(brand_number: u32) -> String {
        format!("brand-{brand_number:05}")
    }
}

/// A row of `sales`, without its receipt.
#[derive(Clone, Copy, Debug)]
pub struct Sale {
    /// The primary key.
    pub sale_id: i64,
    /// The store.
    pub store_id: i32,
    /// The argument of [`Dataset::generate_item`] that returns the item.
    pub item_rank: u64,
    /// The item.
    pub item_id: i64,
    /// The position of `customer_id` among all customers.
    pub customer_index: Option<u64>,
    /// The customer of 60% of the sales.
    pub customer_id: Option<i64>,
    /// The time since 1970, in whole seconds.
    pub sold_at_microseconds: i64,
    /// The number of units.
    pub quantity: i32,
    /// The discount on the whole row.
    pub discount_cents: i64,
}

/// The independent random variables of a row.
#[derive(Clone, Copy)]
enum Variable {
    Format,
    Category,
    Brand,
    Price,
    Margin,
    Store,
    IsPromoted,
    Rank,
    HasCustomer,
    Customer,
    Jitter,
    Quantity,
    HasDiscount,
    Discount,
    Terminal,
    Reference,
    CustomerId,
}

/// The parameters of one generated data set.
#[derive(Clone, Copy, Debug)]
pub struct Dataset {
    /// The size: scale 1 has 3e9 sales and 4e7 items. Above 1, only the sales grow.
    pub scale: f64,
    /// Selects one of the equally distributed data sets.
    pub seed: u64,
    /// Fills `sales.receipt`, which makes a row about 670 bytes.
    pub is_wide: bool,
}

impl Dataset {
    /// Returns the number of rows of `table`.
    pub fn get_row_count(&self, table: Table) -> u64 {
        match table {
            Table::Stores => STORE_COUNT,
            Table::Items => ((4e7 * self.scale.min(1.0)).round() as u64).max(1),
            Table::Sales => ((3e9 * self.scale).round() as u64).max(1),
        }
    }

    /// Returns the number of customers that sales are drawn from.
    pub fn get_customer_count(&self) -> u64 {
        ((5e7 * self.scale.min(1.0)).round() as u64).max(1000)
    }

    /// Returns the store with id `index + 1`.
    pub fn generate_store(&self, index: u64) -> Store {
        Store {
            store_id: index as i32 + 1,
            region_index: (index as usize + 1) % REGIONS.len(),
            format_index: (self.draw_uniform(index, Variable::Format) * FORMATS.len() as f64)
                as usize,
        }
    }

    /// Returns the item with popularity `rank`, where 0 is the most popular.
    pub fn generate_item(&self, rank: u64) -> Item {
        let draw = |variable| self.draw_uniform(rank, variable);
        let price_cents = 49.0 * 400f64.powf(draw(Variable::Price));
        Item {
            item_id: self.compute_item_id(rank),
            category_number: (draw(Variable::Category) * 200.0) as u32,
            brand_number: (draw(Variable::Brand).powi(2) * 50_000.0) as u32,
            price_cents: price_cents.round() as i64,
            unit_cost_cents: (price_cents * (0.5 + 0.4 * draw(Variable::Margin))).round() as i64,
        }
    }

    /// Returns sale number `index`. Sales are ordered by time, within an hour.
    ///
    /// An `index` past the table's row count gives a new sale at the end of the last week.
    pub fn generate_sale(&self, index: u64) -> Sale {
        let store_share = self.draw_uniform(index, Variable::Store);
        self.generate_store_sale(
            index,
            1 + (store_share * store_share.sqrt() * STORE_COUNT as f64) as i32,
        )
    }

    /// Returns sale number `index` as if `store_id` had made it.
    pub fn generate_store_sale(&self, index: u64, store_id: i32) -> Sale {
        let draw = |variable| self.draw_uniform(index, variable);
        let item_count = self.get_row_count(Table::Items);
        let item_rank = if draw(Variable::IsPromoted) < PROMOTED_SHARE {
            PROMOTED_RANK % item_count
        } else {
            let growth = (1.0 + item_count as f64 / RANK_OFFSET).powf(draw(Variable::Rank));
            ((RANK_OFFSET * (growth - 1.0)) as u64).min(item_count - 1)
        };
        let customer_index = (draw(Variable::HasCustomer) < 0.6)
            .then(|| (draw(Variable::Customer).powi(2) * self.get_customer_count() as f64) as u64);
        let progress = (index as f64 / self.get_row_count(Table::Sales) as f64).min(1.0);
        let seconds = progress * (SALES_PERIOD_SECONDS - ARRIVAL_JITTER_SECONDS)
            + draw(Variable::Jitter) * ARRIVAL_JITTER_SECONDS;
        let has_discount = draw(Variable::HasDiscount) < 0.2;
        Sale {
            sale_id: index as i64 * 2048 + i64::from(store_id),
            store_id,
            item_rank,
            item_id: self.compute_item_id(item_rank),
            customer_index,
            customer_id: customer_index.map(|index| self.compute_customer_id(index)),
            sold_at_microseconds: SALES_START_MICROSECONDS + seconds as i64 * 1_000_000,
            quantity: 1 + (-(1.0 - draw(Variable::Quantity)).ln() * 1.2) as i32,
            discount_cents: if has_discount { (draw(Variable::Discount) * 45.0) as i64 } else { 0 },
        }
    }

    /// Returns the receipt of sale number `index`: JSON lines if the data set is wide, else NULL.
    pub fn generate_receipt(&self, index: u64) -> Option<String> {
        self.is_wide.then(|| {
            let terminal = (self.draw_uniform(index, Variable::Terminal) * 40.0).round() as u32;
            let mut receipt = String::with_capacity(640);
            for line in 0..RECEIPT_LINE_COUNT {
                let reference = self.draw_bits(index * RECEIPT_LINE_COUNT + line, Variable::Reference) as u32;
                let separator = if line == 0 { "" } else { "," };
                write!(
                    receipt,
                    r#"{separator}{{"line":{line},"tax":"standard","tender":"card","terminal":{terminal},"ref":"{reference:08x}"}}"#
                )
                .expect("writing to a String cannot fail");
            }
            receipt
        })
    }

    /// Maps ranks to distinct ids: the multiplier is coprime to the modulus.
    fn compute_item_id(&self, rank: u64) -> i64 {
        let residue =
            (u128::from(rank) * 5_562_305_898_749 + u128::from(self.seed)) % 8_999_999_999_993;
        1_000_000_000_000 + residue as i64
    }

    /// Maps indices to distinct random ids of 50 bits, with a Feistel network.
    fn compute_customer_id(&self, index: u64) -> i64 {
        const HALF_BITS: u32 = 25;
        let (mut high, mut low) = (index >> HALF_BITS, index % (1 << HALF_BITS));
        for round in 0..3 {
            let mask = self.draw_bits(low * 3 + round, Variable::CustomerId) >> (64 - HALF_BITS);
            (high, low) = (low, high ^ mask);
        }
        (high << HALF_BITS | low) as i64
    }

    fn draw_uniform(&self, index: u64, variable: Variable) -> f64 {
        (self.draw_bits(index, variable) >> 11) as f64 / (1u64 << 53) as f64
    }

    fn draw_bits(&self, index: u64, variable: Variable) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(
            &(index * 32 + variable as u64).to_le_bytes(),
            self.seed,
        )
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    const DATASET: Dataset = Dataset { scale: 0.0001, seed: 7, is_wide: true };

    #[test]
    fn sales_have_the_documented_skew_and_reference_existing_rows() {
        let item_count = DATASET.get_row_count(Table::Items);
        let item_ids: HashSet<_> =
            (0..item_count).map(|rank| DATASET.generate_item(rank).item_id).collect();
        assert_eq!(item_ids.len() as u64, item_count);
        let sales: Vec<_> = (0..DATASET.get_row_count(Table::Sales))
            .map(|index| DATASET.generate_sale(index))
            .collect();
        let compute_share = |predicate: &dyn Fn(&&Sale) -> bool| {
            sales.iter().filter(predicate).count() as f64 / sales.len() as f64
        };
        assert!(
            (compute_share(&|sale| sale.item_rank == PROMOTED_RANK % item_count) - 0.09).abs()
                < 0.005
        );
        assert!((compute_share(&|sale| sale.customer_id.is_some()) - 0.6).abs() < 0.005);
        assert!(sales.iter().all(|sale| item_ids.contains(&sale.item_id) && (1..=1400).contains(&sale.store_id)));
    }

    #[test]
    fn wide_row_has_a_receipt_of_about_600_bytes() {
        assert!((590..610).contains(&DATASET.generate_receipt(5).unwrap().len()));
    }
}
