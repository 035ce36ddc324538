"""The bound of a column that the retention policy no longer uses."""

import time

from conftest import fetch_rows, fetch_value, wait_until
from test_membership import connect_with_token

CREATE_CUSTOMERS = (
    "CREATE TABLE customers (id int PRIMARY KEY, day date NOT NULL, visits int DEFAULT 0,"
    " seen_at timestamptz NOT NULL DEFAULT now())"
)
CHANGE_COLUMN = "ALTER TABLE customers SET (retention_column = {}, retention_period = '1 year')"
# An expiry applies to the stored flags one minute after its release.
DISCARD_DELAY_SECONDS = 66


def check_ids(connection, expected_ids):
    """Check that a scan and the lookups by key return exactly `expected_ids`."""
    rows = fetch_rows(connection, "SELECT id FROM customers ORDER BY id")
    query = "SELECT id FROM customers WHERE id = %s"
    looked_up_ids = [key for key in range(20) if fetch_rows(connection, query, [key])]
    assert ([key for (key,) in rows], looked_up_ids) == (expected_ids, expected_ids)


def check_replicas(cluster, expected_ids):
    cluster.run_statements()
    for index in range(3):
        check_ids(connect_with_token(cluster, index), expected_ids)
    query = (
        "SELECT max(digest_count) FROM"
        " (SELECT count(DISTINCT digest) AS digest_count FROM system.replicas GROUP BY partition_id) AS counts"
    )
    connection = cluster.connect()
    wait_until(lambda: fetch_value(connection, query) == 1, description="the digests are equal")


def expire_old_rows(cluster):
    """Keep the rows 1 to 3, and expire 4 to 7, of which 6 and 7 are late writes. Return the writer."""
    cluster.run_statements(CREATE_CUSTOMERS)
    connection = connect_with_token(cluster, 0)
    for statement in [
        "INSERT INTO customers (id, day) SELECT unnest(ARRAY[1, 2, 3, 7]), current_date",
        "INSERT INTO customers (id, day, seen_at) SELECT unnest(ARRAY[4, 5]), '2000-01-01', '2999-01-01'",
        "UPDATE customers SET visits = visits + 1 WHERE id IN (2, 5)",
        CHANGE_COLUMN.format("day"),
    ]:
        connection.execute(statement)
    wait_until(lambda: fetch_value(connection, "SELECT count(*) FROM customers") == 4, 60)
    connection.execute("INSERT INTO customers (id, day) VALUES (6, '2000-01-01')")
    connection.execute("UPDATE customers SET day = '2000-01-01' WHERE id = 7")
    check_ids(connection, [1, 2, 3])
    return connection


def test_former_bound_hides_only_earlier_writes(start_cluster):
    """The result is the same before and after the replicas apply the change, and after a restart."""
    cluster = start_cluster(memory_mib=256)
    connection = expire_old_rows(cluster)
    connection.execute(CHANGE_COLUMN.format("seen_at"))
    check_replicas(cluster, [1, 2, 3])
    connection.execute("UPDATE customers SET day = '2001-01-01' WHERE id IN (1, 2)")
    connection.execute("UPDATE customers SET visits = 9 WHERE id IN (1, 5, 7)")
    connection.execute("INSERT INTO customers (id, day) VALUES (8, '2001-01-01')")
    other_connection = connect_with_token(cluster, 1)
    other_connection.execute(
        "INSERT INTO customers (id, day, seen_at) VALUES (4, '2000-01-01', '2999-01-01')"
    )
    other_connection.execute("CALL rumordb.wait_until_visible()")
    connection.execute("CALL rumordb.wait_until_visible()")
    check_replicas(cluster, [1, 2, 3, 4, 8])
    time.sleep(DISCARD_DELAY_SECONDS)
    check_replicas(cluster, [1, 2, 3, 4, 8])
    connection.execute("UPDATE customers SET day = '2002-01-01' WHERE id IN (3, 8)")
    connection.execute("CALL rumordb.wait_until_visible()")
    cluster.restart_nodes()
    check_replicas(cluster, [1, 2, 3, 4, 8])
    query = "SELECT count(*) FROM system.conflicts WHERE kind = 'expired_row'"
    assert fetch_value(connect_with_token(cluster, 0), query) == 2


def test_rows_expire_after_the_policy_returns_to_the_former_column(start_cluster):
    cluster = start_cluster(memory_mib=256)
    connection = expire_old_rows(cluster)
    connection.execute("ALTER TABLE customers RESET (retention_column, retention_period)")
    connection.execute(
        f"BEGIN; {CHANGE_COLUMN.format('seen_at')};"
        " INSERT INTO customers (id, day) VALUES (8, '2001-01-01');"
        " UPDATE customers SET day = '2001-01-01' WHERE id = 1; COMMIT"
    )
    check_ids(connection, [1, 2, 3, 8])
    connection.execute(CHANGE_COLUMN.format("day"))
    wait_until(lambda: fetch_value(connection, "SELECT count(*) FROM customers") == 2, 60)
    connection.execute("CALL rumordb.wait_until_visible()")
    check_replicas(cluster, [2, 3])
