"""Tables and statements that several subjects use."""

import pytest

from support.cluster import ROLE_PASSWORD, Cluster, fetch_rows
from support.renames import ROTATION_SETUP

CREATE_VISITORS = "CREATE TABLE visitors (id int PRIMARY KEY, label text, visits int)"
INSERT_VISITORS = "INSERT INTO visitors SELECT generate_series(1, 20), 'first', 1"
STOCK_SETUP = (
    "CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 10)"
)
CREATE_REPORT = "CREATE TABLE report AS SELECT sum(amount) AS revenue FROM sales"
QUALIFIERS = ["shop.stock", pytest.param("stock", id="control")]
CREATE_TOTALS = "CREATE TABLE totals (id int PRIMARY KEY, sold int, returned int)"
STOCK_WITH_NOTE_SETUP = (
    "CREATE TABLE stock (id int PRIMARY KEY, quantity int, note text); "
    "INSERT INTO stock VALUES (1, 10, 'first')"
)
DECREMENT = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1"
OTHER_WRITE = "UPDATE stock SET quantity = 5 WHERE id = 1"
OVERWRITE = "UPDATE stock SET quantity = 8 WHERE id = 1"
CREATE_ITEMS = (
    "CREATE TABLE items (id int PRIMARY KEY, stock int); INSERT INTO items VALUES (1, 10), (2, 20)"
)
SELECT_ITEMS = "SELECT id, stock FROM items ORDER BY id"
CREATE_ORDERS = "CREATE TABLE orders (id int PRIMARY KEY, price int); INSERT INTO orders VALUES (1, 1999), (2, 2999), (3, 3999)"
SETTINGS_SETUP = """
    CREATE TABLE settings (id int PRIMARY KEY, kind int, value text);
    INSERT INTO settings VALUES (1, 1, '10'), (2, 2, 'abc');
    CREATE TABLE kinds (kind int PRIMARY KEY, name text);
    INSERT INTO kinds VALUES (1, 'number'), (2, 'text');
    CREATE TABLE amounts (amount int PRIMARY KEY);
    INSERT INTO amounts VALUES (5), (20)
"""
CASTING_SUBQUERY = "(SELECT count(*) FROM amounts WHERE amount < s.value::int)"
JOIN_TYPES = [pytest.param("LEFT", id="left_join"), pytest.param("INNER", id="control")]
HIDDEN_TEXT = "hidden value"
HIDDEN_SALARY = "987654321.12"
CREATE_STOCK = "CREATE TABLE stock (id int PRIMARY KEY, quantity int)"
FILLED_SETUP = f"{ROTATION_SETUP}; INSERT INTO orders VALUES (1)"
CREATE_SALE_IDS = "CREATE TABLE sales (id bigint PRIMARY KEY)"
CREATE_NAMED_PRICES = "CREATE TABLE {name} (id int PRIMARY KEY, run_number int)"
CREATE_KEYLESS_SALES = "CREATE TABLE sales (cents int)"
CREATE_SALES_WITH_NOTES = "CREATE TABLE sales (id int PRIMARY KEY, note text)"
# The columns id, nullable_key, required_key and amount.
EVENTS = [(id, None if id % 7 == 0 else id % 10, id % 10, id % 4) for id in range(1, 201)]
REGION_SUBQUERY = "(SELECT region FROM stores WHERE store_id = sales.store_id)"
REFERENCE_COUNTS = pytest.mark.parametrize(
    "reference_count", [2, 1], ids=["two_references", "control_one_reference"]
)
VISITORS_SETUP = f"{CREATE_VISITORS}; INSERT INTO visitors VALUES (1, 'old', 100)"


