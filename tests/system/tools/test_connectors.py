"""dbt, and the statements of other connectors, during faults.

The tests with a limited link need root and `nft`.
"""

import os
import shutil
import subprocess
import time
from contextlib import contextmanager
from decimal import Decimal

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until

DATA_UNAVAILABLE = "58R01"
BACKLOG_MIB = 100
LINK_MEGABYTES_PER_SECOND = 12
BACKLOGS = pytest.mark.parametrize(
    "backlog_mib", [pytest.param(0, id="control"), pytest.param(BACKLOG_MIB, id="backlog")]
)


def start_retail_cluster(start_cluster):
    if os.geteuid() != 0 or not shutil.which("nft"):
        pytest.skip("limiting the bandwidth of a link needs root and nft")
    cluster = start_cluster()
    cluster.create_roles("till")
    cluster.run_statements(
        "CREATE TABLE receipts (id int PRIMARY KEY, body bytea)",
        "CREATE TABLE sales (id int PRIMARY KEY, amount int)",
        "INSERT INTO sales VALUES (1, 10), (2, 20)",
    )
    return cluster


def isolate_first_node(cluster, backlog_mib):
    """Partition n0 from the other nodes, and let another client write `backlog_mib` MiB there."""
    cluster.partition_nodes(0)
    till = cluster.connect(0, "till")
    wait_until(
        lambda: fetch_value(till, "SELECT count(*) FROM system.nodes WHERE state = 'down'") == 2
    )
    for receipt_id in range(backlog_mib):
        till.execute("INSERT INTO receipts VALUES (%s, %b)", (receipt_id, os.urandom(1 << 20)))


@contextmanager
def heal_with_limited_link(cluster):
    """Heal the partition, with the peer traffic from n0 limited to about 100 Mbit/s. Wait until no node is down."""
    table = f"rumordb_link_{os.getpid()}"
    rule = (
        f"ip saddr {cluster.nodes[0]['address']} tcp dport != 5433 tcp sport != 5433 "
        f"limit rate over {LINK_MEGABYTES_PER_SECOND} mbytes/second drop"
    )
    ruleset = (
        f"table ip {table} {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
    )
    subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)
    try:
        cluster.heal_partition()
        monitor = cluster.connect(1, "till")
        wait_until(
            lambda: (
                fetch_value(monitor, "SELECT count(*) FROM system.nodes WHERE state = 'down'") == 0
            )
        )
        time.sleep(1)
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)


@BACKLOGS
def test_dbt_table_model_is_not_doubled_after_a_heal(start_cluster, dbt_project, backlog_mib):
    """A dbt run at n1 that starts after the same client's run at n0 has ended replaces the model's rows."""
    cluster = start_retail_cluster(start_cluster)
    dbt_project.write_file(
        "models/revenue.sql",
        "{{ config(materialized='table') }} SELECT sum(amount) AS total FROM sales",
    )
    assert dbt_project.run_build(cluster.nodes[0])
    cluster.run_statements()
    isolate_first_node(cluster, backlog_mib)
    assert dbt_project.run_build(cluster.nodes[0])
    with heal_with_limited_link(cluster):
        dbt_project.run_build(cluster.nodes[1])
    cluster.run_statements(index=1)
    connection = cluster.connect(1)
    print("conflicts:", fetch_rows(connection, "SELECT table_name, kind FROM system.conflicts"))
    assert fetch_rows(connection, "SELECT total FROM revenue") == [(30,)]


@BACKLOGS
def test_dbt_snapshot_has_one_current_row_for_each_key_after_a_heal(
    start_cluster, dbt_project, backlog_mib
):
    """dbt at n1 finds the snapshot that the same client has created at n0, and does not create it again."""
    cluster = start_retail_cluster(start_cluster)
    dbt_project.write_file(
        "snapshots/history.sql",
        """{% snapshot history %}
        {{ config(target_schema='public', unique_key='id', strategy='check', check_cols='all') }} SELECT * FROM sales
        {% endsnapshot %}""",
    )
    isolate_first_node(cluster, backlog_mib)
    assert dbt_project.run_build(cluster.nodes[0])
    with heal_with_limited_link(cluster):
        dbt_project.run_build(cluster.nodes[1])
    cluster.run_statements(index=1)
    assert fetch_rows(
        cluster.connect(1), "SELECT id FROM history WHERE dbt_valid_to IS NULL ORDER BY 1"
    ) == [(1,), (2,)]


