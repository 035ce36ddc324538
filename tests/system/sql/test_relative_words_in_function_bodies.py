"""Text literals such as 'today' in a function that calls a function of an earlier release."""

import pytest
from support.cluster import fetch_value
from support.connections import get_sqlstate
from support.upgrades import start_previous_cluster, upgrade_nodes

# Each definition has 'today' as a text, and calls a function that has it as a date.
LABEL_DEFINITIONS = [
    "() RETURNS text LANGUAGE sql RETURN 'today' || get_day()",
    "() RETURNS text LANGUAGE sql RETURN 'today' || get_default_day()",
    "(label text DEFAULT 'today' || get_day()) RETURNS text LANGUAGE sql RETURN label",
    "(label text DEFAULT 'today') RETURNS text LANGUAGE sql AS 'SELECT label || get_day()'",
]
DATE_DEFINITIONS = [
    "() RETURNS int LANGUAGE sql RETURN get_day() - 'today'::date",
    "() RETURNS date LANGUAGE sql RETURN get_default_day('today')",
    "(day date DEFAULT get_default_day('today')) RETURNS date LANGUAGE sql RETURN day",
]


@pytest.mark.upgrade
def test_relative_literal_of_an_older_function_does_not_refuse_a_label(start_cluster):
    cluster = start_previous_cluster(
        start_cluster,
        "CREATE FUNCTION get_day() RETURNS date LANGUAGE sql RETURN 'today'::date",
        "CREATE FUNCTION get_default_day(day date DEFAULT 'today') RETURNS date LANGUAGE sql RETURN day",
        node_count=1,
    )
    upgrade_nodes(cluster, 0)
    connection = cluster.connect()
    for index, definition in enumerate(LABEL_DEFINITIONS):
        connection.execute(f"CREATE FUNCTION format_day_{index}{definition}")
        assert fetch_value(connection, f"SELECT format_day_{index}()").startswith("today")
    for definition in DATE_DEFINITIONS:
        assert get_sqlstate(connection, f"CREATE FUNCTION get_date{definition}") == "0A000"
