"""A renamed table keeps its published name at all gateways during a rolling upgrade."""

import pytest
from support.cluster import fetch_rows
from support.connections import capture_error
from support.shops import REJECTIONS, start_shop
from support.stores import list_sale_ids, wait_until_complete
from support.upgrades import upgrade_nodes, use_previous_release

pytestmark = pytest.mark.upgrade


@pytest.mark.parametrize("gateway_index", [1, 0], ids=["previous", "upgraded"])
def test_sale_arrives_after_alter_publication(start_cluster, start_store, gateway_index):
    with use_previous_release():
        cluster, store, _, till = start_shop(start_cluster, start_store, 3, memory_mib=256)
    upgrade_nodes(cluster, 0)
    store.set_links(0)
    office = cluster.connect(0)
    office.execute("ALTER TABLE sales RENAME TO lines")
    error = capture_error(
        office, "ALTER PUBLICATION shop SET TABLE lines WHERE (store_id = current_store())"
    )
    assert error.sqlstate == "0A000"
    store.wait_for_copy_updates(3)
    store.set_links()
    till.execute("INSERT INTO sales VALUES (1, 17)")
    store.set_links(gateway_index)
    store.wait_until_forwarded()
    wait_until_complete(office)
    assert (list_sale_ids(office, "lines"), fetch_rows(office, REJECTIONS)) == ([1], [])
