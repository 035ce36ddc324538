"""Transactions and writes beside the DDL of another session."""

import contextlib
from contextlib import suppress

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.conflicts import count_conflicts, fetch_lost_values, run_interleaved, start_with_writer
from support.connections import connect_as_own_client, connect_two_clients, run_until_visible
from support.datasets import CREATE_ITEMS, SELECT_ITEMS, start_with_items_and_archive
from support.renames import COUNT_ARCHIVE, MIGRATIONS


def begin_transaction_before_migration(start_cluster, migration):
    """Return a connection whose open transaction has read `items` before another client committed `migration`.
    The migration is one transaction, and `items` has the same rows before and after it."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, stock int)",
        "INSERT INTO items VALUES (1, 10), (2, 20)",
    )
    connection, migrator = (
        connect_as_own_client(cluster, 0)[0],
        connect_as_own_client(cluster, 0)[0],
    )
    connection.execute("BEGIN")
    assert fetch_rows(connection, "SELECT id, stock FROM items ORDER BY id") == [(1, 10), (2, 20)]
    migrator.execute(f"BEGIN; {MIGRATIONS[migration]}; COMMIT")
    migrator.execute("CALL rumordb.wait_until_visible()")
    return connection


def check_transaction_reads_its_cut_after_an_insert(connection):
    try:
        connection.execute("INSERT INTO items (id, stock) VALUES (3, 30)")
        rows = fetch_rows(connection, "SELECT id, stock FROM items ORDER BY id")
    except psycopg.DatabaseError:
        return
    assert rows == [(1, 10), (2, 20), (3, 30)]


def check_decrement_is_applied_or_listed(connection):
    try:
        row_count = connection.execute("UPDATE items SET stock = stock - 1 WHERE id = 1").rowcount
        connection.execute("COMMIT")
    except psycopg.DatabaseError:
        return
    assert row_count == 1, (
        "the row exists before and after the migration, and the transaction has selected it"
    )
    assert (
        fetch_value(connection, "SELECT stock FROM items WHERE id = 1") == 9
        or count_conflicts(connection) > 0
    )


# A transaction with DDL of its own keeps the catalog of that moment.


def load_feed_after_ddl_of_another_connection(
    start_cluster, ddl, is_staging_created_in_transaction
):
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE feed (id int PRIMARY KEY)")
    loader, other_connection = cluster.connect(), cluster.connect()
    statements = ["BEGIN", "CREATE TEMPORARY TABLE staging (id int PRIMARY KEY)"]
    for statement in statements if is_staging_created_in_transaction else reversed(statements):
        loader.execute(statement)
    loader.execute("INSERT INTO staging VALUES (1)")
    other_connection.execute(ddl)
    try:
        loader.execute("INSERT INTO feed SELECT id FROM staging")
        loader.execute("COMMIT")
    except psycopg.DatabaseError:
        return None
    return fetch_rows(loader, "SELECT id FROM feed")


# A TRUNCATE or a DROP COLUMN counts as having seen the writes between its statement and its COMMIT.


def write_during_open_migration(start_cluster, migration, writer_index, has_tokens):
    """Commit the row (4, 40) at node `writer_index` while `migration` is open at n0. Check that it is stored or listed."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, stock int)",
        "INSERT INTO items VALUES (1, 10), (2, 20)",
    )
    migrator, writer = [
        connect_as_own_client(cluster, index)[0] if has_tokens else cluster.connect(index)
        for index in (0, writer_index)
    ]
    migrator.execute(f"BEGIN; {MIGRATIONS[migration]}")
    writer.execute("INSERT INTO items VALUES (4, 40)")
    with contextlib.suppress(psycopg.DatabaseError):
        migrator.execute("COMMIT")
    for connection in (migrator, writer):
        connection.execute("CALL rumordb.wait_until_visible()")
    rows, conflicts = (
        fetch_rows(writer, "SELECT stock FROM items WHERE id = 4"),
        fetch_rows(writer, "SELECT lost_values FROM system.conflicts"),
    )
    assert rows == [(40,)] or '"stock": 40' in str(conflicts), f"rows={rows}, conflicts={conflicts}"


@pytest.fixture
def cluster(start_cluster):
    return start_with_items_and_archive(start_cluster)


@pytest.mark.parametrize("migration", ["reload", "table_swap", "column_copy"])
def test_transaction_that_has_written_does_not_see_half_of_a_migration(start_cluster, migration):
    """A transaction is visible whole or not at all, and all reads of a transaction see one cut."""
    check_transaction_reads_its_cut_after_an_insert(
        begin_transaction_before_migration(start_cluster, migration)
    )


def test_control_transaction_that_has_written_does_not_see_half_of_a_transaction_without_ddl(
    start_cluster,
):
    """A control, with DELETE instead of TRUNCATE."""
    check_transaction_reads_its_cut_after_an_insert(
        begin_transaction_before_migration(start_cluster, "without_ddl")
    )


