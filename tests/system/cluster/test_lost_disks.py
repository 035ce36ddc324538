"""Nodes that restart on an empty or an old disk."""

import ipaddress
import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import (
    fetch_rows,
    fetch_value,
    get_node_paths,
    is_ready,
    run_rumordb,
    wait_until,
    with_control,
)
from support.connections import connect_with_token, fetch_rows_or_sqlstate, poll_until, try_connect
from support.datasets import CREATE_SALE_IDS
from support.lost_nodes import (
    count_sales,
    remove_dead_nodes,
    replace_disks_and_wait_for_seal,
    restore_first_config,
    start_with_partial_commit,
)
from support.network_faults import fail_node_after_heal, isolate_last_node

QUERY = "SELECT id FROM orders"
TABLE_QUERY = "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"


def start_second_process(cluster, spawn_node, directory):
    """Start n2 at a new address on an empty disk, and the stopped n0 and n1 with that address."""
    old_address = cluster.nodes[2]["address"]
    hosts = f'host = "{old_address}"', f'host = "{ipaddress.ip_address(old_address) + 100}"'
    path = shutil.copytree(get_node_paths(cluster, 2)[0].parent, directory) / "node.toml"
    path.write_text(path.read_text().replace(*hosts).replace('"../../n2"', '"data"'))
    process = spawn_node(path, directory / "node.log")
    for index in (0, 1):
        config_path, log_path = get_node_paths(cluster, index)
        config_path.write_text(config_path.read_text().replace(*hosts))
        spawn_node(config_path, log_path)
    wait_until(
        lambda: "also runs at another address" in str(count_sales(cluster, 2)),
        description="the old process of n2 refuses clients",
    )
    return process


def replace_disk(cluster, spawn_node, index):
    cluster.kill_nodes(index)
    shutil.rmtree(cluster.nodes[index]["data_directory"])
    spawn_node(*get_node_paths(cluster, index))
    wait_until(lambda: try_connect(cluster, index))


def start_with_replaced_disk(start_cluster, spawn_node, is_interrupted):
    cluster = start_cluster()
    fail_node_after_heal(cluster, "kill", is_interrupted)
    connect_with_token(cluster, 1).execute("INSERT INTO orders VALUES (1, 'new')")
    reader = connect_with_token(cluster, 0)
    wait_until(lambda: fetch_rows(reader, QUERY))
    replace_disk(cluster, spawn_node, 0)
    return cluster


