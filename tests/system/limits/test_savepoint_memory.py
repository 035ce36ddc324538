"""The savepoints of a transaction stay within the memory limit."""

import psycopg
import pytest
from support.cluster import fetch_rows
from support.connections import capture_error, create_ordinary_role
from support.resources import assert_memory_is_within_limit


@pytest.mark.parametrize("is_released", [False, True], ids=["open", "control_released"])
def test_savepoints_stay_within_memory_limit(start_cluster, is_released):
    cluster = start_cluster(1, memory_mib=256)
    analyst = create_ordinary_role(cluster)
    analyst.execute("BEGIN")
    name = "s" * 1_000_000
    for _ in range(300):
        if capture_error(
            analyst, f"SAVEPOINT {name}" + (f"; RELEASE {name}" if is_released else "")
        ):
            break
    assert_memory_is_within_limit(cluster)


def test_refused_savepoint_keeps_the_earlier_ones_and_a_rollback_frees_them(start_cluster):
    cluster = start_cluster(1, memory_mib=256)
    connection, name = cluster.connect(), "s" * 1_000_000
    connection.execute("CREATE TABLE sales (id int PRIMARY KEY)")
    connection.execute("BEGIN; INSERT INTO sales VALUES (1); SAVEPOINT first")
    with pytest.raises(psycopg.errors.OutOfMemory):
        for _ in range(300):
            connection.execute(f"SAVEPOINT {name}")
    connection.execute("ROLLBACK TO first")
    other = cluster.connect()
    other.execute("BEGIN")
    for _ in range(20):
        other.execute(f"SAVEPOINT {name}")
    connection.execute("COMMIT")
    assert fetch_rows(connection, "TABLE sales") == [(1,)]
    assert_memory_is_within_limit(cluster)