@pytest.mark.parametrize("migration", ["reload", "table_swap"])
def test_update_by_key_in_a_transaction_is_not_lost_to_a_migration(start_cluster, migration):
    """An UPDATE that is concurrent with a TRUNCATE or a RENAME applies, fails, or is in system.conflicts."""
    check_decrement_is_applied_or_listed(
        begin_transaction_before_migration(start_cluster, migration)
    )


def test_control_update_by_key_in_a_transaction_is_not_lost_to_a_transaction_without_ddl(
    start_cluster,
):
    """A control, with DELETE instead of TRUNCATE."""
    check_decrement_is_applied_or_listed(
        begin_transaction_before_migration(start_cluster, "without_ddl")
    )


@pytest.mark.parametrize(
    "ddl",
    [
        "TRUNCATE feed",
        "ALTER TABLE feed RENAME TO old_feed; CREATE TABLE feed (id int PRIMARY KEY)",
    ],
    ids=["truncate", "table_swap"],
)
def test_insert_in_a_transaction_with_ddl_follows_the_ddl_in_its_cut(start_cluster, ddl):
    """The cut of the INSERT holds the client's acknowledged TRUNCATE or RENAME, so the INSERT applies after it."""
    assert load_feed_after_ddl_of_another_connection(start_cluster, ddl, True) in (None, [(1,)])


def test_control_insert_in_a_transaction_without_ddl_follows_the_ddl_in_its_cut(start_cluster):
    """A control, with the temporary table created before BEGIN."""
    assert load_feed_after_ddl_of_another_connection(start_cluster, "TRUNCATE feed", False) == [
        (1,)
    ]


# A value that is concurrent with both a DROP COLUMN and a TRUNCATE.


