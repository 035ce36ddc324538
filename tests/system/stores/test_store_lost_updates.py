"""Lost updates across two transactions of a till."""

import pytest
from support.cluster import fetch_rows
from support.conflicts import fetch_lost_values
from support.stores import start_editing_shop, wait_for_rows

KEY = "store_id = 17 AND item_id = 1"
LOOKUP = f"SELECT quantity FROM local.stock WHERE {KEY}"
SCAN = "SELECT quantity FROM local.stock WHERE item_id = 1"
DECREMENT = f"UPDATE stock SET quantity = quantity - 1 WHERE {KEY}"
DELETE = f"DELETE FROM stock WHERE {KEY}"
SALE = "INSERT INTO sales VALUES (1, 17, 1)"
# These steps are no statements of the till.
OTHER_TILL, OFFICE, RELOAD = "other till", "office", "reload"


def set_quantity(quantity):
    return f"UPDATE stock SET quantity = {quantity} WHERE {KEY}"


def run_steps(start_cluster, add_store, steps):
    """Run `steps`, forward the outbox, and return the kind and the lost quantity of each conflict."""
    _, store, office, till = start_editing_shop(start_cluster, add_store)
    other_till = store.connect()
    store.set_links()
    for step in steps:
        if step == OTHER_TILL:
            other_till.execute(set_quantity(70))
        elif step == OFFICE:
            office.execute(set_quantity(70))
            store.set_links(0)
            wait_for_rows(other_till, LOOKUP, [(70,)])
        elif step == RELOAD:
            office.execute("ALTER TABLE items ADD label text")
            store.set_links(0)
            wait_for_rows(other_till, "SELECT count(label) FROM local.items", [(0,)])
        else:
            till.execute(step)
    store.set_links(0)
    store.wait_until_forwarded()
    office.execute("CALL rumordb.wait_until_visible()")
    return [(kind, values["quantity"]) for kind, values in fetch_lost_values(office)]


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


WRITE_AND_LOOKUP = f"{set_quantity(50)}; {LOOKUP}"
LOST_UPDATES = {
    "lookup": [LOOKUP, OTHER_TILL],
    "office": [LOOKUP, OFFICE],
    "returning": [f"{DECREMENT} RETURNING quantity", OTHER_TILL],
    "own_sale": [SCAN, OTHER_TILL, SALE],
    "trailing_query": [WRITE_AND_LOOKUP, OTHER_TILL],
    "lookup_before_a_reload": [LOOKUP, OTHER_TILL, RELOAD],
    "scan_before_a_reload": [SCAN, RELOAD, OTHER_TILL],
    "scan_after_a_reload": [SCAN, RELOAD, SCAN, OTHER_TILL],
}
INFORMED_UPDATES = {
    "no_other_write": [LOOKUP],
    "no_query": [OTHER_TILL],
    "later_lookup": [LOOKUP, OTHER_TILL, LOOKUP],
    "later_scan": [SCAN, OFFICE, SCAN],
    "discard": [LOOKUP, OTHER_TILL, "DISCARD ALL"],
    "own_writes": [SCAN, DECREMENT, DECREMENT, set_quantity(50), DECREMENT],
    "returning": [f"{DECREMENT} RETURNING quantity", DECREMENT],
    "trailing_query": [WRITE_AND_LOOKUP],
    "own_insert": [DELETE, LOOKUP, "INSERT INTO stock VALUES (17, 1, 5)"],
    "lookup_before_a_reload": [LOOKUP, RELOAD],
    "own_write_before_a_reload": [SCAN, set_quantity(50), RELOAD],
    "scan_after_a_reload": [SCAN, RELOAD, OTHER_TILL, SCAN],
}


@pytest.mark.parametrize("case", LOST_UPDATES)
def test_overwrite_of_a_changed_value_is_listed(start_cluster, add_store, case):
    steps = [*LOST_UPDATES[case], set_quantity(99), set_quantity(98)]
    assert run_steps(start_cluster, add_store, steps) == [("concurrent_update", 70)]


@pytest.mark.parametrize("case", INFORMED_UPDATES)
def test_overwrite_of_a_known_value_is_not_listed(start_cluster, add_store, case):
    assert run_steps(start_cluster, add_store, [*INFORMED_UPDATES[case], set_quantity(99)]) == []


@pytest.mark.parametrize("is_selected_again", [False, True])
def test_deletion_of_a_changed_row_is_listed(start_cluster, add_store, is_selected_again):
    steps = [LOOKUP, OTHER_TILL, *([LOOKUP] if is_selected_again else []), DELETE]
    expected = [] if is_selected_again else [("concurrent_delete", 70)]
    assert run_steps(start_cluster, add_store, steps) == expected
