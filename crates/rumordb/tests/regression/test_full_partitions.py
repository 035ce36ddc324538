"""Expiries and conflicts while all replicas of a partition are full."""

import time

import pytest
from conftest import wait_until
from test_full_replica import start_cluster_with_small_disks  # noqa: F401
from test_guards import capture_error
from test_review import insert_blobs
from test_storage import connect_session

ADD_TIME_COLUMN = "ALTER TABLE blobs ADD created_at timestamptz NOT NULL DEFAULT '2000-01-01'"
SET_RETENTION = "ALTER TABLE blobs SET (retention_column = created_at, retention_period = '1 day')"


@pytest.mark.load_sensitive
def test_expiry_frees_replicas_that_refuse_rows(start_cluster_with_small_disks):  # noqa: F811
    cluster = start_cluster_with_small_disks(4, [1, 2, 3])
    cluster.run_statements(ADD_TIME_COLUMN)
    writer, full_writer = connect_session(cluster), connect_session(cluster, 1)
    for index in range(400):
        insert_blobs(writer, range(4 * index, 4 * index + 4))
    wait_until(lambda: capture_error(full_writer, "INSERT INTO sales VALUES (1)"))
    writer.execute(SET_RETENTION)
    wait_until(lambda: not capture_error(full_writer, "INSERT INTO sales VALUES (1)"), 100)


@pytest.mark.load_sensitive
def test_conflicts_are_readable_after_a_truncate_behind_refused_rows(
    start_cluster_with_small_disks,  # noqa: F811
):
    cluster = start_cluster_with_small_disks(4, [1, 2, 3])
    cluster.run_statements("INSERT INTO sales SELECT generate_series(1, 100)")
    writer, reader = connect_session(cluster), connect_session(cluster, 1)
    insert_blobs(writer, range(1600))
    writer.execute("TRUNCATE sales")
    time.sleep(80)
    assert not capture_error(reader, "TABLE system.conflicts")
