"""Local clusters of the release binary, and the basic functions of all tests."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psycopg
import pytest

ROLE_PASSWORD = "test-password"
with_control = pytest.mark.parametrize("is_interrupted", [True, False], ids=["fault", "control"])


def get_binary_path():
    if "RUMORDB" not in os.environ:
        pytest.exit(
            "set the environment variable RUMORDB to the path of the rumordb binary", returncode=2
        )
    return os.path.abspath(os.environ["RUMORDB"])


def run_rumordb(*arguments, check=True, timeout_seconds=180):
    """Run the binary and return its CompletedProcess. With `check`, a nonzero exit status fails the test."""
    result = subprocess.run(
        [get_binary_path(), *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=timeout_seconds,
        check=False,
    )
    assert not check or result.returncode == 0, (
        f"rumordb {arguments[:2]} exited with {result.returncode}: {result.stderr}"
    )
    return result


def wait_until(predicate, timeout_seconds=30, description="the predicate is true"):
    """Poll `predicate` and return its first true result. Fail the test after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        assert time.monotonic() < deadline, (
            f"timeout after {timeout_seconds} s of waiting until {description}"
        )
        time.sleep(0.05)
    return result


def fetch_rows(connection, query, parameters=None):
    return connection.execute(query, parameters).fetchall()


def fetch_value(connection, query, parameters=None):
    """Return the only column of the only row of `query`."""
    [(value,)] = fetch_rows(connection, query, parameters)
    return value


def read_process_file(process_id, name):
    """Return the text of /proc/`process_id`/`name`, or "" if the process has exited."""
    try:
        # A reused process id can belong to a program whose name or arguments are not UTF-8.
        return Path(f"/proc/{process_id}/{name}").read_text(errors="replace")
    except OSError:
        return ""


def read_panic_messages(directory):
    """Return the lines that report a panic in the logs in `directory`."""
    logs = (path.read_text(errors="replace") for path in directory.glob("*.log"))
    return [line for log in logs for line in log.splitlines() if "panicked" in line]


class Cluster:
    """A local cluster whose nodes are addressed by index.

    A thread samples each node's RssAnon. It sends SIGKILL to a node above twice `memory_mib`, and adds the node's
    index to `guard_killed_indexes`.
    """

    def __init__(self, directory, node_count, region_count, memory_mib, thread_count):
        self.directory, self.node_count, self.memory_mib = directory, node_count, memory_mib
        self.start_options = [
            "--nodes",
            node_count,
            "--regions",
            region_count,
            "--memory-mib",
            memory_mib,
            "--threads",
            thread_count,
        ]
        self.connections, self.guard_killed_indexes = [], set()
        self.peak_memory_mib = (
            0  # The largest RssAnon of one node since the start or reset_peak_memory().
        )
        self.is_closed = threading.Event()
        threading.Thread(target=self.monitor_memory, daemon=True).start()

    @property
    def nodes(self):
        """The entries of cluster.json: name, region, address, pid, dsn and data_directory."""
        try:
            return json.loads((self.directory / "cluster.json").read_text())["nodes"]
        except (OSError, ValueError):
            return []

    def run_command(self, command, *arguments, **options):
        """Run `rumordb cluster COMMAND` on this cluster. `options` are those of run_rumordb."""
        return run_rumordb("cluster", command, "--data-dir", self.directory, *arguments, **options)

    def connect(self, index=0, role=None, **options):
        """Open an autocommit connection to node `index`, as the default role or as a `role` from create_roles()."""
        credentials = {"user": role, "password": ROLE_PASSWORD} if role else {}
        connection = psycopg.connect(
            self.nodes[index]["dsn"],
            **{"autocommit": True, "connect_timeout": 15, **credentials, **options},
        )
        self.connections.append(connection)
        return connection

    def run_statements(self, *statements, index=0):
        """Run `statements` at node `index`, and wait until they are visible at every reachable node."""
        with self.connect(index) as connection:
            for statement in (*statements, "CALL rumordb.wait_until_visible()"):
                connection.execute(statement)

    def create_roles(self, *roles):
        """Create superuser roles. Connections with different roles are different clients."""
        self.run_statements(
            *(f"CREATE ROLE {role} LOGIN SUPERUSER PASSWORD '{ROLE_PASSWORD}'" for role in roles)
        )

    def get_process_ids(self):
        """Return {node index: process id} for the running nodes."""
        return {
            index: node["pid"]
            for index, node in enumerate(self.nodes)
            if f"{self.directory}/" in read_process_file(node.get("pid"), "cmdline")
        }

    def start_nodes(self, **options):
        """Start the nodes that are not running."""
        return self.run_command("start", *self.start_options, **options)

    def kill_nodes(self, *indexes):
        """Send SIGKILL to the nodes `indexes` (default: all), and wait until their threads have exited."""
        process_ids = [
            process_id
            for index, process_id in self.get_process_ids().items()
            if not indexes or index in indexes
        ]
        for process_id in process_ids:
            with suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)

        def has_exited(process_id):
            status = read_process_file(process_id, "status")
            return not status or ("State:\tZ" in status and "Threads:\t1\n" in status)

        wait_until(
            lambda: all(map(has_exited, process_ids)),
            description=f"processes {process_ids} have exited",
        )

    def restart_nodes(self, *indexes):
        """Kill the nodes `indexes` (default: all) if they are running, then start every node that is not running."""
        self.kill_nodes(*indexes)
        self.start_nodes()

    def partition_nodes(self, *indexes):
        """Drop the traffic between the nodes `indexes` and the others, until heal_partition()."""
        self.run_command("partition", *(f"n{index}" for index in indexes))

    def heal_partition(self):
        self.run_command("heal")

    def get_memory_mib(self):
        """Return {node index: RssAnon in MiB} for the running nodes."""
        statuses = {
            index: read_process_file(process_id, "status")
            for index, process_id in self.get_process_ids().items()
        }
        return {
            index: int(status.split("RssAnon:")[1].split()[0]) // 1024
            for index, status in statuses.items()
            if "RssAnon:" in status
        }

    def reset_peak_memory(self):
        self.peak_memory_mib = max(self.get_memory_mib().values(), default=0)

    def get_cpu_seconds(self):
        """Return the sum of the user and system CPU time of the running nodes."""
        fields = [
            read_process_file(process_id, "stat").rpartition(")")[2].split()
            for process_id in self.get_process_ids().values()
        ]
        return sum(int(tick_count) for row in fields for tick_count in row[11:13]) / os.sysconf(
            "SC_CLK_TCK"
        )

    def monitor_memory(self):
        while not self.is_closed.wait(0.05):
            for index, memory_mib in self.get_memory_mib().items():
                self.peak_memory_mib = max(self.peak_memory_mib, memory_mib)
                if memory_mib > 2 * self.memory_mib:
                    print(
                        f"memory guard: SIGKILL for n{index} at RssAnon={memory_mib} MiB, memory_mib={self.memory_mib}"
                    )
                    self.guard_killed_indexes.add(index)
                    self.kill_nodes(index)

    def close(self):
        """Kill the nodes and remove their data directories. The logs stay in `directory`/logs, and must have no panic."""
        self.kill_nodes()
        self.is_closed.set()
        for connection in self.connections:
            connection.close()
        for node in self.nodes:
            shutil.rmtree(node["data_directory"], ignore_errors=True)
        assert read_panic_messages(self.directory / "logs") == []


