"""Report the latencies in each phase of fleet/schedule.sh.

The results directory has one subdirectory for each machine: its OUTPUT_DIRECTORY. The phase of
a fault omits the requests that were sent to the faulty node.
"""

import argparse
from pathlib import Path

from fault_runs import compute_percentile, read_requests


def main() -> None:
    """Print a Markdown table with one row for each phase and kind of request."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results_directory", type=Path)
    results_directory = parser.parse_args().results_directory
    requests = [request for path in results_directory.iterdir() for request in read_requests(path)]
    phases_path = next(results_directory.glob("*/phases.txt"))
    faults = [
        line.split()
        for path in results_directory.glob("*/faults.txt")
        for line in path.read_text().splitlines()
    ]
    print("| phase | request | count | median, ms | p99, ms | maximum, ms |")
    print("| --- | --- | --: | --: | --: | --: |")
    for name, start_time, end_time in map(str.split, phases_path.read_text().splitlines()):
        faulty_nodes = {
            node for _, node, time, _ in faults if int(start_time) <= float(time) < int(end_time)
        }
        phase_requests = [
            request
            for request in requests
            if int(start_time) <= request.due_time < int(end_time)
            and request.node not in faulty_nodes
        ]
        kinds = [request.kind for request in phase_requests]
        for kind in sorted(set(kinds)):
            latencies = " | ".join(
                f"{compute_percentile(phase_requests, kind, rank):.0f}" for rank in (50, 99, 100)
            )
            print(f"| {name} | {kind} | {kinds.count(kind)} | {latencies} |")


if __name__ == "__main__":
    main()
