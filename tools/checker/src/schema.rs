//! The tables of the workload, their rows, and the SQL text of each request.

use std::ops::{Range, RangeInclusive};

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::history::{
    Answer, BasketShape, EventAction, IncrementMethod, PriceAction, Query, RegisterAction, Row,
    TableStep,
};

pub const COUNTER_COUNT: u32 = 32;
pub const STORE_COUNT: u32 = 1400;
pub const RETENTION_SECONDS: u64 = 10;
pub const REGISTER_COLUMNS: [&str; 2] = ["first_value", "second_value"];
pub const ITEM_COUNT: i64 = 500;
pub const STOCK_ROW_COUNT: u32 = 5000;
pub const KEY_LIST_LENGTH: u32 = 3;

const INITIAL_QUANTITY: i64 = 10;
const CATEGORY_COUNT: i64 = 7;
const PROMOTED_ITEM_SHARE: f64 = 0.2;
const FIRST_BULK_BASKET: u32 = 200;
const BULK_BASKET_INTERVAL: u32 = 2000;
const BULK_LINE_COUNT: i64 = 12_000;
const REPLICATED_BASKET_INTERVAL: u32 = 4;

/// The rows of a basket, as the values of all columns.
pub struct Basket {
    pub header: [i64; 3],
    pub lines: Vec<[i64; 6]>,
}

impl Basket {
    pub fn generate(id: u32) -> Self {
        let mut random = StdRng::seed_from_u64(id.into());
        let line_count = Self::draw_line_count(id, &mut random);
        let store = i64::from(id % STORE_COUNT);
        let generate_line = |line_number| {
            let is_promoted = random.random_bool(PROMOTED_ITEM_SHARE);
            let item = if is_promoted { 0 } else { random.random_range(0..ITEM_COUNT) };
            let quantity = random.random_range(1..1000);
            [id.into(), line_number, item, quantity, quantity * get_price(item), store]
        };
        let lines: Vec<_> = (0..line_count).map(generate_line).collect();
        Self { header: [id.into(), line_count, lines.iter().map(|line| line[4]).sum()], lines }
    }

    pub fn count_lines(id: u32) -> u64 {
        Self::draw_line_count(id, &mut StdRng::seed_from_u64(id.into())) as u64
    }

    fn draw_line_count(id: u32, random: &mut StdRng) -> i64 {
        let limit = if random.random() { 10 } else { 150 };
        if is_bulk_basket(id) { BULK_LINE_COUNT } else { random.random_range(1..=limit) }
    }

    /// Returns the tables that store the header.
    pub fn list_header_tables(&self) -> &'static [&'static str] {
        if BasketShape::ReplicatedHeaders.includes_basket(self.header[0] as u32) {
            &["baskets", "replicated_baskets"]
        } else {
            &["baskets"]
        }
    }

    pub fn format_header_inserts(&self) -> String {
        let tables = self.list_header_tables().iter();
        tables.map(|table| format_insert(table, [self.header])).join("")
    }
}

impl BasketShape {
    pub const ALL: [Self; 7] = [
        Self::Headers,
        Self::ReplicatedHeaders,
        Self::GroupedLines,
        Self::ItemJoin,
        Self::LeftJoin,
        Self::FullJoin,
        Self::SemiJoin,
    ];

    pub fn includes_basket(self, id: u32) -> bool {
        self != Self::ReplicatedHeaders || id.is_multiple_of(REPLICATED_BASKET_INTERVAL)
    }

    fn format_query(self, condition: &str) -> String {
        let [baskets, lines] =
            ["baskets", "lines"].map(|table| format!("(SELECT * FROM {table} WHERE {condition})"));
        match self {
            Self::Headers => format!("SELECT * FROM baskets WHERE {condition}"),
            Self::ReplicatedHeaders => {
                format!("SELECT * FROM replicated_baskets WHERE {condition}")
            }
            Self::GroupedLines => {
                format!("SELECT id, count(*), sum(amount) FROM lines WHERE {condition} GROUP BY id")
            }
            Self::ItemJoin => format!(
                "SELECT id, count(*), sum(quantity * price) FROM lines JOIN items USING (item_id) \
                 WHERE {condition} GROUP BY id"
            ),
            Self::LeftJoin => format!(
                "SELECT l.id, count(b.total), sum(amount) \
                 FROM {lines} l LEFT JOIN {baskets} b ON b.id = l.id GROUP BY l.id"
            ),
            Self::FullJoin => format!(
                "SELECT coalesce(b.id, l.id), count(b.total), sum(amount) \
                 FROM {baskets} b FULL JOIN {lines} l ON b.id = l.id GROUP BY 1"
            ),
            Self::SemiJoin => {
                format!("SELECT * FROM {baskets} b WHERE id IN (SELECT id FROM {lines} l)")
            }
        }
    }
}

