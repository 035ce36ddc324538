"""DDL beside open transactions, at cut-off nodes and during an upgrade."""

import asyncio
import time
from contextlib import suppress

import asyncpg
import pandas
import psycopg
import pytest
import sqlalchemy
from conftest import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from test_upgrade import use_previous_release

WAIT = "CALL rumordb.wait_until_visible()"
READ = "SELECT count(*) FROM archive"
BUILD = [
    "CREATE TABLE staging (id int PRIMARY KEY, stock int)",
    "INSERT INTO staging SELECT * FROM items",
]
SWAP = ["DROP TABLE items", "ALTER TABLE staging RENAME TO items"]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster()
    cluster.create_roles("other", "store")
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, stock int)",
        "INSERT INTO items VALUES (1, 1)",
        "CREATE TABLE archive (id int PRIMARY KEY, stock int)",
    )
    return cluster


def run_interleaved(cluster, earlier, concurrent, later):
    """Run `earlier` and `later` in one transaction, and `concurrent` between them as another client.

    Return the connection of the transaction, and False if the transaction failed with 40001 or 42P01.
    """
    connection, other = cluster.connect(), cluster.connect(role="other")
    try:
        with connection.transaction():
            for statement in earlier:
                connection.execute(statement)
            for statement in (*concurrent, WAIT):
                other.execute(statement)
            for statement in later:
                connection.execute(statement)
    except (psycopg.errors.SerializationFailure, psycopg.errors.UndefinedTable):
        return connection, False
    return connection, True


def wait_for_up_counts(cluster, expected_counts):
    """Wait until node i considers expected_counts[i] nodes up."""
    connections = [cluster.connect(index) for index in range(len(expected_counts))]
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(
        lambda: [fetch_value(connection, query) for connection in connections] == expected_counts
    )


def isolate_first_node(cluster):
    cluster.partition_nodes(0)
    wait_for_up_counts(cluster, [1, 2, 2])


def format_token_statement(connection):
    return f"SET rumordb.session_token = '{fetch_value(connection, 'SHOW rumordb.session_token')}'"


def create_engine(cluster, index, role, setup_statement="SELECT 1"):
    def open_connection():
        connection = cluster.connect(index, role)
        connection.execute(setup_statement)
        connection.autocommit = False
        return connection

    return sqlalchemy.create_engine("postgresql+psycopg://", creator=open_connection)


def append_row(engine, row_id):
    pandas.DataFrame({"id": [row_id]}).to_sql("events", engine, if_exists="append", index=False)


@pytest.mark.parametrize("swap_count", [0, 1, 2])
def test_table_exists_after_overlapping_swaps(cluster, swap_count):
    """A slow run of a job that rebuilds a table overlaps `swap_count` other runs. Each run leaves the table."""
    connection, _ = run_interleaved(
        cluster, BUILD, ["BEGIN", *BUILD, *SWAP, "COMMIT"] * swap_count, SWAP
    )
    assert fetch_rows(connection, "SELECT * FROM items") == [(1, 1)]


@pytest.mark.parametrize("other_name", ["staging", "control"])
def test_new_table_lacks_the_rows_of_a_dropped_equal_table(cluster, other_name):
    """Another client creates, fills and drops a table. Its rows must not appear in the table of an open transaction."""
    connection, has_committed = run_interleaved(
        cluster,
        ["CREATE TABLE staging (id int, stock int)", "INSERT INTO staging VALUES (7, 7)"],
        [
            f"CREATE TABLE {other_name} (id int, stock int)",
            f"INSERT INTO {other_name} VALUES (8, 8)",
            f"DROP TABLE {other_name}",
        ],
        ["INSERT INTO archive SELECT * FROM staging", "DROP TABLE staging"],
    )
    assert fetch_rows(connection, "SELECT id FROM archive") == [(7,)] * has_committed


@pytest.mark.parametrize("is_concurrent", [True, False])
@pytest.mark.parametrize(
    "statement, table",
    [
        ("UPDATE items SET id = 6 WHERE id = 5", "items"),
        ("INSERT INTO archive SELECT * FROM items WHERE id = 5", "archive"),
    ],
    ids=["key_update", "copy"],
)
def test_transaction_keeps_its_own_value_of_a_new_column(cluster, statement, table, is_concurrent):
    """A transaction writes a column that was added after its first read, and then moves or copies its row."""
    migration = ["ALTER TABLE items ADD price int", "ALTER TABLE archive ADD price int"]
    if not is_concurrent:
        cluster.run_statements(*migration)
    connection, has_committed = run_interleaved(
        cluster,
        [READ],
        migration * is_concurrent,
        ["INSERT INTO items VALUES (5, 5, 99)", statement],
    )
    assert (
        fetch_rows(connection, f"SELECT price FROM {table} WHERE stock = 5")
        == [(99,)] * has_committed
    )


@pytest.mark.parametrize("has_read", [False, True])
def test_inserts_of_a_transaction_do_not_span_a_table_swap(cluster, has_read):
    """Both inserts of a transaction are in the table or neither is, also if it has read nothing."""
    swap = [
        "BEGIN",
        *BUILD,
        "ALTER TABLE items RENAME TO old_items",
        "ALTER TABLE staging RENAME TO items",
        "COMMIT",
    ]
    connection, _ = run_interleaved(
        cluster,
        [READ] * has_read + ["INSERT INTO items VALUES (5, 5)"],
        swap,
        ["INSERT INTO items VALUES (6, 6)"],
    )
    assert fetch_value(connection, "SELECT count(*) FROM items WHERE id IN (5, 6)") in (0, 2)


