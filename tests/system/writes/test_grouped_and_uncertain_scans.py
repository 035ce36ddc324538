"""Lost updates after a scan that may have returned a stored value."""

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_two_clients, run_until_visible

SETUP = """
    CREATE TABLE stock (id int PRIMARY KEY, name text, quantity int);
    CREATE TABLE orders (order_id int PRIMARY KEY, id int);
    CREATE TABLE suppliers (id int PRIMARY KEY, supplier text);
    INSERT INTO stock SELECT i, 'item' || i, 10 FROM generate_series(1, 2000) i;
    INSERT INTO orders VALUES (1, 1), (2, 2);
    INSERT INTO suppliers VALUES (1, 'north'), (2, 'south')"""
LOOKUP = "SELECT quantity FROM stock WHERE id = 1"
UPDATE = "UPDATE stock SET quantity = {} WHERE id = 1"
GROUPED = "SELECT id, quantity, count(*) FROM stock JOIN orders USING (id) GROUP BY id, quantity"
# Each query returns the stored quantity of row 1 beside an aggregate.
AGGREGATING_QUERIES = {
    "group_key": GROUPED,
    "joined_group_key": f"SELECT * FROM suppliers JOIN ({GROUPED}) AS grouped USING (id)",
    "sum_of_one_row": "SELECT sum(quantity) FROM stock WHERE id = 1",
    "sums_by_key": "SELECT id, sum(quantity) FROM stock GROUP BY id",
    "array": "SELECT array_agg(quantity ORDER BY id) FROM stock",
    "rollup": "SELECT id, quantity, count(*) FROM stock GROUP BY ROLLUP (id, quantity)",
    "control": "SELECT id, quantity FROM stock JOIN orders USING (id)",
}
# Each query returns the stored quantity of row 1.
UNCERTAIN_QUERIES = {
    "subquery": "SELECT id, quantity, (SELECT max(quantity) FROM stock) FROM stock WHERE id = 1",
    "union": "SELECT * FROM stock WHERE id = 1 UNION ALL SELECT * FROM stock WHERE id = 2",
    "left_join": "SELECT stock.* FROM stock LEFT JOIN suppliers USING (id)",
    "control": "SELECT * FROM stock",
}
# These have no join and no LIMIT, and each returns row 1.
COMPLETE_QUERIES = {
    "group_by": "SELECT id, quantity FROM stock GROUP BY id, quantity",
    "distinct_on": "SELECT DISTINCT ON (id) id, quantity FROM stock ORDER BY id",
    "materialized": "WITH items AS MATERIALIZED (SELECT * FROM stock) SELECT * FROM items",
    "union": "SELECT * FROM stock WHERE id = 1 UNION ALL SELECT * FROM stock WHERE id > 1",
    "sorted_union": "SELECT id, quantity FROM stock WHERE id < 5 UNION SELECT id, quantity FROM stock WHERE id = 9 ORDER BY 1",
    "control": "SELECT * FROM stock",
}


@pytest.mark.parametrize("query", AGGREGATING_QUERIES.values(), ids=AGGREGATING_QUERIES)
def test_lost_update_of_a_value_that_was_returned_as_a_group_key_is_listed(start_cluster, query):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute(query)
    run_until_visible(other, UPDATE.format(50))
    editor.execute("SELECT * FROM stock WHERE name = 'item2'")
    run_until_visible(editor, UPDATE.format(9))
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 50})]


@pytest.mark.parametrize("query", UNCERTAIN_QUERIES.values(), ids=UNCERTAIN_QUERIES)
def test_lost_update_that_restores_the_value_of_an_earlier_lookup_is_listed(start_cluster, query):
    """The editor reads 10 and then 11, and overwrites a later 10 that it has not read."""
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute(LOOKUP)
    run_until_visible(other, UPDATE.format(11))
    editor.execute(query)
    run_until_visible(other, UPDATE.format(10))
    run_until_visible(
        editor, f"BEGIN; UPDATE stock SET quantity = 3 WHERE id = 7; {UPDATE.format(12)}; COMMIT"
    )
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 10})]


@pytest.mark.parametrize("query", COMPLETE_QUERIES.values(), ids=COMPLETE_QUERIES)
def test_overwrite_of_a_value_that_a_repeated_query_has_returned_is_no_conflict(
    start_cluster, query
):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute(query)
    run_until_visible(other, UPDATE.format(50))
    assert 50 in [row[-1] for row in editor.execute(query) if row[0] == 1]
    run_until_visible(editor, UPDATE.format(49))
    assert fetch_lost_values(editor) == []


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM stock",
        "SELECT name, count(*) FROM stock GROUP BY name",
        "SELECT sum(quantity) FROM stock WHERE id > 1",
    ],
    ids=["count", "other_column", "other_rows"],
)
def test_aggregate_without_a_value_is_no_lasting_source_of_it(start_cluster, query):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute(query)
    editor.execute("INSERT INTO orders VALUES (3, 3)")
    editor.execute("TABLE orders")
    run_until_visible(other, UPDATE.format(50))
    run_until_visible(editor, UPDATE.format(9))
    assert fetch_lost_values(editor) == []


def test_lost_update_is_listed_if_the_first_uncertain_scan_precedes_its_row(start_cluster):
    editor, other = connect_two_clients(start_cluster, f"{SETUP}; DELETE FROM stock WHERE id = 1")
    for statement in ["INSERT INTO stock VALUES (1, 'item1', 10)", UPDATE.format(50)]:
        editor.execute(UNCERTAIN_QUERIES["left_join"])
        run_until_visible(other, statement)
    editor.execute("DELETE FROM stock WHERE id = 1")
    assert [values["quantity"] for _, values in fetch_lost_values(editor)] == [50]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM stock WHERE id = 2 UNION ALL SELECT * FROM stock WHERE id > 2",
        "SELECT id FROM stock WHERE id = 1 UNION SELECT quantity FROM stock WHERE id > 1",
        "SELECT * FROM stock WHERE id = 1 UNION SELECT * FROM stock WHERE id > 1 ORDER BY id DESC LIMIT 5",
        "SELECT * FROM stock WHERE id = 1 INTERSECT SELECT * FROM stock WHERE id > 1",
        "SELECT * FROM stock WHERE id > 0 EXCEPT SELECT * FROM stock WHERE id = 1",
        "SELECT id FROM (SELECT * FROM stock WHERE id = 1 UNION ALL SELECT * FROM stock WHERE id > 1) s",
    ],
    ids=["other_rows", "other_column", "limit", "intersect", "except", "projection"],
)
def test_set_operation_without_a_value_hides_no_lost_update(start_cluster, query):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute(LOOKUP)
    run_until_visible(other, UPDATE.format(50))
    editor.execute(query)
    run_until_visible(editor, UPDATE.format(9))
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 50})]
