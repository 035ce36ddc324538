"""Time ad-hoc queries over a web shop on rumordb and DuckDB, and compare every answer.

Scale factor 1 has 10 million orders. The engine was profiled with `queries.sql`, but not with
the default, `queries_2.sql`.
"""

from decimal import Decimal
from functools import partial
from pathlib import Path

import duckdb
from comparison import build_argument_parser, run_comparison
from workload import SQL_DIRECTORY, read_queries

WORKLOAD_DIRECTORY = SQL_DIRECTORY / "web_shop"
ORDER_COUNT = 10_000_000


def main() -> None:
    """Run the comparison."""
    parser = build_argument_parser(__doc__)
    parser.add_argument("--queries", type=Path, default=WORKLOAD_DIRECTORY / "queries_2.sql")
    arguments = parser.parse_args()
    run_comparison(partial(generate_workload, arguments.scale_factor, arguments.queries), arguments)


def generate_workload(
    scale_factor: Decimal, query_path: Path, output_directory: Path
) -> tuple[str, dict[str, str]]:
    """Write the tables to `output_directory`, and return the DDL and the queries."""
    with duckdb.connect() as connection:
        connection.execute("SET enable_progress_bar = false")
        connection.execute(f"CREATE MACRO order_count() AS {int(scale_factor * ORDER_COUNT)}")
        connection.execute(
            "CREATE MACRO draw_fraction(i, s) AS hash(hash(i), s) % 1000003 / 1000003"
        )
        connection.execute(
            "CREATE MACRO draw_skewed(i, s, n) AS floor(n * pow(draw_fraction(i, s), 2.5))::BIGINT"
        )
        for table, sql in read_queries(WORKLOAD_DIRECTORY / "tables.sql").items():
            connection.sql(sql).write_parquet(str(output_directory / f"{table}.parquet"))
    return (WORKLOAD_DIRECTORY / "schema.sql").read_text(), read_queries(query_path)


if __name__ == "__main__":
    main()
