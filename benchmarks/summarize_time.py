"""Divide the machines' time in an interval among computing, sending, disk and waiting.

The results directory has one subdirectory for each machine: its OUTPUT_DIRECTORY, with the
machine.csv of fleet/sample_machine.py. CPU columns are percentages of all cores of those machines.
"""

import argparse
import bisect
import csv
import statistics
from pathlib import Path

from compare_peers import print_row
from sample_machine import CPU_STATES

Sample = dict[str, float]
THREAD_GROUPS = ("query", "cache_fill", "storage", "network")
RATE_COUNTERS = ("sent_kib", "read_kib", "written_kib")


def read_samples(path: Path) -> list[Sample]:
    """Return the lines of a machine.csv."""
    with path.open() as file:
        return [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)]


def interpolate_sample(samples: list[Sample], time: float) -> Sample:
    """Return the counters at `time`."""
    index = bisect.bisect(samples, time, 1, len(samples) - 1, key=lambda sample: sample["time"])
    before, after = samples[index - 1], samples[index]
    fraction = (time - before["time"]) / (after["time"] - before["time"])
    return {name: value + fraction * (after[name] - value) for name, value in before.items()}


def divide_interval(samples: list[Sample], start_time: float, end_time: float) -> Sample:
    """Return one machine's percentages of CPU time, and its rates in MiB/s."""
    start, end = (interpolate_sample(samples, time) for time in (start_time, end_time))
    changes = {name: end[name] - value for name, value in start.items()}
    total_ticks = sum(changes[state] for state in CPU_STATES)
    ticks = {name: changes[name] for name in (*THREAD_GROUPS, "steal", "iowait", "idle")}
    ticks["other_processes"] = total_ticks - sum(ticks.values())
    return {name: 100 * count / total_ticks for name, count in ticks.items()} | {
        name.replace("kib", "mib_per_second"): changes[name] / 1024 / changes["time"]
        for name in RATE_COUNTERS
    }


def main() -> None:
    """Print a Markdown table with the mean of all machines, and a row for each selected one."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results_directory", type=Path)
    parser.add_argument("start_time", type=float, help="Unix time")
    parser.add_argument("end_time", type=float, help="Unix time")
    parser.add_argument("machines", nargs="*", help="the names of subdirectories")
    arguments = parser.parse_args()
    shares = {
        path.parent.name: divide_interval(
            read_samples(path), arguments.start_time, arguments.end_time
        )
        for path in arguments.results_directory.glob("*/machine.csv")
    }
    columns = list(next(iter(shares.values())))
    means = {name: statistics.mean(share[name] for share in shares.values()) for name in columns}
    rows = {f"mean of {len(shares)}": means} | {name: shares[name] for name in arguments.machines}
    print_row(["machine", *columns])
    print_row(["---"] * (1 + len(columns)))
    for name, row in rows.items():
        print_row([name, *(f"{value:.1f}" for value in row.values())])


if __name__ == "__main__":
    main()
