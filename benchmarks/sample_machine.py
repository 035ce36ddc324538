"""Append this machine's cumulative counters to a CSV file, until the process is terminated.

CPU times are in clock ticks. `summarize_time.py` divides any interval with them.
"""

import argparse
import csv
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# The node's threads by the prefixes of their names. The others count as `storage`.
THREAD_GROUPS = {
    **dict.fromkeys(("query", "short"), "query"),
    **dict.fromkeys(("network", "transfer", "gossip"), "network"),
    "cache": "cache_fill",
}
FIELDS = (
    *("time", *CPU_STATES, "query", "cache_fill", "network", "storage"),
    *("sent_kib", "read_kib", "written_kib"),
)


def read_machine_counters() -> dict[str, int]:
    """Return the CPU ticks by state, and the counters of the network and the disks."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = dict(zip(CPU_STATES, map(int, ticks), strict=False))
    devices = [path for path in Path("/sys/class/net").iterdir() if (path / "device").exists()]
    sent_bytes = sum(int((path / "statistics/tx_bytes").read_text()) for path in devices)
    paging = dict(map(str.split, Path("/proc/vmstat").read_text().splitlines()))
    return counters | {
        "sent_kib": sent_bytes // 1024,
        "read_kib": int(paging["pgpgin"]),
        "written_kib": int(paging["pgpgout"]),
    }


def read_thread_ticks(process_id_file: Path) -> Counter[str]:
    """Return the node's CPU ticks by thread group, or nothing while it is not running."""
    ticks: Counter[str] = Counter()
    with suppress(OSError):
        directory = Path("/proc", process_id_file.read_text().strip())
        ticks["storage"] = sum(map(int, (directory / "stat").read_text().split()[13:15]))
        for path in directory.glob("task/*/stat"):
            with suppress(OSError):
                name, fields = path.read_text().split("(", 1)[1].rsplit(")", 1)
                if group := THREAD_GROUPS.get(name.split("-")[0]):
                    thread_ticks = sum(map(int, fields.split()[11:13]))
                    ticks.update({group: thread_ticks, "storage": -thread_ticks})
    return ticks


def main() -> None:
    """Write one line for each interval."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="it also holds node.pid")
    parser.add_argument("--interval-seconds", type=float, default=0.5)
    arguments = parser.parse_args()
    with (arguments.output_directory / "machine.csv").open("w", buffering=1) as file:
        writer = csv.DictWriter(file, FIELDS, restval=0)
        writer.writeheader()
        while True:
            thread_ticks = read_thread_ticks(arguments.output_directory / "node.pid")
            writer.writerow({"time": f"{time.time():.2f}"} | read_machine_counters() | thread_ticks)
            time.sleep(arguments.interval_seconds)


if __name__ == "__main__":
    main()
