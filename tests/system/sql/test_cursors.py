"""Cursors and portals, also while nodes fail."""

import asyncio
import os
import time
from collections import Counter

import asyncpg
import pytest
from support.cluster import fetch_rows
from support.connections import run_with_asyncpg
from support.datasets import CREATE_ORDERS

PADDING = "repeat(md5(id::text), 8)"
LIMITS = [pytest.param("LIMIT 3000000", id="limit"), pytest.param("", id="control")]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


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


def run_in_asyncpg_transaction(cluster, run_statements):
    async def run_transaction():
        connection = await asyncpg.connect(cluster.nodes[0]["dsn"])
        try:
            async with connection.transaction():
                return await run_statements(connection)
        finally:
            await connection.close()

    return asyncio.run(run_transaction())


@pytest.mark.parametrize("first_fetch_count", [pytest.param(1, id="control"), 0])
def test_portal_does_not_see_writes_after_its_bind(cluster, first_fetch_count):
    """An asyncpg cursor returns the rows from the time of its opening, also if its first fetch follows a DELETE."""
    cluster.run_statements(CREATE_ORDERS, "CREATE TABLE archive (id int PRIMARY KEY, price int)")

    async def archive_orders(connection):
        async with connection.transaction():
            cursor = await connection.cursor("SELECT * FROM orders")
            rows = await cursor.fetch(first_fetch_count) if first_fetch_count else []
            await connection.execute("DELETE FROM orders")
            await connection.copy_records_to_table(
                "archive", records=rows + await cursor.fetch(100)
            )
        return await connection.fetchval("SELECT count(*) FROM archive")

    assert run_with_asyncpg(cluster, archive_orders) == 3


@pytest.mark.parametrize(
    "skip_method", [pytest.param("fetch", id="control"), "move", "fetch_in_savepoint"]
)
def test_portal_continues_after_its_first_row(cluster, skip_method):
    """MOVE works on a portal, and ROLLBACK TO keeps a portal that was bound before the savepoint."""
    cluster.run_statements(CREATE_ORDERS)

    async def fetch_remaining_ids(connection):
        async with connection.transaction():
            cursor = await connection.cursor("SELECT id FROM orders ORDER BY id")
            await connection.execute("SAVEPOINT first_row")
            await (cursor.forward(1) if skip_method == "move" else cursor.fetch(1))
            if skip_method == "fetch_in_savepoint":
                await connection.execute("ROLLBACK TO first_row")
            return [row["id"] for row in await cursor.fetch(100)]

    assert run_with_asyncpg(cluster, fetch_remaining_ids) == [2, 3]


@pytest.mark.xfail_cases("distinct_on", reason="a known issue")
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


@pytest.mark.load_sensitive
@pytest.mark.parametrize("limit", LIMITS)
def test_idle_cursor_does_not_fail_writes(small_disk_cluster, limit):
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


def test_portal_applies_set_config_only_at_its_execute(start_cluster):
    async def read_zones(connection):
        cursor = await connection.cursor("SELECT set_config('TimeZone', 'Asia/Tokyo', false)")
        zone_before = await connection.fetchval("SHOW TimeZone")
        await cursor.fetch(1)
        return zone_before, await connection.fetchval("SHOW TimeZone")

    assert run_in_asyncpg_transaction(start_cluster(1), read_zones) == ("UTC", "Asia/Tokyo")


def test_fetch_from_a_portal_is_refused_by_name(start_cluster):
    async def fetch_from_portal(connection):
        cursor = await connection.cursor("SELECT 1")
        await connection.execute(f'FETCH 1 FROM "{cursor._portal_name}"')

    with pytest.raises(asyncpg.FeatureNotSupportedError, match="FETCH from a portal"):
        run_in_asyncpg_transaction(start_cluster(1), fetch_from_portal)


@pytest.mark.xfail_cases("volatile", reason="a known issue")
@pytest.mark.parametrize("weight", ["0", pytest.param("random()", id="volatile")])
def test_cursor_continues_after_node_loss_beyond_the_memory_of_its_sent_rows(start_cluster, weight):
    """The hashes of 1.1 million sent rows exceed an eighth of the query memory. Each row exists twice."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)",
        *(
            f"INSERT INTO sales SELECT generate_series({start}, {start + 249_999})"
            for start in range(0, 2_000_000, 250_000)
        ),
    )
    connection = cluster.connect()
    connection.execute(
        f"BEGIN; DECLARE export CURSOR FOR SELECT id / 2, md5((id / 2)::text), {weight} FROM sales"
    )
    counts = Counter()

    def fetch_next_rows():
        ids = [row[0] for row in fetch_rows(connection, "FETCH 100000 FROM export")]
        counts.update(ids)
        return ids

    for _ in range(12):
        fetch_next_rows()
    cluster.restart_nodes(1)
    cluster.restart_nodes(2)
    while fetch_next_rows():
        pass
    assert (len(counts), set(counts.values())) == (1_000_000, {2})


@pytest.mark.xfail_cases("float_sum", "over_1_gib", "string_agg", reason="a known issue")
@pytest.mark.parametrize(
    "columns",
    [
        pytest.param("repeat(md5(item_id::text), 4), sum(weight)", id="float_sum"),
        pytest.param("string_agg(md5(id::text), '')", id="string_agg"),
        pytest.param("repeat(md5(item_id::text), 150), min(random())", id="over_1_gib"),
    ],
)
def test_nondeterministic_groups_continue_after_node_loss(start_cluster, columns):
    cluster = start_cluster(3)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, item_id int, weight float8)",
        *(
            f"""INSERT INTO sales SELECT n, n % 300000, 1.0 / (n + 1)
                FROM generate_series({start}, {start + 299_999}) n"""
            for start in range(0, 1_200_000, 300_000)
        ),
    )
    connection = cluster.connect()
    connection.execute(
        f"BEGIN; DECLARE totals CURSOR FOR SELECT item_id, {columns} FROM sales GROUP BY 1"
    )
    item_ids = [row[0] for row in fetch_rows(connection, "FETCH 10000 FROM totals")]
    cluster.restart_nodes(1)
    cluster.restart_nodes(2)
    while rows := fetch_rows(connection, "FETCH 10000 FROM totals"):
        item_ids += [row[0] for row in rows]
    assert sorted(item_ids) == list(range(300_000))
