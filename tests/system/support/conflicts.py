"""Concurrent transactions, and the queries of their conflicts."""

import json

import psycopg

from support.cluster import fetch_rows, fetch_value
from support.connections import (
    WAIT_UNTIL_VISIBLE,
    connect_as_own_client,
    connect_two_clients,
    run_until_visible,
)

CONFLICT_QUERY = "SELECT kind, lost_values FROM system.conflicts"


def count_conflicts_by_kind(connection):
    return dict(fetch_rows(connection, "SELECT kind, count(*) FROM system.conflicts GROUP BY 1"))


def count_conflicts(connection):
    connection.execute("CALL rumordb.wait_until_visible()")
    return fetch_value(connection, "SELECT count(*) FROM system.conflicts")


# Equal concurrent DDL yields one table with the rows of both transactions.


def run_overlapping_transactions(start_cluster, setup, first_statement, second_statement):
    """Run two transactions that overlap in time, and return the first one's connection after both have committed."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, amount int)",
        "INSERT INTO sales VALUES (1, 10), (2, 20)",
        *setup,
    )
    connections = [connect_as_own_client(cluster, 0)[0] for _ in range(2)]
    for connection, statement in zip(
        connections, [first_statement, second_statement], strict=False
    ):
        connection.execute(f"BEGIN; {statement}")
    for connection in connections:
        try:
            connection.execute("COMMIT")
        except psycopg.DatabaseError:
            continue
        connection.execute("CALL rumordb.wait_until_visible()")
    return connections[0]


def run_transactions(cluster, statements, is_concurrent):
    """Commit `statements` in order. With `is_concurrent`, none of them has seen another."""
    connections = [cluster.connect(autocommit=not is_concurrent) for _ in statements]
    for connection, statement in zip(connections, statements, strict=True):
        connection.execute(statement)
    for connection in connections:
        connection.commit()


def add_conflicts(connection, table_name, conflict_count, lost_note="lost"):
    for note in (lost_note, "kept"):
        run_until_visible(
            connection,
            f"INSERT INTO {table_name} SELECT generate_series(1, {conflict_count}), '{note}'",
        )


def start_with_writer(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.create_roles("writer")
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, unused int)",
        "CREATE TABLE staging (id int PRIMARY KEY, unused int)",
    )
    return cluster, cluster.connect(role="writer")


def fetch_lost_values(connection):
    rows = fetch_rows(connection, "SELECT kind, lost_values FROM system.conflicts ORDER BY 1, 2")
    return [(kind, json.loads(values)) for kind, values in rows]


def run_interleaved(cluster, earlier, concurrent, later):
    """Run `earlier` and `later` in one transaction, and `concurrent` between them as another client.

    Return the connection of the transaction, and False if the transaction failed with 40001 or 42P01.
    """
    connection, other = cluster.connect(), cluster.connect(role="other")
    try:
        with connection.transaction():
            for statement in earlier:
                connection.execute(statement)
            for statement in (*concurrent, WAIT_UNTIL_VISIBLE):
                other.execute(statement)
            for statement in later:
                connection.execute(statement)
    except (psycopg.errors.SerializationFailure, psycopg.errors.UndefinedTable):
        return connection, False
    return connection, True


def list_conflicts(connection):
    return fetch_rows(connection, "SELECT kind, primary_key, lost_values FROM system.conflicts")


def run_concurrently(start_cluster, setup, earlier_statement, later_statement):
    """Return the rows of `visitors` and the conflicts. Neither statement has seen the other."""
    first, second = connect_two_clients(start_cluster, setup)
    second.execute(f"BEGIN; {later_statement}")
    run_until_visible(first, earlier_statement)
    run_until_visible(second, "COMMIT")
    return fetch_rows(second, "TABLE visitors ORDER BY id"), fetch_lost_values(second)


def fetch_conflicts(connection):
    return fetch_rows(connection, "SELECT kind, lost_values::text FROM system.conflicts")


def count_matching_conflicts(connection, condition="true"):
    return fetch_value(connection, f"SELECT count(*) FROM system.conflicts WHERE {condition}")


def list_lost_values(connection, column, key=None):
    """Return the values of `column` in the lost_values of the conflicts, of the row with id=`key` if that is given."""
    rows = fetch_rows(connection, "SELECT primary_key, lost_values FROM system.conflicts")
    return [
        json.loads(lost).get(column)
        for primary_key, lost in rows
        if key in (None, json.loads(primary_key)["id"])
    ]


def assert_value_is_current_or_listed(connection, table, column, key, value):
    current_values = [
        row[0] for row in fetch_rows(connection, f"SELECT {column} FROM {table} WHERE id = {key}")
    ]
    conflicts = fetch_rows(
        connection, "SELECT primary_key, kind, lost_values, winning_values FROM system.conflicts"
    )
    assert value in current_values + list_lost_values(connection, column, key), (
        f"the acknowledged {column}={value!r} of id={key} is neither in the row ({current_values}) nor in lost_values: {conflicts}"
    )
