"""Statements whose writes do not fit in one commit."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import (
    ROLE_PASSWORD,
    fetch_rows,
    fetch_value,
    pause_node,
    run_admin,
    wait_until,
)
from support.connections import capture_error, connect_with_notices, connect_with_token
from support.node_states import wait_for_down_nodes, wait_for_equal_digests

# A commit can have an eighth of this, which is less than the 52 MB of the compressed rows.
MEMORY_MIB = 384
ROW_COUNT = 400_000
ID_SUM = ROW_COUNT * (ROW_COUNT + 1) // 2
NOTE = " || ".join(f"md5('{salt}' || id)" for salt in range(8))
SLOW_NOTE = "md5(repeat(note, 12)) || note"


@pytest.fixture
def cluster(start_cluster):
    """A cluster whose table `sales` is larger than a commit."""
    cluster = start_cluster(memory_mib=MEMORY_MIB)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, quantity int CHECK (quantity >= 0), note text); "
        f"INSERT INTO sales SELECT id, id % 10, {NOTE} FROM generate_series(1, {ROW_COUNT}) id"
    )
    yield cluster
    assert not cluster.guard_killed_indexes


def summarize_ids(connection, table_name):
    return fetch_rows(connection, f"SELECT count(*), sum(id) FROM {table_name}")[0]


def count_stored_rows(connection):
    """Return the rows that n0 stores, with those of staged generations that are not swept."""
    query = "SELECT sum(row_count) FROM system.stored_replicas WHERE node = 'n0'"
    return fetch_value(connection, query)


def wait_for_stored_rows(connection, row_count):
    wait_until(lambda: count_stored_rows(connection) == row_count, 90, f"n0 has {row_count} rows")


def list_conflicts(connection):
    return fetch_rows(connection, "SELECT table_name, kind FROM system.conflicts LIMIT 5")


def test_new_table_appears_with_all_its_rows(cluster):
    writer, reader = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    with writer.transaction():
        assert writer.execute("CREATE TABLE copied AS TABLE sales").rowcount == ROW_COUNT
        assert capture_error(reader, "TABLE copied").sqlstate == "42P01"
        assert summarize_ids(writer, "copied") == (ROW_COUNT, ID_SUM)
    assert summarize_ids(reader, "copied") == (ROW_COUNT, ID_SUM)
    difference = "(TABLE copied EXCEPT ALL TABLE sales)"
    assert fetch_value(reader, f"SELECT count(*) FROM {difference} rows") == 0
    assert fetch_rows(reader, "TABLE system.recycle_bin") == []
    cluster.restart_nodes()
    assert summarize_ids(cluster.connect(2), "copied") == (ROW_COUNT, ID_SUM)


def test_transaction_reads_and_changes_its_large_table_without_conflicts(cluster):
    connection = cluster.connect()
    with connection.transaction():
        connection.execute(
            "CREATE TABLE draft (id int PRIMARY KEY, note text, label text DEFAULT 'new', "
            "serial bigserial, created_at timestamptz DEFAULT now())"
        )
        connection.execute("INSERT INTO draft (id, note) SELECT id, note FROM sales")
        assert fetch_value(connection, "SELECT label FROM draft WHERE id = 7") == "new"
        assert connection.execute("UPDATE draft SET label = 'old' WHERE id <= 10").rowcount == 10
        assert connection.execute("DELETE FROM draft WHERE id = 1").rowcount == 1
        connection.execute("ALTER TABLE draft DROP note; ALTER TABLE draft RENAME TO report")
    query = """SELECT count(DISTINCT serial), count(DISTINCT created_at),
        count(*) FILTER (WHERE label = 'old') FROM report"""
    assert fetch_rows(connection, query) == [(ROW_COUNT - 1, 1, 9)]
    assert list_conflicts(connection) == []
    connection.execute("DROP TABLE report")
    assert list_conflicts(connection) == []


def test_rows_of_a_discarded_statement_are_swept(cluster):
    connection = cluster.connect()
    failing = f"CREATE TABLE failed AS SELECT note, 1 / (id - {ROW_COUNT}) FROM sales"
    assert capture_error(connection, failing).sqlstate == "22012"
    with connection.transaction():
        connection.execute("CREATE TABLE kept (id int, note text)")
        with connection.transaction(force_rollback=True):
            connection.execute("INSERT INTO kept SELECT id, note FROM sales")
        connection.execute("INSERT INTO kept VALUES (5)")
        connection.execute("CREATE TEMPORARY TABLE scratch ON COMMIT DROP AS TABLE sales")
    assert summarize_ids(connection, "kept") == (1, 5)
    wait_for_stored_rows(connection, ROW_COUNT + 1)
    assert list_conflicts(connection) == []
    assert fetch_rows(connection, "TABLE system.recycle_bin") == []


def test_constraints_apply_to_every_row(cluster):
    connection = cluster.connect()
    for constraint, sqlstate in [("NOT NULL", "23502"), ("CHECK (id IS NOT NULL)", "23514")]:
        statements = f"""CREATE TABLE checked (id int {constraint}, note text);
            INSERT INTO checked SELECT nullif(id, {ROW_COUNT}), note FROM sales"""
        assert capture_error(connection, statements).sqlstate == sqlstate


@pytest.mark.parametrize("fault", ["kill", "partition", "pause"])
def test_each_row_counts_once_if_a_writer_fails(cluster, fault):
    (writer, notices), observer = connect_with_notices(cluster, 0), connect_with_token(cluster, 0)
    statement = f"CREATE TABLE copied AS SELECT id, {SLOW_NOTE} AS note FROM sales"
    with ThreadPoolExecutor() as pool:
        result = pool.submit(writer.execute, statement)
        wait_until(lambda: count_stored_rows(observer) > ROW_COUNT, 120)
        if fault == "pause":
            with pause_node(cluster, 2):
                result.result()
        else:
            {"kill": cluster.kill_nodes, "partition": cluster.partition_nodes}[fault](2)
        assert result.result().rowcount == ROW_COUNT
    print("notices:", notices)
    assert summarize_ids(writer, "copied") == (ROW_COUNT, ID_SUM)
    cluster.heal_partition()
    cluster.start_nodes()
    wait_for_down_nodes(observer, 0)
    wait_for_stored_rows(observer, 2 * ROW_COUNT)
    wait_for_equal_digests(observer)
    assert summarize_ids(cluster.connect(2), "copied") == (ROW_COUNT, ID_SUM)
    assert list_conflicts(observer) == []


def test_crash_of_the_coordinator_leaves_no_row(cluster):
    writer, observer = connect_with_token(cluster, 1), connect_with_token(cluster, 0)
    writer.execute("BEGIN; CREATE TABLE copied AS TABLE sales")
    assert count_stored_rows(observer) == 2 * ROW_COUNT
    cluster.restart_nodes(1)
    wait_for_stored_rows(observer, ROW_COUNT)
    assert capture_error(observer, "TABLE copied").sqlstate == "42P01"
    assert list_conflicts(observer) == []


def test_commit_in_a_network_partition_keeps_its_rows(cluster):
    writer, observer = connect_with_token(cluster, 2), connect_with_token(cluster, 0)
    writer.execute("BEGIN; CREATE TABLE copied AS TABLE sales")
    cluster.partition_nodes(2)
    wait_for_down_nodes(observer, 1)
    writer.execute("COMMIT")
    cluster.restart_nodes(2)
    cluster.heal_partition()
    wait_until(lambda: capture_error(observer, "TABLE copied LIMIT 1") is None, 60)
    wait_for_equal_digests(observer)
    assert summarize_ids(observer, "copied") == (ROW_COUNT, ID_SUM)


@pytest.mark.parametrize(
    "statement, changed_count, query, expected_row",
    [
        pytest.param(
            "INSERT INTO sales SELECT -id, quantity, note FROM sales",
            ROW_COUNT,
            "SELECT count(*), sum(id) FROM sales",
            (2 * ROW_COUNT, 0),
            id="insert",
        ),
        pytest.param(
            "UPDATE sales SET note = note || note, quantity = quantity + 1 WHERE quantity > 0",
            ROW_COUNT * 9 // 10,
            "SELECT count(*), sum(quantity), sum(length(note)) FROM sales",
            (ROW_COUNT, ROW_COUNT * 54 // 10, ROW_COUNT * 256 * 19 // 10),
            id="update",
        ),
        pytest.param(
            "UPDATE sales SET note = reverse(note) || '!' WHERE quantity < 6",
            ROW_COUNT * 6 // 10,
            "SELECT count(*), sum(length(note)) FROM sales",
            (ROW_COUNT, ROW_COUNT * 256 + ROW_COUNT * 6 // 10),
            id="update_that_fits_in_memory",
        ),
        pytest.param(
            "UPDATE sales SET note = note || note FROM generate_series(2, 19) n WHERE quantity = n / 2",
            ROW_COUNT * 9 // 10,
            "SELECT count(*), sum(length(note)) FROM sales",
            (ROW_COUNT, ROW_COUNT * 256 * 19 // 10),
            id="update_with_repeated_matches",
        ),
        pytest.param(
            """MERGE INTO sales USING (SELECT id + 10 AS id FROM sales) feed ON sales.id = feed.id
            WHEN MATCHED AND quantity = 0 THEN DELETE
            WHEN MATCHED THEN UPDATE SET note = note || note
            WHEN NOT MATCHED THEN INSERT (id, note) VALUES (id, '')""",
            ROW_COUNT,
            "SELECT count(*), sum(length(note)) FROM sales",
            (ROW_COUNT * 9 // 10 + 11, 256 * (10 + 2 * (ROW_COUNT * 9 // 10 - 9))),
            id="merge",
        ),
    ],
)
def test_large_change_of_an_existing_table_copies_it(
    cluster, statement, changed_count, query, expected_row
):
    connection, notices = connect_with_notices(cluster, 0)
    assert connection.execute(statement).rowcount == changed_count
    assert any('copies table "sales"' in notice for notice in notices)
    assert fetch_rows(cluster.connect(1), query) == [expected_row]
    assert list_conflicts(connection) == []


def test_large_delete_copies_the_other_rows(start_cluster):
    connection, notices = connect_with_notices(start_cluster(1, memory_mib=MEMORY_MIB), 0)
    connection.execute("CREATE TABLE numbers AS SELECT generate_series(1, 3000000) AS id")
    assert connection.execute("DELETE FROM numbers WHERE nullif(id, 9) > 3").rowcount == 2_999_996
    assert any('copies table "numbers"' in notice for notice in notices)
    assert summarize_ids(connection, "numbers") == (4, 15)


def test_copy_of_an_existing_table_loses_no_concurrent_write(cluster):
    copier, till = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    copier.execute("BEGIN; INSERT INTO sales SELECT -id, quantity, note FROM sales")
    assert summarize_ids(till, "sales") == (ROW_COUNT, ID_SUM)
    till.execute("INSERT INTO sales VALUES (0)")
    with pytest.raises(psycopg.errors.ObjectInUse):
        copier.execute("COMMIT")
    assert summarize_ids(till, "sales") == (ROW_COUNT + 1, ID_SUM)
    wait_for_stored_rows(till, ROW_COUNT + 1)


def test_copy_is_refused_without_privileges_or_with_a_nondeterministic_condition(cluster):
    cluster.run_statements(
        f"CREATE ROLE till LOGIN PASSWORD '{ROLE_PASSWORD}'",
        "GRANT SELECT, INSERT ON sales TO till",
    )
    error = capture_error(cluster.connect(0, "till"), "INSERT INTO sales TABLE sales")
    assert error.sqlstate in ("54000", "53200") and "TRUNCATE" in error.diag.message_hint
    update = "UPDATE sales SET note = note || note WHERE random() < 0.99"
    error = capture_error(cluster.connect(), update)
    assert error.sqlstate in ("54000", "53200") and "temporary table" in error.diag.message_hint


def test_large_table_gets_a_primary_key(cluster):
    connection = cluster.connect()
    connection.execute("CREATE TABLE copied AS TABLE sales")
    connection.execute("ALTER TABLE copied ADD PRIMARY KEY (id)")
    connection.execute("VACUUM FULL copied")
    assert summarize_ids(connection, "copied") == (ROW_COUNT, ID_SUM)
    assert fetch_value(connection, "SELECT quantity FROM copied WHERE id = 17") == 7


def test_dbt_builds_a_large_table_model_and_a_merge_model_twice(cluster, dbt_project):
    dbt_project.write_file("models/facts.sql", "{{ config(materialized='table') }} TABLE sales")
    dbt_project.write_file(
        "models/totals.sql",
        """{{ config(materialized='incremental', incremental_strategy='merge', unique_key='quantity') }}
        SELECT quantity, count(*) AS sale_count FROM {{ ref('facts') }} GROUP BY 1""",
    )
    assert dbt_project.run_build(cluster.nodes[0])
    cluster.run_statements("INSERT INTO sales VALUES (0, 0), (-1, 10)")
    assert dbt_project.run_build(cluster.nodes[0])
    connection = cluster.connect()
    assert summarize_ids(connection, "facts") == (ROW_COUNT + 2, ID_SUM - 1)
    expected_counts = [ROW_COUNT // 10 + 1, *[ROW_COUNT // 10] * 9, 1]
    assert fetch_rows(connection, "TABLE totals ORDER BY 1") == list(enumerate(expected_counts))
    assert list_conflicts(connection) == []


def test_copy_keeps_the_indexes_privileges_views_and_retention_policy(cluster):
    connection = cluster.connect()
    connection.execute(
        "CREATE TABLE events (id int PRIMARY KEY, day date NOT NULL, note text); "
        "INSERT INTO events SELECT id, current_date - 100 * (quantity = 0)::int, note FROM sales"
    )
    connection.execute(
        "ALTER TABLE events SET (retention_column = day, retention_period = '30 days'); "
        "CREATE INDEX ON events (note); CREATE VIEW notes AS SELECT id, note FROM events; "
        f"CREATE ROLE analyst LOGIN PASSWORD '{ROLE_PASSWORD}'; GRANT SELECT ON events TO analyst"
    )
    live_count = ROW_COUNT * 9 // 10
    wait_until(lambda: summarize_ids(connection, "events")[0] == live_count, 90)
    assert connection.execute("UPDATE events SET note = note || id").rowcount == live_count
    connection.execute("CALL rumordb.wait_until_visible()")
    note = fetch_value(connection, "SELECT note || id FROM sales WHERE id = 7")
    assert fetch_rows(connection, "SELECT id FROM notes WHERE note = %s", [note]) == [(7,)]
    assert summarize_ids(cluster.connect(1, role="analyst"), "events")[0] == live_count
    query = "SELECT reloptions IS NOT NULL, count(*) FROM pg_class, pg_indexes "
    query += "WHERE relname = 'events' AND tablename = relname GROUP BY 1"
    assert fetch_rows(connection, query) == [(True, 2)]
    assert list_conflicts(connection) == []


@pytest.mark.parametrize(
    "definition",
    ["TEMPORARY TABLE copied AS TABLE sales", "TABLE copied AS TABLE sales DISTRIBUTED REPLICATED"],
)
def test_temporary_or_replicated_table_can_be_large(cluster, definition):
    connection = cluster.connect()
    connection.execute(f"CREATE {definition}")
    assert connection.execute("UPDATE copied SET note = note || '!'").rowcount == ROW_COUNT
    assert summarize_ids(connection, "copied") == (ROW_COUNT, ID_SUM)


def test_timeout_leaves_no_row(cluster):
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '1s'")
    statement = f"CREATE TABLE copied AS SELECT {SLOW_NOTE} FROM sales, generate_series(1, 100)"
    assert capture_error(connection, statement).sqlstate == "57014"
    connection.execute("RESET statement_timeout")
    wait_for_stored_rows(connection, ROW_COUNT)


def test_concurrent_creations_keep_the_rows_of_one(cluster):
    first, second = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    with first.transaction():
        first.execute("CREATE TABLE copied AS TABLE sales")
        second.execute("CREATE TABLE copied AS TABLE sales")
    first.execute("CALL rumordb.wait_until_visible()")
    assert summarize_ids(first, "copied") == (ROW_COUNT, ID_SUM)


def test_staged_rows_follow_a_layout_change(start_cluster):
    cluster = start_cluster(node_count=6, region_count=3, memory_mib=MEMORY_MIB)
    connection = cluster.connect()
    connection.execute(
        f"CREATE TABLE sales AS SELECT id, {NOTE} AS note FROM generate_series(1, {ROW_COUNT}) id"
    )
    with ThreadPoolExecutor() as pool, connection.transaction():
        connection.execute("CREATE TABLE copied AS TABLE sales")
        removal = pool.submit(run_admin, cluster, "remove-node", "n3", "n4", "n5")
        query = "SELECT count(*) FROM system.layout WHERE phase IN ('switching', 'dropping') OR role = 'removed'"
        observer = cluster.connect(1)
        wait_until(lambda: fetch_value(observer, query) > 0, 90)
    removal.result()
    assert summarize_ids(connection, "copied") == (ROW_COUNT, ID_SUM)
    wait_for_equal_digests(connection)


def test_vacuum_keeps_the_staged_rows_of_an_open_transaction(cluster):
    writer = connect_with_token(cluster, 0)
    with writer.transaction():
        writer.execute("CREATE TABLE copied AS TABLE sales")
        cluster.run_statements("PURGE system.recycle_bin", "VACUUM", index=1)
    assert summarize_ids(writer, "copied") == (ROW_COUNT, ID_SUM)
    writer.execute("DELETE FROM copied WHERE id = 1")
    writer.execute("VACUUM")
    cluster.restart_nodes()
    assert summarize_ids(cluster.connect(), "copied") == (ROW_COUNT - 1, ID_SUM - 1)


@pytest.mark.parametrize("index", [0, 1])
def test_node_with_an_emptied_disk_recovers_the_adopted_rows(cluster, index):
    cluster.run_statements(
        "CREATE TABLE copied AS TABLE sales", "CALL rumordb.wait_until_visible()"
    )
    cluster.kill_nodes(index)
    shutil.rmtree(cluster.directory / f"n{index}")
    cluster.start_nodes()
    connection = cluster.connect(2)
    wait_for_equal_digests(connection)
    wait_for_stored_rows(connection, 2 * ROW_COUNT)
    time.sleep(15)
    assert summarize_ids(cluster.connect(index), "copied") == (ROW_COUNT, ID_SUM)


def test_region_that_is_cut_off_writes_only_what_fits_in_one_commit(cluster):
    """Its destruction could otherwise make some chunks void, and leave the commit that adopts them."""
    writer = connect_with_token(cluster, 2)
    wait_for_equal_digests(writer)
    cluster.partition_nodes(2)
    wait_for_down_nodes(writer, 2)
    assert capture_error(writer, "CREATE TABLE copied AS TABLE sales").sqlstate == "54000"
    statement = "CREATE TABLE copied AS SELECT * FROM sales WHERE quantity < 5"
    assert writer.execute(statement).rowcount == ROW_COUNT // 2


def test_chunks_that_no_other_region_has_are_not_adopted(cluster):
    writer = connect_with_token(cluster, 2)
    writer.execute("CREATE TABLE notes (note text)")
    with pytest.raises(psycopg.Error) as failure, writer.transaction():
        writer.execute("TRUNCATE notes")
        with writer.cursor().copy("COPY notes FROM STDIN") as copy:
            copy.write(("x" * 999 + "\n") * 60_000)
            cluster.partition_nodes(2)
    assert failure.value.sqlstate == "58R01"
