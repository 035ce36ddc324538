"""`rumordb backup` and `rumordb restore`."""

import hashlib
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import psycopg
import pyarrow
import pyarrow.ipc
import pyarrow.parquet
import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from support.cluster import (
    ROLE_PASSWORD,
    fetch_rows,
    fetch_value,
    get_binary_path,
    get_dsn,
    get_node_paths,
    read_process_file,
    run_admin,
    run_in_background,
    run_in_new_session,
    run_rumordb,
    wait_until,
)
from support.connections import connect_with_token, count_rows
from support.loading import (
    back_up_and_restore,
    load_file,
    pause_during_copy,
    run_during_drain,
    write_random_rows,
)
from support.node_states import count_nodes

STATEMENTS = (
    "SELECT sum(price) FROM items",
    "INSERT INTO baskets SELECT generate_series(1, 5000)",
)
PROXY_MARK = 1


@contextmanager
def run_failover_proxy(cluster, min_byte_count, max_byte_count):
    """Yield the DSN of a proxy for n0, and an event. Unmarked connections to the SQL ports are refused.

    At the first COMMIT after a number of bytes between `min_byte_count` and `max_byte_count`, n0 is paused.
    The proxy then forwards it, closes only the client's side of the connection, sets the event and fails
    over to n1. n0 resumes at the end of the block.
    """
    options = [conninfo_to_dict(node["dsn"]) for node in cluster.nodes]
    addresses = [(option["host"], int(option["port"])) for option in options]
    listener, has_failed_over = socket.create_server(("127.0.0.1", 0)), threading.Event()
    process_id = cluster.get_process_ids()[0]

    def forward_data(source, target, is_request):
        byte_count = 0
        with suppress(OSError):
            while data := source.recv(1 << 20):
                byte_count += len(data)
                is_commit = is_request and b"COMMIT; SHOW" in data
                is_trigger = is_commit and min_byte_count < byte_count < max_byte_count
                if is_trigger and not has_failed_over.is_set():
                    os.kill(process_id, signal.SIGSTOP)
                    wait_until(lambda: "State:\tT" in read_process_file(process_id, "status"))
                    has_failed_over.set()
                    target.sendall(data)
                    source.shutdown(socket.SHUT_RDWR)
                    return
                target.sendall(data)
                byte_count *= not is_commit
        for connection in (source, target):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        with suppress(OSError):
            while True:
                client, server = listener.accept()[0], socket.socket()
                server.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, PROXY_MARK)
                server.connect(addresses[has_failed_over.is_set()])
                for arguments in [(client, server, True), (server, client, False)]:
                    threading.Thread(target=forward_data, args=arguments, daemon=True).start()

    rules = "".join(
        f"ip daddr {host} tcp dport {port} meta mark != {PROXY_MARK} tcp flags syn reject with tcp reset\n"
        for host, port in addresses
    )
    table = (
        f"table ip proxy {{\nchain output {{\ntype filter hook output priority 0\n{rules}}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    threading.Thread(target=accept_connections, daemon=True).start()
    try:
        host, port = listener.getsockname()
        dsn = make_conninfo(get_dsn(cluster), host=host, port=port, sslmode="disable")
        yield dsn, has_failed_over
    finally:
        os.kill(process_id, signal.SIGCONT)
        listener.shutdown(socket.SHUT_RDWR)
        subprocess.run(["nft", "delete", "table", "ip", "proxy"], check=True)


def test_restored_view_of_a_dropped_owner_keeps_its_privileges(start_cluster, tmp_path):
    """The view is unreadable until it gets a new owner, and then reads with that owner's privileges."""
    source, target = start_cluster(node_count=1), start_cluster(node_count=1)
    source.run_statements(
        "CREATE TABLE salaries (id int PRIMARY KEY)",
        "INSERT INTO salaries VALUES (1)",
        "CREATE ROLE author",
        f"CREATE ROLE analyst LOGIN PASSWORD '{ROLE_PASSWORD}'",
        "CREATE VIEW employees AS SELECT id FROM salaries",
        "GRANT SELECT ON employees TO analyst",
        "ALTER VIEW employees OWNER TO author",
        "DROP ROLE author",
    )
    back_up_and_restore(source, target, tmp_path / "backup")
    for cluster in (source, target):
        analyst = cluster.connect(role="analyst")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            analyst.execute("SELECT * FROM employees")
        cluster.run_statements("ALTER VIEW employees OWNER TO rumordb")
        assert fetch_rows(analyst, "SELECT * FROM employees") == [(1,)]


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


@pytest.mark.parametrize(
    "options", [pytest.param((), id="default"), pytest.param(("--connections", 1), id="control")]
)
def test_queries_and_writes_continue_during_a_backup(start_cluster, tmp_path, options):
    """Each of the three remaining nodes stores all 12 partitions."""
    cluster = start_cluster(12, memory_mib=256)
    names = [f"n{index}" for index in range(3, 12)]
    run_rumordb("admin", "remove-node", "--data-dir", cluster.directory, *names)
    cluster.run_statements(
        "CREATE TABLE items AS SELECT id, 1 AS price FROM generate_series(1, 100) id",
        "CREATE TABLE baskets (id int)",
        "CREATE TABLE sales (id int, receipt text)",
        *["INSERT INTO sales SELECT id, md5(id::text) FROM generate_series(1, 50000) id"] * 20,
    )
    connection, errors = connect_with_token(cluster, 0), Counter()

    def write_backups():
        for name in "abc":
            run_rumordb("backup", "--dsn", cluster.nodes[0]["dsn"], *options, tmp_path / name)

    with ThreadPoolExecutor() as executor:
        backups = executor.submit(write_backups)
        while not backups.done():
            for statement in STATEMENTS:
                try:
                    connection.execute(statement)
                except psycopg.Error as error:
                    errors[statement, error.sqlstate] += 1
        backups.result()
    assert not errors


@pytest.mark.parametrize("is_cut_lost", [True, pytest.param(False, id="control")])
def test_successful_backup_holds_the_writes_before_its_start(
    start_cluster, spawn_node, tmp_path, is_cut_lost
):
    """The backup starts at n0 while n2 catches up. With `is_cut_lost`, all nodes crash and n2 returns first."""
    cluster, directory = start_cluster(3), tmp_path / "backup"
    cluster.create_roles("shop")
    writer = cluster.connect(0, "shop")
    writer.execute("CREATE TABLE sales (id int PRIMARY KEY, note text)")
    writer.execute("CALL rumordb.wait_until_visible()")
    cluster.partition_nodes(2)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 1)
    for first_id in range(0, 1_500_000, 100_000):
        writer.execute(
            "INSERT INTO sales SELECT id, md5(id::text) || md5((-id)::text) "
            f"FROM generate_series({first_id}, {first_id + 99_999}) AS id"
        )
    writer.execute("CALL rumordb.wait_until_visible()")
    cluster.heal_partition()
    wait_until(lambda: count_nodes(cluster, 0, "up") == 3)
    dsn = cluster.nodes[0]["dsn"]
    with run_in_new_session("backup", "--dsn", dsn, "--connections", 1, directory) as process:
        while process.poll() is None and not (directory / "tables/sales/0.parquet").exists():
            time.sleep(0.001)
        if is_cut_lost:
            cluster.kill_nodes()
            spawn_node(*get_node_paths(cluster, 2))
        output, _ = process.communicate(timeout=200)
    print(output)
    assert is_cut_lost or process.returncode == 0
    if process.returncode == 0:
        paths = directory.glob("tables/sales/*.parquet")
        assert sum(pyarrow.parquet.read_metadata(path).num_rows for path in paths) == 1_500_000


