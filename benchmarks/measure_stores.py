"""Measure store nodes beside a local cluster.

`single` runs one store: the latency of its commits, the forwarding of a backlog, the delay of a price
change, and its memory. `fleet` runs many at a fixed rate, and reports the CPU time of the cluster.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import local_cluster
import psycopg
from local_cluster import Connection, read_nodes, run_rumordb, start_cluster

ITEM_COUNT = 30_000
PUBLICATION_SQL = (
    "CREATE PUBLICATION shop FOR TABLE sales WHERE (store_id = current_store()), items"
)
SALE_SQL = "INSERT INTO sales VALUES (%s, %s, %s, NULL, now(), 1, 0)"
TOTAL_SQL = """SELECT category, sum(quantity * price) FROM local.sales JOIN local.items USING (item_id)
    GROUP BY category"""


def main() -> None:
    """Print one line for each figure."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["single", "fleet"])
    parser.add_argument("--backlog-rows", type=int, default=140_000)
    parser.add_argument("--rows-per-transaction", type=int, default=1, help="in the backlog")
    parser.add_argument("--stores", type=int, default=30)
    parser.add_argument("--seconds", type=int, default=30)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(Path(name), 3, "--memory-mib=1024", "--threads=2") as office,
    ):
        office.execute(
            f"""INSERT INTO items SELECT n, 'category ' || n % 40, 'brand ' || n % 900, 1 + n % 50, 1
            FROM generate_series(1, {ITEM_COUNT}) AS n"""
        )
        office.execute(PUBLICATION_SQL)
        office.execute("GRANT INSERT ON sales TO PUBLIC")
        if arguments.mode == "single":
            measure_single_store(
                Path(name), office, arguments.backlog_rows, arguments.rows_per_transaction
            )
        else:
            measure_fleet(Path(name), office, arguments.stores, arguments.seconds)


@contextmanager
def start_store(cluster_directory: Path, store_id: int) -> Iterator[tuple[str, int]]:
    """Add and run a store, and yield the connection string of its tills and its process id."""
    directory = cluster_directory / f"store{store_id}"
    options = (f"--id={store_id}", "--publication=shop", f"--output-dir={directory}")
    run_rumordb("admin", "add-store", "--data-dir", cluster_directory, *options)
    dsn = json.loads((directory / "store.json").read_text())["dsn"]
    command = [str(local_cluster.node_binary), "store", f"--config={directory}/store.toml"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: has_local_copy(dsn))
            yield dsn, process.pid
        finally:
            process.kill()


def has_local_copy(dsn: str) -> bool:
    """Return whether the store at `dsn` serves SQL and has loaded its tables."""
    with suppress(psycopg.OperationalError), psycopg.connect(dsn) as till:
        return bool(fetch_value(till, "SELECT copy_updated_at FROM system.outbox"))
    return False


def measure_single_store(
    directory: Path, office: Connection, row_count: int, transaction_size: int
) -> None:
    """Print the figures of one store, which is revoked while its backlog grows."""
    with (
        start_store(directory, 1) as (dsn, process_id),
        psycopg.connect(dsn, autocommit=True) as till,
    ):
        fsync_seconds, commit_seconds = [], []
        with open(directory / "probe", "ab", buffering=0) as probe:
            for sale_id in range(1, 2001):
                probe.write(bytes(200))
                fsync_seconds.append(measure_call(os.fdatasync, probe.fileno()))
                commit_seconds.append(measure_call(till.execute, SALE_SQL, (-sale_id, 1, sale_id)))
        print_percentiles("fdatasync of an append", fsync_seconds)
        print_percentiles("commit of one sale", commit_seconds)

        delays = []
        for price in range(101, 121):
            office.execute("UPDATE items SET price = %s WHERE item_id = 1", (price,))
            query = "SELECT price FROM local.items WHERE item_id = 1"
            delays.append(measure_call(wait_for_value, till, query, price))
            time.sleep(price % 7 / 5)
        print_percentiles("delay of a price change", delays)

        office.execute("ALTER ROLE store_1 NOLOGIN")
        wait_for_value(till, "SELECT gateway IS NULL FROM system.outbox", True)
        write_backlog(dsn, row_count, transaction_size)
        for label in ["first", "second"]:
            print(f"{label} offline total: {measure_call(till.execute, TOTAL_SQL):.3f} s")
        start_time = time.perf_counter()
        office.execute("ALTER ROLE store_1 LOGIN")
        wait_for_value(till, "SELECT pending_count FROM system.outbox", 0)
        wait_for_value(office, "SELECT count(*) FROM sales WHERE sale_id >= 0", row_count)
        print(f"backlog of {row_count} rows: {time.perf_counter() - start_time:.1f} s")
        office.execute("UPDATE items SET price = 1 WHERE item_id = 1")
        wait_for_value(till, query, 1)
        assert fetch_value(till, "SELECT count(*) FROM local.sales WHERE sale_id >= 0") == row_count
        status = Path(f"/proc/{process_id}/status").read_text().splitlines()
        print(
            *(" ".join(line.split()) for line in status if line.startswith(("VmHWM", "Rss"))),
            sep=", ",
        )


