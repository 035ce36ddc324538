"""Waits that precede an assertion on `rows_scanned`, because a merge discards the partial aggregates of its inputs."""

import operator
from contextlib import suppress
from pathlib import Path

from support.cluster import wait_until
from support.connections import connect_session
from support.metrics import fetch_metric
from support.node_states import wait_for_equal_digests

REPLICAS_PER_NODE = 3


def list_segment_files(cluster, index):
    return list(Path(cluster.nodes[index]["data_directory"]).glob("storage/*.segment"))


def wait_for_compaction(cluster):
    """Wait until all replicas have all rows in segments that neither a merge nor a crash replaces without a write."""
    if len(cluster.nodes) > 1:
        with connect_session(cluster) as connection:
            wait_for_equal_digests(connection)

    def is_checkpointed(index):
        """Return whether the manifest is at least as new as each segment file."""
        manifest_path = Path(cluster.nodes[index]["data_directory"], "storage/manifest")
        with suppress(FileNotFoundError):
            paths = list_segment_files(cluster, index)
            return all(path.stat().st_mtime <= manifest_path.stat().st_mtime for path in paths)
        return False

    wait_until(
        lambda: all(
            fetch_metric(cluster, index, "pending_merges") == 0 and is_checkpointed(index)
            for index in range(len(cluster.nodes))
        ),
        240,
        "compaction has finished at each node",
    )


def wait_for_standby_aggregates(cluster, is_query_served, compare_counts=operator.ge):
    """Call `is_query_served` until it is true and each replica has the partial aggregates of its query.

    Call `wait_for_compaction` before the first query. Only the query's largest table may have segment files.
    Pass `compare_counts=operator.eq` if all its rows are in those files, so that no node may have a further aggregate.
    """

    def is_node_warm(index):
        min_count = max(len(list_segment_files(cluster, index)), REPLICAS_PER_NODE)
        return compare_counts(fetch_metric(cluster, index, "partial_aggregates"), min_count)

    # A standby builds with a low priority, and only while the serving replica is up.
    wait_until(
        lambda: is_query_served() and all(map(is_node_warm, range(len(cluster.nodes)))),
        120,
        "each segment of each replica has a partial aggregate",
    )
