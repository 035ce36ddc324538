"""False conflicts and failed statements that stored upsert branches, keyed scans and skipped writes cause."""

import time

import pytest
from conftest import fetch_rows, fetch_value
from test_definitions import connect_two_clients, run_until_visible
from test_storage import restart_with_clock_offset
from test_upserts_and_clocks import (
    connect_separate_client,
    heal_cluster,
    wait_for_down_nodes,
)

CREATION = "CREATE TABLE visitors (id int PRIMARY KEY, label text, visits int)"
INSERTION = "INSERT INTO visitors SELECT generate_series(1, 20), 'first', 1"
# Exceeds the 10 s after which a commit counts as visible, and the delay of a node's failure detection.
VISIBILITY_DELAY_SECONDS = 18


def count_conflicts(connection):
    return dict(fetch_rows(connection, "SELECT kind, count(*) FROM system.conflicts GROUP BY 1"))


@pytest.mark.parametrize("has_token", [False, True], ids=["tokenless", "control_token"])
def test_conditional_update_of_two_key_lists_succeeds_during_an_outage(start_cluster, has_token):
    """The lists have 1,000,000 combinations, of which 1,000 have a row."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (store int, item int, quantity int, PRIMARY KEY (store, item))",
        "INSERT INTO stock SELECT id, id, 0 FROM generate_series(1, 1000) id",
    )
    cluster.partition_nodes(0)
    cluster.connect(0).execute("INSERT INTO stock VALUES (0, 0, 0)")
    connection = connect_separate_client(cluster, 1) if has_token else cluster.connect(1)
    wait_for_down_nodes(connection, 1)
    ids = ", ".join(map(str, range(1, 1001)))
    condition = f"store IN ({ids}) AND item IN ({ids}) AND quantity < 5"
    assert connection.execute(f"UPDATE stock SET quantity = 5 WHERE {condition}").rowcount == 1000


@pytest.mark.parametrize("condition", ["true", "id = 1"], ids=["scan", "control_lookup"])
@pytest.mark.parametrize(
    "read",
    ["TABLE visitors", "UPDATE visitors SET visits = visits + 1 RETURNING *"],
    ids=["query", "returning"],
)
def test_recreated_row_is_no_conflict_after_a_query_shows_its_deletion(
    start_cluster, read, condition
):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATION, "INSERT INTO visitors VALUES (1, 'first', 5)")
    editor, other = cluster.connect(), cluster.connect()
    editor.execute(read)
    other.execute("DELETE FROM visitors")
    assert fetch_rows(editor, f"SELECT * FROM visitors WHERE {condition}") == []
    editor.execute(
        "INSERT INTO visitors VALUES (1, 'second', 1) ON CONFLICT (id) DO UPDATE SET label = 'second'"
    )
    editor.execute("UPDATE visitors SET visits = 9 WHERE id = 1")
    assert count_conflicts(editor) == {}


@pytest.mark.parametrize("condition", ["true", "id = 1"], ids=["scan", "control_lookup"])
def test_vacuum_erases_a_recreated_row_after_a_query_shows_its_deletion(start_cluster, condition):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATION, "INSERT INTO visitors VALUES (1, 'first', 5)")
    editor, other = cluster.connect(), cluster.connect()
    editor.execute("TABLE visitors")
    other.execute("DELETE FROM visitors")
    assert fetch_rows(editor, f"SELECT * FROM visitors WHERE {condition}") == []
    editor.execute(
        "INSERT INTO visitors VALUES (1, 'secret', 1) ON CONFLICT (id) DO UPDATE SET label = 'secret'"
    )
    editor.execute("DELETE FROM visitors WHERE id = 1")
    editor.execute("VACUUM")
    assert fetch_rows(editor, "SELECT lost_values FROM system.conflicts") == []


@pytest.mark.parametrize("default", ["0", "NULL"], ids=["zero", "control_null"])
def test_concurrent_upserts_of_different_counters_do_not_list_defaults(start_cluster, default):
    first, second = connect_two_clients(
        start_cluster,
        f"CREATE TABLE pages (id int PRIMARY KEY, views int DEFAULT {default}, clicks int DEFAULT 0)",
    )
    upsert = "INSERT INTO pages (id, {0}) VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET {0} = pages.{0} + 1"
    second.execute(f"BEGIN; {upsert.format('clicks')}")
    run_until_visible(first, upsert.format("views"))
    run_until_visible(second, "COMMIT")
    assert fetch_rows(second, "TABLE pages") == [(1, 1, 1)]
    assert count_conflicts(second) == {}


@pytest.mark.parametrize("second_fault", ["restart", "earlier_failure", "control_none"])
def test_upserts_of_old_keys_at_a_cut_off_node_are_no_conflict(start_cluster, second_fault):
    """Only the first commit of a connection has seen all that is visible, so each inserts a row first."""
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(CREATION, index=1)
    isolated, other = (connect_separate_client(cluster, index) for index in (0, 1))
    run_until_visible(isolated, "INSERT INTO visitors VALUES (0, 'own', 1)")
    if second_fault == "earlier_failure":
        cluster.kill_nodes(5)
        wait_for_down_nodes(isolated, 1)
    run_until_visible(other, INSERTION)
    time.sleep(VISIBILITY_DELAY_SECONDS)
    cluster.partition_nodes(0)
    wait_for_down_nodes(isolated, 5)
    if second_fault == "restart":
        cluster.kill_nodes(0)
        cluster.start_nodes(check=False)
        isolated = connect_separate_client(cluster, 0)
        isolated.execute("INSERT INTO visitors VALUES (-1, 'own', 1)")
    isolated.execute(
        "INSERT INTO visitors SELECT generate_series(1, 20), 'second', 1"
        " ON CONFLICT (id) DO UPDATE SET visits = visitors.visits + 1"
    )
    cluster.heal_partition()
    cluster.start_nodes()
    heal_cluster(cluster, isolated, other)
    assert fetch_value(other, "SELECT sum(visits) FROM visitors WHERE id > 0") == 40
    assert count_conflicts(other) == {}


@pytest.mark.parametrize("offset_seconds", [120, 0], ids=["clock_ahead", "control_correct_clock"])
def test_insert_over_an_old_deletion_is_no_conflict(start_cluster, offset_seconds):
    cluster = start_cluster(memory_mib=256)
    restart_with_clock_offset(cluster, 0, offset_seconds)
    cluster.run_statements(CREATION, INSERTION, index=1)
    inserter, deleter = (connect_separate_client(cluster, index) for index in (0, 1))
    run_until_visible(inserter, "INSERT INTO visitors VALUES (0, 'own', 1)")
    run_until_visible(deleter, "DELETE FROM visitors")
    time.sleep(VISIBILITY_DELAY_SECONDS)
    run_until_visible(inserter, INSERTION)
    assert count_conflicts(inserter) == {}


@pytest.mark.parametrize("old_key", [101, 1], ids=["changed_key", "control_same_key"])
def test_resent_insert_of_an_identical_row_adds_no_conflict(start_cluster, old_key):
    connection, _ = connect_two_clients(
        start_cluster, f"{CREATION}; INSERT INTO visitors VALUES ({old_key}, 'first', 1)"
    )
    connection.execute("UPDATE visitors SET id = 1")
    counts = []
    for _ in range(2):
        connection.execute("INSERT INTO visitors VALUES (1, 'first', 1)")
        counts.append(count_conflicts(connection))
    assert counts[1] == counts[0]
