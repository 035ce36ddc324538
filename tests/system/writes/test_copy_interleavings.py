"""Every pair of writes and DDL statements in two sessions, with few rows and with staged ones.

Each acknowledged statement must have applied, be listed in `system.conflicts`, or have been removed by a
statement that could read it. A failed one must have no effect, and both sizes must agree unless one fails.

`COPY_SEED` selects the cases, and `COPY_CASE_COUNT` their number. A count of 0 runs all of them.
"""

import itertools
import os
import random
from dataclasses import dataclass

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.connections import WAIT_UNTIL_VISIBLE, connect_with_token
from support.network_faults import heal_cluster, partition_cluster

SEED = int(os.environ.get("COPY_SEED", "1"))
CASE_COUNT = int(os.environ.get("COPY_CASE_COUNT", "10"))
# A commit holds 32 MiB, which LARGE_ROW_COUNT notes of 8 KiB exceed.
MEMORY_MIB = 256
SMALL_ROW_COUNT, LARGE_ROW_COUNT = 40, 5000
NOTE = "repeat('{letter}', 8192)"
# The errors of a statement whose table or column a concurrent one has changed, or that needs all nodes.
REFUSALS = {"40001", "55006", "42P01", "42703", "0A000", "2BP01", "22023"}
PARTITION_REFUSALS = REFUSALS | {"58R01"}


@dataclass(frozen=True)
class Kind:
    """`{t}` is the schema of the case, `{n}` the number of the session, and `{items}` the current name of the table."""

    statement: str
    # Returns whether it has applied.
    probe: str
    # The condition on its rows of `system.conflicts`.
    listing: str = "false"
    # Whether it writes `{row_count}` rows instead of one.
    is_bulk: bool = False
    # The groups of effects that it belongs to, and that it removes.
    group: str = "definition"
    removed_groups: tuple = ()
    # Whether the same statement of the other session, or a removal, makes `probe` true too.
    is_probe_shared: bool = False


def build_column_probe(condition):
    return f"SELECT count(*) > 0 FROM information_schema.columns WHERE table_schema = '{{t}}' AND {condition}"


