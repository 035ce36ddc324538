"""What SQL evaluates once has one result in a statement."""

import itertools

from support.cluster import fetch_rows
from support.connections import execute_unless_unsupported

ATTEMPT_COUNT = 40


def count_inconsistent_deletions(connection, batch_query):
    """Delete a batch of parents with their children, and count the attempts that delete children of other parents."""
    connection.execute("CREATE TABLE events (id int PRIMARY KEY, parent_id int, day int)")
    connection.execute(
        "INSERT INTO events SELECT i, NULL, i % 50 FROM generate_series(1, 500000) i"
    )
    connection.execute("INSERT INTO events SELECT -i, i, 100 FROM generate_series(1, 500000) i")
    inconsistent_count = 0
    for _ in range(ATTEMPT_COUNT):
        with connection.transaction(force_rollback=True):
            cursor = execute_unless_unsupported(
                connection,
                f"""
                WITH batch AS ({batch_query})
                DELETE FROM events WHERE id IN (SELECT id FROM batch) OR parent_id IN (SELECT id FROM batch)
                RETURNING id""",
            )
            if cursor is None:
                return 0
            deleted_ids = [row[0] for row in cursor]
        assert len(deleted_ids) == 200
        inconsistent_count += {id for id in deleted_ids if id > 0} != {
            -id for id in deleted_ids if id < 0
        }
    return inconsistent_count


def test_delete_reads_one_result_of_a_with_query_that_has_a_limit(unprepared_connection):
    assert (
        count_inconsistent_deletions(
            unprepared_connection, "SELECT id FROM events ORDER BY day LIMIT 100"
        )
        == 0
    )


def test_delete_reads_one_result_of_a_with_query_that_has_a_limit_control(unprepared_connection):
    assert (
        count_inconsistent_deletions(
            unprepared_connection, "SELECT id FROM events ORDER BY day, id LIMIT 100"
        )
        == 0
    )


def assert_update_reads_one_sample(connection, sample_clause):
    connection.execute("CREATE TABLE receipts (id int PRIMARY KEY, sample_id_sum bigint)")
    connection.execute("INSERT INTO receipts SELECT generate_series(1, 5000)")
    if execute_unless_unsupported(
        connection,
        f"""
            WITH sample AS (SELECT id FROM receipts {sample_clause})
            UPDATE receipts SET sample_id_sum = (SELECT sum(id) FROM sample) WHERE id IN (SELECT id FROM sample)""",
    ):
        [(stored_sum, updated_id_sum)] = fetch_rows(
            connection,
            "SELECT min(sample_id_sum), sum(id) FROM receipts WHERE sample_id_sum IS NOT NULL",
        )
        assert stored_sum == updated_id_sum


def test_update_reads_one_result_of_a_with_query_that_has_a_sample(unprepared_connection):
    assert_update_reads_one_sample(unprepared_connection, "TABLESAMPLE BERNOULLI (50)")


def test_update_reads_one_result_of_a_with_query_that_has_a_sample_control(unprepared_connection):
    assert_update_reads_one_sample(
        unprepared_connection, "TABLESAMPLE BERNOULLI (50) REPEATABLE (1)"
    )


def list_merged_row_counts(connection, order_keys):
    """Each of 100 orders matches exactly one lot, which it deletes or decrements. Return each attempt's row count."""
    connection.execute("CREATE TABLE lots (id int PRIMARY KEY, item_id int, day int, quantity int)")
    connection.execute("""
        INSERT INTO lots SELECT i, i % 100, 0, CASE WHEN hashtext(i::text) > 0 THEN 1 ELSE 10 END
        FROM generate_series(1, 1000000) i""")
    connection.execute(
        "CREATE TABLE orders AS SELECT i AS item_id, 5 AS quantity FROM generate_series(0, 99) i"
    )
    row_counts = []
    for _ in range(ATTEMPT_COUNT):
        with connection.transaction(force_rollback=True):
            cursor = execute_unless_unsupported(
                connection,
                f"""
                MERGE INTO lots USING orders ON lots.item_id = orders.item_id AND lots.id IN (
                    SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY item_id ORDER BY {order_keys}) AS rank
                                    FROM lots) ranked WHERE rank = 1)
                WHEN MATCHED AND lots.quantity <= orders.quantity THEN DELETE
                WHEN MATCHED THEN UPDATE SET quantity = lots.quantity - orders.quantity""",
            )
            if cursor is None:
                return [100]
            row_counts.append(cursor.rowcount)
    return row_counts


def test_merge_matches_each_source_row_once_with_ties_in_a_subquery(unprepared_connection):
    assert set(list_merged_row_counts(unprepared_connection, "day")) == {100}


def test_merge_matches_each_source_row_once_with_ties_in_a_subquery_control(unprepared_connection):
    assert set(list_merged_row_counts(unprepared_connection, "day, id")) == {100}


def assert_merge_applies_one_clause(connection, sample_clause):
    connection.execute("CREATE TABLE customers (id int PRIMARY KEY, is_updated boolean)")
    connection.execute("INSERT INTO customers SELECT generate_series(1, 2000), false")
    connection.execute("CREATE TABLE feed AS SELECT id FROM customers")
    if execute_unless_unsupported(
        connection,
        f"""
            MERGE INTO customers USING feed
            ON customers.id = feed.id AND customers.id IN (SELECT id FROM feed {sample_clause})
            WHEN MATCHED THEN UPDATE SET is_updated = true
            WHEN NOT MATCHED THEN INSERT VALUES (-feed.id, true)""",
    ):
        action_counts = fetch_rows(
            connection,
            """
            SELECT DISTINCT count(*) FILTER (WHERE is_updated) FROM customers GROUP BY abs(id) ORDER BY 1""",
        )
        assert action_counts == [(1,)]


