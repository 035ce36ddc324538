"""Clusters and rows for writes that exceed one commit."""

import time

import psycopg

from support.cluster import fetch_value, wait_until

# A commit holds an eighth of MEMORY_MIB (48 MiB). LARGE_ROW_COUNT rows with a NOTE of 1 KiB exceed that.
MEMORY_MIB = 384


LARGE_ROW_COUNT = 70_000


SMALL_ROW_COUNT = 100


def build_note(column="id"):
    """Return a SQL expression of 1,024 characters that depends on `column`."""
    return " || ".join(f"md5('{salt}' || {column})" for salt in range(32))


NOTE = build_note()


def connect_client(cluster, index, **options):
    """Return a connection to node `index` that is a client of its own. Its attribute `notices` lists its notices."""
    connection = cluster.connect(index, **options)
    connection.notices = []
    connection.add_notice_handler(lambda notice: connection.notices.append(notice.message_primary))
    connection.execute("SET rumordb.session_token = ''")
    return connection


def start_clients(start_cluster):
    """Start three nodes. Return the cluster, and a client at each node."""
    cluster = start_cluster(memory_mib=MEMORY_MIB)
    clients = [connect_client(cluster, index) for index in range(3)]
    wait_until(
        lambda: fetch_value(clients[0], "SELECT count(*) FROM system.nodes WHERE state = 'up'") == 3
    )
    time.sleep(2)
    return cluster, *clients


def publish_writes(*connections):
    """Wait until every reachable node shows the writes of `connections`."""
    for connection in connections:
        connection.execute("CALL rumordb.wait_until_visible()")


def is_refused(connection, statement, sqlstates=("40001", "55006")):
    """Run `statement`, and return whether it has failed with one of `sqlstates`."""
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        if error.sqlstate not in sqlstates:
            raise
        connection.execute("ROLLBACK")
        return True
    return False
