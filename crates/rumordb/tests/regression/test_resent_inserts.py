"""An INSERT whose acknowledgement was lost is sent again to another node."""

import pytest
from conftest import fetch_rows, wait_until


@pytest.mark.parametrize("is_resent", [True, False], ids=["resent", "control"])
def test_vacuum_does_not_list_the_values_of_a_resent_and_deleted_row(start_cluster, is_resent):
    """The first INSERT commits at the cut-off n2. The client resends it to n0, and deletes the row there."""
    cluster = start_cluster()
    cluster.run_statements("CREATE TABLE customers (id int PRIMARY KEY, email text)")
    first, failover, warnings = cluster.connect(2), cluster.connect(0), []
    for connection in (first, failover):
        connection.execute("SET rumordb.session_token = ''")
    insert = "INSERT INTO customers VALUES (1, 'ann@example.com')"
    cluster.partition_nodes(2)
    if is_resent:
        first.execute(insert)
    first.execute("INSERT INTO customers VALUES (2, 'bob@example.com')")
    failover.execute(insert)
    assert failover.execute("DELETE FROM customers WHERE id = 1").rowcount == 1
    cluster.heal_partition()
    wait_until(lambda: fetch_rows(failover, "SELECT id FROM customers") == [(2,)])
    conflict_query = "SELECT kind, lost_values FROM system.conflicts"
    assert fetch_rows(failover, conflict_query) == []
    failover.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    failover.execute("VACUUM")
    assert warnings == []
    assert fetch_rows(failover, conflict_query) == []
