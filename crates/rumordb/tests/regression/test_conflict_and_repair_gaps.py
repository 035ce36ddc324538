"""A write of an irreparable row, and conflicts that are missing or false."""

import random
import time
from contextlib import suppress

import psycopg
import pytest
from conftest import fetch_rows, fetch_value
from test_definitions import connect_two_clients, fetch_lost_values, run_until_visible
from test_lost_disks import replace_in_files
from test_membership import connect_with_token, poll_until

SETUP = (
    "CREATE TABLE stock (id int PRIMARY KEY, quantity int, note text); "
    "INSERT INTO stock VALUES (1, 10, 'first')"
)
DECREMENT = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1"
SELECT_QUANTITY = "SELECT quantity FROM stock WHERE id = 1"
OTHER_WRITE = "UPDATE stock SET quantity = 5 WHERE id = 1"
OVERWRITE = "UPDATE stock SET quantity = 8 WHERE id = 1"
with_read_statement = pytest.mark.parametrize(
    "read_statement",
    [f"{DECREMENT} RETURNING quantity", f"{DECREMENT}; {SELECT_QUANTITY}"],
    ids=["returning", "control"],
)


@pytest.mark.parametrize("file_id", [5, 11_000], ids=["damaged_row", "control"])
def test_insert_over_an_irreparable_row_does_not_hide_writes_of_other_tables(
    start_cluster, file_id
):
    """No replica can read the page with the payload of row 5."""
    cluster, generator = start_cluster(memory_mib=384), random.Random(1)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)",
        "CREATE TABLE files (owner int DEFAULT 0, id int, payload bytea, PRIMARY KEY (owner, id))"
        " DISTRIBUTED BY (owner)",
    )
    rows = [(index, generator.randbytes(96)) for index in range(12_000)]
    with cluster.connect().cursor().copy("COPY files (id, payload) FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)
    time.sleep(35)  # A checkpoint writes the segments.
    cluster.kill_nodes()
    for index in range(3):
        replace_in_files(cluster, index, rows[5][1])
    cluster.start_nodes()
    connect_with_token(cluster, 0).execute("INSERT INTO files VALUES (0, %s, 'new')", [file_id])
    time.sleep(2)
    connect_with_token(cluster, 0).execute("INSERT INTO sales SELECT generate_series(1, 50)")
    reader = connect_with_token(cluster, 2)
    assert poll_until(lambda: fetch_value(reader, "SELECT count(*) FROM sales"), 50, 15) == 50


@with_read_statement
def test_lost_update_is_listed_if_it_precedes_the_commit_of_the_read(start_cluster, read_statement):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute(f"BEGIN; {read_statement}")
    run_until_visible(other, OTHER_WRITE)
    editor.execute("COMMIT")
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 4})]


@with_read_statement
def test_lost_update_is_listed_after_an_own_increment(start_cluster, read_statement):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_until_visible(editor, read_statement)
    run_until_visible(other, OTHER_WRITE)
    editor.execute(DECREMENT)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 4})]


@pytest.mark.parametrize("expression", ["1", "id::text", "id"], ids=["constant", "cast", "control"])
def test_value_that_returning_has_not_shown_is_no_conflict(start_cluster, expression):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_until_visible(editor, f"UPDATE stock SET note = 'a' WHERE id = 1 RETURNING {expression}")
    run_until_visible(other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == []


@pytest.mark.parametrize("items", ["quantity + 0", "1, *", "(SELECT stock.quantity)"])
def test_value_that_returning_has_shown_in_an_expression_is_listed(start_cluster, items):
    editor, other = connect_two_clients(start_cluster, SETUP)
    run_until_visible(editor, f"{DECREMENT} RETURNING {items}")
    run_until_visible(other, OTHER_WRITE)
    editor.execute(OVERWRITE)
    assert fetch_lost_values(editor) == [("concurrent_update", {"quantity": 5})]


@with_read_statement
def test_own_value_is_not_listed_beside_a_lost_update(start_cluster, read_statement):
    editor, other = connect_two_clients(start_cluster, SETUP)
    editor.execute(read_statement)
    run_until_visible(editor, "UPDATE stock SET note = 'second' WHERE id = 1")
    run_until_visible(other, OTHER_WRITE)
    editor.execute("UPDATE stock SET quantity = 8, note = 'third' WHERE id = 1")
    assert all("note" not in values for _, values in fetch_lost_values(editor))


@pytest.mark.parametrize("time_source", ["EXCLUDED", "carts"], ids=["refresh", "control"])
def test_upsert_beside_a_dropped_column_is_listed_once(start_cluster, time_source):
    writer, other = connect_two_clients(
        start_cluster,
        "CREATE TABLE carts (id int PRIMARY KEY, note text, used_at timestamptz NOT NULL)"
        " WITH (retention_column = used_at, retention_period = '9 days');"
        "INSERT INTO carts VALUES (1, NULL, now())",
    )
    writer.execute(
        "BEGIN; INSERT INTO carts VALUES (1, 'gift', now()) ON CONFLICT (id)"
        f" DO UPDATE SET note = EXCLUDED.note, used_at = {time_source}.used_at"
    )
    run_until_visible(other, "ALTER TABLE carts DROP note")
    run_until_visible(writer, "COMMIT")
    assert fetch_lost_values(writer) == [("dropped_column", {"note": "gift"})]


@pytest.mark.parametrize(
    "key_column",
    ["timestamptz DEFAULT now()", "uuid DEFAULT gen_random_uuid()"],
    ids=["time_default", "control"],
)
def test_first_loads_with_a_generated_key_do_not_add_up_silently(start_cluster, key_column):
    first, second = connect_two_clients(start_cluster, SETUP)
    for connection in (first, second):
        connection.execute(
            f"BEGIN; CREATE TABLE prices (version {key_column}, id int, PRIMARY KEY (id, version));"
            "INSERT INTO prices (id) VALUES (1)"
        )
    run_until_visible(first, "COMMIT")
    with suppress(psycopg.errors.SerializationFailure):
        run_until_visible(second, "COMMIT")
    assert fetch_value(second, "SELECT count(*) FROM prices") == 1 or fetch_lost_values(second)


@pytest.mark.parametrize("is_one_transaction", [True, False], ids=["one_transaction", "control"])
def test_drop_does_not_conflict_with_the_rename_of_its_session(start_cluster, is_one_transaction):
    job, _ = connect_two_clients(
        start_cluster, "CREATE TABLE sales (id int); CREATE TABLE archive (id int)"
    )
    job.execute("INSERT INTO sales VALUES (1)")
    statements = [
        "ALTER TABLE sales RENAME TO old_sales",
        "CREATE TABLE sales (id int)",
        "INSERT INTO archive SELECT * FROM old_sales",
    ]
    for statement in ["; ".join(statements)] if is_one_transaction else statements:
        job.execute(statement)
    run_until_visible(job, "DROP TABLE old_sales")
    assert fetch_rows(job, "SELECT kind FROM system.conflicts") == []
