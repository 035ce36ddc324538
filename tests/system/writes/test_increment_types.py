"""Casts, rounding and overflow in increments."""

import asyncio
from decimal import Decimal

import asyncpg
import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import connect_with_token, poll_until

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
# The type, the old value, the subtracted terms, and the result.
CASES = [
    ("numeric(5,2)", 900, "1000", -100),
    ("numeric(5,2)", 900, "600 - 600", -300),
    ("numeric(5,2)", 900, "1000.001", -100),
    ("numeric(2,2)", 0.5, "1", -0.5),
    ("smallint", 30_000, "20000 - 20000", -10_000),
    ("integer", 2_000_000_000, "3000000000 - 1", -1_000_000_001),
]


def create_cast_tables(cluster, cases):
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


def create_amount_tables(cluster):
    for index, (column_type, old_value, _, _) in enumerate(CASES):
        cluster.run_statements(
            f"CREATE TABLE t{index} (id int PRIMARY KEY, n {column_type})",
            f"INSERT INTO t{index} VALUES (1, {old_value}), (2, {old_value}), (3, NULL)",
        )


def wait_until_healed(cluster, connection):
    cluster.heal_partition()
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    assert poll_until(lambda: fetch_rows(connection, query), [(6,)], 60) == [(6,)]
    connection.execute("CALL rumordb.wait_until_visible()")


def list_increments(index, terms):
    return [
        f"UPDATE t{index} SET n = n - {terms} WHERE id IN (1, 3)",
        f"INSERT INTO t{index} AS t VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET n = t.n - {terms}",
    ]


def test_connected_node_stores_the_results_of_postgresql(start_cluster):
    cluster, cases = start_cluster(node_count=1), INCREMENTS + ROUNDED_SUMS
    create_cast_tables(cluster, cases)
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
    create_cast_tables(cluster, INCREMENTS)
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
    create_cast_tables(cluster, cases)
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
    create_cast_tables(cluster, [(column_type, old_value, None, None)])
    connection = cluster.connect()
    with connection.transaction():
        connection.execute(f"UPDATE t0 SET n = {value} WHERE id = 1", {"x": argument})
        cluster.run_statements("UPDATE t0 SET n = n + 7 WHERE id = 1")
    assert fetch_value(connection, "SELECT n FROM t0 WHERE id = 1") == expected_value
    assert fetch_rows(connection, "SELECT kind FROM system.conflicts") == expected_kinds


def test_parameters_of_a_sum_are_described_with_the_column_type(start_cluster):
    cluster = start_cluster(node_count=1)
    create_cast_tables(cluster, [("bigint", LARGE, None, None)])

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


def test_cut_off_node_accepts_an_amount_that_exceeds_the_column_type(start_cluster):
    """The second run of each statement overflows, which the cut-off node cannot know."""
    cluster = start_cluster(6, memory_mib=256)
    create_amount_tables(cluster)
    cluster.partition_nodes(0)
    reader, writer = connect_with_token(cluster, 1), cluster.connect(0)
    for index in range(len(CASES)):
        reader.execute(f"UPDATE t{index} SET n = n")
    [(token,)] = fetch_rows(reader, "SHOW rumordb.session_token")
    writer.execute(f"SET rumordb.session_token = '{token}'")
    for index, (_, _, terms, _) in enumerate(CASES):
        for statement in list_increments(index, terms) * 2:
            writer.execute(statement)
    cluster.heal_partition()
    query = "SELECT kind, count(*) FROM system.conflicts GROUP BY kind"
    expected_rows = [("failed_increment", 2 * len(CASES))]
    assert poll_until(lambda: fetch_rows(reader, query), expected_rows, 60) == expected_rows
    for index, (_, _, _, result) in enumerate(CASES):
        rows = fetch_rows(reader, f"TABLE t{index} ORDER BY id")
        assert rows == [(1, result), (2, result), (3, None)]
    query = "SELECT DISTINCT lost_values FROM system.conflicts WHERE table_name = 't0'"
    assert fetch_rows(reader, query) == [('{"n": -1000.00}',)]


