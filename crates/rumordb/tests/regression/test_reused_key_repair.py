"""Opens data directories in which commit 629d09a has reused the key of an expired row.

With RUMORDB_WRITE_FIXTURE=1 and the binary of that commit, each case writes its archive instead.
"""

import os
import shutil
import tarfile
import time
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest
from conftest import fetch_rows, wait_until

UPSERT = (
    "INSERT INTO carts VALUES (%s, %s, 1)"
    " ON CONFLICT (id) DO UPDATE SET item_count = carts.item_count + 1"
)
INCREMENT = "UPDATE carts SET item_count = item_count + 1"
LIVE_TIME = "9000-01-01"


def write_reused_keys(cluster, is_crashed):
    """Reuse the keys 0 (one upsert), 1 (two) and 2 (two and a DELETE). The keys 3 to 99 get two upserts."""
    connection = cluster.connect()
    connection.execute(
        "CREATE TABLE carts (id int PRIMARY KEY, created_at timestamptz NOT NULL, item_count int)"
    )
    for row_id in [0, 1, 2] * 200 + [*range(3, 100)] * 2:
        connection.execute(UPSERT, (row_id, "2000-01-01" if row_id < 3 else LIVE_TIME))
    connection.execute(
        "ALTER TABLE carts SET (retention_column = created_at, retention_period = '1 year')"
    )
    wait_until(lambda: not fetch_rows(connection, "SELECT id FROM carts WHERE id = 0"))
    cluster.run_statements(
        f"INSERT INTO carts SELECT id, '{LIVE_TIME}', 0 FROM generate_series(-20, -1) id",
        "DELETE FROM carts WHERE id < 0",
        "VACUUM",
    )
    time.sleep(2)
    for row_id in [0, 1, 1, 2, 2]:
        connection.execute(UPSERT, (row_id, LIVE_TIME))
        connection.execute("CALL rumordb.wait_until_visible()")
    cluster.run_statements("DELETE FROM carts WHERE id = 2")
    assert fetch_rows(connection, "SELECT id FROM carts WHERE id < 3 ORDER BY id") == [
        (0,),
        (1,),
        (1,),
        (2,),
    ]
    time.sleep(35)  # A checkpoint stores the wrong flags.
    if is_crashed:
        cluster.run_statements(UPSERT % (0, f"'{LIVE_TIME}'"))
        with suppress(psycopg.OperationalError):
            connection.execute(
                f"{INCREMENT} WHERE id IN ({', '.join(map(str, [0, *range(3, 100)]))})"
            )
        wait_until(lambda: not cluster.get_process_ids(), description="the node has crashed")


@pytest.mark.parametrize("state", ["wrong-rows", "crashed"])
def test_start_repairs_a_directory_with_reused_keys(start_cluster, state):
    archive_path = Path(__file__).with_name(f"629d09a-reused-keys-{state}.tar.gz")
    cluster = start_cluster(node_count=1)
    cluster.kill_nodes()
    # The cluster id derives from the secret, so a constant one lets any cluster open the archive.
    (cluster.directory / "config/n0/cluster.secret").write_text("0" * 64)
    shutil.rmtree(cluster.directory / "n0")
    if "RUMORDB_WRITE_FIXTURE" in os.environ:
        cluster.start_nodes()
        write_reused_keys(cluster, state == "crashed")
        cluster.kill_nodes()
        with tarfile.open(archive_path, "w:gz") as archive:
            archive.add(cluster.directory / "n0", "n0")
        pytest.skip(f"wrote {archive_path}")
    shutil.unpack_archive(archive_path, cluster.directory)
    cluster.start_nodes()

    connection = cluster.connect()
    first_count, other_count = (3, 3) if state == "crashed" else (1, 2)
    expected = [(0, first_count), (1, 2), *((row_id, other_count) for row_id in range(3, 100))]
    query = "SELECT id, item_count FROM carts"
    wait_until(lambda: fetch_rows(connection, f"{query} WHERE id = 99") == expected[-1:])
    for _ in range(2):
        assert fetch_rows(connection, f"{query} ORDER BY id") == expected
        lookups = [
            fetch_rows(connection, f"{query} WHERE id = %s", (row_id,)) for row_id in range(100)
        ]
        assert [row for rows in lookups for row in rows] == expected
        assert connection.execute(INCREMENT).rowcount == len(expected)
        expected = [(row_id, count + 1) for row_id, count in expected]
    assert fetch_rows(connection, "SELECT kind FROM system.conflicts") == []
