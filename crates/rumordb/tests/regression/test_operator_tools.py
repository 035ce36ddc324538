"""Loads and retention policies that lose or overwrite rows."""

import pytest
from conftest import fetch_rows, fetch_value, run_rumordb, wait_until
from test_load_settings import load_file
from test_membership import connect_with_token

CREATE_EVENTS = "CREATE TABLE IF NOT EXISTS events (id int PRIMARY KEY, day date NOT NULL)"
RETENTION_CLAUSE = " WITH (retention_column = day, retention_period = '{}')"


@pytest.mark.parametrize(
    ("concurrency", "other_period"),
    [
        pytest.param("transaction", None, id="transaction"),
        pytest.param("partition", None, id="partition"),
        pytest.param("transaction", "1000 years", id="control_longer_policy"),
    ],
)
def test_policy_of_a_concurrent_create_table_keeps_the_rows_of_a_table_without_policy(
    start_cluster, concurrency, other_period
):
    """The expiry of `sentinel` shows that an expiry round has followed both commits."""
    cluster = start_cluster(3 if concurrency == "partition" else 1, memory_mib=256)
    first, second = (connect_with_token(cluster, index) for index in (0, -1))
    if concurrency == "partition":
        cluster.partition_nodes(0)
    first.execute("BEGIN")
    first.execute(CREATE_EVENTS + RETENTION_CLAUSE.format("1 year"))
    second.execute(CREATE_EVENTS + (RETENTION_CLAUSE.format(other_period) if other_period else ""))
    second.execute("INSERT INTO events VALUES (1, '2000-01-01')")
    first.execute("COMMIT")
    cluster.heal_partition()
    token = fetch_value(first, "SHOW rumordb.session_token")
    second.execute(f"SET rumordb.session_token = '{token}'")
    second.execute("CALL rumordb.wait_until_visible()")
    second.execute("CREATE TABLE sentinel (day date NOT NULL)" + RETENTION_CLAUSE.format("1 year"))
    second.execute("INSERT INTO sentinel VALUES ('2000-01-01')")
    wait_until(lambda: not fetch_rows(second, "TABLE sentinel"), 60, "sentinel has expired")
    table_names = fetch_rows(
        second, "SELECT tablename FROM pg_tables WHERE tablename LIKE 'events%'"
    )
    rows = [row for (name,) in table_names for row in fetch_rows(second, f"SELECT id FROM {name}")]
    assert rows == [(1,)]


@pytest.mark.parametrize("has_staging_table", [False, True], ids=["missing_table", "control"])
def test_load_does_not_write_a_table_outside_its_search_path(
    start_cluster, tmp_path, has_staging_table
):
    cluster, path = start_cluster(node_count=1), tmp_path / "prices.csv"
    cluster.run_statements(
        "CREATE SCHEMA staging",
        "CREATE TABLE public.prices (id int PRIMARY KEY, price int)",
        "INSERT INTO public.prices VALUES (1, 5)",
    )
    if has_staging_table:
        cluster.run_statements("CREATE TABLE staging.prices (id int PRIMARY KEY, price int)")
    path.write_text("id,price\n1,9\n")
    result = load_file(cluster, "prices", path, options="-c search_path=staging")
    assert fetch_rows(cluster.connect(), "SELECT * FROM public.prices") == [(1, 5)]
    assert (result.returncode == 0) == has_staging_table, result.stderr


@pytest.mark.parametrize(
    "further_columns",
    [
        pytest.param(", created_at timestamptz DEFAULT now()", id="default"),
        pytest.param("", id="control"),
    ],
)
def test_load_lists_or_refuses_a_key_that_two_chunks_hold(start_cluster, tmp_path, further_columns):
    """A chunk of a file with only some columns has about 2 MiB. This file has 6 MiB."""
    cluster, path = start_cluster(node_count=1), tmp_path / "customers.csv"
    cluster.run_statements(
        f"CREATE TABLE customers (id int PRIMARY KEY, name text{further_columns})"
    )
    other_lines = "".join(f"{id},{'x' * 1000}\n" for id in range(2, 6000))
    path.write_text(f"id,name\n1,first\n{other_lines}1,last\n")
    options = ["--dsn", cluster.nodes[0]["dsn"], "--connections", 1]
    result = run_rumordb("load", *options, "--table", "customers", path, check=False)
    conflict_count = fetch_value(cluster.connect(), "SELECT count(*) FROM system.conflicts")
    assert "21000" in result.stderr or conflict_count == 1, result.stdout + result.stderr


@pytest.mark.parametrize("field_name", ["Price", pytest.param("price", id="control")])
def test_load_does_not_store_an_ignored_column(start_cluster, tmp_path, field_name):
    cluster, path = start_cluster(node_count=1), tmp_path / "items.csv"
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, label text, price int)",
        "INSERT INTO items VALUES (1, 'tea', 5)",
    )
    path.write_text(f"Id,Label,{field_name}\n1,chai,9\n")
    options = ["--dsn", cluster.nodes[0]["dsn"], "--ignore-column", "price"]
    result = run_rumordb("load", *options, "--table", "items", path, check=False)
    expected_label = "chai" if result.returncode == 0 else "tea"
    assert fetch_rows(cluster.connect(), "SELECT label, price FROM items") == [(expected_label, 5)]


@pytest.mark.parametrize("has_expired", [True, False], ids=["after_expiry", "control"])
def test_row_stays_for_the_period_of_the_current_retention_column(start_cluster, has_expired):
    connection = start_cluster(node_count=1).connect()
    connection.execute(
        "CREATE TABLE customers (id int PRIMARY KEY, day date NOT NULL,"
        " seen_at timestamptz NOT NULL DEFAULT now())" + RETENTION_CLAUSE.format("1 year")
    )
    connection.execute("INSERT INTO customers VALUES (1, current_date)")
    if has_expired:
        connection.execute("INSERT INTO customers VALUES (2, '2000-01-01')")
        query = "SELECT 1 FROM customers WHERE id = 2"
        wait_until(lambda: not fetch_rows(connection, query), 60, "row 2 has expired")
    connection.execute("ALTER TABLE customers SET (retention_column = seen_at)")
    connection.execute("UPDATE customers SET day = '2001-01-01' WHERE id = 1")
    connection.execute("INSERT INTO customers VALUES (3, '2001-01-01')")
    assert fetch_rows(connection, "SELECT id FROM customers ORDER BY id") == [(1,), (3,)]
