"""A grouping with thousands of grouping sets stays within the memory limit."""

import pytest
from support.connections import try_statement
from support.resources import OUT_OF_MEMORY, assert_memory_is_within_limit


@pytest.mark.parametrize("key_count", [12, 8], ids=["12_keys", "control_8_keys"])
def test_cube_stays_within_memory_limit(start_cluster, key_count):
    cluster = start_cluster(1, memory_mib=256)
    keys = [f"key_{index}" for index in range(key_count)]
    values = ", ".join(f"n % {index + 2} AS {key}" for index, key in enumerate(keys))
    cluster.run_statements(
        f"CREATE TABLE facts AS SELECT {values} FROM generate_series(1, 20000) n"
    )
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '15s'")
    result = try_statement(
        connection,
        f"SELECT count(*) FROM (SELECT 1 FROM facts GROUP BY CUBE ({', '.join(keys)})) AS cells",
    )
    assert_memory_is_within_limit(cluster)
    assert isinstance(result, list) or result.sqlstate in (OUT_OF_MEMORY, "57014"), result


def test_each_grouping_set_of_a_cube_counts_all_rows(start_cluster):
    connection = start_cluster(1).connect()
    keys = [f"key_{index}" for index in range(7)]
    values = ", ".join(f"n / {2**index} % 2 AS {key}" for index, key in enumerate(keys))
    connection.execute(f"CREATE TABLE facts AS SELECT n, {values} FROM generate_series(1, 20000) n")
    query = f"""SELECT count(*), sum(row_count), sum(total) FROM (
        SELECT count(*) AS row_count, sum(n) AS total FROM facts GROUP BY CUBE ({", ".join(keys)})) AS cells"""
    assert connection.execute(query).fetchall() == [(3**7, 2**7 * 20000, 2**7 * sum(range(20001)))]
