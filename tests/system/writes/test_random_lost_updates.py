"""Two clients run random statements. Each overwrite of a value that has changed since it was received is listed."""

import itertools
import json
import os
import random

import pytest
from support.cluster import fetch_rows
from support.connections import connect_with_token, pass_token

FIRST_SEED = int(os.environ.get("RUMORDB_SEED", "0"))
SEED_COUNT = int(os.environ.get("RUMORDB_SEED_COUNT", "40"))
KEYS, COLUMNS = (1, 2), ("quantity", "price")
QUERIES = [
    "SELECT {column} FROM {table} WHERE id = {key}",
    "SELECT * FROM {table} WHERE id = {key}",
    "SELECT id FROM {table} WHERE id = {key}",
    "SELECT id FROM {table}",
    "SELECT {column} FROM {table}",
    "TABLE {table}",
    "SELECT id, {column} FROM {table} WHERE id >= {key}",
    "SELECT {column} FROM {table} WHERE id <> {key}",
    "SELECT {column} + 0 FROM {table} ORDER BY abs(id - {key}) LIMIT 1",
    "SELECT label, {column} + 0 FROM {table} ORDER BY abs(id - {key}) LIMIT 1",
    "SELECT count(*) FROM {table}",
    "SELECT sum({column}) FROM {table} WHERE id = {key}",
    "SELECT id, max({column}) FROM {table} GROUP BY id",
    "SELECT {column}, count(*) FROM {table} GROUP BY 1",
    "SELECT id, (SELECT {column} FROM {table} WHERE id = {key}) FROM {table}",
    "SELECT * FROM {table} WHERE id = {key} UNION ALL SELECT * FROM {table} WHERE id > 2",
    "SELECT DISTINCT ON (label) {column} FROM {table} ORDER BY label, abs(id - {key})",
    "SELECT unnest(ARRAY[{column}]) FROM {table} WHERE id = {key}",
]
DERIVED_VALUES = ["{column} + 1", "greatest({column} + 1, 0)"]


class History:
    """The statements on one table. No two columns ever have equal values, so a result shows which it has."""

    def __init__(self, clients, seed, has_other_writer):
        self.editor, self.other = clients
        self.table = f"stock_{seed}"
        self.generator, self.numbers = random.Random(seed), itertools.count(1000, 1000)
        self.has_other_writer = has_other_writer
        self.statements, self.values, self.expected_values = [], {}, []
        # For each value that the editor has received since it has set it, whether the other client has changed it.
        self.is_outdated = {}
        # The entry of each value before the open transaction has first set it.
        self.overwritten_states = {}
        self.editor.execute("DISCARD ALL")
        columns = "id int PRIMARY KEY, quantity int, price int, label text"
        self.run_other_statement(f"CREATE TABLE {self.table} ({columns}); {self.build_load()}")

    def build_load(self):
        for cell in itertools.product(KEYS, COLUMNS):
            self.change_value(cell)
        rows = [(key, *(self.values[key, column] for column in COLUMNS), "tea") for key in KEYS]
        return f"INSERT INTO {self.table} VALUES {', '.join(map(str, rows))}"

    def change_value(self, cell):
        self.values[cell] = next(self.numbers)
        if cell in self.is_outdated:
            self.is_outdated[cell] = True
        return self.values[cell]

    def run_other_statement(self, statement):
        self.statements.append(f"other: {statement}")
        pass_token(self.editor, self.other)
        self.other.execute(statement)
        pass_token(self.other, self.editor)

    def choose_cell(self):
        return self.generator.choice(KEYS), self.generator.choice(COLUMNS)

    def run_other_step(self):
        key, column = cell = self.choose_cell()
        kind = self.generator.random()
        if kind < 0.1:
            self.run_other_statement(f"TRUNCATE {self.table}; {self.build_load()}")
        elif kind < 0.2:
            changes = ["DROP NOT NULL", "SET NOT NULL"]
            self.run_other_statement(
                "; ".join(f"ALTER TABLE {self.table} ALTER label {change}" for change in changes)
            )
        else:
            value = self.change_value(cell)
            self.run_other_statement(f"UPDATE {self.table} SET {column} = {value} WHERE id = {key}")

    def run_editor_step(self):
        key, column = cell = self.choose_cell()
        kind = self.generator.random()
        if kind < 0.6:
            query = self.generator.choice(QUERIES).format(table=self.table, key=key, column=column)
            self.statements.append(query)
            received = set(itertools.chain(*fetch_rows(self.editor, query)))
            shown_cells = [found for found, value in self.values.items() if value in received]
            self.is_outdated.update(dict.fromkeys(shown_cells, False))
            return
        if kind < 0.75:
            expression = self.generator.choice(DERIVED_VALUES).format(column=column)
            self.values[cell] += 1
        else:
            self.overwritten_states.setdefault(cell, self.is_outdated.get(cell))
            if self.is_outdated.pop(cell, False):
                self.expected_values.append((column, self.values[cell]))
            expression = self.values[cell] = next(self.numbers)
        assignments = f"{column} = {expression}{self.generator.choice(['', ', label = $$tea$$'])}"
        self.statements.append(f"UPDATE {self.table} SET {assignments} WHERE id = {key}")
        self.editor.execute(self.statements[-1], prepare=False)

    def run_steps(self, step_count):
        for _ in range(step_count):
            if self.has_other_writer and self.generator.random() < 0.3:
                self.run_other_step()
            else:
                self.run_transaction()

    def run_transaction(self):
        end = self.generator.choice(["COMMIT"] * 5 + ["ROLLBACK"])
        earlier_state = dict(self.values), list(self.expected_values)
        self.overwritten_states.clear()
        self.editor.execute("BEGIN")
        for _ in range(self.generator.choice([1, 1, 3])):
            self.run_editor_step()
        self.statements.append(end)
        self.editor.execute(end)
        if end == "ROLLBACK":
            self.values, self.expected_values = earlier_state
            states = {**self.is_outdated, **self.overwritten_states}
            self.is_outdated = {cell: state for cell, state in states.items() if state is not None}


@pytest.mark.parametrize("has_other_writer", [True, False], ids=["two_writers", "one_writer"])
def test_random_statements_list_each_lost_update(start_cluster, has_other_writer):
    cluster = start_cluster(node_count=1, memory_mib=512)
    clients = [connect_with_token(cluster, 0) for _ in range(2)]
    expected_count = 0
    for seed in range(FIRST_SEED, FIRST_SEED + SEED_COUNT):
        history = History(clients, seed, has_other_writer)
        history.run_steps(25)
        rows = fetch_rows(history.editor, "SELECT lost_values FROM system.conflicts")
        listed_values = [item for (values,) in rows for item in json.loads(values).items()]
        description = "\n".join([f"seed={seed}", *history.statements])
        # An own increment or computation in the overwriting transaction adds to the value that it loses.
        listed_origins = {
            (column, value // 1000) for column, value in listed_values if column in COLUMNS
        }
        expected_origins = {(column, value // 1000) for column, value in history.expected_values}
        assert expected_origins <= listed_origins, description
        assert has_other_writer or not listed_values, description
        expected_count += len(expected_origins)
        history.editor.execute("DELETE FROM system.conflicts")
    assert (expected_count > SEED_COUNT // 2) == has_other_writer
