"""The writes that a node accepts while it cannot reach their rows."""

import asyncio

import asyncpg
import psycopg
import pytest
import sqlalchemy
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from support.connections import (
    connect_as_own_client,
    connect_separate_client,
    connect_session,
    create_engine,
    format_token_statement,
)
from support.datasets import QUALIFIERS, start_with_items_and_archive
from support.network_faults import isolate_first_node
from support.node_states import count_nodes, wait_for_down_nodes
from support.renames import COUNT_ARCHIVE


@pytest.fixture
def cluster(start_cluster):
    return start_with_items_and_archive(start_cluster)


@pytest.mark.parametrize("has_token", [False, True], ids=["tokenless", "control_token"])
def test_conditional_update_of_two_key_lists_succeeds_during_an_outage(start_cluster, has_token):
    """The lists have 1,000,000 combinations, of which 1,000 have a row."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (store int, item int, quantity int, PRIMARY KEY (store, item))",
        "INSERT INTO stock SELECT id, id, 0 FROM generate_series(1, 1000) id",
    )
    cluster.partition_nodes(0)
    cluster.connect(0).execute("INSERT INTO stock VALUES (0, 0, 0)")
    connection = connect_separate_client(cluster, 1) if has_token else cluster.connect(1)
    wait_for_down_nodes(connection, 1)
    ids = ", ".join(map(str, range(1, 1001)))
    condition = f"store IN ({ids}) AND item IN ({ids}) AND quantity < 5"
    assert connection.execute(f"UPDATE stock SET quantity = 5 WHERE {condition}").rowcount == 1000


@pytest.mark.parametrize(
    ("returned_expression", "expected_value"),
    [
        pytest.param("id", 1, id="control"),
        pytest.param("1", 1, id="constant"),
        pytest.param("id::text", "1", id="key_cast"),
    ],
)
def test_cut_off_node_accepts_returning_without_stored_values(
    start_cluster, returned_expression, expected_value
):
    """Node 0 holds half of the partitions, so it cannot read all 50 keys."""
    cluster = start_cluster(6)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock SELECT generate_series(1, 50), 10",
    )
    connection = cluster.connect()
    cluster.partition_nodes(0)
    rows = fetch_rows(
        connection,
        f"UPDATE stock SET quantity = quantity - 1 WHERE id = ANY (%s) RETURNING {returned_expression}",
        [list(range(1, 51))],
    )
    assert len(rows) == 50
    assert (expected_value,) in rows


@pytest.mark.parametrize(
    ("returned_expression", "convert_key"),
    [("1", lambda _: 1), ("id::text", str)],
    ids=["constant", "key_cast"],
)
def test_cut_off_node_accepts_a_delete_that_returns_no_stored_value(
    start_cluster, returned_expression, convert_key
):
    """Node 0 holds half of the partitions, so it cannot read all 50 keys."""
    cluster = start_cluster(6)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock SELECT generate_series(1, 50), 10",
    )
    connection, keys = cluster.connect(), list(range(1, 51))
    cluster.partition_nodes(0)
    statement = f"DELETE FROM stock WHERE id = ANY (%s) RETURNING {returned_expression}"
    rows = fetch_rows(connection, statement, [keys])
    assert sorted(rows) == sorted((convert_key(key),) for key in keys)


@pytest.mark.parametrize("qualifier", QUALIFIERS)
def test_isolated_node_accepts_an_update_by_a_qualified_key(start_cluster, qualifier):
    """A node that reaches no other accepts an UPDATE by key."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE SCHEMA shop",
        "CREATE TABLE shop.stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO shop.stock SELECT id, 0 FROM generate_series(1, 20) AS id",
    )
    connection, _ = connect_as_own_client(cluster, 0)
    cluster.partition_nodes(0)
    wait_until(
        lambda: (
            fetch_value(connection, "SELECT count(*) FROM system.nodes WHERE state = 'up'") == 1
        ),
        description="n0 is isolated",
    )
    for key in range(1, 21):
        assert (
            connection.execute(
                f"UPDATE shop.stock SET quantity = 5 WHERE {qualifier}.id = {key}"
            ).rowcount
            == 1
        )


