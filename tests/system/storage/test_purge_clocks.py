"""The clock of one node purges nothing."""

import glob
import os
import time

import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import connect_with_token, count_visible_rows


def start_with_clock_file(cluster, index, clock_file):
    """Restart node `index` with the wall clock offset in `clock_file`, which it reads once a second."""
    libraries = (
        [os.environ["FAKETIME_LIBRARY"]]
        if "FAKETIME_LIBRARY" in os.environ
        else glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    )
    if not libraries:
        pytest.skip("libfaketime is not installed")
    cluster.kill_nodes(index)
    variables = {
        "LD_PRELOAD": libraries[0],
        "FAKETIME_TIMESTAMP_FILE": str(clock_file),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    with pytest.MonkeyPatch.context() as patch:
        for name, value in variables.items():
            patch.setenv(name, value)
        cluster.start_nodes()


def check_recycled_table_stays(cluster, clock_file, first_offset, second_offset):
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY)",
        "INSERT INTO items SELECT generate_series(1, 100)",
    )
    clock_file.write_text(first_offset)
    start_with_clock_file(cluster, 2, clock_file)
    cluster.run_statements("TRUNCATE items", index=2)
    reader = connect_with_token(cluster, 0)
    name = fetch_value(reader, "SELECT recycled_name FROM system.recycle_bin")
    assert count_visible_rows(reader, name) == 100
    clock_file.write_text(second_offset)
    time.sleep(15)
    assert fetch_rows(reader, "SELECT recycled_name FROM system.recycle_bin") == [(name,)]
    assert count_visible_rows(reader, name) == 100


def test_jumping_clock_of_one_node_keeps_the_recycle_bin(start_cluster, tmp_path):
    check_recycled_table_stays(start_cluster(), tmp_path / "clock_offset", "-2d", "+2d")


def test_jumping_clock_of_one_node_keeps_the_recycle_bin_control(start_cluster, tmp_path):
    check_recycled_table_stays(start_cluster(), tmp_path / "clock_offset", "-2d", "+0")
