"""The added sort keys of copied subplans, the cancellation of a window, and an expiry in an upgrade.

Each expected query result is that of PostgreSQL 15.
"""

import time

import psycopg
import pytest
import test_upgrade
from conftest import fetch_rows, fetch_value, wait_until
from test_upserts_and_clocks import (
    ASSIGNED_TIMES,
    connect_separate_client,
    discard_expired_rows,
    fetch_unequal_partitions,
    set_retention_period,
    wait_for_down_nodes,
)

REFERENCE_COUNTS = pytest.mark.parametrize(
    "reference_count", [2, 1], ids=["two_references", "control_one_reference"]
)
ORDERED_SOURCE_QUERIES = {
    "array_subquery": (
        "SELECT ARRAY(SELECT upper(tag) FROM unnest(string_to_array(tags, ',')) tag) FROM items",
        ["Z", "A", "M"],
    ),
    "string_agg": (
        "SELECT (SELECT string_agg(tag, ' ') FROM unnest(string_to_array(tags, ',')) tag) FROM items",
        "z a m",
    ),
    "first_element": (
        "SELECT (SELECT tag FROM unnest(string_to_array(tags, ',')) tag LIMIT 1) FROM items",
        "z",
    ),
    "values": (
        "SELECT array_agg(name) FROM (VALUES ('low'), ('medium'), ('high')) levels (name)",
        ["low", "medium", "high"],
    ),
    "series": ("SELECT array_agg(n) FROM generate_series(3, 1, -1) n", [3, 2, 1]),
}


@pytest.fixture
def connection(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, tags text)",
        "INSERT INTO items VALUES (1, 'z,a,m')",
    )
    return cluster.connect()


def fetch_references(connection, body, reference_count):
    references = " UNION ALL ".join(["SELECT * FROM shared"] * reference_count)
    return fetch_rows(connection, f"WITH shared AS ({body}) {references}")


@REFERENCE_COUNTS
def test_aggregates_keep_the_order_of_unnest_values_and_series(connection, reference_count):
    actual_rows, expected_rows = {}, {}
    for name, (body, expected_value) in ORDERED_SOURCE_QUERIES.items():
        actual_rows[name] = fetch_references(connection, body, reference_count)
        expected_rows[name] = [(expected_value,)] * reference_count
    assert actual_rows == expected_rows


@pytest.mark.parametrize(
    "source",
    ["unnest(ARRAY(SELECT n FROM unnest(ARRAY[3, 1, 2]) n))", "unnest(ARRAY[3, 1, 2])"],
    ids=["array_subquery", "control_array_literal"],
)
def test_ordinality_follows_the_order_of_an_array(connection, source):
    query = f"SELECT value FROM {source} WITH ORDINALITY e (value, index) ORDER BY index"
    assert fetch_rows(connection, query) == [(3,), (1,), (2,)]


@REFERENCE_COUNTS
def test_row_number_accepts_an_array_column(connection, reference_count):
    body = """SELECT tag_array, row_number() OVER (ORDER BY id)
              FROM (SELECT id, string_to_array(tags, ',') AS tag_array FROM items) parsed"""
    rows = fetch_references(connection, body, reference_count)
    assert rows == [(["z", "a", "m"], 1)] * reference_count


def test_window_frames_accept_an_array_column(connection):
    body = """SELECT tag_array, lag(id) OVER (ORDER BY id), first_value(id) OVER (ORDER BY id),
                     last_value(id) OVER (ORDER BY id RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
              FROM (SELECT n AS id, ARRAY[-n] AS tag_array FROM generate_series(1, 2) n) parsed"""
    rows = fetch_references(connection, body, 2)
    assert sorted(rows) == [([-2], 1, 1, 2)] * 2 + [([-1], None, 1, 2)] * 2


def test_references_to_many_unnested_arrays_keep_their_order(connection):
    connection.execute(
        """INSERT INTO items SELECT n, 'z,' || n || repeat(',m,a', 1 + n % 20)
           FROM generate_series(2, 50000) n"""
    )
    query = """WITH joined AS (
                   SELECT tags, (SELECT string_agg(tag, ',') FROM unnest(string_to_array(tags, ',')) tag) AS list
                   FROM items)
               SELECT count(*) FROM joined a JOIN joined b USING (list) WHERE a.tags = list"""
    assert [fetch_value(connection, query) for _ in range(5)] == [50_000] * 5


@REFERENCE_COUNTS
@pytest.mark.parametrize(
    "body",
    [
        "SELECT string_agg(tag, ' ') FROM items, unnest(string_to_array(tags, ',')) tag GROUP BY id",
        "SELECT DISTINCT string_agg(tag, ' ') OVER () FROM unnest(ARRAY['z', 'a', 'm']) tag",
    ],
    ids=["join", "window"],
)
def test_joins_and_windows_keep_the_order_of_unnest(connection, body, reference_count):
    assert fetch_references(connection, body, reference_count) == [("z a m",)] * reference_count


@pytest.mark.load_sensitive
@pytest.mark.parametrize(
    "query",
    [
        "SELECT max(s) FROM (SELECT stddev(value) OVER (ORDER BY day RANGE 30 PRECEDING) s FROM samples) d",
        "SELECT max(a.value * b.value + a.id % (b.id + 1)) FROM samples a, samples b",
    ],
    ids=["moving_frame", "control_cross_join"],
)
def test_statement_timeout_frees_the_query_threads(start_cluster, query):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE samples (id int PRIMARY KEY, day int, value float8)",
        "INSERT INTO samples SELECT n, n % 60, n % 997 / 7.0 FROM generate_series(1, 300000) n",
    )
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '2s'")
    for _ in range(2):
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(query)
    time.sleep(5)
    start_cpu_seconds = cluster.get_cpu_seconds()
    time.sleep(3)
    cpu_seconds = cluster.get_cpu_seconds() - start_cpu_seconds
    assert cpu_seconds < 1, f"the nodes have used {cpu_seconds:.1f} s of CPU in 3 s without a query"
    assert fetch_value(connection, "SELECT count(*) FROM samples") == 300_000


@pytest.mark.upgrade
@ASSIGNED_TIMES
def test_replicas_converge_after_older_nodes_discard_an_upsert(start_cluster, assigned_time):
    """n0 is down while n1 and n2 expire and discard the upserts. Then all nodes are upgraded."""
    cluster = test_upgrade.start_previous_cluster(
        start_cluster,
        "CREATE TABLE devices (id int PRIMARY KEY, seen_at timestamptz NOT NULL)",
        f"""INSERT INTO devices SELECT i, now() - interval '80 days' FROM generate_series(1, 100) i
            ON CONFLICT (id) DO UPDATE SET seen_at = {assigned_time}""",
        release=test_upgrade.COMMIT_629D09A,
    )
    wait_until(lambda: not fetch_unequal_partitions(connect_separate_client(cluster, 0)))
    cluster.kill_nodes(0)
    connection = connect_separate_client(cluster, 1)
    wait_for_down_nodes(connection, 1)
    set_retention_period(connection, 70)
    discard_expired_rows(connection)
    test_upgrade.upgrade_nodes(cluster, 0, 1, 2)
    connection = connect_separate_client(cluster, 0)
    wait_for_down_nodes(connection, 0)
    wait_until(
        lambda: not fetch_unequal_partitions(connection),
        timeout_seconds=20,
        description="the replicas of each partition have equal digests",
    )