impl Query {
    /// Returns the transaction that reads a join with `prices`, and both of its inputs.
    pub fn list_price_join(ids: RangeInclusive<u32>, is_by_category: bool) -> Vec<Self> {
        vec![
            Self::PricedLines { ids: ids.clone(), is_by_category },
            Self::ItemTotals { ids },
            Self::Prices,
        ]
    }

    pub fn format_sql(&self) -> String {
        match self {
            Self::Baskets { shape, ids } => shape.format_query(&format_condition(ids)),
            Self::StoreTotals { is_joined: false } => {
                "SELECT store_id, count(*), sum(amount) FROM lines GROUP BY store_id".into()
            }
            Self::StoreTotals { is_joined: true } => {
                "SELECT store_id, count(*), sum(quantity * price) \
                 FROM lines JOIN items USING (item_id) GROUP BY store_id"
                    .into()
            }
            Self::PricedLines { ids, is_by_category } => format!(
                "SELECT {}, count(*), sum(quantity * price) FROM lines JOIN prices USING (item_id) \
                 WHERE {} GROUP BY 1",
                if *is_by_category { "category" } else { "item_id" },
                format_condition(ids)
            ),
            Self::ItemTotals { ids } => format!(
                "SELECT item_id, count(*), sum(quantity) FROM lines WHERE {} GROUP BY 1",
                format_condition(ids)
            ),
            Self::Prices => "SELECT item_id, price FROM prices".into(),
            Self::ChangedStock => format!(
                "SELECT id FROM stock WHERE quantity <> {INITIAL_QUANTITY} OR id >= {STOCK_ROW_COUNT}"
            ),
            Self::Counters => "SELECT * FROM counters".into(),
            Self::Registers { keys } => {
                format!("SELECT * FROM registers WHERE {}", format_condition(keys))
            }
            Self::Table { id, is_view: false } => format!("SELECT * FROM temporary_{id}"),
            Self::Table { id, is_view: true } => format!("SELECT * FROM view_{id}"),
            Self::Events { ids } => format!(
                "SELECT id, extract(epoch FROM created_at)::bigint FROM events WHERE {}",
                format_condition(ids)
            ),
            Self::Feed { table_name } => format!("SELECT id, line_number FROM {table_name}"),
            Self::Conflicts => {
                "SELECT table_name, primary_key, kind, lost_values FROM system.conflicts".into()
            }
        }
    }

    /// Returns whether the query may run as a lookup by primary key.
    pub fn is_key_lookup(&self) -> bool {
        match self {
            Self::Baskets { ids: keys, .. }
            | Self::Registers { keys }
            | Self::Events { ids: keys } => keys.start() == keys.end(),
            _ => false,
        }
    }

    /// Returns `rows` as an answer. `get_header` returns the header of the basket with an id.
    pub fn compress_rows(
        &self,
        mut rows: Vec<Row>,
        get_header: impl Fn(u32) -> [i64; 3],
    ) -> Answer {
        let mut answer = Answer::default();
        if matches!(self, Self::Baskets { .. }) {
            rows.retain(|row| {
                let is_compressed = parse_cell(row, 0).is_some_and(|id| {
                    (0..3).map(|index| parse_cell(row, index)).eq(get_header(id).map(Some))
                        && answer.baskets.insert(id)
                });
                !is_compressed
            });
        }
        Answer { rows, ..answer }
    }
}

impl TableStep {
    pub fn get_next_step(self) -> Option<Self> {
        [Self::CreateView, Self::AddColumn, Self::Truncate, Self::Insert, Self::Drop]
            .get(self as usize)
            .copied()
    }

