"""A replica whose disk other nodes have filled recovers once a table is dropped."""

from conftest import fetch_value, wait_until
from test_guards import capture_error
from test_review import insert_blobs, start_cluster_with_small_disk  # noqa: F401


def test_drop_table_frees_full_disk_whose_backlog_has_rows_of_other_tables(
    start_cluster_with_small_disk,  # noqa: F811
):
    cluster, _ = start_cluster_with_small_disk(2)
    cluster.run_statements(
        "CREATE TABLE blobs (id int PRIMARY KEY, data bytea)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
    )
    connections = [cluster.connect(0), cluster.connect(1)]
    for index in range(400):
        insert_blobs(connections[index >= 100], range(4 * index, 4 * index + 4))
        connections[1].execute("INSERT INTO sales VALUES (%s)", [index])
    connection = cluster.connect(2)
    connections[1].execute("DROP TABLE blobs")
    wait_until(
        lambda: not capture_error(connection, "INSERT INTO sales VALUES (400)"),
        240,
        "n2 accepts writes",
    )
    query = "SELECT bool_and(is_equal) FROM (SELECT count(DISTINCT digest) = 1 AND count(*) = 3 AS is_equal FROM system.replicas GROUP BY partition_id) p"
    wait_until(lambda: fetch_value(connections[0], query), 240, "the replicas are equal")
    assert fetch_value(connection, "SELECT count(*) FROM sales") == 401
