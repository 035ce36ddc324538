"""Increments with casts around their column, and with amounts that exceed every type of the statement."""

import asyncio
from decimal import Decimal

import asyncpg
import psycopg
import pytest
from conftest import fetch_rows, fetch_value
from test_large_increments import wait_until_healed
from test_membership import connect_with_token

LARGE = 5 * 10**18
# The type, the old value, the new value as SQL, and the result of PostgreSQL.
INCREMENTS = [
    ("bigint", LARGE, f"t.n - {LARGE} - {LARGE}", -LARGE),
    ("bigint NOT NULL", -LARGE, f"{LARGE} + t.n + {LARGE}", LARGE),
    ("bigint CHECK (n < 6000000000000000000)", -LARGE, f"t.n + {2 * LARGE}", LARGE),
    ("bigint", -1, f"t.n - ({-(2**63)})::bigint", 2**63 - 1),
    ("bigint", LARGE, f"(t.n - {LARGE})::bigint - {LARGE} - 0.5", -LARGE - 1),
    ("integer", 2 * 10**9, "t.n::int - 2000000000 - 2000000000", -2 * 10**9),
    ("integer", 50_000, "(t.n - 40000)::smallint + 1", 10_001),
    ("integer", 1, "(t.n - 0.5)::bigint", 1),
    ("numeric(5,2)", 900, "(t.n - 1000)::numeric(5,2) + 1", -99),
    ("numeric(10,2)", 1, "(t.n - 0.125)::numeric(12,2)", Decimal("0.88")),
    ("numeric(10,2)", 1, "(t.n - 0.125)::numeric(10,3) + 1", Decimal("1.88")),
    ("numeric(10,2)", 1, "(t.n - 0.125)::numeric + 1", Decimal("1.88")),
    ("real", 1, "(t.n + 0.5)::real", 1.5),
]
ROUNDED_SUMS = [
    ("numeric(10,2)", 1, "(t.n - 0.125)::numeric(10,2) + 1", Decimal("1.88")),
    ("numeric(10,2)", 1, "(t.n - 0.0045)::numeric(10,3)", Decimal("1.00")),
    (
        "numeric(10,2)",
        1,
        "CASE WHEN t.id > 0 THEN (t.n - 0.125)::numeric(10,2) END",
        Decimal("0.88"),
    ),
    ("integer", 1, "(t.n - 0.5)::int + 1", 2),
    ("integer", 1, "(t.n + 0.5::float8)::int + 1", 3),
    ("integer", 1, "(t.n - 0.5)::numeric(10,0)", 1),
]


def create_tables(cluster, cases):
    cluster.run_statements(
        "; ".join(
            f"CREATE TABLE t{index} (id int PRIMARY KEY, n {column_type});"
            f"INSERT INTO t{index} SELECT generate_series(1, 4), {old_value}"
            for index, (column_type, old_value, _, _) in enumerate(cases)
        )
    )


def list_writes(cases):
    """Return statements that write each row of each table once."""
    return [
        statement
        for index, (_, _, value, _) in enumerate(cases)
        for statement in (
            f"UPDATE t{index} t SET n = {value} WHERE id IN (1, 2)",
            f"INSERT INTO t{index} AS t VALUES (3, 0), (4, 0) ON CONFLICT (id) DO UPDATE SET n = {value}",
        )
    ]


def connect_cut_off_writer(cluster):
    """Return a connection to a cut-off node that can read no row, because its token has an unreachable commit."""
    cluster.run_statements("CREATE TABLE markers (id int PRIMARY KEY)")
    other, writer = connect_with_token(cluster, 1), connect_with_token(cluster, 0)
    cluster.partition_nodes(0)
    other.execute("INSERT INTO markers VALUES (1)")
    token = fetch_value(other, "SHOW rumordb.session_token")
    writer.execute(f"SET rumordb.session_token = '{token}'")
    return writer


def assert_results(connection, cases):
    for index, case in enumerate(cases):
        assert fetch_rows(connection, f"SELECT DISTINCT n FROM t{index}") == [case[3:]], case


