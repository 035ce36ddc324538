"""Backlogs of rows behind slow links between regions."""

import os

from support.cluster import fetch_rows, wait_until

# With this setting, a backlog of BACKLOG_ROW_COUNT rows takes about 15 s to cross a link between regions.
SLOW_LINK_SETTING = "region_link_mbit_per_second = 8"


BACKLOG_ROW_COUNT = 200


BACKLOG_ROW_SIZE = 100_000


CREATE_BACKLOG_TABLE = "CREATE TABLE backlog (id int PRIMARY KEY, payload bytea)"


CREATE_SALES_TABLE = "CREATE TABLE sales (id int PRIMARY KEY)"


SALE_COUNT = 5


def start_nodes(cluster):
    """Start the nodes that are not running. Unlike Cluster.start_nodes, this also works after `add-node`."""
    cluster.run_command("start")


def apply_setting(cluster, setting):
    """Add the line `setting` to each node.toml, and restart all nodes."""
    cluster.run_command("stop")
    for path in cluster.directory.glob("config/*/node.toml"):
        path.write_text(f"{setting}\n{path.read_text()}")
    start_nodes(cluster)


def insert_backlog_rows(connection):
    for row_id in range(BACKLOG_ROW_COUNT):
        connection.execute(
            "INSERT INTO backlog VALUES (%s, %s)", (row_id, os.urandom(BACKLOG_ROW_SIZE))
        )


def wait_for_replication(connection, node_count):
    query = "SELECT count(*), sum(missing_commits + unreplicated_commits) FROM system.replication"
    wait_until(
        lambda: fetch_rows(connection, query) == [(node_count, 0)], 120, "no replica lacks a commit"
    )
