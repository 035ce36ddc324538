"""Increments whose amounts exceed the type of their column."""

import psycopg
import pytest
from conftest import fetch_rows
from test_membership import connect_with_token, poll_until

# The type, the old value, the subtracted terms, and the result.
CASES = [
    ("numeric(5,2)", 900, "1000", -100),
    ("numeric(5,2)", 900, "600 - 600", -300),
    ("numeric(5,2)", 900, "1000.001", -100),
    ("numeric(2,2)", 0.5, "1", -0.5),
    ("smallint", 30_000, "20000 - 20000", -10_000),
    ("integer", 2_000_000_000, "3000000000 - 1", -1_000_000_001),
]


def create_tables(cluster):
    for index, (column_type, old_value, _, _) in enumerate(CASES):
        cluster.run_statements(
            f"CREATE TABLE t{index} (id int PRIMARY KEY, n {column_type})",
            f"INSERT INTO t{index} VALUES (1, {old_value}), (2, {old_value}), (3, NULL)",
        )


def list_increments(index, terms):
    return [
        f"UPDATE t{index} SET n = n - {terms} WHERE id IN (1, 3)",
        f"INSERT INTO t{index} AS t VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET n = t.n - {terms}",
    ]


def test_cut_off_node_accepts_an_amount_that_exceeds_the_column_type(start_cluster):
    """The second run of each statement overflows, which the cut-off node cannot know."""
    cluster = start_cluster(6, memory_mib=256)
    create_tables(cluster)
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
    create_tables(cluster)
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
    create_tables(cluster)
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
