"""The spellings of increments and keys, upserts of new keys, and writes of selected rows."""

from datetime import datetime
from decimal import Decimal

import pytest
from conftest import fetch_rows, fetch_value, wait_until

INCREMENTS = [
    "+quantity + 1",
    "1 - (-quantity)",
    "rumordb.public.stock.quantity + 1",
    "coalesce(stock.quantity, 0) + 1",
    "CAST(quantity AS bigint) + 1",
    "(quantity + 1)::integer",
    "(CASE WHEN id = 1 THEN quantity + 1 WHEN id = 2 THEN quantity ELSE NULL END)::integer",
]


def run_concurrently(cluster, *statements):
    """Run each of `statements` in a transaction that has not seen the others, and commit them in order."""
    connections = [cluster.connect(autocommit=False) for _ in statements]
    for connection, statement in zip(connections, statements, strict=True):
        connection.execute(statement)
    for connection in connections:
        connection.commit()


def test_each_spelling_of_an_increment_counts(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int NOT NULL)",
        "INSERT INTO stock VALUES (1, 0)",
    )
    for index, value in enumerate(INCREMENTS):
        run_concurrently(cluster, *[f"UPDATE stock SET quantity = {value} WHERE id = 1"] * 2)
        assert fetch_value(cluster.connect(), "SELECT quantity FROM stock") == 2 * (index + 1), (
            value
        )


def test_amount_of_an_increment_may_exceed_the_type_of_its_column(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity smallint)",
        "INSERT INTO stock VALUES (1, -30000)",
    )
    run_concurrently(
        cluster,
        *(
            f"UPDATE stock SET quantity = quantity + {amount} WHERE id = 1"
            for amount in (1, 40000, 40000)
        ),
    )
    cluster.restart_nodes()
    query = "SELECT quantity, kind, lost_values FROM stock, system.conflicts"
    assert fetch_rows(cluster.connect(), query) == [
        (10001, "failed_increment", '{"quantity": 40000}')
    ]


def test_sums_have_the_results_of_postgresql(start_cluster):
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE stock (id int PRIMARY KEY, quantity numeric(6, 1))")
    connection.execute("INSERT INTO stock VALUES (1, 2.5), (2, NULL)")
    for value, expected in [
        ("coalesce(quantity, 7) + 1", [3.5, 8]),
        ("quantity::int + 1", [4, None]),
        ("-quantity + 1", [-1.5, None]),
        ("-(1 - quantity)", [1.5, None]),
        ("quantity + quantity", [5, None]),
        ("CASE WHEN id = 2 THEN quantity + 1 END", [None, None]),
        ("CASE WHEN quantity > 2 THEN quantity - 2 ELSE quantity END", [0.5, None]),
    ]:
        with connection.transaction(force_rollback=True):
            connection.execute(f"UPDATE stock SET quantity = {value} WHERE id IN (1, 2)")
            assert [
                row[0] for row in fetch_rows(connection, "SELECT quantity FROM stock ORDER BY id")
            ] == expected, value


def test_upsert_of_a_new_key_keeps_a_concurrent_increment(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE totals (id int PRIMARY KEY, total int NOT NULL, highest int CHECK (highest < 9))"
    )
    for key, (clause, expected) in enumerate(
        [
            ("total = coalesce(t.total, 0) + EXCLUDED.total", (10, 5)),
            ("total = t.total + 5 WHERE t.total < 100 AND EXCLUDED.total > 0", (10, 5)),
            ("total = t.total + 5 WHERE EXCLUDED.total < 0", (5, 5)),
            ("total = t.total + 5, highest = t.highest * 2", (10, 5)),
            # These assignments are errors only for a row that the statement finds.
            ("total = t.total + 5, highest = 1 / (EXCLUDED.total - 5)", (10, 5)),
            ("total = t.total + 5, highest = 9", (10, 5)),
        ]
    ):
        statement = (
            f"INSERT INTO totals AS t VALUES ({key}, 5, 5) ON CONFLICT (id) DO UPDATE SET {clause}"
        )
        run_concurrently(cluster, statement, statement)
        assert fetch_rows(
            cluster.connect(), f"SELECT total, highest FROM totals WHERE id = {key}"
        ) == [expected], clause


