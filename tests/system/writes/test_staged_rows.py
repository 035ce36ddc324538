"""A large write has the rows and conflicts of the same small write."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.conflicts import count_conflicts_by_kind, count_matching_conflicts, fetch_lost_values
from support.connections import count_visible_rows, run_until_visible
from support.large_writes import (
    LARGE_ROW_COUNT,
    MEMORY_MIB,
    NOTE,
    SMALL_ROW_COUNT,
    connect_client,
    is_refused,
    publish_writes,
    start_clients,
)
from support.lost_nodes import remove_dead_nodes
from support.network_faults import heal_cluster, partition_cluster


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


def test_transaction_of_two_updates_that_each_fit_in_a_commit_succeeds(start_cluster):
    check_two_updates(start_cluster, 26_000)


def test_transaction_of_two_updates_that_each_fit_in_a_commit_succeeds_control(start_cluster):
    check_two_updates(start_cluster, LARGE_ROW_COUNT)


@pytest.mark.parametrize("is_load_first", [True, False], ids=["load_first", "drop_first"])
def test_drop_column_lists_the_values_of_a_concurrent_staged_load(start_cluster, is_load_first):
    _, loader, job, _ = start_clients(start_cluster)
    run_until_visible(loader, "CREATE TABLE items (id int PRIMARY KEY, stock int, note text)")
    loader.execute(
        "BEGIN; TRUNCATE items; INSERT INTO items "
        f"SELECT id, 5, {NOTE} FROM generate_series(1, {LARGE_ROW_COUNT}) id"
    )
    job.execute("BEGIN; SELECT count(*) FROM items")
    steps = [(loader, "COMMIT"), (job, "ALTER TABLE items DROP stock; COMMIT")]
    for connection, statement in steps if is_load_first else reversed(steps):
        run_until_visible(connection, statement)
    assert count_conflicts_by_kind(job) == {"dropped_column": LARGE_ROW_COUNT}


@pytest.mark.parametrize("row_count", [LARGE_ROW_COUNT, SMALL_ROW_COUNT], ids=["large", "small"])
@pytest.mark.parametrize(
    "write, kind",
    [
        ("UPDATE items SET stock = 4 WHERE id = 1", "concurrent_update"),
        ("DELETE FROM items WHERE id = 1", "concurrent_delete"),
    ],
    ids=["update", "delete"],
)
def test_lost_update_of_a_large_write_is_listed(start_cluster, row_count, write, kind):
    _, loader, clerk, _ = start_clients(start_cluster)
    run_until_visible(
        loader,
        "CREATE TABLE items (id int PRIMARY KEY, stock int, note text); "
        f"INSERT INTO items SELECT generate_series(1, {row_count}), 5",
    )
    loader.execute("BEGIN; UPDATE items SET stock = 777, note = repeat('x', 1024)")
    assert fetch_value(clerk, "SELECT stock FROM items WHERE id = 1") == 5
    run_until_visible(loader, "COMMIT")
    run_until_visible(clerk, write)
    [(actual_kind, values)] = fetch_lost_values(clerk)
    assert (actual_kind, values["stock"]) == (kind, 777)


@pytest.mark.parametrize("row_count", [LARGE_ROW_COUNT, SMALL_ROW_COUNT], ids=["large", "small"])
@pytest.mark.parametrize(
    "statements",
    [["lost", "bulk"], ["bulk", "lost"], ["bulk", "lost", "bulk"], ["overwrite"]],
    ids=["before", "after", "between", "itself"],
)
def test_lost_update_in_the_transaction_of_a_large_update_is_listed(
    start_cluster, row_count, statements
):
    _, job, clerk, _ = start_clients(start_cluster)
    run_until_visible(
        job,
        "CREATE TABLE items (id int PRIMARY KEY, stock int, note text); "
        f"INSERT INTO items SELECT generate_series(1, {row_count}), 5",
    )
    assert fetch_value(job, "SELECT stock FROM items WHERE id = 1") == 5
    run_until_visible(clerk, "UPDATE items SET stock = 777 WHERE id = 1")
    texts = {
        "lost": "UPDATE items SET stock = 4 WHERE id = 1",
        "bulk": "UPDATE items SET note = repeat('x', 1024)",
        "overwrite": "UPDATE items SET stock = 4, note = repeat('x', 1024)",
    }
    script = "; ".join(["BEGIN", *(texts[name] for name in statements), "COMMIT"])
    if is_refused(job, script):
        assert row_count == LARGE_ROW_COUNT
        assert fetch_value(job, "SELECT stock FROM items WHERE id = 1") == 777
        job.execute(script)
    else:
        assert fetch_lost_values(job) == [("concurrent_update", {"stock": 777})]


def test_insert_between_two_large_updates_lists_the_row_that_it_replaces(start_cluster):
    _, job, _, _ = start_clients(start_cluster)
    run_until_visible(
        job,
        "CREATE TABLE items (id int PRIMARY KEY, stock int, note text); "
        f"INSERT INTO items SELECT generate_series(1, {LARGE_ROW_COUNT}), 5",
    )
    update = "UPDATE items SET note = repeat('x', 1024)"
    run_until_visible(job, f"{update}; INSERT INTO items VALUES (1, 6); {update}")
    assert fetch_value(job, "SELECT sum(stock) FROM items") == 5 * LARGE_ROW_COUNT + 1
    for statement in ("SELECT 1", "VACUUM"):
        job.execute(statement)
        assert [(kind, lost["stock"]) for kind, lost in fetch_lost_values(job)] == [
            ("duplicate_key", 5)
        ]


def test_append_to_an_equal_table_fails_after_a_staged_first_load(start_cluster):
    _, loader, till, _ = start_clients(start_cluster)
    definition = "sales (id int PRIMARY KEY, note text)"
    append = f"CREATE TABLE IF NOT EXISTS {definition}; INSERT INTO sales VALUES (-1)"
    till.execute(f"BEGIN; {append}")
    run_until_visible(
        loader,
        f"CREATE TABLE {definition}; INSERT INTO sales SELECT id, {NOTE} FROM generate_series(1, {LARGE_ROW_COUNT}) id",
    )
    assert is_refused(till, "COMMIT")
    till.execute(append)
    assert fetch_value(till, "SELECT count(*) FROM sales") == LARGE_ROW_COUNT + 1


def test_large_write_waits_for_a_replica_that_reconciles(start_cluster):
    cluster, loader, observer, _ = start_clients(start_cluster)
    partition_cluster(cluster, [0], loader, observer)
    row_count = 2 * LARGE_ROW_COUNT
    statement = f"CREATE TABLE sales AS SELECT {NOTE} FROM generate_series(1, {row_count}) id"
    with ThreadPoolExecutor() as pool:
        result = pool.submit(loader.execute, statement)
        time.sleep(0.5)  # The statement starts while the replicas count as down.
        cluster.heal_partition()
        assert result.result().rowcount == row_count


def commit_at_a_dead_node(start_cluster):
    """Return a cluster whose node n5 has the only copy of a large write's commit, and was removed as dead."""
    cluster = start_cluster(node_count=6, memory_mib=MEMORY_MIB)
    writer, observer = connect_client(cluster, 5), connect_client(cluster, 0)
    writer.execute(
        f"BEGIN; CREATE TABLE sales AS SELECT id, {NOTE} AS note FROM generate_series(1, {LARGE_ROW_COUNT}) id"
    )
    partition_cluster(cluster, [5], writer, observer)
    writer.execute("COMMIT")
    assert remove_dead_nodes(cluster, 0, [5]).returncode == 0
    return cluster, observer


