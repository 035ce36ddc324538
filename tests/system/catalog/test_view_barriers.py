"""A query of a view reveals nothing about the rows that the view hides."""

from itertools import product

import pytest
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value
from support.connections import capture_error
from support.datasets import HIDDEN_SALARY

VIEW_DEFINITIONS = [
    "SELECT id, note, salary FROM employees JOIN departments USING (department) WHERE is_public",
    "SELECT id, note, salary FROM employees WHERE department IN (SELECT department FROM departments WHERE is_public)",
    "SELECT id, note, salary FROM employees GROUP BY id, note, salary HAVING max(department) = 1",
    "SELECT id, note, salary FROM employees WHERE lower(department::text) = '1'",
    (
        "SELECT id, note, salary FROM (VALUES (1, 1, '1', 10::numeric(12, 2)), (2, 2, 'hidden', 987654321::numeric(12, 2)))"
        " e (id, department, note, salary) JOIN (VALUES (1)) d (department) USING (department)"
    ),
]
QUERIES = [
    "SELECT count(*) FROM (SELECT note, rank() OVER (ORDER BY id) FROM {view}) e WHERE note::int > 0",
    "SELECT count(*) FROM (SELECT note, row_number() OVER () FROM (SELECT * FROM {view} OFFSET 0) f) e WHERE note::int > 0",
    "SELECT count(*) FROM (SELECT * FROM {view} OFFSET 0) e WHERE salary * 10000000000000000000000000000 > 0",
    "SELECT count(*) FROM (SELECT * FROM {view} LIMIT 5) e WHERE note::int > 0",
    "SELECT count(*) FROM (SELECT * FROM {view} ORDER BY id LIMIT 5) e WHERE note::int > 0",
    "SELECT count(*) FROM {view} WHERE CASE WHEN salary > 1000 THEN 1 / (id - id) ELSE 1 END = 1",
    "SELECT count(*) FROM departments d JOIN {view} ON note::int = d.department",
    "SELECT count(*) FROM departments d WHERE EXISTS (SELECT 1 FROM {view} WHERE note::int = d.department)",
    "SELECT count(*) FROM departments d WHERE department IN (SELECT note::int FROM {view})",
    "SELECT sum((SELECT count(*) FROM {view} WHERE note::int >= d.department)) FROM departments d",
    "SELECT count(*) FROM departments d, LATERAL (SELECT 1 FROM {view} WHERE id = d.department AND note::int > 0) e",
    "SELECT sum(note::int) FROM {view}",
]


def start_cluster_with_views(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        f"CREATE USER reader PASSWORD '{ROLE_PASSWORD}'",
        "CREATE TABLE departments (department int PRIMARY KEY, is_public boolean)",
        "CREATE TABLE employees (id int PRIMARY KEY, department int, note text, salary numeric(12, 2))",
        "INSERT INTO departments VALUES (1, true), (2, false)",
        "INSERT INTO employees SELECT g, 2, 'hidden', 987654321.12 FROM generate_series(2, 20000) g UNION ALL SELECT 1, 1, '1', 10",
        "GRANT SELECT ON departments TO reader",
        *(
            f"CREATE VIEW v{index} AS {query}; GRANT SELECT ON v{index} TO reader"
            for index, query in enumerate(VIEW_DEFINITIONS)
        ),
    )
    return cluster


@pytest.mark.parametrize(
    "select_list",
    [pytest.param("note", id="control"), pytest.param("note, row_number() OVER ()", id="window")],
)
def test_view_barrier_holds_below_unused_window_function(staff_cluster, select_list):
    """No error shows a row that a view hides."""
    query = f"SELECT count(*) FROM (SELECT {select_list} FROM public_employees) AS e WHERE note::int > 0"
    assert fetch_value(staff_cluster.connect(role="reader"), query) == 1


@pytest.mark.parametrize(
    "has_table_grants", [pytest.param(False, id="control"), pytest.param(True, id="grants")]
)
def test_view_barrier_holds_for_reader_without_schema_usage(staff_cluster, has_table_grants):
    """A view is also a barrier for a role that has SELECT on its tables, but no USAGE on their schema."""
    if has_table_grants:
        staff_cluster.run_statements("GRANT SELECT ON ALL TABLES IN SCHEMA staff TO reader")
    reader = staff_cluster.connect(role="reader")
    assert capture_error(reader, "SELECT * FROM staff.employees").sqlstate == "42501"
    assert fetch_value(reader, "SELECT count(*) FROM public_employees WHERE note::int > 0") == 1


@pytest.mark.parametrize("exponent", [pytest.param(20, id="control"), 28])
def test_numeric_overflow_in_hidden_row_does_not_fail_query_of_view(staff_cluster, exponent):
    """A condition that can fail runs after the view's own. Otherwise a search over the factor finds a hidden value."""
    query = f"SELECT count(*) FROM public_employees WHERE salary * {10**exponent} > 0"
    assert fetch_value(staff_cluster.connect(role="reader"), query) == 1


def test_explain_of_view_does_not_show_hidden_value(staff_cluster):
    """EXPLAIN shows row counts, but no value of a table that the role cannot read."""
    staff_cluster.run_statements(
        "CREATE VIEW junior_ids AS SELECT id FROM staff.employees WHERE salary < (SELECT max(salary) FROM staff.employees)",
        "GRANT SELECT ON junior_ids TO reader",
    )
    lines = fetch_rows(staff_cluster.connect(role="reader"), "EXPLAIN SELECT * FROM junior_ids")
    assert [line for (line,) in lines if HIDDEN_SALARY.split(".")[0] in line] == []


def test_hidden_rows_raise_no_error_in_any_form_of_query(start_cluster):
    reader = start_cluster_with_views(start_cluster).connect(role="reader")
    for strategy, index, query in product(
        ["auto", "shuffle", "semi_join"], range(len(VIEW_DEFINITIONS)), QUERIES
    ):
        reader.execute(f"SET rumordb.join_strategy = {strategy}")
        assert fetch_value(reader, query.format(view=f"v{index}")) == 1, (strategy, index, query)


def test_condition_on_computed_column_is_not_evaluated_for_hidden_rows(start_cluster):
    cluster = start_cluster_with_views(start_cluster)
    cluster.run_statements(
        "CREATE VIEW grades AS SELECT id, note::int AS grade FROM employees JOIN departments USING (department) WHERE is_public",
        "GRANT SELECT ON grades TO reader",
    )
    assert fetch_rows(
        cluster.connect(role="reader"), "SELECT * FROM grades WHERE grade > 0 AND id < 5"
    ) == [(1, 1)]


def test_fence_holds_below_unused_window_function_for_superuser(start_cluster):
    connection = start_cluster_with_views(start_cluster).connect()
    for table in ["v0", f"({VIEW_DEFINITIONS[0]} OFFSET 0) v"]:
        assert fetch_value(connection, QUERIES[0].format(view=table)) == 1