@pytest.fixture
def start_cluster(tmp_path):
    """A function that starts a Cluster under tmp_path. The end of the test kills its nodes."""
    clusters = []
    with ExitStack() as cleanup:

        def create_cluster(node_count=3, region_count=None, memory_mib=512, thread_count=2):
            cluster = Cluster(
                tmp_path / f"cluster{len(clusters)}",
                node_count,
                region_count or min(3, node_count),
                memory_mib,
                thread_count,
            )
            clusters.append(cluster)
            cleanup.callback(cluster.close)
            cluster.start_nodes()
            return cluster

        yield create_cluster


@pytest.fixture
def spawn_node():
    """A function that starts one node from `config_path`, appends its log to `log_path` and returns its Popen."""
    processes = []

    def spawn_process(config_path, log_path):
        with open(log_path, "a") as log_file:
            processes.append(
                subprocess.Popen(
                    [get_binary_path(), "node", "--config", config_path],
                    stdout=log_file,
                    stderr=log_file,
                )
            )
        return processes[-1]

    yield spawn_process
    for process in processes:
        process.kill()
        process.wait()


def get_dsn(cluster, index=0):
    return cluster.nodes[index]["dsn"]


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


def get_node_paths(cluster, index):
    """Return the paths of the node.toml and of the log of node `index`."""
    return (
        cluster.directory / "config" / f"n{index}" / "node.toml",
        cluster.directory / "logs" / f"n{index}.log",
    )


def is_ready(node):
    try:
        return (
            urllib.request.urlopen(f"http://{node['http_address']}/ready", timeout=2).status == 200
        )
    except OSError:
        return False


def use_near_mirrors(cluster):
    """Restart all nodes with the setting that omits the copy in another region."""
    cluster.run_command("stop")
    for path in cluster.directory.rglob("node.toml"):
        path.write_text('mirror = "near"\n' + path.read_text())
    cluster.start_nodes()


@contextmanager
def run_in_new_session(*arguments):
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


def run_admin(cluster, command, *arguments, **options):
    return run_rumordb("admin", command, "--data-dir", cluster.directory, *arguments, **options)


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, capture_output=True)


@contextmanager
def pause_node(cluster, index):
    process_id = cluster.get_process_ids()[index]
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


def start_small_cluster(start_cluster, *statements, node_count=3):
    cluster = start_cluster(node_count=node_count, memory_mib=256, thread_count=1)
    cluster.run_statements(*statements)
    return cluster


def run_admin_at_node(cluster, command, *arguments, index=0, **options):
    """Run `rumordb admin COMMAND` through node `index`."""
    location = ["--data-dir", cluster.directory, "--dsn", cluster.nodes[index]["dsn"]]
    return run_rumordb("admin", command, *location, *arguments, **options)
