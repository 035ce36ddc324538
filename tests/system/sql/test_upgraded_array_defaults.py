"""An `ARRAY[...]` default that the previous release has stored."""

import pytest
from support.cluster import fetch_value
from support.upgrades import start_previous_cluster, upgrade_nodes

pytestmark = pytest.mark.upgrade


def check_default_after_upgrade(start_cluster, expression):
    cluster = start_previous_cluster(
        start_cluster,
        f"CREATE TABLE mixes (id int PRIMARY KEY, weights float8[] DEFAULT {expression})",
        "INSERT INTO mixes (id) VALUES (1)",
        node_count=1,
    )
    upgrade_nodes(cluster, 0)
    connection = cluster.connect()
    connection.execute("INSERT INTO mixes (id) VALUES (2)")
    assert fetch_value(connection, "SELECT weights FROM mixes WHERE id = 2") == [0.25, 0.75]


def test_array_default_applies_after_an_upgrade(start_cluster):
    check_default_after_upgrade(start_cluster, "ARRAY[1 / 4.0, 3 / 4.0]")


def test_array_default_applies_after_an_upgrade_control(start_cluster):
    check_default_after_upgrade(start_cluster, "ARRAY[0.25, 0.75]")