def write_backlog(dsn: str, row_count: int, transaction_size: int) -> None:
    """Insert the sales 0 to `row_count` through 8 tills."""

    def run_till(first_ids: range) -> None:
        with psycopg.connect(dsn, autocommit=True) as till:
            for first_id in first_ids:
                sell_items(till, 1, range(first_id, min(first_id + transaction_size, row_count)))

    with ThreadPoolExecutor(8) as pool:
        first_ids = range(0, row_count, transaction_size)
        list(pool.map(run_till, [first_ids[index::8] for index in range(8)]))


def sell_items(till: Connection, store_id: int, sale_ids: range) -> None:
    """Insert the sales `sale_ids` in one transaction."""
    rows = (f"({n}, {store_id}, {1 + n * 7919 % ITEM_COUNT}, NULL, now(), 1, 0)" for n in sale_ids)
    till.execute(f"INSERT INTO sales VALUES {', '.join(rows)}".encode())


def measure_fleet(directory: Path, office: Connection, store_count: int, seconds: int) -> None:
    """Run `store_count` stores, first idle, and then with 40 sales a second each and 100 price changes."""
    node_ids = [node["pid"] for node in read_nodes(directory)]
    with ExitStack() as stack:
        stores = [
            stack.enter_context(start_store(directory, index)) for index in range(store_count)
        ]
        tills = [stack.enter_context(psycopg.connect(dsn, autocommit=True)) for dsn, _ in stores]
        store_ids = [process_id for _, process_id in stores]

        def run_till(index: int) -> None:
            start_time = time.perf_counter()
            for step in range(4 * seconds):
                time.sleep(max(0, start_time + step / 4 - time.perf_counter()))
                first_id = index * 10**9 + 10 * step
                sell_items(tills[index], index, range(first_id, first_id + 10))

        def run_load() -> None:
            with ThreadPoolExecutor(store_count) as pool:
                results = pool.map(run_till, range(store_count))
                for second in range(seconds):
                    keys = ", ".join(str(100 * second % ITEM_COUNT + n) for n in range(1, 101))
                    office.execute(
                        f"UPDATE items SET price = price + 1 WHERE item_id IN ({keys})".encode()
                    )
                    time.sleep(1)
                list(results)

        phases: dict[str, Callable[[], None]] = {
            "idle": lambda: time.sleep(seconds),
            "selling": run_load,
        }
        for label, run_phase in phases.items():
            before = [read_cpu_seconds(node_ids), read_cpu_seconds(store_ids)]
            duration = measure_call(run_phase)
            cluster_cores = (read_cpu_seconds(node_ids) - before[0]) / duration
            store_cores = (read_cpu_seconds(store_ids) - before[1]) / duration / store_count
            print(
                f"{label}: the cluster uses {cluster_cores:.3f} cores, and a store {store_cores:.4f}"
            )
        lag = measure_call(
            wait_for_value, office, "SELECT count(*) FROM sales", 40 * seconds * store_count
        )
        print(f"all sales are visible {lag:.1f} s after the last one")


def read_cpu_seconds(process_ids: list[int]) -> float:
    """Return the user and system time of the processes."""
    fields = [
        Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in process_ids
    ]
    return sum(int(ticks) for row in fields for ticks in row[11:13]) / os.sysconf("SC_CLK_TCK")


def fetch_value(connection: Connection, query: str) -> object:
    """Return the first value of the result of `query`."""
    return connection.execute(query.encode()).fetchall()[0][0]


def wait_until(predicate: Callable[[], bool]) -> None:
    """Poll `predicate` until it is true."""
    while not predicate():
        time.sleep(0.05)


def wait_for_value(connection: Connection, query: str, expected: object) -> None:
    """Repeat `query` until its first value is `expected`."""
    wait_until(lambda: fetch_value(connection, query) == expected)


def measure_call(function: Callable[..., object], *arguments: object) -> float:
    """Return the seconds that the call takes."""
    start_time = time.perf_counter()
    function(*arguments)
    return time.perf_counter() - start_time


def print_percentiles(label: str, durations: list[float]) -> None:
    """Print the median, the p99 and the maximum of `durations`."""
    median, p99 = (
        statistics.median(durations),
        statistics.quantiles(durations, n=100, method="inclusive")[98],
    )
    print(
        f"{label}: median {median * 1e3:.2f} ms, p99 {p99 * 1e3:.2f} ms, max {max(durations) * 1e3:.2f} ms"
    )


if __name__ == "__main__":
    main()
