"""A division by a positive literal can fail, so it must not run on the rows that a view hides."""

import pytest
from support.connections import create_ordinary_role, try_statement

HIDDEN_SALARY = "987654.12"


@pytest.mark.parametrize(
    "condition",
    [
        pytest.param("salary / 1e-305::float8 > 0", id="numeric"),
        pytest.param("bonus / 1e-305::float8 > 0", id="float"),
        pytest.param("tenure / 0.0000001::float8 > interval '0'", id="interval"),
        pytest.param("salary * 1e305::float8 > 0", id="control_product"),
    ],
)
def test_division_in_hidden_row_does_not_fail_query_of_view(start_cluster, condition):
    cluster = start_cluster(1)
    analyst = create_ordinary_role(cluster)
    cluster.run_statements(
        "CREATE TABLE departments (department int PRIMARY KEY, is_public boolean)",
        """CREATE TABLE employees (id int PRIMARY KEY, department int, salary numeric(12, 2),
           bonus float8, tenure interval)""",
        "INSERT INTO departments VALUES (1, true), (2, false)",
        f"""INSERT INTO employees VALUES (1, 1, 10, 10, '1 second'),
            (2, 2, {HIDDEN_SALARY}, {HIDDEN_SALARY}, '30 years')""",
        """CREATE VIEW public_employees AS
           SELECT id, salary, bonus, tenure FROM employees JOIN departments USING (department) WHERE is_public""",
        "GRANT SELECT ON public_employees TO analyst",
    )
    assert try_statement(analyst, "SELECT * FROM employees").sqlstate == "42501"
    assert try_statement(analyst, f"SELECT id FROM public_employees WHERE {condition}") == [(1,)]
