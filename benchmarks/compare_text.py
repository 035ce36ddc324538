"""Time filters and groupings of texts on rumordb and DuckDB, and compare every answer.

Scale factor 1 is a web server's log of 10 million hits. The engine was profiled with `queries.sql`.
"""

from decimal import Decimal
from functools import partial
from pathlib import Path

from comparison import build_argument_parser, run_comparison, write_tables
from workload import SQL_DIRECTORY, read_queries

WORKLOAD_DIRECTORY = SQL_DIRECTORY / "web_log"
HIT_COUNT = 10_000_000


def main() -> None:
    """Run the comparison."""
    parser = build_argument_parser(__doc__)
    parser.add_argument("--queries", type=Path, default=WORKLOAD_DIRECTORY / "queries.sql")
    arguments = parser.parse_args()
    generate = partial(generate_tables, arguments.scale_factor)
    run_comparison(generate, read_queries(arguments.queries), arguments)


def generate_tables(scale_factor: Decimal, output_directory: Path) -> str:
    """Write the table to `output_directory`, and return its DDL."""
    macros = {
        "hit_count()": str(int(scale_factor * HIT_COUNT)),
        "draw_fraction(i, s)": "hash(i, s) % 1000000007 / 1000000007",
        "draw_skewed(i, s, n)": "floor(pow(n, draw_fraction(hash(i), s)))::BIGINT",
        "build_word(k)": "left(translate(md5(k::TEXT), '0123456789', 'ghilmnorst'), 4 + k % 7)",
    }
    return write_tables(WORKLOAD_DIRECTORY, macros, output_directory)


if __name__ == "__main__":
    main()
