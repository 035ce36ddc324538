"""Two transactions that each find a counter to be missing, and insert equal rows."""

import pytest
from support.cluster import fetch_value
from support.conflicts import fetch_lost_values, run_transactions

INSERT = "INSERT INTO counters VALUES (2, 1)"
LOOKUP = "SELECT total FROM counters WHERE id = 2"
ON_CONFLICT = "ON CONFLICT (id) DO UPDATE SET total = excluded.total"
STATEMENTS = {
    "limit": f"SELECT total FROM counters WHERE id = 2 LIMIT 1; {INSERT}",
    "constant": f"SELECT 1 FROM counters WHERE id = 2; {INSERT}",
    "count": f"SELECT count(*) FROM counters WHERE id = 2; {INSERT}",
    "exists": f"SELECT EXISTS (SELECT 1 FROM counters WHERE id = 2); {INSERT}",
    "key_list": f"SELECT * FROM counters WHERE id IN (2, 3); {INSERT}",
    "partial_update": f"UPDATE counters SET total = total + 1 WHERE id IN (1, 2) RETURNING id; {INSERT}",
    "do_nothing": f"UPDATE counters SET total = total + 1 WHERE id = 2; {INSERT} ON CONFLICT DO NOTHING",
    "upsert": f"{LOOKUP}; {INSERT} {ON_CONFLICT}",
    "upsert_subquery": f"INSERT INTO counters VALUES (2, coalesce(({LOOKUP}), 0) + 1) {ON_CONFLICT}",
    "upsert_select": f"INSERT INTO counters SELECT 2, max(total) + 1 FROM counters {ON_CONFLICT}",
    "insert_subquery": "INSERT INTO counters VALUES ((SELECT max(id) + 1 FROM counters), 1)",
    "insert_select": "INSERT INTO counters SELECT max(id) + 1, 1 FROM counters",
    "not_exists": f"INSERT INTO counters SELECT 2, 1 WHERE NOT EXISTS ({LOOKUP})",
    "delete_returning": f"DELETE FROM counters WHERE id = 2 RETURNING total; {INSERT}",
    "update_returning": f"UPDATE counters SET total = 5 WHERE id = 2 RETURNING id; {INSERT}",
    "write_of_another_table": f"UPDATE staging SET total = ({LOOKUP}) WHERE id = 9; {INSERT}",
}
BLIND_STATEMENTS = {
    "upsert": f"{INSERT} {ON_CONFLICT}",
    "insert_select": "INSERT INTO counters SELECT * FROM staging",
    "upsert_select": f"INSERT INTO counters SELECT * FROM staging {ON_CONFLICT}",
    "reload": "DELETE FROM counters WHERE total > 0; INSERT INTO counters SELECT * FROM staging",
    "update_and_insert": f"UPDATE counters SET total = 1 WHERE id > 1; {INSERT}",
}


def run_twice_concurrently(start_cluster, statement):
    """Return the total of counter 2, and the conflicts."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE counters (id int PRIMARY KEY, total int)",
        "CREATE TABLE staging (id int PRIMARY KEY, total int)",
        "INSERT INTO counters VALUES (1, 0); INSERT INTO staging VALUES (2, 1)",
    )
    run_transactions(cluster, [statement] * 2, is_concurrent=True)
    observer = cluster.connect()
    return fetch_value(observer, LOOKUP), fetch_lost_values(observer)


@pytest.mark.parametrize(
    "statement",
    [
        *(pytest.param(text, id=name) for name, text in STATEMENTS.items()),
        pytest.param(f"SELECT total FROM counters WHERE id = 2; {INSERT}", id="control"),
    ],
)
def test_equal_inserts_after_a_missing_row_count_or_are_listed(start_cluster, statement):
    total, conflicts = run_twice_concurrently(start_cluster, statement)
    assert total + len(conflicts) == 2


@pytest.mark.parametrize("statement", BLIND_STATEMENTS.values(), ids=BLIND_STATEMENTS)
def test_equal_inserts_without_a_read_of_their_table_count_once(start_cluster, statement):
    assert run_twice_concurrently(start_cluster, statement) == (1, [])
