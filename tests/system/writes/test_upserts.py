"""`INSERT ... ON CONFLICT` beside concurrent writes."""

import time

import pytest
from support.cluster import fetch_rows, fetch_value
from support.conflicts import (
    CONFLICT_QUERY,
    count_conflicts_by_kind,
    fetch_lost_values,
    list_conflicts,
    run_transactions,
)
from support.connections import (
    connect_separate_client,
    connect_two_clients,
    run_all_until_visible,
    run_until_visible,
)
from support.datasets import CREATE_TOTALS, CREATE_VISITORS, INSERT_VISITORS
from support.network_faults import VISIBILITY_DELAY_SECONDS, heal_cluster
from support.node_states import wait_for_down_nodes


@pytest.fixture
def connections(start_cluster):
    """Two autocommit connections of different roles at different nodes."""
    cluster = start_cluster()
    cluster.create_roles("first_role", "second_role")
    return cluster.connect(0, "first_role"), cluster.connect(1, "second_role")


@pytest.mark.parametrize("default", ["0", "NULL"], ids=["zero", "control_null"])
def test_concurrent_upserts_of_different_counters_do_not_list_defaults(start_cluster, default):
    first, second = connect_two_clients(
        start_cluster,
        f"CREATE TABLE pages (id int PRIMARY KEY, views int DEFAULT {default}, clicks int DEFAULT 0)",
    )
    upsert = "INSERT INTO pages (id, {0}) VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET {0} = pages.{0} + 1"
    second.execute(f"BEGIN; {upsert.format('clicks')}")
    run_until_visible(first, upsert.format("views"))
    run_until_visible(second, "COMMIT")
    assert fetch_rows(second, "TABLE pages") == [(1, 1, 1)]
    assert count_conflicts_by_kind(second) == {}


@pytest.mark.parametrize("second_fault", ["restart", "earlier_failure", "control_none"])
def test_upserts_of_old_keys_at_a_cut_off_node_are_no_conflict(start_cluster, second_fault):
    """Only the first commit of a connection has seen all that is visible, so each inserts a row first."""
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(CREATE_VISITORS, index=1)
    isolated, other = (connect_separate_client(cluster, index) for index in (0, 1))
    run_until_visible(isolated, "INSERT INTO visitors VALUES (0, 'own', 1)")
    if second_fault == "earlier_failure":
        cluster.kill_nodes(5)
        wait_for_down_nodes(isolated, 1)
    run_until_visible(other, INSERT_VISITORS)
    time.sleep(VISIBILITY_DELAY_SECONDS)
    cluster.partition_nodes(0)
    wait_for_down_nodes(isolated, 5)
    if second_fault == "restart":
        cluster.kill_nodes(0)
        cluster.start_nodes(check=False)
        isolated = connect_separate_client(cluster, 0)
        isolated.execute("INSERT INTO visitors VALUES (-1, 'own', 1)")
    isolated.execute(
        "INSERT INTO visitors SELECT generate_series(1, 20), 'second', 1"
        " ON CONFLICT (id) DO UPDATE SET visits = visitors.visits + 1"
    )
    cluster.heal_partition()
    cluster.start_nodes()
    heal_cluster(cluster, isolated, other)
    assert fetch_value(other, "SELECT sum(visits) FROM visitors WHERE id > 0") == 40
    assert count_conflicts_by_kind(other) == {}


@pytest.mark.xfail_cases("named", "unique", reason="a known issue", strict=True)
@pytest.mark.parametrize(
    ("key_definition", "constraint_name"),
    [
        pytest.param("PRIMARY KEY (id)", "stock_pkey", id="control"),
        pytest.param("CONSTRAINT pk_stock PRIMARY KEY (id)", "pk_stock", id="named"),
        pytest.param("UNIQUE (id)", "stock_id_key", id="unique"),
    ],
)
def test_upsert_accepts_the_name_of_its_constraint(start_cluster, key_definition, constraint_name):
    connection = start_cluster(1).connect()
    connection.execute(f"CREATE TABLE stock (id int NOT NULL, quantity int, {key_definition})")
    for _ in range(2):
        connection.execute(
            f"INSERT INTO stock VALUES (1, 5) ON CONFLICT ON CONSTRAINT {constraint_name}"
            " DO UPDATE SET quantity = stock.quantity + EXCLUDED.quantity"
        )
    assert fetch_rows(connection, "SELECT * FROM stock") == [(1, 10)]


@pytest.mark.parametrize("is_concurrent", [False, True])
@pytest.mark.parametrize(
    "clause",
    [
        "total = t.total + EXCLUDED.total, event = EXCLUDED.event WHERE t.event < EXCLUDED.event",
        "total = EXCLUDED.total, event = EXCLUDED.event WHERE t.event < EXCLUDED.event",
        "total = greatest(t.total, EXCLUDED.total)",
        "total = t.total + 1, event = EXCLUDED.event WHERE t.event IS DISTINCT FROM EXCLUDED.event",
    ],
    ids=["guarded_increment", "guarded_assignment", "greatest", "version_counter"],
)
def test_resent_idempotent_upsert_of_a_new_key_counts_once(start_cluster, clause, is_concurrent):
    """The second statement changes nothing in the row that the first one inserts."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE totals (id int PRIMARY KEY, total int, event int)")
    statement = f"INSERT INTO totals AS t VALUES (1, 5, 77) ON CONFLICT (id) DO UPDATE SET {clause}"
    run_transactions(cluster, [statement] * 2, is_concurrent)
    connection = cluster.connect()
    assert fetch_rows(connection, "SELECT * FROM totals") == [(1, 5, 77)]
    assert fetch_rows(connection, CONFLICT_QUERY) == []


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_upsert_with_a_subquery_of_its_row_stores_no_null(start_cluster, is_concurrent):
    """A column that is computed from a row which the statement has not found gets its inserted value."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(CREATE_TOTALS)
    statement = (
        "INSERT INTO totals AS t VALUES (1, 5) ON CONFLICT (id) "
        "DO UPDATE SET sold = (SELECT o.sold + 5 FROM totals o WHERE o.id = t.id)"
    )
    run_transactions(cluster, [statement] * 2, is_concurrent)
    assert fetch_value(cluster.connect(), "SELECT sold FROM totals") in (5, 10)


