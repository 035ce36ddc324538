"""Keys with many versions stay within the memory limit."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from psycopg.conninfo import make_conninfo
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from support.connections import capture_error, connect_session
from support.node_states import wait_for_equal_digests
from support.resources import assert_memory_is_within_limit

UPSERT = (
    "INSERT INTO counters VALUES (1, '{time}', 1)"
    " ON CONFLICT (id) DO UPDATE SET total = counters.total + 1;"
)


# Committed writes that keep nodes above their memory limit


def start_cluster_with_long_history(
    start_cluster, has_retention, statement, write_count, value_size
):
    """Return a cluster in which `statement` has written the row with id 1 of `devices` `write_count` times."""
    cluster = start_cluster(memory_mib=256)
    options = (
        "WITH (retention_column = seen_at, retention_period = '90 days')" if has_retention else ""
    )
    cluster.run_statements(
        f"CREATE TABLE devices (id int PRIMARY KEY, status text, seen_at timestamptz NOT NULL) {options}",
        "INSERT INTO devices VALUES (0, '', now() - INTERVAL '200 days'), (1, '', now())",
    )
    connection = cluster.connect()
    if has_retention:
        wait_until(
            lambda: fetch_value(connection, "SELECT count(*) FROM system.expiries"),
            description="row 0 has expired",
        )
    for index in range(write_count):
        connection.execute(statement, ["x" * value_size + str(index)])
    connection.execute("CALL rumordb.wait_until_visible()")
    return cluster


def write_on_both_sides_of_partition(cluster, isolated_statement):
    cluster.partition_nodes(2)
    cluster.connect(2).execute(isolated_statement)
    cluster.connect(0).execute("UPDATE devices SET status = 'majority' WHERE id = 1")
    cluster.heal_partition()
    time.sleep(8)


@pytest.mark.parametrize(
    "has_retention", [pytest.param(False, id="control"), pytest.param(True, id="retention")]
)
def test_concurrent_delete_of_key_with_long_history_stays_within_memory_limit(
    start_cluster, has_retention
):
    """The memory of a write does not grow with a key's history, also in a table with retention."""
    cluster = start_cluster_with_long_history(
        start_cluster, has_retention, "INSERT INTO devices VALUES (1, %s, now())", 300, 2_000_000
    )
    write_on_both_sides_of_partition(cluster, "DELETE FROM devices WHERE id = 1")
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize(
    "has_retention", [pytest.param(False, id="control"), pytest.param(True, id="retention")]
)
def test_restart_after_concurrent_update_of_key_with_long_history_stays_within_memory_limit(
    start_cluster, has_retention
):
    """The memory of a restart does not grow with a key's history, also in a table with retention."""
    statement = "UPDATE devices SET status = %s, seen_at = now() WHERE id = 1"
    cluster = start_cluster_with_long_history(
        start_cluster, has_retention, statement, 3000, 200_000
    )
    write_on_both_sides_of_partition(cluster, "UPDATE devices SET status = 'isolated' WHERE id = 1")
    cluster.kill_nodes()
    cluster.guard_killed_indexes.clear()
    cluster.reset_peak_memory()
    cluster.start_nodes(check=False)
    time.sleep(8)
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize("value_size", [pytest.param(1000, id="control"), 2_000_000])
def test_reading_conflicts_of_one_key_stays_within_memory_limit(start_cluster, value_size):
    """System.conflicts streams within the memory limit."""
    cluster = start_cluster(memory_mib=256)
    inserts = [
        f"INSERT INTO documents VALUES (1, repeat('x', {value_size}) || '{index}')"
        for index in range(200)
    ]
    cluster.run_statements("CREATE TABLE documents (id int PRIMARY KEY, body text)", *inserts)
    assert_memory_is_within_limit(cluster)
    connection = cluster.connect()
    error = capture_error(connection, "SELECT count(*) FROM system.conflicts")
    assert_memory_is_within_limit(cluster)
    assert error is None


