"""A connection without room in the budget of read tracking still lists each lost update."""

import pytest
from support.conflicts import list_lost_values
from support.stores import start_editing_shop

SETUP = (
    "CREATE TABLE orders (id int PRIMARY KEY, quantity int)",
    "INSERT INTO orders SELECT generate_series(1, 900), 1",
    "CREATE TABLE stock (id int PRIMARY KEY, quantity int DEFAULT 10)",
    "INSERT INTO stock SELECT generate_series(1001, 1100)",
)
INSERT = "INSERT INTO stock (id) SELECT generate_series(1, 100) RETURNING *"
RETURN_ORDERS = "UPDATE orders SET quantity = quantity + 1 RETURNING *"


def exhaust_budget(connect, connection_count, schema=""):
    for _ in range(connection_count):
        connect().execute(f"SELECT * FROM {schema}orders; COMMIT; {RETURN_ORDERS}")


def look_up_orders(connection, schema=""):
    connection.execute(
        ";".join(f"SELECT * FROM {schema}orders WHERE id = {n}" for n in range(1, 200))
    )


@pytest.mark.parametrize(
    "case",
    [
        f"{prefix}{name}"
        for prefix in ("", "control_")
        for name in ("vacuum_after_lookup", "vacuum_after_returning", "many_tables")
    ],
)
def test_lost_update_is_listed_in_a_cluster(start_cluster, case):
    cluster = start_cluster(1, memory_mib=256)
    tables = [f"archive_{number}" for number in range(70 if "many_tables" in case else 0)]
    cluster.run_statements(
        ";".join([*SETUP, *(f"CREATE TABLE {table} (id int PRIMARY KEY)" for table in tables)])
    )
    editor, other = cluster.connect(), cluster.connect()
    if "lookup" in case:
        other.execute(INSERT)
        editor.execute("SELECT quantity FROM stock WHERE id = 1")
    else:
        editor.execute(INSERT)
    for table in tables:
        editor.execute(f"SELECT * FROM {table} WHERE id = 1")
    if "control" not in case:
        exhaust_budget(cluster.connect, 130)
    look_up_orders(editor)
    editor.execute(RETURN_ORDERS)
    other.execute("UPDATE stock SET quantity = 50 WHERE id = 1")
    if "vacuum" in case:
        other.execute("DELETE FROM stock WHERE id = 1001")
        other.execute("VACUUM FULL stock")
        look_up_orders(editor)
    editor.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
    assert list_lost_values(editor, "quantity", key=1) == [50]


@pytest.mark.parametrize("case", ["exhausted", "control"])
def test_lost_update_is_listed_at_a_till(start_cluster, add_store, case):
    setup = (*SETUP, "CREATE PUBLICATION shop FOR TABLE orders, stock")
    _, store, office, till = start_editing_shop(start_cluster, add_store, 1, setup, "orders, stock")
    store.set_links()
    if case == "exhausted":
        exhaust_budget(store.connect, 50, "local.")
    till.execute(INSERT)
    look_up_orders(till, "local.")
    till.execute(RETURN_ORDERS)
    store.connect().execute("UPDATE stock SET quantity = 50 WHERE id = 1")
    till.execute("UPDATE stock SET quantity = 9 WHERE id = 1")
    store.set_links(0)
    store.wait_until_forwarded()
    office.execute("CALL rumordb.wait_until_visible()")
    assert list_lost_values(office, "quantity", key=1) == [50]
