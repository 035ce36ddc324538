"""Tills and the head office change the same rows under random faults. Each increment must count once."""

import itertools
import os
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import connect_with_token
from support.stores import (
    count_problems,
    fail_over_during_partition,
    fail_over_during_pause,
    start_editing_shop,
    wait_for_rows,
    wait_until_complete,
)

SETUP = (
    "CREATE TABLE events (event_id bigint PRIMARY KEY, store_id int, counter_id int, amount int)",
    """CREATE TABLE counters (store_id int, counter_id int, total bigint NOT NULL,
        PRIMARY KEY (store_id, counter_id))""",
    "CREATE TABLE baskets (basket_id bigint PRIMARY KEY, store_id int, till_id int)",
    """CREATE PUBLICATION shop FOR TABLE events WHERE (store_id = current_store()),
        counters WHERE (store_id = current_store()), baskets WHERE (store_id = current_store())""",
)
INCREMENT = """INSERT INTO counters VALUES (17, %s, %s) ON CONFLICT (store_id, counter_id)
    DO UPDATE SET total = counters.total + excluded.total"""
MISMATCHES = """SELECT counter_id, total, expected FROM {0}counters FULL JOIN
    (SELECT counter_id, sum(amount) AS expected FROM {0}events GROUP BY 1) AS sums USING (counter_id)
    WHERE total IS DISTINCT FROM expected"""
FAULTS = ["link", "responses", "store", "partition", "pause", "gateway", "ddl", "vacuum"]


def write_until_stopped(connect, writer_id, schema, stop):
    """Commit events with their increments, and return the ids of the acknowledged ones.

    Each transaction also replaces the only basket of its writer. `schema` has the tables to read.
    """
    generator, acknowledged, connection = random.Random(writer_id), [], None
    for event_id in itertools.count(writer_id * 1_000_000):
        if stop.wait(0.02):
            return acknowledged
        counter_id, amount = generator.randrange(4), generator.randrange(1, 1000)
        try:
            connection = connection or connect()
            with connection.transaction():
                values = (event_id, counter_id, amount)
                connection.execute("INSERT INTO events VALUES (%s, 17, %s, %s)", values)
                connection.execute(INCREMENT, (counter_id, amount))
                connection.execute("DELETE FROM baskets WHERE till_id = %s", (writer_id,))
                connection.execute("INSERT INTO baskets VALUES (%s, 17, %s)", (event_id, writer_id))
            acknowledged.append(event_id)
            if event_id % 5 == 0:
                assert fetch_rows(connection, MISMATCHES.format(schema)) == []
                query = f"SELECT basket_id FROM {schema}baskets WHERE till_id = {writer_id}"
                assert fetch_rows(connection, query) == [(event_id,)]
        except psycopg.Error as error:
            # A reload of the local copy ends the transactions that have read the earlier one.
            if error.sqlstate not in ("40001", "58R01"):
                assert connection is None or connection.broken, error
                connection = None


def inject_fault(cluster, store, fault, generator, stop):
    gateway = generator.choice([0, 1])
    store.set_links(gateway)
    stop.wait(generator.uniform(1, 3))
    if fault == "link":
        store.set_links()
        stop.wait(1)
    elif fault == "responses":
        store.links[gateway].drops_responses = True
        stop.wait(1.5)
        store.set_links()
    elif fault == "store":
        store.kill()
        store.start()
    elif fault == "partition":
        fail_over_during_partition(cluster, store, gateway, stop)
    elif fault == "pause":
        fail_over_during_pause(cluster, store, gateway, stop)
    elif fault == "gateway":
        cluster.restart_nodes(gateway)
    elif fault == "ddl":
        statement = f"ALTER TABLE events ADD COLUMN added_{generator.getrandbits(32)} int"
        connect_with_token(cluster, 2).execute(statement)
    else:
        connect_with_token(cluster, 2).execute("VACUUM")


@pytest.mark.parametrize("seed", range(int(os.environ.get("RUMORDB_SEED_COUNT", "1"))))
def test_increments_equal_their_events_in_each_cut(start_cluster, add_store, tmp_path, seed):
    tables = "events, counters, baskets"
    cluster, store, _, _ = start_editing_shop(start_cluster, add_store, 3, SETUP, tables)
    generator, stop, old_disk = random.Random(seed), threading.Event(), tmp_path / "old_disk"
    faults = generator.sample(FAULTS, len(FAULTS))
    with ThreadPoolExecutor() as pool:
        writers = [
            pool.submit(write_until_stopped, store.connect, index, "local.", stop)
            for index in (1, 2, 3)
        ]
        writers.append(
            pool.submit(write_until_stopped, lambda: connect_with_token(cluster, 2), 4, "", stop)
        )
        try:
            for index, fault in enumerate(faults):
                inject_fault(cluster, store, fault, generator, stop)
                if index == len(faults) // 2:
                    store.kill()
                    shutil.copytree(store.data_directory, old_disk)
                    store.start()
        finally:
            stop.set()
        acknowledged = [writer.result() for writer in writers]
    store.set_links(0, 1, 2)
    office = connect_with_token(cluster, 2)
    wait_until_complete(office)
    # The old disk sends its entries once more.
    store.kill()
    shutil.rmtree(store.data_directory)
    shutil.copytree(old_disk, store.data_directory)
    till = store.start()
    wait_until_complete(office)
    event_ids = {event_id for (event_id,) in fetch_rows(office, "SELECT event_id FROM events")}
    assert all(ids and set(ids) <= event_ids for ids in acknowledged)
    assert fetch_rows(office, MISMATCHES.format("")) == []
    assert fetch_value(office, "SELECT count(*) FROM baskets") == len(writers)
    assert fetch_rows(office, "TABLE system.conflicts") == [] and count_problems(office) == (0, 0)
    for table in tables.split(", "):
        query = f"SELECT * FROM {{}}{table} ORDER BY 1, 2"
        wait_for_rows(till, query.format("local."), fetch_rows(office, query.format("")))
