"""A connection that is the only writer of a table has no conflicts."""

import pytest
from support.conflicts import fetch_lost_values

QUERIES = {
    "other_rows": "SELECT * FROM stock WHERE label = 'coffee'",
    "aggregation": "SELECT count(*) FROM stock",
    "limit": "SELECT quantity + 1 FROM stock ORDER BY id DESC LIMIT 1",
}
FORGETS_WRITE = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="A query without the row makes the connection forget its own write of that row.",
)


@pytest.mark.parametrize(
    "last_statement",
    ["UPDATE stock SET quantity = 30 WHERE id = 1", "DELETE FROM stock WHERE id = 1"],
    ids=["update", "delete"],
)
@pytest.mark.parametrize(
    "query",
    [
        *(pytest.param(query, id=name, marks=FORGETS_WRITE) for name, query in QUERIES.items()),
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
