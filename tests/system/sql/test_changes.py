"""`rumordb.changes` and `rumordb.current_cut`."""

import random
from collections import Counter

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import capture_error, connect_with_token, run_with_asyncpg

CURRENT_CUT = "SELECT rumordb.current_cut()"
CHANGES = "SELECT * FROM rumordb.changes('prices', %s) ORDER BY 1, rumordb_sign"
SETUP = (
    "CREATE TABLE prices (id int PRIMARY KEY, price int)",
    "INSERT INTO prices VALUES (1, 10), (2, 20), (3, 30)",
)


def read_snapshot(connection, query):
    """Return the cut and the rows of `query` at it."""
    with connection.transaction():
        return fetch_value(connection, CURRENT_CUT), Counter(fetch_rows(connection, query))


def apply_changes(rows, changes):
    result = Counter(rows)
    for *row, sign in changes:
        result[tuple(row)] += sign
    return {row: count for row, count in result.items() if count}


@pytest.mark.parametrize(
    "definition",
    [
        "(id int PRIMARY KEY, price int)",
        "(id int PRIMARY KEY, price int) DISTRIBUTED REPLICATED",
        "(id int, price int)",
    ],
    ids=["hashed", "replicated", "no_key"],
)
def test_rows_at_any_cut_plus_the_changes_are_the_current_rows(start_cluster, definition):
    cluster, generator = start_cluster(), random.Random(1)
    cluster.run_statements(f"CREATE TABLE prices {definition}")
    connections = [cluster.connect(index) for index in range(3)]
    snapshots = [("", Counter())]
    for step in range(25):
        divisor, first_id = generator.randint(2, 9), step * 100_000
        statement = generator.choice(
            [
                f"INSERT INTO prices SELECT n, 1 FROM generate_series({first_id}, {first_id + 30}) AS n",
                f"INSERT INTO prices SELECT n, 1 FROM generate_series({first_id}, {first_id + 11_000}) AS n",
                f"UPDATE prices SET price = 1 - price WHERE id % {divisor} = 0",
                f"UPDATE prices SET id = -id WHERE id % {divisor * 50} = 1",
                f"DELETE FROM prices WHERE id % {divisor} = 1",
            ]
        )
        generator.choice(connections).execute(statement)
        reader = generator.choice(connections)
        with reader.transaction():
            snapshots.append(read_snapshot(reader, "TABLE prices"))
            for since, earlier_rows in [snapshots[-2], generator.choice(snapshots)]:
                changes = fetch_rows(reader, CHANGES, (since,))
                assert apply_changes(earlier_rows, changes) == snapshots[-1][1], statement
                if "KEY" in definition:
                    assert len({change[:2] for change in changes}) == len(changes)