# Statements by key that an isolated node refuses.


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(
            "INSERT INTO totals VALUES ({store}, '2027-01-08', 1) ON CONFLICT (store, day) DO UPDATE SET amount = coalesce(EXCLUDED.amount, 0)",
            id="function_of_excluded",
        ),
        pytest.param(
            "UPDATE totals SET amount = amount + 1 WHERE store = {store} AND day = date_trunc('day', now())",
            id="timestamp_for_a_date_key",
        ),
        pytest.param(
            "UPDATE totals SET amount = amount + 1 WHERE store = {store} AND day = current_date",
            id="control_date_key",
        ),
        pytest.param(
            "INSERT INTO totals VALUES ({store}, '2027-01-08', 1) ON CONFLICT (store, day) DO UPDATE SET amount = EXCLUDED.amount",
            id="control_excluded",
        ),
    ],
)
def test_isolated_node_accepts_a_write_that_needs_no_stored_value(start_cluster, statement):
    """A node that reaches no other accepts a statement that lists full keys and reads no stored value."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE totals (store int, day date, amount int, PRIMARY KEY (store, day))"
    )
    connection, _ = connect_as_own_client(cluster, 0)
    cluster.partition_nodes(0)
    wait_until(
        lambda: (
            fetch_value(connection, "SELECT count(*) FROM system.nodes WHERE state = 'up'") == 1
        ),
        description="n0 is isolated",
    )
    for store in range(1, 21):
        connection.execute(statement.format(store=store))


@pytest.mark.parametrize("returned_column", ["id", "code"])
def test_isolated_node_returns_a_generated_uuid(start_cluster, returned_column):
    """The returned value needs no stored row."""
    cluster = start_cluster(node_count=6, memory_mib=384)
    cluster.run_statements(
        "CREATE TABLE cards (id int PRIMARY KEY, code uuid)",
        "INSERT INTO cards SELECT generate_series(1, 8)",
    )
    connection = cluster.connect()
    cluster.partition_nodes(0)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(lambda: fetch_value(connection, query) == 1, description="n0 is isolated")
    statement = (
        "UPDATE cards SET code = gen_random_uuid() "
        f"WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8) RETURNING {returned_column}"
    )
    assert len(fetch_rows(connection, statement)) == 8


@pytest.mark.parametrize("has_view", [True, False])
@pytest.mark.parametrize("driver", ["sqlalchemy", "asyncpg"])
def test_cut_off_node_accepts_an_insert_after_unrelated_ddl_of_another_client(
    cluster, driver, has_view
):
    """A client reads on the majority side, where another has created a view, and inserts with its token at a cut-off node."""
    isolate_first_node(cluster)
    cluster.run_statements(*["CREATE VIEW unrelated AS SELECT 1 AS one"] * has_view, index=1)
    reader = cluster.connect(1, "store")
    reader.execute(COUNT_ARCHIVE)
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


@pytest.mark.parametrize("source", ["id", "items.id"], ids=["unqualified", "control"])
def test_cut_off_node_accepts_a_joined_update_that_assigns_the_key_to_itself(start_cluster, source):
    cluster = start_cluster(node_count=6, memory_mib=256, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, quantity int)",
        "INSERT INTO items SELECT i, 0 FROM generate_series(1, 6) s (i)",
    )
    connection = connect_session(cluster, 0)
    cluster.partition_nodes(0)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 5)
    cursor = connection.execute(
        f"UPDATE items SET id = {source}, quantity = quantity + 1"
        " FROM (VALUES (1), (2), (3), (4), (5), (6)) sold (item_id) WHERE item_id = id"
    )
    assert cursor.rowcount == 6


def test_cut_off_node_returns_no_expression_of_an_unread_column(start_cluster):
    """Node 0 holds half of the partitions, so it cannot read all 50 keys."""
    cluster = start_cluster(6)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int, note text)",
        "INSERT INTO stock SELECT generate_series(1, 50), 10, 'old'",
    )
    connection = cluster.connect()
    cluster.partition_nodes(0)
    keys = list(range(1, 51))
    update = "UPDATE stock SET note = 'new' WHERE id = ANY (%s) RETURNING "
    assert fetch_rows(connection, update + "upper(note)", [keys]) == [("NEW",)] * 50
    with pytest.raises(psycopg.Error) as error:
        connection.execute(update + "quantity + 1", [keys])
    assert error.value.sqlstate == "58R01"


def test_cut_off_node_accepts_an_upsert_that_returns_a_constant(start_cluster):
    cluster = start_cluster(6)
    cluster.run_statements("CREATE TABLE stock (id int PRIMARY KEY, quantity int)")
    connection = cluster.connect()
    cluster.partition_nodes(0)
    statement = """INSERT INTO stock SELECT generate_series(1, 50), 10
                   ON CONFLICT (id) DO UPDATE SET quantity = excluded.quantity RETURNING 1"""
    assert fetch_rows(connection, statement) == [(1,)] * 50
    with pytest.raises(psycopg.Error) as error:
        connection.execute(
            statement.replace("excluded.quantity", "stock.quantity + 1") + " + quantity"
        )
    assert error.value.sqlstate == "58R01"


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE items SET id = id, quantity = quantity + 1 WHERE id = %s",
        "INSERT INTO items VALUES (%s, 0) ON CONFLICT (id) DO UPDATE SET id = items.id, quantity = items.quantity + 1",
    ],
    ids=["update", "upsert"],
)
def test_isolated_node_accepts_the_assignment_of_a_key_to_itself(start_cluster, statement):
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, quantity int)",
        "INSERT INTO items SELECT generate_series(0, 9), 5",
    )
    connection = cluster.connect()
    cluster.partition_nodes(0)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(lambda: fetch_value(connection, query) == 1, description="n0 is isolated")
    for key in range(10):
        assert connection.execute(statement, [key]).rowcount == 1
    cluster.heal_partition()
    wait_until(lambda: fetch_value(connection, query) == 6, description="all nodes are up")
    rows = fetch_rows(connection, "SELECT * FROM items ORDER BY id")
    assert rows == [(key, 6) for key in range(10)]
