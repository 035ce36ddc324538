"""Updates and deletions that name their rows by primary key."""

import os
import time
from datetime import datetime
from decimal import Decimal

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import connect_as_own_client, connect_with_notices
from support.datasets import CREATE_STOCK
from support.network_faults import block_links, needs_nftables
from support.node_states import wait_for_node_state

KEY_CASES = [
    ("int", "100", [100.0, Decimal("1E+2")], [100.5, Decimal("100.5"), 2**40]),
    ("numeric(6, 2)", "0.1", [0.1, Decimal("1E-1")], [0.1 + 2**-50, Decimal("0.101"), 10**9]),
    ("date", "2027-01-08", [datetime(2027, 1, 8)], [datetime(2027, 1, 8, 1)]),
    ("timestamptz", "2027-01-08 10:00+02", [datetime(2027, 1, 8, 10)], [datetime(2027, 1, 8, 8)]),
    ("timestamp", "2027-01-08 10:00", [datetime.fromisoformat("2027-01-08T08:00+00:00")], []),
    ("varchar(3)", "tea", ["tea"], ["teapot"]),
]


# One UUID for all rows of an UPDATE by key.


def count_codes_after_update(start_cluster, statement):
    connection = start_cluster(node_count=1).connect()
    connection.execute(
        "CREATE TABLE gift_cards (id int PRIMARY KEY, code uuid DEFAULT gen_random_uuid())"
    )
    connection.execute("INSERT INTO gift_cards (id) VALUES (1), (2), (3)")
    assert connection.execute(statement).rowcount == 3
    return fetch_value(connection, "SELECT count(DISTINCT code) FROM gift_cards")


# A write by key reads the stable frontier, which stands still while any node catches up.


def insert_order_while_node_catches_up(start_cluster, fault):
    """Return a cluster in which n2 has a backlog of about 160 MiB, and order 1 is visible at every node."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, status text)",
        "CREATE TABLE sales (id int PRIMARY KEY, payload text)",
    )
    writer, _ = connect_as_own_client(cluster, 0)
    cluster.kill_nodes(2) if fault == "restart" else cluster.partition_nodes(2)
    wait_for_node_state(writer, "n2", "down")
    payload = " || ".join(f"md5((id * 16 + {index})::text)" for index in range(16))
    for first_id in range(0, 640_000, 40_000):
        writer.execute(
            f"INSERT INTO sales SELECT id, {payload} FROM generate_series({first_id}, {first_id + 39_999}) AS id"
        )
    writer.execute("CALL rumordb.wait_until_visible()")
    cluster.start_nodes() if fault == "restart" else cluster.heal_partition()
    wait_for_node_state(writer, "n2", "up")
    writer.execute("INSERT INTO orders VALUES (1, 'new')")
    writer.execute("CALL rumordb.wait_until_visible()")
    assert fetch_rows(connect_as_own_client(cluster, 1)[0], "SELECT * FROM orders") == [(1, "new")]
    return cluster


# A lack of memory counts as an unreachable replica.


def check_writes_by_key_after_a_load(start_cluster, row_count):
    connection = start_cluster(node_count=1, memory_mib=256).connect()
    connection.execute(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int CHECK (quantity >= 0))"
    )
    connection.execute(
        f"BEGIN; INSERT INTO stock SELECT id, 1 FROM generate_series(1, {row_count}) AS id"
    )
    try:
        assert connection.execute("UPDATE stock SET quantity = 5 WHERE id = -1").rowcount == 0
    except (psycopg.errors.OutOfMemory, psycopg.errors.ProgramLimitExceeded):
        return
    with pytest.raises(psycopg.DatabaseError):
        connection.execute("UPDATE stock SET quantity = quantity - 5 WHERE id = 1")


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE gift_cards SET code = gen_random_uuid() WHERE id IN (1, 2, 3)",
        "UPDATE gift_cards SET code = DEFAULT WHERE id = ANY ('{1,2,3}')",
    ],
)
def test_update_by_key_evaluates_gen_random_uuid_for_each_row(start_cluster, statement):
    """A volatile function is evaluated once for each row."""
    assert count_codes_after_update(start_cluster, statement) == 3


def test_control_update_by_scan_evaluates_gen_random_uuid_for_each_row(start_cluster):
    """A control, with a predicate that is not a list of keys."""
    assert (
        count_codes_after_update(
            start_cluster, "UPDATE gift_cards SET code = gen_random_uuid() WHERE id <= 3"
        )
        == 3
    )


@pytest.mark.parametrize("fault", ["restart", "partition"])
def test_write_by_key_finds_a_visible_row_while_another_node_catches_up(start_cluster, fault):
    """After wait_until_visible() at n0, an UPDATE by key at n1 changes the row that a SELECT at n1 returns."""
    cluster = insert_order_while_node_catches_up(start_cluster, fault)
    connection, notices = connect_as_own_client(cluster, 1)
    row_count = connection.execute("UPDATE orders SET status = 'paid' WHERE id = 1").rowcount
    assert (row_count, fetch_rows(connection, "SELECT * FROM orders")) == (1, [(1, "paid")]), (
        f"notices={notices}"
    )


def test_control_write_by_scan_finds_a_visible_row_while_another_node_catches_up(start_cluster):
    """A control, with a predicate that is not a list of keys."""
    connection, _ = connect_as_own_client(
        insert_order_while_node_catches_up(start_cluster, "restart"), 1
    )
    assert (
        connection.execute(
            "UPDATE orders SET status = 'paid' WHERE id = 1 AND status = 'new'"
        ).rowcount
        == 1
    )


def test_write_by_key_after_a_large_insert_reports_its_row_count_or_fails(start_cluster):
    """Without a fault, a statement by key reports PostgreSQL's row count and is checked against the row that it reads."""
    check_writes_by_key_after_a_load(start_cluster, 2_000_000)


