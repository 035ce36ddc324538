"""A write that skips an unreachable row is listed as a conflict."""

import json
import time

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import connect_observer
from support.node_states import wait_until_node_reports_down_nodes

# The statement with index i names the key i, which only the cut-off node has.
CASES = [
    ("UPDATE items SET price = 77 WHERE id = 0 AND version = 1", {"price": 77}),
    ("UPDATE items SET price = price * 2, version = 2 WHERE id = 1", {"version": 2}),
    ("DELETE FROM items WHERE id = 2 AND version = 1", {}),
    ("UPDATE items SET id = 103, price = 7 WHERE id = 3", {"price": 7}),
    ("UPDATE items SET price = price + n FROM (VALUES (4, 3)) v (k, n) WHERE id = k", {"price": 3}),
    ("UPDATE items SET price = 1 / (id - 5), version = 3 WHERE id IN (5, 105)", {"version": 3}),
    ("DELETE FROM items USING (VALUES (6)) v (k) WHERE id = k", {}),
    ("UPDATE items SET price = n FROM (VALUES (7, 3)) v (k, n) WHERE id = k AND n > 3", None),
    ("UPDATE items SET price = 77 WHERE id = 20 AND version = 2", None),
]


@pytest.mark.parametrize(
    "clauses",
    [
        pytest.param("price = new.price FROM (VALUES (1, 77)) new (id, price) WHERE items.id = new.id", id="values"),
        pytest.param("price = CASE id WHEN 1 THEN 77 END WHERE id IN (1)", id="case"),
        pytest.param("price = 77 WHERE id = 1 AND version = 1", id="version"),
        pytest.param("price = 77 WHERE id = 1", id="control"),
    ],
)  # fmt: skip
def test_skipped_update_lists_its_value(start_cluster, clauses):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE items (id int PRIMARY KEY, price int, version int)")
    cluster.partition_nodes(0)
    cluster.connect(0).execute("INSERT INTO items VALUES (1, 5, 1)")
    connection = cluster.connect(1)
    connection.execute(f"UPDATE items SET {clauses} RETURNING items.*")  # It must read.
    cluster.heal_partition()
    [(price,)] = wait_until(lambda: fetch_rows(connection, "SELECT price FROM items"))
    conflicts = fetch_rows(connection, "SELECT lost_values FROM system.conflicts")
    assert price == 77 or conflicts == [('{"price": 77}',)], conflicts


@pytest.mark.parametrize("is_cut_off", [True, False], ids=["cut_off", "control"])
def test_update_of_zero_rows_and_its_fallback_upsert_count_once(start_cluster, is_cut_off):
    cluster = start_cluster(memory_mib=384, thread_count=1)
    cluster.run_statements(
        "CREATE TABLE counters (id int PRIMARY KEY, hits int NOT NULL)",
        "INSERT INTO counters VALUES (0, 0)",
    )
    if is_cut_off:
        cluster.partition_nodes(0)
        wait_until_node_reports_down_nodes(cluster, 1, 1)
    connection = cluster.connect(1)
    connection.execute("INSERT INTO counters VALUES (2, 0)")
    time.sleep(2)
    connect_observer(cluster, 2).execute("INSERT INTO counters VALUES (1, 1)")  # Another client.
    if connection.execute("UPDATE counters SET hits = hits + 1 WHERE id = 1").rowcount == 0:
        connection.execute(
            "INSERT INTO counters VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET hits = counters.hits + 1"
        )
    cluster.heal_partition()
    time.sleep(6)
    observer = connect_observer(cluster, 2)
    conflicts = fetch_rows(observer, "SELECT kind FROM system.conflicts")
    assert (fetch_value(observer, "SELECT hits FROM counters WHERE id = 1"), conflicts) == (2, [])


def test_update_of_own_row_at_a_single_cut_off_node_applies_or_is_listed(start_cluster):
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE stock (id int PRIMARY KEY, quantity int)")
    cluster.partition_nodes(0)
    cluster.connect(0).execute("INSERT INTO stock VALUES (1, 0)")
    connection = cluster.connect(1)
    connection.execute("UPDATE stock SET quantity = 5 WHERE id = 1")
    cluster.heal_partition()
    [(quantity,)] = wait_until(lambda: fetch_rows(connection, "SELECT quantity FROM stock"))
    assert quantity == 5 or fetch_rows(connection, "SELECT kind FROM system.conflicts")


