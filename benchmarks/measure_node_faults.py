"""Measure the main query and the commits under each fault of a node or a region, under full ingest.

Each round has one phase without a fault. Each fault then starts in mid-query, at another node each
time, and is followed by a phase of recovery. A saturated link needs root, for a network namespace.
Further options go to `rumordb-bench drive`.
"""

import argparse
import itertools
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from fault_runs import (
    BASKET_ROW_COUNT,
    COMMIT,
    MAIN_QUERY,
    Node,
    Request,
    compute_percentile,
    enter_network_namespace,
    kill_node,
    list_failures,
    list_nodes,
    print_latencies,
    read_requests,
    report_conditions,
    run_drivers,
    sleep_until,
    verify_answers,
    wait_for_query,
)
from local_cluster import (
    Connection,
    read_dsn,
    read_nodes,
    run_rumordb,
    start_loaded_cluster,
    wait_until_compacted,
)
from workload import generate_files

NODE_FAULTS = ("killed", "paused", "slowed", "suspended")
REGION_FAULTS = ("region_cut", "saturated_link")
# Longer than the stores' timeout, so that those of a paused node resend their baskets.
FAULT_SECONDS = 12
RECOVERY_SECONDS = 8
# The time that the load allows for a rebuild which outlasts FAULT_SECONDS.
REBUILD_MARGIN_SECONDS = 10
# The other nodes report a killed one as down after about 4 s.
DETECTION_SECONDS = 6
WARM_UP_SECONDS = 5
# A slowed node runs for a tenth of each period.
SLOWDOWN_PERIOD_SECONDS = 0.05


class Phase(NamedTuple):
    """A fault or the recovery from it, with its nodes and its Unix times."""

    name: str
    faulty_nodes: list[str]
    start_time: float
    end_time: float


