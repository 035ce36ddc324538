"""`rumordb load`: the rows and columns that it writes, also during faults."""

import datetime
import os
import re
import signal
import subprocess
import time
from contextlib import ExitStack
from decimal import Decimal

import pyarrow
import pyarrow.ipc
import pyarrow.parquet
import pytest
from psycopg.conninfo import make_conninfo
from support.cluster import (
    ROLE_PASSWORD,
    Cluster,
    fetch_rows,
    fetch_value,
    get_dsn,
    get_node_paths,
    is_ready,
    run_in_new_session,
    run_rumordb,
    wait_until,
)
from support.connections import connect_with_token, count_rows, poll_until
from support.datasets import CREATE_NAMED_PRICES
from support.loading import load_file, load_file_with_settings, run_during_drain, write_random_rows
from support.network_faults import drop_packets
from support.node_states import count_nodes

ROW_COUNT = 600_000
CREATE_PRICES = "CREATE TABLE prices (id int, label text, currency text DEFAULT 'FIM')"
# docs/loading.md gives a load 40 s for rows that a partition hides.
LOAD_TIMEOUT_SECONDS = 48


def write_sales(path, row_count):
    """Write a Parquet file with the columns `id` and `store_id`, and return `path`."""
    table = pyarrow.table(
        {"id": range(row_count), "store_id": [1 + index % 1400 for index in range(row_count)]}
    )
    pyarrow.parquet.write_table(table, path, row_group_size=100_000)
    return path


def build_load_arguments(cluster, table_name, path, dsn_suffix=""):
    return (
        "load",
        "--dsn",
        cluster.nodes[0]["dsn"] + dsn_suffix,
        "--table",
        table_name,
        "--connections",
        3,
        path,
    )


def pause_during_copy(process, cluster, node_name):
    """Send SIGSTOP to `process` at a time when the node `node_name` is receiving its COPY data."""
    query = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query ILIKE 'COPY%%' AND node = %s"
    connection = connect_with_token(cluster, 0)
    while process.poll() is None:
        process.send_signal(signal.SIGSTOP)
        if fetch_value(connection, query, [node_name]):
            time.sleep(0.5)  # A COPY whose data is complete ends within this time.
            if fetch_value(connection, query, [node_name]):
                return
        process.send_signal(signal.SIGCONT)
        time.sleep(0.002)
    pytest.skip(f"the load ended before a COPY was observed at {node_name}")


def load_prices(cluster, path, row_count):
    """Load the price 2 for the ids from 1 to `row_count` into `items`, and check the result."""
    path.write_text("id,price\n" + "".join(f"{id},2\n" for id in range(1, row_count + 1)))
    result = load_file(cluster, "items", path, "--connections", 1)
    assert result.returncode == 0, result.stderr
    assert fetch_value(cluster.connect(), "SELECT sum(price) FROM items") == 2 * row_count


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


