"""Keys with more operations than a node may hold in memory."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from conftest import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from psycopg.conninfo import make_conninfo
from test_retention_model import wait_for_equal_digests
from test_storage import connect_session

UPSERT = (
    "INSERT INTO counters VALUES (1, '{time}', 1)"
    " ON CONFLICT (id) DO UPDATE SET total = counters.total + 1;"
)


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
