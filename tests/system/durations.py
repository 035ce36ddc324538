"""Orders the system tests by their recorded durations, so that no long one starts last.

As a program, it updates `durations.txt` from the JUnit reports in its arguments.
"""

import sys
from pathlib import Path
from xml.etree import ElementTree

import pytest

DURATIONS_PATH = Path(__file__).with_name("durations.txt")
UNRECORDED_SECONDS = 30
# Shorter cases keep the order of their files, in which they share module-scoped fixtures.
MIN_SORTED_SECONDS = 5


def read_durations() -> dict[str, int]:
    """Return {"FILE::CASE": seconds}."""
    fields = (line.split(" ", 1) for line in DURATIONS_PATH.read_text().splitlines())
    return {test_id: int(seconds) for seconds, test_id in fields}


def order_longest_first(items: list[pytest.Item], worker_count: int) -> list[pytest.Item]:
    """Return `items` in the order in which pytest-xdist is to assign them to `worker_count` workers."""
    durations = read_durations()

    def get_sort_key(item: pytest.Item) -> int:
        seconds = durations.get(f"{item.path.name}::{item.name}", UNRECORDED_SECONDS)
        return -seconds if seconds >= MIN_SORTED_SECONDS else 0

    ordered = sorted(items, key=get_sort_key)
    if len(ordered) >= 2 * worker_count:
        # Each worker first receives two consecutive cases. The second is to be a short one.
        for worker_index in range(worker_count):
            ordered.insert(2 * worker_index + 1, ordered.pop())
    return ordered


def write_durations(report_paths: list[str]) -> None:
    """Replace the contents of DURATIONS_PATH with the cases of `report_paths`."""
    durations = {
        f"{case.attrib['classname'].rpartition('.')[2]}.py::{case.attrib['name']}": round(
            float(case.attrib["time"])
        )
        for path in report_paths
        for case in ElementTree.parse(path).iter("testcase")
    }
    lines = (f"{seconds} {test_id}\n" for test_id, seconds in sorted(durations.items()))
    DURATIONS_PATH.write_text("".join(lines))


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit("usage: durations.py JUNIT_REPORT...")
    write_durations(sys.argv[1:])
