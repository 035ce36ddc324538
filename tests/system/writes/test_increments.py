"""Concurrent increments all count."""

from decimal import Decimal

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.conflicts import CONFLICT_QUERY, run_overlapping_transactions, run_transactions
from support.connections import connect_session
from support.datasets import CREATE_TOTALS, QUALIFIERS

# An upsert of a new key becomes a plain insert.

UPSERT = "INSERT INTO shop.stock VALUES (2, 1, '2027-01-08') ON CONFLICT (id) DO UPDATE SET quantity = stock.quantity + EXCLUDED.quantity"
INCREMENTS = [
    "+quantity + 1",
    "1 - (-quantity)",
    "rumordb.public.stock.quantity + 1",
    "coalesce(stock.quantity, 0) + 1",
    "CAST(quantity AS bigint) + 1",
    "(quantity + 1)::integer",
    "(CASE WHEN id = 1 THEN quantity + 1 WHEN id = 2 THEN quantity ELSE NULL END)::integer",
]


# A column reference with a schema, as SQLAlchemy writes it for a table outside the default schema.


def sum_quantities_after_concurrent_statements(start_cluster, statement):
    """Run `statement` in two overlapping transactions. Return the sum of the quantities, which starts at 0."""
    setup = [
        "CREATE SCHEMA shop",
        "CREATE TABLE shop.stock (id int PRIMARY KEY, quantity int, last_day date)",
        "INSERT INTO shop.stock VALUES (1, 0)",
    ]
    return fetch_value(
        run_overlapping_transactions(start_cluster, setup, statement, statement),
        "SELECT sum(quantity) FROM shop.stock",
    )


def run_concurrently(cluster, *statements):
    """Run each of `statements` in a transaction that has not seen the others, and commit them in order."""
    connections = [cluster.connect(autocommit=False) for _ in statements]
    for connection, statement in zip(connections, statements, strict=True):
        connection.execute(statement)
    for connection in connections:
        connection.commit()


@pytest.mark.parametrize("qualifier", QUALIFIERS)
def test_concurrent_increments_of_a_qualified_column_all_count(start_cluster, qualifier):
    """Concurrent increments all count."""
    statement = (
        f"UPDATE shop.stock SET quantity=({qualifier}.quantity + 1) WHERE {qualifier}.id = 1"
    )
    assert sum_quantities_after_concurrent_statements(start_cluster, statement) == 2


@pytest.mark.parametrize(
    "suffix",
    [
        pytest.param(
            ", last_day = greatest(stock.last_day, EXCLUDED.last_day)",
            id="beside_an_assignment_that_reads_the_row",
        ),
        pytest.param(" WHERE EXCLUDED.quantity > 0", id="with_a_condition"),
        pytest.param(", last_day = EXCLUDED.last_day", id="control"),
    ],
)
def test_concurrent_upsert_increments_of_a_new_key_all_count(start_cluster, suffix):
    """Concurrent increments all count, with any predicate or ON CONFLICT."""
    assert sum_quantities_after_concurrent_statements(start_cluster, UPSERT + suffix) == 2


@pytest.mark.parametrize("is_concurrent", [False, True])
@pytest.mark.parametrize("kind", ["upsert", "update"])
def test_coalesced_increment_of_a_concurrent_null_counts_or_is_listed(
    start_cluster, kind, is_concurrent
):
    """An increment through coalesce must not vanish if a concurrent write has stored a NULL."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(CREATE_TOTALS)
    statements = [
        f"INSERT INTO totals AS t (id, {column}) VALUES (1, 5) ON CONFLICT (id) "
        f"DO UPDATE SET {column} = coalesce(t.{column}, 0) + EXCLUDED.{column}"
        for column in ("sold", "returned")
    ]
    if kind == "update":
        cluster.run_statements("INSERT INTO totals VALUES (1, 5, 0)")
        statements = [
            f"UPDATE totals SET returned = {value} WHERE id = 1"
            for value in ("NULL", "coalesce(returned, 0) + 5")
        ]
    run_transactions(cluster, statements, is_concurrent)
    connection = cluster.connect()
    rows = fetch_rows(connection, "SELECT sold, returned FROM totals")
    assert rows == [(5, 5)] or fetch_rows(connection, CONFLICT_QUERY)


@pytest.mark.parametrize(
    "column_name", ["days", pytest.param("day_count", id="control_other_column_name")]
)
def test_increment_with_a_named_argument_counts(start_cluster, column_name):
    """Concurrent `SET c = c + x` all count if `x` does not read the row."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        f"CREATE TABLE loans (id int PRIMARY KEY, term interval, {column_name} int)",
        "INSERT INTO loans VALUES (1, '1 day', 0)",
    )
    connections = [cluster.connect(autocommit=False) for _ in range(2)]
    for connection in connections:
        connection.execute("UPDATE loans SET term = term + make_interval(days => 2) WHERE id = 1")
    for connection in connections:
        connection.commit()
    assert fetch_value(cluster.connect(), "SELECT term::text FROM loans") == "5 days"


@pytest.mark.parametrize(
    "update_clause",
    [
        pytest.param(
            "total = t.total + EXCLUDED.total, highest = greatest(t.highest, EXCLUDED.highest)",
            id="other_assignment",
        ),
        pytest.param(
            "total = t.total + EXCLUDED.total WHERE EXCLUDED.total <> 0", id="condition_on_excluded"
        ),
        pytest.param("total = t.total + EXCLUDED.total", id="control_only_increment"),
    ],
)
def test_concurrent_upserts_of_a_new_key_count_each_increment(start_cluster, update_clause):
    """Concurrent increments in DO UPDATE all count, also if the statement finds no row yet."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE totals (id int PRIMARY KEY, total int, highest int)")
    statement = (
        f"INSERT INTO totals AS t VALUES (1, 5, 5) ON CONFLICT (id) DO UPDATE SET {update_clause}"
    )
    first, second = connect_session(cluster), connect_session(cluster)
    with first.transaction():
        first.execute(statement)
        second.execute(statement)
        second.execute(statement)
    second.execute("CALL rumordb.wait_until_visible()")
    assert fetch_value(first, "SELECT total FROM totals") == 15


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