@pytest.mark.parametrize("is_insert_first", [True, False], ids=["insert_first", "insert_last"])
def test_write_that_misses_a_row_at_a_cut_off_node_is_listed(start_cluster, is_insert_first):
    """With "insert_last", the timestamps have the order that a fast clock at n0 gives them."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)", "INSERT INTO stock VALUES (0, 0)"
    )
    cluster.partition_nodes(0)
    insert = "INSERT INTO stock VALUES (1, 0), (2, 0), (3, 0)"
    if is_insert_first:
        cluster.connect(0).execute(insert)
    connection = cluster.connect(1)
    with connection.transaction():  # With RETURNING, a slow read is not omitted.
        update = "UPDATE stock SET quantity = quantity + 5 WHERE id IN (0, 1, 8) RETURNING *"
        assert connection.execute(update).rowcount == 1
        assert connection.execute("DELETE FROM stock WHERE id IN (2, 9) RETURNING *").rowcount == 0
        with connection.transaction(force_rollback=True):
            connection.execute("DELETE FROM stock WHERE id = 3")
        assert fetch_rows(connection, "TABLE stock") == [(0, 5)]
    if not is_insert_first:
        cluster.connect(0).execute(insert)
    cluster.heal_partition()
    rows = [(0, 5), (1, 0), (2, 0), (3, 0)]
    query = "SELECT kind, primary_key, lost_values FROM system.conflicts ORDER BY 1"
    conflicts = [
        ("skipped_delete", '{"id": 2}', "{}"),
        ("skipped_update", '{"id": 1}', '{"quantity": 5}'),
    ]
    wait_until(lambda: fetch_rows(connection, "TABLE stock ORDER BY id") == rows)
    assert fetch_rows(connection, query) == conflicts
    cluster.kill_nodes(0, 1, 2)
    cluster.start_nodes()
    connection = cluster.connect(0)
    wait_until(lambda: fetch_rows(connection, "TABLE stock ORDER BY id") == rows)
    connection.execute("INSERT INTO stock VALUES (8, 0)")
    assert fetch_rows(connection, "TABLE stock ORDER BY id") == [*rows, (8, 0)]
    assert fetch_rows(connection, query) == conflicts
    connection.execute("DELETE FROM system.conflicts")
    assert fetch_rows(connection, query) == []


def test_each_form_of_a_write_by_key_is_listed_with_its_known_values(start_cluster):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int, version int)",
        "INSERT INTO items VALUES (20, 5, 1)",
    )
    cluster.partition_nodes(0)
    cluster.connect(0).execute("INSERT INTO items SELECT generate_series(0, 7), 5, 1")
    connection = cluster.connect(1)
    for statement, _ in CASES:
        assert connection.execute(f"{statement} RETURNING items.*").rowcount == 0, statement
    cluster.heal_partition()
    query = "SELECT price, version, count(*) FROM items GROUP BY 1, 2"
    wait_until(lambda: fetch_rows(connection, query) == [(5, 1, 9)])
    rows = fetch_rows(connection, "SELECT primary_key, lost_values FROM system.conflicts")
    conflicts = {json.loads(key)["id"]: json.loads(values) for key, values in rows}
    assert conflicts == {key: values for key, (_, values) in enumerate(CASES) if values is not None}


def test_skipped_writes_change_no_row_and_have_exact_conflicts(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, label text CHECK (label <> ''), quantity int)",
        "INSERT INTO stock VALUES (1, 'new', 0)",
    )
    cluster.partition_nodes(0)
    cluster.connect(0).execute("INSERT INTO stock SELECT generate_series(2, 6), 'new', 0")
    connection = cluster.connect(1)
    for statement, row_count in [
        ("UPDATE stock SET label = 'sold' WHERE id IN (1, 2)", 1),
        ("UPDATE stock SET quantity = quantity + 5 WHERE id = 3", 0),
        ("DELETE FROM stock WHERE id = 4 RETURNING *", 0),
        ("UPDATE stock SET label = '' WHERE id = 5", 0),
        ("UPDATE stock SET label = NULL WHERE id = 6 AND label IS NULL", 0),
    ]:
        assert connection.execute(statement).rowcount == row_count, statement
    cluster.heal_partition()
    expected = [(1, "sold", 0), *((key, "new", 0) for key in range(2, 7))]
    wait_until(lambda: fetch_rows(connection, "TABLE stock ORDER BY id") == expected)
    query = "SELECT primary_key, kind, lost_values FROM system.conflicts ORDER BY 1"
    assert fetch_rows(connection, query) == [
        ('{"id": 2}', "skipped_update", '{"label": "sold"}'),
        ('{"id": 3}', "skipped_update", '{"quantity": 5}'),
        ('{"id": 4}', "skipped_delete", "{}"),
        ('{"id": 5}', "skipped_update", '{"label": ""}'),
        # The condition on `label` cannot be evaluated without the row.
        ('{"id": 6}', "skipped_update", '{"label": null}'),
    ]


@pytest.mark.parametrize(
    ("key_count", "label_length"),
    [(20_000, 1), (5000, 1000), (5000, 1)],
    ids=["many_keys", "large_values", "control"],
)
def test_skipped_conditional_update_of_a_long_key_list_is_listed(
    start_cluster, key_count, label_length
):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE stock (id int PRIMARY KEY, label text, quantity int)")
    cluster.partition_nodes(0)
    cluster.connect(0).execute("INSERT INTO stock VALUES (1, 'new', 0)")
    connection = cluster.connect(1)
    ids = ", ".join(map(str, range(key_count)))
    statement = f"UPDATE stock SET label = '{'x' * label_length}' WHERE id IN ({ids})"
    assert connection.execute(f"{statement} AND quantity < 5").rowcount == 0
    cluster.heal_partition()
    wait_until(lambda: fetch_rows(connection, "TABLE stock") == [(1, "new", 0)])
    query = "SELECT primary_key, kind FROM system.conflicts"
    assert fetch_rows(connection, query) == [('{"id": 1}', "skipped_update")]


def test_skipped_write_is_listed_for_each_form_of_its_key_list(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, label text, quantity int)",
        "CREATE TABLE thresholds AS SELECT 5 AS quantity",
    )
    cluster.partition_nodes(0)
    cluster.connect(0).execute("INSERT INTO stock SELECT generate_series(1, 6), 'new', 0")
    connection, other_keys = cluster.connect(1), list(range(100, 50_000))
    for statement, parameters in [
        ("DELETE FROM stock WHERE id = ANY (%s) AND quantity < 5", [[1, *other_keys]]),
        ("UPDATE stock SET quantity = quantity * 2 WHERE id = ANY (%s)", [[2, *other_keys]]),
        (
            "UPDATE stock SET label = 'sold' FROM unnest(%s::int[]) key WHERE id = key AND quantity < 5",
            [[3, *other_keys]],
        ),
        ("UPDATE stock SET label = 'sold' WHERE id = %s + 1 AND quantity < 5", [3]),
        (
            "DELETE FROM stock WHERE id = 5 AND quantity < (SELECT max(quantity) FROM thresholds)",
            [],
        ),
        ("DELETE FROM stock WHERE id = 6 AND quantity < random()", []),
    ]:
        assert connection.execute(statement, parameters).rowcount == 0, statement
    cluster.heal_partition()
    wait_until(lambda: len(fetch_rows(connection, "TABLE stock")) == 6)
    rows = fetch_rows(connection, "SELECT primary_key FROM system.conflicts ORDER BY 1")
    assert rows == [(f'{{"id": {key}}}',) for key in range(1, 7)]


def test_write_that_names_too_many_keys_to_list_fails_while_it_can_miss_rows(start_cluster):
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE stock (store int, item int, PRIMARY KEY (store, item))")
    statement = "DELETE FROM stock WHERE store = ANY (%(ids)s) AND item = ANY (%(ids)s)"
    connection, parameters = cluster.connect(1), {"ids": list(range(1001))}
    assert connection.execute(statement, parameters).rowcount == 0
    cluster.partition_nodes(0)
    cluster.connect(0).execute("INSERT INTO stock VALUES (1, 1)")
    with pytest.raises(psycopg.Error, match="more than 1000000 keys.*n0") as failure:
        connection.execute(statement, parameters)
    assert failure.value.sqlstate == "58R01"
    connection.execute("SET rumordb.session_token = ''")
    assert connection.execute(statement, parameters).rowcount == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a skipped write is stored with its key"
)
def test_skipped_update_without_a_key_applies_or_is_listed(start_cluster):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE items (id int PRIMARY KEY, price int, version int)")
    cluster.partition_nodes(0)
    cluster.connect(0).execute("INSERT INTO items VALUES (1, 5, 1)")
    connection = cluster.connect(1)
    connection.execute("UPDATE items SET price = 77 WHERE version = 1")
    cluster.heal_partition()
    [(price,)] = wait_until(lambda: fetch_rows(connection, "SELECT price FROM items"))
    assert price == 77 or fetch_rows(connection, "TABLE system.conflicts")
