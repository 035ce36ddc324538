"""Queries of the rows that their own transaction has written, as in dbt's incremental models."""

import pytest
from support.cluster import fetch_rows, fetch_value


@pytest.mark.parametrize("row_count", [20_000, 600_000, 1_500_000])
def test_transaction_reads_its_update(start_cluster, row_count):
    connection = start_cluster(node_count=1, memory_mib=256).connect()
    connection.execute(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int); "
        f"INSERT INTO stock SELECT id, 0 FROM generate_series(1, {row_count}) id"
    )
    with connection.transaction():
        connection.execute("UPDATE stock SET quantity = quantity + 1")
        assert fetch_value(connection, "SELECT sum(quantity) FROM stock") == row_count


def test_lookups_and_scans_see_many_mixed_writes(start_cluster):
    connection = start_cluster(memory_mib=256).connect()
    connection.execute(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int); "
        "INSERT INTO stock SELECT id, 1 FROM generate_series(1, 100000) id"
    )
    summary = "SELECT count(*), sum(quantity) FROM stock"
    with connection.transaction():
        connection.execute("INSERT INTO stock SELECT id, 2 FROM generate_series(90001, 500000) id")
        connection.execute("DELETE FROM stock WHERE id % 10 = 0")
        connection.execute("ALTER TABLE stock ADD COLUMN note text DEFAULT 'new'")
        with connection.transaction(force_rollback=True):
            connection.execute("UPDATE stock SET quantity = quantity + 10 WHERE id <= 50000")
            assert fetch_rows(connection, summary) == [(450_000, 81_000 + 369_000 * 2 + 450_000)]
        connection.execute("UPDATE stock SET quantity = quantity + 5 WHERE id IN (1, 10, 90001)")
        query = "SELECT quantity, note FROM stock WHERE id = %s"
        rows = [fetch_rows(connection, query, [id]) for id in (1, 2, 10, 90001, 499999, 500000)]
        assert rows == [[(6, "new")], [(1, "new")], [], [(7, "new")], [(2, "new")], []]
        expected_summary = [(450_000, 81_000 + 369_000 * 2 + 10)]
        assert fetch_rows(connection, summary) == expected_summary
    assert fetch_rows(connection, summary) == expected_summary


@pytest.mark.parametrize("strategy", ["merge", "delete+insert"])
def test_dbt_increment_that_is_too_small_to_be_staged(start_cluster, dbt_project, strategy):
    cluster = start_cluster(memory_mib=512)
    dbt_project.write_file(
        "models/stock.sql",
        f"{{{{ config(materialized='incremental', incremental_strategy='{strategy}', unique_key='id') }}}}"
        """{% set start = 150000 if is_incremental() else 0 %}
           SELECT id, {{ start }} AS start, 'item ' || id AS name
           FROM generate_series({{ start }} + 1, {{ start }} + 300000) id""",
    )
    assert dbt_project.run_build(cluster.nodes[0]) and dbt_project.run_build(cluster.nodes[0])
    query = "SELECT start, count(*), min(id), max(id) FROM stock GROUP BY 1 ORDER BY 1"
    expected_rows = [(0, 150_000, 1, 150_000), (150_000, 300_000, 150_001, 450_000)]
    assert fetch_rows(cluster.connect(), query) == expected_rows
