"""Damage of a spill file changes no answer and ends no node."""

import re
import struct
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import psycopg
from support.cluster import fetch_rows, read_panic_messages
from support.threads import run_thread

RECEIPT_COUNT = 3_000_000


AMOUNT = 1_234_567_890_123


SORT_QUERY = (
    "SELECT count(*), sum(amount), max(length(note)), max(row_index)"
    " FROM (SELECT amount, note, row_number() OVER (ORDER BY sort_key, receipt_id) AS row_index FROM receipts) AS ranked"
)


SORT_RESULT = [(RECEIPT_COUNT, RECEIPT_COUNT * AMOUNT, 22, RECEIPT_COUNT)]


# Each is (pattern, byte offset in the match, bit mask).
AMOUNT_BIT = (re.escape(struct.pack("<q", AMOUNT) * 4), 0, 0x01)


TEXT_OFFSET_BIT = (
    rb"\x00\x00\x00\x00[\x10-\x16]\x00\x00\x00[\x20-\x2c]\x00\x00\x00[\x30-\x42]\x00\x00\x00",
    11,
    0x40,
)


def create_receipts_table(cluster):
    """With memory_mib=200, a sort of this table spills."""
    inserts = (
        f"INSERT INTO receipts SELECT n, n * 7919 % 1000003, {AMOUNT}, 'receipt number ' || n"
        f" FROM generate_series({start + 1}::bigint, {start + 250_000}) n"
        for start in range(0, RECEIPT_COUNT, 250_000)
    )
    cluster.run_statements(
        "CREATE TABLE receipts (receipt_id bigint PRIMARY KEY, sort_key bigint, amount bigint, note text)",
        *inserts,
    )


@contextmanager
def flip_spill_file_bit(cluster, bit):
    """Flip `bit` in the first file of over 1 MiB below a directory `spill`. Without a match of its pattern, use offset 512 KiB."""
    (pattern, match_offset, bit_mask), is_stopped = bit, threading.Event()

    def flip_bit(path):
        with suppress(OSError), open(path, "r+b") as file:
            if len(contents := file.read(1 << 20)) == 1 << 20:
                match = re.search(pattern, contents)
                offset = match.start() + match_offset if match else 1 << 19
                file.seek(offset)
                file.write(bytes([contents[offset] ^ bit_mask]))
                print(f"flipped mask {bit_mask:#x} at offset {offset} of {path.name}")
                return True
        return False

    def poll_spill_files():
        directories = [Path(node["data_directory"]) / "spill" for node in cluster.nodes]
        while not is_stopped.wait(0.005):
            with suppress(OSError):
                if any(
                    flip_bit(path) for directory in directories for path in directory.rglob("*")
                ):
                    return

    with run_thread(poll_spill_files, is_stopped):
        yield


def assert_sort_is_correct_or_fails_with_sqlstate(start_cluster, bit):
    cluster = start_cluster(node_count=1, memory_mib=200)
    create_receipts_table(cluster)
    try:
        with flip_spill_file_bit(cluster, bit):
            assert fetch_rows(cluster.connect(), SORT_QUERY) == SORT_RESULT
    except psycopg.Error as error:
        time.sleep(1)
        assert cluster.get_process_ids(), (
            f"the node has exited, guard_killed_indexes={cluster.guard_killed_indexes}"
        )
        assert error.sqlstate and bit[2], f"unexpected error: {error}"
    assert not read_panic_messages(cluster.directory / "logs")


def test_damaged_spill_file_changes_no_answer(start_cluster):
    assert_sort_is_correct_or_fails_with_sqlstate(start_cluster, AMOUNT_BIT)


def test_damaged_spill_file_changes_no_answer_control(start_cluster):
    assert_sort_is_correct_or_fails_with_sqlstate(start_cluster, (*AMOUNT_BIT[:2], 0))


def test_damaged_spill_file_crashes_no_node(start_cluster):
    assert_sort_is_correct_or_fails_with_sqlstate(start_cluster, TEXT_OFFSET_BIT)


def test_damaged_spill_file_crashes_no_node_control(start_cluster):
    assert_sort_is_correct_or_fails_with_sqlstate(start_cluster, (*TEXT_OFFSET_BIT[:2], 0))
