"""`rumordb load`, `backup` and `admin` during restarts and partitions."""

import datetime
import os
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psycopg
import pyarrow
import pyarrow.parquet
import pytest
from conftest import fetch_rows, fetch_value, get_binary_path, run_rumordb, wait_until


@contextmanager
def run_in_background(*arguments):
    """Start the binary and yield its Popen. The process is killed at the end of the block."""
    process = subprocess.Popen(
        [get_binary_path(), *map(str, arguments)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,
    )
    try:
        yield process
    finally:
        process.kill()
        process.wait()


@contextmanager
def drop_packets(*conditions):
    """Drop the packets that match one of the nftables `conditions` until the end of the block."""
    if os.geteuid() != 0 or not shutil.which("nft"):
        pytest.skip("the test needs root and nft")
    table_name = f"rumordb_test_{os.getpid()}"
    chain = "\n".join(
        ["type filter hook input priority 0;", *(f"{condition} drop" for condition in conditions)]
    )
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip {table_name} {{\nchain input {{\n{chain}\n}}\n}}\n",
        text=True,
        check=True,
    )
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table_name], check=True)


def block_link(cluster, first_index, second_index):
    """Drop the traffic between two nodes through their blocked_nodes_file. All other links stay open."""
    for index, peer_index in ((first_index, second_index), (second_index, first_index)):
        (cluster.directory / "config" / f"n{index}" / "blocked_nodes").write_text(f"n{peer_index}")
        if process_id := cluster.get_process_ids().get(index):
            os.kill(process_id, signal.SIGUSR1)


def run_admin(cluster, command, *arguments, **options):
    return run_rumordb("admin", command, "--data-dir", cluster.directory, *arguments, **options)


