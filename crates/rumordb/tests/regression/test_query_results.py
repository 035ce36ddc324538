"""Rare inputs of queries. Each expected result is that of PostgreSQL 15."""

import psycopg
import pytest
from conftest import fetch_rows, fetch_value


def test_join_with_grouped_long_texts_does_not_run_out_of_memory(start_cluster):
    connection = start_cluster(6, memory_mib=256).connect()
    connection.execute("CREATE TABLE products (id int PRIMARY KEY, code text, description text)")
    connection.execute("CREATE TABLE sales (sale_id int PRIMARY KEY, code text, quantity int)")
    for start in range(0, 100_000, 5000):
        connection.execute(f"""INSERT INTO products SELECT n, 'p' || n, repeat(md5(n::text), 32)
                               FROM generate_series({start}, {start + 4999}) n""")
    for start in range(0, 1_000_000, 250_000):
        connection.execute(f"""INSERT INTO sales SELECT n, 'p' || n % 100000, 3
                               FROM generate_series({start}, {start + 249_999}) n""")
    connection.execute("CALL rumordb.wait_until_visible()")
    query = """SELECT sum(length(left(description, quantity))) FROM sales
               JOIN (SELECT code, max(description) AS description FROM products GROUP BY 1) grouped USING (code)"""
    assert fetch_value(connection, query) == 3_000_000


def test_startup_parameter_overrides_options(start_cluster, monkeypatch):
    cluster = start_cluster(1)
    monkeypatch.setenv("PGTZ", "Asia/Tokyo")
    connection = cluster.connect(options="-c timezone=Europe/Helsinki")
    assert fetch_value(connection, "SHOW TimeZone") == "Asia/Tokyo"


def test_group_key_keeps_sign_of_zero(start_cluster):
    query = "SELECT y::text FROM (VALUES ('-0'::float8), ('-0')) readings (y) GROUP BY y"
    assert fetch_value(start_cluster(1).connect(), query) == "-0"


def test_comparison_does_not_round_long_numeric(start_cluster):
    connection = start_cluster(1).connect()
    try:
        assert fetch_value(connection, f"SELECT 0.1 = 0.1{'0' * 48}1") is False
    except psycopg.Error as error:
        assert error.sqlstate == "22003"


@pytest.mark.parametrize(
    "element",
    [
        pytest.param("n", id="control"),
        pytest.param("(SELECT max(n) FROM t b WHERE b.id = a.id)", id="subquery"),
    ],
)
def test_correlated_subquery_in_a_list_is_not_a_constant(start_cluster, element):
    """The only constant of an IN list is compared with a REAL as DOUBLE PRECISION, as in PostgreSQL."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE t (id int PRIMARY KEY, r real, n numeric(10, 2))",
        "INSERT INTO t VALUES (1, 0.1, 5)",
    )
    assert fetch_rows(cluster.connect(), f"SELECT id FROM t a WHERE r IN (0.1, {element})") == []
