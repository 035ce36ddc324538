"""What a write that cannot read its rows has seen of the other connections of its node."""

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_with_token, pass_token
from support.network_faults import heal_cluster, partition_cluster

KEY_COUNT = 20
CONDITION = f"id IN ({', '.join(map(str, range(KEY_COUNT)))})"
INSERT = "INSERT INTO items VALUES " + ", ".join(f"({key}, 6)" for key in range(KEY_COUNT))


def mark_failure(value, name, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(value, id=name, marks=mark)


def start_with_cut_off_node(start_cluster, *statements):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.create_roles("pool")
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
        *statements,
    )
    observer = connect_with_token(cluster, 1)
    partition_cluster(cluster, [0], connect_with_token(cluster, 0), observer)
    return cluster, observer


def list_lost_prices(connection):
    return [values["price"] for _, values in fetch_lost_values(connection)]


@pytest.mark.parametrize(
    "connection_count",
    [
        mark_failure(2, "pool", "An unread write conflicts with its client's other connections."),
        pytest.param(1, id="control"),
    ],
)
def test_pool_deletes_its_own_rows_without_a_conflict(start_cluster, connection_count):
    cluster, observer = start_with_cut_off_node(start_cluster)
    pool = [cluster.connect(0, "pool") for _ in range(connection_count)]
    pool[0].execute(INSERT)
    pool[-1].execute(f"DELETE FROM items WHERE {CONDITION}")
    heal_cluster(cluster, *pool)
    assert fetch_lost_values(observer) == []


@pytest.mark.parametrize(
    "token_receiver",
    [
        pytest.param("other", id="other_connection"),
        pytest.param("same", id="own_token"),
        pytest.param(None, id="control"),
    ],
)
def test_own_token_hides_no_unread_value_of_another_client(start_cluster, token_receiver):
    cluster, observer = start_with_cut_off_node(start_cluster)
    first, second = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    first.execute(INSERT)
    second.execute("INSERT INTO sales VALUES (1)")
    writer = connect_with_token(cluster, 0) if token_receiver == "other" else second
    if token_receiver:
        pass_token(second, writer)
    writer.execute(f"UPDATE items SET price = 7 WHERE {CONDITION}")
    heal_cluster(cluster, first, writer)
    assert list_lost_prices(observer) == [6] * KEY_COUNT


@pytest.mark.parametrize(
    "increment_count",
    [
        pytest.param(2, id="two_increments"),
        pytest.param(5, id="five_increments"),
        pytest.param(1, id="control"),
    ],
)
def test_unread_value_is_listed_after_own_increments(start_cluster, increment_count):
    cluster, observer = start_with_cut_off_node(start_cluster)
    first, second = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    first.execute(INSERT)
    second.execute("INSERT INTO sales VALUES (1)")
    for value in [*["price + 1"] * increment_count, "100"]:
        second.execute(f"UPDATE items SET price = {value} WHERE {CONDITION}")
    heal_cluster(cluster, first, second)
    assert list_lost_prices(observer) == [6 + increment_count] * KEY_COUNT


@pytest.mark.parametrize("has_other_commits", [True, False], ids=["interleaved", "consecutive"])
def test_client_overwrites_its_own_unread_values_on_connections_with_its_token(
    start_cluster, has_other_commits
):
    cluster, observer = start_with_cut_off_node(start_cluster)
    other, *pool = [connect_with_token(cluster, 0) for _ in range(7)]
    statements = [
        INSERT,
        "INSERT INTO sales VALUES (100)",
        f"UPDATE items SET price = 7 WHERE {CONDITION}",
        f"UPDATE items SET price = price + 1 WHERE {CONDITION}",
        f"UPDATE items SET price = 9 WHERE {CONDITION}",
        f"DELETE FROM items WHERE {CONDITION}",
    ]
    for index, (connection, statement) in enumerate(zip(pool, statements, strict=True)):
        if has_other_commits and "price + 1" in statement:
            statement = "SELECT 1"
        elif has_other_commits:
            other.execute(f"INSERT INTO sales VALUES ({index})")
        pass_token(pool[max(index - 1, 0)], connection)
        connection.execute(statement)
    heal_cluster(cluster, other, *pool)
    assert fetch_lost_values(observer) == []


def test_increments_on_two_connections_hide_no_unread_value(start_cluster):
    cluster, observer = start_with_cut_off_node(start_cluster)
    other, *pool = [connect_with_token(cluster, 0) for _ in range(4)]
    other.execute(INSERT)
    for index, value in enumerate(["price + 1", "price + 1", "100"]):
        pass_token(pool[max(index - 1, 0)], pool[index])
        pool[index].execute(f"UPDATE items SET price = {value} WHERE {CONDITION}")
    heal_cluster(cluster, other, *pool)
    assert list_lost_prices(observer) == [8] * KEY_COUNT


@pytest.mark.parametrize(
    ("table", "row_count"),
    [("counters", 200), ("items", 1), ("counters", 0)],
    ids=["other_table", "other_row", "control"],
)
def test_increments_of_other_rows_cause_no_conflict_with_an_own_insert(
    start_cluster, table, row_count
):
    cluster, observer = start_with_cut_off_node(
        start_cluster,
        "CREATE TABLE counters (id int PRIMARY KEY, price int)",
        f"INSERT INTO {table} SELECT generate_series(100, 299), 0",
    )
    other, first, second = [connect_with_token(cluster, 0) for _ in range(3)]
    other.execute("INSERT INTO sales VALUES (1)")
    with first.transaction():
        first.execute(INSERT)
        for key in range(100, 100 + row_count):
            first.execute(f"UPDATE {table} SET price = price + 1 WHERE id = {key}")
    pass_token(first, second)
    second.execute(f"DELETE FROM items WHERE {CONDITION}")
    heal_cluster(cluster, other, first, second)
    assert fetch_lost_values(observer) == []