def connect_with_token(cluster, index):
    """Open a connection that is a client of its own."""
    connection = cluster.connect(index)
    connection.execute("SET rumordb.session_token = ''")
    return connection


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
        with run_in_background(*build_load_arguments(cluster, table_name, path)) as process:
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
    with run_in_background(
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
                run_in_background(*build_load_arguments(cluster, "sales", path))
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


@pytest.mark.parametrize("restarted_index", [0, pytest.param(2, id="control")])
def test_backup_keeps_its_cut_after_a_restart_of_the_node_in_its_dsn(
    start_cluster, tmp_path, restarted_index
):
    """A backup ends although one node restarts and nodes are added while it runs."""
    cluster, directory = start_cluster(3), tmp_path / "backup"
    cluster.run_statements(
        "CREATE TABLE sales AS SELECT id, md5(id::text) FROM generate_series(1, 1500000) AS id"
    )
    with run_in_background(
        "backup", "--dsn", cluster.nodes[0]["dsn"], "--connections", 1, directory
    ) as process:
        while process.poll() is None and not (directory / "tables/sales/0.parquet").exists():
            time.sleep(0.001)
        process.send_signal(signal.SIGSTOP)  # The pause stands for the duration of a large backup.
        cluster.restart_nodes(restarted_index)
        run_admin(cluster, "add-node", "--count", 3)
        cluster.run_command("start")
        time.sleep(20)
        process.send_signal(signal.SIGCONT)
        assert process.wait(timeout=60) == 0, process.stdout.read()


@pytest.mark.parametrize("is_link_blocked", [True, pytest.param(False, id="control")])
def test_drain_ends_behind_one_broken_link(start_cluster, is_link_blocked):
    """A drain ends if the draining node reaches all nodes but one of its successors, which all others reach."""
    cluster = start_cluster(6, memory_mib=256)  # n3 takes over the replicas of n0.
    cluster.run_statements("CREATE TABLE sales AS SELECT generate_series(1, 1000) AS id")
    if is_link_blocked:
        block_link(cluster, 0, 3)
    run_admin(cluster, "remove-node", "n0", timeout_seconds=60)


@pytest.mark.parametrize("coordinator_index", [0, pytest.param(2, id="control")])
def test_dead_removal_is_refused_behind_one_broken_link(start_cluster, coordinator_index):
    """`--dead` is refused for a node that serves clients and reaches a majority, whichever node takes the command."""
    cluster = start_cluster(3, memory_mib=256)
    block_link(cluster, 0, 1)
    connection = connect_with_token(cluster, 0)

    def is_peer_down():
        connection.execute(
            "SELECT * FROM system.replicas"
        )  # A failure is detected only on a link that is in use.
        return fetch_value(connection, "SELECT state FROM system.nodes WHERE node = 'n1'") == "down"

    wait_until(is_peer_down, description="n0 lists n1 as down")
    assert (
        fetch_value(
            connect_with_token(cluster, 2), "SELECT count(*) FROM system.nodes WHERE state = 'up'"
        )
        == 3
    )
    result = run_rumordb(
        "admin",
        "remove-node",
        "--dsn",
        cluster.nodes[coordinator_index]["dsn"],
        "--dead",
        "n1",
        check=False,
    )
    assert result.returncode != 0, result.stdout


@pytest.mark.parametrize(
    "steps",
    [
        pytest.param(("trust", "issue", "revoke"), id="rotated"),
        pytest.param(("trust",), id="control"),
    ],
)
def test_dead_node_that_returns_after_a_certificate_rotation_refuses_writes(start_cluster, steps):
    """A node that was removed as dead and exchanges heartbeats with the members acknowledges no further write."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    dsn, config_directory = cluster.nodes[2]["dsn"], cluster.directory / "config"
    host_directory = shutil.copytree(
        config_directory / "n2", cluster.directory / "host" / "n2"
    )  # The files on n2's machine.
    cluster.kill_nodes(2)
    wait_until(
        lambda: run_admin(cluster, "remove-node", "--dead", "n2", check=False).returncode == 0,
        description="n2 is removed",
    )
    for step in steps:
        run_rumordb("admin", "rotate-certificates", "--config-dir", config_directory, step)
        cluster.run_command("stop")
        cluster.run_command("start")
    with run_in_background("node", "--config", host_directory / "node.toml"):
        time.sleep(20)
        with (
            pytest.raises(psycopg.OperationalError),
            psycopg.connect(dsn, autocommit=True) as connection,
        ):
            connection.execute("INSERT INTO sales VALUES (1)")


def test_backup_of_a_shrunken_cluster_waits_for_the_memory_of_its_other_files(
    start_cluster, tmp_path
):
    """Each of 3 nodes has 36 partitions, and the memory for 2 files at a time."""
    cluster = start_cluster(36, memory_mib=128, thread_count=1)
    cluster.run_statements("CREATE TABLE sales (id bigint PRIMARY KEY, label text)")
    connection = connect_with_token(cluster, 0)
    for start in range(0, 1_800_000, 30_000):
        connection.execute(
            f"INSERT INTO sales SELECT id, md5(id::text) FROM generate_series({start + 1}, {start + 30_000}) id"
        )
    node_names = [f"n{index}" for index in range(3, 36)]
    run_admin(cluster, "remove-node", *node_names, timeout_seconds=400)
    result = run_rumordb("backup", "--dsn", cluster.nodes[0]["dsn"], tmp_path / "backup")
    assert "saved 1800000 rows" in result.stdout


@pytest.mark.parametrize("is_last_record", [False, True])
def test_export_fails_at_a_damaged_log_but_not_at_a_torn_one(start_cluster, is_last_record):
    cluster = start_cluster(1)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    for sale_id in range(10):
        cluster.run_statements(f"INSERT INTO sales VALUES ({sale_id})")
    cluster.kill_nodes()
    data_directory = Path(cluster.nodes[0]["data_directory"])
    [log_path] = data_directory.glob("storage/*.log")
    contents = bytearray(log_path.read_bytes())
    contents[-1 if is_last_record else len(contents) // 2] ^= 1
    log_path.write_bytes(contents)
    result = subprocess.run(
        [get_binary_path(), "replica", "export", "--data-dir", data_directory, "--partition", "0"],
        capture_output=True,
        check=False,
    )
    assert (result.returncode == 0) == is_last_record
    assert (b"is damaged" in result.stderr) != is_last_record