def test_merge_applies_one_clause_to_each_source_row_with_a_sample(unprepared_connection):
    assert_merge_applies_one_clause(unprepared_connection, "TABLESAMPLE BERNOULLI (50)")


def test_merge_applies_one_clause_to_each_source_row_with_a_sample_control(unprepared_connection):
    assert_merge_applies_one_clause(
        unprepared_connection, "TABLESAMPLE BERNOULLI (50) REPEATABLE (1)"
    )


def assert_qualify_keeps_the_lowest_values(connection, query):
    connection.execute("CREATE TABLE customers AS SELECT generate_series(1, 2000) AS id")
    if cursor := execute_unless_unsupported(connection, query):
        values = [row[0] for row in cursor]
        # The 10th lowest of 2,000 uniform values is near 0.005.
        assert len(values) == 10 and max(values) < 0.05


def test_qualify_orders_by_the_value_of_a_volatile_select_item(unprepared_connection):
    assert_qualify_keeps_the_lowest_values(
        unprepared_connection,
        "SELECT random() AS draw FROM customers QUALIFY row_number() OVER (ORDER BY draw) <= 10",
    )


def test_qualify_orders_by_the_value_of_a_volatile_select_item_control(unprepared_connection):
    assert_qualify_keeps_the_lowest_values(
        unprepared_connection,
        "SELECT draw FROM (SELECT random() AS draw FROM customers) draws QUALIFY row_number() OVER (ORDER BY draw) <= 10",
    )


def assert_matched_condition_reads_only_matches(connection, unmatched_pack_size):
    connection.execute("CREATE TABLE stock (id int PRIMARY KEY, quantity int, pack_size int)")
    connection.execute(f"INSERT INTO stock VALUES (1, 12, 6), (2, 12, {unmatched_pack_size})")
    connection.execute("CREATE TABLE deliveries AS SELECT 1 AS id")
    connection.execute("""
        MERGE INTO stock USING deliveries ON stock.id = deliveries.id
        WHEN MATCHED AND stock.quantity / stock.pack_size < 3 THEN UPDATE SET quantity = 18""")
    assert fetch_rows(connection, "SELECT id, quantity FROM stock ORDER BY id") == [
        (1, 18),
        (2, 12),
    ]


def test_when_matched_condition_skips_unmatched_target_rows(unprepared_connection):
    assert_matched_condition_reads_only_matches(unprepared_connection, unmatched_pack_size=0)


def test_when_matched_condition_skips_unmatched_target_rows_control(unprepared_connection):
    assert_matched_condition_reads_only_matches(unprepared_connection, unmatched_pack_size=6)


TIED_QUERIES = [
    "SELECT id FROM tickets LIMIT 50",
    "SELECT id FROM tickets ORDER BY day LIMIT 50 OFFSET 7",
    "SELECT DISTINCT ON (day) id FROM tickets ORDER BY day",
    "SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY day) AS rank FROM tickets) t WHERE rank = 2",
    "SELECT (array_agg(id))[1] AS id FROM tickets GROUP BY day",
    "SELECT id FROM first_tickets",
]
# Each returns 50 rows of true if all its references to `batch` read the same rows.
WRITES = [
    """UPDATE tickets SET total = (SELECT sum(id) FROM batch) WHERE id IN (SELECT id FROM batch)
        RETURNING id IN (SELECT id FROM batch) AND total = (SELECT sum(id) FROM batch)""",
    "DELETE FROM tickets USING batch a JOIN batch b USING (id) WHERE tickets.id = a.id RETURNING true",
    """, doubled AS (SELECT 2 * id AS id FROM batch) INSERT INTO tickets (id) SELECT id FROM batch
        ON CONFLICT (id) DO UPDATE SET total = (SELECT sum(id) FROM doubled)
        RETURNING total = (SELECT 2 * sum(id) FROM batch) AND id IN (SELECT id FROM batch)""",
]


def test_each_kind_of_write_reads_one_result_of_a_query_with_ties(unprepared_connection):
    connection = unprepared_connection
    connection.execute("CREATE TABLE tickets (id int PRIMARY KEY, day int, total bigint)")
    connection.execute("INSERT INTO tickets SELECT i, i % 50 FROM generate_series(1, 300000) i")
    connection.execute("CREATE VIEW first_tickets AS SELECT id FROM tickets ORDER BY day LIMIT 50")
    for query, write, _ in itertools.product(TIED_QUERIES, WRITES, range(3)):
        with connection.transaction(force_rollback=True):
            statement = f"WITH batch AS ({query}) {write}"
            assert fetch_rows(connection, statement) == [(True,)] * 50, statement


def test_when_not_matched_condition_skips_matched_source_rows(unprepared_connection):
    connection = unprepared_connection
    connection.execute("CREATE TABLE stock AS SELECT 1 AS id, 5 AS quantity")
    connection.execute(
        "CREATE TABLE feed AS SELECT * FROM (VALUES (1, 'none'), (2, '7')) AS t (id, quantity)"
    )
    connection.execute("""MERGE INTO stock USING feed ON stock.id = feed.id
        WHEN NOT MATCHED AND feed.quantity::int > 0 THEN INSERT VALUES (feed.id, feed.quantity::int)""")
    assert fetch_rows(connection, "SELECT * FROM stock ORDER BY id") == [(1, 5), (2, 7)]