@pytest.mark.parametrize("is_cut_lost", [True, pytest.param(False, id="control")])
def test_backup_restores_after_a_restart_of_all_nodes(start_cluster, tmp_path, is_cut_lost):
    """With `is_cut_lost`, added nodes split the partitions that the backup has yet to read."""
    cluster, directory = start_cluster(3), tmp_path / "backup"
    cluster.run_statements(
        "CREATE TABLE sales AS SELECT id, md5(id::text) FROM generate_series(1, 1500000) AS id"
    )
    dsn = cluster.nodes[0]["dsn"]
    with run_in_new_session("backup", "--dsn", dsn, "--connections", 1, directory) as process:
        while process.poll() is None and not (directory / "tables/sales/0.parquet").exists():
            time.sleep(0.001)
        process.send_signal(signal.SIGSTOP)  # The pause stands for the duration of a large backup.
        cluster.restart_nodes()
        if is_cut_lost:
            run_admin(cluster, "add-node", "--count", 3)
            cluster.run_command("start")
            time.sleep(20)
        process.send_signal(signal.SIGCONT)
        output, _ = process.communicate(timeout=120)
        assert process.returncode == 0, output
    assert is_cut_lost or "starting again" not in output
    cluster.kill_nodes()
    target = start_cluster(1)
    run_rumordb("restore", "--dsn", target.nodes[0]["dsn"], directory)
    rows = fetch_rows(target.connect(), "SELECT count(*), sum(id) FROM sales")
    assert rows == [(1_500_000, sum(range(1_500_001)))]


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""], ids=["primary_key", "hidden_key"])
def test_restore_keeps_each_value_of_a_row_above_the_commit_limit(start_cluster, tmp_path, key):
    source, target = (start_cluster(node_count=1, memory_mib=256) for _ in range(2))
    pages = [f"page_{index}" for index in range(6)]
    columns = ", ".join(f"{page} bytea NOT NULL DEFAULT 'a' CHECK ({page} <> '')" for page in pages)
    connection = source.connect()
    connection.execute(f"CREATE TABLE scans (id int {key}, title text, note text, {columns})")
    connection.execute("INSERT INTO scans (id, title) SELECT generate_series(1, 100), 'title'")
    values = [os.urandom(size) for size in [15_000_000] + [3_900_000] * 5]
    for page, value in zip(pages, values, strict=True):
        connection.execute(f"UPDATE scans SET {page} = %b WHERE id = 50", [value])
    back_up_and_restore(source, target, tmp_path / "backup")
    connection = target.connect()
    query = "SELECT count(*), sum(id), count(title), count(note) FROM scans"
    assert fetch_rows(connection, query) == [(100, 5050, 100, 0)]
    for page, value in zip(pages, values, strict=True):
        digest = fetch_value(connection, f"SELECT md5({page}) FROM scans WHERE id = 50")
        assert digest == hashlib.md5(value).hexdigest()
    assert fetch_rows(connection, "SELECT kind FROM system.conflicts") == []


