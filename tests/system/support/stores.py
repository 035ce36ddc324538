"""Store nodes, and links to their gateways that a test can cut."""

import json
import os
import re
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, suppress

import psycopg
import pytest

from support.cluster import (
    fetch_rows,
    fetch_value,
    get_binary_path,
    pause_node,
    read_panic_messages,
    run_admin,
    wait_until,
)

TIMEOUT_SECONDS = 120
SHOP_SETUP = (
    """CREATE TABLE sales (sale_id bigint PRIMARY KEY, store_id int NOT NULL, item_id int NOT NULL,
        quantity int NOT NULL DEFAULT 1 CHECK (quantity > 0), note text)""",
    "CREATE TABLE payments (sale_id bigint, store_id int, amount numeric(10, 2))",
    "CREATE TABLE items (item_id int PRIMARY KEY, price numeric(10, 2) NOT NULL)",
    "INSERT INTO items VALUES (1, 2.50), (2, 10.00)",
    """CREATE PUBLICATION shop FOR TABLE sales WHERE (store_id = current_store()),
        payments WHERE (store_id = current_store()), items""",
)
STOCK_SETUP = (
    """CREATE TABLE stock (store_id int, item_id int, quantity int NOT NULL CHECK (quantity >= 0),
        label text, PRIMARY KEY (store_id, item_id))""",
    """INSERT INTO stock SELECT store_id, item_id, 100, label FROM (VALUES (17), (18)) AS stores (store_id),
        (VALUES (1, 'tea'), (2, 'milk'), (3, 'rice')) AS labels (item_id, label)""",
    *SHOP_SETUP[:-1],
    SHOP_SETUP[-1] + ", stock WHERE (store_id = current_store())",
)


class Link:
    """A TCP proxy between a store and the node at `target_address`."""

    def __init__(self, target_address):
        self.target_address = target_address
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.sockets, self.lock = [], threading.Lock()
        self.is_up, self.drops_responses = True, False
        # While this is an event, the link sets it at the next large request, and then drops all responses.
        self.large_request = None
        # While this is true, only the connection with the store's changes makes progress after a large entry.
        self.drops_large_requests = False
        # While this is cleared, the link delays all bytes.
        self.is_flowing = threading.Event()
        self.is_flowing.set()
        # If this is true, the next read of over 2,000 bytes clears `is_flowing`.
        self.stalls_at_large_request = False
        # The time between the last bytes of a connection and its FIN.
        self.close_delay_seconds = 0
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                with self.lock:
                    self.connect_client(client)

    def connect_client(self, client):
        try:
            if not self.is_up:
                raise ConnectionRefusedError
            server = socket.create_connection(self.target_address)
        except OSError:
            client.close()
            return
        self.sockets += [client, server]
        for connection in (client, server):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for arguments in [(client, server, True), (server, client, False)]:
            threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, target, is_request):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                is_large_request = is_request and len(data) > 2000
                if is_large_request and self.drops_large_requests:
                    continue
                if is_large_request and self.large_request:
                    self.drops_responses = True
                    self.large_request.set()
                if self.stalls_at_large_request and len(data) > 2000:
                    self.stalls_at_large_request = False
                    self.is_flowing.clear()
                self.is_flowing.wait()
                if is_request or not self.drops_responses:
                    target.sendall(data)
        time.sleep(self.close_delay_seconds)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def set_state(self, is_up):
        """Close all connections unless `is_up`, and accept new ones only if `is_up`."""
        with self.lock:
            self.is_up = is_up
            while not is_up and self.sockets:
                with suppress(OSError), self.sockets.pop() as connection:
                    connection.shutdown(socket.SHUT_RDWR)
            if is_up:
                self.drops_responses = self.drops_large_requests = False
                self.large_request = None

    def close(self):
        self.set_state(False)
        self.is_flowing.set()
        self.listener.close()


def get_sql_address(node):
    return node["address"], int(psycopg.conninfo.conninfo_to_dict(node["dsn"])["port"])


class Store:
    """A store of `cluster` that reaches each node through a Link, and tries them in index order."""

    def __init__(self, cluster, directory, store_id, publication):
        self.directory, self.process, self.connections = directory, None, []
        options = ["--id", store_id, "--publication", publication, "--output-dir", directory]
        run_admin(cluster, "add-store", *options)
        self.dsn = json.loads((directory / "store.json").read_text())["dsn"]
        self.data_directory, self.config_path = directory / "data", directory / "store.toml"
        self.links = [Link(get_sql_address(node)) for node in cluster.nodes]
        gateways = json.dumps([link.address for link in self.links])
        text = re.sub(
            r"gateways = \[.*?\]",
            f"gateways = {gateways}",
            self.config_path.read_text(),
            flags=re.DOTALL,
        )
        self.config_path.write_text(text)

    def start(self, **environment):
        """Start the process, and return a till's connection to it."""
        with open(self.directory / "store.log", "a") as log_file:
            self.process = subprocess.Popen(
                [get_binary_path(), "store", "--config", self.config_path],
                stderr=log_file,
                env={**os.environ, **environment},
            )

        def try_connect():
            assert self.process.poll() is None, (self.directory / "store.log").read_text()
            with suppress(psycopg.OperationalError):
                return self.connect()

        return wait_until(try_connect, TIMEOUT_SECONDS, "the store serves SQL")

    def connect(self):
        self.connections.append(psycopg.connect(self.dsn, autocommit=True, connect_timeout=30))
        return self.connections[-1]

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def set_links(self, *indexes):
        """Let the store reach only the nodes `indexes`."""
        for index, link in sorted(enumerate(self.links), key=lambda pair: pair[0] in indexes):
            link.set_state(index in indexes)

    def set_gateways(self, cluster):
        """Let new connections of the links reach the nodes of `cluster`."""
        for index, link in enumerate(self.links):
            link.target_address = get_sql_address(cluster.nodes[index % len(cluster.nodes)])

    def get_status(self):
        """Return pending_count, gateway, copy_updated_at and error of system.outbox."""
        with self.connect() as till:
            query = "SELECT pending_count, gateway, copy_updated_at, error FROM system.outbox"
            return fetch_rows(till, query)[0]

    def wait_until_forwarded(self, timeout_seconds=TIMEOUT_SECONDS):
        """Wait until the cluster has replicated all transactions of the store."""
        with self.connect() as till:
            query = "SELECT pending_count, gateway IS NOT NULL FROM system.outbox"
            wait_for_rows(till, query, [(0, True)], timeout_seconds)

    def wait_until_released(self, sequence):
        """Wait until the outbox has no file with an entry up to `sequence`."""

        def is_released():
            paths = self.data_directory.glob("outbox/0*")
            return all(int(path.name[:20]) > sequence for path in paths)

        wait_until(is_released, TIMEOUT_SECONDS, f"the outbox has released entry {sequence}")

    def wait_for_copy_updates(self, update_count=3, timeout_seconds=60):
        """Wait until copy_updated_at has changed `update_count` times."""
        deadline, last_time = time.monotonic() + timeout_seconds, self.get_status()[2]
        while update_count > 0:
            time.sleep(0.2)
            status = self.get_status()
            assert time.monotonic() < deadline, f"system.outbox after {timeout_seconds} s: {status}"
            update_count, last_time = update_count - (status[2] != last_time), status[2]

    def close(self):
        self.kill()
        for resource in self.connections + self.links:
            resource.close()
        assert read_panic_messages(self.directory) == []


