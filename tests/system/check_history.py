#!/usr/bin/env python3
"""Black-box history recorder and checker for rumordb.

Needs Linux, root, nft, psycopg, numpy, and the path of the binary in $RUMORDB. It enters a new network namespace.

    check_history.py --output-directory run1 --seed 1 --duration 180 --nodes 9      # record, then check
    check_history.py --output-directory run2 --faults partial,kill+partition        # in "a+b", b occurs during a
    check_history.py --output-directory run3 --faults none --omit alter_table       # a control without faults
    check_history.py --output-directory run4 --time-scale 4 --line-count 300        # longer faults, larger sales
    check_history.py --output-directory run1 --check-only                           # check the record again
    check_history.py --output-directory run3 --self-test                            # tampered records must fail

The output directory receives record.jsonl (each request, with the time, notices and error of each statement),
violations.json and the nodes' logs. The exit status is 1 if there is a violation.

The oracle does not depend on rumordb.last_cut. Each write transaction inserts (chain, sequence) into `journal`. A chain
is the ordered writes of one session, and ends at a commit with an unknown outcome. A snapshot reads `journal` together
with the other tables, so it states its own cut, from which the checker recomputes each answer.

A check is named after the id of its promise. Its violations have the scope `docs` if the documents forbid them, and
`brief` if only the customer's brief does, or if the record cannot show that a documented exception does not apply."""

import argparse
import copy
import hashlib
import itertools
import json
import multiprocessing
import os
import random
import re
import select
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from contextlib import ExitStack, contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path

import numpy
import psycopg

ITEM_COUNT, STORE_REGION_COUNT, CATEGORY_COUNT, BUCKET_COUNT, LEDGER_KEY_COUNT = 3000, 4, 7, 3, 12
STOCK_COUNT, STOCK_LIMIT, REGISTER_COUNT, SHARED_KEY_COUNT, MODULUS = 6, 1000, 20000, 40, 1000003
CONVERGENCE_TIMEOUT, FAILURE_TIMEOUT, REQUEST_TIMEOUT, GRACE_SECONDS, NOTICE_SECONDS = (
    120,
    10,
    30,
    5,
    15,
)
PASSWORD = "test-password"
FIXED_NODE_KINDS, TOKEN_KINDS = ("single", "single_token", "local_pool"), ("token", "single_token")
ROAMING_KINDS = ("pool", "failover")
SILENT_WRITER_PATTERN = r"nodes that took (?:them|this client's latest writes) \((n\d+(?:, n\d+)*)\).*SET rumordb.session_token = ''"
PROFILES = {
    "store": {"sale": 50, "lookup": 3, "change_stock": 2},
    "application": {
        "sale": 10,
        "change_ledger": 25,
        "increment": 6,
        "change_stock": 6,
        "set_register": 6,
        "change_shared_row": 8,
        "lookup": 15,
        "touch": 10,
        "snapshot": 3,
        "bulk_sale": 0.1,
    },
    "analyst": {"snapshot": 10, "cursor": 1, "lookup": 2, "touch_visible": 3},
    "administrator": {"vacuum": 2, "alter_table": 2, "migrate": 6, "change_grant": 3},
}
SCHEMA = f"""CREATE TABLE journal (chain int, sequence int, mark int, PRIMARY KEY (chain, sequence));
CREATE TABLE sales (sale_id bigint PRIMARY KEY, store_id int NOT NULL, item_id int NOT NULL, quantity int NOT NULL);
CREATE TABLE items (item_id int PRIMARY KEY, price bigint NOT NULL, category int NOT NULL);
CREATE TABLE stores (store_id int PRIMARY KEY, region int NOT NULL) DISTRIBUTED REPLICATED;
CREATE TABLE counters (counter_id int PRIMARY KEY, bucket int, total bigint);
CREATE TABLE ledger (chain int, key int, value bigint, PRIMARY KEY (chain, key));
CREATE TABLE stock (stock_id int PRIMARY KEY, quantity int CHECK (quantity BETWEEN 0 AND {STOCK_LIMIT}));
CREATE TABLE registers (register_id int PRIMARY KEY, value bigint);
CREATE TABLE shared_rows (key int PRIMARY KEY, value bigint, total bigint);
INSERT INTO items SELECT i, i % 97 + 1, i % {CATEGORY_COUNT} FROM generate_series(0, {ITEM_COUNT - 1}) i;
INSERT INTO stores SELECT i, i % {STORE_REGION_COUNT} FROM generate_series(0, 1399) i;
INSERT INTO counters SELECT i, i % {BUCKET_COUNT}, 0 FROM generate_series(0, {4 * BUCKET_COUNT - 1}) i;
INSERT INTO stock SELECT i, {STOCK_LIMIT // 2} FROM generate_series(0, {STOCK_COUNT - 1}) i;
INSERT INTO registers SELECT i, 0 FROM generate_series(0, {REGISTER_COUNT - 1}) i;
GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC;
CREATE TABLE secrets (id int PRIMARY KEY);
CREATE ROLE auditor LOGIN PASSWORD '{PASSWORD}'"""
QUERIES = {
    "journal": "SELECT 'journal', chain, count(*), max(sequence)::bigint FROM journal GROUP BY chain",
    "revenue": "SELECT 'revenue', region * 100 + category, count(*), sum(quantity * price)::bigint"
    " FROM sales JOIN items USING (item_id) JOIN stores USING (store_id) GROUP BY region, category",
    "counters": "SELECT 'counters', bucket, min(total), max(total) FROM counters GROUP BY bucket",
    "ledger": "SELECT 'ledger', chain, count(*), sum((key + 1) * value)::bigint FROM ledger GROUP BY chain",
    "stock": "SELECT 'stock', stock_id, 1::bigint, quantity::bigint FROM stock",
    "shared_rows": "SELECT 'shared_rows', key, total, value FROM shared_rows",
}
get_time = time.monotonic


def run_rumordb(*arguments):
    return subprocess.run(
        [os.environ["RUMORDB"], *map(str, arguments)], check=True, capture_output=True
    ).stdout


def wait_until(predicate, timeout):
    deadline = get_time() + timeout
    while get_time() < deadline:
        with suppress(psycopg.Error):
            if predicate():
                return True
        time.sleep(0.1)
    return False


def generate_lines(write):
    """Return the arrays item_id and quantity of a sale. Item 0 has 9% of all lines."""
    generator, count = numpy.random.default_rng(write["value"]), write["line_count"]
    return generator.integers(0, ITEM_COUNT, count) * (
        generator.random(count) > 0.09
    ), generator.integers(1, 100, count)


def apply_ledger_change(rows, change, value):
    """Return the rows {key: value} of one chain after `change`, and the row count of its last statement."""
    form, key, other_key = change
    rows, matches = dict(rows), [stored for stored in rows if stored % 3 == key % 3]
    if form in ("insert", "upsert", "set", "replace"):
        rows[key] = value
    elif form == "delete":
        del rows[key]
    elif form == "move":
        rows[other_key] = rows.pop(key)
    else:
        for stored in matches:
            previous = rows.pop(stored)
            if form != "delete_where":
                rows[stored] = (
                    previous + value if form == "add_where" else (previous * 3 + value) % MODULUS
                )
        return rows, len(matches)
    return rows, 1


