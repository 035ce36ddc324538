//! Random tables with skew, NULLs, keys without a match, and every kind of primary key.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rumordb_types::hash::{
    combine_hashes, hash_bytes, hash_integer, hash_key, invert_integer_hash,
};
use rumordb_types::{
    ColumnDefinition, ColumnId, ColumnType, Distribution, TableId, TableSchema, Value,
};

const MONEY: ColumnType = ColumnType::Numeric { precision: 10, scale: 2 };
const ITEM_COUNT: i64 = 11_000;
const DAY_MICROSECONDS: i64 = 86_400_000_000;

pub struct Table {
    pub schema: Arc<TableSchema>,
    pub rows: Vec<Vec<Value>>,
}

pub fn generate_tables(sale_count: i64) -> Vec<Table> {
    use ColumnType::*;
    use Value::{Decimal, Integer as Number};
    let build_text = |prefix: &str, number: i64| Value::Text(format!("{prefix}-{number}"));
    let by_first_column = Distribution::Hash(vec![0]);
    let sale_columns = [
        ("id", BigInt),
        ("item_id", BigInt),
        ("store_id", Integer),
        ("code", Text),
        ("sold_at", Timestamp),
        ("day", Date),
        ("quantity", Integer),
        ("discount", MONEY),
        ("large", BigInt),
        ("weight", DoublePrecision),
        ("customer_id", BigInt),
    ];
    let item_columns = [
        ("id", BigInt),
        ("category", Text),
        ("price", MONEY),
        ("cost", MONEY),
        ("maker_id", SmallInt),
        ("divisor", Integer),
        ("volume", UnconstrainedNumeric),
    ];
    vec![
        generate_table(
            "sales",
            &sale_columns,
            1,
            by_first_column.clone(),
            sale_count,
            |row, draw| {
                let rank = if draw.choose_below(10) == 0 {
                    7
                } else {
                    draw.choose_below(110).pow(2) + draw.choose_below(3)
                };
                let time =
                    row * 20 * DAY_MICROSECONDS / sale_count + draw.choose_below(1000) * 1_000_000;
                vec![
                    Number(row),
                    draw.add_null(build_item_id(rank)),
                    Number(draw.choose_below(45)),
                    draw.add_null(build_text("code", rank % 37)),
                    if row < sale_count / 10 { draw.add_null(Number(time)) } else { Number(time) },
                    Number(20_000 + draw.choose_below(400)),
                    draw.add_null(Number(rank % 7 - 1)),
                    Decimal(draw.choose_below(50).into()),
                    Number(i64::MAX / 2 - draw.choose_below(i64::MAX / 2)),
                    draw.add_null((rank as f64 / 4.0).into()),
                    draw.add_null(Number(97 * (row * row % 1009) - 30_000)),
                ]
            },
        ),
        generate_table(
            "items",
            &item_columns,
            1,
            by_first_column.clone(),
            ITEM_COUNT,
            |row, draw| {
                vec![
                    build_item_id(row),
                    draw.add_null(build_text("category", row % 13)),
                    Decimal(draw.choose_below(100_000).into()),
                    draw.add_null(Decimal((row % 500).into())),
                    draw.add_null(Number(row % 25)),
                    // No sale has the item whose divisor is 0.
                    Number(if row == 10_007 { 0 } else { 1 + row % 3 }),
                    Decimal(i128::from(row) << 70),
                ]
            },
        ),
        generate_table(
            "stores",
            &[("id", BigInt), ("region", Text)],
            1,
            by_first_column.clone(),
            40,
            |row, _| vec![Number(row), build_text("region", row % 6)],
        ),
        generate_table(
            "makers",
            &[("id", Integer), ("country", Text)],
            1,
            Distribution::Replicated,
            22,
            |row, _| vec![Number(row), build_text("country", row % 4)],
        ),
        generate_table(
            "codes",
            &[("code", Text), ("rate", Integer)],
            1,
            by_first_column.clone(),
            30,
            |row, draw| vec![build_text("code", row), draw.add_null(Number(row % 5))],
        ),
        generate_table(
            "offers",
            &[("store_id", SmallInt), ("code", Text), ("bonus", MONEY)],
            2,
            Distribution::Hash(vec![1]),
            1200,
            |row, _| vec![Number(row / 30), build_text("code", row % 30), Decimal(row.into())],
        ),
        generate_table(
            "shelves",
            &[("store_id", BigInt), ("code", Text), ("label", Text)],
            2,
            Distribution::Hash(vec![1, 0]),
            1000,
            |row, _| {
                vec![Number(row / 30), build_text("code", row % 30), build_text("shelf", row % 7)]
            },
        ),
        // The ranges of an item overlap or leave gaps.
        generate_table(
            "prices",
            &[
                ("item_id", BigInt),
                ("valid_from", Timestamp),
                ("valid_to", Timestamp),
                ("amount", MONEY),
            ],
            2,
            Distribution::Hash(vec![0, 1]),
            9000,
            |row, draw| {
                let day = row % 3 * 8 - draw.choose_below(8);
                let end = Number((day + draw.choose_below(12)) * DAY_MICROSECONDS);
                vec![
                    build_item_id(row / 3),
                    Number(day * DAY_MICROSECONDS),
                    draw.add_null(end),
                    Decimal(draw.choose_below(1000).into()),
                ]
            },
        ),
        generate_table(
            "nothing",
            &[("id", BigInt), ("label", Text)],
            1,
            by_first_column,
            0,
            |_, _| Vec::new(),
        ),
    ]
}

