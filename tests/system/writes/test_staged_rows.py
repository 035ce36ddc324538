"""A large write has the rows and conflicts of the same small write."""

import time

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.conflicts import count_matching_conflicts
from support.large_writes import (
    LARGE_ROW_COUNT,
    NOTE,
    SMALL_ROW_COUNT,
    is_refused,
    publish_writes,
    start_clients,
)


def check_reload_beside_archival(start_cluster, row_count):
    _, loader, job, _ = start_clients(start_cluster)
    loader.execute(
        "CREATE TABLE inbox (id int PRIMARY KEY, note text); CREATE TABLE archive (id int PRIMARY KEY, note text)"
    )
    publish_writes(loader)
    loader.execute(
        f"BEGIN; TRUNCATE inbox; INSERT INTO inbox SELECT id, {NOTE} FROM generate_series(1, {row_count}) id"
    )
    time.sleep(2)
    job.execute("BEGIN; INSERT INTO archive SELECT * FROM inbox")
    if is_refused(loader, "COMMIT"):
        return
    publish_writes(loader)
    is_refused(job, "TRUNCATE inbox; COMMIT")
    publish_writes(job)
    stored_count = fetch_value(
        job, "SELECT (SELECT count(*) FROM archive) + (SELECT count(*) FROM inbox)"
    )
    listed_count = count_matching_conflicts(job)
    assert stored_count + listed_count >= row_count, (
        f"of {row_count} acknowledged rows, {stored_count} are in a table and {listed_count} are listed"
    )


@pytest.mark.xfail(strict=True, reason="staged rows count as seen")
def test_truncate_lists_the_staged_rows_that_its_transaction_could_not_read(start_cluster):
    check_reload_beside_archival(start_cluster, LARGE_ROW_COUNT)


def test_truncate_lists_the_staged_rows_that_its_transaction_could_not_read_control(start_cluster):
    check_reload_beside_archival(start_cluster, SMALL_ROW_COUNT)


def check_reload_beside_rotation(start_cluster, row_count):
    cluster, loader, _, job = start_clients(start_cluster)
    loader.execute("CREATE TABLE inbox (id int PRIMARY KEY, note text)")
    publish_writes(loader)
    cluster.partition_nodes(2)
    time.sleep(6)
    job.execute(
        "ALTER TABLE inbox RENAME TO old_inbox; CREATE TABLE inbox (id int PRIMARY KEY, note text)"
    )
    job.execute("CREATE TABLE archive AS SELECT * FROM old_inbox")
    loader.execute(
        f"BEGIN; TRUNCATE inbox; INSERT INTO inbox SELECT id, {NOTE} FROM generate_series(1, {row_count}) id; COMMIT"
    )
    cluster.heal_partition()
    wait_until(
        lambda: (
            fetch_value(
                job, "SELECT (SELECT count(*) FROM old_inbox) + (SELECT count(*) FROM inbox)"
            )
            == row_count
        ),
        90,
    )
    job.execute("DROP TABLE old_inbox")
    publish_writes(job)
    stored_count = fetch_value(
        job, "SELECT (SELECT count(*) FROM archive) + (SELECT count(*) FROM inbox)"
    )
    listed_count = count_matching_conflicts(job, "kind IN ('late_write', 'dropped_table')")
    assert stored_count + listed_count >= row_count, (
        f"of {row_count} acknowledged rows, {stored_count} are in a table and {listed_count} are listed"
    )


@pytest.mark.xfail(strict=True, reason="staged rows count as seen")
def test_drop_of_a_rotated_table_lists_its_staged_late_rows(start_cluster):
    check_reload_beside_rotation(start_cluster, LARGE_ROW_COUNT)


def test_drop_of_a_rotated_table_lists_its_staged_late_rows_control(start_cluster):
    check_reload_beside_rotation(start_cluster, SMALL_ROW_COUNT)


def check_merged_rows_are_listed(start_cluster, row_count):
    _, client, _, _ = start_clients(start_cluster)
    client.execute(
        "CREATE TABLE stock (store_id int, item_id int, quantity int, note text, PRIMARY KEY (store_id, item_id)); "
        f"INSERT INTO stock SELECT 1, id, 5, {NOTE} FROM generate_series(1, {row_count}) id"
    )
    client.execute(
        "INSERT INTO stock SELECT 2, item_id, quantity, note FROM stock WHERE item_id <= 10"
    )
    publish_writes(client)
    is_refused(
        client,
        "UPDATE stock SET store_id = store_id + 1 WHERE store_id = 1",
        ("23505", "54000", "53200", "0A000"),
    )
    stored_count, listed_count = (
        fetch_value(client, "SELECT count(*) FROM stock"),
        count_matching_conflicts(client),
    )
    assert stored_count + listed_count >= row_count + 10, (
        f"of {row_count + 10} rows, {stored_count} remain and {listed_count} are listed"
    )


