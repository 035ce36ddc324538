"""DDL of another client beside an open transaction."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from conftest import fetch_rows, fetch_value
from test_definitions import connect_across_partition, fetch_lost_values, heal_partition


def connect_two_clients(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.create_roles("writer")
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, unused int)",
        "CREATE TABLE staging (id int PRIMARY KEY, unused int)",
    )
    return cluster, cluster.connect(role="writer")


@pytest.mark.parametrize("table_name", ["sales", pytest.param("staging", id="control")])
def test_inserts_succeed_beside_the_drop_of_an_unused_column(start_cluster, table_name):
    cluster, writer = connect_two_clients(start_cluster)
    writer.execute("BEGIN; INSERT INTO sales (id) VALUES (1)")
    cluster.run_statements(f"ALTER TABLE {table_name} DROP COLUMN unused")
    writer.execute("INSERT INTO sales (id) VALUES (2); COMMIT")
    assert fetch_value(writer, "SELECT count(*) FROM sales") == 2


@pytest.mark.parametrize(
    ("column_type", "row_count"),
    [("int", 50_000), ("timestamptz DEFAULT now()", 1), pytest.param("int", 1, id="control")],
)
def test_transaction_counts_its_rows_beside_a_new_column(start_cluster, column_type, row_count):
    cluster, writer = connect_two_clients(start_cluster)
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
    cluster, writer = connect_two_clients(start_cluster)
    writer.execute(f"BEGIN; INSERT INTO sales VALUES (1); {statement}")
    cluster.run_statements(
        "ALTER TABLE sales RENAME TO old_sales; ALTER TABLE staging RENAME TO sales"
    )
    with suppress(psycopg.errors.SerializationFailure):
        writer.execute("INSERT INTO sales VALUES (2)")
    writer.execute("COMMIT")
    assert fetch_value(writer, "SELECT count(*) FROM sales") in (0, 2)


def test_drop_of_an_uncommitted_table_keeps_or_lists_the_row_of_an_equal_one(start_cluster):
    cluster, writer = connect_two_clients(start_cluster)
    statement = "CREATE TABLE returns (id int PRIMARY KEY)"
    writer.execute(f"BEGIN; {statement}")
    cluster.run_statements(statement, "INSERT INTO returns VALUES (1)")
    writer.execute("DROP TABLE returns; COMMIT")
    assert fetch_value(writer, "SELECT to_regclass('returns') IS NOT NULL") or fetch_value(
        writer, "SELECT count(*) FROM system.conflicts"
    )


def test_overlapping_first_loads_of_a_table_without_a_key_count_once(start_cluster):
    cluster, writer = connect_two_clients(start_cluster)
    job = "DROP TABLE IF EXISTS report; CREATE TABLE report (total int); INSERT INTO report VALUES (30)"
    writer.execute(f"BEGIN; {job}")
    cluster.run_statements(job)
    with suppress(psycopg.errors.SerializationFailure):
        writer.execute("COMMIT")
    assert fetch_value(writer, "SELECT sum(total) FROM report") == 30


def test_transaction_neither_reads_nor_removes_the_rows_of_an_equal_table(start_cluster):
    cluster, writer = connect_two_clients(start_cluster)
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
    cluster, writer = connect_two_clients(start_cluster)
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


def test_simultaneous_first_loads_count_once(start_cluster):
    cluster, first = connect_two_clients(start_cluster)
    connections = [first, cluster.connect()]

    def try_commit(connection):
        with suppress(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")

    for index in range(10):
        for connection in connections:
            connection.execute(
                f"BEGIN; CREATE TABLE report_{index} (total int); INSERT INTO report_{index} VALUES (30)"
            )
        with ThreadPoolExecutor() as executor:
            list(executor.map(try_commit, connections))
        cluster.run_statements()
        first.execute("CALL rumordb.wait_until_visible()")
        assert fetch_value(first, f"SELECT sum(total) FROM report_{index}") == 30


@pytest.mark.parametrize(
    "removal",
    [
        pytest.param("DROP TABLE IF EXISTS report", id="drop"),
        pytest.param("SELECT 1", id="no_drop"),
    ],
)
def test_first_loads_on_both_sides_of_a_partition_count_once(start_cluster, removal):
    cluster, first, second = connect_across_partition(start_cluster, "SELECT 1")
    for connection in (first, second):
        connection.execute(
            f"{removal}; CREATE TABLE report (total int); INSERT INTO report VALUES (30)"
        )
    heal_partition(cluster, first, second)
    assert fetch_value(first, "SELECT sum(total) FROM report") == 30
    assert fetch_lost_values(first)[0][0] == "dropped_table"


def test_first_loads_whose_rows_add_up_are_a_conflict(start_cluster):
    cluster, first, second = connect_across_partition(start_cluster, "SELECT 1")
    for connection in (first, second):
        connection.execute(
            "CREATE TABLE report (total int); INSERT INTO report VALUES (30); "
            "CREATE TABLE IF NOT EXISTS events (id int); INSERT INTO events VALUES (1); "
            "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1); "
            "CREATE TABLE unfilled (id int)"
        )
        assert fetch_lost_values(connection) == []
    heal_partition(cluster, first, second)
    query = "SELECT table_name, kind FROM system.conflicts"
    assert fetch_rows(first, query) == [("report", "duplicate_table")]
    [(_, values)] = fetch_lost_values(first)
    query = "SELECT now() - %s::timestamptz BETWEEN '-1 minute' AND '10 minutes'"
    assert fetch_value(first, query, [values["committed_at"]])
    first.execute("TRUNCATE report")
    assert fetch_lost_values(first) == []


def test_transaction_updates_and_reads_beside_the_drop_of_an_unused_column(start_cluster):
    cluster, writer = connect_two_clients(start_cluster)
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
    cluster, writer = connect_two_clients(start_cluster)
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


def test_writes_and_indexes_follow_an_equal_column_with_a_default_of_now(start_cluster):
    cluster, writer = connect_two_clients(start_cluster)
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