def test_only_the_result_of_an_increment_must_fit_the_column_type(start_cluster):
    cluster = start_cluster(1)
    create_amount_tables(cluster)
    connection = cluster.connect()
    dependent_zero = "(SELECT count(*) FROM (VALUES (1)) v (x) WHERE x = n)"
    for index, (_, _, terms, result) in enumerate(CASES):
        increments = list_increments(index, terms)
        for statement in increments:
            connection.execute(statement)
        for statement in (
            *increments,
            f"UPDATE t{index} SET n = n - {terms}",
            f"UPDATE t{index} SET n = n - {terms} - {dependent_zero}",
        ):
            with pytest.raises(psycopg.errors.NumericValueOutOfRange):
                connection.execute(statement)
        rows = fetch_rows(connection, f"TABLE t{index} ORDER BY id")
        assert rows == [(1, result), (2, result), (3, None)]


def test_concurrent_increment_counts_beside_one_with_a_large_amount(start_cluster):
    cluster = start_cluster(1)
    create_amount_tables(cluster)
    connection = cluster.connect()
    with connection.transaction():
        connection.execute("UPDATE t0 SET n = n - 1000 WHERE id = 1")
        cluster.run_statements("UPDATE t0 SET n = n + 1 WHERE id = 1")
    assert fetch_rows(connection, "SELECT n FROM t0 WHERE id = 1") == [(-99,)]


def test_cut_off_node_accepts_integer_terms_whose_sum_overflows(start_cluster):
    cluster = start_cluster(6, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE counters (id int PRIMARY KEY, n int)",
        "INSERT INTO counters SELECT generate_series(1, 8), 2000000000",
    )
    cluster.partition_nodes(0)
    connect_with_token(cluster, 0).execute(
        "UPDATE counters SET n = n - 2000000000 - 2000000000 WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8)"
    )


def test_cut_off_node_stores_the_sums_of_a_connected_node(start_cluster):
    """Each table starts as a copy of `expected_<index>`, whose sums are plain assignments."""
    cases = [
        ("numeric(10,2)", "t.n - 0.125"),
        ("numeric(10,2)", "t.n + 0.005"),
        ("numeric(10,2)", "t.n - 0.1251"),
        ("numeric(10,2)", "t.n - 0.125::float8"),
        ("numeric(10,2)", "t.n - 1 / 8.0"),
        ("numeric(10,2)", "t.n - t.id * 0.005"),
        ("numeric(10,2)", "CAST(t.n - 0.125 AS numeric(10,2))"),
        ("integer", "t.n - 0.5"),
        ("integer CHECK (n > -9)", "t.n + 1.5"),
        ("integer", "t.n + 0.5::float8"),
        ("bigint", "t.n - 1.5::float8"),
        ("smallint", "(t.n - 0.5)::smallint"),
    ]
    cluster = start_cluster(6, memory_mib=256)
    connection = connect_with_token(cluster, 1)
    for index, (column_type, value) in enumerate(cases):
        for table in (f"t{index}", f"expected_{index}"):
            connection.execute(
                f"CREATE TABLE {table} (id int PRIMARY KEY, n {column_type});"
                f"INSERT INTO {table} SELECT id, nullif(id % 8 - 3, 4) FROM generate_series(0, 15) id"
            )
        for _ in range(2):
            connection.execute(f"UPDATE expected_{index} t SET n = 1 * ({value})")
    connection.execute("CALL rumordb.wait_until_visible()")
    writer = connect_with_token(cluster, 0)
    cluster.partition_nodes(0)
    connection.execute("UPDATE expected_0 SET n = n WHERE id = 0")
    [(token,)] = fetch_rows(connection, "SHOW rumordb.session_token")
    writer.execute(f"SET rumordb.session_token = '{token}'")
    upserted_rows = ", ".join(f"({key}, 0)" for key in range(8, 16))
    with writer.transaction():
        for index, (_, value) in [*enumerate(cases)] * 2:
            writer.execute(f"UPDATE t{index} t SET n = {value} WHERE id = ANY (%s)", [[*range(8)]])
            writer.execute(
                f"INSERT INTO t{index} AS t VALUES {upserted_rows} ON CONFLICT (id) DO UPDATE SET n = {value}"
            )
    wait_until_healed(cluster, writer)
    for index, case in enumerate(cases):
        expected_rows = fetch_rows(writer, f"TABLE expected_{index} ORDER BY id")
        assert fetch_rows(writer, f"TABLE t{index} ORDER BY id") == expected_rows, case
    assert fetch_rows(writer, "TABLE system.conflicts") == []