    pub fn format_sql(self, id: u32) -> String {
        let table = format!("temporary_{id}");
        match self {
            Self::Create => format!(
                "CREATE TABLE {table} (id bigint PRIMARY KEY); INSERT INTO {table} VALUES (0)"
            ),
            Self::CreateView => format!("CREATE VIEW view_{id} AS SELECT * FROM {table}"),
            Self::AddColumn => format!(
                "ALTER TABLE {table} ADD COLUMN added bigint DEFAULT 5; \
                 INSERT INTO {table} VALUES (1, 10)"
            ),
            Self::Truncate => format!("TRUNCATE {table}; INSERT INTO {table} VALUES (2, 20)"),
            Self::Insert => format!("INSERT INTO {table} (id) VALUES (3)"),
            Self::Drop => format!("DROP TABLE {table} CASCADE"),
        }
    }

    /// Returns the sorted rows of the table or its view after this step, if it exists.
    pub fn list_rows(self, is_view: bool) -> Option<Vec<Row>> {
        let rows: &[&[i64]] = match self {
            Self::Create if is_view => return None,
            Self::Create | Self::CreateView => &[&[0]],
            Self::AddColumn => &[&[0, 5], &[1, 10]],
            Self::Truncate => &[&[2, 20]],
            Self::Insert => &[&[2, 20], &[3, 5]],
            Self::Drop => return None,
        };
        let format_row = |row: &&[i64]| {
            let cells = if is_view { &row[..1] } else { row };
            cells.iter().map(|cell| Some(cell.to_string())).collect()
        };
        Some(rows.iter().map(format_row).collect())
    }
}

/// Returns the transaction that creates and fills the tables.
pub fn format_setup() -> String {
    const HEADER_COLUMNS: &str = "(id bigint PRIMARY KEY, line_count bigint, total bigint)";
    format!(
        "CREATE TABLE baskets {HEADER_COLUMNS};
         CREATE TABLE replicated_baskets {HEADER_COLUMNS} DISTRIBUTED REPLICATED;
         CREATE TABLE lines (id bigint, line_number bigint, item_id bigint NOT NULL,
             quantity bigint NOT NULL, amount bigint NOT NULL, store_id bigint NOT NULL,
             PRIMARY KEY (id, line_number));
         CREATE TABLE items (item_id bigint PRIMARY KEY, price bigint NOT NULL);
         CREATE TABLE prices (item_id bigint PRIMARY KEY, price bigint NOT NULL,
             category text NOT NULL);
         CREATE TABLE stock (id bigint PRIMARY KEY, quantity bigint NOT NULL);
         CREATE TABLE counters (id bigint PRIMARY KEY, total bigint NOT NULL);
         CREATE TABLE registers (id bigint PRIMARY KEY, first_value bigint, second_value bigint);
         CREATE TABLE events (id bigint PRIMARY KEY, created_at timestamptz NOT NULL) WITH (
             retention_column = 'created_at', retention_period = '{RETENTION_SECONDS} seconds');
         {}{}{}{}",
        format_price_insert((0..ITEM_COUNT).map(|item| (item, get_price(item)))),
        format_insert("stock", (0..STOCK_ROW_COUNT).map(|id| [id.into(), INITIAL_QUANTITY])),
        format_insert("items", (0..ITEM_COUNT).map(|item| [item, get_price(item)])),
        format_insert("counters", (0..COUNTER_COUNT).map(|id| [id.into(), 0])),
    )
}

pub fn format_insert<const N: usize>(
    table: &str,
    rows: impl IntoIterator<Item = [i64; N]>,
) -> String {
    let values = rows.into_iter().map(|row| row.iter().join(", ")).join("), (");
    format!("INSERT INTO {table} VALUES ({values});")
}

/// Returns each counter that an increment changes, with the amount that it adds.
pub fn list_increments(
    counter: u32,
    amount: u32,
    method: IncrementMethod,
) -> impl ExactSizeIterator<Item = (u32, u32)> {
    let (row_count, amount_step) = match method {
        IncrementMethod::Update | IncrementMethod::Upsert => (1, 0),
        IncrementMethod::KeyList => (KEY_LIST_LENGTH, 0),
        IncrementMethod::ValuesList => (KEY_LIST_LENGTH, 1),
    };
    (0..row_count)
        .map(move |index| ((counter + index) % COUNTER_COUNT, amount + index * amount_step))
}