@pytest.mark.parametrize("is_transaction_open", [True, pytest.param(False, id="control")])
def test_superseded_process_acknowledges_no_commit(
    start_cluster, spawn_node, tmp_path, is_transaction_open
):
    """A process that knows that its writes reach no peer refuses them, also in an open transaction."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS)
    writer = connect_with_token(cluster, 2)
    if is_transaction_open:
        writer.execute("BEGIN; INSERT INTO sales VALUES (1)")
    cluster.kill_nodes(0, 1)
    start_second_process(cluster, spawn_node, tmp_path / "new_machine")
    with pytest.raises(psycopg.OperationalError):
        writer.execute("COMMIT" if is_transaction_open else "INSERT INTO sales VALUES (1)")


@pytest.mark.parametrize("has_dependent_write", [True, pytest.param(False, id="control")])
def test_disk_of_a_superseded_process_recovers_its_writes(
    start_cluster, spawn_node, tmp_path, has_dependent_write
):
    """The documented recovery also works if the refused client has moved to another node with its token."""
    cluster, directory = start_cluster(3, memory_mib=256), tmp_path / "new_machine"
    cluster.run_statements(CREATE_SALE_IDS)
    writer = connect_with_token(cluster, 2)
    cluster.kill_nodes(0, 1)
    writer.execute("INSERT INTO sales VALUES (1)")
    token = fetch_value(writer, "SHOW rumordb.session_token") if has_dependent_write else ""
    process = start_second_process(cluster, spawn_node, directory)
    failover_writer = cluster.connect(0)
    failover_writer.execute(f"SET rumordb.session_token = '{token}'")
    failover_writer.execute("INSERT INTO sales VALUES (2)")
    cluster.kill_nodes(2)
    wait_until(lambda: count_sales(cluster, 1) == 1, 40, "the write at n0 is visible")
    process.kill()
    process.wait()
    shutil.rmtree(directory / "data")
    shutil.move(cluster.nodes[2]["data_directory"], directory / "data")
    spawn_node(directory / "node.toml", directory / "node.log")
    assert poll_until(lambda: count_sales(cluster, 0), 2, 30) == 2


@pytest.mark.parametrize("waits_for_digests", [False, pytest.param(True, id="control")])
def test_replacing_each_disk_after_ready_keeps_lost_commits(start_cluster, waits_for_digests):
    """Once a node with a replaced disk is ready, its replicas hold the rows of void commits too."""
    cluster = start_with_partial_commit(
        start_cluster, "INSERT INTO sales SELECT generate_series(101, 200)"
    )
    reader = replace_disks_and_wait_for_seal(cluster)
    digest_query = (
        "SELECT 1 FROM system.replicas GROUP BY partition_id HAVING count(DISTINCT digest) > 1"
    )
    wait_until(lambda: not fetch_rows(reader, digest_query), 40, "the replicas have converged")
    query = "SELECT count(*) FROM system.conflicts"
    conflict_count = fetch_value(reader, query)
    for index in (2, 1, 0):
        cluster.kill_nodes(index)
        shutil.rmtree(cluster.nodes[index]["data_directory"])
        cluster.start_nodes()
        wait_until(lambda index=index: is_ready(cluster.nodes[index]))
        if waits_for_digests:
            wait_until(
                lambda: not fetch_rows(reader, digest_query), 90, "the replicas have converged"
            )
    assert poll_until(lambda: fetch_value(reader, query), conflict_count, 35) == conflict_count


def test_replaced_disk_is_ready_while_a_commit_waits_for_a_cut_off_node(start_cluster):
    """Once n1 is ready it has a copy of that commit."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS)
    isolate_last_node(cluster)
    isolated_writer, writer = connect_with_token(cluster, 2), cluster.connect(0)
    isolated_writer.execute("INSERT INTO sales VALUES (1)")
    token = fetch_value(isolated_writer, "SHOW rumordb.session_token")
    writer.execute(f"SET rumordb.session_token = '{token}'")
    writer.execute("INSERT INTO sales VALUES (2)")
    cluster.kill_nodes(1)
    shutil.rmtree(cluster.nodes[1]["data_directory"])
    cluster.start_nodes(check=False)
    wait_until(lambda: is_ready(cluster.nodes[1]), 40, "n1 is ready")
    held_commits = fetch_value(connect_with_token(cluster, 1), "SHOW rumordb.held_commits")
    origin = json.loads(fetch_value(writer, "SHOW rumordb.last_commit"))["origin"]
    assert all(origin in vector for vector in json.loads(held_commits)["replicas"].values())


@pytest.mark.parametrize(
    ("has_dependency", "indexes"),
    [
        pytest.param(True, (1, 0), id="mirror_then_writer"),
        pytest.param(True, (0, 1), id="writer_then_mirror"),
        pytest.param(False, (1, 0), id="control"),
    ],
)
def test_sequential_disk_replacements_lose_no_commit(start_cluster, has_dependency, indexes):
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS)
    isolate_last_node(cluster)
    isolated_writer, writer = connect_with_token(cluster, 2), connect_with_token(cluster, 0)
    isolated_writer.execute("INSERT INTO sales VALUES (0)")
    if has_dependency:
        token = fetch_value(isolated_writer, "SHOW rumordb.session_token")
        writer.execute(f"SET rumordb.session_token = '{token}'")
    for key in range(1, 11):
        writer.execute(f"INSERT INTO sales VALUES ({key})")
    for index in indexes:
        cluster.kill_nodes(index)
        shutil.rmtree(cluster.nodes[index]["data_directory"])
        cluster.start_nodes(check=False)
        if not poll_until(lambda index=index: is_ready(cluster.nodes[index]), True, 20):
            break
        time.sleep(5)
    cluster.heal_partition()
    row_count = poll_until(lambda: count_sales(cluster, 1), 11, 30)
    conflicts = fetch_rows(
        connect_with_token(cluster, 1), "SELECT kind, count(*) FROM system.conflicts GROUP BY 1"
    )
    assert (row_count, conflicts) == (11, [])


