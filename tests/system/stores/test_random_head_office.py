"""Tills sell beside random DDL and faults of their link. A model accounts for each transaction once."""

import itertools
import os
import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import connect_with_token
from support.stores import (
    fail_over_during_partition,
    fail_over_during_pause,
    start_store,
    wait_for_rows,
    wait_until_complete,
)

PAYMENTS = "CREATE TABLE payments (sale_id bigint, store_id int, marker text)"
SETUP = (
    """CREATE TABLE sales (sale_id bigint PRIMARY KEY, store_id int, quantity int, first_note text,
        second_note text)""",
    PAYMENTS,
    "CREATE TABLE archive (sale_id bigint, marker text)",
    "CREATE TABLE counters (store_id int, till_id int, total bigint, PRIMARY KEY (store_id, till_id))",
    """CREATE PUBLICATION shop FOR TABLE sales WHERE (store_id = current_store() AND quantity < 100),
        payments WHERE (store_id = current_store()), counters WHERE (store_id = current_store())""",
)
INCREMENT = """INSERT INTO counters VALUES (17, %s, 1) ON CONFLICT (store_id, till_id)
    DO UPDATE SET total = counters.total + 1"""
FIRST_QUERIES = ["SELECT 1", "SELECT count(*) FROM pg_type", "SELECT to_regclass('local.sales')"]
FAULTS = ["none", "offline", "responses", "stall", "restart", "pause", "partition"]
# Each runs in turn at the head office. `{0}` is the number of the step.
CHANGES = [
    ["VACUUM FULL payments", "VACUUM FULL counters"],
    [
        "ALTER TABLE payments ALTER store_id TYPE bigint",
        "ALTER TABLE sales ALTER quantity TYPE bigint",
    ],
    ["ALTER TABLE sales ADD COLUMN added_{0} int DEFAULT {0}", "VACUUM"],
    ["CREATE TEMPORARY TABLE report (id int)", "DROP TABLE report"] * 10,
    [
        """BEGIN; ALTER TABLE sales RENAME first_note TO swapped; ALTER TABLE sales RENAME second_note TO first_note;
        ALTER TABLE sales RENAME swapped TO second_note; COMMIT"""
    ],
    [
        f"""BEGIN; ALTER TABLE payments RENAME TO old_payments; {PAYMENTS};
        GRANT INSERT ON payments TO store_17; COMMIT""",
        "INSERT INTO archive SELECT sale_id, marker FROM old_payments",
        "DROP TABLE old_payments",
    ],
    [
        "ALTER TABLE payments RENAME TO old_payments",
        "INSERT INTO archive SELECT sale_id, marker FROM old_payments",
        f"BEGIN; DROP TABLE old_payments; {PAYMENTS}; GRANT INSERT ON payments TO store_17; COMMIT",
    ],
]


def sell_until_stopped(store, till_id, seed, stop):
    """Return the ids of the acknowledged sales, and of those whose commit has an unknown outcome."""
    generator, acknowledged, unknown, till = random.Random(f"{seed} {till_id}"), [], [], None
    for sale_id in itertools.count(till_id * 1_000_000):
        if stop.wait(0.05):
            return acknowledged, unknown
        try:
            till = till or store.connect()
            with till.transaction():
                till.execute(generator.choice(FIRST_QUERIES))
                if acknowledged and generator.random() < 0.3:
                    check_own_writes(till, till_id, acknowledged, unknown)
                # The gateway rejects each 20th sale. The padding lets a link recognize a batch.
                values = (sale_id, 1 if is_valid(sale_id) else 100, f"first {sale_id}")
                till.execute("INSERT INTO sales VALUES (%s, 17, %s, %s, 'second')", values)
                marker = f"payment {sale_id} {generator.randbytes(100).hex()}"
                till.execute("INSERT INTO payments VALUES (%s, 17, %s)", (sale_id, marker))
                if is_valid(sale_id):
                    till.execute(INCREMENT, (till_id,))
            acknowledged.append(sale_id)
        except psycopg.Error as error:
            # A reload of the local copy ends the transactions that have read the earlier one.
            if error.sqlstate != "40001":
                assert till is None or till.broken, error
                unknown.append(sale_id)
                till = None


def is_valid(sale_id):
    return sale_id % 20 != 19


def check_own_writes(till, till_id, acknowledged, unknown):
    query = f"SELECT sale_id FROM local.sales WHERE sale_id / 1000000 = {till_id} AND quantity = 1"
    sale_ids = {sale_id for (sale_id,) in fetch_rows(till, query)}
    assert sale_ids - set(unknown) == set(filter(is_valid, acknowledged))
    query = f"SELECT coalesce(sum(total), 0) FROM local.counters WHERE till_id = {till_id}"
    assert fetch_value(till, query) == len(sale_ids)


