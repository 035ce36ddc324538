"""Expired rows stay on disk until each node has confirmed their purge."""

import json
import shutil
import time

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import connect_session
from support.lost_nodes import remove_dead_nodes
from support.metrics import fetch_metrics
from support.network_faults import partition_cluster

SETUP = [
    "CREATE TABLE events (id int PRIMARY KEY, day date NOT NULL, data text)",
    "INSERT INTO events SELECT id, '2000-01-01', md5(id::text) FROM generate_series(1, 50000) id",
]
SET_POLICY = "ALTER TABLE events SET (retention_column = day, retention_period = '1 year')"
SELECT_CONFLICTS = "SELECT kind, table_name, lost_values FROM system.conflicts"
TABLE_BYTES = 500_000
# A replica discards rows a minute after their purge.
DISCARD_TIMEOUT_SECONDS = 120


def expire_events(connection):
    connection.execute(SET_POLICY)
    query = "SELECT count(*) FROM events WHERE day < '2001-01-01'"
    wait_until(lambda: fetch_value(connection, query) == 0, 60, "the rows have expired")


def wait_for_blockers(connection, expected_names):
    query = "SELECT node FROM system.nodes WHERE blocks_purge"
    wait_until(
        lambda: [name for (name,) in fetch_rows(connection, query)] == expected_names,
        description=f"the nodes that block a purge are {expected_names}",
    )


def list_stored_sizes(connection):
    rows = fetch_rows(connection, "SELECT stored_bytes FROM system.replication")
    return [size for (size,) in rows]


def wait_for_discard(connection):
    wait_until(
        lambda: max(list_stored_sizes(connection)) < TABLE_BYTES / 5,
        DISCARD_TIMEOUT_SECONDS,
        "the expired rows have left the disks",
    )


def test_stopped_node_is_named_and_keeps_expired_rows_on_disk_until_it_returns(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(*SETUP)
    cluster.kill_nodes(2)
    connection = connect_session(cluster, 1)
    expire_events(connection)
    wait_for_blockers(connection, ["n2"])
    for index in (0, 1):
        assert 'rumordb_purge_blocked{node="n2"} 1' in fetch_metrics(cluster, index)
    time.sleep(75)
    assert min(list_stored_sizes(connection)) > TABLE_BYTES
    cluster.start_nodes()
    wait_for_blockers(connection, [])
    wait_for_discard(connection)
    assert fetch_rows(connection, SELECT_CONFLICTS) == []

    def read_cut():
        fetch_rows(connection, "TABLE events")
        return fetch_value(connection, "SHOW rumordb.last_cut")

    idle_cut = read_cut()
    time.sleep(15)
    assert read_cut() == idle_cut


def test_transaction_that_only_writes_blocks_a_purge_until_it_commits(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(*SETUP)
    connection, writer = connect_session(cluster), connect_session(cluster, 2)
    with writer.transaction():
        writer.execute("INSERT INTO events VALUES (0, current_date)")
        expire_events(connection)
        wait_for_blockers(connection, ["n2"])
    wait_for_blockers(connection, [])
    wait_for_discard(connection)
    assert fetch_rows(connection, "SELECT id FROM events") == [(0,)]
    assert fetch_rows(connection, SELECT_CONFLICTS) == []


@pytest.mark.load_sensitive
def test_full_disk_forces_a_purge_without_a_stopped_node_and_lists_that(
    start_cluster_with_small_disk,
):
    cluster, data_directory = start_cluster_with_small_disk(1)
    cluster.run_statements(*SETUP)
    cluster.kill_nodes(2)
    connection = connect_session(cluster)
    expire_events(connection)
    wait_for_blockers(connection, ["n2"])
    # The reserve is an eighth of this disk, which counts as full below two reserves.
    usage = shutil.disk_usage(data_directory)
    (data_directory / "other_file").write_bytes(bytes(usage.free - usage.total * 3 // 16))
    [(kind, table_name, values)] = wait_until(lambda: fetch_rows(connection, SELECT_CONFLICTS))
    assert (kind, table_name) == ("forced_purge", "events")
    assert json.loads(values) == {"reason": "full_disk", "blocking_nodes": "n2"}
    wait_until(lambda: "rumordb_forced_purges_total 1" in fetch_metrics(cluster, 0))
    wait_for_blockers(connection, [])
    wait_for_discard(connection)
    connection.execute("DELETE FROM system.conflicts WHERE kind = 'forced_purge'")
    assert fetch_rows(connection, SELECT_CONFLICTS) == []


@pytest.mark.xfail_cases(
    "dead_node", strict=False, raises=AssertionError, reason="the purge has erased the expired keys"
)
@pytest.mark.parametrize("is_removed", [True, False], ids=["dead_node", "control"])
def test_insert_that_has_lost_to_an_expired_row_has_no_effect(start_cluster, is_removed):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(SETUP[0], SETUP[1].replace("50000", "20"))
    connection, writer = connect_session(cluster), connect_session(cluster, 5)
    partition_cluster(cluster, [5], writer, connection)
    rows = ", ".join(f"({row_id}, current_date)" for row_id in range(1, 21))
    writer.execute(f"INSERT INTO events VALUES {rows}, (0, current_date) ON CONFLICT DO NOTHING")
    expire_events(connection)
    if is_removed:
        assert remove_dead_nodes(cluster, 0, [5]).returncode == 0
        connection.execute("VACUUM")
    cluster.heal_partition()
    row_ids = wait_until(lambda: fetch_rows(connection, "SELECT id FROM events"), 90)
    assert row_ids == [(0,)]
