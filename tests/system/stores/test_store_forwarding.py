"""Each acknowledged transaction of a store reaches the cluster whole, in order and once."""

import glob
import itertools
import os
import random
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, run_rumordb, wait_until
from support.connections import capture_error, connect_with_token, poll_predicate
from support.network_faults import partition_cluster
from support.node_states import count_nodes
from support.stores import (
    SHOP_SETUP,
    TIMEOUT_SECONDS,
    count_problems,
    insert_sales,
    list_sale_ids,
    start_shop,
    start_store,
    wait_for_rows,
    wait_until_complete,
)


def test_offline_sales_survive_a_kill_and_arrive(start_cluster, add_store):
    _, store, office, till = start_shop(start_cluster, add_store)
    wait_until_complete(office)
    store.set_links()
    cut_time = fetch_value(office, "SELECT now()")
    with till.transaction():
        insert_sales(till, [1, 2])
        till.execute("INSERT INTO payments VALUES (%s, current_store(), %s)", (1, 5))
    with till.transaction(force_rollback=True):
        insert_sales(till, [3])
    with till.cursor().copy("COPY sales (sale_id, store_id, item_id) FROM STDIN") as copy:
        for sale_id in range(100, 20_100):
            copy.write_row((sale_id, 17, 2))
    store.kill()
    till = store.start()
    insert_sales(till, [4])
    assert fetch_rows(till, "SELECT pending_count, gateway FROM system.outbox") == [(3, None)]
    assert fetch_value(office, "SELECT complete_until FROM system.stores") < cut_time
    store.set_links(0)
    wait_until_complete(office)
    assert list_sale_ids(office) == [1, 2, 4, *range(100, 20_100)]
    assert fetch_rows(office, "SELECT * FROM payments") == [(1, 17, 5)]
    assert count_problems(office) == (0, 0)
    store.wait_until_forwarded()


def test_psql_sells_over_tls(start_cluster, add_store):
    if not shutil.which("psql"):
        pytest.skip("psql is not installed")
    _, store, office, _ = start_shop(start_cluster, add_store)
    commands = ["INSERT INTO sales VALUES (1, 17, 1, 2, 'a')", r"\d sales", "TABLE local.sales"]
    arguments = [argument for command in commands for argument in ("-c", command)]
    command = ["psql", "-XAt", "-v", "ON_ERROR_STOP=1", f"{store.dsn}?sslmode=require", *arguments]
    lines = subprocess.check_output(command, text=True).splitlines()
    assert lines[0] == "INSERT 0 1" and lines[-1] == "1|17|1|2|a"
    assert [line.split("|")[0] for line in lines[1:-1]] == [
        "sale_id",
        "store_id",
        "item_id",
        "quantity",
        "note",
    ]
    wait_for_rows(office, "TABLE sales", [(1, 17, 1, 2, "a")])


def test_values_of_all_types_are_equal_at_the_store_and_in_the_cluster(start_cluster, add_store):
    columns = """id int PRIMARY KEY, a bool, b smallint, c real, d float8, e numeric(20, 4), f numeric,
        g text, h varchar(5), i char(4), j bytea, k uuid, l date, m time, n timestamp, o timestamptz,
        p interval"""
    values = r"""(1, true, -32768, 0.1, 1e-308, -1.2345, 0.1234567890123456, E'it''s\n\\ ä', ' a ', 'b',
        '\x00ff', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '0001-01-01', '23:59:59.999999',
        '2027-03-28 02:30:00.000001', '2027-03-28 02:30+05:45', '-1 year 2 days -03:04:05.6'),
        (2, false, 0, 'NaN', '-Infinity', 0, 10, '', '', '', '', NULL, '9999-12-31', '00:00', '1969-12-31',
        NULL, '0')"""
    setup = [
        f"CREATE TABLE samples ({columns})",
        f"CREATE TABLE expected ({columns})",
        f"INSERT INTO expected VALUES {values}",
        "CREATE PUBLICATION shop FOR TABLE samples, expected",
    ]
    _, store, office, till = start_shop(start_cluster, add_store, setup=setup, tables="samples")
    texts = ", ".join(["f", *(f"{name}::text" for name in "abcdeghijklmnop")])
    expected_rows = fetch_rows(office, f"SELECT {texts} FROM expected ORDER BY id")
    store.set_links()
    till.execute(f"INSERT INTO samples VALUES {values}")
    for table in ["local.samples", "local.expected"]:
        assert fetch_rows(till, f"SELECT {texts} FROM {table} ORDER BY id") == expected_rows
    store.set_links(0)
    wait_for_rows(office, f"SELECT {texts} FROM samples ORDER BY id", expected_rows)


