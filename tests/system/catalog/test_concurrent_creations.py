"""Concurrent creations of tables, columns and indexes with one name."""

import time

import pandas
import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.conflicts import (
    count_conflicts,
    fetch_lost_values,
    run_interleaved,
    run_overlapping_transactions,
    start_with_writer,
)
from support.connections import (
    WAIT_UNTIL_VISIBLE,
    connect_as_own_client,
    connect_two_clients,
    create_engine,
    format_token_statement,
    pass_token,
    run_until_visible,
)
from support.datasets import CREATE_ITEMS, CREATE_REPORT, start_with_items_and_archive
from support.network_faults import connect_across_partition, heal_partition, isolate_first_node
from support.node_states import wait_for_node_state, wait_for_up_counts

# A table that is created again gets the id of the dropped one.


def create_table_again_behind_a_partition(start_cluster, first_columns):
    """Create and drop `staging` at n0. With the same token, create and fill it at n2, which is cut off. Return its rows after the heal."""
    cluster = start_cluster()
    first_connection, second_connection = connect_as_own_client(cluster, 0)[0], cluster.connect(2)
    cluster.partition_nodes(2)
    wait_for_node_state(first_connection, "n2", "down")
    first_connection.execute(f"CREATE TABLE staging ({first_columns})")
    first_connection.execute("DROP TABLE staging")
    second_connection.execute(
        f"SET rumordb.session_token = '{fetch_value(first_connection, 'SHOW rumordb.session_token')}'"
    )
    try:
        second_connection.execute("CREATE TABLE staging (id int PRIMARY KEY)")
        second_connection.execute("INSERT INTO staging VALUES (1)")
    except psycopg.DatabaseError:
        return None
    cluster.heal_partition()
    wait_for_node_state(first_connection, "n2", "up")
    wait_for_node_state(second_connection, "n0", "up")
    second_connection.execute("CALL rumordb.wait_until_visible()")
    return fetch_rows(second_connection, "SELECT id FROM staging")


@pytest.fixture
def cluster(start_cluster):
    return start_with_items_and_archive(start_cluster)


def append_row(engine, row_id):
    pandas.DataFrame({"id": [row_id]}).to_sql("events", engine, if_exists="append", index=False)


def test_equal_concurrent_create_table_as_counts_once(start_cluster):
    """Equal concurrent statements count once."""
    connection = run_overlapping_transactions(start_cluster, [], CREATE_REPORT, CREATE_REPORT)
    assert fetch_rows(connection, "SELECT revenue FROM report") == [(30,)]


def test_different_concurrent_create_table_as_do_not_share_a_table(start_cluster):
    """If two tables get one name, the later one has it, and the other is a duplicate_table conflict."""
    connection = run_overlapping_transactions(
        start_cluster, [], f"{CREATE_REPORT} WHERE id = 1", f"{CREATE_REPORT} WHERE id = 2"
    )
    assert fetch_rows(connection, "SELECT revenue FROM report") in ([(10,)], [(20,)])


def test_control_concurrent_create_table_as_with_different_columns(start_cluster):
    """A control, with a second column in one of the tables."""
    other_statement = (
        "CREATE TABLE report AS SELECT sum(amount) AS revenue, count(*) AS sale_count FROM sales"
    )
    connection = run_overlapping_transactions(start_cluster, [], CREATE_REPORT, other_statement)
    assert (fetch_rows(connection, "SELECT revenue FROM report"), count_conflicts(connection)) == (
        [(30,)],
        1,
    )


def test_table_created_after_its_drop_survives_the_heal(start_cluster):
    """With a session token, a query reflects the client's DDL and writes under every fault."""
    assert create_table_again_behind_a_partition(start_cluster, "id int PRIMARY KEY") in (
        None,
        [(1,)],
    )


def test_control_table_created_after_the_drop_of_a_different_one_survives_the_heal(start_cluster):
    """A control, with other columns in the dropped table."""
    assert create_table_again_behind_a_partition(
        start_cluster, "id int PRIMARY KEY, label text"
    ) == [(1,)]


