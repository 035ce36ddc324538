"""Conflicts of a connection with its own upserts, commits behind a slow uplink, and rows that grow."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress

import psycopg
import pytest
import test_slow_devices
from conftest import fetch_rows
from test_slow_devices import CREATE_SALES, connect_with_token, limit_uplink

CREATE_CUSTOMERS = "CREATE TABLE customers (id int PRIMARY KEY, visits int, email text)"
COUNT_VISIT = (
    "INSERT INTO customers VALUES (1, 1, 'old@example.com') "
    "ON CONFLICT (id) DO UPDATE SET visits = customers.visits + 1"
)
CHANGE_EMAIL = (
    "INSERT INTO customers VALUES (1, 0, 'new@example.com') "
    "ON CONFLICT (id) DO UPDATE SET email = excluded.email"
)
LIST_CONFLICTS = "SELECT kind, lost_values FROM system.conflicts"
BATCH_COUNT, BATCH_ROW_COUNT = 40, 3000
RESPONSE_TIMEOUT_SECONDS = 30


def run_beside_unrelated_commits(start_cluster, has_query, statements):
    """Run `statements` on one connection, and return it. Before each, another inserts into `sales`."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_CUSTOMERS, CREATE_SALES)
    connection, other_connection = (connect_with_token(cluster, 0) for _ in range(2))
    if has_query:
        connection.execute("SELECT count(*) FROM customers")
    for sale_id, statement in enumerate(statements):
        other_connection.execute(f"INSERT INTO sales VALUES ({sale_id}, '')")
        connection.execute(statement)
    return connection


@pytest.mark.parametrize("has_query", [True, False], ids=["query", "control"])
def test_upsert_does_not_conflict_with_an_earlier_upsert_of_its_connection(
    start_cluster, has_query
):
    """The first upsert inserts the row, and the second assigns a column outside the first's SET."""
    connection = run_beside_unrelated_commits(start_cluster, has_query, [COUNT_VISIT, CHANGE_EMAIL])
    assert fetch_rows(connection, "SELECT * FROM customers") == [(1, 1, "new@example.com")]
    assert fetch_rows(connection, LIST_CONFLICTS) == []


@pytest.mark.parametrize("has_query", [True, False], ids=["query", "control"])
def test_vacuum_erases_a_row_that_is_deleted_beside_a_second_upsert(start_cluster, has_query):
    """Only one connection writes the table, so its DELETE has seen the row."""
    statements = [
        COUNT_VISIT,
        "INSERT INTO customers VALUES (2, 1, 'erased@example.com')",
        f"BEGIN; {CHANGE_EMAIL}; DELETE FROM customers WHERE id = 2; COMMIT",
    ]
    connection, notices = run_beside_unrelated_commits(start_cluster, has_query, statements), []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    connection.execute("VACUUM")
    assert notices or "erased@example.com" not in str(fetch_rows(connection, LIST_CONFLICTS))


def insert_batch(connection, batch_index):
    """Insert about 600 kB, which is below the size of a commit of the bulk lane."""
    first_id = 1 + batch_index * BATCH_ROW_COUNT
    sale_ids = range(first_id, first_id + BATCH_ROW_COUNT)
    with connection.cursor().copy("COPY sales FROM STDIN") as copy:
        copy.write("".join(f"{sale_id}\t{os.urandom(100).hex()}\n" for sale_id in sale_ids))


@test_slow_devices.pytestmark
@pytest.mark.parametrize("link_state", ["slow", "cut"])
def test_small_insert_is_answered_behind_batches_on_an_uplink(start_cluster, link_state):
    """One batch reaches its mirror within 10 s, but all of them together need over 30 s."""
    cluster = start_cluster()
    cluster.run_statements(CREATE_SALES)
    connection, *batch_connections = (
        connect_with_token(cluster, 0) for _ in range(1 + BATCH_COUNT)
    )
    if link_state == "cut":
        cluster.partition_nodes(0)
    with (
        ThreadPoolExecutor(1 + BATCH_COUNT) as pool,
        limit_uplink(cluster, 0, mbit_per_second=3) if link_state == "slow" else nullcontext(),
    ):
        for batch_index, batch_connection in enumerate(batch_connections):
            pool.submit(insert_batch, batch_connection, batch_index)
            time.sleep(0.15)
        insert = pool.submit(connection.execute, "INSERT INTO sales VALUES (0, '')")
        assert insert.result(RESPONSE_TIMEOUT_SECONDS).rowcount == 1


@pytest.mark.parametrize("row_count", [1, 12], ids=["one_row", "control"])
def test_updates_of_large_values_stay_within_the_memory_limit(start_cluster, row_count):
    """Each of 12 statements sets another column to 10 MB. A statement may be refused."""
    cluster = start_cluster(memory_mib=256)
    columns = [f"page_{index}" for index in range(12)]
    cluster.run_statements(
        f"CREATE TABLE documents (id int PRIMARY KEY, {' text, '.join(columns)} text)",
        f"INSERT INTO documents (id) SELECT generate_series(0, {row_count - 1})",
    )
    connection = connect_with_token(cluster, 0)
    for index, column in enumerate(columns):
        with suppress(psycopg.OperationalError):
            connection.execute(
                f"UPDATE documents SET {column} = %s WHERE id = {index % row_count}",
                [os.urandom(5_000_000).hex()],
            )
    assert cluster.peak_memory_mib <= cluster.memory_mib


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE documents SET {0} = repeat('x', 10000000) WHERE id = 1",
        "UPDATE documents SET {0} = repeat('x', 10000000)",
        (
            "INSERT INTO documents (id, {0}) VALUES (1, repeat('x', 10000000)) "
            "ON CONFLICT (id) DO UPDATE SET {0} = excluded.{0}"
        ),
    ],
    ids=["by_key", "scan", "upsert"],
)
def test_row_grows_up_to_an_eighth_of_the_memory_limit(start_cluster, statement):
    """Three values of 10 MB fit in 32 MiB and can be replaced. A fourth fits once one is removed."""
    connection = start_cluster(node_count=1, memory_mib=256).connect()
    connection.execute(
        "CREATE TABLE documents (id int PRIMARY KEY, a text, b text, c text, d text)"
    )
    connection.execute("INSERT INTO documents (id) VALUES (1)")
    for column in "abca":
        connection.execute(statement.format(column))
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="too big"):
        connection.execute(statement.format("d"))
    connection.execute("UPDATE documents SET a = NULL WHERE id = 1")
    assert connection.execute(statement.format("d")).rowcount == 1