@pytest.mark.parametrize(
    "fault", ["same_gateway", "other_gateway", "killed_gateway", "killed_store"]
)
def test_lost_acknowledgement_does_not_restore_a_deleted_sale(start_cluster, add_store, fault):
    cluster, store, office, till = start_shop(start_cluster, add_store, node_count=3)
    store.set_links(0)
    store.wait_until_forwarded()
    store.links[0].large_request = threading.Event()
    till.execute(
        "INSERT INTO sales VALUES (1, 17, 1, 1, %s), (2, 17, 1, 1, '')", (os.urandom(4000).hex(),)
    )
    wait_for_rows(office, "SELECT count(*) FROM sales", [(2,)])
    assert fetch_value(till, "SELECT pending_count FROM system.outbox") == 1
    store.set_links()
    cluster.run_statements(
        "DELETE FROM sales WHERE sale_id = 1", "UPDATE sales SET quantity = 5", index=2
    )
    if fault == "killed_gateway":
        cluster.kill_nodes(0)
    if fault == "killed_store":
        store.kill()
        till = store.start()
    insert_sales(till, [3])
    store.set_links(0 if fault == "same_gateway" else 1)
    office = connect_with_token(cluster, 2)
    wait_until_complete(office)
    expected_rows = [(2, 5), (3, 1)]
    assert fetch_rows(office, "SELECT sale_id, quantity FROM sales ORDER BY 1") == expected_rows
    assert count_problems(office) == (0, 0)
    wait_for_rows(till, "SELECT sale_id, quantity FROM local.sales ORDER BY 1", expected_rows)


def test_old_disk_resends_nothing_and_its_new_sales_arrive(start_cluster, add_store, tmp_path):
    cluster, store, office, till = start_shop(start_cluster, add_store)
    store.set_links()
    insert_sales(till, [1])
    insert_sales(till, [2])
    store.kill()
    old_disk = shutil.copytree(store.data_directory, tmp_path / "old_disk")
    store.set_links(0)
    till = store.start()
    insert_sales(till, [3])
    insert_sales(till, [4])
    wait_until_complete(office)
    cluster.run_statements("DELETE FROM sales WHERE sale_id = 1")
    store.kill()
    shutil.rmtree(store.data_directory)
    shutil.copytree(old_disk, store.data_directory)
    store.set_links()
    till = store.start()
    insert_sales(till, [5])  # It has the sequence of sale 3.
    store.set_links(0)
    wait_until_complete(office)
    assert list_sale_ids(office) == [2, 3, 4, 5]
    assert count_problems(office) == (0, 0)
    wait_for_rows(till, "SELECT sale_id FROM local.sales ORDER BY 1", [(2,), (3,), (4,), (5,)])


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_sales_at_an_isolated_gateway_are_sent_again(start_cluster, add_store, is_disk_lost):
    cluster, store, _, till = start_shop(start_cluster, add_store, node_count=3)
    store.set_links(0)
    store.wait_until_forwarded()
    cluster.partition_nodes(0)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 2, TIMEOUT_SECONDS)
    insert_sales(till, [1, 2])
    till.execute("INSERT INTO payments VALUES (1, 17, 5)")
    wait_for_rows(connect_with_token(cluster, 0), "SELECT count(*) FROM payments", [(1,)])
    assert fetch_value(till, "SELECT pending_count FROM system.outbox") == 2
    if is_disk_lost:
        cluster.kill_nodes(0)
        shutil.rmtree(cluster.nodes[0]["data_directory"])
    store.set_links(0, 1)  # The store leaves a running n0 because it replicates nothing.
    office = connect_with_token(cluster, 2)
    wait_for_rows(office, "SELECT count(*) FROM payments", [(1,)])
    cluster.heal_partition()
    cluster.start_nodes()
    wait_for_rows(
        office, "SELECT sum(unreplicated_commits), count(*) FROM system.replication", [(0, 3)]
    )
    insert_sales(till, [3])
    wait_until_complete(office)
    assert list_sale_ids(office) == [1, 2, 3]
    assert list_sale_ids(office, "payments") == [1]
    assert count_problems(office) == (0, 0)
    wait_for_rows(till, "SELECT sale_id FROM local.sales ORDER BY 1", [(1,), (2,), (3,)])