KEY_CASES = [
    ("int", "100", [100.0, Decimal("1E+2")], [100.5, Decimal("100.5"), 2**40]),
    ("numeric(6, 2)", "0.1", [0.1, Decimal("1E-1")], [0.1 + 2**-50, Decimal("0.101"), 10**9]),
    ("date", "2027-01-08", [datetime(2027, 1, 8)], [datetime(2027, 1, 8, 1)]),
    ("timestamptz", "2027-01-08 10:00+02", [datetime(2027, 1, 8, 10)], [datetime(2027, 1, 8, 8)]),
    ("timestamp", "2027-01-08 10:00", [datetime.fromisoformat("2027-01-08T08:00+00:00")], []),
    ("varchar(3)", "tea", ["tea"], ["teapot"]),
]


def test_key_of_another_type_finds_its_row_and_is_accepted_by_an_isolated_node(start_cluster):
    cluster = start_cluster(node_count=6)
    connection = cluster.connect()
    connection.execute("SET TimeZone = 'Europe/Helsinki'")
    writes = []
    for index, (key_type, key, equal_values, other_values) in enumerate(KEY_CASES):
        connection.execute(
            f"CREATE TABLE items{index} (id {key_type} PRIMARY KEY, quantity int NOT NULL)"
        )
        connection.execute(f"INSERT INTO items{index} VALUES ('{key}', 0)")
        statement = f"UPDATE items{index} SET quantity = coalesce(quantity, 0) + 1 WHERE id = %s"
        writes += [
            (statement, value, int(value in equal_values)) for value in equal_values + other_values
        ]
    writes.append(("UPDATE items0 SET id = 100, quantity = 5 WHERE id = %s", 100, 1))
    for statement, value, row_count in writes:
        assert connection.execute(statement, [value]).rowcount == row_count, (statement, value)
    cluster.partition_nodes(0)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(lambda: fetch_value(connection, query) == 1, description="n0 is isolated")
    for statement, value, row_count in writes:
        assert connection.execute(statement, [value]).rowcount >= row_count, (statement, value)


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


def test_isolated_node_rounds_the_sum_of_an_increment_and_not_its_amount(start_cluster):
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price numeric(10, 2))",
        "INSERT INTO items SELECT generate_series(0, 9), 1",
    )
    connection = cluster.connect()
    cluster.partition_nodes(0)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(lambda: fetch_value(connection, query) == 1, description="n0 is isolated")
    connection.execute(
        "UPDATE items SET price = price - 0.125 WHERE id = ANY (%s)", [list(range(10))]
    )
    cluster.heal_partition()
    wait_until(lambda: fetch_value(connection, query) == 6, description="all nodes are up")
    assert fetch_rows(connection, "SELECT DISTINCT price FROM items") == [(Decimal("0.88"),)]


def test_write_of_a_selected_row_is_a_conflict_only_if_another_connection_has_changed_it(
    start_cluster,
):
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE events (id int PRIMARY KEY, quantity int)")
    update = "UPDATE {table} SET quantity = 9 WHERE id = 1"
    sequences = [
        ["DELETE FROM {table} WHERE label = 'tea'"],
        ["UPDATE {table} SET quantity = 9, label = upper(label) WHERE id = 1"],
        ["UPDATE {table} SET label = 'chai' WHERE id = 1", update],
        ["INSERT INTO events SELECT id, quantity FROM {table}", update],
        ["INSERT INTO events SELECT generate_series(10, 20000), 0", update],
        [
            "INSERT INTO {table} SELECT generate_series(10, 20000), 'mate', 0",
            "UPDATE {table} SET label = 'chai'",
            "UPDATE {table} SET label = 'cocoa', quantity = 9",
        ],
        [
            "INSERT INTO {table} VALUES (2, 'mate', 1)",
            "UPDATE {table} SET quantity = 9 WHERE id IN (1, 2)",
        ],
    ]
    for index, statements in enumerate(sequences):
        for is_changed in (False, True):
            table, connection = f"stock_{index}_{int(is_changed)}", cluster.connect()
            connection.execute(
                f"CREATE TABLE {table} (id int PRIMARY KEY, label text, quantity int)"
            )
            connection.execute(f"INSERT INTO {table} VALUES (1, 'tea', 10)")
            connection.execute(f"SELECT * FROM {table}")
            if is_changed:
                cluster.connect().execute(f"UPDATE {table} SET quantity = 8 WHERE id = 1")
            for statement in statements:
                connection.execute(statement.format(table=table))
            conflicts = fetch_rows(
                connection,
                "SELECT lost_values FROM system.conflicts WHERE table_name = %s",
                [table],
            )
            if is_changed:
                assert any('"quantity": 8' in lost_values for (lost_values,) in conflicts), (
                    statements
                )
            else:
                assert conflicts == [], statements
