"""Random star queries over the tables of star_schemas.py, as analysts and BI tools write them.

A query is drawn from lists of grouping keys, measures and filters, and joins the tables whose
aliases they mention. Its rows are totally ordered, so that two answers can be compared.
"""

import random
import re

from star_schemas import ITEM_KEYS

PRICE_CONDITION = "SAME_ITEM(p) AND s.sold_at >= p.valid_from AND s.sold_at < p.valid_to"
# For each alias, its alternative sources with their join conditions. Each alias follows those that
# it refers to. ITEM_KEY stands for the columns of an item's key, and SAME_ITEM(x) for their
# equality in `x` and in the sale.
JOINS = {
    "i": (
        *[("items", "SAME_ITEM(i)")] * 8,
        ("items", "SAME_ITEM(i) AND i.price > 1"),
        ("(SELECT * FROM items WHERE unit_cost < 150)", "SAME_ITEM(i)"),
        (
            "(SELECT items.* FROM items JOIN brands USING (brand_id) WHERE NOT is_private_label)",
            "SAME_ITEM(i)",
        ),
    ),
    "st": (
        *[("stores", "st.store_id = s.store_id")] * 8,
        ("(SELECT DISTINCT * FROM stores WHERE store_id > 20)", "st.store_id = s.store_id"),
    ),
    "r": (("regions", "r.region = st.region"),),
    "c": (("categories", "c.category = i.category"),),
    "b": (("brands", "b.brand_id = i.brand_id"),),
    "d": (("calendar", "d.day = s.sold_at::date"),),
    "cu": (("customers", "cu.customer_id = s.customer_id"),),
    "p": (
        *[("prices", PRICE_CONDITION)] * 2,
        ("prices", "SAME_ITEM(p) AND p.valid_to > DATE '2030-01-01'"),
        ("(SELECT ITEM_KEY, max(price) AS price FROM prices GROUP BY ITEM_KEY)", "SAME_ITEM(p)"),
        (
            (
                "(SELECT *, row_number() OVER (PARTITION BY ITEM_KEY ORDER BY valid_from DESC) AS age"
                " FROM prices)"
            ),
            "SAME_ITEM(p) AND p.age = 1",
        ),
    ),
    "a": (
        (
            "(SELECT category, max(price) AS top_price, count(*) AS size FROM items GROUP BY 1)",
            "a.category = i.category",
        ),
    ),
    "v": (
        (
            (
                "(SELECT * FROM (VALUES ('hyper', 'large', 0.97), ('market', 'large', 1.00),"
                " ('express', 'small', 1.05)) formats (format, size, factor))"
            ),
            "v.format = st.format",
        ),
    ),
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
    *["b.country"] * 2,
    "b.is_private_label",
    "coalesce(cu.tier, 'guest')",
    "extract(decade FROM cu.born_on)",
    "v.size",
    "a.size % 3",
    "s.store_id",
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
    *["s.quantity * p.price - s.discount"] * 2,
    "s.quantity * (p.price - i.unit_cost)",
    "s.quantity * i.price * v.factor",
    "s.quantity * (a.top_price - i.price)",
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
    "s.sold_at >= TIMESTAMP '2026-12-01'",
    "s.store_id BETWEEN 100 AND 140",
    "b.country IS DISTINCT FROM 'country-3'",
    "cu.tier IN ('tier-1', 'tier-2')",
    "s.store_id IN (SELECT store_id FROM stores WHERE format = 'market')",
    "EXISTS (SELECT 1 FROM items x WHERE SAME_ITEM(x) AND x.price >= 20)",
    "NOT EXISTS (SELECT 1 FROM items x WHERE SAME_ITEM(x) AND x.category < 'category-050')",
    "i.price > (SELECT avg(price) FROM items)",
)


def list_main_queries(schema_name: str) -> dict[str, str]:
    """Return the main query by name. With integer keys, also on the snowflake and price history."""
    variants = {schema_name: ("st.region", "items p ON SAME_ITEM(p)")}
    if schema_name == "integer_key":
        variants["snowflake"] = (
            "b.country",
            "items p ON SAME_ITEM(p) JOIN brands b USING (brand_id)",
        )
        variants["price_history"] = ("st.region", f"prices p ON {PRICE_CONDITION}")
    template = """
        SELECT {}, date_trunc('week', s.sold_at) AS week, sum(s.quantity * p.price - s.discount)
        FROM sales s JOIN stores st ON st.store_id = s.store_id JOIN {}
        GROUP BY 1, 2 ORDER BY 1, 2"""
    return {
        name: expand_item_keys(template.format(*parts), schema_name)
        for name, parts in variants.items()
    }


def generate_query(generator: random.Random, schema_name: str) -> str:
    """Return one query with up to three grouping keys, three measures and two filters."""
    period = generator.choice(PERIODS).replace("@", generator.choice(TIMES))
    first, second = generator.sample(ATTRIBUTES, 2)
    choices = [[period], [first], [first, second], [first, second, period], *[[first, period]] * 6]
    keys = list(dict.fromkeys(generator.choice(choices)))
    measures = [
        generator.choice(AGGREGATES).replace("@", generator.choice(AMOUNTS))
        for _ in range(generator.choice([1, 1, 1, 2, 3]))
    ]
    filters = generator.sample(FILTERS, generator.choice([0, 0, 1, 1, 2]))
    columns = ", ".join(f"{column} AS c{index}" for index, column in enumerate(keys + measures))
    clauses = f" WHERE {' AND '.join(filters)}" if filters else ""
    kinds = generator.choice([["JOIN"], ["JOIN"], ["LEFT JOIN"], ["JOIN", "LEFT JOIN"]])
    for alias, sources in reversed(JOINS.items()):
        if re.search(rf"\b{alias}\.", columns + clauses):
            source, condition = generator.choice(sources)
            clauses = f" {generator.choice(kinds)} {source} {alias} ON {condition}{clauses}"
    positions = ", ".join(str(index + 1) for index in range(len(keys)))
    key_list = ", ".join(keys)
    endings = (
        *[f"{positions} ORDER BY {positions}"] * 7,
        f"ROLLUP ({key_list}) ORDER BY {positions}, GROUPING({key_list})",
        f"{positions} HAVING count(*) > 100 ORDER BY {positions}",
        f"{positions} ORDER BY sum(s.quantity) DESC, {positions} LIMIT 20",
    )
    sql = f"SELECT {columns} FROM sales s{clauses} GROUP BY {generator.choice(endings)}"
    return expand_item_keys(sql, schema_name)


def expand_item_keys(sql: str, schema_name: str) -> str:
    """Replace ITEM_KEY and SAME_ITEM(alias) in `sql` by their SQL in the schema `schema_name`."""
    columns = ITEM_KEYS[schema_name]
    equalities = " AND ".join(rf"\1.{column} = s.{column}" for column in columns)
    return re.sub(r"SAME_ITEM\((\w+)\)", equalities, sql).replace("ITEM_KEY", ", ".join(columns))