class Cluster:
    """A local cluster. Each fault is a context manager that appends its interval to `record`."""

    def __init__(self, directory, options):
        self.directory, self.record, self.indexes = directory, [], list(range(options.nodes))
        run_rumordb(
            "cluster",
            "start",
            "--data-dir",
            directory,
            "--nodes",
            options.nodes,
            "--regions",
            options.regions,
            "--memory-mib",
            options.memory_mib,
            "--threads",
            2,
        )
        self.nodes = json.loads((directory / "cluster.json").read_text())["nodes"]

    def connect(self, index, **options):
        return psycopg.connect(
            self.nodes[index]["dsn"], autocommit=True, connect_timeout=6, **options
        )

    def fetch_rows(self, index, query):
        with self.connect(index) as connection:
            connection.execute("SET statement_timeout = '30s'")
            return [list(row) for row in connection.execute(query)]

    def is_running(self, index):
        with suppress(OSError):
            return (
                str(self.directory) in Path(f"/proc/{self.nodes[index]['pid']}/cmdline").read_text()
            )

    def signal_nodes(self, indexes, signal_number):
        for index in filter(self.is_running, indexes):
            os.kill(self.nodes[index]["pid"], signal_number)

    def stop_nodes(self, indexes, signal_number=signal.SIGKILL):
        self.record += [
            {"type": "exit", "node": index} for index in indexes if not self.is_running(index)
        ]
        # A process loses its cmdline first, but locks its directory until its last thread has exited.
        descriptors = [
            os.pidfd_open(self.nodes[index]["pid"]) for index in filter(self.is_running, indexes)
        ]
        self.signal_nodes(indexes, signal_number)
        for descriptor in descriptors:
            select.select([descriptor], [], [], 30)
            os.close(descriptor)

    @contextmanager
    def record_fault(self, name, **fields):
        fault = {
            "type": "fault",
            "name": name,
            "start": get_time(),
            "down": [],
            "blocked": [],
            "recovering": [],
        } | fields
        yield
        self.record.append(fault | {"end": get_time()})

    @contextmanager
    def kill_nodes(self, indexes, signal_number=signal.SIGKILL):
        indexes = list(filter(self.is_running, indexes))
        with self.record_fault("kill", down=indexes):
            self.stop_nodes(indexes, signal_number)
            yield
            for index in indexes:
                with open(self.directory / f"logs/n{index}.log", "a") as log:
                    command = [
                        os.environ["RUMORDB"],
                        "node",
                        "--config",
                        self.directory / f"config/n{index}/node.toml",
                    ]
                    self.nodes[index]["pid"] = subprocess.Popen(
                        command, stdout=log, stderr=log, start_new_session=True
                    ).pid
            wait_until(lambda: all(self.connect(index).close() is None for index in indexes), 30)

    @contextmanager
    def pause_nodes(self, indexes):
        with self.record_fault("pause", down=indexes):
            self.signal_nodes(indexes, signal.SIGSTOP)
            yield
            self.signal_nodes(indexes, signal.SIGCONT)

    @contextmanager
    def install_rules(self, blocked, condition=""):
        rules = "".join(
            f"ip saddr {self.nodes[a]['address']} ip daddr {self.nodes[b]['address']} {condition} drop; "
            for a, b in blocked
        )
        table = f"fault{time.monotonic_ns()}"
        subprocess.run(
            [
                "nft",
                f"table ip {table} {{ chain input {{ type filter hook input priority 0; {rules}}}; }}",
            ],
            check=True,
        )
        yield
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)

    @contextmanager
    def block_links(self, name, indexes, generator):
        others = [index for index in self.indexes if index not in indexes]
        if name == "partial" and len(others) > 1:
            others = generator.sample(others, max(1, len(others) - generator.choice([1, 1, 2, 4])))
        pairs = list(itertools.product(indexes, others))
        reversed_pairs = [pair[::-1] for pair in pairs]
        blocked = (
            generator.choice([pairs, reversed_pairs])
            if name == "one_way"
            else pairs + reversed_pairs
        )
        periods = (
            [generator.choice([0.3, 1, 3, 5]), generator.choice([0.1, 0.5, 1.5])]
            if name == "flapping"
            else None
        )
        with self.record_fault(name, blocked=blocked, periods=periods):
            if name != "flapping":
                with self.install_rules(
                    blocked, "numgen random mod 100 < 25" * (name == "packet_loss")
                ):
                    yield
                return
            is_stopping = threading.Event()

            def toggle_rules():
                while not is_stopping.is_set():
                    with self.install_rules(blocked):
                        is_stopping.wait(periods[0])
                    is_stopping.wait(periods[1])

            (thread := threading.Thread(target=toggle_rules)).start()
            yield
            is_stopping.set()
            thread.join()

    @contextmanager
    def replace_disk(self, index, is_old_copy):
        data_directory, copy_directory = (
            self.nodes[index]["data_directory"],
            self.directory / "copy",
        )
        copy_directory.mkdir()
        if is_old_copy:
            with self.pause_nodes([index]):
                time.sleep(0.2)
                shutil.copytree(data_directory, copy_directory, dirs_exist_ok=True)
        time.sleep(10)  # The commits of an earlier isolation have one copy until they replicate.
        with self.record_fault("old_disk" if is_old_copy else "empty_disk", recovering=[index]):
            with self.kill_nodes([index]):
                shutil.rmtree(data_directory)
                copy_directory.rename(data_directory)
            yield
            self.wait_for_refill(index)

    @contextmanager
    def damage_segment(self, index, generator):
        """Flip one bit in each of up to three segments. A node verifies its segments after a start."""
        time.sleep(10)
        with self.record_fault("damage", recovering=[index]):
            with self.kill_nodes([index]):
                paths = sorted(Path(self.nodes[index]["data_directory"]).glob("storage/*.segment"))
                for path in generator.sample(paths, min(3, len(paths))):
                    if data := bytearray(path.read_bytes()):
                        data[generator.randrange(len(data))] ^= 1
                        path.write_bytes(data)
            yield
            time.sleep(3)
            self.wait_for_refill(index)

    def wait_for_refill(self, index):
        time.sleep(2)
        if not wait_until(
            lambda: self.fetch_rows(index, "SELECT DISTINCT state FROM system.nodes") == [["up"]],
            CONVERGENCE_TIMEOUT,
        ):
            self.record.append({"type": "refill_timeout", "node": index})

    def create_fault(self, name, generator):
        region, node = generator.choice(self.nodes)["region"], generator.choice(self.indexes)
        region_indexes = [index for index in self.indexes if self.nodes[index]["region"] == region]
        indexes = generator.choice(
            [
                [node],
                region_indexes,
                generator.sample(self.indexes, generator.randrange(1, len(self.indexes))),
            ]
        )
        if name in ("partition", "one_way", "partial", "flapping", "packet_loss", "region_cut"):
            return self.block_links(
                name, region_indexes if name == "region_cut" else indexes, generator
            )
        return {
            "kill": lambda: self.kill_nodes(indexes),
            "kill_one": lambda: self.kill_nodes([node]),
            "kill_all": lambda: self.kill_nodes(self.indexes),
            "terminate": lambda: self.kill_nodes([node], signal.SIGTERM),
            "pause": lambda: self.pause_nodes(indexes),
            "disk": lambda: self.replace_disk(node, generator.random() < 0.5),
            "damage": lambda: self.damage_segment(node, generator),
            "none": ExitStack,
        }[name]()

    def inject_faults(self, generator, names, deadline, time_scale):
        while get_time() < deadline:
            time.sleep(generator.choice([0.3, 2, 8, 8]))
            with ExitStack() as stack:
                for name in generator.choice(names).split("+"):
                    stack.enter_context(self.create_fault(name, generator))
                    is_short = name in (
                        "kill",
                        "kill_one",
                        "kill_all",
                        "terminate",
                        "pause",
                        "disk",
                        "damage",
                    )
                    time.sleep(
                        seconds := generator.choice([0.1, 1, 3] if is_short else [0.4, 2, 5, 11])
                        * time_scale
                    )
                    stack.callback(time.sleep, seconds)


