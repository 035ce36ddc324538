"""What a client did on a connection of PgBouncer does not affect the next client."""

import time
from contextlib import suppress

import adbc_driver_postgresql.dbapi as adbc
import psycopg
import pyarrow
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.programs import (
    build_role_dsn,
)


def check_concurrent_appends_keep_all_rows(start_cluster, start_pgbouncer, drops_through_pool):
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE events (id bigint)")
    pool_dsn = start_pgbouncer(cluster.nodes[0]["dsn"], "transaction", pool_size=2)
    with psycopg.connect(
        pool_dsn if drops_through_pool else cluster.nodes[0]["dsn"], autocommit=True
    ) as cleanup_job:
        cleanup_job.execute("DROP TABLE events")
    cluster.run_statements()
    time.sleep(2)

    # Each worker sends CREATE TABLE IF NOT EXISTS and COPY in one transaction. Neither drops anything.
    acknowledged_ids = []
    with adbc.connect(pool_dsn) as slow_worker, slow_worker.cursor() as slow_cursor:
        slow_cursor.adbc_ingest("events", pyarrow.table({"id": [0]}), mode="create_append")
        for first_id in (1, 101, 201):
            with adbc.connect(pool_dsn) as worker, worker.cursor() as cursor:
                ids = list(range(first_id, first_id + 100))
                cursor.adbc_ingest("events", pyarrow.table({"id": ids}), mode="create_append")
                worker.commit()
                acknowledged_ids += ids
        cluster.run_statements()
        assert fetch_value(cluster.connect(1), "SELECT count(*) FROM events") == 300
        with suppress(adbc.Error):
            slow_worker.commit()
            acknowledged_ids.insert(0, 0)
    cluster.run_statements()
    connection = cluster.connect(1)
    print(
        "conflicts:",
        fetch_rows(connection, "SELECT kind, count(*) FROM system.conflicts GROUP BY kind"),
    )
    stored_ids = [
        event_id for (event_id,) in fetch_rows(connection, "SELECT id FROM events ORDER BY id")
    ]
    assert stored_ids == acknowledged_ids, (
        f"the table has {len(stored_ids)} of {len(acknowledged_ids)} acknowledged rows"
    )


def test_appends_behind_pgbouncer_survive_an_earlier_drop(start_cluster, start_pgbouncer):
    check_concurrent_appends_keep_all_rows(start_cluster, start_pgbouncer, drops_through_pool=True)


def test_appends_behind_pgbouncer_survive_an_earlier_drop_control(start_cluster, start_pgbouncer):
    check_concurrent_appends_keep_all_rows(start_cluster, start_pgbouncer, drops_through_pool=False)


def check_next_pool_client_is_independent(
    start_cluster, start_pgbouncer, pool_mode, is_token_unreachable
):
    cluster = start_cluster()
    cluster.create_roles("till", "pool", "analyst")
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)"
    )
    pool_dsn = start_pgbouncer(build_role_dsn(cluster, 1, "pool"), pool_mode)
    till, analyst = cluster.connect(0, "till"), cluster.connect(2, "analyst")
    till.execute("SET rumordb.session_token = ''")
    assert fetch_rows(till, "SELECT id FROM orders") == [(1,)]
    reachable_token = fetch_value(till, "SHOW rumordb.session_token")
    cluster.partition_nodes(0)
    wait_until(
        lambda: fetch_value(analyst, "SELECT count(*) FROM system.nodes WHERE state = 'down'") == 1
    )
    till.execute("INSERT INTO orders VALUES (2)")
    token = (
        fetch_value(till, "SHOW rumordb.session_token") if is_token_unreachable else reachable_token
    )

    # The first client passes its token as docs/clients.md prescribes. It reads nothing and writes nothing.
    with psycopg.connect(pool_dsn, prepare_threshold=None) as first_client:
        first_client.execute(
            f"SET {'LOCAL' if pool_mode == 'transaction' else ''} rumordb.session_token = '{token}'"
        )
        first_client.rollback()

    failures = []
    with psycopg.connect(pool_dsn, prepare_threshold=None, autocommit=True) as second_client:
        try:
            assert fetch_rows(second_client, "SELECT id FROM orders") == [(1,)]
        except psycopg.Error as error:
            failures.append(
                f"the read of a client without a token and without writes failed: {error}"
            )
        second_client.execute("INSERT INTO orders VALUES (3)")
    try:
        wait_until(
            lambda: fetch_rows(analyst, "SELECT id FROM orders WHERE id = 3"),
            15,
            "order 3 is visible at n2",
        )
    except AssertionError:
        failures.append("the acknowledged order 3 is not visible at n2 after 15 s")
    assert not failures, failures


@pytest.mark.parametrize("pool_mode", ["session", "transaction"])
def test_token_does_not_fail_the_next_client_of_pgbouncer(
    start_cluster, start_pgbouncer, pool_mode
):
    check_next_pool_client_is_independent(
        start_cluster, start_pgbouncer, pool_mode, is_token_unreachable=True
    )


@pytest.mark.parametrize("pool_mode", ["session", "transaction"])
def test_token_does_not_fail_the_next_client_of_pgbouncer_control(
    start_cluster, start_pgbouncer, pool_mode
):
    check_next_pool_client_is_independent(
        start_cluster, start_pgbouncer, pool_mode, is_token_unreachable=False
    )
