"""Random star queries over the retail tables, in the forms that analysts and BI tools write.

A query is drawn from lists of grouping keys, measures and filters, and joins the tables whose
aliases they mention. Its rows are totally ordered, so that two answers can be compared.
"""

import random
import re

EXTRA_TABLES_SQL = """
CREATE TABLE IF NOT EXISTS regions (region text PRIMARY KEY, manager text, vat numeric(4, 1));
INSERT INTO regions
SELECT DISTINCT region, 'manager-' || length(region), 20 + length(region) * 0.5 FROM stores;
CREATE TABLE IF NOT EXISTS categories (category text PRIMARY KEY, department text);
INSERT INTO categories SELECT DISTINCT category, 'department-' || right(category, 1) FROM items;
CREATE TABLE IF NOT EXISTS calendar (day date PRIMARY KEY, fiscal_week int, is_holiday boolean);
INSERT INTO calendar
SELECT DATE '2026-01-01' + n::int, n / 7, n % 29 = 0 FROM generate_series(0, 399) t(n)
"""

# In an order in which each join follows the table that it refers to.
JOINS = {
    "i": "items i ON i.item_id = s.item_id",
    "st": "stores st ON st.store_id = s.store_id",
    "r": "regions r ON r.region = st.region",
    "c": "categories c ON c.category = i.category",
    "d": "calendar d ON d.day = s.sold_at::date",
}
# `@` in a period stands for one of these.
TIMES = (
    *["s.sold_at"] * 5,
    "(s.sold_at AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Helsinki')",
    "timezone('America/New_York', s.sold_at::timestamptz)",
    "(s.sold_at + INTERVAL '1 day')",
    "(s.sold_at - INTERVAL '4 hours')",
    "(s.sold_at + INTERVAL '3 months')",
)
PERIODS = (
    "date_trunc('week', @)",
    "date_trunc('week', @)::date",
    "date_trunc('month', @)",
    "date_trunc('quarter', @::date)",
    "date_trunc('week', @) - INTERVAL '1 day'",
    "date_trunc('week', @)::date::text",
    "@::date",
    "@::date - extract(dow FROM @)::int",
    "(@::date - DATE '2026-01-05') / 7",
    "extract(week FROM @)",
    "extract(isoyear FROM @) * 100 + extract(week FROM @)",
    "date_part('month', @)",
    "extract(hour FROM @)",
    "extract(isodow FROM @) IN (6, 7)",
    "floor(extract(epoch FROM @) / 604800)",
    "to_timestamp(floor(extract(epoch FROM @) / 86400) * 86400)::timestamp",
    "to_char(@, 'IYYY-\"W\"IW')",
    "to_char(@, 'Mon YYYY')",
    "to_char(@, 'Dy')",
    "substr(@::text, 1, 7)",
    "extract(year FROM @) || '-Q' || extract(quarter FROM @)",
    "make_date(extract(year FROM @)::int, extract(month FROM @)::int, 1)",
    "CASE WHEN @::time < TIME '12:00' THEN 'morning' ELSE 'evening' END",
    "CASE WHEN @ < TIMESTAMP '2026-07-01' THEN 'H1' ELSE 'H2' END",
    "d.fiscal_week",
)
ATTRIBUTES = (
    *["st.region"] * 6,
    "st.format",
    "upper(st.region)",
    "coalesce(st.region, 'unknown')",
    "st.region || '/' || st.format",
    "CASE st.region WHEN 'north' THEN 'cold' WHEN 'south' THEN 'warm' ELSE st.region END",
    "i.category",
    "split_part(i.category, '-', 2)::int / 10",
    "left(i.brand, 8)",
    "regexp_replace(i.brand, '[0-9]{4}$', '')",
    "concat(st.format, ' ', right(i.category, 1))",
    "CASE WHEN i.price < 5 THEN 'low' WHEN i.price < 50 THEN 'middle' ELSE 'high' END",
    "floor(i.price / 25) * 25",
    "CASE WHEN s.discount > 0 THEN st.format ELSE 'full price' END",
    "s.customer_id IS NULL",
    "least(s.quantity, 5)",
    "s.store_id % 10",
    "r.manager",
    "c.department",
    "d.is_holiday",
)
# `@` in an aggregate stands for one of these.
AMOUNTS = (
    *["s.quantity * i.price - s.discount"] * 5,
    "s.quantity",
    "s.quantity * (i.price - i.unit_cost)",
    "s.quantity * i.price * (1 - s.discount / 100)",
    "s.quantity * i.price * (100 - s.discount) / 100.0",
    "(s.quantity * i.price - s.discount) / 1.24",
    "s.quantity * i.price * (1 - s.discount / 100) / 1.24",
    "s.quantity * i.price / (1 + r.vat / 100)",
    "round(s.quantity * i.price / 1.24, 2)",
    "round((s.quantity * i.price - s.discount) * 0.92, 2)",
    "s.discount / nullif(s.quantity * i.price, 0)",
    "CASE WHEN s.discount > 0 THEN i.price / s.discount ELSE 0 END",
    "CASE WHEN st.format IN ('hyper', 'outlet') THEN s.quantity * i.price ELSE 0 END",
    "coalesce(s.quantity, 0) * coalesce(i.price, 0) + -s.discount",
    "greatest(s.quantity * i.price - s.discount, 1)",
    "(s.quantity * i.price - s.discount)::double precision",
    "s.quantity * i.price::double precision - s.discount::double precision",
    "(s.quantity * i.price)::numeric(18, 1)",
    "(s.quantity * i.price * 100)::bigint",
)
AGGREGATES = (
    *["sum(@)"] * 10,
    *["avg(@)"] * 2,
    "max(@)",
    "stddev(@)",
    "1.0 * sum(@) / count(*)",
    "sum(@) FILTER (WHERE s.customer_id IS NOT NULL)",
    "100.0 * sum(@) / sum(sum(s.quantity)) OVER ()",
    "count(*)",
    "count(s.customer_id)",
    "count(DISTINCT s.store_id)",
    "min(i.category)",
    "bool_or(s.discount > 0.4)",
)
FILTERS = (
    "s.sold_at >= DATE '2026-04-01' AND s.sold_at < DATE '2026-10-01'",
    "s.sold_at::date BETWEEN '2026-02-01' AND '2026-11-30'",
    "extract(year FROM s.sold_at) = 2026",
    "extract(dow FROM s.sold_at) NOT IN (0, 6)",
    "date_trunc('quarter', s.sold_at) = DATE '2026-04-01'",
    "to_char(s.sold_at, 'YYYY-MM') >= '2026-06'",
    "st.region IN ('north', 'east', 'coast', 'west')",
    "lower(st.format) <> 'outlet'",
    "i.category LIKE '%1%'",
    "i.price / i.unit_cost > 1.30001",
    "s.quantity * i.price > 10",
    "s.quantity IN (1, 2, 3, 5, 8)",
    "(s.discount > 0 OR st.format = 'hyper')",
    "s.customer_id IS NOT NULL",
    "NOT d.is_holiday",
)