@pytest.mark.parametrize(
    "ddl",
    [
        pytest.param(
            "ALTER TABLE items DROP COLUMN label; TRUNCATE items", id="drop_column_and_truncate"
        ),
        pytest.param("ALTER TABLE items DROP COLUMN label", id="control_drop_column"),
        pytest.param("TRUNCATE items", id="control_truncate"),
    ],
)
def test_update_that_loses_to_ddl_is_listed(start_cluster, ddl):
    """A value that is written concurrently with a DROP COLUMN or a TRUNCATE is in system.conflicts."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, stock int, label text)",
        "INSERT INTO items VALUES (1, 10, 'tea')",
    )
    migrator, writer = connect_as_own_client(cluster, 0)[0], connect_as_own_client(cluster, 1)[0]
    migrator.execute(f"BEGIN; {ddl}")
    writer.execute("UPDATE items SET label = 'chai' WHERE id = 1")
    migrator.execute("COMMIT")
    for connection in (migrator, writer):
        connection.execute("CALL rumordb.wait_until_visible()")
    assert fetch_rows(writer, "SELECT lost_values FROM system.conflicts")[:1] == [
        ('{"label": "chai"}',)
    ]


@pytest.mark.parametrize("migration", ["reload", "column_copy"])
@pytest.mark.parametrize(
    "writer_index, has_tokens",
    [(0, True), (1, False)],
    ids=["other_client_at_the_same_node", "same_pool_at_another_node"],
)
def test_write_during_an_open_migration_is_stored_or_listed(
    start_cluster, migration, writer_index, has_tokens
):
    """A write that a TRUNCATE or a DROP COLUMN has not seen is in the table or in system.conflicts."""
    write_during_open_migration(start_cluster, migration, writer_index, has_tokens)


@pytest.mark.parametrize("migration", ["reload", "column_copy"])
def test_control_write_of_another_client_at_another_node_during_an_open_migration_is_listed(
    start_cluster, migration
):
    """A control, with a writer that shares neither the node nor the identity of the migration."""
    write_during_open_migration(start_cluster, migration, writer_index=1, has_tokens=True)


@pytest.mark.parametrize("table_name", ["sales", pytest.param("staging", id="control")])
def test_inserts_succeed_beside_the_drop_of_an_unused_column(start_cluster, table_name):
    cluster, writer = start_with_writer(start_cluster)
    writer.execute("BEGIN; INSERT INTO sales (id) VALUES (1)")
    cluster.run_statements(f"ALTER TABLE {table_name} DROP COLUMN unused")
    writer.execute("INSERT INTO sales (id) VALUES (2); COMMIT")
    assert fetch_value(writer, "SELECT count(*) FROM sales") == 2


@pytest.mark.parametrize(
    ("column_type", "row_count"),
    [("int", 50_000), ("timestamptz DEFAULT now()", 1), pytest.param("int", 1, id="control")],
)
def test_transaction_counts_its_rows_beside_a_new_column(start_cluster, column_type, row_count):
    cluster, writer = start_with_writer(start_cluster)
    writer.execute("BEGIN; SELECT count(*) FROM sales")
    cluster.run_statements(f"ALTER TABLE sales ADD COLUMN added {column_type}")
    writer.execute(f"INSERT INTO sales (id) SELECT generate_series(1, {row_count})")
    assert fetch_value(writer, "SELECT count(*) FROM sales") == row_count


@pytest.mark.parametrize(
    "statement",
    [
        "SAVEPOINT attempt; ROLLBACK TO attempt",
        "CREATE TEMPORARY TABLE scratch (id int)",
        pytest.param("SAVEPOINT attempt", id="control"),
    ],
)
def test_inserts_do_not_span_a_swap_after_an_unrelated_statement(start_cluster, statement):
    cluster, writer = start_with_writer(start_cluster)
    writer.execute(f"BEGIN; INSERT INTO sales VALUES (1); {statement}")
    cluster.run_statements(
        "ALTER TABLE sales RENAME TO old_sales; ALTER TABLE staging RENAME TO sales"
    )
    with suppress(psycopg.errors.SerializationFailure):
        writer.execute("INSERT INTO sales VALUES (2)")
    writer.execute("COMMIT")
    assert fetch_value(writer, "SELECT count(*) FROM sales") in (0, 2)


def test_transaction_updates_and_reads_beside_the_drop_of_an_unused_column(start_cluster):
    cluster, writer = start_with_writer(start_cluster)
    cluster.run_statements(
        "ALTER TABLE sales ADD amount int", "INSERT INTO sales VALUES (1, 1, 10)"
    )
    writer.execute("BEGIN; SELECT count(*) FROM sales")
    cluster.run_statements("ALTER TABLE sales DROP unused")
    writer.execute("INSERT INTO sales (id, amount) VALUES (2, 20)")
    writer.execute("UPDATE sales SET amount = amount * 2 WHERE amount > 0")
    assert fetch_value(writer, "SELECT sum(amount) FROM sales") == 60
    writer.execute("COMMIT")
    assert fetch_rows(writer, "SELECT * FROM sales ORDER BY id") == [(1, 20), (2, 40)]
    assert fetch_lost_values(writer) == []


def test_writes_do_not_span_a_swap_of_column_names(start_cluster):
    cluster, writer = start_with_writer(start_cluster)
    cluster.run_statements(
        "ALTER TABLE sales ADD amount int DEFAULT 100, ADD new_amount bigint DEFAULT 100",
        "INSERT INTO sales VALUES (1), (2)",
    )
    writer.execute("BEGIN; UPDATE sales SET amount = amount - 10 WHERE id = 1")
    cluster.run_statements("ALTER TABLE sales DROP unused, ADD note text")
    writer.execute("UPDATE sales SET amount = amount - 10 WHERE id = 1")
    cluster.run_statements(
        "ALTER TABLE sales RENAME amount TO old_amount; ALTER TABLE sales RENAME new_amount TO amount"
    )
    with pytest.raises(psycopg.errors.SerializationFailure):
        writer.execute("UPDATE sales SET amount = amount + 20 WHERE id = 2")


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


@pytest.mark.parametrize("is_concurrent", [True, False])
@pytest.mark.parametrize(
    "statement, table",
    [
        ("UPDATE items SET id = 6 WHERE id = 5", "items"),
        ("INSERT INTO archive SELECT * FROM items WHERE id = 5", "archive"),
    ],
    ids=["key_update", "copy"],
)
def test_transaction_keeps_its_own_value_of_a_new_column(cluster, statement, table, is_concurrent):
    """A transaction writes a column that was added after its first read, and then moves or copies its row."""
    migration = ["ALTER TABLE items ADD price int", "ALTER TABLE archive ADD price int"]
    if not is_concurrent:
        cluster.run_statements(*migration)
    connection, has_committed = run_interleaved(
        cluster,
        [COUNT_ARCHIVE],
        migration * is_concurrent,
        ["INSERT INTO items VALUES (5, 5, 99)", statement],
    )
    assert (
        fetch_rows(connection, f"SELECT price FROM {table} WHERE stock = 5")
        == [(99,)] * has_committed
    )


def test_insert_of_the_default_beside_the_drop_of_an_added_column_is_listed(start_cluster):
    migration, writer = connect_two_clients(
        start_cluster, "CREATE TABLE items (id int PRIMARY KEY)"
    )
    writer.execute("BEGIN; INSERT INTO items VALUES (1)")
    run_until_visible(migration, "ALTER TABLE items ADD pack_size int NOT NULL DEFAULT 1")
    migration.execute("BEGIN; ALTER TABLE items DROP pack_size")
    run_until_visible(writer, "COMMIT; INSERT INTO items VALUES (2, 1)")
    run_until_visible(migration, "COMMIT; INSERT INTO items VALUES (3)")
    assert fetch_rows(writer, "SELECT kind, primary_key, lost_values FROM system.conflicts") == [
        ("dropped_column", '{"id": 2}', '{"pack_size": 1}')
    ]