@BACKLOGS
@pytest.mark.parametrize(
    "statement, query, expected_rows",
    [
        pytest.param(
            None,
            "SELECT tablename FROM pg_tables WHERE tablename = 'report'",
            [("report",)],
            id="pg_tables",
        ),
        pytest.param(
            "CREATE TABLE IF NOT EXISTS report AS SELECT id FROM sales",
            "SELECT id FROM report ORDER BY 1",
            [(1,), (2,)],
            id="create_if_not_exists",
        ),
    ],
)
def test_statement_reflects_the_clients_table_after_a_heal(
    start_cluster, backlog_mib, statement, query, expected_rows
):
    """A catalog query and a CREATE TABLE at n1 reflect the table that the same client has created at n0, or fail."""
    cluster = start_retail_cluster(start_cluster)
    isolate_first_node(cluster, backlog_mib)
    cluster.connect(0).execute("CREATE TABLE report AS SELECT id FROM sales")
    with heal_with_limited_link(cluster):
        connection = cluster.connect(1)
        try:
            if statement:
                connection.execute(statement)
            assert fetch_rows(connection, query) == expected_rows
        except psycopg.Error as error:
            assert error.sqlstate == DATA_UNAVAILABLE


@pytest.mark.parametrize(
    "query",
    [
        pytest.param("SELECT revenue.id FROM revenue ORDER BY 1", id="control"),
        pytest.param(
            "SELECT revenue.id FROM promotions RIGHT JOIN revenue USING (id) ORDER BY 1",
            id="join_with_new_table",
        ),
    ],
)
def test_open_transaction_does_not_read_a_swapped_model_as_empty(start_cluster, query):
    """A read-only transaction that has read a table still sees its rows after a swap, or fails."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE revenue AS SELECT generate_series(1, 2) AS id")
    dashboard = cluster.connect(autocommit=False)
    assert fetch_value(dashboard, "SELECT count(*) FROM revenue") == 2
    cluster.run_statements(
        "CREATE TABLE revenue_new AS SELECT generate_series(1, 2) AS id; "
        "ALTER TABLE revenue RENAME TO revenue_backup; ALTER TABLE revenue_new RENAME TO revenue",
        "CREATE TABLE promotions AS SELECT 1 AS id",
    )
    try:
        assert fetch_rows(dashboard, query) == [(1,), (2,)]
    except psycopg.errors.UndefinedTable as error:
        assert "promotions" in str(error)


@pytest.mark.parametrize(
    "expression",
    [
        pytest.param("0 - amount", id="control"),
        "-amount",
        "abs(amount)",
        "CASE WHEN is_return THEN amount END",
    ],
)
def test_computed_column_of_create_table_as_does_not_round_later_rows(start_cluster, expression):
    """As in PostgreSQL, a computed column of an incremental model has no declared scale, so it keeps later values."""
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE sales (amount numeric(8, 2), is_return boolean)")
    connection.execute(f"CREATE TABLE refunds AS SELECT {expression} AS refund FROM sales")
    connection.execute("INSERT INTO refunds VALUES (1.235)")
    assert fetch_value(connection, "SELECT refund FROM refunds") == Decimal("1.235")


@pytest.mark.parametrize(
    "expression, expected_value",
    [
        pytest.param("sum(amount) / 7", 11 / 7, id="control"),
        pytest.param("avg(amount) / 7", 5.5 / 7, id="quotient_of_average"),
        pytest.param("sum(amount) / sum(quantity) / 1.255", 11 / 3 / 1.255, id="net_unit_price"),
        pytest.param("sqrt(sum(amount))", 11**0.5, id="root"),
    ],
)
def test_create_table_as_stores_the_result_of_its_query(start_cluster, expression, expected_value):
    """The column that CREATE TABLE AS chooses holds its query's values, to 16 significant digits."""
    connection = start_cluster(node_count=1).connect()
    connection.execute(
        "CREATE TABLE sales (amount numeric(8, 2), quantity int); INSERT INTO sales VALUES (1, 1), (10, 2)"
    )
    connection.execute(f"CREATE TABLE report AS SELECT {expression} AS result FROM sales")
    assert float(fetch_value(connection, "SELECT result FROM report")) == pytest.approx(
        expected_value, rel=1e-14
    )


