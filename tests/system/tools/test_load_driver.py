"""`rumordb-bench drive` records its requests while nodes fail, and ends."""

import json
import subprocess
import time
from pathlib import Path

import pytest
from support.cluster import fetch_value, get_binary_path, get_dsn, run_rumordb, wait_until

SCHEMA_PATH = Path(__file__).parents[3] / "crates/workload/sql/schema.sql"
RUN_SECONDS = 20


def build_command(subcommand, *arguments):
    program = Path(get_binary_path()).with_name("rumordb-bench")
    return [program, subcommand, "--scale", "0.0001", *map(str, arguments)]


@pytest.fixture
def loaded_cluster(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.run_statements(SCHEMA_PATH.read_text())
    subprocess.run(build_command("generate", tmp_path / "data"), check=True)
    for table in ("stores", "items", "sales"):
        run_rumordb(
            "load", "--dsn", get_dsn(cluster), "--table", table, tmp_path / f"data/{table}.parquet"
        )
    return cluster


def drive_and_verify(cluster, record_path, inject_fault, query_timeout_seconds):
    """Call `inject_fault` during a run. Return the driver's report, and the verdict on its record."""
    command = build_command(
        "drive",
        *("--cluster", cluster.directory / "cluster.json", "--record", record_path),
        *("--seconds", RUN_SECONDS, "--query-timeout-seconds", query_timeout_seconds),
        *("--rows-per-second", 200, "--connections", 6, "--probes-per-second", 5),
        *("--price-updates-per-second", 20, "--returns-per-second", 10),
    )
    connection = cluster.connect()
    query = "SELECT max(sale_id) FROM sales"
    last_sale_id = fetch_value(connection, query)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as driver:
        try:
            wait_until(lambda: fetch_value(connection, query) > last_sale_id, 60)
            time.sleep(3)
            inject_fault()
            output, _ = driver.communicate(timeout=RUN_SECONDS + 2 * query_timeout_seconds + 90)
        finally:
            driver.kill()
    verdict = subprocess.run(
        build_command("verify", record_path), stdout=subprocess.PIPE, check=False
    )
    report = json.loads(output.splitlines()[-1])
    assert (driver.returncode == 0) == (report["failed_write_count"] == 0)
    return report, json.loads(verdict.stdout)


def test_driver_continues_at_other_nodes_after_a_kill(loaded_cluster, tmp_path):
    report, verdict = drive_and_verify(
        loaded_cluster, tmp_path / "record", lambda: loaded_cluster.kill_nodes(1), 60
    )
    assert report["failed_write_count"] == verdict["wrong_count"] == 0, verdict
    assert verdict["exact_count"] >= RUN_SECONDS // 2, verdict


def test_driver_ends_after_a_heal(loaded_cluster, tmp_path):
    def partition_and_heal():
        loaded_cluster.partition_nodes(1)
        time.sleep(8)
        loaded_cluster.heal_partition()

    report, verdict = drive_and_verify(loaded_cluster, tmp_path / "record", partition_and_heal, 60)
    assert report["failed_write_count"] == verdict["wrong_count"] == 0, verdict
    assert verdict["exact_count"] >= RUN_SECONDS // 4, verdict


def test_driver_ends_with_its_record_after_all_nodes_are_killed(loaded_cluster, tmp_path):
    report, verdict = drive_and_verify(
        loaded_cluster, tmp_path / "record", loaded_cluster.kill_nodes, 10
    )
    assert report["failed_write_count"] == verdict["failed_write_count"] > 0
    assert verdict["wrong_count"] == 0, verdict
