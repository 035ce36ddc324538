"""A connection that is the only writer of a table has no conflicts."""

import random

import pytest
from support.conflicts import fetch_lost_values

QUERIES = {
    "other_rows": "SELECT * FROM stock WHERE label = 'coffee'",
    "aggregation": "SELECT count(*) FROM stock",
    "limit": "SELECT quantity + 1 FROM stock ORDER BY id DESC LIMIT 1",
}


@pytest.mark.parametrize(
    "last_statement",
    ["UPDATE stock SET quantity = 30 WHERE id = 1", "DELETE FROM stock WHERE id = 1"],
    ids=["update", "delete"],
)
@pytest.mark.parametrize(
    "query",
    [
        *(pytest.param(query, id=name) for name, query in QUERIES.items()),
        pytest.param("SELECT 1", id="control"),
    ],
)
def test_connection_does_not_conflict_with_its_own_writes(start_cluster, query, last_statement):
    cluster = start_cluster(node_count=1)
    connection = cluster.connect()
    for statement in [
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int, label text)",
        "INSERT INTO stock VALUES (1, 10, 'tea'), (2, 10, 'coffee')",
        "SELECT * FROM stock WHERE id = 1",
        "UPDATE stock SET quantity = 20 WHERE id = 1",
        query,
        "UPDATE stock SET quantity = quantity - 1 WHERE id = 1",
        last_statement,
    ]:
        connection.execute(statement)
    assert fetch_lost_values(connection) == []


def generate_statement(generator, table):
    key, value = generator.randint(1, 2), generator.randint(1, 99)
    select, delete = (f"{verb} FROM {table} WHERE id = {key}" for verb in ["SELECT *", "DELETE"])
    insert = f"INSERT INTO {table} VALUES ({key}, {value}, 'chai')"
    assign, increment, *updates = (
        f"UPDATE {table} SET {assignment} WHERE id = {key}"
        for assignment in [
            f"quantity = {value}",
            "quantity = quantity + 1",
            "quantity = quantity * 2 % 97",
            "quantity = NULL",
            f"label = 'label {value}'",
            "label = label || 'x'",
        ]
    )
    return generator.choice(
        [
            *(query.replace("stock", table) for query in QUERIES.values()),
            *updates,
            select,
            assign,
            increment,
            delete,
            f"TABLE {table}",
            f"SELECT quantity FROM {table}",
            f"UPDATE {table} SET quantity = {value}",
            f"UPDATE {table} SET quantity = quantity + 1",
            f"{increment} RETURNING *",
            f"{insert} ON CONFLICT DO NOTHING",
            f"{insert} ON CONFLICT (id) DO UPDATE SET quantity = {table}.quantity + 1",
            f"{insert} ON CONFLICT (id) DO UPDATE SET quantity = excluded.quantity",
            f"{delete}; {insert}",
            f"{assign}; {select}",
            f"{select}; {increment}",
        ]
    )


def test_random_statements_of_one_connection_cause_no_conflict(start_cluster):
    cluster = start_cluster(node_count=1)
    for seed in range(40):
        generator, table = random.Random(seed), f"stock_{seed}"
        statements = [generate_statement(generator, table) for _ in range(25)]
        with cluster.connect() as connection:
            connection.execute(
                f"CREATE TABLE {table} (id int PRIMARY KEY, quantity int, label text)"
            )
            connection.execute(f"INSERT INTO {table} VALUES (1, 10, 'tea'), (2, 10, 'coffee')")
            for statement in statements:
                connection.execute(statement, prepare=False)
            assert fetch_lost_values(connection) == [], statements
