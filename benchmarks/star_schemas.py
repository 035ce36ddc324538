"""Star schemas that are derived from the retail workload, one for each type of item key.

Each has a snowflake (items refer to brands, stores to regions), a price history, customers and a
calendar. Some keys and attributes are NULL, and some keys have no row in their dimension.
"""

import random
from dataclasses import dataclass

# The columns that identify an item in each schema, as DuckDB expressions of `item_id`.
ITEM_KEYS = {
    "integer_key": {"item": "item_id"},
    "text_key": {"sku": "'SKU-' || item_id"},
    "uuid_key": {"item": "md5(item_id::TEXT)::UUID"},
    "composite_key": {"supplier_id": "(item_id % 5000)::INT", "article": "item_id // 5000"},
}
REGIONS = """
    SELECT DISTINCT region, 'manager-' || length(region) AS manager,
           (20 + length(region) * 0.5)::DECIMAL(4, 1) AS vat
    FROM source.stores"""
CATEGORIES = """
    SELECT DISTINCT category, 'department-' || right(category, 1) AS department
    FROM source.items WHERE category <> 'category-013'"""
CALENDAR = """
    SELECT DATE '2026-01-01' + n::INT AS day, (n // 7)::INT AS fiscal_week, n % 29 = 0 AS is_holiday
    FROM range(400) days (n)"""
BRANDS = """
    SELECT DISTINCT brand[7:]::INT AS brand_id, 'country-' || nullif(brand_id % 9, 8) AS country,
           brand_id % 5 = 0 AS is_private_label
    FROM source.items"""
CUSTOMERS = """
    SELECT customer_id, 'tier-' || customer_id % 4 AS tier,
           DATE '1950-01-01' + (customer_id % 20011)::INT AS born_on
    FROM (SELECT DISTINCT customer_id FROM source.sales WHERE customer_id % 50 > 0)"""
# Each item changes its price once in each half of the year.
PRICES = """
    SELECT {key}, times[version] AS valid_from, times[version + 1] AS valid_to,
           (price + version * 0.05)::DECIMAL(10, 2) AS price
    FROM (SELECT item_id, price,
                 [TIMESTAMP '2025-01-01',
                  TIMESTAMP '2026-01-06' + to_days((item_id % 173)::INT),
                  TIMESTAMP '2026-07-01' + to_days((item_id % 179)::INT),
                  TIMESTAMP '9999-01-01'] AS times
          FROM source.items), range(1, 4) versions (version)"""
ITEMS = """
    SELECT {key}, nullif(category, 'category-077') AS category, brand, price, unit_cost,
           CASE WHEN item_id % 53 > 0 THEN brand[7:]::INT END AS brand_id
    FROM source.items WHERE item_id % 211 > 0"""
SALES = """
    SELECT * EXCLUDE (item_id, receipt), {key}
    FROM (SELECT * REPLACE (CASE WHEN sale_id % 199 > 0 THEN item_id END AS item_id)
          FROM source.sales)"""
# `@` stands for a random number below 1,000.
MODIFICATIONS = (
    "DELETE FROM sales WHERE sale_id % 100003 = @",
    "UPDATE sales SET quantity = 9, store_id = 1 + @ WHERE sale_id % 200003 = @",
    "UPDATE items SET price = price + 1.5 WHERE brand_id = 1000 + @",
    "UPDATE items SET category = 'category-200', brand_id = @ WHERE brand_id = 2000 + @",
    "DELETE FROM items WHERE brand_id = 3000 + @",
    "UPDATE stores SET format = 'kiosk' WHERE store_id = @",
    "DELETE FROM brands WHERE brand_id = @",
    "DELETE FROM prices WHERE price = 100 + @ * 0.01",
    "UPDATE customers SET tier = NULL WHERE born_on = DATE '1960-01-01' + @",
)


@dataclass
class Table:
    """A DuckDB query over the workload's tables in the schema `source`, and its primary key."""

    query: str
    primary_key: str


def list_tables(schema_name: str) -> dict[str, Table]:
    """Return the tables of the schema `schema_name`, by name."""
    columns = ITEM_KEYS[schema_name]
    names = ", ".join(columns)
    values = ", ".join(f"{value} AS {name}" for name, value in columns.items())
    return {
        "stores": Table("FROM source.stores", "store_id"),
        "regions": Table(REGIONS, "region"),
        "categories": Table(CATEGORIES, "category"),
        "calendar": Table(CALENDAR, "day"),
        "brands": Table(BRANDS, "brand_id"),
        "customers": Table(CUSTOMERS, "customer_id"),
        "prices": Table(PRICES.format(key=values), f"{names}, valid_from"),
        "items": Table(ITEMS.format(key=values), names),
        "sales": Table(SALES.format(key=values), "sale_id"),
    }


def generate_modification(generator: random.Random) -> str:
    """Return a statement that updates or deletes a few rows."""
    return generator.choice(MODIFICATIONS).replace("@", str(generator.randrange(1000)))