@pytest.mark.parametrize(
    "ignored_name", ["Price %", "Margin %"], ids=["similar_name", "control_other_name"]
)
def test_load_stores_a_column_beside_a_similar_ignored_name(start_cluster, tmp_path, ignored_name):
    """Only the first file has the ignored field. Both have the field `price`."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements("CREATE TABLE items (id int PRIMARY KEY, label text, price int)")
    paths = [tmp_path / "north.csv", tmp_path / "south.csv"]
    paths[0].write_text(f"id,label,price,{ignored_name}\n1,tea,5,10\n")
    paths[1].write_text("id,label,price\n2,chai,7\n")
    dsn = cluster.nodes[0]["dsn"]
    run_rumordb("load", "--dsn", dsn, "--table", "items", "--ignore-column", ignored_name, *paths)
    rows = fetch_rows(cluster.connect(), "SELECT * FROM items ORDER BY id")
    assert rows == [(1, "tea", 5), (2, "chai", 7)]


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""], ids=["primary_key", "hidden_key"])
def test_load_with_large_defaults_stores_each_row_once(start_cluster, tmp_path, key):
    """The defaults take 64 MB, and the limit of a commit is 32 MiB."""
    cluster, path = start_cluster(node_count=1, memory_mib=256), tmp_path / "items.csv"
    cluster.run_statements(
        f"CREATE TABLE items (id int {key}, price int, note text DEFAULT '{'x' * 8000}')"
    )
    path.write_text("id,price\n" + "".join(f"{id},2\n" for id in range(8000)))
    result = load_file(cluster, "items", path)
    assert result.returncode == 0, result.stderr
    query = "SELECT count(*), count(DISTINCT id), min(length(note)) FROM items"
    assert fetch_rows(cluster.connect(), query) == [(8000, 8000, 8000)]


def test_load_divides_a_chunk_whose_defaults_exceed_the_commit_limit(start_cluster, tmp_path):
    """The random defaults take 51 MB, and the table has no key that would hide a repeated row."""
    cluster, path = start_cluster(node_count=1, memory_mib=256), tmp_path / "items.csv"
    columns = ", ".join(f"tag_{index} uuid DEFAULT gen_random_uuid()" for index in range(3))
    cluster.run_statements(f"CREATE TABLE items (id int, {columns})")
    path.write_text("id\n" + "".join(f"{id}\n" for id in range(800_000)))
    result = load_file(cluster, "items", path)
    assert result.returncode == 0, result.stderr
    query = "SELECT count(*), sum(id) FROM items"
    assert fetch_rows(cluster.connect(), query) == [(800_000, sum(range(800_000)))]


MIGRATIONS = {
    "truncate": "TRUNCATE prices",
    "swap": f"ALTER TABLE prices RENAME TO old_prices; {CREATE_PRICES}",
    "default": "ALTER TABLE prices ALTER currency SET DEFAULT 'EUR'",
}


@pytest.mark.parametrize(
    ("migration", "is_lagging"),
    [*((name, True) for name in MIGRATIONS), pytest.param("swap", False, id="control")],
)
def test_load_uses_the_table_definition_of_the_node_in_its_dsn(
    start_cluster, tmp_path, migration, is_lagging
):
    """n2 misses a migration while it is down. The load starts once n2 is ready and `up`."""
    cluster = start_cluster(3)
    for index in range(3):
        config_path, _ = get_node_paths(cluster, index)
        config_path.write_text("region_link_mbit_per_second = 20\n" + config_path.read_text())
    cluster.restart_nodes()
    cluster.create_roles("loader")
    cluster.run_statements(CREATE_PRICES, "CREATE TABLE sales (id int PRIMARY KEY, receipt text)")
    path = tmp_path / "prices.csv"
    path.write_text("id,label\n" + "".join(f"{id},{'x' * 50}\n" for id in range(ROW_COUNT)))

    cluster.kill_nodes(2)
    connection = connect_with_token(cluster, 0)
    for start in range(0, 1_000_000, 50_000):
        connection.execute(
            "INSERT INTO sales SELECT id, md5(id::text) || md5((-id)::text)"
            f" FROM generate_series({start}, {start + 49_999}) id"
        )
    connection.execute(MIGRATIONS[migration])
    connection.execute("CALL rumordb.wait_until_visible()")
    cluster.start_nodes()
    wait_until(lambda: is_ready(cluster.nodes[2]) and count_nodes(cluster, 0, "up") == 3)
    time.sleep(3)
    query = "SELECT missing_commits > 0 FROM system.replication WHERE node = 'n2'"
    wait_until(lambda: fetch_rows(connection, query) == [(is_lagging,)], 90)

    dsn = make_conninfo(cluster.nodes[0]["dsn"], user="loader", password=ROLE_PASSWORD)
    result = run_rumordb("load", "--dsn", dsn, "--table", "prices", "--connections", 3, path)
    query = "SELECT currency, count(*) FROM prices GROUP BY currency"
    expected_rows = [("EUR" if migration == "default" else "FIM", ROW_COUNT)]
    rows = poll_until(lambda: fetch_rows(connection, query), expected_rows, 20)
    conflicts = fetch_rows(connection, "SELECT kind, count(*) FROM system.conflicts GROUP BY kind")
    assert rows == expected_rows, (result.stdout, result.stderr, conflicts)


def test_load_follows_the_search_path_of_its_connection_string(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=1), tmp_path / "prices.csv"
    cluster.run_statements(
        "CREATE SCHEMA staging",
        "CREATE TABLE staging.prices (id int PRIMARY KEY, price int)",
        "CREATE TABLE public.prices (id int PRIMARY KEY, price int)",
    )
    path.write_text("id,price\n1,5\n")
    result = load_file_with_settings(
        cluster, "prices", path, options="-c search_path=staging,public"
    )
    assert result.returncode == 0, result.stderr
    assert fetch_rows(cluster.connect(), "SELECT * FROM staging.prices") == [(1, 5)]
    assert fetch_rows(cluster.connect(), "SELECT * FROM public.prices") == []


@pytest.mark.parametrize("privileges", ["INSERT", "INSERT, SELECT"])
def test_price_list_of_a_role_without_update_is_refused(start_cluster, tmp_path, privileges):
    cluster, path = start_cluster(node_count=1), tmp_path / "prices.csv"
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, name text, price int)",
        "INSERT INTO items VALUES (1, 'Milk', 1)",
        f"CREATE ROLE till LOGIN PASSWORD '{ROLE_PASSWORD}'",
        f"GRANT {privileges} ON items TO till",
    )
    path.write_text("id,price\n1,5\n")
    assert (
        "42501"
        in load_file_with_settings(
            cluster, "items", path, user="till", password=ROLE_PASSWORD
        ).stderr
    )
    path.write_text("id,price\n2,5\n")
    assert (
        load_file_with_settings(
            cluster, "items", path, user="till", password=ROLE_PASSWORD
        ).returncode
        == 0
    )
    rows = fetch_rows(cluster.connect(), "SELECT * FROM items ORDER BY id")
    assert rows == [(1, "Milk", 1), (2, None, 5)]


@pytest.mark.parametrize(
    "placement",
    [
        pytest.param("DISTRIBUTED BY (store_id)", id="distributed_by"),
        pytest.param("", id="control"),
    ],
)
def test_load_without_primary_key_stores_no_row_twice_after_a_restart(
    start_cluster, tmp_path, placement
):
    """After SIGTERM of a node, a load into a table without a primary key stores each row once or stops with 40003."""
    cluster, path = start_cluster(3), write_sales(tmp_path / "sales.parquet", 4_000_000)
    for table_name in (
        f"sales_{index}" for index in range(4)
    ):  # The shutdown races with the statement after the COPY.
        cluster.run_statements(
            f"CREATE TABLE {table_name} (id bigint, store_id bigint NOT NULL) {placement}"
        )
        with run_in_new_session(*build_load_arguments(cluster, table_name, path)) as process:
            pause_during_copy(process, cluster, "n1")
            os.kill(cluster.get_process_ids()[1], signal.SIGTERM)
            time.sleep(0.5)
            process.send_signal(signal.SIGCONT)
            output = process.communicate(timeout=60)[0]
        assert process.returncode == 0 or "40003" in output, output
        assert (
            fetch_value(
                connect_with_token(cluster, 0),
                f"SELECT count(*) - count(DISTINCT id) FROM {table_name}",
            )
            == 0
        ), output
        cluster.restart_nodes(1)


@pytest.mark.parametrize(
    "placement",
    [
        pytest.param("DISTRIBUTED BY (store_id)", id="distributed_by"),
        pytest.param("", id="control"),
    ],
)
def test_second_load_of_some_columns_appends_to_a_table_without_primary_key(
    start_cluster, tmp_path, placement
):
    """A file that lacks a nullable column can be loaded into a table that has rows and no primary key."""
    cluster, path = start_cluster(1), write_sales(tmp_path / "sales.parquet", 10)
    cluster.run_statements(
        f"CREATE TABLE sales (id bigint, store_id bigint NOT NULL, note text) {placement}"
    )
    for _ in range(2):
        run_rumordb(*build_load_arguments(cluster, "sales", path))
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM sales") == 20


@pytest.mark.parametrize("table_name", ["items", pytest.param("staging.items", id="control")])
def test_load_uses_or_refuses_the_search_path_of_its_dsn(start_cluster, tmp_path, table_name):
    """A load whose DSN sets search_path to `staging` does not overwrite the rows of a table in `public`."""
    cluster, path = start_cluster(1), tmp_path / "items.csv"
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int)",
        "INSERT INTO items VALUES (1, 100)",
        "CREATE SCHEMA staging",
        "CREATE TABLE staging.items (id int PRIMARY KEY, price int)",
    )
    path.write_text("id,price\n1,5\n")
    run_rumordb(
        *build_load_arguments(cluster, table_name, path, "?options=-c%20search_path%3Dstaging"),
        check=False,
    )
    assert fetch_rows(cluster.connect(), "SELECT * FROM public.items") == [(1, 100)]


@pytest.mark.parametrize("client_name", ["load", pytest.param("copy", id="control")])
def test_load_uses_or_refuses_the_time_zone_of_its_dsn(start_cluster, tmp_path, client_name):
    """A timestamp without an offset is read in the TimeZone that the DSN sets, as COPY reads it."""
    cluster, path, dsn_suffix = (
        start_cluster(1),
        tmp_path / "sales.csv",
        "?options=-c%20TimeZone%3DEurope/Helsinki",
    )
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY, sold_at timestamptz)")
    path.write_text("id,sold_at\n1,2026-01-05 12:00\n")
    if client_name == "copy":
        with (
            cluster.connect(options="-c TimeZone=Europe/Helsinki")
            .cursor()
            .copy("COPY sales FROM STDIN (FORMAT csv, HEADER)") as copy
        ):
            copy.write(path.read_text())
    elif (
        run_rumordb(
            *build_load_arguments(cluster, "sales", path, dsn_suffix), check=False
        ).returncode
        != 0
    ):
        return
    assert fetch_value(cluster.connect(), "SELECT sold_at FROM sales") == datetime.datetime(
        2026, 1, 5, 10, tzinfo=datetime.UTC
    )


@pytest.mark.parametrize("is_replaced", [True, pytest.param(False, id="control")])
def test_file_that_is_replaced_during_a_load_is_not_read_with_its_old_header(
    start_cluster, tmp_path, is_replaced
):
    """If an export is atomically replaced during a load, the load stores the rows of either version or fails."""
    cluster, path, new_path = start_cluster(1), tmp_path / "today.csv", tmp_path / "today.tmp"
    cluster.run_statements("CREATE TABLE sales (id bigint PRIMARY KEY, store_id bigint)")
    path.write_text("id,store_id\n-1,-7\n")
    new_path.write_text("store_id,id\n-7,-1\n")
    with run_in_new_session(
        *build_load_arguments(cluster, "sales", write_sales(tmp_path / "sales.parquet", 4_000_000)),
        path,
    ) as process:
        pause_during_copy(process, cluster, "n0")
        if is_replaced:
            new_path.rename(path)
        process.send_signal(signal.SIGCONT)
        exit_status = process.wait(timeout=60)
    assert fetch_rows(cluster.connect(), "SELECT * FROM sales WHERE id < 0") == (
        [] if exit_status else [(-1, -7)]
    )


@pytest.mark.parametrize(
    "constraint", [pytest.param("NOT NULL", id="not_null"), pytest.param("", id="control")]
)
def test_price_list_is_accepted_at_an_isolated_node(start_cluster, tmp_path, constraint):
    """A file that sets one column by key is accepted in a partition, also if another column is NOT NULL."""
    cluster, path = start_cluster(6, memory_mib=256), tmp_path / "prices.csv"
    cluster.run_statements(
        f"CREATE TABLE items (id int PRIMARY KEY, name text {constraint}, price int)",
        "INSERT INTO items SELECT id, 'Milk', 1 FROM generate_series(0, 99) AS id",
    )
    path.write_text("id,price\n" + "".join(f"{index},2\n" for index in range(100)))
    cluster.partition_nodes(0)
    time.sleep(5)
    run_rumordb(*build_load_arguments(cluster, "items", path))
    cluster.heal_partition()
    connection = connect_with_token(cluster, 3)
    wait_until(
        lambda: fetch_value(connection, "SELECT sum(price) FROM items") == 200,
        description="the new prices are visible at n3",
    )


@pytest.mark.parametrize("has_earlier_write", [True, pytest.param(False, id="control")])
def test_load_at_the_start_of_a_partition_ends(start_cluster, tmp_path, has_earlier_write):
    """A load that starts before an isolated node is marked as down succeeds or fails within 60 s."""
    cluster, path = start_cluster(3), write_sales(tmp_path / "sales.parquet", 1_500_000)
    cluster.run_statements("CREATE TABLE sales (id bigint PRIMARY KEY, store_id bigint)")
    time.sleep(2)
    cluster.partition_nodes(2)
    if has_earlier_write:
        cluster.connect().execute("TRUNCATE sales")
    run_rumordb(*build_load_arguments(cluster, "sales", path), check=False, timeout_seconds=60)


@pytest.mark.parametrize(
    "signal_number",
    [pytest.param(signal.SIGSTOP, id="paused"), pytest.param(signal.SIGKILL, id="control")],
)
def test_abandoned_chunk_is_not_committed_after_the_load(start_cluster, tmp_path, signal_number):
    """A chunk that was resent to another node does not undo a later DELETE. The test lasts as long as the loader's timeout."""
    cluster, path = start_cluster(3), write_sales(tmp_path / "sales.parquet", 1000)
    cluster.run_statements("CREATE TABLE sales (id bigint PRIMARY KEY, store_id bigint)")
    process_id, port = cluster.get_process_ids()[0], cluster.connect().info.port
    packet_filter = drop_packets(
        f"ip daddr {cluster.nodes[0]['address']} tcp dport {port} meta length > 3000"
    )
    with ExitStack() as cleanup:
        with packet_filter:  # It delays the COPY data until n0 is paused.
            process = cleanup.enter_context(
                run_in_new_session(*build_load_arguments(cluster, "sales", path))
            )
            connection = connect_with_token(cluster, 1)
            query = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query ILIKE 'COPY%'"
            wait_until(lambda: fetch_value(connection, query), description="n0 runs the COPY")
            os.kill(process_id, signal_number)
        assert process.wait(timeout=150) == 0, process.stdout.read()
    assert connection.execute("DELETE FROM sales").rowcount == 1000
    if signal_number == signal.SIGSTOP:
        os.kill(process_id, signal.SIGCONT)
    cluster.start_nodes()
    time.sleep(8)
    assert fetch_value(connection, "SELECT count(*) FROM sales") == 0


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
    result = load_file_with_settings(cluster, "prices", path, options="-c search_path=staging")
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


