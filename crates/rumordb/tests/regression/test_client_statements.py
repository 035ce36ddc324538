"""Statements of SQLAlchemy, JDBC and store applications. Without a partition, each expected result is that of PostgreSQL 15."""

import shutil
import subprocess
from pathlib import Path

import psycopg
import pytest
import sqlalchemy
from conftest import fetch_rows, fetch_value

JDBC_DRIVER_PATH = Path("/usr/share/java/postgresql.jar")
UPDATE_ROW_SOURCE = """
import java.sql.*;

public class UpdateRow {
    public static void main(String[] arguments) throws SQLException {
        Connection connection = DriverManager.getConnection(arguments[0]);
        ResultSet rows = connection
            .createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)
            .executeQuery("SELECT id, quantity FROM stock");
        rows.next();
        if (arguments[1].equals("result_set")) {
            rows.updateInt("quantity", 9);
            rows.updateRow();
        } else {
            connection.createStatement().execute("UPDATE stock SET quantity = 9 WHERE id = " + rows.getInt("id"));
        }
    }
}
"""


@pytest.mark.parametrize(
    ("key_definition", "constraint_name"),
    [
        pytest.param("PRIMARY KEY (id)", "stock_pkey", id="control"),
        pytest.param("CONSTRAINT pk_stock PRIMARY KEY (id)", "pk_stock", id="named"),
        pytest.param("UNIQUE (id)", "stock_id_key", id="unique"),
    ],
)
def test_upsert_accepts_the_name_of_its_constraint(start_cluster, key_definition, constraint_name):
    connection = start_cluster(1).connect()
    connection.execute(f"CREATE TABLE stock (id int NOT NULL, quantity int, {key_definition})")
    for _ in range(2):
        connection.execute(
            f"INSERT INTO stock VALUES (1, 5) ON CONFLICT ON CONSTRAINT {constraint_name}"
            " DO UPDATE SET quantity = stock.quantity + EXCLUDED.quantity"
        )
    assert fetch_rows(connection, "SELECT * FROM stock") == [(1, 10)]


@pytest.mark.parametrize(
    ("returned_expression", "expected_value"),
    [
        pytest.param("id", 1, id="control"),
        pytest.param("1", 1, id="constant"),
        pytest.param("id::text", "1", id="key_cast"),
    ],
)
def test_cut_off_node_accepts_returning_without_stored_values(
    start_cluster, returned_expression, expected_value
):
    """Node 0 holds half of the partitions, so it cannot read all 50 keys."""
    cluster = start_cluster(6)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock SELECT generate_series(1, 50), 10",
    )
    connection = cluster.connect()
    cluster.partition_nodes(0)
    rows = fetch_rows(
        connection,
        f"UPDATE stock SET quantity = quantity - 1 WHERE id = ANY (%s) RETURNING {returned_expression}",
        [list(range(1, 51))],
    )
    assert len(rows) == 50
    assert (expected_value,) in rows


@pytest.mark.parametrize(
    ("returned_expression", "convert_key"),
    [("1", lambda _: 1), ("id::text", str)],
    ids=["constant", "key_cast"],
)
def test_cut_off_node_accepts_a_delete_that_returns_no_stored_value(
    start_cluster, returned_expression, convert_key
):
    """Node 0 holds half of the partitions, so it cannot read all 50 keys."""
    cluster = start_cluster(6)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock SELECT generate_series(1, 50), 10",
    )
    connection, keys = cluster.connect(), list(range(1, 51))
    cluster.partition_nodes(0)
    statement = f"DELETE FROM stock WHERE id = ANY (%s) RETURNING {returned_expression}"
    rows = fetch_rows(connection, statement, [keys])
    assert sorted(rows) == sorted((convert_key(key),) for key in keys)


@pytest.mark.skipif(
    not (shutil.which("javac") and JDBC_DRIVER_PATH.exists()), reason="the JDK or pgjdbc is missing"
)
@pytest.mark.parametrize("update_method", [pytest.param("statement", id="control"), "result_set"])
def test_jdbc_updates_a_selected_row(start_cluster, tmp_path, update_method):
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)", "INSERT INTO stock VALUES (1, 10)"
    )
    url = "jdbc:postgresql://{host}:{port}/{dbname}?user={user}&password={password}".format_map(
        psycopg.conninfo.conninfo_to_dict(cluster.nodes[0]["dsn"])
    )
    source_path = tmp_path / "UpdateRow.java"
    source_path.write_text(UPDATE_ROW_SOURCE)
    result = subprocess.run(
        ["java", "-cp", JDBC_DRIVER_PATH, source_path, url, update_method],
        capture_output=True,
        text=True,
        timeout=180,
        check=False,
    )
    assert result.returncode == 0, result.stderr
    assert fetch_value(cluster.connect(), "SELECT quantity FROM stock") == 9


@pytest.mark.parametrize(
    ("direction", "expected_sorting"),
    [
        pytest.param("ASC", None, id="control"),
        pytest.param("DESC", {"sold_on": ("desc",)}, id="descending"),
    ],
)
def test_reflected_index_has_its_direction(start_cluster, direction, expected_sorting):
    """Without the direction, each run of Alembic's autogenerate drops and creates the index."""
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, sold_on date)",
        f"CREATE INDEX sales_by_day ON sales (sold_on {direction})",
    )
    engine = sqlalchemy.create_engine("postgresql+psycopg://", creator=cluster.connect)
    [index] = sqlalchemy.inspect(engine).get_indexes("sales")
    assert index.get("column_sorting") == expected_sorting
