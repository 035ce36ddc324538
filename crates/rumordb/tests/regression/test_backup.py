"""`rumordb load`, `rumordb backup` and `rumordb restore`."""

import datetime
import random
import re
import signal
import subprocess
import time
from contextlib import contextmanager, suppress
from decimal import Decimal

import psycopg
import pyarrow
import pyarrow.ipc
import pyarrow.parquet
import pytest
from conftest import (
    ROLE_PASSWORD,
    Cluster,
    fetch_rows,
    fetch_value,
    get_binary_path,
    run_rumordb,
    wait_until,
)


def get_dsn(cluster, index=0):
    return cluster.nodes[index]["dsn"]


def load_file(cluster, table_name, path, *options):
    return run_rumordb(
        "load", "--dsn", get_dsn(cluster), "--table", table_name, *options, path, check=False
    )


def back_up_and_restore(source, target, directory):
    """Back up `source` into `directory` and restore it into `target`. Either command must succeed."""
    run_rumordb("backup", "--dsn", get_dsn(source), directory)
    run_rumordb("restore", "--dsn", get_dsn(target), directory, timeout_seconds=600)


def write_random_rows(path, row_count):
    """Write a Parquet file with the columns `id` and `value`, whose values do not compress."""
    values = pyarrow.Array.from_buffers(
        pyarrow.int64(),
        row_count,
        [None, pyarrow.py_buffer(random.Random(1).randbytes(8 * row_count))],
    )
    pyarrow.parquet.write_table(
        pyarrow.table({"id": range(row_count), "value": values}), path, row_group_size=100_000
    )


def count_rows(cluster, table_name, index=0):
    with cluster.connect(index) as connection:
        return fetch_value(connection, f"SELECT count(*) FROM {table_name}")


