"""Conflicts of a store's edits when two gateways have committed one of its transactions."""

import shutil

import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import connect_with_token
from support.network_faults import heal_cluster, isolate_last_node
from support.stores import start_editing_shop, wait_for_rows

ROW_CONDITION = "store_id = 17 AND item_id = 1"


def isolate_gateway(cluster, store, till):
    """Connect `store` to node 2 only, cut that node off, and drop its responses to the store."""
    store.set_links(2)
    wait_for_rows(till, "SELECT gateway FROM system.outbox", [(store.links[2].address,)])
    cluster.partition_nodes(2)
    store.links[2].drops_responses = True


@pytest.mark.parametrize("writer", ["till", "cluster_client"])
@pytest.mark.parametrize(
    "second_edit",
    ["UPDATE stock SET label = 'second'", "DELETE FROM stock"],
    ids=["update", "delete"],
)
def test_value_that_a_pending_edit_has_hidden_is_listed(
    start_cluster, add_store, second_edit, writer
):
    """No client reads the label 'office', so the edit that replaces it must list it."""
    cluster, store, _, till = start_editing_shop(start_cluster, add_store, node_count=3)
    office, isolated = (connect_with_token(cluster, index) for index in (0, 2))
    isolate_gateway(cluster, store, till)
    till.execute(f"UPDATE stock SET label = 'first' WHERE {ROW_CONDITION}")
    wait_for_rows(isolated, f"SELECT label FROM stock WHERE {ROW_CONDITION}", [("first",)])
    office.execute(
        f"BEGIN; UPDATE stock SET label = 'office' WHERE {ROW_CONDITION}; "
        "INSERT INTO items VALUES (3, 1); COMMIT"
    )
    store.set_links(0)
    wait_for_rows(till, "SELECT count(*) FROM local.items", [(3,)])
    assert fetch_value(till, f"SELECT label FROM local.stock WHERE {ROW_CONDITION}") == "first"
    connection = till if writer == "till" else connect_with_token(cluster, 1)
    if writer == "cluster_client":
        wait_for_rows(connection, f"SELECT label FROM stock WHERE {ROW_CONDITION}", [("first",)])
    connection.execute(f"{second_edit} WHERE {ROW_CONDITION}")
    store.wait_until_forwarded()
    heal_cluster(cluster, isolated, office)

    conflicts = fetch_rows(office, "SELECT kind, lost_values::text FROM system.conflicts")
    assert any('"office"' in lost_values for _, lost_values in conflicts), conflicts


def test_increment_that_a_pending_edit_has_hidden_is_listed(start_cluster, add_store):
    cluster, store, _, till = start_editing_shop(start_cluster, add_store, node_count=3)
    office, isolated = (connect_with_token(cluster, index) for index in (0, 2))
    isolate_gateway(cluster, store, till)
    till.execute(f"UPDATE stock SET quantity = 7 WHERE {ROW_CONDITION}")
    wait_for_rows(isolated, f"SELECT quantity FROM stock WHERE {ROW_CONDITION}", [(7,)])
    office.execute(
        f"BEGIN; UPDATE stock SET quantity = quantity + 40 WHERE {ROW_CONDITION}; "
        "INSERT INTO items VALUES (3, 1); COMMIT"
    )
    store.set_links(0)
    wait_for_rows(till, "SELECT count(*) FROM local.items", [(3,)])
    till.execute(f"UPDATE stock SET quantity = 8 WHERE {ROW_CONDITION}")
    store.wait_until_forwarded()
    heal_cluster(cluster, isolated, office)

    assert fetch_value(office, f"SELECT quantity FROM stock WHERE {ROW_CONDITION}") == 8
    assert fetch_rows(office, "SELECT kind, lost_values::jsonb FROM system.conflicts") == [
        ("concurrent_update", {"quantity": 47})
    ]


@pytest.mark.parametrize("is_disk_lost", [True, False], ids=["void", "control"])
def test_value_that_a_void_commit_of_another_client_has_hidden_is_listed(
    start_cluster, add_store, is_disk_lost
):
    """The store's cut has the label 'office', but a commit at its isolated gateway has overwritten that unseen."""
    cluster, store, _, till = start_editing_shop(start_cluster, add_store, node_count=3)
    office, isolated = (connect_with_token(cluster, index) for index in (0, 2))
    store.set_links(2)
    isolated.execute(f"BEGIN; UPDATE stock SET label = 'isolated' WHERE {ROW_CONDITION}")
    cluster.run_statements(f"UPDATE stock SET label = 'office' WHERE {ROW_CONDITION}")
    label_query = f"SELECT label FROM {{}}stock WHERE {ROW_CONDITION}"
    wait_for_rows(till, label_query.format("local."), [("office",)])
    isolate_last_node(cluster)
    isolated.execute("COMMIT")
    wait_for_rows(till, label_query.format("local."), [("isolated",)])
    store.set_links()
    till.execute(f"UPDATE stock SET label = 'till' WHERE {ROW_CONDITION}")
    cluster.kill_nodes(2)
    if is_disk_lost:
        shutil.rmtree(cluster.nodes[2]["data_directory"])
    cluster.heal_partition()
    cluster.start_nodes()
    store.set_links(0)
    wait_for_rows(office, label_query.format(""), [("till",)])

    lost_labels = "SELECT lost_values::jsonb ->> 'label' FROM system.conflicts"
    assert ("office",) in fetch_rows(office, lost_labels)
