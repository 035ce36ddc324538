"""Find the functions in which rumordb is slowest relative to DuckDB.

Applies each function, operator, cast and aggregate to the sales, and checks every answer against
DuckDB's. Prints a Markdown table with the lowest speedup first. The exit status is 1 if an answer
differs or a query fails.
"""

import re
import sys
import tempfile
from pathlib import Path

import duckdb
from function_queries import list_function_queries
from local_cluster import start_loaded_cluster, wait_until_compacted
from ranking import Engines, build_argument_parser, print_report
from workload import TABLE_NAMES, generate_files


def main() -> int:
    """Run the comparison and return the exit status."""
    arguments = build_argument_parser(__doc__).parse_args()
    with tempfile.TemporaryDirectory() as directory:
        data_directory = arguments.data_directory or Path(directory)
        if not arguments.data_directory:
            generate_files(arguments.scale, data_directory)
        with (
            start_loaded_cluster(data_directory, Path(directory, "c"), arguments.nodes) as cluster,
            duckdb.connect(Path(directory, "peer.duckdb")) as peer,
        ):
            for name in TABLE_NAMES:
                peer.read_parquet(str(data_directory / f"{name}.parquet")).create(name)
            peer.execute("CHECKPOINT")
            wait_until_compacted(Path(directory))
            engines = Engines(cluster, peer, arguments.timeout_seconds)
            comparisons = [
                engines.compare_query(name, sql, arguments.runs, arguments.duckdb_runs)
                for name, sql in list_function_queries().items()
                if re.search(arguments.filter, name)
            ]
    print_report(comparisons, arguments.metric)
    return int(any(comparison.status == "WRONG" for comparison in comparisons))


if __name__ == "__main__":
    sys.exit(main())
