"""Ibis: schemas, joins, aggregates, windows, SQL text, and tables from frames and expressions."""

import os

import ibis
import pandas
from samples import SCHEMA

backend = ibis.postgres.connect(port=int(os.environ["PGPORT"]))
backend.raw_sql(SCHEMA).close()
print(sorted(backend.list_tables()), backend.current_database, backend.table("samples").schema())
frame = pandas.DataFrame(
    {
        "item": [index % 3 for index in range(200)],
        "quantity": [index % 7 for index in range(200)],
        "sold_at": pandas.date_range("2026-01-01", periods=200, freq="7h"),
    }
)
sales = backend.create_table("sales", frame[:100])
backend.insert("sales", frame[100:])
items = ibis.memtable({"item": [0, 1, 2], "name": ["tea", "rye", "oat"], "price": [1.5, 2, 0.25]})
joined = sales.join(items, "item")
revenue = joined.group_by(name=joined.name.upper(), month=joined.sold_at.truncate("M")).aggregate(
    revenue=(joined.price * joined.quantity).sum(),
    median=joined.quantity.median(),
    day_count=joined.sold_at.date().nunique(),
)
ranked = revenue.mutate(rank=ibis.rank().over(group_by="month", order_by="revenue"))
print(backend.create_table("ranked", ranked).order_by("month", "name").execute())
print(backend.create_table("ranked", revenue, overwrite=True).count().execute())
print(backend.create_view("large", sales.filter(sales.quantity > 5)).count().execute())
print(
    backend.sql("SELECT item, max(sold_at) AS time FROM sales GROUP BY 1")
    .order_by("item")
    .to_pyarrow()
)
backend.drop_view("large")
backend.drop_table("sales")
