"""rumordb.complete_until(), rumordb.max_staleness, and the notices of commits during an outage."""

from datetime import timedelta

import psycopg
import pytest
from support.cluster import fetch_value, wait_until
from support.connections import connect_with_notices, connect_with_token, fetch_rows_or_sqlstate
from support.node_states import wait_for_node_state

CREATE_SALES = "CREATE TABLE sales (id int PRIMARY KEY, quantity int)"
COUNT_SALES = "SELECT count(*) FROM sales"
COMPLETE_UNTIL = "SELECT rumordb.complete_until()"


def wait_for_recent_cut(connection):
    query = "SELECT rumordb.complete_until() BETWEEN now() - interval '20s' AND now()"
    wait_until(lambda: fetch_value(connection, query), timeout_seconds=60)


def test_complete_until_precedes_the_missing_writes_of_a_partition(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        CREATE_SALES,
        "CREATE VIEW report AS SELECT count(*) AS sale_count, rumordb.complete_until() FROM sales",
        "CREATE ROLE dashboard LOGIN PASSWORD 'secret'",
        "GRANT SELECT ON report TO dashboard",
    )
    reader, writer = (
        cluster.connect(0, user="dashboard", password="secret"),
        connect_with_token(cluster, 2),
    )
    wait_for_recent_cut(reader)
    with reader.transaction():
        first_time = fetch_value(reader, COMPLETE_UNTIL)
        observer = connect_with_token(cluster, 0)
        wait_until(lambda: fetch_value(observer, COMPLETE_UNTIL) > first_time)
        assert fetch_value(reader, "SELECT complete_until FROM report") == first_time

    cluster.partition_nodes(2)
    writer.execute("INSERT INTO sales VALUES (1, 1)")
    write_time = fetch_value(writer, "SELECT now()")
    now = write_time
    while now < write_time + timedelta(seconds=20):
        sale_count, complete_until, now = reader.execute("SELECT *, now() FROM report").fetchone()
        assert sale_count == 0
        assert write_time - timedelta(seconds=60) < complete_until < write_time
        wait_until(lambda start=now: (fetch_value(observer, "SELECT now()") - start).seconds >= 1)
    cluster.heal_partition()
    wait_for_recent_cut(reader)
    assert fetch_value(reader, "SELECT sale_count FROM report") == 1


def test_max_staleness_fails_queries_and_no_write_by_key(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(CREATE_SALES, "INSERT INTO sales VALUES (1, 1)")
    connection = cluster.connect(0, options="-c rumordb.max_staleness=20s")
    for value in ("5s", "soon"):
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            connection.execute(f"SET rumordb.max_staleness = '{value}'")
    wait_until(lambda: fetch_rows_or_sqlstate(connection, COUNT_SALES) == [(1,)])

    cluster.partition_nodes(2)
    wait_for_node_state(connection, "n2", "down")
    wait_until(
        lambda: fetch_rows_or_sqlstate(connection, COUNT_SALES) == "58R01", timeout_seconds=60
    )
    for query in (COUNT_SALES, "SELECT quantity FROM sales WHERE id = 1"):
        with pytest.raises(psycopg.OperationalError, match="max_staleness is 20s.*region r2"):
            connection.execute(query)
    assert fetch_value(connection, "SELECT rumordb.complete_until() < now() - interval '20s'")
    connection.execute("INSERT INTO sales VALUES (2, 1)")
    assert connection.execute("UPDATE sales SET quantity = quantity + 1 WHERE id = 1").rowcount == 1
    with connection.transaction():
        connection.execute("SET LOCAL rumordb.max_staleness = 0")
        assert fetch_value(connection, "SELECT sum(quantity) FROM sales") == 3

    cluster.heal_partition()
    wait_until(
        lambda: fetch_rows_or_sqlstate(connection, COUNT_SALES) == [(2,)], timeout_seconds=60
    )


def test_commits_get_one_notice_for_each_outage(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(CREATE_SALES)
    cluster.create_roles("store")
    (connection, notices), observer = (
        connect_with_notices(cluster, 0, "store"),
        connect_with_token(cluster, 0),
    )
    connection.execute("INSERT INTO sales VALUES (0, 1)")
    for first_id in (100, 200):
        cluster.kill_nodes(2)
        wait_for_node_state(observer, "n2", "down")
        notices.clear()
        for sale_id in range(first_id, first_id + 20):
            connection.execute("INSERT INTO sales VALUES (%s, 1)", [sale_id])
        # A notice also names n1 whenever that misses a deadline.
        assert any("n2" in notice for notice in notices), notices
        assert sum(notice.endswith("did not answer: n2") for notice in notices) <= 1, notices
        for _ in range(2):
            notices.clear()
            assert connection.execute("DELETE FROM sales WHERE id = -1").rowcount == 0
            assert any("n2" in notice for notice in notices), notices
        cluster.start_nodes()
        restart_time = fetch_value(observer, "SELECT now() - interval '14s'")
        wait_until(
            lambda time=restart_time: fetch_value(observer, COMPLETE_UNTIL) > time,
            timeout_seconds=60,
        )
