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
    generate = partial(generate_workload, arguments.scale_factor)
    run_comparison(generate, arguments)


def generate_workload(scale_factor: Decimal, output_directory: Path) -> tuple[str, dict[str, str]]:
    """Write the tables to `output_directory`, and return the DDL and the queries."""
    generator = Path(sys.executable).with_name("tpchgen-cli")
    options = [f"--scale-factor={scale_factor}", f"--output-dir={output_directory}"]
    subprocess.run([generator, "parquet", *options], check=True)
    queries = read_queries(SQL_DIRECTORY / "tpch" / "queries.sql")
    queries["q11"] = queries["q11"].replace("0.0001", f"{Decimal('0.0001') / scale_factor:.10f}")
    return (SQL_DIRECTORY / "tpch" / "schema.sql").read_text(), queries


if __name__ == "__main__":
    main()
