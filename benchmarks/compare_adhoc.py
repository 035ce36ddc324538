"""Time ad-hoc queries over a web shop on rumordb and DuckDB, and compare every answer.

Scale factor 1 has 10 million orders. The engine was profiled with `queries.sql`, but not with
the default, `queries_2.sql`.
"""

from decimal import Decimal
from functools import partial
from pathlib import Path

from comparison import build_argument_parser, run_comparison, write_tables
from workload import SQL_DIRECTORY, read_queries

WORKLOAD_DIRECTORY = SQL_DIRECTORY / "web_shop"
ORDER_COUNT = 10_000_000


def main() -> None:
    """Run the comparison."""
    parser = build_argument_parser(__doc__)
    parser.add_argument("--queries", type=Path, default=WORKLOAD_DIRECTORY / "queries_2.sql")
    arguments = parser.parse_args()
    generate = partial(generate_tables, arguments.scale_factor)
    run_comparison(generate, read_queries(arguments.queries), arguments)


def generate_tables(scale_factor: Decimal, output_directory: Path) -> str:
    """Write the tables to `output_directory`, and return their DDL."""
    macros = {
        "order_count()": str(int(scale_factor * ORDER_COUNT)),
        "draw_fraction(i, s)": "hash(hash(i), s) % 1000003 / 1000003",
        "draw_skewed(i, s, n)": "floor(n * pow(draw_fraction(i, s), 2.5))::BIGINT",
    }
    return write_tables(WORKLOAD_DIRECTORY, macros, output_directory)


if __name__ == "__main__":
    main()
