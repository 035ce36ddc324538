"""Statements that meet a damaged page after they have started to work."""

import os

import psycopg
import pytest
from support.cluster import fetch_value
from support.compaction import list_segment_files, wait_for_compaction
from support.connections import connect_with_token

ROW_COUNT = 100_000


def start_with_damaged_page(start_cluster, node_indexes, has_deletion, distribution=""):
    """Return a cluster in which the nodes `node_indexes` cannot read the payloads of 30 rows."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(f"CREATE TABLE files (id int PRIMARY KEY, payload bytea) {distribution}")
    payloads = [os.urandom(64) for _ in range(ROW_COUNT)]
    with cluster.connect().cursor().copy("COPY files FROM STDIN") as copy:
        for row in enumerate(payloads):
            copy.write_row(row)
    cluster.run_statements()
    wait_for_compaction(cluster)
    cluster.run_statements(f"DELETE FROM files WHERE id >= {ROW_COUNT - 100 * has_deletion}")
    for index in node_indexes:
        damaged_count = 0
        for path in list_segment_files(cluster, index):
            with path.open("r+b") as file:
                contents = file.read()
                for marker in filter(contents.__contains__, payloads[-5030:-5000]):
                    file.seek(contents.index(marker))
                    file.write(bytes(len(marker)))
                    damaged_count += 1
        assert damaged_count > 0
    return cluster


@pytest.mark.parametrize("damaged_index", [0, 1], ids=["coordinator", "other_node"])
@pytest.mark.parametrize("statement", ["VACUUM", "VACUUM FULL files"], ids=["plain", "full"])
def test_vacuum_waits_for_the_repair_of_a_damaged_replica(start_cluster, statement, damaged_index):
    has_deletion = statement == "VACUUM"
    cluster = start_with_damaged_page(start_cluster, [damaged_index], has_deletion)
    connection = connect_with_token(cluster, 0)
    connection.execute(statement)
    query = "SELECT count(DISTINCT payload) FROM files"
    assert fetch_value(connection, query) == ROW_COUNT - 100 * has_deletion


def test_vacuum_reports_a_page_that_no_replica_can_read(start_cluster):
    cluster = start_with_damaged_page(start_cluster, range(3), True)
    with pytest.raises(psycopg.errors.DataCorrupted):
        connect_with_token(cluster, 0).execute("VACUUM")


@pytest.mark.xfail(
    strict=False, raises=psycopg.DatabaseError, reason="the coordinator scans the table itself"
)
def test_scan_of_a_replicated_table_continues_after_it_has_returned_rows(start_cluster):
    cluster = start_with_damaged_page(start_cluster, [0], False, "DISTRIBUTED REPLICATED")
    query = "SELECT repeat(payload::text, 4) FROM files"
    assert len(connect_with_token(cluster, 0).execute(query).fetchall()) == ROW_COUNT
