"""Values that a void commit has hidden or deleted stay listed."""

import resource
import shutil
import subprocess
import time

import psycopg
import pytest
from support.cluster import (
    fetch_rows,
    fetch_value,
    get_binary_path,
    start_small_cluster,
    wait_until,
)
from support.conflicts import assert_value_is_current_or_listed, list_lost_values
from support.connections import connect_with_token, fetch_rows_or_sqlstate
from support.datasets import CREATE_ITEM_PRICES
from support.network_faults import cut_off_last_node
from support.node_states import wait_for_unavailable_count


def fetch_token(connection):
    return fetch_value(connection, "SHOW rumordb.session_token")


def commit_at_isolated_node(cluster, statements, concurrent_statement=None):
    """Commit `statements` at the isolated n2, and return the token of their client.

    `concurrent_statement` commits earlier at n0. The token has it, but `statements` have not seen it."""
    client = connect_with_token(cluster, 2)
    client.execute(f"BEGIN; {statements}")
    if concurrent_statement:
        cluster.run_statements(concurrent_statement)
    cut_off_last_node(cluster)
    client.execute("COMMIT")
    fetch_rows(client, "TABLE items")
    return fetch_token(client)


def restart_isolated_node(cluster, token, is_disk_lost=True):
    """Heal, restart n2, and return a connection to n0 once that shows the writes that depend on `token`."""
    connect_with_token(cluster, 0, token).execute("CREATE TABLE markers AS SELECT 1 AS id")
    cluster.kill_nodes(2)
    if is_disk_lost:
        shutil.rmtree(cluster.nodes[2]["data_directory"])
    cluster.heal_partition()
    cluster.start_nodes()
    reader = connect_with_token(cluster, 0)
    wait_until(
        lambda: fetch_rows_or_sqlstate(reader, "TABLE markers") == [(1,)],
        90,
        "the commits that depend on n2 are visible",
    )
    return reader


def check_insert_after_a_void_deletion(start_cluster, is_disk_lost):
    cluster = start_small_cluster(
        start_cluster, CREATE_ITEM_PRICES, "INSERT INTO items VALUES (1, 5)"
    )
    client = connect_with_token(
        cluster, 0, commit_at_isolated_node(cluster, "DELETE FROM items WHERE id = 1")
    )
    assert client.execute("INSERT INTO items VALUES (1, 6) ON CONFLICT DO NOTHING").rowcount == 1
    reader = restart_isolated_node(cluster, fetch_token(client), is_disk_lost)
    time.sleep(3)
    assert_value_is_current_or_listed(reader, "items", "price", 1, 6)


def test_insert_after_a_void_deletion_is_kept_or_listed(start_cluster):
    """The INSERT is acknowledged by a connected node, and is on every replica."""
    check_insert_after_a_void_deletion(start_cluster, is_disk_lost=True)


def test_insert_after_a_void_deletion_is_kept_or_listed_control(start_cluster):
    check_insert_after_a_void_deletion(start_cluster, is_disk_lost=False)


def check_conflicts_at_a_replica_without_the_seal(start_cluster, has_disk_fault):
    cluster = start_small_cluster(
        start_cluster, CREATE_ITEM_PRICES, "INSERT INTO items SELECT generate_series(1, 12), 5"
    )
    # The new process of n1 inherits that Python ignores SIGXFSZ, so RLIMIT_FSIZE makes its writes fail with EFBIG.
    cluster.kill_nodes(1)
    arguments = [
        get_binary_path(),
        "cluster",
        "start",
        "--data-dir",
        cluster.directory,
        *map(str, cluster.start_options),
    ]
    subprocess.run(arguments, restore_signals=False, check=True, capture_output=True)
    wait_for_unavailable_count(cluster, 0, 0)
    client = connect_with_token(
        cluster,
        0,
        commit_at_isolated_node(
            cluster, "UPDATE items SET price = 7", "UPDATE items SET price = 6"
        ),
    )
    client.execute("UPDATE items SET price = 8 WHERE id = ANY (%s)", [list(range(1, 13))])
    time.sleep(3)  # The update reaches the replicas of n1.
    cluster.kill_nodes(2)
    shutil.rmtree(cluster.nodes[2]["data_directory"])
    cluster.heal_partition()
    if has_disk_fault:
        resource.prlimit(
            cluster.get_process_ids()[1], resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY)
        )
    cluster.start_nodes()
    reader = connect_with_token(cluster, 0)
    wait_until(
        lambda: fetch_rows_or_sqlstate(reader, "SELECT min(price) FROM items") == [(8,)],
        90,
        "the update is visible",
    )
    time.sleep(3)
    query = "SELECT (primary_key::jsonb ->> 'id')::int FROM system.conflicts WHERE lost_values::jsonb ->> 'price' = '6' ORDER BY 1"
    assert fetch_rows_or_sqlstate(reader, query) in ([(key,) for key in range(1, 13)], "58R01")


def test_conflicts_are_complete_while_a_replica_has_not_stored_a_seal(start_cluster):
    """This is the known issue of the row with two updates. Row 1 is only special because n1 lists its conflicts."""
    check_conflicts_at_a_replica_without_the_seal(start_cluster, has_disk_fault=True)


def test_conflicts_are_complete_while_a_replica_has_not_stored_a_seal_control(start_cluster):
    check_conflicts_at_a_replica_without_the_seal(start_cluster, has_disk_fault=False)


