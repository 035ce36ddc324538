"""Lost updates across two transactions of a till."""

import pytest
from support.cluster import fetch_rows
from support.conflicts import fetch_lost_values
from support.stores import start_editing_shop


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a store remembers no queries")
def test_lost_update_across_two_transactions_of_a_till_is_listed(start_cluster, add_store):
    _, store, office, till = start_editing_shop(start_cluster, add_store)
    store.set_links()
    fetch_rows(till, "SELECT quantity FROM local.stock WHERE item_id = 1")
    store.connect().execute("UPDATE stock SET quantity = 70 WHERE item_id = 1")
    till.execute("UPDATE stock SET quantity = 99 WHERE item_id = 1")
    store.set_links(0)
    store.wait_until_forwarded()
    office.execute("CALL rumordb.wait_until_visible()")
    assert ("concurrent_update", {"quantity": 70}) in fetch_lost_values(office)
