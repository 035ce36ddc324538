"""Measure store nodes beside a local cluster.

`single` runs one store: the latency of its commits, the forwarding of a backlog, the delay of a price
change, and its memory. `fleet` runs the main query while 1,400 stores write, either directly or
through store nodes. Most of those are simulated by rumordb-bench, and 5% of these are offline.
"""

import argparse
import json
import os
import secrets
import shutil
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
from local_cluster import (
    Connection,
    load_table,
    read_nodes,
    run_driver,
    run_rumordb,
    start_cluster,
    wait_until_compacted,
)
from psycopg.conninfo import conninfo_to_dict
from workload import TABLE_NAMES, generate_files

ITEM_COUNT = 30_000
STORE_COUNT = 1400
WRITERS = ["direct", "stores"]
PUBLICATION_SQL = (
    "CREATE PUBLICATION shop FOR TABLE sales WHERE (store_id = current_store()), items"
)
SALE_SQL = "INSERT INTO sales VALUES (%s, %s, %s, NULL, now(), 1, 0)"
TOTAL_SQL = """SELECT category, sum(quantity * price) FROM local.sales JOIN local.items USING (item_id)
    GROUP BY category"""


def main() -> None:
    """Print one line for each figure."""
    parser = argparse.ArgumentParser(description=__doc__)
    modes = parser.add_subparsers(dest="mode", required=True)
    single = modes.add_parser("single")
    single.add_argument("--backlog-rows", type=int, default=140_000)
    single.add_argument("--rows-per-transaction", type=int, default=1, help="in the backlog")
    fleet = modes.add_parser("fleet")
    fleet.add_argument(
        "--processes", type=int, default=50, help="the stores that are not simulated"
    )
    fleet.add_argument("--nodes", type=int, default=6)
    fleet.add_argument("--threads", type=int, default=4, help="of each node")
    fleet.add_argument("--memory-mib", type=int, default=4096, help="of each node")
    fleet.add_argument("--scale", type=float, default=0.002)
    fleet.add_argument("--rows-per-second", type=int, default=60_000)
    fleet.add_argument("--seconds", type=int, default=60)
    fleet.add_argument("--warm-up-rounds", type=int, default=2, help="0 lets all stores catch up")
    fleet.add_argument("--repeats", type=int, default=3)
    fleet.add_argument("--writers", nargs="+", choices=WRITERS, default=WRITERS)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        if arguments.mode == "fleet":
            measure_fleet(Path(name), arguments)
            return
        with start_cluster(Path(name), 3, "--memory-mib=1024", "--threads=2") as office:
            office.execute(
                f"""INSERT INTO items SELECT n, 'category ' || n % 40, 'brand ' || n % 900, 1 + n % 50, 1
                FROM generate_series(1, {ITEM_COUNT}) AS n"""
            )
            office.execute(PUBLICATION_SQL)
            office.execute("GRANT INSERT ON sales TO PUBLIC")
            measure_single_store(
                Path(name), office, arguments.backlog_rows, arguments.rows_per_transaction
            )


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


def measure_fleet(directory: Path, arguments: argparse.Namespace) -> None:
    """Run the main query beside direct writes and beside stores in turn, each time on a new cluster."""
    generate_files(arguments.scale, directory / "data")
    options = (f"--memory-mib={arguments.memory_mib}", f"--threads={arguments.threads}")
    for run_index, writer in enumerate(arguments.writers * arguments.repeats):
        cluster_directory = directory / f"cluster{run_index}"
        with start_cluster(cluster_directory, arguments.nodes, *options) as office:
            for table in TABLE_NAMES:
                load_table(directory / "data", cluster_directory, table)
            wait_until_compacted(cluster_directory)
            print(f"{writer}:", flush=True)
            if writer == "stores":
                run_store_fleet(cluster_directory, office, arguments)
            else:
                print_driver_report(cluster_directory, arguments)
        shutil.rmtree(cluster_directory)