@pytest.fixture
def add_store(tmp_path):
    """A function that adds a Store to a cluster, and grants it INSERT on `tables`. It does not start it."""
    with ExitStack() as cleanup:

        def create_store(cluster, store_id=17, publication="shop", tables="sales, payments"):
            directory = tmp_path / f"store{store_id}_{len(list(tmp_path.iterdir()))}"
            store = Store(cluster, directory, store_id, publication)
            cleanup.callback(store.close)
            cluster.run_statements(f"GRANT INSERT ON {tables} TO store_{store_id}")
            return store

        yield create_store


def start_store(store, **environment):
    """Start `store`, wait until it has a local copy from its gateway, and return a till's connection."""
    till = store.start(**environment)
    wait_for_rows(till, "SELECT copy_updated_at IS NOT NULL FROM system.outbox", [(True,)])
    return till


def start_shop(start_cluster, add_store, node_count=1, setup=SHOP_SETUP, **options):
    """Return a cluster with `setup`, its running store 17, a connection to the cluster, and a till's."""
    cluster = start_cluster(node_count)
    cluster.run_statements(*setup)
    store = add_store(cluster, **options)
    return cluster, store, cluster.connect(node_count - 1), start_store(store)


def start_editing_shop(
    start_cluster, add_store, node_count=1, setup=STOCK_SETUP, tables="sales, payments, stock"
):
    """Do what start_shop does, for a store that may also update and delete the rows of `tables`."""
    cluster = start_cluster(node_count)
    cluster.run_statements(*setup)
    store = add_store(cluster, tables=tables)
    cluster.run_statements(f"GRANT UPDATE, DELETE ON {tables} TO store_17")
    return cluster, store, cluster.connect(node_count - 1), start_store(store)


def wait_for_rows(connection, query, expected_rows, timeout_seconds=TIMEOUT_SECONDS):
    """Repeat `query` until it returns `expected_rows`. An error of the statement counts as another result."""
    results = []

    def has_rows():
        try:
            results[:] = [connection.execute(query, prepare=False).fetchall()]
        except psycopg.Error as error:
            results[:] = [error]
        return results == [expected_rows]

    try:
        wait_until(has_rows, timeout_seconds)
    except AssertionError:
        pytest.fail(f"{query} returned {results[0]!r:.2000} instead of {expected_rows!r:.2000}")


def wait_until_complete(connection, store_id=17):
    """Wait until the cuts of `connection` hold all that the store has acknowledged so far."""
    now = fetch_value(connection, "SELECT now()::text")
    query = f"SELECT complete_until > '{now}' FROM system.stores WHERE store_id = {store_id}"
    wait_for_rows(connection, query, [(True,)])


def insert_sales(till, sale_ids, store_id=17):
    """Insert the sales `sale_ids` in one transaction."""
    values = ", ".join(f"({sale_id}, {store_id}, 1)" for sale_id in sale_ids)
    till.execute(f"INSERT INTO sales (sale_id, store_id, item_id) VALUES {values}")


def list_sale_ids(connection, table="sales"):
    return [row[0] for row in fetch_rows(connection, f"SELECT sale_id FROM {table} ORDER BY 1")]


def count_problems(connection):
    """Return the numbers of conflicts and of rejections."""
    tables = ["system.conflicts", "system.store_rejections"]
    return tuple(fetch_value(connection, f"SELECT count(*) FROM {table}") for table in tables)


def fail_over_during_partition(cluster, store, gateway, stop):
    """Cut off node `gateway`, and link `store` to the other gateway. The event `stop` ends the waits."""
    cluster.partition_nodes(gateway)
    stop.wait(3)
    store.set_links(1 - gateway)
    stop.wait(3)
    cluster.heal_partition()


def fail_over_during_pause(cluster, store, gateway, stop):
    """Pause node `gateway`, and link `store` to the other gateway. The event `stop` ends the waits."""
    with pause_node(cluster, gateway):
        stop.wait(1.5)
        store.set_links(1 - gateway)
        stop.wait(3)
