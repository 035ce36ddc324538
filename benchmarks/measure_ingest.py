"""Load a local cluster, and run the load driver against it.

Further options go to `rumordb-bench drive`, which prints the report. It follows that of a run
of the main query without writes.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

from local_cluster import start_loaded_cluster, wait_until_compacted
from workload import BINARY_DIRECTORY, generate_files

IDLE_OPTIONS = ("--rows-per-second=0", "--seconds=20")


def main() -> int:
    """Return the exit status of the driver."""
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--scale", type=float, default=0.01, help="1 is 3e9 sales")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--memory-mib", type=int, help="the memory limit of each node")
    parser.add_argument("--no-idle-run", action="store_true", help="omit the run without writes")
    arguments, driver_options = parser.parse_known_args()
    node_options = [f"--memory-mib={arguments.memory_mib}"] if arguments.memory_mib else []
    with tempfile.TemporaryDirectory() as directory:
        data_directory, cluster_directory = Path(directory, "data"), Path(directory, "cluster")
        generate_files(arguments.scale, data_directory)
        with start_loaded_cluster(
            data_directory, cluster_directory, arguments.nodes, *node_options
        ):
            wait_until_compacted(cluster_directory)
            options = [f"--cluster={cluster_directory}/cluster.json", f"--scale={arguments.scale}"]
            command = [str(BINARY_DIRECTORY / "rumordb-bench"), "drive", *options]
            if not arguments.no_idle_run:
                subprocess.run([*command, *IDLE_OPTIONS], check=True)
            return subprocess.run([*command, *driver_options], check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
