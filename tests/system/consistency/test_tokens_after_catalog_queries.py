"""A token with which a connection has read no row ends with its transaction."""

import pytest
from support.cluster import fetch_value
from support.connections import connect_with_token, fetch_rows_or_sqlstate, get_sqlstate
from support.network_faults import partition_cluster


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param("SELECT oid FROM pg_type WHERE oid = 23", id="catalog"),
        pytest.param("TABLE system.conflicts", id="failed_conflict_query"),
        pytest.param("SELECT rumordb.complete_until()", id="complete_until"),
        pytest.param("LOCK TABLE orders IN ACCESS SHARE MODE", id="lock"),
        pytest.param("TABLE orders", id="control"),
    ],
)
def test_unreadable_token_does_not_fail_the_next_clients_of_a_pool(start_cluster, statement):
    cluster = start_cluster()
    cluster.create_roles("pool")
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY)")
    till = connect_with_token(cluster, 0)
    partition_cluster(cluster, [0], till, connect_with_token(cluster, 1))
    till.execute("INSERT INTO orders VALUES (1)")
    token = fetch_value(till, "SHOW rumordb.session_token")
    first_server, second_server = cluster.connect(1, "pool"), cluster.connect(2, "pool")
    first_server.execute(f"BEGIN; SET LOCAL rumordb.session_token = '{token}'")
    get_sqlstate(first_server, statement)
    first_server.execute("ROLLBACK")
    first_server.execute("DISCARD ALL")
    first_server.execute("INSERT INTO orders VALUES (2)")
    assert fetch_rows_or_sqlstate(second_server, "TABLE orders") == [(2,)]


@pytest.mark.parametrize(
    "requests",
    [
        pytest.param(["COMMIT", "SHOW rumordb.session_token"], id="separate_request"),
        pytest.param(["COMMIT; SHOW rumordb.session_token"], id="control"),
    ],
)
def test_token_after_a_transaction_without_reads_has_the_earlier_writes(start_cluster, requests):
    """A driver with the extended protocol cannot send COMMIT and SHOW as one query string."""
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY)")
    till, server = connect_with_token(cluster, 0), cluster.connect(1)
    partition_cluster(cluster, [0], till, connect_with_token(cluster, 1))
    till.execute("INSERT INTO orders VALUES (1)")
    token = fetch_value(till, "SHOW rumordb.session_token")
    server.execute(f"BEGIN; SET LOCAL rumordb.session_token = '{token}'")
    for request in requests:
        cursor = server.execute(request)
    cursor.nextset()
    reader = connect_with_token(cluster, 1, cursor.fetchone()[0])
    assert fetch_rows_or_sqlstate(reader, "TABLE orders") in ([(1,)], "58R01")


def test_rolled_back_reset_keeps_an_unused_token(start_cluster):
    cluster = start_cluster()
    cluster.create_roles("pool")
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY)")
    till, server = connect_with_token(cluster, 0), cluster.connect(1, "pool")
    partition_cluster(cluster, [0], till, connect_with_token(cluster, 1))
    till.execute("INSERT INTO orders VALUES (1)")
    token = fetch_value(till, "SHOW rumordb.session_token")
    server.execute(f"SET rumordb.session_token = '{token}'")
    server.execute("BEGIN; RESET rumordb.session_token; ROLLBACK")
    assert fetch_rows_or_sqlstate(server, "TABLE orders") in ([(1,)], "58R01")