@pytest.mark.parametrize(
    "statement, query",
    [
        pytest.param(
            "CREATE TABLE report (id int)",
            "SELECT count(*) FROM pg_tables WHERE tablename = 'report'",
            id="control",
        ),
        pytest.param(
            "CREATE VIEW report AS SELECT 1",
            "SELECT count(*) FROM pg_views WHERE viewname = 'report'",
            id="view",
        ),
        pytest.param(
            "CREATE INDEX report ON sales (id)",
            "SELECT count(*) FROM pg_indexes WHERE indexname = 'report'",
            id="index",
        ),
        pytest.param(
            "CREATE ROLE report",
            "SELECT count(*) FROM pg_roles WHERE rolname = 'report'",
            id="role",
        ),
    ],
)
def test_catalog_query_reflects_the_ddl_of_its_token_or_fails(start_cluster, statement, query):
    """With a session token, a query of pg_catalog behind a partition reflects the client's DDL, or fails."""
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE sales (id int)")
    cluster.partition_nodes(2)
    writer, reader = cluster.connect(0), cluster.connect(2)
    wait_until(
        lambda: fetch_value(reader, "SELECT count(*) FROM system.nodes WHERE state = 'down'") == 2
    )
    writer.execute(statement)
    reader.execute(
        f"SET rumordb.session_token = '{fetch_value(writer, 'SHOW rumordb.session_token')}'"
    )
    try:
        assert fetch_value(reader, query) == 1
    except psycopg.Error as error:
        assert error.sqlstate == DATA_UNAVAILABLE


@pytest.mark.parametrize(
    "is_commit_sent", [pytest.param(False, id="control"), pytest.param(True, id="killed_in_commit")]
)
def test_retried_table_swap_is_not_doubled_by_an_unacknowledged_commit(
    start_cluster, is_commit_sent
):
    """dbt's swap is retried at n1 after n0 has died in COMMIT. When n0 is back, the table has the rows of one run."""
    swap = (
        "CREATE TABLE revenue_new AS SELECT 30 AS total; "
        "ALTER TABLE revenue RENAME TO revenue_backup; ALTER TABLE revenue_new RENAME TO revenue"
    )
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE revenue AS SELECT 20 AS total")
    job = cluster.connect(0)
    job.execute(f"BEGIN; {swap}")
    # The short partition makes the kill fall between the write of the log and that of the mirror.
    cluster.partition_nodes(0)
    time.sleep(0.3)
    if is_commit_sent:
        job.pgconn.send_query(b"COMMIT")
        job.pgconn.flush()
    time.sleep(0.2)
    cluster.kill_nodes(0)
    cluster.heal_partition()
    cluster.connect(1).execute(f"DROP TABLE IF EXISTS revenue_backup; {swap}")
    cluster.start_nodes()
    connection = cluster.connect(1)

    def has_converged():
        replicas = fetch_rows(connection, "SELECT partition_id, digest FROM system.replicas")
        return all(replicas.count(replica) == 3 for replica in replicas)

    wait_until(has_converged, description="the three replicas of each partition are equal")
    time.sleep(3)
    assert fetch_rows(connection, "SELECT total FROM revenue") == [(30,)]
