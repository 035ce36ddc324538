"""A connected node acknowledges a write only once another node has stored it."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait

import test_slow_devices
from test_membership import CREATE_TABLE, connect_with_token, count_sales, poll_until
from test_slow_devices import freeze_disk

pytestmark, mount_disk = test_slow_devices.pytestmark, test_slow_devices.mount_disk


def test_write_waits_for_the_slow_disk_of_its_only_mirror(start_cluster, mount_disk):
    cluster = start_cluster(2, memory_mib=256)
    directory = mount_disk(cluster, 1)
    cluster.run_statements(CREATE_TABLE)
    writer = connect_with_token(cluster, 0)
    writer.execute("INSERT INTO sales VALUES (1)")
    time.sleep(2)
    with ThreadPoolExecutor() as executor:
        with freeze_disk(directory):
            write = executor.submit(writer.execute, "INSERT INTO sales VALUES (2)")
            has_single_copy = write in wait([write], timeout=3).done
        write.result()
    assert not has_single_copy
    cluster.kill_nodes(0)
    shutil.rmtree(cluster.nodes[0]["data_directory"])
    cluster.start_nodes()
    assert poll_until(lambda: count_sales(cluster, 1), 2, 30) == 2