def test_drop_of_an_uncommitted_table_keeps_or_lists_the_row_of_an_equal_one(start_cluster):
    cluster, writer = start_with_writer(start_cluster)
    statement = "CREATE TABLE returns (id int PRIMARY KEY)"
    writer.execute(f"BEGIN; {statement}")
    cluster.run_statements(statement, "INSERT INTO returns VALUES (1)")
    writer.execute("DROP TABLE returns; COMMIT")
    assert fetch_value(writer, "SELECT to_regclass('returns') IS NOT NULL") or fetch_value(
        writer, "SELECT count(*) FROM system.conflicts"
    )


def test_transaction_neither_reads_nor_removes_the_rows_of_an_equal_table(start_cluster):
    cluster, writer = start_with_writer(start_cluster)
    cluster.run_statements("CREATE ROLE analyst")
    for name, removal in [
        ("dropped", "DROP TABLE {}"),
        ("truncated", "TRUNCATE {}"),
        ("narrowed", "ALTER TABLE {} DROP amount"),
    ]:
        creation = f"CREATE TABLE {name} (id int PRIMARY KEY, amount int)"
        writer.execute(f"BEGIN; {creation}; GRANT SELECT ON {name} TO analyst")
        cluster.run_statements(creation, f"INSERT INTO {name} VALUES (1, 10)")
        writer.execute(f"INSERT INTO {name} VALUES (2, 20)")
        assert fetch_rows(writer, f"SELECT id FROM {name}") == [(2,)]
        writer.execute(f"{removal.format(name)}; COMMIT")
    assert fetch_rows(writer, "TABLE dropped") == [(1, 10)]
    assert fetch_value(writer, "SELECT relacl FROM pg_class WHERE relname = 'dropped'") is None
    assert fetch_rows(writer, "SELECT id FROM narrowed ORDER BY id") == [(1,), (2,)]
    assert fetch_lost_values(writer) == [
        ("dropped_column", {"amount": 10}),
        ("dropped_table", {"id": 1, "amount": 10}),
    ]


def test_transaction_does_not_discard_an_equal_column_index_or_schema(start_cluster):
    cluster, writer = start_with_writer(start_cluster)
    creations = (
        "ALTER TABLE sales ADD price int; CREATE INDEX by_id ON sales (id); CREATE SCHEMA shop"
    )
    writer.execute(f"BEGIN; {creations}")
    cluster.run_statements(creations, "INSERT INTO sales (id, price) VALUES (1, 5)")
    writer.execute("ALTER TABLE sales DROP price; DROP INDEX by_id; DROP SCHEMA shop; COMMIT")
    assert fetch_lost_values(writer) == [("dropped_column", {"price": 5})]
    assert fetch_rows(
        writer, "SELECT to_regclass('by_id')::text, to_regnamespace('shop')::text"
    ) == [("by_id", "shop")]


def test_writes_and_indexes_follow_an_equal_column_with_a_default_of_now(start_cluster):
    cluster, writer = start_with_writer(start_cluster)
    migration = "ALTER TABLE sales ADD sold_at timestamptz DEFAULT now(); CREATE INDEX by_time ON sales (sold_at)"
    cluster.run_statements("INSERT INTO sales VALUES (1), (2)")
    writer.execute(f"BEGIN; {migration}; INSERT INTO sales (id, sold_at) VALUES (3, '2003-06-01')")
    cluster.run_statements(migration, "INSERT INTO sales (id, sold_at) VALUES (5, '2005-06-01')")
    writer.execute("UPDATE sales SET sold_at = '2002-06-01' WHERE id = 2")
    writer.execute("INSERT INTO sales (id, sold_at) VALUES (4, '2004-06-01'); COMMIT")
    query = "SELECT id, least(extract(year FROM sold_at)::int, 2020) FROM sales ORDER BY id"
    assert fetch_rows(writer, query) == [(1, 2020), (2, 2002), (3, 2003), (4, 2004), (5, 2005)]
    assert fetch_value(writer, "SELECT pg_get_indexdef('by_time'::regclass)").endswith("(sold_at)")
    assert fetch_lost_values(writer) == []