class Client(threading.Thread):
    """One sequential application with its own role. Its `kind` decides how it connects, and its `profile` what it sends."""

    def __init__(self, cluster, index, kind, profile, options, is_stopping):
        super().__init__(daemon=True)
        self.cluster, self.index, self.kind, self.profile, self.is_stopping = (
            cluster,
            index,
            kind,
            profile,
            is_stopping,
        )
        self.generator, self.identifiers = (
            random.Random(options.seed * 1000 + index),
            itertools.count(index * 10000 + 1),
        )
        self.weights = {
            name: weight
            for name, weight in PROFILES[profile].items()
            if name not in options.omit.split(",")
        }
        self.slots = [
            {"connection": None, "chain": None} for _ in range(3 if "pool" in kind else 1)
        ]
        self.token, self.last_write, self.migration, self.line_count = (
            "",
            None,
            None,
            options.line_count,
        )
        self.path = options.output_directory / f"client{index}.jsonl"

    def run(self):
        with open(self.path, "w", buffering=1) as self.file:
            while not self.is_stopping.is_set() and self.weights:
                slot = self.generator.choice(self.slots)
                if slot["connection"] and self.generator.random() < {
                    "token": 0.05,
                    "pool": 0.005,
                    "failover": 0.01,
                }.get(self.kind, 0):
                    slot["connection"].close()
                if not slot["connection"] or slot["connection"].closed:
                    is_fixed, slot["connected"] = self.kind in FIXED_NODE_KINDS, get_time()
                    slot["node"] = (
                        self.index % len(self.cluster.nodes)
                        if is_fixed
                        else self.generator.choice(self.cluster.indexes)
                    )
                    time.sleep(0 if self.run_request(slot, "connect") else 0.2)
                else:
                    self.run_request(
                        slot, self.generator.choices(list(self.weights), self.weights.values())[0]
                    )
                    time.sleep(
                        self.generator.choice([0, 0.02, 0.1])
                        * {"analyst": 10, "administrator": 20}.get(self.profile, 1)
                    )

    def execute_statement(self, label, statement, copy_data=None):
        """Run `statement` on the current connection, and record its time, notices and error."""
        entry = {"label": label, "start": get_time(), "notices": []}
        self.event["statements"].append(entry)
        try:
            if copy_data is None:
                return self.slot["connection"].execute(statement, prepare=False)
            cursor = self.slot["connection"].cursor()
            with cursor.copy(statement) as stream:
                stream.write(copy_data)
            return cursor
        except psycopg.Error as error:
            entry |= {"error": str(error), "sqlstate": error.sqlstate}
            raise
        finally:
            entry["end"] = get_time()

    def show_setting(self, name):
        return self.slot["connection"].execute(f"SHOW rumordb.{name}", prepare=False).fetchone()[0]

    def run_request(self, slot, name):
        self.slot, self.event = (
            slot,
            {
                "type": name,
                "client": self.index,
                "kind": self.kind,
                "node": slot["node"],
                "start": get_time(),
                "statements": [],
            },
        )
        event = self.event
        try:
            getattr(self, f"send_{name}", self.send_write)(slot, event)
            event["end"] = get_time()
            if "sequence" in event:
                event["commit"] = json.loads(self.show_setting("last_commit"))
            if name in ("snapshot", "cursor", "set_register"):
                event["cut"] = json.loads(self.show_setting("last_cut") or "{}")
            if self.kind in TOKEN_KINDS:
                self.token = self.show_setting("session_token")
            if "sequence" in event:
                slot["sequence"], self.last_write = (
                    event["sequence"],
                    [event["chain"], event["sequence"]],
                )
                slot["ledger"] = slot.pop("next_ledger")
        except psycopg.Error as error:
            # A SHOW after the request can fail too, so the event ends here.
            event |= {"error": str(error), "sqlstate": error.sqlstate, "end": get_time()}
            if name == "connect" and slot["connection"]:
                slot["connection"].close()
            with suppress(psycopg.Error, AttributeError):  # The connection may be closed or None.
                slot["connection"].rollback()
            if "sequence" in event:
                slot["chain"] = None
            if name == "migrate":
                self.migration = None
        self.file.write(
            json.dumps(
                {"end": get_time()}
                | event
                | {"session": slot.get("session"), "connected": slot["connected"]}
            )
            + "\n"
        )
        return "error" not in event

    def send_connect(self, slot, event):
        slot["connection"] = self.cluster.connect(
            slot["node"], user=f"client{self.index}", password=PASSWORD
        )
        slot["connection"].add_notice_handler(
            lambda notice: self.event["statements"][-1]["notices"].append(notice.message_primary)
        )
        strategy = self.generator.choice(["auto", "auto", "shuffle", "broadcast", "semi_join"])
        self.execute_statement("set", f"SET rumordb.join_strategy = {strategy}")
        if self.kind in TOKEN_KINDS:
            slot["session"] = -1 - self.index
            self.execute_statement("set", f"SET rumordb.session_token = '{self.token}'")
        else:
            slot |= {"session": next(self.identifiers), "chain": None}

    def send_lookup(self, slot, event):
        chain, sequence = event["key"] = self.last_write or [0, 0]
        event["row_count"] = self.execute_statement(
            "read", f"SELECT 1 FROM journal WHERE chain = {chain} AND sequence = {sequence}"
        ).rowcount

    def send_touch(self, slot, event):
        chain, sequence = event["key"] = self.last_write or [0, 0]
        statement = (
            f"UPDATE journal SET mark = mark + 1 WHERE chain = {chain} AND sequence = {sequence}"
        )
        event["row_count"] = self.execute_statement("write", statement).rowcount

    def send_touch_visible(self, slot, event):
        """Update a row by key on a new connection, a second after a query at the same node has shown it."""
        with (
            self.cluster.connect(slot["node"]) as reader,
            self.cluster.connect(slot["node"]) as writer,
        ):
            for connection in (reader, writer):
                connection.execute("SET rumordb.session_token = ''")
            chain, sequence = reader.execute(
                "SELECT chain, sequence FROM journal ORDER BY sequence DESC LIMIT 1"
            ).fetchone() or (None, None)
            time.sleep(1)
            if chain:
                writer.execute("BEGIN")
                event["visible_row_count"] = writer.execute(
                    f"UPDATE journal SET mark = 1 WHERE chain = {chain} AND sequence = {sequence}"
                ).rowcount
                event["visible_key"] = [chain, sequence]
                writer.execute("ROLLBACK" if event["visible_row_count"] else "COMMIT")

    def send_snapshot(self, slot, event):
        names = [name for name in QUERIES if name != "revenue" or self.profile == "analyst"]
        event["tables"] = names = self.generator.sample(names, len(names))
        event["mode"] = self.generator.choice(
            ["union", "transaction", "transaction", "after_lookup", "after_update"]
        )
        if event["mode"] == "union":
            event["rows"] = self.execute_statement(
                "read", " UNION ALL ".join(QUERIES[name] for name in names)
            ).fetchall()
            return
        self.execute_statement("begin", "BEGIN")
        if event["mode"] == "after_lookup":
            self.execute_statement("read", "SELECT price FROM items WHERE item_id = 0")
        if event["mode"] == "after_update":
            self.execute_statement("write", "UPDATE registers SET value = 0 WHERE register_id = 0")
        event["rows"] = [
            row for name in names for row in self.execute_statement("read", QUERIES[name])
        ]
        self.execute_statement("rollback", "ROLLBACK")

    def send_cursor(self, slot, event):
        """Fetch the sales of the promoted item slowly. The padding makes the result exceed the 16 MiB that a node holds back."""
        event["tables"], identifiers, quantity = ["journal"], [], 0
        self.execute_statement("begin", "BEGIN")
        self.execute_statement(
            "read",
            "DECLARE lines CURSOR FOR SELECT sale_id, quantity, lpad(sale_id::text, 300) FROM sales WHERE item_id = 0",
        )
        while rows := self.execute_statement("read", "FETCH 10000 FROM lines").fetchall():
            identifiers += [row[0] for row in rows]
            quantity += sum(row[1] for row in rows)
            time.sleep(0.2)
        event["cursor_totals"] = [len(identifiers), len(set(identifiers)), quantity]
        event["rows"] = self.execute_statement("read", QUERIES["journal"]).fetchall()
        self.execute_statement("rollback", "ROLLBACK")

    def send_vacuum(self, slot, event):
        self.execute_statement("vacuum", "VACUUM")

    def send_alter_table(self, slot, event):
        """Add, rename and drop a column of a table that the other clients use."""
        table, number = (
            self.generator.choice(["ledger", "sales", "shared_rows", "stock"]),
            next(self.identifiers),
        )
        for action in (
            f"ADD COLUMN c{number} int DEFAULT 7",
            f"RENAME COLUMN c{number} TO d{number}",
            f"DROP COLUMN d{number}",
        ):
            self.execute_statement("ddl", f"ALTER TABLE {table} {action}")

    def send_migrate(self, slot, event):
        """Change a private table, whose only row is `self.migration`, and read it in the next request, possibly at another node."""
        number = next(self.identifiers)
        if self.migration is None:
            self.execute_statement(
                "ddl",
                f"CREATE TABLE t{number} (id int PRIMARY KEY); INSERT INTO t{number} VALUES (1)",
            )
            self.migration = [f"t{number}", {"id": 1}]
            return
        table, row = self.migration
        cursor = self.execute_statement("read", f"SELECT * FROM {table}")
        event |= {
            "expected": [dict(row)],
            "actual": [
                dict(zip([column.name for column in cursor.description], values, strict=False))
                for values in cursor
            ],
        }
        column = self.generator.choice(list(row))
        form = (
            "add"
            if column == "id"
            else self.generator.choice(["rename", "drop", "update", "rename_table", "drop_and_add"])
        )
        self.execute_statement(
            "ddl",
            {
                "add": f"ALTER TABLE {table} ADD COLUMN c{number} int DEFAULT {number}",
                "rename": f"ALTER TABLE {table} RENAME COLUMN {column} TO c{number}",
                "drop": f"ALTER TABLE {table} DROP COLUMN {column}",
                "drop_and_add": f"ALTER TABLE {table} DROP COLUMN {column}; ALTER TABLE {table} ADD COLUMN {column} int DEFAULT {number}",
                "update": f"UPDATE {table} SET {column} = {number} WHERE id = 1",
                "rename_table": f"ALTER TABLE {table} RENAME TO t{number}",
            }[form],
        )
        previous = row.pop(column) if form in ("rename", "drop") else None
        row |= {
            "add": {f"c{number}": number},
            "rename": {f"c{number}": previous},
            "update": {column: number},
            "drop_and_add": {column: number},
        }.get(form, {})
        self.migration = [f"t{number}" if form == "rename_table" else table, row]

    def send_change_grant(self, slot, event):
        event |= {"is_granted": self.generator.random() < 0.5, "results": {}}
        self.execute_statement(
            "ddl",
            "GRANT SELECT ON secrets TO auditor"
            if event["is_granted"]
            else "REVOKE SELECT ON secrets FROM auditor",
        )
        self.execute_statement("wait", "CALL rumordb.wait_until_visible()")
        for index in self.generator.sample(self.cluster.indexes, 3):
            try:
                with self.cluster.connect(index, user="auditor", password=PASSWORD) as connection:
                    event["results"][index] = (
                        connection.execute("SELECT * FROM secrets WHERE id = 1") and "00000"
                    )
            except psycopg.Error as error:
                event["results"][index] = error.sqlstate

    def send_write(self, slot, event):
        name, generator, execute = event["type"], self.generator, self.execute_statement
        if slot["chain"] is None:
            slot |= {"chain": next(self.identifiers), "sequence": 0, "ledger": {}}
        chain, sequence = slot["chain"], slot["sequence"] + 1
        value, slot["next_ledger"], fields = chain * 10**6 + sequence, slot["ledger"], {}
        execute("begin", "BEGIN")
        if name in ("sale", "bulk_sale"):
            fields["line_count"] = (
                12000
                if name == "bulk_sale"
                else self.line_count
                if self.profile == "store"
                else generator.choice([1, 3, 60])
            )
            lines = enumerate(zip(*generate_lines(fields | {"value": value}), strict=False))
            rows = [
                f"{value * 10**5 + line},{chain % 1400},{item},{quantity}"
                for line, (item, quantity) in lines
            ]
            target = "sales (sale_id, store_id, item_id, quantity)"
            statements = [
                ("write", f"INSERT INTO {target} VALUES ({'),('.join(rows)})")
                if name == "sale"
                else ("write", f"COPY {target} FROM STDIN (FORMAT csv)", "\n".join(rows))
            ]
        elif name == "increment":
            bucket, amount = fields["bucket"], fields["amount"] = (
                generator.randrange(BUCKET_COUNT),
                generator.randrange(10**9),
            )
            keys = ",".join(map(str, range(bucket, 4 * BUCKET_COUNT, BUCKET_COUNT)))
            label, predicate = generator.choice(
                [("read", f"bucket = {bucket}"), ("write", f"counter_id IN ({keys})")]
            )
            statements, event["expected_row_count"] = (
                [(label, f"UPDATE counters SET total = total + {amount} WHERE {predicate}")],
                4,
            )
        elif name == "change_stock":
            fields |= {
                "stock_id": generator.randrange(STOCK_COUNT),
                "amount": generator.randint(-300, 300),
            }
            statements = [
                (
                    "write",
                    f"UPDATE stock SET quantity = quantity + {fields['amount']} WHERE stock_id = {fields['stock_id']}",
                )
            ]
        elif name == "set_register":
            fields["register_id"] = int(get_time() * 2) % (REGISTER_COUNT - 1) + 1
            statements = [
                (
                    "write",
                    f"UPDATE registers SET value = {value} WHERE register_id = {fields['register_id']}",
                )
            ]
        elif name == "change_shared_row":
            key = generator.randrange(SHARED_KEY_COUNT)
            insert, where = (
                f"INSERT INTO shared_rows (key, value, total) VALUES ({key}, {value}, 0)",
                f"WHERE key = {key}",
            )
            statements = [
                (
                    "write",
                    generator.choice(
                        [
                            insert,
                            f"{insert} ON CONFLICT DO NOTHING",
                            f"{insert} ON CONFLICT (key) DO UPDATE SET total = shared_rows.total + 1",
                            f"DELETE FROM shared_rows {where}",
                            f"DELETE FROM shared_rows {where}; {insert}",
                            f"UPDATE shared_rows SET value = {value} {where}",
                            f"UPDATE shared_rows SET total = total + 1 {where}",
                        ]
                    ),
                )
            ]
        else:
            statements = self.build_ledger_statements(slot, event, fields, value % MODULUS)
        statements.insert(
            generator.choice([0, len(statements)]),
            ("journal", f"INSERT INTO journal VALUES ({chain}, {sequence}, 0)"),
        )
        for label, *arguments in statements:
            row_count = execute(label.replace("journal", "write"), *arguments).rowcount
            event |= {"row_count": row_count} if label != "journal" else {}
        event |= fields | {"chain": chain, "sequence": sequence, "value": value}
        execute("commit", "COMMIT")

    def build_ledger_statements(self, slot, event, fields, value):
        chain, rows, key = slot["chain"], slot["ledger"], self.generator.randrange(LEDGER_KEY_COUNT)
        other_key = self.generator.choice(
            [other for other in range(LEDGER_KEY_COUNT + 1) if other not in rows] or [None]
        )
        forms = [
            "upsert",
            "set",
            "replace",
            "delete",
            "add_where",
            "assign_where",
            "delete_where",
        ] + ["move"] * (other_key is not None)
        form = self.generator.choice(forms if key in rows else ["insert", "upsert"])
        fields["change"] = [form, key, other_key]
        slot["next_ledger"], event["expected_row_count"] = apply_ledger_change(
            rows, fields["change"], value
        )
        insert = f"INSERT INTO ledger (chain, key, value) VALUES ({chain}, {key}, {value})"
        by_key, by_predicate = (
            f"WHERE chain = {chain} AND key = {key}",
            f"WHERE chain = {chain} AND key % 3 = {key % 3}",
        )
        return {
            "insert": [("write", insert)],
            "upsert": [
                ("write", f"{insert} ON CONFLICT (chain, key) DO UPDATE SET value = {value}")
            ],
            "set": [("write", f"UPDATE ledger SET value = {value} {by_key}")],
            "delete": [("write", f"DELETE FROM ledger {by_key}")],
            "replace": [("write", f"DELETE FROM ledger {by_key}"), ("write", insert)],
            "move": [("read", f"UPDATE ledger SET key = {other_key} {by_key}")],
            "add_where": [("read", f"UPDATE ledger SET value = value + {value} {by_predicate}")],
            "assign_where": [
                (
                    "read",
                    f"UPDATE ledger SET value = (value * 3 + {value}) % {MODULUS} {by_predicate}",
                )
            ],
            "delete_where": [("read", f"DELETE FROM ledger {by_predicate}")],
        }[form]