def test_control_write_by_key_after_a_small_insert_reports_its_row_count(start_cluster):
    """A control, with 20,000 rows."""
    check_writes_by_key_after_a_load(start_cluster, 20_000)


@pytest.mark.parametrize("is_restarted", [True, False], ids=["backlog", "control"])
def test_writes_by_key_see_the_visible_rows_while_another_node_catches_up(
    start_cluster, is_restarted
):
    """After wait_until_visible(), writes by key at n1 see what SELECT sees. All nodes are up, and n2 pulls a backlog."""
    cluster = start_cluster(memory_mib=1024)
    cluster.run_statements(
        CREATE_STOCK,
        "INSERT INTO stock VALUES (2, 10)",
        "CREATE TABLE documents (id int PRIMARY KEY, body text)",
    )
    cluster.create_roles("office", "till")
    office = cluster.connect(0, "office")
    if is_restarted:
        cluster.kill_nodes(2)
    for first_key in range(0, 300_000, 30_000):
        with office.cursor().copy("COPY documents FROM STDIN") as copy:
            copy.write(
                "".join(
                    f"{key}\t{os.urandom(500).hex()}\n"
                    for key in range(first_key, first_key + 30_000)
                )
            )
    office.execute("CALL rumordb.wait_until_visible()")
    cluster.start_nodes()
    office.execute("INSERT INTO stock VALUES (1, 10); DELETE FROM stock WHERE id = 2")
    office.execute("CALL rumordb.wait_until_visible()")
    assert fetch_rows(cluster.connect(1, "till"), "SELECT * FROM stock") == [(1, 10)]
    till, notices = connect_with_notices(cluster, 1, "till")
    statements = [
        "UPDATE stock SET quantity = quantity - 1 WHERE id = 1",
        "INSERT INTO stock VALUES (2, 5) ON CONFLICT DO NOTHING",
    ]
    row_counts = [till.execute(statement).rowcount for statement in statements]
    assert row_counts == [1, 1], f"row_counts={row_counts}, notices={notices}"


@needs_nftables
@pytest.mark.parametrize(
    "statement",
    ["DELETE FROM stock WHERE id = 1", "DELETE FROM stock WHERE id + 0 = 1"],
    ids=["by_key", "control"],
)
def test_delete_by_key_finds_an_old_row_at_a_node_that_reaches_all_others(start_cluster, statement):
    """n0 does not reach n1 and n2. A row that was inserted at n1 16 s ago can be deleted at n5."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(CREATE_STOCK)
    cluster.create_roles("office", "till")
    with block_links(cluster, [0], [1, 2]):
        cluster.connect(1, "office").execute("INSERT INTO stock VALUES (0, 10)")
        time.sleep(5)
        cluster.connect(1, "office").execute("INSERT INTO stock VALUES (1, 10)")
        time.sleep(16)
        assert fetch_rows(cluster.connect(5, "till"), "SELECT * FROM stock WHERE id = 1") == [
            (1, 10)
        ]
        till, notices = connect_with_notices(cluster, 5, "till")
        assert till.execute(statement).rowcount == 1, (
            f"the DELETE has no effect, with the notices {notices}"
        )


def test_key_of_another_type_finds_its_row_and_is_accepted_by_an_isolated_node(start_cluster):
    cluster = start_cluster(node_count=6)
    connection = cluster.connect()
    connection.execute("SET TimeZone = 'Europe/Helsinki'")
    writes = []
    for index, (key_type, key, equal_values, other_values) in enumerate(KEY_CASES):
        connection.execute(
            f"CREATE TABLE items{index} (id {key_type} PRIMARY KEY, quantity int NOT NULL)"
        )
        connection.execute(f"INSERT INTO items{index} VALUES ('{key}', 0)")
        statement = f"UPDATE items{index} SET quantity = coalesce(quantity, 0) + 1 WHERE id = %s"
        writes += [
            (statement, value, int(value in equal_values)) for value in equal_values + other_values
        ]
    writes.append(("UPDATE items0 SET id = 100, quantity = 5 WHERE id = %s", 100, 1))
    for statement, value, row_count in writes:
        assert connection.execute(statement, [value]).rowcount == row_count, (statement, value)
    cluster.partition_nodes(0)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(lambda: fetch_value(connection, query) == 1, description="n0 is isolated")
    for statement, value, row_count in writes:
        assert connection.execute(statement, [value]).rowcount >= row_count, (statement, value)