@contextmanager
def run_in_background(*arguments):
    """Start the binary and yield its Popen. The process is killed at the end of the block."""
    process = subprocess.Popen(
        [get_binary_path(), *map(str, arguments)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def pause_during_copy(process, cluster, node_names):
    """Send SIGSTOP to `process` at a time when one of the nodes `node_names` is receiving its COPY data."""
    query = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query ILIKE 'COPY%%' AND node = ANY(%s)"
    with cluster.connect() as connection:
        for _ in range(2000):
            assert process.poll() is None, (
                f"the command ended before a COPY was observed at {node_names}"
            )
            process.send_signal(signal.SIGSTOP)
            if fetch_value(connection, query, [node_names]):
                time.sleep(0.5)  # A COPY whose data is complete ends within this time.
                if fetch_value(connection, query, [node_names]):
                    return
            process.send_signal(signal.SIGCONT)
            time.sleep(0.005)
    pytest.fail(f"no COPY was observed at {node_names}")


def run_during_drain(cluster, arguments, is_drained):
    """Run the binary with `arguments`, and drain n3, n4 and n5 while they receive a COPY. Return the exit status and output."""
    node_names = ["n3", "n4", "n5"]
    with run_in_background(*arguments) as process, cluster.connect() as connection:
        pause_during_copy(process, cluster, node_names)
        if not is_drained:
            process.send_signal(signal.SIGCONT)
            output = process.communicate(timeout=120)[0]
            return process.returncode, output
        with run_in_background(
            "admin", "remove-node", "--data-dir", cluster.directory, *node_names
        ) as removal:
            query = "SELECT count(*) FROM system.layout WHERE node = 'n3' AND (phase IN ('switching', 'dropping') OR role = 'removed')"
            wait_until(
                lambda: fetch_value(connection, query), 60, "the layout without n3 serves queries"
            )
            time.sleep(0.1)
            process.send_signal(signal.SIGCONT)
            output = process.communicate(timeout=120)[0]
            removal.wait(timeout=120)
        return process.returncode, output


@pytest.mark.parametrize(
    "text_length", [pytest.param(2500, id="commit_too_large"), pytest.param(100, id="control")]
)
def test_load_of_some_columns_changes_every_row_or_fails(start_cluster, tmp_path, text_length):
    """A load that exits with 0 has stored every row."""
    duckdb = pytest.importorskip("duckdb")
    cluster, path = start_cluster(node_count=1), tmp_path / "terms.parquet"
    cluster.run_statements(
        "CREATE TABLE items (id bigint PRIMARY KEY, price int, terms text)",
        "INSERT INTO items SELECT id, 1, 'old' FROM generate_series(0, 39999) AS id",
    )
    duckdb.sql(
        f"COPY (SELECT id, repeat((id % 5)::text, {text_length}) AS terms FROM range(40000) AS ids (id)) TO '{path}' (FORMAT parquet)"
    )
    result = load_file(cluster, "items", path)
    unchanged_row_count = fetch_value(
        cluster.connect(), "SELECT count(*) FROM items WHERE terms = 'old'"
    )
    assert result.returncode != 0 or unchanged_row_count == 0, (
        f"{result.stdout.strip()}, but {unchanged_row_count} rows are unchanged"
    )


@pytest.mark.load_sensitive
@pytest.mark.parametrize(
    "disk_mib", [pytest.param(64, id="full_disk"), pytest.param(1024, id="control")]
)
def test_load_onto_a_full_disk_does_not_report_success(tmp_path, disk_mib):
    """A load whose commits are refused with 53100 fails."""
    row_count, mount_point, path = 6_000_000, tmp_path / "disk", tmp_path / "rows.parquet"
    mount_point.mkdir()
    if subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={disk_mib}m", "tmpfs", mount_point],
        capture_output=True,
        check=False,
    ).returncode:
        pytest.skip("mounting a tmpfs needs root")
    cluster = Cluster(mount_point / "cluster", 1, 1, 512, 2)
    try:
        cluster.start_nodes()
        cluster.run_statements("CREATE TABLE sales (id bigint PRIMARY KEY, value bigint)")
        write_random_rows(path, row_count)
        result = load_file(cluster, "sales", path)
        subprocess.run(["mount", "-o", "remount,size=1024m", mount_point], check=True)
        if result.returncode == 0:
            assert count_rows(cluster, "sales") == row_count, result.stdout
        else:
            assert disk_mib == 64 and "53100" in result.stderr, result.stderr
    finally:
        cluster.close()
        subprocess.run(["umount", mount_point], check=True)


@pytest.mark.parametrize(
    "is_drained", [pytest.param(True, id="drain"), pytest.param(False, id="control")]
)
def test_load_during_a_drain_stores_every_row(start_cluster, tmp_path, is_drained):
    """A chunk whose commit a leaving node refuses with 57P03 goes to another node."""
    row_count, path = 4_000_000, tmp_path / "rows.parquet"
    cluster = start_cluster(node_count=6)
    cluster.run_statements("CREATE TABLE sales (id bigint PRIMARY KEY, value bigint)")
    write_random_rows(path, row_count)
    arguments = ["load", "--dsn", get_dsn(cluster), "--table", "sales", "--connections", 6, path]
    exit_status, output = run_during_drain(cluster, arguments, is_drained)
    assert (exit_status, count_rows(cluster, "sales")) == (0, row_count), output


def test_restore_during_a_drain_stores_every_row(start_cluster, tmp_path):
    """A restore that exits with 0 has stored every row."""
    row_count, source, target = (
        4_000_000,
        start_cluster(node_count=1, memory_mib=1024),
        start_cluster(node_count=6),
    )
    source.run_statements("CREATE TABLE sales (id bigint PRIMARY KEY, value bigint)")
    write_random_rows(tmp_path / "rows.parquet", row_count)
    assert load_file(source, "sales", tmp_path / "rows.parquet").returncode == 0
    run_rumordb("backup", "--dsn", get_dsn(source), tmp_path / "backup")
    exit_status, output = run_during_drain(
        target, ["restore", "--dsn", get_dsn(target), "--connections", 6, tmp_path / "backup"], True
    )
    assert (exit_status, count_rows(target, "sales")) == (0, row_count), output


@pytest.mark.parametrize("column_type", ["timestamptz", pytest.param("timestamp", id="control")])
def test_backup_with_infinite_value_restores(start_cluster, tmp_path, column_type):
    """A backup restores to exactly its cut."""
    source, target = start_cluster(node_count=1), start_cluster(node_count=1)
    source.run_statements(
        f"CREATE TABLE prices (id int PRIMARY KEY, valid_until {column_type})",
        "INSERT INTO prices VALUES (1, 'infinity'), (2, '-infinity')",
    )
    back_up_and_restore(source, target, tmp_path / "backup")
    assert fetch_rows(target.connect(), "SELECT valid_until::text FROM prices ORDER BY id") == [
        ("infinity",),
        ("-infinity",),
    ]


@pytest.mark.parametrize(
    "first_statement, second_statement",
    [
        pytest.param(
            "CREATE INDEX stock ON items (a)", "CREATE TABLE stock (n int)", id="index_and_table"
        ),
        pytest.param(
            "ALTER TABLE items DROP COLUMN a",
            "ALTER TABLE items DROP COLUMN b",
            id="all_columns_dropped",
        ),
        pytest.param("CREATE TABLE stock (m int)", "CREATE TABLE stock (n int)", id="control"),
    ],
)
def test_backup_after_concurrent_ddl_restores(
    start_cluster, tmp_path, first_statement, second_statement
):
    """The catalog that concurrent DDL leaves can be restored."""
    source, target = start_cluster(), start_cluster(node_count=1)
    source.run_statements("CREATE TABLE items (a int, b int)", "INSERT INTO items VALUES (1, 2)")
    first, second = source.connect(0), source.connect(2)
    source.partition_nodes(2)
    for connection, statement in [(first, first_statement), (second, second_statement)]:
        connection.execute("SET rumordb.session_token = ''")
        connection.execute(statement)
    source.heal_partition()
    token = fetch_value(second, "SHOW rumordb.session_token")
    first.execute(f"SET rumordb.session_token = '{token}'")
    wait_until(
        lambda: fetch_value(first, "SELECT count(*) FROM system.nodes WHERE state = 'up'") == 3
    )
    first.execute("CALL rumordb.wait_until_visible()")
    time.sleep(2)
    back_up_and_restore(source, target, tmp_path / "backup")
    assert count_rows(target, "items") == 1


def test_backup_with_uneven_value_sizes_restores(start_cluster, tmp_path):
    """A backup restores into a node with the memory limit of its source."""
    source, target = start_cluster(node_count=1), start_cluster(node_count=1)
    source.run_statements(
        "CREATE TABLE documents (id int PRIMARY KEY, body text)",
        "INSERT INTO documents SELECT id, 'short' FROM generate_series(1, 4000) AS id",
        *(
            f"INSERT INTO documents VALUES ({key}, repeat(md5('{key}'), 131072))"
            for key in range(10_000, 10_056)
        ),
    )
    back_up_and_restore(source, target, tmp_path / "backup")
    assert count_rows(target, "documents") == 4056


@pytest.mark.parametrize(
    "text_length", [pytest.param(2000, id="long_texts"), pytest.param(20, id="control")]
)
def test_parquet_file_with_repeated_long_texts_loads(start_cluster, tmp_path, text_length):
    """A Parquet file from DuckDB loads."""
    duckdb = pytest.importorskip("duckdb")
    cluster, path = start_cluster(node_count=1), tmp_path / "orders.parquet"
    cluster.run_statements("CREATE TABLE orders (id bigint PRIMARY KEY, terms text)")
    duckdb.sql(
        f"COPY (SELECT id, repeat((id % 5)::text, {text_length}) AS terms FROM range(200000) AS ids (id)) TO '{path}' (FORMAT parquet)"
    )
    result = load_file(cluster, "orders", path)
    assert result.returncode == 0, result.stderr
    assert count_rows(cluster, "orders") == 200_000


@pytest.mark.parametrize("reader", ["backup", pytest.param("copy", id="control")])
def test_backup_of_large_values_stays_within_memory_limit(start_cluster, tmp_path, reader):
    """A node stays within memory_limit_mib."""
    cluster = start_cluster(node_count=1, memory_mib=512)
    cluster.run_statements(
        "CREATE TABLE documents (id int PRIMARY KEY, body text)",
        *(
            f"INSERT INTO documents SELECT id, repeat(md5(id::text), 6400) FROM generate_series({first}, {first + 24}) AS id"
            for first in range(0, 4200, 25)
        ),
    )
    cluster.reset_peak_memory()
    if reader == "backup":
        result = run_rumordb("backup", "--dsn", get_dsn(cluster), tmp_path / "backup", check=False)
        assert result.returncode == 0 or cluster.guard_killed_indexes, result.stderr
    else:
        with cluster.connect().cursor().copy("COPY documents TO STDOUT") as copy:
            assert sum(1 for _ in copy) == 4200
    assert cluster.peak_memory_mib <= cluster.memory_mib


def test_backup_with_many_column_comments_restores(start_cluster, tmp_path):
    """A large catalog restores."""
    source, target = (
        start_cluster(node_count=1, memory_mib=1024),
        start_cluster(node_count=1, memory_mib=1024),
    )

    def format_create_table(name, column_count):
        return (
            f"CREATE TABLE {name} ({', '.join(f'c{index} int' for index in range(column_count))});"
        )

    def format_comments(name):
        return "".join(
            f"COMMENT ON COLUMN {name}.c{index} IS 'description {index}';" for index in range(30)
        )

    source.run_statements(
        *(
            format_create_table(f"model{index}", 30) + format_comments(f"model{index}")
            for index in range(80)
        ),
        *(format_create_table(f"wide{index}", 1500) for index in range(100)),
    )
    back_up_and_restore(source, target, tmp_path / "backup")
    assert (
        fetch_value(target.connect(), "SELECT col_description('model79'::regclass, 30)")
        == "description 29"
    )


@pytest.mark.parametrize(
    "columns, contents, options, expected_rows",
    [
        pytest.param(
            "sku text, price numeric(10,2)",
            "A-1;2,49\nA-2;0,99\n",
            ["--decimal-separator", "comma"],
            [("A-1", Decimal("2.49")), ("A-2", Decimal("0.99"))],
            id="semicolon",
        ),
        pytest.param(
            "name text, city text",
            "Virtanen, Aino\tEspoo\n",
            [],
            [("Virtanen, Aino", "Espoo")],
            id="tab",
        ),
        pytest.param(
            "sku text, price numeric(10,2)",
            "A-1;2,49\n",
            ["--decimal-separator", "comma", "--delimiter", ";"],
            [("A-1", Decimal("2.49"))],
            id="control",
        ),
    ],
)
def test_file_without_header_is_not_split_at_the_wrong_delimiter(
    start_cluster, tmp_path, columns, contents, options, expected_rows
):
    """The delimiter is detected, or an error names --delimiter."""
    cluster, path = start_cluster(node_count=1), tmp_path / "rows.csv"
    cluster.run_statements(f"CREATE TABLE target ({columns})")
    path.write_text(contents)
    result = load_file(cluster, "target", path, "--no-header", *options)
    rows = fetch_rows(cluster.connect(), "SELECT * FROM target ORDER BY 1")
    assert rows == expected_rows or (rows == [] and "--delimiter" in result.stderr)


@pytest.mark.parametrize(
    "header", [pytest.param("", id="no_header"), pytest.param("id, name\n", id="control")]
)
def test_file_without_header_ignores_a_space_after_each_delimiter(start_cluster, tmp_path, header):
    """A space after each delimiter needs no option."""
    cluster, path = start_cluster(node_count=1), tmp_path / "rows.csv"
    cluster.run_statements("CREATE TABLE items (id int, name text)")
    path.write_text(f'{header}1, "Milk"\n2, "Rye bread"\n')
    result = load_file(cluster, "items", path, *([] if header else ["--no-header"]))
    expected_rows = [(1, "Milk"), (2, "Rye bread")] if result.returncode == 0 else []
    assert fetch_rows(cluster.connect(), "SELECT * FROM items ORDER BY id") == expected_rows


@pytest.mark.parametrize(
    "unit, write_options",
    [
        pytest.param("ns", {"coerce_timestamps": "us"}, id="coerced_to_microseconds"),
        pytest.param("s", {}, id="seconds"),
        pytest.param("us", {}, id="control"),
    ],
)
def test_zoned_timestamp_with_converted_unit_is_not_shifted(
    start_cluster, tmp_path, unit, write_options
):
    """A TIMESTAMP column refuses a zone other than UTC, or stores the local time."""
    cluster, path = start_cluster(node_count=1), tmp_path / "sales.parquet"
    cluster.run_statements("CREATE TABLE sales (sold_at timestamp)")
    instant = datetime.datetime(2025, 12, 31, 22, 30, tzinfo=datetime.UTC)
    table = pyarrow.table(
        {"sold_at": pyarrow.array([instant], pyarrow.timestamp(unit, "Europe/Helsinki"))}
    )
    pyarrow.parquet.write_table(table, path, **write_options)
    assert pyarrow.parquet.read_schema(path).field("sold_at").type.tz == "Europe/Helsinki"
    result = load_file(cluster, "sales", path)
    expected_rows = [(datetime.datetime(2026, 1, 1, 0, 30),)] if result.returncode == 0 else []
    assert fetch_rows(cluster.connect(), "SELECT sold_at FROM sales") == expected_rows


def test_restore_during_a_partition_hides_partly_restored_tables(start_cluster, tmp_path):
    """Only a superuser can read a partly restored table."""
    row_count, source, target = (
        4_000_000,
        start_cluster(node_count=1, memory_mib=1024),
        start_cluster(node_count=6),
    )
    source.run_statements(
        "CREATE TABLE sales (id bigint PRIMARY KEY, value bigint)",
        f"CREATE ROLE analyst LOGIN PASSWORD '{ROLE_PASSWORD}'",
        "GRANT SELECT ON sales TO analyst",
    )
    write_random_rows(tmp_path / "rows.parquet", row_count)
    assert load_file(source, "sales", tmp_path / "rows.parquet").returncode == 0
    run_rumordb("backup", "--dsn", get_dsn(source), tmp_path / "backup")
    with run_in_background(
        "restore", "--dsn", get_dsn(target), "--connections", 6, tmp_path / "backup"
    ) as process:
        pause_during_copy(process, target, ["n2", "n5"])
        target.partition_nodes(2, 5)
        process.send_signal(signal.SIGCONT)
        with suppress(subprocess.TimeoutExpired):  # The restore may wait for the heal.
            process.communicate(timeout=30)
        with suppress(psycopg.Error):  # The role or its privilege may not exist yet.
            assert (
                fetch_value(target.connect(role="analyst"), "SELECT count(*) FROM sales")
                == row_count
            )


@pytest.mark.parametrize(
    "has_other_row",
    [pytest.param(False, id="empty_on_this_side"), pytest.param(True, id="control")],
)
def test_price_list_keeps_the_other_columns_of_a_row_that_its_node_has_not_seen(
    start_cluster, tmp_path, has_other_row
):
    """A file with the key and some columns changes only those."""
    cluster, path = start_cluster(), tmp_path / "prices.csv"
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, name text, price numeric(10,2))",
        *(["INSERT INTO items VALUES (99, 'Coffee', 5)"] if has_other_row else []),
    )
    writer, reader = cluster.connect(2), cluster.connect(0)
    cluster.partition_nodes(0)
    writer.execute("INSERT INTO items VALUES (17, 'Milk', 1.00)")
    wait_until(
        lambda: fetch_value(reader, "SELECT count(*) FROM system.nodes WHERE state = 'up'") == 1
    )
    path.write_text("id,price\n17,2.49\n")
    assert load_file(cluster, "items", path).returncode == 0
    cluster.heal_partition()
    wait_until(
        lambda: fetch_value(writer, "SELECT price FROM items WHERE id = 17") == Decimal("2.49")
    )
    assert fetch_value(writer, "SELECT name FROM items WHERE id = 17") == "Milk"