def test_changes_include_the_late_rows_of_a_cut_off_node(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(*SETUP)
    reader, writer = connect_with_token(cluster, 0), connect_with_token(cluster, 2)
    cluster.partition_nodes(2)
    writer.execute("INSERT INTO prices VALUES (4, 40)")
    reader.execute("INSERT INTO prices VALUES (5, 50)")
    reader_cut, writer_cut = (
        fetch_value(connection, CURRENT_CUT) for connection in (reader, writer)
    )
    with reader.transaction():
        assert fetch_rows(reader, CHANGES, (reader_cut,)) == []
        cluster.heal_partition()
        writer.execute("CALL rumordb.wait_until_visible()")
        # The cuts are concurrent.
        assert fetch_rows(reader, CHANGES, (writer_cut,)) == [(4, 40, -1), (5, 50, 1)]
    wait_until(lambda: fetch_rows(reader, CHANGES, (reader_cut,)) == [(4, 40, 1)], 60)


def test_changes_are_a_relation_whose_cost_follows_them(start_cluster):
    cluster = start_cluster(1)
    cluster.run_statements(
        *SETUP, "INSERT INTO prices SELECT n, 0 FROM generate_series(4, 500000) AS n"
    )
    connection = cluster.connect()
    connection.execute("CREATE TABLE progress AS SELECT 1 AS id, rumordb.current_cut() AS cut")
    since = fetch_value(connection, "SELECT cut FROM progress")
    connection.execute("UPDATE prices SET price = price + 5 WHERE id IN (1, 2)")
    connection.execute("UPDATE prices SET price = 20 WHERE id = 2")
    assert fetch_rows(connection, CHANGES, (since,)) == [(1, 10, -1), (1, 15, 1)]
    assert fetch_value(connection, "SELECT sum(rows_scanned) FROM system.last_query") < 20_000
    query = """SELECT sum(rumordb_sign * changes.price), max(prices.price)
        FROM rumordb.changes('public.prices', $1) JOIN prices USING (id)"""

    async def fetch_totals(client):
        return tuple(await client.fetchrow(query, since))

    assert run_with_asyncpg(cluster, fetch_totals) == (5, 15)
    with connection.transaction():
        connection.execute("CREATE TABLE extract (id int, price int, sign int)")
        connection.execute(
            "INSERT INTO extract SELECT * FROM rumordb.changes('prices', %s)", (since,)
        )
        connection.execute("UPDATE progress SET cut = rumordb.current_cut()")
    assert fetch_value(connection, "SELECT count(*) FROM extract") == 2
    assert (
        fetch_rows(connection, CHANGES, (fetch_value(connection, "SELECT cut FROM progress"),))
        == []
    )


def test_changes_have_the_current_columns_and_the_rows_of_a_new_table(start_cluster):
    connection = start_cluster(1).connect()
    connection.execute("CREATE TABLE other (id int)")
    before_creation = fetch_value(connection, CURRENT_CUT)
    connection.execute("; ".join(SETUP))
    since = fetch_value(connection, CURRENT_CUT)
    connection.execute("ALTER TABLE prices ADD COLUMN unit text DEFAULT 'kg', DROP COLUMN price")
    connection.execute("UPDATE prices SET unit = 'l' WHERE id = 1")
    assert fetch_rows(connection, CHANGES, (since,)) == [(1, "kg", -1), (1, "l", 1)]
    assert fetch_rows(connection, CHANGES, (before_creation,)) == [
        (1, "l", 1),
        (2, "kg", 1),
        (3, "kg", 1),
    ]


def test_expired_rows_are_removed_or_the_cut_is_refused(start_cluster):
    connection = start_cluster(1).connect()
    connection.execute("CREATE TABLE prices (id int PRIMARY KEY, day date NOT NULL)")
    connection.execute("INSERT INTO prices VALUES (1, '2000-01-01'), (2, current_date)")
    since = fetch_value(connection, CURRENT_CUT)
    connection.execute(
        "ALTER TABLE prices SET (retention_column = day, retention_period = '1 year')"
    )
    wait_until(lambda: fetch_value(connection, "SELECT count(*) FROM prices") == 1, 90)
    query = "SELECT id, rumordb_sign FROM rumordb.changes('prices', %s)"
    try:
        assert fetch_rows(connection, query, (since,)) == [(1, -1)]
    except psycopg.Error as error:
        assert error.sqlstate == "72000"  # The purge has already removed the row.


@pytest.mark.parametrize(
    "statements",
    [
        ["TRUNCATE prices"],
        ["DROP TABLE prices", SETUP[0]],
        ["DELETE FROM prices WHERE id = 1", "VACUUM"],
    ],
    ids=["truncated", "replaced", "erased"],
)
def test_cut_without_its_history_is_refused(start_cluster, statements):
    cluster = start_cluster(1)
    cluster.run_statements(*SETUP)
    connection = cluster.connect()
    since = fetch_value(connection, CURRENT_CUT)
    cluster.run_statements(*statements)
    assert capture_error(connection, CHANGES, (since,)).sqlstate == "72000"
    assert apply_changes({}, fetch_rows(connection, CHANGES, ("",))) == Counter(
        fetch_rows(connection, "TABLE prices")
    )


def test_invalid_calls_are_refused(start_cluster):
    cluster = start_cluster(1)
    cluster.run_statements(
        *SETUP,
        "CREATE VIEW cheap AS TABLE prices",
        "CREATE ROLE clerk LOGIN PASSWORD 'test-password'",
        "CREATE TABLE notes (id int)",
        "GRANT SELECT ON notes TO clerk",
    )
    connection, clerk = cluster.connect(), cluster.connect(role="clerk")
    assert capture_error(clerk, CHANGES, (fetch_value(clerk, CURRENT_CUT),)).sqlstate == "42501"
    assert fetch_rows(clerk, "SELECT * FROM rumordb.changes('notes', '')") == []
    for statement, sqlstate in [
        ("SELECT * FROM rumordb.changes('prices', 'yesterday')", "22023"),
        ("SELECT * FROM rumordb.changes('absent', '')", "42P01"),
        ("SELECT * FROM rumordb.changes('prices; SELECT 1', '')", "42601"),
        ("SELECT * FROM rumordb.changes('cheap', '')", "0A000"),
        ("SELECT * FROM rumordb.changes('prices', (SELECT ''))", "0A000"),
        ("SELECT * FROM rumordb.changes('prices')", "42883"),
        ("CREATE VIEW news AS SELECT * FROM rumordb.changes('prices', '')", "0A000"),
        ("CREATE VIEW news AS SELECT rumordb.current_cut()", "0A000"),
    ]:
        assert getattr(capture_error(connection, statement), "sqlstate", None) == sqlstate, (
            statement
        )
