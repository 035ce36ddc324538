"""A node that is catching up applies the current passwords."""

import os
import time

import psycopg
import pytest
from support.cluster import fetch_value, wait_until
from support.connections import create_ordinary_role, try_statement


def write_backlog(cluster, backlog_mib):
    """Insert `backlog_mib` MiB of incompressible rows at n0."""
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE photos (id int PRIMARY KEY, photo bytea)")
        for photo_id in range(backlog_mib):
            connection.execute(
                "INSERT INTO photos VALUES (%s, %s)", [photo_id, os.urandom(1 << 20)]
            )


def wait_until_nodes_are_up(cluster):
    """Wait until n0 and n2 both list all nodes as up, and then 3 s for gossip."""
    query = "SELECT bool_and(state = 'up') FROM system.nodes"
    for index in (0, 2):
        with cluster.connect(index) as connection:
            wait_until(
                lambda connection=connection: fetch_value(connection, query),
                120,
                f"n{index} lists all nodes as up",
            )
    time.sleep(3)


def check_restarted_node_refuses_the_old_password(start_cluster, backlog_mib):
    cluster = start_cluster(3)
    create_ordinary_role(cluster).close()
    cluster.run_statements(
        "CREATE TABLE salaries AS SELECT 98765 AS amount", "GRANT SELECT ON salaries TO analyst"
    )
    cluster.kill_nodes(2)
    write_backlog(cluster, backlog_mib)
    cluster.run_statements("ALTER ROLE analyst PASSWORD 'a-new-password'")
    cluster.start_nodes()
    wait_until_nodes_are_up(cluster)
    try:
        connection = cluster.connect(2, role="analyst")
    except psycopg.OperationalError:
        return
    pytest.fail(
        f"n2 has accepted the old password, and the session has read {try_statement(connection, 'SELECT * FROM salaries')}"
    )


def test_restarted_node_refuses_the_old_password(start_cluster):
    check_restarted_node_refuses_the_old_password(start_cluster, 300)


def test_restarted_node_refuses_the_old_password_control(start_cluster):
    check_restarted_node_refuses_the_old_password(start_cluster, 0)