def check_vacuum_after_a_hidden_value(start_cluster, is_disk_lost):
    cluster = start_small_cluster(
        start_cluster, CREATE_ITEM_PRICES, "INSERT INTO items VALUES (1, 5)"
    )
    if is_disk_lost:
        client = connect_with_token(
            cluster,
            0,
            commit_at_isolated_node(
                cluster, "UPDATE items SET price = 7", "UPDATE items SET price = 6"
            ),
        )
        client.execute("DELETE FROM items WHERE id = 1")
        reader = restart_isolated_node(cluster, fetch_token(client))
    else:
        reader = connect_with_token(cluster, 0)
        reader.execute("BEGIN; DELETE FROM items WHERE id = 1")
        cluster.run_statements("UPDATE items SET price = 6")
        reader.execute("COMMIT")
    wait_until(
        lambda: 6 in list_lost_values(reader, "price"),
        description="price=6 is listed as lost to the deletion",
    )
    wait_for_unavailable_count(cluster, 0, 0)
    reader.execute("VACUUM")
    assert 6 in list_lost_values(reader, "price"), (
        "VACUUM has removed the conflict of price=6, which the DELETE had not seen"
    )


def test_vacuum_keeps_the_conflict_of_a_value_that_a_void_commit_has_hidden(start_cluster):
    check_vacuum_after_a_hidden_value(start_cluster, is_disk_lost=True)


def test_vacuum_keeps_the_conflict_of_a_value_that_a_void_commit_has_hidden_control(start_cluster):
    """The same concurrent_delete conflict, without a void commit."""
    check_vacuum_after_a_hidden_value(start_cluster, is_disk_lost=False)


def test_vacuum_keeps_a_hidden_assignment_that_increments_have_followed(start_cluster):
    cluster = start_small_cluster(
        start_cluster, CREATE_ITEM_PRICES, "INSERT INTO items VALUES (1, 5)"
    )
    void_writer = connect_with_token(cluster, 2)
    void_writer.execute("BEGIN; UPDATE items SET price = 7")
    cluster.run_statements(
        "UPDATE items SET price = 600",
        *(f"UPDATE items SET price = price + {amount}" for amount in (10, 20, 30)),
    )
    cut_off_last_node(cluster)
    void_writer.execute("COMMIT")
    fetch_rows(void_writer, "TABLE items")
    deleter = connect_with_token(cluster, 0, fetch_token(void_writer))
    deleter.execute("DELETE FROM items WHERE id = 1")
    reader = restart_isolated_node(cluster, fetch_token(deleter))
    wait_until(
        lambda: 660 in list_lost_values(reader, "price"),
        description="price=660 is listed as lost to the deletion",
    )
    wait_for_unavailable_count(cluster, 0, 0)
    reader.execute("VACUUM")
    assert {600, 10, 20, 30} <= set(list_lost_values(reader, "price"))


def check_increments_over_a_hidden_value(start_cluster, increment_count):
    cluster = start_small_cluster(
        start_cluster, CREATE_ITEM_PRICES, "INSERT INTO items VALUES (1, 5)"
    )
    token = commit_at_isolated_node(
        cluster, "UPDATE items SET price = 70", "UPDATE items SET price = 600"
    )
    reader = restart_isolated_node(cluster, token)
    client = connect_with_token(cluster, 0, token)
    for _ in range(increment_count):
        client.execute("UPDATE items SET price = price + 1 WHERE id = 1")
    client.execute("UPDATE items SET price = 8 WHERE id = 1")
    wait_until(lambda: fetch_rows(reader, "TABLE items") == [(1, 8)])
    time.sleep(2)
    assert {600, 600 + increment_count} & set(list_lost_values(reader, "price")), (
        "no conflict has the price that no client has read"
    )


def test_hidden_value_is_listed_after_two_increments_and_an_assignment(start_cluster):
    check_increments_over_a_hidden_value(start_cluster, increment_count=2)


def test_hidden_value_is_listed_after_two_increments_and_an_assignment_control(start_cluster):
    check_increments_over_a_hidden_value(start_cluster, increment_count=1)


def check_read_of_a_void_write(start_cluster, first_statement):
    cluster = start_small_cluster(
        start_cluster, CREATE_ITEM_PRICES, "INSERT INTO items VALUES (1, 5)"
    )
    token = commit_at_isolated_node(cluster, "INSERT INTO items VALUES (2, 6)")
    restart_isolated_node(cluster, token)
    client = connect_with_token(cluster, 0, token)
    try:
        client.execute(f"BEGIN; {first_statement}")
        rows = fetch_rows(client, "SELECT id FROM items ORDER BY id")
    except psycopg.Error as error:
        assert error.sqlstate == "58R01"
    else:
        pytest.fail(
            f"the query has returned {rows} without an error, although its session token has the insert of id=2"
        )


def test_query_after_a_write_by_key_reports_a_void_write_of_its_session(start_cluster):
    check_read_of_a_void_write(start_cluster, "UPDATE items SET price = price + 1 WHERE id = 1")


def test_query_after_a_write_by_key_reports_a_void_write_of_its_session_control(start_cluster):
    check_read_of_a_void_write(start_cluster, "INSERT INTO items VALUES (3, 7)")