@pytest.mark.parametrize("fault", [None, "restart", "damaged_cut", "missing_cut", "outdated_cut"])
def test_failover_to_an_isolated_gateway_leaves_no_gap(start_cluster, add_store, fault):
    """`outdated_cut` is what a crash on a full disk leaves: the entries are removed first."""
    is_store_restarted = fault is not None
    cluster, store, _, till = start_shop(start_cluster, add_store, node_count=3)
    store.set_links(1)
    insert_sales(till, [1])
    store.wait_until_forwarded()
    office = connect_with_token(cluster, 0)
    wait_until_complete(office)
    cluster.partition_nodes(0)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 2, TIMEOUT_SECONDS)
    isolation_time = fetch_value(office, "SELECT now()")
    cut_path = store.data_directory / "outbox/released_cut"
    wait_until(cut_path.exists, TIMEOUT_SECONDS)
    earlier_cut = cut_path.read_bytes()
    insert_sales(till, [2])
    store.wait_until_forwarded()
    if is_store_restarted:
        outbox_pattern = f"{store.data_directory}/outbox/0*"
        wait_until(
            lambda: [int(os.path.basename(path)[:20]) for path in glob.glob(outbox_pattern)] == [3],
            TIMEOUT_SECONDS,
            "sale 2 has left the outbox",
        )
        store.kill()
    if fault == "damaged_cut":
        cut_path.write_bytes(cut_path.read_bytes().swapcase())
    elif fault == "missing_cut":
        cut_path.unlink()
    elif fault == "outdated_cut":
        cut_path.write_bytes(earlier_cut)
    # All links lead to n0, so that no other gateway's error replaces its error in system.outbox.
    store.set_links()
    for link in store.links:
        link.target_address = store.links[0].target_address
    store.set_links(0, 1, 2)
    if is_store_restarted:
        till = store.start()
    insert_sales(till, [3])

    def has_gateway_answered():
        error = fetch_value(till, "SELECT error FROM system.outbox") or ""
        return "cannot read" in error or list_sale_ids(office) != [1]

    wait_until(has_gateway_answered, TIMEOUT_SECONDS)
    assert list_sale_ids(office) == [1]
    assert fetch_value(office, "SELECT complete_until FROM system.stores") < isolation_time
    assert list_sale_ids(till, "local.sales") == [1, 2, 3]
    cluster.heal_partition()
    wait_until_complete(office)
    assert list_sale_ids(office) == list_sale_ids(till, "local.sales") == [1, 2, 3]
    assert count_problems(office) == (0, 0)
    # The store has a cut again, so it forwards although a node is down.
    store.wait_until_forwarded()
    store.set_links()
    cluster.kill_nodes(2)
    insert_sales(till, [4])
    store.set_links(0)
    wait_for_rows(office, "SELECT count(*) FROM sales", [(4,)])


