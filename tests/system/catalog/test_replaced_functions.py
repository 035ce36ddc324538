"""Replacing a function that a materialized view calls."""

import psycopg
import pytest
from support.cluster import fetch_value
from support.network_faults import connect_across_partition, heal_partition

CREATE_FUNCTION = "CREATE FUNCTION get_bound() RETURNS timestamptz LANGUAGE sql STABLE AS $$SELECT TIMESTAMPTZ '2026-01-01 00:00:00+00'$$"


def assert_materialized_view_refuses_now(statements, start_cluster):
    connection = start_cluster(node_count=1).connect()
    connection.execute(CREATE_FUNCTION)
    assert_report_is_constant_or_refused(statements, connection)


def assert_report_is_constant_or_refused(statements, connection):
    """One of `statements`, or the query of the materialized view `report`, must fail with SQLSTATE 0A000 or 2BP01."""
    try:
        for statement in statements:
            connection.execute(statement)
        values = [fetch_value(connection, "SELECT bound FROM report") for _ in range(2)]
    except (psycopg.errors.FeatureNotSupported, psycopg.errors.DependentObjectsStillExist):
        return
    assert values[0] == values[1], "the materialized view evaluates now() for each query"


CREATE_REPORT = "CREATE MATERIALIZED VIEW report AS SELECT get_bound() AS bound"


REPLACE_FUNCTION = "CREATE OR REPLACE FUNCTION get_bound() RETURNS timestamptz LANGUAGE sql STABLE AS $$SELECT now()$$"


def test_materialized_view_refuses_now_in_replaced_function(start_cluster):
    assert_materialized_view_refuses_now([CREATE_REPORT, REPLACE_FUNCTION], start_cluster)


def test_materialized_view_refuses_now_in_replaced_function_control(start_cluster):
    assert_materialized_view_refuses_now([REPLACE_FUNCTION, CREATE_REPORT], start_cluster)


def test_materialized_view_refuses_now_in_concurrently_replaced_function(start_cluster):
    cluster, creator, replacer = connect_across_partition(start_cluster, CREATE_FUNCTION)
    creator.execute(CREATE_REPORT)
    replacer.execute(REPLACE_FUNCTION)
    heal_partition(cluster, creator, replacer)
    assert_report_is_constant_or_refused([], creator)


@pytest.mark.parametrize("expression", ["current_user::text", "random()::text"])
def test_materialized_view_fails_until_a_concurrent_replacement_is_undone(
    start_cluster, expression
):
    definition = "CREATE OR REPLACE VIEW labels AS SELECT {} AS label"
    constant_definition = definition.format("'a'::text")
    cluster, creator, replacer = connect_across_partition(start_cluster, constant_definition)
    creator.execute("CREATE MATERIALIZED VIEW report AS SELECT label FROM labels")
    replacer.execute(definition.format(expression))
    heal_partition(cluster, creator, replacer)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="in a materialized view"):
        creator.execute("SELECT * FROM report")
    creator.execute(constant_definition)
    assert (
        fetch_value(creator, "SELECT label FROM report WHERE random() < 2 AND now() > 'epoch'")
        == "a"
    )