@pytest.fixture
def settings_connection(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(SETTINGS_SETUP)
    return cluster.connect()


@pytest.fixture
def events_connection(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE events (id int PRIMARY KEY, kind text, value text)",
        "INSERT INTO events VALUES (1, 'number', '3'), (2, 'list', 'z,a,m'), (3, 'number', '2')",
    )
    return cluster.connect()


# Access control


@pytest.fixture
def staff_cluster(start_cluster):
    """A cluster in which `reader` may read only views that hide the employee with id 2."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        f"CREATE USER reader PASSWORD '{ROLE_PASSWORD}'",
        "CREATE SCHEMA staff",
        "CREATE TABLE staff.departments (department int PRIMARY KEY, is_public boolean)",
        "CREATE TABLE staff.employees (id int PRIMARY KEY, department int, note text, salary numeric(12, 2))",
        "INSERT INTO staff.departments VALUES (1, true), (2, false)",
        f"INSERT INTO staff.employees VALUES (1, 1, '1', 10), (2, 2, '{HIDDEN_TEXT}', {HIDDEN_SALARY})",
        "CREATE VIEW public_employees AS"
        " SELECT id, note, salary FROM staff.employees JOIN staff.departments USING (department) WHERE is_public",
        "GRANT SELECT ON public_employees TO reader",
    )
    return cluster


@pytest.fixture
def cluster_events_connection(start_cluster):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE events (id int PRIMARY KEY, kind text, value text)",
        """INSERT INTO events VALUES (1, 'number', '3'), (2, 'list', 'z,a,m'), (3, 'number', '2'),
                                     (4, 'list', 'z,a,m'), (5, 'list', 'z,a,m')""",
    )
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '60s'")
    return connection


@pytest.fixture
def parallel_events_connection(start_cluster):
    connection = start_cluster(1, memory_mib=256, thread_count=4).connect()
    connection.execute("CREATE TABLE events (id int PRIMARY KEY, kind text, value text)")
    connection.execute(
        "INSERT INTO events VALUES (1, 'number', '3'), (2, 'list', 'z,a'), (3, 'number', '2')"
    )
    return connection


@pytest.fixture
def tags_connection(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, tags text)",
        "INSERT INTO items VALUES (1, 'z,a,m')",
    )
    return cluster.connect()


@pytest.fixture
def item_sales_connection(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, region text, item int)",
        """INSERT INTO sales VALUES (1, 'north', 1), (2, 'north', 2), (3, 'north', 2),
                                    (4, 'south', 3)""",
    )
    return cluster.connect()


@pytest.fixture
def stores_connection(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stores (id int PRIMARY KEY, tags text)",
        "INSERT INTO stores VALUES (1, 'z,a,m'), (2, 'y,b')",
    )
    return cluster.connect()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """One cluster for the module. The tests only read `events`, and create other tables under their own names."""
    cluster = Cluster(tmp_path_factory.mktemp("sql") / "cluster", 3, 3, 512, 2)
    try:
        cluster.start_nodes()
        cluster.run_statements(
            "CREATE TABLE events (id int PRIMARY KEY, nullable_key int, required_key int, amount int)",
            "INSERT INTO events SELECT id, CASE WHEN id % 7 <> 0 THEN id % 10 END, id % 10, id % 4 FROM generate_series(1, 200) id",
        )
        yield cluster
    finally:
        cluster.close()


@pytest.fixture
def shared_connection(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("SET TimeZone = 'UTC'")
        yield connection


def group_events(key_column):
    """Return [(key, rows in the order of id)] in the order of the key, with NULL last."""
    index = 1 if key_column == "nullable_key" else 2
    keys = sorted({row[index] for row in EVENTS}, key=lambda key: (key is None, key))
    return [(key, [row for row in EVENTS if row[index] == key]) for key in keys]


@pytest.fixture
def sales_connection(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE stores (store_id int PRIMARY KEY, region text, tags text)",
        "INSERT INTO stores VALUES (1, 'north', 'z,a,m'), (2, 'south', 'y,b')",
        "CREATE TABLE sales (sale_id int PRIMARY KEY, store_id int, amount int)",
        "INSERT INTO sales VALUES (1, 1, 5), (2, 1, 7), (3, 2, 10)",
    )
    return cluster.connect()


def fetch_references(connection, body, reference_count):
    references = " UNION ALL ".join(["SELECT * FROM shared"] * reference_count)
    return fetch_rows(connection, f"WITH shared AS ({body}) {references}")


@pytest.fixture
def default_cluster(start_cluster):
    return start_cluster()


@pytest.fixture
def unprepared_connection(default_cluster):
    return default_cluster.connect(prepare_threshold=None)


CREATE_ITEM_PRICES = "CREATE TABLE items (id int PRIMARY KEY, price int)"


def start_with_items_and_archive(start_cluster):
    """Return a cluster with the roles `other` and `store`, one row in `items`, and an empty `archive`."""
    cluster = start_cluster()
    cluster.create_roles("other", "store")
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, stock int)",
        "INSERT INTO items VALUES (1, 1)",
        "CREATE TABLE archive (id int PRIMARY KEY, stock int)",
    )
    return cluster