@pytest.mark.parametrize("has_copy_cut", [True, False])
@pytest.mark.parametrize("granted_tables", ["sales", "payments"])
def test_gateway_that_lacks_ddl_rejects_nothing(
    start_cluster, add_store, granted_tables, has_copy_cut
):
    """Without the cut of the local copy, the gateway learns of the DDL only from the sale."""
    cluster, store, _, till = start_shop(
        start_cluster, add_store, node_count=3, tables=granted_tables
    )
    store.set_links(1)
    office = connect_with_token(cluster, 0)
    wait_until_complete(office)
    cluster.partition_nodes(0)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 2, TIMEOUT_SECONDS)
    connect_with_token(cluster, 1).execute(
        "ALTER TABLE sales ADD COLUMN tip int; GRANT INSERT ON sales TO store_17"
    )
    wait_for_rows(till, "SELECT count(tip) FROM local.sales", [(0,)])
    # A restarted store leaves the check of its privileges to the gateway until it has a receipt.
    if not has_copy_cut:
        store.wait_for_copy_updates(1)
    store.kill()
    store.set_links()
    if not has_copy_cut:
        (store.data_directory / "local_copy.state").unlink()
    till = store.start()
    till.execute("INSERT INTO sales (sale_id, store_id, item_id, tip) VALUES (1, 17, 1, 5)")
    # All links lead to n0, so that no other gateway's error replaces its error in system.outbox.
    for link in store.links:
        link.target_address = store.links[0].target_address
    store.set_links(0, 1, 2)

    refusals = ["which are needed because a transaction", *["this node lacks DDL"] * has_copy_cut]

    def has_gateway_answered():
        error = fetch_value(till, "SELECT error FROM system.outbox") or ""
        return any(text in error for text in refusals) or count_problems(office) != (0, 0)

    assert poll_predicate(has_gateway_answered, TIMEOUT_SECONDS), store.get_status()
    assert count_problems(office) == (0, 0)
    cluster.heal_partition()
    wait_for_rows(office, "SELECT sale_id, tip FROM sales", [(1, 5)])
    assert count_problems(office) == (0, 0)


@pytest.mark.parametrize("gateways", [(1, 0), (0, 1)], ids=["to_minority", "to_majority"])
@pytest.mark.parametrize(
    ("restriction", "permission"),
    [
        ("REVOKE INSERT ON sales FROM store_17", "GRANT INSERT ON sales TO store_17"),
        (
            "ALTER PUBLICATION shop SET TABLE sales WHERE (item_id > 1), items",
            "ALTER PUBLICATION shop SET TABLE sales, items",
        ),
    ],
    ids=["grant", "publication"],
)
def test_gateway_that_lacks_a_permission_rejects_nothing(
    start_cluster, add_store, restriction, permission, gateways
):
    cluster, store, _, till = start_shop(start_cluster, add_store, node_count=3)
    cluster.run_statements(restriction)
    connections = [connect_with_token(cluster, index) for index in (0, 1)]
    informed, outdated = (connections[index] for index in gateways)
    store.set_links(gateways[0])
    wait_until_complete(outdated)
    partition_cluster(cluster, [0], *connections)
    informed.execute(permission)
    informed.execute("INSERT INTO items VALUES (3, 1)")
    wait_for_rows(till, "SELECT count(*) FROM local.items", [(3,)])
    store.kill()
    store.set_links()
    till = store.start()
    insert_sales(till, [1])
    # All links lead to one gateway, so that no other's error replaces its error in system.outbox.
    for link in store.links:
        link.target_address = store.links[gateways[1]].target_address
    store.set_links(0, 1, 2)

    def has_gateway_answered():
        error = fetch_value(till, "SELECT error FROM system.outbox") or ""
        return "would be rejected" in error or count_problems(outdated) != (0, 0)

    wait_until(has_gateway_answered, TIMEOUT_SECONDS)
    assert count_problems(outdated) == (0, 0)
    cluster.heal_partition()
    wait_for_rows(outdated, "SELECT sale_id FROM sales", [(1,)])
    assert count_problems(outdated) == (0, 0)


def test_isolated_gateway_revokes_no_privilege(start_cluster, add_store):
    cluster, store, _, till = start_shop(start_cluster, add_store, node_count=3, tables="payments")
    isolated, office = (connect_with_token(cluster, index) for index in (0, 1))
    store.set_links(1)
    partition_cluster(cluster, [0], isolated, office)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 2, TIMEOUT_SECONDS)
    office.execute("GRANT INSERT ON sales TO store_17")
    wait_until_complete(office)
    store.set_links(0)
    wait_for_rows(till, "SELECT gateway FROM system.outbox", [(store.links[0].address,)])
    insert_sales(till, [1])
    store.set_links(1)
    wait_for_rows(office, "SELECT sale_id FROM sales", [(1,)])


def test_rejection_delays_nothing_while_one_node_is_down(start_cluster, add_store):
    cluster, store, _, till = start_shop(start_cluster, add_store, node_count=3)
    store.set_links()
    till.execute("INSERT INTO payments VALUES (1, 17, 5)")
    insert_sales(till, [1])
    cluster.run_statements("REVOKE INSERT ON payments FROM store_17")
    cluster.kill_nodes(2)
    store.set_links(0, 1)
    office = connect_with_token(cluster, 0)
    wait_for_rows(office, "SELECT sale_id FROM sales", [(1,)])
    assert count_problems(office) == (0, 1)


