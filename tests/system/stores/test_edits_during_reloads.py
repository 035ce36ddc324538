"""A till's single statements succeed while a table copy makes its store reload the local copy."""

import time
from concurrent.futures import ThreadPoolExecutor

from support.connections import capture_error
from support.stores import start_editing_shop, wait_until_complete


def test_autocommit_increment_succeeds_during_a_reload(start_cluster, add_store):
    _, store, connection, _ = start_editing_shop(start_cluster, add_store)
    increment = "UPDATE stock SET quantity = quantity + 1 WHERE store_id = 17 AND item_id = 1"

    def list_errors(till):
        deadline, errors = time.monotonic() + 4, []
        while time.monotonic() < deadline:
            errors.append(capture_error(till, increment))
            time.sleep(0.01)
        return [str(error) for error in errors if error]

    tills = [store.connect() for _ in range(3)]
    for action in ["DROP NOT NULL", "SET NOT NULL"] * 2:
        connection.execute(f"ALTER TABLE stock ALTER quantity {action}")
        with ThreadPoolExecutor() as pool:
            assert list(pool.map(list_errors, tills)) == [[], [], []]
        store.wait_until_forwarded()
        wait_until_complete(connection)