ALTERED = "kind = 'concurrent_alteration'"
NEW_IDS = "generate_series({n} * 100000 + 1, {n} * 100000 + {row_count}) id"
FILL = f"INSERT INTO {{t}}.items (id, note) SELECT id, {NOTE} FROM {NEW_IDS}"
FILL_PROBE = "SELECT count(*) = {row_count} FROM {items} WHERE id / 100000 = {n}"
FILL_LISTING = "(primary_key::jsonb ->> 'id')::int / 100000 = {n}"
NO_SEED_ROWS = "SELECT count(*) = 0 FROM {items} WHERE id BETWEEN 1 AND 99999"
ROWS = ("row", "note", "extra")
KINDS = {
    "insert": Kind(
        "INSERT INTO {t}.items (id) VALUES (-{n})",
        "SELECT count(*) = 1 FROM {items} WHERE id = -{n}",
        "primary_key::jsonb ->> 'id' = '-{n}'",
        group="row",
    ),
    "update": Kind(
        "UPDATE {t}.items SET extra = 777{n} WHERE id = {n}",
        "SELECT count(*) = 1 FROM {items} WHERE extra = 777{n}",
        "lost_values LIKE '%777{n}%'",
        group="extra",
    ),
    "upsert": Kind(
        "INSERT INTO {t}.items (id, amount) VALUES (5, 888{n}) ON CONFLICT (id) DO UPDATE SET amount = 888{n}",
        "SELECT count(*) = 1 FROM {items} WHERE amount = 888{n}",
        "lost_values LIKE '%888{n}%'",
        group="amount",
        removed_groups=("amount",),
    ),
    "delete": Kind(
        "DELETE FROM {t}.items WHERE id = 10 + {n}",
        "SELECT count(*) = 0 FROM {items} WHERE id = 10 + {n}",
        "primary_key::jsonb ->> 'id' = '1{n}'",
        is_probe_shared=True,
    ),
    "bulk_update": Kind(
        f"UPDATE {{t}}.items SET note = {NOTE} WHERE id BETWEEN 21 AND 99999",
        "SELECT count(*) = {row_count} FROM {items} WHERE id < 99999 AND note LIKE '{letter}%'",
        "lost_values LIKE '%{letter}{letter}{letter}%'",
        is_bulk=True,
        group="note",
        removed_groups=("note",),
    ),
    "bulk_merge": Kind(
        f"MERGE INTO {{t}}.items USING {NEW_IDS.replace(') id', ') feed (id)')} ON items.id = feed.id "
        f"WHEN NOT MATCHED THEN INSERT (id, note) VALUES (feed.id, {NOTE})",
        FILL_PROBE,
        FILL_LISTING,
        is_bulk=True,
        group="row",
    ),
    "reload": Kind(
        f"TRUNCATE {{t}}.items; {FILL}",
        FILL_PROBE,
        FILL_LISTING,
        is_bulk=True,
        group="row",
        removed_groups=(*ROWS, "amount"),
    ),
    "truncate": Kind(
        "TRUNCATE {t}.items", NO_SEED_ROWS, removed_groups=(*ROWS, "amount"), is_probe_shared=True
    ),
    "drop_table": Kind(
        "DROP TABLE {t}.items CASCADE",
        "SELECT count(*) = 0 FROM pg_tables WHERE schemaname = '{t}'",
        removed_groups=(*ROWS, "amount"),
        is_probe_shared=True,
    ),
    "drop_column": Kind(
        "ALTER TABLE {t}.items DROP extra CASCADE",
        build_column_probe("column_name = 'extra'").replace(">", "="),
        removed_groups=("extra",),
        is_probe_shared=True,
    ),
    "add_column": Kind(
        "ALTER TABLE {t}.items ADD added_{n} int",
        build_column_probe("column_name = 'added_{n}'"),
        ALTERED,
    ),
    "set_default": Kind(
        "ALTER TABLE {t}.items ALTER flag_{n} SET DEFAULT 5",
        build_column_probe("column_name = 'flag_{n}' AND column_default IS NOT NULL"),
        ALTERED,
    ),
    "rename": Kind(
        "ALTER TABLE {t}.items RENAME TO renamed_{n}",
        "SELECT count(*) = 1 FROM pg_tables WHERE schemaname = '{t}' AND tablename = 'renamed_{n}'",
        ALTERED,
    ),
    "create_index": Kind(
        "CREATE INDEX index_{n} ON {t}.items (amount)",
        "SELECT count(*) = 1 FROM pg_indexes WHERE schemaname = '{t}' AND indexname = 'index_{n}'",
    ),
    "create_view": Kind(
        "CREATE VIEW {t}.view_{n} AS SELECT id FROM {t}.items",
        "SELECT count(id) >= 0 FROM {t}.view_{n}",
    ),
    "set_retention": Kind(
        "ALTER TABLE {t}.items SET (retention_column = day, retention_period = '10 years')",
        "SELECT bool_or(reloptions IS NOT NULL) FROM pg_class WHERE relnamespace = '{t}'::regnamespace",
        is_probe_shared=True,
    ),
    "set_type": Kind(
        "ALTER TABLE {t}.items ALTER flag_{n} TYPE bigint",
        build_column_probe("column_name = 'flag_{n}' AND data_type = 'bigint'"),
    ),
    "drop_not_null": Kind(
        "ALTER TABLE {t}.items ALTER day DROP NOT NULL",
        build_column_probe("column_name = 'day' AND is_nullable = 'YES'"),
        is_probe_shared=True,
    ),
    "vacuum_full": Kind("VACUUM FULL {t}.items", "SELECT true", is_probe_shared=True),
}
COPIES = {"bulk_update", "bulk_merge", "reload", "set_type", "drop_not_null", "vacuum_full"}
# Each session reads, runs its statement and commits. An order lists the session of each step.
ORDERS = sorted(set(itertools.permutations((1, 1, 1, 2, 2, 2))))
SERIAL_ORDER = ORDERS[0]


def choose_cases(orders):
    """Return pairs of kinds with a copy among them, each with an order and with whether the sessions read first."""
    pairs = [pair for pair in itertools.product(KINDS, repeat=2) if COPIES & set(pair)]
    cases = list(itertools.product(pairs, orders, (False, True)))
    return random.Random(SEED).sample(cases, CASE_COUNT or len(cases))


