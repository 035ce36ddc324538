"""Deep and long statements."""

import pytest
from support.cluster import fetch_value
from support.connections import capture_error
from support.resources import (
    assert_memory_is_within_limit,
    assert_nodes_are_running,
    create_numbers,
)

# Statements that end a node


@pytest.mark.parametrize(
    "build_query",
    [
        pytest.param(
            lambda: "SELECT " + " + ".join(["t.when"] * 200_000) + ' FROM (SELECT 1 AS "when") t',
            id="control",
        ),
        pytest.param(
            lambda: (
                "SELECT CASE WHEN true THEN "
                + " + ".join(["t.when"] * 200_000)
                + ' END FROM (SELECT 1 AS "when") t'
            ),
            id="column_called_when",
        ),
        pytest.param(lambda: "SELECT (1)" + ".a" * 400_000, id="field_selections"),
        pytest.param(
            lambda: "SELECT * FROM t" + " UNPIVOT (a FOR b IN (c))" * 60_000, id="unpivot_clauses"
        ),
        pytest.param(
            lambda: (
                "SELECT count(*) FROM numbers WHERE ("
                + "id, " * 150_000
                + "id) = ("
                + "category, " * 150_000
                + "id)"
            ),
            id="row_comparison",
        ),
    ],
)
def test_deep_statement_does_not_overflow_stack(start_cluster, build_query):
    """A statement past a limit fails at once, and the connection stays usable."""
    cluster = start_cluster(node_count=1, memory_mib=2048)
    create_numbers(cluster, 10)
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '20s'")
    capture_error(connection, build_query())
    assert_nodes_are_running(cluster)
    assert fetch_value(connection, "SELECT 1") == 1


@pytest.mark.parametrize("step_count", [pytest.param(6, id="control"), 15])
def test_chain_of_projections_stays_within_memory_limit(start_cluster, step_count):
    """The planner does not expand a query of 1.2 KB on a table of 10 rows without a bound."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_numbers(cluster, 10)
    steps = "".join(
        f", step{index + 1} AS (SELECT CASE WHEN x < {index} THEN x + 1 ELSE x END AS x FROM step{index})"
        for index in range(step_count)
    )
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '20s'")
    capture_error(
        connection,
        f"WITH step0 AS (SELECT category AS x FROM numbers){steps} SELECT sum(x) FROM step{step_count}",
    )
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize("depth", [pytest.param(6, id="control"), 24])
def test_nested_coalesce_stays_within_memory_limit(start_cluster, depth):
    """An expression within the nesting limit runs or fails with 54001."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_numbers(cluster, 10)
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '20s'")
    capture_error(
        connection,
        "SELECT " + "coalesce(" * depth + "category + 1" + ", id)" * depth + " FROM numbers",
    )
    assert_memory_is_within_limit(cluster)


def test_long_chains_of_common_tables_return_their_answers(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_numbers(cluster, 10)
    connection = cluster.connect()
    for expression, clause, expected in [
        ("x + x", "", 45 << 25),
        ("coalesce(x, 1)", "", 45),
        ("CASE WHEN x < 20 THEN x + 1 ELSE x END", "WHERE x > 0", 180),
        ("CASE WHEN x < 20 THEN x + 1 ELSE x END", "GROUP BY 1", 20),
        ("CASE WHEN x < 20 THEN x + 1 ELSE x END", "LIMIT 7", 140),
    ]:
        steps = "".join(
            f", s{index + 1} AS (SELECT {expression} AS x FROM s{index} {clause})"
            for index in range(25)
        )
        assert (
            fetch_value(
                connection,
                f"WITH s0 AS (SELECT category AS x FROM numbers){steps} SELECT sum(x) FROM s25 WHERE x > 0",
            )
            == expected
        )
    assert (
        fetch_value(
            connection,
            "SELECT sum("
            + "coalesce(" * 40
            + "nullif(category, 0)"
            + ", id)" * 40
            + ") FROM numbers",
        )
        == 55
    )
    assert (
        capture_error(
            connection,
            "SELECT " + "coalesce(" * 40 + "category" + " + 1, id)" * 40 + " FROM numbers",
        ).sqlstate
        == "54001"
    )
    assert_memory_is_within_limit(cluster)


def test_keyword_used_as_name_does_not_hide_deep_expression(start_cluster):
    connection = start_cluster(node_count=1, memory_mib=1024).connect()
    for operand in ["when", "1::when", "1 COLLATE when"]:
        assert (
            capture_error(
                connection, f"SELECT CASE WHEN true THEN {' + '.join([operand] * 100_000)} END"
            ).sqlstate
            == "54001"
        )
