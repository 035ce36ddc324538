"""Time the main query on rumordb and DuckDB with other keys and dimensions, and check every answer.

Each variant derives its tables from the retail workload, and is loaded into one engine at a time.
Prints a Markdown table, and exits with status 1 if an answer differs from DuckDB's.
"""

import argparse
import statistics
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import duckdb
from local_cluster import load_table, start_cluster, wait_until_compacted
from workload import TABLE_NAMES, QueryExecutor, generate_files, normalize_rows


@dataclass
class Table:
    """A DuckDB query over the workload's tables, and the primary key of its result."""

    query: str
    primary_key: str


@dataclass
class Variant:
    """The tables besides `stores`, and the joins that give each sale `s` a price `i.price`."""

    tables: dict[str, Table]
    joins: str
    group_key: str = "st.region"

    def format_query(self) -> str:
        """Return the main query for this variant."""
        return f"""
            SELECT {self.group_key}, date_trunc('week', s.sold_at) AS week,
                   sum(s.quantity * i.price - s.discount) AS revenue
            FROM sales s JOIN stores st ON st.store_id = s.store_id {self.joins}
            GROUP BY 1, 2 ORDER BY 1, 2"""


@dataclass
class Measurement:
    """The duration and the answer of each execution of a query."""

    seconds: list[float]
    answers: list[object]

    def compute_median(self) -> float:
        """Return the median duration without the first execution."""
        return statistics.median(self.seconds[1:])


def build_key_variant(**key_columns: str) -> Variant:
    """Return the variant in which `key_columns`, which are expressions of item_id, replace it."""
    names = ", ".join(key_columns)
    values = ", ".join(f"{value} AS {name}" for name, value in key_columns.items())
    tables = {
        "items": Table(f"SELECT {values}, * EXCLUDE item_id FROM items", names),
        "sales": Table(f"SELECT * EXCLUDE item_id, {values} FROM sales", "sale_id"),
    }
    return Variant(tables, f"JOIN items i USING ({names})")


SALES = Table("FROM sales", "sale_id")
# Each item changes its price once in each half of the year.
PRICE_HISTORY = """
    SELECT item_id, times[version] AS valid_from, times[version + 1] AS valid_to,
           (price + version * 0.05)::DECIMAL(10, 2) AS price
    FROM (SELECT item_id, price,
                 [TIMESTAMP '2025-01-01',
                  TIMESTAMP '2026-01-06' + to_days((item_id % 173)::INT),
                  TIMESTAMP '2026-07-01' + to_days((item_id % 179)::INT),
                  TIMESTAMP '9999-01-01'] AS times
          FROM items), range(1, 4) versions (version)"""
VARIANTS = {
    "integer_key": build_key_variant(item="item_id"),
    "text_key": build_key_variant(sku="'SKU-' || item_id"),
    "uuid_key": build_key_variant(item="md5(item_id::TEXT)::UUID"),
    "composite_key": build_key_variant(
        supplier_id="(item_id % 5000)::INT", article_number="item_id // 5000"
    ),
    "snowflake": Variant(
        {
            "brands": Table(
                "SELECT DISTINCT brand[7:]::INT AS brand_id,"
                " 'country-' || brand_id % 8 AS country FROM items",
                "brand_id",
            ),
            "items": Table(
                "SELECT * EXCLUDE brand, brand[7:]::INT AS brand_id FROM items", "item_id"
            ),
            "sales": SALES,
        },
        "JOIN items i USING (item_id) JOIN brands b USING (brand_id)",
        "b.country",
    ),
    "price_history": Variant(
        {"prices": Table(PRICE_HISTORY, "item_id, valid_from"), "sales": SALES},
        "JOIN prices i ON i.item_id = s.item_id"
        " AND s.sold_at >= i.valid_from AND s.sold_at < i.valid_to",
    ),
}


