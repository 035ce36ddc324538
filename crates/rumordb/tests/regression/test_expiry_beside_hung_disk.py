"""One hung disk does not stop the expiry of rows."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import fetch_value, wait_until
from test_slow_devices import connect_with_token, freeze_disk, mount_disk, pytestmark  # noqa: F401


@pytest.mark.parametrize("hung_index", [0, 3])
def test_rows_expire_while_a_commit_waits_for_a_hung_disk(
    start_cluster,
    mount_disk,  # noqa: F811
    hung_index,
):
    cluster = start_cluster(node_count=6, memory_mib=256)
    directory = mount_disk(cluster, hung_index)
    writer, hung_writer = connect_with_token(cluster, 1), connect_with_token(cluster, hung_index)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)",
        "CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz NOT NULL DEFAULT now()) "
        "WITH (retention_column = created_at, retention_period = '3 s')",
    )
    hung_writer.execute("INSERT INTO sales VALUES (0)")
    hung_writer.execute("CALL rumordb.wait_until_visible()")
    with ThreadPoolExecutor() as executor, freeze_disk(directory):
        executor.submit(hung_writer.execute, "INSERT INTO sales VALUES (1)")
        writer.execute("INSERT INTO events VALUES (1)")
        wait_until(lambda: fetch_value(writer, "SELECT count(*) FROM events") == 0, 55)
