"""A write whose value came from an earlier result lists the change that it overwrites."""

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_session, pass_token

SELECT = "SELECT quantity FROM stock WHERE id = 1"
ASSIGN = "UPDATE stock SET quantity = 9 WHERE id = 1"
CASE = "quantity = CASE WHEN version > 0 THEN 9 ELSE quantity END WHERE id = 1"
CLAIM = "UPDATE stock SET version = 5 WHERE id = (SELECT min(id) FROM stock) RETURNING id, quantity"
OTHER_COMMIT = "UPDATE stock SET version = version + 1 WHERE id = 2 RETURNING version"
COPY_TO_KEY = "INSERT INTO stock (id) SELECT quantity + 100 FROM stock WHERE id = 1 RETURNING id"
RETURN_FORMER_VALUE = (
    "UPDATE stock SET quantity = 0 FROM stock former"
    " WHERE former.id = stock.id AND stock.id = 1 RETURNING former.quantity"
)
COPY_FROM_OTHER_ROW = (
    "UPDATE stock SET {0} = (SELECT quantity FROM stock WHERE id = 1) WHERE id = 2 RETURNING {0}"
)
CASES = {
    "control_case": ([SELECT], f"UPDATE stock SET {CASE}"),
    "case_beside_increment": ([SELECT], f"UPDATE stock SET version = version + 1, {CASE}"),
    "control_claim": ([CLAIM], ASSIGN),
    "claim_before_40_commits": ([CLAIM] + [OTHER_COMMIT] * 40, ASSIGN),
    "value_in_returned_key": ([COPY_TO_KEY], ASSIGN),
    "control_copy_to_same_column": ([COPY_FROM_OTHER_ROW.format("quantity")], ASSIGN),
    "copy_to_other_column": ([COPY_FROM_OTHER_ROW.format("version")], ASSIGN),
    "former_value": ([RETURN_FORMER_VALUE], ASSIGN),
}
UNLISTED = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="the lost update is not listed"
)


@pytest.mark.parametrize(
    "name",
    [pytest.param(name, marks=() if name.startswith("control") else UNLISTED) for name in CASES],
)
def test_overwritten_change_is_listed(start_cluster, name):
    cluster, (queries, write) = start_cluster(node_count=1, memory_mib=256), CASES[name]
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int, version int)",
        "INSERT INTO stock VALUES (1, 10, 1), (2, 20, 1)",
    )
    editor, other = connect_session(cluster), connect_session(cluster)
    for query in queries:
        editor.execute(query)
    pass_token(editor, other)
    other.execute("UPDATE stock SET quantity = 77 WHERE id = 1")
    pass_token(other, editor)
    editor.execute(write)
    editor.execute("CALL rumordb.wait_until_visible()")
    assert [values for _, values in fetch_lost_values(editor)] == [{"quantity": 77}]
