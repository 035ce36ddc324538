"""Keys with more operations than a node may hold in memory."""

from concurrent.futures import ThreadPoolExecutor

from conftest import fetch_rows, fetch_value, wait_until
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