pub fn format_increment(counter: u32, amount: u32, method: IncrementMethod) -> String {
    let rows = list_increments(counter, amount, method);
    match method {
        IncrementMethod::Update => {
            format!("UPDATE counters SET total = total + {amount} WHERE id = {counter}")
        }
        IncrementMethod::Upsert => format!(
            "INSERT INTO counters VALUES ({counter}, {amount}) \
             ON CONFLICT (id) DO UPDATE SET total = counters.total + EXCLUDED.total"
        ),
        IncrementMethod::KeyList => format!(
            "UPDATE counters SET total = total + {amount} WHERE id IN ({})",
            rows.map(|(id, _)| id).join(", ")
        ),
        IncrementMethod::ValuesList => format!(
            "UPDATE counters SET total = total + v.amount FROM (VALUES {}) v (id, amount) \
             WHERE counters.id = v.id",
            rows.map(|(id, amount)| format!("({id}, {amount})")).join(", ")
        ),
    }
}

pub fn format_stock_update(key: u32, new_key: Option<u32>) -> String {
    match new_key {
        Some(new_key) => format!("UPDATE stock SET id = {new_key} WHERE id = {key}"),
        None => format!("UPDATE stock SET quantity = {} WHERE id = {key}", INITIAL_QUANTITY - 1),
    }
}

pub fn format_price_write(mut items: Range<u32>, price: u32, action: PriceAction) -> String {
    match action {
        PriceAction::Insert => format_price_insert(items.map(|item| (item.into(), price.into()))),
        PriceAction::Update => format!(
            "UPDATE prices SET price = {price}, category = '{}' WHERE item_id IN ({})",
            format_category(price.into()),
            items.join(", ")
        ),
        PriceAction::Delete => {
            format!("DELETE FROM prices WHERE item_id IN ({})", items.join(", "))
        }
    }
}

/// Returns the category that a row of `prices` has together with `price`.
pub fn format_category(price: i64) -> String {
    format!("category {}", price % CATEGORY_COUNT)
}

fn format_price_insert(prices: impl Iterator<Item = (i64, i64)>) -> String {
    let mut rows =
        prices.map(|(item, price)| format!("({item}, {price}, '{}')", format_category(price)));
    format!("INSERT INTO prices VALUES {};", rows.join(", "))
}

pub fn format_register_write(key: u32, value: u32, action: RegisterAction) -> String {
    let insert = format!("INSERT INTO registers VALUES ({key}, {value}, {value})");
    match action {
        RegisterAction::Insert => insert,
        RegisterAction::InsertIfAbsent => insert + " ON CONFLICT DO NOTHING",
        RegisterAction::Upsert { column } => format!(
            "INSERT INTO registers (id, {name}) VALUES ({key}, {value}) \
             ON CONFLICT (id) DO UPDATE SET {name} = EXCLUDED.{name}",
            name = REGISTER_COLUMNS[column]
        ),
        RegisterAction::Update { column } => {
            format!("UPDATE registers SET {} = {value} WHERE id = {key}", REGISTER_COLUMNS[column])
        }
        RegisterAction::Delete => format!("DELETE FROM registers WHERE id = {key}"),
    }
}

pub fn format_event_write(id: u32, action: EventAction) -> String {
    match action {
        EventAction::Insert { time } => {
            format!("INSERT INTO events VALUES ({id}, to_timestamp({time}))")
        }
        EventAction::Update { time } => {
            format!("UPDATE events SET created_at = to_timestamp({time}) WHERE id = {id}")
        }
        EventAction::Delete => format!("DELETE FROM events WHERE id = {id}"),
    }
}

/// Returns whether the basket is large enough to travel as a bulk load.
pub fn is_bulk_basket(id: u32) -> bool {
    id % BULK_BASKET_INTERVAL == FIRST_BULK_BASKET
}

/// Returns the cell at `index`, unless it is NULL or not a `T`.
pub fn parse_cell<T: std::str::FromStr>(row: &Row, index: usize) -> Option<T> {
    row.get(index)?.as_ref()?.parse().ok()
}

fn format_condition(ids: &RangeInclusive<u32>) -> String {
    if ids.start() == ids.end() {
        format!("id = {}", ids.start())
    } else {
        format!("id BETWEEN {} AND {}", ids.start(), ids.end())
    }
}

/// Returns the price in `items`, which is also the initial price in `prices`.
pub fn get_price(item: i64) -> i64 {
    100 + item * 37 % 1009
}
