"""A running store with sales, stock and prices, and with the privileges that a test chooses."""

from contextlib import ExitStack

import pytest

from support.cluster import fetch_rows, wait_until
from support.connections import capture_error
from support.stores import Store

TABLES = (
    "CREATE TABLE sales (sale_id bigint PRIMARY KEY, store_id int NOT NULL, quantity int NOT NULL DEFAULT 1, note text)",
    "CREATE TABLE payments (sale_id bigint, store_id int, amount int)",
    "CREATE TABLE stock (store_id int, item_id int, quantity int NOT NULL, label text, PRIMARY KEY (store_id, item_id))",
    "INSERT INTO stock SELECT 17, item_id, 100, 'tea' FROM generate_series(1, 3) AS item_id",
    "CREATE TABLE items (item_id int PRIMARY KEY, price int)",
    "INSERT INTO items VALUES (1, 10), (2, 20), (3, 30)",
)


PUBLICATION = """CREATE PUBLICATION shop FOR TABLE sales WHERE (store_id = current_store()),
    payments WHERE (store_id = current_store()), stock WHERE (store_id = current_store()), items"""


GRANTS = ("INSERT ON sales, payments", "INSERT, UPDATE, DELETE ON stock")


REJECTIONS = "SELECT error_code, reason FROM system.store_rejections"


@pytest.fixture
def start_store(tmp_path):
    """A function that adds a store, runs `grants`, starts it and waits for its local copy."""
    with ExitStack() as cleanup:

        def create_store(cluster, *grants, store_id=17, publication="shop"):
            store = Store(
                cluster,
                tmp_path / f"store{store_id}_{len(list(tmp_path.iterdir()))}",
                store_id,
                publication,
            )
            cleanup.callback(store.close)
            cluster.run_statements(*(f"GRANT {grant} TO store_{store_id}" for grant in grants))
            store.start()
            wait_until(lambda: store.get_status()[2], 60, "the store has its local copy")
            return store

        yield create_store


def start_shop(
    start_cluster, start_store, node_count=1, setup=(*TABLES, PUBLICATION), grants=GRANTS, **options
):
    """Return a cluster, its running store 17, a connection to the last node, and a till's connection."""
    cluster = start_cluster(node_count, **options)
    cluster.run_statements(*setup)
    store = start_store(cluster, *grants)
    return cluster, store, cluster.connect(node_count - 1), store.connect()


def read_items(store, till):
    """Return the rows of `local.items` after the next updates, or the SQLSTATE of the query."""
    store.wait_for_copy_updates(4)
    query = "SELECT * FROM local.items ORDER BY 1"
    error = capture_error(till, query)
    return error.sqlstate if error else fetch_rows(till, query)