def test_equal_upserts_of_a_new_key_conflict_unless_they_are_idempotent(start_cluster):
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE counters (id int PRIMARY KEY, hits int, step int)")
    connections = [cluster.connect(index) for index in range(3)]
    # The assigned value, and the expected hits and conflicts.
    cases = [
        ("coalesce(counters.hits, 0) + 1", 1, 2),
        ("least(counters.hits + 1, 100)", 1, 2),
        ("CASE WHEN counters.hits < 100 THEN counters.hits + 1 ELSE counters.hits END", 1, 2),
        ("counters.hits + counters.step", 1, 2),
        ("10 / (counters.hits - 1)", 1, 2),
        ("counters.hits + 1", 3, 0),
        ("greatest(counters.hits, EXCLUDED.hits)", 1, 0),
        ("coalesce(EXCLUDED.hits, counters.hits)", 1, 0),
    ]
    for connection in connections:
        connection.execute("BEGIN")
        for key, (value, _, _) in enumerate(cases):
            connection.execute(
                f"INSERT INTO counters VALUES ({key}, 1, 1) ON CONFLICT (id) DO UPDATE SET hits = {value}"
            )
    for connection in connections:
        connection.execute("COMMIT")
        connection.execute("CALL rumordb.wait_until_visible()")
    for _ in range(2):
        connection = cluster.connect()
        keys = fetch_rows(connection, "SELECT primary_key FROM system.conflicts")
        actual = [
            (cases[key][0], hit_count, keys.count((f'{{"id": {key}}}',)))
            for key, hit_count in fetch_rows(
                connection, "SELECT id, hits FROM counters ORDER BY id"
            )
        ]
        assert actual == cases
        cluster.restart_nodes()


def test_upsert_of_a_new_key_does_not_fail_for_an_equal_row(start_cluster):
    connection = start_cluster(1).connect()
    connection.execute("CREATE TABLE stores (id int PRIMARY KEY, zone text, size int)")
    value = "extract(hour FROM now() AT TIME ZONE stores.zone)"
    connection.execute(
        f"INSERT INTO stores VALUES (1, 'zz', 3) ON CONFLICT (id) DO UPDATE SET size = {value}"
    )
    assert fetch_value(connection, "SELECT size FROM stores") == 3


@pytest.mark.parametrize("time_source", ["EXCLUDED", "carts"], ids=["refresh", "control"])
def test_upsert_beside_a_dropped_column_is_listed_once(start_cluster, time_source):
    writer, other = connect_two_clients(
        start_cluster,
        "CREATE TABLE carts (id int PRIMARY KEY, note text, used_at timestamptz NOT NULL)"
        " WITH (retention_column = used_at, retention_period = '9 days');"
        "INSERT INTO carts VALUES (1, NULL, now())",
    )
    writer.execute(
        "BEGIN; INSERT INTO carts VALUES (1, 'gift', now()) ON CONFLICT (id)"
        f" DO UPDATE SET note = EXCLUDED.note, used_at = {time_source}.used_at"
    )
    run_until_visible(other, "ALTER TABLE carts DROP note")
    run_until_visible(writer, "COMMIT")
    assert fetch_lost_values(writer) == [("dropped_column", {"note": "gift"})]


@pytest.mark.parametrize("other_quantity", [0, 1], ids=["zero_divisor", "control"])
def test_upsert_increment_counts_beside_a_new_row_whose_assignment_would_fail(
    connections, other_quantity
):
    first, second = connections
    run_all_until_visible(
        first, "CREATE TABLE totals (id int PRIMARY KEY, quantity int, cents int, last_price int)"
    )
    upsert = """INSERT INTO totals VALUES {} ON CONFLICT (id) DO UPDATE
        SET quantity = totals.quantity + coalesce(EXCLUDED.quantity, 0),
            last_price = EXCLUDED.cents / EXCLUDED.quantity"""
    first.execute("BEGIN")
    first.execute(upsert.format(f"(1, 2, 10, 5), (2, {other_quantity}, 0, 0)"))
    run_all_until_visible(second, upsert.format("(1, 2, 10, 5)"))
    run_all_until_visible(first, "COMMIT")
    quantity = fetch_value(first, "SELECT quantity FROM totals WHERE id = 1")
    assert quantity == 4, f"conflicts: {list_conflicts(first)}"


@pytest.mark.parametrize("clause", ["ON CONFLICT DO NOTHING", ""], ids=["do_nothing", "control"])
def test_upsert_of_a_key_that_was_selected_as_absent_lists_the_concurrent_row(connections, clause):
    first, second = connections
    run_all_until_visible(
        second,
        "CREATE TABLE balances (id int PRIMARY KEY, cents int)",
        "CREATE TABLE requests (id int PRIMARY KEY)",
    )
    assert fetch_rows(first, "SELECT cents FROM balances WHERE id = 1") == []
    run_all_until_visible(second, "INSERT INTO balances VALUES (1, 50)")
    run_all_until_visible(
        first,
        "BEGIN",
        f"INSERT INTO requests VALUES (1) {clause}",
        "INSERT INTO balances VALUES (1, 7) ON CONFLICT (id) DO UPDATE SET cents = EXCLUDED.cents",
        "COMMIT",
    )
    assert list_conflicts(first)