@contextmanager
def inject_fault(cluster, store, fault, gateway, stop):
    """Let the store use `gateway`, and keep `fault` until the end of the block, or end it just before."""
    link = store.links[gateway]
    store.set_links(gateway)
    stop.wait(2)
    if fault == "offline":
        store.set_links()
    elif fault == "responses":
        link.drops_responses = True
    elif fault == "stall":
        # The restart sends the batch to the other gateway without the wait for a timeout.
        link.stalls_at_large_request, link.close_delay_seconds = True, 1
        stop.wait(2)
        store.kill()
        link.is_up = False
        store.links[1 - gateway].set_state(True)
        store.start()
    elif fault == "restart":
        store.kill()
        store.start()
    elif fault == "pause":
        fail_over_during_pause(cluster, store, gateway, stop)
    elif fault == "partition":
        fail_over_during_partition(cluster, store, gateway, stop)
    stop.wait(2)
    yield
    link.stalls_at_large_request = False
    link.is_flowing.set()
    stop.wait(1.5)
    link.close_delay_seconds = 0
    store.set_links()


def run_change(office, statement):
    """Run `statement`. A copy of a table fails without an effect if a concurrent write has reached it."""
    try:
        office.execute(statement)
    except (psycopg.errors.SerializationFailure, psycopg.errors.ObjectInUse):
        assert statement.startswith("VACUUM FULL") or " TYPE " in statement


@pytest.mark.parametrize("seed", range(int(os.environ.get("RUMORDB_SEED_COUNT", "1"))))
def test_each_transaction_arrives_once_beside_ddl(start_cluster, add_store, seed):
    cluster = start_cluster(3)
    cluster.run_statements(*SETUP)
    store = add_store(cluster, tables="sales, payments, counters")
    cluster.run_statements("GRANT UPDATE ON counters TO store_17")
    start_store(store)
    office, generator, stop = connect_with_token(cluster, 2), random.Random(seed), threading.Event()
    faults = itertools.cycle(generator.sample(FAULTS, len(FAULTS)))
    with ThreadPoolExecutor() as pool:
        tills = [pool.submit(sell_until_stopped, store, till_id, seed, stop) for till_id in (1, 2)]
        try:
            for step, statements in enumerate(generator.sample(CHANGES, len(CHANGES))):
                with inject_fault(cluster, store, next(faults), generator.randrange(2), stop):
                    for statement in statements:
                        run_change(office, statement.format(step))
                        stop.wait(2 / len(statements))
        finally:
            stop.set()
        acknowledged, unknown = (
            set().union(*ids) for ids in zip(*(till.result() for till in tills), strict=True)
        )
    store.set_links(0, 1, 2)
    wait_until_complete(office)
    check_cluster(office, acknowledged, unknown)
    till = store.connect()
    for table in ["sales", "payments", "counters"]:
        query = f"SELECT * FROM {{}}{table} ORDER BY 1, 2"
        wait_for_rows(till, query.format("local."), fetch_rows(office, query.format("")))


def check_cluster(office, acknowledged, unknown):
    sales = fetch_rows(office, "SELECT * FROM sales")
    sale_ids = {row[0] for row in sales}
    assert sale_ids - unknown == set(filter(is_valid, acknowledged))
    assert [row for row in sales if row[3:5] != (f"first {row[0]}", "second")] == []
    totals = fetch_rows(office, "SELECT till_id, total FROM counters")
    assert dict(totals) == Counter(sale_id // 1_000_000 for sale_id in sale_ids)
    query = "SELECT sale_id FROM payments UNION ALL SELECT sale_id FROM archive"
    payment_counts = Counter(sale_id for (sale_id,) in fetch_rows(office, query))
    assert [item for item in payment_counts.items() if item[1] > 1 or item[0] not in sale_ids] == []
    lost_values = str(fetch_rows(office, "SELECT lost_values FROM system.conflicts"))
    missing_ids = sale_ids - set(payment_counts)
    assert [sale_id for sale_id in missing_ids if f"payment {sale_id} " not in lost_values] == []
    rejections = str(fetch_rows(office, "SELECT statements FROM system.store_rejections"))
    for sale_id in acknowledged:
        assert rejections.count(f"payment {sale_id} ") == (not is_valid(sale_id)), sale_id
