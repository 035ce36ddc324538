"""Large results that another attempt cannot reproduce."""

import os
import time

import pytest
from conftest import fetch_rows
from test_guards import small_disk_cluster  # noqa: F401

PADDING = "repeat(md5(id::text), 8)"


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(
            f"SELECT DISTINCT ON (item_id) item_id, {PADDING} FROM sales ORDER BY item_id, day DESC",
            id="distinct_on",
        ),
        pytest.param(
            f"SELECT DISTINCT ON (item_id) item_id, {PADDING} FROM sales ORDER BY item_id, id",
            id="control",
        ),
    ],
)
def test_cursor_continues_after_a_rolling_restart(start_cluster, query):
    cluster = start_cluster(3)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, item_id int, day int)",
        *(
            f"""INSERT INTO sales SELECT n, n % 300000, n / 600000
                FROM generate_series({start}, {start + 299_999}) n"""
            for start in range(0, 1_200_000, 300_000)
        ),
    )
    connection = cluster.connect()
    connection.execute(f"BEGIN; DECLARE latest CURSOR FOR {query}")
    item_ids = [row[0] for row in fetch_rows(connection, "FETCH 10000 FROM latest")]
    cluster.restart_nodes(1)
    cluster.restart_nodes(2)
    while rows := fetch_rows(connection, "FETCH 10000 FROM latest"):
        item_ids += [row[0] for row in rows]
    assert sorted(item_ids) == list(range(300_000))


def open_idle_cursors(cluster, limit, cursor_count):
    """Open cursors that have fetched 10 rows of a result of about 400 MB."""
    cluster.run_statements(
        "CREATE TABLE numbers (n int PRIMARY KEY)",
        *(
            f"INSERT INTO numbers SELECT generate_series({start}, {start + 199_999})"
            for start in range(0, 3_000_000, 200_000)
        ),
    )
    columns = ", ".join(f"md5((n * 4 + {offset})::text)" for offset in range(4))
    for _ in range(cursor_count):
        reader = cluster.connect()
        reader.execute(f"BEGIN; DECLARE page CURSOR FOR SELECT {columns} FROM numbers {limit}")
        reader.execute("FETCH 10 FROM page")
    time.sleep(32)


LIMITS = [pytest.param("LIMIT 3000000", id="limit"), pytest.param("", id="control")]


@pytest.mark.load_sensitive
@pytest.mark.parametrize("limit", LIMITS)
def test_idle_cursor_does_not_fail_writes(small_disk_cluster, limit):  # noqa: F811
    """170 MB of rows fit on the disk of 300 MiB."""
    open_idle_cursors(small_disk_cluster, limit, 1)
    writer = small_disk_cluster.connect()
    for table_index in range(17):
        writer.execute(f"CREATE TABLE receipts_{table_index} (id int PRIMARY KEY, image bytea)")
        for key in range(20):
            writer.execute(
                f"INSERT INTO receipts_{table_index} VALUES (%s, %b)", [key, os.urandom(500_000)]
            )
        time.sleep(0.5)
