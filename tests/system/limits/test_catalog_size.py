"""The memory, CPU time and size limit of the catalog."""

import time
from contextlib import suppress

import psycopg
import pytest
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value
from support.connections import capture_error
from support.loading import back_up_and_restore
from support.resources import assert_memory_is_within_limit

COLUMN_DEFINITIONS = ", ".join(f"column_{index} int" for index in range(20))
JOIN_QUERY = "SELECT count(*) FROM sales a JOIN sales b ON a.quantity = b.sale_id"


def create_tables(cluster, first_index, end_index):
    """Create the tables model_`first_index` to model_`end_index - 1`, with 21 columns each and 100 tables per commit."""
    for start in range(first_index, end_index, 100):
        cluster.run_statements(
            "; ".join(
                f"CREATE TABLE model_{index} (id int PRIMARY KEY, {COLUMN_DEFINITIONS})"
                for index in range(start, min(start + 100, end_index))
            )
        )


def start_cluster_with_500_tables(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_tables(cluster, 0, 500)
    cluster.run_statements(
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, quantity bigint)",
        "INSERT INTO sales SELECT i, i FROM generate_series(1, 100000) i",
    )
    return cluster


def run_ddl_between_statements(cluster, run_statement, statement_count=90):
    """Alternate between one small DDL statement and `run_statement(index)`. Then require that a join succeeds."""
    ddl_connection = cluster.connect(prepare_threshold=None)
    initial_memory_mib = cluster.get_memory_mib()[0]
    for index in range(statement_count):
        ddl_connection.execute(f"CREATE OR REPLACE VIEW report AS SELECT {index} AS version")
        run_statement(index)
    time.sleep(2)
    final_memory_mib = cluster.get_memory_mib()[0]
    try:
        assert fetch_value(ddl_connection, JOIN_QUERY) == 100000
    except psycopg.errors.OutOfMemory as error:
        pytest.fail(
            f"RssAnon rose from {initial_memory_mib} to {final_memory_mib} MiB with memory_mib={cluster.memory_mib}: {error}",
            pytrace=False,
        )


def test_idle_connections_do_not_retain_catalog_versions(start_cluster):
    """Each of 90 connections inserts one row after a different DDL statement, and then stays idle."""
    cluster = start_cluster_with_500_tables(start_cluster)
    store_connections = [cluster.connect(prepare_threshold=None) for _ in range(90)]
    run_ddl_between_statements(
        cluster,
        lambda index: store_connections[index].execute(
            "INSERT INTO sales VALUES (%s, 0)", [-1 - index]
        ),
    )


def test_prepared_statements_do_not_retain_catalog_versions(start_cluster):
    """One connection prepares 90 statements, which is below the default cache size of psycopg, asyncpg and JDBC."""
    cluster = start_cluster_with_500_tables(start_cluster)
    connection = cluster.connect()
    run_ddl_between_statements(
        cluster,
        lambda index: connection.execute(
            f"SELECT id FROM model_{index} WHERE id = %s", [1], prepare=True
        ),
    )


def test_unprepared_statements_do_not_retain_catalog_versions(start_cluster):
    cluster = start_cluster_with_500_tables(start_cluster)
    connection = cluster.connect()
    run_ddl_between_statements(
        cluster,
        lambda index: connection.execute(
            f"SELECT id FROM model_{index} WHERE id = %s", [1], prepare=False
        ),
    )


@pytest.mark.load_sensitive
def test_cpu_time_of_ddl_does_not_grow_with_unrelated_tables(start_cluster):
    """The CPU time of 30 CREATE TABLE statements beside 1,000 tables is at most 5 times that beside none."""
    cluster = start_cluster(node_count=3)
    connection = cluster.connect()

    def measure_cpu_seconds(prefix):
        initial_cpu_seconds = cluster.get_cpu_seconds()
        for index in range(30):
            connection.execute(f"CREATE TABLE {prefix}_{index} (id int PRIMARY KEY)")
        connection.execute("CALL rumordb.wait_until_visible()")
        return cluster.get_cpu_seconds() - initial_cpu_seconds

    small_catalog_cpu_seconds = measure_cpu_seconds("first")
    create_tables(cluster, 0, 1000)
    large_catalog_cpu_seconds = measure_cpu_seconds("second")
    assert large_catalog_cpu_seconds <= 5 * small_catalog_cpu_seconds