@pytest.mark.parametrize("delay_seconds", [0, pytest.param(15, id="control")])
def test_replacing_each_disk_after_ready_keeps_an_acknowledged_update(
    start_cluster, spawn_node, delay_seconds
):
    """Once a mirror with a replaced disk reports ready, each acknowledged write has a second copy again."""
    cluster, row_count = start_cluster(3, memory_mib=1024), 1_000_000
    cluster.run_statements(
        "CREATE TABLE stock (id bigint PRIMARY KEY, quantity int)",
        f"INSERT INTO stock SELECT id, 0 FROM generate_series(1, {row_count}) AS id",
    )
    cluster.connect(0).execute("UPDATE stock SET quantity = quantity + 1")
    for index in (1, 0):  # n1 is the mirror of n0.
        node = cluster.nodes[index]
        cluster.kill_nodes(index)
        shutil.rmtree(node["data_directory"])
        spawn_node(*get_node_paths(cluster, index))
        wait_until(lambda node=node: is_ready(node), 60, f"n{index} is ready")
        time.sleep(delay_seconds * index)
    connection = connect_with_token(cluster, 2)
    assert (
        poll_until(
            lambda: fetch_value(connection, "SELECT sum(quantity) FROM stock"), row_count, 40
        )
        == row_count
    )


