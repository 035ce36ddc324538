"""DuckDB and ClickHouse, loaded with the workload, as shipped and tuned by hand."""

import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import chdb
import duckdb
from workload import TABLE_NAMES, QueryExecutor, Rows, read_queries

TUNED_DIRECTORY = Path(__file__).with_name("tuned")
DUCKDB_REWRITES = read_queries(TUNED_DIRECTORY / "duckdb.sql")
CLICKHOUSE_REWRITES = read_queries(TUNED_DIRECTORY / "clickhouse.sql")

CLICKHOUSE_COLUMNS = {
    "stores": "store_id Int32, region String, format String",
    "items": "item_id Int64, category String, brand String,"
    " price Decimal(10, 2), unit_cost Decimal(10, 2)",
    "sales": "sale_id Int64, store_id Int32, item_id Int64, customer_id Nullable(Int64),"
    " sold_at DateTime, quantity Int32, discount Decimal(10, 2), receipt Nullable(String)",
}


def limit_duration(connection: duckdb.DuckDBPyConnection, timeout_seconds: float) -> QueryExecutor:
    """Return an executor that raises duckdb.InterruptException after `timeout_seconds`."""

    def execute_query(sql: str) -> Rows:
        timer = threading.Timer(timeout_seconds, connection.interrupt)
        timer.start()
        try:
            return connection.execute(sql).fetchall()
        finally:
            timer.cancel()

    return execute_query


@contextmanager
def open_parquet_files(data_directory: Path) -> Iterator[QueryExecutor]:
    """Query the files in place with DuckDB."""
    with duckdb.connect() as connection:
        connection.execute("SET enable_progress_bar = false")
        for table in TABLE_NAMES:
            connection.read_parquet(str(data_directory / f"{table}.parquet")).create_view(table)
        yield lambda sql: connection.execute(sql).fetchall()


@contextmanager
def load_duckdb(
    data_directory: Path, work_directory: Path, is_tuned: bool
) -> Iterator[QueryExecutor]:
    """Load a database file. Tuning sorts by the join key and stores text as ENUM."""
    with duckdb.connect(work_directory / "workload.duckdb") as connection:
        connection.execute("SET enable_progress_bar = false")
        for table in TABLE_NAMES:
            order = "ORDER BY item_id" if is_tuned and table != "stores" else ""
            path = str(data_directory / f"{table}.parquet")
            connection.execute(f"CREATE TABLE {table} AS FROM read_parquet(?) {order}", [path])
        if is_tuned:
            text_columns = "SELECT table_name, column_name FROM duckdb_columns()"
            text_columns += " WHERE table_name IN ('stores', 'items') AND data_type = 'VARCHAR'"
            for table, column in connection.execute(text_columns).fetchall():
                values = f"SELECT DISTINCT {column} FROM {table} ORDER BY 1"
                connection.execute(f"CREATE TYPE {column}_values AS ENUM ({values})")
                connection.execute(f"ALTER TABLE {table} ALTER {column} TYPE {column}_values")
        connection.execute("CHECKPOINT")
        yield lambda sql: connection.execute(sql).fetchall()


@contextmanager
def load_clickhouse(
    data_directory: Path, work_directory: Path, is_tuned: bool
) -> Iterator[QueryExecutor]:
    """Load MergeTree tables. Tuning sorts each month by the join key and adds dictionaries."""
    with closing(chdb.connect(str(work_directory))) as connection:

        def execute_query(sql: str) -> Rows:
            lines = connection.query(sql, "TSV").bytes().decode().splitlines()
            return [line.split("\t") for line in lines]

        execute_query(
            "SET use_query_cache = 0, use_query_condition_cache = 0, join_use_nulls = 1,"
            " max_insert_threads = 16, session_timezone = 'UTC'"
        )
        for table, plain_columns in CLICKHOUSE_COLUMNS.items():
            columns, layout = plain_columns, f"ORDER BY {plain_columns.split()[0]}"
            if is_tuned and table == "sales":
                layout = "PARTITION BY toYYYYMM(sold_at) ORDER BY item_id"
            elif is_tuned:
                columns = columns.replace("String", "LowCardinality(String)")
            execute_query(
                f"CREATE TABLE {table} ({columns}) ENGINE MergeTree {layout}"
                " SETTINGS old_parts_lifetime = 0"
            )
            source = f"file({quote_text(str(data_directory / f'{table}.parquet'))})"
            execute_query(f"INSERT INTO {table} SELECT * FROM {source}")
        if is_tuned:
            execute_query("OPTIMIZE TABLE sales FINAL")
            for table, layout in (("stores", "FLAT"), ("items", "HASHED_ARRAY")):
                key, _, attributes = CLICKHOUSE_COLUMNS[table].split(maxsplit=2)
                execute_query(
                    f"CREATE DICTIONARY {table}_by_id ({key} UInt64, {attributes})"
                    f" PRIMARY KEY {key} SOURCE(CLICKHOUSE(TABLE '{table}'))"
                    f" LAYOUT({layout}()) LIFETIME(0)"
                )
        while list(execute_query("SELECT 1 FROM system.merges")):
            time.sleep(1)
        execute_query("SYSTEM STOP MERGES")
        yield execute_query


def quote_text(text: str) -> str:
    """Return `text` as a ClickHouse string literal."""
    return "'" + text.replace("\\", "\\\\").replace("'", "\\'") + "'"