@pytest.mark.parametrize(
    "delay_seconds", [pytest.param(0, id="start_of_partition"), pytest.param(6, id="control")]
)
def test_backup_warns_if_it_lacks_a_write_of_its_own_client(start_cluster, tmp_path, delay_seconds):
    """A backup that lacks its client's write at an unreachable node has a warning."""
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    writer = cluster.connect(2)
    writer.execute("INSERT INTO sales VALUES (1)")
    writer.execute("CALL rumordb.wait_until_visible()")
    cluster.partition_nodes(2)
    writer.execute("INSERT INTO sales VALUES (2)")
    time.sleep(delay_seconds)
    result = run_rumordb("backup", "--dsn", get_dsn(cluster), tmp_path / "backup", check=False)
    assert (
        result.returncode != 0 or "saved 2 rows" in result.stdout or "warning" in result.stderr
    ), result.stdout


@pytest.mark.parametrize(
    "column_type, contents",
    [
        pytest.param("interval", b"value\n1.01 years\n", id="fraction_of_a_month"),
        pytest.param("interval", b"value\n1.5 microseconds\n", id="fraction_of_a_microsecond"),
        pytest.param("text", "value\nMilk".encode("utf-16")[:-1], id="truncated_utf16"),
        pytest.param("interval", b"value\n0.0000015 seconds\n", id="control"),
    ],
)
def test_value_that_cannot_be_stored_exactly_is_refused(
    start_cluster, tmp_path, column_type, contents
):
    """No value is rounded or replaced without --allow-lossy."""
    cluster, path = start_cluster(node_count=1), tmp_path / "rows.csv"
    cluster.run_statements(f"CREATE TABLE target (value {column_type})")
    path.write_bytes(contents)
    result = load_file(cluster, "target", path)
    assert result.returncode != 0, fetch_rows(cluster.connect(), "SELECT value::text FROM target")


