"""Changed and concurrent retention policies."""

import time

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import connect_session, connect_with_token
from support.network_faults import disconnect_node, reconnect_node, write_backlog
from support.node_states import count_down_nodes

CREATE_EVENTS = "CREATE TABLE events (id int PRIMARY KEY, happened_at timestamptz NOT NULL)"
POLICY = "(retention_column = happened_at, retention_period = '1 year')"
INSERT_EVENTS = "INSERT INTO events VALUES (1, '2000-01-01'), (2, now())"
LIST_EVENTS = "SELECT id FROM events ORDER BY id"
CREATE_CUSTOMERS = (
    "CREATE TABLE customers (id int PRIMARY KEY, day date NOT NULL, visits int DEFAULT 0,"
    " seen_at timestamptz NOT NULL DEFAULT now())"
)
CHANGE_COLUMN = "ALTER TABLE customers SET (retention_column = {}, retention_period = '1 year')"
# An expiry applies to the stored flags one minute after its release.
DISCARD_DELAY_SECONDS = 66
CREATE_DAILY_EVENTS = "CREATE TABLE IF NOT EXISTS events (id int PRIMARY KEY, day date NOT NULL)"
RETENTION_CLAUSE = " WITH (retention_column = day, retention_period = '{}')"


def run_on_both_sides(start_cluster, minority_statements, majority_statements):
    """Run the statements on the sides of a partition, heal it, and return a connection that has seen both."""
    cluster = start_cluster()
    minority, majority = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    cluster.partition_nodes(0)
    wait_until(lambda: count_down_nodes(majority) == 1)
    for connection, statements in (minority, minority_statements), (majority, majority_statements):
        for statement in statements:
            connection.execute(statement)
    cluster.heal_partition()
    wait_until(lambda: (count_down_nodes(minority), count_down_nodes(majority)) == (0, 0))
    for connection in (minority, majority):
        connection.execute("CALL rumordb.wait_until_visible()")
    return majority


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


def check_removed_policy_expires_nothing(cluster, absent_index, fault, action):
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, sold_at timestamptz NOT NULL)"
        " WITH (retention_column = sold_at, retention_period = '1 hour')",
        "CREATE TABLE backlog (id int PRIMARY KEY, payload bytea)",
        "INSERT INTO sales SELECT id, now() - interval '1 hour' + interval '20 seconds' FROM generate_series(1, 100) id",
    )
    due_time = time.monotonic() + 20
    connection = connect_session(cluster, 1)
    time.sleep(1.5)
    disconnect_node(cluster, absent_index, fault)
    write_backlog(cluster, 1)
    connection.execute(f"ALTER TABLE sales {action}")
    assert time.monotonic() < due_time - 2, (
        "the setup was too slow: the rows were due before the ALTER TABLE"
    )
    time.sleep(due_time + 2 - time.monotonic())
    assert fetch_value(connection, "SELECT count(*) FROM sales") == 100
    reconnect_node(cluster, fault)
    time.sleep(10)
    assert fetch_value(connection, "SELECT count(*) FROM sales") == 100


def test_creation_without_a_policy_keeps_its_rows(start_cluster):
    connection = run_on_both_sides(
        start_cluster, [f"{CREATE_EVENTS} WITH {POLICY}"], [CREATE_EVENTS, INSERT_EVENTS]
    )
    time.sleep(12)
    assert fetch_rows(connection, LIST_EVENTS) == [(1,), (2,)]
    conflicts = fetch_rows(connection, "SELECT table_name, kind FROM system.conflicts")
    assert conflicts == [("events", "concurrent_alteration")]
    connection.execute(f"ALTER TABLE events SET {POLICY}")
    wait_until(lambda: fetch_rows(connection, LIST_EVENTS) == [(2,)], 90)


@pytest.mark.parametrize(
    "statements",
    [[f"{CREATE_EVENTS} WITH {POLICY}"], [CREATE_EVENTS, f"ALTER TABLE events SET {POLICY}"]],
    ids=["with", "alter"],
)
def test_policy_applies_if_both_sides_have_set_it(start_cluster, statements):
    connection = run_on_both_sides(
        start_cluster, [f"{CREATE_EVENTS} WITH {POLICY}"], [*statements, INSERT_EVENTS]
    )
    wait_until(lambda: fetch_rows(connection, LIST_EVENTS) == [(2,)], 90)
    assert not fetch_rows(
        connection, "SELECT * FROM system.conflicts WHERE kind = 'concurrent_alteration'"
    )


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


