"""A query that several parts of a write read returns the rows that it returns in a SELECT."""

import psycopg
import pytest
from support.cluster import fetch_rows

COUNTDOWN = "SELECT 12 UNION ALL SELECT id - 1 FROM numbers WHERE id > 1"
ENDLESS_COUNT = "SELECT 1 UNION ALL SELECT id + 1 FROM numbers"
ONE_REFERENCE = "id IN (SELECT id FROM batch)"
TWO_REFERENCES = f"{ONE_REFERENCE} AND id >= (SELECT min(id) FROM batch)"


def delete_first_numbers(start_cluster, recursion, condition):
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE tickets (id int PRIMARY KEY)")
    connection.execute("INSERT INTO tickets SELECT generate_series(1, 12)")
    connection.execute("SET statement_timeout = '15s'")
    statement = f"""WITH RECURSIVE numbers (id) AS ({recursion}),
        batch AS (SELECT id FROM numbers LIMIT 3)
        DELETE FROM tickets WHERE {condition} RETURNING id"""
    return sorted(row[0] for row in fetch_rows(connection, statement))


def test_limit_takes_the_first_rows_of_a_recursion(start_cluster):
    assert delete_first_numbers(start_cluster, COUNTDOWN, TWO_REFERENCES) == [10, 11, 12]


def test_limit_takes_the_first_rows_of_a_recursion_control(start_cluster):
    assert delete_first_numbers(start_cluster, COUNTDOWN, ONE_REFERENCE) == [10, 11, 12]


def test_limit_ends_an_endless_recursion(start_cluster):
    assert delete_first_numbers(start_cluster, ENDLESS_COUNT, TWO_REFERENCES) == [1, 2, 3]


def test_limit_ends_an_endless_recursion_control(start_cluster):
    assert delete_first_numbers(start_cluster, ENDLESS_COUNT, ONE_REFERENCE) == [1, 2, 3]


def check_references_read_equal_rows(start_cluster, query):
    connection = start_cluster().connect(prepare_threshold=None)
    connection.execute("CREATE TABLE tickets (id int PRIMARY KEY, tags int[])")
    connection.execute("INSERT INTO tickets SELECT i, ARRAY[1] FROM generate_series(1, 200000) i")
    statement = f"""WITH batch AS ({query})
        DELETE FROM tickets USING batch a JOIN batch b USING (id) WHERE tickets.id = a.id"""
    for _ in range(25):
        with connection.transaction(force_rollback=True):
            assert connection.execute(statement).rowcount == 50


def test_repeated_limit_above_a_table_and_unnest_is_refused(start_cluster):
    query = "SELECT id FROM tickets, unnest(tags) AS tag WHERE tag = 1 LIMIT 50"
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="LIMIT without ORDER BY"):
        check_references_read_equal_rows(start_cluster, query)


def test_references_read_equal_rows_of_a_limit_above_a_table(start_cluster):
    query = "SELECT id FROM tickets WHERE 1 = ANY (tags) LIMIT 50"
    check_references_read_equal_rows(start_cluster, query)
