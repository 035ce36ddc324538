"""Rotation scripts that the rules for late writes and publications fail, or judge wrongly."""

import pytest
from conftest import fetch_rows, fetch_value
from test_definitions import (
    connect_across_partition,
    connect_two_clients,
    fetch_lost_values,
    heal_partition,
    run_until_visible,
)
from test_rotation_scripts import (
    COPY,
    DROP,
    LATE_ROW_CONFLICTS,
    ROTATION,
    SETUP,
    SWAP,
    rotate_beside_writer,
)
from test_upgrade import COMMIT_629D09A, use_previous_release

FILLED_SETUP = f"{SETUP}; INSERT INTO orders VALUES (1)"
CREATE_STAGING = (
    "CREATE TABLE staging (id int PRIMARY KEY, cents int); INSERT INTO staging VALUES (1, 100)"
)
PUBLICATION = "ALTER TABLE staging RENAME TO prices"


@pytest.mark.parametrize("is_one_connection", [False, True], ids=["new_connections", "control"])
def test_row_that_was_not_yet_visible_to_the_copy_is_listed(start_cluster, is_one_connection):
    """Each insert is acknowledged at n1 before the swap starts at n0. There is no fault."""
    cluster = start_cluster()
    cluster.run_statements(SETUP)
    cluster.create_roles("store")
    writer = cluster.connect(1, "store")
    for order_id in range(5):
        jobs = (
            [cluster.connect()] * 3 if is_one_connection else [cluster.connect() for _ in range(3)]
        )
        writer.execute(f"INSERT INTO orders VALUES ({order_id})")
        jobs[0].execute(SWAP)
        jobs[1].execute(COPY)
        run_until_visible(writer, "SELECT 1")
        run_until_visible(jobs[2], DROP)
    stored_ids = [id for (id,) in fetch_rows(writer, "TABLE archive UNION ALL TABLE orders")]
    listed_ids = [values["id"] for _, values in fetch_lost_values(writer)]
    assert set(stored_ids + listed_ids) == set(range(5))


@pytest.mark.parametrize(
    "removal",
    ["TRUNCATE old_orders; ALTER TABLE old_orders RENAME TO new_orders", "TRUNCATE old_orders"],
    ids=["rename", "control"],
)
def test_late_row_is_listed_if_the_truncated_table_is_reused(start_cluster, removal):
    job, writer = connect_two_clients(start_cluster, FILLED_SETUP)
    assert rotate_beside_writer(job, writer, [SWAP, COPY], removal) == LATE_ROW_CONFLICTS


@pytest.mark.parametrize("row_count", [20_000, 100], ids=["large", "control"])
def test_late_row_is_listed_if_the_job_updates_the_table_before_the_copy(start_cluster, row_count):
    job, writer = connect_two_clients(
        start_cluster,
        f"{SETUP}; ALTER TABLE orders ADD cents int; "
        f"INSERT INTO orders SELECT 10 + generate_series(1, {row_count})",
    )
    statements = [
        ROTATION,
        "UPDATE old_orders SET cents = 0 WHERE cents IS NULL",
        "INSERT INTO archive SELECT id FROM old_orders",
    ]
    conflicts = rotate_beside_writer(job, writer, statements)
    assert [values["id"] for _, values in conflicts] == [2]


@pytest.mark.parametrize("has_drop", [True, False], ids=["earlier_drop", "control"])
def test_rotation_commits_beside_a_deletion_from_the_live_table(start_cluster, has_drop):
    job, consumer = connect_two_clients(start_cluster, FILLED_SETUP)
    if has_drop:
        job.execute("DROP TABLE IF EXISTS old_orders")
    job.execute(f"BEGIN; {ROTATION}")
    run_until_visible(consumer, "DELETE FROM orders WHERE id = 1")
    job.execute("COMMIT")


