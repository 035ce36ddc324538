"""The `lost_commit` conflicts of a partition whose replicas move to other nodes."""

import shutil
import time

from conftest import fetch_rows, fetch_value, run_rumordb, wait_until
from test_membership import (
    CREATE_TABLE,
    connect_with_token,
    count_nodes,
    poll_until,
    use_near_mirrors,
)

COUNT_CONFLICTS = "SELECT count(*) FROM system.conflicts WHERE kind = 'lost_commit'"
LIST_DIVERGENT_PARTITIONS = (
    "SELECT partition_id FROM system.replicas GROUP BY 1 HAVING count(DISTINCT digest) > 1"
)


def test_lost_commit_conflicts_survive_the_removal_of_dead_nodes(start_cluster):
    """n0, n1 and n2 store the same partitions. n0 and its mirror n3 lose their disks, and n1 keeps some rows."""
    cluster = start_cluster(6, memory_mib=256)
    use_near_mirrors(cluster)  # Otherwise n1 has the whole commit in its log.
    cluster.run_statements(CREATE_TABLE)
    cluster.partition_nodes(0, 1, 3)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 3)
    writer = connect_with_token(cluster, 0)
    writer.execute("INSERT INTO sales SELECT generate_series(1, 100)")
    writer.execute("CALL rumordb.wait_until_visible()")
    time.sleep(1)
    cluster.kill_nodes(0, 3)
    for index in (0, 3):
        shutil.rmtree(cluster.nodes[index]["data_directory"])
    cluster.heal_partition()
    cluster.start_nodes()
    reader = connect_with_token(cluster, 4)

    def fetch_state():
        return fetch_value(reader, COUNT_CONFLICTS), fetch_rows(reader, LIST_DIVERGENT_PARTITIONS)

    wait_until(lambda: (state := fetch_state())[0] > 0 and not state[1], 60)
    time.sleep(5)
    expected_state = fetch_state()
    for name in ("n2", "n1", "n0"):
        cluster.kill_nodes([node["name"] for node in cluster.nodes].index(name))
        arguments = ["admin", "remove-node", "--data-dir", cluster.directory, name, "--dead"]
        wait_until(lambda arguments=arguments: run_rumordb(*arguments, check=False).returncode == 0)
    assert poll_until(fetch_state, expected_state, 70) == expected_state
