"""Two transactions that each find a counter to be missing, and insert equal rows."""

import pytest
from support.cluster import fetch_value
from support.conflicts import fetch_lost_values, run_transactions

INSERT = "INSERT INTO counters VALUES (2, 1)"
STATEMENTS = {
    "limit": f"SELECT total FROM counters WHERE id = 2 LIMIT 1; {INSERT}",
    "constant": f"SELECT 1 FROM counters WHERE id = 2; {INSERT}",
    "count": f"SELECT count(*) FROM counters WHERE id = 2; {INSERT}",
    "exists": f"SELECT EXISTS (SELECT 1 FROM counters WHERE id = 2); {INSERT}",
    "key_list": f"SELECT * FROM counters WHERE id IN (2, 3); {INSERT}",
    "partial_update": f"UPDATE counters SET total = total + 1 WHERE id IN (1, 2) RETURNING id; {INSERT}",
    "do_nothing": f"UPDATE counters SET total = total + 1 WHERE id = 2; {INSERT} ON CONFLICT DO NOTHING",
}


@pytest.mark.parametrize(
    "statement",
    [
        *(pytest.param(text, id=name) for name, text in STATEMENTS.items()),
        pytest.param(f"SELECT total FROM counters WHERE id = 2; {INSERT}", id="control"),
    ],
)
def test_equal_inserts_after_a_missing_row_count_or_are_listed(start_cluster, statement):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE counters (id int PRIMARY KEY, total int)",
        "INSERT INTO counters VALUES (1, 0)",
    )
    run_transactions(cluster, [statement] * 2, is_concurrent=True)
    observer = cluster.connect()
    total = fetch_value(observer, "SELECT total FROM counters WHERE id = 2")
    assert total + len(fetch_lost_values(observer)) == 2
