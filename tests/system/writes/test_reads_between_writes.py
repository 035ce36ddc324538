"""Lost updates of a connection that writes and reads other rows between its SELECT and its UPDATE."""

import json

import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import connect_two_clients, pass_token

SETUP = """CREATE TABLE stock (item int PRIMARY KEY, quantity int);
    CREATE TABLE events (note text);
    INSERT INTO stock VALUES (1, 10), (2, 10)"""
UPDATE_OTHER_ROW = "UPDATE stock SET quantity = 9 WHERE item = 2"
SELECT_OTHER_ROW = "SELECT quantity FROM stock WHERE item = 2"


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param([UPDATE_OTHER_ROW, SELECT_OTHER_ROW], id="other_row"),
        pytest.param(
            ["INSERT INTO events VALUES ('sale')", "SELECT count(*) FROM events"], id="other_table"
        ),
        pytest.param([SELECT_OTHER_ROW, UPDATE_OTHER_ROW], id="control"),
    ],
)
def test_lost_update_is_listed_after_a_write_and_a_query_of_other_rows(start_cluster, statements):
    client, other_client = connect_two_clients(start_cluster, SETUP)
    quantity = fetch_value(client, "SELECT quantity FROM stock WHERE item = 1")
    other_client.execute("UPDATE stock SET quantity = 70 WHERE item = 1")
    other_client.execute("CALL rumordb.wait_until_visible()")
    for statement in statements:
        client.execute(statement)
    client.execute(f"UPDATE stock SET quantity = {quantity - 1} WHERE item = 1")
    conflicts = fetch_rows(client, "SELECT kind, lost_values::text FROM system.conflicts")
    assert [(kind, json.loads(values)) for kind, values in conflicts] == [
        ("concurrent_update", {"quantity": 70})
    ]


@pytest.mark.parametrize(
    "sets_token",
    [
        pytest.param(
            True,
            id="token",
        ),
        pytest.param(False, id="control"),
    ],
)
def test_lost_update_is_listed_after_a_token_is_set(start_cluster, sets_token):
    client, other_client = connect_two_clients(start_cluster, SETUP)
    quantity = fetch_value(client, "SELECT quantity FROM stock WHERE item = 1")
    other_client.execute("UPDATE stock SET quantity = 70 WHERE item = 1")
    other_client.execute(UPDATE_OTHER_ROW)
    other_client.execute("CALL rumordb.wait_until_visible()")
    if sets_token:
        pass_token(other_client, client)
    client.execute(f"UPDATE stock SET quantity = {quantity - 1} WHERE item = 1")
    conflicts = fetch_rows(client, "SELECT lost_values::text FROM system.conflicts")
    assert [json.loads(values) for (values,) in conflicts] == [{"quantity": 70}]
