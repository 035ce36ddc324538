"""A view with enough segments to get the slopes of all keys, and the counts of its work."""

import re
import urllib.request

from support.cluster import fetch_rows, fetch_value, get_node_paths
from support.compaction import wait_for_compaction

SEGMENT_COUNT, SEGMENT_ROW_COUNT = 16, 180_000
SALE_COUNT = SEGMENT_COUNT * SEGMENT_ROW_COUNT
ITEM_COUNT = 300_000
POPULAR_ITEM_COUNT = 50
STAR = "sales s JOIN items i USING (item_id)"
QUERY = f"SELECT s.store_id, sum(s.quantity * i.price) FROM {STAR} GROUP BY 1 ORDER BY 1"


def start_shop(start_cluster):
    """Start a node on which a third of the sales are of popular items, and any other item has at most one sale in a segment."""
    cluster = start_cluster(node_count=1, memory_mib=1024)
    cluster.run_command("stop")
    config_path, _ = get_node_paths(cluster, 0)
    config_path.write_text(f"segment_row_count = {SEGMENT_ROW_COUNT}\n{config_path.read_text()}")
    cluster.start_nodes()
    item_id = f"1009 * (n % CASE WHEN n % 3 = 0 THEN {POPULAR_ITEM_COUNT} ELSE {ITEM_COUNT} END)"
    cluster.run_statements(
        "CREATE TABLE items (item_id bigint PRIMARY KEY, price numeric(10, 2), cost numeric(10, 2), weight int)",
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, item_id bigint, store_id int, quantity int)",
        f"INSERT INTO items SELECT 1009 * n, n % 50 + 0.25, n % 40, n % 9 FROM generate_series(0, {ITEM_COUNT}) n",
        *(
            f"INSERT INTO sales SELECT n, {item_id}, n % 7, n % 5 + 1 FROM generate_series({start} + 1, {start + SEGMENT_ROW_COUNT}) n"
            for start in range(0, SALE_COUNT, SEGMENT_ROW_COUNT)
        ),
        "VACUUM",
    )
    wait_for_compaction(cluster)
    assert len(list(cluster.directory.glob("n*/storage/*.segment"))) > SEGMENT_COUNT
    return cluster


def count_scanned_rows(connection, query):
    """Run `query`, compare it with a scan, and return the number of rows that it has read."""
    rows = fetch_rows(connection, query)
    row_count = fetch_value(connection, "SELECT sum(rows_scanned) FROM system.last_query")
    connection.execute("SET rumordb.partial_aggregates = off")
    assert rows == fetch_rows(connection, query)
    connection.execute("RESET rumordb.partial_aggregates")
    return row_count


def sum_metrics(node, pattern):
    """Return the sum of the samples of `node` whose names and labels match `pattern`."""
    with urllib.request.urlopen(f"http://{node['http_address']}/metrics") as reply:
        values = re.findall(rf"^rumordb_(?:{pattern}) (\d+)", reply.read().decode(), re.MULTILINE)
    return sum(map(int, values))
