"""Measure what updates cost at a store and in its cluster.

Each case builds an offline backlog of one-row sales, and then forwards it to a new local cluster. The cases
differ in the store's privileges on `sales`, and in whether each sale also decrements a stock.
"""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from local_cluster import Connection, read_nodes, start_cluster
from measure_stores import (
    ITEM_COUNT,
    SALE_SQL,
    measure_call,
    print_percentiles,
    read_cpu_seconds,
    start_store,
    wait_for_value,
)

# The privileges on `sales`, and whether a sale decrements the stock.
CASES = {
    "inserts": ("INSERT", False),
    "inserts_with_update_privilege": ("INSERT, UPDATE", False),
    "inserts_and_increments": ("INSERT", True),
}
SETUP = (
    """CREATE TABLE stock (store_id int, item_id int, quantity bigint NOT NULL,
        PRIMARY KEY (store_id, item_id))""",
    f"INSERT INTO stock SELECT 1, n, 0 FROM generate_series(1, {ITEM_COUNT}) AS n",
    """CREATE PUBLICATION shop FOR TABLE sales WHERE (store_id = current_store()),
        stock WHERE (store_id = current_store())""",
    "GRANT UPDATE ON stock TO PUBLIC",
)
DECREMENT_SQL = "UPDATE stock SET quantity = quantity - 1 WHERE store_id = 1 AND item_id = %s"
TILL_COUNT = 8


def main() -> None:
    """Print the figures of each case."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--backlog-rows", type=int, default=140_000)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    arguments = parser.parse_args()
    for case in arguments.cases:
        privileges, has_increments = CASES[case]
        print(case)
        with (
            tempfile.TemporaryDirectory() as name,
            start_cluster(Path(name), 3, "--memory-mib=1024", "--threads=2") as office,
        ):
            for statement in (*SETUP, f"GRANT {privileges} ON sales TO PUBLIC"):
                office.execute(statement.encode())
            measure_backlog(Path(name), office, arguments.backlog_rows, has_increments)


def sell_item(till: Connection, sale_id: int, has_increments: bool) -> None:
    """Commit the sale `sale_id`. A tenth of the sales are of one item."""
    item_id = 1 + sale_id * 7919 % ITEM_COUNT if sale_id % 10 else 1
    with till.transaction():
        till.execute(SALE_SQL, (sale_id, 1, item_id))
        if has_increments:
            till.execute(DECREMENT_SQL, (item_id,))


def measure_backlog(
    directory: Path, office: Connection, row_count: int, has_increments: bool
) -> None:
    """Print the figures of one store, which is revoked while it commits `row_count` sales."""
    with (
        start_store(directory, 1) as (dsn, process_id),
        psycopg.connect(dsn, autocommit=True) as till,
    ):
        office.execute("ALTER ROLE store_1 NOLOGIN")
        wait_for_value(till, "SELECT gateway IS NULL FROM system.outbox", True)
        timed_count = min(row_count, 2000)
        durations = [
            measure_call(sell_item, till, sale_id, has_increments) for sale_id in range(timed_count)
        ]
        print_percentiles("  transaction of one sale", durations)

        def run_till(index: int) -> None:
            with psycopg.connect(dsn, autocommit=True) as connection:
                for sale_id in range(timed_count + index, row_count, TILL_COUNT):
                    sell_item(connection, sale_id, has_increments)

        with ThreadPoolExecutor(TILL_COUNT) as pool:
            list(pool.map(run_till, range(TILL_COUNT)))
        node_ids = [node["pid"] for node in read_nodes(directory)]
        start_time, start_cpu_seconds = time.perf_counter(), read_cpu_seconds(node_ids)
        office.execute("ALTER ROLE store_1 LOGIN")
        wait_for_value(till, "SELECT pending_count FROM system.outbox", 0)
        wait_for_value(office, "SELECT count(*) FROM sales", row_count)
        duration, cpu_seconds = (
            time.perf_counter() - start_time,
            read_cpu_seconds(node_ids) - start_cpu_seconds,
        )
        print(
            f"  backlog of {row_count}: {duration:.1f} s, and {cpu_seconds:.1f} CPU seconds of the cluster"
        )
        for connection, table in [(office, "stock"), (till, "local.stock")]:
            wait_for_value(
                connection, f"SELECT -sum(quantity) FROM {table}", row_count * has_increments
            )
        wait_for_value(office, "SELECT count(*) FROM system.conflicts", 0)
        status = Path(f"/proc/{process_id}/status").read_text().splitlines()
        lines = (" ".join(line.split()) for line in status if line.startswith(("VmHWM", "Rss")))
        print(f"  {', '.join(lines)}")


if __name__ == "__main__":
    main()
