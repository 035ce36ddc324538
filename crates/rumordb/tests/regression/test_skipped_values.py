"""The conflicts of writes that miss a row at a single cut-off node."""

import json

from conftest import fetch_rows, wait_until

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