def generate_star_queries(seed: int, count: int) -> dict[str, str]:
    """Return `count` queries, each under its index and its text."""
    generator = random.Random(seed)
    queries = (generate_query(generator) for _ in range(count))
    return {f"{index}: {sql}": sql for index, sql in enumerate(queries)}


def generate_query(generator: random.Random) -> str:
    """Return one query with one or two grouping keys, up to three measures and two filters."""
    period = generator.choice(PERIODS).replace("@", generator.choice(TIMES))
    attribute = generator.choice(ATTRIBUTES)
    keys = generator.choice([[period], [attribute], *[[attribute, period]] * 6])
    measures = [
        generator.choice(AGGREGATES).replace("@", generator.choice(AMOUNTS))
        for _ in range(generator.choice([1, 1, 1, 2, 3]))
    ]
    filters = generator.sample(FILTERS, generator.choice([0, 0, 1, 1, 2]))
    columns = ", ".join(f"{column} AS c{index}" for index, column in enumerate(keys + measures))
    clauses = f" WHERE {' AND '.join(filters)}" if filters else ""
    join = generator.choice(["JOIN", "JOIN", "LEFT JOIN"])
    for alias, condition in reversed(JOINS.items()):
        if re.search(rf"\b{alias}\.", columns + clauses):
            clauses = f" {join} {condition}{clauses}"
    positions = ", ".join(str(index + 1) for index in range(len(keys)))
    grouping = generator.choice([positions] * 9 + [f"ROLLUP ({', '.join(keys)})"])
    return f"SELECT {columns} FROM sales s{clauses} GROUP BY {grouping} ORDER BY {positions}"
