"""Queries of a replicated table at a node that starts to repair its damaged replica while they run."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
from support.cluster import fetch_value
from support.connections import WAIT_UNTIL_VISIBLE
from support.disk_faults import DISTRIBUTIONS

TABLE_COUNT, ROW_COUNT, DAMAGED_KEY, READER_COUNT = 4, 20_000, 17_000, 8


def zero_payload(cluster, payload):
    for path in Path(cluster.nodes[0]["data_directory"]).glob("storage/*.segment"):
        with suppress(FileNotFoundError), path.open("r+b") as file:
            if (offset := file.read().find(payload)) >= 0:
                file.seek(offset)
                file.write(bytes(len(payload)))


def collect_results(connection, query):
    """Return the sums and errors of `query`, except the timeout of a wait for a slow repair."""
    deadline, results = time.monotonic() + 2, set()
    while time.monotonic() < deadline:
        try:
            results.add(fetch_value(connection, query))
        except psycopg.Error as error:
            if "answers no query until it has fetched" not in str(error):
                results.add(str(error))
    return results


@DISTRIBUTIONS
def test_query_moves_to_another_replica_when_a_repair_starts(start_cluster, distribution):
    cluster, generator, damaged_payloads = start_cluster(memory_mib=512), random.Random(1), []
    writer = cluster.connect()
    for index in range(TABLE_COUNT):
        writer.execute(
            f"CREATE TABLE files_{index} (id int PRIMARY KEY, payload bytea) {distribution}"
        )
        payloads = [generator.randbytes(64) for _ in range(ROW_COUNT)]
        damaged_payloads.append(payloads[DAMAGED_KEY])
        with writer.cursor().copy(f"COPY files_{index} FROM STDIN") as copy:
            for row in enumerate(payloads):
                copy.write_row(row)
    writer.execute(WAIT_UNTIL_VISIBLE)
    time.sleep(35)  # A checkpoint writes the segments.
    cluster.run_command("stop")
    cluster.start_nodes()
    time.sleep(5)  # n0 has verified its segments.
    writer, *readers = [cluster.connect() for _ in range(READER_COUNT + 1)]
    results = set()
    with ThreadPoolExecutor(READER_COUNT) as pool:
        for index, payload in enumerate(damaged_payloads):
            zero_payload(cluster, payload)
            query = f"SELECT sum(id) FROM files_{index}"
            futures = [pool.submit(collect_results, reader, query) for reader in readers]
            writer.execute(f"UPDATE files_{index} SET payload = 'new' WHERE id = {DAMAGED_KEY}")
            results.update(*(future.result() for future in futures))
    assert results == {sum(range(ROW_COUNT))}
