"""Time the TPC-H queries on rumordb and DuckDB on the same cores, and compare every answer."""

import subprocess
import sys
from decimal import Decimal
from functools import partial
from pathlib import Path

from comparison import build_argument_parser, run_comparison
from workload import SQL_DIRECTORY, read_queries


def main() -> None:
    """Run the comparison."""
    arguments = build_argument_parser(__doc__).parse_args()
    queries = read_queries(SQL_DIRECTORY / "tpch" / "queries.sql")
    fraction = Decimal("0.0001") / arguments.scale_factor
    queries["q11"] = queries["q11"].replace("0.0001", f"{fraction:.10f}")
    run_comparison(partial(generate_tables, arguments.scale_factor), queries, arguments)


def generate_tables(scale_factor: Decimal, output_directory: Path) -> str:
    """Write the tables to `output_directory`, and return their DDL."""
    generator = Path(sys.executable).with_name("tpchgen-cli")
    options = [f"--scale-factor={scale_factor}", f"--output-dir={output_directory}"]
    subprocess.run([generator, "parquet", *options], check=True)
    return (SQL_DIRECTORY / "tpch" / "schema.sql").read_text()


if __name__ == "__main__":
    main()