@pytest.mark.parametrize("has_view", [True, False])
@pytest.mark.parametrize("driver", ["sqlalchemy", "asyncpg"])
def test_cut_off_node_accepts_an_insert_after_unrelated_ddl_of_another_client(
    cluster, driver, has_view
):
    """A client reads on the majority side, where another has created a view, and inserts with its token at a cut-off node."""
    isolate_first_node(cluster)
    cluster.run_statements(*["CREATE VIEW unrelated AS SELECT 1 AS one"] * has_view, index=1)
    reader = cluster.connect(1, "store")
    reader.execute(READ)
    token_statement = format_token_statement(reader)
    if driver == "sqlalchemy":
        with create_engine(cluster, 0, "store", token_statement).begin() as connection:
            connection.execute(sqlalchemy.text("INSERT INTO items VALUES (2, 2)"))
        return
    info = cluster.connect().info

    async def insert_rows():
        connection = await asyncpg.connect(
            host=info.host,
            port=info.port,
            user="store",
            password=ROLE_PASSWORD,
            database=info.dbname,
        )
        await connection.execute(token_statement)
        await connection.execute("INSERT INTO items (id) SELECT unnest($1::int[])", [2, 3])

    asyncio.run(insert_rows())


@pytest.mark.parametrize("has_remote_dependency", [True, False])
def test_cut_off_node_accepts_an_append_to_a_table_that_it_has_created(
    cluster, has_remote_dependency
):
    """pandas, without a token, appends to a table whose creator has a write on the other side in its token."""
    isolate_first_node(cluster)
    remote, creator = cluster.connect(1, "other"), cluster.connect(0, "other")
    if has_remote_dependency:
        remote.execute("INSERT INTO items VALUES (2, 2)")
        creator.execute(format_token_statement(remote))
    creator.execute("CREATE TABLE events (id bigint PRIMARY KEY)")
    time.sleep(3)
    append_row(create_engine(cluster, 0, "store"), 1)


@pytest.mark.parametrize("table_exists", [False, True])
def test_appends_on_both_sides_of_a_partition_are_all_stored(cluster, table_exists):
    """pandas appends different rows on each side, and creates the table if necessary. No statement removes rows."""
    cluster.run_statements(*["CREATE TABLE events (id bigint)"] * table_exists)
    isolate_first_node(cluster)
    store, other = create_engine(cluster, 0, "store"), create_engine(cluster, 1, "other")
    for row_id, engine in enumerate([store, other, store, store]):
        append_row(engine, row_id)
    cluster.heal_partition()
    wait_for_up_counts(cluster, [3, 3, 3])
    for index, role in enumerate(["store", "other"]):
        cluster.connect(index, role).execute(WAIT)
    assert fetch_rows(cluster.connect(), "SELECT id FROM events ORDER BY id") == [
        (0,),
        (1,),
        (2,),
        (3,),
    ]


@pytest.mark.parametrize("columns", ["id int", "id int PRIMARY KEY"])
def test_create_table_does_not_remove_rows_that_its_transaction_has_read(cluster, columns):
    """Another client creates an equal table with IF NOT EXISTS and inserts in autocommit mode."""
    connection, has_committed = run_interleaved(
        cluster,
        [f"CREATE TABLE events ({columns})", "INSERT INTO events VALUES (1)"],
        [f"CREATE TABLE IF NOT EXISTS events ({columns})", "INSERT INTO events VALUES (2)"],
        ["SELECT * FROM events"],
    )
    assert fetch_rows(connection, "SELECT id FROM events ORDER BY id") == [(1,)] * has_committed + [
        (2,)
    ]


@pytest.mark.upgrade
@pytest.mark.parametrize(
    "node_order", [(0, 1), (1, 0)], ids=["previous_release_last", "upgraded_node_last"]
)
def test_later_reload_wins_during_an_upgrade(start_cluster, node_order):
    """Only node 0 is upgraded. A table is truncated and reloaded at the nodes of `node_order`."""
    with use_previous_release():
        cluster = start_cluster()
        cluster.run_statements("CREATE TABLE prices (version int PRIMARY KEY)")
    cluster.restart_nodes(0)
    time.sleep(5)
    for version, index in enumerate(node_order):
        cluster.connect(index).execute(
            f"BEGIN; TRUNCATE prices; INSERT INTO prices VALUES ({version}); COMMIT"
        )
        time.sleep(1)
    cluster.restart_nodes(1)
    cluster.restart_nodes(2)
    time.sleep(5)
    assert fetch_rows(cluster.connect(), "SELECT version FROM prices") == [(1,)]


@pytest.mark.parametrize("created_name", ["ledger", "control"])
@pytest.mark.parametrize("statement", ["SELECT * FROM ledger", "DROP TABLE ledger"])
def test_former_owner_gains_no_access_through_an_equal_uncommitted_table(
    cluster, statement, created_name
):
    """A role has an open CREATE TABLE. The equal table that it has committed elsewhere gets another owner and a row."""
    cluster.run_statements(
        f"CREATE ROLE builder LOGIN PASSWORD '{ROLE_PASSWORD}'",
        "GRANT CREATE ON SCHEMA public TO builder",
    )
    connection = cluster.connect(role="builder")
    connection.execute(f"BEGIN; CREATE TABLE {created_name} (id int PRIMARY KEY)")
    cluster.connect(role="builder").execute("CREATE TABLE ledger (id int PRIMARY KEY)")
    cluster.run_statements("ALTER TABLE ledger OWNER TO other", "INSERT INTO ledger VALUES (42)")
    with suppress(psycopg.errors.InsufficientPrivilege, psycopg.errors.SerializationFailure):
        cursor = connection.execute(statement)
        assert cursor.description is None or cursor.fetchall() == []
        connection.execute("COMMIT")
        connection.execute(WAIT)
    assert fetch_rows(cluster.connect(), "SELECT * FROM ledger") == [(42,)]
