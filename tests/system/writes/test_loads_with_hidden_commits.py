"""Large commits that wait for an unreachable dependency do not stall the bulk lane of their node."""

import time

import pytest
from support.cluster import fetch_value, wait_until
from support.connections import connect_with_token, pass_token

# Each commit has 8 MiB of compressible text, so 24 of them exceed the bulk window of 192 MiB.
COMMIT_ROW_COUNT = 2048
WINDOW_COMMIT_COUNT = 24
# A commit takes about 0.1 s, and a stall takes 30 s.
MAX_COMMIT_SECONDS = 15
CREATE_TABLE = "CREATE TABLE documents (id int PRIMARY KEY, body text)"

with_partition = pytest.mark.parametrize("is_partitioned", [True, False], ids=["fault", "control"])


def insert_documents(connection, commit_indexes):
    """Run one large commit for each of `commit_indexes`. Raise TimeoutError if one stalls."""
    for commit_index in commit_indexes:
        first_id, start_time = commit_index * COMMIT_ROW_COUNT, time.monotonic()
        connection.execute(
            "INSERT INTO documents SELECT n, repeat(md5(n::text), 128) "
            f"FROM generate_series({first_id}, {first_id + COMMIT_ROW_COUNT - 1}) n"
        )
        if (elapsed_seconds := time.monotonic() - start_time) > MAX_COMMIT_SECONDS:
            raise TimeoutError(f"commit {commit_index} took {elapsed_seconds:.1f} s")


def cut_off_nodes(cluster, indexes, observer):
    cluster.partition_nodes(*indexes)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'down'"
    wait_until(
        lambda: fetch_value(observer, query) == len(indexes),
        description=f"nodes {indexes} are down",
    )


@with_partition
def test_load_without_a_token_continues_beside_a_cut_off_region(start_cluster, is_partitioned):
    cluster = start_cluster(node_count=6, thread_count=1)
    cluster.run_statements(CREATE_TABLE, "INSERT INTO documents VALUES (-1, '')")
    if is_partitioned:
        cut_off_nodes(cluster, [0, 3], connect_with_token(cluster, 1))
    insert_documents(cluster.connect(1), range(WINDOW_COMMIT_COUNT + 4))


@with_partition
def test_hidden_commits_do_not_stall_the_load_of_another_client(start_cluster, is_partitioned):
    cluster = start_cluster(thread_count=1)
    cluster.run_statements(CREATE_TABLE)
    first_writer, dependent_writer, independent_writer = (
        connect_with_token(cluster, index) for index in (2, 0, 0)
    )
    if is_partitioned:
        cut_off_nodes(cluster, [2], independent_writer)
    first_writer.execute("INSERT INTO documents VALUES (-1, '')")
    pass_token(first_writer, dependent_writer)
    insert_documents(dependent_writer, range(WINDOW_COMMIT_COUNT - 2))
    # This commit of 24 MiB starts below the limit of the window, and exceeds it.
    dependent_writer.execute(
        "INSERT INTO documents SELECT -n, repeat(md5(n::text), 128) FROM generate_series(2, 6145) n"
    )
    insert_documents(independent_writer, [WINDOW_COMMIT_COUNT])
