"""Commits that depend on a lost commit are void, and have no effect."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest
from support.cluster import (
    ROLE_PASSWORD,
    fetch_rows,
    fetch_value,
    run_rumordb,
    use_near_mirrors,
    wait_until,
)
from support.connections import (
    connect_with_notices,
    connect_with_token,
    fetch_rows_or_sqlstate,
    pass_token,
    poll_until,
)
from support.datasets import CREATE_SALE_IDS, CREATE_STOCK
from support.disk_faults import replace_in_files
from support.erasure import find_files, run_vacuum
from support.lost_nodes import (
    SETUP_ATTEMPT_COUNT,
    count_sales,
    replace_disks_and_wait_for_seal,
    start_with_partial_commit,
)
from support.network_faults import isolate_last_node
from support.node_states import count_nodes

DISCARD_DELAY_SECONDS = 70
LOST_INDEX = 4
STATEMENTS = [
    "CREATE TABLE created (id int PRIMARY KEY)",
    "TRUNCATE truncated",
    "ALTER TABLE extended ADD COLUMN price int",
]
COUNT_CONFLICTS = "SELECT count(*) FROM system.conflicts WHERE kind = 'lost_commit'"
LIST_DIVERGENT_PARTITIONS = (
    "SELECT partition_id FROM system.replicas GROUP BY 1 HAVING count(DISTINCT digest) > 1"
)


def start_with_sales(start_cluster):
    """Nine nodes in three regions. Each of n0 to n2, n3 to n5 and n6 to n8 is a replica set."""
    cluster = start_cluster(9, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, sold_at timestamptz NOT NULL)",
        "INSERT INTO sales SELECT id, '2000-01-01' FROM generate_series(1, 100) id",
    )
    time.sleep(3)  # The logs release the commit.
    return cluster


def destroy_directories(cluster, killed_indexes, directories):
    """Kill the nodes, remove `directories` of the cluster, heal the partition, and wait for a seal."""
    cluster.kill_nodes(*killed_indexes)
    for directory in directories:
        shutil.rmtree(cluster.directory / directory)
    cluster.heal_partition()
    cluster.start_nodes()
    log_path = cluster.directory / "logs/n0.log"
    wait_until(lambda: "its later commits are void" in log_path.read_text(), 90)
    time.sleep(5)


@pytest.fixture
def connections(start_cluster):
    """The session that has written after the void DDL, and an independent one."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE truncated (id int PRIMARY KEY)",
        "INSERT INTO truncated VALUES (1)",
        "CREATE TABLE extended (id int PRIMARY KEY)",
        "CREATE TABLE narrowed (id int PRIMARY KEY, price int NOT NULL)",
    )
    cluster.partition_nodes(0)
    isolated_writer, writer = cluster.connect(0), cluster.connect(1)
    isolated_writer.execute("; ".join([*STATEMENTS, "ALTER TABLE narrowed DROP COLUMN price"]))
    token = fetch_value(isolated_writer, "SHOW rumordb.session_token")
    writer.execute(f"SET rumordb.session_token = '{token}'")
    writer.execute(
        "INSERT INTO created VALUES (2); INSERT INTO truncated VALUES (2);"
        "INSERT INTO extended VALUES (2, 5); INSERT INTO narrowed VALUES (2)"
    )
    cluster.kill_nodes(0)
    shutil.rmtree(cluster.nodes[0]["data_directory"])
    cluster.heal_partition()
    cluster.start_nodes()
    for index in (1, 2):
        reader = cluster.connect(index)
        reader.execute("SET rumordb.session_token = ''")
        wait_until(lambda reader=reader: fetch_rows(reader, "SELECT * FROM extended") == [(2,)], 60)
    return writer, reader


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE sales (id int PRIMARY KEY)",
        "TRUNCATE sales",
        "INSERT INTO stock VALUES (1, 10)",
    ],
    ids=["create_table", "truncate", "control"],
)
def test_write_with_two_copies_survives_the_loss_of_the_ddl_that_it_depends_on(
    start_cluster, statement
):
    """An insert that n1 and n2 have stored becomes visible or is a conflict after the isolated n0 loses its disk."""
    cluster = start_cluster()
    cluster.run_statements(
        CREATE_STOCK,
        *["CREATE TABLE sales (id int PRIMARY KEY)"] * (not statement.startswith("CREATE")),
    )
    cluster.partition_nodes(0)
    first_connection, second_connection = cluster.connect(0), cluster.connect(1)
    first_connection.execute(statement)
    second_connection.execute(
        f"SET rumordb.session_token = '{fetch_value(first_connection, 'SHOW rumordb.session_token')}'"
    )
    second_connection.execute("INSERT INTO sales VALUES (4711)")
    second_connection.execute("INSERT INTO stock VALUES (2, 10)")
    cluster.kill_nodes(0)
    shutil.rmtree(cluster.nodes[0]["data_directory"])
    cluster.heal_partition()
    cluster.start_nodes(check=False)
    reader, _ = connect_with_notices(cluster, 2, has_token=True)
    wait_until(
        lambda: fetch_rows(reader, "SELECT * FROM stock WHERE id = 2"),
        60,
        "the dependents of the void commit are visible",
    )

    def has_row():
        tables = fetch_rows(
            reader, "SELECT table_name FROM system.tables WHERE table_name = 'sales'"
        )
        return (tables and fetch_rows(reader, "SELECT * FROM sales")) or fetch_rows(
            reader, "SELECT kind FROM system.conflicts WHERE primary_key LIKE '%4711%'"
        )

    wait_until(has_row, 20, "the row 4711 is in sales or in system.conflicts")


