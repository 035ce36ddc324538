"""An earlier query of a long-lived connection causes no conflict for a value that it has not lost."""

import pytest
from support.cluster import fetch_rows, fetch_value
from support.conflicts import fetch_lost_values
from support.erasure import find_files, run_vacuum

SECRET = "Secret Street 12"
CREATE_CUSTOMERS = (
    "CREATE TABLE customers (id int PRIMARY KEY, address text)",
    "CREATE TABLE events (id int PRIMARY KEY)",
    "INSERT INTO customers SELECT generate_series(1, 2000), 'Main Street'",
)
INSERT_CUSTOMER = f"INSERT INTO customers VALUES (5000, '{SECRET}')"


def mark_failure(*values, name, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(*values, id=name, marks=mark)


def start_with_customers(start_cluster, *statements):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(*CREATE_CUSTOMERS, *statements)
    return cluster, cluster.connect(), cluster.connect()


def run_unrelated_requests(connection):
    connection.execute("INSERT INTO events VALUES (1)")
    connection.execute("SELECT * FROM events WHERE id = 1")


def assert_deletion_is_erased(cluster, application, operator):
    application.execute("DELETE FROM customers WHERE id = 5000")
    warnings = run_vacuum(operator)
    assert (fetch_lost_values(operator), warnings) == ([], [])
    assert find_files(cluster, SECRET.encode()) == []


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param("VACUUM FULL customers", id="vacuum_full"),
        pytest.param("VACUUM customers", id="control"),
    ],
)
def test_unchanged_row_is_erased_after_a_copy_of_its_table(start_cluster, statement):
    cluster, application, operator = start_with_customers(start_cluster, INSERT_CUSTOMER)
    application.execute("SELECT * FROM customers WHERE id = 5000")
    run_unrelated_requests(application)
    operator.execute(statement)
    assert_deletion_is_erased(cluster, application, operator)


@pytest.mark.parametrize("query", ["TABLE customers", "SELECT * FROM customers WHERE id = 5000"])
@pytest.mark.parametrize(
    "statement",
    [
        pytest.param("VACUUM", id="vacuum"),
        pytest.param("SELECT 1", id="control"),
    ],
)
def test_row_that_was_inserted_after_a_query_is_erased(start_cluster, statement, query):
    cluster, application, operator = start_with_customers(start_cluster)
    application.execute(query)
    run_unrelated_requests(application)
    operator.execute(INSERT_CUSTOMER)
    operator.execute("DELETE FROM customers WHERE id = 1")
    operator.execute(statement)
    assert_deletion_is_erased(cluster, application, operator)


@pytest.mark.parametrize(
    "statement",
    [
        mark_failure(
            "SELECT * FROM customers WHERE id = 1",
            name="earlier_query",
            reason="A connection keeps its earlier queries when it gets a newer token.",
        ),
        pytest.param("SELECT 1", id="control"),
    ],
)
def test_client_that_passes_its_token_does_not_conflict_with_itself(start_cluster, statement):
    _, first, second = start_with_customers(start_cluster)
    token = ""
    for connection, request in [
        (first, statement),
        (second, "UPDATE customers SET address = 'High Street' WHERE id = 1"),
        (second, "SELECT * FROM customers WHERE id = 1"),
        (first, "DELETE FROM customers WHERE id = 1"),
    ]:
        connection.execute(f"SET rumordb.session_token = '{token}'")
        connection.execute(request)
        token = fetch_value(connection, "SHOW rumordb.session_token")
    assert fetch_rows(first, "SELECT kind, lost_values FROM system.conflicts") == []


@pytest.mark.parametrize("query", ["TABLE customers", "SELECT * FROM customers WHERE id = 2"])
@pytest.mark.parametrize(
    ("write", "kind"),
    [
        ("UPDATE customers SET address = 'Low Street' WHERE id IN (2, 3)", "concurrent_update"),
        ("DELETE FROM customers WHERE id IN (2, 3)", "concurrent_delete"),
    ],
    ids=["update", "delete"],
)
@pytest.mark.parametrize("statement", ["VACUUM", "SELECT 1"], ids=["vacuum", "control"])
def test_lost_update_is_listed_after_an_erasure(start_cluster, statement, write, kind, query):
    _, application, operator = start_with_customers(start_cluster)
    application.execute(query)
    run_unrelated_requests(application)
    operator.execute("UPDATE customers SET address = 'High Street' WHERE id = 2")
    operator.execute("DELETE FROM customers WHERE id = 1")
    operator.execute(statement)
    application.execute(write)
    conflicts = [(found, values["address"]) for found, values in fetch_lost_values(operator)]
    assert conflicts == [(kind, "High Street")]


@pytest.mark.parametrize("write", ["UPDATE customers SET address = ''", "DELETE FROM customers"])
def test_rows_that_were_inserted_after_a_discarded_cut_are_no_conflicts(start_cluster, write):
    _, application, operator = start_with_customers(start_cluster)
    application.execute("TABLE customers")
    run_unrelated_requests(application)
    operator.execute("INSERT INTO customers SELECT generate_series(2001, 8000), 'High Street'")
    operator.execute("DELETE FROM customers WHERE id = 1")
    operator.execute("VACUUM")
    application.execute(write)
    assert fetch_lost_values(operator) == []


@pytest.mark.parametrize("expected_addresses", [["High Street"], []], ids=["changed", "unchanged"])
def test_evicted_lookup_counts_for_a_row_that_is_newer_than_other_evicted_ones(
    start_cluster, expected_addresses
):
    _, application, operator = start_with_customers(start_cluster)
    application.execute("SELECT * FROM customers WHERE id = 1")
    operator.execute(INSERT_CUSTOMER)
    for key in [5000, *range(2, 1300)]:
        application.execute("SELECT * FROM customers WHERE id = %s", [key])
    for address in expected_addresses:
        operator.execute(f"UPDATE customers SET address = '{address}' WHERE id = 5000")
    application.execute("DELETE FROM customers WHERE id = 5000")
    assert [values["address"] for _, values in fetch_lost_values(operator)] == expected_addresses


@pytest.mark.parametrize(
    "query",
    [
        mark_failure(
            "TABLE customers", name="scan", reason="The selected values of a scan are erased."
        ),
        pytest.param("SELECT * FROM customers WHERE id = 2", id="control"),
    ],
)
def test_lost_update_is_listed_if_it_precedes_a_vacuum_full(start_cluster, query):
    _, application, operator = start_with_customers(start_cluster)
    application.execute(query)
    run_unrelated_requests(application)
    operator.execute("UPDATE customers SET address = 'High Street' WHERE id = 2")
    operator.execute("VACUUM FULL customers")
    application.execute("UPDATE customers SET address = 'Low Street' WHERE id = 2")
    assert fetch_lost_values(operator) == [("concurrent_update", {"address": "High Street"})]