@pytest.mark.parametrize(
    "microseconds",
    [pytest.param(90_000_000_000, id="25_hours"), pytest.param(3_600_000_000, id="control")],
)
def test_time_from_an_arrow_copy_is_refused_or_restores(start_cluster, tmp_path, microseconds):
    """COPY in the format arrow refuses a TIME outside the day, or a backup of it restores."""
    source, target = start_cluster(node_count=1), start_cluster(node_count=1)
    source.run_statements("CREATE TABLE shifts (ends_at time)")
    table = pyarrow.table(
        {"ends_at": pyarrow.array([microseconds]).cast(pyarrow.time64("us"), safe=False)}
    )
    stream = pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(stream, table.schema) as writer:
        writer.write_table(table)
    with (
        suppress(psycopg.DataError),
        source.connect().cursor().copy("COPY shifts FROM STDIN (FORMAT arrow)") as copy,
    ):
        copy.write(stream.getvalue().to_pybytes())
    back_up_and_restore(source, target, tmp_path / "backup")
    assert count_rows(target, "shifts") == count_rows(source, "shifts")


def test_delete_after_a_stopped_load_removes_its_rows(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=6, memory_mib=384), tmp_path / "sales.parquet"
    connection, row_count = cluster.connect(), 2_000_000
    columns = {"id": range(row_count), "quantity": [1] * (row_count - 1) + [-1]}
    pyarrow.parquet.write_table(pyarrow.table(columns), path, row_group_size=122_880)
    for table_name in ("sales_0", "sales_1", "sales_2"):
        cluster.run_statements(
            f"CREATE TABLE {table_name} (id bigint, quantity int CHECK (quantity > 0))"
        )
        error = load_file(cluster, table_name, path).stderr
        committed_count = int(re.search(r"had committed (\d+) rows", error)[1])
        assert connection.execute(f"DELETE FROM {table_name}").rowcount == committed_count


