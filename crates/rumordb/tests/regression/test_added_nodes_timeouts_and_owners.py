"""Majorities of joining nodes, timeouts after a commit, and restored views of dropped roles."""

import ipaddress
import time
from contextlib import suppress

import psycopg
import pytest
from conftest import ROLE_PASSWORD, fetch_rows, fetch_value, run_rumordb, wait_until
from test_backup import back_up_and_restore
from test_membership import connect_with_token, count_nodes, get_node_paths
from test_operations import drop_packets


@pytest.mark.parametrize("added_count", [2, 1], ids=["two_nodes", "control"])
def test_nodes_added_to_a_minority_do_not_expire_rows(start_cluster, spawn_node, added_count):
    """n1 and n2 remove the policy. n0 still has it, and reaches only the added nodes."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE events (id int PRIMARY KEY, day date NOT NULL)"
        " WITH (retention_column = day, retention_period = '1 year')"
    )
    minority, majority = (connect_with_token(cluster, index) for index in (0, 1))
    first_address = ipaddress.ip_address(cluster.nodes[0]["address"])
    minority_set, majority_set = (
        "{" + ", ".join(str(first_address + index) for index in indexes) + "}"
        for indexes in ((0, 3, 4), (1, 2))
    )
    with drop_packets(
        f"ip saddr {minority_set} ip daddr {majority_set}",
        f"ip saddr {majority_set} ip daddr {minority_set}",
    ):
        wait_until(lambda: count_nodes(cluster, 0, "down") == 2)
        majority.execute("ALTER TABLE events RESET (retention_column, retention_period)")
        minority.execute("INSERT INTO events VALUES (1, '2000-01-01')")
        options = ["--data-dir", cluster.directory, "--dsn", cluster.nodes[0]["dsn"]]
        run_rumordb("admin", "add-node", *options, "--count", added_count)
        for node in cluster.nodes[3:]:
            spawn_node(*get_node_paths(cluster, int(node["name"][1:])))
        wait_until(lambda: count_nodes(cluster, 0, "down") == 2)
        time.sleep(15)  # Several expiry rounds run.
        assert fetch_rows(minority, "SELECT table_name FROM system.expiries") == []


@pytest.mark.parametrize("setting", ["session_token", "last_commit"])
def test_timeout_does_not_fail_a_query_string_after_its_commit(start_cluster, setting):
    """The first commit of an isolated node takes longer than `statement_timeout`."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    connection = connect_with_token(cluster, 0)
    connection.execute("SET statement_timeout = '200ms'")
    cluster.partition_nodes(0)
    is_acknowledged = False
    with suppress(psycopg.errors.QueryCanceled):
        connection.execute(f"INSERT INTO sales VALUES (1); SHOW rumordb.{setting}")
        is_acknowledged = True
    connection.execute("RESET statement_timeout")
    assert fetch_value(connection, "SELECT count(*) FROM sales") == is_acknowledged


def test_restored_view_of_a_dropped_owner_keeps_its_privileges(start_cluster, tmp_path):
    """The view is unreadable until it gets a new owner, and then reads with that owner's privileges."""
    source, target = start_cluster(node_count=1), start_cluster(node_count=1)
    source.run_statements(
        "CREATE TABLE salaries (id int PRIMARY KEY)",
        "INSERT INTO salaries VALUES (1)",
        "CREATE ROLE author",
        f"CREATE ROLE analyst LOGIN PASSWORD '{ROLE_PASSWORD}'",
        "CREATE VIEW employees AS SELECT id FROM salaries",
        "GRANT SELECT ON employees TO analyst",
        "ALTER VIEW employees OWNER TO author",
        "DROP ROLE author",
    )
    back_up_and_restore(source, target, tmp_path / "backup")
    for cluster in (source, target):
        analyst = cluster.connect(role="analyst")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            analyst.execute("SELECT * FROM employees")
        cluster.run_statements("ALTER VIEW employees OWNER TO rumordb")
        assert fetch_rows(analyst, "SELECT * FROM employees") == [(1,)]
