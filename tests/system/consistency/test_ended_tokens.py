"""Connections whose session token has ended."""

import time

from support.cluster import fetch_rows, fetch_value
from support.large_writes import (
    is_refused,
    publish_writes,
    start_clients,
)


def check_pool_after_foreign_token(start_cluster, has_foreign_token):
    cluster, till, _, _ = start_clients(start_cluster)
    cluster.create_roles("pool")
    till.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    publish_writes(till)
    first_server, second_server = cluster.connect(1, "pool"), cluster.connect(2, "pool")
    cluster.partition_nodes(0)
    time.sleep(6)
    till.execute("INSERT INTO orders VALUES (1)")
    token = fetch_value(till, "SHOW rumordb.session_token") if has_foreign_token else ""
    # One client of the pool sets its token as docs/clients.md says, and neither reads nor writes.
    first_server.execute(f"BEGIN; SET LOCAL rumordb.session_token = '{token}'; ROLLBACK")
    first_server.execute("DISCARD ALL")
    # The next clients have no token, and have never used n0.
    first_server.execute("INSERT INTO orders VALUES (2)")
    assert fetch_rows(second_server, "SELECT id FROM orders") == [(2,)]


def test_ended_token_does_not_fail_the_other_clients_of_a_pool(start_cluster):
    check_pool_after_foreign_token(start_cluster, True)


def test_ended_token_does_not_fail_the_other_clients_of_a_pool_control(start_cluster):
    check_pool_after_foreign_token(start_cluster, False)


def check_reads_after_reset(start_cluster, statement):
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY)")
    writer, reader = cluster.connect(0), cluster.connect(1)
    is_refused(reader, statement, ("0A000", "55P02", "22023"))
    miss_count = 0
    for key in range(50):
        writer.execute(f"INSERT INTO orders VALUES ({key})")
        miss_count += not fetch_rows(reader, f"SELECT id FROM orders WHERE id = {key}")
    assert miss_count == 0, (
        f"a connection that never had a token has missed {miss_count} of 50 writes of its client"
    )


def test_connection_reads_its_clients_writes_after_a_reset_of_the_token(start_cluster):
    check_reads_after_reset(start_cluster, "RESET rumordb.session_token")


def test_connection_reads_its_clients_writes_after_a_reset_of_the_token_control(start_cluster):
    check_reads_after_reset(start_cluster, "RESET ALL")
