"""The CPU time and duration of a large write whose connection has run aggregate queries at many cuts."""

import time

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_session, connect_two_clients, pass_token

SETUP = """CREATE TABLE stock (id int PRIMARY KEY, quantity int DEFAULT 1, price int DEFAULT 1);
    INSERT INTO stock (id) SELECT generate_series(1, 60000); CREATE TABLE events (id int)"""
MAX_ATTEMPT_COUNT = 5


def measure_deletion(cluster, editor, other, query_count, condition):
    """Return the CPU seconds and the elapsed seconds of a DELETE that follows `query_count` aggregate queries, each at another cut."""
    editor.execute("DISCARD ALL")
    for _ in range(query_count):
        editor.execute("SELECT sum(quantity), sum(price) FROM stock")
        other.execute("INSERT INTO events VALUES (1)")
        pass_token(other, editor)
    start_seconds, start_time = cluster.get_cpu_seconds(), time.monotonic()
    editor.execute(f"DELETE FROM stock WHERE {condition}")
    return cluster.get_cpu_seconds() - start_seconds, time.monotonic() - start_time


@pytest.mark.load_sensitive
@pytest.mark.parametrize("query_count", [1, 32], ids=["1_query", "32_queries"])
def test_aggregate_queries_do_not_slow_a_later_write(start_cluster, query_count):
    """A wait in the write recurs on each new cluster, and a pause of the process does not."""
    for _ in range(MAX_ATTEMPT_COUNT):
        cluster = start_cluster(node_count=1)
        cluster.run_statements(SETUP)
        editor, other = connect_session(cluster), connect_session(cluster)
        baseline = measure_deletion(cluster, editor, other, 1, "id <= 30000")
        max_cpu_seconds, max_elapsed_seconds = (1 + 10 * seconds for seconds in baseline)
        cpu_seconds, elapsed_seconds = measure_deletion(
            cluster, editor, other, query_count, "id > 30000"
        )
        print(f"{baseline=}, {cpu_seconds=:.2f}, {elapsed_seconds=:.2f}")
        assert cpu_seconds < max_cpu_seconds
        if elapsed_seconds < max_elapsed_seconds:
            return
    pytest.fail(f"the DELETE exceeded its duration limit in {MAX_ATTEMPT_COUNT} attempts")


@pytest.mark.parametrize("query_index", [0, 15, 31], ids=["first", "middle", "last"])
def test_large_write_lists_a_lost_update_between_aggregate_queries(start_cluster, query_index):
    editor, other = connect_two_clients(start_cluster, SETUP)
    for index in range(32):
        editor.execute("SELECT sum(quantity) FROM stock")
        other.execute(
            f"UPDATE stock SET quantity = 50 WHERE id = {1 if index == query_index else 60000}"
        )
        pass_token(other, editor)
    editor.execute("UPDATE stock SET quantity = 9 WHERE id <= 20000")
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 50})]
