"""Runs of `rumordb load`, `backup` and `restore`."""

import io
import random
import signal
import time

import psycopg
import pyarrow
import pyarrow as pa
import pyarrow.ipc
import pyarrow.parquet
import pytest
from psycopg.conninfo import make_conninfo

from support.cluster import fetch_value, get_dsn, run_in_background, run_rumordb, wait_until


def load_file(cluster, table_name, path, *options):
    return run_rumordb(
        "load", "--dsn", get_dsn(cluster), "--table", table_name, *options, path, check=False
    )


def back_up_and_restore(source, target, directory):
    """Back up `source` into `directory` and restore it into `target`. Either command must succeed."""
    run_rumordb("backup", "--dsn", get_dsn(source), directory)
    run_rumordb("restore", "--dsn", get_dsn(target), directory, timeout_seconds=600)


def write_random_rows(path, row_count):
    """Write a Parquet file with the columns `id` and `value`, whose values do not compress."""
    values = pyarrow.Array.from_buffers(
        pyarrow.int64(),
        row_count,
        [None, pyarrow.py_buffer(random.Random(1).randbytes(8 * row_count))],
    )
    pyarrow.parquet.write_table(
        pyarrow.table({"id": range(row_count), "value": values}), path, row_group_size=100_000
    )


def pause_during_copy(process, cluster, node_names):
    """Send SIGSTOP to `process` at a time when one of the nodes `node_names` is receiving its COPY data."""
    query = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query ILIKE 'COPY%%' AND node = ANY(%s)"
    with cluster.connect() as connection:
        for _ in range(2000):
            assert process.poll() is None, (
                f"the command ended before a COPY was observed at {node_names}"
            )
            process.send_signal(signal.SIGSTOP)
            if fetch_value(connection, query, [node_names]):
                time.sleep(0.5)  # A COPY whose data is complete ends within this time.
                if fetch_value(connection, query, [node_names]):
                    return
            process.send_signal(signal.SIGCONT)
            time.sleep(0.005)
    pytest.fail(f"no COPY was observed at {node_names}")


def run_during_drain(cluster, arguments, is_drained):
    """Run the binary with `arguments`, and drain n3, n4 and n5 while they receive a COPY. Return the exit status and output."""
    node_names = ["n3", "n4", "n5"]
    with run_in_background(*arguments) as process, cluster.connect() as connection:
        pause_during_copy(process, cluster, node_names)
        if not is_drained:
            process.send_signal(signal.SIGCONT)
            output = process.communicate(timeout=120)[0]
            return process.returncode, output
        with run_in_background(
            "admin", "remove-node", "--data-dir", cluster.directory, *node_names
        ) as removal:
            query = "SELECT count(*) FROM system.layout WHERE node = 'n3' AND (phase IN ('switching', 'dropping') OR role = 'removed')"
            wait_until(
                lambda: fetch_value(connection, query), 60, "the layout without n3 serves queries"
            )
            time.sleep(0.1)
            process.send_signal(signal.SIGCONT)
            output = process.communicate(timeout=120)[0]
            removal.wait(timeout=120)
        return process.returncode, output


def load_file_with_settings(cluster, table_name, path, **settings):
    dsn = make_conninfo(cluster.nodes[0]["dsn"], **settings)
    return run_rumordb("load", "--dsn", dsn, "--table", table_name, path, check=False)


def write_backup(cluster, directory, *options, check=True):
    return run_rumordb("backup", "--dsn", get_dsn(cluster), *options, directory, check=check)


def restore_backup(cluster, directory, *options):
    return run_rumordb("restore", "--dsn", get_dsn(cluster), *options, directory)


def copy_arrow_table(connection, table_name, table, max_batch_row_count=None):
    """Send `table` as an Arrow IPC stream. Return None after a commit, or else the psycopg error."""
    stream = io.BytesIO()
    try:
        with connection.cursor().copy(f"COPY {table_name} FROM STDIN (FORMAT arrow)") as copy:
            with pa.ipc.new_stream(stream, table.schema) as writer:
                for batch in table.to_batches(max_batch_row_count):
                    writer.write_batch(batch)
                    copy.write(stream.getvalue())
                    stream.seek(0)
                    stream.truncate()
            copy.write(stream.getvalue())
    except psycopg.Error as error:
        return error
    return None