/// Returns `facts`, and two dimensions that have some of its keys. In each, all keys have one hash.
pub fn generate_colliding_tables() -> Vec<Table> {
    // XXH3 multiplies the second word of a key by the difference between its first word and this one.
    const FIRST_SECRET_WORD: u64 = 0xbe4b_a423_396c_feb8;
    let build_bytes = |number: i64| {
        vec![Value::Bytes([FIRST_SECRET_WORD, number as u64, 0, 0].map(u64::to_le_bytes).concat())]
    };
    let build_pair = |number: i64| {
        let complement = combine_hashes(hash_integer(number), 0).wrapping_neg();
        vec![Value::Integer(number), Value::Integer(invert_integer_hash(complement))]
    };
    assert_eq!(hash_key(&build_bytes(1)), hash_key(&build_bytes(2)));
    assert_eq!(hash_key(&build_pair(1)), hash_key(&build_pair(2)));
    let (id, bytes) = (("id", ColumnType::BigInt), ("bytes", ColumnType::Bytea));
    let (high, low) = (("high", ColumnType::BigInt), ("low", ColumnType::BigInt));
    let (by_column, by_pair) = (Distribution::Hash(vec![0]), Distribution::Hash(vec![0, 1]));
    vec![
        generate_table("facts", &[id, bytes, high, low], 1, by_column.clone(), 6000, |row, _| {
            [vec![Value::Integer(row)], build_bytes(row % 40), build_pair(row % 40)].concat()
        }),
        generate_table("strings", &[bytes, id], 1, by_column, 30, |row, _| {
            [build_bytes(row), vec![Value::Integer(row)]].concat()
        }),
        generate_table("pairs", &[high, low, id], 2, by_pair, 30, |row, _| {
            [build_pair(row), vec![Value::Integer(row)]].concat()
        }),
    ]
}

pub fn build_item_id(rank: i64) -> Value {
    Value::Integer(rank * 7_000_000_019 - 5_000_000_000)
}

struct Draw(StdRng);

impl Draw {
    fn choose_below(&mut self, limit: i64) -> i64 {
        self.0.random_range(0..limit)
    }

    fn add_null(&mut self, value: Value) -> Value {
        if self.choose_below(12) == 0 { Value::Null } else { value }
    }
}

/// The first `key_count` columns are the primary key.
fn generate_table(
    name: &str,
    columns: &[(&str, ColumnType)],
    key_count: usize,
    distribution: Distribution,
    row_count: i64,
    generate_row: impl Fn(i64, &mut Draw) -> Vec<Value>,
) -> Table {
    let id = hash_bytes(name.as_bytes());
    let columns =
        columns.iter().enumerate().map(|(index, &(name, column_type))| ColumnDefinition {
            id: ColumnId(index as u64),
            name: name.into(),
            column_type,
            is_nullable: index >= key_count,
            is_hidden: false,
            missing_value: Value::Null,
        });
    let primary_key = (0..key_count).collect();
    let schema = TableSchema {
        id: TableId(id),
        name: name.into(),
        columns: columns.collect(),
        primary_key,
        distribution,
    };
    let mut draw = Draw(StdRng::seed_from_u64(id));
    Table {
        schema: Arc::new(schema),
        rows: (0..row_count).map(|row| generate_row(row, &mut draw)).collect(),
    }
}
