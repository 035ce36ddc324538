"""Increments through coalesce, resent upserts, repeated parameters, and writes of selected rows."""

import pytest
from conftest import fetch_rows, fetch_value, wait_until

CREATE_TABLE = "CREATE TABLE totals (id int PRIMARY KEY, sold int, returned int)"
CONFLICT_QUERY = "SELECT kind, lost_values FROM system.conflicts"


def run_transactions(cluster, statements, is_concurrent):
    """Commit `statements` in order. With `is_concurrent`, none of them has seen another."""
    connections = [cluster.connect(autocommit=not is_concurrent) for _ in statements]
    for connection, statement in zip(connections, statements, strict=True):
        connection.execute(statement)
    for connection in connections:
        connection.commit()


@pytest.mark.parametrize("is_concurrent", [False, True])
@pytest.mark.parametrize("kind", ["upsert", "update"])
def test_coalesced_increment_of_a_concurrent_null_counts_or_is_listed(
    start_cluster, kind, is_concurrent
):
    """An increment through coalesce must not vanish if a concurrent write has stored a NULL."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(CREATE_TABLE)
    statements = [
        f"INSERT INTO totals AS t (id, {column}) VALUES (1, 5) ON CONFLICT (id) "
        f"DO UPDATE SET {column} = coalesce(t.{column}, 0) + EXCLUDED.{column}"
        for column in ("sold", "returned")
    ]
    if kind == "update":
        cluster.run_statements("INSERT INTO totals VALUES (1, 5, 0)")
        statements = [
            f"UPDATE totals SET returned = {value} WHERE id = 1"
            for value in ("NULL", "coalesce(returned, 0) + 5")
        ]
    run_transactions(cluster, statements, is_concurrent)
    connection = cluster.connect()
    rows = fetch_rows(connection, "SELECT sold, returned FROM totals")
    assert rows == [(5, 5)] or fetch_rows(connection, CONFLICT_QUERY)


@pytest.mark.parametrize("is_concurrent", [False, True])
@pytest.mark.parametrize(
    "clause",
    [
        "total = t.total + EXCLUDED.total, event = EXCLUDED.event WHERE t.event < EXCLUDED.event",
        "total = EXCLUDED.total, event = EXCLUDED.event WHERE t.event < EXCLUDED.event",
        "total = greatest(t.total, EXCLUDED.total)",
        "total = t.total + 1, event = EXCLUDED.event WHERE t.event IS DISTINCT FROM EXCLUDED.event",
    ],
    ids=["guarded_increment", "guarded_assignment", "greatest", "version_counter"],
)
def test_resent_idempotent_upsert_of_a_new_key_counts_once(start_cluster, clause, is_concurrent):
    """The second statement changes nothing in the row that the first one inserts."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE totals (id int PRIMARY KEY, total int, event int)")
    statement = f"INSERT INTO totals AS t VALUES (1, 5, 77) ON CONFLICT (id) DO UPDATE SET {clause}"
    run_transactions(cluster, [statement] * 2, is_concurrent)
    connection = cluster.connect()
    assert fetch_rows(connection, "SELECT * FROM totals") == [(1, 5, 77)]
    assert fetch_rows(connection, CONFLICT_QUERY) == []


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_upsert_with_a_subquery_of_its_row_stores_no_null(start_cluster, is_concurrent):
    """A column that is computed from a row which the statement has not found gets its inserted value."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(CREATE_TABLE)
    statement = (
        "INSERT INTO totals AS t VALUES (1, 5) ON CONFLICT (id) "
        "DO UPDATE SET sold = (SELECT o.sold + 5 FROM totals o WHERE o.id = t.id)"
    )
    run_transactions(cluster, [statement] * 2, is_concurrent)
    assert fetch_value(cluster.connect(), "SELECT sold FROM totals") in (5, 10)


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE sales SET price = $1, is_changed = price <> $1 WHERE id = 1",
        "UPDATE sales SET price = $1, is_changed = price <> $1 AND $1 > 0 WHERE id = 1",
        "UPDATE sales SET sold_at = $1, latest = greatest(latest, $1), day = $1::date WHERE id = 1",
    ],
    ids=["two_uses", "number", "timestamp"],
)
def test_third_use_of_a_parameter_does_not_contradict_its_type(start_cluster, statement):
    """PostgreSQL accepts these, because the second use has fixed the type before the third."""
    connection = start_cluster(node_count=1).connect()
    connection.execute(
        "CREATE TABLE sales (id int PRIMARY KEY, price numeric(8, 2), is_changed boolean, "
        "sold_at timestamp, latest timestamp, day date)"
    )
    assert connection.pgconn.prepare(b"", statement.encode()).error_message == b""


@pytest.mark.parametrize(
    "values",
    [["9"], ["coalesce(9, sold)"], ["CASE WHEN id = 1 THEN 9 ELSE sold END"], ["sold + 1", "9"]],
    ids=["constant", "coalesce", "case", "after_own_increment"],
)
def test_constant_in_any_spelling_lists_the_value_that_it_has_not_seen(start_cluster, values):
    """The client has selected 10 and writes 9, over the 8 of another connection."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(CREATE_TABLE, "INSERT INTO totals VALUES (1, 10)")
    connection = cluster.connect()
    connection.execute("SELECT sold FROM totals WHERE id = 1")
    cluster.run_statements("UPDATE totals SET sold = 8 WHERE id = 1")
    for value in values:
        connection.execute(f"UPDATE totals SET sold = {value} WHERE id = 1")
    assert fetch_rows(connection, CONFLICT_QUERY)