def test_parquet_value_that_is_converted_through_its_text_is_exact(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=1), tmp_path / "values.parquet"

    def build_dates(day):
        return pyarrow.array([day, 2**31 - 1], pyarrow.date32())

    large_real = pyarrow.array([2.0**31], pyarrow.float32())
    cases = [
        ("date", build_dates(-800_000), None),
        ("date", build_dates(-719_163), None),
        ("date", build_dates(3_000_000), "10183-09-21"),
        (
            "timestamp",
            pyarrow.array([-800_000 * 86_400_000_000 + 500, 2**63 - 1], pyarrow.timestamp("us")),
            None,
        ),
        ("integer", large_real, None),
        ("numeric(20,0)", large_real, "2147483648"),
        ("numeric(20,0)", pyarrow.array([2.0**60]), str(2**60)),
        ("numeric(20,1)", pyarrow.array([0.1, 3.0], pyarrow.float32()), "0.1"),
    ]
    for index, (column_type, values, expected) in enumerate(cases):
        cluster.run_statements(f"CREATE TABLE t{index} (value {column_type})")
        pyarrow.parquet.write_table(pyarrow.table({"value": values}), path)
        result = load_file(cluster, f"t{index}", path)
        assert (result.returncode == 0) == (expected is not None), result.stderr
        assert fetch_value(cluster.connect(), f"SELECT min(value)::text FROM t{index}") == expected
