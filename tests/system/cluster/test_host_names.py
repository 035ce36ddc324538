"""Nodes whose host names resolve to changing addresses."""

import psycopg
from support.cluster import fetch_value, get_node_paths, wait_until
from support.connections import connect_with_token, try_connect
from support.node_states import wait_for_node_state

HOST_NAME, NEW_ADDRESS = "moved.rumordb.test", "127.0.9.9"


def test_node_rejoins_with_a_new_address(start_cluster, spawn_node, hosts_file):
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    old_address, dsn = cluster.nodes[2]["address"], cluster.nodes[2]["dsn"]
    cluster.kill_nodes()
    for index in range(3):
        config_path, _ = get_node_paths(cluster, index)
        config = config_path.read_text()
        assert f'host = "{old_address}"' in config
        config_path.write_text(config.replace(f'host = "{old_address}"', f'host = "{HOST_NAME}"'))
    hosts_file.write_text(f"127.0.0.1 localhost\n{old_address} {HOST_NAME}\n")
    processes = [spawn_node(*get_node_paths(cluster, index)) for index in range(3)]

    def execute_at_moved_node(address, statement):
        try:
            with psycopg.connect(dsn, host=address, autocommit=True) as connection:
                connection.execute(statement)
                return connection.execute("CALL rumordb.wait_until_visible()")
        except psycopg.OperationalError:
            return None

    wait_until(lambda: execute_at_moved_node(old_address, "INSERT INTO sales VALUES (1)"))
    wait_until(lambda: try_connect(cluster, 0))
    observer = connect_with_token(cluster, 0)
    wait_for_node_state(observer, "n2", "up")
    processes[2].kill()
    processes[2].wait()
    wait_for_node_state(observer, "n2", "down")

    hosts_file.write_text(f"127.0.0.1 localhost\n{NEW_ADDRESS} {HOST_NAME}\n")
    spawn_node(*get_node_paths(cluster, 2))
    wait_for_node_state(observer, "n2", "up")
    wait_until(lambda: execute_at_moved_node(NEW_ADDRESS, "INSERT INTO sales VALUES (2)"))
    wait_until(lambda: fetch_value(observer, "SELECT count(*) FROM sales") == 2)
