"""The memory of lists over a product, conditions above lateral joins, and repeated units and actions.

Each expected result is that of PostgreSQL 15.
"""

import pytest
from conftest import fetch_rows, fetch_value


@pytest.fixture
def connection(start_cluster):
    connection = start_cluster(1, memory_mib=256, thread_count=4).connect()
    connection.execute("CREATE TABLE events (id int PRIMARY KEY, kind text, value text)")
    connection.execute(
        "INSERT INTO events VALUES (1, 'number', '3'), (2, 'list', 'z,a'), (3, 'number', '2')"
    )
    return connection


@pytest.mark.parametrize(
    "source", ["generate_series(1, 20) steps (n)", "steps"], ids=["series", "control"]
)
def test_grouped_list_over_a_product_fits_in_memory(connection, source):
    connection.execute("CREATE TABLE sales (id int PRIMARY KEY)")
    connection.execute("INSERT INTO sales SELECT generate_series(1, 300000)")
    connection.execute("CREATE TABLE steps AS SELECT generate_series(1, 20) AS n")
    query = f"SELECT length(string_agg((n % 10)::text, '')) FROM sales, {source} GROUP BY id % 2"
    assert fetch_rows(connection, query) == [(3_000_000,)] * 2


@pytest.mark.parametrize("filter_count", [8, 0], ids=["filtered", "control"])
def test_conditions_do_not_expand_a_chain_of_lateral_joins(connection, filter_count):
    names = ["first", "first", *(f"step{index}" for index in range(8))]
    joins = " ".join(
        f"LEFT JOIN LATERAL (SELECT max(id) AS id FROM events WHERE id <= {source}.id) {name} ON true"
        for source, name in zip(names, names[2:], strict=False)
    )
    conditions = "".join(f" AND step{index}.id > 0" for index in range(filter_count))
    query = f"SELECT count(*) FROM events first {joins} WHERE first.id > 1 {conditions}"
    assert fetch_value(connection, query) == 2


@pytest.mark.parametrize("text", ["P1D1D", "P2D"], ids=["repeated", "control"])
def test_iso_interval_adds_the_amounts_of_a_unit(connection, text):
    assert fetch_value(connection, f"SELECT '{text}'::interval::text") == "2 days"


@pytest.mark.parametrize(
    "actions",
    [
        "ADD value text DEFAULT 'new', DROP value, ALTER kind DROP DEFAULT",
        "ADD value text DEFAULT 'new', ALTER value DROP DEFAULT, DROP value",
    ],
    ids=["control", "same_column"],
)
def test_alter_table_drops_a_default_before_it_adds_a_column(connection, actions):
    connection.execute(f"ALTER TABLE events {actions}")
    assert fetch_value(connection, "INSERT INTO events (id) VALUES (4) RETURNING value") == "new"