@pytest.mark.parametrize("returned_column", ["id", "code"])
def test_isolated_node_returns_a_generated_uuid(start_cluster, returned_column):
    """The returned value needs no stored row."""
    cluster = start_cluster(node_count=6, memory_mib=384)
    cluster.run_statements(
        "CREATE TABLE cards (id int PRIMARY KEY, code uuid)",
        "INSERT INTO cards SELECT generate_series(1, 8)",
    )
    connection = cluster.connect()
    cluster.partition_nodes(0)
    query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
    wait_until(lambda: fetch_value(connection, query) == 1, description="n0 is isolated")
    statement = (
        "UPDATE cards SET code = gen_random_uuid() "
        f"WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8) RETURNING {returned_column}"
    )
    assert len(fetch_rows(connection, statement)) == 8


def test_equal_upserts_of_a_new_key_conflict_unless_they_are_idempotent(start_cluster):
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE counters (id int PRIMARY KEY, hits int, step int)")
    connections = [cluster.connect(index) for index in range(3)]
    # The assigned value, and the expected hits and conflicts.
    cases = [
        ("coalesce(counters.hits, 0) + 1", 1, 2),
        ("least(counters.hits + 1, 100)", 1, 2),
        ("CASE WHEN counters.hits < 100 THEN counters.hits + 1 ELSE counters.hits END", 1, 2),
        ("counters.hits + counters.step", 1, 2),
        ("10 / (counters.hits - 1)", 1, 2),
        ("counters.hits + 1", 3, 0),
        ("greatest(counters.hits, EXCLUDED.hits)", 1, 0),
        ("coalesce(EXCLUDED.hits, counters.hits)", 1, 0),
    ]
    for connection in connections:
        connection.execute("BEGIN")
        for key, (value, _, _) in enumerate(cases):
            connection.execute(
                f"INSERT INTO counters VALUES ({key}, 1, 1) ON CONFLICT (id) DO UPDATE SET hits = {value}"
            )
    for connection in connections:
        connection.execute("COMMIT")
        connection.execute("CALL rumordb.wait_until_visible()")
    for _ in range(2):
        connection = cluster.connect()
        keys = fetch_rows(connection, "SELECT primary_key FROM system.conflicts")
        actual = [
            (cases[key][0], hit_count, keys.count((f'{{"id": {key}}}',)))
            for key, hit_count in fetch_rows(
                connection, "SELECT id, hits FROM counters ORDER BY id"
            )
        ]
        assert actual == cases
        cluster.restart_nodes()