def run_store_fleet(directory: Path, office: Connection, arguments: argparse.Namespace) -> None:
    """Add all stores, of which `arguments.processes` are real, and run the driver through them."""
    office.execute(PUBLICATION_SQL)
    office.execute("GRANT INSERT ON sales TO PUBLIC")
    process_ids = range(1, STORE_COUNT + 1)[:: STORE_COUNT // arguments.processes]
    process_ids = process_ids[: arguments.processes]
    gateways = [
        "{host}:{port}".format_map(conninfo_to_dict(node["dsn"])) for node in read_nodes(directory)
    ]
    password = secrets.token_hex()
    entries: list[dict[str, object]] = []
    with office.transaction():
        for store_id in set(range(1, STORE_COUNT + 1)).difference(process_ids):
            role_sql = f"CREATE ROLE store_{store_id} LOGIN PASSWORD '{password}'"
            office.execute(f"{role_sql}; CALL rumordb.add_store({store_id}, 'shop')".encode())
            gateway = gateways[store_id % len(gateways)]
            entries.append({"store_id": store_id, "gateway": gateway, "password": password})
    with ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        stores = [stack.enter_context(start_store(directory, index)) for index in process_ids]
        entries += [
            {"store_id": store_id, "dsn": dsn}
            for store_id, (dsn, _) in zip(process_ids, stores, strict=True)
        ]
        (directory / "stores.json").write_text(json.dumps(entries))
        tills = [stack.enter_context(psycopg.connect(dsn, autocommit=True)) for dsn, _ in stores]
        driver = pool.submit(
            print_driver_report, directory, arguments, f"--store-nodes={directory}/stores.json"
        )
        has_started = "SELECT max(applied_sequence) > 0 FROM rumordb_stores.receipts"
        wait_until(lambda: driver.done() or bool(fetch_value(office, has_started)), 1)
        cpu_seconds = -read_cpu_seconds([process_id for _, process_id in stores])
        start_time, delays = time.perf_counter(), list[float]()
        while not driver.done() and time.perf_counter() < start_time + arguments.seconds - 5:
            delays.append(measure_item_change(office, tills, len(delays)))
            time.sleep(len(delays) % 7 / 5)
        cpu_seconds += read_cpu_seconds([process_id for _, process_id in stores])
        core_count = cpu_seconds / (time.perf_counter() - start_time) / len(stores)
        driver.result()
        print(f"  a store process uses {core_count:.4f} cores")
        print_percentiles(f"  an item's change, until all {len(stores)} processes show it", delays)


def measure_item_change(office: Connection, tills: list[Connection], unit_cost: int) -> float:
    """Return the seconds until all `tills` read `unit_cost`. The main query does not read that column."""
    item_id, start_time = fetch_value(office, "SELECT min(item_id) FROM items"), time.perf_counter()
    office.execute("UPDATE items SET unit_cost = %s WHERE item_id = %s", (unit_cost, item_id))
    for till in tills:
        wait_for_value(
            till, f"SELECT unit_cost FROM local.items WHERE item_id = {item_id}", unit_cost
        )
    return time.perf_counter() - start_time


def print_driver_report(directory: Path, arguments: argparse.Namespace, *options: str) -> None:
    """Run the writes and the main query, check each answer, and print the figures."""
    *lines, report = run_driver(
        directory / "cluster.json",
        "drive",
        f"--scale={arguments.scale}",
        f"--seconds={arguments.seconds}",
        f"--rows-per-second={arguments.rows_per_second}",
        f"--warm-up-rounds={arguments.warm_up_rounds}",
        "--queries-per-second=4",
        "--price-updates-per-second=100",
        "--probes-per-second=0",
        *options,
    )
    first, *_, last = (line for line in lines if "cpu_seconds" in line)
    core_count = (last["cpu_seconds"] - first["cpu_seconds"]) / arguments.seconds
    print(f"  the cluster uses {core_count:.2f} cores and {last['resident_mebibytes']} MiB")
    [usage] = report["query_usage"].values()
    print(f"  the median query uses {usage['cpu_seconds']} CPU seconds")
    names = ("achieved_rows_per_second", "all_query_milliseconds", "answers")
    figures = [line for line in lines if "cpu_seconds" not in line]
    for figure in [*figures, {name: report[name] for name in names}]:
        print(*(f"  {name}: {value}" for name, value in figure.items()), sep="\n", flush=True)


def read_cpu_seconds(process_ids: list[int]) -> float:
    """Return the user and system time of the processes."""
    fields = [
        Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in process_ids
    ]
    return sum(int(ticks) for row in fields for ticks in row[11:13]) / os.sysconf("SC_CLK_TCK")


def fetch_value(connection: Connection, query: str) -> object:
    """Return the first value of the result of `query`."""
    return connection.execute(query.encode()).fetchall()[0][0]


def wait_until(predicate: Callable[[], bool], interval_seconds: float = 0.05) -> None:
    """Poll `predicate` until it is true."""
    while not predicate():
        time.sleep(interval_seconds)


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