def test_transactions_at_earlier_cuts_do_not_retain_catalog_versions(start_cluster):
    """Each of 90 open transactions reads a view that was replaced after its first read."""
    cluster = start_cluster_with_500_tables(start_cluster)
    cluster.run_statements("CREATE VIEW report AS SELECT -1 AS version")
    connections = [cluster.connect(prepare_threshold=None) for _ in range(91)]

    def start_transaction(index):
        connections[index].execute("BEGIN; SELECT quantity FROM sales WHERE sale_id = 1")

    def read_replaced_view(index):
        assert fetch_value(connections[index], "SELECT version FROM report") == index - 1
        start_transaction(index + 1)

    start_transaction(0)
    run_ddl_between_statements(cluster, read_replaced_view)


@pytest.mark.parametrize("comment_size", [pytest.param(1000, id="control"), 2_000_000])
def test_comments_on_dropped_table_do_not_exceed_memory_limit_after_restart(
    start_cluster, comment_size
):
    """A role without any grant cannot keep every node above its memory limit, also after restarts."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(f"CREATE USER guest PASSWORD '{ROLE_PASSWORD}'")
    for _ in range(3):
        with suppress(psycopg.Error):
            guest = cluster.connect(role="guest")
            guest.execute("CREATE TEMPORARY TABLE scratch (id int)")
            for index in range(30):
                guest.execute(f"COMMENT ON TABLE scratch IS '{index}{'x' * comment_size}'")
            guest.execute("DROP TABLE scratch")
        cluster.kill_nodes()
        cluster.guard_killed_indexes.clear()
        cluster.reset_peak_memory()
        cluster.start_nodes(check=False)
    time.sleep(2)
    assert_memory_is_within_limit(cluster)


def test_backup_with_a_catalog_above_the_message_limit_restores(start_cluster, tmp_path):
    """JSON needs six bytes for each control character, so the comments take 72 MB."""
    source, target = (start_cluster(node_count=1, memory_mib=1024) for _ in range(2))
    source.run_statements(
        "CREATE SCHEMA shop; CREATE ROLE analyst",
        *(
            f"CREATE TABLE shop.t{index} (id int); COMMENT ON TABLE shop.t{index} IS '{chr(1) * 500_000}'"
            for index in range(24)
        ),
        "CREATE VIEW shop.ids AS TABLE shop.t0; GRANT SELECT ON shop.ids TO analyst; INSERT INTO shop.t0 VALUES (1)",
    )
    back_up_and_restore(source, target, tmp_path / "backup")
    connection = target.connect()
    assert (
        fetch_value(
            connection,
            "SELECT sum(length(description)) FROM pg_description WHERE classoid = 'pg_class'::regclass",
        )
        == 12_000_000
    )
    assert fetch_rows(connection, "TABLE shop.ids") == [(1,)]
    assert (
        fetch_value(
            connection,
            "SELECT count(*) FROM information_schema.table_privileges WHERE grantee = 'analyst'",
        )
        == 1
    )


@pytest.mark.xfail_cases("separate_transactions", reason="a known issue")
@pytest.mark.parametrize(
    "has_own_commit",
    [pytest.param(False, id="one_transaction"), pytest.param(True, id="separate_transactions")],
)
def test_dropped_tables_do_not_count_towards_the_catalog_limit(start_cluster, has_own_commit):
    connection = start_cluster(node_count=1, memory_mib=256).connect()
    creation = f"CREATE TEMPORARY TABLE scratch (note text DEFAULT '{'x' * 500_000}')"
    for _ in range(100):
        for statement in (
            [creation, "DROP TABLE scratch"] if has_own_commit else [f"{creation} ON COMMIT DROP"]
        ):
            connection.execute(statement)
    assert fetch_value(connection, "SELECT to_regclass('scratch')") is None


def test_role_that_fills_catalog_does_not_stop_ddl_of_others(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        *(f"CREATE USER {role} PASSWORD '{ROLE_PASSWORD}'" for role in ["guest", "builder"]),
        "GRANT CREATE ON SCHEMA public TO builder",
    )
    guest = cluster.connect(role="guest")
    guest.execute("CREATE TEMPORARY TABLE scratch (id int)")
    for size in [2_000_000, 200_000, 20_000, 2000]:
        errors = [
            capture_error(guest, f"COMMENT ON TABLE scratch IS '{index}{'x' * size}'")
            for index in range(12)
        ]
        assert errors[-1].sqlstate == "54000"
    guest.execute("GRANT ALL ON scratch TO builder; REVOKE ALL ON scratch FROM builder")
    guest.execute("DROP TABLE scratch; CREATE TEMPORARY TABLE scratch (id int)")
    cluster.connect(role="builder").execute(
        f"CREATE TABLE notes (body text DEFAULT '{'x' * 10_000}')"
    )