@pytest.mark.parametrize("is_disk_lost", [True, pytest.param(False, id="control")])
def test_backup_is_restorable_after_a_void_varchar_extension(start_cluster, tmp_path, is_disk_lost):
    """A valid insert has used the length that only a void ALTER TABLE allowed."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, code varchar(3))")
    isolate_last_node(cluster)
    isolated_writer, writer = connect_with_token(cluster, 2), cluster.connect(0)
    isolated_writer.execute("ALTER TABLE sales ALTER code TYPE varchar(30)")
    token = fetch_value(isolated_writer, "SHOW rumordb.session_token")
    writer.execute(f"SET rumordb.session_token = '{token}'")
    writer.execute("INSERT INTO sales VALUES (1, 'abcdefghij'), (2, 'a')")
    cluster.kill_nodes(2)
    if is_disk_lost:
        shutil.rmtree(cluster.nodes[2]["data_directory"])
    cluster.heal_partition()
    cluster.start_nodes()
    wait_until(lambda: count_sales(cluster, 1) in (1, 2), 60, "the insert is visible")
    run_rumordb("backup", "--dsn", cluster.nodes[1]["dsn"], tmp_path / "backup")
    target = start_cluster(1, memory_mib=256)
    run_rumordb("restore", "--dsn", target.nodes[0]["dsn"], tmp_path / "backup")


@pytest.mark.parametrize("outage_seconds", [70, pytest.param(10, id="control")])
def test_void_reload_does_not_empty_a_table_after_a_long_outage(start_cluster, outage_seconds):
    """Each partition has a replica with all old rows, so the void TRUNCATE must not apply alone."""
    cluster = start_with_partial_commit(
        start_cluster, "TRUNCATE sales; INSERT INTO sales SELECT generate_series(101, 200)"
    )
    time.sleep(outage_seconds)
    assert count_sales(cluster, 7) == 100
    replace_disks_and_wait_for_seal(cluster)
    time.sleep(5)
    assert count_sales(cluster, 7) == 100


@pytest.mark.parametrize("is_purged", [True, False], ids=["purged", "recycled"])
def test_void_reload_does_not_empty_a_table_at_its_own_node(start_cluster, is_purged):
    """n0 keeps its replicas. Its log is lost, and so are the other disks of its region."""
    cluster = start_with_sales(start_cluster)
    cluster.partition_nodes(0, 3, 6)
    writer = connect_with_token(cluster, 0)
    writer.execute("BEGIN; TRUNCATE sales; INSERT INTO sales VALUES (101, now()); COMMIT")
    wait_until(lambda: count_sales(cluster, 0) == 1)
    if is_purged:
        writer.execute("PURGE system.recycle_bin")
    time.sleep(DISCARD_DELAY_SECONDS)
    destroy_directories(cluster, (0, 3, 6), ("n0/log", "n3", "n6"))
    assert [poll_until(lambda i=i: count_sales(cluster, i), 100, 20) for i in (0, 1)] == [100] * 2


def test_table_is_readable_after_a_void_expiry(start_cluster):
    """The majority has only the replica n6 of one set. It is lost with the logs of n0 and n3.

    The replicas n1 and n4 have had the expiry, and must still have the rows.
    """
    cluster = start_with_sales(start_cluster)
    use_near_mirrors(cluster)  # Otherwise n1 has the expiry in its log.
    cluster.partition_nodes(0, 1, 3, 4, 6)
    connect_with_token(cluster, 0).execute(
        "ALTER TABLE sales SET (retention_column = sold_at, retention_period = '1 year')"
    )
    wait_until(lambda: count_sales(cluster, 1) == 0, 60)
    time.sleep(DISCARD_DELAY_SECONDS)
    destroy_directories(cluster, (0, 3, 6), ("n0", "n3", "n6"))
    assert poll_until(lambda: count_sales(cluster, 1), 100, 20) == 100
    cluster.partition_nodes(1, 4, 7)
    wait_until(lambda: count_nodes(cluster, 1, "down") == 6)
    assert count_sales(cluster, 1) == 100


@pytest.mark.load_sensitive
def test_void_reload_does_not_empty_a_table_after_a_full_disk(start_cluster):
    """As at its own node, but the disk of n0 is full, so n0 discards the old rows at once."""
    cluster = start_with_sales(start_cluster)
    directory, copy = cluster.directory / "n0", cluster.directory / "copy"
    cluster.kill_nodes(0)
    directory.rename(copy)
    directory.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", directory]
    if subprocess.run(mount, check=False).returncode != 0:
        pytest.skip("mounting a tmpfs needs root")
    try:
        shutil.copytree(copy, directory, dirs_exist_ok=True)
        cluster.start_nodes()
        cluster.partition_nodes(0, 3, 6)
        connect_with_token(cluster, 0).execute(
            "BEGIN; TRUNCATE sales; INSERT INTO sales VALUES (101, now()); COMMIT"
        )
        wait_until(lambda: count_sales(cluster, 0) == 1)
        (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - (24 << 20)))
        time.sleep(DISCARD_DELAY_SECONDS)
        destroy_directories(cluster, (0, 3, 6), ("n0/log", "n3", "n6"))
        (directory / "filler").unlink()
        time.sleep(5)
        assert poll_until(lambda: count_sales(cluster, 0), 100, 60) == 100
        cluster.kill_nodes(1, 2)  # Only the replaced replicas of n0 remain of its set.
        assert poll_until(lambda: count_sales(cluster, 0), 100, 30) == 100
    finally:
        cluster.kill_nodes()
        subprocess.run(["umount", directory], check=True)


def test_vacuum_erases_the_values_of_void_commits_from_the_log(start_cluster):
    """Both copies of the first commit are damaged, so the second is void. It is repeated and deleted."""
    cluster, marker, secret = start_cluster(memory_mib=256), os.urandom(32), os.urandom(32)
    cluster.run_statements("CREATE TABLE customers (id int PRIMARY KEY, secret bytea)")
    writer, insert = connect_with_token(cluster, 0), "INSERT INTO customers VALUES (%s, %s)"
    cluster.partition_nodes(0)
    writer.execute(insert, (1, marker))
    writer.execute(insert, (2, secret))
    cluster.kill_nodes(0)
    replace_in_files(cluster, 0, marker)
    destroy_directories(cluster, [0], ["n0/storage"])
    writer = connect_with_token(cluster, 1)
    writer.execute(insert, (2, secret))
    writer.execute("DELETE FROM customers WHERE id = 2")
    (warning,) = run_vacuum(writer)
    assert "nodes n0, until `rumordb admin discard-void-commits`" in warning
    assert find_files(cluster, secret)

    run_rumordb("admin", "discard-void-commits", "--data-dir", cluster.directory, "n0")
    assert find_files(cluster, secret) == []
    assert run_vacuum(writer) == []
    cluster.restart_nodes(0)
    cluster.run_statements("INSERT INTO customers VALUES (3)")
    assert run_vacuum(writer) == []
    assert fetch_rows(writer, "SELECT id FROM customers") == [(3,)]
    cluster.kill_nodes()
    assert find_files(cluster, secret) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a table of void DDL is not swept")
def test_vacuum_erases_the_writes_to_a_table_of_a_void_commit(start_cluster):
    cluster, secret = start_cluster(memory_mib=256), os.urandom(32)
    cluster.run_statements(CREATE_SALE_IDS)
    isolated_writer, writer = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
    cluster.partition_nodes(0)
    isolated_writer.execute("CREATE TABLE customers (id int PRIMARY KEY, secret bytea)")
    pass_token(isolated_writer, writer)
    writer.execute("INSERT INTO customers VALUES (1, %s)", [secret])
    cluster.kill_nodes(0)
    shutil.rmtree(cluster.nodes[0]["data_directory"])
    cluster.heal_partition()
    cluster.start_nodes()
    connection, query = connect_with_token(cluster, 2), "SELECT kind FROM system.conflicts"
    wait_until(lambda: fetch_rows_or_sqlstate(connection, query) == [("dropped_table",)], 60)
    for _ in range(2):  # The first VACUUM can list the conflict again.
        connection.execute("DELETE FROM system.conflicts")
        warnings = run_vacuum(connection, "VACUUM FULL sales")
    assert (warnings, find_files(cluster, secret)) == ([], [])


def test_discard_of_void_commits_keeps_valid_ones_and_refuses_bad_calls(start_cluster):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE customers (id int PRIMARY KEY)")
    cluster.run_statements(f"CREATE ROLE clerk LOGIN PASSWORD '{ROLE_PASSWORD}'")
    call = "CALL rumordb.discard_void_commits('{}')"
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        cluster.connect(role="clerk").execute(call.format("n0"))
    writer = connect_with_token(cluster, 0)
    with pytest.raises(psycopg.errors.UndefinedObject, match='node "n9"'):
        writer.execute(call.format("n9"))
    cluster.partition_nodes(0)
    writer.execute("INSERT INTO customers VALUES (1)")
    writer.execute(call.format("n0"))
    with pytest.raises(psycopg.Error, match="cannot discard the void commits of node n1"):
        writer.execute(call.format("n1"))
    cluster.kill_nodes(0)
    cluster.heal_partition()
    cluster.start_nodes()
    reader = connect_with_token(cluster, 1)
    wait_until(lambda: fetch_rows(reader, "TABLE customers") == [(1,)])


@pytest.mark.parametrize("has_dependent_write", [True, False], ids=["dependent_write", "control"])
@pytest.mark.parametrize("procedure", ["dead_node", "replaced_disk"])
def test_return_of_void_commits_ends_no_other_node(
    start_cluster, spawn_node, procedure, has_dependent_write
):
    cluster = start_cluster(node_count=5, memory_mib=512)
    cluster.run_statements("CREATE TABLE sales (id uuid PRIMARY KEY DEFAULT gen_random_uuid())")
    insert, log_directory = "INSERT INTO sales DEFAULT VALUES", cluster.directory / "logs"
    store = cluster.connect(LOST_INDEX)
    store.execute("SET rumordb.session_token = ''")
    cluster.partition_nodes(LOST_INDEX)
    for _ in range(300):
        store.execute(insert)
    token = fetch_value(store, "SHOW rumordb.session_token") if has_dependent_write else ""
    data_directory = Path(cluster.nodes[LOST_INDEX]["data_directory"])
    cluster.kill_nodes(LOST_INDEX)
    cluster.heal_partition()
    for index in range(3):  # The store fails over with its token.
        cluster.connect(index).execute(f"SET rumordb.session_token = '{token}'; {insert}")

    if procedure == "dead_node":
        time.sleep(5)  # The members detect that the node is down.
        run_rumordb("admin", "remove-node", "--data-dir", cluster.directory, "--dead", "n4")
    else:
        data_directory.rename(cluster.directory / "earlier_disk")
        cluster.start_nodes()
    reader = cluster.connect(0)
    reader.execute("SET rumordb.session_token = ''")
    wait_until(lambda: fetch_value(reader, "SELECT count(*) FROM sales") == 3, 90)

    # The earlier disk lacks these rows, so the stable frontier lags after its return.
    reader.execute("INSERT INTO sales SELECT gen_random_uuid() FROM generate_series(1, 500000)")
    stop_event = threading.Event()

    def write_with_token():
        connections, token = [cluster.connect(index) for index in range(3)], ""
        while not stop_event.wait(0.002):
            for connection in connections:
                with suppress(psycopg.OperationalError):
                    connection.execute(f"SET rumordb.session_token = '{token}'; {insert}")
                    token = fetch_value(connection, "SHOW rumordb.session_token")

    with ThreadPoolExecutor() as executor:
        executor.submit(write_with_token)
        try:
            time.sleep(2)
            if procedure == "replaced_disk":
                cluster.kill_nodes(LOST_INDEX)
                shutil.rmtree(data_directory)
                (cluster.directory / "earlier_disk").rename(data_directory)
            spawn_node(cluster.directory / "config/n4/node.toml", log_directory / "n4.log")
            # A short stall of one member widens the interval before the commits are stable.
            os.kill(cluster.get_process_ids()[3], signal.SIGSTOP)
            time.sleep(2.5)
            os.kill(cluster.get_process_ids()[3], signal.SIGCONT)
            time.sleep(8)
        finally:
            stop_event.set()
    panics = [
        f"{path.name}: {line}"
        for path in sorted(log_directory.iterdir())
        for line in path.read_text().splitlines()
        if "panicked" in line
    ]
    assert panics == []
    assert {0, 1, 2} <= set(cluster.get_process_ids())


def test_writes_that_depend_on_void_ddl_stay_conflicts_after_equal_ddl(connections):
    writer, reader = connections
    with pytest.raises(psycopg.Error, match="which was lost"):
        writer.execute("SELECT * FROM created")
    with pytest.raises(psycopg.errors.UndefinedTable):
        writer.execute("SELECT * FROM created")
    conflict_query = "SELECT table_name, kind FROM system.conflicts ORDER BY table_name"
    expected_conflicts = [
        ("created", "dropped_table"),
        ("extended", "dropped_column"),
        ("truncated", "dropped_table"),
    ]
    assert fetch_rows(reader, conflict_query) == expected_conflicts
    assert fetch_rows(reader, "SELECT * FROM truncated") == [(1,)]

    for statement in STATEMENTS:
        reader.execute(statement)
    tables = ("created", "truncated", "extended")
    assert [fetch_rows(reader, f"SELECT * FROM {name}") for name in tables] == [[], [], [(2, None)]]
    assert fetch_rows(reader, conflict_query) == expected_conflicts


def test_update_by_key_repairs_a_row_after_a_void_drop_column(connections):
    _, reader = connections
    reader.execute("UPDATE narrowed SET price = 3 WHERE id = 2")
    assert fetch_rows(reader, "SELECT * FROM narrowed") == [(2, 3)]


def test_row_without_a_required_value_is_readable_after_a_void_drop_column(connections):
    _, reader = connections
    assert fetch_rows(reader, "SELECT * FROM narrowed") == [(2, None)]
    assert fetch_rows(reader, "SELECT id FROM narrowed WHERE price IS NULL") == [(2,)]


def test_drop_column_that_follows_its_dependent_insert_leaves_no_conflict(start_cluster):
    """The column is nullable for as long as only the insert has arrived."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE narrowed (id int PRIMARY KEY, price int NOT NULL)")
    cluster.partition_nodes(0)
    isolated_writer, writer = cluster.connect(0), cluster.connect(1)
    isolated_writer.execute("ALTER TABLE narrowed DROP COLUMN price")
    token = fetch_value(isolated_writer, "SHOW rumordb.session_token")
    writer.execute(f"SET rumordb.session_token = '{token}'")
    writer.execute("INSERT INTO narrowed VALUES (2)")
    time.sleep(4)
    cluster.heal_partition()
    writer.execute("CALL rumordb.wait_until_visible()")
    assert fetch_rows(writer, "SELECT * FROM narrowed") == [(2,)]
    assert fetch_rows(writer, "SELECT kind FROM system.conflicts") == []


