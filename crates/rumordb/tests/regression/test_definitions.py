"""DDL beside open transactions, concurrent DDL, and DDL that a node has not received."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from conftest import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from test_clients import MIGRATIONS, connect_as_own_client, wait_for_node_state

CREATE_ITEMS = (
    "CREATE TABLE items (id int PRIMARY KEY, stock int); INSERT INTO items VALUES (1, 10), (2, 20)"
)
SELECT_ITEMS = "SELECT id, stock FROM items ORDER BY id"


def run_until_visible(connection, statement):
    connection.execute(statement)
    connection.execute("CALL rumordb.wait_until_visible()")


def connect_two_clients(start_cluster, setup):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(setup)
    return [connect_as_own_client(cluster, 0)[0] for _ in range(2)]


def connect_across_partition(start_cluster, setup):
    """Return a cluster in which n2 is cut off, and a connection to each side."""
    cluster = start_cluster()
    cluster.run_statements(setup)
    first, second = [connect_as_own_client(cluster, index)[0] for index in (0, 2)]
    wait_until(
        lambda: fetch_value(
            second,
            "SELECT count(DISTINCT (partition_id || digest)) = count(*) / 3 FROM system.replicas",
        )
    )
    cluster.partition_nodes(2)
    wait_for_node_state(first, "n2", "down")
    return cluster, first, second


def pass_token(source, target):
    target.execute(
        f"SET rumordb.session_token = '{fetch_value(source, 'SHOW rumordb.session_token')}'"
    )


def heal_partition(cluster, first, second):
    cluster.heal_partition()
    for connection in (first, second):
        for name in ("n0", "n1", "n2"):
            wait_for_node_state(connection, name, "up")
    pass_token(second, first)


def fetch_recycled_name(connection, table_name):
    query = "SELECT recycled_name FROM system.recycle_bin WHERE table_name = %s"
    return fetch_value(connection, query, [table_name])


def fetch_lost_values(connection):
    rows = fetch_rows(connection, "SELECT kind, lost_values FROM system.conflicts ORDER BY 1, 2")
    return [(kind, json.loads(values)) for kind, values in rows]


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


@pytest.mark.parametrize(
    "creation",
    ["CREATE TABLE events (id int PRIMARY KEY)", "CREATE TABLE IF NOT EXISTS events (id int)"],
)
def test_equal_concurrent_creations_share_their_table(start_cluster, creation):
    first, second = connect_two_clients(start_cluster, "SELECT 1")
    first.execute(f"BEGIN; {creation}; INSERT INTO events VALUES (1)")
    run_until_visible(second, f"{creation}; INSERT INTO events VALUES (2)")
    first.execute("COMMIT")
    assert fetch_rows(first, "SELECT id FROM events ORDER BY id") == [(1,), (2,)]
    assert fetch_lost_values(first) == []


@pytest.mark.parametrize("migration", ["reload", "table_swap", "column_copy"])
def test_transaction_with_ddl_copies_the_rows_at_its_cut(start_cluster, migration):
    job, migrator = connect_two_clients(start_cluster, CREATE_ITEMS)
    job.execute("BEGIN; CREATE TEMPORARY TABLE staging AS SELECT * FROM items")
    run_until_visible(migrator, MIGRATIONS[migration])
    job.execute(
        "CREATE TABLE copy AS SELECT id, items.stock FROM items JOIN staging USING (id); COMMIT"
    )
    assert fetch_rows(job, "SELECT * FROM copy ORDER BY id") == [(1, 10), (2, 20)]


@pytest.mark.parametrize("migration", ["reload", "table_swap", "column_copy"])
def test_insert_after_a_migration_is_in_the_table(start_cluster, migration):
    writer, migrator = connect_two_clients(start_cluster, CREATE_ITEMS)
    writer.execute(f"BEGIN; {SELECT_ITEMS}")
    run_until_visible(migrator, MIGRATIONS[migration])
    writer.execute("INSERT INTO items (id, stock) VALUES (3, 30); COMMIT")
    assert fetch_rows(writer, SELECT_ITEMS) == [(1, 10), (2, 20), (3, 30)]


@pytest.mark.parametrize("migration", ["reload", "table_swap"])
def test_write_that_spans_a_table_and_its_replacement_fails(start_cluster, migration):
    writer, migrator = connect_two_clients(start_cluster, CREATE_ITEMS)
    for earlier_statement, statement in [
        (SELECT_ITEMS, "DELETE FROM items WHERE id = 1"),
        (SELECT_ITEMS, "UPDATE items SET stock = 0 WHERE stock > 0"),
        (SELECT_ITEMS, "UPDATE items SET stock = 0 WHERE id = 1 RETURNING *"),
        (SELECT_ITEMS, "INSERT INTO items VALUES (1, 0) ON CONFLICT DO NOTHING"),
        (SELECT_ITEMS, "INSERT INTO items SELECT id + 2, stock FROM items"),
        ("DELETE FROM items", "INSERT INTO items VALUES (3, 30)"),
    ]:
        writer.execute(f"BEGIN; {earlier_statement}")
        run_until_visible(migrator, f"DROP TABLE IF EXISTS old_items; {MIGRATIONS[migration]}")
        with pytest.raises(psycopg.errors.SerializationFailure, match='"items"'):
            writer.execute(statement)
        writer.execute("ROLLBACK")


@pytest.mark.parametrize("first_statement", ["SELECT 1", SELECT_ITEMS])
def test_reload_does_not_append_to_the_table_of_a_concurrent_swap(start_cluster, first_statement):
    loader, migrator = connect_two_clients(start_cluster, CREATE_ITEMS)
    loader.execute(f"BEGIN; {first_statement}; TRUNCATE items")
    run_until_visible(migrator, MIGRATIONS["table_swap"])
    with pytest.raises(psycopg.errors.SerializationFailure):
        loader.execute("INSERT INTO items VALUES (3, 30)")


def test_slow_swap_does_not_replace_a_table_by_a_dropped_one(start_cluster):
    slow_job, fast_job = connect_two_clients(start_cluster, CREATE_ITEMS)
    creation = (
        "CREATE TABLE staging (id int PRIMARY KEY, stock int); INSERT INTO staging VALUES (3, 30)"
    )
    swap = "DROP TABLE items; ALTER TABLE staging RENAME TO items"
    slow_job.execute(f"BEGIN; {creation}")
    for _ in range(2):
        run_until_visible(fast_job, f"{creation}; {swap}")
    with pytest.raises(psycopg.errors.SerializationFailure):
        slow_job.execute(f"{swap}; COMMIT")
    assert fetch_rows(fast_job, SELECT_ITEMS) == [(3, 30)]


def test_equal_concurrent_columns_with_a_default_of_now_count_once(start_cluster):
    first, second = connect_two_clients(start_cluster, CREATE_ITEMS)
    statement = "ALTER TABLE items ADD COLUMN created_at timestamptz DEFAULT now()"
    first.execute(f"BEGIN; {statement}")
    run_until_visible(second, statement)
    first.execute("COMMIT")
    assert [column.name for column in first.execute("TABLE items").description] == [
        "id",
        "stock",
        "created_at",
    ]


def test_table_that_is_newer_than_the_cut_is_not_read_as_empty(start_cluster):
    reader, creator = connect_two_clients(start_cluster, CREATE_ITEMS)
    reader.execute(f"BEGIN; {SELECT_ITEMS}")
    run_until_visible(creator, "CREATE TABLE report AS SELECT 1 AS id")
    with pytest.raises(psycopg.errors.UndefinedTable, match="at the cut"):
        reader.execute("SELECT * FROM report")


@pytest.mark.parametrize(
    "ddl", ["ALTER TABLE items RENAME TO goods", "ALTER TABLE items DROP stock", "DROP TABLE items"]
)
def test_transaction_reads_a_name_that_was_removed_after_its_cut(start_cluster, ddl):
    reader, migrator = connect_two_clients(start_cluster, CREATE_ITEMS)
    query = (
        "SELECT column_name FROM information_schema.columns WHERE table_name = 'items' ORDER BY 1"
    )
    reader.execute(f"BEGIN; {query}")
    run_until_visible(migrator, ddl)
    assert fetch_rows(reader, query) == [("id",), ("stock",)]
    assert fetch_rows(reader, SELECT_ITEMS) == [(1, 10), (2, 20)]
    assert fetch_value(reader, "SELECT stock FROM items WHERE id = %s", [1]) == 10
    with pytest.raises((psycopg.errors.UndefinedTable, psycopg.errors.SerializationFailure)):
        reader.execute("INSERT INTO items (id, stock) VALUES (3, 30)")


def test_commit_does_not_take_over_a_schema_of_another_role(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        f"CREATE USER builder PASSWORD '{ROLE_PASSWORD}'",
        "GRANT CREATE ON DATABASE rumordb TO builder",
    )
    builder = cluster.connect(role="builder")
    builder.execute("BEGIN; CREATE SCHEMA finance")
    cluster.run_statements("CREATE SCHEMA finance")
    with pytest.raises(psycopg.errors.DuplicateSchema):
        builder.execute("COMMIT")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        builder.execute("DROP SCHEMA finance")


def test_index_loses_its_name_to_a_concurrent_table(start_cluster):
    first, second = connect_two_clients(start_cluster, CREATE_ITEMS)
    first.execute("BEGIN; CREATE INDEX stock ON items (stock)")
    run_until_visible(second, "CREATE TABLE stock (id int)")
    first.execute("COMMIT")
    query = "SELECT indexname FROM pg_indexes WHERE tablename = 'items' AND indexname LIKE 'stock%'"
    name = fetch_value(first, query)
    assert name.startswith("stock_conflict_")
    assert fetch_lost_values(first) == [("duplicate_table", {"index": name})]
    first.execute(f"DROP INDEX {name}")
    assert (fetch_rows(first, query), fetch_lost_values(first)) == ([], [])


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


def test_table_survives_if_the_token_omits_the_drop_of_an_equal_one(start_cluster):
    cluster, first, second = connect_across_partition(start_cluster, "SELECT 1")
    first.execute("CREATE TABLE staging_0 (id int PRIMARY KEY)")
    first.execute("DROP TABLE staging_0")
    first.execute(f"CREATE VIEW large AS SELECT '{'x' * 40_000}' AS text")
    pass_token(first, second)
    second.execute("CREATE TABLE staging_0 (id int PRIMARY KEY); INSERT INTO staging_0 VALUES (1)")
    heal_partition(cluster, first, second)
    assert fetch_rows(first, "SELECT id FROM staging_0") == [(1,)]


@pytest.mark.parametrize("writer_index", [0, 2])
def test_insert_follows_the_ddl_of_its_client_at_a_node_on_an_old_disk(
    start_cluster, tmp_path, writer_index
):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE feed (id int PRIMARY KEY); CREATE TABLE sales (id int PRIMARY KEY, payload text)"
    )
    data_directory = cluster.nodes[2]["data_directory"]
    cluster.kill_nodes(2)
    shutil.copytree(data_directory, tmp_path / "old_disk")
    cluster.start_nodes()
    payload = " || ".join(f"md5((id * 16 + {index})::text)" for index in range(16))
    inserts = [
        f"INSERT INTO sales SELECT id, {payload} FROM generate_series({start}, {start + 8999}) AS id"
        for start in range(0, 180_000, 9000)
    ]
    cluster.run_statements(*inserts, "TRUNCATE feed", index=writer_index)
    cluster.kill_nodes(2)
    shutil.rmtree(data_directory)
    shutil.move(tmp_path / "old_disk", data_directory)

    def try_connection():
        with suppress(psycopg.OperationalError, IndexError):
            return cluster.connect(2)

    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.start_nodes)
        connection = wait_until(try_connection)
        wait_until(lambda: fetch_value(connection, "SELECT count(*) FROM system.resources") == 3)
        connection.execute("INSERT INTO feed VALUES (1)")
    connection.execute("CALL rumordb.wait_until_visible()")
    assert fetch_rows(cluster.connect(0), "SELECT id FROM feed") == [(1,)]