def test_only_a_node_that_reads_the_row_reports_an_overflow_of_a_partial_sum(start_cluster):
    cluster = start_cluster(6, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE counters (id int PRIMARY KEY, n int)",
        "INSERT INTO counters SELECT generate_series(1, 3), 2000000000",
    )
    reader, writer = connect_with_token(cluster, 1), connect_with_token(cluster, 0)
    templates = [
        "UPDATE counters SET n = {} WHERE id = 1",
        "UPDATE counters SET n = ({})::int WHERE id = 2",
        "INSERT INTO counters VALUES (3, 0) ON CONFLICT (id) DO UPDATE SET n = {}",
    ]
    for template in templates:
        with pytest.raises(psycopg.errors.NumericValueOutOfRange):
            writer.execute(template.format("counters.n + 2000000000 - 2000000000"))
    cluster.partition_nodes(0)
    reader.execute("UPDATE counters SET n = n")
    [(token,)] = fetch_rows(reader, "SHOW rumordb.session_token")
    writer.execute(f"SET rumordb.session_token = '{token}'")
    for template in templates:
        writer.execute(template.format("counters.n - %s - %s"), [2_000_000_000] * 2)
    cluster.heal_partition()
    query, expected_rows = "SELECT DISTINCT n FROM counters", [(-2_000_000_000,)]
    assert poll_until(lambda: fetch_rows(reader, query), expected_rows, 60) == expected_rows


@pytest.mark.parametrize(
    ("column_type", "old_value", "value", "expected"),
    [
        pytest.param(
            "bigint", 5 * 10**18, f"n - {5 * 10**18} - {5 * 10**18}", -5 * 10**18, id="bigint"
        ),
        pytest.param(
            "numeric(10,2)", 1, "(n - 0.25)::numeric(10,2) - 0.125", Decimal("0.63"), id="outer_tie"
        ),
    ],
)
def test_cut_off_node_computes_a_rare_sum(start_cluster, column_type, old_value, value, expected):
    cluster = start_cluster(6, memory_mib=256)
    cluster.run_statements(
        f"CREATE TABLE counters (id int PRIMARY KEY, n {column_type})",
        f"INSERT INTO counters SELECT generate_series(1, 8), {old_value}",
    )
    cluster.partition_nodes(0)
    connection = connect_with_token(cluster, 0)
    connection.execute(f"UPDATE counters SET n = {value} WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8)")
    wait_until_healed(cluster, connection)
    assert fetch_rows(connection, "SELECT DISTINCT n FROM counters") == [(expected,)]


def test_terms_whose_sum_overflows_leave_a_null(start_cluster):
    connection = start_cluster(1).connect()
    connection.execute("CREATE TABLE counters AS SELECT NULL::int AS n")
    query = "UPDATE counters SET n = n - 2000000000 - 2000000000 RETURNING n"
    assert fetch_rows(connection, query) == [(None,)]


def test_own_tied_increment_is_no_lost_update(start_cluster):
    cluster = start_cluster(6, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price numeric(10,2))",
        "INSERT INTO items SELECT generate_series(1, 8), 1",
    )
    connection, predicate = connect_with_token(cluster, 0), "id IN (1, 2, 3, 4, 5, 6, 7, 8)"
    assert len(fetch_rows(connection, f"SELECT * FROM items WHERE {predicate}")) == 8
    cluster.partition_nodes(0)
    connect_with_token(cluster, 0).execute("INSERT INTO items VALUES (9, 1)")
    connection.execute(f"UPDATE items SET price = price + 1 WHERE {predicate}")
    connection.execute(f"UPDATE items SET price = price - 0.125 WHERE {predicate}")
    wait_until_healed(cluster, connection)
    connection.execute(f"UPDATE items SET price = 5 WHERE {predicate}")
    connection.execute("CALL rumordb.wait_until_visible()")
    assert fetch_rows(connection, "TABLE system.conflicts") == []