def sell_until_stopped(store, till_index, stop):
    """Commit baskets of two sales and a payment, and return the acknowledged and all attempted ids."""
    acknowledged, till = [], None
    for basket_id in itertools.count(till_index * 1_000_000):
        if stop.wait(0.01):
            return acknowledged, range(till_index * 1_000_000, basket_id)
        try:
            till = till or store.connect()
            with till.transaction():
                insert_sales(till, [2 * basket_id, 2 * basket_id + 1])
                till.execute("INSERT INTO payments VALUES (%s, 17, 1)", (basket_id,))
            acknowledged.append(basket_id)
            if basket_id % 10 == 0:
                query = "SELECT count(*) FROM local.payments WHERE sale_id = ANY(%s)"
                assert fetch_value(till, query, (acknowledged[-50:],)) == len(acknowledged[-50:])
        except psycopg.OperationalError:
            assert till is None or till.broken
            till = None


def read_until_stopped(cluster, stop):
    """Return the baskets of each cut that n2 has shown, and check that they are whole."""
    office, snapshots = connect_with_token(cluster, 2), []
    while not stop.wait(0.2):
        with office.transaction():
            baskets = list_sale_ids(office, "payments")
            assert list_sale_ids(office) == [
                2 * basket + line for basket in baskets for line in (0, 1)
            ]
        snapshots.append(set(baskets))
    return snapshots


def test_each_cut_has_a_prefix_of_whole_transactions_under_faults(start_cluster, add_store):
    cluster, store, _, _ = start_shop(start_cluster, add_store, node_count=3)
    generator, stop = random.Random(1), threading.Event()
    with ThreadPoolExecutor() as pool:
        tills = [pool.submit(sell_until_stopped, store, index, stop) for index in range(3)]
        reader = pool.submit(read_until_stopped, cluster, stop)
        try:
            for index, fault in enumerate(["link", "store", "gateway", "ddl", "responses"] * 3):
                store.set_links(generator.choice([0, 1]))
                stop.wait(generator.uniform(0.5, 3))
                if fault == "link":
                    store.set_links()
                elif fault == "store":
                    store.kill()
                    store.start()
                elif fault == "gateway":
                    cluster.restart_nodes(generator.choice([0, 1]))
                elif fault == "ddl":
                    statement = f"ALTER TABLE sales ADD COLUMN added_{index} int DEFAULT {index}"
                    connect_with_token(cluster, 2).execute(statement)
                else:
                    store.links[0].drops_responses = store.links[1].drops_responses = True
                    stop.wait(1.5)
                    store.set_links()
        finally:
            stop.set()
        histories, snapshots = [till.result() for till in tills], reader.result()
    store.set_links(0, 1, 2)
    office = connect_with_token(cluster, 2)
    wait_until_complete(office)
    baskets = list_sale_ids(office, "payments")
    assert len(baskets) == len(set(baskets)) and count_problems(office) == (0, 0)
    for acknowledged, attempted in histories:
        committed = [basket for basket in baskets if basket in attempted]
        assert acknowledged and set(acknowledged) <= set(committed)
        for snapshot in snapshots:
            visible = [basket for basket in committed if basket in snapshot]
            assert visible == committed[: len(visible)]
    query = "SELECT sale_id FROM {} ORDER BY 1"
    wait_for_rows(
        store.connect(), query.format("local.sales"), fetch_rows(office, query.format("sales"))
    )


@pytest.mark.parametrize("offset", ["+3650d", "-3650d"])
def test_clock_of_a_store_orders_nothing(start_cluster, add_store, offset):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        pytest.skip("libfaketime is not installed")
    cluster = start_cluster(1)
    cluster.run_statements(*SHOP_SETUP)
    store, office = add_store(cluster), cluster.connect()
    till = start_store(
        store, LD_PRELOAD=libraries[0], FAKETIME=offset, FAKETIME_DONT_FAKE_MONOTONIC="1"
    )
    assert (
        abs((fetch_value(till, "SELECT now()") - fetch_value(office, "SELECT now()")).days) > 3000
    )
    insert_sales(till, [1])
    wait_until_complete(office)
    assert fetch_value(office, "SELECT complete_until <= now() FROM system.stores")
    office.execute("UPDATE sales SET quantity = 2")
    wait_for_rows(till, "SELECT quantity FROM local.sales", [(2,)])
    assert count_problems(office) == (0, 0)


