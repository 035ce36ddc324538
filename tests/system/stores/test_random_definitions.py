"""A publication follows random DDL and restores, beside stores that are online or offline.

$PUBLICATION_SEEDS selects other seeds, as in `PUBLICATION_SEEDS=100-120`.
"""

import itertools
import os
import random

import pytest
from support.cluster import fetch_rows
from support.loading import back_up_and_restore
from support.stores import wait_for_rows

STORE_IDS = (17, 18)
STEP_COUNT = 30
FIRST_SEED, LAST_SEED = map(int, os.environ.get("PUBLICATION_SEEDS", "1-2").split("-"))
CREATE_FUNCTION = """CREATE OR REPLACE FUNCTION is_listed(amount bigint) RETURNS boolean LANGUAGE sql
    RETURN amount % 10 <> {}"""


class Chain:
    """A cluster with one published table, its stores, and the rows that the table must have."""

    def __init__(self, start_cluster, start_store, directory, seed):
        self.start_cluster, self.directory = start_cluster, directory
        self.random, self.numbers = random.Random(seed), itertools.count(1)
        self.schema, self.name = "public", "sales"
        # The current names of the key, the store and the amount.
        self.columns = ["sale_id", "store_id", "amount"]
        self.rows, self.pending_rows = set(), {store_id: [] for store_id in STORE_IDS}
        self.offline_ids, self.unlisted_digit = set(), 0
        # Whether a column was renamed, or the table replaced, since the publication was defined.
        self.has_renamed_column = self.is_replaced = False
        self.cluster = start_cluster(1, memory_mib=256)
        self.cluster.run_statements(
            "CREATE SCHEMA retail; GRANT USAGE ON SCHEMA retail TO PUBLIC",
            "CREATE TABLE sales (sale_id int PRIMARY KEY, store_id int, amount int)",
            CREATE_FUNCTION.format(0),
            f"CREATE PUBLICATION shop FOR {self.format_item()}",
        )
        self.stores = {
            store_id: start_store(self.cluster, "INSERT ON sales", store_id=store_id)
            for store_id in STORE_IDS
        }

    def get_table(self):
        return f"{self.schema}.{self.name}"

    def format_item(self):
        _, store, amount = self.columns
        condition = f"{store} = current_store() AND (is_listed({amount}) OR {amount} >= 100)"
        return f"TABLE {self.get_table()} WHERE ({condition})"

    def sell(self):
        store_id = self.random.choice(STORE_IDS)
        row = (next(self.numbers), store_id, self.random.randrange(100, 200))
        with self.stores[store_id].connect() as till:
            till.execute(f"INSERT INTO sales VALUES {row}")
        self.pending_rows[store_id].append(row)
        if store_id not in self.offline_ids:
            self.connect_store(store_id)

    def connect_store(self, store_id):
        self.offline_ids.discard(store_id)
        self.stores[store_id].set_links(0)
        self.stores[store_id].wait_until_forwarded()
        self.rows.update(self.pending_rows[store_id])
        self.pending_rows[store_id].clear()

    def disconnect_store(self):
        store_id = self.random.choice(STORE_IDS)
        self.offline_ids.add(store_id)
        self.stores[store_id].set_links()

    def write_at_office(self):
        rows = {(next(self.numbers), store_id, self.random.randrange(4)) for store_id in STORE_IDS}
        deleted_row = self.random.choice(sorted(self.rows | rows))
        self.cluster.run_statements(
            f"INSERT INTO {self.get_table()} VALUES {', '.join(map(str, rows))}",
            f"DELETE FROM {self.get_table()} WHERE {self.columns[0]} = {deleted_row[0]}",
        )
        self.rows = (self.rows | rows) - {deleted_row}

    def rename_table(self):
        former_table, self.name = self.get_table(), f"sales_{next(self.numbers)}"
        self.cluster.run_statements(f"ALTER TABLE {former_table} RENAME TO {self.name}")
        if self.random.random() < 0.5:
            self.cluster.run_statements(f"CREATE VIEW {former_table} AS SELECT 1 AS one")

    def move_table(self):
        self.rename_table()
        schema = "retail" if self.schema == "public" else "public"
        self.cluster.run_statements(f"ALTER TABLE {self.get_table()} SET SCHEMA {schema}")
        self.schema = schema

    def rename_column(self):
        if self.is_replaced:
            self.alter_publication()
        index, name = self.random.choice([1, 2]), f"column_{next(self.numbers)}"
        self.cluster.run_statements(
            f"""ALTER TABLE {self.get_table()} RENAME {self.columns[index]} TO {name};
            ALTER TABLE {self.get_table()} ADD {self.columns[index]} int"""
        )
        self.columns[index], self.has_renamed_column = name, True

    def replace_table(self, statements):
        """Run `statements`. The columns of a table that takes the name match only by their names."""
        if self.has_renamed_column:
            self.check_rows()
        self.cluster.run_statements(statements)
        self.is_replaced = True

    def finish_replacement(self):
        if self.has_renamed_column:
            self.check_rows()
            self.alter_publication()

    def rotate_table(self):
        table, archive = self.get_table(), f"archive_{next(self.numbers)}"
        self.replace_table(
            f"""ALTER TABLE {table} RENAME TO {archive};
            CREATE TABLE {table} (LIKE {self.schema}.{archive} INCLUDING ALL);
            GRANT INSERT ON {table} TO store_17, store_18"""
        )
        self.rows = set()
        self.finish_replacement()

    def copy_table(self):
        key = f"ALTER TABLE {self.get_table()} ALTER {self.columns[0]}"
        self.replace_table(f"{key} TYPE bigint")
        self.finish_replacement()

    def truncate_table(self):
        self.cluster.run_statements(f"TRUNCATE {self.get_table()}")
        self.rows = set()

    def replace_function(self):
        self.unlisted_digit = self.random.randrange(4)
        self.cluster.run_statements(CREATE_FUNCTION.format(self.unlisted_digit))

    def alter_publication(self):
        self.cluster.run_statements(f"ALTER PUBLICATION shop SET {self.format_item()}")
        self.has_renamed_column = self.is_replaced = False

    def restore_cluster(self):
        source, self.cluster = self.cluster, self.start_cluster(1, memory_mib=256)
        back_up_and_restore(source, self.cluster, self.directory / f"backup_{next(self.numbers)}")
        for store in self.stores.values():
            store.set_gateways(self.cluster)
        source.kill_nodes()

    def check_rows(self):
        """Connect all stores, and compare the table and each local copy with the model."""
        for store_id in STORE_IDS:
            self.connect_store(store_id)
        query = f"SELECT {', '.join(self.columns)} FROM {{}} ORDER BY 1"
        with self.cluster.connect() as office:
            assert fetch_rows(office, query.format(self.get_table())) == sorted(self.rows)
            # A store's sale is late for a rename, so its removal and a copy of its table are listed.
            assert (
                fetch_rows(office, "SELECT * FROM system.conflicts WHERE kind <> 'late_write'")
                == []
            )
            assert fetch_rows(office, "TABLE system.store_rejections") == []
        for store_id, store in self.stores.items():
            rows = [
                row for row in self.rows if row[1] == store_id and row[2] != self.unlisted_digit
            ]
            with store.connect() as till:
                wait_for_rows(till, query.format("local.sales"), sorted(rows))


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_publication_follows_random_definitions(start_cluster, start_store, tmp_path, seed):
    chain = Chain(start_cluster, start_store, tmp_path, seed)
    weights = {
        chain.sell: 6,
        chain.disconnect_store: 3,
        chain.write_at_office: 3,
        chain.check_rows: 2,
        chain.rename_table: 2,
        chain.rename_column: 2,
        chain.rotate_table: 2,
        chain.restore_cluster: 2,
        chain.move_table: 1,
        chain.copy_table: 1,
        chain.truncate_table: 1,
        chain.replace_function: 1,
        chain.alter_publication: 1,
    }
    for step in chain.random.choices(list(weights), list(weights.values()), k=STEP_COUNT):
        print(step.__name__)
        step()
    chain.check_rows()
