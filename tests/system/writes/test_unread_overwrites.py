"""Conflicts between the writes of two sessions at one node that cannot read their rows."""

import json

import pytest
from support.cluster import fetch_rows
from support.connections import connect_with_token
from support.network_faults import heal_cluster, partition_cluster

ITEM_IDS = list(range(1, 41))


@pytest.mark.parametrize("has_earlier_commit", [True, False], ids=["earlier_commit", "control"])
@pytest.mark.parametrize(
    "statement",
    ["UPDATE items SET price = 7 WHERE id = ANY (%s)", "DELETE FROM items WHERE id = ANY (%s)"],
    ids=["update", "delete"],
)
def test_unread_value_of_another_session_at_a_cut_off_node_is_listed(
    start_cluster, statement, has_earlier_commit
):
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
        f"INSERT INTO items SELECT generate_series(1, {len(ITEM_IDS)}), 5",
    )
    first, second, observer = [connect_with_token(cluster, index) for index in (0, 0, 1)]
    notices = []
    second.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    partition_cluster(cluster, [0], connect_with_token(cluster, 0), observer)
    first.execute("UPDATE items SET price = 6 WHERE id = ANY (%s)", [ITEM_IDS])
    if has_earlier_commit:
        second.execute("INSERT INTO sales VALUES (1)")
    second.execute(statement, [ITEM_IDS])
    if not any("without reading the current row" in notice for notice in notices):
        pytest.fail(f"the second session has read its rows: notices={notices}")
    heal_cluster(cluster, first, second)
    conflicts = fetch_rows(observer, "SELECT lost_values::text FROM system.conflicts")
    lost_prices = [json.loads(values)["price"] for (values,) in conflicts]
    assert lost_prices.count(6) == len(ITEM_IDS)


@pytest.mark.parametrize(
    "action", ["NOTHING", "UPDATE SET sold = items.sold + 1"], ids=["nothing", "increment"]
)
def test_unread_insert_beside_that_of_another_session_is_listed(start_cluster, action):
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, price int, sold int)",
        "CREATE TABLE sales (id int PRIMARY KEY)",
    )
    first, second, observer = [connect_with_token(cluster, index) for index in (0, 0, 1)]
    partition_cluster(cluster, [0], connect_with_token(cluster, 0), observer)
    first_rows, second_rows = (
        ", ".join(f"({key}, {price}, 1)" for key in ITEM_IDS) for price in (6, 7)
    )
    first.execute(f"INSERT INTO items VALUES {first_rows}")
    second.execute("INSERT INTO sales VALUES (1)")
    second.execute(f"INSERT INTO items VALUES {second_rows} ON CONFLICT (id) DO {action}")
    heal_cluster(cluster, first, second)
    conflicts = fetch_rows(observer, "SELECT lost_values::jsonb ->> 'price' FROM system.conflicts")
    assert conflicts == [("7",)] * len(ITEM_IDS)
