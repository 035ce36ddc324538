"""Compare random star queries on rumordb and DuckDB, over schemas with several types of keys.

Each schema is loaded into both engines, and runs the main query and its share of the random ones.
Every answer is checked against DuckDB's. Prints Markdown tables with the lowest speedup first. The
exit status is 1 if an answer differs or a query fails.
"""

import argparse
import math
import random
import re
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import duckdb
from local_cluster import load_table, start_cluster, wait_until_compacted
from ranking import Comparison, Engines, build_argument_parser, print_report
from star_queries import generate_query, list_main_queries
from star_schemas import ITEM_KEYS, generate_modification, list_tables
from workload import TABLE_NAMES, generate_files


def main() -> int:
    """Run the comparison and return the exit status."""
    arguments = parse_arguments()
    main_comparisons, random_comparisons = [], []
    with tempfile.TemporaryDirectory() as temporary_directory:
        data_directory = arguments.data_directory or Path(temporary_directory)
        if not arguments.data_directory:
            generate_files(arguments.scale, data_directory)
        for schema_name in arguments.schemas:
            with load_schema(schema_name, data_directory, arguments) as engines:
                for name, sql in list_main_queries(schema_name).items():
                    main_comparisons.append(engines.compare_query(name, sql, 3, 3))
                random_comparisons += compare_random_queries(engines, schema_name, arguments)
    for comparisons in filter(None, (random_comparisons, main_comparisons)):
        print_report(comparisons, arguments.metric)
    return int(any(entry.status == "WRONG" for entry in main_comparisons + random_comparisons))


def parse_arguments() -> argparse.Namespace:
    """Parse the command line."""
    parser = build_argument_parser(__doc__)
    parser.add_argument("--schemas", nargs="+", choices=ITEM_KEYS, default=list(ITEM_KEYS))
    parser.add_argument("--seed", type=int, default=1, help="of the random queries")
    parser.add_argument("--count", type=int, default=75, help="random queries for each schema")
    parser.add_argument(
        "--max-seconds", type=float, default=math.inf, help="for the random queries of one schema"
    )
    parser.add_argument(
        "--modify", action="store_true", help="update or delete rows before each random query"
    )
    parser.add_argument(
        "--partial-aggregates",
        choices=("off", "on", "always"),
        help="the value of rumordb.partial_aggregates, instead of off",
    )
    return parser.parse_args()


@contextmanager
def load_schema(
    schema_name: str, data_directory: Path, arguments: argparse.Namespace
) -> Iterator[Engines]:
    """Start both engines with the tables of `schema_name`."""
    with (
        tempfile.TemporaryDirectory() as directory,
        duckdb.connect(Path(directory, "peer.duckdb")) as peer,
        start_cluster(Path(directory, "cluster"), arguments.nodes) as connection,
    ):
        peer.execute("SET enable_progress_bar = false; CREATE SCHEMA source")
        for name in TABLE_NAMES:
            source = peer.read_parquet(str(data_directory / f"{name}.parquet"))
            peer.execute(f"CREATE VIEW source.{name} AS {source.sql_query()}")
            connection.execute(f"DROP TABLE {name}")
        for name, table in list_tables(schema_name).items():
            peer.execute(f"CREATE TABLE {name} AS {table.query}")
            rows, path = peer.table(name), Path(directory, f"{name}.parquet")
            pairs = zip(rows.columns, rows.types, strict=True)
            columns = "".join(f"{column} {column_type}, " for column, column_type in pairs)
            connection.execute(f"CREATE TABLE {name} ({columns}PRIMARY KEY ({table.primary_key}))")
            rows.write_parquet(str(path))
            load_table(path.parent, Path(directory, "cluster"), name)
            path.unlink()
        peer.execute("CHECKPOINT")
        wait_until_compacted(Path(directory, "cluster"))
        if arguments.partial_aggregates:
            connection.execute(f"SET rumordb.partial_aggregates = {arguments.partial_aggregates}")
        yield Engines(connection, peer, arguments.timeout_seconds)


def compare_random_queries(
    engines: Engines, schema_name: str, arguments: argparse.Namespace
) -> list[Comparison]:
    """Run the random queries of one schema. They depend only on its name and the seed."""
    generator, comparisons = random.Random(f"{schema_name} {arguments.seed}"), []
    deadline = time.monotonic() + arguments.max_seconds
    for index in range(arguments.count):
        if time.monotonic() > deadline:
            break
        modification, sql = generate_modification(generator), generate_query(generator, schema_name)
        if arguments.modify:
            engines.connection.execute(modification)
            engines.peer.execute(modification)
        if re.search(arguments.filter, name := f"{schema_name} {index}: {sql}"):
            run_counts = (arguments.runs, arguments.duckdb_runs)
            comparisons.append(engines.compare_query(name, sql, *run_counts))
            # The partial aggregates of the query must be corrected for a further modification.
            if arguments.modify and arguments.partial_aggregates:
                modification = generate_modification(random.Random(name))
                engines.connection.execute(modification)
                engines.peer.execute(modification)
                comparisons.append(engines.compare_query(f"modified {name}", sql, *run_counts))
    return comparisons


if __name__ == "__main__":
    sys.exit(main())