@pytest.mark.xfail(reason="a known issue")
def test_equal_columns_with_a_default_of_now_count_once_across_a_partition(start_cluster):
    cluster, first, second = connect_across_partition(start_cluster, "CREATE TABLE sales (id int)")
    for connection in (first, second):
        connection.execute("ALTER TABLE sales ADD sold_at timestamptz DEFAULT now()")
    heal_partition(cluster, first, second)
    assert [column.name for column in first.execute("TABLE sales").description] == ["id", "sold_at"]


@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO counters VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET hits = greatest(counters.hits, 1)",
        "SELECT count(*) FROM counters; INSERT INTO counters VALUES (1, 1)",
    ],
    ids=["upsert", "insert"],
)
def test_write_to_a_new_table_does_not_overwrite_a_hidden_row_of_an_equal_one(start_cluster, write):
    cluster = start_cluster(node_count=1)
    creation = "CREATE TABLE counters (id int PRIMARY KEY, hits int)"
    writer = cluster.connect()
    writer.execute(f"BEGIN; {creation}")
    cluster.run_statements(creation, "INSERT INTO counters VALUES (1, 10)")
    writer.execute(write)
    # Later DDL on the table is outside the cut of the transaction.
    cluster.run_statements("COMMENT ON TABLE counters IS 'visits'")
    with pytest.raises(psycopg.errors.SerializationFailure):
        writer.execute("COMMIT")
    assert fetch_rows(writer, "TABLE counters") == [(1, 10)]


def test_new_table_merges_with_an_equal_one_outside_the_cut(start_cluster):
    cluster = start_cluster(node_count=1)
    creation = "CREATE TABLE counters (id int PRIMARY KEY, hits int)"
    writer = cluster.connect()
    writer.execute(f"BEGIN; {creation}; SELECT count(*) FROM counters")
    cluster.run_statements(creation, "INSERT INTO counters VALUES (1, 10)")
    writer.execute("INSERT INTO counters VALUES (1, 1); COMMIT")
    assert fetch_rows(writer, "TABLE counters") == [(1, 1)]
    assert fetch_lost_values(writer) == [("duplicate_key", {"id": 1, "hits": 10})]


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


def test_table_survives_if_the_token_omits_the_drop_of_an_equal_one(start_cluster):
    cluster, first, second = connect_across_partition(start_cluster, "SELECT 1")
    first.execute("CREATE TABLE staging_0 (id int PRIMARY KEY)")
    first.execute("DROP TABLE staging_0")
    first.execute(f"CREATE VIEW large AS SELECT '{'x' * 40_000}' AS text")
    pass_token(first, second)
    second.execute("CREATE TABLE staging_0 (id int PRIMARY KEY); INSERT INTO staging_0 VALUES (1)")
    heal_partition(cluster, first, second)
    assert fetch_rows(first, "SELECT id FROM staging_0") == [(1,)]


@pytest.mark.parametrize("other_name", ["staging", "control"])
def test_new_table_lacks_the_rows_of_a_dropped_equal_table(cluster, other_name):
    """Another client creates, fills and drops a table. Its rows must not appear in the table of an open transaction."""
    connection, has_committed = run_interleaved(
        cluster,
        ["CREATE TABLE staging (id int, stock int)", "INSERT INTO staging VALUES (7, 7)"],
        [
            f"CREATE TABLE {other_name} (id int, stock int)",
            f"INSERT INTO {other_name} VALUES (8, 8)",
            f"DROP TABLE {other_name}",
        ],
        ["INSERT INTO archive SELECT * FROM staging", "DROP TABLE staging"],
    )
    assert fetch_rows(connection, "SELECT id FROM archive") == [(7,)] * has_committed