@pytest.mark.parametrize("statement", ["SELECT 1", "VACUUM"], ids=["idle", "vacuum"])
def test_large_write_of_a_returned_dead_node_has_its_rows(start_cluster, statement):
    cluster, observer = commit_at_a_dead_node(start_cluster)
    time.sleep(10)  # Several rounds of sweeps.
    observer.execute(statement)
    query = "SELECT sum(row_count) FROM system.stored_replicas"
    assert fetch_value(observer, query) >= 3 * LARGE_ROW_COUNT, "the staged rows are swept"
    cluster.heal_partition()
    wait_until(lambda: fetch_value(observer, "SELECT to_regclass('sales') IS NOT NULL"), 90)
    assert count_visible_rows(observer, "sales") == LARGE_ROW_COUNT


@pytest.mark.xfail(
    strict=False, raises=psycopg.OperationalError, reason="VACUUM FULL has discarded the rows"
)
def test_large_write_of_a_dead_node_that_returns_after_its_sweep_is_readable(start_cluster):
    cluster, observer = commit_at_a_dead_node(start_cluster)
    observer.execute("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    observer.execute("VACUUM FULL items")
    cluster.heal_partition()
    wait_until(lambda: fetch_value(observer, "SELECT to_regclass('sales') IS NOT NULL"), 90)
    assert count_visible_rows(observer, "sales") == LARGE_ROW_COUNT


def test_vacuum_names_the_staged_rows_of_a_dead_node_until_it_discards_them(start_cluster):
    _, observer = commit_at_a_dead_node(start_cluster)
    observer.execute("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")

    def has_staging_warning(statement):
        observer.notices.clear()
        observer.execute(statement)
        return any("staged" in notice for notice in observer.notices)

    statements = ["VACUUM", "VACUUM FULL items", "VACUUM"]
    assert [has_staging_warning(statement) for statement in statements] == [True, False, False]
    query = "SELECT sum(row_count) FROM system.stored_replicas"
    assert fetch_value(observer, query) < LARGE_ROW_COUNT


def test_scans_after_a_narrow_update_of_many_rows_read_their_texts(start_cluster):
    connection = start_cluster(1, memory_mib=MEMORY_MIB).connect()
    row_count = 200_000
    connection.execute(
        "CREATE TABLE sales AS SELECT id, 0 AS stock, 'a' || id AS first, 'b' || id AS second "
        f"FROM generate_series(1, {row_count}) id"
    )
    connection.execute("BEGIN; UPDATE sales SET stock = 1")
    for query, expected in [
        ("SELECT sum(stock) FROM sales", row_count),
        ("SELECT second FROM sales WHERE first = 'a7'", "b7"),
        ("SELECT count(*) FROM (SELECT DISTINCT * FROM (SELECT first FROM sales) a) b", row_count),
        (
            "SELECT id FROM sales WHERE first = (SELECT 'a' || substr(max(second), 2) FROM sales)",
            99999,
        ),
        (
            "SELECT count(*) FROM sales a WHERE EXISTS (SELECT FROM (VALUES ('b5')) v (x) WHERE x = a.second)",
            1,
        ),
        (
            "SELECT (SELECT count(*) FROM (VALUES ('b5')) v (x) WHERE x = second) FROM sales WHERE id = 5",
            1,
        ),
        ("SELECT id FROM sales ORDER BY second DESC LIMIT 1", 99999),
        (
            "WITH rows AS (TABLE sales) SELECT a.id FROM rows a JOIN rows b USING (id) WHERE b.first = 'a9'",
            9,
        ),
    ]:
        assert fetch_value(connection, query) == expected, query


@pytest.mark.xfail_cases("large", reason="a known issue")
@pytest.mark.parametrize("row_count", [LARGE_ROW_COUNT, SMALL_ROW_COUNT], ids=["large", "small"])
def test_staged_first_load_keeps_the_rows_beyond_a_network_partition(start_cluster, row_count):
    cluster, loader, _, till = start_clients(start_cluster)
    partition_cluster(cluster, [2], till, loader)
    creation = "CREATE TABLE sales (id int PRIMARY KEY, note text)"
    till.execute(f"{creation}; INSERT INTO sales VALUES (-1)")
    loader.execute(
        f"{creation}; INSERT INTO sales SELECT id, {NOTE} FROM generate_series(1, {row_count}) id"
    )
    heal_cluster(cluster, till, loader)
    assert count_visible_rows(till, "sales") == row_count + 1
