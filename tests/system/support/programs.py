"""The programs of PostgreSQL, and other servers that tests start."""

import glob
import os
import shutil
import signal
import socket
import subprocess
from contextlib import ExitStack, suppress

import psycopg
import pytest

from support.cluster import ROLE_PASSWORD, wait_until


def find_program(name):
    """Return the path of `name`. Debian keeps the server programs of PostgreSQL outside PATH."""
    directories = [os.environ["PATH"], *glob.glob("/usr/lib/postgresql/*/bin")]
    path = shutil.which(name, path=os.pathsep.join(directories))
    assert path, f"{name} is missing: run .ci/install"
    return path


def build_unprivileged_command(name, *arguments):
    """Return the command of a server that refuses to run as root. In a new user namespace it has no privileges."""
    prefix = [find_program("unshare"), "--user"] if os.geteuid() == 0 else []
    return [*prefix, find_program(name), *map(str, arguments)]


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def is_accepting_connections(dsn):
    with suppress(psycopg.OperationalError), psycopg.connect(dsn, connect_timeout=5):
        return True
    return False


def build_role_dsn(cluster, index, role):
    return psycopg.conninfo.make_conninfo(
        cluster.nodes[index]["dsn"], user=role, password=ROLE_PASSWORD
    )


def run_pg_dump(dsn, *options):
    return subprocess.run(
        [find_program("pg_dump"), *options, dsn],
        capture_output=True,
        text=True,
        timeout=120,
        check=False,
    )


@pytest.fixture
def postgres_dsn(tmp_path):
    """The DSN of a new PostgreSQL server."""
    data_directory, port = tmp_path / "postgres", find_free_port()
    options = [
        "-D",
        data_directory,
        "-U",
        "postgres",
        "-A",
        "trust",
        "--locale=C.UTF-8",
        "--no-sync",
    ]
    subprocess.run(build_unprivileged_command("initdb", *options), check=True, capture_output=True)
    command = build_unprivileged_command(
        "postgres", "-D", data_directory, "-p", port, "-k", "", "-h", "127.0.0.1"
    )
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            dsn = f"postgresql://postgres@127.0.0.1:{port}/postgres"
            wait_until(
                lambda: is_accepting_connections(dsn), description="PostgreSQL accepts connections"
            )
            yield dsn
        finally:
            process.send_signal(signal.SIGINT)
    shutil.rmtree(data_directory)


@pytest.fixture
def start_pgbouncer(tmp_path):
    """A function that starts PgBouncer before `server_dsn`, and returns the DSN of its database `rumordb`.

    The nodes refuse its other database name, `alias`, so a client with that name cannot bypass PgBouncer.
    """
    with ExitStack() as cleanup:

        def start_process(server_dsn, pool_mode, pool_size=1, settings=""):
            port, parameters = find_free_port(), psycopg.conninfo.conninfo_to_dict(server_dsn)
            server = " ".join(f"{name}={value}" for name, value in parameters.items())
            config_path = tmp_path / "pgbouncer.ini"
            config_path.write_text(
                f"[databases]\nalias = {server}\nrumordb = {server}\n"
                f"[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\n"
                f"auth_type = any\npool_mode = {pool_mode}\ndefault_pool_size = {pool_size}\n{settings}"
            )
            process = subprocess.Popen(build_unprivileged_command("pgbouncer", config_path))
            cleanup.callback(process.wait)
            cleanup.callback(process.kill)

            def is_listening():
                assert process.poll() is None, f"PgBouncer exited with status {process.returncode}"
                with socket.socket() as probe:
                    return probe.connect_ex(("127.0.0.1", port)) == 0

            wait_until(is_listening, description="PgBouncer accepts connections")
            return f"postgresql://{parameters['user']}:{parameters['password']}@127.0.0.1:{port}/rumordb"

        yield start_process