class Run:
    """One case with one size, on a table of its own."""

    def __init__(self, case, index, row_count, connection):
        self.case, self.schema, self.row_count = case, f"case_{index}_{row_count}", row_count
        self.kinds = dict(zip((1, 2), (KINDS[name] for name in case[0]), strict=True))
        self.outcomes, self.first_read_steps, self.commit_steps = {}, {}, {}
        connection.execute(
            f"CREATE SCHEMA {self.schema}; CREATE TABLE {self.schema}.items (id int PRIMARY KEY, "
            "amount int, extra int, flag_1 int, flag_2 int, note text, day date NOT NULL DEFAULT current_date); "
            f"INSERT INTO {self.schema}.items (id, note) SELECT id, {NOTE.format(letter='s')} "
            f"FROM generate_series(1, 20 + {row_count}) id"
        )

    def format_sql(self, text, session, items=None):
        names = {"t": self.schema, "n": session, "letter": " xy"[session], "items": items}
        return text.format(row_count=self.row_count, **names)

    def run_steps(self, connections, refusals, waits_for_commits):
        _, order, reads_first = self.case
        steps = {session: iter(("read", "statement", "commit")) for session in connections}
        for step_index, session in enumerate(order):
            step, connection = next(steps[session]), connections[session]
            if session in self.outcomes:
                continue
            try:
                self.run_step(connection, session, step, step_index, reads_first)
            except psycopg.Error as error:
                assert error.sqlstate in refusals, (self.case, error)
                connection.execute("ROLLBACK")
                self.outcomes[session] = "failed"
            if waits_for_commits and self.outcomes.get(session) == "committed":
                connection.execute(WAIT_UNTIL_VISIBLE)

    def run_step(self, connection, session, step, step_index, reads_first):
        statement = self.format_sql(self.kinds[session].statement, session)
        is_vacuum = statement.startswith("VACUUM")
        if step == "read" and not is_vacuum:
            connection.execute("BEGIN")
            if reads_first:
                connection.execute(f"SELECT count(*) FROM {self.schema}.items")
                self.first_read_steps[session] = step_index
        elif step == "statement" and not is_vacuum:
            self.first_read_steps.setdefault(session, step_index)
            if connection.execute(statement).rowcount == 0:
                connection.execute("ROLLBACK")
                self.outcomes[session] = "failed"
        elif step == "commit":
            connection.execute(statement if is_vacuum else "COMMIT")
            self.first_read_steps.setdefault(session, step_index)
            self.outcomes[session], self.commit_steps[session] = "committed", step_index

    def has_applied(self, connection, session):
        query = "SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname = %s"
        tables = [name for (name,) in fetch_rows(connection, query, [self.schema])]
        assert len(tables) <= 1, (self.case, tables)
        probe = self.format_sql(self.kinds[session].probe, session, (tables or ["missing"])[0])
        try:
            return bool(fetch_value(connection, probe))
        except (psycopg.errors.UndefinedTable, psycopg.errors.UndefinedColumn):
            return False

    def is_listed(self, connection, session):
        kind = self.kinds[session]
        query = (
            f"SELECT count(DISTINCT primary_key) FROM system.conflicts WHERE table_name LIKE '{self.schema}.%' "
            f"AND {self.format_sql(kind.listing, session)}"
        )
        return fetch_value(connection, query) >= (self.row_count if kind.is_bulk else 1)

    def is_removed(self, session, is_connected):
        """Return whether the other session has dropped what `session` has defined, or has read and removed its rows."""
        other, kind = 3 - session, self.kinds[session]
        if self.outcomes[other] != "committed":
            return False
        if kind.group == "definition":
            return self.kinds[other] is KINDS["drop_table"]
        could_read = is_connected and self.commit_steps[session] < self.first_read_steps[other]
        return could_read and kind.group in self.kinds[other].removed_groups

    def check_effects(self, connection, is_connected):
        """Return for each session whether its statement has applied, or None if it has failed."""
        effects = {}
        for session, outcome in self.outcomes.items():
            has_applied = self.has_applied(connection, session)
            description = f"session {session} of {self.schema}: {self.case}, {self.outcomes}"
            if outcome == "failed":
                assert self.kinds[session].is_probe_shared or not has_applied, description
            else:
                is_explained = has_applied or self.is_removed(session, is_connected)
                assert is_explained or self.is_listed(connection, session), description
            effects[session] = has_applied if outcome == "committed" else None
        return effects

    def remove_table(self, connection):
        connection.execute(f"DROP SCHEMA {self.schema} CASCADE")
        connection.execute(
            "DELETE FROM system.conflicts WHERE table_name LIKE %s", [f"{self.schema}.%"]
        )


def assert_sizes_agree(case, small_effects, large_effects):
    if None not in (*small_effects.values(), *large_effects.values()):
        assert small_effects == large_effects, case


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(memory_mib=MEMORY_MIB)


def test_concurrent_statements_apply_or_are_listed(cluster):
    observer = connect_with_token(cluster, 1)
    connections = {1: connect_with_token(cluster, 0), 2: connect_with_token(cluster, 2)}
    for index, case in enumerate(choose_cases(ORDERS)):
        effects = []
        for row_count in (SMALL_ROW_COUNT, LARGE_ROW_COUNT):
            run = Run(case, index, row_count, observer)
            observer.execute(WAIT_UNTIL_VISIBLE)
            run.run_steps(connections, REFUSALS, waits_for_commits=True)
            effects.append(run.check_effects(observer, is_connected=True))
            run.remove_table(observer)
        assert_sizes_agree(case, *effects)


def test_statements_across_a_network_partition_apply_or_are_listed(cluster):
    """The cut-off node stages nothing, so its own writes have few rows."""
    connections = {1: connect_with_token(cluster, 0), 2: connect_with_token(cluster, 2)}
    cases = choose_cases([SERIAL_ORDER, SERIAL_ORDER[::-1]])
    runs = [
        [
            Run(case, index, row_count, connections[1])
            for row_count in (SMALL_ROW_COUNT, LARGE_ROW_COUNT)
            if row_count == SMALL_ROW_COUNT or not KINDS[case[0][1]].is_bulk
        ]
        for index, case in enumerate(cases)
    ]
    connections[1].execute(WAIT_UNTIL_VISIBLE)
    partition_cluster(cluster, [2], connections[2], connections[1])
    for run in itertools.chain(*runs):
        run.run_steps(connections, PARTITION_REFUSALS, waits_for_commits=False)
    heal_cluster(cluster, *connections.values())
    observer = connect_with_token(cluster, 1)
    for case, sizes in zip(cases, runs, strict=True):
        effects = [run.check_effects(observer, is_connected=False) for run in sizes]
        assert_sizes_agree(case, effects[0], effects[-1])