def main() -> int:
    """Run the comparison and return the exit status."""
    arguments = parse_arguments()
    print("| variant | rumordb first, s | rumordb median, s | DuckDB median, s | speedup |")
    print("| --- | --: | --: | --: | --: |")
    speedups, are_all_correct = [], True
    with tempfile.TemporaryDirectory() as temporary_directory:
        data_directory = arguments.data_directory or Path(temporary_directory)
        if not arguments.data_directory:
            generate_files(arguments.scale, data_directory)
        for name in arguments.variants:
            own, peer = measure_variant(
                VARIANTS[name], data_directory, arguments.nodes, arguments.runs
            )
            is_correct = own.answers == peer.answers
            are_all_correct &= is_correct
            speedups.append(peer.compute_median() / own.compute_median())
            print(
                f"| {name}{'' if is_correct else ' WRONG'} | {own.seconds[0]:.3f}",
                f"| {own.compute_median():.3f} | {peer.compute_median():.3f}",
                f"| {speedups[-1]:.1f} |",
                flush=True,
            )
    print(f"| geometric mean | | | | {statistics.geometric_mean(speedups):.1f} |")
    return 0 if are_all_correct else 1


def parse_arguments() -> argparse.Namespace:
    """Parse the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    source = parser.add_mutually_exclusive_group()
    source.add_argument("--scale", type=float, default=0.01, help="1 is 3e9 sales")
    source.add_argument("--data-directory", type=Path, help="output of rumordb-bench generate")
    parser.add_argument("--nodes", type=int, default=12, help="rumordb's node count")
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS)[1:])
    parser.add_argument("--runs", type=int, default=5, help="executions after the first")
    arguments = parser.parse_args()
    if arguments.runs < 1:
        parser.error(f"--runs must be at least 1, got {arguments.runs}")
    return arguments


def measure_variant(
    variant: Variant, data_directory: Path, node_count: int, run_count: int
) -> tuple[Measurement, Measurement]:
    """Return the measurements of rumordb and of DuckDB."""
    tables = {"stores": Table("FROM stores", "store_id"), **variant.tables}
    sql = variant.format_query()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory)
        schema_sql = write_tables(tables, data_directory, directory)
        with duckdb.connect(directory / "peer.duckdb") as peer:
            peer.execute("SET enable_progress_bar = false")
            for name in tables:
                peer.read_parquet(str(directory / f"{name}.parquet")).to_table(name)
            peer.execute("CHECKPOINT")
            peer_result = time_query(lambda sql: peer.execute(sql).fetchall(), sql, run_count)
        (directory / "peer.duckdb").unlink()
        with start_cluster(directory / "cluster", node_count) as connection:
            connection.execute(f"DROP TABLE {', '.join(TABLE_NAMES)}")
            connection.execute(schema_sql)
            for name in tables:
                load_table(directory, directory / "cluster", name)
            wait_until_compacted(directory / "cluster")
            result = time_query(lambda sql: connection.execute(sql).fetchall(), sql, run_count)
    return result, peer_result


def write_tables(tables: dict[str, Table], data_directory: Path, output_directory: Path) -> str:
    """Write a Parquet file for each of `tables`, and return their CREATE TABLE statements."""
    statements = []
    with duckdb.connect() as connection:
        connection.execute("SET enable_progress_bar = false")
        for name in TABLE_NAMES:
            connection.read_parquet(str(data_directory / f"{name}.parquet")).create_view(name)
        for name, table in tables.items():
            rows = connection.sql(table.query)
            rows.write_parquet(str(output_directory / f"{name}.parquet"))
            pairs = zip(rows.columns, rows.types, strict=True)
            columns = ", ".join(f"{column} {column_type}" for column, column_type in pairs)
            statements.append(f"CREATE TABLE {name} ({columns}, PRIMARY KEY ({table.primary_key}))")
    return ";\n".join(statements)


def time_query(execute_query: QueryExecutor, sql: str, run_count: int) -> Measurement:
    """Execute `sql` once, and then `run_count` times."""
    measurement = Measurement(seconds=[], answers=[])
    for _ in range(1 + run_count):
        start = time.perf_counter()
        rows = execute_query(sql)
        measurement.seconds.append(time.perf_counter() - start)
        measurement.answers.append(normalize_rows(rows))
    return measurement


if __name__ == "__main__":
    sys.exit(main())