@pytest.mark.parametrize("has_remote_dependency", [True, False])
def test_cut_off_node_accepts_an_append_to_a_table_that_it_has_created(
    cluster, has_remote_dependency
):
    """pandas, without a token, appends to a table whose creator has a write on the other side in its token."""
    isolate_first_node(cluster)
    remote, creator = cluster.connect(1, "other"), cluster.connect(0, "other")
    if has_remote_dependency:
        remote.execute("INSERT INTO items VALUES (2, 2)")
        creator.execute(format_token_statement(remote))
    creator.execute("CREATE TABLE events (id bigint PRIMARY KEY)")
    time.sleep(3)
    append_row(create_engine(cluster, 0, "store"), 1)


@pytest.mark.parametrize("table_exists", [False, True])
def test_appends_on_both_sides_of_a_partition_are_all_stored(cluster, table_exists):
    """pandas appends different rows on each side, and creates the table if necessary. No statement removes rows."""
    cluster.run_statements(*["CREATE TABLE events (id bigint)"] * table_exists)
    isolate_first_node(cluster)
    store, other = create_engine(cluster, 0, "store"), create_engine(cluster, 1, "other")
    for row_id, engine in enumerate([store, other, store, store]):
        append_row(engine, row_id)
    cluster.heal_partition()
    wait_for_up_counts(cluster, [3, 3, 3])
    for index, role in enumerate(["store", "other"]):
        cluster.connect(index, role).execute(WAIT_UNTIL_VISIBLE)
    assert fetch_rows(cluster.connect(), "SELECT id FROM events ORDER BY id") == [
        (0,),
        (1,),
        (2,),
        (3,),
    ]


@pytest.mark.parametrize("columns", ["id int", "id int PRIMARY KEY"])
def test_create_table_does_not_remove_rows_that_its_transaction_has_read(cluster, columns):
    """Another client creates an equal table with IF NOT EXISTS and inserts in autocommit mode."""
    connection, has_committed = run_interleaved(
        cluster,
        [f"CREATE TABLE events ({columns})", "INSERT INTO events VALUES (1)"],
        [f"CREATE TABLE IF NOT EXISTS events ({columns})", "INSERT INTO events VALUES (2)"],
        ["SELECT * FROM events"],
    )
    assert fetch_rows(connection, "SELECT id FROM events ORDER BY id") == [(1,)] * has_committed + [
        (2,)
    ]


@pytest.mark.xfail_cases("drop", reason="a known issue")
@pytest.mark.parametrize("has_drop", [True, False], ids=["drop", "control"])
def test_setup_script_keeps_the_rows_of_a_concurrent_if_not_exists(start_cluster, has_drop):
    cluster, first, second = connect_across_partition(start_cluster, "SELECT 1")
    if has_drop:
        first.execute("DROP TABLE IF EXISTS sales")
    first.execute("CREATE TABLE sales (cents int)")
    second.execute("CREATE TABLE IF NOT EXISTS sales (cents int)")
    second.execute("INSERT INTO sales VALUES (20)")
    heal_partition(cluster, first, second)
    assert fetch_rows(first, "TABLE sales") == [(20,)], fetch_lost_values(first)


@pytest.mark.xfail_cases("now", reason="a known issue")
@pytest.mark.parametrize("default", ["now()", "'2020-01-01'"], ids=["now", "control"])
def test_setup_script_keeps_the_concurrent_rows_of_a_table_with_a_time_key(start_cluster, default):
    cluster, first, second = connect_across_partition(start_cluster, "SELECT 1")
    table = (
        f"sales (store int, sold_at timestamptz DEFAULT {default}, PRIMARY KEY (store, sold_at))"
    )
    first.execute("DROP TABLE IF EXISTS sales")
    first.execute(f"CREATE TABLE {table}")
    second.execute(f"CREATE TABLE IF NOT EXISTS {table}")
    second.execute("INSERT INTO sales VALUES (2)")
    heal_partition(cluster, first, second)
    assert fetch_rows(first, "SELECT store FROM sales") == [(2,)], fetch_lost_values(first)
