"""Kill a node under ingest, rebuild its replicas, and let it return with its disk.

Further options go to `rumordb-bench drive`.
"""

import argparse
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

from fault_runs import (
    MAIN_QUERY,
    compute_percentile,
    fetch_metrics,
    kill_node,
    list_failures,
    list_nodes,
    print_latencies,
    read_requests,
    report_conditions,
    run_drivers,
    verify_answers,
    wait_for_query,
)
from local_cluster import read_dsn, run_rumordb, start_loaded_cluster, wait_until_compacted
from workload import generate_files

HEALTHY_SECONDS = 25
# The other nodes report the killed one as down after about 4 s.
OUTAGE_SECONDS = 10


def run_phases(cluster_directory: Path) -> dict[str, tuple[float, float]]:
    """Return the Unix times of the start and the end of each phase. The last node fails."""
    nodes, dsn_option = list_nodes(cluster_directory), f"--dsn={read_dsn(cluster_directory)}"
    wait_for_query(nodes[0])
    times = [time.time()]
    time.sleep(HEALTHY_SECONDS)
    print(f"{nodes[-1].name} stores {fetch_metrics(nodes[-1])['stored_bytes'] / 1e6:.0f} MB")
    times.append(time.time())
    kill_node(nodes[-1])
    time.sleep(OUTAGE_SECONDS)
    times.append(time.time())
    run_rumordb("admin", "suspend-node", dsn_option, nodes[-1].name)
    run_rumordb("admin", "status", dsn_option, "--wait")
    times.append(time.time())
    run_rumordb("cluster", "start", "--data-dir", cluster_directory)
    run_rumordb("admin", "status", dsn_option, "--wait")
    times.append(time.time())
    names = ("healthy", "down", "rebuild", "return")
    return dict(zip(names, pairwise(times), strict=True))


def main() -> int:
    """Return 1 if a condition is missed."""
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--scale", type=float, default=0.01, help="1 is 3e9 sales")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--seconds", type=int, default=120, help="the duration of the load")
    arguments, driver_options = parser.parse_known_args()
    driver_options += [f"--seconds={arguments.seconds}", "--first-basket=0"]
    with tempfile.TemporaryDirectory() as directory:
        data_directory, cluster_directory = Path(directory, "data"), Path(directory, "cluster")
        generate_files(arguments.scale, data_directory)
        with start_loaded_cluster(data_directory, cluster_directory, arguments.nodes):
            wait_until_compacted(cluster_directory)
            with run_drivers(cluster_directory, arguments.scale, [driver_options]):
                phases = run_phases(cluster_directory)
            failed_name = list_nodes(cluster_directory)[-1].name
        requests = [item for item in read_requests(cluster_directory) if item.node != failed_name]
        groups = {
            name: [request for request in requests if start_time <= request.due_time < end_time]
            for name, (start_time, end_time) in phases.items()
        }
        print({name: f"{end - start:.1f} s" for name, (start, end) in phases.items()})
        print_latencies("clients of other nodes", groups)
        query_p99 = {name: compute_percentile(groups[name], MAIN_QUERY, 99) for name in groups}
        last_due_time = max(request.due_time for request in requests)
        conditions = {
            "the load covers all phases": phases["return"][1] <= last_due_time,
            "no request fails": not list_failures(requests),
            "query p99 at most doubles": max(query_p99.values()) <= 2 * query_p99["healthy"],
            "no answer is wrong": verify_answers(cluster_directory, arguments.scale),
        }
    return report_conditions(conditions)


if __name__ == "__main__":
    sys.exit(main())