@pytest.mark.parametrize("is_disk_lost", [True, pytest.param(False, id="control")])
def test_growth_of_one_node_ends_after_its_disk_is_replaced(
    start_cluster, spawn_node, is_disk_lost
):
    """The first node loses its disk after a joining node has copied all rows. The cluster serves them again."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS, "INSERT INTO sales SELECT generate_series(1, 100)")
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory, "--count", 2)
    spawn_node(*get_node_paths(cluster, 1))
    connection = cluster.connect(0)
    query = "SELECT sum(row_count) FROM system.stored_replicas WHERE node = 'n1'"
    wait_until(lambda: fetch_value(connection, query) == 100, description="n1 has copied all rows")
    time.sleep(2)
    cluster.kill_nodes(0)
    if is_disk_lost:
        shutil.rmtree(cluster.nodes[0]["data_directory"])
    for index in (0, 2):
        spawn_node(*get_node_paths(cluster, index))
    assert poll_until(lambda: count_sales(cluster, 1), 100, 40) == 100


@pytest.mark.parametrize("table", ["system.tables", "system.columns", "pg_tables"], ids=["tables", "columns", "control"])  # fmt: skip
def test_replaced_majority_does_not_list_an_empty_catalog(start_cluster, spawn_node, table):
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    time.sleep(1)
    cluster.partition_nodes(0)
    cluster.kill_nodes(1, 2)
    for index in (1, 2):
        shutil.rmtree(cluster.nodes[index]["data_directory"])
        directory = cluster.directory
        spawn_node(directory / f"config/n{index}/node.toml", directory / f"logs/n{index}.log")
    connection, notices = wait_until(lambda: try_connect(cluster, 2)), []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    try:
        assert fetch_rows(connection, f"SELECT * FROM {table}"), notices
    except psycopg.Error as error:
        assert error.sqlstate == "58R01"


@pytest.mark.xfail_cases("fault", reason="a known issue")
@with_control
def test_replaced_node_answers_while_a_backlog_is_unreachable(
    start_cluster, spawn_node, is_interrupted
):
    cluster = start_with_replaced_disk(start_cluster, spawn_node, is_interrupted)
    reader = connect_with_token(cluster, 0)
    assert poll_until(lambda: fetch_rows_or_sqlstate(reader, QUERY), [(1,)], 20) == [(1,)]


@pytest.mark.parametrize("action", ["restart", "remove", "replace"])
def test_recovery_ends_once_the_node_with_the_backlog_is_back_or_removed(
    start_cluster, spawn_node, action
):
    """After /ready at n0, the disk of n1 is replaced too."""
    cluster = start_with_replaced_disk(start_cluster, spawn_node, is_interrupted=True)
    time.sleep(10)
    assert fetch_rows_or_sqlstate(connect_with_token(cluster, 0), QUERY) in ("58R01", [(1,)])
    if action == "restart":
        spawn_node(*get_node_paths(cluster, 2))
    elif action == "replace":
        replace_disk(cluster, spawn_node, 2)
    else:
        result = remove_dead_nodes(cluster, 1, [2])
        assert result.returncode == 0, result.stderr
    wait_until(lambda: is_ready(cluster.nodes[0]), 90, "n0 is ready")
    replace_disk(cluster, spawn_node, 1)
    wait_until(lambda: is_ready(cluster.nodes[1]), 90, "n1 is ready")
    assert fetch_rows(connect_with_token(cluster, 1), QUERY) == [(1,)]
    if action == "restart":
        assert poll_until(lambda: count_sales(cluster, 1), 300_000, 30) == 300_000


def test_isolated_node_does_not_take_its_empty_catalog_for_the_database(start_cluster, spawn_node):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)",
        "ALTER TABLE sales ADD COLUMN quantity int",
        "INSERT INTO sales SELECT generate_series(1, 1000)",
    )
    cluster.partition_nodes(2)
    cluster.kill_nodes(2)
    shutil.rmtree(cluster.nodes[2]["data_directory"])
    spawn_node(cluster.directory / "config/n2/node.toml", cluster.directory / "logs/n2.log")

    connection = wait_until(lambda: try_connect(cluster, 2))
    creation = "CREATE TABLE IF NOT EXISTS sales (id int PRIMARY KEY, quantity int)"
    for delay_seconds in (0, 6):
        time.sleep(delay_seconds)
        for statement in ("SELECT * FROM pg_tables", "SELECT * FROM pg_class", creation):
            with pytest.raises(psycopg.Error) as error:
                connection.execute(statement)
            assert error.value.sqlstate == "58R01"
    cluster.heal_partition()
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(lambda: fetch_value(connection, query) == 3)
    connection.execute(creation)
    assert fetch_value(connection, "SELECT count(*) FROM sales") == 1000


@pytest.mark.load_sensitive
@pytest.mark.parametrize("is_other_node_down", [False, True])
def test_write_by_key_with_a_lost_commit_in_its_token_is_accepted_at_once(
    start_cluster, spawn_node, is_other_node_down
):
    cluster = start_cluster(node_count=6, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock SELECT generate_series(1, 20), 0",
    )
    store = cluster.connect(0)
    store.execute("SET rumordb.session_token = ''")
    cluster.partition_nodes(0)
    store.execute("INSERT INTO stock VALUES (0, 0)")
    token = fetch_value(store, "SHOW rumordb.session_token")
    cluster.kill_nodes(0)
    cluster.heal_partition()
    shutil.rmtree(cluster.nodes[0]["data_directory"])
    if is_other_node_down:
        cluster.kill_nodes(5)
    spawn_node(cluster.directory / "config/n0/node.toml", cluster.directory / "logs/n0.log")
    wait_until(lambda: try_connect(cluster, 0))

    def measure_update(index, delay_seconds):
        time.sleep(delay_seconds)
        connection = cluster.connect(index)
        connection.execute(f"SET rumordb.session_token = '{token}'")
        start_time = time.monotonic()
        try:
            connection.execute(
                "UPDATE stock SET quantity = quantity + 1 WHERE id IN (1, 2, 3, 4, 5, 6)"
            )
        except psycopg.Error as error:
            assert error.sqlstate == "58R01" and "lost" in str(error)
        return round(time.monotonic() - start_time, 1)

    cases = [(index, delay_seconds) for index in (0, 1) for delay_seconds in (0, 1, 2, 6)]
    with ThreadPoolExecutor(len(cases)) as executor:
        durations = dict(
            zip(cases, executor.map(measure_update, *zip(*cases, strict=True)), strict=True)
        )
    assert max(durations.values()) < 5, f"seconds by (node index, delay): {durations}"


@pytest.mark.parametrize(
    ("node_count", "replaces_config"),
    [(3, False), (9, False), (3, True)],
    ids=["disks_of_3_nodes", "disks_of_9_nodes", "machines"],
)
def test_replaced_majority_does_not_answer_from_its_empty_catalog(
    start_cluster, spawn_node, tmp_path, node_count, replaces_config
):
    cluster = start_cluster(node_count=node_count, memory_mib=256)
    shutil.copytree(cluster.directory / "config", tmp_path / "first_config")
    cluster.run_statements("CREATE TABLE sales (id int PRIMARY KEY)")
    time.sleep(1)
    cluster.partition_nodes(0)
    indexes = range(1, node_count)
    cluster.kill_nodes(*indexes)
    for index in indexes:
        shutil.rmtree(cluster.nodes[index]["data_directory"])
        config_directory = cluster.directory / f"config/n{index}"
        if replaces_config:
            shutil.rmtree(config_directory)
            shutil.copytree(tmp_path / f"first_config/n{index}", config_directory)
        spawn_node(config_directory / "node.toml", cluster.directory / f"logs/n{index}.log")

    connections = [wait_until(lambda index=index: try_connect(cluster, index)) for index in indexes]
    # With 9 nodes, some share no partition with node 0, and become ready without it.
    for connection in connections[-2:]:
        for statement in (TABLE_QUERY, "TABLE sales", "CREATE TABLE IF NOT EXISTS sales (id int)"):
            with pytest.raises(psycopg.Error) as error:
                connection.execute(statement)
            assert error.value.sqlstate == "58R01", statement

    def try_list_tables(connection):
        try:
            return [fetch_rows(connection, TABLE_QUERY)]
        except psycopg.Error as error:
            assert error.sqlstate == "58R01"
            return None

    cluster.heal_partition()
    for connection in reversed(connections):
        [tables] = wait_until(lambda connection=connection: try_list_tables(connection))
        assert tables == [("sales",)]


@pytest.mark.xfail_cases(
    "machines", raises=AssertionError, strict=True, reason="they have the files of a new cluster"
)
@pytest.mark.parametrize("replaced", ["disks", "machines"])
def test_first_nodes_on_empty_disks_with_an_outdated_config_form_no_new_cluster(
    start_cluster, spawn_node, replaced
):
    """n0, n1 and n2 have the node.toml of the first layout, and the added n3 is down."""
    cluster = start_cluster(memory_mib=256)
    cluster.run_statements(CREATE_SALE_IDS)
    config_texts = [get_node_paths(cluster, index)[0].read_text() for index in range(3)]
    run_rumordb("admin", "add-node", "--data-dir", cluster.directory)
    cluster.run_command("start")
    run_rumordb("admin", "status", "--wait", "--data-dir", cluster.directory)
    cluster.kill_nodes()
    for index, config_text in enumerate(config_texts):
        shutil.rmtree(cluster.nodes[index]["data_directory"])
        if replaced == "machines":
            restore_first_config(cluster, index, config_text)
        else:
            get_node_paths(cluster, index)[0].write_text(config_text)
        spawn_node(*get_node_paths(cluster, index))
    connections = [
        wait_until(lambda index=index: try_connect(cluster, index)) for index in range(3)
    ]
    assert fetch_rows_or_sqlstate(connections[0], TABLE_QUERY) == "58R01"
    assert fetch_rows_or_sqlstate(connections[1], "CREATE TABLE sales (id int)") == "58R01"
    spawn_node(*get_node_paths(cluster, 3))
    tables = poll_until(
        lambda: fetch_rows_or_sqlstate(connections[2], TABLE_QUERY), [("sales",)], 60
    )
    assert tables == [("sales",)]
