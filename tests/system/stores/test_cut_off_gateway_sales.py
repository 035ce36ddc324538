"""A cut-off gateway takes the sales of a store that is connected to it."""

import pytest
from support.connections import connect_with_token, fetch_rows_or_sqlstate, poll_until
from support.shops import PUBLICATION, TABLES, start_shop

RECEIPTS_UNREACHABLE = pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="each batch reads receipts that the gateway lacks"
)


@pytest.mark.parametrize(
    "node_count", [pytest.param(5, marks=RECEIPTS_UNREACHABLE), pytest.param(3, id="control")]
)
def test_cut_off_gateway_takes_a_sale(start_cluster, start_store, node_count):
    setup = (TABLES[0] + " DISTRIBUTED REPLICATED", *TABLES[1:], PUBLICATION)
    cluster, store, _, till = start_shop(
        start_cluster, start_store, node_count, setup, memory_mib=256
    )
    store.set_links(0)
    till.execute("INSERT INTO sales VALUES (1, 17)")
    store.wait_until_forwarded()
    store.wait_for_copy_updates(2)
    office = connect_with_token(cluster, 0)
    cluster.partition_nodes(0)
    till.execute("INSERT INTO sales VALUES (2, 17)")
    query = "SELECT sale_id FROM sales WHERE sale_id = 2"
    assert poll_until(lambda: fetch_rows_or_sqlstate(office, query), [(2,)], 30) == [(2,)]