@pytest.mark.load_sensitive
def test_full_disk_refuses_sales_and_loses_none(start_cluster, add_store):
    cluster = start_cluster(1)
    cluster.run_statements(*SHOP_SETUP)
    store, office = add_store(cluster), cluster.connect()
    store.data_directory.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", store.data_directory], check=True
    )
    try:
        till = start_store(store)
        store.set_links()
        statement = "INSERT INTO sales VALUES (%s, 17, 1, 1, %s)"
        for sale_count in itertools.count():
            if error := capture_error(till, statement, (sale_count, os.urandom(50_000).hex())):
                break
        assert error.sqlstate == "53100" and "the disk of this store is full" in str(error)
        store.kill()
        till = store.start()
        store.set_links(0)
        wait_until_complete(office)
        assert list_sale_ids(office) == list(range(sale_count)) and sale_count > 50
        wait_until(lambda: not capture_error(till, statement, (-1, "x" * 100_000)), TIMEOUT_SECONDS)
        wait_for_rows(office, "SELECT count(*) FROM sales", [(sale_count + 1,)])
    finally:
        store.kill()
        subprocess.run(["umount", store.data_directory], check=True)


def test_store_starts_if_its_local_copy_has_no_space_for_a_commit(
    start_cluster, add_store, tmp_path
):
    cluster = start_cluster(1)
    cluster.run_statements(*SHOP_SETUP)
    store, office = add_store(cluster), cluster.connect()
    store.data_directory.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", store.data_directory], check=True
    )
    storage_directory = store.data_directory / "local_copy" / "storage"
    statement = "INSERT INTO sales VALUES (%s, 17, 1, 1, %s)"
    try:
        start_store(store)
        store.set_links()
        store.kill()
        shutil.copytree(storage_directory, tmp_path / "storage")
        till = store.start()
        with till.transaction():
            for sale_id in range(20):
                till.execute(statement, (sale_id, os.urandom(50_000).hex()))
        assert fetch_value(till, "SELECT count(*) FROM local.sales") == 20
        store.kill()
        # The commit log of the local copy has the sales, and its replica has no space for them.
        shutil.rmtree(storage_directory)
        shutil.copytree(tmp_path / "storage", storage_directory)
        other_file = store.data_directory / "other_file"
        other_file.write_bytes(bytes(shutil.disk_usage(store.data_directory).free - (1 << 20)))
        till = store.start()
        assert capture_error(till, statement, (-1, "x" * 2_000_000)).sqlstate == "53100"
        store.set_links(0)
        wait_until_complete(office)
        assert list_sale_ids(office) == list(range(20))
        other_file.unlink()
        query = "SELECT count(*) FROM local.sales"
        wait_until(lambda: not capture_error(till, query), TIMEOUT_SECONDS)
        assert fetch_value(till, query) == 20
    finally:
        store.kill()
        subprocess.run(["umount", store.data_directory], check=True)


def test_damaged_entry_is_rejected_and_blocks_nothing(start_cluster, add_store):
    _, store, office, till = start_shop(start_cluster, add_store)
    store.set_links()
    till.execute("INSERT INTO sales VALUES (1, 17, 1, 1, 'a marked note')")
    insert_sales(till, [2])
    store.process.terminate()
    assert store.process.wait() == 0
    for path in (store.data_directory / "outbox").iterdir():
        path.write_bytes(path.read_bytes().replace(b"a marked note", b"a MARKED note"))
    store.set_links(0)
    store.start()
    wait_until_complete(office)
    assert list_sale_ids(office) == [2]
    [(error_code, statements)] = fetch_rows(
        office, "SELECT error_code, statements FROM system.store_rejections"
    )
    assert error_code == "XX001" and b"a MARKED note".hex() in statements


def test_second_process_cannot_use_the_data_directory(start_cluster, add_store):
    _, store, _, _ = start_shop(start_cluster, add_store)
    result = run_rumordb("store", "--config", store.config_path, check=False)
    assert result.returncode == 1 and "another process is using data_directory" in result.stderr