@pytest.mark.parametrize("update_count", [5, 1], ids=["divided_row", "control"])
def test_restore_keeps_the_values_of_a_row_whose_insert_is_resent(
    start_cluster, tmp_path, update_count
):
    """The paused node commits its copy of the insert after the restore has succeeded."""
    source, target = start_cluster(node_count=1, memory_mib=256), start_cluster(memory_mib=256)
    pages = [f"page_{index}" for index in range(update_count + 1)]
    values = [os.urandom(size) for size in [15_000_000] + [3_900_000] * update_count]
    connection = source.connect()
    connection.execute(f"CREATE TABLE scans (id int PRIMARY KEY, {' bytea, '.join(pages)} bytea)")
    connection.execute("INSERT INTO scans (id) VALUES (1)")
    for page, value in zip(pages, values, strict=True):
        connection.execute(f"UPDATE scans SET {page} = %b WHERE id = 1", [value])
    run_rumordb("backup", "--dsn", get_dsn(source), tmp_path / "backup")
    with run_failover_proxy(target, 15_000_000, 20_000_000) as (dsn, has_failed_over):
        result = run_rumordb("restore", "--dsn", dsn, tmp_path / "backup", check=False)
        assert has_failed_over.is_set()
    if update_count > 1 and "40003" in result.stderr:
        return
    assert result.returncode == 0, result.stderr
    time.sleep(8)
    connection = target.connect(1)
    digests = [fetch_value(connection, f"SELECT md5({page}) FROM scans") for page in pages]
    assert digests == [hashlib.md5(value).hexdigest() for value in values]


def test_backup_has_a_version_that_the_first_release_refuses(start_cluster, tmp_path):
    """Release 0.1.0 reads version 1, and ignores owners, comments and the sources of views."""
    cluster = start_cluster(node_count=1)
    run_rumordb("backup", "--dsn", cluster.nodes[0]["dsn"], tmp_path / "backup")
    assert '"version": 4' in (tmp_path / "backup" / "manifest.json").read_text()