def test_connected_node_stores_the_results_of_postgresql(start_cluster):
    cluster, cases = start_cluster(node_count=1), INCREMENTS + ROUNDED_SUMS
    create_tables(cluster, cases)
    connection = cluster.connect()
    for statement in list_writes(cases):
        connection.execute(statement)
    assert_results(connection, cases)
    for index, (column_type, _, value, _) in enumerate(cases):
        # The sum of two terms is computed from zero in the column's type.
        if "NOT NULL" not in column_type and str(2**63) not in value:
            connection.execute(f"UPDATE t{index} SET n = NULL")
            query = f"UPDATE t{index} t SET n = {value} WHERE id = 1 RETURNING n"
            assert fetch_value(connection, query) is None, value


def test_cut_off_node_accepts_each_increment(start_cluster):
    cluster = start_cluster(6, memory_mib=256)
    create_tables(cluster, INCREMENTS)
    writer = connect_cut_off_writer(cluster)
    with writer.transaction():
        for statement in list_writes(INCREMENTS):
            writer.execute(statement)
    writer.execute(f"UPDATE t0 SET n = n - {LARGE} - {LARGE} WHERE id = 1")
    wait_until_healed(cluster, writer)
    cluster.restart_nodes()
    connection = cluster.connect()
    assert_results(connection, INCREMENTS)
    assert fetch_rows(connection, "SELECT kind, lost_values FROM system.conflicts") == [
        ("failed_increment", f'{{"n": {-2 * LARGE}}}')
    ]


@pytest.mark.parametrize("case_index", [0, 4], ids=["numeric", "float"])
def test_rounded_sum_needs_its_row(start_cluster, case_index):
    cluster, cases = start_cluster(6, memory_mib=256), [ROUNDED_SUMS[case_index]]
    create_tables(cluster, cases)
    writer = connect_cut_off_writer(cluster)
    for statement in list_writes(cases):
        with pytest.raises(psycopg.Error) as failure:
            writer.execute(statement)
        assert failure.value.sqlstate == "58R01"
    wait_until_healed(cluster, writer)
    for statement in list_writes(cases):
        writer.execute(statement)
    assert_results(writer, cases)


@pytest.mark.parametrize(
    ("column_type", "old_value", "value", "argument", "expected_value", "expected_kinds"),
    [
        ("bigint", LARGE, "n - %(x)s - %(x)s", LARGE, 7 - LARGE, []),
        (
            "numeric(10,2)",
            1,
            "(n - %(x)s)::numeric(10,2) + 1",
            Decimal("0.25"),
            Decimal("8.75"),
            [],
        ),
        ("integer", 1, "(n - %(x)s)::int + 1", 1, 8, []),
        ("integer", 1, "(n - %(x)s)::int + 1", 0.5, 1, [("concurrent_update",)]),
    ],
    ids=["large_amount", "exact_numeric", "exact_integer", "rounded"],
)
def test_type_of_a_parameter_decides_whether_concurrent_sums_add_up(
    start_cluster, column_type, old_value, value, argument, expected_value, expected_kinds
):
    cluster = start_cluster(node_count=1)
    create_tables(cluster, [(column_type, old_value, None, None)])
    connection = cluster.connect()
    with connection.transaction():
        connection.execute(f"UPDATE t0 SET n = {value} WHERE id = 1", {"x": argument})
        cluster.run_statements("UPDATE t0 SET n = n + 7 WHERE id = 1")
    assert fetch_value(connection, "SELECT n FROM t0 WHERE id = 1") == expected_value
    assert fetch_rows(connection, "SELECT kind FROM system.conflicts") == expected_kinds


def test_parameters_of_a_sum_are_described_with_the_column_type(start_cluster):
    cluster = start_cluster(node_count=1)
    create_tables(cluster, [("bigint", LARGE, None, None)])

    async def run_update():
        connection = await asyncpg.connect(cluster.nodes[0]["dsn"])
        statement = await connection.prepare(
            "UPDATE t0 SET n = n - $1 - $2 WHERE id = 1 RETURNING n"
        )
        names = [parameter.name for parameter in statement.get_parameters()]
        value = await statement.fetchval(LARGE, LARGE)
        await connection.close()
        return names, value

    assert asyncio.run(run_update()) == (["int8", "int8"], -LARGE)