def test_reused_key_with_a_long_history_stays_within_the_memory_limit(start_cluster):
    cluster, connection_count, write_count = start_cluster(node_count=1, memory_mib=256), 400, 5
    connection = connect_session(cluster)
    connection.execute(
        "CREATE TABLE counters (id int PRIMARY KEY, created_at timestamptz NOT NULL, total bigint)"
    )
    for _ in range(100):
        connection.execute(UPSERT.format(time="2000-01-01") * 1000)
    connection.execute(
        "ALTER TABLE counters SET (retention_column = created_at, retention_period = '1 day')"
    )
    wait_until(lambda: not fetch_rows(connection, "SELECT id FROM counters"), 60)
    workers = [connect_session(cluster) for _ in range(connection_count)]
    cluster.reset_peak_memory()

    def run_upserts(worker):
        for _ in range(write_count):
            worker.execute(UPSERT.format(time="9000-01-01"))
        worker.execute("CALL rumordb.wait_until_visible()")

    with ThreadPoolExecutor(connection_count) as executor:
        list(executor.map(run_upserts, workers))
    assert cluster.peak_memory_mib <= cluster.memory_mib
    assert fetch_value(connection, "SELECT total FROM counters") == connection_count * write_count


def test_lookups_of_a_float_counter_stay_within_the_memory_limit_after_a_heal(
    start_cluster, tmp_path
):
    """Each side of a partition makes 400,000 increments, which do not commute."""
    cluster, script_path = start_cluster(), tmp_path / "script.sql"
    cluster.create_roles("store0", "store1")
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity float8)",
        "INSERT INTO stock VALUES (1, 0)",
    )

    def run_pgbench(script, *options):
        """Run `script` at n0 and n1, and return the exit statuses."""
        script_path.write_text(script)
        command = ["pgbench", "-n", "-M", "prepared", "-c", "8", "-f", script_path, *options]
        dsns = [
            make_conninfo(node["dsn"], user=f"store{index}", password=ROLE_PASSWORD)
            for index, node in enumerate(cluster.nodes[:2])
        ]
        return [process.wait() for process in [subprocess.Popen([*command, dsn]) for dsn in dsns]]

    cluster.partition_nodes(0)
    updates = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1;\n" * 20
    assert run_pgbench(f"\\startpipeline\n{updates}\\endpipeline\n", "-t", "2500") == [0, 0]
    cluster.heal_partition()
    run_pgbench("SELECT quantity FROM stock WHERE id = 1;", "-T", "20", "-R", "100")
    assert cluster.peak_memory_mib <= cluster.memory_mib
    reader = cluster.connect(2)
    wait_for_equal_digests(reader)
    wait_until(lambda: fetch_value(reader, "SELECT quantity FROM stock") == -800_000, 60)


@pytest.mark.parametrize("has_expiry", [True, False], ids=["unrelated_expiry", "control_no_expiry"])
def test_updates_of_a_hot_row_stay_within_the_memory_limit_after_an_expiry(
    start_cluster, has_expiry
):
    """Reads and writes of a row with 150,000 updates stay within the memory limit when another row expires."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection = connect_session(cluster)
    connection.execute(
        "CREATE TABLE counters (id int PRIMARY KEY, created_at timestamptz NOT NULL, total bigint)"
        " WITH (retention_column = created_at, retention_period = '30 days')"
    )
    connection.execute("INSERT INTO counters VALUES (1, now(), 0)")
    increment = "UPDATE counters SET total = total + 1 WHERE id = 1;"
    for _ in range(150):
        connection.execute(increment * 1000)
    connection.execute("CALL rumordb.wait_until_visible()")
    if has_expiry:
        connection.execute("INSERT INTO counters VALUES (2, now() - interval '40 days', 0)")
        wait_until(
            lambda: fetch_rows(connection, "SELECT bound FROM system.expiries"),
            description="row 2 has expired",
        )
    connection.execute(increment)
    connection.execute("CALL rumordb.wait_until_visible()")
    cluster.reset_peak_memory()

    def run_increments(worker):
        with suppress(psycopg.Error):
            for _ in range(5):
                worker.execute(increment)

    with ThreadPoolExecutor(32) as executor:
        list(executor.map(run_increments, [connect_session(cluster) for _ in range(32)]))
    assert cluster.peak_memory_mib <= cluster.memory_mib
