"""Clusters of an earlier release, and their rolling upgrade."""

import os
from contextlib import contextmanager

import pytest

from support.cluster import fetch_rows, wait_until
from support.connections import connect_with_token, fetch_rows_or_sqlstate, poll_until

# The environment variables with the paths of the binaries. Nodes of the previous release communicate with
# upgraded ones, and those of release 0.2.0 treat them as down. Nodes of commit 629d09a are all stopped before
# an upgrade, so that binary only writes stored data.
PREVIOUS_RELEASE = "PREVIOUS_RUMORDB"
RELEASE_0_2, COMMIT_629D09A = "RUMORDB_B7BC9374", "RUMORDB_629D09A"
CREATE_CARTS = (
    "CREATE TABLE carts (id int PRIMARY KEY, used_at timestamptz NOT NULL, item_count int)",
    "ALTER TABLE carts SET (retention_column = used_at, retention_period = '1000 years')",
    "INSERT INTO carts SELECT id, '2000-01-01', 10 * id FROM generate_series(1, 4) id",
)
SHORTEN_PERIOD = "ALTER TABLE carts SET (retention_period = '1 year')"
SELECT_CARTS = "SELECT id, item_count FROM carts ORDER BY id"


@contextmanager
def use_previous_release(release=PREVIOUS_RELEASE):
    assert release in os.environ, f"${release} is set only for tests with the marker `upgrade`"
    binary_path = os.environ[release]
    assert os.path.exists(binary_path), f"{binary_path} is missing: run .ci/build-previous-releases"
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("RUMORDB", binary_path)
        yield


def start_previous_cluster(start_cluster, *statements, node_count=3, release=PREVIOUS_RELEASE):
    with use_previous_release(release):
        cluster = start_cluster(node_count, memory_mib=256)
    cluster.run_statements(*statements)
    return cluster


def upgrade_nodes(cluster, *indexes):
    """Restart the nodes `indexes` with the current binary, and wait until they know the versions of all nodes."""
    cluster.restart_nodes(*indexes)
    query = "SELECT 1 FROM system.nodes WHERE protocol_version IS NULL"
    for index in indexes:
        connection = connect_with_token(cluster, index)
        wait_until(lambda connection=connection: not fetch_rows(connection, query))


def assert_rows_at_all_nodes(cluster, query, expected_rows):
    for index in range(cluster.node_count):
        reader = connect_with_token(cluster, index)
        rows = poll_until(
            lambda reader=reader: fetch_rows_or_sqlstate(reader, query), expected_rows, 30
        )
        assert rows == expected_rows
