"""The exact outcome of writes by key whose rows are at a single cut-off node."""

import psycopg
import pytest
from conftest import fetch_rows, wait_until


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
