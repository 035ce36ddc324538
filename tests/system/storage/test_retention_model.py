"""Random histories of a table with a retention policy match a model.

One session runs all statements, so the model needs no conflict rule. A row's time is the start of an *epoch* of two
days, long ago, and a shorter period expires whole epochs. RUMORDB_FIRST_SEED and RUMORDB_SEED_COUNT select the seeds.
"""

import os
import random
import subprocess
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

import pytest
from support.cluster import fetch_rows, fetch_value, get_binary_path, wait_until
from support.node_states import count_down_nodes, wait_for_equal_digests

FIRST_SEED = int(os.environ.get("RUMORDB_FIRST_SEED", "0"))
SEED_COUNT = int(os.environ.get("RUMORDB_SEED_COUNT", "2"))
KEY_COUNT = 60
EPOCH_COUNT = 6
FIRST_EPOCH_AGE_DAYS = 100


@dataclass
class Row:
    epoch: int
    total: int


class Model:
    def __init__(self, connection, generator):
        self.connection, self.generator = connection, generator
        self.start_time = datetime.now(UTC) - timedelta(days=FIRST_EPOCH_AGE_DAYS)
        self.column = "time_0"
        self.rows = {}
        self.late_epochs = {}  # The epoch whose expiry ends the conflict of each late row, or None.
        connection.execute("SET rumordb.session_token = ''")
        connection.execute(
            "CREATE TABLE t (id int PRIMARY KEY, total int, time_0 timestamptz NOT NULL)"
        )

    def format_time(self, epoch):
        return f"'{self.start_time + timedelta(days=2 * epoch)}'"

    def build_insert(self, key, epoch):
        return (
            f"INSERT INTO t (id, total, {self.column}) VALUES ({key}, 1, {self.format_time(epoch)})"
        )

    def write_key(self, first_live_epoch):
        """Run a random write. Odd keys get only upserts, so an expiry erases all their operations."""
        key = self.generator.randrange(KEY_COUNT)
        row, epoch = (
            self.rows.get(key),
            first_live_epoch + self.generator.choice([0, 1, 2, 20, 20, 20]),
        )
        action = (
            "upsert"
            if key % 2
            else self.generator.choice(["insert", "insert", "increment", "refresh", "delete"])
        )
        if action == "upsert":
            row = self.rows.setdefault(key, Row(epoch, 0))
            count = 40 if row.total > 0 and row.epoch == first_live_epoch else 1
            statement = f"{self.build_insert(key, row.epoch)} ON CONFLICT (id) DO UPDATE SET total = t.total + 1;"
            self.connection.execute(statement * count)
            row.total += count
        elif action == "insert":
            cursor = self.connection.execute(
                f"{self.build_insert(key, epoch)} ON CONFLICT DO NOTHING"
            )
            assert cursor.rowcount == (row is None), key
            self.rows.setdefault(key, Row(epoch, 1))
        else:
            statement = {
                "increment": "UPDATE t SET total = total + 1",
                "refresh": f"UPDATE t SET {self.column} = {self.format_time(epoch)}",
                "delete": "DELETE FROM t",
            }[action]
            assert self.connection.execute(f"{statement} WHERE id = {key}").rowcount == (
                row is not None
            ), key
            if row and action == "increment":
                row.total += 1
            elif row and action == "refresh":
                row.epoch = epoch
            elif row:
                del self.rows[key]

    def expire_epoch(self, epoch):
        """Expire the rows up to `epoch`. A marker row shows when the session sees the expiry."""
        self.connection.execute(self.build_insert(KEY_COUNT, epoch))
        self.set_period(FIRST_EPOCH_AGE_DAYS - 2 * epoch - 1)
        query = f"SELECT count(*) FROM t WHERE id >= {KEY_COUNT}"
        wait_until(
            lambda: fetch_value(self.connection, query) == 0, 120, f"epoch {epoch} has expired"
        )
        self.rows = {key: row for key, row in self.rows.items() if row.epoch > epoch}
        self.late_epochs = {key: end for key, end in self.late_epochs.items() if end != epoch}

    def set_period(self, day_count):
        parameters = f"retention_column = {self.column}, retention_period = '{day_count} days'"
        self.connection.execute(f"ALTER TABLE t SET ({parameters})")

    def insert_late_row(self, epoch):
        self.connection.execute(self.build_insert(-100 - epoch, epoch))
        self.late_epochs[-100 - epoch] = None

    def change_policy(self, first_live_epoch):
        """Lengthen or remove the policy, or replace its column. No expired row returns."""
        action = self.generator.choice(["keep", "lengthen", "remove", "replace"])
        if action == "lengthen":
            self.set_period(1000)
        elif action != "keep":
            self.connection.execute("ALTER TABLE t RESET (retention_column, retention_period)")
        if action == "replace":
            self.connection.execute(f"ALTER TABLE t DROP COLUMN {self.column}")
            self.column, default = f"time_{first_live_epoch}", self.format_time(first_live_epoch)
            self.connection.execute(
                f"ALTER TABLE t ADD {self.column} timestamptz NOT NULL DEFAULT {default}"
            )
            for row in self.rows.values():
                row.epoch = first_live_epoch
            self.late_epochs = dict.fromkeys(self.late_epochs, first_live_epoch)

    def discard_rows(self):
        """An erasure in each partition also discards the expired rows, without the usual minute."""
        self.connection.execute(
            f"INSERT INTO t (id, {self.column}) SELECT id, {self.format_time(20)} FROM generate_series(-20, -1) id"
        )
        assert self.connection.execute("DELETE FROM t WHERE id < 0").rowcount == 20
        self.connection.execute("VACUUM")

    def check_reads(self, connection):
        expected = sorted((key, row.total) for key, row in self.rows.items())
        assert fetch_rows(connection, "SELECT id, total FROM t ORDER BY id") == expected
        lookups = [
            fetch_rows(connection, f"SELECT id, total FROM t WHERE id = {key}")
            for key in range(KEY_COUNT)
        ]
        assert [row for rows in lookups for row in rows] == expected
        conflicts = fetch_rows(connection, "SELECT primary_key, kind FROM system.conflicts")
        assert sorted(conflicts) == sorted(
            (f'{{"id": {key}}}', "expired_row") for key in self.late_epochs
        )


