"""Offline transactions for a table that ALTER TABLE copies, and erased values on a store's disk."""

import base64
import random
from contextlib import suppress

import pytest
from support.cluster import fetch_rows, wait_until
from support.stores import TIMEOUT_SECONDS, start_shop, wait_for_rows, wait_until_complete

RENAME = "RENAME amount TO amount_cents"
ADD = "ADD amount numeric(10, 2)"
COPY = "ALTER sale_id TYPE bigint"
SECOND_COPY = "ALTER amount_cents SET NOT NULL"
ONE_TRANSACTION = (
    f"{COPY}; ALTER TABLE sales {RENAME}; ALTER TABLE sales {ADD}; ALTER TABLE sales {SECOND_COPY}"
)
REJECTIONS = "SELECT error_code, is_applied, reason, statements FROM system.store_rejections"


def forward_sale_after_ddl(start_cluster, add_store, alterations, key="PRIMARY KEY"):
    """Insert the amount 250 offline, and run `alterations`. Return connections to the cluster and the store."""
    setup = [
        f"CREATE TABLE sales (sale_id int {key}, amount int)",
        "CREATE PUBLICATION shop FOR TABLE sales",
    ]
    cluster, store, office, till = start_shop(start_cluster, add_store, setup=setup, tables="sales")
    store.set_links()
    till.execute("INSERT INTO sales VALUES (1, 250)")
    cluster.run_statements(*[f"ALTER TABLE sales {alteration}" for alteration in alterations])
    store.set_links(0)
    wait_until_complete(office)
    return office, till


@pytest.mark.parametrize(
    "alterations",
    [
        [RENAME, ADD, COPY],
        [COPY, RENAME, ADD],
        [RENAME, ADD, COPY, SECOND_COPY],
        [COPY, RENAME, ADD, SECOND_COPY],
        [
            "ADD amount_cents int",
            "RENAME amount_cents TO spare",
            RENAME,
            "RENAME spare TO amount",
            COPY,
        ],
    ],
    ids=["before_copy", "after_copy", "before_two_copies", "between_copies", "swapped"],
)
def test_value_follows_its_renamed_column(start_cluster, add_store, alterations):
    office, till = forward_sale_after_ddl(start_cluster, add_store, alterations)
    assert fetch_rows(office, "SELECT amount_cents, amount FROM sales") == [(250, None)]
    assert fetch_rows(office, REJECTIONS) == []
    wait_for_rows(till, "SELECT amount_cents, amount FROM local.sales", [(250, None)])


@pytest.mark.parametrize(
    "alterations",
    [["DROP amount", ADD, COPY], [ONE_TRANSACTION]],
    ids=["dropped", "renamed_between_copies_of_one_transaction"],
)
def test_column_without_a_match_rejects_the_transaction(start_cluster, add_store, alterations):
    office, _ = forward_sale_after_ddl(start_cluster, add_store, alterations)
    assert fetch_rows(office, "SELECT * FROM sales") == []
    [(error_code, is_applied, reason, statements)] = fetch_rows(office, REJECTIONS)
    assert (error_code, is_applied) == ("42703", False)
    assert "no certain match" in reason and "'250'" in statements


@pytest.mark.parametrize("row_count", [3, 700_000], ids=["small", "staged"])
def test_transaction_with_a_rename_between_two_copies_keeps_its_rows(start_cluster, row_count):
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE TABLE sales (sale_id int PRIMARY KEY, amount int, note text)",
        f"""INSERT INTO sales SELECT id, 1, md5(id::text) || md5((-id)::text) || md5((id / 7.0)::float8::text)
            || md5((id + 1)::text) FROM generate_series(1, {row_count}) AS id""",
    )
    office = cluster.connect()
    office.execute(
        f"""ALTER TABLE sales {COPY}; ALTER TABLE sales {RENAME}; INSERT INTO sales VALUES (0, 1);
        ALTER TABLE sales {ADD}; CREATE VIEW amounts AS SELECT amount_cents, amount FROM sales;
        ALTER TABLE sales {SECOND_COPY}"""
    )
    cluster.restart_nodes(0)
    office = cluster.connect()
    query = "SELECT sum(amount_cents), count(amount) FROM amounts"
    wait_for_rows(office, query, [(row_count + 1, 0)])
    assert fetch_rows(office, "SELECT kind FROM system.conflicts") == []


def test_insert_applies_after_its_table_gets_a_primary_key(start_cluster, add_store):
    alterations = ["ADD PRIMARY KEY (sale_id)"]
    office, till = forward_sale_after_ddl(start_cluster, add_store, alterations, key="")
    assert fetch_rows(office, "TABLE sales") == [(1, 250)] and fetch_rows(office, REJECTIONS) == []
    wait_for_rows(till, "TABLE local.sales", [(1, 250)])


def has_value_on_disk(store, value):
    """Return whether a file of the local copy of `store` contains a substring of `value`."""
    for path in (store.data_directory / "local_copy").rglob("*"):
        with suppress(FileNotFoundError, IsADirectoryError):
            if value[9000:9032].encode() in path.read_bytes():
                return True
    return False


def test_reload_removes_erased_values_from_the_local_copy(start_cluster, add_store):
    setup = [
        "CREATE TABLE customers (id int PRIMARY KEY, secret text)",
        "CREATE PUBLICATION shop FOR TABLE customers",
    ]
    cluster, store, office, till = start_shop(
        start_cluster, add_store, setup=setup, tables="customers"
    )
    secret = base64.b64encode(random.Random(1).randbytes(30000)).decode()
    office.execute("INSERT INTO customers VALUES (1, %s), (2, 'kept')", (secret,))
    wait_for_rows(till, "SELECT count(*) FROM local.customers", [(2,)])
    assert has_value_on_disk(store, secret)
    cluster.run_statements(
        "DELETE FROM customers WHERE id = 1", "VACUUM", "ALTER TABLE customers ADD extra int"
    )
    wait_for_rows(till, "SELECT * FROM local.customers", [(2, "kept", None)])
    wait_until(
        lambda: not has_value_on_disk(store, secret), TIMEOUT_SECONDS, "no file has the secret"
    )
    store.set_links()
    store.kill()
    assert fetch_rows(store.start(), "SELECT * FROM local.customers") == [(2, "kept", None)]