def start_with_partial_insert(start_cluster):
    """Return six nodes whose killed n0 and n3 have the only log copies of an insert."""
    for _ in range(SETUP_ATTEMPT_COUNT):
        cluster = start_cluster(6, memory_mib=256)
        use_near_mirrors(cluster)  # Otherwise n1 has the whole commit in its log.
        cluster.run_statements(CREATE_SALE_IDS)
        cluster.partition_nodes(0, 1, 3)
        wait_until(lambda cluster=cluster: count_nodes(cluster, 0, "down") == 3)
        writer, observer = connect_with_token(cluster, 0), connect_with_token(cluster, 1)
        writer.execute("INSERT INTO sales SELECT generate_series(1, 100)")
        writer.execute("CALL rumordb.wait_until_visible()")
        time.sleep(1)
        cluster.kill_nodes(0, 3)
        # If n3 replies 8 ms late, n0 also sends the commit to the log of n1, and it cannot become void.
        if not json.loads(fetch_value(observer, "SHOW rumordb.held_commits"))["log"]:
            return cluster
        cluster.kill_nodes()
    raise AssertionError(f"n1 mirrored the commit in each of {SETUP_ATTEMPT_COUNT} clusters")


def test_lost_commit_conflicts_survive_the_removal_of_dead_nodes(start_cluster):
    """n0, n1 and n2 store the same partitions. n0 and its mirror n3 lose their disks, and n1 keeps some rows."""
    cluster = start_with_partial_insert(start_cluster)
    for index in (0, 3):
        shutil.rmtree(cluster.nodes[index]["data_directory"])
    cluster.heal_partition()
    cluster.start_nodes()
    reader = connect_with_token(cluster, 4)

    def fetch_state():
        return fetch_value(reader, COUNT_CONFLICTS), fetch_rows(reader, LIST_DIVERGENT_PARTITIONS)

    wait_until(lambda: (state := fetch_state())[0] > 0 and not state[1], 60)
    time.sleep(5)
    expected_state = fetch_state()
    for name in ("n2", "n1", "n0"):
        cluster.kill_nodes([node["name"] for node in cluster.nodes].index(name))
        arguments = ["admin", "remove-node", "--data-dir", cluster.directory, name, "--dead"]
        wait_until(lambda arguments=arguments: run_rumordb(*arguments, check=False).returncode == 0)
    assert poll_until(fetch_state, expected_state, 70) == expected_state


