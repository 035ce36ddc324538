//! The tables that the tills write, and the SQL text of their requests.

use itertools::Itertools;

use crate::history::{Answer, Row};
use crate::schema::parse_cell;

pub const TILLS_PER_STORE: u32 = 2;
pub const PRICE_COUNT: u64 = 50;
pub const PUBLICATION_TABLES: &str = "TABLE till_lines WHERE (store_id = current_store()), \
    till_payments WHERE (store_id = current_store()), \
    till_counters WHERE (store_id = current_store()), \
    till_orders WHERE (store_id = current_store()), till_prices";
/// The low bits of the id of a sale, which count the sales of its till.
const NUMBER_BITS: u32 = 20;
const COUNTERS_PER_STORE: u32 = 3;
const BULK_SALE_INTERVAL: u32 = 500;
const BULK_LINE_COUNT: u64 = 1500;

/// Returns the id of the first sale of `till`, which counts the tills of all stores.
pub fn get_first_sale_id(till: u32) -> u32 {
    till << NUMBER_BITS
}

pub fn get_store(sale_id: u32) -> u32 {
    (sale_id >> NUMBER_BITS) / TILLS_PER_STORE
}

/// Returns the store and the id of the counter to which a sale adds its total. Both tills use each.
pub fn get_counter(sale_id: u32) -> (u64, u64) {
    (get_store(sale_id).into(), (sale_id % COUNTERS_PER_STORE).into())
}

/// `till_payments` has no key, so the cluster cannot recognize a repeated row by its values.
pub fn format_setup(store_count: u32) -> String {
    format!(
        "CREATE TABLE till_lines (id bigint, line_number int, store_id int NOT NULL, amount bigint, \
             PRIMARY KEY (id, line_number));
         CREATE TABLE till_payments (id bigint, store_id int NOT NULL, amount bigint);
         CREATE TABLE till_prices (item_id int PRIMARY KEY, price bigint);
         INSERT INTO till_prices SELECT n, 0 FROM generate_series(1, {PRICE_COUNT}) AS n;
         CREATE TABLE till_orders (id bigint PRIMARY KEY, store_id int NOT NULL, state int);
         CREATE TABLE till_counters (store_id int, counter_id int, total bigint NOT NULL, \
             PRIMARY KEY (store_id, counter_id));
         INSERT INTO till_counters SELECT store_id, counter_id - 1, 0 \
             FROM generate_series(0, {store_count}) AS store_id, \
             generate_series(1, {COUNTERS_PER_STORE}) AS counter_id;
         GRANT INSERT ON till_lines, till_payments, till_orders TO PUBLIC;
         GRANT UPDATE, DELETE ON till_counters, till_orders TO PUBLIC;
         CREATE PUBLICATION tills FOR {PUBLICATION_TABLES}"
    )
}

/// Returns the statements of the transaction of a sale, which follows `predecessor_count` sales of its
/// connection. It opens an order, updates that of the previous sale, and deletes the one before.
pub fn format_sale(id: u32, predecessor_count: u32) -> String {
    let ((store, counter), (line_count, total)) = (get_counter(id), compute_line_totals(id));
    let lines = (0..line_count).map(|line| format!("({id}, {line}, {store}, {})", line + 1));
    let edits = ["UPDATE till_orders SET state = 1", "DELETE FROM till_orders"].iter();
    let edits = edits
        .zip(1..=predecessor_count)
        .map(|(sql, age)| format!("{sql} WHERE id = {};", id - age));
    format!(
        "INSERT INTO till_lines (id, line_number, store_id, amount) VALUES {}; \
         INSERT INTO till_payments (id, store_id, amount) VALUES ({id}, {store}, {total}); \
         UPDATE till_counters SET total = total + {total} \
             WHERE store_id = {store} AND counter_id = {counter}; \
         INSERT INTO till_orders (id, store_id, state) VALUES ({id}, {store}, 0); {}",
        lines.format(", "),
        edits.format(" ")
    )
}

/// Returns the row count and the sum of the amounts of a sale in `till_lines`.
pub fn compute_line_totals(id: u32) -> (u64, u64) {
    let is_bulk = id % BULK_SALE_INTERVAL == BULK_SALE_INTERVAL - 1;
    let line_count = if is_bulk { BULK_LINE_COUNT } else { 1 + u64::from(id % 5) };
    (line_count, line_count * (line_count + 1) / 2)
}

/// Returns the same for `till_payments`.
pub fn compute_payment_totals(id: u32) -> (u64, u64) {
    (1, compute_line_totals(id).1)
}

pub fn format_totals_query(schema: &str, table: &str) -> String {
    format!("SELECT id, count(*), sum(amount) FROM {schema}.{table} GROUP BY id")
}

/// Compresses the `rows` of [`format_totals_query`] that equal `compute_totals` of their id.
pub fn compress_totals(rows: Vec<Row>, compute_totals: fn(u32) -> (u64, u64)) -> Answer {
    let mut answer = Answer::default();
    for row in rows {
        let totals = parse_cell(&row, 1).zip(parse_cell(&row, 2));
        let id = parse_cell(&row, 0).filter(|&id| totals == Some(compute_totals(id)));
        if !id.is_some_and(|id| answer.baskets.insert(id)) {
            answer.rows.push(row);
        }
    }
    answer
}

/// Returns the DDL statement with `index`. None copies its table, which needs the writers to stop.
pub fn format_ddl(index: usize) -> String {
    let table = ["till_counters", "till_lines", "till_orders", "till_payments"][index / 5 % 4];
    let (column, alteration) = (format!("added_{}", index / 5), format!("ALTER TABLE {table}"));
    match index % 5 {
        0 => format!("{alteration} ADD COLUMN {column} varchar(10)"),
        1 => format!("{alteration} ALTER COLUMN {column} TYPE text"),
        2 => format!("{alteration} RENAME COLUMN {column} TO renamed_{column}"),
        3 => format!("{alteration} DROP COLUMN renamed_{column}"),
        _ => format!("ALTER PUBLICATION tills SET {PUBLICATION_TABLES}"),
    }
}
