"""Drivers, ORMs and `pg_dump`."""

import select
import shutil
import socket
import subprocess
from pathlib import Path

import psycopg
import pytest
import sqlalchemy
from support.cluster import fetch_rows, fetch_value
from support.datasets import CREATE_ORDERS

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
requires_pg_dump = pytest.mark.skipif(not shutil.which("pg_dump"), reason="pg_dump is not in PATH")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def run_pg_dump(cluster, query_marker=None, migration=None):
    """Return pg_dump's output. A proxy commits `migration` before it forwards the first query with `query_marker`."""
    dsn = cluster.nodes[0]["dsn"]
    options = psycopg.conninfo.conninfo_to_dict(dsn)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection((options["host"], options["port"])) as server,
    ):
        listener.settimeout(30)
        proxy_dsn = psycopg.conninfo.make_conninfo(
            dsn, host="127.0.0.1", port=listener.getsockname()[1], sslmode="disable"
        )
        process = subprocess.Popen(
            ["pg_dump", proxy_dsn], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        with listener.accept()[0] as client:
            while data := (source := select.select([client, server], [], [], 60)[0][0]).recv(
                1 << 16
            ):
                if source is client and migration and query_marker in data:
                    cluster.run_statements(migration)
                    migration = None
                (server if source is client else client).sendall(data)
    output, error_output = process.communicate(timeout=30)
    assert migration is None, f"pg_dump sent no query with {query_marker}"
    assert process.returncode == 0, error_output
    return output


@pytest.mark.xfail_cases("result_set", reason="a known issue", strict=True)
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


@pytest.mark.xfail_cases("descending", reason="a known issue", strict=True)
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


@requires_pg_dump
@pytest.mark.parametrize("query_marker", [pytest.param(b"BEGIN", id="control"), b"a.attisdropped"])
def test_pg_dump_has_definitions_and_rows_of_one_cut(cluster, query_marker):
    """A dump during a migration from cents to euros has the old type and values, or the new type and values."""
    cluster.run_statements(CREATE_ORDERS)
    output = run_pg_dump(
        cluster,
        query_marker,
        """
        ALTER TABLE orders ADD COLUMN euros numeric(10,2); UPDATE orders SET euros = price / 100.0;
        ALTER TABLE orders DROP COLUMN price; ALTER TABLE orders RENAME COLUMN euros TO price""",
    )
    assert ("1\t19.99\n" if "price numeric" in output else "1\t1999\n") in output


@requires_pg_dump
@pytest.mark.parametrize("query_marker", [pytest.param(b"BEGIN", id="control"), b"LOCK TABLE"])
def test_pg_dump_has_rows_that_move_to_a_new_table(cluster, query_marker):
    """A row that one transaction moves to a new table during a dump is in one of the two dumped tables."""
    cluster.run_statements(CREATE_ORDERS)
    output = run_pg_dump(
        cluster, query_marker, "CREATE TABLE archive AS SELECT * FROM orders; DELETE FROM orders"
    )
    assert output.count("1\t1999\n") == 1


@requires_pg_dump
@pytest.mark.parametrize(
    "definition",
    [
        pytest.param(
            "AS SELECT id, price * 2 AS price, price AS net_price FROM orders", id="control"
        ),
        pytest.param(
            "(id, price, net_price) AS SELECT id, price * 2, price FROM orders", id="column_list"
        ),
        pytest.param(
            "(id, price, net_price) AS SELECT id, price * 2, price FROM orders UNION ALL SELECT 0, 0, 0",
            id="union",
        ),
    ],
)
def test_dumped_view_keeps_its_column_names(cluster, definition):
    """A view that is created again from pg_dump's output has the same values under the same column names."""
    cluster.run_statements(CREATE_ORDERS, f"CREATE VIEW prices {definition}")
    dumped_definition = run_pg_dump(cluster).split("CREATE VIEW")[1].split(";")[0]
    cluster.run_statements("DROP VIEW prices", f"CREATE VIEW {dumped_definition}")
    assert fetch_value(cluster.connect(), "SELECT price FROM prices WHERE id = 1") == 3998


@pytest.mark.parametrize(
    "earlier_row_count, has_progress_row",
    [pytest.param(1000, False, id="control"), (1100, False), (1, True)],
)
def test_batch_job_lists_the_value_that_it_has_not_seen(
    cluster, earlier_row_count, has_progress_row
):
    """A write of a row from the connection's last query is judged against that query, also after other commits."""
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock SELECT generate_series(0, 2000), 10",
        "CREATE TABLE progress (id int PRIMARY KEY, batch_count int)",
        "INSERT INTO progress VALUES (1, 0)",
    )
    job = cluster.connect()
    fetch_rows(job, "SELECT * FROM stock")
    cluster.run_statements("UPDATE stock SET quantity = 8 WHERE id = 2000")
    for ids in (list(range(earlier_row_count)), [2000]):
        with job.transaction():
            job.cursor().executemany(
                "UPDATE stock SET quantity = 9 WHERE id = %s", [(key,) for key in ids]
            )
            if has_progress_row:
                job.execute("UPDATE progress SET batch_count = batch_count + 1 WHERE id = 1")
    assert fetch_rows(job, "SELECT kind, lost_values FROM system.conflicts") == [
        ("concurrent_update", '{"quantity": 8}')
    ]


def test_qualified_operator_precedes_a_quantifier(shared_connection):
    query = """SELECT 1 OPERATOR(pg_catalog.=) ANY (ARRAY[1, 2]), 1 OPERATOR(pg_catalog.<>) ALL (SELECT 1),
                      1 + 1 OPERATOR(>=) SOME (ARRAY[2])"""
    assert shared_connection.execute(query).fetchall() == [(True, False, True)]


@requires_pg_dump
def test_pg_dump_selects_one_table(cluster):
    cluster.run_statements(CREATE_ORDERS, "CREATE TABLE notes (id int)")
    arguments = ["pg_dump", "--table", "orders", cluster.nodes[0]["dsn"]]
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=120, check=False)
    assert result.returncode == 0, result.stderr
    assert "1\t1999\n" in result.stdout and "notes" not in result.stdout