@pytest.mark.parametrize(
    ("value", "later_query"),
    [
        ("9", "SELECT * FROM totals WHERE id = 1"),
        ("9", "SELECT sum(sold) FROM totals"),
        ("(SELECT sold FROM (VALUES (1, 9)) v (i, sold) WHERE i = id)", "SELECT 1"),
    ],
)
def test_query_after_a_write_does_not_hide_its_conflict(start_cluster, value, later_query):
    cluster = start_cluster()
    cluster.run_statements(CREATE_TABLE, "INSERT INTO totals VALUES (1, 10, 0), (2, 10, 0)")
    connection = cluster.connect()
    connection.execute("SELECT sold FROM totals WHERE id = 1")
    cluster.run_statements("UPDATE totals SET sold = 3 WHERE id = 1", index=1)
    with connection.transaction():
        connection.execute(f"UPDATE totals SET sold = {value} WHERE id = 1")
        connection.execute(later_query)
        connection.execute("SELECT sold FROM totals WHERE id = 2")
    # The last query is the source of the second write. The first overwrites an own value.
    cluster.run_statements("UPDATE totals SET sold = 4 WHERE id = 2", index=1)
    connection.execute("UPDATE totals SET sold = 8 WHERE id = 1")
    connection.execute("UPDATE totals SET sold = 9 WHERE id = 2")
    assert sorted(fetch_rows(connection, CONFLICT_QUERY)) == [
        ("concurrent_update", '{"sold": 3}'),
        ("concurrent_update", '{"sold": 4}'),
    ]


@pytest.mark.parametrize(
    "query", ["SELECT count(*) FROM totals", "SELECT * FROM totals WHERE id = 1"]
)
def test_deletion_of_a_row_that_is_newer_than_a_query_is_no_conflict(start_cluster, query):
    cluster = start_cluster()
    cluster.run_statements(CREATE_TABLE)
    connection = cluster.connect()
    connection.execute(query)
    cluster.run_statements("INSERT INTO totals VALUES (1, 10, 0)")
    assert fetch_rows(connection, "DELETE FROM totals WHERE id = 1 RETURNING sold") == [(10,)]
    assert fetch_rows(connection, CONFLICT_QUERY) == []
    connection.execute("INSERT INTO totals VALUES (1, 10, 0)")
    connection.execute(query)
    cluster.run_statements("UPDATE totals SET sold = 3 WHERE id = 1")
    connection.execute("DELETE FROM totals WHERE id = 1")
    assert [kind for kind, _ in fetch_rows(connection, CONFLICT_QUERY)] == ["concurrent_delete"]


def test_wildcard_of_the_updated_table_has_all_its_columns(start_cluster):
    connection = start_cluster(node_count=1).connect()
    connection.execute(f"{CREATE_TABLE}; INSERT INTO totals VALUES (1, 5, 7)")
    for subquery, expected in [
        ("SELECT count(*) FROM (SELECT totals.*) z NATURAL JOIN (SELECT 20 AS returned) y", 0),
        ("SELECT z.returned FROM (SELECT totals.*) z", 7),
    ]:
        connection.execute(f"UPDATE totals SET sold = ({subquery}) WHERE id = 1")
        assert fetch_value(connection, "SELECT sold FROM totals") == expected


@pytest.mark.parametrize(
    "reload",
    [
        "TRUNCATE totals; INSERT INTO totals VALUES (1, 3, 0)",
        (
            f"{CREATE_TABLE.replace('totals', 'staged')}; INSERT INTO staged VALUES (1, 3, 0); "
            "DROP TABLE totals; ALTER TABLE staged RENAME TO totals"
        ),
    ],
    ids=["truncate", "swap"],
)
@pytest.mark.parametrize("is_own_reload", [False, True])
def test_write_of_a_row_that_was_selected_before_a_reload(start_cluster, reload, is_own_reload):
    cluster = start_cluster()
    cluster.run_statements(CREATE_TABLE, "INSERT INTO totals VALUES (1, 10, 0)")
    connection = cluster.connect()
    connection.execute("SELECT sold FROM totals WHERE id = 1")
    connection.execute(reload) if is_own_reload else cluster.run_statements(reload, index=1)
    connection.execute("UPDATE totals SET sold = 9 WHERE id = 1")
    expected = [] if is_own_reload else [("concurrent_update", '{"sold": 3}')]
    assert fetch_rows(connection, CONFLICT_QUERY) == expected
    assert fetch_value(connection, "SELECT sold FROM totals") == 9


def test_upsert_of_a_new_key_does_not_fail_for_an_equal_row(start_cluster):
    connection = start_cluster(1).connect()
    connection.execute("CREATE TABLE stores (id int PRIMARY KEY, zone text, size int)")
    value = "extract(hour FROM now() AT TIME ZONE stores.zone)"
    connection.execute(
        f"INSERT INTO stores VALUES (1, 'zz', 3) ON CONFLICT (id) DO UPDATE SET size = {value}"
    )
    assert fetch_value(connection, "SELECT size FROM stores") == 3
