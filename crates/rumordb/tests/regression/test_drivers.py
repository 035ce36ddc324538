"""Portals, parameter types, catalog queries and pg_dump."""

import asyncio
import datetime
import select
import shutil
import socket
import subprocess
from decimal import Decimal

import asyncpg
import psycopg
import pytest
from conftest import fetch_rows, fetch_value

requires_pg_dump = pytest.mark.skipif(not shutil.which("pg_dump"), reason="pg_dump is not in PATH")
CREATE_ORDERS = "CREATE TABLE orders (id int PRIMARY KEY, price int); INSERT INTO orders VALUES (1, 1999), (2, 2999), (3, 3999)"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def run_with_asyncpg(cluster, run_requests):
    """Return the result of the coroutine function `run_requests` for a new asyncpg connection."""

    async def run_session():
        connection = await asyncpg.connect(cluster.nodes[0]["dsn"])
        try:
            return await run_requests(connection)
        finally:
            await connection.close()

    return asyncio.run(run_session())


def run_pg_dump(cluster, query_marker=None, migration=None):
    """Return pg_dump's output. A proxy commits `migration` before it forwards the first query with `query_marker`."""
    dsn = cluster.nodes[0]["dsn"]
    options = psycopg.conninfo.conninfo_to_dict(dsn)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection((options["host"], options["port"])) as server,
    ):
        listener.settimeout(30)
        proxy_dsn = psycopg.conninfo.make_conninfo(
            dsn, host="127.0.0.1", port=listener.getsockname()[1], sslmode="disable"
        )
        process = subprocess.Popen(
            ["pg_dump", proxy_dsn], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        with listener.accept()[0] as client:
            while data := (source := select.select([client, server], [], [], 60)[0][0]).recv(
                1 << 16
            ):
                if source is client and migration and query_marker in data:
                    cluster.run_statements(migration)
                    migration = None
                (server if source is client else client).sendall(data)
    output, error_output = process.communicate(timeout=30)
    assert migration is None, f"pg_dump sent no query with {query_marker}"
    assert process.returncode == 0, error_output
    return output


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


@pytest.mark.parametrize("is_exact_column_first", [pytest.param(True, id="control"), False])
@pytest.mark.parametrize(
    "exact_type, derived_type, value",
    [
        ("timestamp", "date", datetime.datetime(2026, 1, 1, 15, 30)),
        ("numeric", "int", Decimal("2.75")),
    ],
)
def test_repeated_parameter_has_the_type_of_its_first_use(
    cluster, exact_type, derived_type, value, is_exact_column_first
):
    """The order of a table's columns does not decide the type of a parameter that an INSERT uses twice."""
    columns = [f"exact {exact_type}", f"derived {derived_type}"]
    cluster.run_statements(
        f"CREATE TABLE sales ({', '.join(columns if is_exact_column_first else reversed(columns))})"
    )

    async def store_value(connection):
        await connection.execute(
            f"INSERT INTO sales (exact, derived) VALUES ($1::{exact_type}, $1::{derived_type})",
            value,
        )
        return await connection.fetchval("SELECT exact FROM sales")

    assert run_with_asyncpg(cluster, store_value) == value


@pytest.mark.parametrize("day_parameter", [pytest.param("%(copy)s", id="control"), "%(cutoff)s"])
def test_cast_in_set_does_not_truncate_the_parameter_in_where(cluster, day_parameter):
    """The WHERE clause of an UPDATE decides the type of a parameter before its SET clause does."""
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, sold_at timestamp, closed_on date)",
        "INSERT INTO sales VALUES (1, '2026-01-01 10:00')",
    )
    statement = f"UPDATE sales SET closed_on = {day_parameter}::date WHERE sold_at <= %(cutoff)s"
    assert (
        cluster.connect()
        .execute(statement, {"cutoff": "2026-01-01 18:00", "copy": "2026-01-01 18:00"})
        .rowcount
        == 1
    )


@requires_pg_dump
@pytest.mark.parametrize("query_marker", [pytest.param(b"BEGIN", id="control"), b"a.attisdropped"])
def test_pg_dump_has_definitions_and_rows_of_one_cut(cluster, query_marker):
    """A dump during a migration from cents to euros has the old type and values, or the new type and values."""
    cluster.run_statements(CREATE_ORDERS)
    output = run_pg_dump(
        cluster,
        query_marker,
        """
        ALTER TABLE orders ADD COLUMN euros numeric(10,2); UPDATE orders SET euros = price / 100.0;
        ALTER TABLE orders DROP COLUMN price; ALTER TABLE orders RENAME COLUMN euros TO price""",
    )
    assert ("1\t19.99\n" if "price numeric" in output else "1\t1999\n") in output