def export_replica(node, partition_id):
    arguments = [
        "replica",
        "export",
        "--data-dir",
        node["data_directory"],
        "--partition",
        str(partition_id),
    ]
    return subprocess.run([get_binary_path(), *arguments], check=True, capture_output=True).stdout


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_table_with_retention_matches_the_model(start_cluster, seed):
    cluster, generator = start_cluster(), random.Random(seed)
    model = Model(cluster.connect(1), generator)
    for epoch in range(EPOCH_COUNT):
        absent_index = generator.choice([None, None, 0, 2])
        if absent_index is not None:
            generator.choice([cluster.partition_nodes, cluster.kill_nodes])(absent_index)
            wait_until(lambda: count_down_nodes(model.connection) == 1)
        for _ in range(200):
            model.write_key(epoch)
        model.check_reads(model.connection)
        model.expire_epoch(epoch)
        if generator.random() < 0.7:
            model.discard_rows()
        model.check_reads(model.connection)
        cluster.heal_partition()
        cluster.start_nodes()
        wait_for_equal_digests(model.connection)
        model.insert_late_row(epoch)
        model.change_policy(epoch + 1)
        model.connection.execute("CALL rumordb.wait_until_visible()")
        with cluster.connect(absent_index or 0) as connection:
            token = fetch_value(model.connection, "SHOW rumordb.session_token")
            connection.execute(f"SET rumordb.session_token = '{token}'")
            model.check_reads(connection)

    wait_for_equal_digests(model.connection)
    partition_ids = fetch_rows(
        model.connection, "SELECT DISTINCT partition_id FROM system.replicas"
    )
    cluster.kill_nodes()
    for (partition_id,) in partition_ids:
        assert len({export_replica(node, partition_id) for node in cluster.nodes}) == 1
