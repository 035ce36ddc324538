"""Concurrent loads of a table whose primary key has a random default."""

import pytest
from conftest import fetch_rows, fetch_value
from psycopg.errors import SerializationFailure
from test_definitions import (
    connect_across_partition,
    connect_two_clients,
    fetch_lost_values,
    heal_partition,
    run_until_visible,
)

COLUMNS = "(id uuid PRIMARY KEY DEFAULT gen_random_uuid(), total int)"


def format_load(name, columns=COLUMNS, option=""):
    return f"CREATE TABLE {option} {name} {columns}; INSERT INTO {name} (total) VALUES (30)"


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
