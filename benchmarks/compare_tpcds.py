"""Time the TPC-DS queries on rumordb and DuckDB on the same cores, and compare every answer.

The tables and the queries come from DuckDB's extension `tpcds`. It is packaged only for an older
DuckDB than the peer, so export_tpcds.py runs in an environment of its own.
"""

import subprocess
from decimal import Decimal
from functools import partial
from pathlib import Path

from comparison import build_argument_parser, run_comparison

# DuckDB divides decimals in floating point, which changes ties in a rank and rounds 1.775 to 1.77.
INEXACT_QUERIES = ("q49", "q78")


def main() -> None:
    """Run the comparison."""
    parser = build_argument_parser(__doc__)
    parser.add_argument(
        "--generator-python",
        type=Path,
        required=True,
        help="the interpreter of an environment with requirements-tpcds.txt",
    )
    arguments = parser.parse_args()
    generate = partial(generate_tables, arguments.generator_python, arguments.scale_factor)
    run_comparison(generate, None, arguments, INEXACT_QUERIES)


def generate_tables(interpreter: Path, scale_factor: Decimal, output_directory: Path) -> str:
    """Write the tables and the queries to `output_directory`, and return the DDL."""
    script = Path(__file__).with_name("export_tpcds.py")
    subprocess.run([interpreter, script, str(scale_factor), output_directory], check=True)
    return (output_directory / "schema.sql").read_text()


if __name__ == "__main__":
    main()