@pytest.mark.parametrize(
    "has_deferred_write", [pytest.param(True, id="deferred"), pytest.param(False, id="control")]
)
def test_load_ends_during_a_region_cut(start_cluster, tmp_path, has_deferred_write):
    """The role of the load has created its tables at n0, whose region is cut off before the load starts."""
    cluster, path = start_cluster(6, memory_mib=256), tmp_path / "prices.csv"
    path.write_text("id,run_number\n1,1\n")
    cluster.run_statements(
        CREATE_NAMED_PRICES.format(name="prices"), "CREATE TABLE jobs (name text)"
    )
    cluster.run_command("partition", cluster.nodes[0]["region"])
    wait_until(lambda: count_nodes(cluster, 1, "down") == 2)
    if has_deferred_write:
        cluster.connect(1).execute("INSERT INTO jobs VALUES ('load prices')")
    arguments = ["load", "--dsn", cluster.nodes[1]["dsn"], "--table", "prices", path]
    try:
        result = run_rumordb(*arguments, check=False, timeout_seconds=LOAD_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired as error:
        pytest.fail(f"the load has not ended after {LOAD_TIMEOUT_SECONDS} s: {error.stderr}")
    if result.returncode == 0:
        assert fetch_rows(connect_with_token(cluster, 2), "TABLE prices") == [(1, 1)]
    else:
        assert has_deferred_write and "58R01" in result.stderr, result.stderr


@pytest.mark.parametrize("column_count", [60, 1], ids=["wide_table", "control"])
def test_load_of_some_columns_fills_a_table_with_many_others(start_cluster, tmp_path, column_count):
    cluster = start_cluster(node_count=1, memory_mib=256)
    columns = ", ".join(f"attribute_{index} int" for index in range(column_count))
    cluster.run_statements(f"CREATE TABLE items (id int PRIMARY KEY, price int, {columns})")
    load_prices(cluster, tmp_path / "prices.csv", 100_000)


@pytest.mark.parametrize("repeat_count", [1250, 10], ids=["long_texts", "control"])
def test_price_list_updates_rows_with_other_large_values(start_cluster, tmp_path, repeat_count):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int, description text)",
        *(
            f"INSERT INTO items SELECT id, 1, repeat(md5(id::text), {repeat_count})"
            f" FROM generate_series({start + 1}, {start + 500}) id"
            for start in range(0, 3000, 500)
        ),
    )
    load_prices(cluster, tmp_path / "prices.csv", 3000)