@pytest.mark.parametrize("case", ["before_seal", "after_seal", "control"])
def test_value_that_a_void_commit_has_hidden_is_listed(start_cluster, case):
    """The client's cut has the price 6, but its own commit at the isolated n2 has overwritten that unseen."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int)",
        "INSERT INTO items VALUES (1, 5), (2, 5), (3, 5)",
    )
    client, query = connect_with_token(cluster, 2), "TABLE items ORDER BY id"
    client.execute("BEGIN; UPDATE items SET price = 7")
    cluster.run_statements("UPDATE items SET price = 6")
    isolate_last_node(cluster)
    client.execute("COMMIT")
    assert fetch_rows(client, query) == [(1, 7), (2, 7), (3, 7)]
    failover_client, reader = cluster.connect(0), connect_with_token(cluster, 0)
    pass_token(client, failover_client)
    failover_client.execute("INSERT INTO items VALUES (4, 1)")

    def overwrite_prices():
        for statement in [
            "UPDATE items SET price = 8 WHERE id = 1",
            "UPDATE items SET price = 9 WHERE id = 1",
            "DELETE FROM items WHERE id = 2",
            "INSERT INTO items VALUES (3, 8) ON CONFLICT (id) DO UPDATE SET price = 8",
        ]:
            failover_client.execute(statement)

    if case != "after_seal":
        overwrite_prices()
    cluster.kill_nodes(2)
    if case != "control":
        shutil.rmtree(cluster.nodes[2]["data_directory"])
    cluster.heal_partition()
    cluster.start_nodes()
    if case == "after_seal":
        wait_until(lambda: (4, 1) in fetch_rows(reader, query), 90, "the origin of n2 is sealed")
        overwrite_prices()
    wait_until(lambda: fetch_rows_or_sqlstate(reader, query) == [(1, 9), (3, 8), (4, 1)], 90)
    conflicts = """SELECT primary_key::jsonb ->> 'id', lost_values::jsonb ->> 'price'
        FROM system.conflicts ORDER BY 1"""
    assert fetch_rows(reader, conflicts) == [("1", "6"), ("2", "6"), ("3", "6")]
