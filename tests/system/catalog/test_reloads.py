"""Transactions and scripts that empty a table and fill it again."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.conflicts import fetch_lost_values, list_conflicts, run_overlapping_transactions
from support.connections import connect_two_clients, run_all_until_visible, run_until_visible
from support.datasets import CREATE_KEYLESS_SALES, CREATE_REPORT
from support.network_faults import connect_across_partition, heal_partition
from support.renames import publish_prices, with_early_query

RELOAD = "DROP TABLE report; CREATE TABLE report ({}); {}; INSERT INTO report (total) VALUES (2)"
DROP_SALES = "DROP TABLE IF EXISTS sales"
INSERT_SALE = "INSERT INTO sales VALUES (1)"


@pytest.fixture
def connections(start_cluster):
    """Two autocommit connections of different roles at different nodes."""
    cluster = start_cluster()
    cluster.create_roles("first_role", "second_role")
    return cluster.connect(0, "first_role"), cluster.connect(1, "second_role")


def test_concurrent_truncate_and_reload_does_not_keep_both_loads(start_cluster):
    """A row that is written concurrently with a TRUNCATE is not in the table."""
    reload = "TRUNCATE report; INSERT INTO report SELECT sum(amount) FROM sales"
    connection = run_overlapping_transactions(start_cluster, [CREATE_REPORT], reload, reload)
    assert fetch_value(connection, "SELECT count(*) FROM report") <= 1


@pytest.mark.parametrize(
    "removal", ["TRUNCATE shop.inbox", "DROP TABLE shop.inbox", "DROP SCHEMA shop CASCADE"]
)
def test_removal_lists_exactly_the_rows_that_it_has_not_read(start_cluster, removal):
    job, writer = connect_two_clients(
        start_cluster,
        "CREATE SCHEMA shop; CREATE TABLE shop.inbox (id int PRIMARY KEY); INSERT INTO shop.inbox VALUES (1)",
    )
    job.execute("BEGIN; CREATE TABLE archive AS SELECT * FROM shop.inbox")
    run_until_visible(writer, "INSERT INTO shop.inbox VALUES (2)")
    job.execute(f"INSERT INTO shop.inbox VALUES (9); {removal}")
    run_until_visible(writer, "INSERT INTO shop.inbox VALUES (3)")
    job.execute("COMMIT")
    assert fetch_rows(job, "SELECT id FROM archive") == [(1,)]
    assert fetch_lost_values(job) == [("dropped_table", {"id": 2}), ("dropped_table", {"id": 3})]


@pytest.mark.parametrize(
    "setup, load",
    [
        pytest.param(
            "CREATE TABLE report (id int PRIMARY KEY)",
            "TRUNCATE report; INSERT INTO report VALUES ({})",
            id="truncate",
        ),
        pytest.param(
            "CREATE TABLE report (id int PRIMARY KEY)",
            "DROP TABLE report; CREATE TABLE report (id int PRIMARY KEY); INSERT INTO report VALUES ({})",
            id="drop_and_create",
        ),
        pytest.param(
            "CREATE TABLE report (id int PRIMARY KEY)",
            "CREATE TABLE staging (id int PRIMARY KEY); INSERT INTO staging VALUES ({}); "
            "ALTER TABLE report RENAME TO old_report; ALTER TABLE staging RENAME TO report",
            id="swap",
        ),
    ],
)
def test_load_that_commits_later_replaces_a_concurrent_one(start_cluster, setup, load):
    first, second = connect_two_clients(start_cluster, setup)
    first.execute(f"BEGIN; {load.format(1)}")
    run_until_visible(second, load.format(2))
    assert fetch_rows(first, "SELECT id FROM report") == [(1,)]
    first.execute("COMMIT")
    assert fetch_rows(first, "SELECT id FROM report") == [(1,)]
    assert [(kind, values["id"]) for kind, values in fetch_lost_values(first)] == [
        ("dropped_table", 2)
    ]


def test_later_reload_wins_across_a_partition_and_a_restart(start_cluster):
    cluster, first, second = connect_across_partition(
        start_cluster, "CREATE TABLE report (id int PRIMARY KEY)"
    )
    for connection, row_id in [(first, 1), (first, 2), (second, 3)]:
        connection.execute("TRUNCATE report")
        connection.execute(f"INSERT INTO report VALUES ({row_id})")
    heal_partition(cluster, first, second)
    run_until_visible(first, "SELECT * FROM report")
    token = fetch_value(first, "SHOW rumordb.session_token")
    cluster.restart_nodes()
    reader = cluster.connect(1)
    reader.execute(f"SET rumordb.session_token = '{token}'")
    assert fetch_rows(reader, "SELECT id FROM report") == [(3,)]
    assert fetch_lost_values(reader) == [("dropped_table", {"id": 2})]


RELOADS = {
    "no_key": RELOAD.format("total int", "TRUNCATE report"),
    "random_key": RELOAD.format(
        "id uuid PRIMARY KEY DEFAULT gen_random_uuid(), total int", "TRUNCATE report"
    ),
    "swap": """CREATE TABLE staging (total int); TRUNCATE staging; INSERT INTO staging VALUES (2);
               DROP TABLE report; ALTER TABLE staging RENAME TO report""",
    "control_key": RELOAD.format("total int PRIMARY KEY", "TRUNCATE report"),
    "control_delete": RELOAD.format("total int", "DELETE FROM report"),
}


@pytest.mark.parametrize("reload", RELOADS)
def test_reload_keeps_the_rows_after_a_truncate_of_its_new_table(item_sales_connection, reload):
    item_sales_connection.execute("CREATE TABLE report (total int); INSERT INTO report VALUES (1)")
    item_sales_connection.execute(f"BEGIN; {RELOADS[reload]}; COMMIT")
    assert fetch_rows(item_sales_connection, "SELECT total FROM report") == [(2,)]
    assert fetch_rows(item_sales_connection, "SELECT kind FROM system.conflicts") == []


@with_early_query
@pytest.mark.parametrize(
    "removal", ["TRUNCATE prices", "ALTER TABLE prices DROP cents"], ids=["truncate", "drop_column"]
)
def test_removal_of_selected_rows_is_no_conflict(start_cluster, removal, has_early_query):
    job, other = publish_prices(start_cluster, has_early_query)
    run_until_visible(other, "INSERT INTO prices SELECT i, 1 FROM generate_series(201, 300) s (i)")
    assert len(fetch_rows(job, "TABLE prices")) == 300
    run_until_visible(job, removal)
    assert fetch_rows(job, "SELECT kind, count(*) FROM system.conflicts GROUP BY kind") == []


@pytest.mark.parametrize("is_drop_separate", [True, False], ids=["separate_drop", "control"])
def test_reload_replaces_a_load_that_precedes_its_commit(start_cluster, is_drop_separate):
    first, second = connect_two_clients(start_cluster, CREATE_KEYLESS_SALES)
    run_until_visible(second, DROP_SALES)
    statements = [DROP_SALES, "BEGIN"] if is_drop_separate else ["BEGIN", DROP_SALES]
    for statement in [*statements, CREATE_KEYLESS_SALES]:
        first.execute(statement)
    for statement in (CREATE_KEYLESS_SALES, INSERT_SALE):
        run_until_visible(second, statement)
    for statement in ("COMMIT", INSERT_SALE):
        run_until_visible(first, statement)
    assert fetch_rows(first, "TABLE sales") == [(1,)], fetch_lost_values(first)


@pytest.mark.parametrize("is_one_transaction", [False, True], ids=["autocommit", "control"])
def test_simultaneous_reloads_leave_the_rows_of_one(start_cluster, is_one_transaction):
    """PostgreSQL fails one of two overlapping CREATE TABLE statements. Both DROP statements precede
    them, because the rows also add up in PostgreSQL if one run drops the empty table of the other.
    """
    connections = connect_two_clients(start_cluster, CREATE_KEYLESS_SALES)
    barrier = threading.Barrier(2, timeout=120)
    statements = [DROP_SALES, CREATE_KEYLESS_SALES, INSERT_SALE]

    def reload_table(connection):
        barrier.wait()
        with suppress(psycopg.ProgrammingError, psycopg.errors.SerializationFailure):
            for statement in ["; ".join(statements)] if is_one_transaction else statements:
                connection.execute(statement)
                if statement == DROP_SALES:
                    barrier.wait()
        connection.execute("CALL rumordb.wait_until_visible()")

    for _ in range(20):
        run_until_visible(connections[0], DROP_SALES)
        with ThreadPoolExecutor(2) as executor:
            list(executor.map(reload_table, connections))
        assert len(fetch_rows(connections[0], "TABLE sales")) <= 1


def test_reload_script_on_both_sides_of_a_partition_counts_once(start_cluster):
    cluster, first, second = connect_across_partition(
        start_cluster, "CREATE TABLE existing (cents int); CREATE TABLE rotated (cents int)"
    )
    expected_totals = {"existing": 30, "absent": 30, "rotated": 60}
    for connection in (first, second):
        connection.execute("DROP TABLE IF EXISTS existing, absent")
        connection.execute("ALTER TABLE rotated RENAME TO old_rotated")
        for name in expected_totals:
            connection.execute(f"CREATE TABLE {name} (cents int)")
            connection.execute(f"INSERT INTO {name} VALUES (30)")
    heal_partition(cluster, first, second)
    for name, total in expected_totals.items():
        assert fetch_value(first, f"SELECT sum(cents) FROM {name}") == total, name
    conflicts = [(kind, values["cents"]) for kind, values in fetch_lost_values(first)]
    assert conflicts == [("dropped_table", 30)] * 2


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO totals VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET quantity = 55",
        "UPDATE totals SET quantity = 55 WHERE id = 1",
    ],
    ids=["upsert", "control"],
)
def test_write_beside_a_truncate_is_listed_with_its_assigned_value(connections, statement):
    job, writer = connections
    run_all_until_visible(
        job,
        "CREATE TABLE totals (id int PRIMARY KEY, quantity int)",
        "INSERT INTO totals VALUES (1, 9)",
    )
    with writer.transaction():
        writer.execute(statement)
        run_all_until_visible(job, "TRUNCATE totals")
    assert '"quantity": 55' in str(list_conflicts(writer))