def test_backup_of_commit_629d09a_restores(start_cluster, tmp_path):
    """That release could write this backup of version 1, but not restore it."""
    cluster = start_cluster(node_count=1)
    shutil.unpack_archive(Path(__file__).with_name("backup-629d09a.tar.gz"), tmp_path)
    run_rumordb("restore", "--dsn", cluster.nodes[0]["dsn"], tmp_path / "backup")
    analyst = cluster.connect(role="analyst")
    rows = fetch_rows(analyst, "SELECT id, price, valid_until::text FROM shop.current_prices")
    assert rows == [(1, 5, "infinity")]
    assert fetch_value(analyst, "SELECT col_description('shop.prices'::regclass, 2)") == "in cents"


@pytest.mark.xfail_cases("all_permits", reason="a known issue")
@pytest.mark.parametrize("paused_count", [2, 1], ids=["all_permits", "control"])
def test_backup_succeeds_beside_paused_backups(start_cluster, tmp_path, paused_count):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE sales (id int, receipt text)",
        *["INSERT INTO sales SELECT n, md5(random()::text) FROM generate_series(1, 50000) n"] * 40,
    )
    arguments, processes = ["backup", "--dsn", cluster.nodes[0]["dsn"]], []
    try:
        for index in range(paused_count):
            directory = tmp_path / f"paused{index}"
            processes.append(subprocess.Popen([get_binary_path(), *arguments, directory]))
            wait_until(lambda directory=directory: list(directory.glob("tables/*/*")))
            processes[-1].send_signal(signal.SIGSTOP)
        time.sleep(32)
        run_rumordb(*arguments, tmp_path / "backup")
    finally:
        for process in processes:
            process.kill()
            process.wait()


@pytest.mark.parametrize("restarted_index", [0, pytest.param(2, id="control")])
def test_backup_keeps_its_cut_after_a_restart_of_the_node_in_its_dsn(
    start_cluster, tmp_path, restarted_index
):
    """A backup ends although one node restarts and nodes are added while it runs."""
    cluster, directory = start_cluster(3), tmp_path / "backup"
    cluster.run_statements(
        "CREATE TABLE sales AS SELECT id, md5(id::text) FROM generate_series(1, 1500000) AS id"
    )
    with run_in_new_session(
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


@pytest.mark.parametrize("has_void_commit", [True, False], ids=["void_commit", "control"])
def test_backup_succeeds_after_the_loss_of_the_disk_of_its_node(
    start_cluster, tmp_path, has_void_commit
):
    cluster, directory = start_cluster(3), tmp_path / "backup"
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, note text)",
        "INSERT INTO sales SELECT id, md5(id::text) FROM generate_series(1, 400000) id",
    )
    time.sleep(3)  # All replicas receive the rows.
    cluster.partition_nodes(0)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 2)
    if has_void_commit:
        cluster.connect(0).execute("UPDATE sales SET note = 'paid' WHERE id = 1")
    dsn = cluster.nodes[0]["dsn"]
    with run_in_new_session("backup", "--dsn", dsn, "--connections", 1, directory) as process:
        while process.poll() is None and not (directory / "tables/sales/0.parquet").exists():
            time.sleep(0.001)
        process.send_signal(signal.SIGSTOP)
        cluster.kill_nodes()
        cluster.heal_partition()
        shutil.rmtree(cluster.nodes[0]["data_directory"])
        cluster.start_nodes()
        process.send_signal(signal.SIGCONT)
        output, _ = process.communicate(timeout=35)
    assert process.returncode == 0, output


@pytest.mark.parametrize("update_count", [7, 2], ids=["above_the_limit", "control"])
def test_backup_of_a_grown_row_restores(start_cluster, tmp_path, update_count):
    """Each update sets less than the limit of 32 MiB divided by the 8 `bytea` columns."""
    source, target = (start_cluster(node_count=1, memory_mib=256) for _ in range(2))
    columns = ", ".join(f"page_{index} bytea" for index in range(8))
    connection = source.connect()
    connection.execute(f"CREATE TABLE scans (id int PRIMARY KEY, {columns})")
    connection.execute("INSERT INTO scans (id, page_0) VALUES (1, %b)", [os.urandom(15_000_000)])
    for index in range(1, update_count + 1):
        try:
            statement = f"UPDATE scans SET page_{index} = %b WHERE id = 1"
            connection.execute(statement, [os.urandom(3_000_000)])
        except psycopg.errors.ProgramLimitExceeded:
            break
    back_up_and_restore(source, target, tmp_path / "backup")
    assert fetch_rows(target.connect(), "SELECT id FROM scans") == [(1,)]