@pytest.mark.xfail(strict=True, reason="equal staged rows merge without a conflict")
def test_large_key_change_lists_the_rows_that_it_merges(start_cluster):
    check_merged_rows_are_listed(start_cluster, LARGE_ROW_COUNT)


def test_large_key_change_lists_the_rows_that_it_merges_control(start_cluster):
    check_merged_rows_are_listed(start_cluster, SMALL_ROW_COUNT)


def check_large_update(start_cluster, value):
    _, client, _, _ = start_clients(start_cluster)
    client.execute(
        "CREATE TABLE sales (id int PRIMARY KEY, quantity int, note text); "
        f"INSERT INTO sales SELECT id, 1, 'n' FROM generate_series(1, {LARGE_ROW_COUNT}) id"
    )
    publish_writes(client)
    assert (
        client.execute(f"UPDATE sales SET note = {value} WHERE quantity = 1").rowcount
        == LARGE_ROW_COUNT
    )
    assert any("copies table" in notice for notice in client.notices)
    assert fetch_value(client, "SELECT sum(length(note)) FROM sales") == 1024 * LARGE_ROW_COUNT


@pytest.mark.xfail(strict=True, reason="the assignment panics")
def test_large_update_assigns_a_constant(start_cluster):
    check_large_update(start_cluster, f"'{'x' * 1024}'")


def test_large_update_assigns_a_constant_control(start_cluster):
    check_large_update(start_cluster, f"'{'x' * 1023}' || quantity")


def check_first_load_beside_equal_table(start_cluster, row_count):
    _, loader, till, _ = start_clients(start_cluster)
    definition = "sales (id int PRIMARY KEY, note text)"
    loader.execute(
        f"BEGIN; CREATE TABLE {definition}; INSERT INTO sales SELECT id, {NOTE} FROM generate_series(1, {row_count}) id"
    )
    till.execute(f"CREATE TABLE IF NOT EXISTS {definition}")
    till.execute("INSERT INTO sales VALUES (-1, 'sale')")
    publish_writes(till)
    time.sleep(2)
    is_refused(loader, "COMMIT", ("40001", "55006", "42P07"))
    publish_writes(loader)
    assert fetch_rows(till, "SELECT note FROM sales WHERE id = -1") == [("sale",)]


@pytest.mark.xfail(strict=True, reason="the staged table replaces the equal one")
def test_staged_first_load_keeps_the_rows_of_an_equal_table(start_cluster):
    check_first_load_beside_equal_table(start_cluster, LARGE_ROW_COUNT)


def test_staged_first_load_keeps_the_rows_of_an_equal_table_control(start_cluster):
    check_first_load_beside_equal_table(start_cluster, SMALL_ROW_COUNT)


def check_two_updates(start_cluster, first_bound):
    _, client, _, _ = start_clients(start_cluster)
    client.execute(
        f"CREATE TABLE sales (id int PRIMARY KEY, note text); INSERT INTO sales SELECT id, {NOTE} FROM generate_series(1, {LARGE_ROW_COUNT}) id"
    )
    client.execute(
        "CREATE TABLE refunds (id int PRIMARY KEY, note text); INSERT INTO refunds SELECT * FROM sales"
    )
    publish_writes(client)
    client.execute("BEGIN")
    client.execute(f"UPDATE sales SET note = reverse(note) WHERE id <= {first_bound}")
    client.execute("UPDATE refunds SET note = reverse(note) WHERE id <= 26000")
    client.execute("COMMIT")


@pytest.mark.xfail(strict=True, reason="only one statement's size causes staging")
def test_transaction_of_two_updates_that_each_fit_in_a_commit_succeeds(start_cluster):
    check_two_updates(start_cluster, 26_000)


def test_transaction_of_two_updates_that_each_fit_in_a_commit_succeeds_control(start_cluster):
    check_two_updates(start_cluster, LARGE_ROW_COUNT)
