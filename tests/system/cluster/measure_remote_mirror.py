"""Prints the cost of the remote mirror on six nodes with 30 ms between their regions. It needs pgbench.

`run -rP cluster/measure_remote_mirror.py` starts it. It is here, because it uses the fixtures of the tests.
"""

import statistics
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from support.cluster import Cluster, fetch_value, use_near_mirrors
from support.connections import connect_with_token
from support.network_faults import delay_region_links

SECONDS = 10
BASKET_SCRIPT = """\\set basket random(1, 1000000000000000)
INSERT INTO sales VALUES (:basket, 1, 'a'), (:basket, 2, 'b'), (:basket, 3, 'c'), (:basket, 4, 'd');
"""
LOAD_STATEMENT = "INSERT INTO sales SELECT -id, 1, md5(id::text) FROM generate_series(1, 500000) id"


def measure_commits(cluster: Cluster, directory: Path, *options: str) -> str:
    """Run pgbench at n0 with `options`, and describe its rate and latencies."""
    script_path = directory / "basket.sql"
    script_path.write_text(BASKET_SCRIPT)
    command = ["pgbench", "-n", "-l", f"-T{SECONDS}", f"-f{script_path}", *options]
    subprocess.run(
        [*command, cluster.nodes[0]["dsn"]], cwd=directory, check=True, capture_output=True
    )
    [log_path] = directory.glob("pgbench_log.*")
    milliseconds = [int(line.split()[2]) / 1000 for line in log_path.read_text().splitlines()]
    log_path.unlink()
    percentiles = statistics.quantiles(milliseconds, n=100)
    return f"{len(milliseconds) / SECONDS:.0f}/s, p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms"


@pytest.mark.parametrize("placement", ["near", "remote"])
@pytest.mark.parametrize("run_index", range(3))
def test_cost(
    start_cluster: Callable[..., Cluster], tmp_path: Path, placement: str, run_index: int
) -> None:
    """Print the latency at a fixed rate, the rates of waiting clients, and the time of a load."""
    cluster = start_cluster(node_count=6)
    if placement == "near":
        use_near_mirrors(cluster)
    cluster.run_statements(
        "CREATE TABLE sales (basket bigint, line int, note text, PRIMARY KEY (basket, line))"
    )
    with delay_region_links(cluster, 0.03):
        for options in (["-c32", "-R200"], ["-c1"], ["-c64"]):
            print(placement, run_index, *options, measure_commits(cluster, tmp_path, *options))
        connection, start_time = connect_with_token(cluster, 0), time.monotonic()
        connection.execute(LOAD_STATEMENT)
        print(placement, run_index, f"load {time.monotonic() - start_time:.2f} s")
        assert fetch_value(connection, "SELECT count(*) FROM sales WHERE basket < 0") == 500_000
