"""A restore that resends one part of a row, and the limit of grants under repeated scripts."""

import hashlib
import os
import signal
import socket
import subprocess
import threading
import time
from contextlib import contextmanager, suppress

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, read_process_file, run_rumordb, wait_until
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from test_backup import get_dsn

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


@pytest.mark.parametrize("has_revocation", [True, False], ids=["revocation", "control"])
def test_repeated_privilege_script_keeps_the_access_of_its_roles(start_cluster, has_revocation):
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection, roles = cluster.connect(), [f"store_{index}" for index in range(1400)]
    connection.execute("; ".join(f"CREATE ROLE {role}" for role in roles))
    connection.execute("ALTER ROLE store_7 LOGIN PASSWORD 'secret'")
    connection.execute("; ".join(f"CREATE TABLE sales_{index} (id int)" for index in range(4)))
    tables = "ALL TABLES IN SCHEMA public"
    for _ in range(2):
        with suppress(psycopg.errors.ProgramLimitExceeded):
            for start in range(0, len(roles) * has_revocation, 200):
                connection.execute(
                    f"REVOKE ALL ON {tables} FROM {', '.join(roles[start : start + 200])}"
                )
            connection.execute(f"GRANT SELECT, INSERT ON {tables} TO {', '.join(roles)}")
    store = cluster.connect(user="store_7", password="secret")
    store.execute("INSERT INTO sales_0 VALUES (1)")
    assert fetch_rows(store, "TABLE sales_0") == [(1,)]