def run_clients(clients):
    for client in clients:
        client.start()
    for client in clients:
        client.join()


def record_history(cluster, options):
    clients = [("single", "store")] * min(options.nodes, 12) + [
        (kind, "application")
        for kind in ("single", "single_token", "local_pool", "token", "pool", "failover") * 3
    ]
    clients += [
        ("single", "analyst"),
        ("single_token", "analyst"),
        ("token", "analyst"),
        ("token", "administrator"),
    ]
    with cluster.connect(0) as connection:
        roles = [
            f"CREATE ROLE client{index} LOGIN {'SUPERUSER' * (profile == 'administrator')} PASSWORD '{PASSWORD}'"
            for index, (_, profile) in enumerate(clients)
        ]
        for statement in [*SCHEMA.split(";"), *roles, "CALL rumordb.wait_until_visible()"]:
            connection.execute(statement)
    placement = defaultdict(list)
    for partition_id, name in cluster.fetch_rows(
        0, "SELECT partition_id, node FROM system.replicas"
    ):
        placement[partition_id].append(int(name[1:]))
    cluster.record.append(
        {
            "type": "layout",
            "placement": placement,
            "regions": [node["region"] for node in cluster.nodes],
            "clock_offset": time.time() - get_time(),
        }
    )
    context = multiprocessing.get_context("fork")
    is_stopping = context.Event()
    clients = [
        Client(cluster, index, *client, options, is_stopping)
        for index, client in enumerate(clients)
    ]
    processes = [
        context.Process(target=run_clients, args=(clients[offset::8],), daemon=True)
        for offset in range(8)
    ]
    for process in processes:
        process.start()
    cluster.inject_faults(
        random.Random(options.seed),
        options.faults.split(","),
        get_time() + options.duration,
        options.time_scale,
    )
    is_stopping.set()
    final = {"type": "final", "start": get_time(), "exports": defaultdict(list)}
    final["has_blocked_clients"] = not wait_until(
        lambda: not any(process.is_alive() for process in processes), 60
    )
    for process in processes:
        process.kill()
    for client in clients:
        cluster.record += [json.loads(line) for line in client.path.read_text().splitlines()]
        client.path.unlink()
    acknowledged = [
        event for event in cluster.record if "sequence" in event and "error" not in event
    ]

    def is_converged():
        final["replicas"] = cluster.fetch_rows(
            0, "SELECT partition_id, node, digest FROM system.replicas"
        )
        if set(Counter((row[0], row[2] or row[1]) for row in final["replicas"]).values()) != {3}:
            return False
        final["answers"] = [
            sorted(cluster.fetch_rows(index, " UNION ALL ".join(QUERIES.values())))
            for index in cluster.indexes
        ]
        final["registers"] = cluster.fetch_rows(0, "SELECT value FROM registers WHERE value <> 0")
        final["conflicts"] = cluster.fetch_rows(
            0, "SELECT table_name, kind, lost_values, primary_key FROM system.conflicts"
        )
        vector = get_vector(final["answers"][0])
        return all(answer == final["answers"][0] for answer in final["answers"]) and all(
            vector.get(write["chain"], 0) >= write["sequence"] for write in acknowledged
        )

    final["is_converged"], final["end"] = wait_until(is_converged, CONVERGENCE_TIMEOUT), get_time()
    cluster.stop_nodes(cluster.indexes)
    for partition_id, indexes in placement.items():
        for index in indexes:
            data = run_rumordb(
                "replica",
                "export",
                "--data-dir",
                cluster.nodes[index]["data_directory"],
                "--partition",
                partition_id,
            )
            final["exports"][partition_id].append(hashlib.sha256(data).hexdigest())
    cluster.record.append(final)


