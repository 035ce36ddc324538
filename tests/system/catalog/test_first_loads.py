"""Concurrent transactions that create and fill the same table."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from psycopg.errors import SerializationFailure
from support.cluster import fetch_rows, fetch_value
from support.conflicts import fetch_lost_values, start_with_writer
from support.connections import connect_two_clients, run_until_visible
from support.datasets import STOCK_WITH_NOTE_SETUP
from support.network_faults import connect_across_partition, heal_partition

COLUMNS = "(id uuid PRIMARY KEY DEFAULT gen_random_uuid(), total int)"


def format_load(name, columns=COLUMNS, option=""):
    return f"CREATE TABLE {option} {name} {columns}; INSERT INTO {name} (total) VALUES (30)"


@pytest.mark.parametrize(
    "key_column",
    ["timestamptz DEFAULT now()", "uuid DEFAULT gen_random_uuid()"],
    ids=["time_default", "control"],
)
def test_first_loads_with_a_generated_key_do_not_add_up_silently(start_cluster, key_column):
    first, second = connect_two_clients(start_cluster, STOCK_WITH_NOTE_SETUP)
    for connection in (first, second):
        connection.execute(
            f"BEGIN; CREATE TABLE prices (version {key_column}, id int, PRIMARY KEY (id, version));"
            "INSERT INTO prices (id) VALUES (1)"
        )
    run_until_visible(first, "COMMIT")
    with suppress(psycopg.errors.SerializationFailure):
        run_until_visible(second, "COMMIT")
    assert fetch_value(second, "SELECT count(*) FROM prices") == 1 or fetch_lost_values(second)


def test_overlapping_first_loads_of_a_table_without_a_key_count_once(start_cluster):
    cluster, writer = start_with_writer(start_cluster)
    job = "DROP TABLE IF EXISTS report; CREATE TABLE report (total int); INSERT INTO report VALUES (30)"
    writer.execute(f"BEGIN; {job}")
    cluster.run_statements(job)
    with suppress(psycopg.errors.SerializationFailure):
        writer.execute("COMMIT")
    assert fetch_value(writer, "SELECT sum(total) FROM report") == 30


def test_simultaneous_first_loads_count_once(start_cluster):
    cluster, first = start_with_writer(start_cluster)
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


@pytest.mark.xfail_cases("no_drop", reason="a known issue")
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


@pytest.mark.parametrize(
    "columns",
    [
        pytest.param(COLUMNS, id="uuid"),
        pytest.param(
            "(total int, id text DEFAULT GEN_RANDOM_UUID ()::text, PRIMARY KEY (total, id))",
            id="composite",
        ),
        pytest.param("(id bigint PRIMARY KEY DEFAULT random() * 1e15, total int)", id="random"),
    ],
)
def test_later_of_two_overlapping_first_loads_fails(start_cluster, columns):
    first, second = connect_two_clients(start_cluster, "SELECT 1")
    first.execute(f"BEGIN; {format_load('report', columns)}")
    run_until_visible(second, format_load("report", columns))
    with pytest.raises(SerializationFailure):
        first.execute("COMMIT")
    assert fetch_value(first, "SELECT sum(total) FROM report") == 30


def test_first_loads_across_a_partition_are_a_conflict(start_cluster):
    cluster, first, second = connect_across_partition(start_cluster, "SELECT 1")
    for connection in (first, second):
        connection.execute(format_load("report"))
        connection.execute(format_load("events", option="IF NOT EXISTS"))
        connection.execute(
            format_load("keyed", "(total int PRIMARY KEY, code float DEFAULT random() * 0)")
        )
        connection.execute(f"CREATE TABLE migrated {COLUMNS}")
        connection.execute("INSERT INTO migrated (total) VALUES (30)")
    heal_partition(cluster, first, second)
    query = "SELECT table_name, kind FROM system.conflicts"
    assert fetch_rows(first, query) == [("report", "duplicate_table")]
    for name in ("report", "events", "migrated"):
        assert fetch_value(first, f"SELECT sum(total) FROM {name}") == 60, name


def test_reload_script_across_a_partition_counts_once(start_cluster):
    cluster, first, second = connect_across_partition(start_cluster, format_load("report"))
    for connection in (first, second):
        connection.execute("DROP TABLE IF EXISTS report")
        connection.execute(f"CREATE TABLE report {COLUMNS}")
        connection.execute("INSERT INTO report (total) VALUES (30)")
    heal_partition(cluster, first, second)
    assert fetch_value(first, "SELECT sum(total) FROM report") == 30
    conflicts = [(kind, values["total"]) for kind, values in fetch_lost_values(first)]
    assert conflicts == [("dropped_table", 30)]