@requires_pg_dump
@pytest.mark.parametrize("query_marker", [pytest.param(b"BEGIN", id="control"), b"LOCK TABLE"])
def test_pg_dump_has_rows_that_move_to_a_new_table(cluster, query_marker):
    """A row that one transaction moves to a new table during a dump is in one of the two dumped tables."""
    cluster.run_statements(CREATE_ORDERS)
    output = run_pg_dump(
        cluster, query_marker, "CREATE TABLE archive AS SELECT * FROM orders; DELETE FROM orders"
    )
    assert output.count("1\t1999\n") == 1


@requires_pg_dump
@pytest.mark.parametrize(
    "definition",
    [
        pytest.param(
            "AS SELECT id, price * 2 AS price, price AS net_price FROM orders", id="control"
        ),
        pytest.param(
            "(id, price, net_price) AS SELECT id, price * 2, price FROM orders", id="column_list"
        ),
        pytest.param(
            "(id, price, net_price) AS SELECT id, price * 2, price FROM orders UNION ALL SELECT 0, 0, 0",
            id="union",
        ),
    ],
)
def test_dumped_view_keeps_its_column_names(cluster, definition):
    """A view that is created again from pg_dump's output has the same values under the same column names."""
    cluster.run_statements(CREATE_ORDERS, f"CREATE VIEW prices {definition}")
    dumped_definition = run_pg_dump(cluster).split("CREATE VIEW")[1].split(";")[0]
    cluster.run_statements("DROP VIEW prices", f"CREATE VIEW {dumped_definition}")
    assert fetch_value(cluster.connect(), "SELECT price FROM prices WHERE id = 1") == 3998


@pytest.mark.parametrize(
    "earlier_row_count, has_progress_row",
    [pytest.param(1000, False, id="control"), (1100, False), (1, True)],
)
def test_batch_job_lists_the_value_that_it_has_not_seen(
    cluster, earlier_row_count, has_progress_row
):
    """A write of a row from the connection's last query is judged against that query, also after other commits."""
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock SELECT generate_series(0, 2000), 10",
        "CREATE TABLE progress (id int PRIMARY KEY, batch_count int)",
        "INSERT INTO progress VALUES (1, 0)",
    )
    job = cluster.connect()
    fetch_rows(job, "SELECT * FROM stock")
    cluster.run_statements("UPDATE stock SET quantity = 8 WHERE id = 2000")
    for ids in (list(range(earlier_row_count)), [2000]):
        with job.transaction():
            job.cursor().executemany(
                "UPDATE stock SET quantity = 9 WHERE id = %s", [(key,) for key in ids]
            )
            if has_progress_row:
                job.execute("UPDATE progress SET batch_count = batch_count + 1 WHERE id = 1")
    assert fetch_rows(job, "SELECT kind, lost_values FROM system.conflicts") == [
        ("concurrent_update", '{"quantity": 8}')
    ]


@pytest.mark.parametrize(
    "text",
    [pytest.param("2026-01-05 03:30:00 PM +02:00", id="control"), "2026-01-05 03:30:00 PM+02:00"],
)
def test_offset_directly_after_pm_is_not_a_posix_zone(cluster, text):
    """PM followed by an offset without a space means the afternoon and an ISO offset."""
    connection = cluster.connect()
    connection.execute("CREATE TABLE sales (sold_at timestamptz, local_time timestamp)")
    with connection.cursor().copy("COPY sales FROM STDIN") as copy:
        copy.write_row((text, text))
    assert fetch_rows(connection, "SELECT sold_at::text, local_time::text FROM sales") == [
        ("2026-01-05 13:30:00+00", "2026-01-05 15:30:00")
    ]


@pytest.mark.parametrize("placeholder", [pytest.param("%b", id="control"), "%s", "%s::text"])
def test_set_config_accepts_an_undeclared_parameter(cluster, placeholder):
    """set_config takes a parameter whose type the client leaves to the server. psycopg declares only a binary string."""
    assert (
        fetch_value(
            cluster.connect(),
            f"SELECT set_config('TimeZone', {placeholder}, false)",
            ["Asia/Tokyo"],
        )
        == "Asia/Tokyo"
    )


@pytest.mark.parametrize("placeholder", [pytest.param("%s::timestamptz", id="control"), "%s"])
@pytest.mark.parametrize(
    "expression, expected",
    [
        ("date({})", datetime.date(2026, 1, 2)),
        ("age({}, timestamptz '2026-01-02 00:00+00')", datetime.timedelta(hours=4)),
        ("(date '2026-01-02', date '2026-01-03') OVERLAPS (date '2026-01-01', {})", True),
    ],
    ids=["date", "age", "overlaps"],
)
def test_undeclared_argument_of_a_temporal_function_keeps_its_offset(
    cluster, expression, expected, placeholder
):
    """An undeclared argument of date, age or OVERLAPS is a TIMESTAMPTZ, as in PostgreSQL."""
    assert (
        fetch_value(
            cluster.connect(),
            "SELECT " + expression.format(placeholder),
            ["2026-01-01T23:00:00-05:00"],
        )
        == expected
    )
