"""Small statements while `rumordb backup` runs."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from conftest import run_rumordb
from test_membership import connect_with_token

STATEMENTS = (
    "SELECT sum(price) FROM items",
    "INSERT INTO baskets SELECT generate_series(1, 5000)",
)


@pytest.mark.parametrize(
    "options", [pytest.param((), id="default"), pytest.param(("--connections", 1), id="control")]
)
def test_queries_and_writes_continue_during_a_backup(start_cluster, tmp_path, options):
    """Each of the three remaining nodes stores all 12 partitions."""
    cluster = start_cluster(12, memory_mib=256)
    names = [f"n{index}" for index in range(3, 12)]
    run_rumordb("admin", "remove-node", "--data-dir", cluster.directory, *names)
    cluster.run_statements(
        "CREATE TABLE items AS SELECT id, 1 AS price FROM generate_series(1, 100) id",
        "CREATE TABLE baskets (id int)",
        "CREATE TABLE sales (id int, receipt text)",
        *["INSERT INTO sales SELECT id, md5(id::text) FROM generate_series(1, 50000) id"] * 20,
    )
    connection, errors = connect_with_token(cluster, 0), Counter()

    def write_backups():
        for name in "abc":
            run_rumordb("backup", "--dsn", cluster.nodes[0]["dsn"], *options, tmp_path / name)

    with ThreadPoolExecutor() as executor:
        backups = executor.submit(write_backups)
        while not backups.done():
            for statement in STATEMENTS:
                try:
                    connection.execute(statement)
                except psycopg.Error as error:
                    errors[statement, error.sqlstate] += 1
        backups.result()
    assert not errors