def get_vector(rows):
    return {chain: sequence for table, chain, _, sequence in rows if table == "journal"}


def parse_key(text):
    return [int(number) for number in re.findall(r"\d+", text)]


def list_notices(event):
    return [notice for statement in event["statements"] for notice in statement["notices"]]


def covers_commit(cut, commit):
    return cut.get(commit["origin"], 0) >= commit["sequence"]


class Checker:
    def __init__(self, record):
        self.record, self.check_counts, self.violations = record, Counter(), defaultdict(list)
        self.faults = [event for event in record if event["type"] == "fault"]
        self.final, self.layout = (
            next(event for event in record if event["type"] == name) for name in ("final", "layout")
        )
        self.indexes = set(range(len(self.layout["regions"])))
        self.events = sorted(
            (event for event in record if "client" in event), key=lambda event: event["start"]
        )
        self.writes = {
            (event["chain"], event["sequence"]): event
            for event in self.events
            if "sequence" in event
        }
        self.acknowledged = [event for event in self.writes.values() if "error" not in event]
        self.snapshots = [
            event
            for event in self.events
            if event["type"] in ("snapshot", "cursor") and "error" not in event
        ]
        self.final_snapshots = [
            {
                "type": "final",
                "start": self.final["start"],
                "end": self.final["end"],
                "rows": rows,
                "tables": list(QUERIES),
            }
            for rows in self.final.get("answers", [[]])
        ]
        for run_check in (
            self.check_answers,
            self.check_sessions,
            self.check_staleness,
            self.check_availability,
            self.check_final_state,
        ):
            run_check()

    def assert_promise(self, promise, condition, event, detail=None, scope="docs"):
        self.check_counts[promise] += 1
        if not condition:
            faults = self.get_faults(event, 20) if "start" in event else []
            fields = {key: value for key, value in event.items() if key not in ("rows", "cut")}
            self.violations[f"{promise}/{scope}"].append(
                {"detail": detail, "event": fields, "faults": faults}
            )

    def get_faults(self, event, grace_seconds=0):
        return [
            fault
            for fault in self.faults
            if fault["start"] <= event["end"] and event["start"] <= fault["end"] + grace_seconds
        ]

    def has_restarted(self, event):
        """Return whether the node of `event` was down or recovering at any earlier time."""
        return any(
            fault["start"] <= event["end"] and event["node"] in fault["down"] + fault["recovering"]
            for fault in self.faults
        )

    def list_reachable_nodes(self, node, interval, grace_seconds=0):
        """Return the nodes that `node` reaches in both directions during all of `interval`."""
        return self.indexes - {
            index
            for fault in self.get_faults(interval, grace_seconds)
            for index in fault["down"]
            + fault["recovering"]
            + [sum(pair) - node for pair in fault["blocked"] if node in pair]
        }

    def build_models(self):
        """Return the state after each write of each chain: its sums, and its rows in `ledger`."""
        models = defaultdict(
            lambda: (numpy.zeros(2 * CATEGORY_COUNT + BUCKET_COUNT + 2, numpy.int64), {})
        )
        for (chain, sequence), write in sorted(self.writes.items()):
            sums, ledger = models[chain, sequence - 1]
            sums = sums.copy()
            if "line_count" in write:
                items, quantities = generate_lines(write)
                numpy.add.at(sums, items % CATEGORY_COUNT, 1)
                numpy.add.at(
                    sums, items % CATEGORY_COUNT + CATEGORY_COUNT, quantities * (items % 97 + 1)
                )
                sums[-2:] += [(items == 0).sum(), quantities[items == 0].sum()]
            elif "bucket" in write:
                sums[2 * CATEGORY_COUNT + write["bucket"]] += write["amount"]
            elif "change" in write:
                ledger = apply_ledger_change(ledger, write["change"], write["value"] % MODULUS)[0]
            models[chain, sequence] = sums, ledger
        return models

    def check_answers(self):
        models, answers_by_vector = self.build_models(), {}
        chains = {chain for chain, _ in self.writes}
        for event in self.snapshots + self.final_snapshots:
            vector, rows = get_vector(event["rows"]), defaultdict(list)
            for table, *values in sorted(event["rows"]):
                rows[table].append(values)
            invalid = [
                row
                for row in rows["journal"]
                if row[1] != row[2]
                or self.writes.get((row[0], row[2]), {"start": 1e18})["start"] > event["end"]
            ]
            self.assert_promise("G4.ExactlyOnce", not invalid, event, invalid)
            if invalid:
                continue
            sums = numpy.zeros(
                (STORE_REGION_COUNT, 2 * CATEGORY_COUNT + BUCKET_COUNT + 2), numpy.int64
            )
            for key in vector.items():
                sums[key[0] % STORE_REGION_COUNT] += models[key][0]
            totals, ledgers = (
                sums.sum(axis=0).tolist(),
                {chain: models[chain, sequence][1] for chain, sequence in vector.items()},
            )
            expected = {
                ("revenue", "G3.AtomicJoin"): [
                    [
                        region * 100 + category,
                        *sums[region, [category, category + CATEGORY_COUNT]].tolist(),
                    ]
                    for region in range(STORE_REGION_COUNT)
                    for category in range(CATEGORY_COUNT)
                    if sums[region, category]
                ],
                ("counters", "G6.Increments"): [
                    [bucket, *[totals[2 * CATEGORY_COUNT + bucket]] * 2]
                    for bucket in range(BUCKET_COUNT)
                ],
                ("ledger", "B11.PredicateWrites"): [
                    [chain, len(ledger), sum((key + 1) * value for key, value in ledger.items())]
                    for chain, ledger in sorted(ledgers.items())
                    if ledger
                ],
            }
            for (table, promise), expected_rows in expected.items():
                if table in event["tables"]:
                    differences = (
                        [
                            [row for row in first if row not in second][:3]
                            for first, second in (
                                (rows[table], expected_rows),
                                (expected_rows, rows[table]),
                            )
                        ]
                        if rows[table] != expected_rows
                        else None
                    )
                    self.assert_promise(promise, not differences, event, differences)
            if "cursor_totals" in event:
                self.assert_promise(
                    "G4.Cursor",
                    event["cursor_totals"] == [totals[-2], *totals[-2:]],
                    event,
                    totals[-2:],
                )
            if "stock" in event["tables"]:
                is_valid = len(rows["stock"]) == STOCK_COUNT and all(
                    0 <= row[2] <= STOCK_LIMIT for row in rows["stock"]
                )
                self.assert_promise("Q9.CheckRange", is_valid, event, rows["stock"])
                unseen = [
                    row
                    for row in rows["shared_rows"]
                    if vector.get(row[2] // 10**6, 0) < row[2] % 10**6
                ]
                self.assert_promise(
                    "G3.SharedRows",
                    not unseen
                    and len({row[0] for row in rows["shared_rows"]}) == len(rows["shared_rows"]),
                    event,
                    unseen,
                )
                answer = rows["stock"], rows["shared_rows"]
                self.assert_promise(
                    "G19.EqualCutsEqualAnswers",
                    answers_by_vector.setdefault(frozenset(vector.items()), answer) == answer,
                    event,
                )
            if "cut" in event:
                boundary = [
                    (self.writes.get((chain, vector.get(chain, 0) + offset), {}), not offset)
                    for chain in chains
                    for offset in (0, 1)
                ]
                wrong = [
                    write["value"]
                    for write, is_visible in boundary
                    if "commit" in write
                    and covers_commit(event["cut"], write["commit"]) != is_visible
                ]
                self.assert_promise("G18.LastCut", not wrong, event, wrong[:3])

    def is_order_promised(self, write, event):
        """Return whether the documents promise that `event`, of the same client, follows `write`."""
        if write["session"] == event["session"] or write["node"] == event["node"]:
            return True
        reachable = self.list_reachable_nodes(event["node"], event, 2)
        mirrors = self.indexes - {write["node"]}
        for fault in self.get_faults(write, 2):
            peers = {
                sum(pair) - write["node"] for pair in fault["blocked"] if write["node"] in pair
            } | set(fault["down"])
            if mirrors <= peers:  # The node may have acknowledged alone.
                mirrors = set()
            elif (
                fault["start"] + 0.1 < write["start"]
                and write["end"] < fault["end"]
                and fault["name"] not in ("flapping", "packet_loss")
            ):
                mirrors -= peers
        return write["node"] in reachable or bool(mirrors) and mirrors <= reachable

    def list_blocked_nodes(self, node, interval):
        """Return the nodes whose link with `node` a partition has cut during `interval`."""
        return {
            sum(pair) - node
            for fault in self.get_faults(interval, 2)
            for pair in fault["blocked"]
            if node in pair and fault["name"] != "packet_loss"
        }

    def find_outage_start(self, node, event):
        """Return since when faults, with gaps below GRACE_SECONDS, have hidden `node` from that of `event`."""
        start_time = event["end"]
        for fault in sorted(self.faults, key=lambda fault: -fault["end"]):
            is_hidden = node in fault["down"] + fault["recovering"] or any(
                {node, event["node"]} == set(pair) for pair in fault["blocked"]
            )
            if is_hidden and min(start_time, event["start"]) <= fault["end"] + GRACE_SECONDS:
                start_time = min(start_time, fault["start"])
        return start_time

    def has_client_notice(self, event, node):
        """Return whether a notice tells `event` that it may lack the writes of its client at `node`.

        For a commit that has not read, an earlier commit of its connection in the same outage may have got it."""
        events = [event]
        if "sequence" in event and all(
            statement["label"] != "read" for statement in event["statements"]
        ):
            start_time = self.find_outage_start(node, event)
            events += [
                other
                for other in self.events
                if (other["client"], other["connected"]) == (event["client"], event["connected"])
                and "sequence" in other
                and start_time <= other["end"] <= event["start"]
            ]
        return any(
            re.search(rf"this client's .* did not answer: .*\bn{node}\b", notice)
            for other in events
            for notice in list_notices(other)
        )

    def needs_token(self, write, event):
        """Return whether only a token makes `event`, of the same client, follow `write`.

        No node that `event` reaches can know of `write`: its node was cut off alone, or it took the first
        write of the client there behind a partition. A notice must name that node."""
        if (
            event["kind"] not in ROAMING_KINDS
            or self.is_order_promised(write, event)
            or not self.has_client_notice(event, write["node"])
        ):
            return False
        reachable = self.list_reachable_nodes(write["node"], write, 2)
        is_announced = any(
            other["client"] == write["client"]
            and other["node"] == write["node"]
            and other["end"] <= write["end"]
            and event["node"] not in self.list_blocked_nodes(other["node"], other)
            for other in self.acknowledged
        )
        return reachable <= {write["node"]} or not is_announced

    def may_lack_mirror(self, writer, node, statement):
        """Return whether `node` reaches neither `writer` nor a node that may be its mirror.

        The mirror of a killed node is in its region. A node behind a partition, which a paused one
        resembles, can take any node that it reaches."""
        unreachable = self.indexes - self.list_reachable_nodes(node, statement, 2)
        regions, faults = self.layout["regions"], self.get_faults(statement, 2)
        mirrors = self.indexes - {writer} - self.list_blocked_nodes(writer, statement)
        if all(fault["name"] == "kill" for fault in faults):
            mirrors = {index for index in mirrors if regions[index] == regions[writer]}
        return writer in unreachable and (
            bool(mirrors & unreachable) or len(self.list_blocked_nodes(node, statement)) > 1
        )

    def has_silent_writer(self, event, statement):
        """Return whether the error of `statement` names a node at which its client, which has no token,
        has written, and for which no mirror may have answered."""
        match = re.search(SILENT_WRITER_PATTERN, statement["error"])
        if event["kind"] not in ROAMING_KINDS or not match:
            return False
        writers = {
            write["node"]
            for write in self.writes.values()
            if write["client"] == event["client"] and write["start"] < statement["end"]
        }
        return any(
            f"n{writer}" in match[1].split(", ")
            and self.may_lack_mirror(writer, event["node"], statement)
            for writer in writers
        )

    def has_unreachable_token(self, event, statement):
        """Return whether the error of `statement` names a commit from behind a partition, where the client,
        which has a token, has since run a request."""
        match = re.search(r"has not received commit \S+ of node n(\d+)", statement["error"])
        blocked = self.list_blocked_nodes(event["node"], statement)
        if event["kind"] != "token" or not match or int(match[1]) not in blocked:
            return False
        faults = [fault for fault in self.get_faults(statement, 2) if fault["blocked"]]
        start_time = min(fault["start"] for fault in faults) - 1  # A commit spreads in 1 s.
        return any(
            other["client"] == event["client"]
            and other["node"] in blocked
            and other["type"] != "connect"
            and start_time < other["end"] < statement["end"]
            for other in self.events
        )

    def has_missed_vacuum(self, event, statement):
        """Return whether `statement` has failed with 40001 after an earlier read of its transaction, and its node was
        unreachable during a VACUUM that it may not have caught up with at the start of that transaction."""
        *earlier_statements, _ = event["statements"]
        labels = [earlier["label"] for earlier in earlier_statements]
        return (
            statement["sqlstate"] == "40001"
            and "the cut of the transaction is too old" in statement["error"]
            and labels[:1] == ["begin"]
            and len(labels) > 1
            and any(
                vacuum["start"] < statement["end"]
                and event["node"] not in self.list_reachable_nodes(vacuum["node"], vacuum)
                and any(
                    fault in self.get_faults(event, NOTICE_SECONDS)
                    for fault in self.get_faults(vacuum)
                )
                for vacuum in self.events
                if vacuum["type"] == "vacuum"
            )
        )

    def check_own_writes(self, event, missing):
        promise = {"token": "G12", "single_token": "G12", "single": "G12", "local_pool": "G13"}.get(
            event["kind"], "G14"
        ) + ".ReadYourWrites"
        promised = [write for write in missing if self.is_order_promised(write, event)]
        detail = [
            {key: write[key] for key in ("chain", "sequence", "node", "start", "end")}
            for write in (promised or missing)[:3]
        ]
        is_valid = all(self.needs_token(write, event) for write in missing)
        self.assert_promise(promise, is_valid, event, detail, "docs" if promised else "brief")
        for write in missing:
            self.assert_promise(
                "G15.ClientNotices",
                self.has_client_notice(event, write["node"]),
                event,
                detail,
            )

    def is_listed_as_unreachable(self, event):
        """Return whether a conflict lists the update of `event`, and its node lacked two replicas of a partition."""
        reachable = self.list_reachable_nodes(event["node"], event, GRACE_SECONDS)
        return any(
            len(set(replicas) - reachable) > 1 for replicas in self.layout["placement"].values()
        ) and any(
            (table, kind, parse_key(key)) == ("journal", "skipped_update", event["visible_key"])
            for table, kind, _, key in self.final.get("conflicts", [])
        )

    def check_sessions(self):
        seen, own_writes, dependencies, predecessors = defaultdict(dict), defaultdict(dict), {}, {}
        for event in self.events:
            session, writes, observed = event["session"], own_writes[event["client"]], {}
            if "sequence" in event:
                dependencies[event["chain"], event["sequence"]] = seen[session]
                predecessors[event["chain"], event["sequence"]] = max(
                    writes.values(), key=lambda write: write["end"], default=None
                )
            if "error" in event:
                continue
            if "sequence" in event:
                observed[event["chain"]], writes[event["chain"]] = event["sequence"], event
                if "expected_row_count" in event:
                    self.assert_promise(
                        "Q7.RowCount", event["row_count"] == event["expected_row_count"], event
                    )
            elif event["type"] in ("snapshot", "cursor"):
                observed = get_vector(event["rows"])
                missing = [key for key in seen[session].items() if observed.get(key[0], 0) < key[1]]
                self.assert_promise("G5.MonotonicReads", not missing, event, missing[:3])
                self.check_own_writes(
                    event,
                    [
                        write
                        for write in writes.values()
                        if observed.get(write["chain"], 0) < write["sequence"]
                    ],
                )
            elif "key" in event and event["key"][0]:
                self.check_own_writes(
                    event, [] if event["row_count"] == 1 else [writes[event["key"][0]]]
                )
            elif "visible_row_count" in event:
                is_valid = event["visible_row_count"] == 1 or self.is_listed_as_unreachable(event)
                self.assert_promise("Q7.WriteFindsVisibleRow", is_valid, event)
            elif "actual" in event:
                self.assert_promise("S3.Migrations", event["actual"] == event["expected"], event)
            elif "results" in event and not self.get_faults(event, GRACE_SECONDS):
                self.assert_promise(
                    "A2.Privileges",
                    set(event["results"].values()) == {"00000" if event["is_granted"] else "42501"},
                    event,
                )
            seen[session] = seen[session] | {
                chain: sequence
                for chain, sequence in observed.items()
                if sequence > seen[session].get(chain, 0)
            }
        for event in self.snapshots:
            vector = get_vector(event["rows"])
            missing = next(
                (
                    {"visible": key, "missing": dependency}
                    for key in vector.items()
                    for dependency in dependencies.get(key, {}).items() - vector.items()
                    if vector.get(dependency[0], 0) < dependency[1]
                ),
                None,
            )
            self.assert_promise("G5.CausalCut", not missing, event, missing)
            pairs = [
                (predecessors[key], self.writes[key])
                for key in vector.items()
                if predecessors.get(key)
                and vector.get(predecessors[key]["chain"], 0) < predecessors[key]["sequence"]
            ]
            pairs = [pair for pair in pairs if not self.needs_token(*pair)]
            promised = [pair for pair in pairs if self.is_order_promised(*pair)]
            self.assert_promise(
                "G14.WriteOrder",
                not pairs,
                event,
                (promised or pairs)[:1],
                "docs" if promised else "brief",
            )

    def check_staleness(self):
        chains = {chain for chain, _ in self.writes}
        for event in self.snapshots:
            vector, notices = get_vector(event["rows"]), list_notices(event)
            missing = [
                write
                for chain in chains
                if (write := self.writes.get((chain, vector.get(chain, 0) + 1)))
                and "error" not in write
            ]
            if not self.get_faults(event, 30):
                age = max((event["start"] - write["end"] for write in missing), default=0)
                self.assert_promise("G21.VisibilityDelay", age < 3, event, age)
            for write in (
                write for write in missing if write["end"] < event["start"] - NOTICE_SECONDS
            ):
                region, suffix = (
                    self.layout["regions"][write["node"]],
                    ".after_update" * (event.get("mode") == "after_update"),
                )
                times = [
                    datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp()
                    - self.layout["clock_offset"]
                    for notice in notices
                    for text in re.findall(
                        rf"writes made in region {region} since (\S+ \S+) UTC", notice
                    )
                ]
                detail = {key: write[key] for key in ("chain", "sequence", "node", "end")}
                unknown_time = rf"writes made in region {region} since an unknown time"
                if self.has_restarted(event):  # Only then can its node lack a record of the clock.
                    times += [0 for notice in notices if re.search(unknown_time, notice)]
                self.assert_promise(f"G9.NoticeRegion{suffix}", times, event, detail)
                if times:
                    self.assert_promise(
                        "G9.NoticeTime",
                        min(times) <= write["end"],
                        event,
                        detail | {"since": min(times)},
                    )

    def check_availability(self):
        for event in self.events:
            node, faults = event["node"], self.get_faults(event)
            kills = [
                fault
                for fault in self.get_faults(event | {"start": event["connected"]})
                if fault["name"] == "kill"
            ]
            is_disconnected = event.get("sqlstate", "") in (None, "57P01")
            if any(node in fault["down"] for fault in faults + kills * is_disconnected):
                continue
            is_recovering = any(
                node in fault["recovering"] for fault in self.get_faults(event, GRACE_SECONDS)
            )
            if event["type"] == "connect":
                is_accepted = "error" not in event and event["end"] - event["start"] < 5
                self.assert_promise(
                    "G27.Connection", is_accepted, event, None, "brief" if is_recovering else "docs"
                )
                continue
            self.assert_promise(
                "G11.ConnectionStability",
                not is_disconnected or event["type"] == "touch_visible",
                event,
            )
            for statement in event["statements"]:
                seconds, label, error = (
                    statement["end"] - statement["start"],
                    statement["label"],
                    statement.get("error"),
                )
                self.assert_promise(
                    f"G27.ResponseTime{'.vacuum' * (label == 'vacuum')}",
                    seconds < REQUEST_TIMEOUT,
                    event,
                    seconds,
                )
                if label in ("write", "commit"):
                    is_accepted = not error or statement["sqlstate"] == "23514"
                    self.assert_promise(
                        "G2.WriteAvailability",
                        is_accepted,
                        event,
                        error,
                        "brief" if is_recovering else "docs",
                    )
                    self.assert_promise(
                        "G2.WriteWithin5Seconds", seconds < 5, event, seconds, "brief"
                    )
                if label == "ddl":
                    self.assert_promise(
                        "S5.DdlAvailability",
                        not error or self.has_silent_writer(event, statement),
                        event,
                        error,
                        "brief" if self.get_faults(event, GRACE_SECONDS) else "docs",
                    )
                if label != "read" or (error and self.has_missed_vacuum(event, statement)):
                    continue
                if error:
                    is_named = (
                        re.search(
                            r'(?=.*partitions? \d)(?=.*\bn\d).*tables? "\w+"|node n\d+ answers no query until',
                            error,
                        )
                        or is_recovering
                        or self.has_silent_writer(event, statement)
                    )
                    self.assert_promise(
                        "G7.NamedFailures",
                        statement["sqlstate"] == "58R01" and is_named,
                        event,
                        error,
                    )
                    self.assert_promise("G7.FailureTime", seconds < FAILURE_TIMEOUT, event, seconds)
                reachable = self.list_reachable_nodes(node, statement, GRACE_SECONDS)
                if not is_recovering and all(
                    reachable & set(replicas) for replicas in self.layout["placement"].values()
                ):
                    is_promised = not self.get_faults(statement, GRACE_SECONDS) or (
                        event["kind"] in FIXED_NODE_KINDS
                        and len(self.get_faults(statement, NOTICE_SECONDS)) == 1
                    )
                    self.assert_promise(
                        "G8.QueryAvailability",
                        not error
                        or self.has_silent_writer(event, statement)
                        or self.has_unreachable_token(event, statement),
                        event,
                        error,
                        "docs" if is_promised else "brief",
                    )

    def check_final_state(self):
        final, vectors = (
            self.final,
            [get_vector(snapshot["rows"]) for snapshot in self.final_snapshots],
        )
        self.assert_promise(
            "G10.Convergence",
            final["is_converged"] and final["end"] - final["start"] < CONVERGENCE_TIMEOUT,
            {},
        )
        for partition_id, replicas in self.layout["placement"].items():
            self.assert_promise(
                "G10.Exports", len(set(final["exports"][partition_id])) == 1, {}, partition_id
            )
            region_count = len({self.layout["regions"][index] for index in replicas})
            self.assert_promise(
                "G26.Placement",
                len(replicas) == 3 and region_count == min(3, len(set(self.layout["regions"]))),
                {},
                partition_id,
            )
        failures = [event for event in self.record if event["type"] in ("exit", "refill_timeout")]
        self.assert_promise(
            "G11.ProcessStability", not failures and not final["has_blocked_clients"], {}, failures
        )
        for write in self.acknowledged:
            self.assert_promise(
                "G1.Durability",
                all(vector.get(write["chain"], 0) >= write["sequence"] for vector in vectors),
                write,
            )
        retained, registers = {row[0] for row in final.get("registers", [])}, defaultdict(list)
        quantities = [STOCK_LIMIT // 2] * STOCK_COUNT
        # Other checks decide whether these updates were allowed to miss their rows.
        skipped_keys = [
            event.get("visible_key") or event["key"]
            for event in self.events
            if event.get("visible_row_count") == 0
            or (event["type"] == "touch" and event.get("row_count") == 0)
        ]
        for table, kind, lost_values, key in final.get("conflicts", []):
            is_expected = (
                table in ("registers", "stock", "shared_rows")
                or kind in ("lost_commit", "dropped_column")
                or (
                    (table, kind) == ("journal", "skipped_update")
                    and parse_key(key) in skipped_keys
                )
            )
            is_documented = (
                table == "journal" and kind == "missing_row"
            )  # A client without a token missed its write in a partition.
            self.assert_promise(
                "G20.NoSpuriousConflict",
                is_expected,
                {},
                [table, kind, lost_values, key],
                "brief" if is_documented else "docs",
            )
            if table == "registers":
                retained.add(json.loads(lost_values).get("value"))
            if table == "stock" and kind != "lost_commit":
                quantities[int(re.sub(r"\D", "", key))] -= json.loads(lost_values)["quantity"]
        for (chain, sequence), write in self.writes.items():
            if vectors[0].get(chain, 0) >= sequence:
                registers[write.get("register_id")].append(write)
                if "stock_id" in write:
                    quantities[write["stock_id"]] += write["amount"]
        actual_quantities = [row[3] for row in self.final_snapshots[0]["rows"] if row[0] == "stock"]
        self.assert_promise(
            "Q9.IncrementsAppliedOrListed",
            actual_quantities == quantities,
            {},
            [actual_quantities, quantities],
        )
        for writes in (writes for register_id, writes in registers.items() if register_id):
            for write in (write for write in writes if "commit" in write):
                is_replaced = any(
                    other is not write
                    and other["end"] > write["start"]
                    and (
                        "cut" not in other
                        or list_notices(other)
                        or covers_commit(other["cut"], write["commit"])
                    )
                    for other in writes
                )
                self.assert_promise(
                    "G6.ConflictsListed", write["value"] in retained or is_replaced, write
                )


def run_self_test(record):
    """Tamper with copies of `record`, and return whether each copy has more violations of the expected check."""

    def find_snapshot(events, table):
        return [
            event
            for event in events
            if table in event.get("tables", [])
            and "error" not in event
            and event["kind"] == "token"
        ][-1]

    def change_row(events, table, column, difference):
        next(row for row in find_snapshot(events, table)["rows"] if row[0] == table)[column] += (
            difference
        )

    def find_event(events, name, **fields):
        return [
            event
            for event in events
            if event["type"] == name and "error" not in event and fields.items() <= event.items()
        ][-1]

    def replace_with_first_answer(events):
        find_snapshot(events, "ledger")["rows"] = next(
            event["rows"] for event in events if "rows" in event and "error" not in event
        )

    def replace_answer_with_notice(events, notice):
        replace_with_first_answer(events)
        find_snapshot(events, "ledger")["statements"][0]["notices"].append(notice)

    def remove_final_chain(events):
        for rows in find_event(events, "final")["answers"]:
            rows.remove(next(row for row in rows if row[0] == "journal"))

    def fail_statement(events):
        statement = find_event(events, "lookup")["statements"][0]
        statement |= {"error": "unavailable", "sqlstate": "58R01", "start": statement["end"] - 11}

    tamperings = [
        ("G4.ExactlyOnce", lambda events: change_row(events, "journal", 2, 1)),
        ("G3.AtomicJoin", lambda events: change_row(events, "revenue", 3, 1)),
        ("G6.Increments", lambda events: change_row(events, "counters", 3, 1)),
        ("B11.PredicateWrites", lambda events: change_row(events, "ledger", 3, 1)),
        ("Q9.CheckRange", lambda events: change_row(events, "stock", 3, 2000)),
        ("G5.MonotonicReads", replace_with_first_answer),
        ("G9.NoticeRegion", replace_with_first_answer),
        (
            "G9.NoticeRegion",
            lambda events: replace_answer_with_notice(
                events, "the result may lack writes made since 2000-01-01 00:00:00 UTC"
            ),
        ),
        ("G18.LastCut", replace_with_first_answer),
        ("G1.Durability", remove_final_chain),
        (
            "G12.ReadYourWrites",
            lambda events: find_event(events, "touch", kind="token").update(row_count=0),
        ),
        (
            "G14.ReadYourWrites",
            lambda events: find_event(events, "touch", kind="pool").update(row_count=0),
        ),
        ("G7.FailureTime", fail_statement),
        ("G7.NamedFailures", fail_statement),
        ("G8.QueryAvailability", fail_statement),
        ("G6.ConflictsListed", lambda events: find_event(events, "final").update(conflicts=[])),
        (
            "G10.Exports",
            lambda events: next(iter(find_event(events, "final")["exports"].values())).append("0"),
        ),
    ]

    def count_violations(checker, promise):
        return sum(
            len(violations)
            for name, violations in checker.violations.items()
            if name.startswith(promise)
        )

    baseline, results = Checker(record), []
    for promise, tamper_record in tamperings:
        tamper_record(events := copy.deepcopy(record))
        results.append(
            count_violations(Checker(events), promise) > count_violations(baseline, promise)
        )
        print(f"{promise:24} {'detected' if results[-1] else 'NOT DETECTED'}")
    return all(results)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for name, default in (
        ("seed", 1),
        ("duration", 120),
        ("nodes", 6),
        ("regions", 3),
        ("memory-mib", 1024),
        ("line-count", 50),
        ("time-scale", 1),
    ):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument(
        "--faults",
        default="kill,terminate,kill_all,pause,partition,region_cut,one_way,partial,partial,flapping,packet_loss,disk,damage,"
        "disk+partition,kill_one+region_cut,partition+kill,partial+pause,one_way+kill,partition+partition,partition+kill_all",
    )
    parser.add_argument(
        "--omit", default="", help="comma-separated request types of PROFILES that no client sends"
    )
    parser.add_argument("--output-directory", type=lambda text: Path(text).resolve(), required=True)
    parser.add_argument(
        "--check-only", action="store_true", help="check the record in --output-directory again"
    )
    parser.add_argument(
        "--self-test", action="store_true", help="check that tampered copies of that record fail"
    )
    parser.add_argument(
        "--documented-only", action="store_true", help="ignore the scope `brief` in the exit status"
    )
    options = parser.parse_args()
    record_path = options.output_directory / "record.jsonl"
    if not options.check_only and not options.self_test:
        if "RUMORDB_TEST_NAMESPACE" not in os.environ:
            os.execvpe(
                "unshare",
                ["unshare", "--net", sys.executable, *sys.argv],
                os.environ | {"RUMORDB_TEST_NAMESPACE": "1"},
            )
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        cluster = Cluster(options.output_directory / "cluster", options)
        try:
            record_history(cluster, options)
        finally:
            cluster.signal_nodes(cluster.indexes, signal.SIGKILL)
            record_path.write_text("".join(json.dumps(event) + "\n" for event in cluster.record))
            shutil.move(cluster.directory / "logs", options.output_directory / "logs")
            shutil.rmtree(cluster.directory, ignore_errors=True)
    record = [json.loads(line) for line in record_path.read_text().splitlines()]
    if options.self_test:
        return not run_self_test(record)
    checker = Checker(record)
    (options.output_directory / "violations.json").write_text(
        json.dumps({name: items[:200] for name, items in checker.violations.items()})
    )
    counts = Counter({name: len(violations) for name, violations in checker.violations.items()})
    for promise, count in sorted(checker.check_counts.items()):
        print(
            f"{promise:32} checked={count:<8} docs_violations={counts[promise + '/docs']:<6} brief_violations={counts[promise + '/brief']}"
        )
    documented_count = sum(count for name, count in counts.items() if name.endswith("/docs"))
    has_failed = (
        bool(documented_count if options.documented_only else counts) or not checker.snapshots
    )
    print(
        f"{'FAIL' if has_failed else 'PASS'} requests={len(checker.events)} faults={len(checker.faults)} "
        f"sales_rows={sum(write.get('line_count', 0) for write in checker.acknowledged)} docs_violations={documented_count} "
        f"brief_violations={counts.total() - documented_count} convergence_seconds={checker.final['end'] - checker.final['start']:.1f}"
    )
    return has_failed


if __name__ == "__main__":
    sys.exit(main())