@pytest.mark.parametrize(
    ("concurrency", "other_period"),
    [
        pytest.param("transaction", None, id="transaction"),
        pytest.param("partition", None, id="partition"),
        pytest.param("transaction", "1000 years", id="control_longer_policy"),
    ],
)
def test_policy_of_a_concurrent_create_table_keeps_the_rows_of_a_table_without_policy(
    start_cluster, concurrency, other_period
):
    """The expiry of `sentinel` shows that an expiry round has followed both commits."""
    cluster = start_cluster(3 if concurrency == "partition" else 1, memory_mib=256)
    first, second = (connect_with_token(cluster, index) for index in (0, -1))
    if concurrency == "partition":
        cluster.partition_nodes(0)
    first.execute("BEGIN")
    first.execute(CREATE_DAILY_EVENTS + RETENTION_CLAUSE.format("1 year"))
    second.execute(
        CREATE_DAILY_EVENTS + (RETENTION_CLAUSE.format(other_period) if other_period else "")
    )
    second.execute("INSERT INTO events VALUES (1, '2000-01-01')")
    first.execute("COMMIT")
    cluster.heal_partition()
    token = fetch_value(first, "SHOW rumordb.session_token")
    second.execute(f"SET rumordb.session_token = '{token}'")
    second.execute("CALL rumordb.wait_until_visible()")
    second.execute("CREATE TABLE sentinel (day date NOT NULL)" + RETENTION_CLAUSE.format("1 year"))
    second.execute("INSERT INTO sentinel VALUES ('2000-01-01')")
    wait_until(lambda: not fetch_rows(second, "TABLE sentinel"), 60, "sentinel has expired")
    table_names = fetch_rows(
        second, "SELECT tablename FROM pg_tables WHERE tablename LIKE 'events%'"
    )
    rows = [row for (name,) in table_names for row in fetch_rows(second, f"SELECT id FROM {name}")]
    assert rows == [(1,)]


@pytest.mark.parametrize("has_expired", [True, False], ids=["after_expiry", "control"])
def test_row_stays_for_the_period_of_the_current_retention_column(start_cluster, has_expired):
    connection = start_cluster(node_count=1).connect()
    connection.execute(
        "CREATE TABLE customers (id int PRIMARY KEY, day date NOT NULL,"
        " seen_at timestamptz NOT NULL DEFAULT now())" + RETENTION_CLAUSE.format("1 year")
    )
    connection.execute("INSERT INTO customers VALUES (1, current_date)")
    if has_expired:
        connection.execute("INSERT INTO customers VALUES (2, '2000-01-01')")
        query = "SELECT 1 FROM customers WHERE id = 2"
        wait_until(lambda: not fetch_rows(connection, query), 60, "row 2 has expired")
    connection.execute("ALTER TABLE customers SET (retention_column = seen_at)")
    connection.execute("UPDATE customers SET day = '2001-01-01' WHERE id = 1")
    connection.execute("INSERT INTO customers VALUES (3, '2001-01-01')")
    assert fetch_rows(connection, "SELECT id FROM customers ORDER BY id") == [(1,), (3,)]


@pytest.mark.load_sensitive
@pytest.mark.parametrize(
    "fault, action",
    [
        ("partition", "RESET (retention_column, retention_period)"),
        ("kill", "SET (retention_period = '10 years')"),
    ],
)
def test_return_of_the_first_node_applies_no_replaced_policy(start_cluster, fault, action):
    """After the majority has removed or lengthened a policy, a returning n0 expires no row by the old one."""
    check_removed_policy_expires_nothing(start_cluster(), 0, fault, action)


@pytest.mark.load_sensitive
def test_control_return_of_another_node_applies_no_replaced_policy(start_cluster):
    """The same outage of n2 expires no row."""
    check_removed_policy_expires_nothing(
        start_cluster(), 2, "partition", "RESET (retention_column, retention_period)"
    )


@pytest.mark.parametrize("is_column_dropped", [True, False], ids=["dropped", "control_kept"])
def test_insert_is_visible_after_a_former_retention_column_is_dropped(
    start_cluster, is_column_dropped
):
    """A table without a policy shows its new rows, also if an added column once was its retention column."""
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE events (id int PRIMARY KEY, payload text)")
    connection.execute("INSERT INTO events VALUES (1, 'old')")
    connection.execute(
        "ALTER TABLE events ADD COLUMN created_at timestamptz NOT NULL DEFAULT now()"
    )
    connection.execute(
        "ALTER TABLE events SET (retention_column = created_at, retention_period = '1 second')"
    )
    wait_until(
        lambda: not fetch_rows(connection, "SELECT id FROM events"),
        description="the old row has expired",
    )
    connection.execute("ALTER TABLE events RESET (retention_column, retention_period)")
    if is_column_dropped:
        connection.execute("ALTER TABLE events DROP COLUMN created_at")
    connection.execute("INSERT INTO events VALUES (2, 'new')")
    assert fetch_rows(connection, "SELECT id, payload FROM events") == [(2, "new")]


@pytest.mark.parametrize(
    "periods", [["60 days", "90 days"], ["90 days"]], ids=["two_changes", "control_one_change"]
)
def test_longer_of_concurrent_policies_applies_after_several_changes(start_cluster, periods):
    """Of concurrent policies the longer applies, however often the other side has changed its own."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, sold_at timestamptz NOT NULL)"
        " WITH (retention_column = sold_at, retention_period = '1 year')",
        "INSERT INTO sales SELECT id, now() - interval '100 days' FROM generate_series(1, 5) id",
    )
    majority, minority = connect_session(cluster, 0), connect_session(cluster, 2)
    cluster.partition_nodes(2)
    for period in periods:
        minority.execute(f"ALTER TABLE sales SET (retention_period = '{period}')")
    majority.execute("ALTER TABLE sales SET (retention_period = '10 years')")
    cluster.heal_partition()
    time.sleep(8)
    assert fetch_value(majority, "SELECT count(*) FROM sales") == 5
