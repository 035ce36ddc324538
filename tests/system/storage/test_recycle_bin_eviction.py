"""Which tables leave the recycle bin when its small tables exceed their share of memory."""

import os
import time

import pytest
from support.cluster import fetch_value, wait_until

MEMORY_MIB = 256
SMALL_TABLE_BYTES = 48 << 10
COUNT_RECYCLED_TABLES = "SELECT count(*) FROM system.recycle_bin WHERE table_name = %s"


@pytest.mark.parametrize(
    ("truncation_count", "exceeds_share"),
    [
        pytest.param(
            500,
            True,
            id="above_the_share",
        ),
        pytest.param(100, False, id="control_below_the_share"),
    ],
)
def test_small_tables_do_not_evict_a_table_on_disk(start_cluster, truncation_count, exceeds_share):
    """The share is 16 MiB, and 500 small tables have 24 MiB."""
    connection = start_cluster(node_count=1, memory_mib=MEMORY_MIB).connect()
    connection.execute("CREATE TABLE sales (id int PRIMARY KEY, note text)")
    connection.execute("INSERT INTO sales SELECT i, md5(i::text) FROM generate_series(1, 100000) i")
    connection.execute("DROP TABLE sales")
    connection.execute("CREATE TABLE staging (data bytea)")
    for _ in range(truncation_count):
        connection.execute("INSERT INTO staging VALUES (%b)", [os.urandom(SMALL_TABLE_BYTES)])
        connection.execute("TRUNCATE staging")
    if exceeds_share:
        wait_until(lambda: fetch_value(connection, COUNT_RECYCLED_TABLES, ["staging"]) < 340, 60)
    else:
        time.sleep(5)  # Several rounds of purges.
    assert fetch_value(connection, COUNT_RECYCLED_TABLES, ["sales"]) == 1
