"""Writes and loads behind PgBouncer in transaction mode."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import fetch_rows, fetch_value, run_rumordb, wait_until
from test_pools import (
    SERVER_CONNECTION_COUNT,
    connect_pooled,
    run_on_each_server_connection,
    start_pgbouncer,  # noqa: F401
)


@pytest.mark.parametrize(
    "query",
    ["SELECT count(*) FROM orders", "SELECT status FROM orders WHERE store = 1 AND id = 0"],
    ids=["scan", "control"],
)
def test_update_of_an_own_insert_is_no_conflict_after_a_scan_of_another_client(
    start_cluster,
    start_pgbouncer,  # noqa: F811
    query,
):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE orders (store int, id int, status text, PRIMARY KEY (store, id))",
        "INSERT INTO orders VALUES (1, 0, 'paid')",
    )
    dsn = start_pgbouncer(cluster, "transaction")
    run_on_each_server_connection(dsn, query)
    with connect_pooled(dsn) as connection:
        for key in range(1, SERVER_CONNECTION_COUNT + 1):
            connection.execute(f"INSERT INTO orders VALUES (1, {key}, 'new')")
            connection.execute(f"UPDATE orders SET status = 'paid' WHERE store = 1 AND id = {key}")
        assert fetch_rows(connection, "SELECT kind, lost_values FROM system.conflicts") == []


@pytest.mark.parametrize("is_pooled", [True, False], ids=["pooled", "control"])
def test_load_continues_after_a_node_is_killed(
    start_cluster,
    start_pgbouncer,  # noqa: F811
    tmp_path,
    is_pooled,
):
    cluster, row_count = start_cluster(), 3_000_000
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY, status text)")
    connection = cluster.connect(0)
    dsn = cluster.nodes[0]["dsn"]
    if is_pooled:
        dsn = f"{start_pgbouncer(cluster, 'transaction')}/alias"
    path = tmp_path / "orders.csv"
    path.write_text("id,status\n" + "".join(f"{key},new\n" for key in range(row_count)))
    query = "SELECT node FROM pg_stat_activity WHERE query LIKE 'COPY%' AND state = 'active' AND node <> 'n0'"
    with ThreadPoolExecutor() as executor:
        load = executor.submit(
            run_rumordb, "load", "--dsn", dsn, "--connections", 3, "--table", "orders", path
        )
        rows = wait_until(lambda: fetch_rows(connection, query), description="a COPY is running")
        cluster.kill_nodes(int(rows[0][0].removeprefix("n")))
        load.result()
    assert fetch_value(connection, "SELECT count(*) FROM orders") == row_count
