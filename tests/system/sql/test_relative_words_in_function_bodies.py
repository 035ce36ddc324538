"""Text literals such as 'today' in a function that calls a function of an earlier release."""

import pytest
from support.cluster import fetch_value
from support.upgrades import start_previous_cluster, upgrade_nodes


@pytest.mark.upgrade
@pytest.mark.xfail_cases(
    "equal_text", reason="the text is refused as the called function's date literal", strict=True
)
@pytest.mark.parametrize("label", ["today", "current"], ids=["equal_text", "control"])
def test_relative_literal_of_an_older_function_does_not_refuse_a_label(start_cluster, label):
    cluster = start_previous_cluster(
        start_cluster,
        "CREATE FUNCTION get_day() RETURNS date LANGUAGE sql RETURN 'today'::date",
        node_count=1,
    )
    upgrade_nodes(cluster, 0)
    cluster.run_statements(
        f"CREATE FUNCTION format_day() RETURNS text LANGUAGE sql RETURN '{label}' || get_day()"
    )
    assert fetch_value(cluster.connect(), "SELECT format_day()").startswith(label)