@pytest.mark.parametrize("query", ["BEGIN; TABLE job_log", "BEGIN"], ids=["earlier_cut", "control"])
def test_inserts_under_the_new_name_are_no_conflicts_of_a_truncate(start_cluster, query):
    job, writer = connect_two_clients(start_cluster, f"{SETUP}; {CREATE_STAGING}")
    writer.execute(query)
    run_until_visible(job, PUBLICATION)
    job.execute("SELECT count(*) FROM prices")
    writer.execute("INSERT INTO prices VALUES (2, 200); COMMIT")
    for price_id in range(3, 6):
        run_until_visible(writer, f"INSERT INTO prices VALUES ({price_id}, 300)")
    job.execute("BEGIN; INSERT INTO archive SELECT id FROM prices; TRUNCATE prices; COMMIT")
    assert len(fetch_rows(job, "TABLE archive")) == 5
    assert fetch_lost_values(job) == []


@pytest.mark.parametrize("query", ["TABLE staging", "SELECT 1"], ids=["selected", "control"])
def test_update_under_the_new_name_is_no_conflict_of_a_truncate(start_cluster, query):
    job, writer = connect_two_clients(start_cluster, CREATE_STAGING)
    writer.execute(query)
    run_until_visible(job, PUBLICATION)
    run_until_visible(writer, "UPDATE prices SET cents = 200 WHERE id = 1")
    run_until_visible(job, "TRUNCATE prices")
    assert fetch_lost_values(job) == []


@pytest.mark.parametrize("statement", [ROTATION, "SELECT 1"], ids=["rotation", "control"])
def test_late_writer_does_not_conflict_with_a_value_that_it_has_read(start_cluster, statement):
    job, writer = connect_two_clients(start_cluster, f"{SETUP}; {CREATE_STAGING}")
    writer.execute("BEGIN; INSERT INTO orders VALUES (2)")
    run_until_visible(job, statement)
    run_until_visible(job, "UPDATE staging SET cents = 200 WHERE id = 1")
    assert fetch_rows(writer, "SELECT cents FROM staging WHERE id = 1") == [(200,)]
    run_until_visible(writer, "UPDATE staging SET cents = 300 WHERE id = 1; COMMIT")
    assert fetch_lost_values(job) == []


@pytest.mark.parametrize("default", ["now()", "'2020-01-01'"], ids=["now", "control"])
def test_setup_script_keeps_the_concurrent_rows_of_a_table_with_a_time_key(start_cluster, default):
    cluster, first, second = connect_across_partition(start_cluster, "SELECT 1")
    table = (
        f"sales (store int, sold_at timestamptz DEFAULT {default}, PRIMARY KEY (store, sold_at))"
    )
    first.execute("DROP TABLE IF EXISTS sales")
    first.execute(f"CREATE TABLE {table}")
    second.execute(f"CREATE TABLE IF NOT EXISTS {table}")
    second.execute("INSERT INTO sales VALUES (2)")
    heal_partition(cluster, first, second)
    assert fetch_rows(first, "SELECT store FROM sales") == [(2,)], fetch_lost_values(first)


@pytest.mark.upgrade
@pytest.mark.parametrize("has_policy", [False, True], ids=["one_policy", "control"])
def test_upgrade_keeps_the_policy_of_equal_concurrent_creations(start_cluster, has_policy):
    creation = "CREATE TABLE IF NOT EXISTS events (id int PRIMARY KEY, at timestamptz NOT NULL)"
    policy = "(retention_column = at, retention_period = '1 year')"
    query = "SELECT reloptions FROM pg_class WHERE relname = 'events'"
    with use_previous_release(COMMIT_629D09A):
        cluster, first, second = connect_across_partition(start_cluster, "SELECT 1")
        first.execute(f"{creation} WITH {policy}")
        second.execute(f"{creation} WITH {policy}" if has_policy else creation)
        heal_partition(cluster, first, second)
    run_until_visible(first, "TABLE events")
    options = fetch_value(first, query)
    assert options
    cluster.restart_nodes()
    assert fetch_value(cluster.connect(), query) == options