def limit_region_link(cluster_directory: Path, region: str, mbit_per_second: int) -> None:
    """Give the traffic between `region` and the other nodes one queue in each direction."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for class_id in ("1:1", "1:2"):
        commands += [
            f"class add dev lo parent 1: classid {class_id} htb rate {mbit_per_second}mbit quantum 1500",
            f"qdisc add dev lo parent {class_id} pfifo limit 100",
        ]
    for source, target in itertools.permutations(read_nodes(cluster_directory), 2):
        if (source["region"] == region) != (target["region"] == region):
            commands.append(
                f"filter add dev lo parent 1: protocol ip u32 match ip src {source['address']}"
                f" match ip dst {target['address']} flowid 1:{1 + (source['region'] == region)}"
            )
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def inject_fault(fault: str, node: Node, cluster_directory: Path, mbit_per_second: int) -> None:
    """Apply `fault` to `node` or its region for FAULT_SECONDS, or until its replicas are rebuilt."""
    end_time, location = time.time() + FAULT_SECONDS, f"--data-dir={cluster_directory}"
    if fault in ("killed", "suspended"):
        kill_node(node)
        if fault == "suspended":
            time.sleep(DETECTION_SECONDS)
            dsn_option = f"--dsn={read_dsn(cluster_directory)}"
            run_rumordb("admin", "suspend-node", dsn_option, node.name)
            run_rumordb("admin", "status", dsn_option, "--wait")
        sleep_until(end_time)
        run_rumordb("cluster", "start", location)
    elif fault == "region_cut":
        run_rumordb("cluster", "partition", location, node.region)
        sleep_until(end_time)
        run_rumordb("cluster", "heal", location)
    elif fault == "saturated_link":
        limit_region_link(cluster_directory, node.region, mbit_per_second)
        sleep_until(end_time)
        subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
    while fault in ("paused", "slowed") and time.time() < end_time:
        os.kill(node.pid, signal.SIGSTOP)
        time.sleep(FAULT_SECONDS if fault == "paused" else 0.9 * SLOWDOWN_PERIOD_SECONDS)
        os.kill(node.pid, signal.SIGCONT)
        time.sleep(0.1 * SLOWDOWN_PERIOD_SECONDS)


def run_phases(cluster_directory: Path, faults: list[str], mbit_per_second: int) -> list[Phase]:
    """Inject `faults` in turn. The first node is spared, because this script is its client."""
    wait_for_query(list_nodes(cluster_directory)[0])
    time.sleep(WARM_UP_SECONDS)
    phases = []
    for index, fault in enumerate(faults):
        nodes, start_time = list_nodes(cluster_directory), time.time()
        if fault == "none":
            time.sleep(FAULT_SECONDS)
            phases.append(Phase(fault, [], start_time, time.time()))
            continue
        node = nodes[1:][-index % (len(nodes) - 1)]
        region_names = [other.name for other in nodes if other.region == node.region]
        names = region_names if fault in REGION_FAULTS else [node.name]
        wait_for_query(node)
        inject_fault(fault, node, cluster_directory, mbit_per_second)
        end_time = time.time()
        time.sleep(RECOVERY_SECONDS)
        phases.append(Phase(fault, names, start_time, end_time))
        phases.append(Phase(f"{fault}, recovery", names, end_time, time.time()))
    return phases


def evaluate_requests(phases: list[Phase], requests: list[Request]) -> dict[str, bool]:
    """Print the latencies of each fault, and return the conditions on them."""
    other_clients: dict[str, list[Request]] = defaultdict(list)
    own_clients: dict[str, list[Request]] = defaultdict(list)
    for name, faulty_nodes, start_time, end_time in phases:
        for request in requests:
            if start_time <= request.due_time < end_time:
                is_own = request.node in faulty_nodes
                (own_clients if is_own else other_clients)[name].append(request)
    print_latencies("clients of other nodes", other_clients)
    print_latencies("clients of the faulty nodes", own_clients)
    normal_p99 = compute_percentile(other_clients.pop("none"), MAIN_QUERY, 99)
    last_due_time = max(request.due_time for request in requests)
    conditions = {"the load covers all phases": phases[-1].end_time <= last_due_time}
    for name, group in other_clients.items():
        query_p99 = compute_percentile(group, MAIN_QUERY, 99)
        conditions[f"{name}: no query fails"] = not list_failures(group)
        conditions[f"{name}: query p99 rises by at most 1 s"] = query_p99 <= normal_p99 + 1000
        conditions[f"{name}: query p99 at most doubles"] = query_p99 <= 2 * normal_p99
        conditions[f"{name}: commit p99 under 50 ms"] = compute_percentile(group, COMMIT, 99) < 50
    return conditions


def count_sales(connection: Connection) -> int:
    """Return the number of rows of sales."""
    return int(str(connection.execute("SELECT count(*) FROM sales").fetchall()[0][0]))


def main() -> int:
    """Return 1 if a condition is missed."""
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--scale", type=float, default=0.01, help="1 is 3e9 sales")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--rounds", type=int, default=3)
    all_faults = (*NODE_FAULTS, *REGION_FAULTS)
    parser.add_argument("--faults", nargs="+", choices=all_faults, default=all_faults)
    parser.add_argument("--link-mbit-per-second", type=int, default=10, help="when saturated")
    parser.add_argument("--memory-mib", type=int, default=4096, help="the limit of each node")
    arguments, driver_options = parser.parse_known_args()
    if "saturated_link" in arguments.faults:
        enter_network_namespace()
    faults = ["none", *arguments.faults] * arguments.rounds
    # Each phase can start late, because it waits for a query or for the start of a node.
    seconds = WARM_UP_SECONDS + len(faults) * (FAULT_SECONDS + 2)
    seconds += (len(faults) - arguments.rounds) * RECOVERY_SECONDS
    seconds += faults.count("suspended") * REBUILD_MARGIN_SECONDS
    driver_options += [f"--seconds={seconds}", "--first-basket=0"]
    with tempfile.TemporaryDirectory() as directory:
        data_directory, cluster_directory = Path(directory, "data"), Path(directory, "cluster")
        generate_files(arguments.scale, data_directory)
        with start_loaded_cluster(
            data_directory,
            cluster_directory,
            arguments.nodes,
            f"--memory-mib={arguments.memory_mib}",
        ) as connection:
            wait_until_compacted(cluster_directory)
            loaded_count = count_sales(connection)
            with run_drivers(cluster_directory, arguments.scale, [driver_options]):
                phases = run_phases(cluster_directory, faults, arguments.link_mbit_per_second)
            requests = read_requests(cluster_directory)
            time.sleep(WARM_UP_SECONDS)
            live_count = count_sales(connection) - loaded_count
        conditions = evaluate_requests(phases, requests)
        basket_count = sum(request.kind == COMMIT for request in requests)
        conditions["each basket counts once"] = live_count == basket_count * BASKET_ROW_COUNT
        conditions["no answer is wrong"] = verify_answers(cluster_directory, arguments.scale)
    return report_conditions(conditions)


if __name__ == "__main__":
    sys.exit(main())
